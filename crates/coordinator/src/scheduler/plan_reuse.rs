//! Lets a restart run its previous plan if a new one takes too long.
//!
//! A plan is correct at any widths, as long as equal widths stay equal, a width of 1 stays 1, and no stage becomes wider
//! than one that was at least as wide. Limiting all widths to one count keeps that, and needs no more memory.

use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::control::ClusterShape;
use plimsoll_protocol::plan::{Node, NodeKind, QueryPlan};
use plimsoll_protocol::runtime_filter::FilterStep;

use super::query::{Phase, Plan};
use super::{Directive, Effect, Scheduler};

impl Scheduler {
    /// Places each overdue restart that is still being planned with its previous plan, if that fits on the workers.
    pub(super) fn reuse_previous_plans(&mut self, now: Duration) {
        for query_id in self.find_queries(|query| {
            matches!(query.phase, Phase::Planning { .. }) && self.is_restart_overdue(query)
        }) {
            let query = self.queries.get_mut(&query_id).expect("a restarted query exists");
            let usable = self.membership.list_usable_with(&query.restart.insufficient_capacities);
            let adapted = (query.plan.as_ref().zip(self.membership.get_shape(&usable)))
                .and_then(|(plan, shape)| plan.adapt_to_workers(shape));
            if adapted.is_some() {
                tracing::warn!(%query_id, "planning is slow; retrying a query with its previous plan");
                query.plan = adapted;
                self.effects.push(Effect::Direct(query_id, Directive::CancelPlanning));
                self.place_query(query_id, now);
            }
        }
    }
}

impl Plan {
    /// Returns `None` unless the plan's bounds on memory hold for the workers of `shape`.
    fn adapt_to_workers(&self, shape: ClusterShape) -> Option<Self> {
        self.fits_workers(shape).then(|| {
            let mut plan = QueryPlan::clone(&self.decoded);
            limit_plan_width(&mut plan, shape.worker_count);
            Self::new(Arc::new(plan), shape, self.sharing_keys.clone())
        })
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
