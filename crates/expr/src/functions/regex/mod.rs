//! Regular expressions. `syntax` translates PostgreSQL's patterns, and `pattern` selects the match that it would.
//!
//! Each thread keeps its last few compiled patterns, so their memory does not grow with queries or calls.
//! The rows of a batch are grouped by pattern, so that each is compiled at most once for the batch.

mod case;
mod pattern;
mod simulation;
mod syntax;

use std::cell::{LazyCell, RefCell};
use std::ops::Range;
use std::str::Chars;

use plimsoll_protocol::preemption::{CHECK_STEP_COUNT, report_steps};
use plimsoll_protocol::{Result, bail};

use self::pattern::Pattern;
use self::syntax::{MAX_GROUP_COUNT, PERL_FLAG, find_letter_blocks};
use super::Type::{Described, Integer, Text};
use super::like::parse_escape;
use super::nested::define_nested;
use super::string::{count_characters, split_after};
use super::{Overload, define_boolean, define_integer, define_text};
use crate::nested::ValueWriter;
use crate::row::Row;
use crate::text_writer::TextWriter;

const CACHED_PATTERN_COUNT: usize = 4;

pub(super) const OVERLOADS: &[Overload] = &[
    define_boolean("~", &[Text, Text], |row| test_match(row, "")).mark_partial_in(&[1]),
    define_boolean("~*", &[Text, Text], |row| test_match(row, "i")).mark_partial_in(&[1]),
    define_boolean("regexp_like", &[Text, Text, Text], |row| {
        test_match(row, row.get_or(2, Row::get_text, ""))
    })
    .with_optional(1)
    .mark_partial_in(&[1, 2]),
    define_text("regexp_replace", &[Text, Text, Text, Text], |row, output| {
        replace_matches(row, Some(0), None, row.get_or(3, Row::get_text, ""), output)
    })
    .with_optional(1)
    .mark_partial_in(&[1, 3]),
    define_text("regexp_replace", &[Text, Text, Text, Integer, Integer, Text], |row, output| {
        let occurrence = match row.get_or(4, Row::get_integer, 1) {
            0 => 0,
            _ => get_positive_argument(row, 4, "n")? as usize,
        };
        replace_matches(row, find_start(row, 3)?, Some(occurrence), row.get_or(5, Row::get_text, ""), output)
    })
    .with_optional(2)
    .mark_partial_in(&[1, 3, 4, 5]),
    define_integer("regexp_count", &[Text, Text, Integer, Text], |row| {
        let start = find_start(row, 2)?;
        apply_pattern(row, row.get_or(3, Row::get_text, ""), |regex| {
            iterate_matches(regex, row, start).map(|found| found.map(|_| 1)).sum()
        })
    })
    .with_optional(2)
    .mark_partial_in(&[1, 2, 3]),
    define_text("regexp_substr", &[Text, Text, Integer, Integer, Text, Integer], |row, output| {
        write_match(row, find_occurrence(row, 4)?, output)
    })
    .with_optional(4)
    .mark_partial_in(&[1, 2, 3, 4, 5]),
    define_text("regexp_extract", &[Text, Text, Integer], |row, output| {
        let group = get_group_argument(row, 2)?;
        let found = apply_pattern(row, PERL_FLAG, |regex| {
            let Some(found) = regex.find_match(row.get_text(0), 0)? else { return Ok(None) };
            regex.find_group(
                row.get_text(0),
                found,
                if group == 1 { regex.group_count.min(1) } else { group },
            )
        })?;
        write_match(row, found, output)
    })
    .with_optional(1)
    .mark_partial_in(&[1, 2]),
    define_integer("regexp_instr", &[Text, Text, Integer, Integer, Integer, Text, Integer], |row| {
        let end_option = row.get_or(4, Row::get_integer, 0);
        if !matches!(end_option, 0 | 1) {
            bail!(InvalidArgument, "invalid value for parameter \"endoption\": {end_option}");
        }
        let get_offset = |found: Range<usize>| if end_option == 0 { found.start } else { found.end };
        Ok(find_occurrence(row, 5)?
            .map_or(0, |found| count_characters(&row.get_text(0)[..get_offset(found)]) + 1))
    })
    .with_optional(5)
    .mark_partial_in(&[1, 2, 3, 4, 5, 6]),
    define_text("substring", &[Text, Text], |row, output| {
        let found = apply_pattern(row, "", |regex| {
            let Some(found) = regex.find_match(row.get_text(0), 0)? else { return Ok(None) };
            regex.find_group(row.get_text(0), found, regex.group_count.min(1))
        })?;
        write_match(row, found, output)
    })
    .mark_partial_in(&[1]),
    define_nested("regexp_match", &[Text, Text, Text], |row, output| {
        write_groups(row, row.get_or(2, Row::get_text, ""), 1, output)
    })
    .with_optional(1)
    .mark_partial_in(&[1, 2]),
    define_nested("regexp_matches list", &[Text, Text, Text], |row, output| {
        let flags = row.get_or(2, Row::get_text, "");
        output.start_list()?;
        write_groups(row, &flags.replace('g', ""), if flags.contains('g') { usize::MAX } else { 1 }, output)?;
        output.end_list()
    })
    .with_result(Described("array<array<text>>"))
    .with_optional(1)
    .mark_partial_in(&[1, 2]),
    define_nested("regexp_split_to_array", &[Text, Text, Text], split_at_matches)
        .with_optional(1)
        .mark_partial_in(&[1, 2]),
    define_text("similar_to_escape", &[Text, Text], translate_similar)
        .with_optional(1)
        .mark_partial_in(&[0, 1]),
];

/// Returns whether the overload's second argument is a regular expression.
pub(super) fn compiles_pattern(overload: &Overload) -> bool {
    overload.name != "similar_to_escape"
        && OVERLOADS.iter().any(|own| (own.name, own.parameters) == (overload.name, overload.parameters))
}

/// Writes an array of the groups of each of the first `match_count` matches. Without groups, it has the whole match.
fn write_groups(row: &Row, flags: &str, match_count: usize, output: &mut ValueWriter) -> Result<()> {
    let text = row.get_text(0);
    apply_pattern(row, flags, |regex| {
        for found in iterate_matches(regex, row, Some(0)).take(match_count) {
            let found = found?;
            output.start_list()?;
            for group in regex.group_count.min(1)..=regex.group_count {
                match regex.find_group(text, found.clone(), group)? {
                    Some(range) => output.write_bytes(text[range].as_bytes())?,
                    None => output.write_null()?,
                }
            }
            output.end_list()?;
        }
        Ok(())
    })
}

fn split_at_matches(row: &Row, output: &mut ValueWriter) -> Result<()> {
    let (text, mut start) = (row.get_bytes(0), 0);
    output.start_list()?;
    apply_pattern(row, row.get_or(2, Row::get_text, ""), |regex| {
        for found in iterate_matches(regex, row, Some(0)) {
            // An empty match does not split at either end, or directly after another match.
            let found = found?;
            if found.start < text.len() && found.end > start {
                output.write_bytes(&text[start..found.start])?;
                start = found.end;
            }
        }
        Ok(())
    })?;
    output.write_bytes(&text[start..])?;
    output.end_list()
}

struct CachedPattern {
    pattern: String,
    flags: String,
    regex: Pattern,
}

thread_local! {
    /// The most recently used pattern is first.
    static CACHE: RefCell<Vec<CachedPattern>> = const { RefCell::new(Vec::new()) };
}

/// Frees this thread's compiled patterns. They are part of a task's scratch, and must not outlive it.
pub fn clear_pattern_cache() {
    CACHE.take();
}

/// Calls `apply` with the row's second argument compiled.
#[inline]
fn apply_pattern<T>(row: &Row, flags: &str, apply: impl FnOnce(&Pattern) -> Result<T>) -> Result<T> {
    let (pattern, letter_blocks) = (row.get_text(1), LazyCell::new(|| find_letter_blocks(row.get_text(0))));
    report_steps(row.get_text(0).len() * pattern.len())?;
    CACHE.with_borrow_mut(|cache| {
        match cache.iter().position(|cached| {
            cached.pattern == pattern
                && cached.flags.bytes().eq(flags.bytes())
                && cached.regex.letter_blocks.is_none_or(|blocks| *letter_blocks & !blocks == 0)
        }) {
            Some(0) => {}
            Some(index) => cache[..=index].rotate_right(1),
            None => {
                report_steps(CHECK_STEP_COUNT)?;
                cache.truncate(CACHED_PATTERN_COUNT - 1);
                let regex = Pattern::compile(pattern, flags, *letter_blocks)?;
                cache
                    .insert(0, CachedPattern { pattern: pattern.to_owned(), flags: flags.to_owned(), regex });
            }
        }
        apply(&cache[0].regex)
    })
}

/// Translates a pattern of SIMILAR TO to a regular expression.
fn translate_similar(row: &Row, output: &mut TextWriter) -> Result<()> {
    let escape = parse_escape(row.get_or(1, Row::get_text, "\\"))?;
    let mut symbols = row.get_text(0).chars();
    output.push_str("^(?:")?;
    while let Some(symbol) = symbols.next() {
        match symbol {
            _ if Some(symbol) == escape => match symbols.next() {
                Some('"') => bail!(Unsupported, "the separator {symbol}\" is not supported in SIMILAR TO"),
                escaped => escaped.map_or(Ok(()), |escaped| write!(output, "\\{escaped}")),
            },
            '%' => output.push_str(".*"),
            '_' => output.push_char('.'),
            '(' => output.push_str("(?:"),
            '.' | '^' | '$' | '\\' => write!(output, "\\{symbol}"),
            '[' => translate_similar_bracket(&mut symbols, escape, output),
            _ => output.push_char(symbol),
        }?;
    }
    output.push_str(")$")
}

/// `symbols` start after the opening bracket. A `]` does not close it if it is first, or ends a class name.
fn translate_similar_bracket(
    symbols: &mut Chars,
    escape: Option<char>,
    output: &mut TextWriter,
) -> Result<()> {
    let rest = symbols.as_str();
    let literal_count =
        ["^]", "]"].iter().find(|prefix| rest.starts_with(**prefix)).map_or(0, |prefix| prefix.len());
    write!(output, "[{}", &rest[..literal_count])?;
    *symbols = rest[literal_count..].chars();
    let mut depth = 1;
    while depth > 0
        && let Some(symbol) = symbols.next()
    {
        match symbol {
            _ if Some(symbol) == escape => {
                symbols.next().map_or(Ok(()), |escaped| write!(output, "\\{escaped}"))
            }
            '\\' => output.push_str("\\\\"),
            _ => {
                depth +=
                    i32::from(symbol == '[' && symbols.as_str().starts_with(':')) - i32::from(symbol == ']');
                output.push_char(symbol)
            }
        }?;
    }
    Ok(())
}

fn test_match(row: &Row, flags: &str) -> Result<bool> {
    apply_pattern(row, flags, |regex| regex.is_match(row.get_text(0)))
}

fn get_positive_argument(row: &Row, argument: usize, name: &str) -> Result<i64> {
    match row.get_or(argument, Row::get_integer, 1) {
        value @ 1.. => Ok(value),
        value => bail!(InvalidArgument, "invalid value for parameter \"{name}\": {value}"),
    }
}

/// Returns the byte offset of the start position in `argument`, unless it is past the end.
fn find_start(row: &Row, argument: usize) -> Result<Option<usize>> {
    let skipped_count = get_positive_argument(row, argument, "start")? - 1;
    let skipped = split_after(row.get_text(0), skipped_count).0;
    Ok((count_characters(skipped) == skipped_count).then_some(skipped.len()))
}

/// An empty match may directly follow another match.
fn iterate_matches(
    regex: &Pattern,
    row: &Row,
    mut start: Option<usize>,
) -> impl Iterator<Item = Result<Range<usize>>> {
    let text = row.get_text(0);
    std::iter::from_fn(move || {
        let found = regex.find_match(text, start.take()?).transpose()?;
        start = found.as_ref().ok().and_then(|found| {
            Some(found.end + if found.is_empty() { text[found.end..].chars().next()?.len_utf8() } else { 0 })
        });
        Some(found)
    })
}

fn get_group_argument(row: &Row, argument: usize) -> Result<usize> {
    match row.get_or(argument, Row::get_integer, 0) {
        group @ ..0 => bail!(InvalidArgument, "invalid value for parameter \"subexpr\": {group}"),
        group if group > MAX_GROUP_COUNT as i64 => {
            bail!(Unsupported, "only the first {MAX_GROUP_COUNT} groups capture")
        }
        group => Ok(group as usize),
    }
}

/// The arguments are the text, pattern, start and occurrence, and from `flags_argument` the flags and group.
fn find_occurrence(row: &Row, flags_argument: usize) -> Result<Option<Range<usize>>> {
    let (start, occurrence) = (find_start(row, 2)?, get_positive_argument(row, 3, "n")?);
    let group = get_group_argument(row, flags_argument + 1)?;
    apply_pattern(row, row.get_or(flags_argument, Row::get_text, ""), |regex| {
        let mut matches = iterate_matches(regex, row, start);
        matches.by_ref().take(occurrence as usize - 1).try_for_each(|skipped| skipped.map(drop))?;
        let Some(found) = matches.next().transpose()? else { return Ok(None) };
        regex.find_group(row.get_text(0), found, if group == 1 { regex.group_count.min(1) } else { group })
    })
}

fn write_match(row: &Row, found: Option<Range<usize>>, output: &mut TextWriter) -> Result<()> {
    found.map_or_else(|| row.return_null(), |found| output.push_str(&row.get_text(0)[found]))
}

/// Replaces the match numbered `occurrence`, or every match if that is 0. With `None`, the flag `g` decides.
fn replace_matches(
    row: &Row,
    start: Option<usize>,
    occurrence: Option<usize>,
    flags: &str,
    output: &mut TextWriter,
) -> Result<()> {
    let (text, occurrence) = (row.get_text(0), occurrence.unwrap_or(usize::from(!flags.contains('g'))));
    apply_pattern(row, flags, |regex| {
        let mut copied_end = 0;
        let match_limit = if occurrence == 0 { usize::MAX } else { occurrence };
        for (index, found) in iterate_matches(regex, row, start).take(match_limit).enumerate() {
            let found = found?;
            if index + 1 < occurrence {
                continue;
            }
            output.push_str(&text[copied_end..found.start])?;
            report_steps(row.get_text(2).len())?;
            copied_end = found.end;
            let (mut rest, groups) =
                (row.get_text(2), LazyCell::new(|| regex.find_groups(text, found.clone())));
            while let Some((plain, escaped)) = rest.split_once('\\') {
                output.push_str(plain)?;
                let (expansion, length) = match escaped.bytes().next() {
                    Some(b'&') => (&text[found.clone()], 1),
                    Some(digit @ b'1'..=b'9') => {
                        let group = groups.as_ref().map_err(Clone::clone)?[usize::from(digit - b'0')].clone();
                        (group.map_or("", |group| &text[group]), 1)
                    }
                    next => ("\\", usize::from(next == Some(b'\\'))),
                };
                output.push_str(expansion)?;
                rest = &escaped[length..];
            }
            output.push_str(rest)?;
        }
        output.push_str(&text[copied_end..])
    })
}
