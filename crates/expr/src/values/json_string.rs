//! Unescapes JSON strings without a copy, which the budget for computed strings would not cover.

use std::borrow::Cow;

use plimsoll_protocol::{Result, bail};

use super::text::build_syntax_error;
use crate::nested::{ValueWriter, write_json_escape};
use crate::text_writer::TextWriter;

/// A JSON string whose content is valid `text`.
#[derive(Clone, Copy)]
pub(crate) struct JsonString<'a> {
    /// The text between the quotes.
    source: &'a str,
    has_escapes: bool,
}

impl<'a> JsonString<'a> {
    /// `quoted` is a string of a validated document.
    #[inline]
    pub fn parse(quoted: &'a str) -> Result<Self> {
        let source = &quoted[1..quoted.len() - 1];
        let has_escapes = source.bytes().any(|byte| byte == b'\\');
        if has_escapes {
            check_escapes(quoted)?;
        }
        Ok(Self { source, has_escapes })
    }

    /// Returns each run of unescaped text, with the character of the escape sequence that follows it.
    fn iterate_runs(self) -> impl Iterator<Item = (&'a str, Option<char>)> {
        let mut rest = Some(self.source);
        std::iter::from_fn(move || {
            let source = rest?;
            let (run, escape) = source.split_at(source.find('\\').unwrap_or(source.len()));
            let decoded = decode_escape(escape);
            rest = decoded.map(|(_, length)| &escape[length..]);
            Some((run, decoded.map(|(character, _)| character)))
        })
    }

    fn iterate_chars(self) -> impl Iterator<Item = char> {
        self.iterate_runs().flat_map(|(run, character)| run.chars().chain(character))
    }

    /// Calls `visit` with consecutive parts of the content.
    fn visit_parts(self, visit: &mut dyn FnMut(&str) -> Result<()>) -> Result<()> {
        self.iterate_runs().try_for_each(|(run, character)| {
            visit(run)?;
            character.map_or(Ok(()), |character| visit(character.encode_utf8(&mut [0; 4])))
        })
    }

    #[inline]
    pub fn equals_bytes(self, bytes: &[u8]) -> bool {
        if !self.has_escapes {
            return self.source.as_bytes() == bytes;
        }
        let rest = self.iterate_runs().try_fold(bytes, |rest, (run, character)| {
            let rest = rest.strip_prefix(run.as_bytes())?;
            character.map_or(Some(rest), |character| {
                rest.strip_prefix(character.encode_utf8(&mut [0; 4]).as_bytes())
            })
        });
        rest.is_some_and(<[u8]>::is_empty)
    }

    /// Returns the content. The caller must have reserved the length of the quoted string.
    pub fn decode_content(self) -> Cow<'a, str> {
        if !self.has_escapes {
            return self.source.into();
        }
        let mut content = String::with_capacity(self.source.len());
        content.extend(self.iterate_chars());
        content.into()
    }

    #[inline]
    pub fn write_content(self, output: &mut TextWriter) -> Result<()> {
        match self.has_escapes {
            true => self.visit_parts(&mut |part| output.push_str(part)),
            false => output.push_str(self.source),
        }
    }

    /// Writes the content as a `text` element or field.
    pub fn write_value(self, output: &mut ValueWriter) -> Result<()> {
        output.start_bytes()?;
        self.visit_parts(&mut |part| output.append_bytes(part.as_bytes()))?;
        output.end_bytes()
    }

    /// Writes the string with its quotes, and only the escape sequences that JSON requires.
    pub fn write_normalized(self, output: &mut TextWriter) -> Result<()> {
        output.push_char('"')?;
        self.visit_parts(&mut |part| write_escaped(part, output))?;
        output.push_char('"')
    }
}

impl PartialEq for JsonString<'_> {
    fn eq(&self, other: &Self) -> bool {
        match self.has_escapes || other.has_escapes {
            true => self.iterate_chars().eq(other.iterate_chars()),
            false => self.source == other.source,
        }
    }
}

/// Returns the character of the escape sequence at the start of `text`, and the length of that sequence.
fn decode_escape(text: &str) -> Option<(char, usize)> {
    const UNIT_LENGTH: usize = r"\u0000".len();
    let character = match *text.as_bytes().get(1)? {
        b'b' => '\u{8}',
        b'f' => '\u{c}',
        b'n' => '\n',
        b'r' => '\r',
        b't' => '\t',
        byte @ (b'"' | b'\\' | b'/') => byte.into(),
        _ => {
            let units = [0, UNIT_LENGTH].into_iter().map_while(|start| {
                let digits = text.get(start..start + UNIT_LENGTH)?.strip_prefix(r"\u")?;
                digits.chars().try_fold(0, |unit, digit| Some(16 * unit + digit.to_digit(16)? as u16))
            });
            let character = char::decode_utf16(units).next()?.ok()?;
            return Some((character, UNIT_LENGTH * character.len_utf16()));
        }
    };
    Some((character, 2))
}

fn check_escapes(quoted: &str) -> Result<()> {
    let mut rest = quoted;
    while let Some(index) = rest.find('\\') {
        match decode_escape(&rest[index..]) {
            None => return Err(build_syntax_error("json", quoted)),
            Some(('\0', _)) => bail!(
                UntranslatableCharacter,
                "unsupported Unicode escape sequence: \\u0000 cannot be converted to text"
            ),
            Some((_, length)) => rest = &rest[index + length..],
        }
    }
    Ok(())
}

/// Writes `text` as a JSON string.
pub(crate) fn write_string(text: &str, output: &mut TextWriter) -> Result<()> {
    output.push_char('"')?;
    write_escaped(text, output)?;
    output.push_char('"')
}

fn write_escaped(mut text: &str, output: &mut TextWriter) -> Result<()> {
    while let Some(index) = text.bytes().position(|byte| matches!(byte, ..b' ' | b'"' | b'\\')) {
        output.push_str(&text[..index])?;
        output.push_formatted(|bytes| write_json_escape(text.as_bytes()[index], bytes))?;
        text = &text[index + 1..];
    }
    output.push_str(text)
}
