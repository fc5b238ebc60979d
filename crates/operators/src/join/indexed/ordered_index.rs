//! Maps key hashes to build rows. It knows no predicate, column or join type.
//!
//! A row's slot ascends with the order of the partition cache within its bucket. Building and probing therefore access
//! the index and the columns sequentially, and the rows need not be packed into a table to save cache misses.

use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::{MAX_BATCH_ROWS, list_set_bits, prefetch, remix, select_code_range, vectorize};
use plimsoll_protocol::bucket_map::BUCKET_COUNT;

use crate::buckets::get_bucket;

const MIN_SLOTS_PER_ROW: usize = 2;
/// The buckets of the rows are counted in one of this many.
const BUCKET_SAMPLING_STRIDE: usize = 16;
/// Its multiples spread the first slots of any buckets evenly.
const GOLDEN_RATIO: u32 = 0x9E37_79B9;
/// The most rows in one slot, and so with one key. A shared join may always have this many pairs for each row.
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
    pub has_duplicates: bool,
}

/// One build row for each of some probe hashes.
pub struct MatchVector {
    pub is_found: BooleanBuffer,
    /// A hash that is not found has an arbitrary build row.
    pub rows: ScalarBuffer<u32>,
}

fn count_slots(row_count: usize) -> usize {
    (MIN_SLOTS_PER_ROW * row_count).next_power_of_two()
}

fn select_found_rows(rows: &[u32]) -> BooleanBuffer {
    select_code_range(rows, 0, NO_ROW - 1)
}

impl OrderedIndex {
    pub fn compute_bytes(row_count: usize) -> usize {
        [8 * row_count, 4 * count_slots(row_count), 4 * row_count].map(get_allocation_bytes).iter().sum()
    }

    /// Returns `None` if too many of `hashes`, which must not be empty, share a slot.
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
            has_duplicates: false,
        };
        for hashes in index.hashes.chunks(MAX_BATCH_ROWS / 4) {
            let (slots, start) = (index.list_slots(hashes), index.previous_rows.len());
            let last_rows = &mut index.last_rows[..];
            let insert_row = |(slot, row): (u32, u32)| std::mem::replace(&mut last_rows[slot as usize], row);
            index
                .previous_rows
                .extend(slots.into_iter().zip(start as u32..(start + hashes.len()) as u32).map(insert_row));
            if !index.has_duplicates {
                let mut rows = index.previous_rows[start..].to_vec();
                if index.follow_chains(hashes, &mut rows) >= MAX_CHAIN_LENGTH {
                    return None;
                }
                index.has_duplicates = select_found_rows(&rows).count_set_bits() > 0;
            }
        }
        (!index.has_duplicates || index.are_chains_short()).then_some(index)
    }

    fn are_chains_short(&self) -> bool {
        let mut lengths = Vec::<u8>::with_capacity(self.previous_rows.len());
        self.previous_rows.iter().all(|&previous_row| {
            let length = lengths.get(previous_row as usize).map_or(1, |length| length + 1);
            lengths.push(length);
            usize::from(length) <= MAX_CHAIN_LENGTH
        })
    }

    /// Returns the first match of each of `hashes` that is valid in `validity`, then the second, and so on.
    /// There is always a first vector, and without duplicates no other.
    pub fn list_matches(
        &self,
        hashes: &[u64],
        validity: Option<&NullBuffer>,
    ) -> impl Iterator<Item = MatchVector> {
        let mut rows = self.list_slots(hashes);
        for index in 0..rows.len() {
            if let Some(&slot) = rows.get(index + PREFETCH_DISTANCE) {
                prefetch(self.last_rows.as_ptr().wrapping_add(slot as usize));
            }
            rows[index] = self.last_rows[rows[index] as usize];
        }
        validity
            .iter()
            .for_each(|validity| (!validity.inner()).set_indices().for_each(|index| rows[index] = NO_ROW));
        let vector_count = if self.has_duplicates { MAX_CHAIN_LENGTH } else { 1 };
        (0..vector_count).map_while(move |rank| {
            if rank > 0 {
                rows.iter_mut()
                    .for_each(|row| *row = self.previous_rows.get(*row as usize).copied().unwrap_or(NO_ROW));
            }
            self.follow_chains(hashes, &mut rows);
            let (is_found, max_row, mut valid_rows) =
                (select_found_rows(&rows), self.hashes.len() as u32 - 1, Vec::new());
            vectorize!(valid_rows.extend(rows.iter().map(move |&row| row.min(max_row))));
            (rank == 0 || is_found.count_set_bits() > 0)
                .then(|| MatchVector { is_found, rows: valid_rows.into() })
        })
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

    /// Advances each of `rows` to the first row of its chain with its hash, or else to [`NO_ROW`]. Returns the most rows
    /// that one has visited, or stops once that exceeds [`MAX_CHAIN_LENGTH`]. All take one step at a time, without a branch.
    #[inline(never)]
    fn follow_chains(&self, hashes: &[u64], rows: &mut [u32]) -> usize {
        let mut pending = list_set_bits(&select_found_rows(rows));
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
