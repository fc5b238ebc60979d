//! Notices a commit that is truncated between two lines, by the totals in its first line or by Hadoop's checksum file.

use std::collections::HashMap;

use plimsoll_protocol::{Result, bail};
use serde::Deserialize;
use serde_json::{Map, Value};

/// A checksum file has this, the length of a chunk, and then the CRC-32 of each chunk.
const HADOOP_MAGIC: &[u8] = b"crc\0";

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct FirstAction {
    commit_info: CommitInfo,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct CommitInfo {
    operation_metrics: Map<String, Value>,
}

#[derive(Deserialize)]
struct FileAction {
    size: Option<u64>,
    stats: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct RowCount {
    num_records: u64,
}

impl CommitInfo {
    /// Returns the first of the metrics `names` that the commit has. Spark writes them as strings.
    fn get_metric(&self, names: &[&str]) -> Option<u64> {
        let value = names.iter().find_map(|&name| self.operation_metrics.get(name))?;
        value.as_u64().or_else(|| value.as_str()?.parse().ok())
    }
}

impl FileAction {
    fn get_row_count(&self) -> Option<u64> {
        serde_json::from_str::<RowCount>(self.stats.as_ref()?).ok().map(|count| count.num_records)
    }
}

fn select_actions<'a>(json: &'a [u8], kinds: &'a [&str]) -> impl Iterator<Item = &'a [u8]> {
    json.split(|&byte| byte == b'\n').filter(|line| {
        let key = line.split(|&byte| byte == b'"').nth(1);
        kinds.iter().any(|kind| key == Some(kind.as_bytes()))
    })
}

/// Returns `None` if `get_value` does for any of the actions of these `kinds`.
fn sum_actions(json: &[u8], kinds: &[&str], get_value: fn(&FileAction) -> Option<u64>) -> Option<u64> {
    select_actions(json, kinds).try_fold(0u64, |sum, line| {
        let members: HashMap<String, FileAction> = serde_json::from_slice(line).ok()?;
        sum.checked_add(get_value(members.values().next()?)?)
    })
}

pub fn check_action_count(json: &[u8]) -> Result<()> {
    let first_line = json.split(|&byte| byte == b'\n').next().unwrap_or_default();
    let Ok(FirstAction { commit_info: info }) = serde_json::from_slice(first_line) else { return Ok(()) };
    let check_count = |kinds: &[&str], expected_count: Option<u64>, is_confirmed: &dyn Fn() -> bool| {
        let action_count = select_actions(json, kinds).count() as u64;
        match expected_count.filter(|&count| action_count < count && is_confirmed()) {
            Some(count) => {
                bail!(
                    DataCorrupted,
                    "the commit has {action_count} of the {count} file actions that it counts"
                )
            }
            None => Ok(()),
        }
    };
    // The counts of delta-rs are exact, and include the files of the change data feed.
    let exact_counts = info
        .get_metric(&["num_added_files", "num_target_files_added"])
        .zip(info.get_metric(&["num_removed_files", "num_target_files_removed"]));
    if let Some((added_count, removed_count)) = exact_counts {
        return check_count(&["add", "remove", "cdc"], added_count.checked_add(removed_count), &|| true);
    }
    // Spark also counts files without rows, which have no action, so rows or bytes must be missing too.
    let is_short = |kinds: &[&str], names: &[&str], get_value| {
        info.get_metric(names)
            .is_some_and(|total| sum_actions(json, kinds, get_value).is_some_and(|sum| sum < total))
    };
    let (added, removed, get_size) = (&["add", "cdc"], &["remove"], |action: &FileAction| action.size);
    check_count(added, info.get_metric(&["numAddedFiles", "numTargetFilesAdded", "numFiles"]), &|| {
        is_short(added, &["numOutputRows"], FileAction::get_row_count)
            || is_short(added, &["numAddedBytes", "numTargetBytesAdded"], get_size)
    })?;
    check_count(removed, info.get_metric(&["numRemovedFiles", "numTargetFilesRemoved"]), &|| {
        is_short(removed, &["numRemovedBytes", "numTargetBytesRemoved"], get_size)
    })
}

/// Fails if `json` is only the start of the file that `checksums` describe. Those of another file are ignored.
pub fn check_hadoop_checksums(json: &[u8], checksums: &[u8]) -> Result<()> {
    let words = checksums.strip_prefix(HADOOP_MAGIC).unwrap_or_default().as_chunks().0;
    let mut words = words.iter().map(|&word| u32::from_be_bytes(word));
    let Some(chunk_bytes @ 1..) = words.next() else { return Ok(()) };
    let mut chunks = json.chunks_exact(chunk_bytes as usize);
    // Only a whole chunk shows that the checksums are this file's.
    if chunks.len() > 0
        && chunks.all(|chunk| words.next() == Some(crc32fast::hash(chunk)))
        && let Some(last_word) = words.next()
        && (words.len() > 0 || last_word != crc32fast::hash(chunks.remainder()))
    {
        bail!(DataCorrupted, "the commit is shorter than the hidden .crc file beside it describes");
    }
    Ok(())
}
