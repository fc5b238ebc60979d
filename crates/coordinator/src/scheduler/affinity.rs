//! The unassigned splits of one scan. If workers have input caches, a remote split goes to the same worker in
//! every query, unless that worker falls far behind.
//!
//! Each pair of worker and split has a pseudo-random *affinity*. A split waits for the worker with the highest
//! that has no more than its share. Coordinators thus agree without talking, and a lost worker moves few splits.
//! A stolen split stays with its new worker in later queries, so the placement adapts to the workers' speeds.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use plimsoll_page::mix;
use plimsoll_protocol::execution::WorkerId;
use plimsoll_protocol::scan::Split;
use plimsoll_storage::is_local;

/// The splits that a partition may get beyond an equal share. With fewer, more splits move with each change.
const MAX_EXCESS_SPLIT_COUNT: usize = 2;
/// A split is stolen, and probably misses the cache, once it would wait this long for its own partition.
const MAX_SPLIT_WAIT: Duration = Duration::from_secs(2);

/// At this many, which take about 30 MB, all stolen splits return to their first workers.
const MAX_REASSIGNMENT_COUNT: usize = 1 << 20;

/// The worker that last stole each split, by the split's hash. All scans of a coordinator share it.
pub type SplitReassignments = Arc<Mutex<HashMap<u64, WorkerId>>>;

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
    reassignments: SplitReassignments,
    length: usize,
    pushed_count: usize,
    /// The file of the last remote split, and that split's index among the file's.
    last_position: (Arc<str>, u32),
}

impl UnassignedSplits {
    /// `caching_workers` is by partition, or empty.
    pub fn new(caching_workers: &[WorkerId], reassignments: SplitReassignments) -> Self {
        let create_queue = |&worker_id| PartitionQueue {
            worker_id,
            splits: VecDeque::new(),
            pushed_count: 0,
            last_progress_time: Duration::ZERO,
        };
        Self { queues: caching_workers.iter().map(create_queue).collect(), reassignments, ..Self::default() }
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
        let (owner, owner_index) = (self.queues.iter_mut().zip(0..))
            .filter(|(queue, _)| queue.pushed_count < max_count)
            .max_by_key(|(queue, _)| queue.compute_affinity(hash))
            .expect("some partition has no more than the mean");
        // A stolen split also counts for its owner, so that it moves no other split.
        owner.pushed_count += 1;
        self.pushed_count += 1;
        let new_owner_id = self.reassignments.lock().get(&hash).copied();
        let new_owner_index =
            new_owner_id.and_then(|id| self.queues.iter().position(|queue| queue.worker_id == id));
        let queue = &mut self.queues[new_owner_index.unwrap_or(owner_index)];
        if queue.splits.is_empty() {
            queue.last_progress_time = now;
        }
        queue.splits.push_back((hash, split));
    }

    /// Takes a split that waits for `partition` or for any partition.
    pub fn pop(&mut self, partition: usize, now: Duration) -> Option<Split> {
        let own_split = self.queues.get_mut(partition).and_then(|queue| {
            queue.last_progress_time = now;
            Some(queue.splits.pop_front()?.1)
        });
        own_split.or_else(|| self.shared_queue.pop_front()).inspect(|_| self.length -= 1)
    }

    /// Takes a split of a partition that lags, or of any if `is_urgent`. Affinity decides among them, so that a
    /// worker tends to take back its own splits, and coordinators tend to choose alike.
    pub fn steal_split(&mut self, partition: usize, is_urgent: bool, now: Duration) -> Option<Split> {
        let new_owner = self.queues.get(partition)?;
        let victims = self.queues.iter().zip(0..).filter(|(queue, _)| is_urgent || queue.is_lagging(now));
        let candidates = victims.flat_map(|(queue, victim)| {
            let hashes = queue.splits.iter().map(|(hash, _)| *hash).zip(0..);
            hashes.map(move |(hash, index)| (new_owner.compute_affinity(hash), victim, index))
        });
        let (new_owner_id, (_, victim, index)) = (new_owner.worker_id, candidates.max()?);
        let (hash, split) = self.queues[victim].splits.remove(index)?;
        self.length -= 1;
        let mut reassignments = self.reassignments.lock();
        if reassignments.len() == MAX_REASSIGNMENT_COUNT {
            reassignments.clear();
        }
        reassignments.insert(hash, new_owner_id);
        Some(split)
    }
}
