//! Comparisons. As in PostgreSQL, the zeros are equal, NaN equals NaN and exceeds every other float, and
//! intervals compare by their length with 30-day months.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Datum};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp;
use arrow::datatypes::{DataType, IntervalMonthDayNano};
use plimsoll_page::build_value_keys;
use plimsoll_page::{MAX_INLINE_LENGTH, Strings, vectorize};
use plimsoll_protocol::expr::{Function, is_tagged_type};
use plimsoll_protocol::{Result, bail};

use super::bits::{pack_bits, retain_rows};
use crate::element::{Halves, Word, match_width};
use crate::operand::{Call, Kernel, Operand};
use crate::text_writer::TextBudget;
use crate::values::interval::Interval;

/// The two comparisons from which the others follow, by exchanging operands or negating the result.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Relation {
    Equal,
    Less,
}

impl Datum for Operand {
    fn get(&self) -> (&dyn arrow::array::Array, bool) {
        (&self.array, self.is_scalar)
    }
}

pub(crate) fn build_kernel(function: &Function) -> Result<Kernel> {
    let (relation, first, is_negated) = match function {
        Function::Equal | Function::IsNotDistinctFrom => (Relation::Equal, 0, false),
        Function::NotEqual | Function::IsDistinctFrom => (Relation::Equal, 0, true),
        Function::Less => (Relation::Less, 0, false),
        Function::GreaterOrEqual => (Relation::Less, 0, true),
        Function::Greater => (Relation::Less, 1, false),
        Function::LessOrEqual => (Relation::Less, 1, true),
        _ => bail!(Internal, "{function:?} is not a comparison"),
    };
    let nulls_match = matches!(function, Function::IsDistinctFrom | Function::IsNotDistinctFrom);
    Ok(Box::new(move |call| {
        let (left, right) = (&call.arguments[first], &call.arguments[1 - first]);
        let (mut bits, mut nulls) = (compare_operands(relation, left, right)?, call.combine_nulls());
        if nulls_match && let Some(both_valid) = nulls.take() {
            let either_valid = &left.get_validity(call.row_count) | &right.get_validity(call.row_count);
            bits = &(&bits & both_valid.inner()) | &!&either_valid;
        }
        Ok(Arc::new(BooleanArray::new(if is_negated { !&bits } else { bits }, nulls)))
    }))
}

/// Compares two operands of one type. The bit of a row with a NULL is arbitrary.
pub(crate) fn compare_operands(relation: Relation, left: &Operand, right: &Operand) -> Result<BooleanBuffer> {
    if is_tagged_type(left.get_type()) {
        return compare_operands(relation, &convert_to_keys(left)?, &convert_to_keys(right)?);
    }
    let compare_with_arrow = || {
        let result = if relation == Relation::Equal { cmp::eq(left, right) } else { cmp::lt(left, right) };
        Ok(result?.into_parts().0)
    };
    if left.get_type() == &DataType::Boolean {
        return compare_with_arrow();
    }
    if Strings::is_string_type(left.get_type()) {
        return match relation {
            Relation::Equal if right.is_scalar => Ok(find_equal_strings(left, right)),
            _ => compare_with_arrow(),
        };
    }
    let (left, right) = (convert_to_keys(left)?, convert_to_keys(right)?);
    Ok(match_width!(left.get_type(), Native => match relation {
        Relation::Equal => compare_values(&left, &right, Native::is_equal),
        Relation::Less => compare_values(&left, &right, Native::is_less),
    }))
}

/// The view of a short string identifies it. That of a long one starts with its length and prefix.
fn find_equal_strings(operand: &Operand, scalar: &Operand) -> BooleanBuffer {
    let (views, head) = (operand.get_values::<Halves>(), scalar.get_values::<Halves>()[0].low);
    if head as u32 as usize <= MAX_INLINE_LENGTH {
        return compare_values(operand, scalar, Halves::is_equal);
    }
    let candidates = vectorize!(pack_bits(views, views, move |view, _| view.low == head));
    let [strings, expected] = [operand, scalar]
        .map(|operand| Strings::try_from_array(&operand.array).expect("the type is a string type"));
    // The rows of one dictionary entry have the same view.
    let mut matching_location = None;
    retain_rows(&candidates, |row| {
        if matching_location != Some(views[row].high) && strings.get_bytes(row) == expected.get_bytes(0) {
            matching_location = Some(views[row].high);
        }
        matching_location == Some(views[row].high)
    })
}

/// Replaces floats and intervals by integers, and per-value `numeric`s by byte strings, that have the same order and equality.
pub(crate) fn convert_to_keys(operand: &Operand) -> Result<Operand> {
    let map_keys = |data_type: DataType, map: fn(&Call) -> Result<ArrayRef>| {
        let (arguments, row_count) = (std::slice::from_ref(operand), operand.array.len());
        let call = Call { arguments, row_count, data_type: &data_type, budget: &TextBudget::new(row_count) };
        Ok(Operand { array: map(&call)?, is_scalar: operand.is_scalar })
    };
    match operand.get_type() {
        DataType::Float32 => {
            map_keys(DataType::Int64, |call| call.map_total(|x: f32| get_float_key(x.into())))
        }
        DataType::Float64 => map_keys(DataType::Int64, |call| call.map_total(get_float_key)),
        DataType::Interval(_) => map_keys(DataType::Decimal128(38, 0), |call| {
            call.map_total(|interval: IntervalMonthDayNano| Interval::from(interval).get_total_microseconds())
        }),
        DataType::Struct(_) => Ok(Operand { array: build_value_keys(&operand.array), ..*operand }),
        _ => Ok(operand.clone()),
    }
}

#[inline(always)]
pub(crate) fn get_float_key(value: f64) -> i64 {
    let bits = (value + 0.0).to_bits() as i64;
    if value.is_nan() { i64::MAX } else { bits ^ ((bits >> 63) & i64::MAX) }
}

fn compare_values<T: Word>(
    left: &Operand,
    right: &Operand,
    compare: impl Fn(T, T) -> bool + Copy,
) -> BooleanBuffer {
    let (left_values, right_values) = (left.get_values::<T>(), right.get_values::<T>());
    let (first_left, first_right) = (left_values[0], right_values[0]);
    vectorize!(match (left.is_scalar, right.is_scalar) {
        (_, true) => pack_bits(left_values, left_values, move |left, _| compare(left, first_right)),
        (true, _) => pack_bits(right_values, right_values, move |right, _| compare(first_left, right)),
        _ => pack_bits(left_values, right_values, compare),
    })
}
