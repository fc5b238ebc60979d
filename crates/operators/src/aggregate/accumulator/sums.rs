//! Counts, and sums of integers and decimals.

use plimsoll_page::{Integer, Values, match_values};
use plimsoll_protocol::{Result, bail};

use super::words::WordOperation::WrappingAdd;
use super::{Position, States, Update, list_states};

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

    fn emit(&self, words: &[u64], groups: &[u32], position: Position) -> Result<Values> {
        Ok(i64::wrap_values(list_states(words, groups, position).map(|count| count[0] as i64).collect()))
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

    fn emit(&self, words: &[u64], groups: &[u32], position: Position) -> Result<Values> {
        let sums = list_states(words, groups, position)
            .map(|sum| position.high.map_or((sum[0] as i64).into(), |high| join_words(sum[0], sum[high])));
        Ok(i128::wrap_values(sums.collect()))
    }
}
