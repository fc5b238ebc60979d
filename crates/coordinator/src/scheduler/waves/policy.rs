//! Decides whether a query runs in waves: whether the work that a fault could lose is worth what retaining costs.

use std::time::Duration;

use plimsoll_protocol::plan::Output;

use super::steps::Step;

/// A query runs in waves if it takes the first of these and retaining is cheap, or if it takes the second.
const MIN_DURATION: Duration = Duration::from_secs(10);
const MIN_COSTLY_DURATION: Duration = Duration::from_secs(60);
/// Retaining is cheap if it adds at most this part of the CPU time.
const CHEAP_FRACTION: f64 = 0.15;
const CPU_SECONDS_PER_RETAINED_BYTE: f64 = 3e-9;
/// The estimated size of a retained value without a fixed width.
const VARIABLE_VALUE_BYTES: usize = 32;
/// A running query starts again in waves if it has this many times as much work ahead as behind it.
const REMAINDER_FACTOR: u32 = 12;

/// What a query is expected to take.
#[derive(Clone, Copy, Default)]
pub struct Forecast {
    pub cpu_time: Duration,
    pub elapsed_time: Duration,
}

impl Forecast {
    /// Returns `None` unless an execution on `thread_count` threads has shown that it is long, and has barely begun.
    pub fn from_measurement(used: Self, remaining_cpu_time: Duration, thread_count: u32) -> Option<Self> {
        let is_reliable =
            used.elapsed_time >= MIN_DURATION / 5 && used.cpu_time / thread_count >= MIN_DURATION / 40;
        (is_reliable && remaining_cpu_time >= used.cpu_time * REMAINDER_FACTOR).then(|| {
            let factor = 1 + remaining_cpu_time.div_duration_f64(used.cpu_time).min(1e6) as u32;
            Self { cpu_time: used.cpu_time * factor, elapsed_time: used.elapsed_time * factor }
        })
    }
}

#[derive(Clone, Copy, Default)]
pub struct Exposure {
    pub forecast: Forecast,
    pub thread_count: u32,
    /// The attempts that faults have ended, and how long they had run.
    pub lost_attempt_count: usize,
    pub lost_duration: Duration,
    /// The query's spill quota on all its workers together.
    pub quota_bytes: f64,
}

impl Exposure {
    /// Whether to run in waves that retain `byte_count` bytes. They leave half of the quota to the operators.
    pub fn justifies_retaining(&self, byte_count: f64) -> bool {
        let Forecast { cpu_time, elapsed_time } = self.forecast;
        let is_cheap = byte_count * CPU_SECONDS_PER_RETAINED_BYTE <= CHEAP_FRACTION * cpu_time.as_secs_f64();
        let is_long =
            is_cheap && elapsed_time >= MIN_DURATION || cpu_time / self.thread_count >= MIN_COSTLY_DURATION;
        let has_lost_work =
            self.lost_duration >= MIN_DURATION / 2 && (is_cheap || self.lost_attempt_count > 1);
        (is_long || has_lost_work) && byte_count < self.quota_bytes / 2.0
    }
}

/// Packing about halves a value of fixed width.
pub fn estimate_retained_bytes(steps: &[Step]) -> f64 {
    let stages = steps.iter().map(Step::get_last_stage).filter(|stage| stage.output != Output::Result);
    let sizes = stages.map(|stage| {
        let widths = stage.root.types.iter().map(|data_type| data_type.primitive_width());
        let row_bytes: usize =
            widths.map(|width| width.map_or(VARIABLE_VALUE_BYTES, |width| width / 2)).sum();
        stage.root.estimated_row_count as f64 * row_bytes as f64
    });
    sizes.sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn costly_outputs_need_a_longer_query_or_more_faults() {
        for (seconds, gigabytes, lost_attempt_count, lost_seconds, is_expected) in [
            (9, 0.0, 0, 0, false),
            (10, 1.0, 0, 0, true),
            (9, 1.0, 1, 5, true),
            (9, 1.0, 3, 4, false),
            (30, 20.0, 1, 25, false),
            (30, 20.0, 2, 5, true),
            (60, 40.0, 0, 0, true),
            (600, 60.0, 3, 500, false),
        ] {
            let elapsed_time = Duration::from_secs(seconds);
            let exposure = Exposure {
                forecast: Forecast { cpu_time: 8 * elapsed_time, elapsed_time },
                thread_count: 8,
                lost_attempt_count,
                lost_duration: Duration::from_secs(lost_seconds),
                quota_bytes: 100e9,
            };
            assert_eq!(
                exposure.justifies_retaining(gigabytes * 1e9),
                is_expected,
                "{seconds} s, {gigabytes} GB"
            );
        }
    }
}
