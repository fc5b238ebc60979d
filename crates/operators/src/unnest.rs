//! Turns the elements of arrays into rows.

use std::sync::Arc;

use arrow::array::{Array, Int64Array};
use arrow::datatypes::DataType;
use plimsoll_expr::nested::{ElementDecoder, Value};
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, get_decoded_width, unwrap_tagged_array};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::UnnestSpec;

use crate::pipeline::{Operator, Output};

pub struct Unnest {
    spec: UnnestSpec,
    element_types: Vec<DataType>,
    /// Strings do not count: those of the kept columns are shared, and the elements have at most those of the input batch.
    max_row_count: usize,
}

/// The output rows that are not yet emitted.
struct PendingRows<'a> {
    /// These two stay empty unless the output needs them. A position of 0 stands for NULL.
    input_rows: Vec<u32>,
    positions: Vec<i64>,
    elements: Vec<ElementDecoder<'a>>,
    row_count: usize,
}

impl Unnest {
    pub fn new(spec: &UnnestSpec, output_types: &[DataType]) -> Self {
        let row_bytes: usize = output_types.iter().map(get_decoded_width).sum();
        Self {
            spec: spec.clone(),
            element_types: output_types[spec.kept_columns.len()..][..spec.array_columns.len()].to_vec(),
            max_row_count: (MAX_BATCH_BYTES / (2 * row_bytes).max(1)).clamp(1, MAX_BATCH_ROWS),
        }
    }

    fn start_rows(&self) -> PendingRows<'_> {
        let elements =
            self.element_types.iter().map(|data_type| ElementDecoder::new(data_type, self.max_row_count));
        PendingRows {
            input_rows: Vec::new(),
            positions: Vec::new(),
            elements: elements.collect(),
            row_count: 0,
        }
    }

    fn emit_rows(&self, input: &Batch, rows: PendingRows, output: &mut dyn Output) -> Result<()> {
        let mut columns = input.select_columns(&self.spec.kept_columns).take_rows(&rows.input_rows)?.columns;
        columns.extend(rows.elements.into_iter().map(ElementDecoder::finish_array));
        if self.spec.has_position {
            let nulls =
                self.spec.is_outer.then(|| rows.positions.iter().map(|&position| position > 0).collect());
            columns.push(Arc::new(Int64Array::new(rows.positions.into(), nulls)));
        }
        let mut batches = Batch::new(columns, rows.row_count).split_to_limits().into_iter();
        batches.try_for_each(|batch| batch.check_row_size().and_then(|()| output.emit(batch)))
    }
}

impl Operator for Unnest {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        let arrays = Vec::from_iter(
            self.spec.array_columns.iter().map(|&column| unwrap_tagged_array(&batch.columns[column])),
        );
        let (mut rows, mut cursors) =
            (self.start_rows(), vec![Value::default().iterate_parts(); arrays.len()]);
        // `position` counts the elements of `row` that are taken.
        let (mut row, mut position) = (0, 0);
        while row < batch.row_count {
            let start = rows.row_count;
            for ((parts, array), elements) in cursors.iter_mut().zip(&arrays).zip(&mut rows.elements) {
                let mut remaining = match position == 0 && array.is_valid(row) {
                    true => Value::from_bytes(array.value(row)).iterate_parts(),
                    false => parts.clone(),
                };
                elements.push_parts(&mut remaining, self.max_row_count);
                (*parts, rows.row_count) = (remaining, rows.row_count.max(elements.get_row_count()));
            }
            let is_padding = self.spec.is_outer && position == 0 && rows.row_count == start;
            rows.row_count += usize::from(is_padding);
            for elements in &mut rows.elements {
                (elements.get_row_count()..rows.row_count)
                    .for_each(|_| elements.push_value(Value::default()));
            }
            if !self.spec.kept_columns.is_empty() {
                rows.input_rows.resize(rows.row_count, row as u32);
            }
            let positions = position..position + (rows.row_count - start) as i64;
            if self.spec.has_position {
                rows.positions.extend(positions.clone().map(|position| position + i64::from(!is_padding)));
            }
            (row, position) =
                if rows.row_count < self.max_row_count { (row + 1, 0) } else { (row, positions.end) };
            if rows.row_count == self.max_row_count {
                self.emit_rows(&batch, rows, output)?;
                rows = self.start_rows();
            }
        }
        self.emit_rows(&batch, rows, output)
    }
}
