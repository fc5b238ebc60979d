//! Keeps an expression that can fail from the rows that the query does not evaluate it for.
//!
//! An expression is *partial* if some ordinary value is outside its domain, as for a division or a cast from
//! text. Plans change shape only for those. One that can merely overflow is protected where that is free.

use arrow::datatypes::DataType;
use plimsoll_expr::is_infallible;
pub use plimsoll_expr::is_partial;
use plimsoll_protocol::expr::Function;

use crate::expression::{
    build_boolean, build_conditional, build_conjunction, build_predicate, get_equality, mirror_comparison,
};
use crate::relation::{Expr, Operator, Relation};

/// Returns a predicate that is never NULL, and tells whether `condition` is true.
pub fn build_truth_test(condition: Expr) -> Expr {
    build_predicate(Function::IsNotDistinctFrom, [condition, build_boolean(true)])
}

/// If `expr` can fail, makes it NULL where a term of `guard` is false. No term is ever NULL.
pub fn apply_guard(expr: &mut Expr, guard: &[Expr], types: &[DataType]) {
    if !guard.is_empty() && !is_infallible(expr, types) {
        *expr = build_conditional(build_conjunction(guard.to_vec()), expr.clone(), types);
    }
}

/// Returns the conjunction of a filter's `predicates`. Unlike in a plain AND, a partial one does not see the
/// rows for which an earlier one is NULL.
pub fn build_filter_predicate(predicates: &[Expr], types: &[DataType]) -> Expr {
    let guard_count = predicates.iter().rposition(|predicate| is_partial(predicate, types)).unwrap_or(0);
    let (guards, others) = predicates.split_at(guard_count);
    build_conjunction(guards.iter().cloned().map(build_truth_test).chain(others.iter().cloned()).collect())
}

/// Returns the operands of a comparison, which a join may evaluate separately, or else `condition` itself.
pub fn split_operands(condition: &mut Expr) -> &mut [Expr] {
    let is_comparison = get_equality(condition).is_some()
        || matches!(condition, Expr::Call { function, .. } if mirror_comparison(function).is_some());
    match (is_comparison, condition) {
        (true, Expr::Call { arguments, .. }) => arguments,
        (_, condition) => std::slice::from_mut(condition),
    }
}

impl Operator {
    pub fn has_partial_exprs(&self, types: &[DataType]) -> bool {
        self.list_exprs().into_iter().any(|expr| is_partial(expr, types))
    }

    pub fn is_barrier(&self) -> bool {
        matches!(self, Self::Limit { offset: 0, count: None, .. })
    }
}

impl Relation {
    /// Adds `OFFSET 0`, below which no expression that can fail moves. Join ordering removes it.
    pub fn add_barrier(&mut self) {
        self.add_operator(Operator::Limit { order: vec![], offset: 0, count: None });
    }
}
