//! A worker's weight, from its [`Speeds`] beside the median of all workers.
//!
//! Only a saturated resource lowers a weight, since no other delays a query. If all workers are slow, so is the median.

use std::collections::VecDeque;
use std::time::Duration;

use plimsoll_protocol::control::LEASE_DURATION;
use plimsoll_protocol::partition_map::{FULL_WEIGHT, Weight};
use plimsoll_protocol::speed::{CPU_INDEX, DISK_INDEXES, RESOURCE_NAMES, SPILL_DISK_INDEX, Speeds};

use super::retry::{FAULT_TIMEOUT, MAX_DETECTION_DURATION};

/// Smaller differences are noise, or are evened out by the splits that workers pull.
const SLOW_RATIO: f64 = 0.6;
const OUTLIER_RATIO: f64 = 0.3;
/// A worker of the partition cache is left out only below this ratio, which is a fault. Among hundreds of machines, noisy
/// neighbors keep several below [`OUTLIER_RATIO`] at all times.
const CACHING_OUTLIER_RATIO: f64 = 0.125;
/// A worker is slow if most of this many last samples were. A pause affects only one.
const SAMPLE_COUNT: usize = 5;
/// The least median of a disk that at most half of the workers have used. Beside it, a disk is an outlier if
/// an access of 256 KiB takes over 0.1 s.
const NOMINAL_DISK_RATE: f64 = (16 << 20) as f64;

/// By resource. 0 stands for an unknown rate.
pub type Rates = [f64; RESOURCE_NAMES.len()];

/// A resource of one worker that is far slower than the median.
#[derive(Clone, Copy)]
pub struct Outlier {
    pub resource_index: usize,
    ratio: f64,
    /// Whether the ratio is to [`NOMINAL_DISK_RATE`], since too few workers have a sample.
    pub is_nominal: bool,
    /// The time of the first slow sample since the worker was last fast.
    pub started_at: Duration,
}

impl Outlier {
    /// Whether it shows a faulty disk, link or machine. A CPU must stay slow, since its noise passes.
    fn is_fault(self, now: Duration) -> bool {
        let timeout = if self.resource_index == CPU_INDEX {
            self.compute_timeout(Duration::ZERO)
        } else {
            Duration::ZERO
        };
        DISK_INDEXES.contains(&self.resource_index)
            || self.ratio < CACHING_OUTLIER_RATIO && now >= self.started_at + timeout
    }

    /// Returns how long the slowness must last before an execution gives up `work_duration` to avoid it. The milder
    /// it is, the longer that takes, so that passing noise restarts nothing.
    pub fn compute_timeout(self, work_duration: Duration) -> Duration {
        let timeout = work_duration.max(MAX_DETECTION_DURATION.mul_f64(self.ratio / OUTLIER_RATIO));
        // A slow disk is a fault, and has its deadline.
        if DISK_INDEXES.contains(&self.resource_index) {
            timeout.min(MAX_DETECTION_DURATION)
        } else {
            timeout
        }
    }
}

pub struct SpeedMonitor {
    pub weight: Weight,
    /// By resource, the last rate and its time.
    rates: [Option<(f64, Duration)>; RESOURCE_NAMES.len()],
    /// For each sample, the lowest ratio of a saturated resource to its median, and that resource's index.
    samples: VecDeque<(f64, usize)>,
    slowness_start_time: Option<Duration>,
    disk_probe_time: Option<Duration>,
}

impl Default for SpeedMonitor {
    fn default() -> Self {
        Self {
            weight: FULL_WEIGHT,
            rates: Default::default(),
            samples: VecDeque::new(),
            slowness_start_time: None,
            disk_probe_time: None,
        }
    }
}

impl SpeedMonitor {
    /// Returns whether the worker is to probe its spill disk, which has had neither a sample nor a probe in [`FAULT_TIMEOUT`].
    pub fn begin_disk_probe(&mut self, now: Duration) -> bool {
        let sample_time = self.rates[SPILL_DISK_INDEX].map(|(_, time)| time);
        let is_due = sample_time.max(self.disk_probe_time).is_none_or(|time| now >= time + FAULT_TIMEOUT);
        if is_due {
            self.disk_probe_time = Some(now);
        }
        is_due
    }

    /// A spill disk whose probe has given no sample was too fast for one, and has the nominal rate.
    fn find_recent_rate(&self, index: usize, now: Duration) -> Option<f64> {
        let probe =
            self.disk_probe_time.filter(|_| index == SPILL_DISK_INDEX).map(|time| (NOMINAL_DISK_RATE, time));
        let mut samples = [self.rates[index], probe].into_iter().flatten();
        samples.find(|(_, time)| now < *time + FAULT_TIMEOUT).map(|(rate, _)| rate)
    }

    /// Updates the weight. While the worker is an outlier, every few samples return that. It `is_caching` if it has
    /// cached pieces, or is about to get some.
    pub fn record_speeds(
        &mut self,
        speeds: Speeds,
        medians: Rates,
        is_caching: bool,
        now: Duration,
    ) -> Option<Outlier> {
        // A worker that was idle, for example while it was excluded, may have been fast meanwhile.
        if self.rates.iter().flatten().all(|(_, time)| now > *time + LEASE_DURATION) {
            self.slowness_start_time = None;
        }
        let (mut sample, mut lowest_ratio) = ((1.0, 0), 1.0f64);
        for (index, speed) in speeds.into_iter().enumerate() {
            let Some(speed) = speed else { continue };
            self.rates[index] = Some((speed.rate, now));
            let ratio = speed.rate / medians[index];
            lowest_ratio = lowest_ratio.min(ratio);
            if speed.is_saturated && ratio < sample.0 {
                sample = (ratio, index);
            }
        }
        self.samples.push_front(sample);
        self.samples.truncate(SAMPLE_COUNT);
        let mut slow_samples =
            Vec::from_iter(self.samples.iter().copied().filter(|(ratio, _)| *ratio < SLOW_RATIO));
        slow_samples.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        if sample.0 < SLOW_RATIO {
            self.slowness_start_time.get_or_insert(now);
        } else if self.samples.len() - slow_samples.len() > SAMPLE_COUNT / 2 {
            self.slowness_start_time = None;
        }
        let convert_ratio = |ratio: f64| ((ratio * f64::from(FULL_WEIGHT)) as Weight).max(1);
        match slow_samples.get(SAMPLE_COUNT / 2) {
            Some(&(ratio, resource_index)) if ratio < OUTLIER_RATIO => {
                let is_nominal = medians[resource_index] == NOMINAL_DISK_RATE;
                let outlier = self.slowness_start_time.map(|started_at| Outlier {
                    resource_index,
                    ratio,
                    is_nominal,
                    started_at,
                });
                if !is_caching || outlier.is_some_and(|outlier| outlier.is_fault(now)) {
                    self.samples.clear();
                    self.weight = 1;
                    return outlier;
                }
                self.weight = convert_ratio(ratio);
            }
            Some(&(ratio, _)) => self.weight = convert_ratio(ratio),
            None if lowest_ratio >= SLOW_RATIO => self.weight = (self.weight * 2).min(FULL_WEIGHT),
            None => self.weight = self.weight.max(convert_ratio(lowest_ratio)),
        }
        None
    }
}

/// A worker's last rate counts for [`FAULT_TIMEOUT`]. Of two middle values it returns the higher, so that two workers are enough.
pub fn compute_median_rates<'a>(
    monitors: impl Iterator<Item = &'a SpeedMonitor> + Clone,
    now: Duration,
) -> Rates {
    std::array::from_fn(|index| {
        let mut rates =
            Vec::from_iter(monitors.clone().filter_map(|monitor| monitor.find_recent_rate(index, now)));
        rates.sort_unstable_by(f64::total_cmp);
        let is_incomparable = DISK_INDEXES.contains(&index) && 2 * rates.len() <= monitors.clone().count();
        let min_median = if is_incomparable { NOMINAL_DISK_RATE } else { 0.0 };
        rates.get(rates.len() / 2).map_or(0.0, |median| median.max(min_median))
    })
}

#[cfg(test)]
mod tests {
    use plimsoll_protocol::speed::Speed;

    use super::*;

    /// Returns the weight after each disk rate, or 0 for an outlier.
    fn list_weights(rates: &[f64], is_saturated: bool) -> Vec<Weight> {
        let mut monitor = SpeedMonitor::default();
        let record = |&rate| {
            let speeds = [None, Some(Speed { rate, is_saturated }), None, None];
            monitor
                .record_speeds(speeds, [0.0, 1.0, 0.0, 0.0], false, Duration::ZERO)
                .map_or(monitor.weight, |_| 0)
        };
        rates.iter().map(record).collect()
    }

    #[test]
    fn a_weight_follows_a_lasting_change() {
        assert_eq!(list_weights(&[0.5, 0.5, 0.5, 1.0, 1.0, 1.0], true), [16, 16, 8, 8, 8, 16]);
        assert_eq!(list_weights(&[0.1, 1.0, 0.1, 0.1, 1.0, 1.0], true), [16, 16, 16, 0, 2, 4]);
    }

    #[test]
    fn a_slow_disk_is_an_outlier_although_no_other_worker_spills() {
        for (worker_count, spilling_count, rate, is_expected) in [
            (3, 1, 1e6, true),
            (3, 1, 50e6, false),
            (3, 2, 1e6, false),
            (4, 2, 1e6, true),
            (1, 1, 1e6, false),
        ] {
            let mut monitors = Vec::from_iter((0..worker_count).map(|_| SpeedMonitor::default()));
            let speeds = [None, Some(Speed { rate, is_saturated: true }), None, None];
            let mut outlier_count = 0;
            for _ in 0..SAMPLE_COUNT {
                let medians = compute_median_rates(monitors.iter(), Duration::ZERO);
                for monitor in &mut monitors[..spilling_count] {
                    outlier_count +=
                        usize::from(monitor.record_speeds(speeds, medians, false, Duration::ZERO).is_some());
                }
            }
            assert_eq!(
                outlier_count > 0,
                is_expected,
                "{spilling_count} of {worker_count} workers at {rate}"
            );
        }
    }

    #[test]
    fn a_probed_disk_without_a_sample_counts_as_fast() {
        for (rates, expected_median) in [([1e6, 1e6, 1e8], NOMINAL_DISK_RATE), ([1e6; 3], 1e6)] {
            let mut monitors = Vec::from_iter((0..4).map(|_| SpeedMonitor::default()));
            assert!(monitors[2..].iter_mut().all(|monitor| monitor.begin_disk_probe(Duration::ZERO)));
            for (monitor, rate) in monitors.iter_mut().zip(rates) {
                let speeds = [None, Some(Speed { rate, is_saturated: false }), None, None];
                monitor.record_speeds(speeds, Rates::default(), false, Duration::ZERO);
            }
            assert_eq!(
                compute_median_rates(monitors.iter(), Duration::ZERO)[SPILL_DISK_INDEX],
                expected_median
            );
        }
    }

    #[test]
    fn a_caching_worker_is_an_outlier_only_for_a_fault() {
        for (index, rate, expected_seconds, expected_weight) in [
            (0, 0.2, None, 3),
            (0, 0.1, Some(14), 1),
            (1, 0.2, Some(2), 1),
            (2, 0.2, None, 3),
            (2, 0.1, Some(2), 1),
            (3, 0.2, Some(2), 1),
        ] {
            let (mut monitor, mut speeds) = (SpeedMonitor::default(), Speeds::default());
            speeds[index] = Some(Speed { rate, is_saturated: true });
            let seconds = (0..600).find(|&seconds| {
                monitor.record_speeds(speeds, [1.0; 4], true, Duration::from_secs(seconds)).is_some()
            });
            assert_eq!(
                (seconds, monitor.weight),
                (expected_seconds, expected_weight),
                "{}",
                RESOURCE_NAMES[index]
            );
        }
    }

    #[test]
    fn pauses_noise_and_a_rarely_used_resource_change_nothing() {
        assert_eq!(list_weights(&[0.01, 1.0, 0.7].repeat(3), true), [16; 9]);
        assert_eq!(list_weights(&[0.1; 9], false), [16; 9]);
    }
}
