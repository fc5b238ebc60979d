//! The types in which files store columns, and the conversions between them and a table's types.

use arrow::array::{ArrayRef, AsArray, StringViewArray};
use arrow::compute::kernels::cmp::neq;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, IntervalUnit, TimeUnit, i256};
use arrow::util::display::array_value_to_string;
use plimsoll_expr::{
    SqlType, convert_from_numerics, convert_to_numerics, get_scalar, get_type_name, is_exact_number,
};
pub use plimsoll_expr::{get_engine_type, get_exact_digits};
use plimsoll_protocol::expr::{
    build_numeric_type, build_scaled_numeric_type, get_static_scale, is_nested_type, is_numeric_type,
};
use plimsoll_protocol::scan::{ColumnFormat, Levels, PhysicalType};
use plimsoll_protocol::{Result, error};

use crate::cast::cast_array;
use crate::metadata::SchemaElement;
use crate::prune::compare_scalars;
use crate::writer::Writer;

/// Describes a leaf, or returns the name of its unsupported type.
pub(crate) fn describe_column(
    element: &SchemaElement,
    max_levels: Levels,
    writer: &Writer,
) -> Result<ColumnFormat, String> {
    let physical_type = match (element.physical_type, u32::try_from(element.type_length)) {
        (None, _) => return Err("empty struct".into()),
        (Some(0), _) => PhysicalType::Boolean,
        (Some(1), _) => PhysicalType::Int32,
        (Some(2), _) => PhysicalType::Int64,
        (Some(3), _) => PhysicalType::Int96,
        (Some(4), _) => PhysicalType::Float,
        (Some(5), _) => PhysicalType::Double,
        (Some(6), _) => PhysicalType::ByteArray,
        (Some(7), Ok(width @ 1..)) => PhysicalType::FixedByteArray(width),
        (Some(id), _) => return Err(format!("physical type {id} of length {}", element.type_length)),
    };
    let annotation = Annotation::parse(element);
    let stored_type = (annotation.apply_to(physical_type))
        .ok_or_else(|| format!("{annotation:?} stored as {physical_type:?}"))?;
    let calendar = writer.get_calendar(physical_type, &stored_type);
    Ok(ColumnFormat { physical_type, stored_type, max_levels, calendar })
}

/// A column's logical type or, failing that, its converted type.
#[derive(Clone, Copy, Debug)]
enum Annotation {
    Absent,
    Unknown,
    Null,
    Text,
    Uuid,
    Decimal { precision: i64, scale: i64 },
    Integer { bit_width: i64, is_signed: bool },
    Float16,
    Date,
    Time(TimeUnit),
    Timestamp { unit: TimeUnit, is_utc: bool },
    Interval,
}

impl Annotation {
    /// The numbers are those of `LogicalType` and `ConvertedType` in parquet.thrift.
    fn parse(element: &SchemaElement) -> Self {
        use TimeUnit::{Microsecond, Millisecond, Nanosecond};
        let &SchemaElement { precision, scale, bit_width, is_signed, .. } = element;
        let units = [(1, Millisecond), (2, Microsecond), (3, Nanosecond)];
        let unit = units.into_iter().find(|(id, _)| *id == element.time_unit).map(|(_, unit)| unit);
        match (element.logical_type, element.converted_type, unit) {
            (Some(7), _, Some(unit)) => Self::Time(unit),
            (Some(8), _, Some(unit)) => Self::Timestamp { unit, is_utc: element.is_adjusted_to_utc },
            (Some(10), ..) => Self::Integer { bit_width, is_signed },
            // parquet-cpp 1.5 wrote its own number for this type, which the format does not define.
            (Some(11), ..) | (None, Some(24), _) => Self::Null,
            (Some(14), ..) => Self::Uuid,
            (Some(15), ..) => Self::Float16,
            (Some(1 | 4 | 12), ..) | (_, Some(0 | 4 | 19), _) => Self::Text,
            (Some(5), ..) | (_, Some(5), _) => Self::Decimal { precision, scale },
            (Some(6), ..) | (_, Some(6), _) => Self::Date,
            (_, Some(7), _) => Self::Time(Millisecond),
            (_, Some(8), _) => Self::Time(Microsecond),
            (_, Some(9), _) => Self::Timestamp { unit: Millisecond, is_utc: true },
            (_, Some(10), _) => Self::Timestamp { unit: Microsecond, is_utc: true },
            (_, Some(id @ 11..=18), _) => {
                Self::Integer { bit_width: 8 << ((id - 11) % 4), is_signed: id >= 15 }
            }
            (_, Some(21), _) => Self::Interval,
            (None, None, _) => Self::Absent,
            _ => Self::Unknown,
        }
    }

    /// Returns the meaning of the stored values, or `None` if the combination is invalid or unsupported.
    fn apply_to(self, physical_type: PhysicalType) -> Option<DataType> {
        use PhysicalType::*;
        Some(match (self, physical_type) {
            (Self::Null, _) => DataType::Null,
            (Self::Absent, Boolean) => DataType::Boolean,
            (Self::Absent, Int32) => DataType::Int32,
            (Self::Absent, Int64) => DataType::Int64,
            (Self::Absent, Float) => DataType::Float32,
            (Self::Absent, Double) => DataType::Float64,
            (Self::Absent | Self::Unknown, ByteArray | FixedByteArray(_)) => DataType::BinaryView,
            // Nanoseconds would overflow before the year 9999.
            (_, Int96) => DataType::Timestamp(TimeUnit::Microsecond, None),
            (Self::Text, ByteArray) | (Self::Uuid, FixedByteArray(16)) => DataType::Utf8View,
            (Self::Text, FixedByteArray(_)) => DataType::BinaryView,
            (Self::Integer { bit_width, is_signed }, Int32) => match (bit_width, is_signed) {
                (8, true) => DataType::Int8,
                (8, false) => DataType::UInt8,
                (16, true) => DataType::Int16,
                (16, false) => DataType::UInt16,
                (32, true) => DataType::Int32,
                (32, false) => DataType::UInt32,
                _ => return None,
            },
            (Self::Integer { is_signed: true, .. }, Int64) => DataType::Int64,
            (Self::Integer { is_signed: false, .. }, Int64) => DataType::UInt64,
            (Self::Decimal { precision, scale: scale @ 0..=76 }, _) if scale <= precision => {
                match (precision, physical_type) {
                    (1..=38, Int32 | Int64 | ByteArray | FixedByteArray(_)) => {
                        DataType::Decimal128(precision as u8, scale as i8)
                    }
                    (39..=76, ByteArray | FixedByteArray(_)) => {
                        DataType::Decimal256(precision as u8, scale as i8)
                    }
                    _ => return None,
                }
            }
            (Self::Float16, FixedByteArray(2)) => DataType::Float16,
            (Self::Date, Int32) => DataType::Date32,
            (Self::Time(unit @ TimeUnit::Millisecond), Int32) => DataType::Time32(unit),
            (Self::Time(unit @ (TimeUnit::Microsecond | TimeUnit::Nanosecond)), Int64) => {
                DataType::Time64(unit)
            }
            (Self::Timestamp { unit, is_utc }, Int64) => {
                DataType::Timestamp(unit, is_utc.then(|| "UTC".into()))
            }
            (Self::Interval, FixedByteArray(12)) => DataType::Interval(IntervalUnit::MonthDayNano),
            _ => return None,
        })
    }
}

/// Returns the type of a column that some files store as `left` and others as `right`. pandas stores integers as
/// floats in the files that have a NULL, so an integer that no float holds fails only the scans that read it.
pub fn merge_types(left: &DataType, right: &DataType) -> Option<DataType> {
    if is_nested_type(left) && is_nested_type(right) && left != right {
        return merge_nested_types(&SqlType::from_arrow(left).ok()?, &SqlType::from_arrow(right).ok()?);
    }
    widen_types(left, right).or_else(|| may_round(left, right).then_some(DataType::Float64))
}

/// Like columns, fields correspond by name, in any letter case unless a struct has both spellings.
fn merge_nested_types(left: &SqlType, right: &SqlType) -> Option<DataType> {
    let merge_parts = |(left, right): (&SqlType, &SqlType)| {
        SqlType::from_arrow(&merge_types(&left.get_physical_type(), &right.get_physical_type())?).ok()
    };
    let (SqlType::Struct(left_fields), SqlType::Struct(right_fields)) = (left, right) else {
        return Some(
            left.replace_parts(left.pair_parts(right)?.map(merge_parts).collect::<Option<_>>()?)
                .get_physical_type(),
        );
    };
    let mut fields = left_fields.to_vec();
    for (name, field_type) in right_fields.iter() {
        let is_other_spelling = |other: &String| {
            other.to_lowercase() == name.to_lowercase() && right_fields.iter().all(|field| field.0 != *other)
        };
        let index = left_fields.iter().position(|field| field.0 == *name);
        match index.or_else(|| left_fields.iter().position(|field| is_other_spelling(&field.0))) {
            // A field whose files disagree keeps the first type, so that only the queries that use it fail.
            Some(index) => {
                fields[index].1 =
                    merge_parts((&fields[index].1, field_type)).unwrap_or(fields[index].1.clone())
            }
            None => fields.push((name.clone(), field_type.clone())),
        }
    }
    Some(SqlType::Struct(fields.into()).get_physical_type())
}

/// Returns whether a cast between two engine types may round, since exactly one of them is a float.
fn may_round(from: &DataType, to: &DataType) -> bool {
    let is_exact = |data_type| get_exact_digits(data_type).is_some();
    (is_exact(from) && to.is_floating() || from.is_floating() && is_exact(to))
        && widen_types(from, to).as_ref() != Some(to)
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
    (widen_ordered(left, right).or_else(|| widen_ordered(right, left))).or_else(|| {
        (is_exact_number(left) && is_exact_number(right)).then(|| widen_exact_types([left, right]))
    })
}

fn widen_exact_types(types: [&DataType; 2]) -> DataType {
    let [Some(left_scale), Some(right_scale)] = types.map(get_static_scale) else {
        return build_numeric_type();
    };
    let scale = left_scale.max(right_scale);
    match types.map(get_exact_digits) {
        [Some(left), Some(right)]
            if let precision @ ..=DECIMAL128_MAX_PRECISION = (left.0.max(right.0) + scale) as u8 =>
        {
            DataType::Decimal128(precision, scale as i8)
        }
        _ => build_scaled_numeric_type(scale),
    }
}

/// Returns whether each value of a stored column converts to `table_type` exactly, or else fails the query.
pub fn is_convertible(format: &ColumnFormat, table_type: &DataType) -> bool {
    let Ok(stored_type) = get_engine_type(&format.stored_type) else { return false };
    let scales = get_static_scale(&stored_type).zip(get_static_scale(table_type));
    widen_types(&stored_type, table_type).as_ref() == Some(table_type)
        || may_round(&stored_type, table_type)
        || stored_type.is_floating() && *table_type == build_numeric_type()
        || scales.is_some_and(|(stored, table)| stored <= table)
        || (&stored_type, table_type) == (&DataType::Utf8View, &DataType::BinaryView)
        // INT96 does not say whether it is an instant or a local time.
        || format.physical_type == PhysicalType::Int96 && matches!(table_type, DataType::Timestamp(..))
}

/// Returns whether declaring `table_type` reads the stored values that their own engine type cannot hold.
pub fn is_exact_declaration(format: &ColumnFormat, table_type: &DataType) -> bool {
    use DataType::*;
    matches!(
        (&format.stored_type, table_type),
        (Date32 | Time32(_) | Time64(_) | Timestamp(..) | Decimal256(..) | Struct(_), Utf8View)
            | (Time64(TimeUnit::Nanosecond) | Timestamp(TimeUnit::Nanosecond, _), Int64)
    )
}

pub fn advise_declaration(type_name: &str) -> String {
    format!("declare the column as {type_name} in CREATE EXTERNAL TABLE to read it")
}

/// Returns the SQL that declares an engine type.
pub fn format_type(data_type: &DataType) -> String {
    match data_type {
        DataType::Decimal128(precision, scale) => format!("numeric({precision},{scale})"),
        _ => get_type_name(data_type).into(),
    }
}

/// Fails on a value that does not fit in `data_type`.
pub fn convert_array(array: ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    if array.data_type() == data_type {
        return Ok(array);
    }
    if is_numeric_type(array.data_type()) {
        return convert_array(convert_from_numerics(&array, &DataType::Utf8View)?, data_type);
    }
    if is_numeric_type(data_type) && array.data_type().is_floating() {
        // This is the shortest text that identifies each float.
        let texts = convert_array(array, &DataType::Utf8View)?;
        let texts = texts.as_string_view().iter().map(|text| text.map(|text| text.trim_end_matches(".0")));
        return convert_to_numerics(&StringViewArray::from_iter(texts), data_type);
    }
    if is_numeric_type(data_type) {
        return convert_to_numerics(&array, data_type);
    }
    let cast = |array: &ArrayRef, target_type| {
        cast_array(array, target_type).map_err(|source| {
            error!(InvalidData, "a value does not fit in type {} ({source})", format_type(data_type))
        })
    };
    let converted = cast(&array, data_type)?;
    if !get_engine_type(array.data_type()).is_ok_and(|stored_type| may_round(&stored_type, data_type)) {
        return Ok(converted);
    }
    // Slices keep the memory of the reverse cast small.
    const SLICE_ROW_COUNT: usize = 1024;
    for start in (0..array.len()).step_by(SLICE_ROW_COUNT) {
        let row_count = SLICE_ROW_COUNT.min(array.len() - start);
        let original = array.slice(start, row_count);
        let restored = cast(&converted.slice(start, row_count), array.data_type())?;
        // Unlike SQL, Arrow distinguishes -0 from 0.
        let is_rounded = |&row: &usize| {
            compare_scalars(&get_scalar(&original, row), &get_scalar(&restored, row))
                .is_some_and(|order| order.is_ne())
        };
        if let Some(row) = neq(&original, &restored)?.values().set_indices().find(is_rounded) {
            let value = array_value_to_string(&original, row)?;
            return Err(error!(
                InvalidData,
                "type {} cannot hold the value {value} exactly",
                format_type(data_type)
            ));
        }
    }
    Ok(converted)
}

/// Parses the big-endian two's complement of a decimal's unscaled value, if it fits.
pub fn parse_decimal(bytes: &[u8]) -> Option<i256> {
    let sign = if bytes.first().is_some_and(|&byte| byte >= 0x80) { 0xff } else { 0 };
    let mut padded = [sign; 32];
    let (padding, digits) = bytes.split_at(bytes.len().saturating_sub(padded.len()));
    padded[32 - digits.len()..].copy_from_slice(digits);
    let fits = padding.iter().all(|&byte| byte == sign) && (padded[0] ^ sign) < 0x80;
    fits.then(|| i256::from_be_bytes(padded))
}
