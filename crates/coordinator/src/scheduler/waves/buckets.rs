//! Chooses the buckets of a wave, and their owners.

use plimsoll_protocol::bucket_map::Bucket;
use plimsoll_protocol::cache::piece::BucketSet;
use plimsoll_protocol::partition_map::Weight;
use plimsoll_protocol::retention::BUCKETS_PER_SLICE;

/// With fewer, rounding would unbalance the workers.
const MIN_BUCKETS_PER_WORKER: usize = 8;

/// Returns about `target_count`, such that equal waves compute `missing_count` buckets.
fn choose_count(missing_count: usize, target_count: usize, worker_count: usize) -> usize {
    let target_count = target_count.max(MIN_BUCKETS_PER_WORKER * worker_count);
    missing_count.div_ceil(((missing_count + target_count / 2) / target_count).max(1))
}

/// Divides about `target_count` of the `missing` buckets by `weights`. The wave ends with a slice, so that none is read twice.
/// Each worker's buckets are contiguous, so that computing them again reads few slices.
pub fn divide_buckets(missing: &BucketSet, target_count: usize, weights: &[Weight]) -> Vec<BucketSet> {
    let buckets = Vec::from_iter(missing.iterate_buckets());
    let get_slice = |bucket: Bucket| usize::from(bucket) / BUCKETS_PER_SLICE;
    let last_slice = get_slice(buckets[choose_count(buckets.len(), target_count, weights.len()) - 1]);
    let count = buckets.partition_point(|&bucket| get_slice(bucket) <= last_slice);
    let (total_weight, mut cumulative_weight) = (weights.iter().copied().map(usize::from).sum::<usize>(), 0);
    let take_share = |&weight| {
        let start = count * cumulative_weight / total_weight;
        cumulative_weight += usize::from(weight);
        buckets[start..count * cumulative_weight / total_weight].iter().copied().collect()
    };
    weights.iter().map(take_share).collect()
}

/// Takes about `target_count` of the `missing` buckets: an equal fraction of those that each worker has `cached`.
pub fn take_cached_buckets(missing: &BucketSet, target_count: usize, cached: &[BucketSet]) -> Vec<BucketSet> {
    let missing_count = missing.count_buckets();
    let count = choose_count(missing_count, target_count, cached.len());
    let take_share = |cached: &BucketSet| {
        let own = cached.compute_intersection(missing);
        own.iterate_buckets().take((own.count_buckets() * count).div_ceil(missing_count)).collect()
    };
    cached.iter().map(take_share).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waves_take_each_missing_bucket_once() {
        let cached = divide_buckets(&BucketSet::create_full(), 1 << 20, &[16, 3, 16, 9]);
        let choosers: [&dyn Fn(&BucketSet, usize) -> _; 2] =
            [&|missing, count| divide_buckets(missing, count, &[16, 16, 1]), &|missing, count| {
                take_cached_buckets(missing, count, &cached)
            }];
        for (choose_buckets, target_count) in
            choosers.into_iter().flat_map(|chooser| [0, 700, 9000].map(|count| (chooser, count)))
        {
            for mut missing in
                [BucketSet::create_full(), BucketSet::from_runs([5..6, 250..900, 16_000..16_384])]
            {
                while !missing.is_empty() {
                    let shares = choose_buckets(&missing, target_count);
                    assert!(shares.iter().any(|share| !share.is_empty()));
                    for share in shares {
                        assert!(missing.contains_set(&share));
                        missing = missing.compute_difference(&share);
                    }
                }
            }
        }
    }
}
