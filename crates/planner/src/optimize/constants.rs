//! Joins with one constant row, as when a CTE holds a query's parameters.

use std::collections::HashMap;

use arrow::datatypes::DataType;

use crate::relation::{ColumnId, Expr, JoinKind, Operator, Relation};
use crate::simplify::simplify_expr;

type Constants = HashMap<ColumnId, Expr>;

/// Replaces in `conditions` the columns of the constant rows that are joined in `inputs` by their values.
pub fn substitute_constants(conditions: &mut [Expr], inputs: &[Relation], types: &[DataType]) {
    let mut constants = Constants::new();
    inputs.iter().for_each(|input| _ = collect_constants(input, &mut constants, types));
    if !constants.is_empty() {
        conditions.iter_mut().for_each(|condition| *condition = replace_columns(condition, &constants));
    }
}

fn replace_columns(expr: &Expr, constants: &Constants) -> Expr {
    expr.replace_columns(&|column| constants.get(&column).cloned().unwrap_or(Expr::Column(column)))
}

/// Returns whether `relation` has one row and reads no table.
fn collect_constants(relation: &Relation, constants: &mut Constants, types: &[DataType]) -> bool {
    let mut collect_input = |index: usize| collect_constants(&relation.inputs[index], constants, types);
    match &relation.operator {
        Operator::Values { columns, rows } if let [row] = &rows[..] => {
            for (&column, value) in columns.iter().zip(row) {
                constants.insert(column, Expr::Literal(value.clone(), types[column].clone()));
            }
            true
        }
        Operator::Map(definitions) if collect_input(0) => {
            for (column, expr) in definitions {
                if let literal @ Expr::Literal(..) = simplify_expr(replace_columns(expr, constants), types) {
                    constants.insert(*column, literal);
                }
            }
            true
        }
        Operator::Join { kind: JoinKind::Inner, conditions } => {
            collect_input(0) & collect_input(1) & conditions.is_empty()
        }
        Operator::Join { kind: JoinKind::Full, .. } => false,
        Operator::Join { .. } | Operator::Filter(_) => {
            collect_input(0);
            false
        }
        _ => false,
    }
}

/// Removes `relation` if it is a join with one row that has no columns.
pub fn remove_identity_join(relation: &mut Relation) {
    let is_identity = |input: &Relation| matches!(&input.operator, Operator::Values { columns, rows } if columns.is_empty() && rows.len() == 1);
    if let Operator::Join { kind: JoinKind::Inner, conditions } = &mut relation.operator
        && let Some(index) = relation.inputs.iter().position(is_identity)
    {
        let conditions = std::mem::take(conditions);
        *relation = relation.inputs.swap_remove(1 - index);
        relation.add_filter(conditions);
    }
}
