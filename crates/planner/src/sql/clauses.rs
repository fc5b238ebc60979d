//! Clauses that the parser accepts, and that are refused or have another form.

use std::collections::HashSet;

use datafusion::sql::sqlparser::ast::{self, Expr, LimitClause, SetExpr, TableFactor};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use plimsoll_protocol::{Result, bail};

use super::syntax::{build_number, normalize_name};
use crate::bind::{PAIR_AGGREGATES, VARIANCE_AGGREGATES};
use crate::scalar::{WITH_TIES, build_call, get_function_name};

const NESTED_CHANGE: &str = "INSERT, UPDATE, DELETE or MERGE inside another statement";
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

/// Refuses by name the clauses for which the parser would report a syntax error. `tokens` have no whitespace.
pub fn refuse_unparsed_clauses(tokens: &[TokenWithSpan]) -> Result<()> {
    use Keyword::{ALL, AS, BY, CUBE, DISTINCT, GROUP, GROUPING, NoKeyword, ROLLUP, SET, UPDATE, USING};
    for start in 0..tokens.len() {
        let rest = &tokens[start..];
        let get_keyword = |index: usize| match rest.get(index).map(|next| &next.token) {
            Some(Token::Word(word)) => Some(word.keyword),
            Some(Token::Number(..) | Token::LParen) => Some(NoKeyword),
            _ => None,
        };
        match [0, 1, 2, 3].map(get_keyword) {
            [Some(GROUP), Some(BY), Some(DISTINCT), _] => refuse_clauses([("GROUP BY DISTINCT", true)])?,
            [Some(GROUP), Some(BY), Some(ALL), Some(NoKeyword | CUBE | GROUPING | ROLLUP)] => {
                refuse_clauses([("GROUP BY ALL with a list of keys", true)])?
            }
            [Some(UPDATE), ..] if start == 0 || tokens[start - 1].token == Token::LParen => {
                let target =
                    rest.iter().take_while(|next| matches!(next.token, Token::Word(_) | Token::Period));
                let has_set = (2..target.count()).any(|index| get_keyword(index) == Some(SET));
                refuse_clauses([(NESTED_CHANGE, has_set)])?
            }
            [Some(USING), ..] if rest.get(1).is_some_and(|next| next.token == Token::LParen) => {
                let is_parenthesis =
                    |next: &TokenWithSpan| matches!(next.token, Token::LParen | Token::RParen);
                let length = rest[2..].iter().position(is_parenthesis);
                let has_alias = length.and_then(|length| get_keyword(length + 3)) == Some(AS);
                refuse_clauses([("an alias after USING (...)", has_alias)])?
            }
            _ => {}
        }
    }
    Ok(())
}

/// In an expression, the parser knows a subquery only by its first keyword. So each `((query) UNION ...)` or
/// `((query) LIMIT ...)` gets an unused CTE before its first operand, which [`rewrite_query`] removes.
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
            && continues_query(next.keyword, start.checked_sub(2).map(|previous| words[previous].1))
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

/// Whether `keyword`, after `previous ((...)`, shows that the parentheses hold a query.
fn continues_query(keyword: Keyword, previous: Option<&Token>) -> bool {
    use Keyword::*;
    match (keyword, previous) {
        (UNION | INTERSECT | EXCEPT | LIMIT | OFFSET | FETCH, _) => true,
        // Any other word can be the name of an aggregate, as in `array_agg((a) ORDER BY b)`.
        (ORDER, Some(Token::Word(word))) => matches!(
            word.keyword,
            SELECT | DISTINCT | WHERE | HAVING | ON | BY | AND | OR | NOT | WHEN | THEN | ELSE | BETWEEN
        ),
        (ORDER, _) => true,
        _ => false,
    }
}

pub fn rewrite_query(query: &mut ast::Query) -> Result<()> {
    query.with.take_if(|with| matches!(&with.cte_tables[..], [cte] if cte.alias.name.value == MARKER_CTE));
    let ast::Query {
        with,
        body,
        order_by,
        limit_clause,
        fetch: _,
        locks,
        for_clause,
        settings,
        format_clause,
        pipe_operators,
    } = &*query;
    refuse_clauses([
        (
            NESTED_CHANGE,
            matches!(
                **body,
                SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_) | SetExpr::Merge(_)
            ),
        ),
        ("INTERPOLATE", matches!(order_by, Some(ast::OrderBy { kind: _, interpolate: Some(_) }))),
        (
            "LIMIT BY",
            matches!(limit_clause, Some(LimitClause::LimitOffset { limit: _, offset: _, limit_by }) if !limit_by.is_empty()),
        ),
        ("SETTINGS", settings.is_some()),
        ("FORMAT", format_clause.is_some()),
        ("the pipe operator", !pipe_operators.is_empty()),
    ])?;
    for ast::Cte { alias, query: _, from, materialized: _, closing_paren_token: _ } in
        with.iter().flat_map(|with| &with.cte_tables)
    {
        refuse_clauses([("FROM after a CTE", from.is_some())])?;
        check_alias(alias)?;
    }
    if !locks.is_empty() {
        bail!(
            Unsupported,
            "FOR UPDATE and FOR SHARE are not supported; use REPEATABLE READ, and retry after SQLSTATE 40001"
        );
    }
    if let Some(clause) = for_clause {
        bail!(Syntax, "{clause} is not supported");
    }
    if let Some(ast::Fetch { with_ties, percent, quantity }) = query.fetch.take() {
        refuse_clauses([("FETCH with PERCENT", percent)])?;
        let offset = match query.limit_clause.take() {
            None => None,
            Some(LimitClause::LimitOffset { limit: None, offset, .. }) => offset,
            Some(_) => bail!(Syntax, "a query cannot have both LIMIT and FETCH"),
        };
        let count = quantity.unwrap_or_else(|| build_number(1));
        let limit = Some(if with_ties { build_call(WITH_TIES, [count]) } else { count });
        query.limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: vec![] });
    }
    let has_ties = keeps_ties(query.limit_clause.as_ref());
    merge_parenthesized_query(query)?;
    if has_ties && query.order_by.is_none() {
        bail!(Syntax, "WITH TIES cannot be specified without ORDER BY clause");
    }
    Ok(())
}

/// Returns whether the rewritten `clause` is `FETCH ... WITH TIES`.
pub fn keeps_ties(clause: Option<&LimitClause>) -> bool {
    matches!(clause, Some(LimitClause::LimitOffset { limit: Some(Expr::Function(call)), .. })
        if get_function_name(&call.name).is_some_and(|name| name == WITH_TIES))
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

/// Each pair is the name of a clause, and whether the statement has it.
///
/// The callers destructure their nodes without `..`, so a field that a new parser version adds cannot be ignored.
pub fn refuse_clauses<const N: usize>(clauses: [(&str, bool); N]) -> Result<()> {
    match clauses.into_iter().find(|(_, is_present)| *is_present) {
        Some((clause, _)) => bail!(Unsupported, "{clause} is not supported"),
        None => Ok(()),
    }
}

fn check_alias(ast::TableAlias { explicit: _, name, columns, at }: &ast::TableAlias) -> Result<()> {
    if name.quote_style == Some('\'') {
        bail!(Syntax, "unexpected string {name}: put an alias in double quotes");
    }
    let has_type = columns.iter().any(|ast::TableAliasColumnDef { name: _, data_type }| data_type.is_some());
    refuse_clauses([("a type in a list of column aliases", has_type), ("AT after an alias", at.is_some())])
}

pub fn check_table_factor(factor: &TableFactor) -> Result<()> {
    let alias = match factor {
        TableFactor::Table {
            name,
            alias,
            args,
            with_hints,
            version,
            with_ordinality,
            partitions,
            json_path,
            sample,
            index_hints,
        } => {
            refuse_clauses([
                ("TABLESAMPLE", sample.is_some()),
                ("WITH ORDINALITY", *with_ordinality && super::unnest::find_set_function(name).is_none()),
                ("a table hint", !with_hints.is_empty() || !index_hints.is_empty()),
                ("a table version", version.is_some()),
                ("PARTITION in FROM", !partitions.is_empty()),
                ("a JSON path in FROM", json_path.is_some()),
                ("SETTINGS", matches!(args, Some(ast::TableFunctionArgs { args: _, settings: Some(_) }))),
            ])?;
            alias
        }
        TableFactor::Derived { lateral: _, subquery: _, alias, sample } => {
            refuse_clauses([("TABLESAMPLE", sample.is_some())])?;
            alias
        }
        TableFactor::UNNEST {
            alias,
            array_exprs: _,
            with_offset,
            with_offset_alias: _,
            with_ordinality: _,
        } => {
            refuse_clauses([("WITH OFFSET", *with_offset)])?;
            alias
        }
        TableFactor::NestedJoin { table_with_joins: _, alias }
        | TableFactor::Function { lateral: _, name: _, args: _, with_ordinality: _, alias } => alias,
        _ => bail!(Unsupported, "{factor} is not supported in FROM"),
    };
    alias.iter().try_for_each(check_alias)
}

pub fn check_select(select: &ast::Select) -> Result<()> {
    let ast::Select {
        select_token: _,
        optimizer_hints: _,
        distinct: _,
        select_modifiers,
        top,
        top_before_distinct: _,
        projection,
        exclude,
        into,
        from: _,
        lateral_views,
        prewhere,
        selection: _,
        connect_by,
        group_by: _,
        cluster_by,
        distribute_by,
        sort_by,
        having: _,
        named_window: _,
        qualify: _,
        window_before_qualify: _,
        value_table_mode,
        flavor,
    } = select;
    if into.is_some() {
        bail!(Unsupported, "SELECT INTO is not supported; use CREATE TABLE AS");
    }
    if !connect_by.is_empty() {
        bail!(Syntax, "CONNECT BY is not supported");
    }
    refuse_clauses([
        ("SELECT TOP", top.is_some()),
        ("a SELECT modifier", select_modifiers.is_some() || value_table_mode.is_some()),
        ("EXCLUDE in a SELECT list", exclude.is_some()),
        ("LATERAL VIEW", !lateral_views.is_empty()),
        ("PREWHERE", prewhere.is_some()),
        ("CLUSTER BY", !cluster_by.is_empty()),
        ("DISTRIBUTE BY", !distribute_by.is_empty()),
        ("SORT BY", !sort_by.is_empty()),
        ("FROM before SELECT", *flavor != ast::SelectFlavor::Standard),
    ])?;
    // The parser takes the second of two adjacent strings for an alias.
    for item in projection {
        if let ast::SelectItem::ExprWithAlias { alias, .. } = item
            && alias.quote_style == Some('\'')
        {
            bail!(Syntax, "unexpected string {alias}: concatenate with ||, or put an alias in double quotes");
        }
    }
    Ok(())
}

/// Turns DuckDB's `f(x IGNORE NULLS)` into the standard's `f(x) IGNORE NULLS`.
pub fn move_null_treatment(expr: &mut Expr) {
    let Expr::Function(ast::Function {
        args: ast::FunctionArguments::List(list), null_treatment, over, ..
    }) = expr
    else {
        return;
    };
    if null_treatment.is_some() {
        return;
    }
    if let [ast::FunctionArgumentClause::IgnoreOrRespectNulls(treatment)] = list.clauses[..] {
        *null_treatment = Some(treatment);
        list.clauses.clear();
    } else if let (Some(_), Some(ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(argument)))) =
        (over, list.args.last_mut())
    {
        *null_treatment = take_trailing_null_treatment(argument);
    }
}

/// The parser gives the null treatment in `f(1 + g(x) IGNORE NULLS)` to `g`.
fn take_trailing_null_treatment(expr: &mut Expr) -> Option<ast::NullTreatment> {
    match expr {
        Expr::Function(ast::Function { null_treatment, over: None, .. }) => null_treatment.take(),
        Expr::UnaryOp { expr: last, .. }
        | Expr::BinaryOp { right: last, .. }
        | Expr::IsDistinctFrom(_, last)
        | Expr::IsNotDistinctFrom(_, last)
        | Expr::Between { high: last, .. }
        | Expr::Like { pattern: last, .. }
        | Expr::ILike { pattern: last, .. }
        | Expr::SimilarTo { pattern: last, .. }
        | Expr::AtTimeZone { time_zone: last, .. } => take_trailing_null_treatment(last),
        _ => None,
    }
}

/// Refuses the kinds of `expr`, and their parts, that have no effect on the plan.
pub fn check_expr(expr: &Expr) -> Result<()> {
    use ast::CeilFloorKind::DateTimeField;
    match expr {
        Expr::Function(call) => check_call(call),
        Expr::TypedString(literal) if matches!(literal.value.value, ast::Value::Number(..)) => {
            bail!(Syntax, "the value in {expr} must be in single quotes")
        }
        Expr::Identifier(_)
        | Expr::CompoundIdentifier(_)
        | Expr::CompoundFieldAccess { root: _, access_chain: _ }
        | Expr::IsFalse(_)
        | Expr::IsNotFalse(_)
        | Expr::IsTrue(_)
        | Expr::IsNotTrue(_)
        | Expr::IsNull(_)
        | Expr::IsNotNull(_)
        | Expr::IsUnknown(_)
        | Expr::IsNotUnknown(_)
        | Expr::IsDistinctFrom(_, _)
        | Expr::IsNotDistinctFrom(_, _)
        | Expr::InList { expr: _, list: _, negated: _ }
        | Expr::InSubquery { expr: _, subquery: _, negated: _ }
        | Expr::Between { expr: _, negated: _, low: _, high: _ }
        | Expr::BinaryOp { left: _, op: _, right: _ }
        | Expr::Like { negated: _, any: _, expr: _, pattern: _, escape_char: _ }
        | Expr::ILike { negated: _, any: _, expr: _, pattern: _, escape_char: _ }
        | Expr::SimilarTo { negated: _, expr: _, pattern: _, escape_char: _ }
        | Expr::AnyOp { left: _, compare_op: _, right: _, is_some: _ }
        | Expr::AllOp { left: _, compare_op: _, right: _ }
        | Expr::UnaryOp { op: _, expr: _ }
        | Expr::Cast { kind: _, expr: _, data_type: _, array: false, format: None }
        | Expr::AtTimeZone { timestamp: _, time_zone: _ }
        | Expr::Extract { field: _, syntax: _, expr: _ }
        | Expr::Ceil { expr: _, field: DateTimeField(ast::DateTimeField::NoDateTime) }
        | Expr::Floor { expr: _, field: DateTimeField(ast::DateTimeField::NoDateTime) }
        | Expr::Position { expr: _, r#in: _ }
        | Expr::Substring { expr: _, substring_from: _, substring_for: _, special: _, shorthand: _ }
        | Expr::Trim { trim_where: _, trim_what: _, expr: _, trim_characters: _ }
        | Expr::Overlay { expr: _, overlay_what: _, overlay_from: _, overlay_for: _ }
        | Expr::Collate { expr: _, collation: _ }
        | Expr::Nested(_)
        | Expr::Value(_)
        | Expr::TypedString(ast::TypedString { data_type: _, value: _, uses_odbc_syntax: _ })
        | Expr::Case { case_token: _, end_token: _, operand: _, conditions: _, else_result: _ }
        | Expr::Exists { subquery: _, negated: _ }
        | Expr::Subquery(_)
        | Expr::GroupingSets(_)
        | Expr::Cube(_)
        | Expr::Rollup(_)
        | Expr::Tuple(_)
        | Expr::Array(ast::Array { elem: _, named: _ })
        | Expr::Interval(_) => Ok(()),
        _ => bail!(Unsupported, "{expr} is not supported"),
    }
}

/// Returns whether a call of `name` follows the ORDER BY in its arguments, or has the same result in any order.
fn accepts_order(name: &str, argument_count: usize) -> bool {
    match name {
        "array_agg" | "nth_value" | "string_agg" => true,
        // The sort key is the value.
        "percentile_cont" | "percentile_disc" => argument_count == 1,
        "mode" => argument_count == 0,
        "avg" | "bit_and" | "bit_or" | "bit_xor" | "bool_and" | "bool_or" | "count" | "every" | "max"
        | "median" | "min" | "sum" => true,
        _ if PAIR_AGGREGATES.contains(&name) || VARIANCE_AGGREGATES.contains(&name) => true,
        // A scalar function gets its own error later.
        _ => plimsoll_expr::list_function_names().contains(&name),
    }
}

fn check_call(call: &ast::Function) -> Result<()> {
    let ast::Function {
        name,
        uses_odbc_syntax: _,
        parameters,
        args,
        filter: _,
        null_treatment,
        over,
        within_group: _,
    } = call;
    let name = name.0.last().and_then(|part| part.as_ident()).map(normalize_name).unwrap_or_default();
    let selects_value = matches!(name.as_str(), "lag" | "lead" | "first_value" | "last_value" | "nth_value");
    if *null_treatment == Some(ast::NullTreatment::IgnoreNulls) && !(selects_value && over.is_some()) {
        bail!(Unsupported, "IGNORE NULLS is not supported for {name}");
    }
    refuse_clauses([("a second list of arguments", *parameters != ast::FunctionArguments::None)])?;
    let ast::FunctionArguments::List(ast::FunctionArgumentList { duplicate_treatment, args, clauses }) = args
    else {
        return Ok(());
    };
    if name != "make_interval"
        && args.iter().any(|argument| !matches!(argument, ast::FunctionArg::Unnamed(_)))
    {
        bail!(Unsupported, "named arguments are not supported for {name}");
    }
    for clause in clauses {
        if !matches!(clause, ast::FunctionArgumentClause::OrderBy(_)) || !accepts_order(&name, args.len()) {
            bail!(Unsupported, "{clause} is not supported in the arguments of {name}");
        }
    }
    // DataFusion would take `count(name.*)` for `count(*)`, which also counts NULL-extended rows, and
    // `count(DISTINCT *)` for the count of one constant.
    match &args[..] {
        [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::QualifiedWildcard(name))] => {
            bail!(Unsupported, "{name}.* is not supported as an argument; name a column")
        }
        [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Wildcard)]
            if *duplicate_treatment == Some(ast::DuplicateTreatment::Distinct) =>
        {
            bail!(Syntax, "DISTINCT * is not valid as an argument; name the columns")
        }
        _ => Ok(()),
    }
}
