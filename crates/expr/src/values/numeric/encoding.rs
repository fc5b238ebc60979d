//! The bytes of a [`Numeric`], which sort by value and then by scale. All fields are big-endian.
//!
//! | Bits | Field |
//! |---|---|
//! | 13 | The *class*: the sign and the exponent of the first digit, or zero, an infinity or NaN |
//! | 67 | The first 20 significant digits, padded with zeros on the right |
//! | 64 each | A *group* of 18 further digits, with the highest bit set. The last group is not 0 |
//! | 16 | The scale, which is less than the start of any group |
//!
//! A negative number has the ten's complement of its digits. An Arrow view holds a value without groups inline.

use num_bigint::{BigInt, BigUint, Sign};
use num_traits::{Signed, Zero};
use plimsoll_page::{MAX_INLINE_LENGTH, NUMERIC_SCALE_BYTES};
use plimsoll_protocol::Result;

use super::{Numeric, Value};
use crate::values::decimal::{Decimal, POWERS_OF_TEN, count_digits};
use crate::values::wide_decimal::{MAX_DIGITS, WideDecimal, check_digit_count, compute_power_of_ten};

const HEAD_DIGITS: usize = 20;
const HEAD_BITS: u32 = 67;
const HEAD_BYTES: usize = MAX_INLINE_LENGTH - NUMERIC_SCALE_BYTES;
const GROUP_DIGITS: usize = 18;
const GROUP_MARK: u64 = 1 << 63;
/// The head and one group hold every [`Decimal`].
const SMALL_DIGITS: usize = HEAD_DIGITS + GROUP_DIGITS;

const NEGATIVE_INFINITY_CLASS: i32 = 0;
const ZERO_CLASS: i32 = 1 << 12;
const INFINITY_CLASS: i32 = NAN_CLASS - 1;
const NAN_CLASS: i32 = 2 * ZERO_CLASS - 1;
/// The distance from [`ZERO_CLASS`] for the exponent 0.
const EXPONENT_BIAS: i32 = MAX_DIGITS + 1;
const _: () = assert!(ZERO_CLASS + EXPONENT_BIAS + MAX_DIGITS <= INFINITY_CLASS);

/// The inverse of each power of five, modulo 2^128.
const INVERSE_POWERS_OF_FIVE: [u128; SMALL_DIGITS + 1] = {
    let (mut inverses, mut exponent) = ([1u128; _], 1);
    while exponent < inverses.len() {
        inverses[exponent] = inverses[exponent - 1].wrapping_mul(u128::MAX / 5 * 4 + 1);
        exponent += 1;
    }
    inverses
};

#[inline(always)]
fn get_power(exponent: usize) -> u128 {
    POWERS_OF_TEN[exponent] as u128
}

/// Returns the class and the leading digits as one number.
#[inline(always)]
fn build_head(is_negative: bool, exponent: i32, digits: u128) -> u128 {
    let distance = exponent + EXPONENT_BIAS;
    ((ZERO_CLASS + if is_negative { -distance } else { distance }) as u128) << HEAD_BITS | digits
}

#[inline(always)]
fn split_head(head: u128) -> (i32, u128) {
    ((head >> HEAD_BITS) as i32, head & ((1 << HEAD_BITS) - 1))
}

/// Returns the exponent of the first digit. That of zero is below all others.
#[inline(always)]
fn get_exponent(class: i32) -> i32 {
    (class - ZERO_CLASS).abs() - EXPONENT_BIAS
}

fn write_head(output: &mut Vec<u8>, head: u128) {
    output.extend_from_slice(&head.to_be_bytes()[size_of::<u128>() - HEAD_BYTES..]);
}

impl Decimal {
    pub const MAX_ENCODED_BYTES: usize = MAX_INLINE_LENGTH + size_of::<u64>();

    /// Returns the `digit_count` digits of a value other than 0, padded to `width` and complemented if it is negative.
    #[inline(always)]
    fn pad_digits(self, digit_count: usize, width: usize) -> u128 {
        let padded = self.unscaled.wrapping_mul(POWERS_OF_TEN[width - digit_count]);
        (padded + (POWERS_OF_TEN[width] & (padded >> 127))) as u128
    }

    /// The inverse of [`Self::pad_digits`]. Returns `None` for a value that is no `Decimal`.
    #[inline(always)]
    fn from_padded_digits(class: i32, padded: u128, width: usize, scale: u16) -> Option<Self> {
        let digit_count = (get_exponent(class) + 1 + i32::from(scale)) as usize;
        if usize::from(scale) > SMALL_DIGITS {
            return None;
        }
        if digit_count > SMALL_DIGITS {
            return (class == ZERO_CLASS).then_some(Self::new(0, scale as i8));
        }
        let padded = padded as i128 - if class < ZERO_CLASS { POWERS_OF_TEN[width] } else { 0 };
        let unscaled = match width.checked_sub(digit_count) {
            // The division is exact, so a multiplication can replace it.
            Some(zero_count) => {
                (padded >> zero_count).wrapping_mul(INVERSE_POWERS_OF_FIVE[zero_count] as i128)
            }
            None => padded.wrapping_mul(POWERS_OF_TEN[digit_count - width]),
        };
        Some(Self::new(unscaled, scale as i8))
    }

    /// Returns the Arrow view of the encoded value, if `unscaled` has at most 20 digits.
    #[inline(always)]
    pub fn encode_inline(self) -> Option<u128> {
        let head = match count_digits(self.unscaled.unsigned_abs()) {
            0 => (ZERO_CLASS as u128) << HEAD_BITS,
            digit_count @ ..=HEAD_DIGITS => {
                let exponent = digit_count as i32 - 1 - i32::from(self.scale);
                build_head(self.unscaled < 0, exponent, self.pad_digits(digit_count, HEAD_DIGITS))
            }
            _ => return None,
        };
        Some((head << u16::BITS | self.scale as u128).swap_bytes() | MAX_INLINE_LENGTH as u128)
    }

    /// Decodes an Arrow view, if it holds a `Decimal` inline.
    #[inline(always)]
    pub fn decode_inline(view: u128) -> Option<Self> {
        if view as u32 != MAX_INLINE_LENGTH as u32 {
            return None;
        }
        let (class, padded) = split_head((view ^ MAX_INLINE_LENGTH as u128).swap_bytes() >> u16::BITS);
        Self::from_padded_digits(class, padded, HEAD_DIGITS, view.swap_bytes() as u16)
    }

    /// Appends at most [`Self::MAX_ENCODED_BYTES`].
    #[inline]
    pub fn encode(self, output: &mut Vec<u8>) {
        if let Some(view) = self.encode_inline() {
            return output.extend_from_slice(&view.to_le_bytes()[size_of::<u32>()..]);
        }
        let digit_count = count_digits(self.unscaled.unsigned_abs());
        let padded = self.pad_digits(digit_count, SMALL_DIGITS);
        let (digits, group) = (padded / get_power(GROUP_DIGITS), padded % get_power(GROUP_DIGITS));
        write_head(
            output,
            build_head(self.unscaled < 0, digit_count as i32 - 1 - i32::from(self.scale), digits),
        );
        if group != 0 {
            output.extend_from_slice(&(GROUP_MARK | group as u64).to_be_bytes());
        }
        output.extend_from_slice(&(self.scale as u16).to_be_bytes());
    }
}

impl WideDecimal {
    fn encode(&self, output: &mut Vec<u8>) -> Result<()> {
        let (mut digits, exponent) = self.list_digits();
        check_digit_count(self.scale.max(exponent + 1).into())?;
        if let Some(last_index) = digits.iter().rposition(|&digit| digit != 0) {
            if self.unscaled.is_negative() {
                digits[..=last_index].iter_mut().for_each(|digit| *digit = 9 - *digit);
                digits[last_index] += 1;
            }
            let tail_count = (last_index + 1).saturating_sub(HEAD_DIGITS).next_multiple_of(GROUP_DIGITS);
            digits.resize(HEAD_DIGITS + tail_count, 0);
            let join_digits =
                |digits: &[u8]| digits.iter().fold(0, |sum, &digit| 10 * sum + u128::from(digit));
            let (head, tail) = digits.split_at(HEAD_DIGITS);
            write_head(output, build_head(self.unscaled.is_negative(), exponent, join_digits(head)));
            for group in tail.chunks(GROUP_DIGITS) {
                output.extend_from_slice(&(GROUP_MARK | join_digits(group) as u64).to_be_bytes());
            }
        } else {
            write_head(output, (ZERO_CLASS as u128) << HEAD_BITS);
        }
        output.extend_from_slice(&(self.scale as u16).to_be_bytes());
        Ok(())
    }

    fn decode(class: i32, head: u128, groups: impl ExactSizeIterator<Item = u64>, scale: u16) -> Self {
        let width = (HEAD_DIGITS + GROUP_DIGITS * groups.len()) as i32;
        let padded =
            groups.fold(BigUint::from(head), |sum, group| sum * get_power(GROUP_DIGITS) as u64 + group);
        let mut padded = BigInt::from_biguint(Sign::Plus, padded);
        if padded.is_zero() {
            return Self::new(padded, scale.into());
        }
        if class < ZERO_CLASS {
            padded -= compute_power_of_ten(width);
        }
        Self::new(padded, width - 1 - get_exponent(class)).truncate(scale.into())
    }
}

impl Numeric {
    /// Bounds the length of an encoded value.
    pub const MAX_ENCODED_BYTES: usize =
        MAX_INLINE_LENGTH + size_of::<u64>() * (2 * MAX_DIGITS as usize - HEAD_DIGITS).div_ceil(GROUP_DIGITS);

    /// Appends the value's bytes. Fails if it has over 2,000 digits before or after the point.
    pub fn encode(&self, output: &mut Vec<u8>) -> Result<()> {
        let class = match &self.0 {
            Value::Small(value) => {
                value.encode(output);
                return Ok(());
            }
            Value::Wide(value) => return value.encode(output),
            Value::NegativeInfinity => NEGATIVE_INFINITY_CLASS,
            Value::Infinity => INFINITY_CLASS,
            Value::NaN => NAN_CLASS,
        };
        write_head(output, (class as u128) << HEAD_BITS);
        output.extend_from_slice(&[0; NUMERIC_SCALE_BYTES]);
        Ok(())
    }

    /// Returns the digits before and after the point of an encoded value, if it is finite.
    pub fn measure_encoded(bytes: &[u8]) -> Option<(i32, i32)> {
        let class = i32::from(u16::from_be_bytes(*bytes.first_chunk()?) >> (HEAD_BITS - u64::BITS));
        let integer_digit_count = (get_exponent(class) + 1).max(0);
        (NEGATIVE_INFINITY_CLASS < class && class < INFINITY_CLASS)
            .then_some((integer_digit_count, u16::from_be_bytes(*bytes.last_chunk()?).into()))
    }

    /// Returns an upper bound on the length of the text of an encoded value, which trailing zeros can make far longer.
    pub fn bound_text_bytes(bytes: &[u8]) -> usize {
        let count_bytes = |(integer_digit_count, scale)| (integer_digit_count + scale) as usize + "-0.".len();
        Self::measure_encoded(bytes).map_or("-Infinity".len(), count_bytes)
    }

    /// The inverse of [`Self::encode`].
    ///
    /// # Panics
    /// If `bytes` is shorter than any encoded value.
    pub fn decode(bytes: &[u8]) -> Self {
        let (key, scale) = bytes.split_last_chunk().expect("an encoded numeric ends with its scale");
        let (mut head, scale) = ([0; size_of::<u128>()], u16::from_be_bytes(*scale));
        head[size_of::<u128>() - HEAD_BYTES..].copy_from_slice(&key[..HEAD_BYTES]);
        let (class, head) = split_head(u128::from_be_bytes(head));
        let (groups, _) = key[HEAD_BYTES..].as_chunks();
        let read_group = |bytes: &[u8; 8]| u64::from_be_bytes(*bytes) & !GROUP_MARK;
        let small = match groups {
            [] => Decimal::from_padded_digits(class, head, HEAD_DIGITS, scale),
            [group] => {
                let padded = head * get_power(GROUP_DIGITS) + u128::from(read_group(group));
                Decimal::from_padded_digits(class, padded, SMALL_DIGITS, scale)
            }
            _ => None,
        };
        Self(match (small, class) {
            (Some(value), _) => Value::Small(value),
            (_, NEGATIVE_INFINITY_CLASS) => Value::NegativeInfinity,
            (_, INFINITY_CLASS) => Value::Infinity,
            (_, NAN_CLASS) => Value::NaN,
            _ => Value::Wide(WideDecimal::decode(class, head, groups.iter().map(read_group), scale)),
        })
    }
}
