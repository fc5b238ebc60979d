//! Casts between floats and decimals through their digits. Arrow scales by a power of ten as a float, which alters
//! the digits after the 15th.

use std::fmt::Display;
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, DecimalType, Float32Type, Float64Type};
use arrow::error::{ArrowError, Result};

/// Fails on a value outside the range of `data_type`, and may drop decimals.
pub fn cast_array(array: &ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    use DataType::*;
    match (array.data_type(), data_type) {
        (Float32, &Decimal128(precision, scale @ 1..)) => {
            cast_to_decimals::<Float32Type>(array, precision, scale)
        }
        (Float64, &Decimal128(precision, scale @ 1..)) => {
            cast_to_decimals::<Float64Type>(array, precision, scale)
        }
        (&Decimal128(_, scale @ 1..), Float32) => cast_to_floats::<Float32Type>(array, scale),
        (&Decimal128(_, scale @ 1..), Float64) => cast_to_floats::<Float64Type>(array, scale),
        _ => cast_with_options(array, data_type, &CastOptions { safe: false, ..CastOptions::default() }),
    }
}

/// Uses the shortest digits that identify each float.
fn cast_to_decimals<T: ArrowPrimitiveType<Native: Display>>(
    array: &ArrayRef,
    precision: u8,
    scale: i8,
) -> Result<ArrayRef> {
    let width = scale as usize;
    let decimals = array.as_primitive::<T>().try_unary::<_, Decimal128Type, _>(|value| {
        let text = value.to_string();
        let (integer, fraction) = text.split_once('.').unwrap_or((&text, ""));
        let unscaled = format!("{integer}{fraction:0<width$.width$}").parse().ok();
        unscaled
            .filter(|&unscaled| Decimal128Type::is_valid_decimal_precision(unscaled, precision))
            .ok_or_else(|| ArrowError::CastError(format!("{text} is out of range")))
    })?;
    Ok(Arc::new(decimals.with_precision_and_scale(precision, scale)?))
}

fn cast_to_floats<T: ArrowPrimitiveType<Native: FromStr<Err: Display>>>(
    array: &ArrayRef,
    scale: i8,
) -> Result<ArrayRef> {
    let floats = array
        .as_primitive::<Decimal128Type>()
        .try_unary::<_, T, _>(|unscaled| format!("{unscaled}e-{scale}").parse());
    Ok(Arc::new(floats.map_err(|source| ArrowError::CastError(source.to_string()))?))
}
