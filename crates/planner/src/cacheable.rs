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
use crate::relation::Query;
use crate::{ClusterShape, MergeableQuery, PlannedQuery};

/// A region is a candidate if reading the cache saves this much CPU time, and this part of the plan's.
const MIN_SAVED_MS: u64 = 50;
const MIN_SAVED_FRACTION: f64 = 0.1;
/// Pricing a region distributes the whole plan.
const MAX_PRICED_REGION_COUNT: usize = 8;

/// What can be distributed again.
pub enum PlanSource {
    /// It may have another join order.
    Query(Arc<MergeableQuery>, Option<Box<Query>>),
    Pass(Box<Mutex<(Pass, Vec<Part>)>>),
}

impl PlanSource {
    pub fn distribute_plan(
        &self,
        cost_model: &CostModel,
        cache: &mut CacheInputs,
    ) -> Result<DistributedPlan> {
        match self {
            Self::Query(query, reordered) => query.distribute_plan(reordered.as_deref(), cost_model, cache),
            Self::Pass(pass) => {
                let (pass, parts) = pass.lock().unwrap_or_else(PoisonError::into_inner).clone();
                distribute_pass(pass, parts, cost_model, cache)
            }
        }
    }

    /// Returns the CPU milliseconds of the plan if the cache covers everything, and the scans of each of its regions.
    fn assume_coverage(&self, cost_model: &CostModel) -> Option<(u64, Vec<Vec<CacheInput>>)> {
        let mut cache = CacheInputs { assumed_regions: Some(Vec::new()), ..Default::default() };
        Some((self.distribute_plan(cost_model, &mut cache).ok()?.0.estimated_cpu_ms, cache.assumed_regions?))
    }

    /// Takes the cheaper join order, and returns the scans of the regions for which the cache saves enough of `cold_ms`.
    fn choose_candidates(&mut self, cost_model: &CostModel, cold_ms: u64) -> Option<Vec<CacheInput>> {
        let (mut warm_ms, mut regions) = self.assume_coverage(cost_model)?;
        if let Self::Query(query, _) = self
            && let Some(reordered) = query.advance_largest_join()
            && let other = Self::Query(query.clone(), Some(reordered.into()))
            && let Some(assumed) = other.assume_coverage(cost_model).filter(|(ms, _)| *ms < warm_ms)
        {
            (*self, (warm_ms, regions)) = (other, assumed);
        }
        if cost_model.cache_mode == CacheMode::Force {
            return Some(regions.concat());
        }
        let count_rows =
            |inputs: &[CacheInput]| inputs.iter().map(|input| input.candidate.scanned_row_count).sum::<u64>();
        regions.sort_by_key(|inputs| std::cmp::Reverse(count_rows(inputs)));
        let is_only_region = regions.len() == 1;
        let price_region = |covered| {
            let mut cache = CacheInputs { covered, ..Default::default() };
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
        mut source: PlanSource,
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
        let inputs = source
            .choose_candidates(&cost_model, cold.estimated_cpu_ms)
            .filter(|inputs| !inputs.is_empty())?;
        let (candidates, tables) = inputs.into_iter().map(|input| (input.candidate, input.table)).unzip();
        Some(Arc::new(Self { candidates, tables, mode, source, cost_model, schema: schema.clone() }))
    }
}

/// `coverage` is by candidate. After an error, the plan without the cache is still valid.
pub async fn plan_with_cache(
    cacheable: Arc<CacheablePlan>,
    coverage: Vec<Option<CacheCoverage>>,
    shape: ClusterShape,
    spill_quota_bytes: u64,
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
        let mut cache = CacheInputs {
            covered: covered.collect(),
            assumed_regions: None,
            spill_quota_bytes: Some(spill_quota_bytes),
        };
        let cost_model = CostModel { shape, ..cacheable.cost_model };
        let distributed = cacheable.source.distribute_plan(&cost_model, &mut cache)?;
        if !is_admissible(&distributed.0, &shape) {
            bail!(StatementTooComplex, "the plan over the partition cache exceeds a worker's memory");
        }
        let mergeable = match &cacheable.source {
            PlanSource::Query(query, _) => query.replace_plan(&distributed).map(Arc::new),
            PlanSource::Pass(_) => None,
        };
        let (plan, tables) = distributed;
        Ok(PlannedQuery { plan, tables, schema: cacheable.schema.clone(), mergeable, cacheable: None })
    });
    planning.await.inspect(|_| budget.release_unused_bytes())
}
