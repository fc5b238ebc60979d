//! Finds a consistent listing of a tree of directories that writers may be changing.
//!
//! One pass over the tree is not atomic: it misses a file that moves from a directory that it has yet to list into
//! one that it has listed. So the tree is listed until a later pass confirms an earlier one (journal/table-snapshots.md).

use std::collections::HashMap;
use std::sync::Arc;

use futures::TryStreamExt;
use plimsoll_protocol::{ErrorKind, Result, bail};

use super::change_times::list_unchanged_directories;
use super::contents::Contents;
use super::links::list_distinct_files;
use super::tree::{Directory, DirectoryFilter};
use crate::MetadataStorage;
use crate::file::load_footers;
use crate::snapshot::compare_urls;

const MAX_PASS_COUNT: usize = 12;
/// The search for a table's first rows lists one directory at a time, so it gives up early.
const MAX_SEARCHED_DIRECTORY_COUNT: usize = 32;
const MAX_SEARCHED_FILE_COUNT: usize = 32;

/// Returns the directories that pass `filter` in scan order, or only enough of them for the first `row_limit` rows.
pub async fn list_directories(
    storage: &MetadataStorage,
    root: &Arc<Directory>,
    filter: DirectoryFilter<'_>,
    row_limit: Option<u64>,
) -> Result<Vec<Arc<Directory>>> {
    if let Some(row_count) = row_limit.filter(|_| !root.get_known_directories().is_empty())
        && let Some(last_url) = find_last_url(storage, root, row_count).await?
    {
        let is_needed = |directory: &Directory| compare_urls(&directory.url, &last_url).is_le();
        let directories = list_consistently(storage, root, &is_needed).await?;
        // Links may lead to one file twice, which the search then counts twice.
        if find_last_url(storage, &directories[0], row_count).await?.as_ref() == Some(&last_url)
            && list_distinct_files(storage, &directories)
                .iter()
                .eq(directories.iter().map(|directory| &directory.get_contents().group))
        {
            return Ok(directories);
        }
    }
    list_consistently(storage, root, filter).await
}

/// Returns the URL of a directory by whose end a scan of the whole table has read `row_count` rows.
async fn find_last_url(
    storage: &MetadataStorage,
    root: &Arc<Directory>,
    mut row_count: u64,
) -> Result<Option<String>> {
    let search = async {
        let mut pending = vec![root.clone()];
        for _ in 0..MAX_SEARCHED_DIRECTORY_COUNT {
            let Some(directory) = pending.pop() else { break };
            pending.extend(directory.load_listing(storage).await?.directories.iter().rev().cloned());
            let group = directory.get_contents().group.clone();
            let files =
                (0..group.files.len().min(MAX_SEARCHED_FILE_COUNT)).map(move |index| group.get_file(index));
            let mut footers = load_footers(storage, files);
            while let Some((_, footer)) = footers.try_next().await? {
                row_count = row_count.saturating_sub(footer.get_row_count());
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

/// Returns the directories that pass `filter`, listed consistently and in scan order. `root` may be partly listed.
async fn list_consistently(
    storage: &MetadataStorage,
    root: &Arc<Directory>,
    filter: DirectoryFilter<'_>,
) -> Result<Vec<Arc<Directory>>> {
    let (mut root, mut directories) =
        (root.clone(), allow_source_change(root.list_tree(storage, filter).await)?);
    let mut changes = Vec::new();
    for pass_count in 2..=MAX_PASS_COUNT {
        match directories.as_deref() {
            Some([]) => return Ok(Vec::new()),
            Some([only]) if only.get_contents().is_atomic => return Ok(vec![only.clone()]),
            _ => {}
        }
        let unchanged = list_unchanged_directories(directories.as_deref().unwrap_or_default()).await?;
        let next_root = root.start_next_pass(unchanged);
        let next_directories = allow_source_change(next_root.list_tree(storage, filter).await)?;
        let passes = directories.as_ref().zip(next_directories.as_ref());
        changes.push(passes.map_or(Change::Removal, |(earlier, later)| compare_passes(earlier, later)));
        // A table that receives files continuously has no two equal passes. The middle one of three has every file
        // that the first has, and none that had moved away by the third.
        let is_confirmed = matches!(changes[..], [.., Change::None] | [.., Change::Growth, Change::Growth]);
        // Lock files, and file systems that invent a directory's times, make every change transient.
        if is_confirmed || pass_count == MAX_PASS_COUNT && !changes.contains(&Change::Removal) {
            return Ok(directories.expect("a pass that failed is a removal"));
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
        later.iter().map(|directory| (&directory.url, directory.get_contents())).collect();
    let compare_directory = |directory: &Arc<Directory>| {
        later
            .get(&directory.url)
            .map_or(Change::Removal, |later| compare_listings(directory.get_contents(), later))
    };
    earlier.iter().map(compare_directory).max().unwrap_or(Change::None)
}

fn compare_listings(earlier: &Contents, later: &Contents) -> Change {
    let mut later_files = later.group.files.iter();
    if earlier.group != later.group {
        let is_subset = earlier.group.files.iter().all(|file| later_files.any(|other| other == file));
        return if is_subset { Change::Growth } else { Change::Removal };
    }
    match (earlier.entry_hash == later.entry_hash, earlier.change_times[0] == later.change_times[1]) {
        (true, true) => Change::None,
        (true, false) => Change::Transient,
        (false, _) => Change::Growth,
    }
}
