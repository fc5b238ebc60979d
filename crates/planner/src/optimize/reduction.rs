//! Semi-join reduction: filters a join's large input by the keys of its small one, before the rows are
//! exchanged or aggregated.
//!
//! It serves where broadcasting the small input itself cannot: if that input's own rows are emitted, as in
//! EXISTS, or if the large input is first aggregated, as in a correlated scalar subquery. The small input is
//! spooled, because it is then read twice.

use plimsoll_protocol::expr::Function;

use super::rewriter::Rewriter;
use crate::cost::Size;
use crate::expression::{build_comparison, split_key};
use crate::relation::{ColumnId, ColumnSet, Expr, JoinKind, Operator, Relation};

/// A column of the small input, and the column of the large input that must equal it.
type KeyPair = (ColumnId, ColumnId);

/// Returns how far below `relation` a filter on some of `keys` can move, and whether it passes an operator
/// that needs an exchange. Removes the keys that cannot move that far.
fn find_target(relation: &Relation, keys: &mut Vec<KeyPair>) -> (usize, bool) {
    let (passing, needs_exchange): (ColumnSet, _) = match &relation.operator {
        Operator::Filter(_) | Operator::Map(_) => (relation.inputs[0].collect_columns(), false),
        Operator::Aggregate { keys, .. } => (keys.iter().copied().collect(), true),
        Operator::Window { spec, .. } => (spec.partition_keys.iter().copied().collect(), true),
        _ => return (0, false),
    };
    if !keys.iter().any(|key| passing.contains(&key.1)) {
        return (0, false);
    }
    keys.retain(|key| passing.contains(&key.1));
    let (depth, passes_exchange) = find_target(&relation.inputs[0], keys);
    (depth + 1, passes_exchange || needs_exchange)
}

impl Rewriter<'_> {
    pub fn reduce_joins(&mut self, relation: &mut Relation, required: &ColumnSet) {
        let required = relation.operator.collect_input_columns(required);
        relation.inputs.iter_mut().for_each(|input| self.reduce_joins(input, &required));
        let Relation { operator: Operator::Join { kind, conditions }, inputs, .. } = relation else { return };
        let [left, right] = &mut inputs[..] else { return };
        let (small, large) = match kind {
            JoinKind::Full => return,
            JoinKind::Inner if left.row_count > right.row_count => (right, left),
            _ => (left, right),
        };
        let small_columns = small.collect_columns();
        let find_pair = |condition| match split_key(condition, &|column| small_columns.contains(&column))? {
            (&Expr::Column(small), &Expr::Column(large), false) => Some((small, large)),
            _ => None,
        };
        let mut keys: Vec<KeyPair> = conditions.iter().filter_map(find_pair).collect();
        let (depth, passes_exchange) = find_target(large, &mut keys);
        if keys.is_empty() || *kind == JoinKind::Inner && !passes_exchange {
            return;
        }
        let target = (0..depth).fold(&*large, |relation, _| &relation.inputs[0]);
        let Some(fraction) = self.estimate_reduction(small, target, &keys) else { return };
        self.spool_relation(small, &required);
        let (filter_keys, renames) = self.copy_relation(small);
        let conditions = keys
            .iter()
            .map(|(small, large)| build_comparison(Function::Equal, *large, renames[small]))
            .collect();
        let mut target = large;
        for _ in 0..depth {
            target.row_count = (target.row_count * fraction).max(1.0);
            target = &mut target.inputs[0];
        }
        target.add_join(JoinKind::Semi, filter_keys, conditions);
        target.row_count = (target.row_count * fraction).max(1.0);
    }

    /// Returns the part of `target` that has keys of `small`, if it pays to drop the rest.
    fn estimate_reduction(&self, small: &Relation, target: &Relation, keys: &[KeyPair]) -> Option<f64> {
        let conditions: Vec<_> =
            keys.iter().map(|&(small, large)| build_comparison(Function::Equal, large, small)).collect();
        let is_target = |column| keys.iter().any(|key| key.1 == column);
        let kept_row_count = self.estimator.estimate_join(
            JoinKind::Semi,
            &conditions,
            [target.row_count, small.row_count],
            &is_target,
        );
        let row_bytes = self.estimator.get_row_bytes(keys.iter().map(|key| key.0));
        let [small, target] =
            [small, target].map(|relation| Size { row_count: relation.row_count, row_bytes });
        let fraction = kept_row_count / target.row_count;
        self.cost_model.is_reduction_cheaper(small, target, fraction).then_some(fraction)
    }
}
