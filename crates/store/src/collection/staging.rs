//! Deletes the staging files that a crash leaves in a directory store.
//!
//! An object `KEY` is written as `KEY#NUMBER` and then linked or renamed. Listings of objects omit such names.

use std::io;
use std::path::Path;
use std::time::{Duration, SystemTime};

use plimsoll_protocol::Result;

use crate::Store;
use crate::objects::clock::is_expired;
use crate::objects::layout::is_store_key;
use crate::objects::skip_missing;

/// If a paused writer's staging file is deleted, another writer can reuse the name, and the first would then
/// commit the other's content. It cannot once the key exists, so any other staging file is kept this long.
const UNDECIDED_RETENTION: Duration = Duration::from_secs(24 * 3600);

impl Store {
    /// Deletes the staging files directly under `prefix` that are older than `timeout` and whose key exists, and the
    /// very old ones. `now` is the store's time.
    pub(crate) async fn delete_staging_files(
        &self,
        prefix: &str,
        now: SystemTime,
        timeout: Duration,
    ) -> Result<()> {
        let key_prefix = if prefix.is_empty() { String::new() } else { format!("{prefix}/") };
        self.access_directory(prefix, move |directory| {
            delete_in_directory(directory, &key_prefix, now, timeout)
        })
        .await
    }
}

fn delete_in_directory(
    directory: &Path,
    key_prefix: &str,
    now: SystemTime,
    timeout: Duration,
) -> io::Result<()> {
    for entry in skip_missing(directory.read_dir())?.into_iter().flatten() {
        let entry = entry?;
        let name = entry.file_name();
        let parts = name.to_str().and_then(|name| name.rsplit_once('#'));
        let Some((key, _)) = parts.filter(|(key, suffix)| {
            suffix.parse::<u32>().is_ok() && is_store_key(&format!("{key_prefix}{key}"))
        }) else {
            continue;
        };
        let Some(metadata) = skip_missing(entry.metadata())?.filter(|metadata| metadata.is_file()) else {
            continue;
        };
        let retention = if directory.join(key).exists() { timeout } else { UNDECIDED_RETENTION };
        if is_expired(metadata.modified()?, now, retention) {
            skip_missing(std::fs::remove_file(entry.path()))?;
        }
    }
    Ok(())
}
