//! Filters and projects one row group.
//!
//! The rows are processed in segments that cross no page boundary of any column. Page statistics may decide a
//! conjunct for a whole segment. The other conjuncts decode the columns that they need, the most selective first.
//! The output columns then copy only the rows that passed, into a batch that spans segments.

use arrow::array::{ArrayRef, NullArray, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::take;
use plimsoll_expr::{MAX_ROW_BYTES, build_array};
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, OVERSIZE_ROW_COPIES, get_decoded_width};
use plimsoll_protocol::scan::{ColumnSource, RowGroup, ScanColumn};
use plimsoll_protocol::{Result, bail};
use std::ops::Range;
use std::time::{Duration, Instant};

use super::Scanner;
use super::column::{ColumnReader, DictionaryFilter};
use super::convert::get_formatted_bytes;
use super::live_rows::LiveRows;
use super::mask::Mask;
use super::nested::NestedReader;
use super::page::ChunkContext;
use super::runtime_filters::KEY_FILTER_BYTES;
use super::scratch::Charge;
use super::selection::Selection;
use super::sequence::SequenceReader;
use super::values::Values;
use crate::conjunct::Conjunct;
use crate::prune::{Domain, Pruner};

/// A column's levels, its indexes or offsets, and a selection of them.
const DECODER_ROW_BYTES: usize = 12;
/// The masks and selections of a segment.
const FILTER_BYTES: usize = 256 << 10;
/// The intermediate columns of a predicate, and the strings that it computes.
pub const INTERMEDIATE_BYTES: usize = 3 * MAX_BATCH_BYTES;

/// The rows after which a scan reports to its caller, however few of them match.
const MAX_STEP_ROWS: u64 = 256 << 10;
/// A costly filter that rejects most rows would otherwise keep its CPU, and delay a cancellation, for seconds.
const MAX_STEP_DURATION: Duration = Duration::from_millis(20);

enum Column<'a, 'b> {
    /// An array of one value.
    Constant(ArrayRef),
    Stored(Box<ColumnReader<'a, 'b>>),
    Sequence(SequenceReader<'b>),
    Nested(Box<NestedReader<'a, 'b>>),
}

struct ConjunctState<'b> {
    conjunct: &'b Conjunct,
    dictionary_filter: Option<DictionaryFilter>,
    /// The conjunct's value for every row of the current pages, if their statistics decide it.
    proven_value: Option<bool>,
    /// The fraction of its candidates that `dictionary_filter` last kept.
    selectivity: f32,
}

/// Filtered rows. If a deferred column's strings exceed a batch, they are copied in several parts.
struct Segment {
    selection: Selection,
    /// Those that are not copied yet, as offsets from the start of the segment.
    rows: Range<usize>,
}

impl Segment {
    /// Returns the selection among the next `row_count` rows: relative to the segment, and to those rows.
    fn restrict_selection(&self, row_count: usize) -> [Selection; 2] {
        let (part, mut flags) = (self.rows.start..self.rows.start + row_count, vec![false; self.rows.end]);
        self.selection.visit_ranges(|rows| flags[rows].fill(true));
        let bits = BooleanBuffer::collect_bool(flags.len(), |row| flags[row] && part.contains(&row));
        [&bits, &bits.slice(part.start, row_count)].map(|bits| Selection::from_mask(&Mask::from(bits)))
    }
}

pub struct RowGroupReader<'a, 'b> {
    scanner: &'b Scanner,
    columns: Vec<Column<'a, 'b>>,
    conjuncts: Vec<ConjunctState<'b>>,
    /// By column, the values that its current page may hold.
    page_domains: Vec<Domain>,
    /// Whether the run-time bounds exclude the current pages.
    is_out_of_bounds: bool,
    tests_keys: bool,
    fixed_row_bytes: usize,
    end_row: u64,
    live_rows: LiveRows,
    /// If the filter is already evaluated, its result for the rows up to `end_row`.
    matches: Option<&'b BooleanBuffer>,
    unfinished_segment: Option<Segment>,
    /// The first row that is neither copied nor rejected yet.
    row: u64,
    charge: Charge<'a>,
    oversize_charge: Charge<'a>,
    /// Covers the long strings that a conjunct computes for one row.
    text_charge: Charge<'a>,
}

pub fn get_fixed_row_bytes(columns: &[ScanColumn], row_group: &RowGroup) -> usize {
    let get_width = |(column, source): (&ScanColumn, &ColumnSource)| match source {
        ColumnSource::Chunk(chunk)
            if let Some(bytes) = get_formatted_bytes(&chunk.format, &column.data_type) =>
        {
            bytes
        }
        ColumnSource::Chunk(chunk) => {
            Values::new(&chunk.format).get_width().max(get_decoded_width(&column.data_type))
        }
        ColumnSource::Constant(_) | ColumnSource::Nested { .. } => get_decoded_width(&column.data_type),
        ColumnSource::Sequence { .. } => size_of::<i64>().max(get_decoded_width(&column.data_type)),
    };
    columns.iter().zip(&row_group.columns).map(get_width).sum()
}

pub fn count_batch_rows(row_bytes: usize) -> usize {
    (MAX_BATCH_BYTES / row_bytes.max(1)).clamp(1, MAX_BATCH_ROWS)
}

/// Returns the scratch for a batch, a converted or unfiltered copy of it, and the decoders' segments.
pub fn compute_batch_scratch_bytes(scanner: &Scanner, row_group: &RowGroup) -> usize {
    let columns = &scanner.spec.columns;
    let row_bytes = get_fixed_row_bytes(columns, row_group);
    let get_conjunct_bytes = |&index: &usize| {
        FILTER_BYTES + if scanner.conjuncts[index].computes_values { INTERMEDIATE_BYTES } else { 0 }
    };
    let key_bytes =
        scanner.runtime_filters.can_test_keys(row_group).then_some(FILTER_BYTES + KEY_FILTER_BYTES);
    let deletion_bytes = if row_group.deleted_rows.is_some() { FILTER_BYTES } else { 0 };
    let filter_bytes =
        row_group.conjuncts.iter().map(get_conjunct_bytes).chain(key_bytes).max().unwrap_or(deletion_bytes);
    count_batch_rows(row_bytes).max(256) * (2 * row_bytes + DECODER_ROW_BYTES * columns.len())
        + filter_bytes
        + LiveRows::compute_scratch_bytes(row_group)
}

impl<'a, 'b> RowGroupReader<'a, 'b> {
    pub fn new(
        scanner: &'b Scanner,
        context: &'b ChunkContext<'a>,
        row_group: &'b RowGroup,
        matches: Option<&'b BooleanBuffer>,
        row: u64,
    ) -> Result<Self> {
        let specs = &scanner.spec.columns;
        let mut charge = context.scratch.create_charge();
        charge.grow_to(compute_batch_scratch_bytes(scanner, row_group))?;
        // A nested reader cannot copy a segment in parts.
        let has_nested_column =
            row_group.columns.iter().any(|source| matches!(source, ColumnSource::Nested { .. }));
        let open_column = |(index, column): (usize, &'b ScanColumn)| match &row_group.columns[index] {
            ColumnSource::Constant(value) => {
                build_array(std::slice::from_ref(value), &column.data_type).map(Column::Constant)
            }
            ColumnSource::Nested { layout, chunks } => {
                Ok(Column::Nested(NestedReader::new(context, row_group, column, layout, chunks)?.into()))
            }
            &ColumnSource::Sequence { start, step } => {
                Ok(Column::Sequence(SequenceReader::new(column, start, step)))
            }
            ColumnSource::Chunk(chunk) => {
                let literals = scanner.compared_literals[index].as_deref();
                let is_deferred = !has_nested_column
                    && !row_group
                        .conjuncts
                        .iter()
                        .any(|&conjunct| scanner.conjuncts[conjunct].columns.contains(&index))
                    && !scanner.runtime_filters.is_key_column(index);
                Ok(Column::Stored(Box::new(ColumnReader::new(context, column, chunk, literals, is_deferred))))
            }
        };
        let create_state = |&index: &usize| ConjunctState {
            conjunct: &scanner.conjuncts[index],
            dictionary_filter: None,
            proven_value: None,
            selectivity: 1.0,
        };
        let mut reader = Self {
            scanner,
            columns: specs.iter().enumerate().map(open_column).collect::<Result<_>>()?,
            conjuncts: row_group.conjuncts.iter().map(create_state).collect(),
            page_domains: vec![Domain::UNKNOWN; specs.len()],
            is_out_of_bounds: false,
            tests_keys: scanner.runtime_filters.can_test_keys(row_group),
            fixed_row_bytes: get_fixed_row_bytes(specs, row_group),
            end_row: row_group.rows.end,
            live_rows: LiveRows::new(row_group)?,
            matches,
            unfinished_segment: None,
            row: 0,
            charge,
            oversize_charge: context.scratch.create_charge(),
            text_charge: context.scratch.create_charge(),
        };
        reader.advance(row as usize, row as usize);
        Ok(reader)
    }

    pub fn get_row(&self) -> u64 {
        self.row
    }

    /// Returns the matching rows among the next ones, in batches within the limits, or one empty batch.
    pub fn read_batches(&mut self) -> Result<Vec<Batch>> {
        let (mut output_count, pause_row) = (0, self.end_row.min(self.row + MAX_STEP_ROWS));
        let start_time = Instant::now();
        while self.row < pause_row {
            let (mut row_count, mut row_bytes, mut data_bytes) =
                ((self.end_row - self.row) as usize, self.fixed_row_bytes, 0);
            for column in &mut self.columns {
                if let Column::Nested(reader) = column {
                    data_bytes += reader.get_output_data_bytes();
                }
                let Column::Stored(reader) = column else { continue };
                row_count = row_count.min(access_column(reader, |reader| reader.decoder.seek_page())?);
                row_bytes += reader.get_mean_data_bytes();
                data_bytes += reader.get_output_data_bytes();
            }
            // A nearly full batch would make the segments short.
            let capacity = count_batch_rows(row_bytes);
            if output_count * 8 >= capacity * 7 || data_bytes >= MAX_BATCH_BYTES {
                break;
            }
            let max_row_count = row_count.min(capacity - output_count);
            let segment = if let Some(segment) = self.unfinished_segment.take() {
                segment
            } else {
                self.apply_page_statistics();
                if self.is_out_of_bounds
                    || self.conjuncts.iter().any(|state| state.proven_value == Some(false))
                {
                    self.advance(row_count, row_count);
                    continue;
                }
                self.select_rows(max_row_count)?
            };
            output_count += self.copy_rows(segment, max_row_count, capacity)?;
            if start_time.elapsed() > MAX_STEP_DURATION {
                break;
            }
        }
        self.finish_batches(output_count)
    }

    /// Filters a segment of at most `row_count` rows, without reading a deferred column.
    fn select_rows(&mut self, mut row_count: usize) -> Result<Segment> {
        for column in &mut self.columns {
            row_count = match column {
                Column::Stored(reader) if !reader.is_deferred => {
                    access_column(reader, |reader| reader.decoder.limit_segment(row_count))?
                }
                Column::Nested(reader) => reader.limit_segment(row_count)?,
                _ => row_count,
            };
        }
        let mut selection = self.filter_segment(row_count)?;
        if self.tests_keys {
            let filters = &self.scanner.runtime_filters;
            selection =
                filters.test_keys(selection, |index, rows| self.read_column(index, row_count, rows))?;
        }
        Ok(Segment { selection, rows: 0..row_count })
    }

    /// Appends the selected rows among at most `row_count` next ones of `segment` to the output, and returns their count.
    fn copy_rows(&mut self, mut segment: Segment, mut row_count: usize, capacity: usize) -> Result<usize> {
        row_count = row_count.min(segment.rows.len());
        for column in self.columns.iter_mut().filter(|_| segment.selection.get_count() > 0) {
            if let Column::Stored(reader) = column
                && reader.is_deferred
            {
                row_count = access_column(reader, |reader| reader.decoder.limit_segment(row_count))?;
            }
        }
        let restricted = (row_count < segment.rows.end).then(|| segment.restrict_selection(row_count));
        let [in_segment, in_part] = restricted.as_ref().map_or([&segment.selection; 2], <[_; 2]>::each_ref);
        let selected_count = in_part.get_count();
        for &index in self.scanner.distinct_output.iter().filter(|_| selected_count > 0) {
            match &mut self.columns[index] {
                Column::Constant(_) => {}
                Column::Stored(reader) => access_column(reader, |reader| match reader.is_deferred {
                    true => reader.append_rows(row_count, in_part, capacity),
                    false => reader.append_rows(segment.rows.end, in_segment, capacity),
                })?,
                Column::Nested(reader) => reader.append_rows(in_segment)?,
                Column::Sequence(reader) => reader.append_rows(self.row, in_part),
            }
        }
        segment.rows.start += row_count;
        if segment.rows.is_empty() {
            self.advance(row_count, segment.rows.end);
        } else {
            self.advance(row_count, 0);
            self.unfinished_segment = Some(segment);
        }
        Ok(selected_count)
    }

    fn apply_page_statistics(&mut self) {
        let mut has_changed = false;
        let mut update_domain = |index: usize| {
            if let Column::Stored(reader) = &mut self.columns[index]
                && let Some(header) = reader.decoder.take_new_header()
            {
                let domain = reader.get_page_domain(&header);
                has_changed |= domain != self.page_domains[index];
                self.page_domains[index] = domain;
            }
        };
        self.conjuncts.iter().flat_map(|state| &state.conjunct.columns).copied().for_each(&mut update_domain);
        let bounds = self.scanner.runtime_filters.bounds.get();
        bounds.inspect(|bounds| bounds.visit_columns(&mut update_domain));
        let pruner = Pruner { types: &self.scanner.types, domains: &self.page_domains };
        if let Some(bounds) = bounds.filter(|_| has_changed) {
            self.is_out_of_bounds = !pruner.bound_predicate(bounds).may_be_true;
        }
        for state in self.conjuncts.iter_mut().filter(|state| has_changed && state.conjunct.is_pure) {
            let outcomes = pruner.bound_conjunct(state.conjunct);
            state.proven_value =
                (!outcomes.may_be_true || outcomes.is_always_true()).then_some(outcomes.may_be_true);
        }
    }

    /// The columns that are not deferred advance only by whole segments.
    fn advance(&mut self, row_count: usize, segment_row_count: usize) {
        self.row += row_count as u64;
        for column in &mut self.columns {
            match column {
                Column::Stored(reader) if reader.is_deferred => reader.decoder.advance(row_count),
                Column::Stored(reader) => reader.decoder.advance(segment_row_count),
                Column::Nested(reader) => reader.advance(segment_row_count),
                Column::Constant(_) | Column::Sequence(_) => {}
            }
        }
    }

    fn finish_batches(&mut self, row_count: usize) -> Result<Vec<Batch>> {
        let mut arrays = vec![None; self.columns.len()];
        for &index in &self.scanner.distinct_output {
            arrays[index] = Some(match &mut self.columns[index] {
                Column::Constant(value) => repeat_value(value, row_count)?,
                Column::Nested(reader) => reader.take_output()?,
                Column::Sequence(reader) => reader.take_output()?,
                Column::Stored(reader) => {
                    access_column(reader, |reader| reader.take_output(self.scanner.is_for_filter))?
                }
            });
        }
        let columns = self.scanner.spec.output.iter().filter_map(|&index| arrays[index].clone()).collect();
        let batch = Batch::new(columns, row_count);
        split_output(batch, &mut self.oversize_charge)
    }

    fn filter_segment(&mut self, row_count: usize) -> Result<Selection> {
        if let Some(matches) = self.matches {
            let offset = matches.len() - (self.end_row - self.row) as usize;
            return Ok(Selection::from_mask(&Mask::from(&matches.slice(offset, row_count))));
        }
        let live_mask = self.live_rows.build_mask(self.row..self.row + row_count as u64);
        if self.conjuncts.iter().all(|state| state.proven_value.is_some()) {
            return Ok(live_mask.as_ref().map_or(Selection::select_all(row_count), Selection::from_mask));
        }
        // The sort is stable and only pure conjuncts have a selectivity below 1, so the others stay last, in order.
        self.conjuncts.sort_by(|left, right| left.selectivity.total_cmp(&right.selectivity));
        let mut mask = live_mask.unwrap_or_else(|| Mask::fill(true, row_count));
        let mut row_conjuncts = Vec::new();
        for index in 0..self.conjuncts.len() {
            if self.conjuncts[index].proven_value.is_some() {
                continue;
            }
            match self.filter_by_dictionary(index, &mask)? {
                Some(matches) => mask = matches,
                None => row_conjuncts.push(self.conjuncts[index].conjunct),
            }
            if mask.count_set() == 0 {
                return Ok(Selection::Indexes(Vec::new()));
            }
        }
        let placeholder: ArrayRef = std::sync::Arc::new(NullArray::new(0));
        let mut whole_columns = vec![placeholder; self.columns.len()];
        for conjunct in row_conjuncts {
            let selected_count = mask.count_set();
            // A conjunct that can fail must not see the rows that an earlier one dropped.
            if selected_count == row_count || conjunct.is_pure && selected_count > row_count / 8 {
                for &index in &conjunct.columns {
                    if whole_columns[index].is_empty() {
                        whole_columns[index] =
                            self.read_column(index, row_count, &Selection::select_all(row_count))?;
                    }
                }
                let arrays = conjunct.columns.iter().map(|&index| whole_columns[index].clone());
                mask.intersect(&Mask::from(&conjunct.evaluate(
                    arrays.collect(),
                    row_count,
                    &mut |bytes| self.text_charge.grow_to(bytes),
                )?));
            } else if selected_count > 0 {
                let selection = Selection::from_mask(&mask);
                let arrays =
                    conjunct.columns.iter().map(|&index| self.read_column(index, row_count, &selection));
                mask = Mask::from(&conjunct.evaluate(
                    arrays.collect::<Result<_>>()?,
                    selected_count,
                    &mut |bytes| self.text_charge.grow_to(bytes),
                )?)
                .scatter(&mask);
            }
        }
        Ok(Selection::from_mask(&mask))
    }

    /// Returns `None` unless the conjunct can be evaluated on the dictionary of the segment's one column.
    fn filter_by_dictionary(&mut self, conjunct_index: usize, candidates: &Mask) -> Result<Option<Mask>> {
        let ConjunctState { conjunct, dictionary_filter: filter, selectivity, .. } =
            &mut self.conjuncts[conjunct_index];
        let (&[index], true) = (&conjunct.columns[..], conjunct.is_pure) else { return Ok(None) };
        let Column::Stored(reader) = &mut self.columns[index] else { return Ok(None) };
        if !reader.decoder.has_indexes() {
            return Ok(None);
        }
        access_column(reader, |reader| {
            let filter = match filter {
                Some(filter) => filter,
                None => filter.insert(reader.build_filter(&mut self.charge, conjunct, &mut |bytes| {
                    self.text_charge.grow_to(bytes)
                })?),
            };
            let matches = reader.apply_filter(candidates, filter)?;
            // The smoothing keeps a few candidates that all fail from outranking a conjunct that saw many.
            *selectivity = (matches.count_set() + 1) as f32 / (candidates.count_set() + 1) as f32;
            Ok(Some(matches))
        })
    }

    fn read_column(&mut self, index: usize, row_count: usize, selection: &Selection) -> Result<ArrayRef> {
        match &mut self.columns[index] {
            Column::Constant(value) => repeat_value(value, selection.get_count()),
            Column::Nested(reader) => reader.read_rows(selection),
            Column::Sequence(reader) => reader.read_rows(self.row, selection),
            Column::Stored(reader) => access_column(reader, |reader| reader.read_rows(row_count, selection)),
        }
    }
}

/// Returns batches within the limits, or one empty batch. `oversize_charge` covers the copies of a larger row.
pub fn split_output(batch: Batch, oversize_charge: &mut Charge) -> Result<Vec<Batch>> {
    let batches = if batch.row_count == 0 { vec![batch] } else { batch.split_to_limits() };
    let single_rows = batches.iter().filter(|batch| batch.row_count == 1);
    match single_rows.map(Batch::get_decoded_bytes).max() {
        Some(bytes) if bytes > MAX_ROW_BYTES => {
            bail!(LimitExceeded, "a row of {bytes} bytes exceeds the row size limit of {MAX_ROW_BYTES} bytes")
        }
        Some(bytes) if bytes > MAX_BATCH_BYTES => oversize_charge.grow_to(bytes * OVERSIZE_ROW_COPIES)?,
        _ => {}
    }
    Ok(batches)
}

/// Adds the column's name to an error.
fn access_column<'a, 'b, T>(
    reader: &mut ColumnReader<'a, 'b>,
    access: impl FnOnce(&mut ColumnReader<'a, 'b>) -> Result<T>,
) -> Result<T> {
    access(reader).map_err(|error| error.with_context(format_args!("column \"{}\"", reader.column.name)))
}

fn repeat_value(value: &ArrayRef, row_count: usize) -> Result<ArrayRef> {
    Ok(take(value, &UInt32Array::from_value(0, row_count), None)?)
}
