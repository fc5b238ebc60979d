//! Turns the failures of workers into [interruptions](Interruption) of queries, and applies the retry policy's decisions.

use std::collections::BTreeSet;
use std::time::Duration;

use plimsoll_protocol::control::{
    ClusterShape, ConnectionId, CoordinatorMessage, LEASE_DURATION, Registration,
};
use plimsoll_protocol::execution::{ExecutionId, Peer, QueryId, ScratchDemand};
use plimsoll_protocol::failure::{Cause, Failure, Resource};
use plimsoll_protocol::plan::StageId;
use plimsoll_protocol::sharing::MemberSet;
use plimsoll_protocol::speed::{RESOURCE_NAMES, SPILL_DISK_INDEX};
use plimsoll_protocol::steps::Step;
use plimsoll_protocol::{Error, ErrorKind, error};

use super::Scheduler;
use super::blame::classify_loss;
use super::execution::{Execution, LinkFailure, Run, StorageFailure, Unit};
use super::faults::Component;
use super::health::Diagnosis;
use super::heartbeat::MIN_SILENCE_TIMEOUT;
use super::placement::{Capacity, Requirements, is_avoidable};
use super::priority::PriorityState;
use super::query::{Obstacle, Phase, Query};
use super::retry::{
    Attempt, Decision, FAULT_TIMEOUT, History, Interruption, MAX_DETECTION_DURATION, Restart, Symptom,
    is_worker_specific,
};
use super::speed::Outlier;

pub fn build_no_worker_error() -> Error {
    error!(
        InsufficientResources,
        "no worker has been available for at least {LEASE_DURATION:?}; see system.workers"
    )
}

/// Returns the error of a query that is blocked once more at the deadline of an outage that several workers have reported. Its
/// present worker would report that too late. A later wait for storage is no evidence of the same outage.
fn find_outage_error(history: &History, run: &Run, now: Duration) -> Option<Error> {
    let is_due = history.find_shared_outage_age(now)?.checked_sub(FAULT_TIMEOUT)? < 2 * MIN_SILENCE_TIMEOUT;
    let cause = history.find_last_error(Symptom::is_fault)?;
    (is_due && !run.is_computing(now) && run.describe_wait(now).is_none()).then(|| {
        Error::new(cause.kind, format!("{cause}; no worker has reached the storage within {FAULT_TIMEOUT:?}"))
    })
}

/// Whether `error` is a data exception or a cardinality violation.
fn is_caused_by_rows(error: &Error) -> bool {
    matches!(&error.kind.get_sqlstate()[..2], "21" | "22")
}

fn is_link_error(error: &Error) -> bool {
    matches!(error.get_failure(), Some(Failure { resource: Resource::Peer(_), .. }))
}

impl Scheduler {
    pub fn add_worker(&mut self, connection: ConnectionId, registration: Registration, now: Duration) {
        let (worker_id, was_reset) = (registration.peer.worker_id, registration.was_reset);
        if let Some(previous) = self.membership.find_connection(worker_id) {
            self.disconnect_worker(previous, "it reconnected", None, now);
        }
        tracing::info!(address = %registration.peer.exchange_address, registration.pid, "worker registered");
        self.clock.observe_time(registration.cluster_time, now);
        self.is_placement_stale = true;
        if let Some(predecessor_uptime) = self.membership.add_worker(connection, registration, now) {
            self.health.record_replacement(&self.membership[connection], predecessor_uptime, now);
        }
        if was_reset
            && self.workload.queries.values().any(|query| query.get_history().has_lost_worker(worker_id))
        {
            self.health.faults.record_fault(worker_id, Component::Process, now);
        }
    }

    /// Handles the end of a connection.
    pub fn remove_worker(&mut self, connection: ConnectionId, reason: &str, now: Duration) {
        if self.membership.find_member(connection).is_some() {
            self.disconnect_worker(connection, reason, None, now);
        }
    }

    /// `suspect_id` is the execution that the worker has [blamed](super::blame).
    pub(super) fn disconnect_worker(
        &mut self,
        connection: ConnectionId,
        reason: &str,
        suspect_id: Option<ExecutionId>,
        now: Duration,
    ) {
        let member = &self.membership[connection];
        let error = error!(
            ConnectionFailure,
            "worker {} was lost: {reason}", member.registration.peer.exchange_address
        );
        tracing::info!("{error}");
        let loss = Interruption {
            age: member.heartbeats.get_silence_duration(),
            unreachable_worker_id: Some(member.get_id()),
            ..Interruption::new(Symptom::Unreachable, error, now)
        };
        let crash_count = self.health.count_crashes(member, now);
        for execution_id in self.workload.find_executions(|execution| execution.is_running_on(connection)) {
            let symptom = classify_loss(&self.membership[connection], execution_id, suspect_id);
            self.interrupt_members(execution_id, MemberSet::MAX, Interruption { symptom, ..loss.clone() });
        }
        self.membership.remove_worker(connection, crash_count, now);
        self.workload.effects.push(super::Effect::Close(connection));
        self.is_placement_stale = true;
    }

    /// Interrupts the executions that have waited long enough for a worker, or for a link between two.
    pub(super) fn detect_faults(&mut self, now: Duration) {
        self.membership.advance_tick(now);
        // A query that a fault has interrupted may meet it again.
        let interrupted = self.workload.queries.values().filter(|query| query.get_history().has_fault());
        let retention_time = interrupted.map(|query| query.submitted_at).fold(now, Duration::min);
        for (connection, diagnosis) in self.health.advance_tick(&self.membership, retention_time, now) {
            match diagnosis {
                Diagnosis::LeaseExpired => self.disconnect_worker(connection, "its lease expired", None, now),
                Diagnosis::Silent(age) => {
                    let silence = self.describe_worker_fault(
                        connection,
                        Symptom::Unreachable,
                        "does not respond",
                        age,
                        now,
                    );
                    self.avoid_workers(&[[connection; 2]], &silence, |execution, run| {
                        age >= run.compute_work_at_risk(age, now).min(LEASE_DURATION)
                            || execution.may_repeat_task(connection, age, now)
                    });
                }
                Diagnosis::SlowLink(age) => {
                    let slowness = self.describe_worker_fault(
                        connection,
                        Symptom::Slowness,
                        "has a slow control link",
                        age,
                        now,
                    );
                    self.avoid_workers(&[[connection; 2]], &slowness, |_, run| {
                        age >= run.compute_work_at_risk(age, now).min(MAX_DETECTION_DURATION)
                    });
                }
            }
        }
        for execution_id in Vec::from_iter(self.workload.executions.keys().copied()) {
            let execution = self.workload.executions.get_mut(&execution_id);
            if let Some(failure) = execution.and_then(|execution| execution.take_link_failure(now)) {
                self.handle_link_failure(execution_id, failure, now);
            }
            let execution = self.workload.executions.get_mut(&execution_id);
            if let Some(failure) = execution.and_then(|execution| execution.take_storage_failure(now)) {
                self.handle_storage_failure(execution_id, failure, now);
            }
        }
        self.exclude_isolated_workers(now);
    }

    fn exclude_isolated_workers(&mut self, now: Duration) {
        let mut isolated = self.connectivity.take_isolated_workers(now);
        isolated.retain(|connection| self.membership.find_member(*connection).is_some());
        for &connection in &isolated {
            self.health.faults.record_isolation(self.membership[connection].get_id(), now);
            self.health.record_link_success();
        }
        for connection in isolated {
            let Peer { worker_id, exchange_address } = *self.membership.get_peer(connection);
            let error = error!(ConnectionFailure, "worker {exchange_address} cannot reach other workers")
                .with_failure(Resource::Peer(worker_id), Cause::Unresponsive);
            tracing::warn!("{error}");
            let interruption = Interruption::new(Symptom::Unreachable, error, now);
            self.avoid_workers(&[[connection; 2]], &interruption, |_, run| run.metrics.len() > 1);
        }
    }

    /// Interrupts an execution that is not shared. The errors of most workers at once exclude only the first.
    fn handle_storage_failure(&mut self, execution_id: ExecutionId, held: StorageFailure, now: Duration) {
        let StorageFailure { error, reporter, other_reporters, reported_at } = held;
        let failure = error.get_failure().expect("a storage error has a failure");
        if 2 * other_reporters.len() < self.membership.count_healthy_workers() {
            for &other in &other_reporters {
                self.record_storage_fault(execution_id, MemberSet::MAX, other, failure, now);
            }
        }
        let symptom = self.record_failure(execution_id, MemberSet::MAX, reporter, failure, now);
        let other_reporter_ids =
            other_reporters.iter().map(|other| self.membership[*other].get_id()).collect();
        let interruption = Interruption {
            other_reporter_ids,
            ..Interruption::from_held_error(symptom, error, reported_at, now)
        };
        self.interrupt_members(execution_id, MemberSet::MAX, interruption);
    }

    pub(super) fn handle_outlier(&mut self, connection: ConnectionId, outlier: Outlier, now: Duration) {
        let (resource, age) = (RESOURCE_NAMES[outlier.resource_index], now - outlier.started_at);
        tracing::warn!(address = %self.membership.get_peer(connection).exchange_address, resource, "leaving out a slow worker");
        self.is_placement_stale = true;
        // The idle disks may be as slow. Their samples arrive before an execution moves.
        if outlier.is_nominal && outlier.resource_index == SPILL_DISK_INDEX {
            let connections = self.membership.begin_disk_probes(now);
            self.workload.effects.push(super::Effect::Send(connections, CoordinatorMessage::ProbeSpillDisk));
        }
        let slowness = self.describe_worker_fault(
            connection,
            Symptom::Slowness,
            &format!("has a slow {resource}"),
            age,
            now,
        );
        self.avoid_workers(&[[connection; 2]], &slowness, |_, run| {
            age >= outlier.compute_timeout(run.compute_work_at_risk(age, now))
        });
    }

    fn describe_worker_fault(
        &self,
        connection: ConnectionId,
        symptom: Symptom,
        description: &str,
        age: Duration,
        now: Duration,
    ) -> Interruption {
        let error = error!(
            ConnectionFailure,
            "worker {} {description}",
            self.membership.get_peer(connection).exchange_address
        );
        let unreachable_worker_id = Some(self.membership[connection].get_id());
        Interruption { age, unreachable_worker_id, ..Interruption::new(symptom, error, now) }
    }

    fn handle_link_failure(&mut self, execution_id: ExecutionId, failure: LinkFailure, now: Duration) {
        let LinkFailure { links, mut error, reported_at } = failure;
        let interruption =
            Interruption::from_held_error(Symptom::Unreachable, error.clone(), reported_at, now);
        self.interrupt_members(execution_id, MemberSet::MAX, interruption.clone());
        let (mut pairs, mut has_network_failed) = (Vec::new(), false);
        for (reporter, peer_id) in links {
            let Some(peer) = self.membership.find_connection(peer_id) else { continue };
            has_network_failed = self.health.record_link_failure(
                self.membership[reporter].get_id(),
                &self.membership[peer],
                now,
            );
            pairs.push([reporter, peer]);
        }
        self.avoid_workers(&pairs, &interruption, |_, _| true);
        self.workload.effects.extend(self.connectivity.start_check(&self.membership, &self.health, now));
        // Probes end attempts in quick succession, each of which may still rule out further links.
        if has_network_failed && !error.has_cause(Cause::Unresponsive) {
            error.message +=
                &format!("; no query has completed in {MAX_DETECTION_DURATION:?} of repeated faults");
            for query_id in self.workload.find_queries(|query| {
                !self.workload.is_running(query)
                    && query.submitted_at + MAX_DETECTION_DURATION <= now
                    && query.plan.as_ref().map_or(query.cache.is_plan_stale, |plan| plan.width > 1)
            }) {
                self.end_query(query_id, Err(error.clone()), now);
            }
        }
    }

    /// Interrupts each execution on both workers of one of `pairs` that `is_due`, if its next attempt would leave out one
    /// of those. The fault of a single worker pairs it with itself.
    fn avoid_workers(
        &mut self,
        pairs: &[[ConnectionId; 2]],
        interruption: &Interruption,
        is_due: impl Fn(&Execution, &Run) -> bool,
    ) {
        let may_leave = |query: &Query| {
            interruption.symptom != Symptom::Slowness || query.get_history().may_leave_slow_worker()
        };
        for execution_id in self.workload.find_executions(|execution| {
            let is_used =
                |pair: &&[ConnectionId; 2]| pair.iter().all(|worker| execution.is_running_on(*worker));
            let workers = Vec::from_iter(pairs.iter().filter(is_used).flatten().copied());
            !workers.is_empty()
                && execution.run.as_deref().is_some_and(|run| is_due(execution, run))
                && self.workload.iterate_members(&execution.unit).all(may_leave)
                && is_avoidable(&self.membership, &self.health, &execution.requirements, &workers)
        }) {
            self.interrupt_members(execution_id, MemberSet::MAX, interruption.clone());
        }
    }

    pub(super) fn handle_preemption(&mut self, execution_id: ExecutionId, now: Duration) {
        if self.workload.executions.contains_key(&execution_id) {
            let error = error!(InsufficientResources, "another query needed its memory or threads");
            self.interrupt_members(
                execution_id,
                MemberSet::MAX,
                Interruption::new(Symptom::Preemption, error, now),
            );
        }
        self.workload.surrender_slots(execution_id);
    }

    /// Handles a unit whose minimum reservation a worker with `pool_bytes` does not admit.
    pub(super) fn handle_refusal(&mut self, unit: &Unit, pool_bytes: u64, error: Error, now: Duration) {
        let symptom =
            Symptom::Refusal(self.check_larger_worker(unit, Capacity::infer_from_refusal(pool_bytes)));
        let attempt = Attempt { is_shared: unit.is_shared(), ..Attempt::default() };
        self.interrupt_queries(
            unit.select_members(MemberSet::MAX),
            Interruption { attempt, ..Interruption::new(symptom, error, now) },
        );
    }

    /// Returns `insufficient` if a worker that is available, or was so recently, exceeds it.
    fn check_larger_worker(&self, unit: &Unit, insufficient: Capacity) -> Option<Capacity> {
        let mut requirements = self.workload.get_requirements(unit);
        requirements.insufficient_capacities.push(insufficient);
        (!self.has_worker_wait_expired(&requirements, Duration::MAX)).then_some(insufficient)
    }

    /// A narrowed execution tries all workers again, rather than wait for a larger one that it cannot use now.
    fn describe_shortage(
        &self,
        execution: &Execution,
        scratch: ScratchDemand,
        insufficient: Capacity,
    ) -> Symptom {
        let requirements = &execution.requirements;
        let has_usable_worker = self.membership.iterate_members().any(|(_, member)| {
            member.is_healthy()
                && member.meets_requirements(requirements)
                && member.get_capacity().exceeds_all(&[insufficient])
                && !requirements.failed_worker_ids.contains(&member.get_id())
        });
        let may_wait =
            has_usable_worker || !requirements.is_narrowed() || scratch != ScratchDemand::default();
        Symptom::Shortage(
            scratch,
            self.check_larger_worker(&execution.unit, insufficient).filter(|_| may_wait),
        )
    }

    /// Answers [`super::Directive::Plan`] for `shape`. The planner has its own retries, so only a changed file is retried.
    pub fn fail_planning(&mut self, query_id: QueryId, shape: ClusterShape, error: Error, now: Duration) {
        if self.workload.queries.get(&query_id).is_some_and(|query| query.phase == Phase::Planning(shape)) {
            let change = error.get_failure().filter(|failure| failure.cause == Cause::Changed);
            let symptom = change.map_or(Symptom::QueryError, Symptom::from_coordinator_failure);
            self.interrupt_queries(vec![query_id], Interruption::new(symptom, error, now));
        }
    }

    /// Handles an error of a running execution. `reporter` is `None` for one of the coordinator.
    pub(super) fn handle_failure(
        &mut self,
        execution_id: ExecutionId,
        reporter: Option<ConnectionId>,
        stage: Option<StageId>,
        mut error: Error,
        now: Duration,
    ) {
        let Some(Execution { run: Some(run), unit, requirements, partitions, .. }) =
            self.workload.executions.get_mut(&execution_id)
        else {
            return;
        };
        if stage.is_some_and(|stage| run.driver.is_dropped(stage)) {
            return;
        }
        // The next execution repeats the merge, and meets again any error that is not this worker's own.
        if run.fencing_start_time.is_some() {
            let is_task_lost = stage.map_or(!is_link_error(&error), |stage| {
                unit.plan.decoded.get_step(stage) != Some(Step::Merge)
            });
            partitions.retain(|connection, _| !is_task_lost || Some(*connection) != reporter);
            self.workload.has_changed = true;
            return;
        }
        let identify_failure =
            |error: &Error| error.get_failure().map(|failure| (failure.resource, failure.cause));
        if let Some(held) = &mut run.storage_failure {
            let is_same = identify_failure(&held.error) == identify_failure(&error);
            held.other_reporters.extend(reporter.filter(|reporter| is_same && *reporter != held.reporter));
            return;
        }
        if let Some((reporter, failure)) = reporter.zip(error.get_failure())
            && requirements.collects_storage_errors
            && run.metrics.len() > 1
            && (is_worker_specific(failure)
                || failure.cause == Cause::Changed && failure.resource != Resource::Cache)
        {
            let other_reporters = BTreeSet::new();
            run.storage_failure = Some(StorageFailure { error, reporter, other_reporters, reported_at: now });
            return;
        }
        let (mut owners, is_shared) =
            (stage.map_or(MemberSet::MAX, |stage| run.driver.get_members(stage)), unit.is_shared());
        if is_shared && error.kind == ErrorKind::InsufficientResources {
            run.eviction_cpu_time = run.cpu_time;
            for query_id in unit.select_members(owners) {
                let query = self.workload.queries.get_mut(&query_id).expect("a member has not ended");
                query
                    .priority_state
                    .iter_mut()
                    .for_each(|state| state.demote_on_eviction(&unit.priority_state));
            }
        }
        let reads_cache = !unit.plan.decoded.cached_inputs.is_empty();
        let symptom = match (error.get_failure(), reporter) {
            (None, Some(_)) if reads_cache && !is_shared && is_caused_by_rows(&error) => {
                Symptom::CachedQueryError
            }
            (Some(Failure { resource: Resource::Peer(peer_id), .. }), Some(reporter)) => {
                let first_failure = LinkFailure { links: BTreeSet::new(), error, reported_at: now };
                run.link_failure.get_or_insert(first_failure).links.insert((reporter, peer_id));
                return;
            }
            (Some(failure), Some(reporter)) => {
                self.record_failure(execution_id, owners, reporter, failure, now)
            }
            (failure, _) => failure.map_or(Symptom::QueryError, Symptom::from_coordinator_failure),
        };
        match symptom {
            Symptom::Storage { resource: Resource::SpillDisk, .. } => owners = MemberSet::MAX,
            Symptom::Storage { .. } if is_shared && !owners.is_power_of_two() && !symptom.is_file_error() => {
                // The text could name a file of another user's query.
                tracing::warn!(%error, "a shared pass failed");
                error.message = "a shared pass could not access its storage".into();
            }
            _ => {}
        }
        self.interrupt_members(execution_id, owners, Interruption::new(symptom, error, now));
    }

    /// Updates the health of `reporter` unless the query has only outgrown it, and returns the symptom for `owners`.
    fn record_failure(
        &mut self,
        execution_id: ExecutionId,
        owners: MemberSet,
        reporter: ConnectionId,
        failure: Failure,
        now: Duration,
    ) -> Symptom {
        let (execution, member) = (&self.workload.executions[&execution_id], &self.membership[reporter]);
        let Failure { resource, cause, .. } = failure;
        match (resource, cause) {
            (Resource::Cache, _) => return Symptom::Cache(cause),
            (Resource::Memory, _) => {
                let metrics = execution.run.iter().flat_map(|run| &run.metrics);
                let scratch = metrics
                    .map(|metrics| metrics.refused_scratch)
                    .fold(ScratchDemand::default(), ScratchDemand::compute_union);
                let capacities =
                    execution.connections.iter().map(|worker| self.membership[*worker].get_capacity());
                let insufficient = Capacity::infer_from_memory(member.get_capacity(), capacities);
                return self.describe_shortage(execution, scratch, insufficient);
            }
            // The cache may have concentrated rows on one worker that an exchange would spread.
            (_, Cause::QuotaExceeded)
                if !execution.unit.is_shared() && !execution.unit.plan.decoded.cached_inputs.is_empty() =>
            {
                return Symptom::Cache(cause);
            }
            (_, Cause::QuotaExceeded) => {
                let insufficient = Capacity::infer_from_spill_quota(member.get_capacity());
                return self.describe_shortage(execution, ScratchDemand::default(), insufficient);
            }
            _ => {}
        }
        let (mut requirements, reporter_id) = (execution.requirements.clone(), member.get_id());
        self.record_storage_fault(execution_id, owners, reporter, failure, now);
        requirements.denied_worker_ids.extend((cause == Cause::Denied).then_some(reporter_id));
        let is_avoidable = is_avoidable(&self.membership, &self.health, &requirements, &[reporter]);
        Symptom::Storage { resource, cause, reporter_id: Some(reporter_id), is_avoidable }
    }

    fn record_storage_fault(
        &mut self,
        execution_id: ExecutionId,
        owners: MemberSet,
        reporter: ConnectionId,
        Failure { resource, cause, .. }: Failure,
        now: Duration,
    ) {
        let reporter_id = self.membership[reporter].get_id();
        let query_ids = self.workload.executions[&execution_id].unit.select_members(owners);
        // A query may fill any disk by itself. A fill is not retried, and so could confirm no report.
        let has_retry = query_ids.iter().any(|query_id| !self.workload.queries[query_id].cache.is_fill);
        if matches!(resource, Resource::Store | Resource::Location(_)) || cause == Cause::Full && has_retry {
            self.health.faults.record_report(reporter_id, resource, query_ids, now);
        } else {
            self.health.faults.record_fault(reporter_id, Component::Resource(resource), now);
        }
        self.is_placement_stale = true;
    }

    fn interrupt_members(
        &mut self,
        execution_id: ExecutionId,
        selection: MemberSet,
        interruption: Interruption,
    ) {
        let was_fencing = self.workload.executions[&execution_id].is_fencing();
        self.begin_fencing(execution_id, selection, &interruption);
        if was_fencing && interruption.symptom.keeps_outputs() {
            return;
        }
        let execution = &self.workload.executions[&execution_id];
        let query_ids = execution.unit.select_members(selection);
        // A preemption discards the outputs, but the members are restarts already, and keep their deadline.
        if was_fencing && interruption.symptom == Symptom::Preemption {
            return query_ids
                .into_iter()
                .for_each(|query_id| self.workload.set_phase(query_id, Phase::Unplaced));
        }
        let attempt = execution.describe_attempt(query_ids.len(), interruption.noticed_at);
        let connections = execution.connections.as_slice().into();
        let healthy_worker_count = self.membership.count_healthy_workers();
        self.interrupt_queries(
            query_ids,
            Interruption { attempt, connections, healthy_worker_count, ..interruption },
        );
    }

    /// Applies the retry policy to each query.
    pub(super) fn interrupt_queries(&mut self, query_ids: Vec<QueryId>, mut interruption: Interruption) {
        // A refusal ends no attempt, so a restart keeps its deadline.
        let is_refusal = matches!(interruption.symptom, Symptom::Refusal(_));
        if interruption.separates_members() {
            if !is_refusal {
                tracing::warn!(member_count = query_ids.len(), error = %interruption.error, "retrying the members of a shared pass alone");
            }
            // The text could describe another user's query.
            interruption.error.message = "the query could not finish in a shared pass".into();
        }
        interruption.last_recovery_time = self.last_recovery_time;
        let Interruption { symptom, ref error, noticed_at: now, .. } = interruption;
        for query_id in query_ids {
            let query = self.workload.get_query_mut(query_id);
            query.update_history(|history| history.record_interruption(interruption.clone()));
            query.cache.begin_attempt();
            query.cache.is_plan_stale |=
                matches!(symptom, Symptom::Cache(_) | Symptom::CachedQueryError | Symptom::Abort);
            // A fill is retried only for what is no fault: its waiters decide about the rest.
            if query.cache.is_fill && !matches!(symptom, Symptom::Preemption | Symptom::Shortage(_, None)) {
                match symptom.interrupts_waiters() {
                    true => self.interrupt_fill(query_id, &interruption),
                    false => self.end_query(query_id, Err(error.clone()), now),
                }
                continue;
            }
            let (restart, is_demoted) = match query.get_history().decide_retry() {
                Decision::Fail(error) => {
                    self.end_query(query_id, Err(error), now);
                    continue;
                }
                Decision::Restart { delay, is_demoted } => {
                    let delay = delay.max(query.get_history().compute_backoff(query_id));
                    (Some(Restart::new(interruption.clone(), delay, is_demoted)), is_demoted)
                }
                Decision::Requeue { is_demoted } => (None, is_demoted),
                Decision::RefreshSnapshot => {
                    query.update_history(History::begin_snapshot);
                    query.plan = None;
                    self.is_placement_stale |= self.health.faults.resolve_reports(query_id, false);
                    (None, false)
                }
            };
            if restart.is_none() || !symptom.keeps_outputs() || !self.workload.is_fencing(query_id) {
                self.workload.set_phase(query_id, Phase::Unplaced);
            }
            if is_refusal && !interruption.separates_members() {
                continue;
            }
            let query = self.workload.get_query_mut(query_id);
            if symptom == Symptom::CachedQueryError {
                tracing::info!(%query_id, %error, "running a query again without the partition cache");
                query.statistics.retry_reason.get_or_insert_with(|| error.message.clone());
                continue;
            }
            query.statistics.retry_reason = Some(error.message.clone());
            if !is_refusal {
                query.restart = restart;
            }
            if is_demoted {
                query.reset_origin(self.clock.convert_time(now));
            }
            if symptom == Symptom::Preemption {
                tracing::warn!(%query_id, "requeueing a preempted query");
                query.priority_state.iter_mut().for_each(PriorityState::demote_on_preemption);
            } else if !interruption.separates_members() {
                tracing::warn!(%query_id, attempt_count = query.statistics.attempt_count, %error, "retrying a query");
            }
        }
    }

    /// Fails the queries whose deadline has passed.
    pub(super) fn advance_recoveries(&mut self, now: Duration) {
        self.workload
            .queries
            .values_mut()
            .flat_map(|query| &mut query.restart)
            .for_each(Restart::advance_tick);
        for query_id in Vec::from_iter(self.workload.queries.keys().copied()) {
            let query = &self.workload.queries[&query_id];
            if let Some((run, _)) = self.workload.find_run(query) {
                if let Some(error) = find_outage_error(query.get_history(), run, now)
                    .filter(|_| !self.is_receiving_input(query))
                {
                    self.end_query(query_id, Err(error), now);
                }
            } else if let Some(error) = self.find_timeout_error(query, now) {
                self.end_query(query_id, Err(error), now);
            } else if let Some(restart) = self.find_late_restart(query, now) {
                self.workload.get_query_mut(query_id).restart = Some(restart);
            }
        }
    }

    /// Whether a worker of the running `query` receives bytes from a storage on which the query has had an error.
    fn is_receiving_input(&self, query: &Query) -> bool {
        let Phase::Assigned { execution_id, .. } = query.phase else { return false };
        let connections = &self.workload.executions[&execution_id].connections;
        let members =
            self.membership.iterate_members().filter(|(connection, _)| connections.contains(connection));
        members
            .flat_map(|(_, member)| &member.registration.status.delivering_resources)
            .any(|resource| query.get_requirements().resources.contains(resource))
    }

    /// A preemption, or any other interruption that only requeues a query, may end an attempt that an unnoticed fault
    /// has already hit. So the query becomes a restart if a worker of that attempt turns out to be unusable.
    fn find_late_restart(&self, query: &Query, now: Duration) -> Option<Restart> {
        let requeue = query.get_history().find_recent_requeue(now).filter(|_| query.restart.is_none())?;
        let candidates = self.list_candidates(query.get_requirements());
        let is_faulty = |&connection: &ConnectionId| {
            !candidates.contains_all(&[connection])
                && self
                    .health
                    .list_reliable(&self.membership, None, |member| {
                        member.meets_requirements(query.get_requirements())
                    })
                    .binary_search(&connection)
                    .is_err()
        };
        requeue.connections.iter().any(is_faulty).then(|| Restart::new(requeue.clone(), Duration::ZERO, true))
    }

    /// Whether a query that has waited for `wait_duration` gives up on a worker that meets `requirements`. It waits for at least
    /// a lease, in which every live worker registers.
    pub(super) fn has_worker_wait_expired(
        &self,
        requirements: &Requirements,
        wait_duration: Duration,
    ) -> bool {
        wait_duration >= LEASE_DURATION
            && self
                .membership
                .find_unavailable_duration(requirements)
                .is_none_or(|duration| duration >= FAULT_TIMEOUT)
    }

    fn find_timeout_error(&self, query: &Query, now: Duration) -> Option<Error> {
        let obstacle = match query.phase {
            _ if self.placer.get_usable().shape.is_none() => Some(Obstacle::NoWorker),
            Phase::Blocked(obstacle) => Some(obstacle),
            _ => None,
        };
        let history = query.get_history();
        let has_expired = query.restart.as_ref().is_some_and(Restart::has_expired)
            || obstacle == Some(Obstacle::StorageOutage)
                && history.find_shared_outage_age(now) >= Some(FAULT_TIMEOUT)
            || obstacle.is_some()
                && self.has_worker_wait_expired(query.get_requirements(), now - query.submitted_at);
        if !has_expired {
            return None;
        }
        match (obstacle, &query.restart) {
            (Some(Obstacle::NoWorker), None) => Some(build_no_worker_error()),
            (Some(Obstacle::NoWorker), Some(restart)) => Some(error!(
                InsufficientResources,
                "{}, and {}",
                restart.interruption.error,
                build_no_worker_error()
            )),
            (Some(Obstacle::NoLargeWorker), _) => history
                .find_last_error(|symptom| matches!(symptom, Symptom::Shortage(..) | Symptom::Refusal(_)))
                .cloned(),
            _ => {
                let (cause, reason) =
                    (history.find_last_error(Symptom::is_fault)?, self.workload.describe_phase(query.phase)?);
                Some(Error::new(
                    cause.kind,
                    format!(
                        "{cause}; the retry has not started within {FAULT_TIMEOUT:?} of the fault: {reason}"
                    ),
                ))
            }
        }
    }
}
