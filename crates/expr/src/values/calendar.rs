//! The proleptic Gregorian calendar. A date is days, and a timestamp microseconds, since 1970-01-01.
//!
//! Years are astronomical: year 0 is 1 BC. The conversions are branch-free, so that loops over them vectorize.

use plimsoll_protocol::{Result, bail};

use crate::element::{convert_to_float, round_to_word};

pub(crate) const MICROSECONDS_PER_SECOND: i64 = 1_000_000;
pub(crate) const MICROSECONDS_PER_MINUTE: i64 = 60 * MICROSECONDS_PER_SECOND;
pub(crate) const MICROSECONDS_PER_HOUR: i64 = 60 * MICROSECONDS_PER_MINUTE;
pub const MICROSECONDS_PER_DAY: i64 = 24 * MICROSECONDS_PER_HOUR;

pub(crate) const MONTH_NAMES: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub(crate) const DAY_NAMES: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// 24 November 4714 BC, PostgreSQL's first date.
pub(crate) const MIN_DATE: i64 = -2_440_588;
/// 31 December 200000.
const MAX_DATE: i64 = 72_329_337;
pub(crate) const DAYS_PER_ERA: u32 = 146_097;
/// The 400-year eras added so that every timestamp has a positive day number.
const SHIFTED_ERA_COUNT: u32 = 800;
/// The day number of 1970-01-01, counted from 1 March of the first shifted era.
const EPOCH_DAY_NUMBER: u32 = 719_468 + SHIFTED_ERA_COUNT * DAYS_PER_ERA;

#[inline(always)]
pub(crate) fn is_valid_date(date: i64) -> bool {
    (MIN_DATE..=MAX_DATE).contains(&date)
}

#[inline(always)]
pub(crate) fn is_valid_timestamp(timestamp: i64) -> bool {
    (MIN_DATE * MICROSECONDS_PER_DAY..(MAX_DATE + 1) * MICROSECONDS_PER_DAY).contains(&timestamp)
}

pub(crate) fn check_date(date: i64) -> Result<i64> {
    if !is_valid_date(date) {
        bail!(DatetimeOverflow, "date out of range");
    }
    Ok(date)
}

pub(crate) fn check_timestamp(timestamp: i128) -> Result<i64> {
    match i64::try_from(timestamp) {
        Ok(timestamp) if is_valid_timestamp(timestamp) => Ok(timestamp),
        _ => bail!(DatetimeOverflow, "timestamp out of range"),
    }
}

/// Returns the timestamp at `time` microseconds after the start of `date`.
pub(crate) fn build_timestamp(date: i64, time: i64) -> Result<i64> {
    check_timestamp(i128::from(date) * i128::from(MICROSECONDS_PER_DAY) + i128::from(time))
}

/// Returns `timestamp.div_euclid(MICROSECONDS_PER_DAY)`. Vector units cannot divide 64-bit integers, so this
/// divides by the day's factor 2^13 with a shift, and by its odd factor in floating point. The error of the
/// product is below 2^-25, and the true quotient is at least 2^-24.4 from a rounding boundary.
#[inline(always)]
pub(crate) fn convert_timestamp_to_date(timestamp: i64) -> i32 {
    const ODD_FACTOR: f64 = (MICROSECONDS_PER_DAY >> 13) as f64;
    round_to_word((convert_to_float(timestamp >> 13) + (0.5 - ODD_FACTOR / 2.0)) * (1.0 / ODD_FACTOR)) as i32
}

/// Returns the date and the microseconds since midnight.
#[inline(always)]
pub(crate) fn split_timestamp(timestamp: i64) -> (i32, i64) {
    let date = convert_timestamp_to_date(timestamp);
    (date, timestamp.wrapping_sub(i64::from(date).wrapping_mul(MICROSECONDS_PER_DAY)))
}

/// Returns the days since the preceding Monday.
#[inline(always)]
pub(crate) fn count_days_since_monday(date: i32) -> i32 {
    ((date as u32).wrapping_add(EPOCH_DAY_NUMBER + 2) % 7) as i32
}

/// Returns the ISO 8601 year and week number.
#[inline(always)]
pub(crate) fn get_iso_week(date: i32) -> (i32, i32) {
    let thursday = date.wrapping_sub(count_days_since_monday(date) - 3);
    let year = CivilDate::from_date(thursday).year;
    (year, thursday.wrapping_sub(CivilDate { year, month: 1, day: 1 }.to_date()) / 7 + 1)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CivilDate {
    pub year: i32,
    pub month: i32,
    pub day: i32,
}

impl CivilDate {
    /// Fails if the fields do not name a valid date.
    #[inline]
    pub fn new(year: i64, month: i64, day: i64) -> Result<Self> {
        let civil = Self { year: year as i32, month: month as i32, day: day as i32 };
        let is_plausible =
            year.unsigned_abs() < 290_000 && (1..=12).contains(&month) && (1..=31).contains(&day);
        if !is_plausible || civil.day > civil.count_month_days() {
            bail!(DatetimeOverflow, "date field value out of range: {year}-{month:02}-{day:02}");
        }
        check_date(civil.to_date().into())?;
        Ok(civil)
    }

    /// The result is arbitrary for a date beyond the range of 64-bit timestamps.
    #[inline(always)]
    pub fn from_date(date: i32) -> Self {
        // Years start on 1 March, so that the leap day is last. Counting quarter days makes every century
        // and every year equally long.
        let quarter_days = (date as u32).wrapping_add(EPOCH_DAY_NUMBER).wrapping_mul(4) | 3;
        let (century, quarter_days) = (quarter_days / DAYS_PER_ERA, (quarter_days % DAYS_PER_ERA) | 3);
        let (year_of_century, day_of_year) = (quarter_days / 1461, quarter_days % 1461 / 4);
        let month_index = (5 * day_of_year + 2) / 153;
        let is_next_year = month_index >= 10;
        Self {
            year: (100 * century + year_of_century + u32::from(is_next_year)) as i32
                - 400 * SHIFTED_ERA_COUNT as i32,
            month: month_index as i32 + if is_next_year { -9 } else { 3 },
            day: (day_of_year - (153 * month_index + 2) / 5 + 1) as i32,
        }
    }

    #[inline(always)]
    pub fn to_date(self) -> i32 {
        let is_previous_year = self.month <= 2;
        let year = (self.year + 400 * SHIFTED_ERA_COUNT as i32 - i32::from(is_previous_year)) as u32;
        let month_index = (self.month + if is_previous_year { 9 } else { -3 }) as u32;
        let year_start = year.wrapping_mul(365).wrapping_add(year / 4 - year / 100 + year / 400);
        let month_start = year_start.wrapping_add((153 * month_index + 2) / 5);
        month_start.wrapping_sub(EPOCH_DAY_NUMBER).wrapping_add(self.day as u32 - 1) as i32
    }

    #[inline]
    pub fn count_month_days(self) -> i32 {
        let is_leap_year = (self.year % 4 == 0) & ((self.year % 100 != 0) | (self.year % 400 == 0));
        if self.month == 2 { 28 + i32::from(is_leap_year) } else { 30 + (self.month + self.month / 8) % 2 }
    }

    #[inline(always)]
    pub fn get_day_of_year(self) -> i32 {
        self.to_date().wrapping_sub(Self { month: 1, day: 1, ..self }.to_date()) + 1
    }

    /// Returns the year as it is written before "AD" or "BC".
    pub fn get_era_year(self) -> i32 {
        if self.year > 0 { self.year } else { 1 - self.year }
    }

    /// Keeps the day of the month, or takes the last day of a shorter month.
    pub fn add_months(self, month_count: i32) -> Result<Self> {
        let months = 12 * i64::from(self.year) + i64::from(self.month - 1) + i64::from(month_count);
        let first = Self::new(months.div_euclid(12), months.rem_euclid(12) + 1, 1)?;
        Ok(Self { day: self.day.min(first.count_month_days()), ..first })
    }
}

#[cfg(test)]
mod tests {
    use chrono::{Datelike, NaiveDate};

    use super::*;

    #[test]
    fn conversions_equal_chrono() {
        for date in (MIN_DATE..MAX_DATE).step_by(997).chain(-200_000..200_000).map(|date| date as i32) {
            let expected = NaiveDate::from_epoch_days(date).unwrap();
            let civil = CivilDate::from_date(date);
            assert_eq!(
                (civil.year, civil.month, civil.day),
                (expected.year(), expected.month() as i32, expected.day() as i32)
            );
            assert_eq!(civil.to_date(), date);
            assert_eq!(count_days_since_monday(date), expected.weekday().num_days_from_monday() as i32);
            assert_eq!(get_iso_week(date), (expected.iso_week().year(), expected.iso_week().week() as i32));
        }
        assert_eq!(CivilDate::from_date(MAX_DATE as i32), CivilDate { year: 200_000, month: 12, day: 31 });
    }

    #[test]
    fn timestamp_to_date_is_exact_at_every_midnight() {
        for date in i64::MIN / MICROSECONDS_PER_DAY..=i64::MAX / MICROSECONDS_PER_DAY {
            let midnight = date * MICROSECONDS_PER_DAY;
            assert_eq!(i64::from(convert_timestamp_to_date(midnight)), date);
            assert_eq!(i64::from(convert_timestamp_to_date(midnight - 1)), date - 1);
        }
    }
}
