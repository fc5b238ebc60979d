//! Finds the scans whose duplicate rows change no result, as in the `max` of a partition column.

use plimsoll_expr::is_deterministic;
use plimsoll_protocol::plan::AggregateFunction::{Max, Min};
use plimsoll_protocol::plan::{Node, NodeKind};
use plimsoll_protocol::scan::ScanSpec;

/// Sets [`ScanSpec::ignores_duplicates`] below `node`, given whether the consumer of `node` ignores them.
pub fn mark_ignored_duplicates(node: &Node, ignores_duplicates: bool, scans: &mut [ScanSpec]) {
    let ignores_duplicates = match &node.kind {
        NodeKind::Scan(scan) => return scans[*scan].ignores_duplicates = ignores_duplicates,
        NodeKind::Aggregate { spec, .. } => {
            spec.aggregates.iter().all(|call| matches!(call.function, Min | Max))
        }
        NodeKind::Project { expressions, .. } => {
            ignores_duplicates && expressions.iter().all(is_deterministic)
        }
        _ => false,
    };
    node.get_inputs().into_iter().for_each(|input| mark_ignored_duplicates(input, ignores_duplicates, scans));
}
