//! The values that a partition gives to columns, which are text until a column's type is known.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, TimeUnit};
use chrono::{NaiveDate, NaiveTime, Timelike};
use plimsoll_expr::{Binder, evaluate_constant};
use plimsoll_protocol::expr::{Expr, Scalar};
use plimsoll_protocol::{Result, bail, error};
use plimsoll_scan::prune::compare_scalars;
use plimsoll_scan::types::{format_type, get_engine_type};
use plimsoll_scan::{FileColumn, StatedValues};

use crate::column::{TableColumn, TypeSource};

/// How older versions of DuckDB name the partition of NULL. In a column of text it is an ordinary value.
pub const NULL_LITERAL: &str = "NULL";
/// Decimals of this precision are computed in 64 bits.
const INFERRED_PRECISION: u8 = 18;
const UNSIGNED_BIGINT: DataType = DataType::Decimal128(20, 0);

/// Keys, each with its value or `None` for NULL.
pub type Partition = Arc<[(String, Option<String>)]>;

/// Whether a partition may hold rows that a query needs. It rejects every extension of one that it rejects.
pub type PartitionFilter<'a> = &'a (dyn Fn(&Partition) -> bool + Sync);

/// Returns the first type of which each of `values` is a printed form, and in which they stay distinct.
pub fn infer_value_type(values: &[&str]) -> DataType {
    use DataType::*;
    let Some(first) = values.first() else { return Utf8View };
    // Java prints a small float as `1.0E-10`, and a decimal of 11 digits too.
    let are_java_floats = values.iter().all(|value| value.contains('.') && value.contains('E'));
    let scale = count_decimal_digits(first)
        .filter(|_| !are_java_floats)
        .and_then(|(_, scale)| i8::try_from(scale).ok());
    let has_fraction_or_exponent =
        |value: &&str| *value == "-0" || [".", "e-", "e+"].iter().any(|marker| value.contains(marker));
    let is_float = values.iter().any(|value| has_fraction_or_exponent(value) || is_non_finite(value))
        && !values.iter().all(|value| is_non_finite(value));
    let candidates = [
        Some(Int64),
        Some(UNSIGNED_BIGINT),
        scale.map(|scale| Decimal128(INFERRED_PRECISION, scale)),
        scale.map(|scale| Decimal128(DECIMAL128_MAX_PRECISION, scale)),
        is_float.then_some(Float64),
        Some(Boolean),
        Some(Date32),
        Some(Time64(TimeUnit::Microsecond)),
        Some(Timestamp(TimeUnit::Microsecond, None)),
        Some(Timestamp(TimeUnit::Microsecond, Some("UTC".into()))),
    ];
    let is_match = |data_type: &DataType| {
        values.iter().all(|value| is_printed_form(value, data_type))
            && list_equal_spellings(values.iter().copied(), data_type).is_empty()
    };
    let data_type = candidates.into_iter().flatten().find(is_match);
    data_type.and_then(|data_type| get_engine_type(&data_type).ok()).unwrap_or(Utf8View)
}

/// Returns each group of different `texts` that are one value of `data_type`, such as `1` and `1.0`.
pub fn list_equal_spellings<'a>(
    texts: impl Iterator<Item = &'a str>,
    data_type: &DataType,
) -> Vec<Vec<&'a str>> {
    if matches!(data_type, DataType::Int64 | DataType::Date32 | DataType::Utf8View) {
        return Vec::new();
    }
    let mut texts = Vec::from_iter(texts.filter(|&text| text != NULL_LITERAL));
    texts.sort_unstable();
    texts.dedup();
    let mut spellings = HashMap::<_, Vec<_>>::new();
    for text in texts {
        let value = match parse_value(text, data_type, "UTC") {
            Some(Scalar::Float(bits)) if f64::from_bits(bits).is_nan() => Scalar::Float(f64::NAN.to_bits()),
            Some(Scalar::Float(bits)) if f64::from_bits(bits) == 0.0 => Scalar::Float(0),
            Some(value) => value,
            None => continue,
        };
        spellings.entry(value).or_default().push(text);
    }
    spellings.into_values().filter(|texts| texts.len() > 1).collect()
}

pub fn is_typed_value(text: &str) -> bool {
    infer_value_type(&[text]) != DataType::Utf8View
}

/// Returns whether a writer prints a value of `data_type` as `text`. None prints a leading zero, for example.
pub fn is_printed_form(text: &str, data_type: &DataType) -> bool {
    match data_type {
        DataType::Int64 | DataType::Date32 => parse_canonical(text, data_type).is_some(),
        &UNSIGNED_BIGINT => text.parse::<u64>().is_ok_and(|value| value.to_string() == text),
        &DataType::Decimal128(precision, scale) => {
            count_decimal_digits(text).is_some_and(|(digit_count, decimal_count)| {
                digit_count <= precision.into() && decimal_count == scale as usize
            })
        }
        DataType::Float64 if is_non_finite(text) => true,
        DataType::Float64 => text.parse::<f64>().is_ok_and(|value| {
            // No writer uses an exponent in this range, so `3e-1` is a name.
            let has_exponent = value != 0.0
                && !(1e-3..1e7).contains(&value.abs())
                && ["e-", "e+", "E"].iter().any(|marker| text.contains(marker));
            value.is_finite()
                && (value.to_string() == text.strip_suffix(".0").unwrap_or(text) || has_exponent)
        }),
        DataType::Boolean => matches!(text, "true" | "false" | "True" | "False"),
        DataType::Time64(_) => is_time(text, "%H:%M:%S%.f"),
        DataType::Timestamp(_, time_zone) => is_timestamp(text, time_zone.is_some()),
        _ => true,
    }
}

/// These are floats only beside numbers.
pub fn is_non_finite(text: &str) -> bool {
    matches!(text.strip_prefix('-').unwrap_or(text), "nan" | "NaN" | "inf" | "Infinity")
}

/// Returns the numbers of all digits and of those after the point, if `text` is a printed decimal with a fraction.
fn count_decimal_digits(text: &str) -> Option<(usize, usize)> {
    // Arrow and Java print a decimal below 0.000001 with an exponent, as `0E-7` or `1.5E-9`.
    if let Some((mantissa, exponent)) = text.strip_prefix('-').unwrap_or(text).split_once("E-") {
        let (digit, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let is_normalized =
            digit.len() == 1 && is_number(digit) && (mantissa == digit || is_number(fraction));
        let exponent =
            exponent.parse::<u8>().ok().filter(|value| *value >= 7 && value.to_string() == exponent);
        let scale = usize::from(exponent?) + fraction.len();
        return is_normalized.then_some((scale, scale));
    }
    let (integer, fraction) = text.strip_prefix('-').unwrap_or(text).split_once('.')?;
    (integer.parse::<u128>().is_ok_and(|value| value.to_string() == integer) && is_number(fraction))
        .then_some((integer.len() + fraction.len(), fraction.len()))
}

pub fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn is_time(text: &str, format: &str) -> bool {
    let is_representable =
        |time: NaiveTime| time.nanosecond().is_multiple_of(1000) && time.nanosecond() < 1_000_000_000;
    text.split('.').next().unwrap_or_default().split(':').all(|field| field.len() == 2)
        && NaiveTime::parse_from_str(text, format).is_ok_and(is_representable)
}

fn is_timestamp(text: &str, has_offset: bool) -> bool {
    let (date, time) = text.split_once([' ', 'T']).unwrap_or((text, "00:00"));
    let (time, offset) = time.split_at(time.find(['Z', '+', '-']).unwrap_or(time.len()));
    // Daft writes a space before the offset.
    let time = time.strip_suffix(' ').filter(|_| has_offset).unwrap_or(time);
    let is_offset = offset == "Z"
        || offset.strip_prefix(['+', '-']).is_some_and(|digits| {
            digits.split(':').all(|field| matches!(field.len(), 2 | 4) && is_number(field))
        });
    parse_canonical(date, &DataType::Date32).is_some()
        && (is_time(time, "%H:%M:%S%.f") || is_time(time, "%H:%M"))
        && if has_offset { is_offset } else { offset.is_empty() }
}

/// Parses an integer or a date only if printing it gives `text` again, so that no leading zero is lost.
fn parse_canonical(text: &str, data_type: &DataType) -> Option<Scalar> {
    let integer = match data_type {
        DataType::Int32 => text.parse::<i32>().ok().filter(|value| value.to_string() == text)?.into(),
        DataType::Int64 => text.parse::<i64>().ok().filter(|value| value.to_string() == text)?.into(),
        DataType::Date32 => {
            text.parse::<NaiveDate>().ok().filter(|date| date.to_string() == text)?.to_epoch_days().into()
        }
        _ => return None,
    };
    Some(Scalar::Integer(integer))
}

/// Parses `text` as a cast in SQL does, unless that drops decimals or guesses at an escape.
fn parse_exactly(text: &str, data_type: &DataType, time_zone: &str) -> Option<Scalar> {
    const MICROSECOND_DIGITS: usize = 6;
    let binder = Binder::new(&[], time_zone);
    let literal: Expr = Expr::Literal(Scalar::Text(text.into()), DataType::Utf8);
    let value = binder.cast(literal.clone(), data_type).ok()?;
    let is_exact = match data_type {
        DataType::Decimal128(..) => {
            let comparison =
                binder.bind_call("=", vec![value.clone(), binder.cast_to_numeric(literal).ok()?]);
            evaluate_constant(&comparison.ok()?).ok()? == Scalar::Boolean(true)
        }
        DataType::Time64(_) | DataType::Timestamp(..) | DataType::Interval(_) => {
            let fraction = text.rsplit_once('.').unwrap_or_default().1.bytes().take_while(u8::is_ascii_digit);
            fraction.skip(MICROSECOND_DIGITS).all(|digit| digit == b'0')
        }
        // Some writers escape bytes with a backslash, and others do not.
        DataType::BinaryView => !text.contains('\\'),
        _ => true,
    };
    evaluate_constant(&value).ok().filter(|_| is_exact)
}

/// Returns the entry of `partition` for `column`, if it has one.
pub fn find_partition_text<'a>(
    partition: &'a Partition,
    column: &TableColumn,
) -> Result<Option<Option<&'a str>>> {
    let mut values = partition
        .iter()
        .filter(|(key, _)| column.id.matches_partition_key(key))
        .map(|(_, value)| value.as_deref());
    let value = values.next();
    if values.any(|other| Some(other) != value) {
        bail!(AmbiguousColumn, "the path gives column \"{}\" different values", column.name);
    }
    Ok(value)
}

pub fn parse_partition_value(text: Option<&str>, column: &TableColumn, time_zone: &str) -> Result<Scalar> {
    let (TableColumn { name, data_type, .. }, Some(text)) = (column, text) else { return Ok(Scalar::Null) };
    if column.type_source == TypeSource::Log && *data_type == DataType::BinaryView {
        return cast_value(Scalar::Text(text.into()), &DataType::Utf8View, data_type);
    }
    // Text converts to and from any type.
    if let Some(logged_type) = &column.logged_type
        && ![logged_type, data_type].contains(&&DataType::Utf8View)
        && let Some(value) = parse_value(text, logged_type, time_zone)
    {
        return column.convert_logged_value(value);
    }
    let is_accepted = column.type_source != TypeSource::Partitions
        || text == NULL_LITERAL
        || is_printed_form(text, data_type);
    is_accepted.then(|| parse_value(text, data_type, time_zone)).flatten().ok_or_else(|| {
        error!(
            TypeMismatch,
            "partition value \"{text}\" is not exactly a value of type {}: declare the type of column \"{name}\" in \
             CREATE EXTERNAL TABLE",
            format_type(data_type)
        )
    })
}

/// Returns the text of a value from a log, which [`parse_partition_value`] restores in the zone UTC.
pub fn format_partition_value(value: Scalar, data_type: &DataType) -> Result<Option<String>> {
    Ok(if let Scalar::Text(text) = cast_value(value, data_type, &DataType::Utf8View)? {
        Some(text)
    } else {
        None
    })
}

pub fn cast_value(value: Scalar, from: &DataType, to: &DataType) -> Result<Scalar> {
    let literal: Expr = Expr::Literal(value, from.clone());
    evaluate_constant(&Binder::new(&[], "UTC").cast(literal, to)?)
}

fn parse_value(text: &str, data_type: &DataType, time_zone: &str) -> Option<Scalar> {
    match data_type {
        DataType::Utf8View => Some(Scalar::Text(text.into())),
        _ if text == NULL_LITERAL => Some(Scalar::Null),
        _ => parse_canonical(text, data_type).or_else(|| parse_exactly(text, data_type, time_zone)),
    }
}

/// Returns whether every value of `stored` equals the partition value `text`, or `None` if no statistic tells.
pub fn compare_stored_values(stored: &FileColumn, text: Option<&str>, time_zone: &str) -> Option<bool> {
    let stored_value = match &stored.stated_values {
        StatedValues::Constant(value) => &**value,
        StatedValues::Several => return Some(false),
        StatedValues::Unknown => return None,
    };
    let stored_type = get_engine_type(&stored.storage.as_ref().ok()?.1.stored_type).ok()?;
    let value = text.map_or(Some(Scalar::Null), |text| parse_value(text, &stored_type, time_zone));
    Some(value.is_some_and(|value| {
        value == *stored_value || compare_scalars(&value, stored_value).is_some_and(|order| order.is_eq())
    }))
}
