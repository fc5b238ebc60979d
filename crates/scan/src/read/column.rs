//! Reads one column of a row group: evaluates predicates on its dictionary, and copies selected rows.

use std::ops::Range;

use arrow::array::{ArrayRef, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use plimsoll_page::{MAX_BATCH_BYTES, MAX_BATCH_ROWS, vectorize};
use plimsoll_protocol::Result;
use plimsoll_protocol::scan::{ColumnChunk, ColumnFormat, ScanColumn};

use super::convert::build_array;
use super::decoder::{ChunkDecoder, ColumnSegment, SegmentValues};
use super::header::PageHeader;
use super::mask::Mask;
use super::page::ChunkContext;
use super::scratch::Charge;
use super::selection::{Selection, ValueSelection, is_sparse};
use super::values::{Entries, Values};
use crate::conjunct::Conjunct;
use crate::prune::{Domain, ValueSet};
use crate::temporal::convert_integer_bounds;
use crate::types::get_engine_type;
use crate::writer::Statistic;

pub struct ColumnReader<'a, 'b> {
    pub column: &'b ScanColumn,
    pub decoder: ChunkDecoder<'a, 'b>,
    /// Whether no page is loaded until the filters have selected one of its rows.
    pub is_deferred: bool,
    chunk: &'b ColumnChunk,
    /// It is given if the filter only compares the column with these values.
    compared_literals: Option<&'b [i128]>,
    output: ColumnBuilder,
    /// These cover the strings that are copied out of pages, for the output and for a filter.
    output_charge: Charge<'a>,
    filter_charge: Charge<'a>,
}

/// A predicate's value for each entry of a dictionary, and for NULL.
pub struct DictionaryFilter {
    entries: MatchingEntries,
    matches_null: bool,
}

enum MatchingEntries {
    /// An equality, or a range of sorted values, needs a comparison of each index and no lookup.
    Inside(Range<u32>),
    Outside(Range<u32>),
    /// One bit for each entry of a small dictionary, which needs a shift and no lookup.
    Word(u32),
    Table(Vec<bool>),
}

impl<'a, 'b> ColumnReader<'a, 'b> {
    pub fn new(
        context: &'b ChunkContext<'a>,
        column: &'b ScanColumn,
        chunk: &'b ColumnChunk,
        compared_literals: Option<&'b [i128]>,
        is_deferred: bool,
    ) -> Self {
        Self {
            column,
            decoder: ChunkDecoder::new(context, chunk),
            chunk,
            compared_literals,
            is_deferred,
            output: ColumnBuilder::new(&chunk.format),
            output_charge: context.scratch.create_charge(),
            filter_charge: context.scratch.create_charge(),
        }
    }

    /// Returns the mean bytes that a row of the current page adds to a batch, beyond its fixed width.
    pub fn get_mean_data_bytes(&self) -> usize {
        if matches!(self.output.values, Values::Strings { .. }) {
            self.decoder.get_mean_value_bytes()
        } else {
            0
        }
    }

    pub fn get_output_data_bytes(&self) -> usize {
        self.output.values.get_data_bytes()
    }

    /// Appends the selected rows of the segment to the output, which will hold at most `capacity` rows.
    pub fn append_rows(&mut self, row_count: usize, selection: &Selection, capacity: usize) -> Result<()> {
        let expected_bytes = capacity * self.get_mean_data_bytes();
        let (segment, selection) = self.decoder.decode_selection(row_count, selection)?;
        self.output.reserve_data(&segment, expected_bytes, &mut self.output_charge)?;
        self.output.values.reserve(capacity);
        self.output.append_rows(&self.chunk.format, &segment, &selection)
    }

    pub fn take_output(&mut self, is_for_filter: bool) -> Result<ArrayRef> {
        let output = std::mem::replace(&mut self.output, ColumnBuilder::new(&self.chunk.format));
        self.finish_array(output, is_for_filter)
    }

    /// Returns the selected rows of the segment.
    pub fn read_rows(&mut self, row_count: usize, selection: &Selection) -> Result<ArrayRef> {
        let (segment, selection) = self.decoder.decode_selection(row_count, selection)?;
        let mut builder = ColumnBuilder::new(&self.chunk.format);
        builder.reserve_data(&segment, 0, &mut self.filter_charge)?;
        builder.values.reserve(selection.get_count());
        builder.append_rows(&self.chunk.format, &segment, &selection)?;
        self.finish_array(builder, true)
    }

    fn finish_array(&self, builder: ColumnBuilder, is_for_filter: bool) -> Result<ArrayRef> {
        let dictionary_data =
            if builder.has_entries { self.decoder.get_dictionary_data() } else { Default::default() };
        let has_nulls = builder.validity.count_set() < builder.validity.get_length();
        let nulls = has_nulls.then(|| NullBuffer::new(builder.validity.into()));
        let literals = self.compared_literals.filter(|_| is_for_filter);
        build_array(builder.values, dictionary_data, nulls, self.chunk, &self.column.data_type, literals)
    }

    /// Evaluates a predicate on this column's dictionary, and adds the result's size to `charge`.
    pub fn build_filter(
        &mut self,
        charge: &mut Charge,
        conjunct: &Conjunct,
        require_scratch: plimsoll_expr::RequireScratch,
    ) -> Result<DictionaryFilter> {
        let (dictionary, data_type) = (self.decoder.load_dictionary()?, &self.column.data_type);
        let entry_count = dictionary.values.get_count();
        charge.grow_by(entry_count + entry_count / 4)?;
        let step_count = (MAX_BATCH_BYTES / 8 / (16 + dictionary.data.len() / entry_count.max(1))).max(1);
        let mut matches = Mask::with_capacity(entry_count);
        for start in (0..entry_count).step_by(step_count) {
            let values = dictionary.values.copy_range(start..entry_count.min(start + step_count));
            let entries = build_array(
                values,
                dictionary.data.clone(),
                None,
                self.chunk,
                data_type,
                self.compared_literals,
            )?;
            matches.push_mask(
                &(&conjunct.evaluate(vec![entries.clone()], entries.len(), require_scratch)?).into(),
            );
        }
        let matches = BooleanBuffer::from(matches);
        let find_range = |mask: &BooleanBuffer| {
            let mut ranges = mask.set_slices();
            let (start, end) = ranges.next().unwrap_or_default();
            ranges.next().is_none().then_some(start as u32..end as u32)
        };
        let entries = (find_range(&matches).map(MatchingEntries::Inside))
            .or_else(|| find_range(&!&matches).map(MatchingEntries::Outside))
            .unwrap_or_else(|| match entry_count <= u32::BITS as usize {
                true => MatchingEntries::Word(matches.set_indices().map(|index| 1 << index).sum()),
                false => MatchingEntries::Table(matches.iter().collect()),
            });
        let matches_null =
            conjunct.evaluate(vec![new_null_array(data_type, 1)], 1, require_scratch)?.value(0);
        Ok(DictionaryFilter { entries, matches_null })
    }

    /// Returns which of the `candidates` of a dictionary-encoded segment match.
    pub fn apply_filter(&mut self, candidates: &Mask, filter: &DictionaryFilter) -> Result<Mask> {
        let row_count = candidates.get_length();
        if matches!(&filter.entries, MatchingEntries::Inside(range) if range.is_empty())
            && !filter.matches_null
        {
            return Ok(Mask::fill(false, row_count));
        }
        let selection = if is_sparse(candidates.count_set(), row_count) {
            Selection::from_mask(candidates)
        } else {
            Selection::select_all(row_count)
        };
        let (segment, _) = self.decoder.decode_selection(row_count, &selection)?;
        let entries =
            if let SegmentValues::Entries(entries) = &segment.values { Some(entries) } else { None };
        let indexes = entries.map_or(&[][..], Entries::get_indexes);
        let find_within = |&Range { start, end }: &Range<u32>| {
            vectorize!(Mask::test_values(indexes, |index| index.wrapping_sub(start) < end - start))
        };
        let matches = match &filter.entries {
            MatchingEntries::Inside(range) => find_within(range),
            MatchingEntries::Outside(range) => find_within(range).invert(),
            &MatchingEntries::Word(word) => {
                vectorize!(Mask::test_values(indexes, |index| word.wrapping_shr(index) & 1 == 1))
            }
            MatchingEntries::Table(table) => {
                let flags = entries.map(|entries| entries.look_up_flags(table)).unwrap_or_default();
                vectorize!(Mask::test_values(&flags, |flag| flag))
            }
        };
        let mut matches = match segment.validity {
            None => matches,
            Some(validity) if filter.matches_null => matches.invert().scatter(validity).invert(),
            Some(validity) => matches.scatter(validity),
        };
        if matches.get_length() < row_count {
            return Ok(matches.scatter(candidates));
        }
        matches.intersect(candidates);
        Ok(matches)
    }

    /// Returns the values that a page may hold, by the statistics in its header. Only signed integers have
    /// bounds there that [`PageHeader`] can represent.
    pub fn get_page_domain(&self, header: &PageHeader) -> Domain {
        let ColumnChunk { format, guarantees, .. } = self.chunk;
        let is_usable =
            guarantees.has_correct_bounds && Statistic::classify_bounds(format) == Statistic::SignedBounds;
        let (Some(min), Some(max), Ok(stored_type)) =
            (header.min_value, header.max_value, get_engine_type(&format.stored_type))
        else {
            return Domain::UNKNOWN;
        };
        if !is_usable || min > max {
            return Domain::UNKNOWN;
        }
        let (min, max) = convert_integer_bounds(format, min.into(), max.into());
        let has_no_null = guarantees.has_correct_null_counts && header.null_count == Some(0);
        Domain { may_be_null: format.is_nullable() && !has_no_null, values: ValueSet::Between(min, max) }
            .convert(&stored_type, &self.column.data_type)
    }
}

struct ColumnBuilder {
    values: Values,
    validity: Mask,
    /// Whether a value came from the dictionary.
    has_entries: bool,
}

impl ColumnBuilder {
    fn new(format: &ColumnFormat) -> Self {
        Self {
            values: Values::new(format),
            validity: Mask::with_capacity(MAX_BATCH_ROWS),
            has_entries: false,
        }
    }

    /// Makes room for all the strings of `segment`, and for `expected_bytes` in all.
    fn reserve_data(
        &mut self,
        segment: &ColumnSegment,
        expected_bytes: usize,
        charge: &mut Charge,
    ) -> Result<()> {
        if let (SegmentValues::Plain(plain), Values::Strings { data, .. }) =
            (&segment.values, &mut self.values)
            && data.len() + plain.bytes.len() > data.capacity()
        {
            let capacity = (data.len() + plain.bytes.len()).max(expected_bytes) * 9 / 8;
            charge.grow_to(data.capacity() + capacity)?;
            data.reserve_exact(capacity - data.len());
        }
        Ok(())
    }

    fn append_rows(
        &mut self,
        format: &ColumnFormat,
        segment: &ColumnSegment,
        rows: &Selection,
    ) -> Result<()> {
        let (start, selection) =
            (self.values.get_count(), ValueSelection { rows, validity: segment.validity });
        match &segment.values {
            SegmentValues::Empty => self.values.append_zeros(rows.get_count()),
            SegmentValues::Plain(plain) => self.values.append_plain(format, plain, selection, 1)?,
            SegmentValues::Entries(entries) => {
                self.has_entries = true;
                self.values.append_entries(entries, selection);
            }
        }
        let Some(validity) = segment.validity.map(|validity| rows.select_bits(validity)) else {
            self.validity.push_repeated(true, rows.get_count());
            return Ok(());
        };
        self.validity.push_mask(&validity);
        // A string as a placeholder would take space in every later operator.
        match (&segment.values, &self.values) {
            (SegmentValues::Plain(_), Values::Strings { .. }) => {
                self.values.insert_empty_strings(start, &validity)
            }
            (SegmentValues::Entries(_), Values::Strings { .. }) => {
                self.values.clear_strings(start, &validity)
            }
            _ => {}
        }
        Ok(())
    }
}
