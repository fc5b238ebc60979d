//! Divides the buckets among the workers that can read them, so that all finish at about the same time.
//!
//! It is a flow problem. A worker's capacity is its speed times a common *duration*. Excess buckets move along the shortest
//! chains of workers that have buckets in common, and the duration rises only if no chain ends at a free capacity.

use std::ops::Range;

use plimsoll_protocol::bucket_map::{BUCKET_COUNT, Bucket};
use plimsoll_protocol::cache::piece::BucketSet;

/// The duration starts at this multiple of the ideal one, and rises by at least this factor.
const DURATION_FACTOR: f64 = 1.02;

pub struct Reader {
    /// Those of all readers are disjoint. It keeps them, unless the balance requires otherwise.
    pub preferred_buckets: BucketSet,
    /// They include `preferred_buckets`.
    pub readable_buckets: BucketSet,
    /// It is positive.
    pub speed: f64,
}

/// One reader's part of a range of buckets that all have the same readers.
struct Share {
    reader: usize,
    buckets: Range<Bucket>,
    /// The indexes of all shares of `buckets`.
    siblings: Range<usize>,
    bucket_count: usize,
}

struct Flow {
    shares: Vec<Share>,
    /// By reader.
    share_indexes: Vec<Vec<usize>>,
    loads: Vec<usize>,
}

/// Returns the buckets of each reader. Each preferred bucket goes to exactly one that can read it.
pub fn balance_buckets(readers: &[Reader]) -> Vec<BucketSet> {
    let mut flow = Flow::new(readers);
    let compute_duration = |flow: &Flow, indexes: &[usize]| {
        let load: usize = indexes.iter().map(|&index| flow.loads[index]).sum();
        load as f64 / indexes.iter().map(|&index| readers[index].speed).sum::<f64>()
    };
    let mut duration = DURATION_FACTOR * compute_duration(&flow, &Vec::from_iter(0..readers.len()));
    for reader in 0..readers.len() {
        while let Err(full_readers) =
            flow.remove_excess(reader, |index| (duration * readers[index].speed) as usize)
        {
            duration = compute_duration(&flow, &full_readers).max(DURATION_FACTOR * duration);
        }
    }
    let mut runs = vec![Vec::new(); readers.len()];
    let mut start = 0;
    for share in &flow.shares {
        start = share.buckets.start.max(start);
        runs[share.reader].push(start..start + share.bucket_count as Bucket);
        start += share.bucket_count as Bucket;
    }
    runs.into_iter().map(BucketSet::from_runs).collect()
}

impl Flow {
    fn new(readers: &[Reader]) -> Self {
        let mut is_boundary = vec![false; BUCKET_COUNT + 1];
        for reader in readers {
            for run in reader.preferred_buckets.get_runs().iter().chain(reader.readable_buckets.get_runs()) {
                (is_boundary[usize::from(run.start)], is_boundary[usize::from(run.end)]) = (true, true);
            }
        }
        let mut shares = Vec::new();
        for (index, reader) in readers.iter().enumerate() {
            for run in reader.readable_buckets.get_runs() {
                let mut start = run.start;
                for end in (run.start + 1..=run.end).filter(|&end| is_boundary[usize::from(end)]) {
                    let buckets = std::mem::replace(&mut start, end)..end;
                    let is_preferred = reader.preferred_buckets.contains_bucket(buckets.start);
                    let bucket_count = if is_preferred { buckets.len() } else { 0 };
                    shares.push(Share { reader: index, buckets, siblings: 0..0, bucket_count });
                }
            }
        }
        shares.sort_unstable_by_key(|share| (share.buckets.start, share.reader));
        let (mut share_indexes, mut start) = (vec![Vec::new(); readers.len()], 0);
        for siblings in shares.chunk_by_mut(|left, right| left.buckets == right.buckets) {
            let indexes = start..start + siblings.len();
            for (share, index) in siblings.iter_mut().zip(indexes.clone()) {
                share.siblings = indexes.clone();
                share_indexes[share.reader].push(index);
            }
            start = indexes.end;
        }
        let loads = readers.iter().map(|reader| reader.preferred_buckets.count_buckets()).collect();
        Self { shares, share_indexes, loads }
    }

    /// Lowers the load of `source` to its capacity, or else returns the readers that it can reach, all of which are full.
    fn remove_excess(
        &mut self,
        source: usize,
        get_capacity: impl Fn(usize) -> usize,
    ) -> Result<(), Vec<usize>> {
        while self.loads[source] > get_capacity(source) {
            let chain = self.find_chain(source, |reader| self.loads[reader] < get_capacity(reader))?;
            let target = self.shares[chain[0].1].reader;
            let max_count =
                (self.loads[source] - get_capacity(source)).min(get_capacity(target) - self.loads[target]);
            let count =
                chain.iter().map(|&(from, _)| self.shares[from].bucket_count).fold(max_count, usize::min);
            for (from, to) in chain {
                self.shares[from].bucket_count -= count;
                self.shares[to].bucket_count += count;
            }
            self.loads[source] -= count;
            self.loads[target] += count;
        }
        Ok(())
    }

    /// Returns the pairs of shares along which a bucket moves to a reader that `is_target`, the last pair first. If there is
    /// none, it returns the readers that it has reached.
    fn find_chain(
        &self,
        source: usize,
        is_target: impl Fn(usize) -> bool,
    ) -> Result<Vec<(usize, usize)>, Vec<usize>> {
        // Each reached reader has the index of its predecessor's entry, and the pair of shares between them.
        let (mut entries, mut is_reached) = (vec![(source, 0, (0, 0))], vec![false; self.loads.len()]);
        is_reached[source] = true;
        let mut entry_index = 0;
        while let Some(&(reader, ..)) = entries.get(entry_index) {
            for &from in self.share_indexes[reader].iter().filter(|&&from| self.shares[from].bucket_count > 0)
            {
                for to in self.shares[from].siblings.clone() {
                    let next_reader = self.shares[to].reader;
                    if std::mem::replace(&mut is_reached[next_reader], true) {
                        continue;
                    }
                    entries.push((next_reader, entry_index, (from, to)));
                    if is_target(next_reader) {
                        let indexes =
                            std::iter::successors(Some(entries.len() - 1), |&index| Some(entries[index].1));
                        return Ok(indexes
                            .take_while(|&index| index > 0)
                            .map(|index| entries[index].2)
                            .collect());
                    }
                }
            }
            entry_index += 1;
        }
        Err(entries.into_iter().map(|(reader, ..)| reader).collect())
    }
}

#[cfg(test)]
mod tests {
    use plimsoll_protocol::bucket_map::{BucketMap, NodeId};
    use plimsoll_protocol::partition_map::FULL_WEIGHT;
    use rand::prelude::*;

    use super::*;

    /// Node 0 is lost. Returns the longest duration over the ideal one.
    fn measure_imbalance(speeds: &[f64]) -> f64 {
        let mut map = BucketMap::default();
        map.rebalance_buckets(&(0..=speeds.len() as u64).map(|id| (NodeId(id), FULL_WEIGHT)).collect());
        let mut nodes = map.list_node_buckets();
        let lost_buckets = nodes.remove(&NodeId(0)).unwrap().owned;
        let readers = Vec::from_iter(nodes.values().zip(speeds).map(|(node, &speed)| Reader {
            preferred_buckets: node.second.compute_intersection(&lost_buckets).compute_union(&node.owned),
            readable_buckets: node.second.compute_union(&node.owned),
            speed,
        }));
        let sets = balance_buckets(&readers);
        assert_eq!(sets.iter().map(BucketSet::count_buckets).sum::<usize>(), BUCKET_COUNT);
        assert_eq!(
            BucketSet::from_iter(sets.iter().flat_map(BucketSet::iterate_buckets)),
            BucketSet::create_full()
        );
        assert!(readers.iter().zip(&sets).all(|(reader, set)| reader.readable_buckets.contains_set(set)));
        let durations = sets.iter().zip(speeds).map(|(set, speed)| set.count_buckets() as f64 / speed);
        durations.fold(0.0, f64::max) * speeds.iter().sum::<f64>() / BUCKET_COUNT as f64
    }

    #[test]
    fn unequal_workers_finish_together_after_a_loss() {
        let mut rng = StdRng::seed_from_u64(1);
        for (worker_count, max_imbalance) in [(7, 1.1), (16, 1.1), (64, 1.1), (400, 1.1), (1000, 1.15)] {
            let speeds = Vec::from_iter((0..worker_count).map(|_| rng.random_range(1.0..2.0)));
            let imbalance = measure_imbalance(&speeds);
            assert!(imbalance < max_imbalance, "{imbalance} on {worker_count} workers");
        }
    }

    #[test]
    fn buckets_stay_with_equal_readers_and_with_their_only_reader() {
        let halves = [0..8192, 8192..16384].map(BucketSet::from_run);
        for (speed, is_shared) in [(1.01, true), (5.0, false)] {
            let readers = Vec::from_iter(halves.iter().zip([1.0, speed]).map(|(half, speed)| Reader {
                preferred_buckets: half.clone(),
                readable_buckets: if is_shared { BucketSet::create_full() } else { half.clone() },
                speed,
            }));
            assert_eq!(balance_buckets(&readers), halves);
        }
    }
}
