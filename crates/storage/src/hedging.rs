//! Sends a request again while its reply is overdue, and takes the first reply to any copy.
//!
//! A statement makes about twenty requests in sequence, so a silence timeout for each lost reply would add up to minutes.
//! A bucket that has just lost a reply, and answers others, gets the copies sooner, and for more kinds of request.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, select_all};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::Health;
use crate::throttle::{get_key, is_key_of_bucket};

const MIN_DELAY: Duration = Duration::from_secs(2);
const MIN_DELAY_AFTER_LOSS: Duration = Duration::from_millis(250);
/// The delay is at least this multiple of the latest latency, so that a slow server gets no copies.
const LATENCY_FACTOR: u32 = 4;
const MAX_COPY_COUNT: usize = 3;
const MAX_COPY_COUNT_AFTER_LOSS: usize = 6;
/// The copy of a larger request or range would compete with the original for a slow link.
const MAX_SMALL_BYTES: usize = 64 << 10;
/// For how long a lost reply is remembered.
const LOSS_EXPIRY_DURATION: Duration = Duration::from_secs(30);
/// Of the last 64 requests. Fewer overdue replies are a healthy bucket's tail latency.
const MIN_OVERDUE_COUNT: u32 = 8;

/// By the same key as a throttle.
static LOSSES: Mutex<BTreeMap<String, Loss>> = Mutex::new(BTreeMap::new());

/// The extension of a write whose key never gets other content, so that a copy may take effect at any later time.
#[derive(Clone)]
pub struct RepeatableWrite;

/// The last reply that a bucket has lost.
struct Loss {
    time: Instant,
    /// Without a later answer, it may be an outage.
    has_later_answer: bool,
    /// A bit for each of the last requests since the first loss, which is set if its first copy got no answer in time.
    overdue_bits: u64,
}

impl Loss {
    fn is_current(&self) -> bool {
        self.has_later_answer && self.time.elapsed() < LOSS_EXPIRY_DURATION
    }
}

/// Whether `bucket` has recently lost a reply to this process, has answered since, and many of its replies are overdue.
pub fn is_bucket_losing_replies(bucket: &str) -> bool {
    has_current_loss(bucket, MIN_OVERDUE_COUNT)
}

fn has_current_loss(bucket: &str, min_overdue_count: u32) -> bool {
    LOSSES.lock().iter().any(|(key, loss)| {
        is_key_of_bucket(key, bucket)
            && loss.is_current()
            && loss.overdue_bits.count_ones() >= min_overdue_count
    })
}

/// Returns the shortest time after which a reply from `bucket` counts as overdue.
pub fn get_min_overdue_delay(bucket: &str) -> Duration {
    if has_current_loss(bucket, 0) { MIN_DELAY_AFTER_LOSS } else { MIN_DELAY }
}

/// `overdue_duration` is the time for which the first copy of `request` went unanswered, if it was abandoned. Only
/// [`MIN_DELAY`] makes that a loss, or the shorter delay after one would turn every slow reply into the next.
fn record_outcome(request: &HttpRequest, overdue_duration: Option<Duration>, has_answer: bool) {
    let (mut losses, time) = (LOSSES.lock(), Instant::now());
    losses.retain(|_, loss| loss.time.elapsed() < LOSS_EXPIRY_DURATION);
    if overdue_duration.is_some_and(|duration| duration >= MIN_DELAY) {
        let loss =
            losses.entry(get_key(request)).or_insert(Loss { time, has_later_answer: false, overdue_bits: 0 });
        (loss.time, loss.has_later_answer) = (time, false);
    }
    if !losses.is_empty()
        && let Some(loss) = losses.get_mut(&get_key(request))
    {
        loss.has_later_answer |= has_answer;
        loss.overdue_bits = loss.overdue_bits << 1 | u64::from(overdue_duration.is_some());
    }
}

fn has_small_range(request: &HttpRequest) -> Option<bool> {
    let range = request.headers().get("range")?.to_str().ok()?.strip_prefix("bytes=")?;
    let (first, last) = range.split_once('-')?;
    Some(last.parse::<usize>().ok()?.saturating_sub(first.parse().ok()?) < MAX_SMALL_BYTES)
}

fn choose_copy_count(request: &HttpRequest, is_losing_replies: bool) -> usize {
    let may_repeat = match request.method().as_str() {
        // A `Fetcher` limits its own requests.
        "GET" | "HEAD" if request.extensions().get::<Arc<Health>>().is_none() => true,
        _ if !is_losing_replies => false,
        "GET" => has_small_range(request) == Some(true),
        "PUT" => {
            request.extensions().get::<RepeatableWrite>().is_some()
                && request.body().content_length() <= MAX_SMALL_BYTES
        }
        _ => false,
    };
    match (may_repeat, is_losing_replies) {
        (false, _) => 1,
        (true, false) => MAX_COPY_COUNT,
        (true, true) => MAX_COPY_COUNT_AFTER_LOSS,
    }
}

#[derive(Debug, Default)]
pub(crate) struct Hedger {
    /// Of writes, and of reads.
    last_latencies: Mutex<[Duration; 2]>,
}

impl Hedger {
    /// Returns the first outcome, so `request` has the timeout of its first copy.
    pub async fn send_copies<'a, T>(
        &self,
        request: &HttpRequest,
        send_copy: &(dyn Fn() -> BoxFuture<'a, Result<T, HttpError>> + Sync),
    ) -> Result<T, HttpError> {
        let (mut copies, mut send_times) = (Vec::new(), Vec::new());
        let latency_index = usize::from(request.method().is_safe());
        loop {
            let is_losing_replies = {
                let losses = LOSSES.lock();
                !losses.is_empty() && losses.get(&get_key(request)).is_some_and(Loss::is_current)
            };
            if copies.len() < choose_copy_count(request, is_losing_replies) {
                copies.push(send_copy());
                send_times.push(Instant::now());
            }
            let min_delay = if is_losing_replies { MIN_DELAY_AFTER_LOSS } else { MIN_DELAY };
            let delay = min_delay.max(LATENCY_FACTOR * self.last_latencies.lock()[latency_index]);
            if let Ok((outcome, index, _)) = timeout(delay, select_all(&mut copies)).await {
                let is_overdue = match &outcome {
                    Ok(_) => {
                        self.last_latencies.lock()[latency_index] = send_times[index].elapsed();
                        index > 0
                    }
                    Err(error) => error.kind() == HttpErrorKind::Timeout,
                };
                record_outcome(request, is_overdue.then(|| send_times[0].elapsed()), outcome.is_ok());
                return outcome;
            }
        }
    }
}
