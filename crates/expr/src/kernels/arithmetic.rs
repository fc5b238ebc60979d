//! Arithmetic. Overflow and division by zero are errors for every type.

use arrow::array::ArrayRef;
use arrow::datatypes::{ArrowNativeType, DataType, IntervalMonthDayNano};
use num_traits::{CheckedRem, Float, PrimInt, Signed, WrappingAdd, WrappingMul, WrappingSub};
use plimsoll_protocol::expr::Function::{self, Add, Divide, Multiply, Negate, Remainder, Subtract};
use plimsoll_protocol::{Error, Result, bail, error};

use super::decimal::compute_decimals;
use super::numeric::compute_numerics;
use crate::element::{Word, convert_to_float, round_to_word};
use crate::operand::{Call, Kernel};
use crate::row::{RowFunction, build_range_error};
use crate::types::{INTERVAL, TIME, convert_integer_to_decimal, get_engine_type, is_exact_number, is_number};
use crate::values::calendar::{
    CivilDate, MICROSECONDS_PER_DAY, check_date, check_timestamp, is_valid_date, is_valid_timestamp,
    split_timestamp,
};
use crate::values::interval::Interval;

pub(crate) fn build_division_error() -> Error {
    error!(DivisionByZero, "division by zero")
}

/// Returns the kernel, and the types to which the arguments must be converted.
pub(crate) fn build_kernel(
    function: &Function,
    types: &[DataType],
    data_type: &DataType,
) -> Result<(Kernel, Vec<DataType>)> {
    let types = types.iter().map(get_engine_type).collect::<Result<Vec<_>>>()?;
    if types.iter().any(DataType::is_temporal) {
        return build_temporal_kernel(function, types);
    }
    let mut argument_types = vec![data_type.clone(); types.len()];
    let compute = match data_type {
        DataType::Int16 => compute_integers::<i16>,
        DataType::Int32 => compute_integers::<i32>,
        DataType::Int64 => compute_integers::<i64>,
        DataType::Float32 => compute_floats::<f32>,
        DataType::Float64 => compute_floats::<f64>,
        _ if is_exact_number(data_type) => {
            argument_types = types.iter().map(convert_integer_to_decimal).collect();
            if data_type.is_decimal() { compute_decimals } else { compute_numerics }
        }
        _ => bail!(Internal, "{function:?} cannot give a value of type {data_type}"),
    };
    let function = function.clone();
    Ok((Box::new(move |call| compute(&function, call)), argument_types))
}

fn compute_integers<T>(function: &Function, call: &Call) -> Result<ArrayRef>
where
    T: Word + PrimInt + Signed + WrappingAdd + WrappingSub + WrappingMul + CheckedRem,
{
    let check = |result: Option<T>| result.ok_or_else(|| build_range_error(call.data_type));
    let zero = T::zero();
    // An exact test for overflow does not vectorize.
    let are_small =
        |left: T, right: T| (left.min(right) > T::min_value() >> 1) & (left.max(right) < T::max_value() >> 1);
    match function {
        Add => call.map_binary(
            |left: T, right: T| (left.wrapping_add(&right), are_small(left, right)),
            |left, right| check(left.checked_add(&right)),
        ),
        Subtract => call.map_binary(
            |left: T, right: T| (left.wrapping_sub(&right), are_small(left, right)),
            |left, right| check(left.checked_sub(&right)),
        ),
        Multiply => call.map_binary(
            |left: T, right: T| {
                // The product in floating point is within a factor of 2 of the true product.
                let [left_float, right_float, limit] =
                    [left, right, T::max_value()].map(|value| value.to_f32().unwrap_or(f32::MAX));
                (left.wrapping_mul(&right), (left_float * right_float).abs() < limit / 2.0)
            },
            |left, right| check(left.checked_mul(&right)),
        ),
        Divide => call.map_binary(divide_in_floats, |left: T, right: T| match right == zero {
            true => Err(build_division_error()),
            false => check(left.checked_div(&right)),
        }),
        Remainder => call.map_binary(
            #[inline(always)]
            |left: T, right: T| {
                let (quotient, is_exact) = divide_in_floats(left, right);
                (left.wrapping_sub(&quotient.wrapping_mul(&right)), is_exact)
            },
            |left, right| match right == zero {
                true => Err(build_division_error()),
                false => Ok(left.checked_rem(&right).unwrap_or(zero)),
            },
        ),
        _ => call.map_unary(
            |value: T| (zero.wrapping_sub(&value), value != T::min_value()),
            |value| check(zero.checked_sub(&value)),
        ),
    }
}

/// Vector units cannot divide integers. A float quotient of operands below 2^51 never rounds across an integer.
#[inline(always)]
pub(super) fn divide_in_floats<T: Word>(dividend: T, divisor: T) -> (T, bool) {
    let (dividend, divisor) = (dividend.to_word().0, divisor.to_word().0);
    let quotient = round_to_word((convert_to_float(dividend) / convert_to_float(divisor)).trunc());
    let is_small = (dividend.unsigned_abs() | divisor.unsigned_abs()) >> 51 == 0;
    (T::from_word(quotient), is_small & (divisor != 0) & (divisor != -1))
}

/// Refuses an infinite or zero `result`, unless the operands make that the true result.
pub(crate) fn check_float<T: Float>(result: T, may_be_infinite: bool, may_be_zero: bool) -> Result<T> {
    if result.is_infinite() && !may_be_infinite {
        bail!(NumericOverflow, "value out of range: overflow");
    }
    if result.is_zero() && !may_be_zero {
        bail!(NumericOverflow, "value out of range: underflow");
    }
    Ok(result)
}

fn compute_floats<T: ArrowNativeType + Float>(function: &Function, call: &Call) -> Result<ArrayRef> {
    let is_either_infinite = |left: T, right: T| left.is_infinite() || right.is_infinite();
    let accept =
        |result: T, may_be_zero: bool| (result, result.is_finite() & (may_be_zero | !result.is_zero()));
    match function {
        Add | Subtract => {
            let sign = if function == &Add { T::one() } else { -T::one() };
            call.map_binary(
                |left: T, right: T| accept(left + sign * right, true),
                |left, right| check_float(left + sign * right, is_either_infinite(left, right), true),
            )
        }
        Multiply => call.map_binary(
            |left: T, right: T| accept(left * right, left.is_zero() | right.is_zero()),
            |left, right| {
                check_float(left * right, is_either_infinite(left, right), left.is_zero() || right.is_zero())
            },
        ),
        Divide => call.map_binary(
            |left: T, right: T| accept(left / right, left.is_zero()),
            |left, right| match right.is_zero() && !left.is_nan() {
                true => Err(build_division_error()),
                false => check_float(left / right, left.is_infinite(), left.is_zero() || right.is_infinite()),
            },
        ),
        Remainder => call.map_binary_exact(|left: T, right: T| match right.is_zero() {
            true => Err(build_division_error()),
            false => Ok(left % right),
        }),
        _ => call.map_total(|value: T| -value),
    }
}

fn build_temporal_kernel(function: &Function, mut types: Vec<DataType>) -> Result<(Kernel, Vec<DataType>)> {
    use DataType::{Date32, Float64, Int16, Int32, Int64, Time64, Timestamp};
    let sign = if function == &Subtract { -1 } else { 1 };
    let kernel: Kernel = match (function, types.as_slice()) {
        (Add | Subtract, [Date32, Int16 | Int32 | Int64]) => {
            types[1] = Int64;
            Box::new(move |call| {
                call.map_binary(move |date: i32, days: i64| {
                    let sum = i64::from(date).wrapping_add(days.wrapping_mul(sign));
                    (sum as i32, is_valid_date(sum))
                }, |date, days| {
                    Ok(check_date(days.saturating_mul(sign).saturating_add(date.into()))? as i32)
                })
            })
        }
        (Subtract, [Date32, Date32]) => Box::new(|call| compute_integers::<i32>(&Subtract, call)),
        (Add | Subtract, [Timestamp(..), DataType::Interval(_)]) => {
            Box::new(move |call| add_intervals(call, sign))
        }
        (Subtract, [Time64(_), Time64(_)]) => Box::new(|call| {
            call.map_binary_exact(|left: i64, right: i64| {
                Interval::new(0, 0, left.saturating_sub(right)).to_arrow()
            })
        }),
        (Subtract, [Timestamp(..), Timestamp(..)]) => Box::new(|call| {
            call.map_binary(
                |left: i64, right: i64| {
                    let (difference, has_overflowed) = left.overflowing_sub(right);
                    let (days, time) = (difference / MICROSECONDS_PER_DAY, difference % MICROSECONDS_PER_DAY);
                    (IntervalMonthDayNano::new(0, days as i32, 1000 * time), !has_overflowed)
                },
                |left, right| {
                    let difference = left.checked_sub(right).ok_or_else(|| build_range_error(&INTERVAL))?;
                    let days = (difference / MICROSECONDS_PER_DAY) as i32;
                    Interval::new(0, days, difference % MICROSECONDS_PER_DAY).to_arrow()
                },
            )
        }),
        (Add, [Date32, Time64(_)]) => Box::new(|call| {
            call.map_binary_exact(|date: i32, time: i64| {
                check_timestamp(i128::from(date) * i128::from(MICROSECONDS_PER_DAY) + i128::from(time))
            })
        }),
        (Add | Subtract, [Time64(_), DataType::Interval(_)]) => {
            types[0] = TIME;
            Box::new(move |call| {
                call.map_binary_exact(|time: i64, interval: IntervalMonthDayNano| {
                    Ok(time
                        .wrapping_add(sign * Interval::from(interval).microseconds)
                        .rem_euclid(MICROSECONDS_PER_DAY))
                })
            })
        }
        (_, [DataType::Interval(_), rest @ ..]) => {
            let compute = match (function, rest) {
                (Negate, []) => RowFunction::Interval(|row| row.get_interval(0).negate()),
                (Add, [DataType::Interval(_)]) => {
                    RowFunction::Interval(|row| row.get_interval(0).add(row.get_interval(1)))
                }
                (Subtract, [DataType::Interval(_)]) => {
                    RowFunction::Interval(|row| row.get_interval(0).add(row.get_interval(1).negate()?))
                }
                (Multiply, [factor]) if is_number(factor) => {
                    RowFunction::Interval(|row| row.get_interval(0).scale(|field| field * row.get_float(1)))
                }
                (Divide, [divisor]) if is_number(divisor) => {
                    RowFunction::Interval(|row| match row.get_float(1) {
                        0.0 => Err(build_division_error()),
                        divisor => row.get_interval(0).scale(|field| field / divisor),
                    })
                }
                _ => bail!(Internal, "{function:?} is not defined for {types:?}"),
            };
            if matches!(function, Multiply | Divide) {
                types[1] = Float64;
            }
            compute.build_kernel(true)
        }
        _ => bail!(Internal, "{function:?} is not defined for {types:?}"),
    };
    Ok((kernel, types))
}

/// Adds a constant number of whole months.
fn try_add_months(call: &Call, sign: i64) -> Option<ArrayRef> {
    let interval = call.arguments[1].get_values::<IntervalMonthDayNano>()[0];
    if !call.arguments[1].is_scalar
        || call.arguments[1].array.is_null(0)
        || (interval.days, interval.nanoseconds) != (0, 0)
    {
        return None;
    }
    let month_count = i32::from(i16::try_from(i64::from(interval.months) * sign).ok()?);
    let (year_count, month_count) = (month_count.div_euclid(12), month_count.rem_euclid(12));
    Call { arguments: &call.arguments[..1], ..*call }.try_map_unary(
        #[inline(always)]
        move |timestamp: i64| {
            let (date, time) = split_timestamp(timestamp);
            let mut civil = CivilDate::from_date(date);
            let carry = i32::from(civil.month + month_count > 12);
            (civil.year, civil.month) =
                (civil.year + year_count + carry, civil.month + month_count - 12 * carry);
            civil.day = civil.day.min(civil.count_month_days());
            let shifted = i64::from(civil.to_date());
            (
                shifted.wrapping_mul(MICROSECONDS_PER_DAY).wrapping_add(time),
                is_valid_date(date.into()) & is_valid_date(shifted - 31) & is_valid_date(shifted),
            )
        },
    )
}

fn add_intervals(call: &Call, sign: i64) -> Result<ArrayRef> {
    if let Some(sums) = try_add_months(call, sign) {
        return Ok(sums);
    }
    call.map_binary(
        #[inline(always)]
        move |timestamp: i64, interval: IntervalMonthDayNano| {
            let days = i64::from(interval.days);
            let offset = days.wrapping_mul(MICROSECONDS_PER_DAY).wrapping_add(interval.nanoseconds / 1000);
            let sum = timestamp.wrapping_add(offset.wrapping_mul(sign));
            let is_short = (interval.months == 0) & (days.abs() < 1 << 20);
            (sum, is_short & is_valid_timestamp(timestamp) & is_valid_timestamp(sum))
        },
        |timestamp, interval| {
            let interval = Interval::from(interval);
            if sign < 0 { interval.negate()? } else { interval }.add_to_timestamp(timestamp)
        },
    )
}
