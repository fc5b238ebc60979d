//! PostgreSQL's scalar expressions inside DataFusion's logical plans.
//!
//! DataFusion resolves names, but neither types nor evaluates a scalar operation. Each operator, cast and
//! function becomes a call of a [`function::SqlFunction`], which asks `plimsoll_expr::Binder` for its type:
//!
//! 1. [`rewrite_statement`] turns syntax that DataFusion refuses or misreads into function calls.
//! 2. `operators` converts the remaining operators, and gives each call the session's time zone.
//! 3. [`lower_expr`] binds the calls to the engine's expressions.

mod function;
mod lower;
mod operators;

use std::sync::Arc;

use datafusion::common::DataFusionError;
use datafusion::execution::SessionStateBuilder;
use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercion;

pub use lower::lower_expr;
pub use plimsoll_expr::get_engine_type;

/// Replaces DataFusion's scalar functions, operators and literal rules.
pub fn configure(mut builder: SessionStateBuilder) -> SessionStateBuilder {
    let options = builder.config().get_or_insert_default().options_mut();
    options.sql_parser.parse_float_as_decimal = true;
    builder.expr_planners().get_or_insert_default().insert(0, Arc::new(operators::OperatorPlanner));
    // The second pass gives the time zone to the casts that type coercion adds to set operations.
    builder.with_scalar_functions(function::list_functions()).with_analyzer_rules(vec![
        Arc::new(ResolveGroupingFunction::new()),
        Arc::new(operators::BindOperators),
        Arc::new(TypeCoercion::new()),
        Arc::new(operators::BindOperators),
    ])
}

/// Carries an error through DataFusion with its SQLSTATE.
fn wrap_error(error: plimsoll_protocol::Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}
