//! Updates of states that are one word, to which a row adds an operand or which it raises to an operand.
//!
//! The operands of a block are collected first, so that adjacent words of a slot take one vector operation.

use plimsoll_page::vectorize;

const MAX_WORD_COUNT: usize = 4;

/// An operand of 0 leaves the word as it is.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum WordOperation {
    #[default]
    WrappingAdd,
    UnsignedMaximum,
}

/// The pending updates of consecutive words, for one block of rows.
#[derive(Default)]
pub struct WordUpdates {
    first_offset: usize,
    word_count: usize,
    operations: [WordOperation; MAX_WORD_COUNT],
    operands: [Vec<u64>; MAX_WORD_COUNT],
    interleaved: Vec<u64>,
}

impl WordUpdates {
    /// Queues an update of the word at `offset` in the slot of each of `groups`. Returns the stored operands.
    #[inline(always)]
    pub fn push(
        &mut self,
        words: &mut [u64],
        groups: &[u32],
        offset: usize,
        operation: WordOperation,
        operands: impl Iterator<Item = u64>,
    ) -> &mut [u64] {
        if self.word_count == MAX_WORD_COUNT || offset != self.first_offset + self.word_count {
            self.apply(words, groups);
            self.first_offset = offset;
        }
        self.operations[self.word_count] = operation;
        let stored = &mut self.operands[self.word_count];
        self.word_count += 1;
        stored.clear();
        vectorize!(stored.extend(operands));
        stored
    }

    pub fn apply(&mut self, words: &mut [u64], groups: &[u32]) {
        match std::mem::take(&mut self.word_count) {
            0 => {}
            1 => self.apply_words::<1>(0, words, groups),
            2 => self.apply_words::<2>(0, words, groups),
            3 => {
                self.apply_words::<2>(0, words, groups);
                self.apply_words::<1>(2, words, groups);
            }
            _ => self.apply_words::<MAX_WORD_COUNT>(0, words, groups),
        }
    }

    fn apply_words<const COUNT: usize>(&mut self, first_index: usize, words: &mut [u64], groups: &[u32]) {
        let words = &mut words[self.first_offset + first_index..];
        let columns: [_; COUNT] =
            std::array::from_fn(|index| &self.operands[first_index + index][..groups.len()]);
        let addend_masks: [u64; COUNT] = std::array::from_fn(|index| {
            if self.operations[first_index + index] == WordOperation::WrappingAdd { u64::MAX } else { 0 }
        });
        self.interleaved.resize(self.interleaved.len().max(COUNT * groups.len()), 0);
        let rows = &mut self.interleaved.as_chunks_mut::<COUNT>().0[..groups.len()];
        vectorize! {
            let (columns, rows, words, masks) = (columns, rows, words, addend_masks);
            let columns = columns.map(|column| &column[..rows.len()]);
            for (row, operands) in rows.iter_mut().enumerate() {
                *operands = std::array::from_fn(|index| columns[index][row]);
            }
            for (&group, &operands) in groups.iter().zip(rows.iter()) {
                let slot: &mut [u64; COUNT] = words[group as usize..].first_chunk_mut().expect("the slot has these words");
                let states = *slot;
                *slot = std::array::from_fn(|index| {
                    states[index].wrapping_add(operands[index] & masks[index]).max(operands[index] & !masks[index])
                });
            }
        }
    }
}
