//! Arrays of [tagged types](plimsoll_protocol::expr::build_tagged_type).

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, StructArray};
use arrow::datatypes::DataType;
use plimsoll_protocol::expr::{get_type_tag, is_numeric_type};

use crate::{MAX_INLINE_LENGTH, build_view};

/// An encoded `numeric` ends with its scale, in this many bytes.
pub const NUMERIC_SCALE_BYTES: usize = 2;

/// Returns the encoded `values` as an array of `data_type`.
///
/// # Panics
/// If `data_type` is not tagged.
pub fn wrap_tagged_array(values: BinaryViewArray, data_type: &DataType) -> ArrayRef {
    let DataType::Struct(fields) = data_type else { panic!("{data_type} is not a tagged type") };
    let nulls = values.nulls().cloned();
    Arc::new(StructArray::new(fields.clone(), vec![Arc::new(values)], nulls))
}

/// The inverse of [`wrap_tagged_array`].
///
/// # Panics
/// If `array` is not of a tagged type.
pub fn unwrap_tagged_array(array: &dyn Array) -> BinaryViewArray {
    let (views, buffers, _) = array.as_struct().column(0).as_binary_view().clone().into_parts();
    // SAFETY: the views and buffers come from one valid array, and a struct has the length of its column.
    unsafe { BinaryViewArray::new_unchecked(views, buffers, array.nulls().cloned()) }
}

/// Which part of a tagged value is its *key*. Keys are equal exactly if the values are, and have their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyLayout {
    Whole,
    /// All but the last [`NUMERIC_SCALE_BYTES`].
    BeforeScale,
    /// All that precedes the bytes of [`write_details`].
    BeforeDetails,
}

impl KeyLayout {
    pub fn from_type(data_type: &DataType) -> Self {
        match get_type_tag(data_type) {
            _ if is_numeric_type(data_type) => Self::BeforeScale,
            None | Some("json") => Self::Whole,
            Some(_) => Self::BeforeDetails,
        }
    }

    #[inline]
    pub fn get_key(self, value: &[u8]) -> &[u8] {
        match self {
            Self::Whole => value,
            Self::BeforeScale => &value[..value.len().saturating_sub(NUMERIC_SCALE_BYTES)],
            Self::BeforeDetails => split_details(value).0,
        }
    }
}

/// Ends a value, whose key is in `output`, with the `details` that tell it from equal values, and their length.
#[inline]
pub fn write_details(output: &mut Vec<u8>, details: &[u8]) {
    output.extend_from_slice(details);
    write_details_length(output, details.len());
}

/// Ends a value whose key and details are in `output`.
#[inline]
pub fn write_details_length(output: &mut Vec<u8>, length: usize) {
    if length >= u8::MAX.into() {
        output.extend_from_slice(&(length as u32).to_le_bytes());
    }
    output.push(length.min(u8::MAX.into()) as u8);
}

/// Returns the key and the details of a value that [`write_details`] ended. Both are empty for the placeholder of a NULL.
#[inline]
pub fn split_details(value: &[u8]) -> (&[u8], &[u8]) {
    let (content, length) = match value {
        &[ref content @ .., a, b, c, d, u8::MAX] => (content, u32::from_le_bytes([a, b, c, d]) as usize),
        [content @ .., length] => (content, (*length).into()),
        [] => (value, 0),
    };
    content.split_at(content.len().saturating_sub(length))
}

/// Returns the key of each value of a tagged array. The result shares the data buffers.
pub fn build_value_keys(array: &dyn Array) -> ArrayRef {
    let values = unwrap_tagged_array(array);
    let remove_scale = |&view: &u128| match view as u32 as usize {
        MAX_INLINE_LENGTH => (view & u128::MAX >> (8 * NUMERIC_SCALE_BYTES)) - NUMERIC_SCALE_BYTES as u128,
        length if length > MAX_INLINE_LENGTH + NUMERIC_SCALE_BYTES => view - NUMERIC_SCALE_BYTES as u128,
        _ => 0,
    };
    let remove_details = |(&view, value): (&u128, &[u8])| {
        build_view(value, split_details(value).0.len(), (view >> 64) as u32, (view >> 96) as usize)
    };
    let views = match KeyLayout::from_type(array.data_type()) {
        KeyLayout::Whole => return Arc::new(values),
        KeyLayout::BeforeScale => values.views().iter().map(remove_scale).collect(),
        KeyLayout::BeforeDetails => {
            values.views().iter().zip(values.bytes_iter()).map(remove_details).collect()
        }
    };
    let (_, buffers, nulls) = values.into_parts();
    // SAFETY: each view is empty, or is a prefix of a valid one. It is inline, and padded with zeros, exactly if it is short.
    Arc::new(unsafe { BinaryViewArray::new_unchecked(views, buffers, nulls) })
}
