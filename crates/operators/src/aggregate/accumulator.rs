//! The per-group state of each primitive aggregate, one vector for each aggregate.

use std::cmp::Ordering;
use std::ops::Range;

use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, IntervalMonthDayNano};
use plimsoll_expr::ExactSum;
use plimsoll_page::{Column, Integer, Strings, StringsBuilder, Values, match_physical_type, match_values};
use plimsoll_protocol::plan::AggregateFunction;
use plimsoll_protocol::{Result, bail};

use super::bound_growth_bytes;

/// Consecutive input rows and their groups.
#[derive(Clone, Copy)]
pub struct Update<'a> {
    pub groups: &'a [u32],
    pub first_row: usize,
    /// The group count before these rows were looked up.
    pub old_group_count: usize,
    /// The argument's validity, if any of these rows is NULL.
    pub nulls: Option<&'a NullBuffer>,
}

impl Update<'_> {
    /// Calls `apply` with the state and the input of each non-NULL row.
    #[inline(always)]
    fn apply<S, T>(
        self,
        states: &mut [S],
        inputs: impl Iterator<Item = T>,
        mut apply: impl FnMut(&mut S, T),
    ) {
        let rows = self.groups.iter().zip(inputs);
        match self.nulls {
            None => rows.for_each(|(&group, input)| apply(&mut states[group as usize], input)),
            Some(nulls) => rows
                .zip(self.first_row..)
                .filter(|(_, row)| nulls.is_valid(*row))
                .for_each(|((&group, input), _)| apply(&mut states[group as usize], input)),
        }
    }
}

trait States: Send {
    fn get_group_bytes(&self) -> usize;
    fn resize(&mut self, capacity: usize);
    fn update(&mut self, update: Update, argument: Option<&Values>) -> Result<()>;
    fn emit(&self, groups: Range<usize>) -> Values;

    /// Returns the bytes allocated outside the fixed-size states.
    fn get_heap_bytes(&self) -> usize {
        0
    }

    fn bound_heap_growth_bytes(&self, _argument: &Values, _rows: Range<usize>) -> usize {
        0
    }

    /// Bounds the length of the string that a group emits.
    fn bound_string_bytes(&self, _group: usize) -> usize {
        0
    }
}

pub struct Accumulator {
    states: Box<dyn States>,
    /// Whether a group with only NULL input emits NULL.
    is_nullable: bool,
    /// Whether each group has had a value. It is empty, meaning all have, until the first NULL input.
    has_value: Vec<bool>,
    capacity: usize,
}

impl Accumulator {
    pub fn new(function: AggregateFunction, input_type: &DataType) -> Self {
        let states: Box<dyn States> = match function {
            AggregateFunction::Count | AggregateFunction::SumCounts => Box::new(Counts {
                counts: Vec::new(),
                adds_argument: function == AggregateFunction::SumCounts,
            }),
            AggregateFunction::Sum => Box::new(Sums(Vec::new())),
            AggregateFunction::ExactFloatSum => Box::new(FloatSums { sums: Vec::new(), heap_bytes: 0 }),
            AggregateFunction::Min => create_extremes::<false>(input_type),
            AggregateFunction::Max => create_extremes::<true>(input_type),
        };
        let is_nullable = function.get_merge_function() != AggregateFunction::SumCounts;
        Self { states, is_nullable, has_value: Vec::new(), capacity: 0 }
    }

    pub fn get_group_bytes(&self) -> usize {
        self.states.get_group_bytes() + usize::from(self.is_nullable)
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.capacity * self.get_group_bytes() + self.states.get_heap_bytes()
    }

    /// Bounds the bytes that resizing to `capacity` and then updating with `rows` allocates.
    pub fn bound_growth_bytes(
        &self,
        capacity: usize,
        argument: Option<&Column>,
        rows: Range<usize>,
    ) -> usize {
        let state_bytes = if capacity > self.capacity { capacity * self.get_group_bytes() } else { 0 };
        state_bytes
            + argument.map_or(0, |argument| self.states.bound_heap_growth_bytes(&argument.values, rows))
    }

    pub fn bound_string_bytes(&self, group: usize) -> usize {
        self.states.bound_string_bytes(group)
    }

    pub fn resize(&mut self, capacity: usize) {
        self.capacity = capacity;
        self.states.resize(capacity);
        if !self.has_value.is_empty() {
            resize_exactly(&mut self.has_value, capacity, || false);
        }
    }

    pub fn update<'a>(&mut self, mut update: Update<'a>, argument: Option<&'a Column>) -> Result<()> {
        let rows = update.first_row..update.first_row + update.groups.len();
        update.nulls = argument
            .filter(|argument| argument.has_nulls_in(rows.clone()))
            .and_then(|argument| argument.nulls.as_ref());
        if self.is_nullable && update.nulls.is_some() && self.has_value.is_empty() {
            self.has_value = (0..self.capacity).map(|group| group < update.old_group_count).collect();
        }
        if !self.has_value.is_empty() {
            update.apply(&mut self.has_value, rows, |has_value, _| *has_value = true);
        }
        self.states.update(update, argument.map(|argument| &argument.values))
    }

    pub fn emit(&self, groups: Range<usize>) -> Column {
        let nulls = (!self.has_value.is_empty()).then(|| NullBuffer::from(&self.has_value[groups.clone()]));
        Column { values: self.states.emit(groups), nulls }
    }
}

fn resize_exactly<T>(states: &mut Vec<T>, capacity: usize, create: impl FnMut() -> T) {
    states.reserve_exact(capacity - states.len());
    states.resize_with(capacity, create);
}

fn get_strings(argument: Option<&Values>) -> &Strings {
    match argument {
        Some(Values::Strings(strings)) => strings,
        _ => panic!("the aggregate's argument is not a string"),
    }
}

struct Counts {
    counts: Vec<i64>,
    adds_argument: bool,
}

impl States for Counts {
    fn get_group_bytes(&self) -> usize {
        8
    }

    fn resize(&mut self, capacity: usize) {
        resize_exactly(&mut self.counts, capacity, || 0);
    }

    fn update(&mut self, update: Update, argument: Option<&Values>) -> Result<()> {
        match argument.filter(|_| self.adds_argument) {
            None => update.apply(&mut self.counts, 0..update.groups.len(), |count, _| *count += 1),
            Some(Values::I64(values)) => {
                update.apply(&mut self.counts, values[update.first_row..].iter(), |count, value| {
                    *count += value
                })
            }
            Some(_) => bail!(Internal, "SumCounts needs an Int64 argument"),
        }
        Ok(())
    }

    fn emit(&self, groups: Range<usize>) -> Values {
        i64::wrap_values(self.counts[groups].to_vec())
    }
}

struct Sums(Vec<i128>);

impl Sums {
    /// Returns whether a sum overflowed, which takes at least 2^63 rows of 64-bit values.
    fn add<T: Integer>(&mut self, update: Update, values: &[T]) -> bool {
        let mut has_overflowed = false;
        update.apply(&mut self.0, values[update.first_row..].iter(), |sum, &value| {
            let (result, overflows) = sum.overflowing_add(value.into());
            *sum = result;
            has_overflowed |= size_of::<T>() == 16 && overflows;
        });
        has_overflowed
    }
}

impl States for Sums {
    fn get_group_bytes(&self) -> usize {
        16
    }

    fn resize(&mut self, capacity: usize) {
        resize_exactly(&mut self.0, capacity, || 0);
    }

    fn update(&mut self, update: Update, argument: Option<&Values>) -> Result<()> {
        let has_overflowed = match_values!(argument.expect("Sum has an argument"),
            integers => self.add(update, integers),
            _ => bail!(Internal, "Sum needs a numeric argument"),
        );
        if has_overflowed {
            bail!(NumericOverflow, "sum exceeds 38 decimal digits");
        }
        Ok(())
    }

    fn emit(&self, groups: Range<usize>) -> Values {
        i128::wrap_values(self.0[groups].to_vec())
    }
}

struct FloatSums {
    sums: Vec<ExactSum>,
    heap_bytes: usize,
}

impl States for FloatSums {
    fn get_group_bytes(&self) -> usize {
        size_of::<ExactSum>()
    }

    fn resize(&mut self, capacity: usize) {
        resize_exactly(&mut self.sums, capacity, ExactSum::default);
    }

    fn update(&mut self, update: Update, argument: Option<&Values>) -> Result<()> {
        let (sums, heap_bytes) = (&mut self.sums, &mut self.heap_bytes);
        let mut track_heap =
            |sum: &ExactSum, old_bytes: usize| *heap_bytes = *heap_bytes + sum.get_heap_bytes() - old_bytes;
        let mut add = |sum: &mut ExactSum, value: f64| {
            let old_bytes = sum.get_heap_bytes();
            sum.add(value);
            track_heap(sum, old_bytes);
        };
        match argument {
            Some(Values::I32(bits)) => update.apply(sums, bits[update.first_row..].iter(), |sum, &bits| {
                add(sum, f32::from_bits(bits as u32).into())
            }),
            Some(Values::I64(bits)) => update.apply(sums, bits[update.first_row..].iter(), |sum, &bits| {
                add(sum, f64::from_bits(bits as u64))
            }),
            _ => update.apply(sums, update.first_row.., |sum, row| {
                let old_bytes = sum.get_heap_bytes();
                sum.merge_serialized(get_strings(argument).get_bytes(row));
                track_heap(sum, old_bytes);
            }),
        }
        Ok(())
    }

    fn emit(&self, groups: Range<usize>) -> Values {
        let mut builder = StringsBuilder::with_capacity(groups.len());
        let mut bytes = Vec::new();
        for sum in &self.sums[groups] {
            bytes.clear();
            sum.serialize(&mut bytes);
            builder.push(&bytes);
        }
        builder.finish()
    }

    fn get_heap_bytes(&self) -> usize {
        self.heap_bytes
    }

    fn bound_heap_growth_bytes(&self, _argument: &Values, rows: Range<usize>) -> usize {
        rows.len() * ExactSum::MAX_HEAP_BYTES
    }

    fn bound_string_bytes(&self, group: usize) -> usize {
        size_of::<ExactSum>() + self.sums[group].get_heap_bytes()
    }
}

/// Minimums or maximums of fixed-width values, ordered by `get_rank`.
struct Extremes<T, F, const IS_MAX: bool> {
    values: Vec<T>,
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
        Box::new(Extremes::<T, _, IS_MAX> {
            values: Vec::new(),
            identity: bounds[usize::from(!IS_MAX)],
            get_rank,
        })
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
            _ => Box::new(StringExtremes {
                slots: Vec::new(),
                data: Vec::new(),
                replacing_order: if IS_MAX { Ordering::Greater } else { Ordering::Less },
            }),
        ),
    }
}

impl<T: Integer, R: Ord, F: Fn(T) -> R + Send, const IS_MAX: bool> States for Extremes<T, F, IS_MAX> {
    fn get_group_bytes(&self) -> usize {
        size_of::<T>()
    }

    fn resize(&mut self, capacity: usize) {
        resize_exactly(&mut self.values, capacity, || self.identity);
    }

    fn update(&mut self, update: Update, argument: Option<&Values>) -> Result<()> {
        let values = argument.and_then(T::unwrap_values).expect("the argument has the state's type");
        update.apply(&mut self.values, values[update.first_row..].iter(), |extreme, &value| {
            let is_greater = (self.get_rank)(value) > (self.get_rank)(*extreme);
            *extreme = std::hint::select_unpredictable(is_greater == IS_MAX, value, *extreme);
        });
        Ok(())
    }

    fn emit(&self, groups: Range<usize>) -> Values {
        T::wrap_values(self.values[groups].to_vec())
    }
}

/// A string in [`StringExtremes::data`]. A `capacity` of 0 means that the group has had no value.
#[derive(Clone, Copy, Default)]
struct StringSlot {
    offset: usize,
    length: u32,
    capacity: u32,
}

struct StringExtremes {
    slots: Vec<StringSlot>,
    data: Vec<u8>,
    replacing_order: Ordering,
}

/// Leaves room for a longer value, which keeps the abandoned slots of a group within a constant factor.
fn get_slot_capacity(length: usize) -> usize {
    length + length / 4 + 1
}

impl States for StringExtremes {
    fn get_group_bytes(&self) -> usize {
        size_of::<StringSlot>()
    }

    fn resize(&mut self, capacity: usize) {
        resize_exactly(&mut self.slots, capacity, StringSlot::default);
    }

    fn update(&mut self, update: Update, argument: Option<&Values>) -> Result<()> {
        let (strings, data) = (get_strings(argument), &mut self.data);
        let rows = update.first_row..update.first_row + update.groups.len();
        data.reserve(strings.iterate_lengths_in(rows.clone()).map(get_slot_capacity).sum());
        update.apply(&mut self.slots, rows, |slot, row| {
            let value = strings.get_bytes(row);
            if slot.capacity > 0
                && value.cmp(&data[slot.offset..][..slot.length as usize]) != self.replacing_order
            {
                return;
            }
            if value.len() >= slot.capacity as usize {
                (slot.offset, slot.capacity) = (data.len(), get_slot_capacity(value.len()) as u32);
                data.resize(slot.offset + slot.capacity as usize, 0);
            }
            slot.length = value.len() as u32;
            data[slot.offset..][..value.len()].copy_from_slice(value);
        });
        Ok(())
    }

    fn emit(&self, groups: Range<usize>) -> Values {
        let mut builder = StringsBuilder::with_capacity(groups.len());
        self.slots[groups]
            .iter()
            .for_each(|slot| builder.push_prefix(&self.data[slot.offset..], slot.length as usize));
        builder.finish()
    }

    fn get_heap_bytes(&self) -> usize {
        self.data.capacity()
    }

    fn bound_heap_growth_bytes(&self, argument: &Values, rows: Range<usize>) -> usize {
        bound_growth_bytes(
            &self.data,
            get_strings(Some(argument)).iterate_lengths_in(rows).map(get_slot_capacity).sum(),
        )
    }

    fn bound_string_bytes(&self, group: usize) -> usize {
        self.slots[group].length as usize
    }
}
