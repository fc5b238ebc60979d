//! The registered workers and the lost ones, with what each has last reported.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Index;
use std::time::Duration;

use plimsoll_protocol::bucket_map::NodeId;
use plimsoll_protocol::control::{
    ClusterShape, ConnectionId, LEASE_DURATION, Registration, TICK_INTERVAL, WorkerStatus,
};
use plimsoll_protocol::execution::{Peer, WorkerId};
use plimsoll_protocol::failure::Resource;
use plimsoll_protocol::metrics::CpuTimes;
use plimsoll_protocol::partition_map::{FULL_WEIGHT, Weight};
use serde::Serialize;

use super::buckets::NodeProcess;
use super::faults::FAULT_RETENTION;
use super::heartbeat::Heartbeats;
use super::placement::{Capacity, Requirements};
use super::retry::MAX_FAULT_COUNT;
use super::speed::SpeedMonitor;

/// A cache is unused if it is this many times smaller than the median, and smaller than this multiple of its worker's cap.
/// It would otherwise limit what the whole cluster caches.
const SMALL_CACHE_FACTOR: u64 = 4;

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
    /// The share of work in new executions: 1 at full speed, and 0 while the worker is left out.
    pub weight: f64,
    pub thread_count: u32,
    pub memory_cap_bytes: u64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    pub reserved_bytes: u64,
    pub spill_bytes: u64,
    pub partition_cache_bytes: u64,
    pub partition_cache_capacity_bytes: u64,
    pub node_id: NodeId,
    /// Those of its node in the bucket map, or 0 if the worker is lost.
    pub bucket_count: u64,
    pub cpu_times: CpuTimes,
}

pub struct Member {
    pub registration: Registration,
    /// When its process started.
    pub started_at: Duration,
    pub heartbeats: Heartbeats,
    pub speed: SpeedMonitor,
    /// The consecutive early crashes of the processes that this one replaces.
    pub predecessor_crash_count: usize,
    /// Its own id, and then those of the last processes that it replaces.
    pub lineage_ids: Vec<WorkerId>,
    /// The time since it was last healthy.
    unhealthy_duration: Duration,
    /// By resource that has an outage, the time since that began.
    outage_durations: BTreeMap<Resource, Duration>,
}

impl Member {
    pub fn get_id(&self) -> WorkerId {
        self.registration.peer.worker_id
    }

    pub fn get_capacity(&self) -> Capacity {
        let Registration { pool_bytes, thread_count, ref status, .. } = self.registration;
        Capacity { pool_bytes, thread_count, spill_quota_bytes: status.query_spill_quota_bytes }
    }

    pub fn has_outage(&self, resource: Resource) -> bool {
        self.registration.status.outages.contains(&resource)
    }

    /// Whether it can run some query. Every query may need the spill disk.
    pub fn is_healthy(&self) -> bool {
        !self.registration.status.is_draining
            && !self.has_outage(Resource::SpillDisk)
            && !self.heartbeats.is_silent()
    }

    pub fn meets_requirements(&self, requirements: &Requirements) -> bool {
        self.get_capacity().exceeds_all(&requirements.insufficient_capacities)
            && !requirements.resources.iter().any(|resource| self.has_outage(*resource))
    }

    /// Returns whether the worker may have become usable or unusable for some query.
    pub fn record_status(&mut self, status: WorkerStatus) -> bool {
        let previous = std::mem::replace(&mut self.registration.status, status);
        let status = &self.registration.status;
        (previous.is_draining, previous.is_occupied, &previous.outages)
            != (status.is_draining, status.is_occupied, &status.outages)
    }

    fn advance_tick(&mut self) {
        self.heartbeats.advance_tick();
        self.unhealthy_duration =
            if self.is_healthy() { Duration::ZERO } else { self.unhealthy_duration + TICK_INTERVAL };
        let advance = |resource| {
            // A worker reports a disk after one lease, and a mount or a bucket after about two.
            let initial_duration = LEASE_DURATION * if resource == Resource::SpillDisk { 1 } else { 2 };
            (resource, *self.outage_durations.get(&resource).unwrap_or(&initial_duration) + TICK_INTERVAL)
        };
        self.outage_durations = self.registration.status.outages.iter().copied().map(advance).collect();
    }

    fn build_info(&self, is_used: bool) -> WorkerInfo {
        let Registration { peer, pid, thread_count, memory_cap_bytes, status, .. } = &self.registration;
        WorkerInfo {
            worker_id: peer.worker_id,
            address: peer.exchange_address,
            pid: *pid,
            state: if status.is_draining { WorkerState::Draining } else { WorkerState::Active },
            weight: if is_used { f64::from(self.speed.weight) / f64::from(FULL_WEIGHT) } else { 0.0 },
            thread_count: *thread_count,
            memory_cap_bytes: *memory_cap_bytes,
            rss_bytes: status.rss_bytes,
            peak_rss_bytes: status.peak_rss_bytes,
            reserved_bytes: status.reserved_bytes,
            spill_bytes: status.spill_bytes,
            partition_cache_bytes: status.cache.used_bytes,
            partition_cache_capacity_bytes: status.cache.capacity_bytes,
            node_id: status.node.node_id,
            bucket_count: 0,
            cpu_times: status.cpu_times,
        }
    }
}

struct LostWorker {
    info: WorkerInfo,
    /// `None` once a new process has replaced it.
    capacity: Option<Capacity>,
    /// The time since it was last healthy.
    unhealthy_duration: Duration,
    lost_at: Duration,
    speed: SpeedMonitor,
    uptime: Duration,
    /// The consecutive early crashes, this loss included.
    crash_count: usize,
    lineage_ids: Vec<WorkerId>,
}

#[derive(Default)]
pub struct Membership {
    members: BTreeMap<ConnectionId, Member>,
    connections: BTreeMap<WorkerId, ConnectionId>,
    lost: BTreeMap<WorkerId, LostWorker>,
}

impl Index<ConnectionId> for Membership {
    type Output = Member;

    fn index(&self, connection: ConnectionId) -> &Member {
        &self.members[&connection]
    }
}

impl Membership {
    pub fn find_connection(&self, worker_id: WorkerId) -> Option<ConnectionId> {
        self.connections.get(&worker_id).copied()
    }

    pub fn find_member(&mut self, connection: ConnectionId) -> Option<&mut Member> {
        self.members.get_mut(&connection)
    }

    pub fn iterate_members(&self) -> impl ExactSizeIterator<Item = (ConnectionId, &Member)> + Clone {
        self.members.iter().map(|(connection, member)| (*connection, member))
    }

    /// Returns the [`Member::lineage_ids`] of each worker, and of each lost one that has not been replaced.
    pub fn iterate_lineages(&self) -> impl Iterator<Item = &[WorkerId]> {
        let lost =
            self.lost.values().filter(|lost| lost.capacity.is_some()).map(|lost| &lost.lineage_ids[..]);
        self.members.values().map(|member| &member.lineage_ids[..]).chain(lost)
    }

    pub fn get_peer(&self, connection: ConnectionId) -> &Peer {
        &self[connection].registration.peer
    }

    pub fn get_weight(&self, connection: ConnectionId) -> Weight {
        self[connection].speed.weight
    }

    pub fn list_processes(&self, connections: &[ConnectionId]) -> Vec<NodeProcess> {
        let members = connections.iter().map(|connection| &self[*connection]);
        let mut capacities =
            Vec::from_iter(members.map(|member| member.registration.status.cache.capacity_bytes));
        capacities.sort_unstable();
        let build_process = |&connection: &ConnectionId| {
            let Registration { peer, status, memory_cap_bytes, .. } = &self[connection].registration;
            let max_unused_bytes = (capacities[capacities.len() / 2] / SMALL_CACHE_FACTOR)
                .min(memory_cap_bytes * SMALL_CACHE_FACTOR);
            NodeProcess {
                claim: status.node,
                worker_id: peer.worker_id,
                connection,
                weight: self.get_weight(connection),
                has_cache: status.cache.capacity_bytes > max_unused_bytes,
            }
        };
        connections.iter().map(build_process).collect()
    }

    pub fn list_connections(&self) -> Vec<ConnectionId> {
        self.members.keys().copied().collect()
    }

    pub fn is_listed(&self, worker_id: WorkerId) -> bool {
        self.connections.contains_key(&worker_id) || self.lost.contains_key(&worker_id)
    }

    /// A worker that returns keeps its weight. For a new process, returns the uptime of the one that it replaces.
    pub fn add_worker(
        &mut self,
        connection: ConnectionId,
        registration: Registration,
        now: Duration,
    ) -> Option<Duration> {
        let mut lineage_ids = vec![registration.peer.worker_id];
        let (speed, predecessor_crash_count, predecessor_uptime) =
            if let Some(lost) = self.lost.remove(&registration.peer.worker_id) {
                lineage_ids = lost.lineage_ids;
                (lost.speed, lost.crash_count.saturating_sub(1), None)
            } else if let Some(predecessor) = self.find_predecessor(&registration) {
                predecessor.capacity = None;
                lineage_ids.extend(predecessor.lineage_ids.iter().take(MAX_FAULT_COUNT));
                (SpeedMonitor::default(), predecessor.crash_count, Some(predecessor.uptime))
            } else {
                (SpeedMonitor::default(), 0, None)
            };
        self.connections.insert(registration.peer.worker_id, connection);
        let member = Member {
            started_at: now.saturating_sub(registration.uptime),
            registration,
            heartbeats: Heartbeats::default(),
            speed,
            predecessor_crash_count,
            lineage_ids,
            unhealthy_duration: Duration::ZERO,
            outage_durations: BTreeMap::new(),
        };
        self.members.insert(connection, member);
        predecessor_uptime
    }

    /// Returns the worker that the new process of `registration` replaces: the one that was last lost at its address, or
    /// else at its IP address, since the port is usually ephemeral. There, one with the same cap and threads is preferred.
    fn find_predecessor(&mut self, registration: &Registration) -> Option<&mut LostWorker> {
        let address = registration.peer.exchange_address;
        let candidates = self
            .lost
            .values_mut()
            .filter(|lost| lost.capacity.is_some() && lost.info.address.ip() == address.ip());
        candidates.max_by_key(|LostWorker { info, lost_at, .. }| {
            let has_same_size = info.memory_cap_bytes == registration.memory_cap_bytes
                && info.thread_count == registration.thread_count;
            (info.address == address, has_same_size, *lost_at)
        })
    }

    pub fn remove_worker(&mut self, connection: ConnectionId, crash_count: usize, now: Duration) {
        let member = self.members.remove(&connection).expect("a removed worker is a member");
        let state = WorkerState::Lost;
        let lost = LostWorker {
            info: WorkerInfo {
                state,
                rss_bytes: 0,
                reserved_bytes: 0,
                spill_bytes: 0,
                partition_cache_bytes: 0,
                ..member.build_info(false)
            },
            capacity: Some(member.get_capacity()),
            unhealthy_duration: member.unhealthy_duration,
            lost_at: now,
            uptime: now - member.started_at,
            speed: member.speed,
            lineage_ids: member.lineage_ids,
            crash_count,
        };
        self.connections.remove(&lost.info.worker_id);
        self.lost.insert(lost.info.worker_id, lost);
    }

    pub fn advance_tick(&mut self, now: Duration) {
        self.members.values_mut().for_each(Member::advance_tick);
        self.lost.retain(|_, lost| {
            lost.unhealthy_duration += TICK_INTERVAL;
            now < lost.lost_at + FAULT_RETENTION
        });
    }

    /// Records that every worker is sent a heartbeat, and returns their connections.
    pub fn begin_heartbeat(&mut self) -> Vec<ConnectionId> {
        self.members.values_mut().for_each(|member| member.heartbeats.record_request());
        self.list_connections()
    }

    /// Returns the healthy workers that are to probe their spill disks now.
    pub fn begin_disk_probes(&mut self, now: Duration) -> Vec<ConnectionId> {
        let healthy = self.members.iter_mut().filter(|(_, member)| member.is_healthy());
        healthy
            .filter_map(|(connection, member)| member.speed.begin_disk_probe(now).then_some(*connection))
            .collect()
    }

    pub fn count_healthy_workers(&self) -> usize {
        self.members.values().filter(|member| member.is_healthy()).count()
    }

    /// Those that are not among `reliable`, which is in ascending order, have a weight of 0.
    pub fn list_workers(&self, reliable: &[ConnectionId]) -> Vec<WorkerInfo> {
        let lost = self.lost.values().map(|lost| lost.info.clone());
        let build_info = |(connection, member): (_, &Member)| {
            member.build_info(reliable.binary_search(connection).is_ok())
        };
        self.members.iter().map(build_info).chain(lost).collect()
    }

    /// Returns the time since a worker last met `requirements`, or `None` if no listed one could meet them again. One
    /// that is lost may return, unless it has been replaced.
    pub fn find_unavailable_duration(&self, requirements: &Requirements) -> Option<Duration> {
        let is_sufficient = |capacity: Capacity| capacity.exceeds_all(&requirements.insufficient_capacities);
        let members =
            self.members.values().filter(|member| is_sufficient(member.get_capacity())).map(|member| {
                let resources = requirements.resources.iter().chain([&Resource::SpillDisk]);
                let durations =
                    resources.filter_map(|resource| member.outage_durations.get(resource).copied());
                durations.fold(member.unhealthy_duration, Duration::max)
            });
        let lost = self.lost.values().filter(|lost| lost.capacity.is_some_and(is_sufficient));
        members.chain(lost.map(|lost| lost.unhealthy_duration)).min()
    }

    /// Describes `workers` by the smallest of them. Returns `None` if there are none.
    pub fn get_shape(&self, workers: &[ConnectionId]) -> Option<ClusterShape> {
        let registrations = workers.iter().map(|connection| &self.members[connection].registration);
        Some(ClusterShape {
            worker_count: workers.len() as _,
            thread_count: self.find_minimum(workers, |worker| worker.thread_count.into())? as _,
            pool_bytes: self.find_minimum(workers, |worker| worker.pool_bytes)? as _,
            max_thread_count: registrations.clone().map(|worker| worker.thread_count).max()?,
            max_pool_bytes: registrations.map(|worker| worker.pool_bytes).max()?,
        })
    }

    pub fn find_minimum(&self, workers: &[ConnectionId], get: impl Fn(&Registration) -> u64) -> Option<u64> {
        workers.iter().map(|connection| get(&self.members[connection].registration)).min()
    }
}
