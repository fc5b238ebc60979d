//! Plans whose fan-out stages would wait for each other are invalid.

use plimsoll_protocol::plan::{Node, NodeKind, Output, QueryPlan, Stage, StageId};
use plimsoll_protocol::sharing::Subscription;

fn create_stage(sources: &[u32], output: Output) -> Stage {
    let create_node = |kind| Node { kind, types: vec![], estimated_row_count: 0 };
    let subscriptions = sources.iter().map(|&source| {
        let stage = StageId(source);
        NodeKind::Subscribe(Subscription { stage, columns: vec![], required: vec![], excluded: vec![] })
    });
    let inputs = subscriptions.chain([NodeKind::Values(vec![])]).map(create_node).collect();
    Stage { root: create_node(NodeKind::Union(inputs)), output, width: 1 }
}

#[test]
fn a_subscription_must_precede_the_sources_of_the_next_one() {
    for (first_source, indirect_source, is_valid) in [(0, 1, true), (1, 0, false), (1, 1, false)] {
        let plan = QueryPlan {
            stages: vec![
                create_stage(&[], Output::FanOut),
                create_stage(&[], Output::FanOut),
                create_stage(&[indirect_source], Output::FanOut),
                create_stage(&[first_source, 2], Output::Result),
            ],
            scans: vec![],
            steps: Vec::new(),
            cached_inputs: Vec::new(),
            minimum_reservation_bytes: 0,
            fixed_memory_bytes: 0,
            stage_memory_bytes: Vec::new(),
            estimated_memory_bytes: 0,
            estimated_cpu_ms: 0,
        };
        assert_eq!(plan.validate().is_ok(), is_valid, "{:?}", plan.validate());
    }
}
