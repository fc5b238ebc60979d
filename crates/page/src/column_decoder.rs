//! Turns the codes of one column into an array.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::DataType;
use plimsoll_protocol::{Result, bail};

use crate::bit_packing::read_bits;
use crate::coding::{Coding, Field, Form};
use crate::column::build_view;
use crate::format::{PageReader, get_bit_mask};
use crate::simd::SINGLE_BITS;
use crate::strings::{BLOCK_BYTES, Content};
use crate::{
    Column, Integer, MAX_INLINE_LENGTH, StringsBuilder, extend_from_words, match_physical_type, vectorize,
};

/// The unpacked planes of consecutive pages. Small pages are decoded several at a time.
pub(crate) struct Block {
    /// There is at least one. The bits that no field of a row covers are arbitrary.
    pub planes: Vec<Vec<u64>>,
    /// The rows of the batch that the planes start with.
    pub rows: Range<usize>,
}

/// One field of consecutive rows.
#[derive(Clone, Copy)]
struct Codes<'a> {
    /// The words that hold the field's first bit, and those that hold its last.
    words: [&'a [u64]; 2],
    shift: usize,
    mask: u64,
}

impl Codes<'_> {
    #[inline(always)]
    fn iterate(self) -> impl ExactSizeIterator<Item = u64> {
        let (Self { words: [lows, highs], mask, .. }, shift) = (self, self.shift % 64);
        lows.iter().zip(highs).map(move |(low, high)| (low >> shift | high << 1 << (63 - shift)) & mask)
    }
}

impl Block {
    fn get_codes(&self, field: Field, rows: Range<usize>) -> Codes<'_> {
        let words = [field.bit_offset, field.get_end().saturating_sub(1)].map(|bit_offset| {
            let plane = if field.width == 0 { 0 } else { bit_offset / 64 };
            &self.planes[plane][rows.start - self.rows.start..][..rows.len()]
        });
        Codes { words, shift: field.bit_offset % 64, mask: get_bit_mask(field.width) }
    }

    /// Appends the base plus the offset that each code of `rows` stands for.
    #[inline(never)]
    fn append_values<T: Integer>(&self, coding: &Coding, rows: Range<usize>, values: &mut Vec<T>) {
        let (base, divisor) = (coding.base, coding.get_divisor());
        let codes = self.get_codes(coding.field, rows).iterate();
        extend_from_words(
            values,
            codes.map(move |code| base.wrapping_add(code.wrapping_mul(divisor) as i64)),
        );
    }

    /// Appends the entry for each code of `rows`. The last entry stands for all codes that have none, as NULL's.
    fn append_entries<T: Copy>(&self, field: Field, rows: Range<usize>, entries: &[T], values: &mut Vec<T>) {
        let last_index = u8::try_from(entries.len() - 1).expect("there are 1 to 256 entries");
        let (codes, mut indexes) = (self.get_codes(field, rows).iterate(), Vec::new());
        vectorize!(indexes.extend(codes.map(move |code| last_index.min(code as u8))));
        // SAFETY: no index exceeds `last_index`.
        values.extend(indexes.iter().map(|&index| unsafe { *entries.get_unchecked(usize::from(index)) }));
    }
}

pub(crate) struct ColumnDecoder {
    /// The coding of the block's rows from `decoded_row_count` on.
    coding: Coding,
    decoded_row_count: usize,
    row_count: usize,
    /// It stays empty until a coding has NULLs.
    validity: Vec<u64>,
    values: Box<dyn ValueDecoder>,
}

impl ColumnDecoder {
    /// `expected_string_bytes` affects only speed.
    pub fn new(data_type: &DataType, row_count: usize, expected_string_bytes: usize) -> Self {
        let values: Box<dyn ValueDecoder> = match_physical_type!(data_type,
            Native => Box::new(IntegerDecoder::<Native> { values: Vec::with_capacity(row_count), entries: Vec::new() }),
            _ => Box::new(StringDecoder {
                builder: StringsBuilder::with_capacity(row_count),
                is_text: data_type == &DataType::Utf8View,
                content_offset: 0,
                expected_string_bytes,
                lengths: Vec::new(),
                entries: Vec::new(),
            }),
        );
        Self { coding: Coding::default(), decoded_row_count: 0, row_count, validity: Vec::new(), values }
    }

    /// Reads the coding of the rows that will be appended to `block` next.
    #[inline]
    pub fn read_coding(&mut self, page: &mut PageReader, bit_offset: usize, block: &Block) -> Result<Coding> {
        let coding = Coding::parse(page, bit_offset)?;
        if coding != self.coding || coding.form == Form::Dictionary {
            self.decode_rows(block)?;
            self.coding = coding;
        }
        if coding.form == Form::Dictionary {
            let [entry_count] = page.read_array()?;
            self.values.read_entries(page, entry_count.into(), coding.base)?;
        }
        Ok(coding)
    }

    pub fn append_content(&mut self, content: &Content) {
        self.values.append_content(content);
    }

    /// Decodes the rows up to the end of `block`.
    pub fn decode_rows(&mut self, block: &Block) -> Result<()> {
        let rows = std::mem::replace(&mut self.decoded_row_count, block.rows.end)..block.rows.end;
        if rows.is_empty() {
            return Ok(());
        }
        if let Some(field) = self.coding.get_null_field() {
            self.mark_null_rows(block, field, rows.clone());
        }
        self.values.decode_rows(block, &self.coding, rows)
    }

    fn mark_null_rows(&mut self, block: &Block, field: Field, rows: Range<usize>) {
        self.validity.resize(self.row_count.div_ceil(64), u64::MAX);
        let (codes, validity) = (
            block.get_codes(field, rows.clone()),
            &mut self.validity[rows.start / 64..rows.end.div_ceil(64)],
        );
        vectorize! {
            let (mut codes, mut first_bit) = (codes, rows.start % 64);
            for word in validity {
                let (count, null_code) = (codes.words[0].len().min(64 - first_bit), codes.mask);
                let (lows, highs) = (codes.words[0].split_at(count), codes.words[1].split_at(count));
                let pairs = Codes { words: [lows.0, highs.0], ..codes }.iterate().zip(&SINGLE_BITS[first_bit..]);
                *word &= !pairs.fold(0, |bits, (code, &bit)| bits | if code == null_code { bit } else { 0 }).to_le();
                (codes.words, first_bit) = ([lows.1, highs.1], 0);
            }
        }
    }

    /// Returns the array, and the total length of its strings.
    pub fn finish(self, data_type: &DataType) -> (ArrayRef, usize) {
        let validity = Some(self.validity).filter(|words| !words.is_empty()).map(Buffer::from_vec);
        let nulls = validity.map(|bits| NullBuffer::new(BooleanBuffer::new(bits, 0, self.row_count)));
        self.values.finish(data_type, nulls.filter(|nulls| nulls.null_count() > 0))
    }
}

trait ValueDecoder {
    fn read_entries(&mut self, page: &mut PageReader, entry_count: usize, base: i64) -> Result<()>;
    fn append_content(&mut self, _content: &Content) {}
    fn decode_rows(&mut self, block: &Block, coding: &Coding, rows: Range<usize>) -> Result<()>;
    fn finish(self: Box<Self>, data_type: &DataType, nulls: Option<NullBuffer>) -> (ArrayRef, usize);
}

struct IntegerDecoder<T> {
    values: Vec<T>,
    entries: Vec<T>,
}

impl<T: Integer> ValueDecoder for IntegerDecoder<T> {
    fn read_entries(&mut self, page: &mut PageReader, entry_count: usize, base: i64) -> Result<()> {
        let entry_bytes = usize::from(page.read_array::<1>()?[0]);
        if !(1..=8).contains(&entry_bytes) {
            bail!(DataCorrupted, "page has dictionary entries of {entry_bytes} bytes");
        }
        let packed = page.bytes;
        page.read_bytes(entry_count * entry_bytes)?;
        let offsets =
            (0..entry_count).map(|index| read_bits(packed, 8 * entry_bytes * index, 8 * entry_bytes));
        self.entries.clear();
        self.entries.extend(offsets.chain([0]).map(|offset| T::from_word(base.wrapping_add(offset as i64))));
        Ok(())
    }

    fn decode_rows(&mut self, block: &Block, coding: &Coding, rows: Range<usize>) -> Result<()> {
        match coding.form {
            Form::Offset | Form::Quotient(_) => block.append_values(coding, rows, &mut self.values),
            Form::Dictionary if size_of::<T>() > 1 => {
                block.append_entries(coding.field, rows, &self.entries, &mut self.values)
            }
            Form::Wide if size_of::<T>() == 16 => {
                let [lows, highs] = [coding.field, coding.get_high_field()]
                    .map(|field| block.get_codes(field, rows.clone()).iterate());
                let values = lows.zip(highs).map(|(low, high)| u128::from(low) | u128::from(high) << 64);
                self.values.extend(values.map(bytemuck::cast::<_, T>));
            }
            _ => bail!(DataCorrupted, "page has an invalid form for values of {} bytes", size_of::<T>()),
        }
        Ok(())
    }

    fn finish(self: Box<Self>, data_type: &DataType, nulls: Option<NullBuffer>) -> (ArrayRef, usize) {
        (Column { values: T::wrap_values(self.values), nulls }.into_array(data_type), 0)
    }
}

struct StringDecoder {
    builder: StringsBuilder,
    is_text: bool,
    /// Where the bytes that have no views yet start in the builder's data.
    content_offset: usize,
    expected_string_bytes: usize,
    lengths: Vec<i32>,
    entries: Vec<u128>,
}

impl StringDecoder {
    /// Cuts the bytes that have no views yet into strings of `self.lengths`, and appends their views to the entries
    /// if `are_entries`, or else to the rows.
    fn split_content(&mut self, are_entries: bool) -> Result<()> {
        let (StringsBuilder { views, data }, lengths) = (&mut self.builder, &self.lengths[..]);
        let lengths = lengths.iter().map(|&length| length as u32 as usize);
        let (total_length, max_length) =
            vectorize!(lengths.clone().fold((0, 0), |(sum, max), length| (sum + length, length.max(max))));
        let content = &data[self.content_offset..];
        if total_length != content.len() {
            bail!(DataCorrupted, "strings of {total_length} bytes have a content of {} bytes", content.len());
        }
        if self.is_text && !content.is_ascii() {
            let split_text = |text: &str| {
                lengths
                    .clone()
                    .try_fold(text, |rest, length| Some(rest.split_at_checked(length)?.1))
                    .is_some()
            };
            if !str::from_utf8(content).is_ok_and(split_text) {
                bail!(DataCorrupted, "page holds text that is not valid UTF-8");
            }
        }
        let (views, bytes, mut end) =
            (if are_entries { &mut self.entries } else { views }, &data[..], self.content_offset);
        views.extend(lengths.map(move |length| {
            end += length;
            build_view(&bytes[end - length..], length, 0, end - length)
        }));
        if max_length <= MAX_INLINE_LENGTH {
            data.truncate(self.content_offset);
        }
        self.content_offset = data.len();
        Ok(())
    }
}

impl ValueDecoder for StringDecoder {
    fn read_entries(&mut self, page: &mut PageReader, entry_count: usize, _base: i64) -> Result<()> {
        self.lengths.clear();
        self.lengths.extend(page.read_bytes(entry_count)?.iter().map(|&length| i32::from(length)).chain([0]));
        self.builder.data.extend_from_slice(page.read_bytes(self.lengths.iter().sum::<i32>() as usize)?);
        self.entries.clear();
        self.split_content(true)
    }

    fn append_content(&mut self, content: &Content) {
        if self.builder.data.capacity() == 0 && content.length > 0 {
            self.builder.data.reserve_exact(self.expected_string_bytes.max(content.length) + BLOCK_BYTES);
        }
        content.append_to(&mut self.builder.data);
    }

    fn decode_rows(&mut self, block: &Block, coding: &Coding, rows: Range<usize>) -> Result<()> {
        if coding.form == Form::Dictionary {
            block.append_entries(coding.field, rows, &self.entries, &mut self.builder.views);
            return Ok(());
        }
        self.lengths.clear();
        block.append_values(coding, rows, &mut self.lengths);
        if coding.has_nulls {
            let null_length = coding.base.wrapping_add(get_bit_mask(coding.field.width) as i64) as i32;
            self.lengths
                .iter_mut()
                .for_each(|length| *length = if *length == null_length { 0 } else { *length });
        }
        self.split_content(false)
    }

    fn finish(self: Box<Self>, data_type: &DataType, nulls: Option<NullBuffer>) -> (ArrayRef, usize) {
        let strings = self.builder.into_strings();
        let total_length = strings.get_total_length();
        let array = match self.is_text {
            // SAFETY: every view comes from `split_content`, which has validated its string.
            true => unsafe { strings.into_text_unchecked(nulls) },
            false => strings.into_array(data_type, nulls),
        };
        (array, total_length)
    }
}
