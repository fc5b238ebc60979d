//! The engine's types, and the implicit conversions between them.

use arrow::datatypes::DataType::{self, *};
use arrow::datatypes::{IntervalUnit, TimeUnit};
use plimsoll_protocol::{Result, bail};

pub(crate) const MAX_PRECISION: u8 = 38;
pub(crate) const TIME: DataType = Time64(TimeUnit::Microsecond);
pub(crate) const TIMESTAMP: DataType = Timestamp(TimeUnit::Microsecond, None);
pub(crate) const INTERVAL: DataType = Interval(IntervalUnit::MonthDayNano);

/// Returns the type of `timestamp with time zone`. Its values are UTC in every session.
pub fn build_timestamptz_type() -> DataType {
    Timestamp(TimeUnit::Microsecond, Some("UTC".into()))
}

/// Returns the type in which the engine computes on values of `data_type`.
pub fn get_engine_type(data_type: &DataType) -> Result<DataType> {
    Ok(match data_type {
        Null | Boolean | Int32 | Int64 | Float64 => data_type.clone(),
        Int8 | UInt8 | Int16 => Int16,
        UInt16 => Int32,
        UInt32 => Int64,
        UInt64 => Decimal128(20, 0),
        Float16 | Float32 => Float32,
        Decimal32(precision, scale)
        | Decimal64(precision, scale)
        | Decimal128(precision, scale)
        | Decimal256(precision, scale)
            if *scale <= MAX_PRECISION as i8 =>
        {
            build_decimal_type(i32::from(*precision) - i32::from(*scale), (*scale).max(0))
        }
        Date32 | Date64 => Date32,
        Time32(_) | Time64(_) => TIME,
        Timestamp(_, None) => TIMESTAMP,
        Timestamp(_, Some(_)) => build_timestamptz_type(),
        Interval(_) | Duration(_) => INTERVAL,
        Utf8 | LargeUtf8 | Utf8View => Utf8View,
        Binary | LargeBinary | FixedSizeBinary(_) | BinaryView => BinaryView,
        Dictionary(_, value_type) => get_engine_type(value_type)?,
        List(_) => bail!(Unsupported, "arrays, such as the result of array_agg, are not supported"),
        other => bail!(Unsupported, "values of type {other} are not supported"),
    })
}

/// Returns PostgreSQL's name for an engine type.
pub fn get_type_name(data_type: &DataType) -> &'static str {
    match data_type {
        Boolean => "boolean",
        Int16 => "smallint",
        Int32 => "integer",
        Int64 => "bigint",
        Float32 => "real",
        Float64 => "double precision",
        Decimal128(..) => "numeric",
        Date32 => "date",
        Time64(_) => "time without time zone",
        Timestamp(_, None) => "timestamp without time zone",
        Timestamp(_, Some(_)) => "timestamp with time zone",
        Interval(_) => "interval",
        Utf8View => "text",
        BinaryView => "bytea",
        _ => "unknown",
    }
}

/// Returns the decimal type with these digits before and after the point, within [`MAX_PRECISION`].
pub(crate) fn build_decimal_type(integer_digits: i32, scale: i8) -> DataType {
    Decimal128((integer_digits.max(0) + i32::from(scale)).clamp(1, MAX_PRECISION.into()) as u8, scale)
}

/// Returns the digits before and after the point of an integer or decimal type.
pub fn get_exact_digits(data_type: &DataType) -> Option<(i32, i8)> {
    match data_type {
        Int16 => Some((5, 0)),
        Int32 => Some((10, 0)),
        Int64 => Some((19, 0)),
        Decimal128(precision, scale) => Some((i32::from(*precision) - i32::from(*scale), *scale)),
        _ => None,
    }
}

pub(crate) fn get_scale(data_type: &DataType) -> i8 {
    get_exact_digits(data_type).map_or(0, |(_, scale)| scale)
}

/// Returns a category and a rank in it. A type converts implicitly to the higher ranks of its category.
pub(crate) fn get_conversion_rank(data_type: &DataType) -> Option<(u8, u8)> {
    Some(match data_type {
        Int16 => (0, 0),
        Int32 => (0, 1),
        Int64 => (0, 2),
        Decimal128(..) => (0, 3),
        Float32 => (0, 4),
        Float64 => (0, 5),
        Date32 => (1, 0),
        Timestamp(_, None) => (1, 1),
        Timestamp(_, Some(_)) => (1, 2),
        _ => return None,
    })
}

/// Returns the type in which an operator compares or combines values of two types.
pub fn get_common_type(left: &DataType, right: &DataType) -> Option<DataType> {
    let (left, right) = (get_engine_type(left).ok()?, get_engine_type(right).ok()?);
    if left == right || right == Null {
        return Some(left);
    }
    if left == Null {
        return Some(right);
    }
    let (left_rank, right_rank) = (get_conversion_rank(&left)?, get_conversion_rank(&right)?);
    if left_rank.0 != right_rank.0 {
        return None;
    }
    let (lower, higher) = if left_rank < right_rank { (left, right) } else { (right, left) };
    Some(match higher {
        Float32 => Float64,
        Decimal128(..) => {
            let (lower, higher) = (get_exact_digits(&lower)?, get_exact_digits(&higher)?);
            build_decimal_type(lower.0.max(higher.0), lower.1.max(higher.1))
        }
        other => other,
    })
}

/// Returns whether the cast never fails and keeps distinct values distinct and in order.
pub fn is_lossless_cast(source: &DataType, target: &DataType) -> bool {
    match (source, target) {
        _ if source == target => true,
        (Null, _) | (Int16, Float32) | (Int16 | Int32 | Float32, Float64) => true,
        (Int16, Int32 | Int64) | (Int32, Int64) => true,
        (Timestamp(source_unit, _), Timestamp(target_unit, _)) => source_unit == target_unit,
        (_, Decimal128(..)) => get_exact_digits(source)
            .zip(get_exact_digits(target))
            .is_some_and(|(source, target)| source.0 <= target.0 && source.1 <= target.1),
        _ => false,
    }
}
