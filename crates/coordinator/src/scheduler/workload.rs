//! The queries and their executions. It decides nothing, but carries out each transition with its effects. Invariants:
//!
//! - A query is a member of at most one execution, and an execution ends when its last member has left.
//! - Every request is followed by a release.
//! - Each query gets exactly one [`Directive::End`], and each group one [`Directive::Dissolve`].

use std::collections::BTreeMap;
use std::time::Duration;

use plimsoll_protocol::Result;
use plimsoll_protocol::control::{ConnectionId, CoordinatorMessage, Precedence};
use plimsoll_protocol::execution::{AttemptId, ExecutionId, QueryId};
use plimsoll_protocol::result::ResultSpec;
use plimsoll_store::{QueryStatistics, SpanKind};

use super::execution::{Execution, Run, Unit, UnitId};
use super::placement::Requirements;
use super::query::{Completion, Obstacle, Phase, Query, QueueWait};
use super::timeline::TimelineEvent;
use super::{Directive, Effect};

#[derive(Default)]
pub struct Workload {
    pub queries: BTreeMap<QueryId, Query>,
    pub executions: BTreeMap<ExecutionId, Execution>,
    /// Ended executions, whose slots no other query may take while their former members are planned again, and those
    /// of [checkpoints](super::checkpoints).
    retained: Vec<Execution>,
    request_count: u64,
    pub effects: Vec<Effect>,
    /// Whether a waiting query may have become able to move on since the last reconciliation.
    pub has_changed: bool,
}

impl Workload {
    /// Returns the matching queries, most urgent first.
    pub fn find_queries(&self, predicate: impl Fn(&Query) -> bool) -> Vec<QueryId> {
        let mut matches = Vec::from_iter(self.queries.iter().filter(|(_, query)| predicate(query)));
        matches.sort_by_key(|(_, query)| {
            (query.get_priority().is_none(), query.get_priority(), query.submitted_at)
        });
        matches.into_iter().map(|(query_id, _)| *query_id).collect()
    }

    /// Returns the matching executions, most urgent first.
    pub fn find_executions(&self, predicate: impl Fn(&Execution) -> bool) -> Vec<ExecutionId> {
        let mut matches = Vec::from_iter(self.executions.values().filter(|execution| predicate(execution)));
        matches.sort_by_key(|execution| (execution.unit.get_priority(), execution.requested_at));
        matches.into_iter().map(|execution| execution.id).collect()
    }

    pub fn get_query_mut(&mut self, query_id: QueryId) -> &mut Query {
        self.queries.get_mut(&query_id).expect("the query has not ended")
    }

    pub fn get_execution_mut(&mut self, execution_id: ExecutionId) -> &mut Execution {
        self.executions.get_mut(&execution_id).expect("the execution has not ended")
    }

    pub fn find_unit(&self, unit_id: UnitId) -> Option<&Execution> {
        self.executions.values().find(|execution| execution.unit.id == unit_id)
    }

    /// Returns an execution that has not ended, and the partition that `connection` has in it.
    pub fn find_partition(
        &mut self,
        execution_id: ExecutionId,
        connection: ConnectionId,
    ) -> Option<(&mut Execution, u32)> {
        let execution = self.executions.get_mut(&execution_id)?;
        let partition = *execution.partitions.get(&connection)?;
        Some((execution, partition))
    }

    /// Returns the run that serves `query`, and the query's member index in it.
    pub fn find_run(&self, query: &Query) -> Option<(&Run, usize)> {
        let Phase::Assigned { execution_id, member_index } = query.phase else { return None };
        Some((self.executions[&execution_id].run.as_ref()?, member_index))
    }

    pub fn is_fencing(&self, query_id: QueryId) -> bool {
        matches!(self.queries[&query_id].phase, Phase::Assigned { execution_id, .. } if self.executions[&execution_id].is_fencing())
    }

    pub fn is_running(&self, query: &Query) -> bool {
        self.find_run(query).is_some()
    }

    pub fn iterate_members<'a>(&'a self, unit: &'a Unit) -> impl Iterator<Item = &'a Query> {
        unit.iterate_members().map(|query_id| &self.queries[&query_id])
    }

    pub fn get_precedence(&self, unit: &Unit) -> Precedence {
        self.iterate_members(unit).map(Query::get_precedence).fold(Precedence::Normal, Precedence::min)
    }

    pub fn get_requirements(&self, unit: &Unit) -> Requirements {
        if let UnitId::Query(query_id) = unit.id {
            return self.queries[&query_id].get_requirements().clone();
        }
        let limits = self.iterate_members(unit).map(|query| query.get_requirements().max_member_count);
        Requirements {
            max_member_count: limits.min().expect("a unit has a member"),
            ..Requirements::default()
        }
    }

    /// Returns `None` for the phase of a running query.
    pub fn describe_phase(&self, phase: Phase) -> Option<String> {
        Some(match phase {
            Phase::Unplaced | Phase::Planning(_) => "planning".into(),
            Phase::Blocked(Obstacle::RetryDelay) => "waiting to retry".into(),
            Phase::Blocked(Obstacle::NoWorker) => "waiting for a usable worker".into(),
            Phase::Blocked(Obstacle::NoLargeWorker) => {
                "waiting for a worker with enough memory and spill space".into()
            }
            Phase::Blocked(Obstacle::StorageOutage) => "waiting for its storage to answer a worker".into(),
            Phase::Blocked(Obstacle::CacheFill | Obstacle::OtherFills) => {
                "waiting for the partition cache to be filled".into()
            }
            Phase::Queued(QueueWait::UserLimit(limit)) => {
                format!("the user has reached max-running-queries-per-user = {limit}")
            }
            Phase::Queued(QueueWait::Turn { queue_length }) => {
                format!("waiting for worker memory, in a queue of {queue_length}")
            }
            Phase::Assigned { execution_id, .. } => self.executions[&execution_id].describe_wait()?,
        })
    }

    pub fn add_query(&mut self, query_id: QueryId, query: Query) {
        self.queries.insert(query_id, query);
        self.has_changed = true;
    }

    /// The query first leaves its execution, if it has one.
    pub fn set_phase(&mut self, query_id: QueryId, phase: Phase) {
        self.leave_execution(query_id, true);
        self.get_query_mut(query_id).phase = phase;
        if phase != Phase::Unplaced {
            self.record_span(query_id);
        }
    }

    /// Records the new reason for which the members of each execution that has all its slots still wait.
    pub fn record_holds(&mut self) {
        for execution_id in
            self.find_executions(|execution| execution.is_ready() && !execution.is_hold_recorded)
        {
            let execution = self.get_execution_mut(execution_id);
            execution.is_hold_recorded = true;
            Vec::from_iter(execution.unit.iterate_members()).into_iter().for_each(|id| self.record_span(id));
        }
    }

    fn record_span(&mut self, query_id: QueryId) {
        let query = &self.queries[&query_id];
        let (kind, reason) = match (query.phase, self.describe_phase(query.phase)) {
            (Phase::Planning(_), _) => (SpanKind::Planning, None),
            (_, None) => (SpanKind::Attempt, query.statistics.retry_reason.clone()),
            (_, reason) => (SpanKind::Queueing, reason),
        };
        self.effects.push(Effect::Record(query_id, TimelineEvent::SpanBegan { kind, reason }));
    }

    pub fn end_query(
        &mut self,
        query_id: QueryId,
        outcome: Result<Completion>,
        now: Duration,
    ) -> QueryStatistics {
        self.leave_execution(query_id, false);
        let mut statistics = self.queries.remove(&query_id).expect("a query ends once").build_statistics(now);
        if outcome.is_ok() {
            statistics.progress = 1.0;
        }
        self.effects
            .push(Effect::Direct(UnitId::Query(query_id), Directive::End(outcome, statistics.clone())));
        statistics
    }

    fn leave_execution(&mut self, query_id: QueryId, is_placed_again: bool) {
        self.has_changed = true;
        let query = self.queries.get_mut(&query_id).expect("the query has not ended");
        let Phase::Assigned { execution_id, member_index } = query.phase else { return };
        let execution = self.executions.get_mut(&execution_id).expect("an execution outlives its members");
        if !execution.unit.is_shared() {
            query.priority_state = Some(execution.unit.priority_state.clone());
        }
        execution.unit.members[member_index] = None;
        execution.former_members.extend(is_placed_again.then_some(query_id));
        let is_last = execution.unit.iterate_members().next().is_none();
        if let Some(run) = &mut execution.run {
            run.add_share(&mut query.statistics);
            query.statistics.progress =
                if is_placed_again { 0.0 } else { run.driver.get_progress(member_index) };
            self.effects
                .push(Effect::Record(query_id, TimelineEvent::AttemptEnded(run.list_stages(member_index))));
            if !execution.is_retained && (!is_last || !execution.former_members.is_empty()) {
                run.driver.remove_members(1 << member_index);
                execution.apply_stage_actions(&mut self.effects);
            }
        }
        if is_last {
            let unit_id = execution.unit.id;
            self.retained.extend(self.executions.remove(&execution_id));
            if matches!(unit_id, UnitId::Group(_)) && self.find_unit(unit_id).is_none() {
                self.effects.push(Effect::Direct(unit_id, Directive::Dissolve));
            }
            self.release_retained(|execution, _| execution.former_members.is_empty());
        }
    }

    /// Asks `connections` for the slots of a new execution, to which the unit's members move.
    pub fn request_slots(&mut self, unit: Unit, connections: Vec<ConnectionId>, now: Duration) {
        self.request_count += 1;
        // Query ids are random.
        let first_id = unit.iterate_members().next().expect("a unit has a member");
        let execution_id = ExecutionId((first_id.0 as u64).wrapping_add(self.request_count));
        let (members, requirements, precedence) =
            (unit.members.clone(), self.get_requirements(&unit), self.get_precedence(&unit));
        let execution = Execution::new(execution_id, unit, requirements, precedence, connections, now);
        let request = execution.build_request();
        self.effects.push(execution.build_broadcast(CoordinatorMessage::Request(request)));
        self.executions.insert(execution_id, execution);
        for (member_index, query_id) in members.into_iter().enumerate() {
            query_id.into_iter().for_each(|query_id| {
                self.set_phase(query_id, Phase::Assigned { execution_id, member_index })
            });
        }
    }

    /// Counts an attempt for each member, and returns where its result goes.
    pub fn begin_run(
        &mut self,
        execution_id: ExecutionId,
        run: Run,
        now: Duration,
    ) -> Vec<Option<(AttemptId, ResultSpec)>> {
        let execution = self.get_execution_mut(execution_id);
        execution.run = Some(Box::new(run));
        let (members, member_count) =
            (execution.unit.members.clone(), execution.unit.iterate_members().count());
        let mut begin_attempt = |query_id| {
            self.record_span(query_id);
            let query = self.get_query_mut(query_id);
            query.statistics = query.build_statistics(now);
            query.statistics.attempt_count += u32::from(!std::mem::take(&mut query.cache.is_attempt_counted));
            query.statistics.shared_with_count = member_count as u32 - 1;
            query.start_count += 1;
            (AttemptId { query_id, attempt: query.start_count }, query.submission.result.clone())
        };
        members.into_iter().map(|member| member.map(&mut begin_attempt)).collect()
    }

    /// Releases the slots of each ended execution that has no former member left in planning.
    pub fn release_unneeded_slots(&mut self) {
        self.release_retained(|execution, queries| {
            let mut former_members =
                execution.former_members.iter().filter_map(|query_id| queries.get(query_id));
            !former_members.any(|query| matches!(query.phase, Phase::Planning(_)))
        });
    }

    /// Releases the slots of an ended execution, because a worker needs one. Does nothing for any other execution.
    pub fn surrender_slots(&mut self, execution_id: ExecutionId) {
        self.release_retained(|execution, _| execution.id == execution_id);
    }

    fn release_retained(&mut self, is_released: impl Fn(&Execution, &BTreeMap<QueryId, Query>) -> bool) {
        let checkpoints = self.executions.values().flat_map(|execution| &execution.unit.checkpoint);
        let released = self.retained.extract_if(.., |execution| {
            is_released(execution, &self.queries)
                && !checkpoints.clone().any(|checkpoint| checkpoint.execution_id == execution.id)
        });
        self.effects.extend(
            released.map(|execution| {
                Effect::Send(execution.connections, CoordinatorMessage::Release(execution.id))
            }),
        );
    }
}
