//! The bit-packed rows of a join's hash tables.
//!
//! A row starts with its *fingerprint*, the hash bits that the row's position does not imply. Each column
//! follows in its smallest [`Encoding`].

use std::sync::Arc;

use arrow::array::{ArrayRef, Int8Array, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use plimsoll_page::{
    Column, Integer, MAX_INLINE_LENGTH, Strings, StringsBuilder, ValueRange, Values, extend_from_words,
    hash_rows, match_physical_type, match_values, unmix, vectorize,
};

use super::dictionary::Dictionary;
use super::row::{Field, Row, Rows};

pub const MAX_COPIED_ROW_BYTES: usize = 64;
/// The bytes after the last string, which let any string be read as a whole block.
const STRING_PADDING_BYTES: usize = plimsoll_page::STRING_COPY_BYTES;
/// Linux maps nothing above this many address bits unless a process asks for it.
const ADDRESS_BITS: u32 = 48;
/// The hash bits that select one of the 32 slots of a directory bucket.
pub const SLOT_BITS: u32 = 5;
/// The fingerprint bits of a hash that replaces no key. Distinct keys then hardly ever share a run.
const INEXACT_FINGERPRINT_BITS: u32 = 35;
const MAX_ROWS_PER_BUCKET: u64 = 6;
/// Strings stand in their rows if they have at most the first length, and differ by at most the second.
const INLINE_STRING_LIMITS: [(i128, i128); 2] = [(24, 24), (64, 8)];

enum Encoding {
    /// The column is the last key, and is recovered from the hash and the other keys.
    Hash,
    /// An offset from the column's minimum, in as few bits as its range needs.
    Packed {
        base: i64,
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

enum StringContent {
    /// Each field but the last has 8 bytes.
    Inline(Vec<Field>),
    /// The address of the bytes, which the table owns.
    Address(Field),
}

impl Encoding {
    fn choose(column: &ColumnSummary, allocate: &mut impl FnMut(u32) -> Field) -> Self {
        let (range, is_string) = (&column.range, Strings::is_string_type(column.data_type));
        match (range.get_base_and_width(), &column.dictionary) {
            (None, _) => Self::Wide { low: allocate(64), high: allocate(64) },
            // Decoding an integer is worth a byte.
            (Some((_, width)), Some(dictionary)) if is_string || dictionary.get_code_width() + 8 <= width => {
                Self::Code { dictionary: dictionary.clone(), code: allocate(dictionary.get_code_width()) }
            }
            (Some((base, width)), _) if !is_string => Self::Packed { base, offset: allocate(width) },
            (Some((min_length, width)), _) => {
                let (length, max_length) = (allocate(width), range.max.max(0));
                let is_within =
                    |(limit, spread)| max_length <= limit && max_length - i128::from(min_length) <= spread;
                let content = if INLINE_STRING_LIMITS.into_iter().any(is_within) {
                    let widths =
                        (0..max_length).step_by(8).map(|start| 8 * (max_length - start).min(8) as u32);
                    StringContent::Inline(widths.map(allocate).collect())
                } else {
                    StringContent::Address(allocate(ADDRESS_BITS))
                };
                Self::String { min_length, length, content }
            }
        }
    }
}

/// What is known about all values of a column.
pub struct ColumnSummary<'a> {
    pub data_type: &'a DataType,
    pub range: ValueRange,
    pub dictionary: Option<Arc<Dictionary>>,
    pub is_in_hash: bool,
}

struct ColumnLayout {
    data_type: DataType,
    encoding: Encoding,
    validity: Option<Field>,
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
    /// Suits tables of about `row_count` rows whose hashes share `partition_bits`, which must be positive.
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
                (&Encoding::Packed { base, offset }, values) => match_values!(values,
                    integers => offset.write(rows, stride, integers.iter().map(move |value| value.to_word().wrapping_sub(base) as u64)),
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
            Encoding::Packed { base, offset } => match_physical_type!(&layout.data_type,
                Native => gather_integers::<Native>(rows, base, offset),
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

impl StringContent {
    /// `data` must have the capacity for the strings that rows address.
    fn write_strings(&self, rows: &mut [u8], stride: usize, strings: &Strings, data: &mut Vec<u8>) {
        let values = (0..strings.iterate_lengths().count()).map(|row| strings.get_bytes(row));
        match self {
            Self::Inline(fields) => {
                for (index, field) in fields.iter().enumerate() {
                    field.write(rows, stride, values.clone().map(|bytes| read_word(bytes, 8 * index)));
                }
            }
            Self::Address(field) => {
                let start = data.as_ptr().expose_provenance() as u64;
                assert!(
                    (start + data.capacity() as u64) >> ADDRESS_BITS == 0,
                    "address {start:#x} does not fit in a row"
                );
                let append_string = |bytes| {
                    let address = start + data.len() as u64;
                    data.extend_from_slice(bytes);
                    address
                };
                field.write(rows, stride, values.map(append_string));
            }
        }
    }

    /// `lengths` has 0 for NULL.
    fn gather_strings(&self, rows: &(impl Rows + ?Sized), lengths: &[usize]) -> Values {
        let mut builder = StringsBuilder::with_capacity(lengths.len());
        builder.reserve_bytes(lengths.iter().filter(|&&length| length > MAX_INLINE_LENGTH).sum());
        match self {
            Self::Inline(fields) => {
                let mut words = vec![0u64; lengths.len() * fields.len() + STRING_PADDING_BYTES / 8];
                for (index, &field) in fields.iter().enumerate() {
                    rows.read_field(field)
                        .enumerate()
                        .for_each(|(row, word)| words[row * fields.len() + index] = word.to_le());
                }
                for (row, &length) in lengths.iter().enumerate() {
                    builder.push_prefix(bytemuck::cast_slice(&words[row * fields.len()..]), length);
                }
            }
            Self::Address(field) => {
                let list_starts = || {
                    rows.read_field(*field)
                        .map(|start| std::ptr::with_exposed_provenance::<u8>(start as usize))
                };
                for start in list_starts() {
                    plimsoll_page::prefetch(start);
                    plimsoll_page::prefetch(start.wrapping_add(STRING_PADDING_BYTES - 1));
                }
                for (start, &length) in list_starts().zip(lengths) {
                    // SAFETY: `write_strings` stored the address of `length` bytes in a padded buffer that the
                    // row's table owns. For a NULL the length is 0, and the address is within that buffer too.
                    let bytes = unsafe { std::slice::from_raw_parts(start, length + STRING_PADDING_BYTES) };
                    builder.push_prefix(bytes, length);
                }
            }
        }
        builder.finish()
    }
}

/// Returns the 8 bytes at `offset`, padded with zeros.
#[inline(always)]
fn read_word(bytes: &[u8], offset: usize) -> u64 {
    let end = bytes.len().min(offset + 8);
    match bytes[..end].last_chunk() {
        Some(&word) => u64::from_le_bytes(word).unbounded_shr(8 * (offset + 8 - end) as u32),
        None => bytes.iter().skip(offset).rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

fn gather_integers<T: Integer>(rows: &(impl Rows + ?Sized), base: i64, offset: Field) -> Values {
    let mut values = Vec::new();
    extend_from_words(
        &mut values,
        rows.read_field(offset).map(move |offset| base.wrapping_add(offset as i64)),
    );
    T::wrap_values(values)
}
