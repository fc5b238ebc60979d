//! The PostgreSQL type that stands for each Arrow type.

use arrow::datatypes::DataType;
use plimsoll_expr::SqlType;
use plimsoll_protocol::expr::{is_json_type, is_nested_type, is_numeric_type};
use postgres_types::Type;

use crate::nested::get_nested_type;

/// The size of the length header that PostgreSQL includes in a type modifier.
const MODIFIER_OFFSET: i32 = 4;

/// Returns `text` for a type with no counterpart.
pub fn get_postgres_type(data_type: &DataType) -> Type {
    use DataType::*;
    match data_type {
        Boolean => Type::BOOL,
        Int8 | UInt8 | Int16 => Type::INT2,
        UInt16 | Int32 => Type::INT4,
        UInt32 | Int64 => Type::INT8,
        UInt64 | Decimal32(..) | Decimal64(..) | Decimal128(..) => Type::NUMERIC,
        _ if is_numeric_type(data_type) => Type::NUMERIC,
        Float16 | Float32 => Type::FLOAT4,
        Float64 => Type::FLOAT8,
        Date32 | Date64 => Type::DATE,
        Time32(_) | Time64(_) => Type::TIME,
        Timestamp(_, None) => Type::TIMESTAMP,
        Timestamp(_, Some(_)) => Type::TIMESTAMPTZ,
        Duration(_) | Interval(_) => Type::INTERVAL,
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => Type::BYTEA,
        Dictionary(_, values) => get_postgres_type(values),
        List(element) => get_array_type(&get_postgres_type(element.data_type())),
        _ if (is_nested_type(data_type) || is_json_type(data_type))
            && let Ok(sql_type) = SqlType::from_arrow(data_type) =>
        {
            get_nested_type(&sql_type)
        }
        _ => Type::TEXT,
    }
}

pub(crate) fn get_array_type(element_type: &Type) -> Type {
    match *element_type {
        Type::BOOL => Type::BOOL_ARRAY,
        Type::INT2 => Type::INT2_ARRAY,
        Type::INT4 => Type::INT4_ARRAY,
        Type::INT8 => Type::INT8_ARRAY,
        Type::FLOAT4 => Type::FLOAT4_ARRAY,
        Type::FLOAT8 => Type::FLOAT8_ARRAY,
        Type::NUMERIC => Type::NUMERIC_ARRAY,
        Type::DATE => Type::DATE_ARRAY,
        Type::TIME => Type::TIME_ARRAY,
        Type::TIMESTAMP => Type::TIMESTAMP_ARRAY,
        Type::TIMESTAMPTZ => Type::TIMESTAMPTZ_ARRAY,
        Type::INTERVAL => Type::INTERVAL_ARRAY,
        Type::BYTEA => Type::BYTEA_ARRAY,
        Type::TEXT => Type::TEXT_ARRAY,
        Type::JSON => Type::JSON_ARRAY,
        Type::JSONB => Type::JSONB_ARRAY,
        Type::RECORD => Type::RECORD_ARRAY,
        _ => Type::TEXT,
    }
}

/// Returns `atttypmod`: a decimal's precision and scale, or -1.
pub fn get_type_modifier(data_type: &DataType) -> i32 {
    match *data_type {
        DataType::Decimal128(precision, scale @ 0..) => {
            (i32::from(precision) << 16 | i32::from(scale)) + MODIFIER_OFFSET
        }
        _ => -1,
    }
}

/// Returns the `atttypmod` of `varchar(max_length)`.
pub fn get_varchar_modifier(max_length: u32) -> i32 {
    max_length as i32 + MODIFIER_OFFSET
}

/// Returns `typlen`: the bytes of a fixed-size type, or -1.
pub fn get_type_size(postgres_type: &Type) -> i16 {
    match *postgres_type {
        Type::BOOL => 1,
        Type::INT2 => 2,
        Type::INT4 | Type::FLOAT4 | Type::DATE => 4,
        Type::INT8 | Type::FLOAT8 | Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ => 8,
        Type::INTERVAL => 16,
        _ => -1,
    }
}
