//! Sets of hash buckets.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::bucket_map::{BUCKET_COUNT, Bucket};

/// Cloning it is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BucketSet {
    /// They ascend, and are neither empty nor adjacent.
    runs: Arc<[Range<Bucket>]>,
}

impl BucketSet {
    pub fn create_full() -> Self {
        Self::from_run(0..BUCKET_COUNT as Bucket)
    }

    pub fn from_run(run: Range<Bucket>) -> Self {
        Self::merge_runs(vec![run])
    }

    /// `runs` may be in any order, and may overlap.
    pub fn from_runs(runs: impl IntoIterator<Item = Range<Bucket>>) -> Self {
        Self::merge_runs(runs.into_iter().collect())
    }

    pub fn from_union<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Self {
        Self::from_runs(sets.into_iter().flat_map(Self::get_runs).cloned())
    }

    fn merge_runs(mut runs: Vec<Range<Bucket>>) -> Self {
        runs.retain(|run| !run.is_empty());
        runs.sort_unstable_by_key(|run| run.start);
        runs.dedup_by(|next, previous| {
            let is_connected = next.start <= previous.end;
            if is_connected {
                previous.end = previous.end.max(next.end);
            }
            is_connected
        });
        Self { runs: runs.into() }
    }

    pub fn get_runs(&self) -> &[Range<Bucket>] {
        &self.runs
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn count_buckets(&self) -> usize {
        self.runs.iter().map(ExactSizeIterator::len).sum()
    }

    /// In ascending order.
    pub fn iterate_buckets(&self) -> impl Iterator<Item = Bucket> + Clone {
        self.runs.iter().cloned().flatten()
    }

    pub fn contains_bucket(&self, bucket: Bucket) -> bool {
        self.intersects_range(&(bucket..bucket + 1))
    }

    pub fn contains_set(&self, other: &Self) -> bool {
        other.runs.iter().all(|other| {
            self.find_next_run(other.start)
                .is_some_and(|run| run.start <= other.start && other.end <= run.end)
        })
    }

    pub fn intersects_set(&self, other: &Self) -> bool {
        other.runs.iter().any(|run| self.intersects_range(run))
    }

    /// `range` is not empty.
    pub fn intersects_range(&self, range: &Range<Bucket>) -> bool {
        self.find_next_run(range.start).is_some_and(|run| run.start < range.end)
    }

    /// Returns the first run that has `bucket` or a later one.
    fn find_next_run(&self, bucket: Bucket) -> Option<&Range<Bucket>> {
        self.runs.get(self.runs.partition_point(|run| run.end <= bucket))
    }

    pub fn compute_union(&self, other: &Self) -> Self {
        if other.contains_set(self) {
            return other.clone();
        }
        Self::merge_runs([&*self.runs, &*other.runs].concat())
    }

    pub fn compute_intersection(&self, other: &Self) -> Self {
        if other.contains_set(self) {
            return self.clone();
        }
        self.compute_difference(&self.compute_difference(other))
    }

    /// Returns the buckets that `other` lacks.
    pub fn compute_difference(&self, other: &Self) -> Self {
        let mut runs = Vec::new();
        for run in &*self.runs {
            let (mut start, first) =
                (run.start, other.runs.partition_point(|removed| removed.end <= run.start));
            for removed in other.runs[first..].iter().take_while(|removed| removed.start < run.end) {
                runs.push(start..removed.start);
                start = removed.end;
            }
            runs.push(start..run.end);
        }
        Self::merge_runs(runs)
    }
}

impl FromIterator<Bucket> for BucketSet {
    fn from_iter<I: IntoIterator<Item = Bucket>>(buckets: I) -> Self {
        Self::from_runs(buckets.into_iter().map(|bucket| bucket..bucket + 1))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn operations_agree_with_a_tree_set() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let [left, right]: [BTreeSet<Bucket>; 2] = std::array::from_fn(|_| {
                let density = rng.random();
                (0..rng.random_range(0..24)).filter(|_| rng.random_bool(density)).collect()
            });
            let [left_set, right_set] =
                [&left, &right].map(|set| BucketSet::from_iter(set.iter().rev().copied()));
            assert!(left_set.iterate_buckets().eq(left.iter().copied()));
            assert_eq!(left_set.count_buckets(), left.len());
            assert!((0..25).all(|bucket| left_set.contains_bucket(bucket) == left.contains(&bucket)));
            assert_eq!(left_set.contains_set(&right_set), left.is_superset(&right));
            assert_eq!(left_set.compute_union(&right_set), BucketSet::from_iter(&left | &right));
            assert_eq!(left_set.compute_intersection(&right_set), BucketSet::from_iter(&left & &right));
            assert_eq!(left_set.compute_difference(&right_set), BucketSet::from_iter(&left - &right));
        }
    }
}
