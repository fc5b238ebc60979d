//! `CREATE INDEX`. It does nothing, but all of it is parsed, so that a missing semicolon cannot skip another statement.

use plimsoll_protocol::Result;

use super::definition::parse_table_name;
use super::tokens::Tokens;
use crate::command::TargetName;

/// Parses what follows `CREATE INDEX`. Returns the table, and the columns that are keys or included.
pub fn parse_index(tokens: &mut Tokens) -> Result<TargetName> {
    tokens.take_words("concurrently");
    if tokens.take_words("if not exists") || !tokens.starts_with("on") {
        tokens.parse_identifier()?;
    }
    tokens.expect_words("on")?;
    let table = parse_table_name(tokens)?;
    if tokens.take_words("using") {
        tokens.parse_identifier()?;
    }
    let mut column_names = Vec::from_iter(parse_required_list(tokens, parse_key)?.into_iter().flatten());
    if tokens.take_words("include") {
        column_names.extend(parse_required_list(tokens, Tokens::parse_identifier)?);
    }
    tokens.take_any(&["nulls distinct", "nulls not distinct"]);
    if tokens.take_words("with") {
        parse_required_list(tokens, parse_parameter)?;
    }
    if tokens.take_words("tablespace") {
        tokens.parse_identifier()?;
    }
    if tokens.take_words("where") {
        tokens.take_expression()?;
    }
    Ok(TargetName { table, column_names })
}

fn parse_required_list<'a, T>(
    tokens: &mut Tokens<'a>,
    parse: fn(&mut Tokens<'a>) -> Result<T>,
) -> Result<Vec<T>> {
    tokens.expect_words("(")?;
    let items = tokens.parse_separated(",", parse)?;
    tokens.expect_words(")").map(|()| items)
}

/// Returns the key's column, or `None` if it is an expression.
fn parse_key(tokens: &mut Tokens) -> Result<Option<String>> {
    let column_name = tokens.try_parse(|tokens| {
        tokens.parse_identifier().ok().filter(|_| !tokens.starts_with("(") && !tokens.starts_with("."))
    });
    if column_name.is_none() {
        tokens.take_expression()?;
    }
    if tokens.take_words("collate") {
        tokens.parse_qualified_name()?;
    }
    let has_operator_class = ![",", ")", "asc", "desc", "nulls"].iter().any(|word| tokens.starts_with(word));
    if has_operator_class {
        tokens.parse_qualified_name()?;
        tokens.parse_list(parse_parameter)?;
    }
    tokens.take_any(&["asc", "desc"]);
    tokens.take_any(&["nulls first", "nulls last"]);
    Ok(column_name)
}

fn parse_parameter(tokens: &mut Tokens) -> Result<()> {
    tokens.parse_qualified_name()?;
    if tokens.take_words("=") {
        tokens.parse_value()?;
    }
    Ok(())
}
