//! Bounds the memory of the unassigned splits of all scans. A split with deleted rows or many columns has up to 200 KB.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::scan::{ColumnSource, RowGroup, Split};

/// A batch of listed splits ends with the one that reaches this size.
pub const SPLIT_BATCH_BYTES: usize = 128 << 10;
/// A scan may always list another batch while it holds less, so it never waits for another scan.
const GUARANTEED_BYTES: usize = 32 << 10;

/// Clones refer to the same total.
#[derive(Clone)]
pub struct SplitMemory {
    total_bytes: Arc<AtomicUsize>,
    max_bytes: usize,
}

impl SplitMemory {
    pub fn new(max_bytes: usize) -> Self {
        Self { total_bytes: Arc::default(), max_bytes }
    }
}

/// It has no limit.
impl Default for SplitMemory {
    fn default() -> Self {
        Self::new(usize::MAX)
    }
}

/// The part of a [`SplitMemory`] that one scan holds.
#[derive(Default)]
pub struct SplitAccount {
    memory: SplitMemory,
    byte_count: usize,
}

impl SplitAccount {
    pub fn new(memory: &SplitMemory) -> Self {
        Self { memory: memory.clone(), byte_count: 0 }
    }

    /// A scan takes at most half of what the others leave, since its splits may wait long for their stage.
    pub fn may_grow(&self) -> bool {
        self.byte_count < GUARANTEED_BYTES
            || self.byte_count + self.memory.total_bytes.load(Relaxed) < self.memory.max_bytes
    }

    pub fn add_split(&mut self, split: &Split) {
        let byte_count = measure_split(split);
        self.byte_count += byte_count;
        self.memory.total_bytes.fetch_add(byte_count, Relaxed);
    }

    pub fn remove_split(&mut self, split: &Split) {
        let byte_count = measure_split(split);
        self.byte_count -= byte_count;
        self.memory.total_bytes.fetch_sub(byte_count, Relaxed);
    }
}

impl Drop for SplitAccount {
    fn drop(&mut self) {
        self.memory.total_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

pub fn measure_split(split: &Split) -> usize {
    let measure_column = |column: &ColumnSource| match column {
        ColumnSource::Constant(Scalar::Text(text)) => text.len(),
        ColumnSource::Constant(Scalar::Binary(bytes)) => bytes.len(),
        ColumnSource::Nested { chunks, layout } => size_of_val(&chunks[..]) + size_of_val(&layout.leaves[..]),
        _ => 0,
    };
    let measure_row_group = |row_group: &RowGroup| {
        row_group.url.len()
            + row_group.columns.capacity() * size_of::<ColumnSource>()
            + row_group.columns.iter().map(measure_column).sum::<usize>()
            + size_of_val(&row_group.conjuncts[..])
            + row_group.checksums.as_ref().map_or(0, |checksums| size_of_val(&*checksums.values))
            + row_group.deleted_rows.as_ref().map_or(0, |rows| rows.bitmap.len())
    };
    size_of::<Split>()
        + split.row_groups.capacity() * size_of::<RowGroup>()
        + split.row_groups.iter().map(measure_row_group).sum::<usize>()
}
