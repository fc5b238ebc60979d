//! Row counts and column statistics, estimated from Parquet footers and samples. Estimates affect only speed.

mod histogram;
mod sampling;
mod scan;
mod selectivity;

use std::collections::{HashMap, HashSet};

use arrow::datatypes::{DataType, TimeUnit};
use plimsoll_page::get_decoded_width;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Function, Scalar};
use plimsoll_protocol::plan::AggregateFunction;
use plimsoll_table::ColumnStatistics;
use tokio::runtime::Handle;

use self::histogram::Histogram;
use self::sampling::{Samples, ValueCounts};
use self::scan::SamplingPolicy;
use crate::expression::{collect_columns, get_call};
use crate::relation::{Aggregate, ColumnId, ColumnSet, Expr, Operator, Query, Relation};

/// Keeps products of row counts finite.
const MAX_ROW_COUNT: f64 = 1e24;
/// An expression of fewer rows is not evaluated on a sample, which would take about as long as the query.
const MIN_EVALUATED_ROW_COUNT: f64 = 1e5;

/// Describes a column where it is defined. The filters and joins above leave it unchanged.
#[derive(Clone, Copy, Debug)]
struct ColumnEstimate {
    distinct_count: f64,
    null_fraction: f64,
    /// The part of the rows that have the most frequent value of a sampled join or partition key, until they are grouped by it.
    hot_fraction: f64,
    /// The minimum and maximum, in the units of the stored values.
    bounds: Option<(f64, f64)>,
    packed_bytes: f64,
    /// The rows of the relation that defines the column, before any filter.
    source_row_count: f64,
    /// Those rows as a part of the table's, if partitions or row groups are pruned.
    read_fraction: f64,
}

#[derive(Clone)]
pub struct Estimator {
    runtime: Handle,
    columns: HashMap<ColumnId, ColumnEstimate>,
    shared_row_counts: Vec<f64>,
    /// The address of the table, and the name, of each column whose row groups have narrow ranges.
    clustered_columns: HashSet<(usize, String)>,
    policy: SamplingPolicy,
    samples: Samples,
    /// Of the scanned columns that no predicate has restricted yet.
    histograms: HashMap<ColumnId, Histogram>,
}

fn convert_to_number(value: &Scalar) -> Option<f64> {
    match value {
        Scalar::Integer(value) => Some(*value as f64),
        Scalar::Float(bits) => Some(f64::from_bits(*bits)).filter(|value| value.is_finite()),
        _ => None,
    }
}

/// Returns the combinations of columns, given each one's source row count and distinct count.
/// The columns of one source have no more combinations than it has rows.
fn multiply_distinct_counts(columns: impl Iterator<Item = (f64, f64)>) -> f64 {
    let mut sources = std::collections::BTreeMap::new();
    for (source_row_count, distinct_count) in columns {
        let count = sources.entry(source_row_count as u64).or_insert(1.0);
        *count = source_row_count.min(*count * distinct_count);
    }
    sources.values().product()
}

fn count_daily_ticks(unit: TimeUnit) -> f64 {
    86_400.0 * 1e3_f64.powi(unit as i32)
}

impl ColumnEstimate {
    fn build_unknown(data_type: &DataType, row_count: f64) -> Self {
        let distinct_count = if *data_type == DataType::Boolean { 2.0 } else { row_count };
        let packed_bytes = get_decoded_width(data_type).min(8) as f64;
        Self {
            distinct_count,
            null_fraction: 0.0,
            hot_fraction: 0.0,
            bounds: None,
            packed_bytes,
            source_row_count: row_count,
            read_fraction: 1.0,
        }
    }

    fn from_statistics(statistics: &ColumnStatistics, data_type: &DataType, row_count: f64) -> Self {
        let bounds = statistics
            .bounds
            .as_ref()
            .and_then(|(low, high)| convert_to_number(low).zip(convert_to_number(high)));
        let mut estimate = Self {
            distinct_count: (statistics.distinct_count as f64).clamp(1.0, row_count),
            null_fraction: (statistics.null_count as f64 / row_count).min(1.0),
            ..Self::build_unknown(data_type, row_count)
        };
        if statistics.mean_length > 0.0 {
            estimate.packed_bytes = statistics.mean_length + 1.0;
        }
        estimate.set_bounds(bounds, data_type);
        estimate
    }

    fn get_table_row_count(&self) -> f64 {
        self.source_row_count / self.read_fraction
    }

    fn set_bounds(&mut self, bounds: Option<(f64, f64)>, data_type: &DataType) {
        self.bounds = bounds;
        if let Some((low, high)) = bounds.filter(|_| !data_type.is_floating()) {
            let value_count = (high - low + 1.0).max(1.0);
            self.distinct_count = self.distinct_count.min(value_count);
            self.packed_bytes = value_count.log2().ceil() / 8.0;
        }
    }
}

impl Estimator {
    pub fn new(runtime: Handle) -> Self {
        let (columns, shared_row_counts, clustered_columns, policy, samples, histograms) = Default::default();
        Self { runtime, columns, shared_row_counts, clustered_columns, policy, samples, histograms }
    }

    /// Chooses the columns to sample, for the relations of `query`.
    pub fn plan_sampling(&mut self, query: &Query) {
        self.policy = SamplingPolicy::new(query);
    }

    pub fn add_sampled_columns(&mut self, columns: ColumnSet) {
        self.policy.columns.extend(columns);
    }

    pub fn add_shared_relation(&mut self, row_count: f64) {
        self.shared_row_counts.push(row_count);
    }

    /// Columns that hold only a join's mark, or that distribution adds, have no estimate of their own.
    fn get_column(&self, column: ColumnId) -> ColumnEstimate {
        self.columns
            .get(&column)
            .copied()
            .unwrap_or_else(|| ColumnEstimate::build_unknown(&DataType::Boolean, 2.0))
    }

    fn get_histogram(&self, column: ColumnId) -> Option<Histogram> {
        self.histograms
            .get(&column)
            .cloned()
            .or_else(|| Some(Histogram(vec![self.get_column(column).bounds?])))
    }

    pub fn get_distinct_count(&self, column: ColumnId) -> f64 {
        self.get_column(column).distinct_count
    }

    pub fn limit_distinct_count(&mut self, column: ColumnId, limit: f64) {
        self.columns
            .entry(column)
            .and_modify(|column| column.distinct_count = column.distinct_count.min(limit));
    }

    /// Describes `column` within the `row_fraction` of its rows that have `value_count` hot values, NULL being one.
    pub fn restrict_to_hot_values(
        &mut self,
        column: ColumnId,
        value_count: f64,
        row_fraction: f64,
        hot_fraction: f64,
    ) {
        self.limit_distinct_count(column, value_count);
        self.columns.entry(column).and_modify(|column| {
            (column.null_fraction, column.hot_fraction) =
                ((column.null_fraction / row_fraction).min(1.0), hot_fraction);
        });
    }

    /// Returns the minimum, in the units of the stored values.
    pub fn get_lower_bound(&self, column: ColumnId) -> Option<f64> {
        self.get_column(column).bounds.map(|(low, _)| low)
    }

    pub fn get_null_fraction(&self, column: ColumnId) -> f64 {
        self.get_column(column).null_fraction
    }

    /// Returns the part of the rows that have the most frequent value or NULL, as far as that is known.
    pub fn get_largest_group_fraction(&self, column: ColumnId) -> f64 {
        let estimate = self.get_column(column);
        estimate.hot_fraction.max(estimate.null_fraction)
    }

    pub fn get_row_bytes(&self, columns: impl IntoIterator<Item = ColumnId>) -> f64 {
        columns.into_iter().map(|column| self.get_column(column).packed_bytes).sum()
    }

    /// Returns the number of distinct combinations of `keys` in `row_count` rows.
    pub fn estimate_group_count(&self, keys: &[ColumnId], row_count: f64) -> f64 {
        let columns = keys.iter().map(|&key| self.get_column(key));
        multiply_distinct_counts(columns.map(|key| (key.source_row_count, key.distinct_count)))
            .min(row_count)
            .max(1.0)
    }

    /// Sets `relation.row_count` and describes its new columns. Its inputs must have been estimated.
    pub fn estimate_relation(&mut self, relation: &mut Relation, types: &[DataType]) -> Result<()> {
        let input_row_count = relation.inputs.first().map_or(0.0, |input| input.row_count);
        let row_count = match &mut relation.operator {
            Operator::Scan(scan) => self.estimate_scan(scan, types)?,
            Operator::Values { columns, rows } => {
                self.define_unknown_columns(columns, types, rows.len() as f64);
                rows.len() as f64
            }
            Operator::ReadShared { index, columns, .. } => {
                columns
                    .iter()
                    .for_each(|&(column, source)| _ = self.columns.insert(column, self.get_column(source)));
                self.shared_row_counts[*index]
            }
            Operator::Filter(predicates) => input_row_count * self.estimate_selectivity(predicates),
            Operator::Map(definitions) => {
                definitions.iter().for_each(|(column, expr)| self.define_column(*column, expr, types));
                input_row_count
            }
            Operator::Expand { copy_count, definitions } => {
                for (column, exprs) in definitions {
                    self.define_alternatives(*column, exprs, types);
                }
                input_row_count * *copy_count as f64
            }
            Operator::Unnest { elements, position, .. } => {
                const TYPICAL_LENGTH: f64 = 5.0;
                let columns = Vec::from_iter(elements.iter().map(|(element, _)| *element));
                self.define_unknown_columns(&columns, types, input_row_count * TYPICAL_LENGTH);
                self.define_unknown_columns(&[*position], types, TYPICAL_LENGTH);
                input_row_count * TYPICAL_LENGTH
            }
            Operator::Union(columns) => {
                for (column, sources) in columns {
                    self.define_alternatives(
                        *column,
                        &Vec::from_iter(sources.iter().copied().map(Expr::Column)),
                        types,
                    );
                }
                relation.inputs.iter().map(|input| input.row_count).sum()
            }
            Operator::Join { kind, conditions } => {
                let left_columns = relation.inputs[0].collect_columns();
                let row_counts = [input_row_count, relation.inputs[1].row_count];
                self.estimate_join(*kind, conditions, row_counts, &|column| left_columns.contains(&column))
            }
            Operator::Aggregate { keys, aggregates } => {
                let group_count = self.estimate_group_count(keys, input_row_count);
                for &(column, aggregate) in aggregates.iter() {
                    self.define_aggregate(column, aggregate, input_row_count, group_count, types);
                }
                for key in keys {
                    self.columns.entry(*key).and_modify(|column| column.hot_fraction = 0.0);
                }
                group_count
            }
            Operator::Window { outputs, .. } => {
                self.define_unknown_columns(outputs, types, input_row_count);
                // Ranks are mostly small, and compared with small constants.
                outputs.iter().for_each(|&column| self.limit_distinct_count(column, 10.0));
                input_row_count
            }
            Operator::Limit { offset, count, .. } => {
                (input_row_count - *offset as f64).min(count.map_or(f64::MAX, |count| count as f64))
            }
        };
        relation.row_count = row_count.clamp(1.0, MAX_ROW_COUNT);
        Ok(())
    }

    pub fn define_unknown_columns(&mut self, columns: &[ColumnId], types: &[DataType], row_count: f64) {
        let estimates = columns
            .iter()
            .map(|&column| (column, ColumnEstimate::build_unknown(&types[column], row_count.max(1.0))));
        self.columns.extend(estimates);
    }

    fn define_aggregate(
        &mut self,
        column: ColumnId,
        aggregate: Aggregate,
        row_count: f64,
        group_count: f64,
        types: &[DataType],
    ) {
        let unknown = ColumnEstimate::build_unknown(&types[column], group_count);
        let estimate = match (aggregate.function, aggregate.column) {
            (AggregateFunction::Min | AggregateFunction::Max, Some(argument)) => self.get_column(argument),
            // It takes n * n / 2 rows to make n different counts.
            (AggregateFunction::Count, _) => ColumnEstimate {
                distinct_count: group_count.min((2.0 * row_count).sqrt()),
                packed_bytes: 2.0,
                ..unknown
            },
            _ => ColumnEstimate { packed_bytes: 4.0, ..unknown },
        };
        self.columns.insert(column, estimate);
    }

    pub fn define_column(&mut self, column: ColumnId, expr: &Expr, types: &[DataType]) {
        let mut estimate = self.describe_expr(expr, types);
        if collect_columns([expr]).is_subset(&self.policy.columns)
            && estimate.source_row_count >= MIN_EVALUATED_ROW_COUNT
            && estimate.bounds.is_none()
            && get_call(expr).is_some()
            && let Some(counts) = self.count_sampled_values(expr, types)
        {
            estimate.distinct_count = estimate.distinct_count.min(counts.estimate_distinct_count());
            estimate.set_bounds(counts.bounds, &types[column]);
        }
        self.columns.insert(column, estimate);
    }

    /// Evaluates `expr` on sampled rows, or on values drawn from the histogram of its only column.
    fn count_sampled_values(&self, expr: &Expr, types: &[DataType]) -> Option<ValueCounts> {
        self.samples.count_values(expr).filter(ValueCounts::is_saturated).or_else(|| {
            let [column] = Vec::from_iter(collect_columns([expr]))[..] else { return None };
            let values = self.get_histogram(column)?.draw_values(&types[column])?;
            ValueCounts::from_expr(expr, vec![values]).filter(ValueCounts::has_collisions)
        })
    }

    pub fn define_mask(&mut self, column: ColumnId, bit_count: usize, row_count: f64) {
        let mut estimate = ColumnEstimate::build_unknown(&DataType::Int64, row_count);
        estimate.set_bounds(Some((1.0, (bit_count as f64).exp2())), &DataType::Int64);
        self.columns.insert(column, estimate);
    }

    /// Describes a column that takes its value from one of `exprs`.
    fn define_alternatives(&mut self, column: ColumnId, exprs: &[Expr], types: &[DataType]) {
        let literal_count = exprs.iter().filter(|expr| matches!(expr, Expr::Literal(..))).count();
        let estimates = exprs.iter().map(|expr| self.describe_expr(expr, types));
        if let Some(mut estimate) =
            estimates.max_by(|left, right| left.distinct_count.total_cmp(&right.distinct_count))
        {
            estimate.distinct_count =
                estimate.distinct_count.max(literal_count.max(exprs.len().min(4)) as f64);
            estimate.source_row_count *= exprs.len() as f64;
            self.columns.insert(column, estimate);
        }
    }

    fn describe_expr(&self, expr: &Expr, types: &[DataType]) -> ColumnEstimate {
        let data_type = expr.get_type(types);
        match (expr, get_call(expr)) {
            (Expr::Column(column), _) => self.get_column(*column),
            (_, Some((Function::Cast, [operand]))) => {
                let mut estimate = self.describe_expr(operand, types);
                match (operand.get_type(types), &data_type) {
                    (DataType::Timestamp(unit, _), DataType::Date32) => {
                        let ticks = count_daily_ticks(unit);
                        estimate.set_bounds(
                            estimate
                                .bounds
                                .map(|(low, high)| ((low / ticks).floor(), (high / ticks).floor())),
                            &data_type,
                        );
                    }
                    (source, _) if source.is_integer() && data_type.is_integer() => {}
                    _ => estimate.bounds = None,
                }
                estimate
            }
            _ => {
                let columns = Vec::from_iter(collect_columns([expr]));
                let row_count = columns
                    .iter()
                    .map(|&column| self.get_column(column).source_row_count)
                    .fold(1.0, f64::max);
                let mut estimate = ColumnEstimate::build_unknown(&data_type, row_count);
                estimate.distinct_count = self.estimate_group_count(&columns, estimate.distinct_count);
                if !data_type.is_floating() {
                    estimate.packed_bytes =
                        self.get_row_bytes(columns).min(if data_type.is_primitive() { 8.0 } else { 64.0 });
                }
                estimate
            }
        }
    }
}
