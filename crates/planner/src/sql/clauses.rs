//! Clauses that DataFusion lacks or silently ignores.

use datafusion::sql::sqlparser::ast::{self, Expr, GroupByExpr, LimitClause, TableFactor};
use plimsoll_protocol::{Result, bail};

use super::syntax::build_number;
use super::windows::inline_named_windows;

pub fn rewrite_query(query: &mut ast::Query) -> Result<()> {
    if !query.locks.is_empty() {
        bail!(Unsupported, "FOR UPDATE and FOR SHARE are not supported: tables are read-only");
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

pub fn check_table_factor(factor: &TableFactor) -> Result<()> {
    match factor {
        TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } => {
            bail!(Unsupported, "TABLESAMPLE is not supported")
        }
        TableFactor::Table { with_ordinality: true, .. } => {
            bail!(Unsupported, "WITH ORDINALITY is not supported")
        }
        _ => Ok(()),
    }
}

pub fn rewrite_select(select: &mut ast::Select, order_by: &mut Option<ast::OrderBy>) -> Result<()> {
    if select.into.is_some() {
        bail!(Unsupported, "SELECT INTO is not supported; use CREATE TABLE AS");
    }
    if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
        *keys = std::mem::take(keys).into_iter().flat_map(expand_grouping_lists).collect();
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

/// DataFusion would take `count(name.*)` for `count(*)`, which also counts NULL-extended rows.
pub fn check_expr(expr: &Expr) -> Result<()> {
    if let Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) = expr
        && let [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::QualifiedWildcard(name))] = &list.args[..]
    {
        bail!(Unsupported, "{name}.* is not supported as an argument; name a column");
    }
    Ok(())
}
