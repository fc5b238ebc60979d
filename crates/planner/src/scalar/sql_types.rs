//! PostgreSQL's type names in casts.

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use datafusion::sql::sqlparser::ast::{
    Array, ArrayElemTypeDef, CharacterLength, DataType as SqlType, ExactNumberInfo, Expr, TimezoneInfo,
};
use plimsoll_expr::build_timestamptz_type;
use plimsoll_protocol::{Result, bail};

use super::padding::check_padded_cast;
use super::row_comparison::list_array_elements;
use super::syntax::{build_call, build_text};
use crate::sql::build_number;

const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

/// `type_name` is the text of an Arrow type.
pub(super) fn build_named_cast(expr: Expr, type_name: &str) -> Expr {
    build_call("cast", [expr, build_text(type_name)])
}

pub(super) fn build_cast(expr: Expr, sql_type: SqlType) -> Result<Expr> {
    if let SqlType::Array(ArrayElemTypeDef::SquareBracket(element_type, _)) = &sql_type
        && let Some(elements) = list_array_elements(&expr)?
    {
        let elements = elements.into_iter().map(|element| build_cast(element, (**element_type).clone()));
        return Ok(Expr::Array(Array { elem: elements.collect::<Result<_>>()?, named: true }));
    }
    check_padded_cast(&expr, &sql_type)?;
    let target = convert_type(&sql_type)?;
    let cast = |expr| build_named_cast(expr, &target.to_string());
    Ok(match sql_type {
        SqlType::Numeric(ExactNumberInfo::None)
        | SqlType::Decimal(ExactNumberInfo::None)
        | SqlType::Dec(ExactNumberInfo::None) => build_call("numeric", [expr]),
        SqlType::Varchar(Some(length)) | SqlType::CharacterVarying(Some(length)) => {
            build_call("left", [cast(expr), build_number(get_length(length))])
        }
        SqlType::Timestamp(Some(digit_count @ ..6), _) => {
            build_call("round timestamp", [cast(expr), build_number(digit_count)])
        }
        SqlType::Time(Some(digit_count @ ..6), _) => {
            bail!(Unsupported, "type time({digit_count}) is not supported: use time")
        }
        _ => cast(expr),
    })
}

pub(super) fn get_length(length: CharacterLength) -> u64 {
    match length {
        CharacterLength::IntegerLength { length, .. } => length.min(i32::MAX as u64),
        CharacterLength::Max => i32::MAX as u64,
    }
}

fn convert_type(sql_type: &SqlType) -> Result<DataType> {
    Ok(match sql_type {
        SqlType::Bool | SqlType::Boolean => DataType::Boolean,
        SqlType::SmallInt(_) | SqlType::Int2(_) => DataType::Int16,
        SqlType::Int(_) | SqlType::Integer(_) | SqlType::Int4(_) => DataType::Int32,
        SqlType::BigInt(_) | SqlType::Int8(_) => DataType::Int64,
        SqlType::Real | SqlType::Float4 | SqlType::Float(ExactNumberInfo::Precision(..=24)) => {
            DataType::Float32
        }
        SqlType::Float(_) | SqlType::Float8 | SqlType::Double(_) | SqlType::DoublePrecision => {
            DataType::Float64
        }
        SqlType::Numeric(digits) | SqlType::Decimal(digits) | SqlType::Dec(digits) => match *digits {
            ExactNumberInfo::None => DataType::Decimal128(38, 0),
            ExactNumberInfo::Precision(precision @ 1..=38) => DataType::Decimal128(precision as u8, 0),
            ExactNumberInfo::PrecisionAndScale(precision @ 1..=38, scale)
                if (0..=precision as i64).contains(&scale) =>
            {
                DataType::Decimal128(precision as u8, scale as i8)
            }
            _ => bail!(
                Unsupported,
                "type {sql_type} is not supported: the precision is 1 to 38, and the scale 0 to the precision"
            ),
        },
        SqlType::Text
        | SqlType::String(_)
        | SqlType::Varchar(_)
        | SqlType::CharacterVarying(_)
        | SqlType::Char(_)
        | SqlType::Character(_) => DataType::Utf8View,
        SqlType::Bytea => DataType::BinaryView,
        SqlType::Date => DataType::Date32,
        SqlType::Time(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
            DataType::Time64(TimeUnit::Microsecond)
        }
        SqlType::Timestamp(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => TIMESTAMP,
        SqlType::Timestamp(..) => build_timestamptz_type(),
        SqlType::Interval { fields: None, precision: None | Some(6..) } => {
            DataType::Interval(IntervalUnit::MonthDayNano)
        }
        SqlType::Custom(name, modifiers) => {
            match name.to_string().to_lowercase().trim_start_matches("pg_catalog.") {
                "bpchar" => DataType::Utf8View,
                "text" | "varchar" | "name" if !modifiers.is_empty() => {
                    bail!(Unsupported, "type {sql_type} is not supported: use varchar(n)")
                }
                "text" | "varchar" | "name" => DataType::Utf8View,
                "bool" => DataType::Boolean,
                "int2" => DataType::Int16,
                "int4" => DataType::Int32,
                "int8" | "oid" => DataType::Int64,
                "float8" => DataType::Float64,
                _ => bail!(UndefinedObject, "type \"{name}\" does not exist"),
            }
        }
        other => bail!(Unsupported, "type {other} is not supported"),
    })
}
