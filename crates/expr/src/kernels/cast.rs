//! Casts. A conversion to fewer digits rounds, and a value that does not fit is an error.
//!
//! These casts treat `timestamp with time zone` as UTC. The binder adds the session's time zone.

use std::str::FromStr;

use arrow::array::{ArrayRef, make_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::DataType::{self, *};
use arrow::datatypes::{ArrowNativeType, TimeUnit};
use num_traits::{AsPrimitive, Bounded};
use plimsoll_protocol::expr::{get_static_scale, is_nested_type, is_numeric_type, is_tagged_type};
use plimsoll_protocol::{Result, bail};

use super::arithmetic::{check_float, divide_in_floats};
use super::numeric::cast_to_numeric;
use crate::element::{Halves, Word};
use crate::format;
use crate::operand::{Call, Kernel};
use crate::row::{Row, RowFunction, build_range_error};
use crate::types::{convert_integer_to_decimal, get_engine_type, get_scale, get_type_name, is_exact_number};
use crate::values::calendar::{
    MICROSECONDS_PER_DAY, check_timestamp, convert_timestamp_to_date, is_valid_date,
};
use crate::values::decimal::{Decimal, get_power_of_ten};
use crate::values::interval::Interval;
use crate::values::numeric::Numeric;
use crate::values::zone::Zone;
use crate::values::{datetime_input, interval_input, text};

type Convert = fn(&Call) -> Result<ArrayRef>;

/// Returns the kernel of the last step of a cast, and the type that the step starts from.
pub(crate) fn build_kernel(source: &DataType, target: &DataType) -> Result<(Kernel, DataType)> {
    let (engine_source, engine_target) = (get_engine_type(source)?, get_engine_type(target)?);
    if &engine_target != target {
        return Ok((Box::new(convert_representation), engine_target));
    }
    if &engine_source == target {
        return Ok((Box::new(convert_representation), source.clone()));
    }
    if is_nested_type(source) || is_nested_type(target) {
        return crate::nested::cast::build_kernel(&engine_source, target, &crate::Binder::new(&[], "UTC"));
    }
    if is_numeric_type(target) && is_exact_number(&engine_source) {
        return Ok((Box::new(cast_to_numeric), convert_integer_to_decimal(&engine_source)));
    }
    let vectorized =
        select_numeric_cast(&engine_source, target).or(select_temporal_cast(&engine_source, target));
    let kernel: Kernel = match (vectorized, select_row_cast(&engine_source, target)) {
        (Some(convert), _) => Box::new(convert),
        (_, Some(function)) => function.build_kernel(true),
        _ => bail!(
            CannotCoerce,
            "cannot cast type {} to {}",
            get_type_name(&engine_source),
            get_type_name(target)
        ),
    };
    Ok((kernel, engine_source))
}

/// Converts between an engine type and another Arrow type for the same values.
fn convert_representation(call: &Call) -> Result<ArrayRef> {
    let array = &call.arguments[0].array;
    match (array.data_type(), call.data_type) {
        (Timestamp(TimeUnit::Nanosecond, _), Timestamp(TimeUnit::Microsecond, _)) => {
            call.map_total(|nanoseconds: i64| nanoseconds.div_euclid(1000))
        }
        _ => {
            Ok(cast_with_options(array, call.data_type, &CastOptions { safe: false, ..Default::default() })?)
        }
    }
}

fn select_numeric_cast(source: &DataType, target: &DataType) -> Option<Convert> {
    macro_rules! select_by_target {
        ($to_integer:ident, $to_decimal:ident, $to_float:ident, $source:ty) => {
            match target {
                Int16 => $to_integer::<$source, i16>,
                Int32 => $to_integer::<$source, i32>,
                Int64 => $to_integer::<$source, i64>,
                Decimal128(..) => $to_decimal::<$source>,
                Float32 => $to_float::<$source, f32>,
                Float64 => $to_float::<$source, f64>,
                _ => return None,
            }
        };
    }
    Some(match source {
        Int16 => select_by_target!(cast_exact_to_integer, cast_exact_to_decimal, cast_exact_to_float, i16),
        Int32 => select_by_target!(cast_exact_to_integer, cast_exact_to_decimal, cast_exact_to_float, i32),
        Int64 => select_by_target!(cast_exact_to_integer, cast_exact_to_decimal, cast_exact_to_float, i64),
        Decimal128(..) => {
            select_by_target!(cast_exact_to_integer, cast_exact_to_decimal, cast_exact_to_float, Halves)
        }
        Float32 => select_by_target!(cast_float_to_integer, cast_float_to_decimal, cast_float_to_float, f32),
        Float64 => select_by_target!(cast_float_to_integer, cast_float_to_decimal, cast_float_to_float, f64),
        _ => return None,
    })
}

fn get_source_scale(call: &Call) -> i8 {
    get_scale(call.arguments[0].get_type())
}

fn cast_exact_to_integer<S: Word, T: Word + TryFrom<i128>>(call: &Call) -> Result<ArrayRef> {
    let scale = get_source_scale(call);
    if scale != 0 {
        let rounded = cast_exact_to_decimal::<Halves>(&Call { data_type: &Decimal128(38, 0), ..*call })?;
        return call.map_array(rounded, cast_exact_to_integer::<Halves, T>);
    }
    let fast = |value: S| {
        let (word, is_whole) = value.to_word();
        (T::from_word(word), is_whole & (T::from_word(word).to_word().0 == word))
    };
    call.map_unary(fast, |value| T::try_from(value.to_wide()).map_err(|_| build_range_error(call.data_type)))
}

fn cast_exact_to_decimal<S: Word>(call: &Call) -> Result<ArrayRef> {
    let &Decimal128(precision, scale) = call.data_type else {
        bail!(Internal, "{} is not a decimal", call.data_type)
    };
    let source_scale = get_source_scale(call);
    let exact = |value: S| Decimal::new(value.to_wide(), source_scale).fit_type(call.data_type);
    let [limit, factor] = [precision, scale.abs_diff(source_scale)]
        .map(|exponent| get_power_of_ten(exponent.into()).expect("a decimal has at most 38 digits"));
    let max_source = (limit as u128 - 1) / factor as u128;
    let words = if scale < source_scale {
        try_round_words(call, factor, limit)
    } else {
        let max_word = max_source.min(i64::MAX as u128 / factor as u128) as u64;
        call.try_map_unary(move |value: S| {
            let (word, is_whole) = value.to_word();
            (
                Halves::from_word(word.wrapping_mul(factor as i64)),
                is_whole & (word.unsigned_abs() <= max_word),
            )
        })
    };
    let scale_up =
        move |value: S| (value.to_wide().wrapping_mul(factor), value.to_wide().unsigned_abs() <= max_source);
    match words {
        Some(array) => Ok(array),
        None if scale < source_scale => call.map_unary_exact(exact),
        None => call.map_unary(scale_up, exact),
    }
}

/// Divides decimals by `divisor` and rounds them, if they are small and their results are below `limit`.
pub(crate) fn try_round_words(call: &Call, divisor: i128, limit: i128) -> Option<ArrayRef> {
    let (divisor, limit) = (i64::try_from(divisor).ok()?, u64::try_from(limit).unwrap_or(u64::MAX));
    call.try_map_unary(
        #[inline(always)]
        move |value: Halves| {
            let (word, is_whole) = value.to_word();
            let half = i64::select_value(word < 0, -divisor / 2, divisor / 2);
            let (quotient, is_exact) = divide_in_floats(word.wrapping_add(half), divisor);
            (Halves::from_word(quotient), is_whole & is_exact & (quotient.unsigned_abs() < limit))
        },
    )
}

/// Whether every number whose nearest double is `nearest` has the same nearest `T`. A tie between two `real`s does not.
#[inline(always)]
fn is_rounded_once<T>(nearest: f64) -> bool {
    const EXTRA_BITS: u32 = f64::MANTISSA_DIGITS - f32::MANTISSA_DIGITS;
    size_of::<T>() == size_of::<f64>()
        || (nearest.to_bits() % (1 << EXTRA_BITS) != 1 << (EXTRA_BITS - 1)) & !(nearest as f32).is_subnormal()
}

fn cast_exact_to_float<S: Word, T: ArrowNativeType + num_traits::Float + FromStr>(
    call: &Call,
) -> Result<ArrayRef>
where
    f64: AsPrimitive<T>,
{
    let scale = get_source_scale(call);
    let exact = |value: S| match Decimal::new(value.to_wide(), scale).to_float() {
        nearest if is_rounded_once::<T>(nearest) => Ok(nearest.as_()),
        _ => text::parse_float(&Numeric::from_decimal(value.to_wide(), scale).to_string(), call.data_type),
    };
    if size_of::<S>() <= size_of::<i64>() {
        return call.map_unary(
            |value: S| {
                (
                    (value.to_word().0 as f64).as_(),
                    size_of::<S>() < 8
                        || value.to_word().0.unsigned_abs() < 1 << 53
                        || is_rounded_once::<T>(value.to_word().0 as f64),
                )
            },
            exact,
        );
    }
    // A quotient of two exactly represented numbers is correctly rounded.
    let divisor = get_power_of_ten(scale.into()).filter(|_| scale <= 22).map(|power| power as f64);
    let fast = move |value: S| {
        let (word, fits) = value.to_word();
        let is_exact = fits & divisor.is_some() & ((scale == 0) | (word.unsigned_abs() < 1 << 53));
        let nearest = word as f64 / divisor.unwrap_or(1.0);
        (nearest.as_(), is_exact & is_rounded_once::<T>(nearest))
    };
    call.map_unary(fast, exact)
}

fn cast_float_to_integer<S, T>(call: &Call) -> Result<ArrayRef>
where
    S: ArrowNativeType + Into<f64>,
    T: ArrowNativeType + Bounded + AsPrimitive<f64>,
    f64: AsPrimitive<T>,
{
    let limit: f64 = -T::min_value().as_();
    let fast = |value: S| {
        let rounded = value.into().round_ties_even();
        (rounded.as_(), (rounded >= -limit) & (rounded < limit))
    };
    call.map_unary(fast, |value| match fast(value) {
        (result, true) => Ok(result),
        _ => Err(build_range_error(call.data_type)),
    })
}

fn cast_float_to_decimal<S: ArrowNativeType + Into<f64>>(call: &Call) -> Result<ArrayRef> {
    let &Decimal128(precision, scale) = call.data_type else {
        bail!(Internal, "{} is not a decimal", call.data_type)
    };
    call.map_unary_exact(|value: S| Numeric::from_float(value).to_decimal(precision, scale))
}

fn cast_float_to_float<S, T>(call: &Call) -> Result<ArrayRef>
where
    S: ArrowNativeType + num_traits::Float + AsPrimitive<T>,
    T: ArrowNativeType + num_traits::Float,
{
    call.map_unary(
        |value: S| (value.as_(), value.as_().is_normal() | value.is_zero()),
        |value| check_float(value.as_(), value.is_infinite(), value.is_zero()),
    )
}

fn select_temporal_cast(source: &DataType, target: &DataType) -> Option<Convert> {
    Some(match (source, target) {
        (Timestamp(..), Date32) => |call| call.map_total(convert_timestamp_to_date),
        (Timestamp(..), Time64(_)) => {
            |call| call.map_total(|value: i64| value.rem_euclid(MICROSECONDS_PER_DAY))
        }
        (Timestamp(..), Timestamp(..)) => |call| {
            let builder = call.arguments[0].array.to_data().into_builder();
            Ok(make_array(builder.data_type(call.data_type.clone()).build()?))
        },
        (Date32, Timestamp(..)) => |call| {
            call.map_unary(
                |date: i32| (i64::from(date).wrapping_mul(MICROSECONDS_PER_DAY), is_valid_date(date.into())),
                |date| check_timestamp(i128::from(date) * i128::from(MICROSECONDS_PER_DAY)),
            )
        },
        _ => return None,
    })
}

fn select_row_cast(source: &DataType, target: &DataType) -> Option<RowFunction> {
    Some(match (source, target) {
        _ if [source, target].into_iter().any(|side| is_tagged_type(side) && !is_numeric_type(side)) => {
            return crate::functions::json::select_cast(source, target);
        }
        (Utf8View, _) => return select_parser(target),
        (_, Utf8View) => return select_formatter(source),
        (Struct(_), Int16 | Int32 | Int64) => {
            RowFunction::Integer(|row| row.get_numeric(0).to_integer(row.result_type))
        }
        (Struct(_), Decimal128(..)) => RowFunction::Numeric(|row| Ok(row.get_numeric(0))),
        (Struct(_), Float32) => RowFunction::Float(|row| Ok(cast_numeric_to_float::<f32>(row)?.into())),
        (Struct(_), Float64) => RowFunction::Float(cast_numeric_to_float::<f64>),
        (Float32, Struct(_)) => {
            RowFunction::Numeric(|row| round_to_result(row, Numeric::from_float(row.get_float(0) as f32)))
        }
        (Float64, Struct(_)) => {
            RowFunction::Numeric(|row| round_to_result(row, Numeric::from_float(row.get_float(0))))
        }
        (Boolean, Int16 | Int32 | Int64) => RowFunction::Integer(|row| Ok(row.get_boolean(0).into())),
        (Int16 | Int32 | Int64, Boolean) => RowFunction::Boolean(|row| Ok(row.get_integer(0) != 0)),
        (Time64(_), DataType::Interval(_)) => {
            RowFunction::Interval(|row| Ok(Interval::new(0, 0, row.get_integer(0))))
        }
        (DataType::Interval(_), Time64(_)) => {
            RowFunction::Integer(|row| Ok(row.get_interval(0).microseconds.rem_euclid(MICROSECONDS_PER_DAY)))
        }
        _ => return None,
    })
}

fn cast_numeric_to_float<T: num_traits::Float + FromStr + 'static>(row: &Row) -> Result<T>
where
    f64: AsPrimitive<T>,
{
    let value = row.get_numeric(0);
    let nearest = value.to_float();
    if !is_rounded_once::<T>(nearest) {
        return text::parse_float(&value.to_string(), row.result_type);
    }
    check_float(nearest.as_(), !value.is_finite(), value.is_zero())
}

/// Rounds `value` to the static scale of the result type, if there is one.
fn round_to_result(row: &Row, value: Numeric) -> Result<Numeric> {
    Ok(get_static_scale(row.result_type).map(|scale| value.round(scale)).unwrap_or(value))
}

/// Casts text, and gives NULL for the rows that are no value of the result type.
pub(crate) fn parse_or_null(call: &Call) -> Result<ArrayRef> {
    match select_row_cast(&Utf8View, call.data_type) {
        Some(function) => function.evaluate_or_null(call),
        None => bail!(Unsupported, "try_cast to {} is not supported", get_type_name(call.data_type)),
    }
}

fn select_parser(target: &DataType) -> Option<RowFunction> {
    Some(match target {
        Boolean => RowFunction::Boolean(|row| text::parse_boolean(row.get_text(0))),
        Int16 | Int32 | Int64 => {
            RowFunction::Integer(|row| text::parse_integer(row.get_text(0), row.result_type))
        }
        Float32 => {
            RowFunction::Float(|row| Ok(text::parse_float::<f32>(row.get_text(0), row.result_type)?.into()))
        }
        Float64 => RowFunction::Float(|row| text::parse_float(row.get_text(0), row.result_type)),
        Decimal128(..) => RowFunction::Numeric(|row| Numeric::parse(row.get_text(0))),
        Struct(_) => RowFunction::Numeric(|row| round_to_result(row, Numeric::parse(row.get_text(0))?)),
        Date32 => RowFunction::Integer(|row| datetime_input::parse_date(row.get_text(0))),
        Time64(_) => RowFunction::Integer(|row| datetime_input::parse_time(row.get_text(0))),
        Timestamp(_, None) => {
            RowFunction::Integer(|row| datetime_input::parse_timestamp(row.get_text(0), None))
        }
        Timestamp(..) => {
            RowFunction::Integer(|row| datetime_input::parse_timestamp(row.get_text(0), Some(Zone::UTC)))
        }
        DataType::Interval(_) => RowFunction::Interval(|row| interval_input::parse_interval(row.get_text(0))),
        BinaryView => RowFunction::Text(|row, output| text::parse_bytes(row.get_text(0), output)),
        _ => return None,
    })
}

fn select_formatter(source: &DataType) -> Option<RowFunction> {
    macro_rules! format_row {
        (|$row:ident, $text:ident| $write:expr) => {
            |$row, output| output.push_formatted(|$text| $write)
        };
    }
    Some(RowFunction::Text(match source {
        Boolean => |row, output| write!(output, "{}", row.get_boolean(0)),
        Int16 | Int32 | Int64 => format_row!(|row, text| format::write_integer(text, row.get_integer(0))),
        Float32 => format_row!(|row, text| format::write_real(text, row.get_float(0) as f32)),
        Float64 => format_row!(|row, text| format::write_double(text, row.get_float(0))),
        Decimal128(..) => format_row!(|row, text| {
            let Decimal { unscaled, scale } = row.get_decimal(0);
            format::write_decimal(text, unscaled, scale as u32)
        }),
        Struct(_) => |row, output| {
            let value = row.get_numeric(0);
            match value.to_small() {
                Some((unscaled, scale)) => {
                    output.push_formatted(|text| format::write_decimal(text, unscaled, scale as u32))
                }
                None => write!(output, "{value}"),
            }
        },
        Date32 => format_row!(|row, text| format::write_date(text, row.get_integer(0))),
        Time64(_) => format_row!(|row, text| format::write_time(text, row.get_integer(0).unsigned_abs())),
        Timestamp(_, None) => {
            format_row!(|row, text| format::write_timestamp(text, row.get_integer(0), None))
        }
        Timestamp(..) => {
            format_row!(|row, text| format::write_timestamp(text, row.get_integer(0), Some(Zone::UTC)))
        }
        DataType::Interval(_) => format_row!(|row, text| {
            let Interval { months, days, microseconds } = row.get_interval(0);
            format::write_interval(text, months, days, microseconds)
        }),
        BinaryView => {
            |row, output| output.push_str("\\x").and_then(|()| output.push_hexadecimal(row.get_bytes(0)))
        }
        _ => return None,
    }))
}
