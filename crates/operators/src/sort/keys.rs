//! Sort keys in a form whose signed integer order, or byte order, is PostgreSQL's order.

use std::cmp::Ordering;

use arrow::array::Array;
use arrow::datatypes::{DataType, IntervalUnit};
use plimsoll_page::{Batch, Column, Integer, Values, get_decoded_width, match_values, vectorize};
use plimsoll_protocol::expr::is_tagged_type;
use plimsoll_protocol::plan::SortKey;

use super::load_word;

#[derive(Clone)]
pub(crate) struct KeyColumn {
    pub column: Column,
    pub is_descending: bool,
    pub nulls_first: bool,
}

impl KeyColumn {
    /// Takes only the direction and the NULL ordering from `key`.
    pub fn new(array: &dyn Array, key: &SortKey) -> Self {
        Self {
            column: normalize_array(array),
            is_descending: key.is_descending,
            nulls_first: key.nulls_first,
        }
    }

    /// Returns a word for each row. A row with a smaller word sorts first.
    pub fn compute_prefixes(&self) -> Vec<u64> {
        let mut prefixes: Vec<u64> = match_values!(&self.column.values,
            integers => vectorize!(integers.iter().map(|&value| get_integer_prefix(value)).collect()),
            strings => (0..strings.iterate_lengths().count()).map(|row| load_word(strings.get_bytes(row))).collect(),
        );
        if self.is_descending {
            prefixes.iter_mut().for_each(|prefix| *prefix = !*prefix);
        }
        if let Some(nulls) = &self.column.nulls {
            (!nulls.inner())
                .set_indices()
                .for_each(|row| prefixes[row] = if self.nulls_first { 0 } else { u64::MAX });
        }
        prefixes
    }

    /// Applies the direction and the NULL ordering. `compare` is called only if neither value is NULL.
    #[inline(always)]
    pub fn orient(
        &self,
        row: usize,
        other: &Self,
        other_row: usize,
        compare: impl FnOnce() -> Ordering,
    ) -> Ordering {
        let ordering = match (self.column.is_valid(row), other.column.is_valid(other_row)) {
            (true, true) => compare(),
            (left, right) if self.nulls_first => return left.cmp(&right),
            (left, right) => return right.cmp(&left),
        };
        if self.is_descending { ordering.reverse() } else { ordering }
    }
}

#[inline(always)]
fn get_integer_prefix<T: Integer>(value: T) -> u64 {
    let word = match size_of::<T>() {
        16 => value.into().signum() as i64 * (value.into().unsigned_abs() as f64).to_bits() as i64,
        _ => value.to_word(),
    };
    (word ^ i64::MIN) as u64
}

/// Compares two values of the same physical type.
#[inline]
pub(crate) fn compare_values(left: &Values, left_row: usize, right: &Values, right_row: usize) -> Ordering {
    match (left, right) {
        (Values::I8(left), Values::I8(right)) => left[left_row].cmp(&right[right_row]),
        (Values::I16(left), Values::I16(right)) => left[left_row].cmp(&right[right_row]),
        (Values::I32(left), Values::I32(right)) => left[left_row].cmp(&right[right_row]),
        (Values::I64(left), Values::I64(right)) => left[left_row].cmp(&right[right_row]),
        (Values::I128(left), Values::I128(right)) => left[left_row].cmp(&right[right_row]),
        (Values::Strings(left), Values::Strings(right)) => {
            left.get_bytes(left_row).cmp(right.get_bytes(right_row))
        }
        _ => panic!("compared values differ in physical type"),
    }
}

pub(crate) fn normalize_keys(batch: &Batch, keys: &[SortKey]) -> Vec<KeyColumn> {
    keys.iter().map(|key| KeyColumn::new(&batch.columns[key.column], key)).collect()
}

/// Both zeros are equal, all NaNs are equal and above infinity, a month is 30 days, and a scale does not count.
pub(crate) fn normalize_array(array: &dyn Array) -> Column {
    let mut column = Column::from_comparison_keys(array).unwrap_or_else(|| Column::from_array(array));
    column.values = match (array.data_type(), column.values) {
        (DataType::Float32, Values::I32(bits)) => order_floats(&bits, f32::INFINITY.to_bits().into()),
        (DataType::Float64, Values::I64(bits)) => order_floats(&bits, f64::INFINITY.to_bits() as i64),
        (_, values) => values,
    };
    column
}

/// Converts sign and magnitude to two's complement. A magnitude above `infinity_bits` is a NaN.
fn order_floats<T: Integer>(bits: &[T], infinity_bits: i64) -> Values {
    let mut ordered = bits.to_vec();
    vectorize! {
        for value in &mut ordered {
            let magnitude = value.to_word() & T::MAX.to_word();
            let signed = if value.to_word() < 0 { -magnitude } else { magnitude };
            *value = if magnitude > infinity_bits { T::MAX } else { T::from_word(signed) };
        }
    }
    T::wrap_values(ordered)
}

/// Returns the bytes a row that [`normalize_keys`] keeps allocated.
pub(crate) fn get_normalized_row_bytes(types: &[DataType], keys: &[SortKey]) -> usize {
    let is_copied = |data_type: &&DataType| {
        data_type.is_floating()
            || is_tagged_type(data_type)
            || matches!(
                data_type,
                DataType::Null | DataType::Boolean | DataType::Interval(IntervalUnit::MonthDayNano)
            )
    };
    keys.iter().map(|key| &types[key.column]).filter(is_copied).map(get_decoded_width).sum()
}

#[inline(always)]
pub(crate) fn are_rows_equal(keys: &[KeyColumn], left: usize, right: usize) -> bool {
    keys.iter().all(|KeyColumn { column, .. }| match (column.is_valid(left), column.is_valid(right)) {
        (true, true) => match_values!(&column.values,
            integers => integers[left] == integers[right],
            strings => {
                // The low word of a view has the length and the prefix.
                let (left_view, right_view) = (strings.get_views()[left], strings.get_views()[right]);
                left_view == right_view
                    || left_view as u64 == right_view as u64 && strings.get_bytes(left) == strings.get_bytes(right)
            },
        ),
        (is_left_valid, is_right_valid) => is_left_valid == is_right_valid,
    })
}

#[inline]
pub(crate) fn compare_rows(
    left: &[KeyColumn],
    left_row: usize,
    right: &[KeyColumn],
    right_row: usize,
) -> Ordering {
    for (left, right) in left.iter().zip(right) {
        let compare = || compare_values(&left.column.values, left_row, &right.column.values, right_row);
        let ordering = left.orient(left_row, right, right_row, compare);
        if ordering.is_ne() {
            return ordering;
        }
    }
    Ordering::Equal
}
