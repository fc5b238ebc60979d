//! Dates, timestamps and intervals as text, in PostgreSQL's default styles.

use std::fmt;

use plimsoll_protocol::Result;

use super::calendar::{CivilDate, check_date, check_timestamp, split_timestamp};
use super::interval::Interval;
use super::zone::Zone;
use crate::text_writer::TextWriter;

/// Microseconds, displayed as `HH:MM:SS` and any fraction.
pub(crate) struct Clock(pub u64);

impl fmt::Display for Clock {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (seconds, mut fraction, mut width) = (self.0 / 1_000_000, self.0 % 1_000_000, 6);
        write!(formatter, "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)?;
        if fraction == 0 {
            return Ok(());
        }
        while fraction % 10 == 0 {
            (fraction, width) = (fraction / 10, width - 1);
        }
        write!(formatter, ".{fraction:0width$}")
    }
}

/// Seconds east of UTC, displayed as `+HH` and any minutes and seconds.
pub(crate) struct UtcOffset(pub i32);

impl fmt::Display for UtcOffset {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let seconds = self.0.abs();
        write!(formatter, "{}{:02}", if self.0 < 0 { '-' } else { '+' }, seconds / 3600)?;
        match (seconds / 60 % 60, seconds % 60) {
            (0, 0) => Ok(()),
            (minutes, 0) => write!(formatter, ":{minutes:02}"),
            (minutes, seconds) => write!(formatter, ":{minutes:02}:{seconds:02}"),
        }
    }
}

pub(crate) fn write_date(date: i64, output: &mut TextWriter) -> Result<()> {
    write_date_and_time(check_date(date)? as i32, format_args!(""), output)
}

/// Writes a `timestamp with time zone` if `zone` is given, and otherwise a plain timestamp.
pub(crate) fn write_timestamp(timestamp: i64, zone: Option<Zone>, output: &mut TextWriter) -> Result<()> {
    let local = zone.map_or(check_timestamp(timestamp.into()), |zone| zone.convert_to_local(timestamp))?;
    let (date, time) = split_timestamp(local);
    let clock = Clock(time as u64);
    match zone.map(|zone| UtcOffset(zone.get_offset_seconds(timestamp))) {
        Some(offset) => write_date_and_time(date, format_args!(" {clock}{offset}"), output),
        None => write_date_and_time(date, format_args!(" {clock}"), output),
    }
}

fn write_date_and_time(date: i32, time: fmt::Arguments, output: &mut TextWriter) -> Result<()> {
    let civil = CivilDate::from_date(date);
    let era = if civil.year > 0 { "" } else { " BC" };
    write!(output, "{:04}-{:02}-{:02}{time}{era}", civil.get_era_year(), civil.month, civil.day)
}

pub(crate) fn write_interval(interval: Interval, output: &mut TextWriter) -> Result<()> {
    let (mut separator, mut follows_negative) = ("", false);
    for (count, name) in
        [(interval.months / 12, "year"), (interval.months % 12, "mon"), (interval.days, "day")]
    {
        if count != 0 {
            let sign = if follows_negative && count > 0 { "+" } else { "" };
            write!(output, "{separator}{sign}{count} {name}{}", if count == 1 { "" } else { "s" })?;
            (separator, follows_negative) = (" ", count < 0);
        }
    }
    let sign = match interval.microseconds {
        0 if !separator.is_empty() => return Ok(()),
        ..0 => "-",
        _ if follows_negative => "+",
        _ => "",
    };
    write!(output, "{separator}{sign}{}", Clock(interval.microseconds.unsigned_abs()))
}
