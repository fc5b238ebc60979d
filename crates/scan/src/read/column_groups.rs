//! Reads a row group whose columns do not fit in scratch together.
//!
//! Every open column holds a page and a dictionary. So a *window* of rows is read one *group* of columns at a time,
//! and each group is spilled in small pieces. The groups' pieces are then zipped into rows. The filter's columns go
//! first, so that the other groups spill only matching rows.

use std::ops::Range;

use arrow::array::{BooleanArray, new_empty_array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use plimsoll_page::{ARRAY_OVERHEAD_BYTES, Batch, MAX_BATCH_BYTES, decode_batches, encode_batch};
use plimsoll_protocol::Result;
use plimsoll_protocol::scan::{ColumnChunk, RowGroup};
use plimsoll_spill::{Extent, ExtentQueue, SpillSpace};

use super::Scanner;
use super::live_rows::LiveRows;
use super::mask::Mask;
use super::row_group::{INTERMEDIATE_BYTES, count_batch_rows, get_fixed_row_bytes, split_output};
use super::scratch::{Charge, Scratch};

/// The first window is short, because a LIMIT often needs no more.
const FIRST_WINDOW_ROWS: u64 = 1024;
/// It bounds the mask of a window's matching rows.
const MAX_WINDOW_ROWS: u64 = 1 << 20;
/// A window's decoded size as a multiple of the scratch. Each window decodes the dictionaries again.
const WINDOW_SCRATCH_RATIO: usize = 24;
/// The buffers for encoding or decoding one piece.
const CODEC_BYTES: usize = 3 * MAX_BATCH_BYTES;
/// The part of a group's [`ExtentQueue`] that is in memory.
const QUEUE_INDEX_BYTES: usize = 4096;

pub struct WindowReader<'a> {
    scanner: &'a Scanner,
    space: &'a SpillSpace,
    row_group: &'a RowGroup,
    scratch: &'a Scratch,
    pub rows: Range<u64>,
}

struct SpilledGroup<'a> {
    types: Vec<DataType>,
    pieces: ExtentQueue<0>,
    max_piece_bytes: usize,
    /// The rows of the current piece that are not yet zipped.
    remainder: Batch,
    _index_charge: Charge<'a>,
}

impl<'a> WindowReader<'a> {
    /// Chooses the window that starts at `row`.
    pub fn new(
        scanner: &'a Scanner,
        space: &'a SpillSpace,
        row_group: &'a RowGroup,
        scratch: &'a Scratch,
        row: u64,
    ) -> Self {
        let estimate_string_bytes = |ColumnChunk { sizes, .. }: &ColumnChunk| {
            let stored_bytes = u64::from(sizes.page_count) * u64::from(sizes.page_bytes) / row_group.rows.end;
            stored_bytes as usize + (sizes.dictionary_bytes / sizes.entry_count.max(1)) as usize
        };
        let strings = row_group.list_chunks().filter(|chunk| !chunk.format.stored_type.is_primitive());
        let row_bytes = get_fixed_row_bytes(&scanner.spec.columns, row_group)
            + strings.map(estimate_string_bytes).sum::<usize>();
        let is_first = row == row_group.rows.start && row_group.rows.end - row > 8 * FIRST_WINDOW_ROWS;
        let row_count = ((scratch.get_limit_bytes() * WINDOW_SCRATCH_RATIO / row_bytes) as u64)
            .clamp(1, if is_first { FIRST_WINDOW_ROWS } else { MAX_WINDOW_ROWS });
        Self { scanner, space, row_group, scratch, rows: row..row_group.rows.end.min(row + row_count) }
    }

    /// Emits the window's matching rows, and keeps `row` at the first row that is not emitted or filtered out.
    pub fn read_window(&self, row: &mut u64, emit: &mut dyn FnMut(Batch) -> Result<()>) -> Result<()> {
        let Scanner { spec, types, distinct_output, .. } = self.scanner;
        let mut charge = self.scratch.create_charge();
        let mask_bytes = self.get_row_count() / 4;
        charge.grow_to(CODEC_BYTES + mask_bytes + 4 * ARRAY_OVERHEAD_BYTES * types.len())?;
        let empty_batch =
            Batch::new(spec.output.iter().map(|&index| new_empty_array(&types[index])).collect(), 0);
        let mut report_progress = || emit(empty_batch.clone());

        let matches = self.filter_rows(&mut report_progress)?;
        let match_count = matches.count_set_bits();
        if match_count > 0 {
            let groups = self.spill_columns(distinct_output, Some(&matches), &mut report_progress)?;
            let output = locate_columns(&spec.output, distinct_output);
            let (mut offsets, mut oversize_charge) = (matches.set_indices(), self.scratch.create_charge());
            self.zip_groups(groups, match_count, |batch| {
                for batch in split_output(batch.select_columns(&output), &mut oversize_charge)? {
                    let last_offset = offsets.nth(batch.row_count - 1).expect("each row is a match");
                    emit(batch)?;
                    *row = self.rows.start + last_offset as u64 + 1;
                }
                Ok(())
            })?;
        }
        *row = self.rows.end;
        Ok(())
    }

    fn get_row_count(&self) -> usize {
        (self.rows.end - self.rows.start) as usize
    }

    fn filter_rows(&self, report_progress: &mut dyn FnMut() -> Result<()>) -> Result<BooleanBuffer> {
        let conjuncts = self.row_group.conjuncts.iter().map(|&index| &self.scanner.conjuncts[index]);
        let mut columns: Vec<_> = conjuncts.clone().flat_map(|conjunct| conjunct.columns.clone()).collect();
        columns.sort_unstable();
        columns.dedup();
        let groups = self.spill_columns(&columns, None, report_progress)?;
        let mut charge = self.scratch.create_charge();
        charge.grow_to(
            MAX_BATCH_BYTES + INTERMEDIATE_BYTES + LiveRows::compute_scratch_bytes(self.row_group),
        )?;
        let live_rows = LiveRows::new(self.row_group)?;
        let mut matches = Mask::with_capacity(self.get_row_count());
        self.zip_groups(groups, self.get_row_count(), |batch| {
            let row = self.rows.start + matches.get_length() as u64;
            let live_mask = live_rows.build_mask(row..row + batch.row_count as u64);
            let mut mask = live_mask.unwrap_or_else(|| Mask::fill(true, batch.row_count));
            // A conjunct that can fail must not see the rows that an earlier one dropped.
            for conjunct in conjuncts.clone() {
                let candidates = BooleanArray::new(mask.clone().into(), None);
                let inputs = batch.select_columns(&locate_columns(&conjunct.columns, &columns));
                let inputs = inputs.filter_rows(&candidates)?;
                if inputs.row_count > 0 {
                    let mut text_charge = self.scratch.create_charge();
                    let require_scratch = &mut |bytes| text_charge.grow_to(bytes);
                    mask =
                        Mask::from(&conjunct.evaluate(inputs.columns, inputs.row_count, require_scratch)?)
                            .scatter(&mask);
                }
            }
            matches.push_mask(&mask);
            report_progress()
        })?;
        Ok(matches.into())
    }

    /// Spills the rows in `matches` or, for the filter, all rows. A group that exceeds its estimate is halved.
    fn spill_columns(
        &self,
        columns: &[usize],
        matches: Option<&BooleanBuffer>,
        report_progress: &mut dyn FnMut() -> Result<()>,
    ) -> Result<Vec<SpilledGroup<'a>>> {
        let (mut pending, mut groups) = (self.divide_columns(columns), Vec::new());
        pending.reverse();
        while let Some(columns) = pending.pop() {
            let piece_bytes = self.scratch.get_limit_bytes() / 2 / (groups.len() + pending.len() + 1);
            match self.spill_group(columns, matches, piece_bytes, report_progress) {
                Err(error) if columns.len() > 1 && self.scratch.take_refusal(&error).is_some() => {
                    let (first, second) = columns.split_at(columns.len() / 2);
                    pending.extend([second, first]);
                }
                result => groups.push(result?),
            }
        }
        Ok(groups)
    }

    /// Returns the longest runs of `columns` that are estimated to fit.
    fn divide_columns<'c>(&self, mut columns: &'c [usize]) -> Vec<&'c [usize]> {
        let budget_bytes = self.scratch.get_free_bytes() * 7 / 8;
        let counts: Vec<_> = (1..=columns.len()).collect();
        let mut groups = Vec::new();
        while !columns.is_empty() {
            let count = counts[..columns.len()].partition_point(|&count| {
                let (scanner, row_group) = self.project_columns(&columns[..count], false);
                scanner.estimate_row_group_bytes(&row_group) <= budget_bytes
            });
            groups.extend(columns.split_off(..count.max(1)));
        }
        groups
    }

    fn project_columns(&self, columns: &[usize], is_for_filter: bool) -> (Scanner, RowGroup) {
        let row_group = RowGroup {
            url: self.row_group.url.clone(),
            version: self.row_group.version.clone(),
            rows: self.rows.clone(),
            columns: columns.iter().map(|&index| self.row_group.columns[index].clone()).collect(),
            conjuncts: Vec::new(),
            checksums: self.row_group.checksums.clone(),
            deleted_rows: None,
        };
        (self.scanner.project_columns(columns, is_for_filter), row_group)
    }

    fn spill_group(
        &self,
        columns: &[usize],
        matches: Option<&BooleanBuffer>,
        piece_bytes: usize,
        report_progress: &mut dyn FnMut() -> Result<()>,
    ) -> Result<SpilledGroup<'a>> {
        let (scanner, row_group) = self.project_columns(columns, matches.is_none());
        let (mut pieces, mut max_piece_bytes) = (ExtentQueue::default(), 0);
        let mut index_charge = self.scratch.create_charge();
        index_charge.grow_to(QUEUE_INDEX_BYTES)?;
        let mut spill_batch = |mut batch: Batch| {
            let row_bytes = batch.compute_row_bytes();
            // Equal pieces, instead of full ones and a small remainder.
            let total_bytes: usize = row_bytes.iter().sum();
            let target_bytes = total_bytes / total_bytes.div_ceil(piece_bytes).max(1) * 17 / 16;
            while batch.row_count > 0 {
                let unwritten = row_bytes[row_bytes.len() - batch.row_count..].iter().copied();
                let (row_count, bytes) = Batch::count_fitting_rows(unwritten, target_bytes);
                let pages = encode_batch(&split_off_rows(&mut batch, row_count));
                pieces.push_back(self.space, Extent::write(self.space, &[pages.get_all().bytes])?, [])?;
                max_piece_bytes = max_piece_bytes.max(bytes);
            }
            report_progress()
        };
        let input = scanner.open_input(&row_group, self.scratch, None, &mut None)?;
        scanner.read_row_group(&row_group, &input, self.scratch, matches, &mut 0, &mut spill_batch)?;
        Ok(SpilledGroup {
            types: scanner.types.clone(),
            pieces,
            max_piece_bytes,
            remainder: Batch::new(Vec::new(), 0),
            _index_charge: index_charge,
        })
    }

    /// Calls `consume` with the groups' `row_count` rows, in batches that are within the limits but for their strings.
    fn zip_groups(
        &self,
        mut groups: Vec<SpilledGroup>,
        mut row_count: usize,
        mut consume: impl FnMut(Batch) -> Result<()>,
    ) -> Result<()> {
        let piece_bytes = groups.iter().map(|group| group.max_piece_bytes);
        let mut charge = self.scratch.create_charge();
        // Validity bitmaps add up to an eighth, and a piece is held twice while it is decoded.
        charge.grow_to(piece_bytes.clone().sum::<usize>() * 9 / 8 + piece_bytes.max().unwrap_or(0))?;
        while row_count > 0 {
            groups.iter_mut().try_for_each(SpilledGroup::load_piece)?;
            let remainders = groups.iter().map(|group| &group.remainder);
            let fixed_row_bytes = remainders.clone().map(Batch::get_fixed_row_bytes).sum();
            let max_count = row_count.min(count_batch_rows(fixed_row_bytes));
            let count = remainders.map(|batch| batch.row_count).fold(max_count, usize::min);
            let columns =
                groups.iter_mut().flat_map(|group| split_off_rows(&mut group.remainder, count).columns);
            consume(Batch::new(columns.collect(), count))?;
            row_count -= count;
        }
        Ok(())
    }
}

impl SpilledGroup<'_> {
    /// Decodes the next piece, unless rows of the current one remain.
    fn load_piece(&mut self) -> Result<()> {
        if self.remainder.row_count == 0 {
            self.remainder.columns.clear();
            let bytes = self.pieces.pop_front()?.expect("every group has every row").0.read()?;
            let batches: Vec<_> = decode_batches(&self.types, &bytes).collect::<Result<_>>()?;
            self.remainder = Batch::concatenate(&batches)?;
        }
        Ok(())
    }
}

/// Removes the first `row_count` rows of `batch`, and returns them.
fn split_off_rows(batch: &mut Batch, row_count: usize) -> Batch {
    let first_rows = batch.slice(0..row_count);
    *batch = batch.slice(row_count..batch.row_count);
    first_rows
}

/// Returns the index of each of `columns` in `sorted_columns`.
fn locate_columns(columns: &[usize], sorted_columns: &[usize]) -> Vec<usize> {
    columns.iter().map(|column| sorted_columns.partition_point(|other| other < column)).collect()
}
