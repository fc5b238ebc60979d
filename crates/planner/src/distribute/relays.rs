//! Chooses between direct and [two-level routing](plimsoll_protocol::routing), once all widths are final.
//!
//! A relay is an ordinary stage, so credit, row counts and failure detection apply to each hop as to any exchange.

use plimsoll_protocol::plan::{
    AggregateSpec, Distribution, JoinSpec, Node, NodeKind, Output, Stage, StageId,
};
use plimsoll_protocol::routing::Hop;
use plimsoll_protocol::sharing::Subscription;

use super::{Distributor, resources};
use crate::cost::Size;
use crate::traffic::{ExchangeRouting, Traffic};

impl Distributor<'_> {
    /// Inserts a stage of relays after each stage whose exchange is cheaper in two hops.
    pub(super) fn route_exchanges(&mut self) {
        let sizes = std::mem::take(&mut self.output_sizes);
        let relays: Vec<_> = StageId::iterate_ids()
            .zip(sizes)
            .map(|(producer, size)| self.plan_relay(producer, size))
            .collect();
        // By old index, the new indexes of the stage and of the one from which its consumer receives.
        let (mut indexes, mut last_hop_indexes) = (Vec::new(), Vec::<StageId>::new());
        for relay in &relays {
            let index = last_hop_indexes.last().map_or(0, |previous| previous.0 + 1);
            indexes.push(StageId(index));
            last_hop_indexes.push(StageId(index + u32::from(relay.is_some())));
        }
        let renumber_consumer = |stage: &mut Stage| {
            if let Output::Exchange { consumer, .. } = &mut stage.output {
                *consumer = indexes[*consumer];
            }
        };
        for (mut stage, mut relay) in std::mem::take(&mut self.stages).into_iter().zip(relays) {
            renumber_sources(&mut stage.root, &last_hop_indexes, &indexes);
            renumber_consumer(&mut stage);
            if let (Some(relay), Output::Exchange { consumer, hop, .. }) = (&mut relay, &mut stage.output) {
                renumber_sources(&mut relay.root, &indexes, &indexes);
                renumber_consumer(relay);
                (*consumer, *hop) = (StageId::from_index(self.stages.len() + 1), Hop::ToRelay);
            }
            self.stages.push(stage);
            self.stages.extend(relay);
        }
    }

    /// Returns the relay stage for the output of `producer`, if it should have one.
    fn plan_relay(&mut self, producer: StageId, size: Size) -> Option<Stage> {
        let stage = &self.stages[producer];
        let Output::Exchange { consumer, distribution, .. } = &stage.output else { return None };
        let width = self.stages[*consumer].width;
        let origin =
            if let NodeKind::ReadSpool(spool) = stage.root.kind { &self.stages[spool] } else { stage };
        let merge = find_merge(&self.stages[*consumer].root, producer, &origin.root);
        let group_size = Hop::FromRelay.get_max_route_count(width as usize) as f64;
        let relayed_row_count =
            merge.map_or(size.row_count, |(_, group_count)| size.row_count.min(group_count * group_size));
        let traffic = Traffic {
            size,
            relayed_row_count,
            sender_count: stage.width,
            destination_count: width,
            is_broadcast: *distribution == Distribution::Broadcast,
        };
        let second_distribution = match distribution {
            Distribution::Hash(keys) | Distribution::HashExceptHotKeys(keys) => {
                Some(Distribution::Hash(keys.clone()))
            }
            Distribution::Broadcast | Distribution::Bucket(_) => Some(distribution.clone()),
            Distribution::Range(_) | Distribution::Any => None,
        };
        let (forced_routing, shape) = (self.cost_model.forced_routing, &self.cost_model.shape);
        let routing = forced_routing.unwrap_or_else(|| traffic.choose_routing(shape.pool_bytes));
        let second_distribution =
            second_distribution.filter(|_| width > 1 && routing == ExchangeRouting::Relay);
        let hops = if second_distribution.is_some() { routing } else { ExchangeRouting::Direct }.list_hops();
        self.total_cost +=
            hops.iter().map(|&hop| traffic.get_network_cost(hop, shape.pool_bytes)).sum::<f64>();
        for &hop in hops.iter().filter(|_| !traffic.is_broadcast) {
            let sent_bytes = traffic.get_sent_size(hop).get_state_bytes();
            self.state_bytes +=
                resources::estimate_outbox_bytes(sent_bytes, traffic.get_channel_count(hop), shape);
        }
        let output =
            Output::Exchange { consumer: *consumer, distribution: second_distribution?, hop: Hop::FromRelay };
        self.total_cost += size.get_exchange_cost();
        let create_node = |kind, row_count: f64| Node {
            kind,
            types: stage.root.types.clone(),
            estimated_row_count: row_count as u64,
        };
        let mut root = create_node(NodeKind::Receive(producer), size.row_count);
        // Tests have too few workers for a merge to pay off, so `force_distribution` also forces that.
        let should_merge =
            2.0 * relayed_row_count <= size.row_count || self.cost_model.forced_distribution.is_some();
        if let Some((spec, _)) = merge.filter(|_| should_merge) {
            let spec = AggregateSpec { is_partial: true, ..spec.clone() };
            root = create_node(NodeKind::Aggregate { input: Box::new(root), spec }, relayed_row_count);
        }
        Some(Stage { root, output, width })
    }
}

/// If `node` includes the aggregation that merges the partial groups of stage `producer`, whose root is `partial`,
/// returns it with its estimated group count.
fn find_merge<'a>(node: &'a Node, producer: StageId, partial: &Node) -> Option<(&'a AggregateSpec, f64)> {
    match (&node.kind, &partial.kind) {
        (NodeKind::Aggregate { input, spec }, NodeKind::Aggregate { spec: partial_spec, .. })
            if input.kind == NodeKind::Receive(producer)
                && partial_spec.is_partial
                && *spec == partial_spec.build_merge_spec() =>
        {
            Some((spec, node.estimated_row_count as f64))
        }
        _ => node.get_inputs().into_iter().find_map(|input| find_merge(input, producer, partial)),
    }
}

pub(super) fn renumber_sources(node: &mut Node, exchange_indexes: &[StageId], spool_indexes: &[StageId]) {
    match &mut node.kind {
        NodeKind::Receive(stage) => *stage = exchange_indexes[*stage],
        NodeKind::ReadSpool(stage)
        | NodeKind::Subscribe(Subscription { stage, .. })
        | NodeKind::ReadHotBuildRows(stage)
        | NodeKind::Join { spec: JoinSpec { hot_key_stage: Some(stage), .. }, .. } => {
            *stage = spool_indexes[*stage]
        }
        _ => {}
    }
    node.get_inputs_mut()
        .into_iter()
        .for_each(|input| renumber_sources(input, exchange_indexes, spool_indexes));
}
