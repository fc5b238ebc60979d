//! A Bloom filter has every key or passes all, however its shards are sized and whatever memory they lose.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, Int64Array};
use plimsoll_operators::runtime_filter::{BloomBuilder, BloomFilter, ShardMerger, ShardReader};
use plimsoll_page::{Batch, get_destination, mix};
use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::harness::{Harness, MODES, Mode};

const WORD_COUNT: u32 = 3 << 15;

fn build_batch(keys: impl IntoIterator<Item = i64>) -> Batch {
    let keys = Int64Array::from_iter_values(keys);
    Batch::new(vec![Arc::new(keys.clone())], keys.len())
}

/// Returns the filter of the keys below `key_count`, after its shards have been sent in a random order.
fn build_filter(harness: &Harness, key_count: i64, rng: &mut SmallRng) -> Option<Arc<BloomFilter>> {
    let (shard_count, is_partitioned) = (rng.random_range(1..5), rng.random());
    let bucket_count = if rng.random() { shard_count } else { BUCKET_COUNT as u32 };
    // The second division is so uneven that shards are folded to different sizes.
    let get_shard = |key: i64| match is_partitioned {
        true => get_destination(mix(key as u64), bucket_count) % shard_count,
        false => (key.trailing_zeros() / 3).min(shard_count - 1),
    };
    let mut rows = Vec::new();
    for shard in 0..shard_count {
        let batches = build_batch((0..key_count).filter(|&key| get_shard(key) == shard)).split_to_limits();
        let builder = BloomBuilder::new(&harness.context, &[0], WORD_COUNT, shard_count);
        harness.push_batches(&builder, &batches).unwrap();
        harness.drain_source(&builder).unwrap();
        rows.extend(harness.drain_source(&ShardReader::new(builder.filter)).unwrap());
    }
    rows.shuffle(rng);
    let merger = ShardMerger::new(&harness.context, shard_count);
    harness.push_batches(&merger, &rows).unwrap();
    merger.get_complete_filter().cloned()
}

fn count_passing_keys(filter: &BloomFilter, keys: Range<i64>) -> Option<i64> {
    let batch = build_batch(keys);
    Some(filter.test_keys(&batch.columns, batch.row_count)?.count_set_bits() as i64)
}

#[test]
fn merged_filter_has_every_key_and_few_others() {
    for mode in MODES {
        let mut lost_count = 0;
        for seed in 0..40 {
            let (harness, key_count) =
                (Harness::new(mode, 1 << 20, 2 * seed), [0, 1, 3000, 200_000][seed as usize % 4]);
            match build_filter(&harness, key_count, &mut SmallRng::seed_from_u64(seed)) {
                Some(filter) if let Some(false_count) = count_passing_keys(&filter, -10_000..0) => {
                    assert_eq!(
                        count_passing_keys(&filter, 0..key_count),
                        Some(key_count),
                        "{mode:?}, seed {seed}"
                    );
                    assert!(false_count < 300, "{mode:?}, seed {seed}: {false_count} false positives");
                }
                _ => lost_count += 1,
            }
            harness.finish();
        }
        assert!(mode == Mode::SmallPool || (lost_count == 0) == (mode == Mode::LargePool), "{mode:?}");
    }
}

#[test]
fn a_shard_of_scattered_buckets_sends_only_their_words() {
    let harness = Harness::new(Mode::LargePool, 0, 0);
    let is_owned = |key: &i64| get_destination(mix(*key as u64), BUCKET_COUNT as u32).is_multiple_of(64);
    let builder = BloomBuilder::new(&harness.context, &[0], WORD_COUNT, 64);
    harness.push_batches(&builder, &build_batch((0..500_000).filter(is_owned)).split_to_limits()).unwrap();
    harness.drain_source(&builder).unwrap();
    let batches = harness.drain_source(&ShardReader::new(builder.filter)).unwrap();
    let byte_count: u32 = batches.iter().flat_map(|batch| batch.columns[2].as_binary_view().lengths()).sum();
    assert!((7 * WORD_COUNT / 64..=8 * WORD_COUNT / 64).contains(&byte_count), "{byte_count} bytes");
}

#[test]
fn saturated_filter_is_dropped() {
    let harness = Harness::new(Mode::LargePool, 0, 0);
    let builder = BloomBuilder::new(&harness.context, &[0], 64, 1);
    harness.push_batches(&builder, &[build_batch(0..8000)]).unwrap();
    harness.drain_source(&builder).unwrap();
    assert_eq!(count_passing_keys(&builder.filter, 0..10), None);
    harness.finish();
}
