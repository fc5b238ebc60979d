//! The division of hashed rows among the partitions of one execution's stages.
//!
//! A coordinator numbers the workers differently for each execution, so that narrow stages spread over the cluster. An
//! exchange therefore numbers its *destinations* in the order of their node ids. Keys and
//! [relay groups](crate::routing) then do not depend on the order of the partitions.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::bucket_map::{BUCKET_COUNT, BucketMap, NodeId};
use crate::cache::piece::BucketSet;
use crate::plan::Distribution;
use crate::routing::{Hop, Route};

/// A worker's share of hashed rows, from 1 to [`FULL_WEIGHT`].
pub type Weight = u8;
pub const FULL_WEIGHT: Weight = 16;

/// The destination of each bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Vec<u32>", try_from = "Vec<u32>")]
struct BucketOwners(Arc<[u16; BUCKET_COUNT]>);

impl BucketOwners {
    fn new(owners: Vec<u16>) -> Result<Self, &'static str> {
        Arc::<[u16]>::from(owners).try_into().map(Self).map_err(|_| "expected one owner for each bucket")
    }
}

/// Encodes each run of equal owners as twice the owner. If it is longer than one bucket, that plus 1, and its length.
impl From<BucketOwners> for Vec<u32> {
    fn from(owners: BucketOwners) -> Self {
        let encode_run = |run: &[u16]| {
            let is_long = run.len() > 1;
            [2 * u32::from(run[0]) + u32::from(is_long)]
                .into_iter()
                .chain(is_long.then_some(run.len() as u32))
        };
        owners.0.chunk_by(u16::eq).flat_map(encode_run).collect()
    }
}

impl TryFrom<Vec<u32>> for BucketOwners {
    type Error = &'static str;

    fn try_from(words: Vec<u32>) -> Result<Self, Self::Error> {
        let (mut words, mut owners) = (words.into_iter(), Vec::with_capacity(BUCKET_COUNT));
        while let Some(word) = words.next() {
            let length = if word % 2 == 1 { words.next().unwrap_or(0) as usize } else { 1 };
            owners.resize((owners.len() + length).min(BUCKET_COUNT + 1), (word / 2) as u16);
        }
        Self::new(owners)
    }
}

/// What all workers of an execution need in order to route rows alike.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RoutingTable {
    /// By partition.
    pub weights: Vec<Weight>,
    /// The partitions, in the order of their node ids.
    node_order: Vec<u16>,
    /// For the stages that run on all partitions.
    owners: Option<BucketOwners>,
}

impl RoutingTable {
    /// `nodes` is by partition, with distinct ids. With a `map`, each keeps as many of its buckets as its weight allows,
    /// and they share the rest.
    pub fn new(nodes: &[(NodeId, Weight)], map: Option<&BucketMap>) -> Self {
        let mut node_order = Vec::from_iter(0..nodes.len() as u16);
        node_order.sort_unstable_by_key(|&partition| nodes[usize::from(partition)].0);
        let owners = map.map(|map| BucketOwners::new(map.list_owners(&nodes.iter().copied().collect())));
        Self {
            weights: nodes.iter().map(|(_, weight)| *weight).collect(),
            node_order,
            owners: owners.transpose().expect("a map lists every bucket"),
        }
    }

    /// Like [`Self::new`], with the disjoint `buckets` of each partition. Any other bucket goes to the first destination.
    pub fn from_buckets(nodes: &[(NodeId, Weight)], buckets: &[BucketSet]) -> Self {
        let (table, mut owners) = (Self::new(nodes, None), [0; BUCKET_COUNT]);
        for (&partition, destination) in table.node_order.iter().zip(0..) {
            for run in buckets[usize::from(partition)].get_runs() {
                owners[usize::from(run.start)..usize::from(run.end)].fill(destination);
            }
        }
        Self { owners: Some(BucketOwners(Arc::new(owners))), ..table }
    }

    /// Returns the table in which partition `i` is partition `order[i]` of this one.
    pub fn reorder_partitions(&self, order: &[u32]) -> Self {
        let positions = invert_order(order);
        Self {
            weights: order.iter().map(|&partition| self.weights[partition as usize]).collect(),
            node_order: self
                .node_order
                .iter()
                .map(|&partition| positions[usize::from(partition)] as u16)
                .collect(),
            owners: self.owners.clone(),
        }
    }

    /// Returns the most memory that a decoded table for `width` partitions takes.
    pub fn bound_bytes(width: usize) -> usize {
        width * (size_of::<Weight>() + size_of::<u16>())
            + usize::from(width > 1) * size_of::<[u16; BUCKET_COUNT]>()
    }

    /// Returns the partition of each destination in a stage of `width`.
    fn iterate_partitions(&self, width: usize) -> impl Iterator<Item = usize> {
        self.node_order
            .iter()
            .map(|&partition| usize::from(partition))
            .filter(move |&partition| partition < width)
    }

    /// Returns the destination that `partition` is in a stage of `width`. A partition outside that keeps its number.
    pub fn find_destination(&self, partition: usize, width: usize) -> usize {
        self.iterate_partitions(width).position(|other| other == partition).unwrap_or(partition)
    }

    /// Returns the routes from partition `sender` to a stage of `width`. Their receivers are partitions.
    pub fn list_routes(
        &self,
        distribution: &Distribution,
        hop: Hop,
        sender: usize,
        width: usize,
    ) -> Vec<Route> {
        // These are never relayed, and ranges must ascend with the partitions.
        if matches!(distribution, Distribution::Range(_) | Distribution::Any) {
            return hop.list_routes(sender, width);
        }
        let partitions = Vec::from_iter(self.iterate_partitions(width));
        let routes = hop.list_routes(self.find_destination(sender, width), width).into_iter();
        routes.map(|route| Route { receiver: partitions[route.receiver], ..route }).collect()
    }

    /// Returns the buckets of `partition` in a stage of `width`, or `None` if such a stage does not follow the bucket map.
    pub fn list_owned_buckets(&self, partition: usize, width: usize) -> Option<BucketSet> {
        let BucketOwners(owners) = self.owners.as_ref().filter(|_| width == self.weights.len())?;
        let destination = self.find_destination(partition, width) as u16;
        Some(
            (0..)
                .zip(owners.iter())
                .filter(|(_, owner)| **owner == destination)
                .map(|(bucket, _)| bucket)
                .collect(),
        )
    }

    /// Returns the buckets of each partition in a stage that runs on all. The table must follow the bucket map.
    pub fn list_bucket_sets(&self) -> Vec<BucketSet> {
        let BucketOwners(owners) = self.owners.as_ref().expect("the routing table follows the bucket map");
        let mut buckets = vec![Vec::new(); self.weights.len()];
        for (bucket, &owner) in (0..).zip(owners.iter()) {
            buckets[usize::from(self.node_order[usize::from(owner)])].push(bucket);
        }
        buckets.into_iter().map(BucketSet::from_iter).collect()
    }

    /// The result depends only on `width`, so two exchanges with equal consumer widths are co-partitioned.
    pub fn create_partition_map(&self, width: usize) -> PartitionMap {
        match &self.owners {
            Some(owners) if width == self.weights.len() => {
                PartitionMap { partition_count: width, owners: Some(owners.clone()) }
            }
            _ => PartitionMap::new(&Vec::from_iter(
                self.iterate_partitions(width).map(|partition| self.weights[partition]),
            )),
        }
    }
}

/// Returns the position in `order` of each of its elements, which are a permutation of their indexes.
pub fn invert_order(order: &[u32]) -> Vec<u32> {
    let mut positions = vec![0; order.len()];
    order.iter().zip(0..).for_each(|(&element, position)| positions[element as usize] = position);
    positions
}

/// The destination of each hash in one exchange.
#[derive(Clone, Debug)]
pub struct PartitionMap {
    partition_count: usize,
    /// `None` if the destinations have equal, contiguous ranges. Each is then one bucket.
    owners: Option<BucketOwners>,
}

impl PartitionMap {
    /// Gives each destination a contiguous range of hashes, in proportion to its weight.
    pub fn new(weights: &[Weight]) -> Self {
        let owners = weights.iter().any(|weight| *weight != weights[0]).then(|| {
            let total_weight: usize = weights.iter().copied().map(usize::from).sum();
            let (mut owners, mut cumulative_weight) = (Vec::with_capacity(BUCKET_COUNT), 0);
            for (&weight, destination) in weights.iter().zip(0..) {
                cumulative_weight += usize::from(weight);
                owners.resize(BUCKET_COUNT * cumulative_weight / total_weight, destination);
            }
            BucketOwners::new(owners).expect("the last range ends with the last bucket")
        });
        Self { partition_count: weights.len(), owners }
    }

    pub fn get_partition_count(&self) -> usize {
        self.partition_count
    }

    pub fn get_bucket_count(&self) -> u32 {
        (if self.owners.is_some() { BUCKET_COUNT } else { self.partition_count }) as u32
    }

    /// Replaces each bucket by its destination.
    pub fn map_buckets(&self, buckets: &mut [u32]) {
        if let Some(BucketOwners(owners)) = &self.owners {
            let owners = &**owners;
            buckets.iter_mut().for_each(|bucket| *bucket = owners[*bucket as usize % BUCKET_COUNT].into());
        }
    }
}
