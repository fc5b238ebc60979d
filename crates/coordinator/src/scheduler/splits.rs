//! Assignment of one scan's splits to the partitions that ask for them, in list order or by [`super::affinity`].
//!
//! A partition asks for several splits at once, so the first to ask would take all of a small scan. For
//! [`SPREAD_DURATION`] after the first request, no partition therefore gets more than an equal share. The
//! limit must expire, because a partition may be slow or may never reach the scan.

use std::time::Duration;

use plimsoll_protocol::execution::WorkerId;
use plimsoll_protocol::scan::Split;

use super::affinity::{SplitReassignments, UnassignedSplits};

pub const SPREAD_DURATION: Duration = Duration::from_millis(10);
/// Splits are listed this many at a time, and only while fewer than this many are unassigned...
pub const SPLIT_BATCH_LENGTH: usize = 2048;
/// ...or fewer than this many for each partition, so that each finds a split that it has cached.
const MIN_SPLITS_PER_PARTITION: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Listing {
    Idle,
    InProgress,
    Complete,
}

pub struct SplitQueue {
    unassigned: UnassignedSplits,
    listed_count: usize,
    listing: Listing,
    /// By partition.
    assigned_counts: Vec<usize>,
    /// The partition of each unanswered request.
    requests: Vec<u32>,
    has_had_request: bool,
    is_spreading: bool,
}

impl SplitQueue {
    /// `caching_workers` is by partition, or empty if the workers have no input caches.
    pub fn new(width: usize, caching_workers: &[WorkerId], reassignments: SplitReassignments) -> Self {
        Self {
            unassigned: UnassignedSplits::new(
                &caching_workers[..width.min(caching_workers.len())],
                reassignments,
            ),
            listed_count: 0,
            listing: Listing::Idle,
            assigned_counts: vec![0; width],
            requests: Vec::new(),
            has_had_request: false,
            is_spreading: width > 1,
        }
    }

    /// Returns whether to call [`Self::end_spreading`] after [`SPREAD_DURATION`].
    pub fn add_request(&mut self, partition: u32) -> bool {
        self.requests.push(partition);
        !std::mem::replace(&mut self.has_had_request, true) && self.is_spreading
    }

    pub fn end_spreading(&mut self) {
        self.is_spreading = false;
    }

    /// Returns whether to list the next batch and pass it to [`Self::add_splits`].
    pub fn begin_listing(&mut self) -> bool {
        let is_needed = self.is_listing_needed();
        if is_needed {
            self.listing = Listing::InProgress;
        }
        is_needed
    }

    fn is_listing_needed(&self) -> bool {
        let max_length = SPLIT_BATCH_LENGTH.max(MIN_SPLITS_PER_PARTITION * self.assigned_counts.len());
        self.listing == Listing::Idle && self.unassigned.get_length() < max_length
    }

    /// An empty batch ends the list.
    pub fn add_splits(&mut self, splits: Vec<Split>, now: Duration) {
        self.listing = if splits.is_empty() { Listing::Complete } else { Listing::Idle };
        self.listed_count += splits.len();
        splits.into_iter().for_each(|split| self.unassigned.push(split, now));
    }

    /// Passes each request that can be answered now to `answer`. `None` means that no split remains.
    /// Time alone can make a request answerable.
    pub fn answer_requests(&mut self, now: Duration, mut answer: impl FnMut(u32, Option<Split>)) {
        let share = self.listed_count.div_ceil(self.assigned_counts.len());
        // Listing has paused, so a partition that waited for a split of its own would wait for the slowest.
        let is_urgent = self.listing == Listing::Idle && !self.is_listing_needed();
        let mut may_steal = true;
        self.requests.retain(|&partition| {
            let (index, unassigned) = (partition as usize, &mut self.unassigned);
            if unassigned.get_length() == 0 || (self.is_spreading && self.assigned_counts[index] >= share) {
                return true;
            }
            let split = unassigned
                .pop(index, now)
                .or_else(|| may_steal.then(|| unassigned.steal_split(index, is_urgent, now))?);
            let Some(split) = split else {
                may_steal = false;
                return true;
            };
            self.assigned_counts[index] += 1;
            answer(partition, Some(split));
            false
        });
        if self.is_exhausted() {
            self.requests.drain(..).for_each(|partition| answer(partition, None));
        }
    }

    pub fn is_exhausted(&self) -> bool {
        self.unassigned.get_length() == 0 && self.listing == Listing::Complete
    }

    /// Returns the fraction of the splits listed so far that are assigned.
    pub fn get_progress(&self) -> f64 {
        (self.listed_count - self.unassigned.get_length()) as f64 / self.listed_count.max(1) as f64
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use plimsoll_protocol::scan::RowGroup;

    use super::*;

    /// Returns each answer's partition, and whether it has a split.
    fn request_splits(queue: &mut SplitQueue, partitions: &[u32]) -> Vec<(u32, bool)> {
        partitions.iter().for_each(|partition| _ = queue.add_request(*partition));
        let mut answers = Vec::new();
        queue.answer_requests(Duration::ZERO, |partition, split| answers.push((partition, split.is_some())));
        answers
    }

    fn create_queue(width: usize, split_count: usize) -> SplitQueue {
        let mut queue = SplitQueue::new(width, &[], SplitReassignments::default());
        queue.add_splits(vec![Split::default(); split_count], Duration::ZERO);
        queue.add_splits(Vec::new(), Duration::ZERO);
        queue
    }

    #[test]
    fn few_splits_go_one_to_a_partition() {
        let mut queue = create_queue(3, 2);
        assert_eq!(request_splits(&mut queue, &[0, 0]), [(0, true)]);
        assert_eq!(request_splits(&mut queue, &[2, 2]), [(2, true), (0, false), (2, false)]);
    }

    #[test]
    fn the_share_of_a_partition_that_does_not_ask_goes_to_another() {
        let mut queue = create_queue(2, 2);
        assert_eq!(request_splits(&mut queue, &[0, 0]), [(0, true)]);
        queue.end_spreading();
        assert_eq!(request_splits(&mut queue, &[]), [(0, true)]);
    }

    fn create_remote_queue(
        worker_ids: &[WorkerId],
        split_count: u64,
        reassignments: &SplitReassignments,
    ) -> SplitQueue {
        let create_split = |index: u64| {
            let (version, columns, conjuncts) = Default::default();
            let url = format!("s3://bucket/{}", index / 4).into();
            Split { row_groups: vec![RowGroup { url, version, rows: 0..index, columns, conjuncts }] }
        };
        let mut queue = SplitQueue::new(worker_ids.len(), worker_ids, reassignments.clone());
        queue.add_splits((0..split_count).map(create_split).collect(), Duration::ZERO);
        queue.add_splits(Vec::new(), Duration::ZERO);
        queue.end_spreading();
        queue
    }

    /// Returns the worker that gets each of 400 splits.
    fn assign_remote_splits(worker_ids: &[WorkerId]) -> HashMap<u64, WorkerId> {
        let (mut queue, mut workers) =
            (create_remote_queue(worker_ids, 400, &SplitReassignments::default()), HashMap::new());
        (0..worker_ids.len() as u32)
            .cycle()
            .take(1000)
            .for_each(|partition| _ = queue.add_request(partition));
        queue.answer_requests(Duration::ZERO, |partition, split| {
            workers.extend(split.map(|split| (split.row_groups[0].rows.end, worker_ids[partition as usize])));
        });
        assert_eq!(workers.len(), 400);
        assert!(queue.assigned_counts.iter().all(|count| *count <= 400 / worker_ids.len() + 2));
        workers
    }

    #[test]
    fn remote_splits_return_to_their_workers_after_a_rotation_and_a_loss() {
        let worker_ids = Vec::from_iter((0..100).map(WorkerId));
        let first = assign_remote_splits(&worker_ids);
        assert_eq!(first, assign_remote_splits(&[&worker_ids[4..], &worker_ids[..4]].concat()));
        let second = assign_remote_splits(&worker_ids[1..]);
        assert!(first.iter().filter(|(split, worker_id)| second[split] == **worker_id).count() > 300);
    }

    #[test]
    fn remote_splits_are_stolen_only_from_a_partition_that_lags() {
        let mut queue = create_remote_queue(&[WorkerId(1), WorkerId(2)], 20, &SplitReassignments::default());
        let own_count = request_splits(&mut queue, &[0; 21]).len();
        assert!((8..=12).contains(&own_count));
        // The other partition has not asked. After 1 s it keeps one split, and after 2 s none.
        for (seconds, expected_count) in [(1, 19), (2, 20)] {
            queue.answer_requests(Duration::from_secs(seconds), |_, _| ());
            assert_eq!(queue.assigned_counts, [expected_count, 0]);
        }
    }

    #[test]
    fn a_stolen_split_stays_with_its_new_worker_while_that_takes_part() {
        let (worker_ids, reassignments) = ([1, 2, 3].map(WorkerId), SplitReassignments::default());
        let count_own_splits = |worker_ids, partition| {
            let answers =
                request_splits(&mut create_remote_queue(worker_ids, 30, &reassignments), &[partition; 30]);
            answers.len()
        };
        let own_count = count_own_splits(&worker_ids[..], 0);
        let mut queue = create_remote_queue(&worker_ids, 30, &reassignments);
        request_splits(&mut queue, &vec![0; own_count + 5]);
        queue.answer_requests(Duration::from_secs(2), |_, _| ());
        assert_eq!(count_own_splits(&worker_ids, 0), own_count + 5);
        assert_eq!(count_own_splits(&worker_ids[1..], 0) + count_own_splits(&worker_ids[1..], 1), 30);
    }

    #[test]
    fn listing_pauses_while_a_batch_is_unassigned() {
        let mut queue = SplitQueue::new(1, &[], SplitReassignments::default());
        assert!(queue.begin_listing() && !queue.begin_listing());
        assert_eq!(request_splits(&mut queue, &[0]), []);
        queue.add_splits(vec![Split::default(); SPLIT_BATCH_LENGTH], Duration::ZERO);
        assert!(!queue.begin_listing());
        assert_eq!(request_splits(&mut queue, &[]), [(0, true)]);
        assert!(queue.begin_listing());
    }
}
