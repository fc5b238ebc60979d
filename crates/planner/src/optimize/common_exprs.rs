//! Computes a partial expression once where consecutive `Map`s repeat it, as they do for a view's inlined column.

use std::collections::HashMap;

use plimsoll_expr::is_deterministic;
use plimsoll_protocol::expr::{Function, is_json_type};

use crate::estimate::Estimator;
use crate::expression::{collect_columns, get_call};
use crate::guard::is_partial;
use crate::relation::{ColumnId, ColumnTypes, Expr, Operator, Relation};

/// Rewrites `map` if it is a `Map`. An expression moves only if `map` evaluates it for every row.
pub fn share_common_exprs(map: &mut Relation, types: &mut ColumnTypes, estimator: &mut Estimator) {
    if !matches!(map.operator, Operator::Map(_)) || !map.operator.has_partial_exprs(types) {
        return;
    }
    reuse_input_columns(map, types);
    let (mut counts, mut repeated) = (HashMap::new(), Vec::new());
    let exprs = map.operator.list_exprs();
    exprs.iter().for_each(|expr| count_calls(expr, &mut counts));
    exprs.iter().for_each(|expr| find_repeated_calls(expr, &mut counts, types, &mut repeated));
    if repeated.is_empty() {
        return;
    }
    for (column, expr) in
        types.compute_columns(&mut map.inputs[0], repeated.clone()).into_iter().zip(repeated)
    {
        estimator.define_column(column, &expr, types);
    }
    share_common_exprs(&mut map.inputs[0], types, estimator);
    reuse_input_columns(map, types);
}

fn is_shareable(expr: &Expr, types: &ColumnTypes) -> bool {
    // Extracting from the text several times is faster than converting it once.
    let is_json_cast =
        matches!(get_call(expr), Some((Function::Cast, _))) && is_json_type(&expr.get_type(types));
    !is_json_cast && is_partial(expr, types) && is_deterministic(expr) && !collect_columns([expr]).is_empty()
}

fn count_calls<'a>(expr: &'a Expr, counts: &mut HashMap<&'a Expr, usize>) {
    if let Some((_, arguments)) = get_call(expr) {
        *counts.entry(expr).or_default() += 1;
        arguments.iter().for_each(|argument| count_calls(argument, counts));
    }
}

/// Moves from `counts` to `repeated` the largest repeated calls that `expr` evaluates unconditionally.
fn find_repeated_calls(
    expr: &Expr,
    counts: &mut HashMap<&Expr, usize>,
    types: &ColumnTypes,
    repeated: &mut Vec<Expr>,
) {
    let (Some((function, arguments)), Some(&count)) = (get_call(expr), counts.get(expr)) else { return };
    if count > 1 && is_shareable(expr, types) {
        counts.remove(expr);
        return repeated.push(expr.clone());
    }
    let unconditional_count = match function {
        Function::Try => 0,
        Function::And | Function::Or | Function::Case | Function::Coalesce => 1,
        _ => arguments.len(),
    };
    arguments[..unconditional_count]
        .iter()
        .for_each(|argument| find_repeated_calls(argument, counts, types, repeated));
}

/// Replaces the calls in `map` that the `Map`s directly below it compute, starting with the lowest.
fn reuse_input_columns(map: &mut Relation, types: &ColumnTypes) {
    let Operator::Map(definitions) = &mut map.operator else { return };
    let inputs = std::iter::successors(map.inputs.first(), |input| input.inputs.first());
    let input_maps = inputs.map_while(|input| match &input.operator {
        Operator::Map(definitions) => Some(definitions),
        _ => None,
    });
    for input_map in Vec::from_iter(input_maps).into_iter().rev() {
        let shareable = input_map.iter().filter(|(_, expr)| is_shareable(expr, types));
        let columns: HashMap<_, _> = shareable.map(|(column, expr)| (expr, *column)).collect();
        if !columns.is_empty() {
            definitions.iter_mut().for_each(|(_, expr)| replace_calls(expr, &columns));
        }
    }
}

fn replace_calls(expr: &mut Expr, columns: &HashMap<&Expr, ColumnId>) {
    plimsoll_budget::check_budget();
    if let Some(&column) = columns.get(expr) {
        *expr = Expr::Column(column);
    } else if let Expr::Call { arguments, .. } = expr {
        arguments.iter_mut().for_each(|argument| replace_calls(argument, columns));
    }
}
