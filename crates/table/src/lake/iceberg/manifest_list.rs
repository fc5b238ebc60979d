//! Reads a snapshot's manifest list.
//!
//! An Avro file that is truncated between two blocks is valid, and nothing records a list's size. Only the counts in
//! the snapshot's summary show that manifests are missing.

use iceberg::spec::{Operation, Snapshot, SnapshotRef};
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use plimsoll_storage::name_file;

use super::IcebergVersion;
use super::manifest_entry::{Record, visit_entries};
use super::metadata_files::read_metadata_file;
use crate::MetadataStorage;
use crate::lake::run_blocking;

/// An entry of a manifest list.
pub struct ManifestFile {
    pub manifest_path: String,
    pub partition_spec_id: i32,
    pub sequence_number: i64,
    pub min_sequence_number: i64,
    pub added_snapshot_id: i64,
    /// Its added and its existing files. Format version 1 may omit the counts.
    pub live_file_count: Option<u64>,
    deleted_file_count: u64,
    pub is_encrypted: bool,
}

impl ManifestFile {
    /// Returns `None` if `entry` lacks a required field.
    fn from_entry(entry: &Record) -> Option<Self> {
        // Early writers have the second name.
        let get_count = |status| {
            let names = [format!("{status}_files_count"), format!("{status}_data_files_count")];
            names.iter().find_map(|name| u32::try_from(entry.get_integer(name)?).ok()).map(u64::from)
        };
        Some(Self {
            manifest_path: entry.get_text("manifest_path")?.into(),
            partition_spec_id: entry.get_integer("partition_spec_id")?.try_into().ok()?,
            sequence_number: entry.get_integer("sequence_number").unwrap_or(0),
            min_sequence_number: entry.get_integer("min_sequence_number").unwrap_or(0),
            added_snapshot_id: entry.get_integer("added_snapshot_id").unwrap_or(0),
            live_file_count: ["added", "existing"].into_iter().map(get_count).sum(),
            deleted_file_count: get_count("deleted").unwrap_or(0),
            is_encrypted: entry.has_bytes("key_metadata"),
        })
    }
}

fn parse_manifest_list(bytes: &[u8]) -> Result<Vec<ManifestFile>> {
    let mut manifests = Vec::new();
    visit_entries(bytes, |entry| {
        let manifest = ManifestFile::from_entry(&entry);
        manifests.push(
            manifest.ok_or_else(|| error!(DataCorrupted, "an entry lacks a path or a partition spec"))?,
        );
        Ok(())
    })?;
    Ok(manifests)
}

/// Returns 0 if the summary lacks `property`.
fn get_summary_count(snapshot: &Snapshot, property: &str) -> u64 {
    let text = snapshot.summary().additional_properties.get(property);
    text.and_then(|text| text.parse::<u32>().ok()).map_or(0, u64::from)
}

/// Returns how many more live files the summary counts than `manifests` do, or 0 if those have no counts.
fn count_unlisted_files(snapshot: &Snapshot, manifests: &[ManifestFile]) -> u64 {
    let total_count =
        get_summary_count(snapshot, "total-data-files") + get_summary_count(snapshot, "total-delete-files");
    count_live_files(manifests).map_or(0, |listed_count| total_count.saturating_sub(listed_count))
}

/// Writers subtract a file that was added twice only once from the totals. Java's records that, and pyiceberg does not.
fn count_deleted_duplicates(snapshot: &Snapshot, manifests: &[ManifestFile]) -> u64 {
    let own_manifests =
        manifests.iter().filter(|manifest| manifest.added_snapshot_id == snapshot.snapshot_id());
    let deleted_count: u64 = own_manifests.map(|manifest| manifest.deleted_file_count).sum();
    let subtracted_count = get_summary_count(snapshot, "deleted-data-files")
        + get_summary_count(snapshot, "removed-delete-files");
    let unrecorded_count =
        if subtracted_count > 0 { deleted_count.saturating_sub(subtracted_count) } else { 0 };
    unrecorded_count.max(get_summary_count(snapshot, "deleted-duplicate-files"))
}

fn count_live_files(manifests: &[ManifestFile]) -> Option<u64> {
    manifests.iter().map(|manifest| manifest.live_file_count).sum()
}

impl IcebergVersion {
    /// Returns how many live files an append has by its own counts and its parent's list, if its summary has no total.
    async fn count_appended_files(&self, storage: &MetadataStorage, snapshot: &Snapshot) -> Result<u64> {
        let (summary, added_count) = (snapshot.summary(), get_summary_count(snapshot, "added-data-files"));
        if summary.operation != Operation::Append
            || added_count == 0
            || summary.additional_properties.contains_key("total-data-files")
        {
            return Ok(0);
        }
        let mut parent_count = 0;
        if let Some(parent) = snapshot.parent_snapshot_id().and_then(|id| self.metadata.snapshot_by_id(id)) {
            match self.read_manifest_list(storage, parent).await {
                Ok(manifests) => parent_count = count_live_files(&manifests).unwrap_or(0),
                Err(error) if error.kind == ErrorKind::Io => return Err(error),
                Err(_) => {}
            }
        }
        let removed_count: u64 = ["deleted-data-files", "removed-delete-files", "deleted-duplicate-files"]
            .iter()
            .map(|property| get_summary_count(snapshot, property))
            .sum();
        Ok((parent_count + added_count).saturating_sub(removed_count))
    }

    /// Writers derive the totals from the parent's, so a snapshot inherits their excess.
    async fn count_inherited_excess(&self, storage: &MetadataStorage, snapshot: &Snapshot) -> Result<u64> {
        let count_excess = async |parent: &Snapshot| {
            Ok(count_unlisted_files(parent, &self.read_manifest_list(storage, parent).await?))
        };
        if let Some(parent) = snapshot.parent_snapshot_id().and_then(|id| self.metadata.snapshot_by_id(id)) {
            return count_excess(parent).await;
        }
        let counting = async {
            match self.find_expired_parent(storage, snapshot).await? {
                Some(parent) => count_excess(&parent).await,
                None => Ok(0),
            }
        };
        counting.await.or_else(|error| if error.kind == ErrorKind::Io { Err(error) } else { Ok(0) })
    }

    /// Searches the earlier metadata files that have `snapshot`.
    async fn find_expired_parent(
        &self,
        storage: &MetadataStorage,
        snapshot: &Snapshot,
    ) -> Result<Option<SnapshotRef>> {
        for entry in self.metadata.metadata_log().iter().rev() {
            let url = self.table.resolve_readable_path(storage, &entry.metadata_file).await?;
            let metadata = read_metadata_file(storage, &url).await?;
            let Some(earlier) = metadata.snapshot_by_id(snapshot.snapshot_id()) else { break };
            if let Some(parent) = earlier.parent_snapshot_id().and_then(|id| metadata.snapshot_by_id(id)) {
                return Ok(Some(parent.clone()));
            }
        }
        Ok(None)
    }

    pub(super) async fn list_manifests(
        &self,
        storage: &MetadataStorage,
        snapshot: &Snapshot,
    ) -> Result<Vec<ManifestFile>> {
        let manifests = self.read_manifest_list(storage, snapshot).await?;
        let appended_count = self.count_appended_files(storage, snapshot).await?;
        let unlisted_count = count_unlisted_files(snapshot, &manifests)
            .max(count_live_files(&manifests).map_or(0, |count| appended_count.saturating_sub(count)));
        let mut explained_count = count_deleted_duplicates(snapshot, &manifests);
        if unlisted_count > explained_count {
            explained_count += self.count_inherited_excess(storage, snapshot).await?;
        }
        if unlisted_count > explained_count {
            bail!(
                DataCorrupted,
                "the manifest list {} lacks {unlisted_count} of the files that its snapshot's summary counts",
                self.table.resolve_path(snapshot.manifest_list())?
            );
        }
        Ok(manifests)
    }

    async fn read_manifest_list(
        &self,
        storage: &MetadataStorage,
        snapshot: &Snapshot,
    ) -> Result<Vec<ManifestFile>> {
        if snapshot.manifest_list().is_empty() {
            bail!(
                Unsupported,
                "Iceberg table {} has a snapshot without a manifest list, which is not supported",
                self.table.url
            );
        }
        let (url, bytes) = self.table.read_file(storage, snapshot.manifest_list()).await?;
        run_blocking(move || parse_manifest_list(&bytes).map_err(|error| name_file(&url, error))).await
    }
}
