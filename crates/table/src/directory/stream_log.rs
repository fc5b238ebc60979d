//! Reads `_spark_metadata`, the log in which Spark Structured Streaming commits each batch of files.
//!
//! Batch N is the file `N`, or `N.compact` if it also repeats all earlier batches. Each has a version line and then
//! one JSON object for each data file. A data file that no batch names is the output of a failed task.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, stream};
use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::{Entries, FileEntry, name_file};
use serde::Deserialize;

use super::names::split_partition_name;
use crate::MetadataStorage;
use crate::file::File;
use crate::partition::Partition;

pub const STREAM_LOG_NAME: &str = "_spark_metadata";
/// About 500,000 data files.
const MAX_LOG_BYTES: u64 = 128 << 20;
const CONCURRENT_LOG_READS: usize = 16;

/// The committed files in one directory and below it.
#[derive(Clone, Default)]
pub struct CommittedTree {
    file_sizes: BTreeMap<String, u64>,
    directories: BTreeMap<String, Arc<CommittedTree>>,
}

#[derive(Deserialize)]
struct Record {
    /// An absolute, percent-encoded URI.
    path: String,
    size: u64,
    action: Action,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Action {
    Add,
    Delete,
}

impl CommittedTree {
    /// Reads the log of the table at `url`, whose subdirectories are `directory_names`.
    pub async fn read_log(
        storage: &MetadataStorage,
        url: &str,
        directory_names: &[String],
    ) -> Result<Arc<Self>> {
        let log_url = format!("{url}/{STREAM_LOG_NAME}");
        let (mut batches, mut first_id) = (BTreeMap::new(), 0);
        let Some(entries) = storage.list_directory(&log_url).await? else {
            bail!(SourceChanged, "the commit log {log_url} was removed during the query")
        };
        for entry in entries.files {
            let compact_id = entry.name.strip_suffix(".compact");
            let Ok(id) = compact_id.unwrap_or(&entry.name).parse::<u64>() else { continue };
            if compact_id.is_some() {
                first_id = first_id.max(id);
            }
            batches.insert(id, File::new(&log_url, &entry, Partition::default()));
        }
        let batches = batches.split_off(&first_id);
        if let Some((_, missing_id)) =
            batches.keys().zip(first_id..).find(|(id, expected_id)| *id != expected_id)
        {
            bail!(InvalidData, "the commit log {log_url} lacks batch {missing_id}");
        }
        let partitions = directory_names.iter().filter_map(|name| split_partition_name(name));
        let partition_keys: HashSet<_> = partitions.map(|(key, _)| key).collect();
        let mut tree = Self::default();
        let files = batches.into_values().collect();
        read_log_files(storage, &log_url, files, |_, content| tree.apply_batch(content, &partition_keys))
            .await?;
        Ok(Arc::new(tree))
    }

    fn apply_batch(&mut self, content: &[u8], partition_keys: &HashSet<&str>) -> Result<()> {
        let header = content.split(|&byte| byte == b'\n').next().unwrap_or_default();
        if header.trim_ascii() != b"v1" {
            bail!(Unsupported, "the commit log does not start with the only supported version, v1");
        }
        for record in serde_json::Deserializer::from_slice(&content[header.len()..]).into_iter() {
            let Record { path, size, action } =
                record.map_err(|source| error!(InvalidData, "the commit log is invalid: {source}"))?;
            let path = percent_encoding::percent_decode_str(&path).decode_utf8_lossy();
            // The table may have moved, so a path counts only from the partition key that is now at the top level.
            let mut segments = path.rsplit('/');
            let name = segments.next().unwrap_or_default();
            let partitions: Vec<_> =
                segments.map_while(|name| Some((split_partition_name(name)?.0, name))).collect();
            let partitions = partitions.iter().rev().skip_while(|(key, _)| !partition_keys.contains(key));
            let directory = partitions.fold(&mut *self, |parent, &(_, name)| {
                Arc::make_mut(parent.directories.entry(name.into()).or_default())
            });
            match action {
                Action::Add => directory.file_sizes.insert(name.into(), size),
                Action::Delete => directory.file_sizes.remove(name),
            };
        }
        Ok(())
    }

    pub fn get_subtree(&self, directory_name: &str) -> Arc<Self> {
        self.directories.get(directory_name).cloned().unwrap_or_default()
    }

    /// Reduces the `entries` of the directory `url` to the committed ones. Fails if a committed file is missing.
    pub fn select_entries(&self, url: &str, entries: &mut Entries) -> Result<()> {
        if let Some(difference) = describe_damaged_files(&entries.files, &self.file_sizes).next() {
            bail!(
                InvalidData,
                "{url} does not match its commit log: {difference}; restore the file, or remove {STREAM_LOG_NAME} \
                 to read every file that is present"
            );
        }
        entries.files.retain(|file| self.file_sizes.contains_key(&*file.name));
        entries.directories = self.directories.keys().cloned().collect();
        Ok(())
    }
}

/// Describes each file of `file_sizes`, the expected bytes by name, that the sorted `files` lack in that size.
pub fn describe_damaged_files(
    files: &[FileEntry],
    file_sizes: &BTreeMap<String, u64>,
) -> impl Iterator<Item = String> {
    file_sizes.iter().filter_map(|(name, &expected_bytes)| {
        match files.binary_search_by(|file| (*file.name).cmp(name)).map(|index| files[index].bytes) {
            Ok(bytes) if bytes == expected_bytes => None,
            Ok(bytes) => Some(format!("file {name} has {bytes} bytes instead of {expected_bytes}")),
            Err(_) => Some(format!("file {name} is missing or empty")),
        }
    })
}

/// Passes the index and the content of each of `files`, which form the commit log at `url`, to `consume` in order.
pub async fn read_log_files(
    storage: &MetadataStorage,
    url: &str,
    files: Vec<File>,
    mut consume: impl FnMut(usize, &[u8]) -> Result<()>,
) -> Result<()> {
    let total_bytes: u64 = files.iter().map(|file| file.bytes).sum();
    if total_bytes > MAX_LOG_BYTES {
        bail!(LimitExceeded, "the commit log in {url} has {total_bytes} bytes; the limit is {MAX_LOG_BYTES}");
    }
    let read_file = |file: File| async move { (file.read_start(storage, file.bytes).await, file.url) };
    let mut contents = stream::iter(files).map(read_file).buffered(CONCURRENT_LOG_READS).enumerate();
    while let Some((index, (content, url))) = contents.next().await {
        consume(index, &content?).map_err(|error| name_file(&url, error))?;
    }
    Ok(())
}
