//! Arrays and structs as PostgreSQL's arrays and records. It has no maps and no arrays of arrays of any lengths, so those are `json`.

use arrow::array::{Array, ArrayRef, BinaryViewBuilder};
use plimsoll_expr::nested::{TextFormatter, Value};
use plimsoll_expr::{MAX_ROW_BYTES, Numeric, SqlType, Zone};
use plimsoll_page::unwrap_tagged_array;
use plimsoll_protocol::Result;
use postgres_types::Type;

use crate::column::{
    JSONB_VERSION, write_array_header, write_binary_date, write_binary_interval, write_binary_timestamp,
};
use crate::numeric::{write_binary_decimal, write_binary_numeric};
use crate::types::get_array_type;
use crate::{ValueFormat, get_postgres_type};

/// The limit on the text of all nested values of a row.
pub(crate) const MAX_TEXT_BYTES: usize = 8 * MAX_ROW_BYTES;

pub(crate) fn get_nested_type(sql_type: &SqlType) -> Type {
    match sql_type {
        _ if is_sent_as_json(sql_type) => Type::JSON,
        SqlType::Array(element_type) => get_array_type(&get_nested_type(element_type)),
        SqlType::Struct(_) => Type::RECORD,
        SqlType::Json => Type::JSON,
        SqlType::Jsonb => Type::JSONB,
        _ => get_postgres_type(&sql_type.get_physical_type()),
    }
}

fn is_sent_as_json(sql_type: &SqlType) -> bool {
    matches!(sql_type.split_dimensions(), (SqlType::Map(_), _) | (_, 2..))
}

/// Estimates the bytes of each value of a nested `array` in any format. It errs upward, apart from a few bytes for each part.
pub fn estimate_nested_values(array: &dyn Array) -> Result<Vec<usize>> {
    let (values, sql_type) = (unwrap_tagged_array(array), SqlType::from_arrow(array.data_type())?);
    let values = values.iter().map(|bytes| bytes.map(Value::from_bytes).unwrap_or_default());
    Ok(values.map(|value| estimate_value_bytes(value, &sql_type, 1)).collect())
}

/// A quote or backslash in the text of `value` takes `quote_bytes`, which each enclosing pair of quotes doubles.
fn estimate_value_bytes(value: Value, sql_type: &SqlType, quote_bytes: usize) -> usize {
    /// The length and type of a binary field, or the word `NULL` and a comma.
    const HEADER_BYTES: usize = 8;
    let estimate_string_bytes = |text: &[u8]| {
        let escape_count = text.iter().filter(|byte| matches!(byte, ..b' ' | b'"' | b'\\')).count();
        HEADER_BYTES + text.len() + escape_count * (quote_bytes + r"\u0000".len())
    };
    let estimate_part_bytes = |(part, part_type)| estimate_value_bytes(part, part_type, 2 * quote_bytes);
    let content_bytes = match sql_type {
        _ if value.is_null() => return HEADER_BYTES,
        SqlType::Array(element_type) => {
            let elements = value.iterate_parts().zip(std::iter::repeat(&**element_type));
            3 * HEADER_BYTES + elements.map(estimate_part_bytes).sum::<usize>()
        }
        // JSON has the names of the fields.
        SqlType::Struct(fields) => (value.iterate_parts().zip(fields.iter()))
            .map(|(field, (name, field_type))| {
                estimate_string_bytes(name.as_bytes()) + estimate_part_bytes((field, field_type))
            })
            .sum(),
        SqlType::Map(types) => {
            let parts = value.iterate_parts().flat_map(Value::iterate_parts);
            parts.zip(types.iter().cycle()).map(estimate_part_bytes).sum()
        }
        SqlType::Numeric { .. } => HEADER_BYTES + Numeric::bound_text_bytes(&value.get_bytes()),
        SqlType::Jsonb => estimate_string_bytes(value.details),
        SqlType::Text | SqlType::Varchar | SqlType::Bpchar | SqlType::Char | SqlType::Json => {
            estimate_string_bytes(&value.key[1..value.key.len() - 1])
        }
        _ => 3 * value.key.len(),
    };
    quote_bytes + content_bytes
}

/// Returns each value of a nested `array` in `format`, as text or as bytes. They are deducted from `remaining_bytes`.
pub(crate) fn format_nested_values(
    array: &dyn Array,
    format: ValueFormat,
    time_zone: Zone,
    remaining_bytes: &mut usize,
) -> Result<ArrayRef> {
    let sql_type = SqlType::from_arrow(array.data_type())?;
    let mut builder = BinaryViewBuilder::with_capacity(array.len());
    let mut formatter = TextFormatter { output: &mut Vec::new(), time_zone, max_bytes: 0 };
    for bytes in &unwrap_tagged_array(array) {
        formatter.output.clear();
        formatter.max_bytes = *remaining_bytes;
        match bytes.map(Value::from_bytes) {
            Some(value) if format == ValueFormat::Text && !is_sent_as_json(&sql_type) => {
                formatter.write_text(value, &sql_type)?
            }
            Some(value) => write_binary(&mut formatter, value, &sql_type)?,
            None => {}
        }
        *remaining_bytes = remaining_bytes.saturating_sub(formatter.output.len());
        builder.append_option(bytes.map(|_| &formatter.output));
    }
    Ok(match format {
        ValueFormat::Text => std::sync::Arc::new(builder.finish().to_string_view()?),
        ValueFormat::Binary => std::sync::Arc::new(builder.finish()),
    })
}

fn write_binary(formatter: &mut TextFormatter, value: Value, sql_type: &SqlType) -> Result<()> {
    let output = &mut *formatter.output;
    match sql_type {
        SqlType::Array(element_type) if !is_sent_as_json(sql_type) => {
            let has_nulls = value.iterate_parts().any(Value::is_null);
            write_array_header(
                output,
                value.iterate_parts().count(),
                has_nulls,
                get_nested_type(element_type).oid(),
            );
            value.iterate_parts().try_for_each(|element| write_part(formatter, element, element_type))?;
        }
        SqlType::Array(_) | SqlType::Map(_) => formatter.write_json(value, sql_type)?,
        SqlType::Struct(fields) => {
            output.extend((fields.len() as u32).to_be_bytes());
            for (field, (_, field_type)) in value.iterate_parts().zip(fields.iter()) {
                formatter.output.extend(get_nested_type(field_type).oid().to_be_bytes());
                write_part(formatter, field, field_type)?;
            }
        }
        SqlType::Boolean => output.push(value.get_integer() as u8),
        SqlType::Smallint => output.extend((value.get_integer() as i16).to_be_bytes()),
        SqlType::Integer => output.extend((value.get_integer() as i32).to_be_bytes()),
        SqlType::Bigint | SqlType::Time | SqlType::Id(_) => {
            output.extend((value.get_integer() as i64).to_be_bytes())
        }
        &SqlType::Decimal { scale, .. } => write_binary_decimal(output, value.get_integer(), scale as u32),
        SqlType::Numeric { .. } => write_binary_numeric(output, &Numeric::decode(&value.get_bytes())),
        SqlType::Real => output.extend((value.get_float() as f32).to_be_bytes()),
        SqlType::Double => output.extend(value.get_float().to_be_bytes()),
        SqlType::Date => write_binary_date(output, value.get_integer() as i32),
        SqlType::Timestamp | SqlType::TimestampTz => {
            write_binary_timestamp(output, value.get_integer() as i64)
        }
        SqlType::Interval => write_binary_interval(output, value.get_interval()),
        SqlType::Jsonb => {
            output.push(JSONB_VERSION);
            formatter.write_text(value, sql_type)?;
        }
        SqlType::Unknown
        | SqlType::Text
        | SqlType::Varchar
        | SqlType::Bpchar
        | SqlType::Char
        | SqlType::Bytes
        | SqlType::Json => output.extend_from_slice(&value.get_bytes()),
    }
    Ok(())
}

/// Writes the length of `part`, or -1 for NULL, and then `part`.
fn write_part(formatter: &mut TextFormatter, part: Value, sql_type: &SqlType) -> Result<()> {
    formatter.output.extend((-1i32).to_be_bytes());
    if !part.is_null() {
        let start = formatter.output.len();
        write_binary(formatter, part, sql_type)?;
        let length = (formatter.output.len() - start) as u32;
        formatter.output[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
    formatter.check_length(0)
}
