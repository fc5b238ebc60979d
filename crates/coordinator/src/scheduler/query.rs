//! What a client has submitted, and where it is on its way to a result.

use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::control::{ClusterShape, Precedence};
use plimsoll_protocol::execution::{
    AttemptId, ExecutionId, NodeMetrics, Priority, QueryId, UserId, UserPriority,
};
use plimsoll_protocol::plan::QueryPlan;
use plimsoll_protocol::result::{ResultPart, ResultSpec};
use plimsoll_store::QueryStatistics;

use super::execution::{Unit, UnitId};
use super::fills::CacheState;
use super::merging::{MergeState, SharingMode};
use super::placement::Requirements;
use super::plan::Plan;
use super::priority::PriorityState;
use super::retry::{History, Restart};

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

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// The next reconciliation chooses its phase.
    Unplaced,
    Blocked(Obstacle),
    Planning(ClusterShape),
    Queued(QueueWait),
    /// It is a member of an execution, which may still be asking for its slots.
    Assigned {
        execution_id: ExecutionId,
        member_index: usize,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Obstacle {
    RetryDelay,
    NoWorker,
    NoLargeWorker,
    StorageOutage,
    CacheFill,
    /// The query is a fill, and more urgent ones are active.
    OtherFills,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum QueueWait {
    UserLimit(usize),
    Turn { queue_length: usize },
}

pub struct Query {
    pub submission: Submission,
    pub submitted_at: Duration,
    /// Changed only by [`super::workload::Workload`], which records it in the timeline.
    pub phase: Phase,
    /// The plan with which it runs alone.
    pub plan: Option<Arc<Plan>>,
    /// Both are set when the query enters the queue. A fill has only the first.
    pub priority_state: Option<PriorityState>,
    pub client_ids: Option<[u64; 2]>,
    /// Those that were stopped for a merge count too, since each names its result parts by this number.
    pub start_count: u32,
    /// It stays once the next attempt has started, because a merge may stop that attempt.
    pub restart: Option<Restart>,
    /// Those of the executions that it has left.
    pub statistics: QueryStatistics,
    pub cache: CacheState,
    history: History,
    requirements: Requirements,
}

impl Query {
    pub fn new(submission: Submission, now: Duration) -> Self {
        Self {
            submission,
            submitted_at: now,
            phase: Phase::Unplaced,
            plan: None,
            priority_state: None,
            client_ids: None,
            start_count: 0,
            restart: None,
            statistics: QueryStatistics::default(),
            cache: CacheState::default(),
            history: History::default(),
            requirements: Requirements::default(),
        }
    }

    pub fn get_history(&self) -> &History {
        &self.history
    }

    pub fn update_history<T>(&mut self, update: impl FnOnce(&mut History) -> T) -> T {
        let value = update(&mut self.history);
        self.requirements = self.history.derive_requirements();
        value
    }

    pub fn get_requirements(&self) -> &Requirements {
        &self.requirements
    }

    pub fn has_tasks(&self) -> bool {
        self.plan.as_ref().is_some_and(|plan| plan.decoded.has_tasks())
    }

    /// Returns `None` until the query has left the queue.
    pub fn get_priority(&self) -> Option<Priority> {
        self.priority_state.as_ref()?.get_priority()
    }

    /// Makes the deadline count from the cluster time `origin`.
    pub fn reset_origin(&mut self, origin: Duration) {
        self.priority_state.iter_mut().for_each(|state| state.reset_origin(origin));
    }

    /// Returns the unit in which the query runs alone.
    pub fn build_unit(&self, query_id: QueryId) -> Unit {
        let (plan, priority_state) =
            self.plan.clone().zip(self.priority_state.clone()).expect("the query is planned");
        Unit {
            id: UnitId::Query(query_id),
            members: vec![Some(query_id)],
            plan,
            priority_state,
            user_id: UserId::from_name(&self.submission.user_name),
            merging: MergeState::default(),
            checkpoint: None,
        }
    }

    pub fn get_precedence(&self) -> Precedence {
        self.restart.as_ref().map_or(Precedence::Normal, Restart::get_precedence)
    }

    pub fn build_statistics(&self, now: Duration) -> QueryStatistics {
        let mut statistics = self.statistics.clone();
        if statistics.attempt_count == 0 {
            statistics.queued_ms = (now - self.submitted_at).as_millis() as u64;
        }
        statistics
    }
}
