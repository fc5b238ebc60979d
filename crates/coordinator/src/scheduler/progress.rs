//! Estimates the fraction of an execution's CPU time that has been used.
//!
//! From the rows that nodes have emitted so far, it forecasts each node's final row count, and thus the fraction of its
//! work that is done. A node's own CPU time then prices the rest. The plan's estimates count only until a node has
//! started. Progress advances by the new CPU time's share of all that was still to do, so it never decreases, and a
//! revised forecast changes only its rate.

use std::collections::BTreeMap;

use plimsoll_protocol::cache::plan::{CacheRead, CachedRows};
use plimsoll_protocol::metrics::{NodeMetrics, NodeProgress};
use plimsoll_protocol::plan::{Distribution, Node, NodeKind, Output, QueryPlan, StageId};
use plimsoll_protocol::sharing::MemberSet;

/// Once a node has done this fraction of its work, its measurements replace the plan's estimates completely.
const CALIBRATION_FRACTION: f64 = 0.05;
/// A fraction of 1 means that the execution has ended.
const MAX_FRACTION: f64 = 0.99;

/// Bounds on the fraction of a scan that has been read.
#[derive(Clone, Copy)]
pub struct SplitProgress {
    /// `None` while splits are still being listed.
    pub total_count: Option<usize>,
    /// Of the splits listed so far.
    pub assigned_fraction: f64,
}

#[derive(Default)]
struct StageProgress {
    /// By node, in the order of the stage's metrics.
    totals: Vec<NodeProgress>,
    /// The last report of each partition that is running.
    partitions: BTreeMap<u32, Vec<NodeProgress>>,
}

#[derive(Clone, Copy, Default)]
struct MemberProgress {
    fraction: f64,
    cpu_microseconds: f64,
}

pub struct ProgressEstimator {
    stages: Vec<StageProgress>,
    stage_members: Vec<MemberSet>,
    members: Vec<MemberProgress>,
}

impl ProgressEstimator {
    pub fn new(plan: &QueryPlan) -> Self {
        Self {
            stages: plan.stages.iter().map(|_| StageProgress::default()).collect(),
            stage_members: plan.list_stage_members(),
            members: vec![MemberProgress::default(); plan.list_result_stages().len()],
        }
    }

    pub fn get_fraction(&self, member_index: usize) -> f64 {
        self.members[member_index].fraction
    }

    pub fn record_progress(&mut self, stage: StageId, partition: u32, nodes: Vec<NodeProgress>) {
        let StageProgress { totals, partitions } = &mut self.stages[stage];
        let previous = partitions.entry(partition).or_default();
        previous.resize(nodes.len(), NodeProgress::default());
        totals.resize(nodes.len().max(totals.len()), NodeProgress::default());
        for ((total, old), new) in totals.iter_mut().zip(&*previous).zip(&nodes) {
            total.output_row_count += new.output_row_count.saturating_sub(old.output_row_count);
            total.cpu_microseconds += new.cpu_microseconds.saturating_sub(old.cpu_microseconds);
            total.completed_input_count +=
                new.completed_input_count.saturating_sub(old.completed_input_count);
            total.finished_count += new.finished_count.saturating_sub(old.finished_count);
        }
        *previous = nodes;
    }

    pub fn record_finish(&mut self, stage: StageId, partition: u32, nodes: &[NodeMetrics]) {
        self.record_progress(stage, partition, nodes.iter().map(|node| node.get_progress(true)).collect());
        self.stages[stage].partitions.remove(&partition);
    }

    /// `splits` is by scan.
    pub fn update_fractions(&mut self, plan: &QueryPlan, splits: &[SplitProgress]) {
        let mut forecast = Forecast { plan, splits, stages: &self.stages, outputs: vec![], work: vec![] };
        StageId::iterate_ids().take(plan.stages.len()).for_each(|stage| forecast.add_stage(stage));
        for (index, member) in self.members.iter_mut().enumerate() {
            let stages = forecast.work.iter().zip(&self.stage_members);
            let nodes = stages.filter(|(_, members)| *members >> index & 1 == 1).flat_map(|(nodes, _)| nodes);
            let used: f64 = nodes.clone().map(|work| work.cpu_microseconds).sum();
            let row_cost = used / nodes.clone().map(|work| work.rows.current).sum::<f64>().max(1.0);
            let remaining: f64 = nodes.map(|work| work.estimate_remaining_microseconds(row_cost)).sum();
            let increase = used - std::mem::replace(&mut member.cpu_microseconds, used);
            // An execution that is still running is expected to need at least another half of this interval.
            let share = increase / (increase + remaining.max(increase / 2.0)).max(1.0);
            member.fraction = (member.fraction + (1.0 - member.fraction) * share).min(MAX_FRACTION);
        }
    }
}

/// Rows so far, and those expected at the end.
#[derive(Clone, Copy, Default)]
struct RowCounts {
    current: f64,
    total: f64,
}

impl RowCounts {
    fn get_fraction(self) -> f64 {
        if self.total > 0.0 { (self.current / self.total).min(1.0) } else { 0.0 }
    }
}

impl std::ops::Add for RowCounts {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { current: self.current + other.current, total: self.total + other.total }
    }
}

#[derive(Clone, Copy, Default)]
struct NodeWork {
    /// Those that the node takes, matches and emits.
    rows: RowCounts,
    cpu_microseconds: f64,
}

impl NodeWork {
    fn estimate_remaining_microseconds(&self, row_cost: f64) -> f64 {
        extrapolate_total(self.cpu_microseconds, self.rows.get_fraction(), row_cost * self.rows.total)
            - self.cpu_microseconds
    }
}

/// Returns the final value of a quantity that is `current` after `fraction` of the work, and was planned as `estimate`.
fn extrapolate_total(current: f64, fraction: f64, estimate: f64) -> f64 {
    let estimate_weight = (1.0 - fraction / CALIBRATION_FRACTION).max(0.0);
    let measured_total = if fraction > 0.0 { current / fraction } else { 0.0 };
    (estimate_weight * estimate + (1.0 - estimate_weight) * measured_total).max(current)
}

struct Forecast<'a> {
    plan: &'a QueryPlan,
    splits: &'a [SplitProgress],
    stages: &'a [StageProgress],
    /// By stage, as is `work`.
    outputs: Vec<RowCounts>,
    work: Vec<Vec<NodeWork>>,
}

impl Forecast<'_> {
    fn add_stage(&mut self, stage: StageId) {
        let mut work = Vec::new();
        let rows = self.add_node(stage, &self.plan.stages[stage].root, &mut work);
        let cpu_microseconds = self.get_totals(stage, work.len()).cpu_microseconds as f64;
        work.push(NodeWork { rows, cpu_microseconds });
        self.outputs.push(rows);
        self.work.push(work);
    }

    fn get_totals(&self, stage: StageId, node_index: usize) -> NodeProgress {
        self.stages[stage].totals.get(node_index).copied().unwrap_or_default()
    }

    /// Appends the work of the tree of `node` in pre-order, and returns the node's output.
    fn add_node(&self, stage: StageId, node: &Node, work: &mut Vec<NodeWork>) -> RowCounts {
        let (index, totals) = (work.len(), self.get_totals(stage, work.len()));
        work.push(NodeWork::default());
        let inputs =
            Vec::from_iter(node.get_inputs().into_iter().map(|input| self.add_node(stage, input, work)));
        let mut input = inputs.iter().fold(RowCounts::default(), |sum, input| sum + *input);
        // The inputs of a union emit its rows, so it has their count only at its end.
        let current =
            if let NodeKind::Union(_) = node.kind { input.current } else { totals.output_row_count as f64 };
        let estimate = node.estimated_row_count as f64;
        let completed_count = totals.completed_input_count as f64;
        let extrapolate_rows = |fraction| extrapolate_total(current, fraction, estimate);
        let total = match &node.kind {
            NodeKind::Scan(scan) => {
                let SplitProgress { total_count, assigned_fraction } = self.splits[*scan];
                let read_fraction = total_count.map_or(0.0, |count| completed_count / count.max(1) as f64);
                extrapolate_rows((current / estimate.max(1.0)).min(assigned_fraction).max(read_fraction))
            }
            NodeKind::ReadCache(CacheRead { input, rows: CachedRows::Ordinary, .. }) => {
                let segments = self.plan.cached_inputs[*input].coverage.segments.iter();
                let stored_count: u64 = segments.map(|segment| segment.row_count).sum();
                extrapolate_rows(completed_count / stored_count.max(1) as f64)
            }
            NodeKind::Receive(producer) => self.outputs[*producer].total * self.count_copies(*producer),
            NodeKind::ReadSpool(spool) if self.plan.stages[*spool].output == Output::Spool => {
                self.outputs[*spool].total
            }
            NodeKind::Subscribe(subscription) => {
                extrapolate_rows(self.outputs[subscription.stage].get_fraction())
            }
            NodeKind::Join { .. } => {
                let matched = RowCounts { current: completed_count, total: inputs[1].total };
                input = input + matched;
                extrapolate_rows(matched.get_fraction())
            }
            NodeKind::Aggregate { spec, .. } if spec.is_partial => {
                extrapolate_rows(input.get_fraction()).max(estimate).min(input.total)
            }
            NodeKind::Aggregate { .. } => {
                extrapolate_rows(RowCounts { current: completed_count, ..input }.get_fraction())
                    .min(input.total)
            }
            NodeKind::Sort { limit: Some(_), .. } | NodeKind::Limit { .. } => estimate.min(input.total),
            NodeKind::Sort { .. }
            | NodeKind::Window { .. }
            | NodeKind::Project { .. }
            | NodeKind::Union(_) => input.total,
            _ if inputs.is_empty() => estimate,
            _ => extrapolate_rows(input.get_fraction()),
        };
        let mut output = RowCounts { current, total: total.max(current) };
        if totals.finished_count == u64::from(self.plan.stages[stage].width) {
            (input.total, output.total) = (input.current, current);
        }
        work[index] = NodeWork { rows: input + output, cpu_microseconds: totals.cpu_microseconds as f64 };
        output
    }

    /// Returns how many partitions receive each row of `producer`.
    fn count_copies(&self, producer: StageId) -> f64 {
        match self.plan.stages[producer].output {
            Output::Exchange { consumer, distribution: Distribution::Broadcast, hop } => {
                hop.get_max_route_count(self.plan.stages[consumer].width as usize) as f64
            }
            _ => 1.0,
        }
    }
}
