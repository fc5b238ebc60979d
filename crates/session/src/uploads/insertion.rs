//! `INSERT`, and its `RETURNING`.

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, VisitMut, VisitorMut};
use futures::StreamExt;
use futures::stream::BoxStream;
use plimsoll_page::Batch;
use plimsoll_pgformat::Parameter;
use plimsoll_planner::{get_result_schema, has_set_call, normalize_name, plan_local_query};
use plimsoll_protocol::{Result, bail};
use plimsoll_store::{Column, DataFiles};

use super::WriteTarget;
use crate::binding::{BindingMode, BoundQuery};
use crate::command::{Insertion, Query};
use crate::local::LOCAL_SHAPE;
use crate::query::Execution;
use crate::resolver::{Purpose, Resolver};
use crate::{Response, RowStream, Session};

/// In the schema `system`, the table of an `INSERT`'s new files. It exists only for the query of its `RETURNING`.
pub const INSERTED_ROWS_NAME: &str = "inserted rows";

/// An element of an array can have eight times the size of its text, so more may exceed the 1 MiB of a worker's plan.
const MAX_DISTRIBUTED_PARAMETER_BYTES: usize = 128 << 10;

pub fn format_insert_tag(row_count: u64) -> String {
    format!("INSERT 0 {row_count}")
}

/// Shortens `schema.table.column` in `RETURNING`, whose rows have the table's name only as an alias.
struct SchemaRemover<'a> {
    qualifier: [&'a str; 2],
    /// A subquery is left unchanged, since it can have another table of the same name.
    query_depth: usize,
}

impl VisitorMut for SchemaRemover<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.query_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.query_depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        if let ast::Expr::CompoundIdentifier(parts) = expr
            && self.query_depth == 1
            && parts.len() > 2
            && parts[..2].iter().map(normalize_name).eq(self.qualifier)
        {
            parts.remove(0);
        }
        ControlFlow::Continue(())
    }
}

/// Fails unless each output row of `plan` is computed from one inserted row.
fn check_returning_plan(plan: &LogicalPlan) -> Result<()> {
    match plan {
        LogicalPlan::Aggregate(_) => bail!(Grouping, "aggregate functions are not allowed in RETURNING"),
        LogicalPlan::Window(_) => bail!(Windowing, "window functions are not allowed in RETURNING"),
        LogicalPlan::Projection(projection) if projection.expr.iter().any(has_set_call) => {
            bail!(Unsupported, "set-returning functions are not allowed in RETURNING")
        }
        _ => plan.inputs().into_iter().take(1).try_for_each(check_returning_plan),
    }
}

impl Session {
    /// Returns the rows of `insertion`, with all columns of the table, unless only the workers can compute them.
    pub(super) async fn compute_values<'a>(
        &self,
        resolver: &Resolver<'_>,
        insertion: &'a Insertion,
        target: &'a Arc<WriteTarget>,
        parameters: &'a [Parameter],
    ) -> Result<Option<BoxStream<'a, Result<Batch>>>> {
        if let Some(rows) = &insertion.literal_rows
            && let Some(batches) = rows.convert_rows(resolver, target, parameters).await?
        {
            return Ok(Some(batches));
        }
        let parameter_bytes: usize = parameters.iter().flat_map(|value| &value.text).map(String::len).sum();
        if !insertion.is_values_list && parameter_bytes <= MAX_DISTRIBUTED_PARAMETER_BYTES {
            return Ok(None);
        }
        let query = resolver.bind_sql(&insertion.query.sql, parameters, BindingMode::Query).await?;
        if !query.references.is_empty() {
            return Ok(None);
        }
        let plan = target.plan_rows(resolver, query).await?;
        if plimsoll_planner::has_recursion(&resolver.state) {
            return Ok(None);
        }
        let planned = plan_local_query(&resolver.state, plan, &LOCAL_SHAPE).await?;
        let rows = self.service.local_executor.run_query(planned).await?;
        let check_rows = |batch: Result<RecordBatch>| {
            target.check_rows(batch?.columns().to_vec()).map_err(|(_, error)| error)
        };
        Ok(rows.map(|rows| rows.into_batches().map(check_rows).boxed()))
    }

    pub(crate) async fn describe_returning(
        &self,
        insertion: &Insertion,
        parameters: &[Parameter],
    ) -> Result<Option<SchemaRef>> {
        let Some(query) = &insertion.returning else { return Ok(None) };
        let resolver = Resolver::new(self, Purpose::Describe)?;
        let target = self.resolve_target(&resolver, &insertion.target, insertion.get_privileges()).await?;
        let plan = self.plan_returning(&resolver, query, parameters, &target, DataFiles::default()).await?;
        get_result_schema(&resolver.state, &plan).await.map(Some)
    }

    async fn plan_returning(
        &self,
        resolver: &Resolver<'_>,
        query: &Query,
        parameters: &[Parameter],
        target: &WriteTarget,
        files: DataFiles,
    ) -> Result<Arc<LogicalPlan>> {
        self.register_inserted_rows(resolver, target, files).await?;
        let query = bind_returning(resolver, query, parameters, target, BindingMode::Query).await?;
        let plan = resolver.plan_query(query).await?;
        check_returning_plan(&plan).map(|()| plan)
    }

    /// Makes `files` the relation that a `RETURNING` list reads.
    pub(crate) async fn register_inserted_rows(
        &self,
        resolver: &Resolver<'_>,
        target: &WriteTarget,
        files: DataFiles,
    ) -> Result<()> {
        let columns = Vec::from_iter(target.columns.iter().map(|column| Column {
            sql_type: column.get_declared_type(),
            has_inferred_scale: false,
            ..column.clone()
        }));
        let table = self
            .service
            .open_managed_files(None, &target.key.name, &columns, &Default::default(), files)
            .await?;
        resolver.register_system_table(INSERTED_ROWS_NAME, table)
    }
}

pub async fn bind_returning(
    resolver: &Resolver<'_>,
    query: &Query,
    parameters: &[Parameter],
    target: &WriteTarget,
    mode: BindingMode,
) -> Result<BoundQuery> {
    let mut query = resolver.bind_sql(&query.sql, parameters, mode).await?;
    if let Statement::Statement(statement) = &mut query.statement {
        let catalog = &resolver.get_namespace().await?.catalog;
        let qualifier = [catalog.get_schema_name(target.key.schema_id).unwrap_or_default(), &target.key.name];
        _ = statement.visit(&mut SchemaRemover { qualifier, query_depth: 0 });
    }
    Ok(query)
}

impl Execution<'_> {
    pub async fn insert_rows(&self, insertion: &Insertion) -> Result<Response> {
        let target = Arc::new(
            self.session
                .resolve_target(&self.resolver, &insertion.target, insertion.get_privileges())
                .await?,
        );
        self.session.describe_returning(insertion, self.parameters).await?;
        let written =
            match self.session.compute_values(&self.resolver, insertion, &target, self.parameters).await? {
                Some(batches) => self.write_batches(&target, batches).await?,
                None => {
                    let plan =
                        target.plan_rows(&self.resolver, self.bind_query(&insertion.query).await?).await?;
                    self.write_files(&plan, &target.columns).await?
                }
            };
        let rows = match &insertion.returning {
            Some(query) => Some(self.fetch_returned_rows(query, &target, written.files.clone()).await?),
            None => None,
        };
        let tag = format_insert_tag(self.append_files(&target, written).await?);
        Ok(match rows {
            Some(rows) => Response::Rows { rows, tag: Some(tag) },
            None => Response::Done(tag),
        })
    }

    /// A query has one result, so this runs as a second query. It precedes the commit, which its failure must prevent.
    async fn fetch_returned_rows(
        &self,
        query: &Query,
        target: &WriteTarget,
        files: DataFiles,
    ) -> Result<RowStream> {
        let Session { service, identity, account, .. } = self.session;
        let handle = service.cluster.register_query(&identity.user_name, identity.created_at, &query.sql);
        let resolver = Resolver::new(self.session, Purpose::Run(Some(handle.get_id())))?;
        let execution = Execution { handle: &handle, resolver, ..*self };
        let fetching = async {
            let plan = self
                .session
                .plan_returning(&execution.resolver, query, self.parameters, target, files)
                .await?;
            execution.fetch_rows(&plan).await?.charge_account(account)
        };
        let rows = fetching.await;
        drop(execution);
        service.record_query(handle.finish(rows.as_ref().map(drop)));
        rows
    }
}
