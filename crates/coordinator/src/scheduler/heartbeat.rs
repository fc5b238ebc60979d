//! How late each worker's heartbeats are, and how late is usual. Durations are counted in ticks, which leaves out the
//! coordinator's own pauses.

use std::collections::VecDeque;
use std::time::Duration;

use plimsoll_protocol::control::{GRACE_TICK_COUNT, LEASE_DURATION, LEASE_TICK_COUNT, TICK_INTERVAL};

/// A worker is *silent*, and gets no new executions, once a heartbeat has been unanswered for this long.
pub const MIN_SILENCE_TIMEOUT: Duration = TICK_INTERVAL.saturating_mul(GRACE_TICK_COUNT);
/// A delay shows a fault of its worker from this multiple of the cluster's recent delays.
const DELAY_FACTOR: u32 = 3;

#[derive(Default)]
pub struct Heartbeats {
    /// The ages of the unanswered ones, oldest first.
    ages: VecDeque<Duration>,
    /// The time since a message last showed that the worker receives or sends the messages which delay them.
    progress_age: Duration,
    /// The time for which the worker has been silent, less that in which it has answered at once, up to a lease.
    net_silence_duration: Duration,
}

impl Heartbeats {
    pub fn advance_tick(&mut self) {
        self.ages.iter_mut().chain([&mut self.progress_age]).for_each(|age| *age += TICK_INTERVAL);
        if self.is_silent() {
            self.net_silence_duration = (self.net_silence_duration + TICK_INTERVAL).min(LEASE_DURATION);
        } else if self.ages.is_empty() {
            self.net_silence_duration = self.net_silence_duration.saturating_sub(TICK_INTERVAL);
        }
    }

    pub fn record_request(&mut self) {
        self.ages.push_back(Duration::ZERO);
    }

    /// Returns how long the worker was silent before it answered.
    pub fn record_answer(&mut self) -> Duration {
        let silence_duration = self.get_silence_duration();
        self.ages.pop_front();
        silence_duration
    }

    pub fn record_progress(&mut self) {
        self.progress_age = Duration::ZERO;
    }

    pub fn get_delay(&self) -> Duration {
        self.ages.front().copied().unwrap_or_default()
    }

    pub fn get_silence_duration(&self) -> Duration {
        self.get_delay().min(self.progress_age)
    }

    pub fn is_silent(&self) -> bool {
        self.get_silence_duration() >= MIN_SILENCE_TIMEOUT
    }

    /// Whether the present silence and those shortly before it add up to a lease.
    pub fn is_mostly_silent(&self) -> bool {
        self.is_silent() && self.net_silence_duration == LEASE_DURATION
    }
}

#[derive(Clone, Copy, Default)]
struct DelaySample {
    /// The median over all workers. If most are late, the cause is load or the coordinator's own link.
    median_delay: Duration,
    /// The longest silence that has ended in an answer, and so was no fault.
    answered_silence: Duration,
}

/// The delays at each tick of the last lease, latest first.
#[derive(Default)]
pub struct RecentDelays {
    samples: VecDeque<DelaySample>,
}

impl RecentDelays {
    pub fn advance_tick(&mut self, mut delays: Vec<Duration>) {
        delays.sort_unstable();
        let median_delay = delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        self.samples.push_front(DelaySample { median_delay, ..DelaySample::default() });
        self.samples.truncate(LEASE_TICK_COUNT as usize);
    }

    pub fn record_answer(&mut self, silence_duration: Duration) {
        if let Some(sample) = self.samples.front_mut() {
            sample.answered_silence = sample.answered_silence.max(silence_duration);
        }
    }

    /// Returns how long an execution waits for a silent worker: as long as it would take to redo its `work_duration`.
    pub fn compute_silence_timeout(&self, work_duration: Duration) -> Duration {
        let delays =
            self.samples.iter().map(|sample| DELAY_FACTOR * sample.median_delay.max(sample.answered_silence));
        delays.fold(work_duration, Duration::max).clamp(MIN_SILENCE_TIMEOUT, LEASE_DURATION)
    }

    /// Returns the delay from which the control link of a worker that is not silent counts as slow.
    pub fn compute_link_timeout(&self) -> Duration {
        DELAY_FACTOR
            * self.samples.iter().map(|sample| sample.median_delay).fold(MIN_SILENCE_TIMEOUT, Duration::max)
    }
}
