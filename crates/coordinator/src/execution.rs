//! The task of one query or group: it plans and lists splits as the scheduler directs, and publishes a query's result.

use std::any::Any;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use std::time::Duration;

use arrow::datatypes::SchemaRef;
use futures::future::BoxFuture;
use futures::stream::{BoxStream, Fuse, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use plimsoll_protocol::control::ClusterShape;
use plimsoll_protocol::execution::{ExecutionId, NodeMetrics, QueryId};
use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::plan::{QueryPlan, ScanId};
use plimsoll_protocol::result::ResultTarget;
use plimsoll_protocol::scan::Split;
use plimsoll_protocol::sharing::MergeOptions;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_store::{Manifest, SpanKind};
use tokio::sync::mpsc;

use crate::cache::{CacheablePlan, Requester, apply_cache, apply_cached_rows};
use crate::cluster::{Shared, State};
use crate::scheduler::{
    CacheUsage, Completion, Directive, MergeChoice, MergeRequest, Plan, SPLIT_BATCH_BYTES,
    SPLIT_BATCH_LENGTH, SPLIT_TIMER_INTERVAL, Submission, UnitId, measure_split,
};
use crate::{Cluster, QueryHandle};

/// Lists a scan's splits, without those in which the predicate cannot be true.
type ListSplits = Arc<dyn Fn(ScanId, Option<Expr>) -> BoxStream<'static, Result<Split>> + Send + Sync>;

/// What the coordinator needs from the planner, which it does not depend on.
#[derive(Clone)]
pub struct ExecutablePlan {
    pub plan: Arc<QueryPlan>,
    /// The names and engine types of the result's columns.
    pub schema: SchemaRef,
    pub list_splits: ListSplits,
    pub format_plan: FormatPlan,
    pub mergeable: Option<Arc<dyn MergeablePlan>>,
    pub cacheable: Option<CacheablePlan>,
    /// The coordinator sets it.
    pub cache_usage: CacheUsage,
}

/// Answers [`Directive::Plan`].
pub(crate) enum PlanningOutcome {
    Plan(ExecutablePlan),
    /// The arguments of [`crate::scheduler::Scheduler::await_fills`].
    Wait {
        fill_ids: Vec<QueryId>,
        cpu_time: Duration,
    },
}

/// Formats a plan for the member with the given index.
type FormatPlan = fn(&QueryPlan, usize, Option<&[Vec<NodeMetrics>]>) -> String;

/// What the planner keeps of a query in order to merge it with others.
pub trait MergeablePlan: Any + Send + Sync {
    fn get_sharing_keys(&self) -> BTreeSet<u64>;

    /// Chooses among `units`, each of which lists its queries.
    fn merge_units(
        &self,
        units: Vec<Vec<Arc<dyn MergeablePlan>>>,
        shape: ClusterShape,
        options: MergeOptions,
    ) -> BoxFuture<'static, Result<MergedPlan>>;
}

/// As [`MergeChoice`].
pub struct MergedPlan {
    pub unit_indexes: Vec<usize>,
    pub plan: Option<ExecutablePlan>,
}

pub struct QueryOutcome {
    pub manifest: Arc<Manifest>,
    /// The plan that ran, with its metrics.
    pub plan_text: Arc<str>,
}

type SplitStream = Fuse<BoxStream<'static, Result<Split>>>;

/// The outcome of an operation that a directive started.
enum Progress {
    Planned(ClusterShape, Result<PlanningOutcome>),
    Merged(MergeRequest, Result<MergedPlan>),
    Listed(ExecutionId, ScanId, Vec<Result<Split>>, SplitStream),
    SplitTimerExpired(ExecutionId, ScanId),
}

/// Follows the scheduler's directives for one query or group.
struct UnitTask<'a> {
    shared: &'a Arc<Shared>,
    unit_id: UnitId,
    planned: Option<ExecutablePlan>,
    listings: HashMap<(ExecutionId, ScanId), SplitStream>,
}

/// Dropping it ends the query in the scheduler, and makes sure that no unpublished result can appear later.
struct QueryTask<'a> {
    unit: UnitTask<'a>,
    query_id: QueryId,
    is_published: bool,
    /// Where the query's parts are, until its publication starts and a manifest may name them.
    discardable_target: Option<ResultTarget>,
}

impl Cluster {
    /// Returns the plan that `plan` would become with what the partition cache holds now.
    pub async fn apply_cached_rows(&self, plan: ExecutablePlan, shape: ClusterShape) -> ExecutablePlan {
        apply_cached_rows(&self.shared, Requester::Explain, shape, plan).await
    }

    /// Queues the query, runs it with retries, and publishes its result. Dropping the future cancels it.
    ///
    /// `replan` is called again if a plan no longer fits on the workers, and must then use the same files. Its second
    /// argument is the index of the snapshot. That rises after a file has changed, and the tables must then be listed again.
    pub async fn run_query<Planning: Future<Output = Result<ExecutablePlan>> + Send>(
        &self,
        handle: &QueryHandle,
        replan: impl Fn(ClusterShape, u32) -> Planning,
        submission: Submission,
    ) -> Result<QueryOutcome> {
        let query_id = handle.get_id();
        let (sender, directives) = mpsc::unbounded_channel();
        self.shared.update_state(|state, now| match handle.cancellation.get() {
            Some(error) => Err(error.clone()),
            None => {
                state.directives.insert(UnitId::Query(query_id), sender);
                state.scheduler.submit_query(query_id, submission.clone(), now);
                Ok(())
            }
        })?;
        let shared = &self.shared;
        let mut task = QueryTask {
            unit: UnitTask {
                shared,
                unit_id: UnitId::Query(query_id),
                planned: None,
                listings: HashMap::new(),
            },
            query_id,
            is_published: false,
            discardable_target: Some(submission.result.target),
        };
        // After a fill, only the plan's use of the cache is out of date.
        let (replan, last_cold_plan) = (&replan, &Mutex::new(None));
        let replan = |shape, snapshot_index| {
            let last_plan: Option<(_, ExecutablePlan)> = last_cold_plan.lock().take();
            let requester = Requester::Query { query_id, is_first_plan: last_plan.is_none() };
            let planning = match last_plan.filter(|(arguments, _)| *arguments == (shape, snapshot_index)) {
                Some((_, plan)) => std::future::ready(Ok(plan)).left_future(),
                None => replan(shape, snapshot_index).right_future(),
            };
            async move {
                let plan = planning.await?;
                *last_cold_plan.lock() =
                    plan.cacheable.is_some().then(|| ((shape, snapshot_index), plan.clone()));
                Ok(apply_cache(shared, requester, shape, plan).await)
            }
        };
        let Completion { attempt_id, parts, plan, member_index, node_metrics } =
            task.unit.execute_directives(directives, replan).await?;

        handle.begin_span(SpanKind::Publication);
        let planned = task.unit.planned.as_ref().expect("a completed query has a plan");
        let schema = planned.schema.clone();
        let plan_text =
            set_plan_text(shared, query_id, (planned.format_plan)(&plan, member_index, Some(&node_metrics)));
        task.discardable_target = None;
        let manifest = shared
            .store
            .publish(
                attempt_id,
                (&submission.user_name, handle.user_created_at),
                &submission.result,
                schema,
                parts,
            )
            .await?;
        task.is_published = true;
        Ok(QueryOutcome { manifest, plan_text })
    }
}

/// Spawns the task of a group or a fill.
pub(crate) fn spawn_unit_task(
    shared: &Arc<Shared>,
    state: &mut State,
    unit_id: UnitId,
    planned: Option<ExecutablePlan>,
    replan: impl Fn(ClusterShape, u32) -> std::future::Ready<Result<PlanningOutcome>> + Send + 'static,
) {
    let ((sender, directives), shared) = (mpsc::unbounded_channel(), shared.clone());
    state.directives.insert(unit_id, sender);
    tokio::spawn(async move {
        let mut task = UnitTask { shared: &shared, unit_id, planned, listings: HashMap::new() };

        _ = task.execute_directives(directives, replan).await;
        shared.update_state(|state, _| state.directives.remove(&task.unit_id));
    });
}

/// Waits only for the first split. An empty batch ends the list.
async fn read_split_batch(splits: &mut SplitStream) -> Vec<Result<Split>> {
    let (mut batch, mut byte_count, mut next) = (Vec::new(), 0, splits.next().await);
    while let Some(split) = next {
        byte_count += split.as_ref().map_or(0, measure_split);
        batch.push(split);
        let has_room = batch.len() < SPLIT_BATCH_LENGTH && byte_count < SPLIT_BATCH_BYTES;
        next = has_room.then(|| splits.next().now_or_never()).flatten().flatten();
    }
    batch
}

fn set_plan_text(shared: &Shared, query_id: QueryId, text: String) -> Arc<str> {
    let text = Arc::<str>::from(text);
    shared.update_state(|state, _| state.registry.set_plan_text(query_id, text.clone()));
    text
}

impl UnitTask<'_> {
    /// Returns when the scheduler has ended the unit.
    async fn execute_directives<Planning: Future<Output = Result<PlanningOutcome>> + Send>(
        &mut self,
        mut directives: mpsc::UnboundedReceiver<Directive>,
        replan: impl Fn(ClusterShape, u32) -> Planning,
    ) -> Result<Completion> {
        let mut operations = FuturesUnordered::<BoxFuture<Progress>>::new();
        // It holds at most one future.
        let mut planning = FuturesUnordered::<BoxFuture<Progress>>::new();
        loop {
            tokio::select! {
                Some(progress) = operations.next() => self.report_progress(progress),
                Some(progress) = planning.next() => self.report_progress(progress),
                Some(directive) = directives.recv() => operations.push(match directive {
                    Directive::Plan { shape, snapshot_index } => {
                        planning.clear();
                        let plan = replan(shape, snapshot_index);
                        planning.push(plan.map(move |plan| Progress::Planned(shape, plan)).boxed());
                        continue;
                    }
                    Directive::CancelPlanning => {
                        planning.clear();
                        continue;
                    }
                    Directive::Merge(request) => self.merge_units(request),
                    Directive::ListSplits(execution_id, scan, predicate) => self.list_splits(execution_id, scan, predicate),
                    Directive::StartSplitTimer(execution_id, scan) => tokio::time::sleep(SPLIT_TIMER_INTERVAL)
                        .map(move |()| Progress::SplitTimerExpired(execution_id, scan))
                        .boxed(),
                    Directive::End(outcome, _) => return outcome,
                    Directive::Dissolve => bail!(Cancelled, "the group has no members"),
                }),
            }
        }
    }

    /// A query that has ended since the request is left out of it.
    fn merge_units(&self, mut request: MergeRequest) -> BoxFuture<'static, Progress> {
        let plans: Vec<Vec<_>> = self.shared.update_state(|state, _| {
            let plans = &state.mergeable_plans;
            request.units.iter_mut().for_each(|(_, members)| members.retain(|id| plans.contains_key(id)));
            request
                .units
                .iter()
                .map(|(_, members)| members.iter().map(|id| plans[id].clone()).collect())
                .collect()
        });
        let merging = match plans[0].first().cloned() {
            Some(leader) => leader.merge_units(plans, request.shape, request.options),
            None => std::future::pending().boxed(),
        };
        let shared = self.shared.clone();
        Box::pin(async move {
            let mut merged = merging.await;
            if let Ok(merged) = &mut merged
                && let Some(plan) = merged.plan.take()
            {
                let member_ids = merged.unit_indexes.iter().flat_map(|index| &request.units[*index].1);
                let requester = Requester::Group { member_ids: member_ids.copied().collect() };
                merged.plan = Some(apply_cached_rows(&shared, requester, request.shape, plan).await);
            }
            Progress::Merged(request, merged)
        })
    }

    fn list_splits(
        &mut self,
        execution_id: ExecutionId,
        scan: ScanId,
        predicate: Option<Expr>,
    ) -> BoxFuture<'static, Progress> {
        let planned = self.planned.as_ref().expect("a running query has a plan");
        let listing = self.listings.remove(&(execution_id, scan));
        let mut splits = listing.unwrap_or_else(|| (planned.list_splits)(scan, predicate).fuse());
        Box::pin(async move {
            let batch = read_split_batch(&mut splits).await;
            Progress::Listed(execution_id, scan, batch, splits)
        })
    }

    fn submit_plan(&mut self, shape: ClusterShape, planned: Result<PlanningOutcome>) {
        let UnitId::Query(query_id) = self.unit_id else { unreachable!("a group is never planned again") };
        let planned = match planned {
            Ok(PlanningOutcome::Plan(planned)) => planned,
            Ok(PlanningOutcome::Wait { fill_ids, cpu_time }) => {
                return self.shared.update_state(|state, now| {
                    state.scheduler.await_fills(query_id, shape, fill_ids, cpu_time, now)
                });
            }
            Err(error) => {
                return self
                    .shared
                    .update_state(|state, now| state.scheduler.fail_planning(query_id, shape, error, now));
            }
        };
        let keys = planned.mergeable.iter().flat_map(|plan| plan.get_sharing_keys()).collect();
        let plan =
            Plan { cache: planned.cache_usage.clone(), ..Plan::new(planned.plan.clone(), shape, keys) };
        let is_accepted = self.shared.update_state(|state, now| {
            let is_accepted = state.scheduler.submit_plan(query_id, plan, now);
            let mergeable = planned.mergeable.clone().filter(|_| is_accepted);
            state.mergeable_plans.extend(mergeable.map(|plan| (query_id, plan)));
            is_accepted
        });
        if is_accepted {
            set_plan_text(self.shared, query_id, (planned.format_plan)(&planned.plan, 0, None));
            self.planned = Some(planned);
        }
    }

    fn report_progress(&mut self, progress: Progress) {
        match progress {
            Progress::Planned(shape, planned) => self.submit_plan(shape, planned),
            Progress::Merged(request, merged) => {
                let MergedPlan { unit_indexes, plan: planned } = merged.unwrap_or_else(|error| {
                    tracing::warn!(unit_id = ?self.unit_id, %error, "cannot merge queries");
                    MergedPlan { unit_indexes: vec![0], plan: None }
                });
                let choice = MergeChoice {
                    unit_indexes,
                    plan: planned.as_ref().map(|planned| planned.plan.clone()),
                    cache: planned.as_ref().map(|planned| planned.cache_usage.clone()).unwrap_or_default(),
                };
                self.shared.update_state(|state, now| {
                    if state.scheduler.submit_merge(&request, choice, now) {
                        let replan = |_, _| {
                            std::future::ready(Err(error!(Internal, "a group is never planned again")))
                        };
                        spawn_unit_task(self.shared, state, UnitId::Group(request.group_id), planned, replan);
                    }
                });
            }
            Progress::Listed(execution_id, scan, batch, listing) => {
                self.listings.insert((execution_id, scan), listing);
                let splits = batch.into_iter().collect();
                self.shared
                    .update_state(|state, now| state.scheduler.add_splits(execution_id, scan, splits, now));
            }
            Progress::SplitTimerExpired(execution_id, scan) => {
                self.shared
                    .update_state(|state, now| state.scheduler.handle_split_timer(execution_id, scan, now));
            }
        }
    }
}

impl Drop for QueryTask<'_> {
    fn drop(&mut self) {
        let (query_id, shared) = (self.query_id, self.unit.shared);
        let needs_tombstone = self.unit.planned.is_some() && !self.is_published;
        shared.update_state(|state, now| {
            state.directives.remove(&self.unit.unit_id);
            state.mergeable_plans.remove(&query_id);
            state.scheduler.abort_query(query_id, error!(Cancelled, "the query was abandoned"), now);
        });
        if let Some(target) = self.discardable_target.filter(|_| needs_tombstone) {
            let store = shared.store.clone();
            tokio::spawn(async move {
                if let Err(error) = store.discard_query(target, query_id).await {
                    tracing::warn!(%query_id, %error, "cannot delete the parts of a query");
                }
            });
        }
        if needs_tombstone {
            let store = shared.store.clone();
            tokio::spawn(async move {
                if let Err(error) = store.write_tombstone(query_id).await {
                    tracing::warn!(%query_id, %error, "cannot record that a query has no result");
                }
            });
        }
    }
}
