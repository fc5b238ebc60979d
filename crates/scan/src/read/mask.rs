//! One bit for each row of a segment or batch.
//!
//! Arrow's bitmaps allow any bit offset, which makes their operations on short ranges several times slower.

use std::ops::Range;

use arrow::buffer::BooleanBuffer;
use arrow::util::bit_iterator::BitSliceIterator;
use plimsoll_page::bit_packing::read_bits;
use plimsoll_page::vectorize;

use super::compress::{deposit_bits, extract_bits};

/// The bits past `length` are zero.
#[derive(Clone, Default)]
pub struct Mask {
    words: Vec<u64>,
    length: usize,
}

impl Mask {
    pub fn with_capacity(length: usize) -> Self {
        Self { words: Vec::with_capacity(length.div_ceil(64)), length: 0 }
    }

    pub fn fill(bit: bool, length: usize) -> Self {
        let mut mask = Self::with_capacity(length);
        mask.push_repeated(bit, length);
        mask
    }

    /// Returns which of `values` satisfy `predicate`.
    #[inline(always)]
    pub fn test_values<T: Copy>(values: &[T], predicate: impl Fn(T) -> bool) -> Self {
        let mut words = vec![0u64; values.len().div_ceil(64)];
        let (chunks, remainder) = values.as_chunks::<64>();
        for (word, chunk) in words.iter_mut().zip(chunks) {
            for (index, &value) in chunk.iter().enumerate() {
                *word |= u64::from(predicate(value)) << index;
            }
        }
        if let Some(last) = words.get_mut(chunks.len()) {
            *last = remainder.iter().rfold(0, |word, &value| word << 1 | u64::from(predicate(value)));
        }
        Self { words, length: values.len() }
    }

    pub fn get_length(&self) -> usize {
        self.length
    }

    #[inline(always)]
    pub fn get_bit(&self, index: usize) -> bool {
        self.words[index / 64] >> (index % 64) & 1 == 1
    }

    #[inline(always)]
    pub fn clear_bit(&mut self, index: usize) {
        self.words[index / 64] &= !(1 << (index % 64));
    }

    pub fn get_bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.words)
    }

    pub fn get_words(&self) -> &[u64] {
        &self.words
    }

    /// Returns the runs of set bits.
    pub fn iterate_ranges(&self) -> impl Iterator<Item = Range<usize>> {
        BitSliceIterator::new(self.get_bytes(), 0, self.length).map(|(start, end)| start..end)
    }

    pub fn count_set(&self) -> usize {
        vectorize!(self.words.iter().fold(0, |count, word| count + word.count_ones() as usize))
    }

    /// Returns a function that counts the set bits before an index.
    #[inline(always)]
    pub fn build_rank(&self) -> impl Fn(usize) -> usize {
        let mut entries = Vec::with_capacity(self.words.len() + 1);
        let mut count = 0;
        for &word in self.words.iter().chain([&0]) {
            entries.push((count, word));
            count += word.count_ones() as usize;
        }
        #[inline(always)]
        move |index| {
            let (count, word) = entries[index / 64];
            count + (word & ((1 << (index % 64)) - 1)).count_ones() as usize
        }
    }

    /// Returns the indexes of the bits that equal `bit`.
    pub fn list_indexes(&self, bit: bool) -> Vec<u32> {
        // Writing a few indexes whether or not they exist spares most words an unpredictable branch.
        const STEP: usize = 4;
        let count = if bit { self.count_set() } else { self.length - self.count_set() };
        let mut indexes = vec![0; count + 64 + STEP];
        vectorize! {
            let mut end = 0;
            for (word_index, &word) in self.words.iter().enumerate() {
                let mut word = if bit { word } else { !word };
                let word_end = end + word.count_ones() as usize;
                loop {
                    for index in &mut indexes[end..end + STEP] {
                        *index = word_index as u32 * 64 + word.trailing_zeros();
                        word &= word.wrapping_sub(1);
                    }
                    end += STEP;
                    if word == 0 {
                        break;
                    }
                }
                end = word_end;
            }
        };
        indexes.truncate(count);
        indexes
    }

    pub fn intersect(&mut self, other: &Self) {
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word &= other);
    }

    pub fn invert(mut self) -> Self {
        self.words.iter_mut().for_each(|word| *word = !*word);
        if let Some(last) = self.words.last_mut() {
            *last &= u64::MAX >> (self.length.wrapping_neg() % 64);
        }
        self
    }

    /// Moves bit `n` to the position of the `n`th set bit of `positions`.
    pub fn scatter(&self, positions: &Self) -> Self {
        let (mut scattered, mut offset) = (positions.clone(), 0);
        vectorize! {
            for word in &mut scattered.words {
                let count = word.count_ones() as usize;
                *word = deposit_bits(read_bits(self.get_bytes(), offset, count), *word);
                offset += count;
            }
        };
        scattered
    }

    /// Returns the bits at the set bits of `positions`.
    pub fn select(&self, positions: &Self) -> Self {
        let mut selected = Self::with_capacity(self.length);
        vectorize! {
            for (&word, &mask) in self.words.iter().zip(&positions.words) {
                if mask != 0 {
                    selected.push_word(extract_bits(word, mask), mask.count_ones() as usize);
                }
            }
        };
        selected
    }

    /// Appends the `count` bits of `bits`, where `count` is 1 to 64 and the higher bits are zero.
    #[inline(always)]
    fn push_word(&mut self, bits: u64, count: usize) {
        let offset = self.length % 64;
        match self.words.last_mut() {
            Some(last) if offset > 0 => {
                *last |= bits << offset;
                if offset + count > 64 {
                    self.words.push(bits >> (64 - offset));
                }
            }
            _ => self.words.push(bits),
        }
        self.length += count;
    }

    #[inline]
    pub fn push_repeated(&mut self, bit: bool, count: usize) {
        let (word, offset) = (if bit { u64::MAX } else { 0 }, self.length % 64);
        if let Some(last) = self.words.last_mut().filter(|_| offset > 0) {
            *last |= word << offset;
        }
        self.length += count;
        self.words.resize(self.length.div_ceil(64), word);
        if let Some(last) = self.words.last_mut() {
            *last &= u64::MAX >> (self.length.wrapping_neg() % 64);
        }
    }

    /// Appends a range of the bits of `bytes`.
    #[inline]
    pub fn push_bits(&mut self, bytes: &[u8], mut range: Range<usize>) {
        while !range.is_empty() {
            let count = range.len().min(64);
            self.push_word(read_bits(bytes, range.start, count), count);
            range.start += count;
        }
    }

    pub fn push_mask(&mut self, other: &Self) {
        self.push_bits(other.get_bytes(), 0..other.length);
    }
}

impl From<&BooleanBuffer> for Mask {
    fn from(buffer: &BooleanBuffer) -> Self {
        let mut mask = Self::with_capacity(buffer.len());
        mask.push_bits(buffer.values(), buffer.offset()..buffer.offset() + buffer.len());
        mask
    }
}

impl From<Mask> for BooleanBuffer {
    fn from(mask: Mask) -> Self {
        Self::new(mask.words.into(), 0, mask.length)
    }
}
