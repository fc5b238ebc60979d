//! Finds the inner and outer joins of which only the existence of a match matters, and makes them semi and anti joins.

use plimsoll_protocol::expr::Function;
use plimsoll_protocol::plan::AggregateFunction::{Max, Min};

use crate::expression::{collect_columns, get_call, mirror_comparison};
use crate::relation::{ColumnSet, Expr, JoinKind, Operator, Query, Relation};

/// A join that emits fewer rows for each row of its larger input gains little, and other queries can share it if it stays inner.
const MIN_DUPLICATION: f64 = 1.5;

/// Whether repeating a row of the input at `index` changes no result, given that for the rows of `operator`.
fn ignores_input_duplicates(operator: &Operator, index: usize, ignores_duplicates: bool) -> bool {
    match operator {
        _ if !operator.is_deterministic() => operator.is_barrier() && ignores_duplicates,
        Operator::Aggregate { aggregates, .. } => {
            aggregates.iter().all(|(_, call)| matches!(call.function, Min | Max))
        }
        Operator::Join { kind, .. } if !kind.emits_pairs() && index == 1 => true,
        _ => ignores_duplicates,
    }
}

/// Returns, for each shared relation, whether all its readers ignore duplicates.
pub fn find_duplicate_tolerance(query: &Query) -> Vec<bool> {
    fn visit_readers(relation: &Relation, ignores_duplicates: bool, flags: &mut [bool]) {
        if let Operator::ReadShared { index, .. } = relation.operator {
            flags[index] &= ignores_duplicates;
        }
        for (index, input) in relation.inputs.iter().enumerate() {
            visit_readers(
                input,
                ignores_input_duplicates(&relation.operator, index, ignores_duplicates),
                flags,
            );
        }
    }
    let mut flags = vec![true; query.shared.len()];
    visit_readers(&query.root, false, &mut flags);
    for (index, relation) in query.shared.iter().enumerate().rev() {
        visit_readers(relation, flags[index], &mut flags);
    }
    flags
}

/// Rewrites the ordered joins in `relation`, of which `required` are read.
pub fn introduce_semi_joins(relation: &mut Relation, required: &ColumnSet, ignores_duplicates: bool) {
    let Relation { operator, inputs, row_count } = relation;
    if ignores_duplicates
        && operator.is_deterministic()
        && let Operator::Join { kind: kind @ JoinKind::Inner, .. } = operator
        && inputs.iter().all(|input| *row_count >= MIN_DUPLICATION * input.row_count)
        && let Some(unread_index) =
            inputs.iter().rposition(|input| input.collect_columns().is_disjoint(required))
    {
        inputs.swap(1, unread_index);
        (*kind, *row_count) = (JoinKind::Semi, inputs[0].row_count);
    }
    let required = operator.collect_input_columns(required);
    for (index, input) in inputs.iter_mut().enumerate() {
        introduce_semi_joins(input, &required, ignores_input_duplicates(operator, index, ignores_duplicates));
    }
}

/// Rewrites each `LEFT JOIN right ON ... WHERE right.column IS NULL` whose conditions compare that column.
pub fn introduce_anti_joins(relation: &mut Relation, required: &ColumnSet) {
    if let Relation { operator: Operator::Filter(predicates), inputs, .. } = relation
        && let Relation {
            operator: Operator::Join { kind: kind @ JoinKind::Left, conditions }, inputs, ..
        } = &mut inputs[0]
        && let right_columns = inputs[1].collect_columns()
        && right_columns.is_disjoint(required)
        && let (tests, others) = predicates
            .iter()
            .cloned()
            .partition::<Vec<_>, _>(|predicate| is_unmatched_test(predicate, conditions, &right_columns))
        && !tests.is_empty()
        && right_columns.is_disjoint(&collect_columns(&others))
    {
        (*kind, *predicates) = (JoinKind::Anti, others);
        if predicates.is_empty() {
            relation.remove_operator();
        }
    }
    let required = relation.operator.collect_input_columns(required);
    relation.inputs.iter_mut().for_each(|input| introduce_anti_joins(input, &required));
}

fn is_unmatched_test(predicate: &Expr, conditions: &[Expr], right_columns: &ColumnSet) -> bool {
    let Some((Function::IsNull, [tested @ Expr::Column(column)])) = get_call(predicate) else { return false };
    let mut calls = conditions.iter().filter_map(get_call);
    right_columns.contains(column)
        && calls
            .any(|(function, operands)| mirror_comparison(function).is_some() && operands.contains(tested))
}
