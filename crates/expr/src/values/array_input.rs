//! One-dimensional arrays from text, such as `{a,"b c",NULL}`.

use plimsoll_protocol::{Result, error};

use super::text::quote_input;

const SPACES: [char; 6] = [' ', '\t', '\n', '\x0b', '\x0c', '\r'];

/// Returns the text of each element, or `None` for NULL.
pub fn parse_array(text: &str) -> Result<Vec<Option<String>>> {
    let build_error = || error!(InvalidText, "malformed array literal: {}", quote_input(text));
    let body = text.trim_matches(SPACES).strip_prefix('{').and_then(|rest| rest.strip_suffix('}'));
    let mut rest = body.ok_or_else(build_error)?.trim_start_matches(SPACES);
    if rest.starts_with('{') {
        return Err(error!(Unsupported, "arrays of several dimensions are not supported"));
    }
    let mut elements = Vec::new();
    while !rest.is_empty() {
        let (element, tail) = parse_element(rest).ok_or_else(build_error)?;
        elements.push(element);
        rest = match tail
            .trim_start_matches(SPACES)
            .strip_prefix(',')
            .map(|next| next.trim_start_matches(SPACES))
        {
            Some(next) if !next.is_empty() => next,
            None if tail.trim_matches(SPACES).is_empty() => "",
            _ => return Err(build_error()),
        };
    }
    Ok(elements)
}

/// Returns the array element at the start of `text`, and what follows it.
fn parse_element(text: &str) -> Option<(Option<String>, &str)> {
    let Some(quoted) = text.strip_prefix('"') else { return parse_unquoted_element(text) };
    let (mut value, mut characters) = (String::new(), quoted.chars());
    loop {
        match characters.next()? {
            '"' => return Some((Some(value), characters.as_str())),
            '\\' => value.push(characters.next()?),
            character => value.push(character),
        }
    }
}

/// Trailing spaces do not count, and `NULL` is no value, unless they have an escape.
fn parse_unquoted_element(text: &str) -> Option<(Option<String>, &str)> {
    let (mut value, mut characters, mut escaped_length) = (String::new(), text.chars(), 0);
    while !characters.as_str().starts_with(',')
        && let Some(character) = characters.next()
    {
        match character {
            '{' | '}' | '"' => return None,
            '\\' => {
                value.push(characters.next()?);
                escaped_length = value.len();
            }
            _ => value.push(character),
        }
    }
    value.truncate(value.trim_end_matches(SPACES).len().max(escaped_length));
    let is_null = escaped_length == 0 && value.eq_ignore_ascii_case("null");
    (!value.is_empty()).then(|| ((!is_null).then_some(value), characters.as_str()))
}
