//! Runs a subtree once for each range of buckets that the worker [claims](plimsoll_protocol::cache::claims).
//!
//! Each lane takes whole ranges, and runs the subtree on its own joins, aggregations and windows. No lane waits for
//! another, and a range's tables fit in the CPU's caches. Those operators see a single lane, and spill as they always
//! do if a range turns out too large. A `ReadCache` outside a `ForEachBucket` is a loop over itself.
//!
//! The task claims its next assignment when it starts one, so it waits for no round trip. A lane cuts its next range from
//! the assignments when it starts one, so it can read ahead.

use std::any::Any;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicUsize};
use std::time::Instant;

use futures::FutureExt;
use futures::future::try_join;
use parking_lot::Mutex;
use plimsoll_protocol::Result;
use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::cache::claims::{
    ClaimSizer, LoopReport, RangeClaim, compute_bucket_count, take_aligned_prefix,
};
use plimsoll_protocol::cache::piece::BucketSet;
use plimsoll_protocol::cache::plan::{CacheRead, CachedRows};
use plimsoll_protocol::execution::StageEvent;
use plimsoll_protocol::metrics::WaitCause;
use plimsoll_protocol::plan::{NodeKind, ScanId};

use super::{NodeRun, StageRunner};
use crate::execution::ExecutionState;
use crate::execution::cache_scan::{CacheScan, RangeScan};
use crate::execution::lanes::Lanes;
use crate::execution::pipeline::Pipeline;

/// The state of a range should take this fraction of its lane's share of the free memory, within `TARGET_STATE_BYTES`.
/// Larger ranges take fewer reads, and sweep the tables of later operators less often.
const FREE_MEMORY_DIVISOR: usize = 6;
const TARGET_STATE_BYTES: RangeInclusive<usize> = 2 << 20..=8 << 20;
/// Until the state of a range has been measured, each stored row counts as at least this much, whatever was estimated.
const MIN_ROW_STATE_BYTES: u64 = 8;
const MAX_GROWTH_FACTOR: usize = 4;

struct LoopRead {
    node_id: usize,
    scan: Arc<CacheScan>,
    /// The buckets that it has read to their end.
    finished_count: AtomicUsize,
}

/// What the ranges of one loop share.
struct BucketLoop<'a> {
    execution: &'a ExecutionState,
    id: ScanId,
    /// In the order in which a range reads them.
    reads: Vec<LoopRead>,
    /// By node id: compiled expressions, and spools.
    shared_values: Mutex<BTreeMap<usize, Arc<dyn Any + Send + Sync>>>,
    /// A lane holds this lock while it waits for an assignment.
    backlog: tokio::sync::Mutex<Backlog>,
    sizer: Mutex<ClaimSizer>,
    finished_buckets: Mutex<BucketSet>,
    /// The bounds of a range.
    min_bucket_count: u16,
    max_bucket_count: AtomicU16,
}

/// The assigned buckets that are in no range yet, and the state of the task's claims.
#[derive(Default)]
struct Backlog {
    buckets: BucketSet,
    /// `Some` until the first claim.
    readable_buckets: Option<BucketSet>,
    /// The buckets of the last assignment, and of all earlier ones.
    last_count: usize,
    earlier_count: usize,
    has_pending_claim: bool,
    is_exhausted: bool,
}

/// A range whose reads may have started.
struct OpenRange {
    buckets: BucketSet,
    /// By index in [`BucketLoop::reads`].
    sources: Vec<Arc<RangeScan>>,
}

/// One lane's run over one range.
pub struct Iteration<'a> {
    bucket_loop: &'a BucketLoop<'a>,
    pub lanes: &'a Lanes,
    pub lane: usize,
    range: OpenRange,
}

impl Iteration<'_> {
    /// Returns this range's part of the `row_count` of all buckets.
    pub fn estimate_range_rows(&self, row_count: u64) -> u64 {
        row_count.saturating_mul(self.range.buckets.count_buckets() as u64) / BUCKET_COUNT as u64
    }
}

impl BucketLoop<'_> {
    /// Does nothing if a claim is pending.
    fn send_claim(&self, backlog: &mut Backlog) {
        if std::mem::replace(&mut backlog.has_pending_claim, true) {
            return;
        }
        let scale_to_lanes =
            |count: u16| (usize::from(count) * self.execution.config.thread_count).min(BUCKET_COUNT) as u16;
        let min_count =
            self.sizer.lock().compute_min_bucket_count().max(scale_to_lanes(self.min_bucket_count));
        (self.execution.report)(StageEvent::RangeClaimed(RangeClaim {
            scan: self.id,
            readable_buckets: backlog.readable_buckets.take(),
            bucket_counts: min_count..=scale_to_lanes(self.max_bucket_count.load(Relaxed)).max(min_count),
        }));
    }

    /// Returns the buckets of a lane's next range, or `None` if none remains for this task.
    async fn take_buckets(&self) -> Option<BucketSet> {
        let backlog = &mut *self.backlog.lock().await;
        if backlog.buckets.is_empty() && !backlog.is_exhausted {
            self.send_claim(backlog);
            let assignment = self.execution.ranges[&self.id].1.recv().await;
            backlog.buckets = assignment.expect("the execution holds the sender").unwrap_or_default();
            backlog.earlier_count +=
                std::mem::replace(&mut backlog.last_count, backlog.buckets.count_buckets());
            (backlog.has_pending_claim, backlog.is_exhausted) = (false, backlog.buckets.is_empty());
        }
        if backlog.is_exhausted {
            return None;
        }
        if self.finished_buckets.lock().count_buckets() >= backlog.earlier_count {
            self.send_claim(backlog);
        }
        let lane_share = backlog.last_count.div_ceil(self.execution.config.thread_count);
        let max_count =
            lane_share.clamp(self.min_bucket_count.into(), self.max_bucket_count.load(Relaxed).into());
        let buckets = take_aligned_prefix(&backlog.buckets, max_count);
        backlog.buckets = backlog.buckets.compute_difference(&buckets);
        Some(buckets)
    }

    /// Opens a range to follow `previous`. It first waits while the execution is suspended, or has rows to send.
    async fn open_range(&self, lanes: &Lanes, previous: Option<&OpenRange>) -> Result<Option<OpenRange>> {
        lanes.wait_while_suspended().await?;
        lanes.wait_for_credit().await?;
        let Some(buckets) = lanes.wait_unless_stopped(WaitCause::Input, self.take_buckets()).await? else {
            return Ok(None);
        };
        let sources = Vec::from_iter(self.reads.iter().map(|read| read.scan.open_range(&buckets)));
        let predecessors = previous.and_then(|range| range.sources.last()).into_iter().chain(&sources);
        for (source, successor) in predecessors.zip(&sources[usize::from(previous.is_none())..]) {
            *source.successor.lock() = Arc::downgrade(successor);
        }
        Ok(Some(OpenRange { buckets, sources }))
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
        let leaves =
            Vec::from_iter(nodes.iter().filter(|leaf| matches!(leaf.node.kind, NodeKind::ReadCache(_))));
        let (reads, owned_buckets) = (body.node.list_cache_reads(), &execution.list_owned_buckets(self.id)?);
        let (buckets, lane_count) =
            (self.list_readable_buckets(&reads, owned_buckets), execution.config.thread_count);
        let mut loop_reads = Vec::new();
        for (leaf, &read) in leaves.iter().zip(&reads) {
            let scan = CacheScan::new(execution, &leaf.context, read, &buckets)?;
            loop_reads.push(LoopRead { node_id: leaf.get_id(), scan, finished_count: 0.into() });
        }
        let row_count: u64 = reads.iter().map(|&read| self.estimate_stored_rows(read)).sum();
        let target_bytes = (execution.memory.get_uncontested_bytes() / lane_count / FREE_MEMORY_DIVISOR)
            .clamp(*TARGET_STATE_BYTES.start(), *TARGET_STATE_BYTES.end());
        let state_bytes = estimated_state_bytes
            .saturating_mul(self.stage.width.into())
            .max(MIN_ROW_STATE_BYTES * row_count);
        let min_bucket_count = compute_bucket_count(execution.config.min_range_row_count.into(), row_count);
        let bucket_loop = &BucketLoop {
            execution,
            id: reads[0].scan,
            reads: loop_reads,
            shared_values: Mutex::default(),
            backlog: Backlog { readable_buckets: Some(buckets), ..Backlog::default() }.into(),
            sizer: ClaimSizer::new(row_count, self.stage.width).into(),
            finished_buckets: Mutex::default(),
            min_bucket_count,
            max_bucket_count: compute_bucket_count(target_bytes as u64, state_bytes)
                .max(min_bucket_count)
                .into(),
        };
        let (lanes, counters) = (&*self.create_lanes(&run.context, output), &run.context.counters);
        let finished_buckets = &bucket_loop.finished_buckets;
        let run_lane = |lane| async move {
            let mut next_range = bucket_loop.open_range(lanes, None).await?;
            while let Some(range) = next_range {
                let iteration = Iteration { bucket_loop, lanes, lane, range };
                let (runner, range) =
                    (StageRunner { iteration: Some(&iteration), ..*self }, &iteration.range);
                // A claim that fails because the output is closed must not drop rows that have passed a LIMIT.
                let claim = bucket_loop.open_range(lanes, Some(range)).map(Ok);
                let start_time = Instant::now();
                let run = runner.run_node(body, output).inspect(|_| {
                    let duration = start_time.elapsed() / lane_count as u32;
                    bucket_loop.sizer.lock().record_range(range.buckets.count_buckets(), duration);
                });
                let result = try_join(claim, run).await;
                counters
                    .output_row_count
                    .fetch_max(body.context.counters.output_row_count.load(Relaxed), Relaxed);
                next_range = result?.0?;
                counters.range_count.fetch_add(1, Relaxed);
                counters
                    .moved_range_count
                    .fetch_add((!owned_buckets.intersects_set(&range.buckets)).into(), Relaxed);
                let mut buckets = finished_buckets.lock();
                *buckets = buckets.compute_union(&range.buckets);
                let operators = nodes.iter().filter(|node| !node.inputs.is_empty());
                let state_bytes: usize =
                    operators.map(|node| node.context.reservation.get_consumer_peak_bytes()).sum();
                let factor = (lane_count * target_bytes / state_bytes.max(1)).min(MAX_GROWTH_FACTOR);
                let bucket_count = (factor * range.buckets.count_buckets()).min(BUCKET_COUNT);
                bucket_loop.max_bucket_count.fetch_max(bucket_count as u16, Relaxed);
            }
            Ok(())
        };
        let result = lanes.run_lanes(run_lane).await;
        nodes.iter().for_each(|node| node.context.counters.is_finished.store(true, Relaxed));
        result?;
        let buckets = finished_buckets.lock().clone();
        let row_counts = leaves.iter().zip(&bucket_loop.reads).map(|(leaf, read)| {
            (read.finished_count.load(Relaxed) == buckets.count_buckets())
                .then(|| leaf.context.counters.stored_row_count.load(Relaxed))
        });
        let stored_row_counts = row_counts.collect();
        (execution.report)(StageEvent::LoopFinished(LoopReport {
            scan: bucket_loop.id,
            buckets,
            stored_row_counts,
        }));
        Ok(())
    }

    /// Returns the buckets that this worker may claim in a loop with `reads`.
    fn list_readable_buckets(&self, reads: &[CacheRead], owned_buckets: &BucketSet) -> BucketSet {
        let (inputs, cache) =
            (&self.execution.spec.plan.cached_inputs, &self.execution.config.partition_cache);
        if reads[0].rows == CachedRows::Ordinary && inputs[reads[0].input].has_fixed_owners {
            return owned_buckets.clone();
        }
        let sets = reads.iter().map(|read| cache.list_readable_buckets(&inputs[read.input].coverage));
        sets.fold(BucketSet::create_full(), |common, buckets| common.compute_intersection(&buckets))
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
        let Some(Iteration { bucket_loop, range, .. }) = self.iteration else {
            return self.run_bucket_loop(run, run, 0, output).await;
        };
        let index = bucket_loop.reads.iter().position(|read| read.node_id == run.get_id());
        let index = index.expect("the loop has a read for each leaf");
        let source = &range.sources[index];
        let pipeline = source.scan.prepend_filters(output, &run.node.types);
        self.create_lanes(&run.context, &pipeline).run_source(source.clone()).await?;
        bucket_loop.reads[index].finished_count.fetch_add(range.buckets.count_buckets(), Relaxed);
        Ok(())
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
