//! The rows of a group or partition can have keys that are equal but not identical, such as 0 and -0, or 1.0 and 1.00.
//! A predicate on such a key can filter those rows only if it cannot tell the values apart.

use arrow::datatypes::DataType;
use plimsoll_expr::{build_equality_key, is_deterministic, is_number};
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::plan::AggregateFunction;

use crate::expression::{get_call, has_identical_equals, reads_any, reads_only, rename_columns};
use crate::guard::is_partial;
use crate::relation::{ColumnId, ColumnMap, ColumnSet, Expr, Operator, Relation};

/// Removes such `predicates` on the output of `operator`, and returns them over the columns of its `input`.
pub fn take_group_comparisons(
    predicates: &mut Vec<Expr>,
    operator: &Operator,
    input: &Relation,
    types: &[DataType],
) -> Vec<Expr> {
    let sources = map_uniform_columns(operator, input, types);
    let columns: ColumnSet = sources.keys().copied().collect();
    let ambiguous_columns =
        columns.iter().copied().filter(|&column| !has_identical_equals(&types[column])).collect();
    let is_movable = |predicate: &mut Expr| {
        reads_any(predicate, &ambiguous_columns)
            && reads_only(predicate, &columns)
            && is_deterministic(predicate)
            && !is_partial(predicate, types)
            && preserves_equality(predicate, &ambiguous_columns, types)
    };
    predicates.extract_if(.., is_movable).map(|predicate| rename_columns(&predicate, &sources)).collect()
}

/// Returns the outputs of `operator` that equal an input column in every row of their group, each with that column.
fn map_uniform_columns(operator: &Operator, input: &Relation, types: &[DataType]) -> ColumnMap {
    let (keys, aggregates) = match operator {
        Operator::Aggregate { keys, aggregates } => (keys, &aggregates[..]),
        Operator::Window { spec, .. } => (&spec.partition_keys, &[][..]),
        _ => return ColumnMap::new(),
    };
    let inputs = std::iter::successors(Some(input), |relation| relation.inputs.first());
    let maps = inputs.map_while(|relation| match &relation.operator {
        Operator::Map(definitions) => Some(definitions),
        _ => None,
    });
    let key_definitions = Vec::from_iter(maps.flatten().filter(|(column, _)| keys.contains(column)));
    let is_key = |column: &ColumnId| {
        let key = build_equality_key(Expr::Column(*column), types);
        !has_identical_equals(&types[*column])
            && (keys.contains(column) || key_definitions.iter().any(|(_, definition)| *definition == key))
    };
    // A grouping shows the least representation of such a key.
    let minimums = aggregates.iter().filter(|(_, aggregate)| aggregate.function == AggregateFunction::Min);
    let representatives =
        minimums.filter_map(|(output, aggregate)| Some((*output, aggregate.column.filter(is_key)?)));
    keys.iter().map(|&key| (key, key)).chain(representatives).collect()
}

/// Returns whether `expr` has equal results for equal values of `columns`.
fn preserves_equality(expr: &Expr, columns: &ColumnSet, types: &[DataType]) -> bool {
    use Function::*;
    plimsoll_budget::check_budget();
    let Some((function, arguments)) = get_call(expr).filter(|_| reads_any(expr, columns)) else {
        return true;
    };
    let has_only_numbers =
        || arguments.iter().chain([expr]).all(|operand| is_number(&operand.get_type(types)));
    let is_preserving = match function {
        And | Or | Not | IsNull | IsNotNull | In => true,
        Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual | IsDistinctFrom
        | IsNotDistinctFrom => true,
        Cast | Add | Subtract | Multiply | Negate => has_only_numbers(),
        Named(name) => name == "abs" && has_only_numbers(),
        _ => false,
    };
    is_preserving && arguments.iter().all(|argument| preserves_equality(argument, columns, types))
}
