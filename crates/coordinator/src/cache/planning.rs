//! Turns a cold plan into one that reads the cache, or into a wait for the fills that it needs first.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use plimsoll_protocol::Result;
use plimsoll_protocol::cache::plan::{CacheCandidate, CacheCoverage};
use plimsoll_protocol::control::ClusterShape;
use plimsoll_protocol::execution::QueryId;
use plimsoll_table::{CacheInput, Table};
use tokio::sync::SemaphorePermit;

use super::consultation::{Answer, Consultation};
use super::fills::FillPlanner;
use super::scan::{Scan, compute_saving};
use crate::ExecutablePlan;
use crate::cluster::Shared;
use crate::execution::PlanningOutcome;
use crate::scheduler::CacheAccess;

/// The CPU nanoseconds that an execution costs each of its workers, however few rows it has.
const EXECUTION_COST: f64 = 2e6;
/// A plan that would save less than this, beyond the cost of running on all workers, does not consult the cache.
const MIN_SAVING: f64 = 100e6;
const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The files of all plans that consult the cache at once. Each takes about 80 bytes.
pub const MAX_CONSULTED_FILE_COUNT: usize = 1 << 21;

type PlanWithCache = Arc<
    dyn Fn(Vec<Option<CacheCoverage>>, ClusterShape, u64) -> BoxFuture<'static, Result<ExecutablePlan>>
        + Send
        + Sync,
>;

/// What the planner keeps of a plan that could read the cache.
#[derive(Clone)]
pub struct CacheablePlan {
    pub candidates: Vec<(CacheCandidate, Arc<Table>)>,
    /// Whether every candidate is cached at its first use, whatever that costs.
    pub is_forced: bool,
    /// Its coverages are by candidate, and its last argument is [`CacheAccess::spill_quota_bytes`].
    pub plan_with_cache: PlanWithCache,
    pub plan_fill: FillPlanner,
}

/// What a plan is for.
#[derive(Debug)]
pub enum Requester {
    /// It may wait for fills. Only its first plan counts as a use.
    Query {
        query_id: QueryId,
        is_first_plan: bool,
    },
    /// A shared pass reads all its members' columns in all their files. It does not wait, but starts the fills that the
    /// next one will need, in the name of its leader, the first member.
    Group {
        member_ids: Vec<QueryId>,
    },
    Explain,
}

impl Requester {
    pub(super) fn get_query_ids(&self) -> &[QueryId] {
        match self {
            Self::Query { query_id, .. } => std::slice::from_ref(query_id),
            Self::Group { member_ids } => member_ids,
            Self::Explain => &[],
        }
    }
}

/// Like [`apply_cache`], for a `requester` that does not wait.
pub async fn apply_cached_rows(
    shared: &Arc<Shared>,
    requester: Requester,
    shape: ClusterShape,
    cold_plan: ExecutablePlan,
) -> ExecutablePlan {
    match apply_cache(shared, requester, shape, cold_plan).await {
        PlanningOutcome::Plan(plan) => plan,
        PlanningOutcome::Wait { .. } => unreachable!("only a query waits"),
    }
}

pub async fn apply_cache(
    shared: &Arc<Shared>,
    requester: Requester,
    shape: ClusterShape,
    mut cold_plan: ExecutablePlan,
) -> PlanningOutcome {
    let cacheable = cold_plan.cacheable.take().filter(|plan| {
        let saving: f64 = plan.candidates.iter().map(|(candidate, _)| compute_saving(candidate)).sum();
        plan.is_forced || saving >= MIN_SAVING + EXECUTION_COST * f64::from(shape.worker_count)
    });
    let Some(cacheable) = cacheable else { return PlanningOutcome::Plan(cold_plan) };
    let Some(access) = wait_for_access(shared, &requester).await else {
        return PlanningOutcome::Plan(cold_plan);
    };
    let CacheablePlan { candidates, is_forced, plan_with_cache, plan_fill } = cacheable;
    let _permit = reserve_file_lists(shared, &candidates).await;
    let consultation = Consultation { shared, requester, shape, access, is_forced, plan_fill };
    let answer_candidate = async |(candidate, table)| {
        let scan = open_scan(candidate, table).await?;
        Some((consultation.answer_scan(&scan).await, scan))
    };
    let (mut coverages, mut fills, mut uncached_layouts) = (Vec::new(), Vec::new(), Vec::new());
    for answer in join_all(candidates.into_iter().map(answer_candidate)).await {
        let mut coverage = None;
        match answer {
            Some((Answer::Covered(found), _)) => coverage = Some(found),
            Some((Answer::Filling { coverage: future_coverage, fill_ids, cost }, _)) => {
                fills.push((coverages.len(), fill_ids, cost));
                coverage = Some(future_coverage);
            }
            Some((Answer::Unjustified, scan)) => uncached_layouts.push(scan.layout.clone()),
            Some((Answer::Uncached, _)) | None => {}
        }
        coverages.push(coverage);
    }
    let cold_cpu_ms = cold_plan.plan.estimated_cpu_ms;
    let find_cheaper_plan = async |coverages: Vec<Option<CacheCoverage>>| {
        coverages.iter().find(|coverage| coverage.is_some())?;
        let plan = plan_with_cache(coverages, shape, consultation.access.spill_quota_bytes).await;
        plan.inspect_err(|error| tracing::warn!(%error, "cannot plan with the partition cache"))
            .ok()
            .filter(|plan| is_forced || plan.plan.estimated_cpu_ms < cold_cpu_ms)
    };
    if !fills.is_empty() {
        // The fills of one table may be of no use without those of another.
        let plan = if is_forced { None } else { find_cheaper_plan(coverages.clone()).await };
        let inputs = plan.iter().flat_map(|plan| &plan.plan.cached_inputs);
        let read_ids = HashSet::<_>::from_iter(
            inputs.flat_map(|input| &input.coverage.segments).map(|read| read.segment),
        );
        let (mut awaited_ids, mut fill_cost, mut unread_ids) = (Vec::new(), 0.0, Vec::new());
        for (index, fill_ids, cost) in fills {
            let segments = coverages[index].take().into_iter().flat_map(|coverage| coverage.segments);
            if is_forced || segments.map(|read| read.segment).any(|id| read_ids.contains(&id)) {
                awaited_ids.extend(fill_ids);
                fill_cost += cost;
            } else {
                unread_ids.extend(fill_ids);
            }
        }
        let query_id = consultation.requester.get_query_ids()[0];
        shared.update_state(|state, _| state.cache.sponsor_fills(query_id, &unread_ids));
        if !awaited_ids.is_empty() {
            let cpu_time = Duration::from_nanos(fill_cost as u64).min(Duration::from_millis(cold_cpu_ms));
            return PlanningOutcome::Wait { fill_ids: awaited_ids, cpu_time };
        }
    }
    let mut chosen = find_cheaper_plan(coverages).await.unwrap_or(cold_plan);
    shared.update_state(|state, now| {
        for read in chosen.plan.cached_inputs.iter().flat_map(|input| &input.coverage.segments) {
            if let Some(entry) = state.cache.directory.find_entry(read.segment) {
                (entry.last_use_time, entry.is_superseded) = (now, false);
            }
        }
    });
    chosen.cache_usage.ownership =
        chosen.plan.uses_partition_cache().then_some(consultation.access.ownership);
    chosen.cache_usage.uncached_layouts = uncached_layouts;
    PlanningOutcome::Plan(chosen)
}

/// First waits for the pieces that their best holders have yet to copy, so that no passing state causes a scan. If the workers have
/// changed since planning began, the cached plan suits none and is replaced, whereas a cold one might run once they return.
async fn wait_for_access(shared: &Shared, requester: &Requester) -> Option<CacheAccess> {
    loop {
        let (access, is_ready) = shared.update_state(|state, now| {
            let access = state.find_cache_access(requester.get_query_ids())?;
            Some((access, matches!(requester, Requester::Explain) || !state.is_handover_pending(now)))
        })?;
        if is_ready {
            return Some(access);
        }
        tokio::time::sleep(HANDOVER_POLL_INTERVAL).await;
    }
}

/// Waits until the other plans that consult the cache have few enough files. A plan of few files does not wait.
async fn reserve_file_lists<'a>(
    shared: &'a Shared,
    candidates: &[(CacheCandidate, Arc<Table>)],
) -> Option<SemaphorePermit<'a>> {
    let mut file_count = 0;
    for (candidate, table) in candidates {
        file_count += table.list_scan_files(&candidate.scan).await.ok()?.get_snapshot().get_file_count();
    }
    if file_count < MAX_CONSULTED_FILE_COUNT / 100 {
        return None;
    }
    shared.consulted_files.acquire_many(file_count.min(MAX_CONSULTED_FILE_COUNT) as u32).await.ok()
}

async fn open_scan(candidate: CacheCandidate, table: Arc<Table>) -> Option<Arc<Scan>> {
    let input = CacheInput::open_scan(table.clone(), &candidate.scan).await.ok()?;
    // It takes a fraction of a second for 300,000 files.
    tokio::task::spawn_blocking(move || {
        Scan::new(candidate, input, table.get_estimated_row_count()).map(Arc::new)
    })
    .await
    .ok()?
}
