//! A column reduced to its physical representation, so that kernels specialize by width and not by type.

use std::hint::select_unpredictable;
use std::mem::MaybeUninit;
use std::ops::{BitXor, Range};
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BinaryViewArray, BooleanArray, NullArray, make_array, make_view,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowNativeType, DataType, Float32Type, Float64Type, IntervalMonthDayNanoType};
use plimsoll_protocol::expr::is_tagged_type;

use crate::simd::SINGLE_BITS;
use crate::{build_value_keys, unwrap_tagged_array, vectorize, wrap_tagged_array};

/// The longest string that an Arrow view holds inline.
pub const MAX_INLINE_LENGTH: usize = 12;

/// A copy of constant size needs no call. The next string overwrites its excess.
pub const STRING_COPY_BYTES: usize = 32;
/// The memory of one data buffer beyond its content: its header, and its entry in an array.
pub const BUFFER_OVERHEAD_BYTES: usize = 96;
const LENGTH_WORD: usize = if cfg!(target_endian = "little") { 0 } else { 3 };

/// By length, the bits of a string's leading bytes.
static INLINE_MASKS: [u128; MAX_INLINE_LENGTH + 1] = {
    let (mut masks, mut length) = ([0; _], 0);
    while length < masks.len() {
        masks[length] = (1 << (8 * length)) - 1;
        length += 1;
    }
    masks
};

mod private {
    pub trait Sealed {}
}

/// The signed integer of one physical width.
///
/// It is sealed because [`extend_from_words`] relies on `i128` being the only implementation over 8 bytes.
pub trait Integer:
    private::Sealed + ArrowNativeType + Ord + Into<i128> + BitXor<Output = Self> + bytemuck::Pod
{
    const MIN: Self;
    const MAX: Self;

    /// Sign-extends, or for `i128` truncates.
    fn to_word(self) -> i64;
    fn from_word(word: i64) -> Self;
    fn wrap_values(values: Vec<Self>) -> Values;
    fn unwrap_values(values: &Values) -> Option<&[Self]>;
}

macro_rules! implement_integer {
    ($($native:ty => $variant:ident),*) => {$(
        impl From<ScalarBuffer<$native>> for Values {
            fn from(buffer: ScalarBuffer<$native>) -> Self {
                Self::$variant(buffer)
            }
        }

        impl private::Sealed for $native {}

        impl Integer for $native {
            const MIN: Self = <$native>::MIN;
            const MAX: Self = <$native>::MAX;

            #[inline(always)]
            fn to_word(self) -> i64 {
                self as i64
            }

            #[inline(always)]
            fn from_word(word: i64) -> Self {
                word as Self
            }

            fn wrap_values(values: Vec<Self>) -> Values {
                Values::$variant(values.into())
            }

            fn unwrap_values(values: &Values) -> Option<&[Self]> {
                if let Values::$variant(values) = values { Some(values) } else { None }
            }
        }
    )*};
}
implement_integer!(i8 => I8, i16 => I16, i32 => I32, i64 => I64, i128 => I128);

/// Appends [`Integer::from_word`] of each word, with vector instructions even for `i128`.
#[inline(always)]
pub fn extend_from_words<T: Integer>(values: &mut Vec<T>, words: impl ExactSizeIterator<Item = i64>) {
    if size_of::<T>() <= 8 || cfg!(target_endian = "big") {
        return vectorize!(values.extend(words.map(T::from_word)));
    }
    values.reserve(words.len());
    let spare = values.spare_capacity_mut();
    // SAFETY: an `i128` has the size of two words, and at least their alignment.
    let halves = unsafe {
        std::slice::from_raw_parts_mut(spare.as_mut_ptr().cast::<MaybeUninit<[i64; 2]>>(), spare.len())
    };
    let count = vectorize!(
        halves.iter_mut().zip(words).map(|(halves, word)| halves.write([word, word >> 63])).count()
    );
    // SAFETY: `count` elements were just written.
    unsafe { values.set_len(values.len() + count) };
}

/// Values as bit patterns. Booleans are `I8`, and floats and unsigned integers are signed integers.
#[derive(Clone)]
pub enum Values {
    I8(ScalarBuffer<i8>),
    I16(ScalarBuffer<i16>),
    I32(ScalarBuffer<i32>),
    I64(ScalarBuffer<i64>),
    I128(ScalarBuffer<i128>),
    Strings(Strings),
}

/// Evaluates one expression for whichever integer buffer a [`Values`] holds, and another for strings.
#[macro_export]
macro_rules! match_values {
    ($values:expr, $integers:ident => $integer_arm:expr, $strings:pat => $string_arm:expr $(,)?) => {
        match $values {
            $crate::Values::I8($integers) => $integer_arm,
            $crate::Values::I16($integers) => $integer_arm,
            $crate::Values::I32($integers) => $integer_arm,
            $crate::Values::I64($integers) => $integer_arm,
            $crate::Values::I128($integers) => $integer_arm,
            $crate::Values::Strings($strings) => $string_arm,
        }
    };
}

/// Evaluates one expression with `$native` naming the [`Integer`] of a `DataType`, and another for strings.
#[macro_export]
macro_rules! match_physical_type {
    ($data_type:expr, $native:ident => $integer_arm:expr, _ => $string_arm:expr $(,)?) => {
        match ($crate::Strings::is_string_type($data_type), $crate::get_decoded_width($data_type)) {
            (true, _) => $string_arm,
            (_, 1) => {
                type $native = i8;
                $integer_arm
            }
            (_, 2) => {
                type $native = i16;
                $integer_arm
            }
            (_, 4) => {
                type $native = i32;
                $integer_arm
            }
            (_, 8) => {
                type $native = i64;
                $integer_arm
            }
            (_, 16) => {
                type $native = i128;
                $integer_arm
            }
            (_, width) => panic!("values of {width} bytes are not supported"),
        }
    };
}

#[derive(Clone)]
pub struct Column {
    /// The value of a NULL row is arbitrary.
    pub values: Values,
    /// `None` if no row is NULL.
    pub nulls: Option<NullBuffer>,
}

impl Column {
    /// # Panics
    /// If the array is not of a type that plans may contain.
    pub fn from_array(array: &dyn Array) -> Self {
        let values = match array.data_type() {
            DataType::Null => i8::wrap_values(vec![0; array.len()]),
            DataType::Boolean => i8::wrap_values(array.as_boolean().values().iter().map(i8::from).collect()),
            data_type => match_physical_type!(data_type,
                Native => {
                    assert!(data_type.is_primitive(), "columns of type {data_type} are not supported");
                    let data = array.to_data();
                    ScalarBuffer::<Native>::new(data.buffers()[0].clone(), data.offset(), data.len()).into()
                },
                _ => Values::Strings(Strings::try_from_array(array).expect("the type is a string type")),
            ),
        };
        Self { values, nulls: array.logical_nulls().filter(|nulls| nulls.null_count() > 0) }
    }

    /// Like [`Self::from_array`], but values that SQL considers equal get equal bit patterns:
    /// both zeros become 0.0, and every NaN becomes the same positive NaN.
    pub fn from_key_array(array: &dyn Array) -> Self {
        Self::normalize_floats(array, 0.0)
    }

    /// Like [`Self::from_key_array`], but -0.0 keeps its sign, as the argument of `min` or `max` must.
    pub fn from_extreme_array(array: &dyn Array) -> Self {
        Self::normalize_floats(array, -0.0)
    }

    /// Makes every NaN positive, and replaces each -0.0 by `zero`.
    fn normalize_floats(array: &dyn Array, zero: f32) -> Self {
        match array.data_type() {
            DataType::Float32 => Self::from_array(
                &array
                    .as_primitive::<Float32Type>()
                    .unary::<_, Float32Type>(|x| if x.is_nan() { f32::NAN } else { x + zero }),
            ),
            DataType::Float64 => Self::from_array(
                &array
                    .as_primitive::<Float64Type>()
                    .unary::<_, Float64Type>(|x| if x.is_nan() { f64::NAN } else { x + f64::from(zero) }),
            ),
            _ => Self::from_array(array),
        }
    }

    /// Returns what equal values of different representations share, and are ordered by: the key of a tagged value,
    /// or the nanoseconds of an interval, a month being 30 days. Returns `None` for other types.
    pub fn from_comparison_keys(array: &dyn Array) -> Option<Self> {
        const NANOSECONDS_PER_DAY: i128 = 86_400_000_000_000;
        if is_tagged_type(array.data_type()) {
            return Some(Self::from_array(&build_value_keys(array)));
        }
        let lengths = array.as_primitive_opt::<IntervalMonthDayNanoType>()?.values().iter().map(|interval| {
            (i128::from(interval.months) * 30 + i128::from(interval.days)) * NANOSECONDS_PER_DAY
                + i128::from(interval.nanoseconds)
        });
        Some(Self { values: i128::wrap_values(lengths.collect()), ..Self::from_array(array) })
    }

    /// # Panics
    /// If the values do not have the physical type of `data_type`.
    pub fn into_array(self, data_type: &DataType) -> ArrayRef {
        match (data_type, self.values) {
            (DataType::Null, Values::I8(values)) => Arc::new(NullArray::new(values.len())),
            (DataType::Boolean, Values::I8(values)) => {
                let bits = BooleanBuffer::collect_bool(values.len(), |row| values[row] != 0);
                Arc::new(BooleanArray::new(bits, self.nulls))
            }
            (_, values) => match_values!(values,
                integers => {
                    let builder = ArrayData::builder(data_type.clone()).len(integers.len()).nulls(self.nulls);
                    make_array(builder.add_buffer(integers.into_inner()).build().expect("widths match"))
                },
                strings => strings.into_array(data_type, self.nulls),
            ),
        }
    }

    #[inline]
    pub fn is_valid(&self, row: usize) -> bool {
        self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row))
    }

    pub fn has_nulls_in(&self, rows: Range<usize>) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| {
            nulls.buffer().count_set_bits_offset(nulls.offset() + rows.start, rows.len()) < rows.len()
        })
    }

    pub fn compute_range(&self) -> ValueRange {
        let nulls = self.nulls.as_ref();
        let (min, max) = match_values!(&self.values,
            integers => compute_bounds(integers, nulls),
            strings => compute_bounds(&strings.list_lengths(), nulls),
        );
        ValueRange { min, max, has_nulls: nulls.is_some() }
    }
}

fn compute_bounds<T: Integer>(values: &[T], nulls: Option<&NullBuffer>) -> (i128, i128) {
    // Comparisons of 128 bits do not vectorize, and most decimals need only 64.
    let is_narrow = || {
        vectorize! {
            let (halves, _) = bytemuck::cast_slice::<T, i64>(values).as_chunks::<2>();
            halves.iter().map(|&[low, high]| high ^ (low >> 63)).fold(0, |any, bits| any | bits) == 0
        }
    };
    if size_of::<T>() > 8 && cfg!(target_endian = "little") && is_narrow() {
        return fold_bounds(values, nulls, T::to_word);
    }
    fold_bounds(values, nulls, |value| value)
}

pub(crate) fn fold_bounds<T: Integer, Key: Integer>(
    values: &[T],
    nulls: Option<&NullBuffer>,
    get_key: impl Fn(T) -> Key + Copy,
) -> (i128, i128) {
    let empty = (Key::MAX, Key::MIN);
    let include = |(min, max): (Key, Key), key: Key| (min.min(key), max.max(key));
    let (min, max) = match nulls.map(|nulls| (nulls, nulls.valid_indices().next())) {
        None => vectorize!(values.iter().map(move |&value| get_key(value)).fold(empty, include)),
        Some((_, None)) => empty,
        Some((nulls, Some(valid_row))) => vectorize! {
            let (get_key, mut bounds) = (get_key, empty);
            let substitute = get_key(values[valid_row]);
            for (values, word) in values.chunks(64).zip(nulls.inner().bit_chunks().iter_padded()) {
                let select_key = |(&value, bit)| select_unpredictable(word & bit != 0, get_key(value), substitute);
                bounds = values.iter().zip(&SINGLE_BITS).map(select_key).fold(bounds, include);
            }
            bounds
        },
    };
    if min > max { (i128::MAX, i128::MIN) } else { (min.into(), max.into()) }
}

/// The bounds of a column's non-NULL values, or of its string lengths. It is empty if `min > max`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValueRange {
    pub min: i128,
    pub max: i128,
    pub has_nulls: bool,
}

impl ValueRange {
    pub const EMPTY: Self = Self { min: i128::MAX, max: i128::MIN, has_nulls: false };

    pub fn include(&mut self, other: &Self) {
        self.min = self.min.min(other.min);
        self.max = self.max.max(other.max);
        self.has_nulls |= other.has_nulls;
    }

    /// Returns a base and the bits that an offset from it needs, or `None` if a value exceeds 64 bits.
    pub fn get_base_and_width(&self) -> Option<(i64, u32)> {
        if self.min > self.max {
            return Some((0, 0));
        }
        let (min, max) = (i64::try_from(self.min).ok()?, i64::try_from(self.max).ok()?);
        Some((min, 64 - max.abs_diff(min).leading_zeros()))
    }
}

/// Text, binary or tagged values as Arrow views.
#[derive(Clone)]
pub struct Strings(BinaryViewArray);

impl Strings {
    pub fn is_string_type(data_type: &DataType) -> bool {
        matches!(data_type, DataType::Utf8View | DataType::BinaryView) || is_tagged_type(data_type)
    }

    pub fn try_from_array(array: &dyn Array) -> Option<Self> {
        match array.data_type() {
            DataType::Utf8View => Some(Self(array.as_string_view().clone().to_binary_view())),
            DataType::BinaryView => Some(Self(array.as_binary_view().clone())),
            other => is_tagged_type(other).then(|| Self(unwrap_tagged_array(array))),
        }
    }

    /// Returns a copy of a string array if its buffers are much larger than its content.
    pub(crate) fn compact_array(array: &dyn Array) -> Option<ArrayRef> {
        let strings = Self::try_from_array(array)?;
        // Concatenation keeps every buffer of its inputs, so even empty ones add up.
        let buffer_bytes: usize =
            strings.0.data_buffers().iter().map(|buffer| buffer.capacity() + BUFFER_OVERHEAD_BYTES).sum();
        (buffer_bytes > 2 * strings.0.total_buffer_bytes_used() + BUFFER_OVERHEAD_BYTES)
            .then(|| Self(strings.0.gc()).into_array(array.data_type(), array.nulls().cloned()))
    }

    #[inline]
    pub fn get_bytes(&self, row: usize) -> &[u8] {
        self.0.value(row)
    }

    pub fn get_data_buffers(&self) -> &[Buffer] {
        self.0.data_buffers()
    }

    pub fn get_views(&self) -> &[u128] {
        self.0.views()
    }

    /// Returns the row's view if it holds the whole string: the length, and the bytes padded with zeros.
    #[inline]
    pub fn get_inline_view(&self, row: usize) -> Option<u128> {
        Some(self.0.views()[row]).filter(|&view| view as u32 as usize <= MAX_INLINE_LENGTH)
    }

    /// Returns the first 4 bytes, padded with zeros, as an integer that never contradicts the strings' order.
    #[inline]
    pub fn get_sort_prefix(&self, row: usize) -> u32 {
        ((self.0.views()[row] >> 32) as u32).swap_bytes()
    }

    pub fn iterate_lengths(&self) -> impl Iterator<Item = usize> {
        self.iterate_lengths_in(0..self.0.len())
    }

    pub fn iterate_lengths_in(&self, rows: Range<usize>) -> impl Iterator<Item = usize> {
        self.0.views()[rows].iter().map(|&view| view as u32 as usize)
    }

    pub fn get_total_length(&self) -> usize {
        vectorize!(self.get_view_words().iter().map(|words| u64::from(words[LENGTH_WORD])).sum::<u64>())
            as usize
    }

    pub fn get_max_length(&self) -> usize {
        vectorize!(self.get_view_words().iter().fold(0, |max, words| words[LENGTH_WORD].max(max))) as usize
    }

    pub(crate) fn list_lengths(&self) -> Vec<i32> {
        let mut lengths = Vec::with_capacity(self.0.len());
        vectorize!(lengths.extend(self.get_view_words().iter().map(|words| words[LENGTH_WORD] as i32)));
        lengths
    }

    /// Loops over these vectorize, as those over 128-bit integers do not.
    #[inline(always)]
    fn get_view_words(&self) -> &[[u32; 4]] {
        bytemuck::cast_slice(self.get_views())
    }

    /// Returns the data buffers, followed by that of the views.
    pub(crate) fn list_buffers(&self) -> Vec<Buffer> {
        self.0.data_buffers().iter().chain([self.0.views().inner()]).cloned().collect()
    }

    fn attach_nulls(self, nulls: Option<NullBuffer>) -> BinaryViewArray {
        let (views, buffers, _) = self.0.into_parts();
        assert!(
            nulls.as_ref().is_none_or(|nulls| nulls.len() == views.len()),
            "nulls and views differ in length"
        );
        // SAFETY: the views and buffers come from one valid array, and the length of `nulls` matches.
        unsafe { BinaryViewArray::new_unchecked(views, buffers, nulls) }
    }

    /// # Safety
    /// Every string must be valid UTF-8.
    pub(crate) unsafe fn into_text_unchecked(self, nulls: Option<NullBuffer>) -> ArrayRef {
        // SAFETY: the caller guarantees it.
        Arc::new(unsafe { self.attach_nulls(nulls).to_string_view_unchecked() })
    }

    pub(crate) fn into_array(self, data_type: &DataType, nulls: Option<NullBuffer>) -> ArrayRef {
        let array = self.attach_nulls(nulls);
        if data_type == &DataType::BinaryView {
            return Arc::new(array);
        }
        if is_tagged_type(data_type) {
            return wrap_tagged_array(array, data_type);
        }
        let get_inline_bits = |&view: &u128| {
            let bits = (view >> 64) as u64 | view as u64 >> 32;
            if view as u32 as usize <= MAX_INLINE_LENGTH { bits } else { 0 }
        };
        let is_ascii = vectorize!(array.views().iter().map(get_inline_bits).fold(0, |any, bits| any | bits))
            & 0x8080_8080_8080_8080
            == 0
            && array.data_buffers().iter().all(|buffer| buffer.is_ascii());
        if is_ascii {
            // SAFETY: every inline and buffered byte is ASCII, so every string is valid UTF-8.
            Arc::new(unsafe { array.to_string_view_unchecked() })
        } else {
            Arc::new(array.to_string_view().expect("text values are valid UTF-8"))
        }
    }
}

/// Returns the view of `bytes[..length]`, which if it is long is also at `offset` in buffer `buffer_index`.
/// It is faster if `bytes` has at least 16.
#[inline(always)]
pub fn build_view(bytes: &[u8], length: usize, buffer_index: u32, offset: usize) -> u128 {
    let Some(&head) = bytes.first_chunk() else {
        return make_view(&bytes[..length], buffer_index, offset as u32);
    };
    let head = u128::from_le_bytes(head);
    let inline_content = head & INLINE_MASKS[length.min(MAX_INLINE_LENGTH)];
    let reference = u128::from(head as u32) | u128::from(buffer_index) << 32 | (offset as u128) << 64;
    length as u128 | select_unpredictable(length <= MAX_INLINE_LENGTH, inline_content, reference) << 32
}

/// Builds [`Strings`] by copying each value.
pub struct StringsBuilder {
    /// Each comes from [`build_view`], for bytes that are in `data` if they are not inline.
    pub(crate) views: Vec<u128>,
    pub(crate) data: Vec<u8>,
}

impl StringsBuilder {
    pub fn with_capacity(row_count: usize) -> Self {
        Self { views: Vec::with_capacity(row_count), data: Vec::new() }
    }

    /// Makes room for strings of `length` bytes in all.
    pub fn reserve_bytes(&mut self, length: usize) {
        self.data.reserve_exact(length + STRING_COPY_BYTES);
    }

    #[inline]
    pub fn push(&mut self, bytes: &[u8]) {
        self.push_prefix(bytes, bytes.len());
    }

    /// Appends `bytes[..length]`. It is faster if `bytes` has at least [`STRING_COPY_BYTES`].
    #[inline(always)]
    pub fn push_prefix(&mut self, bytes: &[u8], length: usize) {
        let (value, offset) = (&bytes[..length], self.data.len());
        if length > MAX_INLINE_LENGTH {
            let mut copied_bytes = 0;
            if let Some(block) = bytes.first_chunk::<STRING_COPY_BYTES>() {
                self.data.extend_from_slice(block);
                copied_bytes = STRING_COPY_BYTES;
            }
            if length > copied_bytes {
                self.data.extend_from_slice(&value[copied_bytes..]);
            }
            self.data.truncate(offset + length);
        }
        self.views.push(build_view(bytes, length, 0, offset));
    }

    /// # Panics
    /// If the strings total 2 GiB or more.
    pub fn finish(self) -> Values {
        Values::Strings(self.into_strings())
    }

    pub(crate) fn into_strings(mut self) -> Strings {
        assert!(i32::try_from(self.data.len()).is_ok(), "strings of one batch exceed 2 GiB");
        self.data.shrink_to_fit();
        // SAFETY: `build_view` gives each view its length, its zero-padded content or its prefix, and an
        // offset into buffer 0, which the assertion above keeps within 32 bits.
        let array =
            unsafe { BinaryViewArray::new_unchecked(self.views.into(), [Buffer::from_vec(self.data)], None) };
        Strings(array)
    }
}
