//! The functions of other dialects that add, count and bin calendar units.

use plimsoll_protocol::{Result, bail, error};

use super::Type::{self, Bigint, Date, SessionZone, Text, Timestamp, TimestampTz};
use super::{Overload, define_integer};
use crate::row::Row;
use crate::values::calendar::{
    CivilDate, MICROSECONDS_PER_DAY, build_timestamp, check_timestamp, convert_timestamp_to_date,
    split_timestamp,
};
use crate::values::interval::Interval;

/// Monday, January 3, 2000.
const BUCKET_ORIGIN: i64 = 10_959 * MICROSECONDS_PER_DAY;

pub(super) const OVERLOADS: &[Overload] = &[
    define_integer("add units", &[Text, Bigint, Timestamp], |row| {
        build_interval(row, 0)?.add_to_timestamp(row.get_integer(2))
    })
    .with_result(Timestamp)
    .mark_partial_in(&[0]),
    define_integer("add units", &[Text, Bigint, Date], |row| {
        if get_unit_length(row, 0)?[2] != 0 {
            bail!(
                InvalidArgument,
                "unit \"{}\" cannot be added to a date: cast it to timestamp",
                row.get_text(0)
            );
        }
        map_date(row.get_integer(2), |timestamp| build_interval(row, 0)?.add_to_timestamp(timestamp))
    })
    .with_result(Date)
    .mark_partial_in(&[0]),
    define_integer("add units", &[SessionZone, Text, Bigint, TimestampTz], |row| {
        build_interval(row, 1)?.add_in_zone(row.get_integer(3), row.get_zone(0)?)
    })
    .with_result(TimestampTz)
    .mark_partial_in(&[1]),
    define_integer("date_diff", &[Text, Date, Date], |row| count_complete_units(&Period::read_dates(row)?))
        .with_result(Bigint)
        .mark_partial_in(&[0]),
    define_integer("date_diff", &[Text, Timestamp, Timestamp], |row| {
        count_complete_units(&Period::read_timestamps(row, 0)?)
    })
    .with_result(Bigint)
    .mark_partial_in(&[0]),
    define_integer("date_diff", &[SessionZone, Text, TimestampTz, TimestampTz], |row| {
        count_complete_units(&Period::read_instants(row)?)
    })
    .with_result(Bigint)
    .mark_partial_in(&[1]),
    define_integer("count boundaries", &[Text, Date, Date], |row| {
        count_boundaries(&Period::read_dates(row)?)
    })
    .with_result(Bigint)
    .mark_partial_in(&[0]),
    define_integer("count boundaries", &[Text, Timestamp, Timestamp], |row| {
        count_boundaries(&Period::read_timestamps(row, 0)?)
    })
    .with_result(Bigint)
    .mark_partial_in(&[0]),
    define_integer("count boundaries", &[SessionZone, Text, TimestampTz, TimestampTz], |row| {
        count_boundaries(&Period::read_instants(row)?)
    })
    .with_result(Bigint)
    .mark_partial_in(&[1]),
    define_integer("last_day", &[Timestamp], |row| find_last_day(row.get_integer(0)))
        .with_result(Date)
        .mark_overflowing(),
    define_integer("last_day", &[SessionZone, TimestampTz], |row| {
        find_last_day(row.get_zone(0)?.convert_to_local(row.get_integer(1))?)
    })
    .with_result(Date)
    .mark_overflowing(),
    define_integer("time_bucket", &[Type::Interval, Date], |row| {
        map_date(row.get_integer(1), |timestamp| find_bucket(row.get_interval(0), timestamp))
    })
    .with_result(Date)
    .mark_partial_in(&[0]),
    define_integer("time_bucket", &[Type::Interval, Timestamp], |row| {
        find_bucket(row.get_interval(0), row.get_integer(1))
    })
    .with_result(Timestamp)
    .mark_partial_in(&[0]),
    define_integer("time_bucket", &[Type::Interval, TimestampTz], |row| {
        find_bucket(row.get_interval(0), row.get_integer(1))
    })
    .with_result(TimestampTz)
    .mark_partial_in(&[0]),
];

/// Returns the months, days and microseconds of the unit that `argument` names.
#[inline]
fn get_unit_length(row: &Row, argument: usize) -> Result<[i64; 3]> {
    let length = row.get_unit(argument)?.get_length();
    length.ok_or_else(|| error!(InvalidArgument, "unit \"{}\" has no length", row.get_text(argument)))
}

/// The arguments from `first` on are a unit and a count.
fn build_interval(row: &Row, first: usize) -> Result<Interval> {
    let count = i128::from(row.get_integer(first + 1));
    let [months, days, microseconds] = get_unit_length(row, first)?.map(|length| count * i128::from(length));
    Interval::from_wide(months, days, microseconds)
}

fn map_date(date: i64, map_timestamp: impl Fn(i64) -> Result<i64>) -> Result<i64> {
    Ok(convert_timestamp_to_date(map_timestamp(build_timestamp(date, 0)?)?).into())
}

/// A start and an end, and the unit in which their distance is counted.
struct Period {
    unit_length: [i64; 3],
    bounds: [i64; 2],
}

impl Period {
    fn read_timestamps(row: &Row, first: usize) -> Result<Self> {
        let read_bound = |argument| check_timestamp(row.get_integer(first + argument).into());
        Ok(Self { unit_length: get_unit_length(row, first)?, bounds: [read_bound(1)?, read_bound(2)?] })
    }

    fn read_dates(row: &Row) -> Result<Self> {
        let read_bound = |argument| build_timestamp(row.get_integer(argument), 0);
        Ok(Self { unit_length: get_unit_length(row, 0)?, bounds: [read_bound(1)?, read_bound(2)?] })
    }

    /// Days and months are counted in local time. For a shorter unit, the end has the start's offset from UTC.
    fn read_instants(row: &Row) -> Result<Self> {
        let (Self { unit_length, bounds: [start, end] }, zone) =
            (Self::read_timestamps(row, 1)?, row.get_zone(0)?);
        let local_start = zone.convert_to_local(start)?;
        let local_end =
            if unit_length[2] == 0 { zone.convert_to_local(end)? } else { end + (local_start - start) };
        Ok(Self { unit_length, bounds: [local_start, local_end] })
    }
}

/// Returns the months from the start of year 0 to that of the month of `timestamp`.
fn count_months(timestamp: i64) -> i64 {
    let date = CivilDate::from_date(convert_timestamp_to_date(timestamp));
    12 * i64::from(date.year) + i64::from(date.month) - 1
}

/// Returns the most units that can be added to the earlier bound without passing the later.
fn count_complete_units(
    &Period { unit_length: [months, days, microseconds], bounds: [start, end] }: &Period,
) -> Result<i64> {
    if months == 0 {
        return Ok((end - start) / (days * MICROSECONDS_PER_DAY + microseconds));
    }
    let (earlier, later) = (start.min(end), start.max(end));
    let month_count = count_months(later) - count_months(earlier);
    let is_incomplete = Interval::new(month_count as i32, 0, 0).add_to_timestamp(earlier)? > later;
    Ok((month_count - i64::from(is_incomplete)) / months * (end - start).signum())
}

fn count_boundaries(&Period { unit_length: [months, days, microseconds], bounds }: &Period) -> Result<i64> {
    let [start, end] = bounds.map(|bound| match months {
        0 => (bound - BUCKET_ORIGIN).div_euclid(days * MICROSECONDS_PER_DAY + microseconds),
        _ => count_months(bound).div_euclid(months),
    });
    Ok(end - start)
}

fn find_last_day(timestamp: i64) -> Result<i64> {
    let date = CivilDate::from_date(split_timestamp(check_timestamp(timestamp.into())?).0);
    Ok(CivilDate { day: date.count_month_days(), ..date }.to_date().into())
}

fn find_bucket(width: Interval, timestamp: i64) -> Result<i64> {
    match (i64::from(width.months), width.get_total_microseconds()) {
        (_, ..=0) => bail!(InvalidArgument, "the width of time_bucket must be greater than zero"),
        (0, width) => {
            let timestamp = i128::from(timestamp);
            check_timestamp(timestamp - (timestamp - i128::from(BUCKET_ORIGIN)).rem_euclid(width))
        }
        (months, _) if width.days == 0 && width.microseconds == 0 => {
            let month = count_months(timestamp);
            let first = month - (month - count_months(BUCKET_ORIGIN)).rem_euclid(months);
            build_timestamp(
                CivilDate::new(first.div_euclid(12), first.rem_euclid(12) + 1, 1)?.to_date().into(),
                0,
            )
        }
        _ => bail!(InvalidArgument, "the width of time_bucket cannot have both months and a shorter unit"),
    }
}
