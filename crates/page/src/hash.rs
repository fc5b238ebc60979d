//! Row hashes, equal on every worker.
//!
//! The hash of a single non-NULL key of at most 64 bits is `mix(key)`, a bijection, so equal hashes imply
//! equal keys and [`unmix`] recovers the key. Partitioning and hash tables consume a hash from its top bit
//! down. [`get_destination`] remixes it, so a key's bucket, and thus its worker, is independent of those bits.
//! Buckets are persistent: see [`plimsoll_protocol::bucket_map::HASH_VERSION`].

use arrow::array::ArrayRef;
use plimsoll_protocol::partition_map::PartitionMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Column, Integer, MAX_INLINE_LENGTH, Values, match_values, vectorize};

pub(crate) const MULTIPLIER: u64 = 0xD6E8_FEB8_6659_FD93;
const INVERSE_MULTIPLIER: u64 = 0xCFEE_444D_8B59_A89B;
pub(crate) const GOLDEN_RATIO: u64 = 0x9E37_79B9_7F4A_7C15;
const INVERSE_GOLDEN_RATIO: u64 = 0xF1DE_83E1_9937_733D;
const NULL_WORD: u64 = 0x5851_F42D_4C95_7F2D;
const _: () = assert!(MULTIPLIER.wrapping_mul(INVERSE_MULTIPLIER) == 1);
const _: () = assert!(GOLDEN_RATIO.wrapping_mul(INVERSE_GOLDEN_RATIO) == 1);

#[inline(always)]
fn permute(mut word: u64, multiplier: u64) -> u64 {
    word = (word ^ (word >> 32)).wrapping_mul(multiplier);
    word = (word ^ (word >> 32)).wrapping_mul(multiplier);
    word ^ (word >> 32)
}

#[inline(always)]
pub fn mix(word: u64) -> u64 {
    permute(word, MULTIPLIER)
}

#[inline(always)]
pub fn unmix(hash: u64) -> u64 {
    permute(hash, INVERSE_MULTIPLIER)
}

/// A key's bucket is the top bits of the result.
#[inline(always)]
pub fn remix(hash: u64) -> u64 {
    hash.wrapping_mul(GOLDEN_RATIO)
}

#[inline(always)]
pub fn undo_remix(word: u64) -> u64 {
    word.wrapping_mul(INVERSE_GOLDEN_RATIO)
}

#[inline(always)]
pub fn get_destination(hash: u64, destination_count: u32) -> u32 {
    (((remix(hash) >> 32) * u64::from(destination_count)) >> 32) as u32
}

#[inline(always)]
fn fold_halves(low: u64, high: u64) -> u64 {
    low ^ mix(high)
}

#[inline(always)]
fn fold_wide(value: u128) -> u64 {
    fold_halves(value as u64, (value >> 64) as u64)
}

/// Hashes the rows of `keys`. With no keys, every hash is 0.
pub fn hash_rows<'a>(keys: impl IntoIterator<Item = &'a ArrayRef>, row_count: usize) -> Vec<u64> {
    // It stays empty until the first key, which stands for hashes of 0.
    let mut hashes = Vec::with_capacity(row_count);
    for key in keys {
        let column = Column::from_comparison_keys(key).unwrap_or_else(|| Column::from_key_array(key));
        let null_hashes: Vec<_> = column
            .nulls
            .iter()
            .flat_map(|nulls| {
                (!nulls.inner())
                    .set_indices()
                    .map(|row| (row, combine(hashes.get(row).copied().unwrap_or(0), NULL_WORD)))
                    .collect::<Vec<_>>()
            })
            .collect();
        match &column.values {
            Values::I128(values) => combine_wide_values(&mut hashes, bytemuck::cast_slice(values)),
            Values::Strings(strings) if strings.get_max_length() <= MAX_INLINE_LENGTH => {
                combine_wide_values(&mut hashes, strings.get_views())
            }
            values => match_values!(values,
                integers => combine_words(&mut hashes, integers.iter().map(|value| value.to_word() as u64)),
                strings => combine_words(&mut hashes, (0..row_count).map(|row| {
                    strings.get_inline_view(row).map_or_else(|| xxh3_64(strings.get_bytes(row)), fold_wide)
                })),
            ),
        }
        for (row, hash) in null_hashes {
            hashes[row] = hash;
        }
    }
    hashes.resize(row_count, 0);
    hashes
}

#[inline(always)]
fn combine(hash: u64, word: u64) -> u64 {
    mix(hash.rotate_left(23) ^ word)
}

fn combine_wide_values(hashes: &mut Vec<u64>, values: &[u128]) {
    // Loops over 128-bit integers do not vectorize.
    const LOW_HALF: usize = cfg!(target_endian = "big") as usize;
    let halves = bytemuck::cast_slice::<_, [u64; 2]>(values).iter();
    combine_words(hashes, halves.map(|halves| fold_halves(halves[LOW_HALF], halves[1 - LOW_HALF])))
}

fn combine_words(hashes: &mut Vec<u64>, words: impl Iterator<Item = u64>) {
    vectorize! {
        if hashes.is_empty() {
            return hashes.extend(words.map(|word| combine(0, word)));
        }
        for (hash, word) in hashes.iter_mut().zip(words) {
            *hash = combine(*hash, word);
        }
    }
}

/// Returns the partition of each hash.
pub fn assign_partitions(hashes: &[u64], map: &PartitionMap) -> Vec<u32> {
    let (mut partitions, bucket_count) = (Vec::with_capacity(hashes.len()), map.get_bucket_count());
    vectorize!(partitions.extend(hashes.iter().map(move |&hash| get_destination(hash, bucket_count))));
    map.map_buckets(&mut partitions);
    partitions
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Date32Array, Decimal128Array, Float64Array, Int32Array, Int64Array, StringViewArray};
    use plimsoll_protocol::bucket_map::{BUCKET_COUNT, HASH_VERSION};

    use super::*;

    /// A change of these buckets needs a new [`HASH_VERSION`].
    #[test]
    fn the_buckets_of_keys_are_stable() {
        let keys: [ArrayRef; _] = [
            Arc::new(Int64Array::from(vec![-12345])),
            Arc::new(Int32Array::from(vec![-12345])),
            Arc::new(Int64Array::from(vec![None])),
            Arc::new(Date32Array::from(vec![20_000])),
            Arc::new(Float64Array::from(vec![1.5])),
            Arc::new(Decimal128Array::from(vec![10i128.pow(30)])),
            Arc::new(StringViewArray::from(vec!["Zürich"])),
            Arc::new(StringViewArray::from(vec!["longer than an inline view"])),
        ];
        let hashes = keys.iter().map(|key| hash_rows([key], 1)[0]).chain(hash_rows(&keys, 1));
        let buckets = Vec::from_iter(hashes.map(|hash| get_destination(hash, BUCKET_COUNT as u32)));
        assert_eq!(
            (HASH_VERSION, buckets),
            (1, vec![6891, 6891, 9984, 15138, 10658, 6467, 13539, 11911, 12549])
        );
    }

    /// Recursion levels, table slots and Bloom filters take their bits from the hashes of one bucket.
    #[test]
    fn each_byte_of_the_hashes_in_one_bucket_is_uniform() {
        let hashes = (0..).map(mix).filter(|&hash| get_destination(hash, BUCKET_COUNT as u32) == 777);
        let hashes = Vec::from_iter(hashes.take(16 * 256));
        for shift in 0..=56 {
            let mut counts = [0.0f64; 256];
            hashes.iter().for_each(|hash| counts[usize::from((hash >> shift) as u8)] += 1.0);
            let chi_square: f64 = counts.iter().map(|count| (count - 16.0).powi(2) / 16.0).sum();
            assert!(chi_square < 350.0, "chi-square {chi_square} at bit {shift}");
        }
    }
}
