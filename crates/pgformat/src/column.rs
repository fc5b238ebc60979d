//! One column, converted once to the representation of its PostgreSQL type, so that writing a value needs
//! no downcast and no allocation.

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, StringViewArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::*;
use plimsoll_expr::{MICROSECONDS_PER_DAY, Numeric, Zone, convert_json_to_text, format};
use plimsoll_page::unwrap_tagged_array;
use plimsoll_protocol::expr::{is_json_type, is_nested_type, is_numeric_type};
use plimsoll_protocol::{Result, error};
use postgres_types::{Kind, Type};

use crate::cells::{Cells, format_dates, format_numbers};
use crate::nested::{MAX_TEXT_BYTES, format_nested_values};
use crate::numeric::{write_binary_decimal, write_binary_numeric, write_numeric_text};
use crate::{POSTGRES_EPOCH_DAYS, ValueFormat, get_postgres_type};

/// The first byte of the binary format.
pub(crate) const JSONB_VERSION: u8 = 1;

pub(crate) struct Column {
    nulls: Option<NullBuffer>,
    values: Values,
}

/// Times are in microseconds, PostgreSQL's resolution.
enum Values {
    Boolean(BooleanBuffer),
    Int16(ScalarBuffer<i16>),
    Int32(ScalarBuffer<i32>),
    Int64(ScalarBuffer<i64>),
    Decimal(ScalarBuffer<i128>, u32),
    Numeric(BinaryViewArray),
    Float32(ScalarBuffer<f32>),
    Float64(ScalarBuffer<f64>),
    Date(ScalarBuffer<i32>),
    Time(ScalarBuffer<i64>),
    Timestamp(ScalarBuffer<i64>, Option<Zone>),
    Interval(Vec<(i32, i32, i64)>),
    Text(StringViewArray),
    Binary(BinaryViewArray),
    Array { offsets: OffsetBuffer<i32>, elements: Box<Column>, element_oid: u32 },
}

fn cast_array(array: &dyn Array, data_type: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(array, data_type, &CastOptions { safe: false, ..CastOptions::default() })?)
}

pub(crate) fn cast_values<T: ArrowPrimitiveType>(array: &dyn Array) -> Result<ScalarBuffer<T::Native>> {
    Ok(cast_array(array, &T::DATA_TYPE)?.as_primitive::<T>().values().clone())
}

/// Converts a time, timestamp or duration, rounding nanoseconds down.
fn cast_to_microseconds(array: &dyn Array) -> Result<ScalarBuffer<i64>> {
    use DataType::{Duration, Time32, Time64, Timestamp};
    let counts = match array.data_type() {
        Time32(_) => cast_array(&cast_array(array, &DataType::Int32)?, &DataType::Int64)?,
        _ => cast_array(array, &DataType::Int64)?,
    };
    let counts = counts.as_primitive::<Int64Type>();
    let multiply = |factor: i64| {
        let overflow = || error!(DatetimeOverflow, "a timestamp is out of PostgreSQL's range");
        counts.try_unary::<_, Int64Type, _>(|count| count.checked_mul(factor).ok_or_else(overflow))
    };
    let converted = match array.data_type() {
        Time32(unit) | Time64(unit) | Timestamp(unit, _) | Duration(unit) => match unit {
            TimeUnit::Second => multiply(1_000_000)?,
            TimeUnit::Millisecond => multiply(1_000)?,
            TimeUnit::Microsecond => counts.clone(),
            TimeUnit::Nanosecond => counts.unary(|count| count.div_euclid(1_000)),
        },
        _ => counts.clone(),
    };
    Ok(converted.values().clone())
}

/// Returns the text that a client would get for each value, in UTC.
pub fn convert_to_text(array: &dyn Array) -> Result<ArrayRef> {
    let column = Column::new(array, Zone::UTC)?;
    let texts = (0..array.len()).map(|row| {
        let mut text = Vec::new();
        (!column.is_null(row)).then(|| column.write_text(&mut text, row))?;
        Some(String::from_utf8(text).expect("the text of a value is UTF-8"))
    });
    Ok(std::sync::Arc::new(texts.collect::<StringViewArray>()))
}

impl Column {
    pub fn new(array: &dyn Array, time_zone: Zone) -> Result<Self> {
        let postgres_type = get_postgres_type(array.data_type());
        let values = match (&postgres_type, array.data_type()) {
            (_, DataType::Dictionary(_, values)) => return Self::new(&cast_array(array, values)?, time_zone),
            (_, data_type) if is_json_type(data_type) => {
                return Self::new(&convert_json_to_text(array)?, time_zone);
            }
            (_, data_type) if is_nested_type(data_type) => {
                return Self::from_format(array, ValueFormat::Text, time_zone, &mut { MAX_TEXT_BYTES });
            }
            (&Type::BOOL, _) => Values::Boolean(array.as_boolean().values().clone()),
            (&Type::INT2, _) => Values::Int16(cast_values::<Int16Type>(array)?),
            (&Type::INT4, _) => Values::Int32(cast_values::<Int32Type>(array)?),
            (&Type::INT8, _) => Values::Int64(cast_values::<Int64Type>(array)?),
            (_, &DataType::Decimal128(_, scale @ 0..)) => {
                Values::Decimal(array.as_primitive::<Decimal128Type>().values().clone(), scale as u32)
            }
            (_, &DataType::Decimal32(_, scale @ 0..) | &DataType::Decimal64(_, scale @ 0..)) => {
                return Self::new(&cast_array(array, &DataType::Decimal128(38, scale))?, time_zone);
            }
            (_, data_type) if is_numeric_type(data_type) => Values::Numeric(unwrap_tagged_array(array)),
            (&Type::NUMERIC, _) => {
                return Self::new(&cast_array(array, &DataType::Decimal128(38, 0))?, time_zone);
            }
            (&Type::FLOAT4, _) => Values::Float32(cast_values::<Float32Type>(array)?),
            (&Type::FLOAT8, _) => Values::Float64(cast_values::<Float64Type>(array)?),
            (&Type::DATE, _) => Values::Date(cast_values::<Date32Type>(array)?),
            (&Type::TIME, _) => Values::Time(cast_to_microseconds(array)?),
            (_, DataType::Timestamp(_, zone)) => {
                Values::Timestamp(cast_to_microseconds(array)?, zone.as_ref().map(|_| time_zone))
            }
            (_, DataType::Duration(_)) => {
                let split_days =
                    |&count| (0, (count / MICROSECONDS_PER_DAY) as i32, count % MICROSECONDS_PER_DAY);
                Values::Interval(cast_to_microseconds(array)?.iter().map(split_days).collect())
            }
            (&Type::INTERVAL, _) => {
                let intervals = cast_values::<IntervalMonthDayNanoType>(array)?;
                Values::Interval(
                    intervals.iter().map(|v| (v.months, v.days, v.nanoseconds / 1_000)).collect(),
                )
            }
            (&Type::BYTEA, _) => {
                Values::Binary(cast_array(array, &DataType::BinaryView)?.as_binary_view().clone())
            }
            _ => match postgres_type.kind() {
                Kind::Array(element_type) => Values::Array {
                    offsets: array.as_list().offsets().clone(),
                    elements: Box::new(Self::new(array.as_list::<i32>().values(), time_zone)?),
                    element_oid: element_type.oid(),
                },
                _ => Values::Text(cast_array(array, &DataType::Utf8View)?.as_string_view().clone()),
            },
        };
        Ok(Self { nulls: array.logical_nulls().filter(|nulls| nulls.null_count() > 0), values })
    }

    /// Like [`Self::new`], for a column that is only written in `format`. Nested values are deducted from `remaining_bytes`.
    pub fn from_format(
        array: &dyn Array,
        format: ValueFormat,
        time_zone: Zone,
        remaining_bytes: &mut usize,
    ) -> Result<Self> {
        if format == ValueFormat::Binary && get_postgres_type(array.data_type()) == Type::JSONB {
            let texts = convert_json_to_text(array)?;
            let values =
                texts.as_string_view().iter().map(|text| Some([&[JSONB_VERSION], text?.as_bytes()].concat()));
            return Self::new(&arrow::array::BinaryViewArray::from_iter(values), time_zone);
        }
        match is_nested_type(array.data_type()) {
            true => Self::new(&format_nested_values(array, format, time_zone, remaining_bytes)?, time_zone),
            false => Self::new(array, time_zone),
        }
    }

    /// Returns the text of `rows`, if that is faster than [`Self::write_text`]. That of a NULL is arbitrary.
    pub fn format_cells(&self, rows: std::ops::Range<usize>) -> Option<Cells> {
        match &self.values {
            Values::Int16(values) => format_numbers(&values[rows], 0),
            Values::Int32(values) => format_numbers(&values[rows], 0),
            Values::Int64(values) => format_numbers(&values[rows], 0),
            Values::Decimal(values, scale) => format_numbers(&values[rows], *scale),
            Values::Date(values) => format_dates(&values[rows]),
            _ => None,
        }
    }

    /// Returns whether a string has the character U+0000.
    pub fn has_zero_byte(&self) -> bool {
        matches!(&self.values, Values::Text(values) if values.iter().flatten().any(|text| text.as_bytes().contains(&0)))
    }

    #[inline]
    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    /// Writes the value's length, or -1 for NULL, and then what `write_value` writes.
    #[inline]
    pub fn write_field(&self, output: &mut Vec<u8>, row: usize, write_value: impl FnOnce(&mut Vec<u8>)) {
        output.extend_from_slice(&(-1i32).to_be_bytes());
        if !self.is_null(row) {
            let start = output.len();
            write_value(output);
            let length = (output.len() - start) as u32;
            output[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
    }

    #[inline]
    pub fn write_text(&self, output: &mut Vec<u8>, row: usize) {
        match &self.values {
            Values::Boolean(values) => output.push(if values.value(row) { b't' } else { b'f' }),
            Values::Int16(values) => format::write_integer(output, values[row].into()),
            Values::Int32(values) => format::write_integer(output, values[row].into()),
            Values::Int64(values) => format::write_integer(output, values[row]),
            Values::Decimal(values, scale) => format::write_decimal(output, values[row], *scale),
            Values::Numeric(values) => write_numeric_text(output, &Numeric::decode(values.value(row))),
            Values::Float32(values) => format::write_real(output, values[row]),
            Values::Float64(values) => format::write_double(output, values[row]),
            Values::Date(values) => format::write_date(output, values[row].into()),
            Values::Time(values) => format::write_time(output, values[row] as u64),
            Values::Timestamp(values, zone) => format::write_timestamp(output, values[row], *zone),
            Values::Interval(values) => {
                let (months, days, microseconds) = values[row];
                format::write_interval(output, months, days, microseconds);
            }
            Values::Text(values) => output.extend_from_slice(values.value(row).as_bytes()),
            Values::Binary(values) => format::write_bytea(output, values.value(row)),
            Values::Array { offsets, elements, .. } => {
                elements.write_text_array(output, offsets[row] as usize..offsets[row + 1] as usize)
            }
        }
    }

    #[inline]
    pub fn write_binary(&self, output: &mut Vec<u8>, row: usize) {
        match &self.values {
            Values::Boolean(values) => output.push(values.value(row).into()),
            Values::Int16(values) => output.extend_from_slice(&values[row].to_be_bytes()),
            Values::Int32(values) => output.extend_from_slice(&values[row].to_be_bytes()),
            Values::Int64(values) | Values::Time(values) => {
                output.extend_from_slice(&values[row].to_be_bytes())
            }
            Values::Decimal(values, scale) => write_binary_decimal(output, values[row], *scale),
            Values::Numeric(values) => write_binary_numeric(output, &Numeric::decode(values.value(row))),
            Values::Float32(values) => output.extend_from_slice(&values[row].to_be_bytes()),
            Values::Float64(values) => output.extend_from_slice(&values[row].to_be_bytes()),
            Values::Date(values) => write_binary_date(output, values[row]),
            Values::Timestamp(values, _) => write_binary_timestamp(output, values[row]),
            Values::Interval(values) => write_binary_interval(output, values[row]),
            Values::Text(values) => output.extend_from_slice(values.value(row).as_bytes()),
            Values::Binary(values) => output.extend_from_slice(values.value(row)),
            Values::Array { offsets, elements, element_oid } => elements.write_binary_array(
                output,
                offsets[row] as usize..offsets[row + 1] as usize,
                *element_oid,
            ),
        }
    }

    #[inline(never)]
    fn write_text_array(&self, output: &mut Vec<u8>, rows: std::ops::Range<usize>) {
        output.push(b'{');
        for row in rows.clone() {
            output.extend((row > rows.start).then_some(b','));
            if self.is_null(row) {
                output.extend_from_slice(b"NULL");
                continue;
            }
            let start = output.len();
            self.write_text(output, row);
            let text = &output[start..];
            let is_special = |byte: &u8| b"{},\"\\\x0b".contains(byte) || byte.is_ascii_whitespace();
            if text.is_empty() || text.eq_ignore_ascii_case(b"null") || text.iter().any(is_special) {
                quote_tail(output, start, b'"', b'\\');
            }
        }
        output.push(b'}');
    }

    #[inline(never)]
    fn write_binary_array(&self, output: &mut Vec<u8>, rows: std::ops::Range<usize>, element_oid: u32) {
        write_array_header(output, rows.len(), rows.clone().any(|row| self.is_null(row)), element_oid);
        for row in rows {
            self.write_field(output, row, |output| self.write_binary(output, row));
        }
    }
}

pub(crate) fn write_array_header(output: &mut Vec<u8>, length: usize, has_nulls: bool, element_oid: u32) {
    // The dimension count, flags and element type, and then the dimension's length and lower bound.
    let header = [(length > 0).into(), has_nulls.into(), element_oid, length as u32, 1];
    output.extend(header.into_iter().take(if length == 0 { 3 } else { 5 }).flat_map(u32::to_be_bytes));
}

#[inline]
pub(crate) fn write_binary_date(output: &mut Vec<u8>, days: i32) {
    output.extend_from_slice(&days.saturating_sub(POSTGRES_EPOCH_DAYS as i32).to_be_bytes());
}

#[inline]
pub(crate) fn write_binary_timestamp(output: &mut Vec<u8>, microseconds: i64) {
    output.extend_from_slice(
        &microseconds.saturating_sub(POSTGRES_EPOCH_DAYS * MICROSECONDS_PER_DAY).to_be_bytes(),
    );
}

#[inline]
pub(crate) fn write_binary_interval(output: &mut Vec<u8>, (months, days, microseconds): (i32, i32, i64)) {
    output.extend_from_slice(&microseconds.to_be_bytes());
    output.extend([days, months].into_iter().flat_map(i32::to_be_bytes));
}

/// Encloses `output[start..]` in `quote`, and puts `escape` before each `quote` and `escape` in it.
pub(crate) fn quote_tail(output: &mut Vec<u8>, start: usize, quote: u8, escape: u8) {
    let text = output.split_off(start);
    output.push(quote);
    for byte in text {
        output.extend((byte == quote || byte == escape).then_some(escape));
        output.push(byte);
    }
    output.push(quote);
}
