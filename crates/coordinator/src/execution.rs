//! The task of one query: it plans and lists splits as the scheduler directs, and publishes the result.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use futures::future::BoxFuture;
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use plimsoll_protocol::control::ClusterShape;
use plimsoll_protocol::execution::{ExecutionId, NodeMetrics, QueryId};
use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::plan::{QueryPlan, ScanId};
use plimsoll_protocol::scan::Split;
use plimsoll_protocol::{Result, error};
use plimsoll_store::{Manifest, SpanKind};
use tokio::sync::mpsc;

use crate::cluster::Shared;
use crate::scheduler::{Completion, Directive, SPLIT_BATCH_LENGTH, SPREAD_DURATION, Submission};
use crate::{Cluster, QueryHandle};

/// Lists a scan's splits, without those in which the predicate cannot be true.
type ListSplits = Box<dyn Fn(ScanId, Option<Expr>) -> BoxStream<'static, Result<Split>> + Send + Sync>;

/// What the coordinator needs from the planner, which it does not depend on.
pub struct ExecutablePlan {
    pub plan: Arc<QueryPlan>,
    /// The names and engine types of the result's columns.
    pub schema: SchemaRef,
    pub list_splits: ListSplits,
    pub format_plan: fn(&QueryPlan, Option<&[Vec<NodeMetrics>]>) -> String,
}

pub struct QueryOutcome {
    pub manifest: Arc<Manifest>,
    pub plan: Arc<QueryPlan>,
    /// By stage, over all partitions.
    pub node_metrics: Vec<Vec<NodeMetrics>>,
}

type SplitBatches = BoxStream<'static, Vec<Result<Split>>>;

/// The outcome of an operation that a directive started.
enum Progress {
    Planned(Result<ExecutablePlan>),
    Listed(ExecutionId, ScanId, Vec<Result<Split>>, SplitBatches),
    SpreadTimerExpired(ExecutionId, ScanId),
}

/// Dropping it ends the query in the scheduler, and makes sure that no unpublished result can appear later.
struct Execution<'a> {
    shared: &'a Arc<Shared>,
    query_id: QueryId,
    planned: Option<ExecutablePlan>,
    listings: HashMap<(ExecutionId, ScanId), SplitBatches>,
    is_published: bool,
}

impl Cluster {
    /// Queues the query, runs it with retries, and publishes its result. Dropping the future cancels it.
    ///
    /// `replan` is called again, and must then use the same tables, if a plan no longer fits on the workers.
    pub async fn run_query<Planning: Future<Output = Result<ExecutablePlan>> + Send>(
        &self,
        handle: &QueryHandle,
        replan: impl Fn(ClusterShape) -> Planning,
        submission: Submission,
    ) -> Result<QueryOutcome> {
        let query_id = handle.get_id();
        let (sender, directives) = mpsc::unbounded_channel();
        self.shared.update_state(|state, now| match handle.cancellation.get() {
            Some(error) => Err(error.clone()),
            None => {
                state.directives.insert(query_id, sender);
                state.scheduler.submit_query(query_id, submission.clone(), now);
                Ok(())
            }
        })?;
        let (shared, listings) = (&self.shared, HashMap::new());
        let mut execution = Execution { shared, query_id, planned: None, listings, is_published: false };
        let Completion { attempt_id, parts, node_metrics } =
            execution.execute_directives(directives, replan).await?;

        handle.begin_span(SpanKind::Publication);
        let planned = execution.planned.as_ref().expect("a completed query has a plan");
        let (plan, schema) = (planned.plan.clone(), planned.schema.clone());
        execution.set_plan_text(Some(&node_metrics));
        let manifest = shared
            .store
            .publish(attempt_id, &submission.user_name, &submission.result, schema, parts)
            .await?;
        execution.is_published = true;
        Ok(QueryOutcome { manifest, plan, node_metrics })
    }
}

impl Execution<'_> {
    /// Follows the scheduler's directives until it ends the query.
    async fn execute_directives<Planning: Future<Output = Result<ExecutablePlan>> + Send>(
        &mut self,
        mut directives: mpsc::UnboundedReceiver<Directive>,
        replan: impl Fn(ClusterShape) -> Planning,
    ) -> Result<Completion> {
        let mut operations = FuturesUnordered::<BoxFuture<Progress>>::new();
        loop {
            tokio::select! {
                Some(progress) = operations.next() => self.report_progress(progress)?,
                Some(directive) = directives.recv() => operations.push(match directive {
                    Directive::Plan(shape) => replan(shape).map(Progress::Planned).boxed(),
                    Directive::ListSplits(execution_id, scan, predicate) => self.list_splits(execution_id, scan, predicate),
                    Directive::StartSpreadTimer(execution_id, scan) => tokio::time::sleep(SPREAD_DURATION)
                        .map(move |()| Progress::SpreadTimerExpired(execution_id, scan))
                        .boxed(),
                    Directive::End(outcome, _) => return outcome,
                }),
            }
        }
    }

    fn list_splits(
        &mut self,
        execution_id: ExecutionId,
        scan: ScanId,
        predicate: Option<Expr>,
    ) -> BoxFuture<'static, Progress> {
        let planned = self.planned.as_ref().expect("a running query has a plan");
        let mut batches = self.listings.remove(&(execution_id, scan)).unwrap_or_else(|| {
            let splits = (planned.list_splits)(scan, predicate);
            splits.ready_chunks(SPLIT_BATCH_LENGTH).boxed()
        });
        Box::pin(async move {
            let batch = batches.next().await.unwrap_or_default();
            Progress::Listed(execution_id, scan, batch, batches)
        })
    }

    fn report_progress(&mut self, progress: Progress) -> Result<()> {
        match progress {
            Progress::Planned(planned) => {
                let plan = self.planned.insert(planned?).plan.clone();
                self.shared.update_state(|state, now| state.scheduler.submit_plan(self.query_id, plan, now));
                self.set_plan_text(None);
            }
            Progress::Listed(execution_id, scan, batch, batches) => {
                self.listings.insert((execution_id, scan), batches);
                let splits = batch.into_iter().collect();
                self.shared
                    .update_state(|state, now| state.scheduler.add_splits(execution_id, scan, splits, now));
            }
            Progress::SpreadTimerExpired(execution_id, scan) => {
                self.shared.update_state(|state, now| state.scheduler.end_spreading(execution_id, scan, now));
            }
        }
        Ok(())
    }

    fn set_plan_text(&self, metrics: Option<&[Vec<NodeMetrics>]>) {
        let planned = self.planned.as_ref().expect("the query has a plan");
        let text = (planned.format_plan)(&planned.plan, metrics).into();
        self.shared.update_state(|state, _| state.registry.set_plan_text(self.query_id, text));
    }
}

impl Drop for Execution<'_> {
    fn drop(&mut self) {
        let query_id = self.query_id;
        self.shared.update_state(|state, now| {
            state.directives.remove(&query_id);
            state.scheduler.abort_query(query_id, error!(Cancelled, "the query was abandoned"), now);
        });
        if !self.is_published && self.planned.is_some() {
            let store = self.shared.store.clone();
            tokio::spawn(async move {
                if let Err(error) = store.write_tombstone(query_id).await {
                    tracing::warn!(%query_id, %error, "cannot record that a query has no result");
                }
            });
        }
    }
}
