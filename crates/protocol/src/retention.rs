//! What workers need to know of a query that runs as a series of executions, its *waves*.
//!
//! Such a plan is cut into *steps*. A wave computes a part of one step, and each worker keeps its output on its spill disk
//! until [`crate::control::CoordinatorMessage::KeepOutputs`] omits it, or the coordinator's connection ends.

use serde::{Deserialize, Serialize};

use crate::bucket_map::{BUCKET_COUNT, Bucket};
use crate::cache::piece::BucketSet;
use crate::define_id;
use crate::execution::QueryId;

/// An output with keys is stored in this many *slices*, each a range of buckets that can be read by itself.
pub const SLICE_COUNT: usize = 32;
pub const BUCKETS_PER_SLICE: usize = BUCKET_COUNT / SLICE_COUNT;

define_id! {
    /// A step's inputs have lower ids.
    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    StepId
}

/// Names what one wave of a query has left on a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OutputId {
    pub step: StepId,
    pub wave_index: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaveSpec {
    pub query_id: QueryId,
    pub output_id: OutputId,
    /// The wave reads only these buckets of the partition cache, and of outputs with keys.
    pub buckets: BucketSet,
    /// Added to the partition in the names of result parts, since the waves of one attempt share their directory.
    pub first_result_partition: u32,
}

pub fn get_slice_buckets(slice: usize) -> BucketSet {
    let [start, end] = [slice, slice + 1].map(|slice| (slice * BUCKETS_PER_SLICE) as Bucket);
    BucketSet::from_runs(std::iter::once(start..end))
}
