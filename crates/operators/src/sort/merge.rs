//! The merge of sorted runs, a *round* of rows at a time.
//!
//! A round takes, from every run's cursor, the rows up to the smallest of the cursors' last keys. No row
//! that is left can precede them, so the in-memory sort puts them in their final order.
//!
//! A merge keeps its cursors between steps only while it has a reservation for them. Without one, it is
//! narrow enough to fit in scratch. If a wide merge cannot regain a revoked reservation, it is abandoned:
//! its runs return to the queue.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use plimsoll_memory::Reservation;
use plimsoll_memory::audit::Owner;
use plimsoll_page::Batch;
use plimsoll_protocol::Result;

use super::Layout;
use super::keys::compare_rows;
use super::run::{Run, SpilledRuns};
use crate::Context;

const MAX_FAN_IN: usize = 128;
/// The share of a source's scratch for cursors. Two runs are merged whatever their rows' size.
const SCRATCH_BYTES: usize = 2200 << 10;

struct Merge {
    inputs: Vec<Run>,
    /// `None` in the last merge, whose rows are emitted.
    output: Option<Run>,
    level: u64,
    reservation: Option<Arc<Reservation>>,
}

pub(super) struct Round {
    /// Each is sorted.
    pub batches: Vec<Batch>,
    pub is_final: bool,
    /// Covers the round's rows even if the merge is revoked meanwhile.
    pub _reservation: Option<Arc<Reservation>>,
}

#[derive(Default)]
pub(super) struct Merger {
    /// Each run, with the number of merges that its rows have been through.
    queue: VecDeque<(Run, u64)>,
    /// The runs that follow the first [`MAX_FAN_IN`] of `queue`, if the worker has many extents.
    queue_tail: SpilledRuns,
    /// How many leading runs of `queue` are known to be on disk.
    spilled_run_count: usize,
    merge: Option<Merge>,
    abandoned_merge_count: u32,
}

impl Merger {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.queue_tail.run_count == 0 && self.merge.is_none()
    }

    pub fn add_run(&mut self, run: Run, level: u64) {
        if run.get_row_count() > 0 {
            // The queue is part of the spill index, which has its own budget.
            Owner::WORKER.run(|| self.queue.push_back((run, level)));
        }
    }

    /// Spills runs until `bytes` are released, and returns how many of those bytes it could not release.
    pub fn spill_runs(&mut self, context: &Context, mut bytes: usize) -> Result<usize> {
        let mut spill = |run: &mut Run| -> Result<bool> {
            let resident_bytes = run.store.get_resident_bytes();
            run.store.spill(&context.spill_space, bytes)?;
            bytes = bytes.saturating_sub(resident_bytes - run.store.get_resident_bytes());
            Ok(run.store.get_resident_bytes() == 0)
        };
        while let Some((run, _)) = self.queue.get_mut(self.spilled_run_count)
            && spill(run)?
        {
            self.spilled_run_count += 1;
        }
        for run in self.merge.iter_mut().flat_map(|merge| merge.output.iter_mut().chain(&mut merge.inputs)) {
            spill(run)?;
        }
        Ok(bytes)
    }

    /// Bounds the memory that locates the runs, however many and long they are.
    pub fn spill_index(&mut self, context: &Context) -> Result<()> {
        let space = &context.spill_space;
        if self.queue_tail.run_count > 0 || space.should_spill_index() {
            self.queue_tail.spill_runs(&mut self.queue, MAX_FAN_IN, space)?;
            self.spilled_run_count = self.spilled_run_count.min(MAX_FAN_IN);
        }
        self.merge
            .iter_mut()
            .flat_map(|merge| &mut merge.output)
            .try_for_each(|run| run.store.spill_index(space))
    }

    pub fn release_cursors(&mut self) {
        if let Some(merge) = &mut self.merge {
            merge.inputs.iter_mut().for_each(Run::drop_cursor);
            merge.reservation = None;
        }
    }

    /// Continues or starts a merge. Returns false if no rows are left.
    pub fn begin_step(&mut self, context: &Context, limit: u64) -> Result<bool> {
        self.spill_index(context)?;
        if let Some(mut merge) = self.merge.take() {
            if merge.output.as_ref().is_some_and(|output| output.get_row_count() >= limit) {
                merge.inputs.clear();
            }
            if merge.reservation.is_none() {
                merge.reservation =
                    self.try_reserve(context, merge.inputs.iter().map(Run::get_merge_bytes).sum())?;
            }
            if merge.can_continue() {
                self.merge = Some(merge);
                return Ok(true);
            }
            // An abandoned merge leaves no fewer runs, so each must narrow the next for the sort to end.
            self.abandoned_merge_count += u32::from(!merge.inputs.is_empty());
            merge.inputs.into_iter().chain(merge.output).for_each(|run| self.add_run(run, merge.level));
        }
        if !self.queue.is_empty() {
            self.merge = Some(self.start_merge(context)?);
        }
        Ok(self.merge.is_some())
    }

    /// Reserves `bytes`, spilling runs if necessary. `None` is a refusal.
    fn try_reserve(&mut self, context: &Context, bytes: usize) -> Result<Option<Arc<Reservation>>> {
        let mut reservation = context.reservation.create_sibling();
        let is_granted = reservation.try_grow_revoking(bytes)
            || (self.spill_runs(context, bytes)? < bytes && reservation.try_grow(bytes));
        Ok(is_granted.then(|| Arc::new(reservation)))
    }

    /// Takes the rows that the step wrote, if the merge is not the last.
    pub fn end_step(&mut self, written: Run) -> Result<()> {
        let Some(merge) = &mut self.merge else { return Ok(()) };
        if let Some(output) = &mut merge.output {
            output.append_run(written)?;
        }
        if merge.reservation.is_none() {
            self.release_cursors();
        }
        Ok(())
    }

    /// Returns `None` if the current merge is complete, or cannot continue for lack of memory.
    pub fn read_round(&mut self, layout: &Layout) -> Result<Option<Round>> {
        let Some(merge) = self.merge.as_mut().filter(|merge| merge.can_continue()) else { return Ok(None) };
        for run in merge.inputs.iter_mut().filter(|run| run.needs_filling()) {
            run.fill_cursor(&layout.types, &layout.keys, layout.extra_row_bytes)?;
        }
        let row_counts = count_round_rows(&merge.inputs);
        let contributors = merge.inputs.iter_mut().zip(row_counts).filter(|(_, row_count)| *row_count > 0);
        let batches = contributors.map(|(run, row_count)| run.take_rows(row_count)).collect::<Result<_>>()?;
        merge.inputs.retain(|run| run.get_row_count() > 0);
        Ok(Some(Round { batches, is_final: merge.output.is_none(), _reservation: merge.reservation.clone() }))
    }

    /// Takes as many runs from the front of the queue as memory allows.
    fn start_merge(&mut self, context: &Context) -> Result<Merge> {
        let limit_bytes = context.memory.get_pool_capacity_bytes() / (2 * context.lane_count.max(2));
        let max_fan_in = (MAX_FAN_IN >> self.abandoned_merge_count).max(2);
        let total_count = self.queue.len() + self.queue_tail.run_count;
        let mut fan_in = self.queue.len().min(max_fan_in);
        let (run_count, reservation) = loop {
            // The last merge but one takes only enough runs to make the last one possible.
            let run_count = if fan_in == total_count { fan_in } else { fan_in.min(total_count - fan_in + 1) };
            let runs = self.queue.iter().take(fan_in).map(|(run, _)| run);
            let bytes = runs.clone().map(Run::get_merge_bytes).sum();
            let is_narrow = fits_scratch(runs);
            let reservation =
                if is_narrow || bytes <= limit_bytes { self.try_reserve(context, bytes)? } else { None };
            if is_narrow || reservation.is_some() {
                break (run_count, reservation);
            }
            fan_in -= fan_in.div_ceil(8);
        };
        let is_final = run_count == total_count;
        let (inputs, levels): (Vec<_>, Vec<_>) = self.queue.drain(..run_count).unzip();
        self.spilled_run_count = self.spilled_run_count.saturating_sub(run_count);
        self.queue_tail.load_runs(&mut self.queue, MAX_FAN_IN, &context.spill_space)?;
        let level = levels.into_iter().max().unwrap_or(0) + u64::from(!is_final);
        context.counters.recursion_depth.fetch_max(level, Relaxed);
        Ok(Merge { inputs, output: (!is_final).then(Run::new), level, reservation })
    }
}

impl Merge {
    fn can_continue(&self) -> bool {
        !self.inputs.is_empty() && (self.reservation.is_some() || fits_scratch(self.inputs.iter()))
    }
}

fn fits_scratch<'a>(runs: impl ExactSizeIterator<Item = &'a Run>) -> bool {
    runs.len() <= 2 || runs.map(Run::get_merge_bytes).sum::<usize>() <= SCRATCH_BYTES
}

/// Returns how many rows of each cursor belong to the next round.
fn count_round_rows(runs: &[Run]) -> Vec<usize> {
    if let [run] = runs {
        return vec![run.get_cursor().batch.row_count];
    }
    let cursors = runs.iter().map(Run::get_cursor);
    let last_rows = cursors.clone().map(|cursor| (&cursor.keys, cursor.batch.row_count - 1));
    let (bound, bound_row) = last_rows
        .min_by(|left, right| compare_rows(left.0, left.1, right.0, right.1))
        .expect("a merge has a run");
    let count_rows = |keys, row_count| {
        let (mut low, mut high) = (0, row_count);
        while low < high {
            let middle = (low + high) / 2;
            match compare_rows(keys, middle, bound, bound_row).is_le() {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        low
    };
    cursors.map(|cursor| count_rows(&cursor.keys, cursor.batch.row_count)).collect()
}
