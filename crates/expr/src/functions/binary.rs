//! Functions of byte strings: lengths, digests and encodings.

use arrow::datatypes::DataType;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use md5::Md5;
use plimsoll_protocol::{Result, bail, error};
use sha2::{Digest, Sha256};

use super::Type::{Bytes, FirstArgument, Text};
use super::{Overload, define_integer, define_text};
use crate::kernels::comparison::get_float_key;
use crate::row::Row;
use crate::text_writer::TextWriter;
use crate::values::text::{parse_hex, quote_input};

/// The bytes in one line of base64 text.
const BASE64_LINE_BYTES: usize = 57;

pub(super) const OVERLOADS: &[Overload] = &[
    define_integer("length", &[Bytes], count_bytes).mark_infallible(),
    define_integer("octet_length", &[Text], count_bytes).mark_infallible(),
    define_integer("octet_length", &[Bytes], count_bytes).mark_infallible(),
    define_integer("bit_length", &[Text], |row| Ok(8 * count_bytes(row)?)).mark_overflowing(),
    define_text("||", &[Bytes, Bytes], |row, output| {
        (0..2).try_for_each(|argument| output.push_bytes(row.get_bytes(argument)))
    })
    .with_result(Bytes)
    .mark_overflowing(),
    define_text("row key", &[FirstArgument], write_row_key)
        .with_result(Bytes)
        .mark_variadic()
        .mark_overflowing(),
    define_text("md5", &[Text], write_md5).mark_overflowing(),
    define_text("md5", &[Bytes], write_md5).mark_overflowing(),
    define_text("sha256", &[Bytes], |row, output| output.push_bytes(&Sha256::digest(row.get_bytes(0))))
        .with_result(Bytes)
        .mark_overflowing(),
    define_text("encode", &[Bytes, Text], |row, output| match is_base64(row.get_text(1))? {
        true => row.get_bytes(0).chunks(BASE64_LINE_BYTES).try_for_each(|line| {
            write!(
                output,
                "{}{}",
                BASE64_STANDARD.encode(line),
                if line.len() == BASE64_LINE_BYTES { "\n" } else { "" }
            )
        }),
        false => output.push_hexadecimal(row.get_bytes(0)),
    })
    .mark_partial_in(&[1]),
    define_text("decode", &[Text, Text], |row, output| match is_base64(row.get_text(1))? {
        true => parse_base64(row.get_text(0), output),
        false => parse_hex(row.get_text(0), output),
    })
    .with_result(Bytes)
    .mark_partial(),
    define_text("convert_to", &[Text, Text], |row, output| {
        require_utf8(row.get_text(1))?;
        output.push_str(row.get_text(0))
    })
    .with_result(Bytes)
    .mark_partial_in(&[1]),
    define_text("convert_from", &[Bytes, Text], |row, output| {
        require_utf8(row.get_text(1))?;
        let text = str::from_utf8(row.get_bytes(0));
        output.push_str(
            text.map_err(|source| error!(InvalidData, "invalid byte sequence for encoding UTF8: {source}"))?,
        )
    })
    .mark_partial(),
];

fn count_bytes(row: &Row) -> Result<i64> {
    Ok(row.get_bytes(0).len() as i64)
}

/// Writes bytes that are equal for two rows if, and only if, the rows are not distinct.
fn write_row_key(row: &Row, output: &mut TextWriter) -> Result<()> {
    (0..row.get_argument_count()).try_for_each(|argument| {
        let mut bytes: &[u8] = &[];
        let number: i128 = match row.get_argument_type(argument) {
            _ if row.is_null(argument) => return output.push_bytes(&[0]),
            DataType::Boolean => row.get_boolean(argument).into(),
            DataType::Decimal128(..) => row.get_decimal(argument).unscaled,
            DataType::Float32 | DataType::Float64 => get_float_key(row.get_float(argument)).into(),
            DataType::Utf8View | DataType::BinaryView => {
                bytes = row.get_bytes(argument);
                bytes.len() as i128
            }
            _ => row.get_integer(argument).into(),
        };
        // The length of `number` in two's complement, which is at least 1, and then those bytes.
        let length = (128 - (number ^ number >> 127).leading_zeros() as usize) / 8 + 1;
        [&[length as u8], &number.to_le_bytes()[..length], bytes]
            .into_iter()
            .try_for_each(|part| output.push_bytes(part))
    })
}

fn write_md5(row: &Row, output: &mut TextWriter) -> Result<()> {
    output.push_hexadecimal(&Md5::digest(row.get_bytes(0)))
}

fn is_base64(encoding: &str) -> Result<bool> {
    if !["base64", "hex"].iter().any(|name| name.eq_ignore_ascii_case(encoding)) {
        bail!(InvalidArgument, "unrecognized encoding {}: use hex or base64", quote_input(encoding));
    }
    Ok(encoding.eq_ignore_ascii_case("base64"))
}

fn require_utf8(encoding: &str) -> Result<()> {
    if !["utf8", "utf-8"].iter().any(|name| name.eq_ignore_ascii_case(encoding)) {
        bail!(Unsupported, "encoding {} is not supported: use UTF8", quote_input(encoding));
    }
    Ok(())
}

fn parse_base64(text: &str, output: &mut TextWriter) -> Result<()> {
    let mut symbols = text.bytes().filter(|byte| !byte.is_ascii_whitespace()).peekable();
    while symbols.peek().is_some() {
        let block: Vec<_> = symbols.by_ref().take(1024).collect();
        let bytes = BASE64_STANDARD
            .decode(block)
            .map_err(|source| error!(InvalidArgument, "invalid base64 data: {source}"))?;
        output.push_bytes(&bytes)?;
    }
    Ok(())
}
