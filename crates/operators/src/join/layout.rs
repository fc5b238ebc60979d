//! The bit-packed rows of a join's hash tables.
//!
//! A row starts with its *fingerprint*, the hash bits that the row's position does not imply. Each column
//! follows as an offset from the column's minimum, in as few bits as its range needs. An exact hash replaces
//! the key column. A string is its length and the address of its bytes, which the table owns.

use std::marker::PhantomData;

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use plimsoll_page::format::{MAX_SHIFTED_WIDTH, get_bit_mask};
use plimsoll_page::{
    Column, Integer, MAX_INLINE_LENGTH, Strings, StringsBuilder, ValueRange, Values, extend_from_words,
    match_physical_type, match_values, vectorize,
};

/// The bytes after the last row, which let fields be accessed as whole words and rows be copied in blocks.
pub const ROW_PADDING_BYTES: usize = 16;
pub const MAX_COPIED_ROW_BYTES: usize = 64;
/// The bytes after the last string, which let any string be read as a whole block.
const STRING_PADDING_BYTES: usize = plimsoll_page::STRING_COPY_BYTES;
/// Linux maps nothing above this many address bits unless a process asks for it.
const ADDRESS_BITS: u32 = 48;
/// The hash bits that select one of the 32 slots of a directory bucket.
pub const SLOT_BITS: u32 = 5;
/// The fingerprint bits of an inexact hash. Few pairs then reach the key comparison in vain.
const INEXACT_FINGERPRINT_BITS: u32 = 20;
const MAX_ROWS_PER_BUCKET: u64 = 6;

/// The start of a row in a table that lives for `'table`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Row<'table>(*const u8, PhantomData<&'table [u8]>);

impl Row<'_> {
    /// # Safety
    /// Before it is read, `address` must be the start of a row of the layout that reads it, in a buffer that
    /// is immutable for the lifetime, has [`ROW_PADDING_BYTES`], and owns the row's strings.
    #[inline(always)]
    pub unsafe fn new(address: *const u8) -> Self {
        Self(address, PhantomData)
    }

    #[inline(always)]
    pub fn get_address(self) -> *const u8 {
        self.0
    }
}

#[derive(Clone, Copy)]
pub struct Field {
    byte_offset: usize,
    shift: u32,
    mask: u64,
}

impl Field {
    /// Appends a field of `width` bits to a row that has `row_bits` so far.
    fn allocate(row_bits: &mut u32, width: u32) -> Self {
        if width > MAX_SHIFTED_WIDTH {
            *row_bits = row_bits.next_multiple_of(8);
        }
        let start = if width == 0 { 0 } else { *row_bits };
        *row_bits += width;
        Self { byte_offset: start as usize / 8, shift: start % 8, mask: get_bit_mask(width) }
    }

    #[inline(always)]
    pub fn read(self, row: Row) -> u64 {
        // SAFETY: the field starts within the row, and the padding covers the rest of the word.
        let word = unsafe { row.0.add(self.byte_offset).cast::<u64>().read_unaligned() };
        u64::from_le(word) >> self.shift & self.mask
    }

    /// Sets the field, which must be zero, in consecutive rows.
    fn write(self, rows: &mut [u8], stride: usize, values: impl Iterator<Item = u64>) {
        if self.mask == 0 {
            return;
        }
        vectorize! {
            let (field, rows, stride) = (self, rows, stride);
            for (index, value) in values.enumerate() {
                let word = rows[index * stride + field.byte_offset..].first_chunk_mut().expect("rows are padded");
                *word = (u64::from_le_bytes(*word) | (value & field.mask) << field.shift).to_le_bytes();
            }
        }
    }
}

/// Rows whose fields are read one field at a time.
pub trait Rows {
    fn read_field(&self, field: Field) -> impl ExactSizeIterator<Item = u64>;
}

impl Rows for [Row<'_>] {
    #[inline(always)]
    fn read_field(&self, field: Field) -> impl ExactSizeIterator<Item = u64> {
        self.iter().map(move |&row| field.read(row))
    }
}

/// Copies of the 8-byte words that cover the columns of some rows. Reading a field from them vectorizes.
pub struct RowWords<'table> {
    /// Each word's byte offset in a row, and its value in each row.
    words: Vec<(usize, Vec<u64>)>,
    /// The words may hold the addresses of the table's strings.
    table: PhantomData<&'table [u8]>,
}

impl<'table> RowWords<'table> {
    pub fn with_capacity(layout: &RowLayout, row_count: usize) -> Self {
        let words = layout.word_offsets.iter().map(|&offset| (offset, Vec::with_capacity(row_count)));
        Self { words: words.collect(), table: PhantomData }
    }

    #[inline(always)]
    pub fn append_rows(&mut self, rows: impl Iterator<Item = Row<'table>> + Clone) {
        for &mut (byte_offset, ref mut values) in &mut self.words {
            let field = Field { byte_offset, shift: 0, mask: u64::MAX };
            values.extend(rows.clone().map(move |row| field.read(row)));
        }
    }
}

impl Rows for RowWords<'_> {
    #[inline(always)]
    fn read_field(&self, field: Field) -> impl ExactSizeIterator<Item = u64> {
        let index = self.words.partition_point(|&(offset, _)| offset <= field.byte_offset);
        // A field of no bits may precede every word.
        let (offset, values) = &self.words[index.saturating_sub(1)];
        let shift = 8 * field.byte_offset.saturating_sub(*offset) as u32 + field.shift;
        values.iter().map(move |value| value >> shift & field.mask)
    }
}

#[derive(Clone, Copy)]
enum Encoding {
    /// The column is recovered from the exact hash.
    Hash,
    Packed {
        base: i64,
        offset: Field,
    },
    Wide {
        low: Field,
        high: Field,
    },
    String {
        min_length: i64,
        length: Field,
        address: Field,
    },
}

struct ColumnLayout {
    data_type: DataType,
    encoding: Encoding,
    validity: Option<Field>,
}

/// How a hash divides into, from the top: partition, bucket and fingerprint bits, and any that are ignored.
#[derive(Clone, Copy)]
pub struct HashSplit {
    pub partition_bits: u32,
    pub bucket_bits: u32,
    pub fingerprint_bits: u32,
}

impl HashSplit {
    /// Returns the bucket and fingerprint bits, at the top of the word.
    #[inline(always)]
    pub fn get_sort_key(self, hash: u64) -> u64 {
        (hash << self.partition_bits) & !(u64::MAX >> (self.bucket_bits + self.fingerprint_bits))
    }

    #[inline(always)]
    pub fn get_bucket(self, sort_key: u64) -> usize {
        (sort_key >> (64 - self.bucket_bits)) as usize
    }

    #[inline(always)]
    pub fn get_slot(self, sort_key: u64) -> u32 {
        (sort_key << self.bucket_bits >> (64 - SLOT_BITS)) as u32
    }

    #[inline(always)]
    pub fn get_fingerprint(self, sort_key: u64) -> u64 {
        sort_key << self.bucket_bits >> (64 - self.fingerprint_bits)
    }
}

pub struct RowLayout {
    pub split: HashSplit,
    pub fingerprint: Field,
    pub stride: usize,
    /// The ascending byte offsets of one or more words. A column's field lies in the last that starts at or before it.
    word_offsets: Vec<usize>,
    columns: Vec<ColumnLayout>,
}

impl RowLayout {
    /// Lays out tables of about `row_count` rows within `ranges`, whose hashes share `partition_bits`.
    pub fn new(
        types: &[DataType],
        ranges: &[ValueRange],
        exact_key: Option<usize>,
        partition_bits: u32,
        row_count: u64,
    ) -> Self {
        // There are at most 63 bucket and fingerprint bits, since `partition_bits` is positive.
        let bucket_bits = row_count
            .div_ceil(MAX_ROWS_PER_BUCKET)
            .next_power_of_two()
            .ilog2()
            .clamp(1, (64 - SLOT_BITS - partition_bits).min(28));
        let unused_bits = 64 - partition_bits - bucket_bits;
        let fingerprint_bits =
            if exact_key.is_some() { unused_bits } else { unused_bits.min(INEXACT_FINGERPRINT_BITS) };
        let mut row_bits = 0;
        let fingerprint = Field::allocate(&mut row_bits, fingerprint_bits);
        let mut word_offsets = Vec::new();
        let mut allocate = |width| {
            let field = Field::allocate(&mut row_bits, width);
            if width > 0 && word_offsets.last().is_none_or(|offset| row_bits as usize > 8 * (offset + 8)) {
                word_offsets.push(field.byte_offset);
            }
            field
        };
        let columns = types
            .iter()
            .enumerate()
            .map(|(index, data_type)| {
                let range = ranges.get(index).unwrap_or(&ValueRange::EMPTY);
                let encoding = match range.get_base_and_width() {
                    _ if exact_key == Some(index) => Encoding::Hash,
                    Some((min_length, width)) if Strings::is_string_type(data_type) => Encoding::String {
                        min_length,
                        length: allocate(width),
                        address: allocate(ADDRESS_BITS),
                    },
                    Some((base, width)) => Encoding::Packed { base, offset: allocate(width) },
                    None => Encoding::Wide { low: allocate(64), high: allocate(64) },
                };
                let validity = (range.has_nulls && exact_key != Some(index)).then(|| allocate(1));
                ColumnLayout { data_type: data_type.clone(), encoding, validity }
            })
            .collect();
        if word_offsets.is_empty() {
            word_offsets.push(0);
        }
        Self {
            word_offsets,
            split: HashSplit { partition_bits, bucket_bits, fingerprint_bits },
            fingerprint,
            stride: row_bits.div_ceil(8) as usize,
            columns,
        }
    }

    pub fn has_strings(&self) -> bool {
        self.columns.iter().any(|column| matches!(column.encoding, Encoding::String { .. }))
    }

    pub fn is_column_in_hash(&self, column: usize) -> bool {
        matches!(self.columns[column].encoding, Encoding::Hash)
    }

    /// Fills zeroed `rows`, and appends to `strings` the buffers that they point to.
    pub fn write_rows(
        &self,
        rows: &mut [u8],
        sort_keys: &[u64],
        arrays: &[ArrayRef],
        strings: &mut Vec<Vec<u8>>,
    ) {
        let (stride, split) = (self.stride, self.split);
        self.fingerprint.write(rows, stride, sort_keys.iter().map(move |&key| split.get_fingerprint(key)));
        // All columns share one buffer, because each allocation is rounded up. It never grows, so it never moves.
        let lengths =
            arrays.iter().filter_map(|array| Some(Strings::try_from_array(array)?.get_total_length()));
        let capacity = if self.has_strings() { lengths.sum::<usize>() + STRING_PADDING_BYTES } else { 0 };
        let mut data = Vec::<u8>::with_capacity(capacity);
        for (layout, array) in self.columns.iter().zip(arrays) {
            let column = Column::from_array(array);
            if let Some(validity) = layout.validity {
                validity.write(rows, stride, (0..sort_keys.len()).map(|row| column.is_valid(row).into()));
            }
            match (layout.encoding, &column.values) {
                (Encoding::Hash, _) => {}
                (Encoding::Packed { base, offset }, values) => match_values!(values,
                    integers => offset.write(rows, stride, integers.iter().map(move |value| value.to_word().wrapping_sub(base) as u64)),
                    _ => unreachable!("strings are not packed"),
                ),
                (Encoding::Wide { low, high }, Values::I128(values)) => {
                    low.write(rows, stride, values.iter().map(|&value| value as u64));
                    high.write(rows, stride, values.iter().map(|&value| (value >> 64) as u64));
                }
                (Encoding::String { min_length, length, address }, Values::Strings(values)) => {
                    let mut offsets = Vec::with_capacity(sort_keys.len());
                    for row in 0..sort_keys.len() {
                        offsets.push(data.len() as u64);
                        data.extend_from_slice(values.get_bytes(row));
                    }
                    let start = data.as_ptr().expose_provenance() as u64;
                    assert!(
                        (start + capacity as u64) >> ADDRESS_BITS == 0,
                        "address {start:#x} does not fit in a row"
                    );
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
                    address.write(rows, stride, offsets.iter().map(|offset| start + offset));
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
        let stride = self.stride;
        let copy_block = |output: &mut [u8], index: usize, row: Row, offset: usize| {
            // SAFETY: the block starts within the row, and the padding covers the rest.
            let block = unsafe { row.0.add(offset).cast::<[u8; ROW_PADDING_BYTES]>().read() };
            output[index * stride + offset..][..ROW_PADDING_BYTES].copy_from_slice(&block);
        };
        // A block may overrun its row. The next row then overwrites the excess.
        for (index, &row) in rows.iter().enumerate() {
            copy_block(output, index, row, 0);
            let mut offset = ROW_PADDING_BYTES;
            while offset < stride {
                copy_block(output, index, row, offset);
                offset += ROW_PADDING_BYTES;
            }
        }
    }

    /// Returns the total length of the row's strings.
    pub fn get_string_bytes(&self, row: Row) -> usize {
        let get_length = |column: &ColumnLayout| match column.encoding {
            Encoding::String { min_length, length, .. }
                if column.validity.is_none_or(|field| field.read(row) != 0) =>
            {
                min_length as usize + length.read(row) as usize
            }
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
            Encoding::String { min_length, length, address } => {
                let list_starts = || {
                    rows.read_field(address)
                        .map(|start| std::ptr::with_exposed_provenance::<u8>(start as usize))
                };
                let mut lengths: Vec<_> =
                    rows.read_field(length).map(|offset| min_length as usize + offset as usize).collect();
                nulls
                    .iter()
                    .for_each(|nulls| (!nulls.inner()).set_indices().for_each(|row| lengths[row] = 0));
                let mut builder = StringsBuilder::with_capacity(lengths.len());
                builder.reserve_bytes(lengths.iter().filter(|&&length| length > MAX_INLINE_LENGTH).sum());
                for start in list_starts() {
                    plimsoll_page::prefetch(start);
                    plimsoll_page::prefetch(start.wrapping_add(STRING_PADDING_BYTES - 1));
                }
                for (start, length) in list_starts().zip(lengths) {
                    // SAFETY: `write_rows` stored the address of `length` bytes in a padded buffer that the
                    // row's table owns. For a NULL the length is 0, and the address is within that buffer too.
                    let bytes = unsafe { std::slice::from_raw_parts(start, length + STRING_PADDING_BYTES) };
                    builder.push_prefix(bytes, length);
                }
                builder.finish()
            }
        };
        Column { values, nulls }.into_array(&layout.data_type)
    }

    /// Builds the column in the hash from the keys' words.
    pub fn build_key_column(&self, column: usize, words: impl Iterator<Item = u64>) -> ArrayRef {
        let data_type = &self.columns[column].data_type;
        let values = match_physical_type!(data_type,
            Native => Native::wrap_values(words.map(|word| Native::from_word(word as i64)).collect()),
            _ => unreachable!("a string has no exact hash"),
        );
        Column { values, nulls: None }.into_array(data_type)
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
