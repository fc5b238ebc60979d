//! Statements that read or write data. Each is listed in `system.queries` and runs on the workers, unless the
//! coordinator can answer it alone.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use arrow::datatypes::SchemaRef;
use datafusion::logical_expr::LogicalPlan;
use futures::FutureExt;
use plimsoll_coordinator::{QueryHandle, QueryOutcome, SharingMode, Submission, limit_plan_width};
use plimsoll_pgformat::{Parameter, get_postgres_type};
use plimsoll_planner::{
    format_plan, freeze_query, get_planning_budget, get_result_schema, has_recursion, plan_local_query,
    plan_query, reopen_tables, run_planning_task,
};
use plimsoll_protocol::control::ClusterShape;
use plimsoll_protocol::result::{ResultSpec, ResultTarget};
use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_store::SpanKind;

use crate::binding::{BindingMode, BoundQuery};
use crate::command::{Command, Query, Statement};
use crate::local::LOCAL_SHAPE;
use crate::maintenance::ListedState;
use crate::parser::parse_query;
use crate::plans::build_executable_plan;
use crate::resolver::{Purpose, Resolver};
use crate::rows::has_numeric_column;
use crate::timeline::format_timeline;
use crate::widening::Widening;
use crate::{Interrupt, Notice, Response, RowStream, Session, pg_catalog};

/// The fraction of the sessions' pool that results which are not saved must leave free.
const LOCAL_RESULT_HEADROOM: f64 = 0.5;

pub fn build_plan_rows(text: &str) -> Result<RowStream> {
    RowStream::from_text_columns(vec![("QUERY PLAN", text.lines().collect())])
}

/// One statement that has a query id.
pub struct Execution<'a> {
    pub session: &'a Session,
    pub handle: &'a QueryHandle,
    pub resolver: Resolver<'a>,
    pub parameters: &'a [Parameter],
}

enum Route {
    /// The coordinator has answered the query.
    Local(RowStream),
    /// Holds the statement's query if it is already bound.
    Cluster(Option<Box<BoundQuery>>),
}

impl Session {
    pub(crate) async fn describe_query(&self, query: &Query, parameters: &[Parameter]) -> Result<SchemaRef> {
        let resolver = Resolver::new(self, Purpose::Describe)?;
        let query = resolver.bind_sql(&query.sql, parameters, BindingMode::Description).await?;
        if let Some(query_id) = query.whole_result_id {
            return Ok(self.read_manifest(query_id).await?.schema.clone());
        }
        get_result_schema(&resolver.state, &resolver.plan_query(query).await?).await
    }

    /// Returns a query of the names and types of the columns of `query`.
    pub(crate) async fn build_column_query(&self, query: &Query) -> Result<Query> {
        let schema = self.describe_query(query, &[]).await?;
        let rows = schema.fields().iter().enumerate().map(|(index, field)| {
            let type_id = get_postgres_type(field.data_type()).oid();
            format!("({index}, '{}', {type_id})", field.name().replace('\'', "''"))
        });
        parse_query(&format!(
            "SELECT column_name, format_type(type_id, -1) AS column_type FROM (VALUES {}) AS v (column_index, column_name, type_id) \
             ORDER BY column_index",
            Vec::from_iter(rows).join(", ")
        ))
    }

    pub(crate) async fn run_data_statement(
        &self,
        statement: &Statement,
        parameters: &[Parameter],
        interrupt: &Interrupt,
        widening: &Arc<Widening>,
    ) -> Result<Response> {
        let create_resolver = || Resolver::with_widening(self, Purpose::Run(None), widening.clone());
        let mut resolver = create_resolver()?;
        let route = match &statement.command {
            Command::Query(query) | Command::CopyToClient { query, .. } => {
                interrupt.run(self.route_query(&resolver, query, parameters)).await
            }
            _ => Ok(Route::Cluster(None)),
        };
        if let Ok(Route::Local(rows)) = route {
            return Ok(build_response(&statement.command, rows));
        }
        let handle = self.service.cluster.register_query(
            &self.identity.user_name,
            self.identity.created_at,
            &statement.sql,
        );
        let mut response = async {
            let bound = if let Route::Cluster(bound) = route? { bound } else { None };
            if bound.is_none() {
                // An attempt on the coordinator holds memory, and system tables that may be too large for a worker's plan.
                resolver = create_resolver()?;
            }
            if !matches!(statement.command, Command::WriteBufferedRows(_)) {
                self.send_notice(Notice::QueryStarted(handle.get_id()));
                *self.audit.query_id.lock() = Some(handle.get_id());
            }
            resolver.set_query_id(handle.get_id());
            let execution = Execution { session: self, handle: &handle, resolver, parameters };
            // The scheduler must get the reason before `run_command` is dropped, so this is polled first.
            let forward_cancellation = async {
                tokio::select! {
                    reason = interrupt.wait_for_reason() => handle.cancel(reason),
                    reason = handle.wait_until_cancelled() => interrupt.trigger(reason),
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                never = forward_cancellation => never,
                response = interrupt.run(execution.run_with_retry(&statement.command, bound)) => response,
            }
        }
        .await;
        let (query_id, info) = (handle.get_id(), handle.finish(response.as_ref().map(drop)));
        if let Ok(Response::Rows { rows, .. } | Response::Copy { rows, .. }) = &mut response
            && !self.omits_saved_rows
        {
            rows.delivery_guard = self.service.begin_delivery(query_id, SpanKind::Delivery);
            // The delivery decides the outcome, so its guard saves the record.
            if rows.delivery_guard.is_some() {
                return response;
            }
        }
        self.service.record_query(info);
        if response.is_ok() {
            self.service.update_listed_query(query_id, ListedState::Ended).await;
        }
        response
    }

    /// A query that the coordinator answers has no id and is not saved.
    async fn route_query(
        &self,
        resolver: &Resolver<'_>,
        query: &Query,
        parameters: &[Parameter],
    ) -> Result<Route> {
        let query = resolver.bind_sql(&query.sql, parameters, BindingMode::Query).await?;
        if let Some(query_id) = query.whole_result_id {
            let manifest = self.read_manifest(query_id).await?;
            let delivery_guard = self.service.begin_delivery(query_id, SpanKind::Verification);
            if delivery_guard.is_some() {
                self.service.withdraw_record(query_id).await;
            }
            let result_read =
                delivery_guard.is_none().then(|| self.service.begin_result_read(&self.identity, query_id));
            let mut rows = RowStream::read_result(&self.service, manifest).await?;
            rows.result_read = result_read.map(Arc::new);
            rows.delivery_guard = delivery_guard.inspect(|guard| guard.end_verification());
            return rows.charge_account(&self.account).map(Route::Local);
        }
        if !query.references.iter().all(pg_catalog::is_builtin_relation) {
            return Ok(Route::Cluster(Some(Box::new(query))));
        }
        let plan = match resolver.plan_query(query).await {
            Err(error) if error.kind == ErrorKind::LimitExceeded => return Ok(Route::Cluster(None)),
            plan => plan?,
        };
        if has_recursion(&resolver.state) {
            return Ok(Route::Cluster(None));
        }
        let planned = plan_local_query(&resolver.state, plan, &LOCAL_SHAPE).await?;
        let rows = self.service.local_executor.run_query(planned).await?;
        // Rows for which the session has no memory are computed again on the cluster, which saves them.
        let rows = rows.and_then(|rows| rows.charge_account(&self.account).ok());
        Ok(rows
            .filter(|_| self.account.check_headroom(LOCAL_RESULT_HEADROOM).is_ok())
            .map_or(Route::Cluster(None), Route::Local))
    }
}

fn build_response(command: &Command, rows: RowStream) -> Response {
    match command {
        Command::CopyToClient { format, .. } => Response::Copy { rows, format: format.clone() },
        _ => Response::Rows { rows, tag: None },
    }
}

impl Execution<'_> {
    /// Large statements that are planned together can each hold a part of the memory that they need. One that gives up
    /// has not run yet, so it starts again and waits for its memory while it holds none.
    async fn run_with_retry(
        mut self,
        command: &Command,
        mut bound: Option<Box<BoundQuery>>,
    ) -> Result<Response> {
        let outcome = self.run_command(command, bound.take()).await;
        if outcome.is_ok() || !get_planning_budget(&self.resolver.state).has_starved() {
            return outcome;
        }
        self.resolver =
            Resolver::with_widening(self.session, Purpose::Run(None), self.resolver.widening.clone())?;
        self.resolver.set_query_id(self.handle.get_id());
        get_planning_budget(&self.resolver.state).reserve_ahead(usize::MAX).await?;
        Box::pin(self.run_command(command, None)).await
    }

    async fn run_command(&self, command: &Command, bound: Option<Box<BoundQuery>>) -> Result<Response> {
        match command {
            Command::Query(query) | Command::CopyToClient { query, .. } => {
                let plan = match bound {
                    Some(bound) => self.resolver.plan_query(*bound).await?,
                    None => self.plan_logically(query).await?,
                };
                // The values of a `numeric` decide its type in Arrow.
                let rows = if self.session.omits_saved_rows && !has_numeric_column(plan.schema().as_arrow()) {
                    let manifest = self.run_plan(&plan, self.build_client_spec()).await?.manifest;
                    RowStream::from_batches(manifest.schema.clone(), Vec::new())
                } else {
                    self.fetch_rows(&plan).await?
                };
                Ok(build_response(command, rows.charge_account(&self.session.account)?))
            }
            Command::Explain { query, is_analyzed } => {
                let rows = build_plan_rows(&self.explain_query(query, *is_analyzed).await?)?;
                Ok(Response::Rows {
                    rows: rows.charge_account(&self.session.account)?,
                    tag: Some("EXPLAIN".into()),
                })
            }
            _ => {
                self.session.service.register_writing_query(self.handle.get_id());
                Box::pin(self.run_writing_command(command)).await
            }
        }
    }

    pub async fn plan_logically(&self, query: &Query) -> Result<Arc<LogicalPlan>> {
        self.resolver.plan_query(self.bind_query(query).await?).await
    }

    pub async fn bind_query(&self, query: &Query) -> Result<BoundQuery> {
        self.resolver.bind_sql(&query.sql, self.parameters, BindingMode::Query).await
    }

    pub async fn describe_plan(&self, plan: &Arc<LogicalPlan>) -> Result<SchemaRef> {
        get_result_schema(&self.resolver.state, plan).await
    }

    pub async fn fetch_rows(&self, plan: &Arc<LogicalPlan>) -> Result<RowStream> {
        let manifest = self.run_plan(plan, self.build_client_spec()).await?.manifest;
        self.handle.begin_span(SpanKind::Verification);
        RowStream::read_result(&self.session.service, manifest).await
    }

    pub async fn run_plan(&self, plan: &Arc<LogicalPlan>, spec: ResultSpec) -> Result<QueryOutcome> {
        if self.resolver.reads_with_owner_rights.load(Ordering::Relaxed) {
            self.handle.restrict_statistics();
        }
        let _charges = if has_recursion(&self.resolver.state) {
            Box::pin(self.run_recursions(plan)).await?
        } else {
            vec![]
        };
        self.run_attempts(self.handle, plan, spec).await
    }

    /// Runs `plan`, whose recursive CTEs have their rows, as the query of `handle`.
    pub async fn run_attempts(
        &self,
        handle: &QueryHandle,
        plan: &Arc<LogicalPlan>,
        spec: ResultSpec,
    ) -> Result<QueryOutcome> {
        let state = &self.resolver.state;
        let min_worker_count = self.session.get_settings().get_min_planned_worker_count();
        let opened_snapshot_index = &AtomicU32::new(0);
        let replan = |shape: ClusterShape, snapshot_index: u32| async move {
            if snapshot_index != opened_snapshot_index.load(Ordering::Relaxed) {
                reopen_tables(state, plan.clone()).await?;
                opened_snapshot_index.store(snapshot_index, Ordering::Relaxed);
            }
            let planned_shape =
                ClusterShape { worker_count: shape.worker_count.max(min_worker_count), ..shape };
            let (mut planned, budget) =
                (plan_query(state, plan.clone(), &planned_shape).await?, get_planning_budget(state));
            if planned_shape != shape {
                limit_plan_width(&mut planned.plan, shape.worker_count);
                planned.cacheable = None;
            }
            Ok(build_executable_plan(
                planned,
                &self.session.service.memory.statements,
                Arc::unwrap_or_clone(budget),
            ))
        };
        // The first plan fixes the query's files, but the scheduler asks for none until a worker is usable.
        if !matches!(self.session.service.cluster.get_shape().now_or_never(), Some(Ok(_))) {
            freeze_query(state, plan.clone()).await?;
        }
        let Session { service, identity, .. } = self.session;
        let mut permit =
            service.role_queue.enqueue_query(&service.store.get_cached_catalog(), &identity.user_name);
        if let Some(permit) = permit.as_mut().filter(|permit| permit.admission.is_empty()) {
            freeze_query(state, plan.clone()).await?;
            handle.begin_span(SpanKind::Queueing);
            _ = (&mut permit.admission).await;
        }
        let submission = Submission {
            user_name: self.session.identity.user_name.clone(),
            session_id: self.session.id,
            user_priority: self.session.get_settings().get_priority(),
            result: spec,
            // The other members would see the group's estimates and figures, which depend on the rows that a view hides.
            sharing: match self.resolver.reads_with_owner_rights.load(Ordering::Relaxed) {
                true => SharingMode::Off,
                false => self.session.get_settings().get_sharing_mode(),
            },
        };
        let outcome = service.cluster.run_query(handle, replan, submission).await;
        outcome.map_err(|error| self.resolver.redact_error(error))
    }

    pub fn build_client_spec(&self) -> ResultSpec {
        let quota_bytes = self.session.service.config.result_quota.as_u64();
        ResultSpec {
            target: ResultTarget::Client,
            column_names: Vec::new(),
            quota_bytes,
            constraints: Vec::new(),
            data_files: None,
        }
    }

    async fn explain_query(&self, query: &Query, is_analyzed: bool) -> Result<String> {
        let (plan, cluster) = (self.plan_logically(query).await?, &self.session.service.cluster);
        self.resolver.authorize_explanation()?;
        if !is_analyzed {
            let (state, shape) = (&self.resolver.state, cluster.get_shape().await?);
            let planned = build_executable_plan(
                plan_query(state, plan, &shape).await?,
                &self.session.service.memory.statements,
                Arc::unwrap_or_clone(get_planning_budget(state)),
            );
            let planned = cluster.apply_cached_rows(planned, shape).await;
            let format = move |_: &_, _: &_| Ok(format_plan(&planned.plan, 0, None));
            return run_planning_task(&self.resolver.state, format).await;
        }
        let outcome = self.run_plan(&plan, self.build_client_spec()).await?;
        let Some(info) = cluster.find_query(self.handle.get_id()) else {
            bail!(Internal, "the query is not listed")
        };
        Ok(format!(
            "{}\n{}\nResult: {} rows, {}\nExecution Time: {} ms, of which {} ms queued; attempts: {}",
            outcome.plan_text.trim_end(),
            format_timeline(&info.record.timeline),
            outcome.manifest.get_row_count(),
            bytesize::ByteSize(outcome.manifest.get_byte_count()),
            info.record.elapsed_ms,
            info.record.statistics.queued_ms,
            info.record.statistics.attempt_count,
        ))
    }
}
