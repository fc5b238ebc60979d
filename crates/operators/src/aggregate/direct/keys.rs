//! Maps group keys one to one to slot numbers.
//!
//! Each key column gives an integer *code*: its value, or its index in a dictionary. Low bits of the codes select
//! the slot within a segment. The remaining bits are the digits of the segment's number, so a layout can be
//! extended to more codes by renumbering segments, without moving a group.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::{
    Column, Integer, Strings, StringsBuilder, ValueRange, find_run_starts, match_physical_type, match_values,
    vectorize,
};

use super::dictionary::Dictionary;
use super::input::{DirectInput, RangedColumn};
use super::segments::SEGMENT_BITS;
use super::terms::add_terms;

/// Integers within this bound can be their own codes without overflow.
const MAX_CODE_MAGNITUDE: i128 = 1 << 60;
/// An integer column prefers a dictionary only if its range, and its rows, are this many times its distinct values.
const MIN_SPARSITY: i128 = 4;
/// A sparse range of up to this many integers gets a dictionary only if the directory would be large without.
const MAX_SMALL_SPAN: i128 = 512;
/// So does a range of up to this many, unless its values also recur after other values.
const MAX_SAMPLED_SPAN: i128 = 1 << 14;

#[derive(Clone)]
enum Coder {
    /// An integer is its own code. `null_code` is below all values.
    Identity {
        null_code: Option<i64>,
    },
    Dictionary(Dictionary),
}

#[derive(Clone)]
struct Dimension {
    coder: Coder,
    /// The values of the batches that the layout was planned or extended for.
    range: ValueRange,
    /// The width and position of the code's low bits in a slot number.
    slot_bits: u32,
    slot_shift: u32,
    /// The covered values of `code >> slot_bits`.
    digits: Range<i64>,
    /// The difference between the segment numbers of consecutive digits.
    stride: u32,
}

impl Dimension {
    fn get_null_code(&self) -> Option<i64> {
        match &self.coder {
            Coder::Identity { null_code } => *null_code,
            Coder::Dictionary(dictionary) => dictionary.null_code.map(i64::from),
        }
    }

    /// Returns bounds on the codes of a column within `range`, or `None` if the coder cannot take that range.
    fn bound_codes(&self, range: &ValueRange) -> Option<Range<i64>> {
        let null_code = match &self.coder {
            Coder::Dictionary(dictionary) => return Some(0..dictionary.get_code_count() as i64),
            Coder::Identity { null_code } => *null_code,
        };
        if range.min <= null_code.map_or(-MAX_CODE_MAGNITUDE, i128::from) || range.max > MAX_CODE_MAGNITUDE {
            return None;
        }
        let start = if range.has_nulls { null_code? } else { range.min as i64 };
        Some(start..range.max.max(start.into()) as i64 + 1)
    }

    fn bound_digits(&self, range: &ValueRange) -> Option<Range<i64>> {
        let codes = self.bound_codes(range)?;
        Some(codes.start >> self.slot_bits..((codes.end - 1) >> self.slot_bits) + 1)
    }

    /// A row's code is `base + step * element`.
    fn add_codes<T: Integer>(
        &self,
        slot_numbers: &mut [u32],
        (elements, nulls): (&[T], Option<&NullBuffer>),
        (base, step): (i64, u64),
    ) {
        let Self { slot_bits, slot_shift, stride, .. } = *self;
        let first_code = (self.digits.start << slot_bits) as u32;
        let get_term = move |offset: u32| {
            (offset & ((1 << slot_bits) - 1)) << slot_shift
                | (offset >> slot_bits).wrapping_mul(stride << SEGMENT_BITS)
        };
        let null_term =
            self.get_null_code().map_or(0, |code| get_term((code as u32).wrapping_sub(first_code)));
        let (base, step) = ((base as u32).wrapping_sub(first_code), step as u32);
        add_terms(slot_numbers, (elements, nulls), 0, null_term, move |element: T| {
            get_term((element.to_word() as u32).wrapping_mul(step).wrapping_add(base))
        });
    }

    fn get_digit(&self, segment_number: u32) -> i64 {
        self.digits.start
            + i64::from(segment_number / self.stride % (self.digits.end - self.digits.start) as u32)
    }

    fn decode_column(&self, slot_numbers: &[u32], data_type: &DataType) -> ArrayRef {
        let mut codes = Vec::with_capacity(slot_numbers.len());
        for run in slot_numbers.chunk_by(|left, right| left >> SEGMENT_BITS == right >> SEGMENT_BITS) {
            let first_code = self.get_digit(run[0] >> SEGMENT_BITS) << self.slot_bits;
            let get_low_bits = |number: &u32| number >> self.slot_shift & ((1 << self.slot_bits) - 1);
            codes.extend(run.iter().map(|number| first_code + i64::from(get_low_bits(number))));
        }
        let nulls = self.get_null_code().map(|null_code| {
            NullBuffer::new(BooleanBuffer::collect_bool(codes.len(), |row| codes[row] != null_code))
        });
        let Coder::Dictionary(dictionary) = &self.coder else {
            return super::build_integer_array(codes, nulls, data_type);
        };
        let values = codes.iter().map(|&code| dictionary.get_value(code as usize));
        let values = match_physical_type!(data_type,
            Native => Native::wrap_values(values.map(|bytes| bytemuck::try_pod_read_unaligned(bytes).unwrap_or(0)).collect()),
            _ => {
                let mut builder = StringsBuilder::with_capacity(codes.len());
                values.for_each(|bytes| builder.push(bytes));
                builder.finish()
            },
        );
        Column { values, nulls: nulls.filter(|nulls| nulls.null_count() > 0) }.into_array(data_type)
    }
}

#[derive(Clone)]
pub struct KeyLayout {
    dimensions: Vec<Dimension>,
    /// The bits of a slot number that come from the row index. They give a group several slots, so that consecutive
    /// updates of it do not wait for each other.
    replica_mask: u32,
    pub segment_count: usize,
}

impl KeyLayout {
    /// Returns a layout of at most `max_segment_count` segments that covers `input`, and the ranges of `previous`.
    pub fn plan(
        key_types: &[DataType],
        input: &DirectInput,
        previous: Option<&Self>,
        max_segment_count: usize,
        max_replica_bits: u32,
    ) -> Option<Self> {
        let mut candidates = Vec::new();
        for (index, (key, data_type)) in input.keys.iter().zip(key_types).enumerate() {
            let dictionary = Dictionary::default().try_extend(key, input.row_count);
            let (mut range, previous) = (key.range, previous.map(|layout| &layout.dimensions[index]));
            previous.inspect(|previous| range.include(&previous.range));
            let is_bounded = -MAX_CODE_MAGNITUDE < range.min && range.max <= MAX_CODE_MAGNITUDE;
            let span = (is_bounded && !Strings::is_string_type(data_type))
                .then(|| range.max.saturating_sub(range.min).max(0) + 1);
            let identity = span.map(|span| {
                // Values that have reached the code of NULL are probably descending.
                let was_reached = previous
                    .and_then(Dimension::get_null_code)
                    .is_some_and(|code| key.range.min <= code.into());
                let null_code =
                    if range.min > range.max { 0 } else { range.min - if was_reached { span } else { 1 } };
                (span, Coder::Identity { null_code: range.has_nulls.then_some(null_code as i64) })
            });
            if dictionary.is_none() && identity.is_none() {
                return None;
            }
            candidates.push((range, identity, dictionary));
        }
        let distinct_counts: Vec<_> = (candidates.iter())
            .map(|(.., dictionary)| dictionary.as_ref().map_or(usize::MAX, Dictionary::get_code_count))
            .collect();
        let try_plan = |prefers_identity: bool, max_segment_count: usize| {
            let dimensions = candidates.iter().enumerate().map(|(index, (range, identity, dictionary))| {
                let is_sparse = |span: i128| {
                    let sample_count = match span {
                        ..=MAX_SMALL_SPAN if prefers_identity => 0,
                        // Consecutive equal values are one sample of the column.
                        ..=MAX_SAMPLED_SPAN if prefers_identity => {
                            find_run_starts(&input.keys[index].column).count_set_bits()
                        }
                        _ => input.row_count,
                    };
                    let exceeds_directory = span >> SEGMENT_BITS > max_segment_count as i128;
                    span.min(sample_count as i128) > MIN_SPARSITY * distinct_counts[index] as i128
                        || !prefers_identity && exceeds_directory && dictionary.is_some()
                };
                let coder = match identity {
                    Some((span, coder)) if !is_sparse(*span) => coder.clone(),
                    _ => Coder::Dictionary(dictionary.clone().expect("a sparse column has a dictionary")),
                };
                Dimension { coder, range: *range, slot_bits: 0, slot_shift: 0, digits: 0..0, stride: 0 }
            });
            let mut layout = Self { dimensions: dimensions.collect(), replica_mask: 0, segment_count: 0 };
            layout.assign_slot_bits(&distinct_counts, max_replica_bits)?;
            layout.assign_strides(max_segment_count)
        };
        try_plan(true, max_segment_count / 16).or_else(|| try_plan(false, max_segment_count))
    }

    /// Gives the bits within a segment to the columns with the most distinct values, which fill segments best.
    fn assign_slot_bits(&mut self, distinct_counts: &[usize], max_replica_bits: u32) -> Option<()> {
        let mut ranked = Vec::new();
        for (dimension, &distinct_count) in self.dimensions.iter_mut().zip(distinct_counts) {
            let codes = dimension.bound_codes(&dimension.range)?;
            ranked.push((
                distinct_count,
                codes.end.abs_diff(codes.start).next_power_of_two().ilog2(),
                dimension,
            ));
        }
        ranked.sort_by_key(|&(distinct_count, code_bits, _)| std::cmp::Reverse((distinct_count, code_bits)));
        let spare_bits = SEGMENT_BITS.saturating_sub(ranked.iter().map(|&(_, code_bits, _)| code_bits).sum());
        let replica_bits = spare_bits.min(max_replica_bits);
        self.replica_mask = (1 << replica_bits) - 1;
        // A column that has had the fewest values is the likeliest to be sorted, and so to get more.
        if let Some((_, code_bits, _)) = ranked.last_mut() {
            *code_bits += spare_bits;
        }
        let mut used_bits = replica_bits;
        for (_, code_bits, dimension) in ranked {
            (dimension.slot_shift, dimension.slot_bits) =
                (used_bits, code_bits.min(SEGMENT_BITS - used_bits));
            dimension.digits = dimension.bound_digits(&dimension.range)?;
            used_bits += dimension.slot_bits;
        }
        Some(())
    }

    fn assign_strides(mut self, max_segment_count: usize) -> Option<Self> {
        self.segment_count = 1;
        for Dimension { digits, stride, .. } in &mut self.dimensions {
            *stride = self.segment_count as u32;
            let segment_count = self.segment_count.checked_mul(digits.end.abs_diff(digits.start) as usize);
            self.segment_count = segment_count.filter(|&count| count <= max_segment_count)?;
        }
        Some(self)
    }

    /// Returns a layout that also covers `input`, and in which every group keeps its slot within its segment.
    pub fn try_extend(&self, input: &DirectInput, max_segment_count: usize) -> Option<Self> {
        let mut layout = self.clone();
        let has_slack = self.segment_count < max_segment_count / 2;
        for (dimension, key @ RangedColumn { range, .. }) in layout.dimensions.iter_mut().zip(&input.keys) {
            if let Coder::Dictionary(dictionary) = &mut dimension.coder {
                *dictionary = std::mem::take(dictionary).try_extend(key, input.row_count)?;
            }
            let (required, digits) = (dimension.bound_digits(range)?, &mut dimension.digits);
            let slack = (digits.end - digits.start) / if has_slack { 4 } else { 64 };
            if required.start < digits.start {
                digits.start = required.start - slack;
            }
            if required.end > digits.end {
                digits.end = required.end + slack;
            }
            dimension.range.include(range);
        }
        layout.assign_strides(max_segment_count)
    }

    /// Returns the number in this layout of segment `segment_number` of the `original` that it extends.
    pub fn renumber_segment(&self, original: &Self, segment_number: u32) -> u32 {
        let get_term = |(new, old): (&Dimension, &Dimension)| {
            (old.get_digit(segment_number) - new.digits.start) as u32 * new.stride
        };
        self.dimensions.iter().zip(&original.dimensions).map(get_term).sum()
    }

    /// Returns the slot number of each row, or `None` if the layout does not cover a key.
    pub fn encode_keys(&self, input: &DirectInput) -> Option<Vec<u32>> {
        let (mut slot_numbers, replica_mask) = (Vec::with_capacity(input.row_count), self.replica_mask);
        vectorize!(slot_numbers.extend((0..input.row_count as u32).map(move |row| row & replica_mask)));
        for (dimension, key @ RangedColumn { column, range, .. }) in self.dimensions.iter().zip(&input.keys) {
            let nulls = column.nulls.as_ref();
            if let Coder::Dictionary(dictionary) = &dimension.coder {
                dimension.add_codes(&mut slot_numbers, (&dictionary.encode_column(key)?, nulls), (0, 1));
                continue;
            }
            let required = dimension.bound_digits(range)?;
            if required.start < dimension.digits.start || required.end > dimension.digits.end {
                return None;
            }
            match_values!(&column.values,
                integers => dimension.add_codes(&mut slot_numbers, (integers, nulls), key.get_base_and_step()),
                _ => unreachable!("a string column has a dictionary"),
            );
        }
        Some(slot_numbers)
    }

    pub fn decode_keys(&self, slot_numbers: &[u32], key_types: &[DataType]) -> Vec<ArrayRef> {
        let columns = self.dimensions.iter().zip(key_types);
        columns.map(|(dimension, data_type)| dimension.decode_column(slot_numbers, data_type)).collect()
    }

    fn list_dictionaries(&self) -> impl Iterator<Item = &Dictionary> {
        self.dimensions.iter().filter_map(|dimension| match &dimension.coder {
            Coder::Dictionary(dictionary) => Some(dictionary),
            Coder::Identity { .. } => None,
        })
    }

    /// Bounds the total length of the strings in one key.
    pub fn bound_string_bytes(&self) -> usize {
        self.list_dictionaries().map(Dictionary::get_max_value_bytes).sum()
    }

    pub fn get_allocated_bytes(&self) -> usize {
        get_allocation_bytes(size_of_val(&self.dimensions[..]))
            + self.list_dictionaries().map(Dictionary::get_allocated_bytes).sum::<usize>()
    }
}
