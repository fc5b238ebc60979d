//! A revocable Bloom filter in which a key sets four bits of one 64-bit word.
//!
//! A key's word is chosen as its worker is, by [`get_destination`], which has two consequences. The keys of one
//! partition of a join fill only its buckets' words, so a shard is sparse. And halving the word count merges adjacent
//! words, so a filter starts at a generous size and is *folded* once its key count is known.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use parking_lot::{Once, RwLock};
use plimsoll_memory::{Reservation, Revocable};
use plimsoll_page::{Batch, get_destination, hash_rows, prefetch, vectorize};
use plimsoll_protocol::Result;
use plimsoll_protocol::runtime_filter::BLOOM_BITS_PER_KEY;

use crate::Context;
use crate::pipeline::{Operator, Output, Source, Step};

/// Folding leaves at least this many bits for each key, with which 2% of other keys pass...
const MIN_FOLDED_BITS_PER_KEY: f64 = 10.0;
/// ...or this many, with which 0.1% do, while the filter has at most `CACHED_WORD_COUNT` words.
const CACHED_BITS_PER_KEY: f64 = 32.0;
const CACHED_WORD_COUNT: usize = 32 << 10;
/// A filter of a few keys then passes so few other rows that a scan skips most pages.
const MIN_FOLDED_WORD_COUNT: usize = 512;
/// With fewer bits, most other keys pass.
const MIN_USEFUL_BITS_PER_KEY: f64 = 2.0;
const PREFETCH_DISTANCE: usize = 64;
/// Readers hold the lock for one batch and never block, but may overlap without a gap.
const REVOCATION_TIMEOUT: Duration = Duration::from_millis(1);

/// The words from index `start` of a filter of `word_count` words. The others are 0.
pub(super) struct Words {
    pub word_count: usize,
    pub start: usize,
    pub values: Vec<AtomicU64>,
    reservation: Reservation,
}

impl Words {
    /// Adds `values`, which start at index `start` of a filter whose `word_count` differs by a power of two.
    pub fn merge(&mut self, word_count: usize, start: usize, values: impl Iterator<Item = u64>) {
        let count_doublings = |from: usize, to: usize| (to / from.max(1)).max(1).ilog2();
        let (fold_count, unfold_count) =
            (count_doublings(self.word_count, word_count), count_doublings(word_count, self.word_count));
        for (index, value) in (start..).zip(values).filter(|(_, value)| *value != 0) {
            let first = (index << unfold_count >> fold_count) - self.start;
            self.values[first..first + (1 << unfold_count)]
                .iter_mut()
                .for_each(|word| *word.get_mut() |= value);
        }
    }

    fn compute_indexes(&self, hashes: &[u64]) -> Vec<u32> {
        assert_eq!(self.values.len(), self.word_count, "a shard cannot be accessed by hash");
        let (mut indexes, word_count) = (Vec::with_capacity(hashes.len()), self.word_count as u32);
        vectorize!(indexes.extend(hashes.iter().map(move |&hash| get_destination(hash, word_count))));
        indexes
    }

    /// Returns the smallest range with all words that are not 0, and an estimate of the keys that set them.
    fn measure_occupancy(&self) -> (Range<usize>, f64) {
        let mut values = self.values.iter().map(|word| word.load(Relaxed));
        let start = values.clone().position(|value| value != 0).unwrap_or(0);
        let end = values.rposition(|value| value != 0).map_or(0, |last| last + 1);
        // Each word is estimated by itself, because the range may include other partitions' buckets.
        let key_counts: [f64; 65] = std::array::from_fn(|set_count| {
            (1.0 - (set_count as f64).min(63.5) / 64.0).log(63.0 / 64.0) / f64::from(BLOOM_BITS_PER_KEY)
        });
        let count_keys = |word: &AtomicU64| key_counts[word.load(Relaxed).count_ones() as usize];
        (start..end, vectorize!(self.values[start..end].iter().map(count_keys).sum()))
    }
}

#[inline(always)]
fn compute_mask(hash: u64) -> u64 {
    (0..BLOOM_BITS_PER_KEY).fold(0, |mask, index| mask | 1 << (hash >> (6 * index) & 63))
}

/// Holds `None` from the first refusal or revocation on, and then passes every key.
pub struct BloomFilter(pub(super) RwLock<Option<Words>>);

impl BloomFilter {
    /// Returns a filter with no words, which has no key.
    pub(super) fn new(context: &Context) -> Arc<Self> {
        let reservation = context.reservation.create_sibling();
        let words = Words { word_count: 0, start: 0, values: Vec::new(), reservation };
        context.register_holder(Self(RwLock::new(Some(words))))
    }

    /// Returns which rows of `keys` may be in the filter, or `None` if the filter is lost.
    pub fn test_keys(&self, keys: &[ArrayRef], row_count: usize) -> Option<BooleanBuffer> {
        let guard = self.0.read();
        let words = guard.as_ref()?;
        if words.values.is_empty() {
            return Some(BooleanBuffer::new_unset(row_count));
        }
        let hashes = hash_rows(keys, row_count);
        let indexes = words.compute_indexes(&hashes);
        // The loop is so short that its cache misses overlap without a prefetch.
        let all_values = &words.values[..];
        let values =
            Vec::from_iter(indexes.iter().map(move |&index| all_values[index as usize].load(Relaxed)));
        let mut bits = vec![0u64; row_count.div_ceil(64)];
        vectorize! {
            for (bits, (hashes, values)) in bits.iter_mut().zip(hashes.chunks(64).zip(values.chunks(64))) {
                for (row, (&hash, &value)) in hashes.iter().zip(values).enumerate() {
                    *bits |= u64::from(compute_mask(hash) & !value == 0) << row;
                }
            }
        }
        Some(BooleanBuffer::new(bits.into(), 0, row_count))
    }
}

/// Moves the keys to `range` of a filter of `word_count` words. Returns false if the memory is refused.
pub(super) fn resize_words(words: &mut Words, word_count: usize, range: Range<usize>) -> bool {
    let mut reservation = words.reservation.create_sibling();
    if !reservation.try_grow_revoking(range.len() * size_of::<u64>()) {
        return false;
    }
    let values = vec![0; range.len()].into_iter().map(AtomicU64::new).collect();
    let old = std::mem::replace(words, Words { word_count, start: range.start, values, reservation });
    words.merge(old.word_count, old.start, old.values.iter().map(|word| word.load(Relaxed)));
    true
}

impl Revocable for BloomFilter {
    fn get_revocable_bytes(&self) -> usize {
        self.0.try_read().and_then(|words| Some(words.as_ref()?.reservation.get_bytes())).unwrap_or(0)
    }

    fn revoke(&self, _bytes: usize) {
        if let Some(mut words) = self.0.try_write_for(REVOCATION_TIMEOUT) {
            *words = None;
        }
    }
}

/// Inserts the keys of the rows that pass through it. As a source, it then folds the filter and emits nothing.
pub struct BloomBuilder {
    pub filter: Arc<BloomFilter>,
    keys: Vec<usize>,
    word_count: usize,
    shard_count: u32,
    allocation: Once,
}

impl BloomBuilder {
    /// The builder gets the keys of one of `shard_count` shards.
    pub fn new(context: &Context, keys: &[usize], word_count: u32, shard_count: u32) -> Self {
        let (filter, word_count) = (BloomFilter::new(context), word_count as usize);
        Self { filter, keys: keys.to_vec(), word_count, shard_count, allocation: Once::new() }
    }

    /// Returns false if the filter has too many keys to be useful.
    fn fold_words(&self, words: &mut Words) -> bool {
        let (range, key_count) = words.measure_occupancy();
        let count_words = |bits_per_key: f64| key_count * f64::from(self.shard_count) * bits_per_key / 64.0;
        if count_words(MIN_USEFUL_BITS_PER_KEY) > words.word_count as f64 {
            return false;
        }
        let cached_count =
            count_words(CACHED_BITS_PER_KEY).clamp(MIN_FOLDED_WORD_COUNT as f64, CACHED_WORD_COUNT as f64);
        let min_count = count_words(MIN_FOLDED_BITS_PER_KEY).max(cached_count) as usize + 1;
        let fold_count = (words.word_count / min_count).max(1).ilog2().min(words.word_count.trailing_zeros());
        let range = if self.shard_count == 1 { 0..words.word_count } else { range };
        let range = range.start >> fold_count..range.end.div_ceil(1 << fold_count);
        if range.len() < words.values.len() {
            resize_words(words, words.word_count >> fold_count, range);
        }
        true
    }
}

impl Operator for BloomBuilder {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        self.allocation.call_once(|| {
            self.filter.0.write().take_if(|words| !resize_words(words, self.word_count, 0..self.word_count));
        });
        if let Some(words) = &*self.filter.0.read() {
            let hashes = hash_rows(self.keys.iter().map(|&key| &batch.columns[key]), batch.row_count);
            let (indexes, values) = (words.compute_indexes(&hashes), &words.values[..]);
            for (row, (&index, &hash)) in indexes.iter().zip(&hashes).enumerate() {
                let later_index = *indexes.get(row + PREFETCH_DISTANCE).unwrap_or(&index);
                prefetch(values.as_ptr().wrapping_add(later_index as usize));
                let word = &values[index as usize];
                // Lanes that wrote a frequent key's word would contend for its cache line.
                if compute_mask(hash) & !word.load(Relaxed) != 0 {
                    word.fetch_or(compute_mask(hash), Relaxed);
                }
            }
        }
        output.emit(batch)
    }
}

impl Source for BloomBuilder {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        if output.get_lane() == 0 {
            self.filter.0.write().take_if(|words| !self.fold_words(words));
        }
        Ok(Step::Finished)
    }

    fn get_max_row_bytes(&self) -> usize {
        0
    }
}
