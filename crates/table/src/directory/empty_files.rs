//! Tells an empty file that never had rows from one that a writer has truncated to overwrite it.

use std::collections::HashSet;
use std::fs::Metadata;
use std::time::Duration;

use plimsoll_protocol::Result;
use plimsoll_storage::{FileEntry, get_path, is_local, limit_file_request, run_file_access};

use super::names::{is_listed, is_parquet_name};
use crate::MetadataStorage;
use crate::partition::is_number;

/// `touch` sets the modification time of a file just after it creates it.
const CREATION_DURATION: Duration = Duration::from_millis(10);
/// How long an empty file counts as truncated, on a file system that records no creation times.
const MAX_WRITE_DURATION: Duration = Duration::from_secs(3600);

/// Markers, locks and logs are often truncated too. Their names have one of these words.
const MARKER_WORDS: &[&str] = &[
    "complete",
    "completed",
    "done",
    "err",
    "finished",
    "flag",
    "heartbeat",
    "lck",
    "lock",
    "log",
    "marker",
    "ok",
    "out",
    "pid",
    "ready",
    "stamp",
    "stderr",
    "stdout",
    "success",
    "trigger",
    "txt",
];

/// Why an empty file may have had rows.
#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    /// It has a Parquet extension, or its footer has been read.
    Certain,
    /// It is named as the data files of its directory are.
    SimilarName,
}

fn is_truncated(evidence: Evidence, metadata: &Metadata) -> bool {
    // Touching a marker again sets both times, and a truncation only one. A read just before that can set the other, so
    // a Parquet file is not taken for a marker.
    if evidence != Evidence::Certain && metadata.accessed().ok() == metadata.modified().ok() {
        return false;
    }
    match (metadata.created(), metadata.modified()) {
        (Ok(created), Ok(modified)) => modified > created + CREATION_DURATION,
        (_, modified) => modified.is_ok_and(|time| time.elapsed().unwrap_or_default() < MAX_WRITE_DURATION),
    }
}

/// What the names of a table's files tend to have in common.
#[derive(PartialEq, Eq, Hash)]
struct NamePattern<'a> {
    /// A number is no extension.
    extension: Option<&'a str>,
    has_digit: bool,
    has_marker_word: bool,
}

impl<'a> NamePattern<'a> {
    fn from_name(name: &'a str) -> Self {
        let mut words = name.split(|character: char| !character.is_ascii_alphabetic());
        Self {
            extension: name.rsplit_once('.').map(|(_, extension)| extension).filter(|text| !is_number(text)),
            has_digit: name.bytes().any(|byte| byte.is_ascii_digit()),
            has_marker_word: words.any(|word| is_listed(word, MARKER_WORDS)),
        }
    }
}

/// Removes the empty `files` of the directory `url`, but for the truncated data files, which fail their scans.
/// `is_leaf` is whether it belongs to one table and has no subdirectory. An object in a bucket is replaced atomically.
pub async fn remove_empty_files(
    storage: &MetadataStorage,
    url: &str,
    files: &mut Vec<FileEntry>,
    is_leaf: bool,
) -> Result<()> {
    files.retain(|file| file.bytes > 0 || is_local(url));
    if files.iter().all(|file| file.bytes > 0) {
        return Ok(());
    }
    let names = files.iter().filter(|file| file.bytes > 0).map(|file| &*file.name);
    let patterns = HashSet::<_>::from_iter(names.clone().map(NamePattern::from_name));
    let has_extensions = names.clone().any(is_parquet_name);
    let find_evidence = |name: &str| {
        if is_parquet_name(name) || storage.caches.footers.was_parquet_file(&format!("{url}/{name}")) {
            return Some(Evidence::Certain);
        }
        let pattern = NamePattern::from_name(name);
        // Hive and Trino number their files, and give them no extension.
        let is_numbered = !has_extensions && pattern.extension.is_none() && pattern.has_digit;
        let is_plausible = match pattern.has_marker_word {
            true => is_leaf && is_numbered,
            false => is_numbered || is_leaf && patterns.is_empty(),
        };
        (patterns.contains(&pattern) || is_plausible).then_some(Evidence::SimilarName)
    };
    let empty_names = files.iter().filter(|file| file.bytes == 0).map(|file| &file.name);
    let mut suspects =
        Vec::from_iter(empty_names.filter_map(|name| Some((name.clone(), find_evidence(name)?))));
    if !suspects.is_empty() {
        let path = get_path(url).to_owned();
        let examine_files = move || {
            // The scan of a file that cannot be examined has the error.
            suspects.retain(|(name, evidence)| {
                path.join(&**name).metadata().ok().is_none_or(|metadata| is_truncated(*evidence, &metadata))
            });
            suspects
        };
        suspects = limit_file_request(url, run_file_access(url, examine_files)).await??;
    }
    let truncated_names = HashSet::<_>::from_iter(suspects.into_iter().map(|(name, _)| name));
    files.retain(|file| file.bytes > 0 || truncated_names.contains(&file.name));
    Ok(())
}
