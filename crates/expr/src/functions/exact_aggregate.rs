//! Functions from which the planner composes sums and variances of integers and `numeric`s. SQL cannot call them.
//!
//! A large unscaled value is the sum of its *words*, each times 2^(64 × index). Words are signed, so a small value has only one.

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, i256};
use num_bigint::BigInt;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::get_static_scale;

use super::Type::{Bigint, Boolean, Fixed, Integer, Numeric as NumericType};
use super::{Overload, define_numeric, define_vectorized};
use crate::element::Halves;
use crate::kernels::decimal::try_multiply;
use crate::operand::Call;
use crate::row::Row;
use crate::types::MAX_PRECISION;
use crate::values::numeric::Numeric;
use crate::values::wide_decimal::MAX_DIGITS;

pub(super) const OVERLOADS: &[Overload] = &[
    // The `Bigint` of these two is a constant index.
    define_vectorized("get_word", &[Bigint, Fixed], Bigint, |call| {
        map_to_word(call, call.arguments[0].get_values()[0])
    })
    .mark_infallible(),
    define_vectorized("get_product_word", &[Fixed, Fixed, Bigint], Bigint, compute_product_words)
        .mark_infallible(),
    define_numeric("join_word_sums", &[Fixed; 4], |row| Ok(join_word_sums(row)))
        .with_optional(3)
        .mark_infallible(),
    define_vectorized("get_sum_scale", &[Integer, Integer], Integer, |call| map_scales(call, i32::max))
        .mark_infallible(),
    define_vectorized("get_product_scale", &[Integer, Integer], Integer, |call| {
        map_scales(call, i32::wrapping_add)
    })
    .mark_infallible(),
    // The scale holds every digit of the value.
    define_numeric("set_scale", &[NumericType, Integer], |row| {
        Ok(row.get_numeric(0).round(row.get_integer(1) as i32))
    })
    .mark_infallible(),
    // A variance has at most half as many decimals.
    define_numeric("square_term", &[NumericType], |row| {
        let term = row.get_numeric(0);
        let square = term.multiply(&term);
        Ok(if square.get_scale() > Some(MAX_DIGITS) { square.truncate(MAX_DIGITS) } else { square })
    })
    .mark_overflowing(),
    define_numeric(
        "finish_exact_variance",
        &[Bigint, NumericType, NumericType, Boolean, Boolean],
        finish_variance,
    )
    .mark_overflowing(),
];

fn map_scales(call: &Call, combine: impl Fn(i32, i32) -> i32) -> Result<ArrayRef> {
    call.map_binary(|left, right| (combine(left, right), true), |left, right| Ok(combine(left, right)))
}

/// Returns the word at `index` of the last argument.
fn map_to_word(call: &Call, index: i64) -> Result<ArrayRef> {
    match index {
        0 => call.map_total(|value: Halves| value.low),
        1 => call.map_total(|value: Halves| value.high.wrapping_sub(value.low >> 63)),
        _ => call.map_total(|_: Halves| 0i64),
    }
}

fn compute_product_words(call: &Call) -> Result<ArrayRef> {
    let index = call.arguments[2].get_values()[0];
    if let Some(products) =
        try_multiply(&Call { data_type: &DataType::Decimal128(MAX_PRECISION, 0), ..*call })
    {
        return call.map_array(products, |call| map_to_word(call, index));
    }
    call.map_binary_exact(|left: i128, right: i128| {
        let get_low_word = |value: i256| value.as_i128() as i64;
        let product = i256::from_i128(left).wrapping_mul(i256::from_i128(right));
        Ok(get_low_word(
            (0..index).fold(product, |rest, _| rest.wrapping_sub(get_low_word(rest).into()) >> 64u8),
        ))
    })
}

/// The arguments are the sums of the words, from the lowest.
fn join_word_sums(row: &Row) -> Numeric {
    let scale = get_static_scale(row.result_type).unwrap_or(0);
    let sums = (0..row.get_argument_count()).map(|argument| row.get_decimal(argument).unscaled);
    match sums.clone().skip(1).all(|sum| sum == 0) {
        true => Numeric::from_decimal(row.get_decimal(0).unscaled, scale as i8),
        false => Numeric::from_big(sums.rfold(BigInt::ZERO, |high, sum| (high << 64) + sum), scale),
    }
}

/// The arguments are the count, the sum, the sum of squares, whether to take the root, and whether the values are a sample.
fn finish_variance(row: &Row) -> Result<Numeric> {
    let degrees_of_freedom = row.get_integer(0) - i64::from(row.get_boolean(4));
    if degrees_of_freedom < 1 {
        return row.return_null();
    }
    let [count, sum, squares] = [0, 1, 2].map(|argument| row.get_numeric(argument));
    let numerator = count.multiply(&squares).subtract(&sum.multiply(&sum));
    // It can be negative only if squares were truncated.
    if numerator.is_zero() || numerator.is_negative() {
        return Ok(0.into());
    }
    let variance = numerator.divide(&count.multiply(&degrees_of_freedom.into()))?;
    match variance.get_scale() {
        Some(scale) if row.get_boolean(3) => variance.compute_square_root_at_scale(scale),
        _ => Ok(variance),
    }
}
