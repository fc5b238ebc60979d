//! Opens an execution's inboxes and outboxes, and numbers the partitions between which they carry rows.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use plimsoll_exchange::ExchangeId;
use plimsoll_protocol::Result;
use plimsoll_protocol::early_rows::find_stages_feeding_limits;
use plimsoll_protocol::partition_map::{RoutingTable, invert_order};
use plimsoll_protocol::plan::{Output, StageId};
use plimsoll_protocol::steps::Step;

use super::ExecutionState;

/// How the merge stages number the execution's workers.
pub struct MergePlacement {
    /// The execution's partition for each of theirs.
    order: Vec<u32>,
    partition: u32,
    routing: RoutingTable,
}

impl ExecutionState {
    fn find_merge_placement(&self, stage: StageId) -> Option<&MergePlacement> {
        let is_merge = self.spec.plan.get_step(stage) == Some(Step::Merge);
        is_merge.then(|| self.merge_placement.get().expect("a merge is placed before it starts"))
    }

    /// Returns this worker's partition of `stage`.
    pub(super) fn get_partition(&self, stage: StageId) -> u32 {
        self.find_merge_placement(stage).map_or(self.spec.partition, |placement| placement.partition)
    }

    pub(super) fn get_routing(&self, stage: StageId) -> &RoutingTable {
        self.find_merge_placement(stage).map_or(&self.spec.routing, |placement| &placement.routing)
    }

    /// Gives each exchange its share of the minimum reservation before any operator runs, and opens those whose workers are
    /// known. Any worker may yet get any partition of a merge.
    pub(super) fn reserve_exchanges(&self) -> Result<()> {
        let Some(transport) = &self.config.transport else { return Ok(()) };
        let (spec, memory) = (&self.spec, &self.memory);
        let feeds_limit = find_stages_feeding_limits(&spec.plan.stages);
        for ((stage, state), producer) in
            spec.plan.stages.iter().zip(&self.stages).zip(StageId::iterate_ids())
        {
            let Output::Exchange { consumer, hop, .. } = stage.output else { continue };
            let id = ExchangeId { execution_id: spec.execution_id, producer };
            let is_merge = spec.plan.get_step(producer) == Some(Step::Merge);
            let consumer_width = spec.plan.stages[consumer].width;
            let route_count = hop.get_max_route_count(consumer_width as usize);
            if is_merge || spec.partition < consumer_width {
                let spill_space = &self.get_resources(producer).spill_space;
                let inbox = transport.open_inbox(id, stage.width as usize, memory, spill_space)?;
                inbox.set_channel_count(stage.width as usize * route_count / consumer_width as usize);
                *state.inbox.lock() = Some(Arc::new(inbox));
            }
            if is_merge || spec.partition < stage.width {
                *state.outbox_reservation.lock() = Some(transport.reserve_outbox(route_count, memory)?);
            }
            state.feeds_limit.store(feeds_limit[producer], Relaxed);
            if !is_merge {
                self.open_outbox(producer)?;
            }
        }
        Ok(())
    }

    pub(super) fn place_merge(&self, order: Vec<u32>) -> Result<()> {
        let spec = &self.spec;
        let partition = invert_order(&order)[spec.partition as usize];
        let routing = spec.routing.reorder_partitions(&order);
        self.merge_placement.get_or_init(|| MergePlacement { order, partition, routing });
        for producer in spec.plan.iterate_step_stages(Step::Merge) {
            if let Output::Exchange { consumer, .. } = spec.plan.stages[producer].output
                && partition >= spec.plan.stages[consumer].width
            {
                *self.stages[producer].inbox.lock() = None;
            }
            self.open_outbox(producer)?;
        }
        Ok(())
    }

    /// Turns the reservation of `producer` into its outbox, or releases it if this worker has no partition of that stage.
    fn open_outbox(&self, producer: StageId) -> Result<()> {
        let (spec, state) = (&self.spec, &self.stages[producer]);
        let (stage, partition) = (&spec.plan.stages[producer], self.get_partition(producer));
        let reservation = state.outbox_reservation.lock().take().filter(|_| partition < stage.width);
        let (Some(transport), Some(reservation), Output::Exchange { consumer, hop, distribution }) =
            (&self.config.transport, reservation, &stage.output)
        else {
            return Ok(());
        };
        let width = spec.plan.stages[*consumer].width as usize;
        let routes = self.get_routing(producer).list_routes(distribution, *hop, partition as usize, width);
        let placement = self.find_merge_placement(producer);
        let get_peer_index =
            |receiver: usize| placement.map_or(receiver, |merge| merge.order[receiver] as usize);
        let receivers =
            Vec::from_iter(routes.iter().map(|route| spec.peers[get_peer_index(route.receiver)].clone()));
        let id = ExchangeId { execution_id: spec.execution_id, producer };
        let spill_space = &self.get_resources(producer).spill_space;
        let outbox = transport.open_reserved_outbox(id, &receivers, reservation, spill_space)?;
        if state.feeds_limit.load(Relaxed) {
            outbox.enable_partial_frames();
        }
        *state.outbox.lock() = Some(Arc::new(outbox));
        Ok(())
    }
}
