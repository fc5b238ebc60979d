//! Sends a read again while its reply is overdue, and takes the first reply to any copy.
//!
//! A statement makes about twenty requests in sequence, so a silence timeout for each lost reply would add up to minutes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, select_all};
use object_store::client::HttpRequest;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::Health;

const MIN_DELAY: Duration = Duration::from_secs(2);
/// The delay is at least this multiple of the latest latency, so that a slow server gets no copies.
const LATENCY_FACTOR: u32 = 4;
const MAX_COPY_COUNT: usize = 3;

/// The copies of a write could conflict, or take effect late. A [`crate::Fetcher`] limits its own requests.
pub(crate) fn may_hedge(request: &HttpRequest) -> bool {
    request.method().is_safe() && request.extensions().get::<Arc<Health>>().is_none()
}

#[derive(Debug, Default)]
pub(crate) struct Hedger {
    last_latency: Mutex<Duration>,
}

impl Hedger {
    /// Returns the first outcome, so the request has the timeout of its first copy.
    pub async fn send_copies<'a, T, E>(
        &self,
        send_copy: &(dyn Fn() -> BoxFuture<'a, Result<T, E>> + Sync),
    ) -> Result<T, E> {
        let (mut copies, mut send_times) = (Vec::new(), Vec::new());
        loop {
            if copies.len() < MAX_COPY_COUNT {
                copies.push(send_copy());
                send_times.push(Instant::now());
            }
            let delay = MIN_DELAY.max(LATENCY_FACTOR * *self.last_latency.lock());
            if let Ok((outcome, index, _)) = timeout(delay, select_all(&mut copies)).await {
                if outcome.is_ok() {
                    *self.last_latency.lock() = send_times[index].elapsed();
                }
                return outcome;
            }
        }
    }
}
