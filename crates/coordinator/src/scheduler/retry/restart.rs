//! The deadline of an interrupted query. It counts from the fault's start, and in ticks, which leaves out the
//! coordinator's own pauses.

use std::time::Duration;

use plimsoll_protocol::control::{Precedence, TICK_INTERVAL};

use super::{Interruption, RETRY_DELAY};

/// The promised 60 s from a fault's start to a new attempt or an error, less slack for ticks and messages.
pub const FAULT_TIMEOUT: Duration = Duration::from_secs(55);
/// The most of that which may pass before an attempt is stopped. A restart waits for the rest before it is *overdue*.
pub const MAX_DETECTION_DURATION: Duration = Duration::from_secs(40);

pub struct Restart {
    pub interruption: Interruption,
    delay: Duration,
    is_demoted: bool,
    /// The time since the interruption.
    wait_duration: Duration,
}

impl Restart {
    pub fn new(interruption: Interruption, delay: Duration, is_demoted: bool) -> Self {
        Self { interruption, delay, is_demoted, wait_duration: Duration::ZERO }
    }

    pub fn advance_tick(&mut self) {
        self.wait_duration += TICK_INTERVAL;
    }

    /// Starts the deadline again, because a fill is computing for the query.
    pub fn reset_deadline(&mut self) {
        (self.interruption.age, self.wait_duration) = (Duration::ZERO, Duration::ZERO);
    }

    /// Returns the time for which the fault has affected the query.
    fn get_age(&self) -> Duration {
        let Interruption { age, attempt, .. } = self.interruption;
        age.min(attempt.duration).min(MAX_DETECTION_DURATION) + self.wait_duration
    }

    /// Whether the query waits before it asks for slots. It does so briefly if over half of its workers are gone, as they
    /// are during a reconnection.
    pub fn is_delayed(&self, usable_count: usize, now: Duration) -> bool {
        let is_rejoin_expected = usable_count * 2 < self.interruption.attempt.worker_count;
        now < self.interruption.noticed_at + self.delay.max(RETRY_DELAY * u32::from(is_rejoin_expected))
    }

    pub fn get_precedence(&self) -> Precedence {
        let has_waited = self.wait_duration >= FAULT_TIMEOUT - MAX_DETECTION_DURATION;
        if self.get_age() >= MAX_DETECTION_DURATION || has_waited {
            Precedence::OverdueRestart
        } else if self.is_demoted {
            Precedence::Normal
        } else {
            Precedence::Restart
        }
    }

    /// Drains and slow workers never fail a query.
    pub fn has_expired(&self) -> bool {
        self.interruption.symptom.is_fault() && self.get_age() >= FAULT_TIMEOUT
    }
}
