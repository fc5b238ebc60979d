//! Keeps a user's burst of short queries in the fair queue, unless queries like them have proved to be short.
//!
//! Small short queries get their slots at once, and workers do not know users. If the burst is underestimated, another
//! user's query would wait for all of it that has left the queue. A *client* is here a user's queries on the same columns.
//!
//! Only queries that were admitted as short count, and those leave the queue in order, so every wait is bounded.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plimsoll_protocol::execution::QueryClass;

use super::priority::SHORT_DURATION;
use super::query::{Phase, Query};

/// The active queries of one user, for each thread of the cluster, from which that user's further ones are held.
const MAX_ACTIVE_COUNT_PER_THREAD: usize = 4;
/// A query that has neither used nor awaited a CPU for this long is not active. It exceeds the interval of metrics.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a query that proved to be short exempts its client.
const EXEMPTION_DURATION: Duration = Duration::from_secs(3);

impl Query {
    /// Returns the client of a query that was admitted as short, and whether its CPU time has exceeded that class.
    fn get_short_usage(&self) -> Option<(u64, bool)> {
        let state = self.priority_state.as_ref().filter(|state| state.is_estimated_short)?;
        let duration = Duration::from_millis(self.statistics.cpu_ms) / state.thread_count;
        Some((self.client_ids?[1], duration >= SHORT_DURATION))
    }

    /// Whether the query is not long, and uses a CPU, waits for one, or is about to start.
    fn is_cheap_and_active(&self, now: Duration) -> bool {
        self.get_priority().is_some_and(|priority| priority.class != QueryClass::Long)
            && match &self.phase {
                Phase::Requesting { .. } => !self.is_request_stalled(now),
                Phase::Running(execution) => {
                    now < execution.last_active_time + IDLE_TIMEOUT
                        || execution.metrics.iter().any(|metrics| metrics.tasks.has_queued)
                }
                _ => false,
            }
    }
}

#[derive(Default)]
pub(super) struct BurstLimit {
    /// By client, if its last completed query proved to be short.
    exemption_end_times: BTreeMap<u64, Duration>,
}

impl BurstLimit {
    pub fn record_completion(&mut self, query: &Query, now: Duration) {
        match query.get_short_usage() {
            Some((client_id, false)) => {
                _ = self.exemption_end_times.insert(client_id, now + EXEMPTION_DURATION)
            }
            Some((client_id, true)) => _ = self.exemption_end_times.remove(&client_id),
            None => {}
        }
    }

    pub fn expire_exemptions(&mut self, now: Duration) {
        self.exemption_end_times.retain(|_, end_time| now < *end_time);
    }

    /// Returns the clients whose short queries stay in the fair queue. Each has an active query, and a user at the limit.
    pub fn list_held_clients<'a>(
        &self,
        queries: impl Iterator<Item = &'a Query>,
        thread_count: usize,
        now: Duration,
    ) -> BTreeSet<u64> {
        let mut usages = BTreeMap::<_, Vec<_>>::new();
        for query in queries.filter(|query| query.is_cheap_and_active(now)) {
            usages.entry(&query.submission.user_name).or_default().extend(query.get_short_usage());
        }
        (usages
            .into_values()
            .filter(|usages| usages.len() >= MAX_ACTIVE_COUNT_PER_THREAD * thread_count)
            .flatten())
        .filter(|(client_id, has_overrun)| *has_overrun || !self.exemption_end_times.contains_key(client_id))
        .map(|(client_id, _)| client_id)
        .collect()
    }
}
