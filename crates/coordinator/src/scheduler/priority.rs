//! A query's class and deadline: from its estimated cost at first, and then from its measured cost.
//!
//! Costs are *durations*: CPU time divided by the threads of the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use plimsoll_protocol::control::TICK_INTERVAL;
use plimsoll_protocol::execution::{Priority, QueryClass, UserPriority};
use plimsoll_protocol::plan::QueryPlan;

use super::Submission;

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
/// Among short and medium queries, cost counts this many times as much as age.
const CHEAP_DEADLINE_FACTOR: u32 = 8;
/// Each level of [`UserPriority`] below the highest adds this to the deadline, which bounds what it can cost.
const PRIORITY_LEVEL_DELAY: Duration = Duration::from_secs(600);
/// A client is interactive while its *busy time* is under the first of these. That time grows while it has a query
/// queued or running, up to the second, and falls `IDLE_TIME_FACTOR` times as fast while it has none.
const INTERACTIVE_BUSY_TIME: Duration = Duration::from_secs(3);
const MAX_BUSY_TIME: Duration = Duration::from_secs(14);
const IDLE_TIME_FACTOR: u32 = 4;
/// A medium query adds this many times its duration beyond `UNCHARGED_DURATION`, so that no client can keep a large
/// share of the cluster.
const MEDIUM_CHARGE_FACTOR: u32 = 16;
const UNCHARGED_DURATION: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct PriorityState {
    pub class: QueryClass,
    /// The cluster time from which the deadline counts. It is set when the query leaves the queue.
    pub origin: Option<Duration>,
    max_deadline: u64,
    pub user_priority: UserPriority,
    pub thread_count: u32,
    pub duration: Duration,
    /// The duration at which the query is ranked again.
    duration_limit: Duration,
}

impl PriorityState {
    pub fn new(
        estimated_cpu_time: Duration,
        thread_count: u32,
        user_priority: UserPriority,
        is_interactive: bool,
    ) -> Self {
        let long_state = Self::new_long(estimated_cpu_time, thread_count, user_priority);
        let duration = long_state.duration;
        let min_priority = if is_interactive { UserPriority::Normal } else { UserPriority::High };
        if duration < SHORT_DURATION {
            let duration_limit = (duration * OVERRUN_FACTOR).max(MIN_OVERRUN_CPU_TIME / thread_count);
            Self { class: QueryClass::Short, duration_limit, ..long_state }
        } else if duration < MEDIUM_DURATION && user_priority >= min_priority {
            Self { class: QueryClass::Medium, duration_limit: MAX_MEDIUM_DURATION, ..long_state }
        } else {
            long_state
        }
    }

    /// Like [`Self::new`], for work that is long whatever it costs.
    pub fn new_long(estimated_cpu_time: Duration, thread_count: u32, user_priority: UserPriority) -> Self {
        let duration = estimated_cpu_time / thread_count;
        let duration_limit = (duration * OVERRUN_FACTOR).max(MIN_LONG_OVERRUN_DURATION);
        Self {
            class: QueryClass::Long,
            origin: None,
            max_deadline: u64::MAX,
            user_priority,
            thread_count,
            duration,
            duration_limit,
        }
    }

    /// Makes a group medium, for as long as its `member_count` members would be one after another.
    pub fn make_medium(&mut self, member_count: u32) {
        (self.class, self.duration_limit) = (QueryClass::Medium, MAX_MEDIUM_DURATION * member_count);
    }

    /// Makes the deadline no later than `deadline`, until the query is ranked again.
    pub fn limit_deadline(&mut self, deadline: u64) {
        self.max_deadline = self.max_deadline.min(deadline);
    }

    pub fn reset_origin(&mut self, origin: Duration) {
        (self.origin, self.max_deadline) = (Some(origin), u64::MAX);
    }

    /// Returns the time from the origin to the deadline.
    pub fn get_delay(&self) -> Duration {
        let factor = if self.class == QueryClass::Long { 1 } else { CHEAP_DEADLINE_FACTOR };
        self.duration * factor + self.get_level_delay()
    }

    fn get_level_delay(&self) -> Duration {
        PRIORITY_LEVEL_DELAY * (UserPriority::High as u32 - self.user_priority as u32)
    }

    /// Whether a query of this user priority and of the given `origin` could have an earlier deadline.
    pub fn may_be_overtaken(&self, origin: Duration) -> bool {
        self.get_priority()
            .is_some_and(|own| origin + self.get_level_delay() <= Duration::from_micros(own.deadline))
    }

    pub fn get_priority(&self) -> Option<Priority> {
        Some(Priority {
            class: self.class,
            deadline: self.max_deadline.min((self.origin? + self.get_delay()).as_micros() as u64),
        })
    }

    /// Makes a short query medium, so that it cannot take the threads and slots of short ones again.
    pub fn demote_on_preemption(&mut self) {
        if self.class == QueryClass::Short {
            (self.class, self.duration_limit) = (QueryClass::Medium, MAX_MEDIUM_DURATION);
        }
    }

    /// Ranks a query that has held up the pass of `group` no higher than that, once its origin is later.
    pub fn demote_on_eviction(&mut self, group: &Self) {
        self.class = self.class.max(group.class);
        self.duration = self.duration.max(group.duration);
        self.duration_limit = self.duration_limit.max(group.duration_limit);
    }

    /// Assumes that a query that has overrun its limit needs several times as much, and so again each time that
    /// its CPU time doubles. Returns the new priority, if there is one.
    pub fn demote_on_overrun(&mut self, cpu_time: Duration) -> Option<Priority> {
        let used = Some(cpu_time / self.thread_count).filter(|used| *used > self.duration_limit)?;
        (self.duration, self.duration_limit, self.max_deadline) = (used * 4, used * 2, u64::MAX);
        if self.class == QueryClass::Short && used < MAX_MEDIUM_DURATION {
            (self.class, self.duration, self.duration_limit) =
                (QueryClass::Medium, used, MAX_MEDIUM_DURATION);
        } else {
            self.class = QueryClass::Long;
        }
        self.get_priority()
    }
}

/// Tells interactive clients from those that submit one query after another, whose queries are never medium.
/// Serving those first would only make them submit more.
#[derive(Default)]
pub struct ClientActivity {
    busy_times: BTreeMap<u64, Duration>,
}

/// Returns the two clients that a query counts for: its session, and, since a client may reconnect for each query,
/// its user's queries on the same columns.
pub fn identify_clients(submission: &Submission, plan: &QueryPlan) -> [u64; 2] {
    let mut hasher = DefaultHasher::new();
    submission.user_name.hash(&mut hasher);
    for scan in &plan.scans {
        scan.columns.iter().for_each(|column| (&scan.table_name, &column.name).hash(&mut hasher));
    }
    [submission.session_id, hasher.finish()]
}

impl ClientActivity {
    pub fn is_interactive(&self, client_id: u64) -> bool {
        self.busy_times.get(&client_id).is_none_or(|busy_time| *busy_time < INTERACTIVE_BUSY_TIME)
    }

    pub fn charge_medium_query(&mut self, client_id: u64, duration: Duration) {
        *self.busy_times.entry(client_id).or_default() +=
            duration.saturating_sub(UNCHARGED_DURATION) * MEDIUM_CHARGE_FACTOR;
    }

    pub fn advance_tick(&mut self, busy_client_ids: BTreeSet<u64>) {
        busy_client_ids.iter().for_each(|client_id| _ = self.busy_times.entry(*client_id).or_default());
        self.busy_times.retain(|client_id, busy_time| {
            *busy_time = match busy_client_ids.contains(client_id) {
                true => (*busy_time + TICK_INTERVAL).min(MAX_BUSY_TIME),
                false => busy_time.saturating_sub(TICK_INTERVAL * IDLE_TIME_FACTOR),
            };
            !busy_time.is_zero()
        });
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
        assert_eq!(report(8.0), Some(Priority { class: QueryClass::Medium, deadline: 14_000_000 }));
        assert_eq!(report(31.0), None);
        assert_eq!(report(48.0), Some(Priority { class: QueryClass::Long, deadline: 22_000_000 }));
        assert_eq!(report(95.0), None);
        assert_eq!(report(112.0), Some(Priority { class: QueryClass::Long, deadline: 38_000_000 }));
    }
}
