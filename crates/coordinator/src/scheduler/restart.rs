//! What becomes of a query whose execution cannot finish.
//!
//! A *restart* places the query again, with its priority. It is *charged* only if the query may be the cause: if
//! its storage or a spill disk fails, or for a [crash](super::crashes). A pause, a cut, a drain, a slow worker or a
//! preemption is never charged.
//!
//! A worker that reports a storage error is left out, since its mount, credentials or route may be the cause. If
//! another worker fails in the same query, the storage is the cause, and both return when the query ends. Credentials
//! are each worker's own, so a denial shows a fault of the storage only if the query fails with one.
//!
//! After any of these functions, the caller calls [`Scheduler::revisit_waiting`].

use std::collections::BTreeMap;
use std::time::Duration;

use plimsoll_protocol::control::{ConnectionId, Precedence, TICK_INTERVAL};
use plimsoll_protocol::execution::{ExecutionId, QueryId, ScratchDemand, WorkerId};
use plimsoll_protocol::plan::StageId;
use plimsoll_protocol::sharing::MemberSet;
use plimsoll_protocol::{Error, ErrorKind, error};
use plimsoll_store::is_upload_timeout;

use super::Scheduler;
use super::crashes::CrashRecord;
use super::groups::SEPARATION_REASON;
use super::membership::Capacity;
use super::priority::PriorityState;
use super::query::{Phase, Query};

/// The storage and spill errors at which a query fails.
const MAX_CHARGE_COUNT: u32 = 4;
/// A query runs alone after this many charges, which another member of its group may have caused.
const MAX_SHARED_CHARGE_COUNT: u32 = 2;
/// Ends a query that takes longer than the time between faults.
const MAX_FAULT_COUNT: u32 = 16;
/// After this many restarts for slow workers, a query stays where it is.
const MAX_MOVE_COUNT: u32 = 3;
/// The retries of a query that lacked scratch, apart from those for which other queries left no room. Each asks for
/// the most that any attempt has lacked.
const MAX_SCRATCH_RETRY_COUNT: u32 = 8;
/// After the first of these waits, a restart preempts other queries and reuses its previous plan. After the second, it fails.
/// Together with the 15 s that a fault may take to be noticed, that keeps the promised 60 s.
const OVERDUE_WAIT_DURATION: Duration = Duration::from_secs(15);
const RESTART_TIMEOUT: Duration = Duration::from_secs(40);
/// A stall is charged to the queries that have used no CPU for this long.
const MIN_BLOCKED_DURATION: Duration = Duration::from_secs(2);
/// The delay before the first retry after a storage error. It doubles with each charge.
const STORAGE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Queries that need several workers fail once connections between responsive workers have failed for the first of these
/// durations, with no gap as long as the second, and no such query has completed meanwhile.
const MAX_STREAK_DURATION: Duration = Duration::from_secs(40);
const MAX_STREAK_GAP: Duration = Duration::from_secs(12);

#[derive(Default)]
pub(super) struct RestartState {
    /// From a restart until the next execution starts.
    pub pending: Option<Restart>,
    /// The one that the running execution has answered. It is pending again if a merge stops that execution.
    pub answered: Option<Restart>,
    fault_count: u32,
    move_count: u32,
    /// The storage and spill errors.
    charge_count: u32,
    pub crashes: CrashRecord,
    /// The workers that have reported a storage error for the query, and the kind of each one's last.
    storage_reporters: BTreeMap<WorkerId, ErrorKind>,
    /// The last report that one of the query's files has changed.
    source_change: Option<Error>,
    /// What earlier attempts have lacked.
    pub scratch: ScratchDemand,
    scratch_retry_count: u32,
    /// The query is known not to fit on a worker that has no more than one of these.
    pub insufficient_capacities: Vec<Capacity>,
    /// How long it has waited for a larger worker, counted in ticks.
    pub capacity_wait_duration: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RestartKind {
    Fault,
    /// A worker's `--drain-timeout` has passed. Like slowness, that counts towards no limit that fails a query.
    Drain,
    Slowness,
}

pub(super) struct Restart {
    kind: RestartKind,
    /// The time since the failure, counted in ticks, so that it leaves out the coordinator's own pauses.
    age: Duration,
    pub cause: Error,
    pub failed_at: Duration,
    pub failed_width: usize,
}

impl Restart {
    fn is_overdue(&self) -> bool {
        self.age >= OVERDUE_WAIT_DURATION
    }
}

/// Whether `error`, if a worker reports it, may come from that worker's access to the store or to a table's files.
fn is_storage_error(error: &Error) -> bool {
    use ErrorKind::{DataCorrupted, InvalidAuthorization, Io, PermissionDenied, SourceChanged};
    matches!(error.kind, Io | InvalidAuthorization | PermissionDenied | SourceChanged | DataCorrupted)
}

/// The quota of a result has the same kind of error, but is equal on all workers.
fn is_spill_quota_error(error: &Error) -> bool {
    error.kind == ErrorKind::QuotaExceeded && error.message.contains("spill quota")
}

fn is_denial(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::InvalidAuthorization | ErrorKind::PermissionDenied)
}

impl RestartState {
    /// Returns the error that the client gets. If a worker has found a file changed, another's denial is not the cause.
    fn choose_final_error(&self, last_error: &Error) -> Error {
        self.source_change.as_ref().filter(|_| is_denial(last_error.kind)).unwrap_or(last_error).clone()
    }

    /// Whether several workers have reported errors that their credentials do not explain.
    fn is_storage_suspected(&self) -> bool {
        self.storage_reporters.values().filter(|kind| !is_denial(**kind)).count() > 1
    }
}

impl Query {
    pub(super) fn is_retry_delayed(&self, now: Duration) -> bool {
        let RestartState { pending: Some(Restart { cause, failed_at, .. }), charge_count, .. } =
            &self.restart
        else {
            return false;
        };
        // A first spill failure is probably that of one disk, and a second that of storage which all workers share.
        (cause.kind == ErrorKind::Io || cause.kind == ErrorKind::SpillFailure && *charge_count > 1)
            && now < *failed_at + STORAGE_RETRY_DELAY * (1 << (charge_count - 1))
    }
}

impl Scheduler {
    fn has_restart(&self, unit: &Query, predicate: impl Fn(&Restart) -> bool) -> bool {
        let members = unit.members.iter().flatten().map(|member| &self.queries[member]);
        members
            .chain([unit])
            .any(|query| query.restart.pending.iter().chain(&query.restart.answered).any(&predicate))
    }

    /// Whether the unit must neither wait for a shared pass nor be stopped for one, because of a member's restart.
    pub(super) fn is_restart_overdue(&self, unit: &Query) -> bool {
        self.has_restart(unit, Restart::is_overdue)
    }

    /// After a storage error, a restart first lets other requests have their turn.
    pub(super) fn get_precedence(&self, unit: &Query) -> Precedence {
        if self.is_restart_overdue(unit) {
            Precedence::OverdueRestart
        } else if self.has_restart(unit, |restart| restart.cause.kind != ErrorKind::Io) {
            Precedence::Restart
        } else {
            Precedence::Normal
        }
    }

    /// Stops an execution at a worker's request. Its queries keep their deadlines, and wait like queued ones.
    pub(super) fn handle_preemption(&mut self, execution_id: ExecutionId, now: Duration) {
        let retained =
            (self.retained_placements.extract_if(.., |_, placement| placement.execution_id == execution_id))
                .next();
        self.release_slots(retained.map(|(_, placement)| placement));
        let Some(&unit_id) = self.query_ids.get(&execution_id) else { return };
        let unit = self.queries.get_mut(&unit_id).expect("a query releases its execution when it ends");
        let (placement, is_running) = (unit.placement.take(), unit.is_running());
        self.release_slots(placement);
        if !is_running {
            return;
        }
        self.arrival_count += 1;
        for query_id in self.list_members(unit_id) {
            tracing::warn!(%query_id, "requeueing a preempted query");
            let query = self.queries.get_mut(&query_id).expect("a member exists");
            query.restart.answered = None;
            query.priority_state.iter_mut().for_each(PriorityState::demote_on_preemption);
            query.statistics.retry_reason = Some("another query needed its memory or threads".into());
            self.place_query(query_id, now);
        }
        self.dispatch_queued(now);
    }

    /// Fails the queries whose restart has not started in time.
    pub(super) fn expire_restarts(&mut self, now: Duration) {
        for RestartState { pending, answered, .. } in
            self.queries.values_mut().map(|query| &mut query.restart)
        {
            pending.iter_mut().chain(answered).for_each(|restart| restart.age += TICK_INTERVAL);
        }
        let has_expired =
            |restart: &Restart| restart.kind == RestartKind::Fault && restart.age >= RESTART_TIMEOUT;
        for query_id in self.find_queries(|query| query.restart.pending.as_ref().is_some_and(has_expired)) {
            let query = &self.queries[&query_id];
            let Some((restart, reason)) = query.restart.pending.as_ref().zip(self.describe_wait(query))
            else {
                continue;
            };
            let message =
                format!("{}; the retry has not started within {RESTART_TIMEOUT:?}: {reason}", restart.cause);
            self.end_query(query_id, Err(Error::new(restart.cause.kind, message)), now);
        }
    }

    /// Returns the time since which faults must be remembered, because a query that one interrupted may meet it again.
    pub(super) fn find_fault_retention_time(&self, now: Duration) -> Duration {
        let interrupted = self.queries.values().filter(|query| query.restart.fault_count > 0);
        interrupted.map(|query| query.submitted_at).fold(now, Duration::min)
    }

    /// Handles the failure that the worker `reporter` reports for a running query.
    pub(super) fn handle_failure(
        &mut self,
        query_id: QueryId,
        reporter: ConnectionId,
        stage: Option<StageId>,
        error: Error,
        peer: Option<WorkerId>,
        now: Duration,
    ) {
        let has_timed_out = is_upload_timeout(&error);
        self.fail_reported_query(query_id, reporter, stage, error, peer, now);
        if has_timed_out {
            // The worker's other queries would otherwise reach their uploads, and time out, one after another.
            // They are not charged, since they may upload nothing.
            let cause = error!(SpillFailure, "the store did not answer a worker's upload for another query");
            for unit_id in self.find_queries(|query| query.is_running_on(reporter)) {
                self.restart_members(self.list_members(unit_id), RestartKind::Fault, &cause, now);
            }
        }
    }

    fn fail_reported_query(
        &mut self,
        query_id: QueryId,
        reporter: ConnectionId,
        stage: Option<StageId>,
        error: Error,
        peer: Option<WorkerId>,
        now: Duration,
    ) {
        let query = self.queries.get_mut(&query_id).expect("a running query exists");
        if matches!((&query.phase, stage), (Phase::Running(execution), Some(stage)) if execution.driver.is_dropped(stage))
        {
            return;
        }
        if matches!(error.kind, ErrorKind::SpillFailure | ErrorKind::DiskFull) {
            self.membership.record_fault(reporter, reporter, now);
            // A stalled worker gives up all its queries, although the hung storage may be that of only one.
            if self.membership.is_stalled(reporter)
                && matches!(&query.phase, Phase::Running(execution) if now < execution.last_active_time + MIN_BLOCKED_DURATION)
            {
                return self.restart_members(self.list_members(query_id), RestartKind::Fault, &error, now);
            }
        } else if is_spill_quota_error(&error) {
            if self.exclude_capacity(query_id, self.membership.compute_insufficient_spill_capacity(reporter))
            {
                // A default quota follows the worker's free space, so a full disk may be the cause.
                return self.restart_query(query_id, RestartKind::Fault, error, now);
            }
        } else if is_storage_error(&error) {
            if error.kind == ErrorKind::SourceChanged {
                query.restart.source_change = Some(error.clone());
            }
            if self.record_storage_fault(query_id, reporter, error.kind, now) {
                self.charge_query(query_id, &error, now);
                return self.restart_members(vec![query_id], RestartKind::Fault, &error, now);
            }
        } else if error.kind == ErrorKind::ConnectionFailure
            && let Some(peer) = peer.and_then(|peer| self.membership.find_connection(peer))
            && let Phase::Running(execution) = &query.phase
        {
            self.membership.record_fault(reporter, peer, now);
            self.new_link_failures.insert([reporter, peer], error.clone());
            let unreachable = Some((peer, execution.last_active_time));
            for member in self.list_members(query_id) {
                self.queries
                    .entry(member)
                    .and_modify(|member| member.restart.crashes.unreachable = unreachable);
            }
        }
        self.fail_execution(query_id, Some(reporter), stage, error, now);
    }

    /// Leaves out a worker that has reported a storage error. Returns whether the query runs alone, and other workers
    /// have yet to show that they would fail too.
    fn record_storage_fault(
        &mut self,
        query_id: QueryId,
        reporter: ConnectionId,
        kind: ErrorKind,
        now: Duration,
    ) -> bool {
        let worker_id = self.membership.get_peer(reporter).worker_id;
        self.membership.record_storage_fault(worker_id, now);
        for member in self.list_members(query_id) {
            self.queries
                .entry(member)
                .and_modify(|member| _ = member.restart.storage_reporters.insert(worker_id, kind));
        }
        let query = &self.queries[&query_id];
        !query.is_group()
            && !query.restart.is_storage_suspected()
            && !self.membership.list_usable().contains(&reporter)
    }

    /// Lets the workers return that an ending query has left out, if it has not succeeded without them or the storage
    /// itself is suspected. A worker stays out while another query has evidence against it. The other members of this
    /// query's last group only have copies of its reports.
    pub(super) fn withdraw_storage_faults(&mut self, query_id: QueryId, error: Option<&Error>) {
        let Query { restart, former_group_id, .. } = &self.queries[&query_id];
        if !restart.is_storage_suspected() && error.is_none() {
            return;
        }
        for &worker_id in restart.storage_reporters.keys() {
            let is_blamed = self.queries.iter().any(|(other_id, other)| {
                *other_id != query_id
                    && (former_group_id.is_none() || other.former_group_id != *former_group_id)
                    && other.restart.storage_reporters.contains_key(&worker_id)
                    && !other.restart.is_storage_suspected()
            });
            if !is_blamed {
                self.membership.withdraw_storage_fault(worker_id);
            }
        }
    }

    /// Restarts the members that need `stage`, or ends them if another execution would fail in the same way.
    /// `reporter` is `None` for an error of the coordinator.
    pub(super) fn fail_execution(
        &mut self,
        query_id: QueryId,
        reporter: Option<ConnectionId>,
        stage: Option<StageId>,
        mut error: Error,
        now: Duration,
    ) {
        let query = &self.queries[&query_id];
        let is_worker_fault = matches!(
            error.kind,
            ErrorKind::ConnectionFailure | ErrorKind::SpillFailure | ErrorKind::DiskFull
        );
        let owners = match (&query.phase, stage) {
            (Phase::Running(execution), Some(stage)) if !is_worker_fault => {
                execution.driver.get_members(stage)
            }
            _ => MemberSet::MAX,
        };
        let members = self.select_members(query_id, owners);
        if error.kind == ErrorKind::Io && query.is_group() && !owners.is_power_of_two() {
            // The text could name a file of another user's query.
            tracing::warn!(%error, "a shared pass failed");
            error.message = "a shared pass could not access its storage".into();
        }
        if is_worker_fault || error.kind == ErrorKind::Io {
            let charged = members.iter().filter(|_| error.kind != ErrorKind::ConnectionFailure);
            charged.for_each(|&member| self.charge_query(member, &error, now));
            self.restart_members(members, RestartKind::Fault, &error, now);
        } else if query.is_group() {
            // Even a member's own expression may have failed on a row that its scan would have pruned.
            tracing::warn!(member_count = members.len(), %error, "retrying the members of a shared pass alone");
            if !is_storage_error(&error) {
                return self.separate_members(members, now);
            }
            // One worker's mount or credentials may be the cause, so the retries have the bounds of a restart.
            for member in members {
                self.queries.entry(member).and_modify(|member| member.merging.max_member_count = 1);
                self.restart_query(
                    member,
                    RestartKind::Fault,
                    Error::new(error.kind, SEPARATION_REASON),
                    now,
                );
            }
        } else if !reporter.is_some_and(|reporter| self.retry_with_scratch(query_id, reporter, &error, now)) {
            self.end_query(query_id, Err(self.queries[&query_id].restart.choose_final_error(&error)), now);
        }
    }

    /// Places a query that has failed for memory again: alone, and with the scratch that it lacked or else on larger
    /// workers. Returns whether it did.
    fn retry_with_scratch(
        &mut self,
        query_id: QueryId,
        reporter: ConnectionId,
        error: &Error,
        now: Duration,
    ) -> bool {
        let query = self.queries.get_mut(&query_id).expect("a failed query exists");
        let (Phase::Running(execution), Some(placement), ErrorKind::OutOfMemory) =
            (&query.phase, &query.placement, error.kind)
        else {
            return false;
        };
        let refused = (execution.metrics.iter().map(|metrics| metrics.refused_scratch))
            .fold(ScratchDemand::default(), ScratchDemand::compute_union);
        let restart = &mut query.restart;
        if refused != ScratchDemand::default()
            && (refused.is_contended || restart.scratch_retry_count < MAX_SCRATCH_RETRY_COUNT)
        {
            restart.scratch = restart.scratch.compute_union(refused);
            restart.scratch_retry_count += u32::from(!refused.is_contended);
        } else {
            let capacity =
                self.membership.compute_insufficient_memory_capacity(&placement.connections, reporter);
            if !self.exclude_capacity(query_id, capacity) {
                return false;
            }
        }
        tracing::warn!(%query_id, %error, "retrying a query with more scratch");
        self.requeue_alone(query_id, error.message.clone(), now);
        true
    }

    fn charge_query(&mut self, query_id: QueryId, error: &Error, now: Duration) {
        let restart = &mut self.queries.get_mut(&query_id).expect("a charged query exists").restart;
        restart.charge_count += 1;
        if restart.charge_count == MAX_CHARGE_COUNT {
            let error = restart.choose_final_error(error);
            let message =
                format!("{error}; the query has failed {MAX_CHARGE_COUNT} times and is not retried");
            self.end_query(query_id, Err(Error::new(error.kind, message)), now);
        }
    }

    /// Restarts the queries that run on all of `workers`, if their next execution would leave out one of those.
    pub(super) fn restart_queries(
        &mut self,
        workers: &[ConnectionId],
        kind: RestartKind,
        cause: &Error,
        now: Duration,
    ) {
        let mut affected =
            self.find_queries(|query| workers.iter().all(|worker| query.is_running_on(*worker)));
        if kind == RestartKind::Slowness {
            let may_move = |member: &QueryId| self.queries[member].restart.move_count < MAX_MOVE_COUNT;
            affected.retain(|unit_id| self.list_members(*unit_id).iter().all(may_move));
        }
        affected.retain(|unit_id| {
            let usable =
                self.membership.list_usable_with(&self.queries[unit_id].restart.insufficient_capacities);
            workers.iter().any(|worker| usable.binary_search(worker).is_err())
        });
        for unit_id in affected {
            self.restart_members(self.list_members(unit_id), kind, cause, now);
        }
    }

    /// Each fault after a query's first halves the groups that it joins, so that one fits between two faults.
    fn restart_members(&mut self, members: Vec<QueryId>, kind: RestartKind, cause: &Error, now: Duration) {
        self.arrival_count += 1;
        for &query_id in &members {
            let Some(query) = self.queries.get_mut(&query_id) else { continue };
            if query.restart.charge_count + query.restart.crashes.get_count() >= MAX_SHARED_CHARGE_COUNT {
                query.merging.max_member_count = 1;
            } else if query.statistics.attempt_count > 1 {
                query.merging.max_member_count = members.len().div_ceil(2);
            }
            self.restart_query(query_id, kind, cause.clone(), now);
        }
    }

    /// Does nothing if the query has ended.
    fn restart_query(&mut self, query_id: QueryId, kind: RestartKind, mut cause: Error, now: Duration) {
        let Some(query) = self.queries.get_mut(&query_id) else { return };
        let attempt_count = query.statistics.attempt_count;
        query.restart.move_count += u32::from(kind == RestartKind::Slowness);
        query.restart.fault_count += u32::from(kind == RestartKind::Fault);
        if query.restart.fault_count == MAX_FAULT_COUNT {
            cause.message += &format!("; faults have interrupted the query {MAX_FAULT_COUNT} times");
            return self.end_query(query_id, Err(cause), now);
        }
        if kind == RestartKind::Fault && cause.kind == ErrorKind::ConnectionFailure {
            let streak = self.failure_streak.take().filter(|streak| now < streak.end + MAX_STREAK_GAP);
            let start_time = streak.map_or(now, |streak| streak.start);
            self.failure_streak = Some(start_time..now);
            if now >= start_time + MAX_STREAK_DURATION {
                cause.message +=
                    &format!("; no query has completed in {MAX_STREAK_DURATION:?} of repeated faults");
                let is_waiting = |query: &Query| {
                    query.is_waiting()
                        && query.submitted_at + MAX_STREAK_DURATION <= now
                        && query.plan.as_ref().is_some_and(|plan| plan.width > 1)
                };
                for query_id in self.find_queries(is_waiting).into_iter().chain([query_id]) {
                    self.end_query(query_id, Err(cause.clone()), now);
                }
                return;
            }
        }
        tracing::warn!(%query_id, attempt_count, error = %cause, "retrying a query");
        query.statistics.retry_reason = Some(cause.message.clone());
        if let Some(state) = query.priority_state.as_mut().filter(|_| cause.kind == ErrorKind::Io) {
            // During an outage, it would otherwise use all its attempts before any later query had a turn.
            state.reset_origin(self.clock.convert_time(now));
        }
        let failed_width = query.plan.as_ref().map_or(0, |plan| plan.width);
        query.restart.pending =
            Some(Restart { kind, age: Duration::ZERO, cause, failed_at: now, failed_width });
        query.restart.answered = None;
        self.place_query(query_id, now);
    }
}
