//! Assignment of one scan's splits to the partitions that ask for them, in list order or by [`super::affinity`].
//!
//! A partition asks for several splits at once, so the first to ask would take all of a small scan. For
//! [`SPLIT_TIMER_INTERVAL`] after the first request, no partition therefore gets more than an equal share. The
//! limit must expire, because a partition may be slow or may never reach the scan.
//!
//! While more splits remain than all lanes can take at once, each lane's next request is answered before it is made.
//! The lane then waits for no round trip, and its worker can read ahead. The last splits go to the lanes that are free.

use std::time::Duration;

use plimsoll_protocol::execution::WorkerId;
use plimsoll_protocol::scan::Split;

use super::affinity::{SplitReassignments, UnassignedSplits};
use super::progress::SplitProgress;
use super::split_memory::{SplitAccount, SplitMemory};

pub const SPLIT_TIMER_INTERVAL: Duration = Duration::from_millis(10);
/// Splits are listed this many at a time, and only while fewer than this many are unassigned...
pub const SPLIT_BATCH_LENGTH: usize = 2048;
/// ...or fewer than this many for each partition, so that each finds a split that it has cached, or than
/// two for each lane. Their [memory](super::split_memory) can stop the listing sooner.
const MIN_SPLITS_PER_PARTITION: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Listing {
    Idle,
    InProgress,
    Complete,
}

pub struct SplitQueue {
    unassigned: UnassignedSplits,
    account: SplitAccount,
    listed_count: usize,
    listing: Listing,
    /// By partition, as are `request_counts` and `lane_counts`.
    assigned_counts: Vec<usize>,
    request_counts: Vec<usize>,
    lane_counts: Vec<usize>,
    /// The partition of each pending request, and whether it was answered in advance.
    requests: Vec<(u32, bool)>,
    /// An estimate of the lanes of all partitions. It is 0 until the first request.
    round_length: usize,
    is_spreading: bool,
    is_timer_running: bool,
}

impl SplitQueue {
    /// `caching_workers` is by partition, or empty if the workers have no input caches.
    pub fn new(width: usize, caching_workers: &[WorkerId], reassignments: SplitReassignments) -> Self {
        Self {
            unassigned: UnassignedSplits::new(
                &caching_workers[..width.min(caching_workers.len())],
                reassignments,
            ),
            account: SplitAccount::default(),
            listed_count: 0,
            listing: Listing::Idle,
            assigned_counts: vec![0; width],
            request_counts: vec![0; width],
            lane_counts: vec![0; width],
            requests: Vec::new(),
            round_length: 0,
            is_spreading: width > 1,
            is_timer_running: false,
        }
    }

    /// Makes the queue share `memory` with other scans.
    pub fn with_memory(self, memory: &SplitMemory) -> Self {
        Self { account: SplitAccount::new(memory), ..self }
    }

    /// The partition reads `lane_count` splits at once.
    pub fn add_request(&mut self, partition: u32, lane_count: usize, now: Duration) {
        let index = partition as usize;
        if self.round_length == 0 {
            self.unassigned.start_clocks(now);
        }
        self.lane_counts[index] = lane_count;
        self.round_length = self.round_length.max(lane_count * self.lane_counts.len());
        self.request_counts[index] += 1;
        if self.request_counts[index] > lane_count {
            self.unassigned.record_finished_split(index, now);
        }
        let is_answered = self.assigned_counts[index] >= self.request_counts[index];
        self.requests.push((partition, is_answered));
    }

    /// Returns whether to call [`Self::handle_timer`] after [`SPLIT_TIMER_INTERVAL`].
    pub fn begin_timer(&mut self) -> bool {
        let is_needed = self.is_spreading && self.round_length > 0
            || !self.requests.is_empty() && self.unassigned.get_length() > 0;
        is_needed && !std::mem::replace(&mut self.is_timer_running, true)
    }

    pub fn handle_timer(&mut self) {
        (self.is_spreading, self.is_timer_running) = (false, false);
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
        let max_length = SPLIT_BATCH_LENGTH
            .max(MIN_SPLITS_PER_PARTITION * self.assigned_counts.len())
            .max(2 * self.round_length);
        self.listing == Listing::Idle && self.unassigned.get_length() < max_length && self.account.may_grow()
    }

    /// An empty batch ends the list.
    pub fn add_splits(&mut self, mut splits: Vec<Split>, now: Duration) {
        self.listing = if splits.is_empty() { Listing::Complete } else { Listing::Idle };
        splits.iter_mut().zip(self.listed_count..).for_each(|(split, index)| split.position = index as i32);
        self.listed_count += splits.len();
        splits.iter().for_each(|split| self.account.add_split(split));
        splits.into_iter().for_each(|split| self.unassigned.push(split, now));
        if self.listing == Listing::Complete {
            self.unassigned.balance_queues(now);
        }
    }

    /// Passes each request that can be answered now to `answer`. `None` means that no split remains.
    /// Time alone can make a request answerable.
    pub fn answer_requests(&mut self, now: Duration, mut answer: impl FnMut(u32, Option<Split>)) {
        let share = self.listed_count.div_ceil(self.assigned_counts.len());
        // Listing has paused, so a partition that waited for a split of its own would wait for the slowest.
        let is_urgent = self.listing == Listing::Idle && !self.is_listing_needed();
        let (mut may_steal, mut served_partitions) = (true, Vec::new());
        self.requests.retain(|&(partition, is_answered)| {
            let (index, unassigned) = (partition as usize, &mut self.unassigned);
            if !is_answered {
                if unassigned.get_length() == 0 || (self.is_spreading && self.assigned_counts[index] >= share)
                {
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
                self.account.remove_split(&split);
                answer(partition, Some(split));
            }
            served_partitions.push(partition);
            false
        });
        for partition in served_partitions {
            let index = partition as usize;
            // The partitions that have not asked yet need a first round too.
            while self.unassigned.get_length() > self.round_length
                && self.listed_count > 2 * self.round_length
                && let Some(advance_count) =
                    self.assigned_counts[index].checked_sub(self.request_counts[index])
                && advance_count < self.lane_counts[index]
                && let Some(split) = self.unassigned.pop(index, now)
            {
                self.assigned_counts[index] += 1;
                self.account.remove_split(&split);
                answer(partition, Some(split));
            }
        }
        if self.is_exhausted() {
            self.requests.drain(..).for_each(|(partition, _)| answer(partition, None));
        }
    }

    pub fn is_exhausted(&self) -> bool {
        self.unassigned.get_length() == 0 && self.listing == Listing::Complete
    }

    pub fn get_progress(&self) -> SplitProgress {
        let assigned_count = self.listed_count - self.unassigned.get_length();
        SplitProgress {
            total_count: (self.listing == Listing::Complete).then_some(self.listed_count),
            assigned_fraction: assigned_count as f64 / self.listed_count.max(1) as f64,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, VecDeque};

    use plimsoll_protocol::scan::RowGroup;

    use super::*;

    /// So many that no request follows a finished split, or is answered in advance.
    const MANY_LANES: usize = 1000;

    /// Returns each answer's partition, and whether it has a split.
    fn request_splits(queue: &mut SplitQueue, partitions: &[u32]) -> Vec<(u32, bool)> {
        partitions.iter().for_each(|&partition| queue.add_request(partition, MANY_LANES, Duration::ZERO));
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
        queue.handle_timer();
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
            Split {
                position: 0,
                row_groups: vec![RowGroup {
                    url,
                    version,
                    rows: 0..index,
                    columns,
                    conjuncts,
                    checksums: None,
                    deleted_rows: None,
                }],
            }
        };
        let mut queue = SplitQueue::new(worker_ids.len(), worker_ids, reassignments.clone());
        queue.add_splits((0..split_count).map(create_split).collect(), Duration::ZERO);
        queue.add_splits(Vec::new(), Duration::ZERO);
        queue.handle_timer();
        queue
    }

    /// Returns the worker that gets each of 400 splits.
    fn assign_remote_splits(worker_ids: &[WorkerId]) -> HashMap<u64, WorkerId> {
        let (mut queue, mut workers) =
            (create_remote_queue(worker_ids, 400, &SplitReassignments::default()), HashMap::new());
        (0..worker_ids.len() as u32)
            .cycle()
            .take(1000)
            .for_each(|partition| queue.add_request(partition, MANY_LANES, Duration::ZERO));
        queue.answer_requests(Duration::ZERO, |partition, split| {
            workers.extend(split.map(|split| (split.row_groups[0].rows.end, worker_ids[partition as usize])));
        });
        assert_eq!(workers.len(), 400);
        assert!(queue.assigned_counts.iter().all(|count| *count <= 400_usize.div_ceil(worker_ids.len())));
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

    /// Runs a scan whose partitions have one lane and these split times. Returns its duration, in milliseconds too.
    fn simulate_scan(mut queue: SplitQueue, split_times: &[u64], round_trip_time: u64) -> u64 {
        let mut request_times = vec![Some(0); split_times.len()];
        let mut answers = vec![VecDeque::new(); split_times.len()];
        let (mut running_count, mut read_count) = (split_times.len(), 0);
        for time in 0..100_000 {
            let now = Duration::from_millis(time);
            for (request_time, partition) in request_times.iter_mut().zip(0..) {
                if request_time.take_if(|request_time| *request_time == time).is_some() {
                    queue.add_request(partition, 1, now);
                }
            }
            queue.answer_requests(now, |partition, split| {
                answers[partition as usize].push_back((time + round_trip_time, split.is_some()))
            });
            for (index, request_time) in request_times.iter_mut().enumerate() {
                match answers[index]
                    .pop_front_if(|(arrival_time, _)| request_time.is_none() && *arrival_time <= time)
                {
                    Some((_, true)) => {
                        (*request_time, read_count) = (Some(time + split_times[index]), read_count + 1)
                    }
                    Some((_, false)) => running_count -= 1,
                    None => {}
                }
            }
            if running_count == 0 {
                assert_eq!(read_count, queue.listed_count);
                return time;
            }
        }
        panic!("the scan does not end");
    }

    #[test]
    fn only_the_first_and_last_splits_wait_for_a_round_trip() {
        let mut queue = create_queue(4, 400);
        queue.handle_timer();
        assert_eq!(simulate_scan(queue, &[10; 4], 5), 100 * 10 + 3 * 5);
    }

    #[test]
    fn a_slow_partition_gets_no_split_in_advance_near_the_end() {
        let mut queue = create_queue(4, 8);
        queue.handle_timer();
        assert_eq!(simulate_scan(queue, &[100, 10, 10, 10], 0), 100);
    }

    #[test]
    fn remote_splits_are_stolen_by_their_observed_times() {
        let (worker_ids, reassignments) = ([1, 2, 3, 4].map(WorkerId), SplitReassignments::default());
        let create_queue = || create_remote_queue(&worker_ids, 40, &reassignments);
        assert_eq!(simulate_scan(create_queue(), &[55, 50, 50, 50], 0), 550);
        assert!(reassignments.lock().is_empty());
        // The slow partition's own splits take 1,500 ms.
        assert_eq!(simulate_scan(create_queue(), &[150, 50, 50, 50], 0), 900);
    }

    #[test]
    fn scans_share_their_memory_and_none_waits_for_another() {
        let memory = SplitMemory::new(32 << 20);
        let fill_queue = || {
            let mut queue = SplitQueue::new(1, &[], SplitReassignments::default()).with_memory(&memory);
            while queue.begin_listing() {
                let row_groups = Vec::with_capacity((1 << 20) / size_of::<RowGroup>() + 1);
                queue.add_splits(vec![Split { row_groups, position: 0 }], Duration::ZERO);
            }
            queue
        };
        let mut queues = Vec::from_iter((0..7).map(|_| fill_queue()));
        assert_eq!(Vec::from_iter(queues.iter().map(|queue| queue.listed_count)), [16, 8, 4, 2, 1, 1, 1]);
        assert_eq!(request_splits(&mut queues[6], &[0]), [(0, true)]);
        assert!(queues[6].begin_listing());
        drop(queues);
        assert_eq!(fill_queue().listed_count, 16);
    }

    #[test]
    fn listing_pauses_while_a_batch_is_unassigned() {
        let mut queue = SplitQueue::new(1, &[], SplitReassignments::default());
        assert!(queue.begin_listing() && !queue.begin_listing());
        queue.add_request(0, 1, Duration::ZERO);
        assert_eq!(request_splits(&mut queue, &[]), []);
        queue.add_splits(vec![Split::default(); SPLIT_BATCH_LENGTH], Duration::ZERO);
        assert!(!queue.begin_listing());
        assert_eq!(request_splits(&mut queue, &[]), [(0, true); 2]);
        assert!(queue.begin_listing());
    }
}
