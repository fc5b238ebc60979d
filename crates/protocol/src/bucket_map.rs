//! The two replicas of each hash bucket, by persistent node id. The first is its *owner*.
//!
//! The map is only a hint. Each execution carries its own [copy](crate::partition_map::RoutingTable), so coordinators
//! that disagree still give exact answers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use serde::{Deserialize, Serialize};

use crate::cache::piece::{BucketSet, Digest};
use crate::partition_map::{FULL_WEIGHT, Weight};

pub const BUCKET_COUNT: usize = 1 << 14;
/// Raise it with [`BUCKET_COUNT`], and whenever any key's bucket changes. What was stored under another one is ignored.
pub const HASH_VERSION: u32 = 1;
/// The map remembers this many buckets of absent nodes.
const MAX_ABSENT_BUCKET_COUNT: usize = 4 * BUCKET_COUNT;
/// A node's second replicas begin as this many ranges, each of another owner. More would balance the load along shorter chains, but
/// make it likelier that two lost nodes have a bucket in common.
const SECOND_RANGE_COUNT: usize = 8;

pub type Bucket = u16;
/// The nodes of one execution. No weight is 0.
pub type NodeWeights = BTreeMap<NodeId, Weight>;

/// Identifies a worker's cache directory, and so outlives the worker's process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl std::fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// One process's use of a node id. If a copied disk gives several processes one id, the least claim keeps it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeClaim {
    pub node_id: NodeId,
    /// In microseconds since the Unix epoch, on the worker's clock.
    pub claimed_at: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Node {
    id: NodeId,
    is_present: bool,
    /// The changes of the map for which it has been absent.
    absence_count: u32,
    /// What it owns, or owned when it left, in the order of acquisition. It gives up the last ones first.
    buckets: Vec<Bucket>,
    /// What it has given up, the most recent first.
    former_buckets: Vec<Bucket>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketMap {
    owners: Placement,
    /// It gives no node a bucket that it owns. It is not updated while there is only one node.
    second_replicas: Placement,
}

/// The buckets of which one node should have the first and the second replica.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeBuckets {
    pub owned: BucketSet,
    pub second: BucketSet,
}

impl BucketMap {
    pub fn list_nodes(&self) -> BTreeSet<NodeId> {
        self.owners.iterate_present_nodes().map(|node| node.id).collect()
    }

    pub fn count_buckets(&self) -> BTreeMap<NodeId, usize> {
        self.owners.iterate_present_nodes().map(|node| (node.id, node.buckets.len())).collect()
    }

    pub fn list_node_buckets(&self) -> BTreeMap<NodeId, NodeBuckets> {
        let list_buckets = |node: &Node| BucketSet::from_iter(node.buckets.iter().copied());
        let build_entry =
            |node: &Node| (node.id, NodeBuckets { owned: list_buckets(node), second: BucketSet::default() });
        let mut entries = BTreeMap::from_iter(self.owners.iterate_present_nodes().map(build_entry));
        for node in self.second_replicas.iterate_present_nodes() {
            if let Some(NodeBuckets { owned, second }) = entries.get_mut(&node.id) {
                *second = list_buckets(node).compute_difference(owned);
            }
        }
        entries
    }

    /// Returns each bucket's owner in an execution, as an index into `weights`, which is not empty. Each node keeps as many of
    /// its buckets as its weight allows. With equal weights, these are the owners after [`Self::rebalance_buckets`].
    pub fn list_owners(&self, weights: &NodeWeights) -> Vec<u16> {
        self.owners.list_owners(weights)
    }

    /// Gives each of `node_ids` an equal share. It moves as few buckets as possible, except that a node that returns
    /// takes its own back. The result depends only on the arguments. With no `node_ids`, nothing changes.
    pub fn rebalance_buckets(&mut self, node_ids: &BTreeSet<NodeId>) {
        if node_ids.is_empty() || *node_ids == self.list_nodes() {
            return;
        }
        let weights = &node_ids.iter().map(|&id| (id, FULL_WEIGHT)).collect();
        self.owners.rebalance_buckets(weights, None);
        if node_ids.len() > 1 {
            let mut owner_ids = vec![NodeId::default(); BUCKET_COUNT];
            for node in self.owners.iterate_present_nodes() {
                node.buckets.iter().for_each(|&bucket| owner_ids[usize::from(bucket)] = node.id);
            }
            self.second_replicas.rebalance_buckets(weights, Some(&owner_ids));
        }
    }
}

/// One node for each bucket, which here is called its owner.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Placement {
    /// In the order in which they joined.
    nodes: Vec<Node>,
}

impl Placement {
    fn iterate_present_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.is_present)
    }

    fn list_owners(&self, weights: &NodeWeights) -> Vec<u16> {
        let new_nodes = self.list_new_nodes(weights);
        let nodes = Vec::from_iter(self.nodes.iter().chain(&new_nodes));
        let sorted_ids = Vec::from_iter(weights.keys());
        let ranks =
            Vec::from_iter(nodes.iter().map(|node| sorted_ids.partition_point(|id| **id < node.id) as u16));
        let owners = Assignment::compute(&nodes, weights, None).owners.into_iter();
        owners.map(|owner| ranks[owner.expect("the quotas add up to all buckets") as usize]).collect()
    }

    /// `excluded_ids` has for each bucket a node that must not get it.
    fn rebalance_buckets(&mut self, weights: &NodeWeights, excluded_ids: Option<&[NodeId]>) {
        self.nodes.extend(self.list_new_nodes(weights));
        let Assignment { owners, acquired, .. } =
            Assignment::compute(&Vec::from_iter(&self.nodes), weights, excluded_ids);
        self.forget_returned_buckets(weights);
        for ((node, acquired), index) in self.nodes.iter_mut().zip(acquired).zip(0..) {
            if !weights.contains_key(&node.id) {
                (node.is_present, node.absence_count, node.former_buckets) =
                    (false, node.absence_count + 1, Vec::new());
                continue;
            }
            let is_owned = |bucket: &Bucket| owners[usize::from(*bucket)] == Some(index);
            let lost = node.buckets.iter().chain(&node.former_buckets).filter(|bucket| !is_owned(bucket));
            node.former_buckets = lost.copied().take(2 * BUCKET_COUNT / weights.len()).collect();
            node.buckets.retain(|bucket| node.is_present && is_owned(bucket));
            let mut listed = BTreeSet::from_iter(node.buckets.iter().copied());
            node.buckets
                .extend(acquired.into_iter().filter(|bucket| is_owned(bucket) && listed.insert(*bucket)));
            (node.is_present, node.absence_count) = (true, 0);
        }
        self.forget_absent_nodes();
    }

    fn list_new_nodes(&self, weights: &NodeWeights) -> Vec<Node> {
        let known_ids = BTreeSet::from_iter(self.nodes.iter().map(|node| node.id));
        weights
            .keys()
            .filter(|id| !known_ids.contains(id))
            .map(|&id| Node { id, ..Node::default() })
            .collect()
    }

    /// A node that left later than a returning one has only borrowed that one's buckets, and must not take them back.
    fn forget_returned_buckets(&mut self, weights: &NodeWeights) {
        let mut absence_counts = vec![0; BUCKET_COUNT];
        for node in self.nodes.iter().filter(|node| weights.contains_key(&node.id)) {
            for &bucket in &node.buckets {
                absence_counts[usize::from(bucket)] =
                    node.absence_count.max(absence_counts[usize::from(bucket)]);
            }
        }
        for node in self.nodes.iter_mut().filter(|node| !weights.contains_key(&node.id)) {
            node.buckets.retain(|&bucket| absence_counts[usize::from(bucket)] <= node.absence_count);
        }
    }

    /// Forgets first the node that left first. But in a gradual shutdown each node has inherited buckets from earlier ones,
    /// so before that the longest list loses its latest buckets, down to twice the length of that node's.
    fn forget_absent_nodes(&mut self) {
        self.nodes.retain(|node| node.is_present || !node.buckets.is_empty());
        let mut bucket_count: usize = self.nodes.iter().map(|node| node.buckets.len()).sum();
        while bucket_count > BUCKET_COUNT + MAX_ABSENT_BUCKET_COUNT
            && let Some(index) = (0..self.nodes.len()).max_by_key(|&index| self.nodes[index].absence_count)
        {
            let min_length = 2 * self.nodes[index].buckets.len();
            let absent = self.nodes.iter_mut().filter(|node| !node.is_present).map(|node| &mut node.buckets);
            match absent.max_by_key(|buckets| buckets.len()).filter(|buckets| buckets.len() > min_length) {
                Some(buckets) => bucket_count -= buckets.drain(min_length.max(buckets.len() / 2)..).len(),
                None => bucket_count -= self.nodes.remove(index).buckets.len(),
            }
        }
    }
}

/// Divides [`BUCKET_COUNT`] by the D'Hondt method, with ties for the earlier node. Unlike rounding, that never lowers one
/// node's quota when another leaves.
fn compute_quotas(weights: &[usize]) -> Vec<usize> {
    let total_weight: usize = weights.iter().sum();
    let mut quotas = Vec::from_iter(weights.iter().map(|weight| BUCKET_COUNT * weight / total_weight));
    let rank_node =
        |index: usize, quota: usize| Reverse(((quota as u64 + 1) * (1 << 32) / weights[index] as u64, index));
    let present = (0..weights.len()).filter(|&index| weights[index] > 0);
    let mut candidates = BinaryHeap::from_iter(present.map(|index| rank_node(index, quotas[index])));
    for _ in quotas.iter().sum()..BUCKET_COUNT {
        let Reverse((_, index)) = candidates.pop().expect("some node has a weight");
        quotas[index] += 1;
        candidates.push(rank_node(index, quotas[index]));
    }
    quotas
}

/// The owners of the buckets, as indexes of nodes.
struct Assignment {
    owners: Vec<Option<u32>>,
    /// By node, its quota less what it owns.
    deficits: Vec<isize>,
    /// By node, each bucket that it has taken.
    acquired: Vec<Vec<Bucket>>,
    /// By bucket, the node that must not get it. It is empty if any may.
    excluded_indexes: Vec<usize>,
}

impl Assignment {
    fn compute(nodes: &[&Node], weights: &NodeWeights, excluded_ids: Option<&[NodeId]>) -> Self {
        let list_indexes = |ids: &[NodeId]| {
            let indexes = BTreeMap::from_iter(nodes.iter().map(|node| node.id).zip(0..));
            ids.iter().map(|id| indexes[id]).collect()
        };
        let weights =
            Vec::from_iter(nodes.iter().map(|node| weights.get(&node.id).map_or(0, |&weight| weight.into())));
        let quotas = compute_quotas(&weights);
        let mut assignment = Self {
            owners: vec![None; BUCKET_COUNT],
            deficits: quotas.iter().map(|&quota| quota as isize).collect(),
            acquired: vec![Vec::new(); nodes.len()],
            excluded_indexes: excluded_ids.map_or(Vec::new(), list_indexes),
        };
        let present = nodes.iter().enumerate().filter(|(index, _)| weights[*index] > 0);
        for (index, node) in present.clone().filter(|(_, node)| node.is_present) {
            for &bucket in &node.buckets {
                if assignment.is_allowed(bucket, index) {
                    assignment.owners[usize::from(bucket)] = Some(index as u32);
                    assignment.deficits[index] -= 1;
                }
            }
        }
        // Of two returning nodes that had one bucket, the one that left first was its owner.
        let mut returning = Vec::from_iter(present.clone().filter(|(_, node)| !node.is_present));
        returning.sort_by_key(|(_, node)| node.absence_count);
        for (index, node) in returning {
            node.buckets.iter().take(quotas[index]).for_each(|&bucket| assignment.take_bucket(bucket, index));
        }
        for (index, node) in present.clone() {
            assignment.release_excess_buckets(&node.buckets, index);
        }
        for (index, node) in present.clone() {
            assignment.take_free_buckets(node.buckets.iter().chain(&node.former_buckets).copied(), index);
        }
        if excluded_ids.is_some() {
            assignment.deal_free_buckets(present.map(|(index, node)| (index, node.id)).collect(), &quotas);
        } else {
            let mut all_buckets = 0..BUCKET_COUNT as Bucket;
            present.for_each(|(index, _)| assignment.take_free_buckets(&mut all_buckets, index));
        }
        assignment
    }

    /// Gives the free buckets to the `present` nodes in ranges, in a pseudorandom order.
    fn deal_free_buckets(&mut self, mut present: Vec<(usize, NodeId)>, quotas: &[usize]) {
        let buckets = 0..BUCKET_COUNT as Bucket;
        let mut free_buckets =
            Vec::from_iter(buckets.filter(|&bucket| self.owners[usize::from(bucket)].is_none()));
        let mut turns = Vec::from_iter(
            (0..SECOND_RANGE_COUNT).flat_map(|round| present.iter().map(move |node| (round, *node))),
        );
        turns.sort_by_cached_key(|(round, (_, id))| Digest::from_value(&(round, id)));
        let mut swappable_buckets = free_buckets.clone().into_iter().chain(0..BUCKET_COUNT as Bucket);
        for (_, (index, _)) in turns {
            let count = quotas[index].div_ceil(SECOND_RANGE_COUNT).min(self.deficits[index].max(0) as usize);
            let allowed = free_buckets.extract_if(.., |bucket| self.is_allowed(*bucket, index));
            Vec::from_iter(allowed.take(count))
                .into_iter()
                .for_each(|bucket| self.take_bucket(bucket, index));
        }
        // Only the node that must not get these still has room. It swaps them, first for those that move anyway.
        present.sort_by_key(|&(index, _)| Reverse(self.deficits[index]));
        for bucket in free_buckets {
            let excluded_index = self.excluded_indexes[usize::from(bucket)];
            let swap = swappable_buckets.find_map(|other| {
                let index = self.owners[usize::from(other)]? as usize;
                (index != excluded_index && self.is_allowed(other, excluded_index)).then_some((other, index))
            });
            if let Some((other, index)) = swap {
                self.take_bucket(other, excluded_index);
                self.take_bucket(bucket, index);
            } else {
                let other = present.iter().find(|(index, _)| *index != excluded_index);
                self.take_bucket(bucket, other.expect("there are several nodes").0);
            }
        }
    }

    fn is_allowed(&self, bucket: Bucket, index: usize) -> bool {
        self.excluded_indexes.get(usize::from(bucket)) != Some(&index)
    }

    /// Does nothing if node `index` must not get `bucket`.
    fn take_bucket(&mut self, bucket: Bucket, index: usize) {
        if !self.is_allowed(bucket, index) {
            return;
        }
        if let Some(previous) = self.owners[usize::from(bucket)].replace(index as u32) {
            self.deficits[previous as usize] += 1;
        }
        self.deficits[index] -= 1;
        self.acquired[index].push(bucket);
    }

    /// Fills the quota of node `index` with those `candidates` that have no owner.
    fn take_free_buckets(&mut self, mut candidates: impl Iterator<Item = Bucket>, index: usize) {
        while self.deficits[index] > 0
            && let Some(bucket) = candidates.next()
        {
            if self.owners[usize::from(bucket)].is_none() {
                self.take_bucket(bucket, index);
            }
        }
    }

    fn release_excess_buckets(&mut self, buckets: &[Bucket], index: usize) {
        let mut buckets = buckets.iter().rev();
        while self.deficits[index] < 0
            && let Some(&bucket) = buckets.next()
        {
            let released = self.owners[usize::from(bucket)].take_if(|owner| *owner as usize == index);
            self.deficits[index] += isize::from(released.is_some());
        }
    }
}
