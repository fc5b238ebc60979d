//! A simulated query: a chain of exchanges among all live workers, driven as a coordinator would drive it.
//!
//! Stage 0 generates rows. Each later stage drains an inbox and, unless it is the last, forwards the rows while
//! it holds their frame. Every attempt has exactly its minimum reservation.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryViewArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type};
use futures::future::{join_all, select_all, try_join_all};
use plimsoll_page::{Batch, Partitioning, decode_batches, encode_batch, encode_partitions, mix};
use plimsoll_protocol::exchange::{get_inbox_minimum_bytes, get_outbox_minimum_bytes};
use plimsoll_protocol::execution::{ExecutionId, Priority, QueryClass};
use plimsoll_protocol::plan::StageId;
use plimsoll_protocol::routing::{Hop, Route};
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use plimsoll_spill::SpillSpace;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use super::Defect;
use super::world::{Worker, World, yield_now};
use crate::wire::ChannelId;
use crate::{ExchangeId, Inbox, Outbox};

const TYPES: [DataType; 2] = [DataType::Int64, DataType::BinaryView];
pub(super) const MAX_EXCHANGE_COUNT: usize = 3;

pub(super) fn compute_minimum_bytes(exchange_count: usize, worker_count: usize) -> usize {
    exchange_count * (get_inbox_minimum_bytes(worker_count) + get_outbox_minimum_bytes(worker_count))
}

pub(super) struct Query {
    world: Rc<World>,
    index: usize,
    space: SpillSpace,
    class: QueryClass,
    exchange_count: usize,
    batch_count: i64,
    batch_rows: i64,
    /// Whether the last exchange is a broadcast.
    is_broadcast: bool,
    /// Whether the last two exchanges, if there are two, are the hops of one two-level exchange.
    is_relayed: bool,
    has_oversize_rows: bool,
    /// Whether the last stage's first partition closes its inbox after one frame, as a LIMIT does.
    has_limit: bool,
    defect: Option<Defect>,
    pub(super) attempt_count: Cell<u32>,
}

/// One partition of one stage.
struct Partition {
    query: Rc<Query>,
    worker: Rc<Worker>,
    output_id: ExchangeId,
    index: usize,
    width: usize,
    routes: Vec<Route>,
    inbox: RefCell<Option<Rc<Inbox>>>,
    outbox: Option<Outbox>,
}

impl Query {
    pub(super) fn generate(
        world: &Rc<World>,
        index: usize,
        space: SpillSpace,
        defect: Option<Defect>,
    ) -> Rc<Self> {
        Rc::new(Self {
            world: world.clone(),
            index,
            space,
            class: if world.draw(0..3) == 0 { QueryClass::Short } else { QueryClass::Long },
            exchange_count: world.draw(1..=MAX_EXCHANGE_COUNT),
            batch_count: world.draw(0..10) * if world.is_large { 8 } else { 1 },
            batch_rows: world.draw(1..40),
            is_broadcast: world.draw(0..4) == 0,
            is_relayed: world.draw(0..2) == 0,
            has_oversize_rows: world.draw(0..3) == 0,
            has_limit: world.draw(0..5) == 0,
            defect,
            attempt_count: Cell::new(0),
        })
    }

    fn get_hop(&self, stage: usize) -> Hop {
        match self.exchange_count - stage {
            2 if self.is_relayed => Hop::ToRelay,
            1 if self.is_relayed && stage > 0 => Hop::FromRelay,
            _ => Hop::Direct,
        }
    }

    /// Retries until an attempt succeeds. Only a failed connection may fail an attempt.
    pub(super) async fn run(self: Rc<Self>) {
        loop {
            self.attempt_count.set(self.attempt_count.get() + 1);
            match self.run_attempt().await {
                Ok(()) => return,
                Err(error) => assert_eq!(error.kind, ErrorKind::ConnectionFailure, "wrong delivery: {error}"),
            }
        }
    }

    async fn run_attempt(self: &Rc<Self>) -> Result<()> {
        let workers = self.world.workers.borrow().clone();
        let stages = tokio::select! {
            biased;
            _ = select_all(workers.iter().map(|worker| Box::pin(worker.crashed.cancelled()))) => {
                bail!(ConnectionFailure, "a worker crashed during admission")
            }
            stages = self.open_stages(&workers) => stages,
        };
        let cancelled = CancellationToken::new();
        let _guard = cancelled.clone().drop_guard();
        let spawn = |partition: &Rc<Partition>| {
            let (partition, cancelled, (sender, receiver)) =
                (partition.clone(), cancelled.clone(), oneshot::channel());
            self.world.spawn(Some(&partition.worker.clone()), async move {
                cancelled.run_until_cancelled(async { sender.send(partition.run().await) }).await;
            });
            async { receiver.await.unwrap_or_else(|_| Err(error!(ConnectionFailure, "the worker crashed"))) }
        };
        let outputs = try_join_all(stages.iter().enumerate().map(|(index, stage)| {
            let (results, consumers) = (try_join_all(stage.iter().map(spawn)), stages.get(index + 1));
            async move {
                let outputs = results.await?;
                for consumer in consumers.into_iter().flatten() {
                    let row_count = outputs.iter().map(|(row_counts, _)| row_counts[consumer.index]).sum();
                    consumer.inbox.borrow().iter().for_each(|inbox| inbox.complete(row_count));
                }
                Result::<_>::Ok(outputs)
            }
        }))
        .await?;

        let (width, last_stage) = (workers.len(), self.exchange_count - 1);
        for (index, (_, keys)) in
            outputs[self.exchange_count].iter().enumerate().skip(usize::from(self.has_limit))
        {
            let all_keys = 0..width as i64 * self.batch_count * self.batch_rows;
            let expected =
                all_keys.filter(|&key| self.is_broadcast || route_key(key, last_stage, width) == index);
            assert!(keys.iter().copied().eq(expected), "wrong delivery: partition {index} misses rows");
        }
        Ok(())
    }

    /// Returns the partitions by stage and then by worker.
    async fn open_stages(self: &Rc<Self>, workers: &[Rc<Worker>]) -> Vec<Vec<Rc<Partition>>> {
        let peers: Vec<_> = workers.iter().map(|worker| worker.peer.clone()).collect();
        let (width, space) = (workers.len(), &self.space);
        let minimum_bytes = compute_minimum_bytes(self.exchange_count, width);
        let priority = Priority { class: self.class, deadline: self.index as u64 };
        let accounts =
            join_all(workers.iter().map(|worker| worker.pool.open_account(minimum_bytes, priority))).await;
        let execution_id = ExecutionId((self.index as u64) << 32 | u64::from(self.attempt_count.get()));
        let create_id = |stage: usize| ExchangeId { execution_id, producer: StageId::from_index(stage) };
        let open_partition = |stage: usize, index: usize| {
            let (worker, memory) = (workers[index].clone(), &accounts[index]);
            let open_inbox =
                |stage| Inbox::open(worker.endpoint.clone(), create_id(stage), width, memory, space).unwrap();
            let routes = self.get_hop(stage).list_routes(index, width);
            let receivers = Vec::from_iter(routes.iter().map(|route| peers[route.receiver].clone()));
            let open_outbox = || {
                let reservation =
                    crate::OutboxReservation::new(&worker.endpoint, receivers.len(), memory).unwrap();
                Outbox::open(worker.endpoint.clone(), create_id(stage), &receivers, reservation, space)
                    .unwrap()
            };
            let inbox = RefCell::new(stage.checked_sub(1).map(open_inbox).map(Rc::new));
            let outbox = (stage < self.exchange_count).then(open_outbox);
            Rc::new(Partition {
                query: self.clone(),
                worker,
                output_id: create_id(stage),
                index,
                width,
                routes,
                inbox,
                outbox,
            })
        };
        let stages = (0..=self.exchange_count)
            .map(|stage| (0..width).map(|index| open_partition(stage, index)).collect());
        let stages = stages.collect();
        for memory in &accounts {
            memory.set_random_refusals(
                self.world.choose(&[0.0, 0.0, 0.3]).unwrap(),
                self.world.draw(0..u64::MAX),
            );
        }
        stages
    }

    fn create_value(&self, key: i64) -> Vec<u8> {
        let hash = mix(key as u64 + 1) as usize;
        let length =
            if self.has_oversize_rows && hash.is_multiple_of(61) { hash % 200_000 } else { hash % 4000 };
        vec![key as u8; length]
    }
}

fn route_key(key: i64, stage: usize, width: usize) -> usize {
    mix((key as u64) << 2 | stage as u64) as usize % width
}

impl Partition {
    /// Returns the rows sent to each destination, and the keys received.
    async fn run(&self) -> Result<(Vec<u64>, BTreeSet<i64>)> {
        let Some(outbox) = &self.outbox else { return Ok((Vec::new(), self.receive_rows().await?)) };
        let reload = async {
            while outbox.state.wait_for_reload().await.is_ok() {
                yield_now().await;
                outbox.state.reload_extent();
            }
            std::future::pending().await
        };
        let produce = async {
            let keys = if self.output_id.producer == StageId(0) {
                self.generate_rows().await?
            } else {
                self.receive_rows().await?
            };
            let mut row_counts = vec![0; self.width];
            for (route, row_count) in self.routes.iter().zip(outbox.finish().await?) {
                row_counts[route.receiver] = row_count;
            }
            Ok((row_counts, keys))
        };
        tokio::select! { biased; result = produce => result, result = reload => result }
    }

    async fn generate_rows(&self) -> Result<BTreeSet<i64>> {
        let Query { batch_count, batch_rows, .. } = *self.query;
        for batch_index in self.index as i64 * batch_count..(self.index as i64 + 1) * batch_count {
            let keys = batch_index * batch_rows..(batch_index + 1) * batch_rows;
            let values =
                BinaryViewArray::from_iter_values(keys.clone().map(|key| self.query.create_value(key)));
            let columns: Vec<ArrayRef> = vec![Arc::new(Int64Array::from_iter_values(keys)), Arc::new(values)];
            self.forward_batch(&Batch::new(columns, batch_rows as usize)).await?;
        }
        Ok(BTreeSet::new())
    }

    async fn receive_rows(&self) -> Result<BTreeSet<i64>> {
        let (inbox, mut keys) = (self.inbox.borrow().clone().unwrap(), BTreeSet::new());
        while let Some(row_bytes) = inbox.wait_for_frame().await? {
            yield_now().await;
            let Some(frame) = inbox.try_take(row_bytes)? else { continue };
            for batch in decode_batches(&TYPES, &frame) {
                let batch = batch?;
                let batch_keys = batch.columns[0].as_primitive::<Int64Type>().values();
                for (&key, value) in batch_keys.iter().zip(batch.columns[1].as_binary_view()) {
                    assert!(
                        value == Some(&self.query.create_value(key)),
                        "wrong delivery: key {key} is damaged"
                    );
                    assert!(keys.insert(key), "double delivery: key {key} arrived twice");
                }
                self.forward_batch(&batch).await?;
            }
            if self.query.defect == Some(Defect::LeakedCredit) {
                std::mem::forget(frame);
            } else if self.query.has_limit && self.outbox.is_none() && self.index == 0 {
                self.inbox.take();
                break;
            }
        }
        Ok(keys)
    }

    async fn forward_batch(&self, batch: &Batch) -> Result<()> {
        yield_now().await;
        let Some(outbox) = &self.outbox else { return Ok(()) };
        let stage = self.output_id.producer.to_index();
        // Both hops route by the final destination.
        let stage = stage + usize::from(self.query.get_hop(stage) == Hop::ToRelay);
        if self.query.is_broadcast && stage + 1 == self.query.exchange_count {
            outbox.broadcast(encode_batch(batch).get_all())?;
        } else {
            let keys = batch.columns[0].as_primitive::<Int64Type>().values();
            let destinations: Vec<_> =
                keys.iter().map(|&key| route_key(key, stage, self.width) as u32).collect();
            let ranges = self.routes.iter().map(|route| route.destinations.clone());
            let partitioning = Partitioning::new(&destinations, self.width).merge_partitions(ranges);
            outbox.push(&encode_partitions(batch, &partitioning))?;
        }
        if self.query.defect == Some(Defect::RequeuedSegment) {
            self.requeue_segments_twice();
        }
        // A real producer that holds scratch memory sometimes gives up waiting, too.
        if outbox.is_congested() && self.query.world.draw(0..4) > 0 {
            outbox.wait_until_ready().await?;
        }
        Ok(())
    }

    fn requeue_segments_twice(&self) {
        self.worker.endpoint.update_state(|endpoint| {
            for (destination, queue) in endpoint.retract_segments(self.output_id) {
                let duplicate = queue.front().filter(|segment| segment.fragment.is_none()).cloned();
                let channel_id = ChannelId { exchange_id: self.output_id, destination };
                endpoint.enqueue_segments(channel_id, queue.into_iter().chain(duplicate));
            }
        });
    }
}
