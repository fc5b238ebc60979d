//! Minimums and maximums.

use std::cmp::Ordering;
use std::ops::Range;

use arrow::datatypes::{DataType, IntervalMonthDayNano};
use plimsoll_page::format::get_bit_mask;
use plimsoll_page::{Integer, StringsBuilder, Values, match_physical_type, prefetch};
use plimsoll_protocol::Result;

use super::words::WordOperation::UnsignedMaximum;
use super::{Position, States, Update, get_strings, list_states};
use crate::aggregate::bound_growth_bytes;
use crate::sort::load_word;

/// Minimums or maximums of integers that fit in a word. A state is its value XOR `identity`, as an unsigned integer,
/// which is larger for the value that replaces the other.
struct WordExtremes<T> {
    identity: T,
}

impl<T: Integer> States for WordExtremes<T> {
    fn update(&mut self, mut update: Update, position: Position, argument: Option<&Values>) -> Result<()> {
        let values = update
            .slice_values(argument.and_then(T::unwrap_values).expect("the argument has the state's type"));
        let (identity, mask) = (self.identity, get_bit_mask(8 * size_of::<T>() as u32));
        let operands = values.iter().map(move |&value| (value ^ identity).to_word() as u64 & mask);
        update.queue(position.state, UnsignedMaximum, operands);
        Ok(())
    }

    fn emit(&self, words: &[u64], groups: &[u32], position: Position) -> Result<Values> {
        let states = list_states(words, groups, position);
        Ok(T::wrap_values(states.map(|state| T::from_word(state[0] as i64) ^ self.identity).collect()))
    }
}

/// Minimums or maximums of other fixed-width values, ordered by `get_rank`. A state is its value XOR `identity`.
struct Extremes<T, F, const IS_MAX: bool> {
    /// The value that every other one replaces.
    identity: T,
    get_rank: F,
}

pub(super) fn create_extremes<const IS_MAX: bool>(data_type: &DataType) -> Box<dyn States> {
    /// `bounds` are the values of the lowest and the highest rank.
    fn create<T: Integer, R: Ord, const IS_MAX: bool>(
        bounds: [T; 2],
        get_rank: impl Fn(T) -> R + Send + 'static,
    ) -> Box<dyn States> {
        Box::new(Extremes::<T, _, IS_MAX> { identity: bounds[usize::from(!IS_MAX)], get_rank })
    }
    match data_type {
        DataType::Float32 => create::<i32, _, IS_MAX>([-1, i32::MAX], |bits| bits ^ (bits >> 31 & i32::MAX)),
        DataType::Float64 => create::<i64, _, IS_MAX>([-1, i64::MAX], |bits| bits ^ (bits >> 63 & i64::MAX)),
        DataType::Interval(_) => {
            let bounds = [IntervalMonthDayNano::MIN, IntervalMonthDayNano::MAX].map(|interval| {
                i128::from(interval.months as u32)
                    | i128::from(interval.days as u32) << 32
                    | i128::from(interval.nanoseconds) << 64
            });
            // A month counts as 30 days. Equal spans are ordered by their fields, so the result is deterministic.
            create::<i128, _, IS_MAX>(bounds, |bits| {
                let days = i128::from(bits as i32) * 30 + i128::from((bits >> 32) as i32);
                (days * 86_400_000_000_000 + (bits >> 64), bits)
            })
        }
        _ => match_physical_type!(data_type,
            Native => {
                let bounds: [Native; 2] = if data_type.is_unsigned_integer() { [0, -1] } else { [Native::MIN, Native::MAX] };
                match size_of::<Native>() {
                    ..=8 => Box::new(WordExtremes { identity: bounds[usize::from(!IS_MAX)] }),
                    _ => create::<Native, _, IS_MAX>(bounds, |value| value),
                }
            },
            _ => Box::new(StringExtremes { data: Vec::new(), replacing_order: if IS_MAX { Ordering::Greater } else { Ordering::Less } }),
        ),
    }
}

impl<T: Integer, F, const IS_MAX: bool> Extremes<T, F, IS_MAX> {
    #[inline(always)]
    fn read(identity: T, state: &[u64]) -> T {
        bytemuck::pod_read_unaligned::<T>(&bytemuck::cast_slice(state)[..size_of::<T>()]) ^ identity
    }
}

impl<T: Integer, R: Ord, F: Fn(T) -> R + Send, const IS_MAX: bool> States for Extremes<T, F, IS_MAX> {
    fn get_word_count(&self) -> usize {
        size_of::<T>().div_ceil(8)
    }

    fn update(&mut self, mut update: Update, position: Position, argument: Option<&Values>) -> Result<()> {
        let (values, identity) =
            (argument.and_then(T::unwrap_values).expect("the argument has the state's type"), self.identity);
        update.apply(position.state, values[update.first_row..].iter(), |state, &value| {
            let extreme = Self::read(identity, state);
            let is_greater = (self.get_rank)(value) > (self.get_rank)(extreme);
            let encoded = std::hint::select_unpredictable(is_greater == IS_MAX, value, extreme) ^ identity;
            bytemuck::cast_slice_mut(state)[..size_of::<T>()].copy_from_slice(bytemuck::bytes_of(&encoded));
        });
        Ok(())
    }

    fn emit(&self, words: &[u64], groups: &[u32], position: Position) -> Result<Values> {
        Ok(T::wrap_values(
            list_states(words, groups, position).map(|state| Self::read(self.identity, state)).collect(),
        ))
    }
}

/// A state is an offset in `data`, a length and a capacity of 32 bits each, and the [`load_word`] of the value.
/// A capacity of 0 means that the group has had no value.
struct StringExtremes {
    data: Vec<u8>,
    replacing_order: Ordering,
}

/// Leaves room for a longer value, which keeps the abandoned space of a group within a constant factor.
fn choose_capacity(length: usize) -> usize {
    length + length / 4 + 1
}

impl States for StringExtremes {
    fn get_word_count(&self) -> usize {
        3
    }

    fn update(&mut self, mut update: Update, position: Position, argument: Option<&Values>) -> Result<()> {
        let (strings, data) = (get_strings(argument), &mut self.data);
        let rows = update.first_row..update.first_row + update.groups.len();
        data.reserve(strings.iterate_lengths_in(rows.clone()).map(choose_capacity).sum());
        update.apply(position.state, rows.clone(), |state, _| {
            let start = data.as_ptr().wrapping_add(state[0] as usize);
            prefetch(start);
            // Comparisons load at least 32 bytes.
            prefetch(start.wrapping_add(31));
        });
        update.apply(position.state, rows, |state, row| {
            let (mut offset, length, mut capacity) =
                (state[0] as usize, state[1] as u32 as usize, (state[1] >> 32) as usize);
            let value = strings.get_bytes(row);
            let prefix = load_word(value);
            if capacity > 0
                && prefix.cmp(&state[2]).then_with(|| value.cmp(&data[offset..][..length]))
                    != self.replacing_order
            {
                return;
            }
            if value.len() >= capacity {
                (offset, capacity) = (data.len(), choose_capacity(value.len()));
                data.resize(offset + capacity, 0);
            }
            data[offset..][..value.len()].copy_from_slice(value);
            (state[0], state[1]) = (offset as u64, value.len() as u64 | (capacity as u64) << 32);
            state[2] = prefix;
        });
        Ok(())
    }

    fn emit(&self, words: &[u64], groups: &[u32], position: Position) -> Result<Values> {
        let mut builder = StringsBuilder::with_capacity(groups.len());
        list_states(words, groups, position)
            .for_each(|state| builder.push_prefix(&self.data[state[0] as usize..], state[1] as u32 as usize));
        Ok(builder.finish())
    }

    fn get_heap_bytes(&self) -> usize {
        self.data.capacity()
    }

    fn bound_heap_growth_bytes(&self, argument: &Values, rows: Range<usize>) -> usize {
        bound_growth_bytes(
            &self.data,
            get_strings(Some(argument)).iterate_lengths_in(rows).map(choose_capacity).sum(),
        )
    }

    fn bound_string_bytes(&self, state: &[u64]) -> usize {
        state[1] as u32 as usize
    }
}
