//! Decides when queries are offered to the planner for merging, and applies its answer.
//!
//! A *unit* is a long query or a group. One that has all its slots, or has barely started, *leads* a merge with the
//! compatible units that wait or have barely started. The planner chooses which of them run together next. They
//! may go before the leader only if one was submitted before its deadline, so every wait is bounded.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::control::{ClusterShape, TICK_INTERVAL};
use plimsoll_protocol::execution::{QueryClass, QueryId};
use plimsoll_protocol::plan::QueryPlan;
use plimsoll_protocol::sharing::{MAX_MEMBER_COUNT, MergeOptions};

use super::query::{Phase, Query};
use super::{Directive, Effect, Scheduler};

/// Restarts for merges together cost a query at most this fraction of its execution's estimated duration.
const RESTART_DIVISOR: u32 = 5;
/// A merge that takes longer is abandoned, unless it is forced. A unit also waits this long for a forced group to be
/// complete, and then for the plans of the queries that have arrived.
const MERGE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SharingMode {
    Off,
    On,
    /// Waits for this many compatible queries, and shares whatever that costs.
    Forced(usize),
}

#[derive(Clone, Debug)]
pub struct MergeRequest {
    /// The id that a new group will have.
    pub group_id: QueryId,
    pub shape: ClusterShape,
    /// Each unit with its queries, the leader first.
    pub units: Vec<(QueryId, Vec<QueryId>)>,
    pub options: MergeOptions,
}

/// The units that should run next.
pub struct MergeChoice {
    /// Indexes into [`MergeRequest::units`].
    pub unit_indexes: Vec<usize>,
    /// Its members are the units' queries, in order. It is `None` for a single unit.
    pub plan: Option<Arc<QueryPlan>>,
}

pub(super) struct MergeState {
    pub max_member_count: usize,
    /// The time for which the query has run in executions that were restarted for a merge.
    pub lost_duration: Duration,
    /// Whether a merge has chosen the unit to run next. It then lets no others go first.
    pub is_chosen: bool,
    /// The [`Scheduler::arrival_count`] up to which the unit has been offered all others.
    pub examined_arrival_count: u64,
    /// The merge that the unit leads, and when it was requested.
    pending: Option<(MergeRequest, Duration)>,
}

impl Default for MergeState {
    fn default() -> Self {
        let (lost_duration, is_chosen, examined_arrival_count, pending) = Default::default();
        Self { max_member_count: MAX_MEMBER_COUNT, lost_duration, is_chosen, examined_arrival_count, pending }
    }
}

impl Query {
    fn may_share(&self) -> bool {
        self.merging.max_member_count > 1
            && self.submission.sharing != SharingMode::Off
            && self.plan.as_ref().is_some_and(|plan| !plan.sharing_keys.is_empty())
            && self.priority_state.as_ref().is_some_and(|state| state.class == QueryClass::Long)
    }

    /// A query of a lower priority would slow the pass of a higher one.
    fn is_compatible(&self, other: &Self) -> bool {
        let mut plans = self.plan.iter().zip(&other.plan);
        other.may_share()
            && self.submission.user_priority == other.submission.user_priority
            && self.submission.sharing == other.submission.sharing
            && plans.any(|(own, other)| !own.sharing_keys.is_disjoint(&other.sharing_keys))
    }

    /// Returns what all restarts for merges would have cost after one more.
    pub(super) fn compute_lost_duration(&self, now: Duration) -> Duration {
        let Phase::Running(execution) = &self.phase else { return self.merging.lost_duration };
        // Workers report their CPU time once a tick.
        let thread_count = self.priority_state.as_ref().map_or(1, |state| state.thread_count);
        let used_duration =
            execution.cpu_time / thread_count + (now - execution.last_active_time).min(TICK_INTERVAL);
        self.merging.lost_duration + used_duration.min(now - execution.driver.recorder.get_start_time())
    }

    /// A restart saves one new member about a pass, and delays all others, and as many queries behind them.
    fn has_barely_started(&self, now: Duration) -> bool {
        let duration = self.priority_state.as_ref().map_or(Duration::ZERO, |state| state.duration);
        let lost_duration = self.compute_lost_duration(now);
        matches!(&self.phase, Phase::Running(execution) if execution.driver.is_reading())
            && lost_duration < duration / RESTART_DIVISOR
            && (lost_duration - self.merging.lost_duration) * 2 * (self.members.len() as u32) < duration
    }

    /// Whether the execution is expected to keep the bottleneck of its kind of query busy on all workers.
    fn is_saturating(&self) -> bool {
        matches!((&self.phase, &self.plan), (Phase::Running(execution), Some(plan))
            if execution.driver.is_reading() && !execution.stragglers.is_occupying() && plan.width == plan.shape.worker_count as usize)
    }
}

impl Scheduler {
    /// Starts the most urgent unit that has all its slots and nothing to wait for, and returns whether there was one.
    /// The units that it passes over wait for a compatible execution or for a merge.
    pub(super) fn start_next_granted(&mut self, now: Duration) -> bool {
        for unit_id in self.find_queries(|unit| {
            unit.has_all_grants() || unit.may_share() && self.may_stop_for_merge(unit, now)
        }) {
            let is_waiting = self.queries[&unit_id].may_share()
                && (self.is_held(unit_id) || self.request_merge(unit_id, now));
            if !is_waiting && self.queries[&unit_id].has_all_grants() {
                self.start_execution(unit_id, now);
                return true;
            }
        }
        false
    }

    fn may_stop_for_merge(&self, unit: &Query, now: Duration) -> bool {
        unit.has_barely_started(now) && !self.is_restart_overdue(unit)
    }

    /// Behind a more urgent compatible execution, a unit would hardly progress, and could no longer be merged.
    fn is_held(&self, unit_id: QueryId) -> bool {
        let unit = &self.queries[&unit_id];
        let may_wait = !unit.is_running() && !self.is_restart_overdue(unit);
        self.queries.values().any(|other| {
            let mut offered = other.merging.pending.iter().flat_map(|(request, _)| &request.units);
            offered.any(|(id, _)| *id == unit_id)
                || may_wait
                    && (other.is_saturating()
                        || other.merging.is_chosen && matches!(other.phase, Phase::Requesting { .. }))
                    && unit.is_compatible(other)
                    && other.get_priority() < unit.get_priority()
        })
    }

    /// Returns whether the leader must wait.
    fn request_merge(&mut self, leader_id: QueryId, now: Duration) -> bool {
        let leader = &self.queries[&leader_id];
        if leader.merging.examined_arrival_count == self.arrival_count {
            return false;
        }
        let forced_count = if let SharingMode::Forced(count) = leader.submission.sharing { count } else { 0 };
        let may_yield = !leader.is_running() && !leader.merging.is_chosen && !self.is_restart_overdue(leader);
        // A leader that must run next would hold up a more urgent unit, which leads a merge of its own.
        let placed = self.find_queries(|unit| {
            (matches!(unit.phase, Phase::Requesting { .. }) || self.may_stop_for_merge(unit, now))
                && leader.is_compatible(unit)
                && (may_yield || unit.get_priority() >= leader.get_priority())
        });
        let queued = self.queue.list_takeable(|id| leader.is_compatible(&self.queries[&id]));
        let (mut units, mut member_count, mut max_count) = (Vec::new(), 0, MAX_MEMBER_COUNT);
        for unit_id in
            [leader_id].into_iter().chain(placed.into_iter().filter(|id| *id != leader_id)).chain(queued)
        {
            let (members, limit) =
                (self.list_members(unit_id), max_count.min(self.queries[&unit_id].merging.max_member_count));
            if member_count + members.len() <= limit || unit_id == leader_id {
                (member_count, max_count) = (member_count + members.len(), limit);
                units.push((unit_id, members));
            }
        }
        let deadline = leader.submitted_at + MERGE_TIMEOUT;
        let is_expected = |query: &Query| {
            query.submission.sharing == leader.submission.sharing
                && query.submitted_at < deadline
                && matches!(query.phase, Phase::Planning { .. })
        };
        if member_count < forced_count
            && !leader.is_group()
            && (now < deadline || self.queries.values().any(is_expected))
        {
            return true;
        }
        let is_due = |(unit_id, members): &(QueryId, Vec<QueryId>)| {
            let mut times = members.iter().map(|id| self.clock.convert_time(self.queries[id].submitted_at));
            *unit_id == leader_id
                || may_yield
                    && times
                        .any(|time| leader.priority_state.iter().any(|state| state.may_be_overtaken(time)))
        };
        units.sort_by_cached_key(|unit| !is_due(unit));
        let options = MergeOptions { is_forced: forced_count > 0, due_count: units.partition_point(is_due) };
        let shape = self.get_shape().filter(|_| units.len() > 1);
        let leader = self.queries.get_mut(&leader_id).expect("a leader exists");
        leader.merging.examined_arrival_count = self.arrival_count;
        let Some(shape) = shape else { return false };
        self.merge_count += 1;
        let group_id = QueryId(
            BuildHasherDefault::<DefaultHasher>::new().hash_one((leader_id, self.merge_count)).into(),
        );
        let request = MergeRequest { group_id, shape, units, options };
        leader.merging.pending = Some((request.clone(), now));
        self.effects.push(Effect::Direct(leader_id, Directive::Merge(request)));
        true
    }

    pub(super) fn expire_merges(&mut self, now: Duration) {
        for query in self.queries.values_mut() {
            if query
                .merging
                .pending
                .take_if(|(request, requested_at)| {
                    !request.options.is_forced && now >= *requested_at + MERGE_TIMEOUT
                })
                .is_some()
            {
                query.merging.max_member_count = 1;
            }
        }
    }

    /// Answers [`Directive::Merge`]. Returns whether a group was created, which then gets directives like a query.
    pub fn submit_merge(&mut self, request: &MergeRequest, choice: MergeChoice, now: Duration) -> bool {
        let leader_id = request.units[0].0;
        let is_ready = |unit: &Query| {
            matches!(unit.phase, Phase::Queued { .. } | Phase::Requesting { .. } | Phase::Running(_))
        };
        let Some(leader) = self.queries.get_mut(&leader_id) else { return false };
        let is_current =
            leader.merging.pending.take_if(|(pending, _)| pending.group_id == request.group_id).is_some()
                && is_ready(leader);
        let mut is_created = false;
        if let Some(priority) = leader.get_priority().filter(|_| is_current) {
            let has_yielded = !choice.unit_indexes.contains(&0);
            let deadline = priority.deadline - u64::from(has_yielded);
            if has_yielded {
                leader.merging.examined_arrival_count = 0;
            } else if choice.plan.is_none() {
                // Further arrivals must not keep it from starting.
                leader.merging.examined_arrival_count = self.arrival_count;
            }
            let mut taken = Vec::new();
            for (unit_id, members) in choice.unit_indexes.iter().map(|&index| &request.units[index]) {
                let is_taken =
                    self.queries.get(unit_id).is_some_and(|unit| is_ready(unit) && unit.may_share())
                        && self.take_from_queue(*unit_id, now);
                taken.push((is_taken.then_some(*unit_id), &members[..]));
            }
            match (choice.plan, &taken[..]) {
                (Some(plan), _) => is_created = self.create_group(request, &taken, plan, deadline, now),
                (None, &[(Some(unit_id), _)]) if has_yielded && !self.queries[&unit_id].is_running() => {
                    let state = self.queries.get_mut(&unit_id).and_then(|unit| unit.priority_state.as_mut());
                    state.expect("a unit has a priority").limit_deadline(deadline);
                    self.place_query(unit_id, now);
                }
                _ => {}
            }
        }
        self.dispatch_queued(now);
        is_created
    }

    /// Returns whether the unit is now outside the queue.
    fn take_from_queue(&mut self, unit_id: QueryId, now: Duration) -> bool {
        let unit = self.queries.get_mut(&unit_id).expect("a chosen unit exists");
        unit.merging.is_chosen = true;
        let (Phase::Queued { .. }, Some(state)) = (&unit.phase, &mut unit.priority_state) else {
            return true;
        };
        let is_taken = self.queue.take_query(&unit.submission.user_name, unit_id, now);
        state.origin = is_taken.then(|| self.clock.convert_time(unit.submitted_at));
        is_taken
    }
}
