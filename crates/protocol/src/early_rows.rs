//! Finds the stages whose first rows can end a query, because they stream into a `LIMIT`.

use crate::plan::{Node, NodeKind, Stage};

/// Returns one flag for each stage.
pub fn find_stages_feeding_limits(stages: &[Stage]) -> Vec<bool> {
    let mut flags = vec![false; stages.len()];
    // A consumer has a higher index than its producers.
    for (index, stage) in stages.iter().enumerate().rev() {
        mark_producers(&stage.root, flags[index], &mut flags);
    }
    flags
}

fn mark_producers(node: &Node, feeds_limit: bool, flags: &mut [bool]) {
    let feeds_limit = match &node.kind {
        NodeKind::Receive(producer) => return flags[*producer] = feeds_limit,
        NodeKind::Join { build, probe, .. } => {
            mark_producers(build, false, flags);
            return mark_producers(probe, feeds_limit, flags);
        }
        NodeKind::Limit { count: Some(_), .. } => true,
        NodeKind::Aggregate { spec, .. } => feeds_limit && spec.is_partial,
        NodeKind::Sort { .. } | NodeKind::Window { .. } => false,
        _ => feeds_limit,
    };
    node.get_inputs().into_iter().for_each(|input| mark_producers(input, feeds_limit, flags));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::{Output, ScanId, StageId};

    #[test]
    fn a_limit_reaches_through_exchanges_but_not_through_a_sort() {
        let create_node = |kind| Node { kind, types: vec![], estimated_row_count: 0 };
        let receive = |producer| Box::new(create_node(NodeKind::Receive(StageId(producer))));
        let kinds = [
            NodeKind::Scan(ScanId(0)),
            NodeKind::Sort { input: receive(0), keys: vec![], limit: None },
            NodeKind::Receive(StageId(1)),
            NodeKind::Limit { input: receive(2), offset: 0, count: Some(1) },
        ];
        let stages = kinds.map(|kind| Stage { root: create_node(kind), output: Output::Result, width: 1 });
        assert_eq!(find_stages_feeding_limits(&stages), [false, true, true, false]);
    }
}
