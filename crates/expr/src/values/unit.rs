//! The names of calendar fields and units.

use plimsoll_protocol::{Result, error};

use super::text::quote_input;

/// The units come first, in order of size.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(crate) enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    Epoch,
    Julian,
    Timezone,
    TimezoneHour,
    TimezoneMinute,
}

const NAMES: &[(Unit, &[&str])] = &[
    (Unit::Microsecond, &["microsecond", "microseconds", "us", "usec", "usecs"]),
    (Unit::Millisecond, &["millisecond", "milliseconds", "ms", "msec", "msecs"]),
    (Unit::Second, &["second", "seconds", "s", "sec", "secs"]),
    (Unit::Minute, &["minute", "minutes", "m", "min", "mins"]),
    (Unit::Hour, &["hour", "hours", "h", "hr", "hrs"]),
    (Unit::Day, &["day", "days", "d"]),
    (Unit::Week, &["week", "weeks", "w"]),
    (Unit::Month, &["month", "months", "mon", "mons"]),
    (Unit::Quarter, &["quarter", "qtr"]),
    (Unit::Year, &["year", "years", "y", "yr", "yrs"]),
    (Unit::Decade, &["decade", "decades", "dec", "decs"]),
    (Unit::Century, &["century", "centuries", "c", "cent"]),
    (Unit::Millennium, &["millennium", "millennia", "millenniums", "mil", "mils"]),
    (Unit::DayOfWeek, &["dow"]),
    (Unit::IsoDayOfWeek, &["isodow"]),
    (Unit::DayOfYear, &["doy"]),
    (Unit::IsoYear, &["isoyear"]),
    (Unit::Epoch, &["epoch"]),
    (Unit::Julian, &["julian"]),
    (Unit::Timezone, &["timezone"]),
    (Unit::TimezoneHour, &["timezone_hour"]),
    (Unit::TimezoneMinute, &["timezone_minute"]),
];

impl Unit {
    pub fn parse(text: &str) -> Result<Self> {
        let entry = NAMES.iter().find(|(_, names)| names.iter().any(|name| name.eq_ignore_ascii_case(text)));
        entry
            .map(|(unit, _)| *unit)
            .ok_or_else(|| error!(InvalidArgument, "unit {} not recognized", quote_input(text)))
    }

    pub fn get_name(self) -> &'static str {
        NAMES[self as usize].1[0]
    }

    /// Returns the months, days and microseconds in one unit. Only one of them is not zero.
    pub fn get_length(self) -> Option<[i64; 3]> {
        Some(match self {
            Self::Microsecond => [0, 0, 1],
            Self::Millisecond => [0, 0, 1000],
            Self::Second => [0, 0, 1_000_000],
            Self::Minute => [0, 0, 60_000_000],
            Self::Hour => [0, 0, 3_600_000_000],
            Self::Day => [0, 1, 0],
            Self::Week => [0, 7, 0],
            Self::Month => [1, 0, 0],
            Self::Quarter => [3, 0, 0],
            Self::Year => [12, 0, 0],
            Self::Decade => [120, 0, 0],
            Self::Century => [1200, 0, 0],
            Self::Millennium => [12_000, 0, 0],
            _ => return None,
        })
    }
}
