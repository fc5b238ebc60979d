//! Group keys as a fixed number of 64-bit words, so that lookup specializes by word count alone.
//!
//! Bit 0 of the first word is always set, which tells a group from an empty slot. Each column has a NULL bit
//! and a value, and narrow fields share words. A short string is its inline view, and a long one is its length
//! and interned offset. The value of a NULL is zero.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use plimsoll_page::format::get_bit_mask;
use plimsoll_page::{
    Column, Integer, MAX_INLINE_LENGTH, Strings, StringsBuilder, Values, get_decoded_width,
    match_physical_type, match_values, vectorize,
};

use super::interner::Interner;

#[derive(Clone, Copy)]
struct Field {
    word: usize,
    shift: u32,
    /// 128 for two whole words.
    width: u32,
}

impl Field {
    /// Takes the first free position, given the bits that each word has used so far.
    fn allocate(used_bits: &mut Vec<u32>, width: u32) -> Self {
        let word = used_bits.iter().position(|used| used + width <= 64).unwrap_or(used_bits.len());
        used_bits
            .resize(used_bits.len().max(word + width.div_ceil(64) as usize), if width > 64 { 64 } else { 0 });
        let shift = used_bits[word] % 64;
        used_bits[word] = (used_bits[word] + width).min(64);
        Self { word, shift, width }
    }

    fn read_wide(self, key: &[u64]) -> u128 {
        u128::from(key[self.word]) | u128::from(key[self.word + 1]) << 64
    }

    fn write_wide(self, key: &mut [u64], value: u128) {
        key[self.word..][..2].copy_from_slice(&[value as u64, (value >> 64) as u64]);
    }
}

struct KeyColumn {
    data_type: DataType,
    is_null: Field,
    value: Field,
}

pub struct KeyCodec {
    columns: Vec<KeyColumn>,
    word_count: usize,
    pub interner: Interner,
}

impl KeyCodec {
    pub fn new(key_types: &[DataType]) -> Self {
        let mut used_bits = vec![1];
        let columns = key_types.iter().map(|data_type| KeyColumn {
            data_type: data_type.clone(),
            is_null: Field::allocate(&mut used_bits, 1),
            value: Field::allocate(&mut used_bits, 8 * get_decoded_width(data_type) as u32),
        });
        Self { columns: columns.collect(), word_count: used_bits.len(), interner: Interner::default() }
    }

    pub fn get_word_count(&self) -> usize {
        self.word_count
    }

    /// Returns the count and the total length of the strings that encoding `rows` interns.
    pub fn measure_long_strings(keys: &[Column], rows: Range<usize>) -> (usize, usize) {
        let strings = keys
            .iter()
            .filter_map(|key| if let Values::Strings(strings) = &key.values { Some(strings) } else { None });
        let lengths = strings.flat_map(|strings| strings.iterate_lengths_in(rows.clone()));
        lengths
            .filter(|&length| length > MAX_INLINE_LENGTH)
            .fold((0, 0), |(count, total), length| (count + 1, total + length))
    }

    /// Replaces `words` with the keys of `rows`.
    pub fn encode(&mut self, keys: &[Column], rows: Range<usize>, words: &mut Vec<u64>) {
        let word_count = self.word_count;
        words.clear();
        words.resize(rows.len() * word_count, u64::from(word_count == 1));
        if word_count > 1 {
            words.iter_mut().step_by(word_count).for_each(|word| *word = 1);
        }
        for (key, &KeyColumn { is_null, value: field, .. }) in keys.iter().zip(&self.columns) {
            let encoded_rows = words.chunks_exact_mut(word_count).zip(rows.clone());
            match &key.values {
                Values::I128(values) if field.width == 128 => {
                    encoded_rows.for_each(|(words, row)| field.write_wide(words, values[row] as u128))
                }
                values => match_values!(values,
                    integers => encode_integers(&integers[rows.clone()], field, words, word_count),
                    strings => {
                        for (words, row) in encoded_rows {
                            let view = strings.get_inline_view(row);
                            field.write_wide(words, view.unwrap_or_else(|| strings.get_bytes(row).len() as u128));
                        }
                        self.interner.intern_strings(strings, rows.clone(), |row, offset| {
                            words[(row - rows.start) * word_count + field.word + 1] = offset
                        });
                    },
                ),
            }
            if key.has_nulls_in(rows.clone()) {
                for (words, _) in words
                    .chunks_exact_mut(word_count)
                    .zip(rows.clone())
                    .filter(|(_, row)| !key.is_valid(*row))
                {
                    match field.width {
                        128 => field.write_wide(words, 0),
                        width => words[field.word] &= !(get_bit_mask(width) << field.shift),
                    }
                    words[is_null.word] |= 1 << is_null.shift;
                }
            }
        }
    }

    /// Returns the total length of the strings in a key.
    pub fn get_string_bytes(&self, key: &[u64]) -> usize {
        let strings = self.columns.iter().filter(|column| Strings::is_string_type(&column.data_type));
        strings.map(|column| key[column.value.word] as u32 as usize).sum()
    }

    /// Decodes the keys that start at the given offsets of `words`.
    pub fn decode(&self, words: &[u64], offsets: &[u32]) -> Vec<ArrayRef> {
        let decode_column = |&KeyColumn { ref data_type, is_null, value: field }: &KeyColumn| {
            let keys = offsets.iter().map(|&offset| &words[offset as usize..]);
            let values = match_physical_type!(data_type,
                Native => match field.width {
                    128 => i128::wrap_values(keys.map(|key| field.read_wide(key) as i128).collect()),
                    _ => Native::wrap_values(keys.map(|key| Native::from_word((key[field.word] >> field.shift) as i64)).collect()),
                },
                _ => self.decode_strings(keys.map(|key| field.read_wide(key))),
            );
            let is_valid =
                |index: usize| words[offsets[index] as usize + is_null.word] >> is_null.shift & 1 == 0;
            let nulls = Some(NullBuffer::new(BooleanBuffer::collect_bool(offsets.len(), is_valid)))
                .filter(|nulls| nulls.null_count() > 0);
            Column { values, nulls }.into_array(data_type)
        };
        self.columns.iter().map(decode_column).collect()
    }

    fn decode_strings(&self, views: impl ExactSizeIterator<Item = u128> + Clone) -> Values {
        for view in views.clone().filter(|&view| view as u32 as usize > MAX_INLINE_LENGTH) {
            self.interner.prefetch_string((view >> 64) as u64, view as u32 as usize);
        }
        let mut builder = StringsBuilder::with_capacity(views.len());
        for view in views {
            match view as u32 as usize {
                length @ ..=MAX_INLINE_LENGTH => builder.push_prefix(&(view >> 32).to_le_bytes(), length),
                length => builder.push_prefix(self.interner.get_suffix((view >> 64) as u64), length),
            }
        }
        builder.finish()
    }
}

fn encode_integers<T: Integer>(values: &[T], field: Field, words: &mut [u64], word_count: usize) {
    vectorize! {
        let (field, mask) = (field, get_bit_mask(field.width));
        let encode = |value: &T| (value.to_word() as u64 & mask) << field.shift;
        match word_count {
            1 => words.iter_mut().zip(values).for_each(|(key, value)| *key |= encode(value)),
            _ => words.chunks_exact_mut(word_count).zip(values).for_each(|(key, value)| key[field.word] |= encode(value)),
        }
    }
}
