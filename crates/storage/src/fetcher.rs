//! Ranged requests to an object store that may be overloaded.
//!
//! A worker halves its number of concurrent requests while they are slow. All workers see the same latency, so
//! they back off together, and requests wait here rather than at the server, where they would time out.
//! A failed request continues from its last byte for as long as the store is delivering data.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::{GetOptions, GetResultPayload};
use parking_lot::Mutex;
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;

use crate::{Health, Location, convert_read_error, find_cause};

/// The limit is halved after a period whose mean latency exceeds this, and otherwise grows by a quarter.
const MAX_MEAN_LATENCY: Duration = Duration::from_secs(2);
const ADJUSTMENT_PERIOD: Duration = Duration::from_secs(1);
/// With one request at a time, one slow response could not be told from an unresponsive store.
const MIN_REQUEST_LIMIT: usize = 2;
const MAX_REQUEST_LIMIT: usize = 1 << 16;
/// The requests for one range that may fail without a byte. Each includes the client's own retries.
const MAX_EMPTY_FAILURE_COUNT: u32 = 2;

pub struct Fetcher {
    state: Mutex<State>,
    /// Orders the requests that wait. Only its holder waits for `released`.
    queue: Semaphore,
    released: Notify,
    pub resource: Resource,
    pub health: Arc<Health>,
}

struct State {
    request_limit: usize,
    request_count: usize,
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

impl Fetcher {
    pub fn new(resource: Resource) -> Arc<Self> {
        let state = State {
            request_limit: MAX_REQUEST_LIMIT,
            request_count: 0,
            period_start_time: Instant::now(),
            total_latency: Duration::ZERO,
            sample_count: 0,
        };
        let (queue, released) = (Semaphore::new(1), Notify::new());
        Arc::new(Self { state: Mutex::new(state), queue, released, resource, health: Arc::default() })
    }

    /// Returns exactly the bytes of `range`, in a buffer of that size.
    pub async fn fetch_block(
        self: Arc<Self>,
        location: Location,
        version: Arc<str>,
        range: Range<u64>,
    ) -> Result<Vec<u8>> {
        self.limit_silence(self.request_block(&location, &version, &range)).await.flatten()
    }

    /// Like [`Self::fetch_block`], but starts an outage if the request gets no answer.
    pub async fn fetch_block_or_start_outage(
        self: Arc<Self>,
        location: Location,
        version: Arc<str>,
        range: Range<u64>,
    ) -> Result<Vec<u8>> {
        let (health, first_byte) = (self.health.clone(), range.start..range.start + 1);
        let result = self.clone().fetch_block(location.clone(), version.clone(), range).await;
        if result.as_ref().is_err_and(|error| error.has_cause(Cause::Unresponsive)) {
            health.start_outage(Box::new(move || {
                let (fetcher, location, version, range) =
                    (self.clone(), location.clone(), version.clone(), first_byte.clone());
                Box::pin(
                    async move { fetcher.complete_range(&location, &version, &range, &mut Vec::new()).await },
                )
            }));
        }
        result
    }

    async fn request_block(&self, location: &Location, version: &str, range: &Range<u64>) -> Result<Vec<u8>> {
        let _permit = self.acquire_permit().await;
        let (mut bytes, mut empty_failure_count) = (Vec::new(), 0);
        loop {
            let (start_time, start_length, answer_count) =
                (Instant::now(), bytes.len(), self.health.get_answer_count());
            let result = self.complete_range(location, version, range, &mut bytes).await;
            self.state.lock().record_latency(start_time.elapsed());
            empty_failure_count += u32::from(bytes.len() == start_length);
            match result {
                Err(error)
                    if error.kind == ErrorKind::Io
                        && self.health.get_answer_count() > answer_count
                        && empty_failure_count < MAX_EMPTY_FAILURE_COUNT => {}
                result => return result.map(|()| bytes),
            }
        }
    }

    /// Appends the rest of `range` to `bytes`, which holds a prefix of it, and also does after an error.
    async fn complete_range(
        &self,
        location: &Location,
        version: &str,
        range: &Range<u64>,
        bytes: &mut Vec<u8>,
    ) -> Result<()> {
        let length = (range.end - range.start) as usize;
        let missing_range = range.start + bytes.len() as u64..range.end;
        let mut options = GetOptions::new().with_if_match(Some(version)).with_range(Some(missing_range));
        options.extensions.insert(self.health.clone());
        let start_time = Instant::now();
        let convert_error = |source| self.convert_error(source, start_time.elapsed());
        let result = location.store.get_opts(&location.path, options).await.map_err(convert_error)?;
        if matches!(result.payload, GetResultPayload::File(..)) && result.range == *range {
            *bytes = result.bytes().await.map_err(convert_error)?.into();
            return Ok(());
        }
        let mut parts = result.into_stream();
        bytes.reserve_exact(length - bytes.len());
        while let Some(part) = parts.try_next().await.map_err(convert_error)? {
            bytes.extend_from_slice(&part);
            self.health.record_answer();
        }
        if bytes.len() != length {
            bail!(SourceChanged, "the file was truncated during the query");
        }
        Ok(())
    }

    fn convert_error(&self, source: object_store::Error, age: Duration) -> Error {
        match (find_cause(&source), convert_read_error(source)) {
            (Cause::Unresponsive, error) => self.build_silence_error(&error, age),
            (cause, error) if error.kind == ErrorKind::Io => {
                error.with_failure_after(self.resource, cause, age)
            }
            (_, error) => error,
        }
    }

    fn build_silence_error(&self, detail: &dyn std::fmt::Display, age: Duration) -> Error {
        error!(Io, "the storage does not respond: {detail}").with_failure_after(
            self.resource,
            Cause::Unresponsive,
            age,
        )
    }

    /// Awaits `future`, which waits for requests, for as long as the storage delivers bytes.
    pub async fn limit_silence<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        let outcome = self.health.limit_silence(future).await;
        outcome.map_err(|age| self.build_silence_error(&format_args!("no answer within {age:?}"), age))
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
        let fetch = |byte_count| {
            Fetcher::new(Resource::Store).fetch_block(start_server(byte_count), "1".into(), 1..10)
        };
        assert_eq!(fetch(2).await.unwrap(), CONTENT.as_bytes()[1..]);
        assert_eq!(fetch(0).await.unwrap_err().kind, ErrorKind::Io);
    }

    #[tokio::test]
    async fn slow_requests_lower_the_limit_and_fast_ones_restore_it() {
        let fetcher = Fetcher::new(Resource::Store);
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
