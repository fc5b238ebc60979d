//! Sort keys in a form whose signed integer order, or byte order, is PostgreSQL's order.

use std::cmp::Ordering;

use arrow::array::{Array, AsArray};
use arrow::datatypes::{DataType, IntervalMonthDayNanoType, IntervalUnit};
use plimsoll_page::{Batch, Column, Integer, Values, get_decoded_width, match_values};
use plimsoll_protocol::plan::SortKey;

const NANOSECONDS_PER_DAY: i128 = 86_400_000_000_000;
const DAYS_PER_MONTH: i128 = 30;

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

    #[inline]
    fn compare_rows(&self, row: usize, other: &Self, other_row: usize) -> Ordering {
        let ordering = match (self.column.is_valid(row), other.column.is_valid(other_row)) {
            (true, true) => compare_values(&self.column.values, row, &other.column.values, other_row),
            (left, right) if self.nulls_first => return left.cmp(&right),
            (left, right) => return right.cmp(&left),
        };
        if self.is_descending { ordering.reverse() } else { ordering }
    }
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

/// Both zeros are equal, all NaNs are equal and above infinity, and a month is 30 days.
pub(crate) fn normalize_array(array: &dyn Array) -> Column {
    let mut column = Column::from_key_array(array);
    let data_type = array.data_type();
    if data_type.is_floating() {
        column.values = match_values!(&column.values, bits => order_floats(bits), _ => unreachable!());
    } else if let Some(intervals) = array.as_primitive_opt::<IntervalMonthDayNanoType>() {
        let durations = intervals.values().iter().map(|interval| {
            let day_count = i128::from(interval.months) * DAYS_PER_MONTH + i128::from(interval.days);
            day_count * NANOSECONDS_PER_DAY + i128::from(interval.nanoseconds)
        });
        column.values = i128::wrap_values(durations.collect());
    }
    column
}

fn order_floats<T: Integer>(bits: &[T]) -> Values {
    let order = |word: i64| T::from_word(word ^ (word >> 63 & T::MAX.to_word()));
    T::wrap_values(bits.iter().map(|bits| order(bits.to_word())).collect())
}

/// Returns the bytes a row that [`normalize_keys`] keeps allocated.
pub(crate) fn get_normalized_row_bytes(types: &[DataType], keys: &[SortKey]) -> usize {
    let is_copied = |data_type: &&DataType| {
        data_type.is_floating()
            || matches!(
                data_type,
                DataType::Null | DataType::Boolean | DataType::Interval(IntervalUnit::MonthDayNano)
            )
    };
    keys.iter().map(|key| &types[key.column]).filter(is_copied).map(get_decoded_width).sum()
}

#[inline]
pub(crate) fn compare_rows(
    left: &[KeyColumn],
    left_row: usize,
    right: &[KeyColumn],
    right_row: usize,
) -> Ordering {
    for (left, right) in left.iter().zip(right) {
        let ordering = left.compare_rows(left_row, right, right_row);
        if ordering.is_ne() {
            return ordering;
        }
    }
    Ordering::Equal
}
