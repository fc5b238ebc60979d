//! Exact sums of floats.

use std::ops::Range;

use plimsoll_expr::{CompactSum, ExactSum};
use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::{StringsBuilder, Values, vectorize};
use plimsoll_protocol::Result;

use super::{Position, States, Update, get_strings, list_states};
use crate::aggregate::bound_growth_bytes;

/// A state is a [`CompactSum`]. Once that overflows, it is [`CompactSum::INVALID_SHIFT`] and an index of `wide_sums`.
#[derive(Default)]
pub struct FloatSums {
    wide_sums: Vec<ExactSum>,
    promoted_bytes: usize,
}

#[inline(always)]
fn read_compact_sum(state: &[u64]) -> CompactSum {
    CompactSum(i128::from(state[0]) | i128::from(state[1]) << 64)
}

impl FloatSums {
    /// Applies `try_add` to a compact sum, or else `add` to a wide one, of which this block leaves at most `max_sum_count`.
    #[inline(always)]
    fn update_sum(
        &mut self,
        state: &mut [u64],
        max_sum_count: usize,
        try_add: impl FnOnce(CompactSum) -> Option<CompactSum>,
        add: impl Fn(&mut ExactSum),
    ) {
        match try_add(read_compact_sum(state)) {
            Some(CompactSum(bits)) => (state[0], state[1]) = (bits as u64, (bits >> 64) as u64),
            None => self.update_wide_sum(state, max_sum_count, &add),
        }
    }

    #[cold]
    fn update_wide_sum(&mut self, state: &mut [u64], max_sum_count: usize, add: &dyn Fn(&mut ExactSum)) {
        if self.get_wide_sum(state).is_none() {
            self.wide_sums.reserve(max_sum_count - self.wide_sums.len());
            self.wide_sums.push(read_compact_sum(state).widen());
            (state[0], state[1]) = (CompactSum::INVALID_SHIFT.into(), self.wide_sums.len() as u64 - 1);
        }
        let sum = &mut self.wide_sums[state[1] as usize];
        let old_bytes = sum.get_heap_bytes();
        add(sum);
        self.promoted_bytes += get_allocation_bytes(sum.get_heap_bytes() - old_bytes);
    }

    fn get_wide_sum(&self, state: &[u64]) -> Option<&ExactSum> {
        (state[0] == u64::from(CompactSum::INVALID_SHIFT)).then(|| &self.wide_sums[state[1] as usize])
    }
}

/// Returns a column of serialized sums.
pub fn serialize_sums<Wide: std::borrow::Borrow<ExactSum>>(
    sums: impl ExactSizeIterator<Item = std::result::Result<CompactSum, Wide>>,
) -> Values {
    let (mut builder, mut wide_bytes) = (StringsBuilder::with_capacity(sums.len()), Vec::new());
    builder.reserve_bytes(16 * sums.len());
    // A load that spans several recent stores would wait for them, so all sums are serialized first.
    for sum in &sums.map(|sum| sum.map(CompactSum::serialize)).collect::<Vec<_>>() {
        match sum {
            Ok((bytes, length)) => builder.push_prefix(bytes, *length),
            Err(wide_sum) => {
                wide_bytes.clear();
                wide_sum.borrow().serialize(&mut wide_bytes);
                builder.push(&wide_bytes);
            }
        }
    }
    builder.finish()
}

impl States for FloatSums {
    fn get_word_count(&self) -> usize {
        2
    }

    fn update(&mut self, mut update: Update, position: Position, argument: Option<&Values>) -> Result<()> {
        let (offset, start) = (position.state, update.first_row);
        let max_sum_count = self.wide_sums.len() + update.groups.len();
        match argument {
            Some(Values::I64(bits)) => vectorize! {
                update.apply(offset, bits[start..].iter(), #[inline(always)] |state, &bits| {
                    let value = f64::from_bits(bits as u64);
                    self.update_sum(state, max_sum_count, |sum| sum.try_add(value), move |sum| sum.add(value))
                })
            },
            _ => {
                let strings = get_strings(argument);
                update.apply(offset, start.., |state, row| {
                    let bytes = strings.get_bytes(row);
                    self.update_sum(
                        state,
                        max_sum_count,
                        |sum| sum.try_merge_serialized(bytes),
                        move |sum| sum.merge_serialized(bytes),
                    )
                })
            }
        }
        Ok(())
    }

    fn emit(&self, words: &[u64], groups: &[u32], position: Position) -> Result<Values> {
        let get_sum = |state| self.get_wide_sum(state).map_or(Ok(read_compact_sum(state)), Err);
        Ok(serialize_sums(list_states(words, groups, position).map(get_sum)))
    }

    fn get_heap_bytes(&self) -> usize {
        self.wide_sums.capacity() * size_of::<ExactSum>() + self.promoted_bytes
    }

    fn bound_heap_growth_bytes(&self, _argument: &Values, rows: Range<usize>) -> usize {
        bound_growth_bytes(&self.wide_sums, rows.len())
            + rows.len() * get_allocation_bytes(ExactSum::MAX_HEAP_BYTES)
    }

    fn bound_string_bytes(&self, state: &[u64]) -> usize {
        CompactSum::MAX_SERIALIZED_BYTES + self.get_wide_sum(state).map_or(0, ExactSum::get_heap_bytes)
    }
}
