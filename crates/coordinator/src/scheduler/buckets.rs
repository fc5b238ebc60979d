//! This coordinator's copy of the [`BucketMap`], and what it knows of the nodes.
//!
//! Only a new worker or a lasting absence changes the map. A worker that is slow, paused, left out or restarting stays in it,
//! and the executions that start meanwhile use the other replicas of its buckets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::bucket_map::{BucketMap, NodeClaim, NodeId, NodeWeights};
use plimsoll_protocol::cache::piece::BucketSet;
use plimsoll_protocol::control::{ConnectionId, LEASE_TICK_COUNT, TICK_INTERVAL};
use plimsoll_protocol::execution::{Peer, WorkerId};
use plimsoll_protocol::partition_map::{FULL_WEIGHT, RoutingTable, Weight};
use plimsoll_protocol::plan::{Distribution, Output, QueryPlan};

use super::Scheduler;

/// One registered worker.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct NodeProcess {
    pub claim: NodeClaim,
    pub worker_id: WorkerId,
    pub connection: ConnectionId,
    pub weight: Weight,
    pub has_cache: bool,
}

/// A worker that has a cache.
pub struct CachingWorker {
    pub node_id: NodeId,
    pub peer: Peer,
    /// Whether it is not silent, draining or left out for a fault.
    pub is_reliable: bool,
    pub is_silent: bool,
}

/// The buckets of each of a set of workers. A plan that uses the partition cache keeps them from its planning to its end.
#[derive(PartialEq)]
pub struct Ownership {
    pub owners: BTreeMap<ConnectionId, Owner>,
}

#[derive(PartialEq)]
pub struct Owner {
    node_id: NodeId,
    /// If not, it gets no buckets.
    pub has_cache: bool,
    /// Whether it has at most half the full weight.
    pub is_slow: bool,
    pub buckets: BucketSet,
}

impl Ownership {
    /// Follows `map`. The ids of `nodes` are distinct. Each comes with whether it has a cache, and at least one has.
    pub fn new(map: &BucketMap, nodes: &[(ConnectionId, NodeId, bool)]) -> Self {
        let weights = NodeWeights::from_iter(
            nodes.iter().filter(|(.., has_cache)| *has_cache).map(|(_, node_id, _)| (*node_id, FULL_WEIGHT)),
        );
        let mut lists = vec![Vec::new(); weights.len()];
        map.list_owners(&weights)
            .into_iter()
            .zip(0..)
            .for_each(|(rank, bucket)| lists[usize::from(rank)].push(bucket));
        let mut sets =
            BTreeMap::from_iter(weights.into_keys().zip(lists.into_iter().map(BucketSet::from_iter)));
        let owners = nodes.iter().map(|&(connection, node_id, has_cache)| {
            (
                connection,
                Owner {
                    node_id,
                    has_cache,
                    is_slow: false,
                    buckets: sets.remove(&node_id).unwrap_or_default(),
                },
            )
        });
        Self { owners: owners.collect() }
    }

    /// Returns the same workers with `buckets`, which is in their order.
    pub fn replace_buckets(&self, buckets: Vec<BucketSet>) -> Self {
        let owners = self.owners.iter().zip(buckets);
        Self {
            owners: owners
                .map(|((connection, owner), buckets)| (*connection, Owner { buckets, ..*owner }))
                .collect(),
        }
    }

    /// `connections` lists the owners by partition. They share the buckets of any other owner.
    pub fn build_routing_table(&self, connections: &[ConnectionId]) -> RoutingTable {
        let owners = connections.iter().map(|connection| &self.owners[connection]);
        let (nodes, mut buckets): (Vec<_>, Vec<_>) =
            owners.map(|owner| ((owner.node_id, FULL_WEIGHT), owner.buckets.clone())).unzip();
        if connections.len() < self.owners.len() {
            let unowned = BucketSet::create_full().compute_difference(&BucketSet::from_union(&buckets));
            let unowned = Vec::from_iter(unowned.iterate_buckets());
            let shares = unowned.chunks(unowned.len().div_ceil(buckets.len()).max(1));
            for (set, share) in buckets.iter_mut().zip(shares) {
                *set = set.compute_union(&BucketSet::from_iter(share.iter().copied()));
            }
        }
        RoutingTable::from_buckets(&nodes, &buckets)
    }
}

#[derive(Default)]
pub struct BucketTracker {
    pub map: Arc<BucketMap>,
    last_ownership: Option<(Arc<BucketMap>, Arc<Ownership>)>,
    registered_count: usize,
    /// The registered nodes that have a cache, or all if none has one.
    present_ids: BTreeSet<NodeId>,
    /// For the other nodes of the map.
    absence_durations: BTreeMap<NodeId, Duration>,
    /// For how many ticks each of these workers has had the node id of an earlier one.
    duplicate_tick_counts: BTreeMap<ConnectionId, u32>,
}

impl BucketTracker {
    /// Returns the workers that must draw a new node id. A duplicate must outlast a lease, since the earlier process
    /// may be its predecessor on a machine that has lost power.
    pub fn advance_tick(&mut self, mut processes: Vec<NodeProcess>) -> Vec<NodeProcess> {
        processes.sort_unstable();
        let has_any_cache = processes.iter().any(|process| process.has_cache);
        let present = processes.iter().filter(|process| process.has_cache || !has_any_cache);
        self.present_ids = present.map(|process| process.claim.node_id).collect();
        self.registered_count = processes.len();
        let advance_absence = |&node_id| (node_id, self.get_absence_duration(node_id) + TICK_INTERVAL);
        // After an outage of all workers, the first one that returns must not get all buckets.
        let mapped_ids = if processes.is_empty() { BTreeSet::new() } else { self.map.list_nodes() };
        self.absence_durations = mapped_ids.difference(&self.present_ids).map(advance_absence).collect();
        let (tick_counts, mut duplicates) = (std::mem::take(&mut self.duplicate_tick_counts), Vec::new());
        for claimants in processes.chunk_by(|left, right| left.claim.node_id == right.claim.node_id) {
            for process in &claimants[1..] {
                let tick_count = tick_counts.get(&process.connection).unwrap_or(&0) + 1;
                self.duplicate_tick_counts.insert(process.connection, tick_count);
                duplicates.extend((tick_count > LEASE_TICK_COUNT * 3 / 2).then_some(process));
            }
        }
        duplicates
    }

    fn get_absence_duration(&self, node_id: NodeId) -> Duration {
        self.absence_durations.get(&node_id).copied().unwrap_or_default()
    }

    /// Returns the nodes that `map` should have. An absent node stays for `absence_timeout`, unless a new one replaces it.
    pub fn choose_nodes(&self, map: &BucketMap, absence_timeout: Duration) -> BTreeSet<NodeId> {
        let mapped_ids = map.list_nodes();
        let mut absent_ids = Vec::from_iter(mapped_ids.difference(&self.present_ids).copied());
        absent_ids.sort_by_key(|node_id| self.get_absence_duration(*node_id));
        absent_ids
            .truncate(absent_ids.len().saturating_sub(self.present_ids.difference(&mapped_ids).count()));
        absent_ids.retain(|node_id| self.get_absence_duration(*node_id) < absence_timeout);
        self.present_ids.iter().copied().chain(absent_ids).collect()
    }

    /// Returns the same value as the last call, unless the nodes or the map have changed. `processes` is by connection,
    /// and one has a cache.
    pub fn get_ownership(&mut self, processes: &[NodeProcess]) -> Arc<Ownership> {
        let nodes = processes.iter().zip(list_node_ids(processes));
        let nodes =
            Vec::from_iter(nodes.map(|(process, node_id)| (process.connection, node_id, process.has_cache)));
        let slow_flags = processes.iter().map(|process| process.weight <= FULL_WEIGHT / 2);
        self.last_ownership.take_if(|(last_map, last)| {
            let last_nodes =
                last.owners.iter().map(|(connection, owner)| (*connection, owner.node_id, owner.has_cache));
            *last_map != self.map
                || !last_nodes.eq(nodes.iter().copied())
                || !last.owners.values().map(|owner| owner.is_slow).eq(slow_flags.clone())
        });
        let (_, ownership) = self.last_ownership.get_or_insert_with(|| {
            let mut ownership = Ownership::new(&self.map, &nodes);
            ownership
                .owners
                .values_mut()
                .zip(slow_flags)
                .for_each(|(owner, is_slow)| owner.is_slow = is_slow);
            (self.map.clone(), Arc::new(ownership))
        });
        ownership.clone()
    }

    /// `processes` is by partition. Only an execution on most of the nodes follows the map.
    pub fn build_routing_table(&self, plan: &QueryPlan, processes: &[NodeProcess]) -> RoutingTable {
        let nodes = list_node_ids(processes).into_iter().zip(processes.iter().map(|process| process.weight));
        let has_wide_hash_exchange = plan.stages.iter().any(|stage| {
            matches!(
                stage.output,
                Output::Exchange { consumer, distribution: Distribution::Hash(_) | Distribution::HashExceptHotKeys(_), .. }
                    if plan.stages[consumer].width as usize == processes.len()
            )
        });
        let follows_map = has_wide_hash_exchange && processes.len() > (self.registered_count / 2).max(1);
        RoutingTable::new(&Vec::from_iter(nodes), follows_map.then_some(&self.map))
    }
}

impl Scheduler {
    pub fn list_draining_workers(&self) -> Vec<ConnectionId> {
        let draining =
            self.membership.iterate_members().filter(|(_, member)| member.registration.status.is_draining);
        draining.map(|(connection, _)| connection).collect()
    }

    pub fn list_caching_workers(&self) -> BTreeMap<ConnectionId, CachingWorker> {
        let processes = self.membership.list_processes(&self.membership.list_connections());
        let reliable = self.health.list_reliable(&self.membership, None, |_| true);
        let workers = processes.iter().zip(list_node_ids(&processes)).filter_map(|(process, node_id)| {
            let (connection, member) = (process.connection, &self.membership[process.connection]);
            let (peer, is_reliable) =
                (member.registration.peer.clone(), reliable.binary_search(&connection).is_ok());
            let is_silent = member.heartbeats.is_silent();
            process.has_cache.then_some((connection, CachingWorker { node_id, peer, is_reliable, is_silent }))
        });
        workers.collect()
    }
}

/// Of the `processes` that claim one node id, all but the first get an id of their own.
fn list_node_ids(processes: &[NodeProcess]) -> Vec<NodeId> {
    let mut holders = BTreeMap::new();
    for process in processes {
        let holder = holders.entry(process.claim.node_id).or_insert(process);
        *holder = process.min(holder);
    }
    let get_id = |process: &NodeProcess| match holders[&process.claim.node_id] == process {
        true => process.claim.node_id,
        false => NodeId(process.worker_id.0),
    };
    processes.iter().map(get_id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_process(node_id: u64, claimed_at: u64, weight: Weight) -> NodeProcess {
        let claim = NodeClaim { node_id: NodeId(node_id), claimed_at };
        NodeProcess {
            claim,
            worker_id: WorkerId(claimed_at),
            connection: ConnectionId(claimed_at),
            weight,
            has_cache: true,
        }
    }

    #[test]
    fn only_a_lasting_absence_or_a_new_node_changes_the_map() {
        const ABSENCE_TIMEOUT: Duration = Duration::from_secs(60);
        let mut tracker = BucketTracker::default();
        let mut run_ticks = |seconds: u32, node_ids: &[u64], weight| {
            for _ in 0..seconds * 1000 / TICK_INTERVAL.as_millis() as u32 {
                tracker.advance_tick(node_ids.iter().map(|&id| create_process(id, id, weight)).collect());
                let chosen_ids = tracker.choose_nodes(&tracker.map, ABSENCE_TIMEOUT);
                Arc::make_mut(&mut tracker.map).rebalance_buckets(&chosen_ids);
            }
            Vec::from_iter(tracker.map.list_nodes().into_iter().map(|node_id| node_id.0))
        };
        assert_eq!(run_ticks(1, &[1, 2, 3], FULL_WEIGHT), [1, 2, 3]);
        assert_eq!(run_ticks(59, &[1, 2], FULL_WEIGHT), [1, 2, 3]);
        assert_eq!(run_ticks(1000, &[1, 2, 3], 1), [1, 2, 3]);
        assert_eq!(run_ticks(59, &[1, 2], FULL_WEIGHT), [1, 2, 3]);
        assert_eq!(run_ticks(1, &[1], FULL_WEIGHT), [1, 2]);
        assert_eq!(run_ticks(1, &[1, 4], FULL_WEIGHT), [1, 4]);
        assert_eq!(run_ticks(1, &[1, 4, 5], FULL_WEIGHT), [1, 4, 5]);
    }

    #[test]
    fn only_the_later_of_two_live_processes_renews_its_node_id() {
        let (mut tracker, processes) = (BucketTracker::default(), [(1, 30), (1, 10), (2, 20)]);
        let renewals = (0..2 * LEASE_TICK_COUNT).map(|_| {
            let duplicates = tracker
                .advance_tick(processes.map(|(id, time)| create_process(id, time, FULL_WEIGHT)).into());
            Vec::from_iter(duplicates.iter().map(|process| process.claim.claimed_at))
        });
        let renewals = Vec::from_iter(renewals);
        assert!(renewals[..=LEASE_TICK_COUNT as usize + 2].iter().all(Vec::is_empty));
        assert_eq!(renewals.last().unwrap(), &[30]);
    }
}
