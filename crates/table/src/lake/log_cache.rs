//! What has been read of the logs of recently used tables.

use std::sync::Arc;

use plimsoll_budget::{Pool, Reservation};
use plimsoll_protocol::Result;
use quick_cache::sync::Cache;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Revision;
use super::delta::DeltaLog;
use super::iceberg::IcebergLog;
use super::location::Format;

const LATEST_VERSION_BYTES: u64 = 3 << 30;
/// A client can name any number of earlier versions, so they do not compete with the latest ones.
const EARLIER_VERSION_BYTES: u64 = 256 << 20;
/// An allowance for a table's schema, and its list of commits or manifests.
const TABLE_BYTES: u64 = 2 << 20;
/// For each table. A list is reserved only once its size is known.
const CONCURRENT_EARLIER_LOADS: usize = 4;

/// Only the log of the table's format is used.
#[derive(Default)]
pub struct Logs {
    pub delta: DeltaLog,
    pub iceberg: IcebergLog,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct LogSize {
    pub metadata_bytes: u64,
    pub file_list_bytes: u64,
}

/// A table's name, and one of its versions.
pub type LogKey = (String, Revision);
type LogEntry = (Arc<Logs>, LogSize);

#[derive(Clone)]
struct LogWeighter {
    capacity_bytes: u64,
}

impl quick_cache::Weighter<LogKey, LogEntry> for LogWeighter {
    fn weight(&self, _: &LogKey, (_, size): &LogEntry) -> u64 {
        // One larger table is cached too.
        (TABLE_BYTES + size.metadata_bytes + size.file_list_bytes).min(self.capacity_bytes * 3 / 4)
    }
}

pub(crate) struct LogCache {
    latest_versions: Cache<LogKey, LogEntry, LogWeighter>,
    earlier_versions: Cache<LogKey, LogEntry, LogWeighter>,
    /// By the table's name.
    earlier_loads: Cache<String, Arc<Semaphore>>,
    /// The format that each URL last had.
    pub(super) formats: Cache<String, Format>,
}

impl Default for LogCache {
    fn default() -> Self {
        // The item count gives one shard, which holds the largest log.
        let [latest_versions, earlier_versions] = [LATEST_VERSION_BYTES, EARLIER_VERSION_BYTES]
            .map(|capacity_bytes| Cache::with_weighter(32, capacity_bytes, LogWeighter { capacity_bytes }));
        Self {
            latest_versions,
            earlier_versions,
            earlier_loads: Cache::new(1024),
            formats: Cache::new(16_384),
        }
    }
}

impl LogCache {
    fn select_cache(&self, (_, revision): &LogKey) -> &Cache<LogKey, LogEntry, LogWeighter> {
        if *revision == Revision::Latest { &self.latest_versions } else { &self.earlier_versions }
    }

    pub(super) fn get_or_create_logs(&self, key: &LogKey) -> Arc<Logs> {
        let create_entry = || Ok::<_, std::convert::Infallible>(LogEntry::default());
        let Ok((logs, _)) = self.select_cache(key).get_or_insert_with(key, create_entry);
        logs
    }

    pub(super) fn record_size(&self, key: LogKey, update_size: impl FnOnce(&mut LogSize)) {
        let cache = self.select_cache(&key);
        let Some((logs, known_size)) = cache.peek(&key) else { return };
        let mut size = known_size;
        update_size(&mut size);
        if size != known_size {
            cache.insert(key, (logs, size));
        }
    }

    pub(super) async fn acquire_earlier_load(&self, table_name: &str) -> OwnedSemaphorePermit {
        let create_permits =
            || Ok::<_, std::convert::Infallible>(Semaphore::new(CONCURRENT_EARLIER_LOADS).into());
        let Ok(permits) = self.earlier_loads.get_or_insert_with(table_name, create_permits);
        permits.acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Any two lists fit in `pool`, so that a statement can compare two versions of a table of any size.
    pub(super) fn reserve_earlier_list(&self, pool: &Pool, list_bytes: u64) -> Result<Reservation> {
        let (mut reservation, byte_count) =
            (pool.create_reservation(), (list_bytes as usize).min(pool.get_max_bytes() / 2));
        if reservation.resize(byte_count).is_err() {
            self.earlier_versions.clear();
            reservation.resize(byte_count)?;
        }
        Ok(reservation)
    }

    pub(super) fn evict_logs(&self, key: &LogKey) {
        self.select_cache(key).remove(key);
    }
}
