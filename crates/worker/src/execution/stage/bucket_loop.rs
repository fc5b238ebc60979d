//! Runs a subtree once for each range of the worker's buckets.
//!
//! Each lane takes whole ranges, and runs the subtree on its own joins, aggregations and windows. No lane waits for
//! another, and a range's tables fit in the CPU's caches. Those operators see a single lane, and spill as they always
//! do if a range turns out too large. A `ReadCache` outside a `ForEachBucket` is a loop over itself.

use std::any::Any;
use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use plimsoll_protocol::Result;
use plimsoll_protocol::bucket_map::{BUCKET_COUNT, Bucket};
use plimsoll_protocol::cache::piece::BucketSet;
use plimsoll_protocol::cache::plan::{CacheRead, CachedRows};
use plimsoll_protocol::plan::NodeKind;

use super::{NodeRun, StageRunner};
use crate::execution::cache_scan::{CacheScan, RangeScan};
use crate::execution::lanes::Lanes;
use crate::execution::pipeline::Pipeline;

/// The state of a range should take this fraction of its lane's share of the free memory, within `TARGET_STATE_BYTES`.
/// Larger ranges take fewer reads, and sweep the tables of later operators less often.
const FREE_MEMORY_DIVISOR: usize = 6;
const TARGET_STATE_BYTES: RangeInclusive<usize> = 2 << 20..=8 << 20;
/// Until the state of a range has been measured, each stored row counts as at least this much, whatever was estimated.
const MIN_ROW_STATE_BYTES: u64 = 8;
/// A range is not divided for the sake of its estimated state, or of idle lanes, once it has this few stored rows.
const MIN_RANGE_ROW_COUNT: u64 = 1 << 15;
const MAX_GROWTH_FACTOR: usize = 4;
/// The ranges for each lane but the first, so that the lanes end at about the same time.
const RANGES_PER_LANE: u64 = 8;

/// What the ranges of one loop share.
struct BucketLoop {
    /// With their nodes' ids, in the order in which a range reads them.
    scans: Vec<(usize, Arc<CacheScan>)>,
    /// By node id: compiled expressions, and spools.
    shared_values: Mutex<BTreeMap<usize, Arc<dyn Any + Send + Sync>>>,
    lane_count: usize,
    /// Alignment may make more.
    range_count: u64,
    queue: Mutex<RangeQueue>,
}

struct RangeQueue {
    /// The next ranges, whose reads may have started. Each has one element for each scan.
    opened: VecDeque<Vec<Arc<RangeScan>>>,
    unopened: BucketRanges,
    /// Larger ranges would be too few for the lanes.
    balanced_bucket_count: usize,
}

/// One lane's run over one range.
pub struct Iteration<'a> {
    bucket_loop: &'a BucketLoop,
    pub lanes: &'a Lanes,
    pub lane: usize,
    /// By index in [`BucketLoop::scans`].
    sources: Vec<Arc<RangeScan>>,
}

impl Iteration<'_> {
    pub fn get_range_count(&self) -> u64 {
        self.bucket_loop.range_count
    }
}

impl BucketLoop {
    fn claim_range(&self) -> Option<Vec<Arc<RangeScan>>> {
        let RangeQueue { opened, unopened, .. } = &mut *self.queue.lock();
        let open_range = |buckets| self.scans.iter().map(|(_, scan)| scan.open_range(&buckets)).collect();
        opened.extend(unopened.take(self.lane_count + 1 - opened.len()).map(open_range));
        let sources = opened.pop_front()?;
        if let (Some(last), Some(later_sources)) = (sources.last(), opened.get(self.lane_count - 1)) {
            *last.successor.lock() = Arc::downgrade(&later_sources[0]);
        }
        sources.windows(2).for_each(|pair| *pair[0].successor.lock() = Arc::downgrade(&pair[1]));
        Some(sources)
    }

    /// Enlarges the unopened ranges to at most `bucket_count` buckets.
    fn grow_ranges(&self, bucket_count: usize) {
        let RangeQueue { unopened, balanced_bucket_count, .. } = &mut *self.queue.lock();
        unopened.max_bucket_count = bucket_count.clamp(unopened.max_bucket_count, *balanced_bucket_count);
    }
}

/// Divides `buckets` along aligned windows of bucket numbers, at which the stored blocks end too.
struct BucketRanges {
    /// Those that no range has yet.
    buckets: BucketSet,
    max_bucket_count: usize,
}

impl Iterator for BucketRanges {
    type Item = BucketSet;

    fn next(&mut self) -> Option<BucketSet> {
        let runs = self.buckets.get_runs();
        let first_bucket = runs.first()?.start;
        let clip_runs = |end: Bucket| {
            runs.iter().take_while(move |run| run.start < end).map(move |run| run.start..run.end.min(end))
        };
        let count_buckets = |end| clip_runs(end).map(|run: Range<Bucket>| run.len()).sum::<usize>();
        let ends = (0..=BUCKET_COUNT.ilog2()).map(|bits| ((first_bucket >> bits) + 1) << bits);
        let end = ends.take_while(|&end| count_buckets(end) <= self.max_bucket_count).last()?;
        let range = BucketSet::from_runs(clip_runs(end));
        self.buckets = self.buckets.compute_difference(&range);
        Some(range)
    }
}

impl<'a> StageRunner<'a> {
    /// Pushes the rows of `body` in all ranges through `output`. `run` is the `ForEachBucket`, or else `body` itself.
    pub(super) async fn run_bucket_loop(
        &self,
        run: &NodeRun<'a>,
        body: &NodeRun<'a>,
        estimated_state_bytes: u64,
        output: &Pipeline,
    ) -> Result<()> {
        let (execution, nodes) = (self.execution, &body.list_pre_order());
        let (buckets, lane_count) = (execution.list_owned_buckets(self.id)?, execution.config.thread_count);
        let (mut scans, mut row_count) = (Vec::new(), 0);
        for leaf in nodes {
            if let NodeKind::ReadCache(read) = leaf.node.kind {
                scans.push((leaf.get_id(), CacheScan::new(execution, &leaf.context, read, &buckets)?));
                row_count +=
                    self.estimate_stored_rows(read) * buckets.count_buckets() as u64 / BUCKET_COUNT as u64;
            }
        }
        let limit_count = |count: u64| count.min(row_count / MIN_RANGE_ROW_COUNT).max(1);
        let min_range_count = limit_count(RANGES_PER_LANE * (lane_count as u64 - 1));
        let target_bytes = (execution.memory.get_uncontested_bytes() / lane_count / FREE_MEMORY_DIVISOR)
            .clamp(*TARGET_STATE_BYTES.start(), *TARGET_STATE_BYTES.end());
        let state_bytes = estimated_state_bytes.max(MIN_ROW_STATE_BYTES * row_count);
        let range_count = limit_count(state_bytes / target_bytes as u64).max(min_range_count);
        let [max_bucket_count, balanced_bucket_count] =
            [range_count, min_range_count].map(|count| (buckets.count_buckets() / count as usize).max(1));
        let queue = RangeQueue {
            opened: VecDeque::new(),
            unopened: BucketRanges { buckets, max_bucket_count },
            balanced_bucket_count,
        };
        let bucket_loop = &BucketLoop {
            scans,
            shared_values: Mutex::default(),
            lane_count,
            range_count,
            queue: Mutex::new(queue),
        };
        let lanes = &*self.create_lanes(&run.context, output);
        let run_lane = |lane| async move {
            while let Some(sources) = bucket_loop.claim_range() {
                lanes.wait_while_suspended().await?;
                let iteration = Iteration { bucket_loop, lanes, lane, sources };
                let result =
                    StageRunner { iteration: Some(&iteration), ..*self }.run_node(body, output).await;
                let row_count = body.context.counters.output_row_count.load(Relaxed);
                run.context.counters.output_row_count.fetch_max(row_count, Relaxed);
                result?;
                let operators = nodes.iter().filter(|node| !node.inputs.is_empty());
                let state_bytes: usize =
                    operators.map(|node| node.context.reservation.get_consumer_peak_bytes()).sum();
                let factor = (lane_count * target_bytes / state_bytes.max(1)).min(MAX_GROWTH_FACTOR);
                bucket_loop.grow_ranges(factor * iteration.sources[0].bucket_count);
            }
            Ok(())
        };
        let result = lanes.run_lanes(run_lane).await;
        nodes.iter().for_each(|node| node.context.counters.is_finished.store(true, Relaxed));
        result
    }

    /// Returns the rows that `read` passes over on all workers.
    fn estimate_stored_rows(&self, read: CacheRead) -> u64 {
        let segments = self.execution.spec.plan.cached_inputs[read.input].coverage.segments.iter();
        match read.rows {
            CachedRows::Ordinary => segments.map(|segment| segment.row_count).sum(),
            CachedRows::Hot => {
                segments.flat_map(|segment| &segment.hot_keys).map(|key| key.estimated_row_count).sum()
            }
        }
    }

    pub(super) async fn read_cache(&self, run: &NodeRun<'a>, output: &Pipeline) -> Result<()> {
        let Some(Iteration { bucket_loop, sources, .. }) = self.iteration else {
            return self.run_bucket_loop(run, run, 0, output).await;
        };
        let index = bucket_loop.scans.iter().position(|(id, _)| *id == run.get_id());
        let source = &sources[index.expect("the loop has a scan for each leaf")];
        let pipeline = source.scan.prepend_filters(output, &run.node.types);
        self.create_lanes(&run.context, &pipeline).run_source(source.clone()).await
    }

    /// Returns the result of `create`, which a loop calls only once for each node.
    pub(super) fn share_across_ranges<T: Any + Send + Sync>(
        &self,
        run: &NodeRun,
        create: impl FnOnce() -> Result<T>,
    ) -> Result<Arc<T>> {
        let Some(iteration) = self.iteration else { return create().map(Arc::new) };
        let mut values = iteration.bucket_loop.shared_values.lock();
        if let Some(value) = values.get(&run.get_id()) {
            return Ok(value.clone().downcast().expect("a node shares values of one type"));
        }
        let value = Arc::new(create()?);
        values.insert(run.get_id(), value.clone());
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn ranges_cover_each_bucket_once_within_their_limit() {
        let mut rng = StdRng::seed_from_u64(1);
        for density in [0.0, 0.001, 0.03, 0.5, 1.0] {
            let buckets =
                BucketSet::from_iter((0..BUCKET_COUNT as Bucket).filter(|_| rng.random_bool(density)));
            for max_bucket_count in [1, 7, 64, BUCKET_COUNT] {
                let ranges = Vec::from_iter(BucketRanges { buckets: buckets.clone(), max_bucket_count });
                assert!(ranges.iter().flat_map(BucketSet::iterate_buckets).eq(buckets.iterate_buckets()));
                assert!(ranges.iter().all(|range| (1..=max_bucket_count).contains(&range.count_buckets())));
            }
        }
    }

    #[test]
    fn ranges_end_at_aligned_bucket_numbers() {
        let buckets = BucketSet::from_runs(std::iter::once(5..40));
        let ends = BucketRanges { buckets, max_bucket_count: 16 }.map(|range| range.get_runs()[0].end);
        assert_eq!(Vec::from_iter(ends), [16, 32, 40]);
    }
}
