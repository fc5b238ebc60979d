//! Decimal arithmetic. A batch is computed in the narrowest form that is exact for all its rows: vectorized 64-bit
//! words, then 128-bit integers, and then the general operations of [`Numeric`], which also report errors.

use arrow::array::ArrayRef;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::Function::{self, Add, Multiply, Negate, Subtract};

use super::numeric::apply_operator;
use crate::element::{Halves, Word};
use crate::operand::Call;
use crate::types::{MAX_PRECISION, get_scale};
use crate::values::decimal::get_power_of_ten;
use crate::values::numeric::Numeric;

/// Every magnitude of this many bits has at most 38 digits.
const MAX_RESULT_BITS: u32 = 126;

#[inline(always)]
fn count_bits(value: i128) -> u32 {
    128 - value.unsigned_abs().leading_zeros()
}

pub(super) fn compute_decimals(function: &Function, call: &Call) -> Result<ArrayRef> {
    let scale = get_scale(call.data_type);
    let left_scale = get_scale(call.arguments[0].get_type());
    if function == &Negate {
        return call.map_total(i128::wrapping_neg);
    }
    let right_scale = get_scale(call.arguments[1].get_type());
    let get_factor = |from_scale: i8| get_power_of_ten((scale - from_scale).into());
    let result = match (function, get_factor(left_scale), get_factor(right_scale)) {
        (Add, Some(left_factor), Some(right_factor)) => try_add(call, left_factor, right_factor),
        (Subtract, Some(left_factor), Some(right_factor)) => try_add(call, left_factor, -right_factor),
        (Multiply, ..) if scale == left_scale + right_scale => try_multiply(call),
        _ => None,
    };
    let exact = |left, right| {
        let operands = [Numeric::from_decimal(left, left_scale), Numeric::from_decimal(right, right_scale)];
        apply_operator(function, operands)?.to_decimal(MAX_PRECISION, scale)
    };
    result.map_or_else(|| call.map_binary_exact(exact), Ok)
}

fn try_add(call: &Call, left_factor: i128, right_factor: i128) -> Option<ArrayRef> {
    // Each scaled term is below half of the limit on the sum.
    let get_limits = |sum_bits: u32| {
        [left_factor, right_factor].map(|factor| (1 << (sum_bits - 1)) / factor.unsigned_abs())
    };
    let [left_limit, right_limit] = get_limits(63).map(|limit| limit as u64);
    let words = call.try_map_binary(
        #[inline(always)]
        move |left: Halves, right: Halves| {
            let ((left, is_left_whole), (right, is_right_whole)) = (left.to_word(), right.to_word());
            let sum =
                left.wrapping_mul(left_factor as i64).wrapping_add(right.wrapping_mul(right_factor as i64));
            let fits = (left.unsigned_abs() < left_limit) & (right.unsigned_abs() < right_limit);
            (Halves::from_word(sum), is_left_whole & is_right_whole & fits)
        },
    );
    words.or_else(|| {
        let [left_limit, right_limit] = get_limits(MAX_RESULT_BITS);
        call.try_map_binary(
            #[inline(always)]
            move |left: i128, right: i128| {
                let sum = left.wrapping_mul(left_factor).wrapping_add(right.wrapping_mul(right_factor));
                (sum, (left.unsigned_abs() < left_limit) & (right.unsigned_abs() < right_limit))
            },
        )
    })
}

pub(crate) fn try_multiply(call: &Call) -> Option<ArrayRef> {
    let words = call.try_map_binary(
        #[inline(always)]
        |left: Halves, right: Halves| {
            let ((left, is_left_whole), (right, is_right_whole)) = (left.to_word(), right.to_word());
            let (left_size, right_size) = (left.unsigned_abs(), right.unsigned_abs());
            let fits = ((left_size | right_size) >> 31 == 0)
                | (left_size >> 44 | right_size >> 19 == 0)
                | (left_size >> 19 | right_size >> 44 == 0);
            (Halves::from_word(left.wrapping_mul(right)), is_left_whole & is_right_whole & fits)
        },
    );
    words.or_else(|| {
        call.try_map_binary(
            #[inline(always)]
            |left: i128, right: i128| {
                (left.wrapping_mul(right), count_bits(left) + count_bits(right) <= MAX_RESULT_BITS)
            },
        )
    })
}
