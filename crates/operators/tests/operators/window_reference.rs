//! Window functions by their definitions, in quadratic time.

use std::cmp::Ordering;
use std::ops::Range;

use plimsoll_expr::ExactSum;
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::plan::{AggregateFunction, SortKey};
use plimsoll_protocol::window::{Frame, FrameBound, OrderedAggregate, WindowFunction, WindowSpec};

use crate::ordering::{compare_by_key, compare_rows, compare_values, create_ascending_key};
use crate::tables::Row;

pub fn compute_reference(rows: &[Row], spec: &WindowSpec) -> Vec<Row> {
    let partition_keys: Vec<_> = spec.partition_keys.iter().copied().map(create_ascending_key).collect();
    let mut sorted = rows.to_vec();
    sorted.sort_by(|left, right| {
        compare_rows(left, right, &partition_keys).then_with(|| compare_rows(left, right, &spec.order_keys))
    });
    let mut output = Vec::new();
    for rows in sorted.chunk_by(|left, right| compare_rows(left, right, &partition_keys).is_eq()) {
        let peer_groups = rows.chunk_by(|left, right| compare_rows(left, right, &spec.order_keys).is_eq());
        let groups = peer_groups.zip(0..).flat_map(|(peers, group)| vec![group; peers.len()]).collect();
        let partition = Partition { rows, groups, order_keys: &spec.order_keys };
        for (index, row) in rows.iter().enumerate() {
            let results = spec.functions.iter().map(|function| partition.evaluate(function, index));
            output.push(row.iter().cloned().chain(results).collect());
        }
    }
    output
}

struct Partition<'a> {
    rows: &'a [Row],
    /// The index of each row's group of peers.
    groups: Vec<i128>,
    order_keys: &'a [SortKey],
}

impl Partition<'_> {
    /// Returns how many rows precede the bound, and how many precede or meet it.
    fn locate_bound(&self, bound: FrameBound, index: usize) -> Range<usize> {
        let indexes = 0..self.rows.len();
        let compare = |other: usize| match bound {
            FrameBound::Unbounded => Ordering::Equal,
            FrameBound::Rows(offset) => (other as i128).cmp(&(index as i128 + offset as i128)),
            FrameBound::Groups(offset) => self.groups[other].cmp(&(self.groups[index] + offset as i128)),
            FrameBound::Value { key_column, bound_column } => compare_by_key(
                &self.rows[other][key_column],
                &self.rows[index][bound_column],
                &self.order_keys[0],
            ),
        };
        indexes.clone().take_while(|&other| compare(other).is_lt()).count()
            ..indexes.take_while(|&other| compare(other).is_le()).count()
    }

    fn list_values(&self, column: usize, frame: Frame, index: usize) -> Vec<&Scalar> {
        let range = self.locate_bound(frame.start, index).start..self.locate_bound(frame.end, index).end;
        range.map(|index| &self.rows[index][column]).collect()
    }

    fn evaluate(&self, function: &WindowFunction, index: usize) -> Scalar {
        let (row_count, get_peers) = (self.rows.len(), || self.locate_bound(FrameBound::Groups(0), index));
        let divide = |numerator: usize, denominator: usize| {
            Scalar::Float((numerator as f64 / denominator as f64).to_bits())
        };
        let or_null = |value: Option<&&Scalar>| value.map_or(Scalar::Null, |&value| value.clone());
        match *function {
            WindowFunction::RowNumber => Scalar::Integer(index as i128 + 1),
            WindowFunction::Rank => Scalar::Integer(get_peers().start as i128 + 1),
            WindowFunction::DenseRank => Scalar::Integer(self.groups[index] + 1),
            WindowFunction::PercentRank => divide(get_peers().start, row_count.max(2) - 1),
            WindowFunction::CumulativeDistribution => divide(get_peers().end, row_count),
            WindowFunction::Ntile { bucket_count } => {
                let mut buckets: Vec<_> = (0..row_count as u64).map(|row| row % bucket_count + 1).collect();
                Scalar::Integer((*buckets.select_nth_unstable(index).1).into())
            }
            WindowFunction::Shift { column, offset, default_column } => {
                let row = usize::try_from(index as i128 + offset as i128)
                    .ok()
                    .and_then(|other| self.rows.get(other));
                or_null(
                    row.map(|row| &row[column])
                        .or(default_column.map(|column| &self.rows[index][column]))
                        .as_ref(),
                )
            }
            WindowFunction::NthValue { column, index: nth, frame } => {
                or_null(self.list_values(column, frame, index).get(nth as usize))
            }
            WindowFunction::LastValue { column, frame } => {
                or_null(self.list_values(column, frame, index).last())
            }
            WindowFunction::Aggregate { aggregate, frame } => {
                let mut values = self.list_values(aggregate.column.unwrap_or(0), frame, index);
                values.retain(|value| aggregate.column.is_none() || **value != Scalar::Null);
                aggregate_values(aggregate.function, values)
            }
            WindowFunction::Ordered(_) if index > 0 => Scalar::Null,
            WindowFunction::Ordered(aggregate) => self.aggregate_in_order(aggregate).unwrap_or(Scalar::Null),
        }
    }

    fn aggregate_in_order(&self, aggregate: OrderedAggregate) -> Option<Scalar> {
        let column = if let OrderedAggregate::StringAgg { column, .. } = aggregate {
            column
        } else {
            self.order_keys[0].column
        };
        let mut rows: Vec<_> = self.rows.iter().filter(|row| row[column] != Scalar::Null).collect();
        let are_equal = |left: &Row, right: &Row| compare_values(&left[column], &right[column]).is_eq();
        let last_index = rows.len().checked_sub(1)?;
        Some(match aggregate {
            OrderedAggregate::PercentileContinuous { fraction } => {
                let offset = fraction * last_index as f64;
                let [lower, upper] =
                    [offset.floor(), offset.ceil()].map(|offset| get_float(&rows[offset as usize][column]));
                Scalar::Float(
                    if offset == offset.floor() {
                        lower
                    } else {
                        lower + (offset - offset.floor()) * (upper - lower)
                    }
                    .to_bits(),
                )
            }
            OrderedAggregate::PercentileDiscrete { fraction } => {
                rows[(0..).find(|&index| (index + 1) as f64 >= fraction * rows.len() as f64)?][column].clone()
            }
            OrderedAggregate::Mode => {
                rows.chunk_by(|left, right| are_equal(left, right)).rev().max_by_key(|peers| peers.len())?[0]
                    [column]
                    .clone()
            }
            OrderedAggregate::StringAgg { delimiter_column, is_distinct, .. } => {
                rows.dedup_by(|left, right| is_distinct && are_equal(left, right));
                let parts = rows.iter().flat_map(|row| [&row[delimiter_column], &row[column]]).skip(1);
                Scalar::Text(
                    parts
                        .map(|part| if let Scalar::Text(text) = part { text.as_str() } else { "" })
                        .collect(),
                )
            }
        })
    }
}

fn get_float(value: &Scalar) -> f64 {
    let Scalar::Float(bits) = value else { panic!("{value:?} is not a float") };
    f64::from_bits(*bits)
}

fn aggregate_values(function: AggregateFunction, values: Vec<&Scalar>) -> Scalar {
    let values = values.into_iter();
    match function {
        AggregateFunction::Count => Scalar::Integer(values.len() as i128),
        _ if values.len() == 0 => Scalar::Null,
        AggregateFunction::Sum => Scalar::Integer(
            values.map(|value| if let Scalar::Integer(value) = value { *value } else { 0 }).sum(),
        ),
        AggregateFunction::ExactFloatSum => {
            let (mut sum, mut bytes) = (ExactSum::default(), Vec::new());
            values.for_each(|value| sum.add(get_float(value)));
            sum.serialize(&mut bytes);
            Scalar::Binary(bytes)
        }
        AggregateFunction::Min => values.min_by(|left, right| compare_values(left, right)).unwrap().clone(),
        _ => values.max_by(|left, right| compare_values(left, right)).unwrap().clone(),
    }
}
