//! A large OFFSET or LIMIT: only the buckets that overlap the range of rows are sorted.

use plimsoll_protocol::Result;

use super::{MIN_ROW_COUNT, PRECEDING_ROWS, ROW_COUNT, Rewriter, UP_TO_PEERS, join_on_keys};
use crate::bind::Window;
use crate::expression::build_bigint;
use crate::relation::{ColumnSet, Expr, JoinKind, Relation, SortKey, WindowFunction};

/// The part of the input that is expected in the buckets at the two ends of the range.
const BOUNDARY_FRACTION: f64 = 0.01;
/// Wide rows reach this before [`MIN_ROW_COUNT`].
const MIN_SORTED_BYTES: f64 = 16e6;

impl Rewriter<'_> {
    pub(super) fn can_select_range(
        &self,
        limit: &Relation,
        required: &ColumnSet,
        order: &[SortKey],
        offset: u64,
    ) -> bool {
        let input_row_count = limit.inputs[0].row_count;
        let row_bytes = self.estimator.get_row_bytes(&limit.collect_columns() & required);
        let is_large = input_row_count.min(offset as f64 + limit.row_count)
            >= MIN_ROW_COUNT.min(MIN_SORTED_BYTES / row_bytes)
            && limit.row_count <= input_row_count / 2.0;
        order.first().is_some_and(|key| self.has_buckets(key.column))
            && (is_large || self.is_forced() && offset > 0)
    }

    pub(super) fn select_range(
        &mut self,
        relation: &mut Relation,
        required: &ColumnSet,
        mut order: Vec<SortKey>,
        offset: u64,
        count: Option<u64>,
    ) -> Result<()> {
        let required = &self.add_text_head(relation, required, &mut order)?;
        let count = count.unwrap_or(u64::MAX);
        let [start, end] = [offset, offset.saturating_add(count)]
            .map(|bound| build_bigint(bound.try_into().unwrap_or(i64::MAX)));
        let mut histogram = self.begin_histogram(relation, required, &[], Some(order[0]))?;
        let bounds = [PRECEDING_ROWS, UP_TO_PEERS]
            .map(|frame| self.aggregate_buckets(&mut histogram, ROW_COUNT, frame));
        let bounds = self.finish_histogram(&mut histogram, bounds.into())?;
        let [bucket_start, bucket_end] = [bounds[0], bounds[1]].map(Expr::Column);
        let overlaps =
            vec![self.bind_call("<", [&bucket_start, &end])?, self.bind_call(">", [&bucket_end, &start])?];
        histogram.relation.add_filter(overlaps);
        join_on_keys(relation, JoinKind::Inner, histogram.relation, &histogram.keys);
        relation.row_count = relation.row_count.min(relation.row_count * BOUNDARY_FRACTION + count as f64);

        let mut window = Window::new(vec![bounds[0]], order);
        let number = Expr::Column(window.add_function(WindowFunction::RowNumber, self.types));
        self.add_window(relation, &window)?;
        let number = self.bind_call("+", [&bucket_start, &number])?;
        relation.add_filter(vec![
            self.bind_call(">", [&number, &start])?,
            self.bind_call("<=", [&number, &end])?,
        ]);
        Ok(())
    }
}
