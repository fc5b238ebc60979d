//! Window functions, which need each partition's rows on one worker.

use plimsoll_protocol::plan::NodeKind;

use super::Distributor;
use super::fragment::Fragment;
use crate::relation::{ColumnId, ColumnSet, WindowSpec};

impl Distributor<'_> {
    pub(super) fn lower_window(
        &mut self,
        mut fragment: Fragment,
        spec: &WindowSpec,
        outputs: &[ColumnId],
    ) -> Fragment {
        let size = self.get_size(&fragment);
        if fragment.layout.match_partitioning(&spec.partition_keys).is_none() {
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
