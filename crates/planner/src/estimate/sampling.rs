//! Estimates that come from evaluating expressions on sampled values.

use std::cell::RefCell;
use std::collections::HashMap;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::buffer::BooleanBuffer;
use plimsoll_expr::{Projection, is_deterministic};
use plimsoll_page::{Batch, Column, hash_rows};
use plimsoll_protocol::error;

use crate::expression::{collect_columns, count_nodes, resolve_columns};
use crate::guard::build_truth_test;
use crate::relation::{ColumnId, Expr};

/// These bound the time that sampling adds to planning.
const MAX_EVALUATED_NODES: usize = 1024;
const MAX_EVALUATED_PREDICATES: usize = 256;
const MAX_COUNTED_VALUES: usize = 4096;

/// Sampled values by column. The columns of one *source* have values from the same rows.
#[derive(Clone, Default)]
pub struct Samples {
    columns: HashMap<ColumnId, (usize, ArrayRef)>,
    source_count: usize,
    /// Join ordering asks for the same predicates many times.
    matches: RefCell<HashMap<(usize, Expr), Option<BooleanBuffer>>>,
}

impl Samples {
    pub fn add_source(&mut self, columns: impl IntoIterator<Item = (ColumnId, ArrayRef)>) {
        self.columns
            .extend(columns.into_iter().map(|(column, values)| (column, (self.source_count, values))));
        self.source_count += 1;
    }

    pub fn remove_column(&mut self, column: ColumnId) {
        self.columns.remove(&column);
    }

    /// Returns the source of the columns of `expr` and their values, if they all have the same source.
    fn list_arguments(&self, expr: &Expr) -> Option<(usize, Vec<ArrayRef>)> {
        let arguments = collect_columns([expr]).into_iter().map(|column| self.columns.get(&column).cloned());
        let (sources, arrays): (Vec<_>, Vec<_>) = arguments.collect::<Option<_>>()?;
        let source = *sources.first()?;
        sources.iter().all(|&other| other == source).then_some((source, arrays))
    }

    /// Returns the source that `predicate` reads, and the rows for which it is true.
    pub fn find_matches(&self, predicate: &Expr) -> Option<(usize, BooleanBuffer)> {
        let (source, arguments) = self.list_arguments(predicate)?;
        let (key, mut matches) = ((source, predicate.clone()), self.matches.borrow_mut());
        if matches.len() < MAX_EVALUATED_PREDICATES && !matches.contains_key(&key) {
            let mut builder = arrow::array::BooleanBufferBuilder::new(0);
            let outcome = evaluate_expr(&build_truth_test(predicate.clone()), arguments, |array| {
                builder.append_buffer(arrow::array::as_boolean_array(array).values())
            });
            matches.insert(key.clone(), outcome.map(|()| builder.finish()));
        }
        Some((source, matches.get(&key)?.clone()?))
    }

    /// Returns the values of `column` in the rows that pass those of `predicates` that read its source.
    pub fn filter_values(&self, column: ColumnId, predicates: &[Expr]) -> Option<ArrayRef> {
        let (source, values) = self.columns.get(&column)?;
        let matches = predicates.iter().filter_map(|predicate| self.find_matches(predicate));
        let matches = matches.filter(|(other, _)| other == source).map(|(_, rows)| rows);
        match matches.reduce(|left, right| &left & &right) {
            Some(rows) => arrow::compute::filter(values, &BooleanArray::from(rows)).ok(),
            None => Some(values.clone()),
        }
    }

    pub fn count_values(&self, expr: &Expr) -> Option<ValueCounts> {
        ValueCounts::from_expr(expr, self.list_arguments(expr)?.1)
    }
}

/// `arguments` has the values of each column of `expr`, in ascending order of columns.
fn evaluate_expr(expr: &Expr, arguments: Vec<ArrayRef>, mut visit: impl FnMut(&ArrayRef)) -> Option<()> {
    if count_nodes(expr) > MAX_EVALUATED_NODES || !is_deterministic(expr) {
        return None;
    }
    let positions = collect_columns([expr]).into_iter().zip(0..).collect();
    let types = Vec::from_iter(arguments.iter().map(|array| array.data_type().clone()));
    let projection = Projection::compile(&[resolve_columns(expr, &positions)], &types).ok()?;
    let row_count = arguments.first()?.len();
    let outcome = projection.evaluate_in_scratch(
        &Batch::new(arguments, row_count),
        &mut |_| Err(error!(OutOfMemory, "estimation has no scratch for long strings")),
        &mut |batch| {
            plimsoll_budget::check_budget();
            visit(&batch.columns[0]);
            Ok(())
        },
    );
    plimsoll_expr::clear_pattern_cache();
    outcome.ok()
}

/// How often the values of a sample occur.
pub struct ValueCounts {
    pub distinct_count: f64,
    singleton_count: f64,
    doubleton_count: f64,
    /// Only for types that are stored as integers.
    pub bounds: Option<(f64, f64)>,
}

impl ValueCounts {
    pub fn from_expr(expr: &Expr, arguments: Vec<ArrayRef>) -> Option<Self> {
        let (mut hashes, mut range) = (Vec::new(), plimsoll_page::ValueRange::EMPTY);
        evaluate_expr(expr, arguments, |array| {
            hashes.extend(hash_rows([array], array.len()));
            let data_type = array.data_type();
            if data_type.is_primitive() && crate::expression::has_identical_equals(data_type) {
                range.include(&Column::from_array(array).compute_range());
            }
        })?;
        let step = hashes.len().div_ceil(MAX_COUNTED_VALUES).max(1);
        let mut hashes = Vec::from_iter(hashes.into_iter().step_by(step));
        hashes.sort_unstable();
        let mut counts = [0.0; 3];
        hashes.chunk_by(u64::eq).for_each(|run| counts[run.len().min(3) - 1] += 1.0);
        Some(Self {
            distinct_count: counts.iter().sum(),
            singleton_count: counts[0],
            doubleton_count: counts[1],
            bounds: (range.min <= range.max).then_some((range.min as f64, range.max as f64)),
        })
    }

    /// Whether so few values occur only once that the sample probably has nearly all values.
    pub fn is_saturated(&self) -> bool {
        self.singleton_count * 8.0 < self.distinct_count
    }

    /// Whether [`Self::estimate_distinct_count`] is reliable, provided that all values are equally frequent.
    pub fn has_collisions(&self) -> bool {
        self.doubleton_count >= 8.0 || self.is_saturated()
    }

    /// Chao's estimate of the distinct values in the population. It is too low if frequencies are skewed.
    pub fn estimate_distinct_count(&self) -> f64 {
        self.distinct_count
            + self.singleton_count * (self.singleton_count - 1.0) / (2.0 * (self.doubleton_count + 1.0))
    }
}

/// Returns the part of `values` that equal the most frequent one other than NULL, or 0 if that could be chance.
pub fn measure_hot_fraction(values: &ArrayRef) -> f64 {
    const MIN_HOT_COUNT: usize = 8;
    const COUNTED_VALUE_COUNT: usize = 2048;
    let rows = hash_rows([values], values.len()).into_iter().enumerate();
    let rows = rows.step_by(values.len().div_ceil(COUNTED_VALUE_COUNT).max(1));
    let row_count = rows.len();
    let mut hashes = Vec::from_iter(rows.filter(|(row, _)| values.is_valid(*row)).map(|(_, hash)| hash));
    hashes.sort_unstable();
    let max_count = hashes.chunk_by(u64::eq).map(<[_]>::len).max();
    max_count.filter(|&count| count >= MIN_HOT_COUNT).map_or(0.0, |count| count as f64 / row_count as f64)
}
