//! Casts, conditions, and the operators that a logical plan has as nodes of their own.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::{Between, BinaryExpr, Case, Cast, Expr, ExprSchemable, Operator, lit};
use plimsoll_expr::get_type_name;
use plimsoll_protocol::{Result, bail};

use super::function::build_call;
use crate::convert_error;

/// Returns `condition` as the argument of `construct`. Its columns are references that carry their types.
pub fn require_boolean(condition: Expr, construct: &str) -> Result<Expr> {
    if matches!(condition, Expr::Not(_) | Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. })) {
        return Ok(condition);
    }
    match condition.get_type(&DFSchema::empty()).map_err(convert_error)? {
        DataType::Boolean => Ok(condition),
        DataType::Utf8 | DataType::Null => Ok(build_cast(condition, &DataType::Boolean)),
        other => bail!(
            TypeMismatch,
            "argument of {construct} must be type boolean, not type {}",
            get_type_name(&other)
        ),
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
