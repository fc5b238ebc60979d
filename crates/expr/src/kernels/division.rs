//! Decimal division without wide integers.
//!
//! A float gives the leading 50 bits of a quotient. The remainder of that estimate is far smaller than the scaled
//! dividend, so wrapping arithmetic computes it exactly, and it gives the next bits.

use arrow::array::ArrayRef;
use plimsoll_page::vectorize;

use crate::element::{Halves, convert_to_float, round_to_word};
use crate::operand::Call;
use crate::values::decimal::{Decimal, MIN_SIGNIFICANT_DIGITS, POWERS_OF_TEN, choose_quotient_scale};

const MAX_EXPONENT: usize = POWERS_OF_TEN.len() - 1;

macro_rules! convert_powers {
    ($type:ty) => {{
        let (mut powers, mut exponent) = ([0 as $type; _], 0);
        while exponent < powers.len() {
            powers[exponent] = POWERS_OF_TEN[exponent] as $type;
            exponent += 1;
        }
        powers
    }};
}
const FLOAT_POWERS_OF_TEN: [f64; POWERS_OF_TEN.len()] = convert_powers!(f64);
/// The low word of each power of ten.
const WORD_POWERS_OF_TEN: [i64; POWERS_OF_TEN.len()] = convert_powers!(i64);

#[derive(Clone, Copy)]
pub(super) struct Scales {
    pub dividend: i8,
    pub divisor: i8,
    pub quotient: i8,
}

/// Returns the results of [`Decimal::divide`], or `None` if an operand is too large or a division may fail.
pub(super) fn try_divide(call: &Call, scales: Scales) -> Option<ArrayRef> {
    let dividends = SmallOperands::new(call.arguments[0].get_values(), scales.dividend, MAX_DIVIDEND_BITS);
    let divisors = SmallOperands::new(call.arguments[1].get_values(), scales.divisor, MAX_DIVISOR_BITS);
    let quotients = call.try_map_binary(
        #[inline(always)]
        move |left, right| scales.divide_small(dividends.read_value(left), divisors.read_value(right)),
    );
    quotients.or_else(|| call.try_map_binary(move |left, right| scales.divide_large(left, right)))
}

/// With these, every intermediate result of [`Scales::divide_small`] is exact in a float.
const MAX_DIVIDEND_BITS: u64 = 43;
const MAX_DIVISOR_BITS: u64 = 36;

/// Reads values without their common trailing zeros, of which an earlier quotient can have many.
#[derive(Clone, Copy)]
struct SmallOperands {
    /// The power of ten that divides every value, and its low word.
    factor: (f64, i64),
    /// The scale without that factor.
    scale: i8,
    limit: f64,
    /// The factor that aligns the decimal point with a digit of base 10,000, and the weight of the last such digit.
    alignment: (f64, i32),
}

struct SmallOperand {
    magnitude: f64,
    scale: i8,
    /// -1 or 0.
    sign: i64,
    /// As in [`Decimal::get_leading_group`].
    leading_group: (i32, f64),
    is_exact: bool,
}

impl SmallOperands {
    fn new(values: &[Halves], scale: i8, max_bit_count: u64) -> Self {
        let (low_bits, excess_bits) =
            vectorize!(values.iter().fold((0, 0), |(low_bits, excess_bits), value| {
                (low_bits | value.low, excess_bits | (value.high ^ (value.low >> max_bit_count)))
            }));
        // A multiple of 10^n has n trailing zero bits. `read_value` checks the converse.
        let zero_count = if excess_bits == 0 {
            0
        } else {
            (low_bits.trailing_zeros() as usize).min(scale as usize).min(18)
        };
        let scale = scale as usize - zero_count;
        Self {
            factor: (FLOAT_POWERS_OF_TEN[zero_count], WORD_POWERS_OF_TEN[zero_count]),
            scale: scale as i8,
            limit: get_power_of_two(max_bit_count),
            alignment: (FLOAT_POWERS_OF_TEN[scale.next_multiple_of(4) - scale], -(scale.div_ceil(4) as i32)),
        }
    }

    #[inline(always)]
    fn read_value(self, value: Halves) -> SmallOperand {
        let reduced = (convert_halves(value) * (1.0 / self.factor.0)).round_ties_even();
        let is_exact =
            (reduced.abs() < self.limit) & (round_to_word(reduced).wrapping_mul(self.factor.1) == value.low);
        let aligned = reduced.abs() * self.alignment.0;
        let (mut weight, mut unit) = (self.alignment.1, 1.0);
        for power in [1e4, 1e8, 1e12] {
            (weight, unit) =
                (weight + i32::from(aligned >= power), if aligned >= power { power } else { unit });
        }
        let leading_group = (weight * i32::from(aligned != 0.0), (aligned / unit).trunc());
        SmallOperand {
            magnitude: reduced.abs(),
            scale: self.scale,
            sign: value.high >> 63,
            leading_group,
            is_exact,
        }
    }
}

impl Scales {
    /// Returns the exponents of ten by which the dividend and the rounded quotient are multiplied, and whether they are in range.
    #[inline(always)]
    fn choose_exponents<Group: PartialOrd>(
        self,
        groups: [(i32, Group); 2],
        scales: [i8; 2],
    ) -> (usize, usize, bool) {
        let rounding_scale = choose_quotient_scale(groups, self.dividend.max(self.divisor), self.quotient);
        let exponent = (rounding_scale - i32::from(scales[0]) + i32::from(scales[1])) as u32 as usize;
        let padding = (i32::from(self.quotient) - rounding_scale) as u32 as usize;
        (exponent.min(MAX_EXPONENT), padding.min(MAX_EXPONENT), exponent <= MAX_EXPONENT)
    }

    /// Has only operations that vectorize.
    #[inline(always)]
    fn divide_small(self, left: SmallOperand, right: SmallOperand) -> (Halves, bool) {
        let (exponent, padding, is_valid) =
            self.choose_exponents([left.leading_group, right.leading_group], [left.scale, right.scale]);
        let (estimate, divisor) = (
            left.magnitude * FLOAT_POWERS_OF_TEN[exponent] / right.magnitude,
            round_to_word(right.magnitude),
        );
        let dividend = round_to_word(left.magnitude)
            .wrapping_mul(WORD_POWERS_OF_TEN[exponent])
            .wrapping_add(divisor >> 1);
        let divide_remainder =
            |quotient: i64| dividend.wrapping_sub(quotient.wrapping_mul(divisor)) as f64 / right.magnitude;
        let round_coarsely = |value: f64| round_to_word(value / get_power_of_two(13)) << 13;
        // Only the low word of the quotient is computed.
        let mut quotient = round_coarsely(
            estimate - (estimate / get_power_of_two(64)).round_ties_even() * get_power_of_two(64),
        );
        quotient = quotient.wrapping_add(round_coarsely(divide_remainder(quotient)));
        quotient = quotient.wrapping_add(round_to_word(divide_remainder(quotient).floor()));

        let sign = (left.sign ^ right.sign) | 1;
        let low = quotient.wrapping_mul(WORD_POWERS_OF_TEN[padding]).wrapping_mul(sign);
        // Its error is far below 2^63, so it determines the high word.
        let padded = estimate * FLOAT_POWERS_OF_TEN[padding];
        let high = round_to_word((padded * convert_to_float(sign) - low as f64) / get_power_of_two(64))
            .wrapping_add(low >> 63);
        let is_in_range = (estimate * right.magnitude < get_power_of_two(111))
            & (padded < get_power_of_two(108))
            & has_enough_digits(estimate);
        (Halves { low, high }, is_in_range & is_valid & left.is_exact & right.is_exact & (padding <= 18))
    }

    #[inline(never)]
    fn divide_large(self, left: i128, right: i128) -> (i128, bool) {
        let groups = [
            Decimal::new(left, self.dividend).get_leading_group(),
            Decimal::new(right, self.divisor).get_leading_group(),
        ];
        let (exponent, padding, is_valid) = self.choose_exponents(groups, [self.dividend, self.divisor]);
        let estimate = (convert_wide(left) * FLOAT_POWERS_OF_TEN[exponent] / convert_wide(right)).abs();
        let (divisor, sign) = (right.wrapping_abs(), (left ^ right) >> 127);
        let dividend = left.wrapping_abs().wrapping_mul(POWERS_OF_TEN[exponent]).wrapping_add(divisor >> 1);
        let (quotient, is_exact) = divide_wide(dividend, divisor, estimate);
        let is_in_range =
            (estimate < FLOAT_POWERS_OF_TEN[MAX_EXPONENT - padding] / 2.0) & has_enough_digits(estimate);
        (
            (quotient.wrapping_mul(POWERS_OF_TEN[padding]) ^ sign).wrapping_sub(sign),
            is_exact & is_in_range & is_valid,
        )
    }
}

#[inline(always)]
fn has_enough_digits(quotient: f64) -> bool {
    (quotient >= FLOAT_POWERS_OF_TEN[MIN_SIGNIFICANT_DIGITS]) | (quotient == 0.0)
}

/// Takes the low bits of a dividend, a divisor and an estimate of their quotient. Returns the truncated quotient, and
/// whether that is exact.
#[inline(always)]
fn divide_wide(dividend: i128, divisor: i128, estimate: f64) -> (i128, bool) {
    let get_remainder = |quotient: i128| dividend.wrapping_sub(quotient.wrapping_mul(divisor));
    let reciprocal = 1.0 / convert_wide(divisor);
    let mut quotient = truncate_to_wide(estimate);
    quotient = quotient.wrapping_add(truncate_to_wide(convert_wide(get_remainder(quotient)) * reciprocal));
    quotient =
        quotient.wrapping_add(round_to_word(convert_wide(get_remainder(quotient)) * reciprocal).into());
    quotient = quotient.wrapping_sub((get_remainder(quotient) < 0).into());
    // Within these bounds no remainder wraps.
    (quotient, ((divisor as u128) < 1 << 124) & (estimate * convert_wide(divisor) < get_power_of_two(174)))
}

const fn get_power_of_two(exponent: u64) -> f64 {
    f64::from_bits((1023 + exponent) << 52)
}

/// The relative error is at most 2^-51.
#[inline(always)]
fn convert_halves(value: Halves) -> f64 {
    value.high.wrapping_sub(value.low >> 63) as f64 * get_power_of_two(64) + value.low as f64
}

#[inline(always)]
fn convert_wide(value: i128) -> f64 {
    convert_halves(Halves { low: value as i64, high: (value >> 64) as i64 })
}

/// Truncates a value of magnitude below 2^126.
#[inline(always)]
fn truncate_to_wide(value: f64) -> i128 {
    let high = (value / get_power_of_two(63)) as i64;
    (i128::from(high) << 63) + i128::from((value - high as f64 * get_power_of_two(63)) as i64)
}
