//! Ranged requests to an object store that may be overloaded.
//!
//! A worker halves its number of concurrent requests while they are slow. All workers see the same latency, so
//! they back off together, and requests wait here rather than at the server, where they would time out.
//! A failed request continues from its last byte for as long as the store is delivering data.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::{GetOptions, GetResultPayload};
use parking_lot::Mutex;
use plimsoll_protocol::{ErrorKind, Result, bail};
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;

use crate::access::{Access, AccessTracker};
use crate::{Location, convert_read_error};

/// The limit is halved after a period whose mean latency exceeds this, and otherwise grows by a quarter.
const MAX_MEAN_LATENCY: Duration = Duration::from_secs(2);
const ADJUSTMENT_PERIOD: Duration = Duration::from_secs(1);
/// With one request at a time, one slow response could not be told from an unresponsive store.
const MIN_REQUEST_LIMIT: usize = 2;
const MAX_REQUEST_LIMIT: usize = 1 << 16;
/// The requests for one range that may fail without a byte. Each includes the client's own retries.
const MAX_EMPTY_FAILURE_COUNT: u32 = 2;
/// How long a request waits for its turn while no other receives a byte. It exceeds the time in which a silent
/// request fails, and the time after which a worker reports a stall.
const QUEUE_SILENCE_TIMEOUT: Duration = Duration::from_secs(25);

pub struct Fetcher {
    state: Mutex<State>,
    /// Orders the requests that wait. Only its holder waits for `released`.
    queue: Semaphore,
    released: Notify,
    waits: AccessTracker,
}

struct State {
    request_limit: usize,
    request_count: usize,
    last_progress_time: Instant,
    period_start_time: Instant,
    /// Of the requests that have ended in this period.
    total_latency: Duration,
    sample_count: u32,
}

impl State {
    fn record_latency(&mut self, latency: Duration) {
        self.total_latency += latency;
        self.sample_count += 1;
        if self.period_start_time.elapsed() < ADJUSTMENT_PERIOD {
            return;
        }
        let request_limit = match self.total_latency / self.sample_count > MAX_MEAN_LATENCY {
            true => self.request_limit.min(self.request_count) / 2,
            false => self.request_limit + self.request_limit.div_ceil(4),
        };
        self.request_limit = request_limit.clamp(MIN_REQUEST_LIMIT, MAX_REQUEST_LIMIT);
        (self.period_start_time, self.total_latency, self.sample_count) = (Instant::now(), Duration::ZERO, 0);
    }
}

struct Permit<'a>(&'a Fetcher);

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.state.lock().request_count -= 1;
        self.0.released.notify_one();
    }
}

impl Default for Fetcher {
    fn default() -> Self {
        let state = State {
            request_limit: MAX_REQUEST_LIMIT,
            request_count: 0,
            last_progress_time: Instant::now(),
            period_start_time: Instant::now(),
            total_latency: Duration::ZERO,
            sample_count: 0,
        };
        let (queue, released, waits) = (Semaphore::new(1), Notify::new(), AccessTracker::default());
        Self { state: Mutex::new(state), queue, released, waits }
    }
}

impl Fetcher {
    /// Returns exactly the bytes of `range`, in a buffer of that size.
    pub async fn fetch_block(
        self: Arc<Self>,
        location: Location,
        version: Arc<str>,
        range: Range<u64>,
    ) -> Result<Vec<u8>> {
        let _permit = self.limit_silence(self.acquire_permit()).await?;
        let (mut bytes, mut empty_failure_count) = (Vec::new(), 0);
        loop {
            let (start_time, start_length) = (Instant::now(), bytes.len());
            let result =
                complete_range(&location, &version, &range, &mut bytes, || self.record_progress()).await;
            let mut state = self.state.lock();
            state.record_latency(start_time.elapsed());
            empty_failure_count += u32::from(bytes.len() == start_length);
            let has_progress = bytes.len() > start_length || state.last_progress_time > start_time;
            match result {
                Err(error)
                    if error.kind == ErrorKind::Io
                        && has_progress
                        && empty_failure_count < MAX_EMPTY_FAILURE_COUNT => {}
                result => return result.map(|()| bytes),
            }
        }
    }

    /// Records that the storage has delivered bytes.
    pub fn record_progress(&self) {
        self.state.lock().last_progress_time = Instant::now();
    }

    /// Awaits `future`, which waits for requests, for as long as the storage delivers bytes.
    pub async fn limit_silence<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        let (mut future, mut deadline) = (pin!(future), Instant::now() + QUEUE_SILENCE_TIMEOUT);
        loop {
            if let Ok(output) = tokio::time::timeout_at(deadline, &mut future).await {
                return Ok(output);
            }
            deadline = self.state.lock().last_progress_time + QUEUE_SILENCE_TIMEOUT;
            if deadline <= Instant::now() {
                bail!(Io, "no answer within {QUEUE_SILENCE_TIMEOUT:?}");
            }
        }
    }

    async fn acquire_permit(&self) -> Permit<'_> {
        let _turn = self.queue.acquire().await;
        loop {
            {
                let mut state = self.state.lock();
                if state.request_count < state.request_limit {
                    state.request_count += 1;
                    return Permit(self);
                }
            }
            self.released.notified().await;
        }
    }

    /// Starts a wait for a block, which counts for [`Self::get_stall_duration`].
    pub fn start_wait(&self) -> Access<'_> {
        self.waits.start_access()
    }

    /// Returns how long a block has been awaited while no request received a byte.
    pub fn get_stall_duration(&self) -> Duration {
        self.waits.get_stall_duration().min(self.state.lock().last_progress_time.elapsed())
    }
}

/// Appends the rest of `range` to `bytes`, which holds a prefix of it, and also does after an error.
async fn complete_range(
    location: &Location,
    version: &str,
    range: &Range<u64>,
    bytes: &mut Vec<u8>,
    record_progress: impl Fn(),
) -> Result<()> {
    let length = (range.end - range.start) as usize;
    let missing_range = range.start + bytes.len() as u64..range.end;
    let options = GetOptions::new().with_if_match(Some(version)).with_range(Some(missing_range));
    let result = location.store.get_opts(&location.path, options).await.map_err(convert_read_error)?;
    if matches!(result.payload, GetResultPayload::File(..)) && result.range == *range {
        *bytes = result.bytes().await.map_err(convert_read_error)?.into();
        return Ok(());
    }
    let mut parts = result.into_stream();
    bytes.reserve_exact(length - bytes.len());
    while let Some(part) = parts.try_next().await.map_err(convert_read_error)? {
        bytes.extend_from_slice(&part);
        record_progress();
    }
    if bytes.len() != length {
        bail!(SourceChanged, "the file was truncated during the query");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};

    use object_store::RetryConfig;

    use super::*;
    use crate::bind_mock_bucket;

    const CONTENT: &str = "0123456789";

    /// Serves `CONTENT` on loopback, and closes each connection after `byte_count` bytes of the body.
    fn start_server(byte_count: usize) -> Location {
        let (listener, builder) = bind_mock_bucket();
        let builder = builder.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        std::thread::spawn(move || {
            for mut stream in listener.incoming().map(Result::unwrap) {
                let lines = BufReader::new(&stream).lines().map(Result::unwrap);
                let headers: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
                let range = headers.iter().find_map(|line| line.strip_prefix("range: bytes=")).unwrap();
                let body = &CONTENT[range.split_once('-').unwrap().0.parse().unwrap()..];
                let (length, sent) = (body.len(), &body[..body.len().min(byte_count)]);
                let headers =
                    format!("ETag: 1\r\nContent-Length: {length}\r\nContent-Range: bytes {range}/10");
                write!(stream, "HTTP/1.1 206 OK\r\n{headers}\r\n\r\n{sent}").unwrap();
            }
        });
        Location { store: Arc::new(builder.build().unwrap()), path: "object".into() }
    }

    #[tokio::test]
    async fn an_interrupted_request_continues_only_while_bytes_arrive() {
        let fetch =
            |byte_count| Arc::<Fetcher>::default().fetch_block(start_server(byte_count), "1".into(), 1..10);
        assert_eq!(fetch(2).await.unwrap(), CONTENT.as_bytes()[1..]);
        assert_eq!(fetch(0).await.unwrap_err().kind, ErrorKind::Io);
    }

    #[tokio::test]
    async fn slow_requests_lower_the_limit_and_fast_ones_restore_it() {
        let fetcher = Fetcher::default();
        let end_period = |latencies: &[Duration]| {
            let mut state = fetcher.state.lock();
            state.period_start_time = Instant::now() - ADJUSTMENT_PERIOD;
            (state.total_latency, state.sample_count) =
                (latencies[1..].iter().sum(), latencies.len() as u32 - 1);
            state.record_latency(latencies[0]);
            state.request_limit
        };
        let (slow, fast) = (2 * MAX_MEAN_LATENCY, MAX_MEAN_LATENCY / 100);
        let mut permits = futures::future::join_all((0..16).map(|_| fetcher.acquire_permit())).await;
        assert_eq!(end_period(&[slow, fast, fast]), MAX_REQUEST_LIMIT);
        assert_eq!([(); 4].map(|()| end_period(&[slow])), [8, 4, 2, 2]);

        let mut waiter = std::pin::pin!(fetcher.acquire_permit());
        permits.truncate(2);
        assert!(futures::poll!(&mut waiter).is_pending());
        permits.truncate(1);
        assert!(futures::poll!(&mut waiter).is_ready());
        assert_eq!([(); 4].map(|()| end_period(&[fast])), [3, 4, 5, 7]);
    }
}
