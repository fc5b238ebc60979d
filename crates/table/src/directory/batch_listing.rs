//! Lists many small directories of a bucket with one request for each page of keys, instead of one for each directory.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_protocol::Result;
use plimsoll_storage::is_local;

use super::tree::{CONCURRENT_LISTINGS, Directory};
use crate::MetadataStorage;
use crate::file::run_in_parallel;

/// A full page costs about as much as listing this many directories one by one.
const MIN_BATCH_LENGTH: usize = 4;
/// Batches take two round trips, since the first page shows how many directories fit in one.
const MAX_UNBATCHED_COUNT: usize = 2 * CONCURRENT_LISTINGS;
/// How long a statement waits for the batches of others, which it can use if they began after it arrived.
const LOCK_TIMEOUT: Duration = Duration::from_secs(15);

/// A directory, after its URL with a final slash. These sort as the bucket's keys do.
type Member = (String, Arc<Directory>);

/// Lists those of `directories`, none of which contains another, for which that pays. The caller lists the rest.
pub async fn list_in_batches(
    storage: &MetadataStorage,
    root_url: &str,
    directories: &[Arc<Directory>],
) -> Result<()> {
    if directories.len() <= MAX_UNBATCHED_COUNT || is_local(root_url) {
        return Ok(());
    }
    let list_members = || {
        let unlisted = directories.iter().filter(|directory| !directory.adopt_shared_listing(storage));
        Vec::from_iter(unlisted.map(|directory| (format!("{}/", directory.url), directory.clone())))
    };
    if list_members().len() <= MAX_UNBATCHED_COUNT {
        return Ok(());
    }
    let lock = storage.caches.listings.get_batch_lock(root_url);
    let _guard = tokio::time::timeout(LOCK_TIMEOUT, lock.lock()).await;
    let mut members = list_members();
    if members.len() <= MAX_UNBATCHED_COUNT {
        return Ok(());
    }
    members.sort_by(|left, right| left.0.cmp(&right.0));
    let batch_length = list_batch(storage, root_url, &members).await?;
    if batch_length < MIN_BATCH_LENGTH {
        return Ok(());
    }
    let batches = Vec::from_iter(members[batch_length..].chunks(batch_length).map(<[Member]>::to_vec));
    let listings = stream::iter(batches).map(|mut batch| {
        let (storage, root_url) = (storage.clone(), root_url.to_owned());
        run_in_parallel(async move {
            let mut listed_count = batch_length;
            while listed_count.min(batch.len()) >= MIN_BATCH_LENGTH {
                listed_count = list_batch(&storage, &root_url, &batch).await?;
                batch.drain(..listed_count);
            }
            Ok(())
        })
    });
    listings.buffer_unordered(CONCURRENT_LISTINGS).try_collect().await
}

/// Returns how many of the first `members` one request covered.
async fn list_batch(storage: &MetadataStorage, root_url: &str, members: &[Member]) -> Result<usize> {
    let urls = Vec::from_iter(members.iter().map(|(url, _)| url.as_str()));
    let start_time = Instant::now();
    // A directory's own listing reports an error, and tells an empty directory from a removed one.
    let listings = storage.list_leading_directories(root_url, &urls).await.unwrap_or_default();
    let covered_count = listings.len();
    for ((_, directory), entries) in members.iter().zip(listings) {
        if !entries.files.is_empty() || !entries.directories.is_empty() {
            directory.set_entries(storage, entries, start_time).await?;
        }
    }
    Ok(covered_count)
}
