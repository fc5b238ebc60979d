//! Decimal numbers that have their own scale and more than 38 digits, as PostgreSQL's do.
//!
//! They hold the intermediate results that are out of a column's range. Each operation chooses PostgreSQL's scale.

use std::cmp::Ordering;
use std::fmt;

use num_bigint::{BigInt, Sign};
use num_traits::{Signed, ToPrimitive, Zero};
use plimsoll_protocol::{Result, bail};

use super::decimal::{Decimal, DecimalLiteral, choose_quotient_scale, get_power_of_ten};
use crate::kernels::arithmetic::build_division_error;

/// Limits both the digits before the point and those after it, and so the time of each operation.
pub(crate) const MAX_DIGITS: i32 = 2000;
/// The largest scale at which an inexact result is rounded.
pub(super) const MAX_ROUNDING_SCALE: i32 = 1000;

/// PostgreSQL computes in base 10,000.
const GROUP_DIGITS: i32 = 4;
/// The scale of a quotient from 1 to 9,999.
const QUOTIENT_DIGITS: i32 = 16;

/// The number `unscaled / 10^scale`. `scale` is not negative.
#[derive(Clone, Debug)]
pub(crate) struct WideDecimal {
    pub unscaled: BigInt,
    pub scale: i32,
}

pub(super) fn compute_power_of_ten(exponent: i32) -> BigInt {
    get_power_of_ten(exponent).map_or_else(|| BigInt::from(10).pow(exponent.unsigned_abs()), BigInt::from)
}

pub(super) fn check_digit_count(digit_count: f64) -> Result<()> {
    if digit_count > MAX_DIGITS.into() {
        bail!(
            NumericOverflow,
            "numeric value out of range: it needs more than {MAX_DIGITS} digits before or after the decimal point"
        );
    }
    Ok(())
}

/// Rounds half away from zero.
pub(super) fn divide_to_nearest(dividend: BigInt, divisor: &BigInt) -> BigInt {
    let half = BigInt::from_biguint(dividend.sign(), divisor.magnitude() >> 1u8);
    (dividend + half) / divisor
}

impl From<Decimal> for WideDecimal {
    fn from(value: Decimal) -> Self {
        Self::new(value.unscaled.into(), value.scale.into())
    }
}

impl WideDecimal {
    pub fn new(unscaled: BigInt, scale: i32) -> Self {
        Self { unscaled, scale }
    }

    pub fn parse(text: &str) -> Result<Self> {
        let literal = DecimalLiteral::parse(text)?;
        check_digit_count(literal.count_integer_digits().max(literal.get_scale()) as f64)?;
        let mut digits = Vec::from_iter(literal.iterate_significant_digits());
        digits.resize((literal.count_integer_digits() + literal.get_scale()) as usize, 0);
        let sign = if literal.is_negative { Sign::Minus } else { Sign::Plus };
        let unscaled = BigInt::from_radix_be(sign, &digits, 10).expect("the digits are decimal");
        Ok(Self::new(unscaled, literal.get_scale() as i32))
    }

    /// Returns the scale's bytes and then those of the unscaled value.
    pub fn serialize(&self) -> Result<([u8; 2], Vec<u8>)> {
        let integer_digits = self.unscaled.bits() as f64 * std::f64::consts::LOG10_2 - f64::from(self.scale);
        check_digit_count(integer_digits.max(self.scale.into()))?;
        Ok(((self.scale as u16).to_le_bytes(), self.unscaled.to_signed_bytes_le()))
    }

    pub fn deserialize(bytes: &[u8]) -> Self {
        let (scale, unscaled) = bytes.split_first_chunk().expect("the bytes are from `serialize`");
        Self::new(BigInt::from_signed_bytes_le(unscaled), u16::from_le_bytes(*scale).into())
    }

    /// Returns both unscaled values at the larger scale, and that scale.
    fn align(self, other: Self) -> (BigInt, BigInt, i32) {
        let scale = self.scale.max(other.scale);
        (self.round(scale).unscaled, other.round(scale).unscaled, scale)
    }

    pub fn compare(self, other: Self) -> Ordering {
        let (left, right, _) = self.align(other);
        left.cmp(&right)
    }

    /// Applies `combine` to the unscaled values at the larger scale.
    pub fn combine_aligned(self, other: Self, combine: fn(BigInt, BigInt) -> BigInt) -> Self {
        let (left, right, scale) = self.align(other);
        Self::new(combine(left, right), scale)
    }

    pub fn add(self, other: Self) -> Self {
        self.combine_aligned(other, |left, right| left + right)
    }

    pub fn negate(self) -> Self {
        Self::new(-self.unscaled, self.scale)
    }

    pub fn multiply(self, other: Self) -> Self {
        Self::new(self.unscaled * other.unscaled, self.scale + other.scale)
    }

    pub fn divide(self, divisor: Self) -> Result<Self> {
        self.divide_with_max_scale(divisor, MAX_ROUNDING_SCALE)
    }

    pub fn divide_with_max_scale(self, divisor: Self, max_scale: i32) -> Result<Self> {
        let groups = [self.get_leading_group(), divisor.get_leading_group()];
        let scale = choose_quotient_scale(groups, self.scale.max(divisor.scale), max_scale);
        self.divide_at_scale(divisor, scale.min(max_scale))
    }

    /// Returns a quotient with the largest scale up to `max_scale` that it can have had, if no operand's exceeded `min_scale`.
    pub fn restore_quotient_scale(self, min_scale: i32, max_scale: i32) -> Self {
        let (weight, leading_group) = self.get_leading_group();
        let value = self.remove_trailing_zeros();
        let mut scale = QUOTIENT_DIGITS - GROUP_DIGITS * weight;
        // Operands with equal leading groups give a quotient whose leading group is 1, and which has one more group.
        if leading_group <= 1 && !value.is_rounded_at(scale, min_scale) {
            scale += GROUP_DIGITS;
        }
        let scale = match scale.max(min_scale).max(0) {
            scale if scale >= value.scale => scale.min(max_scale),
            _ => max_scale,
        };
        value.pad(scale)
    }

    /// Returns a value that was rounded once with the scale that its last digits show, or else with `max_scale`.
    pub fn restore_rounded_scale(self, min_scale: i32, max_scale: i32) -> Self {
        let value = self.remove_trailing_zeros();
        let is_rounded = value.is_rounded_at(QUOTIENT_DIGITS, min_scale);
        value.pad(if is_rounded { QUOTIENT_DIGITS.min(max_scale) } else { max_scale })
    }

    /// Returns whether the last digit, which is not 0, is in the group that ends at `scale`, and stems neither from an
    /// operand of `operand_scale` nor from an exact division by a power of two.
    fn is_rounded_at(&self, scale: i32, operand_scale: i32) -> bool {
        let group_start = scale - GROUP_DIGITS;
        (operand_scale..scale).contains(&group_start)
            && (group_start + 1..=scale).contains(&self.scale)
            && !(&self.unscaled % 5u32.pow(GROUP_DIGITS as u32)).is_zero()
    }

    /// Appends zeros, unless the scale is at least `scale`.
    pub fn pad(self, scale: i32) -> Self {
        let scale = scale.max(self.scale);
        self.round(scale)
    }

    pub(super) fn divide_at_scale(self, divisor: Self, scale: i32) -> Result<Self> {
        if divisor.unscaled.is_zero() {
            return Err(build_division_error());
        }
        let shifted = Self::new(self.unscaled, self.scale - scale);
        let (dividend, divisor, _) = shifted.align(divisor);
        Ok(Self::new(divide_to_nearest(dividend, &divisor), scale))
    }

    pub fn divide_to_integer(self, divisor: Self) -> Result<Self> {
        let (left, right, _) = self.align(divisor);
        Ok(Self::new(left.checked_div(&right).ok_or_else(build_division_error)?, 0))
    }

    pub fn compute_remainder(self, divisor: Self) -> Result<Self> {
        let quotient = self.clone().divide_to_integer(divisor.clone())?;
        Ok(self.add(quotient.multiply(divisor).negate()))
    }

    /// Rounds or pads to `scale`, which may be negative.
    pub fn round(self, scale: i32) -> Self {
        self.rescale(scale, divide_to_nearest)
    }

    /// Like [`Self::round`], but toward zero.
    pub fn truncate(self, scale: i32) -> Self {
        self.rescale(scale, |dividend, divisor| dividend / divisor)
    }

    pub fn round_down(self) -> Self {
        self.rescale(0, |dividend, divisor| match dividend.is_negative() {
            true => (dividend + 1) / divisor - 1,
            false => dividend / divisor,
        })
    }

    fn rescale(self, scale: i32, divide: fn(BigInt, &BigInt) -> BigInt) -> Self {
        let unscaled = match scale.cmp(&self.scale) {
            Ordering::Equal => return self,
            Ordering::Greater => self.unscaled * compute_power_of_ten(scale - self.scale),
            Ordering::Less => divide(self.unscaled, &compute_power_of_ten(self.scale - scale)),
        };
        if scale < 0 {
            Self::new(unscaled * compute_power_of_ten(-scale), 0)
        } else {
            Self::new(unscaled, scale)
        }
    }

    pub fn remove_trailing_zeros(mut self) -> Self {
        while self.scale > 0 && (&self.unscaled % 10u8).is_zero() {
            self = Self::new(self.unscaled / 10u8, self.scale - 1);
        }
        self
    }

    /// Returns the value at `scale`, if it then has at most 128 bits.
    pub fn to_decimal(&self, scale: i8) -> Option<Decimal> {
        Some(Decimal::new(self.clone().round(scale.into()).unscaled.to_i128()?, scale))
    }

    /// Returns the digits of the magnitude, and the exponent of the first.
    pub(super) fn list_digits(&self) -> (Vec<u8>, i32) {
        let digits = self.unscaled.magnitude().to_radix_be(10);
        let exponent = if self.unscaled.is_zero() { 0 } else { digits.len() as i32 - 1 - self.scale };
        (digits, exponent)
    }

    /// Like [`Decimal::get_leading_group`].
    pub(super) fn get_leading_group(&self) -> (i32, u32) {
        let (digits, exponent) = self.list_digits();
        let leading_digits = digits.into_iter().chain([0; 3]).take((exponent & 3) as usize + 1);
        (exponent >> 2, leading_digits.fold(0, |group, digit| 10 * group + u32::from(digit)))
    }
}

impl fmt::Display for WideDecimal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (sign, scale) = (if self.unscaled.is_negative() { "-" } else { "" }, self.scale as usize);
        let digits = format!("{:0width$}", self.unscaled.magnitude(), width = scale + 1);
        let (integer, fraction) = digits.split_at(digits.len() - scale);
        write!(formatter, "{sign}{integer}{}{fraction}", if scale > 0 { "." } else { "" })
    }
}
