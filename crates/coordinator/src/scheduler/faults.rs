//! The reported faults of each worker's resources, and the workers that they exclude from new executions.
//!
//! A fault between two workers is attributed to the one that has failed to talk to others at more times, then to the one
//! with more such others, and on a tie to the one that was reported. If several cut workers send to one, the first
//! attempt thus excludes the receiver, until the [connectivity check](super::connectivity) has found the senders.
//!
//! Faults whose exclusion has ended still count as evidence, because a query may need much
//! longer than an exclusion to meet its fault again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plimsoll_protocol::execution::{QueryId, WorkerId};
use plimsoll_protocol::failure::Resource;

/// How long a fault first excludes a worker. Slowness, which takes longer to notice again, starts at the second step.
const MIN_EXCLUSION: Duration = Duration::from_secs(8);
/// If it recurs within `RECURRENCE_WINDOW` of the exclusion's end, the next lasts this many times as long.
const EXCLUSION_FACTOR: u32 = 4;
const RECURRENCE_WINDOW: Duration = Duration::from_secs(120);
/// The longest exclusion, and how long a lost worker stays listed.
pub const FAULT_RETENTION: Duration = Duration::from_secs(600);

/// What has failed on a worker.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Component {
    /// The process or its control connection.
    Process,
    /// Queries can still finish on the worker.
    Speed,
    /// It is [isolated](super::connectivity), which explains the faults of all its links.
    Connectivity,
    Resource(Resource),
}

type FaultKey = (WorkerId, Component);

/// Returns the reporter and the peer that it could not talk to. Any other fault pairs a worker with itself.
fn get_pair((worker_id, component): FaultKey) -> [WorkerId; 2] {
    [
        worker_id,
        if let Component::Resource(Resource::Peer(peer_id)) = component { peer_id } else { worker_id },
    ]
}

fn is_link(pair: [WorkerId; 2]) -> bool {
    pair[0] != pair[1]
}

struct Fault {
    reported_at: Duration,
    duration: Duration,
    is_active: bool,
    /// The members of each execution that has reported it, unless it is certain to be the worker's own.
    reports: Option<Vec<Vec<QueryId>>>,
}

impl Fault {
    fn is_recent(&self, now: Duration) -> bool {
        now < self.reported_at + self.duration + RECURRENCE_WINDOW
    }
}

#[derive(Default)]
pub struct FaultLog {
    faults: BTreeMap<FaultKey, Fault>,
}

impl FaultLog {
    pub fn record_fault(&mut self, worker_id: WorkerId, component: Component, now: Duration) {
        self.insert_fault((worker_id, component), None, now);
    }

    pub fn record_link_fault(&mut self, reporter_id: WorkerId, peer_id: WorkerId, now: Duration) {
        let mut isolations =
            [reporter_id, peer_id].map(|worker_id| (worker_id, Component::Connectivity)).into_iter();
        let isolation = isolations.find(|key| self.faults.get(key).is_some_and(|fault| fault.is_active));
        let link = (reporter_id, Component::Resource(Resource::Peer(peer_id)));
        self.insert_fault(isolation.unwrap_or(link), None, now);
    }

    /// Replaces the faults of the worker's links, so that none excludes its other end.
    pub fn record_isolation(&mut self, worker_id: WorkerId, now: Duration) {
        self.faults.retain(|key, _| !(is_link(get_pair(*key)) && get_pair(*key).contains(&worker_id)));
        self.insert_fault((worker_id, Component::Connectivity), None, now);
    }

    /// Records a failed access to shared storage, or a full spill disk, which is the worker's fault only if `query_ids` succeed without it.
    pub fn record_report(
        &mut self,
        worker_id: WorkerId,
        resource: Resource,
        query_ids: Vec<QueryId>,
        now: Duration,
    ) {
        let key = (worker_id, Component::Resource(resource));
        let active = self.faults.get_mut(&key).filter(|fault| fault.is_active);
        let mut reports = active.map_or(Some(Vec::new()), |fault| fault.reports.take());
        if let Some(reports) = &mut reports {
            reports.push(query_ids);
        }
        self.insert_fault(key, reports, now);
    }

    /// Confirms or withdraws the reports of `query_id`. Returns whether that has ended a fault.
    pub fn resolve_reports(&mut self, query_id: QueryId, is_confirmed: bool) -> bool {
        let fault_count = self.faults.len();
        self.faults.retain(|_, fault| {
            fault.reports.take_if(|reports| {
                reports.extract_if(.., |query_ids| query_ids.contains(&query_id)).count() > 0 && is_confirmed
            });
            !fault.reports.as_ref().is_some_and(Vec::is_empty)
        });
        self.faults.len() < fault_count
    }

    fn insert_fault(&mut self, key: FaultKey, reports: Option<Vec<Vec<QueryId>>>, now: Duration) {
        let pair = get_pair(key);
        let faulty_id = self.attribute_fault(pair, |_| true);
        let is_recurrence =
            |other: [WorkerId; 2]| other.contains(&faulty_id) && is_link(other) == is_link(pair);
        let min_duration = MIN_EXCLUSION * if key.1 == Component::Speed { EXCLUSION_FACTOR } else { 1 };
        let duration = (self.faults.iter())
            .filter(|(other, fault)| is_recurrence(get_pair(**other)) && fault.is_recent(now))
            .map(|(_, fault)| fault.duration * if fault.is_active { 1 } else { EXCLUSION_FACTOR })
            .fold(min_duration, Duration::max)
            .min(FAULT_RETENTION);
        self.faults.insert(key, Fault { reported_at: now, duration, is_active: true, reports });
    }

    /// Excludes the process that replaces one of a crash loop, until it has run twice as long as its predecessor.
    pub fn record_crash_loop(&mut self, worker_id: WorkerId, previous_uptime: Duration, now: Duration) {
        let duration = (MIN_EXCLUSION + 2 * previous_uptime).min(FAULT_RETENTION);
        let fault = Fault { reported_at: now, duration, is_active: true, reports: None };
        self.faults.insert((worker_id, Component::Process), fault);
    }

    /// Whether the loss of `worker_id` after `uptime` continues the crash loop of its predecessors.
    pub fn is_early_loss(&self, worker_id: WorkerId, uptime: Duration, now: Duration) -> bool {
        uptime < RECURRENCE_WINDOW
            || self.faults.get(&(worker_id, Component::Process)).is_some_and(|fault| fault.is_recent(now))
    }

    /// Forgets the faults of unknown workers, and those that are neither recent nor later than `retention_time`.
    pub fn expire_faults(
        &mut self,
        now: Duration,
        retention_time: Duration,
        is_known: impl Fn(WorkerId) -> bool,
    ) {
        self.faults.retain(|key, fault| {
            fault.is_active = now < fault.reported_at + fault.duration;
            (fault.is_recent(now) || fault.reported_at >= retention_time)
                && get_pair(*key).into_iter().all(&is_known)
        });
    }

    pub fn has_active_fault(&self, worker_id: WorkerId) -> bool {
        let faults = self.faults.range((worker_id, Component::Process)..);
        faults.take_while(|((other_id, _), _)| *other_id == worker_id).any(|(_, fault)| fault.is_active)
    }

    /// Returns at most `max_count` healthy workers, and if possible enough that no active fault lies within the rest.
    /// The newest fault goes first, and slowness last. The faults of links since `link_failure_time` count as active.
    pub fn list_excluded(
        &self,
        max_count: usize,
        link_failure_time: Option<Duration>,
        is_healthy: impl Fn(WorkerId) -> bool,
    ) -> BTreeSet<WorkerId> {
        let mut active = Vec::from_iter(self.faults.iter().filter(|(key, fault)| {
            fault.is_active
                || (is_link(get_pair(**key)) || key.1 == Component::Connectivity)
                    && link_failure_time.is_some_and(|time| fault.reported_at >= time)
        }));
        active.sort_by_key(|((_, component), fault)| (*component != Component::Speed, fault.reported_at));
        let mut excluded = BTreeSet::new();
        for pair in active.into_iter().rev().map(|(key, _)| get_pair(*key)) {
            let is_usable = |worker_id| is_healthy(worker_id) && !excluded.contains(&worker_id);
            if excluded.len() < max_count && pair.into_iter().all(is_usable) {
                excluded.insert(self.attribute_fault(pair, is_usable));
            }
        }
        excluded
    }

    /// Only the reports between two workers that are `is_usable` count.
    fn attribute_fault(&self, pair: [WorkerId; 2], is_usable: impl Fn(WorkerId) -> bool) -> WorkerId {
        let count_reports = |worker_id: &WorkerId| {
            let reports = self.faults.iter().map(|(key, fault)| (get_pair(*key), fault.reported_at));
            let own = reports.filter(|(other, _)| {
                is_link(*other) && other.contains(worker_id) && other.iter().copied().all(&is_usable)
            });
            let times = Vec::from_iter(own.map(|(_, time)| time));
            (BTreeSet::from_iter(&times).len(), times.len())
        };
        std::cmp::max_by_key(pair[0], pair[1], count_reports)
    }
}
