//! An execution from its start to its completion.

use std::time::Duration;

use plimsoll_protocol::Result;
use plimsoll_protocol::control::{ConnectionId, CoordinatorMessage, ExecutionStart};
use plimsoll_protocol::execution::{
    AttemptId, ExecutionId, ExecutionMetrics, QueryId, StageCommand, StageEvent, UserId,
};
use plimsoll_protocol::failure::Resource;
use plimsoll_protocol::plan::{ScanId, StageId};
use plimsoll_protocol::result::{ResultSpec, ResultTarget};
use plimsoll_protocol::scan::Split;

use super::query::{Completion, Execution, Phase, Placement, Query};
use super::stages::{StageAction, StageDriver};
use super::timeline::StageRecorder;
use super::{Directive, Effect, Scheduler};

impl Scheduler {
    /// Answers [`Directive::ListSplits`]. An empty batch ends the list.
    pub fn add_splits(
        &mut self,
        execution_id: ExecutionId,
        scan: ScanId,
        splits: Result<Vec<Split>>,
        now: Duration,
    ) {
        match splits {
            Ok(splits) => self.drive_stages(execution_id, now, |driver| driver.add_splits(scan, splits)),
            Err(error) => {
                let Some((query_id, Query { phase: Phase::Running(execution), .. })) =
                    self.find_live_query(execution_id)
                else {
                    return;
                };
                let stage = execution.driver.get_scan_stage(scan);
                self.fail_execution(query_id, None, Some(stage), error, now);
                self.revisit_waiting(now);
            }
        }
    }

    /// Answers [`Directive::StartSplitTimer`].
    pub fn handle_split_timer(&mut self, execution_id: ExecutionId, scan: ScanId, now: Duration) {
        self.drive_stages(execution_id, now, |driver| driver.handle_split_timer(scan));
    }

    /// Returns where the last `stage` of a running query saves its parts.
    pub fn find_result_attempt(
        &mut self,
        execution_id: ExecutionId,
        stage: StageId,
    ) -> Option<(ResultTarget, AttemptId)> {
        let (unit_id, Query { phase: Phase::Running(execution), .. }) = self.find_live_query(execution_id)?
        else {
            return None;
        };
        let members = execution.driver.get_members(stage);
        let query_id = *self.select_members(unit_id, members).first()?;
        let query = &self.queries[&query_id];
        Some((query.submission.result.target, AttemptId { query_id, attempt: query.placement_count }))
    }

    pub(super) fn tick_executions(&mut self, now: Duration) {
        for execution_id in Vec::from_iter(self.query_ids.keys().copied()) {
            self.drive_stages(execution_id, now, StageDriver::handle_tick);
        }
    }

    /// Starts a query whose slots have all been granted.
    pub(super) fn start_execution(&mut self, query_id: QueryId, now: Duration) {
        let results = self.begin_attempts(query_id, now);
        let query = self.queries.get_mut(&query_id).expect("a requesting query exists");
        let (Some(placement), Some(plan), Some(priority)) =
            (&query.placement, &query.plan, query.get_priority())
        else {
            unreachable!("a requesting query has a placement, a plan and a priority");
        };
        let Placement { execution_id, ref connections, .. } = *placement;
        let start = ExecutionStart {
            user_id: UserId::from_name(&query.submission.user_name),
            user_priority: query.submission.user_priority,
            execution_id,
            plan: plan.encoded.clone(),
            peers: connections
                .iter()
                .map(|connection| self.membership.get_peer(*connection).clone())
                .collect(),
            routing: self
                .buckets
                .build_routing_table(&plan.decoded, &self.membership.list_processes(connections)),
            priority,
            results,
        };
        let has_caches =
            self.membership.find_minimum(connections, |worker| worker.has_input_cache.into()) == Some(1);
        let caching_workers: Vec<_> =
            start.peers.iter().filter(|_| has_caches).map(|peer| peer.worker_id).collect();
        let execution = Execution {
            driver: StageDriver::start(
                plan.decoded.clone(),
                start.routing.weights.clone(),
                &caching_workers,
                &self.split_reassignments,
                StageRecorder::new(&start.peers, now),
            ),
            metrics: vec![ExecutionMetrics::default(); connections.len()],
            cpu_time: Duration::ZERO,
            last_active_time: now,
            active_duration: Duration::ZERO,
            stragglers: Default::default(),
        };
        self.effects.push(Effect::Send(connections.clone(), CoordinatorMessage::Start(start)));
        if let bytes @ 1.. = query.restart.scratch.condition_bytes {
            let command = CoordinatorMessage::Command(execution_id, StageCommand::SetConditionScratch(bytes));
            self.effects.push(Effect::Send(connections.clone(), command));
        }
        query.restart.crashes.is_attempt_suspect = placement.is_suspect;
        let absent = query.members.iter().enumerate().filter(|(_, member)| member.is_none());
        let absent_members = absent.map(|(index, _)| 1 << index).sum();
        self.set_phase(query_id, Phase::Running(Box::new(execution)));
        let query = &self.queries[&query_id];
        if query.restart.crashes.is_attempt_suspect {
            self.effects.extend(query.build_priority_update());
        }
        self.drive_stages(execution_id, now, |driver| driver.remove_members(absent_members));
    }

    /// Counts an attempt for each member of a unit, and returns where its result goes.
    fn begin_attempts(&mut self, unit_id: QueryId, now: Duration) -> Vec<Option<(AttemptId, ResultSpec)>> {
        let (members, mut results) =
            (self.list_members(unit_id), vec![None; self.queries[&unit_id].members.len().max(1)]);
        for &query_id in &members {
            let member_index = self.find_unit(&self.queries[&query_id]).1;
            let query = self.queries.get_mut(&query_id).expect("a member exists");
            query.statistics = query.build_statistics(now);
            query.statistics.attempt_count += 1;
            query.statistics.shared_with_count = members.len() as u32 - 1;
            query.restart.answered = query.restart.pending.take();
            query.placement_count += u32::from(query_id != unit_id);
            results[member_index] = Some((
                AttemptId { query_id, attempt: query.placement_count },
                query.submission.result.clone(),
            ));
            if query_id != unit_id {
                self.record_phase(
                    query_id,
                    Phase::Grouped { group_id: unit_id, member_index, is_running: true },
                );
            }
        }
        results
    }

    pub(super) fn handle_event(
        &mut self,
        execution_id: ExecutionId,
        from: ConnectionId,
        event: StageEvent,
        now: Duration,
    ) {
        let Some((query_id, _, partition)) = self.find_partition(execution_id, from) else { return };
        match event {
            StageEvent::Failed { error, stage } => {
                let peer = match error.get_failure().map(|failure| failure.resource) {
                    Some(Resource::Peer(peer)) => Some(peer),
                    _ => None,
                };
                self.handle_failure(query_id, from, stage, error, peer, now);
                self.revisit_waiting(now);
            }
            event => self.drive_stages(execution_id, now, |driver| driver.handle_event(partition, event)),
        }
    }

    pub(super) fn handle_metrics(
        &mut self,
        execution_id: ExecutionId,
        from: ConnectionId,
        metrics: ExecutionMetrics,
        now: Duration,
    ) {
        let Some((_, query, partition)) = self.find_partition(execution_id, from) else { return };
        query.record_metrics(partition, metrics, now);
        if let (Some(state), Phase::Running(execution)) = (&mut query.priority_state, &query.phase)
            && state.demote_on_overrun(execution.cpu_time).is_some()
        {
            let update = query.build_priority_update();
            self.effects.extend(update);
        }
    }

    /// Applies `update` to the execution's stages, unless it is not running.
    fn drive_stages(
        &mut self,
        execution_id: ExecutionId,
        now: Duration,
        update: impl FnOnce(&mut StageDriver),
    ) {
        let Some((query_id, query)) = self.find_live_query(execution_id) else { return };
        let (Phase::Running(execution), Some(placement)) = (&mut query.phase, &query.placement) else {
            return;
        };
        let driver = &mut execution.driver;
        driver.set_time(now);
        let was_reading = driver.is_reading();
        update(driver);
        let has_finished_reading = was_reading && !driver.is_reading();
        let is_wide = placement.connections.len() > 1;
        let completed = Vec::from_iter(std::iter::from_fn(|| {
            Some((driver.take_complete_member()?, driver.list_node_metrics()))
        }));
        if completed.is_empty() {
            self.apply_stage_actions(query_id);
            if has_finished_reading {
                self.dispatch_queued(now);
            }
            return;
        }
        let plan = query.plan.as_ref().expect("a running query has a plan").decoded.clone();
        self.failure_streak.take_if(|_| is_wide);
        for ((member_index, parts), node_metrics) in completed {
            let member = self.select_members(query_id, 1 << member_index)[0];
            let attempt_id = AttemptId { query_id: member, attempt: self.queries[&member].placement_count };
            self.end_query(
                member,
                Ok(Completion { attempt_id, parts, plan: plan.clone(), member_index, node_metrics }),
                now,
            );
        }
        self.dispatch_queued(now);
    }

    pub(super) fn apply_stage_actions(&mut self, query_id: QueryId) {
        let Some(Query { phase: Phase::Running(execution), placement: Some(placement), .. }) =
            self.queries.get_mut(&query_id)
        else {
            return;
        };
        let (driver, execution_id) = (&mut execution.driver, placement.execution_id);
        let effects = Vec::from_iter(driver.take_actions().into_iter().map(|action| match action {
            StageAction::Send(partitions, command) => Effect::Send(
                placement.connections[partitions.start as usize..partitions.end as usize].to_vec(),
                CoordinatorMessage::Command(execution_id, command),
            ),
            StageAction::ListSplits(scan, predicate) => {
                Effect::Direct(query_id, Directive::ListSplits(execution_id, scan, predicate))
            }
            StageAction::StartSplitTimer(scan) => {
                Effect::Direct(query_id, Directive::StartSplitTimer(execution_id, scan))
            }
        }));
        self.effects.extend(effects);
    }
}
