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
    Set,
    CopyToClient,
    Other,
}

pub fn classify_statement(sql: &str) -> StatementKind {
    let tokens =
        Tokenizer::new(&PostgreSqlDialect {}, &mask_misread_text(sql)).tokenize().unwrap_or_default();
    let tokens = tokens.iter().filter(|token| !matches!(token, Token::Whitespace(_)));
    let words: Vec<_> = tokens.map(|token| token.to_string().to_lowercase()).collect();
    match Vec::from_iter(words.iter().map(String::as_str))[..] {
        ["copy", ..] if words.windows(2).any(|pair| pair == ["to", "stdout"]) => StatementKind::CopyToClient,
        ["select", "pg_cancel_backend" | "pg_terminate_backend", "(", ..]
        | ["select", "pg_catalog", ".", "pg_cancel_backend" | "pg_terminate_backend", "(", ..] => {
            StatementKind::Other
        }
        ["select" | "with" | "values" | "table" | "from" | "(", ..] => StatementKind::Query,
        ["begin" | "start", ..] => StatementKind::Begin,
        ["commit" | "end"] | ["commit" | "end", "work" | "transaction"] => StatementKind::Commit,
        ["rollback" | "abort"] | ["rollback" | "abort", "work" | "transaction"] => StatementKind::Rollback,
        ["rollback" | "abort", ..] => StatementKind::RollbackToSavepoint,
        ["set", "local" | "transaction", ..] => StatementKind::Other,
        ["set", ..] => StatementKind::Set,
        _ => StatementKind::Other,
    }
}
