//! The encodings of a string column's content: see [`crate::format`].

use std::hint::select_unpredictable;

use arrow::buffer::{Buffer, ScalarBuffer};
use plimsoll_protocol::Result;

use crate::format::PageReader;
use crate::{MAX_INLINE_LENGTH, Strings, vectorize};

/// The size of a content's length.
pub(crate) const CONTENT_PREFIX_BYTES: usize = 4;
const IS_PACKED_FLAG: u32 = 1 << 31;
const SYMBOL_COUNT: usize = 16;
const VECTOR_BYTES: usize = 32;
/// Kernels work on this many bytes at a time, and may need as many beyond a content.
pub(crate) const BLOCK_BYTES: usize = 64;
/// The rows from which an alphabet is guessed.
const SAMPLE_ROW_COUNT: usize = 32;
/// The least content for which an alphabet pays.
const MIN_NIBBLE_BYTES: usize = 256;

/// Writes the content of a string column that has no dictionary.
pub(crate) struct ContentWriter {
    strings: Strings,
    buffers: Vec<Buffer>,
    /// By row, with 0 for NULL.
    lengths: ScalarBuffer<i32>,
    alphabet: Option<Alphabet>,
}

impl ContentWriter {
    pub fn new(strings: Strings, lengths: ScalarBuffer<i32>) -> Self {
        Self {
            alphabet: Alphabet::try_guess(&strings, &lengths),
            buffers: strings.list_buffers(),
            strings,
            lengths,
        }
    }

    /// Appends the content of `rows`.
    ///
    /// # Panics
    /// If `output` lacks the capacity for the prefix, the strings and [`BLOCK_BYTES`].
    pub fn write_content(&self, rows: &[u32], output: &mut Vec<u8>) {
        output.extend_from_slice(&[0; CONTENT_PREFIX_BYTES]);
        let start = output.len();
        self.copy_strings(rows, output);
        let mut prefix = (output.len() - start) as u32;
        // Scratch for a single row, which may be of any size, is sized by its encoded bytes.
        if rows.len() > 1 && self.alphabet.as_ref().is_some_and(|alphabet| alphabet.try_pack(output, start)) {
            prefix |= IS_PACKED_FLAG;
        }
        output[start - CONTENT_PREFIX_BYTES..start].copy_from_slice(&prefix.to_le_bytes());
    }

    fn copy_strings(&self, rows: &[u32], output: &mut Vec<u8>) {
        let total_length = vectorize! {
            let (views, buffers, lengths) = (self.strings.get_views(), &self.buffers[..], &self.lengths[..]);
            let (spare, mut end) = (output.spare_capacity_mut(), 0);
            for row in rows.iter().map(|&row| row as usize) {
                let (view, length, target) = (views[row], lengths[row] as usize, &mut spare[end..]);
                let is_inline = view as u32 as usize <= MAX_INLINE_LENGTH;
                let buffer = select_unpredictable(is_inline, buffers.len() - 1, (view >> 64) as u32 as usize);
                let source = &buffers[buffer][select_unpredictable(is_inline, 16 * row + 4, (view >> 96) as usize)..];
                // A copy of constant size needs no call. The next string overwrites its excess.
                if let Some(block) = source.first_chunk::<BLOCK_BYTES>() {
                    target[..BLOCK_BYTES].write_copy_of_slice(block);
                }
                if length > BLOCK_BYTES || source.len() < BLOCK_BYTES {
                    target[..length].write_copy_of_slice(&source[..length]);
                }
                end += length;
            }
            end
        };
        // SAFETY: the loop wrote that many bytes of the spare capacity.
        unsafe { output.set_len(output.len() + total_length) };
    }
}

pub(crate) struct Content<'a> {
    /// The total length of the strings.
    pub length: usize,
    bytes: &'a [u8],
    alphabet: Option<[u8; SYMBOL_COUNT]>,
}

impl<'a> Content<'a> {
    pub fn parse(page: &mut PageReader<'a>) -> Result<Self> {
        let prefix = u32::from_le_bytes(page.read_array()?);
        let length = (prefix & !IS_PACKED_FLAG) as usize;
        let alphabet = (prefix & IS_PACKED_FLAG != 0).then(|| page.read_array()).transpose()?;
        let bytes = page.read_bytes(if alphabet.is_some() { length.div_ceil(2) } else { length })?;
        Ok(Self { length, bytes, alphabet })
    }

    pub fn append_to(&self, output: &mut Vec<u8>) {
        let end = output.len() + self.length;
        match self.alphabet {
            Some(symbols) => unpack_nibbles(self.bytes, symbols, output),
            None => output.extend_from_slice(self.bytes),
        }
        output.truncate(end);
    }
}

/// The bytes that strings such as numbers, dates and hexadecimal identifiers consist of.
struct Alphabet {
    symbols: [u8; SYMBOL_COUNT],
    /// From each symbol to its index.
    tables: Vec<TranslationTable>,
}

impl Alphabet {
    /// Returns the bytes of the first rows, unless they are too many.
    fn try_guess(strings: &Strings, lengths: &[i32]) -> Option<Self> {
        let (mut symbols, mut symbol_count, mut indexes) = ([0; SYMBOL_COUNT], 0, [u8::MAX; 256]);
        for (row, &length) in lengths.iter().take(SAMPLE_ROW_COUNT).enumerate() {
            for &byte in strings.get_bytes(row).iter().take((length as usize).min(BLOCK_BYTES)) {
                if indexes[usize::from(byte)] == u8::MAX {
                    (*symbols.get_mut(symbol_count)?, indexes[usize::from(byte)]) =
                        (byte, symbol_count as u8);
                    symbol_count += 1;
                }
            }
        }
        let tables = (0..).zip(indexes.as_chunks().0).filter(|(_, targets)| **targets != [u8::MAX; _]);
        let tables =
            tables.map(|(high_nibble, &targets)| TranslationTable { high_nibble, targets }).collect();
        Some(Self { symbols, tables })
    }

    /// Replaces `output[start..]` with the alphabet and nibbles. Returns false, having changed nothing, if the
    /// content is short or has another byte.
    fn try_pack(&self, output: &mut Vec<u8>, start: usize) -> bool {
        let length = output.len() - start;
        if length < MIN_NIBBLE_BYTES {
            return false;
        }
        let mut nibbles = Vec::with_capacity(length + BLOCK_BYTES);
        nibbles.extend_from_slice(&output[start..]);
        nibbles.extend_from_slice(&[self.symbols[0]; BLOCK_BYTES]);
        if translate_bytes(nibbles.as_chunks_mut().0, &self.tables) == u8::MAX {
            return false;
        }
        output.truncate(start);
        output.extend_from_slice(&self.symbols);
        let (low, high) = nibbles.split_at(length.div_ceil(2));
        output.extend(low.iter().zip(high).map(|(low, high)| low | high << 4));
        true
    }
}

/// Appends the symbols that the nibbles of `packed` select, followed by padding.
fn unpack_nibbles(packed: &[u8], symbols: [u8; SYMBOL_COUNT], output: &mut Vec<u8>) {
    let start = output.len();
    output.extend(packed.iter().map(|byte| byte & 0xF));
    output.extend(packed.iter().map(|byte| byte >> 4));
    output.extend_from_slice(&[0; VECTOR_BYTES]);
    translate_bytes(
        output[start..].as_chunks_mut().0,
        &[TranslationTable { high_nibble: 0, targets: symbols }],
    );
}

/// The replacements, by low nibble, of the bytes that have one high nibble.
struct TranslationTable {
    high_nibble: u8,
    targets: [u8; 16],
}

/// Replaces each byte by its target, or by 0xFF if it has no table. Returns the union of the resulting bits.
fn translate_bytes(vectors: &mut [[u8; VECTOR_BYTES]], tables: &[TranslationTable]) -> u8 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the feature was detected.
        return unsafe { translate_with_avx2(vectors, tables) };
    }
    translate_with_lookups(vectors, tables)
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn translate_with_avx2(vectors: &mut [[u8; VECTOR_BYTES]], tables: &[TranslationTable]) -> u8 {
    use std::arch::x86_64::*;

    let mut union = _mm256_setzero_si256();
    for vector in vectors {
        let (input, mut result) = (bytemuck::cast(*vector), _mm256_set1_epi8(-1));
        let low_nibbles = _mm256_and_si256(input, _mm256_set1_epi8(0xF));
        let high_nibbles = _mm256_srli_epi16::<4>(_mm256_xor_si256(input, low_nibbles));
        for table in tables {
            let targets = _mm256_shuffle_epi8(bytemuck::cast([table.targets; 2]), low_nibbles);
            let is_covered = _mm256_cmpeq_epi8(high_nibbles, _mm256_set1_epi8(table.high_nibble as i8));
            result = _mm256_blendv_epi8(result, targets, is_covered);
        }
        (*vector, union) = (bytemuck::cast(result), _mm256_or_si256(union, result));
    }
    bytemuck::cast::<_, [u8; VECTOR_BYTES]>(union).into_iter().fold(0, |union, byte| union | byte)
}

fn translate_with_lookups(vectors: &mut [[u8; VECTOR_BYTES]], tables: &[TranslationTable]) -> u8 {
    let mut targets = [[u8::MAX; 16]; 16];
    tables.iter().for_each(|table| targets[usize::from(table.high_nibble)] = table.targets);
    vectors.as_flattened_mut().iter_mut().fold(0, |union, byte| {
        *byte = targets.as_flattened()[usize::from(*byte)];
        union | *byte
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kernel_translates_alike() {
        let tables = [3, 9].map(|high_nibble| TranslationTable {
            high_nibble,
            targets: std::array::from_fn(|index| index as u8 ^ high_nibble),
        });
        for kernel in [translate_bytes, translate_with_lookups] {
            for (byte, expected) in [(0x31, 2), (0x9F, 6), (0x41, u8::MAX), (0xB1, u8::MAX)] {
                let mut vectors = [[0x33; VECTOR_BYTES], [byte; VECTOR_BYTES]];
                assert_eq!(kernel(&mut vectors, &tables), expected);
                assert_eq!(vectors, [[0; VECTOR_BYTES], [expected; VECTOR_BYTES]]);
            }
        }
    }
}
