//! Keeps blocks of remote files on a worker's disk, as checksummed extents that are evicted oldest first.
//!
//! A key includes the object's version, so a block is never stale. A failure of the disk is a miss.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use plimsoll_protocol::scan::RowGroup;
use plimsoll_spill::{Extent, SpillDirectory, SpillSpace};
use tokio::sync::Semaphore;

/// An upper bound on the heap that one block takes in [`Index`], whose containers may be half empty.
pub const CACHE_INDEX_BYTES_PER_BLOCK: usize = 160;
/// Blocks leave this fraction of the quota to writes in progress, and to files that are only partly evicted.
const SLACK_DIVISOR: u64 = 16;
const DISK_BLOCK_BYTES: usize = 4096;

/// A hash of the URL, version and byte range, with random keys.
pub(super) type BlockKey = [u64; 2];

pub struct InputCache {
    space: SpillSpace,
    capacity_bytes: u64,
    max_block_count: usize,
    hashers: [RandomState; 2],
    index: Mutex<Index>,
    read_permits: Arc<Semaphore>,
}

#[derive(Default)]
struct Index {
    /// `None` marks a block that the disk failed to write or to return.
    extents: HashMap<BlockKey, Option<Arc<Extent>>>,
    /// Each key of `extents` with the block's length, oldest first.
    order: VecDeque<(BlockKey, u64)>,
    total_bytes: u64,
}

impl InputCache {
    /// `directory` must have no other user, and its query quota must be `quota_bytes`. Reads take up to
    /// `max_read_count` of the runtime's blocking threads.
    pub fn new(
        directory: &Arc<SpillDirectory>,
        quota_bytes: u64,
        max_block_count: usize,
        max_read_count: usize,
    ) -> Self {
        Self {
            space: directory.create_space(),
            capacity_bytes: quota_bytes - quota_bytes / SLACK_DIVISOR,
            max_block_count,
            hashers: Default::default(),
            index: Mutex::default(),
            read_permits: Semaphore::new(max_read_count).into(),
        }
    }

    pub(super) fn compute_key(&self, row_group: &RowGroup, range: &Range<u64>) -> BlockKey {
        self.hashers.each_ref().map(|hasher| hasher.hash_one((&row_group.url, &row_group.version, range)))
    }

    fn contains_block(&self, key: BlockKey) -> bool {
        self.index.lock().extents.get(&key).is_some_and(Option::is_some)
    }

    pub(super) async fn read_block(&self, key: BlockKey) -> Option<Vec<u8>> {
        let extent = self.index.lock().extents.get(&key)?.clone()?;
        let permit = self.read_permits.clone().acquire_owned().await;
        let reading = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            extent.read()
        });
        let result = reading.await.ok()?.inspect_err(|error| {
            tracing::warn!(%error, "cannot read a block of the input cache");
            self.index.lock().extents.entry(key).and_modify(|extent| *extent = None);
        });
        result.ok()
    }

    /// Blocks on the disk if no disk buffer is free.
    pub(super) fn write_block(&self, key: BlockKey, bytes: &[u8]) {
        let length = bytes.len().next_multiple_of(DISK_BLOCK_BYTES) as u64;
        if length > self.capacity_bytes || self.contains_block(key) {
            return;
        }
        let extent = Extent::write(&self.space, &[bytes]).ok().map(Arc::new);
        let index = &mut *self.index.lock();
        while (index.total_bytes + length > self.capacity_bytes || index.order.len() >= self.max_block_count)
            && let Some((key, evicted_bytes)) = index.order.pop_front()
        {
            index.extents.remove(&key);
            index.total_bytes -= evicted_bytes;
        }
        if index.extents.insert(key, extent).is_none() {
            index.order.push_back((key, length));
            index.total_bytes += length;
        }
    }
}
