//! `VERSION AS OF` and `TIMESTAMP AS OF`.
//!
//! One statement can read several versions of a table, so binding moves the clause into the table's name, after a
//! character that no name has. A time is first SQL text, whose value depends on the statement or view that has it.

use std::sync::Arc;

use datafusion::common::TableReference;
use datafusion::execution::SessionState;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{
    self, Ident, ObjectNamePart, TableAlias, TableFactor, TableVersion, TimezoneInfo, Value,
};
use plimsoll_expr::evaluate_constant;
pub use plimsoll_planner::remove_version;
use plimsoll_planner::{
    VERSION_SEPARATOR as SEPARATOR, create_logical_plan, lower_inserted_value, normalize_name,
    run_planning_task,
};
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_table::Revision;

use crate::binding::has_no_value;
use crate::parser::parse_tree;

const VERSION_PREFIX: char = 'v';
const TIME_PREFIX: char = 't';
/// It precedes the value of a time, in milliseconds since 1970.
const INSTANT_PREFIX: char = 'i';

/// A table whose version is a parameter without a value is described with its latest columns.
pub fn remove_unbound_version(factor: &mut TableFactor) {
    use TableVersion::{ForSystemTimeAsOf, TimestampAsOf, VersionAsOf};
    if let TableFactor::Table { version, .. } = factor {
        version.take_if(|version| {
            matches!(version, VersionAsOf(expr) | TimestampAsOf(expr) | ForSystemTimeAsOf(expr) if has_no_value(expr))
        });
    }
}

pub fn bind_table_version(factor: &mut TableFactor) -> Result<()> {
    let TableFactor::Table { name, args: None, alias, version, .. } = factor else { return Ok(()) };
    let (prefix, text) = match &*version {
        Some(TableVersion::VersionAsOf(expr)) => {
            (VERSION_PREFIX, split_literal(expr).map(|(text, _)| text.into()))
        }
        Some(TableVersion::TimestampAsOf(expr) | TableVersion::ForSystemTimeAsOf(expr)) => {
            (TIME_PREFIX, split_literal(expr).map(|(text, data_type)| format_time(text, data_type)))
        }
        // The planner refuses the other clauses.
        _ => return Ok(()),
    };
    let (Some(text), Some(ObjectNamePart::Identifier(identifier))) = (text, name.0.last_mut()) else {
        bail!(Unsupported, "AS OF takes a literal or a parameter")
    };
    alias.get_or_insert(TableAlias {
        explicit: true,
        name: identifier.clone(),
        columns: Vec::new(),
        at: None,
    });
    *identifier = Ident::with_quote('"', format!("{}{SEPARATOR}{prefix}{text}", normalize_name(identifier)));
    *version = None;
    Ok(())
}

/// Returns the text of a literal, and its type or that to which it is cast.
fn split_literal(expr: &ast::Expr) -> Option<(&str, Option<&ast::DataType>)> {
    use ast::DataType::{BigInt, Date, Int, Integer, SmallInt, Text, Timestamp, Varchar};
    fn get_text(value: &Value) -> Option<&str> {
        if let Value::Number(text, _) | Value::SingleQuotedString(text) = value { Some(text) } else { None }
    }
    let (text, data_type) = match expr {
        ast::Expr::Nested(expr) => return split_literal(expr),
        ast::Expr::Value(value) => return Some((get_text(&value.value)?, None)),
        ast::Expr::TypedString(literal) => (get_text(&literal.value.value)?, &literal.data_type),
        // A parameter is bound with a cast to its type.
        ast::Expr::Cast { expr, data_type, .. } => match split_literal(expr)? {
            (text, None | Some(Text | Varchar(None))) => (text, data_type),
            (text, Some(inner_type)) if inner_type == data_type => (text, data_type),
            _ => return None,
        },
        _ => return None,
    };
    let is_integer = matches!(data_type, SmallInt(_) | Int(_) | Integer(_) | BigInt(_));
    let is_accepted = is_integer || matches!(data_type, Date | Timestamp(..) | Text | Varchar(None));
    is_accepted.then_some((text, Some(data_type)))
}

fn quote_text(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// Returns SQL whose value is an instant, or else the text of a time.
fn format_time(text: &str, data_type: Option<&ast::DataType>) -> String {
    use ast::DataType::{Date, Timestamp};
    let literal = quote_text(text);
    match data_type {
        Some(data_type @ Timestamp(_, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone)) => {
            format!("CAST({literal} AS {data_type})")
        }
        Some(data_type @ (Date | Timestamp(..))) => format!("CAST(CAST({literal} AS {data_type}) AS text)"),
        _ => literal,
    }
}

async fn evaluate_sql(state: &Arc<SessionState>, sql: &str) -> Result<Scalar> {
    let query = ast::Statement::Query(parse_tree(&format!("VALUES ({sql})"))?);
    let plan = create_logical_plan(state, Statement::Statement(query.into()), None).await?;
    run_planning_task(state, move |state, _| evaluate_constant(&lower_inserted_value(state, &plan)?)).await
}

/// Returns `reference` with the value of its time, if it has one. `state` is that of the statement or view that has it.
pub async fn evaluate_time(
    state: &Arc<SessionState>,
    reference: &TableReference,
) -> Result<Option<TableReference>> {
    let (name, suffix) = reference.table().split_once(SEPARATOR).unwrap_or_default();
    let Some(sql) = suffix.strip_prefix(TIME_PREFIX) else { return Ok(None) };
    let mut time = evaluate_sql(state, sql).await?;
    // A view reads a literal in its creator's zone, but would convert a `timestamp` in its reader's.
    if let Scalar::Text(text) = &time {
        time = evaluate_sql(state, &format!("CAST({} AS timestamptz)", quote_text(text))).await?;
    }
    let Scalar::Integer(microseconds) = time else { bail!(Internal, "{sql} is no time") };
    Ok(Some(TableReference::bare(format!(
        "{name}{SEPARATOR}{INSTANT_PREFIX}{}",
        microseconds.div_euclid(1000)
    ))))
}

pub fn build_version_error(name: &str) -> Error {
    error!(
        Unsupported,
        "relation \"{name}\" has no earlier versions, since it is neither a Delta nor an Iceberg table"
    )
}

/// Returns `target`, which has a schema, with the version of `reference`.
pub fn copy_version(reference: &TableReference, target: &TableReference) -> TableReference {
    let suffix = &reference.table()[remove_version(reference.table()).len()..];
    TableReference::partial(
        target.schema().unwrap_or_default(),
        format!("{}{suffix}", remove_version(target.table())),
    )
}

/// A time must have been evaluated.
pub fn parse_revision(bound_name: &str) -> Result<Revision> {
    let Some((_, suffix)) = bound_name.split_once(SEPARATOR) else { return Ok(Revision::Latest) };
    if let Some(Ok(milliseconds)) = suffix.strip_prefix(INSTANT_PREFIX).map(str::parse) {
        return Ok(Revision::Time(milliseconds));
    }
    let text = suffix.strip_prefix(VERSION_PREFIX).unwrap_or(suffix);
    text.parse().map(Revision::Version).map_err(|_| error!(InvalidArgument, "version {text} is not a bigint"))
}
