//! The reported faults, and the workers that they keep out of new executions.
//!
//! A fault between two workers is blamed on the one that has failed to talk to more others, and on a tie on the one
//! that was reported. Faults whose exclusion has ended still count as evidence, because a query may need much
//! longer than an exclusion to meet its fault again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plimsoll_protocol::execution::WorkerId;

/// How long a fault or a slow resource first keeps a worker out of new executions.
const FAULT_EXCLUSION: Duration = Duration::from_secs(8);
const SLOW_EXCLUSION: Duration = Duration::from_secs(30);
/// If it recurs within `RECURRENCE_WINDOW` of the exclusion's end, the next lasts this many times as long.
const EXCLUSION_FACTOR: u32 = 4;
const RECURRENCE_WINDOW: Duration = Duration::from_secs(120);
const MAX_EXCLUSION: Duration = Duration::from_secs(960);

/// A reporter, and the peer that it could not talk to. Any other fault pairs a worker with itself.
type Pair = [WorkerId; 2];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FaultKind {
    /// Queries can still finish on the worker.
    Slowness,
    /// An access to shared storage has failed, which may be the fault of that storage.
    Storage,
    Failure,
}

struct Fault {
    reported_at: Duration,
    duration: Duration,
    is_active: bool,
    kind: FaultKind,
}

impl Fault {
    fn is_recent(&self, now: Duration) -> bool {
        now < self.reported_at + self.duration + RECURRENCE_WINDOW
    }
}

#[derive(Default)]
pub struct FaultLog {
    faults: BTreeMap<Pair, Fault>,
}

impl FaultLog {
    pub fn record_fault(&mut self, pair: Pair, kind: FaultKind, now: Duration) {
        let blamed = self.choose_blamed(pair, |_| true);
        let is_recurrence =
            |other: &Pair| other.contains(&blamed) && (other[0] == other[1]) == (pair[0] == pair[1]);
        let min_duration = if kind == FaultKind::Slowness { SLOW_EXCLUSION } else { FAULT_EXCLUSION };
        let duration = (self.faults.iter())
            .filter(|(other, fault)| is_recurrence(other) && fault.is_recent(now))
            .map(|(_, fault)| fault.duration * if fault.is_active { 1 } else { EXCLUSION_FACTOR })
            .fold(min_duration, Duration::max)
            .min(MAX_EXCLUSION);
        self.faults.insert(pair, Fault { reported_at: now, duration, is_active: true, kind });
    }

    /// Excludes the process that replaces one of a crash loop, until it has run twice as long as its predecessor.
    pub fn record_crash_loop(&mut self, worker_id: WorkerId, previous_uptime: Duration, now: Duration) {
        let duration = (FAULT_EXCLUSION + 2 * previous_uptime).min(MAX_EXCLUSION);
        let fault = Fault { reported_at: now, duration, is_active: true, kind: FaultKind::Failure };
        self.faults.insert([worker_id; 2], fault);
    }

    /// Whether the loss of `worker_id` after `uptime` continues the crash loop of its predecessors.
    pub fn is_early_loss(&self, worker_id: WorkerId, uptime: Duration, now: Duration) -> bool {
        uptime < RECURRENCE_WINDOW
            || self.faults.get(&[worker_id; 2]).is_some_and(|fault| fault.is_recent(now))
    }

    pub fn withdraw_storage_fault(&mut self, worker_id: WorkerId) {
        self.faults.retain(|pair, fault| *pair != [worker_id; 2] || fault.kind != FaultKind::Storage);
    }

    /// Forgets the faults of unknown workers, and those that are neither recent nor later than `retention_time`.
    pub fn expire_faults(
        &mut self,
        now: Duration,
        retention_time: Duration,
        is_known: impl Fn(&WorkerId) -> bool,
    ) {
        self.faults.retain(|pair, fault| {
            fault.is_active = now < fault.reported_at + fault.duration;
            (fault.is_recent(now) || fault.reported_at >= retention_time) && pair.iter().all(&is_known)
        });
    }

    /// Returns enough of the `healthy_count` healthy workers that no active fault lies within the rest.
    ///
    /// At least half stay, because a fault that so many workers share is not theirs. The newest fault therefore
    /// goes first, and slowness last.
    pub fn list_excluded(
        &self,
        healthy_count: usize,
        is_healthy: impl Fn(WorkerId) -> bool,
    ) -> BTreeSet<WorkerId> {
        let mut active = Vec::from_iter(self.faults.iter().filter(|(_, fault)| fault.is_active));
        active.sort_by_key(|(_, fault)| (fault.kind != FaultKind::Slowness, fault.reported_at));
        let mut excluded = BTreeSet::new();
        for (&pair, _) in active.into_iter().rev() {
            let is_usable = |worker_id| is_healthy(worker_id) && !excluded.contains(&worker_id);
            if excluded.len() < healthy_count / 2 && pair.into_iter().all(is_usable) {
                excluded.insert(self.choose_blamed(pair, is_usable));
            }
        }
        excluded
    }

    /// Only the other reports between two workers that are `is_usable` count.
    fn choose_blamed(&self, pair: Pair, is_usable: impl Fn(WorkerId) -> bool) -> WorkerId {
        let count_reports = |worker_id: &WorkerId| {
            let reports =
                self.faults.keys().filter(|other| other[0] != other[1] && other.contains(worker_id));
            reports.filter(|other| **other != pair && other.iter().copied().all(&is_usable)).count()
        };
        std::cmp::max_by_key(pair[0], pair[1], count_reports)
    }
}
