//! Nested values as Arrow's own lists, structs and maps.

use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, make_array};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::{DataType, Field};
use plimsoll_page::unwrap_tagged_array;
use plimsoll_protocol::Result;

use super::{ElementDecoder, TextFormatter, Value};
use crate::{Numeric, SqlType, Zone};

/// Returns a type without views, in which a per-value `numeric` and JSON are text.
pub fn get_arrow_type(sql_type: &SqlType) -> DataType {
    let build_field = |name: &str, sql_type| Field::new(name, get_arrow_type(sql_type), true);
    match sql_type {
        SqlType::Array(element_type) => DataType::List(build_field("element", element_type).into()),
        SqlType::Struct(fields) => {
            DataType::Struct(fields.iter().map(|(name, field_type)| build_field(name, field_type)).collect())
        }
        SqlType::Map(types) => {
            let fields =
                vec![build_field("key", &types[0]).with_nullable(false), build_field("value", &types[1])];
            DataType::Map(Arc::new(Field::new_struct("key_value", fields, false)), false)
        }
        SqlType::Bytes => DataType::Binary,
        SqlType::Text
        | SqlType::Varchar
        | SqlType::Bpchar
        | SqlType::Char
        | SqlType::Numeric { .. }
        | SqlType::Json
        | SqlType::Jsonb => DataType::Utf8,
        _ => sql_type.get_physical_type(),
    }
}

fn convert_to_arrow<'a>(
    iterate_values: &dyn Fn() -> Box<dyn Iterator<Item = Value<'a>> + 'a>,
    sql_type: &SqlType,
    arrow_type: &DataType,
) -> Result<ArrayRef> {
    let nulls = NullBuffer::from_iter(iterate_values().map(|value| !value.is_null()));
    let mut offsets = Vec::with_capacity(if arrow_type.is_primitive() { 1 } else { nulls.len() + 1 });
    offsets.push(0i32);
    let builder = ArrayData::builder(arrow_type.clone()).len(nulls.len()).nulls(Some(nulls));
    let builder = match (sql_type, arrow_type) {
        (SqlType::Struct(fields), DataType::Struct(arrow_fields)) => {
            let convert_field = |(position, field): (usize, &Arc<Field>)| {
                let index =
                    position + fields[position..].iter().take_while(|(name, _)| name != field.name()).count();
                let get_field = move |value: Value<'a>| value.iterate_parts().nth(index).unwrap_or_default();
                Ok(convert_to_arrow(
                    &|| Box::new(iterate_values().map(get_field)),
                    &fields[index].1,
                    field.data_type(),
                )?
                .to_data())
            };
            builder.child_data(arrow_fields.iter().enumerate().map(convert_field).collect::<Result<_>>()?)
        }
        (_, DataType::List(field) | DataType::Map(field, _))
            if let Some(element_type) = sql_type.get_element_type() =>
        {
            for value in iterate_values() {
                offsets.push(offsets[offsets.len() - 1] + value.iterate_parts().count() as i32);
            }
            let elements = convert_to_arrow(
                &|| Box::new(iterate_values().flat_map(Value::iterate_parts)),
                &element_type,
                field.data_type(),
            )?;
            builder.add_buffer(offsets.into()).add_child_data(elements.to_data())
        }
        (_, DataType::Utf8 | DataType::Binary) => {
            let mut data = Vec::new();
            let mut formatter =
                TextFormatter { output: &mut data, time_zone: Zone::UTC, max_bytes: i32::MAX as usize };
            for value in iterate_values() {
                match arrow_type {
                    _ if value.is_null() => {}
                    DataType::Utf8 => formatter.write_text(value, sql_type)?,
                    _ => formatter.output.extend_from_slice(&value.get_bytes()),
                }
                offsets.push(formatter.output.len() as i32);
            }
            builder.add_buffer(offsets.into()).add_buffer(Buffer::from_vec(data))
        }
        _ => {
            let mut decoder = ElementDecoder::new(arrow_type, 0);
            iterate_values().for_each(|value| decoder.push_value(value));
            return Ok(decoder.finish_array());
        }
    };
    Ok(make_array(builder.build()?))
}

/// `arrow_type` is the result of [`get_arrow_type`], in which any leaf may be `Utf8` instead, and a struct may have only one of its fields.
pub fn convert_array_to_arrow(
    array: &dyn Array,
    sql_type: &SqlType,
    arrow_type: &DataType,
) -> Result<ArrayRef> {
    let values = unwrap_tagged_array(array);
    convert_to_arrow(
        &|| Box::new(values.iter().map(|bytes| bytes.map(Value::from_bytes).unwrap_or_default())),
        sql_type,
        arrow_type,
    )
}

/// The space that the values of one type take in Arrow.
struct ArrowLayout<'a> {
    sql_type: &'a SqlType,
    /// The validity, offset or fixed-size content of one value, and then the same with all fields of a struct.
    own_bits: usize,
    null_bits: usize,
    parts: Vec<Self>,
}

impl<'a> ArrowLayout<'a> {
    fn new(sql_type: &'a SqlType) -> Self {
        let parts = Vec::from_iter(sql_type.list_parts().into_iter().map(Self::new));
        let (content_bits, field_bits) = match sql_type {
            SqlType::Struct(_) => (0, parts.iter().map(|part| part.null_bits).sum()),
            SqlType::Boolean => (1, 0),
            _ => (8 * sql_type.get_physical_type().primitive_width().unwrap_or(size_of::<i32>()), 0),
        };
        Self { sql_type, own_bits: 1 + content_bits, null_bits: 1 + content_bits + field_bits, parts }
    }

    fn count_bits(&self, value: Value) -> usize {
        let count_part_bits = |list: Value| -> usize {
            list.iterate_parts()
                .zip(self.parts.iter().cycle())
                .map(|(part, layout)| layout.count_bits(part))
                .sum()
        };
        let content_bits = match self.sql_type {
            _ if value.is_null() => return self.null_bits,
            SqlType::Array(_) | SqlType::Struct(_) => count_part_bits(value),
            SqlType::Map(_) => value.iterate_parts().map(count_part_bits).sum(),
            SqlType::Numeric { .. } => 8 * Numeric::bound_text_bytes(&value.get_bytes()),
            SqlType::Jsonb => 8 * value.details.len(),
            _ if matches!(value.key[0], super::BYTES | super::TAGGED) => 8 * (value.key.len() - 2),
            _ => 0,
        };
        self.own_bits + content_bits
    }
}

/// Returns the bytes of each value of `array` after [`convert_array_to_arrow`], in which a NULL struct has all its fields.
pub fn measure_arrow_values(array: &dyn Array) -> Result<Vec<usize>> {
    let (values, sql_type) = (unwrap_tagged_array(array), SqlType::from_arrow(array.data_type())?);
    let layout = ArrowLayout::new(&sql_type);
    let values = values.iter().map(|bytes| bytes.map(Value::from_bytes).unwrap_or_default());
    Ok(values.map(|value| layout.count_bits(value).div_ceil(8)).collect())
}
