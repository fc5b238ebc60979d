//! The coordinator's decisions: membership, admission, stage driving and retry. It does no I/O.
//!
//! The caller passes in messages and the time, calls [`Scheduler::handle_tick`] once a tick, and carries out
//! the [`Effect`]s in order. Times are durations since the Unix epoch, and never decrease.
//!
//! ```text
//! AwaitingWorkers ─▶ Planning ─▶ Queued ─▶ Requesting ─▶ Running ─▶ end
//!        ▲                                     │            │
//!        └──────── a worker is lost or fails ──┴────────────┘
//! ```
//!
//! A query that goes back keeps its ticket and priority, skips the queue, and is planned again only if it no
//! longer fits on the usable workers. Invariants:
//!
//! - Only the latest attempt's messages count, and only from the connections on which it was requested.
//! - Every request is followed by a release, or by the loss of its connection.
//! - Each query gets exactly one [`Directive::End`].

mod admission;
mod affinity;
mod attempt;
mod disk_speed;
mod membership;
mod priority;
mod query;
mod queue;
mod splits;
mod stages;

use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) use admission::{WORKER_WAIT_TIMEOUT, build_no_worker_error};
use membership::Membership;
pub use membership::{WorkerInfo, WorkerState};
use plimsoll_protocol::control::{
    ClusterShape, ConnectionId, CoordinatorMessage, Registration, WorkerMessage,
};
use plimsoll_protocol::execution::{AttemptId, QueryId};
use plimsoll_protocol::plan::ScanId;
use plimsoll_protocol::result::ResultSpec;
use plimsoll_protocol::{Result, error};
use query::Query;
pub use query::{Completion, QueryStatistics};
use queue::FairQueue;
pub use queue::QueueLimits;
pub use splits::{SPLIT_BATCH_LENGTH, SPREAD_DURATION};

#[derive(Debug)]
pub enum Effect {
    Send(Vec<ConnectionId>, CoordinatorMessage),
    Close(ConnectionId),
    Direct(QueryId, Directive),
}

/// Work that the scheduler needs done for one query.
#[derive(Debug)]
pub enum Directive {
    /// Plan the query, and call [`Scheduler::submit_plan`].
    Plan(ClusterShape),
    /// List the scan's next splits, and call [`Scheduler::add_splits`]. Each attempt lists from the start.
    ListSplits(AttemptId, ScanId),
    /// Call [`Scheduler::end_spreading`] after [`SPREAD_DURATION`].
    StartSpreadTimer(AttemptId, ScanId),
    /// The scheduler has released and forgotten the query.
    End(Result<Completion>, QueryStatistics),
}

pub struct Scheduler {
    membership: Membership,
    queue: FairQueue,
    queries: BTreeMap<QueryId, Query>,
    /// How long no worker has been usable, counted in ticks.
    workerless_duration: Duration,
    /// The error of each pair of workers that has failed to talk since the last tick. By the tick, a crash has
    /// also closed the worker's connection, and so counts as a failure of all its queries.
    new_cuts: BTreeMap<[ConnectionId; 2], String>,
    thieves: affinity::Thieves,
    effects: Vec<Effect>,
}

impl Scheduler {
    pub fn new(limits: QueueLimits) -> Self {
        let (membership, queue) = (Membership::default(), FairQueue::new(limits));
        Self {
            membership,
            queue,
            queries: BTreeMap::new(),
            workerless_duration: Duration::ZERO,
            new_cuts: BTreeMap::new(),
            thieves: Default::default(),
            effects: Vec::new(),
        }
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }

    pub fn list_workers(&self) -> Vec<WorkerInfo> {
        self.membership.list_workers()
    }

    /// Returns the shape that a new query would be planned for, or `None` if no worker is usable.
    pub fn get_shape(&self) -> Option<ClusterShape> {
        self.membership.get_shape(&self.membership.list_usable())
    }

    pub fn get_statistics(&self, query_id: QueryId, now: Duration) -> Option<QueryStatistics> {
        let query = self.queries.get(&query_id)?;
        Some(QueryStatistics { wait_reason: self.describe_wait(query), ..query.build_statistics(now) })
    }

    pub fn submit_query(&mut self, query_id: QueryId, user_name: String, result: ResultSpec, now: Duration) {
        self.queries.insert(query_id, Query::new(user_name, result, now));
        self.place_query(query_id, now);
    }

    /// Ends a query with `error`, unless it has already ended.
    pub fn abort_query(&mut self, query_id: QueryId, error: plimsoll_protocol::Error, now: Duration) {
        self.end_query(query_id, Err(error), now);
        self.dispatch_queued(now);
    }

    pub fn add_worker(&mut self, connection: ConnectionId, registration: Registration, now: Duration) {
        if let Some(previous) = self.membership.find_connection(registration.peer.worker_id) {
            self.remove_worker(previous, "it reconnected", now);
        }
        tracing::info!(address = %registration.peer.exchange_address, registration.pid, "worker registered");
        self.membership.add_worker(connection, registration);
        self.revisit_waiting(now);
    }

    /// Closes the connection, and retries the attempts that used it.
    pub fn remove_worker(&mut self, connection: ConnectionId, reason: &str, now: Duration) {
        let Some(peer) = self.membership.remove_worker(connection, now) else { return };
        let error = error!(ConnectionFailure, "worker {} was lost: {reason}", peer.exchange_address);
        tracing::info!("{error}");
        self.effects.push(Effect::Close(connection));
        for query_id in self.find_queries(|query| query.is_running() && query.uses_worker(connection)) {
            self.fail_attempt(query_id, error.clone(), now);
        }
        self.revisit_waiting(now);
    }

    pub fn handle_message(&mut self, connection: ConnectionId, message: WorkerMessage, now: Duration) {
        if !self.membership.renew_lease(connection) {
            return;
        }
        match message {
            WorkerMessage::Heartbeat(status) => {
                if self.membership.record_heartbeat(connection, status, now) {
                    let address = self.membership.get_peer(connection).exchange_address;
                    self.move_queries(
                        [connection; 2],
                        &format!("the spill disk of worker {address} is slow"),
                        now,
                    );
                }
                if !self.membership.is_healthy(connection) {
                    self.revisit_waiting(now);
                }
            }
            WorkerMessage::Granted(attempt_id) => self.set_granted(attempt_id, connection, true, now),
            WorkerMessage::Recalled(attempt_id) => self.set_granted(attempt_id, connection, false, now),
            WorkerMessage::Event(attempt_id, event) => self.handle_event(attempt_id, connection, event, now),
            WorkerMessage::Metrics(attempt_id, metrics) => {
                self.handle_metrics(attempt_id, connection, metrics, now);
            }
        }
    }

    pub fn handle_tick(&mut self, now: Duration) {
        for connection in self.membership.advance_tick(now) {
            self.remove_worker(connection, "its lease expired", now);
        }
        for (workers, reason) in std::mem::take(&mut self.new_cuts) {
            self.move_queries(workers, &reason, now);
        }
        self.effects.push(Effect::Send(self.membership.list_connections(), CoordinatorMessage::Heartbeat));
        self.tick_attempts(now);
        self.expire_unplaceable(now);
        self.revisit_waiting(now);
    }

    /// Returns the query of `attempt_id` and the partition that `connection` has, unless that attempt is over.
    fn find_partition(
        &mut self,
        attempt_id: AttemptId,
        connection: ConnectionId,
    ) -> Option<(&mut Query, u32)> {
        let query = self.queries.get_mut(&attempt_id.query_id)?;
        let placement = query.get_live_placement().filter(|placement| placement.attempt_id == attempt_id)?;
        let partition = *placement.partitions.get(&connection)?;
        Some((query, partition))
    }

    /// Returns the matching queries, oldest ticket first.
    fn find_queries(&self, predicate: impl Fn(&Query) -> bool) -> Vec<QueryId> {
        let mut matches: Vec<_> = self.queries.iter().filter(|(_, query)| predicate(query)).collect();
        matches.sort_by_key(|(_, query)| (query.ticket.is_none(), query.ticket, query.submitted_at));
        matches.into_iter().map(|(query_id, _)| *query_id).collect()
    }

    /// The caller then calls [`Self::dispatch_queued`].
    fn end_query(&mut self, query_id: QueryId, outcome: Result<Completion>, now: Duration) {
        let Some(mut query) = self.queries.remove(&query_id) else { return };
        self.effects.extend(query.placement.take().map(attempt::build_release));
        if query.urgency.is_some() {
            self.queue.remove(&query.user_name, query_id);
        }
        self.effects.push(Effect::Direct(query_id, Directive::End(outcome, query.build_statistics(now))));
    }
}
