//! Functions of nearby rows over few, large partitions: each bucket is a partition of its own, and the rows at
//! the ends of the buckets are evaluated again together.

use plimsoll_protocol::Result;

use super::windows::is_decomposable;
use super::{ROW_COUNT, Rewriter, WHOLE_PARTITION};
use crate::bind::{Window, sees_ties};
use crate::expression::build_bigint;
use crate::relation::{
    ColumnId, ColumnSet, Expr, Frame, FrameBound, Operator, Relation, SortKey, WindowFunction, WindowSpec,
};

/// The most rows that are evaluated twice, as a part of the input.
const MAX_EDGE_FRACTION: f64 = 0.25;
/// The threads for each partition from which two parallel sorts are faster than one sort of each partition.
const MIN_THREADS_FOR_TWO_SORTS: f64 = 6.0;

/// Returns how far from the current row the functions read, if that is bounded.
fn get_max_distance(spec: &WindowSpec) -> Option<u32> {
    let get_distance = |function: &WindowFunction| match *function {
        WindowFunction::Shift { offset, .. } => Some(offset.unsigned_abs()),
        WindowFunction::Aggregate { frame, .. }
        | WindowFunction::NthValue { frame, .. }
        | WindowFunction::LastValue { frame, .. } => match frame {
            Frame { start: FrameBound::Rows(start), end: FrameBound::Rows(end) } => {
                Some(start.unsigned_abs().max(end.unsigned_abs()))
            }
            _ => None,
        },
        _ => None,
    };
    spec.functions.iter().try_fold(0, |max, function| Some(get_distance(function)?.max(max)))?.try_into().ok()
}

impl Rewriter<'_> {
    pub(super) fn can_split_neighbors(&self, spec: &WindowSpec, row_count: f64) -> bool {
        let partition_count = self.estimator.estimate_group_count(&spec.partition_keys, row_count);
        let bucket_count =
            partition_count * self.choose_resolution(&spec.partition_keys, row_count).bucket_count;
        let has_few_edges =
            |distance: u32| 4.0 * f64::from(distance) * bucket_count <= row_count * MAX_EDGE_FRACTION;
        self.needs_parallel_sort(spec, row_count)
            && get_max_distance(spec).is_some_and(|distance| self.is_forced() || has_few_edges(distance))
    }

    /// Divides a window into one that [`Self::split_window`] rewrites and one that [`Self::split_neighbors`] does.
    /// Each sorts by itself, so only the second may depend on the order of ties.
    pub(super) fn separate_functions(
        &self,
        spec: &WindowSpec,
        outputs: &[ColumnId],
        row_count: f64,
    ) -> Option<[Window; 2]> {
        let mut windows = [(); 2].map(|()| Window::new(spec.partition_keys.clone(), spec.order_keys.clone()));
        for (function, &output) in spec.functions.iter().zip(outputs) {
            let window =
                &mut windows[usize::from(!is_decomposable(function, self.types) || sees_ties(function))];
            window.spec.functions.push(*function);
            window.outputs.push(output);
        }
        let shape = &self.cost_model.shape;
        let partition_count = self.estimator.estimate_group_count(&spec.partition_keys, row_count);
        let is_faster =
            f64::from(shape.worker_count * shape.thread_count) >= MIN_THREADS_FOR_TWO_SORTS * partition_count;
        ((is_faster || self.is_forced()) && self.can_split_neighbors(&windows[1].spec, row_count))
            .then_some(windows)
    }

    pub(super) fn split_neighbors(
        &mut self,
        relation: &mut Relation,
        required: &ColumnSet,
        spec: &WindowSpec,
        outputs: &[ColumnId],
    ) -> Result<()> {
        let spec = &mut spec.clone();
        let required = &self.add_text_head(relation, required, &mut spec.order_keys)?;
        let (distance, first_key) = (get_max_distance(spec).map_or(0, i64::from), spec.order_keys[0]);
        let resolution = self.choose_resolution(&spec.partition_keys, relation.row_count);
        let bucket = self.add_bucket(
            relation,
            first_key.column,
            self.estimator.get_lower_bound(first_key.column),
            resolution,
        )?;
        let mut local = Window { spec: spec.clone(), outputs: outputs.to_vec() };
        local.spec.partition_keys.push(bucket);
        let [number, count] = [
            WindowFunction::RowNumber,
            WindowFunction::Aggregate { aggregate: ROW_COUNT, frame: WHOLE_PARTITION },
        ]
        .map(|function| local.add_function(function, self.types));
        self.add_window(relation, &local)?;
        let (index, remaining_count) = (
            self.bind_call("-", [&Expr::Column(number), &build_bigint(1)])?,
            self.bind_call("-", [&Expr::Column(count), &Expr::Column(number)])?,
        );
        // The rows between this one and the nearer end of its bucket.
        let depth = self.compute_column(relation, self.bind_call("least", [&index, &remaining_count])?)?;
        let columns = &relation.collect_columns() & required;
        let spooled_columns =
            columns.iter().copied().chain([bucket, number, depth]).chain(outputs.iter().copied()).collect();
        let (mut interior, interior_columns) = self.duplicate_relation(relation, &spooled_columns);
        let (mut edges, mut edge_columns) = self.duplicate_relation(relation, &spooled_columns);
        let compare_depth =
            |operator, column, limit| self.bind_call(operator, [&Expr::Column(column), &build_bigint(limit)]);
        interior.add_filter(vec![compare_depth(">=", interior_columns[&depth], distance)?]);
        edges.add_filter(vec![compare_depth("<", edge_columns[&depth], 2 * distance)?]);
        let is_near_end = compare_depth("<", edge_columns[&depth], distance)?;
        edges.row_count = (edges.row_count * MAX_EDGE_FRACTION).max(1.0);

        // Rows that tie keep the order that the first evaluation gave them.
        let mut edge_spec = spec.clone();
        edge_spec.order_keys = vec![
            SortKey { column: bucket, ..first_key },
            SortKey { column: number, is_descending: false, nulls_first: false },
        ];
        let edge_spec = edge_spec.map_columns(|column| edge_columns[&column]);
        let edge_outputs: Vec<_> = outputs.iter().map(|&output| self.types.copy_column(output)).collect();
        edge_columns.extend(outputs.iter().copied().zip(edge_outputs.iter().copied()));
        self.add_window(&mut edges, &Window { spec: edge_spec, outputs: edge_outputs })?;
        edges.add_filter(vec![is_near_end]);
        let sources =
            columns.iter().map(|column| (*column, vec![interior_columns[column], edge_columns[column]]));
        *relation = Relation::new(Operator::Union(sources.collect()), vec![interior, edges]);
        Ok(())
    }
}
