//! Schedules the fills of the [partition cache](crate::cache), and the queries that wait for them.
//!
//! A fill is a query without a client, which bypasses the fair queue. It stands in for the shuffle of its *waiters*: it
//! has the priority of the most urgent one, they share its statistics, and a fault that ends it interrupts them. Their
//! retries ask for it again, so the limits and deadlines of the retry policy cover the fill too.

use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::cache::piece::Layout;
use plimsoll_protocol::control::{ClusterShape, Precedence, TICK_INTERVAL};
use plimsoll_protocol::execution::QueryId;
use plimsoll_store::QueryStatistics;

use super::Scheduler;
use super::buckets::Ownership;
use super::merging::{SharingMode, has_barely_started};
use super::priority::PriorityState;
use super::query::{Obstacle, Phase, Query, Submission};
use super::retry::{Attempt, FAULT_TIMEOUT, Interruption};

/// A fill asks for its slots once fewer than this many that are at least as urgent have done so. One then scans while
/// another sorts and writes.
const MAX_ACTIVE_FILL_COUNT: usize = 3;
/// How often a query may wait for fills between two interruptions. It needs several waits only if it loses pieces meanwhile.
const MAX_WAIT_COUNT: usize = 8;
/// How often a query that would shuffle its own rows may be planned again between two interruptions.
const MAX_REPLAN_COUNT: usize = 3;
const WAITING_PHASE: Phase = Phase::Blocked(Obstacle::CacheFill);

/// One query's dealings with the cache.
#[derive(Default)]
pub struct CacheState {
    pub is_fill: bool,
    /// Whether the query must be planned again before it asks for slots.
    pub is_plan_stale: bool,
    /// Whether `attempt_count` already includes the next attempt, because a fill has begun it.
    pub is_attempt_counted: bool,
    replan_count: usize,
    wait_count: usize,
    has_waited: bool,
    /// They count only in [`WAITING_PHASE`].
    awaited_fill_ids: Vec<QueryId>,
    /// The time since one of those last used a CPU.
    stall_duration: Duration,
}

impl CacheState {
    /// Records an interruption.
    pub fn begin_attempt(&mut self) {
        (self.replan_count, self.wait_count, self.is_attempt_counted) = (0, 0, false);
    }

    fn forbid_waits(&mut self) {
        self.wait_count = MAX_WAIT_COUNT;
    }
}

/// How a plan that is being made may use the cache.
pub struct CacheAccess {
    pub ownership: Arc<Ownership>,
    /// What the owners hold together once the first of them is full.
    pub capacity_bytes: u64,
    /// The smallest that an owner gives one query.
    pub spill_quota_bytes: u64,
    pub may_wait: bool,
    /// Whether the query has already waited for fills, and so must not do without them for their cost.
    pub has_waited: bool,
    pub shape: ClusterShape,
}

impl Scheduler {
    /// Returns `None` if the plan of `query_ids` cannot use the cache. Those that have ended do not count.
    pub fn find_cache_access(&mut self, query_ids: &[QueryId]) -> Option<CacheAccess> {
        let (mut usable, mut may_wait, mut has_waited) = (self.placer.get_usable().clone(), false, false);
        for query in query_ids.iter().filter_map(|query_id| self.workload.queries.get(query_id)) {
            let candidates = self.list_candidates(query.get_requirements());
            // A query that avoids some workers reads the other replicas. Fills and shared passes use all workers.
            let (is_narrowed, is_alone) = (candidates != usable, query_ids.len() == 1);
            if !query.get_history().may_read_cache() || is_narrowed && (!is_alone || query.cache.is_fill) {
                return None;
            }
            may_wait = is_alone
                && !is_narrowed
                && query.cache.wait_count < MAX_WAIT_COUNT
                && query.get_history().may_await_fill()
                && query.get_precedence() != Precedence::OverdueRestart;
            (usable, has_waited) = (candidates, is_alone && query.cache.has_waited);
        }
        let processes = self.membership.list_processes(&usable.connections);
        let caching = processes.iter().filter(|process| process.has_cache).map(|process| process.connection);
        let caching = Vec::from_iter(caching);
        let min_bytes =
            self.membership.find_minimum(&caching, |worker| worker.status.cache.capacity_bytes)?;
        Some(CacheAccess {
            shape: usable.shape?,
            has_waited,
            ownership: self.buckets.get_ownership(&processes),
            capacity_bytes: min_bytes.saturating_mul(caching.len() as u64),
            spill_quota_bytes: self
                .membership
                .find_minimum(&caching, |worker| worker.status.query_spill_quota_bytes)?,
            may_wait,
        })
    }

    /// Submits a fill for the live query `requester_id`. It ranks like a query of that one's age which needs `cpu_time`.
    pub fn submit_fill(
        &mut self,
        fill_id: QueryId,
        requester_id: QueryId,
        cpu_time: Duration,
        now: Duration,
    ) {
        let requester = &self.workload.queries[&requester_id];
        let mut fill =
            Query::new(Submission { sharing: SharingMode::Off, ..requester.submission.clone() }, now);
        (fill.priority_state, fill.cache.is_fill) = (Some(self.rank_fill(requester, cpu_time)), true);
        fill.phase = Phase::Blocked(Obstacle::OtherFills);
        self.workload.add_query(fill_id, fill);
    }

    /// Answers [`super::Directive::Plan`] for `shape`. The query is planned again once `fill_ids` have ended. They rank at
    /// least as if it had submitted them with `cpu_time`.
    pub fn await_fills(
        &mut self,
        query_id: QueryId,
        shape: ClusterShape,
        mut fill_ids: Vec<QueryId>,
        cpu_time: Duration,
        now: Duration,
    ) {
        let queries = &self.workload.queries;
        let Some(query) = queries.get(&query_id).filter(|query| query.phase == Phase::Planning(shape)) else {
            return;
        };
        if query.priority_state.is_none() {
            let unqueued = queries
                .values()
                .filter(|other| other.phase == WAITING_PHASE && other.priority_state.is_none());
            let user_names = Vec::from_iter(unqueued.map(|other| other.submission.user_name.as_str()));
            if let Err(error) = self.admission.check_limits(query, &user_names) {
                return self.end_query(query_id, Err(error), now);
            }
        }

        let priority_state = self.rank_fill(query, cpu_time);
        fill_ids.iter().for_each(|fill_id| self.promote_fill(*fill_id, &priority_state, now));
        fill_ids.retain(|fill_id| self.has_query(*fill_id));
        let phase = if fill_ids.is_empty() { Phase::Unplaced } else { WAITING_PHASE };
        let cache = &mut self.workload.get_query_mut(query_id).cache;
        (cache.awaited_fill_ids, cache.stall_duration, cache.is_plan_stale) =
            (fill_ids, Duration::ZERO, true);
        (cache.wait_count, cache.has_waited) = (cache.wait_count + 1, true);
        self.workload.set_phase(query_id, phase);
    }

    /// Plans each query again that would shuffle the rows of `layout` itself, unless it has made progress.
    pub fn replan_uncached_queries(&mut self, layout: &Layout, now: Duration) {
        for query_id in self.workload.find_queries(|query| {
            query.cache.replan_count < MAX_REPLAN_COUNT
                && query.cache.wait_count < MAX_WAIT_COUNT
                && !query.cache.is_plan_stale
                && query.plan.as_ref().is_some_and(|plan| plan.cache.uncached_layouts.contains(layout))
        }) {
            let is_replanned = self.replan_query(query_id, now);
            self.workload.get_query_mut(query_id).cache.replan_count += usize::from(is_replanned);
        }
    }

    /// Plans a live query or fill again. Returns false, and does nothing, if it has run for too long to be stopped.
    pub fn replan_query(&mut self, query_id: QueryId, now: Duration) -> bool {
        if let Phase::Assigned { execution_id, .. } = self.workload.queries[&query_id].phase {
            let execution = &self.workload.executions[&execution_id];
            if execution.run.is_some() {
                if !has_barely_started(&self.workload, execution, now) {
                    return false;
                }
                self.workload.get_query_mut(query_id).statistics.attempt_count -= 1;
            }
            self.workload.set_phase(query_id, Phase::Unplaced);
        }
        self.workload.get_query_mut(query_id).cache.is_plan_stale = true;
        true
    }

    fn rank_fill(&self, waiter: &Query, cpu_time: Duration) -> PriorityState {
        let thread_count = self.placer.last_shape.map_or(1, |shape| shape.worker_count * shape.thread_count);
        let mut state = PriorityState::new(cpu_time, thread_count, waiter.submission.user_priority, true);
        state.reset_origin(self.clock.convert_time(waiter.submitted_at));
        state
    }

    fn promote_fill(&mut self, fill_id: QueryId, priority_state: &PriorityState, now: Duration) {
        let Some(fill) = self.workload.queries.get_mut(&fill_id) else { return };
        if fill.get_priority() <= priority_state.get_priority() {
            return;
        }
        fill.priority_state = Some(priority_state.clone());
        let Phase::Assigned { execution_id, .. } = fill.phase else { return };
        let execution = self.workload.get_execution_mut(execution_id);
        execution.unit.priority_state = priority_state.clone();
        let (unit, update) = (execution.unit.clone(), execution.build_priority_update());
        match execution.run {
            Some(_) => self.workload.effects.push(update),
            None => self.place_unit(unit, now),
        }
    }

    /// Returns the most urgent fill that waits for others, if it may now ask for its slots.
    pub(super) fn find_admissible_fill(&self) -> Option<QueryId> {
        let fills = self.workload.queries.iter().filter(|(_, query)| query.cache.is_fill);
        let is_waiting = |fill: &Query| fill.phase == Phase::Blocked(Obstacle::OtherFills);
        // Ties go by the random ids, so coordinators that fill the same segments mostly take different ones.
        let (fill_id, next) =
            fills.clone().filter(|(_, fill)| is_waiting(fill)).min_by_key(|(_, fill)| fill.get_priority())?;
        let active =
            fills.filter(|(_, fill)| !is_waiting(fill) && fill.get_priority() <= next.get_priority());
        (active.count() < MAX_ACTIVE_FILL_COUNT).then_some(*fill_id)
    }

    fn list_waiters(&self, fill_id: QueryId) -> Vec<QueryId> {
        self.workload.find_queries(|query| {
            query.phase == WAITING_PHASE && query.cache.awaited_fill_ids.contains(&fill_id)
        })
    }

    /// Ends a fill for a fault, which counts as an interrupted attempt of each waiter.
    pub(super) fn interrupt_fill(&mut self, fill_id: QueryId, interruption: &Interruption) {
        let waiter_ids = self.list_waiters(fill_id);
        for &waiter_id in &waiter_ids {
            let waiter = self.workload.get_query_mut(waiter_id);
            waiter.statistics = waiter.build_statistics(interruption.noticed_at);
            waiter.statistics.attempt_count += u32::from(!waiter.cache.is_attempt_counted);
        }
        let attempt = Attempt { member_count: waiter_ids.len(), ..interruption.attempt };
        self.interrupt_queries(waiter_ids, Interruption { attempt, ..interruption.clone() });
        self.cancel_fill(fill_id, interruption.noticed_at);
    }

    /// Ends a fill that has not failed by itself, unless it has already ended.
    pub fn cancel_fill(&mut self, fill_id: QueryId, now: Duration) {
        self.end_query(fill_id, Err(plimsoll_protocol::error!(Cancelled, "the fill was cancelled")), now);
    }

    /// Keeps the requester of a failed fill from starting it again, also if it is still planning and so is no waiter yet.
    pub fn forbid_fill_waits(&mut self, query_id: QueryId) {
        if let Some(query) = self.workload.queries.get_mut(&query_id) {
            query.cache.forbid_waits();
        }
    }

    /// Charges an ended fill to its waiters. If it `has_failed`, they go on without the cache.
    pub(super) fn release_waiters(
        &mut self,
        fill_id: QueryId,
        statistics: &QueryStatistics,
        has_failed: bool,
    ) {
        let waiter_ids = self.list_waiters(fill_id);
        for &waiter_id in &waiter_ids {
            let waiter = self.workload.get_query_mut(waiter_id);
            waiter.statistics.add_share(statistics, waiter_ids.len() as u64);
            waiter.cache.awaited_fill_ids.retain(|other| *other != fill_id);
            waiter.cache.stall_duration = Duration::ZERO;
            if has_failed {
                waiter.cache.forbid_waits();
            }
            if has_failed || waiter.cache.awaited_fill_ids.is_empty() {
                self.workload.set_phase(waiter_id, Phase::Unplaced);
            }
        }
    }

    /// A fill that computes begins its waiters' restarts. Releases those whose fills have stalled, or have not started by the time
    /// at which the restart is overdue.
    pub(super) fn expire_fill_waits(&mut self, now: Duration) {
        for waiter_id in self.workload.find_queries(|query| query.phase == WAITING_PHASE) {
            let queries = &self.workload.queries;
            let fills = queries[&waiter_id].cache.awaited_fill_ids.iter().map(|fill_id| &queries[fill_id]);
            let is_computing =
                fills.filter_map(|fill| self.workload.find_run(fill)).any(|(run, _)| run.is_computing(now));
            let waiter = self.workload.get_query_mut(waiter_id);
            if let Some(restart) = waiter.restart.as_mut().filter(|_| is_computing) {
                restart.reset_deadline();
                let was_counted = std::mem::replace(&mut waiter.cache.is_attempt_counted, true);
                waiter.statistics.attempt_count += u32::from(!was_counted);
            }
            waiter.cache.stall_duration =
                if is_computing { Duration::ZERO } else { waiter.cache.stall_duration + TICK_INTERVAL };
            if waiter.cache.stall_duration >= FAULT_TIMEOUT
                || waiter.get_precedence() == Precedence::OverdueRestart
            {
                waiter.cache.forbid_waits();
                self.workload.set_phase(waiter_id, Phase::Unplaced);
            }
        }
    }
}
