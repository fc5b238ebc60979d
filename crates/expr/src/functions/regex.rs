//! Regular expressions. PostgreSQL's syntax is translated for the `regex` crate, which matches in linear time.
//!
//! Each thread keeps its last few compiled patterns, so their memory does not grow with queries or calls.

use std::cell::RefCell;

use plimsoll_protocol::{Result, bail, error};
use regex::{Match, Regex, RegexBuilder};

use super::Type::{Integer, Text};
use super::like::parse_escape;
use super::string::{count_characters, split_after};
use super::{Overload, define_boolean, define_integer, define_text};
use crate::row::Row;
use crate::text_writer::TextWriter;
use crate::values::text::quote_input;

const MAX_PATTERN_BYTES: usize = 4 << 10;
/// The limit on a compiled program, and on its cache of automaton states.
const MAX_PROGRAM_BYTES: usize = 128 << 10;
/// Later groups do not capture. A search needs memory in proportion to groups times states.
const MAX_GROUP_COUNT: usize = 9;
const CACHED_PATTERN_COUNT: usize = 4;

pub(super) const OVERLOADS: &[Overload] = &[
    define_boolean("~", &[Text, Text], |row| test_match(row, "")),
    define_boolean("~*", &[Text, Text], |row| test_match(row, "i")),
    define_boolean("regexp_like", &[Text, Text, Text], |row| {
        test_match(row, row.get_or(2, Row::get_text, ""))
    })
    .with_optional(1),
    define_text("regexp_replace", &[Text, Text, Text, Text], |row, output| {
        replace_matches(row, Some(0), None, row.get_or(3, Row::get_text, ""), output)
    })
    .with_optional(1),
    define_text("regexp_replace", &[Text, Text, Text, Integer, Integer, Text], |row, output| {
        let occurrence = match row.get_or(4, Row::get_integer, 1) {
            0 => 0,
            _ => get_positive_argument(row, 4, "n")? as usize,
        };
        replace_matches(row, find_start(row, 3)?, Some(occurrence), row.get_or(5, Row::get_text, ""), output)
    })
    .with_optional(2),
    define_integer("regexp_count", &[Text, Text, Integer, Text], |row| {
        let start = find_start(row, 2)?;
        apply_pattern(row, row.get_or(3, Row::get_text, ""), |regex| {
            Ok(start.map_or(0, |start| iterate_matches(regex, row, start).count()) as i64)
        })
    })
    .with_optional(2),
    define_text("regexp_substr", &[Text, Text, Integer, Integer, Text, Integer], |row, output| {
        write_match(row, find_occurrence(row, 4)?, output)
    })
    .with_optional(4),
    define_integer("regexp_instr", &[Text, Text, Integer, Integer, Integer, Text, Integer], |row| {
        let get_offset =
            |found: Match| if row.get_or(4, Row::get_integer, 0) == 0 { found.start() } else { found.end() };
        Ok(find_occurrence(row, 5)?
            .map_or(0, |found| count_characters(&row.get_text(0)[..get_offset(found)]) + 1))
    })
    .with_optional(5),
    define_text("substring", &[Text, Text], |row, output| {
        let found = apply_pattern(row, "", |regex| {
            Ok(find_group(regex, row.get_text(0), 0, usize::from(regex.captures_len() > 1)))
        })?;
        write_match(row, found, output)
    }),
    define_text("similar_to_escape", &[Text, Text], translate_similar).with_optional(1),
];

struct CachedPattern {
    pattern: String,
    flags: String,
    regex: Regex,
}

thread_local! {
    /// The most recently used pattern is first.
    static CACHE: RefCell<Vec<CachedPattern>> = const { RefCell::new(Vec::new()) };
}

/// Calls `apply` with the row's second argument compiled.
#[inline]
fn apply_pattern<T>(row: &Row, flags: &str, apply: impl FnOnce(&Regex) -> Result<T>) -> Result<T> {
    let pattern = row.get_text(1);
    CACHE.with_borrow_mut(|cache| {
        match cache
            .iter()
            .position(|cached| cached.pattern == pattern && cached.flags.bytes().eq(flags.bytes()))
        {
            Some(0) => {}
            Some(index) => cache[..=index].rotate_right(1),
            None => {
                cache.truncate(CACHED_PATTERN_COUNT - 1);
                let regex = compile_pattern(pattern, flags)?;
                cache
                    .insert(0, CachedPattern { pattern: pattern.to_owned(), flags: flags.to_owned(), regex });
            }
        }
        apply(&cache[0].regex)
    })
}

fn compile_pattern(pattern: &str, flags: &str) -> Result<Regex> {
    if pattern.len() + flags.len() > MAX_PATTERN_BYTES {
        bail!(
            InvalidRegex,
            "a regular expression of {} bytes exceeds the limit of {MAX_PATTERN_BYTES}",
            pattern.len()
        );
    }
    if let Some(flag) = flags.chars().find(|flag| !"cgimnpqswx".contains(*flag)) {
        bail!(InvalidArgument, "invalid regular expression option: \"{flag}\"");
    }
    let get_last_flag = |choices: &str| flags.chars().rfind(|flag| choices.contains(*flag));
    let newline_flag = get_last_flag("mnpsw").unwrap_or('s');
    let dot_matches_newline = "sw".contains(newline_flag);
    let translated = if flags.contains('q') {
        regex::escape(pattern)
    } else {
        translate_pattern(pattern, dot_matches_newline)?
    };
    let result = RegexBuilder::new(&translated)
        .case_insensitive(get_last_flag("ci") == Some('i'))
        .dot_matches_new_line(dot_matches_newline)
        .multi_line("mnw".contains(newline_flag))
        .ignore_whitespace(flags.contains('x'))
        .size_limit(MAX_PROGRAM_BYTES)
        .dfa_size_limit(MAX_PROGRAM_BYTES)
        .nest_limit(50)
        .build();
    result.map_err(|source| {
        let reason = source.to_string();
        let reason = reason.rsplit("error: ").next().unwrap_or(&reason);
        error!(InvalidRegex, "invalid regular expression {}: {reason}", quote_input(pattern))
    })
}

/// Character classes become ASCII, as they are in PostgreSQL's C locale.
fn translate_escape(symbol: char) -> Result<Option<&'static str>> {
    Ok(Some(match symbol {
        'd' => "[0-9]",
        'D' => "[^0-9]",
        's' => "[[:space:]]",
        'S' => "[^[:space:]]",
        'w' => "[[:word:]]",
        'W' => "[^[:word:]]",
        'm' => r"(?-u:\b{start})",
        'M' => r"(?-u:\b{end})",
        'y' => r"(?-u:\b)",
        'Y' => r"(?-u:\B)",
        'Z' => r"\z",
        'b' => r"\x08",
        'B' => r"\\",
        'e' => r"\x1b",
        '<' => "<",
        '>' => ">",
        '1'..='9' => bail!(Unsupported, "back references in regular expressions are not supported"),
        _ if symbol.is_alphanumeric() && !"AUafnrtuvx".contains(symbol) => {
            bail!(InvalidRegex, "invalid regular expression: invalid escape \\{symbol}")
        }
        _ => return Ok(None),
    }))
}

/// A negated bracket matches a newline only if the dot does.
fn translate_pattern(pattern: &str, dot_matches_newline: bool) -> Result<String> {
    let mut translated = String::new();
    let (mut symbols, mut group_count) = (pattern.chars(), 0);
    let mut bracket_start = None;
    while let Some(symbol) = symbols.next() {
        let rest = symbols.as_str();
        match (symbol, bracket_start) {
            ('\\', _) => match symbols.next() {
                Some(escaped) => match translate_escape(escaped)? {
                    Some(translation) => translated.push_str(translation),
                    None => translated.extend(['\\', escaped]),
                },
                None => bail!(InvalidRegex, "invalid regular expression: it ends with a backslash"),
            },
            ('[', None) => {
                translated.push('[');
                if rest.starts_with('^') {
                    translated.extend(symbols.next());
                    translated.push_str(if dot_matches_newline { "" } else { r"\n" });
                }
                bracket_start = Some(translated.len());
            }
            ('[', Some(_)) if rest.starts_with(['.', '=']) => {
                bail!(
                    Unsupported,
                    "collating elements and equivalence classes in regular expressions are not supported"
                )
            }
            // The `regex` crate takes `--` for a set difference.
            ('-', Some(start))
                if translated.len() == start || translated.ends_with('-') && !translated.ends_with(r"\-") =>
            {
                translated.push_str(r"\-")
            }
            ('[', Some(_)) if rest.starts_with(':') && rest.contains(":]") => {
                let (name, after) = rest.split_once(":]").unwrap_or_default();
                translated.extend(["[", name, ":]"]);
                symbols = after.chars();
            }
            (']', Some(start)) if translated.len() > start => {
                translated.push(']');
                bracket_start = None;
            }
            ('[' | ']' | '&' | '~' | '#' | ' ', Some(_)) => translated.extend(['\\', symbol]),
            ('{', None) if !rest.starts_with(|next: char| next.is_ascii_digit()) => {
                translated.push_str(r"\{")
            }
            ('(', None) if !rest.starts_with('?') => {
                group_count += 1;
                translated.push_str(if group_count > MAX_GROUP_COUNT { "(?:" } else { "(" });
            }
            ('(', None) if rest[1..].starts_with(['=', '!', '<', 'P']) => {
                bail!(Unsupported, "lookahead and lookbehind in regular expressions are not supported")
            }
            _ => translated.push(symbol),
        }
    }
    Ok(translated)
}

/// Translates a pattern of SIMILAR TO to a regular expression.
fn translate_similar(row: &Row, output: &mut TextWriter) -> Result<()> {
    let escape = parse_escape(row.get_or(1, Row::get_text, "\\"))?;
    let (mut symbols, mut is_in_bracket) = (row.get_text(0).chars(), false);
    output.push_str("^(?:")?;
    while let Some(symbol) = symbols.next() {
        match symbol {
            _ if Some(symbol) == escape => {
                symbols.next().map_or(Ok(()), |escaped| write!(output, "\\{escaped}"))
            }
            '\\' => output.push_str("\\\\"),
            '%' if !is_in_bracket => output.push_str(".*"),
            '_' if !is_in_bracket => output.push_char('.'),
            '(' if !is_in_bracket => output.push_str("(?:"),
            '.' | '^' | '$' if !is_in_bracket => write!(output, "\\{symbol}"),
            _ => {
                is_in_bracket = symbol == '[' || (is_in_bracket && symbol != ']');
                output.push_char(symbol)
            }
        }?;
    }
    output.push_str(")$")
}

fn test_match(row: &Row, flags: &str) -> Result<bool> {
    apply_pattern(row, flags, |regex| Ok(regex.is_match(row.get_text(0))))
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

/// Unlike `Regex::find_iter`, this finds an empty match directly after another match.
fn iterate_matches<'a>(regex: &Regex, row: &Row<'a>, start: usize) -> impl Iterator<Item = Match<'a>> {
    let text = row.get_text(0);
    std::iter::successors(regex.find_at(text, start), move |found| {
        let step = if found.is_empty() { text[found.end()..].chars().next()?.len_utf8() } else { 0 };
        regex.find_at(text, found.end() + step)
    })
}

fn find_group<'a>(regex: &Regex, text: &'a str, start: usize, group: usize) -> Option<Match<'a>> {
    if group == 0 { regex.find_at(text, start) } else { regex.captures_at(text, start)?.get(group) }
}

/// The arguments are the text, pattern, start and occurrence, and from `flags_argument` the flags and group.
fn find_occurrence<'a>(row: &Row<'a>, flags_argument: usize) -> Result<Option<Match<'a>>> {
    let (start, occurrence) = (find_start(row, 2)?, get_positive_argument(row, 3, "n")?);
    let group = match row.get_or(flags_argument + 1, Row::get_integer, 0) {
        group @ ..0 => bail!(InvalidArgument, "invalid value for parameter \"subexpr\": {group}"),
        group if group > MAX_GROUP_COUNT as i64 => {
            bail!(Unsupported, "only the first {MAX_GROUP_COUNT} groups capture")
        }
        group => group as usize,
    };
    apply_pattern(row, row.get_or(flags_argument, Row::get_text, ""), |regex| {
        let found = start.and_then(|start| iterate_matches(regex, row, start).nth(occurrence as usize - 1));
        let is_whole_match = group == 0 || (group == 1 && regex.captures_len() == 1);
        Ok(found.and_then(|found| {
            if is_whole_match {
                Some(found)
            } else {
                find_group(regex, row.get_text(0), found.start(), group)
            }
        }))
    })
}

fn write_match(row: &Row, found: Option<Match>, output: &mut TextWriter) -> Result<()> {
    found.map_or_else(|| row.return_null(), |found| output.push_str(found.as_str()))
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
        let matches = start.into_iter().flat_map(|start| iterate_matches(regex, row, start));
        for found in
            matches.skip(occurrence.saturating_sub(1)).take(if occurrence == 0 { usize::MAX } else { 1 })
        {
            output.push_str(&text[copied_end..found.start()])?;
            copied_end = found.end();
            let (mut rest, mut groups) = (row.get_text(2), None);
            while let Some((plain, escaped)) = rest.split_once('\\') {
                output.push_str(plain)?;
                let (expansion, length) = match escaped.bytes().next() {
                    Some(b'&') => (found.as_str(), 1),
                    Some(digit @ b'1'..=b'9') => {
                        let groups = groups.get_or_insert_with(|| regex.captures_at(text, found.start()));
                        let group = groups.as_ref().and_then(|groups| groups.get(usize::from(digit - b'0')));
                        (group.map_or("", |group| group.as_str()), 1)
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
