//! `VERSION AS OF` and `TIMESTAMP AS OF`.
//!
//! One statement can read several versions of a table, so binding moves the clause into the table's name, after a
//! character that no name has.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::TableReference;
use datafusion::sql::sqlparser::ast::{
    self, Ident, ObjectNamePart, TableAlias, TableFactor, TableVersion, Value,
};
use plimsoll_expr::{Binder, evaluate_constant};
use plimsoll_planner::normalize_name;
use plimsoll_protocol::expr::{Expr, Scalar};
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_table::Revision;

const SEPARATOR: char = '\0';
const VERSION_PREFIX: char = 'v';
const TIME_PREFIX: char = 't';

pub fn bind_table_version(factor: &mut TableFactor) -> Result<()> {
    let TableFactor::Table { name, args: None, alias, version, .. } = factor else { return Ok(()) };
    let (prefix, expr) = match &*version {
        Some(TableVersion::VersionAsOf(expr)) => (VERSION_PREFIX, expr),
        Some(TableVersion::TimestampAsOf(expr) | TableVersion::ForSystemTimeAsOf(expr)) => {
            (TIME_PREFIX, expr)
        }
        // The planner refuses the other clauses.
        _ => return Ok(()),
    };
    let (Some(text), Some(ObjectNamePart::Identifier(identifier))) =
        (get_literal_text(expr), name.0.last_mut())
    else {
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

fn get_literal_text(expr: &ast::Expr) -> Option<&str> {
    use ast::DataType::{BigInt, Date, Int, Integer, SmallInt, Text, Timestamp, Varchar};
    match expr {
        ast::Expr::Value(value)
        | ast::Expr::TypedString(ast::TypedString { value, data_type: Date | Timestamp(..), .. }) => {
            let (Value::Number(text, _) | Value::SingleQuotedString(text)) = &value.value else {
                return None;
            };
            Some(text)
        }
        ast::Expr::Nested(expr) => get_literal_text(expr),
        ast::Expr::Cast {
            expr,
            data_type:
                Date | Timestamp(..) | Text | Varchar(None) | SmallInt(_) | Int(_) | Integer(_) | BigInt(_),
            ..
        } if matches!(**expr, ast::Expr::Value(_)) => get_literal_text(expr),
        _ => None,
    }
}

pub fn build_version_error(name: &str) -> Error {
    error!(
        Unsupported,
        "relation \"{name}\" has no earlier versions, since it is neither a Delta nor an Iceberg table"
    )
}

pub fn remove_version(bound_name: &str) -> &str {
    bound_name.split(SEPARATOR).next().unwrap_or_default()
}

/// Returns `target`, which has a schema, with the version of `reference`.
pub fn copy_version(reference: &TableReference, target: &TableReference) -> TableReference {
    let suffix = &reference.table()[remove_version(reference.table()).len()..];
    TableReference::partial(target.schema().unwrap_or_default(), format!("{}{suffix}", target.table()))
}

pub fn parse_revision(bound_name: &str, time_zone: &str) -> Result<Revision> {
    let Some((_, suffix)) = bound_name.split_once(SEPARATOR) else { return Ok(Revision::Latest) };
    if let Some(text) = suffix.strip_prefix(VERSION_PREFIX) {
        return text
            .parse()
            .map(Revision::Version)
            .map_err(|_| error!(InvalidArgument, "version {text} is not a bigint"));
    }
    let text = suffix.strip_prefix(TIME_PREFIX).unwrap_or(suffix);
    let literal: Expr = Expr::Literal(Scalar::Text(text.into()), DataType::Utf8);
    let time = Binder::new(&[], time_zone)
        .cast(literal, &DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())))?;
    let Scalar::Integer(microseconds) = evaluate_constant(&time)? else {
        bail!(Internal, "\"{text}\" has no time")
    };
    Ok(Revision::Time(microseconds.div_euclid(1000) as i64))
}
