//! A plan, and whether it suits the present workers.
//!
//! A plan is correct at any widths, as long as equal widths stay equal, a width of 1 stays 1, and no stage becomes wider
//! than one that was at least as wide. Limiting all widths to one count keeps that, and needs no more memory. So a restart
//! can run its previous plan if a new one takes too long.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use plimsoll_protocol::cache::piece::Layout;
use plimsoll_protocol::control::ClusterShape;
use plimsoll_protocol::execution::Peer;
use plimsoll_protocol::partition_map::RoutingTable;
use plimsoll_protocol::plan::{Node, NodeKind, QueryPlan};
use plimsoll_protocol::runtime_filter::FilterStep;

use super::buckets::Ownership;
use super::placement::Candidates;

/// What a plan needs of the partition cache, and what it could use.
#[derive(Clone, Default)]
pub struct CacheUsage {
    /// Where a plan that reads or fills the cache must run.
    pub ownership: Option<Arc<Ownership>>,
    /// The layouts whose rows the plan shuffles itself, but for whose fills its query would rather wait.
    pub uncached_layouts: Vec<Layout>,
}

pub struct Plan {
    pub decoded: Arc<QueryPlan>,
    pub encoded: Bytes,
    /// The width of the widest stage.
    pub width: usize,
    /// The workers that it was planned for.
    pub shape: ClusterShape,
    /// Queries can share a pass only if they have one of these in common.
    pub sharing_keys: BTreeSet<u64>,
    pub cache: CacheUsage,
}

impl Plan {
    pub fn new(plan: Arc<QueryPlan>, shape: ClusterShape, sharing_keys: BTreeSet<u64>) -> Self {
        let width = plan.stages.iter().map(|stage| stage.width as usize).max().unwrap_or(1);
        Self {
            encoded: plimsoll_link::encode_message(&*plan),
            decoded: plan,
            width,
            shape,
            sharing_keys,
            cache: CacheUsage::default(),
        }
    }

    pub fn get_estimated_cpu_time(&self) -> Duration {
        Duration::from_millis(self.decoded.estimated_cpu_ms.min(u32::MAX.into()))
    }

    /// Whether the plan fits on `candidates`, and a new one would not use more of them.
    pub fn suits_workers(&self, candidates: &Candidates) -> bool {
        let Some(shape @ ClusterShape { worker_count, thread_count, .. }) = candidates.shape else {
            return false;
        };
        let width = self.width as u32;
        (width == worker_count || width < worker_count.min(self.shape.worker_count))
            && thread_count == self.shape.thread_count
            && self.fits_workers(shape)
            && self
                .cache
                .ownership
                .as_ref()
                .is_none_or(|ownership| ownership.owners.keys().eq(&candidates.connections))
    }

    /// Whether the plan's bounds on memory hold for each worker of `shape`.
    fn fits_workers(&self, shape: ClusterShape) -> bool {
        shape.pool_bytes >= self.shape.pool_bytes
            && shape.max_thread_count <= self.shape.max_thread_count
            && shape.max_pool_bytes <= self.shape.max_pool_bytes
    }

    /// Returns the minimum reservation, plus the memory that the plan itself takes on a worker.
    pub fn compute_minimum_bytes(&self) -> u64 {
        let plan_bytes = self.encoded.len()
            + self.decoded.fixed_memory_bytes as usize
            + self.width * size_of::<Peer>()
            + RoutingTable::bound_bytes(self.width)
            + usize::from(self.decoded.has_tasks()) * self.width * 2 * size_of::<u32>();
        self.decoded.minimum_reservation_bytes + plan_bytes as u64
    }

    /// Returns `None` unless the plan's bounds on memory hold for the workers of `shape`, and it needs no cache.
    pub fn adapt_to_workers(&self, shape: ClusterShape) -> Option<Self> {
        (self.fits_workers(shape) && self.cache.ownership.is_none()).then(|| Self {
            shape,
            cache: CacheUsage::default(),
            ..self.limit_width(shape.worker_count)
        })
    }

    /// Returns the plan for `worker_count` of its workers.
    pub fn limit_width(&self, worker_count: u32) -> Self {
        let mut plan = QueryPlan::clone(&self.decoded);
        limit_plan_width(&mut plan, worker_count);
        let shape = ClusterShape { worker_count, ..self.shape };
        Self { cache: self.cache.clone(), ..Self::new(Arc::new(plan), shape, self.sharing_keys.clone()) }
    }
}

/// Makes `plan` run on at most `worker_count` workers.
pub fn limit_plan_width(plan: &mut QueryPlan, worker_count: u32) {
    for stage in &mut plan.stages {
        stage.width = stage.width.min(worker_count);
        limit_shard_counts(&mut stage.root, worker_count);
    }
}

/// A filter's shard count is 1, or the width of its join's stage.
fn limit_shard_counts(node: &mut Node, max_count: u32) {
    if let NodeKind::RuntimeFilter { step, .. } = &mut node.kind {
        match step {
            FilterStep::Summarize { shard_count, .. }
            | FilterStep::Build { shard_count, .. }
            | FilterStep::Merge { shard_count, .. } => *shard_count = max_count.min(*shard_count),
            FilterStep::Send => {}
        }
    }
    node.get_inputs_mut().into_iter().for_each(|input| limit_shard_counts(input, max_count));
}
