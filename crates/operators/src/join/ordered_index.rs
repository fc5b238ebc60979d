//! An index of build rows that arrive in the order of the partition cache, and have distinct hashes.
//!
//! A row's slot ascends with that order within its bucket. Building and probing therefore access the index and the
//! columns sequentially, and the rows need not be packed into a [table](super::table) to save cache misses.

use arrow::buffer::{BooleanBuffer, NullBuffer};
use plimsoll_expr::pack_bits;
use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::{MAX_BATCH_ROWS, list_set_bits, prefetch, remix, vectorize};
use plimsoll_protocol::bucket_map::BUCKET_COUNT;

use crate::buckets::get_bucket;

/// The consecutive rows from which the order of a batch is judged.
pub const SAMPLE_ROW_COUNT: usize = 32;
const MIN_SLOTS_PER_ROW: usize = 2;
/// The buckets of the rows are counted in one of this many.
const BUCKET_SAMPLING_STRIDE: usize = 16;
/// Its multiples spread the first slots of any buckets evenly.
const GOLDEN_RATIO: u32 = 0x9E37_79B9;
const MAX_CHAIN_LENGTH: usize = 32;
/// The accesses ascend in irregular steps, which the processor does not predict.
const PREFETCH_DISTANCE: usize = 48;
const NO_ROW: u32 = u32::MAX;

pub struct OrderedIndex {
    /// By row.
    hashes: Vec<u64>,
    /// By slot, its last row.
    last_rows: Vec<u32>,
    /// By row, the previous row of its slot.
    previous_rows: Vec<u32>,
    /// A bucket spreads over `2^-bucket_bits` of the slots.
    bucket_bits: u32,
}

fn count_slots(row_count: usize) -> usize {
    (MIN_SLOTS_PER_ROW * row_count).next_power_of_two()
}

impl OrderedIndex {
    /// Whether consecutive rows with these `hashes` are probably from the cache. They may span two segments.
    pub fn are_hashes_ordered(hashes: &[u64]) -> bool {
        hashes.windows(2).filter(|pair| remix(pair[0]) >= remix(pair[1])).count() <= 1
    }

    pub fn compute_bytes(row_count: usize) -> usize {
        [8 * row_count, 4 * count_slots(row_count), 4 * row_count].map(get_allocation_bytes).iter().sum()
    }

    /// Returns `None` if two of `hashes`, which must not be empty, are equal, or if too many share a slot.
    pub fn try_build(hashes: Vec<u64>) -> Option<Self> {
        let mut buckets = [0u64; BUCKET_COUNT / 64];
        for bucket in hashes.iter().step_by(BUCKET_SAMPLING_STRIDE).map(|&hash| usize::from(get_bucket(hash)))
        {
            buckets[bucket / 64] |= 1 << (bucket % 64);
        }
        let mut index = Self {
            last_rows: vec![NO_ROW; count_slots(hashes.len())],
            previous_rows: Vec::with_capacity(hashes.len()),
            bucket_bits: buckets.iter().map(|word| word.count_ones()).sum::<u32>().ilog2(),
            hashes,
        };
        for hashes in index.hashes.chunks(MAX_BATCH_ROWS / 4) {
            let (slots, start) = (index.list_slots(hashes), index.previous_rows.len());
            let last_rows = &mut index.last_rows[..];
            let insert_row = |(slot, row): (u32, u32)| std::mem::replace(&mut last_rows[slot as usize], row);
            index
                .previous_rows
                .extend(slots.into_iter().zip(start as u32..(start + hashes.len()) as u32).map(insert_row));
            let mut rows = index.previous_rows[start..].to_vec();
            let pending = list_set_bits(&select_found_rows(&rows));
            if index.follow_chains(hashes, &mut rows, pending) >= MAX_CHAIN_LENGTH
                || select_found_rows(&rows).count_set_bits() > 0
            {
                return None;
            }
        }
        Some(index)
    }

    /// Returns which of `hashes` are valid in `validity` and have a row, and those rows.
    pub fn find_rows(&self, hashes: &[u64], validity: Option<&NullBuffer>) -> (BooleanBuffer, Vec<u32>) {
        let mut rows = self.list_slots(hashes);
        for index in 0..rows.len() {
            if let Some(&slot) = rows.get(index + PREFETCH_DISTANCE) {
                prefetch(self.last_rows.as_ptr().wrapping_add(slot as usize));
            }
            rows[index] = self.last_rows[rows[index] as usize];
        }
        let pending = list_set_bits(&select_found_rows(&rows));
        self.follow_chains(hashes, &mut rows, pending);
        let mut mask = select_found_rows(&rows);
        validity.inspect(|validity| mask = &mask & validity.inner());
        let mut found_rows = list_set_bits(&mask);
        found_rows.iter_mut().for_each(|index| *index = rows[*index as usize]);
        (mask, found_rows)
    }

    fn list_slots(&self, hashes: &[u64]) -> Vec<u32> {
        let (bucket_bits, shift) = (self.bucket_bits, u32::BITS - self.last_rows.len().ilog2());
        let get_slot = move |&hash: &u64| {
            let offset = (remix(hash) << BUCKET_COUNT.ilog2() >> u32::BITS) as u32 >> bucket_bits;
            u32::from(get_bucket(hash)).wrapping_mul(GOLDEN_RATIO).wrapping_add(offset) >> shift
        };
        let mut slots = Vec::with_capacity(hashes.len());
        vectorize!(slots.extend(hashes.iter().map(get_slot)));
        slots
    }

    /// Advances the `pending` elements of `rows` to the row with their hash, or else to [`NO_ROW`]. Returns the most
    /// rows that one has visited, or stops once that exceeds [`MAX_CHAIN_LENGTH`]. All take one step at a time, without a branch.
    #[inline(never)]
    fn follow_chains(&self, hashes: &[u64], rows: &mut [u32], mut pending: Vec<u32>) -> usize {
        let (own_hashes, mut pending) = (&self.hashes[..self.previous_rows.len()], &mut pending[..]);
        let (previous_rows, rows, mut step_count) = (&self.previous_rows[..], &mut rows[..hashes.len()], 0);
        while !pending.is_empty() && step_count <= MAX_CHAIN_LENGTH {
            let mut count = 0;
            for position in 0..pending.len() {
                if let Some(&later) = pending.get(position + PREFETCH_DISTANCE) {
                    let row = rows[later as usize] as usize;
                    prefetch(own_hashes.as_ptr().wrapping_add(row));
                    prefetch(previous_rows.as_ptr().wrapping_add(row));
                }
                let index = pending[position] as usize;
                let row = rows[index];
                let (is_match, previous_row) =
                    (own_hashes[row as usize] == hashes[index], previous_rows[row as usize]);
                rows[index] = std::hint::select_unpredictable(is_match, row, previous_row);
                pending[count] = index as u32;
                count += usize::from(!is_match & (previous_row != NO_ROW));
            }
            (pending, step_count) = (&mut pending[..count], step_count + 1);
        }
        step_count
    }
}

fn select_found_rows(rows: &[u32]) -> BooleanBuffer {
    vectorize!(pack_bits(
        rows,
        rows,
        #[inline(always)]
        |row, _| row != NO_ROW
    ))
}
