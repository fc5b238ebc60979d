//! Counts, and sums of integers, decimals and floats.

use std::ops::Range;

use plimsoll_expr::ExactSum;
use plimsoll_page::{Integer, StringsBuilder, Values, match_values};
use plimsoll_protocol::{Result, bail};

use super::words::WordOperation::WrappingAdd;
use super::{Position, States, Update, get_strings, list_states};
use crate::aggregate::bound_growth_bytes;

/// Adds an `Int64` argument, which holds counts. Counts the rows of an argument that has only validity.
pub struct Counts;

impl States for Counts {
    fn update(&mut self, mut update: Update, position: Position, argument: Option<&Values>) -> Result<()> {
        match argument {
            Some(Values::I64(counts)) => _ = Sums::add(update, position, counts),
            _ => update.queue(position.state, WrappingAdd, update.groups.iter().map(|_| 1)),
        }
        Ok(())
    }

    fn emit(&self, words: &[u64], groups: &[u32], position: Position) -> Values {
        i64::wrap_values(list_states(words, groups, position).map(|count| count[0] as i64).collect())
    }
}

pub struct Sums;

fn join_words(low: u64, high: u64) -> i128 {
    i128::from(low) | i128::from(high) << 64
}

impl Sums {
    /// Returns whether a sum overflowed.
    fn add<T: Integer>(mut update: Update, position: Position, values: &[T]) -> bool {
        let (values, mut has_overflowed) = (update.slice_values(values).iter(), false);
        match position.high {
            None => update.queue(position.state, WrappingAdd, values.map(|value| value.to_word() as u64)),
            Some(high) => update.apply(position.state, values, |sum, &value| {
                let (result, overflows) = join_words(sum[0], sum[high]).overflowing_add(value.into());
                (sum[0], sum[high]) = (result as u64, (result >> 64) as u64);
                has_overflowed |= overflows;
            }),
        }
        has_overflowed
    }
}

impl States for Sums {
    fn update(&mut self, update: Update, position: Position, argument: Option<&Values>) -> Result<()> {
        let has_overflowed = match_values!(argument.expect("Sum has an argument"),
            integers => Self::add(update, position, integers),
            _ => bail!(Internal, "Sum needs a numeric argument"),
        );
        if has_overflowed {
            bail!(NumericOverflow, "sum exceeds 38 decimal digits");
        }
        Ok(())
    }

    fn emit(&self, words: &[u64], groups: &[u32], position: Position) -> Values {
        let sums = list_states(words, groups, position)
            .map(|sum| position.high.map_or((sum[0] as i64).into(), |high| join_words(sum[0], sum[high])));
        i128::wrap_values(sums.collect())
    }
}

/// A group's word is 0 before its first value, and then its index in `sums` plus 1.
#[derive(Default)]
pub struct FloatSums {
    sums: Vec<ExactSum>,
    promoted_bytes: usize,
}

impl FloatSums {
    #[inline(always)]
    fn modify(&mut self, state: &mut [u64], modify: impl FnOnce(&mut ExactSum)) {
        if state[0] == 0 {
            self.sums.push(ExactSum::default());
            state[0] = self.sums.len() as u64;
        }
        let sum = &mut self.sums[state[0] as usize - 1];
        let old_bytes = sum.get_heap_bytes();
        modify(sum);
        self.promoted_bytes += sum.get_heap_bytes() - old_bytes;
    }

    fn get_sum(&self, state: &[u64]) -> Option<&ExactSum> {
        self.sums.get((state[0] as usize).checked_sub(1)?)
    }
}

impl States for FloatSums {
    fn update(&mut self, mut update: Update, position: Position, argument: Option<&Values>) -> Result<()> {
        self.sums.reserve(update.groups.len());
        let (offset, start) = (position.state, update.first_row);
        match argument {
            Some(Values::I32(bits)) => update.apply(offset, bits[start..].iter(), |state, &bits| {
                self.modify(state, |sum| sum.add(f32::from_bits(bits as u32).into()))
            }),
            Some(Values::I64(bits)) => update.apply(offset, bits[start..].iter(), |state, &bits| {
                self.modify(state, |sum| sum.add(f64::from_bits(bits as u64)))
            }),
            _ => update.apply(offset, start.., |state, row| {
                self.modify(state, |sum| sum.merge_serialized(get_strings(argument).get_bytes(row)))
            }),
        }
        Ok(())
    }

    fn emit(&self, words: &[u64], groups: &[u32], position: Position) -> Values {
        let (mut builder, mut bytes) = (StringsBuilder::with_capacity(groups.len()), Vec::new());
        for state in list_states(words, groups, position) {
            bytes.clear();
            self.get_sum(state).inspect(|sum| sum.serialize(&mut bytes));
            builder.push(&bytes);
        }
        builder.finish()
    }

    fn get_heap_bytes(&self) -> usize {
        self.sums.capacity() * size_of::<ExactSum>() + self.promoted_bytes
    }

    fn bound_heap_growth_bytes(&self, _argument: &Values, rows: Range<usize>) -> usize {
        bound_growth_bytes(&self.sums, rows.len()) + rows.len() * ExactSum::MAX_HEAP_BYTES
    }

    fn bound_string_bytes(&self, state: &[u64]) -> usize {
        size_of::<ExactSum>() + self.get_sum(state).map_or(0, ExactSum::get_heap_bytes)
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}
