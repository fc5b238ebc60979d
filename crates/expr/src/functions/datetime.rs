//! Date, time, interval and time zone functions.

use plimsoll_protocol::{Result, bail};

use super::Type::{self, Date, Float, Integer, SessionZone, Text, Time, Timestamp, TimestampTz};
use super::{Overload, define_boolean, define_integer, define_interval, define_text};
use crate::format::write_timestamp;
use crate::row::Row;
use crate::values::calendar::{
    CivilDate, MICROSECONDS_PER_SECOND, build_timestamp, check_timestamp, is_valid_timestamp,
};
use crate::values::datetime_input::{FieldOrder, build_time_of_day, parse_timestamp};
use crate::values::interval::Interval;
use crate::values::zone::{Zone, parse_offset};

/// The start of 2000. PostgreSQL counts from it, which affects how it rounds.
const POSTGRES_EPOCH: i128 = 946_684_800_000_000;

pub(super) const OVERLOADS: &[Overload] = &[
    define_integer("date_bin", &[Type::Interval, Timestamp, Timestamp], find_bin)
        .with_result(Timestamp)
        .mark_partial_in(&[0]),
    define_integer("date_bin", &[Type::Interval, TimestampTz, TimestampTz], find_bin)
        .with_result(TimestampTz)
        .mark_partial_in(&[0]),
    define_integer("round timestamp", &[Timestamp, Integer], round_timestamp)
        .with_result(Timestamp)
        .mark_partial_in(&[1]),
    define_integer("round timestamp", &[TimestampTz, Integer], round_timestamp)
        .with_result(TimestampTz)
        .mark_partial_in(&[1]),
    define_integer("timezone", &[Text, TimestampTz], |row| {
        row.get_zone(0)?.convert_to_local(row.get_integer(1))
    })
    .with_result(Timestamp)
    .mark_partial_in(&[0]),
    define_integer("timezone", &[Text, Timestamp], |row| row.get_zone(0)?.convert_to_utc(row.get_integer(1)))
        .with_result(TimestampTz)
        .mark_partial_in(&[0]),
    define_integer("timezone", &[Type::Interval, TimestampTz], |row| {
        get_zone_offset(row)?.add_to_timestamp(row.get_integer(1))
    })
    .with_result(Timestamp)
    .mark_partial_in(&[0]),
    define_integer("timezone", &[Type::Interval, Timestamp], |row| {
        get_zone_offset(row)?.negate()?.add_to_timestamp(row.get_integer(1))
    })
    .with_result(TimestampTz)
    .mark_partial_in(&[0]),
    define_integer("timestamptz_pl_interval", &[SessionZone, TimestampTz, Type::Interval], |row| {
        row.get_interval(2).add_in_zone(row.get_integer(1), row.get_zone(0)?)
    })
    .with_result(TimestampTz)
    .mark_overflowing(),
    define_integer("timestamptz_in", &[SessionZone, Text], |row| {
        parse_timestamp(row.get_text(1), Some(row.get_zone(0)?))
    })
    .with_result(TimestampTz)
    .mark_partial(),
    // The second argument is whether the year is first, and not the day.
    define_text("reorder date", &[Text, Type::Boolean], |row, output| {
        let order = if row.get_boolean(1) { FieldOrder::YearFirst } else { FieldOrder::DayFirst };
        output.push_bytes(order.reorder_fields(row.get_text(0)).as_bytes())
    })
    .mark_overflowing(),
    define_text("timestamptz_out", &[SessionZone, TimestampTz], |row, output| {
        let zone = row.get_zone(0)?;
        output.push_formatted(|text| write_timestamp(text, row.get_integer(1), Some(zone)))
    })
    .mark_overflowing(),
    define_integer("to_timestamp", &[Float], |row| match row.get_float(0) {
        seconds if seconds.is_nan() => bail!(DatetimeOverflow, "timestamp cannot be NaN"),
        seconds => {
            let offset = ((seconds - POSTGRES_EPOCH as f64 / 1e6) * 1e6).round_ties_even();
            check_timestamp(POSTGRES_EPOCH.saturating_add(offset as i128))
        }
    })
    .with_result(TimestampTz)
    .mark_partial(),
    define_integer("make_date", &[Integer; 3], |row| make_date(row, 0)).with_result(Date).mark_partial(),
    define_integer("make_time", &[Integer, Integer, Float], |row| make_time(row, 0))
        .with_result(Time)
        .mark_partial(),
    define_integer("make_timestamp", &[Integer, Integer, Integer, Integer, Integer, Float], |row| {
        make_timestamp(row, 0)
    })
    .with_result(Timestamp)
    .mark_partial(),
    define_integer(
        "make_timestamptz",
        &[SessionZone, Integer, Integer, Integer, Integer, Integer, Float, Text],
        |row| {
            // Only in this function is a bare offset east of UTC.
            let zone = match row.get_or(7, Row::get_text, "") {
                name if name.starts_with(['+', '-'])
                    && let Some(seconds) = parse_offset(name) =>
                {
                    Zone::Fixed(seconds)
                }
                _ => row.get_zone(if row.get_argument_count() > 7 { 7 } else { 0 })?,
            };
            zone.convert_to_utc(make_timestamp(row, 1)?)
        },
    )
    .with_optional(1)
    .with_result(TimestampTz)
    .mark_partial(),
    define_interval("make_interval", &[Integer, Integer, Integer, Integer, Integer, Integer, Float], |row| {
        let [years, months, weeks, days, hours, minutes] =
            [0, 1, 2, 3, 4, 5].map(|argument| i128::from(row.get_or(argument, Row::get_integer, 0)));
        let seconds = Interval::new(0, 0, MICROSECONDS_PER_SECOND)
            .scale(|unit| unit * row.get_or(6, Row::get_float, 0.0))?;
        Interval::from_wide(12 * years + months, 7 * weeks + days, (60 * hours + minutes) * 60_000_000)?
            .add(seconds)
    })
    .with_optional(7)
    .mark_overflowing(),
    define_interval("age", &[Timestamp, Timestamp], |row| {
        Interval::compute_age(row.get_integer(0), row.get_integer(1))
    })
    .mark_overflowing(),
    define_interval("age", &[SessionZone, TimestampTz, TimestampTz], |row| {
        let zone = row.get_zone(0)?;
        Interval::compute_age(
            zone.convert_to_local(row.get_integer(1))?,
            zone.convert_to_local(row.get_integer(2))?,
        )
    })
    .mark_overflowing(),
    define_interval("justify_hours", &[Type::Interval], |row| row.get_interval(0).justify(true, false))
        .mark_overflowing(),
    define_interval("justify_days", &[Type::Interval], |row| row.get_interval(0).justify(false, true))
        .mark_overflowing(),
    define_interval("justify_interval", &[Type::Interval], |row| row.get_interval(0).justify(true, true))
        .mark_overflowing(),
    define_boolean("isfinite", &[TimestampTz], |row| Ok(is_valid_timestamp(row.get_integer(0))))
        .mark_overflowing(),
];

fn get_zone_offset(row: &Row) -> Result<Interval> {
    match row.get_interval(0) {
        offset @ Interval { months: 0, days: 0, .. } => Ok(offset),
        _ => bail!(InvalidArgument, "an interval time zone must not include months or days"),
    }
}

/// Rounds to a number of digits of a second. A tie rounds away from [`POSTGRES_EPOCH`].
fn round_timestamp(row: &Row) -> Result<i64> {
    round_seconds(row.get_integer(0), row.get_integer(1).clamp(0, 6) as u32)
}

/// Rounds `timestamp` to `digit_count` fractional digits, which is at most 6.
pub(super) fn round_seconds(timestamp: i64, digit_count: u32) -> Result<i64> {
    let step = 10i128.pow(6 - digit_count);
    let offset = i128::from(timestamp) - POSTGRES_EPOCH;
    check_timestamp(POSTGRES_EPOCH + (offset + offset.signum() * (step / 2)) / step * step)
}

fn make_date(row: &Row, first: usize) -> Result<i64> {
    let year = match row.get_integer(first) {
        0 => bail!(DatetimeOverflow, "date field value out of range: there is no year 0"),
        year => year + i64::from(year < 0),
    };
    Ok(CivilDate::new(year, row.get_integer(first + 1), row.get_integer(first + 2))?.to_date().into())
}

fn make_time(row: &Row, first: usize) -> Result<i64> {
    let microseconds = (row.get_float(first + 2) * 1e6).round_ties_even();
    let microseconds = if microseconds.is_nan() { -1 } else { microseconds as i64 };
    build_time_of_day([row.get_integer(first), row.get_integer(first + 1), microseconds])
}

fn make_timestamp(row: &Row, first: usize) -> Result<i64> {
    build_timestamp(make_date(row, first)?, make_time(row, first + 3)?)
}

fn find_bin(row: &Row) -> Result<i64> {
    let (stride, timestamp) = (row.get_interval(0), i128::from(row.get_integer(1)));
    if stride.months != 0 {
        bail!(Unsupported, "timestamps cannot be binned into intervals containing months or years");
    }
    match stride.get_total_microseconds() {
        ..=0 => bail!(DatetimeOverflow, "stride must be greater than zero"),
        stride => {
            check_timestamp(timestamp - (timestamp - i128::from(row.get_integer(2))).rem_euclid(stride))
        }
    }
}
