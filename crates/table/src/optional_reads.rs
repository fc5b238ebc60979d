//! Reads that only check a statement's other inputs, and so must neither fail it nor delay it much.

use std::time::{Duration, Instant};

use plimsoll_protocol::{ErrorKind, Result};

const READ_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
const MAX_URL_COUNT: usize = 1024;

/// By URL, when the storage last failed such a read.
pub(crate) struct OptionalReads(quick_cache::sync::Cache<String, Instant>);

impl Default for OptionalReads {
    fn default() -> Self {
        Self(quick_cache::sync::Cache::new(MAX_URL_COUNT))
    }
}

impl OptionalReads {
    /// Returns `None` if `reading` fails or times out, or if a read of `url` recently did.
    pub async fn try_read<T>(&self, url: &str, reading: impl Future<Output = Result<T>>) -> Option<T> {
        if self.0.get(url).is_some_and(|time| time.elapsed() < RETRY_INTERVAL) {
            return None;
        }
        match tokio::time::timeout(READ_TIMEOUT, reading).await {
            Ok(Ok(value)) => return Some(value),
            Ok(Err(error)) if error.kind != ErrorKind::Io => {}
            _ => self.0.insert(url.into(), Instant::now()),
        }
        None
    }
}
