//! Decides which workers new executions may use, and finds the faults that only heartbeats show.
//!
//! A resource that hangs is an *outage*, which its worker reports until a probe succeeds. Any other fault has no probe,
//! and [excludes](super::faults) its worker for a time.

use std::ops::Range;
use std::time::Duration;

use plimsoll_protocol::control::{ConnectionId, LEASE_DURATION};
use plimsoll_protocol::execution::WorkerId;
use plimsoll_protocol::failure::Resource;
use plimsoll_protocol::speed::Speeds;

use super::faults::{Component, FaultLog};
use super::heartbeat::{MIN_SILENCE_TIMEOUT, RecentDelays};
use super::membership::{Member, Membership};
use super::retry::{MAX_DETECTION_DURATION, MAX_FAILURE_COUNT};
use super::speed::{Outlier, Rates, compute_median_rates};

/// What a worker's heartbeats show, with the time for which they have done so.
pub enum Diagnosis {
    LeaseExpired,
    Silent(Duration),
    /// Every request for a slot would wait in the same backlog as the heartbeats.
    SlowLink(Duration),
}

#[derive(Default)]
pub struct WorkerHealth {
    pub faults: FaultLog,
    pub delays: RecentDelays,
    /// As of the last tick.
    median_rates: Rates,
    /// The first and the last failure between two responsive workers, since a query last completed on several.
    network_outage: Option<Range<Duration>>,
}

impl WorkerHealth {
    /// Faults since `retention_time` are remembered, however old they are.
    pub fn advance_tick(
        &mut self,
        membership: &Membership,
        retention_time: Duration,
        now: Duration,
    ) -> Vec<(ConnectionId, Diagnosis)> {
        let members = membership.iterate_members();
        self.faults.expire_faults(now, retention_time, |worker_id| membership.is_listed(worker_id));
        self.median_rates = compute_median_rates(members.clone().map(|(_, member)| &member.speed), now);
        self.delays.advance_tick(members.clone().map(|(_, member)| member.heartbeats.get_delay()).collect());
        let silence_timeout = self.delays.compute_silence_timeout(Duration::ZERO);
        let link_timeout = self.delays.compute_link_timeout();
        let mut diagnose = |member: &Member| {
            let (delay, silence_duration) =
                (member.heartbeats.get_delay(), member.heartbeats.get_silence_duration());
            if silence_duration >= LEASE_DURATION {
                Some(Diagnosis::LeaseExpired)
            } else if member.heartbeats.is_mostly_silent() {
                self.faults.record_fault(member.get_id(), Component::Process, now);
                Some(Diagnosis::Silent(LEASE_DURATION))
            } else if silence_duration >= silence_timeout {
                self.faults.record_fault(member.get_id(), Component::Process, now);
                Some(Diagnosis::Silent(silence_duration))
            } else if delay >= link_timeout && !member.heartbeats.is_silent() {
                self.faults.record_fault(member.get_id(), Component::Speed, now);
                Some(Diagnosis::SlowLink(delay))
            } else {
                None
            }
        };
        members.filter_map(|(connection, member)| Some((connection, diagnose(member)?))).collect()
    }

    pub fn record_speeds(
        &mut self,
        member: &mut Member,
        speeds: Speeds,
        is_filling: bool,
        now: Duration,
    ) -> Option<Outlier> {
        let cache = member.registration.status.cache;
        let is_caching = cache.capacity_bytes > 0 && (is_filling || cache.used_bytes > 0);
        let outlier = member.speed.record_speeds(speeds, self.median_rates, is_caching, now)?;
        self.faults.record_fault(member.get_id(), Component::Speed, now);
        Some(outlier)
    }

    /// Returns whether the network as a whole has failed: such failures have followed each other, each within a peer's
    /// longest timeout, until the next could come after a fault's deadline.
    pub fn record_link_failure(&mut self, reporter_id: WorkerId, peer: &Member, now: Duration) -> bool {
        self.faults.record_link_fault(reporter_id, peer.get_id(), now);
        let outage = self
            .network_outage
            .take()
            .filter(|outage| now < outage.end + LEASE_DURATION + MIN_SILENCE_TIMEOUT);
        let start_time = outage.filter(|_| !peer.heartbeats.is_silent()).map_or(now, |outage| outage.start);
        self.network_outage = Some(start_time..now);
        now >= start_time + MAX_DETECTION_DURATION
    }

    /// Records that a query has completed on several workers, or that most workers reach each other.
    pub fn record_link_success(&mut self) {
        self.network_outage = None;
    }

    /// Returns the consecutive early crashes that the loss of `member` makes.
    pub fn count_crashes(&self, member: &Member, now: Duration) -> usize {
        if member.registration.status.is_draining {
            0
        } else if self.faults.is_early_loss(member.get_id(), now - member.started_at, now) {
            member.predecessor_crash_count + 1
        } else {
            1
        }
    }

    /// Excludes `member` if one more crash like its predecessors' could fail a query.
    pub fn record_replacement(&mut self, member: &Member, predecessor_uptime: Duration, now: Duration) {
        if member.predecessor_crash_count + 1 >= MAX_FAILURE_COUNT {
            let (address, crash_count) =
                (member.registration.peer.exchange_address, member.predecessor_crash_count);
            tracing::warn!(%address, crash_count, "leaving out a worker that crashes repeatedly");
            self.faults.record_crash_loop(member.get_id(), predecessor_uptime, now);
        }
    }

    /// Returns the healthy workers that are `is_suitable`, in ascending order, less those with a fault or without the store.
    /// At least half stay, because a fault that so many workers share is not theirs. The faults of links since
    /// `link_failure_time` count as active.
    pub fn list_reliable(
        &self,
        membership: &Membership,
        link_failure_time: Option<Duration>,
        is_suitable: impl Fn(&Member) -> bool,
    ) -> Vec<ConnectionId> {
        let mut healthy = Vec::from_iter(
            membership.iterate_members().filter(|(_, member)| member.is_healthy() && is_suitable(member)),
        );
        let min_count = healthy.len().div_ceil(2);
        let has_store = |(_, member): &(_, &Member)| !member.has_outage(Resource::Store);
        if healthy.iter().copied().filter(has_store).count() >= min_count {
            healthy.retain(has_store);
        }
        let excluded = self.faults.list_excluded(healthy.len() - min_count, link_failure_time, |worker_id| {
            let connection = membership.find_connection(worker_id);
            connection
                .is_some_and(|connection| healthy.binary_search_by_key(&connection, |entry| entry.0).is_ok())
        });
        healthy.retain(|(_, member)| !excluded.contains(&member.get_id()));
        healthy.into_iter().map(|(connection, _)| connection).collect()
    }
}
