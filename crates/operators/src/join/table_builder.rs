//! Builds a [`Table`] from batches, by a counting sort on their hashes.

use std::sync::atomic::AtomicU8;

use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::{Batch, prefetch};

use super::layout::{ROW_PADDING_BYTES, Row, RowLayout};
use super::plan::RowUse;
use super::table::{Bucket, Table};

/// The most rows in one table, whose directory holds 30-bit positions.
pub const MAX_TABLE_ROWS: u64 = (1 << 30) - 1;
/// The sort uses this many hash bits beyond the bucket's, which leaves few rows in each cell.
const CELL_BITS: u32 = 3;
const MAX_INSERTION_SORT_ROWS: u32 = 16;
/// Random accesses are prefetched this many at a time, because few loads that miss the cache overlap.
const BLOCK_ROWS: usize = 256;

/// Upper bounds on the memory that building one table takes.
#[derive(Clone, Copy)]
pub struct TableCost {
    pub table_bytes: usize,
    pub temporary_bytes: usize,
}

impl TableCost {
    /// `string_bytes` bounds the total length of the rows' strings.
    pub fn compute(layout: &RowLayout, row_count: usize, string_bytes: usize) -> Self {
        let bucket_count = 1usize << layout.split.bucket_bits;
        let string_bytes = if layout.has_strings() { string_bytes + string_bytes / 8 } else { 0 };
        let row_bytes = get_allocation_bytes(row_count * layout.stride + ROW_PADDING_BYTES);
        Self {
            // Each row may also have a run start and match flags.
            table_bytes: row_bytes
                + get_allocation_bytes(8 * (bucket_count + 1))
                + string_bytes
                + 5 * row_count
                + 64,
            temporary_bytes: row_bytes + 20 * row_count + 4 * (bucket_count << CELL_BITS),
        }
    }

    pub fn get_total_bytes(self) -> usize {
        self.table_bytes + self.temporary_bytes
    }
}

pub struct TableBuilder<'a> {
    layout: &'a RowLayout,
    /// Rows in arrival order, followed by padding.
    rows: Vec<u8>,
    sort_keys: Vec<u64>,
    strings: Vec<Vec<u8>>,
    /// The hash of any row, for its partition bits.
    sample_hash: u64,
}

impl<'a> TableBuilder<'a> {
    pub fn with_capacity(layout: &'a RowLayout, row_count: usize) -> Self {
        Self {
            layout,
            rows: Vec::with_capacity(row_count * layout.stride + ROW_PADDING_BYTES),
            sort_keys: Vec::with_capacity(row_count),
            strings: Vec::new(),
            sample_hash: 0,
        }
    }

    pub fn get_layout(&self) -> &'a RowLayout {
        self.layout
    }

    pub fn get_row_count(&self) -> usize {
        self.sort_keys.len()
    }

    pub fn get_string_bytes(&self) -> usize {
        self.strings.iter().map(Vec::len).sum()
    }

    pub fn push(&mut self, batch: &Batch, hashes: &[u64]) {
        let (start, stride, split) = (self.get_row_count(), self.layout.stride, self.layout.split);
        self.sample_hash = hashes.first().copied().unwrap_or(self.sample_hash);
        self.sort_keys.extend(hashes.iter().map(|&hash| split.get_sort_key(hash)));
        self.rows.resize(self.sort_keys.len() * stride + ROW_PADDING_BYTES, 0);
        self.layout.write_rows(
            &mut self.rows[start * stride..],
            &self.sort_keys[start..],
            &batch.columns,
            &mut self.strings,
        );
    }

    pub fn finish(self, row_use: RowUse) -> Table {
        let (stride, split) = (self.layout.stride, self.layout.split);
        assert!(self.get_row_count() as u64 <= MAX_TABLE_ROWS, "the rows exceed one table");
        let mut sorted = sort_rows(&self.sort_keys, split.bucket_bits + CELL_BITS);
        if row_use == RowUse::Existence {
            sorted.dedup_by_key(|entry| entry.key);
        }
        let row_count = sorted.len();

        let (mut rows, mut sources) = (vec![0; row_count * stride + ROW_PADDING_BYTES], Vec::new());
        for (block, entries) in sorted.chunks(BLOCK_ROWS).enumerate() {
            // SAFETY: `push` wrote a row at each index, and padded the buffer.
            let get_row = |entry: &SortEntry| unsafe {
                Row::new(self.rows.as_ptr().add(entry.index as usize * stride))
            };
            sources.clear();
            sources.extend(entries.iter().map(get_row));
            for source in sources.iter().map(|row| row.get_address()) {
                prefetch(source);
                prefetch(source.wrapping_add(stride.max(ROW_PADDING_BYTES) - 1));
            }
            self.layout.copy_rows(&sources, &mut rows[block * BLOCK_ROWS * stride..]);
        }

        let is_run_start =
            |position: usize| position == 0 || { sorted[position].key } != { sorted[position - 1].key };
        let mut directory = vec![Bucket::default(); (1 << split.bucket_bits) + 1];
        for (position, entry) in sorted.iter().enumerate() {
            directory[split.get_bucket(entry.key)].add_row(split.get_slot(entry.key), is_run_start(position));
        }
        let mut run_count = 0;
        directory.iter_mut().for_each(|bucket| bucket.finish(&mut run_count));
        let mut run_starts = Vec::new();
        if (run_count as usize) < row_count {
            run_starts.reserve_exact(run_count as usize + 1);
            run_starts.extend(
                (0..row_count)
                    .filter(|&position| is_run_start(position))
                    .chain([row_count])
                    .map(|position| position as u32),
            );
        }
        let flag_bytes =
            if row_use == RowUse::Tracked { (rows.len() >> stride.ilog2()).div_ceil(4) } else { 0 };
        Table {
            directory,
            run_starts,
            rows,
            strings: self.strings,
            flags: std::iter::repeat_with(AtomicU8::default).take(flag_bytes).collect(),
            partition_prefix: self.sample_hash & !(u64::MAX >> split.partition_bits),
        }
    }
}

#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
struct SortEntry {
    key: u64,
    index: u32,
}

/// Sorts by counting the leading `cell_bits` of each key, and then by comparison within each cell.
fn sort_rows(keys: &[u64], cell_bits: u32) -> Vec<SortEntry> {
    let get_cell = |key: u64| (key >> (64 - cell_bits)) as usize;
    let mut cursors = vec![0u32; 1 << cell_bits];
    for keys in keys.chunks(BLOCK_ROWS) {
        keys.iter().for_each(|&key| prefetch(cursors.as_ptr().wrapping_add(get_cell(key))));
        keys.iter().for_each(|&key| cursors[get_cell(key)] += 1);
    }
    let (mut total, mut large_cells) = (0, Vec::new());
    for cursor in &mut cursors {
        if *cursor > MAX_INSERTION_SORT_ROWS {
            large_cells.push(total as usize..(total + *cursor) as usize);
        }
        total += std::mem::replace(cursor, total);
    }
    let mut sorted = vec![SortEntry::default(); keys.len()];
    let mut positions = [0; BLOCK_ROWS];
    for (keys, first_index) in keys.chunks(BLOCK_ROWS).zip((0..).step_by(BLOCK_ROWS)) {
        keys.iter().for_each(|&key| prefetch(cursors.as_ptr().wrapping_add(get_cell(key))));
        for (position, &key) in positions.iter_mut().zip(keys) {
            let cursor = &mut cursors[get_cell(key)];
            *position = std::mem::replace(cursor, *cursor + 1) as usize;
            prefetch(sorted.as_ptr().wrapping_add(*position));
        }
        for ((&position, &key), index) in positions.iter().zip(keys).zip(first_index..) {
            sorted[position] = SortEntry { key, index };
        }
    }
    large_cells.into_iter().for_each(|cell| sorted[cell].sort_unstable_by_key(|entry| entry.key));
    for end in 1..sorted.len() {
        let (entry, mut position) = (sorted[end], end);
        while position > 0 && sorted[position - 1].key > entry.key {
            sorted[position] = sorted[position - 1];
            position -= 1;
        }
        sorted[position] = entry;
    }
    sorted
}
