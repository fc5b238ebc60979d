//! How fast each worker's threads process cached rows, beside the median worker's.
//!
//! All partitions of a stage do the same work for each stored row, so their rows for each CPU second compare their cores, caches
//! and memory. A fixed computation, as in [`super::speed`], shows only part of those differences.

use std::collections::BTreeMap;
use std::time::Duration;

use plimsoll_protocol::control::{ConnectionId, LEASE_TICK_COUNT, WorkerStatus};
use plimsoll_protocol::execution::{ExecutionId, NodeMetrics};
use plimsoll_protocol::plan::StageId;

use super::membership::Membership;

/// The fixed costs of a stage whose median partition has used less would distort its rates.
const MIN_SAMPLE_CPU_TIME: Duration = Duration::from_millis(50);
/// An estimate follows about this many seconds of a worker's latest work.
const WINDOW_SECONDS: f64 = 2.0;
/// The initial estimate counts as this many seconds.
const PRIOR_SECONDS: f64 = 0.05;
const MAX_SAMPLE_RATIO: f64 = 4.0;
/// At this speed, a worker gets only the buckets that no other can read.
const FAILED_RATIO: f64 = 1e-6;

/// A mean that is weighted by time, and starts at 1.
struct MovingMean {
    value: f64,
    seconds: f64,
}

impl Default for MovingMean {
    fn default() -> Self {
        Self { value: 1.0, seconds: PRIOR_SECONDS }
    }
}

impl MovingMean {
    fn add_sample(&mut self, value: f64, seconds: f64) {
        self.value += (value - self.value) * seconds / (self.seconds + seconds);
        self.seconds = WINDOW_SECONDS.min(self.seconds + seconds);
    }
}

#[derive(Default)]
pub struct CacheSpeed {
    ratio: MovingMean,
    /// The share of the time in which a running task really had a core.
    cpu_share: MovingMean,
    /// The ticks for which a failure of its cache still counts.
    failure_tick_count: u32,
}

impl CacheSpeed {
    pub fn get_ratio(&self) -> f64 {
        if self.failure_tick_count > 0 { FAILED_RATIO } else { self.ratio.value }
    }

    /// Makes the retry avoid the worker's cache, of which more files may be damaged.
    pub fn record_failure(&mut self) {
        self.failure_tick_count = LEASE_TICK_COUNT;
    }

    pub fn advance_tick(&mut self) {
        self.failure_tick_count = self.failure_tick_count.saturating_sub(1);
    }

    pub fn record_status(&mut self, previous: &WorkerStatus, current: &WorkerStatus) {
        let cpu_ms = current.cpu_times.query_ms.saturating_sub(previous.cpu_times.query_ms);
        let held_ms = cpu_ms + current.cpu_wait_ms.saturating_sub(previous.cpu_wait_ms);
        if cpu_ms > 0 {
            self.cpu_share.add_sample(cpu_ms as f64 / held_ms as f64, held_ms as f64 / 1e3);
        }
    }
}

struct Sample {
    connection: ConnectionId,
    row_count: u64,
    cpu_time: Duration,
}

/// The finished partitions of the stages that read the cache.
#[derive(Default)]
pub struct StageSamples(BTreeMap<(ExecutionId, StageId), Vec<Sample>>);

impl StageSamples {
    pub fn record_partition(
        &mut self,
        stage: (ExecutionId, StageId),
        connection: ConnectionId,
        nodes: &[NodeMetrics],
    ) {
        let row_count = nodes.iter().map(|node| node.stored_row_count).sum();
        let cpu_time = Duration::from_micros(nodes.iter().map(|node| node.cpu_microseconds).sum());
        if row_count > 0 && !cpu_time.is_zero() {
            self.0.entry(stage).or_default().push(Sample { connection, row_count, cpu_time });
        }
    }

    /// Consumes the samples of the executions that `has_ended`.
    pub fn update_speeds(&mut self, membership: &mut Membership, has_ended: impl Fn(ExecutionId) -> bool) {
        for (_, samples) in self.0.extract_if(.., |(execution_id, _), _| has_ended(*execution_id)) {
            let seconds =
                compute_median(samples.iter().map(|sample| sample.cpu_time.as_secs_f64()).collect());
            let rates = Vec::from_iter(samples.iter().filter_map(|sample| {
                let cpu_share = membership.find_member(sample.connection)?.cache_speed.cpu_share.value;
                Some((sample.connection, cpu_share * sample.row_count as f64 / sample.cpu_time.as_secs_f64()))
            }));
            if seconds < MIN_SAMPLE_CPU_TIME.as_secs_f64() || rates.len() < 2 {
                continue;
            }
            let median_rate = compute_median(rates.iter().map(|(_, rate)| *rate).collect());
            for (connection, rate) in rates {
                let ratio = (rate / median_rate).clamp(MAX_SAMPLE_RATIO.recip(), MAX_SAMPLE_RATIO);
                let member = membership.find_member(connection).expect("only members have a rate");
                member.cache_speed.ratio.add_sample(ratio, seconds);
            }
        }
    }
}

fn compute_median(mut values: Vec<f64>) -> f64 {
    let index = values.len() / 2;
    *values.select_nth_unstable_by(index, f64::total_cmp).1
}
