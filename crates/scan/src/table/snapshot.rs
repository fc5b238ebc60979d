//! Finds a consistent listing of a tree of directories that writers may be changing.
//!
//! One pass over the tree is not atomic: it misses a file that moves from a directory that it has yet to list into
//! one that it has listed. So the tree is listed until a later pass confirms an earlier one (journal/table-snapshots.md).

use std::collections::HashMap;
use std::sync::Arc;

use plimsoll_protocol::{ErrorKind, Result, bail};

use super::directory::{Directory, DirectoryFilter, Listing};
use crate::TableStorage;

const MAX_PASS_COUNT: usize = 12;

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
pub async fn take_snapshot(
    storage: &TableStorage,
    root: &Arc<Directory>,
    filter: DirectoryFilter<'_>,
) -> Result<Arc<Directory>> {
    let list_tree = async |root: &Arc<Directory>| match root.list_tree(storage, filter).await {
        Err(error) if error.kind == ErrorKind::SourceChanged => Ok(None),
        outcome => outcome.map(Some),
    };
    let (mut root, mut directories) = (root.clone(), list_tree(root).await?);
    let mut changes = Vec::new();
    for pass_count in 2..=MAX_PASS_COUNT {
        match directories.as_deref() {
            Some([]) => return Ok(root),
            Some([only]) if only.get_listing().is_atomic => return Ok(root),
            _ => {}
        }
        let next_root = root.clone_unlisted();
        let next_directories = list_tree(&next_root).await?;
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
