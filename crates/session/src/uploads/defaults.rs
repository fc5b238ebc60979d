//! The defaults of columns, which the catalog records as SQL text.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::ControlFlow;

use arrow::datatypes::{DataType, Schema};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, TimezoneInfo, ValueWithSpan, visit_expressions};
use datafusion::sql::sqlparser::tokenizer::Location;
use plimsoll_expr::CompiledExpr;
use plimsoll_page::Batch;
use plimsoll_pgformat::input::{InputSettings, TextConverter};
use plimsoll_pgformat::{Parameter, convert_to_text};
use plimsoll_planner::{InsertionTarget, create_logical_plan, lower_inserted_value, run_planning_task};
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use plimsoll_store::{Column, ColumnType};

use super::target::build_field;
use crate::binding::BindingMode;
use crate::managed_table::get_data_type;
use crate::parser::insertion::is_literal;
use crate::parser::parse_tree;
use crate::resolver::Resolver;

/// These enclose an expression to make it a query.
const VALUES_PREFIX: &str = "VALUES ((";
const VALUES_SUFFIX: &str = "))";

impl Resolver<'_> {
    /// Checks `sql` as a default of `column`, and returns what the catalog records for it.
    pub async fn prepare_default(&self, column: &Column, sql: Option<&str>) -> Result<Option<String>> {
        let Some(sql) = sql else { return Ok(None) };
        let sql =
            resolve_temporal_literals(sql, build_field(column).data_type(), &self.get_input_settings())?;
        let (_, compiled) = self.compile_default(column, &sql).await?;
        let is_null = is_literal(&sql) && compiled.evaluate(&Batch::new(Vec::new(), 1))?.is_null(0);
        Ok((!is_null).then_some(sql))
    }

    /// Returns the default for the planner, and for the coordinator.
    pub(super) async fn compile_default(
        &self,
        column: &Column,
        sql: &str,
    ) -> Result<(ast::Expr, CompiledExpr)> {
        let query =
            self.bind_sql(&format!("{VALUES_PREFIX}{sql}{VALUES_SUFFIX}"), &[], BindingMode::View).await?;
        let value = match &query.statement {
            Statement::Statement(statement) if let ast::Statement::Query(query) = &**statement => {
                get_first_value(query)
            }
            _ => None,
        };
        let Some(tree) = value.filter(|_| query.references.is_empty()).cloned() else {
            bail!(Unsupported, "the default of column \"{}\" must not read a relation", column.name)
        };
        let schema = Schema::new(vec![build_field(column)]).into();
        let target = InsertionTarget { schema, listed_indexes: Vec::new(), defaults: HashMap::new() };
        let plan = create_logical_plan(&self.state, query.statement, Some(target)).await.map_err(
            |error| match error.kind {
                ErrorKind::UndefinedColumn => {
                    error!(Unsupported, "the default of column \"{}\" must not read a column", column.name)
                }
                _ => error,
            },
        )?;
        let compile =
            move |state: &_, _: &_| CompiledExpr::compile(&lower_inserted_value(state, &plan)?, &[]);
        Ok((tree, run_planning_task(&self.state, compile).await?))
    }
}

fn get_first_value(query: &ast::Query) -> Option<&ast::Expr> {
    let ast::SetExpr::Values(values) = &*query.body else { return None };
    let ast::Expr::Nested(value) = values.rows.first()?.content.first()? else { return None };
    Some(value)
}

/// Rewrites the quoted dates and times in the expression `sql`, so that their meaning depends neither on the clock
/// nor on the session that inserts.
fn resolve_temporal_literals(sql: &str, column_type: &DataType, settings: &InputSettings) -> Result<String> {
    let mut values_sql = format!("{VALUES_PREFIX}{sql}{VALUES_SUFFIX}");
    let query = parse_tree(&values_sql)?;
    let whole_value = get_first_value(&query).and_then(get_literal).filter(|_| column_type.is_temporal());
    let mut literals = Vec::from_iter(whole_value.map(|literal| (literal.clone(), column_type.clone())));
    _ = visit_expressions(&query, |expr| {
        literals.extend(get_temporal_literal(expr));
        ControlFlow::<()>::Continue(())
    });
    literals.sort_by_key(|(literal, _)| Reverse(literal.span.start));
    for (ValueWithSpan { value, span }, data_type) in literals {
        let offsets = find_offset(&values_sql, span.start).zip(find_offset(&values_sql, span.end));
        let Some((text, (start, end))) = value.into_string().zip(offsets) else { continue };
        let converter = TextConverter::new(vec![data_type], settings)?;
        let value = converter.convert_texts(vec![text].into()).map_err(|(_, error)| error)?;
        let text = Parameter::from_array(&convert_to_text(&value)?)?.text.unwrap_or_default();
        values_sql.replace_range(start..end, &format!("'{text}'"));
    }
    Ok(values_sql[VALUES_PREFIX.len()..values_sql.len() - VALUES_SUFFIX.len()].into())
}

fn find_offset(sql: &str, location: Location) -> Option<usize> {
    let earlier_lines = sql.split_inclusive('\n').take((location.line as usize).checked_sub(1)?);
    let line_start: usize = earlier_lines.map(str::len).sum();
    sql[line_start..].char_indices().nth(location.column as usize - 1).map(|(offset, _)| line_start + offset)
}

/// Returns the literal and the type of `expr`, if it casts a literal to a date or a time.
fn get_temporal_literal(expr: &ast::Expr) -> Option<(ValueWithSpan, DataType)> {
    let (literal, sql_type) = match expr {
        ast::Expr::Cast { expr, data_type, .. } => (get_literal(expr)?, data_type),
        ast::Expr::TypedString(literal) => (&literal.value, &literal.data_type),
        _ => return None,
    };
    let column_type = match sql_type {
        ast::DataType::Date => ColumnType::Date,
        ast::DataType::Time(..) => ColumnType::Time,
        ast::DataType::Timestamp(_, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => ColumnType::Timestamptz,
        ast::DataType::Timestamp(..) => ColumnType::Timestamp,
        _ => return None,
    };
    Some((literal.clone(), get_data_type(column_type)))
}

fn get_literal(expr: &ast::Expr) -> Option<&ValueWithSpan> {
    match expr {
        ast::Expr::Nested(inner) => get_literal(inner),
        ast::Expr::Value(literal) => Some(literal),
        _ => None,
    }
}
