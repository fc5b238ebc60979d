//! Sums of per-value `numeric`s.

use std::ops::Range;

use plimsoll_expr::{Numeric, NumericExtent};
use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::{Strings, StringsBuilder, Values};
use plimsoll_protocol::Result;

use super::{MAX_SMALL_SUM_BYTES, Position, States, Update, get_strings, list_states};
use crate::aggregate::bound_growth_bytes;

/// Any number of this many digits fits in a word. A sum has at most this many more than its terms.
const WORD_DIGITS: usize = 19;

/// A state has an unscaled decimal in two words. Its third word has that decimal's scale in the low byte, and above that
/// a 1-based index of `wide_sums`, or 0. The wide sum takes over the decimal whenever that outgrows 38 digits.
#[derive(Default)]
pub struct NumericSums {
    wide_sums: Vec<Numeric>,
    /// Of all terms so far.
    extent: NumericExtent,
}

#[inline(always)]
fn read_small_sum(state: &[u64]) -> Numeric {
    Numeric::from_decimal(i128::from(state[0]) | i128::from(state[1]) << 64, state[2] as i8)
}

fn get_wide_index(state: &[u64]) -> Option<usize> {
    (state[2] as usize >> 8).checked_sub(1)
}

/// Bounds both the encoding of a sum of terms within `extent` and its heap, which may be twice its words.
fn bound_sum_bytes(extent: NumericExtent) -> usize {
    let word_count = (extent.get_precision() as usize).div_ceil(WORD_DIGITS) + 1;
    get_allocation_bytes(2 * size_of::<u64>() * word_count).max(MAX_SMALL_SUM_BYTES)
}

impl NumericSums {
    /// Returns the extent of the earlier terms and of those in `rows`.
    fn measure_terms(&self, terms: &Strings, rows: Range<usize>) -> NumericExtent {
        rows.fold(self.extent, |extent, row| extent.include_encoded(terms.get_bytes(row)))
    }

    /// This block leaves at most `max_sum_count` wide sums.
    #[cold]
    fn move_to_wide_sum(&mut self, state: &mut [u64], sum: Numeric, max_sum_count: usize) {
        (state[0], state[1]) = (0, 0);
        match get_wide_index(state) {
            Some(index) => self.wide_sums[index] = self.wide_sums[index].add(&sum),
            None => {
                self.wide_sums.reserve(max_sum_count - self.wide_sums.len());
                self.wide_sums.push(sum);
                state[2] |= (self.wide_sums.len() as u64) << 8;
            }
        }
    }
}

impl States for NumericSums {
    fn get_word_count(&self) -> usize {
        3
    }

    fn update(&mut self, mut update: Update, position: Position, argument: Option<&Values>) -> Result<()> {
        let (terms, rows) = (get_strings(argument), update.first_row..update.first_row + update.groups.len());
        let max_sum_count = self.wide_sums.len() + rows.len();
        self.extent = self.measure_terms(terms, rows.clone());
        update.apply(position.state, rows, |state, row| {
            let sum = read_small_sum(state).add(&Numeric::decode(terms.get_bytes(row)));
            match sum.to_small() {
                Some((unscaled, scale)) => {
                    (state[0], state[1]) = (unscaled as u64, (unscaled >> 64) as u64);
                    state[2] = state[2] & !0xFF | scale as u64;
                }
                None => self.move_to_wide_sum(state, sum, max_sum_count),
            }
        });
        Ok(())
    }

    fn emit(&self, words: &[u64], groups: &[u32], position: Position) -> Result<Values> {
        let (mut builder, mut bytes) = (StringsBuilder::with_capacity(groups.len()), Vec::new());
        for state in list_states(words, groups, position) {
            bytes.clear();
            match get_wide_index(state) {
                Some(index) => self.wide_sums[index].add(&read_small_sum(state)).encode(&mut bytes)?,
                None => read_small_sum(state).encode(&mut bytes)?,
            }
            builder.push(&bytes);
        }
        Ok(builder.finish())
    }

    fn get_heap_bytes(&self) -> usize {
        self.wide_sums.capacity() * size_of::<Numeric>() + self.wide_sums.len() * bound_sum_bytes(self.extent)
    }

    fn bound_heap_growth_bytes(&self, argument: &Values, rows: Range<usize>) -> usize {
        let (sum_count, extent) =
            (self.wide_sums.len(), self.measure_terms(get_strings(Some(argument)), rows.clone()));
        bound_growth_bytes(&self.wide_sums, rows.len()) + (sum_count + rows.len()) * bound_sum_bytes(extent)
            - sum_count * bound_sum_bytes(self.extent)
    }

    fn bound_string_bytes(&self, state: &[u64]) -> usize {
        get_wide_index(state).map_or(MAX_SMALL_SUM_BYTES, |_| bound_sum_bytes(self.extent))
    }
}
