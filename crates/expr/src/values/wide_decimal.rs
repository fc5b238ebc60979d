//! Decimal numbers that have their own scale and more than 38 digits, as PostgreSQL's do.
//!
//! Each operation chooses PostgreSQL's scale.

use std::cmp::Ordering;
use std::fmt;

use num_bigint::{BigInt, Sign};
use num_traits::{Signed, Zero};
use plimsoll_protocol::{Result, bail};

use super::decimal::{Decimal, DecimalLiteral, choose_quotient_scale, get_power_of_ten};
use crate::kernels::arithmetic::build_division_error;

/// Limits both the digits before the point and those after it, and so the time of each operation.
pub(crate) const MAX_DIGITS: i32 = 2000;
/// The largest scale at which an inexact result is rounded.
pub(super) const MAX_ROUNDING_SCALE: i32 = 1000;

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

    /// Returns both unscaled values at the larger scale, and that scale.
    fn align(self, other: Self) -> (BigInt, BigInt, i32) {
        let scale = self.scale.max(other.scale);
        (self.round(scale).unscaled, other.round(scale).unscaled, scale)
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
        let groups = [self.get_leading_group(), divisor.get_leading_group()];
        let scale = choose_quotient_scale(groups, self.scale.max(divisor.scale), MAX_ROUNDING_SCALE);
        self.divide_at_scale(divisor, scale)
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

    /// Returns the nearest float, which is an infinity or zero if the value is out of range.
    pub fn to_float(&self) -> f64 {
        self.to_string().parse().expect("a decimal's text is that of a float")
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
