//! What becomes of a query whose execution cannot finish.
//!
//! A *restart* places the query again, with its priority. It is *charged* only if the query may be the cause: if
//! its storage or a spill disk fails, or a healthy worker crashes while the query is computing. A pause, a cut, a
//! drain or a slow worker is never charged. After any of these functions, the caller calls
//! [`Scheduler::revisit_waiting`].

use std::time::Duration;

use plimsoll_protocol::control::ConnectionId;
use plimsoll_protocol::execution::{QueryId, WorkerId};
use plimsoll_protocol::plan::StageId;
use plimsoll_protocol::sharing::MemberSet;
use plimsoll_protocol::{Error, ErrorKind};

use super::Scheduler;
use super::query::{Phase, Query};

/// Bounds the harm that a query does if it is what makes workers fail.
const MAX_CHARGE_COUNT: u32 = 4;
/// A query runs alone after this many charges, which another member of its group may have caused.
const MAX_SHARED_CHARGE_COUNT: u32 = 2;
/// Ends a query that takes longer than the time between faults.
const MAX_ATTEMPT_COUNT: u32 = 16;
/// How long a last attempt waits to run without the last attempts of other queries. It then starts regardless.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(30);
/// The delay before the first retry after a storage error. It doubles with each charge.
const STORAGE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Queries that need several workers fail once workers or connections have failed for the first of these
/// durations, with no gap as long as the second, and no such query has completed meanwhile.
const MAX_STREAK_DURATION: Duration = Duration::from_secs(40);
const MAX_STREAK_GAP: Duration = Duration::from_secs(12);
/// A crash is charged to the queries that were computing on the worker this recently.
const CRASH_WINDOW: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct RestartState {
    /// From a restart until the next execution starts.
    pub pending: Option<Restart>,
    charge_count: u32,
    crash_count: u32,
    /// The worker that a peer could not reach, and when the query last computed. Peers may notice a crash first.
    unreachable: Option<(ConnectionId, Duration)>,
}

pub(super) struct Restart {
    pub cause: Error,
    pub failed_at: Duration,
    pub failed_width: usize,
}

impl Query {
    /// Returns whether a worker has crashed in each attempt but the last. The query then either kills workers, or
    /// has shared them with one that does. Such queries run one at a time, so that only the former fails.
    pub(super) fn needs_isolation(&self, now: Duration) -> bool {
        self.restart.crash_count == MAX_CHARGE_COUNT - 1
            && self
                .restart
                .pending
                .as_ref()
                .is_some_and(|restart| now < restart.failed_at + ISOLATION_TIMEOUT)
    }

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
        let query = self.queries.get_mut(&query_id).expect("a running query exists");
        if matches!((&query.phase, stage), (Phase::Running(execution), Some(stage)) if execution.driver.is_dropped(stage))
        {
            return;
        }
        if matches!(error.kind, ErrorKind::SpillFailure | ErrorKind::DiskFull) {
            self.membership.record_fault(reporter, reporter, now);
        } else if error.kind == ErrorKind::ConnectionFailure
            && let Some(peer) = peer.and_then(|peer| self.membership.find_connection(peer))
            && let Phase::Running(execution) = &query.phase
        {
            self.membership.record_fault(reporter, peer, now);
            self.new_link_failures.insert([reporter, peer], error.clone());
            let unreachable = Some((peer, execution.last_active_time));
            for member in self.list_members(query_id) {
                self.queries.entry(member).and_modify(|member| member.restart.unreachable = unreachable);
            }
        }
        self.fail_execution(query_id, stage, error, now);
    }

    /// Restarts the members that need `stage`, or ends them if another execution would fail in the same way.
    pub(super) fn fail_execution(
        &mut self,
        query_id: QueryId,
        stage: Option<StageId>,
        error: Error,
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
        if is_worker_fault || error.kind == ErrorKind::Io {
            let charged = members.iter().filter(|_| error.kind != ErrorKind::ConnectionFailure);
            charged.for_each(|&member| self.charge_query(member, &error, now));
            self.restart_members(members, &error, now);
        } else if !query.is_group() || owners.is_power_of_two() && error.kind.is_data_exception() {
            members.into_iter().for_each(|member| self.end_query(member, Err(error.clone()), now));
        } else {
            tracing::warn!(member_count = members.len(), %error, "retrying the members of a shared pass alone");
            self.separate_members(members, now);
        }
    }

    /// Charges the crash of a worker to the queries that may have caused it.
    pub(super) fn charge_crash(&mut self, worker: ConnectionId, error: &Error, now: Duration) {
        let find_last_use = |query: &Query| match self.find_unit(query).0 {
            unit @ Query { phase: Phase::Running(execution), .. } if unit.is_running_on(worker) => {
                Some(execution.last_active_time)
            }
            _ => query.restart.unreachable.filter(|(peer, _)| *peer == worker).map(|(_, time)| time),
        };
        for query_id in self.find_queries(|query| {
            !query.is_group() && find_last_use(query).is_some_and(|time| now < time + CRASH_WINDOW)
        }) {
            self.charge_query(query_id, error, now);
        }
    }

    fn charge_query(&mut self, query_id: QueryId, error: &Error, now: Duration) {
        let restart = &mut self.queries.get_mut(&query_id).expect("a charged query exists").restart;
        restart.charge_count += 1;
        restart.crash_count += u32::from(error.kind == ErrorKind::ConnectionFailure);
        if restart.charge_count == MAX_CHARGE_COUNT {
            let message =
                format!("{error}; the query has failed {MAX_CHARGE_COUNT} times and is not retried");
            self.end_query(query_id, Err(Error::new(error.kind, message)), now);
        }
    }

    /// Restarts the queries that run on all of `workers`, if one of those is now left out.
    pub(super) fn restart_queries(&mut self, workers: &[ConnectionId], cause: &Error, now: Duration) {
        let affected = self.find_queries(|query| workers.iter().all(|worker| query.is_running_on(*worker)));
        if affected.is_empty() {
            return;
        }
        let usable = self.membership.list_usable();
        if workers.iter().any(|worker| usable.binary_search(worker).is_err()) {
            affected
                .into_iter()
                .for_each(|query_id| self.restart_members(self.list_members(query_id), cause, now));
        }
    }

    /// Each fault after a query's first halves the groups that it joins, so that one fits between two faults.
    fn restart_members(&mut self, members: Vec<QueryId>, cause: &Error, now: Duration) {
        self.arrival_count += 1;
        for &query_id in &members {
            let Some(query) = self.queries.get_mut(&query_id) else { continue };
            if query.restart.charge_count >= MAX_SHARED_CHARGE_COUNT {
                query.merging.max_member_count = 1;
            } else if query.statistics.attempt_count > 1 {
                query.merging.max_member_count = members.len().div_ceil(2);
            }
            self.restart_query(query_id, cause.clone(), now);
        }
    }

    /// Does nothing if the query has ended.
    fn restart_query(&mut self, query_id: QueryId, mut cause: Error, now: Duration) {
        let Some(query) = self.queries.get_mut(&query_id) else { return };
        let attempt_count = query.statistics.attempt_count;
        if attempt_count == MAX_ATTEMPT_COUNT {
            cause.message += &format!("; faults have interrupted the query {attempt_count} times");
            return self.end_query(query_id, Err(cause), now);
        }
        if cause.kind == ErrorKind::ConnectionFailure {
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
        query.restart.pending = Some(Restart { cause, failed_at: now, failed_width });
        self.place_query(query_id, now);
    }
}
