//! Decides when a partial aggregation uses a direct table.
//!
//! A table becomes direct while the keys are integers in small ranges. When they outgrow it, it is flushed and
//! widened. One of ample size is instead reused for the ranges that the input has moved on to. If that keeps
//! failing to collapse rows, or memory keeps being refused, a hash table takes over for a while.

use plimsoll_page::{Batch, Column, ValueRange};
use plimsoll_protocol::Result;

use super::table::GroupTable;

const MAX_SMALL_TABLE_BYTES: usize = 8 << 20;
/// The most slots for each row so far, and in a table that is larger than ample, for each group.
const MAX_SPARSITY: usize = 8;
/// The consecutive failures that end the use of a direct table.
const MAX_FAILURE_COUNT: u32 = 4;
const INITIAL_PAUSE_ROWS: usize = 1 << 20;

#[derive(Default)]
pub struct DirectPolicy {
    /// Bounds on the keys since the table was last emptied. There is none at first, and during a pause.
    ranges: Vec<ValueRange>,
    row_count: usize,
    /// The values of `row_count` when the table was last emptied, and when the pause ends.
    start_row_count: usize,
    resume_row_count: usize,
    failure_count: u32,
}

impl DirectPolicy {
    /// Makes `table` either a direct table of at most `max_bytes` that covers `keys`, which must be integers, or a
    /// hash table. Returns whether it emptied the table, through `emit`.
    pub fn prepare_table(
        &mut self,
        table: &mut GroupTable,
        keys: &[Column],
        row_count: usize,
        max_bytes: usize,
        mut emit: impl FnMut(Batch) -> Result<()>,
    ) -> Result<bool> {
        self.row_count += row_count;
        if self.row_count < self.resume_row_count {
            return Ok(false);
        }
        let batch_ranges: Vec<_> = keys.iter().map(Column::compute_range).collect();
        self.ranges.resize(keys.len(), ValueRange::EMPTY);
        self.ranges.iter_mut().zip(&batch_ranges).for_each(|(range, other)| range.include(other));
        if table.try_move_ranges(&self.ranges) {
            return Ok(false);
        }
        let (slot_count, bytes) =
            table.measure_direct_slots(&self.ranges).unwrap_or((usize::MAX, usize::MAX));
        let (old_slot_count, group_count) = (table.get_direct_slot_count(), table.get_group_count());
        let is_small = bytes <= MAX_SMALL_TABLE_BYTES.min(max_bytes);
        let used_row_count = self.row_count - std::mem::replace(&mut self.start_row_count, self.row_count);
        if let Some(old_slot_count) = old_slot_count.filter(|_| !is_small) {
            let was_effective = used_row_count >= old_slot_count.max(4 * group_count);
            self.failure_count = if was_effective { 0 } else { self.failure_count + 1 };
            table.recycle(&mut emit)?;
            if self.failure_count < MAX_FAILURE_COUNT && table.try_move_ranges(&batch_ranges) {
                self.ranges = batch_ranges;
                return Ok(true);
            }
        }
        let is_possible = is_small || (bytes <= max_bytes && slot_count <= MAX_SPARSITY * group_count);
        let is_direct = is_possible && slot_count <= MAX_SPARSITY * self.row_count;
        if is_direct || old_slot_count.is_some() {
            table.flush(emit)?;
        }
        if is_direct {
            table.make_direct(&self.ranges);
        } else if !is_possible {
            self.pause_direct_lookup();
        }
        Ok(is_direct || old_slot_count.is_some())
    }

    /// Records that the direct table was refused memory, and returns whether to keep it nevertheless. A revocation
    /// that the request caused may take a few batches to release the memory.
    pub fn tolerate_refusal(&mut self) -> bool {
        self.failure_count += 1;
        if self.failure_count >= MAX_FAILURE_COUNT {
            self.pause_direct_lookup();
        }
        self.failure_count > 0
    }

    fn pause_direct_lookup(&mut self) {
        let resume_row_count = self.row_count + INITIAL_PAUSE_ROWS.max(self.row_count / 4);
        *self = Self { row_count: self.row_count, resume_row_count, ..Self::default() };
    }
}
