//! The guarded references of one clause to an [inlined subquery](super::inlining) share one copy of it, whose guard is
//! the disjunction of theirs. A copy for each would repeat its scans and joins.

use std::collections::BTreeMap;

use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{self as logical, lit};
use plimsoll_expr::is_deterministic;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::Function;

use super::expression::needs_join;
use super::{Binder, Scope};
use crate::expression::{build_conjunction, build_connective, collect_columns, reads_any};
use crate::relation::{ColumnId, ColumnSet, Expr, Relation};
use crate::scalar::build_logical_call;
use crate::sql::is_volatile;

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
        Some(filter) if !argument.any_column_refs() => filter.clone(),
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

    /// Binds the operands of `exprs` that leave `input` unchanged, only to see the guards of their references.
    fn collect_reference_guards(
        &mut self,
        exprs: &[logical::Expr],
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<ReferenceGuards> {
        let readers = exprs.iter().filter(|expr| self.reads_inlined_subquery(expr, scope));
        let mut operands = Vec::from_iter(readers.flat_map(list_operands));
        operands.retain(|operand| {
            self.reads_inlined_subquery(operand, scope)
                && !is_volatile(operand)
                && operand.exists(|part| Ok(needs_join(part))).is_ok_and(|exists| !exists)
        });
        self.reference_guards = Some(ReferenceGuards::new());
        let outcome = self.bind_exprs(&operands, scope, input);
        let references = self.reference_guards.take().unwrap_or_default();
        outcome.map(|_| references)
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
