//! Adds [run-time filters](plimsoll_protocol::runtime_filter) to a finished plan.
//!
//! Summaries go to the scans whose row groups have narrow ranges of the compared column. Bloom filters go to those
//! in which they save more than it costs to build, send and test them.

mod bloom;
mod trace;

use std::collections::{HashMap, VecDeque};

use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::plan::{
    Distribution, JoinSpec, Node, NodeKind, Output, RowOutput, ScanId, Stage, StageId,
};
use plimsoll_protocol::routing::Hop;
use plimsoll_protocol::runtime_filter::{ComparisonTarget, FilterId, FilterStep, KeyTarget, SHARD_TYPES};

pub use self::trace::estimate_size;
use self::trace::{Origin, Tracer};
use super::Distributor;
use super::relays::renumber_sources;
use crate::expression::{collect_columns, get_call, has_identical_equals, mirror_comparison};

/// Each step deepens its stage, whose depth is limited.
const MAX_FILTERS_PER_PLAN: usize = 64;
const MAX_SUMMARIES_PER_JOIN: usize = 4;
/// However few rows pass, their columns are read and decompressed.
const MIN_KEPT_COST_SHARE: f64 = 0.4;

/// A join that emits no unmatched probe row.
struct FilteringJoin<'a> {
    build: &'a Node,
    probe: &'a Node,
    spec: &'a JoinSpec,
    stage: StageId,
    /// The partitions that together have every build row.
    shard_count: u32,
}

/// A Bloom filter that is sent to the workers of `stage`, before the scan of its first target.
struct Broadcast {
    stage: StageId,
    shard_count: u32,
    targets: Vec<KeyTarget>,
}

struct PlannedFilter {
    /// The step over the join's build input.
    step: FilterStep,
    broadcast: Option<Broadcast>,
    memory_bytes: f64,
    /// The cost that the filter saves, less its own.
    gain: f64,
    /// The part of its targets' row groups that it keeps, and the cost of all their rows.
    pruning: Option<(f64, f64)>,
}

impl Distributor<'_> {
    pub(super) fn add_runtime_filters(&mut self) {
        if !self.cost_model.allows_runtime_filters() {
            return;
        }
        let filters = self.plan_all_filters();
        self.state_bytes += filters.iter().flatten().map(|filter| filter.memory_bytes).sum::<f64>();
        let prunings = filters.iter().flatten().filter_map(|filter| filter.pruning);
        let costs =
            prunings.map(|(fraction, cost)| self.total_cost - cost.min(self.total_cost) * (1.0 - fraction));
        self.total_cost = costs.fold(self.total_cost, f64::min);
        // Filters on one scan save partly the same work, so their shares multiply.
        let get_kept_share =
            |filter: &PlannedFilter| (1.0 - filter.gain / self.total_cost).clamp(MIN_KEPT_COST_SHARE, 1.0);
        self.total_cost *=
            filters.iter().flatten().map(get_kept_share).product::<f64>().max(MIN_KEPT_COST_SHARE);
        let sender_count = filters.iter().flatten().filter(|filter| filter.broadcast.is_some()).count();
        // Senders have no input, so they can be the first stages.
        let new_ids =
            Vec::from_iter((0..self.stages.len()).map(|index| StageId::from_index(sender_count + index)));
        let mut inserter = Inserter { filters, new_ids: &new_ids, ..Inserter::default() };
        for stage in &mut self.stages {
            renumber_sources(&mut stage.root, &new_ids, &new_ids);
            if let Output::Exchange { consumer, .. } = &mut stage.output {
                *consumer = new_ids[*consumer];
            }
            inserter.insert_steps(&mut stage.root);
        }
        self.stages.iter_mut().for_each(|stage| inserter.insert_merges(&mut stage.root));
        self.stages.splice(..0, inserter.senders);
    }

    /// Returns how many reads of the cache the Bloom filters would target, and the stages that would receive a filter.
    pub(super) fn inspect_cache_filters(&self) -> (usize, Vec<StageId>) {
        if !self.cost_model.allows_runtime_filters() {
            return (0, Vec::new());
        }
        let reads = Vec::from_iter(self.stages.iter().flat_map(|stage| stage.root.list_cache_reads()));
        let (mut targets, mut receivers) = (Vec::new(), Vec::new());
        for PlannedFilter { step, broadcast, .. } in self.plan_all_filters().into_iter().flatten() {
            if let FilterStep::Build { targets: local_targets, .. } = step {
                targets.extend(local_targets);
            }
            receivers.extend(broadcast.as_ref().map(|broadcast| broadcast.stage));
            targets.extend(broadcast.into_iter().flat_map(|broadcast| broadcast.targets));
        }
        targets.retain(|target| reads.iter().any(|read| read.scan == target.scan));
        (targets.len(), receivers)
    }

    fn plan_all_filters(&self) -> VecDeque<Vec<PlannedFilter>> {
        let mut filters = VecDeque::new();
        for (stage, id) in self.stages.iter().zip(StageId::iterate_ids()) {
            self.plan_filters(&stage.root, id, &mut filters);
        }
        filters
    }

    /// Appends the filters of each join in `node`, in post-order. A join within a loop never has all its build rows.
    fn plan_filters(&self, node: &Node, stage: StageId, filters: &mut VecDeque<Vec<PlannedFilter>>) {
        if matches!(node.kind, NodeKind::ForEachBucket { .. }) {
            return;
        }
        node.get_inputs().into_iter().for_each(|input| self.plan_filters(input, stage, filters));
        let NodeKind::Join { build, probe, spec } = &node.kind else { return };
        let max_count = MAX_FILTERS_PER_PLAN - filters.iter().map(Vec::len).sum::<usize>();
        if max_count == 0 || !matches!(spec.probe_rows, RowOutput::None | RowOutput::Matched) {
            return filters.push_back(vec![]);
        }
        let shard_count = if build.is_replicated(&self.stages) { 1 } else { self.stages[stage].width };
        let join = FilteringJoin { build, probe, spec, stage, shard_count };
        let summaries =
            list_comparisons(&join).into_iter().filter_map(|comparison| self.plan_summary(&join, comparison));
        let planned = summaries.take(MAX_SUMMARIES_PER_JOIN).chain(self.plan_bloom_filter(&join));
        filters.push_back(planned.take(max_count).collect());
    }

    fn trace_probe_exprs(&self, join: &FilteringJoin, exprs: &[Expr]) -> Vec<Origin> {
        let probe_cost = estimate_size(join.probe).get_probe_cost(estimate_size(join.build));
        Tracer { stages: &self.stages, scans: &self.scans }
            .trace_exprs(join.probe, join.stage, exprs, probe_cost)
    }

    fn plan_summary(&self, join: &FilteringJoin, comparison: Comparison) -> Option<PlannedFilter> {
        let Comparison { probe_operand, function, build_operand, unpruned_fraction } = comparison;
        let can_prune = |origin: &Origin| {
            let (table, columns) = (&self.tables[origin.scan], &self.scans[origin.scan].columns);
            let is_clustered = |index: usize| self.estimator.is_clustered(table, &columns[index].name);
            self.cost_model.forced_filters.is_some()
                || collect_columns(&origin.exprs).into_iter().all(is_clustered)
        };
        let origins = self
            .trace_probe_exprs(join, &[probe_operand])
            .into_iter()
            .filter(|origin| origin.has_splits)
            .filter(can_prune);
        let origins = Vec::from_iter(origins);
        let cost = origins.iter().map(|origin| origin.path_cost + origin.unfiltered_cost).sum();
        let targets = Vec::from_iter(origins.into_iter().map(|mut origin| ComparisonTarget {
            scan: origin.scan,
            operand: origin.exprs.remove(0),
            function: function.clone(),
        }));
        (!targets.is_empty()).then_some(PlannedFilter {
            step: FilterStep::Summarize { operand: build_operand, shard_count: join.shard_count, targets },
            broadcast: None,
            memory_bytes: 0.0,
            gain: 0.0,
            pruning: Some((unpruned_fraction.into(), cost)),
        })
    }
}

/// `probe_operand function build_operand`, which every matching pair of rows satisfies.
struct Comparison {
    probe_operand: Expr,
    function: Function,
    build_operand: Expr,
    /// See [`plimsoll_protocol::runtime_filter::KeyEstimate::unpruned_fraction`].
    unpruned_fraction: f32,
}

fn list_comparisons(join: &FilteringJoin) -> Vec<Comparison> {
    let (keys, estimates) = (join.spec.keys.iter().enumerate(), &join.spec.estimates);
    let first_index = usize::from(join.spec.keys.len() > 1);
    let mut comparisons =
        Vec::from_iter(keys.filter(|(_, key)| !key.nulls_match).map(|(index, key)| Comparison {
            unpruned_fraction:
                estimates.get(first_index + index).map_or(1.0, |estimate| estimate.unpruned_fraction),
            probe_operand: Expr::Column(key.probe_column),
            function: Function::Equal,
            build_operand: Expr::Column(key.build_column),
        }));
    let (probe_width, mut terms) = (join.probe.types.len(), Vec::from_iter(&join.spec.residual));
    while let Some(term) = terms.pop() {
        match get_call(term) {
            Some((Function::And, arguments)) => terms.extend(arguments),
            Some((Function::IsNotDistinctFrom, [term, Expr::Literal(Scalar::Boolean(true), _)])) => {
                terms.push(term)
            }
            Some((Function::NotEqual, _)) => {}
            Some((function, [left, right])) if let Some(mirrored) = mirror_comparison(function) => {
                for (probe, function, build) in [(left, function.clone(), right), (right, mirrored, left)] {
                    if collect_columns([probe]).last().is_some_and(|&last| last < probe_width)
                        && collect_columns([build]).first().is_some_and(|&first| first >= probe_width)
                    {
                        let build_operand =
                            build.replace_columns(&|column| Expr::Column(column - probe_width));
                        comparisons.push(Comparison {
                            probe_operand: probe.clone(),
                            function,
                            build_operand,
                            unpruned_fraction: 1.0,
                        });
                    }
                }
            }
            _ => {}
        }
    }
    comparisons.retain(|Comparison { build_operand, .. }| {
        has_identical_equals(&build_operand.get_type(&join.build.types))
            && plimsoll_expr::is_deterministic(build_operand)
            && !computes_string(build_operand)
    });
    comparisons
}

/// A `CASE` only selects a string, as for a scalar subquery.
fn computes_string(expr: &Expr) -> bool {
    let Expr::Call { function, arguments, data_type } = expr else { return false };
    plimsoll_page::Strings::is_string_type(data_type) && *function != Function::Case
        || arguments.iter().any(computes_string)
}

#[derive(Default)]
struct Inserter<'a> {
    /// By join, as [`Distributor::plan_filters`] has ordered them.
    filters: VecDeque<Vec<PlannedFilter>>,
    filter_count: usize,
    /// By the index of a stage before the senders are added.
    new_ids: &'a [StageId],
    senders: Vec<Stage>,
    /// The nodes that run before each scan.
    merges: HashMap<ScanId, Vec<NodeKind>>,
}

impl Inserter<'_> {
    fn insert_steps(&mut self, node: &mut Node) {
        if matches!(node.kind, NodeKind::ForEachBucket { .. }) {
            return;
        }
        node.get_inputs_mut().into_iter().for_each(|input| self.insert_steps(input));
        let NodeKind::Join { build, .. } = &mut node.kind else { return };
        for PlannedFilter { step, broadcast, .. } in self.filters.pop_front().expect("each join is planned") {
            let filter = FilterId::from_index(self.filter_count);
            self.filter_count += 1;
            wrap_node(build, |input| NodeKind::RuntimeFilter { input: Some(input.into()), filter, step });
            broadcast.into_iter().for_each(|broadcast| self.add_broadcast(filter, broadcast));
        }
    }

    fn add_broadcast(&mut self, filter: FilterId, Broadcast { stage, shard_count, targets }: Broadcast) {
        let create_node = |kind| Node { kind, types: SHARD_TYPES.to_vec(), estimated_row_count: 0 };
        let input = Some(create_node(NodeKind::Receive(StageId::from_index(self.senders.len()))).into());
        let merges = self.merges.entry(targets[0].scan).or_default();
        merges.push(NodeKind::RuntimeFilter {
            input,
            filter,
            step: FilterStep::Merge { shard_count, targets },
        });
        let (consumer, distribution) = (self.new_ids[stage], Distribution::Broadcast);
        self.senders.push(Stage {
            root: create_node(NodeKind::RuntimeFilter { input: None, filter, step: FilterStep::Send }),
            output: Output::Exchange { consumer, distribution, hop: Hop::Direct },
            width: shard_count,
        });
    }

    /// A union runs its inputs in order, and a merge emits no row.
    fn insert_merges(&mut self, node: &mut Node) {
        let scans = match node.kind {
            NodeKind::Scan(scan) => vec![scan],
            NodeKind::ReadCache(_) | NodeKind::ForEachBucket { .. } => {
                node.list_cache_reads().iter().map(|read| read.scan).collect()
            }
            _ => return node.get_inputs_mut().into_iter().for_each(|input| self.insert_merges(input)),
        };
        let merges = Vec::from_iter(scans.iter().filter_map(|scan| self.merges.remove(scan)).flatten());
        if !merges.is_empty() {
            let types = node.types.clone();
            let merges =
                merges.into_iter().map(|kind| Node { kind, types: types.clone(), estimated_row_count: 0 });
            wrap_node(node, |scan| NodeKind::Union(merges.chain([scan]).collect()));
        }
    }
}

/// Replaces `node` by one with the same types and rows.
fn wrap_node(node: &mut Node, build_kind: impl FnOnce(Node) -> NodeKind) {
    let kind = std::mem::replace(&mut node.kind, NodeKind::Values(vec![]));
    node.kind = build_kind(Node { kind, types: node.types.clone(), ..*node });
}
