//! A query's way from submission to the start of an attempt.

use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::control::{AdmissionRequest, ConnectionId, CoordinatorMessage, TICK_INTERVAL, Ticket};
use plimsoll_protocol::execution::{AttemptId, Peer, QueryClass, QueryId};
use plimsoll_protocol::plan::QueryPlan;
use plimsoll_protocol::{Result, bail, error};

use super::attempt::build_release;
use super::priority::Urgency;
use super::query::{Phase, Placement, Plan, Query};
use super::{Directive, Effect, Scheduler};

/// The most queries of one class that have a ticket and have not started. Those beyond it stay in the fair
/// queue, so this is also the most that a new user's query waits behind.
const MAX_TICKETED_WAITER_COUNT: usize = 4;
/// How long a query waits for the cluster to have a usable worker.
pub(crate) const WORKER_WAIT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a retry waits for more workers if over half are gone, as they are briefly after a reconnection.
const REJOIN_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long after a failure the next attempt must have started.
const RETRY_TIMEOUT: Duration = Duration::from_secs(40);
const MAX_PLAN_BYTES: usize = 1 << 20;
/// The memory reserved on a worker for each byte of an encoded plan.
const PLAN_EXPANSION_FACTOR: usize = 32;

pub(crate) fn build_no_worker_error() -> plimsoll_protocol::Error {
    error!(
        InsufficientResources,
        "no worker has been available for {WORKER_WAIT_TIMEOUT:?}; see system.workers"
    )
}

impl Scheduler {
    /// Answers [`Directive::Plan`].
    pub fn submit_plan(&mut self, query_id: QueryId, plan: Arc<QueryPlan>, now: Duration) {
        if let Err(error) = self.accept_plan(query_id, plan, now) {
            self.end_query(query_id, Err(error), now);
        }
        self.dispatch_queued(now);
    }

    fn accept_plan(&mut self, query_id: QueryId, plan: Arc<QueryPlan>, now: Duration) -> Result<()> {
        let shape = self.get_shape();
        let Some(query) = self.queries.get_mut(&query_id) else { return Ok(()) };
        let encoded = plimsoll_link::encode_message(&*plan);
        if encoded.len() > MAX_PLAN_BYTES {
            bail!(
                StatementTooComplex,
                "the query's plan takes {} bytes, over the limit of {MAX_PLAN_BYTES}",
                encoded.len()
            );
        }
        let estimated_cpu_ms = plan.estimated_cpu_ms;
        let width = plan.stages.iter().map(|stage| stage.width as usize).max().unwrap_or(1);
        query.plan = Some(Plan { decoded: plan, encoded, width });
        if query.ticket.is_some() {
            self.place_query(query_id, now);
            return Ok(());
        }
        let thread_count = shape.map_or(1, |shape| shape.worker_count * shape.thread_count);
        let urgency = Urgency::new(estimated_cpu_ms, thread_count, width as u32);
        self.queue.push(&query.user_name, urgency.priority.class, query.submitted_at, query_id)?;
        query.urgency = Some(urgency);
        query.phase = Phase::Queued;
        Ok(())
    }

    /// Starts the next suspect if none is running, and issues tickets while few enough queries wait at the workers.
    pub(super) fn dispatch_queued(&mut self, now: Duration) {
        for query_id in self.find_queries(|query| query.is_suspect() && !query.is_running()) {
            self.start_if_granted(query_id, now);
        }
        for class in [QueryClass::Short, QueryClass::Long] {
            while self.queue.get_length() > 0
                && self.count_ticketed_waiters(class) < MAX_TICKETED_WAITER_COUNT
                && let Some(query_id) = self.queue.pop(class)
            {
                let query = self.queries.get_mut(&query_id).expect("a queued query exists");
                query.ticket = Some(Ticket { issued_at: now, query_id });
                // Counted from submission, the deadlines of one user's burst would precede all other users'.
                query.urgency.as_mut().expect("a queued query has an urgency").set_deadline(now);
                self.place_query(query_id, now);
            }
        }
    }

    fn count_ticketed_waiters(&self, class: QueryClass) -> usize {
        let waiters = self.queries.values().filter(|query| {
            matches!(query.phase, Phase::Planning | Phase::Requesting { .. }) && query.ticket.is_some()
        });
        waiters.filter(|query| query.get_class() == Some(class)).count()
    }

    /// Moves on each query that waits for workers, for a worker that is no longer healthy, or for a time.
    pub(super) fn revisit_waiting(&mut self, now: Duration) {
        for query_id in
            self.find_queries(|query| !matches!(query.phase, Phase::Queued | Phase::Running { .. }))
        {
            let query = &self.queries[&query_id];
            if let Some(retry) = query.retry.as_ref().filter(|retry| now >= retry.failed_at + RETRY_TIMEOUT) {
                let mut error = retry.cause.clone();
                error.message += &format!("; no retry could start within {RETRY_TIMEOUT:?}");
                self.end_query(query_id, Err(error), now);
            } else if let Some(placement) = query.get_live_placement() {
                match placement.connections.iter().all(|connection| self.membership.is_healthy(*connection)) {
                    true => self.start_if_granted(query_id, now),
                    false => self.place_query(query_id, now),
                }
            } else if matches!(query.phase, Phase::AwaitingWorkers) {
                self.place_query(query_id, now);
            }
        }
        self.dispatch_queued(now);
    }

    /// Fails the queries that have waited long enough for the cluster to have a usable worker.
    pub(super) fn expire_unplaceable(&mut self, now: Duration) {
        self.workerless_duration = match self.get_shape() {
            Some(_) => Duration::ZERO,
            None => self.workerless_duration + TICK_INTERVAL,
        };
        if self.workerless_duration < WORKER_WAIT_TIMEOUT {
            return;
        }
        for query_id in
            self.find_queries(|query| !query.is_running() && now >= query.submitted_at + WORKER_WAIT_TIMEOUT)
        {
            let mut error = build_no_worker_error();
            if let Some(retry) = &self.queries[&query_id].retry {
                error.message = format!("{}, and {error}", retry.cause);
            }
            self.end_query(query_id, Err(error), now);
        }
    }

    /// Requests a new attempt, or first waits for workers or for a plan that fits on them.
    pub(super) fn place_query(&mut self, query_id: QueryId, now: Duration) {
        let usable = self.membership.list_usable();
        let query = self.queries.get_mut(&query_id).expect("a placed query exists");
        let is_rejoin_expected = query.retry.as_ref().is_some_and(|retry| {
            now < retry.failed_at + REJOIN_WAIT_TIMEOUT && usable.len() * 2 < retry.failed_width
        });
        let Some(shape) = self.membership.get_shape(&usable).filter(|_| !is_rejoin_expected) else {
            query.phase = Phase::AwaitingWorkers;
            self.effects.extend(query.placement.take().map(build_release));
            return;
        };
        match query.plan.as_ref().map(|plan| plan.width).filter(|width| *width <= usable.len()) {
            Some(width) => {
                let connections = self.membership.choose_workers(&usable, width);
                if let Err(error) = self.request_attempt(query_id, connections) {
                    self.end_query(query_id, Err(error), now);
                }
            }
            None => {
                query.phase = Phase::Planning;
                self.effects.push(Effect::Direct(query_id, Directive::Plan(shape)));
            }
        }
    }

    fn request_attempt(&mut self, query_id: QueryId, connections: Vec<ConnectionId>) -> Result<()> {
        let query = self.queries.get_mut(&query_id).expect("a placed query exists");
        let (Some(plan), Some(ticket), Some(class)) = (&query.plan, query.ticket, query.get_class()) else {
            unreachable!("a planned query is placed only after it has left the queue");
        };
        let plan_bytes = plan.encoded.len() * PLAN_EXPANSION_FACTOR + connections.len() * size_of::<Peer>();
        let minimum_bytes = plan.decoded.minimum_reservation_bytes + plan_bytes as u64;
        let limit_bytes = self.membership.find_minimum(&connections, |worker| worker.admission_bytes);
        if let Some(limit_bytes) = limit_bytes.filter(|limit_bytes| minimum_bytes > *limit_bytes) {
            bail!(
                InsufficientResources,
                "the query needs {minimum_bytes} bytes on each worker, but a worker admits at most \
                 {limit_bytes}; simplify the query or raise --memory-cap"
            );
        }
        query.placement_count += 1;
        let attempt_id = AttemptId { query_id, attempt: query.placement_count };
        let request = AdmissionRequest { attempt_id, ticket, class, minimum_bytes };
        self.effects.push(Effect::Send(connections.clone(), CoordinatorMessage::Request(request)));
        query.phase = Phase::Requesting { is_granted: vec![false; connections.len()], granted_count: 0 };
        let partitions = connections.iter().copied().zip(0..).collect();
        let previous = query.placement.replace(Placement { attempt_id, connections, partitions });
        self.effects.extend(previous.map(build_release));
        Ok(())
    }

    /// Handles a grant, or a recall. A recall that crosses the attempt's start is ignored.
    pub(super) fn set_granted(
        &mut self,
        attempt_id: AttemptId,
        from: ConnectionId,
        value: bool,
        now: Duration,
    ) {
        let Some((query, partition)) = self.find_partition(attempt_id, from) else { return };
        let Phase::Requesting { is_granted, granted_count } = &mut query.phase else { return };
        *granted_count -= usize::from(std::mem::replace(&mut is_granted[partition as usize], value));
        *granted_count += usize::from(value);
        if !value {
            self.effects.push(Effect::Send(vec![from], CoordinatorMessage::Yield(attempt_id)));
        } else if *granted_count == is_granted.len() {
            self.start_if_granted(attempt_id.query_id, now);
            self.dispatch_queued(now);
        }
    }

    pub(super) fn describe_wait(&self, query: &Query) -> Option<String> {
        Some(match &query.phase {
            Phase::AwaitingWorkers => "waiting for a usable worker".into(),
            Phase::Planning => "planning".into(),
            Phase::Queued => match self.queue.find_reached_limit(&query.user_name) {
                Some(limit) => format!("the user has reached max-running-queries-per-user = {limit}"),
                None => format!("waiting for worker memory, in a queue of {}", self.queue.get_length()),
            },
            Phase::Requesting { is_granted, granted_count } => match is_granted.len() - granted_count {
                0 if query.is_suspect() => "waiting to retry alone, after three lost workers".into(),
                0 => "waiting to retry".into(),
                count => format!("waiting for worker memory on {count} of {} workers", is_granted.len()),
            },
            Phase::Running { .. } => return None,
        })
    }
}
