//! Statements on settings, transactions, cursors and running queries.

use std::sync::Arc;

use datafusion::common::TableReference;
use plimsoll_protocol::{Result, bail};

use super::parse_query;
use super::tokens::Tokens;
use crate::command::{Command, ConnectionCommand, Statement, TransactionCommand};
use crate::pg_catalog::is_builtin_relation;
use crate::search_path::format_search_path;

const VERBS: &[&str] = &[
    "set",
    "reset",
    "show",
    "describe",
    "desc",
    "begin",
    "start transaction",
    "commit",
    "end",
    "rollback",
    "abort",
    "savepoint",
    "release",
    "declare",
    "fetch",
    "move",
    "close",
    "deallocate",
    "discard all",
    "cancel query",
];

pub fn parse_command(tokens: &mut Tokens) -> Result<Option<Command>> {
    let Some(verb) = tokens.take_any(VERBS) else { return Ok(parse_cancel_backend(tokens)) };
    Ok(Some(match verb {
        "set" => parse_set(tokens)?,
        "reset" if tokens.take_words("all") => Command::Reset(None),
        "reset" => Command::Reset(Some(parse_setting_name(tokens)?)),
        "show" if tokens.take_words("all") => Command::Show(None),
        "show" if tokens.take_words("tables") => Command::Query(parse_query(
            "SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = ANY(current_schemas(false)) ORDER BY 1",
        )?),
        "describe" | "desc" => parse_describe(tokens)?,
        "show" if tokens.take_words("columns from") => parse_describe(tokens)?,
        "show" => Command::Show(Some(parse_setting_name(tokens)?)),
        "declare" => Command::Connection(parse_declare(tokens)?),
        "fetch" | "move" => Command::Connection(parse_fetch(tokens, verb == "move")?),
        "close" => Command::Connection(ConnectionCommand::Close(parse_name_or_all(tokens)?)),
        "deallocate" => {
            tokens.take_words("prepare");
            Command::Connection(ConnectionCommand::Deallocate(parse_name_or_all(tokens)?))
        }
        "discard all" => Command::Connection(ConnectionCommand::DiscardAll),
        "cancel query" => Command::CancelQuery(tokens.parse_string()?.parse()?),
        _ => Command::Transaction(parse_transaction(tokens, verb)?),
    }))
}

/// Functions have no side effects in queries, so these two exist only in the statements that tools send.
fn parse_cancel_backend(tokens: &mut Tokens) -> Option<Command> {
    tokens.expect_words("select").ok()?;
    tokens.take_words("pg_catalog .");
    let function_name = tokens.take_any(&["pg_cancel_backend", "pg_terminate_backend"])?;
    let prefix = tokens.take_any(&["( pid ) from pg_stat_activity where pid =", "("])?;
    let backend_pid = tokens.parse_value().ok()?.parse().ok()?;
    ((prefix != "(" || tokens.take_words(")")) && tokens.is_at_end())
        .then_some(Command::CancelBackend { function_name, backend_pid })
}

fn parse_name_or_all(tokens: &mut Tokens) -> Result<Option<String>> {
    (!tokens.take_words("all")).then(|| tokens.parse_identifier()).transpose()
}

/// Returns the name of the setting that a SQL phrase stands for, if one is next.
fn take_setting_phrase(tokens: &mut Tokens) -> Option<&'static str> {
    let phrases = [
        ("time zone", "timezone"),
        ("names", "client_encoding"),
        ("schema", "search_path"),
        ("role to", "role"),
        ("role =", "role"),
        ("role", "role"),
        ("transaction isolation level", "transaction_isolation"),
    ];
    phrases.into_iter().find(|(phrase, _)| tokens.take_words(phrase)).map(|(_, name)| name)
}

pub fn parse_setting_name(tokens: &mut Tokens) -> Result<String> {
    take_setting_phrase(tokens)
        .map_or_else(|| Ok(tokens.parse_qualified_name()?.join(".")), |name| Ok(name.into()))
}

fn parse_describe(tokens: &mut Tokens) -> Result<Command> {
    if ["select", "with", "values", "("].iter().any(|word| tokens.starts_with(word)) {
        bail!(Unsupported, "DESCRIBE of a query is not supported: name a table or a view");
    }
    tokens.take_words("table");
    let parts = tokens.parse_qualified_name()?;
    let name =
        Vec::from_iter(parts.iter().map(|part| format!("\"{}\"", part.replace('"', "\"\"")))).join(".");
    if is_builtin_relation(&TableReference::parse_str(&name)) {
        return parse_query(&format!("SELECT * FROM {name}")).map(Command::DescribeBuiltin);
    }
    let name = name.replace('\'', "''");
    let sql = format!(
        "SELECT attname AS column_name, format_type(atttypid, atttypmod) AS column_type FROM pg_catalog.pg_attribute \
         WHERE attrelid = '{name}'::regclass AND attnum > 0 ORDER BY attnum"
    );
    parse_query(&sql).map(Command::Query)
}

fn parse_set(tokens: &mut Tokens) -> Result<Command> {
    if let Some(phrase) = tokens.take_any(&["transaction", "session characteristics as transaction"]) {
        let is_local = phrase == "transaction";
        let assignments = parse_transaction_modes(tokens, if is_local { "" } else { "default_" })?;
        return Ok(Command::Set { assignments, is_local });
    }
    let is_local = tokens.take_any(&["local", "session"]) == Some("local");
    Ok(Command::Set { assignments: vec![parse_assignment(tokens)?], is_local })
}

/// Returns the name of a setting and its value, which is `None` for the default.
pub fn parse_assignment(tokens: &mut Tokens) -> Result<(String, Option<String>)> {
    let name = match take_setting_phrase(tokens) {
        Some(name) => name.into(),
        None => {
            let name = parse_setting_name(tokens)?;
            tokens.take_any(&["=", "to"]).map(|_| name).ok_or_else(|| tokens.build_error("TO"))?
        }
    };
    let value = match tokens.take_words("default") || name == "timezone" && tokens.take_words("local") {
        true => None,
        false if name == "search_path" => {
            Some(format_search_path(&tokens.parse_separated(",", Tokens::parse_value)?))
        }
        false => Some(tokens.parse_separated(",", Tokens::parse_value)?.join(", ")),
    };
    Ok((name, value))
}

/// Returns the modes as assignments to the settings whose names start with `prefix`.
fn parse_transaction_modes(tokens: &mut Tokens, prefix: &str) -> Result<Vec<(String, Option<String>)>> {
    let mut assignments = Vec::new();
    loop {
        let (name, value) = match tokens.take_any(&["isolation level", "read only", "read write"]) {
            Some("read only") => ("read_only", "on"),
            Some("read write") => ("read_only", "off"),
            Some(_) => {
                let levels = ["read committed", "read uncommitted", "repeatable read", "serializable"];
                (
                    "isolation",
                    tokens.take_any(&levels).ok_or_else(|| tokens.build_error("an isolation level"))?,
                )
            }
            None if tokens.take_any(&[",", "deferrable", "not deferrable"]).is_some() => continue,
            None => return Ok(assignments),
        };
        assignments.push((format!("{prefix}transaction_{name}"), Some(value.into())));
    }
}

fn parse_transaction(tokens: &mut Tokens, verb: &str) -> Result<TransactionCommand> {
    tokens.take_any(&["work", "transaction"]);
    if ["commit", "end", "rollback", "abort"].contains(&verb) {
        match tokens.take_any(&["and chain", "and no chain"]) {
            Some("and chain") => {
                bail!(Unsupported, "AND CHAIN is not supported; start the next transaction with BEGIN")
            }
            Some(_) => tokens.expect_end()?,
            None => {}
        }
    }
    let parse_savepoint = |tokens: &mut Tokens| {
        tokens.take_words("savepoint");
        tokens.parse_identifier()
    };
    Ok(match verb {
        "begin" | "start transaction" => {
            let tag = if verb == "begin" { "BEGIN" } else { "START TRANSACTION" };
            TransactionCommand::Begin { assignments: parse_transaction_modes(tokens, "")?, tag }
        }
        "commit" | "end" => TransactionCommand::Commit,
        "savepoint" => TransactionCommand::Savepoint(tokens.parse_identifier()?),
        "release" => TransactionCommand::Release(parse_savepoint(tokens)?),
        _ if tokens.take_words("to") => TransactionCommand::RollbackTo(parse_savepoint(tokens)?),
        _ => TransactionCommand::Rollback,
    })
}

fn parse_declare(tokens: &mut Tokens) -> Result<ConnectionCommand> {
    let name = tokens.parse_identifier()?;
    let is_binary = tokens.take_words("binary");
    tokens.take_any(&["insensitive", "asensitive"]);
    if tokens.take_any(&["scroll", "no scroll"]) == Some("scroll") {
        bail!(Unsupported, "SCROLL cursors are not supported");
    }
    tokens.expect_words("cursor")?;
    let is_held = tokens.take_any(&["with hold", "without hold"]) == Some("with hold");
    tokens.expect_words("for")?;
    let query = parse_query(tokens.take_rest())?;
    let statement = Arc::new(Statement { sql: query.sql.clone(), command: Command::Query(query) });
    Ok(ConnectionCommand::Declare { name, statement, is_binary, is_held })
}

fn parse_fetch(tokens: &mut Tokens, is_move: bool) -> Result<ConnectionCommand> {
    if let Some(direction) =
        tokens.take_any(&["prior", "first", "last", "absolute", "relative", "backward", "-"])
    {
        bail!(Unsupported, "cursors move only forward, and \"{direction}\" is not supported");
    }
    tokens.take_any(&["forward", "next"]);
    let row_count = match tokens.take_words("all") {
        true => None,
        false => match tokens.parse_number().map(|digits| digits.parse()) {
            Ok(row_count) => Some(row_count.map_err(|_| tokens.build_error("a row count"))?),
            Err(_) => Some(1),
        },
    };
    if row_count == Some(0) && !is_move {
        bail!(
            Unsupported,
            "cursors move only forward, and FETCH 0, which repeats the current row, is not supported"
        );
    }
    tokens.take_any(&["from", "in"]);
    Ok(ConnectionCommand::Fetch { name: tokens.parse_identifier()?, row_count, is_move })
}
