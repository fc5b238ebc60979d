//! The counts, sums and extremes of one group, packed into a few words by the ranges of their arguments.
//!
//! A row becomes an *operand* with the same layout, and one vector operation combines it with a slot. Every field
//! is unsigned, and 0 in an empty slot. A count or sum is narrower than its worst case, and its top bit is a
//! *guard*, which no operand has. A slot whose guards are clear therefore cannot overflow in one update, and a slot
//! with a set guard is still exact: the table emits it and starts the group again.
//!
//! In a *narrow* layout that would happen every few dozen rows. There the top bits of each count and sum are instead
//! added to its *carry*, which only the segments that need it have.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use plimsoll_expr::is_negative_zero;
use plimsoll_page::format::get_bit_mask;
use plimsoll_page::{Column, Integer, ValueRange, match_values, vectorize};
use plimsoll_protocol::plan::{Aggregate, AggregateFunction};

use super::input::DirectInput;
use super::limbs::{LIMB_BITS, create_limb_extractor, join_limbs, plan_limbs};
use super::terms::add_terms;
use super::{DirectSchema, build_integer_array};

/// The slot sizes for which the update kernel is compiled.
const WORD_COUNTS: [usize; 8] = [1, 2, 3, 4, 6, 8, 12, MAX_WORD_COUNT];
pub const MAX_WORD_COUNT: usize = 16;
/// Arguments may grow by this many bits before a sum needs a new layout.
const SUM_SLACK_BITS: u32 = 3;
/// An extreme's field covers at least this power of two times the observed range.
const EXTREME_SLACK_BITS: u32 = 2;
/// The same in a narrow layout, where it is the range plus this fraction of it.
const NARROW_EXTREME_SLACK_DIVISOR: i128 = 4;
const NARROW_HEADROOM_BITS: u32 = 4;
/// The top bits of a field that are moved to its carry.
pub const CARRY_BITS: u32 = 4;
/// Keeps the sum of a field and its carry within [`MAX_FIELD_BITS`].
const MAX_CARRIED_FIELD_BITS: u32 = MAX_FIELD_BITS + CARRY_BITS - u16::BITS;
/// Keeps every decoded sum within `i64`.
const MAX_FIELD_BITS: u32 = 62;
const MIN_HEADROOM_BITS: u32 = 8;
/// The bits of a wide integer that are summed apart from the others.
const LOW_BITS: u32 = 32;
/// The rows whose operands are packed within the first-level cache.
const BLOCK_ROWS: usize = 512;
/// Without a cache line of padding, all words of a row would fall in one set of that cache.
const PADDED_BLOCK_ROWS: usize = BLOCK_ROWS + 8;
const SINGLE_WORD_BLOCK_ROWS: usize = 2048;

/// Evaluates an expression with `$constant` naming `$word_count`, which is one of [`WORD_COUNTS`].
macro_rules! match_word_count {
    ($word_count:expr, $constant:ident => $body:expr) => {
        match_word_count!(@arms $word_count, $constant, $body, 1 2 3 4 6 8 12 16)
    };
    (@arms $word_count:expr, $constant:ident, $body:expr, $($value:literal)*) => {
        match $word_count {
            $($value => {
                const $constant: usize = $value;
                $body
            })*
            other => unreachable!("slots of {other} words are not supported"),
        }
    };
}
pub(super) use match_word_count;

#[derive(Clone, Copy, PartialEq, Eq)]
enum FieldKind {
    /// Counts the rows whose argument is not NULL.
    Count,
    /// Whether there was such a row.
    Flag,
    /// Adds `value - base` for each such row.
    Sum,
    /// Adds `(value >> LOW_BITS) - base`, for values that are too wide for one field.
    HighSum,
    /// Adds the bits that [`Self::HighSum`] omits.
    LowSum,
    /// Adds the [limb](super::limbs) of a float whose unit is at position `base`.
    Limb,
    /// Whether such a row has a float other than -0, which has the same limbs as +0.
    TermFlag,
    /// The greatest `value - base`, which is positive.
    Max,
    /// The greatest `base - value`, which is positive.
    Min,
}

impl FieldKind {
    /// Returns the part of `value` that a sum of this kind adds.
    #[inline(always)]
    fn extract_part(self, value: i128) -> i128 {
        match self {
            Self::HighSum => value >> LOW_BITS,
            Self::LowSum => value & ((1 << LOW_BITS) - 1),
            _ => value,
        }
    }

    /// Returns bounds on [`Self::extract_part`] of the values in `range`.
    fn bound_parts(self, range: ValueRange) -> ValueRange {
        let (min, max) = if self == Self::LowSum { (0, -1) } else { (range.min, range.max) };
        ValueRange { min: self.extract_part(min), max: self.extract_part(max), ..range }
    }
}

#[derive(Clone, Copy)]
struct Field {
    kind: FieldKind,
    /// An index of [`DirectInput::arguments`], or `None` to take every row.
    argument: Option<usize>,
    base: i64,
    word: usize,
    shift: u32,
    width: u32,
}

impl Field {
    fn is_flag(&self) -> bool {
        matches!(self.kind, FieldKind::Flag | FieldKind::TermFlag)
    }

    fn is_additive(&self) -> bool {
        !self.is_flag() && !self.is_extreme()
    }

    fn is_extreme(&self) -> bool {
        matches!(self.kind, FieldKind::Max | FieldKind::Min)
    }
}

/// The fields from which one aggregate is decoded, as indexes of [`StateLayout::fields`].
#[derive(Clone)]
struct AggregateFields {
    /// One field, both parts of a wide sum, or a [`FieldKind::TermFlag`] and all limbs.
    values: Range<usize>,
    /// For a sum, a field that is 0 if the sum is NULL. It is a count if the sum has a base or limbs.
    presence: Option<usize>,
}

/// For each word of a slot, the bits that each operation applies to.
#[derive(Clone, Default)]
pub struct WordMasks {
    pub sums: [u64; MAX_WORD_COUNT],
    pub flags: [u64; MAX_WORD_COUNT],
    /// At most one field, which is above all others.
    pub extremes: [u64; MAX_WORD_COUNT],
    pub guards: [u64; MAX_WORD_COUNT],
    pub carried: [u64; MAX_WORD_COUNT],
}

/// What a table must know of a layout to update its slots.
#[derive(Clone, Default)]
pub struct SlotFormat {
    pub word_count: usize,
    pub masks: WordMasks,
    /// The word and the position of the carried bits of each additive field. It is empty unless the layout is narrow.
    pub carried_fields: Vec<(usize, u32)>,
}

#[derive(Clone)]
pub struct StateLayout {
    fields: Vec<Field>,
    aggregates: Vec<AggregateFields>,
    /// By argument, the values of the batches that this layout and its predecessors were planned for.
    ranges: Vec<ValueRange>,
    headroom_bits: u32,
    is_narrow: bool,
    pub format: SlotFormat,
}

fn count_bits(value: i128) -> u32 {
    128 - value.max(0).leading_zeros()
}

/// Whether one field has no room for the sum of values in `range`, which may be negative.
fn is_too_wide(range: &ValueRange) -> bool {
    let span = range.max.max(0).saturating_sub(range.min.min(0).saturating_mul(2));
    count_bits(span) + MIN_HEADROOM_BITS >= MAX_FIELD_BITS
}

/// Adds `factor * element + addend` to each of `words`, unless its row is NULL.
fn add_affine_terms<T: Integer>(
    words: &mut [u64],
    elements: (&[T], Option<&NullBuffer>),
    first_row: usize,
    (factor, addend): (u64, u64),
) {
    add_terms(words, elements, first_row, 0, move |element: T| {
        (element.to_word() as u64).wrapping_mul(factor).wrapping_add(addend)
    });
}

/// Returns the parts of the values `base + step * element` that a sum of `kind` adds. Only codes have a base or step.
fn extract_parts<T: Integer>(elements: &[T], (base, step): (i64, u64), kind: FieldKind) -> Vec<i64> {
    let get_value = |&element: &T| match size_of::<T>() {
        4 => base.wrapping_add(element.to_word().wrapping_mul(step as i64)).into(),
        _ => element.into(),
    };
    elements.iter().map(|element| kind.extract_part(get_value(element)) as i64).collect()
}

impl StateLayout {
    /// Returns a layout in which a slot takes at least `2^headroom_bits` rows like those of `input`, if that is
    /// possible. With `may_be_narrow` it returns a narrow layout instead, if that has smaller slots.
    pub fn plan(
        schema: &DirectSchema,
        input: &DirectInput,
        previous: Option<&Self>,
        headroom_bits: u32,
        may_be_narrow: bool,
    ) -> Option<Self> {
        let mut ranges: Vec<_> = input.arguments.iter().map(|argument| argument.range).collect();
        for (range, previous) in ranges.iter_mut().zip(previous.iter().flat_map(|layout| &layout.ranges)) {
            range.include(previous);
        }
        let try_plan = |headroom_bits, is_narrow| {
            let (fields, aggregates, format) = Default::default();
            let layout =
                Self { fields, aggregates, ranges: ranges.clone(), headroom_bits, is_narrow, format };
            layout.add_aggregates(schema).filter(|layout| layout.covers_arguments(input))
        };
        let wide = try_plan(headroom_bits, false)?;
        let narrow = may_be_narrow.then(|| try_plan(NARROW_HEADROOM_BITS, true)).flatten();
        Some(narrow.filter(|narrow| narrow.format.word_count < wide.format.word_count).unwrap_or(wide))
    }

    fn add_aggregates(mut self, schema: &DirectSchema) -> Option<Self> {
        for aggregate in &schema.aggregates {
            let fields = self.add_aggregate(aggregate)?;
            self.aggregates.push(fields);
        }
        // An occupied slot must differ from an empty one.
        if self.fields.iter().all(|field| field.argument.is_some()) {
            self.add_field(FieldKind::Flag, None)?;
        }
        if self.fields.iter().any(|field| field.width > self.get_max_width(field.is_additive())) {
            return None;
        }
        self.format.word_count = WORD_COUNTS
            .into_iter()
            .find(|&word_count| word_count <= schema.max_word_count && self.try_assign_words(word_count))?;
        (0..self.format.word_count).for_each(|word| self.assign_bits(word));
        for field in self.fields.iter().filter(|field| self.is_narrow && field.is_additive()) {
            let shift = field.shift + field.width - CARRY_BITS;
            self.format.masks.carried[field.word] |= get_bit_mask(CARRY_BITS) << shift;
            self.format.carried_fields.push((field.word, shift));
        }
        Some(self)
    }

    fn get_max_width(&self, is_additive: bool) -> u32 {
        if self.is_narrow && is_additive { MAX_CARRIED_FIELD_BITS } else { MAX_FIELD_BITS }
    }

    fn add_aggregate(&mut self, &Aggregate { function, column }: &Aggregate) -> Option<AggregateFields> {
        let nullable_argument = column.filter(|&argument| self.ranges[argument].has_nulls);
        let value = match function {
            AggregateFunction::ExactFloatSum => {
                let (start, kind) = (self.fields.len(), FieldKind::Limb);
                let create_limb =
                    |base| Field { kind, argument: column, base, word: 0, shift: 0, width: MAX_FIELD_BITS };
                self.fields.push(Field { kind: FieldKind::TermFlag, width: 1, ..create_limb(0) });
                self.fields.extend(plan_limbs(&self.ranges[column?])?.into_iter().map(create_limb));
                let values = start..self.fields.len();
                return Some(AggregateFields {
                    values,
                    presence: Some(self.add_field(FieldKind::Count, nullable_argument)?),
                });
            }
            AggregateFunction::Count => self.add_field(FieldKind::Count, nullable_argument),
            AggregateFunction::Max => self.add_field(FieldKind::Max, column),
            AggregateFunction::Min => self.add_field(FieldKind::Min, column),
            AggregateFunction::Sum if is_too_wide(&self.ranges[column?]) => {
                self.add_field(FieldKind::HighSum, column)
            }
            _ => self.add_field(FieldKind::Sum, column),
        }?;
        let last_value = match self.fields[value].kind {
            FieldKind::HighSum => self.add_field(FieldKind::LowSum, column)?,
            _ => value,
        };
        let presence = match self.fields[value] {
            Field { kind: FieldKind::Sum | FieldKind::HighSum, base: ..0, .. } => {
                Some(self.add_field(FieldKind::Count, nullable_argument)?)
            }
            Field { kind: FieldKind::Sum | FieldKind::HighSum, .. } if nullable_argument.is_some() => {
                Some(self.add_field(FieldKind::Flag, nullable_argument)?)
            }
            _ => None,
        };
        Some(AggregateFields { values: value..last_value + 1, presence })
    }

    /// Returns the index of the field, which is added with its least width unless it exists.
    fn add_field(&mut self, kind: FieldKind, argument: Option<usize>) -> Option<usize> {
        if let Some(index) =
            self.fields.iter().position(|field| (field.kind, field.argument) == (kind, argument))
        {
            return Some(index);
        }
        let range = kind.bound_parts(argument.map_or(ValueRange::EMPTY, |argument| self.ranges[argument]));
        let (base, width) = match kind {
            // A sum's terms are usually under half of their bound, so a count needs a bit more to fill up as late.
            FieldKind::Count => (0, self.headroom_bits + 1 + u32::from(self.is_narrow)),
            FieldKind::Flag => (0, 1),
            FieldKind::Limb | FieldKind::TermFlag => {
                unreachable!("the fields of a float sum are added together")
            }
            FieldKind::Sum | FieldKind::HighSum | FieldKind::LowSum => {
                let base = range.get_base_and_width()?.0.min(0).checked_mul(2)?;
                let operand_bits = count_bits(range.max.max(0) - i128::from(base));
                (base, (operand_bits + self.headroom_bits + 1).min(MAX_FIELD_BITS))
            }
            FieldKind::Max | FieldKind::Min => {
                let range_bits = range.get_base_and_width()?.1;
                let span = if range.min > range.max { 0 } else { range.max - range.min };
                let width = match self.is_narrow {
                    true => count_bits(span + span / NARROW_EXTREME_SLACK_DIVISOR + 2),
                    false => range_bits + EXTREME_SLACK_BITS,
                };
                (0, width.min(MAX_FIELD_BITS))
            }
        };
        self.fields.push(Field { kind, argument, base, word: 0, shift: 0, width });
        (self.fields.len() <= 8 * MAX_WORD_COUNT).then_some(self.fields.len() - 1)
    }

    /// Puts each extreme in a word of its own, and then each other field, widest first, in the emptiest word.
    fn try_assign_words(&mut self, word_count: usize) -> bool {
        let mut fields: Vec<_> = self.fields.iter_mut().collect();
        fields.sort_by_key(|field| std::cmp::Reverse((field.is_extreme(), field.width)));
        let mut used_bits = vec![0; word_count];
        fields.into_iter().enumerate().all(|(index, field)| {
            field.word = (0..word_count).min_by_key(|&word| used_bits[word]).expect("word_count is positive");
            used_bits[field.word] += field.width;
            used_bits[field.word] <= 64 && (index < word_count || !field.is_extreme())
        })
    }

    /// Positions the fields of one word, and divides its spare bits among them.
    fn assign_bits(&mut self, word: usize) {
        let (max_widths, masks) =
            ([false, true].map(|is_additive| self.get_max_width(is_additive)), &mut self.format.masks);
        let (extremes, others): (Vec<_>, Vec<_>) =
            self.fields.iter_mut().filter(|field| field.word == word).partition(|field| field.is_extreme());
        let fields: Vec<_> = others.into_iter().chain(extremes).collect();
        let mut spare_bits = 64 - fields.iter().map(|field| field.width).sum::<u32>();
        let mut remaining_count = fields.iter().filter(|field| !field.is_flag()).count() as u32;
        let mut shift = 0;
        for field in fields {
            if !field.is_flag() {
                let max_width = max_widths[usize::from(field.is_additive())];
                let added_bits = (spare_bits / remaining_count).min(max_width - field.width);
                (field.width, spare_bits, remaining_count) =
                    (field.width + added_bits, spare_bits - added_bits, remaining_count - 1);
            }
            (field.shift, shift) = (shift, shift + field.width);
            let mask = get_bit_mask(field.width) << field.shift;
            match field.kind {
                FieldKind::Flag | FieldKind::TermFlag => masks.flags[word] |= mask,
                FieldKind::Count
                | FieldKind::Sum
                | FieldKind::HighSum
                | FieldKind::LowSum
                | FieldKind::Limb => {
                    masks.sums[word] |= mask;
                    masks.guards[word] |= 1 << (shift - 1);
                }
                FieldKind::Max | FieldKind::Min => {
                    masks.extremes[word] |= mask;
                    let range = self.ranges[field.argument.expect("an extreme has an argument")];
                    let (center, radius) = (range.min.midpoint(range.max) as i64, 1 << (field.width - 1));
                    field.base =
                        center.saturating_add(if field.kind == FieldKind::Max { -radius } else { radius });
                }
            }
        }
    }

    pub fn covers_arguments(&self, input: &DirectInput) -> bool {
        let covers_field = |field: &Field| {
            let range = field.argument.map_or(ValueRange::EMPTY, |argument| input.arguments[argument].range);
            let range = field.kind.bound_parts(range);
            let [min, max] = [range.min, range.max].map(|bound| bound.saturating_sub(field.base.into()));
            let min_headroom_bits = match field.width {
                MAX_FIELD_BITS => MIN_HEADROOM_BITS,
                _ => self.headroom_bits - SUM_SLACK_BITS,
            };
            range.min > range.max
                || match field.kind {
                    FieldKind::Count | FieldKind::Flag | FieldKind::TermFlag => true,
                    FieldKind::Limb => [range.min, range.max].into_iter().all(|position| {
                        let mut limbs = self
                            .fields
                            .iter()
                            .filter(|other| (other.kind, other.argument) == (field.kind, field.argument));
                        limbs.any(|limb| (0..LIMB_BITS.into()).contains(&(position - i128::from(limb.base))))
                    }),
                    FieldKind::Sum | FieldKind::HighSum | FieldKind::LowSum => {
                        min >= 0 && count_bits(max) + min_headroom_bits < field.width
                    }
                    // Extremes are decoded in 64 bits, beyond which a field near either limit could reach.
                    FieldKind::Max | FieldKind::Min if range.get_base_and_width().is_none() => false,
                    FieldKind::Max => min > 0 && count_bits(max) <= field.width,
                    FieldKind::Min => max < 0 && count_bits(min.saturating_neg()) <= field.width,
                }
        };
        let mut arguments = input.arguments.iter().zip(&self.ranges);
        arguments.all(|(argument, range)| range.has_nulls || !argument.range.has_nulls)
            && self.fields.iter().all(covers_field)
    }

    /// Returns the operands of all rows, which the layout must cover. That of an unselected row is 0.
    pub fn encode_operands(&self, input: &DirectInput) -> Vec<u64> {
        let word_count = self.format.word_count;
        let mut operands = match word_count {
            1 => self.encode_single_words(input),
            _ => match_word_count!(word_count, WORD_COUNT => self.interleave_operands::<WORD_COUNT>(input)),
        };
        for &row in &input.unselected_rows {
            operands[row as usize * word_count..][..word_count].fill(0);
        }
        operands
    }

    fn encode_single_words(&self, input: &DirectInput) -> Vec<u64> {
        let mut operands = Vec::with_capacity(input.row_count);
        for start in (0..input.row_count).step_by(SINGLE_WORD_BLOCK_ROWS) {
            self.append_operand_words(
                input,
                start..input.row_count.min(start + SINGLE_WORD_BLOCK_ROWS),
                0,
                &mut operands,
            );
        }
        operands
    }

    fn interleave_operands<const WORD_COUNT: usize>(&self, input: &DirectInput) -> Vec<u64> {
        let (mut operands, mut words) =
            (Vec::with_capacity(input.row_count), Vec::with_capacity(WORD_COUNT * PADDED_BLOCK_ROWS));
        for start in (0..input.row_count).step_by(BLOCK_ROWS) {
            let row_count = BLOCK_ROWS.min(input.row_count - start);
            words.clear();
            for word in 0..WORD_COUNT {
                self.append_operand_words(input, start..start + row_count, word, &mut words);
                words.resize((word + 1) * PADDED_BLOCK_ROWS, 0);
            }
            vectorize! {
                let columns = &words.as_chunks::<PADDED_BLOCK_ROWS>().0[..WORD_COUNT];
                let get_operand = move |row: usize| std::array::from_fn::<_, WORD_COUNT, _>(|word| columns[word][row]);
                operands.extend((0..row_count.min(BLOCK_ROWS)).map(get_operand));
            }
        }
        operands.into_flattened()
    }

    /// Appends the word with index `word` of the operand of each of `rows` to `words`.
    fn append_operand_words(
        &self,
        input: &DirectInput,
        rows: Range<usize>,
        word: usize,
        words: &mut Vec<u64>,
    ) {
        let fields = self.fields.iter().filter(|field| field.word == word);
        let get_argument = |field: &Field| field.argument.map(|argument| &input.arguments[argument]);
        let is_constant = |field: &&Field| {
            matches!(field.kind, FieldKind::Count | FieldKind::Flag)
                && get_argument(field).is_none_or(|argument| argument.column.nulls.is_none())
        };
        let (constant, start) =
            (fields.clone().filter(is_constant).map(|field| 1 << field.shift).sum(), words.len());
        vectorize!(words.extend(std::iter::repeat_n::<u64>(constant, rows.len())));
        let words = &mut words[start..];
        for field @ &Field { kind, base, shift, .. } in fields.filter(|field| !is_constant(field)) {
            let argument = get_argument(field).expect("a field without an argument is constant");
            let (column, nulls) = (&argument.column, argument.column.nulls.as_ref());
            if matches!(kind, FieldKind::Count | FieldKind::Flag) {
                add_terms(words, (&vec![(); rows.end], nulls), rows.start, 0, move |()| 1 << shift);
                continue;
            }
            if matches!(kind, FieldKind::Limb | FieldKind::TermFlag) {
                let floats = (i64::unwrap_values(&column.values).expect("the argument has floats"), nulls);
                if kind == FieldKind::Limb {
                    let get_limb = create_limb_extractor(base);
                    add_terms(words, floats, rows.start, 0, move |bits| get_limb(bits) << shift);
                } else {
                    let get_flag = |bits: i64| u64::from(!is_negative_zero(f64::from_bits(bits as u64)));
                    add_terms(words, floats, rows.start, 0, move |bits| get_flag(bits) << shift);
                }
                continue;
            }
            // The term is `value - base` or its negation, shifted, and so is affine in the column's element.
            let scale = (if kind == FieldKind::Min { u64::MAX } else { 1 }) << shift;
            let compute_coefficients = |(element_base, step): (i64, u64)| {
                (step.wrapping_mul(scale), (element_base.wrapping_sub(base) as u64).wrapping_mul(scale))
            };
            let coding = argument.get_base_and_step();
            match_values!(&column.values,
                integers => if matches!(kind, FieldKind::HighSum | FieldKind::LowSum) {
                    let parts = extract_parts(&integers[rows.clone()], coding, kind);
                    let nulls = nulls.map(|nulls| nulls.slice(rows.start, rows.len()));
                    add_affine_terms(words, (&parts, nulls.as_ref()), 0, compute_coefficients((0, 1)))
                } else {
                    add_affine_terms(words, (integers, nulls), rows.start, compute_coefficients(coding))
                },
                _ => unreachable!("a packed state has no string argument"),
            );
        }
    }

    /// Returns the state columns of the groups that have `slots` and `carries`.
    pub fn decode_states(
        &self,
        (slots, carries): (&[u64], &[u16]),
        aggregates: &[Aggregate],
        types: &[DataType],
    ) -> Vec<ArrayRef> {
        let SlotFormat { word_count, carried_fields, .. } = &self.format;
        let has_carries = vectorize!(carries.iter().fold(0, |bits, carry| bits | carry)) != 0;
        let read_field = |index: usize| -> Vec<i64> {
            let Field { word, shift, width, .. } = self.fields[index];
            let (mask, mut values) = (get_bit_mask(width), Vec::new());
            let get_value = move |word: &u64| (word >> shift & mask) as i64;
            match word_count {
                1 => vectorize!(values.extend(slots.iter().map(get_value))),
                _ => values.extend(slots.chunks_exact(*word_count).map(|slot| get_value(&slot[word]))),
            }
            if has_carries && self.fields[index].is_additive() {
                let carry_index = self.fields[..index].iter().filter(|field| field.is_additive()).count();
                for (value, carries) in values.iter_mut().zip(carries.chunks_exact(carried_fields.len())) {
                    *value += i64::from(carries[carry_index]) << (width - CARRY_BITS);
                }
            }
            values
        };
        let find_nulls = |values: &[i64]| {
            NullBuffer::new(BooleanBuffer::collect_bool(values.len(), |row| values[row] != 0))
        };
        let decode_column = |((fields, aggregate), data_type): ((&AggregateFields, &Aggregate), _)| {
            let (field @ Field { base, .. }, mut values) =
                (self.fields[fields.values.start], read_field(fields.values.start));
            let presence = fields.presence.map(read_field);
            let is_nullable = aggregate.function.get_merge_function() != AggregateFunction::SumCounts
                && aggregate.column.is_some_and(|argument| self.ranges[argument].has_nulls);
            let nulls = is_nullable.then(|| find_nulls(presence.as_ref().unwrap_or(&values)));
            if let Some(counts) = presence.as_ref().filter(|_| field.kind == FieldKind::TermFlag) {
                let limb_sums: Vec<_> = fields
                    .values
                    .clone()
                    .skip(1)
                    .map(|index| (self.fields[index].base, read_field(index)))
                    .collect();
                return Column { values: join_limbs(&limb_sums, counts, &values), nulls }
                    .into_array(data_type);
            } else if field.is_extreme() {
                let sign = if field.kind == FieldKind::Max { 1 } else { -1 };
                values.iter_mut().for_each(|value| *value = base.wrapping_add(sign * *value));
            } else if base != 0 || field.kind == FieldKind::HighSum {
                let mut sums = Vec::from_iter(values.into_iter().map(i128::from));
                for (sum, count) in sums.iter_mut().zip(presence.into_iter().flatten()) {
                    *sum += i128::from(count) * i128::from(base);
                }
                for (sum, low_sum) in sums.iter_mut().zip(fields.values.clone().skip(1).flat_map(read_field))
                {
                    *sum = (*sum << LOW_BITS) + i128::from(low_sum);
                }
                return Column { values: i128::wrap_values(sums), nulls }.into_array(data_type);
            }
            build_integer_array(values, nulls, data_type)
        };
        self.aggregates.iter().zip(aggregates).zip(types).map(decode_column).collect()
    }

    pub fn get_allocated_bytes(&self) -> usize {
        2 * (size_of_val(&self.fields[..])
            + size_of_val(&self.aggregates[..])
            + size_of_val(&self.format.carried_fields[..]))
            + size_of_val(&self.ranges[..])
    }
}
