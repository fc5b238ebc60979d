//! Aggregation that emits each group once, whatever the number of groups.
//!
//! Input rows are partitioned by hash, and each partition has one table that all lanes share. A table that
//! cannot grow is flushed to the partition's packed pages, which are several times smaller and can spill.
//! When the input ends, a partition that never flushed is emitted as it is. Any other is merged in a new
//! table, and is repartitioned with further hash bits if that table does not fit.
//!
//! Tables that have outgrown the cache without collapsing rows gain nothing. While memory is spare, the input
//! then goes straight to the pages, so that each row meets only one partition's table, in cache.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use arrow::array::{ArrayRef, AsArray, Int64Array, new_null_array};
use arrow::datatypes::{DataType, Decimal128Type};
use parking_lot::Mutex;
use plimsoll_memory::Revocable;
use plimsoll_page::{Batch, Partitioning, encode_batch};
use plimsoll_protocol::plan::{AggregateFunction, AggregateSpec};
use plimsoll_protocol::{Result, bail, error};

use super::bypass::convert_to_state_rows;
use super::slots::BLOCK_ROWS;
use super::table::{BlockBuffers, GroupTable, GrowthLimits};
use super::{Grouping, revoke_tables};
use crate::Context;
use crate::partitioner::{PartitionedPages, Radix};
use crate::pipeline::{Operator, Output, Source, Step};

/// Pages spill to make room for tables once they hold this many times the tables' memory.
const MAX_PAGES_TO_TABLES_RATIO: usize = 4;
/// The tables of an overflowing aggregation take this fraction of the pool.
const OVERFLOWING_POOL_DIVISOR: usize = 4;
/// The groups of one partition at which its table is about the size of a core's cache.
const TARGET_PARTITION_GROUPS: u64 = 25_000;
/// Larger tables are bypassed if they have under `MIN_REDUCTION` rows a group.
const MAX_CACHED_BYTES: usize = 8 << 20;
const MIN_REDUCTION: usize = 2;
const MAX_SPECULATIVE_BYTES: usize = 256 << 20;
/// Enough for one block of rows of any width.
const MIN_TABLE_BYTES: usize = plimsoll_page::MAX_BATCH_BYTES;

pub struct CompleteAggregate {
    context: Arc<Context>,
    grouping: Arc<Grouping>,
    merging: Arc<Grouping>,
    radix: Radix,
    tables: Vec<Mutex<GroupTable>>,
    pages: Arc<PartitionedPages>,
    /// Whether the groups are known or expected not to fit in tables, which then leave most memory to pages.
    is_overflowing: AtomicBool,
    estimated_row_count: u64,
    phase: Mutex<Phase>,
    /// The groups for each row in the last merge that ended.
    last_distinct_share: Mutex<f64>,
    has_input: AtomicBool,
    /// After the input has ended, the next table to emit or flush.
    next_table: AtomicUsize,
    pending_merges: Mutex<Vec<Merge>>,
}

/// Where input rows go.
enum Phase {
    /// To tables that still fit in the cache.
    Cached {
        row_count: usize,
    },
    /// To the pages. Once memory is short, tables are worth their lookups for the spilling that they may save.
    Bypassed {
        max_page_bytes: usize,
    },
    Uncached,
}

/// One partition of state rows that may repeat a group.
struct Merge {
    pages: Arc<PartitionedPages>,
    partition: usize,
    radix: Radix,
}

impl CompleteAggregate {
    pub fn new(
        context: &Arc<Context>,
        spec: &AggregateSpec,
        input_types: &[DataType],
        estimated_row_count: u64,
        estimated_group_count: u64,
    ) -> Arc<Self> {
        let grouping = Arc::new(Grouping::new(spec.clone(), input_types.to_vec()));
        let radix = Radix::for_partition_count(context, estimated_group_count / TARGET_PARTITION_GROUPS);
        let pool_bytes = context.memory.get_pool_capacity_bytes();
        // The margin leaves room for the pages that a flush writes before it frees its table.
        let limits = GrowthLimits { margin_bytes: pool_bytes / 16, ..GrowthLimits::NONE };
        let expected_bytes = GroupTable::new(&grouping, &context.reservation, limits)
            .estimate_slot_bytes(estimated_group_count as usize);
        let create_table = |_| Mutex::new(GroupTable::new(&grouping, &context.reservation, limits));
        context.register_holder(Self {
            context: context.clone(),
            merging: Arc::new(grouping.build_merge_grouping()),
            radix,
            tables: (0..radix.get_partition_count()).map(create_table).collect(),
            grouping,
            pages: PartitionedPages::new(context, radix.get_partition_count()),
            is_overflowing: AtomicBool::new(expected_bytes > pool_bytes),
            estimated_row_count,
            phase: Mutex::new(Phase::Cached { row_count: 0 }),
            last_distinct_share: Mutex::new(1.0),
            has_input: AtomicBool::new(false),
            next_table: AtomicUsize::new(0),
            pending_merges: Mutex::default(),
        })
    }

    fn flush_table(&self, partition: usize, table: &mut GroupTable) -> Result<()> {
        table.flush(|batch| self.pages.append_batch(partition, &batch))
    }

    /// Returns whether `batch` should go straight to the pages.
    ///
    /// When a bypass starts, the tables go to the pages too. They would otherwise stay idle until the input ends,
    /// at a size that depends on how many batches the other lanes had already begun.
    fn should_bypass(&self, batch: &Batch) -> Result<bool> {
        let mut phase = self.phase.lock();
        let was_bypassed = matches!(*phase, Phase::Bypassed { .. });
        self.advance_phase(&mut phase, batch);
        let is_bypassed = matches!(*phase, Phase::Bypassed { .. });
        drop(phase);
        if is_bypassed && !was_bypassed {
            for (partition, table) in self.tables.iter().enumerate() {
                self.flush_table(partition, &mut table.lock())?;
            }
        }
        Ok(is_bypassed)
    }

    fn advance_phase(&self, phase: &mut Phase, batch: &Batch) {
        let memory = &self.context.memory;
        match *phase {
            Phase::Cached { row_count } if self.get_revocable_bytes() <= MAX_CACHED_BYTES => {
                *phase = Phase::Cached { row_count: row_count + batch.row_count }
            }
            Phase::Cached { row_count } => {
                let Some(table) = self.tables[0].try_lock() else { return };
                let row_bytes = encode_batch(batch).get_all().bytes.len() / batch.row_count.max(1);
                let input_bytes = (self.estimated_row_count as usize).saturating_mul(row_bytes);
                let free_bytes = memory.get_uncontested_bytes();
                let max_page_bytes = match self.grouping.has_string_key() {
                    _ if input_bytes < free_bytes / 3 * 2 => free_bytes,
                    // Lookups of strings cost most, so they get some memory in case the estimate is too high.
                    true => (free_bytes / 3).min(MAX_SPECULATIVE_BYTES),
                    false => 0,
                };
                let is_collapsing = row_count >= MIN_REDUCTION * table.get_group_count() * self.tables.len();
                *phase = if is_collapsing || max_page_bytes == 0 {
                    Phase::Uncached
                } else {
                    Phase::Bypassed { max_page_bytes }
                };
            }
            Phase::Bypassed { max_page_bytes }
                if self.pages.get_revocable_bytes() > max_page_bytes || !memory.has_spare_memory() =>
            {
                *phase = Phase::Uncached
            }
            Phase::Bypassed { .. } | Phase::Uncached => {}
        }
    }

    /// Aggregates a batch whose rows are in the order of `partitioning`.
    fn update_tables(&self, batch: &Batch, partitioning: &Partitioning, lane: usize) -> Result<()> {
        let input = self.grouping.prepare_input(batch);
        let (partition_count, mut buffers) = (self.tables.len(), BlockBuffers::default());
        let first_partition = lane * partition_count / self.context.lane_count;
        for partition in (first_partition..partition_count).chain(0..first_partition) {
            let mut rows = partitioning.get_range(partition);
            if rows.is_empty() {
                continue;
            }
            let table = &mut *self.tables[partition].lock();
            if self.is_overflowing.load(Relaxed) {
                let max_slot_bytes = self.context.memory.get_pool_capacity_bytes()
                    / OVERFLOWING_POOL_DIVISOR
                    / partition_count;
                table.limits = GrowthLimits {
                    max_slot_bytes: max_slot_bytes.max(MIN_TABLE_BYTES),
                    ..GrowthLimits::NONE
                };
                if table.get_slot_bytes() > table.limits.max_slot_bytes {
                    self.flush_table(partition, table)?;
                }
            }
            table.update(&input, &mut rows, &mut buffers)?;
            while !rows.is_empty() && self.release_memory(partition, table)? {
                table.update(&input, &mut rows, &mut buffers)?;
            }
            if !rows.is_empty() {
                convert_to_state_rows(&self.grouping, &batch.slice(rows), |batch| {
                    self.pages.append_batch(partition, &batch)
                })?;
            }
        }
        Ok(())
    }

    /// Releases memory after `table` was refused it. Returns false if there is nothing to release.
    fn release_memory(&self, partition: usize, table: &mut GroupTable) -> Result<bool> {
        self.is_overflowing.store(true, Relaxed);
        let page_bytes = self.pages.get_revocable_bytes();
        if page_bytes > MAX_PAGES_TO_TABLES_RATIO * self.get_revocable_bytes()
            && self.pages.spill_victim()? > 0
        {
            return Ok(true);
        }
        let has_groups = table.get_group_count() > 0;
        table.recycle(|batch| self.pages.append_batch(partition, &batch))?;
        Ok(has_groups)
    }

    /// Emits a table that holds its whole partition, or else flushes it and queues the partition's merge.
    fn finish_table(&self, partition: usize, output: &mut dyn Output) -> Result<()> {
        // Only revocation, which never blocks, contends for this lock now.
        let table = &mut *self.tables[partition].lock();
        if self.pages.get_size(partition).0 == 0 {
            return table.flush(|batch| self.emit_groups(batch, output));
        }
        self.flush_table(partition, table)?;
        self.pending_merges.lock().push(Merge { pages: self.pages.clone(), partition, radix: self.radix });
        Ok(())
    }

    fn merge_partition(&self, merge: Merge, output: &mut dyn Output) -> Result<()> {
        let scratch_bytes = 2 * self.context.table_scratch_bytes + 4 * merge.pages.get_max_row_bytes();
        let row_count = merge.pages.get_size(merge.partition).0;
        // Partitions are alike, so the last one tells how many of this one's rows are distinct.
        let distinct_share = *self.last_distinct_share.lock();
        let expected_group_count = (row_count as f64 * (1.2 * distinct_share).min(1.0)) as usize + BLOCK_ROWS;
        let limits = GrowthLimits { scratch_bytes, expected_group_count, ..GrowthLimits::NONE };
        let (mut table, mut buffers) =
            (GroupTable::new(&self.merging, &self.context.reservation, limits), BlockBuffers::default());
        let mut children: Option<(Arc<PartitionedPages>, Radix)> = None;
        let repartition = |(pages, radix): &(Arc<PartitionedPages>, Radix), batch: Batch| {
            pages.append_partitioned(&batch, &radix.partition_rows(&self.merging.hash_keys(&batch)))
        };
        merge.pages.drain_batches(merge.partition, &self.merging.input_types, |batch| {
            let input = self.merging.prepare_input(&batch);
            let mut rows = 0..batch.row_count;
            let mut row_limit = rows.len();
            while !rows.is_empty() {
                let mut block = rows.start..rows.end.min(rows.start + row_limit);
                table.update(&input, &mut block, &mut buffers)?;
                rows.start = block.start;
                if block.is_empty() {
                    continue;
                }
                // The worst case of many wide rows may exceed scratch although their groups fit.
                if block.len() > 1 {
                    row_limit = block.len() / 2;
                } else if children.is_none() && merge.pages.spill_victim()? > 0 {
                    row_limit = rows.len();
                } else {
                    if table.get_group_count() == 0 {
                        bail!(
                            OutOfMemory,
                            "the aggregation state of one group exceeds {scratch_bytes} bytes"
                        );
                    }
                    let children = match &children {
                        Some(children) => children,
                        None => children.insert(self.create_children(merge.radix, row_count)?),
                    };
                    table.flush(|batch| repartition(children, batch))?;
                    row_limit = rows.len();
                }
            }
            output.yield_cpu()
        })?;
        let Some(children) = children else {
            *self.last_distinct_share.lock() = table.get_group_count() as f64 / row_count.max(1) as f64;
            return table.flush(|batch| self.emit_groups(batch, output));
        };
        table.flush(|batch| repartition(&children, batch))?;
        let (pages, radix) = children;
        let merges = (0..radix.get_partition_count()).map(|partition| Merge {
            pages: pages.clone(),
            partition,
            radix,
        });
        self.pending_merges.lock().extend(merges);
        Ok(())
    }

    fn create_children(&self, parent: Radix, row_count: u64) -> Result<(Arc<PartitionedPages>, Radix)> {
        let radix = parent.get_child(&self.context, row_count).ok_or_else(|| {
            error!(
                OutOfMemory,
                "groups with equal hashes exceed the available memory after {} repartitionings", parent.depth
            )
        })?;
        self.context.counters.recursion_depth.fetch_max(radix.depth, Relaxed);
        Ok((PartitionedPages::new(&self.context, radix.get_partition_count()), radix))
    }

    fn emit_groups(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        let spec = &self.grouping.spec;
        for (aggregate, column) in spec.aggregates.iter().zip(&batch.columns[spec.keys.len()..]) {
            if aggregate.function == AggregateFunction::Sum
                && column.as_primitive::<Decimal128Type>().validate_decimal_precision(38).is_err()
            {
                bail!(NumericOverflow, "sum exceeds 38 decimal digits");
            }
        }
        output.emit(batch)
    }

    fn build_empty_input_row(&self) -> Batch {
        let aggregates = self.merging.spec.aggregates.iter().zip(&self.merging.output_types);
        let columns = aggregates.map(|(aggregate, data_type)| match aggregate.function {
            AggregateFunction::SumCounts => Arc::new(Int64Array::from(vec![0])) as ArrayRef,
            _ => new_null_array(data_type, 1),
        });
        Batch::new(columns.collect(), 1)
    }
}

impl Operator for CompleteAggregate {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        self.has_input.store(true, Relaxed);
        self.grouping.record_string_lengths(&batch);
        if self.should_bypass(&batch)? {
            return convert_to_state_rows(&self.grouping, &batch, |batch| {
                let partitioning = self.radix.partition_rows(&self.merging.hash_keys(&batch));
                self.pages.append_guarded(&batch, &partitioning, |partition| self.tables[partition].lock())
            });
        }
        let partitioning = self.radix.partition_rows(&self.grouping.hash_keys(&batch));
        self.update_tables(&batch.take_rows(partitioning.get_all_rows())?, &partitioning, output.get_lane())
    }
}

/// Emits the groups once the input has ended.
impl Source for CompleteAggregate {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        if self.grouping.spec.keys.is_empty() && !self.has_input.swap(true, Relaxed) {
            output.emit(self.build_empty_input_row())?;
        }
        let partition = self.next_table.fetch_add(1, Relaxed);
        if partition < self.tables.len() {
            return self.finish_table(partition, output).map(|()| Step::Continue);
        }
        let merge = self.pending_merges.lock().pop();
        merge.map_or(Ok(Step::Finished), |merge| self.merge_partition(merge, output).map(|()| Step::Continue))
    }

    fn get_max_row_bytes(&self) -> usize {
        // A merge holds 8 copies instead of 6: a page, its batch, 4 in the table, and 2 to repartition the table.
        self.grouping.bound_string_bytes().max(self.pages.get_max_row_bytes()) * 4 / 3
    }
}

impl Revocable for CompleteAggregate {
    fn get_revocable_bytes(&self) -> usize {
        self.context.reservation.get_consumer_bytes().saturating_sub(self.pages.get_revocable_bytes())
    }

    fn revoke(&self, bytes: usize) {
        revoke_tables(&self.context, bytes, &self.tables, &self.pages);
    }
}
