//! The bit-packed rows of a join's hash tables.
//!
//! A row starts with its *fingerprint*, the hash bits that the row's position does not imply. Each column
//! follows in its smallest [`Encoding`].

use std::sync::Arc;

use arrow::array::{ArrayRef, Int8Array, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use plimsoll_page::{
    Column, ExactDivider, Integer, Strings, ValueRange, Values, extend_from_words, hash_rows,
    match_physical_type, match_values, unmix, vectorize,
};

use super::dictionary::Dictionary;
use super::row::{Field, Row, RowWords, Rows};
use super::strings::{STRING_PADDING_BYTES, StringContent, has_inline_strings};

pub const MAX_COPIED_ROW_BYTES: usize = 64;
/// The hash bits that select one of the 32 slots of a directory bucket.
pub const SLOT_BITS: u32 = 5;
/// The fingerprint bits of a hash that replaces no key. Distinct keys then hardly ever share a run.
const INEXACT_FINGERPRINT_BITS: u32 = 35;
const MAX_ROWS_PER_BUCKET: u64 = 6;

enum Encoding {
    /// The column is the last key, and is recovered from the hash and the other keys.
    Hash,
    /// An offset from the column's minimum, over a common divisor, in as few bits as its range needs.
    Packed {
        base: i64,
        divisor: u64,
        offset: Field,
    },
    Wide {
        low: Field,
        high: Field,
    },
    Code {
        dictionary: Arc<Dictionary>,
        code: Field,
    },
    String {
        min_length: i64,
        length: Field,
        content: StringContent,
    },
}

impl Encoding {
    fn choose(column: &ColumnSummary, allocate: &mut impl FnMut(u32) -> Field) -> Self {
        let (range, is_string) = (&column.range, Strings::is_string_type(column.data_type));
        let divisor = column.divisor;
        let packing = range.get_base_and_width().map(|(base, width)| match width {
            0 => (base, 0),
            _ => (base, u128::BITS - (range.max.abs_diff(range.min) / u128::from(divisor)).leading_zeros()),
        });
        match (packing, &column.dictionary) {
            (None, _) => Self::Wide { low: allocate(64), high: allocate(64) },
            // Decoding an integer is worth a byte.
            (Some((_, width)), Some(dictionary)) if is_string || dictionary.get_code_width() + 8 <= width => {
                Self::Code { dictionary: dictionary.clone(), code: allocate(dictionary.get_code_width()) }
            }
            (Some((base, width)), _) if !is_string => Self::Packed { base, divisor, offset: allocate(width) },
            (Some((min_length, width)), _) => Self::String {
                min_length,
                length: allocate(width),
                content: StringContent::allocate(min_length.into(), range.max.max(0), allocate),
            },
        }
    }
}

/// What is known about all values of a column.
pub struct ColumnSummary<'a> {
    pub data_type: &'a DataType,
    pub range: ValueRange,
    /// A positive divisor of every value.
    pub divisor: u64,
    pub dictionary: Option<Arc<Dictionary>>,
    pub is_in_hash: bool,
}

struct ColumnLayout {
    data_type: DataType,
    encoding: Encoding,
    validity: Option<Field>,
    /// 0 unless the values are strings.
    max_length: usize,
}

impl ColumnLayout {
    fn has_addresses(&self) -> bool {
        matches!(self.encoding, Encoding::String { content: StringContent::Address(_), .. })
    }
}

/// How a hash divides into, from the top: partition, bucket and fingerprint bits, and any that are ignored.
#[derive(Clone, Copy)]
pub struct HashSplit {
    pub partition_bits: u32,
    pub bucket_bits: u32,
    pub fingerprint_bits: u32,
}

impl HashSplit {
    /// Suits tables of about `row_count` rows whose hashes share `partition_bits`.
    pub fn new(partition_bits: u32, row_count: u64, keeps_whole_hash: bool) -> Self {
        let bucket_bits = (row_count.div_ceil(MAX_ROWS_PER_BUCKET).next_power_of_two().ilog2())
            .clamp(1, (64 - SLOT_BITS - partition_bits).min(28));
        let unused_bits = 64 - partition_bits - bucket_bits;
        let fingerprint_bits =
            if keeps_whole_hash { unused_bits } else { unused_bits.min(INEXACT_FINGERPRINT_BITS) };
        Self { partition_bits, bucket_bits, fingerprint_bits }
    }

    /// Clears the ignored bits.
    #[inline(always)]
    pub fn truncate_hash(self, hash: u64) -> u64 {
        hash & !u64::MAX.unbounded_shr(self.partition_bits + self.bucket_bits + self.fingerprint_bits)
    }

    #[inline(always)]
    pub fn get_bucket(self, hash: u64) -> usize {
        (hash << self.partition_bits >> (64 - self.bucket_bits)) as usize
    }

    #[inline(always)]
    pub fn get_slot(self, hash: u64) -> u32 {
        (hash << (self.partition_bits + self.bucket_bits) >> (64 - SLOT_BITS)) as u32
    }

    #[inline(always)]
    pub fn get_fingerprint(self, hash: u64) -> u64 {
        hash << (self.partition_bits + self.bucket_bits) >> (64 - self.fingerprint_bits)
    }
}

pub struct RowLayout {
    pub split: HashSplit,
    pub fingerprint: Field,
    pub stride: usize,
    /// The ascending byte offsets of one or more words. A column's field lies in the last that starts at or before it.
    pub word_offsets: Vec<usize>,
    columns: Vec<ColumnLayout>,
}

impl RowLayout {
    pub fn new(columns: &[ColumnSummary], split: HashSplit) -> Self {
        let mut row_bits = 0;
        let fingerprint = Field::allocate(&mut row_bits, split.fingerprint_bits);
        let mut word_offsets = Vec::new();
        let mut allocate = |width| {
            let field = Field::allocate(&mut row_bits, width);
            if width > 0 && word_offsets.last().is_none_or(|offset| row_bits as usize > 8 * (offset + 8)) {
                word_offsets.push(field.byte_offset);
            }
            field
        };
        let create_column = |column: &ColumnSummary| ColumnLayout {
            data_type: column.data_type.clone(),
            max_length: if Strings::is_string_type(column.data_type) {
                column.range.max.max(0) as usize
            } else {
                0
            },
            encoding: if column.is_in_hash {
                Encoding::Hash
            } else {
                Encoding::choose(column, &mut allocate)
            },
            validity: (column.range.has_nulls && !column.is_in_hash).then(|| allocate(1)),
        };
        let columns = columns.iter().map(create_column).collect();
        // The last word ends with the row, so that reading it touches no further cache line.
        let (stride, last_offset) = (row_bits.div_ceil(8) as usize, word_offsets.pop().unwrap_or(0));
        word_offsets.push(last_offset.min(stride.saturating_sub(8)));
        Self { word_offsets, split, fingerprint, stride, columns }
    }

    /// Whether rows hold the addresses of strings.
    pub fn has_addresses(&self) -> bool {
        self.columns.iter().any(ColumnLayout::has_addresses)
    }

    pub fn is_column_in_hash(&self, column: usize) -> bool {
        matches!(self.columns[column].encoding, Encoding::Hash)
    }

    pub fn get_max_length(&self, column: usize) -> usize {
        self.columns[column].max_length
    }

    /// Returns true only if `column` of each of `rows` equals the next value that `mask` selects from `array`. It
    /// compares packed values, which is quicker than gathering them, and returns false for encodings that it lacks.
    pub fn proves_equality(
        &self,
        column: usize,
        rows: &RowWords,
        array: &ArrayRef,
        mask: &BooleanBuffer,
    ) -> bool {
        let (
            ColumnLayout {
                encoding: Encoding::String { min_length, length, content: StringContent::Inline(fields) },
                validity,
                ..
            },
            Some(values),
        ) = (&self.columns[column], Strings::try_from_array(array))
        else {
            return false;
        };
        let mut strings = Vec::with_capacity(mask.count_set_bits());
        mask.set_slices()
            .for_each(|(start, end)| strings.extend((start..end).map(|row| values.get_bytes(row))));
        array.nulls().is_none_or(|nulls| (mask & nulls.inner()).count_set_bits() == strings.len())
            && validity.is_none_or(|field| rows.read_field(field).all(|bit| bit == 1))
            && rows
                .read_field(*length)
                .zip(&strings)
                .all(|(offset, bytes)| *min_length as usize + offset as usize == bytes.len())
            && has_inline_strings(fields, rows, &strings)
    }

    /// Fills zeroed `rows`, and appends to `strings` the buffers that they point to.
    pub fn write_rows(
        &self,
        rows: &mut [u8],
        hashes: &[u64],
        arrays: &[ArrayRef],
        strings: &mut Vec<Vec<u8>>,
    ) {
        let (stride, split) = (self.stride, self.split);
        self.fingerprint.write(rows, stride, hashes.iter().map(move |&hash| split.get_fingerprint(hash)));
        // All columns share one buffer, because each allocation is rounded up. It never grows, so it never moves.
        let lengths = self.columns.iter().zip(arrays).filter(|(column, _)| column.has_addresses());
        let lengths =
            lengths.filter_map(|(_, array)| Some(Strings::try_from_array(array)?.get_total_length()));
        let capacity = if self.has_addresses() { lengths.sum::<usize>() + STRING_PADDING_BYTES } else { 0 };
        let mut data = Vec::<u8>::with_capacity(capacity);
        for (layout, array) in self.columns.iter().zip(arrays) {
            let column = Column::from_array(array);
            if let Some(validity) = layout.validity {
                validity.write(rows, stride, (0..hashes.len()).map(|row| column.is_valid(row).into()));
            }
            match (&layout.encoding, &column.values) {
                (Encoding::Hash, _) => {}
                (Encoding::Code { dictionary, code }, _) => {
                    code.write(rows, stride, dictionary.encode_values(array).into_iter().map(u64::from));
                }
                (&Encoding::Packed { base, divisor, offset }, values) => match_values!(values,
                    integers => {
                        let divider = ExactDivider::new(divisor);
                        offset.write(rows, stride, integers.iter().map(move |value| divider.divide(value.to_word().wrapping_sub(base))))
                    },
                    _ => unreachable!("strings are not packed"),
                ),
                (Encoding::Wide { low, high }, Values::I128(values)) => {
                    low.write(rows, stride, values.iter().map(|&value| value as u64));
                    high.write(rows, stride, values.iter().map(|&value| (value >> 64) as u64));
                }
                (Encoding::String { min_length, length, content }, Values::Strings(values)) => {
                    // Reading relies on the lengths of non-NULL strings, so they must not be truncated.
                    let lengths = values.iterate_lengths().enumerate().map(|(row, bytes)| {
                        let offset = (bytes as i64 - min_length) as u64;
                        assert!(
                            offset <= length.mask || !column.is_valid(row),
                            "length {bytes} is outside the layout's range"
                        );
                        offset
                    });
                    length.write(rows, stride, lengths);
                    content.write_strings(rows, stride, values, &mut data);
                }
                _ => unreachable!("the column has the layout's type"),
            }
        }
        if capacity > 0 {
            assert!(data.len() + STRING_PADDING_BYTES <= capacity, "the strings exceed their buffer");
            data.resize(capacity, 0);
            strings.push(data);
        }
    }

    /// Copies `rows` to the start of `output`, which needs room for them and [`ROW_PADDING_BYTES`].
    #[inline(always)]
    pub fn copy_rows(&self, rows: &[Row], output: &mut [u8]) {
        // The next row overwrites the excess of each copy.
        for (index, row) in rows.iter().enumerate() {
            // SAFETY: the rows have this layout, as `Row::new` requires.
            unsafe { row.copy_to(self.stride, &mut output[index * self.stride..]) };
        }
    }

    /// Returns the total length of the row's strings.
    pub fn get_string_bytes(&self, row: Row) -> usize {
        let get_length = |column: &ColumnLayout| match &column.encoding {
            _ if column.validity.is_some_and(|field| field.read(row) == 0) => 0,
            Encoding::String { min_length, length, .. } => *min_length as usize + length.read(row) as usize,
            Encoding::Code { dictionary, code } => dictionary.get_string_length(code.read(row) as usize),
            _ => 0,
        };
        self.columns.iter().map(get_length).sum()
    }

    /// Reads one column of `rows`, which must not be the column in the hash.
    pub fn gather_column(&self, column: usize, rows: &(impl Rows + ?Sized)) -> ArrayRef {
        let layout = &self.columns[column];
        let nulls = layout.validity.map(|field| {
            let mut bits = rows.read_field(field);
            NullBuffer::new(BooleanBuffer::collect_bool(bits.len(), |_| bits.next() == Some(1)))
        });
        let values = match layout.encoding {
            Encoding::Hash => unreachable!("the key is recovered from the hash"),
            Encoding::Code { ref dictionary, code } => {
                let mut codes = Vec::new();
                vectorize!(codes.extend(rows.read_field(code).map(|code| code as u32)));
                return dictionary.decode_values(&UInt32Array::new(codes.into(), nulls));
            }
            Encoding::Packed { base, divisor, offset } => match_physical_type!(&layout.data_type,
                Native => gather_integers::<Native>(rows, base, divisor, offset),
                _ => unreachable!("strings are not packed"),
            ),
            Encoding::Wide { low, high } => {
                let halves = rows.read_field(low).zip(rows.read_field(high));
                i128::wrap_values(
                    halves.map(|(low, high)| i128::from(low) | i128::from(high) << 64).collect(),
                )
            }
            Encoding::String { min_length, length, ref content } => {
                let mut lengths: Vec<_> =
                    rows.read_field(length).map(|offset| min_length as usize + offset as usize).collect();
                nulls
                    .iter()
                    .for_each(|nulls| (!nulls.inner()).set_indices().for_each(|row| lengths[row] = 0));
                content.gather_strings(rows, &lengths)
            }
        };
        Column { values, nulls }.into_array(&layout.data_type)
    }

    /// Builds the column in the hash from its rows' `hashes`, and the keys that precede it.
    pub fn recover_key(&self, column: usize, hashes: &[u64], other_keys: &[ArrayRef]) -> ArrayRef {
        // Before its last mixing, a hash is the exclusive OR of the last key and a function of the others.
        let zeros: ArrayRef = Arc::new(Int8Array::from(vec![0; hashes.len()]));
        let zero_hashes = hash_rows(other_keys.iter().chain([&zeros]), hashes.len());
        let words = hashes.iter().zip(zero_hashes).map(|(&hash, zero_hash)| unmix(hash) ^ unmix(zero_hash));
        let data_type = &self.columns[column].data_type;
        let values = match_physical_type!(data_type,
            Native => Native::wrap_values(words.map(|word| Native::from_word(word as i64)).collect()),
            _ => unreachable!("a string has no exact hash"),
        );
        Column { values, nulls: None }.into_array(data_type)
    }
}

fn gather_integers<T: Integer>(
    rows: &(impl Rows + ?Sized),
    base: i64,
    divisor: u64,
    offset: Field,
) -> Values {
    let mut values = Vec::new();
    extend_from_words(
        &mut values,
        rows.read_field(offset).map(move |offset| base.wrapping_add(offset.wrapping_mul(divisor) as i64)),
    );
    T::wrap_values(values)
}
