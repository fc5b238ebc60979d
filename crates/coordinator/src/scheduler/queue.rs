//! The coordinator's queue of queries that have no ticket yet.
//!
//! The next query belongs to the user with the fewest queries past the queue, and among those users it is the
//! oldest. No user starves: a user's count only falls while that user is not served.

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

#[derive(Default)]
struct User {
    waiting: BTreeSet<(QueryClass, Duration, QueryId)>,
    /// The queries that have left the queue and have not ended.
    running_count: usize,
}

impl User {
    fn find_oldest(&self, class: QueryClass) -> Option<(QueryClass, Duration, QueryId)> {
        let entry = self.waiting.range((class, Duration::ZERO, QueryId(0))..).next();
        entry.copied().filter(|entry| entry.0 == class)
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
        self.users.values().map(|user| user.waiting.len()).sum()
    }

    /// Returns the limit on running queries if `user_name` has reached it.
    pub fn find_reached_limit(&self, user_name: &str) -> Option<usize> {
        let limit = self.limits.max_running_queries_per_user.get();
        self.users.get(user_name).filter(|user| user.running_count >= limit).map(|_| limit)
    }

    pub fn push(&mut self, user_name: &str, class: QueryClass, now: Duration, id: QueryId) -> Result<()> {
        let limit = self.limits.max_queued_queries.get();
        if self.get_length() >= limit {
            bail!(InsufficientResources, "the admission queue is full (max-queued-queries = {limit})");
        }
        let limit = self.limits.max_queued_queries_per_user.get();
        let user = self.users.entry(user_name.to_owned()).or_default();
        if user.waiting.len() >= limit {
            bail!(
                InsufficientResources,
                "the admission queue of user \"{user_name}\" is full (max-queued-queries-per-user = {limit})"
            );
        }
        user.waiting.insert((class, now, id));
        Ok(())
    }

    /// Takes the next query of `class`, which counts as running until [`Self::remove`].
    pub fn pop(&mut self, class: QueryClass) -> Option<QueryId> {
        let limit = self.limits.max_running_queries_per_user.get();
        let users = self.users.values_mut().filter(|user| user.running_count < limit);
        let candidates = users.filter_map(|user| Some((user.find_oldest(class)?, user)));
        let (entry, user) = candidates.min_by_key(|(entry, user)| (user.running_count, *entry))?;
        user.waiting.remove(&entry);
        user.running_count += 1;
        Some(entry.2)
    }

    /// Forgets a query that was pushed, whether or not it has been popped.
    pub fn remove(&mut self, user_name: &str, id: QueryId) {
        let user = self.users.get_mut(user_name).expect("a pushed query has a user");
        match user.waiting.iter().find(|entry| entry.2 == id).copied() {
            Some(entry) => _ = user.waiting.remove(&entry),
            None => user.running_count -= 1,
        }
        if user.running_count == 0 && user.waiting.is_empty() {
            self.users.remove(user_name);
        }
    }
}
