//! The state of each primitive aggregate, as words in a group's slot. Zero words are the initial state.
//!
//! A slot starts with the fewest words that could do, and gains one when the input first needs it: the high
//! half of a sum, or a flag that tells a group with only NULL input.

use std::cmp::Ordering;
use std::ops::Range;

use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{DataType, IntervalMonthDayNano};
use plimsoll_expr::ExactSum;
use plimsoll_page::{Column, Integer, Strings, StringsBuilder, Values, match_physical_type, match_values};
use plimsoll_protocol::plan::AggregateFunction;
use plimsoll_protocol::{Result, bail};

use super::bound_growth_bytes;

/// One aggregate's input column.
pub struct Argument {
    pub column: Column,
    /// For a sum, an upper bound on the absolute values.
    pub magnitude: u128,
}

/// Consecutive input rows, and the slots of their groups.
struct Update<'a> {
    words: &'a mut [u64],
    groups: &'a [u32],
    first_row: usize,
    /// The argument's validity, if any of these rows is NULL.
    nulls: Option<&'a NullBuffer>,
}

impl Update<'_> {
    /// Calls `apply` with the words from `offset` in the slot of each non-NULL row, and with the row's input.
    #[inline(always)]
    fn apply<T>(
        &mut self,
        offset: usize,
        inputs: impl Iterator<Item = T>,
        mut apply: impl FnMut(&mut [u64], T),
    ) {
        let (rows, words) = (self.groups.iter().zip(inputs), &mut self.words[offset..]);
        match self.nulls {
            None => rows.for_each(|(&group, input)| apply(&mut words[group as usize..], input)),
            Some(nulls) => rows
                .zip(self.first_row..)
                .filter(|(_, row)| nulls.is_valid(*row))
                .for_each(|((&group, input), _)| apply(&mut words[group as usize..], input)),
        }
    }
}

/// The position of an aggregate's words in a slot.
#[derive(Clone, Copy)]
struct Position {
    state: usize,
    /// The high half of a sum, as an offset from `state`.
    high: Option<usize>,
}

trait States: Send {
    fn get_word_count(&self) -> usize {
        1
    }

    fn update(&mut self, update: Update, position: Position, argument: Option<&Values>) -> Result<()>;

    fn emit(&self, words: &[u64], groups: &[u32], position: Position) -> Values;

    /// Returns the bytes allocated outside the slots.
    fn get_heap_bytes(&self) -> usize {
        0
    }

    fn bound_heap_growth_bytes(&self, _argument: &Values, _rows: Range<usize>) -> usize {
        0
    }

    /// Bounds the length of the string that a group emits.
    fn bound_string_bytes(&self, _state: &[u64]) -> usize {
        0
    }

    /// Forgets all groups.
    fn clear(&mut self) {}
}

pub struct Accumulator {
    function: AggregateFunction,
    states: Box<dyn States>,
    position: Position,
    /// The offset of a word that is nonzero once the group has had a value. Without it, all groups have.
    has_value: Option<usize>,
    /// An upper bound on the absolute value of any group's sum.
    magnitude: u128,
}

impl Accumulator {
    /// Appends the aggregate's state to slots of `*word_count` words.
    pub fn new(function: AggregateFunction, input_type: &DataType, word_count: &mut usize) -> Self {
        let states: Box<dyn States> = match function {
            AggregateFunction::Count => Box::new(Counts { adds_argument: false }),
            AggregateFunction::SumCounts => Box::new(Counts { adds_argument: true }),
            AggregateFunction::Sum => Box::new(Sums),
            AggregateFunction::ExactFloatSum => Box::new(FloatSums::default()),
            AggregateFunction::Min => create_extremes::<false>(input_type),
            AggregateFunction::Max => create_extremes::<true>(input_type),
        };
        let position = Position { state: *word_count, high: None };
        *word_count += states.get_word_count();
        Self { function, states, position, has_value: None, magnitude: 0 }
    }

    pub fn get_heap_bytes(&self) -> usize {
        self.states.get_heap_bytes()
    }

    pub fn bound_heap_growth_bytes(&self, argument: Option<&Argument>, rows: Range<usize>) -> usize {
        argument.map_or(0, |argument| self.states.bound_heap_growth_bytes(&argument.column.values, rows))
    }

    pub fn bound_string_bytes(&self, slot: &[u64]) -> usize {
        self.states.bound_string_bytes(&slot[self.position.state..])
    }

    /// Returns how many words [`Self::extend_slots`] appends for these rows.
    pub fn count_missing_words(&self, argument: Option<&Argument>, rows: Range<usize>) -> usize {
        argument.map_or(0, |argument| {
            usize::from(self.needs_high_word(argument, rows.len()))
                + usize::from(self.needs_flag(argument, rows))
        })
    }

    /// Appends the words that these rows need to slots of `*word_count` words, and sets them in existing groups.
    pub fn extend_slots(
        &mut self,
        argument: &Argument,
        rows: Range<usize>,
        words: &mut [u64],
        stride: usize,
        word_count: &mut usize,
    ) {
        let mut append = |get_word: &dyn Fn(&[u64]) -> u64| {
            words
                .chunks_exact_mut(stride)
                .filter(|slot| slot[0] != 0)
                .for_each(|slot| slot[*word_count] = get_word(slot));
            std::mem::replace(word_count, *word_count + 1)
        };
        let state = self.position.state;
        if self.needs_high_word(argument, rows.len()) {
            self.position.high = Some(append(&|slot| (slot[state] as i64 >> 63) as u64) - state);
        }
        if self.needs_flag(argument, rows) {
            self.has_value = Some(append(&|_| 1));
        }
    }

    pub fn update(
        &mut self,
        words: &mut [u64],
        groups: &[u32],
        first_row: usize,
        argument: Option<&Argument>,
    ) -> Result<()> {
        let (rows, column) = (first_row..first_row + groups.len(), argument.map(|argument| &argument.column));
        let nulls = column
            .filter(|column| column.has_nulls_in(rows.clone()))
            .and_then(|column| column.nulls.as_ref());
        let mut update = Update { words, groups, first_row, nulls };
        if let Some(offset) = self.has_value {
            update.apply(offset, rows, |flag, _| flag[0] = 1);
        }
        self.magnitude = argument.map_or(0, |argument| self.bound_magnitude(argument, groups.len()));
        self.states.update(update, self.position, column.map(|column| &column.values))
    }

    pub fn emit(&self, words: &[u64], groups: &[u32]) -> Column {
        let nulls = self.has_value.map(|offset| {
            NullBuffer::new(BooleanBuffer::collect_bool(groups.len(), |index| {
                words[groups[index] as usize + offset] != 0
            }))
        });
        Column { values: self.states.emit(words, groups, self.position), nulls }
    }

    pub fn clear(&mut self) {
        self.magnitude = 0;
        self.states.clear();
    }

    fn bound_magnitude(&self, argument: &Argument, row_count: usize) -> u128 {
        self.magnitude.saturating_add(argument.magnitude.saturating_mul(row_count as u128))
    }

    fn needs_high_word(&self, argument: &Argument, row_count: usize) -> bool {
        self.position.high.is_none() && self.bound_magnitude(argument, row_count) > i64::MAX as u128
    }

    fn needs_flag(&self, argument: &Argument, rows: Range<usize>) -> bool {
        self.has_value.is_none()
            && self.function.get_merge_function() != AggregateFunction::SumCounts
            && argument.column.has_nulls_in(rows)
    }
}

fn list_states<'a>(
    words: &'a [u64],
    groups: &'a [u32],
    position: Position,
) -> impl Iterator<Item = &'a [u64]> {
    groups.iter().map(move |&group| &words[group as usize + position.state..])
}

fn join_words(low: u64, high: u64) -> i128 {
    i128::from(low) | i128::from(high) << 64
}

fn get_strings(argument: Option<&Values>) -> &Strings {
    match argument {
        Some(Values::Strings(strings)) => strings,
        _ => panic!("the aggregate's argument is not a string"),
    }
}

struct Counts {
    adds_argument: bool,
}

impl States for Counts {
    fn update(&mut self, mut update: Update, position: Position, argument: Option<&Values>) -> Result<()> {
        match argument.filter(|_| self.adds_argument) {
            None => update.apply(position.state, 0..update.groups.len(), |count, _| count[0] += 1),
            Some(Values::I64(values)) => {
                update.apply(position.state, values[update.first_row..].iter(), |count, &value| {
                    count[0] += value as u64
                })
            }
            Some(_) => bail!(Internal, "SumCounts needs an Int64 argument"),
        }
        Ok(())
    }

    fn emit(&self, words: &[u64], groups: &[u32], position: Position) -> Values {
        i64::wrap_values(list_states(words, groups, position).map(|count| count[0] as i64).collect())
    }
}

struct Sums;

impl Sums {
    /// Returns whether a sum overflowed.
    fn add<T: Integer>(mut update: Update, position: Position, values: &[T]) -> bool {
        let (values, mut has_overflowed) = (values[update.first_row..].iter(), false);
        match position.high {
            None => update.apply(position.state, values, |sum, value| {
                sum[0] = sum[0].wrapping_add(value.to_word() as u64)
            }),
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
struct FloatSums {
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

/// Minimums or maximums of fixed-width values, ordered by `get_rank`. A state is its value XOR `identity`.
struct Extremes<T, F, const IS_MAX: bool> {
    /// The value that every other one replaces.
    identity: T,
    get_rank: F,
}

fn create_extremes<const IS_MAX: bool>(data_type: &DataType) -> Box<dyn States> {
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
            Native => match data_type.is_unsigned_integer() {
                true => create::<Native, _, IS_MAX>([0, -1], |value| value ^ Native::MIN),
                false => create::<Native, _, IS_MAX>([Native::MIN, Native::MAX], |value| value),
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

    fn emit(&self, words: &[u64], groups: &[u32], position: Position) -> Values {
        T::wrap_values(
            list_states(words, groups, position).map(|state| Self::read(self.identity, state)).collect(),
        )
    }
}

/// A state is an offset in `data`, and then a length and a capacity of 32 bits each.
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
        2
    }

    fn update(&mut self, mut update: Update, position: Position, argument: Option<&Values>) -> Result<()> {
        let (strings, data) = (get_strings(argument), &mut self.data);
        let rows = update.first_row..update.first_row + update.groups.len();
        data.reserve(strings.iterate_lengths_in(rows.clone()).map(choose_capacity).sum());
        update.apply(position.state, rows, |state, row| {
            let (mut offset, length, mut capacity) =
                (state[0] as usize, state[1] as u32 as usize, (state[1] >> 32) as usize);
            let value = strings.get_bytes(row);
            if capacity > 0 && value.cmp(&data[offset..][..length]) != self.replacing_order {
                return;
            }
            if value.len() >= capacity {
                (offset, capacity) = (data.len(), choose_capacity(value.len()));
                data.resize(offset + capacity, 0);
            }
            data[offset..][..value.len()].copy_from_slice(value);
            (state[0], state[1]) = (offset as u64, value.len() as u64 | (capacity as u64) << 32);
        });
        Ok(())
    }

    fn emit(&self, words: &[u64], groups: &[u32], position: Position) -> Values {
        let mut builder = StringsBuilder::with_capacity(groups.len());
        list_states(words, groups, position)
            .for_each(|state| builder.push_prefix(&self.data[state[0] as usize..], state[1] as u32 as usize));
        builder.finish()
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

    fn clear(&mut self) {
        self.data = Vec::new();
    }
}
