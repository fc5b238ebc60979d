//! The limits on a statement's size, which bound the recursion depth and time of everything after parsing.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Expr, SetExpr, Visit, VisitMut, Visitor, VisitorMut,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use plimsoll_protocol::{Error, Result, bail};

use super::syntax::{build_binary, convert_to_flow, normalize_name, take_expr};
use crate::error::convert_tokenizer_error;
use crate::scalar::SqlDialect;

pub const MAX_SQL_BYTES: usize = 1 << 20;
/// Of parentheses, subqueries and function calls.
pub const MAX_NESTING: usize = 100;
/// Unlike nesting, this also counts each operator in a chain such as `a + b + c`.
const MAX_EXPRESSION_DEPTH: usize = 200;
const MAX_SET_OPERATION_DEPTH: usize = 500;
const MAX_RELATION_COUNT: usize = 1000;
const MAX_EXPANDED_RELATION_COUNT: usize = 2000;
const MAX_COLUMN_COUNT: usize = 1664;
/// PostgreSQL's protocol counts a row's columns in 16 bits.
const MAX_EXPANDED_COLUMN_COUNT: usize = i16::MAX as usize;
/// About a second of comparisons.
const MAX_LOOKUP_COST: usize = 50_000_000;
/// Twice what the literals and parameters of a statement can have.
const MAX_COPIED_TEXT_BYTES: usize = 32 << 20;
/// Far above [`MAX_EXPRESSION_DEPTH`], because chains of AND and OR are not yet balanced during parsing.
const MAX_CLONED_DEPTH: usize = 10_000;
/// The stack for cloning a relation or a set operation, in multiples of that for an expression.
const RELATION_DEPTH: usize = 10;
const MAX_CUBE_LENGTH: usize = 12;
const MAX_ARRAY_DIMENSIONS: usize = 6;

pub fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>> {
    let tokens = Tokenizer::new(&SqlDialect::new(sql), sql).tokenize_with_location();
    let tokens = tokens.map_err(|source| convert_tokenizer_error(sql, &source))?;
    super::clauses::check_tokens(&tokens)?;
    check_arithmetic_chains(&tokens)?;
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

/// The parser counts the nesting only of expressions, queries and statements, and not that of types or column lists.
/// Each of those nests in brackets or as `ARRAY<`.
pub fn check_nesting(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut depth, mut array_depth) = (0_usize, 0);
    for token in tokens {
        match &token.token {
            Token::LParen | Token::LBracket | Token::LBrace => depth += 1,
            Token::RParen | Token::RBracket | Token::RBrace => depth = depth.saturating_sub(1),
            Token::Word(word) if word.keyword == Keyword::ARRAY => array_depth += 1,
            Token::Lt => {}
            _ => array_depth = 0,
        }
        check_count(depth, MAX_NESTING, "the statement's nesting")?;
        check_count(array_depth, MAX_NESTING, "the statement's nesting")?;
    }
    Ok(())
}

/// Refuses arithmetic that must be too deep, before its tree takes hundreds of megabytes.
/// With two levels of precedence, the square of the depth bounds the number of operands.
fn check_arithmetic_chains(tokens: &[TokenWithSpan]) -> Result<()> {
    let mut operand_count = 0;
    for token in tokens {
        match &token.token {
            Token::Number(..) => operand_count += 1,
            Token::Plus | Token::Minus | Token::Mul | Token::Div | Token::Mod | Token::Whitespace(_) => {}
            _ => operand_count = 0,
        }
        if operand_count > MAX_EXPRESSION_DEPTH.pow(2) {
            bail!(
                StatementTooComplex,
                "the depth of an expression exceeds the limit of {MAX_EXPRESSION_DEPTH}"
            );
        }
    }
    Ok(())
}

/// Also balances chains of AND and of OR, so that they can have any length.
pub fn check_statement(statement: &mut ast::Statement) -> Result<()> {
    VisitMut::visit(statement, &mut Checker::default()).break_value().map_or(Ok(()), Err)
}

/// Clones `expr`, which [`check_statement`] has not seen. The parser builds a chain of any length without recursion,
/// but cloning it recurses.
pub fn clone_unchecked_expr(expr: &Expr) -> Result<Expr, ParserError> {
    match Visit::visit(expr, &mut DepthChecker { depths: vec![] }) {
        ControlFlow::Continue(()) => Ok(expr.clone()),
        ControlFlow::Break(()) => Err(ParserError::RecursionLimitExceeded),
    }
}

pub fn check_output_count(output_count: usize) -> Result<()> {
    let subject = "the length of a SELECT list, with each * expanded,";
    check_count(output_count, MAX_EXPANDED_COLUMN_COUNT, subject)
}

/// DataFusion formats an expression's name, which holds all its literals, between two checks of the budget.
pub fn check_copied_bytes(byte_count: usize) -> Result<()> {
    check_count(
        byte_count,
        MAX_COPIED_TEXT_BYTES,
        "the size in bytes of the strings that output names copy into an expression",
    )
}

/// DataFusion finds each entry of a list by a linear search among `column_count` columns, and calls nothing
/// in between that could check the budget.
pub fn check_lookup_cost(entry_count: usize, column_count: usize) -> Result<()> {
    if entry_count * column_count > MAX_LOOKUP_COST {
        bail!(
            StatementTooComplex,
            "a list has {entry_count} entries over {column_count} columns; the product exceeds the limit of {MAX_LOOKUP_COST}"
        );
    }
    Ok(())
}

fn check_limit(count: usize, limit: usize, subject: &str) -> ControlFlow<Error> {
    convert_to_flow(check_count(count, limit, subject))
}

fn check_count(count: usize, limit: usize, subject: &str) -> Result<()> {
    if count > limit {
        bail!(StatementTooComplex, "{subject} exceeds the limit of {limit}");
    }
    Ok(())
}

#[derive(Default)]
struct Checker {
    expression_depth: usize,
    queries: Vec<QuerySize>,
    relation_count: usize,
    /// The name of each CTE that is yet to be visited, by the address of its query.
    cte_names: HashMap<*const ast::Query, String>,
    /// The expanded relation count of each CTE.
    cte_sizes: HashMap<String, usize>,
}

struct QuerySize {
    /// Including that of the enclosing queries.
    set_operation_depth: usize,
    /// With each reference to a CTE expanded, as DataFusion's traversals see it.
    relation_count: usize,
}

impl Checker {
    fn add_relations(&mut self, count: usize) -> ControlFlow<Error> {
        let Some(query) = self.queries.last_mut() else { return ControlFlow::Continue(()) };
        query.relation_count += count;
        check_limit(
            query.relation_count,
            MAX_EXPANDED_RELATION_COUNT,
            "the number of relations, with CTEs expanded,",
        )
    }
}

impl VisitorMut for Checker {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.cte_names.extend(ctes.map(|cte| (&raw const *cte.query, normalize_name(&cte.alias.name))));
        let depth = self.queries.last().map_or(0, |outer| outer.set_operation_depth)
            + measure_set_operations(&query.body);
        self.queries.push(QuerySize { set_operation_depth: depth, relation_count: 0 });
        check_limit(depth, MAX_SET_OPERATION_DEPTH, "the length of a chain of UNION, INTERSECT or EXCEPT")
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        let count = self.queries.pop().map_or(0, |query| query.relation_count);
        let Some(name) = self.cte_names.remove(&&raw const *query) else { return self.add_relations(count) };
        let size = self.cte_sizes.entry(name).or_default();
        *size = count.max(*size);
        ControlFlow::Continue(())
    }

    fn pre_visit_relation(&mut self, relation: &mut ast::ObjectName) -> ControlFlow<Error> {
        let name = relation.0.last().and_then(|part| part.as_ident()).map(normalize_name);
        self.add_relations(1 + name.and_then(|name| self.cte_sizes.get(&name)).unwrap_or(&0))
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
        if let Expr::Cube(elements) = expr {
            check_limit(
                elements.len(),
                MAX_CUBE_LENGTH,
                "for at most 4096 grouping sets, the length of a CUBE",
            )?;
        }
        self.expression_depth += 1;
        check_limit(self.expression_depth, MAX_EXPRESSION_DEPTH, "the depth of an expression")
    }

    fn post_visit_expr(&mut self, _expr: &mut Expr) -> ControlFlow<Error> {
        self.expression_depth -= 1;
        ControlFlow::Continue(())
    }
}

struct DepthChecker {
    /// The depth at each enclosing node.
    depths: Vec<usize>,
}

impl DepthChecker {
    fn enter_node(&mut self, added_depth: usize) -> ControlFlow<()> {
        let depth = self.depths.last().unwrap_or(&0) + added_depth;
        self.depths.push(depth);
        if depth > MAX_CLONED_DEPTH { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn leave_node(&mut self) -> ControlFlow<()> {
        self.depths.pop();
        ControlFlow::Continue(())
    }
}

impl Visitor for DepthChecker {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        self.enter_node(RELATION_DEPTH * measure_set_operations(&query.body))
    }

    fn post_visit_query(&mut self, _query: &ast::Query) -> ControlFlow<()> {
        self.leave_node()
    }

    fn pre_visit_table_factor(&mut self, _factor: &ast::TableFactor) -> ControlFlow<()> {
        self.enter_node(RELATION_DEPTH)
    }

    fn post_visit_table_factor(&mut self, _factor: &ast::TableFactor) -> ControlFlow<()> {
        self.leave_node()
    }

    fn pre_visit_expr(&mut self, _expr: &Expr) -> ControlFlow<()> {
        self.enter_node(1)
    }

    fn post_visit_expr(&mut self, _expr: &Expr) -> ControlFlow<()> {
        self.leave_node()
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
