//! Arithmetic and rounding. Each operation tries 128 bits first, and gives its result PostgreSQL's scale.

use num_integer::Integer;
use plimsoll_protocol::Result;

use super::{Numeric, Value};
use crate::kernels::arithmetic::build_division_error;
use crate::values::decimal::Decimal;
use crate::values::wide_decimal::{MAX_DIGITS, WideDecimal};

impl Numeric {
    /// Returns the infinity of `sign`, or NaN if that is 0.
    fn from_infinite_sign(sign: i64) -> Self {
        match sign {
            ..0 => Self::NEGATIVE_INFINITY,
            0 => Self::NAN,
            _ => Self::INFINITY,
        }
    }

    /// Applies `small` or, if that overflows, `wide`. A value that is not finite stays as it is.
    #[inline(always)]
    fn map_finite(
        &self,
        small: impl FnOnce(Decimal) -> Option<Decimal>,
        wide: impl FnOnce(WideDecimal) -> WideDecimal,
    ) -> Self {
        match self.0 {
            Value::Small(value) if let Some(result) = small(value) => Self(Value::Small(result)),
            _ => self.to_wide().map_or_else(|| self.clone(), |value| wide(value).into()),
        }
    }

    /// Applies `small` or, if that overflows, `wide`. Returns `None` if an operand is not finite.
    #[inline(always)]
    fn combine_finite(
        &self,
        other: &Self,
        small: impl FnOnce(Decimal, Decimal) -> Option<Decimal>,
        wide: impl FnOnce(WideDecimal, WideDecimal) -> WideDecimal,
    ) -> Option<Self> {
        match (&self.0, &other.0) {
            (&Value::Small(left), &Value::Small(right)) if let Some(result) = small(left, right) => {
                Some(Self(Value::Small(result)))
            }
            _ => Some(wide(self.to_wide()?, other.to_wide()?).into()),
        }
    }

    pub fn negate(&self) -> Self {
        match self.0 {
            Value::Infinity | Value::NegativeInfinity => Self::from_infinite_sign(-self.get_sign()),
            _ => self.map_finite(|value| Some(value.negate()), WideDecimal::negate),
        }
    }

    pub fn abs(&self) -> Self {
        if self.is_negative() { self.negate() } else { self.clone() }
    }

    pub fn signum(&self) -> Self {
        if self.is_nan() { Self::NAN } else { self.get_sign().into() }
    }

    pub fn add(&self, other: &Self) -> Self {
        self.combine_finite(other, Decimal::checked_add, WideDecimal::add).unwrap_or_else(|| match () {
            _ if other.is_finite() || self == other => self.clone(),
            _ if self.is_finite() => other.clone(),
            _ => Self::NAN,
        })
    }

    pub fn subtract(&self, other: &Self) -> Self {
        self.add(&other.negate())
    }

    pub fn multiply(&self, other: &Self) -> Self {
        match self.combine_finite(other, Decimal::checked_multiply, WideDecimal::multiply) {
            Some(product) => product,
            None if self.is_nan() || other.is_nan() => Self::NAN,
            None => Self::from_infinite_sign(self.get_sign() * other.get_sign()),
        }
    }

    /// `small` and `wide` divide finite values, by a divisor other than 0.
    #[inline(always)]
    fn divide_with(
        &self,
        divisor: &Self,
        small: impl FnOnce(Decimal, Decimal) -> Option<Decimal>,
        wide: impl FnOnce(WideDecimal, WideDecimal) -> Result<WideDecimal>,
    ) -> Result<Self> {
        let wide = |left, right| wide(left, right).expect("the divisor is not 0");
        Ok(match () {
            _ if self.is_nan() || divisor.is_nan() => Self::NAN,
            _ if divisor.is_zero() => return Err(build_division_error()),
            _ if let Some(quotient) = self.combine_finite(divisor, small, wide) => quotient,
            _ if self.is_finite() => 0.into(),
            _ if divisor.is_finite() => Self::from_infinite_sign(self.get_sign() * divisor.get_sign()),
            _ => Self::NAN,
        })
    }

    /// The quotient has at least 16 significant digits and the scale of each operand, but a scale of at most 1,000.
    pub fn divide(&self, divisor: &Self) -> Result<Self> {
        self.divide_with(divisor, Decimal::checked_divide, WideDecimal::divide)
    }

    pub fn divide_at_scale(&self, divisor: &Self, scale: i32) -> Result<Self> {
        self.divide_with(
            divisor,
            |left, right| left.checked_divide_at_scale(right, scale),
            |left, right| left.divide_at_scale(right, scale),
        )
    }

    /// Returns the quotient, truncated to an integer.
    pub fn divide_to_integer(&self, divisor: &Self) -> Result<Self> {
        let small = |left: Decimal, right| {
            left.checked_align(right).and_then(|(left, right, _)| Decimal::try_new(left / right, 0))
        };
        self.divide_with(divisor, small, WideDecimal::divide_to_integer)
    }

    pub fn compute_remainder(&self, divisor: &Self) -> Result<Self> {
        let quotient = self.divide_to_integer(divisor)?;
        Ok(match (quotient.is_finite(), divisor.is_finite()) {
            (true, true) => self.subtract(&quotient.multiply(divisor)),
            (true, false) => self.clone(),
            (false, _) => Self::NAN,
        })
    }

    pub fn compute_gcd(&self, other: &Self) -> Self {
        let wide = |left: WideDecimal, right| left.combine_aligned(right, |left, right| left.gcd(&right));
        self.combine_finite(other, |_, _| None, wide).unwrap_or(Self::NAN)
    }

    pub fn compute_lcm(&self, other: &Self) -> Self {
        let wide = |left: WideDecimal, right| left.combine_aligned(right, |left, right| left.lcm(&right));
        self.combine_finite(other, |_, _| None, wide).unwrap_or(Self::NAN)
    }

    /// Rounds half away from zero, or pads, to `scale` digits after the point. `scale` may be negative.
    pub fn round(&self, scale: i32) -> Self {
        self.map_finite(|value| value.checked_round(scale), |value| value.round(limit_scale(scale)))
    }

    /// Like [`Self::round`], but toward zero.
    pub fn truncate(&self, scale: i32) -> Self {
        self.map_finite(|value| value.checked_truncate(scale), |value| value.truncate(limit_scale(scale)))
    }

    pub fn round_down(&self) -> Self {
        self.map_finite(|value| Some(value.round_down()), WideDecimal::round_down)
    }

    pub fn remove_trailing_zeros(&self) -> Self {
        self.map_finite(|value| Some(value.remove_trailing_zeros()), WideDecimal::remove_trailing_zeros)
    }
}

/// A smaller scale also rounds every value to 0, and a larger one also fails to be encoded.
fn limit_scale(scale: i32) -> i32 {
    scale.clamp(-MAX_DIGITS - 1, MAX_DIGITS + 1)
}
