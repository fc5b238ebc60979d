//! Measures for how long the store has not answered this process, so that successive waits share one deadline.
//!
//! Writes have a clock of their own, because a frozen file system still serves reads.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::{Result, error};
use plimsoll_storage::{is_bucket_throttled, sleep_while_running, split_bucket};
use tokio::time::{Instant, sleep, timeout};

use crate::Store;

/// The duration of an outage at which statements stop waiting. It leaves 10 s of the promised 60 s for their last step.
pub const STORE_OUTAGE_TIMEOUT: Duration = Duration::from_secs(50);
/// A step that starts after [`STORE_OUTAGE_TIMEOUT`] gets this long, since the outage may have ended.
const MIN_STEP_TIMEOUT: Duration = Duration::from_secs(3);
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// A longer interval between two ticks is a pause of this process, or a time without requests.
const MAX_TICK_DURATION: Duration = Duration::from_secs(1);

/// The requests that wait for an answer advance it, and any answer resets it.
pub(crate) struct OutageClock(Mutex<ClockState>);

struct ClockState {
    duration: Duration,
    last_tick_time: Instant,
}

impl Default for OutageClock {
    fn default() -> Self {
        Self(Mutex::new(ClockState { duration: Duration::ZERO, last_tick_time: Instant::now() }))
    }
}

impl OutageClock {
    fn advance_tick(&self) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let elapsed = now - std::mem::replace(&mut state.last_tick_time, now);
        state.duration += elapsed.min(MAX_TICK_DURATION);
    }

    fn record_answer(&self) {
        *self.0.lock() = ClockState { duration: Duration::ZERO, last_tick_time: Instant::now() };
    }

    fn get_duration(&self) -> Duration {
        self.0.lock().duration
    }

    /// Awaits `request`. Its wait does not count while `is_delay_expected`.
    pub(super) async fn observe_request<T>(
        &self,
        request: impl Future<Output = Result<T>>,
        is_delay_expected: impl Fn() -> bool,
    ) -> Result<T> {
        let mut request = pin!(request);
        let outcome = loop {
            match timeout(TICK_INTERVAL, &mut request).await {
                Ok(outcome) => break outcome,
                Err(_) if is_delay_expected() => {}
                Err(_) => self.advance_tick(),
            }
        };
        if !outcome.as_ref().is_err_and(|error| error.has_cause(Cause::Unresponsive)) {
            self.record_answer();
        }
        outcome
    }
}

/// What a step needs of the store.
#[derive(Clone, Copy)]
pub enum StoreAccess {
    Read,
    ReadWrite,
}

impl Store {
    /// Returns the time for which the store has not answered the requests that `access` needs.
    pub fn get_outage_duration(&self, access: StoreAccess) -> Duration {
        match access {
            StoreAccess::Read => self.request_clock.get_duration(),
            StoreAccess::ReadWrite => self.request_clock.get_duration().max(self.write_clock.get_duration()),
        }
    }

    /// Like [`Self::run_request`], for a `request` that writes an object.
    pub(crate) async fn run_write<T>(
        &self,
        key: &str,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        self.observe_write(self.run_request(key, request)).await
    }

    pub(super) async fn observe_write<T>(&self, write: impl Future<Output = Result<T>>) -> Result<T> {
        self.write_clock.observe_request(write, || self.is_throttled()).await
    }

    /// Fails if `step` still waits when an outage has lasted for [`STORE_OUTAGE_TIMEOUT`].
    pub(crate) async fn limit_outage<T>(
        &self,
        access: StoreAccess,
        step: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let expiry = async {
            sleep_while_running(MIN_STEP_TIMEOUT).await;
            while self.get_outage_duration(access) < STORE_OUTAGE_TIMEOUT {
                sleep(TICK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            outcome = step => outcome,
            () = expiry => Err(error!(Io, "store {} has not answered for {STORE_OUTAGE_TIMEOUT:?}", self.url)
                .with_failure_after(Resource::Store, Cause::Unresponsive, STORE_OUTAGE_TIMEOUT)),
        }
    }

    /// Like [`sleep_while_running`], but the time in which this process queues its requests for the bucket does not count.
    pub(crate) async fn sleep_while_unthrottled(&self, duration: Duration) {
        let mut remaining = duration;
        while !remaining.is_zero() {
            let start_time = Instant::now();
            sleep(remaining.min(TICK_INTERVAL)).await;
            if duration <= TICK_INTERVAL || !self.is_throttled() {
                remaining = remaining.saturating_sub(start_time.elapsed().min(MAX_TICK_DURATION));
            }
        }
    }

    fn is_throttled(&self) -> bool {
        split_bucket(&self.url).is_some_and(|(bucket, _)| is_bucket_throttled(bucket))
    }
}
