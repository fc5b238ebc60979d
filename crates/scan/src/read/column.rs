//! Reads one column of a row group: evaluates predicates on its dictionary, and copies selected rows.

use std::ops::Range;

use arrow::array::{ArrayRef, BooleanBufferBuilder, NullBufferBuilder, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use plimsoll_page::{MAX_BATCH_BYTES, MAX_BATCH_ROWS, vectorize};
use plimsoll_protocol::Result;
use plimsoll_protocol::scan::{ColumnChunk, ColumnFormat, ScanColumn};

use super::convert::build_array;
use super::decoder::{ChunkDecoder, Segment, SegmentValues};
use super::page::ChunkContext;
use super::scratch::Charge;
use super::selection::{Selection, build_mask};
use super::values::Values;

pub struct ColumnReader<'a, 'b> {
    pub column: &'b ScanColumn,
    pub decoder: ChunkDecoder<'a, 'b>,
    format: &'b ColumnFormat,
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
    Table(Vec<bool>),
}

impl<'a, 'b> ColumnReader<'a, 'b> {
    pub fn new(context: &'b ChunkContext<'a>, column: &'b ScanColumn, chunk: &'b ColumnChunk) -> Self {
        Self {
            column,
            decoder: ChunkDecoder::new(context, chunk),
            format: &chunk.format,
            output: ColumnBuilder::new(&chunk.format),
            output_charge: context.scratch.create_charge(),
            filter_charge: context.scratch.create_charge(),
        }
    }

    /// Returns the mean bytes that a row of the current page adds to a batch, beyond its fixed width.
    pub fn get_mean_data_bytes(&self) -> usize {
        let is_copied = matches!(self.output.values, Values::Strings { .. }) && !self.decoder.has_indexes();
        if is_copied { self.decoder.get_mean_row_bytes() } else { 0 }
    }

    pub fn get_output_data_bytes(&self) -> usize {
        self.output.values.get_data_bytes()
    }

    /// Appends the selected rows of the segment to the output, which will hold at most `capacity` rows.
    pub fn append_rows(&mut self, row_count: usize, selection: &Selection, capacity: usize) -> Result<()> {
        let expected_bytes = capacity * self.get_mean_data_bytes();
        let segment = self.decoder.decode_segment(row_count)?;
        self.output.reserve_data(&segment, expected_bytes, &mut self.output_charge)?;
        self.output.values.reserve(capacity);
        self.output.append_rows(self.format, &segment, selection)
    }

    pub fn take_output(&mut self) -> Result<ArrayRef> {
        let output = std::mem::replace(&mut self.output, ColumnBuilder::new(self.format));
        self.finish_array(output)
    }

    /// Returns the selected rows of the segment.
    pub fn read_rows(&mut self, row_count: usize, selection: &Selection) -> Result<ArrayRef> {
        let segment = self.decoder.decode_segment(row_count)?;
        let mut builder = ColumnBuilder::new(self.format);
        builder.reserve_data(&segment, 0, &mut self.filter_charge)?;
        builder.values.reserve(selection.get_count());
        builder.append_rows(self.format, &segment, selection)?;
        self.finish_array(builder)
    }

    fn finish_array(&self, mut builder: ColumnBuilder) -> Result<ArrayRef> {
        let dictionary_data =
            if builder.has_entries { self.decoder.get_dictionary_data() } else { Default::default() };
        build_array(
            builder.values,
            dictionary_data,
            builder.nulls.finish(),
            self.format,
            &self.column.data_type,
        )
    }

    /// Evaluates a predicate on this column's dictionary, and adds the result's size to `charge`.
    pub fn build_filter(
        &mut self,
        charge: &mut Charge,
        evaluate: impl Fn(ArrayRef) -> Result<BooleanBuffer>,
    ) -> Result<DictionaryFilter> {
        let dictionary = self.decoder.load_dictionary()?;
        let entry_count = dictionary.values.get_count();
        charge.grow_by(entry_count + entry_count / 4)?;
        let step_count = (MAX_BATCH_BYTES / 8 / (16 + dictionary.data.len() / entry_count.max(1))).max(1);
        let mut matches = BooleanBufferBuilder::new(entry_count);
        for start in (0..entry_count).step_by(step_count) {
            let indexes: Vec<u32> = (start as u32..entry_count.min(start + step_count) as u32).collect();
            let mut values = Values::new(self.format);
            values.append_entries(&dictionary.values, &indexes, &Selection::select_all(indexes.len()));
            let entries =
                build_array(values, dictionary.data.clone(), None, self.format, &self.column.data_type)?;
            matches.append_buffer(&evaluate(entries)?);
        }
        let matches = matches.finish();
        let find_range = |mask: &BooleanBuffer| {
            let mut ranges = mask.set_slices();
            let (start, end) = ranges.next().unwrap_or_default();
            ranges.next().is_none().then_some(start as u32..end as u32)
        };
        let entries = (find_range(&matches).map(MatchingEntries::Inside))
            .or_else(|| find_range(&!&matches).map(MatchingEntries::Outside))
            .unwrap_or_else(|| MatchingEntries::Table(matches.iter().collect()));
        Ok(DictionaryFilter {
            entries,
            matches_null: evaluate(new_null_array(&self.column.data_type, 1))?.value(0),
        })
    }

    /// Returns which rows of a dictionary-encoded segment match.
    pub fn apply_filter(&mut self, row_count: usize, filter: &DictionaryFilter) -> Result<BooleanBuffer> {
        if matches!(&filter.entries, MatchingEntries::Inside(range) if range.is_empty())
            && !filter.matches_null
        {
            return Ok(BooleanBuffer::new_unset(row_count));
        }
        let segment = self.decoder.decode_segment(row_count)?;
        let indexes = if let SegmentValues::Indexes(indexes, _) = segment.values { indexes } else { &[] };
        let find_within = |&Range { start, end }: &Range<u32>| {
            vectorize!(build_mask(indexes, |index| index.wrapping_sub(start) < end - start))
        };
        let matches = match &filter.entries {
            MatchingEntries::Inside(range) => find_within(range),
            MatchingEntries::Outside(range) => !&find_within(range),
            MatchingEntries::Table(table) => build_mask(indexes, |index| table[index as usize]),
        };
        let Some(validity) = segment.validity else { return Ok(matches) };
        let matches = scatter_mask(&matches, validity);
        Ok(if filter.matches_null { &matches | &!validity } else { matches })
    }
}

/// Moves bit `n` of `bits` to the position of the `n`th set bit of `positions`.
pub fn scatter_mask(bits: &BooleanBuffer, positions: &BooleanBuffer) -> BooleanBuffer {
    let mut words = vec![0u64; positions.len().div_ceil(64)];
    for (position, bit) in positions.set_indices().zip(bits) {
        words[position / 64] |= u64::from(bit) << (position % 64);
    }
    BooleanBuffer::new(words.into(), 0, positions.len())
}

struct ColumnBuilder {
    values: Values,
    nulls: NullBufferBuilder,
    /// Whether a value came from the dictionary.
    has_entries: bool,
}

impl ColumnBuilder {
    fn new(format: &ColumnFormat) -> Self {
        Self {
            values: Values::new(format),
            nulls: NullBufferBuilder::new(MAX_BATCH_ROWS),
            has_entries: false,
        }
    }

    /// Makes room for all the strings of `segment`, and for `expected_bytes` in all.
    fn reserve_data(&mut self, segment: &Segment, expected_bytes: usize, charge: &mut Charge) -> Result<()> {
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

    fn append_rows(&mut self, format: &ColumnFormat, segment: &Segment, rows: &Selection) -> Result<()> {
        let Some(validity) = segment.validity else {
            self.nulls.append_n_non_nulls(rows.get_count());
            return self.append_values(format, &segment.values, rows);
        };
        let (values, nulls) = select_values(validity, rows);
        let start = self.values.get_count();
        self.append_values(format, &segment.values, &values)?;
        self.values.insert_nulls(start, nulls.inner());
        self.nulls.append_buffer(&nulls);
        Ok(())
    }

    fn append_values(
        &mut self,
        format: &ColumnFormat,
        values: &SegmentValues,
        selection: &Selection,
    ) -> Result<()> {
        match values {
            SegmentValues::Empty => {}
            SegmentValues::Plain(plain) => self.values.append_plain(format, plain, selection, 1)?,
            SegmentValues::Indexes(indexes, dictionary) => {
                self.has_entries = true;
                self.values.append_entries(&dictionary.values, indexes, selection);
            }
        }
        Ok(())
    }
}

/// Returns the selected rows that are not NULL, as indexes among the non-NULL values, and the selection's nulls.
fn select_values(validity: &BooleanBuffer, rows: &Selection) -> (Selection, NullBuffer) {
    let words: Vec<u64> = validity.bit_chunks().iter_padded().chain([0]).collect();
    let mut nulls = BooleanBufferBuilder::new(rows.get_count());
    let values = vectorize! {
        let mut counts = vec![0; words.len()];
        for index in 1..words.len() {
            counts[index] = counts[index - 1] + words[index - 1].count_ones();
        }
        let count_values_before = |row: usize| counts[row / 64] + (words[row / 64] & ((1 << (row % 64)) - 1)).count_ones();
        match rows {
            Selection::Ranges(ranges) => {
                let mut values = Vec::with_capacity(ranges.len());
                for range in ranges {
                    nulls.append_packed_range(range.clone(), validity.values());
                    values.push(count_values_before(range.start) as usize..count_values_before(range.end) as usize);
                }
                Selection::Ranges(values)
            }
            Selection::Indexes(rows) => {
                let (mut values, mut value_count) = (vec![0; rows.len()], 0);
                nulls.append_buffer(&BooleanBuffer::collect_bool(rows.len(), |index| {
                    let row = rows[index] as usize;
                    let is_valid = words[row / 64] >> (row % 64) & 1 == 1;
                    values[value_count] = count_values_before(row);
                    value_count += usize::from(is_valid);
                    is_valid
                }));
                values.truncate(value_count);
                Selection::Indexes(values)
            }
        }
    };
    (values, NullBuffer::new(nulls.finish()))
}
