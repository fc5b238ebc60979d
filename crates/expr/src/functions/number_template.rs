//! `to_char` for numbers: the template symbols `9 0 . , D G L S MI PR FM`, and literal text.

use plimsoll_protocol::{Result, bail};

use super::Type::{Numeric, OnlyFloat, Text};
use super::{Overload, define_text};
use crate::row::Row;
use crate::text_writer::TextWriter;

const MAX_TEMPLATE_BYTES: usize = 256;

pub(super) const OVERLOADS: &[Overload] = &[
    define_text("to_char", &[Numeric, Text], |row, output| {
        let template = Template::parse(row.get_text(1))?;
        let rounded = row.get_numeric(0).round(template.fraction_count as i32);
        template.write(&rounded.to_string(), output)
    })
    .mark_partial_in(&[1]),
    define_text("to_char", &[OnlyFloat, Text], |row, output| write_float(row, f64::DIGITS, output))
        .mark_partial(),
    define_text("to_char real", &[OnlyFloat, Text], |row, output| write_float(row, f32::DIGITS, output))
        .mark_partial(),
];

/// The template loses its fraction digits after the `digit_count` that the value's type holds.
fn write_float(row: &Row, digit_count: u32, output: &mut TextWriter) -> Result<()> {
    let (value, mut template) = (row.get_float(0), Template::parse(row.get_text(1))?);
    let format_value = |value: f64, precision: usize| match value {
        f64::INFINITY => "Infinity".into(),
        f64::NEG_INFINITY => "-Infinity".into(),
        _ => format!("{value:.precision$}"),
    };
    let integer_count = format_value(value.abs(), 0).len();
    let precision = template.fraction_count.min((digit_count as usize).saturating_sub(integer_count));
    (precision..template.fraction_count).for_each(|_| template.remove_last_fraction_digit());
    template.write(&format_value(value, precision), output)
}

#[derive(Clone, Copy, PartialEq)]
enum Symbol {
    Digit {
        is_forced: bool,
    },
    Point,
    Separator,
    /// `S`, which writes `+` or `-` beside the digits.
    Sign,
    /// `MI`, which writes `-` or a space in its own position.
    Minus,
    /// `PR`, which encloses a negative number in angle brackets.
    Brackets,
    Literal(char),
    /// Of the symbols that follow it, only `S` and `PR` are written.
    Terminator,
}

#[derive(Default)]
struct Template {
    symbols: Vec<Symbol>,
    is_unpadded: bool,
    integer_count: usize,
    fraction_count: usize,
}

impl Template {
    fn parse(text: &str) -> Result<Self> {
        if text.len() > MAX_TEMPLATE_BYTES {
            bail!(
                InvalidArgument,
                "a number template of {} bytes exceeds the limit of {MAX_TEMPLATE_BYTES}",
                text.len()
            );
        }
        let (mut template, mut characters) = (Self::default(), text.chars());
        while let Some(character) = characters.next() {
            let next = characters.clone().next().map(|next| next.to_ascii_uppercase());
            let symbol = match (character.to_ascii_uppercase(), next) {
                ('\\', Some('"')) => characters.next().map_or(Symbol::Literal('"'), Symbol::Literal),
                ('"', _) => {
                    while let Some(quoted) = characters.next().filter(|&quoted| quoted != '"') {
                        let escaped = if quoted == '\\' { characters.next() } else { None };
                        template.symbols.push(Symbol::Literal(escaped.unwrap_or(quoted)));
                    }
                    continue;
                }
                ('F', Some('M')) => {
                    template.is_unpadded = characters.next().is_some();
                    continue;
                }
                ('M', Some('I')) => characters.next().map_or(Symbol::Minus, |_| Symbol::Minus),
                ('P', Some('R')) => characters.next().map_or(Symbol::Brackets, |_| Symbol::Brackets),
                ('E', Some('E'))
                | ('R', Some('N'))
                | ('T', Some('H'))
                | ('P', Some('L'))
                | ('S', Some('G'))
                | ('B' | 'C' | 'V', _) => {
                    bail!(
                        Unsupported,
                        "the number template symbols EEEE, RN, TH, PL, SG, B, C and V are not supported"
                    )
                }
                ('9' | '0', _) => Symbol::Digit { is_forced: character == '0' },
                ('.' | 'D', _) if template.symbols.contains(&Symbol::Point) => {
                    bail!(Syntax, "multiple decimal points")
                }
                ('.' | 'D', _) => Symbol::Point,
                (',' | 'G', _) => Symbol::Separator,
                ('S', _) => Symbol::Sign,
                ('L', _) => Symbol::Literal(' '),
                _ => Symbol::Literal(character),
            };
            if matches!(symbol, Symbol::Digit { .. }) {
                let is_fraction = template.symbols.contains(&Symbol::Point);
                *if is_fraction { &mut template.fraction_count } else { &mut template.integer_count } += 1;
            }
            template.symbols.push(symbol);
        }
        let is_digit = |symbol: &Symbol| matches!(symbol, Symbol::Digit { .. });
        let digit_runs = template.symbols.split(|&symbol| symbol == Symbol::Sign);
        if digit_runs.filter(|run| run.iter().any(is_digit)).count() != 1 && !text.is_empty() {
            bail!(Unsupported, "a number template must have a digit, and no S between its digits");
        }
        Ok(template)
    }

    /// As in PostgreSQL, a removed digit terminates the output, unless `FM` would suppress that digit.
    fn remove_last_fraction_digit(&mut self) {
        let is_digit = |symbol: &Symbol| matches!(symbol, Symbol::Digit { .. });
        let Some(index) = self.symbols.iter().rposition(is_digit) else { return };
        self.fraction_count -= 1;
        if self.symbols.remove(index) == (Symbol::Digit { is_forced: true }) || !self.is_unpadded {
            self.symbols.insert(index, Symbol::Terminator);
        }
    }

    /// Returns the character for each digit symbol, or `None` where a zero is suppressed.
    fn arrange_digits(&self, magnitude: &str) -> Vec<Option<char>> {
        let (integer, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
        let integer =
            if integer == "0" && self.fraction_count > 0 && self.integer_count > 0 { "" } else { integer };
        let digit_count = self.integer_count + self.fraction_count;
        if integer.len() > self.integer_count {
            return vec![Some('#'); digit_count];
        }
        let digit_symbols = self.symbols.iter().filter(|symbol| matches!(symbol, Symbol::Digit { .. }));
        let forced: Vec<_> =
            digit_symbols.map(|symbol| symbol == &Symbol::Digit { is_forced: true }).collect();
        let first_forced = forced.iter().position(|&is_forced| is_forced).unwrap_or(digit_count);
        let start = (self.integer_count - integer.len()).min(first_forced);
        let forced_end = forced.iter().rposition(|&is_forced| is_forced).map_or(0, |index| index + 1);
        let significant_end = self.integer_count + fraction.trim_end_matches('0').len();
        let end = if self.is_unpadded { significant_end.max(forced_end) } else { digit_count };
        let start = if start == end { start.saturating_sub(1) } else { start };
        let padded = format!("{integer:0>0$}{fraction:0<1$}", self.integer_count, self.fraction_count);
        padded
            .chars()
            .enumerate()
            .map(|(index, digit)| (start..end).contains(&index).then_some(digit))
            .collect()
    }

    /// The letters of `NaN` or `Infinity` count as integer digits. If `number` fits and has no fraction, the output
    /// ends before the decimal point.
    fn write(&self, number: &str, output: &mut TextWriter) -> Result<()> {
        let is_negative = number.starts_with('-');
        let digits = self.arrange_digits(number.trim_start_matches('-'));
        let is_overflow = digits.iter().all(|&digit| digit == Some('#'));
        let ends_at_point = !is_overflow && !number.contains('.');
        let mut digits = digits.into_iter();
        let padding = if self.is_unpadded { "" } else { " " };
        let choose = |if_negative, if_positive| if is_negative { if_negative } else { if_positive };
        let find = |target| self.symbols.iter().position(|&symbol| symbol == target);
        let first_digit =
            self.symbols.iter().position(|symbol| matches!(symbol, Symbol::Digit { .. } | Symbol::Point));
        let mut leading_sign =
            Some(match (find(Symbol::Sign), find(Symbol::Minus), find(Symbol::Brackets)) {
                (sign @ Some(_), ..) if sign < first_digit => choose("-", "+"),
                (Some(_), ..) | (_, Some(_), _) => "",
                (.., Some(_)) => choose("<", padding),
                _ => choose("-", padding),
            });
        let mut is_terminated = false;
        for &symbol in &self.symbols {
            is_terminated |= symbol == Symbol::Terminator;
            if is_terminated && !matches!(symbol, Symbol::Sign | Symbol::Brackets) {
                continue;
            }
            let visible = match symbol {
                Symbol::Digit { .. } => digits.next().flatten(),
                Symbol::Point if ends_at_point => break,
                _ => (symbol == Symbol::Point).then_some('.'),
            };
            match (symbol, visible) {
                (_, Some(character)) => write!(output, "{}{character}", leading_sign.take().unwrap_or("")),
                (Symbol::Literal(character), _) => output.push_char(character),
                (Symbol::Separator, _) if leading_sign.is_none() => output.push_char(','),
                (Symbol::Sign, _) => {
                    output.push_str(if leading_sign.is_none() { choose("-", "+") } else { "" })
                }
                (Symbol::Minus, _) => output.push_str(choose("-", padding)),
                (Symbol::Brackets, _) => output.push_str(choose(">", padding)),
                _ => output.push_str(padding),
            }?;
        }
        Ok(())
    }
}
