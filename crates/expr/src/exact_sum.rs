//! Sums of floats with no rounding, so that the result does not depend on the order of the terms.
//!
//! Every finite `f64` is an integer multiple of 2^-1074, so a sum is an integer in that unit. It is kept as
//! a 128-bit mantissa and a shift while that is enough, and as a 2,176-bit integer afterwards.
//!
//! The serialized form is the non-finite flags (1 byte), the shift (2 bytes) and the mantissa in two's
//! complement, all little-endian.

use num_bigint::{BigInt, Sign};
use num_traits::{ToPrimitive, Zero};

/// The exponent of the smallest positive `f64`.
pub(crate) const UNIT_EXPONENT: i64 = -1074;
/// Holds the largest `f64` (2,098 bits) added 2^64 times, and a sign.
const LIMB_COUNT: usize = 34;
const HAS_POSITIVE_INFINITY: u8 = 1;
const HAS_NEGATIVE_INFINITY: u8 = 2;
/// A NaN has the same effect as both infinities.
const HAS_NAN: u8 = HAS_POSITIVE_INFINITY | HAS_NEGATIVE_INFINITY;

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
        let bits = value.to_bits();
        let (exponent, fraction) = ((bits >> 52) as u16 & 0x7ff, (bits & ((1 << 52) - 1)) as i64);
        if exponent == 0x7ff {
            self.flags |= if value.is_nan() { HAS_NAN } else { HAS_POSITIVE_INFINITY << (bits >> 63) };
            return;
        }
        let magnitude = fraction | i64::from(exponent > 0) << 52;
        let (term, shift) =
            (i128::from(if value < 0.0 { -magnitude } else { magnitude }), exponent.max(1) - 1);
        let distance = shift.wrapping_sub(self.shift);
        match (distance <= 73).then(|| self.mantissa.checked_add(term << distance)).flatten() {
            Some(sum) => self.mantissa = sum,
            None => self.add_term(term, shift),
        }
    }

    /// Adds `term << shift`.
    fn add_term(&mut self, term: i128, shift: u16) {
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
        while mantissa.len() > size_of::<i128>() {
            let (limb, rest) = mantissa.split_first_chunk().expect("more than 16 bytes remain");
            self.add_term(u64::from_le_bytes(*limb).into(), shift);
            (mantissa, shift) = (rest, shift + 64);
        }
        let mut extended = [if mantissa.last().is_some_and(|&byte| byte >= 0x80) { 0xff } else { 0 }; 16];
        extended[..mantissa.len()].copy_from_slice(mantissa);
        self.add_term(i128::from_le_bytes(extended), shift);
    }

    /// Appends the sum to `output`.
    pub fn serialize(&self, output: &mut Vec<u8>) {
        let Some(limbs) = &self.limbs else {
            return write_serialized(self.flags, self.shift, &self.mantissa.to_le_bytes(), output);
        };
        let mut total = **limbs;
        add_to_limbs(&mut total, self.mantissa, self.shift);
        write_serialized(self.flags, 0, total.map(u64::to_le_bytes).as_flattened(), output);
    }

    pub fn get_heap_bytes(&self) -> usize {
        if self.limbs.is_some() { Self::MAX_HEAP_BYTES } else { 0 }
    }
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
        match split_serialized(bytes) {
            (0, shift, mantissa) => Self::Finite { mantissa: BigInt::from_signed_bytes_le(mantissa), shift },
            (HAS_POSITIVE_INFINITY, ..) => Self::NonFinite(f64::INFINITY),
            (HAS_NEGATIVE_INFINITY, ..) => Self::NonFinite(f64::NEG_INFINITY),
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
    let low_exponent = exponent - shift;
    let dropped_count = (i64::from(quotient.ilog2()) - 52).max(UNIT_EXPONENT - low_exponent);
    let dropped_bits = dropped_count.min(127);
    let is_odd = (quotient >> dropped_bits) & 1;
    let mantissa = (quotient + (1 << (dropped_bits - 1)) - 1 + is_odd) >> dropped_bits;
    // The mantissa's leading bit adds 1 to the exponent field, and a carry out of it adds another.
    let bits = (((low_exponent + dropped_count - UNIT_EXPONENT) as u128) << 52) + mantissa;
    let magnitude = f64::from_bits(bits.min(f64::INFINITY.to_bits().into()) as u64);
    if numerator.sign() == Sign::Minus { -magnitude } else { magnitude }
}
