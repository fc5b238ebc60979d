//! The coordinator's queue of queries that have not asked for a slot yet.
//!
//! Users take turns within each class. A query's age counts from its submission, or from its user's last turn if
//! that is later, and the next query is the one whose age most exceeds its *delay*. So every wait is bounded, and
//! a burst delays only its own user. The last query that a user may start is no short one on the columns of a running
//! one, so the burst does not delay that user's other work either.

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
    /// A hash of the columns that the query reads.
    fingerprint: u64,
}

#[derive(Default)]
struct ClassQueue {
    entries: BTreeSet<Entry>,
    last_turn_time: Duration,
}

#[derive(Default)]
struct User {
    queues: [ClassQueue; QueryClass::ALL.len()],
    /// The fingerprint of each query that has left the queue and has not ended.
    running: BTreeMap<QueryId, u64>,
}

impl User {
    /// Returns the next entry of `class`, and the time from which its age counts.
    fn find_next(&self, class: QueryClass, max_running_count: usize) -> Option<(Entry, Duration)> {
        let ClassQueue { entries, last_turn_time } = &self.queues[class as usize];
        let mut entry = entries.first().filter(|_| self.running.len() < max_running_count)?;
        if class == QueryClass::Short && self.running.len() + 1 == max_running_count {
            entry = entries
                .iter()
                .find(|other| self.running.values().all(|running| *running != other.fingerprint))?;
        }
        Some((*entry, (entry.rank - entry.delay).max(*last_turn_time)))
    }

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
        self.users.get(user_name).filter(|user| user.running.len() >= limit).map(|_| limit)
    }

    /// Each of `unqueued_user_names` has a further query that counts as waiting.
    pub fn check_limits(&self, user_name: &str, unqueued_user_names: &[&str]) -> Result<()> {
        let limit = self.limits.max_queued_queries.get();
        if self.get_length() + unqueued_user_names.len() >= limit {
            bail!(InsufficientResources, "the admission queue is full (max-queued-queries = {limit})");
        }
        let limit = self.limits.max_queued_queries_per_user.get();
        let unqueued_count = unqueued_user_names.iter().filter(|name| **name == user_name).count();
        if self.users.get(user_name).map_or(0, User::count_waiting) + unqueued_count >= limit {
            bail!(
                InsufficientResources,
                "the admission queue of user \"{user_name}\" is full (max-queued-queries-per-user = {limit})"
            );
        }
        Ok(())
    }

    pub fn push(
        &mut self,
        user_name: &str,
        class: QueryClass,
        submitted_at: Duration,
        delay: Duration,
        query_id: QueryId,
        fingerprint: u64,
    ) -> Result<()> {
        self.check_limits(user_name, &[])?;
        let user = self.users.entry(user_name.to_owned()).or_default();
        user.queues[class as usize].entries.insert(Entry {
            rank: submitted_at + delay,
            delay,
            query_id,
            fingerprint,
        });
        Ok(())
    }

    /// Takes the next query of `class` whose id, user and deadline `is_due` accepts, and returns it with the time from which its
    /// age counts. It counts as running until [`Self::remove`].
    pub fn pop(
        &mut self,
        class: QueryClass,
        now: Duration,
        is_due: impl Fn(QueryId, &str, Duration) -> bool,
    ) -> Option<(QueryId, Duration)> {
        let limit = self.limits.max_running_queries_per_user.get();
        let candidates = self.users.iter_mut().filter_map(|(user_name, user)| {
            let (entry, origin) = user.find_next(class, limit)?;
            is_due(entry.query_id, user_name, origin + entry.delay).then_some((entry, origin, user))
        });
        let (entry, origin, user) = candidates.min_by_key(|(entry, origin, _)| *origin + entry.delay)?;
        let queue = &mut user.queues[class as usize];
        queue.entries.remove(&entry);
        queue.last_turn_time = now;
        user.running.insert(entry.query_id, entry.fingerprint);
        Some((entry.query_id, origin))
    }

    /// Returns the queries of `class` that could leave the queue together, with users taking turns.
    pub fn list_takeable(&self, class: QueryClass, is_eligible: impl Fn(QueryId) -> bool) -> Vec<QueryId> {
        let mut takeable = Vec::new();
        for user in self.users.values() {
            let free_count = self.limits.max_running_queries_per_user.get() - user.running.len();
            let entries = user.queues[class as usize].entries.iter();
            let entries = entries.filter(|entry| is_eligible(entry.query_id)).take(free_count);
            takeable.extend(entries.enumerate());
        }
        takeable.sort();
        takeable.into_iter().map(|(_, entry)| entry.query_id).collect()
    }

    /// Like [`Self::pop`], for a query that joins a group out of turn. Returns false if its user is at the limit.
    pub fn take_query(&mut self, user_name: &str, id: QueryId, now: Duration) -> bool {
        let is_allowed = self.find_reached_limit(user_name).is_none();
        if is_allowed {
            let user = self.users.get_mut(user_name).expect("a pushed query has a user");
            for queue in &mut user.queues {
                for entry in queue.entries.extract_if(.., |entry| entry.query_id == id) {
                    queue.last_turn_time = now;
                    user.running.insert(id, entry.fingerprint);
                }
            }
        }
        is_allowed
    }

    /// Forgets a query that was pushed, whether or not it has been popped.
    pub fn remove(&mut self, user_name: &str, id: QueryId) {
        let user = self.users.get_mut(user_name).expect("a pushed query has a user");
        if user.running.remove(&id).is_none() {
            user.queues.iter_mut().for_each(|queue| queue.entries.retain(|entry| entry.query_id != id));
        }
        if user.running.is_empty() && user.count_waiting() == 0 {
            self.users.remove(user_name);
        }
    }
}
