//! Evaluation of whole batches within bounded memory.
//!
//! A batch is evaluated in slices. The compiled tree gives the fixed-width bytes that a row needs, which
//! decides the first slice size. The size of computed strings is not known in advance: a slice whose strings
//! pass their budget is abandoned before the allocation, and retried at half the size. A single row is
//! retried with twice the budget, for which the caller must provide scratch.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, new_empty_array};
use arrow::datatypes::DataType;
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, get_decoded_width};
use plimsoll_protocol::expr::{ColumnReference, Expr, Scalar};
use plimsoll_protocol::{ErrorKind, Result, bail};

use crate::MAX_ROW_BYTES;
use crate::evaluator::{Input, Node, count_peak_row_bytes};
use crate::operand::concatenate_arrays;
use crate::scalar::get_scalar;
use crate::text_writer::{BATCH_BUDGET_BYTES, ROW_BUDGET_BYTES, TextBudget, count_buffer_bytes};

/// Provides the given bytes for the strings that one row computes, or else fails, which ends the evaluation.
/// It is called only if they exceed [`BATCH_BUDGET_BYTES`].
pub type RequireScratch<'a> = &'a mut dyn FnMut(usize) -> Result<()>;

/// Several expressions over the same input.
pub struct Projection {
    nodes: Vec<Arc<Node>>,
    slice_row_count: usize,
}

impl Projection {
    pub fn compile(exprs: &[Expr], input_types: &[DataType]) -> Result<Self> {
        let nodes = exprs.iter().map(|expr| Node::compile(expr, input_types).map(Arc::new));
        nodes.collect::<Result<_>>().map(Self::from_nodes)
    }

    /// Returns the projection of the expressions at `indexes`, which shares their compiled form.
    pub fn select_expressions(&self, indexes: &[u32]) -> Self {
        Self::from_nodes(indexes.iter().map(|&index| self.nodes[index as usize].clone()).collect())
    }

    fn from_nodes(nodes: Vec<Arc<Node>>) -> Self {
        let output_bytes: usize = nodes.iter().map(|node| get_decoded_width(&node.data_type)).sum();
        let row_bytes = count_peak_row_bytes(nodes.iter().map(Arc::as_ref)).max(output_bytes).max(1);
        Self { nodes, slice_row_count: (MAX_BATCH_BYTES / row_bytes).clamp(1, MAX_BATCH_ROWS) }
    }

    /// Emits the projected rows in order, as non-empty batches within the batch limits.
    pub fn evaluate(&self, batch: Batch, emit: &mut dyn FnMut(Batch) -> Result<()>) -> Result<()> {
        self.evaluate_in_scratch(&batch, &mut |_| Ok(()), emit)
    }

    /// Like [`Self::evaluate`], for a caller that accounts for its memory.
    pub fn evaluate_in_scratch(
        &self,
        batch: &Batch,
        require_scratch: RequireScratch,
        emit: &mut dyn FnMut(Batch) -> Result<()>,
    ) -> Result<()> {
        self.evaluate_slices(batch, require_scratch, &mut |output| {
            for slice in output.split_to_limits() {
                slice.check_row_size()?;
                emit(slice)?;
            }
            Ok(())
        })
    }

    fn evaluate_slices(
        &self,
        batch: &Batch,
        require_scratch: RequireScratch,
        emit: &mut dyn FnMut(Batch) -> Result<()>,
    ) -> Result<()> {
        let (mut start, mut max_row_count, mut budget_bytes) = (0, self.slice_row_count, BATCH_BUDGET_BYTES);
        while start < batch.row_count {
            let remaining_count = batch.row_count - start;
            let row_count = remaining_count.div_ceil(remaining_count.div_ceil(max_row_count));
            let result = match row_count == batch.row_count {
                true => self.evaluate_slice(batch, budget_bytes),
                false => self.evaluate_slice(&batch.slice(start..start + row_count), budget_bytes),
            };
            match result {
                Err(error) if error.kind == ErrorKind::LimitExceeded && row_count > 1 => {
                    max_row_count = row_count / 2;
                }
                Err(error) if error.kind == ErrorKind::LimitExceeded && budget_bytes < ROW_BUDGET_BYTES => {
                    budget_bytes *= 2;
                    // A string that grows exists twice while it is moved.
                    require_scratch(budget_bytes + budget_bytes.min(MAX_ROW_BYTES))?;
                }
                result => {
                    emit(result?)?;
                    start += row_count;
                }
            }
        }
        Ok(())
    }

    fn evaluate_slice(&self, batch: &Batch, budget_bytes: usize) -> Result<Batch> {
        let budget = TextBudget::new(budget_bytes);
        let input = Input { columns: &batch.columns, row_count: batch.row_count, budget: &budget };
        let columns = self.nodes.iter().map(|node| node.evaluate(&input)?.into_array(batch.row_count));
        Ok(Batch::new(columns.collect::<Result<_>>()?, batch.row_count))
    }
}

/// One expression, evaluated to one array.
pub struct CompiledExpr(Projection);

impl CompiledExpr {
    pub fn compile(expr: &Expr, input_types: &[DataType]) -> Result<Self> {
        Projection::compile(std::slice::from_ref(expr), input_types).map(Self)
    }

    /// Fails if the strings computed for the whole batch exceed [`MAX_ROW_BYTES`]. [`Projection`] has no
    /// such limit.
    pub fn evaluate(&self, batch: &Batch) -> Result<ArrayRef> {
        self.evaluate_in_scratch(batch, &mut |_| Ok(()))
    }

    fn evaluate_in_scratch(&self, batch: &Batch, require_scratch: RequireScratch) -> Result<ArrayRef> {
        let input_bytes: usize = batch.columns.iter().map(|column| count_buffer_bytes(column)).sum();
        let (mut slices, mut computed_bytes) = (Vec::new(), 0);
        self.0.evaluate_slices(batch, require_scratch, &mut |mut output| {
            computed_bytes += count_buffer_bytes(&output.columns[0]).saturating_sub(input_bytes);
            if computed_bytes > MAX_ROW_BYTES {
                bail!(
                    LimitExceeded,
                    "the strings computed for one batch exceed the limit of {MAX_ROW_BYTES} bytes"
                );
            }
            slices.append(&mut output.columns);
            Ok(())
        })?;
        if slices.is_empty() {
            Ok(new_empty_array(&self.0.nodes[0].data_type))
        } else {
            concatenate_arrays(slices)
        }
    }

    /// Returns whether the expression is true in each row. The result has no NULL.
    pub fn evaluate_predicate(&self, batch: &Batch) -> Result<BooleanArray> {
        self.evaluate_predicate_in_scratch(batch, &mut |_| Ok(()))
    }

    /// Like [`Self::evaluate_predicate`], for a caller that accounts for its memory.
    pub fn evaluate_predicate_in_scratch(
        &self,
        batch: &Batch,
        require_scratch: RequireScratch,
    ) -> Result<BooleanArray> {
        let array = self.evaluate_in_scratch(batch, require_scratch)?;
        let Some(booleans) = array.as_boolean_opt() else {
            if !array.data_type().is_null() {
                bail!(TypeMismatch, "a predicate must be of type boolean, not {}", array.data_type());
            }
            return Ok(vec![false; batch.row_count].into());
        };
        let values = booleans.values();
        Ok(BooleanArray::new(booleans.nulls().map_or(values.clone(), |nulls| values & nulls.inner()), None))
    }
}

/// Evaluates an expression that reads no column.
pub fn evaluate_constant<C: ColumnReference>(expr: &Expr<C>) -> Result<Scalar> {
    let expr = expr.replace_columns(&|column| Expr::Column(column.to_index()));
    Ok(get_scalar(&CompiledExpr::compile(&expr, &[])?.evaluate(&Batch::new(Vec::new(), 1))?, 0))
}
