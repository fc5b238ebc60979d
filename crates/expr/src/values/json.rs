//! Reads JSON text without building a tree. A *document* is the text of one value.

use std::borrow::Cow;

use jiter::Jiter;
use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::{Result, bail};

pub(crate) use super::json_scanner::visit_entries;
use super::numeric::Numeric;
use super::text::build_syntax_error;
use crate::text_writer::TextWriter;

/// In the order of `jsonb`.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(crate) enum Kind {
    Null = 1,
    String,
    Number,
    Boolean,
    Array,
    Object,
}

impl Kind {
    pub fn from_document(document: &str) -> Self {
        match document.trim_ascii_start().as_bytes().first() {
            Some(b'n') => Self::Null,
            Some(b'"') => Self::String,
            Some(b't' | b'f') => Self::Boolean,
            Some(b'[') => Self::Array,
            Some(b'{') => Self::Object,
            _ => Self::Number,
        }
    }

    pub fn get_name(self) -> &'static str {
        ["null", "string", "number", "boolean", "array", "object"][self as usize - 1]
    }

    pub fn is_scalar(self) -> bool {
        self < Self::Array
    }
}

pub(crate) fn count_entries(document: &str) -> Result<usize> {
    let mut entry_count = 0;
    visit_entries(document, &mut |_, _| {
        entry_count += 1;
        Ok(())
    })?;
    Ok(entry_count)
}

/// Returns the content of a valid string.
#[inline]
pub(crate) fn decode_string(quoted: &str) -> Result<Cow<'_, str>> {
    match quoted.bytes().any(|byte| byte == b'\\') {
        true => decode_escapes(quoted).map(Cow::Owned),
        false => Ok(quoted[1..quoted.len() - 1].into()),
    }
}

fn decode_escapes(quoted: &str) -> Result<String> {
    let mut parser = Jiter::new(quoted);
    let text = parser.next_str().map_err(|_| build_syntax_error("json", quoted))?;
    if text.contains('\0') {
        bail!(
            UntranslatableCharacter,
            "unsupported Unicode escape sequence: \\u0000 cannot be converted to text"
        );
    }
    Ok(text.into())
}

pub(crate) fn write_string(text: &str, output: &mut TextWriter) -> Result<()> {
    output.push_char('"')?;
    let mut rest = text;
    while let Some(index) = rest.bytes().position(|byte| matches!(byte, ..b' ' | b'"' | b'\\')) {
        output.push_str(&rest[..index])?;
        output.push_formatted(|bytes| crate::nested::write_json_escape(rest.as_bytes()[index], bytes))?;
        rest = &rest[index + 1..];
    }
    output.push_str(rest)?;
    output.push_char('"')
}

/// Returns whether the valid string `quoted` stands for `text`.
#[inline]
pub(crate) fn has_content(quoted: &str, text: &str) -> Result<bool> {
    let Some(&first_byte) = quoted.as_bytes().get(1) else { return Ok(false) };
    Ok((first_byte == b'\\' || first_byte == text.bytes().next().unwrap_or(b'"'))
        && decode_string(quoted)? == text)
}

/// Returns the last member that has `name`.
pub(crate) fn find_member<'a>(document: &'a str, name: &str) -> Result<Option<&'a str>> {
    let mut found = None;
    visit_entries(document, &mut |quoted, value| {
        if has_content(quoted, name)? {
            found = Some(value);
        }
        Ok(())
    })?;
    Ok(found)
}

/// A negative `index` counts from the end.
pub(crate) fn find_element(document: &str, mut index: i64) -> Result<Option<&str>> {
    if index < 0 {
        index += count_entries(document)? as i64;
    }
    let (mut found, mut indexes) = (None, 0..);
    visit_entries(document, &mut |name, value| {
        if name.is_empty() && indexes.next() == Some(index) {
            found = Some(value);
        }
        Ok(())
    })?;
    Ok(found)
}

/// Returns the entry that one `step` of a path selects: a member's name, or the text of an element's index.
pub(crate) fn find_entry<'a>(document: &'a str, step: &str) -> Result<Option<&'a str>> {
    match Kind::from_document(document) {
        Kind::Array if let Ok(index) = step.trim_ascii_start().parse() => find_element(document, index),
        _ => find_member(document, step),
    }
}

/// Computes `container @> pattern`. No object of `pattern` has a name twice.
pub(crate) fn contains_document(container: &str, pattern: &str) -> Result<bool> {
    count_entries(container)?;
    match Kind::from_document(container) {
        Kind::Array if Kind::from_document(pattern).is_scalar() => contains_element(container, pattern),
        _ => contains_value(container.trim_ascii(), pattern),
    }
}

fn contains_element(array: &str, pattern: &str) -> Result<bool> {
    let mut is_found = false;
    visit_entries(array, &mut |_, element| {
        is_found = is_found || contains_value(element, pattern)?;
        Ok(())
    })?;
    Ok(is_found)
}

fn contains_value(container: &str, pattern: &str) -> Result<bool> {
    // A long string or number is decoded again for each element of an array.
    report_steps(pattern.len())?;
    Ok(match Kind::from_document(pattern) {
        _ if container == pattern => true,
        kind if kind != Kind::from_document(container) => false,
        Kind::Null | Kind::Boolean => false,
        Kind::String => decode_string(container)? == decode_string(pattern)?,
        Kind::Number => Numeric::parse(container)? == Numeric::parse(pattern)?,
        Kind::Array | Kind::Object => {
            let has_entry = |name, value| match name {
                "" => contains_element(container, value),
                _ => find_member(container, &decode_string(name)?)?
                    .map_or(Ok(false), |member| contains_value(member, value)),
            };
            let mut has_all = true;
            visit_entries(pattern, &mut |name, value| {
                has_all = has_all && has_entry(name, value)?;
                Ok(())
            })?;
            has_all
        }
    })
}
