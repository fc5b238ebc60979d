//! Converts the statistics of an `add` action to bounds that hold whichever writer truncated them.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use chrono::{DateTime, Datelike, NaiveDate, NaiveDateTime};
use plimsoll_protocol::expr::Scalar;
use plimsoll_scan::prune::{Domain, bound_prefix};
use serde::Deserialize;
use serde_json::Value;

use super::schema::DeltaSchema;
use crate::record::build_domain;
use crate::{FileRecord, FileStatistics};

/// Timestamps are truncated to milliseconds.
const TRUNCATED_MICROSECONDS: i128 = 999;
/// Writers differ in the calendars and zone offsets of earlier years.
const FIRST_TRUSTED_YEAR: i32 = 1900;

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase", default)]
struct Statistics {
    num_records: Option<u64>,
    min_values: HashMap<String, Value>,
    max_values: HashMap<String, Value>,
    null_count: HashMap<String, Value>,
}

/// Invalid statistics count as absent.
pub fn parse_statistics(json: Option<&str>, schema: &DeltaSchema) -> FileRecord {
    let Some(statistics) = json.and_then(|json| serde_json::from_str::<Statistics>(json).ok()) else {
        return FileRecord::default();
    };
    let domains = schema.physical_names.iter().enumerate().map(|(index, name)| {
        if schema.partition_indexes.contains(&index) {
            return Domain::UNKNOWN;
        }
        let bounds = statistics.min_values.get(name).zip(statistics.max_values.get(name));
        // deltalake counts no NULL in a column for which the file has no statistics.
        let null_count = statistics.null_count.get(name).and_then(Value::as_u64);
        let has_bounds = bounds.is_some_and(|(min, max)| !min.is_null() && !max.is_null());
        let null_count = null_count.filter(|&count| count > 0 || has_bounds);
        let bounds = bounds.and_then(|(min, max)| parse_bounds(min, max, &schema.columns[index].data_type));
        build_domain(bounds, null_count, statistics.num_records)
    });
    FileRecord {
        row_count: statistics.num_records,
        statistics: FileStatistics::new(domains),
        ..Default::default()
    }
}

/// The bounds of floats leave out NaN, and some writers round those of decimals to floats, so neither is used.
fn parse_bounds(min: &Value, max: &Value, data_type: &DataType) -> Option<(Scalar, Scalar)> {
    if *data_type == DataType::Utf8View {
        let max = String::from_utf8(bound_prefix(max.as_str()?.as_bytes())?).ok()?;
        return Some((Scalar::Text(min.as_str()?.into()), Scalar::Text(max)));
    }
    let parse_integer = |value: &Value| match data_type {
        DataType::Int16 | DataType::Int32 | DataType::Int64 => value.as_i64(),
        DataType::Date32 => {
            let date = value.as_str()?.parse::<NaiveDate>().ok()?;
            (date.year() >= FIRST_TRUSTED_YEAR).then(|| date.to_epoch_days().into())
        }
        DataType::Timestamp(_, zone) => {
            let time = match zone {
                Some(_) => DateTime::parse_from_rfc3339(value.as_str()?).ok()?.naive_utc(),
                None => {
                    value.as_str()?.trim_end_matches('Z').replace(' ', "T").parse::<NaiveDateTime>().ok()?
                }
            };
            (time.year() >= FIRST_TRUSTED_YEAR).then(|| time.and_utc().timestamp_micros())
        }
        _ => None,
    };
    let margin = if matches!(data_type, DataType::Timestamp(..)) { TRUNCATED_MICROSECONDS } else { 0 };
    Some((
        Scalar::Integer(i128::from(parse_integer(min)?) - margin),
        Scalar::Integer(i128::from(parse_integer(max)?) + margin),
    ))
}
