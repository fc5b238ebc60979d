//! Converts DataFusion's own operators to calls of the engine's functions, before it can apply its coercion rules.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{Between, BinaryExpr, Case, Cast, Expr, Operator, lit};
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::function::build_call;

/// Converts binary operators while SQL is planned, so that the expressions around them see the right types.
#[derive(Debug)]
pub(super) struct OperatorPlanner;

impl ExprPlanner for OperatorPlanner {
    fn plan_binary_op(
        &self,
        expr: RawBinaryExpr,
        _schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        use BinaryOperator::{And, Or};
        Ok(match expr.op {
            And => PlannerResult::Original(expr),
            Or => PlannerResult::Planned(build_call(
                "or",
                [expr.left, expr.right].into_iter().flat_map(split_disjuncts).collect(),
            )),
            BinaryOperator::PGCustomBinaryOperator(name) => PlannerResult::Planned(build_call(
                name.join(".").to_lowercase().trim_start_matches("pg_catalog."),
                vec![expr.left, expr.right],
            )),
            operator => PlannerResult::Planned(build_call(
                &operator.to_string().to_lowercase(),
                vec![expr.left, expr.right],
            )),
        })
    }
}

/// DataFusion formats a call's whole subtree at each level of nesting, so a chain of OR becomes one call.
fn split_disjuncts(expr: Expr) -> Vec<Expr> {
    match expr {
        Expr::ScalarFunction(call) if call.name() == "or" => call.args,
        other => vec![other],
    }
}

pub fn build_cast(expr: Expr, target: &DataType) -> Expr {
    build_call("cast", vec![expr, lit(target.to_string())])
}

/// Converts the root of `expr`. AND and NOT stay, since predicates are taken apart at them.
pub(super) fn convert_operator(expr: Expr) -> Expr {
    plimsoll_budget::check_budget();
    let negate_if = |is_negated: bool, expr: Expr| if is_negated { Expr::Not(Box::new(expr)) } else { expr };
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: operator, right }) if operator != Operator::And => {
            let name = if operator == Operator::NotEq {
                "<>".to_owned()
            } else {
                operator.to_string().to_lowercase()
            };
            build_call(&name, vec![*left, *right])
        }
        Expr::Negative(operand) => build_call("-", vec![*operand]),
        Expr::IsNull(operand) => build_call("is null", vec![*operand]),
        Expr::IsNotNull(operand) => build_call("is not null", vec![*operand]),
        Expr::Between(Between { expr: value, negated, low, high }) => {
            negate_if(negated, build_call("between", vec![*value, *low, *high]))
        }
        Expr::InList(InList { expr: value, list, negated }) => {
            negate_if(negated, build_call("in", [*value].into_iter().chain(list).collect()))
        }
        Expr::Case(Case { expr: value, when_then_expr: branches, else_expr: otherwise }) => {
            let name = if value.is_some() { "simple case" } else { "case" };
            let branches = branches.into_iter().flat_map(|(condition, result)| [condition, result]);
            let otherwise = otherwise.map_or(lit(ScalarValue::Null), |otherwise| *otherwise);
            build_call(
                name,
                value.into_iter().chain(branches).map(|argument| *argument).chain([otherwise]).collect(),
            )
        }
        Expr::Cast(Cast { expr: value, field }) => build_cast(*value, field.data_type()),
        other => other,
    }
}
