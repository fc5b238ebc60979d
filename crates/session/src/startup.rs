//! A coordinator's first requests to its storage.

use std::time::Duration;

use plimsoll_protocol::failure::Cause;
use plimsoll_protocol::{ErrorKind, Result};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Calls `access` until it succeeds or has an error that waiting cannot end. A running coordinator outlasts an outage of any
/// length, so one that starts during it does too.
pub async fn wait_for_storage<T, Access: Future<Output = Result<T>>>(
    access: impl Fn() -> Access,
) -> Result<T> {
    loop {
        match access().await {
            Err(error) if error.has_cause(Cause::Denied) => return Err(error),
            Err(error) if matches!(error.kind, ErrorKind::Io | ErrorKind::CommitOutcomeUnknown) => {
                tracing::warn!("the start waits for storage: {error}");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            outcome => return outcome,
        }
    }
}
