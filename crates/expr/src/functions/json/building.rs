//! The functions that format SQL values as JSON. Each takes the values as the parts of one struct or array.

use plimsoll_protocol::{ErrorKind, Result, bail};

use super::{JSON, convert_to_text};
use crate::SqlType;
use crate::functions::Type::{SessionZone, Tagged, Text};
use crate::functions::{Overload, define_text};
use crate::nested::Value;
use crate::row::Row;
use crate::text_writer::TextWriter;
use crate::values::json::count_entries;
use crate::values::json_scanner::MAX_DEPTH;

pub(crate) const OVERLOADS: &[Overload] = &[
    // Unlike a cast, it accepts the documents beyond the limit on nesting that 0.5.0 built and stored.
    define_text("restore_json", &[Text], |row, output| match count_entries(row.get_text(0)) {
        Err(error) if error.kind != ErrorKind::StatementTooComplex => Err(error),
        _ => output.push_str(row.get_text(0)),
    })
    .with_result(JSON)
    .mark_partial(),
    define_text("format json value", &[SessionZone, Tagged], |row, output| {
        match iterate_fields(row)?.next() {
            Some(field) if !field.0.is_null() => {
                write_value(row, field, output).and_then(|()| check_depth(row, output))
            }
            _ => row.return_null(),
        }
    })
    .with_result(JSON)
    .mark_overflowing(),
    define_text("format json array", &[SessionZone, Tagged], |row, output| {
        write_array(row, &mut iterate_fields(row)?, "", output)
    })
    .with_result(JSON)
    .mark_overflowing(),
    define_text("format json object", &[SessionZone, Tagged], |row, output| {
        write_object(row, &mut iterate_fields(row)?, "", output)
    })
    .with_result(JSON)
    .mark_partial(),
    define_text("finish json_agg", &[SessionZone, Tagged], |row, output| {
        let element_type = row.get_nested_type(1)?.list_parts()[0];
        let indentation = if element_type.list_parts().is_empty() { "" } else { "\n " };
        write_array(
            row,
            &mut row.get_nested(1).iterate_parts().map(|element| (element, element_type)),
            indentation,
            output,
        )
    })
    .with_result(JSON)
    .mark_overflowing(),
    define_text("finish json_object_agg", &[SessionZone, Tagged], |row, output| {
        let types = row.get_nested_type(1)?.list_parts()[0].list_parts().into_iter().cycle();
        write_object(
            row,
            &mut row
                .get_nested(1)
                .iterate_parts()
                .filter(|entry| !entry.is_null())
                .flat_map(Value::iterate_parts)
                .zip(types),
            " ",
            output,
        )
    })
    .with_result(JSON)
    .mark_partial(),
];

type TypedValue<'a> = (Value<'a>, &'a SqlType);

fn iterate_fields<'a>(row: &'a Row) -> Result<impl Iterator<Item = TypedValue<'a>>> {
    Ok(row.get_nested(1).iterate_parts().zip(row.get_nested_type(1)?.list_parts()))
}

fn write_value(row: &Row, (value, sql_type): TypedValue, output: &mut TextWriter) -> Result<()> {
    output.push_nested(row.get_zone(0)?, &mut |formatter| formatter.write_json(value, sql_type))
}

/// Fails if the finished document exceeds the limit on nesting, at which every function that reads it would fail.
/// Only a part that is JSON already can make it that deep.
fn check_depth(row: &Row, output: &TextWriter) -> Result<()> {
    let is_json = |part: &SqlType| matches!(part, SqlType::Json | SqlType::Jsonb);
    if output.get_value().len() > 2 * MAX_DEPTH && row.get_nested_type(1)?.contains_type(is_json) {
        count_entries(convert_to_text(output.get_value())?)?;
    }
    Ok(())
}

/// `indentation` precedes each element but the first, unless it is NULL.
fn write_array(
    row: &Row,
    elements: &mut dyn Iterator<Item = TypedValue>,
    indentation: &str,
    output: &mut TextWriter,
) -> Result<()> {
    output.push_char('[')?;
    for (index, element) in elements.enumerate() {
        if index > 0 {
            write!(output, ", {}", if element.0.is_null() { "" } else { indentation })?;
        }
        write_value(row, element, output)?;
    }
    output.push_char(']').and_then(|()| check_depth(row, output))
}

/// `parts` are names and values in turn.
fn write_object(
    row: &Row,
    parts: &mut dyn Iterator<Item = TypedValue>,
    padding: &str,
    output: &mut TextWriter,
) -> Result<()> {
    let mut separator = padding;
    output.push_char('{')?;
    while let Some((name, name_type)) = parts.next() {
        let Some(value) = parts.next() else {
            bail!(InvalidArgument, "argument list must have even number of elements")
        };
        if name.is_null()
            || matches!(name_type, SqlType::Json | SqlType::Jsonb)
            || !name_type.list_parts().is_empty()
        {
            bail!(InvalidArgument, "the key of a JSON object must be a scalar that is not NULL");
        }
        output.push_str(std::mem::replace(&mut separator, ", "))?;
        output.push_nested(row.get_zone(0)?, &mut |formatter| {
            formatter.write_json(name, name_type)?;
            if formatter.output[0] != b'"' {
                formatter.output.insert(0, b'"');
                formatter.output.push(b'"');
            }
            Ok(())
        })?;
        output.push_str(" : ")?;
        write_value(row, value, output)?;
    }
    write!(output, "{padding}}}").and_then(|()| check_depth(row, output))
}
