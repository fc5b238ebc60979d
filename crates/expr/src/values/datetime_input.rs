//! Dates, times and timestamps from text: ISO 8601, month names, and numeric dates in month-day-year order.

use std::borrow::Cow;

use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};

use super::calendar::{
    CivilDate, DAY_NAMES, MICROSECONDS_PER_DAY, MICROSECONDS_PER_HOUR, MICROSECONDS_PER_MINUTE,
    MICROSECONDS_PER_SECOND, MONTH_NAMES, build_timestamp,
};
use super::text::quote_input;
use super::zone::{Zone, parse_offset};

/// The order of a date's numbers, unless the first has over two digits and so is the year. `DateStyle` sets it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum FieldOrder {
    #[default]
    MonthFirst,
    DayFirst,
    YearFirst,
}

impl FieldOrder {
    /// Returns `text`, whose date has this order, with its numbers in the default order. Any other text is unchanged.
    pub fn reorder_fields(self, text: &str) -> Cow<'_, str> {
        let Ok(Fields { numbers, named_month, is_month_last, is_order_fixed: false, .. }) =
            Fields::parse(text, "date")
        else {
            return text.into();
        };
        // A first number with over two digits would be taken for the year.
        let shorten = |digits: &str| {
            digits.parse::<u32>().map_or_else(|_| digits.into(), |value| format!("{value:02}"))
        };
        let reordered = match (self, named_month, &numbers[..]) {
            (_, _, [first, ..]) if first.len() > 2 => return text.into(),
            (Self::DayFirst, None, &[day, month, year]) => vec![shorten(month), day.into(), year.into()],
            (Self::YearFirst, None, &[year, month, day]) => vec![shorten(month), day.into(), year.into()],
            (Self::YearFirst, Some(_), &[year, day]) if day.len() <= 2 || is_month_last => {
                vec![shorten(day), year.into()]
            }
            _ => return text.into(),
        };
        let (mut output, mut offset) = (String::new(), 0);
        for (number, replacement) in numbers.iter().zip(reordered) {
            let start = number.as_ptr().addr() - text.as_ptr().addr();
            output.extend([&text[offset..start], &replacement]);
            offset = start + number.len();
        }
        (output + &text[offset..]).into()
    }
}

pub(crate) fn build_datetime_syntax_error(type_name: &str, text: &str) -> Error {
    error!(InvalidDatetime, "invalid input syntax for type {type_name}: {}", quote_input(text))
}

pub(crate) fn parse_date(text: &str) -> Result<i64> {
    Fields::parse(text, "date")?.build_date()
}

pub(crate) fn parse_time(text: &str) -> Result<i64> {
    let fields = Fields::parse(text, "time")?;
    fields.build_time()?.ok_or_else(|| fields.build_error())
}

/// With `default_zone`, returns an instant. Without, returns the local time and ignores a zone in `text`.
pub(crate) fn parse_timestamp(text: &str, default_zone: Option<Zone>) -> Result<i64> {
    let fields = Fields::parse(text, "timestamp")?;
    let local = build_timestamp(fields.build_date()?, fields.build_time()?.unwrap_or(0))?;
    default_zone.map_or(Ok(local), |default_zone| fields.zone.unwrap_or(default_zone).convert_to_utc(local))
}

/// Parses `H:MM[:SS[.fraction]]` or `MM:SS.fraction` as hours, minutes and microseconds.
pub(crate) fn parse_clock(text: &str) -> Option<[i64; 3]> {
    let omitted_hours = (text.contains('.') && text.matches(':').count() == 1).then_some("0");
    let mut fields = omitted_hours.into_iter().chain(text.split(':'));
    let (hours, minutes) = (fields.next()?.parse::<u32>().ok()?, fields.next()?.parse::<u32>().ok()?);
    let seconds = fields.next().map_or(Some(0.0), |seconds| seconds.parse::<f64>().ok())?;
    let microseconds = (seconds * 1e6).round_ties_even() as i64;
    (fields.next().is_none() && seconds >= 0.0).then_some([hours.into(), minutes.into(), microseconds])
}

/// Returns the microseconds since midnight, which may be a whole day.
pub(crate) fn build_time_of_day([hours, minutes, microseconds]: [i64; 3]) -> Result<i64> {
    let is_valid = (0..=24).contains(&hours)
        && (0..60).contains(&minutes)
        && (0..=MICROSECONDS_PER_MINUTE).contains(&microseconds);
    match is_valid.then(|| hours * MICROSECONDS_PER_HOUR + minutes * MICROSECONDS_PER_MINUTE + microseconds) {
        Some(time) if time <= MICROSECONDS_PER_DAY => Ok(time),
        _ => bail!(
            DatetimeOverflow,
            "time field value out of range: {hours}:{minutes:02}:{:02}",
            microseconds / MICROSECONDS_PER_SECOND
        ),
    }
}

/// Returns the index of the name that `word` spells in full or abbreviates to three or more letters.
fn find_name(names: &[&str], word: &str) -> Option<usize> {
    let matches =
        |name: &&str| name.get(..word.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(word));
    names.iter().position(matches).filter(|_| word.len() >= 3)
}

/// Splits `text` after its longest prefix of accepted bytes. `accept` takes only ASCII.
pub(crate) fn split_prefix(text: &str, accept: impl Fn(u8) -> bool) -> (&str, &str) {
    text.split_at(text.bytes().position(|byte| !accept(byte)).unwrap_or(text.len()))
}

#[derive(Default)]
struct Fields<'a> {
    text: &'a str,
    type_name: &'a str,
    /// The digit strings of the date, in order.
    numbers: Vec<&'a str>,
    /// Whether `numbers` is independent of `DateStyle`, as for `YYMMDD`.
    is_order_fixed: bool,
    named_month: Option<i64>,
    is_month_last: bool,
    clock: Option<[i64; 3]>,
    is_afternoon: Option<bool>,
    is_before_christ: bool,
    zone: Option<Zone>,
}

impl<'a> Fields<'a> {
    fn parse(text: &'a str, type_name: &'a str) -> Result<Self> {
        let mut fields = Self { text, type_name, ..Self::default() };
        let mut rest = text;
        while let Some(first) = rest.bytes().next() {
            let is_date_complete = fields.clock.is_some() || fields.count_date_fields() >= 3;
            rest = match first {
                b'0'..=b'9' => fields.read_number(rest),
                b'+' | b'-' if is_date_complete => {
                    let (offset, rest) =
                        split_prefix(rest, |byte| byte.is_ascii_digit() || b"+-:".contains(&byte));
                    fields.zone = parse_offset(offset).map(Zone::Fixed);
                    fields.zone.map(|_| rest)
                }
                // This is a sign, which no field of a date or a time has.
                b'-' if rest[1..].trim_ascii_start().starts_with(|next: char| next.is_ascii_digit())
                    && !text[..text.len() - rest.len()]
                        .ends_with(|last: char| last.is_ascii_alphanumeric()) =>
                {
                    None
                }
                b' ' | b'\t' | b'\n' | b'\r' | b',' | b'-' | b'/' | b'.' => Some(&rest[1..]),
                _ if first.is_ascii_alphabetic() => fields.read_word(rest)?,
                _ => None,
            }
            .ok_or_else(|| fields.build_error())?;
        }
        Ok(fields)
    }

    fn build_error(&self) -> Error {
        build_datetime_syntax_error(self.type_name, self.text)
    }

    fn count_date_fields(&self) -> usize {
        self.numbers.len() + usize::from(self.named_month.is_some())
    }

    /// Consumes a date field or a time, and returns the rest of `text`.
    fn read_number(&mut self, text: &'a str) -> Option<&'a str> {
        let (digits, rest) = split_prefix(text, |byte| byte.is_ascii_digit());
        if rest.starts_with(':') {
            let (clock, rest) =
                split_prefix(text, |byte| byte.is_ascii_digit() || byte == b':' || byte == b'.');
            return self.clock.replace(parse_clock(clock)?).is_none().then_some(rest);
        }
        match (self.count_date_fields(), digits.len()) {
            (0, 6) if !rest.starts_with(['-', '/', '.']) => {
                self.numbers.extend([&digits[2..4], &digits[4..], &digits[..2]]);
                self.is_order_fixed = true;
            }
            (0, 8) => self.numbers.extend([&digits[..4], &digits[4..6], &digits[6..]]),
            (3, 6) if self.clock.is_none() => {
                self.clock = parse_clock(&format!("{}:{}:{}", &digits[..2], &digits[2..4], &digits[4..]));
            }
            (..3, _) => self.numbers.push(digits),
            _ => return None,
        }
        Some(rest)
    }

    fn read_word(&mut self, text: &'a str) -> Result<Option<&'a str>> {
        let (word, rest) = split_prefix(text, |byte| byte.is_ascii_alphabetic());
        let is = |name: &str| word.eq_ignore_ascii_case(name);
        if let Some(index) = find_name(&MONTH_NAMES, word) {
            self.is_month_last = self.numbers.len() == 2;
            return Ok(self.named_month.replace(index as i64 + 1).is_none().then_some(rest));
        } else if is("am") || is("pm") {
            self.is_afternoon = Some(is("pm"));
        } else if is("ad") || is("bc") {
            self.is_before_christ = is("bc");
        } else if is("epoch") && self.numbers.is_empty() {
            (self.numbers, self.zone) = (vec!["1970", "1", "1"], Some(Zone::UTC));
        } else if is("infinity") {
            bail!(UnsupportedValue, "infinite values of type {} are not supported", self.type_name);
        } else if ["now", "today", "tomorrow", "yesterday"].into_iter().any(is) {
            bail!(
                UnsupportedValue,
                "\"{word}\" as a {} is supported only as a quoted literal: use current_date or now()",
                self.type_name
            );
        } else if !is("t") && find_name(&DAY_NAMES, word).is_none() {
            let (name, rest) =
                split_prefix(text, |byte| byte.is_ascii_alphanumeric() || b"/_+-:".contains(&byte));
            self.zone = match Zone::parse(name) {
                Err(error) if error.kind == ErrorKind::UnsupportedValue && self.clock.is_some() => {
                    return Err(error);
                }
                zone => zone.ok(),
            };
            return Ok(self.zone.map(|_| rest));
        }
        Ok(Some(rest))
    }

    fn build_date(&self) -> Result<i64> {
        let parse = |digits: &str| digits.parse::<i64>().unwrap_or(i64::MAX);
        let (year_digits, month, day) = match (self.named_month, self.numbers.as_slice()) {
            // PostgreSQL reads `2026.005 -05` as a day of the year and an offset.
            (None, &[year, day, _]) if year.len() > 2 && day.len() == 3 => return Err(self.build_error()),
            (None, &[year, month, day]) if year.len() > 2 => (year, parse(month), day),
            (None, &[digits]) if digits.len() == 6 => (&digits[..2], parse(&digits[2..4]), &digits[4..]),
            (None, &[month, day, year]) => (year, parse(month), day),
            (Some(month), &[year, day]) if year.len() > 2 => (year, month, day),
            (Some(month), &[day, year]) => (year, month, day),
            _ => return Err(self.build_error()),
        };
        let year = match parse(year_digits) {
            year if year_digits.len() <= 2 && !self.is_before_christ => {
                year + if year < 70 { 2000 } else { 1900 }
            }
            0 => bail!(DatetimeOverflow, "date field value out of range: there is no year 0"),
            year if self.is_before_christ => 1 - year,
            year => year,
        };
        Ok(CivilDate::new(year, month, parse(day))?.to_date().into())
    }

    fn build_time(&self) -> Result<Option<i64>> {
        let Some(mut clock) = self.clock else { return Ok(None) };
        if let Some(is_afternoon) = self.is_afternoon {
            if clock[0] > 12 {
                bail!(DatetimeOverflow, "time field value out of range: {}", quote_input(self.text));
            }
            clock[0] = clock[0] % 12 + 12 * i64::from(is_afternoon);
        }
        build_time_of_day(clock).map(Some)
    }
}
