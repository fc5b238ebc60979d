//! Decimal numbers of up to 38 digits. Every rounding is half away from zero.

use std::fmt;

use arrow::datatypes::{DataType, i256};
use plimsoll_protocol::{Error, Result, bail, error};

use super::division::{divide_product, divide_unsigned};
use super::text::build_syntax_error;
use crate::format::write_decimal;
use crate::types::MAX_PRECISION;

pub(crate) const POWERS_OF_TEN: [i128; 39] = {
    let mut powers = [1; 39];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = 10 * powers[exponent - 1];
        exponent += 1;
    }
    powers
};

#[inline]
pub(crate) fn get_power_of_ten(exponent: i32) -> Option<i128> {
    POWERS_OF_TEN.get(usize::try_from(exponent).ok()?).copied()
}

/// Returns the number of digits of `magnitude`, which is 0 for 0.
#[inline(always)]
pub(crate) fn count_digits(magnitude: u128) -> usize {
    // 1233 / 4096 is just below log10(2).
    let estimate = (128 - magnitude.leading_zeros() as usize) * 1233 / 4096;
    estimate + usize::from(magnitude >= POWERS_OF_TEN[estimate] as u128)
}

pub(crate) fn build_overflow_error() -> Error {
    error!(NumericOverflow, "numeric value out of range: the result needs more than {MAX_PRECISION} digits")
}

/// The number `unscaled / 10^scale`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Decimal {
    pub unscaled: i128,
    pub scale: i8,
}

/// Skips the slow test for overflow if both factors have 64 bits.
#[inline(always)]
fn multiply_narrow(left: i128, right: i128) -> Option<i128> {
    match (i64::try_from(left), i64::try_from(right)) {
        (Ok(left), Ok(right)) => Some(i128::from(left) * i128::from(right)),
        _ => left.checked_mul(right),
    }
}

#[inline(always)]
fn copy_sign(magnitude: u128, sign: i128) -> i128 {
    (magnitude as i128 ^ sign >> 127).wrapping_sub(sign >> 127)
}

/// `groups` are the results of [`Decimal::get_leading_group`] for the dividend and the divisor.
#[inline(always)]
pub(crate) fn choose_quotient_scale(
    groups: [(i32, u32); 2],
    min_scale: impl Into<i32>,
    max_scale: impl Into<i32>,
) -> i32 {
    let weight = groups[0].0 - groups[1].0 - i32::from(groups[0].1 <= groups[1].1);
    (16 - 4 * weight).max(min_scale.into()).min(max_scale.into())
}

impl Decimal {
    #[inline]
    pub fn new(unscaled: i128, scale: i8) -> Self {
        Self { unscaled, scale }
    }

    /// Returns `None` unless the value has at most 38 digits, and a scale from 0 to 38. So do the `checked_` operations.
    #[inline(always)]
    pub fn try_new(unscaled: i128, scale: i32) -> Option<Self> {
        let limit = POWERS_OF_TEN[usize::from(MAX_PRECISION)] as u128;
        (unscaled.unsigned_abs() < limit && scale as u32 <= MAX_PRECISION.into())
            .then_some(Self::new(unscaled, scale as i8))
    }

    /// Returns both unscaled values at the larger scale, and that scale.
    #[inline(always)]
    pub fn checked_align(self, other: Self) -> Option<(i128, i128, i8)> {
        let factor = get_power_of_ten(self.scale.abs_diff(other.scale).into())?;
        Some(match self.scale < other.scale {
            true => (multiply_narrow(self.unscaled, factor)?, other.unscaled, other.scale),
            false => (self.unscaled, multiply_narrow(other.unscaled, factor)?, self.scale),
        })
    }

    #[inline(always)]
    pub fn checked_add(self, other: Self) -> Option<Self> {
        let (left, right, scale) = self.checked_align(other)?;
        Self::try_new(left.checked_add(right)?, scale.into())
    }

    #[inline(always)]
    pub fn checked_multiply(self, other: Self) -> Option<Self> {
        Self::try_new(multiply_narrow(self.unscaled, other.unscaled)?, (self.scale + other.scale).into())
    }

    /// Rounds at the digit where PostgreSQL does. Also returns `None` if `divisor` is 0.
    #[inline(always)]
    pub fn checked_divide(self, divisor: Self) -> Option<Self> {
        let groups = [self.get_leading_group(), divisor.get_leading_group()];
        self.checked_divide_at_scale(
            divisor,
            choose_quotient_scale(groups, self.scale.max(divisor.scale), i32::MAX),
        )
    }

    #[inline(always)]
    pub fn checked_divide_at_scale(self, divisor: Self, scale: i32) -> Option<Self> {
        let factor = get_power_of_ten(scale - i32::from(self.scale) + i32::from(divisor.scale))?;
        let magnitude =
            divide_product(self.unscaled.unsigned_abs(), factor as u128, divisor.unscaled.unsigned_abs())?;
        Self::try_new(copy_sign(magnitude, self.unscaled ^ divisor.unscaled), scale)
    }

    #[inline(always)]
    pub fn checked_remainder(self, divisor: Self) -> Option<Self> {
        let (left, right, scale) = self.checked_align(divisor)?;
        Self::try_new(left.checked_rem(right)?, scale.into())
    }

    #[inline(always)]
    pub fn checked_round(self, scale: i32) -> Option<Self> {
        self.checked_rescale(scale, |divisor| divisor / 2)
    }

    #[inline(always)]
    pub fn checked_truncate(self, scale: i32) -> Option<Self> {
        self.checked_rescale(scale, |_| 0)
    }

    /// `get_bias` returns what to add to the magnitude before it is divided by a power of ten.
    #[inline(always)]
    fn checked_rescale(self, scale: i32, get_bias: impl Fn(u128) -> u128) -> Option<Self> {
        let factor = *POWERS_OF_TEN.get(scale.abs_diff(self.scale.into()) as usize)?;
        if scale >= self.scale.into() {
            return Self::try_new(multiply_narrow(self.unscaled, factor)?, scale);
        }
        let magnitude =
            divide_unsigned(self.unscaled.unsigned_abs() + get_bias(factor as u128), factor as u128);
        Self::try_new(copy_sign(magnitude, self.unscaled), scale)
    }

    pub fn remove_trailing_zeros(mut self) -> Self {
        for zero_count in [32, 16, 8, 4, 2, 1] {
            if let Some(shorter) = self.checked_truncate(i32::from(self.scale) - zero_count)
                && shorter.unscaled * POWERS_OF_TEN[zero_count as usize] == self.unscaled
            {
                self = shorter;
            }
        }
        self
    }

    /// Returns the unscaled value at `scale`.
    #[inline]
    pub fn rescale(self, scale: i8) -> Result<i128> {
        self.checked_round(scale.into()).map(|rounded| rounded.unscaled).ok_or_else(build_overflow_error)
    }

    /// Returns the unscaled value in the decimal type `data_type`.
    pub fn fit_type(self, data_type: &DataType) -> Result<i128> {
        let &DataType::Decimal128(precision, scale) = data_type else {
            bail!(Internal, "{data_type} is not a decimal type");
        };
        match self.rescale(scale) {
            Ok(unscaled) if unscaled.abs() < POWERS_OF_TEN[usize::from(precision)] => Ok(unscaled),
            _ => bail!(
                NumericOverflow,
                "numeric field overflow: {self} does not fit numeric({precision},{scale})"
            ),
        }
    }

    pub fn abs(self) -> Self {
        Self::new(self.unscaled.wrapping_abs(), self.scale)
    }

    pub fn signum(self) -> Self {
        Self::new(self.unscaled.signum(), 0)
    }

    pub fn negate(self) -> Self {
        Self::new(self.unscaled.wrapping_neg(), self.scale)
    }

    /// Returns the exponent and value of the leading digit in base 10,000.
    #[inline(always)]
    pub fn get_leading_group(self) -> (i32, u32) {
        let get_power =
            |exponent: i32| POWERS_OF_TEN[exponent.clamp(0, MAX_PRECISION.into()) as usize] as u128;
        let magnitude = self.unscaled.unsigned_abs();
        let exponent = count_digits(magnitude) as i32 - 1;
        let weight = ((exponent - i32::from(self.scale)) >> 2) * i32::from(magnitude != 0);
        let shift = 4 * weight + i32::from(self.scale);
        let group = match u64::try_from(magnitude) {
            Ok(word) => (word * get_power(-shift) as u64 / (get_power(shift) as u64).max(1)) as u32,
            Err(_) => (magnitude / get_power(shift)) as u32,
        };
        (weight, group)
    }

    pub fn round_down(self) -> Self {
        Self::new(self.unscaled.div_euclid(POWERS_OF_TEN[self.scale as usize]), 0)
    }

    /// Returns the nearest float.
    pub fn to_float(self) -> f64 {
        if self.scale == 0 {
            return self.unscaled as f64;
        }
        // A quotient of at least 56 bits, with a sticky low bit, rounds as the exact ratio does.
        let magnitude = self.unscaled.unsigned_abs();
        let divisor = POWERS_OF_TEN[self.scale as usize] as u128 >> self.scale;
        let shift = (56 + magnitude.leading_zeros()).saturating_sub(divisor.leading_zeros());
        let dividend = i256::from_parts(magnitude, 0) << shift as u8;
        let quotient = match dividend.to_parts() {
            (low, 0) => low / divisor,
            _ => dividend.wrapping_div(i256::from_parts(divisor, 0)).to_parts().0,
        };
        let sticky = quotient | u128::from(quotient.wrapping_mul(divisor) != dividend.to_parts().0);
        copy_sign(sticky, self.unscaled) as f64 * 0.5f64.powi(shift as i32 + i32::from(self.scale))
    }

    /// Rounds a float of ordinary magnitude to `digit_count` significant digits, half to even.
    pub fn from_float(value: f64, digit_count: usize) -> Option<Self> {
        let (mantissa, exponent, sign) = num_traits::Float::integer_decode(value);
        let round_at_scale = |scale: i32| {
            let product = u128::from(mantissa).checked_mul(get_power_of_ten(scale)? as u128 >> scale)?;
            let shift = Some(-i32::from(exponent) - scale).filter(|shift| (1..128).contains(shift))?;
            let bias = (1 << (shift - 1)) - 1 + (product >> shift & 1);
            let rounded = Self::try_new(copy_sign(product.checked_add(bias)? >> shift, sign.into()), scale);
            rounded.filter(|_| count_digits(product >> shift) == digit_count)
        };
        let scale =
            digit_count as i32 - 1 - (((i32::from(exponent) + f64::MANTISSA_DIGITS as i32 - 1) * 1233) >> 12);
        round_at_scale(scale).or_else(|| round_at_scale(scale - 1))
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut text = Vec::new();
        write_decimal(&mut text, self.unscaled, self.scale.max(0) as u32);
        formatter.write_str(&String::from_utf8_lossy(&text))
    }
}

/// The parts of a number's text, of any length.
pub(crate) struct DecimalLiteral<'a> {
    pub is_negative: bool,
    integer: &'a str,
    fraction: &'a str,
    exponent: i64,
}

impl<'a> DecimalLiteral<'a> {
    pub fn parse(text: &'a str) -> Result<Self> {
        let trimmed = text.trim_ascii();
        let unsigned = trimmed.strip_prefix(['-', '+']).unwrap_or(trimmed);
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let has_only_digits = integer.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
        match exponent.parse::<i32>() {
            Ok(exponent) if has_only_digits && integer.len() + fraction.len() > 0 => Ok(Self {
                is_negative: trimmed.starts_with('-'),
                integer,
                fraction,
                exponent: exponent.into(),
            }),
            _ => Err(build_syntax_error("numeric", text)),
        }
    }

    /// Returns the value at its own scale, if it has at most 38 digits.
    pub fn to_decimal(&self) -> Option<Decimal> {
        let append_digit = |sum, digit: u8| multiply_narrow(sum, 10)?.checked_add(digit.into());
        let magnitude = self.iterate_significant_digits().try_fold(0, append_digit)?;
        let zero_count = if magnitude == 0 { 0 } else { self.exponent - self.fraction.len() as i64 };
        let factor = get_power_of_ten(zero_count.max(0).try_into().ok()?)?;
        let unscaled = multiply_narrow(magnitude, if self.is_negative { -factor } else { factor })?;
        Decimal::try_new(unscaled, self.get_scale().try_into().ok()?)
    }

    pub fn iterate_significant_digits(&self) -> impl Iterator<Item = u8> {
        self.integer
            .bytes()
            .chain(self.fraction.bytes())
            .map(|byte| byte - b'0')
            .skip_while(|&digit| digit == 0)
    }

    /// Returns the significant digits before the point. It is negative if zeros follow the point.
    pub fn count_integer_digits(&self) -> i64 {
        self.iterate_significant_digits().count() as i64 - self.fraction.len() as i64 + self.exponent
    }

    pub fn get_scale(&self) -> i64 {
        (self.fraction.len() as i64 - self.exponent).max(0)
    }
}
