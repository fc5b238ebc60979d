//! The parts of a plan that read and fill the partition cache, and what the planner asks the coordinator about it.
//!
//! ```text
//! a query:  ForEachBucket(Join(ReadCache, ReadCache)) ──▶ partial aggregation ══▶ ...
//! a fill:   Scan ──▶ AssignBuckets ══ Distribution::Bucket ══▶ Receive ──▶ Output::Cache
//! ```

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::piece::{BucketSet, ColumnId, EncodedManifest, HotKey, MAX_SEGMENT_FILE_COUNT, SegmentId};
use crate::define_id;
use crate::expr::Expr;
use crate::plan::ScanId;
use crate::scan::ScanSpec;

/// The `partition_cache` setting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CacheMode {
    #[default]
    Off,
    On,
    /// Caches every eligible input at its first use, however small.
    Force,
}

/// A scan whose rows the plan needs partitioned by some of its columns.
#[derive(Clone, Debug, PartialEq)]
pub struct CacheCandidate {
    /// The cache must hold all its `columns`, for all files that its filter does not exclude.
    pub scan: ScanSpec,
    /// In the order of the table's columns.
    pub keys: Vec<CacheKey>,
    /// The rows of the row groups that the filter does not exclude, and those that pass it.
    pub scanned_row_count: u64,
    pub output_row_count: u64,
    pub costs: CacheCosts,
}

/// In nanoseconds of CPU time, summed over all workers.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CacheCosts {
    /// Of the scan, the exchange and the spilling that reading the cache would replace.
    pub cold_cost: f64,
    /// Of reading one stored row, whether or not it passes the filter.
    pub read_row_cost: f64,
    /// Of scanning one row in a fill, and of shuffling and storing it.
    pub scan_row_cost: f64,
    pub store_row_cost: f64,
}

/// One of the values from whose hash a row's bucket follows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CacheKey {
    /// An index into [`ScanSpec::columns`].
    pub column: usize,
    /// The hashed value, in which `Expr::Column(0)` stands for `column`. It is part of the layout's identity. It cannot
    /// fail, and depends on no session. Most often it is the column itself.
    pub value: Expr,
}

impl CacheKey {
    /// Returns the hashed value as an expression over [`ScanSpec::columns`].
    pub fn build_expr(&self) -> Expr {
        self.value.replace_columns(&|_| Expr::Column(self.column))
    }
}

/// The segments that hold every row of a [`CacheCandidate`] exactly once.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CacheCoverage {
    /// By index in [`ScanSpec::columns`].
    pub columns: Vec<ColumnId>,
    pub segments: Vec<SegmentRead>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentRead {
    pub segment: SegmentId,
    /// The stored rows of all buckets, including those of `excluded_files` and `deleted_rows`.
    pub row_count: u64,
    /// A bitmap by index in the segment's manifest, from the lowest bit. It may end before the last file.
    pub excluded_files: Vec<u64>,
    /// The stored rows that the table no longer has, in ascending order.
    pub deleted_rows: Vec<RowAddress>,
    /// The keys whose rows this segment spreads.
    pub hot_keys: Vec<HotKey>,
}

/// A row's position in its file, and that file's index in a segment's manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowAddress(pub u64);

impl RowAddress {
    /// Bounds what a worker's filter takes for each of [`SegmentRead::deleted_rows`].
    pub const FILTER_BYTES: usize = 16;

    #[inline]
    pub fn new(file_index: u32, position: u64) -> Self {
        Self(position * MAX_SEGMENT_FILE_COUNT as u64 + u64::from(file_index))
    }
}

define_id! {
    /// An index into [`crate::plan::QueryPlan::cached_inputs`].
    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    CachedInputId
}

/// A covered candidate in a plan. One [`CacheRead`] takes its ordinary rows and, unless it has none, one its hot rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CachedInput {
    pub keys: Vec<CacheKey>,
    pub coverage: Arc<CacheCoverage>,
    /// Ascending. It includes the hot keys of all its segments, and of all inputs with which it is co-partitioned.
    pub hot_hashes: Vec<u64>,
    /// Whether each ordinary row must be read on the worker to which a hash exchange on the keys would send it, because a
    /// join sends its other input there. Otherwise any worker that has a bucket may [claim](super::claims) it.
    pub has_fixed_owners: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheRead {
    pub input: CachedInputId,
    /// Its columns, filter and output. The scan has no splits and no position column, but Bloom filters may target it.
    pub scan: ScanId,
    pub rows: CachedRows,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CachedRows {
    /// The rows whose hash is not in [`CachedInput::hot_hashes`]. Those of one key are in one bucket.
    Ordinary,
    /// All other rows, each on any one worker.
    Hot,
}

/// One fill: some columns and buckets of a batch of segments that have the same hot keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CacheFill {
    pub manifests: Vec<EncodedManifest>,
    /// The stage's first columns. The file index, position and section that [`BucketAssignment`] describes follow them.
    pub columns: Vec<ColumnId>,
    /// Each worker stores those that it owns, empty ones included.
    pub buckets: BucketSet,
    /// Whether the files can get deleted rows, which only their stored positions identify.
    pub stores_positions: bool,
}

/// The input has the columns of a scan. Its last two are the `Int32` index of each row's file in the segment's
/// manifest, plus [`super::piece::MAX_SEGMENT_FILE_COUNT`] for each earlier segment of the fill, and its `Int64` position in that file. The output adds the row's `Int32` *section*: its bucket, plus
/// [`crate::bucket_map::BUCKET_COUNT`] if it is spread.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BucketAssignment {
    pub keys: Vec<CacheKey>,
    /// Ascending. The bucket of a row with one of these hashes follows from its file and position.
    pub hot_hashes: Vec<u64>,
    /// The rows of all other buckets are dropped.
    pub buckets: BucketSet,
}
