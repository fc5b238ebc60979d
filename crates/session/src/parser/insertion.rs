//! `INSERT`. A VALUES list of only literals and parameters is read here, and never reaches the planner.

use std::collections::BTreeSet;

use datafusion::common::TableReference;
use datafusion::sql::parser::Statement;
use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::ast::{self, SetExpr};
use datafusion::sql::sqlparser::tokenizer::Token;
use plimsoll_budget::check_budget;
use plimsoll_planner::{convert_error, normalize_name};
use plimsoll_protocol::{Result, bail};

use super::tables::is_plain_type;
use super::tokens::{Tokens, split_statements};
use super::{parse_query, parse_tree};
use crate::command::{Command, Insertion, Query, TargetName};
use crate::namespace::{SYSTEM_SCHEMA, quote_name};
use crate::uploads::{Entry, INSERTED_ROWS_NAME, Literal, LiteralRows};

pub fn parse_command(tokens: &mut Tokens) -> Result<Option<Command>> {
    let with_clause = if tokens.starts_with("with") { tokens.take_until(&["insert into"]) } else { "" };
    if !tokens.take_words("insert into") {
        return Ok(None);
    }
    let table = tokens.parse_relation_name()?;
    let alias = if tokens.take_words("as") { tokens.parse_identifier()? } else { table.name.clone() };
    let is_query_next =
        ["( select", "( with", "( values (", "( table", "( ("].iter().any(|words| tokens.starts_with(words));
    let column_names =
        if is_query_next { Vec::new() } else { tokens.parse_list(Tokens::parse_identifier)? };
    let is_values_list = tokens.starts_with("values") || tokens.starts_with("default values");
    let rest = tokens.get_rest();
    let literal_rows =
        tokens.try_parse(|tokens| parse_literal_rows(tokens).filter(|_| with_clause.is_empty()));
    let mut query = match &literal_rows {
        Some(rows) => describe_literal_rows(&rest[..rest.len() - tokens.get_rest().len()], rows),
        None if column_names.is_empty() && tokens.take_words("default values") => {
            parse_query("VALUES (DEFAULT)")?
        }
        None => parse_source_query(tokens, with_clause)?,
    };
    let returning =
        tokens.take_words("returning").then(|| parse_returning(tokens, &alias, with_clause)).transpose()?;
    // The list may repeat a parameter of the source query, or one of its own.
    query.has_repeated_parameter |= returning.as_ref().is_some_and(|list| list.parameter_count > 0);
    Ok(Some(Command::Insert(Insertion {
        target: TargetName { table, column_names },
        query,
        is_values_list,
        literal_rows: literal_rows.map(Into::into),
        returning: returning.map(Into::into),
    })))
}

fn parse_source_query(tokens: &mut Tokens, with_clause: &str) -> Result<Query> {
    let clauses =
        ["on conflict (", "on conflict on", "on conflict do", "overriding system", "overriding user"];
    if let Some(clause) = clauses.iter().find(|words| tokens.contains_words(words)) {
        bail!(Unsupported, "INSERT with {} is not supported", clause.trim_end_matches(" (").to_uppercase());
    }
    let has_own_clause = tokens.starts_with("with");
    match tokens.take_until(&["returning"]) {
        "" => Err(tokens.build_error("VALUES or a query")),
        // As in PostgreSQL, a VALUES list that has its own WITH clause is an ordinary query.
        sql if has_own_clause
            && (!with_clause.is_empty() || matches!(*parse_tree(sql)?.body, SetExpr::Values(_))) =>
        {
            parse_query(format!("{with_clause} SELECT * FROM ({sql}) source").trim_start())
        }
        sql if with_clause.is_empty() => parse_query(sql),
        sql => parse_query(&format!("{with_clause} {sql}")),
    }
}

fn parse_returning(tokens: &mut Tokens, alias: &str, with_clause: &str) -> Result<Query> {
    if tokens.is_at_end() || tokens.starts_with("distinct") || tokens.starts_with("all") {
        return Err(tokens.build_error("an expression"));
    }
    let (relation, alias) = (quote_name(INSERTED_ROWS_NAME), quote_name(alias));
    let sql = format!("SELECT {} FROM {SYSTEM_SCHEMA}.{relation} AS {alias}", tokens.take_rest());
    let tree = parse_tree(&sql)?;
    if !matches!(*tree.body, SetExpr::Select(_)) {
        bail!(Syntax, "syntax error: RETURNING takes only a list of expressions");
    }
    if !with_clause.is_empty() {
        check_no_cte_reference(tree, with_clause)?;
    }
    parse_query(&sql)
}

/// `RETURNING` is a second query, which could only evaluate a query of `with_clause` again, and so get other rows.
fn check_no_cte_reference(tree: Box<ast::Query>, with_clause: &str) -> Result<()> {
    let statement = Statement::Statement(Box::new(ast::Statement::Query(tree)));
    let (references, _) = resolve_table_references(&statement, true).map_err(convert_error)?;
    let ctes =
        parse_tree(&format!("{with_clause} SELECT 1"))?.with.into_iter().flat_map(|with| with.cte_tables);
    for name in ctes.map(|cte| normalize_name(&cte.alias.name)) {
        if references.contains(&TableReference::bare(name.as_str())) {
            bail!(
                Unsupported,
                "WITH query \"{name}\" is not supported in RETURNING; repeat it in the subquery"
            );
        }
    }
    Ok(())
}

fn describe_literal_rows(sql: &str, rows: &LiteralRows) -> Query {
    let numbers = Vec::from_iter(rows.entries.iter().filter_map(|entry| match entry.literal {
        Literal::Parameter(number) => Some(usize::from(number)),
        _ => None,
    }));
    Query {
        sql: sql.into(),
        parameter_count: numbers.iter().copied().max().unwrap_or(0),
        has_repeated_parameter: BTreeSet::from_iter(&numbers).len() < numbers.len(),
        parameterized_columns: Default::default(),
    }
}

/// Returns whether `sql` is one literal, with at most a cast.
pub fn is_literal(sql: &str) -> bool {
    split_statements(sql).is_ok_and(|mut statements| {
        statements
            .iter_mut()
            .all(|tokens| parse_entry(tokens, &mut LiteralRows::default()).is_some() && tokens.is_at_end())
    })
}

fn parse_literal_rows(tokens: &mut Tokens) -> Option<LiteralRows> {
    let (mut rows, mut separator) = (LiteralRows::default(), "values (");
    while tokens.take_words(separator) {
        check_budget();
        let first_index = rows.entries.len();
        while parse_entry(tokens, &mut rows).and_then(|()| tokens.take_any(&[",", ")"]))? == "," {}
        if first_index == 0 {
            (rows.column_count, separator) = (rows.entries.len(), ", (");
        } else if rows.entries.len() - first_index != rows.column_count {
            return None;
        }
    }
    // A repeated parameter has one type in all its uses, which the planner chooses.
    let is_complete = rows.column_count > 0 && (tokens.is_at_end() || tokens.starts_with("returning"));
    (is_complete && !describe_literal_rows("", &rows).has_repeated_parameter).then_some(rows)
}

fn parse_entry(tokens: &mut Tokens, rows: &mut LiteralRows) -> Option<()> {
    let mut cast_type = tokens.take_any(&["date", "timestamp", "timestamptz", "time"]);
    // A cast binds more tightly than a sign.
    let may_have_cast = cast_type.is_none() && !matches!(tokens.peek_token()?, Token::Minus);
    let (literal, text) = match tokens.peek_token()? {
        Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_) => {
            (Literal::String, tokens.parse_string().ok()?)
        }
        _ if cast_type.is_some() => return None,
        Token::Number(_, false) | Token::Minus => {
            let text = tokens.parse_number().ok()?.replace('_', "");
            let integer_literal =
                |value| if i32::try_from(value).is_ok() { Literal::Integer } else { Literal::Bigint };
            (text.parse::<i64>().map_or(Literal::Numeric, integer_literal), text)
        }
        Token::Placeholder(_) => (Literal::Parameter(tokens.parse_parameter().ok()?), String::new()),
        _ => match tokens.take_any(&["null", "default", "true", "false"])? {
            "null" => (Literal::Null, String::new()),
            "default" => (Literal::Default, String::new()),
            word => (Literal::Boolean, word.into()),
        },
    };
    if may_have_cast && literal != Literal::Default && tokens.take_words("::") {
        cast_type = Some(tokens.take_until(&[",", ")"]));
    }
    let cast_index = match cast_type {
        None => None,
        Some(sql_type) if let Some(index) = rows.cast_types.iter().position(|other| other == sql_type) => {
            Some(index as u8)
        }
        Some(sql_type) => {
            rows.cast_types.push(is_plain_type(sql_type).then(|| sql_type.into())?);
            Some(u8::try_from(rows.cast_types.len() - 1).ok()?)
        }
    };
    let start = rows.texts.len() as u32;
    rows.texts.push_str(&text);
    rows.entries.push(Entry { literal, text_range: start..rows.texts.len() as u32, cast_index });
    Some(())
}
