//! Combines small batches, so that the next operator's cost for each batch stays negligible.

use plimsoll_page::{Batch, MAX_BATCH_BYTES};
use plimsoll_protocol::Result;

#[derive(Default)]
pub struct Coalescer {
    batches: Vec<Batch>,
    row_count: usize,
    bytes: usize,
}

impl Coalescer {
    /// Returns, in order, the batches that are ready. Each is either `batch` itself, or has fewer than twice
    /// `min_row_count` rows and is within [`MAX_BATCH_BYTES`].
    pub fn push(&mut self, batch: Batch, min_row_count: usize) -> Result<[Option<Batch>; 2]> {
        // Half of a full batch, less a few filtered rows, is not worth a copy.
        if batch.row_count >= min_row_count / 4 * 3 {
            return Ok([self.flush()?, Some(batch)]);
        }
        let bytes = batch.get_decoded_bytes() + batch.get_overhead_bytes();
        if bytes > MAX_BATCH_BYTES / 2 {
            return Ok([self.flush()?, Some(batch)]);
        }
        self.row_count += batch.row_count;
        self.bytes += bytes;
        self.batches.push(batch.compact());
        let is_ready = self.row_count >= min_row_count || self.bytes > MAX_BATCH_BYTES / 2;
        Ok([if is_ready { self.flush()? } else { None }, None])
    }

    pub fn flush(&mut self) -> Result<Option<Batch>> {
        let mut batches = std::mem::take(self).batches;
        if batches.len() <= 1 { Ok(batches.pop()) } else { Batch::concatenate(&batches).map(Some) }
    }
}
