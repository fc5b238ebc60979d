//! Finds the windows of which a filter keeps only the first ranks of each partition.

use plimsoll_protocol::expr::{Function, Scalar};

use crate::expression::get_call;
use crate::relation::{ColumnId, Expr, Operator, RankLimit, Relation, WindowFunction};

/// Each lane keeps this many words for each partition.
const MAX_RANK: i128 = 1000;

/// Sets the `rank_limit` of each window with at least `min_row_count` rows that the filter `relation` reads directly.
pub(super) fn limit_ranks(relation: &mut Relation, min_row_count: f64) {
    let Operator::Filter(predicates) = &relation.operator else { return };
    for predicate in predicates {
        if let Some((function, &[Expr::Column(column), Expr::Literal(Scalar::Integer(bound), _)])) =
            get_call(predicate)
            && matches!(function, Function::Less | Function::LessOrEqual | Function::Equal)
            && let max_rank @ 1..=MAX_RANK = bound.saturating_sub((*function == Function::Less).into())
        {
            limit_window(&mut relation.inputs[0], column, max_rank as u32, min_row_count);
        }
    }
}

fn limit_window(relation: &mut Relation, column: ColumnId, max_rank: u32, min_row_count: f64) {
    use plimsoll_protocol::window::WindowFunction::{DenseRank, Rank, RowNumber};
    match &mut relation.operator {
        Operator::Map(_) => limit_window(&mut relation.inputs[0], column, max_rank, min_row_count),
        // These functions do not depend on the later rows.
        Operator::Window { spec, outputs, rank_limit }
            if spec
                .functions
                .iter()
                .all(|function: &WindowFunction| matches!(function, RowNumber | Rank | DenseRank))
                && !spec.order_keys.is_empty()
                && relation.row_count >= min_row_count =>
        {
            if let Some(index) = outputs.iter().position(|&output| output == column) {
                *rank_limit = Some(RankLimit { max_rank, is_dense: spec.functions[index] == DenseRank });
            }
        }
        _ => {}
    }
}
