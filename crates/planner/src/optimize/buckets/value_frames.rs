//! Aggregates over RANGE frames with offsets, in few, large partitions.
//!
//! A [cell](super::ranges) is wider than every offset, and a bucket is several cells. Each bucket is a partition of
//! its own, which also gets copies of the rows in the two cells next to it.

use arrow::datatypes::DataType;
use plimsoll_expr::get_exact_digits;
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::AggregateFunction;

use super::Rewriter;
use super::ranges::{build_cell, build_level};
use crate::bind::Window;
use crate::expression::{build_bigint, build_boolean, build_named_call};
use crate::relation::{
    ColumnId, ColumnSet, Expr, FrameBound, Operator, Relation, WindowFunction, WindowSpec,
};

/// Removes a cell's level, and joins 8 cells.
const BUCKET_DIVISOR: i64 = 1 << 10;

/// Returns the key column and the bound columns, if no frame reaches beyond those bounds.
fn list_value_bounds(spec: &WindowSpec) -> Option<(ColumnId, ColumnSet)> {
    let (mut keys, mut bounds) = (ColumnSet::new(), ColumnSet::new());
    for function in &spec.functions {
        let WindowFunction::Aggregate { frame, .. } = function else { return None };
        for bound in [frame.start, frame.end].into_iter().filter(|bound| *bound != FrameBound::Groups(0)) {
            let FrameBound::Value { key_column, bound_column } = bound else { return None };
            keys.insert(key_column);
            bounds.insert(bound_column);
        }
    }
    keys.pop_first().map(|key| (key, bounds))
}

impl Rewriter<'_> {
    pub(super) fn find_value_bounds(
        &self,
        spec: &WindowSpec,
        row_count: f64,
    ) -> Option<(ColumnId, ColumnSet)> {
        list_value_bounds(spec).filter(|(key, bounds)| {
            let data_type = &self.types[*key];
            (get_exact_digits(data_type).is_some()
                || matches!(data_type, DataType::Date32 | DataType::Timestamp(..)))
                && bounds.iter().all(|&bound| self.types[bound] == *data_type)
                && self.needs_parallel_sort(spec, row_count)
        })
    }

    pub(super) fn split_value_frames(
        &mut self,
        relation: &mut Relation,
        required: &ColumnSet,
        mut window: Window,
        (key, bounds): (ColumnId, ColumnSet),
    ) -> Result<()> {
        let ranges = bounds.into_iter().flat_map(|bound| [[key, bound], [bound, key]]);
        let levels = ranges.map(|range| (AggregateFunction::Max, build_level(range.map(Expr::Column))));
        let level = self.add_total(relation, required, levels.collect(), |levels| {
            build_named_call("greatest", levels, DataType::Int32)
        })?;
        let build_bucket = |offset| {
            self.bind_call(
                "/",
                [&build_cell(level, &Expr::Column(key), offset), &build_bigint(BUCKET_DIVISOR)],
            )
        };
        let buckets = [build_bucket(0)?, build_bucket(-1)?, build_bucket(1)?];
        let buckets: Vec<_> =
            self.types.compute_columns(relation, buckets.into()).into_iter().map(Expr::Column).collect();
        let (bucket, is_original) =
            (self.types.add_column(DataType::Int64), self.types.add_column(DataType::Boolean));
        let is_other_bucket = self.bind_call("<>", [&Expr::Column(bucket), &buckets[0]])?;
        let definitions =
            vec![(bucket, buckets), (is_original, [true, false, false].map(build_boolean).into())];
        relation.add_operator(Operator::Expand { copy_count: 3, definitions });
        relation.add_filter(vec![self.bind_call("or", [&Expr::Column(is_original), &is_other_bucket])?]);
        window.spec.partition_keys.push(bucket);
        self.add_window(relation, &window)?;
        relation.add_filter(vec![Expr::Column(is_original)]);
        Ok(())
    }
}
