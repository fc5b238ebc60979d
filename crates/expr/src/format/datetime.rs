//! Dates, times and intervals, in PostgreSQL's `ISO` and `postgres` styles.

use super::number::{write_integer, write_padded, write_unsigned};
use crate::values::calendar::{CivilDate, DAYS_PER_ERA, MICROSECONDS_PER_DAY, MICROSECONDS_PER_SECOND};
use crate::values::zone::Zone;

/// Writes the date without its era, and returns the era's suffix.
#[inline]
fn write_calendar_date(output: &mut Vec<u8>, days: i64) -> &'static [u8] {
    // A file can hold dates beyond the range of `CivilDate`. The calendar repeats every 400 years.
    let civil = CivilDate::from_date(days.rem_euclid(DAYS_PER_ERA.into()) as i32);
    let year = i64::from(civil.year) + 400 * days.div_euclid(DAYS_PER_ERA.into());
    match if year > 0 { year } else { 1 - year } as u64 {
        era_year @ ..10_000 => write_padded(output, era_year, 4),
        era_year => write_unsigned(output, era_year),
    }
    write_field(output, b'-', civil.month as u64);
    write_field(output, b'-', civil.day as u64);
    if year > 0 { b"" } else { b" BC" }
}

#[inline]
fn write_field(output: &mut Vec<u8>, separator: u8, value: u64) {
    output.extend_from_slice(&[separator, b'0' + (value / 10) as u8, b'0' + (value % 10) as u8]);
}

#[inline]
pub fn write_date(output: &mut Vec<u8>, days: i64) {
    let era = write_calendar_date(output, days);
    output.extend_from_slice(era);
}

pub fn write_time(output: &mut Vec<u8>, microseconds: u64) {
    let (seconds, fraction) = (microseconds / 1_000_000, microseconds % 1_000_000);
    if seconds < 10 * 3600 {
        output.push(b'0');
    }
    write_unsigned(output, seconds / 3600);
    write_field(output, b':', seconds / 60 % 60);
    write_field(output, b':', seconds % 60);
    if fraction > 0 {
        output.push(b'.');
        write_padded(output, fraction, 6);
        while output.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

/// Writes microseconds since the Unix epoch, in `time_zone` and with its offset if there is one.
pub fn write_timestamp(output: &mut Vec<u8>, microseconds: i64, time_zone: Option<Zone>) {
    let offset_seconds = time_zone.map(|zone| zone.get_offset_seconds(microseconds));
    let local = microseconds.saturating_add(i64::from(offset_seconds.unwrap_or(0)) * MICROSECONDS_PER_SECOND);
    let era = write_calendar_date(output, local.div_euclid(MICROSECONDS_PER_DAY));
    output.push(b' ');
    write_time(output, local.rem_euclid(MICROSECONDS_PER_DAY) as u64);
    if let Some(offset_seconds) = offset_seconds {
        write_utc_offset(output, offset_seconds);
    }
    output.extend_from_slice(era);
}

/// Writes seconds east of UTC as `+HH`, and any minutes and seconds.
pub(crate) fn write_utc_offset(output: &mut Vec<u8>, offset_seconds: i32) {
    let magnitude = u64::from(offset_seconds.unsigned_abs());
    write_field(output, if offset_seconds < 0 { b'-' } else { b'+' }, magnitude / 3600);
    if magnitude % 3600 > 0 {
        write_field(output, b':', magnitude / 60 % 60);
    }
    if magnitude % 60 > 0 {
        write_field(output, b':', magnitude % 60);
    }
}

pub fn write_interval(output: &mut Vec<u8>, months: i32, days: i32, microseconds: i64) {
    let mut previous = 0;
    // A positive field shows its sign if the field before it is negative.
    let mut write_separator = |output: &mut Vec<u8>, value: i64| {
        if previous != 0 {
            output.extend_from_slice(if previous < 0 && value > 0 { b" +" } else { b" " });
        }
        previous = value;
    };
    for (value, unit) in [(months / 12, " year"), (months % 12, " mon"), (days, " day")] {
        if value != 0 {
            write_separator(output, value.into());
            write_integer(output, value.into());
            output.extend_from_slice(unit.as_bytes());
            output.extend((value != 1).then_some(b's'));
        }
    }
    if microseconds != 0 || (months, days) == (0, 0) {
        write_separator(output, microseconds);
        output.extend((microseconds < 0).then_some(b'-'));
        write_time(output, microseconds.unsigned_abs());
    }
}
