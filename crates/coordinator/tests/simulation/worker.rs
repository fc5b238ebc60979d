//! A simulated worker process around the real [`ControlState`].

use std::collections::BTreeMap;
use std::time::Duration;

use plimsoll_protocol::bucket_map::{NodeClaim, NodeId};
use plimsoll_protocol::control::{ConnectionId, Registration, TICK_INTERVAL, WorkerMessage, WorkerStatus};
use plimsoll_protocol::error;
use plimsoll_protocol::execution::{AttemptId, ExecutionId, Peer, StageEvent, WorkerId};
use plimsoll_protocol::failure::{Cause, LocationId, Resource};
use plimsoll_protocol::speed::Speed;
use plimsoll_worker::control::state::{ControlState, Effect};
use rand::Rng;

use crate::environment::{Environment, Fault, PlantedBug, Upstream};
use crate::executor::Execution;
use crate::steps::Outputs;
use crate::world::STEP_DURATION;

pub const POOL_BYTES: u64 = 112 << 20;
pub const MAX_PEER_COUNT: u64 = 1000;
/// How long the transport and the stall detector take to notice a fault.
const CUT_DETECTION_DURATION: Duration = Duration::from_millis(2700);
const STALL_DETECTION_DURATION: Duration = Duration::from_secs(10);
const HANG_DETECTION_DURATION: Duration = Duration::from_secs(15);
/// For a disk or a link, in bytes per second.
const FULL_RATE: f64 = 1e9;
const SLOWDOWN_FACTOR: u32 = 200;

pub struct Worker {
    index: usize,
    worker_id: WorkerId,
    started_at: Duration,
    pool_bytes: u64,
    state: ControlState,
    /// By coordinator.
    connections: Vec<Option<ConnectionId>>,
    was_reset: Vec<bool>,
    pub executions: BTreeMap<ExecutionId, Execution>,
    checkpoints: BTreeMap<ExecutionId, Outputs>,
    next_tick_time: Duration,
    next_sample_time: Duration,
    /// Few executions run at a time, so they notice a cut one after another.
    next_cut_report_time: Duration,
    /// Each has the time at which its last dial ends.
    probe_answers: Vec<(Duration, ConnectionId, WorkerMessage)>,
}

impl Worker {
    pub fn start(index: usize, environment: &mut Environment) -> Self {
        let worker_id = WorkerId(environment.random.random());
        environment.worker_indexes.insert(worker_id, index);
        let pool_bytes = POOL_BYTES >> u32::from(environment.has_fault(Fault::HalvePool(index)));
        Self {
            index,
            worker_id,
            started_at: environment.now,
            pool_bytes,
            state: ControlState::new(pool_bytes),
            connections: vec![None; environment.accepted.len()],
            was_reset: vec![false; environment.accepted.len()],
            executions: BTreeMap::new(),
            checkpoints: BTreeMap::new(),
            next_tick_time: environment.now,
            next_sample_time: Duration::ZERO,
            next_cut_report_time: Duration::ZERO,
            probe_answers: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.state.is_idle() && self.executions.is_empty() && self.checkpoints.is_empty()
    }

    /// Reports an abort in a task of `attempt_id`. Returns false, and does nothing, if that does not run here.
    pub fn report_abort(&mut self, attempt_id: AttemptId, environment: &mut Environment) -> bool {
        let found = self.executions.iter().find(|(_, execution)| execution.has_attempt(attempt_id));
        let Some((&execution_id, _)) = found else { return false };
        self.state.report_abort(Some(execution_id));
        self.apply_effects(environment);
        true
    }

    pub fn close_connections(&self, environment: &mut Environment) {
        let outputs = self.executions.iter().map(|(id, execution)| (*id, execution.retain_outputs()));
        environment.exchanges.lost_outputs.extend(outputs);
        for id in self.connections.iter().flatten() {
            environment.get_connection(*id).upstream.push_back(Upstream::Close);
        }
    }

    pub fn advance(&mut self, environment: &mut Environment) {
        // Timers run before sockets are read, which is the worse order after a pause.
        if environment.now >= self.next_tick_time {
            self.next_tick_time = environment.now + TICK_INTERVAL;
            self.state.handle_tick(self.measure_status(environment));
            self.executions
                .iter()
                .for_each(|(id, execution)| self.state.handle_metrics(*id, execution.metrics));
            self.apply_effects(environment);
        }
        if environment.has_fault(Fault::ResetConnections(self.index)) {
            for id in self.connections.iter().flatten() {
                environment.get_connection(*id).downstream.push_front(None);
            }
        }
        for coordinator in 0..self.connections.len() {
            if self.connections[coordinator].is_none() && environment.random.random_bool(0.2) {
                self.register(coordinator, environment);
            }
            while let Some(id) = self.connections[coordinator]
                && let Some(message) = environment.receive_downstream(id)
            {
                match message {
                    Some(message) => self.state.handle_message(id, message, environment.now),
                    None => {
                        self.was_reset[coordinator] = true;
                        self.state.remove_connection(id);
                    }
                }
                self.apply_effects(environment);
            }
        }
        let now = environment.now;
        for (_, connection, answer) in self.probe_answers.extract_if(.., |(time, ..)| now >= *time) {
            environment.send_upstream(connection, answer);
        }
        self.advance_executions(environment);
        let running_bytes: u64 = self.executions.values().map(|execution| execution.minimum_bytes).sum();
        assert!(
            running_bytes <= self.pool_bytes / 16 * 9,
            "the minimums on a worker total {running_bytes} bytes"
        );
    }

    fn measure_status(&self, environment: &Environment) -> WorkerStatus {
        let outages = environment.faults.keys().filter_map(|&fault| {
            let (worker, resource, duration) = match fault {
                Fault::StallDisk(worker) => (worker, Resource::SpillDisk, STALL_DETECTION_DURATION),
                Fault::HangStorage(worker, resource) => (worker, resource, HANG_DETECTION_DURATION),
                _ => return None,
            };
            (worker == self.index && environment.has_lasted(fault, duration)).then_some(resource)
        });
        WorkerStatus {
            node: NodeClaim { node_id: NodeId(self.index as u64), claimed_at: 0 },
            cache: plimsoll_protocol::cache::piece::CacheStatus { used_bytes: 0, capacity_bytes: 1 },
            is_draining: environment.has_fault(Fault::DrainWorker(self.index)),
            reserved_bytes: self.executions.values().map(|execution| execution.minimum_bytes).sum(),
            query_spill_quota_bytes: if environment.has_fault(Fault::ShrinkSpillQuota(self.index)) {
                1
            } else {
                1 << 30
            },
            outages: outages.collect(),
            ..WorkerStatus::default()
        }
    }

    fn register(&mut self, coordinator: usize, environment: &mut Environment) {
        let Some(id) = environment.connect(self.index, coordinator) else { return };
        let registration = Registration {
            peer: Peer {
                worker_id: self.worker_id,
                exchange_address: ([127, 0, 0, 1], self.index as u16).into(),
            },
            pid: 0,
            uptime: environment.now - self.started_at,
            cluster_time: self.state.clock.convert_time(environment.now),
            thread_count: 2,
            memory_cap_bytes: 2 * self.pool_bytes,
            pool_bytes: self.pool_bytes,
            admission_bytes: self.state.get_admission_bytes(),
            // Executions without this one worker place their splits by affinity.
            max_peer_count: MAX_PEER_COUNT,
            has_input_cache: self.index != 2,
            was_reset: std::mem::take(&mut self.was_reset[coordinator]),
            status: self.measure_status(environment),
        };
        environment.get_connection(id).upstream.push_back(Upstream::Register(registration));
        self.connections[coordinator] = Some(id);
        self.state.add_connection(id);
    }

    fn apply_effects(&mut self, environment: &mut Environment) {
        for effect in self.state.take_effects() {
            match effect {
                Effect::Send(id, message) => environment.send_upstream(id, message),
                Effect::Cache(..) | Effect::ProbeSpillDisk => {}
                Effect::ProbePeers { connection, probe_id, peers, timeout } => {
                    let is_reached = |peer_id: &WorkerId| {
                        let (own, other) = (self.index, environment.worker_indexes[peer_id]);
                        let cuts = [
                            Fault::CutSender(own),
                            Fault::CutSender(other),
                            Fault::CutPeers(own.min(other), own.max(other)),
                            Fault::PauseWorker(other),
                            Fault::PowerOffWorker(other),
                            Fault::CrashWorker(other),
                        ];
                        own == other || !cuts.into_iter().any(|cut| environment.has_fault(cut))
                    };
                    let reached_ids =
                        Vec::from_iter(peers.iter().map(|peer| peer.worker_id).filter(is_reached));
                    let end_time = environment.now + timeout * u32::from(reached_ids.len() < peers.len());
                    self.probe_answers.push((
                        end_time,
                        connection,
                        WorkerMessage::PeersProbed { probe_id, reached_ids },
                    ));
                }
                Effect::RenewNodeId(node_id) => panic!("only one live worker has node id {node_id}"),
                Effect::Close(id) => {
                    let connection = environment.get_connection(id);
                    connection.upstream.push_back(Upstream::Close);
                    self.connections[connection.coordinator] = None;
                }
                Effect::Start { connection, start, minimum_bytes } => {
                    let inherited = start.checkpoint_id.map(|id| self.inherit_outputs(id, environment));
                    let execution = Execution::new(
                        connection,
                        start,
                        minimum_bytes,
                        (self.worker_id, self.index),
                        inherited,
                    );
                    assert!(self.executions.insert(execution.start.execution_id, execution).is_none());
                }
                Effect::Command(execution_id, command) => {
                    let execution =
                        self.executions.get_mut(&execution_id).expect("a command follows a start");
                    execution.handle_command(command, &environment.exchanges, &mut environment.random);
                }
                Effect::Retain(execution_id) => {
                    let execution =
                        self.executions.remove(&execution_id).expect("a running execution is retained");
                    self.checkpoints.insert(execution_id, execution.retain_outputs());
                }
                Effect::Drop(execution_id) => {
                    self.executions.remove(&execution_id);
                    self.checkpoints.remove(&execution_id);
                }
            }
        }
    }

    fn inherit_outputs(&self, execution_id: ExecutionId, environment: &mut Environment) -> Outputs {
        let mut outputs = self.checkpoints[&execution_id].clone();
        let lost = environment.exchanges.lost_outputs.get(&execution_id);
        for (stage, rows) in &mut outputs.spools {
            *rows = match environment.bug {
                Some(PlantedBug::InheritOutputsTwice) => rows.add(*rows),
                Some(PlantedBug::LoseInheritedOutputs) => Default::default(),
                Some(PlantedBug::AcceptFencedOutputs) => {
                    rows.add(lost.and_then(|lost| lost.spools.get(stage).copied()).unwrap_or_default())
                }
                _ => *rows,
            };
        }
        outputs
    }

    fn advance_executions(&mut self, environment: &mut Environment) {
        if self.executions.is_empty() {
            return;
        }
        if environment.has_fault(Fault::StallDisk(self.index)) {
            return;
        }
        let slowdowns = [0, 1, 2, 3].map(|resource| {
            if environment.has_fault(Fault::SlowResource { worker: self.index, resource }) {
                SLOWDOWN_FACTOR
            } else if resource == 0 && environment.has_fault(Fault::ShareCpu(self.index)) {
                5
            } else {
                1
            }
        });
        if environment.now >= self.next_sample_time {
            self.next_sample_time = environment.now + Duration::from_secs(1);
            let speeds = slowdowns
                .map(|slowdown| Some(Speed { rate: FULL_RATE / f64::from(slowdown), is_saturated: true }));
            self.connections
                .iter()
                .flatten()
                .for_each(|id| environment.send_upstream(*id, WorkerMessage::Speeds(speeds)));
        }
        let slowdown = slowdowns.into_iter().max().unwrap();
        if !environment.random.random_ratio(1, slowdown) {
            return;
        }
        let find_cut = |fault: &Fault| match *fault {
            Fault::CutPeers(first, second) if (first == self.index) != (second == self.index) => {
                Some((*fault, first + second - self.index))
            }
            _ => None,
        };
        // Two workers' probes are further apart than an attempt waits for reports.
        let probe_delay = CUT_DETECTION_DURATION * (1 + self.index as u32 % 3);
        let cuts: Vec<_> = environment.faults.keys().filter_map(find_cut).collect();
        for (execution_id, execution) in &mut self.executions {
            let statement = environment.statements[&execution.list_members()[0]];
            execution.metrics.memory_bytes = statement.estimated_memory_bytes.min(self.pool_bytes);
            if execution.is_suspended && execution.metrics.cpu_microseconds == 0 && !execution.has_tasks() {
                continue;
            }
            if let Some(resource) = statement.resource
                && let Some((start_time, _)) =
                    environment.faults.get(&Fault::HangStorage(self.index, resource))
            {
                let age = environment.now - *start_time;
                // The status that lists the outage precedes the failure.
                if age > HANG_DETECTION_DURATION + TICK_INTERVAL {
                    let error = error!(Io, "the storage does not respond").with_failure_after(
                        resource,
                        Cause::Unresponsive,
                        age,
                    );
                    let event =
                        WorkerMessage::Event(*execution_id, StageEvent::Failed { error, stage: None });
                    environment.send_upstream(execution.connection, event);
                }
                continue;
            }
            if environment.has_fault(Fault::SilenceConnections(self.index))
                && u128::from(execution.metrics.cpu_microseconds) >= probe_delay.as_micros()
                && let Some(peer) = execution.start.peers.iter().find(|peer| peer.worker_id != self.worker_id)
            {
                let error = error!(ConnectionFailure, "no reply to a probe")
                    .with_failure(Resource::Peer(peer.worker_id), Cause::Unresponsive);
                let event = WorkerMessage::Event(*execution_id, StageEvent::Failed { error, stage: None });
                environment.send_upstream(execution.connection, event);
                continue;
            }
            if execution.partition == 0
                && u128::from(execution.metrics.cpu_microseconds) < statement.straggling_duration.as_micros()
            {
                execution.metrics.cpu_microseconds += STEP_DURATION.as_micros() as u64;
                continue;
            }
            let mut statements = execution.list_members().into_iter().map(|id| environment.statements[&id]);
            let used_duration = Duration::from_micros(execution.metrics.cpu_microseconds);
            if statements.any(|statement| used_duration < statement.computing_duration) {
                execution.metrics.cpu_microseconds += STEP_DURATION.as_micros() as u64;
                continue;
            }
            let mut peer_ids = execution.start.peers.iter().map(|peer| peer.worker_id);
            let receiver_id = peer_ids.find(|peer_id| *peer_id != self.worker_id);
            let sender_cut = Some(Fault::CutSender(self.index)).filter(|cut| environment.has_fault(*cut));
            let cut = cuts.iter().find_map(|&(cut, peer_index)| {
                let mut peer_ids = execution.start.peers.iter().map(|peer| peer.worker_id);
                Some((cut, peer_ids.find(|peer_id| environment.worker_indexes[peer_id] == peer_index)?))
            });
            let events = if !environment.random.random_bool(0.5) {
                Vec::new()
            } else if let Some((cut, peer)) = cut.or(sender_cut.zip(receiver_id)) {
                let failure = StageEvent::Failed {
                    error: error!(ConnectionFailure, "no reply")
                        .with_failure(Resource::Peer(peer), Cause::Failed),
                    stage: None,
                };
                let is_noticed = environment.has_lasted(cut, CUT_DETECTION_DURATION)
                    && environment.now >= self.next_cut_report_time;
                if is_noticed {
                    self.next_cut_report_time = environment.now + CUT_DETECTION_DURATION;
                }
                Vec::from_iter(is_noticed.then_some(failure))
            } else if environment.has_fault(Fault::FillDisk(self.index)) {
                vec![StageEvent::Failed { error: error!(DiskFull, "the disk is full"), stage: None }]
            } else if environment.has_fault(Fault::ShrinkSpillQuota(self.index)) {
                let error = error!(QuotaExceeded, "the spill quota is exceeded")
                    .with_failure(Resource::SpillDisk, Cause::QuotaExceeded);
                vec![StageEvent::Failed { error, stage: None }]
            } else if environment.has_fault(Fault::UnmountTables(self.index)) {
                let error = error!(SourceChanged, "the file was removed")
                    .with_failure(Resource::Location(LocationId(0)), Cause::Changed);
                vec![StageEvent::Failed { error, stage: None }]
            } else if execution.partition == 0 && environment.has_fault(Fault::MountStoreReadOnly(self.index))
            {
                let error =
                    error!(Io, "the file system is read-only").with_failure(Resource::Store, Cause::Failed);
                vec![StageEvent::Failed { error, stage: None }]
            } else if environment.has_fault(Fault::FailStorage { worker: self.index, is_denied: true }) {
                vec![StageEvent::Failed {
                    error: error!(PermissionDenied, "access is denied")
                        .with_failure(Resource::Location(LocationId(0)), Cause::Denied),
                    stage: None,
                }]
            } else if environment.has_fault(Fault::FailStorage { worker: self.index, is_denied: false }) {
                vec![StageEvent::Failed {
                    error: error!(Io, "the request timed out")
                        .with_failure(Resource::Location(LocationId(0)), Cause::Failed),
                    stage: None,
                }]
            } else if let stage @ Some(_) =
                execution.find_merge_stage().filter(|_| environment.has_fault(Fault::FailMerges))
            {
                let error = error!(Io, "the write failed").with_failure(Resource::Store, Cause::Failed);
                vec![StageEvent::Failed { error, stage }]
            } else if environment.has_fault(Fault::StoreOutage) && environment.random.random_bool(0.02) {
                vec![StageEvent::Failed {
                    error: error!(Io, "the store is down").with_failure(Resource::Store, Cause::Failed),
                    stage: None,
                }]
            } else {
                execution.advance(&mut environment.exchanges, &mut environment.random)
            };
            for event in events {
                let message = match event {
                    StageEvent::RangeClaimed(claim) => {
                        WorkerMessage::ClaimRanges(vec![(*execution_id, claim)])
                    }
                    event => WorkerMessage::Event(*execution_id, event),
                };
                environment.send_upstream(execution.connection, message);
            }
        }
    }
}
