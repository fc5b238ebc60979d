//! The coordinator's queue of queries that have not asked for a slot yet.
//!
//! Users take turns within each class. A query's age counts from its submission, or from its user's last turn if
//! that is later, and the next query is the one whose age most exceeds its *delay*. So every wait is bounded, and
//! a burst delays only its own user.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::time::Duration;

use plimsoll_protocol::execution::{QueryClass, QueryId};
use plimsoll_protocol::{Result, bail};

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct QueueLimits {
    /// The most queries that wait on this coordinator. Further ones are refused.
    #[arg(long, default_value = "1000")]
    pub max_queued_queries: NonZeroUsize,
    /// The most queries of one user that wait on this coordinator. Further ones are refused.
    #[arg(long, default_value = "400")]
    pub max_queued_queries_per_user: NonZeroUsize,
    /// The most queries of one user that run through this coordinator. Further ones wait.
    #[arg(long, default_value = "48")]
    pub max_running_queries_per_user: NonZeroUsize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    /// The submission time plus `delay`.
    rank: Duration,
    delay: Duration,
    query_id: QueryId,
}

#[derive(Default)]
struct ClassQueue {
    entries: BTreeSet<Entry>,
    last_turn_time: Duration,
}

impl ClassQueue {
    /// Returns the first eligible entry, and the time from which its age counts.
    fn find_first(&self, is_eligible: impl Fn(QueryId) -> bool) -> Option<(Entry, Duration)> {
        let entry = self.entries.iter().find(|entry| is_eligible(entry.query_id))?;
        Some((*entry, self.last_turn_time.max(entry.rank - entry.delay)))
    }
}

#[derive(Default)]
struct User {
    queues: [ClassQueue; QueryClass::ALL.len()],
    /// The queries that have left the queue and have not ended.
    running_count: usize,
}

impl User {
    fn count_waiting(&self) -> usize {
        self.queues.iter().map(|queue| queue.entries.len()).sum()
    }
}

pub struct FairQueue {
    limits: QueueLimits,
    users: BTreeMap<String, User>,
}

impl FairQueue {
    pub fn new(limits: QueueLimits) -> Self {
        Self { limits, users: BTreeMap::new() }
    }

    pub fn get_length(&self) -> usize {
        self.users.values().map(User::count_waiting).sum()
    }

    /// Returns the limit on running queries if `user_name` has reached it.
    pub fn find_reached_limit(&self, user_name: &str) -> Option<usize> {
        let limit = self.limits.max_running_queries_per_user.get();
        self.users.get(user_name).filter(|user| user.running_count >= limit).map(|_| limit)
    }

    pub fn push(
        &mut self,
        user_name: &str,
        class: QueryClass,
        submitted_at: Duration,
        delay: Duration,
        query_id: QueryId,
    ) -> Result<()> {
        let limit = self.limits.max_queued_queries.get();
        if self.get_length() >= limit {
            bail!(InsufficientResources, "the admission queue is full (max-queued-queries = {limit})");
        }
        let limit = self.limits.max_queued_queries_per_user.get();
        let user = self.users.entry(user_name.to_owned()).or_default();
        if user.count_waiting() >= limit {
            bail!(
                InsufficientResources,
                "the admission queue of user \"{user_name}\" is full (max-queued-queries-per-user = {limit})"
            );
        }
        user.queues[class as usize].entries.insert(Entry { rank: submitted_at + delay, delay, query_id });
        Ok(())
    }

    /// Takes the next eligible query of `class` if `is_due` accepts its deadline, and returns it with the time from which its
    /// age counts. It counts as running until [`Self::remove`].
    pub fn pop(
        &mut self,
        class: QueryClass,
        now: Duration,
        is_eligible: impl Fn(QueryId) -> bool,
        is_due: impl FnOnce(Duration) -> bool,
    ) -> Option<(QueryId, Duration)> {
        let limit = self.limits.max_running_queries_per_user.get();
        let users = self.users.values_mut().filter(|user| user.running_count < limit);
        let candidates =
            users.filter_map(|user| Some((user.queues[class as usize].find_first(&is_eligible)?, user)));
        let ((entry, origin), user) = candidates.min_by_key(|((entry, origin), _)| *origin + entry.delay)?;
        is_due(origin + entry.delay).then(|| {
            let queue = &mut user.queues[class as usize];
            queue.entries.remove(&entry);
            queue.last_turn_time = now;
            user.running_count += 1;
            (entry.query_id, origin)
        })
    }

    /// Returns the long queries that could leave the queue together, with users taking turns.
    pub fn list_takeable(&self, is_eligible: impl Fn(QueryId) -> bool) -> Vec<QueryId> {
        let mut takeable = Vec::new();
        for user in self.users.values() {
            let free_count = self.limits.max_running_queries_per_user.get() - user.running_count;
            let entries = user.queues[QueryClass::Long as usize].entries.iter();
            let entries = entries.filter(|entry| is_eligible(entry.query_id)).take(free_count);
            takeable.extend(entries.enumerate());
        }
        takeable.sort();
        takeable.into_iter().map(|(_, entry)| entry.query_id).collect()
    }

    /// Like [`Self::pop`], for a long query that joins a group out of turn. Returns false if its user is at the limit.
    pub fn take_query(&mut self, user_name: &str, id: QueryId, now: Duration) -> bool {
        let is_allowed = self.find_reached_limit(user_name).is_none();
        if is_allowed {
            let user = self.users.get_mut(user_name).expect("a pushed query has a user");
            let queue = &mut user.queues[QueryClass::Long as usize];
            queue.entries.retain(|entry| entry.query_id != id);
            queue.last_turn_time = now;
            user.running_count += 1;
        }
        is_allowed
    }

    /// Forgets a query that was pushed, whether or not it has been popped.
    pub fn remove(&mut self, user_name: &str, id: QueryId) {
        let user = self.users.get_mut(user_name).expect("a pushed query has a user");
        let waiting_count = user.count_waiting();
        user.queues.iter_mut().for_each(|queue| queue.entries.retain(|entry| entry.query_id != id));
        user.running_count -= usize::from(user.count_waiting() == waiting_count);
        if user.running_count == 0 && user.count_waiting() == 0 {
            self.users.remove(user_name);
        }
    }
}
