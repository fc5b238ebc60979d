//! Clauses that the parser accepts, and that are refused or have another form.

use std::collections::HashSet;

use datafusion::sql::sqlparser::ast::{self, Expr, LimitClause, SetExpr, TableFactor};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use plimsoll_protocol::{Result, bail};

use super::syntax::build_number;

const MARKER_CTE: &str = "?set operation?";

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

/// In an expression, the parser knows a subquery only by its first keyword. So each `((query) UNION ...)` gets an
/// unused CTE before its first operand, which [`rewrite_query`] removes.
pub fn mark_set_operations(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let words = tokens.iter().enumerate().filter(|(_, token)| !matches!(token.token, Token::Whitespace(_)));
    let words: Vec<_> = words.map(|(index, token)| (index, &token.token)).collect();
    let (mut open_positions, mut marked_indexes) = (Vec::new(), HashSet::new());
    for (position, (_, token)) in words.iter().enumerate() {
        if **token == Token::LParen {
            open_positions.push(position);
        } else if **token == Token::RParen
            && let Some(start @ 1..) = open_positions.pop()
            && let (index, Token::LParen) = words[start - 1]
            && let Some((_, Token::Word(next))) = words.get(position + 1)
            && matches!(next.keyword, Keyword::UNION | Keyword::INTERSECT | Keyword::EXCEPT)
        {
            marked_indexes.insert(index);
        }
    }
    let [with, r#as, select, null] = ["WITH", "AS", "SELECT", "NULL"].map(Token::make_keyword);
    let marker =
        [with, Token::make_word(MARKER_CTE, Some('"')), r#as, Token::LParen, select, null, Token::RParen];
    let expand = |(index, token)| {
        let added = if marked_indexes.contains(&index) { &marker[..] } else { &[] };
        std::iter::once(token).chain(added.iter().cloned().map(TokenWithSpan::wrap))
    };
    tokens.into_iter().enumerate().flat_map(expand).collect()
}

pub fn rewrite_query(query: &mut ast::Query) -> Result<()> {
    query.with.take_if(|with| matches!(&with.cte_tables[..], [cte] if cte.alias.name.value == MARKER_CTE));
    if !query.locks.is_empty() {
        bail!(Unsupported, "FOR UPDATE and FOR SHARE are not supported: tables are read-only");
    }
    if let Some(clause) = &query.for_clause {
        bail!(Syntax, "{clause} is not supported");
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
    merge_parenthesized_query(query)
}

/// As in PostgreSQL, the clauses around a query in parentheses are that query's own.
fn merge_parenthesized_query(query: &mut ast::Query) -> Result<()> {
    fn merge_clause<T>(outer: &mut Option<T>, inner: Option<T>, clause: &str) -> Result<()> {
        if outer.is_some() && inner.is_some() {
            bail!(Syntax, "multiple {clause} clauses are not allowed");
        }
        *outer = outer.take().or(inner);
        Ok(())
    }
    let SetExpr::Query(inner) = &mut *query.body else { return Ok(()) };
    rewrite_query(inner)?;
    merge_clause(&mut query.with, inner.with.take(), "WITH")?;
    merge_clause(&mut query.order_by, inner.order_by.take(), "ORDER BY")?;
    match (&mut query.limit_clause, inner.limit_clause.take()) {
        (
            Some(LimitClause::LimitOffset { limit, offset, .. }),
            Some(LimitClause::LimitOffset { limit: inner_limit, offset: inner_offset, .. }),
        ) => {
            merge_clause(limit, inner_limit, "LIMIT")?;
            merge_clause(offset, inner_offset, "OFFSET")?;
        }
        (outer_clause, inner_clause) => merge_clause(outer_clause, inner_clause, "LIMIT")?,
    }
    let no_rows = ast::Values { explicit_row: false, value_keyword: false, rows: vec![] };
    *query.body = std::mem::replace(&mut *inner.body, SetExpr::Values(no_rows));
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

pub fn check_select(select: &ast::Select) -> Result<()> {
    if select.into.is_some() {
        bail!(Unsupported, "SELECT INTO is not supported; use CREATE TABLE AS");
    }
    if !select.connect_by.is_empty() {
        bail!(Syntax, "CONNECT BY is not supported");
    }
    // The parser takes the second of two adjacent strings for an alias.
    for item in &select.projection {
        if let ast::SelectItem::ExprWithAlias { alias, .. } = item
            && alias.quote_style == Some('\'')
        {
            bail!(Syntax, "unexpected string {alias}: concatenate with ||, or put an alias in double quotes");
        }
    }
    Ok(())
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
