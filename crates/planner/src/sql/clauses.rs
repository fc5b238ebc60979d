//! Clauses that DataFusion lacks or silently ignores.

use datafusion::sql::sqlparser::ast::{self, Expr, GroupByExpr, LimitClause, TableFactor};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use plimsoll_protocol::{Result, bail};

use super::syntax::{build_number, fill_expr, take_expr};
use super::windows::inline_named_windows;

/// Refuses what PostgreSQL reads as one token, and the parser as several: `0b1` would be `0 AS b1`.
pub fn check_tokens(tokens: &[TokenWithSpan]) -> Result<()> {
    for (index, first) in tokens.iter().enumerate() {
        let get_next = |distance: usize| tokens.get(index + distance).map(|next| &next.token);
        match (&first.token, get_next(1), get_next(2)) {
            (Token::Number(digits, _), Some(Token::Word(word)), _) if word.quote_style.is_none() => {
                bail!(Syntax, "trailing junk after numeric literal: {digits}{word}")
            }
            (Token::Word(prefix), Some(Token::Ampersand), Some(Token::Word(name)))
                if prefix.quote_style.is_none()
                    && prefix.value.eq_ignore_ascii_case("u")
                    && name.quote_style.is_some() =>
            {
                bail!(Unsupported, "the identifier U&{name} is not supported: write it without escapes")
            }
            _ => {}
        }
    }
    Ok(())
}

pub fn rewrite_query(query: &mut ast::Query) -> Result<()> {
    if !query.locks.is_empty() {
        bail!(Unsupported, "FOR UPDATE and FOR SHARE are not supported: tables are read-only");
    }
    if let Some(clause) = &query.for_clause {
        bail!(Syntax, "{clause} is not supported");
    }
    if let Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(keys), .. }) = &mut query.order_by {
        keys.iter_mut().for_each(|key| unwrap_sort_key(&mut key.expr));
    }
    if let Some(fetch) = query.fetch.take() {
        if fetch.with_ties || fetch.percent {
            bail!(Unsupported, "FETCH with PERCENT or WITH TIES is not supported");
        }
        let offset = match query.limit_clause.take() {
            None => None,
            Some(LimitClause::LimitOffset { limit: None, offset, .. }) => offset,
            Some(_) => bail!(Syntax, "a query cannot have both LIMIT and FETCH"),
        };
        let limit = fetch.quantity.or_else(|| Some(build_number(1)));
        query.limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: vec![] });
    }
    Ok(())
}

/// A position or an output name keeps its meaning in parentheses.
fn unwrap_sort_key(key: &mut Expr) {
    while let Expr::Nested(inner) = key {
        *key = take_expr(inner);
    }
}

pub fn check_table_factor(factor: &TableFactor) -> Result<()> {
    match factor {
        TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } => {
            bail!(Unsupported, "TABLESAMPLE is not supported")
        }
        TableFactor::Table { with_ordinality: true, .. } => {
            bail!(Unsupported, "WITH ORDINALITY is not supported")
        }
        TableFactor::NestedJoin { table_with_joins, .. } => check_joins(table_with_joins),
        _ => Ok(()),
    }
}

/// DataFusion would take a join that lacks its condition for a cross join.
fn check_joins(table: &ast::TableWithJoins) -> Result<()> {
    use ast::JoinOperator::{Inner, Join};
    match table.joins.iter().find(|join| {
        matches!(join.join_operator, Join(ast::JoinConstraint::None) | Inner(ast::JoinConstraint::None))
    }) {
        Some(_) => bail!(Syntax, "JOIN needs ON or USING; for all pairs, write CROSS JOIN"),
        None => Ok(()),
    }
}

pub fn rewrite_select(select: &mut ast::Select, order_by: &mut Option<ast::OrderBy>) -> Result<()> {
    if select.into.is_some() {
        bail!(Unsupported, "SELECT INTO is not supported; use CREATE TABLE AS");
    }
    if !select.connect_by.is_empty() {
        bail!(Syntax, "CONNECT BY is not supported");
    }
    select.from.iter().try_for_each(check_joins)?;
    // The parser takes the second of two adjacent strings for an alias.
    for item in &select.projection {
        if let ast::SelectItem::ExprWithAlias { alias, .. } = item
            && alias.quote_style == Some('\'')
        {
            bail!(Syntax, "unexpected string {alias}: concatenate with ||, or put an alias in double quotes");
        }
    }
    if let Some(ast::Distinct::On(keys)) = &mut select.distinct {
        keys.iter_mut().for_each(unwrap_sort_key);
    }
    if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
        *keys = std::mem::take(keys).into_iter().flat_map(expand_grouping_lists).collect();
        // HAVING alone makes one group, which DataFusion does only for an aggregate.
        if let Some(condition) = select.having.as_mut().filter(|_| keys.is_empty()) {
            *condition = fill_expr("$1 AND count(*) >= 0", &[take_expr(condition)])?;
        }
    }
    inline_named_windows(select, order_by)
}

/// Removes the parenthesized lists from an element of GROUP BY, except in GROUPING SETS.
fn expand_grouping_lists(key: Expr) -> Vec<Expr> {
    match key {
        Expr::Tuple(items) if items.is_empty() => vec![Expr::GroupingSets(vec![vec![]])],
        Expr::Tuple(items) => items,
        Expr::Rollup(lists) if lists.iter().any(|list| list.len() > 1) => {
            vec![Expr::GroupingSets((0..=lists.len()).map(|count| lists[..count].concat()).collect())]
        }
        _ => vec![key],
    }
}

/// DataFusion would take `count(name.*)` for `count(*)`, which also counts NULL-extended rows, and
/// `count(DISTINCT *)` for the count of one constant.
pub fn check_expr(expr: &Expr) -> Result<()> {
    if let Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) = expr
        && let [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::QualifiedWildcard(name))] = &list.args[..]
    {
        bail!(Unsupported, "{name}.* is not supported as an argument; name a column");
    }
    if let Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) = expr
        && list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct)
        && list.args == [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Wildcard)]
    {
        bail!(Syntax, "DISTINCT * is not valid as an argument; name the columns");
    }
    Ok(())
}
