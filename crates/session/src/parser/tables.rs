//! Column definitions, and the statements that change a table.

use datafusion::sql::sqlparser::ast::CharacterLength::IntegerLength;
use datafusion::sql::sqlparser::ast::{DataType, ExactNumberInfo};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;
use plimsoll_planner::UNLIMITED_LENGTH;
use plimsoll_protocol::{Result, bail, error};

use super::check_not_repeated;
use super::definition::{parse_cascade, parse_table_name, refuse_clause};
use super::index::parse_index;
use super::tokens::Tokens;
use crate::command::{
    Alteration, ColumnChange, ColumnDeclaration, Command, Comment, CommentSubject, TargetName,
};
use crate::namespace::RelationName;

const TABLE_CONSTRAINTS: [&str; 6] = ["constraint", "primary key", "unique", "check", "foreign key", "like"];

/// The words that end a column's type.
const COLUMN_CLAUSES: [&str; 12] = [
    ",",
    ")",
    "not null",
    "null",
    "default",
    "constraint",
    "primary key",
    "unique",
    "check",
    "references",
    "collate",
    "generated",
];
const MAX_VARCHAR_LENGTH: u64 = 10 << 20;
const MAINTENANCE_OPTIONS: [&str; 15] = [
    "analyse",
    "analyze",
    "buffer_usage_limit",
    "disable_page_skipping",
    "freeze",
    "full",
    "index_cleanup",
    "only_database_stats",
    "parallel",
    "process_main",
    "process_toast",
    "skip_database_stats",
    "skip_locked",
    "truncate",
    "verbose",
];
const INDEX_NOTICE: &str = "tables have no indexes, so this statement does nothing";

pub fn parse_command(tokens: &mut Tokens) -> Result<Option<Command>> {
    let verbs = [
        "truncate",
        "comment on",
        "create unique index",
        "create index",
        "drop index",
        "analyze",
        "analyse",
        "vacuum",
        "unlisten",
    ];
    let Some(verb) = tokens.take_any(&verbs) else { return Ok(None) };
    Ok(Some(match verb {
        "truncate" => {
            tokens.take_words("table");
            let names = tokens.parse_separated(",", parse_table_name)?;
            // There are no sequences or foreign keys for these to act on.
            tokens.take_any(&["restart identity", "continue identity"]);
            parse_cascade(tokens);
            Command::Truncate(names)
        }
        "comment on" => Command::Comment(parse_comment(tokens)?),
        "create unique index" => {
            bail!(Unsupported, "a unique index is not supported, since it would not be enforced")
        }
        "create index" => Command::Ignore {
            tag: "CREATE INDEX",
            notice: Some(INDEX_NOTICE),
            tables: vec![parse_index(tokens)?],
        },
        "drop index" => {
            tokens.take_words("concurrently");
            tokens.take_words("if exists");
            tokens.parse_separated(",", Tokens::parse_relation_name)?;
            parse_cascade(tokens);
            Command::Ignore { tag: "DROP INDEX", notice: Some(INDEX_NOTICE), tables: Vec::new() }
        }
        "unlisten" => {
            if !tokens.take_words("*") {
                tokens.parse_identifier()?;
            }
            Command::Ignore { tag: "UNLISTEN", notice: None, tables: Vec::new() }
        }
        "vacuum" => parse_maintenance(tokens, "VACUUM")?,
        _ => parse_maintenance(tokens, "ANALYZE")?,
    }))
}

fn parse_maintenance(tokens: &mut Tokens, tag: &'static str) -> Result<Command> {
    for (name, _) in tokens.parse_list(Tokens::parse_option)? {
        if !MAINTENANCE_OPTIONS.contains(&name.as_str()) {
            bail!(Syntax, "unrecognized {tag} option \"{name}\"");
        }
    }
    while tokens.take_any(&["full", "freeze", "verbose", "analyze", "analyse"]).is_some() {}
    let parse_table = |tokens: &mut Tokens| {
        let table = tokens.parse_relation_name()?;
        Ok(TargetName { table, column_names: tokens.parse_list(Tokens::parse_identifier)? })
    };
    let tables = if tokens.is_at_end() { Vec::new() } else { tokens.parse_separated(",", parse_table)? };
    Ok(Command::Ignore {
        tag,
        notice: Some("files have their own statistics and no dead rows, so this statement does nothing"),
        tables,
    })
}

fn parse_comment(tokens: &mut Tokens) -> Result<Comment> {
    let kind =
        tokens.take_any(&["table", "view", "column"]).ok_or_else(|| refuse_clause(tokens, "comment on"))?;
    let mut parts = tokens.parse_qualified_name()?;
    let subject = match kind {
        "table" => CommentSubject::Table,
        "view" => CommentSubject::View,
        _ if parts.len() == 1 => bail!(Syntax, "the column of COMMENT must be qualified by its relation"),
        _ => CommentSubject::Column(parts.pop().unwrap_or_default()),
    };
    tokens.expect_words("is")?;
    let text = if tokens.take_words("null") { String::new() } else { tokens.parse_string()? };
    Ok(Comment { relation: RelationName::from_parts(parts)?, subject, text })
}

/// Its type is empty if it has only a name. A constraint that is not enforced is refused.
pub fn parse_column_declaration(tokens: &mut Tokens) -> Result<ColumnDeclaration> {
    if let Some(constraint) = tokens.take_any(&TABLE_CONSTRAINTS) {
        bail!(Unsupported, "{} is not supported in a table's definition", constraint.to_uppercase());
    }
    let mut column = ColumnDeclaration { name: tokens.parse_identifier()?, ..Default::default() };
    let (name, text, mut is_nullable) = (&column.name, tokens.take_until(&COLUMN_CLAUSES), false);
    if text.is_empty() {
        return Ok(column);
    }
    let data_type = parse_type(text)
        .map_err(|source| error!(Syntax, "syntax error in the type of column \"{name}\": {source}"))?;
    (column.max_length, column.sql_type) = (check_column_type(&data_type)?, data_type.to_string());
    while let Some(clause) = tokens.take_any(&COLUMN_CLAUSES[2..]) {
        match clause {
            "not null" => column.is_not_null = true,
            "null" => is_nullable = true,
            "default" => {
                check_not_repeated(clause, column.default_sql.replace(tokens.take_expression()?.into()))?
            }
            "constraint" => _ = tokens.parse_identifier()?,
            _ => bail!(
                Unsupported,
                "{} is not supported in the definition of column \"{name}\"",
                clause.to_uppercase()
            ),
        }
    }
    if is_nullable && column.is_not_null {
        bail!(Syntax, "column \"{name}\" is declared as both NULL and NOT NULL");
    }
    Ok(column)
}

/// Returns the name, and the type or else an empty text. Files are read as they are, so no limit of a type is enforced.
pub fn parse_external_column(tokens: &mut Tokens) -> Result<(String, String)> {
    let (name, text) = tokens.parse_column()?;
    if let Ok(data_type) = parse_type(&text)
        && check_column_type(&data_type)?.is_some_and(|length| length != UNLIMITED_LENGTH)
    {
        bail!(Unsupported, "an external column of type {data_type} is not supported; use text");
    }
    Ok((name, text))
}

pub fn parse_type(text: &str) -> Result<DataType, ParserError> {
    let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(text)?;
    let data_type = parser.parse_data_type()?;
    let data_type = plimsoll_planner::parse_array_keyword(&mut parser, data_type)?;
    parser.expect_token(&Token::EOF).map(|_| data_type)
}

/// Returns whether `text` is a type, and a cast to it does no more than one to its Arrow type.
pub fn is_plain_type(text: &str) -> bool {
    const MAX_NAME_BYTES: usize = 40;
    text.len() <= MAX_NAME_BYTES
        && parse_type(text).is_ok_and(|data_type| {
            !matches!(data_type, DataType::Custom(..) | DataType::Array(_) | DataType::Uuid)
                && matches!(check_column_type(&data_type), Ok(None | Some(UNLIMITED_LENGTH)))
        })
}

/// Refuses the types that a cast accepts, but whose limits a column would not record. Returns the `n` of `varchar(n)`.
fn check_column_type(data_type: &DataType) -> Result<Option<u32>> {
    use DataType::*;
    let replacement = match data_type {
        &(Varchar(Some(IntegerLength { length, .. }))
        | CharacterVarying(Some(IntegerLength { length, .. }))
        | CharVarying(Some(IntegerLength { length, .. }))) => {
            if !(1..=MAX_VARCHAR_LENGTH).contains(&length) {
                bail!(InvalidArgument, "the length of a varchar must be from 1 to {MAX_VARCHAR_LENGTH}");
            }
            return Ok(Some(length as u32));
        }
        Varchar(None) | CharacterVarying(None) | CharVarying(None) => return Ok(Some(UNLIMITED_LENGTH)),
        Array(datafusion::sql::sqlparser::ast::ArrayElemTypeDef::SquareBracket(element_type, _)) => {
            match check_column_type(element_type)? {
                None | Some(UNLIMITED_LENGTH) => return Ok(None),
                Some(_) => "text[]",
            }
        }
        Interval { fields: Some(_), .. } | Interval { precision: Some(..6), .. } => "interval",
        Varchar(Some(_)) | CharacterVarying(Some(_)) | Char(_) | Character(_) | String(Some(_)) => "text",
        Timestamp(Some(..6), _) | Time(Some(..6), _) => "the default precision",
        Numeric(digits) | Decimal(digits) | Dec(digits) => match *digits {
            ExactNumberInfo::None | ExactNumberInfo::Precision(..=38) => return Ok(None),
            ExactNumberInfo::PrecisionAndScale(precision @ ..=38, scale)
                if (0..=precision as i64).contains(&scale) =>
            {
                return Ok(None);
            }
            _ => "numeric, or at most 38 digits with a scale from 0 to the precision",
        },
        Custom(name, _) => match name
            .0
            .last()
            .and_then(|part| part.as_ident())
            .map(plimsoll_planner::normalize_name)
            .as_deref()
        {
            Some("bpchar" | "char" | "name") => "text",
            Some("serial" | "bigserial" | "smallserial" | "serial2" | "serial4" | "serial8" | "oid") => {
                "bigint"
            }
            Some(name) if name.starts_with("reg") => "text",
            _ => return Ok(None),
        },
        Regclass => "text",
        _ => return Ok(None),
    };
    bail!(Unsupported, "a column of type {data_type} is not supported; use {replacement}")
}

pub fn parse_alteration(tokens: &mut Tokens, verb: &str) -> Result<Alteration> {
    if tokens.take_words("rename to") {
        tokens.parse_identifier().map(Alteration::Rename)
    } else if verb == "alter table" {
        let mut changes = tokens.parse_separated(",", parse_column_change)?;
        if changes.iter().all(|change| get_execution_rank(change).is_some()) {
            changes.sort_by_key(get_execution_rank);
        }
        Ok(Alteration::ChangeColumns(changes))
    } else {
        Err(refuse_clause(tokens, verb))
    }
}

/// PostgreSQL runs the actions of one statement in this order. It has no list with a rename, which runs as it is written.
fn get_execution_rank(change: &ColumnChange) -> Option<u8> {
    match change {
        ColumnChange::Drop { .. }
        | ColumnChange::SetDefault { default_sql: None, .. }
        | ColumnChange::SetNotNull { is_not_null: false, .. } => Some(0),
        ColumnChange::Add { .. } => Some(1),
        ColumnChange::SetDefault { .. } | ColumnChange::SetNotNull { .. } => Some(2),
        ColumnChange::Rename { .. } => None,
    }
}

fn parse_column_change(tokens: &mut Tokens) -> Result<ColumnChange> {
    let is_constraint =
        ["drop constraint", "rename constraint"].iter().any(|words| tokens.starts_with(words));
    let action = if is_constraint { None } else { tokens.take_any(&["add", "drop", "rename", "alter"]) };
    let action = action.ok_or_else(|| refuse_clause(tokens, "alter table"))?;
    tokens.take_words("column");
    Ok(match action {
        "add" => ColumnChange::Add {
            if_not_exists: tokens.take_words("if not exists"),
            column: parse_column_declaration(tokens)?,
        },
        "alter" => {
            let name = tokens.parse_identifier()?;
            match tokens.take_any(&["set default", "drop default", "set not null", "drop not null"]) {
                Some("set default") => {
                    ColumnChange::SetDefault { name, default_sql: Some(tokens.take_expression()?.into()) }
                }
                Some("drop default") => ColumnChange::SetDefault { name, default_sql: None },
                Some(clause) => ColumnChange::SetNotNull { name, is_not_null: clause == "set not null" },
                None => return Err(refuse_clause(tokens, "alter column")),
            }
        }
        "drop" => {
            let change = ColumnChange::Drop {
                if_exists: tokens.take_words("if exists"),
                name: tokens.parse_identifier()?,
            };
            parse_cascade(tokens);
            change
        }
        _ => {
            let name = tokens.parse_identifier()?;
            tokens.expect_words("to")?;
            ColumnChange::Rename { name, new_name: tokens.parse_identifier()? }
        }
    })
}
