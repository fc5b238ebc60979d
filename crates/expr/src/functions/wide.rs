//! Functions on [`WideDecimal`]s, which pass between calls as bytes. SQL cannot call them.
//!
//! `wide f` is the function or operator `f`. Each operand may also be an integer, a decimal, or a number's text.

use std::cmp::Ordering;

use arrow::datatypes::DataType;
use num_traits::{Signed, ToPrimitive, Zero};
use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::{Result, bail};

use super::Type::{Boolean, Bytes, FirstArgument as Any, Fixed, Text};
use super::number_template::write_wide_decimal;
use super::{Overload, define_boolean, define_decimal, define_float, define_text, define_vectorized};
use crate::kernels::arithmetic::check_float;
use crate::row::Row;
use crate::text_writer::TextWriter;
use crate::types::{MAX_PRECISION, get_scale};
use crate::values::decimal::{
    Decimal, build_overflow_error, build_underflow_error, format_significant_digits, has_too_few_digits,
};
use crate::values::wide_decimal::{MAX_DIGITS, WideDecimal};

macro_rules! define_wide {
    ($name:literal, |$($operand:ident),*| $result:expr) => {
        define_text(concat!("wide ", $name), &[$({ stringify!($operand); Any }),*], |row, output| {
            let mut arguments = 0..;
            $(let $operand = read_operand(row, arguments.next().unwrap_or(0))?;)*
            write_operand($result, output)
        })
        .with_result(Bytes)
    };
}

pub(super) const OVERLOADS: &[Overload] = &[
    define_wide!("numeric", |value| value).mark_overflowing(),
    define_wide!("input", |value| value).mark_partial(),
    define_wide!("+", |value| value).mark_overflowing(),
    define_wide!("-", |value| value.negate()).mark_overflowing(),
    define_wide!("+", |left, right| left.add(right)).mark_overflowing(),
    define_wide!("-", |left, right| left.add(right.negate())).mark_overflowing(),
    define_wide!("*", |left, right| left.multiply(right)).mark_overflowing(),
    define_wide!("/", |left, right| left.divide(right)?).mark_partial_in(&[1]),
    define_wide!("/", |left, right, scale| divide_for_column(left, right, convert_scale(scale))?)
        .mark_partial_in(&[1]),
    define_wide!("fit", |value, scale| round_for_column(value, convert_scale(scale))).mark_overflowing(),
    define_wide!("pad", |value, scale| value.remove_trailing_zeros().pad(convert_scale(scale)))
        .mark_overflowing(),
    define_wide!("restore quotient", |value, min_scale, max_scale| value
        .restore_quotient_scale(convert_scale(min_scale), convert_scale(max_scale)))
    .mark_overflowing(),
    define_wide!("restore rounded", |value, min_scale, max_scale| value
        .restore_rounded_scale(convert_scale(min_scale), convert_scale(max_scale)))
    .mark_overflowing(),
    define_wide!("%", |left, right| left.compute_remainder(right)?).mark_partial_in(&[1]),
    define_wide!("div", |left, right| left.divide_to_integer(right)?).mark_partial_in(&[1]),
    define_wide!("abs", |value| WideDecimal::new(value.unscaled.abs(), value.scale)).mark_overflowing(),
    define_wide!("sign", |value| WideDecimal::new(value.unscaled.signum(), 0)).mark_overflowing(),
    define_wide!("round", |value| value.round(0)).mark_overflowing(),
    define_wide!("round", |value, scale| value.round(convert_scale(scale))).mark_overflowing(),
    define_wide!("trunc", |value| value.truncate(0)).mark_overflowing(),
    define_wide!("trunc", |value, scale| value.truncate(convert_scale(scale))).mark_overflowing(),
    define_wide!("floor", |value| value.round_down()).mark_overflowing(),
    define_wide!("ceil", |value| value.negate().round_down().negate()).mark_overflowing(),
    define_wide!("sqrt", |value| value.compute_square_root()?).mark_partial(),
    define_wide!("ln", |value| value.compute_natural_logarithm()?).mark_partial(),
    define_wide!("log", |value| value.compute_logarithm(WideDecimal::new(10.into(), 0))?).mark_partial(),
    define_wide!("log", |base, value| value.compute_logarithm(base)?).mark_partial(),
    define_wide!("power", |base, exponent| base.compute_power(exponent)?).mark_partial(),
    define_text("wide greatest", &[Any], |row, output| select_extreme(row, Ordering::Greater, output))
        .with_result(Bytes)
        .mark_variadic()
        .mark_overflowing(),
    define_text("wide least", &[Any], |row, output| select_extreme(row, Ordering::Less, output))
        .with_result(Bytes)
        .mark_variadic()
        .mark_overflowing(),
    define_text("wide nullif", &[Any, Any], |row, output| {
        if row.is_null(0) || !row.is_null(1) && read_operand(row, 0)?.compare(read_operand(row, 1)?).is_eq() {
            return row.return_null();
        }
        write_operand(read_operand(row, 0)?, output)
    })
    .with_result(Bytes)
    .mark_variadic()
    .mark_overflowing(),
    // A term of a sum and whether it underflowed. The planner replaces the call by its arguments.
    define_vectorized("with_underflow_flag", &[Any, Boolean], Any, |call| {
        call.arguments[0].clone().into_array(call.row_count)
    })
    .mark_infallible(),
    define_boolean("is_underflow", &[Bytes, Fixed], |row| {
        Ok(is_underflow(read_operand(row, 0)?, row.get_decimal(1)))
    })
    .mark_overflowing(),
    // The second argument is whether a term of the sum underflowed, which matters only if the sum is as small.
    define_decimal("check_sum_underflow", &[Fixed, Boolean], |row| match row.get_decimal(0) {
        sum if row.get_boolean(1) && has_too_few_digits(sum.unscaled) => {
            Err(build_underflow_error(format_args!("a sum"), sum.scale))
        }
        sum => Ok(sum),
    })
    .mark_overflowing(),
    define_text("wide_to_text", &[Bytes], |row, output| write!(output, "{}", read_operand(row, 0)?))
        .mark_overflowing(),
    define_text("wide_to_char", &[Bytes, Text], |row, output| {
        write_wide_decimal(read_operand(row, 0)?, row.get_text(1), output)
    })
    .mark_partial_in(&[1]),
    define_float("wide_to_float", &[Bytes], |row| {
        let value = read_operand(row, 0)?;
        let float = value.to_string().parse().expect("a decimal's text is that of a float");
        check_float(float, false, value.unscaled.is_zero())
    })
    .mark_overflowing(),
    define_decimal("cast_wide", &[Bytes], |row| fit_result(row, &read_operand(row, 0)?)).mark_partial(),
    define_decimal("wide_to_comparand", &[Bytes], |row| {
        fit_result(row, &round_for_comparison(read_operand(row, 0)?, get_scale(row.result_type).into()))
    })
    .mark_overflowing(),
    // A term of a sum, which may be rounded to no significant digit.
    define_decimal("wide_to_term", &[Bytes], |row| fit_result(row, &read_operand(row, 0)?))
        .mark_overflowing(),
    // The value of a column, whose scale SQL did not choose.
    define_decimal("wide_to_numeric", &[Bytes], |row| {
        let value = read_operand(row, 0)?;
        let rounded = fit_result(row, &value)?;
        if is_underflow(value.clone(), rounded) {
            return Err(build_underflow_error(
                format_args!("{}", value.remove_trailing_zeros()),
                rounded.scale,
            ));
        }
        Ok(rounded)
    })
    .mark_overflowing(),
];

fn read_operand(row: &Row, argument: usize) -> Result<WideDecimal> {
    match row.get_argument_type(argument) {
        DataType::BinaryView => Ok(WideDecimal::deserialize(row.get_bytes(argument))),
        DataType::Decimal128(..) => Ok(row.get_decimal(argument).into()),
        DataType::Utf8View => WideDecimal::parse(row.get_text(argument)),
        DataType::Float32 => parse_float_digits(&format_significant_digits(row.get_float(argument) as f32)),
        DataType::Float64 => parse_float_digits(&format_significant_digits(row.get_float(argument))),
        _ => Ok(WideDecimal::new(row.get_integer(argument).into(), 0)),
    }
}

fn parse_float_digits(text: &str) -> Result<WideDecimal> {
    WideDecimal::parse(text).map(WideDecimal::remove_trailing_zeros)
}

fn write_operand(value: WideDecimal, output: &mut TextWriter) -> Result<()> {
    let (scale, unscaled) = value.serialize()?;
    report_steps(unscaled.len().pow(2))?;
    output.push_bytes(&scale)?;
    output.push_bytes(&unscaled)
}

fn convert_scale(scale: WideDecimal) -> i32 {
    let limit = if scale.unscaled.is_negative() { -MAX_DIGITS - 1 } else { MAX_DIGITS };
    scale.unscaled.to_i32().filter(|scale| scale.unsigned_abs() <= limit.unsigned_abs()).unwrap_or(limit)
}

fn has_too_few_wide_digits(value: &WideDecimal) -> bool {
    value.unscaled.to_i128().is_some_and(has_too_few_digits)
}

/// Rounds `value` as a column of `scale` does, unless it would underflow there. It appends no zeros.
fn round_for_column(value: WideDecimal, scale: i32) -> WideDecimal {
    if value.scale <= scale {
        return value;
    }
    let rounded = value.clone().round(scale);
    if has_too_few_wide_digits(&rounded) { value } else { rounded }
}

/// Returns a value of `scale` that compares with every value of a smaller scale as `value` does.
fn round_for_comparison(value: WideDecimal, scale: i32) -> WideDecimal {
    let truncated = value.clone().truncate(scale);
    if !(&truncated.unscaled % 10u8).is_zero() || truncated.clone().compare(value.clone()).is_eq() {
        return truncated;
    }
    truncated.add(WideDecimal::new(value.unscaled.signum(), scale))
}

/// Rounds the quotient once, as the vectorized division into a column of `scale` does, unless it would underflow there.
fn divide_for_column(dividend: WideDecimal, divisor: WideDecimal, scale: i32) -> Result<WideDecimal> {
    let quotient = dividend.clone().divide_with_max_scale(divisor.clone(), scale)?;
    if has_too_few_wide_digits(&quotient) { dividend.divide(divisor) } else { Ok(quotient) }
}

fn is_underflow(value: WideDecimal, rounded: Decimal) -> bool {
    has_too_few_digits(rounded.unscaled) && value.compare(rounded.into()).is_ne()
}

fn fit_result(row: &Row, value: &WideDecimal) -> Result<Decimal> {
    let scale = get_scale(row.result_type);
    match (value.to_decimal(scale), row.result_type) {
        (Some(rounded), _) => rounded.fit_type(row.result_type).map(|_| rounded),
        (None, _) if scale == 0 => Err(build_overflow_error()),
        (None, _) => bail!(
            NumericOverflow,
            "numeric value out of range: the result does not fit numeric({MAX_PRECISION},{scale}); round it, or use \
             double precision"
        ),
    }
}

/// Writes the first operand that no other exceeds in the direction of `ordering`. NULL arguments are ignored.
fn select_extreme(row: &Row, ordering: Ordering, output: &mut TextWriter) -> Result<()> {
    let mut best: Option<WideDecimal> = None;
    for argument in (0..row.get_argument_count()).filter(|&argument| !row.is_null(argument)) {
        let next = read_operand(row, argument)?;
        if best.clone().is_none_or(|best| next.clone().compare(best) == ordering) {
            best = Some(next);
        }
    }
    best.map_or_else(|| row.return_null(), |best| write_operand(best, output))
}
