//! Feeds a pipeline from a scan, an exchange or an operator's state, on several lanes at once.
//!
//! A task whose pipeline needs too much scratch runs only a prefix of it, into a spool. Its lane then runs the
//! remainder on that spool before it returns to the source, so rows keep their order and a `LIMIT` still ends the scan.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use arrow::datatypes::DataType;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use plimsoll_exchange::Inbox;
use plimsoll_memory::Usage;
use plimsoll_operators::Context;
use plimsoll_operators::evaluation::clear_pattern_cache;
use plimsoll_operators::pipeline::{OPERATOR_SCRATCH_BYTES, Output, SOURCE_SCRATCH_BYTES, Source, Step};
use plimsoll_page::{OVERSIZE_ROW_COPIES, decode_batches};
use plimsoll_protocol::execution::StageEvent;
use plimsoll_protocol::metrics::WaitCause;
use plimsoll_protocol::plan::{Node, ScanId, StageId};
use plimsoll_protocol::{ErrorKind, Result, error};
use plimsoll_scan::{ScanOutcome, Scanner};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::ExecutionState;
use super::pipeline::{Lane, Pipeline, build_closed_error, has_failed, ignore_closed_output};
use super::queued_split::QueuedSplit;
use crate::scheduler::{TaskKind, TaskSpec};

/// The operators of all lanes of a pipeline together take at most this fraction of the pool as scratch...
const PIPELINE_SCRATCH_DIVISOR: usize = 4;
/// ...within these bounds for each lane. The upper bound also limits the depth of a task's stack.
const PIPELINE_SCRATCH_BYTES: RangeInclusive<usize> = 8 << 20..=32 << 20;
/// A task that could go on ends once it has held a CPU this long, so that its scratch can go to a more urgent one.
const TASK_DURATION: Duration = Duration::from_millis(10);

/// One run of a pipeline.
#[derive(Clone)]
pub struct Lanes {
    execution: Arc<ExecutionState>,
    stage: StageId,
    /// It keeps the stage's compiled expressions reserved for as long as a task may use them.
    _root: Option<Arc<Node>>,
    source_context: Arc<Context>,
    pipeline: Pipeline,
    indexes: Range<usize>,
    stopped: CancellationToken,
    runtime: Handle,
}

impl Lanes {
    pub fn new(
        execution: &Arc<ExecutionState>,
        stage: StageId,
        source_context: &Arc<Context>,
        pipeline: &Pipeline,
    ) -> Arc<Self> {
        Arc::new(Self {
            execution: execution.clone(),
            stage,
            _root: execution.get_root(stage),
            source_context: source_context.clone(),
            pipeline: pipeline.clone(),
            indexes: 0..execution.config.thread_count,
            stopped: execution.get_stage(stage).closed.child_token(),
            runtime: Handle::current(),
        })
    }

    /// Returns a run of another pipeline on only `lane` of this run, which stops when this run does.
    pub fn create_nested_lane(
        &self,
        lane: usize,
        source_context: &Arc<Context>,
        pipeline: &Pipeline,
    ) -> Arc<Self> {
        Arc::new(Self {
            source_context: source_context.clone(),
            pipeline: pipeline.clone(),
            indexes: lane..lane + 1,
            stopped: self.stopped.child_token(),
            execution: self.execution.clone(),
            stage: self.stage,
            _root: self._root.clone(),
            runtime: self.runtime.clone(),
        })
    }

    pub async fn run_source(self: Arc<Self>, source: Arc<dyn Source>) -> Result<()> {
        self.run_lanes(|lane| self.run_source_lane(lane, &source)).await
    }

    fn run_source_lane<'a>(
        self: &'a Arc<Self>,
        lane: usize,
        source: &'a Arc<dyn Source>,
    ) -> BoxFuture<'a, Result<()>> {
        async move {
            loop {
                let (lanes, source, row_bytes) = (self.clone(), source.clone(), source.get_max_row_bytes());
                let produce = move |lane: &Lane, output: &mut dyn Output| loop {
                    let step = source.step(output)?;
                    if step == Step::Finished
                        || lanes.should_end_task(lane)
                        || source.get_max_row_bytes() > row_bytes
                    {
                        return Ok(step);
                    }
                    output.yield_cpu()?;
                };
                let step = self
                    .run_pipeline(lane, TaskKind::Produce, SOURCE_SCRATCH_BYTES, row_bytes, produce)
                    .await?;
                if step == Step::Finished {
                    return Ok(());
                }
            }
        }
        .boxed()
    }

    pub async fn run_inbox(self: Arc<Self>, inbox: Arc<Inbox>, types: Arc<[DataType]>) -> Result<()> {
        self.run_lanes(|lane| self.run_inbox_lane(lane, &inbox, &types)).await
    }

    async fn run_inbox_lane(
        self: &Arc<Self>,
        lane: usize,
        inbox: &Arc<Inbox>,
        types: &Arc<[DataType]>,
    ) -> Result<()> {
        while let Some(row_bytes) =
            self.wait_unless_stopped(WaitCause::Input, inbox.wait_for_frame()).await??
        {
            let (lanes, inbox, types) = (self.clone(), inbox.clone(), types.clone());
            let produce = move |lane: &Lane, output: &mut dyn Output| {
                while let Some(frame) = inbox.try_take(row_bytes)? {
                    decode_batches(&types, &frame).try_for_each(|batch| output.emit(batch?))?;
                    if lanes.should_end_task(lane) {
                        break;
                    }
                }
                Ok(())
            };
            self.run_pipeline(lane, TaskKind::Drain, 2 * OPERATOR_SCRATCH_BYTES, row_bytes, produce).await?;
        }
        Ok(())
    }

    pub async fn run_scan(self: Arc<Self>, scan: ScanId) -> Result<()> {
        let execution = &self.execution;
        let config = &execution.config;
        // Two scans that do not spill fit at once.
        let max_scan_bytes = (config.pool.get_capacity_bytes() + config.scratch_bytes) * 2 / 5;
        let filters = execution.runtime_filters.lock().get_scan_filters(scan).take_filters();
        let scanner = Scanner::new(&execution.spec.plan.scans[scan], config.storage.clone())?
            .with_runtime_filters(filters);
        let scanner =
            Arc::new(scanner.with_spilling(self.source_context.spill_space.clone(), max_scan_bytes));
        let (sender, splits) = async_channel::unbounded();
        let queue_splits = async {
            while let Ok(split) = execution.splits[scan].1.recv().await {
                let split = split.map(|split| QueuedSplit::new(split, &scanner, &self.source_context));
                sender.try_send(split).expect("`splits` is the receiver");
            }
        };
        tokio::select! {
            result = self.run_lanes(|lane| self.run_scan_lane(lane, scan, &scanner, &splits)) => result,
            () = queue_splits => unreachable!("the execution holds the sender"),
        }
    }

    async fn run_scan_lane(
        self: &Arc<Self>,
        lane: usize,
        scan: ScanId,
        scanner: &Arc<Scanner>,
        splits: &async_channel::Receiver<Option<Arc<QueuedSplit>>>,
    ) -> Result<()> {
        let execution = &self.execution;
        loop {
            self.wait_while_suspended().await?;
            self.wait_for_credit().await?;
            (execution.report)(StageEvent::SplitRequested {
                scan,
                lane_count: execution.config.thread_count as u32,
            });
            let assignment = self.wait_unless_stopped(WaitCause::Input, splits.recv()).await?;
            let Some(queued) = assignment.expect("the scan holds the sender") else { return Ok(()) };
            let mut outcome = ScanOutcome::NeedsScratch(scanner.estimate_scratch_bytes(&queued.split));
            let url = queued.split.row_groups.first().map(|row_group| row_group.url.clone());
            let mut progress = None;
            while let ScanOutcome::NeedsScratch(scan_bytes) = outcome {
                let (scanner, queued) = (scanner.clone(), queued.clone());
                let produce = move |_: &Lane, output: &mut dyn Output| {
                    let mut progress = progress.unwrap_or_else(|| queued.start_reading());
                    let outcome =
                        scanner.read_split(&queued.split, &mut progress, scan_bytes, &mut |batch| {
                            output.emit(batch)
                        })?;
                    Ok((outcome, Some(progress)))
                };
                let result = self.run_pipeline(lane, TaskKind::Scan, scan_bytes, 0, produce).await;
                (outcome, progress) = result.map_err(|error| match (error.kind, &url) {
                    (ErrorKind::OutOfMemory, Some(url)) => {
                        error!(OutOfMemory, "while reading {url}: {error}")
                    }
                    _ => error,
                })?;
            }
            self.source_context.counters.completed_input_count.fetch_add(1, Relaxed);
        }
    }

    /// Runs every lane to its end. If one finds the output closed, the others stop, and so does the result.
    pub async fn run_lanes<F: Future<Output = Result<()>>>(
        &self,
        run_lane: impl Fn(usize) -> F,
    ) -> Result<()> {
        let stop_if_closed =
            |result: Result<()>| ignore_closed_output(result.inspect_err(|_| self.stopped.cancel()));
        let lanes: Vec<_> = self.indexes.clone().map(|lane| run_lane(lane).map(stop_if_closed)).collect();
        try_join_all(lanes).await?;
        if self.stopped.is_cancelled() {
            return Err(build_closed_error());
        }
        Ok(())
    }

    /// Passes the rows of one call of `produce`, which needs `source_bytes` of scratch and emits rows of up to
    /// `row_bytes`, through the whole pipeline.
    async fn run_pipeline<T: Send + 'static>(
        self: &Arc<Self>,
        lane: usize,
        kind: TaskKind,
        source_bytes: usize,
        row_bytes: usize,
        produce: impl FnOnce(&Lane, &mut dyn Output) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.pipeline.prepare_task(lane);
        let limit_bytes =
            self.compute_scratch_limit(source_bytes + self.get_condition_scratch_bytes(), row_bytes);
        let Some((prefix, spool, remainder)) = self.pipeline.cut_to_fit(row_bytes, limit_bytes) else {
            return self
                .run_task(lane, kind, source_bytes + self.pipeline.get_scratch_bytes(row_bytes), produce)
                .await;
        };
        let scratch_bytes = source_bytes + prefix.get_scratch_bytes(row_bytes);
        let prefix_lanes = Arc::new(Self { pipeline: prefix, ..Self::clone(self) });
        let mut result = prefix_lanes.run_task(lane, kind, scratch_bytes, produce).await;
        // Each further cut replaces the last. Nested cuts would all hold their spools, which are not reserved.
        let (mut rows, mut remainder) = (spool as Arc<dyn Source>, remainder);
        while !has_failed(&result) {
            let row_bytes = rows.get_max_row_bytes();
            let limit_bytes = self.compute_scratch_limit(SOURCE_SCRATCH_BYTES, row_bytes);
            let Some((prefix, spool, suffix)) = remainder.cut_to_fit(row_bytes, limit_bytes) else {
                return self.run_remainder(lane, &rows, &remainder).await.and(result);
            };
            result = self.run_remainder(lane, &rows, &prefix).await.and(result);
            (rows, remainder) = (spool, suffix);
        }
        result
    }

    fn get_condition_scratch_bytes(&self) -> usize {
        self.source_context.condition_scratch_bytes.max(self.pipeline.get_condition_scratch_bytes())
    }

    /// Returns the most scratch for the operators of one task.
    fn compute_scratch_limit(&self, source_bytes: usize, row_bytes: usize) -> usize {
        let (memory, lane_count) = (&self.source_context.memory, self.execution.config.thread_count);
        (memory.get_pool_capacity_bytes() / (PIPELINE_SCRATCH_DIVISOR * lane_count))
            .clamp(*PIPELINE_SCRATCH_BYTES.start(), *PIPELINE_SCRATCH_BYTES.end())
            .saturating_add(OVERSIZE_ROW_COPIES * row_bytes)
            .min(memory.get_max_scratch_bytes().saturating_sub(source_bytes))
    }

    async fn run_task<T: Send + 'static>(
        self: &Arc<Self>,
        index: usize,
        kind: TaskKind,
        scratch_bytes: usize,
        produce: impl FnOnce(&Lane, &mut dyn Output) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.wait_for_credit().await?;
        self.source_context.memory.check_revocations()?;
        let max_bytes = self.source_context.memory.get_max_scratch_bytes()
            + self.execution.scheduler.get_max_static_bytes();
        let condition_bytes = self.get_condition_scratch_bytes().min(max_bytes.saturating_sub(scratch_bytes));
        let spec = TaskSpec {
            task_group: self.execution.get_resources(self.stage).task_group.clone(),
            kind,
            boost: self.execution.get_stage(self.stage).boost.clone(),
            stage: self.stage,
            scratch_bytes: scratch_bytes + condition_bytes,
            has_condition_scratch: condition_bytes > 0,
        };
        let (lanes, submitted_at) = (self.clone(), Instant::now());
        let outcome = self.execution.scheduler.run(spec, move |task| {
            let Self { stopped, runtime, pipeline, source_context, .. } = &*lanes;
            let lane =
                Lane { task, index, condition_bytes, stopped, runtime, credit_wait_time: Default::default() };
            let result = pipeline.execute(&lane, source_context, |output| produce(&lane, output));
            clear_pattern_cache();
            Ok((result, lanes.record_task_waits(&lane)))
        });
        let (mut result, recorded_time) = outcome.await?;
        let cpu_wait_time = submitted_at.elapsed().saturating_sub(recorded_time);
        self.source_context.counters.add_wait_time(WaitCause::Cpu, cpu_wait_time);
        while !has_failed(&result)
            && let Some((rows, remainder)) = self.pipeline.take_deferred_rows(index)
        {
            result = self.run_remainder(index, &rows, &remainder).await.and(result);
        }
        result
    }

    /// Passes stored `rows` through `remainder`. They are already counted, and may have passed a LIMIT, so
    /// `self.stopped` must not stop them.
    async fn run_remainder(&self, lane: usize, rows: &Arc<dyn Source>, remainder: &Pipeline) -> Result<()> {
        let Context { memory, spill_space, .. } = &*self.source_context;
        let context =
            Context::new("ReadSpool", memory, Usage::State, spill_space, self.execution.config.thread_count);
        let result =
            Self::new(&self.execution, self.stage, &context, remainder).run_source_lane(lane, rows).await;
        self.source_context.counters.add_times(&context.counters);
        result
    }

    /// Records the waits of a task that is ending, except for a CPU. Returns their sum with its CPU time.
    fn record_task_waits(&self, lane: &Lane) -> Duration {
        let (counters, task) = (&self.source_context.counters, lane.task);
        let (blocked_time, credit_time) = (task.measure_blocked_time(), lane.credit_wait_time.get());
        counters.add_wait_time(WaitCause::Memory, task.scratch_wait_time);
        counters.add_wait_time(WaitCause::Credit, credit_time);
        counters.add_wait_time(WaitCause::Storage, blocked_time.saturating_sub(credit_time));
        task.scratch_wait_time + blocked_time + task.clock.estimate_cpu_time()
    }

    fn should_end_task(&self, lane: &Lane) -> bool {
        lane.task.get_held_time() >= TASK_DURATION || self.pipeline.is_congested()
    }

    pub async fn wait_while_suspended(&self) -> Result<()> {
        if self.execution.is_suspendable(self.stage) && *self.execution.is_suspended.borrow() {
            self.wait_unless_stopped(WaitCause::Memory, self.execution.wait_for_admission()).await?;
        }
        Ok(())
    }

    pub async fn wait_for_credit(&self) -> Result<()> {
        self.wait_unless_stopped(WaitCause::Credit, async {
            match &self.pipeline.outbox {
                Some(outbox) => outbox.wait_until_ready().await,
                None => Ok(()),
            }
        })
        .await?
    }

    pub async fn wait_unless_stopped<T>(
        &self,
        cause: WaitCause,
        future: impl Future<Output = T>,
    ) -> Result<T> {
        let start_time = Instant::now();
        let value = self.stopped.run_until_cancelled(future).await;
        self.source_context.counters.add_wait_time(cause, start_time.elapsed());
        value.ok_or_else(build_closed_error)
    }
}
