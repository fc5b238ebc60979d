//! Combines small batches, so that the next operator's cost for each batch stays negligible.

use plimsoll_operators::pipeline::OPERATOR_SCRATCH_BYTES;
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS};
use plimsoll_protocol::Result;

/// The rows for each destination that make a page's header negligible, and those that make its dictionaries pay.
const MIN_PAGE_ROWS: usize = 32;
const PREFERRED_PAGE_ROWS: usize = 128;
/// Larger pages may cost this fraction of a lane's share of the pool, as scratch.
const POOL_DIVISOR: usize = 64;

/// The size to which an operator's input is combined.
#[derive(Clone, Copy)]
pub struct BatchTarget {
    pub row_count: usize,
    /// Combining also ends at this multiple of half of [`MAX_BATCH_BYTES`].
    size_factor: usize,
}

impl BatchTarget {
    pub const NONE: Self = Self { row_count: 0, size_factor: 1 };
    pub const DEFAULT: Self = Self { row_count: MAX_BATCH_ROWS / 2, size_factor: 1 };

    /// For an operator that cuts each batch into `page_count` pages, on a lane that has `pool_bytes`.
    pub fn for_pages(page_count: usize, pool_bytes: usize) -> Self {
        let max_factor = (pool_bytes / POOL_DIVISOR / OPERATOR_SCRATCH_BYTES).max(1);
        let preferred_rows = (PREFERRED_PAGE_ROWS * page_count).min(max_factor * MAX_BATCH_ROWS);
        let size_factor = (preferred_rows / MAX_BATCH_ROWS).max(1);
        // Filters leave batches slightly short of full.
        let row_count = (size_factor * MAX_BATCH_ROWS - MAX_BATCH_ROWS / 2).max(MIN_PAGE_ROWS * page_count);
        Self { row_count, size_factor }
    }

    /// Returns the scratch of an operator with this target.
    pub fn get_scratch_bytes(self) -> usize {
        if self.row_count > 0 {
            self.size_factor * OPERATOR_SCRATCH_BYTES
        } else {
            OPERATOR_SCRATCH_BYTES / 2
        }
    }
}

#[derive(Default)]
pub struct Coalescer {
    batches: Vec<Batch>,
    row_count: usize,
    bytes: usize,
}

impl Coalescer {
    /// Returns, in order, the batches that are ready. Each is either `batch` itself, or under twice the target.
    pub fn push(&mut self, batch: Batch, target: BatchTarget) -> Result<[Option<Batch>; 2]> {
        let (min_row_count, max_bytes) = (target.row_count, target.size_factor * MAX_BATCH_BYTES / 2);
        // Half of a full batch, less a few filtered rows, is not worth a copy.
        if batch.row_count >= min_row_count / 4 * 3 {
            return Ok([self.flush()?, Some(batch)]);
        }
        let bytes = batch.get_decoded_bytes() + batch.get_overhead_bytes();
        if bytes > max_bytes {
            return Ok([self.flush()?, Some(batch)]);
        }
        self.row_count += batch.row_count;
        self.bytes += bytes;
        // A scan allocates a full batch, however few rows a row group yields.
        self.batches.push(if batch.get_buffer_bytes() > 2 * bytes { batch.copy_rows()? } else { batch });
        let is_ready = self.row_count >= min_row_count || self.bytes > max_bytes;
        Ok([if is_ready { self.flush()? } else { None }, None])
    }

    pub fn flush(&mut self) -> Result<Option<Batch>> {
        let mut batches = std::mem::take(self).batches;
        if batches.len() <= 1 { Ok(batches.pop()) } else { Batch::concatenate(&batches).map(Some) }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn batches_for_many_pages_grow_only_with_the_pool() {
        for (page_count, pool_bytes, column_count, expected_batch_count) in
            [(8, 1 << 30, 2, 1), (400, 110 << 20, 2, 2), (400, 1 << 30, 2, 6), (400, 1 << 30, 8, 4)]
        {
            let (mut coalescer, target) =
                (Coalescer::default(), BatchTarget::for_pages(page_count, pool_bytes));
            let input =
                Batch::new(vec![Arc::new(Int64Array::from_iter_values(0..8000)) as _; column_count], 8000);
            let mut outputs =
                std::iter::repeat_with(|| coalescer.push(input.clone(), target).unwrap()).flatten();
            let output = outputs.find_map(|batch| batch).unwrap();
            assert_eq!(output.row_count, expected_batch_count * input.row_count);
            assert!(2 * output.get_decoded_bytes() <= target.get_scratch_bytes());
        }
    }
}
