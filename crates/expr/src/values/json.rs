//! Reads JSON text without building a tree. A *document* is the text of one value.

use plimsoll_protocol::Result;
use plimsoll_protocol::preemption::report_steps;

pub(crate) use super::json_scanner::visit_entries;
use super::json_string::JsonString;
use super::numeric::Numeric;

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

/// Returns whether the valid string `quoted` stands for `text`.
#[inline]
pub(crate) fn has_content(quoted: &str, text: &str) -> Result<bool> {
    let Some(&first_byte) = quoted.as_bytes().get(1) else { return Ok(false) };
    Ok((first_byte == b'\\' || first_byte == text.bytes().next().unwrap_or(b'"'))
        && JsonString::parse(quoted)?.equals_bytes(text.as_bytes()))
}

/// Returns the last member that has `name`.
pub(crate) fn find_member<'a>(document: &'a str, name: &str) -> Result<Option<&'a str>> {
    find_last_member(document, |quoted| has_content(quoted, name))
}

/// `is_match` gets the quoted name of each entry.
fn find_last_member(document: &str, is_match: impl Fn(&str) -> Result<bool>) -> Result<Option<&str>> {
    let mut found = None;
    visit_entries(document, &mut |quoted, value| {
        if is_match(quoted)? {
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
    // The search for a member validates `container` too.
    if Kind::from_document(container) != Kind::Object || !pattern.starts_with("{\"") {
        count_entries(container)?;
    }
    match Kind::from_document(container) {
        Kind::Array if Kind::from_document(pattern).is_scalar() => contains_element(container, pattern),
        _ => contains_value(container.trim_matches([' ', '\t', '\n', '\r']), pattern),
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
        Kind::String => JsonString::parse(container)? == JsonString::parse(pattern)?,
        Kind::Number => Numeric::parse(container)? == Numeric::parse(pattern)?,
        Kind::Array | Kind::Object => {
            let has_entry = |name, value| match name {
                "" => contains_element(container, value),
                _ => {
                    let name = JsonString::parse(name)?;
                    find_last_member(container, |quoted| Ok(JsonString::parse(quoted)? == name))?
                        .map_or(Ok(false), |member| contains_value(member, value))
                }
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
