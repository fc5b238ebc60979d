//! Runs the stages of executions, as a coordinator commands.
//!
//! Each stage is an asynchronous [`stage::StageRunner`] that walks its node tree and runs one [`pipeline`]
//! after another. The runner and its [`lanes`] wait for input, splits and credit while holding no thread and
//! no scratch. All computation happens in the tasks that they submit to the scheduler.

mod cache_scan;
mod coalescer;
mod exchanges;
mod fan_out;
mod lanes;
mod pipeline;
mod progress;
mod queued_split;
mod retained;
mod sinks;
mod stage;
mod steps;

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
pub use plimsoll_cache::PartitionCache;
use plimsoll_exchange::{Inbox, Outbox, OutboxReservation, Transport};
use plimsoll_memory::audit::Owner;
use plimsoll_memory::{MemoryPool, QueryMemory};
use plimsoll_operators::pipeline::REVOCATION_SCRATCH_BYTES;
use plimsoll_operators::spool::Spool;
use plimsoll_protocol::cache::claims::RangeAssignment;
use plimsoll_protocol::cache::piece::BucketSet;
use plimsoll_protocol::execution::{
    ExecutionMetrics, ExecutionSpec, ScratchDemand, StageCommand, StageEvent,
};
use plimsoll_protocol::failure::Resource;
use plimsoll_protocol::plan::{Node, NodeKind, ScanId, StageId};
use plimsoll_protocol::scan::Split;
use plimsoll_protocol::sharing::MemberSet;
use plimsoll_protocol::steps::Step;
use plimsoll_protocol::{Error, ErrorKind, Result, error};
use plimsoll_scan::TableStorage;
use plimsoll_spill::{DISK_OUTAGE_TIMEOUT, SpillDirectory, SpillSpace};
use plimsoll_store::Store;
use tokio::sync::{SetOnce, oneshot, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use self::exchanges::MergePlacement;
use self::fan_out::Branch;
use self::progress::ProgressReporter;
use self::retained::OutputsHandle;
pub use self::retained::RetainedOutputs;
use self::stage::{FilterRegistry, StageRunner};
use crate::scheduler::{Boost, CpuCounters, TaskGroup, TaskOwner, TaskScheduler};

/// How often a revocation is repeated while what it needs is locked or in use.
const REVOCATION_INTERVAL: Duration = Duration::from_millis(2);

pub struct ExecutorConfig {
    pub thread_count: usize,
    pub scratch_bytes: usize,
    pub pool: Arc<MemoryPool>,
    pub spill_directory: Arc<SpillDirectory>,
    pub partition_cache: Arc<PartitionCache>,
    /// Whether rows from the partition cache stay in coded batches.
    pub uses_codes: bool,
    /// A range of buckets is not divided, for its estimated state or for balance, once it has this few stored rows.
    pub min_range_row_count: u32,
    /// Without one, plans must have no exchanges.
    pub transport: Option<Arc<Transport>>,
    pub storage: TableStorage,
    pub store: Store,
}

pub struct Executor {
    config: Arc<ExecutorConfig>,
    scheduler: Arc<TaskScheduler>,
    _revoker: AbortOnDropHandle<()>,
}

impl Executor {
    /// Must be called within the worker's Tokio runtime.
    pub fn new(config: ExecutorConfig) -> Self {
        // The revoker runs outside the scheduler, with scratch of its own, so nothing can delay it.
        let scratch_bytes = config.scratch_bytes - REVOCATION_SCRATCH_BYTES;
        Self {
            scheduler: TaskScheduler::new(config.thread_count, scratch_bytes, config.pool.clone()),
            _revoker: AbortOnDropHandle::new(tokio::spawn(serve_revocations(config.pool.clone()))),
            config: Arc::new(config),
        }
    }

    /// Returns the CPU time of all executions so far.
    pub fn get_total_cpu_time(&self) -> Duration {
        self.scheduler.get_total_cpu_time()
    }

    pub fn get_cpu_counters(&self) -> CpuCounters {
        self.scheduler.get_cpu_counters()
    }

    pub fn list_delivering_resources(&self) -> Vec<Resource> {
        self.config.storage.list_delivering_resources()
    }

    /// Returns the resources that do not answer its scans or its writes of results.
    pub fn list_outages(&self) -> Vec<Resource> {
        let ExecutorConfig { storage, store, .. } = &*self.config;
        let mut outages = storage.list_outages();
        outages.extend(store.has_outage().then_some(Resource::Store));
        outages.extend(
            (storage.get_staging_stall_duration() > DISK_OUTAGE_TIMEOUT).then_some(Resource::SpillDisk),
        );
        outages
    }

    /// `memory` must hold the plan's minimum reservation, unused.
    pub fn start_execution(
        &self,
        spec: ExecutionSpec,
        memory: QueryMemory,
        outputs: Arc<RetainedOutputs>,
        report: impl Fn(StageEvent) + Send + Sync + 'static,
    ) -> Execution {
        let stage_members = spec.plan.list_stage_members();
        let spill_space =
            outputs.spill_space.get_or_init(|| self.config.spill_directory.create_space()).clone();
        let owner = TaskOwner {
            execution_id: spec.execution_id,
            user_id: spec.user_id,
            user_priority: spec.user_priority,
        };
        let mut member_resources = BTreeMap::new();
        for &members in &stage_members {
            member_resources.entry(members).or_insert_with(|| MemberResources {
                task_group: TaskGroup::new(memory.clone(), owner, spec.priority),
                spill_space: spill_space.create_separate_sibling(),
            });
        }
        let mut state = ExecutionState {
            config: self.config.clone(),
            scheduler: self.scheduler.clone(),
            exchange_owner: memory.get_owner().create_sibling("Output"),
            merge_placement: OnceLock::new(),
            has_read_input: false.into(),
            retained: OutputsHandle { outputs, memory: memory.clone() },
            inherited_spill_bytes: spill_space.get_query_written_bytes(),
            memory,
            spill_space,
            member_resources,
            condition_scratch_bytes: 0.into(),
            cache_read_bytes: 0.into(),
            released_minimum_bytes: 0.into(),
            report: Box::new(report),
            stages: spec.plan.stages.iter().map(|_| StageState::default()).collect(),
            splits: spec.plan.scans.iter().map(|_| async_channel::unbounded()).collect(),
            ranges: (spec.plan.stages.iter().flat_map(|stage| stage.root.list_loops()))
                .map(|reads| (reads[0].scan, async_channel::unbounded()))
                .collect(),
            stage_members,
            is_suspended: watch::Sender::new(false),
            spools: Mutex::default(),
            runtime_filters: Mutex::default(),
            spec,
        };
        if let Err(error) = state.exchange_owner.run(|| state.reserve_exchanges()) {
            state.report_failure(error, None);
        }
        state.inherit_inputs();
        state.boost_step(Step::Input);
        state.open_subscriptions();
        state.count_spool_readers();
        state.detach_roots();
        Execution { state: Arc::new(state), runners: Mutex::default() }
    }
}

async fn serve_revocations(pool: Arc<MemoryPool>) {
    loop {
        pool.wait_for_pressure().await;
        let pool = pool.clone();
        let revoke =
            move || Owner::WORKER.run_with_scratch(REVOCATION_SCRATCH_BYTES, || pool.revoke_for_waiters());
        tokio::task::spawn_blocking(revoke).await.expect("the pool catches panics");
        tokio::time::sleep(REVOCATION_INTERVAL).await;
    }
}

/// One execution on this worker. Dropping it cancels the execution and releases all that it holds.
pub struct Execution {
    state: Arc<ExecutionState>,
    runners: Mutex<Vec<AbortOnDropHandle<()>>>,
}

impl Execution {
    pub fn handle_command(&self, command: StageCommand) {
        let state = &self.state;
        match command {
            StageCommand::Start(stage) => {
                self.runners
                    .lock()
                    .push(AbortOnDropHandle::new(tokio::spawn(StageRunner::run_stage(state.clone(), stage))));
            }
            StageCommand::AssignSplit { scan, split } => {
                state.splits[scan].0.try_send(split).expect("the execution holds the receiver");
            }
            StageCommand::AssignRange(RangeAssignment { scan, buckets }) => {
                state.ranges[&scan].0.try_send(buckets).expect("the execution holds the receiver");
            }
            StageCommand::RestrictScan { scan, predicate } => {
                drop(state.runtime_filters.lock().get_scan_filters(scan).bounds.set(predicate))
            }
            StageCommand::CompleteInput { producer, row_count } => {
                if let Some(inbox) = &*state.get_stage(producer).inbox.lock() {
                    inbox.complete(row_count);
                }
            }
            StageCommand::CloseOutput(stage) => state.get_stage(stage).closed.cancel(),
            StageCommand::SetBoundaries { stage, boundaries } => {
                drop(state.get_stage(stage).boundaries.set(boundaries))
            }
            StageCommand::DropStages(stages) => state.drop_stages(&stages),
            StageCommand::SetConditionScratch(bytes) => {
                state.condition_scratch_bytes.store(bytes as usize, Relaxed)
            }
            StageCommand::SetHotKeys { stage, hashes } => drop(state.get_stage(stage).hot_hashes.set(hashes)),
            StageCommand::PlaceMerge(order) => {
                // Some workers have committed, or are about to, and then wait for this one's task.
                state.boost_step(Step::Task);
                state.boost_step(Step::Merge);
                if let Err(error) = state.exchange_owner.run(|| state.place_merge(order)) {
                    state.report_failure(error, None);
                }
            }
            StageCommand::SetPriority(priority) => {
                state.iterate_task_groups().for_each(|task_group| task_group.set_priority(priority));
                if let Some(transport) = &state.config.transport {
                    transport.set_class(state.spec.execution_id, priority.class);
                }
            }
            StageCommand::SetSuspended(value) => _ = state.is_suspended.send_replace(value),
            StageCommand::FinishReading => {
                state.has_read_input.store(true, Relaxed);
                state.boost_step(Step::Task);
            }
        }
    }

    /// Reports [`StageEvent::Progressed`] for each stage that has advanced, and each that cannot reach a destination.
    pub fn report_progress(&self) {
        for (stage, state) in StageId::iterate_ids().zip(&self.state.stages) {
            let failure = state.outbox.lock().as_ref().and_then(|outbox| outbox.check_failure().err());
            if let Some(error) = failure.filter(|error| error.kind == ErrorKind::ConnectionFailure)
                && !state.closed.is_cancelled()
            {
                self.state.report_failure(error, Some(stage));
            }
            // The stage takes this lock before it reports its end.
            let mut reporter = state.progress.lock();
            if let Some(nodes) = reporter.take_update() {
                (self.state.report)(StageEvent::Progressed { stage, nodes });
            }
        }
    }

    /// Frees the nodes of each dropped stage that no task uses any more, and their part of the minimum.
    pub fn release_dropped_roots(&self) {
        let state = &self.state;
        for (stage, &bytes) in state.stages.iter().zip(&state.spec.plan.stage_memory_bytes) {
            if stage.dropped.is_cancelled()
                && stage.root.lock().take_if(|root| Arc::strong_count(root) == 1).is_some()
            {
                state.memory.release_kept_bytes(bytes as usize);
                state.lower_minimum(bytes as usize);
            }
        }
    }

    pub fn get_metrics(&self) -> ExecutionMetrics {
        ExecutionMetrics {
            released_minimum_bytes: self.state.released_minimum_bytes.load(Relaxed),
            cache_read_bytes: self.state.cache_read_bytes.load(Relaxed),
            cpu_microseconds: self.state.get_cpu_time().as_micros() as u64,
            memory_bytes: self.state.memory.get_used_bytes() as u64,
            has_read_input: self.state.has_read_input.load(Relaxed) || self.state.has_committed_task(),
            peak_memory_bytes: self.state.memory.get_peak_bytes() as u64,
            spilled_bytes: self.state.spill_space.get_query_written_bytes()
                - self.state.inherited_spill_bytes,
            spill_index_share: self.state.spill_space.get_index_share(),
            refused_scratch: self.state.get_refused_scratch(),
            is_suspended: *self.state.is_suspended.borrow(),
            tasks: self.state.scheduler.take_task_status(&Vec::from_iter(self.state.iterate_task_groups())),
        }
    }
}

impl Drop for Execution {
    fn drop(&mut self) {
        self.state
            .member_resources
            .values()
            .for_each(|resources| resources.cancel_work(&self.state.scheduler));
    }
}

/// What this worker knows of one stage and of the exchange that the stage fills.
#[derive(Default)]
struct StageState {
    /// It replaces the one in the plan, so that it can be freed when the stage's members have ended.
    root: Mutex<Option<Arc<Node>>>,
    /// `Some` until this worker has received all that it needs from the stage.
    inbox: Mutex<Option<Arc<Inbox>>>,
    /// `Some` until this worker's partition of the stage has finished.
    outbox: Mutex<Option<Arc<Outbox>>>,
    /// `Some` until the outbox is open.
    outbox_reservation: Mutex<Option<OutboxReservation>>,
    /// Whether its first rows can end the query.
    feeds_limit: AtomicBool,
    /// Set once this worker's partition has succeeded, before that is reported.
    finished: SetOnce<()>,
    boost: Arc<Boost>,
    /// Fires when no consumer needs more of the stage's rows.
    closed: CancellationToken,
    dropped: CancellationToken,
    boundaries: SetOnce<Vec<Bytes>>,
    /// The nodes that have yet to open the stage's spool.
    spool_reader_count: AtomicUsize,
    /// By fan-out stage, until this stage has subscribed to it or never will.
    branch_senders: Mutex<HashMap<StageId, oneshot::Sender<Branch>>>,
    /// Those of a fan-out stage, each with its subscriber.
    branch_receivers: Mutex<Vec<(StageId, oneshot::Receiver<Branch>)>>,
    hot_hashes: SetOnce<Vec<u64>>,
    /// What a join has saved for the stage, if that broadcasts the build rows of hot keys.
    hot_build_rows: Mutex<Option<Arc<Spool>>>,
    progress: Mutex<ProgressReporter>,
}

/// Serves the stages that one set of members owns, and is released once all those members have ended.
struct MemberResources {
    task_group: Arc<TaskGroup>,
    spill_space: SpillSpace,
}

impl MemberResources {
    fn cancel_work(&self, scheduler: &Arc<TaskScheduler>) {
        scheduler.cancel(&self.task_group);
        self.spill_space.cancel_writes();
    }
}

/// Carries the answers to requests for work. `None` means that no work remains.
type WorkChannel<T> = (async_channel::Sender<Option<T>>, async_channel::Receiver<Option<T>>);

struct ExecutionState {
    config: Arc<ExecutorConfig>,
    scheduler: Arc<TaskScheduler>,
    spec: ExecutionSpec,
    memory: QueryMemory,
    exchange_owner: Owner,
    merge_placement: OnceLock<MergePlacement>,
    has_read_input: AtomicBool,
    /// What earlier executions had written to `spill_space`.
    inherited_spill_bytes: u64,
    spill_space: SpillSpace,
    member_resources: BTreeMap<MemberSet, MemberResources>,
    condition_scratch_bytes: AtomicUsize,
    cache_read_bytes: AtomicU64,
    released_minimum_bytes: AtomicU64,
    report: Box<dyn Fn(StageEvent) + Send + Sync>,
    stages: Vec<StageState>,
    stage_members: Vec<MemberSet>,
    splits: Vec<WorkChannel<Split>>,
    /// By loop.
    ranges: BTreeMap<ScanId, WorkChannel<BucketSet>>,
    is_suspended: watch::Sender<bool>,
    spools: Mutex<HashMap<StageId, Arc<Spool>>>,
    runtime_filters: Mutex<FilterRegistry>,
    /// It is dropped last, when the plan and the exchanges no longer need the minimum.
    retained: OutputsHandle,
}

impl ExecutionState {
    fn get_stage(&self, stage: StageId) -> &StageState {
        &self.stages[stage]
    }

    fn get_resources(&self, stage: StageId) -> &MemberResources {
        &self.member_resources[&self.stage_members[stage]]
    }

    fn list_owned_buckets(&self, stage: StageId) -> Result<BucketSet> {
        let (spec, width) = (&self.spec, self.spec.plan.stages[stage].width);
        (spec.routing.list_owned_buckets(spec.partition as usize, width as usize))
            .ok_or_else(|| error!(Internal, "stage {stage} of width {width} does not follow the bucket map"))
    }

    fn iterate_task_groups(&self) -> impl Iterator<Item = &Arc<TaskGroup>> {
        self.member_resources.values().map(|resources| &resources.task_group)
    }

    fn get_cpu_time(&self) -> Duration {
        self.iterate_task_groups().map(|task_group| task_group.get_cpu_time()).sum()
    }

    fn get_refused_scratch(&self) -> ScratchDemand {
        let (demand, spill_index_share) =
            (self.memory.get_refused_scratch(), self.spill_space.get_index_demand());
        ScratchDemand {
            spill_index_share,
            is_contended: demand.is_contended || spill_index_share > 0,
            ..demand
        }
    }

    /// Returns `None` only for a stage that is dropped.
    fn get_root(&self, stage: StageId) -> Option<Arc<Node>> {
        self.stages[stage].root.lock().clone()
    }

    /// Moves each stage's root from the plan, which keeps an empty one, to [`StageState::root`].
    fn detach_roots(&mut self) {
        for (stage, state) in Arc::make_mut(&mut self.spec.plan).stages.iter_mut().zip(&mut self.stages) {
            let empty =
                Node { kind: NodeKind::Values(Vec::new()), types: Vec::new(), estimated_row_count: 0 };
            *state.root.get_mut() = Some(Arc::new(std::mem::replace(&mut stage.root, empty)));
        }
    }

    fn lower_minimum(&self, bytes: usize) {
        self.memory.lower_minimum(bytes);
        self.released_minimum_bytes.fetch_add(bytes as u64, Relaxed);
    }

    fn count_spool_readers(&self) {
        for node in self.spec.plan.stages.iter().flat_map(|stage| stage.root.iterate_nodes()) {
            if let NodeKind::ReadSpool(stage) = node.kind {
                self.stages[stage].spool_reader_count.fetch_add(1, Relaxed);
            }
        }
    }

    /// Returns the spool of `stage`, which is released with its last reader.
    fn open_spool(&self, stage: StageId) -> Option<Arc<Spool>> {
        let mut spools = self.spools.lock();
        match self.stages[stage].spool_reader_count.fetch_sub(1, Relaxed) {
            1 => spools.remove(&stage),
            _ => spools.get(&stage).cloned(),
        }
    }

    /// Stops `stages`, which must be all those of the members that have ended, and releases what they hold.
    fn drop_stages(&self, stages: &[StageId]) {
        // A stage must not report the cancellation of its tasks as a failure.
        stages.iter().for_each(|&stage| self.get_stage(stage).dropped.cancel());
        for &stage in stages {
            self.get_stage(stage).closed.cancel();
            self.get_resources(stage).cancel_work(&self.scheduler);
            self.release_stage_state(stage);
            let plan_stages = &self.spec.plan.stages;
            self.lower_minimum(plan_stages[stage].get_exchange_minimum_bytes(plan_stages));
        }
    }

    fn release_stage_state(&self, stage: StageId) {
        let state = self.get_stage(stage);
        state.branch_senders.lock().clear();
        state.branch_receivers.lock().clear();
        *state.inbox.lock() = None;
        *state.outbox.lock() = None;
        *state.outbox_reservation.lock() = None;
        *state.hot_build_rows.lock() = None;
        self.spools.lock().remove(&stage);
        self.retained.outputs.remove_spools(stage);
        let Some(root) = self.get_root(stage) else { return };
        root.iterate_nodes().for_each(|node| self.runtime_filters.lock().remove_node_filters(node));
    }

    fn report_failure(&self, error: Error, stage: Option<StageId>) {
        (self.report)(StageEvent::Failed { error, stage });
    }
}
