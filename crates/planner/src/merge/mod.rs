//! Merges optimized queries into one plan, in which they share a *pass*.
//!
//! [`sites`] finds what one query could share. A [`shape`] names the tables and keys of a pass, and says how each
//! query would use it. [`choice`] picks a shape and the queries that run next. [`pass`] builds the shared relations
//! and rewrites each member to read them, and [`aggregation`] also shares groupings.
//!
//! Shared relations evaluate only speculatable expressions. All others stay in their member, and see only its rows.

mod aggregation;
mod choice;
mod pass;
mod shape;
mod sites;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use arrow::datatypes::Schema;
pub use pass::{Part, Pass, Subscription};
use plimsoll_budget::PlanningBudget;
use plimsoll_protocol::Result;
use plimsoll_protocol::cache::plan::CacheMode;
use plimsoll_protocol::sharing::MergeOptions;
use plimsoll_table::Table;
use tokio::runtime::Handle;

use self::sites::Sites;
use crate::cacheable::{CacheablePlan, PlanSource};
use crate::cost::CostModel;
use crate::distribute::{CacheInputs, DistributedPlan, distribute_query, estimate_partial_group_bytes};
use crate::estimate::Estimator;
use crate::relation::Query;
use crate::{ClusterShape, PlannedQuery};

/// A table with less than this part of a query's scanned rows is no reason to look for a merge.
const MIN_SCAN_FRACTION: f64 = 0.01;

/// An optimized query, with the figures of the plan that it has alone.
pub struct MergeableQuery {
    query: Query,
    estimator: Mutex<Estimator>,
    cost_model: CostModel,
    sites: Sites,
    cost: f64,
    minimum_bytes: u64,
    memory_bytes: u64,
    partial_group_bytes: f64,
    cached_tables: Vec<Arc<Table>>,
}

impl MergeableQuery {
    /// Returns `None` if the query scans no table.
    pub(crate) fn new(
        query: Query,
        estimator: Estimator,
        cost_model: CostModel,
        (plan, tables): &DistributedPlan,
    ) -> Option<Self> {
        let sites = Sites::find_sites(&query);
        let (cost, minimum_bytes) =
            (plan.estimated_cpu_ms as f64 * 1e6, plan.minimum_reservation_bytes + plan.fixed_memory_bytes);
        (!sites.scans.is_empty()).then_some(Self {
            query,
            estimator: estimator.into(),
            cost_model,
            sites,
            cost,
            minimum_bytes,
            memory_bytes: plan.estimated_memory_bytes,
            partial_group_bytes: estimate_partial_group_bytes(&plan.stages, &cost_model.shape),
            cached_tables: plan.list_cache_reads().iter().map(|read| tables[read.scan].clone()).collect(),
        })
    }

    /// Returns the same query with the figures of another plan.
    pub(crate) fn replace_plan(&self, plan: &DistributedPlan) -> Option<Self> {
        Self::new(self.query.clone(), self.lock_estimator().clone(), self.cost_model, plan)
    }

    /// Returns the query in the join order that lets its largest join run over the cache, if that is another order.
    pub(crate) fn advance_largest_join(&self) -> Option<Query> {
        self.sites.advance_largest_join(&self.query)
    }

    /// `reordered` comes from [`Self::advance_largest_join`].
    pub(crate) fn distribute_plan(
        &self,
        reordered: Option<&Query>,
        cost_model: &CostModel,
        cache: &mut CacheInputs,
    ) -> Result<DistributedPlan> {
        let estimator = self.lock_estimator().clone();
        distribute_query(reordered.unwrap_or(&self.query).clone(), estimator, cost_model, cache)
    }

    fn lock_estimator(&self) -> MutexGuard<'_, Estimator> {
        self.estimator.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Queries gain from a merge only if they have one of these keys in common.
    pub fn get_sharing_keys(&self) -> BTreeSet<u64> {
        let scans = self.sites.scans.iter().map(|site| &site.scan);
        let min_row_count = scans.clone().map(|scan| scan.size.row_count).sum::<f64>() * MIN_SCAN_FRACTION;
        scans
            .filter(|scan| scan.size.row_count >= min_row_count)
            .map(|scan| scan.table.hash_location())
            .collect()
    }
}

/// Chooses those of `units` that should run next, each with all its queries. Returns their indexes and, if there are
/// several, their plan, whose members are in that order.
pub async fn merge_queries(
    units: Vec<Vec<Arc<MergeableQuery>>>,
    shape: ClusterShape,
    options: MergeOptions,
    budget: &PlanningBudget,
) -> Result<(Vec<usize>, Option<PlannedQuery>)> {
    let runtime = Handle::current();
    let merging = budget.run_task(move || {
        let cost_model = CostModel { shape, ..units[0][0].cost_model };
        let batch = choice::choose_batch(&units, &cost_model, options, &runtime)?;
        if batch.unit_indexes.len() == 1 {
            return Ok((batch.unit_indexes, None));
        }
        let pass = pass::build_pass(&batch.shape, &batch.usages, options.is_forced, &cost_model, &runtime)?;
        let (source, schema) = (PlanSource::Pass(Box::new(pass.into())), Arc::new(Schema::empty()));
        let (plan, tables) = source.distribute_plan(&cost_model, &mut CacheInputs::default())?;
        let mut members = batch.unit_indexes.iter().flat_map(|index| &units[*index]);
        let cacheable = match members.any(|member| member.cost_model.cache_mode == CacheMode::Off) {
            true => None,
            false => CacheablePlan::new(source, cost_model, &plan, &schema),
        };
        Ok((batch.unit_indexes, Some(PlannedQuery { plan, tables, schema, mergeable: None, cacheable })))
    });
    merging.await.inspect(|_| budget.release_unused_bytes())
}
