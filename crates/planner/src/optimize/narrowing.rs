//! Computes an expression below a join if its value is narrower than the columns that it replaces.

use plimsoll_page::get_decoded_width;

use crate::estimate::Estimator;
use crate::expression::{collect_columns, is_speculatable, reads_any, reads_only};
use crate::relation::{ColumnId, ColumnSet, ColumnTypes, Expr, JoinKind, Operator, Relation};

/// A join that leaves less than this part of an input is cheaper to run first.
const MIN_SURVIVING_FRACTION: f64 = 0.02;

pub fn push_narrowing_exprs(
    relation: &mut Relation,
    required: &ColumnSet,
    types: &mut ColumnTypes,
    estimator: &mut Estimator,
) {
    while matches!(relation.operator, Operator::Map(_)) && merge_maps(relation) {}
    if let Relation { operator: Operator::Map(definitions), inputs, .. } = relation
        && let Relation { operator: Operator::Join { kind, conditions }, inputs, row_count } = &mut inputs[0]
    {
        // An expression over a NULL-extended row need not be NULL, so it stays above an outer join.
        let input_count = match kind {
            JoinKind::Inner => 2,
            JoinKind::Full => 0,
            _ => 1,
        };
        let kept = required | &collect_columns(conditions.iter());
        for input in inputs[..input_count]
            .iter_mut()
            .filter(|input| *row_count >= input.row_count * MIN_SURVIVING_FRACTION)
        {
            move_exprs(definitions, input, &kept, types, estimator);
        }
    }
    let required = relation.operator.collect_input_columns(required);
    relation.inputs.iter_mut().for_each(|input| push_narrowing_exprs(input, &required, types, estimator));
}

/// Merges the `Map` below `map` into it, if `map` reads none of its columns.
fn merge_maps(map: &mut Relation) -> bool {
    let Operator::Map(upper) = &mut map.operator else { return false };
    let Operator::Map(lower) = &mut map.inputs[0].operator else { return false };
    let defined = lower.iter().map(|(column, _)| *column).collect();
    if upper.iter().any(|(_, expr)| reads_any(expr, &defined)) {
        return false;
    }
    upper.append(lower);
    map.inputs[0].remove_operator();
    true
}

/// Moves subexpressions of `definitions` to `input`, whose columns in `kept` pass the join in any case.
fn move_exprs(
    definitions: &mut [(ColumnId, Expr)],
    input: &mut Relation,
    kept: &ColumnSet,
    types: &mut ColumnTypes,
    estimator: &mut Estimator,
) {
    let input_columns = input.collect_columns();
    let mut candidates = Vec::new();
    definitions.iter().for_each(|(_, expr)| find_candidates(expr, &input_columns, types, &mut candidates));
    let mut moved = Vec::new();
    for candidate in candidates {
        let column = types.add_column(candidate.get_type(types));
        let rewritten: Vec<_> =
            definitions.iter().map(|(_, expr)| replace_expr(expr, &candidate, column)).collect();
        let freed = &(&collect_columns([&candidate]) - kept) - &collect_columns(&rewritten);
        if freed.iter().map(|&column| get_decoded_width(&types[column])).sum::<usize>()
            > get_decoded_width(&types[column])
        {
            definitions.iter_mut().zip(rewritten).for_each(|((_, expr), rewritten)| *expr = rewritten);
            estimator.define_column(column, &candidate, types);
            moved.push((column, candidate));
        }
    }
    input.add_map(moved);
}

/// Appends the largest calls in `expr` that read only `columns`, cannot fail, and have a fixed size.
fn find_candidates(expr: &Expr, columns: &ColumnSet, types: &ColumnTypes, candidates: &mut Vec<Expr>) {
    let Expr::Call { arguments, data_type, .. } = expr else { return };
    let has_fixed_size = data_type.is_primitive() || *data_type == arrow::datatypes::DataType::Boolean;
    if !(has_fixed_size && reads_only(expr, columns) && is_speculatable(expr, types)) {
        arguments.iter().for_each(|argument| find_candidates(argument, columns, types, candidates));
    } else if !candidates.contains(expr) {
        candidates.push(expr.clone());
    }
}

fn replace_expr(expr: &Expr, target: &Expr, column: ColumnId) -> Expr {
    match expr {
        _ if expr == target => Expr::Column(column),
        Expr::Call { function, arguments, data_type } => {
            let arguments = arguments.iter().map(|argument| replace_expr(argument, target, column));
            Expr::build_call(function.clone(), arguments.collect(), data_type.clone())
        }
        _ => expr.clone(),
    }
}
