//! Comparisons. As in PostgreSQL, the zeros are equal, NaN equals NaN and exceeds every other float, and
//! intervals compare by their length with 30-day months.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Datum};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::compute::kernels::cmp;
use arrow::datatypes::{DataType, IntervalMonthDayNano};
use plimsoll_page::{Integer, match_physical_type, vectorize};
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::{Result, bail};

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
    let compare_with_arrow = || {
        let result = if relation == Relation::Equal { cmp::eq(left, right) } else { cmp::lt(left, right) };
        Ok(result?.into_parts().0)
    };
    if left.get_type() == &DataType::Boolean {
        return compare_with_arrow();
    }
    let (left, right) = (convert_to_keys(left)?, convert_to_keys(right)?);
    match_physical_type!(left.get_type(),
        Native => Ok(match relation {
            Relation::Equal => compare_values::<Native>(&left, &right, |left, right| left == right),
            Relation::Less => compare_values::<Native>(&left, &right, |left, right| left < right),
        }),
        _ => match (relation, get_inline_view(&right), left.array.as_string_view_opt()) {
            (Relation::Equal, Some(expected), Some(strings)) => {
                let views = strings.views();
                Ok(vectorize!(pack_bits(views, views, |view, _| view == expected)))
            }
            _ => compare_with_arrow(),
        },
    )
}

/// Returns the view of a text scalar that is short enough for the view to identify it.
fn get_inline_view(operand: &Operand) -> Option<u128> {
    let view = *operand.array.as_string_view_opt().filter(|_| operand.is_scalar)?.views().first()?;
    (view as u32 <= 12).then_some(view)
}

/// Replaces floats and intervals by integers that have the same order and equality.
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
        _ => Ok(operand.clone()),
    }
}

#[inline(always)]
pub(crate) fn get_float_key(value: f64) -> i64 {
    let bits = (value + 0.0).to_bits() as i64;
    if value.is_nan() { i64::MAX } else { bits ^ ((bits >> 63) & i64::MAX) }
}

#[inline(always)]
fn compare_values<T: Integer>(
    left: &Operand,
    right: &Operand,
    compare: impl Fn(T, T) -> bool,
) -> BooleanBuffer {
    let (left_values, right_values): (ScalarBuffer<T>, ScalarBuffer<T>) =
        (left.get_values(), right.get_values());
    let (first_left, first_right) = (left_values[0], right_values[0]);
    vectorize!(match (left.is_scalar, right.is_scalar) {
        (_, true) => pack_bits(&left_values, &left_values, |left, _| compare(left, first_right)),
        (true, _) => pack_bits(&right_values, &right_values, |right, _| compare(first_left, right)),
        _ => pack_bits(&left_values, &right_values, compare),
    })
}

/// Applies `test` to each pair of values, 64 rows at a time so that the comparisons vectorize.
#[inline(always)]
pub(crate) fn pack_bits<T: Copy>(left: &[T], right: &[T], test: impl Fn(T, T) -> bool) -> BooleanBuffer {
    let ((left_chunks, left_tail), (right_chunks, right_tail)) =
        (left.as_chunks::<64>(), right.as_chunks::<64>());
    let mut words = vec![0u64; left_chunks.len() + 1];
    for ((word, left), right) in words.iter_mut().zip(left_chunks).zip(right_chunks) {
        let mut flags = [0u8; 64];
        for index in 0..64 {
            flags[index] = u8::from(test(left[index], right[index]));
        }
        for (index, flags) in flags.as_chunks::<8>().0.iter().enumerate() {
            // The product gathers the low bit of each byte in its top byte.
            *word |= u64::from_le_bytes(*flags).wrapping_mul(0x0102_0408_1020_4080) >> 56 << (8 * index);
        }
    }
    for (index, (&left, &right)) in left_tail.iter().zip(right_tail).enumerate() {
        words[left_chunks.len()] |= u64::from(test(left, right)) << index;
    }
    BooleanBuffer::new(words.into(), 0, left.len())
}
