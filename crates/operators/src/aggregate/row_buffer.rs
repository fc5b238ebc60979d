//! The input rows of one hash partition that wait, as pages in memory, to be aggregated together.

use std::collections::VecDeque;

use arrow::datatypes::DataType;
use plimsoll_memory::{Buffer, Reservation};
use plimsoll_page::{Batch, Pages, decode_batches, prefetch};
use plimsoll_protocol::Result;

const MIN_CHUNK_BYTES: usize = 8 << 10;
const MAX_CHUNK_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct RowBuffer {
    chunks: VecDeque<Buffer>,
    row_count: usize,
    reserved_bytes: usize,
}

impl RowBuffer {
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes
    }

    /// Appends `pages`, unless that needs memory and `reserve` refuses the given bytes.
    pub fn try_append(&mut self, pages: Pages, reserve: impl FnOnce(usize) -> Option<Reservation>) -> bool {
        if self.chunks.back().is_none_or(|chunk| chunk.get_spare_bytes() < pages.bytes.len()) {
            let preferred_bytes = (self.reserved_bytes / 8).max(4 * pages.bytes.len()).next_power_of_two();
            let capacity = preferred_bytes.clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES).max(pages.bytes.len());
            let chunk = reserve(Buffer::compute_cost(capacity))
                .and_then(|mut grant| Buffer::try_allocate(&mut grant, capacity));
            let Some(chunk) = chunk else { return false };
            self.reserved_bytes += chunk.get_reserved_bytes();
            self.chunks.push_back(chunk);
        }
        self.chunks.back_mut().expect("the last chunk has room").append(pages.bytes);
        self.row_count += pages.row_count;
        true
    }

    /// Decodes the rows in order, and frees them as it goes.
    pub fn drain_batches(self, types: &[DataType], visit: &mut dyn FnMut(Batch) -> Result<()>) -> Result<()> {
        for chunk in self.chunks {
            // Decoding follows the page headers first, and would wait for each in turn.
            chunk.chunks(64).for_each(|cache_line| prefetch(cache_line.as_ptr()));
            decode_batches(types, &chunk).try_for_each(|batch| visit(batch?))?;
        }
        Ok(())
    }
}
