//! Tells an empty file that never had rows from one that a writer has truncated to overwrite it.

use std::fs::Metadata;
use std::time::Duration;

use plimsoll_protocol::Result;
use plimsoll_storage::{FileEntry, get_path, is_local, limit_file_request, run_file_access};

use super::names::is_parquet_name;

/// `touch` sets the modification time of a file just after it creates it.
const CREATION_DURATION: Duration = Duration::from_millis(10);
/// How long an empty file counts as truncated, on a file system that records no creation times.
const MAX_WRITE_DURATION: Duration = Duration::from_secs(3600);

fn is_truncated(name: &str, metadata: &Metadata) -> bool {
    // Touching a marker again sets both times, and a truncation only one. A read just before that can set the other, so
    // a Parquet file is not taken for a marker.
    if !is_parquet_name(name) && metadata.accessed().ok() == metadata.modified().ok() {
        return false;
    }
    match (metadata.created(), metadata.modified()) {
        (Ok(created), Ok(modified)) => modified > created + CREATION_DURATION,
        (_, modified) => modified.is_ok_and(|time| time.elapsed().unwrap_or_default() < MAX_WRITE_DURATION),
    }
}

/// Removes the empty `files` of the directory `url`, but for the truncated data files, which fail their scans.
/// An object in a bucket is replaced atomically.
pub async fn remove_empty_files(url: &str, files: &mut Vec<FileEntry>) -> Result<()> {
    // Hive and Trino number their files, and give them no extension. Markers, locks and logs are often truncated too.
    let has_extensions = files.iter().any(|file| file.bytes > 0 && is_parquet_name(&file.name));
    let is_data_name = |name: &str| {
        is_parquet_name(name)
            || !has_extensions && !name.contains('.') && name.bytes().any(|byte| byte.is_ascii_digit())
    };
    files.retain(|file| file.bytes > 0 || is_local(url) && is_data_name(&file.name));
    if files.iter().any(|file| file.bytes == 0) {
        let (path, mut examined) = (get_path(url).to_owned(), std::mem::take(files));
        let examine_files = move || {
            // The scan of a file that cannot be examined has the error.
            examined.retain(|file| {
                file.bytes > 0
                    || path
                        .join(&*file.name)
                        .metadata()
                        .ok()
                        .is_none_or(|metadata| is_truncated(&file.name, &metadata))
            });
            examined
        };
        *files = limit_file_request(url, run_file_access(url, examine_files)).await??;
    }
    Ok(())
}
