//! Finds the nearest right operand of an inequality for each left row, without comparing pairs.
//!
//! The left rows and the right operands are sorted together, and a running extreme gives each left row its nearest one.

use plimsoll_protocol::expr::Function;
use plimsoll_protocol::plan::AggregateFunction;

use crate::bind::Window;
use crate::expression::{build_boolean, build_null};
use crate::optimize::join_conditions::Comparison;
use crate::relation::{
    Aggregate, ColumnId, ColumnMap, ColumnTypes, Expr, Frame, FrameBound, Operator, Relation, SortKey,
    WindowFunction,
};

/// The operators that [`add_nearest_operand`] puts above each of its inputs.
pub const ADDED_OPERATOR_COUNT: usize = 4;

/// Extends `left` with the nearest operand in `right` that satisfies `keys` and `inequality`, and returns its column.
/// Of its own columns, `left` keeps only `columns`, which are renamed. The result is arbitrary where a left operand is NULL.
pub fn add_nearest_operand(
    left: &mut Relation,
    columns: &mut [ColumnId],
    right: Relation,
    keys: &[Comparison],
    inequality: &Comparison,
    types: &mut ColumnTypes,
) -> ColumnId {
    let find_key = |column| keys.iter().chain([inequality]).position(|key| key.left == Expr::Column(column));
    let other_columns = Vec::from_iter(columns.iter().copied().filter(|&column| find_key(column).is_none()));
    let payload = other_columns.iter().map(|&column| [Expr::Column(column), build_null(&types[column])]);
    let operands = keys.iter().chain([inequality]).map(|key| [key.left.clone(), key.right.clone()]);
    let tags = [
        [build_null(&inequality.right.get_type(types)), inequality.right.clone()],
        [true, false].map(build_boolean),
    ];
    let values = Vec::from_iter(payload.chain(operands).chain(tags));
    let mut inputs = [std::mem::take(left), right];
    let [left_sources, right_sources] = [0, 1].map(|index| {
        types.compute_columns(&mut inputs[index], values.iter().map(|pair| pair[index].clone()).collect())
    });
    let outputs = Vec::from_iter(left_sources.iter().map(|&source| types.copy_column(source)));
    let sources = left_sources.into_iter().zip(right_sources).map(|(left, right)| vec![left, right]);
    *left = Relation::new(Operator::Union(outputs.iter().copied().zip(sources).collect()), inputs.into());
    let (payload, operands) = outputs.split_at(other_columns.len());
    let [ref key_columns @ .., operand, right_operand, is_left] = *operands else {
        unreachable!("the union has a column for each value")
    };
    let renames: ColumnMap = other_columns.into_iter().zip(payload.iter().copied()).collect();
    for column in columns {
        *column = find_key(*column).map_or_else(|| renames[column], |index| operands[index]);
    }

    let is_descending = inequality.is_right_larger();
    let is_strict = matches!(inequality.function, Function::Less | Function::Greater);
    let mut order = vec![SortKey { column: operand, is_descending, nulls_first: true }];
    order.extend(is_strict.then_some(SortKey { column: is_left, is_descending: true, nulls_first: true }));
    let function = if is_descending { AggregateFunction::Min } else { AggregateFunction::Max };
    let extreme = WindowFunction::Aggregate {
        aggregate: Aggregate { function, column: Some(right_operand) },
        frame: Frame { start: FrameBound::Unbounded, end: FrameBound::Groups(0) },
    };
    let nearest = Window::new(key_columns.to_vec(), order).apply_function(extreme, left, types);
    left.add_filter(vec![Expr::Column(is_left)]);
    nearest
}
