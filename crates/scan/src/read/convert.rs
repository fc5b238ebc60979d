//! Turns stored values into an Arrow array of the table's type.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, BinaryViewArray, BooleanArray, Float32Array, Int16Array, Int32Array,
    Int64Array, IntervalMonthDayNanoArray, PrimitiveArray, StringViewArray, make_array, new_null_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Decimal256Type, Float16Type, IntervalMonthDayNano, i256,
};
use plimsoll_protocol::scan::{ColumnChunk, ColumnFormat, PhysicalType};
use plimsoll_protocol::{Result, error};

use super::temporal;
use super::values::Values;
use crate::duration::convert_to_intervals;
use crate::temporal::TemporalFormat;
use crate::types::{advise_declaration, convert_array, format_type, get_engine_type, parse_decimal};

fn is_uuid(format: &ColumnFormat) -> bool {
    format.stored_type == DataType::Utf8View && format.physical_type != PhysicalType::ByteArray
}

/// If stored values are formatted as text or as per-value `numeric`s, returns the size of a view, its bytes and their spare capacity.
pub fn get_formatted_bytes(format: &ColumnFormat, data_type: &DataType) -> Option<usize> {
    match (&format.stored_type, data_type) {
        _ if is_uuid(format) => Some(64),
        (DataType::Decimal256(..), DataType::Utf8View | DataType::Struct(_)) => Some(192),
        (stored_type, DataType::Struct(_)) if stored_type.is_floating() => Some(256),
        (_, DataType::Struct(_)) => Some(64),
        (stored_type, DataType::Utf8View) if stored_type.is_temporal() => Some(96),
        _ => None,
    }
}

/// `dictionary_data` is buffer 0 of the strings' views. `compared_literals` is given if the array is used only in
/// comparisons with them.
pub fn build_array(
    values: Values,
    dictionary_data: Buffer,
    nulls: Option<NullBuffer>,
    chunk: &ColumnChunk,
    data_type: &DataType,
    compared_literals: Option<&[i128]>,
) -> Result<ArrayRef> {
    let (row_count, format) = (values.get_count(), &chunk.format);
    let build_typed = |data_type: DataType, buffer: Buffer, nulls| -> Result<ArrayRef> {
        Ok(make_array(ArrayData::builder(data_type).len(row_count).add_buffer(buffer).nulls(nulls).build()?))
    };
    let build_primitive = |buffer, nulls| build_typed(format.stored_type.clone(), buffer, nulls);
    let stored: ArrayRef = match (values, &format.stored_type) {
        (_, DataType::Null) => new_null_array(data_type, row_count),
        (values, stored_type) if let Some(format) = TemporalFormat::new(format) => {
            match (values, data_type) {
                (Values::Wide(nanoseconds), DataType::Int64) => {
                    build_typed(DataType::Int64, nanoseconds.into(), nulls)?
                }
                (values, DataType::Utf8View) => temporal::format_values(&values, nulls.as_ref(), format),
                (values, _) => {
                    // The literals of a date that is read as a timestamp have another unit.
                    let literals =
                        compared_literals.filter(|_| format.unit.is_some() || stored_type == data_type);
                    let buffer = temporal::convert_values(values, nulls.as_ref(), format, literals)?;
                    build_typed(get_engine_type(stored_type)?, buffer, nulls)?
                }
            }
        }
        (Values::Wide(values), &DataType::Duration(unit)) => {
            convert_to_intervals(&Int64Array::new(values.into(), nulls), unit)?
        }
        (Values::Narrow(values), DataType::Boolean) => {
            Arc::new(BooleanArray::new(BooleanBuffer::collect_bool(row_count, |row| values[row] != 0), nulls))
        }
        // Unlike Arrow's checked cast, these two loops are vectorized.
        (Values::Narrow(values), DataType::Int8 | DataType::UInt8 | DataType::Int16)
            if *data_type == DataType::Int16
                && values.iter().fold(true, |fits, &value| fits & i16::try_from(value).is_ok()) =>
        {
            Arc::new(Int16Array::new(values.iter().map(|&value| value as i16).collect(), nulls))
        }
        (Values::Narrow(values), stored_type) if stored_type.primitive_width() < Some(4) => {
            Arc::new(Int32Array::new(values.into(), nulls))
        }
        (Values::Narrow(values), _) => build_primitive(values.into(), nulls)?,
        (Values::Wide(values), _) => build_primitive(values.into(), nulls)?,
        (Values::Decimals(values), _) => build_primitive(values.into(), nulls)?,
        (Values::Strings { views, data }, _) => {
            assert!(nulls.as_ref().is_none_or(|nulls| nulls.len() == row_count), "nulls differ in length");
            // SAFETY: `Values` builds each view from bytes that it copied to `data`, or takes it from the
            // dictionary whose data is `dictionary_data`. The assertion above checks `nulls`.
            let array = unsafe {
                BinaryViewArray::new_unchecked(views.into(), [dictionary_data, data.into()], nulls)
            };
            interpret_bytes(array, format)?
        }
    };
    convert_array(stored, data_type).map_err(|error| {
        let type_name =
            get_engine_type(&format.stored_type).map_or("text".into(), |data_type| format_type(&data_type));
        error!(InvalidData, "{error}: {}", advise_declaration(&type_name))
    })
}

fn interpret_bytes(array: BinaryViewArray, format: &ColumnFormat) -> Result<ArrayRef> {
    Ok(match &format.stored_type {
        DataType::Utf8View if !is_uuid(format) => {
            // SAFETY: `Values::append_plain` validated every value of a column of this format.
            Arc::new(unsafe { array.to_string_view_unchecked() })
        }
        DataType::Utf8View => {
            Arc::new(array.iter().map(|bytes| bytes.map(format_uuid)).collect::<StringViewArray>())
        }
        // A per-value `numeric` is stored as its text.
        DataType::Struct(_) => Arc::new(
            array.to_string_view().map_err(|_| error!(InvalidData, "the text of a numeric is not UTF-8"))?,
        ),
        DataType::Decimal128(..) => parse_decimals::<Decimal128Type>(&array, format, i256::to_i128)?,
        DataType::Decimal256(..) => parse_decimals::<Decimal256Type>(&array, format, Some)?,
        DataType::Float16 => {
            type Half = <Float16Type as ArrowPrimitiveType>::Native;
            let parse = |bytes: &[u8]| Some(Half::from_le_bytes(*bytes.first_chunk()?).to_f32());
            Arc::new(array.iter().map(|bytes| parse(bytes?)).collect::<Float32Array>())
        }
        DataType::Interval(_) => {
            let parse = |bytes: &[u8]| {
                let &[months, days, milliseconds] = bytes.as_chunks().0 else { return None };
                let nanoseconds = i64::from(u32::from_le_bytes(milliseconds)) * 1_000_000;
                Some(IntervalMonthDayNano::new(
                    i32::from_le_bytes(months),
                    i32::from_le_bytes(days),
                    nanoseconds,
                ))
            };
            Arc::new(array.iter().map(|bytes| parse(bytes?)).collect::<IntervalMonthDayNanoArray>())
        }
        _ => Arc::new(array),
    })
}

fn parse_decimals<T: ArrowPrimitiveType>(
    array: &BinaryViewArray,
    format: &ColumnFormat,
    narrow: impl Fn(i256) -> Option<T::Native>,
) -> Result<ArrayRef> {
    let parse = |bytes: Option<&[u8]>| parse_decimal(bytes.unwrap_or_default()).and_then(&narrow);
    let values: Option<Vec<_>> = array.iter().map(parse).collect();
    let values =
        values.ok_or_else(|| error!(InvalidData, "a decimal exceeds the precision of its column"))?;
    let decimals = PrimitiveArray::<T>::new(values.into(), array.nulls().cloned());
    Ok(Arc::new(decimals.with_data_type(format.stored_type.clone())))
}

fn format_uuid(bytes: &[u8]) -> String {
    let mut text = String::with_capacity(36);
    for (index, byte) in bytes.iter().enumerate() {
        let separator = if matches!(index, 4 | 6 | 8 | 10) { "-" } else { "" };
        write!(text, "{separator}{byte:02x}").expect("writing to a string cannot fail");
    }
    text
}
