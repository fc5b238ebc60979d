//! Constructors and accessors for the syntax tree.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr, Ident, Value, VisitMut, VisitorMut};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use plimsoll_protocol::{Error, Result};

use crate::error::convert_parser_error;

/// Returns the name that `identifier` stands for.
pub fn normalize_name(identifier: &Ident) -> String {
    plimsoll_budget::check_budget();
    if identifier.quote_style.is_some() {
        identifier.value.clone()
    } else {
        identifier.value.to_ascii_lowercase()
    }
}

pub fn quote_name(name: &str) -> Ident {
    Ident::with_quote('"', name)
}

pub fn build_alias(name: Ident) -> ast::TableAlias {
    ast::TableAlias { explicit: true, name, columns: vec![], at: None }
}

/// Returns the name of an unqualified column reference.
pub fn get_bare_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(identifier) => Some(normalize_name(identifier)),
        _ => None,
    }
}

pub fn take_expr(expr: &mut Expr) -> Expr {
    std::mem::replace(expr, Expr::value(Value::Null))
}

pub fn remove_parentheses(expr: &mut Expr) {
    while let Expr::Nested(inner) = expr {
        *expr = take_expr(inner);
    }
}

pub fn build_number(number: impl ToString) -> Expr {
    Expr::value(Value::Number(number.to_string(), false))
}

pub fn build_binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) }
}

pub fn convert_to_flow(result: Result<()>) -> ControlFlow<Error> {
    plimsoll_budget::check_budget();
    result.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

/// Parses `template`, and replaces each placeholder `$n` by `arguments[n - 1]`.
///
/// A template holds no text from the statement, so nothing is ever printed and parsed again.
pub fn fill_template<T: VisitMut>(
    template: &str,
    parse: impl FnOnce(&mut Parser) -> Result<T, ParserError>,
    arguments: &[Expr],
) -> Result<T> {
    let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(template);
    let mut tree =
        parser.and_then(|mut parser| parse(&mut parser)).map_err(|source| convert_parser_error(&source))?;
    visit_all_exprs(&mut tree, |expr| {
        if let Expr::Value(value) = expr
            && let Value::Placeholder(name) = &value.value
            && let Ok(number) = name[1..].parse::<usize>()
        {
            *expr = arguments[number - 1].clone();
        }
    });
    Ok(tree)
}

/// Calls `visit` with each expression in `tree` that is not inside a query, operands first.
pub fn visit_own_exprs(tree: &mut impl VisitMut, mut visit: impl FnMut(&mut Expr)) {
    _ = tree.visit(&mut ExprVisitor { query_depth: 0, max_query_depth: 0, visit: &mut visit });
}

/// Calls `visit` with each expression in `tree`, operands first.
fn visit_all_exprs(tree: &mut impl VisitMut, mut visit: impl FnMut(&mut Expr)) {
    _ = tree.visit(&mut ExprVisitor { query_depth: 0, max_query_depth: usize::MAX, visit: &mut visit });
}

/// It is not generic, because each visitor type compiles a traversal of the whole SQL grammar.
struct ExprVisitor<'a> {
    query_depth: usize,
    max_query_depth: usize,
    visit: &'a mut dyn FnMut(&mut Expr),
}

impl VisitorMut for ExprVisitor<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _query: &mut ast::Query) -> ControlFlow<()> {
        self.query_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _query: &mut ast::Query) -> ControlFlow<()> {
        self.query_depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if self.query_depth <= self.max_query_depth {
            (self.visit)(expr);
        }
        ControlFlow::Continue(())
    }
}
