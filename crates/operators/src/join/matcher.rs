//! Joins one batch with a set of tables: enumerates candidate pairs, tests them, emits them and tracks matches.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{ArrayRef, BooleanArray, BooleanBufferBuilder, Int8Array, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::take;
use plimsoll_memory::Usage;
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, RowFilter, Strings, get_decoded_width};
use plimsoll_protocol::execution::ScratchDemand;
use plimsoll_protocol::{Result, bail};

use super::lookup::{Matches, TableSet};
use super::plan::{Condition, JoinPlan, Side, SideColumn, get_match_flags};
use super::row::{Row, RowWords, Rows};
use super::table::{Flag, get_run_row};
use crate::Context;
use crate::key_runs::KeyRuns;
use crate::pipeline::Output;

pub struct Matcher<'a> {
    pub plan: &'a JoinPlan,
    /// The side whose rows are in the tables. The other side is *streamed*.
    pub hashed_side: usize,
    pub tables: TableSet<'a>,
    /// An upper bound on the decoded bytes of a hashed row.
    pub max_hashed_row_bytes: usize,
    pub context: &'a Context,
}

/// Given hashes and their validity, returns which of them have a row, and those rows.
pub type UniqueLookup<'table, 'a> =
    dyn FnMut(&[u64], Option<&NullBuffer>) -> (BooleanBuffer, RowWords<'table>) + 'a;

/// Given a slice of streamed rows and its start, returns which of them are in a pair, and their hashed rows.
type FindPairs<'table, 'a> =
    dyn FnMut(&Batch, usize, &dyn Output) -> Result<(BooleanBuffer, RowWords<'table>)> + 'a;

/// Returns how many pairs of `pair_bytes` fit in a batch.
fn count_pairs(pair_bytes: usize) -> usize {
    (MAX_BATCH_BYTES / pair_bytes.max(1)).clamp(1, MAX_BATCH_ROWS)
}

/// Keeps the set bits of `mask` that `selection`, which has one bit for each, selects.
fn narrow_mask(mask: &BooleanBuffer, selection: &BooleanBuffer) -> BooleanBuffer {
    let mut bits = BooleanBufferBuilder::new(mask.len());
    bits.append_buffer(mask);
    mask.set_indices().zip(selection).for_each(|(row, is_selected)| bits.set_bit(row, is_selected));
    bits.finish()
}

/// A probe cannot be resumed by a task with more scratch, so a pair that computes long strings reserves them.
/// If that is refused, the query is retried with the scratch, unless it has asked for that and no other query is
/// the cause.
pub fn evaluate_condition(
    condition: &Condition,
    context: &Context,
    pairs: &Batch,
    output: &dyn Output,
) -> Result<BooleanArray> {
    let mut reservation = None;
    condition.predicate.evaluate_predicate_in_scratch(pairs, &mut |bytes| {
        let Context { memory, condition_scratch_bytes, .. } = context;
        let reservation = reservation.get_or_insert_with(|| memory.create_reservation(Usage::Stream));
        let missing_bytes = bytes.saturating_sub(output.get_condition_scratch_bytes());
        if !reservation.try_resize(missing_bytes)
            && !reservation.try_grow_guaranteed(missing_bytes - reservation.get_bytes())
        {
            let was_requested = bytes <= *condition_scratch_bytes;
            let is_contended =
                was_requested && memory.would_fit_alone(missing_bytes - reservation.get_bytes());
            if was_requested && !is_contended {
                let available_bytes = bytes - missing_bytes;
                bail!(
                    OutOfMemory,
                    "a join condition needs {bytes} bytes to process, but the worker has {available_bytes}"
                );
            }
            let demand = ScratchDemand {
                condition_bytes: bytes as u64,
                is_contended,
                is_contended_by_itself: is_contended && memory.is_awaiting_scratch(),
                ..Default::default()
            };
            memory.record_refused_scratch(demand);
            bail!(
                OutOfMemory,
                "a join condition needs {bytes} bytes for the strings of one pair of rows, which are not free"
            );
        }
        Ok(())
    })
}

/// The state of matching one streamed batch.
struct Probe<'a, 'b> {
    matcher: &'b Matcher<'a>,
    batch: &'b Batch,
    hashes: &'b [u64],
    /// The match flags of the batch. It is empty unless the streamed side is tracked.
    flags: Vec<i8>,
    /// The decoded bytes of each streamed row, if pairs vary too much in size to be limited by count.
    row_bytes: Option<Vec<usize>>,
    max_pair_count: usize,
    /// The pairs that fit in a batch without their strings.
    max_fixed_pair_count: usize,
    output: &'b mut dyn Output,
}

impl<'a> Matcher<'a> {
    /// Matches stored rows of the streamed side, and returns them with their match flags updated.
    pub fn match_batch(&self, batch: Batch, hashes: &[u64], output: &mut dyn Output) -> Result<Batch> {
        let only_reads_rows = self.plan.emits_pairs && !self.is_hashed_side_tracked();
        let max_pair_bytes = batch.bound_row_bytes() + self.max_hashed_row_bytes;
        let fixed_pair_bytes = batch.get_fixed_row_bytes() + self.get_fixed_hashed_bytes();
        let has_outliers = self.has_outliers(&batch);
        if only_reads_rows && !has_outliers && !self.tables.has_runs() {
            let mut look_up =
                |hashes: &_, validity: Option<&_>| self.tables.find_unique_matches(hashes, validity);
            return self.match_unique_rows(batch, hashes, &mut look_up, output);
        }
        let mut copies = Vec::new();
        let mut probe = Probe {
            matcher: self,
            batch: &batch,
            hashes,
            flags: self.copy_flags(&batch),
            row_bytes: has_outliers.then(|| batch.compute_row_bytes()),
            max_pair_count: count_pairs(if has_outliers { fixed_pair_bytes } else { max_pair_bytes }),
            max_fixed_pair_count: count_pairs(fixed_pair_bytes),
            output,
        };
        let validity = self.get_streamed_side().get_key_validity(&batch);
        let matches =
            self.tables.find_matches(hashes, validity.as_ref(), only_reads_rows.then_some(&mut copies));
        match &matches.run_lengths {
            _ if !self.plan.emits_pairs && self.plan.condition.is_none() => probe.flag_runs(&matches),
            None => probe.process_pairs(&matches.probe_rows, &matches.first_rows)?,
            Some(run_lengths) => probe.enumerate_runs(&matches, run_lengths)?,
        }
        let flags = probe.flags;
        Ok(self.replace_flags(batch, flags))
    }

    /// Like [`Self::match_batch`], for an untracked hashed side in which each hash has at most one row.
    pub fn match_unique_rows(
        &self,
        batch: Batch,
        hashes: &[u64],
        look_up: &mut UniqueLookup<'a, '_>,
        output: &mut dyn Output,
    ) -> Result<Batch> {
        self.match_slices(batch, output, &mut |rows, start, output| {
            self.find_unique_pairs(rows, &hashes[start..][..rows.row_count], look_up, output)
        })
    }

    /// Whether [`Self::match_key_runs`] applies to `batch`, and is probably faster than [`Self::match_batch`].
    pub fn prefers_key_runs(&self, batch: &Batch) -> bool {
        self.plan.condition.as_ref().is_none_or(|condition| !condition.has_residual)
            && !self.is_hashed_side_tracked()
            && !self.tables.has_runs()
            && KeyRuns::are_likely(batch, &self.get_streamed_side().keys)
            && !self.has_outliers(batch)
    }

    /// Like [`Self::match_unique_rows`], but hashes, looks up and compares consecutive equal keys only once.
    pub fn match_key_runs(&self, batch: Batch, output: &mut dyn Output) -> Result<Batch> {
        let side = self.get_streamed_side();
        let mut look_up =
            |hashes: &_, validity: Option<&_>| self.tables.find_unique_matches(hashes, validity);
        self.match_slices(batch, output, &mut |rows, _, output| {
            let runs = KeyRuns::new(rows, &side.keys);
            let hashes = side.hash_keys(&runs.first_rows);
            let (mask, mut words) =
                self.find_unique_pairs(&runs.first_rows, &hashes, &mut look_up, output)?;
            words.repeat_rows(&mask, &runs.starts);
            Ok((runs.expand_mask(&mask), words))
        })
    }

    /// Emits the pairs that `find_pairs` returns for slices of `batch`, and updates its match flags.
    fn match_slices(
        &self,
        batch: Batch,
        output: &mut dyn Output,
        find_pairs: &mut FindPairs<'a, '_>,
    ) -> Result<Batch> {
        let mut flags = self.copy_flags(&batch);
        let slice_count = batch.row_count.div_ceil(count_pairs(self.bound_gathered_bytes(&batch)));
        let slice_rows = batch.row_count.div_ceil(slice_count.max(1)).max(1);
        for start in (0..batch.row_count).step_by(slice_rows) {
            let rows = batch.slice(start..batch.row_count.min(start + slice_rows));
            let (mask, words) = find_pairs(&rows, start, output)?;
            self.context.counters.pair_count.fetch_add(mask.count_set_bits() as u64, Relaxed);
            if !flags.is_empty() {
                mask.set_slices().for_each(|(first, end)| flags[start + first..start + end].fill(1));
            }
            if self.plan.emits_pairs {
                let pairs =
                    self.gather_unique_pairs(&mut self.plan.output.iter().flatten(), &rows, &mask, &words)?;
                drop(words);
                output.emit(pairs)?;
            }
        }
        Ok(self.replace_flags(batch, flags))
    }

    /// Returns which of the streamed `rows` have a hashed row with which they meet the condition, and those rows.
    fn find_unique_pairs(
        &self,
        rows: &Batch,
        hashes: &[u64],
        look_up: &mut UniqueLookup<'a, '_>,
        output: &dyn Output,
    ) -> Result<(BooleanBuffer, RowWords<'a>)> {
        let (mut mask, mut words) = look_up(hashes, self.get_streamed_side().get_key_validity(rows).as_ref());
        let are_keys_equal = |(&hashed, &streamed): (&usize, &usize)| {
            self.tables.layout.proves_equality(hashed, &words, &rows.columns[streamed], &mask)
        };
        let keys = self.plan.sides[self.hashed_side].keys.iter().zip(&self.get_streamed_side().keys);
        if let Some(condition) = &self.plan.condition
            && (condition.has_residual || !keys.take(condition.key_count).all(are_keys_equal))
        {
            let pairs = self.gather_unique_pairs(&mut condition.inputs.iter(), rows, &mask, &words)?;
            if pairs.row_count > 0
                && let is_met = evaluate_condition(condition, self.context, &pairs, output)?
                && let rejected_count @ 1.. = pairs.row_count - is_met.true_count()
            {
                self.context.counters.pair_count.fetch_add(rejected_count as u64, Relaxed);
                words.retain_rows(is_met.values());
                mask = narrow_mask(&mask, is_met.values());
            }
        }
        Ok((mask, words))
    }

    /// Builds `columns` for the streamed `rows` in `mask`, whose hashed rows are `words`.
    fn gather_unique_pairs(
        &self,
        columns: &mut dyn Iterator<Item = &SideColumn>,
        rows: &Batch,
        mask: &BooleanBuffer,
        words: &RowWords,
    ) -> Result<Batch> {
        let filter = RowFilter::new(&BooleanArray::new(mask.clone(), None), rows.columns.len());
        let columns =
            self.gather_columns(columns, words, |column| filter.filter_array(&rows.columns[column]))?;
        Ok(Batch::new(columns, filter.get_row_count()))
    }

    /// Whether pairs vary too much in size to be limited by their count.
    fn has_outliers(&self, batch: &Batch) -> bool {
        batch.bound_row_bytes() + self.max_hashed_row_bytes
            > 4 * (batch.get_fixed_row_bytes() + self.get_fixed_hashed_bytes())
    }

    /// Returns an upper bound on the bytes of a pair: as words, as input of the condition, or as output.
    fn bound_gathered_bytes(&self, batch: &Batch) -> usize {
        let bound_column = |&SideColumn { side, column }: &SideColumn| {
            get_decoded_width(&self.plan.sides[side].types[column])
                + match side == self.hashed_side {
                    true => self.tables.layout.get_max_length(column),
                    false => Strings::try_from_array(&batch.columns[column])
                        .map_or(0, |strings| strings.get_max_length()),
                }
        };
        let input_bytes: usize =
            self.plan.condition.iter().flat_map(|condition| &condition.inputs).map(bound_column).sum();
        input_bytes
            .max(self.plan.output.iter().flatten().map(bound_column).sum())
            .max(2 * self.tables.layout.stride)
    }

    fn get_streamed_side(&self) -> &Side {
        &self.plan.sides[1 - self.hashed_side]
    }

    /// Returns the match flags of streamed rows, or none if their side is not tracked.
    fn copy_flags(&self, batch: &Batch) -> Vec<i8> {
        let column = batch.columns.last().filter(|_| self.get_streamed_side().is_tracked());
        column.map_or(Vec::new(), |column| get_match_flags(column).to_vec())
    }

    fn replace_flags(&self, mut batch: Batch, flags: Vec<i8>) -> Batch {
        if let Some(column) = batch.columns.last_mut().filter(|_| self.get_streamed_side().is_tracked()) {
            *column = Arc::new(Int8Array::from(flags));
        }
        batch
    }

    fn is_hashed_side_tracked(&self) -> bool {
        self.plan.sides[self.hashed_side].is_tracked()
    }

    /// Builds `columns` of pairs, given their hashed rows and a function that selects from a streamed column.
    fn gather_columns<'c>(
        &self,
        columns: impl Iterator<Item = &'c SideColumn>,
        rows: &(impl Rows + ?Sized),
        select_streamed: impl Fn(usize) -> Result<ArrayRef>,
    ) -> Result<Vec<ArrayRef>> {
        let layout = self.tables.layout;
        let columns = columns.map(|&SideColumn { side, column }| match side == self.hashed_side {
            false => select_streamed(column),
            true if layout.is_column_in_hash(column) => {
                select_streamed(*self.get_streamed_side().keys.last().expect("the column is a key"))
            }
            true => Ok(layout.gather_column(column, rows)),
        });
        columns.collect()
    }

    fn get_fixed_hashed_bytes(&self) -> usize {
        self.plan.sides[self.hashed_side].types.iter().map(get_decoded_width).sum()
    }
}

impl<'a> Probe<'a, '_> {
    /// Records matches that hashes alone prove, visiting each hashed row at most once.
    fn flag_runs(&mut self, matches: &Matches<'a>) {
        let tables = &self.matcher.tables;
        if !self.flags.is_empty() {
            matches.probe_rows.iter().for_each(|&row| self.flags[row as usize] = 1);
        }
        if !self.matcher.is_hashed_side_tracked() {
            return;
        }
        for (index, (&probe_row, &first_row)) in
            matches.probe_rows.iter().zip(&matches.first_rows).enumerate()
        {
            let table = tables.get_table(self.hashes[probe_row as usize]);
            if !table.has_flag(tables.layout, first_row, Flag::RowMatched) {
                for offset in 0..matches.run_lengths.as_ref().map_or(1, |lengths| lengths[index]) {
                    // SAFETY: `offset` is below the length of the run that starts at `first_row`.
                    let row = unsafe { get_run_row(tables.layout, first_row, offset) };
                    table.set_flag(tables.layout, row, Flag::RowMatched);
                }
            }
        }
    }

    /// Processes the pairs of each run, skipping those that can no longer change the result.
    fn enumerate_runs(&mut self, matches: &Matches<'a>, run_lengths: &[u32]) -> Result<()> {
        let (plan, layout) = (self.matcher.plan, self.matcher.tables.layout);
        // If one match settles a streamed row, runs are tried in rounds of growing length.
        let stops_at_first_match = !plan.emits_pairs && !self.matcher.is_hashed_side_tracked();
        let (mut start, mut end) = (0, if stops_at_first_match { 1 } else { u32::MAX });
        let mut pending: Vec<usize> = (0..run_lengths.len()).collect();
        let (mut probe_rows, mut rows) = (Vec::new(), Vec::new());
        while !pending.is_empty() {
            for &index in &pending {
                let (probe_row, first_row) = (matches.probe_rows[index], matches.first_rows[index]);
                if !plan.emits_pairs && self.is_settled(probe_row, first_row, run_lengths[index]) {
                    continue;
                }
                let (matcher, batch, hash) = (self.matcher, self.batch, self.hashes[probe_row as usize]);
                let mut add_pairs = |mut offsets: Range<u32>| {
                    while !offsets.is_empty() {
                        let room = self.max_pair_count - rows.len();
                        // SAFETY: `offsets` ends at or before the length of the run that starts at `first_row`.
                        let get_row = |offset| unsafe { get_run_row(layout, first_row, offset) };
                        rows.extend(offsets.by_ref().take(room).map(get_row));
                        probe_rows.resize(rows.len(), probe_row);
                        if rows.len() == self.max_pair_count {
                            self.process_pairs(&probe_rows, &rows)?;
                            probe_rows.clear();
                            rows.clear();
                        }
                    }
                    Ok(())
                };
                match plan.shared.as_ref().filter(|_| !stops_at_first_match) {
                    Some(shared) => {
                        let table = matcher.tables.get_table(hash);
                        table.member_trees.visit_offsets(
                            || table.get_position(layout, first_row),
                            run_lengths[index],
                            || shared.get_row_members(1 - matcher.hashed_side, batch, probe_row as usize),
                            &mut add_pairs,
                        )?
                    }
                    None => add_pairs(start..end.min(run_lengths[index]))?,
                }
            }
            self.process_pairs(&std::mem::take(&mut probe_rows), &std::mem::take(&mut rows))?;
            pending.retain(|&index| run_lengths[index] > end);
            (start, end) = (end, end.saturating_mul(4));
        }
        Ok(())
    }

    /// Whether the streamed row and every row of the run have matched, as far as they are tracked.
    fn is_settled(&self, probe_row: u32, first_row: Row<'a>, run_length: u32) -> bool {
        if self.flags.get(probe_row as usize) == Some(&0) {
            return false;
        }
        let (table, layout) =
            (self.matcher.tables.get_table(self.hashes[probe_row as usize]), self.matcher.tables.layout);
        if !self.matcher.is_hashed_side_tracked() || table.has_flag(layout, first_row, Flag::RunMatched) {
            return true;
        }
        let is_matched = (0..run_length).all(|offset| {
            // SAFETY: `run_length` is the length of the run that starts at `first_row`.
            table.has_flag(layout, unsafe { get_run_row(layout, first_row, offset) }, Flag::RowMatched)
        });
        if is_matched {
            table.set_flag(layout, first_row, Flag::RunMatched);
        }
        is_matched
    }

    fn process_pairs(&mut self, probe_rows: &[u32], rows: &[Row<'a>]) -> Result<()> {
        let counters = &self.matcher.context.counters;
        let pair_count = counters.pair_count.fetch_add(rows.len() as u64, Relaxed);
        if let Some(shared) = &self.matcher.plan.shared {
            // Rows that hit the cache have one pair each, and are not counted as input.
            shared.check_pair_count(pair_count.saturating_sub(counters.cache_hit_count.load(Relaxed)))?;
        }
        if self.matcher.plan.condition.as_ref().is_some_and(|condition| condition.reads_strings) {
            return self.split_pairs(probe_rows, rows, Self::test_pairs);
        }
        let count = self.max_fixed_pair_count;
        probe_rows
            .chunks(count)
            .zip(rows.chunks(count))
            .try_for_each(|(probe_rows, rows)| self.test_pairs(probe_rows, rows))
    }

    /// Calls `visit` with slices of the pairs whose whole rows fit in a batch.
    fn split_pairs(
        &mut self,
        mut probe_rows: &[u32],
        mut rows: &[Row<'a>],
        visit: impl Fn(&mut Self, &[u32], &[Row<'a>]) -> Result<()>,
    ) -> Result<()> {
        while !rows.is_empty() {
            let count = match &self.row_bytes {
                None => rows.len().min(self.max_pair_count),
                Some(row_bytes) => {
                    let (layout, fixed_bytes) =
                        (self.matcher.tables.layout, self.matcher.get_fixed_hashed_bytes());
                    let pairs = probe_rows.iter().zip(rows);
                    let pair_bytes = pairs.map(|(&probe_row, &row)| {
                        row_bytes[probe_row as usize] + fixed_bytes + layout.get_string_bytes(row)
                    });
                    Batch::count_fitting_rows(pair_bytes, MAX_BATCH_BYTES).0
                }
            };
            visit(self, &probe_rows[..count], &rows[..count])?;
            (probe_rows, rows) = (&probe_rows[count..], &rows[count..]);
        }
        Ok(())
    }

    fn test_pairs(&mut self, probe_rows: &[u32], rows: &[Row<'a>]) -> Result<()> {
        let Some(condition) = &self.matcher.plan.condition else {
            return self.accept_pairs(probe_rows, rows);
        };
        let pairs = self.gather_pairs(condition.inputs.iter(), probe_rows, rows)?;
        let mask = evaluate_condition(condition, self.matcher.context, &pairs, self.output)?;
        drop(pairs);
        if mask.true_count() == rows.len() {
            return self.accept_pairs(probe_rows, rows);
        }
        let (probe_rows, rows): (Vec<_>, Vec<_>) =
            mask.values().set_indices().map(|index| (probe_rows[index], rows[index])).unzip();
        self.accept_pairs(&probe_rows, &rows)
    }

    fn accept_pairs(&mut self, probe_rows: &[u32], rows: &[Row<'a>]) -> Result<()> {
        let (plan, tables) = (self.matcher.plan, &self.matcher.tables);
        if !self.flags.is_empty() {
            probe_rows.iter().for_each(|&row| self.flags[row as usize] = 1);
        }
        if self.matcher.is_hashed_side_tracked() {
            for (&probe_row, &row) in probe_rows.iter().zip(rows) {
                tables.get_table(self.hashes[probe_row as usize]).set_flag(
                    tables.layout,
                    row,
                    Flag::RowMatched,
                );
            }
        }
        if !plan.emits_pairs || rows.is_empty() {
            return self.output.yield_cpu();
        }
        self.split_pairs(probe_rows, rows, |probe, probe_rows, rows| {
            let batch = probe.gather_pairs(plan.output.iter().flatten(), probe_rows, rows)?;
            batch.split_to_limits().into_iter().try_for_each(|batch| probe.output.emit(batch))
        })
    }

    fn gather_pairs<'c>(
        &self,
        columns: impl Iterator<Item = &'c SideColumn>,
        probe_rows: &[u32],
        rows: &[Row<'a>],
    ) -> Result<Batch> {
        let indexes = UInt32Array::from(probe_rows.to_vec());
        let take_streamed = |column: usize| Ok(take(&self.batch.columns[column], &indexes, None)?);
        Ok(Batch::new(self.matcher.gather_columns(columns, rows, take_streamed)?, rows.len()))
    }
}
