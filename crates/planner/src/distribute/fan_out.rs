//! The stages of a merged plan: one fan-out stage for each source of the pass, and then each member's own.

use plimsoll_protocol::Result;
use plimsoll_protocol::plan::{Node, NodeKind, Output, StageId};
use plimsoll_protocol::sharing::{self, MaskTest};

use super::fragment::{Fragment, Layout};
use super::{CacheInputs, DistributedPlan, Distributor, Shared};
use crate::cost::{CostModel, Size};
use crate::merge::{Part, Pass, Subscription};
use crate::relation::{ColumnId, ColumnSet};

pub fn distribute_pass(
    pass: Pass,
    parts: Vec<Part>,
    cost_model: &CostModel,
    cache: &mut CacheInputs,
) -> Result<DistributedPlan> {
    let mut distributor = Distributor::new(pass.estimator, cost_model, cache);
    (distributor.types, distributor.mask_keys) = (pass.types, pass.mask_keys);
    distributor.join_tests = pass.join_tests;
    distributor.shared = pass.subscriptions.into_iter().map(Shared::Subscribed).collect();
    // Both sides get one width, so that they are co-partitioned.
    let widths = pass.sources.iter().map(|source| {
        let size = Size {
            row_count: source.relation.row_count,
            row_bytes: distributor.estimator.get_row_bytes(source.columns.clone()),
        };
        cost_model.choose_width(size.get_build_cost() * parts.len() as f64, size.get_state_bytes())
    });
    let width = widths.max().unwrap_or(1);
    for source in pass.sources {
        let stage = (!source.relation.is_empty()).then(|| {
            let mut fragment = distributor.lower_relation(&source.relation, &source.columns);
            if !source.keys.is_empty() {
                // As in a join, only the larger side spreads its hot keys.
                fragment = match source.is_largest {
                    true => distributor.partition_source(fragment, &source.keys, width),
                    false => distributor.partition(fragment, &source.keys, width),
                };
            }
            let layout = fragment.layout.clone();
            (distributor.add_stage(fragment, Output::FanOut), layout)
        });
        distributor.sources.push(stage);
    }
    distributor.mask_keys.clear();
    distributor.join_tests.clear();
    for Part { query, estimator, subscriptions } in parts {
        distributor.estimator = estimator;
        let unused = Shared::Pending(Default::default(), ColumnSet::new());
        distributor.add_query(
            query,
            subscriptions.map(|subscription| subscription.map_or(unused.clone(), Shared::Subscribed)).into(),
        );
    }
    distributor.finish_plan()
}

impl Distributor<'_> {
    /// Each of `columns` is a new column and its source in the pass.
    pub(super) fn subscribe_fragment(
        &mut self,
        subscription: &Subscription,
        columns: &[(ColumnId, ColumnId)],
        row_count: f64,
    ) -> Fragment {
        let (stage, source) =
            self.sources[subscription.source].as_ref().expect("a source with a subscriber has a stage");
        let rename_columns = |sources: &ColumnSet| {
            ColumnSet::from_iter(
                columns.iter().filter(|(_, source)| sources.contains(source)).map(|(column, _)| *column),
            )
        };
        let (positions, own_columns) =
            source.columns.iter().map(rename_columns).enumerate().filter(|(_, own)| !own.is_empty()).unzip();
        let partitioning =
            source.partitioning.iter().map(|keys| Some(rename_columns(keys)).filter(|keys| !keys.is_empty()));
        let resolve_tests = |tests: &[MaskTest<ColumnId>]| {
            tests
                .iter()
                .map(|test| MaskTest { column: source.get_position(test.column), bits: test.bits })
                .collect()
        };
        let kind = NodeKind::Subscribe(sharing::Subscription {
            stage: *stage,
            columns: positions,
            required: resolve_tests(&subscription.required),
            excluded: resolve_tests(&subscription.excluded),
        });
        let layout = Layout {
            columns: own_columns,
            width: source.width,
            is_width_fixed: true,
            partitioning: partitioning.collect::<Option<_>>().unwrap_or_default(),
            ..Layout::default()
        };
        let fragment = Fragment {
            hot_key_stage: self.find_hot_key_stage(*stage),
            ..Fragment::new(kind, layout, row_count, &self.types)
        };
        self.total_cost += self.cost_model.get_output_cost(self.get_size(&fragment));
        fragment
    }

    /// Spools a fragment that subscribes, so that the pass never waits for one member's exchange.
    pub(super) fn end_branch(&mut self, fragment: Fragment) -> Fragment {
        if fragment.node.list_subscriptions(&self.stages).is_empty() {
            return fragment;
        }
        let (layout, size) =
            (Layout { order: Vec::new(), ..fragment.layout.clone() }, self.get_size(&fragment));
        self.add_cost(size.get_exchange_cost(), size.get_state_bytes(), layout.width);
        Fragment::new(
            NodeKind::ReadSpool(self.add_stage(fragment, Output::Spool)),
            layout,
            size.row_count,
            &self.types,
        )
    }

    /// Gives a spool stage of its own to each subscription that `fragment` would reach too late.
    pub(super) fn order_subscriptions(&mut self, fragment: &mut Fragment) {
        // A new spool can make another subscription late.
        for _ in fragment.node.list_subscriptions(&self.stages) {
            let mut last = fragment.node.find_awaited_fan_out(&self.stages);
            self.spool_late_subscriptions(&mut fragment.node, fragment.layout.width, &mut last);
        }
    }

    fn spool_late_subscriptions(&mut self, node: &mut Node, width: u32, last: &mut Option<StageId>) {
        match &node.kind {
            NodeKind::Subscribe(subscription)
                if Some(sharing::find_first_waiting_fan_out(subscription.stage, &self.stages)) > *last =>
            {
                *last = Some(subscription.stage)
            }
            NodeKind::Subscribe(_) => {
                let fragment = Fragment {
                    node: node.clone(),
                    layout: Layout::new([], width),
                    producers: Vec::new(),
                    hot_key_stage: None,
                };
                node.kind = NodeKind::ReadSpool(self.add_stage(fragment, Output::Spool));
            }
            _ => node
                .get_inputs_mut()
                .into_iter()
                .for_each(|input| self.spool_late_subscriptions(input, width, last)),
        }
    }
}
