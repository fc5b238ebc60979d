//! Percentiles of large groups: only the distinct values of the buckets that hold a percentile are sorted.

use arrow::datatypes::DataType;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::plan::AggregateFunction;

use super::{MIN_ROW_COUNT, PRECEDING_ROWS, ROW_COUNT, Rewriter, UP_TO_PEERS, WHOLE_PARTITION, join_on_keys};
use crate::bind::Window;
use crate::expression::{
    build_bigint, build_conditional, build_connective, build_float, build_named_call, needs_equality_key,
};
use crate::relation::{
    Aggregate, ColumnId, ColumnSet, Expr, JoinKind, Operator, OrderedAggregate, Relation, SortKey,
    WindowFunction, WindowSpec,
};

/// The part of the input that is expected in the bucket of one percentile.
const BUCKET_FRACTION: f64 = 0.02;
/// If counting leaves at most this part of the rows, all values are counted, with no histogram.
const MAX_COUNTED_FRACTION: f64 = 0.05;

/// Returns the fraction of a percentile, and whether it is interpolated.
fn get_percentile(function: &WindowFunction) -> Option<(f64, bool)> {
    match *function {
        WindowFunction::Ordered(OrderedAggregate::PercentileContinuous { fraction }) => {
            Some((fraction, true))
        }
        WindowFunction::Ordered(OrderedAggregate::PercentileDiscrete { fraction }) => Some((fraction, false)),
        _ => None,
    }
}

impl Rewriter<'_> {
    pub(super) fn can_select_percentiles(&self, spec: &WindowSpec, row_count: f64) -> bool {
        spec.functions.iter().all(|function| get_percentile(function).is_some())
            && self.types[spec.order_keys[0].column] != DataType::Utf8View
            && !needs_equality_key(&self.types[spec.order_keys[0].column])
            && self.has_buckets(spec.order_keys[0].column)
            && self.has_large_partitions(spec, row_count)
    }

    /// Gives every row the percentiles of its partition, which serves the `min` that collects them equally.
    pub(super) fn select_percentiles(
        &mut self,
        relation: &mut Relation,
        required: &ColumnSet,
        spec: &WindowSpec,
        outputs: &[ColumnId],
        is_collected: bool,
    ) -> Result<()> {
        let row_count = relation.row_count;
        let has_few_values = self.estimate_distinct_fraction(spec, row_count) <= MAX_COUNTED_FRACTION
            && self.estimator.get_distinct_count(spec.order_keys[0].column) <= MIN_ROW_COUNT;
        let (mut rows, renames) = self.take_relation(relation, required, is_collected && has_few_values);
        let keys = ColumnSet::from_iter(spec.partition_keys.iter().copied());
        let key_pairs: Vec<_> = keys.iter().map(|key| (*key, renames[key])).collect();
        let keys: Vec<_> = key_pairs.iter().map(|pair| pair.1).collect();
        let order = SortKey { column: renames[&spec.order_keys[0].column], ..spec.order_keys[0] };
        let percentiles: Vec<_> = spec.functions.iter().filter_map(get_percentile).collect();
        let bucket_columns = match has_few_values {
            true => None,
            false => Some(self.keep_percentile_buckets(&mut rows, &keys, order, &percentiles)?),
        };
        let (value, value_end, total) = self.count_values(&mut rows, &keys, order, bucket_columns)?;

        let function = if order.is_descending { AggregateFunction::Max } else { AggregateFunction::Min };
        let (mut aggregates, mut definitions) = (Vec::new(), Vec::new());
        for (&percentile, &output) in percentiles.iter().zip(outputs) {
            let (offset, indexes) = self.locate_percentile(percentile, total)?;
            let mut values = Vec::new();
            for index in indexes {
                let is_reached = self.bind_call("<", [&index, &value_end])?;
                let candidate = build_conditional(is_reached, Expr::Column(value), self.types);
                let column = Some(self.compute_column(&mut rows, candidate)?);
                values
                    .push(Expr::Column(self.add_aggregate(&mut aggregates, Aggregate { function, column })));
            }
            definitions.push(match <[Expr; 2]>::try_from(values) {
                Ok([lower, upper]) => {
                    (output, build_named_call("interpolate", [lower, upper, offset], DataType::Float64))
                }
                Err(mut values) => (output, values.remove(0)),
            });
        }
        self.add_operator(
            &mut rows,
            Operator::Aggregate { keys: [&keys[..], &[total]].concat(), aggregates },
        )?;
        rows.row_count = self.estimator.estimate_group_count(&keys, row_count);
        rows.add_map(definitions);
        self.prune_columns(&mut rows, keys.iter().chain(outputs).copied().collect());
        if is_collected && has_few_values {
            *relation = rows;
            return Ok(());
        }
        if is_collected && !keys.is_empty() {
            relation.add_distinct(&spec.partition_keys);
            relation.row_count = rows.row_count;
            self.prune_columns(relation, relation.collect_columns());
        }
        join_on_keys(relation, JoinKind::Left, rows, &key_pairs);
        Ok(())
    }

    /// Leaves one row for each value. Returns it, and the counts of the partition's values up to it and in total.
    /// `bucket_columns` are the result of [`Self::keep_percentile_buckets`], if that has filtered `rows`.
    fn count_values(
        &mut self,
        rows: &mut Relation,
        keys: &[ColumnId],
        order: SortKey,
        bucket_columns: Option<[ColumnId; 2]>,
    ) -> Result<(ColumnId, Expr, ColumnId)> {
        let mut aggregates = Vec::new();
        let count =
            self.add_aggregate(&mut aggregates, Aggregate { column: Some(order.column), ..ROW_COUNT });
        let value = self.add_representative(&mut aggregates, order.column);
        let keys = Vec::from_iter(keys.iter().copied().chain(bucket_columns.into_iter().flatten()));
        let value_keys = ColumnSet::from_iter(keys.iter().copied().chain([order.column]));
        self.add_operator(rows, Operator::Aggregate { keys: Vec::from_iter(value_keys), aggregates })?;
        let mut window = Window::new(keys, vec![order]);
        let value_end = self.sum_counts(&mut window, count, UP_TO_PEERS);
        let (value_end, total) = match bucket_columns.map(|columns| columns.map(Expr::Column)) {
            Some([bucket_start, total]) => (self.bind_call("+", [&bucket_start, &value_end])?, total),
            None => (value_end, self.sum_counts(&mut window, count, WHOLE_PARTITION)),
        };
        self.add_window(rows, &window)?;
        Ok((value, value_end, self.compute_column(rows, total)?))
    }

    /// Filters `rows`. Returns their columns for the count of the values before their bucket, and in their partition.
    fn keep_percentile_buckets(
        &mut self,
        rows: &mut Relation,
        keys: &[ColumnId],
        order: SortKey,
        percentiles: &[(f64, bool)],
    ) -> Result<[ColumnId; 2]> {
        let required = keys.iter().copied().chain([order.column]).collect();
        let mut histogram = self.begin_histogram(rows, &required, keys, Some(order))?;
        let value_count = Aggregate { column: Some(order.column), ..ROW_COUNT };
        let counts = [PRECEDING_ROWS, UP_TO_PEERS, WHOLE_PARTITION]
            .map(|frame| self.aggregate_buckets(&mut histogram, value_count, frame));
        let counts = self.finish_histogram(&mut histogram, counts.into())?;
        let (start, end, total) = (Expr::Column(counts[0]), Expr::Column(counts[1]), counts[2]);
        let mut matches = Vec::new();
        for &percentile in percentiles {
            for index in self.locate_percentile(percentile, total)?.1 {
                let bounds = [self.bind_call("<=", [&start, &index])?, self.bind_call("<", [&index, &end])?];
                matches.push(self.bind_call("and", bounds.each_ref())?);
            }
        }
        let fraction = (percentiles.len() as f64 * BUCKET_FRACTION).min(1.0);
        histogram.relation.add_filter(vec![build_connective(Function::Or, matches)]);
        histogram.relation.row_count = (histogram.relation.row_count * fraction).max(1.0);
        join_on_keys(rows, JoinKind::Inner, histogram.relation, &histogram.keys);
        rows.row_count = (rows.row_count * fraction).max(1.0);
        Ok([counts[0], total])
    }

    /// Returns a percentile's offset among `count` values, and the 0-based indexes of the values that it reads.
    fn locate_percentile(
        &self,
        (fraction, is_continuous): (f64, bool),
        count: ColumnId,
    ) -> Result<(Expr, Vec<Expr>)> {
        let (count, fraction, one) = (Expr::Column(count), build_float(fraction), build_bigint(1));
        if is_continuous {
            let offset = self.bind_call("*", [&fraction, &self.bind_call("-", [&count, &one])?])?;
            let indexes = vec![self.bind_call("floor", [&offset])?, self.bind_call("ceil", [&offset])?];
            return Ok((offset, indexes));
        }
        let offset = self.bind_call("*", [&fraction, &count])?;
        let number = self.bind_call("greatest", [&self.bind_call("ceil", [&offset])?, &one])?;
        Ok((offset, vec![self.bind_call("-", [&number, &one])?]))
    }
}
