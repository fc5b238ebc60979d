//! One-dimensional arrays from text, such as `{a,"b c",NULL}`.

use plimsoll_protocol::{Error, Result, error};

use super::text::quote_input;

pub(crate) const SPACES: [char; 6] = [' ', '\t', '\n', '\x0b', '\x0c', '\r'];

/// Returns the text of each element, or `None` for NULL.
pub fn parse_array(text: &str) -> Result<Vec<Option<String>>> {
    let (mut input, mut elements) = (text.trim_matches(SPACES), Vec::new());
    let result = read_array(&mut input, &mut |input| match input.starts_with('{') {
        true => Err(Some(error!(Unsupported, "arrays of several dimensions are not supported here"))),
        false => read_element(input).map(|element| elements.push(element)).ok_or(None),
    });
    match result {
        Ok(()) if input.is_empty() => Ok(elements),
        Err(Some(error)) if elements.is_empty() => Err(error),
        _ => Err(error!(InvalidText, "malformed array literal: {}", quote_input(text))),
    }
}

/// The error is `None` if the syntax is invalid.
pub(crate) type ParseResult = Result<(), Option<Error>>;

/// Skips the braces and commas of the array at the start of `input`. `read_part` must skip each element.
pub(crate) fn read_array(
    input: &mut &str,
    read_part: &mut dyn FnMut(&mut &str) -> ParseResult,
) -> ParseResult {
    let skip_delimiter = |input: &mut &str, delimiter| {
        let rest = input.trim_start_matches(SPACES).strip_prefix::<char>(delimiter);
        rest.map(|rest| *input = rest.trim_start_matches(SPACES)).ok_or(None)
    };
    skip_delimiter(input, '{')?;
    if !input.starts_with('}') {
        read_part(input)?;
        while skip_delimiter(input, ',').is_ok() {
            read_part(input)?;
        }
    }
    skip_delimiter(input, '}')
}

pub(crate) fn read_element(input: &mut &str) -> Option<Option<String>> {
    let element;
    (element, *input) = parse_element(input)?;
    Some(element)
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
    while !characters.as_str().starts_with([',', '}'])
        && let Some(character) = characters.next()
    {
        match character {
            '{' | '"' => return None,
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
