//! The tables of the resident partitions: building, probing, evicting and finishing them.
//!
//! A probe holds the tables that were resident when its batch began. An evicted table is therefore written
//! out only once no probe holds it, which is also when its match flags are complete.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use arrow::array::{AsArray, BooleanArray, UInt64Array};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::datatypes::UInt64Type;
use parking_lot::Mutex;
use plimsoll_memory::{Reservation, Revocable, Usage};
use plimsoll_page::{Batch, RowFilter};
use plimsoll_protocol::Result;

use super::HashJoin;
use super::layout::RowLayout;
use super::lookup::TableSet;
use super::matcher::Matcher;
use super::plan::{BUILD, PROBE};
use super::promotion::Promotion;
use super::table::Table;
use super::table_builder::{MAX_TABLE_ROWS, TableBuilder, TableCost};
use crate::hot_keys::select_hashes;
use crate::partitioner::PartitionedPages;
use crate::pipeline::{Operator, Output, Source, Step, get_spill_copy_bytes};

pub(super) struct ResidentTable {
    pub table: Table,
    reservation: Reservation,
    empty_table: Arc<EmptyTable>,
}

/// Stands in for the tables of cold partitions. Its directory is as large as theirs, so it exists only while some
/// table is resident.
struct EmptyTable {
    table: Table,
    _reservation: Reservation,
}

/// The tables of the first pass over the probe input, or of one later [round](super::rounds).
pub struct ProbePhase {
    pub(super) join: Arc<HashJoin>,
    pub(super) layout: RowLayout,
    max_build_row_bytes: usize,
    /// By partition. `None` for a cold one.
    /// Probes share the list, which is copied on a write.
    tables: Mutex<Arc<[Option<Arc<ResidentTable>>]>>,
    empty_table: Mutex<Weak<EmptyTable>>,
    /// Held while a table changes hands, so that each is either written out or finished, exactly once.
    evicted: Mutex<EvictedTables>,
    pub(super) probe_pages: Arc<PartitionedPages>,
    /// Whether the tables are of a later round. Their rows may then have matched in an earlier one.
    is_reloaded: bool,
    pub(super) promotion: Promotion,
}

/// Evicted tables that are not yet written out, with their partitions.
type EvictedTables = Vec<(usize, Arc<ResidentTable>)>;

/// The source that converts resident partitions to tables. It emits nothing.
pub struct TablePhase {
    pub probe_phase: Arc<ProbePhase>,
    /// The partitions, resident ones first.
    order: Vec<usize>,
    next_index: AtomicUsize,
    median_cost_bytes: usize,
    is_mostly_cold: bool,
}

impl TablePhase {
    pub fn new(join: Arc<HashJoin>) -> Arc<Self> {
        let (context, partition_count) = (&join.context, join.get_radix().get_partition_count());
        let order = join.list_resident_partitions_first();
        // Write buffers are a consumer of their own, so that they can displace tables.
        let reservation = context.memory.create_reservation(Usage::State);
        let probe_pages = PartitionedPages::with_reservation(context, partition_count, reservation);
        probe_pages.make_all_cold();
        Self::create(join, probe_pages, order, false)
    }

    /// Loads as many of the cold `partitions` as fit.
    pub(super) fn reload_partitions(
        join: Arc<HashJoin>,
        probe_pages: Arc<PartitionedPages>,
        partitions: Vec<usize>,
    ) -> Arc<Self> {
        Self::create(join, probe_pages, partitions, true)
    }

    fn create(
        join: Arc<HashJoin>,
        probe_pages: Arc<PartitionedPages>,
        order: Vec<usize>,
        is_reloaded: bool,
    ) -> Arc<Self> {
        let statistics = join.build_pages.get_statistics();
        let mut sizes: Vec<_> = order.iter().map(|&partition| join.build_pages.get_size(partition)).collect();
        let (_, &mut (median_row_count, median_bytes), _) = sizes.select_nth_unstable(order.len() / 2);
        let median_row_count =
            median_row_count.max(join.decoded.get_row_count() as u64 >> join.get_radix().bits);
        let layout =
            join.create_layout(BUILD, &statistics.ranges, join.get_radix().get_used_bits(), median_row_count);
        let median_cost_bytes =
            TableCost::compute(&layout, median_row_count as usize, median_bytes as usize).get_total_bytes();
        let probe_phase = join.context.register_holder(ProbePhase {
            empty_table: Mutex::default(),
            layout,
            max_build_row_bytes: statistics.max_row_bytes,
            tables: Mutex::new(vec![None; join.get_radix().get_partition_count()].into()),
            evicted: Mutex::default(),
            probe_pages,
            is_reloaded,
            promotion: Promotion::default(),
            join: join.clone(),
        });
        let is_mostly_cold = join.build_pages.is_cold(order[order.len() / 2]);
        Arc::new(Self {
            probe_phase,
            order,
            next_index: AtomicUsize::new(0),
            median_cost_bytes,
            is_mostly_cold,
        })
    }

    /// Builds the only table from the [decoded](super::decoded) input, or else moves that to the pages.
    fn convert_decoded_input(&self, output: &mut dyn Output) -> Result<()> {
        let (phase, join) = (&self.probe_phase, &self.probe_phase.join);
        let (mut state, row_count) = (join.decoded.state.lock(), join.decoded.get_row_count());
        let Some(kept) = &*state else { return Ok(()) };
        let Some(reservations) =
            phase.try_reserve_table(TableCost::compute(&phase.layout, row_count, kept.string_bytes))
        else {
            return join.pack_decoded(&mut state);
        };
        self.next_index.store(self.order.len(), Relaxed);
        let kept = join.decoded.take_batches(&mut state);
        drop(state);
        let mut builder = TableBuilder::with_capacity(&phase.layout, row_count);
        for batch in kept.iter().flat_map(|kept| &kept.batches) {
            builder.push(batch, &join.plan.sides[BUILD].hash_keys(batch));
        }
        drop(kept);
        phase.install_table(0, builder, reservations, 0);
        output.yield_cpu()
    }

    /// Reserves a partition's table and the temporary memory to build it, spilling later partitions for them.
    fn reserve_table(&self, index: usize, cost: TableCost) -> Result<Option<(Reservation, Reservation)>> {
        let pages = &self.probe_phase.join.build_pages;
        loop {
            if let Some(reservations) = self.probe_phase.try_reserve_table(cost) {
                return Ok(Some(reservations));
            }
            let unclaimed = &self.order[self.next_index.load(Relaxed).clamp(index + 1, self.order.len())..];
            match unclaimed.iter().rfind(|&&partition| pages.get_resident_bytes(partition) > 0) {
                Some(&victim) => pages.spill_partition(victim)?,
                None => return Ok(None),
            }
        }
    }
}

impl Source for TablePhase {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let (join, pages) = (&self.probe_phase.join, &self.probe_phase.join.build_pages);
        self.convert_decoded_input(output)?;
        // As memory fills, the lanes stop one by one, so that their temporary memory goes to tables.
        // In the first pass one lane stays, to spill the partitions that get no table.
        let may_stop_lane = self.probe_phase.is_reloaded || (self.is_mostly_cold && output.get_lane() > 0);
        let should_stop_lane =
            || may_stop_lane && join.context.memory.get_uncontested_bytes() < self.median_cost_bytes;
        for &partition in
            self.order.iter().skip(self.next_index.load(Relaxed)).rev().take_while(|_| should_stop_lane())
        {
            self.probe_phase.probe_pages.flush_write_buffer(partition)?;
        }
        if should_stop_lane() {
            return Ok(Step::Finished);
        }
        let index = self.next_index.fetch_add(1, Relaxed);
        let Some(&partition) = self.order.get(index) else { return Ok(Step::Finished) };
        // A cold partition is worth loading only if the memory is spare.
        let margin_factor = if self.probe_phase.is_reloaded { 1 } else { 2 };
        let cost = self.probe_phase.compute_table_cost(partition).filter(|cost| {
            !pages.is_cold(partition)
                || margin_factor * cost.get_total_bytes() < join.context.memory.get_uncontested_bytes()
        });
        match cost.map_or(Ok(None), |cost| self.reserve_table(index, cost))? {
            Some(reservations) => self.probe_phase.load_table(partition, reservations, output)?,
            None if self.probe_phase.is_reloaded => {}
            None => pages.spill_partition(partition)?,
        }
        Ok(Step::Continue)
    }

    fn get_max_row_bytes(&self) -> usize {
        self.probe_phase.max_build_row_bytes
    }
}

impl ProbePhase {
    /// Returns `None` if the partition's table could never be built.
    pub(super) fn compute_table_cost(&self, partition: usize) -> Option<TableCost> {
        let (row_count, string_bytes) = self.join.build_pages.get_size(partition);
        let mut cost = TableCost::compute(&self.layout, row_count as usize, string_bytes as usize);
        cost.table_bytes += self.bound_eviction_bytes(partition);
        (row_count <= MAX_TABLE_ROWS
            && cost.get_total_bytes() < self.join.context.memory.get_pool_capacity_bytes())
        .then_some(cost)
    }

    /// Returns what the table of `partition` reserves so that it can be written out.
    fn bound_eviction_bytes(&self, partition: usize) -> usize {
        get_spill_copy_bytes(
            self.max_build_row_bytes.min(self.join.build_pages.get_size(partition).1 as usize),
        )
    }

    /// Returns the reservations for a table, and for the temporary memory to build it.
    pub(super) fn try_reserve_table(&self, cost: TableCost) -> Option<(Reservation, Reservation)> {
        let context = &self.join.context;
        let (mut table, mut temporary) =
            (context.reservation.create_sibling(), context.memory.create_reservation(Usage::Stream));
        (table.try_grow_revoking(cost.table_bytes) && temporary.try_grow_revoking(cost.temporary_bytes))
            .then_some((table, temporary))
    }

    /// Converts the partition's build rows to its resident table.
    pub(super) fn load_table(
        &self,
        partition: usize,
        reservations: (Reservation, Reservation),
        output: &mut dyn Output,
    ) -> Result<()> {
        let (plan, pages) = (&self.join.plan, &self.join.build_pages);
        let eviction_bytes = self.bound_eviction_bytes(partition);
        let mut builder = TableBuilder::with_capacity(&self.layout, pages.get_size(partition).0 as usize);
        pages.drain_batches(partition, &plan.sides[BUILD].types, |batch| {
            builder.push(&batch, &plan.sides[BUILD].hash_keys(&batch));
            output.yield_cpu()
        })?;
        self.install_table(partition, builder, reservations, eviction_bytes);
        Ok(())
    }

    fn install_table(
        &self,
        partition: usize,
        builder: TableBuilder,
        (mut reservation, mut temporary): (Reservation, Reservation),
        eviction_bytes: usize,
    ) {
        let table = builder.finish(&self.join.plan, BUILD);
        reservation.shrink_to(table.get_allocated_bytes() + eviction_bytes);
        let empty_table = self.get_or_create_empty_table(&mut temporary);
        Arc::make_mut(&mut self.tables.lock())[partition] =
            Some(Arc::new(ResidentTable { table, reservation, empty_table }));
    }

    /// `temporary` is the memory in which a table was built, which exceeds a directory.
    fn get_or_create_empty_table(&self, temporary: &mut Reservation) -> Arc<EmptyTable> {
        let mut shared = self.empty_table.lock();
        shared.upgrade().unwrap_or_else(|| {
            let table = Table::create_empty(&self.layout);
            let empty_table =
                Arc::new(EmptyTable { _reservation: temporary.split(table.get_allocated_bytes()), table });
            *shared = Arc::downgrade(&empty_table);
            empty_table
        })
    }

    /// Whether all build rows of a partition are known to be in its pages.
    pub(super) fn is_written_out(&self, partition: usize) -> bool {
        self.evicted.try_lock().is_some_and(|evicted| {
            evicted.iter().all(|(other, _)| *other != partition) && self.tables.lock()[partition].is_none()
        })
    }

    /// Returns the table of each partition, or `None` for a cold one.
    pub(super) fn list_tables(&self) -> Arc<[Option<Arc<ResidentTable>>]> {
        self.tables.lock().clone()
    }

    pub(super) fn create_matcher<'a>(&'a self, tables: &'a [&'a Table]) -> Matcher<'a> {
        Matcher {
            plan: &self.join.plan,
            hashed_side: BUILD,
            tables: TableSet { layout: &self.layout, tables },
            max_hashed_row_bytes: self.max_build_row_bytes,
            context: &self.join.context,
        }
    }

    pub(super) fn try_write_evicted_tables(&self) -> Result<()> {
        self.evicted.try_lock().map_or(Ok(()), |mut evicted| self.write_evicted_tables(&mut evicted))
    }

    /// Writes out the evicted tables that no probe holds any longer.
    fn write_evicted_tables(&self, evicted: &mut EvictedTables) -> Result<()> {
        let pages = &self.join.build_pages;
        for (partition, resident) in evicted.extract_if(.., |(_, resident)| Arc::get_mut(resident).is_some())
        {
            pages.spill_partition(partition)?;
            resident.table.scan(
                &self.layout,
                &self.join.plan.sides[BUILD],
                |_| true,
                |batch| pages.append_batch(partition, &batch),
            )?;
            pages.spill_partition(partition)?;
        }
        Ok(())
    }

    /// Returns which rows belong to cold partitions and can match. `None` if no partition is cold.
    fn select_cold_rows(&self, batch: &Batch, hashes: &[u64], is_cold: &[bool]) -> Option<BooleanBuffer> {
        let shift = 32 - self.join.get_radix().bits;
        // A shift tests 64 partitions at once, and vectorizes as an array lookup would not.
        let select_group = |(is_cold, group): (&[bool], u64)| {
            let bits = is_cold.iter().rev().fold(0u64, |bits, &is_cold| bits << 1 | u64::from(is_cold));
            let is_selected = move |hash: u64| {
                (hash >> 32 >> shift >> 6 == group) & (bits >> (hash >> 32 >> shift & 63) & 1 != 0)
            };
            (bits != 0).then(|| select_hashes(hashes, is_selected))
        };
        let rows =
            is_cold.chunks(64).zip(0..).filter_map(select_group).reduce(|left, right| &left | &right)?;
        let validity = self.join.plan.sides[PROBE].get_key_validity(batch);
        Some(validity.map_or(rows.clone(), |validity| &rows & validity.inner()))
    }

    /// Calls `access` with the resident tables, once the rows of all others are in their pages. No probe may be running.
    fn access_settled_tables<T>(
        &self,
        access: impl FnOnce(&mut [Option<Arc<ResidentTable>>]) -> T,
    ) -> Result<T> {
        let evicted = &mut *self.evicted.lock();
        self.write_evicted_tables(evicted)?;
        assert!(evicted.is_empty(), "a probe outlived the probe input");
        Ok(access(Arc::make_mut(&mut self.tables.lock())))
    }

    /// Returns `None` if the partition's build rows are in its pages.
    pub(super) fn find_table(&self, partition: usize) -> Result<Option<Arc<ResidentTable>>> {
        self.access_settled_tables(|tables| tables[partition].clone())
    }

    /// Removes any one resident table.
    fn take_table(&self) -> Result<Option<Arc<ResidentTable>>> {
        self.access_settled_tables(|tables| tables.iter_mut().find_map(Option::take))
    }
}

fn select_values(values: &ScalarBuffer<u64>, mask: &BooleanBuffer) -> Result<ScalarBuffer<u64>> {
    let filter = RowFilter::new(&BooleanArray::new(mask.clone(), None), 1);
    Ok(filter
        .filter_array(&UInt64Array::new(values.clone(), None))?
        .as_primitive::<UInt64Type>()
        .values()
        .clone())
}

impl Operator for ProbePhase {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        let (plan, side) = (&self.join.plan, &self.join.plan.sides[PROBE]);
        let batch = side.add_match_column(batch);
        plan.shared.iter().for_each(|shared| shared.count_input_rows(batch.row_count));
        let resident = self.list_tables();
        let empty_table = resident.iter().flatten().next().map(|resident| &resident.empty_table.table);
        let tables: Vec<_> = resident
            .iter()
            .filter_map(|resident| resident.as_ref().map(|resident| &resident.table).or(empty_table))
            .collect();
        let is_cold: Vec<_> = resident.iter().map(Option::is_none).collect();
        let matcher = self.create_matcher(&tables);
        let has_key_runs = !is_cold.contains(&true) && matcher.prefers_key_runs(&batch);
        let hashes = ScalarBuffer::from(if has_key_runs { Vec::new() } else { side.hash_keys(&batch) });
        let cold_rows = self.select_cold_rows(&batch, &hashes, &is_cold);
        let select_rows = |mask: BooleanBuffer| batch.filter_rows(&BooleanArray::new(mask, None));
        let matched = match &cold_rows {
            // Only the rows with a NULL key are not cold.
            Some(cold_rows) if tables.is_empty() => select_rows(!cold_rows)?,
            // A cold row matches nothing here. Removing a few costs more than looking them up.
            Some(cold_rows) if side.is_tracked() || cold_rows.count_set_bits() > batch.row_count / 4 => {
                let rows = select_rows(!cold_rows)?;
                let hashes = select_values(&hashes, &!cold_rows)?;
                matcher.match_batch(rows, &hashes, output)?
            }
            None if has_key_runs => matcher.match_key_runs(batch.clone(), output)?,
            _ => matcher.match_batch(batch.clone(), &hashes, output)?,
        };
        drop(resident);
        self.join.count_completed_rows(
            batch.row_count - cold_rows.as_ref().map_or(0, BooleanBuffer::count_set_bits),
        );
        self.try_write_evicted_tables()?;
        if let Some(cold_rows) = cold_rows {
            let partitioning = self.join.get_radix().partition_rows(&select_values(&hashes, &cold_rows)?);
            self.probe_pages.append_partitioned(&select_rows(cold_rows)?, &partitioning)?;
            self.promote_hot_partition(&is_cold, output)?;
        }
        plan.emit_rows(PROBE, &matched, output)
    }

    fn get_max_row_bytes(&self) -> usize {
        self.max_build_row_bytes
    }
}

/// Releases the tables once they have met all their probe rows, and emits what the join owes for their own rows.
impl Source for ProbePhase {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let (plan, side) = (&self.join.plan, &self.join.plan.sides[BUILD]);
        let emit = |batch| plan.emit_rows(BUILD, &batch, output);
        let Some(resident) = self.take_table()? else {
            let null_key_partition = self.join.get_radix().get_partition_count();
            return self
                .join
                .build_pages
                .drain_batches(null_key_partition, &side.types, emit)
                .map(|()| Step::Finished);
        };
        if side.is_tracked() {
            let has_earlier_matches = self.is_reloaded || self.join.has_earlier_matches.load(Relaxed);
            let select = |is_matched| has_earlier_matches || plan.is_row_emitted(BUILD, is_matched);
            resident.table.scan(&self.layout, side, select, emit)?;
        }
        Ok(Step::Continue)
    }

    fn get_max_row_bytes(&self) -> usize {
        self.max_build_row_bytes + self.probe_pages.get_max_row_bytes()
    }
}

impl Revocable for ProbePhase {
    fn get_revocable_bytes(&self) -> usize {
        self.tables.lock().iter().flatten().map(|resident| resident.reservation.get_bytes()).sum()
    }

    fn revoke(&self, bytes: usize) {
        let Some(mut evicted) = self.evicted.try_lock() else { return };
        let get_evicted_bytes = |evicted: &EvictedTables| {
            evicted.iter().map(|(_, resident)| resident.reservation.get_bytes()).sum::<usize>()
        };
        while get_evicted_bytes(&evicted) < bytes {
            let (tables, hot_partition) = (&mut *self.tables.lock(), self.promotion.partition.get().copied());
            let others = (0..tables.len()).rev().filter(|&partition| Some(partition) != hot_partition);
            let victim = others
                .chain(hot_partition)
                .find_map(|partition| Some((partition, Arc::make_mut(tables)[partition].take()?)));
            let Some(victim) = victim else { break };
            evicted.push(victim);
        }
        self.join.context.move_revoked_rows(|| self.write_evicted_tables(&mut evicted));
    }
}
