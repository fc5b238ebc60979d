//! Chooses the workers of an execution, from their health and from what the query's earlier attempts require.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::control::{ClusterShape, ConnectionId};
use plimsoll_protocol::execution::{ScratchDemand, WorkerId};
use plimsoll_protocol::failure::Resource;
use plimsoll_protocol::sharing::MAX_MEMBER_COUNT;

use super::health::WorkerHealth;
use super::membership::{Member, Membership};

/// What a worker can give one query. Its threads count because its static scratch grows with them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Capacity {
    pub pool_bytes: u64,
    pub thread_count: u32,
    pub spill_quota_bytes: u64,
}

impl Capacity {
    fn covers(self, other: Self) -> bool {
        self.pool_bytes >= other.pool_bytes
            && self.thread_count >= other.thread_count
            && self.spill_quota_bytes >= other.spill_quota_bytes
    }

    /// Whether this has more of some resource than each of `insufficient`, so that a query may fit although it did
    /// not fit in those.
    pub fn exceeds_all(self, insufficient: &[Self]) -> bool {
        !insufficient.iter().any(|other| other.covers(self))
    }

    /// Returns what is insufficient for a query whose minimum reservation a pool of `pool_bytes` does not admit.
    pub fn infer_from_refusal(pool_bytes: u64) -> Self {
        Self { pool_bytes, thread_count: u32::MAX, spill_quota_bytes: u64::MAX }
    }

    /// Returns what is insufficient for a query that has exceeded the spill quota of `reporter`: less than twice that
    /// quota, since default quotas differ slightly with the free space.
    pub fn infer_from_spill_quota(reporter: Self) -> Self {
        let spill_quota_bytes = reporter.spill_quota_bytes.saturating_mul(2).saturating_sub(1);
        Self { pool_bytes: u64::MAX, thread_count: u32::MAX, spill_quota_bytes }
    }

    /// Returns what is insufficient for a query on `workers` that has lacked memory on `reporter`: the smallest one with
    /// no more pool and no more threads. The others may hold a plan that is made without that one.
    pub fn infer_from_memory(reporter: Self, workers: impl Iterator<Item = Self>) -> Self {
        let ignore_spill_quota = |capacity| Self { spill_quota_bytes: u64::MAX, ..capacity };
        let reported = ignore_spill_quota(reporter);
        workers
            .map(ignore_spill_quota)
            .filter(|capacity| reported.covers(*capacity))
            .fold(reported, Self::min)
    }
}

/// What a query's next execution needs. The default is that of a first attempt, and of a group.
#[derive(Clone, Debug, PartialEq)]
pub struct Requirements {
    pub max_member_count: usize,
    pub scratch: ScratchDemand,
    /// The query does not fit on a worker that has no more than one of these.
    pub insufficient_capacities: Vec<Capacity>,
    /// The query is known to use these, so it avoids the workers on which one has an outage.
    pub resources: BTreeSet<Resource>,
    /// The query is likely to have a storage error on each again, so it avoids them after their exclusion too, unless no
    /// other is usable.
    pub failed_worker_ids: BTreeSet<WorkerId>,
    /// Each was denied an access of the query, which waits for any other healthy worker while their faults are active.
    pub denied_worker_ids: BTreeSet<WorkerId>,
    /// The worker of each loss, silence or hung spill disk that has interrupted the query, once there are three.
    pub unstable_worker_ids: Vec<WorkerId>,
    /// Whether the query has lacked memory or spill quota on a part of the workers, and so uses occupied ones too.
    pub needs_all_workers: bool,
    /// Whether several workers may have a storage fault, so that an attempt waits a tick for further reports after its first.
    pub collects_storage_errors: bool,
    /// When a link between two workers first failed for the query. The faults of links since then exclude workers from it after
    /// their exclusion too, since its attempts may be much longer than that.
    pub link_failure_time: Option<Duration>,
    /// How often the candidates are *narrowed* to the half that started last. A rolling restart reaches those last.
    pub halving_count: u32,
}

impl Default for Requirements {
    fn default() -> Self {
        Self {
            max_member_count: MAX_MEMBER_COUNT,
            scratch: ScratchDemand::default(),
            insufficient_capacities: Vec::new(),
            resources: BTreeSet::new(),
            failed_worker_ids: BTreeSet::new(),
            denied_worker_ids: BTreeSet::new(),
            unstable_worker_ids: Vec::new(),
            needs_all_workers: false,
            collects_storage_errors: false,
            link_failure_time: None,
            halving_count: 0,
        }
    }
}

impl Requirements {
    fn restricts_workers(&self) -> bool {
        !self.insufficient_capacities.is_empty()
            || !self.resources.is_empty()
            || !self.unstable_worker_ids.is_empty()
            || self.link_failure_time.is_some()
            || self.halving_count > 0
            || self.needs_all_workers
    }

    /// Whether earlier faults keep the query off workers that it could use.
    pub fn is_narrowed(&self) -> bool {
        self.halving_count > 0
            || !self.failed_worker_ids.is_empty()
            || !self.unstable_worker_ids.is_empty()
            || self.link_failure_time.is_some()
    }

    /// Whether a request may have to wait for as long as another query runs, although later ones could start.
    pub fn may_wait_long(&self) -> bool {
        self.scratch.task_bytes > 0 || self.scratch.spill_index_share > 0
    }
}

/// The workers that an execution may use.
#[derive(Default, PartialEq)]
pub struct Candidates {
    /// In ascending order.
    pub connections: Vec<ConnectionId>,
    /// `None` if there are none.
    pub shape: Option<ClusterShape>,
}

impl Candidates {
    /// Occupied workers are left out unless they are most, and so are those past any worker's limit on peers.
    fn select(membership: &Membership, health: &WorkerHealth, requirements: &Requirements) -> Self {
        let is_permitted = |member: &Member| {
            !(requirements.denied_worker_ids.contains(&member.get_id())
                && health.faults.has_active_fault(member.get_id()))
        };
        let has_permitted_worker = membership.iterate_members().any(|(_, member)| {
            is_permitted(member)
                && member.is_healthy()
                && member.get_capacity().exceeds_all(&requirements.insufficient_capacities)
        });
        let is_suitable = |member: &Member| {
            member.meets_requirements(requirements) && (is_permitted(member) || !has_permitted_worker)
        };
        let mut connections = health.list_reliable(membership, requirements.link_failure_time, |_| true);
        connections.retain(|connection| is_suitable(&membership[*connection]));
        if connections.is_empty() {
            connections = health.list_reliable(membership, requirements.link_failure_time, is_suitable);
        }
        let has_not_failed = |connection: &ConnectionId| {
            !requirements.failed_worker_ids.contains(&membership[*connection].get_id())
        };
        if connections.iter().any(has_not_failed) {
            connections.retain(has_not_failed);
        }
        let is_free = |connection: &ConnectionId| !membership[*connection].registration.status.is_occupied;
        if !requirements.needs_all_workers
            && connections.iter().copied().filter(is_free).count() * 2 >= connections.len()
        {
            connections.retain(is_free);
        }
        let narrowed_count = connections.len().unbounded_shr(requirements.halving_count).max(1);
        remove_unstable_workers(&mut connections, membership, &requirements.unstable_worker_ids);
        if requirements.halving_count > 0 {
            connections.sort_by_key(|connection| Reverse((membership[*connection].started_at, *connection)));
            connections.truncate(narrowed_count);
            connections.sort();
        }
        connections
            .truncate(membership.find_minimum(&connections, |worker| worker.max_peer_count + 1).unwrap_or(0)
                as usize);
        Self { shape: membership.get_shape(&connections), connections }
    }

    pub fn contains_all(&self, connections: &[ConnectionId]) -> bool {
        connections.iter().all(|connection| self.connections.binary_search(connection).is_ok())
    }
}

/// Removes the workers that `unstable_ids` lists twice, under their own ids or their predecessors', if they are at most half and
/// have three quarters of its entries. Otherwise any worker may be the next to fail.
fn remove_unstable_workers(
    connections: &mut Vec<ConnectionId>,
    membership: &Membership,
    unstable_ids: &[WorkerId],
) {
    let count_faults =
        |lineage_ids: &[WorkerId]| unstable_ids.iter().filter(|id| lineage_ids.contains(id)).count();
    let repeated_count: usize =
        membership.iterate_lineages().map(count_faults).filter(|count| *count > 1).sum();
    let is_stable = |connection: &ConnectionId| count_faults(&membership[*connection].lineage_ids) <= 1;
    if 4 * repeated_count >= 3 * unstable_ids.len()
        && 2 * connections.iter().copied().filter(is_stable).count() >= connections.len()
    {
        connections.retain(is_stable);
    }
}

#[derive(Default)]
pub struct Placer {
    /// The candidates of a query without requirements, as of the last [`Self::update_usable`].
    usable: Arc<Candidates>,
    /// The shape that those had when there last were any.
    pub last_shape: Option<ClusterShape>,
    rotation: usize,
}

impl Placer {
    pub fn get_usable(&self) -> &Arc<Candidates> {
        &self.usable
    }

    pub fn update_usable(&mut self, membership: &Membership, health: &WorkerHealth) {
        self.usable = Arc::new(Candidates::select(membership, health, &Requirements::default()));
        self.last_shape = self.usable.shape.or(self.last_shape);
    }

    pub fn list_candidates(
        &self,
        membership: &Membership,
        health: &WorkerHealth,
        requirements: &Requirements,
    ) -> Arc<Candidates> {
        match requirements.restricts_workers() {
            true => Arc::new(Candidates::select(membership, health, requirements)),
            false => self.usable.clone(),
        }
    }

    /// Takes the next `width` candidates in rotation, so that narrow stages spread over the cluster. Slow workers come
    /// last, so that only the widest stages use them. After a storage error the rotation skips a third of the candidates,
    /// since neighbors in a rack share faults that only the first partition may meet.
    pub fn choose_workers(
        &mut self,
        membership: &Membership,
        candidates: &Candidates,
        requirements: &Requirements,
        width: usize,
    ) -> Vec<ConnectionId> {
        let usable = &candidates.connections;
        let skipped_count = if requirements.resources.is_empty() { 0 } else { usable.len() / 3 };
        let first_index = (self.rotation + skipped_count) % usable.len();
        self.rotation = first_index + if width == usable.len() { 1 } else { width };
        let mut workers = [&usable[first_index..], &usable[..first_index]].concat();
        workers.sort_by_cached_key(|connection| Reverse(membership.get_weight(*connection)));
        workers.truncate(width);
        workers
    }
}

/// Whether an execution with `requirements` that was placed now would leave out one of `workers`.
pub fn is_avoidable(
    membership: &Membership,
    health: &WorkerHealth,
    requirements: &Requirements,
    workers: &[ConnectionId],
) -> bool {
    !Candidates::select(membership, health, requirements).contains_all(workers)
}
