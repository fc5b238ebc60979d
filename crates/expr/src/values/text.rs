//! Booleans, integers, floats and byte strings from text.

use std::num::IntErrorKind;
use std::str::FromStr;

use arrow::datatypes::DataType;
use num_traits::Float;
use plimsoll_protocol::{Error, Result, error};

use crate::text_writer::TextWriter;
use crate::types::get_type_name;

/// Quotes user data for an error message, and shortens it if it is long.
pub(crate) fn quote_input(text: &str) -> String {
    let end = text.floor_char_boundary(100);
    format!("\"{}{}\"", &text[..end], if end < text.len() { "..." } else { "" })
}

pub(crate) fn build_syntax_error(type_name: &str, text: &str) -> Error {
    error!(InvalidText, "invalid input syntax for type {type_name}: {}", quote_input(text))
}

fn build_input_range_error(data_type: &DataType, text: &str) -> Error {
    error!(
        NumericOverflow,
        "value {} is out of range for type {}",
        quote_input(text),
        get_type_name(data_type)
    )
}

pub(crate) fn parse_boolean(text: &str) -> Result<bool> {
    let word = text.trim_ascii();
    let is_prefix_of =
        |name: &str| name.get(..word.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(word));
    match (
        ["true", "yes", "on", "1"].into_iter().any(is_prefix_of),
        ["false", "no", "off", "0"].into_iter().any(is_prefix_of),
    ) {
        (is_true, is_false) if is_true != is_false => Ok(is_true),
        _ => Err(build_syntax_error("boolean", text)),
    }
}

pub(crate) fn parse_integer(text: &str, data_type: &DataType) -> Result<i64> {
    text.trim_ascii().parse::<i64>().map_err(|error| match error.kind() {
        IntErrorKind::PosOverflow | IntErrorKind::NegOverflow => build_input_range_error(data_type, text),
        _ => build_syntax_error(&get_type_name(data_type), text),
    })
}

pub(crate) fn parse_float<T: Float + FromStr>(text: &str, data_type: &DataType) -> Result<T> {
    let value: T =
        text.trim_ascii().parse().map_err(|_| build_syntax_error(&get_type_name(data_type), text))?;
    let mantissa = text.split(['e', 'E']).next().unwrap_or(text);
    if (value.is_infinite() || value.is_zero()) && mantissa.bytes().any(|byte| (b'1'..=b'9').contains(&byte))
    {
        return Err(build_input_range_error(data_type, text));
    }
    Ok(value)
}

pub(crate) fn parse_hex(text: &str, output: &mut TextWriter) -> Result<()> {
    let mut digits =
        text.chars().filter(|digit| !digit.is_ascii_whitespace()).map(|digit| digit.to_digit(16));
    while let Some(high) = digits.next() {
        let (high, low) = high
            .zip(digits.next().flatten())
            .ok_or_else(|| error!(InvalidArgument, "invalid hexadecimal data: {}", quote_input(text)))?;
        output.push_bytes(&[(16 * high + low) as u8])?;
    }
    Ok(())
}

/// Parses the hexadecimal or the escape format of `bytea`.
pub(crate) fn parse_bytes(text: &str, output: &mut TextWriter) -> Result<()> {
    if let Some(digits) = text.strip_prefix("\\x") {
        return parse_hex(digits, output);
    }
    let mut rest = text;
    while let Some((plain, escaped)) = rest.split_once('\\') {
        let octal = escaped.get(..3).and_then(|digits| u8::from_str_radix(digits, 8).ok());
        let (byte, length) = match octal {
            Some(byte) => (byte, 3),
            None if escaped.starts_with('\\') => (b'\\', 1),
            None => return Err(build_syntax_error("bytea", text)),
        };
        output.push_str(plain)?;
        output.push_bytes(&[byte])?;
        rest = &escaped[length..];
    }
    output.push_str(rest)
}
