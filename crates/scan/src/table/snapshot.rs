//! Finds a consistent listing of a tree of directories that writers may be changing.
//!
//! One pass over the tree is not atomic: it misses a file that moves from a directory that it has yet to list into
//! one that it has listed. So the tree is listed until a later pass confirms an earlier one (journal/table-snapshots.md).

use std::collections::HashMap;
use std::sync::Arc;

use futures::TryStreamExt;
use plimsoll_protocol::{ErrorKind, Result, bail};

use super::directory::{Directory, DirectoryFilter, Listing};
use super::file::{FileList, load_footers};
use crate::TableStorage;

const MAX_PASS_COUNT: usize = 12;
/// The search for a table's first rows lists one directory at a time, so it gives up early.
const MAX_SEARCHED_DIRECTORY_COUNT: usize = 32;
const MAX_SEARCHED_FILE_COUNT: usize = 32;

pub struct Snapshot {
    pub root: Arc<Directory>,
    /// The URL of the last directory in scan order that the statement needs, if it needs only the first rows.
    last_url: Option<String>,
    /// If set, these listed directories replace the tree below `root`.
    directories: Option<Vec<Arc<Directory>>>,
}

impl Snapshot {
    pub fn from_directories(root: Arc<Directory>, directories: Vec<Arc<Directory>>) -> Self {
        Self { root, last_url: None, directories: Some(directories) }
    }

    /// Covers the directories that pass `filter`, or only enough of them for the first `row_limit` rows.
    pub async fn create(
        storage: &TableStorage,
        root: &Arc<Directory>,
        filter: DirectoryFilter<'_>,
        row_limit: Option<u64>,
    ) -> Result<Self> {
        if let Some(row_count) = row_limit.filter(|_| !root.get_known_directories().is_empty())
            && let Some(last_url) = find_last_url(storage, root, row_count).await?
        {
            let root =
                list_consistently(storage, root, &|directory| Ok(directory.compare_url(&last_url).is_le()))
                    .await?;
            if find_last_url(storage, &root, row_count).await?.as_ref() == Some(&last_url) {
                return Ok(Self { root, last_url: Some(last_url), directories: None });
            }
        }
        Ok(Self { root: list_consistently(storage, root, filter).await?, last_url: None, directories: None })
    }

    /// `filter` passes no directory that the snapshot's filter rejected, so this makes no request.
    pub async fn select_files(
        &self,
        storage: &TableStorage,
        filter: DirectoryFilter<'_>,
    ) -> Result<FileList> {
        if let Some(directories) = &self.directories {
            let select = |directory: &Arc<Directory>| {
                filter(directory).map(|is_selected| is_selected.then(|| directory.clone())).transpose()
            };
            return directories.iter().filter_map(select).collect::<Result<_>>().map(FileList::new);
        }
        let is_selected = |directory: &Directory| {
            Ok(self.last_url.as_ref().is_none_or(|url| directory.compare_url(url).is_le())
                && filter(directory)?)
        };
        self.root.list_tree(storage, &is_selected).await.map(FileList::new)
    }
}

/// Returns the URL of a directory by whose end a scan of the whole table has read `row_count` rows.
async fn find_last_url(
    storage: &TableStorage,
    root: &Arc<Directory>,
    mut row_count: u64,
) -> Result<Option<String>> {
    let search = async {
        let mut pending = vec![root.clone()];
        for _ in 0..MAX_SEARCHED_DIRECTORY_COUNT {
            let Some(directory) = pending.pop() else { break };
            pending.extend(directory.load_listing(storage).await?.directories.iter().rev().cloned());
            let files = FileList::new(vec![directory.clone()]).iterate_files().take(MAX_SEARCHED_FILE_COUNT);
            let mut footers = load_footers(storage, files);
            while let Some((_, footer)) = footers.try_next().await? {
                row_count = footer
                    .row_groups
                    .iter()
                    .fold(row_count, |count, row_group| count.saturating_sub(row_group.row_count));
                if row_count == 0 {
                    return Ok(Some(directory.url.clone()));
                }
            }
        }
        Ok(None)
    };
    Ok(allow_source_change(search.await)?.flatten())
}

fn allow_source_change<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.kind == ErrorKind::SourceChanged => Ok(None),
        other => other.map(Some),
    }
}

/// How a pass differs from the one before it, in order of severity.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    None,
    /// Entries differ, but every file of the table remains.
    Growth,
    /// A directory was modified and has the same entries, so a file may have been moved into it and out again.
    Transient,
    Removal,
}

/// Returns a tree in which the directories that pass `filter` are listed consistently. `root` may be partly listed.
async fn list_consistently(
    storage: &TableStorage,
    root: &Arc<Directory>,
    filter: DirectoryFilter<'_>,
) -> Result<Arc<Directory>> {
    let (mut root, mut directories) =
        (root.clone(), allow_source_change(root.list_tree(storage, filter).await)?);
    let mut changes = Vec::new();
    for pass_count in 2..=MAX_PASS_COUNT {
        match directories.as_deref() {
            Some([]) => return Ok(root),
            Some([only]) if only.get_listing().is_atomic => return Ok(root),
            _ => {}
        }
        let next_root = root.clone_unlisted();
        let next_directories = allow_source_change(next_root.list_tree(storage, filter).await)?;
        let passes = directories.as_ref().zip(next_directories.as_ref());
        changes.push(passes.map_or(Change::Removal, |(earlier, later)| compare_passes(earlier, later)));
        // A table that receives files continuously has no two equal passes. The middle one of three has every file
        // that the first has, and none that had moved away by the third.
        let is_confirmed = matches!(changes[..], [.., Change::None] | [.., Change::Growth, Change::Growth]);
        // Lock files, and file systems that invent a directory's times, make every change transient.
        if is_confirmed || pass_count == MAX_PASS_COUNT && !changes.contains(&Change::Removal) {
            return Ok(root);
        }
        (root, directories) = (next_root, next_directories);
    }
    bail!(
        SourceChanged,
        "files of {} were moved, modified or removed during each of {MAX_PASS_COUNT} listings",
        root.url
    )
}

fn compare_passes(earlier: &[Arc<Directory>], later: &[Arc<Directory>]) -> Change {
    let later: HashMap<_, _> =
        later.iter().map(|directory| (&directory.url, directory.get_listing())).collect();
    let compare_directory = |directory: &Arc<Directory>| {
        later
            .get(&directory.url)
            .map_or(Change::Removal, |later| compare_listings(directory.get_listing(), later))
    };
    earlier.iter().map(compare_directory).max().unwrap_or(Change::None)
}

fn compare_listings(earlier: &Listing, later: &Listing) -> Change {
    let mut later_files = later.files.iter();
    if earlier.files != later.files {
        let is_subset = earlier.files.iter().all(|file| later_files.any(|other| other == file));
        return if is_subset { Change::Growth } else { Change::Removal };
    }
    match (earlier.entry_hash == later.entry_hash, earlier.change_times[0] == later.change_times[1]) {
        (true, true) => Change::None,
        (true, false) => Change::Transient,
        (false, _) => Change::Growth,
    }
}
