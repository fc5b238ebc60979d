//! CSV, and the text format of `COPY`.

use plimsoll_protocol::{Error, Result, bail, error};

use super::encoding::parse_utf8;
use super::{DelimitedInput, Item, ParsedItem, RecordParser, Records};
use crate::DelimitedFormat;

/// A line is refused once it has this many more fields than columns, since each field takes memory.
const MAX_EXTRA_FIELD_COUNT: usize = 1 << 16;
const END_MARKER: &[u8] = b"\\.";
/// With one more character, it is a first line that tells a spreadsheet the delimiter.
const DELIMITER_DECLARATION: &[u8] = b"sep=";
/// The delimiters that spreadsheets write, and their SQL literals.
const COMMON_DELIMITERS: [(u8, &str); 4] = [(b';', "';'"), (b'\t', "E'\\t'"), (b',', "','"), (b'|', "'|'")];

pub(super) struct DelimitedParser {
    /// Its `has_header` is cleared once the header is read.
    format: DelimitedFormat,
    is_header_matched: bool,
    column_names: Vec<String>,
    /// For each column, whether the null text is NULL without quotes, and whether it is with them.
    null_rules: Vec<[bool; 2]>,
    /// The bytes that end a run of ordinary ones outside quotes.
    special_bytes: [bool; 256],
    /// Whether the first line ended in a carriage return alone. It is `None` until that line is read.
    has_carriage_return_breaks: Option<bool>,
}

/// The extent of one row in the input.
struct Line {
    text_bytes: usize,
    break_bytes: usize,
    /// Whether it has a quote or an escape, and so may have line breaks in its text.
    has_quoting: bool,
}

pub(super) fn count_line_breaks(text: &[u8]) -> u64 {
    let count_bytes = |expected| text.iter().filter(|&&byte| byte == expected).count();
    count_bytes(b'\n').max(count_bytes(b'\r')) as u64
}

fn build_zero_byte_error() -> Error {
    error!(
        InvalidEncoding,
        "invalid byte sequence for encoding \"UTF8\": 0x00; if the data is UTF-16, add ENCODING 'UTF16LE' or 'UTF16BE'"
    )
}

/// Appends the text up to the closing quote to `output`, and returns the length with that quote, if `input` has it.
fn parse_quoted(input: &[u8], (quote, escape): (u8, u8), output: &mut Vec<u8>) -> Result<Option<usize>> {
    let mut rest = input;
    while let Some(length) = rest.iter().position(|&byte| byte == quote || byte == escape || byte == 0) {
        output.extend_from_slice(&rest[..length]);
        let (byte, byte_count) = match rest[length..] {
            [0, ..] => return Err(build_zero_byte_error()),
            [first, second, ..] if first == escape && (second == quote || second == escape) => (second, 2),
            [first, ..] if first == quote => return Ok(Some(input.len() - rest.len() + length + 1)),
            _ => (escape, 1),
        };
        output.push(byte);
        rest = &rest[length + byte_count..];
    }
    Ok(None)
}

/// `input` follows a backslash. Returns the byte that its start stands for, and the length of that start.
fn parse_escape(input: &[u8]) -> Option<(u8, usize)> {
    let parse_digits = |start: usize, radix| {
        let digits = input.iter().take(3).skip(start).map_while(|&byte| char::from(byte).to_digit(radix));
        let (value, length) =
            digits.fold((0, start), |(value, length), digit| (value * radix + digit, length + 1));
        (value as u8, length)
    };
    Some(match *input {
        [] => return None,
        [b'0'..=b'7', ..] => parse_digits(0, 8),
        [b'x', digit, ..] if digit.is_ascii_hexdigit() => parse_digits(1, 16),
        [letter, ..] => {
            let control_index = b"btnvfr".iter().position(|&other| other == letter);
            (control_index.map_or(letter, |index| 0x08 + index as u8), 1)
        }
    })
}

impl DelimitedParser {
    pub fn new(input: &DelimitedInput, column_names: Vec<String>) -> Result<Self> {
        let mut forced_names = input.force_null_names.iter().chain(&input.force_not_null_names);
        if let Some(name) = forced_names.find(|name| !column_names.contains(name)) {
            bail!(InvalidColumnReference, "column \"{name}\" of FORCE_NULL or FORCE_NOT_NULL is not copied");
        }
        let get_rule =
            |name| [!input.force_not_null_names.contains(name), input.force_null_names.contains(name)];
        let mut parser = Self {
            format: input.format.clone(),
            is_header_matched: input.is_header_matched,
            null_rules: column_names.iter().map(get_rule).collect(),
            column_names,
            special_bytes: [false; 256],
            has_carriage_return_breaks: None,
        };
        parser.set_delimiter(input.format.delimiter);
        Ok(parser)
    }

    fn set_delimiter(&mut self, delimiter: u8) {
        let quote = self.format.quoting.map_or(b'\\', |(quote, _)| quote);
        self.format.delimiter = delimiter;
        self.special_bytes =
            std::array::from_fn(|byte| [delimiter, quote, b'\n', b'\r', 0].contains(&(byte as u8)));
    }

    /// Appends the fields of the first row to `records`. Returns `None` if more input is needed to find its end.
    fn split_line(&self, input: &[u8], is_last: bool, records: &mut Records) -> Result<Option<Line>> {
        let (null_text, mut null_rules) = (self.format.null_text.as_bytes(), self.null_rules.iter());
        let (mut position, mut has_quoting) = (0, false);
        let max_field_count = self.column_names.len() + MAX_EXTRA_FIELD_COUNT;
        for _ in 0..max_field_count {
            let (input_start, output_start, mut is_quoted) = (position, records.bytes.len(), false);
            let break_bytes = loop {
                let rest = &input[position..];
                let length =
                    rest.iter().position(|&byte| self.special_bytes[usize::from(byte)]).unwrap_or(rest.len());
                records.bytes.extend_from_slice(&rest[..length]);
                position += length;
                match rest[length..] {
                    [byte, ..] if byte == self.format.delimiter => break None,
                    [] | [b'\r'] if !is_last => return Ok(None),
                    [] => break Some(0),
                    [b'\r', b'\n', ..] => break Some(2),
                    [b'\r' | b'\n', ..] => break Some(1),
                    [0, ..] => return Err(build_zero_byte_error()),
                    [b'\\', b'.', ref after @ ..]
                        if self.format.quoting.is_none()
                            && (position > 0 || !matches!(after, [] | [b'\r' | b'\n', ..])) =>
                    {
                        bail!(InvalidCopyFormat, "the end-of-data marker is not alone on its line")
                    }
                    [_, ref quoted @ ..] => match self.unquote_text(quoted, &mut records.bytes)? {
                        Some(length) => (position, is_quoted) = (position + 1 + length, true),
                        None if !is_last => return Ok(None),
                        None if self.format.quoting.is_none() => {
                            bail!(InvalidCopyFormat, "the data ends in a backslash")
                        }
                        None => bail!(InvalidCopyFormat, "unterminated CSV quoted field"),
                    },
                }
            };
            let is_null = match (self.format.quoting, null_rules.next().unwrap_or(&[true, false])) {
                (Some(_), rule) => {
                    rule[usize::from(is_quoted)] && records.bytes[output_start..] == *null_text
                }
                (None, _) => input[input_start..position] == *null_text,
            };
            records.end_field(output_start, is_null);
            has_quoting |= is_quoted;
            match break_bytes {
                Some(break_bytes) => {
                    return Ok(Some(Line { text_bytes: position, break_bytes, has_quoting }));
                }
                None => position += 1,
            }
        }
        bail!(
            InvalidCopyFormat,
            "extra data after last expected column; the row has over {max_field_count} fields"
        )
    }

    /// `input` follows an opening quote or a backslash. Returns how much of it that affects, or `None` if it is too short.
    fn unquote_text(&self, input: &[u8], output: &mut Vec<u8>) -> Result<Option<usize>> {
        if let Some(quoting) = self.format.quoting {
            return parse_quoted(input, quoting, output);
        }
        let Some((byte, length)) = parse_escape(input) else { return Ok(None) };
        output.push(byte);
        if byte == 0 { Err(build_zero_byte_error()) } else { Ok(Some(length)) }
    }

    /// Line breaks of two kinds mean that a value has one without quotes, which would split its row.
    fn check_line_break(&mut self, line_break: &[u8]) -> Result<()> {
        let is_carriage_return = line_break == b"\r";
        if *self.has_carriage_return_breaks.get_or_insert(is_carriage_return) != is_carriage_return
            && !line_break.is_empty()
        {
            let name = if is_carriage_return { "carriage return" } else { "newline" };
            bail!(InvalidCopyFormat, "a value has a {name} that is neither quoted nor escaped");
        }
        Ok(())
    }

    /// Returns advice if another delimiter would give `text` a field for each column.
    fn suggest_delimiter(&self, text: &[u8]) -> Option<String> {
        let (_, literal) = COMMON_DELIMITERS.iter().find(|(delimiter, _)| {
            let field_count = text.split(|byte| byte == delimiter).count();
            *delimiter != self.format.delimiter && field_count > 1 && field_count == self.column_names.len()
        })?;
        Some(format!("the data seems to need DELIMITER {literal}"))
    }

    fn build_field_count_error(&self, text: &[u8], field_count: usize) -> Error {
        let cause = match self.suggest_delimiter(text) {
            Some(advice) => advice,
            None if text.is_empty() => "the line is empty".into(),
            None => format!("the row has {field_count} fields for {} columns", self.column_names.len()),
        };
        match self.column_names.get(field_count) {
            Some(name) => error!(InvalidCopyFormat, "missing data for column \"{name}\"; {cause}"),
            None => error!(InvalidCopyFormat, "extra data after last expected column; {cause}"),
        }
    }

    fn check_header(&self, text: &[u8], names: &[&[u8]], has_line_break: bool) -> Result<()> {
        // psql truncates each line at its first zero byte, and what it leaves of such a file could pass for a header.
        let is_first_letter = text.len() == 1
            && self.column_names.iter().all(|name| !text.eq_ignore_ascii_case(name.as_bytes()));
        if !has_line_break && (names.len() != self.column_names.len() || is_first_letter) {
            bail!(
                InvalidEncoding,
                "the data is only an incomplete header; if the file is compressed or in UTF-16, convert it to UTF-8 text"
            );
        }
        parse_utf8(text)?;
        // With decimal commas, the rows of a file with semicolons can have the right number of commas by chance.
        if names.len() != self.column_names.len()
            && (self.is_header_matched || self.suggest_delimiter(text).is_some())
        {
            return Err(self.build_field_count_error(text, names.len()));
        }
        match names.iter().zip(&self.column_names).find(|(name, expected)| **name != expected.as_bytes()) {
            Some((name, expected)) if self.is_header_matched => {
                bail!(
                    InvalidCopyFormat,
                    "the header has \"{}\" instead of \"{expected}\"",
                    String::from_utf8_lossy(name)
                )
            }
            _ => Ok(()),
        }
    }
}

impl RecordParser for DelimitedParser {
    fn parse_item(
        &mut self,
        input: &[u8],
        is_last: bool,
        records: &mut Records,
    ) -> Result<Option<ParsedItem>> {
        let (first_field_index, is_first_line) =
            (records.fields.len(), self.has_carriage_return_breaks.is_none());
        let Some(line) = self.split_line(input, is_last, records)? else { return Ok(None) };
        let byte_count = line.text_bytes + line.break_bytes;
        let (text, fields) = (&input[..line.text_bytes], &records.fields[first_field_index..]);
        self.check_line_break(&input[line.text_bytes..byte_count])?;
        let item = if text == END_MARKER {
            Item::Trailer
        } else if is_first_line
            && self.format.has_header
            && self.format.quoting.is_some()
            && let Some(&[delimiter]) = text.strip_prefix(DELIMITER_DECLARATION)
        {
            self.set_delimiter(delimiter);
            Item::Header
        } else if std::mem::take(&mut self.format.has_header) {
            let names =
                Vec::from_iter(fields.iter().map(|field| records.get_bytes(field).unwrap_or_default()));
            self.check_header(text, &names, line.break_bytes > 0).map(|()| Item::Header)?
        } else if fields.len() == self.column_names.len() {
            Item::Row
        } else {
            return Err(self.build_field_count_error(text, fields.len()));
        };
        let line_count = 1 + if line.has_quoting { count_line_breaks(text) } else { 0 };
        Ok(Some(ParsedItem { item, byte_count, line_count }))
    }
}
