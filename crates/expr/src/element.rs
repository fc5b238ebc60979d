//! The fixed-width values that kernels loop over.

use std::mem::ManuallyDrop;

use arrow::buffer::Buffer;
use arrow::datatypes::ArrowNativeType;

/// A value in an Arrow buffer.
///
/// # Safety
/// The type has no padding, and every bit pattern is a valid value.
pub(crate) unsafe trait Element: Copy + Default {
    fn build_buffer(values: Vec<Self>) -> Buffer;
}

// SAFETY: Arrow requires the same of its native types.
unsafe impl<T: ArrowNativeType> Element for T {
    fn build_buffer(values: Vec<Self>) -> Buffer {
        Buffer::from_vec(values)
    }
}

/// A decimal or a string view as two words. Loops over these vectorize, as those over 128-bit integers do not.
#[derive(Clone, Copy, Default)]
#[repr(C, align(16))]
pub(crate) struct Halves {
    #[cfg(target_endian = "big")]
    pub high: i64,
    pub low: i64,
    #[cfg(target_endian = "little")]
    pub high: i64,
}

// SAFETY: the type is two integers without padding.
unsafe impl Element for Halves {
    fn build_buffer(values: Vec<Self>) -> Buffer {
        const { assert!(align_of::<Self>() == align_of::<i128>()) };
        let mut values = ManuallyDrop::new(values);
        // SAFETY: both types have the same size and alignment, and every bit pattern is an `i128`.
        Buffer::from_vec(unsafe {
            Vec::from_raw_parts(values.as_mut_ptr().cast::<i128>(), values.len(), values.capacity())
        })
    }
}

/// A signed integer of any width. No method branches.
pub(crate) trait Word: Element {
    fn from_word(word: i64) -> Self;
    /// Returns the low word, and whether it holds the whole value.
    fn to_word(self) -> (i64, bool);
    fn to_wide(self) -> i128;
    fn is_equal(self, other: Self) -> bool;
    fn is_less(self, other: Self) -> bool;
    fn select_value(condition: bool, if_true: Self, if_false: Self) -> Self;
}

macro_rules! implement_word {
    ($($native:ty),*) => {$(
        impl Word for $native {
            #[inline(always)]
            fn from_word(word: i64) -> Self {
                word as Self
            }

            #[inline(always)]
            fn to_word(self) -> (i64, bool) {
                (self.into(), true)
            }

            #[inline(always)]
            fn to_wide(self) -> i128 {
                self.into()
            }

            #[inline(always)]
            fn is_equal(self, other: Self) -> bool {
                self == other
            }

            #[inline(always)]
            fn is_less(self, other: Self) -> bool {
                self < other
            }

            #[inline(always)]
            fn select_value(condition: bool, if_true: Self, if_false: Self) -> Self {
                if_false ^ ((if_true ^ if_false) & -Self::from(condition))
            }
        }
    )*};
}
implement_word!(i8, i16, i32, i64);

impl Word for Halves {
    #[inline(always)]
    fn from_word(word: i64) -> Self {
        Self { low: word, high: word >> 63 }
    }

    #[inline(always)]
    fn to_word(self) -> (i64, bool) {
        (self.low, self.high == self.low >> 63)
    }

    #[inline(always)]
    fn to_wide(self) -> i128 {
        i128::from(self.high) << 64 | i128::from(self.low as u64)
    }

    #[inline(always)]
    fn is_equal(self, other: Self) -> bool {
        (self.low == other.low) & (self.high == other.high)
    }

    #[inline(always)]
    fn is_less(self, other: Self) -> bool {
        (self.high < other.high) | ((self.high == other.high) & ((self.low as u64) < other.low as u64))
    }

    #[inline(always)]
    fn select_value(condition: bool, if_true: Self, if_false: Self) -> Self {
        Self {
            low: i64::select_value(condition, if_true.low, if_false.low),
            high: i64::select_value(condition, if_true.high, if_false.high),
        }
    }
}

/// The low bits of `FLOAT_BIAS + x` hold the integer nearest to `x`.
const FLOAT_BIAS: f64 = (3u64 << 51) as f64;

/// Converts a word of magnitude below 2^51. Unlike `as`, this vectorizes on every instruction set.
#[inline(always)]
pub(crate) fn convert_to_float(word: i64) -> f64 {
    f64::from_bits(FLOAT_BIAS.to_bits().wrapping_add(word as u64)) - FLOAT_BIAS
}

/// Returns the integer nearest to a `value` of magnitude below 2^51.
#[inline(always)]
pub(crate) fn round_to_word(value: f64) -> i64 {
    (value + FLOAT_BIAS).to_bits().wrapping_sub(FLOAT_BIAS.to_bits()) as i64
}

/// Evaluates an expression with `$native` naming the [`Word`] that is as wide as a value or view of a `DataType`.
macro_rules! match_width {
    ($data_type:expr, $native:ident => $arm:expr) => {
        match_width!(@widths $data_type, $native => $arm, 1: i8, 2: i16, 4: i32, 8: i64, _: $crate::element::Halves)
    };
    (@widths $data_type:expr, $native:ident => $arm:expr, $($width:tt: $type:ty),*) => {
        match plimsoll_page::get_decoded_width($data_type) {
            $($width => {
                type $native = $type;
                $arm
            })*
        }
    };
}
pub(crate) use match_width;
