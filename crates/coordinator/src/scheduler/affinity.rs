//! The unassigned splits of one scan. If workers have input caches, a remote split goes to the same worker in
//! every query, unless that worker falls far behind.
//!
//! Each pair of worker and split has a pseudo-random *affinity*. A split waits for the worker with the highest
//! that has no more than its share. Coordinators thus agree without talking, and a lost worker moves few splits.
//! A stolen split stays with its new worker in later queries, so the placement adapts to the workers' speeds.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use plimsoll_page::mix;
use plimsoll_protocol::execution::WorkerId;
use plimsoll_protocol::scan::Split;
use plimsoll_storage::is_local;

/// While the list is incomplete, a partition gets fewer than this many splits beyond the mean so far. With a lower
/// limit, more splits move with each change of the workers.
const MAX_EXCESS_SPLIT_COUNT: usize = 2;
/// A split is stolen, and probably misses the cache, once its own partition would start it only after this many of
/// the scan's mean split times...
const MAX_WAIT_SPLIT_COUNT: u32 = 2;
/// ...within these bounds. The lower one is about the latency of a few requests to an object store.
const MAX_SPLIT_WAIT: RangeInclusive<Duration> = Duration::from_millis(200)..=Duration::from_secs(2);

/// At this many, which take about 30 MB, all stolen splits return to their first workers.
const MAX_REASSIGNMENT_COUNT: usize = 1 << 20;

/// The worker that last stole each split, by the split's hash. All scans of a coordinator share it.
pub type SplitReassignments = Arc<Mutex<HashMap<u64, WorkerId>>>;

struct PartitionQueue {
    worker_id: WorkerId,
    /// Each split with its hash, in list order.
    splits: VecDeque<(u64, Split)>,
    /// The splits that affinity gave to the partition, and the hash of the last one.
    owned_count: usize,
    last_owned_hash: u64,
    /// When the partition last asked for a split or took one, or the queue last stopped being empty.
    last_progress_time: Duration,
    pace: Pace,
}

/// The splits that were finished in some time.
#[derive(Default)]
struct Pace {
    duration: Duration,
    split_count: u32,
}

impl Pace {
    fn get_split_time(&self) -> Option<Duration> {
        self.duration.checked_div(self.split_count)
    }
}

impl PartitionQueue {
    fn compute_affinity(&self, split_hash: u64) -> u64 {
        mix(self.worker_id.0 ^ split_hash)
    }

    fn push_split(&mut self, hash: u64, split: Split, now: Duration) {
        if self.splits.is_empty() {
            self.last_progress_time = now;
        }
        self.splits.push_back((hash, split));
    }

    /// Estimates when the last split starts, if each takes the mean time, or as long as the current one has so far.
    fn estimate_wait(&self, now: Duration) -> Duration {
        let current_time = now.saturating_sub(self.last_progress_time);
        current_time.max(self.pace.get_split_time().unwrap_or_default()) * self.splits.len() as u32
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
    /// The sum over all partitions.
    pace: Pace,
    /// The file of the last remote split, and that split's index among the file's.
    last_position: (Arc<str>, u32),
}

impl UnassignedSplits {
    /// `caching_workers` is by partition, or empty.
    pub fn new(caching_workers: &[WorkerId], reassignments: SplitReassignments) -> Self {
        let create_queue = |&worker_id| PartitionQueue {
            worker_id,
            splits: VecDeque::new(),
            owned_count: 0,
            last_owned_hash: 0,
            pace: Pace::default(),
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
            .filter(|(queue, _)| queue.owned_count < max_count)
            .max_by_key(|(queue, _)| queue.compute_affinity(hash))
            .expect("some partition has no more than the mean");
        // A stolen split also counts for its owner, so that it moves no other split.
        owner.owned_count += 1;
        owner.last_owned_hash = hash;
        self.pushed_count += 1;
        let new_owner_id = self.reassignments.lock().get(&hash).copied();
        let new_owner_index =
            new_owner_id.and_then(|id| self.queues.iter().position(|queue| queue.worker_id == id));
        self.queues[new_owner_index.unwrap_or(owner_index)].push_split(hash, split, now);
    }

    /// Once the list is complete, moves the one split by which a partition can exceed the mean, rounded up.
    pub fn balance_queues(&mut self, now: Duration) {
        let max_count = self.pushed_count.div_ceil(self.queues.len().max(1));
        let overloaded = self.queues.iter().enumerate().filter(|(_, queue)| queue.owned_count > max_count);
        // The order must not depend on the numbering of the partitions.
        for (hash, index) in
            BTreeSet::from_iter(overloaded.map(|(index, queue)| (queue.last_owned_hash, index)))
        {
            let splits = &mut self.queues[index].splits;
            let position = splits.iter().rposition(|(other_hash, _)| *other_hash == hash);
            let is_stolen = self.reassignments.lock().contains_key(&hash);
            let moved = position.filter(|_| !is_stolen).and_then(|position| splits.remove(position));
            let new_owner = (self.queues.iter_mut())
                .max_by_key(|queue| (Reverse(queue.owned_count), queue.compute_affinity(hash)))
                .expect("there are queues");
            new_owner.owned_count += 1;
            if let Some((_, split)) = moved {
                new_owner.push_split(hash, split, now);
            }
        }
    }

    /// Records the scan's first request. Splits may have been listed long before.
    pub fn start_clocks(&mut self, now: Duration) {
        self.queues.iter_mut().for_each(|queue| queue.last_progress_time = now);
    }

    pub fn record_finished_split(&mut self, partition: usize, now: Duration) {
        let Some(queue) = self.queues.get_mut(partition) else { return };
        let duration = now.saturating_sub(std::mem::replace(&mut queue.last_progress_time, now));
        for pace in [&mut queue.pace, &mut self.pace] {
            pace.duration += duration;
            pace.split_count += 1;
        }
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
        let (min_wait, max_wait) = MAX_SPLIT_WAIT.into_inner();
        let max_wait = (self.pace.get_split_time())
            .map_or(max_wait, |time| (time * MAX_WAIT_SPLIT_COUNT).clamp(min_wait, max_wait));
        let victims = self
            .queues
            .iter()
            .zip(0..)
            .filter(|(queue, _)| is_urgent || queue.estimate_wait(now) >= max_wait);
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
