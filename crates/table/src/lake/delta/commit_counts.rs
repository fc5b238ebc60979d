//! Notices a commit that is truncated between two lines, if its first line counts its actions.
//!
//! Only the counts of delta-rs are used. Spark's `numFiles` can exceed the actions of a valid commit.

use plimsoll_protocol::{Result, bail};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct FirstAction {
    commit_info: CommitInfo,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct CommitInfo {
    operation_metrics: Metrics,
}

#[derive(Deserialize)]
struct Metrics {
    /// It includes the files of the change data feed.
    #[serde(alias = "num_target_files_added")]
    num_added_files: u32,
    #[serde(alias = "num_target_files_removed")]
    num_removed_files: u32,
}

pub fn check_action_count(json: &[u8]) -> Result<()> {
    let mut lines = json.split(|&byte| byte == b'\n');
    let Some(Ok(FirstAction { commit_info })) = lines.next().map(serde_json::from_slice) else {
        return Ok(());
    };
    let Metrics { num_added_files, num_removed_files } = commit_info.operation_metrics;
    let is_file_action = |line: &&[u8]| {
        let key = line.split(|&byte| byte == b'"').nth(1);
        matches!(key, Some(b"add" | b"remove" | b"cdc"))
    };
    let action_count = lines.filter(is_file_action).count();
    let expected_count = num_added_files as usize + num_removed_files as usize;
    if action_count < expected_count {
        bail!(
            DataCorrupted,
            "the commit has {action_count} of the {expected_count} file actions that it counts"
        );
    }
    Ok(())
}
