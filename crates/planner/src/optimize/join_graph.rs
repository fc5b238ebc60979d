//! A tree of joins, taken apart into the relations and predicates that can be recombined in any order.

use arrow::datatypes::DataType;

use crate::expression::{get_equivalent_columns, is_speculatable};
use crate::relation::{ColumnId, ColumnSet, Expr, JoinKind, Operator, Relation};

pub struct Leaf {
    pub relation: Relation,
    /// A leaf of any kind but `Inner` must be the right input of its join, with exactly these conditions.
    pub kind: JoinKind,
    pub conditions: Vec<Expr>,
}

#[derive(Default)]
pub struct JoinGraph {
    pub leaves: Vec<Leaf>,
    /// Sets of columns that must be equal. Any two of them may serve as a join key.
    pub classes: Vec<ColumnSet>,
    pub predicates: Vec<Expr>,
}

/// Returns the transitive closure of `pairs`.
pub fn group_equal_columns(pairs: impl Iterator<Item = (ColumnId, ColumnId)>) -> Vec<ColumnSet> {
    let mut classes: Vec<ColumnSet> = Vec::new();
    for (left, right) in pairs {
        let merged = classes.extract_if(.., |class| class.contains(&left) || class.contains(&right));
        let merged = merged.flatten().chain([left, right]).collect();
        classes.push(merged);
    }
    classes
}

/// Whether the root of `relation` is an operator that a [`JoinGraph`] takes apart. The condition of a subquery or
/// an outer join may be protected by the joins in its left input, which must then precede it.
pub fn is_reorderable(relation: &Relation, types: &[DataType]) -> bool {
    let operator = &relation.operator;
    match operator {
        _ if !operator.is_deterministic() => false,
        Operator::Join { kind: JoinKind::Inner, .. } => true,
        Operator::Join { kind: JoinKind::Full, .. } => false,
        Operator::Join { kind: JoinKind::Mark(_), conditions } => {
            conditions.iter().all(|condition| is_speculatable(condition, types))
        }
        Operator::Join { .. } => !operator.has_partial_exprs(types),
        Operator::Filter(_) => is_reorderable(&relation.inputs[0], types),
        _ => false,
    }
}

impl JoinGraph {
    pub fn new(relation: Relation, types: &[DataType]) -> Self {
        let mut graph = Self::default();
        graph.add_relation(relation, types);
        let inner_leaves = graph.leaves.iter().filter(|leaf| leaf.kind == JoinKind::Inner);
        let inner_columns: ColumnSet =
            inner_leaves.flat_map(|leaf| leaf.relation.collect_columns()).collect();
        let mut pairs = Vec::new();
        graph.predicates.retain(|predicate| {
            let pair = get_equivalent_columns(predicate, types)
                .filter(|(left, right)| inner_columns.contains(left) && inner_columns.contains(right));
            pairs.extend(pair);
            pair.is_none()
        });
        graph.classes = group_equal_columns(pairs.into_iter());
        graph
    }

    fn add_relation(&mut self, relation: Relation, types: &[DataType]) {
        if !is_reorderable(&relation, types) {
            return self.leaves.push(Leaf { relation, kind: JoinKind::Inner, conditions: vec![] });
        }
        let mut inputs = relation.inputs.into_iter();
        inputs.by_ref().take(1).for_each(|input| self.add_relation(input, types));
        match relation.operator {
            Operator::Filter(predicates)
            | Operator::Join { kind: JoinKind::Inner, conditions: predicates } => {
                inputs.for_each(|input| self.add_relation(input, types));
                self.predicates.extend(predicates);
            }
            Operator::Join { kind, conditions } => {
                self.leaves.extend(inputs.next().map(|relation| Leaf { relation, kind, conditions }));
            }
            _ => unreachable!("only joins and filters are reorderable"),
        }
    }
}
