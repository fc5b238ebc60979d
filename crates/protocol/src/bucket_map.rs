//! The owner of each hash bucket, by persistent node id.
//!
//! The map is only a hint. Each execution carries its own [copy](crate::partition_map::RoutingTable), so coordinators
//! that disagree still give exact answers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use serde::{Deserialize, Serialize};

use crate::partition_map::Weight;

pub const BUCKET_COUNT: usize = 1 << 14;
/// Raise it with [`BUCKET_COUNT`], and whenever any key's bucket changes. What was stored under another one is ignored.
pub const HASH_VERSION: u32 = 1;
/// The map remembers this many buckets of absent nodes.
const MAX_ABSENT_BUCKET_COUNT: usize = 4 * BUCKET_COUNT;

pub type Bucket = u16;
/// The nodes that own buckets. No weight is 0.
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
    /// 0 while the node is absent.
    weight: Weight,
    /// The changes of the map for which it has been absent.
    absence_count: u32,
    /// What it owns, or owned when it left, in the order of acquisition. It gives up the last ones first.
    buckets: Vec<Bucket>,
    /// What it has given up, the most recent first.
    former_buckets: Vec<Bucket>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketMap {
    /// In the order in which they joined.
    nodes: Vec<Node>,
}

impl BucketMap {
    pub fn list_weights(&self) -> NodeWeights {
        self.iterate_present_nodes().map(|node| (node.id, node.weight)).collect()
    }

    pub fn count_buckets(&self) -> BTreeMap<NodeId, usize> {
        self.iterate_present_nodes().map(|node| (node.id, node.buckets.len())).collect()
    }

    fn iterate_present_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.weight > 0)
    }

    /// Returns each bucket's owner after [`Self::rebalance_buckets`], as an index into `weights`, which is not empty.
    pub fn list_owners(&self, weights: &NodeWeights) -> Vec<u16> {
        let new_nodes = self.list_new_nodes(weights);
        let nodes = Vec::from_iter(self.nodes.iter().chain(&new_nodes));
        let sorted_ids = Vec::from_iter(weights.keys());
        let ranks =
            Vec::from_iter(nodes.iter().map(|node| sorted_ids.partition_point(|id| **id < node.id) as u16));
        let owners = Assignment::compute(&nodes, weights).owners.into_iter();
        owners.map(|owner| ranks[owner.expect("the quotas add up to all buckets") as usize]).collect()
    }

    /// Gives each node of `weights` its share. It moves as few buckets as possible, except that a node that returns
    /// takes its own back. The result depends only on the arguments. With no `weights`, nothing changes.
    pub fn rebalance_buckets(&mut self, weights: &NodeWeights) {
        if weights.is_empty() || *weights == self.list_weights() {
            return;
        }
        self.nodes.extend(self.list_new_nodes(weights));
        let Assignment { owners, acquired, .. } = Assignment::compute(&Vec::from_iter(&self.nodes), weights);
        self.forget_returned_buckets(weights);
        for ((node, acquired), index) in self.nodes.iter_mut().zip(acquired).zip(0..) {
            let Some(&weight) = weights.get(&node.id) else {
                (node.weight, node.absence_count, node.former_buckets) =
                    (0, node.absence_count + 1, Vec::new());
                continue;
            };
            let is_owned = |bucket: &Bucket| owners[usize::from(*bucket)] == Some(index);
            let lost = node.buckets.iter().chain(&node.former_buckets).filter(|bucket| !is_owned(bucket));
            node.former_buckets = lost.copied().take(2 * BUCKET_COUNT / weights.len()).collect();
            node.buckets.retain(|bucket| node.weight > 0 && is_owned(bucket));
            let mut listed = BTreeSet::from_iter(node.buckets.iter().copied());
            node.buckets
                .extend(acquired.into_iter().filter(|bucket| is_owned(bucket) && listed.insert(*bucket)));
            (node.weight, node.absence_count) = (weight, 0);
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
        self.nodes.retain(|node| node.weight > 0 || !node.buckets.is_empty());
        let mut bucket_count: usize = self.nodes.iter().map(|node| node.buckets.len()).sum();
        while bucket_count > BUCKET_COUNT + MAX_ABSENT_BUCKET_COUNT
            && let Some(index) = (0..self.nodes.len()).max_by_key(|&index| self.nodes[index].absence_count)
        {
            let min_length = 2 * self.nodes[index].buckets.len();
            let absent = self.nodes.iter_mut().filter(|node| node.weight == 0).map(|node| &mut node.buckets);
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
}

impl Assignment {
    fn compute(nodes: &[&Node], weights: &NodeWeights) -> Self {
        let weights =
            Vec::from_iter(nodes.iter().map(|node| weights.get(&node.id).map_or(0, |&weight| weight.into())));
        let quotas = compute_quotas(&weights);
        let mut assignment = Self {
            owners: vec![None; BUCKET_COUNT],
            deficits: quotas.iter().map(|&quota| quota as isize).collect(),
            acquired: vec![Vec::new(); nodes.len()],
        };
        let present = nodes.iter().enumerate().filter(|(index, _)| weights[*index] > 0);
        for (index, node) in present.clone().filter(|(_, node)| node.weight > 0) {
            node.buckets
                .iter()
                .for_each(|&bucket| assignment.owners[usize::from(bucket)] = Some(index as u32));
            assignment.deficits[index] -= node.buckets.len() as isize;
        }
        // Of two returning nodes that had one bucket, the one that left first was its owner.
        let mut returning = Vec::from_iter(present.clone().filter(|(_, node)| node.weight == 0));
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
        let mut all_buckets = 0..BUCKET_COUNT as Bucket;
        present.for_each(|(index, _)| assignment.take_free_buckets(&mut all_buckets, index));
        assignment
    }

    fn take_bucket(&mut self, bucket: Bucket, index: usize) {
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
