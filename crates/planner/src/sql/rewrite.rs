//! Checks and normalizes the syntax tree, before any name is resolved.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, SetExpr, TableFactor, VisitMut, VisitorMut};
use plimsoll_protocol::{Error, Result};

use super::syntax::{convert_to_flow, remove_parentheses};
use super::{clauses, key_identity, macros, outputs, set_functions, table_modifiers, unnest, windows};
use crate::scalar;

pub fn rewrite_statement(statement: &mut ast::Statement) -> Result<()> {
    statement.visit(&mut Rewriter).break_value().map_or(Ok(()), Err)?;
    scalar::rewrite_statement(statement)
}

pub fn rewrite_expr(expr: &mut ast::Expr) -> Result<()> {
    expr.visit(&mut Rewriter).break_value().map_or(Ok(()), Err)?;
    scalar::rewrite_statement(expr)
}

struct Rewriter;

/// Rewrites each SELECT in `body` that is not in parentheses, together with its ORDER BY.
fn rewrite_selects(body: &mut SetExpr, order_by: &mut Option<ast::OrderBy>) -> Result<()> {
    match body {
        SetExpr::Select(select) => {
            windows::inline_named_windows(select, order_by)?;
            key_identity::rewrite_select(select, order_by);
            Ok(())
        }
        SetExpr::SetOperation { left, right, .. } => {
            [left, right].into_iter().try_for_each(|operand| rewrite_selects(operand, &mut None))
        }
        _ => Ok(()),
    }
}

impl VisitorMut for Rewriter {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        convert_to_flow(clauses::rewrite_query(query))
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        convert_to_flow(rewrite_selects(&mut query.body, &mut query.order_by))
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        convert_to_flow(clauses::check_select(select))?;
        select.projection.iter_mut().for_each(outputs::name_item);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        convert_to_flow(table_modifiers::rewrite_factor(factor))?;
        convert_to_flow(set_functions::convert_lateral_call(factor))?;
        convert_to_flow(clauses::check_table_factor(factor))
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        convert_to_flow(set_functions::rewrite_series(factor))
    }

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Error> {
        convert_to_flow(unnest::rewrite_array_subquery(expr))?;
        clauses::move_null_treatment(expr);
        convert_to_flow(macros::expand_macro(expr))
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Error> {
        // COLLATE is removed, but its operand must not become a bare name, which ORDER BY takes for an output.
        if let ast::Expr::Collate { expr: operand, .. } = expr {
            remove_parentheses(operand);
            if let ast::Expr::Identifier(name) = &**operand {
                **operand = ast::Expr::CompoundIdentifier(vec![name.clone()]);
            }
        }
        convert_to_flow(clauses::check_expr(expr))
    }
}
