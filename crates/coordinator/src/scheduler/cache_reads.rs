//! Proves by row counts that an execution has read each stored row of its cached inputs exactly once.

use plimsoll_protocol::cache::plan::{CacheRead, CachedInputId};
use plimsoll_protocol::execution::NodeMetrics;
use plimsoll_protocol::plan::{Node, NodeKind, QueryPlan};

/// Returns an input whose readers have all read to their end, and together another number of rows than its segments
/// have. `metrics` is by stage.
pub fn find_miscounted_input(plan: &QueryPlan, metrics: &[Vec<NodeMetrics>]) -> Option<CachedInputId> {
    let mut row_counts = vec![Some(0); plan.cached_inputs.len()];
    for (stage, nodes) in plan.stages.iter().zip(metrics) {
        let mut nodes = nodes.iter();
        visit_nodes(&stage.root, &mut |node| {
            let exhausted = nodes.next().filter(|node| node.exhausted_count == u64::from(stage.width));
            if let NodeKind::ReadCache(CacheRead { input, .. }) = node.kind {
                row_counts[input] =
                    row_counts[input].zip(exhausted).map(|(sum, node)| sum + node.stored_row_count);
            }
        });
    }
    let mut inputs = CachedInputId::iterate_ids().zip(&plan.cached_inputs);
    let miscounted = inputs.find(|(id, input)| {
        let expected_count: u64 = input.coverage.segments.iter().map(|segment| segment.row_count).sum();
        row_counts[*id].is_some_and(|row_count| row_count != expected_count)
    });
    miscounted.map(|(id, _)| id)
}

/// In pre-order, as a stage's metrics are.
fn visit_nodes(node: &Node, visit: &mut impl FnMut(&Node)) {
    visit(node);
    node.get_inputs().into_iter().for_each(|input| visit_nodes(input, visit));
}
