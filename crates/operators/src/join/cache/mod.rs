//! Joins most probe rows on arrival although the build rows exceed memory, if both inputs are in a similar order.
//!
//! Tables that grow over time often are: a stretch of the probe input then matches only a few stretches of the build
//! input, or *segments*. A [sample](demand) of the build keys shows which. Those segments are kept in a
//! [cache](table), and only the probe rows that miss it take the join's ordinary path.
//!
//! ```text
//! build partitions --copied once--> segments on disk --on demand--> cache <-- probe input
//!        |                                                     miss |   | hit
//!        +------------------> rounds and pairs <-- cold partitions -+   +--> output
//! ```
//!
//! A segment has only rows whose hash no other build row has, so a hit is a probe row's only candidate. The answer
//! depends on nothing else: the cache may lack any row, and a revocation just drops it.

mod barrier;
mod demand;
mod segments;
mod table;

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use arrow::array::{BooleanArray, BooleanBufferBuilder};
use arrow::buffer::NullBuffer;
pub(super) use demand::BuildSampler;
use plimsoll_memory::Revocable;
use plimsoll_page::{Batch, MAX_BATCH_ROWS};
use plimsoll_protocol::Result;

use self::barrier::WorkBarrier;
use self::demand::{Demand, DemandTracker};
use self::segments::Segments;
use self::table::RowCache;
use super::lookup::TableSet;
use super::matcher::Matcher;
use super::plan::PROBE;
use super::{HashJoin, ProbePhase, TablePhase};
use crate::partitioner::PartitionedPages;
use crate::pipeline::{Operator, Output, Source, Step};

/// Passing a build row through the cache costs as much as spilling this many probe rows.
const CACHING_COST: f64 = 2.5;
/// The share of the available memory that directories, write buffers and later operators leave to the rows of tables.
const TABLE_ROW_SHARE: f64 = 0.7;
/// Tables are built if no stretch within this fraction of the probe input shows that a cache pays.
const TRIAL_DIVISOR: u64 = 32;
/// The cache takes at most this share of the pool, and holds at most this share of the build rows.
const MAX_SHARE: f64 = 0.5;
/// After the cache has been filled this often, each loaded row needs one hit or several probe rows. That bounds the cost of
/// thrashing.
const FREE_FILL_COUNT: u64 = 4;
const PROBE_ROWS_PER_LOADED_ROW: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Strategy {
    Cache,
    Tables,
}

/// Replaces a [`ProbePhase`] whose tables are not yet built, and builds them only if the first probe rows show that
/// a cache would not pay. Once the probe input has ended, it must be exhausted as a source.
pub struct CachingProbe {
    table_phase: Arc<TablePhase>,
    /// The share of the probe rows that must hit the cache for it to pay.
    min_hit_share: f64,
    max_cached_row_count: usize,
    trial_row_count: u64,
    strategy: OnceLock<Strategy>,
    /// The build partitions that the strategy has not yet converted to segments or to a table.
    unconverted_count: AtomicUsize,
    tracker: DemandTracker,
    segments: Segments,
    cache: Arc<RowCache>,
    /// The lanes that convert partitions to segments, or choose the cached segments.
    update_barrier: WorkBarrier,
    /// The lanes that read requested records.
    read_barrier: WorkBarrier,
    loaded_row_count: AtomicU64,
    pushed_row_count: AtomicU64,
    /// By lane, the missed rows that are too few to be partitioned yet.
    misses: Arc<PartitionedPages>,
}

impl CachingProbe {
    /// Returns `None` if a cache cannot pay. Otherwise `table_phase` must not be run.
    pub fn try_new(table_phase: &Arc<TablePhase>, estimated_probe_row_count: u64) -> Option<Arc<Self>> {
        let ProbePhase { join, layout, promotion, .. } = &*table_phase.probe_phase;
        let (context, partition_count) = (&join.context, join.get_radix().get_partition_count());
        let cold_count =
            (0..partition_count).filter(|&partition| join.build_pages.is_cold(partition)).count();
        let row_count = join.build_pages.get_statistics().row_count as f64;
        // Pages may be much smaller than the tables that they would become.
        let available_bytes = join.build_pages.get_revocable_bytes() + context.memory.get_uncontested_bytes();
        let resident_share = (1.0 - cold_count as f64 / partition_count as f64)
            .min(TABLE_ROW_SHARE * available_bytes as f64 / (row_count * layout.stride as f64));
        let cost_share = CACHING_COST * row_count / estimated_probe_row_count as f64;
        let segments = (resident_share + cost_share < 1.0).then(|| Segments::try_new(join))??;
        let cache = RowCache::new(context, segments.layout.clone());
        let max_bytes = MAX_SHARE * context.memory.get_pool_capacity_bytes() as f64;
        let cached_share = MAX_SHARE.min(cache.count_fitting_rows(max_bytes as usize) as f64 / row_count);
        // A cache must also halve what tables would spill, which the noise of the sample cannot feign.
        let table_share = resident_share.max(cached_share);
        promotion.is_suspended.store(true, SeqCst);
        Some(Arc::new(Self {
            table_phase: table_phase.clone(),
            min_hit_share: table_share + cost_share.max((1.0 - table_share) / 2.0),
            trial_row_count: (estimated_probe_row_count / TRIAL_DIVISOR).max(MAX_BATCH_ROWS as u64),
            max_cached_row_count: (cached_share * row_count) as usize,
            strategy: OnceLock::new(),
            unconverted_count: partition_count.into(),
            tracker: DemandTracker::new(join),
            segments,
            cache,
            update_barrier: WorkBarrier::default(),
            read_barrier: WorkBarrier::default(),
            loaded_row_count: AtomicU64::new(0),
            pushed_row_count: AtomicU64::new(0),
            misses: PartitionedPages::new(context, context.lane_count),
        }))
    }

    fn get_join(&self) -> &HashJoin {
        &self.table_phase.probe_phase.join
    }

    fn get_hit_count(&self) -> &AtomicU64 {
        &self.get_join().context.counters.cache_hit_count
    }

    /// Converts build partitions for as long as this lane can claim one.
    fn convert_partitions(&self, strategy: Strategy, output: &mut dyn Output) -> Result<()> {
        let source: &dyn Source =
            if strategy == Strategy::Cache { &self.segments } else { &*self.table_phase };
        while self.unconverted_count.load(SeqCst) > 0 && source.step(output)? == Step::Continue {
            if self.unconverted_count.fetch_sub(1, SeqCst) == 1 {
                self.table_phase.probe_phase.promotion.is_suspended.store(false, SeqCst);
                self.segments.spill_records()?;
            }
        }
        Ok(())
    }

    /// Takes part in converting the partitions and loading the segments in `demand`, and waits for the other lanes'
    /// parts. Returns `false` if a conversion has failed on another lane.
    fn fill_cache(&self, demand: Option<&Demand>, output: &mut dyn Output) -> Result<bool> {
        if self.unconverted_count.load(SeqCst) > 0 {
            let _guard = self.update_barrier.begin_work();
            self.convert_partitions(Strategy::Cache, output)?;
        }
        self.update_barrier.wait_until_idle(output)?;
        if self.unconverted_count.load(SeqCst) > 0 {
            return Ok(false);
        }
        if let Some(demand) = demand {
            let _guard = self.update_barrier.begin_work();
            self.refresh_cache(demand);
        }
        if self.segments.has_requests() {
            let _guard = self.read_barrier.begin_work();
            self.segments.read_requested_records(output, |segment, records| {
                self.cache.insert_records(segment, records)
            })?;
        }
        self.read_barrier.wait_until_idle(output).map(|()| true)
    }

    /// Makes room for the segments that are most in demand, and requests the missing ones.
    fn refresh_cache(&self, demand: &Demand) {
        let select = |max_row_count| demand.select_segments(max_row_count, &self.cache.list_segments());
        let capacity =
            self.cache.reserve_rows(select(self.max_cached_row_count).row_count, self.max_cached_row_count);
        let selection = select(capacity);
        self.cache.retain_segments(&selection.segments);
        for segment in selection.segments {
            let max_loaded_count = self.get_hit_count().load(Relaxed)
                + self.pushed_row_count.load(Relaxed) / PROBE_ROWS_PER_LOADED_ROW
                + FREE_FILL_COUNT * self.max_cached_row_count as u64;
            if self.loaded_row_count.load(Relaxed) < max_loaded_count && self.cache.add_segment(segment) {
                self.loaded_row_count.fetch_add(self.segments.count_rows(segment), Relaxed);
                self.segments.request_records(segment);
            }
        }
    }

    /// Joins the rows that hit the cache or have a NULL key, and returns the others.
    fn probe_cache(&self, batch: &Batch, hashes: &[u64], output: &mut dyn Output) -> Result<Batch> {
        let (plan, mut is_final) = (&self.get_join().plan, BooleanBufferBuilder::new(batch.row_count));
        let mut look_up = |hashes: &[u64], validity: Option<&NullBuffer>| {
            let (is_hit, words) = self.cache.find_rows(hashes, validity);
            self.get_hit_count().fetch_add(is_hit.count_set_bits() as u64, Relaxed);
            is_final.append_buffer(&validity.map_or(is_hit.clone(), |validity| &is_hit | &!validity.inner()));
            (is_hit, words)
        };
        let tables = TableSet { layout: &self.segments.layout, tables: &[] };
        let matcher = Matcher { tables, ..self.table_phase.probe_phase.create_matcher(&[]) };
        let rows = plan.sides[PROBE].add_match_column(batch.clone());
        let (rows, is_final) =
            (matcher.match_unique_rows(rows, hashes, &mut look_up, output)?, is_final.finish());
        plan.emit_selected_rows(PROBE, &rows, Some(&is_final), output)?;
        batch.filter_rows(&BooleanArray::new(!&is_final, None))
    }

    fn push_misses(&self, output: &mut dyn Output) -> Result<()> {
        let (phase, side) = (&self.table_phase.probe_phase, &self.get_join().plan.sides[PROBE]);
        self.misses
            .drain_batches(output.get_lane(), side.get_input_types(), |batch| phase.push(batch, output))
    }
}

impl Operator for CachingProbe {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        let (join, phase) = (self.get_join(), &self.table_phase.probe_phase);
        if self.strategy.get() == Some(&Strategy::Tables) {
            self.convert_partitions(Strategy::Tables, output)?;
            return phase.push(batch, output);
        }
        let hashes = join.plan.sides[PROBE].hash_keys(&batch);
        self.pushed_row_count.fetch_add(batch.row_count as u64, Relaxed);
        let is_trial = self.strategy.get().is_none();
        let demand = self.tracker.add_hashes(
            &hashes,
            join,
            &self.segments,
            is_trial.then_some(self.trial_row_count),
            output,
        )?;
        let pays = |demand: &Demand| {
            demand.select_segments(self.max_cached_row_count, &[]).hit_share >= self.min_hit_share
        };
        if is_trial && demand.as_ref().is_some_and(pays) {
            self.strategy.get_or_init(|| Strategy::Cache);
        } else if demand.as_ref().is_some_and(|demand| demand.probe_row_count >= self.trial_row_count) {
            self.strategy.get_or_init(|| Strategy::Tables);
        }
        if self.strategy.get() != Some(&Strategy::Cache) || !self.fill_cache(demand.as_ref(), output)? {
            return phase.push(batch, output);
        }
        let misses = self.probe_cache(&batch, &hashes, output)?;
        join.count_completed_rows(batch.row_count - misses.row_count);
        drop((batch, hashes));
        if misses.row_count >= MAX_BATCH_ROWS / 4 {
            return phase.push(misses, output);
        }
        self.misses.append_batch(output.get_lane(), &misses)?;
        if self.misses.get_size(output.get_lane()).0 >= (MAX_BATCH_ROWS / 4 * 3) as u64 {
            self.push_misses(output)?;
        }
        Ok(())
    }

    fn get_max_row_bytes(&self) -> usize {
        Operator::get_max_row_bytes(&*self.table_phase.probe_phase) + self.misses.get_max_row_bytes()
    }
}

/// Releases the cache, and passes on the last misses.
impl Source for CachingProbe {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        self.cache.release_bytes(usize::MAX);
        self.push_misses(output).map(|()| Step::Finished)
    }

    fn get_max_row_bytes(&self) -> usize {
        Operator::get_max_row_bytes(self)
    }
}
