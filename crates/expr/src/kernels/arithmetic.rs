//! Arithmetic. Overflow and division by zero are errors for every type.

use arrow::array::ArrayRef;
use arrow::datatypes::{ArrowNativeType, DataType, IntervalMonthDayNano};
use num_traits::{CheckedRem, Float, PrimInt, Signed, WrappingAdd, WrappingMul, WrappingSub};
use plimsoll_protocol::expr::Function::{self, Add, Divide, Multiply, Negate, Remainder, Subtract};
use plimsoll_protocol::{Error, Result, bail, error};

use crate::operand::{Call, Kernel};
use crate::row::{RowFunction, build_range_error};
use crate::types::{INTERVAL, TIME, build_decimal_type, get_engine_type, get_exact_digits, get_scale};
use crate::values::calendar::{MICROSECONDS_PER_DAY, check_date, check_timestamp, is_valid_timestamp};
use crate::values::decimal::{Decimal, get_power_of_ten};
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
        DataType::Decimal128(..) => {
            for (argument_type, (digits, scale)) in
                argument_types.iter_mut().zip(types.iter().flat_map(get_exact_digits))
            {
                *argument_type = build_decimal_type(digits, scale);
            }
            compute_decimals
        }
        _ => bail!(Internal, "{function:?} cannot give a value of type {data_type}"),
    };
    let function = function.clone();
    Ok((Box::new(move |call| compute(&function, call)), argument_types))
}

fn compute_integers<T>(function: &Function, call: &Call) -> Result<ArrayRef>
where
    T: ArrowNativeType + PrimInt + Signed + WrappingAdd + WrappingSub + WrappingMul + CheckedRem,
{
    let check = |result: Option<T>| result.ok_or_else(|| build_range_error(call.data_type));
    let zero = T::zero();
    match function {
        Add => call.map_binary(
            |left: T, right: T| {
                let sum = left.wrapping_add(&right);
                (sum, (left ^ sum) & (right ^ sum) >= zero)
            },
            |left, right| check(left.checked_add(&right)),
        ),
        Subtract => call.map_binary(
            |left: T, right: T| {
                let difference = left.wrapping_sub(&right);
                (difference, (left ^ right) & (left ^ difference) >= zero)
            },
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
        Divide => call.map_binary_exact(|left: T, right: T| match right == zero {
            true => Err(build_division_error()),
            false => check(left.checked_div(&right)),
        }),
        Remainder => call.map_binary_exact(|left: T, right: T| match right == zero {
            true => Err(build_division_error()),
            false => Ok(left.checked_rem(&right).unwrap_or(zero)),
        }),
        _ => call.map_unary(
            |value: T| (zero.wrapping_sub(&value), value != T::min_value()),
            |value| check(zero.checked_sub(&value)),
        ),
    }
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

/// Returns the low word of `value`, and whether it holds the whole value.
#[inline(always)]
pub(crate) fn narrow_to_word(value: i128) -> (i64, bool) {
    (value as i64, (value >> 64) as i64 == value as i64 >> 63)
}

fn compute_decimals(function: &Function, call: &Call) -> Result<ArrayRef> {
    let scale = get_scale(call.data_type);
    let left_scale = get_scale(call.arguments[0].get_type());
    if function == &Negate {
        return call.map_unary_exact(|value: i128| Decimal::new(value, left_scale).negate().rescale(scale));
    }
    let right_scale = get_scale(call.arguments[1].get_type());
    let operation = match function {
        Add => Decimal::add,
        Subtract => Decimal::subtract,
        Multiply => Decimal::multiply,
        Divide => Decimal::divide,
        _ => Decimal::compute_remainder,
    };
    let exact =
        |left, right| operation(Decimal::new(left, left_scale), Decimal::new(right, right_scale), scale);
    let get_factor = |from_scale: i8| get_power_of_ten((scale - from_scale).into())?.try_into().ok();
    match (function, get_factor(left_scale), get_factor(right_scale)) {
        // A product of two words has at most 38 digits, and so has a sum of two words scaled by 10^18.
        (Multiply, ..) if scale == left_scale + right_scale => call.map_binary(
            |left, right| {
                let (left, right) = (narrow_to_word(left), narrow_to_word(right));
                (i128::from(left.0) * i128::from(right.0), left.1 & right.1)
            },
            exact,
        ),
        (Add | Subtract, Some::<i64>(left_factor), Some::<i64>(right_factor)) => {
            let right_factor = if function == &Add { right_factor } else { -right_factor };
            let scale_word = |word: i64, factor: i64| i128::from(word) * i128::from(factor);
            call.map_binary(
                |left, right| {
                    let (left, right) = (narrow_to_word(left), narrow_to_word(right));
                    (scale_word(left.0, left_factor) + scale_word(right.0, right_factor), left.1 & right.1)
                },
                exact,
            )
        }
        _ => call.map_binary_exact(exact),
    }
}

fn build_temporal_kernel(function: &Function, mut types: Vec<DataType>) -> Result<(Kernel, Vec<DataType>)> {
    use DataType::{Date32, Float64, Int16, Int32, Int64, Time64, Timestamp};
    let sign = if function == &Subtract { -1 } else { 1 };
    let kernel: Kernel = match (function, types.as_slice()) {
        (Add | Subtract, [Date32, Int16 | Int32 | Int64]) => {
            types[1] = Int64;
            Box::new(move |call| {
                call.map_binary_exact(|date: i32, days: i64| {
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
            call.map_binary_exact(|left: i64, right: i64| {
                let difference = left.checked_sub(right).ok_or_else(|| build_range_error(&INTERVAL))?;
                let days = (difference / MICROSECONDS_PER_DAY) as i32;
                Interval::new(0, days, difference % MICROSECONDS_PER_DAY).to_arrow()
            })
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
                (Multiply, [factor]) if factor.is_numeric() => {
                    RowFunction::Interval(|row| row.get_interval(0).scale(|field| field * row.get_float(1)))
                }
                (Divide, [divisor]) if divisor.is_numeric() => {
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

fn add_intervals(call: &Call, sign: i64) -> Result<ArrayRef> {
    call.map_binary(
        |timestamp: i64, interval: IntervalMonthDayNano| {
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
