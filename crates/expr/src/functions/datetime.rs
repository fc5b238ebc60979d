//! Date, time, interval and time zone functions.

use arrow::array::{Array, ArrayRef, AsArray, new_null_array};
use arrow::datatypes::{DataType, IntervalMonthDayNano};
use plimsoll_protocol::{Error, Result, bail, error};

use super::Type::{self, Date, Float, Integer, Numeric, SessionZone, Text, Time, Timestamp, TimestampTz};
use super::{Overload, define_boolean, define_integer, define_interval, define_text, define_vectorized};
use crate::operand::{Call, Operand, concatenate_arrays};
use crate::row::Row;
use crate::types::{get_scale, get_type_name};
use crate::values::calendar::{
    CivilDate, MICROSECONDS_PER_DAY, MICROSECONDS_PER_HOUR, MICROSECONDS_PER_MINUTE, MICROSECONDS_PER_SECOND,
    MIN_DATE, build_timestamp, check_date, check_timestamp, convert_timestamp_to_date,
    count_days_since_monday, get_iso_week, is_valid_date, is_valid_timestamp, split_timestamp,
};
use crate::values::datetime_input::{build_time_of_day, parse_timestamp};
use crate::values::datetime_output::write_timestamp;
use crate::values::decimal::Decimal;
use crate::values::interval::{DAYS_PER_MONTH, Interval};
use crate::values::unit::Unit;
use crate::values::zone::Zone;

pub(super) const OVERLOADS: &[Overload] = &[
    define_vectorized("extract", &[Text, Date], Numeric, |call| apply_unit(call, extract_from_dates)),
    define_vectorized("extract", &[Text, Timestamp], Numeric, |call| {
        apply_unit(call, extract_from_timestamps)
    }),
    define_vectorized("extract", &[Text, Time], Numeric, |call| apply_unit(call, extract_from_timestamps)),
    define_vectorized("extract", &[Text, Type::Interval], Numeric, |call| {
        apply_unit(call, extract_from_intervals)
    }),
    define_vectorized("date_trunc", &[Text, Timestamp], Timestamp, |call| {
        apply_unit(call, truncate_timestamps)
    }),
    define_vectorized("date_trunc", &[Text, Type::Interval], Type::Interval, |call| {
        apply_unit(call, truncate_intervals)
    }),
    define_vectorized("date_trunc", &[Text, TimestampTz, Text], TimestampTz, |call| {
        apply_text(call, 2, &truncate_in_zone)
    }),
    define_integer("date_bin", &[Type::Interval, Timestamp, Timestamp], find_bin).with_result(Timestamp),
    define_integer("date_bin", &[Type::Interval, TimestampTz, TimestampTz], find_bin)
        .with_result(TimestampTz),
    define_integer("timezone", &[Text, TimestampTz], |row| {
        row.get_zone(0)?.convert_to_local(row.get_integer(1))
    })
    .with_result(Timestamp),
    define_integer("timezone", &[Text, Timestamp], |row| row.get_zone(0)?.convert_to_utc(row.get_integer(1)))
        .with_result(TimestampTz),
    define_integer("timezone", &[Type::Interval, TimestampTz], |row| {
        Interval::new(0, 0, row.get_interval(0).microseconds).add_to_timestamp(row.get_integer(1))
    })
    .with_result(Timestamp),
    define_integer("timezone", &[Type::Interval, Timestamp], |row| {
        Interval::new(0, 0, -row.get_interval(0).microseconds).add_to_timestamp(row.get_integer(1))
    })
    .with_result(TimestampTz),
    define_integer("timestamptz_pl_interval", &[SessionZone, TimestampTz, Type::Interval], |row| {
        row.get_interval(2).add_in_zone(row.get_integer(1), row.get_zone(0)?)
    })
    .with_result(TimestampTz),
    define_integer("timestamptz_in", &[SessionZone, Text], |row| {
        parse_timestamp(row.get_text(1), Some(row.get_zone(0)?))
    })
    .with_result(TimestampTz),
    define_text("timestamptz_out", &[SessionZone, TimestampTz], |row, output| {
        write_timestamp(row.get_integer(1), Some(row.get_zone(0)?), output)
    }),
    define_integer("to_timestamp", &[Float], |row| match row.get_float(0) {
        seconds if seconds.is_nan() => bail!(DatetimeOverflow, "timestamp cannot be NaN"),
        seconds => check_timestamp((seconds * 1e6).round_ties_even() as i128),
    })
    .with_result(TimestampTz),
    define_integer("make_date", &[Integer; 3], |row| make_date(row, 0)).with_result(Date),
    define_integer("make_time", &[Integer, Integer, Float], |row| make_time(row, 0)).with_result(Time),
    define_integer("make_timestamp", &[Integer, Integer, Integer, Integer, Integer, Float], |row| {
        make_timestamp(row, 0)
    })
    .with_result(Timestamp),
    define_integer(
        "make_timestamptz",
        &[SessionZone, Integer, Integer, Integer, Integer, Integer, Float, Text],
        |row| {
            row.get_zone(if row.get_argument_count() > 7 { 7 } else { 0 })?
                .convert_to_utc(make_timestamp(row, 1)?)
        },
    )
    .with_optional(1)
    .with_result(TimestampTz),
    define_interval("make_interval", &[Integer, Integer, Integer, Integer, Integer, Integer, Float], |row| {
        let [years, months, weeks, days, hours, minutes] =
            [0, 1, 2, 3, 4, 5].map(|argument| i128::from(row.get_or(argument, Row::get_integer, 0)));
        let seconds = Interval::new(0, 0, MICROSECONDS_PER_SECOND)
            .scale(|unit| unit * row.get_or(6, Row::get_float, 0.0))?;
        Interval::from_wide(12 * years + months, 7 * weeks + days, (60 * hours + minutes) * 60_000_000)?
            .add(seconds)
    })
    .with_optional(7),
    define_interval("age", &[Timestamp, Timestamp], |row| {
        Interval::compute_age(row.get_integer(0), row.get_integer(1))
    }),
    define_interval("age", &[SessionZone, TimestampTz, TimestampTz], |row| {
        let zone = row.get_zone(0)?;
        Interval::compute_age(
            zone.convert_to_local(row.get_integer(1))?,
            zone.convert_to_local(row.get_integer(2))?,
        )
    }),
    define_interval("justify_hours", &[Type::Interval], |row| row.get_interval(0).justify(true, false)),
    define_interval("justify_days", &[Type::Interval], |row| row.get_interval(0).justify(false, true)),
    define_interval("justify_interval", &[Type::Interval], |row| row.get_interval(0).justify(true, true)),
    define_boolean("isfinite", &[TimestampTz], |row| Ok(is_valid_timestamp(row.get_integer(0)))),
];

fn make_date(row: &Row, first: usize) -> Result<i64> {
    let year = match row.get_integer(first) {
        0 => bail!(DatetimeOverflow, "date field value out of range: there is no year 0"),
        year => year + i64::from(year < 0),
    };
    Ok(CivilDate::new(year, row.get_integer(first + 1), row.get_integer(first + 2))?.to_date().into())
}

fn make_time(row: &Row, first: usize) -> Result<i64> {
    let microseconds = (row.get_float(first + 2) * 1e6).round_ties_even();
    let microseconds = if microseconds.is_nan() { -1 } else { microseconds as i64 };
    build_time_of_day([row.get_integer(first), row.get_integer(first + 1), microseconds])
}

fn make_timestamp(row: &Row, first: usize) -> Result<i64> {
    build_timestamp(make_date(row, first)?, make_time(row, first + 3)?)
}

fn find_bin(row: &Row) -> Result<i64> {
    let (stride, timestamp) = (row.get_interval(0), i128::from(row.get_integer(1)));
    if stride.months != 0 {
        bail!(Unsupported, "timestamps cannot be binned into intervals containing months or years");
    }
    match stride.get_total_microseconds() {
        ..=0 => bail!(DatetimeOverflow, "stride must be greater than zero"),
        stride => {
            check_timestamp(timestamp - (timestamp - i128::from(row.get_integer(2))).rem_euclid(stride))
        }
    }
}

/// Calls `kernel` with a text argument: once if that is a constant, and otherwise for each row.
fn apply_text(
    call: &Call,
    argument: usize,
    kernel: &dyn Fn(&Call, &str) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    let operand = &call.arguments[argument];
    if operand.is_scalar {
        let text = operand.array.as_string_view().iter().next().flatten();
        return text
            .map_or_else(|| Ok(new_null_array(call.data_type, call.row_count)), |text| kernel(call, text));
    }
    let evaluate_row = |row| {
        let select_row = |operand: &Operand| Operand {
            array: operand.array.slice(operand.get_index(row), 1),
            is_scalar: true,
        };
        let arguments: Vec<_> = call.arguments.iter().map(select_row).collect();
        apply_text(&Call { arguments: &arguments, row_count: 1, ..*call }, argument, kernel)
    };
    let mut values = Vec::new();
    // Short runs keep the arrays of single rows few.
    for start in (0..call.row_count).step_by(64) {
        values.push(concatenate_arrays(
            (start..call.row_count.min(start + 64)).map(evaluate_row).collect::<Result<_>>()?,
        )?);
    }
    concatenate_arrays(values)
}

fn apply_unit(call: &Call, kernel: impl Fn(&Call, Unit) -> Result<ArrayRef>) -> Result<ArrayRef> {
    apply_text(call, 0, &|call, unit| match call.arguments[1].array.null_count() == call.row_count {
        true => Ok(new_null_array(call.data_type, call.row_count)),
        false => kernel(call, Unit::parse(unit)?),
    })
}

fn build_unit_error(call: &Call, unit: Unit) -> Error {
    let type_name = get_type_name(call.arguments[1].get_type());
    error!(Unsupported, "unit \"{}\" not supported for type {type_name}", unit.get_name())
}

/// Returns the digits after the point in the result of `extract`.
pub(crate) fn get_field_scale(unit: Unit, source: &DataType) -> i8 {
    match unit {
        Unit::Second | Unit::Epoch | Unit::Julian if source != &DataType::Date32 => 6,
        Unit::Millisecond => 3,
        _ => 0,
    }
}

/// Expands `$apply!(function)` with a separate closure for each field of a date, so that each is inlined.
macro_rules! match_date_field {
    ($unit:expr, $apply:ident, $otherwise:expr) => {{
        let get_year = |date: i32| CivilDate::from_date(date).year;
        let skip_year_zero = |year: i32| year - i32::from(year <= 0);
        match $unit {
            Unit::Day => $apply!(|date| CivilDate::from_date(date).day),
            Unit::Month => $apply!(|date| CivilDate::from_date(date).month),
            Unit::Quarter => $apply!(|date| (CivilDate::from_date(date).month + 2) / 3),
            Unit::Year => $apply!(|date| skip_year_zero(get_year(date))),
            Unit::Decade => $apply!(|date| get_year(date).div_euclid(10)),
            Unit::Century => $apply!(|date| skip_year_zero((get_year(date) + 99).div_euclid(100))),
            Unit::Millennium => $apply!(|date| skip_year_zero((get_year(date) + 999).div_euclid(1000))),
            Unit::Week => $apply!(|date| get_iso_week(date).1),
            Unit::IsoYear => $apply!(|date| skip_year_zero(get_iso_week(date).0)),
            Unit::DayOfWeek => $apply!(|date| (count_days_since_monday(date) + 1) % 7),
            Unit::IsoDayOfWeek => $apply!(|date| count_days_since_monday(date) + 1),
            Unit::DayOfYear => $apply!(|date| CivilDate::from_date(date).get_day_of_year()),
            _ => $otherwise,
        }
    }};
}

/// Returns the factor from a field's own scale to the scale of the result.
fn get_scale_factor(call: &Call, unit: Unit) -> Result<i64> {
    let field_scale = get_field_scale(unit, call.arguments[1].get_type());
    Ok(Decimal::new(1, field_scale).rescale(get_scale(call.data_type))? as i64)
}

fn extract_from_dates(call: &Call, unit: Unit) -> Result<ArrayRef> {
    let factor = get_scale_factor(call, unit)?;
    macro_rules! map_dates {
        ($get_field:expr) => {{
            let compute = |date: i32| i128::from(i64::from($get_field(date)).wrapping_mul(factor));
            call.map_unary(
                |date: i32| (compute(date), is_valid_date(date.into())),
                |date| check_date(date.into()).map(|_| compute(date)),
            )
        }};
    }
    match unit {
        Unit::Epoch => map_dates!(|date| i64::from(date) * 86_400),
        Unit::Julian => map_dates!(|date| i64::from(date) - MIN_DATE),
        _ => match_date_field!(unit, map_dates, Err(build_unit_error(call, unit))),
    }
}

fn extract_from_timestamps(call: &Call, unit: Unit) -> Result<ArrayRef> {
    let factor = get_scale_factor(call, unit)?;
    macro_rules! map_timestamps {
        ($get_field:expr) => {
            call.map_total(|timestamp: i64| i128::from(i64::from($get_field(timestamp)).wrapping_mul(factor)))
        };
    }
    macro_rules! map_dates {
        ($get_field:expr) => {
            map_timestamps!(|timestamp| $get_field(convert_timestamp_to_date(timestamp)))
        };
    }
    // A minute is a multiple of 2^8 microseconds, so the shifted time divides in 32 bits.
    let get_minutes =
        |timestamp| (split_timestamp(timestamp).1 >> 8) as u32 / (MICROSECONDS_PER_MINUTE >> 8) as u32;
    match unit {
        Unit::Microsecond | Unit::Millisecond | Unit::Second => {
            map_timestamps!(|timestamp: i64| timestamp.rem_euclid(MICROSECONDS_PER_MINUTE))
        }
        Unit::Minute => map_timestamps!(|timestamp| get_minutes(timestamp) % 60),
        Unit::Hour => map_timestamps!(|timestamp| get_minutes(timestamp) / 60),
        Unit::Epoch => map_timestamps!(|timestamp| timestamp),
        _ if matches!(call.arguments[1].get_type(), DataType::Time64(_)) => Err(build_unit_error(call, unit)),
        Unit::Julian => map_timestamps!(|timestamp: i64| timestamp.div_euclid(86_400) - MIN_DATE * 1_000_000),
        _ => match_date_field!(unit, map_dates, Err(build_unit_error(call, unit))),
    }
}

fn extract_from_intervals(call: &Call, unit: Unit) -> Result<ArrayRef> {
    let factor = i128::from(get_scale_factor(call, unit)?);
    call.map_unary_exact(|interval: IntervalMonthDayNano| {
        let [months, days, microseconds] = Interval::from(interval).get_wide_fields();
        let (minute, day) = (i128::from(MICROSECONDS_PER_MINUTE), i128::from(MICROSECONDS_PER_DAY));
        let field = match (unit, unit.get_length()) {
            (Unit::Microsecond | Unit::Millisecond | Unit::Second, _) => microseconds % minute,
            (Unit::Minute, _) => microseconds / minute % 60,
            (Unit::Hour, _) => microseconds / minute / 60,
            (Unit::Day, _) => days,
            (Unit::Month, _) => months % 12,
            (Unit::Quarter, _) => months % 12 / 3 + 1,
            (_, Some([unit_months @ (12..), ..])) => months / i128::from(unit_months),
            (Unit::Epoch, _) => {
                let quarter_days = months / 12 * 1461 + 4 * (months % 12 * i128::from(DAYS_PER_MONTH) + days);
                quarter_days * (day / 4) + microseconds
            }
            _ => return Err(build_unit_error(call, unit)),
        };
        Ok(field * factor)
    })
}

/// Expands `$apply!(function)` with a separate truncating closure for each unit, so that each is inlined.
macro_rules! match_truncation {
    ($call:expr, $unit:expr, $apply:ident) => {{
        let truncate = |timestamp: i64, step: i64| timestamp.wrapping_sub(timestamp.rem_euclid(step));
        let get_midnight = |date: i32| i64::from(date).wrapping_mul(MICROSECONDS_PER_DAY);
        match ($unit, $unit.get_length()) {
            (Unit::Minute, _) => $apply!(|timestamp| truncate(timestamp, MICROSECONDS_PER_MINUTE)),
            (Unit::Hour, _) => $apply!(|timestamp| truncate(timestamp, MICROSECONDS_PER_HOUR)),
            (_, Some([0, 0, step])) => $apply!(|timestamp| truncate(timestamp, step)),
            (Unit::Day, _) => $apply!(|timestamp| get_midnight(convert_timestamp_to_date(timestamp))),
            (Unit::Week, _) => $apply!(|timestamp| {
                let date = convert_timestamp_to_date(timestamp);
                get_midnight(date - count_days_since_monday(date))
            }),
            (Unit::Month | Unit::Quarter | Unit::Year, _) => $apply!(|timestamp| {
                let civil = CivilDate::from_date(convert_timestamp_to_date(timestamp));
                let month = match $unit {
                    Unit::Month => civil.month,
                    Unit::Quarter => (civil.month - 1) / 3 * 3 + 1,
                    _ => 1,
                };
                get_midnight(CivilDate { month, day: 1, ..civil }.to_date())
            }),
            (_, Some([months, ..])) => $apply!(|timestamp| {
                let year = CivilDate::from_date(convert_timestamp_to_date(timestamp)).year;
                let year = year - (year - i32::from($unit != Unit::Decade)).rem_euclid(months as i32 / 12);
                get_midnight(CivilDate { year, month: 1, day: 1 }.to_date())
            }),
            _ => Err(build_unit_error($call, $unit)),
        }
    }};
}

fn truncate_timestamps(call: &Call, unit: Unit) -> Result<ArrayRef> {
    macro_rules! map_timestamps {
        ($truncate:expr) => {
            call.map_total::<i64, i64>($truncate)
        };
    }
    match_truncation!(call, unit, map_timestamps)
}

/// A unit below a day keeps the timestamp's own offset, which tells the two passes of a repeated hour apart.
fn truncate_in_zone(call: &Call, zone_name: &str) -> Result<ArrayRef> {
    let zone = Zone::parse(zone_name)?;
    apply_unit(&Call { arguments: &call.arguments[..2], ..*call }, |call, unit| {
        if zone == Zone::UTC {
            return truncate_timestamps(call, unit);
        }
        macro_rules! map_timestamps {
            ($truncate:expr) => {
                call.map_unary_exact(|timestamp: i64| {
                    let local = zone.convert_to_local(timestamp)?;
                    let truncated: i64 = $truncate(local);
                    if unit < Unit::Day {
                        Ok(truncated + (timestamp - local))
                    } else {
                        zone.convert_to_utc(truncated)
                    }
                })
            };
        }
        match_truncation!(call, unit, map_timestamps)
    })
}

fn truncate_intervals(call: &Call, unit: Unit) -> Result<ArrayRef> {
    let length =
        unit.get_length().filter(|_| unit != Unit::Week).ok_or_else(|| build_unit_error(call, unit))?;
    call.map_unary_exact(|interval: IntervalMonthDayNano| {
        let Interval { months, days, microseconds } = interval.into();
        match length {
            [0, 0, step] => Interval::new(months, days, microseconds - microseconds % step),
            [0, ..] => Interval::new(months, days, 0),
            [step, ..] => Interval::new(months - months % step as i32, 0, 0),
        }
        .to_arrow()
    })
}
