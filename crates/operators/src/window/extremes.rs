//! The position of the minimum or maximum in sliding frames, in linear time whatever their size.
//!
//! ```text
//! frame.start            split                frame.end
//!     |------- front -------|------- back -------|
//! ```
//!
//! The back keeps only its best row. The front needs the best row of each of its suffixes: those are
//! computed a block at a time, from one checkpoint for each block. When the frame's start passes the split,
//! the whole frame becomes the front. Only positions outlive a step, so no value needs a reservation.

use std::cmp::Ordering;
use std::ops::Range;
use std::rc::Rc;

use arrow::array::Array;
use plimsoll_page::Column;
use plimsoll_protocol::Result;

use super::gather::NO_POSITION;
use super::spool::{ColumnReader, Loader};
use crate::sort::keys::{compare_values, normalize_array};

#[derive(Clone, Default)]
pub(super) struct SlidingExtreme {
    back: Range<usize>,
    back_best: Option<usize>,
    /// For each block boundary within the front, last first, the best position from there to the split.
    checkpoints: Vec<(usize, Option<usize>)>,
}

/// A block's sort keys and then its values. Their bits decide between equal values, as they do in a grouping.
type Ranks = Rc<[Column; 2]>;

#[derive(Clone)]
struct Candidate {
    position: usize,
    ranks: Ranks,
    row: usize,
}

#[inline]
fn compare_with_candidate(ranks: &Ranks, row: usize, other: &Candidate) -> Ordering {
    let compare =
        |index: usize| compare_values(&ranks[index].values, row, &other.ranks[index].values, other.row);
    compare(0).then_with(|| compare(1))
}

/// Keeps the best row among those that it is shown.
pub(super) struct Scanner {
    reader: ColumnReader<Ranks>,
    /// How a better value compares with a worse.
    preferred: Ordering,
    best: Option<Candidate>,
}

impl Scanner {
    pub fn new(column: usize, preferred: Ordering) -> Self {
        let convert: fn(&dyn Array) -> _ =
            |array| Rc::new([normalize_array(array), Column::from_array(array)]);
        Self { reader: ColumnReader::new(column, convert), preferred, best: None }
    }

    #[inline]
    fn include(&mut self, position: usize, loader: &mut Loader) -> Result<()> {
        let (ranks, row) = self.reader.read(loader, position)?;
        let is_better = |best: &Candidate| compare_with_candidate(ranks, row, best) == self.preferred;
        if ranks[0].is_valid(row) && self.best.as_ref().is_none_or(is_better) {
            self.best = Some(Candidate { position, ranks: ranks.clone(), row });
        }
        Ok(())
    }

    /// Returns the position of the best row among `positions`, or [`NO_POSITION`].
    pub fn find_best(&mut self, mut positions: Range<usize>, loader: &mut Loader) -> Result<usize> {
        self.best = None;
        positions.try_for_each(|position| self.include(position, loader))?;
        Ok(self.get_position().unwrap_or(NO_POSITION))
    }

    fn restart(&mut self, position: Option<usize>, loader: &mut Loader) -> Result<()> {
        self.best = None;
        position.map_or(Ok(()), |position| self.include(position, loader))
    }

    fn get_position(&self) -> Option<usize> {
        self.best.as_ref().map(|best| best.position)
    }
}

impl SlidingExtreme {
    /// Returns [`NO_POSITION`] for a frame that has no value.
    pub fn find_positions(
        &mut self,
        column: usize,
        preferred: Ordering,
        frames: &[Range<usize>],
        loader: &mut Loader,
    ) -> Result<Vec<usize>> {
        let (mut front, mut back) = (Scanner::new(column, preferred), Scanner::new(column, preferred));
        // The previous partition's rows may have been discarded.
        let continues =
            frames.iter().find(|frame| !frame.is_empty()).is_some_and(|frame| frame.start < self.back.end);
        if continues {
            back.restart(self.back_best, loader)?;
        }
        // The best row of each suffix that starts in one block, from `suffix_end` backwards.
        let (mut suffixes, mut suffix_end) = (Vec::new(), 0);
        let mut positions = Vec::with_capacity(frames.len());
        for frame in frames {
            if frame.is_empty() {
                positions.push(NO_POSITION);
                continue;
            }
            if frame.start > self.back.start || frame.start >= self.back.end {
                let split = if frame.start < self.back.end { frame.end } else { frame.start };
                (self.back, back.best, suffix_end) = (split..split, None, 0);
                self.compute_checkpoints(frame.start, &mut front, loader)?;
            }
            (self.back.end..frame.end).try_for_each(|position| back.include(position, loader))?;
            (self.back.end, self.back_best) = (frame.end, back.get_position());

            let mut best = back.best.as_ref();
            if frame.start < self.back.start {
                if frame.start >= suffix_end {
                    suffix_end = self.compute_suffixes(frame.start, &mut suffixes, &mut front, loader)?;
                }
                best = choose_better(suffixes[suffix_end - 1 - frame.start].as_ref(), best, preferred);
            }
            positions.push(best.map_or(NO_POSITION, |best| best.position));
        }
        Ok(positions)
    }

    /// Scans the front backwards, up to the block that holds `start`.
    fn compute_checkpoints(
        &mut self,
        start: usize,
        scanner: &mut Scanner,
        loader: &mut Loader,
    ) -> Result<()> {
        self.checkpoints.clear();
        scanner.best = None;
        let mut end = self.back.start;
        while end > start {
            scanner.reader.read(loader, end - 1)?;
            let block_start = scanner.reader.get_positions().start;
            if block_start <= start {
                break;
            }
            (block_start..end).try_for_each(|position| scanner.include(position, loader))?;
            self.checkpoints.push((block_start, scanner.get_position()));
            end = block_start;
        }
        Ok(())
    }

    /// Fills `suffixes` for the front's rows from `start` to the end of its block, and returns that end.
    fn compute_suffixes(
        &mut self,
        start: usize,
        suffixes: &mut Vec<Option<Candidate>>,
        scanner: &mut Scanner,
        loader: &mut Loader,
    ) -> Result<usize> {
        while self.checkpoints.pop_if(|(boundary, _)| *boundary <= start).is_some() {}
        let (end, best) = self.checkpoints.last().copied().unwrap_or((self.back.start, None));
        suffixes.clear();
        scanner.restart(best, loader)?;
        for position in (start..end).rev() {
            scanner.include(position, loader)?;
            suffixes.push(scanner.best.clone());
        }
        Ok(end)
    }
}

fn choose_better<'a>(
    left: Option<&'a Candidate>,
    right: Option<&'a Candidate>,
    preferred: Ordering,
) -> Option<&'a Candidate> {
    match (left, right) {
        (Some(left), Some(right)) => {
            let is_left = compare_with_candidate(&left.ranks, left.row, right) == preferred;
            Some(if is_left { left } else { right })
        }
        _ => left.or(right),
    }
}
