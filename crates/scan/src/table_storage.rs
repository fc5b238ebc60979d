//! Storage, with the prefetching and the cache that scans need.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::Result;
use plimsoll_storage::{Fetcher, Storage};
use tokio::runtime::Handle;

use crate::InputCache;

/// An access that outlasts this counts as stalled, and so does a scan of a bucket that delivers nothing for
/// this long. It is below the time in which a bucket's request fails.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);
const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct TableStorage {
    storage: Storage,
    check_cancellation: fn() -> Result<()>,
    pub(crate) fetcher: Arc<Fetcher>,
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
            fetcher: Arc::default(),
            prefetch_bytes: 4 << 20,
            input_cache: None,
        }
    }

    /// Sizes prefetching for a worker's scratch, and keeps few idle connections, since each retains a buffer.
    pub fn fit_to_scratch(self, scratch_bytes: usize) -> Self {
        let prefetch_bytes = (scratch_bytes / 4).clamp(2 << 20, 64 << 20);
        let storage = self.storage.with_idle_connection_limit(2 * (prefetch_bytes >> 20));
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

    /// Returns whether an access has outlasted `STALL_TIMEOUT`, in which case a worker gives up all its queries.
    /// A file access cannot be interrupted. A bucket's can, but each query would wait for its own timeout in turn.
    pub fn is_stalled(&self) -> bool {
        self.storage.get_stall_duration().max(self.fetcher.get_stall_duration()) > STALL_TIMEOUT
    }
}

impl Deref for TableStorage {
    type Target = Storage;

    fn deref(&self) -> &Storage {
        &self.storage
    }
}
