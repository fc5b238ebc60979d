//! `to_char`, `to_date` and `to_timestamp`, which share one template language.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::DataType;
use plimsoll_protocol::{Result, bail, error};

use super::Type::{self, Date, SessionZone, Text, Time, Timestamp, TimestampTz};
use super::datetime::round_seconds;
use super::{Overload, define_integer, define_text, define_vectorized};
use crate::element::{Halves, Word};
use crate::format::{write_integer, write_utc_offset};
use crate::kernels::distinct::evaluate_distinct_rows;
use crate::operand::{Call, Operand};
use crate::row::{Row, RowFunction};
use crate::text_writer::TextWriter;
use crate::values::calendar::{
    CivilDate, DAY_NAMES, MICROSECONDS_PER_DAY, MICROSECONDS_PER_HOUR, MICROSECONDS_PER_MINUTE,
    MICROSECONDS_PER_SECOND, MIN_DATE, MONTH_NAMES, build_timestamp, check_date, check_timestamp,
    count_days_since_monday, get_iso_week, split_timestamp,
};
use crate::values::datetime_input::{build_time_of_day, split_prefix};
use crate::values::text::quote_input;
use crate::values::zone::Zone;

pub(super) const OVERLOADS: &[Overload] = &[
    define_vectorized("to_char", &[Timestamp, Text], Text, |call| {
        format_timestamps(call, true, |row, output| {
            Moment::new(check_timestamp(row.get_integer(0).into())?).write(row, output)
        })
    })
    .mark_partial_in(&[1]),
    define_vectorized("to_char", &[SessionZone, TimestampTz, Text], Text, |call| {
        let is_utc = Zone::parse(call.arguments[0].array.as_string_view().value(0)) == Ok(Zone::UTC);
        format_timestamps(call, is_utc, |row, output| {
            let (zone, instant) = (row.get_zone(0)?, row.get_integer(1));
            Moment { zone: Some((zone, instant)), ..Moment::new(zone.convert_to_local(instant)?) }
                .write(row, output)
        })
    })
    .mark_partial_in(&[2]),
    define_text("to_char", &[Type::Interval, Text], |row, output| {
        let interval = row.get_interval(0);
        let civil = CivilDate { year: interval.months / 12, month: interval.months % 12, day: interval.days };
        Moment { civil, date: None, time: interval.microseconds, zone: None }.write(row, output)
    })
    .mark_partial_in(&[1]),
    define_text("to_char", &[Time, Text], |row, output| {
        let civil = CivilDate { year: 0, month: 0, day: 0 };
        Moment { civil, date: None, time: row.get_integer(0), zone: None }.write(row, output)
    })
    .mark_partial_in(&[1]),
    define_integer("to_date", &[Text, Text], |row| {
        ParsedFields::parse(row.get_text(0), row.get_text(1))?.build_date()
    })
    .with_result(Date)
    .mark_partial(),
    define_integer("to_timestamp", &[SessionZone, Text, Text], |row| {
        ParsedFields::parse(row.get_text(1), row.get_text(2))?.build_instant(row.get_zone(0)?)
    })
    .with_result(TimestampTz)
    .mark_partial(),
];

/// Formats one timestamp of each period that the template tells apart. Unless `is_local`, periods are not aligned.
fn format_timestamps(
    call: &Call,
    is_local: bool,
    write: fn(&Row, &mut TextWriter) -> Result<()>,
) -> Result<ArrayRef> {
    let argument = call.arguments.len() - 2;
    let mut template = call.arguments[argument + 1].array.as_string_view().value(0);
    let get_period = |token| match token {
        _ if !is_local => 1,
        Token::Keyword(Keyword { field, .. }) => field.get_period_microseconds(),
        Token::Literal(_) => MICROSECONDS_PER_DAY,
    };
    let period = std::iter::from_fn(|| read_token(&mut template)).map(get_period).min().unwrap_or(1);
    let periods = Call {
        arguments: &call.arguments[argument..=argument],
        data_type: &DataType::Decimal128(38, 0),
        row_count: call.arguments[argument].array.len(),
        ..*call
    }
    .map_total(|timestamp: i64| Halves::from_word(timestamp.div_euclid(period)))?;
    evaluate_distinct_rows(
        call,
        argument,
        &Operand::from_array(periods),
        &RowFunction::Text(write).build_kernel(true),
    )
}

#[derive(Clone, Copy, PartialEq)]
enum Field {
    Year,
    IsoYear,
    Century,
    Quarter,
    Month,
    MonthName,
    IsoWeek,
    Week,
    WeekOfMonth,
    Day,
    DayOfYear,
    DayOfWeek,
    IsoDayOfWeek,
    DayName,
    JulianDay,
    Hour,
    ClockHour,
    Minute,
    Second,
    SecondOfDay,
    Fraction,
    Meridiem,
    Era,
    ZoneName,
    ZoneOffset,
    ZoneHour,
    ZoneMinute,
    /// A keyword of PostgreSQL that would otherwise be taken for other keywords or for literal text.
    Unsupported,
}
const FIELD_COUNT: usize = Field::Unsupported as usize;

impl Field {
    /// Returns the length of the aligned periods in which the field is constant.
    fn get_period_microseconds(self) -> i64 {
        match self {
            Self::Fraction => 1,
            Self::Second | Self::SecondOfDay => MICROSECONDS_PER_SECOND,
            Self::Minute => MICROSECONDS_PER_MINUTE,
            Self::Hour | Self::ClockHour | Self::Meridiem => MICROSECONDS_PER_HOUR,
            _ => MICROSECONDS_PER_DAY,
        }
    }
}

/// Each keyword with its field and width. A keyword comes before its own prefixes.
#[rustfmt::skip]
const KEYWORDS: &[(&str, Field, usize)] = &[
    ("Y,YYY", Field::Unsupported, 0), ("IDDD", Field::Unsupported, 0), ("RM", Field::Unsupported, 0),
    ("FX", Field::Unsupported, 0), ("A.D.", Field::Unsupported, 0), ("B.C.", Field::Unsupported, 0),
    ("YYYY", Field::Year, 4), ("YYY", Field::Year, 3), ("YY", Field::Year, 2), ("Y", Field::Year, 1),
    ("MM", Field::Month, 2), ("MI", Field::Minute, 2), ("MONTH", Field::MonthName, 9), ("MON", Field::MonthName, 3),
    ("MS", Field::Fraction, 3), ("DDD", Field::DayOfYear, 3), ("DD", Field::Day, 2), ("DAY", Field::DayName, 9),
    ("DY", Field::DayName, 3), ("D", Field::DayOfWeek, 1), ("HH24", Field::Hour, 2), ("HH12", Field::ClockHour, 2),
    ("HH", Field::ClockHour, 2), ("SSSSS", Field::SecondOfDay, 1), ("SSSS", Field::SecondOfDay, 1),
    ("SS", Field::Second, 2), ("US", Field::Fraction, 6), ("FF1", Field::Fraction, 1), ("FF2", Field::Fraction, 2),
    ("FF3", Field::Fraction, 3), ("FF4", Field::Fraction, 4), ("FF5", Field::Fraction, 5), ("FF6", Field::Fraction, 6),
    ("IYYY", Field::IsoYear, 4), ("IYY", Field::IsoYear, 3), ("IY", Field::IsoYear, 2), ("IW", Field::IsoWeek, 2),
    ("ID", Field::IsoDayOfWeek, 1), ("I", Field::IsoYear, 1), ("WW", Field::Week, 2), ("W", Field::WeekOfMonth, 1),
    ("Q", Field::Quarter, 1), ("CC", Field::Century, 2), ("J", Field::JulianDay, 1), ("AM", Field::Meridiem, 2),
    ("PM", Field::Meridiem, 2), ("A.M.", Field::Meridiem, 4), ("P.M.", Field::Meridiem, 4), ("AD", Field::Era, 2),
    ("BC", Field::Era, 2), ("TZH", Field::ZoneHour, 2), ("TZM", Field::ZoneMinute, 2), ("TZ", Field::ZoneName, 0),
    ("OF", Field::ZoneOffset, 0),
];

#[derive(Clone, Copy)]
struct Keyword<'a> {
    /// The keyword as written, whose letter case the output imitates.
    spelling: &'a str,
    field: Field,
    width: usize,
    /// Whether the prefix `FM` suppresses padding.
    is_unpadded: bool,
    /// `th` or `TH`, if an ordinal suffix follows.
    ordinal: Option<&'a str>,
}

#[derive(Clone, Copy)]
enum Token<'a> {
    Keyword(Keyword<'a>),
    Literal(&'a str),
}

/// The leading tokens of the last template that a call used.
#[derive(Default)]
pub(crate) struct TokenCache<'a> {
    template: &'a str,
    tokens: Vec<Token<'a>>,
    /// The template after `tokens`.
    rest: &'a str,
}

impl<'a> TokenCache<'a> {
    const MAX_TOKEN_COUNT: usize = 64;

    #[inline]
    fn iterate_tokens(&mut self, template: &'a str) -> impl Iterator<Item = Token<'a>> {
        if !std::ptr::eq(self.template, template) {
            (self.template, self.rest) = (template, template);
            self.tokens.clear();
            self.tokens.extend(std::iter::from_fn(|| read_token(&mut self.rest)).take(Self::MAX_TOKEN_COUNT));
        }
        let mut rest = self.rest;
        self.tokens
            .iter()
            .copied()
            .chain(std::iter::from_fn(move || if rest.is_empty() { None } else { read_token(&mut rest) }))
    }
}

fn strip_keyword<'a>(text: &'a str, keyword: &str) -> Option<(&'a str, &'a str)> {
    text.split_at_checked(keyword.len()).filter(|(spelling, _)| spelling.eq_ignore_ascii_case(keyword))
}

fn read_token<'a>(template: &mut &'a str) -> Option<Token<'a>> {
    let first = template.chars().next()?;
    if let Some(quoted) = template.strip_prefix('"') {
        let text;
        (text, *template) = quoted.split_once('"').unwrap_or((quoted, ""));
        if text.contains('\\') {
            let field = Field::Unsupported;
            return Some(Token::Keyword(Keyword {
                spelling: text,
                field,
                width: 0,
                is_unpadded: false,
                ordinal: None,
            }));
        }
        return Some(Token::Literal(text));
    }
    if let Some(rest) = template.strip_prefix("\\\"") {
        *template = rest;
        return Some(Token::Literal("\""));
    }
    let prefix = ["FM", "TM"].iter().find_map(|prefix| strip_keyword(template, prefix));
    let text = prefix.map_or(*template, |(_, rest)| rest);
    let initial = text.bytes().next().filter(u8::is_ascii_alphabetic).map(|byte| byte.to_ascii_uppercase());
    let mut candidates =
        KEYWORDS.iter().take_while(|_| initial.is_some()).filter(|entry| entry.0.bytes().next() == initial);
    let found = candidates.find_map(|&(keyword, field, width)| {
        let (spelling, rest) = strip_keyword(text, keyword)?;
        let is_name = matches!(field, Field::MonthName | Field::DayName);
        let is_one_case = spelling == keyword || !spelling.bytes().any(|byte| byte.is_ascii_uppercase());
        let is_capitalized = is_name && !spelling[1..].bytes().any(|byte| byte.is_ascii_uppercase());
        (is_capitalized || is_one_case).then_some((spelling, rest, field, width))
    });
    let Some((spelling, rest, field, width)) = found else {
        let literal;
        (literal, *template) =
            if prefix.is_some() { ("", text) } else { template.split_at(first.len_utf8()) };
        return Some(Token::Literal(literal));
    };
    let suffix = strip_keyword(rest, "TH").filter(|(suffix, _)| ["TH", "th"].contains(suffix));
    let rest = rest.strip_prefix("SP").unwrap_or(rest);
    *template = suffix.map_or(rest, |(_, rest)| rest);
    Some(Token::Keyword(Keyword {
        spelling,
        field,
        width,
        is_unpadded: prefix.is_some(),
        ordinal: suffix.map(|(suffix, _)| suffix),
    }))
}

impl Keyword<'_> {
    /// Returns the names that the field can have.
    fn list_names(&self) -> &'static [&'static str] {
        match self.field {
            Field::MonthName => &MONTH_NAMES,
            Field::DayName => &DAY_NAMES,
            Field::Meridiem if self.width == 4 => &["A.M.", "P.M."],
            Field::Meridiem => &["AM", "PM"],
            Field::Era => &["AD", "BC"],
            _ => &[],
        }
    }

    fn write_name(&self, name: &str, output: &mut TextWriter) -> Result<()> {
        let name = if self.width == 3 { &name[..3] } else { name };
        match self.spelling.as_bytes() {
            [b'a'..=b'z', ..] => output.push_ascii_case(name, false),
            [_, b'a'..=b'z', ..] => output.push_str(name),
            _ => output.push_ascii_case(name, true),
        }?;
        output.push_repeated(" ", if self.is_unpadded { 0 } else { self.width.saturating_sub(name.len()) })
    }

    #[inline(always)]
    fn write_number(&self, number: i64, output: &mut TextWriter) -> Result<()> {
        match (self.width, number, self.is_unpadded || self.ordinal.is_some()) {
            (2, 0..100, false) => output.push_digits::<2>(number as u32),
            (4, 0..10_000, false) => output.push_digits::<4>(number as u32),
            _ => self.write_any_number(number, output),
        }
    }

    fn write_any_number(&self, number: i64, output: &mut TextWriter) -> Result<()> {
        let width = if self.is_unpadded && self.field != Field::Fraction { 1 } else { self.width };
        // Only in the days of an interval does the sign take the place of a digit.
        let width = width - usize::from(number < 0 && self.field == Field::Day);
        output.push_str(if number < 0 { "-" } else { "" })?;
        let digit_count = number.unsigned_abs().checked_ilog10().unwrap_or(0) as usize + 1;
        output.push_repeated("0", width.saturating_sub(digit_count))?;
        output.push_formatted(|text| write_integer(text, number.abs()))?;
        let Some(ordinal) = self.ordinal else { return Ok(()) };
        let index = if number.abs() / 10 % 10 == 1 { 0 } else { (number.abs() % 10) as usize };
        output.push_ascii_case(["th", "st", "nd", "rd"].get(index).unwrap_or(&"th"), ordinal == "TH")
    }
}

/// A timestamp or an interval to format.
struct Moment {
    civil: CivilDate,
    /// `None` for an interval.
    date: Option<i32>,
    time: i64,
    /// The zone, and the instant at which its offset applies.
    zone: Option<(Zone, i64)>,
}

impl Moment {
    fn new(timestamp: i64) -> Self {
        let (date, time) = split_timestamp(timestamp);
        Self { civil: CivilDate::from_date(date), date: Some(date), time, zone: None }
    }

    /// The last argument of `row` is the template.
    fn write(&self, row: &Row, output: &mut TextWriter) -> Result<()> {
        let template = row.get_text(row.get_argument_count() - 1);
        if template.is_empty() {
            return row.return_null();
        }
        let get_offset = || self.zone.map_or(0, |(zone, instant)| zone.get_offset_seconds(instant));
        for token in row.token_cache.borrow_mut().iterate_tokens(template) {
            let keyword = match token {
                Token::Keyword(keyword) => keyword,
                Token::Literal(text) => {
                    output.push_str(text)?;
                    continue;
                }
            };
            match (keyword.field, keyword.list_names()) {
                (Field::Unsupported, _) => {
                    bail!(Unsupported, "formatting field \"{}\" is not supported", keyword.spelling)
                }
                (Field::ZoneName | Field::ZoneOffset | Field::ZoneHour | Field::ZoneMinute, _)
                    if self.date.is_none() =>
                {
                    self.get_number(&keyword).map(drop)
                }
                (Field::ZoneName, _) => match self.zone.map(|(zone, instant)| zone.get_abbreviation(instant))
                {
                    Some(Some(name)) => keyword.write_name(&name, output),
                    Some(None) => output.push_formatted(|text| write_utc_offset(text, get_offset())),
                    None => Ok(()),
                },
                (Field::ZoneOffset, _) => {
                    output.push_formatted(|text| write_utc_offset(text, get_offset() / 60 * 60))
                }
                (Field::ZoneHour, _) => write!(
                    output,
                    "{}{:02}",
                    if get_offset() < 0 { '-' } else { '+' },
                    get_offset().abs() / 3600
                ),
                (Field::ZoneMinute, _) => write!(output, "{:02}", get_offset().abs() / 60 % 60),
                // The width includes the sign of negative hours, which 12 does not show.
                (Field::ClockHour, _)
                    if self.time <= -MICROSECONDS_PER_HOUR && self.get_number(&keyword)? == 12 =>
                {
                    Keyword { width: 3, ..keyword }.write_number(12, output)
                }
                (_, []) => keyword.write_number(self.get_number(&keyword)?, output),
                (_, names) => keyword.write_name(names[self.get_number(&keyword)? as usize], output),
            }?;
        }
        Ok(())
    }

    /// Returns a field's value, or the index of its name.
    fn get_number(&self, keyword: &Keyword) -> Result<i64> {
        let (civil, hour) = (self.civil, self.time / MICROSECONDS_PER_HOUR);
        let get_date = || {
            self.date.ok_or_else(|| {
                error!(InvalidDatetime, "{} is not valid for an interval or a time", keyword.spelling)
            })
        };
        let shorten_year =
            |year: i32| if keyword.width < 4 { year % 10i32.pow(keyword.width as u32) } else { year };
        Ok(match keyword.field {
            Field::Hour => hour,
            Field::ClockHour => {
                if hour % 12 == 0 {
                    12
                } else {
                    hour % 12
                }
            }
            Field::Meridiem => (hour % 24 >= 12).into(),
            Field::Minute => self.time / MICROSECONDS_PER_MINUTE % 60,
            Field::Second => self.time / MICROSECONDS_PER_SECOND % 60,
            Field::SecondOfDay => self.time / MICROSECONDS_PER_SECOND,
            Field::Fraction => self.time % MICROSECONDS_PER_SECOND / 10i64.pow(6 - keyword.width as u32),
            Field::Year => {
                shorten_year(if self.date.is_some() { civil.get_era_year() } else { civil.year }).into()
            }
            Field::Month => civil.month.into(),
            Field::Day => civil.day.into(),
            date_field => {
                let date = get_date()?;
                i64::from(match date_field {
                    Field::IsoYear => {
                        shorten_year(CivilDate { year: get_iso_week(date).0, ..civil }.get_era_year())
                    }
                    Field::Century => (civil.year + 99).div_euclid(100) - i32::from(civil.year <= 0),
                    Field::Quarter => (civil.month + 2) / 3,
                    Field::MonthName => civil.month - 1,
                    Field::IsoWeek => get_iso_week(date).1,
                    Field::Week => (civil.get_day_of_year() + 6) / 7,
                    Field::WeekOfMonth => (civil.day + 6) / 7,
                    Field::DayOfYear => civil.get_day_of_year(),
                    Field::DayOfWeek => (count_days_since_monday(date) + 1) % 7 + 1,
                    Field::IsoDayOfWeek => count_days_since_monday(date) + 1,
                    Field::DayName => (count_days_since_monday(date) + 1) % 7,
                    Field::JulianDay => date - MIN_DATE as i32,
                    _ => (civil.year <= 0).into(),
                })
            }
        })
    }
}

/// The values that a template found in a text, by field.
struct ParsedFields {
    values: [Option<i64>; FIELD_COUNT],
    is_zone_negative: bool,
    /// The digits of a second that the result has, which `FF1` to `FF6` set.
    precision: u32,
}

impl ParsedFields {
    fn parse(mut text: &str, mut template: &str) -> Result<Self> {
        let mut fields = Self { values: [None; FIELD_COUNT], is_zone_negative: false, precision: 6 };
        while let Some(token) = read_token(&mut template).filter(|_| !text.is_empty()) {
            match token {
                Token::Keyword(keyword) => {
                    let next = read_token(&mut { template });
                    let is_adjacent =
                        matches!(next, Some(Token::Keyword(next)) if next.list_names().is_empty());
                    text = fields.read_field(
                        &keyword,
                        text.trim_ascii_start(),
                        is_adjacent && !keyword.is_unpadded,
                    )?;
                }
                // A separator skips at most one separator, and any other character skips any character.
                Token::Literal(literal) => {
                    // A sign belongs to TZH only if the template has no separator for it.
                    let separator_count = text.chars().take_while(|found| !found.is_alphanumeric()).count();
                    let is_before_zone =
                        strip_keyword(template, "TZH").is_some() && separator_count > literal.chars().count();
                    for expected in literal.chars() {
                        let is_skipped = |found: char| {
                            expected.is_alphanumeric()
                                || !(found.is_alphanumeric() || is_before_zone && "+-".contains(found))
                        };
                        text = text.strip_prefix(is_skipped).unwrap_or(text);
                    }
                }
            }
        }
        fields.check_combination().map(|()| fields)
    }

    /// Refuses two notations for one part of the value.
    fn check_combination(&self) -> Result<()> {
        use Field::*;
        const CONFLICTS: &[[&[Field]; 2]] = &[
            [&[IsoYear, IsoWeek, IsoDayOfWeek], &[Year, Month, MonthName, Day, DayOfYear, DayOfWeek, Week]],
            [&[DayOfYear, Week], &[Month, MonthName, Day]],
            [&[DayOfYear], &[Week]],
            [&[IsoWeek], &[DayName]],
            [&[SecondOfDay], &[Hour, ClockHour, Minute, Second]],
        ];
        let has_any = |fields: &&[Field]| fields.iter().any(|&field| self.get_value(field).is_some());
        if CONFLICTS.iter().any(|conflict| conflict.iter().all(has_any)) {
            bail!(InvalidDatetime, "invalid combination of date conventions");
        }
        Ok(())
    }

    /// Returns the text after the field. With `is_adjacent`, the next field's digits follow directly.
    fn read_field<'a>(&mut self, keyword: &Keyword, text: &'a str, is_adjacent: bool) -> Result<&'a str> {
        let build_error =
            || error!(InvalidDatetime, "invalid value {} for \"{}\"", quote_input(text), keyword.spelling);
        let (value, rest) = match (keyword.field, keyword.list_names()) {
            (
                Field::ZoneName
                | Field::ZoneOffset
                | Field::Century
                | Field::WeekOfMonth
                | Field::Unsupported,
                _,
            ) => {
                bail!(
                    Unsupported,
                    "formatting field \"{}\" is not supported in to_date or to_timestamp",
                    keyword.spelling
                )
            }
            (field, []) => {
                self.is_zone_negative |= field == Field::ZoneHour && text.starts_with('-');
                let unsigned =
                    text.strip_prefix(['+', '-']).filter(|_| field == Field::ZoneHour).unwrap_or(text);
                let digits = split_prefix(unsigned, |byte| byte.is_ascii_digit()).0;
                let digits = if is_adjacent { &digits[..digits.len().min(keyword.width)] } else { digits };
                let number = i64::from(digits.parse::<i32>().map_err(|_| build_error())?);
                let rest = &unsigned[digits.len()..];
                let value = match field {
                    Field::Fraction if keyword.spelling.starts_with(['F', 'f']) => {
                        self.precision = keyword.width as u32;
                        number * 10i64.pow(6 - digits.len().min(6) as u32)
                    }
                    Field::Fraction => number * 10i64.pow(6 - digits.len().min(keyword.width) as u32),
                    Field::Year | Field::IsoYear if keyword.width < 4 && digits.len() < 4 => {
                        complete_year(number)
                    }
                    _ => number,
                };
                (value, if keyword.ordinal.is_some() { rest.get(2..).unwrap_or("") } else { rest })
            }
            (_, names) => {
                let strip_name = |(name, index): (&&str, i64)| {
                    Some((index, strip_keyword(text, if keyword.width == 3 { &name[..3] } else { name })?.1))
                };
                names.iter().zip(0..).find_map(strip_name).ok_or_else(build_error)?
            }
        };
        let previous = self.values[keyword.field as usize].replace(value);
        if previous.is_some_and(|previous| previous != value || keyword.field == Field::Fraction) {
            bail!(
                InvalidDatetime,
                "conflicting values for \"{}\" field in formatting string",
                keyword.spelling
            );
        }
        Ok(rest)
    }

    fn get_value(&self, field: Field) -> Option<i64> {
        self.values[field as usize]
    }

    fn build_date(&self) -> Result<i64> {
        let get_ordinal = |field| self.get_value(field).filter(|&value| value != 0);
        let build_date = |year, month, day| {
            Ok::<_, plimsoll_protocol::Error>(i64::from(CivilDate::new(year, month, day)?.to_date()))
        };
        if let Some(julian_day) = self.get_value(Field::JulianDay) {
            return check_date(julian_day + MIN_DATE);
        }
        if let Some((year, week)) = self.get_value(Field::IsoYear).zip(get_ordinal(Field::IsoWeek)) {
            let fourth = build_date(year, 1, 4)?;
            let day = get_ordinal(Field::IsoDayOfWeek).unwrap_or(1) - 1;
            return check_date(
                fourth - i64::from(count_days_since_monday(fourth as i32)) + 7 * (week - 1) + day,
            );
        }
        if get_ordinal(Field::DayOfYear).is_some() && self.get_value(Field::Year).is_none() {
            bail!(InvalidDatetime, "cannot calculate day of year without year information");
        }
        let year = self.get_value(Field::Year).or(self.get_value(Field::IsoYear)).unwrap_or(0);
        let year = if self.get_value(Field::Era) == Some(1) { 1 - year } else { year };
        if let Some(day_of_year) =
            get_ordinal(Field::DayOfYear).or(get_ordinal(Field::Week).map(|week| 7 * week - 6))
        {
            let date = build_date(year, 1, 1)? + day_of_year - 1;
            return if date <= build_date(year, 12, 31)? {
                Ok(date)
            } else {
                build_date(year, 1, day_of_year)
            };
        }
        let month = get_ordinal(Field::Month).or(self.get_value(Field::MonthName).map(|index| index + 1));
        build_date(year, month.unwrap_or(1), get_ordinal(Field::Day).unwrap_or(1))
    }

    fn build_instant(&self, session_zone: Zone) -> Result<i64> {
        let get_or_zero = |field| self.get_value(field).unwrap_or(0);
        let mut hour = self.get_value(Field::ClockHour).unwrap_or(get_or_zero(Field::Hour));
        if self.get_value(Field::ClockHour).or(self.get_value(Field::Meridiem)).is_some() {
            if !(1..=12).contains(&hour) {
                bail!(InvalidDatetime, "hour \"{hour}\" is invalid for the 12-hour clock");
            }
            hour = hour % 12 + 12 * get_or_zero(Field::Meridiem);
        }
        let microseconds =
            get_or_zero(Field::Second) * MICROSECONDS_PER_SECOND + get_or_zero(Field::Fraction);
        if hour > 23
            || microseconds >= MICROSECONDS_PER_MINUTE
            || get_or_zero(Field::Fraction) >= MICROSECONDS_PER_SECOND
            || get_or_zero(Field::ZoneHour) > 15
            || get_or_zero(Field::ZoneMinute) > 59
        {
            bail!(DatetimeOverflow, "date/time field value out of range");
        }
        let time = build_time_of_day([hour, get_or_zero(Field::Minute), microseconds])?;
        let local = build_timestamp(
            self.build_date()?,
            time + get_or_zero(Field::SecondOfDay) * MICROSECONDS_PER_SECOND,
        )?;
        let sign = if self.is_zone_negative { -1 } else { 1 };
        let offset = (self.get_value(Field::ZoneHour).or(self.get_value(Field::ZoneMinute)))
            .map(|_| sign * (3600 * get_or_zero(Field::ZoneHour) + 60 * get_or_zero(Field::ZoneMinute)));
        let zone = offset.map_or(session_zone, |seconds| Zone::Fixed(seconds as i32));
        round_seconds(zone.convert_to_utc(local)?, self.precision)
    }
}

/// Returns the year nearest to 2020 that ends in these digits.
fn complete_year(digits: i64) -> i64 {
    digits
        + match digits {
            ..70 | 100..520 => 2000,
            70..100 => 1900,
            520..1000 => 1000,
            _ => 0,
        }
}
