//! A query's way from submission to the start of an execution.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::control::{
    ClusterShape, ConnectionId, CoordinatorMessage, SlotRequest, TICK_INTERVAL,
};
use plimsoll_protocol::execution::{ExecutionId, Peer, Priority, QueryClass, QueryId, UserId};
use plimsoll_protocol::partition_map::RoutingTable;
use plimsoll_protocol::plan::QueryPlan;
use plimsoll_protocol::{Result, bail, error};

use super::membership::{Capacity, Membership};
use super::merging::SharingMode;
use super::priority::{PriorityState, identify_clients};
use super::query::{Phase, Placement, Plan, Query, Submission};
use super::{Directive, Effect, Scheduler};

/// A query asks for its slots once fewer than this many of its class are asking ahead of it. Until then it stays
/// in the fair queue.
const MAX_REQUESTING_COUNT: usize = 4;
/// How long a short query's request keeps later ones in the fair queue. Those may fit in the reserve for small queries.
const MAX_SHORT_BLOCKING_DURATION: Duration = Duration::from_millis(500);
/// How long a query waits for the cluster to have a usable worker.
pub(crate) const WORKER_WAIT_TIMEOUT: Duration = Duration::from_secs(10);
/// The same, while a worker only waits for its storage. A stall is reported after at most 15 s.
const STALLED_WORKER_WAIT_TIMEOUT: Duration = Duration::from_secs(40);
/// How long a query that fits on no healthy worker waits for a larger one. It is then placed on the others, and fails
/// with their error. This leaves a restart the time for that.
const LARGER_WORKER_WAIT_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a retry waits for more workers if over half are gone, as they are briefly after a reconnection.
const REJOIN_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than the interval between two metrics of an execution.
const MIN_REPORTED_WAIT: Duration = Duration::from_secs(1);

pub(crate) fn build_no_worker_error() -> plimsoll_protocol::Error {
    error!(
        InsufficientResources,
        "no worker has been available for {WORKER_WAIT_TIMEOUT:?}; see system.workers"
    )
}

impl Query {
    /// A query that waits for room for its scratch or in the spill index does not count, since that can take as long as
    /// another query. Nor does a short query after [`MAX_SHORT_BLOCKING_DURATION`].
    fn is_requesting_before(&self, priority: Priority, now: Duration) -> bool {
        matches!(self.phase, Phase::AwaitingWorkers | Phase::Planning { .. } | Phase::Requesting { .. })
            && self.restart.scratch.task_bytes == 0
            && self.restart.scratch.spill_index_share == 0
            && !(priority.class == QueryClass::Short && self.is_request_stalled(now))
            && self.get_priority().is_some_and(|own| own.class == priority.class && own <= priority)
    }

    pub(super) fn is_request_stalled(&self, now: Duration) -> bool {
        self.placement
            .as_ref()
            .is_some_and(|placement| now >= placement.requested_at + MAX_SHORT_BLOCKING_DURATION)
    }

    fn may_wait_for(&self, insufficient: &[Capacity], membership: &Membership) -> bool {
        self.restart.capacity_wait_duration < LARGER_WORKER_WAIT_TIMEOUT
            && membership.has_listed_worker(insufficient)
    }
}

impl Scheduler {
    /// Answers [`Directive::Plan`] for `shape`. Queries are merged only if they have one of their `sharing_keys` in common.
    ///
    /// Returns false if the plan is no longer awaited. The query then keeps its previous one.
    pub fn submit_plan(
        &mut self,
        query_id: QueryId,
        shape: ClusterShape,
        plan: Arc<QueryPlan>,
        sharing_keys: BTreeSet<u64>,
        now: Duration,
    ) -> bool {
        let phase = self.queries.get(&query_id).map(|query| &query.phase);
        if !matches!(phase, Some(Phase::Planning { shape: awaited_shape }) if *awaited_shape == shape) {
            return false;
        }
        if let Err(error) = self.accept_plan(query_id, Plan::new(plan, shape, sharing_keys), now) {
            self.end_query(query_id, Err(error), now);
        }
        self.dispatch_queued(now);
        true
    }

    fn accept_plan(&mut self, query_id: QueryId, plan: Plan, now: Duration) -> Result<()> {
        let shape = self.get_shape();
        let query = self.queries.get_mut(&query_id).expect("a planned query exists");
        let client_ids = identify_clients(&query.submission, &plan.decoded);
        let estimated_cpu_time = query.plan.insert(plan).get_estimated_cpu_time();
        self.arrival_count += 1;
        if query.priority_state.is_some() {
            self.place_query(query_id, now);
            return Ok(());
        }
        let Submission { ref user_name, user_priority, sharing, .. } = query.submission;
        let thread_count = shape.map_or(1, |shape| shape.worker_count * shape.thread_count);
        let is_interactive = client_ids.iter().all(|id| self.client_activity.is_interactive(*id));
        let state = match sharing {
            SharingMode::Forced(_) => {
                PriorityState::new_long(estimated_cpu_time, thread_count, user_priority)
            }
            _ => PriorityState::new(estimated_cpu_time, thread_count, user_priority, is_interactive),
        };
        self.queue.push(user_name, state.class, query.submitted_at, state.get_delay(), query_id)?;
        if state.class == QueryClass::Medium {
            client_ids.iter().for_each(|id| self.client_activity.charge_medium_query(*id, state.duration));
        }
        (query.priority_state, query.client_ids) = (Some(state), Some(client_ids));
        self.set_queued_phase(query_id);
        Ok(())
    }

    /// Starts the queries that have their slots, and lets the next of each class ask for theirs.
    pub(super) fn dispatch_queued(&mut self, now: Duration) {
        while self.start_next_granted(now) {}
        for class in QueryClass::ALL {
            while let Some((query_id, origin)) = self.pop_queued(class, now) {
                let state = self.queries.get_mut(&query_id).and_then(|query| query.priority_state.as_mut());
                state.expect("a queued query has a priority").origin = Some(self.clock.convert_time(origin));
                self.place_query(query_id, now);
            }
        }
    }

    /// Takes the next query of `class` from the fair queue, if it may ask for its slots.
    fn pop_queued(&mut self, class: QueryClass, now: Duration) -> Option<(QueryId, Duration)> {
        let burst_client_ids = LazyCell::new(|| {
            self.burst_limit.list_held_clients(self.queries.values(), self.membership.count_threads(), now)
        });
        let is_eligible = |query_id| {
            class != QueryClass::Short
                || self.queries[&query_id]
                    .client_ids
                    .is_none_or(|[_, client_id]| !burst_client_ids.contains(&client_id))
        };
        self.queue.pop(class, now, is_eligible, |deadline| {
            let priority = Priority { class, deadline: self.clock.convert_time(deadline).as_micros() as u64 };
            self.queries.values().filter(|query| query.is_requesting_before(priority, now)).count()
                < MAX_REQUESTING_COUNT
        })
    }

    /// Moves on each query that waits for workers or for a time, or that has asked other workers than it would now.
    pub(super) fn revisit_waiting(&mut self, now: Duration) {
        if self.queries.is_empty() {
            return;
        }
        let usable = self.membership.list_usable();
        let shape = self.membership.get_shape(&usable);
        for query_id in self.find_queries(|query| match (&query.phase, &query.plan, &query.placement) {
            (Phase::Requesting { .. }, Some(plan), Some(placement)) => {
                let larger;
                let (usable, shape) = if query.restart.insufficient_capacities.is_empty() {
                    (&usable, shape)
                } else {
                    larger = self.membership.list_usable_with(&query.restart.insufficient_capacities);
                    (&larger, self.membership.get_shape(&larger))
                };
                !plan.suits_workers(shape)
                    || placement.precedence != self.get_precedence(query)
                    || placement.is_suspect != query.is_suspect()
                    || placement.is_isolated != query.needs_isolation(now)
                    || placement
                        .connections
                        .iter()
                        .any(|connection| usable.binary_search(connection).is_err())
            }
            (phase, ..) => {
                matches!(phase, Phase::AwaitingWorkers | Phase::AwaitingLargerWorker | Phase::AwaitingRetry)
            }
        }) {
            self.place_query(query_id, now);
        }
        self.dispatch_queued(now);
    }

    pub(super) fn get_worker_wait_timeout(&self) -> Duration {
        if self.membership.has_stalled_worker() { STALLED_WORKER_WAIT_TIMEOUT } else { WORKER_WAIT_TIMEOUT }
    }

    /// Fails the queries that have waited long enough for the cluster to have a usable worker.
    pub(super) fn expire_unplaceable(&mut self, now: Duration) {
        for query in
            self.queries.values_mut().filter(|query| matches!(query.phase, Phase::AwaitingLargerWorker))
        {
            query.restart.capacity_wait_duration += TICK_INTERVAL;
        }
        self.workerless_duration = match self.get_shape() {
            Some(_) => Duration::ZERO,
            None => self.workerless_duration + TICK_INTERVAL,
        };
        if !self.has_worker_wait_expired() {
            return;
        }
        for query_id in
            self.find_queries(|query| query.is_waiting() && now >= query.submitted_at + WORKER_WAIT_TIMEOUT)
        {
            let mut error = build_no_worker_error();
            if let Some(retry) = &self.queries[&query_id].restart.pending {
                error.message = format!("{}, and {error}", retry.cause);
            }
            self.end_query(query_id, Err(error), now);
        }
    }

    /// Asks for slots, or first waits for a retry's turn, for workers, or for a plan that suits them.
    pub(super) fn place_query(&mut self, query_id: QueryId, now: Duration) {
        let query = self.queries.get_mut(&query_id).expect("a placed query exists");
        let insufficient = &query.restart.insufficient_capacities;
        if self.membership.has_healthy_worker(insufficient) {
            query.restart.capacity_wait_duration = Duration::ZERO;
        } else if !insufficient.is_empty() && query.may_wait_for(insufficient, &self.membership) {
            let placement = query.placement.take();
            self.set_phase(query_id, Phase::AwaitingLargerWorker);
            return self.release_slots(placement);
        }
        let usable = self.membership.list_usable_with(insufficient);
        let shape = self.membership.get_shape(&usable);
        let is_delayed = query.is_retry_delayed(now);
        let is_rejoin_expected = query.restart.pending.as_ref().is_some_and(|restart| {
            now < restart.failed_at + REJOIN_WAIT_TIMEOUT && usable.len() * 2 < restart.failed_width
        });
        if query.is_group() && query.plan.as_ref().is_some_and(|plan| !plan.suits_workers(shape)) {
            self.arrival_count += 1;
            return self.list_members(query_id).into_iter().for_each(|member| self.place_query(member, now));
        }
        let Some(shape) = shape.filter(|_| !is_rejoin_expected && !is_delayed) else {
            let placement = query.placement.take();
            self.set_phase(query_id, if is_delayed { Phase::AwaitingRetry } else { Phase::AwaitingWorkers });
            return self.release_slots(placement);
        };
        match query.plan.as_ref().filter(|plan| plan.suits_workers(Some(shape))) {
            Some(plan) => {
                let connections = self.membership.choose_workers(&usable, plan.width);
                if let Err(error) = self.request_slots(query_id, connections.clone(), now) {
                    match self.exclude_smallest_workers(query_id, &connections) {
                        true => self.place_query(query_id, now),
                        false => self.end_query(query_id, Err(error), now),
                    }
                }
            }
            None => {
                self.set_phase(query_id, Phase::Planning { shape });
                self.effects.push(Effect::Direct(query_id, Directive::Plan(shape)));
            }
        }
    }

    /// Keeps a query whose minimum does not fit on `workers` off all whose pool is no larger than the smallest of theirs.
    /// The result is that of [`Self::exclude_capacity`].
    fn exclude_smallest_workers(&mut self, query_id: QueryId, workers: &[ConnectionId]) -> bool {
        let pool_bytes =
            self.membership.find_minimum(workers, |worker| worker.pool_bytes).unwrap_or(u64::MAX);
        self.exclude_capacity(query_id, Capacity { pool_bytes, ..Capacity::MAX })
    }

    /// Keeps a query off the workers that have no more than `capacity`. Returns false, and does nothing, if it is a group
    /// or has no other worker to use or wait for. So after `true` it is placed only on larger workers, unless its wait for
    /// them expires, which bounds a query's placements and retries.
    pub(super) fn exclude_capacity(&mut self, query_id: QueryId, capacity: Capacity) -> bool {
        let query = self.queries.get_mut(&query_id).expect("a placed query exists");
        let insufficient = [&query.restart.insufficient_capacities[..], &[capacity]].concat();
        if query.is_group()
            || !(self.membership.has_healthy_worker(&insufficient)
                || query.may_wait_for(&insufficient, &self.membership))
        {
            return false;
        }
        query.restart.insufficient_capacities = insufficient;
        query.merging.max_member_count = 1;
        true
    }

    fn request_slots(
        &mut self,
        query_id: QueryId,
        connections: Vec<ConnectionId>,
        now: Duration,
    ) -> Result<()> {
        let precedence = self.get_precedence(&self.queries[&query_id]);
        let query = self.queries.get_mut(&query_id).expect("a placed query exists");
        let (Some(plan), Some(priority)) = (&query.plan, query.get_priority()) else {
            unreachable!("a planned query is placed only after it has left the queue");
        };
        let plan_bytes = plan.encoded.len()
            + plan.decoded.fixed_memory_bytes as usize
            + connections.len() * size_of::<Peer>()
            + RoutingTable::bound_bytes(connections.len());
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
        // Query ids are random.
        let execution_id = ExecutionId((query_id.0 as u64).wrapping_add(query.placement_count.into()));
        let estimated_memory_bytes = plan.decoded.estimated_memory_bytes;
        let (is_suspect, is_isolated) = (query.is_suspect(), query.needs_isolation(now));
        let request = SlotRequest {
            execution_id,
            priority,
            user_id: UserId::from_name(&query.submission.user_name),
            minimum_bytes,
            scratch_bytes: query.restart.scratch.task_bytes,
            spill_index_share: query.restart.scratch.spill_index_share,
            estimated_memory_bytes,
            suspicion: query.get_suspicion(),
            is_isolated,
            precedence,
        };
        self.effects.push(Effect::Send(connections.clone(), CoordinatorMessage::Request(request)));
        self.query_ids.insert(execution_id, query_id);
        let phase = Phase::Requesting { is_granted: vec![false; connections.len()], granted_count: 0 };
        let partitions = connections.iter().copied().zip(0..).collect();
        let previous = query.placement.replace(Placement {
            execution_id,
            connections,
            partitions,
            requested_at: now,
            is_suspect,
            is_isolated,
            precedence,
        });
        self.set_phase(query_id, phase);
        self.release_slots(previous);
        Ok(())
    }

    pub(super) fn release_slots(&mut self, placement: Option<Placement>) {
        if let Some(Placement { execution_id, connections, .. }) = placement {
            self.query_ids.remove(&execution_id);
            self.effects.push(Effect::Send(connections, CoordinatorMessage::Release(execution_id)));
        }
    }

    /// Handles a grant, or a recall. A recall that crosses the execution's start is ignored.
    pub(super) fn set_granted(
        &mut self,
        execution_id: ExecutionId,
        from: ConnectionId,
        value: bool,
        now: Duration,
    ) {
        let Some((_, query, partition)) = self.find_partition(execution_id, from) else { return };
        let Phase::Requesting { is_granted, granted_count } = &mut query.phase else { return };
        *granted_count -= usize::from(std::mem::replace(&mut is_granted[partition as usize], value));
        *granted_count += usize::from(value);
        if !value {
            self.effects.push(Effect::Send(vec![from], CoordinatorMessage::Yield(execution_id)));
        } else if *granted_count == is_granted.len() {
            self.dispatch_queued(now);
        }
    }

    /// Returns why a running query has used no CPU for [`MIN_REPORTED_WAIT`], if other queries are the cause.
    pub fn describe_execution_wait(&self, query_id: QueryId, now: Duration) -> Option<String> {
        let (unit, _) = self.find_unit(self.queries.get(&query_id)?);
        let Phase::Running(execution) = &unit.phase else { return None };
        let reason = if now < execution.last_active_time + MIN_REPORTED_WAIT {
            return None;
        } else if execution.metrics.iter().any(|metrics| metrics.tasks.has_queued) {
            "waiting for threads that other queries use"
        } else if !execution.metrics.iter().any(|metrics| metrics.is_suspended) {
            return None;
        } else if unit.is_suspect() {
            "waiting to compute alone, after three crashed workers"
        } else {
            "waiting for worker memory that other queries use"
        };
        Some(reason.into())
    }

    pub(super) fn describe_wait(&self, query: &Query) -> Option<String> {
        Some(match &query.phase {
            Phase::AwaitingWorkers => "waiting for a usable worker".into(),
            Phase::AwaitingLargerWorker => "waiting for a worker with enough memory and spill space".into(),
            Phase::Planning { .. } => "planning".into(),
            Phase::Queued { .. } => match self.queue.find_reached_limit(&query.submission.user_name) {
                Some(limit) => format!("the user has reached max-running-queries-per-user = {limit}"),
                None => format!("waiting for worker memory, in a queue of {}", self.queue.get_length()),
            },
            Phase::Requesting { .. }
                if query.placement.as_ref().is_some_and(|placement| placement.is_isolated) =>
            {
                "waiting to retry alone, after three crashed workers".into()
            }
            Phase::AwaitingRetry => "waiting to retry".into(),
            Phase::Requesting { .. } if query.has_all_grants() => {
                "waiting to share a pass with other queries".into()
            }
            Phase::Grouped { is_running: false, .. } => "waiting for the turn of a shared pass".into(),
            Phase::Requesting { is_granted, granted_count } => {
                format!(
                    "waiting for worker memory on {} of {} workers",
                    is_granted.len() - granted_count,
                    is_granted.len()
                )
            }
            Phase::Running { .. } | Phase::Grouped { is_running: true, .. } => return None,
        })
    }
}
