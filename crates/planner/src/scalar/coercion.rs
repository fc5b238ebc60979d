//! DataFusion's coercion of aggregates, window frames and limits, with a budget check for each expression.
//! Its own driver covers a whole plan in one call, which cannot be cancelled.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use plimsoll_budget::check_budget;

use crate::projection::recompute_schema;

pub fn coerce_plan(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| coerce_node(node).map(Transformed::yes)).data()
}

fn coerce_node(node: LogicalPlan) -> Result<LogicalPlan> {
    check_budget();
    let (schema, names) = (merge_schema(&node.inputs()), NamePreserver::new(&node));
    let (mut rewriter, is_filter) =
        (TypeCoercionRewriter::new(&schema), matches!(node, LogicalPlan::Filter(_)));
    let coerce_expr = |expr: Expr| {
        check_budget();
        let name = names.save(&expr);
        let expr = if is_filter { expr.cast_to(&DataType::Boolean, &schema)? } else { expr };
        Ok(Transformed::yes(name.restore(expr.rewrite(&mut rewriter).data()?)))
    };
    let node = node.map_expressions(coerce_expr).data()?;
    recompute_schema(rewriter.coerce_plan(node)?)
}
