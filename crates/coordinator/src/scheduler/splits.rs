//! Assignment of one scan's splits to the partitions that ask for them, in list order.
//!
//! A partition asks for several splits at once, so the first to ask would take all of a small scan. For
//! [`SPREAD_DURATION`] after the first request, no partition therefore gets more than an equal share. The
//! limit must expire, because a partition may be slow or may never reach the scan.

use std::collections::VecDeque;
use std::time::Duration;

use plimsoll_protocol::scan::Split;

pub const SPREAD_DURATION: Duration = Duration::from_millis(10);
/// Splits are listed this many at a time, and only while fewer than this many are unassigned.
pub const SPLIT_BATCH_LENGTH: usize = 2048;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Listing {
    Idle,
    InProgress,
    Complete,
}

pub struct SplitQueue {
    unassigned: VecDeque<Split>,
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
    pub fn new(width: usize) -> Self {
        Self {
            unassigned: VecDeque::new(),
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
        let is_needed = self.listing == Listing::Idle && self.unassigned.len() < SPLIT_BATCH_LENGTH;
        if is_needed {
            self.listing = Listing::InProgress;
        }
        is_needed
    }

    /// An empty batch ends the list.
    pub fn add_splits(&mut self, splits: Vec<Split>) {
        self.listing = if splits.is_empty() { Listing::Complete } else { Listing::Idle };
        self.listed_count += splits.len();
        self.unassigned.extend(splits);
    }

    /// Passes each request that can be answered now to `answer`. `None` means that no split remains.
    pub fn answer_requests(&mut self, mut answer: impl FnMut(u32, Option<Split>)) {
        let share = self.listed_count.div_ceil(self.assigned_counts.len());
        self.requests.retain(|&partition| {
            let assigned_count = &mut self.assigned_counts[partition as usize];
            if self.unassigned.is_empty() || (self.is_spreading && *assigned_count >= share) {
                return true;
            }
            *assigned_count += 1;
            answer(partition, self.unassigned.pop_front());
            false
        });
        if self.unassigned.is_empty() && self.listing == Listing::Complete {
            self.requests.drain(..).for_each(|partition| answer(partition, None));
        }
    }

    /// Returns the fraction of the splits listed so far that are assigned.
    pub fn get_progress(&self) -> f64 {
        (self.listed_count - self.unassigned.len()) as f64 / self.listed_count.max(1) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns each answer's partition, and whether it has a split.
    fn request_splits(queue: &mut SplitQueue, partitions: &[u32]) -> Vec<(u32, bool)> {
        partitions.iter().for_each(|partition| _ = queue.add_request(*partition));
        let mut answers = Vec::new();
        queue.answer_requests(|partition, split| answers.push((partition, split.is_some())));
        answers
    }

    fn create_queue(width: usize, split_count: usize) -> SplitQueue {
        let mut queue = SplitQueue::new(width);
        queue.add_splits(vec![Split::default(); split_count]);
        queue.add_splits(Vec::new());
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

    #[test]
    fn listing_pauses_while_a_batch_is_unassigned() {
        let mut queue = SplitQueue::new(1);
        assert!(queue.begin_listing() && !queue.begin_listing());
        assert_eq!(request_splits(&mut queue, &[0]), []);
        queue.add_splits(vec![Split::default(); SPLIT_BATCH_LENGTH]);
        assert!(!queue.begin_listing());
        assert_eq!(request_splits(&mut queue, &[]), [(0, true)]);
        assert!(queue.begin_listing());
    }
}
