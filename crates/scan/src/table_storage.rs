//! Storage, with the prefetching and the cache that scans need.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use plimsoll_protocol::Result;
use plimsoll_protocol::failure::Resource;
use plimsoll_storage::{Fetcher, Storage, identify_location};
use tokio::runtime::Handle;

use crate::InputCache;

/// The fetchers of unused tables are dropped beyond this many.
const MAX_FETCHER_COUNT: usize = 64;
const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(250);

type FetcherKey = (Resource, Arc<str>);

#[derive(Clone)]
pub struct TableStorage {
    storage: Storage,
    check_cancellation: fn() -> Result<()>,
    /// By bucket and table, so that a slow or throttled scan delays no request for another table.
    fetchers: Arc<Mutex<BTreeMap<FetcherKey, Arc<Fetcher>>>>,
    /// The table that a scan reads through this handle.
    table_name: Arc<str>,
    /// The bytes that one scan requests ahead of its decoders.
    pub(crate) prefetch_bytes: usize,
    pub(crate) input_cache: Option<Arc<InputCache>>,
}

impl TableStorage {
    /// Takes the arguments of [`Storage::new`].
    pub fn new(runtime: Handle, before_io: fn()) -> Self {
        Self {
            storage: Storage::new(runtime, before_io),
            check_cancellation: || Ok(()),
            fetchers: Arc::default(),
            table_name: Arc::default(),
            prefetch_bytes: 4 << 20,
            input_cache: None,
        }
    }

    /// Sizes prefetching for a worker's scratch, and keeps few idle connections, since each retains a buffer.
    pub fn fit_to_worker(self, thread_count: usize, scratch_bytes: usize, unreserved_bytes: usize) -> Self {
        let prefetch_bytes = (scratch_bytes / 4).clamp(2 << 20, 64 << 20);
        let storage = self
            .storage
            .with_idle_connection_limit(2 * (prefetch_bytes >> 20))
            .with_file_threads(thread_count, unreserved_bytes);
        Self { storage, prefetch_bytes, ..self }
    }

    pub fn with_input_cache(self, input_cache: Option<InputCache>) -> Self {
        Self { input_cache: input_cache.map(Arc::new), ..self }
    }

    /// `check_cancellation` fails if the calling thread's task is cancelled. It must not block.
    pub fn with_cancellation_check(self, check_cancellation: fn() -> Result<()>) -> Self {
        Self { check_cancellation, ..self }
    }

    /// Like [`Storage::block_on`], but fails once the calling task is cancelled.
    pub(crate) fn wait_for_request<T>(&self, mut request: impl Future<Output = T> + Unpin) -> Result<T> {
        self.block_on(async {
            loop {
                match tokio::time::timeout(CANCELLATION_CHECK_INTERVAL, &mut request).await {
                    Ok(output) => return Ok(output),
                    Err(_) => (self.check_cancellation)()?,
                }
            }
        })
    }

    /// The [`plimsoll_storage::CheckWait`] of a task: it releases the CPU, and fails once the task is cancelled.
    pub(crate) fn check_wait(&self) -> Result<()> {
        self.notify_before_io();
        (self.check_cancellation)()
    }

    pub(crate) fn with_table_name(self, table_name: &str) -> Self {
        Self { table_name: table_name.into(), ..self }
    }

    pub(crate) fn get_fetcher(&self, url: &str) -> Arc<Fetcher> {
        let (mut fetchers, resource) = (self.fetchers.lock(), identify_location(url));
        if fetchers.len() > MAX_FETCHER_COUNT {
            fetchers.retain(|_, fetcher| Arc::strong_count(fetcher) > 1);
        }
        fetchers.entry((resource, self.table_name.clone())).or_insert_with(|| Fetcher::new(resource)).clone()
    }

    /// Returns the buckets of tables that have just answered.
    pub fn list_delivering_resources(&self) -> Vec<Resource> {
        let mut resources = Vec::new();
        for fetcher in self.fetchers.lock().values() {
            if fetcher.health.has_recent_answer() && !resources.contains(&fetcher.resource) {
                resources.push(fetcher.resource);
            }
        }
        resources
    }

    /// Returns the mounts and buckets of tables that do not answer.
    pub fn list_outages(&self) -> Vec<Resource> {
        let (mut outages, fetchers) = (self.read_threads.list_outages(), self.fetchers.lock());
        outages.extend(
            fetchers.values().filter(|fetcher| fetcher.health.has_outage()).map(|fetcher| fetcher.resource),
        );
        outages
    }
}

impl Deref for TableStorage {
    type Target = Storage;

    fn deref(&self) -> &Storage {
        &self.storage
    }
}
