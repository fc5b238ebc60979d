//! Batches whose columns stay in 32-bit codes, and whose filters only clear bits of a selection.
//!
//! The partition cache emits them. An operator that has no form on codes gets [`CodedBatch::materialize`]d rows.

mod column;
mod concatenation;
mod distinct;
mod kernels;

use std::ops::Range;

use arrow::buffer::BooleanBuffer;
use plimsoll_protocol::Result;

pub use self::column::{CodedColumn, Codes, Mapping};
pub use self::distinct::DistinctRows;
use self::kernels::count_bits;
pub use self::kernels::{expand_bits, gather_bits, gather_codes, select_code_range, set_code_bits};
use crate::{Batch, MAX_BATCH_BYTES, Strings, get_decoded_width};

/// Removing the unselected rows costs less than passing over them, if fewer than this fraction are selected.
const SPARSE_DIVISOR: usize = 2;

#[derive(Clone, Debug)]
pub struct CodedBatch {
    pub columns: Vec<CodedColumn>,
    /// It includes the unselected rows.
    pub row_count: usize,
    /// `None` selects all rows. An unselected row has arbitrary values, from which no result or error may arise.
    pub selection: Option<BooleanBuffer>,
}

impl From<Batch> for CodedBatch {
    fn from(batch: Batch) -> Self {
        Self::new(batch.columns.into_iter().map(CodedColumn::Array).collect(), batch.row_count)
    }
}

impl CodedBatch {
    /// # Panics
    /// If a column's length is not `row_count`.
    pub fn new(columns: Vec<CodedColumn>, row_count: usize) -> Self {
        assert!(
            columns.iter().all(|column| column.get_row_count() == row_count),
            "column length differs from row_count"
        );
        Self { columns, row_count, selection: None }
    }

    pub fn count_selected_rows(&self) -> usize {
        self.selection.as_ref().map_or(self.row_count, count_bits)
    }

    /// Returns the selection as a bitmap, even if it has all rows.
    pub fn get_selected_rows(&self) -> BooleanBuffer {
        self.selection.clone().unwrap_or_else(|| BooleanBuffer::new_set(self.row_count))
    }

    pub fn select_columns(&self, indexes: &[usize]) -> Self {
        self.replace_columns(indexes.iter().map(|&index| self.columns[index].clone()).collect())
    }

    /// Returns a batch of `columns` with the same selection.
    pub fn replace_columns(&self, columns: Vec<CodedColumn>) -> Self {
        Self { selection: self.selection.clone(), ..Self::new(columns, self.row_count) }
    }

    /// Unselects the rows whose bit in `rows` is clear.
    pub fn retain_rows(mut self, rows: &BooleanBuffer) -> Self {
        assert_eq!(rows.len(), self.row_count, "the length of rows differs from row_count");
        let rows = self.selection.map_or_else(|| rows.clone(), |selection| &selection & rows);
        self.selection = Some(rows).filter(|rows| count_bits(rows) < self.row_count);
        self
    }

    pub fn slice(&self, rows: Range<usize>) -> Self {
        Self {
            columns: self.columns.iter().map(|column| column.slice(rows.clone())).collect(),
            row_count: rows.len(),
            selection: self.selection.as_ref().map(|selection| selection.slice(rows.start, rows.len())),
        }
    }

    /// Returns slices of about equal length whose rows, at `row_bytes` each, fit in [`MAX_BATCH_BYTES`].
    pub fn split_rows(&self, row_bytes: usize) -> impl Iterator<Item = Self> {
        let slice_count = self.row_count.div_ceil((MAX_BATCH_BYTES / row_bytes.max(1)).max(1));
        let get_start = move |index: usize| index * self.row_count / slice_count;
        (0..slice_count).map(move |index| match slice_count {
            1 => self.clone(),
            _ => self.slice(get_start(index)..get_start(index + 1)),
        })
    }

    /// `rows` are indexes of selected or unselected rows. The result selects all its rows.
    pub fn take_rows(&self, rows: &[u32]) -> Self {
        Self::new(self.columns.iter().map(|column| column.take_rows(rows)).collect(), rows.len())
    }

    /// Removes the unselected rows. Codes stay codes.
    pub fn compact(self) -> Self {
        let Some(selection) = &self.selection else { return self };
        Self::new(CodedColumn::filter_columns(&self.columns, selection), count_bits(selection))
    }

    /// Removes the unselected rows if they are most of the batch.
    pub fn compact_if_sparse(self) -> Self {
        if self.count_selected_rows() < self.row_count / SPARSE_DIVISOR { self.compact() } else { self }
    }

    /// Replaces each column whose dictionary outnumbers its rows by an array, and copies sparse buffers of strings.
    pub fn release_unused_entries(mut self) -> Self {
        for column in &mut self.columns {
            if column.get_stored_array().is_some_and(|array| array.len() >= self.row_count) {
                let array = column.to_array();
                // Repeated strings would each be copied.
                let is_small = |strings: Strings| strings.get_total_length() <= MAX_BATCH_BYTES;
                let copy = Strings::try_from_array(&array)
                    .is_some_and(is_small)
                    .then(|| Strings::compact_array(&array));
                *column = CodedColumn::Array(copy.flatten().unwrap_or(array));
            }
        }
        self
    }

    /// Like [`Batch::measure_heap_bytes`], without the selection.
    pub fn measure_heap_bytes(&self, get_allocation_bytes: fn(usize) -> usize) -> usize {
        self.columns.iter().map(|column| column.measure_heap_bytes(get_allocation_bytes)).sum()
    }

    /// Returns an upper bound on the decoded bytes of one row. It passes over all entries of strings.
    pub fn bound_row_bytes(&self) -> usize {
        let strings =
            self.columns.iter().filter_map(|column| Strings::try_from_array(column.get_stored_array()?));
        let widths = self.columns.iter().map(|column| get_decoded_width(column.get_type()));
        widths.chain(strings.map(|strings| strings.get_max_length())).sum()
    }

    /// Returns the selected rows, however large they are.
    pub fn into_batch(self) -> Batch {
        let rows = self.compact();
        Batch::new(rows.columns.iter().map(CodedColumn::to_array).collect(), rows.row_count)
    }

    /// Emits the selected rows in order, as non-empty batches within the limits of [`Batch::split_to_limits`].
    pub fn materialize(self, emit: &mut dyn FnMut(Batch) -> Result<()>) -> Result<()> {
        let batch = self.compact();
        let types = || batch.columns.iter().map(CodedColumn::get_type);
        let has_strings = types().any(Strings::is_string_type);
        for rows in batch.split_rows(types().map(get_decoded_width).sum()) {
            let rows = rows.into_batch();
            if has_strings {
                // The strings of a join's build side are in buffers that are far larger than a batch.
                rows.split_to_limits().into_iter().try_for_each(|rows| emit(rows.compact()))?;
            } else {
                emit(rows)?;
            }
        }
        Ok(())
    }
}
