//! Window functions with IGNORE NULLS.
//!
//! Each value that is not NULL is paired with its row's number. The least or greatest pair of a frame then has its first or last value.

use plimsoll_protocol::expr::{Function, Scalar};
use plimsoll_protocol::plan::AggregateFunction::{Count, Max, Min};
use plimsoll_protocol::{Result, bail};

use super::window::Window;
use crate::expression::{build_bigint, build_conditional, build_predicate};
use crate::relation::{
    Aggregate, ColumnId, ColumnTypes, Expr, Frame, Relation, SortKey, WindowFunction, WindowSpec,
};

/// Extends `input` with what `function` needs to skip NULL values, and returns its result. `number` is the row number
/// in its window, which the window's other functions share.
pub fn bind_ignoring_nulls(
    function: WindowFunction,
    WindowSpec { partition_keys, order_keys: order, .. }: WindowSpec,
    number: ColumnId,
    input: &mut Relation,
    types: &mut ColumnTypes,
) -> Result<Expr> {
    use plimsoll_protocol::window::FrameBound::{Rows, Unbounded};
    // The result is `distance` values after the one that `extreme` finds in `frame`.
    let (column, extreme, distance, frame, default_column) = match function {
        WindowFunction::NthValue { column, index, frame } => (column, Min, index as i64, frame, None),
        WindowFunction::LastValue { column, frame } => (column, Max, 0, frame, None),
        WindowFunction::Shift { column, offset: 0, .. } => return Ok(Expr::Column(column)),
        WindowFunction::Shift { column, offset: offset @ 1.., default_column } => {
            (column, Min, offset - 1, Frame { start: Rows(1), end: Unbounded }, default_column)
        }
        WindowFunction::Shift { column, offset, default_column } => {
            (column, Max, offset + 1, Frame { start: Unbounded, end: Rows(-1) }, default_column)
        }
        _ => bail!(Internal, "{function:?} cannot ignore NULL values"),
    };
    let row_order = vec![SortKey { column: number, is_descending: false, nulls_first: false }];
    let is_present = build_predicate(Function::IsNotNull, [Expr::Column(column)]);
    let mut value = column;
    if distance != 0 {
        let keys = [&partition_keys[..], &[types.compute_column(input, is_present.clone())]].concat();
        let shift = WindowFunction::Shift { column, offset: distance, default_column: None };
        value = Window::new(keys, row_order.clone()).apply_function(shift, input, types);
    }
    let build_name = |name: &str| Expr::Literal(Scalar::Text(name.into()), arrow::datatypes::DataType::Utf8);
    let fields = vec![build_name("number"), Expr::Column(number), build_name("value"), Expr::Column(value)];
    let pair = plimsoll_expr::Binder::new(types, "UTC").bind_call("build row", fields)?;
    let pair = build_conditional(is_present, pair, types);
    let pair = types.compute_column(input, pair);

    let mut window =
        Window::new(partition_keys, if super::window::counts_rows(&frame) { row_order } else { order });
    let mut accumulate = |function, column| {
        let aggregate = Aggregate { function, column: Some(column) };
        Expr::Column(window.add_function(WindowFunction::Aggregate { aggregate, frame }, types))
    };
    let (found, value_count) =
        (accumulate(extreme, pair), (distance != 0).then(|| accumulate(Count, column)));
    window.apply(input, &[]);
    let binder = plimsoll_expr::Binder::new(types, "UTC");
    let mut result = binder.bind_call("get field", vec![found, build_name("value")])?;
    if let Some(value_count) = value_count {
        let is_in_frame = build_predicate(Function::Greater, [value_count, build_bigint(distance.abs())]);
        result = build_conditional(is_in_frame, result, types);
    }
    binder.bind_call("coalesce", [result].into_iter().chain(default_column.map(Expr::Column)).collect())
}
