//! Shows from a local directory's change time that its entries are still those of an earlier listing.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_protocol::Result;
use plimsoll_storage::{Entries, is_local, limit_file_request, run_file_access};
use rustix::fs::{FsWord, fstatfs};

use super::tree::{CONCURRENT_LISTINGS, Directory, UnchangedContents};

/// The coarsest resolution of a file system's times. Two changes within it can have the same time.
const TIME_RESOLUTION: Duration = Duration::from_secs(2);
/// The file system type of FUSE, whose mounts of object stores invent the times of directories.
const FUSE_MAGIC: FsWord = 0x6573_5546;
const DIRECTORIES_PER_ACCESS: usize = 256;

/// Returns whether any change of the directory `url` after `start_time`, when its listing began, alters its change time.
pub fn is_settled(url: &str, entries: &Entries, start_time: SystemTime) -> bool {
    let limit = (start_time - TIME_RESOLUTION).duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    is_local(url) && entries.is_atomic && (1..limit.as_nanos() as i128).contains(&entries.change_times[1])
}

/// Returns the contents of those of the listed `directories` that need not be read again.
pub async fn list_unchanged_directories(directories: &[Arc<Directory>]) -> Result<UnchangedContents> {
    let settled =
        directories.iter().map(|directory| directory.get_contents()).filter(|contents| contents.is_settled);
    let chunks =
        Vec::from_iter(Vec::from_iter(settled.cloned()).chunks(DIRECTORIES_PER_ACCESS).map(<[_]>::to_vec));
    let checks = stream::iter(chunks).map(|mut chunk| async move {
        // An access that hangs delays later ones of the same URL, so this is not the URL by which a directory is listed.
        let url = format!("{}/.", chunk[chunk.len() - 1].group.url);
        let check_chunk = move || {
            chunk.retain(|contents| read_change_time(&contents.group.url) == Some(contents.change_times[1]));
            chunk
        };
        limit_file_request(&url, run_file_access(&url, check_chunk)).await?
    });
    let unchanged = checks.buffer_unordered(CONCURRENT_LISTINGS).try_concat().await?;
    Ok(unchanged.into_iter().map(|contents| (contents.group.url.clone(), contents)).collect())
}

fn read_change_time(url: &str) -> Option<i128> {
    // Opening the directory makes NFS revalidate its cached attributes.
    let directory = File::open(url.strip_prefix("file://")?).ok()?;
    let metadata = directory.metadata().ok()?;
    (fstatfs(&directory).ok()?.f_type != FUSE_MAGIC)
        .then(|| i128::from(metadata.ctime()) * 1_000_000_000 + i128::from(metadata.ctime_nsec()))
}
