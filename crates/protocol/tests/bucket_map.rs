//! The bucket map is balanced and sticky, and executions route by it whatever the order of their workers.

use std::collections::BTreeSet;

use plimsoll_protocol::bucket_map::{BUCKET_COUNT, BucketMap, NodeId, NodeWeights};
use plimsoll_protocol::partition_map::{FULL_WEIGHT, RoutingTable, Weight};
use plimsoll_protocol::plan::Distribution;
use plimsoll_protocol::routing::Hop;
use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

struct Cluster {
    map: BucketMap,
    weights: NodeWeights,
    rng: SmallRng,
}

impl Cluster {
    /// With seed 0 all nodes start together. Otherwise they join one by one, and some are replaced.
    fn new(node_count: usize, seed: u64) -> Self {
        let mut cluster = Self {
            map: BucketMap::default(),
            weights: NodeWeights::new(),
            rng: SmallRng::seed_from_u64(seed),
        };
        while cluster.weights.len() < node_count {
            if seed == 0 {
                cluster.weights.insert(NodeId(cluster.rng.random()), FULL_WEIGHT);
            } else if cluster.weights.len() > 1 && cluster.rng.random_bool(0.2) {
                let node = cluster.choose_node();
                cluster.set_weight(node, 0);
            } else {
                cluster.add_node();
            }
        }
        cluster.rebalance_map();
        cluster
    }

    fn choose_node(&mut self) -> NodeId {
        *self.weights.keys().choose(&mut self.rng).unwrap()
    }

    fn add_node(&mut self) -> NodeId {
        let node = NodeId(self.rng.random());
        self.set_weight(node, FULL_WEIGHT);
        node
    }

    /// A `weight` of 0 removes the node.
    fn set_weight(&mut self, node: NodeId, weight: Weight) {
        self.weights.insert(node, weight);
        self.weights.retain(|_, weight| *weight > 0);
        self.rebalance_map();
    }

    fn rebalance_map(&mut self) {
        self.map.rebalance_buckets(&self.weights.keys().copied().collect());
    }

    fn list_owners(&self) -> Vec<NodeId> {
        let ids = Vec::from_iter(self.weights.keys().copied());
        self.map.list_owners(&self.weights).into_iter().map(|rank| ids[usize::from(rank)]).collect()
    }

    fn count_moved_buckets(&self, previous_owners: &[NodeId]) -> usize {
        self.list_owners().iter().zip(previous_owners).filter(|(owner, previous)| owner != previous).count()
    }

    fn shuffle_nodes(&mut self) -> Vec<(NodeId, Weight)> {
        let mut nodes = Vec::from_iter(self.weights.clone());
        nodes.shuffle(&mut self.rng);
        nodes
    }
}

#[test]
fn every_change_keeps_the_balance_and_only_a_returning_node_moves_extra_buckets() {
    for (node_count, seed) in [(1, 0), (3, 1), (64, 2), (400, 3), (1000, 0)] {
        let (mut cluster, mut absent) = (Cluster::new(node_count, seed), Vec::new());
        for _ in 0..200 {
            let (owners, old_counts, node) =
                (cluster.list_owners(), cluster.map.count_buckets(), cluster.choose_node());
            let mut cost_factor = 1;
            match cluster.rng.random_range(0..3) {
                0 if cluster.weights.len() > 1 => {
                    absent.push(node);
                    cluster.set_weight(node, 0);
                }
                1 if !absent.is_empty() => {
                    cost_factor = 2;
                    cluster.set_weight(absent.remove(0), FULL_WEIGHT);
                }
                _ => _ = cluster.add_node(),
            }
            let counts = cluster.map.count_buckets();
            assert_eq!(counts.values().sum::<usize>(), BUCKET_COUNT);
            let total_weight: f64 = cluster.weights.values().map(|&weight| f64::from(weight)).sum();
            for (node, &weight) in &cluster.weights {
                let expected_count = BUCKET_COUNT as f64 * f64::from(weight) / total_weight;
                assert!((counts[node] as f64 - expected_count).abs() < 2.0, "seed {seed}");
            }
            let gains =
                counts.iter().map(|(node, count)| count.saturating_sub(*old_counts.get(node).unwrap_or(&0)));
            assert!(
                cluster.count_moved_buckets(&owners) <= cost_factor * gains.sum::<usize>(),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn an_execution_divides_the_buckets_by_weight_and_moves_only_the_difference() {
    for (node_count, seed) in [(3, 1), (64, 2), (400, 3)] {
        let mut cluster = Cluster::new(node_count, seed);
        let (owners, map_counts) = (cluster.list_owners(), cluster.map.count_buckets());
        cluster.weights.values_mut().for_each(|weight| *weight = cluster.rng.random_range(1..=FULL_WEIGHT));
        let total_weight: f64 = cluster.weights.values().map(|&weight| f64::from(weight)).sum();
        let (weighted_owners, mut gained_count) = (cluster.list_owners(), 0);
        for (node, &weight) in &cluster.weights {
            let count = weighted_owners.iter().filter(|owner| *owner == node).count();
            assert!((count as f64 - BUCKET_COUNT as f64 * f64::from(weight) / total_weight).abs() < 2.0);
            gained_count += count.saturating_sub(map_counts[node]);
        }
        assert_eq!(cluster.count_moved_buckets(&owners), gained_count);
    }
}

#[test]
fn the_second_replicas_of_a_node_are_on_about_eight_peers_and_a_replacement_takes_both_sets() {
    for node_count in [64, 400] {
        let mut cluster = Cluster::new(node_count, 0);
        let mut buckets = cluster.map.list_node_buckets();
        let peer_counts = buckets.values().map(|own| {
            buckets.values().filter(|peer| !peer.second.compute_intersection(&own.owned).is_empty()).count()
        });
        let peer_counts = BTreeSet::from_iter(peer_counts);
        assert!(peer_counts.iter().all(|count| (4..=12).contains(count)), "{peer_counts:?}");
        let lost_node = cluster.choose_node();
        cluster.weights.remove(&lost_node);
        let (added_node, lost_buckets) = (cluster.add_node(), buckets.remove(&lost_node).unwrap());
        let added_buckets = &cluster.map.list_node_buckets()[&added_node];
        assert!(lost_buckets.owned.compute_difference(&added_buckets.owned).count_buckets() <= 1);
        assert!(lost_buckets.second.compute_difference(&added_buckets.second).count_buckets() <= 2);
    }
}

#[test]
fn one_of_64_nodes_moves_only_its_share() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(64, seed);
        let (owners, lost_node) = (cluster.list_owners(), cluster.choose_node());
        let added_node = cluster.add_node();
        assert_eq!(cluster.count_moved_buckets(&owners), BUCKET_COUNT / 65);
        cluster.set_weight(added_node, 0);
        assert_eq!(cluster.count_moved_buckets(&owners), 0);
        cluster.set_weight(lost_node, 0);
        assert_eq!(cluster.count_moved_buckets(&owners), BUCKET_COUNT / 64);
        cluster.add_node();
        assert_eq!(cluster.count_moved_buckets(&owners), BUCKET_COUNT / 64);
    }
}

#[test]
fn a_rolling_restart_or_a_period_of_slowness_moves_nothing() {
    for (node_count, batch_length, seed) in
        [(2, 1, 0), (7, 1, 1), (64, 1, 2), (64, 16, 3), (1000, 100, 4), (400, 399, 5)]
    {
        for weight in [0, 1, 8] {
            let mut cluster = Cluster::new(node_count, seed);
            let owners = cluster.list_owners();
            for batch in cluster.shuffle_nodes().chunks_mut(batch_length) {
                cluster.weights.extend(batch.iter().map(|(node, _)| (*node, weight)));
                cluster.set_weight(batch[0].0, weight);
                assert!(cluster.count_moved_buckets(&owners) > 0);
                cluster.weights.extend(batch.iter().copied());
                cluster.rebalance_map();
            }
            assert_eq!(cluster.count_moved_buckets(&owners), 0, "{node_count} nodes, weight {weight}");
        }
    }
}

#[test]
fn overlapping_restarts_move_nothing() {
    for (node_count, seed) in [(8, 0), (8, 1), (64, 2), (100, 3)] {
        let (mut cluster, mut absent) = (Cluster::new(node_count, seed), Vec::new());
        let owners = cluster.list_owners();
        for (node, _) in cluster.shuffle_nodes() {
            cluster.set_weight(node, 0);
            absent.push(node);
            if absent.len() == 4 {
                let index = cluster.rng.random_range(0..4);
                cluster.set_weight(absent.swap_remove(index), FULL_WEIGHT);
            }
        }
        absent.into_iter().for_each(|node| cluster.set_weight(node, FULL_WEIGHT));
        assert_eq!(cluster.count_moved_buckets(&owners), 0, "{node_count} nodes");
    }
}

#[test]
fn a_gradual_shutdown_moves_nothing() {
    for (node_count, replacement_count, batch_length) in
        [(40, 0, 1), (100, 0, 10), (100, 600, 7), (400, 0, 400)]
    {
        let mut cluster = Cluster::new(node_count, 0);
        for _ in 0..replacement_count {
            let node = cluster.choose_node();
            cluster.set_weight(node, 0);
            cluster.add_node();
        }
        let (owners, mut nodes) = (cluster.list_owners(), cluster.shuffle_nodes());
        let node_buckets = cluster.map.list_node_buckets();
        nodes.iter().for_each(|(node, _)| cluster.set_weight(*node, 0));
        if replacement_count > 0 {
            nodes.shuffle(&mut cluster.rng);
        }
        for batch in nodes.chunks(batch_length) {
            cluster.weights.extend(batch.iter().copied());
            cluster.rebalance_map();
        }
        assert_eq!(
            cluster.count_moved_buckets(&owners),
            0,
            "{node_count} nodes in batches of {batch_length}"
        );
        let moved = cluster.map.list_node_buckets().into_iter();
        let moved_count: usize = moved
            .map(|(node, buckets)| {
                buckets.second.compute_difference(&node_buckets[&node].second).count_buckets()
            })
            .sum();
        // A node forgets the second replicas of the buckets that it has owned meanwhile.
        assert!(moved_count < BUCKET_COUNT / 4, "{moved_count} second replicas of {node_count} nodes");
    }
}

#[test]
fn the_map_stays_small_while_nodes_are_replaced() {
    let mut cluster = Cluster::new(4, 0);
    for _ in 0..300 {
        let node = cluster.choose_node();
        cluster.set_weight(node, 0);
        cluster.add_node();
    }
    assert!(postcard::to_stdvec(&cluster.map).unwrap().len() < 2 * 16 * BUCKET_COUNT);
}

#[test]
fn owners_and_relays_do_not_depend_on_the_order_of_partitions() {
    let (mut cluster, distribution) = (Cluster::new(50, 1), Distribution::Hash(vec![0]));
    let mut all_links = BTreeSet::new();
    for _ in 0..5 {
        let nodes = cluster.shuffle_nodes();
        let encoded = postcard::to_stdvec(&RoutingTable::new(&nodes, Some(&cluster.map))).unwrap();
        let table: RoutingTable = postcard::from_bytes(&encoded).unwrap();
        let [first_hops, second_hops] = [Hop::ToRelay, Hop::FromRelay].map(|hop| {
            Vec::from_iter(
                (0..nodes.len()).map(|sender| table.list_routes(&distribution, hop, sender, nodes.len())),
            )
        });
        let mut destinations = Vec::from_iter(0..BUCKET_COUNT as u32);
        table.create_partition_map(nodes.len()).map_buckets(&mut destinations);
        let mut links = BTreeSet::new();
        for (destination, owner) in BTreeSet::from_iter(destinations.into_iter().zip(cluster.list_owners())) {
            for sender in 0..nodes.len() {
                let receiver = [&first_hops, &second_hops].into_iter().fold(sender, |sender, hops| {
                    let route = hops[sender]
                        .iter()
                        .find(|route| route.destinations.contains(&(destination as usize)));
                    links.insert((nodes[sender].0, nodes[route.unwrap().receiver].0));
                    route.unwrap().receiver
                });
                assert_eq!(nodes[receiver].0, owner);
            }
        }
        all_links.insert(links);
    }
    assert_eq!(all_links.len(), 1);
}

#[test]
fn a_narrow_stage_divides_hashes_by_weight() {
    let nodes = [(NodeId(3), 4), (NodeId(1), 16), (NodeId(2), 12), (NodeId(0), 16)];
    let mut destinations = Vec::from_iter(0..BUCKET_COUNT as u32);
    RoutingTable::new(&nodes, Some(&BucketMap::default()))
        .create_partition_map(3)
        .map_buckets(&mut destinations);
    assert_eq!(Vec::from_iter(destinations.chunk_by(u32::eq).map(<[_]>::len)), [8192, 6144, 2048]);
}

#[test]
fn the_routing_table_is_compact() {
    for (node_count, seed, max_bytes) in
        [(8, 0, 50), (64, 1, 5000), (400, 0, 2500), (1000, 0, 6000), (1000, 1, 36_000)]
    {
        let mut cluster = Cluster::new(node_count, seed);
        let nodes = cluster.shuffle_nodes();
        let byte_count = postcard::to_stdvec(&RoutingTable::new(&nodes, Some(&cluster.map))).unwrap().len();
        assert!(byte_count <= max_bytes, "{byte_count} bytes for {node_count} nodes with seed {seed}");
    }
}

#[test]
fn each_bucket_has_another_second_replica_and_a_change_moves_few() {
    let list_second_replicas = |cluster: &Cluster| {
        let mut holders = vec![None; BUCKET_COUNT];
        for (node, buckets) in cluster.map.list_node_buckets() {
            assert!(buckets.second.compute_intersection(&buckets.owned).is_empty());
            assert!(buckets.second.count_buckets() <= BUCKET_COUNT / cluster.weights.len() * 3 / 2);
            assert!(
                buckets
                    .second
                    .iterate_buckets()
                    .all(|bucket| holders[usize::from(bucket)].replace(node).is_none())
            );
        }
        Vec::from_iter(holders.into_iter().map(Option::unwrap))
    };
    for (node_count, seed) in [(3, 0), (4, 1), (16, 0), (64, 2), (400, 0), (1000, 0)] {
        let mut cluster = Cluster::new(node_count, seed);
        for round in 0..10 {
            let node = cluster.choose_node();
            for (node, weight) in
                [(node, 0), (if round % 2 == 0 { node } else { NodeId(round) }, FULL_WEIGHT)]
            {
                let previous = list_second_replicas(&cluster);
                cluster.set_weight(node, weight);
                let moved_count = list_second_replicas(&cluster)
                    .iter()
                    .zip(&previous)
                    .filter(|(new, old)| new != old)
                    .count();
                assert!(moved_count <= 2 * BUCKET_COUNT / node_count, "{moved_count} on {node_count} nodes");
            }
        }
    }
}
