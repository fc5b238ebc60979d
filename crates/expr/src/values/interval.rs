//! Intervals: months, days and microseconds, which do not convert to each other.

use arrow::datatypes::IntervalMonthDayNano;
use plimsoll_protocol::{Error, Result, error};

use super::calendar::{CivilDate, MICROSECONDS_PER_DAY, build_timestamp, check_timestamp, split_timestamp};
use super::zone::Zone;

pub(crate) const DAYS_PER_MONTH: i64 = 30;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Interval {
    pub months: i32,
    pub days: i32,
    pub microseconds: i64,
}

pub(crate) fn build_interval_range_error() -> Error {
    error!(DatetimeOverflow, "interval out of range")
}

impl From<IntervalMonthDayNano> for Interval {
    #[inline(always)]
    fn from(interval: IntervalMonthDayNano) -> Self {
        Self::new(interval.months, interval.days, interval.nanoseconds / 1000)
    }
}

impl Interval {
    #[inline(always)]
    pub fn new(months: i32, days: i32, microseconds: i64) -> Self {
        Self { months, days, microseconds }
    }

    /// Fails if a field does not fit.
    pub fn from_wide(months: i128, days: i128, microseconds: i128) -> Result<Self> {
        match (months.try_into(), days.try_into(), microseconds.try_into()) {
            (Ok(months), Ok(days), Ok(microseconds)) => Ok(Self { months, days, microseconds }),
            _ => Err(build_interval_range_error()),
        }
    }

    pub fn get_wide_fields(self) -> [i128; 3] {
        [self.months.into(), self.days.into(), self.microseconds.into()]
    }

    #[inline]
    pub fn to_arrow(self) -> Result<IntervalMonthDayNano> {
        let nanoseconds = self.microseconds.checked_mul(1000).ok_or_else(build_interval_range_error)?;
        Ok(IntervalMonthDayNano::new(self.months, self.days, nanoseconds))
    }

    /// Returns the length by which intervals are ordered.
    #[inline(always)]
    pub fn get_total_microseconds(self) -> i128 {
        let days = i64::from(self.months) * DAYS_PER_MONTH + i64::from(self.days);
        i128::from(days) * i128::from(MICROSECONDS_PER_DAY) + i128::from(self.microseconds)
    }

    pub fn negate(self) -> Result<Self> {
        let [months, days, microseconds] = self.get_wide_fields();
        Self::from_wide(-months, -days, -microseconds)
    }

    pub fn add(self, other: Self) -> Result<Self> {
        let (left, right) = (self.get_wide_fields(), other.get_wide_fields());
        Self::from_wide(left[0] + right[0], left[1] + right[1], left[2] + right[2])
    }

    /// Applies a multiplication or division to each field. Fractions move to the next smaller field.
    pub fn scale(self, apply: impl Fn(f64) -> f64) -> Result<Self> {
        const SECONDS_PER_DAY: f64 = 86_400.0;
        let round_to_millionths = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let (months, days) = (apply(self.months.into()), apply(self.days.into()));
        let extra_days = round_to_millionths(months.fract() * DAYS_PER_MONTH as f64);
        let extra_seconds = round_to_millionths((days.fract() + extra_days.fract()) * SECONDS_PER_DAY);
        let whole_days = days.trunc() + extra_days.trunc() + (extra_seconds / SECONDS_PER_DAY).trunc();
        let microseconds = apply(self.microseconds as f64) + extra_seconds % SECONDS_PER_DAY * 1e6;
        if !microseconds.is_finite() {
            return Err(build_interval_range_error());
        }
        Self::from_wide(months as i128, whole_days as i128, microseconds.round_ties_even() as i128)
    }

    pub fn add_to_timestamp(self, timestamp: i64) -> Result<i64> {
        let (mut date, time) = split_timestamp(timestamp);
        if self.months != 0 {
            date = CivilDate::from_date(date).add_months(self.months)?.to_date();
        }
        build_timestamp(i64::from(date) + i64::from(self.days), time.saturating_add(self.microseconds))
    }

    /// Adds months and days on the calendar of `zone`, and then the microseconds as elapsed time.
    pub fn add_in_zone(self, mut timestamp: i64, zone: Zone) -> Result<i64> {
        for step in [Self::new(self.months, 0, 0), Self::new(0, self.days, 0)] {
            if step != Self::default() {
                timestamp = zone.convert_to_utc(step.add_to_timestamp(zone.convert_to_local(timestamp)?)?)?;
            }
        }
        check_timestamp(i128::from(timestamp) + i128::from(self.microseconds))
    }

    /// Moves whole days out of the microseconds if `carries_hours`, and whole months out of the days if
    /// `carries_days`. The fields involved end with one sign.
    pub fn justify(self, carries_hours: bool, carries_days: bool) -> Result<Self> {
        let [mut months, mut days, mut microseconds] = self.get_wide_fields();
        let (day, month) = (i128::from(MICROSECONDS_PER_DAY), i128::from(DAYS_PER_MONTH));
        if carries_days {
            days += months * month;
        }
        if carries_hours {
            let total = days * day + microseconds;
            (days, microseconds) = (total / day, total % day);
        }
        if carries_days {
            (months, days) = (days / month, days % month);
        }
        Self::from_wide(months, days, microseconds)
    }

    /// Returns `end - start` in years, months and days, as `age` does.
    pub fn compute_age(end: i64, start: i64) -> Result<Self> {
        if end < start {
            return Self::compute_age(start, end)?.negate();
        }
        let ((end_date, end_time), (start_date, start_time)) = (split_timestamp(end), split_timestamp(start));
        let (end, start) = (CivilDate::from_date(end_date), CivilDate::from_date(start_date));
        let mut days = end.day - start.day - i32::from(end_time < start_time);
        let mut months = 12 * (end.year - start.year) + end.month - start.month;
        if days < 0 {
            (months, days) = (months - 1, days + start.count_month_days());
        }
        Ok(Self::new(months, days, (end_time - start_time).rem_euclid(MICROSECONDS_PER_DAY)))
    }
}

/// Returns `start` and each further `step` from it, on the calendar of `zone`, that does not pass `end`.
pub fn generate_timestamps(
    [start, end]: [i64; 2],
    step: IntervalMonthDayNano,
    zone: Zone,
) -> Result<impl Iterator<Item = i64>> {
    let step = Interval::new(step.months, step.days, step.nanoseconds / 1000);
    let direction = step.get_total_microseconds().cmp(&0);
    if direction.is_eq() {
        return Err(error!(InvalidArgument, "step size cannot equal zero"));
    }
    // A timestamp that is out of range is past `end`.
    let timestamps =
        std::iter::successors(Some(start), move |&timestamp| step.add_in_zone(timestamp, zone).ok());
    Ok(timestamps.take_while(move |timestamp| timestamp.cmp(&end) != direction))
}
