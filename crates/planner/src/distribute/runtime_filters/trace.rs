//! Finds the scans whose rows can be dropped in place of rows that a node above them would drop.
//!
//! A filter passes a node only if each input row affects just the output rows that have the same values, and only
//! if the node has one consumer. A kind of node that is not listed here stops it.

use plimsoll_expr::is_deterministic;
use plimsoll_protocol::cache::plan::CacheRead;
use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::plan::{JoinColumn, JoinSpec, Node, NodeKind, RowOutput, ScanId, Stage, StageId};
use plimsoll_protocol::scan::ScanSpec;

use crate::cost::Size;
use crate::expression::{collect_columns, count_nodes, has_identical_equals};

/// Substituting projections can grow an expression exponentially.
const MAX_TRACED_NODES: usize = 16;

/// A scan that the traced expressions come from.
pub struct Origin {
    pub scan: ScanId,
    pub has_splits: bool,
    pub stage: StageId,
    /// Over the scan's columns.
    pub exprs: Vec<Expr>,
    pub row_count: f64,
    /// Of the work on the scan's rows, from their decoding up to the node at which the trace started.
    pub path_cost: f64,
    /// Of reading the rows, which only pruning avoids.
    pub unfiltered_cost: f64,
}

pub struct Tracer<'a> {
    pub stages: &'a [Stage],
    pub scans: &'a [ScanSpec],
}

/// A finished plan has no packed sizes, so this assumes typical ones.
pub fn estimate_size(node: &Node) -> Size {
    let widths = node.types.iter().map(|data_type| if data_type.is_primitive() { 4.0 } else { 12.0 });
    Size { row_count: node.estimated_row_count as f64, row_bytes: widths.sum() }
}

/// Returns `None` unless each column of `exprs` has a replacement.
fn substitute_columns(exprs: &[Expr], find_replacement: impl Fn(usize) -> Option<Expr>) -> Option<Vec<Expr>> {
    let replace = |column| find_replacement(column).expect("every column has a replacement");
    (collect_columns(exprs).into_iter().all(|column| find_replacement(column).is_some()))
        .then(|| exprs.iter().map(|expr| expr.replace_columns(&replace)).collect())
}

/// Returns the column of one input of a join by which that input can be filtered in place of `output`.
fn find_input_column(spec: &JoinSpec, is_build: bool, output: JoinColumn) -> Option<usize> {
    let needs_match = |rows| matches!(rows, RowOutput::None | RowOutput::Matched);
    // Dropping a row must not turn a row of the other input into an unmatched one.
    let (own_rows, other_rows) =
        if is_build { (spec.build_rows, spec.probe_rows) } else { (spec.probe_rows, spec.build_rows) };
    let mut keys = spec.keys.iter().filter(|_| needs_match(own_rows));
    match (output, is_build) {
        _ if !needs_match(other_rows) => None,
        (JoinColumn::Build(column), true) | (JoinColumn::Probe(column), false) => Some(column),
        (JoinColumn::Probe(column), true) => Some(keys.find(|key| key.probe_column == column)?.build_column),
        (JoinColumn::Build(column), false) => Some(keys.find(|key| key.build_column == column)?.probe_column),
        _ => None,
    }
}

impl Tracer<'_> {
    /// Returns the origins of `exprs`, which are over the columns of `node` in `stage`, in the order in which they run.
    pub fn trace_exprs(&self, node: &Node, stage: StageId, exprs: &[Expr], path_cost: f64) -> Vec<Origin> {
        let columns = collect_columns(exprs);
        if columns.is_empty()
            || !exprs.iter().all(|expr| count_nodes(expr) <= MAX_TRACED_NODES && is_deterministic(expr))
            || !columns.into_iter().all(|column| has_identical_equals(&node.types[column]))
        {
            return vec![];
        }
        let trace_input = |input: &Node, cost: f64, find_source: &dyn Fn(usize) -> Option<Expr>| {
            let exprs = substitute_columns(exprs, find_source);
            exprs.map_or(vec![], |exprs| self.trace_exprs(input, stage, &exprs, path_cost + cost))
        };
        match &node.kind {
            NodeKind::Scan(scan) | NodeKind::ReadCache(CacheRead { scan, .. }) => {
                let (size, output) = (estimate_size(node), &self.scans[*scan].output);
                let exprs = substitute_columns(exprs, |column| output.get(column).copied().map(Expr::Column));
                let (row_count, path_cost) = (size.row_count, path_cost + size.get_scan_cost() / 4.0);
                let has_splits = matches!(node.kind, NodeKind::Scan(_));
                Vec::from_iter(exprs.map(|exprs| Origin {
                    scan: *scan,
                    has_splits,
                    stage,
                    exprs,
                    row_count,
                    path_cost,
                    unfiltered_cost: size.get_scan_cost() * 3.0 / 4.0,
                }))
            }
            // The rows that the exchange spools for hot keys are an arbitrary part of those that it would send.
            NodeKind::Receive(producer) => {
                let path_cost = path_cost + estimate_size(node).get_exchange_cost();
                self.trace_exprs(&self.stages[*producer].root, *producer, exprs, path_cost)
            }
            NodeKind::Filter { input, .. } | NodeKind::ForEachBucket { input, .. } => {
                trace_input(input, 0.0, &|column| Some(Expr::Column(column)))
            }
            NodeKind::Union(inputs) => {
                let trace_part = |input: &Node| {
                    let share = input.estimated_row_count as f64 / node.estimated_row_count.max(1) as f64;
                    self.trace_exprs(input, stage, exprs, path_cost * share)
                };
                inputs.iter().flat_map(trace_part).collect()
            }
            NodeKind::Project { input, expressions } => {
                trace_input(input, 0.0, &|column| Some(expressions[column].clone()))
            }
            NodeKind::Aggregate { input, spec } => {
                let cost = estimate_size(input).get_build_cost();
                trace_input(input, cost, &|column| spec.keys.get(column).copied().map(Expr::Column))
            }
            NodeKind::Window { input, spec } => {
                let find_key = |column| spec.partition_keys.contains(&column).then_some(Expr::Column(column));
                trace_input(input, estimate_size(input).get_sort_cost(), &find_key)
            }
            NodeKind::RankFilter { input, spec } => trace_input(input, 0.0, &|column| {
                spec.partition_keys.contains(&column).then_some(Expr::Column(column))
            }),
            NodeKind::Join { build, probe, spec } => {
                let costs = [
                    estimate_size(build).get_build_cost(),
                    estimate_size(probe).get_probe_cost(estimate_size(build)),
                ];
                let trace_side = |((input, is_build), cost): ((&Node, bool), f64)| {
                    let find_source = |column| find_input_column(spec, is_build, spec.output[column]);
                    trace_input(input, cost, &|column: usize| find_source(column).map(Expr::Column))
                };
                let sides = [(&**build, true), (&**probe, false)].into_iter().zip(costs);
                sides.flat_map(trace_side).collect()
            }
            _ => vec![],
        }
    }
}
