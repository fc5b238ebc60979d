//! PostgreSQL's unconstrained `numeric`: a number with its own scale, an infinity, or NaN.

mod arithmetic;
mod encoding;
mod powers;

use std::cmp::Ordering;
use std::fmt;

use arrow::datatypes::DataType;
use num_bigint::{BigInt, Sign};
use num_traits::ToPrimitive;
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::{Result, bail};

use super::decimal::{Decimal, DecimalLiteral, POWERS_OF_TEN};
use super::text::quote_input;
use super::wide_decimal::WideDecimal;
use crate::row::build_range_error;
use crate::types::get_type_name;

/// Values compare as numbers, whatever their scales. NaN equals NaN, and exceeds every other value.
#[derive(Clone, Debug)]
pub struct Numeric(Value);

#[derive(Clone, Debug)]
enum Value {
    /// Has at most 38 digits, and a scale from 0 to 38. Its operations do not allocate.
    Small(Decimal),
    /// Any other finite value.
    Wide(WideDecimal),
    NegativeInfinity,
    Infinity,
    NaN,
}

impl Numeric {
    pub const NAN: Self = Self(Value::NaN);
    pub const INFINITY: Self = Self(Value::Infinity);
    pub const NEGATIVE_INFINITY: Self = Self(Value::NegativeInfinity);

    /// Returns `unscaled / 10^scale`.
    #[inline]
    pub fn from_decimal(unscaled: i128, scale: i8) -> Self {
        match Decimal::try_new(unscaled, scale.into()) {
            Some(value) => Self(Value::Small(value)),
            None => Self::from_big(unscaled.into(), scale.into()),
        }
    }

    /// Returns `unscaled / 10^scale`.
    pub fn from_big(unscaled: BigInt, scale: i32) -> Self {
        WideDecimal::new(unscaled, scale).round(scale.max(0)).into()
    }

    /// Keeps 15 significant digits of an `f64`, or 6 of an `f32`.
    pub fn from_float<Float: Into<f64>>(value: Float) -> Self {
        let (value, digit_count) =
            (value.into(), if size_of::<Float>() == 4 { f32::DIGITS } else { f64::DIGITS } as usize);
        let rounded = match Decimal::from_float(value, digit_count) {
            Some(rounded) => Ok(Self(Value::Small(rounded))),
            None => Self::parse(&format!("{value:.*e}", digit_count - 1)),
        };
        rounded.expect("every float is in the range of numeric").remove_trailing_zeros()
    }

    pub fn parse(text: &str) -> Result<Self> {
        let is_any = |names: &[&str]| names.iter().any(|name| text.trim_ascii().eq_ignore_ascii_case(name));
        Ok(match () {
            _ if is_any(&["nan"]) => Self::NAN,
            _ if is_any(&["inf", "+inf", "infinity", "+infinity"]) => Self::INFINITY,
            _ if is_any(&["-inf", "-infinity"]) => Self::NEGATIVE_INFINITY,
            _ if let Some(value) = DecimalLiteral::parse(text)?.to_decimal() => Self(Value::Small(value)),
            _ => WideDecimal::parse(text)?.into(),
        })
    }

    /// Returns the unscaled value and the scale, if both are within 38 digits.
    #[inline]
    pub fn to_small(&self) -> Option<(i128, i8)> {
        if let Value::Small(value) = self.0 { Some((value.unscaled, value.scale)) } else { None }
    }

    /// Returns the unscaled value and the scale, if the value is finite.
    pub fn to_big(&self) -> Option<(BigInt, i32)> {
        self.to_wide().map(|value| (value.unscaled, value.scale))
    }

    fn to_wide(&self) -> Option<WideDecimal> {
        match &self.0 {
            Value::Small(value) => Some((*value).into()),
            Value::Wide(value) => Some(value.clone()),
            _ => None,
        }
    }

    pub fn to_scalar(&self) -> Result<Scalar> {
        let mut bytes = Vec::new();
        self.encode(&mut bytes).map(|()| Scalar::Binary(bytes))
    }

    /// Returns the value in `numeric(precision, scale)`, rounded.
    pub fn constrain(&self, precision: i32, scale: i32) -> Result<Self> {
        let rounded = self.round(scale);
        if !self.is_nan() && rounded.abs() >= Self::from_big(1.into(), scale - precision) {
            let value = quote_input(&self.to_string()).replace('"', "");
            bail!(
                NumericOverflow,
                "numeric field overflow: {value} does not fit numeric({precision},{scale})"
            );
        }
        Ok(rounded)
    }

    /// Returns the unscaled value in `Decimal128(precision, scale)`, rounded.
    pub fn to_decimal(&self, precision: u8, scale: i8) -> Result<i128> {
        match self.round(scale.into()).to_small() {
            Some((unscaled, _)) if unscaled.abs() < POWERS_OF_TEN[usize::from(precision)] => Ok(unscaled),
            _ => {
                let value = self.constrain(precision.into(), scale.into())?;
                bail!(UnsupportedValue, "type numeric({precision},{scale}) cannot hold {value}; use numeric")
            }
        }
    }

    /// Returns the nearest integer. `data_type` is the integer type that an error names.
    pub(crate) fn to_integer(&self, data_type: &DataType) -> Result<i64> {
        if !self.is_finite() {
            let name = if self.is_nan() { "NaN" } else { "infinity" };
            bail!(UnsupportedValue, "cannot convert {name} to {}", get_type_name(data_type));
        }
        let integer = self.round(0).to_small().and_then(|(unscaled, _)| unscaled.to_i64());
        integer.ok_or_else(|| build_range_error(data_type))
    }

    /// Returns the nearest float, which is an infinity or zero if the value is out of range.
    pub fn to_float(&self) -> f64 {
        match &self.0 {
            Value::Small(value) => value.to_float(),
            Value::Wide(value) => value.to_float(),
            Value::NegativeInfinity => f64::NEG_INFINITY,
            Value::Infinity => f64::INFINITY,
            Value::NaN => f64::NAN,
        }
    }

    /// Returns the digits after the point, if the value is finite.
    pub fn get_scale(&self) -> Option<i32> {
        match &self.0 {
            Value::Small(value) => Some(value.scale.into()),
            Value::Wide(value) => Some(value.scale),
            _ => None,
        }
    }

    /// Returns -1, 0 or 1. NaN counts as positive.
    pub fn get_sign(&self) -> i64 {
        match &self.0 {
            Value::Small(value) => value.unscaled.signum() as i64,
            Value::Wide(value) => value.unscaled.sign().cmp(&Sign::NoSign) as i64,
            Value::NegativeInfinity => -1,
            Value::Infinity | Value::NaN => 1,
        }
    }

    pub fn is_nan(&self) -> bool {
        matches!(self.0, Value::NaN)
    }

    pub fn is_finite(&self) -> bool {
        matches!(self.0, Value::Small(_) | Value::Wide(_))
    }

    pub fn is_negative(&self) -> bool {
        self.get_sign() < 0
    }

    pub fn is_zero(&self) -> bool {
        self.get_sign() == 0
    }
}

impl Default for Numeric {
    fn default() -> Self {
        0.into()
    }
}

impl From<i64> for Numeric {
    #[inline]
    fn from(value: i64) -> Self {
        Self(Value::Small(Decimal::new(value.into(), 0)))
    }
}

impl From<WideDecimal> for Numeric {
    fn from(value: WideDecimal) -> Self {
        let small = value.unscaled.to_i128().and_then(|unscaled| Decimal::try_new(unscaled, value.scale));
        Self(small.map_or(Value::Wide(value), Value::Small))
    }
}

impl Ord for Numeric {
    fn cmp(&self, other: &Self) -> Ordering {
        let get_rank = |value: &Self| (value.is_nan(), if value.is_finite() { 0 } else { value.get_sign() });
        match self.is_finite() && other.is_finite() {
            true => self.subtract(other).get_sign().cmp(&0),
            false => get_rank(self).cmp(&get_rank(other)),
        }
    }
}

impl PartialOrd for Numeric {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric {}

impl fmt::Display for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match &self.0 {
            Value::Small(value) => value.fmt(formatter),
            Value::Wide(value) => value.fmt(formatter),
            Value::NegativeInfinity => formatter.write_str("-Infinity"),
            Value::Infinity => formatter.write_str("Infinity"),
            Value::NaN => formatter.write_str("NaN"),
        }
    }
}
