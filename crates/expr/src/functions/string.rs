//! String functions. Positions and lengths count characters, from 1.

use memchr::memmem;
use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::{Result, bail, error};

use super::Type::{Integer, Text};
use super::{Overload, define_boolean, define_integer, define_text};
use crate::row::Row;
use crate::text_writer::TextWriter;

pub(super) const OVERLOADS: &[Overload] = &[
    define_integer("length", &[Text], |row| Ok(count_characters(row.get_text(0)))).mark_infallible(),
    define_text("||", &[Text, Text], concatenate).mark_overflowing(),
    define_text("concat", &[Text], concatenate).mark_variadic().mark_overflowing(),
    define_text("concat_ws", &[Text, Text], |row, output| {
        if row.is_null(0) {
            return row.return_null();
        }
        let arguments = (1..row.get_argument_count()).filter(|&argument| !row.is_null(argument));
        arguments.enumerate().try_for_each(|(index, argument)| {
            output.push_str(if index > 0 { row.get_text(0) } else { "" })?;
            output.push_str(row.get_text(argument))
        })
    })
    .mark_variadic()
    .mark_overflowing(),
    define_text("format", &[Text], format_arguments).mark_variadic().mark_partial_in(&[0]),
    define_text("upper", &[Text], |row, output| convert_case(row.get_text(0), true, output))
        .mark_infallible(),
    define_text("lower", &[Text], |row, output| convert_case(row.get_text(0), false, output))
        .mark_infallible(),
    define_text("initcap", &[Text], |row, output| {
        let mut is_in_word = false;
        row.get_text(0).chars().try_for_each(|character| {
            let is_first = !std::mem::replace(&mut is_in_word, character.is_alphanumeric());
            output.push_char(convert_character_case(character, is_first))
        })
    })
    .mark_overflowing(),
    define_text("substr", &[Text, Integer, Integer], write_substring).with_optional(1).mark_partial_in(&[2]),
    define_text("substring", &[Text, Integer, Integer], write_substring)
        .with_optional(1)
        .mark_partial_in(&[2]),
    define_text("left", &[Text, Integer], |row, output| {
        output.push_str(split_signed(row.get_text(0), row.get_integer(1), row.get_integer(1) < 0).0)
    })
    .mark_infallible(),
    define_text("right", &[Text, Integer], |row, output| {
        output.push_str(split_signed(row.get_text(0), row.get_integer(1), row.get_integer(1) >= 0).1)
    })
    .mark_infallible(),
    define_text("btrim", &[Text, Text], |row, output| {
        output.push_str(trim_end(row, trim_start(row, row.get_text(0))?)?)
    })
    .with_optional(1)
    .mark_infallible(),
    define_text("ltrim", &[Text, Text], |row, output| output.push_str(trim_start(row, row.get_text(0))?))
        .with_optional(1)
        .mark_infallible(),
    define_text("rtrim", &[Text, Text], |row, output| output.push_str(trim_end(row, row.get_text(0))?))
        .with_optional(1)
        .mark_infallible(),
    define_text("lpad", &[Text, Integer, Text], |row, output| write_padded(row, true, output))
        .with_optional(1)
        .mark_overflowing(),
    define_text("rpad", &[Text, Integer, Text], |row, output| write_padded(row, false, output))
        .with_optional(1)
        .mark_overflowing(),
    define_text("repeat", &[Text, Integer], |row, output| {
        output.push_repeated(row.get_text(0), row.get_integer(1).max(0) as usize)
    })
    .mark_partial_in(&[1]),
    define_text("reverse", &[Text], |row, output| {
        row.get_text(0).chars().rev().try_for_each(|character| output.push_char(character))
    })
    .mark_overflowing(),
    define_text("replace", &[Text, Text, Text], |row, output| {
        let (mut rest, target) = (row.get_text(0), row.get_text(1));
        while let Some(start) = find_text(rest, target).filter(|_| !target.is_empty()) {
            output.push_str(&rest[..start])?;
            output.push_str(row.get_text(2))?;
            rest = &rest[start + target.len()..];
        }
        output.push_str(rest)
    })
    .mark_overflowing(),
    define_text("translate", &[Text, Text, Text], |row, output| {
        let translate = |character| match row.get_text(1).split_once(character) {
            Some((before, _)) => split_after(row.get_text(2), count_characters(before)).1.chars().next(),
            None => Some(character),
        };
        row.get_text(0).chars().try_for_each(|character| {
            report_steps(row.get_text(1).len())?;
            translate(character).map_or(Ok(()), |character| output.push_char(character))
        })
    })
    .mark_overflowing(),
    define_text("overlay", &[Text, Text, Integer, Integer], |row, output| {
        let (text, inserted, start) = (row.get_text(0), row.get_text(1), row.get_integer(2));
        if start < 1 {
            bail!(InvalidSubstring, "negative substring length not allowed");
        }
        let end = (start - 1).saturating_add(row.get_or(3, Row::get_integer, count_characters(inserted)));
        write!(output, "{}{inserted}{}", split_after(text, start - 1).0, split_after(text, end).1)
    })
    .with_optional(1)
    .mark_partial_in(&[2]),
    define_text("split_part", &[Text, Text, Integer], |row, output| {
        output.push_str(find_part(row)?.unwrap_or(""))
    })
    .mark_partial_in(&[2]),
    define_integer("strpos", &[Text, Text], |row| {
        let text = row.get_text(0);
        Ok(find_text(text, row.get_text(1)).map_or(0, |start| count_characters(&text[..start]) + 1))
    })
    .mark_infallible(),
    define_boolean("contains", &[Text, Text], |row| Ok(row.get_text(0).contains(row.get_text(1))))
        .mark_infallible(),
    define_boolean("ends_with", &[Text, Text], |row| Ok(row.get_text(0).ends_with(row.get_text(1))))
        .mark_infallible(),
    define_boolean("starts_with", &[Text, Text], |row| Ok(row.get_text(0).starts_with(row.get_text(1))))
        .mark_infallible(),
    define_integer("ascii", &[Text], |row| Ok(row.get_text(0).chars().next().map_or(0, u32::from).into()))
        .mark_infallible(),
    define_text("chr", &[Integer], |row, output| {
        let code = row.get_integer(0);
        let character =
            u32::try_from(code).ok().and_then(char::from_u32).filter(|&character| character != '\0');
        output.push_char(
            character
                .ok_or_else(|| error!(LimitExceeded, "{code} is not the code of a permitted character"))?,
        )
    })
    .mark_partial(),
    define_text("to_hex", &[Integer], |row, output| match row.get_argument_type(0).primitive_width() {
        Some(8) => write!(output, "{:x}", row.get_integer(0)),
        _ => write!(output, "{:x}", row.get_integer(0) as i32),
    })
    .mark_overflowing(),
    define_text("quote_literal", &[Text], |row, output| write_literal(row.get_text(0), output))
        .mark_overflowing(),
];

#[inline]
pub(super) fn count_characters(text: &str) -> i64 {
    (if text.is_ascii() { text.len() } else { text.chars().count() }) as i64
}

/// Splits `text` after `count` characters, or at the nearer end.
#[inline]
pub(super) fn split_after(text: &str, count: i64) -> (&str, &str) {
    let ascii_length = count.clamp(0, text.len() as i64) as usize;
    if text.as_bytes()[..ascii_length].is_ascii() {
        return text.split_at(ascii_length);
    }
    text.split_at(text.char_indices().nth(ascii_length).map_or(text.len(), |(offset, _)| offset))
}

/// Splits `text` at the magnitude of `count` from one end.
fn split_signed(text: &str, count: i64, is_from_end: bool) -> (&str, &str) {
    let distance = count.saturating_abs();
    split_after(text, if is_from_end { count_characters(text) - distance } else { distance })
}

#[inline]
fn find_text(text: &str, target: &str) -> Option<usize> {
    match target.as_bytes() {
        &[byte] => memchr::memchr(byte, text.as_bytes()),
        bytes => memmem::find(text.as_bytes(), bytes),
    }
}

/// Skips NULL arguments.
fn concatenate(row: &Row, output: &mut TextWriter) -> Result<()> {
    let mut arguments = (0..row.get_argument_count()).filter(|&argument| !row.is_null(argument));
    arguments.try_for_each(|argument| output.push_str(row.get_text(argument)))
}

/// Uses only the mappings of one character to one character, as PostgreSQL does.
pub(super) fn convert_character_case(character: char, is_upper: bool) -> char {
    match is_upper {
        true if character.to_uppercase().len() > 1 => match character {
            // Of the letters whose full upper case is several, only these Greek ones have a single one too.
            'ᾀ'..='ᾯ' => char::from_u32(u32::from(character) | 8).unwrap_or(character),
            'ᾳ' | 'ῃ' | 'ῳ' => char::from_u32(u32::from(character) + 9).unwrap_or(character),
            _ => character,
        },
        true => character.to_uppercase().next().unwrap_or(character),
        false => character.to_lowercase().next().unwrap_or(character),
    }
}

fn convert_case(text: &str, is_upper: bool, output: &mut TextWriter) -> Result<()> {
    if text.is_ascii() {
        return output.push_ascii_case(text, is_upper);
    }
    text.chars().try_for_each(|character| output.push_char(convert_character_case(character, is_upper)))
}

fn write_substring(row: &Row, output: &mut TextWriter) -> Result<()> {
    let skipped_count = row.get_integer(1).saturating_sub(1);
    let rest = split_after(row.get_text(0), skipped_count).1;
    match row.get_or(2, Row::get_integer, i64::MAX) {
        ..0 => bail!(InvalidSubstring, "negative substring length not allowed"),
        count => output.push_str(split_after(rest, count + skipped_count.min(0)).0),
    }
}

fn trim_start<'a>(row: &Row, text: &'a str) -> Result<&'a str> {
    Ok(&text[count_trimmed_bytes(row, text.chars())?..])
}

fn trim_end<'a>(row: &Row, text: &'a str) -> Result<&'a str> {
    Ok(&text[..text.len() - count_trimmed_bytes(row, text.chars().rev())?])
}

/// Returns the bytes of the leading `characters` that occur in the row's second argument.
fn count_trimmed_bytes(row: &Row, characters: impl Iterator<Item = char>) -> Result<usize> {
    let trimmed = row.get_or(1, Row::get_text, " ");
    let is_trimmed = |&character: &char| {
        if trimmed.len() == 1 { trimmed.starts_with(character) } else { trimmed.contains(character) }
    };
    characters
        .take_while(is_trimmed)
        .map(|character| report_steps(trimmed.len()).map(|()| character.len_utf8()))
        .sum()
}

fn write_padded(row: &Row, is_left: bool, output: &mut TextWriter) -> Result<()> {
    let (width, fill) = (row.get_integer(1).max(0), row.get_or(2, Row::get_text, " "));
    let text = split_after(row.get_text(0), width).0;
    let (missing_count, fill_count) = (width - count_characters(text), count_characters(fill).max(1));
    output.push_str(if is_left { "" } else { text })?;
    output.push_repeated(fill, (missing_count / fill_count) as usize)?;
    output.push_str(split_after(fill, missing_count % fill_count).0)?;
    output.push_str(if is_left { text } else { "" })
}

fn find_part<'a>(row: &Row<'a>) -> Result<Option<&'a str>> {
    let (mut rest, delimiter) = (row.get_text(0), row.get_text(1));
    let index = match row.get_integer(2) {
        0 => bail!(InvalidArgument, "field position must not be zero"),
        position if delimiter.is_empty() => return Ok((position.unsigned_abs() == 1).then_some(rest)),
        position @ 1.. => position - 1,
        position => rest.matches(delimiter).count() as i64 + 1 + position,
    };
    for _ in 0..index {
        let Some(start) = find_text(rest, delimiter) else { return Ok(None) };
        rest = &rest[start + delimiter.len()..];
    }
    Ok((index >= 0).then(|| &rest[..find_text(rest, delimiter).unwrap_or(rest.len())]))
}

/// Returns the length of what [`write_literal`] writes.
fn count_literal_characters(text: &str) -> i64 {
    count_characters(text) + 2 + i64::from(text.contains('\\')) + text.matches(['\'', '\\']).count() as i64
}

fn write_literal(text: &str, output: &mut TextWriter) -> Result<()> {
    output.push_str(if text.contains('\\') { "E'" } else { "'" })?;
    for character in text.chars() {
        output.push_repeated(
            character.encode_utf8(&mut [0; 4]),
            1 + usize::from(matches!(character, '\'' | '\\')),
        )?;
    }
    output.push_char('\'')
}

/// Expands `%[position$][-][width]s`, `%L` and `%%`.
fn format_arguments(row: &Row, output: &mut TextWriter) -> Result<()> {
    if row.is_null(0) {
        return row.return_null();
    }
    let (mut rest, mut argument) = (row.get_text(0), 0);
    while let Some((plain, specifier)) = rest.split_once('%') {
        output.push_str(plain)?;
        let (options, after) = specifier
            .split_at(specifier.find(|symbol| !matches!(symbol, '0'..='9' | '$' | '-')).unwrap_or(0));
        let (position, width) = options.split_once('$').unwrap_or(("", options));
        let kind = after.chars().next().filter(|kind| "sL%".contains(*kind));
        let kind = kind
            .ok_or_else(|| error!(InvalidArgument, "format() supports only the specifiers %s, %L and %%"))?;
        rest = &after[1..];
        if kind == '%' {
            output.push_char('%')?;
            continue;
        }
        argument = position.parse().unwrap_or(argument + 1);
        if !(1..row.get_argument_count()).contains(&argument) {
            bail!(InvalidArgument, "too few arguments for format()");
        }
        let text = (!row.is_null(argument)).then(|| row.get_text(argument));
        let width = width.parse::<i32>().unwrap_or(0);
        let length = match (kind, text) {
            ('L', Some(text)) => count_literal_characters(text),
            ('L', None) => "NULL".len() as i64,
            _ => count_characters(text.unwrap_or("")),
        };
        let padding_count = (i64::from(width).abs() - length).max(0) as usize;
        output.push_repeated(" ", if width > 0 { padding_count } else { 0 })?;
        match (kind, text) {
            ('L', Some(text)) => write_literal(text, output),
            ('L', None) => output.push_str("NULL"),
            _ => output.push_str(text.unwrap_or("")),
        }?;
        output.push_repeated(" ", if width < 0 { padding_count } else { 0 })?;
    }
    output.push_str(rest)
}
