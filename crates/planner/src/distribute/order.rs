//! ORDER BY, LIMIT and OFFSET.

use plimsoll_protocol::plan::{Distribution, Node, NodeKind};

use super::Distributor;
use super::fragment::Fragment;
use crate::cost::Size;
use crate::relation::SortKey;

impl Distributor<'_> {
    /// Orders the rows so that the partitions, read one after another, are sorted by `order`.
    pub(super) fn sort_result(&mut self, fragment: Fragment, order: &[SortKey]) -> Fragment {
        if fragment.layout.order.starts_with(order) {
            return fragment;
        }
        let size = self.get_size(&fragment);
        let fragment = match self
            .cost_model
            .choose_width(size.get_sort_cost() / RANGE_OVERHEAD_FACTOR, size.get_state_bytes())
        {
            1 => self.gather(fragment),
            width => {
                let keys = fragment.layout.resolve_order(order);
                self.exchange(fragment, Distribution::Range(keys), width)
            }
        };
        self.sort_partitions(fragment, order, None)
    }

    /// Sorts each partition, keeping its first `limit` rows.
    pub(super) fn sort_partitions(
        &mut self,
        fragment: Fragment,
        order: &[SortKey],
        limit: Option<u64>,
    ) -> Fragment {
        let size = self.get_size(&fragment);
        let row_count = count_kept_rows(&fragment, limit);
        let kept = Size { row_count, ..size };
        self.add_cost(
            size.get_scan_cost() + kept.get_sort_cost(),
            kept.get_state_bytes(),
            fragment.layout.width,
        );
        let keys = fragment.layout.resolve_order(order);
        fragment.add_node(row_count, |input| NodeKind::Sort { input, keys, limit })
    }

    pub(super) fn lower_limit(
        &mut self,
        mut fragment: Fragment,
        order: &[SortKey],
        offset: u64,
        count: Option<u64>,
        row_count: f64,
    ) -> Fragment {
        let limit = count.map(|count| count.saturating_add(offset));
        if let Some(limit) = limit.filter(|_| order.is_empty() && self.is_unfiltered_scan(&fragment.node)) {
            let size = Size { row_count: limit as f64, ..self.get_size(&fragment) };
            fragment.layout.width =
                fragment.layout.width.min(self.cost_model.choose_width(size.get_scan_cost(), 0.0));
        }
        if fragment.layout.width > 1 && limit.is_some() {
            let kept_row_count = count_kept_rows(&fragment, limit);
            if order.is_empty() {
                fragment = fragment.add_node(kept_row_count, |input| NodeKind::Limit {
                    input,
                    offset: 0,
                    count: limit,
                });
            } else {
                fragment = self.sort_partitions(fragment, order, limit);
            }
        }
        fragment = self.gather(fragment);
        if !fragment.layout.order.starts_with(order) {
            fragment = self.sort_partitions(fragment, order, limit);
            fragment.layout.order = order.to_vec();
        }
        fragment.add_node(row_count, |input| NodeKind::Limit { input, offset, count })
    }

    fn is_unfiltered_scan(&self, node: &Node) -> bool {
        match &node.kind {
            NodeKind::Scan(scan) => self.scans[*scan].filter.is_none(),
            NodeKind::Project { input, .. } => self.is_unfiltered_scan(input),
            _ => false,
        }
    }
}

/// A range exchange stores and samples its rows before it sends them, so it pays only for larger inputs.
const RANGE_OVERHEAD_FACTOR: f64 = 4.0;

fn count_kept_rows(fragment: &Fragment, limit: Option<u64>) -> f64 {
    fragment
        .get_row_count()
        .min(limit.map_or(f64::MAX, |limit| limit as f64 * f64::from(fragment.layout.width)))
}
