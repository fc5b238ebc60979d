//! A query's class and deadline: from its estimated cost at first, and then from its measured cost.
//!
//! Costs are *durations*: CPU time divided by the threads of the cluster.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use plimsoll_protocol::execution::{Priority, QueryClass, UserPriority};

const SHORT_DURATION: Duration = Duration::from_millis(40);
const MEDIUM_DURATION: Duration = Duration::from_secs(1);
/// A medium query becomes long once it has used this much.
const MAX_MEDIUM_DURATION: Duration = Duration::from_secs(2);
/// A query is ranked again when it has used this multiple of its estimate...
const OVERRUN_FACTOR: u32 = 8;
/// ...and at least this much CPU time, or, if it was estimated to be long, this duration. If ordinary long
/// queries overran, each would be preempted by one that has yet to.
const MIN_OVERRUN_CPU_TIME: Duration = Duration::from_millis(500);
const MIN_LONG_OVERRUN_DURATION: Duration = Duration::from_secs(30);
/// Each level of [`UserPriority`] below the highest adds this to the deadline, which bounds what it can cost.
const PRIORITY_LEVEL_DELAY: Duration = Duration::from_secs(600);
/// The duration of the medium queries that a session can run without a pause.
const MAX_SESSION_DEBT: Duration = Duration::from_secs(4);
/// A session's idle time repays this fraction of itself.
const REPAYMENT_DIVISOR: u32 = 2;
const CALIBRATION_QUERY_COUNT: usize = 15;

pub struct PriorityState {
    pub class: QueryClass,
    /// The cluster time from which the deadline counts. It is set when the query leaves the queue.
    pub origin: Option<Duration>,
    user_priority: UserPriority,
    thread_count: u32,
    duration: Duration,
    /// The duration at which the query is ranked again.
    duration_limit: Duration,
}

impl PriorityState {
    pub fn new(
        estimated_cpu_time: Duration,
        thread_count: u32,
        user_priority: UserPriority,
        has_credit: bool,
    ) -> Self {
        let duration = estimated_cpu_time / thread_count;
        let duration_limit = (duration * OVERRUN_FACTOR).max(MIN_OVERRUN_CPU_TIME / thread_count);
        let (class, duration_limit) = if duration < SHORT_DURATION {
            (QueryClass::Short, duration_limit)
        } else if duration < MEDIUM_DURATION && has_credit && user_priority != UserPriority::Low {
            (QueryClass::Medium, MAX_MEDIUM_DURATION)
        } else {
            (QueryClass::Long, duration_limit.max(MIN_LONG_OVERRUN_DURATION))
        };
        Self { class, origin: None, user_priority, thread_count, duration, duration_limit }
    }

    /// Returns the time from the origin to the deadline.
    pub fn get_delay(&self) -> Duration {
        self.duration + PRIORITY_LEVEL_DELAY * (UserPriority::High as u32 - self.user_priority as u32)
    }

    pub fn get_priority(&self) -> Option<Priority> {
        Some(Priority { class: self.class, deadline: (self.origin? + self.get_delay()).as_micros() as u64 })
    }

    pub fn compute_duration(&self, cpu_time: Duration) -> Duration {
        cpu_time / self.thread_count
    }

    /// Assumes that a query that has overrun its limit needs several times as much, and so again each time that
    /// its CPU time doubles. Returns the new priority, if there is one.
    pub fn demote_on_overrun(&mut self, cpu_time: Duration) -> Option<Priority> {
        let used = Some(self.compute_duration(cpu_time)).filter(|used| *used > self.duration_limit)?;
        (self.duration, self.duration_limit) = (used * 4, used * 2);
        if self.class == QueryClass::Short && used < MAX_MEDIUM_DURATION {
            (self.class, self.duration, self.duration_limit) =
                (QueryClass::Medium, used, MAX_MEDIUM_DURATION);
        } else {
            self.class = QueryClass::Long;
        }
        self.get_priority()
    }
}

/// What each session owes for its medium queries. A client that submits them in a loop is doing batch work: it
/// never repays, so its queries count as long.
#[derive(Default)]
pub struct SessionDebts(BTreeMap<u64, Duration>);

impl SessionDebts {
    pub fn has_credit(&self, session_id: u64) -> bool {
        self.0.get(&session_id).is_none_or(|debt| *debt < MAX_SESSION_DEBT)
    }

    pub fn add_debt(&mut self, session_id: u64, duration: Duration) {
        *self.0.entry(session_id).or_default() += duration;
    }

    pub fn repay_debts(&mut self, elapsed: Duration, is_idle: impl Fn(u64) -> bool) {
        self.0.retain(|session_id, debt| {
            if is_idle(*session_id) {
                *debt = debt.saturating_sub(elapsed / REPAYMENT_DIVISOR);
            }
            !debt.is_zero()
        });
    }
}

/// Corrects the planner's estimates for this cluster's processors, network and width.
pub struct CostCalibration {
    /// Measured over estimated CPU time, for the last queries that were not short.
    ratios: VecDeque<f64>,
}

impl Default for CostCalibration {
    fn default() -> Self {
        Self { ratios: [1.0; 2].into() }
    }
}

impl CostCalibration {
    pub fn record_cost(&mut self, estimated_cpu_ms: u64, cpu_time: Duration) {
        self.ratios.push_front(cpu_time.as_secs_f64() * 1e3 / estimated_cpu_ms.max(1) as f64);
        self.ratios.truncate(CALIBRATION_QUERY_COUNT);
    }

    /// Leaves the estimate of a short query as it is, because few workers and little data take part in it.
    pub fn correct_estimate(&self, estimated_cpu_ms: u64, thread_count: u32) -> Duration {
        let estimate = Duration::from_millis(estimated_cpu_ms.min(u32::MAX.into()));
        let mut ratios = Vec::from(self.ratios.clone());
        ratios.sort_unstable_by(f64::total_cmp);
        match SHORT_DURATION * thread_count {
            short_time if estimate < short_time => estimate,
            short_time => estimate.mul_f64(ratios[ratios.len() / 2].clamp(0.25, 16.0)).max(short_time),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_state(cpu_seconds: f64, origin_seconds: u64, user_priority: UserPriority) -> PriorityState {
        let state = PriorityState::new(Duration::from_secs_f64(cpu_seconds), 16, user_priority, true);
        PriorityState { origin: Some(Duration::from_secs(origin_seconds)), ..state }
    }

    #[test]
    fn an_expensive_query_and_a_low_priority_age() {
        let rank = |cpu_seconds, origin_seconds, level| {
            create_state(cpu_seconds, origin_seconds, level).get_priority()
        };
        let expensive = rank(160.0, 0, UserPriority::Normal);
        assert!(
            rank(16.0, 8, UserPriority::Normal) < expensive
                && expensive < rank(16.0, 10, UserPriority::Normal)
        );
        assert!(
            rank(16.0, 608, UserPriority::High) < expensive
                && expensive < rank(16.0, 610, UserPriority::High)
        );
    }

    #[test]
    fn a_runaway_is_demoted_each_time_its_cpu_time_doubles() {
        let mut state = create_state(0.001, 10, UserPriority::High);
        let mut report = |cpu_seconds| state.demote_on_overrun(Duration::from_secs_f64(cpu_seconds));
        assert_eq!(report(0.4), None);
        assert_eq!(report(8.0), Some(Priority { class: QueryClass::Medium, deadline: 10_500_000 }));
        assert_eq!(report(31.0), None);
        assert_eq!(report(48.0), Some(Priority { class: QueryClass::Long, deadline: 22_000_000 }));
        assert_eq!(report(95.0), None);
        assert_eq!(report(112.0), Some(Priority { class: QueryClass::Long, deadline: 38_000_000 }));
    }

    #[test]
    fn calibration_follows_most_queries_but_not_one() {
        let mut calibration = CostCalibration::default();
        let mut record = |cpu_seconds| {
            calibration.record_cost(10_000, Duration::from_secs(cpu_seconds));
            calibration.correct_estimate(1000, 16).as_secs()
        };
        assert_eq!([record(9000), record(60), record(60)], [1, 6, 6]);
    }
}
