//! The reservation with which a plan can finish on each worker, and the memory of its exchanges.

use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::cache::plan::CachedRows;
use plimsoll_protocol::exchange::estimate_staged_bytes;
use plimsoll_protocol::plan::{Node, NodeKind, Stage};
use plimsoll_protocol::steps::Step;

use super::runtime_filters::estimate_size;
use crate::ClusterShape;

/// What lets an operator spill in extents of a useful size. It also finishes with nothing, but slowly.
const OPERATOR_BYTES: u64 = 128 << 10;

const COST_PER_OVERHEAD_BYTE: f64 = 32.0;
const OVERHEAD_DIVISOR: u64 = 5;
const MAX_OVERHEAD_BYTES: u64 = 256 << 20;

const GROUP_COLUMN_BYTES: f64 = 6.0;
const MAX_PARTIAL_POOL_FRACTION: f64 = 0.5;
/// The most state for which a worker sizes a range of buckets.
const RANGE_STATE_BYTES: f64 = (8 << 20) as f64;

/// What that overhead includes for the buffers of any exchange.
const ASSUMED_OUTBOX_BYTES: f64 = (2 << 20) as f64;

/// Returns what an outbox needs beyond that for full frames. Counting it keeps many wide queries from reading
/// input at once, which would shrink all their frames.
pub fn estimate_outbox_bytes(sent_bytes: f64, destination_count: usize, shape: &ClusterShape) -> f64 {
    let staged_bytes = estimate_staged_bytes(destination_count, shape.pool_bytes as usize);
    (sent_bytes.min(staged_bytes as f64) - ASSUMED_OUTBOX_BYTES).max(0.0)
}

/// Adds scratch, exchange buffers and partial aggregation to the state of a plan's operators on one worker. They
/// grow with the plan's cost, up to a share of the pool.
pub fn estimate_memory_bytes(state_bytes: f64, total_cost: f64, shape: &ClusterShape) -> u64 {
    let overhead_bytes = (total_cost / f64::from(shape.worker_count) / COST_PER_OVERHEAD_BYTE) as u64;
    (state_bytes as u64)
        .saturating_add(overhead_bytes.min(shape.pool_bytes / OVERHEAD_DIVISOR).min(MAX_OVERHEAD_BYTES))
}

/// Returns the memory of the partial aggregations of cached rows on one worker. It is most of what such a plan holds.
pub fn estimate_partial_group_bytes(stages: &[Stage], shape: &ClusterShape) -> f64 {
    let (mut pending, mut bytes) = (Vec::from_iter(stages.iter().map(|stage| &stage.root)), 0.0);
    while let Some(node) = pending.pop() {
        match &node.kind {
            NodeKind::ForEachBucket { .. } => continue,
            NodeKind::Aggregate { spec, .. }
                if spec.is_partial
                    && node.list_cache_reads().iter().any(|read| read.rows == CachedRows::Ordinary) =>
            {
                bytes += estimate_group_bytes(node);
            }
            _ => {}
        }
        pending.extend(node.get_inputs());
    }
    (bytes / f64::from(shape.worker_count)).min(shape.pool_bytes as f64 * MAX_PARTIAL_POOL_FRACTION)
}

fn estimate_group_bytes(node: &Node) -> f64 {
    node.estimated_row_count as f64 * GROUP_COLUMN_BYTES * node.types.len() as f64
}

/// Returns the state of one worker's task: that of its ranges, its broadcast joins and its partial aggregations.
pub fn estimate_task_bytes(stages: &[Stage], steps: &[Step], shape: &ClusterShape) -> u64 {
    let tasks = stages.iter().zip(steps).filter(|(_, step)| **step == Step::Task);
    let (worker_count, mut bytes, mut group_bytes) = (f64::from(shape.worker_count), 0.0, 0.0);
    for node in tasks.flat_map(|(stage, _)| stage.root.iterate_nodes()) {
        match &node.kind {
            // Its rows are in the spool and in a table.
            NodeKind::ReadSpool(_) => bytes += 2.0 * estimate_size(node).get_state_bytes() / worker_count,
            &NodeKind::ForEachBucket { estimated_state_bytes, .. } => {
                let state_bytes = estimated_state_bytes as f64;
                let range_bytes = RANGE_STATE_BYTES.max(state_bytes * worker_count / BUCKET_COUNT as f64);
                bytes += state_bytes.min(f64::from(shape.thread_count) * range_bytes);
            }
            NodeKind::Aggregate { spec, .. } if spec.is_partial => group_bytes += estimate_group_bytes(node),
            _ => {}
        }
    }
    (bytes + (group_bytes / worker_count).min(shape.pool_bytes as f64 * MAX_PARTIAL_POOL_FRACTION)) as u64
}

/// A worker opens all exchanges of a query at once, but only a chain of operators holds state at once.
pub fn compute_minimum_reservation(stages: &[Stage]) -> u64 {
    let mut exchange_bytes = 0;
    let mut chain_lengths: Vec<u64> = Vec::new();
    for stage in stages {
        exchange_bytes += stage.get_exchange_minimum_bytes(stages);
        chain_lengths.push(count_chained_operators(&stage.root, &chain_lengths));
    }
    exchange_bytes as u64 + chain_lengths.into_iter().max().unwrap_or(0).max(1) * OPERATOR_BYTES
}

fn count_chained_operators(node: &Node, stage_counts: &[u64]) -> u64 {
    let inputs =
        node.get_inputs().into_iter().map(|input| count_chained_operators(input, stage_counts)).max();
    match &node.kind {
        NodeKind::Receive(stage) => stage_counts[*stage],
        NodeKind::Aggregate { spec, .. } => inputs.unwrap_or(0) + u64::from(!spec.is_partial),
        NodeKind::Join { .. } | NodeKind::Sort { .. } | NodeKind::Window { .. } => inputs.unwrap_or(0) + 1,
        _ => inputs.unwrap_or(0),
    }
}
