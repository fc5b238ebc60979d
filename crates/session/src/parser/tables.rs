//! Column definitions, and the statements that change a table.

use datafusion::sql::sqlparser::ast::{DataType, ExactNumberInfo};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use plimsoll_protocol::{Result, bail, error};

use super::definition::{parse_cascade, parse_table_name, refuse_clause};
use super::parse_query;
use super::tokens::Tokens;
use crate::command::{Alteration, ColumnChange, ColumnDeclaration, Command, Insertion};

const TABLE_CONSTRAINTS: [&str; 6] = ["constraint", "primary key", "unique", "check", "foreign key", "like"];

pub fn parse_command(tokens: &mut Tokens) -> Result<Option<Command>> {
    Ok(match tokens.take_any(&["insert into", "truncate table", "truncate"]) {
        Some("insert into") => Some(Command::Insert(parse_insertion(tokens)?)),
        Some(_) => {
            let names = tokens.parse_separated(",", parse_table_name)?;
            // There are no sequences or foreign keys for these to act on.
            tokens.take_any(&["restart identity", "continue identity"]);
            parse_cascade(tokens);
            Some(Command::Truncate(names))
        }
        None => None,
    })
}

fn parse_insertion(tokens: &mut Tokens) -> Result<Insertion> {
    let table = tokens.parse_relation_name()?;
    if tokens.take_words("as") {
        tokens.parse_identifier()?;
    }
    let is_query_next =
        ["( select", "( with", "( values (", "( table", "( ("].iter().any(|words| tokens.starts_with(words));
    let column_names =
        if is_query_next { Vec::new() } else { tokens.parse_list(Tokens::parse_identifier)? };
    let clauses = [
        "returning",
        "on conflict (",
        "on conflict on",
        "on conflict do",
        "overriding system",
        "overriding user",
    ];
    if let Some(clause) = clauses.iter().find(|words| tokens.contains_words(words)) {
        bail!(Unsupported, "INSERT with {} is not supported", clause.trim_end_matches(" (").to_uppercase());
    }
    let sql = if column_names.is_empty() && tokens.take_words("default values") {
        "VALUES (DEFAULT)"
    } else {
        tokens.take_rest()
    };
    if sql.is_empty() {
        return Err(tokens.build_error("VALUES or a query"));
    }
    Ok(Insertion { table, column_names, query: parse_query(sql)? })
}

/// Returns a column's name, and its type if it has one. No constraint or limit on its values is accepted, since none is enforced.
pub fn parse_column_declaration(tokens: &mut Tokens) -> Result<ColumnDeclaration> {
    if let Some(constraint) = tokens.take_any(&TABLE_CONSTRAINTS) {
        bail!(Unsupported, "{} is not supported in a table's definition", constraint.to_uppercase());
    }
    let (name, text) = tokens.parse_column()?;
    if text.is_empty() {
        return Ok(ColumnDeclaration { name, sql_type: text });
    }
    let convert_error = |source| error!(Syntax, "syntax error in the type of column \"{name}\": {source}");
    let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(&text).map_err(convert_error)?;
    let data_type = parser.parse_data_type().map_err(convert_error)?;
    while parser.parse_keyword(Keyword::NULL) || parser.parse_keywords(&[Keyword::DEFAULT, Keyword::NULL]) {}
    if parser.peek_token().token != Token::EOF {
        bail!(
            Unsupported,
            "column \"{name}\" is declared as \"{text}\", but constraints, defaults and collations are not supported"
        );
    }
    check_column_type(&data_type).map(|()| ColumnDeclaration { name, sql_type: data_type.to_string() })
}

/// Refuses the types that a cast accepts, but whose limits a column would not record.
fn check_column_type(data_type: &DataType) -> Result<()> {
    use DataType::*;
    let replacement = match data_type {
        Varchar(Some(_)) | CharacterVarying(Some(_)) | Char(_) | Character(_) | String(Some(_)) => "text",
        Timestamp(Some(..6), _) | Time(Some(..6), _) => "the default precision",
        Numeric(digits) | Decimal(digits) | Dec(digits) => match *digits {
            ExactNumberInfo::None | ExactNumberInfo::Precision(..=38) => return Ok(()),
            ExactNumberInfo::PrecisionAndScale(precision @ ..=38, scale)
                if (0..=precision as i64).contains(&scale) =>
            {
                return Ok(());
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
            _ => return Ok(()),
        },
        Regclass => "text",
        _ => return Ok(()),
    };
    bail!(Unsupported, "a column of type {data_type} is not supported; use {replacement}")
}

pub fn parse_alteration(tokens: &mut Tokens, verb: &str) -> Result<Alteration> {
    if tokens.take_words("rename to") {
        tokens.parse_identifier().map(Alteration::Rename)
    } else if verb == "alter table" {
        tokens.parse_separated(",", parse_column_change).map(Alteration::ChangeColumns)
    } else {
        Err(refuse_clause(tokens, verb))
    }
}

fn parse_column_change(tokens: &mut Tokens) -> Result<ColumnChange> {
    let is_constraint =
        ["drop constraint", "rename constraint"].iter().any(|words| tokens.starts_with(words));
    let action = if is_constraint { None } else { tokens.take_any(&["add", "drop", "rename"]) };
    let action = action.ok_or_else(|| refuse_clause(tokens, "alter table"))?;
    tokens.take_words("column");
    Ok(match action {
        "add" => ColumnChange::Add {
            if_not_exists: tokens.take_words("if not exists"),
            column: parse_column_declaration(tokens)?,
        },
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
