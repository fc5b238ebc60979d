//! LIKE and ILIKE. Matching allocates nothing that depends on the pattern, and never recurses.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, StringViewArray};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::comparison::{ends_with, starts_with};
use memchr::memmem::Finder;
use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::{Result, bail};

use super::Type::{Boolean, Text};
use super::string::convert_character_case;
use super::{Overload, define_boolean, define_text, define_vectorized};
use crate::MAX_ROW_BYTES;
use crate::operand::{Call, Operand};
use crate::row::{Row, RowFunction};

/// The longest pattern that is split into searchers, each of which takes a few hundred bytes.
const MAX_SPLIT_PATTERN_BYTES: usize = 256;

/// A match can take a step for each pair of text and pattern bytes. A longer pattern may therefore meet only a
/// text that is shorter in proportion.
pub(crate) const MAX_UNCHECKED_PATTERN_BYTES: usize = 256;

pub(super) const OVERLOADS: &[Overload] = &[
    define_vectorized("like", &[Text, Text], Boolean, evaluate_like).mark_partial_in(&[1]),
    define_boolean("ilike", &[Text, Text], |row| {
        match_row(row, |left, right| left == right || fold_case(left) == fold_case(right))
    })
    .mark_partial_in(&[1]),
    // Rewrites a pattern that has another escape character, or none, to use the backslash.
    define_text("like_escape", &[Text, Text], |row, output| {
        let escape = parse_escape(row.get_text(1))?;
        let mut is_escaped = false;
        row.get_text(0).chars().try_for_each(|character| {
            let is_literal = std::mem::take(&mut is_escaped);
            is_escaped = !is_literal && Some(character) == escape;
            match character {
                _ if is_escaped => output.push_char('\\'),
                '\\' if !is_literal => output.push_str("\\\\"),
                _ => output.push_char(character),
            }
        })
    })
    .mark_partial_in(&[1]),
];

pub(super) fn parse_escape(text: &str) -> Result<Option<char>> {
    if text.chars().nth(1).is_some() {
        bail!(InvalidEscape, "invalid escape string: it must be empty or one character");
    }
    Ok(text.chars().next())
}

#[inline]
fn fold_case(character: char) -> char {
    match character.is_ascii() {
        true => character.to_ascii_lowercase(),
        false => convert_character_case(character, false),
    }
}

/// A constant pattern whose only wildcard is `%` is matched by substring searches.
fn evaluate_like(call: &Call) -> Result<ArrayRef> {
    let (texts, patterns) = (&call.arguments[0], &call.arguments[1]);
    let pattern = patterns.array.as_string_view().value(0);
    let is_simple = patterns.is_scalar
        && patterns.array.is_valid(0)
        && pattern.len() <= MAX_SPLIT_PATTERN_BYTES
        && !pattern.contains(['_', '\\']);
    let Some((prefix, rest)) = pattern.split_once('%').filter(|_| is_simple) else {
        return RowFunction::Boolean(|row| match_row(row, |left, right| left == right)).build_kernel(true)(
            call,
        );
    };
    let (middle, suffix) = rest.rsplit_once('%').unwrap_or(("", rest));
    let build_scalar =
        |text: &str| Operand { array: Arc::new(StringViewArray::from(vec![text])), is_scalar: true };
    match (prefix, middle, suffix) {
        (_, "", "") => return Ok(Arc::new(starts_with(texts, &build_scalar(prefix))?)),
        ("", "", _) => return Ok(Arc::new(ends_with(texts, &build_scalar(suffix))?)),
        _ => {}
    }
    let finders: Vec<_> = middle.split('%').map(Finder::new).collect();
    let texts = texts.array.as_string_view();
    let bits = BooleanBuffer::collect_bool(call.row_count, |row| {
        let text = texts.value(row);
        let after_prefix = if prefix.is_empty() { Some(text) } else { text.strip_prefix(prefix) };
        let inner = if suffix.is_empty() {
            after_prefix
        } else {
            after_prefix.and_then(|text| text.strip_suffix(suffix))
        };
        let find_all = |inner: &str| {
            finders.iter().try_fold(0, |start, finder| {
                Some(start + finder.find(&inner.as_bytes()[start..])? + finder.needle().len())
            })
        };
        inner.and_then(find_all).is_some()
    });
    Ok(Arc::new(BooleanArray::new(bits, call.combine_nulls())))
}

#[inline]
fn match_row(row: &Row, is_same: impl Fn(char, char) -> bool) -> Result<bool> {
    let (text, pattern) = (row.get_text(0), row.get_text(1));
    if pattern.len() > MAX_UNCHECKED_PATTERN_BYTES
        && text.len() * pattern.len() > MAX_UNCHECKED_PATTERN_BYTES * MAX_ROW_BYTES
    {
        bail!(
            LimitExceeded,
            "a LIKE pattern of {} bytes is too long for a text of {} bytes: the limit on their product is {}",
            pattern.len(),
            text.len(),
            MAX_UNCHECKED_PATTERN_BYTES * MAX_ROW_BYTES
        );
    }
    match text.is_ascii() && pattern.is_ascii() {
        true => match_characters(iterate_ascii(text), iterate_ascii(pattern), pattern.len(), is_same),
        false => match_characters(text.chars(), pattern.chars(), pattern.len(), is_same),
    }
}

fn iterate_ascii(text: &str) -> impl Iterator<Item = char> + Clone {
    text.bytes().map(|byte| char::from(byte & 0x7f))
}

/// On a mismatch, lets the last `%` take one more character. Earlier ones never need to take more.
#[inline]
fn match_characters<I: Iterator<Item = char> + Clone>(
    mut text: I,
    mut pattern: I,
    pattern_bytes: usize,
    is_same: impl Fn(char, char) -> bool,
) -> Result<bool> {
    let mut retry = None;
    loop {
        let is_matched = match pattern.next() {
            Some('%') => {
                if pattern.clone().next().is_none() {
                    return Ok(true);
                }
                retry = Some((text.clone(), pattern.clone()));
                true
            }
            None if text.clone().next().is_none() => return Ok(true),
            None => false,
            Some(symbol) => match (text.next(), symbol) {
                (None, _) => return Ok(false),
                (Some(_), '_') => true,
                (Some(character), '\\') => match pattern.next() {
                    Some(escaped) => is_same(character, escaped),
                    None => bail!(InvalidEscape, "LIKE pattern must not end with escape character"),
                },
                (Some(character), _) => is_same(character, symbol),
            },
        };
        if !is_matched {
            let Some((retry_text, retry_pattern)) = &mut retry else { return Ok(false) };
            report_steps(pattern_bytes)?;
            let first = retry_pattern.clone().next().filter(|symbol| !matches!(symbol, '_' | '\\'));
            retry_text.next();
            while first
                .zip(retry_text.clone().next())
                .is_some_and(|(first, character)| !is_same(character, first))
            {
                retry_text.next();
            }
            (text, pattern) = (retry_text.clone(), retry_pattern.clone());
        }
    }
}
