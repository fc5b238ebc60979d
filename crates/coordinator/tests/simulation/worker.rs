//! A simulated worker process around the real [`ControlState`].

use std::collections::BTreeMap;
use std::time::Duration;

use plimsoll_protocol::control::{
    ConnectionId, DiskCounters, Registration, TICK_INTERVAL, WorkerMessage, WorkerStatus,
};
use plimsoll_protocol::error;
use plimsoll_protocol::execution::{AttemptId, Peer, StageEvent, WorkerId};
use plimsoll_worker::control::state::{ControlState, Effect};
use rand::Rng;

use crate::environment::{Environment, Fault, Upstream};
use crate::executor::Attempt;
use crate::world::STEP_DURATION;

pub const POOL_BYTES: u64 = 112 << 20;
/// How long the transport and the stall detector take to notice a fault.
const DETECTION_DURATION: Duration = Duration::from_secs(10);
const DISK_BYTES_PER_STEP: u64 = 4 << 20;
const SLOW_DISK_FACTOR: u32 = 200;

pub struct Worker {
    index: usize,
    worker_id: WorkerId,
    state: ControlState,
    /// By coordinator.
    connections: Vec<Option<ConnectionId>>,
    pub attempts: BTreeMap<AttemptId, Attempt>,
    next_tick_time: Duration,
    spill_disk: DiskCounters,
    /// Few attempts run at a time, so they notice a cut one after another.
    next_cut_report_time: Duration,
}

impl Worker {
    pub fn start(index: usize, environment: &mut Environment) -> Self {
        let worker_id = WorkerId(environment.random.random());
        environment.worker_indexes.insert(worker_id, index);
        Self {
            index,
            worker_id,
            state: ControlState::new(POOL_BYTES),
            connections: vec![None; environment.accepted.len()],
            attempts: BTreeMap::new(),
            next_tick_time: environment.now,
            spill_disk: DiskCounters::default(),
            next_cut_report_time: Duration::ZERO,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.state.is_idle() && self.attempts.is_empty()
    }

    pub fn close_connections(&self, environment: &mut Environment) {
        for id in self.connections.iter().flatten() {
            environment.get_connection(*id).upstream.push_back(Upstream::Close);
        }
    }

    pub fn advance(&mut self, environment: &mut Environment) {
        // Timers run before sockets are read, which is the worse order after a pause.
        if environment.now >= self.next_tick_time {
            self.next_tick_time = environment.now + TICK_INTERVAL;
            self.state.handle_tick(self.measure_status(environment));
            self.apply_effects(environment);
        }
        for coordinator in 0..self.connections.len() {
            if self.connections[coordinator].is_none() && environment.random.random_bool(0.2) {
                self.register(coordinator, environment);
            }
            while let Some(id) = self.connections[coordinator]
                && let Some(message) = environment.receive_downstream(id)
            {
                match message {
                    Some(message) => self.state.handle_message(id, message),
                    None => self.state.remove_connection(id),
                }
                self.apply_effects(environment);
            }
        }
        self.advance_attempts(environment);
        let running_bytes: u64 = self.attempts.values().map(|attempt| attempt.minimum_bytes).sum();
        assert!(running_bytes <= POOL_BYTES / 16 * 9, "the minimums on a worker total {running_bytes} bytes");
    }

    fn measure_status(&self, environment: &Environment) -> WorkerStatus {
        WorkerStatus {
            is_draining: environment.has_fault(Fault::DrainWorker(self.index)),
            is_disk_stalled: environment.has_lasted(Fault::StallDisk(self.index), DETECTION_DURATION),
            spill_disk: self.spill_disk,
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
            thread_count: 2,
            memory_cap_bytes: 2 * POOL_BYTES,
            pool_bytes: POOL_BYTES,
            admission_bytes: self.state.get_admission_bytes(),
            // Attempts without this one worker place their splits by affinity.
            has_input_cache: self.index != 2,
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
                Effect::Close(id) => {
                    let connection = environment.get_connection(id);
                    connection.upstream.push_back(Upstream::Close);
                    self.connections[connection.coordinator] = None;
                }
                Effect::Start { connection, start, minimum_bytes } => {
                    let attempt = Attempt::new(connection, start, minimum_bytes, self.worker_id);
                    assert!(self.attempts.insert(attempt.start.attempt_id, attempt).is_none());
                }
                Effect::Command(attempt_id, command) => {
                    let attempt = self.attempts.get_mut(&attempt_id).expect("a command follows a start");
                    attempt.handle_command(command, &environment.exchanges, &mut environment.random);
                }
                Effect::Drop(attempt_id) => _ = self.attempts.remove(&attempt_id),
            }
        }
    }

    fn advance_attempts(&mut self, environment: &mut Environment) {
        if self.attempts.is_empty() {
            return;
        }
        self.spill_disk.busy_duration += STEP_DURATION;
        if environment.has_fault(Fault::StallDisk(self.index)) {
            return;
        }
        let slowdown = if environment.has_fault(Fault::SlowDisk(self.index)) { SLOW_DISK_FACTOR } else { 1 };
        self.spill_disk.byte_count += DISK_BYTES_PER_STEP / u64::from(slowdown);
        if !environment.random.random_ratio(1, slowdown) {
            return;
        }
        let find_cut = |fault: &Fault| match *fault {
            Fault::CutPeers(first, second) if (first == self.index) != (second == self.index) => {
                Some((*fault, first + second - self.index))
            }
            _ => None,
        };
        let cuts: Vec<_> = environment.faults.keys().filter_map(find_cut).collect();
        for (attempt_id, attempt) in &mut self.attempts {
            let cut = cuts.iter().find_map(|&(cut, peer_index)| {
                let mut peer_ids = attempt.start.peers.iter().map(|peer| peer.worker_id);
                Some((cut, peer_ids.find(|peer_id| environment.worker_indexes[peer_id] == peer_index)?))
            });
            let events = if !environment.random.random_bool(0.5) {
                Vec::new()
            } else if let Some((cut, peer)) = cut {
                let failure =
                    StageEvent::Failed { error: error!(ConnectionFailure, "no reply"), peer: Some(peer) };
                let is_noticed = environment.has_lasted(cut, DETECTION_DURATION)
                    && environment.now >= self.next_cut_report_time;
                if is_noticed {
                    self.next_cut_report_time = environment.now + DETECTION_DURATION;
                }
                Vec::from_iter(is_noticed.then_some(failure))
            } else if environment.has_fault(Fault::FillDisk(self.index)) {
                vec![StageEvent::Failed { error: error!(DiskFull, "the disk is full"), peer: None }]
            } else if environment.has_fault(Fault::StoreOutage) && environment.random.random_bool(0.02) {
                vec![StageEvent::Failed { error: error!(Io, "the store is down"), peer: None }]
            } else {
                attempt.advance(&mut environment.exchanges, &mut environment.random)
            };
            for event in events {
                environment.send_upstream(attempt.connection, WorkerMessage::Event(*attempt_id, event));
            }
        }
    }
}
