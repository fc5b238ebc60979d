//! What identifies cached rows, and what workers and coordinators tell each other about them.
//!
//! A *segment* is an immutable set of a table's files that are shuffled together. A *piece* is one column of its rows in
//! one bucket. Identities are digests of contents, so equal identities mean equal rows on any disk and at any time.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use super::bucket_set::BucketSet;
use super::transfer::{Transfer, TransferOutcome};
use crate::{Result, bail};

/// It bounds an encoded manifest, which takes about 20 bytes for each file.
pub const MAX_SEGMENT_FILE_COUNT: usize = 1 << 13;
/// Positions in a file are less than this.
pub const MAX_FILE_ROW_COUNT: u64 = 1 << 35;

/// A 128-bit hash that is the same in every process.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    pub fn from_value(value: &impl Serialize) -> Self {
        Self::from_content(&postcard::to_stdvec(value).expect("the value has no sequence of unknown length"))
    }

    pub fn from_content(content: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_128(content).to_be_bytes())
    }
}

impl std::fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// A digest of everything but the file that determines a column's values: its field id, resolved type and conversions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ColumnId(pub Digest);

/// The digest of an encoded [`SegmentManifest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId(pub Digest);

/// One table, partitioned by one key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Layout {
    /// The [`crate::bucket_map::HASH_VERSION`] of the coordinator that formed it.
    pub hash_version: u32,
    pub table_url: String,
    /// In the order in which they are hashed.
    pub keys: Vec<ColumnId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentFile {
    /// A digest of the file's id, which includes its version, and any deleted rows that the segment omits.
    pub digest: Digest,
    /// The rows that the segment stores.
    pub row_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotKey {
    pub hash: u64,
    /// Within one segment. It affects only speed.
    pub estimated_row_count: u64,
}

/// Everything that determines which rows a segment's pieces have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentManifest {
    pub layout: Layout,
    /// In scan order, at most [`MAX_SEGMENT_FILE_COUNT`]. A row's *file index* refers to this list.
    pub files: Vec<SegmentFile>,
    /// The keys whose rows are spread, in ascending order of their hashes.
    pub hot_keys: Vec<HotKey>,
    /// For display.
    pub table_name: String,
    pub key_names: Vec<String>,
}

/// A [`SegmentManifest`], as workers store and return it. They never decode it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedManifest(pub Bytes);

impl SegmentManifest {
    pub fn encode_manifest(&self) -> EncodedManifest {
        EncodedManifest(postcard::to_stdvec(self).expect("all sequences have a known length").into())
    }
}

impl EncodedManifest {
    pub fn compute_segment_id(&self) -> SegmentId {
        SegmentId(Digest::from_content(&self.0))
    }

    pub fn decode_manifest(&self) -> Result<SegmentManifest> {
        match postcard::from_bytes(&self.0) {
            Ok(manifest) => Ok(manifest),
            Err(source) => {
                bail!(DataCorrupted, "invalid segment manifest of {} bytes: {source}", self.0.len())
            }
        }
    }
}

/// Numbers the holdings of one worker process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HoldingId(pub u64);

/// What one fill or transfer left on one worker: the piece of each of `columns` in each of `buckets`, empty ones included. It is
/// published and evicted as a whole. A worker's holdings may overlap, and a read may combine several.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub id: HoldingId,
    pub segment_id: SegmentId,
    pub columns: Arc<[ColumnId]>,
    pub buckets: BucketSet,
    /// Whether its worker was to be the second replica of its buckets. Such a holding is evicted first.
    pub is_second_replica: bool,
    pub disk_bytes: u64,
}

/// Returns the buckets in which one worker has all of `columns`, given the columns and buckets of its holdings of a segment.
pub fn find_held_buckets<'a>(
    holdings: impl Iterator<Item = (&'a [ColumnId], &'a BucketSet)> + Clone,
    columns: &[ColumnId],
) -> BucketSet {
    let find_buckets = |column| {
        let sets = holdings
            .clone()
            .filter(|(columns, _)| columns.contains(column))
            .map(|(_, buckets)| buckets.clone());
        sets.reduce(|left, right| left.compute_union(&right)).unwrap_or_default()
    };
    let is_uniform = holdings.clone().all(|(held, _)| columns.iter().all(|column| held.contains(column)));
    columns
        .iter()
        .take(if is_uniform { 1 } else { columns.len() })
        .map(find_buckets)
        .reduce(|left, right| left.compute_intersection(&right))
        .unwrap_or_default()
}

/// From a worker, in order on each control connection. A new connection begins with `Added` for every holding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CacheReport {
    Added(Vec<Holding>),
    Removed(Vec<HoldingId>),
    /// Answers [`CacheCommand::SendManifest`], with `None` if the worker cannot read it any more.
    Manifest(SegmentId, Option<EncodedManifest>),
    /// Answers [`CacheCommand::RunTransfers`], after the `Added` of those that have succeeded.
    TransfersEnded(TransferOutcome),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CacheCommand {
    SendManifest(SegmentId),
    /// Deletes every holding of the segments. Reads that have begun still finish.
    DropSegments(Vec<SegmentId>),
    /// A coordinator sends the next one only after the answer.
    RunTransfers(Vec<Transfer>),
    /// Tells a draining worker that no other is waiting to copy its pieces.
    AllowExit,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheStatus {
    pub used_bytes: u64,
    /// It is 0 while the cache is off, by its option or because its disk has failed.
    pub capacity_bytes: u64,
}
