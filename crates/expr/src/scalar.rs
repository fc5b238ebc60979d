//! Conversion between [`Scalar`]s and Arrow arrays.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, BinaryViewBuilder, BooleanArray, Float64Array,
    IntervalMonthDayNanoArray, StringViewArray, new_null_array,
};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit};
use plimsoll_page::{Column, get_decoded_width, match_physical_type, match_values, wrap_tagged_array};
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::{Result, error};

use crate::kernels::numeric::get_encoded_values;
use crate::operand::build_primitive_array;
use crate::values::numeric::Numeric;

/// Builds an array of `data_type` that holds `scalars`.
pub fn build_array(scalars: &[Scalar], data_type: &DataType) -> Result<ArrayRef> {
    macro_rules! collect_values {
        ($collection:ty, $pattern:pat => $value:expr) => {
            scalars
                .iter()
                .map(|scalar| match scalar {
                    Scalar::Null => Ok(None),
                    $pattern => Ok(Some($value)),
                    other => Err(error!(Internal, "{other:?} is not a value of type {data_type}")),
                })
                .collect::<Result<$collection>>()?
        };
    }
    Ok(match data_type {
        DataType::Null => new_null_array(data_type, scalars.len()),
        DataType::Boolean => Arc::new(collect_values!(BooleanArray, Scalar::Boolean(value) => *value)),
        DataType::Float16 | DataType::Float32 | DataType::Float64 => {
            cast(&collect_values!(Float64Array, Scalar::Float(bits) => f64::from_bits(*bits)), data_type)?
        }
        DataType::Interval(IntervalUnit::MonthDayNano) => Arc::new(collect_values!(
            IntervalMonthDayNanoArray,
            Scalar::Interval { months, days, nanoseconds } =>
                IntervalMonthDayNano::new(*months, *days, *nanoseconds)
        )),
        // A builder's first block has 8 KiB, and an expression can have thousands of literals.
        DataType::Utf8View => Arc::new(collect_values!(StringViewArray, Scalar::Text(text) => text).gc()),
        DataType::BinaryView => {
            Arc::new(collect_values!(BinaryViewArray, Scalar::Binary(bytes) => bytes).gc())
        }
        DataType::Struct(_) => wrap_tagged_array(
            collect_values!(BinaryViewArray, Scalar::Binary(bytes) => bytes).gc(),
            data_type,
        ),
        _ => {
            // A vector of the 128-bit values would exceed what a plan reserves for each literal of a list.
            if let Some(other) =
                scalars.iter().find(|scalar| !matches!(scalar, Scalar::Null | Scalar::Integer(_)))
            {
                return Err(error!(Internal, "{other:?} is not a value of type {data_type}"));
            }
            let get_integer = |scalar: &Scalar| if let &Scalar::Integer(value) = scalar { value } else { 0 };
            let nulls = Some(scalars.iter().map(|scalar| *scalar != Scalar::Null).collect());
            match_physical_type!(data_type,
                Native => {
                    let values = scalars.iter().map(|scalar| get_integer(scalar) as Native).collect();
                    build_primitive_array::<Native>(values, nulls, data_type)
                },
                _ => unreachable!("string types are matched above"),
            )
        }
    })
}

/// Builds an array of `data_type`, which is a per-value `numeric`.
pub fn build_numeric_array(
    values: impl Iterator<Item = Result<Option<Numeric>>>,
    data_type: &DataType,
) -> Result<ArrayRef> {
    let (mut builder, mut bytes) = (BinaryViewBuilder::with_capacity(values.size_hint().0), Vec::new());
    for value in values {
        bytes.clear();
        let encoded = value?.map(|value| value.encode(&mut bytes)).transpose()?;
        builder.append_option(encoded.map(|()| &bytes));
    }
    Ok(wrap_tagged_array(builder.finish(), data_type))
}

/// Returns the value of `array` at `row`.
///
/// # Panics
/// If `row` is out of bounds, or the array is not of a type that plans may contain.
pub fn get_scalar(array: &dyn Array, row: usize) -> Scalar {
    let array = array.slice(row, 1);
    if array.logical_null_count() == 1 {
        return Scalar::Null;
    }
    match array.data_type() {
        DataType::Boolean => Scalar::Boolean(array.as_boolean().value(0)),
        DataType::Float16 | DataType::Float32 | DataType::Float64 => {
            let floats = cast(&array, &DataType::Float64).expect("every float widens to Float64");
            Scalar::Float(floats.as_primitive::<Float64Type>().value(0).to_bits())
        }
        DataType::Interval(IntervalUnit::MonthDayNano) => {
            let IntervalMonthDayNano { months, days, nanoseconds } =
                array.as_primitive::<IntervalMonthDayNanoType>().value(0);
            Scalar::Interval { months, days, nanoseconds }
        }
        DataType::Utf8View => Scalar::Text(array.as_string_view().value(0).to_owned()),
        DataType::Struct(_) => Scalar::Binary(get_encoded_values(&array).value(0).to_vec()),
        data_type => {
            let value_mask = match data_type.is_unsigned_integer() {
                true => (1 << (8 * get_decoded_width(data_type))) - 1,
                false => -1,
            };
            match_values!(Column::from_array(&array).values,
                integers => Scalar::Integer(Into::<i128>::into(integers[0]) & value_mask),
                strings => Scalar::Binary(strings.get_bytes(0).to_vec()),
            )
        }
    }
}
