//! SQL to distributed stages.
//!
//! `sql` parses a query and resolves its names. `bind` turns its DataFusion logical plan into the algebra of
//! `relation`, with no subqueries left. `optimize` moves predicates and orders joins, and `distribute` cuts
//! the result into stages. `merge` lets several optimized queries share some.

mod analyze;
mod bind;
mod bloom_cost;
mod cacheable;
mod cost;
mod data_files;
mod declared_scale;
mod distribute;
mod error;
mod estimate;
mod explain;
mod expression;
mod format_1_scale;
mod function_types;
mod guard;
mod lineage;
mod logical_types;
mod merge;
mod optimize;
mod projection;
mod recursion;
mod relation;
mod scalar;
mod scale_separation;
mod simplify;
mod sql;
mod table;
mod traffic;

use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
pub use cacheable::{CacheablePlan, plan_with_cache};
pub use data_files::plan_data_files;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::prelude::SessionConfig;
pub use declared_scale::{has_declared_scale, has_unstorable_scale};
pub use distribute::{FillRequest, plan_fill};
pub use error::{convert_error, convert_tokenizer_error};
pub use explain::format_plan;
pub use merge::{MergeableQuery, merge_queries};
use plimsoll_budget::{PLANNING_STACK_BYTES, PlanningBudget};
pub use plimsoll_expr::{FieldOrder, IdType, LiteralSource};
use plimsoll_protocol::cache::plan::CacheMode;
use plimsoll_protocol::control::ClusterShape;
use plimsoll_protocol::plan::QueryPlan;
use plimsoll_protocol::{ErrorKind, Result};
use plimsoll_table::Table;
pub use recursion::{Recursion, RecursionCount, has_recursion, prepare_recursions};
pub use scalar::{
    SessionTimes, SqlDialect, build_call, check_view_subscripts, get_time_zone, infer_parameter_types,
    is_scalar_function, list_arguments, parse_array_keyword, resolve_calls, type_null_columns,
};
pub use scalar::{build_casting_view, check_assignment};
pub use sql::{ActionKind, Assignment, ChangeAction, ChangeClauses, ChangeTarget, MatchKind};
pub use sql::{BindingRecorder, NameBindings, check_nesting, has_set_call, lower_inserted_value};
pub use sql::{
    CHANGED_CALL, CONVERSION_OPERAND, DEFAULT_NAME, IdConversion, IdConversions, InsertionTarget,
    MAX_SQL_BYTES, RESPELLED_LABEL, RelationTargets, VERSION_SEPARATOR, build_number, choose_name,
    convert_to_flow, create_logical_plan, derive_name, derive_type_name, is_table_function, name_item,
    normalize_name, parse_sql, remove_version, restore_earlier_calls,
};
pub use table::{ListingObserver, ParquetTable, UNLIMITED_LENGTH, observe_listing, reopen_tables};
use tokio::runtime::Handle;

use crate::cost::CostModel;

pub struct PlannedQuery {
    pub plan: QueryPlan,
    /// By `ScanId`.
    pub tables: Vec<Arc<Table>>,
    /// The names and engine types of the result's columns.
    pub schema: SchemaRef,
    pub mergeable: Option<Arc<MergeableQuery>>,
    /// `None` unless reading the partition cache would improve `plan`.
    pub cacheable: Option<Arc<CacheablePlan>>,
}

/// Returns a state with PostgreSQL's dialect, functions and types. The caller adds the catalog.
pub fn create_session_state(mut config: SessionConfig) -> SessionState {
    // As in PostgreSQL, a subquery's ORDER BY holds until an operator reorders the rows.
    config.options_mut().sql_parser.enable_subquery_sort_elimination = false;
    let builder = SessionStateBuilder::new().with_config(config).with_default_features();
    let mut state = scalar::configure(builder).build();
    function_types::declare_functions(&mut state).expect("SessionState accepts every function");
    state
}

/// Applies the `force_distribution` setting, whose `value` is `off`, `broadcast` or `hash`.
pub fn set_forced_distribution(state: &mut SessionState, value: &str) {
    match value {
        "broadcast" => state.config_mut().set_extension(Arc::new(cost::JoinDistribution::Broadcast)),
        "hash" => state.config_mut().set_extension(Arc::new(cost::JoinDistribution::Partitioned)),
        _ => {}
    }
}

/// Applies the `force_routing` setting, whose `value` is `off`, `direct` or `relay`.
pub fn set_forced_routing(state: &mut SessionState, value: &str) {
    match value {
        "direct" => state.config_mut().set_extension(Arc::new(traffic::ExchangeRouting::Direct)),
        "relay" => state.config_mut().set_extension(Arc::new(traffic::ExchangeRouting::Relay)),
        _ => {}
    }
}

/// Applies the `force_runtime_filters` setting, whose `value` is `off`, `always` or `never`.
pub fn set_forced_filters(state: &mut SessionState, value: &str) {
    match value {
        "always" => state.config_mut().set_extension(Arc::new(cost::FilterChoice::Always)),
        "never" => state.config_mut().set_extension(Arc::new(cost::FilterChoice::Never)),
        _ => {}
    }
}

/// Applies the `partition_cache` setting.
pub fn set_cache_mode(state: &mut SessionState, mode: CacheMode) {
    state.config_mut().set_extension(Arc::new(mode));
}

/// Returns the [`PlannedQuery::schema`] that [`plan_query`] would return.
pub async fn get_result_schema(state: &Arc<SessionState>, plan: &Arc<LogicalPlan>) -> Result<SchemaRef> {
    let plan = plan.clone();
    run_planning_task(state, move |state, _| compute_result_schema(state, &plan)).await
}

/// Like [`get_result_schema`], for a caller that is already in [`run_planning_task`].
pub fn compute_result_schema(state: &SessionState, plan: &LogicalPlan) -> Result<SchemaRef> {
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
    state: &Arc<SessionState>,
    plan: Arc<LogicalPlan>,
    shape: &ClusterShape,
) -> Result<PlannedQuery> {
    build_plan(state, plan, shape, false).await
}

/// Takes the snapshots that [`plan_query`] will use, which do not depend on the cluster.
pub async fn freeze_query(state: &Arc<SessionState>, plan: Arc<LogicalPlan>) -> Result<()> {
    let freeze_tables = |state: &SessionState, runtime: &Handle| {
        let plan = analyze::analyze_plan(state, Arc::unwrap_or_clone(plan))?;
        optimize::prepare_scans(state, &mut bind::bind_query(state, runtime, &plan)?, runtime).map(drop)
    };
    run_planning_task(state, freeze_tables).await
}

/// Like [`plan_query`], for a plan that is never sent to a worker.
pub async fn plan_local_query(
    state: &Arc<SessionState>,
    plan: Arc<LogicalPlan>,
    shape: &ClusterShape,
) -> Result<PlannedQuery> {
    build_plan(state, plan, shape, true).await
}

async fn build_plan(
    state: &Arc<SessionState>,
    plan: Arc<LogicalPlan>,
    shape: &ClusterShape,
    is_local: bool,
) -> Result<PlannedQuery> {
    let forced_distribution = state.config().get_extension().as_deref().copied();
    let forced_routing = state.config().get_extension().as_deref().copied();
    let forced_filters = state.config().get_extension().as_deref().copied();
    let cache_mode = state.config().get_extension().as_deref().copied();
    let cost_model = CostModel {
        shape: *shape,
        forced_distribution,
        forced_routing,
        forced_filters,
        cache_mode: cache_mode.filter(|_| !is_local).unwrap_or(CacheMode::Off),
        is_minimal: false,
        is_local,
    };
    let (budget, state, runtime) = (get_planning_budget(state), state.clone(), Handle::current());
    let planning = budget.run_plan_task(move || {
        let (state, runtime) = (&*state, &runtime);
        let plan = analyze::analyze_plan(state, Arc::unwrap_or_clone(plan))?;
        let bind_query = || bind::bind_query(state, runtime, &plan);
        let plan_stages = |mut query, cost_model| -> Result<_> {
            let estimator = optimize::optimize_query(state, &mut query, &cost_model, runtime)?;
            let distributed = distribute::distribute_query(
                query.clone(),
                estimator.clone(),
                &cost_model,
                &mut Default::default(),
            )?;
            let mergeable = MergeableQuery::new(query, estimator, cost_model, &distributed).map(Arc::new);
            let (stages, tables) = distributed;
            let schema = convert_schema(&plan)?;
            let source = mergeable.clone().map(|query| cacheable::PlanSource::Query(query, None));
            let cacheable =
                source.and_then(|source| CacheablePlan::new(source, cost_model, &stages, &schema));
            Ok(PlannedQuery { plan: stages, tables, schema, mergeable, cacheable })
        };
        match plan_stages(bind_query()?, cost_model) {
            Ok(planned) if !distribute::is_admissible(&planned.plan, &cost_model.shape) => {}
            Err(error) if error.kind == ErrorKind::StatementTooComplex => {}
            result => return result,
        }
        plan_stages(bind_query()?, CostModel { is_minimal: true, ..cost_model })
    });
    planning.await
}

/// Returns the budget that the caller has set as an extension of the state's configuration.
pub fn get_planning_budget(state: &SessionState) -> Arc<PlanningBudget> {
    state.config().get_extension().expect("the state of a statement has a PlanningBudget")
}

/// Runs `task` within the statement's budget, on a large stack, and off the threads that serve connections.
/// Dropping the future cancels it.
pub async fn run_planning_task<T: Send + 'static>(
    state: &Arc<SessionState>,
    task: impl FnOnce(&SessionState, &Handle) -> Result<T> + Send + 'static,
) -> Result<T> {
    let (state, runtime) = (state.clone(), Handle::current());
    get_planning_budget(&state).run_task(move || task(&state, &runtime)).await
}
