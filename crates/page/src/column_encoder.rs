//! Chooses the coding of one column of a batch, and computes its codes.

use std::hint::select_unpredictable;

use arrow::array::Array;
use arrow::buffer::{Buffer, NullBuffer, ScalarBuffer};

use crate::coding::{Coding, Field, Form};
use crate::column::fold_bounds;
use crate::format::get_bit_mask;
use crate::simd::SINGLE_BITS;
use crate::strings::ContentWriter;
use crate::{Column, Dictionary, Integer, Strings, ValueRange, Values, match_values, vectorize};

/// A dictionary is given up once it has an entry for every this many rows of the batch.
const MIN_ROWS_PER_ENTRY: usize = 16;
/// Looking up an integer costs about as much as sending this many bits.
const LOOKUP_COST_BITS: usize = 8;
/// The rows from which a divisor is guessed, and in which an integer column must repeat itself to get a dictionary.
const SAMPLE_ROW_COUNT: usize = 32;
const MAX_SAMPLE_ENTRY_COUNT: u8 = 24;
/// Smaller batches do not repay the search for a divisor, or for a dictionary of integers.
const MIN_SEARCH_ROW_COUNT: usize = 1024;

pub(crate) struct SourceColumn {
    /// Integers. Those of a string column are its lengths, with 0 for NULL.
    column: Column,
    strings: Option<Strings>,
}

impl SourceColumn {
    pub fn new(array: &dyn Array) -> Self {
        match Column::from_array(array) {
            Column { values: Values::Strings(strings), nulls } => {
                let mut lengths = strings.list_lengths();
                nulls.iter().for_each(|nulls| update_null_rows(&mut lengths, nulls, |_| 0));
                Self { column: Column { values: i32::wrap_values(lengths), nulls }, strings: Some(strings) }
            }
            column => Self { column, strings: None },
        }
    }

    pub fn get_lengths(&self) -> Option<ScalarBuffer<i32>> {
        match (&self.strings, &self.column.values) {
            (Some(_), Values::I32(lengths)) => Some(lengths.clone()),
            _ => None,
        }
    }
}

pub(crate) struct ColumnEncoder {
    /// The integers from which the codes are computed. With a dictionary they are the codes.
    column: Column,
    coding: Coding,
    pub range: ValueRange,
    pub content: Option<Box<ContentWriter>>,
}

impl ColumnEncoder {
    /// Chooses a coding for pages of about `page_rows`, appends it to `codings`, and adds its codes to `row_bits`.
    pub fn new(source: SourceColumn, page_rows: usize, row_bits: &mut usize, codings: &mut Vec<u8>) -> Self {
        let lengths = source.get_lengths();
        let (mut column, text) = (source.column, source.strings.zip(lengths));
        let range = column.compute_range();
        let mut coding = choose_offset_coding(&column, range, page_rows);
        let dictionary = match &text {
            Some((strings, lengths)) => build_string_dictionary(strings, lengths, page_rows),
            None => match_values!(&column.values,
                integers => build_integer_dictionary(integers, &coding, page_rows),
                _ => None,
            ),
        };
        let (mut entry_bytes, mut content) = (Vec::new(), None);
        if let Some((Dictionary { codes, first_rows }, bytes)) = dictionary {
            coding.form = Form::Dictionary;
            coding.field.width = get_code_width(first_rows.len() as u64 - 1, range.has_nulls);
            (column.values, entry_bytes) = (Values::I8(Buffer::from_vec(codes).into()), bytes);
        } else if let Some((strings, lengths)) = text {
            content = Some(Box::new(ContentWriter::new(strings, lengths)));
        }
        coding.field.bit_offset = *row_bits;
        *row_bits = coding.get_end();
        coding.write_to(codings);
        codings.extend_from_slice(&entry_bytes);
        Self { column, coding, range, content }
    }

    /// Sets the column's bits in the words of `plane`, one for each row.
    pub fn insert_codes(&self, plane: usize, words: &mut [u64]) {
        let Coding { form, field, base, .. } = self.coding;
        // A rotation also moves the bits that overflow one plane to their position in the next.
        let rotation = (field.bit_offset % 64) as u32;
        if let mask @ 1.. = field.get_plane_mask(plane) {
            let base = if form == Form::Dictionary { 0 } else { base };
            let divider = ExactDivider::new(self.coding.get_divisor());
            match_values!(&self.column.values,
                integers => insert_offsets(integers, base, divider, rotation, mask, words),
                _ => unreachable!("strings are replaced by lengths or codes"),
            );
        }
        if let (mask @ 1.., Values::I128(values)) =
            (self.coding.get_high_field().get_plane_mask(plane), &self.column.values)
        {
            for (word, value) in words.iter_mut().zip(values) {
                *word |= ((value >> 64) as u64).rotate_left(rotation) & mask;
            }
        }
        if let (Some(field), Some(nulls)) = (self.coding.get_null_field(), &self.column.nulls)
            && let mask @ 1.. = field.get_plane_mask(plane)
        {
            update_null_rows(words, nulls, move |word| word | mask);
        }
    }
}

fn insert_offsets<T: Integer>(
    values: &[T],
    base: i64,
    divider: ExactDivider,
    rotation: u32,
    mask: u64,
    words: &mut [u64],
) {
    let get_bits =
        move |value: &T| divider.divide(value.to_word().wrapping_sub(base)).rotate_left(rotation) & mask;
    vectorize!(words.iter_mut().zip(values.iter().map(get_bits)).for_each(|(word, bits)| *word |= bits))
}

fn update_null_rows<T: Copy>(values: &mut [T], nulls: &NullBuffer, update: impl Fn(T) -> T + Copy) {
    vectorize! {
        // A local copy cannot alias `values`.
        let (update, words) = (update, nulls.inner().bit_chunks());
        for (values, validity) in values.chunks_mut(64).zip(words.iter_padded()) {
            if validity != u64::MAX {
                for (value, bit) in values.iter_mut().zip(&SINGLE_BITS) {
                    *value = select_unpredictable(validity & bit != 0, *value, update(*value));
                }
            }
        }
    }
}

/// Returns the bits of a code that is at most `max_code`, or else stands for NULL.
fn get_code_width(max_code: u64, has_nulls: bool) -> u32 {
    64 - max_code.saturating_add(has_nulls.into()).leading_zeros()
}

fn choose_offset_coding(column: &Column, range: ValueRange, page_rows: usize) -> Coding {
    let has_nulls = range.has_nulls;
    let create_coding =
        |form, base, width| Coding { form, base, field: Field { bit_offset: 0, width }, has_nulls };
    let Some((min, _)) = range.get_base_and_width() else { return create_coding(Form::Wide, 0, 64) };
    if range.min > range.max {
        return create_coding(Form::Offset, 0, 0);
    }
    let (span, nulls) = ((range.max - range.min) as u64, column.nulls.as_ref());
    let divisor = match &column.values {
        Values::I64(values) => find_divisor(values, nulls, min, span, page_rows),
        Values::I128(values) => find_divisor(values, nulls, min, span, page_rows),
        _ => None,
    };
    if let Some(divisor) = divisor {
        return create_coding(Form::Quotient(divisor), min, get_code_width(span / divisor, has_nulls));
    }
    // A base of 0 takes no bytes, and lets the pages of several batches be decoded together.
    let width = get_code_width(span, has_nulls);
    let spare_code_count = (get_bit_mask(width) - span).saturating_sub(has_nulls.into());
    let needs_base = width < 64 && min as u64 > spare_code_count;
    create_coding(Form::Offset, if needs_base { min } else { 0 }, width)
}

/// Divides multiples of a divisor with one multiplication. It maps the 64-bit integers one to one, so any other
/// dividend gives a result that is no multiple's quotient.
#[derive(Clone, Copy)]
pub struct ExactDivider {
    /// Of the divisor's odd factor, modulo 2^64.
    inverse: u64,
    zero_count: u32,
}

impl ExactDivider {
    pub fn new(divisor: u64) -> Self {
        let zero_count = divisor.trailing_zeros();
        let odd_factor = divisor >> zero_count;
        // Each step of Newton's method doubles the number of correct bits, of which there are 3 at first.
        let refine =
            |inverse: u64, _| inverse.wrapping_mul(2u64.wrapping_sub(odd_factor.wrapping_mul(inverse)));
        Self { inverse: (0..5).fold(odd_factor, refine), zero_count }
    }

    #[inline(always)]
    pub fn divide(self, dividend: i64) -> u64 {
        (dividend as u64).wrapping_mul(self.inverse).rotate_right(self.zero_count)
    }
}

/// Returns a common divisor of the offsets from `min`, which are at most `span`, if it saves more than it takes.
/// Timestamps of whole seconds and decimals of whole units have one.
pub fn find_divisor<T: Integer>(
    values: &[T],
    nulls: Option<&NullBuffer>,
    min: i64,
    span: u64,
    page_rows: usize,
) -> Option<u64> {
    let is_useful = |divisor: &u64| *divisor >= 4 && divisor.ilog2() as usize * page_rows > 128;
    let mut divisor = Some(span).filter(|span| values.len() >= MIN_SEARCH_ROW_COUNT && is_useful(span))?;
    let sample_rows = (0..values.len()).step_by(values.len() / SAMPLE_ROW_COUNT - 1);
    for row in sample_rows.filter(|&row| nulls.is_none_or(|nulls| nulls.is_valid(row))) {
        let mut remainder = values[row].to_word().abs_diff(min) % divisor;
        while remainder > 0 {
            (divisor, remainder) = (Some(remainder).filter(is_useful)?, divisor % remainder);
        }
    }
    let divider = ExactDivider::new(divisor);
    let (min_quotient, max_quotient) =
        fold_bounds(values, nulls, move |value| divider.divide(value.to_word().wrapping_sub(min)) as i64);
    (min_quotient >= 0 && max_quotient <= (span / divisor).into()).then_some(divisor)
}

fn get_max_entry_count(row_count: usize, page_rows: usize) -> u8 {
    (row_count / MIN_ROWS_PER_ENTRY).min(page_rows / 2).try_into().unwrap_or(u8::MAX)
}

/// Returns the dictionary and its encoded entries, if those take under half of what a page's strings would.
fn build_string_dictionary(
    strings: &Strings,
    lengths: &[i32],
    page_rows: usize,
) -> Option<(Dictionary, Vec<u8>)> {
    let total_length = vectorize!(lengths.iter().map(|&length| length as u32 as usize).sum::<usize>());
    if total_length > usize::from(u8::MAX) * lengths.len() || page_rows == 0 {
        return None;
    }
    let dictionary = Dictionary::try_from_strings(strings, get_max_entry_count(lengths.len(), page_rows))?;
    let entries = dictionary.first_rows.iter().map(|&row| strings.get_bytes(row as usize));
    let mut bytes = vec![entries.len() as u8];
    for entry in entries.clone() {
        bytes.push(entry.len().try_into().ok()?);
    }
    entries.for_each(|entry| bytes.extend_from_slice(entry));
    (2 * bytes.len() * lengths.len() < total_length * page_rows).then_some((dictionary, bytes))
}

/// Returns the dictionary and its encoded entries, if they are clearly smaller than the codes of `coding`.
fn build_integer_dictionary<T: Integer>(
    values: &[T],
    coding: &Coding,
    page_rows: usize,
) -> Option<(Dictionary, Vec<u8>)> {
    let max_width = (coding.field.width as usize).saturating_sub(LOOKUP_COST_BITS);
    if size_of::<T>() == 1
        || max_width < 2
        || coding.form == Form::Wide
        || values.len() < MIN_SEARCH_ROW_COUNT
    {
        return None;
    }
    let max_entry_count = get_max_entry_count(values.len(), page_rows.min(1 << max_width));
    Dictionary::try_from_integers(&values[..SAMPLE_ROW_COUNT], max_entry_count.min(MAX_SAMPLE_ENTRY_COUNT))?;
    let dictionary = Dictionary::try_from_integers(values, max_entry_count)?;
    let offsets =
        dictionary.first_rows.iter().map(|&row| values[row as usize].to_word().wrapping_sub(coding.base));
    let offset_bytes =
        get_code_width(offsets.clone().fold(1, |bits, offset| bits | offset as u64), false).div_ceil(8);
    let mut bytes = vec![offsets.len() as u8, offset_bytes as u8];
    let width = get_code_width(offsets.len() as u64 - 1, coding.has_nulls) as usize;
    offsets.for_each(|offset| bytes.extend_from_slice(&offset.to_le_bytes()[..offset_bytes as usize]));
    (8 * bytes.len() + width * page_rows <= max_width * page_rows).then_some((dictionary, bytes))
}
