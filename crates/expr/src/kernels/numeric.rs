//! Kernels for per-value `numeric`s. A row whose operands and result are small needs no [`Numeric`].

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use plimsoll_page::{unwrap_tagged_array, wrap_tagged_array};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Function, get_static_scale, is_numeric_type};

use crate::operand::{Call, Operand, build_primitive_array};
use crate::text_writer::TextWriter;
use crate::types::is_lossless_cast;
use crate::values::decimal::{Decimal, build_overflow_error};
use crate::values::numeric::Numeric;

/// Returns the encoded values of a per-value `numeric`. Only `array` tells which rows are NULL.
pub(crate) fn get_encoded_values(array: &dyn Array) -> &BinaryViewArray {
    array.as_struct().column(0).as_binary_view()
}

/// An operand that is a decimal or a per-value `numeric`.
struct Reader<'a> {
    operand: &'a Operand,
    /// The unscaled values of a decimal, or else the views.
    words: &'a [i128],
    decimal_scale: Option<i8>,
}

impl<'a> Reader<'a> {
    fn new(operand: &'a Operand) -> Self {
        let decimal_scale =
            if let DataType::Decimal128(_, scale) = operand.get_type() { Some(*scale) } else { None };
        Self { operand, words: operand.get_values(), decimal_scale }
    }

    #[inline(always)]
    fn read_small(&self, row: usize) -> Option<Decimal> {
        let word = self.words[self.operand.get_index(row)];
        match self.decimal_scale {
            Some(scale) => Some(Decimal::new(word, scale)),
            None => Decimal::decode_inline(word as u128),
        }
    }

    fn read_value(&self, row: usize) -> Numeric {
        match self.read_small(row) {
            Some(value) => Numeric::from_decimal(value.unscaled, value.scale),
            None => {
                Numeric::decode(get_encoded_values(&self.operand.array).value(self.operand.get_index(row)))
            }
        }
    }
}

/// Builds the result of a call. Each value must fit the call's type, and have its static scale if there is one.
pub(crate) enum NumericWriter<'a> {
    Decimals(Vec<i128>),
    Encoded(TextWriter<'a>),
}

impl<'a> NumericWriter<'a> {
    pub fn new(call: &Call<'a>) -> Self {
        match call.data_type {
            DataType::Decimal128(..) => Self::Decimals(Vec::with_capacity(call.row_count)),
            _ => Self::Encoded(TextWriter::new(call.row_count, call.budget)),
        }
    }

    #[inline(always)]
    fn write_small(&mut self, value: Decimal) -> Result<()> {
        match self {
            Self::Decimals(values) => values.push(value.unscaled),
            Self::Encoded(writer) => writer.write_small_numeric(value)?,
        }
        Ok(())
    }

    pub fn write_value(&mut self, value: &Numeric) -> Result<()> {
        match (value.to_small(), self) {
            (Some((unscaled, scale)), writer) => writer.write_small(Decimal::new(unscaled, scale)),
            (None, Self::Encoded(writer)) => writer.write_numeric(value),
            (None, Self::Decimals(_)) => Err(build_overflow_error()),
        }
    }

    pub fn finish(self, nulls: Option<NullBuffer>, data_type: &DataType) -> Result<ArrayRef> {
        match self {
            Self::Decimals(values) => Ok(build_primitive_array(values, nulls, data_type)),
            Self::Encoded(writer) => writer.finish(nulls, data_type),
        }
    }
}

/// Maps the first `N` arguments to a `numeric` of either representation. `general` computes the rows for which `small` returns `None`.
#[inline(always)]
pub(crate) fn map_numerics<const N: usize>(
    call: &Call,
    small: impl Fn([Decimal; N]) -> Option<Decimal>,
    general: &dyn Fn([Numeric; N]) -> Result<Numeric>,
) -> Result<ArrayRef> {
    let readers: [_; N] = std::array::from_fn(|index| Reader::new(&call.arguments[index]));
    let (nulls, mut writer) = (call.combine_nulls(), NumericWriter::new(call));
    for row in 0..call.row_count {
        let result = match nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            true => Some(Decimal::default()),
            false if let Some(operands) = read_small_operands(&readers, row) => small(operands),
            false => None,
        };
        match result {
            Some(result) => writer.write_small(result)?,
            None => writer.write_value(&general(readers.each_ref().map(|reader| reader.read_value(row)))?)?,
        }
    }
    writer.finish(nulls, call.data_type)
}

#[inline(always)]
fn read_small_operands<const N: usize>(readers: &[Reader; N], row: usize) -> Option<[Decimal; N]> {
    let mut operands = [Decimal::default(); N];
    for (operand, reader) in operands.iter_mut().zip(readers) {
        *operand = reader.read_small(row)?;
    }
    Some(operands)
}

pub(super) fn apply_operator(function: &Function, [left, right]: [Numeric; 2]) -> Result<Numeric> {
    match function {
        Function::Add => Ok(left.add(&right)),
        Function::Subtract => Ok(left.subtract(&right)),
        Function::Multiply => Ok(left.multiply(&right)),
        Function::Divide => left.divide(&right),
        _ => left.compute_remainder(&right),
    }
}

pub(super) fn compute_numerics(function: &Function, call: &Call) -> Result<ArrayRef> {
    let general = &|operands| apply_operator(function, operands);
    match function {
        Function::Add => map_numerics(call, |[left, right]| left.checked_add(right), general),
        Function::Subtract => map_numerics(call, |[left, right]| left.checked_add(right.negate()), general),
        Function::Multiply => map_numerics(call, |[left, right]| left.checked_multiply(right), general),
        Function::Divide => map_numerics(call, |[left, right]| left.checked_divide(right), general),
        Function::Remainder => map_numerics(call, |[left, right]| left.checked_remainder(right), general),
        _ => map_numerics(call, |[value]| Some(value.negate()), &|[value]| Ok(value.negate())),
    }
}

/// Casts a decimal or a per-value `numeric`. If the result's type has a static scale, the value is rounded to it.
pub(crate) fn cast_to_numeric(call: &Call) -> Result<ArrayRef> {
    let source = call.arguments[0].get_type();
    match get_static_scale(call.data_type).filter(|_| !is_lossless_cast(source, call.data_type)) {
        Some(scale) => {
            map_numerics(call, |[value]| value.checked_round(scale), &|[value]| Ok(value.round(scale)))
        }
        None if is_numeric_type(source) => {
            Ok(wrap_tagged_array(unwrap_tagged_array(&call.arguments[0].array), call.data_type))
        }
        None => map_numerics(call, |[value]| Some(value), &|[value]| Ok(value)),
    }
}
