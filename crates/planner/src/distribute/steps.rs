//! Cuts a plan over claimed ranges into [steps](plimsoll_protocol::steps), once its exchanges are final.
//!
//! Each exchange into or out of a task stage moves to a stage of its own, which a spool connects with the task.

use plimsoll_protocol::cache::plan::CachedRows;
use plimsoll_protocol::early_rows::find_stages_feeding_limits;
use plimsoll_protocol::plan::{Node, NodeKind, Output, Stage, StageId};
use plimsoll_protocol::steps::{Step, assign_steps, find_invalid_stage};

use super::Distributor;
use super::relays::renumber_sources;
use super::runtime_filters::estimate_size;

/// A task's output on one worker is estimated at no more than this many pools...
const MAX_OUTPUT_POOL_COUNT: f64 = 16.0;
/// ...and this fraction of the query's spill quota, since a fast worker claims more than an equal share.
const SPILL_QUOTA_DIVISOR: u64 = 2;
/// A merging aggregation leaves out this fraction of the workers, which are the slowest when it starts.
const SLOW_WORKER_DIVISOR: u32 = 8;

impl Distributor<'_> {
    /// Returns the most workers for an aggregation that receives partial groups.
    pub(super) fn get_max_merge_width(&self) -> u32 {
        let worker_count = self.cost_model.shape.worker_count;
        match self.cached_inputs.is_empty() || self.branch.is_some() {
            true => worker_count,
            false => worker_count - worker_count / SLOW_WORKER_DIVISOR,
        }
    }

    /// Returns false, and changes nothing, if the plan must stream.
    pub(super) fn cut_steps(&mut self) -> bool {
        if self.cached_inputs.is_empty() || self.cached_inputs.iter().any(|input| input.has_fixed_owners) {
            return false;
        }
        let (steps, feeds_limit) = (assign_steps(&self.stages), find_stages_feeding_limits(&self.stages));
        let quota_bytes = self.cache.spill_quota_bytes.unwrap_or(u64::MAX) / SPILL_QUOTA_DIVISOR;
        let max_bytes =
            (MAX_OUTPUT_POOL_COUNT * self.cost_model.shape.pool_bytes as f64).min(quota_bytes as f64);
        let must_stream = |(stage, feeds_limit): (&Stage, bool)| {
            let output_bytes = estimate_size(&stage.root).get_state_bytes() / f64::from(stage.width);
            stage.width == 1 || feeds_limit || has_outgoing_rows(stage) && output_bytes > max_bytes
        };
        let stages = self.stages.iter().zip(feeds_limit).zip(&steps);
        if stages.filter(|(_, step)| **step == Step::Task).any(|(stage, _)| must_stream(stage)) {
            return false;
        }
        let (target_count, _) = self.inspect_cache_filters();
        let cut_stages = separate_exchanges(self.stages.clone(), &steps);
        let streaming_stages = std::mem::replace(&mut self.stages, cut_stages);
        let steps = assign_steps(&self.stages);
        // A Bloom filter from a later stage cannot reach a task, which has then already run.
        let (remaining_count, receivers) = self.inspect_cache_filters();
        let is_valid = find_invalid_stage(&self.stages, &steps).is_none()
            && remaining_count == target_count
            && receivers.into_iter().all(|stage| steps[stage] != Step::Task);
        if !is_valid {
            self.stages = streaming_stages;
        }
        is_valid
    }
}

fn has_outgoing_rows(stage: &Stage) -> bool {
    !matches!(stage.output, Output::Spool | Output::FanOut)
}

fn list_producers(node: &Node) -> Vec<StageId> {
    let get_producer =
        |node: &Node| if let NodeKind::Receive(stage) = node.kind { Some(stage) } else { None };
    node.iterate_nodes().filter_map(get_producer).collect()
}

/// Inserts before each task stage a spool stage for each of its `Receive`s, and one for its own rows.
fn separate_exchanges(stages: Vec<Stage>, steps: &[Step]) -> Vec<Stage> {
    let mut new_ids = Vec::<StageId>::new();
    for (stage, step) in stages.iter().zip(steps) {
        let inserted_count = match step {
            Step::Task => list_producers(&stage.root).len() + usize::from(has_outgoing_rows(stage)),
            _ => 0,
        };
        let first_index = new_ids.last().map_or(0, |previous| previous.to_index() + 1);
        new_ids.push(StageId::from_index(first_index + inserted_count));
    }
    let mut new_stages = Vec::new();
    for (mut stage, step) in stages.into_iter().zip(steps) {
        renumber_sources(&mut stage.root, &new_ids, &new_ids);
        if *step == Step::Task {
            spool_receives(&mut stage.root, stage.width, &mut new_stages);
            defer_hot_loops(&mut stage.root);
            if has_outgoing_rows(&stage) {
                spool_node(&mut stage.root, stage.width, &mut new_stages);
            }
        }
        new_stages.push(stage);
    }
    for id in StageId::iterate_ids().take(new_stages.len()) {
        for producer in list_producers(&new_stages[id].root) {
            if let Output::Exchange { consumer, .. } = &mut new_stages[producer].output {
                *consumer = id;
            }
        }
    }
    new_stages
}

fn spool_receives(node: &mut Node, width: u32, stages: &mut Vec<Stage>) {
    match node.kind {
        NodeKind::Receive(_) => spool_node(node, width, stages),
        _ => node.get_inputs_mut().into_iter().for_each(|input| spool_receives(input, width, stages)),
    }
}

/// Moves each branch that claims only hot rows to the end of its union. Its broadcast input, which needs every worker, then
/// arrives while the ordinary rows are read. Hot rows that were exchanged stay first, since no other worker can take them.
fn defer_hot_loops(node: &mut Node) {
    if let NodeKind::Union(branches) = &mut node.kind {
        branches.sort_by_cached_key(|branch| {
            let reads = branch.list_cache_reads();
            !reads.is_empty() && reads.iter().all(|read| read.rows == CachedRows::Hot)
        });
    }
    node.get_inputs_mut().into_iter().for_each(defer_hot_loops);
}

/// Moves `node` to a new spool stage at the end of `stages`, and leaves a reader of that.
fn spool_node(node: &mut Node, width: u32, stages: &mut Vec<Stage>) {
    let kind = std::mem::replace(&mut node.kind, NodeKind::ReadSpool(StageId::from_index(stages.len())));
    let root = Node { kind, types: node.types.clone(), ..*node };
    stages.push(Stage { root, output: Output::Spool, width });
}
