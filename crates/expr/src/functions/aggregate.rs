//! Functions from which the planner composes aggregates and subqueries. SQL cannot call them.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use arrow::datatypes::Int64Type;
use num_bigint::BigInt;
use plimsoll_protocol::{Result, bail};

use super::Type::{Bigint, Boolean, Bytes, Float, Interval as IntervalType, Numeric};
use super::{Overload, define_decimal, define_float, define_integer, define_interval, define_vectorized};
use crate::exact_sum::{SumValue, UNIT_EXPONENT, round_ratio};
use crate::kernels::arithmetic::check_float;
use crate::row::Row;
use crate::values::decimal::Decimal;
use crate::values::interval::Interval;

pub(super) const OVERLOADS: &[Overload] = &[
    define_float("finish_float_sum", &[Bytes], |row| divide_sum(row.get_bytes(0), 1)),
    define_float("finish_float_avg", &[Bytes, Bigint], |row| match row.get_integer(1) {
        0 => row.return_null(),
        count => divide_sum(row.get_bytes(0), count),
    }),
    // The two parts add up to the exact square.
    define_vectorized("square_high", &[Float], Float, |call| call.map_total(|x: f64| x * x))
        .mark_infallible(),
    define_vectorized("square_low", &[Float], Float, |call| call.map_total(|x: f64| x.mul_add(x, -(x * x))))
        .mark_infallible(),
    define_float("finish_variance", &[Bigint, Bytes, Bytes, Bytes, Boolean], finish_float_variance),
    define_float("finish_decimal_variance", &[Bigint, Numeric, Numeric, Boolean], |row| {
        let (sum, squares) = (row.get_decimal(1), row.get_decimal(2));
        let unit = BigInt::from(10).pow(2 * sum.scale as u32);
        finish_variance(row, sum.unscaled.into(), squares.unscaled.into(), unit)
    }),
    define_vectorized("check_single_row", &[Bigint], Boolean, |call| {
        let counts = call.arguments[0].array.as_primitive::<Int64Type>();
        if arrow::compute::max(counts).is_some_and(|count| count > 1) {
            bail!(CardinalityViolation, "more than one row returned by a subquery used as an expression");
        }
        Ok(Arc::new(BooleanArray::from(vec![true; call.row_count])))
    }),
    // Intervals are summed field by field, and ordered by their length.
    define_integer("get_interval_months", &[IntervalType], |row| Ok(row.get_interval(0).months.into())),
    define_integer("get_interval_days", &[IntervalType], |row| Ok(row.get_interval(0).days.into())),
    define_integer("get_interval_microseconds", &[IntervalType], |row| Ok(row.get_interval(0).microseconds))
        .with_result(Bigint),
    define_decimal("get_interval_length", &[IntervalType], |row| {
        Ok(Decimal::new(row.get_interval(0).get_total_microseconds(), 0))
    })
    .mark_infallible(),
    define_interval("build_interval", &[Numeric, Numeric, Numeric], |row| {
        let [months, days, microseconds] = [0, 1, 2].map(|argument| row.get_decimal(argument).unscaled);
        Interval::from_wide(months, days, microseconds)
    }),
];

fn divide_sum(serialized: &[u8], count: i64) -> Result<f64> {
    match SumValue::parse(serialized) {
        SumValue::Finite { mantissa, shift } => {
            check_float(round_ratio(&mantissa, &count.into(), UNIT_EXPONENT + i64::from(shift)), false, true)
        }
        SumValue::NonFinite(value) => Ok(value),
    }
}

fn finish_float_variance(row: &Row) -> Result<f64> {
    let unit_shift = -UNIT_EXPONENT;
    match [1, 2, 3].map(|argument| match SumValue::parse(row.get_bytes(argument)) {
        SumValue::Finite { mantissa, shift } => Some(mantissa << shift),
        SumValue::NonFinite(_) => None,
    }) {
        [Some(sum), Some(high), Some(low)] => {
            finish_variance(row, sum, (high + low) << unit_shift, BigInt::from(1) << (2 * unit_shift))
        }
        [Some(_), ..] => check_float(f64::INFINITY, false, true),
        [None, ..] => Ok(finish_variance(row, 0.into(), 0.into(), 1.into())? * f64::NAN),
    }
}

/// The row's first argument is the count, and its last tells whether the values are a sample.
/// `squares` and the square of `sum` count multiples of `1 / unit`.
fn finish_variance(row: &Row, sum: BigInt, squares: BigInt, unit: BigInt) -> Result<f64> {
    let count = row.get_integer(0);
    let degrees_of_freedom = count - i64::from(row.get_boolean(row.get_argument_count() - 1));
    if degrees_of_freedom < 1 {
        return row.return_null();
    }
    Ok(round_ratio(&(squares * count - &sum * &sum), &(unit * count * degrees_of_freedom), 0).max(0.0))
}
