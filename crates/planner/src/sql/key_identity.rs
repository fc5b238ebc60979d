//! With grouping sets, an expression that equals a key is NULL where that key is, so equality decides values.
//! Several forms are later rewritten to others that PostgreSQL tells apart from them, or the reverse. This gives
//! those forms PostgreSQL's identity first.

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Expr, FunctionArg, FunctionArgExpr, UnaryOperator,
};

use super::syntax::{take_expr, visit_own_exprs};
use crate::scalar::build_call;

pub fn has_grouping_sets(group_by: &mut ast::GroupByExpr) -> bool {
    let mut has_sets = false;
    visit_own_exprs(group_by, |key| {
        has_sets |= matches!(key, Expr::GroupingSets(_) | Expr::Rollup(_) | Expr::Cube(_))
    });
    has_sets
}

pub fn rewrite_select(select: &mut ast::Select, order_by: &mut Option<ast::OrderBy>) {
    if has_grouping_sets(&mut select.group_by) {
        visit_own_exprs(&mut select.projection, rewrite_expr);
        visit_own_exprs(&mut select.distinct, rewrite_expr);
        visit_own_exprs(&mut select.group_by, rewrite_expr);
        visit_own_exprs(&mut select.having, rewrite_expr);
        visit_own_exprs(&mut select.qualify, rewrite_expr);
        visit_own_exprs(order_by, rewrite_expr);
    }
}

fn rewrite_expr(expr: &mut Expr) {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    match expr {
        Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } if matches!(**right, Expr::Subquery(_)) => {}
        Expr::AnyOp { compare_op: Eq, .. } | Expr::AllOp { compare_op: NotEq, .. } => {}
        Expr::AnyOp { left, right, .. }
        | Expr::AllOp { left, right, .. }
        | Expr::Position { expr: left, r#in: right } => {
            [left, right].into_iter().for_each(|side| mark_operand(side))
        }
        Expr::IsUnknown(operand) | Expr::IsNotUnknown(operand) | Expr::Collate { expr: operand, .. } => {
            mark_operand(operand)
        }
        Expr::BinaryOp { left, op: Lt | LtEq | Gt | GtEq, right } if matches!(**left, Expr::Tuple(_)) => {
            [left, right].into_iter().for_each(|side| mark_operand(side))
        }
        Expr::UnaryOp { op: UnaryOperator::Not, expr: operand } => {
            if let Expr::Function(call) = &mut **operand
                && call.name.to_string() == "\"between symmetric\""
                && let ast::FunctionArguments::List(list) = &mut call.args
                && let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(value))) = list.args.first_mut()
            {
                mark_operand(value);
            }
        }
        Expr::IsNotDistinctFrom(left, right) if !matches!(**left, Expr::Tuple(_)) => {
            let test = Expr::IsDistinctFrom(Box::new(take_expr(left)), Box::new(take_expr(right)));
            *expr = Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(test) };
        }
        _ => {}
    }
}

/// Encloses `operand` in a call that returns it. It can still equal a key, but no expression around it can equal an
/// unmarked one. A constant stays, because it may have no type yet.
fn mark_operand(operand: &mut Expr) {
    match operand {
        Expr::Nested(inner) | Expr::Cast { expr: inner, data_type: ast::DataType::Array(_), .. } => {
            mark_operand(inner)
        }
        Expr::Tuple(fields) | Expr::Array(ast::Array { elem: fields, .. }) => {
            fields.iter_mut().for_each(mark_operand)
        }
        _ => {
            let mut has_column = false;
            visit_own_exprs(operand, |expr| {
                has_column |= matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
            });
            if has_column {
                *operand = build_call("coalesce", [take_expr(operand)]);
            }
        }
    }
}
