//! Window functions, which need each partition's rows on one worker.

use plimsoll_protocol::plan::NodeKind;
use plimsoll_protocol::window::RankFilterSpec;

use super::Distributor;
use super::fragment::Fragment;
use crate::relation::{ColumnId, ColumnSet, RankLimit, WindowSpec};

/// What a rank filter passes on one worker for each partition and rank, if the rows are in random order.
const PASSED_ROWS_PER_RANK: f64 = 16.0;
/// Ties and ordered input let more rows pass.
const MIN_PASSED_FRACTION: f64 = 0.1;

impl Distributor<'_> {
    pub(super) fn lower_window(
        &mut self,
        mut fragment: Fragment,
        spec: &WindowSpec,
        outputs: &[ColumnId],
        rank_limit: Option<RankLimit>,
    ) -> Fragment {
        if let Some(RankLimit { max_rank, is_dense }) = rank_limit {
            let input_count = fragment.get_row_count();
            let partition_count = self.estimator.estimate_group_count(&spec.partition_keys, input_count);
            let passed_count =
                partition_count * f64::from(max_rank * fragment.layout.width) * PASSED_ROWS_PER_RANK;
            let keys = spec.map_columns(|column| fragment.layout.get_position(column));
            let spec = RankFilterSpec {
                partition_keys: keys.partition_keys,
                order_key: keys.order_keys[0],
                max_rank,
                is_dense,
            };
            let row_count = passed_count.max(input_count * MIN_PASSED_FRACTION).min(input_count);
            fragment = fragment.add_node(row_count, |input| NodeKind::RankFilter { input, spec });
        }
        let size = self.get_size(&fragment);
        if !self.is_in_ordinary_branch() && fragment.layout.match_partitioning(&spec.partition_keys).is_none()
        {
            let width = self.cost_model.choose_width(size.get_sort_cost(), size.get_state_bytes());
            fragment = self.partition(fragment, &spec.partition_keys, width);
        }
        self.add_cost(size.get_sort_cost(), size.get_state_bytes(), fragment.layout.width);
        let spec = spec.map_columns(|column| fragment.layout.get_position(column));
        let mut columns = fragment.layout.columns.clone();
        columns.extend(outputs.iter().map(|&column| ColumnSet::from([column])));
        fragment.layout.order.clear();
        fragment
            .add_node(size.row_count, |input| NodeKind::Window { input, spec })
            .set_columns(columns, &self.types)
    }
}
