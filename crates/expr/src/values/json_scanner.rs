//! Validates JSON, and finds the bounds of its values.
//!
//! Each `skip_` function returns the index after what it skips, or `None` if the text is invalid.

use jiter::Jiter;
use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::{Result, error};

use super::text::build_syntax_error;

pub(crate) const MAX_DEPTH: usize = 200;

/// Validates `document`, and calls `visit` with the quoted name and the document of each member. An element's name is empty.
pub(crate) fn visit_entries<'a>(
    document: &'a str,
    visit: &mut dyn FnMut(&'a str, &'a str) -> Result<()>,
) -> Result<()> {
    let (bytes, mut is_too_deep, mut failure) = (document.as_bytes(), false, None);
    let start = skip_whitespace(bytes, 0);
    let end = match bytes.get(start) {
        Some(b'[' | b'{') => {
            skip_container(bytes, start, 1, &mut is_too_deep, |[name_start, name_end, start, end]| {
                visit(&document[name_start..name_end], &document[start..end])
                    .map_err(|error| failure = Some(error))
                    .ok()
            })
        }
        _ => skip_scalar(bytes, start),
    };
    match end {
        Some(end) if skip_whitespace(bytes, end) == bytes.len() => report_steps(bytes.len()),
        _ if is_too_deep => Err(error!(
            StatementTooComplex,
            "JSON is nested more deeply than the limit of {MAX_DEPTH} levels"
        )),
        _ => Err(failure.unwrap_or_else(|| build_syntax_error("json", document))),
    }
}

/// `visit` gets the bounds of each entry's name and value.
#[inline(always)]
fn skip_container(
    bytes: &[u8],
    start: usize,
    depth: usize,
    is_too_deep: &mut bool,
    mut visit: impl FnMut([usize; 4]) -> Option<()>,
) -> Option<usize> {
    let is_object = bytes[start] == b'{';
    let (closing_bracket, mut index) =
        (if is_object { b'}' } else { b']' }, skip_whitespace(bytes, start + 1));
    if *bytes.get(index)? == closing_bracket {
        return Some(index + 1);
    }
    loop {
        let (name_start, mut name_end) = (index, index);
        if is_object {
            name_end = skip_string(bytes, index)?;
            index = skip_whitespace(bytes, skip_word(bytes, skip_whitespace(bytes, name_end), b":")?);
        }
        let end = match bytes.get(index)? {
            b'[' | b'{' => skip_inner_container(bytes, index, depth + 1, is_too_deep)?,
            _ => skip_scalar(bytes, index)?,
        };
        visit([name_start, name_end, index, end])?;
        index = skip_whitespace(bytes, end);
        match *bytes.get(index)? {
            b',' => index = skip_whitespace(bytes, index + 1),
            byte => return (byte == closing_bracket).then_some(index + 1),
        }
    }
}

fn skip_inner_container(bytes: &[u8], start: usize, depth: usize, is_too_deep: &mut bool) -> Option<usize> {
    *is_too_deep = depth > MAX_DEPTH;
    if *is_too_deep { None } else { skip_container(bytes, start, depth, is_too_deep, |_| Some(())) }
}

#[inline(always)]
fn skip_scalar(bytes: &[u8], start: usize) -> Option<usize> {
    match bytes.get(start)? {
        b'"' => skip_string(bytes, start),
        b't' => skip_word(bytes, start, b"true"),
        b'f' => skip_word(bytes, start, b"false"),
        b'n' => skip_word(bytes, start, b"null"),
        _ => skip_number(bytes, start),
    }
}

#[inline(always)]
fn skip_string(bytes: &[u8], start: usize) -> Option<usize> {
    let end = skip_plain_characters(bytes, skip_word(bytes, start, b"\"")?);
    skip_word(bytes, end, b"\"").or_else(|| skip_escaped_string(bytes, start))
}

/// Stops at a quote, a backslash or a control character.
#[inline(always)]
fn skip_plain_characters(bytes: &[u8], mut index: usize) -> usize {
    let repeat_byte = |byte: u8| u64::from_ne_bytes([byte; 8]);
    // Sets the high bit of the first byte below `limit`, and of none before it.
    let mark_below = |word: u64, limit: u8| word.wrapping_sub(repeat_byte(limit)) & !word & repeat_byte(0x80);
    while let Some(&chunk) = bytes[index..].first_chunk() {
        let word = u64::from_le_bytes(chunk);
        match mark_below(word, b' ')
            | mark_below(word ^ repeat_byte(b'"'), 1)
            | mark_below(word ^ repeat_byte(b'\\'), 1)
        {
            0 => index += 8,
            marks => return index + marks.trailing_zeros() as usize / 8,
        }
    }
    skip_while(bytes, index, |byte| !matches!(byte, ..b' ' | b'"' | b'\\'))
}

#[inline(never)]
fn skip_escaped_string(bytes: &[u8], start: usize) -> Option<usize> {
    let mut parser = Jiter::new(&bytes[start..]);
    parser.known_bytes().ok()?;
    Some(start + parser.current_index())
}

#[inline(always)]
fn skip_number(bytes: &[u8], start: usize) -> Option<usize> {
    let skip_digits =
        |start| Some(skip_while(bytes, start, |byte| byte.is_ascii_digit())).filter(|&end| end > start);
    let mut index = skip_word(bytes, start, b"-").unwrap_or(start);
    index = skip_word(bytes, index, b"0").or_else(|| skip_digits(index))?;
    if bytes.get(index) == Some(&b'.') {
        index = skip_digits(index + 1)?;
    }
    match bytes.get(index) {
        Some(b'e' | b'E') => {
            skip_digits(index + 1 + usize::from(matches!(bytes.get(index + 1), Some(b'+' | b'-'))))
        }
        _ => Some(index),
    }
}

#[inline(always)]
fn skip_word(bytes: &[u8], start: usize, word: &[u8]) -> Option<usize> {
    bytes.get(start..)?.starts_with(word).then_some(start + word.len())
}

#[inline(always)]
fn skip_whitespace(bytes: &[u8], start: usize) -> usize {
    skip_while(bytes, start, |byte| matches!(byte, b' ' | b'\t' | b'\n' | b'\r'))
}

#[inline(always)]
fn skip_while(bytes: &[u8], mut index: usize, is_skipped: impl Fn(u8) -> bool) -> usize {
    while bytes.get(index).is_some_and(|&byte| is_skipped(byte)) {
        index += 1;
    }
    index
}
