//! Plans the rows of an INSERT, with PostgreSQL's assignment casts.

use std::sync::Arc;

use arrow::datatypes::{Field, SchemaRef};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, lit};
use datafusion::sql::sqlparser::ast;
use plimsoll_protocol::{Result, bail};

use super::query::{NamedPlan, Planner};
use crate::convert_error;
use crate::projection::build_projection;
use crate::scalar::{assign_columns, assign_value};

/// The table that an INSERT writes.
#[derive(Clone)]
pub struct InsertionTarget {
    pub schema: SchemaRef,
    /// The columns that the statement lists. If it is empty, the values go to the first columns.
    pub listed_indexes: Vec<usize>,
}

impl InsertionTarget {
    /// Returns the column of each of the `value_count` values of a row.
    fn list_indexes(&self, value_count: usize) -> Result<Vec<usize>> {
        let indexes = match self.listed_indexes.is_empty() {
            true => Vec::from_iter(0..value_count.min(self.schema.fields().len())),
            false => self.listed_indexes.clone(),
        };
        if indexes.len() != value_count {
            bail!(Syntax, "INSERT has {value_count} values for {} columns", indexes.len());
        }
        Ok(indexes)
    }

    pub(super) fn list_fields(&self, value_count: usize) -> Result<Vec<&Field>> {
        Ok(self.list_indexes(value_count)?.into_iter().map(|index| self.schema.field(index)).collect())
    }
}

impl Planner<'_> {
    /// Returns a plan with all columns of `target`.
    pub fn plan_insertion(&mut self, query: ast::Query, target: InsertionTarget) -> Result<NamedPlan> {
        let has_clauses = query.with.is_some() || query.order_by.is_some() || query.limit_clause.is_some();
        if matches!(*query.body, ast::SetExpr::Values(_)) && !has_clauses {
            self.values_target = Some(target.clone());
        }
        let NamedPlan { plan, names, .. } = self.plan_query(query)?;
        let plan = assign_columns(Arc::new(plan), &target.list_fields(names.len())?)?;
        let fields = target.schema.fields();
        let mut values = fields.iter().map(|field| build_default(field)).collect::<Result<Vec<_>>>()?;
        for (index, column) in target.list_indexes(names.len())?.into_iter().zip(plan.schema().columns()) {
            values[index] = Expr::Column(column);
        }
        let outputs =
            values.into_iter().enumerate().map(|(index, value)| value.alias(format!("inserted {index}")));
        let plan = build_projection(outputs.collect(), plan).map_err(convert_error)?;
        Ok(NamedPlan::new(plan, fields.iter().map(|field| field.name().clone()).collect()))
    }

    /// Plans one entry of the VALUES of an INSERT. Unlike in other lists, the entries of a column need no common type.
    pub fn plan_inserted_value(&mut self, entry: ast::Expr, field: &Field) -> Result<Expr> {
        match entry {
            ast::Expr::Identifier(name)
                if name.quote_style.is_none() && name.value.eq_ignore_ascii_case("default") =>
            {
                build_default(field)
            }
            _ => assign_value(self.plan_clause("VALUES", entry, &[])?, field),
        }
    }
}

fn build_default(field: &Field) -> Result<Expr> {
    assign_value(lit(ScalarValue::Null), field)
}
