//! What the scheduler knows about one query.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use plimsoll_protocol::Error;
use plimsoll_protocol::control::{ConnectionId, Ticket};
use plimsoll_protocol::execution::{AttemptId, AttemptMetrics, NodeMetrics, QueryClass};
use plimsoll_protocol::plan::QueryPlan;
use plimsoll_protocol::result::{ResultPart, ResultSpec};

use super::priority::Urgency;
use super::stages::StageDriver;

/// A query's figures over all its attempts.
#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct QueryStatistics {
    /// The attempts that started.
    pub attempt_count: u32,
    /// The time from submission until the first attempt started.
    pub queued_ms: u64,
    pub cpu_ms: u64,
    /// The largest reservation on any one worker.
    pub peak_memory_bytes: u64,
    /// Summed over all workers.
    pub spilled_bytes: u64,
    /// The estimated fraction of the current attempt that is done.
    pub progress: f64,
    /// Why the query is not running.
    pub wait_reason: Option<String>,
    /// The failure that caused the latest retry.
    pub retry_reason: Option<String>,
}

/// The output of the attempt that completed.
#[derive(Debug)]
pub struct Completion {
    pub attempt_id: AttemptId,
    pub parts: Vec<ResultPart>,
    /// By stage, over all partitions.
    pub node_metrics: Vec<Vec<NodeMetrics>>,
}

pub(super) struct Plan {
    pub decoded: Arc<QueryPlan>,
    pub encoded: Bytes,
    /// The width of the widest stage.
    pub width: usize,
}

/// The workers that have been asked to run one attempt.
pub(super) struct Placement {
    pub attempt_id: AttemptId,
    /// By partition.
    pub connections: Vec<ConnectionId>,
    pub partitions: BTreeMap<ConnectionId, u32>,
}

pub(super) enum Phase {
    AwaitingWorkers,
    Planning,
    Queued,
    Requesting { is_granted: Vec<bool>, granted_count: usize },
    Running { driver: StageDriver, metrics: Vec<AttemptMetrics> },
}

pub(super) struct Retry {
    pub cause: Error,
    pub failed_at: Duration,
    /// The next attempt starts no earlier than this.
    pub start_time: Duration,
    pub failed_width: usize,
}

pub(super) struct Query {
    pub user_name: String,
    pub result: ResultSpec,
    pub submitted_at: Duration,
    pub phase: Phase,
    pub plan: Option<Plan>,
    /// Set when the query enters the queue.
    pub urgency: Option<Urgency>,
    /// Set when the query leaves the queue.
    pub ticket: Option<Ticket>,
    /// The latest placement. A failed one is kept until the next is requested, so that no younger query
    /// takes its capacity in between.
    pub placement: Option<Placement>,
    pub placement_count: u32,
    pub retry: Option<Retry>,
    /// The attempts that failed, and how many of them lost a worker or a connection.
    pub failure_count: u32,
    pub loss_count: u32,
    pub cpu_microseconds: u64,
    pub statistics: QueryStatistics,
}

impl Query {
    pub fn new(user_name: String, result: ResultSpec, now: Duration) -> Self {
        Self {
            user_name,
            result,
            submitted_at: now,
            phase: Phase::AwaitingWorkers,
            plan: None,
            urgency: None,
            ticket: None,
            placement: None,
            placement_count: 0,
            retry: None,
            failure_count: 0,
            loss_count: 0,
            cpu_microseconds: 0,
            statistics: QueryStatistics::default(),
        }
    }

    pub fn get_class(&self) -> Option<QueryClass> {
        self.urgency.as_ref().map(|urgency| urgency.priority.class)
    }

    /// Returns the placement that is requesting or running.
    pub fn get_live_placement(&self) -> Option<&Placement> {
        let is_live = matches!(self.phase, Phase::Requesting { .. } | Phase::Running { .. });
        self.placement.as_ref().filter(|_| is_live)
    }

    pub fn is_running(&self) -> bool {
        matches!(self.phase, Phase::Running { .. })
    }

    pub fn uses_worker(&self, connection: ConnectionId) -> bool {
        self.get_live_placement().is_some_and(|placement| placement.partitions.contains_key(&connection))
    }

    pub fn record_metrics(&mut self, partition: u32, current: AttemptMetrics) {
        let Phase::Running { metrics, .. } = &mut self.phase else { return };
        let previous = std::mem::replace(&mut metrics[partition as usize], current);
        self.cpu_microseconds += current.cpu_microseconds.saturating_sub(previous.cpu_microseconds);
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
        if let Phase::Running { driver, .. } = &self.phase {
            statistics.progress = driver.get_progress();
        }
        statistics
    }
}
