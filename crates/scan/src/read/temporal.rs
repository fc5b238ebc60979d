//! Converts stored dates, times and timestamps to the engine's units and calendar.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringViewArray};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::TimeUnit;
use plimsoll_page::vectorize;
use plimsoll_protocol::Result;

use super::values::{Values, split_int96};
use crate::temporal::{Interpretation, TemporalFormat};

/// Returns each value in its stored unit, or `None` for NULL.
fn list_stored_values<'a>(
    values: &'a Values,
    nulls: Option<&'a NullBuffer>,
) -> impl Iterator<Item = Option<i128>> + 'a {
    let get_value = move |row: usize| match values {
        Values::Narrow(values) => values[row].into(),
        Values::Wide(values) => values[row].into(),
        Values::Decimals(values) => {
            let (microseconds, nanoseconds) = split_int96(values[row]);
            i128::from(microseconds) * 1000 + i128::from(nanoseconds)
        }
        Values::Strings { .. } => unreachable!("times are stored as integers"),
    };
    (0..values.get_count())
        .map(move |row| nulls.is_none_or(|nulls| nulls.is_valid(row)).then(|| get_value(row)))
}

pub fn format_values(values: &Values, nulls: Option<&NullBuffer>, format: TemporalFormat) -> ArrayRef {
    let texts = list_stored_values(values, nulls).map(|stored| Some(format.format_value(stored?)));
    Arc::new(texts.collect::<StringViewArray>())
}

/// Returns the values as days or microseconds. A value that those cannot represent is an error, unless it is only
/// compared with `compared_literals` and its order to each of them is certain.
pub fn convert_values(
    values: Values,
    nulls: Option<&NullBuffer>,
    format: TemporalFormat,
    compared_literals: Option<&[i128]>,
) -> Result<Buffer> {
    let (min, max) = format.get_ordinary_range().into_inner();
    let (min, max) = (min as i64, max as i64);
    let are_ordinary = |values: &[i64], factor: i64| {
        let range = min / factor..=max / factor;
        test_all(values, |value| range.contains(&value))
    };
    Ok(match (values, format.unit) {
        (Values::Narrow(days), None) if test_all(&days, |day| (min as i32..=max as i32).contains(&day)) => {
            days.into()
        }
        (Values::Wide(values), Some(TimeUnit::Microsecond)) if are_ordinary(&values, 1) => values.into(),
        (Values::Wide(mut values), Some(TimeUnit::Millisecond)) if are_ordinary(&values, 1000) => {
            values.iter_mut().for_each(|value| *value *= 1000);
            values.into()
        }
        (values, _) => match convert_to_microseconds(&values, format.unit) {
            Some(microseconds) if are_ordinary(&microseconds, 1) => microseconds.into(),
            _ => convert_each_value(&values, nulls, format, compared_literals)?,
        },
    })
}

/// Unlike `Iterator::all`, it does not branch, so it vectorizes.
#[inline(always)]
fn test_all<T: Copy>(values: &[T], test: impl Fn(T) -> bool + Copy) -> bool {
    vectorize!(values.iter().fold(true, |result, &value| result & test(value)))
}

/// Converts the units that cannot overflow. Returns `None` for the others, and if a value has a remainder.
fn convert_to_microseconds(values: &Values, unit: Option<TimeUnit>) -> Option<Vec<i64>> {
    let mut remainder_bits = 0;
    let keep_quotient = |(quotient, remainder): (i64, i64)| {
        remainder_bits |= remainder;
        quotient
    };
    let microseconds = match (values, unit?) {
        (Values::Narrow(values), TimeUnit::Millisecond) => {
            values.iter().map(|&value| i64::from(value) * 1000).collect()
        }
        (Values::Wide(values), TimeUnit::Nanosecond) => {
            values.iter().map(|value| (value / 1000, value % 1000)).map(keep_quotient).collect()
        }
        (Values::Decimals(values), _) => values.iter().copied().map(split_int96).map(keep_quotient).collect(),
        _ => return None,
    };
    (remainder_bits == 0).then_some(microseconds)
}

#[cold]
fn convert_each_value(
    values: &Values,
    nulls: Option<&NullBuffer>,
    format: TemporalFormat,
    compared_literals: Option<&[i128]>,
) -> Result<Buffer> {
    let convert = |stored| {
        let Interpretation { range, obstacle } = format.interpret_value(stored);
        let is_order_certain = |literals: &[i128]| !literals.iter().any(|literal| range.contains(literal));
        match obstacle {
            Some(obstacle) if !compared_literals.is_some_and(is_order_certain) => {
                Err(format.create_error(stored, obstacle))
            }
            _ => Ok(*range.start() as i64),
        }
    };
    let mut converted = Vec::with_capacity(values.get_count());
    for stored in list_stored_values(values, nulls) {
        converted.push(stored.map_or(Ok(0), convert)?);
    }
    Ok(match format.unit {
        None => converted.iter().map(|&day| day as i32).collect::<Vec<_>>().into(),
        Some(_) => converted.into(),
    })
}
