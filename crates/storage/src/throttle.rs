//! Paces the requests to a bucket that has asked for fewer.
//!
//! Each refusal lowers this process's request rate by a quarter, and each other response raises it a little. All clients
//! of a bucket therefore converge on equal rates, at which few requests are refused.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use object_store::client::HttpRequest;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Health;

/// In requests per second. A thousand clients at the minimum stay below the limit of one S3 prefix. Pacing ends at the
/// maximum, which is the resolution of the timer.
const MIN_RATE: f64 = 4.0;
const MAX_RATE: f64 = 1000.0;
const DECREASE_FACTOR: f64 = 0.75;
const INCREASE_PER_RESPONSE: f64 = 0.5;
/// A bucket that has refused nothing for this long is no longer paced.
const EXPIRY_DURATION: Duration = Duration::from_secs(10);
/// A refusal is an error once the bucket has refused every request for this long.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(20);
/// A bucket that has refused this many reads, or writes, in a row does not count as serving them.
const MAX_REFUSAL_RUN_LENGTH: u32 = 8;

/// By host and first path segment, which together name a bucket in either addressing style.
static THROTTLES: Mutex<BTreeMap<String, Arc<Throttle>>> = Mutex::new(BTreeMap::new());

tokio::task_local! {
    /// Set within [`prioritize_requests`].
    static PRIORITY: ();
}

/// Lets the requests of `operation` pass those that wait for a throttled bucket, so that it can keep a deadline.
pub async fn prioritize_requests<T>(operation: impl Future<Output = T>) -> T {
    PRIORITY.scope((), operation).await
}

pub(crate) struct Throttle {
    state: Mutex<State>,
    /// Held by the one request without priority that waits for `last_send_time`.
    ordinary_turn: tokio::sync::Mutex<()>,
    /// The time at which the last request was due. Requests wait for the lock in order.
    last_send_time: tokio::sync::Mutex<Instant>,
}

struct State {
    rate: f64,
    last_decrease_time: Instant,
    /// The time of the first refusal since the last other response.
    refusing_since: Option<Instant>,
    /// The consecutive refusals of writes, and of reads.
    refusal_counts: [u32; 2],
}

pub(crate) fn get_key(request: &HttpRequest) -> String {
    let uri = request.uri();
    let (host, segment) = (uri.authority().map(|host| host.as_str()), uri.path().split('/').nth(1));
    format!("{}/{}", host.unwrap_or_default(), segment.unwrap_or_default())
}

pub(crate) fn is_key_of_bucket(key: &str, bucket: &str) -> bool {
    key.rsplit('/').next() == Some(bucket)
        || key.strip_prefix(bucket).is_some_and(|host| host.starts_with('.'))
}

/// Whether requests of this process wait for their turn at `bucket`, which serves some of their reads and writes.
pub fn is_bucket_throttled(bucket: &str) -> bool {
    THROTTLES.lock().iter().any(|(key, throttle)| {
        is_key_of_bucket(key, bucket)
            && throttle.last_send_time.try_lock().is_err()
            && throttle.state.lock().refusal_counts.iter().all(|count| *count < MAX_REFUSAL_RUN_LENGTH)
    })
}

impl Throttle {
    pub fn find_for_request(request: &HttpRequest) -> Option<Arc<Self>> {
        let mut throttles = THROTTLES.lock();
        throttles.retain(|_, throttle| {
            let state = throttle.state.lock();
            state.rate < MAX_RATE && state.last_decrease_time.elapsed() < EXPIRY_DURATION
        });
        if throttles.is_empty() { None } else { throttles.get(&get_key(request)).cloned() }
    }

    pub async fn wait_for_turn(&self, request: &HttpRequest) {
        let _turn = match request.extensions().get::<Arc<Health>>() {
            Some(health) => {
                health.throttled_count.fetch_add(1, Relaxed);
                Some(health.throttle_turn.lock().await)
            }
            None => None,
        };
        let _ordinary_turn = match PRIORITY.try_get() {
            Ok(()) => None,
            Err(_) => Some(self.ordinary_turn.lock().await),
        };
        let mut last_send_time = self.last_send_time.lock().await;
        let interval = Duration::from_secs_f64(self.state.lock().rate.recip());
        // The delay of one timer is made up for by the next.
        let send_time = (*last_send_time + interval).max(Instant::now() - interval);
        sleep_until(send_time).await;
        *last_send_time = send_time;
    }

    pub fn record_response(&self, request: &HttpRequest) {
        let mut state = self.state.lock();
        state.refusal_counts[usize::from(request.method().is_safe())] = 0;
        (state.rate, state.refusing_since) = (state.rate + INCREASE_PER_RESPONSE, None);
    }

    /// Records the refusal of `request`, which was sent at `send_time`. Returns whether to send it again.
    pub fn record_refusal(request: &HttpRequest, send_time: Instant) -> bool {
        let create_throttle = || {
            let state = State {
                rate: MAX_RATE,
                last_decrease_time: send_time,
                refusing_since: None,
                refusal_counts: [0; 2],
            };
            Arc::new(Self {
                state: state.into(),
                ordinary_turn: Default::default(),
                last_send_time: send_time.into(),
            })
        };
        let mut throttles = THROTTLES.lock();
        let mut state = throttles.entry(get_key(request)).or_insert_with(create_throttle).state.lock();
        // An earlier request says nothing about the present rate.
        if send_time >= state.last_decrease_time {
            state.rate = (state.rate * DECREASE_FACTOR).max(MIN_RATE);
            state.last_decrease_time = Instant::now();
        }
        state.refusal_counts[usize::from(request.method().is_safe())] += 1;
        state.refusing_since.get_or_insert_with(Instant::now).elapsed() < REFUSAL_TIMEOUT
    }
}
