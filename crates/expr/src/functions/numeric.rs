//! Functions of `numeric`.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use plimsoll_page::build_value_keys;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Scalar, get_static_scale};

use super::Type::{Bytes, FirstArgument, Integer, IntegerQuotient, Numeric, Rounded};
use super::math::find_bucket;
use super::{Overload, define_integer, define_numeric, define_vectorized};
use crate::kernels::cast::try_round_words;
use crate::kernels::numeric::map_numerics;
use crate::operand::{Call, Operand};
use crate::row::{Row, RowFunction};
use crate::scalar::get_scalar;
use crate::values::decimal::get_power_of_ten;
use crate::values::numeric;

macro_rules! define_unary {
    ($name:literal, |$value:ident| $result:expr) => {
        define_numeric($name, &[Numeric], |row| {
            let $value = row.get_numeric(0);
            $result
        })
    };
}

/// Defines a function that cannot fail, with the same methods of `Decimal` and of `Numeric`.
macro_rules! define_total {
    ($name:literal, $result_type:ident, |$value:ident| $result:expr) => {
        define_vectorized($name, &[Numeric], $result_type, |call| {
            map_numerics(call, |[$value]| Some($result), &|[$value]| Ok($result))
        })
    };
}

macro_rules! define_binary {
    ($name:literal, |$left:ident, $right:ident| $result:expr) => {
        define_numeric($name, &[Numeric, Numeric], |row| {
            let ($left, $right) = (&row.get_numeric(0), &row.get_numeric(1));
            $result
        })
    };
}

pub(super) const OVERLOADS: &[Overload] = &[
    define_total!("abs", FirstArgument, |value| value.abs()).mark_infallible(),
    define_total!("sign", Rounded, |value| value.signum()).mark_infallible(),
    define_total!("floor", Rounded, |value| value.round_down()).mark_overflowing(),
    define_total!("ceil", Rounded, |value| value.negate().round_down().negate()).mark_overflowing(),
    define_vectorized("round", &[Numeric, Integer], Rounded, round_numerics)
        .with_optional(1)
        .mark_overflowing(),
    define_vectorized("trunc", &[Numeric, Integer], Rounded, truncate_numerics)
        .with_optional(1)
        .mark_overflowing(),
    define_binary!("div", |left, right| left.divide_to_integer(right))
        .with_result(IntegerQuotient)
        .mark_partial_in(&[1]),
    define_binary!("gcd", |left, right| Ok(left.compute_gcd(right))).mark_overflowing(),
    define_binary!("lcm", |left, right| Ok(left.compute_lcm(right))).mark_overflowing(),
    define_numeric("factorial", &[Integer], |row| numeric::Numeric::compute_factorial(row.get_integer(0)))
        .mark_partial(),
    define_unary!("sqrt", |value| value.compute_square_root()).mark_partial(),
    define_unary!("exp", |value| value.compute_exponential()).mark_partial(),
    define_unary!("ln", |value| value.compute_natural_logarithm()).mark_partial(),
    define_unary!("log", |value| value.compute_logarithm(&10.into())).mark_partial(),
    define_binary!("log", |base, value| value.compute_logarithm(base)).mark_partial(),
    define_binary!("power", |base, exponent| base.compute_power(exponent)).mark_partial(),
    define_unary!("trim_scale", |value| Ok(value.remove_trailing_zeros())).mark_infallible(),
    define_integer("scale", &[Numeric], |row| return_scale(row, &row.get_numeric(0))).mark_infallible(),
    define_integer("min_scale", &[Numeric], |row| {
        return_scale(row, &row.get_numeric(0).remove_trailing_zeros())
    })
    .mark_infallible(),
    define_integer("width_bucket", &[Numeric, Numeric, Numeric, Integer], |row| {
        let [value, start, end] = &[0, 1, 2].map(|argument| row.get_numeric(argument));
        find_bucket(
            row,
            [value, start, end],
            !value.is_nan() && start.is_finite() && end.is_finite(),
            |count| {
                let position = value.subtract(start).multiply(&count.into()).divide(&end.subtract(start))?;
                position.round_down().to_integer(row.result_type)
            },
        )
    })
    .mark_partial(),
];

/// SQL cannot call these.
pub(super) const PRIVATE_OVERLOADS: &[Overload] = &[
    define_vectorized("get_value_key", &[FirstArgument], Bytes, |call| {
        Ok(build_value_keys(&call.arguments[0].array))
    })
    .mark_infallible(),
    // The cast to a `numeric(precision, scale)` that is no decimal type. Its arguments are the value, scale and precision.
    define_numeric("constrain numeric", &[Numeric, Integer, Integer], |row| {
        row.get_numeric(0).constrain(row.get_integer(2) as i32, read_scale(row))
    })
    .with_result(Rounded)
    .mark_partial(),
];

/// Returns the second argument, which is optional.
fn read_scale(row: &Row) -> i32 {
    row.get_or(1, Row::get_integer, 0).clamp(i32::MIN.into(), i32::MAX.into()) as i32
}

fn return_scale(row: &Row, value: &numeric::Numeric) -> Result<i64> {
    value.get_scale().map_or_else(|| row.return_null(), |scale| Ok(scale.into()))
}

/// Returns the scale of the result, if that is the digit at which every row is rounded.
fn get_constant_scale(call: &Call) -> Option<i32> {
    let scale = get_static_scale(call.data_type)?;
    let is_scale =
        |digits: &Operand| digits.is_scalar && get_scalar(&digits.array, 0) == Scalar::Integer(scale.into());
    call.arguments[1..].iter().all(is_scale).then_some(scale)
}

fn round_numerics(call: &Call) -> Result<ArrayRef> {
    let Some(scale) = get_constant_scale(call) else {
        return RowFunction::Numeric(|row| Ok(row.get_numeric(0).round(read_scale(row)))).build_kernel(true)(
            call,
        );
    };
    if let (&DataType::Decimal128(_, source_scale), DataType::Decimal128(..)) =
        (call.arguments[0].get_type(), call.data_type)
        && let Some(divisor) = get_power_of_ten(i32::from(source_scale) - scale)
        && let Some(rounded) =
            try_round_words(&Call { arguments: &call.arguments[..1], ..*call }, divisor, i128::MAX)
    {
        return Ok(rounded);
    }
    map_numerics(call, |[value]| value.checked_round(scale), &|[value]| Ok(value.round(scale)))
}

fn truncate_numerics(call: &Call) -> Result<ArrayRef> {
    let Some(scale) = get_constant_scale(call) else {
        return RowFunction::Numeric(|row| Ok(row.get_numeric(0).truncate(read_scale(row))))
            .build_kernel(true)(call);
    };
    map_numerics(call, |[value]| value.checked_truncate(scale), &|[value]| Ok(value.truncate(scale)))
}
