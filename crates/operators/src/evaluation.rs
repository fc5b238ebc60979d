//! The operators that evaluate expressions: filter, projection and expansion.
//!
//! The size of a computed string is unknown until it is computed, so a task starts with scratch for ordinary
//! rows only. It may not wait for more, so a lane that meets a larger row reserves the difference. If that is refused,
//! it *defers* that row and, to keep their order, all that follow it in the same task. They wait in pages, which can spill,
//! for a task with more scratch.

use std::cell::{Cell, RefCell};
use std::sync::{Arc, LazyLock};

use arrow::datatypes::DataType;
use parking_lot::Mutex;
pub use plimsoll_expr::clear_pattern_cache;
use plimsoll_expr::{
    BATCH_BUDGET_BYTES, CodedPredicate, CodedProjection, CompiledExpr, Projection, computes_strings,
    has_coded_form,
};
use plimsoll_memory::Usage;
use plimsoll_page::{Batch, CodedBatch, MAX_BATCH_BYTES, MAX_INLINE_LENGTH, OVERSIZE_ROW_COPIES, Strings};
use plimsoll_protocol::expr::{Expr, Scalar};
use plimsoll_protocol::{Result, bail};

use crate::Context;
use crate::deferred_rows::DeferredRows;
use crate::pipeline::{Operator, Output, Source};

/// It is compiled for the first coded batch, which most queries never have.
type LazyCodedForm<T> = LazyLock<Result<T>, Box<dyn FnOnce() -> Result<T> + Send>>;

enum Expressions {
    /// With the input columns to emit.
    Predicate(CompiledExpr, Option<LazyCodedForm<CodedPredicate>>, Vec<usize>),
    Projection(Projection, Option<LazyCodedForm<CodedProjection>>),
}

fn prepare_coded_form<T: 'static>(
    exprs: &[Expr],
    input_types: &[DataType],
    compile: fn(&[Expr], &[DataType]) -> Result<T>,
) -> Option<LazyCodedForm<T>> {
    let (exprs, input_types) = has_coded_form(exprs).then(|| (exprs.to_vec(), input_types.to_vec()))?;
    Some(LazyLock::new(Box::new(move || compile(&exprs, &input_types))))
}

/// What a single row may need beyond the scratch for an ordinary batch.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct RowScratch {
    /// For the computed strings.
    text_bytes: usize,
    /// The bytes by which an output row exceeds its input row.
    added_row_bytes: usize,
    /// The bytes of an output row that exceeds its input row.
    grown_row_bytes: usize,
}

impl RowScratch {
    fn compute_union(self, other: Self) -> Self {
        Self {
            text_bytes: self.text_bytes.max(other.text_bytes),
            added_row_bytes: self.added_row_bytes.max(other.added_row_bytes),
            grown_row_bytes: self.grown_row_bytes.max(other.grown_row_bytes),
        }
    }

    /// Returns an upper bound on the memory that a task with `granted` lacks. `self` includes `granted`.
    fn bound_missing_bytes(self, granted: Self) -> usize {
        let has_larger_row = Self { text_bytes: granted.text_bytes, ..self } != granted;
        let row_bytes = if has_larger_row { self.grown_row_bytes } else { 0 };
        self.text_bytes - granted.text_bytes + OVERSIZE_ROW_COPIES * row_bytes
    }
}

#[derive(Default)]
struct Lane {
    /// What the lane's current task is known to have.
    granted: RowScratch,
    deferred: Option<DeferredRows>,
}

/// A filter or a projection.
pub struct Evaluation {
    context: Arc<Context>,
    expressions: Expressions,
    input_types: Vec<DataType>,
    /// The most that any row has needed so far, which every later task gets.
    required: Mutex<RowScratch>,
    lanes: Vec<Mutex<Lane>>,
}

impl Evaluation {
    pub fn create_filter(
        context: &Arc<Context>,
        predicate: &Expr,
        input_types: &[DataType],
        output_columns: Vec<usize>,
    ) -> Result<Self> {
        let coded = prepare_coded_form(std::slice::from_ref(predicate), input_types, |exprs, input_types| {
            CodedPredicate::compile(&exprs[0], input_types)
        });
        let expressions =
            Expressions::Predicate(CompiledExpr::compile(predicate, input_types)?, coded, output_columns);
        Ok(Self::new(context, expressions, computes_strings(predicate), input_types))
    }

    pub fn create_projection(
        context: &Arc<Context>,
        exprs: &[Expr],
        input_types: &[DataType],
    ) -> Result<Self> {
        // Only a row with a long literal, or with one string twice, can be larger than its task has scratch for.
        let is_string = |expr: &Expr| Strings::is_string_type(&expr.get_type(input_types));
        let may_grow = |(index, expr): (usize, &Expr)| match expr {
            Expr::Literal(Scalar::Text(text), _) => text.len() > MAX_INLINE_LENGTH,
            _ => is_string(expr) && (!matches!(expr, Expr::Column(_)) || exprs[..index].contains(expr)),
        };
        let coded = prepare_coded_form(exprs, input_types, CodedProjection::compile)
            .filter(|_| !exprs.iter().enumerate().any(may_grow));
        let expressions = Expressions::Projection(Projection::compile(exprs, input_types)?, coded);
        Ok(Self::new(context, expressions, exprs.iter().any(computes_strings), input_types))
    }

    fn new(
        context: &Arc<Context>,
        expressions: Expressions,
        computes_strings: bool,
        input_types: &[DataType],
    ) -> Self {
        let text_bytes = if computes_strings { BATCH_BUDGET_BYTES } else { 0 };
        Self {
            context: context.clone(),
            expressions,
            input_types: input_types.to_vec(),
            required: Mutex::new(RowScratch { text_bytes, ..RowScratch::default() }),
            lanes: (0..context.lane_count).map(|_| Mutex::default()).collect(),
        }
    }

    /// Emits the results of the leading rows that fit in `granted` and a reservation. If a row does not, returns its index.
    fn evaluate_rows(
        &self,
        batch: &Batch,
        granted: RowScratch,
        output: &mut dyn Output,
    ) -> Result<Option<usize>> {
        let (is_refused, mut row_count) = (Cell::new(false), 0);
        let (available, reservation) = (Cell::new(granted), RefCell::new(None));
        let require = |required: RowScratch| {
            let required = available.get().compute_union(required);
            if available.replace(required) == required {
                return Ok(());
            }
            let mut shared = self.required.lock();
            *shared = shared.compute_union(required);
            drop(shared);
            let reservation = &mut *reservation.borrow_mut();
            let reservation =
                reservation.get_or_insert_with(|| self.context.memory.create_reservation(Usage::State));
            if !reservation.try_resize(required.bound_missing_bytes(granted)) {
                is_refused.set(true);
                bail!(OutOfMemory, "a row needs more scratch than its task has");
            }
            Ok(())
        };
        let require_text = &mut |text_bytes| require(RowScratch { text_bytes, ..RowScratch::default() });
        let result = match &self.expressions {
            Expressions::Predicate(predicate, _, columns) => predicate
                .evaluate_predicate_in_scratch(batch, require_text)
                .and_then(|mask| output.emit(batch.select_columns(columns).filter_rows(&mask)?)),
            Expressions::Projection(projection, _) => {
                projection.evaluate_in_scratch(batch, require_text, &mut |rows| {
                    if rows.row_count == 1
                        && let row_bytes = rows.get_decoded_bytes()
                        && row_bytes > MAX_BATCH_BYTES
                        && let input_bytes = batch.slice(row_count..row_count + 1).get_decoded_bytes()
                        && row_bytes > input_bytes
                    {
                        // Rounding limits how often rows of increasing size are deferred.
                        let [added_row_bytes, grown_row_bytes] = [row_bytes - input_bytes, row_bytes]
                            .map(|bytes| bytes.next_multiple_of(MAX_BATCH_BYTES / 8));
                        require(RowScratch { text_bytes: 0, added_row_bytes, grown_row_bytes })?;
                    }
                    row_count += rows.row_count;
                    output.emit(rows)
                })
            }
        };
        if is_refused.get() { Ok(Some(row_count)) } else { result.map(|()| None) }
    }
}

impl Operator for Evaluation {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        // No other lane takes this lock.
        let lane = &mut *self.lanes[output.get_lane()].lock();
        if let Some(rows) = &mut lane.deferred {
            return rows.append_batch(&batch);
        }
        let Some(row) = self.evaluate_rows(&batch, lane.granted, output)? else { return Ok(()) };
        lane.deferred
            .insert(DeferredRows::new(&self.context, &self.input_types))
            .append_batch(&batch.slice(row..batch.row_count))
    }

    fn accepts_codes(&self) -> bool {
        matches!(
            self.expressions,
            Expressions::Predicate(_, Some(_), _) | Expressions::Projection(_, Some(_))
        )
    }

    fn push_coded(&self, batch: CodedBatch, output: &mut dyn Output) -> Result<()> {
        let is_deferring = self.lanes[output.get_lane()].lock().deferred.is_some();
        match &self.expressions {
            Expressions::Predicate(_, Some(predicate), columns) if !is_deferring => {
                let rows = predicate.as_ref().map_err(Clone::clone)?.select_rows(&batch)?;
                output.emit_coded(batch.select_columns(columns).retain_rows(&rows))
            }
            Expressions::Projection(_, Some(projection)) if !is_deferring => projection
                .as_ref()
                .map_err(Clone::clone)?
                .evaluate(batch, &mut |rows| output.emit_coded(rows)),
            _ => batch.materialize(&mut |batch| self.push(batch, output)),
        }
    }

    /// The row that grows most need not be the largest input row.
    fn bound_row_bytes(&self, input_bytes: usize) -> usize {
        let required = *self.required.lock();
        required.grown_row_bytes.clamp(input_bytes, input_bytes + required.added_row_bytes)
    }

    fn get_extra_scratch_bytes(&self) -> usize {
        // The output row is both among the computed strings and among the copies of an oversize row.
        let required = *self.required.lock();
        required.text_bytes.saturating_sub(required.added_row_bytes)
    }

    fn prepare_task(&self, lane: usize) {
        self.lanes[lane].lock().granted = *self.required.lock();
    }

    fn take_deferred_rows(self: Arc<Self>, lane: usize) -> Option<Arc<dyn Source>> {
        Some(Arc::new(self.lanes[lane].lock().deferred.take()?))
    }
}

/// Emits each row once for each of its projections. The planner gives it no expression that computes a string.
pub struct Expand(Vec<Projection>);

impl Expand {
    /// Each of `projections` lists indexes of `expressions`.
    pub fn new(expressions: &[Expr], projections: &[Vec<u32>], input_types: &[DataType]) -> Result<Self> {
        let compiled = Projection::compile(expressions, input_types)?;
        Ok(Self(projections.iter().map(|indexes| compiled.select_expressions(indexes)).collect()))
    }
}

impl Operator for Expand {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        self.0
            .iter()
            .try_for_each(|projection| projection.evaluate(batch.clone(), &mut |batch| output.emit(batch)))
    }
}
