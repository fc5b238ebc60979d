//! PostgreSQL's binary format of `numeric`.

/// The base of the digits of a binary `numeric`.
const NUMERIC_BASE: u128 = 10_000;
pub(crate) const NUMERIC_NEGATIVE: u16 = 0x4000;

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
    let start = digits[..end].iter().take_while(|&&digit| digit == 0).count();
    let weight = if value == 0 { 0 } else { end as i16 - 2 - (scale / 4) as i16 };
    let sign = if value < 0 { NUMERIC_NEGATIVE } else { 0 };
    let header = [(end - start) as u16, weight as u16, sign, scale as u16];
    for word in header.iter().chain(digits[start..end].iter().rev()) {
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
