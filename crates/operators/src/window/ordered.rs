//! Aggregates that need their group in order. Each reads a partition of any size, for its first row.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, BinaryViewBuilder, PrimitiveArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Float64Type, Int64Type, IntervalMonthDayNanoType};
use plimsoll_expr::{MAX_ROW_BYTES, interpolate_interval, interpolate_percentile};
use plimsoll_page::Strings;
use plimsoll_protocol::{Result, bail};

use super::extremes::Scanner;
use super::frames::Rows;
use super::gather::NO_POSITION;
use super::spool::{ColumnReader, Index, Loader};

/// Calls `compute` with the positions of the values of each partition that starts in `rows` and has any.
/// The partition's NULLs must be last.
fn map_partitions<T>(
    column: usize,
    rows: &Rows,
    loader: &mut Loader,
    mut compute: impl FnMut(Range<usize>, &mut Loader) -> Result<T>,
) -> Result<Vec<Option<T>>> {
    let mut reader = ColumnReader::new(column, |array: &dyn Array| array.logical_nulls());
    let mut results = Vec::with_capacity(rows.partitions.len());
    for (position, partition) in rows.iterate() {
        if position != partition.start {
            results.push(None);
            continue;
        }
        // A binary search that tries the last row first, which usually ends it.
        let (mut low, mut high, mut probe) = (partition.start, partition.end, partition.end - 1);
        while low < high {
            let (nulls, row) = reader.read(loader, probe)?;
            match is_valid(nulls, row) {
                true => low = probe + 1,
                false => high = probe,
            }
            probe = (low + high) / 2;
        }
        results.push((low > position).then(|| compute(position..low, loader)).transpose()?);
    }
    Ok(results)
}

fn is_valid(nulls: &Option<NullBuffer>, row: usize) -> bool {
    nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row))
}

fn fill_positions(positions: Vec<Option<usize>>) -> Vec<usize> {
    positions.into_iter().map(|position| position.unwrap_or(NO_POSITION)).collect()
}

pub(super) fn interpolate_percentiles(
    column: usize,
    fraction: f64,
    rows: &Rows,
    loader: &mut Loader,
) -> Result<ArrayRef> {
    match rows.block.batch.columns[column].data_type() {
        DataType::Interval(_) => interpolate_values::<IntervalMonthDayNanoType>(
            column,
            fraction,
            rows,
            loader,
            interpolate_interval,
        ),
        _ => interpolate_values::<Float64Type>(column, fraction, rows, loader, |lower, upper, offset| {
            Ok(interpolate_percentile(lower, upper, offset))
        }),
    }
}

fn interpolate_values<T: ArrowPrimitiveType>(
    column: usize,
    fraction: f64,
    rows: &Rows,
    loader: &mut Loader,
    interpolate: impl Fn(T::Native, T::Native, f64) -> Result<T::Native>,
) -> Result<ArrayRef> {
    let mut reader = ColumnReader::new(column, |array: &dyn Array| array.as_primitive::<T>().clone());
    let percentiles = map_partitions(column, rows, loader, |values, loader| {
        let mut read = |offset: f64| {
            reader.read(loader, values.start + offset as usize).map(|(array, row)| array.value(row))
        };
        let offset = fraction * (values.len() - 1) as f64;
        interpolate(read(offset.floor())?, read(offset.ceil())?, offset)
    })?;
    Ok(Arc::new(PrimitiveArray::<T>::from_iter(percentiles)))
}

pub(super) fn find_percentiles(
    column: usize,
    fraction: f64,
    rows: &Rows,
    loader: &mut Loader,
) -> Result<Vec<usize>> {
    let find = |values: Range<usize>, _: &mut Loader| {
        Ok(values.start + ((fraction * values.len() as f64).ceil() as usize).max(1) - 1)
    };
    map_partitions(column, rows, loader, find).map(fill_positions)
}

pub(super) fn find_modes(column: usize, rows: &Rows, loader: &mut Loader) -> Result<Vec<usize>> {
    let get_starts = |array: &dyn Array| array.as_primitive::<Int64Type>().values().clone();
    let mut reader = ColumnReader::new(rows.block.get_index_column(Index::PeerStart), get_starts);
    let mut scanner = Scanner::new(column, Ordering::Less);
    let find = |values: Range<usize>, loader: &mut Loader| {
        let mut longest = values.start..values.start;
        for position in values {
            let (starts, row) = reader.read(loader, position)?;
            let peers = starts[row] as usize..position + 1;
            if peers.len() > longest.len() {
                longest = peers;
            }
        }
        // Equal values can differ, as 1.0 and 1.00 do, and arrive in any order.
        scanner.find_best(longest, loader)
    };
    map_partitions(column, rows, loader, find).map(fill_positions)
}

type StringReader = ColumnReader<(Option<Strings>, Option<NullBuffer>)>;

/// Computes `string_agg`. With `is_distinct`, equal values must be adjacent.
pub(super) struct Concatenator {
    values: StringReader,
    delimiters: StringReader,
    is_distinct: bool,
}

impl Concatenator {
    pub fn new(columns: [usize; 2], is_distinct: bool) -> Self {
        let convert: fn(&dyn Array) -> _ = |array| (Strings::try_from_array(array), array.logical_nulls());
        let [values, delimiters] = columns.map(|column| ColumnReader::new(column, convert));
        Self { values, delimiters, is_distinct }
    }

    /// Returns the results of the leading rows of `range` that fit in `limit_bytes` together.
    pub fn concatenate_strings(
        mut self,
        rows: &Rows,
        range: Range<usize>,
        mut limit_bytes: usize,
        loader: &mut Loader,
    ) -> Result<BinaryViewArray> {
        let (mut results, mut bytes) = (BinaryViewBuilder::with_capacity(range.len()), Vec::new());
        for row in range {
            bytes.clear();
            let try_append = |part: &[u8], length| {
                if length <= limit_bytes {
                    bytes.extend_from_slice(part);
                }
                length <= limit_bytes
            };
            let length = self.visit_parts(rows, row, loader, try_append)?;
            let Some(remaining_bytes) = limit_bytes.checked_sub(length.unwrap_or(0)) else { break };
            limit_bytes = remaining_bytes;
            results.append_option(length.map(|_| &bytes));
        }
        Ok(results.finish())
    }

    pub fn measure_length(mut self, rows: &Rows, row: usize, loader: &mut Loader) -> Result<usize> {
        Ok(self.visit_parts(rows, row, loader, |_, _| true)?.unwrap_or(0))
    }

    /// Calls `visit` with each part of the result of `row`, and the length up to the part's end, until it returns
    /// false. Returns the last such length, or `None` for NULL.
    fn visit_parts(
        &mut self,
        rows: &Rows,
        row: usize,
        loader: &mut Loader,
        mut visit: impl FnMut(&[u8], usize) -> bool,
    ) -> Result<Option<usize>> {
        let partition = rows.partitions[row].clone();
        if partition.start != rows.block.positions.start + row {
            return Ok(None);
        }
        let (mut total_length, mut last_value) = (None, Vec::new());
        for position in partition {
            let Some(value) = get_string(self.values.read(loader, position)?) else { continue };
            let delimiter = match total_length {
                Some(_) if self.is_distinct && last_value == value => continue,
                Some(_) => get_string(self.delimiters.read(loader, position)?).unwrap_or_default(),
                None => &[],
            };
            let length = total_length.get_or_insert(0);
            for part in [delimiter, value] {
                *length += part.len();
                if *length > MAX_ROW_BYTES {
                    bail!(
                        LimitExceeded,
                        "the result of string_agg or array_agg exceeds the row limit of {MAX_ROW_BYTES} bytes"
                    );
                }
                if !visit(part, *length) {
                    return Ok(total_length);
                }
            }
            if self.is_distinct {
                value.clone_into(&mut last_value);
            }
        }
        Ok(total_length)
    }
}

fn get_string(((strings, nulls), row): (&(Option<Strings>, Option<NullBuffer>), usize)) -> Option<&[u8]> {
    strings.as_ref().filter(|_| is_valid(nulls, row)).map(|strings| strings.get_bytes(row))
}
