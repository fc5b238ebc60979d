//! Integers, decimals, floats and bytes.

use std::fmt::LowerExp;
use std::str::FromStr;

const TEN_TO_THE_EIGHTH: u64 = 100_000_000;

/// Returns the eight decimal digits of `value`, which is below 10^8, with the first in the lowest byte.
#[inline(always)]
pub fn split_digits(value: u32) -> u64 {
    let halves = u64::from(value / 10_000) | u64::from(value % 10_000) << 32;
    let hundreds = ((halves * 10_486) >> 20) & 0x0000_007f_0000_007f;
    let pairs = hundreds | (halves - hundreds * 100) << 16;
    let tens = ((pairs * 103) >> 10) & 0x000f_000f_000f_000f;
    tens | (pairs - tens * 10) << 8
}

/// Writes `value`, which is below 10^8, with at least `width` digits. `width` is from 1 to 8.
#[inline]
pub fn write_padded(output: &mut Vec<u8>, value: u64, width: u32) {
    let digits = split_digits(value as u32);
    let skipped_count = (digits.trailing_zeros() / 8).min(8 - width);
    // A copy of a fixed size is one store, and one of a variable size is a call.
    output.extend_from_slice(&((digits | 0x3030_3030_3030_3030) >> (skipped_count * 8)).to_le_bytes());
    output.truncate(output.len() - skipped_count as usize);
}

#[inline]
pub(super) fn write_unsigned(output: &mut Vec<u8>, value: u64) {
    if value < TEN_TO_THE_EIGHTH {
        return write_padded(output, value, 1);
    }
    write_unsigned(output, value / TEN_TO_THE_EIGHTH);
    write_padded(output, value % TEN_TO_THE_EIGHTH, 8);
}

#[inline]
pub fn write_integer(output: &mut Vec<u8>, value: i64) {
    if value < 0 {
        output.push(b'-');
    }
    write_unsigned(output, value.unsigned_abs());
}

#[inline]
pub fn write_decimal(output: &mut Vec<u8>, value: i128, scale: u32) {
    if value < 0 {
        output.push(b'-');
    }
    match (u64::try_from(value.unsigned_abs()), scale) {
        (Ok(magnitude), 0) => write_unsigned(output, magnitude),
        (Ok(magnitude), 1..=8) => {
            let unit = 10u64.pow(scale);
            write_unsigned(output, magnitude / unit);
            output.push(b'.');
            write_padded(output, magnitude % unit, scale);
        }
        _ => {
            let mut buffer = itoa::Buffer::new();
            let digits = buffer.format(value.unsigned_abs()).as_bytes();
            let (whole, fraction) = digits.split_at(digits.len().saturating_sub(scale as usize));
            output.extend_from_slice(if whole.is_empty() { b"0" } else { whole });
            if scale > 0 {
                output.push(b'.');
                output.resize(output.len() + scale as usize - fraction.len(), b'0');
                output.extend_from_slice(fraction);
            }
        }
    }
}

/// Writes the shortest digits that identify `value`, with an exponent unless it is in `plain_range`.
fn write_float<F>(output: &mut Vec<u8>, value: F, plain_range: std::ops::Range<F>)
where
    F: ryu::Float + LowerExp + FromStr + Into<f64>,
{
    let wide: f64 = value.into();
    if wide == 0.0 || (plain_range.start.into()..plain_range.end.into()).contains(&wide.abs()) {
        let mut buffer = ryu::Buffer::new();
        let text = buffer.format_finite(value);
        return output.extend_from_slice(text.strip_suffix(".0").unwrap_or(text).as_bytes());
    }
    let shortest = format!("{value:e}");
    let Some((mantissa, _)) = shortest.split_once('e') else {
        return output.extend_from_slice(shortest.replace("inf", "Infinity").as_bytes());
    };
    // Unlike `shortest`, a fixed precision rounds a tie to even. PostgreSQL does, and never writes the midpoint of two floats.
    let precision = mantissa.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    let format_value = |precision: usize| format!("{value:.precision$e}");
    let mantissa_bits = if size_of::<F>() == 4 { f32::MANTISSA_DIGITS } else { f64::MANTISSA_DIGITS };
    let is_unambiguous = |text: &String| {
        text.parse::<F>().is_ok_and(|parsed| parsed.into() == wide)
            && count_significant_bits(text) != Some(mantissa_bits + 1)
    };
    let candidates = [format_value(precision), shortest].into_iter();
    let text = candidates.chain((precision + 1..).map(format_value)).find(is_unambiguous).unwrap_or_default();
    let (mantissa, exponent) = text.split_once('e').unwrap_or_default();
    let (sign, exponent) = exponent.strip_prefix('-').map_or(('+', exponent), |digits| ('-', digits));
    output.extend_from_slice(format!("{mantissa}e{sign}{exponent:0>2}").as_bytes());
}

/// Returns the bits from the highest to the lowest that is set, if `text` is an integer in exponent form with at most 128 such bits.
fn count_significant_bits(text: &str) -> Option<u32> {
    let (mantissa, exponent) = text.split_once('e')?;
    let digits = mantissa.replace(['-', '.'], "");
    let zero_count = (exponent.parse::<u32>().ok()? + 1).checked_sub(digits.len() as u32)?;
    let bits = digits.parse::<u128>().ok()?.checked_mul(5u128.checked_pow(zero_count)?)?;
    Some(bits.checked_ilog2()? + 1 - bits.trailing_zeros())
}

pub fn write_real(output: &mut Vec<u8>, value: f32) {
    write_float(output, value, 1e-4..1e6);
}

pub fn write_double(output: &mut Vec<u8>, value: f64) {
    write_float(output, value, 1e-4..1e15);
}

pub fn write_hexadecimal(output: &mut Vec<u8>, bytes: &[u8]) {
    let digits = bytes.iter().flat_map(|byte| [byte >> 4, byte & 15]);
    output.extend(digits.map(|digit| b"0123456789abcdef"[usize::from(digit)]));
}

pub fn write_bytea(output: &mut Vec<u8>, bytes: &[u8]) {
    output.extend_from_slice(b"\\x");
    write_hexadecimal(output, bytes);
}
