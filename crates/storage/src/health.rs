//! Whether a remote resource answers.
//!
//! Once a request has had no answer, the resource has an *outage*. Further requests are then *trials* with a short timeout,
//! so that queries do not each wait for a full timeout in turn. The first answer to any request or probe ends the outage.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use plimsoll_protocol::Result;
use plimsoll_protocol::failure::Cause;
use tokio::time::{Instant, sleep, timeout};

pub const TRIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// An outage also ends after this many probes, one in each [`TRIAL_TIMEOUT`], since the resource may be gone for good.
const MAX_PROBE_COUNT: u32 = 600;
/// How long a request waits while no other gets an answer. It exceeds the time in which a silent request fails.
const QUEUE_SILENCE_TIMEOUT: Duration = Duration::from_secs(25);

#[derive(Debug, Default)]
pub struct Health {
    answer_count: AtomicU64,
    last_answer_time: Mutex<Option<Instant>>,
    has_outage: AtomicBool,
    /// Held by the one request to this resource that waits for a [`crate::throttle`], so that resources take turns there.
    pub(crate) throttle_turn: tokio::sync::Mutex<()>,
    /// The waits for a throttle that have begun.
    pub(crate) throttled_count: AtomicU64,
}

impl Health {
    pub fn record_answer(&self) {
        self.answer_count.fetch_add(1, Relaxed);
        *self.last_answer_time.lock() = Some(Instant::now());
        self.has_outage.store(false, Relaxed);
    }

    pub fn get_answer_count(&self) -> u64 {
        self.answer_count.load(Relaxed)
    }

    /// Whether a request that has waited since the last answer is still within its timeout.
    pub fn has_recent_answer(&self) -> bool {
        self.last_answer_time.lock().is_some_and(|time| time.elapsed() < crate::SILENCE_TIMEOUT)
    }

    pub fn has_outage(&self) -> bool {
        self.has_outage.load(Relaxed)
    }

    /// Probes overlap, since one that was sent during the outage may never be answered.
    pub fn start_outage(
        self: &Arc<Self>,
        send_probe: Box<dyn Fn() -> BoxFuture<'static, Result<()>> + Send>,
    ) {
        let (health, answer_count) = (self.clone(), self.get_answer_count());
        if self.has_outage.swap(true, Relaxed) {
            return;
        }
        spawn_task(Box::pin(async move {
            for _ in 0..MAX_PROBE_COUNT {
                let (probe_health, probe) = (health.clone(), send_probe());
                spawn_task(Box::pin(async move {
                    if !probe.await.is_err_and(|error| error.has_cause(Cause::Unresponsive)) {
                        probe_health.record_answer();
                    }
                }));
                sleep(TRIAL_TIMEOUT).await;
                if health.get_answer_count() != answer_count {
                    break;
                }
            }
            health.has_outage.store(false, Relaxed);
        }));
    }

    /// Awaits `future`, which waits for requests, for as long as the resource answers or throttles any. The error is the
    /// duration of its silence, toward which a pause of this process hardly counts.
    pub(crate) async fn limit_silence<T>(&self, future: impl Future<Output = T>) -> Result<T, Duration> {
        let count_events = || self.get_answer_count() + self.throttled_count.load(Relaxed);
        let (mut future, mut silence_duration) = (pin!(future), Duration::ZERO);
        loop {
            let event_count = count_events();
            if let Ok(output) = timeout(TRIAL_TIMEOUT, &mut future).await {
                return Ok(output);
            }
            let is_silent = count_events() == event_count && self.throttle_turn.try_lock().is_ok();
            silence_duration = if is_silent { silence_duration + TRIAL_TIMEOUT } else { Duration::ZERO };
            if is_silent && self.has_outage() || silence_duration >= QUEUE_SILENCE_TIMEOUT {
                return Err(silence_duration);
            }
        }
    }
}

/// All callers share one instance of Tokio's task code, which counts toward a worker's cap.
pub(crate) fn spawn_task(task: BoxFuture<'static, ()>) {
    tokio::spawn(task);
}
