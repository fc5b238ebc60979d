//! A *group*: one execution for several queries, its members.
//!
//! A group is placed and run like a query, but has no client and is never retried. Whatever would restart it
//! dissolves it, and its members then wait, and may be merged again, with their own priorities. It ends when its last
//! member has left.

use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::error;
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::plan::QueryPlan;
use plimsoll_protocol::sharing::MemberSet;
use plimsoll_store::QueryStatistics;

use super::Scheduler;
use super::merging::MergeRequest;
use super::priority::PriorityState;
use super::query::{Phase, Plan, Query};

/// It replaces the text of a shared pass's error, which could describe another user's query.
pub(super) const SEPARATION_REASON: &str = "the query could not finish in a shared pass";

impl Query {
    /// Adds to a member's `statistics` an equal share of this group's.
    pub(super) fn add_share(&self, member_index: usize, statistics: &mut QueryStatistics) {
        let Phase::Running(execution) = &self.phase else { return };
        let member_count = u64::from(statistics.shared_with_count) + 1;
        statistics.cpu_ms += self.statistics.cpu_ms.div_ceil(member_count);
        statistics.spilled_bytes += self.statistics.spilled_bytes.div_ceil(member_count);
        statistics.peak_memory_bytes = statistics.peak_memory_bytes.max(self.statistics.peak_memory_bytes);
        statistics.progress = execution.driver.get_progress(member_index);
    }
}

impl Scheduler {
    /// Returns the remaining members of a group, or else the query itself.
    pub(super) fn list_members(&self, unit_id: QueryId) -> Vec<QueryId> {
        self.select_members(unit_id, MemberSet::MAX)
    }

    /// Like [`Self::list_members`], for those in `selection`.
    pub(super) fn select_members(&self, unit_id: QueryId, selection: MemberSet) -> Vec<QueryId> {
        let Some(unit) = self.queries.get(&unit_id) else { return Vec::new() };
        let members = if unit.is_group() { &unit.members[..] } else { &[Some(unit_id)] };
        members
            .iter()
            .enumerate()
            .filter_map(|(index, id)| id.filter(|_| selection >> index & 1 == 1))
            .collect()
    }

    /// Returns the query or group whose execution serves `query`, and the query's member index in it.
    pub(super) fn find_unit<'a>(&'a self, query: &'a Query) -> (&'a Query, usize) {
        match query.phase {
            Phase::Grouped { group_id, member_index, .. } => (&self.queries[&group_id], member_index),
            _ => (query, 0),
        }
    }

    /// Replaces `units` by a group, unless all are gone. Each has the queries that it had when `plan` was requested.
    pub(super) fn create_group(
        &mut self,
        request: &MergeRequest,
        units: &[(Option<QueryId>, &[QueryId])],
        plan: Arc<QueryPlan>,
        mut deadline: u64,
        now: Duration,
    ) -> bool {
        let present =
            Vec::from_iter(units.iter().filter_map(|(unit_id, _)| Some(&self.queries[&(*unit_id)?])));
        let Some(first) = present.first() else { return false };
        let (mut group, shape) = (Query::new(first.submission.clone(), now), request.shape);
        let mut plan = Plan::new(plan, shape, Default::default());
        for unit in present {
            plan.sharing_keys.extend(unit.plan.iter().flat_map(|plan| &plan.sharing_keys));
            deadline = unit.get_priority().map_or(deadline, |priority| priority.deadline.min(deadline));
            let merging = &mut group.merging;
            merging.max_member_count = merging.max_member_count.min(unit.merging.max_member_count);
            merging.lost_duration = merging.lost_duration.max(unit.compute_lost_duration(now));
            merging.is_chosen = true;
            merging.examined_arrival_count =
                merging.examined_arrival_count.max(unit.merging.examined_arrival_count);
        }
        let thread_count = shape.worker_count * shape.thread_count;
        let state = PriorityState::new_long(
            plan.get_estimated_cpu_time(),
            thread_count,
            group.submission.user_priority,
        );
        let state = group.priority_state.insert(state);
        state.reset_origin(self.clock.convert_time(now));
        state.limit_deadline(deadline);
        group.plan = Some(plan);
        // The units keep their slots until the group has asked for its own.
        let mut placements = Vec::new();
        for &(unit_id, query_ids) in units {
            let remaining = unit_id.map_or(Vec::new(), |unit_id| self.list_members(unit_id));
            group.members.extend(query_ids.iter().map(|id| remaining.contains(id).then_some(*id)));
            placements.push(unit_id.and_then(|unit_id| self.queries.get_mut(&unit_id)?.placement.take()));
        }
        let (group_id, members) = (request.group_id, group.members.clone());
        self.queries.insert(group_id, group);
        for (member_index, query_id) in
            members.into_iter().enumerate().filter_map(|(index, id)| Some((index, id?)))
        {
            let query = self.queries.get_mut(&query_id).expect("a member exists");
            if !query.is_waiting() {
                query.statistics.attempt_count -= 1;
                query.restart.pending = query.restart.answered.take();
            }
            query.statistics.shared_with_count = 0;
            self.set_phase(query_id, Phase::Grouped { group_id, member_index, is_running: false });
        }
        self.place_query(group_id, now);
        placements.into_iter().for_each(|placement| self.release_slots(placement));
        true
    }

    /// Removes a query from its group, if it has one. The caller then ends the query or changes its phase.
    pub(super) fn leave_group(&mut self, query_id: QueryId) {
        let Some(&Query { phase: Phase::Grouped { group_id, member_index, .. }, ref statistics, .. }) =
            self.queries.get(&query_id)
        else {
            return;
        };
        let mut statistics = statistics.clone();
        let group = self.queries.get_mut(&group_id).expect("a group outlives its members");
        group.add_share(member_index, &mut statistics);
        group.members[member_index] = None;
        let is_last = group.members.iter().all(Option::is_none);
        let is_restarting = self.queries[&query_id].restart.pending.is_some();
        if let Some(Query { phase: Phase::Running(execution), .. }) = self.queries.get_mut(&group_id)
            && (!is_last || is_restarting)
        {
            execution.driver.remove_members(1 << member_index);
            self.apply_stage_actions(group_id);
        }
        if is_last {
            let group = self.queries.get_mut(&group_id).expect("a group outlives its members");
            if let Some(placement) = group.placement.take_if(|_| is_restarting) {
                self.query_ids.remove(&placement.execution_id);
                self.retained_placements.insert(group_id, placement);
            }
            self.remove_query(
                group_id,
                Err(error!(Cancelled, "the group has no members")),
                QueryStatistics::default(),
            );
        }
        let query = self.queries.get_mut(&query_id).expect("a member exists");
        (query.statistics, query.former_group_id) = (statistics, Some(group_id));
    }

    /// Releases the slots of each interrupted group that has no former member left in planning.
    pub(super) fn release_retained_placements(&mut self) {
        for group_id in Vec::from_iter(self.retained_placements.keys().copied()) {
            let is_awaited = self.queries.values().any(|query| {
                query.former_group_id == Some(group_id) && matches!(query.phase, Phase::Planning { .. })
            });
            if !is_awaited {
                let placement = self.retained_placements.remove(&group_id);
                self.release_slots(placement);
            }
        }
    }

    /// Has members run alone, after an error that they might not have had alone. It is not charged, but they
    /// rank like new queries, and so behind the rest of the group.
    pub(super) fn separate_members(&mut self, members: Vec<QueryId>, now: Duration) {
        for query_id in members {
            self.requeue_alone(query_id, SEPARATION_REASON.into(), now);
        }
    }

    /// Places a query again with the rank of a new one, and keeps it out of groups.
    pub(super) fn requeue_alone(&mut self, query_id: QueryId, retry_reason: String, now: Duration) {
        let query = self.queries.get_mut(&query_id).expect("a requeued query exists");
        query.merging.max_member_count = 1;
        query.restart.answered = None;
        query.priority_state.iter_mut().for_each(|state| state.reset_origin(self.clock.convert_time(now)));
        query.statistics.retry_reason = Some(retry_reason);
        self.place_query(query_id, now);
    }
}
