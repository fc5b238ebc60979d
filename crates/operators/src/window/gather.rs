//! Reading a column's values at given positions.

use arrow::array::{ArrayRef, UInt32Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::take;
use arrow::datatypes::DataType;
use plimsoll_page::{Batch, Strings};
use plimsoll_protocol::Result;

use super::spool::Loader;

/// Gives NULL.
pub(super) const NO_POSITION: usize = usize::MAX;

/// Returns the leading values of `array` whose strings fit in `remaining_bytes`, and subtracts their length.
pub(super) fn truncate_strings(array: ArrayRef, remaining_bytes: &mut usize) -> ArrayRef {
    let Some(strings) = Strings::try_from_array(&array) else { return array };
    let try_subtract =
        |length: &usize| remaining_bytes.checked_sub(*length).map(|bytes| *remaining_bytes = bytes).is_some();
    array.slice(0, strings.iterate_lengths().take_while(try_subtract).count())
}

/// Returns the values at the leading `positions`: all, unless they are strings of more than `limit_bytes` together.
pub(super) fn gather_values(
    column: usize,
    data_type: &DataType,
    mut positions: &[usize],
    mut limit_bytes: usize,
    loader: &mut Loader,
) -> Result<ArrayRef> {
    let mut parts = Vec::new();
    while !positions.is_empty() {
        let Some(&first) = positions.iter().find(|&&position| position != NO_POSITION) else {
            parts.push(Batch::new(vec![new_null_array(data_type, positions.len())], positions.len()));
            break;
        };
        let block = loader.load_block(first)?;
        let is_here = |position: &&usize| **position == NO_POSITION || block.positions.contains(position);
        let row_count = positions.iter().take_while(is_here).count();
        let nulls =
            NullBuffer::new(BooleanBuffer::collect_bool(row_count, |row| positions[row] != NO_POSITION));
        let get_row = |&position: &usize| if position == NO_POSITION { first } else { position } - block.positions.start;
        let rows = positions[..row_count].iter().map(|position| get_row(position) as u32).collect();
        let rows = UInt32Array::new(rows, Some(nulls).filter(|nulls| nulls.null_count() > 0));
        let values = truncate_strings(take(&block.batch.columns[column], &rows, None)?, &mut limit_bytes);
        let value_count = values.len();
        parts.push(Batch::new(vec![values], value_count).compact());
        if value_count < row_count {
            break;
        }
        positions = &positions[row_count..];
    }
    Ok(Batch::concatenate(&parts)?.columns.remove(0))
}
