//! Floats as a few integer *limbs* of a fixed-point number, which packed fields can sum without rounding.
//!
//! A bit position counts from the smallest positive `f64`, as the shift of an [`ExactSum`] does.

use std::hint::select_unpredictable;
use std::ops::RangeInclusive;

use plimsoll_expr::{CompactSum, ExactSum, UNIT_EXPONENT};
use plimsoll_page::{Column, Integer, ValueRange, Values, vectorize};

use super::terms::add_terms;
use crate::aggregate::accumulator::serialize_sums;

pub const LIMB_BITS: u32 = 44;
/// Scaling by a limb's unit neither overflows nor underflows within these positions. Non-finite values are above.
const SUPPORTED_POSITIONS: RangeInclusive<i128> = 200..=1900;
const MAX_LIMB_COUNT: i128 = 4;
const MIN_SPARE_BITS: i128 = 6;

/// Returns the positions of the lowest and the highest set bit in a column of `f64` bit patterns.
pub fn find_bit_positions(column: &Column) -> ValueRange {
    let (mut values, mut masked_values) =
        (i64::unwrap_values(&column.values).expect("the column has floats"), Vec::new());
    if column.nulls.is_some() {
        masked_values.resize(values.len(), 0);
        add_terms(&mut masked_values, (values, column.nulls.as_ref()), 0, 0, |bits| bits);
        values = &masked_values;
    }
    let (min, max) = vectorize! {
        values.iter().fold((i64::MAX, i64::MIN), |(min, max), &bits| {
            let (position, significand) = ((bits >> 52 & 0x7ff) - 1, bits | 1 << 52);
            // The exponent of the lowest set bit counts the trailing zeros, with instructions that vectorize.
            let lowest_bit = (significand & significand.wrapping_neg()) as f64;
            let bounds = (position + (lowest_bit.to_bits() >> 52) as i64 - 1023, position + 52);
            let (low, high) = select_unpredictable(bits << 1 == 0, (i64::MAX, i64::MIN), bounds);
            (min.min(low), max.max(high))
        })
    };
    let range = ValueRange { has_nulls: column.nulls.is_some(), ..ValueRange::EMPTY };
    if min > max { range } else { ValueRange { min: min.into(), max: max.into(), ..range } }
}

/// Returns the position of each limb's unit, for limbs that cover `positions` with some bits to spare.
pub fn plan_limbs(positions: &ValueRange) -> Option<Vec<i64>> {
    let (min, max) = match positions.min > positions.max {
        true => (-i128::from(UNIT_EXPONENT), -i128::from(UNIT_EXPONENT)),
        false => (positions.min, positions.max),
    };
    let limb_count = (max - min + MIN_SPARE_BITS) / i128::from(LIMB_BITS) + 1;
    // Further rows are more likely to bring smaller values than larger ones.
    let first_position = min - (limb_count * i128::from(LIMB_BITS) - (max + 1 - min)) * 2 / 3;
    (SUPPORTED_POSITIONS.contains(&min) && SUPPORTED_POSITIONS.contains(&max) && limb_count <= MAX_LIMB_COUNT)
        .then(|| (first_position as i64..).step_by(LIMB_BITS as usize).take(limb_count as usize).collect())
}

/// Returns a function from a float's bit pattern to its limb with a unit at `position`, plus `2^LIMB_BITS`.
pub fn create_limb_extractor(position: i64) -> impl Fn(i64) -> u64 + Copy {
    const RADIX: f64 = (1u64 << LIMB_BITS) as f64;
    // The fraction of a float in `2^52..2^53` is its offset in that range.
    const INTEGER_BASE: f64 = (1u64 << 52) as f64;
    let scale = f64::from_bits(((1023 - UNIT_EXPONENT - position) as u64) << 52);
    move |bits| {
        // Every step is exact: the factors are powers of two, and the difference is an integer below `RADIX`.
        let units = f64::from_bits(bits as u64) * scale;
        let limb = units.trunc() - (units * (1.0 / RADIX)).trunc() * RADIX;
        (limb + (INTEGER_BASE + RADIX)).to_bits().wrapping_sub(INTEGER_BASE.to_bits())
    }
}

/// Returns serialized sums. `limb_sums` has the position of each limb, and its sums over `counts` rows.
/// A sum whose element of `term_flags` is 0 has no term other than -0.
pub fn join_limbs(limb_sums: &[(i64, Vec<i64>)], counts: &[i64], term_flags: &[i64]) -> Values {
    serialize_sums(counts.iter().enumerate().map(|(row, &count)| {
        if term_flags[row] == 0 {
            return Ok(CompactSum(0));
        }
        let bias = i128::from(count) << LIMB_BITS;
        let terms = limb_sums.iter().map(|(position, sums)| (i128::from(sums[row]) - bias, *position as u16));
        terms.clone().try_fold(CompactSum(0), |sum, (term, shift)| sum.try_add_term(term, shift)).ok_or_else(
            || {
                let mut sum = ExactSum::default();
                terms.for_each(|(term, shift)| sum.add_term(term, shift));
                sum
            },
        )
    }))
}
