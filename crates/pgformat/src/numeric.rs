//! PostgreSQL's formats of `numeric`.

use plimsoll_expr::{Numeric, format};

/// The base of the digits of a binary `numeric`.
const NUMERIC_BASE: u128 = 10_000;
pub(crate) const NUMERIC_NEGATIVE: u16 = 0x4000;
/// The sign field of each value that is not finite.
pub(crate) const NON_FINITE_SIGNS: [(u16, Numeric); 3] =
    [(0xC000, Numeric::NAN), (0xD000, Numeric::INFINITY), (0xF000, Numeric::NEGATIVE_INFINITY)];

pub(crate) fn write_numeric_text(output: &mut Vec<u8>, value: &Numeric) {
    match value.to_small() {
        Some((unscaled, scale)) => format::write_decimal(output, unscaled, scale as u32),
        None => output.extend_from_slice(value.to_string().as_bytes()),
    }
}

/// Like [`write_binary_decimal`], for any value.
pub(crate) fn write_binary_numeric(output: &mut Vec<u8>, value: &Numeric) {
    if let Some((unscaled, scale)) = value.to_small() {
        return write_binary_decimal(output, unscaled, scale as u32);
    }
    let Some((unscaled, scale)) = value.to_big() else {
        let signs = NON_FINITE_SIGNS.into_iter().filter(|(_, other)| other == value);
        return output.extend(signs.flat_map(|(sign, _)| [0, 0, sign, 0]).flat_map(u16::to_be_bytes));
    };
    // Least significant first, and padded on the right to align the decimal point.
    let fraction_digit_count = (scale as usize).div_ceil(4);
    let decimals =
        [vec![0; 4 * fraction_digit_count - scale as usize], unscaled.magnitude().to_radix_le(10)].concat();
    let join_decimals =
        |chunk: &[u8]| chunk.iter().rfold(0, |digit, &decimal| 10 * digit + u16::from(decimal));
    let digits = Vec::from_iter(decimals.chunks(4).map(join_decimals));
    write_digits(output, &digits, fraction_digit_count, value.is_negative(), scale as u32);
}

/// Writes a binary `numeric`: digit count, weight of the first digit, sign, scale, and then the digits.
pub(crate) fn write_binary_decimal(output: &mut Vec<u8>, value: i128, scale: u32) {
    // Least significant first. The lowest digit is padded on the right, to align the decimal point.
    let mut digits = [0u16; 11];
    let low_unit = [1, 10, 100, 1000][scale as usize % 4];
    let (mut rest, low_digit) = divide(value.unsigned_abs(), low_unit);
    digits[0] = low_digit * (NUMERIC_BASE as u64 / low_unit) as u16;
    let mut end = 1;
    while rest > 0 {
        (rest, digits[end]) = divide(rest, NUMERIC_BASE as u64);
        end += 1;
    }
    write_digits(output, &digits[..end], 1 + scale as usize / 4, value < 0, scale);
}

/// `digits` start with the least significant, and the first `fraction_digit_count` of them follow the point.
#[inline]
fn write_digits(
    output: &mut Vec<u8>,
    digits: &[u16],
    fraction_digit_count: usize,
    is_negative: bool,
    scale: u32,
) {
    let significant = &digits[digits.iter().take_while(|&&digit| digit == 0).count()..];
    let weight =
        if significant.is_empty() { 0 } else { digits.len() as i16 - 1 - fraction_digit_count as i16 };
    let sign = if is_negative { NUMERIC_NEGATIVE } else { 0 };
    let header = [significant.len() as u16, weight as u16, sign, scale as u16];
    for word in header.iter().chain(significant.iter().rev()) {
        output.extend_from_slice(&word.to_be_bytes());
    }
}

/// Returns the quotient and remainder, without a 128-bit division if `value` allows.
#[inline]
fn divide(value: u128, divisor: u64) -> (u128, u16) {
    match u64::try_from(value) {
        Ok(value) => (u128::from(value / divisor), (value % divisor) as u16),
        Err(_) => (value / u128::from(divisor), (value % u128::from(divisor)) as u16),
    }
}
