//! Sums of floats with no rounding, so that the result does not depend on the order of the terms.
//!
//! Every finite `f64` is an integer multiple of 2^-1074, so a sum is an integer in that unit. It is kept as
//! a 128-bit mantissa and a shift while that is enough, and as a 2,176-bit integer afterwards.
//!
//! A [`CompactSum`] is the same in 16 bytes, for sums that need at most 115 bits.
//!
//! As in IEEE 754, a sum is -0 until it has any other term.
//!
//! The serialized form is the flags (1 byte), the shift (2 bytes) and the mantissa in two's
//! complement, all little-endian.

use std::hint::select_unpredictable;

use arrow::datatypes::i256;
use num_bigint::{BigInt, Sign};
use num_traits::{ToPrimitive, Zero};

/// The exponent of the smallest positive `f64`.
pub const UNIT_EXPONENT: i64 = -1074;
/// Holds the largest `f64` (2,098 bits) added 2^64 times, and a sign.
const LIMB_COUNT: usize = 34;
const HAS_POSITIVE_INFINITY: u8 = 1;
const HAS_NEGATIVE_INFINITY: u8 = 2;
/// A NaN has the same effect as both infinities.
const HAS_NAN: u8 = HAS_POSITIVE_INFINITY | HAS_NEGATIVE_INFINITY;
/// Set by every finite term except -0.
const IS_NOT_NEGATIVE_ZERO: u8 = 4;

#[derive(Clone, Debug, Default)]
pub struct ExactSum {
    /// The finite terms total `(mantissa << shift) + limbs`.
    mantissa: i128,
    shift: u16,
    flags: u8,
    limbs: Option<Box<[u64; LIMB_COUNT]>>,
}

impl ExactSum {
    /// The largest result of [`Self::get_heap_bytes`], and a bound on the serialized size.
    pub const MAX_HEAP_BYTES: usize = 8 * LIMB_COUNT + 16;

    #[inline]
    pub fn add(&mut self, value: f64) {
        let Some((term, shift)) = split_float(value) else {
            self.flags |=
                if value.is_nan() { HAS_NAN } else { HAS_POSITIVE_INFINITY << (value.to_bits() >> 63) };
            return;
        };
        if is_negative_zero(value) {
            return;
        }
        self.flags |= IS_NOT_NEGATIVE_ZERO;
        let distance = shift.wrapping_sub(self.shift);
        match (distance <= 73).then(|| self.mantissa.checked_add(term << distance)).flatten() {
            Some(sum) => self.mantissa = sum,
            None => self.add_term(term, shift),
        }
    }

    /// Adds `term << shift` units. A `term` of 0 counts as +0.
    pub fn add_term(&mut self, term: i128, shift: u16) {
        self.flags |= IS_NOT_NEGATIVE_ZERO;
        if term == 0 {
            return;
        }
        let shift_left = |value: i128, distance: u16| {
            value.checked_shl(distance.into()).filter(|shifted| shifted >> distance == value)
        };
        let common_shift = if self.mantissa == 0 { shift } else { shift.min(self.shift) };
        let aligned = shift_left(self.mantissa, self.shift.saturating_sub(common_shift))
            .or((self.mantissa == 0).then_some(0));
        match aligned
            .zip(shift_left(term, shift - common_shift))
            .and_then(|(left, right)| left.checked_add(right))
        {
            Some(sum) => (self.mantissa, self.shift) = (sum, common_shift),
            None => add_to_limbs(self.limbs.get_or_insert_with(|| Box::new([0; LIMB_COUNT])), term, shift),
        }
    }

    /// Adds a sum that [`Self::serialize`] wrote.
    ///
    /// # Panics
    /// If `bytes` is shorter than a serialized sum.
    pub fn merge_serialized(&mut self, bytes: &[u8]) {
        let (flags, mut shift, mut mantissa) = split_serialized(bytes);
        self.flags |= flags;
        if flags & IS_NOT_NEGATIVE_ZERO == 0 {
            return;
        }
        while mantissa.len() > size_of::<i128>() {
            let (limb, rest) = mantissa.split_first_chunk().expect("more than 16 bytes remain");
            self.add_term(u64::from_le_bytes(*limb).into(), shift);
            (mantissa, shift) = (rest, shift + 64);
        }
        self.add_term(read_mantissa(mantissa), shift);
    }

    /// Appends the sum to `output`.
    pub fn serialize(&self, output: &mut Vec<u8>) {
        let Some(limbs) = &self.limbs else {
            let (bytes, length) = serialize_narrow(self.flags, self.shift, self.mantissa);
            return output.extend_from_slice(&bytes[..length]);
        };
        let mut total = **limbs;
        add_to_limbs(&mut total, self.mantissa, self.shift);
        write_serialized(self.flags, 0, total.map(u64::to_le_bytes).as_flattened(), output);
    }

    pub fn get_heap_bytes(&self) -> usize {
        if self.limbs.is_some() { Self::MAX_HEAP_BYTES } else { 0 }
    }
}

#[inline(always)]
pub fn is_negative_zero(value: f64) -> bool {
    value.to_bits() == (-0.0f64).to_bits()
}

pub(crate) fn is_sum_negative_zero(serialized: &[u8]) -> bool {
    split_serialized(serialized).0 == 0
}

/// Returns a finite `value` as `term << shift` units.
#[inline(always)]
fn split_float(value: f64) -> Option<(i128, u16)> {
    let bits = value.to_bits() as i64;
    let (exponent, fraction, sign) = ((bits >> 52) as u16 & 0x7ff, bits & ((1 << 52) - 1), bits >> 63);
    let magnitude = fraction | i64::from(exponent > 0) << 52;
    (exponent < 0x7ff).then_some((((magnitude ^ sign) - sign).into(), exponent.max(1) - 1))
}

/// A finite sum, as a mantissa above [`Self::LOW_BITS`] bits for a flag and the shift. All bits are 0 for an empty sum.
#[derive(Clone, Copy)]
pub struct CompactSum(pub i128);

impl CompactSum {
    const SHIFT_BITS: u32 = 12;
    const IS_NOT_NEGATIVE_ZERO: i128 = 1 << Self::SHIFT_BITS;
    const LOW_BITS: u32 = Self::SHIFT_BITS + 1;
    /// It also bounds an [`ExactSum`] that has no heap bytes.
    pub const MAX_SERIALIZED_BYTES: usize = 19;
    /// No sum has this shift. A value with it refuses every term, so it can mark other data.
    pub const INVALID_SHIFT: u16 = (1 << Self::SHIFT_BITS) - 1;
    /// The length of a new mantissa, which leaves room for both smaller and larger terms.
    const INITIAL_BITS: u16 = 80;

    #[inline(always)]
    pub fn get_shift(self) -> u16 {
        self.0 as u16 & Self::INVALID_SHIFT
    }

    /// Applies `try_add` to the sum without its flag, and sets the flag again unless all terms are -0.
    #[inline(always)]
    fn try_update(
        self,
        is_term_negative_zero: bool,
        try_add: impl FnOnce(Self) -> Option<Self>,
    ) -> Option<Self> {
        if self.get_shift() == Self::INVALID_SHIFT {
            return None;
        }
        let flag =
            self.0 & Self::IS_NOT_NEGATIVE_ZERO | i128::from(!is_term_negative_zero) << Self::SHIFT_BITS;
        Some(Self(try_add(Self(self.0 & !Self::IS_NOT_NEGATIVE_ZERO))?.0 | flag))
    }

    /// Returns `None` if the result does not fit, or is not finite.
    #[inline(always)]
    pub fn try_add(self, value: f64) -> Option<Self> {
        self.try_update(
            is_negative_zero(value),
            #[inline(always)]
            |sum| sum.try_add_unflagged(value),
        )
    }

    #[inline(always)]
    fn try_add_unflagged(self, value: f64) -> Option<Self> {
        let (term, shift) = split_float(value)?;
        let initial = i128::from(shift.saturating_sub(Self::INITIAL_BITS - f64::MANTISSA_DIGITS as u16));
        let sum = Self(self.0 | select_unpredictable(self.0 == 0, initial, 0));
        match select_unpredictable(term == 0, 0, u32::from(shift.wrapping_sub(sum.get_shift())))
            + Self::LOW_BITS
        {
            // One widening multiplication is quicker than a shift of 128 bits.
            distance @ ..=72 => sum
                .0
                .checked_add(i128::from((term as i64) << 10) * i128::from(1i64 << (distance - 10)))
                .map(Self),
            _ => None,
        }
        .or_else(|| self.try_align_and_add(term, shift))
    }

    /// Like [`Self::try_add`], for a serialized sum.
    #[inline]
    pub fn try_merge_serialized(self, bytes: &[u8]) -> Option<Self> {
        let (mantissa, shift) = parse_narrow(bytes)?;
        self.try_update(is_sum_negative_zero(bytes), |sum| sum.try_add_term_unflagged(mantissa, shift))
    }

    /// Like [`Self::try_add`], for `term << shift` units.
    #[inline]
    pub fn try_add_term(self, term: i128, shift: u16) -> Option<Self> {
        self.try_update(false, |sum| sum.try_add_term_unflagged(term, shift))
    }

    #[inline]
    fn try_add_term_unflagged(self, term: i128, shift: u16) -> Option<Self> {
        let free_bits = term.unsigned_abs().leading_zeros();
        let initial_shift = shift.min((shift + 128 - free_bits as u16).saturating_sub(Self::INITIAL_BITS));
        let sum = if self.0 == 0 && term != 0 { Self(initial_shift.into()) } else { self };
        let distance = u32::from(shift.wrapping_sub(sum.get_shift())) + Self::LOW_BITS;
        let total = (distance < free_bits).then(|| sum.0.checked_add(term << distance)).flatten();
        total.map(Self).or_else(|| self.try_align_and_add(term, shift))
    }

    fn try_align_and_add(self, term: i128, shift: u16) -> Option<Self> {
        let terms = [(self.0 >> Self::LOW_BITS, self.get_shift()), (term, shift)].map(|(mantissa, shift)| {
            let zero_count = mantissa.trailing_zeros() % 128;
            (mantissa >> zero_count, if mantissa == 0 { u32::MAX } else { u32::from(shift) + zero_count })
        });
        let get_end = |(mantissa, shift): (i128, u32)| {
            mantissa.unsigned_abs().checked_ilog2().map_or(0, |log| shift + log + 1)
        };
        let preferred_shift =
            get_end(terms[0]).max(get_end(terms[1])).saturating_sub(Self::INITIAL_BITS.into());
        let common_shift = terms[0].1.min(terms[1].1).min(preferred_shift);
        let [left, right] = terms.map(|(mantissa, shift)| match mantissa {
            0 => Some(0),
            _ => {
                let distance = shift - common_shift + Self::LOW_BITS;
                (distance < mantissa.unsigned_abs().leading_zeros()).then(|| mantissa << distance)
            }
        });
        let total = left?.checked_add(right?)?;
        Some(Self(if total == 0 { 0 } else { total | i128::from(common_shift) }))
    }

    fn get_flags(self) -> u8 {
        if self.0 & Self::IS_NOT_NEGATIVE_ZERO == 0 { 0 } else { IS_NOT_NEGATIVE_ZERO }
    }

    pub fn widen(self) -> ExactSum {
        ExactSum {
            mantissa: self.0 >> Self::LOW_BITS,
            shift: self.get_shift(),
            flags: self.get_flags(),
            limbs: None,
        }
    }

    /// Returns the serialized sum, padded, and its length.
    #[inline]
    pub fn serialize(self) -> ([u8; 32], usize) {
        serialize_narrow(self.get_flags(), self.get_shift(), self.0 >> Self::LOW_BITS)
    }
}

/// Like [`write_serialized`], without a loop. Returns padded bytes and their length.
#[inline]
fn serialize_narrow(flags: u8, shift: u16, mantissa: i128) -> ([u8; 32], usize) {
    let (zero_count, mut bytes) = (mantissa.trailing_zeros() % 128, [0; 32]);
    let mantissa = mantissa >> zero_count;
    bytes[0] = flags;
    bytes[1..3].copy_from_slice(&(shift + zero_count as u16).to_le_bytes());
    bytes[3..19].copy_from_slice(&mantissa.to_le_bytes());
    (bytes, 3 + (129 - (mantissa ^ mantissa >> 127).leading_zeros() as usize).div_ceil(8))
}

/// Reads up to 16 bytes of two's complement, as two words that may overlap.
#[inline]
fn read_mantissa(bytes: &[u8]) -> i128 {
    match (bytes.first_chunk(), bytes.last_chunk()) {
        (Some(&low), Some(&high)) => {
            i128::from(u64::from_le_bytes(low))
                | i128::from(i64::from_le_bytes(high)) << (8 * (bytes.len() - 8))
        }
        _ => {
            let sign = bytes.last().map_or(0, |&byte| i64::from(byte as i8) >> 63);
            bytes.iter().rev().fold(sign, |value, &byte| value << 8 | i64::from(byte)).into()
        }
    }
}

/// Returns the mantissa and the shift of a serialized sum that is finite and has at most 128 bits.
#[inline]
pub(crate) fn parse_narrow(bytes: &[u8]) -> Option<(i128, u16)> {
    let (flags, shift, mantissa) = split_serialized(bytes);
    (flags & HAS_NAN == 0 && mantissa.len() <= size_of::<i128>()).then(|| (read_mantissa(mantissa), shift))
}

/// Adds `term << shift` to an integer in two's complement.
fn add_to_limbs(limbs: &mut [u64; LIMB_COUNT], term: i128, shift: u16) {
    let offset = shift % 64;
    let low = u128::from(term as u64) << offset;
    let mut carry = ((term >> 64) << offset) + (low >> 64) as i128;
    let mut word = low as u64;
    for limb in limbs.iter_mut().skip(usize::from(shift / 64)) {
        let has_overflowed;
        (*limb, has_overflowed) = limb.overflowing_add(word);
        carry += i128::from(has_overflowed);
        if carry == 0 {
            break;
        }
        (word, carry) = (carry as u64, carry >> 64);
    }
}

/// Omits the mantissa's low zero bytes, and the high bytes that only repeat its sign.
fn write_serialized(flags: u8, shift: u16, mantissa: &[u8], output: &mut Vec<u8>) {
    let zero_count = mantissa.iter().take_while(|&&byte| byte == 0).count();
    let mut mantissa = &mantissa[zero_count..];
    while let [.., below, top] = mantissa
        && *top == (*below as i8 >> 7) as u8
    {
        mantissa = &mantissa[..mantissa.len() - 1];
    }
    output.push(flags);
    output.extend((shift + 8 * zero_count as u16).to_le_bytes());
    output.extend(mantissa);
}

fn split_serialized(bytes: &[u8]) -> (u8, u16, &[u8]) {
    (bytes[0], u16::from_le_bytes([bytes[1], bytes[2]]), &bytes[3..])
}

/// The value of a serialized sum.
pub(crate) enum SumValue {
    /// `mantissa << shift`, in units of `2^UNIT_EXPONENT`.
    Finite {
        mantissa: BigInt,
        shift: u16,
    },
    NonFinite(f64),
}

impl SumValue {
    pub fn parse(bytes: &[u8]) -> Self {
        let (flags, shift, mantissa) = split_serialized(bytes);
        match flags & HAS_NAN {
            0 => Self::Finite { mantissa: BigInt::from_signed_bytes_le(mantissa), shift },
            HAS_POSITIVE_INFINITY => Self::NonFinite(f64::INFINITY),
            HAS_NEGATIVE_INFINITY => Self::NonFinite(f64::NEG_INFINITY),
            _ => Self::NonFinite(f64::NAN),
        }
    }
}

/// Returns the float nearest to `numerator / denominator * 2^exponent`, for a positive `denominator`.
pub(crate) fn round_ratio(numerator: &BigInt, denominator: &BigInt, exponent: i64) -> f64 {
    if numerator.is_zero() {
        return 0.0;
    }
    let shift = 64 + denominator.bits() as i64 - numerator.bits() as i64;
    let (dividend, divisor) =
        (numerator.magnitude() << shift.max(0), denominator.magnitude() << (-shift).max(0));
    let quotient = &dividend / &divisor;
    let is_inexact = &quotient * &divisor != dividend;
    let quotient = quotient.to_u128().expect("the quotient has 64 or 65 bits") | u128::from(is_inexact);
    round_quotient(quotient, exponent - shift, numerator.sign() == Sign::Minus)
}

/// Like [`round_ratio`], without allocating. `numerator` must not be `i256::MIN`.
pub(crate) fn round_narrow_ratio(numerator: i256, denominator: u64, exponent: i64) -> f64 {
    let (low, high) = numerator.wrapping_abs().to_parts();
    let zero_count = if high == 0 { 128 + low.leading_zeros() } else { high.leading_zeros() };
    let Ok(zero_count) = u8::try_from(zero_count) else { return 0.0 };
    let (dropped_bits, dividend) = (numerator.wrapping_abs() << zero_count).to_parts();
    let (dividend, divisor) = (dividend as u128, u128::from(denominator));
    let quotient = dividend / divisor;
    let is_inexact = dropped_bits != 0 || quotient * divisor != dividend || quotient & 0xFF != 0;
    round_quotient(
        quotient >> 8 | u128::from(is_inexact),
        exponent + 136 - i64::from(zero_count),
        numerator.is_negative(),
    )
}

/// Rounds `quotient * 2^low_exponent`. `quotient` has 55 to 120 bits, the lowest of which is set if it is inexact.
fn round_quotient(quotient: u128, low_exponent: i64, is_negative: bool) -> f64 {
    let dropped_count = (i64::from(quotient.ilog2()) - 52).max(UNIT_EXPONENT - low_exponent);
    let dropped_bits = dropped_count.min(127);
    let is_odd = (quotient >> dropped_bits) & 1;
    let mantissa = (quotient + (1 << (dropped_bits - 1)) - 1 + is_odd) >> dropped_bits;
    // The mantissa's leading bit adds 1 to the exponent field, and a carry out of it adds another.
    let bits = (((low_exponent + dropped_count - UNIT_EXPONENT) as u128) << 52) + mantissa;
    let magnitude = f64::from_bits(bits.min(f64::INFINITY.to_bits().into()) as u64);
    if is_negative { -magnitude } else { magnitude }
}
