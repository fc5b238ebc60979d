//! Classifies a statement by its keywords, because the driver reports neither command tags nor transaction status.

use plimsoll_session::mask_misread_text;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Token, Tokenizer};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatementKind {
    /// A statement for which a cursor can be declared.
    Query,
    Begin,
    Commit,
    Rollback,
    RollbackToSavepoint,
    CopyToClient,
    CopyFromClient,
    Other,
}

fn list_words(sql: &str) -> Vec<String> {
    let tokens =
        Tokenizer::new(&PostgreSqlDialect {}, &mask_misread_text(sql)).tokenize().unwrap_or_default();
    let tokens = tokens.iter().filter(|token| !matches!(token, Token::Whitespace(_)));
    tokens.map(|token| token.to_string().to_lowercase()).collect()
}

pub fn classify_statement(sql: &str) -> StatementKind {
    let words = list_words(sql);
    let has_words = |expected: [&str; 2]| words.windows(2).any(|pair| pair == expected);
    match Vec::from_iter(words.iter().map(String::as_str))[..] {
        ["copy", ..] if has_words(["to", "stdout"]) => StatementKind::CopyToClient,
        ["copy", ..] if has_words(["from", "stdin"]) && !has_words([")", "to"]) => {
            StatementKind::CopyFromClient
        }
        ["with", ..] if has_words(["insert", "into"]) => StatementKind::Other,
        ["select", ..] if has_words(["set_config", "("]) => StatementKind::Other,
        ["select", "pg_cancel_backend" | "pg_terminate_backend", "(", ..]
        | ["select", "pg_catalog", ".", "pg_cancel_backend" | "pg_terminate_backend", "(", ..] => {
            StatementKind::Other
        }
        ["select" | "with" | "values" | "table" | "from" | "(", ..] => StatementKind::Query,
        ["begin" | "start", ..] => StatementKind::Begin,
        ["commit" | "end"] | ["commit" | "end", "work" | "transaction"] => StatementKind::Commit,
        ["rollback" | "abort"] | ["rollback" | "abort", "work" | "transaction"] => StatementKind::Rollback,
        ["rollback" | "abort", ..] => StatementKind::RollbackToSavepoint,
        _ => StatementKind::Other,
    }
}

/// Returns whether later statements can mean something else without `sql`: it changes a setting of the session,
/// or names a temporary relation, which can hide a permanent one.
pub fn changes_session_state(sql: &str) -> bool {
    let words = list_words(sql);
    let words = Vec::from_iter(words.iter().map(|word| word.trim_matches('"')));
    match words[..] {
        ["set", "local" | "transaction", ..] => false,
        ["set", ..] => true,
        _ => words.windows(2).any(|pair| {
            matches!(pair, ["set_config", "("] | ["pg_temp", "."] | ["temp" | "temporary", "table" | "view"])
        }),
    }
}
