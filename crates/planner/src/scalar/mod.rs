//! PostgreSQL's scalar expressions inside DataFusion's logical plans.
//!
//! DataFusion neither types nor evaluates a scalar operation. Each operator, cast and
//! function becomes a call of a [`function::SqlFunction`], which asks `plimsoll_expr::Binder` for its type:
//!
//! 1. [`rewrite_statement`] turns syntax that DataFusion refuses or misreads into function calls.
//! 2. [`resolve_types`] converts the remaining operators, and applies the session's time zone and clock.
//! 3. [`lower_expr`] binds the calls to the engine's expressions.

mod assignment;
mod call_identity;
mod coercion;
mod common_type;
mod dialect;
mod function;
mod implicit_casts;
mod in_list;
mod literals;
mod lower;
mod nested_syntax;
mod operators;
mod padding;
mod parameters;
mod resolve;
mod row_comparison;
mod series;
mod sql_types;
mod syntax;

use std::sync::Arc;

pub use assignment::{assign_columns, assign_value, build_casting_view, check_assignment};
pub use call_identity::{CallIdentity, identify_call};
pub use common_type::{
    build_values, convert_columns, find_common_id_type, is_column_conversion, type_null_columns,
    unify_default, unify_plans,
};
use datafusion::common::DataFusionError;
use datafusion::execution::SessionStateBuilder;
pub use dialect::{ALL_FIELDS, SqlDialect, parse_array_keyword};
pub use function::{
    ARRAY_ELEMENT, AS_OF_MARK, COUNT_OFFSETS, RANGE_OFFSETS, WITH_TIES, build_call as build_logical_call,
    is_scalar_function,
};
pub use implicit_casts::add_implicit_casts;
pub use in_list::{type_array_elements, type_in_list};
pub use literals::type_integer;
pub use lower::{convert_argument, lower_expr};
pub use nested_syntax::convert_nested_syntax;
pub use operators::build_cast as build_logical_cast;
pub use padding::{
    build_checked_bpchar, convert_padded_choices, has_char_type, is_char_cast, resolve_char_operands,
};
pub use parameters::{
    contains_parameter, defer_choice_type, get_placeholder, infer_parameter_types, prepend_ctes,
};
pub use plimsoll_expr::get_engine_type;
pub use resolve::{SessionTimes, check_view_subscripts, get_time_zone, resolve_calls, resolve_types};
pub use row_comparison::{bind_shared_operands, share_volatile_operand};
pub use series::scan_table_function;
pub use sql_types::resolve_entry_cast;
pub use syntax::{build_call, get_function_name, has_clause, list_arguments, rewrite_statement};

/// Replaces DataFusion's scalar functions, operators and literal rules.
pub fn configure(mut builder: SessionStateBuilder) -> SessionStateBuilder {
    builder.config().get_or_insert_default().options_mut().sql_parser.parse_float_as_decimal = true;
    builder.expr_planners().get_or_insert_default().insert(0, Arc::new(operators::OperatorPlanner));
    let series = series::create_series_function();
    builder.table_functions().get_or_insert_default().insert(series.name().into(), series);
    builder.with_scalar_functions(function::list_functions())
}

/// Carries an error through DataFusion with its SQLSTATE.
pub fn wrap_error(error: plimsoll_protocol::Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}
