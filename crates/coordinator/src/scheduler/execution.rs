//! An execution from its start to its completion.

use std::time::Duration;

use plimsoll_protocol::Result;
use plimsoll_protocol::control::{ConnectionId, CoordinatorMessage, ExecutionStart};
use plimsoll_protocol::execution::{AttemptId, ExecutionId, ExecutionMetrics, QueryId, StageEvent};
use plimsoll_protocol::plan::ScanId;
use plimsoll_protocol::scan::Split;

use super::query::{Completion, Execution, Phase, Placement};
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
                let Some((query_id, _)) = self.find_live_query(execution_id) else { return };
                self.fail_execution(query_id, error, now);
                self.revisit_waiting(now);
            }
        }
    }

    /// Answers [`Directive::StartSpreadTimer`].
    pub fn end_spreading(&mut self, execution_id: ExecutionId, scan: ScanId, now: Duration) {
        self.drive_stages(execution_id, now, |driver| driver.end_spreading(scan));
    }

    /// Starts a query whose slots have all been granted.
    pub(super) fn start_execution(&mut self, query_id: QueryId, now: Duration) {
        let query = self.queries.get_mut(&query_id).expect("a requesting query exists");
        let (Some(placement), Some(plan), Some(priority)) =
            (&query.placement, &query.plan, query.get_priority())
        else {
            unreachable!("a requesting query has a placement, a plan and a priority");
        };
        let Placement { execution_id, ref connections, .. } = *placement;
        let start = ExecutionStart {
            execution_id,
            attempt_id: AttemptId { query_id, attempt: query.placement_count },
            plan: plan.encoded.clone(),
            peers: connections
                .iter()
                .map(|connection| self.membership.get_peer(*connection).clone())
                .collect(),
            weights: connections.iter().map(|connection| self.membership.get_weight(*connection)).collect(),
            priority,
            result: query.submission.result.clone(),
        };
        let has_caches =
            self.membership.find_minimum(connections, |worker| worker.has_input_cache.into()) == Some(1);
        let caching_workers: Vec<_> =
            start.peers.iter().filter(|_| has_caches).map(|peer| peer.worker_id).collect();
        let execution = Execution {
            driver: StageDriver::start(
                plan.decoded.clone(),
                start.weights.clone(),
                &caching_workers,
                &self.split_reassignments,
                StageRecorder::new(&start.peers, now),
            ),
            metrics: vec![ExecutionMetrics::default(); connections.len()],
            cpu_time: Duration::ZERO,
            last_active_time: now,
            stragglers: Default::default(),
        };
        self.effects.push(Effect::Send(connections.clone(), CoordinatorMessage::Start(start)));
        query.statistics = query.build_statistics(now);
        query.statistics.attempt_count += 1;
        query.restart.pending = None;
        self.set_phase(query_id, Phase::Running(Box::new(execution)));
        self.drive_stages(execution_id, now, |_| {});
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
            StageEvent::Failed { error, peer } => {
                self.handle_failure(query_id, from, error, peer, now);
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
        update(driver);
        if driver.is_complete() {
            let (parts, node_metrics) = driver.take_output();
            let attempt_id = AttemptId { query_id, attempt: query.placement_count };
            let was_isolated = query.needs_isolated_retry();
            if placement.connections.len() > 1 {
                self.failure_streak = None;
            }

            self.end_query(query_id, Ok(Completion { attempt_id, parts, node_metrics }), now);
            return if was_isolated { self.revisit_waiting(now) } else { self.dispatch_queued(now) };
        }
        let effects = Vec::from_iter(driver.take_actions().into_iter().map(|action| match action {
            StageAction::Send(partitions, command) => Effect::Send(
                placement.connections[partitions.start as usize..partitions.end as usize].to_vec(),
                CoordinatorMessage::Command(execution_id, command),
            ),
            StageAction::ListSplits(scan, predicate) => {
                Effect::Direct(query_id, Directive::ListSplits(execution_id, scan, predicate))
            }
            StageAction::StartSpreadTimer(scan) => {
                Effect::Direct(query_id, Directive::StartSpreadTimer(execution_id, scan))
            }
        }));
        self.effects.extend(effects);
    }
}
