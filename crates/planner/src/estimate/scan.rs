//! The rows and columns of a scan: from the footers of the row groups that it reads, and from a sample of its rows.

use std::sync::Arc;

use arrow::datatypes::DataType;
use plimsoll_protocol::Result;
use plimsoll_table::Table;

use super::histogram::Histogram;
use super::sampling::{ValueCounts, measure_hot_fraction};
use super::{ColumnEstimate, Estimator};
use crate::expression::{collect_columns, get_call};
use crate::relation::{ColumnId, ColumnSet, Expr, Operator, Query, Scan, ScanSize};

/// Without a join, estimates decide little, so only a scan that takes much longer than sampling is sampled.
const MIN_SAMPLED_ROWS_WITHOUT_JOIN: f64 = 1e8;
/// A hot key of a smaller scan delays its worker by little.
const MIN_ROWS_FOR_KEY_SAMPLE: f64 = 4e6;
const MAX_SAMPLED_COLUMNS_PER_SCAN: usize = 8;
const MAX_SAMPLED_COLUMNS: usize = 64;
/// A filter that leaves fewer rows of a sample makes it useless, unless the sample is the whole table.
const MIN_FILTERED_ROWS: usize = 64;

/// Which samples are worth reading for a query.
#[derive(Clone, Default)]
pub struct SamplingPolicy {
    has_join: bool,
    /// The columns that grouping keys and predicates above the scans depend on.
    pub columns: ColumnSet,
    /// The columns that joins and windows partition by.
    key_columns: ColumnSet,
    sampled_column_count: usize,
}

impl SamplingPolicy {
    pub fn new(query: &Query) -> Self {
        let mut policy = Self::default();
        for relation in [&query.root].into_iter().chain(query.shared.iter().rev()) {
            relation.visit(&mut |operator| policy.add_operator(operator));
        }
        policy
    }

    /// The readers of the operator's columns must have been added.
    fn add_operator(&mut self, operator: &Operator) {
        let is_listed = |column: &ColumnId| self.columns.contains(column);
        let columns = match operator {
            Operator::Join { conditions, .. } => {
                self.has_join = true;
                self.key_columns.extend(collect_columns(conditions));
                collect_columns(
                    conditions.iter().filter(|term| crate::expression::get_equality(term).is_none()),
                )
            }
            Operator::Filter(predicates) => collect_columns(predicates),
            Operator::Aggregate { keys, .. } => keys.iter().copied().collect(),
            Operator::Window { spec, .. } => {
                self.key_columns.extend(&spec.partition_keys);
                spec.partition_keys.iter().copied().collect()
            }
            Operator::Map(definitions) => {
                collect_columns(definitions.iter().filter(|pair| is_listed(&pair.0)).map(|pair| &pair.1))
            }
            Operator::ReadShared { columns, .. } => {
                columns.iter().filter(|pair| is_listed(&pair.0)).map(|pair| pair.1).collect()
            }
            _ => return,
        };
        self.columns.extend(columns);
    }
}

/// Appends the calls in `predicate` whose results it compares.
fn collect_computed_operands<'a>(predicate: &'a Expr, operands: &mut Vec<&'a Expr>) {
    match get_call(predicate) {
        Some((_, arguments)) if predicate.get_type(&[]) == DataType::Boolean => {
            arguments.iter().for_each(|argument| collect_computed_operands(argument, operands))
        }
        Some(_) => operands.push(predicate),
        None => {}
    }
}

impl Estimator {
    /// Whether bounds on the column `name` can exclude row groups of `table`.
    pub fn is_clustered(&self, table: &Arc<Table>, name: &str) -> bool {
        self.clustered_columns.contains(&(Arc::as_ptr(table).addr(), name.to_owned()))
    }

    pub(super) fn estimate_scan(&mut self, scan: &mut Scan, types: &[DataType]) -> Result<f64> {
        let columns = Vec::from_iter(scan.columns.iter().map(|(column, _)| *column));
        let spec = scan.build_spec(&columns.iter().copied().collect());
        let estimate = plimsoll_budget::wait_for_io(&self.runtime, scan.table.estimate(&spec))?;
        let row_count = (estimate.row_count as f64).max(1.0);
        scan.size = ScanSize { row_count, split_count: estimate.split_count };
        for (&column, statistics) in columns.iter().zip(&estimate.columns) {
            let estimate = ColumnEstimate::from_statistics(statistics, &types[column], row_count);
            let read_fraction = row_count / scan.table.get_estimated_row_count().max(row_count);
            self.columns.insert(column, ColumnEstimate { read_fraction, ..estimate });
            if !statistics.ranges.is_empty() {
                self.histograms.insert(column, Histogram(statistics.ranges.clone()));
            }
            self.samples.remove_column(column);
        }
        self.draw_time_samples(&scan.predicates, types);
        let clustered =
            spec.columns.iter().zip(&estimate.columns).filter(|(_, statistics)| statistics.is_clustered);
        self.clustered_columns
            .extend(clustered.map(|(column, _)| (Arc::as_ptr(&scan.table).addr(), column.name.clone())));
        let filter_columns = collect_columns(&scan.predicates);
        let indexes = self.choose_sampled_columns(&columns, &filter_columns, row_count);
        let sampling = async { Ok(scan.table.sample_columns(&spec, &estimate, &indexes).await) };
        let samples = plimsoll_budget::wait_for_io(&self.runtime, sampling)?;
        let samples =
            indexes.iter().zip(samples).filter_map(|(&index, values)| Some((columns[index], values?)));
        let samples = Vec::from_iter(samples);
        self.samples.add_source(samples.iter().cloned());
        let is_complete = samples.iter().all(|(_, values)| values.len() as u64 == estimate.row_count);
        let is_counted = |column| filter_columns.contains(column) || self.policy.columns.contains(column);
        for (column, _) in samples.iter().filter(|(column, _)| is_counted(column)) {
            let counts = self.samples.count_values(&Expr::Column(*column)).filter(ValueCounts::is_saturated);
            if let (Some(counts), Some(estimate)) = (counts, self.columns.get_mut(column)) {
                estimate.distinct_count = counts.estimate_distinct_count();
            }
        }

        let selectivity = self.estimate_selectivity(&scan.predicates);
        filter_columns.iter().for_each(|&column| self.restrict_column(column, &scan.predicates, types));
        let filtered = samples.iter().filter_map(|&(column, _)| {
            let values = self.samples.filter_values(column, &scan.predicates)?;
            (values.len() >= if is_complete { 1 } else { MIN_FILTERED_ROWS }).then_some((column, values))
        });
        let mut filtered = Vec::from_iter(filtered);
        for (column, values) in filtered.iter().filter(|(column, _)| self.policy.key_columns.contains(column))
        {
            self.columns
                .entry(*column)
                .and_modify(|column| column.hot_fraction = measure_hot_fraction(values));
        }
        filtered.retain(|(column, _)| self.policy.columns.contains(column));
        columns.iter().for_each(|&column| self.samples.remove_column(column));
        self.samples.add_source(filtered);
        Ok(row_count * selectivity)
    }

    /// Returns indexes of `columns`.
    fn choose_sampled_columns(
        &mut self,
        columns: &[ColumnId],
        filter_columns: &ColumnSet,
        row_count: f64,
    ) -> Vec<usize> {
        let policy = &mut self.policy;
        let is_large_key =
            |column| row_count >= MIN_ROWS_FOR_KEY_SAMPLE && policy.key_columns.contains(column);
        if !policy.has_join && row_count < MIN_SAMPLED_ROWS_WITHOUT_JOIN && !columns.iter().any(is_large_key)
        {
            return vec![];
        }
        let (mut indexes, others): (Vec<_>, Vec<_>) =
            (0..columns.len()).partition(|&index| filter_columns.contains(&columns[index]));
        let is_useful = |column| policy.columns.contains(column) || is_large_key(column);
        indexes.extend(others.into_iter().filter(|&index| is_useful(&columns[index])));
        indexes.truncate(MAX_SAMPLED_COLUMNS_PER_SCAN.min(MAX_SAMPLED_COLUMNS - policy.sampled_column_count));
        policy.sampled_column_count += indexes.len();
        indexes
    }

    /// Tables are often ordered by time, so a few row groups do not represent a date or timestamp. A predicate on
    /// a function of one is evaluated on values drawn from its histogram.
    fn draw_time_samples(&mut self, predicates: &[Expr], types: &[DataType]) {
        let mut operands = Vec::new();
        predicates.iter().for_each(|predicate| collect_computed_operands(predicate, &mut operands));
        for column in collect_columns(operands).into_iter().filter(|&column| types[column].is_temporal()) {
            let values =
                self.get_histogram(column).and_then(|histogram| histogram.draw_values(&types[column]));
            self.samples.add_source(values.map(|values| (column, values)));
        }
    }

    /// A predicate on one column removes that column's values, not a sample of its rows.
    fn restrict_column(&mut self, column: ColumnId, predicates: &[Expr], types: &[DataType]) {
        let is_own = |predicate: &&Expr| collect_columns([*predicate]) == ColumnSet::from([column]);
        let predicates = Vec::from_iter(predicates.iter().filter(is_own).cloned());
        let count_values = |values| ValueCounts::from_expr(&Expr::Column(column), vec![values]);
        let kept_counts = self.samples.filter_values(column, &predicates).and_then(count_values);
        let mut estimate = self.get_column(column);
        estimate.distinct_count = match kept_counts.filter(ValueCounts::is_saturated) {
            Some(counts) => counts.estimate_distinct_count().min(estimate.distinct_count),
            None => (estimate.distinct_count * self.estimate_selectivity(&predicates)).max(1.0),
        };
        if let Some(bounds) = estimate.bounds {
            let ranges = predicates.iter().filter_map(|predicate| self.find_range(predicate));
            let (low, high) =
                ranges.fold(bounds, |bounds, (_, low, high)| (low.max(bounds.0), high.min(bounds.1)));
            estimate.set_bounds(Some((low, high.max(low))), &types[column]);
        }
        self.histograms.remove(&column);
        self.columns.insert(column, estimate);
    }
}
