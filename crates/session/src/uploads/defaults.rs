//! The defaults of columns, which the catalog records as SQL text.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::ControlFlow;

use arrow::datatypes::{DataType, Schema};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{
    self, ArrayElemTypeDef, CastKind, TypedString, ValueWithSpan, visit_expressions,
};
use datafusion::sql::sqlparser::tokenizer::Location;
use plimsoll_expr::{CompiledExpr, SqlType};
use plimsoll_page::Batch;
use plimsoll_pgformat::input::TextConverter;
use plimsoll_pgformat::{Parameter, convert_to_text};
use plimsoll_planner::{InsertionTarget, create_logical_plan, lower_inserted_value, run_planning_task};
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use plimsoll_store::Column;

use super::target::build_field;
use crate::binding::BindingMode;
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
        let sql = self.resolve_temporal_literals(sql, build_field(column).data_type()).await?;
        let (_, compiled) = self.compile_default(column, &sql).await?;
        let is_null = is_literal(&sql) && compiled.evaluate(&Batch::new(Vec::new(), 1))?.is_null(0);
        Ok((!is_null).then_some(sql))
    }

    /// Rewrites the quoted dates and times in the expression `sql`, also those in quoted arrays, so that their meaning
    /// depends neither on the clock nor on the session that inserts.
    async fn resolve_temporal_literals(&self, sql: &str, column_type: &DataType) -> Result<String> {
        let mut values_sql = format!("{VALUES_PREFIX}{sql}{VALUES_SUFFIX}");
        let query = parse_tree(&values_sql)?;
        let whole_value = get_first_value(&query).and_then(get_literal);
        let mut literals =
            Vec::from_iter(whole_value.map(|literal| (literal.clone(), column_type.clone(), false)));
        let mut casts = Vec::new();
        _ = visit_expressions(&query, |expr| {
            collect_cast_literals(expr, &mut casts);
            ControlFlow::<()>::Continue(())
        });
        for CastLiteral { literal, sql_type, may_be_invalid } in casts {
            match self.build_field("", &sql_type.to_string()).await {
                Ok(field) => literals.push((literal, field.data_type().clone(), may_be_invalid)),
                // A type such as `char(n)` or `regclass` exists only within an expression, and is not temporal.
                Err(error) if matches!(error.kind, ErrorKind::Unsupported | ErrorKind::UndefinedTable) => {}
                Err(error) => return Err(error),
            }
        }
        literals.retain(|(_, data_type, _)| SqlType::has_temporal_part(data_type));
        literals.sort_by_key(|(literal, ..)| Reverse(literal.span.start));
        for (ValueWithSpan { value, span }, data_type, may_be_invalid) in literals {
            let offsets = find_offset(&values_sql, span.start).zip(find_offset(&values_sql, span.end));
            let Some((text, (start, end))) = value.into_string().zip(offsets) else { continue };
            let converter = TextConverter::new(vec![data_type], &self.get_input_settings())?;
            let replacement = match converter.convert_texts(vec![text].into()) {
                Ok(value) => {
                    let text = Parameter::from_array(&convert_to_text(&value)?)?.text.unwrap_or_default();
                    format!("'{}'", text.replace('\'', "''"))
                }
                Err(_) if may_be_invalid => "NULL".into(),
                Err((_, error)) => return Err(error),
            };
            values_sql.replace_range(start..end, &replacement);
        }
        Ok(values_sql[VALUES_PREFIX.len()..values_sql.len() - VALUES_SUFFIX.len()].into())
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
        let target =
            InsertionTarget { schema, listed_indexes: Vec::new(), defaults: HashMap::new(), change: None };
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

fn find_offset(sql: &str, location: Location) -> Option<usize> {
    let earlier_lines = sql.split_inclusive('\n').take((location.line as usize).checked_sub(1)?);
    let line_start: usize = earlier_lines.map(str::len).sum();
    sql[line_start..].char_indices().nth(location.column as usize - 1).map(|(offset, _)| line_start + offset)
}

/// A quoted literal that a cast gives its type.
struct CastLiteral {
    literal: ValueWithSpan,
    sql_type: ast::DataType,
    /// Whether the cast is `try_cast`.
    may_be_invalid: bool,
}

/// Adds the operand of `expr` to `casts`, if `expr` casts a quoted literal, or else the quoted elements of a cast array.
fn collect_cast_literals(expr: &ast::Expr, casts: &mut Vec<CastLiteral>) {
    let (mut operands, may_be_invalid) = match expr {
        ast::Expr::Cast { expr, data_type, kind, .. } => {
            (vec![(&**expr, data_type)], *kind == CastKind::TryCast)
        }
        ast::Expr::TypedString(TypedString { value, data_type, .. }) => {
            return casts.push(CastLiteral {
                literal: value.clone(),
                sql_type: data_type.clone(),
                may_be_invalid: false,
            });
        }
        _ => return,
    };
    while let Some((operand, sql_type)) = operands.pop() {
        match operand {
            ast::Expr::Nested(inner) => operands.push((inner, sql_type)),
            ast::Expr::Array(array) => {
                let mut element_type = sql_type;
                while let ast::DataType::Array(ArrayElemTypeDef::SquareBracket(inner, _)) = element_type {
                    element_type = inner;
                }
                operands.extend(array.elem.iter().map(|element| (element, element_type)));
            }
            ast::Expr::Value(literal) if literal.value.clone().into_string().is_some() => casts
                .push(CastLiteral { literal: literal.clone(), sql_type: sql_type.clone(), may_be_invalid }),
            _ => {}
        }
    }
}

fn get_literal(expr: &ast::Expr) -> Option<&ValueWithSpan> {
    match expr {
        ast::Expr::Nested(inner) => get_literal(inner),
        ast::Expr::Value(literal) => Some(literal),
        _ => None,
    }
}
