//! Iceberg's partition transforms, and the other functions of a plan that writes data files. SQL cannot call them.

use std::sync::Arc;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{ArrayRef, Int32Array};
use plimsoll_protocol::{Result, bail, error};

use super::Type::{Bigint, Bytes, Date, FirstArgument, Fixed, Integer, Text, Time, Timestamp, TimestampTz};
use super::{Overload, define_decimal, define_integer, define_text, define_vectorized};
use crate::operand::Call;
use crate::row::Row;
use crate::text_writer::TextWriter;
use crate::values::calendar::{CivilDate, MICROSECONDS_PER_DAY, MICROSECONDS_PER_HOUR};
use crate::values::decimal::Decimal;

const UUID_DIGIT_COUNT: usize = 32;

pub(super) const OVERLOADS: &[Overload] = &[
    define_integer("partition bucket", &[Bigint, Integer], hash_integer).mark_infallible(),
    define_integer("partition bucket", &[Date, Integer], hash_integer).mark_infallible(),
    define_integer("partition bucket", &[Time, Integer], hash_integer).mark_infallible(),
    define_integer("partition bucket", &[Timestamp, Integer], hash_integer).mark_infallible(),
    define_integer("partition bucket", &[TimestampTz, Integer], hash_integer).mark_infallible(),
    define_integer("partition bucket", &[Fixed, Integer], |row| {
        Ok(find_bucket(row, &encode_shortest_integer(row.get_decimal(0).unscaled)))
    })
    .mark_infallible(),
    define_integer("partition bucket", &[Text, Integer], hash_bytes).mark_infallible(),
    define_integer("partition bucket", &[Bytes, Integer], hash_bytes).mark_infallible(),
    define_integer("partition truncate", &[Bigint, Integer], |row| {
        let limit = 1 << (8 * row.result_type.primitive_width().unwrap_or_default() - 1);
        truncate_integer(row, row.get_integer(0).into(), -limit).map(|value| value as i64)
    })
    .with_result(FirstArgument)
    .mark_overflowing(),
    define_decimal("partition truncate", &[Fixed, Integer], |row| {
        let (Decimal { unscaled, scale }, digits) =
            (row.get_decimal(0), crate::get_exact_digits(row.result_type));
        let precision = digits.map_or(0, |(digits, scale)| digits + i32::from(scale));
        Ok(Decimal::new(truncate_integer(row, unscaled, 1 - 10i128.pow(precision as u32))?, scale))
    })
    .with_result(FirstArgument)
    .mark_overflowing(),
    define_text("partition truncate", &[Text, Integer], |row, writer| {
        let text = row.get_text(0);
        writer.push_str(
            text.char_indices().nth(row.get_integer(1) as usize).map_or(text, |(end, _)| &text[..end]),
        )
    })
    .mark_overflowing(),
    define_text("partition truncate", &[Bytes, Integer], |row, writer| {
        let bytes = row.get_bytes(0);
        writer.push_bytes(&bytes[..bytes.len().min(row.get_integer(1) as usize)])
    })
    .with_result(Bytes)
    .mark_overflowing(),
    // The second argument of these is the number of the value's units in a day.
    define_integer("partition year", &[FirstArgument, Bigint], |row| Ok(count_months(row).div_euclid(12)))
        .mark_infallible(),
    define_integer("partition month", &[FirstArgument, Bigint], |row| Ok(count_months(row)))
        .mark_infallible(),
    define_integer("partition day", &[FirstArgument, Bigint], |row| Ok(count_days(row))).mark_infallible(),
    define_integer("partition hour", &[FirstArgument], |row| {
        Ok(row.get_integer(0).div_euclid(MICROSECONDS_PER_HOUR))
    })
    .mark_overflowing(),
    define_text("encode uuid", &[Text], encode_uuid).with_result(Bytes).mark_partial(),
    define_vectorized("draw batch tag", &[], Integer, draw_batch_tag).mark_volatile(),
];

/// Returns the shortest big-endian two's complement form of `value`.
pub fn encode_shortest_integer(value: i128) -> Vec<u8> {
    let redundant_bit_count = (value ^ (value >> 127)).leading_zeros() - 1;
    value.to_be_bytes()[redundant_bit_count as usize / 8..].to_vec()
}

/// MurmurHash3 for x86, with 32 bits and the seed 0.
fn compute_murmur3(bytes: &[u8]) -> u32 {
    let scramble = |word: u32| word.wrapping_mul(0xcc9e_2d51).rotate_left(15).wrapping_mul(0x1b87_3593);
    let (words, tail) = bytes.as_chunks();
    let mut hash = words.iter().fold(0u32, |hash, &word| {
        (hash ^ scramble(u32::from_le_bytes(word))).rotate_left(13).wrapping_mul(5).wrapping_add(0xe654_6b64)
    });
    hash ^= scramble(tail.iter().rfold(0, |word, &byte| word << 8 | u32::from(byte))) ^ bytes.len() as u32;
    hash = (hash ^ hash >> 16).wrapping_mul(0x85eb_ca6b);
    hash = (hash ^ hash >> 13).wrapping_mul(0xc2b2_ae35);
    hash ^ hash >> 16
}

fn find_bucket(row: &Row, bytes: &[u8]) -> i64 {
    i64::from((compute_murmur3(bytes) & i32::MAX as u32) % row.get_integer(1) as u32)
}

fn hash_integer(row: &Row) -> Result<i64> {
    Ok(find_bucket(row, &row.get_integer(0).to_le_bytes()))
}

fn hash_bytes(row: &Row) -> Result<i64> {
    Ok(find_bucket(row, row.get_bytes(0)))
}

fn truncate_integer(row: &Row, value: i128, min_value: i128) -> Result<i128> {
    let width = row.get_integer(1);
    let truncated = value - value.rem_euclid(width.into());
    if truncated < min_value {
        bail!(
            NumericOverflow,
            "the partition transform truncate[{width}] gives a value below the range of its column"
        );
    }
    Ok(truncated)
}

fn count_days(row: &Row) -> i64 {
    match row.get_integer(1) {
        1 => row.get_integer(0),
        _ => row.get_integer(0).div_euclid(MICROSECONDS_PER_DAY),
    }
}

fn count_months(row: &Row) -> i64 {
    let CivilDate { year, month, .. } = CivilDate::from_date(count_days(row) as i32);
    i64::from((year - 1970) * 12 + month - 1)
}

fn encode_uuid(row: &Row, writer: &mut TextWriter) -> Result<()> {
    let text = row.get_text(0);
    let digits = || text.chars().filter(|&character| character != '-');
    let value = digits().try_fold(0u128, |value, digit| Some(value << 4 | u128::from(digit.to_digit(16)?)));
    let value = value.filter(|_| digits().count() == UUID_DIGIT_COUNT);
    let build_error = || error!(InvalidText, "invalid input syntax for type uuid: \"{text:.64}\"");
    writer.push_bytes(&value.ok_or_else(build_error)?.to_be_bytes())
}

/// As the last sort key, it lets a range exchange divide a large partition, and keeps the rows of a batch together.
fn draw_batch_tag(call: &Call) -> Result<ArrayRef> {
    static CALL_COUNT: AtomicU16 = AtomicU16::new(0);
    Ok(Arc::new(Int32Array::from_value(i32::from(CALL_COUNT.fetch_add(1, Relaxed) % 1024), call.row_count)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_equal_those_of_the_iceberg_specification() {
        assert_eq!(compute_murmur3(&34i64.to_le_bytes()) as i32, 2_017_239_379);
        assert_eq!(compute_murmur3(&encode_shortest_integer(1420)) as i32, -500_754_589);
        assert_eq!(compute_murmur3(b"iceberg") as i32, 1_210_000_089);
        let encodings = [0, 127, 128, -128, -129].map(encode_shortest_integer);
        assert_eq!(encodings, [&[0][..], &[127], &[0, 128], &[128], &[255, 127]]);
    }
}
