//! Reads the markers by which Databricks commits files to one directory.
//!
//! Transaction N creates `_started_N`, then data files with `-tid-N-` in their names, and then `_committed_N`, which
//! names the files that it added and removed. Removed and uncommitted files stay until a vacuum, which later deletes
//! the markers too.

use std::collections::{HashMap, HashSet};

use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::FileEntry;
use serde::Deserialize;

use super::names::is_data_file;
use super::stream_log::read_log_files;
use crate::MetadataStorage;
use crate::file::File;
use crate::partition::{Partition, is_number};

#[derive(Deserialize)]
struct Commit {
    added: HashSet<String>,
    removed: Vec<String>,
}

fn get_marker_id<'a>(file: &'a FileEntry, prefix: &str) -> Option<&'a str> {
    file.name.strip_prefix(prefix).filter(|id| is_number(id.strip_prefix("vacuum").unwrap_or(id)))
}

fn get_transaction_id(file_name: &str) -> Option<&str> {
    Some(file_name.split_once("-tid-")?.1.split_once('-')?.0)
}

/// Removes the uncommitted and the deleted files from `files`, which are all those of the directory `url`.
pub async fn remove_uncommitted_files(
    storage: &MetadataStorage,
    url: &str,
    files: &mut Vec<FileEntry>,
) -> Result<()> {
    let started_ids: HashSet<_> = files.iter().filter_map(|file| get_marker_id(file, "_started_")).collect();
    let (committed_ids, markers): (Vec<_>, Vec<_>) = files
        .iter()
        .filter_map(|file| {
            Some((get_marker_id(file, "_committed_")?, File::new(url, file, Partition::default())))
        })
        .unzip();
    if started_ids.is_empty() && markers.is_empty() {
        return Ok(());
    }
    let (mut added_names, mut excluded_names) = (HashMap::new(), HashSet::new());
    let apply_commit = |index: usize, content: &[u8]| {
        let commit: Commit = serde_json::from_slice(content)
            .map_err(|source| error!(InvalidData, "the commit marker is incomplete or invalid: {source}"))?;
        added_names.insert(committed_ids[index], commit.added);
        excluded_names.extend(commit.removed);
        Ok(())
    };
    read_log_files(storage, url, markers, apply_commit).await?;
    let pending_id = started_ids.iter().filter(|id| !added_names.contains_key(**id)).min();
    for name in files.iter().filter(|file| is_data_file(file)).map(|file| &*file.name) {
        let is_committed = match (get_transaction_id(name), pending_id) {
            _ if excluded_names.contains(name) => continue,
            (Some(id), _) => {
                added_names.get(id).map_or(!started_ids.contains(id), |added| added.contains(name))
            }
            (None, Some(id)) if !added_names.values().any(|added| added.contains(name)) => bail!(
                Unsupported,
                "{url} has an uncommitted transaction, _started_{id}, and file {name} may belong to it"
            ),
            (None, _) => true,
        };
        if !is_committed {
            excluded_names.insert(name.to_owned());
        }
    }
    files.retain(|file| !excluded_names.contains(&*file.name));
    Ok(())
}
