//! Turns the worker's counters into [`Speeds`].
//!
//! A rate is work for each second of use, so it depends on neither the load nor the queries.

use std::hint::black_box;
use std::time::{Duration, Instant};

use plimsoll_exchange::TransportMetrics;
use plimsoll_page::mix;
use plimsoll_protocol::speed::{Speed, Speeds};
use plimsoll_spill::DiskCounters;

use crate::scheduler::{CpuCounters, read_thread_cpu_time};

/// A sample covers at least this long a period, and this much use.
const MIN_PERIOD: Duration = Duration::from_millis(750);
const MIN_BUSY_DURATION: Duration = Duration::from_millis(50);
/// The work of a disk access, in addition to its bytes. It makes small and large accesses comparable.
const ACCESS_OVERHEAD_BYTES: u64 = 256 << 10;
/// The partition cache's disk counts as no faster than this, since some workers read it through the page cache.
const MAX_CACHE_DISK_RATE: f64 = (64 << 20) as f64;

/// The time and the counters of a resource's last sample.
struct Period<Counters>(Instant, Counters);

impl<Counters: Default> Default for Period<Counters> {
    fn default() -> Self {
        Self(Instant::now(), Counters::default())
    }
}

impl<Counters> Period<Counters> {
    /// `contended_duration` is the part of `busy_duration` for which only this resource can have been the bottleneck.
    fn take_sample(
        &mut self,
        counters: Counters,
        busy_duration: Duration,
        contended_duration: Duration,
        compute_rate: impl FnOnce(Duration) -> f64,
    ) -> Option<Speed> {
        let elapsed = self.0.elapsed();
        (elapsed >= MIN_PERIOD && busy_duration >= MIN_BUSY_DURATION).then(|| {
            *self = Self(Instant::now(), counters);
            Speed { rate: compute_rate(elapsed), is_saturated: contended_duration * 2 >= elapsed }
        })
    }
}

impl Period<DiskCounters> {
    fn measure_disk(&mut self, current: DiskCounters) -> Option<Speed> {
        let previous = self.1;
        let busy_duration = (current.busy_duration.saturating_sub(previous.busy_duration))
            .saturating_sub(current.run_queue_delay - previous.run_queue_delay);
        let work_bytes = current.byte_count - previous.byte_count
            + (current.access_count - previous.access_count) * ACCESS_OVERHEAD_BYTES;
        self.take_sample(current, busy_duration, busy_duration, |_| {
            work_bytes as f64 / busy_duration.as_secs_f64()
        })
    }
}

#[derive(Default)]
pub struct SpeedMeter {
    cpu: Period<CpuCounters>,
    disk: Period<DiskCounters>,
    link: Period<TransportMetrics>,
    cache_disk: Period<DiskCounters>,
}

impl SpeedMeter {
    pub fn measure_speeds(
        &mut self,
        thread_count: u32,
        cpu: CpuCounters,
        disk: DiskCounters,
        link: TransportMetrics,
        cache_disk: DiskCounters,
    ) -> Speeds {
        let cache_speed = (self.cache_disk.measure_disk(cache_disk))
            .map(|speed| Speed { rate: speed.rate.min(MAX_CACHE_DISK_RATE), ..speed });
        [
            self.measure_cpu(cpu, thread_count),
            self.disk.measure_disk(disk),
            self.measure_link(link),
            cache_speed,
        ]
    }

    /// The rate is a core's speed, times the share of the time in which a task that wanted a core had one. It is
    /// that of one thread, so that a worker is not slow for having fewer threads than others.
    fn measure_cpu(&mut self, current: CpuCounters, thread_count: u32) -> Option<Speed> {
        let held_time = current.held_time - self.cpu.1.held_time;
        let cpu_time = current.cpu_time - self.cpu.1.cpu_time;
        let busy_duration = held_time / thread_count;
        self.cpu.take_sample(current, busy_duration, busy_duration, |_| {
            cpu_time.div_duration_f64(held_time) / time_fixed_work().as_secs_f64()
        })
    }

    /// Both the throughput and the mean rate of single frames are lower bounds on a link's capacity. The first is
    /// exact for a saturated link, so such a link never looks slower beside the others than it is.
    fn measure_link(&mut self, current: TransportMetrics) -> Option<Speed> {
        let previous = self.link.1;
        let byte_count = (current.received_bytes - previous.received_bytes) as f64;
        let frame_rate = (current.weighted_rate_sum - previous.weighted_rate_sum)
            / (current.timed_bytes - previous.timed_bytes) as f64;
        let busy_duration = current.transfer_duration - previous.transfer_duration;
        let contended_duration = current.contended_duration - previous.contended_duration;
        self.link.take_sample(current, busy_duration, contended_duration, |elapsed| {
            frame_rate.max(byte_count / elapsed.as_secs_f64())
        })
    }
}

/// Returns the CPU time of about 10 microseconds of arithmetic, at best of three.
fn time_fixed_work() -> Duration {
    let time_once = |_| {
        let start_time = read_thread_cpu_time();
        black_box((0..4096).fold(black_box(1), |word, _| mix(word)));
        read_thread_cpu_time() - start_time
    };
    (0..3).map(time_once).fold(Duration::MAX, Duration::min).max(Duration::from_micros(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_for_a_cpu_does_not_make_a_disk_slow() {
        let [idle_rate, contended_rate] = [Duration::ZERO, 9 * MIN_PERIOD].map(|run_queue_delay| {
            let mut meter = SpeedMeter::default();
            meter.disk.0 -= MIN_PERIOD;
            let busy_duration = MIN_PERIOD + run_queue_delay;
            let counters = DiskCounters { busy_duration, run_queue_delay, access_count: 50, byte_count: 0 };
            meter.disk.measure_disk(counters).unwrap().rate
        });
        assert_eq!(contended_rate, idle_rate);
    }

    #[test]
    fn the_number_of_threads_does_not_change_the_cpu_speed() {
        let [small_rate, large_rate] = [1, 10_000].map(|thread_count| {
            let mut meter = SpeedMeter::default();
            meter.cpu.0 -= MIN_PERIOD;
            let counters =
                CpuCounters { held_time: MIN_PERIOD * thread_count, cpu_time: MIN_PERIOD * thread_count };
            meter.measure_cpu(counters, thread_count).unwrap().rate
        });
        // The margin is for the timing of the fixed work.
        assert!(large_rate < 100.0 * small_rate, "{small_rate} and {large_rate}");
    }
}
