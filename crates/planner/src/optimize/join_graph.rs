//! A tree of joins, taken apart into the relations and predicates that can be recombined in any order.

use arrow::datatypes::DataType;
use plimsoll_expr::is_deterministic;
use plimsoll_protocol::expr::Expr;

use crate::expression::get_equivalent_columns;
use crate::relation::{ColumnId, ColumnSet, JoinKind, Operator, Relation};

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

/// Whether the root of `relation` is an operator that a [`JoinGraph`] takes apart.
pub fn is_reorderable(relation: &Relation) -> bool {
    match &relation.operator {
        Operator::Join { kind, conditions } => {
            *kind != JoinKind::Full && conditions.iter().all(is_deterministic)
        }
        Operator::Filter(_) => relation.operator.is_deterministic() && is_reorderable(&relation.inputs[0]),
        _ => false,
    }
}

impl JoinGraph {
    pub fn new(relation: Relation, types: &[DataType]) -> Self {
        let mut graph = Self::default();
        graph.add_relation(relation);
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

    fn add_relation(&mut self, relation: Relation) {
        if !is_reorderable(&relation) {
            return self.leaves.push(Leaf { relation, kind: JoinKind::Inner, conditions: vec![] });
        }
        let mut inputs = relation.inputs.into_iter();
        inputs.by_ref().take(1).for_each(|input| self.add_relation(input));
        match relation.operator {
            Operator::Filter(predicates)
            | Operator::Join { kind: JoinKind::Inner, conditions: predicates } => {
                inputs.for_each(|input| self.add_relation(input));
                self.predicates.extend(predicates);
            }
            Operator::Join { kind, conditions } => {
                self.leaves.extend(inputs.next().map(|relation| Leaf { relation, kind, conditions }));
            }
            _ => unreachable!("only joins and filters are reorderable"),
        }
    }
}
