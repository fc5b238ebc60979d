//! The operators and functions that read parts of a document.

use arrow::datatypes::DataType;
use plimsoll_page::KeyLayout;
use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::{Result, bail};

use super::{JSON, JSONB, TEXT_ARRAY, convert_to_text, get_document, is_jsonb, require_kind, write_document};
use crate::functions::Type::{Described, Integer, Text};
use crate::functions::nested::define_nested;
use crate::functions::{Overload, define_boolean, define_integer, define_text};
use crate::nested::{Parts, ValueWriter};
use crate::row::Row;
use crate::text_writer::{TextBudget, TextWriter};
use crate::values::json::{
    Kind, contains_document, count_entries, find_element, find_entry, find_member, has_content, visit_entries,
};
use crate::values::json_string::JsonString;
use crate::values::jsonb::{write_jsonb, write_normalized};
use crate::values::text::quote_input;

/// These validate their first argument and normalize their result, so they can skip a cast of that argument from `text`.
pub(crate) const VALIDATING_OVERLOADS: &[Overload] = &[
    define_text("->", &[JSON, Text], extract_document).with_result(JSON).mark_overflowing(),
    define_text("->>", &[JSON, Text], |row, output| extract_text(row, false, output)).mark_overflowing(),
    define_text("->", &[JSON, Integer], extract_document).with_result(JSON).mark_overflowing(),
    define_text("->>", &[JSON, Integer], |row, output| extract_text(row, false, output)).mark_overflowing(),
    define_text("#>", &[JSON, TEXT_ARRAY], extract_document).with_result(JSON).mark_overflowing(),
    define_text("#>>", &[JSON, TEXT_ARRAY], |row, output| extract_text(row, false, output))
        .mark_overflowing(),
    define_text("->", &[JSONB, Text], extract_document).with_result(JSONB).mark_overflowing(),
    define_text("->>", &[JSONB, Text], |row, output| extract_text(row, true, output)).mark_overflowing(),
    define_text("->", &[JSONB, Integer], extract_document).with_result(JSONB).mark_overflowing(),
    define_text("->>", &[JSONB, Integer], |row, output| extract_text(row, true, output)).mark_overflowing(),
    define_text("#>", &[JSONB, TEXT_ARRAY], extract_document).with_result(JSONB).mark_overflowing(),
    define_text("#>>", &[JSONB, TEXT_ARRAY], |row, output| extract_text(row, true, output))
        .mark_overflowing(),
    // As `text`, the part is not normalized.
    define_text("get jsonb part", &[JSONB, Text], extract_raw_part).mark_overflowing(),
    define_text("get jsonb part", &[JSONB, Integer], extract_raw_part).mark_overflowing(),
    define_text("get jsonb part", &[JSONB, TEXT_ARRAY], extract_raw_part).mark_overflowing(),
    define_boolean("@>", &[JSONB, JSONB], |row| {
        contains_document(get_document(row, 0)?, get_document(row, 1)?)
    })
    .mark_overflowing(),
    define_boolean("?", &[JSONB, Text], |row| has_string(get_document(row, 0)?, row.get_bytes(1)))
        .mark_overflowing(),
];

pub(crate) const OVERLOADS: &[Overload] = &[
    define_boolean("<@", &[JSONB, JSONB], |row| {
        contains_document(get_document(row, 1)?, get_document(row, 0)?)
    })
    .mark_overflowing(),
    define_boolean("?|", &[JSONB, TEXT_ARRAY], |row| has_strings(row, false)).mark_overflowing(),
    define_boolean("?&", &[JSONB, TEXT_ARRAY], |row| has_strings(row, true)).mark_overflowing(),
    define_text("get json scalar", &[JSON], |row, output| match get_document(row, 0)? {
        document if Kind::from_document(document).is_scalar() => write_text(row, document, output),
        _ => row.return_null(),
    })
    .mark_overflowing(),
    define_nested("parse json path", &[Text], parse_path).mark_partial(),
    define_text("json_typeof", &[JSON], write_kind).mark_overflowing(),
    define_integer("json_array_length", &[JSON], count_elements).mark_partial(),
    define_nested("json_object_keys list", &[JSON], list_names).mark_partial(),
    define_nested("json_array_elements list", &[JSON], |row, output| {
        list_entries(row, Kind::Array, false, output)
    })
    .with_result(Described("array<json>"))
    .mark_partial(),
    define_nested("json_array_elements_text list", &[JSON], |row, output| {
        list_entries(row, Kind::Array, true, output)
    })
    .mark_partial(),
    define_nested("json_each list", &[JSON], |row, output| list_entries(row, Kind::Object, false, output))
        .with_result(Described("array<struct<key:text,value:json>>"))
        .mark_partial(),
    define_nested("json_each_text list", &[JSON], |row, output| {
        list_entries(row, Kind::Object, true, output)
    })
    .with_result(Described("array<struct<key:text,value:text>>"))
    .mark_partial(),
    define_text("jsonb_typeof", &[JSONB], write_kind).mark_overflowing(),
    define_integer("jsonb_array_length", &[JSONB], count_elements).mark_partial(),
    define_nested("jsonb_object_keys list", &[JSONB], list_names).mark_partial(),
    define_nested("jsonb_array_elements list", &[JSONB], |row, output| {
        list_entries(row, Kind::Array, false, output)
    })
    .with_result(Described("array<jsonb>"))
    .mark_partial(),
    define_nested("jsonb_array_elements_text list", &[JSONB], |row, output| {
        list_entries(row, Kind::Array, true, output)
    })
    .mark_partial(),
    define_nested("jsonb_each list", &[JSONB], |row, output| list_entries(row, Kind::Object, false, output))
        .with_result(Described("array<struct<key:text,value:jsonb>>"))
        .mark_partial(),
    define_nested("jsonb_each_text list", &[JSONB], |row, output| {
        list_entries(row, Kind::Object, true, output)
    })
    .with_result(Described("array<struct<key:text,value:text>>"))
    .mark_partial(),
];

/// Returns the part of the first argument that the second selects: by a name, an index or a path.
#[inline]
fn find_part<'a>(row: &Row<'a>, is_jsonb: bool) -> Result<Option<&'a str>> {
    let document = get_document(row, 0)?;
    match row.get_argument_type(1) {
        DataType::Utf8View => find_member(document, row.get_text(1)),
        DataType::Struct(_) => find_path(document, row.get_nested(1).iterate_parts(), is_jsonb),
        // In PostgreSQL, a `jsonb` scalar is an array of itself.
        _ if is_jsonb
            && Kind::from_document(document).is_scalar()
            && matches!(row.get_integer(1), -1 | 0) =>
        {
            count_entries(document).map(|_| Some(document.trim_ascii()))
        }
        _ => find_element(document, row.get_integer(1)),
    }
}

/// Of members with equal names, a `jsonb` has only the last. In a `json`, the last that has the rest of the path counts.
fn find_path<'a>(document: &'a str, mut steps: Parts, is_jsonb: bool) -> Result<Option<&'a str>> {
    let step = match steps.next() {
        Some(step) if !step.is_null() => step.get_bytes(),
        step => {
            // PostgreSQL keeps the whitespace before a `json` that is a scalar.
            let keeps_whitespace = !is_jsonb && Kind::from_document(document).is_scalar();
            let part = if keeps_whitespace { document.trim_ascii_end() } else { document.trim_ascii() };
            return count_entries(document).map(|_| step.is_none().then_some(part));
        }
    };
    // Each member that repeats a name reads the next step again.
    report_steps(step.len())?;
    let (step, mut found) = (convert_to_text(&step)?, None);
    if is_jsonb || Kind::from_document(document) != Kind::Object {
        return find_entry(document, step)?.map_or(Ok(None), |entry| find_path(entry, steps, is_jsonb));
    }
    visit_entries(document, &mut |name, value| {
        if has_content(name, step)? {
            found = find_path(value, steps.clone(), is_jsonb)?.or(found);
        }
        Ok(())
    })?;
    Ok(found)
}

fn extract_document(row: &Row, output: &mut TextWriter) -> Result<()> {
    find_part(row, is_jsonb(row.result_type))?
        .map_or_else(|| row.return_null(), |part| write_document(row, part, output))
}

fn extract_raw_part(row: &Row, output: &mut TextWriter) -> Result<()> {
    find_part(row, true)?.map_or_else(|| row.return_null(), |part| output.push_str(part))
}

fn extract_text(row: &Row, normalizes: bool, output: &mut TextWriter) -> Result<()> {
    match find_part(row, normalizes)? {
        Some(part) if normalizes && Kind::from_document(part) > Kind::String => {
            write_normalized(part, output)
        }
        Some(part) => write_text(row, part, output),
        None => row.return_null(),
    }
}

fn write_text(row: &Row, document: &str, output: &mut TextWriter) -> Result<()> {
    match Kind::from_document(document) {
        Kind::Null => row.return_null(),
        Kind::String => JsonString::parse(document.trim_ascii_start())?.write_content(output),
        _ => output.push_str(document),
    }
}

/// Returns whether `expected` is a member's name, an element, or `document` itself.
fn has_string(document: &str, expected: &[u8]) -> Result<bool> {
    let is_expected =
        |text: &str| Ok(text.starts_with('"') && JsonString::parse(text)?.equals_bytes(expected));
    let mut is_found = false;
    visit_entries(document, &mut |name, value| {
        is_expected(if name.is_empty() { value } else { name }).map(|is_equal| is_found |= is_equal)
    })?;
    Ok(is_found || is_expected(document.trim_ascii())?)
}

fn has_strings(row: &Row, needs_all: bool) -> Result<bool> {
    let document = get_document(row, 0)?;
    for expected in row.get_nested(1).iterate_parts().filter(|expected| !expected.is_null()) {
        if has_string(document, &expected.get_bytes())? != needs_all {
            return Ok(!needs_all);
        }
    }
    Ok(needs_all)
}

fn write_kind(row: &Row, output: &mut TextWriter) -> Result<()> {
    output.push_str(Kind::from_document(get_document(row, 0)?).get_name())
}

fn count_elements(row: &Row) -> Result<i64> {
    Ok(count_entries(require_kind(row, Kind::Array, "get the array length of")?)? as i64)
}

fn list_names(row: &Row, output: &mut ValueWriter) -> Result<()> {
    let object = require_kind(row, Kind::Object, "list the keys of")?;
    output.start_list()?;
    visit_entries(object, &mut |name, _| JsonString::parse(name)?.write_value(output))?;
    output.end_list()
}

/// Lists the elements of an array, or the names and values of an object.
fn list_entries(row: &Row, kind: Kind, is_text: bool, output: &mut ValueWriter) -> Result<()> {
    let document = require_kind(
        row,
        kind,
        if kind == Kind::Array { "extract elements from" } else { "extract members from" },
    )?;
    let write_value = |value: &str, output: &mut ValueWriter| match Kind::from_document(value) {
        Kind::Null if is_text => output.write_null(),
        Kind::String if is_text => JsonString::parse(value)?.write_value(output),
        _ if !is_text && is_jsonb(row.get_argument_type(0)) => {
            write_jsonb_part(value, row.get_bytes(0).len(), output)
        }
        _ => output.write_bytes(value.as_bytes()),
    };
    output.start_list()?;
    visit_entries(document, &mut |name, value| {
        if name.is_empty() {
            return write_value(value, output);
        }
        output.start_list()?;
        JsonString::parse(name)?.write_value(output)?;
        write_value(value, output)?;
        output.end_list()
    })?;
    output.end_list()
}

/// `document` is part of a `jsonb` of `container_bytes`.
fn write_jsonb_part(document: &str, container_bytes: usize, output: &mut ValueWriter) -> Result<()> {
    // Neither the key nor the index of the members has over 6 bytes for one of the text, and a buffer grows by doubling.
    let max_bytes = 2 * container_bytes.min(7 * document.len()) + 6 * document.len() + 2048;
    output.reserve_temporary(max_bytes)?;
    let budget = TextBudget::new(max_bytes);
    let mut encoded = TextWriter::new(0, &budget);
    write_jsonb(document, &mut encoded)?;
    output.write_tagged(KeyLayout::BeforeDetails, encoded.get_value())
}

/// Lists the steps of a path such as `$.items[0]["unit price"]`.
fn parse_path(row: &Row, output: &mut ValueWriter) -> Result<()> {
    let mut rest = row.get_text(0).strip_prefix('$');
    output.start_list()?;
    while rest != Some("") {
        let Some((step, remainder)) = rest.and_then(split_step) else {
            bail!(
                Unsupported,
                "JSON path {} is not supported: write $ and then names and indexes",
                quote_input(row.get_text(0))
            );
        };
        output.write_bytes(step.as_bytes())?;
        rest = Some(remainder);
    }
    output.end_list()
}

fn split_step(path: &str) -> Option<(&str, &str)> {
    for (start, end) in [(".\"", "\""), ("[\"", "\"]"), ("['", "']")] {
        if let Some(rest) = path.strip_prefix(start) {
            return rest.split_once(end).filter(|(name, _)| !name.contains('\\'));
        }
    }
    if let Some(rest) = path.strip_prefix('[') {
        return rest.split_once(']').filter(|(index, _)| index.parse::<i64>().is_ok());
    }
    let rest = path.strip_prefix('.')?;
    Some(rest.split_at(rest.find(['.', '[']).unwrap_or(rest.len())))
        .filter(|(name, _)| !name.is_empty() && !name.contains('*'))
}
