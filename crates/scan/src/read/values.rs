//! Accumulates a column's values in their stored representation, from PLAIN bytes or from a dictionary.

use std::ops::Range;

use arrow::buffer::Buffer;
use arrow::datatypes::DataType;
use plimsoll_page::{MAX_INLINE_LENGTH, build_view, vectorize};
use plimsoll_protocol::scan::{ColumnFormat, PhysicalType};
use plimsoll_protocol::{Result, bail};

use super::mask::Mask;
use super::rle::{RleDecoder, are_below};
use super::selection::ValueSelection;
use crate::types::advise_declaration;

const JULIAN_DAY_OF_EPOCH: i64 = 2_440_588;
const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

pub enum Values {
    /// Booleans, and the bits of INT32 and FLOAT.
    Narrow(Vec<i32>),
    /// The bits of INT64 and DOUBLE.
    Wide(Vec<i64>),
    /// Unscaled decimals, and INT96 in the form that [`split_int96`] takes.
    Decimals(Vec<i128>),
    /// Arrow views. Those that are not inline refer to the dictionary's data as buffer 0, or else to `data`.
    Strings { views: Vec<u128>, data: Vec<u8> },
}

/// Consecutive non-NULL values in the PLAIN encoding.
pub struct PlainValues<'a> {
    pub bytes: &'a [u8],
    /// For BYTE_ARRAY, the offset of each value's length, and then the end of the last value.
    pub offsets: &'a [u32],
}

/// Consecutive non-NULL values, as indexes that lie within a dictionary.
pub struct Entries<'a> {
    indexes: &'a [u32],
    dictionary: &'a Values,
}

impl<'a> Entries<'a> {
    pub fn new(indexes: &'a RleDecoder, dictionary: &'a Values) -> Result<Self> {
        Self::check(indexes.is_below(dictionary.get_count()), indexes.get_values(), dictionary)
    }

    pub fn from_indexes(indexes: &'a [u32], dictionary: &'a Values) -> Result<Self> {
        Self::check(are_below(indexes, dictionary.get_count()), indexes, dictionary)
    }

    fn check(is_in_range: bool, indexes: &'a [u32], dictionary: &'a Values) -> Result<Self> {
        if !is_in_range {
            bail!(DataCorrupted, "an index is outside the dictionary of {} entries", dictionary.get_count());
        }
        Ok(Self { indexes, dictionary })
    }

    /// Returns the flag of each index. `table` has one for each entry of the dictionary.
    pub fn look_up_flags(&self, table: &[bool]) -> Vec<bool> {
        assert_eq!(table.len(), self.dictionary.get_count(), "table must match the dictionary");
        // SAFETY: `check` checked the indexes against the dictionary, which is as long as `table`.
        self.indexes.iter().map(|&index| unsafe { *table.get_unchecked(index as usize) }).collect()
    }

    pub fn get_indexes(&self) -> &'a [u32] {
        self.indexes
    }
}

/// A column's dictionary. Its strings' data is in `data`, which batches share.
pub struct Dictionary {
    pub values: Values,
    pub data: Buffer,
}

macro_rules! match_vectors {
    ($values:expr, $vector:ident => $body:expr) => {
        match $values {
            Values::Narrow($vector) => $body,
            Values::Wide($vector) => $body,
            Values::Decimals($vector) => $body,
            Values::Strings { views: $vector, .. } => $body,
        }
    };
}

impl Values {
    pub fn new(format: &ColumnFormat) -> Self {
        use PhysicalType::*;
        match (format.physical_type, &format.stored_type) {
            (Int32 | Int64 | FixedByteArray(..=16), DataType::Decimal128(..)) => Self::Decimals(Vec::new()),
            (Boolean | Int32 | Float, _) => Self::Narrow(Vec::new()),
            (Int96, _) => Self::Decimals(Vec::new()),
            (Int64 | Double, _) => Self::Wide(Vec::new()),
            (ByteArray | FixedByteArray(_), _) => Self::Strings { views: Vec::new(), data: Vec::new() },
        }
    }

    pub fn get_width(&self) -> usize {
        match self {
            Self::Narrow(_) => 4,
            Self::Wide(_) => 8,
            Self::Decimals(_) | Self::Strings { .. } => 16,
        }
    }

    pub fn get_count(&self) -> usize {
        match_vectors!(self, vector => vector.len())
    }

    pub fn get_data_bytes(&self) -> usize {
        if let Self::Strings { data, .. } = self { data.len() } else { 0 }
    }

    /// Makes room for `count` values in all.
    pub fn reserve(&mut self, count: usize) {
        match_vectors!(self, vector => vector.reserve_exact(count.saturating_sub(vector.len())))
    }

    pub fn append_zeros(&mut self, count: usize) {
        match_vectors!(self, vector => vector.resize(vector.len() + count, 0))
    }

    /// Spreads the strings from `start` on over the set bits of `validity`.
    pub fn insert_empty_strings(&mut self, start: usize, validity: &Mask) {
        let Self::Strings { views, .. } = self else { unreachable!("the column holds strings") };
        let mut source = views.len();
        views.resize(start + validity.get_length(), 0);
        for row in (0..validity.get_length()).rev() {
            let is_valid = validity.get_bit(row);
            source -= usize::from(is_valid);
            views[start + row] = std::hint::select_unpredictable(is_valid, views[source], 0);
        }
    }

    /// Empties the strings from `start` on that are at the clear bits of `validity`.
    pub fn clear_strings(&mut self, start: usize, validity: &Mask) {
        let Self::Strings { views, .. } = self else { unreachable!("the column holds strings") };
        validity.list_indexes(false).into_iter().for_each(|row| views[start + row as usize] = 0);
    }

    pub fn copy_range(&self, range: Range<usize>) -> Self {
        match self {
            Self::Narrow(values) => Self::Narrow(values[range].to_vec()),
            Self::Wide(values) => Self::Wide(values[range].to_vec()),
            Self::Decimals(values) => Self::Decimals(values[range].to_vec()),
            Self::Strings { views, .. } => Self::Strings { views: views[range].to_vec(), data: Vec::new() },
        }
    }

    pub fn append_entries(&mut self, entries: &Entries, selection: ValueSelection) {
        let indexes = selection.select_indexes(entries.indexes);
        macro_rules! append {
            ($output:ident, $dictionary:ident) => {{
                let dictionary = &$dictionary[..];
                prefetch_entries(dictionary, &indexes);
                // SAFETY: each of `indexes` is one of those that `Entries::check` checked against this dictionary.
                let look_up = |&index: &u32| unsafe { *dictionary.get_unchecked(index as usize) };
                $output.extend(indexes.iter().map(look_up))
            }};
        }
        match (self, entries.dictionary) {
            (Self::Narrow(output), Self::Narrow(dictionary)) => append!(output, dictionary),
            (Self::Wide(output), Self::Wide(dictionary)) => append!(output, dictionary),
            (Self::Decimals(output), Self::Decimals(dictionary)) => append!(output, dictionary),
            (Self::Strings { views, .. }, Self::Strings { views: dictionary, .. }) => {
                append!(views, dictionary)
            }
            _ => unreachable!("a dictionary has the format of its column"),
        }
    }

    /// Appends the selected values. Strings that are not inline get views into buffer `buffer_index`.
    /// A NULL row gets no string.
    pub fn append_plain(
        &mut self,
        format: &ColumnFormat,
        plain: &PlainValues,
        selection: ValueSelection,
        buffer_index: u32,
    ) -> Result<()> {
        let bytes = plain.bytes;
        match (self, format.physical_type) {
            (Self::Narrow(output), _) => selection.copy_values(bytes, output),
            (Self::Decimals(output), PhysicalType::Int96) => {
                append_fixed(output, bytes, selection, convert_int96)
            }
            (Self::Wide(output), _) => selection.copy_values(bytes, output),
            (Self::Decimals(output), PhysicalType::FixedByteArray(width)) => {
                macro_rules! match_width {
                    ($($width:literal)*) => {
                        match width {
                            $($width => append_fixed(output, bytes, selection, convert_decimal::<$width>),)*
                            _ => unreachable!("wider decimals are read as strings"),
                        }
                    };
                }
                match_width!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16)
            }
            (Self::Decimals(output), PhysicalType::Int32) => {
                append_fixed(output, bytes, selection, |bytes| i32::from_le_bytes(bytes).into())
            }
            (Self::Decimals(output), _) => {
                append_fixed(output, bytes, selection, |bytes| i64::from_le_bytes(bytes).into())
            }
            (Self::Strings { views, data }, PhysicalType::FixedByteArray(width)) => {
                let get_offset = |index| index * width as usize;
                append_strings(views, data, bytes, selection, buffer_index, 0, get_offset)
            }
            (Self::Strings { views, data }, _) => {
                if format.stored_type == DataType::Utf8View {
                    validate_text(plain)?;
                }
                let get_offset = |index| plain.offsets[index] as usize;
                append_strings(views, data, bytes, selection, buffer_index, 4, get_offset)
            }
        }
        Ok(())
    }
}

/// A join or aggregation evicts the dictionary between batches, and it returns faster in order than at random.
fn prefetch_entries<T>(dictionary: &[T], indexes: &[u32]) {
    let sample = indexes.iter().step_by(indexes.len() / 32 + 1).map(|&index| index as usize);
    let entries = &dictionary[sample.clone().min().unwrap_or(0)..sample.max().unwrap_or(0)];
    let lines = entries.chunks(64 / size_of::<T>());
    if lines.len() <= indexes.len() {
        lines.for_each(|line| plimsoll_page::prefetch(line.as_ptr()));
    }
}

#[inline(always)]
fn append_fixed<T, const WIDTH: usize>(
    output: &mut Vec<T>,
    bytes: &[u8],
    selection: ValueSelection,
    convert: impl Fn([u8; WIDTH]) -> T + Copy,
) {
    let values = bytes.as_chunks().0;
    match selection.list_positions(values.len()) {
        None => vectorize!(output.extend(values.iter().map(move |&value| convert(value)))),
        Some(positions) => {
            output.extend(positions.iter().map(|&position| convert(values[position as usize])))
        }
    }
}

/// An INT96 is the nanoseconds of a day, and then a Julian day. Spark relies on wrapping at the extremes.
fn convert_int96(bytes: [u8; 12]) -> i128 {
    let [nanoseconds @ .., _, _, _, _] = bytes;
    let [_, _, _, _, _, _, _, _, day @ ..] = bytes;
    let days = i64::from(i32::from_le_bytes(day)) - JULIAN_DAY_OF_EPOCH;
    let nanoseconds = i64::from_le_bytes(nanoseconds);
    let microseconds = days.wrapping_mul(MICROSECONDS_PER_DAY).wrapping_add(nanoseconds / 1000);
    i128::from(nanoseconds % 1000) << 64 | i128::from(microseconds as u64)
}

/// Returns the microseconds since 1970 of an INT96, and its further nanoseconds.
pub fn split_int96(value: i128) -> (i64, i64) {
    (value as i64, (value >> 64) as i64)
}

/// Sign-extends a big-endian integer.
#[inline(always)]
fn convert_decimal<const WIDTH: usize>(bytes: [u8; WIDTH]) -> i128 {
    let mut padded = [0; 16];
    padded[..WIDTH].copy_from_slice(&bytes);
    i128::from_be_bytes(padded) >> (128 - 8 * WIDTH)
}

/// Value `index` is `bytes[get_offset(index) + length_bytes..get_offset(index + 1)]`.
#[inline(always)]
fn append_strings(
    views: &mut Vec<u128>,
    data: &mut Vec<u8>,
    bytes: &[u8],
    selection: ValueSelection,
    buffer_index: u32,
    length_bytes: usize,
    get_offset: impl Fn(usize) -> usize,
) {
    let located = selection.validity.map(|validity| selection.rows.locate_values(validity));
    located.as_ref().unwrap_or(selection.rows).visit_ranges(|indexes| {
        let copied = get_offset(indexes.start)..get_offset(indexes.end);
        let shift = data.len().wrapping_sub(copied.start);
        let mut max_length = 0;
        views.extend(indexes.map(|index| {
            let start = get_offset(index) + length_bytes;
            let length = get_offset(index + 1) - start;
            max_length = max_length.max(length);
            build_view(&bytes[start..], length, buffer_index, start.wrapping_add(shift))
        }));
        if max_length > MAX_INLINE_LENGTH {
            data.extend_from_slice(&bytes[copied]);
        }
    });
}

fn validate_text(plain: &PlainValues) -> Result<()> {
    let is_valid = |&[start, end]: &[u32; 2]| {
        simdutf8::basic::from_utf8(&plain.bytes[start as usize + 4..end as usize]).is_ok()
    };
    // Lengths below 128 are ASCII too, so one pass usually suffices. No character continues a length's last byte, which is ASCII.
    let is_valid_whole = || {
        simdutf8::basic::from_utf8(plain.bytes)
            .is_ok_and(|text| plain.offsets.iter().all(|&offset| text.is_char_boundary(offset as usize)))
    };
    if !plain.bytes.is_ascii() && !is_valid_whole() && !plain.offsets.array_windows().all(is_valid) {
        bail!(InvalidData, "a text value is not valid UTF-8: {}", advise_declaration("bytea"));
    }
    Ok(())
}
