//! Sorted runs, in memory or on disk.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::datatypes::DataType;
use plimsoll_page::format::{MAX_PAGE_BYTES, PageHeader};
use plimsoll_page::{Batch, Pages, decode_batch, encode_batch};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::SortKey;
use plimsoll_spill::{Chunk, ExtentQueue, PageStore, SpillSpace};

use super::keys::{KeyColumn, normalize_keys};
use crate::Context;

/// The size of one disk access. Larger chunks are faster, but lower the fan-in of a merge.
const CHUNK_BYTES: usize = 256 << 10;

/// Rows are consumed from the front. The cursor is only a cache, so it can be dropped at any time.
pub(super) struct Run {
    pub store: PageStore,
    /// The rows of the store's first chunk that have been consumed.
    consumed_row_count: usize,
    /// A bound on the memory of a batch of one row.
    max_row_bytes: usize,
    cursor: Option<Box<Cursor>>,
}

/// The run's leading rows, decoded.
pub(super) struct Cursor {
    pub batch: Batch,
    pub keys: Vec<KeyColumn>,
    /// A copy of the last chunk read, and the offset of its first page that is not decoded yet.
    chunk: Vec<u8>,
    page_offset: usize,
    next_chunk_index: usize,
}

impl Run {
    pub fn new() -> Self {
        let store = PageStore::with_chunk_bytes(CHUNK_BYTES);
        Self { store, consumed_row_count: 0, max_row_bytes: 0, cursor: None }
    }

    pub fn get_row_count(&self) -> u64 {
        self.store.get_row_count() - self.consumed_row_count as u64
    }

    /// Returns a bound on the bytes of the cursor and of this run's share of a merge round.
    pub fn get_merge_bytes(&self) -> usize {
        CHUNK_BYTES + 4 * MAX_PAGE_BYTES + 3 * self.max_row_bytes
    }

    /// Moves the rows of `other`, none of which is consumed, to the end of this run.
    pub fn append_run(&mut self, mut other: Self) -> Result<()> {
        self.max_row_bytes = self.max_row_bytes.max(other.max_row_bytes);
        while let Some(chunk) = other.store.pop_chunk()? {
            self.store.push_chunk(chunk);
        }
        Ok(())
    }

    pub fn drop_cursor(&mut self) {
        self.cursor = None;
    }

    /// # Panics
    /// Unless [`Self::fill_cursor`] was called since the last change to the run.
    pub fn get_cursor(&self) -> &Cursor {
        self.cursor.as_ref().expect("the cursor is filled")
    }

    /// Decodes pages until the cursor has half a page of rows, or all that the run has left.
    /// Each row counts as its decoded size plus `extra_row_bytes`.
    pub fn fill_cursor(
        &mut self,
        types: &[DataType],
        keys: &[SortKey],
        extra_row_bytes: usize,
    ) -> Result<()> {
        let mut skipped_row_count = if self.cursor.is_some() { 0 } else { self.consumed_row_count };
        let remaining_row_count = self.get_row_count();
        let cursor = self.cursor.get_or_insert_with(|| {
            Box::new(Cursor {
                batch: Batch::new(Vec::new(), 0),
                keys: Vec::new(),
                chunk: Vec::new(),
                page_offset: 0,
                next_chunk_index: 0,
            })
        });
        while (cursor.batch.row_count as u64) < remaining_row_count
            && cursor.batch.get_decoded_bytes() + cursor.batch.row_count * extra_row_bytes
                < MAX_PAGE_BYTES / 2
        {
            if cursor.chunk.is_empty() {
                let chunk = self.store.get_chunk(cursor.next_chunk_index)?.expect("the run has more rows");
                cursor.chunk.reserve_exact(chunk.get_byte_count());
                chunk.read(|bytes| {
                    cursor.chunk.extend_from_slice(bytes);
                    Ok(())
                })?;
                cursor.next_chunk_index += 1;
            }
            cursor.decode_page(types, &mut skipped_row_count)?;
        }
        cursor.keys = normalize_keys(&cursor.batch, keys);
        Ok(())
    }

    /// Removes and returns the first `row_count` rows of the cursor.
    pub fn take_rows(&mut self, row_count: usize) -> Result<Batch> {
        let cursor = self.cursor.as_mut().expect("the cursor is filled");
        let rows = cursor.batch.slice(0..row_count);
        cursor.batch = match cursor.batch.row_count - row_count {
            0 => Batch::new(Vec::new(), 0),
            _ => cursor.batch.slice(row_count..cursor.batch.row_count),
        };
        cursor.keys.clear();
        self.consumed_row_count += row_count;
        while let Some(chunk) = self.store.get_chunk(0)?
            && chunk.get_row_count() <= self.consumed_row_count
        {
            self.consumed_row_count -= chunk.get_row_count();
            cursor.next_chunk_index -= 1;
            self.store.pop_chunk()?;
        }
        Ok(rows)
    }

    pub fn needs_filling(&self) -> bool {
        self.cursor.as_ref().is_none_or(|cursor| cursor.keys.is_empty())
    }
}

impl Cursor {
    /// Appends the rows of the next page, less the first `skipped_row_count`, which it decrements.
    fn decode_page(&mut self, types: &[DataType], skipped_row_count: &mut usize) -> Result<()> {
        let header = PageHeader::parse(&self.chunk[self.page_offset..])?;
        let first_row = header.row_count.min(*skipped_row_count);
        *skipped_row_count -= first_row;
        if first_row < header.row_count {
            let page = decode_batch(types, &mut &self.chunk[self.page_offset..][..header.encoded_bytes])?;
            let page = page.slice(first_row..header.row_count);
            self.batch = match self.batch.row_count {
                0 => page,
                _ => Batch::concatenate(&[self.batch.clone().compact(), page])?,
            };
        }
        self.page_offset += header.encoded_bytes;
        if self.page_offset == self.chunk.len() {
            (self.chunk, self.page_offset) = (Vec::new(), 0);
        }
        Ok(())
    }
}

/// The end of a queue of runs and their levels, on disk.
#[derive(Default)]
pub(super) struct SpilledRuns {
    /// Each chunk has its row count, the number of chunks that follow in its run, and the run's figures.
    chunks: ExtentQueue<5>,
    pub run_count: usize,
}

impl SpilledRuns {
    /// Takes the runs of `queue` after the first `kept_count`.
    pub fn spill_runs(
        &mut self,
        queue: &mut VecDeque<(Run, u64)>,
        kept_count: usize,
        space: &SpillSpace,
    ) -> Result<()> {
        for (mut run, level) in queue.drain(kept_count.min(queue.len())..) {
            while let Some(chunk) = run.store.pop_chunk()? {
                let values = [
                    chunk.get_row_count(),
                    run.store.count_chunks(),
                    run.consumed_row_count,
                    run.max_row_bytes,
                    level as usize,
                ];
                self.chunks.push_back(space, chunk.to_extent(space)?, values)?;
            }
            self.run_count += 1;
        }
        queue.shrink_to(2 * kept_count);
        Ok(())
    }

    /// Returns runs to `queue` until it has `count`.
    pub fn load_runs(
        &mut self,
        queue: &mut VecDeque<(Run, u64)>,
        count: usize,
        space: &SpillSpace,
    ) -> Result<()> {
        let mut run = Run::new();
        while queue.len() < count
            && let Some((extent, [row_count, following_count, consumed_row_count, max_row_bytes, level])) =
                self.chunks.pop_front()?
        {
            run.store.push_chunk(Arc::new(Chunk::from_extent(extent, row_count)));
            run.store.spill_index(space)?;
            if following_count == 0 {
                queue.push_back((Run { consumed_row_count, max_row_bytes, ..run }, level as u64));
                (run, self.run_count) = (Run::new(), self.run_count - 1);
            }
        }
        Ok(())
    }
}

/// Collects pages in scratch, so that a run is written in whole chunks even if memory is refused.
pub(super) struct RunWriter<'a> {
    context: &'a Context,
    run: Run,
    pending_bytes: Vec<u8>,
    pending_row_count: usize,
}

impl<'a> RunWriter<'a> {
    pub fn new(context: &'a Context) -> Self {
        Self { context, run: Run::new(), pending_bytes: Vec::new(), pending_row_count: 0 }
    }

    pub fn write(&mut self, batch: &Batch) -> Result<()> {
        let encoded = encode_batch(batch);
        let pages = encoded.get_all();
        self.run.max_row_bytes =
            self.run.max_row_bytes.max(encoded.max_row_bytes + batch.get_overhead_bytes());
        if self.pending_bytes.len() + pages.bytes.len() > CHUNK_BYTES {
            self.flush()?;
        }
        if pages.bytes.len() > CHUNK_BYTES {
            return self.run.store.append(pages, &self.context.reservation, &self.context.spill_space);
        }
        self.pending_bytes.reserve_exact(CHUNK_BYTES - self.pending_bytes.len());
        self.pending_bytes.extend_from_slice(pages.bytes);
        self.pending_row_count += pages.row_count;
        Ok(())
    }

    pub fn finish(mut self) -> Result<Run> {
        self.flush()?;
        Ok(self.run)
    }

    fn flush(&mut self) -> Result<()> {
        let pages =
            Pages { bytes: &self.pending_bytes, row_count: std::mem::take(&mut self.pending_row_count) };
        self.run.store.append(pages, &self.context.reservation, &self.context.spill_space)?;
        self.pending_bytes.clear();
        Ok(())
    }
}
