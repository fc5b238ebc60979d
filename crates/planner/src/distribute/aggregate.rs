//! Aggregation: in place if each group's rows are on one worker, and otherwise partial and then complete.

use std::collections::BTreeSet;

use plimsoll_protocol::plan::{AggregateFunction, AggregateSpec, NodeKind};

use super::Distributor;
use super::fragment::Fragment;
use crate::cost::Size;
use crate::relation::{Aggregate, ColumnId, ColumnSet};

/// Below this many rows, it does not matter whether there is a partial aggregation.
const MIN_COSTLY_ROWS: f64 = 1e5;
/// A partial aggregation is faster for each row than a complete one. It therefore also precedes an aggregation in
/// place that has at least this many rows for each group.
const MIN_LOCAL_REDUCTION: f64 = 16.0;
/// Sending and merging a partial float sum costs as much as this many of its terms.
const MIN_FLOAT_REDUCTION: f64 = 8.0;

impl Distributor<'_> {
    pub(super) fn lower_aggregate(
        &mut self,
        input: Fragment,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
        group_count: f64,
    ) -> Fragment {
        let layout = &input.layout;
        let key_positions = BTreeSet::from_iter(layout.list_positions(keys));
        let mut columns: Vec<_> =
            key_positions.iter().map(|&position| layout.columns[position].clone()).collect();
        let keys = columns.iter().filter(|columns| columns.is_disjoint(&self.mask_keys));
        let keys: Vec<_> = keys.filter_map(|columns| columns.first().copied()).collect();
        columns.extend(aggregates.iter().map(|(column, _)| ColumnSet::from([*column])));
        let resolve =
            |(_, aggregate): &(_, Aggregate)| aggregate.map_column(|column| layout.get_position(column));
        let mut spec = AggregateSpec {
            keys: key_positions.into_iter().collect(),
            aggregates: aggregates.iter().map(resolve).collect(),
            is_partial: false,
        };
        let groups = Size {
            row_count: group_count,
            row_bytes: self
                .estimator
                .get_row_bytes(columns.iter().filter_map(|columns| columns.first().copied())),
        };
        self.total_cost += self.get_size(&input).get_build_cost();

        let partial =
            Size { row_count: input.get_row_count().min(group_count * f64::from(layout.width)), ..groups };
        let width = self.cost_model.choose_width(partial.get_build_cost(), groups.get_state_bytes());
        let width = width.min(self.get_max_merge_width());
        let is_local = self.is_in_ordinary_branch()
            || layout.match_partitioning(&keys).is_some()
            || layout.width == 1 && (width <= 2 || keys.is_empty());
        // A partial aggregation that does not halve its input passes rows on, those of hot groups too.
        let is_partial_bypassed = !keys.is_empty() && partial.row_count * 2.0 > input.get_row_count();
        let mut fragment = input;
        if is_local && let Some(hot_rows) = self.take_hot_rows(&mut fragment) {
            fragment = self.append_hot_groups(fragment, hot_rows, &spec, &columns);
            spec = spec.build_merge_spec();
        }
        let row_count = fragment.get_row_count();
        let has_float_sum =
            spec.aggregates.iter().any(|aggregate| aggregate.function == AggregateFunction::ExactFloatSum);
        // Tests have few rows, so `force_distribution` also lifts the minimum.
        let min_row_count = if self.cost_model.forced_distribution.is_some() { 0.0 } else { MIN_COSTLY_ROWS };
        let are_terms_cheaper = has_float_sum
            && !keys.is_empty()
            && (min_row_count..MIN_FLOAT_REDUCTION * partial.row_count).contains(&row_count)
            // Only partial groups of a hot key are spread. On few workers, its terms cost less even so.
            && (f64::from(width) <= MIN_FLOAT_REDUCTION || !self.is_skew_costly(&fragment, width));
        let has_partial_phase = match is_local {
            true => row_count >= min_row_count.max(MIN_LOCAL_REDUCTION * group_count),
            false => !are_terms_cheaper,
        };
        if has_partial_phase {
            let partial_spec = AggregateSpec { is_partial: true, ..spec };
            spec = partial_spec.build_merge_spec();
            fragment = fragment
                .add_node(partial.row_count, |input| NodeKind::Aggregate { input, spec: partial_spec });
            fragment = fragment.set_columns(columns.clone(), &self.types);
        }
        if is_local {
            fragment.layout.is_width_fixed |= fragment.layout.width == 1;
        } else {
            fragment = if has_partial_phase && is_partial_bypassed && self.is_skew_costly(&fragment, width) {
                self.partition_groups(fragment, &spec, &keys, width)
            } else {
                self.partition(fragment, &keys, width)
            };
        }
        self.add_cost(groups.get_build_cost(), groups.get_state_bytes(), fragment.layout.width);
        fragment.layout.order.clear();
        fragment
            .add_node(group_count, |input| NodeKind::Aggregate { input, spec })
            .set_columns(columns, &self.types)
    }
}
