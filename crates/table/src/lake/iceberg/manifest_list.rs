//! Reads a snapshot's manifest list.
//!
//! An Avro file that is truncated between two blocks is valid, and nothing records a list's size. Only the totals in
//! the snapshot's summary show that manifests are missing.

use iceberg::spec::{ManifestFile, ManifestList, Snapshot};
use plimsoll_protocol::{Result, bail};

use super::manifest_entry::configure_avro;
use super::{IcebergVersion, convert_error};
use crate::MetadataStorage;
use crate::lake::run_blocking;

/// Returns 0 if the summary lacks `property`.
fn get_summary_count(snapshot: &Snapshot, property: &str) -> u64 {
    let text = snapshot.summary().additional_properties.get(property);
    text.and_then(|text| text.parse::<u32>().ok()).map_or(0, u64::from)
}

/// Returns how many more live files the summary counts than `manifests` do, or 0 if those have no counts.
fn count_unlisted_files(snapshot: &Snapshot, manifests: &[ManifestFile]) -> u64 {
    let total_count =
        get_summary_count(snapshot, "total-data-files") + get_summary_count(snapshot, "total-delete-files");
    let counts =
        manifests.iter().flat_map(|manifest| [manifest.added_files_count, manifest.existing_files_count]);
    let listed_count: Option<u64> = counts.map(|count| count.map(u64::from)).sum();
    listed_count.map_or(0, |listed_count| total_count.saturating_sub(listed_count))
}

impl IcebergVersion {
    pub(super) async fn list_manifests(
        &self,
        storage: &MetadataStorage,
        snapshot: &Snapshot,
    ) -> Result<Vec<ManifestFile>> {
        let manifests = self.read_manifest_list(storage, snapshot).await?;
        let unlisted_count = count_unlisted_files(snapshot, &manifests);
        // Writers derive the totals from the parent's, and subtract a file that was added twice only once.
        let mut explained_count = get_summary_count(snapshot, "deleted-duplicate-files");
        if unlisted_count > explained_count
            && let Some(parent) =
                snapshot.parent_snapshot_id().and_then(|id| self.metadata.snapshot_by_id(id))
        {
            explained_count += count_unlisted_files(parent, &self.read_manifest_list(storage, parent).await?);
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
        let (url, bytes) = self.table.read_file(storage, snapshot.manifest_list()).await?;
        configure_avro();
        let format_version = self.metadata.format_version();
        let parse_list = move || {
            ManifestList::parse_with_version(&bytes, format_version)
                .map_err(|source| convert_error(&url, source))
        };
        Ok(Vec::from_iter(run_blocking(parse_list).await?.consume_entries()))
    }
}
