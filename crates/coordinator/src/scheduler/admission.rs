//! Gives a planned query its class, and decides when it leaves the [fair queue](super::queue) to ask for its slots.

use std::cell::LazyCell;
use std::time::Duration;

use plimsoll_protocol::Result;
use plimsoll_protocol::clock::ClusterClock;
use plimsoll_protocol::control::TICK_INTERVAL;
use plimsoll_protocol::execution::{Priority, QueryClass, QueryId, UserId};

use super::execution::Execution;
use super::merging::SharingMode;
use super::plan::Plan;
use super::priority::{ClientActivity, PriorityState, identify_clients};
use super::query::{Obstacle, Phase, Query, QueueWait, Submission};
use super::queue::{FairQueue, QueueLimits};
use super::workload::Workload;

/// A query asks for its slots once fewer than this many of its class are asking ahead of it. For a short query, only
/// those of its own user count. For a query with tasks, only those with tasks do, since it waits for no other's memory.
const MAX_REQUESTING_COUNT: usize = 4;

pub struct Admission {
    queue: FairQueue,
    client_activity: ClientActivity,
}

impl Admission {
    pub fn new(limits: QueueLimits) -> Self {
        Self { queue: FairQueue::new(limits), client_activity: ClientActivity::default() }
    }

    /// Queues a query with its first `plan`, on a cluster of `thread_count` threads.
    pub fn enqueue_query(
        &mut self,
        query_id: QueryId,
        query: &mut Query,
        plan: &Plan,
        thread_count: u32,
    ) -> Result<QueueWait> {
        let (client_ids, cpu_time) =
            (identify_clients(&query.submission, &plan.decoded), plan.get_estimated_cpu_time());
        let Submission { ref user_name, user_priority, sharing, .. } = query.submission;
        let is_interactive = client_ids.iter().all(|id| self.client_activity.is_interactive(*id));
        let state = match sharing {
            SharingMode::Forced(_) => PriorityState::new_long(cpu_time, thread_count, user_priority),
            _ => PriorityState::new(cpu_time, thread_count, user_priority, is_interactive),
        };
        self.queue.push(
            user_name,
            state.class,
            query.submitted_at,
            state.get_delay(),
            query_id,
            client_ids[1],
        )?;
        if state.class == QueryClass::Medium {
            client_ids.iter().for_each(|id| self.client_activity.charge_medium_query(*id, state.duration));
        }
        (query.priority_state, query.client_ids) = (Some(state), Some(client_ids));
        Ok(self.get_wait(query))
    }

    /// Fails if the queue would have no room for `query` after one query of each of `unqueued_user_names`.
    pub fn check_limits(&self, query: &Query, unqueued_user_names: &[&str]) -> Result<()> {
        self.queue.check_limits(&query.submission.user_name, unqueued_user_names)
    }

    pub fn get_wait(&self, query: &Query) -> QueueWait {
        match self.queue.find_reached_limit(&query.submission.user_name) {
            Some(limit) => QueueWait::UserLimit(limit),
            None => QueueWait::Turn { queue_length: self.queue.get_length() },
        }
    }

    /// Takes the next query of `class` if it may ask for its slots, and returns the cluster time from which its deadline counts.
    pub fn admit_next(
        &mut self,
        class: QueryClass,
        workload: &Workload,
        clock: &ClusterClock,
        now: Duration,
    ) -> Option<(QueryId, Duration)> {
        let requests = LazyCell::new(|| list_requests(class, workload, now));
        let (query_id, origin) = self.queue.pop(class, now, |query_id, user_name, deadline| {
            let has_tasks = workload.queries[&query_id].has_tasks();
            let priority = Priority { class, deadline: clock.convert_time(deadline).as_micros() as u64 };
            let user_id = (class == QueryClass::Short).then(|| UserId::from_name(user_name));
            let earlier = requests.iter().filter(|request| {
                request.priority <= priority
                    && user_id.is_none_or(|id| id == request.user_id)
                    && (request.has_tasks || !has_tasks)
            });
            earlier.count() < MAX_REQUESTING_COUNT
        })?;
        Some((query_id, clock.convert_time(origin)))
    }

    /// Returns the queued queries of `class` that are `is_eligible` and could join one group, with users taking turns.
    pub fn list_mergeable(&self, class: QueryClass, is_eligible: impl Fn(QueryId) -> bool) -> Vec<QueryId> {
        self.queue.list_takeable(class, is_eligible)
    }

    /// Admits a queued query out of turn. Returns false if its user is at the limit.
    pub fn admit_for_merge(&mut self, query_id: QueryId, query: &Query, now: Duration) -> bool {
        self.queue.take_query(&query.submission.user_name, query_id, now)
    }

    pub fn remove_query(&mut self, query_id: QueryId, query: &Query) {
        if query.client_ids.is_some() {
            self.queue.remove(&query.submission.user_name, query_id);
        }
    }

    /// Time in the queue counts only for a query's session. Otherwise, once the queries of a popular dashboard had been
    /// long, one of them would always be waiting.
    pub fn advance_tick(&mut self, workload: &Workload) {
        let list_clients = |query: &Query| {
            query.client_ids.into_iter().flatten().take(1 + usize::from(workload.is_running(query)))
        };
        self.client_activity.advance_tick(workload.queries.values().flat_map(list_clients).collect());
    }
}

struct Request {
    user_id: UserId,
    priority: Priority,
    has_tasks: bool,
}

/// Returns the admitted queries and groups of `class` that will get their slots soon. A short query's
/// request counts for one tick, since later ones may fit in the workers' reserve for small queries.
fn list_requests(class: QueryClass, workload: &Workload, now: Duration) -> Vec<Request> {
    let queries = workload.queries.values().filter(|query| {
        matches!(query.phase, Phase::Planning(_) | Phase::Blocked(Obstacle::NoWorker))
            && !query.get_requirements().may_wait_long()
    });
    let executions = workload.executions.values().filter(|execution| {
        execution.run.is_none()
            && !execution.requirements.may_wait_long()
            && (class != QueryClass::Short || now < execution.requested_at + TICK_INTERVAL)
    });
    let queries = queries.filter_map(|query| {
        let user_id = UserId::from_name(&query.submission.user_name);
        Some(Request { user_id, priority: query.get_priority()?, has_tasks: query.has_tasks() })
    });
    let executions = executions.map(|Execution { unit, .. }| Request {
        user_id: unit.user_id,
        priority: unit.get_priority(),
        has_tasks: unit.plan.decoded.has_tasks(),
    });
    queries.chain(executions).filter(|request| request.priority.class == class).collect()
}
