//! Functions of integers and floats.

use std::f64::consts::PI;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use plimsoll_protocol::{Result, bail};

use super::Type::{FirstArgument, Float, Integer, OnlyFloat, WidestArgument};
use super::{Overload, define_float, define_integer, define_vectorized};
use crate::conditional::merge_operands;
use crate::kernels::arithmetic::check_float;
use crate::kernels::comparison::{Relation, compare_operands};
use crate::operand::{Call, Operand};
use crate::row::{Row, build_range_error};

macro_rules! define_total {
    ($name:literal, $function:expr) => {
        define_vectorized($name, &[Float], Float, |call| call.map_total::<f64, f64>($function))
            .mark_infallible()
    };
}

/// Defines a function that is NaN exactly outside its domain.
macro_rules! define_partial {
    ($name:literal, $function:expr) => {
        define_float($name, &[Float], |row| match $function(row.get_float(0)) {
            result if result.is_nan() && !row.get_float(0).is_nan() => {
                bail!(NumericOverflow, "input is out of range")
            }
            result => Ok(result),
        })
        .mark_partial()
    };
}

macro_rules! define_integer_operator {
    ($name:literal, $operator:tt) => {
        define_integer($name, &[Integer, Integer], |row| Ok(row.get_integer(0) $operator row.get_integer(1)))
            .with_result(WidestArgument)
            .mark_infallible()
    };
}

pub(super) const OVERLOADS: &[Overload] = &[
    define_integer("abs", &[Integer], |row| narrow_unsigned(row.get_integer(0).unsigned_abs().into()))
        .with_result(FirstArgument)
        .mark_overflowing(),
    define_total!("abs", f64::abs),
    define_total!("sign", |x| if x > 0.0 {
        1.0
    } else if x < 0.0 {
        -1.0
    } else {
        0.0
    }),
    define_total!("round", f64::round_ties_even),
    define_float("round", &[OnlyFloat, Integer], |row| Ok(round_float(row, round_product)))
        .mark_overflowing(),
    define_total!("trunc", f64::trunc),
    define_float("trunc", &[OnlyFloat, Integer], |row| {
        Ok(round_float(row, |value, factor| (value * factor).trunc()))
    })
    .mark_overflowing(),
    define_total!("floor", f64::floor),
    define_total!("ceil", f64::ceil),
    define_integer("gcd", &[Integer, Integer], |row| narrow_unsigned(compute_gcd(row).into()))
        .with_result(WidestArgument)
        .mark_overflowing(),
    define_integer("lcm", &[Integer, Integer], |row| {
        let product = (i128::from(row.get_integer(0)) * i128::from(row.get_integer(1))).unsigned_abs();
        narrow_unsigned(product / u128::from(compute_gcd(row).max(1)))
    })
    .with_result(WidestArgument)
    .mark_overflowing(),
    define_vectorized("sqrt", &[Float], Float, |call| {
        call.map_unary(|x: f64| (x.sqrt(), x >= 0.0), |x| compute_power(x, 0.5).map(|_| x.sqrt()))
    })
    .mark_partial(),
    define_total!("cbrt", f64::cbrt),
    define_float("power", &[Float, Float], |row| compute_power(row.get_float(0), row.get_float(1)))
        .mark_partial(),
    define_float("exp", &[Float], |row| {
        let is_infinite = row.get_float(0).is_infinite();
        check_float(row.get_float(0).exp(), is_infinite, is_infinite)
    })
    .mark_partial(),
    define_vectorized("ln", &[Float], Float, |call| {
        call.map_unary(|x: f64| (x.ln(), x > 0.0), |x| check_logarithm_argument(x).map(f64::ln))
    })
    .mark_partial(),
    define_float("log", &[Float], |row| check_logarithm_argument(row.get_float(0)).map(f64::log10))
        .mark_partial(),
    define_float("log", &[OnlyFloat, Float], compute_logarithm).mark_partial(),
    define_float("log", &[Float, OnlyFloat], compute_logarithm).mark_partial(),
    define_float("pi", &[], |_| Ok(PI)).mark_infallible(),
    define_float("random", &[], |_| Ok(rand::random())).mark_volatile(),
    define_float("degrees", &[Float], |row| scale_angle(row, |angle| angle / (PI / 180.0)))
        .mark_overflowing(),
    define_float("radians", &[Float], |row| scale_angle(row, |angle| angle * (PI / 180.0)))
        .mark_overflowing(),
    define_partial!("sin", f64::sin),
    define_partial!("cos", f64::cos),
    define_partial!("tan", f64::tan),
    define_partial!("cot", |x: f64| 1.0 / x.tan()),
    define_partial!("asin", f64::asin),
    define_partial!("acos", f64::acos),
    define_total!("atan", f64::atan),
    define_float("atan2", &[Float, Float], |row| Ok(row.get_float(0).atan2(row.get_float(1))))
        .mark_infallible(),
    define_total!("sinh", f64::sinh),
    define_total!("cosh", f64::cosh),
    define_total!("tanh", f64::tanh),
    define_integer("width_bucket", &[Float, Float, Float, Integer], |row| {
        let [value, start, end] = [0, 1, 2].map(|argument| row.get_float(argument));
        let is_valid = !value.is_nan() && start.is_finite() && end.is_finite();
        find_bucket(row, [value, start, end], is_valid, |count| {
            Ok((count as f64 * (value - start) / (end - start)) as i64)
        })
    })
    .mark_partial(),
    define_integer_operator!("&", &),
    define_integer_operator!("|", |),
    define_integer_operator!("#", ^),
    define_integer("~", &[Integer], |row| Ok(!row.get_integer(0)))
        .with_result(FirstArgument)
        .mark_overflowing(),
    define_integer("<<", &[Integer, Integer], |row| Ok(shift_bits(row, i64::wrapping_shl)))
        .with_result(FirstArgument)
        .mark_overflowing(),
    define_integer(">>", &[Integer, Integer], |row| Ok(shift_bits(row, i64::wrapping_shr)))
        .with_result(FirstArgument)
        .mark_overflowing(),
    define_vectorized("greatest", &[FirstArgument], FirstArgument, |call| select_extreme(call, true))
        .mark_variadic()
        .mark_infallible(),
    define_vectorized("least", &[FirstArgument], FirstArgument, |call| select_extreme(call, false))
        .mark_variadic()
        .mark_infallible(),
];

fn scale_angle(row: &Row, scale: fn(f64) -> f64) -> Result<f64> {
    let angle = row.get_float(0);
    check_float(scale(angle), angle.is_infinite(), angle == 0.0)
}

fn narrow_unsigned(value: u128) -> Result<i64> {
    value.try_into().map_err(|_| build_range_error(&DataType::Int64))
}

fn compute_gcd(row: &Row) -> u64 {
    let (mut left, mut right) = (row.get_integer(0).unsigned_abs(), row.get_integer(1).unsigned_abs());
    while right != 0 {
        (left, right) = (right, left % right);
    }
    left
}

/// The distance is taken modulo the width in which C would shift, and the result wraps.
fn shift_bits(row: &Row, shift: fn(i64, u32) -> i64) -> i64 {
    let bit_count = 8 * row.result_type.primitive_width().unwrap_or(8) as u32;
    let shifted = shift(row.get_integer(0), row.get_integer(1) as u32 % bit_count.max(32));
    shifted << (64 - bit_count) >> (64 - bit_count)
}

/// `round` returns the integer for the product of its arguments. PostgreSQL has no such function, so this follows DuckDB.
fn round_float(row: &Row, round: fn(f64, f64) -> f64) -> f64 {
    let (value, digit_count) = (row.get_float(0), row.get_integer(1));
    let factor = 10f64.powf(digit_count.unsigned_abs().min(308) as f64);
    let rounded =
        if digit_count < 0 { round(value / factor, 1.0) * factor } else { round(value, factor) / factor };
    if rounded.is_finite() { rounded } else { value }
}

/// Rounds half away from zero, unless only the multiplication's own rounding made the product a tie.
fn round_product(value: f64, factor: f64) -> f64 {
    let product = value * factor;
    let is_below_tie = product.fract().abs() == 0.5 && value.mul_add(factor, -product) * product < 0.0;
    if is_below_tie { product.trunc() } else { product.round() }
}

fn compute_power(base: f64, exponent: f64) -> Result<f64> {
    if base == 0.0 && exponent < 0.0 {
        bail!(InvalidPower, "zero raised to a negative power is undefined");
    }
    if base < 0.0 && exponent.is_finite() && exponent.fract() != 0.0 {
        bail!(InvalidPower, "a negative number raised to a non-integer power yields a complex result");
    }
    let has_infinity = base.is_infinite() || exponent.is_infinite();
    check_float(base.powf(exponent), has_infinity, has_infinity || base == 0.0)
}

fn compute_logarithm(row: &Row) -> Result<f64> {
    match check_logarithm_argument(row.get_float(0))? {
        1.0 => bail!(DivisionByZero, "division by zero"),
        10.0 => Ok(check_logarithm_argument(row.get_float(1))?.log10()),
        base => Ok(check_logarithm_argument(row.get_float(1))?.log2() / base.log2()),
    }
}

fn check_logarithm_argument(value: f64) -> Result<f64> {
    match value {
        value if value <= 0.0 => {
            bail!(InvalidLogarithm, "cannot take logarithm of zero or a negative number")
        }
        value => Ok(value),
    }
}

/// `count_full_buckets` gets the bucket count, and is called only for a value between the bounds.
pub(super) fn find_bucket<T: PartialOrd>(
    row: &Row,
    [value, start, end]: [T; 3],
    is_valid: bool,
    count_full_buckets: impl Fn(i64) -> Result<i64>,
) -> Result<i64> {
    let count = row.get_integer(3);
    if count <= 0 || start == end || !is_valid {
        bail!(InvalidBucket, "width_bucket needs a positive count, and two different finite bounds");
    }
    Ok(match if start < end { (value < start, value >= end) } else { (value > start, value <= end) } {
        (true, _) => 0,
        (_, true) => count.saturating_add(1),
        _ => count_full_buckets(count)?.min(count - 1) + 1,
    })
}

/// NULL arguments are ignored.
fn select_extreme(call: &Call, is_greatest: bool) -> Result<ArrayRef> {
    let mut best = Operand::from_array(call.arguments[0].clone().into_array(call.row_count)?);
    for next in &call.arguments[1..] {
        let (lower, higher) = if is_greatest { (&best, next) } else { (next, &best) };
        let is_better =
            &compare_operands(Relation::Less, lower, higher)? | &!&best.get_validity(call.row_count);
        let mask = &is_better & &next.get_validity(call.row_count);
        best.array = merge_operands(mask, next.clone(), best.clone())?;
    }
    Ok(best.array)
}
