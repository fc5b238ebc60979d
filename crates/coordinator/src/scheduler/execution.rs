//! One plan on a set of workers, for one or more queries, from the request for its slots to its end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::Error;
use plimsoll_protocol::control::{ConnectionId, CoordinatorMessage, Precedence, SlotRequest, TICK_INTERVAL};
use plimsoll_protocol::execution::{
    ExecutionId, ExecutionMetrics, Priority, QueryClass, QueryId, StageCommand, UserId, WorkerId,
};
use plimsoll_protocol::sharing::MemberSet;
use plimsoll_store::{QueryStatistics, StageSpan};

use super::checkpoints::Checkpoint;
use super::heartbeat::MIN_SILENCE_TIMEOUT;
use super::merging::{GroupId, MergeState};
use super::placement::Requirements;
use super::plan::Plan;
use super::priority::PriorityState;
use super::retry::Attempt;
use super::stages::{StageAction, StageDriver};
use super::straggler::StragglerMonitor;
use super::{Directive, Effect};

/// Names the owner of a plan, which lists its splits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum UnitId {
    Query(QueryId),
    Group(GroupId),
}

/// The queries that run together, and their plan. A query that runs alone is a unit of one.
#[derive(Clone)]
pub struct Unit {
    pub id: UnitId,
    /// By member index, until each leaves.
    pub members: Vec<Option<QueryId>>,
    pub plan: Arc<Plan>,
    pub priority_state: PriorityState,
    pub user_id: UserId,
    pub merging: MergeState,
    /// What an interrupted execution of the unit has left on its workers, until the next one starts.
    pub checkpoint: Option<Arc<Checkpoint>>,
}

impl Unit {
    pub fn iterate_members(&self) -> impl Iterator<Item = QueryId> {
        self.members.iter().flatten().copied()
    }

    pub fn select_members(&self, selection: MemberSet) -> Vec<QueryId> {
        self.members
            .iter()
            .enumerate()
            .filter_map(|(index, id)| id.filter(|_| selection >> index & 1 == 1))
            .collect()
    }

    pub fn is_shared(&self) -> bool {
        matches!(self.id, UnitId::Group(_))
    }

    pub fn get_priority(&self) -> Priority {
        self.priority_state.get_priority().expect("a unit has left the queue")
    }
}

/// The first report that a worker cannot reach a peer.
pub struct LinkFailure {
    /// The reporter and the peer of that report, and of each one since.
    pub links: BTreeSet<(ConnectionId, WorkerId)>,
    pub error: Error,
    pub reported_at: Duration,
}

/// The first report of a storage error, while the execution waits for those of other workers.
pub struct StorageFailure {
    pub error: Error,
    pub reporter: ConnectionId,
    /// Those that have since had an error of the same resource and cause.
    pub other_reporters: BTreeSet<ConnectionId>,
    pub reported_at: Duration,
}

/// The state of an execution that has started.
pub struct Run {
    pub driver: StageDriver,
    /// By partition.
    pub metrics: Vec<ExecutionMetrics>,
    pub cpu_time: Duration,
    /// That time when a costly member was last evicted. It is no overrun of the others.
    pub eviction_cpu_time: Duration,
    /// When it started, or was last known to use a CPU.
    pub last_active_time: Duration,
    pub stragglers: StragglerMonitor,
    pub link_failure: Option<LinkFailure>,
    pub storage_failure: Option<StorageFailure>,
    /// When it began [fencing](super::checkpoints).
    pub fencing_start_time: Option<Duration>,
}

impl Run {
    pub fn new(driver: StageDriver, partition_count: usize, now: Duration) -> Self {
        Self {
            driver,
            metrics: vec![ExecutionMetrics::default(); partition_count],
            cpu_time: Duration::ZERO,
            eviction_cpu_time: Duration::ZERO,
            last_active_time: now,
            stragglers: StragglerMonitor::default(),
            link_failure: None,
            storage_failure: None,
            fencing_start_time: None,
        }
    }

    pub fn get_duration(&self, now: Duration) -> Duration {
        now - self.driver.recorder.get_start_time()
    }

    /// Returns how long it would take to redo what a fault of the given `age` destroys. That age is known to a tick.
    pub fn compute_work_at_risk(&self, age: Duration, now: Duration) -> Duration {
        self.get_duration(now).saturating_sub(age + TICK_INTERVAL)
    }

    /// Whether it has used a CPU within the time for which a responsive worker's metrics may be late.
    pub fn is_computing(&self, now: Duration) -> bool {
        now < self.last_active_time + MIN_SILENCE_TIMEOUT
    }

    pub fn record_metrics(&mut self, partition: u32, current: ExecutionMetrics, now: Duration) {
        let previous = std::mem::replace(&mut self.metrics[partition as usize], current);
        if current.cpu_microseconds > previous.cpu_microseconds {
            self.cpu_time += Duration::from_micros(current.cpu_microseconds - previous.cpu_microseconds);
            self.last_active_time = now;
        }
    }

    /// Adds to a member's `statistics` an equal share of this execution's.
    pub fn add_share(&self, statistics: &mut QueryStatistics) {
        let total = QueryStatistics {
            cpu_ms: self.cpu_time.as_millis() as u64,
            spilled_bytes: self.metrics.iter().map(|metrics| metrics.spilled_bytes).sum(),
            shuffled_bytes: self.driver.recorder.stages.values().map(|stage| stage.sent_bytes).sum(),
            partition_cache_read_bytes: self.metrics.iter().map(|metrics| metrics.cache_read_bytes).sum(),
            peak_memory_bytes: self.metrics.iter().map(|metrics| metrics.peak_memory_bytes).fold(0, u64::max),
            ..QueryStatistics::default()
        };
        statistics.add_share(&total, u64::from(statistics.shared_with_count) + 1);
    }

    /// Returns the started stages of a member, with times since the execution's start.
    pub fn list_stages(&self, member_index: usize) -> Vec<StageSpan> {
        let stages = self.driver.recorder.stages.iter();
        let own = stages.filter(|(stage, _)| self.driver.get_members(**stage) >> member_index & 1 == 1);
        own.map(|(_, span)| span.clone()).collect()
    }

    /// Returns why two consecutive metrics have shown no use of a CPU, if other queries are the cause.
    pub fn describe_wait(&self, now: Duration) -> Option<&'static str> {
        if now < self.last_active_time + 2 * TICK_INTERVAL {
            None
        } else if self.metrics.iter().any(|metrics| metrics.tasks.has_queued) {
            Some("waiting for threads that other queries use")
        } else {
            (self.metrics.iter().any(|metrics| metrics.is_suspended))
                .then_some("waiting for worker memory that other queries use")
        }
    }
}

pub struct Execution {
    pub id: ExecutionId,
    pub unit: Unit,
    /// These two are what the workers have been told.
    pub requirements: Requirements,
    pub precedence: Precedence,
    pub requested_at: Duration,
    /// By partition.
    pub connections: Vec<ConnectionId>,
    /// Without the workers that are fenced.
    pub partitions: BTreeMap<ConnectionId, u32>,
    /// Whether its workers have been told to end it, and to retain its outputs.
    pub is_retained: bool,
    is_granted: Vec<bool>,
    granted_count: usize,
    /// Whether the timeline shows that it has all its slots, and waits to share a pass.
    pub is_hold_recorded: bool,
    /// `None` until it starts.
    pub run: Option<Box<Run>>,
    /// The members that have left in order to be placed again.
    pub former_members: Vec<QueryId>,
}

impl Execution {
    pub fn new(
        id: ExecutionId,
        unit: Unit,
        requirements: Requirements,
        precedence: Precedence,
        connections: Vec<ConnectionId>,
        now: Duration,
    ) -> Self {
        Self {
            id,
            unit,
            requirements,
            precedence,
            requested_at: now,
            partitions: connections.iter().copied().zip(0..).collect(),
            is_granted: vec![false; connections.len()],
            connections,
            granted_count: 0,
            is_retained: false,
            is_hold_recorded: false,
            run: None,
            former_members: Vec::new(),
        }
    }

    /// Returns the effect that sends `message` to all of the execution's workers.
    pub fn build_broadcast(&self, message: CoordinatorMessage) -> Effect {
        Effect::Send(self.connections.clone(), message)
    }

    pub fn build_request(&self) -> SlotRequest {
        SlotRequest {
            execution_id: self.id,
            priority: self.unit.get_priority(),
            user_id: self.unit.user_id,
            minimum_bytes: self.unit.plan.compute_minimum_bytes(),
            scratch_bytes: self.requirements.scratch.task_bytes,
            spill_index_share: self.requirements.scratch.spill_index_share,
            estimated_memory_bytes: self.unit.plan.decoded.estimated_memory_bytes,
            has_tasks: self.unit.plan.decoded.has_tasks(),
            precedence: self.precedence,
        }
    }

    /// Returns the effect that gives the workers the execution's present priority.
    pub fn build_priority_update(&self) -> Effect {
        let priority = match self.run.as_ref().is_some_and(|run| run.stragglers.is_occupying()) {
            true => Priority { class: QueryClass::Long, deadline: u64::MAX },
            false => self.unit.get_priority(),
        };
        self.build_broadcast(CoordinatorMessage::Command(self.id, StageCommand::SetPriority(priority)))
    }

    pub fn set_granted(&mut self, partition: u32, value: bool) {
        self.granted_count -= usize::from(std::mem::replace(&mut self.is_granted[partition as usize], value));
        self.granted_count += usize::from(value);
    }

    pub fn is_ready(&self) -> bool {
        self.run.is_none() && self.granted_count == self.connections.len()
    }

    pub fn is_running_on(&self, connection: ConnectionId) -> bool {
        self.run.is_some() && self.partitions.contains_key(&connection)
    }

    /// Returns the failure of links once it has been held for a tick, in which a crash of the peer would show. A query's
    /// second one suggests that several workers are cut, so it waits for the reports of those whose timers are later.
    pub fn take_link_failure(&mut self, now: Duration) -> Option<LinkFailure> {
        let hold_duration =
            self.requirements.link_failure_time.map_or(TICK_INTERVAL, |_| MIN_SILENCE_TIMEOUT);
        self.run.as_mut()?.link_failure.take_if(|failure| now >= failure.reported_at + hold_duration)
    }

    pub fn take_storage_failure(&mut self, now: Duration) -> Option<StorageFailure> {
        self.run.as_mut()?.storage_failure.take_if(|failure| now >= failure.reported_at + TICK_INTERVAL)
    }

    /// Returns `None` once the execution has started, unless it is fencing.
    pub fn describe_wait(&self) -> Option<String> {
        if self.is_fencing() {
            return Some("waiting for workers to commit their tasks".into());
        }
        let worker_count = self.connections.len();
        self.run.is_none().then(|| match worker_count - self.granted_count {
            _ if self.unit.is_shared() => "waiting for the turn of a shared pass".into(),
            0 => "waiting to share a pass with other queries".into(),
            waiting_count => {
                format!("waiting for worker memory on {waiting_count} of {worker_count} workers")
            }
        })
    }

    /// Describes the execution to `member_count` members that it is interrupted for.
    pub fn describe_attempt(&self, member_count: usize, now: Duration) -> Attempt {
        Attempt {
            is_shared: self.unit.is_shared(),
            member_count,
            worker_count: self.connections.len(),
            is_narrowed: self.requirements.is_narrowed(),
            duration: self.run.as_ref().map_or(Duration::ZERO, |run| run.get_duration(now)),
        }
    }

    /// Tells the workers that the execution has begun or ceased to [occupy](super::straggler).
    pub fn detect_stragglers(&mut self, usable: &[ConnectionId], effects: &mut Vec<Effect>) {
        if let Some(run) = &mut self.run
            && let Some(changed) = run.stragglers.detect_change(&run.metrics, &self.connections, usable)
        {
            let message = CoordinatorMessage::SetOccupying(self.id, run.stragglers.is_occupying());
            effects.extend([Effect::Send(changed, message), self.build_priority_update()]);
        }
    }

    pub fn apply_stage_actions(&mut self, effects: &mut Vec<Effect>) {
        let actions = self.run.iter_mut().flat_map(|run| run.driver.take_actions());
        effects.extend(actions.map(|action| match action {
            StageAction::Send(partitions, command) => Effect::Send(
                partitions.into_iter().map(|partition| self.connections[partition as usize]).collect(),
                CoordinatorMessage::Command(self.id, command),
            ),
            StageAction::ListSplits(scan, predicate) => {
                Effect::Direct(self.unit.id, Directive::ListSplits(self.id, scan, predicate))
            }
            StageAction::StartSplitTimer(scan) => {
                Effect::Direct(self.unit.id, Directive::StartSplitTimer(self.id, scan))
            }
        }));
    }
}
