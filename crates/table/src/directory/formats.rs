//! Recognizes the table formats whose directories also hold deleted or uncommitted rows, at a location or above it.

use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_scan::{Footer, WriterKind};
use plimsoll_storage::{Entries, Preview};

use super::names::{is_hidden_directory, split_partition_name};
use super::stream_log::{CommittedTree, STREAM_LOG_NAME};
use crate::partition::is_number;
use crate::{File, MetadataStorage};

/// The subdirectories by which a table's root is recognized.
const MARKER_NAMES: [&str; 7] =
    ["_delta_log", ".hoodie", "metadata", "schema", "snapshot", "manifest", STREAM_LOG_NAME];

/// Returns whether a new file at or below the entry `name` of a table's directory can change the table.
pub fn may_affect_table(name: &str) -> bool {
    !is_hidden_directory(name) || MARKER_NAMES.contains(&name)
}

/// The files by which a format is recognized.
pub struct Marker {
    /// The subdirectory of the table's root that has them.
    directory: &'static str,
    is_match: fn(&str) -> bool,
    /// Each table has such a file in one of these ranges of names.
    name_ranges: &'static [Range<&'static str>],
}

pub const ICEBERG_MARKER: Marker = Marker {
    directory: "metadata",
    is_match: is_iceberg_metadata,
    name_ranges: &["v".."w", "snap-".."snap.", "0".."1"],
};
const PAIMON_SCHEMA_MARKER: Marker = Marker {
    directory: "schema",
    is_match: |name| name.strip_prefix("schema-").is_some_and(is_number),
    name_ranges: &["schema-".."schema."],
};
const PAIMON_SNAPSHOT_MARKER: Marker = Marker {
    directory: "snapshot",
    is_match: |name| name.strip_prefix("snapshot-").is_some_and(is_number),
    name_ranges: &["snapshot-".."snapshot."],
};

impl Marker {
    /// Other files may fill the first page of a listing.
    pub async fn is_in_table(&self, storage: &MetadataStorage, table_url: &str) -> Result<bool> {
        let url = format!("{table_url}/{}", self.directory);
        let Some(preview) = storage.preview_directory(&url).await? else { return Ok(false) };
        let mut is_found = preview.names.iter().any(|name| (self.is_match)(name));
        for Range { start, end } in self.name_ranges {
            if !is_found && !preview.is_complete {
                let files = storage.list_file_range(&url, start.to_string()..end.to_string()).await?;
                is_found = files.iter().any(|(file, _)| (self.is_match)(&file.name));
            }
        }
        Ok(is_found)
    }
}

/// Fails if the directory `url`, which has `entries`, is part of a table in one of these formats.
pub async fn check_directory(storage: &MetadataStorage, url: &str, entries: &Entries) -> Result<()> {
    let file_names = entries.files.iter().map(|file| &*file.name);
    let names: Vec<_> = file_names.chain(entries.directories.iter().map(String::as_str)).collect();
    // This format's log is in a database, so only the names of its data files show it.
    if names.iter().any(|name| name.starts_with("ducklake-") && name.matches('-').count() >= 5) {
        return refuse_format(url, "DuckLake");
    }
    check_names(storage, url, &names).await
}

/// Fails if delta-rs wrote `file` for a table. It creates the log only after the files of the first write.
pub fn check_committed_file(file: &File, footer: &Footer) -> Result<()> {
    let name = file.url.rsplit('/').next().unwrap_or_default();
    if footer.writer_kind == WriterKind::DeltaRs && name.starts_with("part-") && name.contains("-c000.") {
        bail!(
            Unsupported,
            "{} was written for a Delta table that has no log here, so it may be uncommitted or deleted: complete the \
             write, or rename the file not to start with part- to read it",
            file.url
        );
    }
    Ok(())
}

/// Checks each directory above `url`, and above `target_url` which has its links resolved, as [`check_directory`] does.
/// If `url` is a partition of a table that has a stream log, returns the partition's committed files.
pub async fn check_ancestors(
    storage: &MetadataStorage,
    url: &str,
    target_url: &str,
) -> Result<Option<Arc<CommittedTree>>> {
    let mut checks = Vec::new();
    for url in [Some(url), Some(target_url).filter(|&target| target != url)].into_iter().flatten() {
        // The first two slashes belong to the scheme.
        for (index, _) in url.match_indices('/').skip(2) {
            checks.push(check_ancestor(storage, &url[..index], &url[index + 1..]));
        }
    }
    Ok(try_join_all(checks).await?.into_iter().flatten().next_back())
}

async fn check_ancestor(
    storage: &MetadataStorage,
    url: &str,
    relative_path: &str,
) -> Result<Option<Arc<CommittedTree>>> {
    let Preview { mut names, is_complete } = preview_directory(storage, url).await?.unwrap_or_default();
    if !is_complete {
        let probes = MARKER_NAMES.map(|name| async move {
            Result::<_>::Ok(
                preview_directory(storage, &format!("{url}/{name}")).await?.map(|_| name.to_owned()),
            )
        });
        names.extend(try_join_all(probes).await?.into_iter().flatten());
    }
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    check_names(storage, url, &names).await?;
    let segments: Vec<_> = relative_path.split('/').map(str::to_owned).collect();
    if !names.contains(&STREAM_LOG_NAME) || !segments.iter().all(|name| split_partition_name(name).is_some())
    {
        return Ok(None);
    }
    let tree = CommittedTree::read_log(storage, url, &segments[..1]).await?;
    Ok(Some(segments.iter().fold(tree, |tree, name| tree.get_subtree(name))))
}

/// Returns `None` also if listing `url` is not permitted.
async fn preview_directory(storage: &MetadataStorage, url: &str) -> Result<Option<Preview>> {
    allow_denial(storage.preview_directory(url).await)
}

fn allow_denial<T: Default>(outcome: Result<T>) -> Result<T> {
    match outcome {
        Err(error) if error.kind == ErrorKind::PermissionDenied => Ok(T::default()),
        outcome => outcome,
    }
}

async fn check_names(storage: &MetadataStorage, url: &str, names: &[&str]) -> Result<()> {
    let has_file = |marker: &'static Marker| async move {
        match names.contains(&marker.directory) {
            true => allow_denial(marker.is_in_table(storage, url).await),
            false => Ok(false),
        }
    };
    let paimon_name_count =
        ["schema", "snapshot", "manifest"].iter().filter(|name| names.contains(name)).count();
    let format = if names.contains(&"_delta_log") {
        return refuse_files(url, "Delta Lake");
    } else if names.contains(&".hoodie") {
        "Hudi"
    } else if is_hive_acid_directory(url, names) {
        "Hive ACID"
    } else if has_file(&ICEBERG_MARKER).await? {
        return refuse_files(url, "Iceberg");
    } else if paimon_name_count >= 2
        && (has_file(&PAIMON_SCHEMA_MARKER).await? || has_file(&PAIMON_SNAPSHOT_MARKER).await?)
    {
        "Paimon"
    } else {
        return Ok(());
    };
    refuse_format(url, format)
}

fn refuse_files(url: &str, format: &str) -> Result<()> {
    bail!(
        Unsupported,
        "{url} is a table in the {format} format, whose files can include deleted rows: use exactly that location"
    )
}

fn refuse_format(url: &str, format: &str) -> Result<()> {
    bail!(
        Unsupported,
        "{url} belongs to a table in the {format} format, which is not supported: its files can include deleted rows"
    )
}

/// Matches `v3.metadata.json`, `00003-UUID.metadata.json`, their compressed forms, manifests and manifest lists.
fn is_iceberg_metadata(name: &str) -> bool {
    if let Some(stem) = name.strip_suffix(".avro") {
        return stem.starts_with("snap-")
            || stem.rsplit_once("-m").is_some_and(|(_, index)| is_number(index));
    }
    let version = name.split(['.', '-']).next().unwrap_or_default();
    let is_version = version.strip_prefix('v').map_or(version.len() == 5 && is_number(version), is_number);
    is_version && name.contains(".metadata.json") || name == "version-hint.text"
}

/// Matches `base_N`, `delta_N_M` and `delete_delta_N_M`. Hive pads the write ids to 7 digits. Impala does not, and
/// is recognized by its files, so that `delta_20260101_20260131` is an ordinary directory.
fn is_hive_acid_directory(url: &str, names: &[&str]) -> bool {
    let parts: Vec<_> = url.rsplit('/').next().unwrap_or_default().split('_').collect();
    let write_ids = match parts[..] {
        ["base", id, ..] => [id, id],
        ["delta", first, last, ..] | ["delete", "delta", first, last, ..] => [first, last],
        _ => return false,
    };
    let is_acid_file = |name: &&str| {
        matches!(*name, "_orc_acid_version" | "_metadata_acid")
            || name.contains("_data.") && name.ends_with(".parq")
    };
    write_ids.into_iter().all(is_number)
        && (write_ids.iter().all(|id| id.len() == 7 && id.starts_with('0')) || names.iter().any(is_acid_file))
}
