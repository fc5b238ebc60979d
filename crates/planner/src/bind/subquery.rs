//! EXISTS, IN, ANY, ALL and scalar subqueries, as joins.
//!
//! Joins tell only whether a row matched. SQL's third truth value comes from counting: if no element makes
//! `x = ANY (S)` true, it is false when `S` is empty or neither side has a NULL, and NULL otherwise.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::expr::SetQuantifier;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{self as logical, Subquery};
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::plan::AggregateFunction;
use plimsoll_protocol::{Result, bail, error};

use super::window::break_ties;
use super::{Binder, Bound, Scope};
use crate::expression::{
    build_bigint, build_boolean, build_cast, build_comparison, build_conditional, build_named_call,
    build_null, build_predicate, collect_columns, decode_identity, encode_identity, is_speculatable,
    negate_function, split_conjuncts,
};
use crate::guard::{apply_guard, is_partial};
use crate::optimize::prune_relation;
use crate::relation::{Aggregate, ColumnId, ColumnSet, Expr, JoinKind, Operator, Relation};
use crate::sql::get_subquery;

/// `[NOT] EXISTS (relation)`, or `[NOT] (operand function ANY (relation))`.
struct Quantified {
    relation: Relation,
    comparison: Option<Comparison>,
    is_negated: bool,
}

struct Comparison {
    operand: Expr,
    function: Function,
    element: ColumnId,
}

impl Comparison {
    fn build_condition(&self, element: ColumnId) -> Expr {
        build_predicate(self.function.clone(), [self.operand.clone(), Expr::Column(element)])
    }
}

pub fn has_subquery(expr: &logical::Expr) -> bool {
    expr.exists(|expr| Ok(get_subquery(expr).is_some())).unwrap_or(true)
}

fn convert_comparison(operator: logical::Operator) -> Result<Function> {
    Ok(match operator {
        logical::Operator::Eq => Function::Equal,
        logical::Operator::NotEq => Function::NotEqual,
        logical::Operator::Lt => Function::Less,
        logical::Operator::LtEq => Function::LessOrEqual,
        logical::Operator::Gt => Function::Greater,
        logical::Operator::GtEq => Function::GreaterOrEqual,
        _ => bail!(Unsupported, "operator {operator} with ANY or ALL is not supported"),
    })
}

pub fn is_single_row(relation: &Relation) -> bool {
    match &relation.operator {
        Operator::Map(_) => is_single_row(&relation.inputs[0]),
        Operator::Aggregate { keys, .. } => keys.is_empty(),
        Operator::Values { rows, .. } => rows.len() == 1,
        _ => false,
    }
}

fn ends_with_inner_join(relation: &Relation) -> bool {
    match relation.operator {
        Operator::Join { kind: JoinKind::Inner, .. } => true,
        Operator::Join { .. } | Operator::Filter(_) => ends_with_inner_join(&relation.inputs[0]),
        _ => false,
    }
}

impl Binder<'_> {
    /// Filters `input`. A conjunct that is a quantified subquery becomes a semi or anti join.
    pub(super) fn bind_filter(
        &mut self,
        predicate: &logical::Expr,
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<()> {
        let (nested, plain): (Vec<_>, Vec<_>) =
            split_conjunction(predicate).into_iter().partition(|term| has_subquery(term));
        // The copy of a subquery is joined above the other outputs of its view.
        if self.reads_inlined_subquery(predicate, scope) {
            self.inline_arithmetic(&scope.columns);
        }
        // A term that read a copy above an inner join could be neither a key of that join nor a filter of its input.
        let withheld_count =
            if ends_with_inner_join(input) { std::mem::take(&mut self.remaining_subquery_count) } else { 0 };
        let mut predicates = Vec::new();
        for term in plain {
            self.join_subquery_copies(std::slice::from_ref(term), scope, input)?;
            predicates.extend(self.bind_conditions(term, scope, &mut [input])?);
        }
        self.remaining_subquery_count += withheld_count;
        input.add_filter(predicates);
        for term in nested {
            self.inline_arithmetic(&scope.columns);
            let Some(mut quantified) = self.bind_quantified(term, scope, &mut [input])? else {
                let predicate = self.bind_predicate(term, scope, &mut [input])?;
                input.add_filter(split_conjuncts(predicate));
                continue;
            };
            let input = self.skip_partial_joins(input, &quantified);
            self.skip_if_unreached(input, &mut quantified.relation)?;
            if let Some(comparison) = quantified.comparison.as_ref().filter(|_| quantified.is_negated) {
                let is_known = self.join_null_check(input, &mut quantified.relation, comparison)?;
                input.add_filter(vec![is_known]);
            }
            self.join_matches(
                input,
                if quantified.is_negated { JoinKind::Anti } else { JoinKind::Semi },
                quantified,
            )?;
        }
        Ok(())
    }

    /// Returns the part of `input` that `filter` applies to. As in PostgreSQL, it precedes a left join that can fail, if
    /// it reads only the left input and cannot fail itself.
    fn skip_partial_joins<'r>(&self, input: &'r mut Relation, filter: &Quantified) -> &'r mut Relation {
        let (mut depth, mut skipped_count, mut relation) = (0, 0, &*input);
        while matches!(relation.operator, Operator::Filter(_) | Operator::Join { kind: JoinKind::Left, .. })
            && relation.operator.is_deterministic()
        {
            depth += 1;
            if relation.inputs.len() == 2 && relation.operator.has_partial_exprs(&self.types) {
                let operand = filter.comparison.as_ref().map(|comparison| &comparison.operand);
                let required = &filter.relation.collect_outer_columns() | &collect_columns(operand);
                if required.is_subset(&relation.inputs[0].collect_columns())
                    && operand.is_none_or(|operand| is_speculatable(operand, &self.types))
                    && filter.relation.has_only(&Operator::has_deterministic_exprs)
                    && !self.has_partial_exprs(&filter.relation)
                {
                    skipped_count = depth;
                }
            }
            relation = &relation.inputs[0];
        }
        (0..skipped_count).fold(input, |relation, _| &mut relation.inputs[0])
    }

    /// Returns the input that has every column which `subquery` and `operand` read from `inputs`, and restricts
    /// the guard to it. Sets `needs_both_inputs` if that loses a column, or a guard of a partial expression.
    fn choose_input<'r>(
        &mut self,
        inputs: &'r mut [&mut Relation],
        subquery: &Relation,
        operand: Option<&Expr>,
    ) -> Result<&'r mut Relation> {
        let [left, right] = &*inputs else {
            self.restrict_guard(&ColumnSet::new());
            return Ok(inputs[0]);
        };
        let columns = [left.collect_columns(), right.collect_columns()];
        let find_sides =
            |references: ColumnSet| columns.each_ref().map(|side| !side.is_disjoint(&references));
        let sides = find_sides(&subquery.collect_outer_columns() | &collect_columns(operand));
        let guard_sides = find_sides(collect_columns(&self.guard));
        let index = usize::from(if sides == [false; 2] { guard_sides[1] } else { sides[1] });
        self.needs_both_inputs |= sides[1 - index]
            || guard_sides[1 - index]
                && subquery.has_only(&Operator::has_deterministic_exprs)
                && (self.has_partial_exprs(subquery)
                    || operand.is_some_and(|operand| is_partial(operand, &self.types)));
        self.restrict_guard(&columns[1 - index]);
        Ok(inputs[index])
    }

    /// Binds `expr`, which is a subquery, joining it to one of `inputs`.
    pub(super) fn bind_subquery_value(
        &mut self,
        expr: &logical::Expr,
        scope: &Scope,
        inputs: &mut [&mut Relation],
    ) -> Result<Expr> {
        if let logical::Expr::ScalarSubquery(subquery) = expr {
            let (relation, value) = self.bind_subquery(subquery, scope, inputs)?;
            let input = self.choose_input(inputs, &relation, None)?;
            return self.join_scalar_subquery(input, relation, value);
        }
        let Some(mut quantified) = self.bind_quantified(expr, scope, inputs)? else {
            bail!(Internal, "{expr} is not a subquery")
        };
        let operand = quantified.comparison.as_ref().map(|comparison| &comparison.operand);
        let input = self.choose_input(inputs, &quantified.relation, operand)?;
        self.skip_if_unreached(input, &mut quantified.relation)?;
        let mark = self.types.add_column(DataType::Boolean);
        let mut value = Expr::Column(mark);
        if let Some(comparison) = &quantified.comparison {
            let is_known = self.join_null_check(input, &mut quantified.relation, comparison)?;
            let branches =
                [value, build_boolean(true), is_known, build_boolean(false), build_null(&DataType::Boolean)];
            value = build_predicate(Function::Case, branches);
        }
        if quantified.is_negated {
            value = build_predicate(Function::Not, [value]);
        }
        self.join_matches(input, JoinKind::Mark(mark), quantified)?;
        Ok(value)
    }

    /// Returns the subquery's relation and its first column.
    fn bind_subquery(
        &mut self,
        subquery: &Subquery,
        scope: &Scope,
        inputs: &mut [&mut Relation],
    ) -> Result<(Relation, Expr)> {
        let scope = &match inputs {
            [input] => self.bind_outer_references(subquery, scope, input)?,
            _ => scope.clone(),
        };
        self.outer_scopes.push(scope.clone());
        let shared_count = self.shared.len();
        let was_guarded = self.is_in_guarded_subquery;
        self.is_in_guarded_subquery |= !self.guard.is_empty();
        let enclosing = (std::mem::take(&mut self.guard), std::mem::replace(&mut self.is_in_subquery, true));
        let mut bound = match inputs {
            [outer] => self.bind_correlated_plan(&subquery.subquery, scope, outer, &enclosing.0)?,
            _ => self.bind_plan(&subquery.subquery)?,
        };
        (self.guard, self.is_in_subquery) = enclosing;
        self.is_in_guarded_subquery = was_guarded;
        self.outer_scopes.pop();
        self.partial_subquery_count += usize::from(self.has_partial_exprs(&bound.relation));
        self.unrepeatable_subquery_count += usize::from(!self.ensure_repeatable(&mut bound, shared_count));
        let value = bound.columns.first().map_or(build_null(&DataType::Null), |&column| Expr::Column(column));
        Ok((bound.relation, value))
    }

    /// Returns whether binding `subquery` again would give the same rows, after breaking its ties if `is_breaking_ties` is set.
    /// The shared relations from `first_shared_index` on are part of it.
    fn ensure_repeatable(&mut self, subquery: &mut Bound, first_shared_index: usize) -> bool {
        let is_repeatable = |relation: &Relation| {
            relation.has_only(&|operator| operator.is_barrier() || operator.is_deterministic())
        };
        if !self.shared[first_shared_index..].iter().all(is_repeatable) {
            return false;
        }
        if is_repeatable(&subquery.relation) || !self.is_breaking_ties {
            return is_repeatable(&subquery.relation);
        }
        // An unread column cannot tell two results apart, and reading it could fail.
        let mut required: ColumnSet = subquery.columns.iter().copied().collect();
        prune_relation(&mut subquery.relation, &mut required, &mut vec![ColumnSet::new(); self.shared.len()]);
        break_ties(&mut subquery.relation, &self.shared, &mut self.types)
    }

    fn bind_quantified(
        &mut self,
        expr: &logical::Expr,
        scope: &Scope,
        inputs: &mut [&mut Relation],
    ) -> Result<Option<Quantified>> {
        let (subquery, operand, function, is_negated) = match expr {
            logical::Expr::Not(operand) => {
                let quantified = self.bind_quantified(operand, scope, inputs)?;
                return Ok(quantified.map(|inner| Quantified { is_negated: !inner.is_negated, ..inner }));
            }
            logical::Expr::Exists(exists) => {
                let (mut relation, _) = self.bind_subquery(&exists.subquery, scope, inputs)?;
                while matches!(
                    relation.operator,
                    Operator::Map(_) | Operator::Limit { offset: 0, count: Some(1..), .. }
                ) {
                    relation.remove_operator();
                }
                return Ok(Some(Quantified { relation, comparison: None, is_negated: exists.negated }));
            }
            logical::Expr::InSubquery(test) => (&test.subquery, &test.expr, Function::Equal, test.negated),
            logical::Expr::SetComparison(test) => {
                let (function, is_all) =
                    (convert_comparison(test.op)?, test.quantifier == SetQuantifier::All);
                let function = negate_function(&function).filter(|_| is_all).unwrap_or(function);
                (&test.subquery, &test.expr, function, is_all)
            }
            _ => return Ok(None),
        };
        let operand = self.bind_expr(operand, scope, inputs)?;
        // The join evaluates the operand.
        self.partial_subquery_count += usize::from(is_partial(&operand, &self.types));
        let (mut relation, element) = self.bind_subquery(subquery, scope, inputs)?;
        let (left, right) = (operand.get_type(&self.types), element.get_type(&self.types));
        let data_type = plimsoll_expr::get_common_type(&left, &right)
            .ok_or_else(|| error!(TypeMismatch, "cannot compare {left} with a subquery of {right}"))?;
        let [mut operand, element] = [operand, element].map(|expr| {
            plimsoll_expr::build_equality_key(build_cast(expr, &data_type, &self.types), &self.types)
        });
        if !plimsoll_expr::is_deterministic(&operand) {
            let input = self.choose_input(inputs, &relation, Some(&operand))?;
            apply_guard(&mut operand, &self.guard, &self.types);
            operand = Expr::Column(self.types.compute_column(input, operand));
        }
        let element = self.types.compute_column(&mut relation, element);
        Ok(Some(Quantified {
            relation,
            comparison: Some(Comparison { operand, function, element }),
            is_negated,
        }))
    }

    /// Joins `outer` with the rows of the subquery that satisfy its comparison.
    fn join_matches(&mut self, outer: &mut Relation, kind: JoinKind, quantified: Quantified) -> Result<()> {
        let Quantified { mut relation, comparison, .. } = quantified;
        let Some(comparison) = comparison else { return self.join_subquery(outer, kind, relation, vec![]) };
        let extreme = match comparison.function {
            Function::Less | Function::LessOrEqual => Some(AggregateFunction::Max),
            Function::Greater | Function::GreaterOrEqual => Some(AggregateFunction::Min),
            _ => None,
        };
        let mut element = comparison.element;
        // An inequality holds for some element if it holds for the extreme one, which saves a nested loop.
        if let Some(function) = extreme.filter(|_| relation.collect_outer_columns().is_empty()) {
            [element] = self.aggregate_all_rows(&mut relation, [(function, Some(element))]);
        }
        self.join_subquery(outer, kind, relation, vec![comparison.build_condition(element)])
    }

    /// Returns the predicate that tells whether no comparison with an element of `subquery` is NULL.
    fn join_null_check(
        &mut self,
        outer: &mut Relation,
        subquery: &mut Relation,
        comparison: &Comparison,
    ) -> Result<Expr> {
        let (mut counts, renames) = self.duplicate_relation(subquery)?;
        let calls =
            [None, Some(renames[&comparison.element])].map(|column| (AggregateFunction::Count, column));
        let [row_count, value_count] = self.aggregate_all_rows(&mut counts, calls);
        self.join_protected_row(outer, counts)?;
        let is_empty = build_predicate(Function::Equal, [Expr::Column(row_count), build_bigint(0)]);
        let has_operand = build_predicate(Function::IsNotNull, [comparison.operand.clone()]);
        let has_no_null = build_comparison(Function::Equal, row_count, value_count);
        Ok(build_predicate(
            Function::Or,
            [is_empty, build_predicate(Function::And, [has_operand, has_no_null])],
        ))
    }

    fn join_scalar_subquery(
        &mut self,
        outer: &mut Relation,
        mut subquery: Relation,
        mut value: Expr,
    ) -> Result<Expr> {
        if !is_single_row(&subquery) {
            let data_type = value.get_type(&self.types);
            let column = self.types.compute_column(&mut subquery, encode_identity(value, &self.types));
            let calls = [(AggregateFunction::Count, None), (AggregateFunction::Min, Some(column))];
            let [row_count, only_value] = self.aggregate_all_rows(&mut subquery, calls).map(Expr::Column);
            // The check is part of the value, so it fails only where the value is needed.
            let check = build_named_call("check_single_row", [row_count], DataType::Boolean);
            value = build_conditional(check, decode_identity(only_value, &data_type), &self.types);
        }
        self.join_single_row(outer, subquery)?;
        Ok(value)
    }

    fn aggregate_all_rows<const N: usize>(
        &mut self,
        relation: &mut Relation,
        calls: [(AggregateFunction, Option<ColumnId>); N],
    ) -> [ColumnId; N] {
        let aggregates = calls.map(|(function, column)| {
            let aggregate = Aggregate { function, column };
            (self.types.add_column(aggregate.get_output_type(&self.types)), aggregate)
        });
        relation.add_operator(Operator::Aggregate { keys: vec![], aggregates: aggregates.to_vec() });
        aggregates.map(|(column, _)| column)
    }
}
