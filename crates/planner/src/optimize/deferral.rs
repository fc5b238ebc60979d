//! Computes the partial expressions in the SELECT list of a subquery or view after the joins that it is an input
//! of, as PostgreSQL does, so that they do not fail on the rows that those joins drop.

use arrow::datatypes::DataType;
use plimsoll_expr::is_deterministic;

use crate::expression::{collect_columns, reads_any};
use crate::guard::is_partial;
use crate::relation::{ColumnId, ColumnSet, Expr, JoinKind, Operator, Relation};

type Definitions = Vec<(ColumnId, Expr)>;

/// An expression moves above a whole tree of joins or not at all, since a `Map` inside would fix their order.
pub fn defer_partial_exprs(relation: &mut Relation, is_join_input: bool, types: &[DataType]) {
    let is_join = matches!(relation.operator, Operator::Join { .. });
    let is_in_tree = is_join || is_join_input && matches!(relation.operator, Operator::Filter(_));
    relation.inputs.iter_mut().for_each(|input| defer_partial_exprs(input, is_in_tree, types));
    if is_join && !is_join_input {
        let mut maps = Vec::new();
        take_definitions(relation, &mut ColumnSet::new(), &mut maps, types);
        maps.into_iter().for_each(|definitions| relation.add_map(definitions));
    }
}

/// Moves to `maps` the partial definitions in `relation` that are not `required` before its last join, and those
/// that read them.
fn take_definitions(
    relation: &mut Relation,
    required: &mut ColumnSet,
    maps: &mut Vec<Definitions>,
    types: &[DataType],
) {
    let input_count = match &relation.operator {
        Operator::Join { kind: JoinKind::Inner, .. } => 2,
        Operator::Join { kind: JoinKind::Full, .. } => return,
        Operator::Join { .. } | Operator::Filter(_) => 1,
        Operator::Map(_) if !follows_aggregation(relation) => 1,
        _ => return,
    };
    required.extend(match &relation.operator {
        Operator::Map(definitions) => {
            let fixed = definitions
                .iter()
                .filter(|(column, expr)| required.contains(column) || !is_deterministic(expr));
            fixed.flat_map(|(column, expr)| collect_columns([expr]).into_iter().chain([*column])).collect()
        }
        operator => operator.collect_references(),
    });
    relation.inputs[..input_count]
        .iter_mut()
        .for_each(|input| take_definitions(input, required, maps, types));
    if let Operator::Map(definitions) = &mut relation.operator {
        let moved: ColumnSet = maps.iter().flatten().map(|(column, _)| *column).collect();
        maps.push(Vec::from_iter(definitions.extract_if(.., |(column, expr)| {
            !required.contains(column) && (is_partial(expr, types) || reads_any(expr, &moved))
        })));
    }
}

fn follows_aggregation(relation: &Relation) -> bool {
    match relation.operator {
        Operator::Map(_) | Operator::Filter(_) => follows_aggregation(&relation.inputs[0]),
        _ => matches!(relation.operator, Operator::Aggregate { .. } | Operator::Window { .. }),
    }
}
