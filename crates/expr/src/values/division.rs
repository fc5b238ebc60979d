//! Division of a product that can exceed 128 bits.
//!
//! A float gives the leading 50 bits of the quotient. The remainder of that estimate is far smaller than the dividend, so
//! wrapping arithmetic computes it exactly, and it gives the next bits.

/// Divides in 64 bits where it can, which is several times faster.
#[inline(always)]
pub(super) fn divide_unsigned(dividend: u128, divisor: u128) -> u128 {
    match (u64::try_from(dividend), u64::try_from(divisor)) {
        (Ok(dividend), Ok(divisor)) => (dividend / divisor).into(),
        _ => dividend / divisor,
    }
}

/// Returns `left * right / divisor`, rounded half up. Returns `None` if `divisor` is 0, or a value is too large.
#[inline(always)]
pub(super) fn divide_product(left: u128, right: u128, divisor: u128) -> Option<u128> {
    match left.leading_zeros() + right.leading_zeros() > u128::BITS + 1 {
        true => (left * right + divisor / 2).checked_div(divisor),
        false => divide_wide_product(left, right, divisor),
    }
}

fn divide_wide_product(left: u128, right: u128, divisor: u128) -> Option<u128> {
    let [left, right, divisor] = [left, right, divisor].map(|magnitude| magnitude as i128);
    let (product, reciprocal) =
        (convert_to_float(left) * convert_to_float(right), 1.0 / convert_to_float(divisor));
    // Within these bounds no remainder wraps.
    let is_in_range = (1..1 << 124).contains(&divisor)
        && (0.0..get_power_of_two(172)).contains(&product)
        && product * reciprocal < get_power_of_two(125);
    if !is_in_range {
        return None;
    }
    let dividend = left.wrapping_mul(right).wrapping_add(divisor >> 1);
    let get_remainder = |quotient: i128| dividend.wrapping_sub(quotient.wrapping_mul(divisor));
    let mut quotient = truncate_float(product * reciprocal);
    quotient += truncate_float(convert_to_float(get_remainder(quotient)) * reciprocal);
    if quotient >> 96 != 0 {
        quotient += truncate_float(convert_to_float(get_remainder(quotient)) * reciprocal);
    }
    quotient += i128::from(get_remainder(quotient) >= divisor) - i128::from(get_remainder(quotient) < 0);
    (0..divisor).contains(&get_remainder(quotient)).then_some(quotient as u128)
}

const fn get_power_of_two(exponent: u64) -> f64 {
    f64::from_bits((1023 + exponent) << 52)
}

/// The relative error is at most 2^-52. `as` would call a function.
#[inline(always)]
fn convert_to_float(value: i128) -> f64 {
    let (high, low) = ((value >> 64) as i64, value as i64);
    high.wrapping_sub(low >> 63) as f64 * get_power_of_two(64) + low as f64
}

/// Truncates a value of magnitude below 2^126.
#[inline(always)]
fn truncate_float(value: f64) -> i128 {
    let high = (value / get_power_of_two(63)) as i64;
    (i128::from(high) << 63) + i128::from((value - high as f64 * get_power_of_two(63)) as i64)
}
