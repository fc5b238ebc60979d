//! Identifies a query that crashes workers, and fails only that one.
//!
//! A crash is charged to every query that was computing on the worker. A closed connection counts as a crash until
//! its worker registers again. A charge is refunded once an attempt has got well past it, or once another query has
//! failed for that crash.
//!
//! A query with [`SUSPECT_CRASH_COUNT`] charges is a *suspect*. Each worker lets one suspect compute at a time, with
//! the earliest deadline, until refunds clear it. A suspect fails at a crash only if no other was active
//! that has not been cleared since.
//! If queries that have never been suspects were active, it first takes as many more crashes as make those suspects.

use std::collections::BTreeMap;
use std::time::Duration;

use plimsoll_protocol::Error;
use plimsoll_protocol::control::{ConnectionId, CoordinatorMessage, Suspicion, TICK_INTERVAL};
use plimsoll_protocol::execution::{ExecutionId, WorkerId};

use super::query::{Phase, Query};
use super::{Effect, Scheduler};

const SUSPECT_CRASH_COUNT: u32 = 3;
/// How long a suspect waits for the other suspects to end or be cleared. It then starts, but is suspended.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(30);
/// A crash is charged to the queries that were computing on the worker this recently.
const CRASH_WINDOW: Duration = Duration::from_secs(2);
/// A query did not cause a crash once an attempt has computed twice as long, and this much longer.
const CRASH_MARGIN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct CrashRecord {
    charges: Vec<Crash>,
    /// That of the latest execution, at its last tick.
    progress: Progress,
    /// The worker that a peer could not reach, and when the query last computed. Peers may notice a crash first.
    pub unreachable: Option<(ConnectionId, Duration)>,
    /// Whether the workers treat the latest execution as a suspect.
    pub is_attempt_suspect: bool,
    was_cleared: bool,
    /// The consecutive crashes for which only queries of [`Suspicion::Unknown`] kept this suspect from failing.
    excused_count: u32,
    /// When each other suspect, and any query of [`Suspicion::Unknown`], was last active on one of the query's workers.
    suspect_active_times: BTreeMap<ExecutionId, Duration>,
    unknown_active_at: Option<Duration>,
}

struct Crash {
    worker_id: WorkerId,
    progress: Progress,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    /// The CPU time for each thread of the execution's workers.
    used_duration: Duration,
    /// The elapsed time in which it used any CPU.
    active_duration: Duration,
}

impl Progress {
    /// Elapsed time measures progress only for a suspect, which no other query of its class slows down.
    fn is_past(self, crash: Self, is_suspect: bool) -> bool {
        self.used_duration > crash.used_duration * 2 + CRASH_MARGIN
            || is_suspect && self.active_duration > crash.active_duration * 2 + CRASH_MARGIN
    }
}

impl CrashRecord {
    pub fn get_count(&self) -> u32 {
        self.charges.len() as u32
    }

    /// Charges a crash, and returns whether it identifies the query.
    fn add_charge(&mut self, worker_id: WorkerId, now: Duration) -> bool {
        self.charges.push(Crash { worker_id, progress: self.progress });
        let is_recent = |time: Option<Duration>| time.is_some_and(|time| now < time + CRASH_WINDOW);
        if self.get_count() <= SUSPECT_CRASH_COUNT
            || !self.is_attempt_suspect
            || is_recent(self.suspect_active_times.values().copied().max())
        {
            self.excused_count = 0;
            return false;
        }
        self.excused_count += 1;
        !is_recent(self.unknown_active_at) || self.excused_count > SUSPECT_CRASH_COUNT
    }
}

impl Query {
    pub(super) fn is_suspect(&self) -> bool {
        self.restart.crashes.get_count() >= SUSPECT_CRASH_COUNT
    }

    pub(super) fn get_suspicion(&self) -> Suspicion {
        match (self.is_suspect(), self.restart.crashes.was_cleared) {
            (true, _) => Suspicion::Suspect,
            (false, true) => Suspicion::Cleared,
            (false, false) => Suspicion::Unknown,
        }
    }

    pub(super) fn needs_isolation(&self, now: Duration) -> bool {
        let pending = self.restart.pending.as_ref();
        self.is_suspect() && pending.is_some_and(|restart| now < restart.failed_at + ISOLATION_TIMEOUT)
    }
}

impl Scheduler {
    /// Charges the crash of a worker to the queries that may have caused it, and fails the one that it identifies.
    pub(super) fn charge_crash(
        &mut self,
        worker: ConnectionId,
        worker_id: WorkerId,
        error: &Error,
        now: Duration,
    ) {
        let find_last_use = |query: &Query| match self.find_unit(query).0 {
            unit @ Query { phase: Phase::Running(execution), .. } if unit.is_running_on(worker) => {
                Some(execution.last_active_time)
            }
            _ => query.restart.crashes.unreachable.filter(|(peer, _)| *peer == worker).map(|(_, time)| time),
        };
        let charged_ids = self.find_queries(|query| {
            !query.is_group() && find_last_use(query).is_some_and(|time| now < time + CRASH_WINDOW)
        });
        let mut culprits = Vec::new();
        for (&query_id, query) in &mut self.queries {
            let record = &mut query.restart.crashes;
            if !charged_ids.contains(&query_id) {
                // The query that caused its last crashes may have failed on another coordinator.
                record.excused_count = 0;
            } else if record.add_charge(worker_id, now) {
                culprits.push((query_id, std::mem::take(&mut record.charges)));
            }
        }
        for (query_id, charges) in culprits {
            charges.iter().for_each(|crash| _ = self.refund_crash(crash.worker_id));
            let message = format!("{error}; the query has failed {} times and is not retried", charges.len());
            self.end_query(query_id, Err(Error::new(error.kind, message)), now);
        }
    }

    /// Refunds every charge for the crash of `worker_id`. Returns whether there were any.
    pub(super) fn refund_crash(&mut self, worker_id: WorkerId) -> bool {
        let records = self.queries.values_mut().map(|query| &mut query.restart.crashes);
        let refunds =
            records.flat_map(|record| record.charges.extract_if(.., |crash| crash.worker_id == worker_id));
        refunds.count() > 0
    }

    pub(super) fn record_broken_isolation(
        &mut self,
        execution_id: ExecutionId,
        other_id: ExecutionId,
        suspicion: Suspicion,
        now: Duration,
    ) {
        // A peer's report of the crash may already have ended the execution.
        let query = self.query_ids.get(&execution_id).and_then(|query_id| self.queries.get_mut(query_id));
        let Some(record) = query.map(|query| &mut query.restart.crashes) else { return };
        match suspicion {
            Suspicion::Suspect => _ = record.suspect_active_times.insert(other_id, now),
            Suspicion::Unknown => record.unknown_active_at = Some(now),
            Suspicion::Cleared => _ = record.suspect_active_times.remove(&other_id),
        }
    }

    /// Records how far each running query has got, refunds the crashes that it is well past, and clears suspects.
    pub(super) fn refund_outlived_crashes(&mut self, now: Duration) {
        for query in self.queries.values_mut() {
            if let Phase::Running(execution) = &mut query.phase
                && now < execution.last_active_time + 2 * TICK_INTERVAL
            {
                execution.active_duration += TICK_INTERVAL;
            }
        }
        let progress = Vec::from_iter(self.queries.iter().filter_map(|(query_id, query)| {
            let Query { phase: Phase::Running(execution), plan: Some(plan), .. } = self.find_unit(query).0
            else {
                return None;
            };
            let used_duration = execution.cpu_time / (plan.width as u32 * plan.shape.thread_count);
            Some((*query_id, Progress { used_duration, active_duration: execution.active_duration }))
        }));
        for (query_id, progress) in progress {
            let query = self.queries.get_mut(&query_id).expect("a running query exists");
            let record = &mut query.restart.crashes;
            record.progress = progress;
            record.charges.retain(|crash| !progress.is_past(crash.progress, record.is_attempt_suspect));
            if !query.is_suspect()
                && let Some(placement) = query.placement.as_mut().filter(|placement| placement.is_suspect)
            {
                (placement.is_suspect, query.restart.crashes.is_attempt_suspect) = (false, false);
                query.restart.crashes.was_cleared = true;
                let message = CoordinatorMessage::ClearSuspicion(placement.execution_id);
                self.effects.push(Effect::Send(placement.connections.clone(), message));
                self.effects.extend(query.build_priority_update());
            }
        }
    }
}
