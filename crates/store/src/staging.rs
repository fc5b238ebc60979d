//! Deletes the staging files that a crash leaves in a directory store.
//!
//! An object `KEY` is written as `KEY#NUMBER` and then linked or renamed. Listings of objects omit such names.

use std::io;
use std::path::Path;
use std::time::Duration;

use plimsoll_protocol::{Result, error};

use crate::Store;
use crate::catalog::CATALOG_PREFIX;
use crate::history::{ACTIVITY_PREFIX, CANCELLATION_PREFIX, HISTORY_PREFIX};
use crate::manifest::MANIFEST_PREFIX;

const PREFIXES: [&str; 6] =
    ["", ACTIVITY_PREFIX, CANCELLATION_PREFIX, CATALOG_PREFIX, HISTORY_PREFIX, MANIFEST_PREFIX];
/// If a paused writer's staging file is deleted, another writer can reuse the name, and the first would then
/// commit the other's content. It cannot once the key exists, so any other staging file is kept this long.
const UNDECIDED_RETENTION: Duration = Duration::from_secs(24 * 3600);

impl Store {
    /// Deletes the staging files that are older than `timeout` and whose key exists, and the very old ones.
    pub(crate) async fn delete_staging_files(&self, timeout: Duration) -> Result<()> {
        let Some(root) = &self.directory else { return Ok(()) };
        for prefix in PREFIXES {
            let directory = root.join(prefix);
            let deletion = tokio::task::spawn_blocking(move || delete_in_directory(&directory, timeout));
            let outcome = self.run_request(prefix, deletion).await?;
            outcome.map_err(|source| {
                error!(Io, "cannot delete staging files in {}/{prefix}: {source}", self.url)
            })?;
        }
        Ok(())
    }
}

fn delete_in_directory(directory: &Path, timeout: Duration) -> io::Result<()> {
    for entry in skip_missing(directory.read_dir())?.into_iter().flatten() {
        let entry = entry?;
        let name = entry.file_name();
        let parts = name.to_str().and_then(|name| name.rsplit_once('#'));
        let Some((key, _)) = parts.filter(|(_, suffix)| suffix.parse::<u32>().is_ok()) else { continue };
        let Some(metadata) = skip_missing(entry.metadata())?.filter(|metadata| metadata.is_file()) else {
            continue;
        };
        let retention = if directory.join(key).exists() { timeout } else { UNDECIDED_RETENTION };
        if metadata.modified()?.elapsed().is_ok_and(|age| age > retention) {
            skip_missing(std::fs::remove_file(entry.path()))?;
        }
    }
    Ok(())
}

/// A directory appears with its first object, and a staging file's writer or another collector may remove it.
fn skip_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(source) if source.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
