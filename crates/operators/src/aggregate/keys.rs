//! Group keys as a fixed number of 64-bit words, so that lookup specializes by word count alone.
//!
//! Each column has a NULL bit and a value, and narrow fields share words. A string is its length and its zero-padded
//! bytes, in a field as wide as the first batch needs. A longer one is its interned offset. The value of a NULL is zero.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use plimsoll_page::format::get_bit_mask;
use plimsoll_page::{
    Column, Integer, MAX_INLINE_LENGTH, Strings, StringsBuilder, Values, get_decoded_width,
    match_physical_type, match_values,
};

use super::interner::Interner;

const MAX_STRING_WORDS: usize = 5;
const MAX_EMBEDDED_LENGTH: usize = 8 * MAX_STRING_WORDS - 1;
/// The value of the length field for an interned string.
const INTERNED_MARKER: u64 = 63;

/// By length, the bits of a string's bytes.
static STRING_MASKS: [[u64; MAX_STRING_WORDS]; MAX_EMBEDDED_LENGTH + 1] = {
    let (mut masks, mut index) = ([[0; _]; _], 0);
    while index < MAX_EMBEDDED_LENGTH {
        masks[index + 1] = masks[index];
        masks[index + 1][index / 8] |= 0xFF << (index % 8 * 8);
        index += 1;
    }
    masks
};

/// One key column of a batch.
pub struct KeyInput {
    column: Column,
    /// 0 unless the column has strings.
    max_length: usize,
}

impl KeyInput {
    pub fn new(array: &ArrayRef) -> Self {
        let column = Column::from_key_array(array);
        let max_length =
            if let Values::Strings(strings) = &column.values { strings.get_max_length() } else { 0 };
        Self { column, max_length }
    }
}

/// Bits within one word.
#[derive(Clone, Copy)]
struct Field {
    word: u32,
    shift: u8,
    width: u8,
}

impl Field {
    /// Takes the first free position, given the bits that each word has used so far.
    fn allocate(used_bits: &mut Vec<u8>, width: u8) -> Self {
        let word = used_bits.iter().position(|used| used + width <= 64).unwrap_or(used_bits.len());
        used_bits.resize(used_bits.len().max(word + 1), 0);
        let shift = used_bits[word] % 64;
        used_bits[word] += width;
        Self { word: word as u32, shift, width }
    }

    #[inline(always)]
    fn read_bits(self, key: &[u64]) -> u64 {
        key[self.word as usize] >> self.shift & get_bit_mask(self.width.into())
    }

    /// The field must be 0, and `value` must fit.
    #[inline(always)]
    fn set_bits(self, key: &mut [u64], value: u64) {
        key[self.word as usize] |= value << self.shift;
    }
}

struct KeyColumn {
    data_type: DataType,
    is_null: Field,
    /// A value's leading bytes take whole words, and the others are in `tail`.
    whole_words: Range<usize>,
    tail: Field,
    /// Empty unless the column has strings.
    length: Field,
}

impl KeyColumn {
    fn get_value_bytes(&self) -> usize {
        8 * self.whole_words.len() + usize::from(self.tail.width / 8)
    }

    fn encode_integers<T: Integer>(&self, values: &[T], keys: std::slice::ChunksExactMut<u64>) {
        let (tail, first_word) = (self.tail, self.whole_words.start);
        for (key, &value) in keys.zip(values) {
            match size_of::<T>() {
                16 => key[first_word..][..2]
                    .copy_from_slice(&[value.to_word() as u64, (value.into() >> 64) as u64]),
                8 => key[first_word] = value.to_word() as u64,
                width => tail.set_bits(key, value.to_word() as u64 & get_bit_mask(8 * width as u32)),
            }
        }
    }

    fn decode_integer<T: Integer>(&self, key: &[u64]) -> T {
        match size_of::<T>() {
            16 => bytemuck::cast(
                u128::from(key[self.whole_words.start]) | u128::from(key[self.whole_words.start + 1]) << 64,
            ),
            8 => T::from_word(key[self.whole_words.start] as i64),
            _ => T::from_word(self.tail.read_bits(key) as i64),
        }
    }

    /// Leaves the offsets of interned strings 0. `WORD_COUNT` is the length of `self.whole_words`.
    fn encode_strings<const WORD_COUNT: usize>(
        &self,
        strings: &Strings,
        rows: Range<usize>,
        keys: std::slice::ChunksExactMut<u64>,
    ) {
        let (tail, length_field, first_word) = (self.tail, self.length, self.whole_words.start);
        let (buffers, max_length) = (strings.get_data_buffers(), self.get_value_bytes());
        for (key, &view) in keys.zip(&strings.get_views()[rows]) {
            let (length, mut words) = (view as u32 as usize, [0; MAX_STRING_WORDS]);
            if length > max_length {
                length_field.set_bits(key, INTERNED_MARKER);
                continue;
            } else if length <= MAX_INLINE_LENGTH {
                words[..2].copy_from_slice(&[(view >> 32) as u64, (view >> 96) as u64]);
            } else {
                let (suffix, mut padded) =
                    (&buffers[(view >> 64) as u32 as usize][(view >> 96) as usize..], None);
                let bytes = suffix.first_chunk::<{ 8 * MAX_STRING_WORDS }>().unwrap_or_else(|| {
                    let padded = padded.insert([0; _]);
                    padded[..suffix.len()].copy_from_slice(suffix);
                    padded
                });
                for index in 0..=WORD_COUNT {
                    words[index] =
                        u64::from_le_bytes(bytes.as_chunks().0[index]) & STRING_MASKS[length][index];
                }
            }
            key[first_word..][..WORD_COUNT].copy_from_slice(&words[..WORD_COUNT]);
            tail.set_bits(key, words[WORD_COUNT]);
            length_field.set_bits(key, length as u64);
        }
    }

    #[inline(always)]
    fn get_interned_offset(&self, key: &[u64]) -> Option<u64> {
        (self.length.read_bits(key) == INTERNED_MARKER).then(|| key[self.whole_words.start])
    }
}

pub struct KeyCodec {
    columns: Vec<KeyColumn>,
    word_count: usize,
    has_nulls: bool,
    pub interner: Interner,
}

impl KeyCodec {
    /// Returns a codec whose fields suit the strings of `first_keys`, which may be empty.
    pub fn new(key_types: &[DataType], first_keys: &[KeyInput]) -> Self {
        let mut used_bits = vec![0];
        let columns = key_types.iter().enumerate().map(|(index, data_type)| {
            let is_string = Strings::is_string_type(data_type);
            let value_bytes = match first_keys.get(index).map_or(usize::MAX, |key| key.max_length) {
                _ if !is_string => get_decoded_width(data_type),
                max_length @ ..=MAX_EMBEDDED_LENGTH => (max_length + 1).clamp(8, MAX_EMBEDDED_LENGTH),
                _ => MAX_INLINE_LENGTH,
            };
            let widths = [1, value_bytes as u8 % 8 * 8, if is_string { 6 } else { 0 }];
            let [is_null, tail, length] = widths.map(|width| Field::allocate(&mut used_bits, width));
            let whole_words = used_bits.len()..used_bits.len() + value_bytes / 8;
            used_bits.resize(whole_words.end, 64);
            KeyColumn { data_type: data_type.clone(), is_null, whole_words, tail, length }
        });
        Self {
            columns: columns.collect(),
            word_count: used_bits.len(),
            has_nulls: false,
            interner: Interner::default(),
        }
    }

    pub fn get_word_count(&self) -> usize {
        self.word_count
    }

    /// Returns the count and the total length of the strings that encoding `rows` interns.
    pub fn measure_long_strings(&self, keys: &[KeyInput], rows: Range<usize>) -> (usize, usize) {
        let (mut count, mut total_length) = (0, 0);
        for (key, max_length) in keys.iter().zip(self.columns.iter().map(KeyColumn::get_value_bytes)) {
            if let Values::Strings(strings) = &key.column.values
                && key.max_length > max_length
            {
                for length in strings.iterate_lengths_in(rows.clone()).filter(|&length| length > max_length) {
                    (count, total_length) = (count + 1, total_length + length);
                }
            }
        }
        (count, total_length)
    }

    /// Replaces `words` with the keys of `rows`.
    pub fn encode(&mut self, keys: &[KeyInput], rows: Range<usize>, words: &mut Vec<u64>) {
        let word_count = self.word_count;
        words.clear();
        words.resize(rows.len() * word_count, 0);
        for (KeyInput { column: input, max_length }, column) in keys.iter().zip(&self.columns) {
            let encoded_keys = words.chunks_exact_mut(word_count);
            match_values!(&input.values,
                integers => column.encode_integers(&integers[rows.clone()], encoded_keys),
                strings => {
                    let encode_strings = match column.whole_words.len() {
                        1 => KeyColumn::encode_strings::<1>,
                        2 => KeyColumn::encode_strings::<2>,
                        3 => KeyColumn::encode_strings::<3>,
                        _ => KeyColumn::encode_strings::<{ MAX_STRING_WORDS - 1 }>,
                    };
                    encode_strings(column, strings, rows.clone(), encoded_keys);
                    if *max_length > column.get_value_bytes() {
                        self.interner.intern_strings(strings, rows.clone(), column.get_value_bytes(), |row, offset| {
                            words[(row - rows.start) * word_count + column.whole_words.start] = offset
                        });
                    }
                },
            );
            if let Some(nulls) = input.nulls.as_ref().filter(|_| input.has_nulls_in(rows.clone())) {
                self.has_nulls = true;
                for index in (!&nulls.inner().slice(rows.start, rows.len())).set_indices() {
                    let key = &mut words[index * word_count..];
                    key[column.whole_words.clone()].fill(0);
                    for field in [column.tail, column.length] {
                        key[field.word as usize] ^= field.read_bits(key) << field.shift;
                    }
                    column.is_null.set_bits(key, 1);
                }
            }
        }
    }

    fn list_string_columns(&self) -> impl Iterator<Item = &KeyColumn> {
        self.columns.iter().filter(|column| column.length.width > 0)
    }

    /// Bounds the total length of the strings in any key.
    pub fn bound_string_bytes(&self) -> usize {
        self.list_string_columns().map(|column| column.get_value_bytes().max(self.interner.max_length)).sum()
    }

    /// Returns the total length of the strings in `key`.
    pub fn get_string_bytes(&self, key: &[u64]) -> usize {
        let get_length = |column: &KeyColumn| match column.get_interned_offset(key) {
            Some(offset) => self.interner.get_length(offset),
            None => column.length.read_bits(key) as usize,
        };
        self.list_string_columns().map(get_length).sum()
    }

    /// Decodes the keys that start at the given offsets of `words`.
    pub fn decode(&self, words: &[u64], offsets: &[u32]) -> Vec<ArrayRef> {
        let decode_column = |column: &KeyColumn| {
            let keys = offsets.iter().map(|&offset| &words[offset as usize..]);
            let values = match_physical_type!(&column.data_type,
                Native => Native::wrap_values(keys.map(|key| column.decode_integer(key)).collect()),
                _ => self.decode_strings(column, keys),
            );
            let is_valid = |index: usize| column.is_null.read_bits(&words[offsets[index] as usize..]) == 0;
            let nulls =
                self.has_nulls.then(|| NullBuffer::new(BooleanBuffer::collect_bool(offsets.len(), is_valid)));
            Column { values, nulls: nulls.filter(|nulls| nulls.null_count() > 0) }
                .into_array(&column.data_type)
        };
        self.columns.iter().map(decode_column).collect()
    }

    fn decode_strings<'a>(
        &self,
        column: &KeyColumn,
        keys: impl ExactSizeIterator<Item = &'a [u64]> + Clone,
    ) -> Values {
        if self.interner.max_length > 0 {
            let offsets = keys.clone().filter_map(|key| column.get_interned_offset(key));
            offsets.for_each(|offset| self.interner.prefetch_string(offset, 64));
        }
        let mut builder = StringsBuilder::with_capacity(keys.len());
        if column.get_value_bytes() > MAX_INLINE_LENGTH {
            builder.reserve_bytes(keys.len() * column.get_value_bytes());
        }
        // A load that spans several recent stores would wait for them, so all strings are assembled first.
        let assemble_string = |key: &[u64]| {
            let (whole_words, tail) = (&key[column.whole_words.clone()], column.tail.read_bits(key));
            std::array::from_fn(|index| whole_words.get(index).unwrap_or(&tail).to_le_bytes())
        };
        let embedded: Vec<[_; MAX_STRING_WORDS]> = keys.clone().map(assemble_string).collect();
        for (key, bytes) in keys.zip(&embedded) {
            let (bytes, length) = match column.get_interned_offset(key) {
                Some(offset) => (self.interner.get_suffix(offset), self.interner.get_length(offset)),
                None => (bytes.as_flattened(), column.length.read_bits(key) as usize),
            };
            builder.push_prefix(bytes, length);
        }
        builder.finish()
    }
}
