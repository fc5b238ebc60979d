//! A query's *targets*: its output columns, followed by the other keys of ORDER BY, DISTINCT ON and GROUP BY.
//! As in PostgreSQL, each of those clauses is a list of targets.

use std::sync::Arc;

use datafusion::common::Column;
use datafusion::logical_expr::{Distinct, DistinctOn, Expr, LogicalPlan, Sort, SortExpr};
use datafusion::sql::sqlparser::ast::{self, UnaryOperator, Value};
use datafusion::sql::sqlparser::tokenizer::Span;
use plimsoll_protocol::{Result, bail};

use super::clauses::refuse_clauses;
use super::limits::check_lookup_cost;
use super::query::{Level, NamedPlan, Planner};
use super::scope::NamedValue;
use super::syntax::{get_bare_name, remove_parentheses};
use crate::convert_error;
use crate::projection::build_projection;

pub struct Targets {
    pub values: Vec<Expr>,
    order: Vec<SortExpr>,
    distinct: Option<DistinctKeys>,
}

impl Targets {
    pub fn has_distinct_on(&self) -> bool {
        matches!(self.distinct, Some(DistinctKeys::On(_)))
    }

    /// Makes `value` the last key of ORDER BY, if the query has one.
    pub fn break_ties(&mut self, value: Expr) {
        if !self.order.is_empty() && self.distinct.is_none() {
            self.order.push(build_target_column(self.values.len()).sort(true, false));
            self.values.push(value);
        }
    }
}

enum DistinctKeys {
    Outputs,
    On(Vec<Expr>),
}

fn build_target_column(index: usize) -> Expr {
    Expr::Column(Column::from_name(index.to_string()))
}

/// Returns the position that `key` of `clause` is, if it is a literal.
fn parse_position(key: &ast::Expr, clause: &str) -> Result<Option<i32>> {
    let is_number = |expr: &ast::Expr| matches!(expr, ast::Expr::Value(literal) if matches!(literal.value, Value::Number(..)));
    let is_literal = match key {
        ast::Expr::UnaryOp { op: UnaryOperator::Minus, expr } => is_number(expr),
        // The value of a parameter has no span.
        ast::Expr::Value(literal) => is_number(key) || literal.span != Span::empty(),
        _ => false,
    };
    match is_literal.then(|| key.to_string().parse()).transpose() {
        Ok(position) => Ok(position),
        Err(_) => bail!(Syntax, "the constant {key} in {clause} is not an integer position"),
    }
}

impl Planner<'_> {
    /// Returns the index in `targets` of the output that `key` of `clause` names or numbers, or else of its value.
    pub fn resolve_key(
        &mut self,
        mut key: ast::Expr,
        clause: &str,
        targets: &mut Vec<Expr>,
    ) -> Result<usize> {
        remove_parentheses(&mut key);
        let Level { outputs, scopes, .. } = &self.levels[self.get_depth()];
        if let Some(name) = get_bare_name(&key) {
            let has_name = |columns: &[NamedValue]| columns.iter().any(|column| column.name == name);
            // An input that has exactly this name hides an output that has it in another letter case.
            if (has_name(outputs) || !scopes.iter().any(|scope| has_name(&scope.columns)))
                && let Some(index) = self.spellings.find_output(outputs, &name)?
            {
                self.record_name(&key, &outputs[index].value);
                return Ok(index);
            }
        }
        match parse_position(&key, clause)? {
            Some(position @ 1..) if position as usize <= outputs.len() => {
                self.record_position(position as usize - 1);
                Ok(position as usize - 1)
            }
            Some(position) => {
                bail!(InvalidColumnReference, "{clause} position {position} is not in the SELECT list")
            }
            None => self.add_target(key, targets),
        }
    }

    /// Returns the index of the first of `targets` that equals `expr`, adding it if there is none.
    pub fn add_target(&mut self, expr: ast::Expr, targets: &mut Vec<Expr>) -> Result<usize> {
        let value = self.plan_expr(expr)?;
        Ok(targets.iter().position(|target| *target == value).unwrap_or_else(|| {
            targets.push(value);
            targets.len() - 1
        }))
    }

    /// Resolves ORDER BY and DISTINCT against the outputs of the current query.
    pub fn plan_targets(
        &mut self,
        sort_keys: Vec<ast::OrderByExpr>,
        distinct: Option<ast::Distinct>,
    ) -> Result<Targets> {
        let mut values: Vec<_> = self.get_level().outputs.iter().map(|output| output.value.clone()).collect();
        let (output_count, mut order) = (values.len(), Vec::<SortExpr>::new());
        for ast::OrderByExpr { expr, options: ast::OrderByOptions { asc, nulls_first }, with_fill } in
            sort_keys
        {
            refuse_clauses([("WITH FILL", with_fill.is_some())])?;
            let indexes = match expr {
                ast::Expr::Identifier(name)
                    if name.quote_style.is_none() && name.value.eq_ignore_ascii_case("all") =>
                {
                    self.record_output_order();
                    0..output_count
                }
                _ => self.resolve_key(expr, "ORDER BY", &mut values).map(|index| index..index + 1)?,
            };
            values[indexes.clone()].iter().for_each(|value| self.record_ordered_value(value));
            let is_ascending = asc.unwrap_or(true);
            for column in indexes.map(build_target_column) {
                plimsoll_budget::check_budget();
                if order.iter().all(|key| key.expr != column) {
                    order.push(column.sort(is_ascending, nulls_first.unwrap_or(!is_ascending)));
                }
            }
        }
        let distinct = match distinct {
            None | Some(ast::Distinct::All) => None,
            Some(ast::Distinct::Distinct) if values.len() > output_count => bail!(
                InvalidColumnReference,
                "for SELECT DISTINCT, ORDER BY expressions must appear in the SELECT list"
            ),
            Some(ast::Distinct::Distinct) => Some(DistinctKeys::Outputs),
            Some(ast::Distinct::On(keys)) => {
                let indexes = keys.into_iter().map(|key| self.resolve_key(key, "DISTINCT ON", &mut values));
                let indexes = indexes.collect::<Result<std::collections::BTreeSet<_>>>()?;
                check_lookup_cost(output_count.max(order.len()).max(indexes.len()), values.len())?;
                let keys = indexes.into_iter().map(build_target_column).collect();
                Some(DistinctKeys::On(align_distinct_keys(keys, &order)?))
            }
        };
        Ok(Targets { values, order, distinct })
    }

    /// Computes `targets` over `input`, applies DISTINCT and ORDER BY, and keeps only the outputs.
    pub fn apply_targets(&mut self, input: LogicalPlan, targets: Targets) -> Result<NamedPlan> {
        let names: Vec<_> = self.get_level().outputs.drain(..).map(|output| output.name).collect();
        let values =
            targets.values.into_iter().enumerate().map(|(index, value)| {
                Ok(self.attach_expr(value, &[input.schema()])?.alias(index.to_string()))
            });
        let values = values.collect::<Result<_>>()?;
        let plan =
            build_result(input, Targets { values, ..targets }, names.len(), self.get_level().keeps_ties);
        Ok(NamedPlan::new(plan.map_err(convert_error)?, names))
    }
}

/// Returns the `keys` of DISTINCT ON in the order in which `order`, unless it is empty, starts with them.
fn align_distinct_keys(mut keys: Vec<Expr>, order: &[SortExpr]) -> Result<Vec<Expr>> {
    keys.sort_by_cached_key(|key| {
        order.iter().position(|sort_key| sort_key.expr == *key).unwrap_or(usize::MAX)
    });
    if keys.iter().zip(order).any(|(key, sort_key)| sort_key.expr != *key) {
        bail!(
            InvalidColumnReference,
            "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
        );
    }
    Ok(keys)
}

fn build_result(
    input: LogicalPlan,
    Targets { values, order, distinct }: Targets,
    output_count: usize,
    keeps_ties: bool,
) -> datafusion::common::Result<LogicalPlan> {
    let target_count = values.len();
    let outputs = (0..output_count).map(build_target_column);
    let mut plan = build_projection(values, Arc::new(input))?;
    match distinct {
        Some(DistinctKeys::On(keys)) => {
            let other_keys = keys.iter().skip(order.len()).map(|key| key.clone().sort(true, false));
            let full_order = (!order.is_empty()).then(|| order.iter().cloned().chain(other_keys).collect());
            // WITH TIES compares only the keys of ORDER BY, so it needs a sort by those.
            let column_count = if keeps_ties { target_count } else { output_count };
            let columns = (0..column_count).map(build_target_column).collect();
            plan = LogicalPlan::Distinct(Distinct::On(DistinctOn::try_new(
                keys,
                columns,
                full_order,
                Arc::new(plan),
            )?));
            if !keeps_ties {
                return Ok(plan);
            }
        }
        Some(DistinctKeys::Outputs) => plan = LogicalPlan::Distinct(Distinct::All(Arc::new(plan))),
        None => {}
    }
    if !order.is_empty() {
        plan = LogicalPlan::Sort(Sort { expr: order, input: Arc::new(plan), fetch: None });
    }
    if target_count > output_count {
        plan = build_projection(outputs.collect(), Arc::new(plan))?;
    }
    Ok(plan)
}
