//! Intervals from text: `1 day 2 hours`, `1-2`, `3 04:05:06` and ISO 8601's `P1DT2H`.

use plimsoll_protocol::Result;

use super::calendar::{MICROSECONDS_PER_DAY, MICROSECONDS_PER_HOUR, MICROSECONDS_PER_MINUTE};
use super::datetime_input::{build_datetime_syntax_error, parse_clock, split_prefix};
use super::interval::{DAYS_PER_MONTH, Interval};
use super::unit::Unit;

pub(crate) fn parse_interval(text: &str) -> Result<Interval> {
    let trimmed = text.trim_ascii();
    let totals = match trimmed.strip_prefix('P') {
        Some(designators) => parse_iso(designators),
        None => parse_verbose(trimmed.strip_prefix('@').unwrap_or(trimmed)),
    };
    let Totals([months, days, microseconds]) =
        totals.ok_or_else(|| build_datetime_syntax_error("interval", text))?;
    Interval::from_wide(months, days, microseconds)
}

/// Months, days and microseconds.
#[derive(Default)]
struct Totals([i128; 3]);

impl Totals {
    /// Adds `number` units. A fraction moves to the next smaller field. PostgreSQL parses its digits by themselves,
    /// except if `is_iso`.
    fn add(&mut self, number: &str, unit: Unit, is_iso: bool) -> Option<()> {
        let length = unit.get_length()?;
        let integer_digits = number.split('.').next()?;
        let integer = if integer_digits.len() <= 1 {
            integer_digits.parse().unwrap_or(0)
        } else {
            integer_digits.parse::<i64>().ok()?
        };
        let value = number.parse::<f64>().ok()?;
        let mut carry = match number[integer_digits.len()..].parse::<f64>() {
            Ok(fraction) if !is_iso => fraction.copysign(value),
            _ => value - integer as f64,
        };
        for (total, length) in self.0.iter_mut().zip(length) {
            *total += i128::from(integer) * i128::from(length);
        }
        let [mut months, mut days, mut microseconds] = length.map(|length| carry * length as f64);
        if unit > Unit::Month {
            months = months.round_ties_even();
        }
        carry = months.fract() * DAYS_PER_MONTH as f64;
        days += carry;
        microseconds += days.fract() * MICROSECONDS_PER_DAY as f64;
        // A tie rounds toward zero.
        if microseconds.fract().abs() > 0.5 {
            microseconds = microseconds.round();
        }
        for (total, part) in self.0.iter_mut().zip([months, days, microseconds]) {
            *total += part as i128;
        }
        Some(())
    }
}

fn is_number_byte(byte: u8) -> bool {
    byte.is_ascii_digit() || b"+-.:".contains(&byte)
}

fn parse_verbose(text: &str) -> Option<Totals> {
    let mut totals = Totals::default();
    let mut rest = Some(text.trim_ascii_start()).filter(|rest| !rest.is_empty())?;
    while !rest.is_empty() {
        if rest.eq_ignore_ascii_case("ago") {
            return Some(Totals(totals.0.map(|total| -total)));
        }
        let (mut number, mut after_number) = split_prefix(rest, is_number_byte);
        let signed_number;
        if matches!(number, "-" | "+") {
            let (digits, after_digits) = split_prefix(after_number.trim_ascii_start(), is_number_byte);
            signed_number = [number, digits].concat();
            (number, after_number) = (&signed_number, after_digits);
        }
        let (word, after_word) =
            split_prefix(after_number.trim_ascii_start(), |byte| byte.is_ascii_alphabetic());
        let unsigned = number.strip_prefix(['-', '+']).unwrap_or(number);
        let sign = if number.starts_with('-') { -1 } else { 1 };
        rest = after_number.trim_ascii_start();
        if number.contains(':') {
            let [hours, minutes, microseconds] =
                parse_clock(unsigned).filter(|clock| clock[1] < 60)?.map(i128::from);
            let clock =
                hours * i128::from(MICROSECONDS_PER_HOUR) + minutes * i128::from(MICROSECONDS_PER_MINUTE);
            totals.0[2] += sign * (clock + microseconds);
        } else if let Some((years, months)) = unsigned.split_once('-') {
            totals.0[0] +=
                sign * (12 * i128::from(years.parse::<u32>().ok()?) + i128::from(months.parse::<u8>().ok()?));
        } else if word.is_empty() {
            let is_before_clock = split_prefix(rest, is_number_byte).0.contains(':');
            totals.add(
                number,
                if is_before_clock { Unit::Day } else { rest.is_empty().then_some(Unit::Second)? },
                false,
            )?;
        } else {
            totals.add(number, Unit::parse(word).ok()?, false)?;
            rest = after_word.trim_start_matches([' ', ',']);
        }
    }
    Some(totals)
}

fn parse_iso(text: &str) -> Option<Totals> {
    let mut totals = Totals::default();
    let (date, time) = Some(text.split_once('T').unwrap_or((text, ""))).filter(|_| !text.is_empty())?;
    for (mut rest, is_time) in [(date, false), (time, true)] {
        while !rest.is_empty() {
            let (number, designated) = split_prefix(rest, is_number_byte);
            let unit = match (designated.bytes().next()?, is_time) {
                (b'Y', false) => Unit::Year,
                (b'M', false) => Unit::Month,
                (b'W', false) => Unit::Week,
                (b'D', false) => Unit::Day,
                (b'H', true) => Unit::Hour,
                (b'M', true) => Unit::Minute,
                (b'S', true) => Unit::Second,
                _ => return None,
            };
            totals.add(number, unit, true)?;
            rest = &designated[1..];
        }
    }
    Some(totals)
}
