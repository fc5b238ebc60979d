//! Finds, while rows stream to a hash exchange, the keys that would overload one destination.
//!
//! A sample of each batch votes for a majority key in each of many slots. A key becomes *hot* once its lead shows a
//! large enough share of the recent rows, wherever in the input that happens. Only rows that are sent vote, so some
//! rows of every hash reach their destination before any is kept back.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, NullArray};
use arrow::buffer::BooleanBuffer;
use parking_lot::Mutex;
use plimsoll_page::{Batch, Partitioning, assign_partitions, hash_rows, vectorize};
use plimsoll_protocol::Result;
use plimsoll_protocol::partition_map::PartitionMap;

use crate::pipeline::{Operator, Output};

/// It is prime, so that rows in a periodic pattern are sampled evenly.
const SAMPLE_STRIDE: usize = 61;
/// The votes after which counting starts again.
const WINDOW_VOTE_COUNT: usize = 16_384;
const SLOT_COUNT: usize = 512;
/// It stands for about 2,000 rows.
const MIN_LEAD: usize = 32;
/// A key is hot if it adds this fraction to its destination's rows, and at least has the votes of two slots.
const OVERLOAD_DIVISOR: usize = 8;
/// The hot keys of all senders together, and of one.
const MAX_TOTAL_HOT_KEY_COUNT: usize = 4096;
const MAX_HOT_KEY_COUNT: usize = 16;

struct Votes {
    candidates: [u64; SLOT_COUNT],
    leads: [u16; SLOT_COUNT],
    vote_count: usize,
    /// The first row of the next batch to be sampled.
    next_row: usize,
    hot_hashes: Vec<u64>,
}

pub struct HotKeyRouter {
    keys: Vec<usize>,
    map: PartitionMap,
    null_hash: u64,
    votes: Mutex<Votes>,
}

impl HotKeyRouter {
    pub fn new(keys: Vec<usize>, map: PartitionMap) -> Self {
        let null_hash = hash_rows([&(Arc::new(NullArray::new(1)) as ArrayRef)], 1)[0];
        let votes =
            Votes { candidates: [0; _], leads: [0; _], vote_count: 0, next_row: 0, hot_hashes: Vec::new() };
        Self { keys, map, null_hash, votes: Mutex::new(votes) }
    }

    pub fn list_hot_hashes(&self) -> Vec<u64> {
        self.votes.lock().hot_hashes.clone()
    }

    /// Groups the rows by destination, except for those of hot keys, which it returns separately.
    pub fn partition_rows(&self, batch: &Batch) -> (Partitioning, Vec<u32>) {
        let (hashes, hot_hashes) = (hash_keys(batch, &self.keys), self.list_hot_hashes());
        let (mut destinations, kept) =
            (assign_partitions(&hashes, &self.map), self.map.get_partition_count() as u32);
        let mut hot_rows = Vec::new();
        for &hot_hash in &hot_hashes {
            let mut is_hot = select_hashes(&hashes, move |hash| hash == hot_hash);
            if hot_hash == self.null_hash {
                // One integer shares this hash, and its rows must reach their destination too.
                let Some(nulls) = batch.columns[self.keys[0]].logical_nulls() else { continue };
                is_hot = &is_hot & &!nulls.inner();
            }
            hot_rows.extend(is_hot.set_indices_u32());
        }
        hot_rows.iter().for_each(|&row| destinations[row as usize] = kept);
        self.count_votes(&hashes, |row| destinations[row] != kept);
        (Partitioning::new(&destinations, kept as usize), hot_rows)
    }

    fn count_votes(&self, hashes: &[u64], is_sent: impl Fn(usize) -> bool) {
        let destination_count = self.map.get_partition_count();
        let share_divisor = (OVERLOAD_DIVISOR * destination_count).min(SLOT_COUNT / 2);
        let max_hot_count = (MAX_TOTAL_HOT_KEY_COUNT / destination_count).min(MAX_HOT_KEY_COUNT);
        let Votes { candidates, leads, vote_count, next_row, hot_hashes } = &mut *self.votes.lock();
        while let Some(&hash) = hashes.get(*next_row) {
            let (slot, is_sent) = (hash as usize % SLOT_COUNT, is_sent(*next_row));
            (*next_row, *vote_count) = (*next_row + SAMPLE_STRIDE, *vote_count + 1);
            if *vote_count % WINDOW_VOTE_COUNT == 0 {
                leads.fill(0);
            }
            if !is_sent {
                continue;
            }
            candidates[slot] = if leads[slot] == 0 { hash } else { candidates[slot] };
            leads[slot] = leads[slot] + 2 * u16::from(candidates[slot] == hash) - 1;
            let min_lead = MIN_LEAD.max(WINDOW_VOTE_COUNT.min(*vote_count) / share_divisor);
            if usize::from(leads[slot]) >= min_lead
                && candidates[slot] == hash
                && hot_hashes.len() < max_hot_count
                && !hot_hashes.contains(&hash)
            {
                hot_hashes.push(hash);
            }
        }
        *next_row -= hashes.len();
    }
}

fn hash_keys(batch: &Batch, keys: &[usize]) -> Vec<u64> {
    hash_rows(keys.iter().map(|&column| &batch.columns[column]), batch.row_count)
}

/// Like [`BooleanBuffer::collect_bool`], but with vector instructions.
pub(crate) fn select_hashes(hashes: &[u64], is_selected: impl Fn(u64) -> bool + Copy) -> BooleanBuffer {
    let (blocks, tail) = hashes.as_chunks::<64>();
    let mut words = vec![0u64; blocks.len() + 1];
    vectorize! {
        let (words, is_selected) = (&mut words[..], is_selected);
        let last_block = std::array::from_fn(|index| tail.get(index).copied().unwrap_or(0));
        for (word, block) in words.iter_mut().zip(blocks.iter().chain([&last_block])) {
            let mut bits = 0u64;
            for (index, hash) in block.iter().enumerate() {
                bits |= if is_selected(*hash) { 1 << index } else { 0 };
            }
            *word = bits.to_le();
        }
    }
    BooleanBuffer::new(words.into(), 0, hashes.len())
}

/// Returns which of `hashes` are in the ascending `list`.
pub(crate) fn select_listed_hashes(hashes: &[u64], list: &[u64]) -> BooleanBuffer {
    if list.len() > MAX_HOT_KEY_COUNT {
        return BooleanBuffer::collect_bool(hashes.len(), |row| list.binary_search(&hashes[row]).is_ok());
    }
    let masks = list.iter().map(|&listed| select_hashes(hashes, move |hash| hash == listed));
    masks.fold(BooleanBuffer::new_unset(hashes.len()), |all, mask| &all | &mask)
}

/// Keeps the rows whose `keys` have one of the sorted `hashes`.
pub struct HashFilter {
    pub keys: Vec<usize>,
    pub hashes: Vec<u64>,
}

impl HashFilter {
    pub(crate) fn filter_rows(&self, batch: &Batch) -> Result<Batch> {
        let mask = select_listed_hashes(&hash_keys(batch, &self.keys), &self.hashes);
        batch.filter_rows(&BooleanArray::new(mask, None))
    }
}

impl Operator for HashFilter {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        output.emit(self.filter_rows(&batch)?)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use plimsoll_page::unmix;

    use super::*;

    const HOT_KEY: i64 = -7;

    /// Routes 200 batches of 8,000 rows, and returns the keys of the rows that are kept back.
    fn list_kept_keys(destination_count: usize, get_key: impl Fn(i64) -> Option<i64>) -> Vec<Option<i64>> {
        let router = HotKeyRouter::new(vec![0], PartitionMap::new(&vec![1; destination_count]));
        let route_batch = |batch: i64| {
            let keys: Vec<_> = (8000 * batch..8000 * (batch + 1)).map(&get_key).collect();
            let (partitioning, hot_rows) = router
                .partition_rows(&Batch::new(vec![Arc::new(Int64Array::from(keys.clone()))], keys.len()));
            assert_eq!(partitioning.get_all_rows().len() + hot_rows.len(), keys.len());
            hot_rows.into_iter().map(move |row| keys[row as usize])
        };
        (0..200).flat_map(route_batch).collect()
    }

    #[test]
    fn keeps_back_only_a_key_that_turns_hot_late() {
        // The key has 5% of the second half, or 40,000 rows.
        let get_key = |row| Some(if row >= 800_000 && row % 20 == 0 { HOT_KEY } else { row });
        for (destination_count, expected_counts) in [(2, 0..1), (8, 10_000..30_000), (400, 35_000..39_000)] {
            let kept_keys = list_kept_keys(destination_count, get_key);
            assert!(expected_counts.contains(&kept_keys.len()), "{destination_count}: {}", kept_keys.len());
            assert!(kept_keys.iter().all(|&key| key == Some(HOT_KEY)));
        }
    }

    #[test]
    fn sends_the_integer_that_shares_the_hash_of_null() {
        let integer = unmix(HotKeyRouter::new(vec![0], PartitionMap::new(&[1])).null_hash) as i64;
        let kept_keys = list_kept_keys(8, |row| (row == 1_000_000).then_some(integer));
        assert!(kept_keys.len() > 1_500_000 && kept_keys.iter().all(Option::is_none));
    }
}
