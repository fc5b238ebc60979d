//! DataFusion's projections, with a budget check for each expression. Its own constructor searches the input's
//! columns for all expressions in one call, which cannot be cancelled.

use std::sync::Arc;

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Projection};

/// The schema has no functional dependencies, which the planner never reads.
pub fn build_projection(exprs: Vec<Expr>, input: Arc<LogicalPlan>) -> Result<LogicalPlan> {
    let fields = exprs.iter().map(|expr| {
        plimsoll_budget::check_budget();
        expr.to_field(input.schema())
    });
    let schema =
        DFSchema::new_with_metadata(fields.collect::<Result<_>>()?, input.schema().metadata().clone())?;
    Projection::try_new_with_schema(exprs, input, Arc::new(schema)).map(LogicalPlan::Projection)
}

pub fn recompute_schema(node: LogicalPlan) -> Result<LogicalPlan> {
    match node {
        LogicalPlan::Projection(projection) => build_projection(projection.expr, projection.input),
        _ => node.recompute_schema(),
    }
}
