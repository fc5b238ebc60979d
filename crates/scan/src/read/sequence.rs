//! A column whose values are computed from the positions of the rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use plimsoll_protocol::Result;
use plimsoll_protocol::scan::ScanColumn;

use super::selection::Selection;
use crate::types::convert_array;

pub struct SequenceReader<'a> {
    column: &'a ScanColumn,
    /// The value in the row group's first row.
    start: i64,
    step: i64,
    output: Vec<i64>,
}

impl<'a> SequenceReader<'a> {
    pub fn new(column: &'a ScanColumn, start: i64, step: i64) -> Self {
        Self { column, start, step, output: Vec::new() }
    }

    /// Appends the selected rows of the segment that starts at `first_row` to the output.
    pub fn append_rows(&mut self, first_row: u64, selection: &Selection) {
        let Self { start, step, .. } = *self;
        // The product can overflow although the value does not.
        let compute_value = |row: usize| start.wrapping_add(step.wrapping_mul(first_row as i64 + row as i64));
        self.output.reserve_exact(selection.get_count());
        selection.visit_ranges(|rows| self.output.extend(rows.map(compute_value)));
    }

    pub fn take_output(&mut self) -> Result<ArrayRef> {
        convert_array(Arc::new(Int64Array::from(std::mem::take(&mut self.output))), &self.column.data_type)
    }

    /// Returns the selected rows of the segment that starts at `first_row`.
    pub fn read_rows(&self, first_row: u64, selection: &Selection) -> Result<ArrayRef> {
        let mut reader = Self::new(self.column, self.start, self.step);
        reader.append_rows(first_row, selection);
        reader.take_output()
    }
}
