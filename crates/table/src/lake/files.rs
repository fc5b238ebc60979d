//! The files of one version of a table.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_budget::Reservation;
use plimsoll_protocol::{Result, bail};
use plimsoll_storage::normalize_url;
use tokio::sync::OnceCell;

use super::equality_deletes::{DeleteFiles, DeleteKey};
use crate::{Deletion, File, FileGroup, MetadataStorage};

/// For a file whose row count the log lacks.
const ESTIMATED_ROW_BYTES: u64 = 32;
/// The memory of a file without its statistics and deletions, and of one deletion.
const FILE_MEMORY_BYTES: usize = 1024;
const DELETION_MEMORY_BYTES: usize = 256;
const CONCURRENT_CHECKS: usize = 32;

pub struct VersionFiles {
    pub groups: Vec<Arc<FileGroup>>,
    pub equality_deletes: BTreeMap<DeleteKey, DeleteFiles>,
    pub estimated_row_count: f64,
    /// It includes what the log's reader keeps about the files.
    pub estimated_memory_bytes: u64,
    /// The directories outside the table's own that have one of the files.
    foreign_urls: BTreeSet<String>,
    /// It is set for an earlier version.
    pub reservation: OnceCell<Reservation>,
}

impl VersionFiles {
    pub fn new(
        table_url: &str,
        groups: Vec<Arc<FileGroup>>,
        equality_deletes: BTreeMap<DeleteKey, DeleteFiles>,
    ) -> Arc<Self> {
        let entries = groups.iter().flat_map(|group| group.files.iter().zip(&group.records));
        let row_counts = entries
            .clone()
            .map(|(file, record)| record.row_count.unwrap_or(file.bytes / ESTIMATED_ROW_BYTES));
        let memory_sizes = entries.clone().map(|(_, record)| {
            FILE_MEMORY_BYTES
                + record.statistics.get_byte_count()
                + record.deletions.len() * DELETION_MEMORY_BYTES
        });
        let delete_file_sizes = equality_deletes.values().map(|files| files.groups.len() * FILE_MEMORY_BYTES);
        let deletion_urls =
            entries.flat_map(|(_, record)| &*record.deletions).filter_map(|deletion| match deletion {
                Deletion::Vector { url, .. } | Deletion::Positions { url, .. } => {
                    Some(split_url(table_url, url).0)
                }
                Deletion::InlineVector(_) => None,
            });
        let all_groups = groups.iter().chain(equality_deletes.values().flat_map(|files| &files.groups));
        let urls = all_groups.map(|group| group.url.as_str()).chain(deletion_urls);
        Arc::new(Self {
            estimated_row_count: row_counts.map(|count| count as f64).sum(),
            estimated_memory_bytes: memory_sizes.chain(delete_file_sizes).sum::<usize>() as u64,
            foreign_urls: urls.filter(|&url| url != table_url).map(String::from).collect(),
            reservation: OnceCell::new(),
            groups,
            equality_deletes,
        })
    }

    /// Returns the data files, and the files of equality deletes.
    pub fn iterate_files(&self) -> impl Iterator<Item = File> {
        let groups = self.groups.iter().chain(self.equality_deletes.values().flat_map(|files| &files.groups));
        groups.flat_map(|group| (0..group.files.len()).map(|index| group.get_file(index)))
    }

    pub fn has_removed_file(&self, later: &Self) -> bool {
        let later_urls: HashSet<_> = later.iterate_files().map(|file| file.url).collect();
        self.iterate_files().any(|file| !later_urls.contains(&file.url))
    }

    /// Fails if the log names a file in a location that the statement may not read.
    pub async fn check_locations(&self, storage: &MetadataStorage) -> Result<()> {
        let checks =
            Vec::from_iter(self.foreign_urls.iter().map(|url| (storage.check_location)(url.clone())));
        stream::iter(checks).buffered(CONCURRENT_CHECKS).boxed().try_collect().await
    }
}

/// Returns the URL of a file's group, and its name there.
pub fn split_url<'a>(table_url: &'a str, url: &'a str) -> (&'a str, &'a str) {
    let name = url.strip_prefix(table_url).and_then(|rest| rest.strip_prefix('/'));
    let name = name.filter(|name| !name.starts_with("../") && !name.contains("/../"));
    name.map(|name| (table_url, name)).or_else(|| url.rsplit_once('/')).unwrap_or_default()
}

/// Returns the normalized URL of an absolute `path`, which may have one of Hadoop's schemes.
pub fn convert_absolute_path(path: &str) -> Result<String> {
    match path.split_once(":/") {
        _ if path.starts_with('/') => normalize_url(path),
        Some(("file", rest)) => normalize_url(&format!("/{}", rest.trim_start_matches('/'))),
        Some(("s3" | "s3a" | "s3n", rest)) if rest.starts_with('/') => Ok(format!("s3:/{rest}")),
        _ => bail!(
            Unsupported,
            "the table has a file at \"{path}\", which is neither in the file system nor on S3"
        ),
    }
}
