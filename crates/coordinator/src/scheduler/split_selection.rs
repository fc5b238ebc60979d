//! The part of a scan that one [wave](super::waves) reads. Each wave lists the splits from the start, skips those that
//! have an output, and takes the others until its time is over.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::scan::Split;
use plimsoll_protocol::{Result, bail};
use roaring::RoaringBitmap;

/// A wave that is past its time goes on if it has assigned this many times the splits that remain.
const REMAINDER_FACTOR: u64 = 4;

/// What waves have listed of a scan.
#[derive(Clone, Default)]
pub struct SplitList {
    /// The predicate with which the splits were pruned, once the listing has begun. Another one would give other splits.
    predicate: Option<Option<Expr>>,
    /// A hash of each split's rows.
    fingerprints: Vec<u64>,
    is_complete: bool,
}

impl SplitList {
    pub fn get_listed_count(&self) -> u64 {
        self.fingerprints.len() as u64
    }

    pub fn get_final_count(&self) -> Option<u64> {
        self.is_complete.then(|| self.get_listed_count())
    }
}

pub struct SplitSelection {
    pub list: SplitList,
    /// The indexes of the splits that earlier waves cover.
    covered: RoaringBitmap,
    /// By partition.
    assigned: Vec<RoaringBitmap>,
    assigned_count: u64,
    next_index: usize,
    /// The wave ends once `duration` has passed since its first split, and it has a `divisor`th of the listed ones.
    duration: Duration,
    divisor: usize,
    deadline: Option<Duration>,
    /// Whether it has left splits for a later wave.
    is_cut: bool,
}

impl SplitSelection {
    pub fn new(
        list: Option<SplitList>,
        covered: RoaringBitmap,
        width: usize,
        duration: Duration,
        divisor: usize,
    ) -> Self {
        Self {
            list: list.unwrap_or_default(),
            covered,
            assigned: vec![RoaringBitmap::new(); width],
            assigned_count: 0,
            next_index: 0,
            duration,
            divisor,
            deadline: None,
            is_cut: false,
        }
    }

    /// Returns the predicate of the scan's first listing, which is `predicate` if there has been none.
    pub fn fix_predicate(&mut self, predicate: Option<Expr>) -> Option<Expr> {
        self.list.predicate.get_or_insert(predicate).clone()
    }

    /// Numbers the next `splits` of the listing, and removes the covered ones. An empty batch ends the listing.
    pub fn select_splits(&mut self, splits: &mut Vec<Split>) -> Result<()> {
        let SplitList { fingerprints, is_complete, .. } = &mut self.list;
        let mut is_unchanged = !splits.is_empty() || self.next_index == fingerprints.len();
        *is_complete |= splits.is_empty();
        for split in splits.iter_mut() {
            let mut hasher = DefaultHasher::new();
            for group in &split.row_groups {
                let offset = group.list_chunks().next().map(|chunk| chunk.byte_range.start);
                (&group.url, &group.rows, offset).hash(&mut hasher);
            }
            fingerprints.resize(fingerprints.len().max(self.next_index + 1), hasher.finish());
            is_unchanged &= fingerprints[self.next_index] == hasher.finish();
            (split.position, self.next_index) = (self.next_index as i32, self.next_index + 1);
        }
        if !is_unchanged {
            bail!(
                Internal,
                "two listings of one snapshot differ within their first {} splits",
                self.next_index
            );
        }
        splits.retain(|split| !self.covered.contains(split.position as u32));
        Ok(())
    }

    pub fn record_assignment(&mut self, partition: u32, split: &Split, now: Duration) {
        self.assigned[partition as usize].insert(split.position as u32);
        self.assigned_count += 1;
        self.deadline.get_or_insert(now + self.duration);
    }

    /// Returns whether the wave takes no more splits. `unassigned_count` are listed and remain.
    pub fn cut_if_due(&mut self, unassigned_count: usize, now: Duration) -> bool {
        self.is_cut |= self.deadline.is_some_and(|deadline| now >= deadline)
            && self.assigned_count as usize >= self.list.fingerprints.len() / self.divisor
            && (!self.list.is_complete || unassigned_count as u64 * REMAINDER_FACTOR > self.assigned_count);
        self.is_cut
    }

    /// Returns the indexes of each partition's splits.
    pub fn list_assigned(&self) -> Vec<RoaringBitmap> {
        self.assigned.clone()
    }

    /// Returns the list after a wave that has finished, and the splits that its stage did not need. A join with an empty
    /// broadcast input reads none.
    pub fn finish_list(&self) -> (SplitList, RoaringBitmap) {
        let listed =
            RoaringBitmap::from_iter(0..if self.is_cut { 0 } else { self.list.fingerprints.len() as u32 });
        let skipped =
            self.assigned.iter().fold(listed - &self.covered, |skipped, assigned| skipped - assigned);
        (SplitList { is_complete: self.list.is_complete || !self.is_cut, ..self.list.clone() }, skipped)
    }
}
