//! Turns stored values into an Arrow array of the table's type.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{
    ArrayData, ArrayRef, BinaryViewArray, BooleanArray, Decimal128Array, Float32Array, Int32Array,
    IntervalMonthDayNanoArray, StringViewArray, make_array, new_null_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{ArrowPrimitiveType, DataType, Float16Type, IntervalMonthDayNano};
use plimsoll_protocol::scan::{ColumnFormat, PhysicalType};
use plimsoll_protocol::{Result, error};

use super::values::Values;
use crate::types::{convert_array, parse_decimal};

/// A UUID's view, its 36 characters, and the spare capacity of their buffers.
pub const UUID_ROW_BYTES: usize = 64;

pub fn is_uuid(format: &ColumnFormat) -> bool {
    format.stored_type == DataType::Utf8View && format.physical_type != PhysicalType::ByteArray
}

/// `dictionary_data` is buffer 0 of the strings' views.
pub fn build_array(
    values: Values,
    dictionary_data: Buffer,
    nulls: Option<NullBuffer>,
    format: &ColumnFormat,
    data_type: &DataType,
) -> Result<ArrayRef> {
    let row_count = values.get_count();
    let build_primitive = |buffer: Buffer, nulls| -> Result<ArrayRef> {
        let data = ArrayData::builder(format.stored_type.clone()).len(row_count).add_buffer(buffer);
        Ok(make_array(data.nulls(nulls).build()?))
    };
    let stored: ArrayRef = match (values, &format.stored_type) {
        (_, DataType::Null) => new_null_array(data_type, row_count),
        (Values::Narrow(values), DataType::Boolean) => {
            Arc::new(BooleanArray::new(BooleanBuffer::collect_bool(row_count, |row| values[row] != 0), nulls))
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
    convert_array(stored, data_type)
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
        DataType::Decimal128(..) => {
            let parse =
                |bytes| parse_decimal(bytes).ok_or_else(|| error!(InvalidData, "a decimal exceeds 128 bits"));
            let values: Result<Decimal128Array> =
                array.iter().map(|bytes| bytes.map(parse).transpose()).collect();
            Arc::new(values?.with_data_type(format.stored_type.clone()))
        }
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

fn format_uuid(bytes: &[u8]) -> String {
    let mut text = String::with_capacity(36);
    for (index, byte) in bytes.iter().enumerate() {
        let separator = if matches!(index, 4 | 6 | 8 | 10) { "-" } else { "" };
        write!(text, "{separator}{byte:02x}").expect("writing to a string cannot fail");
    }
    text
}
