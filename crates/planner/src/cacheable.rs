//! The planner's two steps around the coordinator's decision about the partition cache: it lists a plan's candidates,
//! and distributes the plan again once it has their coverage.

use std::sync::Arc;

use plimsoll_budget::PlanningBudget;
use plimsoll_protocol::cache::plan::{CacheCandidate, CacheCoverage, CacheMode};
use plimsoll_protocol::{Result, bail};
use plimsoll_table::Table;

use crate::{ClusterShape, PlannedQuery};

pub struct CacheablePlan {
    pub candidates: Vec<CacheCandidate>,
    /// By candidate.
    pub tables: Vec<Arc<Table>>,
    pub mode: CacheMode,
}

/// `coverage` is by candidate. After an error, the plan without the cache is still valid.
pub async fn plan_with_cache(
    _plan: Arc<CacheablePlan>,
    _coverage: Vec<Option<CacheCoverage>>,
    _shape: ClusterShape,
    _budget: &PlanningBudget,
) -> Result<PlannedQuery> {
    bail!(Internal, "no plan has cache candidates yet")
}
