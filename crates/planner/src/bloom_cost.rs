//! The size of a Bloom filter, and what it costs and saves, in the units of [`crate::cost`].
//!
//! journal/runtime-filters.md has the measurements behind the constants.

use plimsoll_protocol::runtime_filter::{BLOOM_BITS_PER_KEY, KeyEstimate};

use crate::ClusterShape;
use crate::cost::{CACHE_BYTES, JoinDistribution, PAIR_COST, STAGE_COST};

/// A filter starts with room for twice the estimated keys, and is then folded.
const INITIAL_BYTES_PER_KEY: f64 = 3.0;
const FOLDED_BYTES_PER_KEY: f64 = 1.5;
const MIN_INITIAL_BYTES: f64 = (64 << 10) as f64;
const MAX_BYTES: f64 = (256 << 20) as f64;
const MAX_POOL_FRACTION: f64 = 0.125;
/// Scans stop testing a filter that passes much more.
const MAX_PASSED_FRACTION: f64 = 0.7;
/// That a filter passes only its smallest plausible part.
const BEST_CASE_PROBABILITY: f64 = 0.03;
/// Of allocating and folding a filter, however few its keys.
const FIXED_COST: f64 = 2e5;
/// Of each thread that idles while a filter is sent.
const IDLE_THREAD_COST: f64 = 5e5;

pub struct BloomSize {
    pub initial_word_count: u32,
    pub folded_bytes: f64,
    /// Of the probe rows, false positives included: the probable part, and the smallest plausible one.
    pub passed_fraction: f64,
    min_passed_fraction: f64,
}

impl BloomSize {
    pub fn new(estimate: &KeyEstimate, shape: &ClusterShape) -> Self {
        let key_count = f64::from(estimate.build_key_count);
        let max_bytes = (shape.pool_bytes as f64 * MAX_POOL_FRACTION).clamp(MIN_INITIAL_BYTES, MAX_BYTES);
        let word_count =
            ((key_count * INITIAL_BYTES_PER_KEY).clamp(MIN_INITIAL_BYTES, max_bytes) / 8.0) as u32;
        let folded_bytes = (key_count * FOLDED_BYTES_PER_KEY).min(max_bytes);
        let set_fraction = 1.0 - (-key_count * f64::from(BLOOM_BITS_PER_KEY) / (8.0 * folded_bytes)).exp();
        let false_fraction = set_fraction.powi(BLOOM_BITS_PER_KEY as i32);
        let add_false_positives =
            |fraction: f32| f64::from(fraction) + f64::from(1.0 - fraction) * false_fraction;
        // Only an even count can be halved, so it keeps four significant bits.
        let zero_count = word_count.ilog2() - 3;
        Self {
            initial_word_count: word_count >> zero_count << zero_count,
            folded_bytes,
            passed_fraction: add_false_positives(estimate.matched_fraction),
            min_passed_fraction: add_false_positives(estimate.min_matched_fraction),
        }
    }

    /// Returns the cost of inserting `row_count` rows, summed over all workers.
    pub fn get_build_cost(&self, row_count: f64) -> f64 {
        FIXED_COST + 2.0 * self.get_test_cost(row_count)
    }

    /// Returns the cost of sending `copy_count` times the filter's size, in `shard_count` parts, to each receiver.
    pub fn get_broadcast_cost(
        &self,
        shard_count: u32,
        copy_count: u32,
        receiver_count: u32,
        shape: &ClusterShape,
    ) -> f64 {
        let receiver_cost = self.folded_bytes * f64::from(copy_count) * 2.0
            + f64::from(shard_count) * PAIR_COST
            + f64::from(shape.thread_count) * IDLE_THREAD_COST;
        STAGE_COST + receiver_cost * f64::from(receiver_count)
    }

    /// Returns all costs of the filter of a join on `width` workers. `row_counts` starts with the build input's.
    pub fn get_join_cost(
        &self,
        distribution: JoinDistribution,
        row_counts: [f64; 2],
        width: u32,
        shape: &ClusterShape,
    ) -> f64 {
        let build_cost = match distribution {
            _ if self.passed_fraction >= MAX_PASSED_FRACTION => f64::INFINITY,
            JoinDistribution::Partitioned if width > 1 => {
                self.get_build_cost(row_counts[0]) + self.get_broadcast_cost(width, 1, width, shape)
            }
            _ => self.get_build_cost(row_counts[0] * f64::from(width)),
        };
        build_cost + self.get_test_cost(row_counts[1])
    }

    /// Returns what testing `row_count` rows saves, if processing them all would cost `path_cost`.
    pub fn get_gain(&self, row_count: f64, path_cost: f64) -> f64 {
        let compute_gain = |passed_fraction: f64| match passed_fraction {
            ..MAX_PASSED_FRACTION => (1.0 - passed_fraction) * path_cost - self.get_test_cost(row_count),
            _ => 0.0,
        };
        compute_gain(self.passed_fraction).max(BEST_CASE_PROBABILITY * compute_gain(self.min_passed_fraction))
    }

    fn get_test_cost(&self, row_count: f64) -> f64 {
        row_count * if self.folded_bytes <= CACHE_BYTES { 1.5 } else { 3.0 }
    }
}
