//! Roots, powers and logarithms of a [`WideDecimal`], rounded at the digit where PostgreSQL 15 rounds them.
//!
//! The caller checks each function's domain. An irrational result is computed in binary fixed point, with enough guard bits to round it correctly.

use std::f64::consts::{LN_10, LOG2_10, LOG10_E};

use num_bigint::BigInt;
use num_traits::{One, Signed, ToPrimitive, Zero};
use plimsoll_protocol::Result;
use plimsoll_protocol::preemption::report_steps;

use super::wide_decimal::{
    MAX_ROUNDING_SCALE, WideDecimal, check_digit_count, compute_power_of_ten, divide_to_nearest,
};
use crate::kernels::arithmetic::build_division_error;

pub(crate) const SIGNIFICANT_DIGITS: i32 = 16;
/// The scale of a power follows from a logarithm of this many digits, which matters if the power is near one of ten.
const ESTIMATE_DIGITS: i32 = 8;
const GUARD_BITS: usize = 128;
/// An integer power of at most this many bits is computed exactly.
const MAX_EXACT_POWER_BITS: u64 = 1 << 14;

/// Returns the scale for a result whose first digit has about `exponent`.
fn choose_scale(exponent: i32, min_scale: i32) -> i32 {
    (SIGNIFICANT_DIGITS - exponent).max(min_scale).min(MAX_ROUNDING_SCALE)
}

/// Returns the fraction bits for a result of `digit_count` correct decimal places, and reports the work that it takes.
fn choose_fraction_bits(digit_count: i32) -> Result<usize> {
    let bits = (f64::from(digit_count.max(0)) * LOG2_10) as usize + GUARD_BITS;
    report_steps(bits * bits / 8).map(|()| bits)
}

/// Returns `e^exponent`, in the same fixed point. A result above 1 has `bits` significant bits, less a few dozen.
fn compute_exponential(exponent: &BigInt, bits: usize) -> BigInt {
    let one = BigInt::one() << bits;
    if exponent.is_negative() {
        return (one << bits) / compute_exponential(&-exponent, bits);
    }
    let halving_count = (exponent.bits() as usize + 12).saturating_sub(bits);
    let (mut sum, mut term, mut index) = (BigInt::zero(), one, 0u32);
    while !term.is_zero() {
        sum += &term;
        index += 1;
        term = ((term * exponent) >> (bits + halving_count)) / index;
    }
    (0..halving_count).fold(sum, |power, _| (&power * &power) >> bits)
}

impl WideDecimal {
    pub fn choose_root_scale(&self) -> i32 {
        choose_scale(2 * self.get_leading_group().0 + 1, self.scale)
    }

    /// Returns the square root. The value is not negative.
    pub fn compute_root_at_scale(self, scale: i32) -> Self {
        Self::new(self.truncate(2 * (scale + 1)).unscaled.sqrt(), scale + 1).round(scale)
    }

    pub fn compute_exponential(self) -> Result<Self> {
        let digit_count = self.to_float() * LOG10_E;
        check_digit_count(digit_count)?;
        if digit_count < f64::from(-MAX_ROUNDING_SCALE - 1) {
            return Ok(Self::new(0.into(), MAX_ROUNDING_SCALE));
        }
        let scale = choose_scale(digit_count as i32, self.scale);
        let bits = choose_fraction_bits(scale + digit_count.max(0.0) as i32)?;
        let exponent = (self.unscaled << bits) / compute_power_of_ten(self.scale);
        Ok(Self::from_fixed_point(compute_exponential(&exponent, bits), bits, scale))
    }

    pub fn compute_natural_logarithm(self) -> Result<Self> {
        let scale = choose_scale(self.estimate_logarithm_exponent(), self.scale);
        let bits = choose_fraction_bits(scale)?;
        Ok(Self::from_fixed_point(self.compute_fixed_logarithm(bits), bits, scale))
    }

    pub fn compute_logarithm(self, base: Self) -> Result<Self> {
        let base_exponent = base.estimate_logarithm_exponent();
        let exponent = self.estimate_logarithm_exponent() - base_exponent;
        let scale = choose_scale(exponent, self.scale.max(base.scale));
        let bits = choose_fraction_bits(scale + 2 * base_exponent.abs())?;
        let divisor = Some(base.compute_fixed_logarithm(bits)).filter(|divisor| !divisor.is_zero());
        let dividend = self.compute_fixed_logarithm(bits) * compute_power_of_ten(scale);
        Ok(Self::new(divide_to_nearest(dividend, &divisor.ok_or_else(build_division_error)?), scale))
    }

    pub fn compute_power(self, exponent: Self) -> Result<Self> {
        let integer = Some(exponent.clone().remove_trailing_zeros()).filter(|integer| integer.scale == 0);
        let small_integer = integer.as_ref().and_then(|integer| integer.unscaled.to_i32());
        let integer_scale = small_integer.map(|_| choose_scale(0, self.scale));
        if let Some((count, scale)) = small_integer.zip(integer_scale)
            && let bits = self.unscaled.bits().max(4 * self.scale as u64).max(1)
            && bits * u64::from(count.unsigned_abs()) <= MAX_EXACT_POWER_BITS
        {
            let power = Self::new(self.unscaled.pow(count.unsigned_abs()), self.scale * count.abs());
            report_steps(power.unscaled.bits() as usize)?;
            return if count < 0 {
                Self::new(1.into(), 0).divide_at_scale(power, scale)
            } else {
                Ok(power.round(scale))
            };
        }
        if self.unscaled.is_zero() {
            return Ok(self.round(integer_scale.unwrap_or(SIGNIFICANT_DIGITS)));
        }
        let base = Self::new(self.unscaled.abs(), self.scale);
        let estimate_scale = (ESTIMATE_DIGITS - base.estimate_logarithm_exponent()).max(0);
        let bits = choose_fraction_bits(estimate_scale)?;
        let estimate = Self::from_fixed_point(base.compute_fixed_logarithm(bits), bits, estimate_scale);
        let digit_count = estimate.multiply(exponent.clone()).round(estimate_scale).to_float() * LOG10_E;
        check_digit_count(digit_count)?;
        if digit_count < f64::from(-MAX_ROUNDING_SCALE - 1) {
            return Ok(Self::new(0.into(), integer_scale.unwrap_or(MAX_ROUNDING_SCALE)));
        }
        let scale = integer_scale.unwrap_or(choose_scale(digit_count as i32, self.scale.max(exponent.scale)));
        let bits =
            choose_fraction_bits(scale + digit_count.max(0.0) as i32 + exponent.list_digits().1.max(0))?;
        let logarithm =
            base.compute_fixed_logarithm(bits) * &exponent.unscaled / compute_power_of_ten(exponent.scale);
        let power = Self::from_fixed_point(compute_exponential(&logarithm, bits), bits, scale);
        let is_odd = integer.is_some_and(|integer| integer.unscaled.bit(0));
        Ok(if self.unscaled.is_negative() && is_odd { power.negate() } else { power })
    }

    fn from_fixed_point(value: BigInt, bits: usize, scale: i32) -> Self {
        Self::new(divide_to_nearest(value * compute_power_of_ten(scale), &(BigInt::one() << bits)), scale)
    }

    /// The value is positive.
    fn estimate_logarithm(&self) -> f64 {
        let (digits, exponent) = self.list_digits();
        let mantissa = digits.iter().take(17).rev().fold(0.0, |rest, &digit| rest / 10.0 + f64::from(digit));
        mantissa.ln() + f64::from(exponent) * LN_10
    }

    /// Returns about the exponent of the first digit of the natural logarithm.
    fn estimate_logarithm_exponent(&self) -> i32 {
        let offset = self.clone().add(Self::new((-1).into(), 0));
        let is_near_one = offset.unscaled.abs() * 10 <= compute_power_of_ten(offset.scale);
        if is_near_one {
            return offset.list_digits().1;
        }
        // PostgreSQL's scale follows from only the two leading digits in base 10,000.
        let leading_digits = self.clone().truncate(4 * (1 - self.get_leading_group().0));
        leading_digits.estimate_logarithm().abs().log10() as i32
    }

    /// Corrects a float's estimate `y` by the series of `ln(1 + z)`, where `1 + z = self / e^y`.
    fn compute_fixed_logarithm(&self, bits: usize) -> BigInt {
        let mut sum = BigInt::from((self.estimate_logarithm() * 2f64.powi(48)) as i64) << (bits - 48);
        let (power, unit) = (compute_exponential(&sum.abs(), bits), compute_power_of_ten(self.scale));
        let ratio = match sum.is_negative() {
            true => &self.unscaled * power / unit,
            false => (&self.unscaled << (2 * bits)) / (power * unit),
        };
        let negated = (BigInt::one() << bits) - ratio;
        let (mut term, mut index) = (negated.clone(), 1u32);
        // A negative term ends at -1, since a shift rounds down.
        while term.bits() > 1 {
            sum -= &term / index;
            (term, index) = ((term * &negated) >> bits, index + 1);
        }
        sum
    }
}
