//! The rows of a segment that pass a filter, in the form that is cheapest to copy.

use std::borrow::Cow;
use std::ops::Range;

use bytemuck::Pod;
use plimsoll_page::vectorize;

use super::compress::compress_values;
use super::mask::Mask;

/// Reading one bit-packed value costs about as much as unpacking this many.
const MIN_SPARSE_ROW_DISTANCE: usize = 32;

#[derive(Clone)]
pub enum Selection {
    /// All of this many rows.
    All(usize),
    Mask(Mask),
    /// Ascending, and [sparse](is_sparse).
    Indexes(Vec<u32>),
}

/// Returns whether to read `selected_count` of `row_count` dictionary indexes one by one instead of unpacking all.
pub fn is_sparse(selected_count: usize, row_count: usize) -> bool {
    selected_count * MIN_SPARSE_ROW_DISTANCE <= row_count
}

impl Selection {
    pub fn select_all(row_count: usize) -> Self {
        Self::All(row_count)
    }

    pub fn from_mask(mask: &Mask) -> Self {
        match mask.count_set() {
            count if count == mask.get_length() => Self::All(count),
            count if is_sparse(count, mask.get_length()) => Self::Indexes(mask.list_indexes(true)),
            _ => Self::Mask(mask.clone()),
        }
    }

    pub fn get_count(&self) -> usize {
        match self {
            Self::All(count) => *count,
            Self::Mask(mask) => mask.count_set(),
            Self::Indexes(indexes) => indexes.len(),
        }
    }

    #[inline(always)]
    pub fn visit_ranges(&self, mut visit: impl FnMut(Range<usize>)) {
        match self {
            Self::All(count) => visit(0..*count),
            Self::Mask(mask) => mask.iterate_ranges().for_each(visit),
            Self::Indexes(indexes) => {
                indexes.iter().for_each(|&index| visit(index as usize..index as usize + 1))
            }
        }
    }

    /// Returns the selected bits of `mask`.
    pub fn select_bits(&self, mask: &Mask) -> Mask {
        match self {
            Self::All(_) => mask.clone(),
            Self::Mask(rows) => mask.select(rows),
            Self::Indexes(indexes) => Mask::test_values(indexes, |index| mask.get_bit(index as usize)),
        }
    }

    /// Translates rows to positions among the values of the set rows of `validity`, leaving out NULL rows.
    pub fn locate_values(&self, validity: &Mask) -> Self {
        match self {
            Self::All(_) => Self::All(validity.count_set()),
            Self::Mask(rows) => Self::Mask(rows.select(validity)),
            Self::Indexes(rows) => vectorize! {
                let rank = validity.build_rank();
                let valid_rows = rows.iter().map(|&row| row as usize).filter(|&row| validity.get_bit(row));
                Self::Indexes(valid_rows.map(|row| rank(row) as u32).collect())
            },
        }
    }
}

/// Selects one value for each of `rows`, from the values of the set rows of `validity`, of which there is at least
/// one. A NULL row gets the first value, so that one copy puts every value at its row.
#[derive(Clone, Copy)]
pub struct ValueSelection<'a> {
    pub rows: &'a Selection,
    pub validity: Option<&'a Mask>,
}

impl ValueSelection<'_> {
    fn is_identity(self) -> bool {
        matches!(self, Self { rows: Selection::All(_), validity: None })
    }

    /// Appends the selected values of `bytes`, each of which has 4 or 8 bytes.
    pub fn copy_values<T: Pod>(self, bytes: &[u8], output: &mut Vec<T>) {
        let read_value = |index: usize| {
            bytemuck::pod_read_unaligned::<T>(&bytes[index * size_of::<T>()..][..size_of::<T>()])
        };
        match (self.rows, self.validity) {
            (Selection::All(count), None) => vectorize! {
                let values = bytes[..count * size_of::<T>()].chunks_exact(size_of::<T>());
                output.extend(values.map(bytemuck::pod_read_unaligned::<T>))
            },
            (Selection::All(count), validity) => {
                compress_values(bytes, validity, &Mask::fill(true, *count), output)
            }
            (Selection::Mask(rows), validity) => compress_values(bytes, validity, rows, output),
            (Selection::Indexes(rows), None) => {
                output.extend(rows.iter().map(|&row| read_value(row as usize)))
            }
            (Selection::Indexes(rows), Some(validity)) => vectorize! {
                let rank = validity.build_rank();
                for row in rows.iter().map(|&row| row as usize) {
                    output.push(read_value(if validity.get_bit(row) { rank(row) } else { 0 }));
                }
            },
        }
    }

    pub fn select_indexes(self, indexes: &[u32]) -> Cow<'_, [u32]> {
        if self.is_identity() {
            return indexes.into();
        }
        // A constant capacity lets the heap reuse the buffer.
        let mut selected = Vec::with_capacity(self.rows.get_count().next_power_of_two());
        self.copy_values(bytemuck::cast_slice(indexes), &mut selected);
        selected.into()
    }

    /// Returns the position of each selected value, or `None` if all of the `value_count` values are selected in order.
    pub fn list_positions(self, value_count: usize) -> Option<Vec<u32>> {
        (!self.is_identity())
            .then(|| self.select_indexes(&Vec::from_iter(0..value_count as u32)).into_owned())
    }
}
