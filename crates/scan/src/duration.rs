//! Durations and pandas' periods, for which Parquet has no type: an INT64 whose meaning is only in the file's Arrow schema.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::{IntervalMonthDayNano, IntervalMonthDayNanoType, TimeUnit};
use arrow::ipc;
use base64::prelude::{BASE64_STANDARD, Engine};
use plimsoll_protocol::{Result, error};

use crate::metadata::FileMetadata;
use crate::types::advise_declaration;

#[derive(Clone, Copy, PartialEq)]
pub enum IntegerMeaning {
    Duration(TimeUnit),
    /// The number of periods since 1970.
    Period,
}

/// Returns the name of each column that has durations or periods, with the meaning of each of its leaves.
pub fn list_integer_meanings(metadata: &FileMetadata) -> Option<Vec<(String, Vec<Option<IntegerMeaning>>)>> {
    const CONTINUATION_MARKER: &[u8] = &[0xff; 4];
    let encoded = BASE64_STANDARD.decode(metadata.get_property("ARROW:schema")?).ok()?;
    // The marker precedes the message's length.
    let message =
        encoded.strip_prefix(CONTINUATION_MARKER).map_or(Some(&encoded[..]), |rest| rest.get(4..))?;
    let fields = ipc::root_as_message(message).ok()?.header_as_schema()?.fields()?;
    let describe_field = |field: ipc::Field| {
        let mut meanings = Vec::new();
        collect_leaf_meanings(field, &mut meanings);
        Some((field.name().filter(|_| meanings.iter().any(Option::is_some))?.to_owned(), meanings))
    };
    Some(fields.iter().filter_map(describe_field).collect())
}

/// The verifier of the message has limited its depth.
fn collect_leaf_meanings(field: ipc::Field, meanings: &mut Vec<Option<IntegerMeaning>>) {
    let is_period = field.custom_metadata().into_iter().flatten().any(|property| {
        (property.key(), property.value()) == (Some("ARROW:extension:name"), Some("pandas.period"))
    });
    match field.children().filter(|children| !children.is_empty()) {
        Some(children) => children.iter().for_each(|child| collect_leaf_meanings(child, meanings)),
        None if is_period => meanings.push(Some(IntegerMeaning::Period)),
        None => meanings.push(field.type_as_duration().map(|duration| {
            IntegerMeaning::Duration(match duration.unit() {
                ipc::TimeUnit::SECOND => TimeUnit::Second,
                ipc::TimeUnit::MILLISECOND => TimeUnit::Millisecond,
                ipc::TimeUnit::MICROSECOND => TimeUnit::Microsecond,
                _ => TimeUnit::Nanosecond,
            })
        })),
    }
}

/// Fails on a duration that an interval cannot hold exactly.
pub fn convert_to_intervals(durations: &Int64Array, unit: TimeUnit) -> Result<ArrayRef> {
    let (unit_nanoseconds, symbol) = match unit {
        TimeUnit::Second => (1_000_000_000, "s"),
        TimeUnit::Millisecond => (1_000_000, "ms"),
        TimeUnit::Microsecond => (1000, "us"),
        TimeUnit::Nanosecond => (1, "ns"),
    };
    let convert = |value: i64| {
        let nanoseconds = value.checked_mul(unit_nanoseconds).filter(|nanoseconds| nanoseconds % 1000 == 0);
        nanoseconds.map(|nanoseconds| IntervalMonthDayNano::new(0, 0, nanoseconds)).ok_or_else(|| {
            error!(
                DatetimeOverflow,
                "an interval cannot hold the duration of {value} {symbol}: for the files of one unit, {}",
                advise_declaration("bigint")
            )
        })
    };
    Ok(Arc::new(durations.try_unary::<_, IntervalMonthDayNanoType, _>(convert)?))
}
