//! Aggregates that need their group in order. Each reads a partition of any size, for its first row.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewBuilder, Float64Array};
use arrow::buffer::NullBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use plimsoll_expr::{MAX_ROW_BYTES, interpolate_percentile};
use plimsoll_page::Strings;
use plimsoll_protocol::{Result, bail};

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
    let mut reader =
        ColumnReader::new(column, |array: &dyn Array| array.as_primitive::<Float64Type>().clone());
    let percentiles = map_partitions(column, rows, loader, |values, loader| {
        let mut read = |offset: f64| {
            reader.read(loader, values.start + offset as usize).map(|(array, row)| array.value(row))
        };
        let offset = fraction * (values.len() - 1) as f64;
        let (lower, upper) = (read(offset.floor())?, read(offset.ceil())?);
        Ok(interpolate_percentile(lower, upper, offset))
    })?;
    Ok(Arc::new(Float64Array::from(percentiles)))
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
    let find = |values: Range<usize>, loader: &mut Loader| {
        let mut longest = values.start..values.start;
        for position in values {
            let (starts, row) = reader.read(loader, position)?;
            let peers = starts[row] as usize..position + 1;
            if peers.len() > longest.len() {
                longest = peers;
            }
        }
        Ok(longest.start)
    };
    map_partitions(column, rows, loader, find).map(fill_positions)
}

/// With `is_distinct`, equal values must be adjacent.
pub(super) fn concatenate_strings(
    [column, delimiter_column]: [usize; 2],
    is_distinct: bool,
    rows: &Rows,
    loader: &mut Loader,
) -> Result<ArrayRef> {
    let convert = |array: &dyn Array| (Strings::try_from_array(array), array.logical_nulls());
    let (mut values, mut delimiters) =
        (ColumnReader::new(column, convert), ColumnReader::new(delimiter_column, convert));
    let mut results = BinaryViewBuilder::with_capacity(rows.partitions.len());
    let mut bytes = Vec::new();
    for (position, partition) in rows.iterate() {
        bytes.clear();
        let mut last_value_offset = None;
        for position in if position == partition.start { partition } else { 0..0 } {
            let Some(value) = get_string(values.read(loader, position)?) else { continue };
            let delimiter = match last_value_offset {
                Some(offset) if is_distinct && &bytes[offset..] == value => continue,
                Some(_) => get_string(delimiters.read(loader, position)?).unwrap_or_default(),
                None => &[],
            };
            if bytes.len() + delimiter.len() + value.len() > MAX_ROW_BYTES {
                bail!(
                    LimitExceeded,
                    "the result of string_agg exceeds the row limit of {MAX_ROW_BYTES} bytes"
                );
            }
            bytes.extend_from_slice(delimiter);
            last_value_offset = Some(bytes.len());
            bytes.extend_from_slice(value);
        }
        results.append_option(last_value_offset.map(|_| &bytes));
    }
    let data_type: &DataType = rows.block.batch.columns[column].data_type();
    Ok(cast(&results.finish(), data_type)?)
}

fn get_string(((strings, nulls), row): (&(Option<Strings>, Option<NullBuffer>), usize)) -> Option<&[u8]> {
    strings.as_ref().filter(|_| is_valid(nulls, row)).map(|strings| strings.get_bytes(row))
}
