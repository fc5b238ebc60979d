//! Reconciles deletions with the commits that happened after their snapshot.
//!
//! A merge of files records where it has put each row. Whichever of a merge and a deletion commits second applies that to
//! the deleted positions, so neither fails the other.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::SystemTime;

use plimsoll_protocol::result::ResultTarget;
use plimsoll_protocol::{Error, Result};
use plimsoll_storage::deletion_vector::hash_file_path;

use crate::catalog::transaction::build_conflict_error;
use crate::deletions::records::{decode_positions, decode_records, narrow_position};
use crate::deletions::vectors::PositionsByFile;
use crate::results::part_file::{get_part_key, parse_attempt_id};
use crate::{
    Catalog, Change, DataFile, DataFiles, DeletionVectors, Manifest, Outcome, PartStream, RelationId, Store,
    TableClaim,
};

/// The rows that one uncommitted statement deletes.
#[derive(Clone)]
pub(crate) struct PendingDeletion {
    relation_id: RelationId,
    vectors: Arc<DeletionVectors>,
    /// The table's committed files when they last had none of these rows deleted. Any other file is the transaction's own.
    base_files: DataFiles,
    /// Keeps the records of the merges since then.
    _claim: Arc<TableClaim>,
}

fn index_files(files: &[Arc<DataFile>]) -> HashMap<&String, &DataFile> {
    files.iter().map(|file| (&file.key, &**file)).collect()
}

fn build_row_conflict_error() -> Error {
    build_conflict_error("another transaction has updated or deleted a row that this one changes")
}

impl PendingDeletion {
    pub fn new(
        store: &Store,
        base: Arc<Catalog>,
        relation_id: RelationId,
        vectors: Arc<DeletionVectors>,
    ) -> Self {
        let (base_files, claim) = (base.get_files(relation_id), store.claim_tables_for_transaction(base));
        claim.add_table(relation_id);
        claim.release_unopened_tables();
        Self { relation_id, vectors, base_files, _claim: claim }
    }

    pub fn build_change(&self) -> Change {
        Change::DeleteRows { relation_id: self.relation_id, vectors: self.vectors.clone() }
    }

    /// Makes the files of `committed` the base. Fails if a commit since the present base has deleted one of the rows.
    pub async fn rebase_vectors(&mut self, store: &Store, committed: &Catalog) -> Result<()> {
        let files = committed.get_files(self.relation_id);
        if Arc::ptr_eq(&files, &self.base_files) {
            return Ok(());
        }
        let first = self.vectors.values().next().expect("a deletion has a vector");
        let (attempt_id, deleted_at) =
            (parse_attempt_id(&first.key).expect("a query wrote it"), first.deleted_at);
        let (base, current) = (index_files(&self.base_files), index_files(&files));
        let (mut vectors, mut removed) = (DeletionVectors::clone(&self.vectors), PositionsByFile::new());
        for (key, vector) in self.vectors.iter() {
            let (Some(earlier), later) = (base.get(key), current.get(key)) else { continue };
            if later.is_some_and(|later| later.count_deleted_rows() == earlier.count_deleted_rows()) {
                continue;
            }
            let rows = store.read_vectors(std::slice::from_ref(vector)).await?;
            match later {
                Some(later) => store.check_rows_exist(later, &rows).await?,
                None => {
                    vectors.remove(key);
                    removed.insert(key.clone(), rows);
                }
            }
        }
        let mut moved = PositionsByFile::new();
        while !removed.is_empty() {
            for (key, rows) in store.follow_merges(committed, std::mem::take(&mut removed)).await? {
                let positions = if current.contains_key(&key) { &mut moved } else { &mut removed };
                *positions.entry(key).or_default() |= rows;
            }
        }
        for (key, rows) in &moved {
            store.check_rows_exist(current[key], rows).await?;
        }
        vectors.extend(store.write_vectors(attempt_id, moved, deleted_at).await?);
        (self.vectors, self.base_files) = (vectors.into(), files);
        Ok(())
    }
}

impl Store {
    /// Returns the vectors that the files of the merge `manifest` need, for the rows that were deleted while it ran. It read
    /// `merged_files` at `start_time`, and the table now has `current_files`.
    pub async fn move_later_deletions(
        &self,
        manifest: &Manifest,
        merged_files: &[Arc<DataFile>],
        current_files: &[Arc<DataFile>],
        start_time: SystemTime,
    ) -> Result<DeletionVectors> {
        let (current, mut positions) = (index_files(current_files), PositionsByFile::new());
        for earlier in merged_files {
            let later = current.get(&earlier.key);
            let later = later
                .ok_or_else(|| build_conflict_error("files were removed while they were being merged"))?;
            if later.count_deleted_rows() > earlier.count_deleted_rows() {
                let rows = self.read_vectors(&later.deletions).await?
                    - self.read_vectors(&earlier.deletions).await?;
                positions.insert(earlier.key.clone(), rows);
            }
        }
        self.write_vectors(manifest.attempt_id, self.move_positions(manifest, &positions).await?, start_time)
            .await
    }

    async fn check_rows_exist(&self, file: &DataFile, rows: &roaring::RoaringBitmap) -> Result<()> {
        match self.read_vectors(&file.deletions).await?.is_disjoint(rows) {
            true => Ok(()),
            false => Err(build_row_conflict_error()),
        }
    }

    /// Returns where the merges that removed the files of `positions` have put those rows.
    async fn follow_merges(
        &self,
        committed: &Catalog,
        positions: PositionsByFile,
    ) -> Result<PositionsByFile> {
        let (mut merges, mut moved) = (BTreeMap::<_, PositionsByFile>::new(), PositionsByFile::new());
        let query_ids =
            committed.find_merges(positions.keys().filter_map(|key| committed.removed_files.get(key)));
        for (key, rows) in positions {
            let query_id =
                committed.removed_files.get(&key).and_then(|removal| query_ids.get(&removal.version));
            merges.entry(query_id.ok_or_else(build_row_conflict_error)?).or_default().insert(key, rows);
        }
        for (query_id, positions) in merges {
            let Some(Outcome::Published(manifest)) = self.read_outcome(query_id.parse()?).await? else {
                return Err(build_conflict_error("the transaction's snapshot has expired"));
            };
            moved.extend(self.move_positions(&manifest, &positions).await?);
        }
        Ok(moved)
    }

    /// Returns where the merge `manifest` has put the rows at `positions`. Fails if it omitted one, as already deleted.
    async fn move_positions(
        &self,
        manifest: &Manifest,
        positions: &PositionsByFile,
    ) -> Result<PositionsByFile> {
        let sources =
            HashMap::<_, _>::from_iter(positions.iter().map(|(key, rows)| (hash_file_path(key), rows)));
        let mut remaining_count: u64 = positions.values().map(|rows| rows.len()).sum();
        let (manifest, mut moved) = (manifest.select_stream(PartStream::Positions), PositionsByFile::new());
        for (index, part) in manifest.parts.iter().enumerate() {
            if remaining_count == 0 {
                break;
            }
            for record in self.read_batches(&manifest, index).await?.iter().flat_map(decode_records) {
                let Some(&rows) = sources.get(&record.file_hash) else { continue };
                let (all_rows, start) = (decode_positions(record.positions)?, record.destination);
                let rows = &all_rows & rows;
                if rows.is_empty() {
                    continue;
                }
                remaining_count -= rows.len();
                let key =
                    get_part_key(ResultTarget::Table, manifest.attempt_id, part.partition, start.sequence);
                let new_rows = moved.entry(key).or_default();
                for row in rows {
                    new_rows.insert(narrow_position(start.position + all_rows.rank(row) - 1)?);
                }
            }
        }
        if remaining_count == 0 { Ok(moved) } else { Err(build_row_conflict_error()) }
    }
}
