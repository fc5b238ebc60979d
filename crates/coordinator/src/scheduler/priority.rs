//! A query's rank for CPU and memory: from its estimated cost at first, and then from its measured cost.

use std::time::Duration;

use plimsoll_protocol::execution::{Priority, QueryClass};

/// A query is short if it is estimated to occupy all of the cluster's threads for less than this.
const SHORT_QUERY_DURATION: Duration = Duration::from_millis(40);
/// The deadline is this multiple of the query's duration on an idle cluster.
const DEADLINE_FACTOR: u32 = 3;
/// A query is first demoted when it has used this multiple of its estimated CPU time...
const OVERRUN_FACTOR: u32 = 8;
/// ...and at least this much.
const MIN_OVERRUN_CPU_TIME: Duration = Duration::from_millis(500);
/// Beyond this many workers the factor grows in proportion, because estimates ignore that a wide stage has
/// smaller pages and frames. If ordinary queries overran, each would be preempted by one that has yet to.
const MAX_ESTIMATED_WIDTH: u32 = 16;

pub struct Urgency {
    pub priority: Priority,
    thread_count: u32,
    estimated_cpu_time: Duration,
    /// The CPU time at which the query is next demoted.
    cpu_time_limit: Duration,
}

impl Urgency {
    pub fn new(estimated_cpu_ms: u64, thread_count: u32, width: u32) -> Self {
        let estimated_cpu_time = Duration::from_millis(estimated_cpu_ms.min(u32::MAX.into()));
        let is_short = estimated_cpu_time / thread_count < SHORT_QUERY_DURATION;
        let class = if is_short { QueryClass::Short } else { QueryClass::Long };
        let overrun_factor = OVERRUN_FACTOR * width.max(MAX_ESTIMATED_WIDTH) / MAX_ESTIMATED_WIDTH;
        let cpu_time_limit = (estimated_cpu_time * overrun_factor).max(MIN_OVERRUN_CPU_TIME);
        Self { priority: Priority { class, deadline: 0 }, thread_count, estimated_cpu_time, cpu_time_limit }
    }

    /// Counts the deadline from `now`.
    pub fn set_deadline(&mut self, now: Duration) {
        let deadline = now + self.estimated_cpu_time * DEADLINE_FACTOR / self.thread_count;
        self.priority.deadline = deadline.as_micros() as u64;
    }

    /// Ranks a query that has overrun its estimate like a new one that costs `cpu_time`, and again each time
    /// that its CPU time doubles. Returns the new priority, if there is one.
    pub fn demote_on_overrun(&mut self, cpu_time: Duration, now: Duration) -> Option<Priority> {
        (cpu_time > self.cpu_time_limit).then(|| {
            self.estimated_cpu_time = cpu_time;
            self.cpu_time_limit = cpu_time * 2;
            self.priority.class = QueryClass::Long;
            self.set_deadline(now);
            self.priority
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_urgency(estimated_cpu_ms: u64, now_seconds: u64) -> Urgency {
        let mut urgency = Urgency::new(estimated_cpu_ms, 16, 8);
        urgency.set_deadline(Duration::from_secs(now_seconds));
        urgency
    }

    #[test]
    fn short_queries_go_first_and_an_expensive_query_ages() {
        let expensive = create_urgency(160_000, 0).priority;
        assert!(create_urgency(600, 100).priority < expensive);
        assert!(create_urgency(16_000, 26).priority < expensive);
        assert!(create_urgency(16_000, 28).priority > expensive);
    }

    #[test]
    fn a_wide_query_may_overrun_further() {
        let is_demoted = |width, cpu_seconds| {
            Urgency::new(1000, 400, width)
                .demote_on_overrun(Duration::from_secs(cpu_seconds), Duration::ZERO)
                .is_some()
        };
        assert!(is_demoted(16, 9) && !is_demoted(400, 199) && is_demoted(400, 201));
    }

    #[test]
    fn a_runaway_is_demoted_each_time_its_cpu_time_doubles() {
        let mut urgency = create_urgency(1, 0);
        let mut report = |cpu_seconds| {
            urgency.demote_on_overrun(Duration::from_secs_f64(cpu_seconds), Duration::from_secs(10))
        };
        assert_eq!(report(0.4), None);
        assert_eq!(report(16.0), Some(Priority { class: QueryClass::Long, deadline: 13_000_000 }));
        assert_eq!(report(31.0), None);
        assert_eq!(report(48.0), Some(Priority { class: QueryClass::Long, deadline: 19_000_000 }));
    }
}
