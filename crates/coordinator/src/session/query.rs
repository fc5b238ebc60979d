//! Statements that read data: each is listed in `system.queries`, planned, and run on the workers.

use arrow::datatypes::SchemaRef;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use plimsoll_pgformat::{Parameter, Type, get_postgres_type};
use plimsoll_planner::{format_plan, get_result_schema, plan_query};
use plimsoll_protocol::result::{ResultSpec, ResultTarget};
use plimsoll_protocol::{Result, bail};

use super::command::{Command, Query, Statement};
use super::interrupt::run_with_observer;
use super::resolver::{Resolver, wrap_query};
use super::{Interrupt, Notice, Response, RowStream, Session};
use crate::{QueryHandle, QueryOutcome};

pub fn build_plan_rows(text: &str) -> Result<RowStream> {
    RowStream::from_text_columns(vec![("QUERY PLAN", text.lines().collect())])
}

/// One statement that has a query id.
pub struct Execution<'a> {
    pub session: &'a Session,
    pub handle: QueryHandle,
    pub resolver: Resolver<'a>,
    parameters: &'a [Parameter],
}

impl Session {
    /// Replaces each `Type::UNKNOWN` by the type that the parameter's context implies, or by `text`.
    pub async fn infer_parameter_types(&self, statement: &Statement, types: &mut [Type]) -> Result<()> {
        let Some(query) = statement.command.get_query().filter(|_| types.contains(&Type::UNKNOWN)) else {
            return Ok(());
        };
        let parameters: Vec<_> =
            types.iter().cloned().map(|value_type| Parameter { value_type, text: None }).collect();
        let tree = self.bind_query(query, &parameters, true)?;
        // A query that cannot be planned with placeholders may well be with values.
        let plan = Resolver::new(self)?.plan_statement(wrap_query(tree)).await;
        let inferred = plan.ok().and_then(|plan| plan.get_parameter_types().ok()).unwrap_or_default();
        for (value_type, number) in
            types.iter_mut().zip(1..).filter(|(value_type, _)| **value_type == Type::UNKNOWN)
        {
            *value_type = inferred
                .get(&format!("${number}"))
                .and_then(Option::as_ref)
                .map_or(Type::TEXT, get_postgres_type);
        }
        Ok(())
    }

    pub(super) async fn describe_query(&self, query: &Query, parameters: &[Parameter]) -> Result<SchemaRef> {
        let resolver = Resolver::new(self)?;
        let plan = resolver.plan_statement(wrap_query(self.bind_query(query, parameters, false)?)).await?;
        get_result_schema(&resolver.state, &plan)
    }

    pub(super) async fn execute_data_statement(
        &self,
        statement: &Statement,
        parameters: &[Parameter],
        interrupt: &Interrupt,
    ) -> Result<Response> {
        let handle = self.service.cluster.register_query(&self.identity.user_name, &statement.sql);
        self.send_notice(Notice::QueryStarted(handle.get_id()));
        let execution = Execution { session: self, handle, resolver: Resolver::new(self)?, parameters };
        let forward_interrupt = async { execution.handle.cancel(interrupt.wait_for_reason().await) };
        let response = run_with_observer(execution.run_command(&statement.command), forward_interrupt).await;
        execution.handle.finish(response.as_ref().map(drop));
        response
    }
}

impl Execution<'_> {
    async fn run_command(&self, command: &Command) -> Result<Response> {
        match command {
            Command::Query(query) => Ok(Response::Rows { rows: self.fetch_rows(query).await?, tag: None }),
            Command::CopyToClient { query, format } => {
                Ok(Response::Copy { rows: self.fetch_rows(query).await?, format: format.clone() })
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
        let tree = self.session.bind_query(query, self.parameters, false)?;
        self.run_cancellable(self.resolver.plan_statement(wrap_query(tree))).await
    }

    pub async fn fetch_rows(&self, query: &Query) -> Result<RowStream> {
        let outcome = self.run_plan(&self.plan_logically(query).await?, self.build_client_spec()).await?;
        let batches = self.session.service.store.read_result(outcome.manifest.clone()).await?;
        Ok(RowStream::new(outcome.manifest.schema.clone(), batches))
    }

    pub async fn run_plan(&self, plan: &LogicalPlan, spec: ResultSpec) -> Result<QueryOutcome> {
        let state: &SessionState = &self.resolver.state;
        let replan = |shape| async move { plan_query(state, plan.clone(), &shape).await };
        self.session.service.cluster.run_query(&self.handle, replan, spec).await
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
