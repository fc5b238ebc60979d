//! The state of each primitive aggregate, as words in a group's slot. Zero words are the initial state.
//!
//! A slot starts with the fewest words that could do, and gains one when the input first needs it: the high
//! half of a sum, or a flag that tells a group with only NULL input.

mod extremes;
mod float_sums;
mod numeric_sums;
mod sums;
mod words;

use std::ops::Range;

use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use plimsoll_page::{Column, Strings, Values};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::AggregateFunction;

use self::extremes::create_extremes;
use self::float_sums::FloatSums;
pub use self::float_sums::serialize_sums;
use self::numeric_sums::NumericSums;
use self::sums::{Counts, Sums};
use self::words::WordOperation;
pub use self::words::WordUpdates;

/// Bounds the length of a sum that is emitted as a string, while its accumulator has nothing on the heap.
pub const MAX_SMALL_SUM_BYTES: usize = 20;
const _: () = assert!(plimsoll_expr::CompactSum::MAX_SERIALIZED_BYTES <= MAX_SMALL_SUM_BYTES);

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
    pending: &'a mut WordUpdates,
}

impl Update<'_> {
    /// Queues an update of the word at `offset` in the slot of each non-NULL row.
    #[inline(always)]
    fn queue(&mut self, offset: usize, operation: WordOperation, operands: impl Iterator<Item = u64>) {
        let operands = self.pending.push(self.words, self.groups, offset, operation, operands);
        if let Some(nulls) = self.nulls {
            let validity = nulls.inner().slice(self.first_row, operands.len());
            (!&validity).set_indices().for_each(|row| operands[row] = 0);
        }
    }

    /// Returns the values of these rows.
    fn slice_values<'v, T>(&self, values: &'v [T]) -> &'v [T] {
        &values[self.first_row..][..self.groups.len()]
    }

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
            None => {
                for (&group, input) in rows {
                    apply(&mut words[group as usize..], input);
                }
            }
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

    fn emit(&self, words: &[u64], groups: &[u32], position: Position) -> Result<Values>;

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
            AggregateFunction::Count | AggregateFunction::SumCounts => Box::new(Counts),
            AggregateFunction::Sum => Box::new(Sums),
            AggregateFunction::NumericSum => Box::new(NumericSums::default()),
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
            words.chunks_exact_mut(stride).for_each(|slot| slot[*word_count] = get_word(slot));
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

    /// The update is complete only once `pending` has been applied.
    pub fn update(
        &mut self,
        pending: &mut WordUpdates,
        words: &mut [u64],
        groups: &[u32],
        first_row: usize,
        argument: Option<&Argument>,
    ) -> Result<()> {
        let (rows, column) = (first_row..first_row + groups.len(), argument.map(|argument| &argument.column));
        let nulls = column
            .filter(|column| column.has_nulls_in(rows.clone()))
            .and_then(|column| column.nulls.as_ref());
        let mut update = Update { words, groups, first_row, nulls, pending };
        if let Some(offset) = self.has_value {
            update.apply(offset, rows, |flag, _| flag[0] = 1);
        }
        self.magnitude = argument.map_or(0, |argument| self.bound_magnitude(argument, groups.len()));
        self.states.update(update, self.position, column.map(|column| &column.values))
    }

    pub fn emit(&self, words: &[u64], groups: &[u32]) -> Result<Column> {
        let nulls = self.has_value.map(|offset| {
            NullBuffer::new(BooleanBuffer::collect_bool(groups.len(), |index| {
                words[groups[index] as usize + offset] != 0
            }))
        });
        Ok(Column { values: self.states.emit(words, groups, self.position)?, nulls })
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
) -> impl ExactSizeIterator<Item = &'a [u64]> {
    groups.iter().map(move |&group| &words[group as usize + position.state..])
}

fn get_strings(argument: Option<&Values>) -> &Strings {
    match argument {
        Some(Values::Strings(strings)) => strings,
        _ => panic!("the aggregate's argument is not a string"),
    }
}
