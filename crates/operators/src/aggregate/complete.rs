//! Aggregation that emits each group once, whatever the number of groups.
//!
//! Input rows are partitioned by hash. While the groups fit in the cache, each partition has one table that all
//! lanes share. After that a lookup would cost more than packing the row, so rows wait in their partition's
//! [buffer](super::row_buffer), where they also take several times less memory than in a table.
//!
//! A single lane begins with one table for all partitions, and partitions nothing unless that outgrows the cache.
//!
//! When memory runs short, the largest buffer is *compacted*: aggregated in a temporary table, whose groups go to
//! pages that can spill. When the input ends, each partition's buffer and pages are merged in one table, and are
//! repartitioned with further hash bits if that table does not fit.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use arrow::array::{ArrayRef, AsArray, Int64Array, new_null_array};
use arrow::datatypes::{DataType, Decimal128Type};
use parking_lot::Mutex;
use plimsoll_memory::Revocable;
use plimsoll_page::{Batch, MAX_BATCH_BYTES, encode_partitions};
use plimsoll_protocol::plan::{AggregateFunction, AggregateSpec};
use plimsoll_protocol::{Result, bail, error};

use super::bypass::convert_to_state_rows;
use super::row_buffer::RowBuffer;
use super::slots::BLOCK_ROWS;
use super::table::{BlockBuffers, GroupTable, GrowthLimits};
use super::{Grouping, lock_partitions, revoke_tables};
use crate::Context;
use crate::partitioner::{PartitionedPages, Radix};
use crate::pipeline::{OPERATOR_SCRATCH_BYTES, Operator, Output, Source, Step, get_spill_copy_bytes};

/// Pages spill to make room for buffers once they hold this many times the buffers' memory.
const MAX_PAGES_TO_BUFFERS_RATIO: usize = 3;
/// The buffers take at most this fraction of the pool.
const BUFFER_POOL_DIVISOR: usize = 3;
/// The groups of one partition at which its table is about the size of a core's cache.
const TARGET_PARTITION_GROUPS: u64 = 25_000;
const MAX_CACHED_BYTES: usize = 8 << 20;
const MAX_PRESIZED_GROUPS: u64 = 1 << 16;
/// Tables that are refused memory give way to buffers, unless they had less than this.
const MIN_BUFFERING_BYTES: usize = 2 << 20;
/// A buffer of this many rows is compacted even if memory is spare.
const MAX_BUFFER_ROWS: usize = 1 << 21;
/// A compaction that leaves more groups for each row was not worth its time.
const MAX_USEFUL_DISTINCT_SHARE: f64 = 0.8;
/// The rows that go straight to the pages after a compaction was refused memory.
const REFUSAL_PAUSE_ROWS: usize = 1 << 16;
/// Longer rows are not buffered, because a revocation has no scratch for them.
const MAX_BUFFERED_ROW_BYTES: usize = MAX_BATCH_BYTES / 8;
/// Deeper merges allocate no slots in advance. Those of wide groups can take the scratch in which one group must merge.
const MAX_PRESIZED_DEPTH: u64 = 1;

pub struct CompleteAggregate {
    context: Arc<Context>,
    grouping: Arc<Grouping>,
    merging: Arc<Grouping>,
    radix: Radix,
    /// While it exists, it has all groups. It is locked while they move to `pages`.
    whole_table: Mutex<Option<GroupTable>>,
    /// Whoever appends to one partition of `pages` holds its lock here.
    partitions: Vec<Mutex<Partition>>,
    pages: Arc<PartitionedPages>,
    /// Whether the groups have outgrown the tables.
    is_buffering: AtomicBool,
    input_row_count: AtomicUsize,
    /// After a useless compaction, rows go straight to the pages until `input_row_count` reaches this.
    resume_row_count: AtomicUsize,
    /// The groups for each row in the last compaction or merge that ended.
    last_distinct_share: Mutex<f64>,
    has_input: AtomicBool,
    /// After the input has ended, the next partition to emit or merge.
    next_partition: AtomicUsize,
    pending_merges: Mutex<Vec<Merge>>,
}

struct Partition {
    table: GroupTable,
    buffer: RowBuffer,
}

impl Partition {
    fn get_reserved_bytes(&self) -> usize {
        self.table.get_reserved_bytes() + self.buffer.get_reserved_bytes()
    }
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
        estimated_group_count: u64,
    ) -> Arc<Self> {
        let grouping = Arc::new(Grouping::new(spec.clone(), input_types.to_vec()));
        let radix = Radix::for_partition_count(context, estimated_group_count / TARGET_PARTITION_GROUPS);
        let limits = GrowthLimits { margin_bytes: get_margin_bytes(context), ..GrowthLimits::NONE };
        let create_partition = |_| {
            let table = GroupTable::new(&grouping, &context.reservation, limits);
            Mutex::new(Partition { table, buffer: RowBuffer::default() })
        };
        let whole_limits = GrowthLimits {
            max_slot_bytes: MAX_CACHED_BYTES,
            expected_group_count: estimated_group_count.min(MAX_PRESIZED_GROUPS) as usize,
            ..GrowthLimits::NONE
        };
        let create_whole_table = || GroupTable::new(&grouping, &context.reservation, whole_limits);
        context.register_holder(Self {
            context: context.clone(),
            whole_table: Mutex::new((context.lane_count == 1).then(create_whole_table)),
            merging: Arc::new(grouping.build_merge_grouping()),
            radix,
            partitions: (0..radix.get_partition_count()).map(create_partition).collect(),
            grouping,
            pages: PartitionedPages::new(context, radix.get_partition_count()),
            is_buffering: AtomicBool::new(false),
            input_row_count: AtomicUsize::new(0),
            resume_row_count: AtomicUsize::new(0),
            last_distinct_share: Mutex::new(0.0),
            has_input: AtomicBool::new(false),
            next_partition: AtomicUsize::new(0),
            pending_merges: Mutex::default(),
        })
    }

    fn append_input_rows(&self, index: usize, batch: &Batch) -> Result<()> {
        convert_to_state_rows(&self.grouping, batch, |batch| self.pages.append_batch(index, &batch))
    }

    /// Moves the groups and the buffered rows of the partition at `index` to the pages.
    fn flush_partition(&self, index: usize, Partition { table, buffer }: &mut Partition) -> Result<()> {
        table.flush(|batch| self.pages.append_batch(index, &batch))?;
        std::mem::take(buffer)
            .drain_batches(&self.grouping.input_types, &mut |batch| self.append_input_rows(index, &batch))
    }

    /// Flushes partitions that are not locked until that has released `bytes`. Returns the bytes released.
    fn flush_partitions(&self, bytes: usize) -> usize {
        revoke_tables(
            &self.context,
            bytes,
            &self.partitions,
            Partition::get_reserved_bytes,
            |index, partition| self.flush_partition(index, partition),
        )
    }

    /// Returns the rows that the whole table has not taken.
    fn update_whole_table(&self, batch: Batch) -> Result<Batch> {
        let (whole_table, mut rows) = (&mut *self.whole_table.lock(), 0..batch.row_count);
        let Some(table) = whole_table else { return Ok(batch) };
        table.update(&self.grouping.prepare_input(&batch), &mut rows, &mut BlockBuffers::default())?;
        if !rows.is_empty() || table.get_reserved_bytes() > 2 * MAX_CACHED_BYTES {
            self.partition_whole_table(whole_table)?;
        }
        Ok(batch.slice(rows))
    }

    fn partition_whole_table(&self, whole_table: &mut Option<GroupTable>) -> Result<()> {
        whole_table.take().map_or(Ok(()), |mut table| table.flush(|batch| self.append_state_rows(&batch)))
    }

    fn append_state_rows(&self, batch: &Batch) -> Result<()> {
        let partitioning = self.radix.partition_rows(&self.merging.hash_keys(batch));
        self.pages.append_guarded(batch, &partitioning, |index| self.partitions[index].lock())
    }

    fn update_tables(&self, batch: &Batch) -> Result<()> {
        let partitioning = self.radix.partition_rows(&self.grouping.hash_keys(batch));
        let batch = batch.take_rows(partitioning.get_all_rows())?;
        let (input, mut buffers) = (self.grouping.prepare_input(&batch), BlockBuffers::default());
        let (mut max_table_bytes, table_bytes) = (MAX_CACHED_BYTES, self.get_revocable_bytes());
        for (index, mut partition) in lock_partitions(&self.partitions, &partitioning) {
            let mut rows = partitioning.get_range(index);
            if !self.is_buffering.load(Relaxed) {
                partition.table.update(&input, &mut rows, &mut buffers)?;
            }
            if !rows.is_empty() {
                max_table_bytes = MIN_BUFFERING_BYTES;
                partition.table.flush(|batch| self.pages.append_batch(index, &batch))?;
                self.append_input_rows(index, &batch.slice(rows))?;
            }
        }
        if table_bytes > max_table_bytes
            && self.grouping.bound_string_bytes() <= MAX_BUFFERED_ROW_BYTES
            && !self.is_buffering.swap(true, Relaxed)
        {
            drop((batch, input, buffers));
            for (index, partition) in self.partitions.iter().enumerate() {
                partition.lock().table.flush(|batch| self.pages.append_batch(index, &batch))?;
            }
        }
        Ok(())
    }

    /// Returns whether memory is short, or the buffers are full.
    fn buffer_rows(&self, batch: &Batch) -> Result<bool> {
        let partitioning = self.radix.partition_rows(&self.grouping.hash_keys(batch));
        let (pages, mut needs_room) = (encode_partitions(batch, &partitioning), false);
        for (index, mut partition) in lock_partitions(&self.partitions, &partitioning) {
            let reserve = |bytes| {
                let mut grant = self.context.reservation.create_sibling();
                let margin_bytes = get_margin_bytes(&self.context).min(grant.get_consumer_bytes());
                needs_room |= !grant.try_resize(bytes + margin_bytes);
                grant.try_resize(bytes).then_some(grant)
            };
            if !partition.buffer.try_append(pages.get_partition(index), reserve) {
                let rows = &partitioning.get_all_rows()[partitioning.get_range(index)];
                self.append_input_rows(index, &batch.take_rows(rows)?)?;
            }
            needs_room |= partition.buffer.get_row_count() > MAX_BUFFER_ROWS;
        }
        Ok(needs_room
            || self.get_revocable_bytes()
                > self.context.memory.get_pool_capacity_bytes() / BUFFER_POOL_DIVISOR)
    }

    /// Spills one partition's pages, or else compacts the largest buffer.
    fn make_room(&self, output: &mut dyn Output) -> Result<()> {
        if self.pages.get_revocable_bytes() > MAX_PAGES_TO_BUFFERS_RATIO * self.get_revocable_bytes()
            && !self.context.memory.has_spare_memory()
            && self.pages.spill_victim()? > 0
        {
            return Ok(());
        }
        let get_row_count = |&index: &usize| {
            self.partitions[index].try_lock().map(|partition| partition.buffer.get_row_count())
        };
        let index = (0..self.partitions.len()).max_by_key(get_row_count).expect("there are partitions");
        // The operator's scratch holds the decoded rows, and this the emitted groups.
        let mut scratch = self.context.reservation.create_sibling();
        let row_count = self.input_row_count.load(Relaxed);
        if !scratch.try_grow_revoking(OPERATOR_SCRATCH_BYTES) {
            self.resume_row_count.fetch_max(row_count + REFUSAL_PAUSE_ROWS, Relaxed);
        } else if self.compact_buffer(index, output)? > MAX_USEFUL_DISTINCT_SHARE {
            self.resume_row_count.fetch_max(row_count + row_count / 2, Relaxed);
        }
        Ok(())
    }

    /// Returns the groups that it left for each row.
    fn compact_buffer(&self, index: usize, output: &mut dyn Output) -> Result<f64> {
        let buffer = std::mem::take(&mut self.partitions[index].lock().buffer);
        let row_count @ 1.. = buffer.get_row_count() else { return Ok(0.0) };
        let (mut table, mut buffers) = (self.create_merge_table(row_count, 0), BlockBuffers::default());
        let mut group_count = 0;
        let mut append = |batch: Batch| {
            let _guard = self.partitions[index].lock();
            group_count += batch.row_count;
            self.pages.append_batch(index, &batch)
        };
        buffer.drain_batches(&self.grouping.input_types, &mut |batch| {
            let mut rows = 0..batch.row_count;
            let input = self.grouping.prepare_input(&batch);
            table.update(&input, &mut rows, &mut buffers)?;
            while !rows.is_empty() && self.pages.spill_victim()? > 0 {
                table.update(&input, &mut rows, &mut buffers)?;
            }
            if !rows.is_empty() {
                table.flush(&mut append)?;
                convert_to_state_rows(&self.grouping, &batch.slice(rows), &mut append)?;
            }
            output.yield_cpu()
        })?;
        table.flush(&mut append)?;
        Ok(self.record_distinct_share(group_count, row_count))
    }

    /// Partitions are alike, so the last one tells how many of the `row_count` rows are distinct.
    fn create_merge_table(&self, row_count: usize, scratch_bytes: usize) -> GroupTable {
        let distinct_share = (1.25 * *self.last_distinct_share.lock()).min(1.0);
        let expected_group_count = (row_count as f64 * distinct_share) as usize + BLOCK_ROWS;
        let limits = GrowthLimits { scratch_bytes, expected_group_count, ..GrowthLimits::NONE };
        GroupTable::new(&self.merging, &self.context.reservation, limits)
    }

    fn record_distinct_share(&self, group_count: usize, row_count: usize) -> f64 {
        let distinct_share = group_count as f64 / row_count.max(1) as f64;
        *self.last_distinct_share.lock() = distinct_share;
        distinct_share
    }

    fn count_completed_partition(&self) {
        let row_count = self.input_row_count.load(Relaxed) / self.partitions.len();
        self.context.counters.completed_input_count.fetch_add(row_count as u64, Relaxed);
    }

    /// Emits a table that holds its whole partition, or else queues the partition's merge.
    fn finish_partition(&self, index: usize, output: &mut dyn Output) -> Result<()> {
        // Only revocation, which never blocks, contends for this lock now.
        let Partition { table, buffer } = &mut *self.partitions[index].lock();
        if self.pages.get_size(index).0 == 0 && buffer.get_row_count() == 0 {
            self.count_completed_partition();
            return table.flush(|batch| self.emit_groups(batch, output));
        }
        table.flush(|batch| self.pages.append_batch(index, &batch))?;
        self.pending_merges.lock().push(Merge {
            pages: self.pages.clone(),
            partition: index,
            radix: self.radix,
        });
        Ok(())
    }

    fn merge_partition(&self, merge: Merge, output: &mut dyn Output) -> Result<()> {
        let buffer = match merge.radix.depth {
            0 => std::mem::take(&mut self.partitions[merge.partition].lock().buffer),
            _ => RowBuffer::default(),
        };
        // Two state rows of one group must merge even if every reservation is refused, since no hash separates them.
        let max_row_bytes = merge.pages.get_max_row_bytes().max(self.grouping.bound_string_bytes());
        let scratch_bytes =
            2 * self.context.table_scratch_bytes + 4 * max_row_bytes + get_spill_copy_bytes(max_row_bytes);
        let row_count = merge.pages.get_size(merge.partition).0 as usize + buffer.get_row_count();
        let (mut table, mut buffers) =
            (self.create_merge_table(row_count, scratch_bytes), BlockBuffers::default());
        if merge.radix.depth > MAX_PRESIZED_DEPTH {
            table.limits.expected_group_count = 0;
        }
        let mut children: Option<(Arc<PartitionedPages>, Radix)> = None;
        let repartition = |(pages, radix): &(Arc<PartitionedPages>, Radix), batch: Batch| {
            pages.append_partitioned(&batch, &radix.partition_rows(&self.merging.hash_keys(&batch)))
        };
        let mut merge_batch = |grouping: &Grouping, batch: Batch| {
            let input = grouping.prepare_input(&batch);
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
                } else if children.is_none()
                    && (merge.pages.spill_victim()? > 0 || self.flush_partitions(1) > 0)
                {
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
                        None => children.insert(self.create_children(merge.radix, row_count as u64)?),
                    };
                    table.flush(|batch| repartition(children, batch))?;
                    row_limit = rows.len();
                }
            }
            output.yield_cpu()
        };
        buffer.drain_batches(&self.grouping.input_types, &mut |batch| merge_batch(&self.grouping, batch))?;
        merge.pages.drain_batches(merge.partition, &self.merging.input_types, |batch| {
            merge_batch(&self.merging, batch)
        })?;
        if merge.radix.depth == 0 {
            self.count_completed_partition();
        }
        let Some(children) = children else {
            self.record_distinct_share(table.get_group_count(), row_count);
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
        let row_count = self.input_row_count.fetch_add(batch.row_count, Relaxed);
        let batch = self.update_whole_table(batch)?;
        if batch.row_count == 0 {
            return Ok(());
        }
        if !self.is_buffering.load(Relaxed) {
            return self.update_tables(&batch);
        }
        if row_count >= self.resume_row_count.load(Relaxed)
            && batch.bound_row_bytes() <= MAX_BUFFERED_ROW_BYTES
        {
            let needs_room = self.buffer_rows(&batch)?;
            drop(batch);
            return if needs_room { self.make_room(output) } else { Ok(()) };
        }
        // The pages need room for their write buffers.
        if self.context.memory.get_uncontested_bytes() < get_margin_bytes(&self.context)
            && self.pages.get_revocable_bytes() < self.get_revocable_bytes()
        {
            self.flush_partitions(1);
        }
        convert_to_state_rows(&self.grouping, &batch, |batch| self.append_state_rows(&batch))
    }
}

/// Returns the bytes to keep free for a compaction's table, and for the pages that a table is flushed to.
fn get_margin_bytes(context: &Context) -> usize {
    let pool_bytes = context.memory.get_pool_capacity_bytes();
    (3 * OPERATOR_SCRATCH_BYTES * context.lane_count).clamp(pool_bytes / 16, pool_bytes / 6)
}

/// Emits the groups once the input has ended.
impl Source for CompleteAggregate {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        if self.grouping.spec.keys.is_empty() && !self.has_input.swap(true, Relaxed) {
            output.emit(self.build_empty_input_row())?;
        }
        let whole_table = self.whole_table.lock().take();
        if let Some(mut table) = whole_table {
            self.context.counters.completed_input_count.fetch_add(table.get_row_count() as u64, Relaxed);
            return table.flush(|batch| self.emit_groups(batch, output)).map(|()| Step::Finished);
        }
        let partition = self.next_partition.fetch_add(1, Relaxed);
        if partition < self.partitions.len() {
            return self.finish_partition(partition, output).map(|()| Step::Continue);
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
        if let Some(mut whole_table) = self.whole_table.try_lock() {
            self.context.move_revoked_rows(|| self.partition_whole_table(&mut whole_table));
        }
        self.flush_partitions(bytes);
    }
}
