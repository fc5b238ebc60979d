//! The mode of large groups with few values: the values are counted by hashing, and only the counts are sorted.

use plimsoll_protocol::Result;
use plimsoll_protocol::plan::AggregateFunction;

use super::{ROW_COUNT, Rewriter, join_on_keys};
use crate::bind::limit_groups;
use crate::expression::needs_equality_key;
use crate::relation::{
    Aggregate, ColumnId, ColumnSet, Expr, JoinKind, Operator, OrderedAggregate, Relation, SortKey,
    WindowFunction, WindowSpec,
};

/// Counting pays if it leaves at most this part of the rows.
const MAX_DISTINCT_FRACTION: f64 = 0.25;

impl Rewriter<'_> {
    pub(super) fn can_count_mode(&self, spec: &WindowSpec, row_count: f64) -> bool {
        spec.functions == [WindowFunction::Ordered(OrderedAggregate::Mode)]
            && !needs_equality_key(&self.types[spec.order_keys[0].column])
            && self.has_large_partitions(spec, row_count)
            && (self.is_forced() || self.estimate_distinct_fraction(spec, row_count) <= MAX_DISTINCT_FRACTION)
    }

    /// Returns the column that has one of a group's values of its `key`. The key itself turns -0 into 0.
    pub(super) fn add_representative(
        &mut self,
        aggregates: &mut Vec<(ColumnId, Aggregate)>,
        key: ColumnId,
    ) -> ColumnId {
        if !self.types[key].is_floating() {
            return key;
        }
        self.add_aggregate(aggregates, Aggregate { function: AggregateFunction::Min, column: Some(key) })
    }

    /// Gives every row the mode of its partition.
    pub(super) fn count_mode(
        &mut self,
        relation: &mut Relation,
        required: &ColumnSet,
        spec: &WindowSpec,
        output: ColumnId,
        is_collected: bool,
    ) -> Result<()> {
        let (mut modes, renames) = self.take_relation(relation, required, is_collected);
        let key_pairs: Vec<_> = spec.partition_keys.iter().map(|key| (*key, renames[key])).collect();
        let keys: Vec<_> = key_pairs.iter().map(|pair| pair.1).collect();
        let order = SortKey { column: renames[&spec.order_keys[0].column], ..spec.order_keys[0] };
        let mut aggregates = Vec::new();
        let count =
            self.add_aggregate(&mut aggregates, Aggregate { column: Some(order.column), ..ROW_COUNT });
        let value = self.add_representative(&mut aggregates, order.column);
        let value_keys = ColumnSet::from_iter(keys.iter().copied().chain([order.column]));
        self.add_operator(&mut modes, Operator::Aggregate { keys: Vec::from_iter(value_keys), aggregates })?;
        let by_count = SortKey { column: count, is_descending: true, nulls_first: false };
        limit_groups(&mut modes, &keys, vec![by_count, order], 0, Some(1), self.types);
        modes.row_count = self.estimator.estimate_group_count(&keys, modes.row_count);
        modes.add_map(vec![(output, Expr::Column(value))]);
        self.prune_columns(&mut modes, keys.into_iter().chain([output]).collect());
        match is_collected {
            true => *relation = modes,
            false => join_on_keys(relation, JoinKind::Inner, modes, &key_pairs),
        }
        Ok(())
    }
}
