//! Plans the rows of an INSERT, with PostgreSQL's assignment casts.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{Field, SchemaRef};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNode;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast;
use plimsoll_protocol::{Result, bail};

use super::changes::ChangeTarget;
use super::query::{NamedPlan, Planner};
use super::rewrite::rewrite_expr;
use crate::analyze::analyze_plan;
use crate::convert_error;
use crate::projection::build_projection;
use crate::scalar::{ARRAY_ELEMENT, assign_columns, assign_value, lower_expr};

/// The table that a statement writes.
#[derive(Clone)]
pub struct InsertionTarget {
    pub schema: SchemaRef,
    /// The columns that the statement lists. If it is empty, the values go to the first columns.
    pub listed_indexes: Vec<usize>,
    /// By column name.
    pub defaults: HashMap<String, ast::Expr>,
    /// It is set for an UPDATE, a DELETE or a MERGE.
    pub change: Option<ChangeTarget>,
}

pub fn is_default_keyword(expr: &ast::Expr) -> bool {
    matches!(expr, ast::Expr::Identifier(name) if name.quote_style.is_none() && name.value.eq_ignore_ascii_case("default"))
}

impl InsertionTarget {
    /// Returns the column of each of the `value_count` values of a row.
    pub fn list_indexes(&self, value_count: usize) -> Result<Vec<usize>> {
        let indexes = match self.listed_indexes.is_empty() {
            true => Vec::from_iter(0..value_count.min(self.schema.fields().len())),
            false => self.listed_indexes.clone(),
        };
        if indexes.len() != value_count {
            bail!(Syntax, "INSERT has {value_count} values for {} columns", indexes.len());
        }
        Ok(indexes)
    }

    pub fn list_fields(&self, value_count: usize) -> Result<Vec<&Field>> {
        Ok(self.list_indexes(value_count)?.into_iter().map(|index| self.schema.field(index)).collect())
    }

    pub(super) fn get_default(&self, field: &Field) -> ast::Expr {
        plimsoll_budget::check_budget();
        self.defaults.get(field.name()).cloned().unwrap_or(ast::Expr::value(ast::Value::Null))
    }

    fn replace_default_keywords(&self, row: &mut [ast::Expr]) -> Result<()> {
        for (field, entry) in self.list_fields(row.len())?.into_iter().zip(row) {
            if is_default_keyword(entry) {
                *entry = self.get_default(field);
            }
        }
        Ok(())
    }
}

/// Returns the VALUES list that `query` is, apart from parentheses and the WITH clause of its INSERT.
fn find_inserted_values(query: &mut ast::Query) -> Option<&mut ast::Values> {
    if query.order_by.is_some() || query.limit_clause.is_some() {
        return None;
    }
    match &mut *query.body {
        ast::SetExpr::Values(values) => Some(values),
        ast::SetExpr::Query(inner) => find_inserted_values(inner),
        _ => None,
    }
}

impl Planner<'_> {
    /// Returns a plan with all columns of `target`.
    pub fn plan_insertion(
        &mut self,
        mut query: ast::Query,
        mut target: InsertionTarget,
    ) -> Result<NamedPlan> {
        target.defaults.values_mut().try_for_each(rewrite_expr)?;
        if let Some(change) = target.change.take() {
            return self.plan_change(query, &target, &change);
        }
        if let Some(values) = find_inserted_values(&mut query) {
            for row in &mut values.rows {
                target.replace_default_keywords(&mut row.content)?;
            }
            self.values_target = Some(target.clone());
        }
        let NamedPlan { plan, names, .. } = self.plan_query(query)?;
        let plan = assign_columns(Arc::new(plan), &target.list_fields(names.len())?)?;
        let fields = target.schema.fields();
        let mut listed_columns: HashMap<_, _> =
            target.list_indexes(names.len())?.into_iter().zip(plan.schema().columns()).collect();
        self.levels.push(Default::default());
        let values = fields.iter().enumerate().map(|(index, field)| match listed_columns.remove(&index) {
            Some(column) => Ok(Expr::Column(column)),
            None => self.plan_inserted_value(target.get_default(field), field),
        });
        let values = values.collect::<Result<Vec<_>>>()?;
        self.levels.pop();
        let outputs =
            values.into_iter().enumerate().map(|(index, value)| value.alias(format!("inserted {index}")));
        let plan = build_projection(outputs.collect(), plan).map_err(convert_error)?;
        Ok(NamedPlan::new(plan, fields.iter().map(|field| field.name().clone()).collect()))
    }

    /// Plans one entry of the VALUES of an INSERT. Unlike in other lists, the entries of a column need no common type.
    pub fn plan_inserted_value(&mut self, entry: ast::Expr, field: &Field) -> Result<Expr> {
        assign_value(self.plan_clause("VALUES", entry, &[])?, field)
    }
}

/// Returns whether `expr`, outside its subqueries, calls a set-returning function.
pub fn has_set_call(expr: &Expr) -> bool {
    expr.exists(|node| Ok(matches!(node, Expr::ScalarFunction(call) if call.name() == ARRAY_ELEMENT)))
        .unwrap_or(true)
}

/// Returns the expression of `plan`, which inserts a VALUES list of one entry. Call it in a planning task.
pub fn lower_inserted_value(
    state: &SessionState,
    plan: &LogicalPlan,
) -> Result<plimsoll_protocol::expr::Expr> {
    let mut operator = &analyze_plan(state, plan.clone())?;
    while let [input] = operator.inputs()[..] {
        operator = input;
    }
    match operator {
        LogicalPlan::Values(list) => lower_expr(&list.values[0][0], &DFSchema::empty()),
        _ => bail!(Unsupported, "the expression must not read a relation"),
    }
}
