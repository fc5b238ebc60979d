//! The properties of a plan's stages that decide where it is cut, and how its steps are divided and repeated.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use plimsoll_expr::is_deterministic;
use plimsoll_protocol::plan::{
    AggregateFunction, Distribution, Node, NodeKind, Output, ScanId, Stage, StageId,
};
use plimsoll_protocol::routing::Hop;
use plimsoll_protocol::runtime_filter::FilterStep;
use plimsoll_protocol::scan::ScanSpec;

/// The *units* of a step: the parts of its input that can be computed separately.
///
/// A stage of several partitions is correct however its splits or its buckets are assigned to them. Its waves are
/// therefore one such stage, with the partitions of them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Division {
    Splits(ScanId),
    Buckets,
    /// The step has one unit.
    Whole,
}

/// Returns the stages whose rows or state the tree of `root` uses. A run-time filter is optional, and does not count.
fn list_references(root: &Node) -> Vec<StageId> {
    match root.kind {
        NodeKind::Receive(stage) | NodeKind::ReadSpool(stage) | NodeKind::ReadHotBuildRows(stage) => {
            vec![stage]
        }
        NodeKind::RuntimeFilter { step: FilterStep::Merge { .. }, .. } => Vec::new(),
        _ => root.get_inputs().into_iter().flat_map(list_references).collect(),
    }
}

/// Calls `visit` with each leaf that a `LIMIT` may stop early. `is_limited` tells whether one may stop `node`.
fn visit_limited_leaves(node: &Node, is_limited: bool, visit: &mut dyn FnMut(&Node)) {
    let inputs = node.get_inputs();
    if inputs.is_empty() && is_limited {
        visit(node);
    }
    for (index, input) in inputs.into_iter().enumerate() {
        let is_limited = match &node.kind {
            NodeKind::Limit { .. } => true,
            NodeKind::Sort { .. } | NodeKind::Window { .. } => false,
            NodeKind::Aggregate { spec, .. } => is_limited && spec.is_partial,
            NodeKind::Join { .. } => is_limited && index == 1,
            _ => is_limited,
        };
        visit_limited_leaves(input, is_limited, visit);
    }
}

/// Returns, by stage, whether a step ends with it. Nothing but its exchange connects such a stage and its producers to
/// the rest of the plan, and all its rows are needed.
pub fn choose_cuts(stages: &[Stage]) -> Vec<bool> {
    let mut is_limited = vec![false; stages.len()];
    for (index, stage) in stages.iter().enumerate().rev() {
        visit_limited_leaves(&stage.root, is_limited[index], &mut |leaf| {
            if let NodeKind::Receive(producer) = leaf.kind {
                is_limited[producer] = true;
            }
        });
    }
    let mut references = Vec::from_iter(stages.iter().map(|stage| list_references(&stage.root)));
    let (mut is_cut, mut descendants) = (Vec::new(), Vec::<BTreeSet<StageId>>::new());
    for (id, stage) in StageId::iterate_ids().zip(stages) {
        let own = BTreeSet::from_iter(
            references[id].iter().flat_map(|&source| descendants[source].iter().copied().chain([source])),
        );
        let mut others =
            StageId::iterate_ids().zip(&references).filter(|(other, _)| *other != id && !own.contains(other));
        is_cut.push(
            matches!(stage.output, Output::Exchange { hop: Hop::Direct | Hop::ToRelay, .. })
                && !matches!(stage.root.kind, NodeKind::RuntimeFilter { step: FilterStep::Send, .. })
                && !is_limited[id]
                && others.all(|(_, sources)| sources.iter().all(|source| !own.contains(source))),
        );
        descendants.push(own);
        // Each step can have its own copy of a spool that only holds a retained broadcast.
        if stage.output == Output::Spool
            && stage.root.is_replicated(stages)
            && let NodeKind::Receive(producer) = stage.root.kind
            && is_cut[find_sender(stages, producer)]
        {
            references.iter_mut().for_each(|sources| sources.retain(|source| *source != id));
        }
    }
    is_cut
}

/// Returns `producer` or, if that is a stage of relays, the stage that sends to them.
pub fn find_sender(stages: &[Stage], producer: StageId) -> StageId {
    match stages[producer].output {
        Output::Exchange { hop: Hop::FromRelay, .. } => list_references(&stages[producer].root)[0],
        _ => producer,
    }
}

/// `stages` are those of one step.
pub fn choose_division(stages: &[Stage]) -> Division {
    let (last, mut divisions) = (&stages[stages.len() - 1], BTreeSet::new());
    add_divisions(stages, &last.root, &mut divisions);
    visit_limited_leaves(&last.root, false, &mut |_| _ = divisions.insert(Division::Whole));
    match divisions.pop_first() {
        Some(division) if divisions.is_empty() && last.width > 1 => division,
        _ => Division::Whole,
    }
}

/// Adds how the rows of each leaf are assigned to partitions, unless every partition has them all.
fn add_divisions(stages: &[Stage], node: &Node, divisions: &mut BTreeSet<Division>) {
    let is_hot_spool = |spool: StageId| matches!(stages[spool].output, Output::Exchange { .. });
    divisions.insert(match node.kind {
        NodeKind::Scan(scan) => Division::Splits(scan),
        NodeKind::ReadCache(_) => Division::Buckets,
        NodeKind::RuntimeFilter { step: FilterStep::Merge { .. }, .. } => return,
        // Its rows belong to an exchange that this stage receives too.
        NodeKind::ReadSpool(spool) if is_hot_spool(spool) => Division::Buckets,
        NodeKind::ReadSpool(spool) => return add_divisions(stages, &stages[spool].root, divisions),
        NodeKind::Receive(producer) => {
            let Stage { root, output, .. } = &stages[find_sender(stages, producer)];
            let Output::Exchange { distribution, .. } = output else { unreachable!("the plan is valid") };
            let mut leaves = root.iterate_nodes().filter(|node| node.get_inputs().is_empty());
            let has_only_hot_rows = leaves.all(|leaf| match leaf.kind {
                NodeKind::ReadSpool(spool) => is_hot_spool(spool),
                NodeKind::ReadHotBuildRows(_) => true,
                _ => false,
            });
            match (&root.kind, distribution) {
                (NodeKind::ReadRetained(_), Distribution::Broadcast) => return,
                (NodeKind::ReadRetained(_), Distribution::Hash(_) | Distribution::HashExceptHotKeys(_)) => {
                    Division::Buckets
                }
                _ if has_only_hot_rows => Division::Buckets,
                _ => Division::Whole,
            }
        }
        _ if node.get_inputs().is_empty() => Division::Whole,
        _ => return node.get_inputs().into_iter().for_each(|input| add_divisions(stages, input, divisions)),
    });
}

/// Whether the same input rows, in any order, make `node` emit rows that are equivalent for its consumers. Partial groups
/// differ between runs, but each key's are consumed together.
pub fn is_repeatable(node: &Node, scans: &[ScanSpec]) -> bool {
    let is_scan_repeatable = |scan: ScanId| scans[scan].filter.iter().all(is_deterministic);
    match &node.kind {
        NodeKind::Scan(scan) => is_scan_repeatable(*scan),
        NodeKind::ReadCache(read) => is_scan_repeatable(read.scan),
        NodeKind::Filter { predicate, .. } => is_deterministic(predicate),
        NodeKind::Project { expressions, .. } | NodeKind::Expand { expressions, .. } => {
            expressions.iter().all(is_deterministic)
        }
        NodeKind::Join { spec, .. } => spec.residual.iter().all(is_deterministic),
        NodeKind::Aggregate { input, spec } => {
            // Of equal values such as 0 and -0, or 1.0 and 1.00, a group keeps any one.
            let extremes = (spec.aggregates.iter()).filter(|aggregate| {
                matches!(aggregate.function, AggregateFunction::Min | AggregateFunction::Max)
            });
            let mut columns =
                spec.keys.iter().copied().chain(extremes.flat_map(|aggregate| aggregate.column));
            spec.is_partial || columns.all(|column| has_identical_equals(&input.types[column]))
        }
        NodeKind::Sort { limit, .. } => limit.is_none(),
        NodeKind::Limit { .. } | NodeKind::Window { .. } => false,
        NodeKind::Values(_)
        | NodeKind::Receive(_)
        | NodeKind::ReadSpool(_)
        | NodeKind::Subscribe(_)
        | NodeKind::ReadHotBuildRows(_)
        | NodeKind::ReadRetained(_)
        | NodeKind::ForEachBucket { .. }
        | NodeKind::AssignBuckets { .. }
        | NodeKind::Unnest { .. }
        | NodeKind::Union(_)
        | NodeKind::RuntimeFilter { .. }
        | NodeKind::RankFilter { .. } => true,
    }
}

fn has_identical_equals(data_type: &DataType) -> bool {
    use DataType::{Boolean, Date32, Decimal128, Time64, Timestamp, Utf8View};
    data_type.is_integer()
        || matches!(data_type, Boolean | Date32 | Decimal128(..) | Time64(_) | Timestamp(..) | Utf8View)
}
