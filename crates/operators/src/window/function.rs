//! The evaluation of one window function over consecutive rows.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Float64Array, Int64Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::DataType;
use plimsoll_expr::find_tile;
use plimsoll_page::Strings;
use plimsoll_protocol::plan::{Aggregate, AggregateFunction, SortKey};
use plimsoll_protocol::window::{OrderedAggregate, WindowFunction};
use plimsoll_protocol::{Result, bail};

use super::extremes::SlidingExtreme;
use super::frames::{FrameFinder, Rows};
use super::gather::{NO_POSITION, gather_values, truncate_strings};
use super::ordered::{self, Concatenator};
use super::spool::{Index, Loader};
use super::totals::SlidingTotal;

/// A function's results. Values of other rows are read later, because strings may not all fit at once.
pub(super) enum Results {
    Computed(ArrayRef),
    Positions { column: usize, positions: Vec<usize>, default_column: Option<usize> },
    Concatenations { columns: [usize; 2], is_distinct: bool },
}

impl Results {
    fn from_positions(column: usize, positions: Vec<usize>) -> Self {
        Self::Positions { column, positions, default_column: None }
    }

    fn from_integers(values: impl Iterator<Item = usize>) -> Self {
        Self::Computed(Arc::new(Int64Array::from_iter_values(values.map(|value| value as i64))))
    }

    fn from_ratios(ratios: impl Iterator<Item = (usize, usize)>) -> Self {
        let values = ratios.map(|(numerator, denominator)| numerator as f64 / denominator.max(1) as f64);
        Self::Computed(Arc::new(Float64Array::from_iter_values(values)))
    }

    /// Returns the length of the string that [`Self::read_values`] builds for `row`.
    pub fn measure_length(&self, rows: &Rows, row: usize, loader: &mut Loader) -> Result<usize> {
        match *self {
            Self::Computed(_) => Ok(0),
            Self::Positions { .. } => {
                let values = self.read_values(rows, row..row + 1, usize::MAX, loader)?;
                Ok(Strings::try_from_array(&values).map_or(0, |strings| strings.get_total_length()))
            }
            Self::Concatenations { columns, is_distinct } => {
                Concatenator::new(columns, is_distinct).measure_length(rows, row, loader)
            }
        }
    }

    /// Returns the results of the leading rows of `range` whose strings fit in `limit_bytes`. There may be none.
    pub fn read_values(
        &self,
        rows: &Rows,
        range: Range<usize>,
        mut limit_bytes: usize,
        loader: &mut Loader,
    ) -> Result<ArrayRef> {
        let (column, positions, default_column) = match self {
            Self::Computed(array) => return Ok(array.slice(range.start, range.len())),
            Self::Positions { column, positions, default_column } => {
                (*column, &positions[range.clone()], default_column)
            }
            Self::Concatenations { columns, is_distinct } => {
                let values = Concatenator::new(*columns, *is_distinct).concatenate_strings(
                    rows,
                    range,
                    limit_bytes,
                    loader,
                )?;
                return Ok(cast(&values, rows.block.batch.columns[columns[0]].data_type())?);
            }
        };
        let columns = &rows.block.batch.columns;
        let values = gather_values(column, columns[column].data_type(), positions, limit_bytes, loader)?;
        let Some(default_column) = *default_column else { return Ok(values) };
        let is_found = BooleanBuffer::collect_bool(values.len(), |row| positions[row] != NO_POSITION);
        let defaults = columns[default_column].slice(range.start, values.len());
        Ok(truncate_strings(zip(&BooleanArray::new(is_found, None), &values, &defaults)?, &mut limit_bytes))
    }
}

/// A function and what it carries from one row to the next.
#[derive(Clone)]
pub(super) struct Evaluator {
    function: WindowFunction,
    output_type: DataType,
    frame_finder: FrameFinder,
    total: SlidingTotal,
    extreme: SlidingExtreme,
}

impl Evaluator {
    pub fn new(function: WindowFunction, output_type: DataType) -> Self {
        let (frame_finder, total, extreme) = Default::default();
        Self { function, output_type, frame_finder, total, extreme }
    }

    /// `rows` must follow those of the previous call.
    pub fn evaluate(&mut self, order_keys: &[SortKey], rows: &Rows, loader: &mut Loader) -> Result<Results> {
        let groups = rows.peers.iter().zip(&rows.partitions);
        let mut compute_frames = |frame| self.frame_finder.compute_frames(frame, order_keys, rows, loader);
        let select =
            |range: &Range<usize>, position| if range.contains(&position) { position } else { NO_POSITION };
        Ok(match self.function {
            WindowFunction::RowNumber => Results::from_integers(
                rows.iterate().map(|(position, partition)| position - partition.start + 1),
            ),
            WindowFunction::Rank => {
                Results::from_integers(groups.map(|(peers, partition)| peers.start - partition.start + 1))
            }
            WindowFunction::DenseRank => Results::Computed(
                rows.block.batch.columns[rows.block.get_index_column(Index::DenseRank)].clone(),
            ),
            WindowFunction::PercentRank => Results::from_ratios(
                groups.map(|(peers, partition)| (peers.start - partition.start, partition.len() - 1)),
            ),
            WindowFunction::CumulativeDistribution => Results::from_ratios(
                groups.map(|(peers, partition)| (peers.end - partition.start, partition.len())),
            ),
            WindowFunction::Ntile { bucket_count } => {
                Results::from_integers(rows.iterate().map(|(position, partition)| {
                    find_tile(position - partition.start, partition.len(), bucket_count as usize) + 1
                }))
            }
            WindowFunction::Shift { column, offset, default_column } => {
                let shift = |(position, partition): (usize, _)| {
                    select(&partition, position.wrapping_add_signed(offset as isize))
                };
                Results::Positions { column, positions: rows.iterate().map(shift).collect(), default_column }
            }
            WindowFunction::NthValue { column, index, frame } => {
                let find = |frame: &Range<usize>| select(frame, frame.start.saturating_add(index as usize));
                Results::from_positions(column, compute_frames(frame)?.iter().map(find).collect())
            }
            WindowFunction::LastValue { column, frame } => {
                let find = |frame: &Range<usize>| select(frame, frame.end.wrapping_sub(1));
                Results::from_positions(column, compute_frames(frame)?.iter().map(find).collect())
            }
            WindowFunction::Aggregate { aggregate, frame } => {
                let frames = compute_frames(frame)?;
                self.aggregate_frames(aggregate, &frames, loader)?
            }
            WindowFunction::Ordered(aggregate) => aggregate_partitions(aggregate, order_keys, rows, loader)?,
        })
    }

    fn aggregate_frames(
        &mut self,
        aggregate: Aggregate,
        frames: &[Range<usize>],
        loader: &mut Loader,
    ) -> Result<Results> {
        let Some(column) = aggregate.column else {
            return Ok(Results::from_integers(frames.iter().map(Range::len)));
        };
        Ok(match aggregate.function {
            AggregateFunction::Count => Results::Computed(self.total.count_values(column, frames, loader)?),
            AggregateFunction::Sum => {
                Results::Computed(self.total.sum_integers(column, &self.output_type, frames, loader)?)
            }
            AggregateFunction::NumericSum => {
                Results::Computed(self.total.sum_numerics(column, &self.output_type, frames, loader)?)
            }
            AggregateFunction::ExactFloatSum => {
                Results::Computed(self.total.sum_floats(column, frames, loader)?)
            }
            AggregateFunction::Min | AggregateFunction::Max => {
                let preferred = if aggregate.function == AggregateFunction::Min {
                    Ordering::Less
                } else {
                    Ordering::Greater
                };
                Results::from_positions(
                    column,
                    self.extreme.find_positions(column, preferred, frames, loader)?,
                )
            }
            other => bail!(Unsupported, "{other:?} is not supported as a window function"),
        })
    }
}

fn aggregate_partitions(
    aggregate: OrderedAggregate,
    order_keys: &[SortKey],
    rows: &Rows,
    loader: &mut Loader,
) -> Result<Results> {
    let get_column = || order_keys[0].column;
    Ok(match aggregate {
        OrderedAggregate::PercentileContinuous { fraction } => {
            Results::Computed(ordered::interpolate_percentiles(get_column(), fraction, rows, loader)?)
        }
        OrderedAggregate::PercentileDiscrete { fraction } => Results::from_positions(
            get_column(),
            ordered::find_percentiles(get_column(), fraction, rows, loader)?,
        ),
        OrderedAggregate::Mode => {
            Results::from_positions(get_column(), ordered::find_modes(get_column(), rows, loader)?)
        }
        OrderedAggregate::StringAgg { column, delimiter_column, is_distinct } => {
            Results::Concatenations { columns: [column, delimiter_column], is_distinct }
        }
    })
}
