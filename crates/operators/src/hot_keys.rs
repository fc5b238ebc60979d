//! Finds, while rows stream to a hash exchange, the keys that would overload one destination.
//!
//! A destination that gets several times its share of a batch is searched for a majority key. A key becomes
//! *hot* once such searches have counted [`HOT_ROW_COUNT`] of its rows, wherever in the input that happens.
//! Some rows of every key therefore reach their destination before any is kept back.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use plimsoll_page::{Partitioning, assign_partitions};
use plimsoll_protocol::partition_map::PartitionMap;

const HOT_ROW_COUNT: usize = 2048;
const SLOT_COUNT: usize = 256;
/// A destination is overloaded if it gets this many times the mean, plus [`NOISE_ROW_COUNT`].
const OVERLOAD_FACTOR: usize = 2;
const NOISE_ROW_COUNT: usize = 24;

pub struct HotKeyRouter {
    map: PartitionMap,
    /// Hot hashes, each in the slot that its low bits select. An empty slot holds a hash of another slot.
    slots: [AtomicU64; SLOT_COUNT],
    has_hot_keys: AtomicBool,
    candidate_row_counts: Mutex<HashMap<u64, usize>>,
}

impl HotKeyRouter {
    pub fn new(map: PartitionMap) -> Self {
        Self {
            map,
            slots: std::array::from_fn(|slot| AtomicU64::new(slot as u64 + 1)),
            has_hot_keys: false.into(),
            candidate_row_counts: Mutex::default(),
        }
    }

    /// Groups the rows by destination, except for those of hot keys, which it returns separately.
    pub fn partition_rows(&self, hashes: &[u64]) -> (Partitioning, Vec<u32>) {
        let destination_count = self.map.get_partition_count();
        let mut destinations = assign_partitions(hashes, &self.map);
        let mut hot_rows = Vec::new();
        if self.has_hot_keys.load(Relaxed) {
            hot_rows.extend(
                (0..)
                    .zip(hashes)
                    .filter(|&(_, &hash)| self.get_slot(hash).load(Relaxed) == hash)
                    .map(|(row, _)| row),
            );
            hot_rows.iter().for_each(|&row| destinations[row as usize] = destination_count as u32);
        }
        let partitioning = Partitioning::new(&destinations, destination_count);
        let overload_row_count = OVERLOAD_FACTOR * hashes.len() / destination_count + NOISE_ROW_COUNT;
        for rows in (0..destination_count)
            .map(|destination| partitioning.get_range(destination))
            .filter(|rows| rows.len() > overload_row_count)
        {
            self.count_majority_key(
                partitioning.get_all_rows()[rows].iter().map(|&row| hashes[row as usize]),
            );
        }
        (partitioning, hot_rows)
    }

    fn get_slot(&self, hash: u64) -> &AtomicU64 {
        &self.slots[hash as usize % SLOT_COUNT]
    }

    fn count_majority_key(&self, hashes: impl Iterator<Item = u64> + Clone) {
        let (candidate, _) = hashes.clone().fold((0, 0), |(candidate, lead), hash| match lead {
            0 => (hash, 1),
            _ if hash == candidate => (candidate, lead + 1),
            _ => (candidate, lead - 1),
        });
        let mut row_counts = self.candidate_row_counts.lock();
        if row_counts.len() >= SLOT_COUNT {
            row_counts.clear();
        }
        let row_count = row_counts.entry(candidate).or_default();
        *row_count += hashes.filter(|&hash| hash == candidate).count();
        if *row_count >= HOT_ROW_COUNT {
            self.get_slot(candidate).store(candidate, Relaxed);
            self.has_hot_keys.store(true, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use plimsoll_page::mix;

    use super::*;

    #[test]
    fn keeps_back_only_a_key_that_turns_hot_late() {
        let (router, hot_hash) = (HotKeyRouter::new(PartitionMap::new(&[1; 400])), mix(7));
        let mut sent_hot_row_count = 0;
        for batch in 0..200u64 {
            let get_hash = |row: u64| {
                if batch >= 100 && row.is_multiple_of(20) { hot_hash } else { mix(batch << 32 | row << 8) }
            };
            let hashes: Vec<_> = (0..12_800).map(get_hash).collect();
            let (partitioning, hot_rows) = router.partition_rows(&hashes);
            assert_eq!(partitioning.get_all_rows().len() + hot_rows.len(), hashes.len());
            assert!(hot_rows.iter().all(|&row| hashes[row as usize] == hot_hash));
            sent_hot_row_count +=
                partitioning.get_all_rows().iter().filter(|&&row| hashes[row as usize] == hot_hash).count();
        }
        assert_eq!(sent_hot_row_count, 4 * 640);
    }
}
