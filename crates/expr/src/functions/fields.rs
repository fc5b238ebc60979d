//! `extract` and `date_trunc`. The unit is chosen outside the loop over rows, so that the loop vectorizes.

use arrow::array::{Array, ArrayRef, AsArray, new_null_array};
use arrow::datatypes::{ArrowNativeType, DataType, IntervalMonthDayNano};
use plimsoll_protocol::expr::is_numeric_type;
use plimsoll_protocol::{Error, Result, error};

use super::Type::{self, Date, Numeric, Text, Time, Timestamp, TimestampTz};
use super::{Overload, define_vectorized};
use crate::element::{Halves, Word};
use crate::kernels::numeric::{NumericWriter, cast_to_numeric};
use crate::operand::{Call, Operand, concatenate_arrays};
use crate::types::{TIMESTAMP, get_scale, get_type_name};
use crate::values::calendar::{
    CivilDate, MICROSECONDS_PER_DAY, MICROSECONDS_PER_HOUR, MICROSECONDS_PER_MINUTE, MIN_DATE, check_date,
    check_timestamp, convert_timestamp_to_date, count_days_since_monday, get_iso_week, is_valid_date,
    is_valid_timestamp,
};
use crate::values::decimal::Decimal;
use crate::values::interval::{DAYS_PER_MONTH, Interval};
use crate::values::unit::Unit;
use crate::values::zone::Zone;

pub(super) const OVERLOADS: &[Overload] = &[
    define_vectorized("extract", &[Text, Date], Numeric, |call| apply_unit(call, extract_from_dates))
        .mark_partial_in(&[0]),
    define_vectorized("extract", &[Text, Timestamp], Numeric, |call| {
        apply_unit(call, extract_from_timestamps)
    })
    .mark_partial_in(&[0]),
    define_vectorized("extract", &[Text, Time], Numeric, |call| apply_unit(call, extract_from_timestamps))
        .mark_partial_in(&[0]),
    define_vectorized("extract", &[Text, Type::Interval], Numeric, |call| {
        apply_unit(call, extract_from_intervals)
    })
    .mark_partial_in(&[0]),
    define_vectorized("extract in zone", &[Text, TimestampTz, Text], Numeric, |call| {
        apply_text(call, 2, &extract_in_zone)
    })
    .mark_partial_in(&[0, 2]),
    define_vectorized("date_trunc", &[Text, Timestamp], Timestamp, |call| {
        apply_unit(call, truncate_timestamps)
    })
    .mark_partial_in(&[0]),
    define_vectorized("date_trunc", &[Text, Type::Interval], Type::Interval, |call| {
        apply_unit(call, truncate_intervals)
    })
    .mark_partial_in(&[0]),
    define_vectorized("date_trunc", &[Text, TimestampTz, Text], TimestampTz, |call| {
        apply_text(call, 2, &truncate_in_zone)
    })
    .mark_partial_in(&[0, 2]),
];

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
        false if is_numeric_type(call.data_type) => {
            let unit = Unit::parse(unit)?;
            if has_variable_scale(unit, call.arguments[1].get_type()) {
                return kernel(call, unit);
            }
            let data_type = &DataType::Decimal128(38, get_field_scale(unit, call.arguments[1].get_type()));
            call.map_array(kernel(&Call { data_type, ..*call }, unit)?, cast_to_numeric)
        }
        false => kernel(call, Unit::parse(unit)?),
    })
}

fn build_unit_error(call: &Call, unit: Unit) -> Error {
    let type_name = get_type_name(call.arguments[1].get_type());
    error!(Unsupported, "unit \"{}\" not supported for type {type_name}", unit.get_name())
}

/// Returns whether the result of `extract` is a quotient, and so a per-value `numeric`.
pub(crate) fn has_variable_scale(unit: Unit, source: &DataType) -> bool {
    unit == Unit::Julian && matches!(source, DataType::Timestamp(..))
}

/// Returns the digits after the point in the result of `extract`.
pub(crate) fn get_field_scale(unit: Unit, source: &DataType) -> i8 {
    match unit {
        Unit::Second | Unit::Epoch if source != &DataType::Date32 => 6,
        Unit::Millisecond => 3,
        _ => 0,
    }
}

/// Returns the factor from a field's own scale to the scale of the result.
fn get_scale_factor(call: &Call, unit: Unit) -> Result<i64> {
    let field_scale = get_field_scale(unit, call.arguments[1].get_type());
    Ok(Decimal::new(1, field_scale).rescale(get_scale(call.data_type))? as i64)
}

/// Computes a field in the narrow type `F`, in which the loop vectorizes, and then widens it to a decimal.
fn map_field<A: ArrowNativeType, F: ArrowNativeType + Into<i64>>(
    call: &Call,
    unit: Unit,
    get_field: impl Fn(A) -> F + Copy,
) -> Result<ArrayRef> {
    let factor = get_scale_factor(call, unit)?;
    let narrow_type = if size_of::<F>() == 4 { DataType::Int32 } else { DataType::Int64 };
    let fields = Call { data_type: &narrow_type, ..*call }.map_total(get_field)?;
    call.map_array(fields, |call| {
        call.map_total(move |field: F| Halves::from_word(field.into().wrapping_mul(factor)))
    })
}

/// The last argument of `call` holds dates.
fn extract_date_field(call: &Call, unit: Unit) -> Option<Result<ArrayRef>> {
    macro_rules! map_dates {
        ($date:ident => $field:expr) => {
            map_field(
                call,
                unit,
                #[inline(always)]
                |$date: i32| $field,
            )
        };
    }
    let skip_year_zero = |year: i32| year - i32::from(year <= 0);
    Some(match unit {
        Unit::Day => map_dates!(date => CivilDate::from_date(date).day),
        Unit::Month => map_dates!(date => CivilDate::from_date(date).month),
        Unit::Quarter => map_dates!(date => (CivilDate::from_date(date).month + 2) / 3),
        Unit::Year => map_dates!(date => skip_year_zero(CivilDate::from_date(date).year)),
        Unit::Decade => map_dates!(date => CivilDate::from_date(date).year.div_euclid(10)),
        Unit::Century => {
            map_dates!(date => skip_year_zero((CivilDate::from_date(date).year + 99).div_euclid(100)))
        }
        Unit::Millennium => {
            map_dates!(date => skip_year_zero((CivilDate::from_date(date).year + 999).div_euclid(1000)))
        }
        Unit::Week => map_dates!(date => get_iso_week(date).1),
        Unit::IsoYear => map_dates!(date => skip_year_zero(get_iso_week(date).0)),
        Unit::DayOfWeek => map_dates!(date => (count_days_since_monday(date) + 1) % 7),
        Unit::IsoDayOfWeek => map_dates!(date => count_days_since_monday(date) + 1),
        Unit::DayOfYear => map_dates!(date => CivilDate::from_date(date).get_day_of_year()),
        _ => return None,
    })
}

fn extract_from_dates(call: &Call, unit: Unit) -> Result<ArrayRef> {
    let check = |date: i32| check_date(date.into()).map(|_| date);
    Call { data_type: &DataType::Date32, ..*call }
        .map_unary(|date: i32| (date, is_valid_date(date.into())), check)?;
    match unit {
        Unit::Epoch => map_field(call, unit, |date: i32| i64::from(date) * 86_400),
        Unit::Julian => map_field(call, unit, |date: i32| i64::from(date) - MIN_DATE),
        _ => extract_date_field(call, unit).unwrap_or_else(|| Err(build_unit_error(call, unit))),
    }
}

/// Returns the minutes since midnight. A minute is a multiple of 2^8 microseconds, so the shifted time divides in 32 bits.
#[inline(always)]
fn get_minutes(timestamp: i64) -> i32 {
    let midnight =
        (convert_timestamp_to_date(timestamp) as u32).wrapping_mul((MICROSECONDS_PER_DAY >> 8) as u32);
    (((timestamp >> 8) as u32).wrapping_sub(midnight) / (MICROSECONDS_PER_MINUTE >> 8) as u32) as i32
}

#[inline(always)]
fn truncate_minutes<const STEP: i32>(timestamp: i64) -> i64 {
    let minutes = 1440 * i64::from(convert_timestamp_to_date(timestamp))
        + i64::from(get_minutes(timestamp) / STEP * STEP);
    minutes.wrapping_mul(MICROSECONDS_PER_MINUTE)
}

fn extract_from_timestamps(call: &Call, unit: Unit) -> Result<ArrayRef> {
    match unit {
        Unit::Microsecond | Unit::Millisecond | Unit::Second => {
            map_field(call, unit, |timestamp: i64| timestamp.rem_euclid(MICROSECONDS_PER_MINUTE))
        }
        Unit::Minute => map_field(call, unit, |timestamp| get_minutes(timestamp) % 60),
        // A time can be 24:00.
        Unit::Hour if matches!(call.arguments[1].get_type(), DataType::Time64(_)) => {
            map_field(call, unit, |time: i64| time / MICROSECONDS_PER_HOUR)
        }
        Unit::Hour => map_field(call, unit, |timestamp| get_minutes(timestamp) / 60),
        Unit::Epoch => map_field(call, unit, |timestamp: i64| timestamp),
        _ if matches!(call.arguments[1].get_type(), DataType::Time64(_)) => Err(build_unit_error(call, unit)),
        Unit::Julian => extract_julian_days(call),
        _ => {
            let dates =
                Call { data_type: &DataType::Date32, ..*call }.map_total(convert_timestamp_to_date)?;
            let arguments = [call.arguments[0].clone(), Operand::from_array(dates)];
            extract_date_field(&Call { arguments: &arguments, ..*call }, unit)
                .unwrap_or_else(|| Err(build_unit_error(call, unit)))
        }
    }
}

fn extract_julian_days(call: &Call) -> Result<ArrayRef> {
    let (timestamps, mut writer) = (&call.arguments[1], NumericWriter::new(call));
    for row in 0..call.row_count {
        let timestamp: i64 = timestamps.get_values()[timestamps.get_index(row)];
        let [day, time, day_length] = [
            timestamp.div_euclid(MICROSECONDS_PER_DAY) - MIN_DATE,
            timestamp.rem_euclid(MICROSECONDS_PER_DAY),
            MICROSECONDS_PER_DAY,
        ]
        .map(crate::Numeric::from);
        writer.write_value(&day.add(&time.divide(&day_length)?))?;
    }
    writer.finish(call.combine_nulls(), call.data_type)
}

fn extract_in_zone(call: &Call, zone_name: &str) -> Result<ArrayRef> {
    let zone = Zone::parse(zone_name)?;
    apply_unit(&Call { arguments: &call.arguments[..2], ..*call }, |call, unit| {
        let map_offsets = |get_field: fn(i64) -> i64| {
            call.map_unary_exact(|timestamp: i64| {
                Ok(i128::from(get_field(zone.get_offset_microseconds(timestamp) / 1_000_000)))
            })
        };
        match unit {
            Unit::Epoch => extract_from_timestamps(call, unit),
            Unit::Timezone => map_offsets(|seconds| seconds),
            Unit::TimezoneHour => map_offsets(|seconds| seconds / 3600),
            Unit::TimezoneMinute => map_offsets(|seconds| seconds / 60 % 60),
            _ => {
                let local = Call { data_type: &TIMESTAMP, ..*call }
                    .map_unary_exact(|timestamp: i64| zone.convert_to_local(timestamp))?;
                let arguments = [call.arguments[0].clone(), Operand::from_array(local)];
                extract_from_timestamps(&Call { arguments: &arguments, ..*call }, unit)
            }
        }
    })
}

fn extract_from_intervals(call: &Call, unit: Unit) -> Result<ArrayRef> {
    let factor = i128::from(get_scale_factor(call, unit)?);
    let get_length = |interval: IntervalMonthDayNano| {
        (Interval::from(interval).get_total_microseconds(), interval.months == 0)
    };
    if (unit, factor) == (Unit::Epoch, 1)
        && let Some(lengths) = call.try_map_unary(get_length)
    {
        return Ok(lengths);
    }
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

fn truncate_timestamps(call: &Call, unit: Unit) -> Result<ArrayRef> {
    // A stored table can hold any 64-bit value, and one near the least would wrap.
    call.map_unary(
        |timestamp: i64| (timestamp, is_valid_timestamp(timestamp)),
        |timestamp| check_timestamp(timestamp.into()),
    )?;
    let truncate = |timestamp: i64, step: i64| timestamp.wrapping_sub(timestamp.rem_euclid(step));
    macro_rules! map_dates {
        ($date:ident => $truncated:expr) => {
            call.map_total(
                #[inline(always)]
                |timestamp: i64| {
                    let $date = convert_timestamp_to_date(timestamp);
                    i64::from($truncated).wrapping_mul(MICROSECONDS_PER_DAY)
                },
            )
        };
    }
    match (unit, unit.get_length().ok_or_else(|| build_unit_error(call, unit))?) {
        (Unit::Minute, _) => call.map_total(truncate_minutes::<1>),
        (Unit::Hour, _) => call.map_total(truncate_minutes::<60>),
        (_, [0, 0, step]) => call.map_total(|timestamp| truncate(timestamp, step)),
        (Unit::Day, _) => map_dates!(date => date),
        (Unit::Week, _) => map_dates!(date => date - count_days_since_monday(date)),
        (Unit::Month, _) => map_dates!(date => date - CivilDate::from_date(date).day + 1),
        (Unit::Quarter, _) => map_dates!(date => {
            let civil = CivilDate::from_date(date);
            CivilDate { month: (civil.month - 1) / 3 * 3 + 1, day: 1, ..civil }.to_date()
        }),
        (Unit::Year, _) => {
            map_dates!(date => CivilDate { month: 1, day: 1, ..CivilDate::from_date(date) }.to_date())
        }
        (_, [months, ..]) => map_dates!(date => {
            let year = CivilDate::from_date(date).year;
            let year = year - (year - i32::from(unit != Unit::Decade)).rem_euclid(months as i32 / 12);
            CivilDate { year, month: 1, day: 1 }.to_date()
        }),
    }
}

/// A unit below a day keeps the timestamp's own offset, which tells the two passes of a repeated hour apart.
fn truncate_in_zone(call: &Call, zone_name: &str) -> Result<ArrayRef> {
    let zone = Zone::parse(zone_name)?;
    apply_unit(&Call { arguments: &call.arguments[..2], ..*call }, |call, unit| {
        if zone == Zone::UTC {
            return truncate_timestamps(call, unit);
        }
        let local = call.map_unary_exact(|timestamp: i64| zone.convert_to_local(timestamp))?;
        let arguments = [call.arguments[0].clone(), Operand::from_array(local)];
        let truncated = truncate_timestamps(&Call { arguments: &arguments, ..*call }, unit)?;
        let arguments = [Operand::from_array(truncated), call.arguments[1].clone()];
        Call { arguments: &arguments, ..*call }.map_binary_exact(|truncated: i64, timestamp: i64| {
            match unit < Unit::Day {
                true => Ok(truncated - zone.get_offset_microseconds(timestamp)),
                false => zone.convert_to_utc(truncated),
            }
        })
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
