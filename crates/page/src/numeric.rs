//! Arrays of [per-value `numeric`s](plimsoll_protocol::expr::build_numeric_type).

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, StructArray};
use arrow::datatypes::DataType;

use crate::MAX_INLINE_LENGTH;

/// An encoded `numeric` ends with its scale, in this many bytes. The bytes before them are its *key*: keys are equal
/// exactly if the numbers are, and have their order.
pub const NUMERIC_SCALE_BYTES: usize = 2;

/// Returns the encoded `values` as an array of `data_type`.
///
/// # Panics
/// If `data_type` is not a per-value `numeric`.
pub fn wrap_numeric_array(values: BinaryViewArray, data_type: &DataType) -> ArrayRef {
    let DataType::Struct(fields) = data_type else { panic!("{data_type} is not a per-value numeric") };
    let nulls = values.nulls().cloned();
    Arc::new(StructArray::new(fields.clone(), vec![Arc::new(values)], nulls))
}

/// The inverse of [`wrap_numeric_array`].
///
/// # Panics
/// If `array` is not of a per-value `numeric`.
pub fn unwrap_numeric_array(array: &dyn Array) -> BinaryViewArray {
    let (views, buffers, _) = array.as_struct().column(0).as_binary_view().clone().into_parts();
    // SAFETY: the views and buffers come from one valid array, and a struct has the length of its column.
    unsafe { BinaryViewArray::new_unchecked(views, buffers, array.nulls().cloned()) }
}

/// Returns each value of `array` without its scale. The result shares the data buffers.
pub fn build_numeric_keys(array: &dyn Array) -> ArrayRef {
    let (views, buffers, nulls) = unwrap_numeric_array(array).into_parts();
    let remove_scale = |&view: &u128| match view as u32 as usize {
        MAX_INLINE_LENGTH => (view & u128::MAX >> (8 * NUMERIC_SCALE_BYTES)) - NUMERIC_SCALE_BYTES as u128,
        length if length > MAX_INLINE_LENGTH + NUMERIC_SCALE_BYTES => view - NUMERIC_SCALE_BYTES as u128,
        _ => 0,
    };
    let views = views.iter().map(remove_scale).collect();
    // SAFETY: each view is empty, or is a prefix of a valid one. It is inline, and padded with zeros, exactly if that was.
    Arc::new(unsafe { BinaryViewArray::new_unchecked(views, buffers, nulls) })
}
