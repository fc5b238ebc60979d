//! Roots, powers, logarithms and factorials: their domains, and their limits at the infinities.

use arrow::datatypes::i256;
use plimsoll_protocol::{Result, bail};

use super::Numeric;
use crate::values::decimal::get_power_of_ten;
use crate::values::wide_decimal::check_digit_count;

/// Returns the integer that is nearest to the square root of `unscaled * 10^exponent`, if it has 1 to 29 digits.
fn compute_small_root(unscaled: i128, exponent: i32) -> Option<i128> {
    let factor = get_power_of_ten(exponent)?;
    let estimate =
        Some((unscaled as f64 * factor as f64).sqrt()).filter(|root| (1.0..1e29).contains(root))?;
    let multiply = |left, right| i256::from_i128(left).wrapping_mul(i256::from_i128(right));
    let compute_remainder = |root| multiply(unscaled, factor).wrapping_sub(multiply(root, root));
    // The estimate has 50 exact bits, so one step of Newton's method leaves an error of about 1.
    let remainder = (compute_remainder(estimate as i128) >> 24u8).as_i128() as f64 * f64::from(1 << 24);
    let mut root =
        estimate as i128 + if estimate < 1e15 { 0 } else { (remainder / (2.0 * estimate)) as i128 };
    loop {
        match compute_remainder(root).as_i128() {
            remainder if remainder > root => root += 1,
            remainder if remainder <= -root => root -= 1,
            _ => return Some(root),
        }
    }
}

impl Numeric {
    pub fn compute_factorial(count: i64) -> Result<Self> {
        if count < 0 {
            bail!(NumericOverflow, "factorial of a negative number is undefined");
        }
        // From 25 on, a factorial has more than `count` digits.
        check_digit_count(count as f64)?;
        Ok(Self::from_big((1..=count).product(), 0))
    }

    pub fn compute_square_root(&self) -> Result<Self> {
        self.compute_square_root_at_scale(self.to_wide().map_or(0, |value| value.choose_root_scale()))
    }

    pub fn compute_square_root_at_scale(&self, scale: i32) -> Result<Self> {
        if self.is_negative() {
            bail!(InvalidPower, "cannot take square root of a negative number");
        }
        if let Some(root) = self
            .to_small()
            .and_then(|(unscaled, own_scale)| compute_small_root(unscaled, 2 * scale - i32::from(own_scale)))
        {
            return Ok(Self::from_decimal(root, scale as i8));
        }
        Ok(self.to_wide().map_or_else(|| self.clone(), |value| value.compute_root_at_scale(scale).into()))
    }

    pub fn compute_exponential(&self) -> Result<Self> {
        Ok(match self.to_wide() {
            Some(value) => value.compute_exponential()?.into(),
            None if self.is_negative() => 0.into(),
            None => self.clone(),
        })
    }

    pub fn compute_natural_logarithm(&self) -> Result<Self> {
        self.check_logarithm_argument()?;
        self.to_wide().map_or_else(|| Ok(self.clone()), |value| Ok(value.compute_natural_logarithm()?.into()))
    }

    pub fn compute_logarithm(&self, base: &Self) -> Result<Self> {
        if self.is_nan() || base.is_nan() {
            return Ok(Self::NAN);
        }
        base.check_logarithm_argument()?;
        self.check_logarithm_argument()?;
        Ok(match (self.to_wide(), base.to_wide()) {
            (Some(value), Some(base)) => value.compute_logarithm(base)?.into(),
            (Some(_), None) => 0.into(),
            (None, Some(_)) => Self::INFINITY,
            (None, None) => Self::NAN,
        })
    }

    fn check_logarithm_argument(&self) -> Result<()> {
        match self.get_sign() {
            ..0 => bail!(InvalidLogarithm, "cannot take logarithm of a negative number"),
            0 => bail!(InvalidLogarithm, "cannot take logarithm of zero"),
            _ => Ok(()),
        }
    }

    pub fn compute_power(&self, exponent: &Self) -> Result<Self> {
        let (one, has_nan) = (Self::from(1), self.is_nan() || exponent.is_nan());
        if self.is_zero() && exponent.is_negative() {
            bail!(InvalidPower, "zero raised to a negative power is undefined");
        }
        if self.is_negative() && exponent.truncate(0) != *exponent {
            bail!(InvalidPower, "a negative number raised to a non-integer power yields a complex result");
        }
        Ok(match self.to_wide().zip(exponent.to_wide()) {
            Some((base, exponent)) => base.compute_power(exponent)?.into(),
            None if *self == one || exponent.is_zero() => one,
            None if has_nan => Self::NAN,
            None if self.abs() == one => one,
            None if (self.abs() > one) == exponent.is_negative() => 0.into(),
            None if self.is_negative() && exponent.compute_remainder(&2.into())? == one => self.clone(),
            None => Self::INFINITY,
        })
    }
}
