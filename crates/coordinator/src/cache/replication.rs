//! Has each worker copy, from whoever has them, the pieces of the buckets of which it is a replica in the bucket map or the
//! [best holder](super::holders). A new fill, a damaged file, and a replaced, added or returning worker are all that one
//! case. It does no I/O.
//!
//! All coordinators do this, with the same map. A worker skips what it has already copied for another.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::bucket_map::{BucketMap, NodeBuckets, NodeId};
use plimsoll_protocol::cache::piece::{BucketSet, CacheCommand, ColumnId, SegmentId};
use plimsoll_protocol::cache::transfer::{Transfer, TransferOutcome, TransferSource};
use plimsoll_protocol::control::{ConnectionId, CoordinatorMessage, TICK_INTERVAL};
use rand::seq::SliceRandom;

use super::directory::{Directory, Handover, SegmentEntry};
use crate::scheduler::{CachingWorker, Effect, Scheduler};

/// For this long after a segment's last new holding, a worker waits until all its buckets have a source, and so gets one file.
/// The receiver of a handover does not.
const SETTLING_DURATION: Duration = Duration::from_secs(5);
const MAX_BACKOFF: Duration = Duration::from_secs(30);
/// Nobody waits for a worker whose orders keep failing.
const MAX_AWAITED_BACKOFF: Duration = Duration::from_secs(1);
/// The most transfers of one command, which bounds its size.
const MAX_ORDER_LENGTH: usize = 16;
/// A tick examines no further worker after this many pairs of a worker and a segment, which take some milliseconds.
const MAX_EXAMINED_COUNT: usize = 2000;

type Workers = BTreeMap<ConnectionId, CachingWorker>;

/// One worker as the receiver of transfers.
#[derive(Default)]
struct Receiver {
    buckets: NodeBuckets,
    /// It has all that it can get of the segments that have not changed since this version of the directory.
    complete_version: u64,
    has_order: bool,
    is_full: bool,
    /// It doubles with each consecutive order that fails.
    backoff: Duration,
    next_order_time: Duration,
}

#[derive(Default)]
pub struct Replicator {
    map: Arc<BucketMap>,
    node_buckets: BTreeMap<NodeId, NodeBuckets>,
    receivers: BTreeMap<ConnectionId, Receiver>,
    /// The latest of any worker that has had a cache.
    last_connection: Option<ConnectionId>,
    handover_receivers: BTreeSet<ConnectionId>,
    /// By source.
    handover_start_times: BTreeMap<ConnectionId, Duration>,
    /// The index of the worker that the next tick examines first.
    next_index: usize,
}

impl Replicator {
    pub fn end_order(&mut self, connection: ConnectionId, outcome: TransferOutcome, now: Duration) {
        let TransferOutcome { byte_count, has_failed, is_full } = outcome;
        if let Some(receiver) = self.receivers.get_mut(&connection) {
            receiver.backoff = if has_failed {
                (2 * receiver.backoff).clamp(TICK_INTERVAL, MAX_BACKOFF)
            } else {
                Duration::ZERO
            };
            receiver.next_order_time = if byte_count > 0 { now } else { now + receiver.backoff };
            (receiver.has_order, receiver.is_full) = (false, is_full);
        }
    }

    /// Returns the sources of those `handovers` that can be expected to end soon, by a transfer or because a silent source answers.
    /// Each comes with the time at which its handover began.
    pub fn list_awaited_sources(
        &mut self,
        handovers: &BTreeSet<Handover>,
        scheduler: &Scheduler,
        now: Duration,
    ) -> BTreeMap<ConnectionId, Duration> {
        let get_start_time = |source| (source, *self.handover_start_times.get(&source).unwrap_or(&now));
        self.handover_start_times =
            handovers.iter().map(|handover| get_start_time(handover.source)).collect();
        self.handover_receivers = handovers.iter().map(|handover| handover.receiver).collect();
        let workers = LazyCell::new(|| scheduler.list_caching_workers());
        let awaited = handovers.iter().filter(|Handover { source, receiver, is_cheap_to_fill }| {
            let is_failing = |receiver: &Receiver| receiver.is_full || receiver.backoff > MAX_AWAITED_BACKOFF;
            let can_receive =
                workers.contains_key(receiver) && !self.receivers.get(receiver).is_some_and(is_failing);
            workers
                .get(source)
                .is_some_and(|source| if source.is_silent { !is_cheap_to_fill } else { can_receive })
        });
        awaited.map(|handover| (handover.source, self.handover_start_times[&handover.source])).collect()
    }

    /// While it `defers_second_replicas`, workers get only the pieces that queries need.
    pub fn advance_tick(
        &mut self,
        directory: &mut Directory,
        map: &Arc<BucketMap>,
        workers: &Workers,
        defers_second_replicas: bool,
        now: Duration,
    ) {
        if !Arc::ptr_eq(map, &self.map) {
            (self.map, self.node_buckets) = (map.clone(), map.list_node_buckets());
        }
        self.receivers.retain(|connection, _| directory.has_worker(*connection));
        // A worker that returns may be the source for which earlier orders have failed.
        if let connection @ Some(_) = workers.keys().last().copied()
            && connection > self.last_connection
        {
            self.last_connection = connection;
            self.receivers
                .values_mut()
                .for_each(|receiver| (receiver.backoff, receiver.next_order_time) = (Duration::ZERO, now));
        }
        let (first_index, mut examined_count) = (self.next_index % workers.len().max(1), 0);
        for (&connection, worker) in workers.iter().cycle().skip(first_index).take(workers.len()) {
            if examined_count >= MAX_EXAMINED_COUNT {
                break;
            }
            self.next_index += 1;
            let mut buckets = self.node_buckets.get(&worker.node_id).cloned().unwrap_or_default();
            if let Some(chosen) = directory.holders.find_chosen_buckets(connection) {
                buckets.owned = chosen.compute_union(&buckets.owned);
            }
            let receiver = self.receivers.entry(connection).or_default();
            let is_awaited = self.handover_receivers.contains(&connection);
            if receiver.buckets != buckets || is_awaited {
                (receiver.buckets, receiver.complete_version) = (buckets, 0);
            }
            if !worker.is_reliable
                || receiver.has_order
                || now < receiver.next_order_time
                || receiver.complete_version == directory.version
            {
                continue;
            }
            let mut order = Order {
                directory,
                workers,
                connection,
                defers_second_replicas,
                is_awaited,
                now,
                transfers: Vec::new(),
                is_waiting: false,
            };
            examined_count += order.examine_segments(receiver);
            if !order.transfers.is_empty() {
                let command = CacheCommand::RunTransfers(order.transfers);
                directory.effects.push(Effect::Send(vec![connection], CoordinatorMessage::Cache(command)));
                receiver.has_order = true;
            } else if !order.is_waiting {
                receiver.complete_version = directory.version;
            }
        }
    }
}

/// The next transfers of one worker.
struct Order<'a> {
    directory: &'a Directory,
    workers: &'a Workers,
    connection: ConnectionId,
    defers_second_replicas: bool,
    /// Whether the worker is the receiver of a handover.
    is_awaited: bool,
    now: Duration,
    transfers: Vec<Transfer>,
    /// Whether a later order may have further transfers, although the directory does not change.
    is_waiting: bool,
}

impl Order<'_> {
    /// Returns how many it has examined. Their order is random, so that one which always fails blocks no other.
    fn examine_segments(&mut self, receiver: &Receiver) -> usize {
        let entries = self.directory.iterate_entries();
        let mut entries = Vec::from_iter(
            entries.filter(|(_, entry)| entry.version > receiver.complete_version && !entry.is_superseded),
        );
        entries.shuffle(&mut rand::rng());
        for (index, (segment_id, entry)) in entries.iter().enumerate() {
            if self.transfers.len() >= MAX_ORDER_LENGTH {
                return index;
            }
            for columns in &entry.column_lists {
                let held = entry.find_held_buckets(self.connection, columns);
                for (buckets, is_second_replica) in
                    [(&receiver.buckets.owned, false), (&receiver.buckets.second, true)]
                {
                    if is_second_replica && self.defers_second_replicas {
                        self.is_waiting = true;
                    } else if !held.contains_set(buckets) {
                        self.add_transfer(
                            **segment_id,
                            entry,
                            columns,
                            buckets.compute_difference(&held),
                            is_second_replica,
                        );
                    }
                }
            }
        }
        entries.len()
    }

    /// Prefers reliable sources, and then those that have the most of the `missing` buckets.
    fn add_transfer(
        &mut self,
        segment_id: SegmentId,
        entry: &SegmentEntry,
        columns: &Arc<[ColumnId]>,
        mut missing: BucketSet,
        is_second_replica: bool,
    ) {
        let mut offers = Vec::new();
        for connection in BTreeSet::from_iter(self.directory.holders.iterate_holders(&missing)) {
            for holding in
                entry.list_holdings(connection).iter().filter(|holding| holding.extent.columns == *columns)
            {
                offers.push((
                    self.workers.get(&connection).filter(|worker| !worker.is_silent),
                    holding,
                    missing.compute_intersection(&holding.extent.buckets),
                ));
            }
        }
        // A source that this worker cannot reach is then not chosen every time.
        offers.shuffle(&mut rand::rng());
        offers.sort_by_key(|(worker, _, buckets)| {
            Reverse(worker.map(|worker| (worker.is_reliable, buckets.count_buckets())))
        });
        let (mut sources, mut estimated_bytes) = (Vec::new(), 0);
        for (worker, holding, buckets) in offers {
            let buckets = buckets.compute_intersection(&missing);
            self.is_waiting |= worker.is_none() && !buckets.is_empty();
            if let Some(worker) = worker.filter(|_| !buckets.is_empty()) {
                missing = missing.compute_difference(&buckets);
                estimated_bytes += holding.disk_bytes * buckets.count_buckets() as u64
                    / holding.extent.buckets.count_buckets() as u64;
                sources.push(TransferSource { peer: worker.peer.clone(), holding_id: holding.id, buckets });
            }
        }
        if !missing.is_empty()
            && (is_second_replica || !self.is_awaited)
            && self.now < entry.last_addition_time + SETTLING_DURATION
        {
            self.is_waiting = true;
        } else if !sources.is_empty() {
            self.transfers.push(Transfer {
                segment_id,
                columns: columns.clone(),
                sources,
                is_second_replica,
                estimated_bytes,
            });
        }
    }
}
