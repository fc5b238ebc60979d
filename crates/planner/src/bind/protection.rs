//! A subquery becomes a join, which sees more rows than evaluating it for each outer row would: outer rows that
//! a CASE sends elsewhere, and inner rows that no outer row matches. Its partial expressions must see neither.

use plimsoll_expr::is_deterministic;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Function, Scalar};

use super::subquery::is_single_row;
use super::window::break_ties;
use super::{Binder, add_copied_operators};
use crate::expression::{
    build_predicate, collect_columns, get_call, get_equality, is_speculatable, reads_any, rename_columns,
    split_terms,
};
use crate::guard::is_partial;
use crate::relation::{ColumnId, ColumnSet, Expr, JoinKind, Operator, Relation};

/// Whether `predicate` may be a hash join's key, without which the join would compare all pairs.
pub(super) fn is_possible_key(predicate: &Expr) -> bool {
    get_equality(predicate).is_some_and(|(left, right, _)| {
        [left, right].into_iter().all(|operand| !collect_columns([operand]).is_empty())
    })
}

/// Returns terms whose conjunction is `term`, if that tests the value of an AND or an OR.
fn split_guard_term(term: Expr) -> Vec<Expr> {
    let Some((test, [operand, value @ Expr::Literal(Scalar::Boolean(is_true), _)])) = get_call(&term) else {
        return vec![term];
    };
    let connective = match (test, is_true) {
        (Function::IsNotDistinctFrom, true) | (Function::IsDistinctFrom, false) => Function::And,
        (Function::IsDistinctFrom, true) => Function::Or,
        _ => return vec![term],
    };
    let operands = split_terms(&connective, operand.clone()).into_iter();
    operands.map(|operand| build_predicate(test.clone(), [operand, value.clone()])).collect()
}

/// Skips the last operators of `relation` that drop no row and define none of `required`.
fn skip_extensions<'r>(relation: &'r mut Relation, required: &ColumnSet) -> &'r mut Relation {
    let keeps_rows = match &relation.operator {
        Operator::Map(_) | Operator::Join { kind: JoinKind::Left | JoinKind::Mark(_), .. } => true,
        Operator::Join { kind: JoinKind::Inner, conditions } => {
            conditions.is_empty() && is_single_row(&relation.inputs[1])
        }
        _ => false,
    };
    if keeps_rows && required.is_subset(&relation.inputs[0].collect_columns()) {
        return skip_extensions(&mut relation.inputs[0], required);
    }
    relation
}

impl Binder<'_> {
    /// Keeps the terms of the guard that can be evaluated again, without the columns in `hidden`.
    pub(super) fn restrict_guard(&mut self, hidden: &ColumnSet) {
        let is_usable = |term: &Expr| is_deterministic(term) && !reads_any(term, hidden);
        let split = |term| if is_usable(&term) { vec![term] } else { split_guard_term(term) };
        self.guard = std::mem::take(&mut self.guard).into_iter().flat_map(split).collect();
        let mut is_complete = true;
        self.guard.retain(|term| {
            let is_usable = is_usable(term);
            is_complete &= is_usable;
            is_usable && (is_complete || is_speculatable(term, &self.types))
        });
    }

    /// Returns the `parameters` of the rows of `outer` that reach the current subquery, and their new columns.
    pub(super) fn read_reaching_rows(
        &mut self,
        outer: &mut Relation,
        parameters: &ColumnSet,
    ) -> Result<(Relation, Vec<ColumnId>)> {
        let required = &(parameters | &collect_columns(&self.guard)) & &outer.collect_columns();
        let (mut rows, renames) = self.duplicate_relation(skip_extensions(outer, &required))?;
        if let Operator::ReadShared { is_domain, .. } = &mut rows.operator {
            *is_domain = true;
        }
        // A term of the guard may itself be protected by a join in `outer`.
        rows.add_barrier();
        rows.add_filter(self.guard.iter().map(|term| rename_columns(term, &renames)).collect());
        Ok((rows, parameters.iter().map(|parameter| renames[parameter]).collect()))
    }

    /// Keeps the predicates that are derived for the `outputs` of a subquery from evaluating a partial one inside
    /// `input`, whose joins may protect it.
    pub(super) fn protect_outputs(&self, outputs: &[Expr], input: &mut Relation) {
        if self.is_in_subquery
            && !is_single_row(input)
            && outputs.iter().any(|expr| is_partial(expr, &self.types))
        {
            input.add_barrier();
        }
    }

    /// Makes each filter in `subquery` evaluate its partial predicates only after all those that read
    /// `outer_columns`. Returns whether `subquery` reads any.
    pub(super) fn delay_partial_predicates(
        &self,
        subquery: &mut Relation,
        outer_columns: &ColumnSet,
    ) -> bool {
        let mut is_correlated = !subquery.operator.collect_references().is_disjoint(outer_columns);
        for input in &mut subquery.inputs {
            is_correlated |= self.delay_partial_predicates(input, outer_columns);
        }
        if is_correlated && let Operator::Filter(predicates) = &mut subquery.operator {
            let is_delayed =
                |predicate: &mut Expr| is_partial(predicate, &self.types) && !is_possible_key(predicate);
            let delayed: Vec<_> = predicates.extract_if(.., is_delayed).collect();
            if !delayed.is_empty() {
                subquery.add_barrier();
                subquery.add_filter(delayed);
            }
        }
        is_correlated
    }

    /// Makes the partial expressions of `subquery` that do not depend on a row of `outer` see no rows unless
    /// some row reaches the subquery. One that has neither a guard nor any correlation runs unconditionally.
    pub(super) fn skip_if_unreached(&mut self, outer: &mut Relation, subquery: &mut Relation) -> Result<()> {
        let (parameters, outer_columns) = (subquery.collect_outer_columns(), outer.collect_columns());
        if self.guard.is_empty() && parameters.is_subset(&outer_columns) {
            return Ok(());
        }
        self.condition_sources(outer, &outer_columns, subquery, false)
    }

    /// Semi-joins each source of rows in `relation` that feeds such an expression with the reaching rows.
    fn condition_sources(
        &mut self,
        outer: &mut Relation,
        outer_columns: &ColumnSet,
        relation: &mut Relation,
        feeds_partial_expr: bool,
    ) -> Result<()> {
        self.inline_partial_reader(relation)?;
        let is_source = relation.inputs.is_empty()
            || matches!(&relation.operator, Operator::Aggregate { keys, .. } if keys.is_empty());
        let operands = relation
            .operator
            .list_exprs()
            .into_iter()
            .flat_map(|expr| get_equality(expr).map_or(vec![expr], |(left, right, _)| vec![left, right]));
        let has_partial_expr = operands
            .filter(|operand| !reads_any(operand, outer_columns))
            .any(|operand| is_partial(operand, &self.types));
        // Decorrelation gives such an operator only the rows for the outer rows that reach it.
        let is_protected = matches!(relation.operator, Operator::Map(_))
            && !relation.collect_outer_columns().is_disjoint(outer_columns);
        let conditions_inputs = has_partial_expr && !is_protected || feeds_partial_expr && !is_source;
        for input in &mut relation.inputs {
            self.condition_sources(outer, outer_columns, input, conditions_inputs)?;
        }
        if is_source && feeds_partial_expr {
            relation.add_join(JoinKind::Semi, self.read_reaching_rows(outer, &ColumnSet::new())?.0, vec![]);
            relation.add_barrier();
        }
        Ok(())
    }

    /// A domain follows the predicates of the other readers of its relation, so it cannot once one is inlined.
    pub(super) fn detach_domains(&mut self, root: &mut Relation) {
        for relation in self.shared.iter_mut().chain([root]) {
            relation.visit_mut(&mut |reader| {
                if let Operator::ReadShared { index, is_domain, .. } = &mut reader.operator {
                    *is_domain &= !self.inlined_shared_indexes.contains(index);
                }
            });
        }
    }

    /// Gives a reader of a deterministic shared relation with partial expressions a copy of its own.
    fn inline_partial_reader(&mut self, reader: &mut Relation) -> Result<()> {
        while let Operator::ReadShared { index, .. } = reader.operator
            && self.partial_shared_indexes.contains(&index)
            && let (earlier, [body, ..]) = self.shared.split_at_mut(index)
            && break_ties(body, earlier, &mut self.types)
        {
            self.copied_operator_count =
                add_copied_operators(self.copied_operator_count, &self.shared[index])?;
            self.types.inline_reader(reader, &self.shared[index]);
            self.inlined_shared_indexes.insert(index);
        }
        Ok(())
    }
}
