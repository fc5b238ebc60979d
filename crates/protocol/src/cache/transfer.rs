//! How a coordinator has a worker copy pieces from other workers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::piece::{BucketSet, ColumnId, HoldingId, SegmentId};
use crate::execution::Peer;

/// Creates one holding from parts of other workers' holdings. The worker skips the buckets that it already holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    pub segment_id: SegmentId,
    /// Each source has exactly these.
    pub columns: Arc<[ColumnId]>,
    /// Their buckets are disjoint.
    pub sources: Vec<TransferSource>,
    pub is_second_replica: bool,
    pub estimated_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferSource {
    pub peer: Peer,
    pub holding_id: HoldingId,
    pub buckets: BucketSet,
}

/// That of all transfers of one command.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferOutcome {
    /// The size of the new holdings.
    pub byte_count: u64,
    pub has_failed: bool,
    /// Whether one has failed because the cache has no room for it.
    pub is_full: bool,
}
