//! The types in which files store columns, and the conversions between them and a table's types.

use arrow::array::ArrayRef;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, IntervalUnit, TimeUnit};
use parquet::arrow::parquet_to_arrow_schema;
use parquet::basic::{ConvertedType, LogicalType, Type};
use parquet::schema::types::{self, ColumnDescriptor, SchemaDescriptor};
pub use plimsoll_expr::{get_engine_type, get_exact_digits};
use plimsoll_protocol::scan::{ColumnFormat, PhysicalType};
use plimsoll_protocol::{Result, error};

/// Describes a top-level column that is not repeated, or returns the name of its unsupported type.
pub fn describe_column(column: &ColumnDescriptor) -> Result<ColumnFormat, String> {
    let physical_type = match (column.physical_type(), column.type_length()) {
        (Type::BOOLEAN, _) => PhysicalType::Boolean,
        (Type::INT32, _) => PhysicalType::Int32,
        (Type::INT64, _) => PhysicalType::Int64,
        (Type::INT96, _) => PhysicalType::Int96,
        (Type::FLOAT, _) => PhysicalType::Float,
        (Type::DOUBLE, _) => PhysicalType::Double,
        (Type::BYTE_ARRAY, _) => PhysicalType::ByteArray,
        (Type::FIXED_LEN_BYTE_ARRAY, width @ 1..) => PhysicalType::FixedByteArray(width as u32),
        (Type::FIXED_LEN_BYTE_ARRAY, width) => return Err(format!("FIXED_LEN_BYTE_ARRAY({width})")),
    };
    let is_text = column.converted_type() == ConvertedType::ENUM
        || column.logical_type_ref() == Some(&LogicalType::Uuid);
    // Each column is converted alone, so that an invalid annotation affects no other column.
    let root = types::Type::group_type_builder("").with_fields(vec![column.self_type_ptr()]).build();
    let schema = root.and_then(|root| parquet_to_arrow_schema(&SchemaDescriptor::new(root.into()), None));
    let schema = schema.map_err(|source| source.to_string())?;
    let stored_type = match schema.field(0).data_type() {
        _ if is_text => DataType::Utf8View,
        // Nanoseconds would overflow before the year 9999.
        _ if physical_type == PhysicalType::Int96 => DataType::Timestamp(TimeUnit::Microsecond, None),
        DataType::Utf8 => DataType::Utf8View,
        DataType::Binary | DataType::FixedSizeBinary(_) => DataType::BinaryView,
        DataType::Interval(_) => DataType::Interval(IntervalUnit::MonthDayNano),
        wide @ DataType::Decimal256(..) => return Err(wide.to_string()),
        other => other.clone(),
    };
    get_engine_type(&stored_type).map_err(|_| stored_type.to_string())?;
    Ok(ColumnFormat { physical_type, stored_type, is_nullable: column.max_def_level() > 0 })
}

/// Returns the narrowest engine type that holds every value of two engine types.
pub fn widen_types(left: &DataType, right: &DataType) -> Option<DataType> {
    use DataType::*;
    let widen_ordered = |narrow: &DataType, wide: &DataType| match (narrow, wide) {
        (Null, _)
        | (Int16, Int32 | Int64 | Float32)
        | (Int32, Int64)
        | (Int16 | Int32 | Float32, Float64)
        | (Date32, Timestamp(_, None))
        | (BinaryView, Utf8View) => Some(wide.clone()),
        (Int32, Float32) => Some(Float64),
        _ => (narrow == wide).then(|| wide.clone()),
    };
    widen_ordered(left, right).or_else(|| widen_ordered(right, left)).or_else(|| {
        let (left, right) = (get_exact_digits(left)?, get_exact_digits(right)?);
        let scale = left.1.max(right.1);
        let precision = (left.0.max(right.0) + i32::from(scale)) as u8;
        (precision <= DECIMAL128_MAX_PRECISION).then_some(Decimal128(precision, scale))
    })
}

/// Returns whether each value of a stored column converts to `table_type` exactly, or else fails the query.
pub fn is_convertible(format: &ColumnFormat, table_type: &DataType) -> bool {
    let Ok(stored_type) = get_engine_type(&format.stored_type) else { return false };
    let digits = get_exact_digits(&stored_type).zip(get_exact_digits(table_type));
    widen_types(&stored_type, table_type).as_ref() == Some(table_type)
        || digits.is_some_and(|(stored, table)| stored.1 <= table.1)
        || (&stored_type, table_type) == (&DataType::Utf8View, &DataType::BinaryView)
        // INT96 does not say whether it is an instant or a local time.
        || format.physical_type == PhysicalType::Int96 && matches!(table_type, DataType::Timestamp(..))
}

/// Fails on a value that does not fit in `data_type`.
pub fn convert_array(array: ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    if array.data_type() == data_type {
        return Ok(array);
    }
    cast_with_options(&array, data_type, &CastOptions { safe: false, ..CastOptions::default() })
        .map_err(|source| error!(InvalidData, "a value does not fit in type {data_type}: {source}"))
}

/// Parses the big-endian two's complement of a decimal's unscaled value, if it fits.
pub fn parse_decimal(bytes: &[u8]) -> Option<i128> {
    let sign = if bytes.first().is_some_and(|&byte| byte >= 0x80) { -1 } else { 0 };
    bytes.iter().try_fold(sign, |value: i128, &byte| Some(value.checked_mul(256)? | i128::from(byte)))
}
