//! The guarded references of one clause to an [inlined subquery](super::inlining) share one copy of it, whose guard is
//! the disjunction of theirs. A copy for each would repeat its scans and joins.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{self as logical, Subquery, lit};
use plimsoll_expr::is_deterministic;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::Function;

use super::{Binder, Scope};
use crate::expression::{build_cast, build_conjunction, build_connective, collect_columns, reads_any};
use crate::guard::apply_guard;
use crate::relation::{ColumnId, ColumnSet, Expr, Relation};
use crate::scalar::build_logical_call;
use crate::sql::{get_subquery, is_volatile, list_references};

/// The guards of the references to each column. Each guard is a list of terms.
pub(super) type ReferenceGuards = BTreeMap<ColumnId, Vec<Vec<Expr>>>;

pub(super) struct SubqueryCopy {
    guards: Vec<Vec<Expr>>,
    /// It is valid for the rows that pass one of `guards`.
    value: Expr,
}

/// Returns the scalar expressions of `expr`. The FILTER of an aggregate becomes a CASE around each argument.
fn list_operands(expr: &logical::Expr) -> Vec<logical::Expr> {
    let (arguments, filter) = match expr {
        logical::Expr::Alias(alias) => return list_operands(&alias.expr),
        logical::Expr::AggregateFunction(call) => (&call.params.args, call.params.filter.as_deref()),
        logical::Expr::WindowFunction(call) => (&call.params.args, call.params.filter.as_deref()),
        _ => return vec![expr.clone()],
    };
    let apply_filter = |argument: &logical::Expr| match filter {
        Some(filter) if !argument.any_column_refs() && list_references(argument).is_empty() => filter.clone(),
        Some(filter) => {
            build_logical_call("case", vec![filter.clone(), argument.clone(), lit(ScalarValue::Null)])
        }
        None => argument.clone(),
    };
    arguments.iter().map(apply_filter).collect()
}

impl Binder<'_> {
    /// Joins to `input` one copy of each inlined subquery that has guarded references in `exprs`, which are bound next.
    pub(super) fn join_subquery_copies(
        &mut self,
        exprs: &[logical::Expr],
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<()> {
        let references = self.collect_reference_guards(exprs, scope, input)?;
        let guarded_columns: ColumnSet = references.keys().copied().collect();
        for (column, mut guards) in references {
            // Another term would differ once the references are bound.
            let is_stable = |term: &Expr| is_deterministic(term) && !reads_any(term, &guarded_columns);
            guards.retain(|guard| guard.iter().all(is_stable));
            guards.dedup();
            let guard = match &guards[..] {
                [] => continue,
                [guard] => guard.clone(),
                _ => vec![build_connective(
                    Function::Or,
                    guards.iter().cloned().map(build_conjunction).collect(),
                )],
            };
            let enclosing_guard = std::mem::replace(&mut self.guard, guard);
            let value = self.bind_inlined_subquery(column, input)?;
            self.guard = enclosing_guard;
            if let Some(value) = value {
                self.subquery_copies.entry(column).or_default().push(SubqueryCopy { guards, value });
            }
        }
        Ok(())
    }

    /// Binds `exprs` without their subqueries, only to see the guards of their references. `input` stays unchanged.
    fn collect_reference_guards(
        &mut self,
        exprs: &[logical::Expr],
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<ReferenceGuards> {
        let readers = exprs.iter().filter(|expr| self.reads_inlined_subquery(expr, scope));
        let mut operands = Vec::from_iter(readers.flat_map(list_operands));
        operands.retain(|operand| self.reads_inlined_subquery(operand, scope) && !is_volatile(operand));
        self.reference_guards = Some(ReferenceGuards::new());
        let outcome = self.bind_exprs(&operands, scope, input);
        let references = self.reference_guards.take().unwrap_or_default();
        outcome.map(|_| references)
    }

    /// Returns `scope` for `subquery`, with a guarded copy in place of each inlined subquery that it reads from `input`.
    pub(super) fn bind_outer_references(
        &mut self,
        subquery: &Subquery,
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<Scope> {
        let mut scope = scope.clone();
        if !self.guard.iter().all(is_deterministic) {
            return Ok(scope);
        }
        for reference in &subquery.outer_ref_columns {
            if let logical::Expr::OuterReferenceColumn(_, name) = reference
                && let Some(index) = scope.schema.maybe_index_of_column(name)
                && let Some(value) = self.bind_inlined_subquery(scope.columns[index], input)?
                && self.reference_guards.is_none()
            {
                let mut value = build_cast(value, &self.types[scope.columns[index]], &self.types);
                apply_guard(&mut value, &self.guard, &self.types);
                scope.columns[index] = self.types.compute_column(input, value);
            }
        }
        Ok(scope)
    }

    /// Records the guards of the references in the subquery `expr`, and returns a column of `data_type` that stands for it.
    pub(super) fn skip_subquery(
        &mut self,
        expr: &logical::Expr,
        data_type: DataType,
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<Expr> {
        if let Some(subquery) = get_subquery(expr) {
            self.bind_outer_references(subquery, scope, input)?;
        }
        // No guard that reads this column is usable.
        let column = self.types.add_column(data_type);
        self.reference_guards.get_or_insert_default().insert(column, Vec::new());
        Ok(Expr::Column(column))
    }

    /// Returns the value of a copy of `column` in `input_columns` that is valid under the current guard.
    pub(super) fn find_subquery_copy(&self, column: ColumnId, input_columns: &ColumnSet) -> Option<Expr> {
        let is_valid = |copy: &&SubqueryCopy| {
            copy.guards.iter().any(|guard| self.guard.starts_with(guard))
                && collect_columns([&copy.value]).is_subset(input_columns)
        };
        self.subquery_copies.get(&column)?.iter().find(is_valid).map(|copy| copy.value.clone())
    }
}
