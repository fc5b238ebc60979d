//! An attempt from its start to its completion or failure.

use std::time::Duration;

use plimsoll_protocol::control::{AttemptStart, ConnectionId, CoordinatorMessage};
use plimsoll_protocol::execution::{AttemptId, AttemptMetrics, QueryId, StageCommand, StageEvent, WorkerId};
use plimsoll_protocol::plan::ScanId;
use plimsoll_protocol::scan::Split;
use plimsoll_protocol::{Error, ErrorKind};

use super::query::{Completion, Phase, Placement, Query, Retry};
use super::stages::{StageAction, StageDriver};
use super::{Directive, Effect, Scheduler};

/// Bounds the harm that a query does if it is what makes workers fail.
const MAX_FAILURE_COUNT: u32 = 4;
/// How long a suspect's last attempt waits for those of other suspects. It then starts regardless.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(30);
/// How often one query is restarted to avoid a slow disk or a cut link. That does not count as a failure.
const MAX_MOVE_COUNT: u32 = 3;
/// The delay before the first retry after a storage error. It doubles with each attempt.
const STORAGE_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) fn build_release(placement: Placement) -> Effect {
    Effect::Send(placement.connections, CoordinatorMessage::Release(placement.attempt_id))
}

/// Returns the delay before the next attempt, or `None` if another attempt would fail in the same way.
fn get_retry_delay(kind: ErrorKind, failure_count: u32) -> Option<Duration> {
    match kind {
        ErrorKind::ConnectionFailure | ErrorKind::SpillFailure | ErrorKind::DiskFull => Some(Duration::ZERO),
        ErrorKind::Io => Some(STORAGE_RETRY_DELAY * (1 << (failure_count - 1))),
        _ => None,
    }
}

impl Query {
    /// Returns whether each attempt but the last has lost a worker. The query then either kills workers, or has
    /// shared them with one that does. Suspects run one at a time, so that only the former fails.
    pub(super) fn is_suspect(&self) -> bool {
        self.loss_count == MAX_FAILURE_COUNT - 1
    }
}

impl Scheduler {
    /// Answers [`Directive::ListSplits`]. An empty batch ends the list.
    pub fn add_splits(
        &mut self,
        attempt_id: AttemptId,
        scan: ScanId,
        splits: Result<Vec<Split>, Error>,
        now: Duration,
    ) {
        match splits {
            Ok(splits) => self.drive_stages(attempt_id, now, |driver| driver.add_splits(scan, splits)),
            Err(error) if self.find_driver(attempt_id).is_some() => {
                self.fail_attempt(attempt_id.query_id, error, now);
                self.dispatch_queued(now);
            }
            Err(_) => {}
        }
    }

    /// Answers [`Directive::StartSpreadTimer`].
    pub fn end_spreading(&mut self, attempt_id: AttemptId, scan: ScanId, now: Duration) {
        self.drive_stages(attempt_id, now, |driver| driver.end_spreading(scan));
    }

    fn is_retry_delayed(&self, query: &Query, now: Duration) -> bool {
        query.retry.as_ref().is_some_and(|retry| {
            now < retry.start_time
                || query.is_suspect()
                    && now < retry.failed_at + ISOLATION_TIMEOUT
                    && self.queries.values().any(|other| other.is_suspect() && other.is_running())
        })
    }

    pub(super) fn tick_attempts(&mut self, now: Duration) {
        let placements = self.queries.values().filter_map(|query| query.placement.as_ref());
        let mut attempt_ids: Vec<_> = placements.map(|placement| placement.attempt_id).collect();
        attempt_ids.sort_unstable();
        attempt_ids
            .into_iter()
            .for_each(|attempt_id| self.drive_stages(attempt_id, now, StageDriver::handle_tick));
    }

    pub(super) fn start_if_granted(&mut self, query_id: QueryId, now: Duration) {
        if self.is_retry_delayed(&self.queries[&query_id], now) {
            return;
        }
        let query = self.queries.get_mut(&query_id).expect("a requesting query exists");
        let (Phase::Requesting { granted_count, .. }, Some(placement), Some(plan), Some(urgency)) =
            (&query.phase, &query.placement, &query.plan, &query.urgency)
        else {
            return;
        };
        let Placement { attempt_id, ref connections, .. } = *placement;
        if *granted_count < connections.len() {
            return;
        }
        let start = AttemptStart {
            attempt_id,
            plan: plan.encoded.clone(),
            estimated_memory_bytes: plan.decoded.estimated_memory_bytes,
            peers: connections
                .iter()
                .map(|connection| self.membership.get_peer(*connection).clone())
                .collect(),
            priority: urgency.priority,
            result: query.result.clone(),
        };
        let has_caches =
            self.membership.find_minimum(connections, |worker| worker.has_input_cache.into()) == Some(1);
        let caching_workers: Vec<_> =
            start.peers.iter().filter(|_| has_caches).map(|peer| peer.worker_id).collect();
        self.effects.push(Effect::Send(connections.clone(), CoordinatorMessage::Start(start)));
        query.statistics = query.build_statistics(now);
        query.statistics.attempt_count += 1;
        query.cpu_microseconds = 0;
        query.retry = None;
        let metrics = vec![AttemptMetrics::default(); connections.len()];
        let driver = StageDriver::start(plan.decoded.clone(), &caching_workers, &self.thieves);
        query.phase = Phase::Running { driver, metrics };
        self.drive_stages(attempt_id, now, |_| {});
    }

    pub(super) fn handle_event(
        &mut self,
        attempt_id: AttemptId,
        from: ConnectionId,
        event: StageEvent,
        now: Duration,
    ) {
        let Some((_, partition)) =
            self.find_partition(attempt_id, from).filter(|(query, _)| query.is_running())
        else {
            return;
        };
        match event {
            StageEvent::Failed { error, peer } => {
                self.record_fault(from, &error, peer, now);
                self.fail_attempt(attempt_id.query_id, error, now);
                self.revisit_waiting(now);
            }
            event => self.drive_stages(attempt_id, now, |driver| driver.handle_event(partition, event)),
        }
    }

    pub(super) fn handle_metrics(
        &mut self,
        attempt_id: AttemptId,
        from: ConnectionId,
        metrics: AttemptMetrics,
        now: Duration,
    ) {
        let Some((query, partition)) = self.find_partition(attempt_id, from) else { return };
        query.record_metrics(partition, metrics);
        let cpu_time = Duration::from_micros(query.cpu_microseconds);
        if let (Some(urgency), Some(placement)) = (&mut query.urgency, &query.placement)
            && let Some(priority) = urgency.demote_on_overrun(cpu_time, now)
        {
            let connections = placement.connections.clone();
            let message = CoordinatorMessage::Command(attempt_id, StageCommand::SetPriority(priority));
            self.effects.push(Effect::Send(connections, message));
        }
    }

    /// Retries a running query or ends it. The caller then calls [`Self::dispatch_queued`].
    pub(super) fn fail_attempt(&mut self, query_id: QueryId, mut error: Error, now: Duration) {
        let query = self.queries.get_mut(&query_id).expect("a running query exists");
        query.failure_count += 1;
        query.loss_count += u32::from(error.kind == ErrorKind::ConnectionFailure);
        let Some(delay) = get_retry_delay(error.kind, query.failure_count) else {
            return self.end_query(query_id, Err(error), now);
        };
        if query.failure_count == MAX_FAILURE_COUNT {
            error.message += &format!("; the query has failed {MAX_FAILURE_COUNT} times and is not retried");
            return self.end_query(query_id, Err(error), now);
        }
        tracing::warn!(%query_id, attempt_count = query.statistics.attempt_count, %error, "retrying a query");
        query.statistics.retry_reason = Some(error.message.clone());
        if let Some(urgency) = query.urgency.as_mut().filter(|_| error.kind == ErrorKind::Io) {
            // During an outage, it would otherwise use all its attempts before any later query had a turn.
            urgency.set_deadline(now);
        }
        let failed_width = query.plan.as_ref().map_or(0, |plan| plan.width);
        query.retry = Some(Retry { cause: error, failed_at: now, start_time: now + delay, failed_width });
        self.place_query(query_id, now);
    }

    /// Restarts the queries that use both workers of a fault, if one of those is now left out. Otherwise each would
    /// wait for its turn to run, and only then for a timeout of its own.
    pub(super) fn move_queries(&mut self, workers: [ConnectionId; 2], reason: &str, now: Duration) {
        let usable = self.membership.list_usable();
        if workers.iter().all(|worker| usable.contains(worker)) {
            return;
        }
        for query_id in self.find_queries(|query| workers.iter().all(|worker| query.uses_worker(*worker))) {
            let query = self.queries.get_mut(&query_id).expect("a found query exists");
            if query.is_running() {
                if query.statistics.attempt_count - query.failure_count > MAX_MOVE_COUNT {
                    continue;
                }
                tracing::warn!(%query_id, attempt_count = query.statistics.attempt_count, reason, "moving a query");
                query.statistics.retry_reason = Some(reason.into());
            }
            self.place_query(query_id, now);
        }
        self.dispatch_queued(now);
    }

    fn record_fault(&mut self, reporter: ConnectionId, error: &Error, peer: Option<WorkerId>, now: Duration) {
        let suspect = match error.kind {
            ErrorKind::SpillFailure | ErrorKind::DiskFull => Some(reporter),
            _ => peer.and_then(|peer| self.membership.find_connection(peer)),
        };
        if let Some(suspect) = suspect {
            self.membership.record_fault(reporter, suspect, now);
            if suspect != reporter {
                self.new_cuts.insert([reporter, suspect], error.message.clone());
            }
        }
    }

    fn find_driver(&mut self, attempt_id: AttemptId) -> Option<(&mut StageDriver, &[ConnectionId])> {
        let query = self.queries.get_mut(&attempt_id.query_id)?;
        let placement = query.placement.as_ref().filter(|placement| placement.attempt_id == attempt_id)?;
        let Phase::Running { driver, .. } = &mut query.phase else { return None };
        Some((driver, &placement.connections))
    }

    /// Applies `update` to the attempt's stages, unless the attempt is over.
    fn drive_stages(&mut self, attempt_id: AttemptId, now: Duration, update: impl FnOnce(&mut StageDriver)) {
        let query_id = attempt_id.query_id;
        let Some((driver, connections)) = self.find_driver(attempt_id) else { return };
        driver.set_time(now);
        update(driver);
        if driver.is_complete() {
            let (parts, node_metrics) = driver.take_output();
            self.end_query(query_id, Ok(Completion { attempt_id, parts, node_metrics }), now);
            return self.dispatch_queued(now);
        }
        let effects = driver.take_actions().into_iter().map(|action| match action {
            StageAction::Send(partitions, command) => Effect::Send(
                connections[partitions.start as usize..partitions.end as usize].to_vec(),
                CoordinatorMessage::Command(attempt_id, command),
            ),
            StageAction::ListSplits(scan) => {
                Effect::Direct(query_id, Directive::ListSplits(attempt_id, scan))
            }
            StageAction::StartSpreadTimer(scan) => {
                Effect::Direct(query_id, Directive::StartSpreadTimer(attempt_id, scan))
            }
        });
        let effects: Vec<_> = effects.collect();
        self.effects.extend(effects);
    }
}
