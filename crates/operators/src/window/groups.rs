//! The input of a window, divided by the hash of its partition keys into *groups* that are sorted separately.

use std::sync::Arc;

use parking_lot::Mutex;
use plimsoll_memory::Reservation;
use plimsoll_page::{Batch, hash_rows};
use plimsoll_protocol::Result;
use plimsoll_spill::Chunk;

use crate::Context;
use crate::partitioner::{PartitionedPages, Radix};
use crate::sort::Sort;

const MAX_GROUP_COUNT: u64 = 128;
/// The memory of a group without its pages.
const EMPTY_GROUP_BYTES: usize = 512;
/// The size of a row for which [`Radix::get_child`] gives groups of a suitable size.
const NOMINAL_ROW_BYTES: u64 = 16;

/// The groups of one level of recursion.
pub(super) struct GroupSet {
    radix: Radix,
    pub pages: Arc<PartitionedPages>,
    _reservation: Option<Reservation>,
}

#[derive(Clone)]
pub(super) struct Group {
    set: Arc<GroupSet>,
    index: usize,
    /// A group that is much larger than most of its set has a large partition, which no hash divides.
    is_divisible: bool,
}

impl GroupSet {
    fn new(context: &Arc<Context>, radix: Radix, reservation: Option<Reservation>) -> Arc<Self> {
        Arc::new(Self {
            radix,
            pages: PartitionedPages::new(context, radix.get_partition_count()),
            _reservation: reservation,
        })
    }

    pub fn append_batch(&self, batch: &Batch, partition_keys: &[usize]) -> Result<()> {
        let hashes = hash_rows(&batch.select_columns(partition_keys).columns, batch.row_count);
        self.pages.append_partitioned(batch, &self.radix.partition_rows(&hashes))
    }
}

impl Group {
    pub fn pop_chunk(&self) -> Result<Option<Arc<Chunk>>> {
        self.set.pages.pop_chunk(self.index)
    }

    /// Returns a set for the group's rows, if they exceed one buffer of `sort`. Dividing them is faster than merging.
    pub fn try_create_subgroups(&self, context: &Arc<Context>, sort: &Sort) -> Option<Arc<GroupSet>> {
        let (row_count, string_bytes) = self.set.pages.get_size(self.index);
        let bytes = row_count * sort.get_buffered_row_bytes() as u64 + string_bytes;
        if !self.is_divisible || bytes + bytes / 8 < sort.get_run_bytes() as u64 {
            return None;
        }
        let radix = self.set.radix.get_child(context, bytes / NOMINAL_ROW_BYTES)?;
        let mut reservation = context.reservation.create_sibling();
        (reservation.try_grow(radix.get_partition_count() * EMPTY_GROUP_BYTES))
            .then(|| GroupSet::new(context, radix, Some(reservation)))
    }
}

pub(super) struct GroupQueue {
    pub root: Arc<GroupSet>,
    /// The groups that no lane has taken, the next one last.
    pending: Mutex<Vec<Group>>,
}

impl GroupQueue {
    pub fn new(context: &Arc<Context>) -> Self {
        Self {
            root: GroupSet::new(context, Radix::for_partition_count(context, MAX_GROUP_COUNT), None),
            pending: Mutex::default(),
        }
    }

    /// Makes the groups of a complete set the next ones, the largest first.
    pub fn push_groups(&self, set: &Arc<GroupSet>) {
        let mut sizes: Vec<_> =
            (0..set.radix.get_partition_count()).map(|index| (set.pages.get_size(index).0, index)).collect();
        sizes.sort_unstable();
        let median_row_count = sizes[sizes.len() / 2].0;
        let create_group = |(row_count, index)| Group {
            set: set.clone(),
            index,
            is_divisible: row_count <= 2 * median_row_count,
        };
        self.pending.lock().extend(sizes.into_iter().filter(|size| size.0 > 0).map(create_group));
    }

    pub fn pop_group(&self) -> Option<Group> {
        self.pending.lock().pop()
    }

    /// Spills one pending group, preferably of the set that is needed last. Returns whether that released memory.
    pub fn spill_group(&self) -> Result<bool> {
        let mut sets: Vec<_> = self.pending.lock().iter().map(|group| group.set.clone()).collect();
        sets.dedup_by(|left, right| Arc::ptr_eq(left, right));
        for set in [&self.root].into_iter().chain(&sets) {
            if set.pages.spill_victim()? > 0 {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
