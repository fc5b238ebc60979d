//! Rankings and running aggregates over few, large partitions: each bucket is a partition of its own, and its
//! results are combined with the totals of the buckets before it. An aggregate of a whole partition needs no sort.

use arrow::datatypes::DataType;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::plan::AggregateFunction;

use super::{Histogram, PRECEDING_ROWS, ROW_COUNT, Rewriter, UP_TO_PEERS, WHOLE_PARTITION, join_on_keys};
use crate::bind::Window;
use crate::expression::{build_bigint, build_cast, build_named_call, needs_equality_key};
use crate::relation::{
    Aggregate, ColumnId, ColumnSet, ColumnTypes, Expr, Frame, JoinKind, Operator, Relation, WindowFunction,
    WindowSpec,
};

fn is_unordered(function: &WindowFunction) -> bool {
    matches!(function, WindowFunction::Aggregate { frame: WHOLE_PARTITION, .. })
}

/// Whether the function reads only the row's own bucket, and aggregates of other buckets.
pub(super) fn is_decomposable(function: &WindowFunction, types: &ColumnTypes) -> bool {
    use plimsoll_protocol::window::FrameBound::{Groups, Rows, Unbounded};
    use plimsoll_protocol::window::WindowFunction::{
        CumulativeDistribution, DenseRank, Ntile, PercentRank, Rank, RowNumber,
    };
    // Of equal values, `least` and `greatest` do not choose the one that `min` and `max` do.
    if let WindowFunction::Aggregate { aggregate: Aggregate { function, column: Some(column) }, .. } =
        *function
        && matches!(function, AggregateFunction::Min | AggregateFunction::Max)
        && needs_equality_key(&types[column])
    {
        return false;
    }
    matches!(
        function,
        RowNumber
            | Rank
            | DenseRank
            | PercentRank
            | CumulativeDistribution
            | Ntile { .. }
            | WindowFunction::Aggregate {
                frame: Frame { start: Unbounded, end: Unbounded | Rows(-1..=0) | Groups(0) },
                ..
            }
    )
}

/// A window under decomposition.
struct Parts {
    histogram: Histogram,
    /// The values that each row takes from the histogram, each with its column.
    summaries: Vec<(ColumnId, Expr)>,
    /// The window over each bucket.
    local: Window,
}

impl Rewriter<'_> {
    pub(super) fn can_split_window(&self, spec: &WindowSpec, row_count: f64) -> bool {
        spec.functions.iter().all(is_unordered) && self.has_large_partitions(spec, row_count)
            || spec.functions.iter().all(|function| is_decomposable(function, self.types))
                && self.needs_parallel_sort(spec, row_count)
    }

    pub(super) fn split_window(
        &mut self,
        relation: &mut Relation,
        required: &ColumnSet,
        spec: &WindowSpec,
        outputs: &[ColumnId],
    ) -> Result<()> {
        let mut order_keys =
            if spec.functions.iter().all(is_unordered) { vec![] } else { spec.order_keys.clone() };
        let required = &self.add_text_head(relation, required, &mut order_keys)?;
        let order = order_keys.first().copied();
        let histogram = self.begin_histogram(relation, required, &spec.partition_keys, order)?;
        let local = Window::new(histogram.keys.iter().map(|key| key.0).collect(), order_keys);
        let mut parts = Parts { histogram, summaries: vec![], local };
        let mut definitions = Vec::new();
        for (&function, &output) in spec.functions.iter().zip(outputs) {
            let result = self.decompose_function(function, &mut parts)?;
            definitions.push((output, build_cast(result, &self.types[output], self.types)));
        }
        self.finish_histogram(&mut parts.histogram, vec![])?;
        self.add_operator(&mut parts.histogram.relation, Operator::Map(parts.summaries))?;
        if order.is_some() {
            self.add_window(relation, &parts.local)?;
        }
        join_on_keys(relation, JoinKind::Inner, parts.histogram.relation, &parts.histogram.keys);
        relation.add_map(definitions);
        Ok(())
    }

    fn decompose_function(&mut self, function: WindowFunction, parts: &mut Parts) -> Result<Expr> {
        let one = build_bigint(1);
        let count_rows = |frame| WindowFunction::Aggregate { aggregate: ROW_COUNT, frame };
        let preceding = match function {
            WindowFunction::Aggregate { aggregate, frame: WHOLE_PARTITION } => {
                let total = self.aggregate_buckets(&mut parts.histogram, aggregate, WHOLE_PARTITION);
                return Ok(self.add_summary(total, parts));
            }
            WindowFunction::PercentRank => {
                let rank = self.decompose_function(WindowFunction::Rank, parts)?;
                let total = self.decompose_function(count_rows(WHOLE_PARTITION), parts)?;
                let last_index = self.bind_call("greatest", [&self.bind_call("-", [&total, &one])?, &one])?;
                return self.divide_counts(self.bind_call("-", [&rank, &one])?, &last_index);
            }
            WindowFunction::CumulativeDistribution => {
                let count = self.decompose_function(count_rows(UP_TO_PEERS), parts)?;
                let total = self.decompose_function(count_rows(WHOLE_PARTITION), parts)?;
                return self.divide_counts(count, &total);
            }
            WindowFunction::Ntile { bucket_count } => {
                let number = self.decompose_function(WindowFunction::RowNumber, parts)?;
                let total = self.decompose_function(count_rows(WHOLE_PARTITION), parts)?;
                let arguments = [number, total, build_bigint(bucket_count as i64)];
                return Ok(build_named_call("get_tile", arguments, DataType::Int64));
            }
            WindowFunction::DenseRank => {
                let histogram = &mut parts.histogram;
                let sort_keys =
                    parts.local.spec.order_keys.iter().map(|key| histogram.renames[&key.column]).collect();
                let peer_count = self.types.add_column(DataType::Int64);
                histogram.peer_count = Some((sort_keys, peer_count));
                self.sum_counts(&mut histogram.window, peer_count, PRECEDING_ROWS)
            }
            WindowFunction::Aggregate { aggregate, .. } => {
                self.aggregate_buckets(&mut parts.histogram, aggregate, PRECEDING_ROWS)
            }
            _ => self.aggregate_buckets(&mut parts.histogram, ROW_COUNT, PRECEDING_ROWS),
        };
        let preceding = self.add_summary(preceding, parts);
        let local = Expr::Column(parts.local.add_function(function, self.types));
        let sum = match function {
            WindowFunction::Aggregate { aggregate: Aggregate { function, .. }, .. } => match function {
                AggregateFunction::Min => return self.bind_call("least", [&preceding, &local]),
                AggregateFunction::Max => return self.bind_call("greatest", [&preceding, &local]),
                AggregateFunction::ExactFloatSum => build_named_call(
                    "add_float_sums",
                    [preceding.clone(), local.clone()],
                    DataType::BinaryView,
                ),
                _ => Expr::build_call(
                    Function::Add,
                    vec![preceding.clone(), local.clone()],
                    local.get_type(self.types),
                ),
            },
            _ => return self.bind_call("+", [&preceding, &local]),
        };
        self.bind_call("coalesce", [&sum, &preceding, &local])
    }

    fn add_summary(&mut self, value: Expr, parts: &mut Parts) -> Expr {
        let column = self.types.add_column(value.get_type(self.types));
        parts.summaries.push((column, value));
        Expr::Column(column)
    }

    fn divide_counts(&self, dividend: Expr, divisor: &Expr) -> Result<Expr> {
        self.bind_call("/", [&build_cast(dividend, &DataType::Float64, self.types), divisor])
    }
}
