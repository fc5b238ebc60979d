//! What the scheduler knows about one query, or one [group](super::groups).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use plimsoll_protocol::control::{ClusterShape, ConnectionId, Precedence};
use plimsoll_protocol::execution::{
    AttemptId, ExecutionId, ExecutionMetrics, NodeMetrics, Priority, QueryId, UserPriority,
};
use plimsoll_protocol::plan::QueryPlan;
use plimsoll_protocol::result::{ResultPart, ResultSpec};
use plimsoll_store::QueryStatistics;

use super::merging::{MergeState, SharingMode};
use super::priority::PriorityState;
use super::restart::RestartState;
use super::stages::StageDriver;
use super::straggler::StragglerMonitor;

/// What a session asks the scheduler to run.
#[derive(Clone)]
pub struct Submission {
    pub user_name: String,
    pub session_id: u64,
    pub user_priority: UserPriority,
    pub result: ResultSpec,
    pub sharing: SharingMode,
}

/// The output of the attempt that completed.
#[derive(Debug)]
pub struct Completion {
    pub attempt_id: AttemptId,
    pub parts: Vec<ResultPart>,
    /// The plan that ran, and the query's index among its members.
    pub plan: Arc<QueryPlan>,
    pub member_index: usize,
    /// By stage, over all partitions.
    pub node_metrics: Vec<Vec<NodeMetrics>>,
}

pub(super) struct Plan {
    pub decoded: Arc<QueryPlan>,
    pub encoded: Bytes,
    /// The width of the widest stage.
    pub width: usize,
    /// The workers that it was planned for.
    pub shape: ClusterShape,
    /// Queries can share a pass only if they have one of these in common.
    pub sharing_keys: BTreeSet<u64>,
}

impl Plan {
    pub fn new(plan: Arc<QueryPlan>, shape: ClusterShape, sharing_keys: BTreeSet<u64>) -> Self {
        let width = plan.stages.iter().map(|stage| stage.width as usize).max().unwrap_or(1);
        Self { encoded: plimsoll_link::encode_message(&*plan), decoded: plan, width, shape, sharing_keys }
    }

    pub fn get_estimated_cpu_time(&self) -> Duration {
        Duration::from_millis(self.decoded.estimated_cpu_ms.min(u32::MAX.into()))
    }

    /// Whether the plan fits on the workers of `shape`, and a new one would not use more of them.
    pub fn suits_workers(&self, shape: Option<ClusterShape>) -> bool {
        let Some(shape @ ClusterShape { worker_count, thread_count, .. }) = shape else { return false };
        let width = self.width as u32;
        (width == worker_count || width < worker_count.min(self.shape.worker_count))
            && thread_count == self.shape.thread_count
            && self.fits_workers(shape)
    }

    /// Whether the plan's bounds on memory hold for each worker of `shape`.
    pub fn fits_workers(&self, shape: ClusterShape) -> bool {
        shape.pool_bytes >= self.shape.pool_bytes
            && shape.max_thread_count <= self.shape.max_thread_count
            && shape.max_pool_bytes <= self.shape.max_pool_bytes
    }
}

/// The workers that have been asked for the slots of one execution.
pub(super) struct Placement {
    pub execution_id: ExecutionId,
    /// By partition.
    pub connections: Vec<ConnectionId>,
    pub partitions: BTreeMap<ConnectionId, u32>,
    pub requested_at: Duration,
    pub is_suspect: bool,
    pub is_isolated: bool,
    pub precedence: Precedence,
}

pub(super) struct Execution {
    pub driver: StageDriver,
    /// By partition.
    pub metrics: Vec<ExecutionMetrics>,
    pub cpu_time: Duration,
    /// When it started, or was last known to use a CPU.
    pub last_active_time: Duration,
    /// The length of the ticks at which it was using a CPU.
    pub active_duration: Duration,
    pub stragglers: StragglerMonitor,
}

pub(super) enum Phase {
    AwaitingWorkers,
    AwaitingLargerWorker,
    Planning { shape: ClusterShape },
    Queued { is_at_user_limit: bool },
    AwaitingRetry,
    Requesting { is_granted: Vec<bool>, granted_count: usize },
    Running(Box<Execution>),
    Grouped { group_id: QueryId, member_index: usize, is_running: bool },
}

pub(super) struct Query {
    pub submission: Submission,
    pub submitted_at: Duration,
    /// Changed only by `Scheduler::set_phase`, which records it in the timeline.
    pub phase: Phase,
    pub plan: Option<Plan>,
    /// Both are set when the query enters the queue.
    pub priority_state: Option<PriorityState>,
    pub client_ids: Option<[u64; 2]>,
    /// The latest placement. A failed one is kept until the next is requested, so that no later query takes its
    /// slots in between.
    pub placement: Option<Placement>,
    pub placement_count: u32,
    pub restart: RestartState,
    pub merging: MergeState,
    /// By member index, until each leaves. It is empty unless this is a group.
    pub members: Vec<Option<QueryId>>,
    /// The group that the query left last.
    pub former_group_id: Option<QueryId>,
    pub statistics: QueryStatistics,
}

impl Query {
    pub fn new(submission: Submission, now: Duration) -> Self {
        Self {
            submission,
            submitted_at: now,
            phase: Phase::AwaitingWorkers,
            plan: None,
            priority_state: None,
            client_ids: None,
            placement: None,
            placement_count: 0,
            restart: RestartState::default(),
            merging: MergeState::default(),
            members: Vec::new(),
            former_group_id: None,
            statistics: QueryStatistics::default(),
        }
    }

    /// Returns `None` until the query has left the queue.
    pub fn get_priority(&self) -> Option<Priority> {
        self.priority_state.as_ref()?.get_priority()
    }

    /// Time in the queue counts only for the session. Otherwise, once the queries of a popular dashboard had been
    /// long, one of them would always be waiting.
    pub fn list_busy_clients(&self) -> impl Iterator<Item = u64> {
        self.client_ids.into_iter().flatten().take(1 + usize::from(!self.is_waiting()))
    }

    /// Returns the placement that is requesting or running.
    pub fn get_live_placement(&self) -> Option<&Placement> {
        let is_live = matches!(self.phase, Phase::Requesting { .. } | Phase::Running(_));
        self.placement.as_ref().filter(|_| is_live)
    }

    pub fn is_running(&self) -> bool {
        matches!(self.phase, Phase::Running(_))
    }

    /// Whether this is a client's query that is running neither alone nor in a group.
    pub fn is_waiting(&self) -> bool {
        !self.is_group() && !matches!(self.phase, Phase::Running(_) | Phase::Grouped { is_running: true, .. })
    }

    pub fn is_group(&self) -> bool {
        !self.members.is_empty()
    }

    pub fn has_all_grants(&self) -> bool {
        matches!(&self.phase, Phase::Requesting { is_granted, granted_count } if *granted_count == is_granted.len())
    }

    pub fn is_running_on(&self, connection: ConnectionId) -> bool {
        self.is_running()
            && self.placement.as_ref().is_some_and(|placement| placement.partitions.contains_key(&connection))
    }

    pub fn record_metrics(&mut self, partition: u32, current: ExecutionMetrics, now: Duration) {
        let Phase::Running(execution) = &mut self.phase else { return };
        let previous = std::mem::replace(&mut execution.metrics[partition as usize], current);
        if current.cpu_microseconds > previous.cpu_microseconds {
            execution.cpu_time += Duration::from_micros(current.cpu_microseconds - previous.cpu_microseconds);
            execution.last_active_time = now;
        }
        self.statistics.cpu_ms +=
            (current.cpu_microseconds / 1000).saturating_sub(previous.cpu_microseconds / 1000);
        self.statistics.spilled_bytes += current.spilled_bytes.saturating_sub(previous.spilled_bytes);
        self.statistics.peak_memory_bytes = self.statistics.peak_memory_bytes.max(current.peak_memory_bytes);
    }

    pub fn build_statistics(&self, now: Duration) -> QueryStatistics {
        let mut statistics = self.statistics.clone();
        if statistics.attempt_count == 0 {
            statistics.queued_ms = (now - self.submitted_at).as_millis() as u64;
        }
        if let Phase::Running(execution) = &self.phase {
            statistics.progress = execution.driver.get_progress(0);
        }
        statistics
    }
}
