//! Measures for how long the store has not answered this process, so that successive waits share one deadline.
//!
//! Writes have a clock of their own, because a frozen file system still serves reads.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::{Result, error};
use plimsoll_storage::{
    get_min_overdue_delay, is_bucket_losing_replies, is_bucket_throttled, sleep_while_running, split_bucket,
};
use tokio::time::{Instant, sleep, timeout};

use crate::Store;

/// The duration of an outage at which statements stop waiting. It leaves 10 s of the promised 60 s for their last step.
pub const STORE_OUTAGE_TIMEOUT: Duration = Duration::from_secs(50);
/// A step that starts after [`STORE_OUTAGE_TIMEOUT`] gets this long, since the outage may have ended.
const MIN_STEP_TIMEOUT: Duration = Duration::from_secs(3);
/// The total time for which a statement waits for the catalog and for its commits while the store loses replies. Its
/// other requests move rows, and so are either few or progress.
const MAX_STALL_DURATION: Duration = Duration::from_secs(30);
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// A longer interval between two ticks is a pause of this process, or a time without requests.
const MAX_TICK_DURATION: Duration = Duration::from_secs(1);
/// A silence of this length is more than one lost reply. Two of them are one outage if at most [`MAX_GAP`] lies between
/// them, since a statement that the first has held up may not finish meanwhile.
const MIN_JOINED_SILENCE: Duration = Duration::from_secs(12);
const MAX_GAP: Duration = Duration::from_secs(10);

/// The requests that wait for an answer advance it, and any answer resets it.
pub(crate) struct OutageClock(Mutex<ClockState>);

struct ClockState {
    silence_duration: Duration,
    last_tick_time: Instant,
    /// The duration and the end of the last outage of at least [`MIN_JOINED_SILENCE`].
    previous_outage: Option<(Duration, Instant)>,
}

impl ClockState {
    fn new(now: Instant) -> Self {
        Self { silence_duration: Duration::ZERO, last_tick_time: now, previous_outage: None }
    }

    fn advance_tick(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.last_tick_time, now);
        self.silence_duration += elapsed.min(MAX_TICK_DURATION);
    }

    fn record_answer(&mut self, now: Instant) {
        if self.silence_duration >= MIN_JOINED_SILENCE {
            self.previous_outage = Some((self.get_duration(), now));
        }
        (self.silence_duration, self.last_tick_time) = (Duration::ZERO, now);
    }

    fn get_duration(&self) -> Duration {
        match self.previous_outage.map(|(duration, end_time)| (duration, self.last_tick_time - end_time)) {
            Some((duration, elapsed))
                if self.silence_duration >= MIN_JOINED_SILENCE
                    && elapsed <= self.silence_duration + MAX_GAP =>
            {
                duration + elapsed
            }
            _ => self.silence_duration,
        }
    }
}

impl Default for OutageClock {
    fn default() -> Self {
        Self(Mutex::new(ClockState::new(Instant::now())))
    }
}

impl OutageClock {
    fn get_duration(&self) -> Duration {
        self.0.lock().get_duration()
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
                Err(_) => self.0.lock().advance_tick(Instant::now()),
            }
        };
        if !outcome.as_ref().is_err_and(|error| error.has_cause(Cause::Unresponsive)) {
            self.0.lock().record_answer(Instant::now());
        }
        outcome
    }
}

tokio::task_local! {
    static STALL_CLOCK: StallClock;
}

/// Measures the time that one statement has spent in [`Store::limit_stall`] while the store loses replies. Any answer
/// resets an [`OutageClock`], so that bounds only the wait for a store that loses all of them.
#[derive(Clone, Default)]
pub struct StallClock(Arc<Mutex<StallState>>);

#[derive(Default)]
struct StallState {
    duration: Duration,
    /// Steps may be nested or concurrent, and their common time counts once.
    last_tick_time: Option<Instant>,
}

impl StallClock {
    pub fn measure_stalls<Work: Future>(&self, work: Work) -> impl Future<Output = Work::Output> + use<Work> {
        STALL_CLOCK.scope(self.clone(), work)
    }

    /// Adds the time since `start_time`, and returns the total.
    fn add_wait(&self, start_time: Instant) -> Duration {
        let mut state = self.0.lock();
        let start_time =
            state.last_tick_time.replace(Instant::now()).map_or(start_time, |time| time.max(start_time));
        state.duration += start_time.elapsed().min(MAX_TICK_DURATION);
        state.duration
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

    /// Fails if `step` still waits when its statement's [`StallClock`] has reached [`MAX_STALL_DURATION`]. A step that
    /// `is_commit` gets [`MIN_STEP_TIMEOUT`] in any case, since its failure leaves an unknown outcome.
    pub(crate) async fn limit_stall<T>(
        &self,
        is_commit: bool,
        step: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (Some(bucket), Ok(clock)) = (self.get_bucket(), STALL_CLOCK.try_get()) else { return step.await };
        let (mut step, start_time) = (pin!(step), Instant::now());
        loop {
            let tick_time = Instant::now();
            let outcome = timeout(TICK_INTERVAL, &mut step).await;
            let is_expired = is_bucket_losing_replies(bucket)
                && !self.is_throttled()
                && clock.add_wait(tick_time) >= MAX_STALL_DURATION;
            match outcome {
                Ok(outcome) => return outcome,
                Err(_) if is_expired && (!is_commit || start_time.elapsed() >= MIN_STEP_TIMEOUT) => {
                    let url = &self.url;
                    return Err(error!(
                        Io,
                        "store {url} loses replies, and has delayed the statement for {MAX_STALL_DURATION:?}"
                    )
                    .with_failure_after(
                        Resource::Store,
                        Cause::Unresponsive,
                        MAX_STALL_DURATION,
                    ));
                }
                Err(_) => {}
            }
        }
    }

    /// Awaits `write`, but returns `None` once `has_effect`. A write to a bucket whose reply is lost then costs no timeout.
    pub(crate) async fn await_reply_or_effect<T, Check: Future<Output = Result<bool>>>(
        &self,
        write: impl Future<Output = Result<T>>,
        has_effect: impl Fn() -> Check,
    ) -> Result<Option<T>> {
        let effect = async {
            loop {
                sleep(get_min_overdue_delay(self.get_bucket().unwrap_or_default())).await;
                if !self.is_throttled() && has_effect().await == Ok(true) {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = write => outcome.map(Some),
            () = effect, if self.directory.is_none() => Ok(None),
        }
    }

    /// Returns whether `key` exists.
    pub(crate) async fn has_object(&self, key: &str) -> Result<bool> {
        Ok(self.read_metadata(key).await?.is_some())
    }

    fn is_throttled(&self) -> bool {
        self.get_bucket().is_some_and(is_bucket_throttled)
    }

    fn get_bucket(&self) -> Option<&str> {
        split_bucket(&self.url).map(|(bucket, _)| bucket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `periods` are the seconds of alternating silences and times with answers.
    fn measure_outage(periods: &[u32]) -> u64 {
        let mut now = Instant::now();
        let mut state = ClockState::new(now);
        for (index, seconds) in periods.iter().enumerate() {
            for _ in 0..*seconds {
                now += Duration::from_secs(1);
                state.advance_tick(now);
                if index % 2 == 1 {
                    state.record_answer(now);
                }
            }
        }
        state.get_duration().as_secs()
    }

    #[test]
    fn long_silences_with_a_short_gap_are_one_outage() {
        for (periods, expected_seconds) in [
            (&[30][..], 30),
            (&[30, 1], 0),
            (&[30, 1, 11], 11),
            (&[30, 1, 12], 43),
            (&[15, 5, 15, 5, 15], 55),
            (&[30, 12, 20], 20),
            (&[10, 1, 10, 1, 20], 20),
        ] {
            assert_eq!(measure_outage(periods), expected_seconds, "after {periods:?}");
        }
    }

    #[test]
    fn a_pause_of_the_process_is_no_outage() {
        let mut state = ClockState::new(Instant::now());
        state.advance_tick(Instant::now() + 2 * STORE_OUTAGE_TIMEOUT);
        assert_eq!(state.get_duration(), MAX_TICK_DURATION);
    }
}
