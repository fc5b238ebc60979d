//! Cuts a plan into steps, each of which is a plan of its own.
//!
//! ```text
//! the plan:   Scan ══▶ Join ══▶ Aggregate ──▶ result
//! its steps:  Scan ──▶ Retain     ReadRetained ══▶ Join ──▶ Retain     ReadRetained ══▶ Aggregate ──▶ result
//! ```
//!
//! A scan thus runs before the join that filters it. So summaries are taken while the build rows are retained, and each
//! Bloom filter is built by a step of its own, which retains the shards.

use std::collections::{BTreeMap, BTreeSet};

use arrow::datatypes::DataType;
use plimsoll_protocol::expr::{Expr, Scalar};
use plimsoll_protocol::plan::{Distribution, Node, NodeKind, Output, QueryPlan, ScanId, Stage, StageId};
use plimsoll_protocol::retention::StepId;
use plimsoll_protocol::routing::Hop;
use plimsoll_protocol::runtime_filter::{FilterId, FilterStep, KeyTarget, SHARD_TYPES};

use super::analysis::{Division, choose_cuts, choose_division, find_sender, is_repeatable};

/// What a stage of a step is in the whole plan.
#[derive(Clone, Copy)]
pub enum Origin {
    /// In pre-order, the stage's own nodes follow `added_node_count` others.
    Copy {
        stage: StageId,
        added_node_count: usize,
    },
    /// It sends the retained rows of this stage.
    Sender(StageId),
    Filter,
}

pub struct Step {
    pub stages: Vec<Stage>,
    /// By stage.
    pub origins: Vec<Origin>,
    pub inputs: BTreeSet<StepId>,
    pub division: Division,
    pub is_repeatable: bool,
    /// The summaries of its rows, for the scans of later steps.
    pub summary_ids: Vec<FilterId>,
    /// The Bloom filters that it takes from other steps.
    pub filter_inputs: BTreeMap<FilterId, StepId>,
}

impl Step {
    pub fn iterate_nodes(&self) -> impl Iterator<Item = &Node> {
        self.stages.iter().flat_map(|stage| stage.root.iterate_nodes())
    }

    pub fn get_last_stage(&self) -> &Stage {
        self.stages.last().expect("a step has a stage")
    }

    pub fn reads_cache(&self) -> bool {
        self.iterate_nodes().any(|node| matches!(node.kind, NodeKind::ReadCache(_)))
    }

    pub fn builds_filter(&self) -> bool {
        matches!(self.origins.last(), Some(Origin::Filter))
    }
}

/// `plan` must be that of one query. The last step writes its result.
pub fn cut_plan(plan: &QueryPlan) -> Vec<Step> {
    let mut cutter = Cutter {
        plan,
        is_cut: choose_cuts(&plan.stages),
        steps: Vec::new(),
        stage_steps: BTreeMap::new(),
        filter_builds: BTreeMap::new(),
        filter_targets: Vec::new(),
        filter_steps: BTreeMap::new(),
    };
    for (stage, node) in
        plan.stages.iter().flat_map(|stage| stage.root.iterate_nodes().map(move |node| (stage, node)))
    {
        if let NodeKind::RuntimeFilter { filter, step, .. } = &node.kind
            && let FilterStep::Build { targets, .. } | FilterStep::Merge { targets, .. } = step
        {
            cutter.filter_targets.extend(targets.iter().map(|target| (*filter, target)));
            if let FilterStep::Build { shard_count, .. } = *step {
                cutter.filter_builds.insert(*filter, FilterBuild { node, width: stage.width, shard_count });
            }
        }
    }
    cutter.add_step(StageId::from_index(plan.stages.len() - 1));
    cutter.steps
}

/// The node that builds a Bloom filter, in a stage of `width`.
struct FilterBuild<'a> {
    node: &'a Node,
    width: u32,
    shard_count: u32,
}

struct Cutter<'a> {
    plan: &'a QueryPlan,
    /// By stage.
    is_cut: Vec<bool>,
    steps: Vec<Step>,
    stage_steps: BTreeMap<StageId, StepId>,
    filter_builds: BTreeMap<FilterId, FilterBuild<'a>>,
    filter_targets: Vec<(FilterId, &'a KeyTarget)>,
    /// `None` for a filter that cannot have a step.
    filter_steps: BTreeMap<FilterId, Option<StepId>>,
}

/// The part of a step that is copied so far. Nodes are copied in the order in which they run.
#[derive(Default)]
struct Draft {
    stages: Vec<Stage>,
    origins: Vec<Origin>,
    /// By the stage's id in the whole plan.
    copies: BTreeMap<StageId, StageId>,
    inputs: BTreeSet<StepId>,
    built_filters: BTreeSet<FilterId>,
    filter_inputs: BTreeMap<FilterId, StepId>,
}

fn create_node(kind: NodeKind, types: &[DataType]) -> Node {
    Node { kind, types: types.to_vec(), estimated_row_count: 0 }
}

/// Returns a node with the types and rows of `input`.
fn wrap_node(input: Node, build_kind: impl FnOnce(Node) -> NodeKind) -> Node {
    Node {
        types: input.types.clone(),
        estimated_row_count: input.estimated_row_count,
        kind: build_kind(input),
    }
}

pub fn get_scan(node: &Node) -> Option<ScanId> {
    match node.kind {
        NodeKind::Scan(scan) => Some(scan),
        NodeKind::ReadCache(read) => Some(read.scan),
        _ => None,
    }
}

pub fn update_nodes(node: &mut Node, update: &mut dyn FnMut(&mut Node)) {
    node.get_inputs_mut().into_iter().for_each(|input| update_nodes(input, update));
    update(node);
}

impl Draft {
    fn push_stage(&mut self, stage: Stage, origin: Origin) -> StageId {
        let id = StageId::from_index(self.stages.len());
        for node in stage.root.iterate_nodes() {
            if let NodeKind::Receive(producer) = node.kind
                && let Output::Exchange { consumer, .. } = &mut self.stages[producer].output
            {
                *consumer = id;
            }
        }
        self.stages.push(stage);
        self.origins.push(origin);
        id
    }

    /// Adds the stage that sends the retained `rows` of `step`. Each wave sets its width.
    fn push_sender(&mut self, step: StepId, rows: &Node, output: Output, origin: Origin) -> StageId {
        self.inputs.insert(step);
        let root = Node { kind: NodeKind::ReadRetained(step), types: rows.types.clone(), ..*rows };
        self.push_stage(Stage { root, output, width: 0 }, origin)
    }

    /// Replaces each filter that no scan of the step uses by a union of its one input, which keeps the nodes' indexes.
    fn remove_unused_filters(&mut self, summary_ids: &[FilterId]) {
        let nodes = Vec::from_iter(self.stages.iter().flat_map(|stage| stage.root.iterate_nodes()));
        let scans = BTreeSet::from_iter(nodes.iter().copied().filter_map(get_scan));
        let sent_ids = BTreeSet::from_iter(nodes.iter().filter_map(|node| match node.kind {
            NodeKind::RuntimeFilter { filter, step: FilterStep::Send, .. } => Some(filter),
            _ => None,
        }));
        for stage in &mut self.stages {
            update_nodes(&mut stage.root, &mut |node| {
                let NodeKind::RuntimeFilter { input, filter, step } = &mut node.kind else { return };
                let is_used = match step {
                    FilterStep::Summarize { targets, .. } => {
                        summary_ids.contains(filter)
                            || targets.iter().any(|target| scans.contains(&target.scan))
                    }
                    FilterStep::Build { is_sent, targets, .. } => {
                        *is_sent = sent_ids.contains(filter);
                        targets.retain(|target| scans.contains(&target.scan));
                        *is_sent || !targets.is_empty()
                    }
                    FilterStep::Send | FilterStep::Merge { .. } => true,
                };
                if !is_used {
                    node.kind = NodeKind::Union(Vec::from_iter(input.take().map(|input| *input)));
                }
            });
        }
    }

    fn finish_step(mut self, plan: &QueryPlan, summary_ids: Vec<FilterId>) -> Step {
        self.remove_unused_filters(&summary_ids);
        let Self { stages, origins, inputs, filter_inputs, .. } = self;
        let is_repeatable = stages
            .iter()
            .flat_map(|stage| stage.root.iterate_nodes())
            .all(|node| is_repeatable(node, &plan.scans));
        Step {
            division: choose_division(&stages),
            stages,
            origins,
            inputs,
            is_repeatable,
            summary_ids,
            filter_inputs,
        }
    }
}

impl Cutter<'_> {
    /// Returns the step that ends with stage `id`.
    fn add_step(&mut self, id: StageId) -> StepId {
        if let Some(step) = self.stage_steps.get(&id) {
            return *step;
        }
        let (mut draft, mut stage, mut summary_ids) =
            (Draft::default(), self.plan.stages[id].clone(), Vec::new());
        if let Output::Exchange { distribution, .. } = stage.output {
            stage.output = Output::Retain(match distribution {
                Distribution::Hash(keys) | Distribution::HashExceptHotKeys(keys) => Some(keys),
                _ => None,
            });
            for (filter, step) in self.list_summaries(id) {
                summary_ids.push(filter);
                stage.root = wrap_node(stage.root, |input| NodeKind::RuntimeFilter {
                    input: Some(input.into()),
                    filter,
                    step,
                });
            }
        }
        self.copy_tree(&mut draft, stage, Some(id));
        self.steps.push(draft.finish_step(self.plan, summary_ids));
        *self.stage_steps.entry(id).or_insert(StepId::from_index(self.steps.len() - 1))
    }

    /// Returns the summaries that are taken of exactly the rows that `sender` sends.
    fn list_summaries(&self, sender: StageId) -> Vec<(FilterId, FilterStep)> {
        let stages = &self.plan.stages;
        let has_same_rows = |node: &Node| match node.kind {
            NodeKind::RuntimeFilter { .. } => true,
            NodeKind::Receive(producer) => find_sender(stages, producer) == sender,
            _ => false,
        };
        let summaries =
            stages.iter().flat_map(|stage| stage.root.iterate_nodes()).filter_map(|node| match &node.kind {
                NodeKind::RuntimeFilter {
                    filter,
                    step: FilterStep::Summarize { operand, targets, .. },
                    ..
                } if node.iterate_nodes().all(has_same_rows) => {
                    let (operand, shard_count, targets) =
                        (operand.clone(), stages[sender].width, targets.clone());
                    Some((*filter, FilterStep::Summarize { operand, shard_count, targets }))
                }
                _ => None,
            });
        summaries.collect()
    }

    /// Returns the step that retains the shards of a Bloom filter, unless the join might get other build rows than it.
    fn add_filter_step(&mut self, filter: FilterId) -> Option<StepId> {
        if let Some(step) = self.filter_steps.get(&filter) {
            return *step;
        }
        let FilterBuild { node: build, width, .. } = self.filter_builds[&filter];
        let predicate = Expr::Literal(Scalar::Boolean(false), DataType::Boolean);
        let input =
            create_node(NodeKind::Filter { input: build.clone().into(), predicate }, &build.types).into();
        let expressions = SHARD_TYPES.map(|data_type| Expr::Literal(Scalar::Null, data_type)).into();
        let branches = [
            NodeKind::Project { input, expressions },
            NodeKind::RuntimeFilter { input: None, filter, step: FilterStep::Send },
        ];
        let root = create_node(
            NodeKind::Union(branches.map(|kind| create_node(kind, &SHARD_TYPES)).into()),
            &SHARD_TYPES,
        );
        let mut draft = Draft::default();
        self.copy_tree(&mut draft, Stage { root, output: Output::Retain(None), width }, None);
        draft.origins.fill(Origin::Filter);
        let step =
            Some(draft.finish_step(self.plan, Vec::new())).filter(|step| step.is_repeatable).map(|step| {
                self.steps.push(step);
                StepId::from_index(self.steps.len() - 1)
            });
        *self.filter_steps.entry(filter).or_insert(step)
    }

    /// Returns what stands for stage `id` in `draft`.
    fn copy_stage(&mut self, draft: &mut Draft, id: StageId) -> StageId {
        let stage = &self.plan.stages[id];
        let copy = match draft.copies.get(&id) {
            Some(copy) => *copy,
            None if self.is_cut[id] => {
                draft.push_sender(self.add_step(id), &stage.root, stage.output.clone(), Origin::Sender(id))
            }
            None => self.copy_tree(draft, stage.clone(), Some(id)),
        };
        *draft.copies.entry(id).or_insert(copy)
    }

    /// Adds `stage`, whose nodes refer to the whole plan, after the stages that it needs.
    fn copy_tree(&mut self, draft: &mut Draft, mut stage: Stage, id: Option<StageId>) -> StageId {
        let mut merges = Vec::new();
        self.rewrite_node(draft, &mut stage.root, &mut merges);
        if !merges.is_empty() {
            let mut inputs =
                Vec::from_iter(merges.into_iter().map(|kind| create_node(kind, &stage.root.types)));
            stage.root = wrap_node(stage.root, |root| {
                inputs.push(root);
                NodeKind::Union(inputs)
            });
        }
        let origin = id.map_or(Origin::Filter, |id| Origin::Copy {
            stage: id,
            added_node_count: stage.root.iterate_nodes().count()
                - self.plan.stages[id].root.iterate_nodes().count(),
        });
        draft.push_stage(stage, origin)
    }

    /// Keeps the number and order of the nodes. Appends to `merges` the nodes that receive filters from other steps.
    fn rewrite_node(&mut self, draft: &mut Draft, node: &mut Node, merges: &mut Vec<NodeKind>) {
        if let NodeKind::RuntimeFilter { input: Some(shards), filter, step: FilterStep::Merge { .. } } =
            &mut node.kind
            && !draft.built_filters.contains(filter)
        {
            shards.kind = NodeKind::Values(Vec::new());
        }
        node.get_inputs_mut().into_iter().for_each(|input| self.rewrite_node(draft, input, merges));
        match &mut node.kind {
            NodeKind::Receive(stage) | NodeKind::ReadSpool(stage) | NodeKind::ReadHotBuildRows(stage) => {
                *stage = self.copy_stage(draft, *stage);
            }
            NodeKind::Join { spec, .. } => {
                spec.hot_key_stage = spec.hot_key_stage.map(|stage| self.copy_stage(draft, stage));
            }
            NodeKind::RuntimeFilter { filter, step: FilterStep::Build { .. }, .. } => {
                draft.built_filters.insert(*filter);
            }
            _ => {}
        }
        let Some(scan) = get_scan(node) else { return };
        for (filter, target) in self.filter_targets.clone() {
            if target.scan == scan
                && !draft.built_filters.contains(&filter)
                && let Some(step) = self.add_filter_step(filter)
            {
                let output = Output::Exchange {
                    consumer: StageId(0),
                    distribution: Distribution::Broadcast,
                    hop: Hop::Direct,
                };
                let sender =
                    draft.push_sender(step, &self.steps[step].get_last_stage().root, output, Origin::Filter);
                draft.filter_inputs.insert(filter, step);
                merges.push(NodeKind::RuntimeFilter {
                    input: Some(create_node(NodeKind::Receive(sender), &SHARD_TYPES).into()),
                    filter,
                    step: FilterStep::Merge {
                        shard_count: self.filter_builds[&filter].shard_count,
                        targets: vec![target.clone()],
                    },
                });
            }
        }
    }
}
