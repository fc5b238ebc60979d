//! Time zones.

use std::cell::Cell;

use chrono::{DateTime, Offset, TimeZone};
use chrono_tz::{OffsetName, TZ_VARIANTS, Tz, TzOffset};
use plimsoll_protocol::{Result, error};

use super::calendar::{
    CivilDate, MICROSECONDS_PER_DAY, MICROSECONDS_PER_SECOND, check_timestamp, split_timestamp,
};
use super::text::quote_input;

/// Abbreviations name fixed offsets, in minutes east of UTC. They take precedence over zones of the same name.
const ABBREVIATIONS: &[(&str, i32)] = &[
    ("UTC", 0),
    ("GMT", 0),
    ("Z", 0),
    ("Etc/UTC", 0),
    ("WET", 0),
    ("BST", 60),
    ("CET", 60),
    ("MET", 60),
    ("CEST", 120),
    ("EET", 120),
    ("EEST", 180),
    ("MSK", 180),
    ("HKT", 480),
    ("SGT", 480),
    ("JST", 540),
    ("KST", 540),
    ("AEST", 600),
    ("AEDT", 660),
    ("NZST", 720),
    ("NZDT", 780),
    ("HST", -600),
    ("AKST", -540),
    ("AKDT", -480),
    ("PST", -480),
    ("PDT", -420),
    ("MST", -420),
    ("MDT", -360),
    ("CST", -360),
    ("CDT", -300),
    ("EST", -300),
    ("EDT", -240),
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Zone {
    /// Seconds east of UTC.
    Fixed(i32),
    Named(Tz),
}

impl Zone {
    pub const UTC: Self = Self::Fixed(0);

    /// Parses a zone's name, an abbreviation, or a POSIX offset such as `UTC+3`, which is *west* of UTC.
    /// A leading colon selects the zone of a name that is also an abbreviation.
    pub fn parse(name: &str) -> Result<Self> {
        let abbreviation =
            ABBREVIATIONS.iter().find(|(abbreviation, _)| abbreviation.eq_ignore_ascii_case(name));
        let fixed = abbreviation.map(|(_, minutes)| Self::Fixed(60 * minutes));
        let find_named = || TZ_VARIANTS.iter().find(|zone| zone.name().eq_ignore_ascii_case(name)).copied();
        let parse_posix = || {
            let after_brackets = name.rsplit_once('>').map_or(name, |(_, offset)| offset);
            parse_offset(after_brackets.trim_start_matches(|character: char| character.is_ascii_alphabetic()))
        };
        fixed
            .or_else(|| name.trim_start_matches(':').parse().ok().or_else(find_named).map(Self::Named))
            .or_else(|| parse_posix().map(|seconds| Self::Fixed(-seconds)))
            .ok_or_else(|| error!(InvalidArgument, "time zone {} not recognized", quote_input(name)))
    }

    /// Parses a session's time zone: an IANA name, or an ISO offset such as `+05:30`, which is *east* of UTC.
    pub fn parse_setting(name: &str) -> Option<Self> {
        match name {
            "UTC" => Some(Self::UTC),
            _ => parse_offset(name).map(Self::Fixed).or_else(|| name.parse().ok().map(Self::Named)),
        }
    }

    /// Returns the seconds east of UTC at an instant.
    pub fn get_offset_seconds(self, timestamp: i64) -> i32 {
        match self {
            Self::Fixed(seconds) => seconds,
            Self::Named(zone) => find_offset_seconds(zone, timestamp),
        }
    }

    pub(crate) fn get_abbreviation(self, timestamp: i64) -> Option<String> {
        match self {
            Self::Fixed(seconds) => (seconds == 0).then(|| "UTC".to_owned()),
            Self::Named(zone) => find_offset(zone, timestamp).abbreviation().map(str::to_owned),
        }
    }

    pub(crate) fn get_offset_microseconds(self, timestamp: i64) -> i64 {
        i64::from(self.get_offset_seconds(timestamp)) * MICROSECONDS_PER_SECOND
    }

    pub(crate) fn convert_to_local(self, timestamp: i64) -> Result<i64> {
        check_timestamp(i128::from(timestamp) + i128::from(self.get_offset_microseconds(timestamp)))
    }

    /// A skipped local time takes the offset before the transition, and a repeated one the offset after it.
    pub(crate) fn convert_to_utc(self, local: i64) -> Result<i64> {
        let local = check_timestamp(local.into())?;
        let before = self.get_offset_microseconds(local - MICROSECONDS_PER_DAY);
        let after = self.get_offset_microseconds(local + MICROSECONDS_PER_DAY);
        let is_after = before == after || self.get_offset_microseconds(local - after) == after;
        check_timestamp((local - if is_after { after } else { before }).into())
    }
}

/// Searching the zone database is slow, so each thread remembers the days that have one offset.
#[inline]
fn find_offset_seconds(zone: Tz, timestamp: i64) -> i32 {
    const CACHED_DAY_COUNT: usize = 2048;
    type Entry = Cell<Option<(Tz, i32, i32)>>;
    thread_local! {
        static CACHE: Box<[Entry]> = vec![Cell::new(None); CACHED_DAY_COUNT].into();
    }
    let search = |timestamp| find_offset(zone, timestamp).fix().local_minus_utc();
    let (date, time) = split_timestamp(timestamp);
    CACHE.with(|cache| {
        let entry = &cache[(date as usize).wrapping_add(397 * zone as usize) % CACHED_DAY_COUNT];
        match entry.get() {
            Some((cached_zone, cached_date, seconds)) if (cached_zone, cached_date) == (zone, date) => {
                seconds
            }
            _ => {
                let (midnight, seconds) = (timestamp.saturating_sub(time), search(timestamp));
                if search(midnight) == seconds
                    && search(midnight.saturating_add(MICROSECONDS_PER_DAY)) == seconds
                {
                    entry.set(Some((zone, date, seconds)));
                }
                seconds
            }
        }
    })
}

fn find_offset(zone: Tz, timestamp: i64) -> TzOffset {
    // The zone database lists transitions up to a fixed year. A later year takes those of a year with the same calendar.
    const LAST_LISTED_SECOND: i64 = 4_070_908_800;
    let mut seconds = timestamp.div_euclid(MICROSECONDS_PER_SECOND);
    if seconds > LAST_LISTED_SECOND {
        let get_first_date = |year| CivilDate { year, month: 1, day: 1 }.to_date();
        let get_calendar = |year| (get_first_date(year) % 7, get_first_date(year + 1) % 7);
        let year = CivilDate::from_date(split_timestamp(timestamp).0).year;
        let listed_year = (2071..2099).rfind(|&listed| get_calendar(listed) == get_calendar(year));
        seconds -= 86_400 * i64::from(get_first_date(year) - get_first_date(listed_year.unwrap_or(year)));
    }
    let instant = DateTime::from_timestamp(seconds, 0).unwrap_or(DateTime::<chrono::Utc>::MIN_UTC);
    zone.offset_from_utc_datetime(&instant.naive_utc())
}

/// Parses `[+-]H[H][[:]MM[:SS]]` as signed seconds.
pub(crate) fn parse_offset(text: &str) -> Option<i32> {
    let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
    let mut fields = unsigned.split(':').map(|field| field.parse::<u16>().ok().map(i32::from));
    let (mut hours, mut minutes) = (fields.next()??, fields.next().unwrap_or(Some(0))?);
    if !unsigned.contains(':') && unsigned.len() > 2 {
        (hours, minutes) = (hours / 100, hours % 100);
    }
    let seconds = fields.next().unwrap_or(Some(0))?;
    let is_valid = hours <= 15 && minutes < 60 && seconds < 60 && fields.next().is_none();
    is_valid.then(|| (3600 * hours + 60 * minutes + seconds) * if text.starts_with('-') { -1 } else { 1 })
}
