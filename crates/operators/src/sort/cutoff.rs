//! The filter of a top-N sort: rows that do not precede the N-th best row so far are dropped on arrival.

use arrow::array::BooleanArray;
use arrow::buffer::BooleanBuffer;
use plimsoll_expr::{pack_bits, retain_rows};
use plimsoll_page::{Batch, Integer, Values, match_values, vectorize};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::SortKey;

use super::keys::{KeyColumn, compare_rows, normalize_keys};

/// A cutoff is not reserved, so a longer key is not kept.
const MAX_CUTOFF_BYTES: usize = 4 << 10;

pub(super) struct Cutoff {
    /// One row.
    keys: Vec<KeyColumn>,
}

impl Cutoff {
    /// Copies the keys of the last row. Returns `None` if there are no keys or they are too long.
    pub fn try_from_last_row(batch: &Batch, keys: &[SortKey]) -> Result<Option<Self>> {
        let row = batch.take_rows(&[batch.row_count as u32 - 1])?;
        let key_columns: Vec<_> = keys.iter().map(|key| key.column).collect();
        let is_kept =
            !keys.is_empty() && row.select_columns(&key_columns).get_decoded_bytes() <= MAX_CUTOFF_BYTES;
        Ok(is_kept.then(|| Self { keys: normalize_keys(&row.compact(), keys) }))
    }

    pub fn precedes(&self, other: &Self) -> bool {
        compare_rows(&self.keys, 0, &other.keys, 0).is_lt()
    }

    /// Keeps the rows that sort strictly before the cutoff.
    pub fn filter_batch(&self, batch: &Batch, keys: &[SortKey]) -> Result<Batch> {
        let keys = normalize_keys(batch, keys);
        let candidates = self.select_candidates(&keys[0], batch.row_count);
        let selected = retain_rows(&candidates, |row| compare_rows(&keys, row, &self.keys, 0).is_lt());
        batch.filter_rows(&BooleanArray::new(selected, None))
    }

    /// Marks at least the rows whose first key does not sort after the cutoff's.
    fn select_candidates(&self, key: &KeyColumn, row_count: usize) -> BooleanBuffer {
        let bound = &self.keys[0].column;
        let candidates = match (&key.column.values, &bound.values) {
            _ if !bound.is_valid(0) => BooleanBuffer::new_unset(row_count),
            (Values::Strings(strings), Values::Strings(bound)) => {
                let prefixes: Vec<_> = (0..row_count).map(|row| strings.get_sort_prefix(row)).collect();
                select_within(&prefixes, bound.get_sort_prefix(0), key.is_descending)
            }
            (values, _) => match_values!(values,
                integers => select_within(integers, narrow_integer(bound.compute_range().min), key.is_descending),
                _ => unreachable!("the cutoff has the key's type"),
            ),
        };
        match (&key.column.nulls, key.nulls_first, bound.is_valid(0)) {
            (_, false, false) => BooleanBuffer::new_set(row_count),
            (Some(nulls), true, _) => &candidates | &!nulls.inner(),
            _ => candidates,
        }
    }
}

/// Returns the `T` with the value of `value`, which must be in its range.
fn narrow_integer<T: Integer>(value: i128) -> T {
    match size_of::<T>() {
        16 => bytemuck::pod_read_unaligned(&value.to_ne_bytes()),
        _ => T::from_word(value as i64),
    }
}

fn select_within<T: Copy + Ord>(values: &[T], bound: T, is_descending: bool) -> BooleanBuffer {
    vectorize!(pack_bits(values, values, move |value, _| if is_descending {
        value >= bound
    } else {
        value <= bound
    }))
}
