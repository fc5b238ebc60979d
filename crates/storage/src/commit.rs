//! The protocol that decides who holds a key. Its I/O and timers are parameters, so that it can be simulated.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use plimsoll_protocol::{Result, error};

/// How long a conditional create is retried while its outcome is unknown.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(30);
const COMMIT_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Tries to create a key with `content`, and returns the content that the key then holds.
///
/// `create` returns whether it created the key, and `read` returns only durable content. An error, which is the
/// last that `create` returned, means that the outcome is unknown.
pub async fn commit_content<Creation, Read, Sleep>(
    content: &Bytes,
    create: impl Fn() -> Creation,
    read: impl Fn() -> Read,
    sleep: impl Fn(Duration) -> Sleep,
) -> Result<Bytes>
where
    Creation: Future<Output = Result<bool>>,
    Read: Future<Output = Result<Option<Bytes>>>,
    Sleep: Future<Output = ()>,
{
    let mut last_error = error!(Io, "the store did not answer");
    let attempts = async {
        loop {
            match create().await {
                Ok(true) => return content.clone(),
                Ok(false) => {}
                Err(source) => last_error = source,
            }
            // A failed request may have taken effect, or may still do so.
            if let Ok(Some(existing)) = read().await {
                return existing;
            }
            sleep(COMMIT_RETRY_INTERVAL).await;
        }
    };
    if let Either::Left((existing, _)) = select(pin!(attempts), pin!(sleep(COMMIT_TIMEOUT))).await {
        return Ok(existing);
    }
    Err(last_error)
}
