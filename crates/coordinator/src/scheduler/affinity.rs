//! The unassigned splits of one scan. If workers have input caches, a remote split goes to the same worker in
//! every query, unless that worker falls far behind.
//!
//! Each pair of worker and split has a pseudo-random *affinity*. A split waits for the worker with the highest
//! that has no more than its share. Coordinators thus agree without talking, and a lost worker moves few splits.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use plimsoll_page::mix;
use plimsoll_protocol::execution::WorkerId;
use plimsoll_protocol::scan::Split;
use plimsoll_scan::is_local;

/// The splits that a partition may get beyond an equal share. With fewer, more splits move with each change.
const MAX_EXCESS_SPLIT_COUNT: usize = 2;
/// A split is stolen, and probably misses the cache, once it would wait this long for its own partition.
const MAX_SPLIT_WAIT: Duration = Duration::from_secs(2);

struct PartitionQueue {
    worker_id: WorkerId,
    /// Each split with its hash, in list order.
    splits: VecDeque<(u64, Split)>,
    pushed_count: usize,
    /// When the partition last took a split, or the queue last stopped being empty.
    last_progress_time: Duration,
}

impl PartitionQueue {
    fn compute_affinity(&self, split_hash: u64) -> u64 {
        mix(self.worker_id.0 ^ split_hash)
    }

    /// Assumes that each split takes as long as the current one has so far.
    fn is_lagging(&self, now: Duration) -> bool {
        now.saturating_sub(self.last_progress_time) * self.splits.len() as u32 >= MAX_SPLIT_WAIT
    }
}

#[derive(Default)]
pub struct UnassignedSplits {
    /// By partition. It is empty if the workers have no caches.
    queues: Vec<PartitionQueue>,
    shared_queue: VecDeque<Split>,
    length: usize,
    pushed_count: usize,
    /// The file of the last remote split, and that split's index among the file's.
    last_position: (Arc<str>, u32),
}

impl UnassignedSplits {
    /// `caching_workers` is by partition, or empty.
    pub fn new(caching_workers: &[WorkerId]) -> Self {
        let create_queue = |&worker_id| PartitionQueue {
            worker_id,
            splits: VecDeque::new(),
            pushed_count: 0,
            last_progress_time: Duration::ZERO,
        };
        Self { queues: caching_workers.iter().map(create_queue).collect(), ..Self::default() }
    }

    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn push(&mut self, split: Split, now: Duration) {
        self.length += 1;
        let url = split.row_groups.first().map(|row_group| &row_group.url);
        let Some(url) = url.filter(|url| !self.queues.is_empty() && !is_local(url)) else {
            return self.shared_queue.push_back(split);
        };
        let (last_url, index) = &self.last_position;
        self.last_position = (url.clone(), if last_url == url { index + 1 } else { 0 });
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(&self.last_position);
        let max_count = self.pushed_count / self.queues.len() + MAX_EXCESS_SPLIT_COUNT;
        let queue = (self.queues.iter_mut().filter(|queue| queue.pushed_count < max_count))
            .max_by_key(|queue| queue.compute_affinity(hash))
            .expect("some partition has no more than the mean");
        if queue.splits.is_empty() {
            queue.last_progress_time = now;
        }
        queue.splits.push_back((hash, split));
        queue.pushed_count += 1;
        self.pushed_count += 1;
    }

    /// Takes a split that waits for `partition` or for any partition.
    pub fn pop(&mut self, partition: usize, now: Duration) -> Option<Split> {
        let own_split = self.queues.get_mut(partition).and_then(|queue| {
            queue.last_progress_time = now;
            Some(queue.splits.pop_front()?.1)
        });
        own_split.or_else(|| self.shared_queue.pop_front()).inspect(|_| self.length -= 1)
    }

    /// Takes the last split of a partition that lags, or of any if `is_urgent`. Affinity decides among them, so
    /// that the choice tends to repeat.
    pub fn steal(&mut self, partition: usize, is_urgent: bool, now: Duration) -> Option<Split> {
        let thief = self.queues.get(partition)?;
        let victims = self.queues.iter().zip(0..).filter(|(queue, _)| is_urgent || queue.is_lagging(now));
        let (_, victim) = victims
            .filter_map(|(queue, index)| Some((thief.compute_affinity(queue.splits.back()?.0), index)))
            .max()?;
        self.length -= 1;
        self.queues[victim].splits.pop_back().map(|(_, split)| split)
    }
}
