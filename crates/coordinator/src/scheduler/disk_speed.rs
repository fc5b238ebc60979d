//! Finds a spill disk that is much slower than those of the other workers.
//!
//! A disk's speed is the work that it completes per second in which it has an access in progress. That does not
//! fall with load, so a busy disk does not look slow. Neither do disks that are all equally slow, because the
//! reference is their median. `journal/slow-disks.md` has the alternatives.

use std::time::Duration;

use plimsoll_protocol::control::{DiskCounters, TICK_INTERVAL};

/// The work of an access, in addition to its bytes. It makes small and large accesses comparable.
const ACCESS_OVERHEAD_BYTES: u64 = 256 << 10;
/// A heartbeat is slow if the disk was this many times slower than the median...
const SLOWDOWN_FACTOR: f64 = 4.0;
/// ...or this many, if an access was long, which a different mix of accesses does not explain...
const STALLING_SLOWDOWN_FACTOR: f64 = 2.0;
/// ...and busy for this long since the previous heartbeat. A disk that is idle for longer delays little.
const MIN_BUSY_DURATION: Duration = TICK_INTERVAL.checked_div(2).unwrap();
/// A disk is slow if `SLOW_HEARTBEAT_COUNT` of its last `WINDOW_HEARTBEAT_COUNT` heartbeats were. A pause of
/// the worker, whatever its length, affects one heartbeat.
const SLOW_HEARTBEAT_COUNT: u32 = 6;
const WINDOW_HEARTBEAT_COUNT: u32 = 10;
/// A slow disk's worker is avoided for the minimum, and twice as long each time that it is still slow afterwards.
const MIN_EXCLUSION_DURATION: Duration = Duration::from_secs(30);
const MAX_EXCLUSION_DURATION: Duration = Duration::from_secs(960);

#[derive(Default)]
pub struct DiskMonitor {
    /// In bytes of work per second, from the last heartbeat at which the disk had been accessed.
    speed: Option<f64>,
    /// One bit for each heartbeat, the newest lowest.
    slow_heartbeats: u32,
    exclusion_duration: Duration,
    exclusion_end: Duration,
}

impl DiskMonitor {
    /// Records a heartbeat. If the disk has become slow, returns how long to avoid its worker.
    pub fn record_heartbeat(
        &mut self,
        previous: DiskCounters,
        current: DiskCounters,
        median_speed: f64,
        now: Duration,
    ) -> Option<Duration> {
        let busy_duration = (current.busy_duration.saturating_sub(previous.busy_duration))
            .saturating_sub(current.run_queue_delay.saturating_sub(previous.run_queue_delay));
        let work_bytes = current.byte_count.saturating_sub(previous.byte_count)
            + current.access_count.saturating_sub(previous.access_count) * ACCESS_OVERHEAD_BYTES;
        let (speed, is_busy) =
            (work_bytes as f64 / busy_duration.as_secs_f64(), busy_duration >= MIN_BUSY_DURATION);
        if speed.is_finite() && (speed > 0.0 || is_busy) {
            self.speed = Some(speed);
        }
        let has_stalled = current.long_access_count > previous.long_access_count;
        let factor = if has_stalled { STALLING_SLOWDOWN_FACTOR } else { SLOWDOWN_FACTOR };
        let is_slow = is_busy && speed * factor < median_speed;
        self.slow_heartbeats =
            (self.slow_heartbeats << 1 | u32::from(is_slow)) % (1 << WINDOW_HEARTBEAT_COUNT);
        if self.slow_heartbeats.count_ones() < SLOW_HEARTBEAT_COUNT {
            return None;
        }
        self.slow_heartbeats = 0;
        self.exclusion_duration = match now < self.exclusion_end + self.exclusion_duration {
            true => (self.exclusion_duration * 2).min(MAX_EXCLUSION_DURATION),
            false => MIN_EXCLUSION_DURATION,
        };
        self.exclusion_end = now + self.exclusion_duration;
        Some(self.exclusion_duration)
    }
}

/// Of two middle values it returns the higher, so that two workers are enough. Returns 0 if no disk was accessed.
pub fn compute_median_speed<'a>(monitors: impl Iterator<Item = &'a DiskMonitor>) -> f64 {
    let mut speeds: Vec<_> = monitors.filter_map(|monitor| monitor.speed).collect();
    speeds.sort_unstable_by(f64::total_cmp);
    speeds.get(speeds.len() / 2).copied().unwrap_or(0.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEDIAN_SPEED: f64 = 400e6;

    /// One second's busy milliseconds, megabytes and long accesses.
    type Heartbeat = (u64, u64, u64);

    /// Returns the second and the length of each exclusion.
    fn list_exclusions(heartbeats: impl IntoIterator<Item = Heartbeat>) -> Vec<(u64, u64)> {
        let mut monitor = DiskMonitor::default();
        let record = |((busy_ms, megabytes, long_access_count), second): (Heartbeat, u64)| {
            let (busy_duration, byte_count) = (Duration::from_millis(busy_ms), megabytes * 1_000_000);
            let current = DiskCounters { busy_duration, byte_count, long_access_count, ..Default::default() };
            let now = Duration::from_secs(second);
            Some((
                second,
                monitor.record_heartbeat(DiskCounters::default(), current, MEDIAN_SPEED, now)?.as_secs(),
            ))
        };
        heartbeats.into_iter().zip(1..).filter_map(record).collect()
    }

    #[test]
    fn a_saturated_a_rarely_used_and_a_paused_disk_are_not_slow() {
        assert_eq!(list_exclusions([(1000, 300, 5); 100]), []);
        assert_eq!(list_exclusions([(300, 1, 1); 100]), []);
        assert_eq!(list_exclusions([(9000, 1, 1), (1000, 400, 0)].repeat(50)), []);
    }

    #[test]
    fn waiting_for_a_cpu_does_not_make_a_disk_slow() {
        let is_excluded = |delay_ms| {
            let (busy_duration, run_queue_delay) = (Duration::from_secs(1), Duration::from_millis(delay_ms));
            let current =
                DiskCounters { busy_duration, run_queue_delay, access_count: 50, ..Default::default() };
            let mut monitor = DiskMonitor::default();
            (0..10).any(|_| {
                monitor.record_heartbeat(Default::default(), current, MEDIAN_SPEED, Duration::ZERO).is_some()
            })
        };
        assert!(is_excluded(100) && !is_excluded(900));
    }

    #[test]
    fn a_moderate_slowdown_counts_only_with_long_accesses() {
        assert_eq!(list_exclusions([(1000, 150, 0); 10]), []);
        assert_eq!(list_exclusions([(1000, 150, 3); 10]), [(6, 30)]);
    }

    #[test]
    fn an_exclusion_doubles_while_the_disk_stays_slow() {
        let heartbeats = [30, 60, 300, 0]
            .map(|idle_seconds| [vec![(900, 10, 0); 6], vec![(0, 0, 0); idle_seconds]].concat());
        assert_eq!(list_exclusions(heartbeats.concat()), [(6, 30), (42, 60), (108, 120), (414, 30)]);
    }
}
