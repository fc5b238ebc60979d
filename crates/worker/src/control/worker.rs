//! The worker's resources, and the connection of its [`ControlState`] to sockets and executions.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use plimsoll_cache::PartitionCache;
use plimsoll_exchange::{Transport, TransportConfig, TransportLimits};
use plimsoll_link::{Link, encode_message};
use plimsoll_memory::{CapBudget, DISK_BUFFER_BYTES, MemoryPool};
use plimsoll_protocol::cache::piece::{CacheCommand, SegmentId};
use plimsoll_protocol::control::{ConnectionId, Registration, WorkerMessage, WorkerStatus};
use plimsoll_protocol::execution::{ExecutionId, Peer, WorkerId};
use plimsoll_protocol::failure::Resource;
use plimsoll_protocol::speed::Speed;
use plimsoll_protocol::{Result, bail};
use plimsoll_scan::{CACHE_INDEX_BYTES_PER_BLOCK, InputCache, TableStorage};
use plimsoll_spill::{DiskBuffers, SpillDirectory};
use plimsoll_store::{Overlap, Store};
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, mpsc};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::WorkerConfig;
use super::claims::{ClaimSender, send_claims};
use super::cpu_times::measure_cpu_times;
use super::execution_task::ExecutionTask;
use super::manifests::send_manifests;
use super::node::NodeIdentity;
use super::speed_meter::SpeedMeter;
use super::state::{ControlState, Effect};
use super::transfers::TransferQueue;
use crate::execution::{Executor, ExecutorConfig, RetainedOutputs};

/// The input cache's index takes at most this fraction of the unreserved heap.
const CACHE_INDEX_DIVISOR: usize = 16;

/// Dropping it closes the connection.
struct Connection {
    frames: mpsc::UnboundedSender<Bytes>,
    manifest_requests: mpsc::UnboundedSender<SegmentId>,
    claims: ClaimSender,
    _guard: DropGuard,
}

struct Control {
    state: ControlState,
    connections: HashMap<ConnectionId, Connection>,
    connection_count: u64,
    executions: HashMap<ExecutionId, ExecutionTask>,
    checkpoints: HashMap<ExecutionId, Arc<RetainedOutputs>>,
}

pub struct Worker {
    pub config: WorkerConfig,
    pub peer: Peer,
    pub link: Link,
    pub start_time: Instant,
    pub pool: Arc<MemoryPool>,
    pub partition_cache: Arc<PartitionCache>,
    pub transfers: TransferQueue,
    pub transport: Arc<Transport>,
    /// Cancelled by SIGTERM.
    pub draining: CancellationToken,
    /// Cancelled once a draining worker has no executions.
    pub drained: CancellationToken,
    /// Cancelled once other workers no longer need a draining one's pieces, or no coordinator can tell.
    pub pieces_released: CancellationToken,
    budget: CapBudget,
    node: NodeIdentity,
    spill_directory: Arc<SpillDirectory>,
    cache_directory: Arc<SpillDirectory>,
    /// The store's URL comes from the first coordinator that answers.
    executor: OnceCell<(Store, Executor)>,
    control: Mutex<Control>,
}

impl Worker {
    /// Must be called within a Tokio runtime.
    pub fn new(config: WorkerConfig, budget: CapBudget) -> Result<Arc<Self>> {
        let worker_id = WorkerId(rand::random());
        let link = Link::new(&config.link)?;
        let address = SocketAddr::new(config.listen, config.exchange_port);
        let transport = Transport::bind(TransportConfig {
            limits: TransportLimits {
                may_borrow: !config.minimum_credit,
                ..TransportLimits::from_budget(&budget, config.get_thread_count())
            },
            ..TransportConfig::new(worker_id, address, link.clone())
        })?;
        let buffers = DiskBuffers::new(budget.disk_buffer_bytes / DISK_BUFFER_BYTES)?;
        let control = Control {
            state: ControlState::new(budget.pool_bytes as u64),
            connections: HashMap::new(),
            connection_count: 0,
            executions: HashMap::new(),
            checkpoints: HashMap::new(),
        };
        let spill_directory = config.open_spill_directory(&budget, buffers.clone())?;
        let node = NodeIdentity::open(&config)?;
        let partition_cache = config.open_partition_cache(&budget, node.directory.clone())?;
        partition_cache.yield_to_spilling(&spill_directory);
        Ok(Arc::new(Self {
            peer: Peer { worker_id, exchange_address: config.advertise.unwrap_or(transport.get_address()) },
            link,
            start_time: Instant::now(),
            pool: MemoryPool::new(budget.pool_bytes),
            draining: CancellationToken::new(),
            drained: CancellationToken::new(),
            pieces_released: CancellationToken::new(),
            spill_directory,
            cache_directory: SpillDirectory::open(config.build_cache_config(buffers))?,
            node,
            partition_cache,
            transfers: TransferQueue::default(),
            transport,
            executor: OnceCell::new(),
            control: Mutex::new(control),
            budget,
            config,
        }))
    }

    /// Starts the executor on the store at `url`, or checks that it already uses that store.
    pub async fn attach_store(&self, url: &str) -> Result<()> {
        let create_executor = async || {
            let storage = TableStorage::new(Handle::current(), crate::release_cpu)
                .with_cancellation_check(crate::scheduler::check_task_cancellation)
                .fit_to_worker(
                    self.config.get_thread_count(),
                    self.budget.scratch_bytes,
                    self.budget.unreserved_bytes,
                )
                .with_input_cache(self.create_input_cache());
            let store = Store::open(&storage, url).await?;
            let boundary = store.resolve_boundary().await?;
            // A directory that the worker does not use may hang.
            let cache_directory =
                self.node.directory.as_ref().map(|_| ("--cache-dir", self.config.get_cache_directory()));
            for (option, directory) in
                [("--spill-dir", self.config.spill_dir.clone())].into_iter().chain(cache_directory)
            {
                boundary.check_option(option, &directory.to_string_lossy(), &[Overlap::Reserved]).await?;
            }
            let executor = Executor::new(ExecutorConfig {
                uses_codes: !self.config.no_coded_batches,
                thread_count: self.config.get_thread_count(),
                scratch_bytes: self.budget.scratch_bytes,
                pool: self.pool.clone(),
                spill_directory: self.spill_directory.clone(),
                partition_cache: self.partition_cache.clone(),
                min_range_row_count: self.config.min_range_row_count,
                transport: Some(self.transport.clone()),
                store: store.clone(),
                storage,
            });
            Result::<_>::Ok((store, executor))
        };
        let own_url = self.executor.get_or_try_init(create_executor).await?.0.get_url();
        if own_url != url {
            bail!(
                InvalidArgument,
                "the coordinator uses store {url}, but this worker already uses {own_url}"
            );
        }
        Ok(())
    }

    fn create_input_cache(&self) -> Option<InputCache> {
        let quota_bytes = self.config.input_cache_size.as_u64();
        let index_bytes = self.budget.unreserved_bytes / CACHE_INDEX_DIVISOR;
        (quota_bytes > 0).then(|| {
            InputCache::new(
                &self.cache_directory,
                quota_bytes,
                index_bytes / CACHE_INDEX_BYTES_PER_BLOCK,
                self.config.get_thread_count() + 1,
            )
        })
    }

    pub fn get_executor(&self) -> &Executor {
        &self.executor.get().expect("a worker registers after it has attached the store").1
    }

    pub fn build_registration(&self, was_reset: bool) -> Registration {
        let status = self.measure_status();
        let state = &self.control.lock().state;
        Registration {
            peer: self.peer.clone(),
            pid: std::process::id(),
            thread_count: self.config.get_thread_count() as u32,
            memory_cap_bytes: self.budget.cap_bytes as u64,
            pool_bytes: self.budget.pool_bytes as u64,
            admission_bytes: state.get_admission_bytes(),
            cluster_time: state.clock.convert_time(self.start_time.elapsed()),
            max_peer_count: self.budget.max_peer_count as u64,
            has_input_cache: self.config.input_cache_size.as_u64() > 0,
            was_reset,
            uptime: self.start_time.elapsed(),
            status,
        }
    }

    pub fn measure_status(&self) -> WorkerStatus {
        let process_status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let parse_bytes = |name| {
            let value = process_status.lines().find_map(|line| line.strip_prefix(name))?;
            Some(value.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
        };
        let query_time = self.executor.get().map(|(_, executor)| executor.get_total_cpu_time());
        WorkerStatus {
            node: self.node.get_claim(),
            cpu_times: measure_cpu_times(query_time.unwrap_or_default()),
            rss_bytes: parse_bytes("VmRSS:").unwrap_or(0),
            peak_rss_bytes: parse_bytes("VmHWM:").unwrap_or(0),
            reserved_bytes: self.pool.get_reserved_bytes() as u64,
            spill_bytes: self.spill_directory.get_used_bytes(),
            query_spill_quota_bytes: self.spill_directory.get_quotas().0,
            cache: self.partition_cache.get_status(),
            is_draining: self.draining.is_cancelled(),
            outages: self.list_outages(),
            delivering_resources: self
                .executor
                .get()
                .map_or(Vec::new(), |(_, executor)| executor.list_delivering_resources()),
            is_occupied: false,
        }
    }

    pub fn has_connection(&self) -> bool {
        self.control.lock().state.has_connection()
    }

    /// Returns why the worker gets no queries, if it does not.
    pub fn find_unready_reason(&self) -> Option<&'static str> {
        if self.draining.is_cancelled() {
            Some("draining")
        } else if self.control.lock().connections.is_empty() {
            Some("not connected to a coordinator")
        } else {
            self.list_outages().contains(&Resource::SpillDisk).then_some("the spill disk does not respond")
        }
    }

    fn list_outages(&self) -> Vec<Resource> {
        let mut outages = self.executor.get().map_or(Vec::new(), |(_, executor)| executor.list_outages());
        outages.extend(self.spill_directory.has_outage().then_some(Resource::SpillDisk));
        if self.cache_directory.has_outage() {
            // Its accesses hold the buffers that spilling needs.
            outages.extend([Resource::Cache, Resource::SpillDisk]);
        }
        outages.sort_unstable();
        outages.dedup();
        outages
    }

    pub fn report_speeds(&self, meter: &mut SpeedMeter) {
        let Some((_, executor)) = self.executor.get() else { return };
        let speeds = meter.measure_speeds(
            self.config.get_thread_count() as u32,
            executor.get_cpu_counters(),
            self.spill_directory.get_counters(),
            self.transport.get_metrics(),
            self.partition_cache.get_counters(),
        );
        let build_speeds = |rate| [Some(Speed { rate, is_saturated: true }), None, None, None];
        let speeds = self.config.reported_speed.map_or(speeds, build_speeds);
        if speeds.iter().any(Option::is_some) {
            let frame = encode_message(&WorkerMessage::Speeds(speeds));
            self.control
                .lock()
                .connections
                .values()
                .for_each(|connection| _ = connection.frames.send(frame.clone()));
        }
    }

    /// Starts the lease of a connection. Dropping `guard` must close it.
    pub fn add_connection(&self, frames: mpsc::UnboundedSender<Bytes>, guard: DropGuard) -> ConnectionId {
        let mut control = self.control.lock();
        control.connection_count += 1;
        let connection = ConnectionId(control.connection_count);
        let (manifest_requests, receiver) = mpsc::unbounded_channel();
        tokio::spawn(send_manifests(self.partition_cache.clone(), receiver, frames.clone()).boxed());
        let (claims, receiver) = mpsc::unbounded_channel();
        tokio::spawn(send_claims(receiver, frames.clone()).boxed());
        control.connections.insert(
            connection,
            Connection { frames: frames.clone(), manifest_requests, claims, _guard: guard },
        );
        let send_report = move |report| _ = frames.send(encode_message(&WorkerMessage::Cache(report)));
        self.partition_cache.add_subscriber(connection, Box::new(send_report));
        control.state.add_connection(connection);
        connection
    }

    /// Returns those of `peers` to which a new connection opens within `timeout`.
    async fn list_reachable_peers(&self, peers: Vec<Peer>, timeout: Duration) -> Vec<WorkerId> {
        let link = self.link.clone().with_handshake_timeout(timeout);
        let dial = |peer: Peer| {
            let link = &link;
            async move {
                let is_own = peer.worker_id == self.peer.worker_id;
                (is_own || link.connect(peer.exchange_address).await.is_ok()).then_some(peer.worker_id)
            }
        };
        futures::future::join_all(peers.into_iter().map(dial)).await.into_iter().flatten().collect()
    }

    pub fn update_peer_timeout(&self) {
        self.transport.set_min_peer_timeout(self.control.lock().state.get_silence_timeout());
    }

    pub fn report_metrics(&self) {
        self.control.lock().executions.values().for_each(ExecutionTask::report_metrics);
    }

    /// Runs `update`, and applies its effects.
    pub fn update_state(self: &Arc<Self>, update: impl FnOnce(&mut ControlState)) {
        let Control { state, connections, executions, checkpoints, .. } = &mut *self.control.lock();
        update(state);
        for effect in state.take_effects() {
            match effect {
                // If the connection's task has ended, it is about to report that.
                Effect::Send(connection, message) => {
                    _ = connections[&connection].frames.send(encode_message(&message))
                }
                Effect::RenewNodeId(node_id) => self.node.renew_id(node_id),
                Effect::Cache(connection, CacheCommand::SendManifest(segment_id)) => {
                    _ = connections[&connection].manifest_requests.send(segment_id)
                }
                Effect::Cache(connection, CacheCommand::RunTransfers(transfers)) => {
                    self.transfers.add_order(transfers, connections[&connection].frames.clone())
                }
                Effect::Cache(_, CacheCommand::AllowExit) => self.pieces_released.cancel(),
                Effect::Cache(_, CacheCommand::DropSegments(segment_ids)) => {
                    self.transfers.cancel_orders(&segment_ids);
                    segment_ids.into_iter().for_each(|id| self.partition_cache.drop_segment(id))
                }
                Effect::Close(connection) => {
                    self.partition_cache.remove_subscriber(connection);
                    connections.remove(&connection);
                }
                Effect::Start { connection, start, minimum_bytes } => {
                    let (execution_id, frames) =
                        (start.execution_id, connections[&connection].frames.clone());
                    let outputs = start.checkpoint_id.map(|id| checkpoints[&id].create_successor());
                    executions.insert(
                        execution_id,
                        ExecutionTask::spawn(
                            self.clone(),
                            start,
                            minimum_bytes as usize,
                            Arc::new(outputs.unwrap_or_default()),
                            frames,
                            connections[&connection].claims.clone(),
                        ),
                    );
                }
                Effect::Command(execution_id, command) => {
                    if let Some(execution) = executions.get(&execution_id) {
                        execution.send_command(command);
                    }
                }
                Effect::Retain(execution_id) => {
                    let task =
                        executions.remove(&execution_id).expect("only a running execution is retained");
                    task.outputs.detach_from_execution();
                    checkpoints.insert(execution_id, task.outputs);
                }
                Effect::Drop(execution_id) => {
                    executions.remove(&execution_id);
                    checkpoints.remove(&execution_id);
                }
                Effect::ProbePeers { connection, probe_id, peers, timeout } => {
                    let (worker, frames) = (self.clone(), connections[&connection].frames.clone());
                    let probe = async move {
                        let reached_ids = worker.list_reachable_peers(peers, timeout).await;
                        _ = frames
                            .send(encode_message(&WorkerMessage::PeersProbed { probe_id, reached_ids }));
                    };
                    tokio::spawn(probe.boxed());
                }
                Effect::ProbeSpillDisk => {
                    let directory = self.spill_directory.clone();
                    // A disk that fails has no speed, and the first query that spills reports it.
                    tokio::task::spawn_blocking(move || _ = directory.write_probe());
                }
            }
        }
        if state.is_idle() && self.draining.is_cancelled() {
            self.drained.cancel();
        }
        if self.draining.is_cancelled()
            && (connections.is_empty() || self.partition_cache.get_status().used_bytes == 0)
        {
            self.pieces_released.cancel();
        }
    }
}
