//! Builds a [`Table`] from batches.

use std::sync::atomic::AtomicU8;

use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::{Batch, prefetch};

use super::layout::RowLayout;
use super::plan::{JoinPlan, RowUse};
use super::row::{ROW_PADDING_BYTES, Row};
use super::run_index::RunIndex;
use super::sharing::MemberTrees;
use super::table::Table;

/// The most rows in one table, whose directory holds 30-bit positions.
pub const MAX_TABLE_ROWS: u64 = (1 << 30) - 1;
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
        let directory_bytes = get_allocation_bytes(8 * ((1 << layout.split.bucket_bits) + 1));
        let string_bytes = if layout.has_addresses() { string_bytes + string_bytes / 8 } else { 0 };
        let row_bytes = get_allocation_bytes(row_count * layout.stride + ROW_PADDING_BYTES);
        Self {
            // Each row may also have a run start and match flags.
            table_bytes: row_bytes + directory_bytes + string_bytes + 5 * row_count + 64,
            temporary_bytes: row_bytes + (8 + RunIndex::ROW_BYTES) * row_count + directory_bytes,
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
    hashes: Vec<u64>,
    strings: Vec<Vec<u8>>,
}

impl<'a> TableBuilder<'a> {
    pub fn with_capacity(layout: &'a RowLayout, row_count: usize) -> Self {
        Self {
            layout,
            rows: Vec::with_capacity(row_count * layout.stride + ROW_PADDING_BYTES),
            hashes: Vec::with_capacity(row_count),
            strings: Vec::new(),
        }
    }

    pub fn get_layout(&self) -> &'a RowLayout {
        self.layout
    }

    pub fn get_row_count(&self) -> usize {
        self.hashes.len()
    }

    pub fn get_string_bytes(&self) -> usize {
        self.strings.iter().map(Vec::len).sum()
    }

    pub fn push(&mut self, batch: &Batch, hashes: &[u64]) {
        let (start, stride) = (self.get_row_count(), self.layout.stride);
        self.hashes.extend_from_slice(hashes);
        self.rows.resize(self.hashes.len() * stride + ROW_PADDING_BYTES, 0);
        self.layout.write_rows(&mut self.rows[start * stride..], hashes, &batch.columns, &mut self.strings);
    }

    /// Returns the padded rows in arrival order, and their hashes. The layout must have no addresses.
    pub fn into_rows(self) -> (Vec<u8>, Vec<u64>) {
        (self.rows, self.hashes)
    }

    pub fn finish(mut self, plan: &JoinPlan, side: usize) -> Table {
        let row_use = plan.get_row_use(side);
        let (stride, split) = (self.layout.stride, self.layout.split);
        assert!(self.get_row_count() as u64 <= MAX_TABLE_ROWS, "the rows exceed one table");
        let first_hash = self.hashes.first().copied().unwrap_or(0);
        if split.truncate_hash(u64::MAX) != u64::MAX {
            self.hashes.iter_mut().for_each(|hash| *hash = split.truncate_hash(*hash));
        }
        let RunIndex { directory, run_starts, row_order } =
            RunIndex::build(&self.hashes, split, row_use != RowUse::Existence);
        drop(self.hashes);

        let (mut rows, mut sources) = (vec![0; row_order.len() * stride + ROW_PADDING_BYTES], Vec::new());
        for (block, indexes) in row_order.chunks(BLOCK_ROWS).enumerate() {
            // SAFETY: `push` wrote a row at each index, and padded the buffer.
            let get_row = |&index: &u32| unsafe { Row::new(self.rows.as_ptr().add(index as usize * stride)) };
            sources.clear();
            sources.extend(indexes.iter().map(get_row));
            for source in sources.iter().map(|row| row.get_address()) {
                prefetch(source);
                prefetch(source.wrapping_add(stride.max(ROW_PADDING_BYTES) - 1));
            }
            self.layout.copy_rows(&sources, &mut rows[block * BLOCK_ROWS * stride..]);
        }

        let flag_bytes =
            if row_use == RowUse::Tracked { (rows.len() >> stride.ilog2()).div_ceil(4) } else { 0 };
        let mut table = Table {
            directory,
            run_starts,
            rows,
            strings: self.strings,
            flags: std::iter::repeat_with(AtomicU8::default).take(flag_bytes).collect(),
            partition_prefix: first_hash & !(u64::MAX >> split.partition_bits),
            member_trees: MemberTrees::default(),
        };
        if let Some(shared) = &plan.shared {
            table.member_trees = MemberTrees::build(&table, self.layout, shared, side);
        }
        table
    }
}
