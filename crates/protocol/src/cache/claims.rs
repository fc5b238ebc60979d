//! The messages by which workers claim ranges of buckets while a query runs.
//!
//! A *loop* is a [`crate::plan::NodeKind::ForEachBucket`], or a `ReadCache` outside one. The scan of its first read
//! identifies it. Each claim gets exactly one assignment, at once. The worker cuts it into ranges.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::piece::BucketSet;
use crate::bucket_map::{BUCKET_COUNT, Bucket};
use crate::plan::ScanId;

/// An assignment should take this long to read, which is several round trips to a busy coordinator.
const ASSIGNMENT_DURATION: Duration = Duration::from_millis(80);
/// That duration raises an assignment to at most this fraction of an equal share, so that a short loop is still balanced.
const MIN_ASSIGNMENT_COUNT: usize = 4;
/// A task claims at least this many rows for each partition, up to an equal share. It bounds the coordinator's claim rate.
const MIN_ROW_COUNT_PER_PARTITION: u64 = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeClaim {
    pub scan: ScanId,
    /// In a task's first claim for the loop: the buckets of which its worker has all pieces. It gets no others.
    pub readable_buckets: Option<BucketSet>,
    /// The costs of a claim and of a range set the lower bound. An assignment may still be smaller.
    pub bucket_counts: RangeInclusive<u16>,
}

/// Computes how many buckets are worth one claim of a task.
pub struct ClaimSizer {
    min_count: usize,
    max_count: usize,
    finished_count: usize,
    busy_duration: Duration,
}

impl ClaimSizer {
    /// `row_count` is the number of stored rows that the loop passes over on all partitions.
    pub fn new(row_count: u64, partition_count: u32) -> Self {
        let share_count = BUCKET_COUNT.div_ceil(partition_count as usize);
        let min_row_count = MIN_ROW_COUNT_PER_PARTITION * u64::from(partition_count);
        let min_count = share_count.min(compute_bucket_count(min_row_count, row_count).into());
        Self {
            min_count,
            max_count: min_count.max(share_count.div_ceil(MIN_ASSIGNMENT_COUNT)),
            finished_count: 0,
            busy_duration: Duration::ZERO,
        }
    }

    /// `duration` is the range's elapsed time, divided by the number of lanes.
    pub fn record_range(&mut self, bucket_count: usize, duration: Duration) {
        self.finished_count += bucket_count;
        self.busy_duration += duration;
    }

    pub fn compute_min_bucket_count(&self) -> u16 {
        if self.finished_count == 0 {
            return self.min_count as u16;
        }
        let count = self.finished_count as f64 * ASSIGNMENT_DURATION.div_duration_f64(self.busy_duration);
        (count as usize).clamp(self.min_count, self.max_count) as u16
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeAssignment {
    pub scan: ScanId,
    /// `None` if no bucket remains for this task.
    pub buckets: Option<BucketSet>,
}

/// What a task has read in a loop that ran until no bucket remained for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoopReport {
    pub scan: ScanId,
    pub buckets: BucketSet,
    /// For each of the loop's reads, its [`crate::metrics::NodeMetrics::stored_row_count`]. It is `None` if the read was
    /// skipped in some range, as for a join with no build row.
    pub stored_row_counts: Vec<Option<u64>>,
}

/// Returns how many buckets have `part` of the `total` of all buckets.
pub fn compute_bucket_count(part: u64, total: u64) -> u16 {
    (part * BUCKET_COUNT as u64 / total.max(1)).clamp(1, BUCKET_COUNT as u64) as u16
}

/// Returns the first of `buckets`, which is not empty, up to the end of the largest aligned window of bucket numbers that
/// has at most `max_count` of them. The stored blocks end at such windows too.
pub fn take_aligned_prefix(buckets: &BucketSet, max_count: usize) -> BucketSet {
    let runs = buckets.get_runs();
    let clip_runs = |end: Bucket| {
        runs.iter().take_while(move |run| run.start < end).map(move |run| run.start..run.end.min(end))
    };
    let ends = (0..=BUCKET_COUNT.ilog2()).map(|bits| ((runs[0].start >> bits) + 1) << bits);
    let end = ends.take_while(|&end| clip_runs(end).map(|run| run.len()).sum::<usize>() <= max_count).last();
    BucketSet::from_runs(clip_runs(end.expect("the smallest window has one bucket")))
}
