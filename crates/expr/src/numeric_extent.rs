//! How many digits a set of `numeric`s has, and the plain Arrow type that holds all of them without rounding.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Decimal256Array, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, Decimal128Type, Decimal256Type, i256,
};
use num_bigint::BigInt;
use plimsoll_page::unwrap_tagged_array;
use plimsoll_protocol::expr::get_static_scale;
use plimsoll_protocol::{Result, error};

use crate::{Numeric, build_numeric_array};

/// The scale of a quotient from 1 to 9,999.
const USUAL_SCALE: i32 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NumericExtent {
    max_integer_digits: i32,
    /// `None` until there is a finite value.
    max_scale: Option<i32>,
    has_non_finite_value: bool,
}

impl NumericExtent {
    /// `bytes` may also be the content of a NULL, which is an encoded value or empty.
    #[inline]
    pub fn include_encoded(self, bytes: &[u8]) -> Self {
        if bytes.is_empty() {
            return self;
        }
        match Numeric::measure_encoded(bytes) {
            Some((integer_digits, scale)) => Self {
                max_integer_digits: self.max_integer_digits.max(integer_digits),
                max_scale: self.max_scale.max(Some(scale)),
                ..self
            },
            None => Self { has_non_finite_value: true, ..self },
        }
    }

    pub fn include_array(self, numerics: &dyn Array) -> Self {
        unwrap_tagged_array(numerics).iter().flatten().fold(self, Self::include_encoded)
    }

    /// Returns the digits that the finite values need at one scale.
    pub fn get_precision(self) -> i32 {
        self.max_integer_digits + self.max_scale.unwrap_or(0)
    }

    /// Returns a decimal type that holds every value exactly, or else `Utf8View`. The values have `numeric_type`.
    pub fn choose_plain_type(self, numeric_type: &DataType) -> DataType {
        let scale = self.max_scale.or(get_static_scale(numeric_type)).unwrap_or(USUAL_SCALE);
        match u8::try_from(self.max_integer_digits + scale).ok().filter(|_| !self.has_non_finite_value) {
            Some(..=DECIMAL128_MAX_PRECISION) => DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale as i8),
            Some(..=DECIMAL256_MAX_PRECISION) => DataType::Decimal256(DECIMAL256_MAX_PRECISION, scale as i8),
            _ => DataType::Utf8View,
        }
    }

    /// Returns the plain type, but `Utf8View` for `Decimal256`, which DuckDB reads as a float and Polars cannot read.
    pub fn choose_parquet_type(self, numeric_type: &DataType) -> DataType {
        match self.choose_plain_type(numeric_type) {
            DataType::Decimal256(..) => DataType::Utf8View,
            plain_type => plain_type,
        }
    }
}

/// Converts per-value `numerics` to `Utf8View`, or to the [plain type](NumericExtent::choose_plain_type) of an extent that
/// includes them.
pub fn convert_from_numerics(numerics: &dyn Array, plain_type: &DataType) -> Result<ArrayRef> {
    let encoded = unwrap_tagged_array(numerics);
    let values = encoded.iter().map(|bytes| bytes.map(Numeric::decode));
    Ok(match *plain_type {
        DataType::Decimal128(precision, scale) => {
            let decimals =
                values.map(|value| value.map(|value| value.to_decimal(precision, scale)).transpose());
            Arc::new(decimals.collect::<Result<Decimal128Array>>()?.with_data_type(plain_type.clone()))
        }
        DataType::Decimal256(_, scale) => {
            let decimals = values.map(|value| value.map(|value| convert_to_i256(&value, scale)).transpose());
            Arc::new(decimals.collect::<Result<Decimal256Array>>()?.with_data_type(plain_type.clone()))
        }
        _ => Arc::new(
            StringViewArray::from_iter(values.map(|value| value.map(|value| value.to_string()))).gc(),
        ),
    })
}

fn convert_to_i256(value: &Numeric, scale: i8) -> Result<i256> {
    let mut extended = [if value.is_negative() { u8::MAX } else { 0 }; size_of::<i256>()];
    let bytes = value.round(scale.into()).to_big().map(|(unscaled, _)| unscaled.to_signed_bytes_le());
    let bytes = (bytes.filter(|bytes| bytes.len() <= extended.len()))
        .ok_or_else(|| error!(NumericOverflow, "a numeric does not fit in a decimal of 256 bits"))?;
    extended[..bytes.len()].copy_from_slice(&bytes);
    Ok(i256::from_le_bytes(extended))
}

/// Converts text, integers or decimals to the per-value `numeric_type`. If that has a static scale, none may exceed it.
pub fn convert_to_numerics(array: &dyn Array, numeric_type: &DataType) -> Result<ArrayRef> {
    let read_value: &dyn Fn(usize) -> Result<Numeric> = match *array.data_type() {
        DataType::Utf8View => &|row| Numeric::parse(array.as_string_view().value(row)),
        DataType::Utf8 => &|row| Numeric::parse(array.as_string::<i32>().value(row)),
        DataType::Decimal128(_, scale) => {
            &move |row| Ok(Numeric::from_decimal(array.as_primitive::<Decimal128Type>().value(row), scale))
        }
        DataType::Decimal256(_, scale) => &move |row| {
            let bytes = array.as_primitive::<Decimal256Type>().value(row).to_le_bytes();
            Ok(Numeric::from_big(BigInt::from_signed_bytes_le(&bytes), scale.into()))
        },
        _ => {
            return convert_to_numerics(
                &cast(array, &DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0))?,
                numeric_type,
            );
        }
    };
    let static_scale = get_static_scale(numeric_type);
    let pad_value = |value: Numeric| static_scale.map(|scale| value.round(scale)).unwrap_or(value);
    let values =
        (0..array.len()).map(|row| array.is_valid(row).then(|| read_value(row).map(pad_value)).transpose());
    build_numeric_array(values, numeric_type)
}
