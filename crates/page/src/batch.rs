//! A set of rows in Arrow columns.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, BooleanArray, UInt32Array};
use arrow::compute::{concat, take};
use arrow::datatypes::DataType;
use plimsoll_protocol::Result;

use crate::{BUFFER_OVERHEAD_BYTES, RowFilter, Strings};

/// The most rows that an operator emits in one batch.
pub const MAX_BATCH_ROWS: usize = 8192;
/// The most decoded bytes that an operator emits in one batch, unless the batch is a single row.
pub const MAX_BATCH_BYTES: usize = 512 << 10;
/// The most decoded bytes in one row, and therefore in one value.
pub const MAX_ROW_BYTES: usize = 8 << 20;
/// How many copies of a row larger than a batch a task may hold at once.
pub const OVERSIZE_ROW_COPIES: usize = 6;
/// The memory of one array beyond its values.
pub const ARRAY_OVERHEAD_BYTES: usize = 256;

/// Returns the decoded bytes of one value, not counting the content of a string.
pub fn get_decoded_width(data_type: &DataType) -> usize {
    if Strings::is_string_type(data_type) { 16 } else { data_type.primitive_width().unwrap_or(1) }
}

#[derive(Clone, Debug)]
pub struct Batch {
    pub columns: Vec<ArrayRef>,
    pub row_count: usize,
}

impl Batch {
    /// # Panics
    /// If a column's length is not `row_count`.
    pub fn new(columns: Vec<ArrayRef>, row_count: usize) -> Self {
        assert!(
            columns.iter().all(|column| column.len() == row_count),
            "column length differs from row_count"
        );
        Self { columns, row_count }
    }

    /// Concatenates one or more batches of equal types.
    pub fn concatenate(batches: &[Batch]) -> Result<Self> {
        let columns = (0..batches[0].columns.len()).map(|index| {
            concat(&batches.iter().map(|batch| batch.columns[index].as_ref()).collect::<Vec<_>>())
        });
        Ok(Self::new(columns.collect::<Result<_, _>>()?, batches.iter().map(|batch| batch.row_count).sum()))
    }

    pub fn select_columns(&self, indexes: &[usize]) -> Self {
        Self::new(indexes.iter().map(|&index| self.columns[index].clone()).collect(), self.row_count)
    }

    pub fn slice(&self, rows: Range<usize>) -> Self {
        Self::new(
            self.columns.iter().map(|column| column.slice(rows.start, rows.len())).collect(),
            rows.len(),
        )
    }

    pub fn take_rows(&self, rows: &[u32]) -> Result<Self> {
        let indexes = UInt32Array::from(rows.to_vec());
        let columns = self.columns.iter().map(|column| take(column, &indexes, None));
        Ok(Self::new(columns.collect::<Result<_, _>>()?, rows.len()))
    }

    /// Keeps the rows for which `mask` is true.
    pub fn filter_rows(&self, mask: &BooleanArray) -> Result<Self> {
        let filter = RowFilter::new(mask, self.columns.len());
        let columns = self.columns.iter().map(|column| filter.filter_array(column));
        Ok(Self::new(columns.collect::<Result<_>>()?, filter.get_row_count()))
    }

    /// Copies the strings that the batch refers to, so that it no longer keeps larger buffers alive.
    pub fn compact(mut self) -> Self {
        for column in &mut self.columns {
            if let Some(compacted) = Strings::compact_array(column) {
                *column = compacted;
            }
        }
        self
    }

    /// Like [`Self::compact`], but copies the other values too, so that no buffer has spare capacity.
    pub fn copy_rows(&self) -> Result<Self> {
        self.take_rows(&Vec::from_iter(0..self.row_count as u32)).map(Self::compact)
    }

    /// Returns the capacity of the buffers that the batch keeps alive.
    pub fn get_buffer_bytes(&self) -> usize {
        self.columns.iter().map(|column| column.get_buffer_memory_size()).sum()
    }

    /// Returns all the heap that the batch keeps alive, given the heap's cost of a buffer of each capacity.
    pub fn measure_heap_bytes(&self, get_allocation_bytes: impl Fn(usize) -> usize) -> usize {
        let buffer_bytes = self.columns.iter().map(|array| {
            let data = array.to_data();
            (data.child_data().iter().chain([&data]))
                .flat_map(|data| data.buffers().iter().chain(data.nulls().map(|nulls| nulls.buffer())))
                .map(|buffer| get_allocation_bytes(buffer.capacity()) + BUFFER_OVERHEAD_BYTES)
                .sum::<usize>()
        });
        buffer_bytes.sum::<usize>() + self.get_overhead_bytes()
    }

    /// Returns the size of the rows if every string were copied, whatever buffers they share now.
    pub fn get_decoded_bytes(&self) -> usize {
        let string_bytes: usize = self.list_strings().iter().map(Strings::get_total_length).sum();
        self.row_count * self.get_fixed_row_bytes() + string_bytes
    }

    /// Returns an upper bound on the decoded bytes of one row.
    pub fn bound_row_bytes(&self) -> usize {
        self.get_fixed_row_bytes() + self.list_strings().iter().map(Strings::get_max_length).sum::<usize>()
    }

    /// Returns the decoded bytes of each row.
    pub fn compute_row_bytes(&self) -> Vec<usize> {
        let mut row_bytes = vec![self.get_fixed_row_bytes(); self.row_count];
        for strings in self.list_strings() {
            row_bytes.iter_mut().zip(strings.iterate_lengths()).for_each(|(sum, length)| *sum += length);
        }
        row_bytes
    }

    /// Splits the batch into non-empty slices within [`MAX_BATCH_ROWS`] and [`MAX_BATCH_BYTES`].
    pub fn split_to_limits(self) -> Vec<Self> {
        if (1..=MAX_BATCH_ROWS).contains(&self.row_count) && self.get_decoded_bytes() <= MAX_BATCH_BYTES {
            return vec![self];
        }
        let row_bytes = self.compute_row_bytes();
        let mut slices = Vec::new();
        let mut start = 0;
        while start < self.row_count {
            let (row_count, _) =
                Self::count_fitting_rows(row_bytes[start..].iter().copied(), MAX_BATCH_BYTES);
            slices.push(self.slice(start..start + row_count));
            start += row_count;
        }
        slices
    }

    /// Fails if the batch is one row that exceeds [`MAX_ROW_BYTES`].
    pub fn check_row_size(&self) -> Result<()> {
        if self.row_count == 1
            && let row_bytes = self.get_decoded_bytes()
            && row_bytes > MAX_ROW_BYTES
        {
            plimsoll_protocol::bail!(
                LimitExceeded,
                "a row of {row_bytes} bytes exceeds the row size limit of {MAX_ROW_BYTES} bytes"
            );
        }
        Ok(())
    }

    /// Returns the count and total size of the leading rows that fit in [`MAX_BATCH_ROWS`] and
    /// `limit_bytes`. The first row is always included.
    pub fn count_fitting_rows(row_bytes: impl Iterator<Item = usize>, limit_bytes: usize) -> (usize, usize) {
        let (mut row_count, mut total_bytes) = (0, 0);
        for bytes in row_bytes.take(MAX_BATCH_ROWS) {
            if row_count > 0 && total_bytes + bytes > limit_bytes {
                break;
            }
            (row_count, total_bytes) = (row_count + 1, total_bytes + bytes);
        }
        (row_count, total_bytes)
    }

    /// Returns the memory of the arrays beyond their values.
    pub fn get_overhead_bytes(&self) -> usize {
        ARRAY_OVERHEAD_BYTES * self.columns.len()
    }

    pub fn get_fixed_row_bytes(&self) -> usize {
        self.columns.iter().map(|column| get_decoded_width(column.data_type())).sum()
    }

    fn list_strings(&self) -> Vec<Strings> {
        self.columns.iter().filter_map(|column| Strings::try_from_array(column)).collect()
    }
}
