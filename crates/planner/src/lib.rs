//! SQL to distributed stages.

mod aggregate_types;
mod error;
mod explain;
#[allow(dead_code)]
mod expression;
#[allow(dead_code)]
mod relation;
#[allow(dead_code)]
mod simplify;
mod sql;
mod table;

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::prelude::SessionConfig;
use plimsoll_protocol::plan::QueryPlan;
use plimsoll_protocol::{Result, bail};
use plimsoll_scan::Table;

pub use error::convert_error;
pub use explain::format_plan;
pub use sql::{create_logical_plan, parse_sql};
pub use table::ParquetTable;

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
    let mut state = SessionStateBuilder::new().with_config(config).with_default_features().build();
    for function in aggregate_types::list_numeric_aggregates() {
        state.register_udaf(function).expect("SessionState accepts every function");
    }
    state
}

/// Returns the [`PlannedQuery::schema`] that [`plan_query`] would return.
pub fn get_result_schema(_state: &SessionState, plan: &LogicalPlan) -> Result<SchemaRef> {
    Ok(plan.schema().inner().clone())
}

/// Plans `plan`, which comes from [`create_logical_plan`] and has no placeholders left.
pub async fn plan_query(
    _state: &SessionState,
    _plan: LogicalPlan,
    _shape: &ClusterShape,
) -> Result<PlannedQuery> {
    bail!(Unsupported, "distributed planning is not implemented yet")
}
