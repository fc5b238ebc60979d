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

/// Returns the values at the leading `positions`: at least one, and all unless they are strings of more than
/// `limit_bytes` together.
pub(super) fn gather_values(
    column: usize,
    data_type: &DataType,
    mut positions: &[usize],
    limit_bytes: usize,
    loader: &mut Loader,
) -> Result<ArrayRef> {
    let (mut parts, mut total_bytes) = (Vec::new(), 0);
    while !positions.is_empty() && total_bytes <= limit_bytes {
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
        let mut part = Batch::new(vec![take(&block.batch.columns[column], &rows, None)?], row_count);
        if Strings::is_string_type(data_type) {
            let (row_count, bytes) =
                Batch::count_fitting_rows(part.compute_row_bytes().into_iter(), limit_bytes - total_bytes);
            total_bytes += bytes;
            part = part.slice(0..row_count).compact();
        }
        positions = &positions[part.row_count..];
        parts.push(part);
    }
    Ok(Batch::concatenate(&parts)?.columns.remove(0))
}
