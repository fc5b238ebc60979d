//! Converts between the rows of an array of any engine type, and parts of nested values.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, NullArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{DataType, IntervalMonthDayNano};
use plimsoll_page::{Column, KeyLayout, Values, match_physical_type, match_values};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::is_nested_type;

use super::{DOUBLE, INTERVAL, REAL, TAGGED, Value, ValueWriter};
use crate::kernels::comparison::get_float_key;
use crate::operand::build_primitive_array;
use crate::text_writer::{TextBudget, TextWriter};
use crate::values::interval::Interval;

pub struct ElementEncoder {
    column: Column,
    kind: Kind,
}

#[derive(Clone, Copy)]
enum Kind {
    Float,
    Interval,
    Nested,
    Other(KeyLayout),
}

impl ElementEncoder {
    pub fn new(array: &dyn Array) -> Self {
        let kind = match array.data_type() {
            DataType::Interval(_) => Kind::Interval,
            data_type if data_type.is_floating() => Kind::Float,
            data_type if is_nested_type(data_type) => Kind::Nested,
            data_type => Kind::Other(KeyLayout::from_type(data_type)),
        };
        Self { column: Column::from_array(array), kind }
    }

    #[inline]
    pub fn write_row(&self, row: usize, output: &mut ValueWriter) -> Result<()> {
        if !self.column.is_valid(row) {
            return output.write_null();
        }
        match (self.kind, &self.column.values) {
            (Kind::Other(layout), values) => match_values!(values,
                integers => output.write_integer(integers[row].to_be_bytes()),
                strings => output.write_tagged(layout, strings.get_bytes(row)),
            ),
            (Kind::Float, Values::I32(bits)) => {
                let value = f32::from_bits(bits[row] as u32);
                let bits = (value + 0.0).to_bits() as i32;
                let key = if value.is_nan() { i32::MAX } else { bits ^ (bits >> 31) & i32::MAX };
                output.write_fixed(REAL, key.to_be_bytes())?;
                write_zero_sign(value.into(), output)
            }
            (Kind::Float, Values::I64(bits)) => {
                let value = f64::from_bits(bits[row] as u64);
                output.write_fixed(DOUBLE, get_float_key(value).to_be_bytes())?;
                write_zero_sign(value, output)
            }
            (Kind::Interval, Values::I128(bits)) => {
                let fields = bits[row] as u64;
                let interval =
                    Interval::new(fields as i32, (fields >> 32) as i32, (bits[row] >> 64) as i64 / 1000);
                output.write_fixed(INTERVAL, interval.get_total_microseconds().to_be_bytes())?;
                output.write_detail(&fields.to_le_bytes())
            }
            (Kind::Nested, Values::Strings(values)) => {
                output.write_value(Value::from_bytes(values.get_bytes(row)))
            }
            _ => unreachable!("kind and column come from one array"),
        }
    }
}

#[inline]
fn write_zero_sign(value: f64, output: &mut ValueWriter) -> Result<()> {
    if value == 0.0 { output.write_detail(&[value.is_sign_negative().into()]) } else { Ok(()) }
}

impl ValueWriter<'_> {
    /// Writes a string, or a value of a tagged type that is not nested.
    pub fn write_tagged(&mut self, layout: KeyLayout, value: &[u8]) -> Result<()> {
        if layout == KeyLayout::Whole {
            return self.write_bytes(value);
        }
        let key = layout.get_key(value);
        self.write_string(TAGGED, key)?;
        self.write_detail(&value[key.len()..])
    }
}

/// Returns `values` as an array of their engine type. Their strings may have [`crate::MAX_ROW_BYTES`] in all.
pub fn decode_values(values: &[Value], data_type: &DataType) -> Result<ArrayRef> {
    decode_in_budget(values, data_type, &TextBudget::new(usize::MAX))
}

pub(crate) fn decode_in_budget(
    values: &[Value],
    data_type: &DataType,
    budget: &TextBudget,
) -> Result<ArrayRef> {
    let nulls = NullBuffer::new(BooleanBuffer::collect_bool(values.len(), |row| !values[row].is_null()));
    let nulls = (nulls.null_count() > 0).then_some(nulls);
    macro_rules! decode {
        ($convert:expr) => {
            build_primitive_array(values.iter().map($convert).collect(), nulls, data_type)
        };
    }
    Ok(match data_type {
        DataType::Null => Arc::new(NullArray::new(values.len())),
        DataType::Boolean => {
            Arc::new(BooleanArray::new(values.iter().map(|value| value.get_integer() != 0).collect(), nulls))
        }
        DataType::Float32 => decode!(|value| value.get_float() as f32),
        DataType::Float64 => decode!(|value| value.get_float()),
        DataType::Interval(_) => decode!(|value| {
            let (months, days, microseconds) = value.get_interval();
            IntervalMonthDayNano::new(months, days, microseconds * 1000)
        }),
        _ if is_nested_type(data_type) => {
            budget.build_nested_array(values.len(), data_type, &mut |output| {
                values
                    .iter()
                    .try_for_each(|&value| output.write_value(value).and_then(|()| output.finish_value()))
            })?
        }
        _ => match_physical_type!(data_type,
            Native => decode!(|value| value.get_integer() as Native),
            _ => {
                let mut output = TextWriter::new(values.len(), budget);
                for value in values {
                    if !value.is_null() {
                        output.push_bytes(&value.get_bytes())?;
                    }
                    output.finish_value();
                }
                // Unlike Arrow's, this conversion validates ASCII text in one pass.
                Column::from_array(&output.finish(nulls, &DataType::BinaryView)?).into_array(data_type)
            },
        ),
    })
}
