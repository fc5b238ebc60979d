//! Hands the planner's plans to the coordinator, which does not depend on the planner.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::BoxFuture;
use plimsoll_budget::{PlanningBudget, Pool};
use plimsoll_coordinator::{CacheablePlan, ExecutablePlan, FillSpec, MergeablePlan, MergedPlan};
use plimsoll_planner::{
    FillRequest, MergeableQuery, PlannedQuery, format_plan, merge_queries, plan_fill, plan_with_cache,
};
use plimsoll_protocol::Result;
use plimsoll_protocol::cache::plan::CacheMode;
use plimsoll_protocol::control::ClusterShape;
use plimsoll_protocol::sharing::MergeOptions;

struct Mergeable {
    query: Arc<MergeableQuery>,
    pool: Pool,
}

/// Merges take their memory from `pool`. The plan holds `budget`, which has paid for it.
pub fn build_executable_plan(planned: PlannedQuery, pool: &Pool, budget: PlanningBudget) -> ExecutablePlan {
    let PlannedQuery { plan, tables, schema, mergeable, cacheable } = planned;
    let cacheable = cacheable.map(|cacheable| build_cacheable_plan(cacheable, pool.clone(), budget.clone()));
    let cached_scans = Vec::from_iter(plan.list_cache_reads().iter().map(|read| read.scan));
    let plan = Arc::new(plan);
    ExecutablePlan {
        plan: plan.clone(),
        schema,
        list_splits: Arc::new(move |scan, predicate| {
            let _budget = &budget;
            match cached_scans.contains(&scan) {
                true => tables[scan].check_cached_scan(&plan.scans[scan]),
                false => tables[scan].list_splits_within(&plan.scans[scan], predicate),
            }
        }),
        format_plan,
        cacheable,
        cache_usage: Default::default(),
        mergeable: mergeable.map(|query| Arc::new(Mergeable { query, pool: pool.clone() }) as _),
    }
}

fn build_cacheable_plan(
    plan: Arc<plimsoll_planner::CacheablePlan>,
    pool: Pool,
    budget: PlanningBudget,
) -> CacheablePlan {
    CacheablePlan {
        candidates: plan.candidates.iter().cloned().zip(plan.tables.iter().cloned()).collect(),
        is_forced: plan.mode == CacheMode::Force,
        plan_fill: Arc::new(
            |FillSpec { scan, assignment, fill, scanned_row_count, file_count, row_bytes }, shape| {
                plan_fill(
                    FillRequest { scan, assignment, fill, scanned_row_count, file_count, row_bytes },
                    shape,
                )
            },
        ),
        plan_with_cache: Arc::new(move |coverages, shape, spill_quota_bytes| {
            let (plan, pool, budget) = (plan.clone(), pool.clone(), budget.clone());
            Box::pin(async move {
                let planned = plan_with_cache(plan, coverages, shape, spill_quota_bytes, &budget).await?;
                Ok(build_executable_plan(planned, &pool, budget))
            })
        }),
    }
}

impl MergeablePlan for Mergeable {
    fn get_sharing_keys(&self) -> BTreeSet<u64> {
        self.query.get_sharing_keys()
    }

    fn merge_units(
        &self,
        units: Vec<Vec<Arc<dyn MergeablePlan>>>,
        shape: ClusterShape,
        options: MergeOptions,
    ) -> BoxFuture<'static, Result<MergedPlan>> {
        let get_query = |plan: Arc<dyn MergeablePlan>| {
            (&*plan as &dyn Any).downcast_ref::<Self>().expect("only sessions submit plans").query.clone()
        };
        let units = units.into_iter().map(|unit| unit.into_iter().map(get_query).collect()).collect();
        let (pool, budget) = (self.pool.clone(), PlanningBudget::new(&self.pool));
        Box::pin(async move {
            let (unit_indexes, planned) = merge_queries(units, shape, options, &budget).await?;
            Ok(MergedPlan {
                unit_indexes,
                plan: planned.map(|planned| build_executable_plan(planned, &pool, budget)),
            })
        })
    }
}
