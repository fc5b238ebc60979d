//! The planner's two steps around the coordinator's decision about the partition cache: it lists a plan's candidates,
//! and distributes the plan again once it has their coverage.

use std::sync::{Arc, Mutex, PoisonError};

use arrow::datatypes::SchemaRef;
use plimsoll_budget::PlanningBudget;
use plimsoll_protocol::cache::plan::{CacheCandidate, CacheCoverage, CacheMode};
use plimsoll_protocol::plan::QueryPlan;
use plimsoll_protocol::{Result, bail};
use plimsoll_table::Table;

use crate::cost::CostModel;
use crate::distribute::{CacheInput, CacheInputs, DistributedPlan, distribute_pass, is_admissible};
use crate::merge::{Part, Pass};
use crate::{ClusterShape, MergeableQuery, PlannedQuery};

/// A region is a candidate if reading the cache saves this much CPU time, and this part of the plan's.
const MIN_SAVED_MS: u64 = 50;
const MIN_SAVED_FRACTION: f64 = 0.1;
/// Pricing a region distributes the whole plan.
const MAX_PRICED_REGION_COUNT: usize = 8;

/// What can be distributed again.
pub enum PlanSource {
    Query(Arc<MergeableQuery>),
    Pass(Box<Mutex<(Pass, Vec<Part>)>>),
}

impl PlanSource {
    pub fn distribute_plan(
        &self,
        cost_model: &CostModel,
        cache: &mut CacheInputs,
    ) -> Result<DistributedPlan> {
        match self {
            Self::Query(query) => query.distribute_plan(cost_model, cache),
            Self::Pass(pass) => {
                let (pass, parts) = pass.lock().unwrap_or_else(PoisonError::into_inner).clone();
                distribute_pass(pass, parts, cost_model, cache)
            }
        }
    }

    /// Returns the scans of the regions for which the cache saves enough of `cold_ms`.
    fn list_candidates(&self, cost_model: &CostModel, cold_ms: u64) -> Option<Vec<CacheInput>> {
        let mut cache = CacheInputs { covered: Vec::new(), assumed_regions: Some(Vec::new()) };
        let warm_ms = self.distribute_plan(cost_model, &mut cache).ok()?.0.estimated_cpu_ms;
        let mut regions = cache.assumed_regions?;
        if cost_model.cache_mode == CacheMode::Force {
            return Some(regions.concat());
        }
        let count_rows =
            |inputs: &[CacheInput]| inputs.iter().map(|input| input.candidate.scanned_row_count).sum::<u64>();
        regions.sort_by_key(|inputs| std::cmp::Reverse(count_rows(inputs)));
        let is_only_region = regions.len() == 1;
        let price_region = |covered| {
            let mut cache = CacheInputs { covered, assumed_regions: None };
            let saved_ms = cold_ms.saturating_sub(match is_only_region {
                true => warm_ms,
                false => self.distribute_plan(cost_model, &mut cache).ok()?.0.estimated_cpu_ms,
            });
            let saved_row_cost = saved_ms as f64 * 1e6 / count_rows(&cache.covered) as f64;
            for CacheInput { candidate, .. } in &mut cache.covered {
                candidate.costs.cold_cost += saved_row_cost * candidate.scanned_row_count as f64;
            }
            (saved_ms >= MIN_SAVED_MS && saved_ms as f64 >= MIN_SAVED_FRACTION * cold_ms as f64)
                .then_some(cache.covered)
        };
        Some(regions.into_iter().take(MAX_PRICED_REGION_COUNT).filter_map(price_region).flatten().collect())
    }
}

pub struct CacheablePlan {
    pub candidates: Vec<CacheCandidate>,
    /// By candidate.
    pub tables: Vec<Arc<Table>>,
    pub mode: CacheMode,
    source: PlanSource,
    cost_model: CostModel,
    schema: SchemaRef,
}

impl CacheablePlan {
    /// `cold` is the plan of `source` without the cache.
    pub(crate) fn new(
        source: PlanSource,
        cost_model: CostModel,
        cold: &QueryPlan,
        schema: &SchemaRef,
    ) -> Option<Arc<Self>> {
        let mode = cost_model.cache_mode;
        if mode == CacheMode::Off
            || mode == CacheMode::On && cold.estimated_cpu_ms < MIN_SAVED_MS
            || cost_model.is_minimal
        {
            return None;
        }
        let inputs =
            source.list_candidates(&cost_model, cold.estimated_cpu_ms).filter(|inputs| !inputs.is_empty())?;
        let (candidates, tables) = inputs.into_iter().map(|input| (input.candidate, input.table)).unzip();
        Some(Arc::new(Self { candidates, tables, mode, source, cost_model, schema: schema.clone() }))
    }
}

/// `coverage` is by candidate. After an error, the plan without the cache is still valid.
pub async fn plan_with_cache(
    cacheable: Arc<CacheablePlan>,
    coverage: Vec<Option<CacheCoverage>>,
    shape: ClusterShape,
    budget: &PlanningBudget,
) -> Result<PlannedQuery> {
    let planning = budget.run_task(move || {
        let inputs = cacheable.candidates.iter().zip(&cacheable.tables).zip(coverage);
        let covered = inputs.filter_map(|((candidate, table), coverage)| {
            Some(CacheInput {
                coverage: coverage?.into(),
                table: table.clone(),
                candidate: candidate.clone(),
            })
        });
        let mut cache = CacheInputs { covered: covered.collect(), assumed_regions: None };
        let cost_model = CostModel { shape, ..cacheable.cost_model };
        let distributed = cacheable.source.distribute_plan(&cost_model, &mut cache)?;
        if !is_admissible(&distributed.0, &shape) {
            bail!(StatementTooComplex, "the plan over the partition cache exceeds a worker's memory");
        }
        let mergeable = match &cacheable.source {
            PlanSource::Query(query) => query.replace_plan(&distributed).map(Arc::new),
            PlanSource::Pass(_) => None,
        };
        let (plan, tables) = distributed;
        Ok(PlannedQuery { plan, tables, schema: cacheable.schema.clone(), mergeable, cacheable: None })
    });
    planning.await.inspect(|_| budget.release_unused_bytes())
}
