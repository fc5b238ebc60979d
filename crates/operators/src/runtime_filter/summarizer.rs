//! Collects the values of an expression while there are few, and otherwise their bounds.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::Array;
use arrow::datatypes::DataType;
use parking_lot::Mutex;
use plimsoll_expr::{CompiledExpr, get_scalar};
use plimsoll_page::{Batch, Column};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Scalar};
use plimsoll_protocol::runtime_filter::{MAX_SUMMARY_TEXT_BYTES, MAX_SUMMARY_VALUES, ValueSummary};

use crate::pipeline::{Operator, Output};

/// Listing values is not vectorized, so a larger input gets only bounds.
const MAX_LISTED_ROWS: usize = 16 << 10;

pub struct Summarizer {
    operand: CompiledExpr,
    row_count: AtomicUsize,
    summary: Mutex<ValueSummary>,
}

impl Summarizer {
    /// `operand` computes no string, and is neither a float nor an interval.
    pub fn new(operand: &Expr, input_types: &[DataType]) -> Result<Self> {
        let operand = CompiledExpr::compile(operand, input_types)?;
        Ok(Self { operand, row_count: 0.into(), summary: Mutex::new(ValueSummary::EMPTY) })
    }

    pub fn take_summary(&self) -> ValueSummary {
        std::mem::replace(&mut self.summary.lock(), ValueSummary::Unknown)
    }
}

impl Operator for Summarizer {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        let is_listed = self.row_count.fetch_add(batch.row_count, Relaxed) < MAX_LISTED_ROWS;
        // The join raises the error, if it evaluates the operand for that row.
        let summary = self.operand.evaluate(&batch).map_or(ValueSummary::Unknown, |values| {
            is_listed.then(|| list_values(&values)).flatten().unwrap_or_else(|| find_range(&values))
        });
        self.summary.lock().merge(summary);
        output.emit(batch)
    }
}

fn list_values(array: &dyn Array) -> Option<ValueSummary> {
    let mut values = Vec::new();
    for row in 0..array.len() {
        match get_scalar(array, row) {
            value if value == Scalar::Null || values.contains(&value) => {}
            Scalar::Text(text) if text.len() > MAX_SUMMARY_TEXT_BYTES => return None,
            Scalar::Binary(bytes) if bytes.len() > MAX_SUMMARY_TEXT_BYTES => return None,
            _ if values.len() == MAX_SUMMARY_VALUES => return None,
            value => values.push(value),
        }
    }
    Some(ValueSummary::List(values))
}

fn find_range(array: &dyn Array) -> ValueSummary {
    if !array.data_type().is_primitive() || array.data_type().is_unsigned_integer() {
        return ValueSummary::Unknown;
    }
    let range = Column::from_array(array).compute_range();
    if range.min > range.max { ValueSummary::EMPTY } else { ValueSummary::Range(range.min, range.max) }
}
