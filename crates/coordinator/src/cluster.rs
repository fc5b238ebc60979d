//! The coordinator's handle on its workers: it connects the [`Scheduler`] to sockets and timers.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use parking_lot::Mutex;
use plimsoll_link::{Channel, Link, Listener, encode_message};
use plimsoll_protocol::Result;
use plimsoll_protocol::control::{
    ClusterShape, ConnectionId, Greeting, LEASE_DURATION, Registration, TICK_INTERVAL, WorkerMessage,
};
use plimsoll_protocol::execution::QueryId;
use plimsoll_store::Store;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, MissedTickBehavior, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::bucket_sync::synchronize_bucket_map;
use crate::cache::{MAX_CONSULTED_FILE_COUNT, PartitionCache};
use crate::execution::MergeablePlan;
use crate::part_check::deliver_message;
use crate::registry::Registry;
use crate::scheduler::{Directive, Effect, QueueLimits, Scheduler, UnitId, WorkerInfo};
use crate::spawn_essential_task;

pub struct ClusterConfig {
    /// The address to which workers connect.
    pub address: SocketAddr,
    pub link: Link,
    pub limits: QueueLimits,
    /// The memory for the unassigned splits of all scans.
    pub split_queue_bytes: usize,
    /// How long an absent node stays in the bucket map.
    pub node_absence_timeout: Duration,
}

pub(crate) struct State {
    pub scheduler: Scheduler,
    pub registry: Registry,
    pub cache: PartitionCache,
    /// The task of each query and group that the scheduler knows.
    pub directives: HashMap<UnitId, mpsc::UnboundedSender<Directive>>,
    /// The latest plan of each of those queries that may share a pass.
    pub mergeable_plans: HashMap<QueryId, Arc<dyn MergeablePlan>>,
    /// Removing an entry closes its connection.
    connections: HashMap<ConnectionId, (mpsc::UnboundedSender<Bytes>, DropGuard)>,
}

impl State {
    /// Queues every effect. A channel that is closed belongs to a task that has already reported its end.
    fn apply_effects(&mut self, now: Duration) {
        loop {
            let mut effects = self.scheduler.take_effects(now);
            effects.append(&mut self.cache.directory.effects);
            if effects.is_empty() {
                return;
            }
            effects.into_iter().for_each(|effect| self.apply_effect(effect, now));
        }
    }

    fn apply_effect(&mut self, effect: Effect, now: Duration) {
        match effect {
            Effect::Send(connections, message) => {
                let frame = encode_message(&message);
                for (sender, _) in connections.iter().filter_map(|id| self.connections.get(id)) {
                    _ = sender.send(frame.clone());
                }
            }
            Effect::Close(connection) => {
                self.connections.remove(&connection);
                self.cache.directory.remove_worker(connection);
            }
            Effect::DropSegments(ids) => self.cache.directory.drop_segments(|entry| {
                entry.segment.as_ref().is_some_and(|segment| ids.contains(&segment.id))
            }),
            Effect::Record(query_id, event) => self.registry.record_event(query_id, event, now),
            Effect::Direct(unit_id, directive) => {
                if let (UnitId::Query(query_id), Directive::End(outcome, statistics)) = (unit_id, &directive)
                {
                    self.end_cache_user(query_id, outcome.as_ref().err(), statistics, now);
                    self.registry.set_statistics(query_id, statistics.clone());
                }
                if let Some(sender) = self.directives.get(&unit_id) {
                    _ = sender.send(directive);
                }
            }
        }
    }
}

pub(crate) struct Shared {
    state: Mutex<State>,
    pub store: Store,
    /// Has [`MAX_CONSULTED_FILE_COUNT`] permits.
    pub consulted_files: Semaphore,
    address: SocketAddr,
    /// One instant, and the time since the Unix epoch at that instant.
    clock_origin: (Instant, Duration),
}

impl Shared {
    /// Runs `update` with the time since the Unix epoch, and applies the scheduler's effects.
    pub fn update_state<T>(&self, update: impl FnOnce(&mut State, Duration) -> T) -> T {
        let mut state = self.state.lock();
        let now = self.clock_origin.1 + self.clock_origin.0.elapsed();
        let value = update(&mut state, now);
        state.apply_effects(now);
        value
    }
}

/// Dropping the last clone, and the last [`crate::QueryHandle`], disconnects the workers.
#[derive(Clone)]
pub struct Cluster {
    pub(crate) shared: Arc<Shared>,
}

impl Cluster {
    /// Listens for workers. Must be called within a Tokio runtime.
    pub fn start(config: ClusterConfig, store: Store) -> Result<Self> {
        let listener = config.link.listen(config.address)?;
        let state = State {
            scheduler: Scheduler::new(config.limits).with_split_memory(config.split_queue_bytes),
            registry: Registry::default(),
            cache: PartitionCache::default(),
            directives: HashMap::new(),
            mergeable_plans: HashMap::new(),
            connections: HashMap::new(),
        };
        let shared = Arc::new(Shared {
            state: Mutex::new(state),
            store,
            consulted_files: Semaphore::new(MAX_CONSULTED_FILE_COUNT),
            address: listener.get_address(),
            clock_origin: (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()),
        });
        spawn_essential_task(serve_workers(Arc::downgrade(&shared), listener));
        spawn_essential_task(synchronize_bucket_map(Arc::downgrade(&shared), config.node_absence_timeout));
        Ok(Self { shared })
    }

    pub fn get_address(&self) -> SocketAddr {
        self.shared.address
    }

    /// See [`Scheduler::abort_waiting_queries`].
    pub fn abort_waiting_queries(&self, error: &plimsoll_protocol::Error, includes_blocked: bool) {
        self.shared
            .update_state(|state, now| state.scheduler.abort_waiting_queries(error, includes_blocked, now));
    }

    pub fn list_workers(&self) -> Vec<WorkerInfo> {
        self.shared.update_state(|state, _| state.scheduler.list_workers())
    }

    /// Returns the shape that a new query would be planned for. If no worker is usable, it waits as long as a query.
    pub async fn get_shape(&self) -> Result<ClusterShape> {
        let start_time = Instant::now();
        loop {
            match self.shared.update_state(|state, _| state.scheduler.get_shape(start_time.elapsed()))? {
                Some(shape) => return Ok(shape),
                None => tokio::time::sleep(TICK_INTERVAL).await,
            }
        }
    }
}

async fn serve_workers(cluster: Weak<Shared>, mut listener: Listener) {
    let mut ticks = tokio::time::interval(TICK_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut connection_count = 0;
    loop {
        tokio::select! {
            _ = ticks.tick() => match cluster.upgrade() {
                Some(shared) => shared.update_state(|state, now| { state.scheduler.handle_tick(now); state.handle_cache_tick(now); }),
                None => return,
            },
            (connection, address) = listener.accept() => {
                connection_count += 1;
                let id = ConnectionId(connection_count);
                tokio::spawn(serve_worker(cluster.clone(), id, Channel::new(connection), address));
            }
        }
    }
}

async fn serve_worker(
    cluster: Weak<Shared>,
    connection: ConnectionId,
    mut channel: Channel,
    remote_address: SocketAddr,
) -> Option<()> {
    let greeting = Greeting { store_url: cluster.upgrade()?.store.get_url().into() };
    let handshake = async {
        channel.send(&greeting).await?;
        channel.receive::<Registration>().await
    };
    let mut registration = timeout(LEASE_DURATION, handshake).await.ok()?.ok()?;
    if registration.peer.exchange_address.ip().is_unspecified() {
        registration.peer.exchange_address.set_ip(remote_address.ip());
    }

    let (sender, frames) = mpsc::unbounded_channel();
    let closed = CancellationToken::new();
    cluster.upgrade()?.update_state(|state, now| {
        state.connections.insert(connection, (sender, closed.clone().drop_guard()));
        state.scheduler.add_worker(connection, registration, now);
        state.cache.directory.add_worker(connection);
    });
    let exchange = channel.run(frames, |message| {
        // A long message from the worker delays its answers too.
        let message = message.unwrap_or(WorkerMessage::Receiving);
        if let Some(shared) = cluster.upgrade() {
            deliver_message(shared, connection, message);
        }
    });
    let error = closed.run_until_cancelled(exchange).await?;
    cluster
        .upgrade()?
        .update_state(|state, now| state.scheduler.remove_worker(connection, &error.message, now));
    Some(())
}
