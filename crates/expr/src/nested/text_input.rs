//! Parses PostgreSQL's notation for arrays and records, into values whose leaves are text.

use plimsoll_protocol::{Result, error};

use super::ValueWriter;
use crate::SqlType;
use crate::values::array_input::{ParseResult, SPACES, read_array, read_element};
use crate::values::text::quote_input;

/// Writes `text` as a value of `sql_type`, which has no map.
pub(super) fn parse_value(text: &str, sql_type: &SqlType, output: &mut ValueWriter) -> Result<()> {
    let mut input = text.trim_start_matches(SPACES);
    let (result, kind) = match sql_type {
        SqlType::Array(element_type) => (parse_array(&mut input, element_type, output), "array"),
        SqlType::Struct(fields) => (parse_record(&mut input, fields, output), "record"),
        _ => return output.write_bytes(text.as_bytes()),
    };
    match result {
        Ok(()) if input.trim_start_matches(SPACES).is_empty() => Ok(()),
        Err(Some(error)) => Err(error),
        _ => Err(error!(InvalidText, "malformed {kind} literal: {}", quote_input(text))),
    }
}

fn parse_array(input: &mut &str, element_type: &SqlType, output: &mut ValueWriter) -> ParseResult {
    output.start_list()?;
    let mut is_first = true;
    read_array(input, &mut |input| match element_type {
        SqlType::Array(inner_type) if input.starts_with('{') => parse_array(input, inner_type, output),
        _ if std::mem::take(&mut is_first) && input.starts_with('{') => Err(Some(error!(
            UnsupportedValue,
            "an array literal with more dimensions than its column or type is not supported"
        ))),
        _ => match read_element(input).ok_or(None)? {
            None => Ok(output.write_null()?),
            Some(text) => Ok(parse_value(&text, element_type, output)?),
        },
    })?;
    Ok(output.end_list()?)
}

fn parse_record(input: &mut &str, fields: &[(String, SqlType)], output: &mut ValueWriter) -> ParseResult {
    let mut characters = input.strip_prefix('(').ok_or(None)?.chars();
    output.start_list()?;
    for (index, (_, field_type)) in fields.iter().enumerate() {
        let delimiter = if index + 1 == fields.len() { ')' } else { ',' };
        let is_null = characters.as_str().starts_with(delimiter);
        let (mut text, mut is_quoted) = (String::new(), false);
        loop {
            match characters.next().ok_or(None)? {
                '\\' => text.push(characters.next().ok_or(None)?),
                '"' if is_quoted && characters.as_str().starts_with('"') => text.extend(characters.next()),
                '"' => is_quoted = !is_quoted,
                character if character == delimiter && !is_quoted => break,
                ',' | ')' if !is_quoted => return Err(None),
                character => text.push(character),
            }
        }
        if is_null { output.write_null()? } else { parse_value(&text, field_type, output)? }
    }
    *input = characters.as_str();
    Ok(output.end_list()?)
}
