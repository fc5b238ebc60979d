//! The operators and functions that return a changed document.

use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::{Result, bail};

use super::{JSON, JSONB, TEXT_ARRAY, convert_to_text, get_document};
use crate::functions::Type::{Boolean, Integer, Text};
use crate::functions::{Overload, define_text};
use crate::row::Row;
use crate::text_writer::TextWriter;
use crate::values::json::{Kind, find_element, find_entry, visit_entries};
use crate::values::json_string::{JsonString, write_string};
use crate::values::jsonb::{write_jsonb, write_normalized};
use crate::values::text::quote_input;

/// Defines a function that writes the text of its `jsonb` result, in any form.
macro_rules! define_edit {
    ($name:literal, $parameters:expr, |$row:ident, $output:ident| $write:expr) => {
        define_text($name, $parameters, |$row, $output| {
            $write.and_then(|()| $output.convert_value(write_jsonb))
        })
        .with_result(JSONB)
    };
}

pub(crate) const OVERLOADS: &[Overload] = &[
    define_edit!("||", &[JSONB, JSONB], |row, output| concatenate_documents(
        [get_document(row, 0)?, get_document(row, 1)?],
        output
    ))
    .mark_overflowing(),
    define_edit!("-", &[JSONB, Text], |row, output| remove_strings(
        row,
        &|text| Ok(text.equals_bytes(row.get_bytes(1))),
        output
    ))
    .mark_partial(),
    define_edit!("-", &[JSONB, TEXT_ARRAY], |row, output| {
        let strings = row.get_nested(1).iterate_parts().filter(|string| !string.is_null());
        remove_strings(
            row,
            &|text| {
                report_steps(row.get_bytes(1).len())
                    .map(|()| strings.clone().any(|string| text.equals_bytes(&string.get_bytes())))
            },
            output,
        )
    })
    .mark_partial(),
    define_edit!("-", &[JSONB, Integer], |row, output| {
        let array = super::require_kind(row, Kind::Array, "delete by index from")?;
        remove_entry(array, find_element(array, row.get_integer(1))?, output)
    })
    .mark_partial(),
    define_edit!("#-", &[JSONB, TEXT_ARRAY], |row, output| edit_path(row, None, output)).mark_partial(),
    define_edit!("jsonb_set", &[JSONB, TEXT_ARRAY, JSONB, Boolean], |row, output| edit_path(
        row,
        Some(get_document(row, 2)?),
        output
    ))
    .with_optional(1)
    .mark_partial(),
    define_edit!("jsonb_strip_nulls", &[JSONB], |row, output| strip_nulls(get_document(row, 0)?, output))
        .mark_overflowing(),
    define_text("json_strip_nulls", &[JSON], |row, output| {
        strip_nulls(get_document(row, 0)?.trim_ascii(), output)
    })
    .with_result(JSON)
    .mark_overflowing(),
];

fn get_container<'a>(row: &Row<'a>) -> Result<&'a str> {
    match get_document(row, 0)? {
        document if Kind::from_document(document).is_scalar() => {
            bail!(InvalidArgument, "cannot change a part of a JSON scalar")
        }
        document => Ok(document),
    }
}

/// Starts an entry of the array or object that `output` has open. `name` is quoted, or empty for an element.
fn start_entry(name: &str, output: &mut TextWriter) -> Result<()> {
    if !matches!(output.get_value().last(), Some(b'[' | b'{')) {
        output.push_char(',')?;
    }
    if name.is_empty() { Ok(()) } else { write_normalized(name, output).and_then(|()| output.push_char(':')) }
}

fn write_entry(name: &str, value: &str, output: &mut TextWriter) -> Result<()> {
    start_entry(name, output).and_then(|()| output.push_str(value))
}

fn copy_entries(container: &str, output: &mut TextWriter) -> Result<()> {
    visit_entries(container, &mut |name, value| write_entry(name, value, output))
}

fn concatenate_documents(documents: [&str; 2], output: &mut TextWriter) -> Result<()> {
    let are_objects = documents.map(Kind::from_document) == [Kind::Object; 2];
    output.push_char(if are_objects { '{' } else { '[' })?;
    for document in documents {
        match are_objects || Kind::from_document(document) == Kind::Array {
            true => copy_entries(document, output)?,
            false => write_entry("", document, output)?,
        }
    }
    output.push_char(if are_objects { '}' } else { ']' })
}

/// Writes the brackets of `container`, and between them what `write` does for each entry.
fn map_entries(
    container: &str,
    output: &mut TextWriter,
    write: &dyn Fn(&str, &str, &mut TextWriter) -> Result<()>,
) -> Result<()> {
    output.push_str(&container[..1])?;
    visit_entries(container, &mut |name, value| write(name, value, output))?;
    output.push_str(&container[container.len() - 1..])
}

/// Removes members by their names, or elements that are strings.
fn remove_strings(
    row: &Row,
    is_removed: &dyn Fn(JsonString) -> Result<bool>,
    output: &mut TextWriter,
) -> Result<()> {
    map_entries(get_container(row)?, output, &|name, value, output| match if name.is_empty() {
        value
    } else {
        name
    } {
        text if text.starts_with('"') && is_removed(JsonString::parse(text)?)? => Ok(()),
        _ => write_entry(name, value, output),
    })
}

/// `removed` is a slice of `container`.
fn remove_entry(container: &str, removed: Option<&str>, output: &mut TextWriter) -> Result<()> {
    map_entries(container, output, &|name, value, output| match removed {
        Some(removed) if std::ptr::eq(removed, value) => Ok(()),
        _ => write_entry(name, value, output),
    })
}

/// Sets the entry at the path in the second argument to `replacement` or, with `None`, removes it.
fn edit_path(row: &Row, replacement: Option<&str>, output: &mut TextWriter) -> Result<()> {
    let document = get_container(row)?;
    let creates_entry = replacement.is_some() && row.get_or(3, Row::get_boolean, true);
    // PostgreSQL does not read the path then.
    if matches!(document, "[]" | "{}") && !creates_entry {
        return output.push_str(document);
    }
    let (mut container, mut steps) = (document, row.get_nested(1).iterate_parts().peekable());
    while let Some(step) = steps.next() {
        if step.is_null() {
            bail!(InvalidArgument, "a path element is NULL");
        }
        let (step, kind) = (step.get_bytes(), Kind::from_document(container));
        let step = convert_to_text(&step)?;
        if kind == Kind::Array && step.trim_ascii_start().parse::<i32>().is_err() {
            bail!(InvalidText, "path element {} is not an integer", quote_input(step));
        }
        let entry = find_entry(container, step)?;
        let replaced = match (entry, replacement) {
            _ if kind.is_scalar() => break,
            (Some(entry), _) if steps.peek().is_some() => {
                container = entry;
                continue;
            }
            (Some(entry), Some(_)) => entry,
            _ if steps.peek().is_none() && row.get_or(3, Row::get_boolean, true) => container,
            _ => break,
        };
        let start = replaced.as_ptr().addr() - document.as_ptr().addr();
        output.push_str(&document[..start])?;
        match (entry, replacement) {
            (_, None) => remove_entry(container, entry, output)?,
            (Some(_), Some(value)) => output.push_str(value)?,
            (None, Some(value)) => add_entry(container, step, value, output)?,
        }
        return output.push_str(&document[start + replaced.len()..]);
    }
    output.push_str(document)
}

/// `step` is a new name, or an index before the start or after the end.
fn add_entry(container: &str, step: &str, value: &str, output: &mut TextWriter) -> Result<()> {
    output.push_str(&container[..1])?;
    if container.starts_with('{') {
        write_string(step, output)?;
        write!(output, ":{value}")?;
    } else if step.trim_ascii_start().starts_with('-') {
        output.push_str(value)?;
    } else {
        copy_entries(container, output)?;
        return write_entry("", value, output).and_then(|()| output.push_char(']'));
    }
    copy_entries(container, output)?;
    output.push_str(&container[container.len() - 1..])
}

fn strip_nulls(document: &str, output: &mut TextWriter) -> Result<()> {
    match Kind::from_document(document) {
        Kind::String => write_normalized(document, output),
        kind if kind.is_scalar() => output.push_str(document),
        _ => map_entries(document, output, &|name, value, output| match value {
            "null" if !name.is_empty() => Ok(()),
            _ => start_entry(name, output).and_then(|()| strip_nulls(value, output)),
        }),
    }
}
