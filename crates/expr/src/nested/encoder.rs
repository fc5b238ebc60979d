//! Writes the rows of an array of any engine type as parts of nested values.

use std::ops::Range;

use arrow::array::Array;
use arrow::datatypes::DataType;
use plimsoll_page::{Column, KeyLayout, Values, match_values};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::is_nested_type;

use super::{DOUBLE, INTERVAL, REAL, TAGGED, Value, ValueWriter};
use crate::kernels::comparison::get_float_key;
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

    /// None of `rows` may be NULL.
    #[inline(always)]
    pub fn write_valid_rows(&self, mut rows: Range<usize>, output: &mut ValueWriter) -> Result<()> {
        match (self.kind, &self.column.values) {
            (Kind::Other(_), Values::I32(values)) => {
                output.write_all_fixed(4, &values[rows], i32::to_be_bytes)
            }
            (Kind::Other(_), Values::I64(values)) => {
                output.write_all_fixed(8, &values[rows], i64::to_be_bytes)
            }
            (Kind::Float, Values::I64(values)) if values[rows.clone()].iter().all(|bits| bits << 1 != 0) => {
                output.write_all_fixed(DOUBLE, &values[rows], |bits| {
                    get_float_key(f64::from_bits(bits as u64)).to_be_bytes()
                })
            }
            (Kind::Other(KeyLayout::Whole), Values::Strings(strings)) => {
                for row in rows {
                    match strings.get_inline_view(row) {
                        Some(view) => output.write_inline_view(view)?,
                        None => output.write_bytes(strings.get_bytes(row))?,
                    }
                }
                Ok(())
            }
            _ => rows.try_for_each(|row| self.write_row(row, output)),
        }
    }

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
