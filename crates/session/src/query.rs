//! Statements that read or write data. Each is listed in `system.queries` and runs on the workers, unless the
//! coordinator can answer it alone.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::TableReference;
use datafusion::logical_expr::LogicalPlan;
use futures::StreamExt;
use plimsoll_coordinator::{ExecutablePlan, QueryHandle, QueryOutcome};
use plimsoll_pgformat::Parameter;
use plimsoll_planner::{PlannedQuery, format_plan, get_result_schema, plan_query};
use plimsoll_protocol::result::{ResultSpec, ResultTarget};
use plimsoll_protocol::{Result, bail};

use crate::command::{Command, Query, Statement};
use crate::interrupt::run_with_observer;
use crate::local::LOCAL_SHAPE;
use crate::namespace::SYSTEM_SCHEMA;
use crate::resolver::{Purpose, Resolver};
use crate::saved_result::find_whole_result;
use crate::{Interrupt, Notice, Response, RowStream, Session, pg_catalog};

pub fn build_plan_rows(text: &str) -> Result<RowStream> {
    RowStream::from_text_columns(vec![("QUERY PLAN", text.lines().collect())])
}

/// One statement that has a query id.
pub struct Execution<'a> {
    pub session: &'a Session,
    pub handle: &'a QueryHandle,
    pub resolver: Resolver<'a>,
    parameters: &'a [Parameter],
}

impl Session {
    pub(crate) async fn describe_query(&self, query: &Query, parameters: &[Parameter]) -> Result<SchemaRef> {
        let query = self.bind_query(query, parameters, false)?;
        if let Some(query_id) = find_whole_result(&query) {
            return Ok(self.read_manifest(query_id).await?.schema.clone());
        }
        let resolver = Resolver::new(self, Purpose::Describe)?;
        get_result_schema(&resolver.state, &resolver.plan_query(query).await?)
    }

    pub(crate) async fn execute_data_statement(
        &self,
        statement: &Statement,
        parameters: &[Parameter],
        interrupt: &Interrupt,
    ) -> Result<Response> {
        let local_outcome = match &statement.command {
            Command::Query(query) | Command::CopyToClient { query, .. } => {
                interrupt.run(self.answer_locally(query, parameters)).await
            }
            _ => Ok(None),
        };
        if let Ok(Some(rows)) = local_outcome {
            return Ok(build_response(&statement.command, rows));
        }
        let handle = self.service.cluster.register_query(&self.identity.user_name, &statement.sql);
        let response = async {
            local_outcome?;
            self.send_notice(Notice::QueryStarted(handle.get_id()));
            let resolver = Resolver::new(self, Purpose::Run(Some(handle.get_id())))?;
            let execution = Execution { session: self, handle: &handle, resolver, parameters };
            let forward_interrupt = async { handle.cancel(interrupt.wait_for_reason().await) };
            run_with_observer(execution.run_command(&statement.command), forward_interrupt).await
        }
        .await;
        self.service.record_query(handle.finish(response.as_ref().map(drop)));
        response
    }

    /// Returns `None` if the query needs the cluster. A query that succeeds here has no id and is not saved.
    async fn answer_locally(&self, query: &Query, parameters: &[Parameter]) -> Result<Option<RowStream>> {
        let query = self.bind_query(query, parameters, false)?;
        if let Some(query_id) = find_whole_result(&query) {
            return RowStream::read_result(&self.service.store, self.read_manifest(query_id).await?)
                .await
                .map(Some);
        }
        let is_local = |reference: &TableReference| {
            reference.schema() == Some(SYSTEM_SCHEMA) || pg_catalog::find_view_sql(reference).is_some()
        };
        if !query.references.iter().all(is_local) {
            return Ok(None);
        }
        let resolver = Resolver::new(self, Purpose::Run(None))?;
        let planned = plan_query(&resolver.state, resolver.plan_query(query).await?, &LOCAL_SHAPE).await?;
        self.service.local_executor.run_query(planned).await
    }
}

fn build_executable_plan(PlannedQuery { plan, tables, schema }: PlannedQuery) -> ExecutablePlan {
    let plan = Arc::new(plan);
    ExecutablePlan {
        plan: plan.clone(),
        schema,
        list_splits: Box::new(move |scan| {
            tables[scan as usize].list_splits(&plan.scans[scan as usize]).boxed()
        }),
        format_plan,
    }
}

fn build_response(command: &Command, rows: RowStream) -> Response {
    match command {
        Command::CopyToClient { format, .. } => Response::Copy { rows, format: format.clone() },
        _ => Response::Rows { rows, tag: None },
    }
}

impl Execution<'_> {
    async fn run_command(&self, command: &Command) -> Result<Response> {
        match command {
            Command::Query(query) if self.session.omits_saved_rows => {
                let outcome =
                    self.run_plan(&self.plan_logically(query).await?, self.build_client_spec()).await?;
                Ok(build_response(
                    command,
                    RowStream::from_batches(outcome.manifest.schema.clone(), Vec::new()),
                ))
            }
            Command::Query(query) | Command::CopyToClient { query, .. } => {
                Ok(build_response(command, self.fetch_rows(&self.plan_logically(query).await?).await?))
            }
            Command::Explain { query, is_analyzed } => {
                let rows = build_plan_rows(&self.explain_query(query, *is_analyzed).await?)?;
                Ok(Response::Rows { rows, tag: Some("EXPLAIN") })
            }
            _ => self.run_writing_command(command).await.map(Response::Done),
        }
    }

    /// Drops `work` if the statement is cancelled first. A commit must not run through this.
    pub async fn run_cancellable<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            reason = self.handle.wait_until_cancelled() => Err(reason),
            result = work => result,
        }
    }

    pub async fn plan_logically(&self, query: &Query) -> Result<LogicalPlan> {
        let query = self.session.bind_query(query, self.parameters, false)?;
        self.run_cancellable(self.resolver.plan_query(query)).await
    }

    pub async fn fetch_rows(&self, plan: &LogicalPlan) -> Result<RowStream> {
        let manifest = self.run_plan(plan, self.build_client_spec()).await?.manifest;
        RowStream::read_result(&self.session.service.store, manifest).await
    }

    pub async fn run_plan(&self, plan: &LogicalPlan, spec: ResultSpec) -> Result<QueryOutcome> {
        let state = &self.resolver.state;
        let replan =
            |shape| async move { plan_query(state, plan.clone(), &shape).await.map(build_executable_plan) };
        self.session.service.cluster.run_query(self.handle, replan, spec).await
    }

    fn build_client_spec(&self) -> ResultSpec {
        let quota_bytes = self.session.service.config.result_quota.as_u64();
        ResultSpec { target: ResultTarget::Client, column_names: Vec::new(), quota_bytes }
    }

    async fn explain_query(&self, query: &Query, is_analyzed: bool) -> Result<String> {
        let (plan, cluster) = (self.plan_logically(query).await?, &self.session.service.cluster);
        if !is_analyzed {
            let planning =
                async { plan_query(&self.resolver.state, plan, &cluster.get_shape().await?).await };
            return Ok(format_plan(&self.run_cancellable(planning).await?.plan, None));
        }
        let outcome = self.run_plan(&plan, self.build_client_spec()).await?;
        let Some(info) = cluster.find_query(self.handle.get_id()) else {
            bail!(Internal, "the query is not listed")
        };
        Ok(format!(
            "{}\nResult: {} rows, {}\nExecution Time: {} ms, of which {} ms queued; attempts: {}",
            format_plan(&outcome.plan, Some(&outcome.node_metrics)).trim_end(),
            outcome.manifest.get_row_count(),
            bytesize::ByteSize(outcome.manifest.get_byte_count()),
            info.elapsed_ms,
            info.statistics.queued_ms,
            info.statistics.attempt_count,
        ))
    }
}
