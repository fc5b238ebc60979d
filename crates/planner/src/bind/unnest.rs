//! Set-returning functions, which expand arrays.

use arrow::datatypes::DataType;
use datafusion::logical_expr::{self as logical, Projection};
use plimsoll_protocol::Result;

use super::subquery::is_single_row;
use super::{Binder, Bound};
use crate::expression::build_boolean;
use crate::relation::{ColumnId, Expr, JoinKind, Operator, Relation, SortKey};
use crate::scalar::{ARRAY_ELEMENT, get_engine_type};

/// Returns the arrays that `projection` expands. If there are any, it has its input's columns, their elements and the position.
pub fn list_expanded_arrays(projection: &Projection) -> Vec<&logical::Expr> {
    let arrays = projection.expr.iter().filter_map(|expr| match expr {
        logical::Expr::Alias(alias) if let logical::Expr::ScalarFunction(call) = &*alias.expr => {
            call.args.first().filter(|_| call.name() == ARRAY_ELEMENT)
        }
        _ => None,
    });
    arrays.collect()
}

impl Binder<'_> {
    pub(super) fn bind_unnest(&mut self, projection: &Projection) -> Result<Bound> {
        let (mut bound, scope) = self.bind_input(&projection.input)?;
        let is_ordered = !bound.order.is_empty() || is_single_row(&bound.relation);
        let arrays = self.bind_columns(list_expanded_arrays(projection), &scope, &mut bound.relation)?;
        let mut elements = Vec::new();
        for (field, array) in projection.schema.fields()[bound.columns.len()..].iter().zip(arrays) {
            elements.push((self.types.add_column(get_engine_type(field.data_type())?), array));
        }
        let position = self.types.add_column(DataType::Int64);
        bound.columns.extend(elements.iter().map(|(element, _)| *element).chain([position]));
        let order = if is_ordered { &mut bound.order } else { &mut bound.source_order };
        order.push(SortKey { column: position, is_descending: false, nulls_first: false });
        bound.relation.add_operator(Operator::Unnest {
            has_equal_lengths: elements.len() == 1,
            elements,
            position,
            is_outer: false,
        });
        Ok(bound)
    }
}

/// Returns the row without columns from which `relation` is computed by operators that `is_allowed` accepts.
fn find_initial_row(relation: &mut Relation, is_allowed: fn(&Operator) -> bool) -> Option<&mut Relation> {
    match &relation.operator {
        Operator::Values { columns, rows } if columns.is_empty() && rows.len() == 1 => Some(relation),
        operator if is_allowed(operator) => find_initial_row(&mut relation.inputs[0], is_allowed),
        _ => None,
    }
}

/// Makes each `Unnest` at the top of `relation` read the outer arrays instead of their copies, which double a row's size.
fn remove_array_copies(relation: &mut Relation) {
    let Relation { operator, inputs, .. } = relation;
    match (operator, &mut inputs[..]) {
        (Operator::Unnest { elements, .. }, [input]) => {
            for (_, array) in elements {
                if let Operator::Map(definitions) = &input.operator
                    && let Some(&(_, Expr::Column(source))) =
                        definitions.iter().find(|(copy, _)| copy == array)
                {
                    *array = source;
                }
            }
            remove_array_copies(input);
        }
        (Operator::Map(_) | Operator::Filter(_), [input]) => remove_array_copies(input),
        _ => {}
    }
}

/// If the lateral subquery `right` only expands the arrays of `left`, applies its operators to `left` instead of joining them.
pub(super) fn try_expand_laterally(
    left: &mut Relation,
    kind: JoinKind,
    right: &mut Relation,
    right_columns: &[ColumnId],
    conditions: &[Expr],
) -> bool {
    let is_allowed: fn(&Operator) -> bool = match kind {
        JoinKind::Inner => {
            |operator| matches!(operator, Operator::Map(_) | Operator::Filter(_) | Operator::Unnest { .. })
        }
        _ => |operator| matches!(operator, Operator::Map(_)),
    };
    let initial_row = match (kind, &right.operator) {
        _ if conditions.iter().any(|condition| *condition != build_boolean(true)) => None,
        _ if right.has_only(&|operator| !matches!(operator, Operator::Unnest { .. })) => None,
        (JoinKind::Inner, _) => find_initial_row(right, is_allowed),
        // An outer `Unnest` sets only its own columns to NULL.
        (JoinKind::Left, unnest @ Operator::Unnest { .. })
            if right_columns.iter().all(|column| unnest.list_definitions().contains(column)) =>
        {
            find_initial_row(&mut right.inputs[0], is_allowed)
        }
        _ => None,
    };
    let Some(initial_row) = initial_row else { return false };
    std::mem::swap(initial_row, left);
    std::mem::swap(left, right);
    remove_array_copies(left);
    if let Operator::Unnest { is_outer, .. } = &mut left.operator {
        *is_outer |= kind == JoinKind::Left;
    }
    true
}
