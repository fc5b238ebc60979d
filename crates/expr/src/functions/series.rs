//! The values of `generate_series`, as an array.

use arrow::datatypes::DataType;
use plimsoll_page::KeyLayout;
use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::{Result, bail};

use super::Overload;
use super::Type::{Bigint, Described, Integer, Interval, Numeric, SessionZone, Timestamp, TimestampTz};
use super::nested::define_nested;
use crate::nested::ValueWriter;
use crate::row::Row;
use crate::{Zone, generate_timestamps};

const NAME: &str = "generate_series list";

pub(super) const OVERLOADS: &[Overload] = &[
    define_nested(NAME, &[Integer; 3], list_integers)
        .with_result(Described("array<int4>"))
        .with_optional(1)
        .mark_partial(),
    define_nested(NAME, &[Bigint; 3], list_integers)
        .with_result(Described("array<int8>"))
        .with_optional(1)
        .mark_partial(),
    define_nested(NAME, &[Numeric; 3], list_numerics)
        .with_result(Described("array<numeric>"))
        .with_optional(1)
        .mark_partial(),
    define_nested(NAME, &[Timestamp, Timestamp, Interval], |row, output| {
        list_timestamps(row, 0, Zone::UTC, output)
    })
    .with_result(Described("array<timestamp>"))
    .mark_partial(),
    define_nested(NAME, &[SessionZone, TimestampTz, TimestampTz, Interval], |row, output| {
        list_timestamps(row, 1, row.get_zone(0)?, output)
    })
    .with_result(Described("array<timestamptz>"))
    .mark_partial(),
];

fn list_integers(row: &Row, output: &mut ValueWriter) -> Result<()> {
    let (end, step) = (row.get_integer(1), row.get_or(2, Row::get_integer, 1));
    if step == 0 {
        bail!(InvalidArgument, "step size cannot equal zero");
    }
    let values = std::iter::successors(Some(row.get_integer(0)), |value| value.checked_add(step));
    output.start_list()?;
    for value in values.take_while(|value| value.cmp(&end) != step.cmp(&0)) {
        report_steps(1)?;
        match row.get_argument_type(0) {
            DataType::Int64 => output.write_integer(value.to_be_bytes())?,
            _ => output.write_integer((value as i32).to_be_bytes())?,
        }
    }
    output.end_list()
}

fn list_numerics(row: &Row, output: &mut ValueWriter) -> Result<()> {
    let (mut value, end, step) =
        (row.get_numeric(0), row.get_numeric(1), row.get_or(2, Row::get_numeric, 1.into()));
    if step.is_zero() || [&value, &end, &step].iter().any(|argument| !argument.is_finite()) {
        bail!(
            InvalidArgument,
            "the arguments of generate_series must be finite, and its step cannot equal zero"
        );
    }
    let mut bytes = Vec::new();
    output.start_list()?;
    while if step.is_negative() { value >= end } else { value <= end } {
        bytes.clear();
        value.encode(&mut bytes)?;
        report_steps(bytes.len().pow(2))?;
        output.write_tagged(KeyLayout::BeforeScale, &bytes)?;
        value = value.add(&step);
    }
    output.end_list()
}

/// The arguments from `first` on are the start, the end and the step.
fn list_timestamps(row: &Row, first: usize, zone: Zone, output: &mut ValueWriter) -> Result<()> {
    let bounds = [row.get_integer(first), row.get_integer(first + 1)];
    output.start_list()?;
    for timestamp in generate_timestamps(bounds, row.get_interval(first + 2).to_arrow()?, zone)? {
        report_steps(size_of::<i64>())?;
        output.write_integer(timestamp.to_be_bytes())?;
    }
    output.end_list()
}
