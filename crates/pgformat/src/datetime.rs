//! Dates, times and intervals, in PostgreSQL's `ISO` and `postgres` styles.

use arrow::array::timezone::Tz;
use chrono::{DateTime, Offset, TimeZone};

use crate::number::{write_integer, write_padded, write_unsigned};

pub(crate) const MICROSECONDS_PER_SECOND: i64 = 1_000_000;
pub(crate) const MICROSECONDS_PER_DAY: i64 = 86_400 * MICROSECONDS_PER_SECOND;
/// The days from the Unix epoch to PostgreSQL's, 2000-01-01.
pub(crate) const POSTGRES_EPOCH_DAYS: i64 = 10_957;
const DAYS_PER_400_YEARS: i64 = 146_097;
/// The days from 0000-03-01 to the Unix epoch.
const MARCH_EPOCH_DAYS: i64 = 719_468;

/// Writes the date without its era, and returns the era's suffix.
#[inline]
fn write_calendar_date(output: &mut Vec<u8>, days: i64) -> &'static [u8] {
    // With years that start in March, the leap day ends the year, and month lengths repeat every 153 days.
    let quarter_days = 4 * (days + MARCH_EPOCH_DAYS) + 3;
    let century = quarter_days.div_euclid(DAYS_PER_400_YEARS);
    let century_quarter_days = quarter_days.rem_euclid(DAYS_PER_400_YEARS) as u64 | 3;
    let day_of_year = century_quarter_days % 1461 / 4;
    let month_index = (5 * day_of_year + 2) / 153;
    let year = 100 * century + (century_quarter_days / 1461) as i64 + i64::from(month_index >= 10);
    write_padded(output, if year > 0 { year } else { 1 - year } as u64, 4);
    for field in [(month_index + 2) % 12 + 1, day_of_year - (153 * month_index + 2) / 5 + 1] {
        write_field(output, b'-', field);
    }
    if year > 0 { b"" } else { b" BC" }
}

#[inline]
fn write_field(output: &mut Vec<u8>, separator: u8, value: u64) {
    output.extend_from_slice(&[separator, b'0' + (value / 10) as u8, b'0' + (value % 10) as u8]);
}

#[inline]
pub(crate) fn write_date(output: &mut Vec<u8>, days: i64) {
    let era = write_calendar_date(output, days);
    output.extend_from_slice(era);
}

pub(crate) fn write_time(output: &mut Vec<u8>, microseconds: u64) {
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
pub(crate) fn write_timestamp(output: &mut Vec<u8>, microseconds: i64, time_zone: Option<&Tz>) {
    let offset_seconds = time_zone.map(|zone| {
        let instant = DateTime::from_timestamp_micros(microseconds).unwrap_or_default().naive_utc();
        i64::from(zone.offset_from_utc_datetime(&instant).fix().local_minus_utc())
    });
    let local = microseconds.saturating_add(offset_seconds.unwrap_or(0) * MICROSECONDS_PER_SECOND);
    let era = write_calendar_date(output, local.div_euclid(MICROSECONDS_PER_DAY));
    output.push(b' ');
    write_time(output, local.rem_euclid(MICROSECONDS_PER_DAY) as u64);
    if let Some(offset_seconds) = offset_seconds {
        let magnitude = offset_seconds.unsigned_abs();
        write_field(output, if offset_seconds < 0 { b'-' } else { b'+' }, magnitude / 3600);
        if magnitude % 3600 > 0 {
            write_field(output, b':', magnitude / 60 % 60);
        }
        if magnitude % 60 > 0 {
            write_field(output, b':', magnitude % 60);
        }
    }
    output.extend_from_slice(era);
}

pub(crate) fn write_interval(output: &mut Vec<u8>, months: i32, days: i32, microseconds: i64) {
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
