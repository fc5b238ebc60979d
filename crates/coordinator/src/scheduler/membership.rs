//! The registered workers, their leases, and the choice of workers for an execution.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use plimsoll_protocol::bucket_map::NodeId;
use plimsoll_protocol::control::{ClusterShape, ConnectionId, LEASE_TICK_COUNT, Registration, WorkerStatus};
use plimsoll_protocol::execution::{Peer, WorkerId};
use plimsoll_protocol::metrics::CpuTimes;
use plimsoll_protocol::partition_map::{FULL_WEIGHT, Weight};
use plimsoll_protocol::speed::Speeds;
use serde::Serialize;

use super::buckets::NodeProcess;
use super::faults::{FaultKind, FaultLog};
use super::speed::{Rates, SpeedMonitor, compute_median_rates};

/// A worker is *unresponsive* once a heartbeat has been unanswered for this many ticks. Its lease still holds.
const UNRESPONSIVE_TICK_COUNT: u64 = 4;
/// A control link is slow once a heartbeat is this many times as old as most workers' became, or as that timeout.
const SLOW_LINK_FACTOR: u64 = 3;
/// After this many consecutive processes of a worker have crashed early, the next one is excluded at first.
const CRASH_LOOP_LENGTH: u32 = 3;
/// A spill quota is larger than another from this multiple on. Default quotas differ slightly with the free space.
const SPILL_QUOTA_FACTOR: u64 = 2;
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
    /// The share of work in new executions: 1 at full speed, and 0 while the worker is left out.
    pub weight: f64,
    pub thread_count: u32,
    pub memory_cap_bytes: u64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    pub reserved_bytes: u64,
    pub spill_bytes: u64,
    pub node_id: NodeId,
    /// Those of its node in the bucket map, or 0 if the worker is lost.
    pub bucket_count: u64,
    pub cpu_times: CpuTimes,
}

/// What a worker can give one query. Its threads count because its static scratch grows with them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Capacity {
    pub pool_bytes: u64,
    pub thread_count: u32,
    pub spill_quota_bytes: u64,
}

impl Capacity {
    pub const MAX: Self = Self { pool_bytes: u64::MAX, thread_count: u32::MAX, spill_quota_bytes: u64::MAX };

    fn covers(self, other: Self) -> bool {
        self.pool_bytes >= other.pool_bytes
            && self.thread_count >= other.thread_count
            && self.spill_quota_bytes >= other.spill_quota_bytes
    }

    /// Whether this has more of some resource than each of `insufficient`, so that a query may fit although it did
    /// not fit in those.
    fn exceeds_all(self, insufficient: &[Self]) -> bool {
        !insufficient.iter().any(|other| other.covers(self))
    }
}

struct Member {
    registration: Registration,
    /// The earliest tick whose heartbeat may be unanswered.
    unanswered_tick: Option<u64>,
    /// The tick of the last [`Membership::record_progress`].
    progress_tick: u64,
    is_unresponsive: bool,
    speed: SpeedMonitor,
    registered_at: Duration,
    /// The consecutive crashes of the processes that this one replaces.
    predecessor_crash_count: u32,
}

struct LostWorker {
    info: WorkerInfo,
    /// `None` once a new process has replaced it.
    capacity: Option<Capacity>,
    /// When it leaves the list.
    expiry_time: Duration,
    speed: SpeedMonitor,
    uptime: Duration,
    /// The consecutive crashes, this loss included. It is 0 after a drain, and once the process has a successor.
    crash_count: u32,
}

/// Returns the candidate that the new process of `registration` replaces: the one that was last lost at its address, or
/// else at its IP address, since the port is usually ephemeral. There, one with the same cap and threads is preferred.
fn find_predecessor<'a>(
    lost: &'a mut BTreeMap<WorkerId, LostWorker>,
    registration: &Registration,
    is_candidate: impl Fn(&LostWorker) -> bool,
) -> Option<&'a mut LostWorker> {
    let address = registration.peer.exchange_address;
    let candidates =
        lost.values_mut().filter(|lost| is_candidate(lost) && lost.info.address.ip() == address.ip());
    candidates.max_by_key(|LostWorker { info, expiry_time, .. }| {
        let has_same_size = info.memory_cap_bytes == registration.memory_cap_bytes
            && info.thread_count == registration.thread_count;
        (info.address == address, has_same_size, *expiry_time)
    })
}

impl Member {
    /// Returns the age at `tick` of the earliest heartbeat that is still unanswered.
    fn get_heartbeat_age(&self, tick: u64) -> u64 {
        self.unanswered_tick.map_or(0, |unanswered| tick.saturating_sub(unanswered))
    }

    fn count_unanswered_ticks(&self, tick: u64) -> u64 {
        self.get_heartbeat_age(tick).min(tick - self.progress_tick)
    }

    fn get_capacity(&self) -> Capacity {
        let Registration { pool_bytes, thread_count, ref status, .. } = self.registration;
        Capacity { pool_bytes, thread_count, spill_quota_bytes: status.query_spill_quota_bytes }
    }

    fn is_healthy(&self) -> bool {
        let status = &self.registration.status;
        !status.is_draining && status.outages.is_empty() && !self.is_unresponsive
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
            node_id: status.node.node_id,
            bucket_count: 0,
            cpu_times: status.cpu_times,
        }
    }
}

#[derive(Default)]
pub struct Membership {
    members: BTreeMap<ConnectionId, Member>,
    connections: BTreeMap<WorkerId, ConnectionId>,
    lost: BTreeMap<WorkerId, LostWorker>,
    faults: FaultLog,
    /// As of the last tick.
    median_rates: Rates,
    tick: u64,
    /// The tick of the last heartbeat.
    heartbeat_tick: u64,
    /// See [`Self::is_coordinator_suspected`].
    suspicion_end_tick: u64,
    /// The last tick at which the heartbeats of most workers were overdue.
    common_delay_tick: u64,
    rotation: usize,
}

impl Membership {
    pub fn find_connection(&self, worker_id: WorkerId) -> Option<ConnectionId> {
        self.connections.get(&worker_id).copied()
    }

    pub fn get_peer(&self, connection: ConnectionId) -> &Peer {
        &self.members[&connection].registration.peer
    }

    /// A worker that returns keeps its weight and its faults.
    pub fn add_worker(&mut self, connection: ConnectionId, registration: Registration, now: Duration) {
        let (speed, predecessor_crash_count) = match self.lost.remove(&registration.peer.worker_id) {
            Some(lost) => (lost.speed, lost.crash_count.saturating_sub(1)),
            None => {
                if let Some(predecessor) =
                    find_predecessor(&mut self.lost, &registration, |lost| lost.capacity.is_some())
                {
                    predecessor.capacity = None;
                }
                (SpeedMonitor::default(), self.inherit_crashes(&registration, now))
            }
        };
        self.connections.insert(registration.peer.worker_id, connection);
        self.members.insert(
            connection,
            Member {
                registration,
                unanswered_tick: None,
                progress_tick: 0,
                is_unresponsive: false,
                speed,
                registered_at: now,
                predecessor_crash_count,
            },
        );
    }

    /// Returns the crash count of the process that the new process of `registration` replaces.
    fn inherit_crashes(&mut self, registration: &Registration, now: Duration) -> u32 {
        let Peer { worker_id, exchange_address: address } = registration.peer;
        let Some(predecessor) = find_predecessor(&mut self.lost, registration, |lost| lost.crash_count > 0)
        else {
            return 0;
        };
        if predecessor.crash_count >= CRASH_LOOP_LENGTH {
            tracing::warn!(%address, predecessor.crash_count, "leaving out a worker that crashes repeatedly");
            self.faults.record_crash_loop(worker_id, predecessor.uptime, now);
        }
        std::mem::take(&mut predecessor.crash_count)
    }

    /// Returns the worker, and whether it was healthy until now.
    pub fn remove_worker(&mut self, connection: ConnectionId, now: Duration) -> Option<(Peer, bool)> {
        let member = self.members.remove(&connection)?;
        let (state, was_healthy) = (WorkerState::Lost, member.is_healthy());
        let info =
            WorkerInfo { state, rss_bytes: 0, reserved_bytes: 0, spill_bytes: 0, ..member.build_info(false) };
        self.connections.remove(&info.worker_id);
        let uptime = now - member.registered_at;
        let crash_count = if member.registration.status.is_draining {
            0
        } else if self.faults.is_early_loss(info.worker_id, uptime, now) {
            member.predecessor_crash_count + 1
        } else {
            1
        };
        let (capacity, expiry_time) = (Some(member.get_capacity()), now + LOST_RETENTION);
        self.lost.insert(
            info.worker_id,
            LostWorker { info, capacity, expiry_time, speed: member.speed, uptime, crash_count },
        );
        Some((member.registration.peer, was_healthy))
    }

    pub fn is_draining(&self, connection: ConnectionId) -> bool {
        self.members.get(&connection).is_some_and(|member| member.registration.status.is_draining)
    }

    pub fn is_stalled(&self, connection: ConnectionId) -> bool {
        !self.members[&connection].registration.status.outages.is_empty()
    }

    pub fn has_member(&self, connection: ConnectionId) -> bool {
        self.members.contains_key(&connection)
    }

    /// Applies a worker's answer to the heartbeat of `tick`, or else a change of its status. Returns whether the
    /// usable workers may have changed.
    pub fn record_status(
        &mut self,
        connection: ConnectionId,
        tick: Option<u64>,
        status: WorkerStatus,
    ) -> bool {
        let member = self.members.get_mut(&connection).expect("a message comes from a member");
        let previous = (member.is_healthy(), member.registration.status.is_occupied);
        member.registration.status = status;
        if let Some(tick) = tick {
            let unanswered_tick = member.unanswered_tick.unwrap_or(0).max(tick + 1);
            member.unanswered_tick = (tick < self.heartbeat_tick).then_some(unanswered_tick);
            member.is_unresponsive &= member.count_unanswered_ticks(self.tick) >= UNRESPONSIVE_TICK_COUNT;
        }
        previous != (member.is_healthy(), member.registration.status.is_occupied)
    }

    /// Restarts the timeout of a heartbeat that other messages delay. Returns whether the worker was unresponsive.
    pub fn record_progress(&mut self, connection: ConnectionId) -> bool {
        let member = self.members.get_mut(&connection).expect("a message comes from a member");
        member.progress_tick = self.tick;
        std::mem::take(&mut member.is_unresponsive)
    }

    /// If the worker has become an outlier, records that as a fault and returns the name of its slow resource.
    pub fn record_speeds(
        &mut self,
        connection: ConnectionId,
        speeds: Speeds,
        now: Duration,
    ) -> Option<&'static str> {
        let resource =
            self.members.get_mut(&connection)?.speed.record_speeds(speeds, self.median_rates, now)?;
        let worker_id = self.get_peer(connection).worker_id;
        self.faults.record_fault([worker_id; 2], FaultKind::Slowness, now);
        Some(resource)
    }

    pub fn record_fault(&mut self, reporter: ConnectionId, peer: ConnectionId, now: Duration) {
        let pair = [reporter, peer].map(|connection| self.get_peer(connection).worker_id);
        self.faults.record_fault(pair, FaultKind::Failure, now);
    }

    pub fn record_storage_fault(&mut self, worker_id: WorkerId, now: Duration) {
        self.faults.record_fault([worker_id; 2], FaultKind::Storage, now);
    }

    pub fn withdraw_storage_fault(&mut self, worker_id: WorkerId) {
        self.faults.withdraw_storage_fault(worker_id);
    }

    /// Returns the connections whose lease has expired, and those that are unresponsive. Faults since
    /// `retention_time` are remembered, however old they are.
    pub fn advance_tick(
        &mut self,
        now: Duration,
        retention_time: Duration,
    ) -> (Vec<ConnectionId>, Vec<ConnectionId>) {
        self.tick += 1;
        let is_known =
            |worker_id: &_| self.connections.contains_key(worker_id) || self.lost.contains_key(worker_id);
        self.faults.expire_faults(now, retention_time, is_known);
        self.median_rates = compute_median_rates(self.members.values().map(|member| &member.speed), now);
        self.lost.retain(|_, lost| now < lost.expiry_time);
        let (mut expired, mut unresponsive) = (Vec::new(), Vec::new());
        for (&connection, member) in &mut self.members {
            if member.count_unanswered_ticks(self.tick) >= LEASE_TICK_COUNT.into() {
                expired.push(connection);
            } else if member.count_unanswered_ticks(self.tick) >= UNRESPONSIVE_TICK_COUNT {
                member.is_unresponsive = true;
                unresponsive.push(connection);
            }
        }
        if unresponsive.len() * 2 > self.members.len() - expired.len() {
            self.suspicion_end_tick = self.tick + UNRESPONSIVE_TICK_COUNT;
        }
        (expired, unresponsive)
    }

    /// Records a fault for each responsive worker whose control link delays its heartbeat far longer than most
    /// workers' links do, and returns those workers. Every request for a slot would wait in the same backlog.
    pub fn detect_slow_links(&mut self, now: Duration) -> Vec<ConnectionId> {
        let is_overdue = |member: &&Member| member.get_heartbeat_age(self.tick) >= UNRESPONSIVE_TICK_COUNT;
        if self.members.values().filter(is_overdue).count() * 2 > self.members.len() {
            self.common_delay_tick = self.tick;
        }
        let mut slow_connections = Vec::new();
        for (&connection, member) in self.members.iter().filter(|(_, member)| !member.is_unresponsive) {
            let common_age = member.get_heartbeat_age(self.common_delay_tick).max(UNRESPONSIVE_TICK_COUNT);
            if member.get_heartbeat_age(self.tick) >= SLOW_LINK_FACTOR * common_age {
                self.faults.record_fault([member.registration.peer.worker_id; 2], FaultKind::Slowness, now);
                slow_connections.push(connection);
            }
        }
        slow_connections
    }

    /// Records that every worker is sent a heartbeat, and returns its tick. Unless `is_urgent`, it does so only
    /// on every second tick.
    pub fn begin_heartbeat(&mut self, is_urgent: bool) -> Option<u64> {
        (is_urgent || self.tick > self.heartbeat_tick + 1).then(|| {
            self.members.values_mut().for_each(|member| _ = member.unanswered_tick.get_or_insert(self.tick));
            self.heartbeat_tick = self.tick;
            self.tick
        })
    }

    /// If most workers seem unresponsive, the fault is probably the coordinator's own. When that ends, they do not
    /// all answer at once, so the rest get a new timeout.
    pub fn is_coordinator_suspected(&self) -> bool {
        self.tick < self.suspicion_end_tick
    }

    pub fn count_threads(&self) -> usize {
        self.members.values().map(|member| member.registration.thread_count as usize).sum()
    }

    pub fn has_stalled_worker(&self) -> bool {
        self.members.values().any(|member| !member.registration.status.outages.is_empty())
    }

    pub fn get_weight(&self, connection: ConnectionId) -> Weight {
        self.members[&connection].speed.weight
    }

    pub fn list_processes(&self, connections: &[ConnectionId]) -> Vec<NodeProcess> {
        let build_process = |&connection: &ConnectionId| {
            let Registration { peer, status, .. } = &self.members[&connection].registration;
            NodeProcess {
                claim: status.node,
                worker_id: peer.worker_id,
                connection,
                weight: self.get_weight(connection),
            }
        };
        connections.iter().map(build_process).collect()
    }

    pub fn list_connections(&self) -> Vec<ConnectionId> {
        self.members.keys().copied().collect()
    }

    pub fn list_workers(&self) -> Vec<WorkerInfo> {
        let lost = self.lost.values().map(|lost| lost.info.clone());
        let reliable = self.list_reliable(&[]);
        let build_info = |(connection, member): (_, &Member)| {
            member.build_info(reliable.binary_search(connection).is_ok())
        };
        self.members.iter().map(build_info).chain(lost).collect()
    }

    /// Returns the workers for new executions, in ascending order. Occupied ones are left out unless they are most,
    /// and so are those past any worker's limit on peers.
    pub fn list_usable(&self) -> Vec<ConnectionId> {
        self.list_usable_with(&[])
    }

    /// Like [`Self::list_usable`], among the workers that exceed `insufficient` if one of those is healthy. If all of
    /// those are left out for slowness or faults, some are used nevertheless.
    pub fn list_usable_with(&self, insufficient: &[Capacity]) -> Vec<ConnectionId> {
        let mut reliable = self.list_reliable(&[]);
        if !insufficient.is_empty() && self.has_healthy_worker(insufficient) {
            reliable.retain(|connection| self.members[connection].get_capacity().exceeds_all(insufficient));
            if reliable.is_empty() {
                reliable = self.list_reliable(insufficient);
            }
        }
        let is_free = |connection: &ConnectionId| !self.members[connection].registration.status.is_occupied;
        let free = Vec::from_iter(reliable.iter().copied().filter(is_free));
        let mut usable = if free.len() * 2 >= reliable.len() { free } else { reliable };
        usable.truncate(self.find_minimum(&usable, |worker| worker.max_peer_count + 1).unwrap_or(0) as usize);
        usable
    }

    /// Returns the capacity that is insufficient for a query that has exceeded its spill quota on `worker`.
    pub fn compute_insufficient_spill_capacity(&self, worker: ConnectionId) -> Capacity {
        let quota_bytes = self.members[&worker].get_capacity().spill_quota_bytes;
        let spill_quota_bytes = quota_bytes.saturating_mul(SPILL_QUOTA_FACTOR).saturating_sub(1);
        Capacity { spill_quota_bytes, ..Capacity::MAX }
    }

    /// Returns the capacity that is insufficient for a query on `workers` that has lacked memory on `reporter`: that of
    /// the smallest one with no more pool and no more threads. The others may hold a plan that is made without that one.
    pub fn compute_insufficient_memory_capacity(
        &self,
        workers: &[ConnectionId],
        reporter: ConnectionId,
    ) -> Capacity {
        let get_memory_capacity =
            |worker| Capacity { spill_quota_bytes: u64::MAX, ..self.members[worker].get_capacity() };
        let reported = get_memory_capacity(&reporter);
        let smaller = workers.iter().map(get_memory_capacity).filter(|capacity| reported.covers(*capacity));
        smaller.fold(reported, Capacity::min)
    }

    /// Returns the healthy workers that exceed `insufficient`, less enough of them that no reported fault lies within the rest.
    fn list_reliable(&self, insufficient: &[Capacity]) -> Vec<ConnectionId> {
        let is_candidate =
            |member: &Member| member.is_healthy() && member.get_capacity().exceeds_all(insufficient);
        let healthy = self.members.iter().filter(|(_, member)| is_candidate(member));
        let excluded = self.faults.list_excluded(healthy.clone().count(), |worker_id| {
            self.find_connection(worker_id).is_some_and(|connection| is_candidate(&self.members[&connection]))
        });
        let reliable = healthy.filter(|(_, member)| !excluded.contains(&member.registration.peer.worker_id));
        reliable.map(|(connection, _)| *connection).collect()
    }

    pub fn has_healthy_worker(&self, insufficient: &[Capacity]) -> bool {
        self.members
            .values()
            .any(|member| member.is_healthy() && member.get_capacity().exceeds_all(insufficient))
    }

    /// Whether a worker in any state exceeds `insufficient`. One that is lost may return, unless it has been replaced.
    pub fn has_listed_worker(&self, insufficient: &[Capacity]) -> bool {
        let lost = self.lost.values().filter_map(|lost| lost.capacity);
        self.members
            .values()
            .map(Member::get_capacity)
            .chain(lost)
            .any(|listed| listed.exceeds_all(insufficient))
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

    /// Takes the next `width` workers of `usable` in rotation, so that narrow stages spread over the cluster.
    /// Slow workers come last, so that only the widest stages use them.
    pub fn choose_workers(&mut self, usable: &[ConnectionId], width: usize) -> Vec<ConnectionId> {
        let first_index = self.rotation % usable.len();
        self.rotation = first_index + if width == usable.len() { 1 } else { width };
        let mut workers = [&usable[first_index..], &usable[..first_index]].concat();
        workers.sort_by_cached_key(|connection| FULL_WEIGHT - self.get_weight(*connection));
        workers.truncate(width);
        workers
    }
}
