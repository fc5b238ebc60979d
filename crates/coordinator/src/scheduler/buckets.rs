//! This coordinator's copy of the [`BucketMap`], and what it knows of the nodes.
//!
//! The map follows the registered workers, and weights that have lasted. A worker that is briefly slow, paused or left out
//! stays in it, and only the executions that start meanwhile give its buckets to others.

use std::collections::BTreeMap;
use std::sync::Arc;

use plimsoll_protocol::bucket_map::{BucketMap, NodeClaim, NodeId, NodeWeights};
use plimsoll_protocol::cache::piece::BucketSet;
use plimsoll_protocol::control::{ConnectionId, LEASE_TICK_COUNT};
use plimsoll_protocol::execution::WorkerId;
use plimsoll_protocol::partition_map::{FULL_WEIGHT, RoutingTable, Weight};
use plimsoll_protocol::plan::{Distribution, Output, QueryPlan};

/// A node's weight in the map is its highest in the current period of this many ticks, and in the one before.
const WEIGHT_PERIOD_TICK_COUNT: u64 = 600;

/// One registered worker.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct NodeProcess {
    pub claim: NodeClaim,
    pub worker_id: WorkerId,
    pub connection: ConnectionId,
    pub weight: Weight,
}

/// The buckets of each of a set of workers, by the map's own weights. A plan that uses the partition cache keeps them
/// from its planning to its end.
pub struct Ownership {
    pub owners: BTreeMap<ConnectionId, Owner>,
    map: Arc<BucketMap>,
}

pub struct Owner {
    node: (NodeId, Weight),
    pub buckets: BucketSet,
}

impl Ownership {
    /// The ids of `nodes` are distinct.
    pub fn new(map: Arc<BucketMap>, mut nodes: Vec<(ConnectionId, (NodeId, Weight))>) -> Self {
        nodes.sort_unstable_by_key(|(_, node)| *node);
        let mut buckets = vec![Vec::new(); nodes.len()];
        let ranks = map.list_owners(&nodes.iter().map(|(_, node)| *node).collect());
        ranks.into_iter().zip(0..).for_each(|(rank, bucket)| buckets[usize::from(rank)].push(bucket));
        let owners = nodes.into_iter().zip(buckets).map(|((connection, node), buckets)| {
            (connection, Owner { node, buckets: BucketSet::from_iter(buckets) })
        });
        Self { owners: owners.collect(), map }
    }

    /// `connections` lists the owners by partition.
    pub fn build_routing_table(&self, connections: &[ConnectionId]) -> RoutingTable {
        RoutingTable::new(
            &Vec::from_iter(connections.iter().map(|connection| self.owners[connection].node)),
            Some(&self.map),
        )
    }
}

#[derive(Default)]
pub struct BucketTracker {
    pub map: Arc<BucketMap>,
    last_ownership: Option<Arc<Ownership>>,
    /// By registered node, for the previous period and the current one.
    max_weights: BTreeMap<NodeId, [Weight; 2]>,
    /// For how many ticks each of these workers has had the node id of an earlier one.
    duplicate_tick_counts: BTreeMap<ConnectionId, u32>,
    tick: u64,
}

impl BucketTracker {
    /// Returns the workers that must draw a new node id. A duplicate must outlast a lease, since the earlier process
    /// may be its predecessor on a machine that has lost power.
    pub fn advance_tick(&mut self, mut processes: Vec<NodeProcess>) -> Vec<NodeProcess> {
        self.tick += 1;
        processes.sort_unstable();
        let (max_weights, tick_counts) =
            (std::mem::take(&mut self.max_weights), std::mem::take(&mut self.duplicate_tick_counts));
        let mut duplicates = Vec::new();
        for claimants in processes.chunk_by(|left, right| left.claim.node_id == right.claim.node_id) {
            let NodeProcess { claim: NodeClaim { node_id, .. }, weight, .. } = claimants[0];
            let [previous, current] = max_weights.get(&node_id).copied().unwrap_or([FULL_WEIGHT; 2]);
            let is_new_period = self.tick.is_multiple_of(WEIGHT_PERIOD_TICK_COUNT);
            self.max_weights.insert(
                node_id,
                if is_new_period { [current, weight] } else { [previous, current.max(weight)] },
            );
            for process in &claimants[1..] {
                let tick_count = tick_counts.get(&process.connection).unwrap_or(&0) + 1;
                self.duplicate_tick_counts.insert(process.connection, tick_count);
                duplicates.extend((tick_count > LEASE_TICK_COUNT * 3 / 2).then_some(process));
            }
        }
        duplicates
    }

    /// Returns the nodes that the map should have.
    pub fn list_weights(&self) -> NodeWeights {
        self.max_weights
            .iter()
            .map(|(node_id, [previous, current])| (*node_id, *previous.max(current)))
            .collect()
    }

    /// Returns the same value as the last call, unless the nodes or the map have changed. `processes` is by connection.
    pub fn get_ownership(&mut self, processes: &[NodeProcess]) -> Arc<Ownership> {
        let weights = self.map.list_weights();
        let nodes =
            Vec::from_iter(processes.iter().zip(list_node_ids(processes)).map(|(process, node_id)| {
                (process.connection, (node_id, weights.get(&node_id).copied().unwrap_or(FULL_WEIGHT)))
            }));
        self.last_ownership.take_if(|last| {
            let last_nodes = last.owners.iter().map(|(connection, owner)| (*connection, owner.node));
            last.map != self.map || !last_nodes.eq(nodes.iter().copied())
        });
        self.last_ownership.get_or_insert_with(|| Arc::new(Ownership::new(self.map.clone(), nodes))).clone()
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
        let follows_map = has_wide_hash_exchange && processes.len() > (self.max_weights.len() / 2).max(1);
        RoutingTable::new(&Vec::from_iter(nodes), follows_map.then_some(&self.map))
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
        NodeProcess { claim, worker_id: WorkerId(claimed_at), connection: ConnectionId(claimed_at), weight }
    }

    #[test]
    fn only_a_lasting_weight_enters_the_map() {
        let mut tracker = BucketTracker::default();
        let mut run_ticks = |tick_count, weight| {
            let weights = (0..tick_count).map(|_| {
                tracker.advance_tick(vec![create_process(1, 1, weight)]);
                tracker.list_weights()[&NodeId(1)]
            });
            weights.min().unwrap()
        };
        for _ in 0..5 {
            assert_eq!(run_ticks(WEIGHT_PERIOD_TICK_COUNT - 100, 1), FULL_WEIGHT);
            assert_eq!(run_ticks(1, FULL_WEIGHT), FULL_WEIGHT);
        }
        assert_eq!(run_ticks(2 * WEIGHT_PERIOD_TICK_COUNT, 8), 8);
        assert_eq!(run_ticks(1, FULL_WEIGHT), FULL_WEIGHT);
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
