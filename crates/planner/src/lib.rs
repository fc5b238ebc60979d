//! SQL to distributed stages.
//!
//! DataFusion parses, resolves names and coerces types. `bind` turns its logical plan into the algebra of
//! `relation`, with no subqueries left. `optimize` moves predicates and orders joins, and `distribute` cuts
//! the result into stages.

mod aggregate_types;
mod analyze;
mod bind;
mod cost;
mod distribute;
mod error;
mod estimate;
mod explain;
mod expression;
mod optimize;
mod relation;
mod scalar;
mod simplify;
mod sql;
mod table;

use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::prelude::SessionConfig;
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::QueryPlan;
use plimsoll_scan::Table;
use tokio::runtime::Handle;

pub use error::convert_error;
pub use explain::format_plan;
pub use sql::{MAX_SQL_BYTES, create_logical_plan, parse_sql};
pub use table::ParquetTable;

/// Address space for recursion over the largest plan that the limits admit. Only touched pages take memory.
const PLANNING_STACK_BYTES: usize = 256 << 20;

/// The workers that a query may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterShape {
    pub worker_count: u32,
    /// The compute threads of one worker.
    pub thread_count: u32,
    /// The buffer pool of one worker.
    pub pool_bytes: u64,
}

#[derive(Clone, Debug)]
pub struct PlannedQuery {
    pub plan: QueryPlan,
    /// By `ScanId`.
    pub tables: Vec<Arc<Table>>,
    /// The names and engine types of the result's columns.
    pub schema: SchemaRef,
}

/// Returns a state with PostgreSQL's dialect, functions and types. The caller adds the catalog.
pub fn create_session_state(config: SessionConfig) -> SessionState {
    let builder = SessionStateBuilder::new().with_config(config).with_default_features();
    let mut state = scalar::configure(builder).build();
    for function in aggregate_types::list_numeric_aggregates() {
        state.register_udaf(function).expect("SessionState accepts every function");
    }
    state
}

/// Returns the [`PlannedQuery::schema`] that [`plan_query`] would return.
pub fn get_result_schema(state: &SessionState, plan: &LogicalPlan) -> Result<SchemaRef> {
    convert_schema(&analyze::analyze_plan(state, plan.clone())?)
}

fn convert_schema(plan: &LogicalPlan) -> Result<SchemaRef> {
    let fields = plan.schema().fields().iter();
    let fields =
        fields.map(|field| Ok(Field::new(field.name(), scalar::get_engine_type(field.data_type())?, true)));
    Ok(Arc::new(Schema::new(fields.collect::<Result<Vec<_>>>()?)))
}

/// Plans `plan`, which comes from [`create_logical_plan`] and has no placeholders left.
pub async fn plan_query(
    state: &SessionState,
    plan: LogicalPlan,
    shape: &ClusterShape,
) -> Result<PlannedQuery> {
    let (state, cost_model, runtime) = (state.clone(), cost::CostModel(*shape), Handle::current());
    let plan_stages = move || {
        let plan = analyze::analyze_plan(&state, plan)?;
        let mut query = bind::bind_query(&state, &runtime, &plan)?;
        let estimator = optimize::optimize_query(&mut query, &cost_model, &runtime)?;
        let (stages, tables) = distribute::distribute_query(query, estimator, &cost_model);
        Ok(PlannedQuery { plan: stages, tables, schema: convert_schema(&plan)? })
    };
    let task = tokio::task::spawn_blocking(|| stacker::grow(PLANNING_STACK_BYTES, plan_stages));
    task.await.map_err(|source| plimsoll_protocol::error!(Internal, "planning failed: {source}"))?
}
