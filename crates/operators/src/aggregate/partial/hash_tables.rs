//! The hash tables of a partial aggregation.
//!
//! Each lane starts with its own table, which is small. Once one of them is full, the lanes share one table for each
//! hash partition instead, and use those only while [keys repeat](super::repetition). A shared table that cannot
//! grow is flushed.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use plimsoll_memory::Reservation;
use plimsoll_page::{Batch, MAX_BATCH_ROWS, Partitioning};
use plimsoll_protocol::Result;

use super::repetition::RepetitionMonitor;
use crate::Context;
use crate::aggregate::bypass::convert_to_state_rows;
use crate::aggregate::table::{BlockBuffers, GroupTable, GrowthLimits};
use crate::aggregate::{Grouping, get_max_partial_bytes, lock_partitions, revoke_tables};
use crate::partitioner::PartitionedPages;

/// The lanes' own tables together take at most this fraction of the pool...
const LANE_TABLE_POOL_DIVISOR: usize = 32;
/// ...and each at most this.
const MAX_LANE_SLOT_BYTES: usize = 4 << 20;

/// The rows for each group at which a table is flushed rather than grown, if memory is short.
const SUFFICIENT_REDUCTION: usize = 16;

type Emit<'a> = dyn FnMut(Batch) -> Result<()> + 'a;

pub struct HashTables {
    context: Arc<Context>,
    grouping: Arc<Grouping>,
    merging: Grouping,
    lane_tables: Vec<Mutex<GroupTable>>,
    shared_tables: Vec<Mutex<GroupTable>>,
    is_shared: AtomicBool,
    /// The most slot bytes of one lane's table, and of all shared ones.
    max_lane_bytes: usize,
    max_shared_bytes: usize,
    /// The slot bytes for each group in a full table.
    group_bytes: usize,
    monitor: Mutex<(RepetitionMonitor, Reservation)>,
}

/// Emits the groups after it has unlocked `table`.
fn flush_table(table: &Mutex<GroupTable>, emit: &mut Emit) -> Result<()> {
    let mut groups = table.lock().take_groups();
    groups.flush(emit)
}

impl HashTables {
    pub fn new(context: &Arc<Context>, grouping: &Arc<Grouping>) -> Self {
        let create_tables = |max_slot_bytes| {
            // A table cannot be revoked while it is emitted, and the rows' consumer needs memory meanwhile.
            let pool_bytes = context.memory.get_pool_capacity_bytes();
            let limits = GrowthLimits {
                max_slot_bytes,
                max_operator_bytes: pool_bytes / 2,
                margin_bytes: pool_bytes / 16,
                ..GrowthLimits::NONE
            };
            let create_table = |_| Mutex::new(GroupTable::new(grouping, &context.reservation, limits));
            (0..context.lane_count).map(create_table).collect()
        };
        let max_lane_bytes =
            (context.memory.get_pool_capacity_bytes() / LANE_TABLE_POOL_DIVISOR / context.lane_count)
                .min(MAX_LANE_SLOT_BYTES);
        let max_shared_bytes = get_max_partial_bytes(&context.memory);
        let shared_tables: Vec<_> = create_tables(max_shared_bytes / context.lane_count);
        let group_bytes = shared_tables[0].lock().get_group_bytes();
        Self {
            context: context.clone(),
            grouping: grouping.clone(),
            merging: grouping.build_merge_grouping(),
            lane_tables: create_tables(max_lane_bytes),
            shared_tables,
            max_lane_bytes,
            max_shared_bytes,
            group_bytes,
            is_shared: AtomicBool::new(false),
            monitor: Mutex::new((RepetitionMonitor::default(), context.reservation.create_sibling())),
        }
    }

    pub fn push(&self, batch: &Batch, lane: usize, emit: &mut Emit) -> Result<()> {
        let (mut table, mut rows) = (self.lane_tables[lane].lock(), 0..batch.row_count);
        if !self.is_shared.load(Relaxed) {
            self.grouping.record_string_lengths(batch);
            table.update(&self.grouping.prepare_input(batch), &mut rows, &mut BlockBuffers::default())?;
            if rows.is_empty() {
                return Ok(());
            }
            if self.is_large_enough(&table) {
                drop(table);
                self.flush_lane_table(lane, emit)?;
                return self.push(&batch.slice(rows), lane, emit);
            }
            self.is_shared.store(true, Relaxed);
        }
        let has_groups = table.get_group_count() > 0;
        drop(table);
        if has_groups {
            self.flush_lane_table(lane, &mut |batch| self.merge_state_rows(&batch, emit))?;
        }
        self.push_shared(&batch.slice(rows), emit)
    }

    /// Whether a larger `table` would save less than the memory does elsewhere.
    fn is_large_enough(&self, table: &GroupTable) -> bool {
        table.get_row_count() > SUFFICIENT_REDUCTION * table.get_group_count().max(MAX_BATCH_ROWS)
            && !self.context.memory.has_spare_memory()
    }

    /// Like [`Self::push`], but never uses a lane's own table.
    pub fn push_shared(&self, batch: &Batch, emit: &mut Emit) -> Result<()> {
        let hashes = self.grouping.hash_keys(batch);
        if self.are_keys_repeating(&hashes) {
            self.grouping.record_string_lengths(batch);
            return self.update_shared_tables(&self.grouping, batch, &hashes, emit);
        }
        if !self.context.memory.has_spare_memory() {
            let has_groups = |table: &&Mutex<GroupTable>| {
                table.try_lock().is_some_and(|table| table.get_group_count() > 0)
            };
            self.shared_tables.iter().filter(has_groups).try_for_each(|table| flush_table(table, emit))?;
        }
        convert_to_state_rows(&self.grouping, batch, emit)
    }

    fn are_keys_repeating(&self, hashes: &[u64]) -> bool {
        let sampled_hashes = RepetitionMonitor::sample_hashes(hashes);
        let (monitor, reservation) = &mut *self.monitor.lock();
        let is_repeating = reservation.try_resize(RepetitionMonitor::ALLOCATED_BYTES)
            && monitor.record_rows(&sampled_hashes, hashes.len(), self.max_shared_bytes / self.group_bytes);
        // The lanes' tables were then given up for a refusal, not for their size.
        if is_repeating && 2 * monitor.get_key_count() * self.group_bytes < self.max_lane_bytes {
            self.is_shared.store(false, Relaxed);
        }
        is_repeating
    }

    /// Adds state rows to the shared tables.
    pub fn merge_state_rows(&self, batch: &Batch, emit: &mut Emit) -> Result<()> {
        self.update_shared_tables(&self.merging, batch, &self.merging.hash_keys(batch), emit)
    }

    /// `grouping` describes `batch`.
    fn update_shared_tables(
        &self,
        grouping: &Grouping,
        batch: &Batch,
        hashes: &[u64],
        emit: &mut Emit,
    ) -> Result<()> {
        let (partitioning, batch) = match self.shared_tables.len() {
            1 => (Partitioning::create_single(batch.row_count), batch.clone()),
            count => {
                let partitioning = Partitioning::from_hashes(hashes, count, |hash| {
                    (((hash >> 32) * count as u64) >> 32) as u32
                });
                let batch = batch.take_rows(partitioning.get_all_rows())?;
                (partitioning, batch)
            }
        };
        let (input, mut buffers) = (grouping.prepare_input(&batch), BlockBuffers::default());
        for (partition, mut table) in lock_partitions(&self.shared_tables, &partitioning) {
            let mut rows = partitioning.get_range(partition);
            table.limits.max_slot_bytes = match self.is_large_enough(&table) {
                true => table.get_slot_bytes(),
                false => self.max_shared_bytes / self.shared_tables.len(),
            };
            table.update(&input, &mut rows, &mut buffers)?;
            if rows.is_empty() {
                continue;
            }
            let mut groups = table.take_groups();
            drop(table);
            if partition == 0 {
                self.monitor.lock().0.forget_keys();
            }
            groups.flush(&mut *emit)?;
            convert_to_state_rows(grouping, &batch.slice(rows), &mut *emit)?;
        }
        Ok(())
    }

    pub fn flush_lane_table(&self, lane: usize, emit: &mut Emit) -> Result<()> {
        flush_table(&self.lane_tables[lane], emit)
    }

    pub fn flush_shared_table(&self, partition: usize, emit: &mut Emit) -> Result<()> {
        flush_table(&self.shared_tables[partition], emit)
    }

    pub fn get_revocable_bytes(&self) -> usize {
        let tables = self.shared_tables.iter().chain(&self.lane_tables);
        tables.filter_map(Mutex::try_lock).map(|table| table.get_reserved_bytes()).sum()
    }

    /// Moves tables to the partitions of `pages` that have their indexes. Returns the bytes released.
    pub fn revoke(&self, bytes: usize, pages: &PartitionedPages) -> usize {
        let flush = |index, table: &mut GroupTable| table.flush(|batch| pages.append_batch(index, &batch));
        let revoke = |bytes, tables| {
            revoke_tables(&self.context, bytes, tables, GroupTable::get_reserved_bytes, flush)
        };
        let released_bytes = revoke(bytes, &self.shared_tables);
        released_bytes + revoke(bytes.saturating_sub(released_bytes), &self.lane_tables)
    }
}
