//! Consecutive rows with equal keys, as sorted tables and the partition cache have. Only the first is looked up.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanBufferBuilder, NullArray};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use plimsoll_page::{Batch, Column, find_run_starts, list_run_indexes, list_set_bits};

/// The leading rows that show whether a batch is worth searching.
const SAMPLE_ROW_COUNT: usize = 64;
const MIN_MEAN_RUN_LENGTH: usize = 2;

pub struct KeyRuns {
    /// The first row of each run. Only its key columns have values.
    pub first_rows: Batch,
    /// The index of each run's first row, followed by the row count.
    pub starts: Vec<u32>,
    is_start: BooleanBuffer,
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
        let mut starts = list_set_bits(&is_start);
        let run_count = starts.len();
        let mut columns = vec![Arc::new(NullArray::new(run_count)) as ArrayRef; batch.columns.len()];
        let first_keys = batch.select_columns(keys).take_rows(&starts).expect("the rows are in the batch");
        for (&key, array) in keys.iter().zip(first_keys.columns) {
            columns[key] = array;
        }
        starts.push(batch.row_count as u32);
        Self { first_rows: Batch::new(columns, run_count), starts, is_start }
    }

    /// Returns the index of each row's run.
    pub fn list_run_indexes(&self) -> ScalarBuffer<u32> {
        list_run_indexes(&self.is_start).into_parts().1
    }

    /// Repeats each run's bit for its rows.
    pub fn expand_mask(&self, mask: &BooleanBuffer) -> BooleanBuffer {
        let row_count = self.starts[mask.len()] as usize;
        let mut rows = BooleanBufferBuilder::new(row_count);
        for (first_run, end_run) in mask.set_slices() {
            rows.append_n(self.starts[first_run] as usize - rows.len(), false);
            rows.append_n(self.starts[end_run] as usize - rows.len(), true);
        }
        rows.append_n(row_count - rows.len(), false);
        rows.finish()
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
