//! Functions from which the planner composes aggregates, subqueries and comparisons. SQL cannot call them.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray};
use arrow::datatypes::{Int64Type, IntervalMonthDayNano, i256};
use num_bigint::BigInt;
use plimsoll_page::{unwrap_tagged_array, wrap_tagged_array};
use plimsoll_protocol::{Result, bail};

use super::Type::{Bigint, Boolean, Bytes, Fixed, Float, Interval as IntervalType, Numeric, Tagged, Text};
use super::{
    Overload, define_decimal, define_float, define_integer, define_interval, define_text, define_vectorized,
};
use crate::exact_sum::{
    ExactSum, SumValue, UNIT_EXPONENT, is_sum_negative_zero, parse_narrow, round_narrow_ratio, round_ratio,
};
use crate::kernels::arithmetic::check_float;
use crate::kernels::cast::parse_or_null;
use crate::operand::Call;
use crate::ranking::{find_tile, interpolate_percentile};
use crate::row::Row;
use crate::values::decimal::Decimal;
use crate::values::interval::Interval;

pub(super) const OVERLOADS: &[Overload] = &[
    define_float("finish_float_sum", &[Bytes], |row| match row.get_bytes(0) {
        sum if is_sum_negative_zero(sum) => Ok(-0.0),
        sum => divide_sum(sum, 1),
    })
    .mark_overflowing(),
    define_float("finish_float_avg", &[Bytes, Bigint], |row| match row.get_integer(1) {
        0 => row.return_null(),
        count => divide_sum(row.get_bytes(0), count),
    })
    .mark_overflowing(),
    // The two parts add up to the exact product.
    define_vectorized("product_high", &[Float, Float], Float, |call| map_float_pairs(call, |x, y| x * y))
        .mark_infallible(),
    define_vectorized("product_low", &[Float, Float], Float, |call| {
        map_float_pairs(call, |x, y| x.mul_add(y, -(x * y)))
    })
    .mark_infallible(),
    define_float("finish_variance", &[Bigint, Bytes, Bytes, Bytes, Boolean], |row| {
        Ok(finish_float_covariance(row, [1, 1, 2, 3])?.clamp(0.0, f64::INFINITY))
    })
    .mark_overflowing(),
    define_float("finish_covariance", &[Bigint, Bytes, Bytes, Bytes, Bytes, Boolean], |row| {
        finish_float_covariance(row, [1, 2, 3, 4])
    })
    .mark_overflowing(),
    define_text("add_float_sums", &[Bytes, Bytes], |row, output| {
        let (mut sum, mut bytes) = (ExactSum::default(), Vec::new());
        (0..2).for_each(|argument| sum.merge_serialized(row.get_bytes(argument)));
        sum.serialize(&mut bytes);
        output.push_bytes(&bytes)
    })
    .with_result(Bytes)
    .mark_overflowing(),
    define_integer("get_tile", &[Bigint, Bigint, Bigint], |row| {
        let [number, row_count, tile_count] = [0, 1, 2].map(|argument| row.get_integer(argument) as usize);
        Ok(find_tile(number - 1, row_count, tile_count) as i64 + 1)
    })
    .with_result(Bigint)
    .mark_overflowing(),
    define_float("interpolate", &[Float, Float, Float], |row| {
        Ok(interpolate_percentile(row.get_float(0), row.get_float(1), row.get_float(2)))
    })
    .mark_overflowing(),
    // The binder gives the call its result type.
    define_vectorized("try parse", &[Text], Text, parse_or_null).mark_overflowing(),
    define_vectorized("check_single_row", &[Bigint], Boolean, |call| {
        let counts = call.arguments[0].array.as_primitive::<Int64Type>();
        if arrow::compute::max(counts).is_some_and(|count| count > 1) {
            bail!(CardinalityViolation, "more than one row returned by a subquery used as an expression");
        }
        Ok(Arc::new(BooleanArray::from(vec![true; call.row_count])))
    })
    .mark_partial(),
    // Intervals are summed field by field, and ordered by their length.
    define_integer("get_interval_months", &[IntervalType], |row| Ok(row.get_interval(0).months.into()))
        .mark_overflowing(),
    define_integer("get_interval_days", &[IntervalType], |row| Ok(row.get_interval(0).days.into()))
        .mark_overflowing(),
    define_integer("get_interval_microseconds", &[IntervalType], |row| Ok(row.get_interval(0).microseconds))
        .with_result(Bigint)
        .mark_overflowing(),
    define_decimal("get_interval_length", &[IntervalType], |row| {
        Ok(Decimal::new(row.get_interval(0).get_total_microseconds(), 0))
    })
    .mark_infallible(),
    // Equal floats and intervals can differ, as 0 and -0 do. Their encodings are equal only if they are identical.
    define_vectorized("encode_identity", &[Float], Bigint, |call| call.map_total(|bits: i64| bits))
        .mark_infallible(),
    define_float("decode_identity", &[Bigint], |row| Ok(f64::from_bits(row.get_integer(0) as u64)))
        .mark_infallible(),
    define_vectorized("encode_identity", &[IntervalType], Fixed, |call| {
        call.map_total(|interval: IntervalMonthDayNano| {
            let Interval { months, days, microseconds } = interval.into();
            i128::from(microseconds) << 64 | i128::from(months as u32) << 32 | i128::from(days as u32)
        })
    })
    .mark_infallible(),
    define_vectorized("decode_identity", &[Fixed], IntervalType, |call| {
        call.map_total(|bits: i128| {
            IntervalMonthDayNano::new(
                (bits >> 32) as i32,
                bits as i32,
                ((bits >> 64) as i64).wrapping_mul(1000),
            )
        })
    })
    .mark_infallible(),
    define_vectorized("encode_identity", &[Tagged], Bytes, |call| {
        Ok(Arc::new(unwrap_tagged_array(&call.arguments[0].array)))
    })
    .mark_infallible(),
    define_vectorized("decode_identity", &[Bytes], Numeric, |call| {
        Ok(wrap_tagged_array(call.arguments[0].array.as_binary_view().clone(), call.data_type))
    })
    .mark_infallible(),
    define_interval("build_interval", &[Fixed, Fixed, Fixed], |row| {
        let [months, days, microseconds] = [0, 1, 2].map(|argument| row.get_decimal(argument).unscaled);
        Interval::from_wide(months, days, microseconds)
    })
    .mark_overflowing(),
];

fn divide_sum(serialized: &[u8], count: i64) -> Result<f64> {
    if let Some((mantissa, shift)) = parse_narrow(serialized) {
        let exponent = UNIT_EXPONENT + i64::from(shift);
        return check_float(
            round_narrow_ratio(i256::from_i128(mantissa), count as u64, exponent),
            false,
            true,
        );
    }
    match SumValue::parse(serialized) {
        SumValue::Finite { mantissa, shift } => {
            check_float(round_ratio(&mantissa, &count.into(), UNIT_EXPONENT + i64::from(shift)), false, true)
        }
        SumValue::NonFinite(value) => Ok(value),
    }
}

fn map_float_pairs(call: &Call, function: impl Fn(f64, f64) -> f64) -> Result<ArrayRef> {
    call.map_binary(|x, y| (function(x, y), true), |x, y| Ok(function(x, y)))
}

/// `arguments` are the indexes of the sums of x, of y, and of the two parts of their product.
fn finish_float_covariance(row: &Row, arguments: [usize; 4]) -> Result<f64> {
    if let Some(covariance) = finish_narrow_covariance(row, arguments) {
        return Ok(covariance);
    }
    let unit_shift = -UNIT_EXPONENT;
    match arguments.map(|argument| match SumValue::parse(row.get_bytes(argument)) {
        SumValue::Finite { mantissa, shift } => Some(mantissa << shift),
        SumValue::NonFinite(_) => None,
    }) {
        [Some(x), Some(y), Some(high), Some(low)] => {
            finish_covariance(row, x * y, (high + low) << unit_shift, BigInt::from(1) << (2 * unit_shift))
        }
        [Some(_), Some(_), ..] => check_float(f64::INFINITY, false, true),
        _ => Ok(finish_covariance(row, 0.into(), 0.into(), 1.into())? * f64::NAN),
    }
}

/// Like [`finish_float_covariance`], unless the result is NULL or needs integers of over 256 bits.
fn finish_narrow_covariance(row: &Row, arguments: [usize; 4]) -> Option<f64> {
    let [x, y, high, low] = arguments.map(|argument| {
        parse_narrow(row.get_bytes(argument))
            .map(|(mantissa, shift)| (mantissa, UNIT_EXPONENT + i64::from(shift)))
    });
    let count = row.get_integer(0);
    let denominator = count.checked_mul(count_degrees_of_freedom(row)).filter(|&product| product > 0)?;
    let factors = [(high?, (count.into(), 0)), (low?, (count.into(), 0)), (x?, (y?.0.checked_neg()?, y?.1))];
    let factors = factors.into_iter().filter(|(left, right)| left.0 != 0 && right.0 != 0);
    let exponent = factors.clone().map(|(left, right)| left.1 + right.1).min().unwrap_or(0);
    let mut numerator = i256::ZERO;
    for (left, right) in factors {
        let spare_bits = left.0.unsigned_abs().leading_zeros() + right.0.unsigned_abs().leading_zeros();
        let shift = Some(left.1 + right.1 - exponent).filter(|shift| shift + 3 <= spare_bits.into())?;
        let product = i256::from_i128(left.0).wrapping_mul(i256::from_i128(right.0));
        numerator = numerator.wrapping_add(product << shift as u8);
    }
    Some(round_narrow_ratio(numerator, denominator as u64, exponent))
}

fn count_degrees_of_freedom(row: &Row) -> i64 {
    row.get_integer(0) - i64::from(row.get_boolean(row.get_argument_count() - 1))
}

/// The row's first argument is the count, and its last tells whether the values are a sample.
/// `product_of_sums` and `sum_of_products` count multiples of `1 / unit`.
fn finish_covariance(
    row: &Row,
    product_of_sums: BigInt,
    sum_of_products: BigInt,
    unit: BigInt,
) -> Result<f64> {
    let count = row.get_integer(0);
    let degrees_of_freedom = count_degrees_of_freedom(row);
    if degrees_of_freedom < 1 {
        return row.return_null();
    }
    Ok(round_ratio(&(sum_of_products * count - product_of_sums), &(unit * count * degrees_of_freedom), 0))
}
