//! The `add` action of a new file.

use chrono::{DateTime, Datelike, Utc};
use plimsoll_expr::{MICROSECONDS_PER_DAY, SqlType};
use plimsoll_protocol::data_files::WrittenFile;
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::{Result, bail, error};
use serde_json::{Map, Value, json};

use crate::lake::write::{FileLayout, WriteColumn};
use crate::partition::format_partition_value;

/// Returns `None` outside the years 1 to 9999, whose text readers disagree on.
fn convert_time(microseconds: i128) -> Option<DateTime<Utc>> {
    DateTime::from_timestamp_micros(microseconds.try_into().ok()?)
        .filter(|time| (1..=9999).contains(&time.year()))
}

fn format_date(days: i128) -> Option<String> {
    Some(convert_time(days * i128::from(MICROSECONDS_PER_DAY))?.format("%Y-%m-%d").to_string())
}

fn format_key(value: &Scalar, WriteColumn { name, sql_type, .. }: &WriteColumn) -> Result<Option<String>> {
    let format_time = |time, pattern| Some(convert_time(time)?.format(pattern).to_string());
    let text = match (value, sql_type) {
        (Scalar::Text(text), _) if text.is_empty() => {
            bail!(
                InvalidArgument,
                "partition column \"{name}\" has an empty string, which Delta takes for NULL"
            )
        }
        (&Scalar::Integer(days), SqlType::Date) => format_date(days),
        (&Scalar::Integer(time), SqlType::Timestamp) => format_time(time, "%Y-%m-%d %H:%M:%S%.6f"),
        (&Scalar::Integer(time), SqlType::TimestampTz) => format_time(time, "%Y-%m-%dT%H:%M:%S%.6fZ"),
        _ => return format_partition_value(value.clone(), &sql_type.get_physical_type()),
    };
    text.map(Some).ok_or_else(|| {
        error!(DatetimeOverflow, "partition column \"{name}\" has a value outside the years 1 to 9999")
    })
}

/// Returns the JSON of a bound. A timestamp has milliseconds, and is rounded up if it `is_max`.
fn format_bound(value: &Scalar, sql_type: &SqlType, is_max: bool) -> Option<String> {
    let text = match (value, sql_type) {
        (&Scalar::Integer(days), SqlType::Date) => format_date(days)?,
        (&Scalar::Integer(time), SqlType::Timestamp | SqlType::TimestampTz) => {
            let zone = if *sql_type == SqlType::TimestampTz { "Z" } else { "" };
            format!(
                "{}{zone}",
                convert_time(time + if is_max { 999 } else { 0 })?.format("%Y-%m-%dT%H:%M:%S%.3f")
            )
        }
        // Some readers parse a number as a double, which keeps 15 digits.
        (&Scalar::Integer(unscaled), SqlType::Decimal { .. }) if unscaled.abs() >= 10i128.pow(15) => {
            return None;
        }
        (Scalar::Integer(_) | Scalar::Boolean(_), _) => {
            return format_partition_value(value.clone(), &sql_type.get_physical_type()).ok()?;
        }
        (&Scalar::Float(bits), _) => {
            return serde_json::Number::from_f64(f64::from_bits(bits)).map(|number| number.to_string());
        }
        (Scalar::Binary(bytes), SqlType::Text) => str::from_utf8(bytes).ok()?.into(),
        _ => return None,
    };
    Some(Value::from(text).to_string())
}

fn format_statistics(file: &WrittenFile, layout: &FileLayout) -> String {
    let (mut null_counts, mut bounds) = (Map::new(), <[Vec<_>; 2]>::default());
    let columns = layout.columns.iter().filter(|column| column.is_stored).zip(&file.columns);
    for (WriteColumn { field, sql_type, .. }, summary) in
        columns.filter(|(column, _)| column.sql_type.list_parts().is_empty())
    {
        null_counts.insert(field.name().clone(), summary.null_count.into());
        // NaN is the greatest value, and JSON has no number for it.
        if let Some([min, max]) = summary.bounds.get_known_values().filter(|_| summary.nan_count == 0)
            && let (Some(min), Some(max)) =
                (format_bound(min, sql_type, false), format_bound(max, sql_type, true))
        {
            bounds
                .iter_mut()
                .zip([min, max])
                .for_each(|(members, text)| members.push(format!("{}:{text}", json!(field.name()))));
        }
    }
    let ([min, max], null_counts) = (bounds.map(|members| members.join(",")), Value::from(null_counts));
    format!(
        r#"{{"numRecords":{},"minValues":{{{min}}},"maxValues":{{{max}}},"nullCount":{null_counts}}}"#,
        file.row_count
    )
}

/// `directory_name` and the file's path have no character that a URI escapes.
pub fn build_add_action(
    directory_name: &str,
    file: &WrittenFile,
    layout: &FileLayout,
    time_ms: i64,
) -> Result<Value> {
    let mut partition_values = Map::new();
    for (&(index, _), value) in layout.keys.iter().zip(&file.key_values) {
        let column = &layout.columns[index];
        partition_values.insert(column.field.name().clone(), format_key(value, column)?.into());
    }
    Ok(json!({"add": {
        "path": format!("{directory_name}/{}", file.path),
        "partitionValues": partition_values,
        "size": file.byte_count,
        "modificationTime": time_ms,
        "dataChange": true,
        "stats": format_statistics(file, layout),
    }}))
}
