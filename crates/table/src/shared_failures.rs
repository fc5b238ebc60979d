//! Gives the failure of a read to the calls that waited for it, which would otherwise time out one after another.

use std::sync::Arc;
use std::time::Instant;

use plimsoll_protocol::{Error, ErrorKind, Result};

const MAX_URL_COUNT: usize = 1024;

/// The latest failure of the storage for each URL, and when it ended.
pub(crate) struct SharedFailures(quick_cache::sync::Cache<Arc<str>, (Instant, Error)>);

impl Default for SharedFailures {
    fn default() -> Self {
        Self(quick_cache::sync::Cache::new(MAX_URL_COUNT))
    }
}

impl SharedFailures {
    /// Fails if a read of `url` has failed since `wait_start`.
    pub fn check_failure(&self, url: &str, wait_start: Instant) -> Result<()> {
        self.0.get(url).filter(|(time, _)| *time > wait_start).map_or(Ok(()), |(_, error)| Err(error))
    }

    pub fn record_failure(&self, url: &str, error: &Error) {
        if error.kind == ErrorKind::Io {
            self.0.insert(url.into(), (Instant::now(), error.clone()));
        }
    }

    /// Returns `reading`, which fails at once if another read of `url` has failed between this call and its start.
    pub fn share_failure<T>(
        &self,
        url: &str,
        reading: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>> {
        let wait_start = Instant::now();
        async move {
            self.check_failure(url, wait_start)?;
            reading.await.inspect_err(|error| self.record_failure(url, error))
        }
    }
}
