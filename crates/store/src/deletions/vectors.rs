//! Reads and writes deletion vectors. One object, in the directory of its query, has those of many files.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use futures::future::try_join_all;
use plimsoll_budget::Pool;
use plimsoll_protocol::execution::AttemptId;
use plimsoll_protocol::result::{ResultTarget, RowOperation};
use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::deletion_vector::{decode_frame, encode_frame, hash_file_path};
use roaring::{MultiOps, RoaringBitmap, RoaringTreemap};

use crate::catalog::transaction::build_conflict_error;
use crate::deletions::records::{decode_positions, decode_records};
use crate::results::part_file::{get_attempt_prefix, parse_attempt_id};
use crate::{DataFile, DeletionVector, DeletionVectors, Manifest, PartStream, Store, StoreAccess};

/// The records that are in memory at once. More are read in several passes, each for some of the files.
const PASS_BYTES: u64 = 32 << 20;
/// A pass holds its records, their bitmaps, the frames of those, and one part.
const PASS_COPY_COUNT: u64 = 4;

/// By the key of a data file.
pub(crate) type PositionsByFile = BTreeMap<String, RoaringBitmap>;

/// The existing rows that one statement has changed.
#[derive(Default)]
pub struct DeletedRows {
    pub vectors: DeletionVectors,
    /// Those of them that have no new version.
    pub unreplaced_row_count: u64,
}

/// Returns the union of each file's serialized positions.
fn combine_records(records: BTreeMap<String, Vec<Box<[u8]>>>) -> Result<PositionsByFile> {
    let combine = |(key, records): (String, Vec<Box<[u8]>>)| {
        let mut row_count = 0;
        let bitmaps =
            records.iter().map(|bytes| decode_positions(bytes).inspect(|rows| row_count += rows.len()));
        let positions = bitmaps.union()?;
        if positions.len() < row_count {
            bail!(
                CardinalityViolation,
                "the statement would change a row twice: at most one row of MERGE's source, or of a subquery in SET, may match it"
            );
        }
        Ok((key, positions))
    };
    records.into_iter().map(combine).collect()
}

impl Store {
    /// Writes the vectors for the rows of `files` that the query of `manifest` has deleted or replaced.
    pub async fn save_deleted_rows(
        &self,
        manifest: &Manifest,
        files: &[Arc<DataFile>],
        pool: &Pool,
    ) -> Result<DeletedRows> {
        let keys =
            HashMap::<_, _>::from_iter(files.iter().map(|file| (hash_file_path(&file.key), &file.key)));
        if keys.len() < files.len() {
            bail!(Internal, "the names of two of the table's files have the same hash; rewrite the table");
        }
        let (manifest, mut deleted) = (manifest.select_stream(PartStream::Positions), DeletedRows::default());
        let byte_count = manifest.get_byte_count();
        let _reservation = pool.reserve((PASS_COPY_COUNT * byte_count.min(PASS_BYTES)) as usize).await?;
        let pass_count = byte_count.div_ceil(PASS_BYTES);
        for pass in 0..pass_count {
            let mut records = BTreeMap::<_, Vec<_>>::new();
            for index in 0..manifest.parts.len() {
                let batches = self.read_batches(&manifest, index).await?;
                let all_records = batches.iter().flat_map(decode_records);
                for record in all_records.filter(|record| record.file_hash as u64 % pass_count == pass) {
                    let key = keys
                        .get(&record.file_hash)
                        .ok_or_else(|| error!(Internal, "a deleted row is in no file of its table"))?;
                    records.entry(String::clone(key)).or_default().push(record.positions.into());
                    if record.operation == RowOperation::Delete as i64 {
                        deleted.unreplaced_row_count += decode_positions(record.positions)?.len();
                    }
                }
            }
            let combining = tokio::task::spawn_blocking(|| combine_records(records));
            let positions = combining.await.map_err(|source| error!(Internal, "{source}"))??;
            let now = self.estimate_time().await?;
            deleted.vectors.extend(self.write_vectors(manifest.attempt_id, positions, now).await?);
        }
        Ok(deleted)
    }

    /// Writes one vector for each of the first of `files`, with all of its deleted rows.
    pub async fn merge_vectors(
        &self,
        attempt_id: AttemptId,
        files: &[Arc<DataFile>],
    ) -> Result<DeletionVectors> {
        let (mut positions, mut byte_count) = (PositionsByFile::new(), 0);
        for file in files {
            let rows = self.read_vectors(&file.deletions).await?;
            byte_count += rows.serialized_size() as u64;
            positions.insert(file.key.clone(), rows);
            if byte_count >= PASS_BYTES {
                break;
            }
        }
        self.write_vectors(attempt_id, positions, self.estimate_time().await?).await
    }

    pub(crate) async fn write_vectors(
        &self,
        attempt_id: AttemptId,
        positions: PositionsByFile,
        deleted_at: SystemTime,
    ) -> Result<DeletionVectors> {
        let directory = get_attempt_prefix(ResultTarget::Table, attempt_id);
        let key = format!("{directory}/_{:016x}.v1.deletions", rand::random::<u64>());
        let (mut content, mut vectors) = (Vec::new(), DeletionVectors::new());
        for (file_key, mut rows) in positions {
            rows.optimize();
            let (start, row_count) = (content.len() as u64, rows.len());
            content.extend(encode_frame(&RoaringTreemap::from_bitmaps([(0, rows)])));
            let byte_range = start..content.len() as u64;
            vectors.insert(file_key, DeletionVector { key: key.clone(), byte_range, row_count, deleted_at });
        }
        if !content.is_empty() {
            let content = Bytes::from(content);
            let write = || async {
                self.overwrite_object(&key, content.clone()).await?;
                // The commit can follow much later, when the store may have another disk than the vectors.
                self.verify_cached_version().await
            };
            self.limit_outage(StoreAccess::ReadWrite, self.retry_after_outage(write)).await?;
        }
        Ok(vectors)
    }

    /// Returns the union of `vectors`.
    pub(crate) async fn read_vectors(&self, vectors: &[DeletionVector]) -> Result<RoaringBitmap> {
        let reads = vectors.iter().map(|vector| self.read_file_range(&vector.key, vector.byte_range.clone()));
        let frames = match try_join_all(reads).await {
            Err(_) if self.may_be_collected(vectors).await? => {
                return Err(build_conflict_error(
                    "files that it needs were collected while the coordinator was unresponsive",
                ));
            }
            frames => frames?,
        };
        let mut union = RoaringBitmap::new();
        for frame in frames {
            decode_frame(&frame)?.bitmaps().for_each(|(_, rows)| union |= rows);
        }
        Ok(union)
    }

    /// Returns whether one of `vectors` belongs to neither a table nor a pending query.
    async fn may_be_collected(&self, vectors: &[DeletionVector]) -> Result<bool> {
        let catalog = self.read_catalog().await?;
        let is_pending = |key| {
            parse_attempt_id(key)
                .is_some_and(|id| catalog.pending_query_ids.contains(&id.query_id.to_string()))
        };
        Ok(vectors
            .iter()
            .any(|vector| !is_pending(&vector.key) && catalog.list_file_keys().all(|key| *key != vector.key)))
    }
}
