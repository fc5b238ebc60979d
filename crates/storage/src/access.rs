//! The timing of blocking file accesses. They cannot be interrupted, so another thread observes them.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

#[derive(Default)]
pub struct AccessTracker(Mutex<State>);

#[derive(Default)]
struct State {
    /// The start time of each access in progress, oldest first.
    start_times: Vec<Instant>,
    /// When `start_times` last became non-empty.
    busy_since: Option<Instant>,
    /// The total length of the earlier periods in which `start_times` was not empty.
    past_busy_duration: Duration,
}

/// Dropping it ends the access.
pub struct Access<'a> {
    tracker: &'a AccessTracker,
    start_time: Instant,
}

impl AccessTracker {
    #[must_use]
    pub fn start_access(&self) -> Access<'_> {
        let mut state = self.lock_state();
        let start_time = Instant::now();
        state.start_times.push(start_time);
        state.busy_since.get_or_insert(start_time);
        Access { tracker: self, start_time }
    }

    /// Returns how long the oldest access in progress has taken.
    pub fn get_stall_duration(&self) -> Duration {
        self.lock_state().start_times.first().map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Returns the total time in which at least one access was in progress.
    pub fn get_busy_duration(&self) -> Duration {
        let state = self.lock_state();
        state.past_busy_duration + state.busy_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Access<'_> {
    fn drop(&mut self) {
        let state = &mut *self.tracker.lock_state();
        let end_time = Instant::now();
        if let Ok(index) = state.start_times.binary_search(&self.start_time) {
            state.start_times.remove(index);
        }
        if let Some(since) = state.busy_since.take_if(|_| state.start_times.is_empty()) {
            state.past_busy_duration += end_time - since;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_accesses_count_once_and_idle_time_does_not_count() {
        const DURATION: Duration = Duration::from_millis(200);
        let (tracker, start_time) = (AccessTracker::default(), Instant::now());
        let (oldest, newest) = (tracker.start_access(), tracker.start_access());
        std::thread::sleep(DURATION);
        drop(newest);
        assert!(tracker.get_stall_duration() >= DURATION && tracker.get_busy_duration() >= DURATION);
        drop(oldest);
        let busy_duration = tracker.get_busy_duration();
        assert!(busy_duration <= start_time.elapsed());
        std::thread::sleep(DURATION);
        assert_eq!(
            (tracker.get_stall_duration(), tracker.get_busy_duration()),
            (Duration::ZERO, busy_duration)
        );
    }
}
