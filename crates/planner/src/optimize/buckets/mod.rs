//! Replaces a sort that one thread would do by a histogram of the first sort key.
//!
//! A *bucket* is a range of that key. An aggregation of the input by bucket tells what precedes each bucket, so
//! the buckets can be sorted in parallel, and those that do not matter need no sort. Bucket sizes affect only
//! speed. [`joins`] divides the pairs of a join similarly.

mod disjunctions;
mod elements;
mod extremes;
mod grouping_sets;
mod joins;
mod mode;
mod neighbors;
mod offset;
mod percentiles;
mod ranges;
mod text;
mod top_ranks;
mod value_frames;
mod wide_limit;
mod windows;

use arrow::datatypes::DataType;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Function, Scalar};
use plimsoll_protocol::plan::AggregateFunction;

use super::columns::prune_relation;
use super::rewriter::Rewriter;
use crate::bind::Window;
use crate::cost::JoinDistribution;
use crate::expression::{
    build_bigint, build_cast, build_comparison, build_float, build_named_call, needs_equality_key,
    rename_columns,
};
use crate::relation::{
    Aggregate, ColumnId, ColumnMap, ColumnSet, Expr, Frame, FrameBound, JoinKind, Operator, Relation,
    SortKey, WindowFunction, WindowSpec,
};

/// Fewer rows are sorted faster than the further stages start.
const MIN_ROW_COUNT: f64 = 200_000.0;
/// Fewer rows are sorted faster than a rank filter creates its tables.
const MIN_FILTERED_ROW_COUNT: f64 = 10_000.0;
/// The histogram of a smaller partition is not much smaller than its rows.
const MIN_PARTITION_ROW_COUNT: f64 = 4096.0;
/// With this many partitions for each thread of the cluster, sorting whole partitions is parallel enough.
const PARTITIONS_PER_THREAD: f64 = 2.0;
/// That holds unless one partition has more than this many threads' shares of the rows.
const MAX_THREAD_SHARES: f64 = 2.0;
/// A key with fewer values gives too few buckets.
const MIN_DISTINCT_COUNT: f64 = 16.0;
/// An input is scanned again, instead of spooled, if its filters keep at least this part of the scanned rows.
const MIN_RESCANNED_FRACTION: f64 = 0.25;

const WHOLE_PARTITION: Frame = Frame { start: FrameBound::Unbounded, end: FrameBound::Unbounded };
const PRECEDING_ROWS: Frame = Frame { start: FrameBound::Unbounded, end: FrameBound::Rows(-1) };
const UP_TO_PEERS: Frame = Frame { start: FrameBound::Unbounded, end: FrameBound::Groups(0) };
const ROW_COUNT: Aggregate = Aggregate { function: AggregateFunction::Count, column: None };

#[derive(Clone, Copy)]
struct Resolution {
    /// Each doubling of a key's distance from its minimum has `2^bit_count` buckets.
    bit_count: i32,
    /// The expected buckets of one partition.
    bucket_count: f64,
}

/// One row for each partition and bucket of a relation.
struct Histogram {
    relation: Relation,
    /// The relation's partition keys and bucket, each with the histogram's column for it.
    keys: Vec<(ColumnId, ColumnId)>,
    /// The histogram's column for each column of the relation that it can aggregate.
    renames: ColumnMap,
    /// Orders the histogram's rows by bucket.
    window: Window,
    /// The aggregates of each bucket, over the histogram's columns.
    aggregates: Vec<(ColumnId, Aggregate)>,
    /// The sort keys, and the column that counts their distinct values in each bucket.
    peer_count: Option<(Vec<ColumnId>, ColumnId)>,
}

impl Rewriter<'_> {
    /// Rewrites the operators in `relation`, of which `required` are read.
    pub fn split_into_buckets(&mut self, relation: &mut Relation, required: &ColumnSet) -> Result<()> {
        self.rewrite_sorts(relation, required, false)
    }

    /// With `is_collected`, one row for each partition of a window suffices.
    fn rewrite_sorts(
        &mut self,
        relation: &mut Relation,
        required: &ColumnSet,
        is_collected: bool,
    ) -> Result<()> {
        let collects_input = collects_window_results(relation);
        top_ranks::limit_ranks(relation, if self.is_forced() { 0.0 } else { MIN_FILTERED_ROW_COUNT });
        let required = relation.operator.collect_input_columns(required);
        if !self.cost_model.is_minimal {
            self.restrict_to_nearest(relation, &required)?;
        }
        relation
            .inputs
            .iter_mut()
            .try_for_each(|input| self.rewrite_sorts(input, &required, collects_input))?;
        // The input's estimate is lower if it has become an as-of join.
        let row_count = match relation.operator {
            Operator::Filter(_) | Operator::Map(_) => relation.row_count.min(relation.inputs[0].row_count),
            _ => relation.row_count,
        };
        match relation.operator.clone() {
            Operator::Window { rank_limit: Some(_), .. } => {}
            Operator::Window { .. } | Operator::Limit { .. } | Operator::Aggregate { .. }
                if self.cost_model.is_minimal => {}
            Operator::Aggregate { .. } => self.cascade_grouping_sets(relation)?,
            Operator::Window { spec, outputs, .. } if self.can_select_percentiles(&spec, row_count) => {
                relation.remove_operator();
                self.select_percentiles(relation, &required, &spec, &outputs, is_collected)?;
            }
            Operator::Window { spec, outputs, .. } if self.can_count_mode(&spec, row_count) => {
                relation.remove_operator();
                self.count_mode(relation, &required, &spec, outputs[0], is_collected)?;
            }
            Operator::Window { spec, outputs, .. } if self.can_split_window(&spec, row_count) => {
                relation.remove_operator();
                self.split_window(relation, &required, &spec, &outputs)?;
            }
            Operator::Window { spec, outputs, .. } if self.can_split_neighbors(&spec, row_count) => {
                relation.remove_operator();
                self.split_neighbors(relation, &required, &spec, &outputs)?;
            }
            Operator::Window { spec, outputs, .. }
                if let Some(bounds) = self.find_value_bounds(&spec, row_count) =>
            {
                relation.remove_operator();
                self.split_value_frames(relation, &required, Window { spec, outputs }, bounds)?;
            }
            Operator::Window { spec, outputs, .. }
                if let Some([totals, neighbors]) = self.separate_functions(&spec, &outputs, row_count) =>
            {
                relation.remove_operator();
                self.split_window(relation, &required, &totals.spec, &totals.outputs)?;
                relation.row_count = row_count;
                self.split_neighbors(relation, &required, &neighbors.spec, &neighbors.outputs)?;
            }
            Operator::Limit { order, offset, count }
                if self.can_select_range(relation, &required, &order, offset) =>
            {
                relation.remove_operator();
                self.select_range(relation, &required, order, offset, count)?;
            }
            Operator::Limit { order, offset, count: Some(count) } if let Some(&key) = order.first() => {
                self.filter_by_first_keys(&mut relation.inputs[0], key, count.saturating_add(offset))?;
            }
            Operator::Join { .. } => self.rewrite_join(relation, &required)?,
            _ => {}
        }
        if !is_collected {
            relation.row_count = row_count;
        }
        Ok(())
    }

    /// Tests use small tables, so `force_distribution = hash` rewrites whatever can be.
    fn is_forced(&self) -> bool {
        self.cost_model.forced_distribution == Some(JoinDistribution::Partitioned)
    }

    fn has_buckets(&self, column: ColumnId) -> bool {
        let data_type = &self.types[column];
        (plimsoll_expr::is_number(data_type)
            || matches!(data_type, DataType::Date32 | DataType::Timestamp(..) | DataType::Utf8View))
            && (self.is_forced() || self.estimator.get_distinct_count(column) >= MIN_DISTINCT_COUNT)
    }

    /// Whether the partition keys of `spec` can be grouped as they are, and its partitions are large.
    fn has_large_partitions(&self, spec: &WindowSpec, row_count: f64) -> bool {
        let mut keys = spec.partition_keys.iter().chain(spec.order_keys.iter().map(|key| &key.column));
        let partition_count = self.estimator.estimate_group_count(&spec.partition_keys, row_count);
        keys.all(|&key| self.types[key] != DataType::Null)
            && !spec.partition_keys.iter().any(|&key| needs_equality_key(&self.types[key]))
            && (self.is_forced() || row_count >= MIN_ROW_COUNT.max(partition_count * MIN_PARTITION_ROW_COUNT))
    }

    /// Whether sorting whole partitions would leave threads idle, and buckets would not.
    fn needs_parallel_sort(&self, spec: &WindowSpec, row_count: f64) -> bool {
        let shape = &self.cost_model.shape;
        let thread_count = f64::from(shape.worker_count * shape.thread_count);
        let partition_count = self.estimator.estimate_group_count(&spec.partition_keys, row_count);
        let hot_fraction: f64 =
            spec.partition_keys.iter().map(|&key| self.estimator.get_largest_group_fraction(key)).product();
        let has_idle_threads = thread_count > 2.0
            && (partition_count < thread_count * PARTITIONS_PER_THREAD
                || hot_fraction * thread_count > MAX_THREAD_SHARES);
        (has_idle_threads || self.is_forced())
            && spec.order_keys.first().is_some_and(|key| self.has_buckets(key.column))
            && self.has_large_partitions(spec, row_count)
    }

    /// Returns a second relation with the rows of `relation`, and its column for each one in `required`.
    fn duplicate_relation(&mut self, relation: &mut Relation, required: &ColumnSet) -> (Relation, ColumnMap) {
        let row_count = relation.row_count;
        let is_cheap_to_repeat = |operator: &Operator| {
            operator.is_deterministic()
                && match operator {
                    Operator::Scan(scan) => row_count >= scan.size.row_count * MIN_RESCANNED_FRACTION,
                    Operator::Join { kind: JoinKind::Inner, conditions } => conditions.is_empty(),
                    _ => matches!(
                        operator,
                        Operator::ReadShared { .. } | Operator::Filter(_) | Operator::Map(_)
                    ),
                }
        };
        if !relation.has_only(&is_cheap_to_repeat) {
            self.spool_relation(relation, required);
        }
        self.copy_relation(relation)
    }

    /// Like [`Self::duplicate_relation`], but with `is_moved` it leaves `relation` empty.
    fn take_relation(
        &mut self,
        relation: &mut Relation,
        required: &ColumnSet,
        is_moved: bool,
    ) -> (Relation, ColumnMap) {
        if !is_moved {
            return self.duplicate_relation(relation, required);
        }
        let renames = relation.collect_columns().into_iter().map(|column| (column, column)).collect();
        (std::mem::take(relation), renames)
    }

    /// Returns the expected part of the rows that differ in the keys of `spec`.
    fn estimate_distinct_fraction(&self, spec: &WindowSpec, row_count: f64) -> f64 {
        let keys = spec.partition_keys.iter().copied().chain(spec.order_keys.iter().map(|key| key.column));
        self.estimator.estimate_group_count(&Vec::from_iter(keys), row_count) / row_count
    }

    /// Extends `relation` with one value, which `combine` computes from `aggregates` of all its rows.
    fn add_total(
        &mut self,
        relation: &mut Relation,
        required: &ColumnSet,
        aggregates: Vec<(AggregateFunction, Expr)>,
        combine: impl FnOnce(Vec<Expr>) -> Expr,
    ) -> Result<ColumnId> {
        let (mut totals, renames) = self.duplicate_relation(relation, required);
        let (mut definitions, mut results) = (Vec::new(), Vec::new());
        for (function, argument) in aggregates {
            let column = Some(self.compute_column(&mut totals, rename_columns(&argument, &renames))?);
            results.push(Expr::Column(self.add_aggregate(&mut definitions, Aggregate { function, column })));
        }
        self.add_operator(&mut totals, Operator::Aggregate { keys: vec![], aggregates: definitions })?;
        let column = self.compute_column(&mut totals, combine(results))?;
        self.prune_columns(&mut totals, [column].into());
        self.spool_relation(&mut totals, &[column].into());
        relation.add_join(JoinKind::Inner, totals, vec![]);
        Ok(column)
    }

    /// Drops what `relation` computes but neither emits in `required` nor needs for that.
    fn prune_columns(&self, relation: &mut Relation, mut required: ColumnSet) {
        prune_relation(
            relation,
            &mut required,
            &mut vec![ColumnSet::new(); self.first_index + self.spools.len()],
        );
    }

    fn add_operator(&mut self, relation: &mut Relation, operator: Operator) -> Result<()> {
        relation.add_operator(operator);
        self.estimator.estimate_relation(relation, self.types)
    }

    fn add_window(&mut self, relation: &mut Relation, window: &Window) -> Result<()> {
        self.add_operator(
            relation,
            Operator::Window { spec: window.spec.clone(), outputs: window.outputs.clone(), rank_limit: None },
        )
    }

    /// Returns the total of the counts in `column` over `frame`, which is 0 if the frame is empty.
    fn sum_counts(&mut self, window: &mut Window, column: ColumnId, frame: Frame) -> Expr {
        let aggregate = Aggregate { function: AggregateFunction::Sum, column: Some(column) };
        let sum =
            Expr::Column(window.add_function(WindowFunction::Aggregate { aggregate, frame }, self.types));
        let arguments = vec![build_cast(sum, &DataType::Int64, self.types), build_bigint(0)];
        Expr::build_call(Function::Coalesce, arguments, DataType::Int64)
    }

    fn compute_column(&mut self, relation: &mut Relation, expr: Expr) -> Result<ColumnId> {
        let column = self.types.add_column(expr.get_type(self.types));
        self.add_operator(relation, Operator::Map(vec![(column, expr)])).map(|()| column)
    }

    fn compute_operand(&mut self, relation: &mut Relation, operand: Expr) -> Result<ColumnId> {
        if let Expr::Column(column) = operand { Ok(column) } else { self.compute_column(relation, operand) }
    }

    fn bind_call<const N: usize>(&self, name: &str, arguments: [&Expr; N]) -> Result<Expr> {
        let binder = plimsoll_expr::Binder::new(self.types, "UTC");
        binder.bind_call(name, arguments.map(Expr::clone).into())
    }

    /// Adds `aggregate` to `aggregates`, unless it is there, and returns its column.
    fn add_aggregate(
        &mut self,
        aggregates: &mut Vec<(ColumnId, Aggregate)>,
        aggregate: Aggregate,
    ) -> ColumnId {
        if let Some((column, _)) = aggregates.iter().find(|(_, known)| *known == aggregate) {
            return *column;
        }
        let column = self.types.add_column(aggregate.get_output_type(self.types));
        aggregates.push((column, aggregate));
        column
    }

    /// A partition has about as many buckets as a bucket has rows.
    fn choose_resolution(&self, partition_keys: &[ColumnId], row_count: f64) -> Resolution {
        let partition_row_count = row_count / self.estimator.estimate_group_count(partition_keys, row_count);
        let bit_count = (partition_row_count.log2() as i32 / 2 - 3).clamp(2, 14);
        Resolution { bit_count, bucket_count: f64::from(8 << bit_count) }
    }

    fn add_bucket(
        &mut self,
        relation: &mut Relation,
        key: ColumnId,
        origin: Option<f64>,
        resolution: Resolution,
    ) -> Result<ColumnId> {
        let bit_count = Expr::Literal(Scalar::Integer(resolution.bit_count.into()), DataType::Int32);
        let arguments = [bit_count, build_float(origin.unwrap_or(0.0)), Expr::Column(key)];
        let column =
            self.compute_column(relation, build_named_call("get_bucket", arguments, DataType::Int64))?;
        self.estimator.limit_distinct_count(column, resolution.bucket_count);
        Ok(column)
    }

    /// Extends `input` with its bucket of `order`, and starts its histogram.
    fn begin_histogram(
        &mut self,
        input: &mut Relation,
        required: &ColumnSet,
        partition_keys: &[ColumnId],
        order: Option<SortKey>,
    ) -> Result<Histogram> {
        let (mut relation, renames) = self.duplicate_relation(input, required);
        let unique_keys = ColumnSet::from_iter(partition_keys.iter().copied());
        let mut keys: Vec<_> = unique_keys.into_iter().map(|key| (key, renames[&key])).collect();
        let mut window = Window::new(keys.iter().map(|key| key.1).collect(), vec![]);
        if let Some(order) = order {
            let resolution = self.choose_resolution(partition_keys, input.row_count);
            let origin = self.estimator.get_lower_bound(order.column);
            let buckets = (
                self.add_bucket(input, order.column, origin, resolution)?,
                self.add_bucket(&mut relation, renames[&order.column], origin, resolution)?,
            );
            window.spec.order_keys.push(SortKey { column: buckets.1, ..order });
            keys.push(buckets);
        }
        Ok(Histogram { relation, keys, renames, window, aggregates: vec![], peer_count: None })
    }

    /// Returns the value of `aggregate`, which reads the input's columns, over the buckets in `frame`.
    fn aggregate_buckets(&mut self, histogram: &mut Histogram, aggregate: Aggregate, frame: Frame) -> Expr {
        let renamed =
            Aggregate { column: aggregate.column.map(|column| histogram.renames[&column]), ..aggregate };
        let column = self.add_aggregate(&mut histogram.aggregates, renamed);
        match aggregate.function {
            AggregateFunction::Count => self.sum_counts(&mut histogram.window, column, frame),
            function => {
                let aggregate = Aggregate { function, column: Some(column) };
                Expr::Column(
                    histogram.window.add_function(WindowFunction::Aggregate { aggregate, frame }, self.types),
                )
            }
        }
    }

    /// Completes `histogram.relation`, and returns its column for each of `exprs`.
    fn finish_histogram(&mut self, histogram: &mut Histogram, exprs: Vec<Expr>) -> Result<Vec<ColumnId>> {
        let Histogram { relation, aggregates, .. } = histogram;
        let keys: ColumnSet = histogram.keys.iter().map(|key| key.1).collect();
        if let Some((sort_keys, peer_count)) = histogram.peer_count.take() {
            let mut partials = Vec::new();
            for (_, aggregate) in aggregates.iter_mut() {
                let column = Some(self.add_aggregate(&mut partials, *aggregate));
                *aggregate = Aggregate { function: aggregate.function.get_merge_function(), column };
            }
            aggregates.push((peer_count, ROW_COUNT));
            let mut peer_keys = keys.clone();
            for key in sort_keys {
                peer_keys.insert(match plimsoll_expr::build_equality_key(Expr::Column(key), self.types) {
                    Expr::Column(key) => key,
                    equality_key => self.compute_column(relation, equality_key)?,
                });
            }
            self.add_operator(
                relation,
                Operator::Aggregate { keys: Vec::from_iter(peer_keys), aggregates: partials },
            )?;
        }
        let aggregates = std::mem::take(aggregates);
        self.add_operator(relation, Operator::Aggregate { keys: keys.into_iter().collect(), aggregates })?;
        self.prune_columns(relation, relation.collect_columns());
        self.add_window(relation, &histogram.window)?;
        exprs.into_iter().map(|expr| self.compute_column(relation, expr)).collect()
    }
}

/// Whether `relation` aggregates a window, and reads only its partition keys and the minima of its results.
fn collects_window_results(relation: &Relation) -> bool {
    let Operator::Aggregate { keys, aggregates } = &relation.operator else { return false };
    let Operator::Window { spec, outputs, .. } = &relation.inputs[0].operator else { return false };
    keys.iter().all(|key| spec.partition_keys.contains(key))
        && aggregates.iter().all(|(_, aggregate)| {
            aggregate.function == AggregateFunction::Min
                && aggregate.column.is_some_and(|column| outputs.contains(&column))
        })
}

/// Adds the columns of `right` to the rows of `left`. Each pair of `keys` is a column of `left` and one of `right`.
fn join_on_keys(left: &mut Relation, kind: JoinKind, right: Relation, keys: &[(ColumnId, ColumnId)]) {
    let conditions = keys.iter().map(|key| build_comparison(Function::IsNotDistinctFrom, key.0, key.1));
    left.add_join(kind, right, conditions.collect());
}
