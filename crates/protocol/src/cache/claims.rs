//! The messages by which workers claim ranges of buckets while a query runs.
//!
//! A *loop* is a [`crate::plan::NodeKind::ForEachBucket`], or a `ReadCache` outside one. The scan of its first read
//! identifies it. Each claim gets exactly one assignment, at once.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::piece::BucketSet;
use crate::plan::ScanId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeClaim {
    pub scan: ScanId,
    /// In a task's first claim for the loop: the buckets of which its worker has all pieces. It gets no others.
    pub readable_buckets: Option<BucketSet>,
    /// The worker's memory sets the upper bound, and the fixed cost of a range the lower one. A range may still be smaller.
    pub bucket_counts: RangeInclusive<u16>,
    /// Each lane reads one range, and has claimed its next.
    pub lane_count: u16,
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
