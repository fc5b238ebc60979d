//! The limits on a statement's size, which bound the recursion depth and time of everything after parsing.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr, SetExpr, VisitMut, VisitorMut};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use plimsoll_protocol::{Error, Result, bail, error};

use super::syntax::{build_binary, convert_to_flow, take_expr};

pub const MAX_SQL_BYTES: usize = 1 << 20;
/// Of parentheses, subqueries and function calls.
pub const MAX_NESTING: usize = 100;
/// Unlike nesting, this also counts each operator in a chain such as `a + b + c`.
const MAX_EXPRESSION_DEPTH: usize = 200;
const MAX_SET_OPERATION_DEPTH: usize = 500;
const MAX_RELATION_COUNT: usize = 1000;
const MAX_COLUMN_COUNT: usize = 1664;
const MAX_ARRAY_DIMENSIONS: usize = 6;

pub fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location();
    let tokens = tokens.map_err(|source| error!(Syntax, "syntax error: {source}"))?;
    // The parser nests a type once for each `[]`, without counting.
    let mut dimension_count = 0;
    for token in &tokens {
        match token.token {
            Token::RBracket => dimension_count += 1,
            Token::LBracket | Token::Number(..) | Token::Whitespace(_) => {}
            _ => dimension_count = 0,
        }
        if dimension_count > MAX_ARRAY_DIMENSIONS {
            bail!(StatementTooComplex, "an array exceeds the limit of {MAX_ARRAY_DIMENSIONS} dimensions");
        }
    }
    Ok(tokens)
}

/// Also balances chains of AND and of OR, so that they can have any length.
pub fn check_statement(statement: &mut ast::Statement) -> Result<()> {
    statement.visit(&mut Checker::default()).break_value().map_or(Ok(()), Err)
}

fn check_limit(count: usize, limit: usize, subject: &str) -> ControlFlow<Error> {
    convert_to_flow(if count > limit {
        Err(error!(StatementTooComplex, "{subject} exceeds the limit of {limit}"))
    } else {
        Ok(())
    })
}

#[derive(Default)]
struct Checker {
    expression_depth: usize,
    /// For each enclosing query, its depth of set operations plus that of the queries around it.
    set_operation_depths: Vec<usize>,
    relation_count: usize,
}

impl VisitorMut for Checker {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        let depth = self.set_operation_depths.last().unwrap_or(&0) + measure_set_operations(&query.body);
        self.set_operation_depths.push(depth);
        check_limit(depth, MAX_SET_OPERATION_DEPTH, "the length of a chain of UNION, INTERSECT or EXCEPT")
    }

    fn post_visit_query(&mut self, _query: &mut ast::Query) -> ControlFlow<Error> {
        self.set_operation_depths.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        check_limit(select.projection.len(), MAX_COLUMN_COUNT, "the length of a SELECT list")
    }

    fn pre_visit_table_factor(&mut self, _factor: &mut ast::TableFactor) -> ControlFlow<Error> {
        self.relation_count += 1;
        check_limit(self.relation_count, MAX_RELATION_COUNT, "the number of relations in FROM clauses")
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        if let Expr::BinaryOp { op: operator @ (BinaryOperator::And | BinaryOperator::Or), .. } = expr {
            let operator = operator.clone();
            *expr = balance_chain(take_expr(expr), &operator);
        }
        self.expression_depth += 1;
        check_limit(self.expression_depth, MAX_EXPRESSION_DEPTH, "the depth of an expression")
    }

    fn post_visit_expr(&mut self, _expr: &mut Expr) -> ControlFlow<Error> {
        self.expression_depth -= 1;
        ControlFlow::Continue(())
    }
}

fn measure_set_operations(body: &SetExpr) -> usize {
    match body {
        SetExpr::SetOperation { left, right, .. } => {
            1 + measure_set_operations(left).max(measure_set_operations(right))
        }
        _ => 0,
    }
}

fn balance_chain(chain: Expr, operator: &BinaryOperator) -> Expr {
    let (mut terms, mut pending) = (Vec::new(), vec![chain]);
    while let Some(expr) = pending.pop() {
        match expr {
            Expr::BinaryOp { left, op, right } if op == *operator => pending.extend([*right, *left]),
            term => terms.push(term),
        }
    }
    build_tree(terms, operator)
}

fn build_tree(mut terms: Vec<Expr>, operator: &BinaryOperator) -> Expr {
    if terms.len() == 1 {
        return terms.swap_remove(0);
    }
    let right = terms.split_off(terms.len().div_ceil(2));
    build_binary(build_tree(terms, operator), operator.clone(), build_tree(right, operator))
}
