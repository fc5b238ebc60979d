//! The encodings of a string column's content: see [`crate::format`].

use xxhash_rust::xxh3::xxh3_64;

use crate::hash::GOLDEN_RATIO;
use crate::{MAX_INLINE_LENGTH, Strings, vectorize};

pub(crate) const PLAIN_ENCODING: u8 = 0;
pub(crate) const NIBBLE_ENCODING: u8 = 1;
pub(crate) const DICTIONARY_ENCODING: u8 = 2;

pub(crate) const SYMBOL_COUNT: usize = 16;
const NIBBLE_VALUES: [u8; SYMBOL_COUNT] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];
const BLOCK_BYTES: usize = 64;
/// The rows from which an alphabet is guessed.
const SAMPLE_ROW_COUNT: usize = 32;
/// The least content for which an alphabet pays.
const MIN_NIBBLE_BYTES: usize = 256;
/// A dictionary is given up once it has an entry for every this many rows of the batch.
const MIN_ROWS_PER_ENTRY: usize = 16;
const SLOT_BITS: u32 = 10;

/// The distinct strings of a batch's column.
pub(crate) struct Dictionary {
    /// By row.
    pub indexes: Vec<i16>,
    pub index_width: u32,
    /// The entries, as they stand in each page.
    pub bytes: Vec<u8>,
    /// The rows of a page from which the entries take under half of what its strings would.
    pub min_row_count: usize,
}

impl Dictionary {
    /// Returns `None` if the strings are many or long. `lengths` has 0 for NULL, which counts as the empty string.
    pub fn try_build(strings: &Strings, lengths: &[i32]) -> Option<Self> {
        let max_entry_count = (lengths.len() / MIN_ROWS_PER_ENTRY).min(u8::MAX.into());
        let (mut slots, mut keys) = ([u8::MAX; 1 << SLOT_BITS], [u128::MAX; 256]);
        let (mut entries, mut indexes) = (Vec::<&[u8]>::new(), vec![0; lengths.len()]);
        for (row, ((&length, &view), index)) in
            lengths.iter().zip(strings.get_views()).zip(&mut indexes).enumerate()
        {
            // A short string is its own key. A long one has its length, prefix and hash. No key is `u128::MAX`.
            let is_inline = length as usize <= MAX_INLINE_LENGTH;
            let key = match is_inline {
                true if length == 0 => 0,
                true => view,
                false if length > u8::MAX.into() => return None,
                false => u128::from(view as u64) | u128::from(xxh3_64(strings.get_bytes(row))) << 64,
            };
            let hash = (key as u64 ^ ((key >> 64) as u64).rotate_left(8)).wrapping_mul(GOLDEN_RATIO);
            let mut slot = (hash >> (64 - SLOT_BITS)) as usize;
            *index = loop {
                let entry = usize::from(slots[slot]);
                if keys[entry] == key && (is_inline || entries[entry] == strings.get_bytes(row)) {
                    break entry as i16;
                } else if entry < entries.len() {
                    slot = (slot + 1) % slots.len();
                } else if entries.len() < max_entry_count {
                    (slots[slot], keys[entries.len()]) = (entries.len() as u8, key);
                    entries.push(&strings.get_bytes(row)[..length as usize]);
                } else {
                    return None;
                }
            };
        }
        let mut bytes = vec![entries.len() as u8];
        bytes.extend(entries.iter().map(|entry| entry.len() as u8));
        entries.iter().for_each(|entry| bytes.extend_from_slice(entry));
        let total_length: usize = lengths.iter().map(|&length| length as usize).sum();
        let min_row_count = (2 * bytes.len() * lengths.len()).checked_div(total_length)?;
        Some(Self { indexes, index_width: entries.len().next_power_of_two().ilog2(), bytes, min_row_count })
    }
}

/// The bytes that strings such as numbers, dates and hexadecimal identifiers consist of.
pub(crate) struct Alphabet(pub [u8; SYMBOL_COUNT]);

impl Alphabet {
    /// Returns the bytes of the first rows, unless they are too many.
    pub fn try_guess(strings: &Strings, lengths: &[i32]) -> Option<Self> {
        let (mut symbols, mut symbol_count, mut is_known) = ([0; SYMBOL_COUNT], 0, [false; 256]);
        for (row, &length) in lengths.iter().take(SAMPLE_ROW_COUNT).enumerate() {
            for &byte in strings.get_bytes(row).iter().take((length as usize).min(BLOCK_BYTES)) {
                if !std::mem::replace(&mut is_known[usize::from(byte)], true) {
                    *symbols.get_mut(symbol_count)? = byte;
                    symbol_count += 1;
                }
            }
        }
        Some(Self(symbols))
    }

    /// Replaces `output[start..]` with the alphabet and nibbles. Returns false, having changed nothing, if the
    /// content is short or has another byte.
    pub fn try_pack(&self, output: &mut Vec<u8>, start: usize) -> bool {
        let length = output.len() - start;
        if length < MIN_NIBBLE_BYTES {
            return false;
        }
        let mut nibbles = Vec::with_capacity(length + BLOCK_BYTES);
        nibbles.extend_from_slice(&output[start..]);
        nibbles.resize(length.next_multiple_of(BLOCK_BYTES), self.0[0]);
        if translate_bytes(&mut nibbles, self.0, NIBBLE_VALUES) == u8::MAX {
            return false;
        }
        output.truncate(start);
        output.extend_from_slice(&self.0);
        let (low, high) = nibbles.split_at(length.div_ceil(2));
        vectorize!(output.extend(low.iter().zip(high).map(|(low, high)| low | high << 4)));
        true
    }

    /// Replaces `content` with the bytes of `packed`, followed by padding.
    pub fn unpack(&self, packed: &[u8], content: &mut Vec<u8>) {
        content.clear();
        vectorize! {
            content.extend(packed.iter().map(|byte| byte & 0xF));
            content.extend(packed.iter().map(|byte| byte >> 4));
        }
        content.resize((content.len() + size_of::<u128>()).next_multiple_of(BLOCK_BYTES), 0);
        translate_bytes(content, NIBBLE_VALUES, self.0);
    }
}

/// Replaces each of `sources` with its target, and any other byte with 0xFF, in whole blocks. Returns the union
/// of the resulting bits. Comparisons vectorize on every instruction set, as a table lookup would not.
fn translate_bytes(bytes: &mut [u8], sources: [u8; SYMBOL_COUNT], targets: [u8; SYMBOL_COUNT]) -> u8 {
    vectorize! {
        let mut union = [0; BLOCK_BYTES];
        for block in bytes.as_chunks_mut::<BLOCK_BYTES>().0 {
            let (input, mut result) = (*block, [u8::MAX; BLOCK_BYTES]);
            for (source, target) in sources.into_iter().zip(targets) {
                for index in 0..BLOCK_BYTES {
                    result[index] = std::hint::select_unpredictable(input[index] == source, target, result[index]);
                }
            }
            (0..BLOCK_BYTES).for_each(|index| union[index] |= result[index]);
            *block = result;
        }
        union.into_iter().fold(0, |union, byte| union | byte)
    }
}
