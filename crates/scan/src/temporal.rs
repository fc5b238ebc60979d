//! Interprets one stored date, time or timestamp: its unit, its calendar, and whether the engine's type can hold it.

use std::io::Write;
use std::ops::RangeInclusive;

use arrow::datatypes::{DataType, TimeUnit};
use plimsoll_expr::format::{write_date, write_time};
use plimsoll_expr::{CivilDate, MICROSECONDS_PER_DAY};
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::scan::{Calendar, ColumnFormat, PhysicalType};
use plimsoll_protocol::{Error, error};

use crate::types::advise_declaration;

/// About 290,000 years: the most days from 1970 whose microseconds fit in 64 bits from PostgreSQL's epoch too.
const MAX_DAY: i128 = 106_000_000;
/// 1582-10-15, before which the hybrid calendar is Julian.
const FIRST_GREGORIAN_DAY: i128 = -141_427;
/// 1900-01-01, before which Java's legacy time zones have no history.
const FIRST_ZONED_DAY: i128 = -25_567;
/// The 10 days that the hybrid calendar skips, and 2 for the offsets of a zone.
const UNCERTAIN_DAY_COUNT: i128 = 12;
const NANOSECONDS_PER_DAY: i128 = 1000 * MICROSECONDS_PER_DAY as i128;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Date,
    Time,
    Timestamp { is_utc: bool },
}

#[derive(Clone, Copy)]
pub struct TemporalFormat {
    kind: Kind,
    /// `None` for days.
    pub unit: Option<TimeUnit>,
    calendar: Calendar,
}

/// What is known of a stored value, in the engine's days or microseconds.
pub struct Interpretation {
    /// It is one value, unless there is an obstacle.
    pub range: RangeInclusive<i128>,
    pub obstacle: Option<Obstacle>,
}

/// The reason why the engine's type cannot hold a stored value.
#[derive(Clone, Copy)]
pub enum Obstacle {
    OutOfRange,
    /// The smallest INT64, which is NumPy's NaT.
    MissingTime,
    Nanoseconds,
    JulianLeapDay,
    UnknownCalendar,
}

impl TemporalFormat {
    /// Returns `None` for other types.
    pub fn new(format: &ColumnFormat) -> Option<Self> {
        let (kind, unit) = match &format.stored_type {
            _ if format.physical_type == PhysicalType::Int96 => {
                (Kind::Timestamp { is_utc: false }, Some(TimeUnit::Nanosecond))
            }
            DataType::Date32 => (Kind::Date, None),
            DataType::Time32(unit) | DataType::Time64(unit) => (Kind::Time, Some(*unit)),
            DataType::Timestamp(unit, zone) => (Kind::Timestamp { is_utc: zone.is_some() }, Some(*unit)),
            _ => return None,
        };
        Some(Self { kind, unit, calendar: format.calendar })
    }

    /// Returns the length of a day in the engine's unit.
    fn get_day_length(self) -> i128 {
        if self.kind == Kind::Date { 1 } else { MICROSECONDS_PER_DAY.into() }
    }

    fn convert_to_nanoseconds(self, stored: i128) -> i128 {
        match self.unit {
            None => stored * NANOSECONDS_PER_DAY,
            Some(TimeUnit::Second) => stored * 1_000_000_000,
            Some(TimeUnit::Millisecond) => stored * 1_000_000,
            Some(TimeUnit::Microsecond) => stored * 1000,
            Some(TimeUnit::Nanosecond) => stored,
        }
    }

    fn get_first_ordinary_day(self) -> i128 {
        match self.calendar {
            Calendar::Gregorian | Calendar::Native => -MAX_DAY,
            Calendar::Hybrid | Calendar::Unknown => FIRST_GREGORIAN_DAY,
            Calendar::HybridInLocalZone => FIRST_ZONED_DAY,
        }
    }

    /// Returns the *ordinary* values, in the engine's unit: those that differ from the stored ones only by that unit.
    pub fn get_ordinary_range(self) -> RangeInclusive<i128> {
        match self.kind {
            Kind::Time => 0..=self.get_day_length(),
            Kind::Date if self.calendar == Calendar::Native => i32::MIN.into()..=i32::MAX.into(),
            _ if self.calendar == Calendar::Native => i64::MIN.into()..=i64::MAX.into(),
            _ => self.get_first_ordinary_day() * self.get_day_length()..=MAX_DAY * self.get_day_length(),
        }
    }

    /// For a minimum, the start of the result's range bounds all larger values. For a maximum, its end does likewise.
    pub fn interpret_value(self, stored: i128) -> Interpretation {
        let (nanoseconds, day_length) = (self.convert_to_nanoseconds(stored), self.get_day_length());
        let mut value = nanoseconds.div_euclid(NANOSECONDS_PER_DAY / day_length);
        let refuse = |range, obstacle| Interpretation { range, obstacle: Some(obstacle) };
        if stored == i64::MIN.into() && self.calendar != Calendar::Native {
            return refuse(i64::MIN.into()..=i64::MAX.into(), Obstacle::MissingTime);
        }
        if !self.get_ordinary_range().contains(&value) {
            let limit = MAX_DAY * day_length;
            if self.kind == Kind::Time || value.abs() > limit {
                let clamped = value.clamp(-limit - 2, limit + 1);
                return refuse(clamped..=clamped + 1, Obstacle::OutOfRange);
            }
            let day = value.div_euclid(day_length);
            let date = convert_to_julian_date(day);
            let rebased_day = i128::from(date.to_date());
            if self.calendar != Calendar::Hybrid {
                let margin = ((rebased_day - day).abs() + UNCERTAIN_DAY_COUNT) * day_length;
                return refuse(value - margin..=value + margin, Obstacle::UnknownCalendar);
            }
            if date.day > date.count_month_days() {
                return refuse(
                    rebased_day * day_length - 1..=rebased_day * day_length,
                    Obstacle::JulianLeapDay,
                );
            }
            value += (rebased_day - day) * day_length;
        }
        match nanoseconds % 1000 {
            0 => Interpretation { range: value..=value, obstacle: None },
            _ => refuse(value..=value + 1, Obstacle::Nanoseconds),
        }
    }

    /// Returns the exact text of any stored value, in UTC and in the writer's calendar if that is known.
    pub fn format_value(self, stored: i128) -> String {
        let infinity = match (self.kind, self.unit) {
            (Kind::Date, _) => Some(i32::MAX.into()),
            (Kind::Time, _) | (_, Some(TimeUnit::Nanosecond)) => None,
            _ => Some(i64::MAX.into()),
        };
        if Some(stored.abs()) == infinity {
            return if stored < 0 { "-infinity" } else { "infinity" }.into();
        }
        let (nanoseconds, mut text) = (self.convert_to_nanoseconds(stored), Vec::new());
        if self.kind == Kind::Time {
            text.extend((stored < 0).then_some(b'-'));
            write_nanoseconds(&mut text, nanoseconds.abs());
        } else {
            self.write_day(&mut text, nanoseconds.div_euclid(NANOSECONDS_PER_DAY));
        }
        if let Kind::Timestamp { is_utc } = self.kind {
            let era = text.split_off(text.strip_suffix(b" BC").unwrap_or(&text).len());
            text.push(b' ');
            write_nanoseconds(&mut text, nanoseconds.rem_euclid(NANOSECONDS_PER_DAY));
            text.extend(if is_utc { "+00" } else { "" }.bytes().chain(era));
        }
        String::from_utf8(text).expect("dates and times are ASCII")
    }

    fn write_day(self, text: &mut Vec<u8>, day: i128) {
        let is_hybrid = matches!(self.calendar, Calendar::Hybrid | Calendar::HybridInLocalZone);
        if !is_hybrid || !(-MAX_DAY..FIRST_GREGORIAN_DAY).contains(&day) {
            return write_date(text, day as i64);
        }
        let date = convert_to_julian_date(day);
        let era = if date.year > 0 { "" } else { " BC" };
        write!(text, "{:04}-{:02}-{:02}{era}", date.get_era_year(), date.month, date.day)
            .expect("writing to a vector cannot fail");
    }

    pub fn create_error(self, stored: i128, obstacle: Obstacle) -> Error {
        let reason = match obstacle {
            Obstacle::OutOfRange => "is out of range",
            Obstacle::MissingTime => {
                "stands for a missing time, which the file's writer did not store as NULL"
            }
            Obstacle::Nanoseconds => "is not a whole number of microseconds",
            Obstacle::JulianLeapDay => "exists only in the Julian calendar of the file's writer",
            Obstacle::UnknownCalendar => {
                "depends on a calendar or time zone history that the file does not state"
            }
        };
        error!(
            DatetimeOverflow,
            "the value {} {reason}: {}",
            self.format_value(stored),
            advise_declaration("text")
        )
    }
}

/// Converts the stored bounds of any column of integers to bounds in its engine type.
pub fn convert_integer_bounds(format: &ColumnFormat, min: i128, max: i128) -> (Scalar, Scalar) {
    let (min, max) = TemporalFormat::new(format).map_or((min, max), |format| {
        (*format.interpret_value(min).range.start(), *format.interpret_value(max).range.end())
    });
    (Scalar::Integer(min), Scalar::Integer(max))
}

fn write_nanoseconds(text: &mut Vec<u8>, nanoseconds: i128) {
    const PER_SECOND: i128 = 1_000_000_000;
    write_time(text, (nanoseconds / PER_SECOND * 1_000_000) as u64);
    text.extend(format!(".{:09}", nanoseconds % PER_SECOND).trim_end_matches(['0', '.']).bytes());
}

/// Returns the year, month and day that the Julian calendar gives to `day`, which counts from 1970.
fn convert_to_julian_date(day: i128) -> CivilDate {
    /// 1 January of the Julian year 0, and of the Gregorian year 2000. Each starts 4 years with one leap day.
    const JULIAN_EPOCH: i128 = -719_530;
    const GREGORIAN_EPOCH: i128 = 10_957;
    const CYCLE_DAY_COUNT: i128 = 1461;
    let day_count = day - JULIAN_EPOCH;
    let date = CivilDate::from_date((GREGORIAN_EPOCH + day_count.rem_euclid(CYCLE_DAY_COUNT)) as i32);
    CivilDate { year: date.year - 2000 + 4 * day_count.div_euclid(CYCLE_DAY_COUNT) as i32, ..date }
}
