//! The run-time parameters of a session, under PostgreSQL's names.
//!
//! A value that would change behaviour that is not implemented is refused, not ignored.

use std::collections::BTreeMap;
use std::time::Duration;

use plimsoll_coordinator::SharingMode;
use plimsoll_pgformat::Zone;
use plimsoll_planner::FieldOrder;
use plimsoll_protocol::cache::plan::CacheMode;
use plimsoll_protocol::execution::UserPriority;
use plimsoll_protocol::{Result, bail, error};

use crate::namespace::USER_SCHEMA;
use crate::search_path::normalize_search_path;

pub const SERVER_VERSION: &str = concat!("15.0 (Plimsoll ", env!("CARGO_PKG_VERSION"), ")");
const MAX_VALUE_BYTES: usize = 1024;

enum Kind {
    ReadOnly,
    /// The default is the only behaviour. These values, without punctuation, select it.
    Fixed(&'static [&'static str]),
    Choice(&'static [&'static str]),
    Boolean,
    /// A Boolean, or `force`.
    CacheMode,
    Count,
    Duration,
    DateStyle,
    TimeZone,
    SearchPath,
    Priority,
    Text,
}

struct Definition {
    name: &'static str,
    default: &'static str,
    kind: Kind,
    /// Whether clients are told of every change.
    is_reported: bool,
}

const fn define(name: &'static str, default: &'static str, kind: Kind, is_reported: bool) -> Definition {
    Definition { name, default, kind, is_reported }
}

pub(crate) const REPEATABLE_READ: &str = "repeatable read";
const ISOLATION_LEVELS: &[&str] = &["read committed", "read uncommitted", REPEATABLE_READ];
const ISOLATION: Kind = Kind::Choice(ISOLATION_LEVELS);
const MESSAGE_LEVELS: &[&str] = &["debug", "log", "info", "notice", "warning", "error"];
const DEFINITIONS: &[Definition] = &[
    define("application_name", "", Kind::Text, true),
    define("bytea_output", "hex", Kind::Fixed(&["hex"]), false),
    define("client_encoding", "UTF8", Kind::Fixed(&["utf8", "unicode", "sqlascii"]), true),
    define("client_min_messages", "notice", Kind::Choice(MESSAGE_LEVELS), false),
    define("DateStyle", "ISO, MDY", Kind::DateStyle, true),
    define("default_table_access_method", "parquet", Kind::ReadOnly, false),
    define("default_transaction_isolation", "read committed", ISOLATION, false),
    define("default_transaction_read_only", "off", Kind::Boolean, true),
    define("extra_float_digits", "1", Kind::Choice(&["1", "2", "3"]), false),
    define("force_distribution", "off", Kind::Choice(&["off", "broadcast", "hash"]), false),
    define("force_group_size", "0", Kind::Count, false),
    define("force_planned_workers", "0", Kind::Count, false),
    define("force_routing", "off", Kind::Choice(&["off", "direct", "relay"]), false),
    define("force_runtime_filters", "off", Kind::Choice(&["off", "always", "never"]), false),
    define("idle_in_transaction_session_timeout", "0", Kind::Fixed(&["0"]), false),
    define("in_hot_standby", "off", Kind::ReadOnly, true),
    define("integer_datetimes", "on", Kind::ReadOnly, true),
    define("IntervalStyle", "postgres", Kind::Fixed(&["postgres"]), true),
    // Drivers turn it off around their queries of the catalog.
    define("jit", "off", Kind::Boolean, false),
    define("lc_collate", "C", Kind::ReadOnly, false),
    // No statement takes a lock, so none can wait for one.
    define("lock_timeout", "0", Kind::Duration, false),
    define("max_identifier_length", "63", Kind::ReadOnly, false),
    define("max_index_keys", "32", Kind::ReadOnly, false),
    define("partition_cache", "on", Kind::CacheMode, false),
    define("priority", "normal", Kind::Priority, false),
    define("role", "none", Kind::Text, false),
    define("search_path", "public", Kind::SearchPath, false),
    define("server_encoding", "UTF8", Kind::ReadOnly, true),
    define("server_version", SERVER_VERSION, Kind::ReadOnly, true),
    define("server_version_num", "150000", Kind::ReadOnly, false),
    define("sharing", "on", Kind::Boolean, false),
    define("standard_conforming_strings", "on", Kind::Fixed(&["on", "true"]), true),
    define("statement_timeout", "0", Kind::Duration, false),
    define("TimeZone", "UTC", Kind::TimeZone, true),
    define("transaction_isolation", "read committed", ISOLATION, false),
    define("transaction_read_only", "off", Kind::Boolean, false),
];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Settings {
    /// The values that have been set, in canonical form.
    values: BTreeMap<&'static str, String>,
    /// The default and the upper bound of `priority`. It is refreshed before each statement.
    pub(crate) user_priority: UserPriority,
    /// The same for `statement_timeout`.
    role_timeout: Option<String>,
}

impl Settings {
    pub fn new(user_priority: UserPriority) -> Self {
        Self { user_priority, ..Self::default() }
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.values.values().map(String::len).sum()
    }

    /// Returns the setting's canonical name and its value.
    pub fn get_entry(&self, name: &str) -> Result<(&'static str, &str)> {
        find_definition(name).map(|definition| (definition.name, self.get_value(definition)))
    }

    pub fn list_entries(&self) -> impl Iterator<Item = (&'static str, &str)> {
        DEFINITIONS.iter().map(|definition| (definition.name, self.get_value(definition)))
    }

    pub fn list_reported_entries(&self) -> impl Iterator<Item = (&'static str, &str)> {
        self.list_entries()
            .zip(DEFINITIONS)
            .filter(|(_, definition)| definition.is_reported)
            .map(|(entry, _)| entry)
    }

    pub fn set_value(&mut self, name: &str, value: &str) -> Result<()> {
        let definition = find_definition(name)?;
        let value = definition.normalize_value(value, self.get_value(definition))?;
        if matches!(definition.kind, Kind::Priority) && self.user_priority < value.parse()? {
            let limit = self.user_priority.get_name();
            bail!(
                PermissionDenied,
                "permission denied: priority \"{value}\" exceeds the user's, \"{limit}\""
            );
        }
        self.values.insert(definition.name, value);
        Ok(())
    }

    /// Gives the setting the value that it has in `source`, or none if it has its default there.
    pub fn copy_value(&mut self, name: &str, source: &Self) -> Result<()> {
        let name = find_definition(name)?.name;
        match source.values.get(name) {
            Some(value) => self.values.insert(name, value.clone()),
            None => self.values.remove(name),
        };
        Ok(())
    }

    /// Returns an IANA name, or an ISO offset such as `+05:30`.
    pub fn get_time_zone_name(&self) -> &str {
        let value = self.values.get("TimeZone").map_or("UTC", String::as_str);
        value.strip_prefix('<').and_then(|rest| rest.split_once('>')).map_or(value, |(offset, _)| offset)
    }

    pub fn get_time_zone(&self) -> Zone {
        Zone::parse_setting(self.get_time_zone_name()).expect("set_value accepts only valid time zones")
    }

    pub fn get_field_order(&self) -> FieldOrder {
        match self.values.get("DateStyle").map(String::as_str) {
            Some("ISO, DMY") => FieldOrder::DayFirst,
            Some("ISO, YMD") => FieldOrder::YearFirst,
            _ => FieldOrder::MonthFirst,
        }
    }

    pub(crate) fn get_search_path(&self) -> &str {
        self.values.get("search_path").map_or(USER_SCHEMA, String::as_str)
    }

    pub fn get_statement_timeout(&self) -> Option<Duration> {
        self.get_timeout_text().and_then(parse_duration)
    }

    fn get_timeout_text(&self) -> Option<&str> {
        let texts = self.values.get("statement_timeout").into_iter().chain(&self.role_timeout);
        texts.map(String::as_str).filter(|text| *text != "0").min_by_key(|text| parse_duration(text))
    }

    pub(crate) fn set_role_timeout(&mut self, timeout: Option<Duration>) {
        self.role_timeout = timeout.map(format_duration);
    }

    /// Returns the name that `SET ROLE` has given.
    pub(crate) fn get_role(&self) -> Option<&str> {
        self.values.get("role").map(String::as_str).filter(|name| *name != "none")
    }

    /// The user's priority may have been lowered since the session set its own.
    pub fn get_priority(&self) -> UserPriority {
        let priority = self.values.get("priority").and_then(|value| value.parse().ok());
        self.user_priority.min(priority.unwrap_or(self.user_priority))
    }

    pub fn get_sharing_mode(&self) -> SharingMode {
        match self.values.get("force_group_size").and_then(|value| value.parse().ok()) {
            _ if self.values.get("sharing").is_some_and(|value| value == "off") => SharingMode::Off,
            Some(member_count @ 1..) => SharingMode::Forced(member_count),
            _ => SharingMode::On,
        }
    }

    pub fn get_cache_mode(&self) -> CacheMode {
        match self.get_entry("partition_cache") {
            Ok((_, "on")) => CacheMode::On,
            Ok((_, "force")) => CacheMode::Force,
            _ => CacheMode::Off,
        }
    }

    /// Returns the fewest workers that a query is planned for, however many it then runs on.
    pub fn get_min_planned_worker_count(&self) -> u32 {
        self.values.get("force_planned_workers").and_then(|value| value.parse().ok()).unwrap_or(0)
    }

    pub fn are_warnings_enabled(&self) -> bool {
        self.values.get("client_min_messages").is_none_or(|level| level != "error")
    }

    pub fn are_notices_enabled(&self) -> bool {
        !matches!(self.values.get("client_min_messages").map(String::as_str), Some("warning" | "error"))
    }

    pub fn is_read_only(&self) -> bool {
        let value =
            self.values.get("transaction_read_only").or(self.values.get("default_transaction_read_only"));
        value.is_some_and(|value| value == "on")
    }

    pub(crate) fn get_isolation(&self) -> &str {
        let value =
            self.values.get("transaction_isolation").or(self.values.get("default_transaction_isolation"));
        value.map_or(ISOLATION_LEVELS[0], String::as_str)
    }

    pub(crate) fn get_transaction_modes(&self) -> (bool, String) {
        (self.is_read_only(), self.get_isolation().into())
    }

    /// Makes the transaction's modes independent of their defaults.
    pub(crate) fn set_transaction_modes(&mut self, (is_read_only, isolation): (bool, String)) {
        self.values.insert("transaction_isolation", isolation);
        self.values.insert("transaction_read_only", format_boolean(is_read_only).into());
    }

    /// A start-up option `transaction_read_only=off` must not override `default_transaction_read_only` for the whole session.
    pub(crate) fn remove_read_write_mode(&mut self) {
        self.values.retain(|name, value| (*name, value.as_str()) != ("transaction_read_only", "off"));
    }

    fn get_value(&self, definition: &Definition) -> &str {
        match definition.kind {
            Kind::Priority => self.get_priority().get_name(),
            _ if definition.name == "statement_timeout" => {
                self.get_timeout_text().unwrap_or(definition.default)
            }
            _ if definition.name == "transaction_read_only" => format_boolean(self.is_read_only()),
            _ if definition.name == "transaction_isolation" => self.get_isolation(),
            _ => self.values.get(definition.name).map_or(definition.default, String::as_str),
        }
    }
}

impl Definition {
    fn normalize_value(&self, value: &str, current_value: &str) -> Result<String> {
        let name = self.name;
        let letters: String = value.to_lowercase().chars().filter(char::is_ascii_alphanumeric).collect();
        let normalized = match self.kind {
            _ if value.len() > MAX_VALUE_BYTES => {
                bail!(LimitExceeded, "the value of parameter \"{name}\" exceeds {MAX_VALUE_BYTES} bytes")
            }
            Kind::ReadOnly => bail!(InvalidArgument, "parameter \"{name}\" cannot be changed"),
            Kind::Fixed(spellings) if spellings.contains(&letters.as_str()) => Some(self.default.into()),
            Kind::Fixed(_) => {
                bail!(Unsupported, "{name} \"{value}\" is not supported, only \"{}\"", self.default)
            }
            Kind::Choice(ISOLATION_LEVELS) if letters == "serializable" => {
                bail!(Unsupported, "SERIALIZABLE is not supported; the strictest level is REPEATABLE READ")
            }
            Kind::Choice(choices) => {
                Some(value.to_lowercase()).filter(|value| choices.contains(&value.as_str()))
            }
            Kind::CacheMode if letters == "force" => Some(letters),
            Kind::Boolean | Kind::CacheMode => Some(format_boolean(parse_boolean(name, value)?).into()),
            Kind::Count => value.parse::<u8>().ok().map(|count| count.to_string()),
            Kind::Duration => parse_duration(value).map(format_duration),
            Kind::DateStyle => normalize_date_style(value, current_value)?,
            Kind::TimeZone => normalize_time_zone(value),
            Kind::SearchPath => Some(normalize_search_path(value)?),
            Kind::Priority => Some(value.parse::<UserPriority>()?.get_name().into()),
            Kind::Text => Some(value.into()),
        };
        normalized
            .ok_or_else(|| error!(InvalidArgument, "invalid value for parameter \"{name}\": \"{value}\""))
    }
}

fn find_definition(name: &str) -> Result<&'static Definition> {
    let found = DEFINITIONS.iter().find(|definition| definition.name.eq_ignore_ascii_case(name));
    found.ok_or_else(|| error!(UndefinedObject, "unrecognized configuration parameter \"{name}\""))
}

fn format_boolean(value: bool) -> &'static str {
    if value { "on" } else { "off" }
}

pub(crate) fn parse_boolean(name: &str, value: &str) -> Result<bool> {
    match value.to_lowercase().as_str() {
        "on" | "true" | "t" | "yes" | "1" => Ok(true),
        "off" | "false" | "f" | "no" | "0" => Ok(false),
        _ => bail!(InvalidArgument, "\"{name}\" requires a Boolean value, not \"{value}\""),
    }
}

const DURATION_UNITS: [(&str, u32); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

/// A number without a unit is in milliseconds.
pub(crate) fn parse_duration(value: &str) -> Option<Duration> {
    let (number, unit) = value.split_at(value.find(char::is_alphabetic).unwrap_or(value.len()));
    let unit = if unit.is_empty() { "ms" } else { unit.trim() };
    let (_, unit_ms) = DURATION_UNITS.iter().find(|(name, _)| *name == unit)?;
    let milliseconds = number.trim().parse::<f64>().ok()? * f64::from(*unit_ms);
    (0.0..=i32::MAX.into())
        .contains(&milliseconds)
        .then(|| Duration::from_millis(milliseconds.round() as u64))
}

fn format_duration(duration: Duration) -> String {
    let milliseconds = duration.as_millis() as u32;
    match DURATION_UNITS.iter().find(|(_, unit_ms)| milliseconds > 0 && milliseconds.is_multiple_of(*unit_ms))
    {
        Some((unit, unit_ms)) => format!("{}{unit}", milliseconds / unit_ms),
        None => "0".into(),
    }
}

/// Returns `None` if `value` is invalid. If it names no field order, that of `current_value` stays.
fn normalize_date_style(value: &str, current_value: &str) -> Result<Option<String>> {
    let mut style = None;
    for word in value.to_lowercase().split([',', ' ']).filter(|word| !word.is_empty()) {
        let named_style = match word {
            "iso" => continue,
            "mdy" | "us" | "noneuro" | "noneuropean" => "ISO, MDY",
            "dmy" | "euro" | "european" => "ISO, DMY",
            "ymd" => "ISO, YMD",
            "sql" | "postgres" | "german" => {
                bail!(Unsupported, "DateStyle \"{value}\" is not supported, only the output format ISO")
            }
            _ => return Ok(None),
        };
        if *style.get_or_insert(named_style) != named_style {
            return Ok(None);
        }
    }
    Ok(Some(style.unwrap_or(current_value).into()))
}

/// Accepts a name from the IANA database in any case, a number of hours east, or a POSIX offset (west).
/// An offset becomes POSIX text with the ISO offset as its name, so that setting it again changes nothing.
fn normalize_time_zone(value: &str) -> Option<String> {
    if let Some(name) = Zone::find_iana_name(value) {
        return Some(name.into());
    }
    let minutes_east = match value.parse::<f64>() {
        Ok(hours) if (hours * 60.0).fract() == 0.0 => (hours * 60.0) as i32,
        _ => {
            let offset = value.strip_prefix("GMT").or(value.strip_prefix("UTC"));
            let offset = offset.unwrap_or_else(|| value.split_once('>').map_or(value, |(_, offset)| offset));
            let (hours, minutes) = offset.split_once(':').unwrap_or((offset, "0"));
            let magnitude =
                i32::from(hours.parse::<i8>().ok()?).abs() * 60 + i32::from(minutes.parse::<u8>().ok()?);
            if offset.starts_with('-') { magnitude } else { -magnitude }
        }
    };
    let (hours, minutes) = (minutes_east.unsigned_abs() / 60, minutes_east.unsigned_abs() % 60);
    let (iso_sign, posix_sign) = if minutes_east < 0 { ('-', '+') } else { ('+', '-') };
    let magnitude = if minutes == 0 { format!("{hours:02}") } else { format!("{hours:02}:{minutes:02}") };
    (hours < 16).then(|| format!("<{iso_sign}{magnitude}>{posix_sign}{magnitude}"))
}
