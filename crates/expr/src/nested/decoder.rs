//! Collects parts of nested values into an array of their engine type.

use arrow::array::{ArrayRef, BooleanBufferBuilder};
use arrow::datatypes::DataType;
use plimsoll_page::{Column, Integer, StringsBuilder, write_details};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::is_nested_type;

use super::{Parts, Value};
use crate::text_writer::TextBudget;

pub struct ElementDecoder<'a> {
    data_type: &'a DataType,
    values: Values,
    null_rows: Vec<u32>,
    row_count: usize,
}

/// Floats and intervals are held as their bits.
enum Values {
    Boolean(Vec<i8>),
    I16(Vec<i16>),
    I32(Vec<i32>),
    I64(Vec<i64>),
    I128(Vec<i128>),
    Real(Vec<i32>),
    Double(Vec<i64>),
    Interval(Vec<i128>),
    Strings(StringsBuilder),
    /// With a buffer for one value.
    Nested(StringsBuilder, Vec<u8>),
}

impl<'a> ElementDecoder<'a> {
    pub fn new(data_type: &'a DataType, capacity: usize) -> Self {
        let values = match (data_type, data_type.primitive_width()) {
            (DataType::Null | DataType::Boolean, _) => Values::Boolean(Vec::with_capacity(capacity)),
            (DataType::Float32, _) => Values::Real(Vec::with_capacity(capacity)),
            (DataType::Float64, _) => Values::Double(Vec::with_capacity(capacity)),
            (DataType::Interval(_), _) => Values::Interval(Vec::with_capacity(capacity)),
            (_, Some(2)) => Values::I16(Vec::with_capacity(capacity)),
            (_, Some(4)) => Values::I32(Vec::with_capacity(capacity)),
            (_, Some(8)) => Values::I64(Vec::with_capacity(capacity)),
            (_, Some(_)) => Values::I128(Vec::with_capacity(capacity)),
            _ if is_nested_type(data_type) => {
                Values::Nested(StringsBuilder::with_capacity(capacity), Vec::new())
            }
            _ => Values::Strings(StringsBuilder::with_capacity(capacity)),
        };
        Self { data_type, values, null_rows: Vec::new(), row_count: 0 }
    }

    #[inline]
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn push_value(&mut self, value: Value) {
        self.null_rows.extend(value.is_null().then_some(self.row_count as u32));
        self.row_count += 1;
        match &mut self.values {
            Values::Boolean(values) => values.push(value.get_integer() as i8),
            Values::I16(values) => values.push(value.get_integer() as i16),
            Values::I32(values) => values.push(value.get_integer() as i32),
            Values::I64(values) => values.push(value.get_integer() as i64),
            Values::I128(values) => values.push(value.get_integer()),
            Values::Real(values) => values.push((value.get_float() as f32).to_bits() as i32),
            Values::Double(values) => values.push(value.get_float().to_bits() as i64),
            Values::Interval(values) => {
                let (months, days, microseconds) = value.get_interval();
                values.push(
                    i128::from(microseconds * 1000) << 64
                        | i128::from(days as u32) << 32
                        | i128::from(months as u32),
                )
            }
            Values::Strings(strings) | Values::Nested(strings, _) if value.is_null() => strings.push(&[]),
            Values::Strings(strings) => strings.push(&value.get_bytes()),
            Values::Nested(strings, buffer) => {
                value.key.clone_into(buffer);
                write_details(buffer, value.details);
                strings.push(buffer);
            }
        }
    }

    /// Takes values from `parts` until there are none, or the array has `max_row_count` rows.
    #[inline(always)]
    pub fn push_parts(&mut self, parts: &mut Parts, max_row_count: usize) {
        loop {
            let mut row_count = self.row_count;
            macro_rules! push_each {
                ($read:ident($value:pat) => $push:expr) => {
                    while row_count < max_row_count
                        && let Some($value) = parts.$read()
                    {
                        $push;
                        row_count += 1;
                    }
                };
            }
            match &mut self.values {
                Values::I32(values) => {
                    push_each!(read_integer(bytes) => values.push(i32::from_be_bytes(bytes) ^ i32::MIN))
                }
                Values::I64(values) => {
                    push_each!(read_integer(bytes) => values.push(i64::from_be_bytes(bytes) ^ i64::MIN))
                }
                Values::Strings(strings) => {
                    push_each!(read_short_string((bytes, length)) => strings.push_prefix(bytes, length))
                }
                Values::Double(values) => push_each!(read_nonzero_double(bits) => values.push(bits)),
                _ => {}
            }
            self.row_count = row_count;
            let Some(value) = (row_count < max_row_count).then(|| parts.next()).flatten() else { return };
            self.push_value(value);
        }
    }

    pub fn finish_array(self) -> ArrayRef {
        let values = match self.values {
            Values::Boolean(values) => Integer::wrap_values(values),
            Values::I16(values) => Integer::wrap_values(values),
            Values::I32(values) | Values::Real(values) => Integer::wrap_values(values),
            Values::I64(values) | Values::Double(values) => Integer::wrap_values(values),
            Values::I128(values) | Values::Interval(values) => Integer::wrap_values(values),
            Values::Strings(strings) | Values::Nested(strings, _) => strings.finish(),
        };
        let nulls = (!self.null_rows.is_empty()).then(|| {
            let mut validity = BooleanBufferBuilder::new(self.row_count);
            validity.append_n(self.row_count, true);
            self.null_rows.iter().for_each(|&row| validity.set_bit(row as usize, false));
            validity.finish().into()
        });
        Column { values, nulls }.into_array(self.data_type)
    }
}

pub(crate) fn decode_in_budget(
    values: &[Value],
    data_type: &DataType,
    budget: &TextBudget,
) -> Result<ArrayRef> {
    let mut decoder = ElementDecoder::new(data_type, values.len());
    if let Values::Strings(strings) | Values::Nested(strings, _) = &mut decoder.values {
        let lengths = values.iter().map(|value| value.key.len() + value.details.len() + 1);
        let total_bytes = lengths.filter(|&length| length > plimsoll_page::MAX_INLINE_LENGTH).sum();
        budget.charge_bytes(total_bytes)?;
        strings.reserve_bytes(total_bytes + total_bytes / 64);
    }
    values.iter().for_each(|&value| decoder.push_value(value));
    Ok(decoder.finish_array())
}
