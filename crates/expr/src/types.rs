//! The engine's types, and the implicit conversions between them.

use std::borrow::Cow;

use arrow::datatypes::DataType::{self, *};
use arrow::datatypes::{IntervalUnit, TimeUnit};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{
    build_numeric_type, get_static_scale, get_type_tag, is_nested_type, is_numeric_type,
};

use crate::sql_type::{Category, SqlType};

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
    // Of the nested types, only an array of object ids or of a variant of `text` has another physical type.
    // The others need no parsing.
    if is_nested_type(data_type)
        && !get_type_tag(data_type).is_some_and(|tag| tag.starts_with("array<reg") || tag.ends_with("char>"))
    {
        return Ok(data_type.clone());
    }
    Ok(SqlType::from_arrow(data_type)?.get_physical_type())
}

/// Returns PostgreSQL's name for an engine type.
pub fn get_type_name(data_type: &DataType) -> Cow<'static, str> {
    SqlType::from_arrow(data_type).unwrap_or(SqlType::Unknown).get_name()
}

/// Returns whether `data_type` is an integer, a float, or a `numeric` of either representation.
pub fn is_number(data_type: &DataType) -> bool {
    data_type.is_numeric() || is_numeric_type(data_type)
}

/// Returns whether `data_type` is a `numeric` of either representation.
pub(crate) fn is_any_numeric(data_type: &DataType) -> bool {
    data_type.is_decimal() || is_numeric_type(data_type)
}

/// Returns whether `data_type` is an integer, or a `numeric` of either representation.
pub fn is_exact_number(data_type: &DataType) -> bool {
    is_number(data_type) && !data_type.is_floating()
}

/// Returns the decimal type with these digits before and after the point, within [`MAX_PRECISION`].
pub(crate) fn build_decimal_type(integer_digits: i32, scale: i8) -> DataType {
    Decimal128((integer_digits.max(0) + i32::from(scale)).clamp(1, MAX_PRECISION.into()) as u8, scale)
}

/// Returns the physical type of [`SqlType::from_static_scale`].
pub(crate) fn build_static_scale_type(integer_digits: Option<i32>, scale: i32) -> DataType {
    SqlType::from_static_scale(integer_digits, scale).get_physical_type()
}

/// Returns the most digits before the point of an integer or decimal type.
pub(crate) fn get_integer_digits(data_type: &DataType) -> Option<i32> {
    get_exact_digits(data_type).map(|(digits, _)| digits)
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

/// Returns the decimal type that holds an integer type, or any other `data_type` itself.
pub(crate) fn convert_integer_to_decimal(data_type: &DataType) -> DataType {
    get_exact_digits(data_type)
        .map_or_else(|| data_type.clone(), |(digits, scale)| build_decimal_type(digits, scale))
}

pub(crate) fn get_scale(data_type: &DataType) -> i8 {
    get_exact_digits(data_type).map_or(0, |(_, scale)| scale)
}

pub(crate) fn get_conversion_rank(data_type: &DataType) -> Option<(Category, u8)> {
    SqlType::from_arrow(data_type).ok()?.get_conversion_rank()
}

/// Returns the type in which an operator compares or combines values of two types. It holds every number of both, but may pad
/// them to a larger scale.
pub fn get_common_type(left: &DataType, right: &DataType) -> Option<DataType> {
    let (left, right) = (get_engine_type(left).ok()?, get_engine_type(right).ok()?);
    if left == right || right == Null {
        return Some(left);
    }
    if left == Null {
        return Some(right);
    }
    if is_nested_type(&left) {
        return combine_nested_types(&SqlType::from_arrow(&left).ok()?, &SqlType::from_arrow(&right).ok()?);
    }
    let (left_rank, right_rank) = (get_conversion_rank(&left)?, get_conversion_rank(&right)?);
    if left_rank.0 != right_rank.0 {
        return None;
    }
    let (lower, higher) = if left_rank < right_rank { (left, right) } else { (right, left) };
    Some(match higher {
        Float32 => Float64,
        _ if let Some((lower, higher)) =
            get_exact_digits(&lower).zip(get_exact_digits(&higher).filter(|_| higher.is_decimal()))
            && let decimal @ Decimal128(..) =
                build_static_scale_type(Some(lower.0.max(higher.0)), lower.1.max(higher.1).into()) =>
        {
            decimal
        }
        _ if is_exact_number(&higher) && get_static_scale(&lower) != get_static_scale(&higher) => {
            build_numeric_type()
        }
        other => other,
    })
}

/// Fields correspond by position, and keep the names in `left`. Numbers keep their scales.
fn combine_nested_types(left: &SqlType, right: &SqlType) -> Option<DataType> {
    let combine = |(left, right): (&SqlType, &SqlType)| {
        let (left, right) = (left.get_physical_type(), right.get_physical_type());
        match get_static_scale(&left).zip(get_static_scale(&right)) {
            Some((left_scale, right_scale)) if left_scale != right_scale => {
                Some(SqlType::Numeric { scale: None })
            }
            _ => SqlType::from_arrow(&get_common_type(&left, &right)?).ok(),
        }
    };
    Some(left.replace_parts(left.pair_parts(right)?.map(combine).collect::<Option<_>>()?).get_physical_type())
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
        _ if is_numeric_type(target) => {
            is_exact_number(source)
                && get_static_scale(target).is_none_or(|scale| get_static_scale(source) == Some(scale))
        }
        _ => false,
    }
}
