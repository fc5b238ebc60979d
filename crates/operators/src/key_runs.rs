//! Consecutive rows with equal keys, as sorted tables and the partition cache have. Only the first is looked up.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, NullArray};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use plimsoll_page::{Batch, Column, find_run_starts, list_run_indexes};

/// The leading rows that show whether a batch is worth searching.
const SAMPLE_ROW_COUNT: usize = 64;
const MIN_MEAN_RUN_LENGTH: usize = 2;

pub struct KeyRuns {
    /// The first row of each run. Only its key columns have values.
    pub first_rows: Batch,
    /// By row, whether it begins a run.
    pub is_start: BooleanBuffer,
}

impl KeyRuns {
    pub fn are_likely(batch: &Batch, keys: &[usize]) -> bool {
        batch.row_count >= SAMPLE_ROW_COUNT
            && !keys.is_empty()
            && select_first_rows(batch, keys, SAMPLE_ROW_COUNT).count_set_bits() * MIN_MEAN_RUN_LENGTH
                <= SAMPLE_ROW_COUNT
    }

    /// Neither `batch` nor `keys` may be empty.
    pub fn new(batch: &Batch, keys: &[usize]) -> Self {
        let is_start = select_first_rows(batch, keys, batch.row_count);
        let mask = BooleanArray::new(is_start.clone(), None);
        let first_keys =
            batch.select_columns(keys).filter_rows(&mask).expect("the mask has the batch's length");
        let run_count = first_keys.row_count;
        let mut columns = vec![Arc::new(NullArray::new(run_count)) as ArrayRef; batch.columns.len()];
        for (&key, array) in keys.iter().zip(first_keys.columns) {
            columns[key] = array;
        }
        Self { first_rows: Batch::new(columns, run_count), is_start }
    }

    /// Returns the index of each row's run.
    pub fn list_run_indexes(&self) -> ScalarBuffer<u32> {
        list_run_indexes(&self.is_start).into_parts().1
    }
}

/// Returns which of the leading `row_count` rows begin a run.
fn select_first_rows(batch: &Batch, keys: &[usize], row_count: usize) -> BooleanBuffer {
    let columns = keys.iter().map(|&key| Column::from_array(&batch.columns[key].slice(0, row_count)));
    columns
        .map(|column| find_run_starts(&column))
        .reduce(|left, right| &left | &right)
        .expect("there is a key")
}
