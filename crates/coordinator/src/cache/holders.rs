//! Chooses for each bucket the usable worker that has the most of its pieces. Coverage is judged by those *best holders*, and
//! fills go to them, so a bucket follows the map only once its new owner has copied it.

use std::collections::HashMap;
use std::sync::Arc;

use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::cache::piece::BucketSet;
use plimsoll_protocol::control::ConnectionId;

use crate::scheduler::Ownership;

pub struct Holders {
    /// By bucket, the workers that have pieces of it, and how many.
    piece_counts: Vec<Vec<(ConnectionId, i32)>>,
    /// The last argument and result of [`Self::choose_best_holders`].
    last_choice: Option<(Arc<Ownership>, Arc<Ownership>)>,
    has_changed: bool,
}

impl Default for Holders {
    fn default() -> Self {
        Self { piece_counts: vec![Vec::new(); BUCKET_COUNT], last_choice: None, has_changed: false }
    }
}

impl Holders {
    /// Adds `count`, which may be negative, to the worker's pieces of each of `buckets`.
    pub fn add_pieces(&mut self, connection: ConnectionId, buckets: &BucketSet, count: i32) {
        for bucket in buckets.iterate_buckets() {
            let counts = &mut self.piece_counts[usize::from(bucket)];
            match counts.iter_mut().find(|(other, _)| *other == connection) {
                Some((_, total_count)) => *total_count += count,
                None => counts.push((connection, count)),
            }
            counts.retain(|(_, total_count)| *total_count > 0);
            self.has_changed = true;
        }
    }

    pub fn iterate_holders(&self, buckets: &BucketSet) -> impl Iterator<Item = ConnectionId> {
        let counts = buckets.iterate_buckets().flat_map(|bucket| &self.piece_counts[usize::from(bucket)]);
        counts.map(|(connection, _)| *connection)
    }

    /// Chooses among the workers of `mapped`, and of equal holders prefers one that is not slow, and then the owner.
    /// An unchanged choice is the same allocation.
    pub fn choose_best_holders(&mut self, mapped: Arc<Ownership>) -> Arc<Ownership> {
        let last_choice =
            self.last_choice.take().filter(|(last_mapped, _)| Arc::ptr_eq(last_mapped, &mapped));
        let best = match (last_choice, std::mem::take(&mut self.has_changed)) {
            (Some((_, last_best)), false) => last_best,
            (last_choice, _) => {
                let best = self.compute_best_holders(&mapped);
                let last_best = last_choice.map(|(_, last_best)| last_best);
                last_best.filter(|last_best| **last_best == best).unwrap_or_else(|| Arc::new(best))
            }
        };
        self.last_choice = Some((mapped, best.clone()));
        best
    }

    /// Returns the buckets of which the last choice made the worker the best holder.
    pub fn find_chosen_buckets(&self, connection: ConnectionId) -> Option<&BucketSet> {
        Some(&self.last_choice.as_ref()?.1.owners.get(&connection)?.buckets)
    }

    fn compute_best_holders(&self, mapped: &Ownership) -> Ownership {
        let owners = mapped.owners.iter().enumerate();
        let caching = owners.filter(|(_, (_, owner))| owner.has_cache);
        let indexes: HashMap<_, _> = caching.map(|(index, (connection, _))| (*connection, index)).collect();
        let mut buckets = vec![Vec::new(); mapped.owners.len()];
        for (owner_connection, owner) in &mapped.owners {
            for bucket in owner.buckets.iterate_buckets() {
                let counts = &self.piece_counts[usize::from(bucket)];
                let usable = counts.iter().filter(|(other, _)| indexes.contains_key(other));
                let best = usable.max_by_key(|(other, count)| {
                    (count, !mapped.owners[other].is_slow, other == owner_connection, other)
                });
                buckets[indexes[best.map_or(owner_connection, |(connection, _)| connection)]].push(bucket);
            }
        }
        mapped.replace_buckets(buckets.into_iter().map(BucketSet::from_iter).collect())
    }
}
