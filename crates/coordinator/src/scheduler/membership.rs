//! The registered workers, their leases, and the choice of workers for an attempt.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use plimsoll_protocol::control::{ClusterShape, ConnectionId, LEASE_TICK_COUNT, Registration, WorkerStatus};
use plimsoll_protocol::execution::{Peer, WorkerId};
use serde::Serialize;

use super::disk_speed::{DiskMonitor, compute_median_speed};

/// A worker that has been silent for this many ticks gets no new attempts, although its lease still holds.
const UNRESPONSIVE_TICK_COUNT: u32 = 4;
/// How long a reported fault keeps a worker out of new attempts.
const FAULT_RETENTION: Duration = Duration::from_secs(30);
/// How long a lost worker stays listed.
const LOST_RETENTION: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum WorkerState {
    Active,
    Draining,
    Lost,
}

impl WorkerState {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Active => "active",
            Self::Draining => "draining",
            Self::Lost => "lost",
        }
    }
}

/// One worker, as of its last heartbeat.
#[derive(Clone, Debug, Serialize)]
pub struct WorkerInfo {
    pub worker_id: WorkerId,
    pub address: SocketAddr,
    pub pid: u32,
    pub state: WorkerState,
    pub thread_count: u32,
    pub memory_cap_bytes: u64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    pub reserved_bytes: u64,
    pub spill_bytes: u64,
}

struct Member {
    registration: Registration,
    silent_tick_count: u32,
    disk: DiskMonitor,
}

struct Fault {
    reported_at: Duration,
    expiry: Duration,
}

impl Member {
    fn is_healthy(&self) -> bool {
        let status = &self.registration.status;
        !status.is_draining && !status.is_disk_stalled && self.silent_tick_count < UNRESPONSIVE_TICK_COUNT
    }

    fn build_info(&self) -> WorkerInfo {
        let Registration { peer, pid, thread_count, memory_cap_bytes, status, .. } = &self.registration;
        WorkerInfo {
            worker_id: peer.worker_id,
            address: peer.exchange_address,
            pid: *pid,
            state: if status.is_draining { WorkerState::Draining } else { WorkerState::Active },
            thread_count: *thread_count,
            memory_cap_bytes: *memory_cap_bytes,
            rss_bytes: status.rss_bytes,
            peak_rss_bytes: status.peak_rss_bytes,
            reserved_bytes: status.reserved_bytes,
            spill_bytes: status.spill_bytes,
        }
    }
}

#[derive(Default)]
pub struct Membership {
    members: BTreeMap<ConnectionId, Member>,
    connections: BTreeMap<WorkerId, ConnectionId>,
    /// Each lost worker, with the time at which it leaves the list.
    lost: BTreeMap<WorkerId, (WorkerInfo, Duration)>,
    /// Each (reporter, peer) pair that could not talk. A disk fault pairs a worker with itself.
    faults: BTreeMap<(ConnectionId, ConnectionId), Fault>,
    /// As of the last tick.
    median_disk_speed: f64,
    rotation: usize,
}

impl Membership {
    pub fn find_connection(&self, worker_id: WorkerId) -> Option<ConnectionId> {
        self.connections.get(&worker_id).copied()
    }

    pub fn get_peer(&self, connection: ConnectionId) -> &Peer {
        &self.members[&connection].registration.peer
    }

    pub fn add_worker(&mut self, connection: ConnectionId, registration: Registration) {
        self.lost.remove(&registration.peer.worker_id);
        self.connections.insert(registration.peer.worker_id, connection);
        self.members
            .insert(connection, Member { registration, silent_tick_count: 0, disk: DiskMonitor::default() });
    }

    pub fn remove_worker(&mut self, connection: ConnectionId, now: Duration) -> Option<Peer> {
        let member = self.members.remove(&connection)?;
        let state = WorkerState::Lost;
        let info =
            WorkerInfo { state, rss_bytes: 0, reserved_bytes: 0, spill_bytes: 0, ..member.build_info() };
        self.connections.remove(&info.worker_id);
        self.lost.insert(info.worker_id, (info, now + LOST_RETENTION));
        Some(member.registration.peer)
    }

    /// Returns false if the connection has already been closed.
    pub fn renew_lease(&mut self, connection: ConnectionId) -> bool {
        self.members.get_mut(&connection).map(|member| member.silent_tick_count = 0).is_some()
    }

    /// Returns whether the worker's spill disk has become slow, which is recorded as a fault.
    pub fn record_heartbeat(
        &mut self,
        connection: ConnectionId,
        status: WorkerStatus,
        now: Duration,
    ) -> bool {
        let Some(member) = self.members.get_mut(&connection) else { return false };
        let previous = std::mem::replace(&mut member.registration.status, status).spill_disk;
        let exclusion =
            member.disk.record_heartbeat(previous, status.spill_disk, self.median_disk_speed, now);
        let Some(duration) = exclusion else { return false };
        tracing::warn!(address = %member.registration.peer.exchange_address, ?duration, "avoiding a slow spill disk");
        self.faults.insert((connection, connection), Fault { reported_at: now, expiry: now + duration });
        true
    }

    pub fn is_healthy(&self, connection: ConnectionId) -> bool {
        self.members.get(&connection).is_some_and(Member::is_healthy)
    }

    pub fn record_fault(&mut self, reporter: ConnectionId, peer: ConnectionId, now: Duration) {
        self.faults.insert((reporter, peer), Fault { reported_at: now, expiry: now + FAULT_RETENTION });
    }

    /// Ages every lease by one tick, and returns the connections whose lease has expired.
    pub fn advance_tick(&mut self, now: Duration) -> Vec<ConnectionId> {
        self.faults.retain(|_, fault| now < fault.expiry);
        self.median_disk_speed = compute_median_speed(self.members.values().map(|member| &member.disk));
        self.lost.retain(|_, (_, expiry)| now < *expiry);
        self.members.values_mut().for_each(|member| member.silent_tick_count += 1);
        let expired = self.members.iter().filter(|(_, member)| member.silent_tick_count > LEASE_TICK_COUNT);
        expired.map(|(connection, _)| *connection).collect()
    }

    pub fn list_connections(&self) -> Vec<ConnectionId> {
        self.members.keys().copied().collect()
    }

    pub fn list_workers(&self) -> Vec<WorkerInfo> {
        let lost = self.lost.values().map(|(info, _)| info.clone());
        self.members.values().map(Member::build_info).chain(lost).collect()
    }

    /// Returns the healthy workers, less enough of them that no reported fault lies within the rest.
    ///
    /// At least half stay, because a fault that so many workers share is not theirs. The newest fault therefore
    /// goes first. Of its two workers, the one in more reports is left out, and on a tie the one that was reported.
    pub fn list_usable(&self) -> Vec<ConnectionId> {
        let healthy = self.members.iter().filter(|(_, member)| member.is_healthy());
        let mut usable: Vec<_> = healthy.map(|(connection, _)| *connection).collect();
        for _ in 0..usable.len() / 2 {
            let mut scores = BTreeMap::<ConnectionId, (u32, u32)>::new();
            let is_usable = |connection| usable.binary_search(connection).is_ok();
            let faults =
                self.faults.iter().filter(|((reporter, peer), _)| is_usable(reporter) && is_usable(peer));
            let Some(((reporter, peer), _)) = faults.clone().max_by_key(|(_, fault)| fault.reported_at)
            else {
                break;
            };
            for ((reporter, peer), _) in faults {
                scores.entry(*reporter).or_default().0 += 1;
                let (report_count, reported_count) = scores.entry(*peer).or_default();
                *report_count += 1;
                *reported_count += 1;
            }
            let excluded = *std::cmp::max_by_key(reporter, peer, |connection| scores[connection]);
            usable.retain(|connection| *connection != excluded);
        }
        usable
    }

    /// Describes `workers` by the smallest of them. Returns `None` if there are none.
    pub fn get_shape(&self, workers: &[ConnectionId]) -> Option<ClusterShape> {
        Some(ClusterShape {
            worker_count: workers.len() as _,
            thread_count: self.find_minimum(workers, |worker| worker.thread_count.into())? as _,
            pool_bytes: self.find_minimum(workers, |worker| worker.pool_bytes)? as _,
        })
    }

    pub fn find_minimum(&self, workers: &[ConnectionId], get: impl Fn(&Registration) -> u64) -> Option<u64> {
        workers.iter().map(|connection| get(&self.members[connection].registration)).min()
    }

    /// Takes the next `width` workers of `usable` in rotation, so that narrow stages spread over the cluster.
    pub fn choose_workers(&mut self, usable: &[ConnectionId], width: usize) -> Vec<ConnectionId> {
        let first_index = self.rotation % usable.len();
        self.rotation = first_index + if width == usable.len() { 1 } else { width };
        usable.iter().cycle().skip(first_index).take(width).copied().collect()
    }
}
