//! Turns the elements of arrays into rows.

use std::sync::Arc;

use arrow::array::{Array, Int64Array};
use arrow::datatypes::DataType;
use plimsoll_expr::nested::{Value, decode_values};
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, unwrap_tagged_array};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::UnnestSpec;

use crate::pipeline::{Operator, Output};

pub struct Unnest {
    spec: UnnestSpec,
    element_types: Vec<DataType>,
}

/// The output rows that are not yet emitted.
struct PendingRows<'a> {
    input_rows: Vec<u32>,
    /// 0 stands for NULL.
    positions: Vec<i64>,
    /// By array.
    elements: Vec<Vec<Value<'a>>>,
    byte_count: usize,
}

impl Unnest {
    pub fn new(spec: &UnnestSpec, output_types: &[DataType]) -> Self {
        Self {
            spec: spec.clone(),
            element_types: output_types[spec.kept_columns.len()..][..spec.array_columns.len()].to_vec(),
        }
    }

    fn emit_rows(&self, kept: &Batch, rows: &mut PendingRows, output: &mut dyn Output) -> Result<()> {
        if rows.input_rows.is_empty() {
            return Ok(());
        }
        let mut batch = kept.take_rows(&rows.input_rows)?;
        for (elements, data_type) in rows.elements.iter_mut().zip(&self.element_types) {
            batch.columns.push(decode_values(elements, data_type)?);
            elements.clear();
        }
        let nulls = self.spec.is_outer.then(|| rows.positions.iter().map(|&position| position > 0).collect());
        batch.columns.push(Arc::new(Int64Array::new(rows.positions.clone().into(), nulls)));
        rows.input_rows.clear();
        rows.positions.clear();
        rows.byte_count = 0;
        batch.check_row_size()?;
        output.emit(batch)
    }
}

impl Operator for Unnest {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        let kept = batch.select_columns(&self.spec.kept_columns);
        let arrays = Vec::from_iter(
            self.spec.array_columns.iter().map(|&column| unwrap_tagged_array(&batch.columns[column])),
        );
        let mut rows = PendingRows {
            input_rows: vec![],
            positions: vec![],
            elements: vec![vec![]; arrays.len()],
            byte_count: 0,
        };
        // For each array, its remaining elements and the current one.
        let mut cursors = vec![(Value::default().iterate_parts(), Value::default()); arrays.len()];
        for (row, kept_bytes) in kept.compute_row_bytes().into_iter().enumerate() {
            for ((parts, _), array) in
                cursors.iter_mut().zip(&arrays).filter(|(_, array)| array.is_valid(row))
            {
                *parts = Value::from_bytes(array.value(row)).iterate_parts();
            }
            for position in 1.. {
                let (mut has_element, mut row_bytes) = (false, kept_bytes + size_of::<i64>());
                for (parts, element) in &mut cursors {
                    *element = parts.next().inspect(|_| has_element = true).unwrap_or_default();
                    row_bytes += size_of::<Value>() + element.key.len() + element.details.len();
                }
                if !has_element && (position > 1 || !self.spec.is_outer) {
                    break;
                }
                if rows.byte_count + row_bytes > MAX_BATCH_BYTES || rows.input_rows.len() == MAX_BATCH_ROWS {
                    self.emit_rows(&kept, &mut rows, output)?;
                }
                rows.input_rows.push(row as u32);
                rows.positions.push(if has_element { position } else { 0 });
                rows.elements
                    .iter_mut()
                    .zip(&cursors)
                    .for_each(|(elements, (_, element))| elements.push(*element));
                rows.byte_count += row_bytes;
            }
        }
        self.emit_rows(&kept, &mut rows, output)
    }
}
