//! Statements that change the catalog.

use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_store::TEMPORARY_SCHEMA;

use super::access::parse_role_name;
use super::table_properties::parse_table_properties;
use super::tables::{parse_alteration, parse_column_declaration, parse_external_column};
use super::tokens::Tokens;
use super::{check_not_repeated, parse_query};
use crate::access::RoleName;
use crate::command::{AlterRelation, Command, DropRelations, NewRelation};
use crate::namespace::RelationName;

pub fn parse_command(tokens: &mut Tokens) -> Result<Option<Command>> {
    let verbs =
        ["drop table", "drop view", "create schema", "drop schema", "alter table", "alter view", "create"];
    let Some(verb) = tokens.take_any(&verbs) else { return Ok(None) };
    Ok(Some(match verb {
        "create" => return parse_create(tokens),
        "create schema" => parse_create_schema(tokens)?,
        "drop schema" => Command::DropSchemas {
            if_exists: tokens.take_words("if exists"),
            names: tokens.parse_separated(",", Tokens::parse_identifier)?,
            cascade: parse_cascade(tokens),
        },
        "alter table" | "alter view" => Command::Alter(AlterRelation {
            is_view: verb == "alter view",
            if_exists: tokens.take_words("if exists"),
            name: parse_table_name(tokens)?,
            alteration: parse_alteration(tokens, verb)?,
        }),
        _ => Command::Drop(DropRelations {
            is_view: verb == "drop view",
            if_exists: tokens.take_words("if exists"),
            names: tokens.parse_separated(",", Tokens::parse_relation_name)?,
            cascade: parse_cascade(tokens),
        }),
    }))
}

pub fn parse_cascade(tokens: &mut Tokens) -> bool {
    tokens.take_any(&["cascade", "restrict"]) == Some("cascade")
}

/// No table inherits from another, so `ONLY` changes nothing.
pub fn parse_table_name(tokens: &mut Tokens) -> Result<RelationName> {
    tokens.take_words("only");
    tokens.parse_relation_name()
}

/// Returns the error for the clause that is next in the statement `verb`.
pub fn refuse_clause(tokens: &mut Tokens, verb: &str) -> Error {
    if tokens.is_at_end() {
        return tokens.build_error("a clause");
    }
    let words = Vec::from_iter(tokens.take_rest().split_whitespace().take(2)).join(" ");
    error!(Unsupported, "{} with \"{words}\" is not supported", verb.to_uppercase())
}

fn parse_create_schema(tokens: &mut Tokens) -> Result<Command> {
    let if_not_exists = tokens.take_words("if not exists");
    let name = (!tokens.starts_with("authorization")).then(|| tokens.parse_identifier()).transpose()?;
    let owner =
        if tokens.take_words("authorization") { parse_role_name(tokens)? } else { RoleName::CurrentRole };
    if ["create", "grant"].iter().any(|word| tokens.starts_with(word)) {
        return Err(refuse_clause(tokens, "create schema"));
    }
    Ok(Command::CreateSchema { name, owner, if_not_exists })
}

fn parse_create(tokens: &mut Tokens) -> Result<Option<Command>> {
    let or_replace = tokens.take_words("or replace");
    let is_temporary = tokens
        .take_any(&[
            "temp",
            "temporary",
            "local temp",
            "local temporary",
            "global temp",
            "global temporary",
            "unlogged",
        ])
        .is_some_and(|words| words != "unlogged");
    let Some(kind) = tokens.take_any(&["table", "view", "external table"]) else { return Ok(None) };
    let if_not_exists = tokens.take_words("if not exists");
    let name = tokens.parse_relation_name()?;
    let mut target = NewRelation {
        name,
        column_names: Vec::new(),
        if_not_exists,
        or_replace,
        is_dropped_on_commit: false,
        properties: Default::default(),
    };
    if is_temporary {
        target.name.make_temporary()?;
    }
    if kind == "external table" {
        return parse_external_table(tokens, target).map(Some);
    }
    if kind == "table" {
        let like_clause = tokens.take_words("( like").then(|| parse_like_clause(tokens)).transpose()?;
        let columns =
            if like_clause.is_some() { Vec::new() } else { tokens.parse_list(parse_column_declaration)? };
        target.properties = parse_table_properties(tokens)?;
        if tokens.take_words("on commit") {
            let action = tokens
                .take_any(&["drop", "preserve rows"])
                .ok_or_else(|| refuse_clause(tokens, "on commit"))?;
            if target.name.schema.as_deref() != Some(TEMPORARY_SCHEMA) {
                bail!(InvalidTableDefinition, "ON COMMIT can only be used on temporary tables");
            }
            target.is_dropped_on_commit = action == "drop";
        }
        if let Some((source, includes_defaults)) = like_clause {
            return Ok(Some(Command::CreateTableLike { target, source, includes_defaults }));
        }
        if columns.iter().any(|column| !column.sql_type.is_empty()) {
            return Ok(Some(Command::CreateEmptyTable { target, columns }));
        }
        target.column_names = columns.into_iter().map(|column| column.name).collect();
    } else {
        target.column_names = tokens.parse_list(Tokens::parse_identifier)?;
    }
    tokens.expect_words("as")?;
    // Elsewhere, `WITH data` starts a CTE.
    let has_data =
        kind != "table" || tokens.remove_suffix("with data") || !tokens.remove_suffix("with no data");
    let query = parse_query(tokens.take_rest())?;
    Ok(Some(match kind {
        "table" => Command::CreateTable { target, query, has_data },
        _ => Command::CreateView { target, query },
    }))
}

/// Returns the source relation, and whether its defaults are included.
fn parse_like_clause(tokens: &mut Tokens) -> Result<(RelationName, bool)> {
    let source = tokens.parse_relation_name()?;
    let includes_defaults = tokens.take_any(&["including defaults", "including all"]).is_some();
    if tokens.take_words(")") { Ok((source, includes_defaults)) } else { Err(refuse_clause(tokens, "like")) }
}

fn parse_external_table(tokens: &mut Tokens, target: NewRelation) -> Result<Command> {
    let (mut columns, mut location) = (tokens.parse_list(parse_external_column)?, None);
    let (has_column_list, mut untyped_names) = (!columns.is_empty(), Vec::new());
    while let Some(clause) = tokens.take_any(&["stored as", "partitioned by", "location"]) {
        match clause {
            "location" => check_not_repeated(clause, location.replace(tokens.parse_string()?))?,
            "stored as" => match tokens.parse_identifier()?.as_str() {
                "parquet" => {}
                format => bail!(Unsupported, "tables stored as {format} are not supported; use Parquet"),
            },
            // A partition column without a type is either declared already, or inferred.
            _ => {
                for (name, sql_type) in tokens.parse_list(parse_external_column)? {
                    if sql_type.is_empty() {
                        untyped_names.push(name)
                    } else {
                        columns.push((name, sql_type))
                    }
                }
            }
        }
    }
    let location = location.ok_or_else(|| tokens.build_error("LOCATION"))?;
    Ok(Command::CreateExternalTable { target, location, columns, has_column_list, untyped_names })
}
