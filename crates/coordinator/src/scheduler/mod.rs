//! The coordinator's decisions: membership, admission, stage driving and retry. It does no I/O.
//!
//! The caller passes in messages and the time, calls [`Scheduler::handle_tick`] once a tick, and carries out
//! the [`Effect`]s in order. Times are durations since the Unix epoch, and never decrease.
//!
//! ```text
//! AwaitingWorkers ─▶ Planning ─▶ Queued ─▶ Requesting ─▶ Running ─▶ end
//!        ▲                                     │            │
//!        └───── the usable workers change ─────┴── restart ─┘
//! ```
//!
//! A query that is queued, requesting or running may also be [merged](merging) into a [group](groups).
//!
//! Only a running query holds anything on the workers. A query that goes back keeps its priority, skips the queue,
//! and is planned again if the usable workers require it. Invariants:
//!
//! - Only the latest execution's messages count, and only from the connections on which it was requested.
//! - Every request is followed by a release, or by the loss of its connection.
//! - Each query gets exactly one [`Directive::End`].

mod admission;
mod affinity;
mod buckets;
mod bursts;
mod crashes;
mod execution;
mod faults;
mod groups;
mod membership;
mod merging;
mod plan_reuse;
mod priority;
mod progress;
mod query;
mod queue;
mod restart;
mod roots;
mod scan_bounds;
mod speed;
mod splits;
mod stages;
mod straggler;
mod timeline;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

pub(crate) use admission::{WORKER_WAIT_TIMEOUT, build_no_worker_error};
use bursts::BurstLimit;
use membership::Membership;
pub use membership::{WorkerInfo, WorkerState};
pub use merging::{MergeChoice, MergeRequest, SharingMode};
pub use plan_reuse::limit_plan_width;
use plimsoll_protocol::clock::ClusterClock;
use plimsoll_protocol::control::{
    ClusterShape, ConnectionId, CoordinatorMessage, Registration, WorkerMessage, WorkerStatus,
};
use plimsoll_protocol::execution::{ExecutionId, QueryId};
use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::plan::ScanId;
use plimsoll_protocol::{Error, Result, error};
pub use plimsoll_store::QueryStatistics;
use priority::ClientActivity;
pub use query::{Completion, Submission};
use query::{Phase, Placement, Query};
use queue::FairQueue;
pub use queue::QueueLimits;
use restart::RestartKind;
pub use splits::{SPLIT_BATCH_LENGTH, SPLIT_TIMER_INTERVAL};
pub use timeline::TimelineEvent;

#[derive(Debug)]
pub enum Effect {
    Send(Vec<ConnectionId>, CoordinatorMessage),
    Close(ConnectionId),
    Direct(QueryId, Directive),
    Record(QueryId, TimelineEvent),
}

/// Work that the scheduler needs done for one query.
#[derive(Debug)]
pub enum Directive {
    /// Plan the query, and call [`Scheduler::submit_plan`].
    Plan(ClusterShape),
    /// The answer to the last [`Directive::Plan`] is no longer needed.
    CancelPlanning,
    /// Choose the queries that run together next, and call [`Scheduler::submit_merge`].
    Merge(MergeRequest),
    /// List the scan's next splits, and call [`Scheduler::add_splits`]. Each execution lists from the start.
    ListSplits(ExecutionId, ScanId, Option<Expr>),
    /// Call [`Scheduler::handle_split_timer`] after [`SPLIT_TIMER_INTERVAL`].
    StartSplitTimer(ExecutionId, ScanId),
    /// The scheduler has released and forgotten the query.
    End(Result<Completion>, QueryStatistics),
}

pub struct Scheduler {
    membership: Membership,
    pub(crate) buckets: buckets::BucketTracker,
    queue: FairQueue,
    queries: BTreeMap<QueryId, Query>,
    /// How long no worker has been usable, counted in ticks.
    workerless_duration: Duration,
    /// The error of each pair of workers that has failed to talk since the last tick. By the tick, a crash has
    /// also closed the worker's connection, and so has been charged to all its queries.
    new_link_failures: BTreeMap<[ConnectionId; 2], Error>,
    split_reassignments: affinity::SplitReassignments,
    /// The query of each execution that has not been released.
    query_ids: BTreeMap<ExecutionId, QueryId>,
    /// By interrupted group, the slots that no other query may take while its former members are planned again.
    retained_placements: BTreeMap<QueryId, Placement>,
    /// The first and the last restart since a query last completed on several workers, or a worker itself failed.
    failure_streak: Option<Range<Duration>>,
    clock: ClusterClock,
    client_activity: ClientActivity,
    burst_limit: BurstLimit,
    /// How often a query has become available for merging.
    arrival_count: u64,
    merge_count: u64,
    effects: Vec<Effect>,
}

impl Scheduler {
    pub fn new(limits: QueueLimits) -> Self {
        let (membership, queue) = (Membership::default(), FairQueue::new(limits));
        Self {
            membership,
            buckets: Default::default(),
            queue,
            queries: BTreeMap::new(),
            workerless_duration: Duration::ZERO,
            new_link_failures: BTreeMap::new(),
            split_reassignments: Default::default(),
            query_ids: BTreeMap::new(),
            retained_placements: BTreeMap::new(),
            failure_streak: None,
            clock: ClusterClock::default(),
            client_activity: ClientActivity::default(),
            burst_limit: BurstLimit::default(),
            arrival_count: 0,
            merge_count: 0,
            effects: Vec::new(),
        }
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        self.release_retained_placements();
        std::mem::take(&mut self.effects)
    }

    pub fn list_workers(&self) -> Vec<WorkerInfo> {
        let (mut workers, bucket_counts) = (self.membership.list_workers(), self.buckets.map.count_buckets());
        for worker in workers.iter_mut().filter(|worker| worker.state != WorkerState::Lost) {
            worker.bucket_count = bucket_counts.get(&worker.node_id).map_or(0, |&count| count as u64);
        }
        workers
    }

    /// Returns the shape that a new query would be planned for, or `None` if no worker is usable.
    pub fn get_shape(&self) -> Option<ClusterShape> {
        self.membership.get_shape(&self.membership.list_usable())
    }

    /// Whether no worker has been usable for so long that waiting queries fail.
    pub fn has_worker_wait_expired(&self) -> bool {
        self.workerless_duration >= self.get_worker_wait_timeout()
    }

    pub fn get_statistics(&self, query_id: QueryId, now: Duration) -> Option<QueryStatistics> {
        let query = self.queries.get(&query_id)?;
        let mut statistics =
            QueryStatistics { wait_reason: self.describe_wait(query), ..query.build_statistics(now) };
        if let Phase::Grouped { group_id, member_index, .. } = &query.phase {
            self.queries[group_id].add_share(*member_index, &mut statistics);
        }
        Some(statistics)
    }

    pub fn submit_query(&mut self, query_id: QueryId, submission: Submission, now: Duration) {
        self.queries.insert(query_id, Query::new(submission, now));
        self.place_query(query_id, now);
    }

    /// Ends a query with `error`, unless it has already ended.
    pub fn abort_query(&mut self, query_id: QueryId, error: Error, now: Duration) {
        self.end_query(query_id, Err(error), now);
        self.dispatch_queued(now);
    }

    /// Ends each query that is not running with `error`.
    pub fn abort_waiting_queries(&mut self, error: &Error, now: Duration) {
        for query_id in self.find_queries(Query::is_waiting) {
            self.end_query(query_id, Err(error.clone()), now);
        }
        self.dispatch_queued(now);
    }

    pub fn add_worker(&mut self, connection: ConnectionId, registration: Registration, now: Duration) {
        if let Some(previous) = self.membership.find_connection(registration.peer.worker_id) {
            self.remove_worker(previous, "it reconnected", now);
        }
        tracing::info!(address = %registration.peer.exchange_address, registration.pid, "worker registered");
        self.clock.observe_time(registration.cluster_time, now);
        let (worker_id, was_reset) = (registration.peer.worker_id, registration.was_reset);
        self.membership.add_worker(connection, registration, now);
        if self.refund_crash(worker_id) && was_reset {
            self.membership.record_fault(connection, connection, now);
        }
        self.revisit_waiting(now);
    }

    /// Closes the connection, and restarts the queries that used it.
    pub fn remove_worker(&mut self, connection: ConnectionId, reason: &str, now: Duration) {
        let kind =
            if self.membership.is_draining(connection) { RestartKind::Drain } else { RestartKind::Fault };
        let Some((peer, was_healthy)) = self.membership.remove_worker(connection, now) else { return };
        let error = error!(ConnectionFailure, "worker {} was lost: {reason}", peer.exchange_address);
        tracing::info!("{error}");
        self.effects.push(Effect::Close(connection));
        self.failure_streak = None;
        if was_healthy {
            self.charge_crash(connection, peer.worker_id, &error, now);
        }
        self.restart_queries(&[connection], kind, &error, now);
        self.revisit_waiting(now);
    }

    pub fn handle_message(&mut self, connection: ConnectionId, message: WorkerMessage, now: Duration) {
        if !self.membership.has_member(connection) {
            return;
        }
        match message {
            WorkerMessage::Heartbeat { tick, cluster_time, status } => {
                self.clock.observe_time(cluster_time, now);
                self.handle_status(connection, Some(tick), status, now);
            }
            WorkerMessage::Receiving => {
                if self.membership.record_progress(connection) {
                    self.revisit_waiting(now);
                }
            }
            WorkerMessage::Status(status) => self.handle_status(connection, None, status, now),
            WorkerMessage::Speeds(speeds) => {
                if let Some(resource) = self.membership.record_speeds(connection, speeds, now) {
                    tracing::warn!(address = %self.membership.get_peer(connection).exchange_address, resource, "leaving out a slow worker");
                    self.avoid_worker(
                        connection,
                        RestartKind::Slowness,
                        &format!("has a slow {resource}"),
                        now,
                    );
                    self.revisit_waiting(now);
                }
            }
            WorkerMessage::Granted(id) => self.set_granted(id, connection, true, now),
            WorkerMessage::Recalled(id) => self.set_granted(id, connection, false, now),
            WorkerMessage::Preempted(id) => self.handle_preemption(id, now),
            WorkerMessage::IsolationBroken { suspect_id, other_id, suspicion } => {
                self.record_broken_isolation(suspect_id, other_id, suspicion, now)
            }
            WorkerMessage::SuspectResumed(id) => {
                if let Some((_, Query { phase: Phase::Running(execution), .. })) = self.find_live_query(id) {
                    execution.last_active_time = now;
                }
            }
            WorkerMessage::Event(id, event) => self.handle_event(id, connection, event, now),
            WorkerMessage::Metrics(id, metrics) => self.handle_metrics(id, connection, metrics, now),
        }
    }

    pub fn handle_tick(&mut self, now: Duration) {
        let (expired, unresponsive) = self.membership.advance_tick(now, self.find_fault_retention_time(now));
        for connection in expired {
            self.remove_worker(connection, "its lease expired", now);
        }
        if !unresponsive.is_empty() && !self.membership.is_coordinator_suspected() {
            self.failure_streak = None;
            for connection in unresponsive {
                self.membership.record_fault(connection, connection, now);
                self.avoid_worker(connection, RestartKind::Fault, "does not respond", now);
            }
        }
        for connection in self.membership.detect_slow_links(now) {
            self.avoid_worker(connection, RestartKind::Slowness, "has a slow control link", now);
        }
        for (workers, error) in std::mem::take(&mut self.new_link_failures) {
            self.restart_queries(&workers, RestartKind::Fault, &error, now);
        }
        if let Some(tick) = self.membership.begin_heartbeat(!self.queries.is_empty()) {
            let heartbeat =
                CoordinatorMessage::Heartbeat { tick, cluster_time: self.clock.convert_time(now) };
            self.effects.push(Effect::Send(self.membership.list_connections(), heartbeat));
        }
        self.client_activity.advance_tick(self.queries.values().flat_map(Query::list_busy_clients).collect());
        self.burst_limit.expire_exemptions(now);
        for duplicate in
            self.buckets.advance_tick(self.membership.list_processes(&self.membership.list_connections()))
        {
            let message = CoordinatorMessage::RenewNodeId(duplicate.claim.node_id);
            self.effects.push(Effect::Send(vec![duplicate.connection], message));
        }
        self.tick_executions(now);
        self.detect_stragglers();
        self.expire_unplaceable(now);
        self.refund_outlived_crashes(now);
        self.reuse_previous_plans(now);
        self.expire_restarts(now);
        self.expire_merges(now);
        self.refresh_queued_phases();
        self.revisit_waiting(now);
    }

    fn handle_status(
        &mut self,
        connection: ConnectionId,
        tick: Option<u64>,
        status: WorkerStatus,
        now: Duration,
    ) {
        if self.membership.record_status(connection, tick, status) {
            self.revisit_waiting(now);
        }
    }

    /// Moves queries away from a worker for which a fault has just been recorded. The caller then calls
    /// [`Self::revisit_waiting`].
    fn avoid_worker(&mut self, connection: ConnectionId, kind: RestartKind, symptom: &str, now: Duration) {
        let error = error!(
            ConnectionFailure,
            "worker {} {symptom}",
            self.membership.get_peer(connection).exchange_address
        );
        self.restart_queries(&[connection], kind, &error, now);
    }

    /// Returns the query of an execution that is requesting or running.
    fn find_live_query(&mut self, execution_id: ExecutionId) -> Option<(QueryId, &mut Query)> {
        let query_id = *self.query_ids.get(&execution_id)?;
        let query = self.queries.get_mut(&query_id).expect("a query releases its execution when it ends");
        query.get_live_placement().is_some().then_some((query_id, query))
    }

    /// Like [`Self::find_live_query`], and also returns the partition that `connection` has.
    fn find_partition(
        &mut self,
        execution_id: ExecutionId,
        connection: ConnectionId,
    ) -> Option<(QueryId, &mut Query, u32)> {
        let (query_id, query) = self.find_live_query(execution_id)?;
        let partition = *query.placement.as_ref()?.partitions.get(&connection)?;
        Some((query_id, query, partition))
    }

    /// Returns the matching queries, most urgent first.
    fn find_queries(&self, predicate: impl Fn(&Query) -> bool) -> Vec<QueryId> {
        let mut matches: Vec<_> = self.queries.iter().filter(|(_, query)| predicate(query)).collect();
        matches.sort_by_key(|(_, query)| {
            (query.get_priority().is_none(), query.get_priority(), query.submitted_at)
        });
        matches.into_iter().map(|(query_id, _)| *query_id).collect()
    }

    /// The members of a group go on alone. The caller then calls [`Self::dispatch_queued`].
    fn end_query(&mut self, query_id: QueryId, outcome: Result<Completion>, now: Duration) {
        let Some(query) = self.queries.get(&query_id) else { return };
        if query.is_group() {
            return self.separate_members(self.list_members(query_id), now);
        }
        self.withdraw_storage_faults(query_id, outcome.as_ref().err());
        self.report_attempt_end(query_id);
        self.leave_group(query_id);
        let mut statistics = self.queries[&query_id].build_statistics(now);
        if outcome.is_ok() {
            statistics.progress = 1.0;
            self.burst_limit.record_completion(&self.queries[&query_id], now);
        }
        self.remove_query(query_id, outcome, statistics);
    }

    fn remove_query(&mut self, query_id: QueryId, outcome: Result<Completion>, statistics: QueryStatistics) {
        let mut query = self.queries.remove(&query_id).expect("an ending query exists");
        self.release_slots(query.placement.take());
        if query.priority_state.is_some() && !query.is_group() {
            self.queue.remove(&query.submission.user_name, query_id);
        }
        self.effects.push(Effect::Direct(query_id, Directive::End(outcome, statistics)));
    }
}
