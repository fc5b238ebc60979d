//! The rows of a row group that are not deleted.

use std::ops::Range;

use plimsoll_protocol::scan::RowGroup;
use plimsoll_protocol::{Result, error};
use roaring::RoaringBitmap;

use super::mask::Mask;

#[derive(Default)]
pub struct LiveRows {
    first_row_position: u64,
    deleted_positions: RoaringBitmap,
}

impl LiveRows {
    /// Returns the scratch of a value. A container of 10 serialized bytes has a header and an allocation.
    pub fn compute_scratch_bytes(row_group: &RowGroup) -> usize {
        row_group.deleted_rows.as_ref().map_or(0, |deleted| 8 * deleted.bitmap.len())
    }

    pub fn new(row_group: &RowGroup) -> Result<Self> {
        let Some(deleted) = &row_group.deleted_rows else { return Ok(Self::default()) };
        let deleted_positions = RoaringBitmap::deserialize_from(&*deleted.bitmap)
            .map_err(|source| error!(Internal, "the split's deleted_rows are invalid: {source}"))?;
        Ok(Self { first_row_position: deleted.first_row_position, deleted_positions })
    }

    /// `rows` count from the start of the row group. Returns `None` if all of them are live.
    pub fn build_mask(&self, rows: Range<u64>) -> Option<Mask> {
        let (start, row_count) =
            (u32::try_from(self.first_row_position + rows.start).ok()?, (rows.end - rows.start) as usize);
        let offsets = self.deleted_positions.range(start..).map(|position| (position - start) as usize);
        let mut offsets = offsets.take_while(|&offset| offset < row_count).peekable();
        offsets.peek()?;
        let mut mask = Mask::fill(true, row_count);
        offsets.for_each(|offset| mask.clear_bit(offset));
        Some(mask)
    }
}
