//! Maps group keys to dense group numbers.
//!
//! Every key is a fixed number of 64-bit words, so lookup specializes by word count alone. Narrow values
//! share words. A short string is its inline view, and a long one is its length and interned offset. NULL is
//! a zero value plus a bit in trailing words, which are added only when the first NULL key arrives.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use plimsoll_page::format::get_bit_mask;
use plimsoll_page::{
    Column, Integer, MAX_INLINE_LENGTH, Strings, StringsBuilder, Values, get_decoded_width,
    match_physical_type, match_values, prefetch, vectorize,
};

use super::interner::Interner;

/// The most rows in one call of [`GroupIndex::find_or_insert`].
pub const BLOCK_ROWS: usize = 1024;
pub const MAX_GROUP_COUNT: usize = 1 << 23;
/// A slot is 0 if empty. Otherwise it holds hash bits under this mask, and the group number plus 1.
const TAG_MASK: u32 = 0xFF00_0000;
const SLOTS_PER_GROUP: usize = 2;

/// The position of one key column in a key.
#[derive(Clone, Copy)]
struct Field {
    word: usize,
    shift: u32,
}

pub struct GroupIndex {
    fields: Vec<Field>,
    value_word_count: usize,
    /// The words of one key, NULL bits included.
    word_count: usize,
    words: Vec<u64>,
    slots: Vec<u32>,
    group_count: usize,
    interner: Interner,
}

/// What a block of rows needs from the index beyond room for its groups.
pub struct KeyDemand {
    word_count: usize,
    long_string_count: usize,
    long_string_bytes: usize,
}

impl GroupIndex {
    pub fn new(key_types: &[DataType]) -> Self {
        let mut used_bits: Vec<u32> = Vec::new();
        let fields = key_types
            .iter()
            .map(|data_type| {
                let bits = 8 * get_decoded_width(data_type) as u32;
                let word = used_bits.iter().position(|used| used + bits <= 64).unwrap_or(used_bits.len());
                used_bits.resize(
                    used_bits.len().max(word + bits.div_ceil(64) as usize),
                    if bits > 64 { 64 } else { 0 },
                );
                let shift = used_bits[word] % 64;
                used_bits[word] = (used_bits[word] + bits).min(64);
                Field { word, shift }
            })
            .collect();
        Self {
            fields,
            value_word_count: used_bits.len(),
            word_count: used_bits.len(),
            words: Vec::new(),
            slots: Vec::new(),
            group_count: 0,
            interner: Interner::default(),
        }
    }

    pub fn get_group_count(&self) -> usize {
        self.group_count
    }

    pub fn get_capacity(&self) -> usize {
        self.slots.len() / SLOTS_PER_GROUP
    }

    pub fn get_allocated_bytes(&self) -> usize {
        8 * self.words.capacity() + 4 * self.slots.capacity() + self.interner.get_allocated_bytes()
    }

    pub fn measure_demand(&self, keys: &[Column], rows: Range<usize>) -> KeyDemand {
        let mut demand =
            KeyDemand { word_count: self.word_count, long_string_count: 0, long_string_bytes: 0 };
        for key in keys {
            if key.has_nulls_in(rows.clone()) {
                demand.word_count = self.value_word_count + keys.len().div_ceil(64);
            }
            if let Values::Strings(strings) = &key.values {
                for length in
                    strings.iterate_lengths_in(rows.clone()).filter(|&length| length > MAX_INLINE_LENGTH)
                {
                    demand.long_string_count += 1;
                    demand.long_string_bytes += length;
                }
            }
        }
        demand
    }

    /// Bounds the bytes that [`Self::reserve`] allocates.
    pub fn bound_growth_bytes(&self, capacity: usize, demand: &KeyDemand) -> usize {
        let group_bytes = if self.needs_rebuild(capacity, demand) {
            8 * demand.word_count + 4 * SLOTS_PER_GROUP
        } else {
            0
        };
        capacity * group_bytes
            + self.interner.bound_growth_bytes(demand.long_string_count, demand.long_string_bytes)
    }

    /// Makes room for `demand` and for `capacity` groups, which is a power of two.
    pub fn reserve(&mut self, capacity: usize, demand: &KeyDemand) {
        self.interner.reserve(demand.long_string_count, demand.long_string_bytes);
        if !self.needs_rebuild(capacity, demand) {
            return;
        }
        let mut words = Vec::with_capacity(capacity * demand.word_count);
        if demand.word_count == self.word_count {
            words.extend_from_slice(&self.words);
        } else {
            for key in self.words.chunks_exact(self.word_count) {
                words.extend(key.iter().copied().chain(std::iter::repeat(0)).take(demand.word_count));
            }
        }
        (self.words, self.word_count) = (words, demand.word_count);
        self.slots = vec![0; capacity * SLOTS_PER_GROUP];
        let mask = self.slots.len() - 1;
        for (key, entry) in self.words.chunks_exact(self.word_count.max(1)).zip(1..) {
            let hash = hash_key(key);
            let mut position = hash as usize & mask;
            while self.slots[position] != 0 {
                position = (position + 1) & mask;
            }
            self.slots[position] = get_tag(hash) | entry;
        }
    }

    /// Frees the lookup structure. Afterwards the index can only emit its keys.
    pub fn release_slots(&mut self) {
        self.slots = Vec::new();
    }

    /// Writes the group of each row to `groups`. The rows' demand and groups must have been reserved.
    pub fn find_or_insert(&mut self, keys: &[Column], rows: Range<usize>, groups: &mut [u32]) {
        assert!(self.group_count + rows.len() <= self.get_capacity(), "rows exceed the reserved capacity");
        if self.word_count == 0 {
            self.group_count = 1;
            return groups.fill(0);
        }
        let words = self.encode_keys(keys, rows);
        match self.word_count {
            1 => self.look_up::<1>(&words, groups),
            2 => self.look_up::<2>(&words, groups),
            3 => self.look_up::<3>(&words, groups),
            4 => self.look_up::<4>(&words, groups),
            _ => self.look_up::<0>(&words, groups),
        }
    }

    /// Returns the total length of the strings in a group's key.
    pub fn get_string_bytes(&self, key_types: &[DataType], group: usize) -> usize {
        let string_fields =
            self.fields.iter().zip(key_types).filter(|(_, data_type)| Strings::is_string_type(data_type));
        string_fields.map(|(field, _)| self.words[group * self.word_count + field.word] as u32 as usize).sum()
    }

    pub fn emit_keys(&self, key_types: &[DataType], groups: Range<usize>) -> Vec<ArrayRef> {
        let words = &self.words[groups.start * self.word_count..groups.end * self.word_count];
        let emit_column = |(column, (field, data_type)): (usize, (&Field, &DataType))| {
            let keys = words.chunks_exact(self.word_count);
            let read_wide = |key: &[u64]| u128::from(key[field.word]) | u128::from(key[field.word + 1]) << 64;
            let values = match_physical_type!(data_type,
                Native => match size_of::<Native>() {
                    16 => i128::wrap_values(keys.map(|key| read_wide(key) as i128).collect()),
                    _ => Native::wrap_values(keys.map(|key| Native::from_word((key[field.word] >> field.shift) as i64)).collect()),
                },
                _ => self.decode_strings(keys.map(read_wide)),
            );
            let nulls = (self.word_count > self.value_word_count).then(|| {
                NullBuffer::new(BooleanBuffer::collect_bool(groups.len(), |index| {
                    words[index * self.word_count + self.value_word_count + column / 64] >> (column % 64) & 1
                        == 0
                }))
            });
            Column { values, nulls }.into_array(data_type)
        };
        self.fields.iter().zip(key_types).enumerate().map(emit_column).collect()
    }

    fn decode_strings(&self, views: impl ExactSizeIterator<Item = u128>) -> Values {
        let mut builder = StringsBuilder::with_capacity(views.len());
        for view in views {
            match view as u32 as usize {
                length @ ..=MAX_INLINE_LENGTH => builder.push_prefix(&(view >> 32).to_le_bytes(), length),
                length => builder.push_prefix(self.interner.get_suffix((view >> 64) as u64), length),
            }
        }
        builder.finish()
    }

    fn needs_rebuild(&self, capacity: usize, demand: &KeyDemand) -> bool {
        capacity != self.get_capacity() || demand.word_count != self.word_count
    }

    fn encode_keys(&mut self, keys: &[Column], rows: Range<usize>) -> Vec<u64> {
        let word_count = self.word_count;
        let mut words = vec![0; rows.len() * word_count];
        for (column, (key, field)) in keys.iter().zip(&self.fields).enumerate() {
            let write_wide = |key: &mut [u64], value: u128| {
                key[field.word..][..2].copy_from_slice(&[value as u64, (value >> 64) as u64])
            };
            let width = match &key.values {
                Values::I128(values) => {
                    words
                        .chunks_exact_mut(word_count)
                        .zip(&values[rows.clone()])
                        .for_each(|(key, &value)| write_wide(key, value as u128));
                    128
                }
                values => match_values!(values,
                    integers => encode_integers(&integers[rows.clone()], *field, &mut words, word_count),
                    strings => {
                        for (key, row) in words.chunks_exact_mut(word_count).zip(rows.clone()) {
                            write_wide(key, strings.get_inline_view(row).unwrap_or_else(|| {
                                let bytes = strings.get_bytes(row);
                                bytes.len() as u128 | u128::from(self.interner.intern(bytes)) << 64
                            }));
                        }
                        128
                    },
                ),
            };
            if key.has_nulls_in(rows.clone()) {
                for (words, _) in words
                    .chunks_exact_mut(word_count)
                    .zip(rows.clone())
                    .filter(|(_, row)| !key.is_valid(*row))
                {
                    match width {
                        128 => write_wide(words, 0),
                        _ => words[field.word] &= !(get_bit_mask(width) << field.shift),
                    }
                    words[self.value_word_count + column / 64] |= 1 << (column % 64);
                }
            }
        }
        words
    }

    /// `WORD_COUNT` is the key's word count, or 0 to read it at run time.
    fn look_up<const WORD_COUNT: usize>(&mut self, keys: &[u64], groups: &mut [u32]) {
        let dynamic_word_count = self.word_count;
        let (slots, words) = (&mut self.slots[..], &mut self.words);
        vectorize! {
            let word_count = if WORD_COUNT == 0 { dynamic_word_count } else { WORD_COUNT };
            let mask = slots.len() - 1;
            let mut hashes = [0; BLOCK_ROWS];
            for (hash, key) in hashes.iter_mut().zip(keys.chunks_exact(word_count)) {
                *hash = hash_key(key);
                prefetch(&slots[*hash as usize & mask]);
            }
            for ((key, &hash), group) in keys.chunks_exact(word_count).zip(&hashes).zip(groups) {
                let (tag, mut position) = (get_tag(hash), hash as usize & mask);
                *group = loop {
                    let slot = slots[position];
                    let candidate = (slot ^ tag).wrapping_sub(1);
                    if candidate < MAX_GROUP_COUNT as u32 {
                        let stored = &words[candidate as usize * word_count..][..word_count];
                        if stored.iter().zip(key).fold(0, |difference, (a, b)| difference | (a ^ b)) == 0 {
                            break candidate;
                        }
                    } else if slot == 0 {
                        let group = (words.len() / word_count) as u32;
                        words.extend_from_slice(key);
                        slots[position] = tag | (group + 1);
                        break group;
                    }
                    position = (position + 1) & mask;
                };
            }
        }
        self.group_count = self.words.len() / self.word_count;
    }
}

/// Writes one field of each key, and returns its width in bits.
fn encode_integers<T: Integer>(values: &[T], field: Field, words: &mut [u64], word_count: usize) -> u32 {
    let width = 8 * size_of::<T>() as u32;
    let encode = move |value: T| (value.to_word() as u64 & get_bit_mask(width)) << field.shift;
    vectorize! {
        match word_count {
            1 => words.iter_mut().zip(values).for_each(|(word, &value)| *word |= encode(value)),
            _ => words.chunks_exact_mut(word_count).zip(values).for_each(|(key, &value)| key[field.word] |= encode(value)),
        }
    }
    width
}

/// Independent of the row hash, whose leading bits are equal within a partition.
#[inline(always)]
fn hash_key(key: &[u64]) -> u64 {
    let fold = |word: u64, multiplier: u64| {
        let product = u128::from(word) * u128::from(multiplier);
        product as u64 ^ (product >> 64) as u64
    };
    let hash = key.iter().fold(0x2545_F491_4F6C_DD1D, |hash, word| fold(hash ^ word, 0x9E37_79B9_7F4A_7C15));
    fold(hash, 0xC2B2_AE3D_27D4_EB4F)
}

#[inline(always)]
fn get_tag(hash: u64) -> u32 {
    (hash >> 32) as u32 & TAG_MASK
}
