//! The worker's side of the control protocol: leases, slots and the lifetime of executions. It does no I/O.
//!
//! Invariant: every execution belongs to a connection whose lease holds, so a lost coordinator leaves nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use plimsoll_protocol::bucket_map::NodeId;
use plimsoll_protocol::cache::piece::CacheCommand;
use plimsoll_protocol::clock::ClusterClock;
use plimsoll_protocol::control::{
    ConnectionId, CoordinatorMessage, ExecutionStart, GRACE_TICK_COUNT, LEASE_TICK_COUNT, WorkerMessage,
    WorkerStatus,
};
use plimsoll_protocol::error;
use plimsoll_protocol::execution::{ExecutionId, ExecutionMetrics, Peer, StageCommand, StageEvent};
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_spill::DISK_OUTAGE_TIMEOUT;

use super::slots::Slots;

#[derive(Debug)]
pub enum Effect {
    RenewNodeId(NodeId),
    Cache(ConnectionId, CacheCommand),
    Send(ConnectionId, WorkerMessage),
    Close(ConnectionId),
    Start {
        connection: ConnectionId,
        start: ExecutionStart,
        minimum_bytes: u64,
    },
    Command(ExecutionId, StageCommand),
    /// End the running execution, but keep its outputs.
    Retain(ExecutionId),
    /// Drop the execution or its retained outputs, if it has started.
    Drop(ExecutionId),
    ProbePeers {
        connection: ConnectionId,
        probe_id: u64,
        peers: Vec<Peer>,
        timeout: Duration,
    },
    ProbeSpillDisk,
}

/// The ticks since a connection's last input, and since its last heartbeat.
#[derive(Clone, Copy, Default)]
struct Lease {
    silent_tick_count: u32,
    heartbeat_age: u32,
    silence_timeout: Duration,
}

pub struct ControlState {
    pub clock: ClusterClock,
    slots: Slots,
    status: WorkerStatus,
    leases: BTreeMap<ConnectionId, Lease>,
    /// The ended executions whose outputs are retained.
    checkpoints: BTreeMap<ExecutionId, ConnectionId>,
    effects: Vec<Effect>,
}

impl ControlState {
    pub fn new(pool_bytes: u64) -> Self {
        Self {
            clock: ClusterClock::default(),
            slots: Slots::new(pool_bytes),
            status: WorkerStatus::default(),
            leases: BTreeMap::new(),
            checkpoints: BTreeMap::new(),
            effects: Vec::new(),
        }
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }

    pub fn get_admission_bytes(&self) -> u64 {
        self.slots.get_limit_bytes()
    }

    /// Returns whether no execution is requested, running or retained.
    pub fn is_idle(&self) -> bool {
        self.slots.list_slots().next().is_none() && self.checkpoints.is_empty()
    }

    /// Returns the longest time for which a coordinator would wait for a silent worker.
    pub fn get_silence_timeout(&self) -> Duration {
        self.leases.values().map(|lease| lease.silence_timeout).max().unwrap_or_default()
    }

    pub fn add_connection(&mut self, connection: ConnectionId) {
        self.leases.insert(connection, Lease::default());
    }

    /// Closes the connection, and drops its executions.
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if self.leases.remove(&connection).is_some() {
            self.effects.push(Effect::Close(connection));
            let slots = self.slots.list_slots().filter(|slot| slot.connection == connection);
            let checkpoints = self.checkpoints.iter().filter(|(_, owner)| **owner == connection);
            let execution_ids =
                slots.map(|slot| slot.request.execution_id).chain(checkpoints.map(|(id, _)| *id));
            for execution_id in Vec::from_iter(execution_ids) {
                self.drop_execution(execution_id);
            }
            self.update_slots();
        }
    }

    /// Tells every coordinator that the process is about to abort.
    pub fn report_abort(&mut self, execution_id: Option<ExecutionId>) {
        let build_effect = |&connection| Effect::Send(connection, WorkerMessage::Aborting(execution_id));
        self.effects.extend(self.leases.keys().map(build_effect));
    }

    pub fn has_connection(&self) -> bool {
        !self.leases.is_empty()
    }

    /// Records that a part of a long message has arrived.
    pub fn handle_progress(&mut self, connection: ConnectionId) {
        self.leases.entry(connection).and_modify(|lease| lease.silent_tick_count = 0);
    }

    /// `now` is the time on any monotonic clock.
    pub fn handle_message(&mut self, connection: ConnectionId, message: CoordinatorMessage, now: Duration) {
        let Some(lease) = self.leases.get_mut(&connection) else { return };
        lease.silent_tick_count = 0;
        match message {
            CoordinatorMessage::Heartbeat { cluster_time, silence_timeout } => {
                (lease.heartbeat_age, lease.silence_timeout) = (0, silence_timeout);
                self.clock.observe_time(cluster_time, now);
                let (cluster_time, status) = (self.clock.convert_time(now), self.status.clone());
                let heartbeat = WorkerMessage::Heartbeat { cluster_time, status };
                return self.effects.push(Effect::Send(connection, heartbeat));
            }
            CoordinatorMessage::Command(id, command @ StageCommand::SetPriority(priority)) => {
                self.slots.update_slot(id, |slot| slot.priority = priority);
                self.effects.push(Effect::Command(id, command));
            }
            CoordinatorMessage::Command(id, command) => {
                return self.effects.push(Effect::Command(id, command));
            }
            CoordinatorMessage::AssignRanges(assignments) => {
                let build_effect =
                    |(id, assignment)| Effect::Command(id, StageCommand::AssignRange(assignment));
                return self.effects.extend(assignments.into_iter().map(build_effect));
            }
            CoordinatorMessage::SetOccupying(id, value) => {
                self.slots.update_slot(id, |slot| slot.is_occupying = value)
            }
            CoordinatorMessage::RenewNodeId(node_id) => self.effects.push(Effect::RenewNodeId(node_id)),
            CoordinatorMessage::Cache(command) => self.effects.push(Effect::Cache(connection, command)),
            CoordinatorMessage::ProbePeers { probe_id, peers, timeout } => {
                self.effects.push(Effect::ProbePeers { connection, probe_id, peers, timeout })
            }
            CoordinatorMessage::ProbeSpillDisk => self.effects.push(Effect::ProbeSpillDisk),
            CoordinatorMessage::Request(request) => self.slots.add_request(connection, request),
            CoordinatorMessage::Yield(id) => self.slots.yield_grant(id),
            CoordinatorMessage::Release(id) => self.drop_execution(id),
            CoordinatorMessage::Retain(id) => {
                if self.slots.remove_slot(id).is_some_and(|slot| slot.is_running()) {
                    self.checkpoints.insert(id, connection);
                    self.effects.push(Effect::Retain(id));
                }
            }
            CoordinatorMessage::Start(ExecutionStart { checkpoint_id: Some(id), .. })
                if !self.checkpoints.contains_key(&id) =>
            {
                self.remove_connection(connection)
            }
            CoordinatorMessage::Start(start) => match self.slots.start_execution(start.execution_id) {
                Some(minimum_bytes) => self.effects.push(Effect::Start { connection, start, minimum_bytes }),
                None => self.remove_connection(connection),
            },
        }
        self.update_slots();
    }

    /// Updates the execution's claim, and passes the metrics on to its coordinator.
    pub fn handle_metrics(&mut self, execution_id: ExecutionId, metrics: ExecutionMetrics) {
        self.slots.update_slot(execution_id, |slot| {
            slot.request.minimum_bytes -=
                metrics.released_minimum_bytes - slot.metrics.released_minimum_bytes;
            slot.metrics = metrics;
            self.effects.push(Effect::Send(slot.connection, WorkerMessage::Metrics(execution_id, metrics)));
        });
        self.update_slots();
    }

    pub fn handle_tick(&mut self, status: WorkerStatus) {
        for (connection, lease @ Lease { silent_tick_count, heartbeat_age, .. }) in self.leases.clone() {
            self.leases.insert(
                connection,
                Lease { silent_tick_count: silent_tick_count + 1, heartbeat_age: heartbeat_age + 1, ..lease },
            );
            if silent_tick_count == LEASE_TICK_COUNT {
                self.remove_connection(connection);
            } else if silent_tick_count == 0 && heartbeat_age > 0 {
                self.effects.push(Effect::Send(connection, WorkerMessage::Receiving));
            }
        }
        self.set_status(status);
        self.effects.extend(self.slots.advance_tick());
        // Any execution may be waiting for the spill disk, or for memory that a hung write holds.
        let has_disk_outage = self.status.outages.contains(&Resource::SpillDisk);
        for slot in self.slots.list_slots().filter(|slot| has_disk_outage && slot.is_running()) {
            let error = error!(SpillFailure, "a worker's spill disk does not respond").with_failure_after(
                Resource::SpillDisk,
                Cause::Unresponsive,
                DISK_OUTAGE_TIMEOUT,
            );
            let event =
                WorkerMessage::Event(slot.request.execution_id, StageEvent::Failed { error, stage: None });
            self.effects.push(Effect::Send(slot.connection, event));
        }
        self.update_slots();
    }

    /// Sets the status that heartbeats carry, and reports it at once if a flag has changed.
    pub fn set_status(&mut self, mut status: WorkerStatus) {
        status.is_occupied = self.slots.list_slots().any(|slot| slot.is_occupying);
        let previous = std::mem::replace(&mut self.status, status);
        let get_flags = |status: &WorkerStatus| (status.is_draining, status.is_occupied);
        if get_flags(&previous) != get_flags(&self.status) || previous.outages != self.status.outages {
            let build_effect =
                |&connection| Effect::Send(connection, WorkerMessage::Status(self.status.clone()));
            self.effects.extend(self.leases.keys().map(build_effect));
        }
    }

    fn drop_execution(&mut self, execution_id: ExecutionId) {
        self.slots.remove_slot(execution_id);
        self.checkpoints.remove(&execution_id);
        self.effects.push(Effect::Drop(execution_id));
    }

    fn update_slots(&mut self) {
        self.set_status(self.status.clone());
        let is_silent = |connection| self.leases[&connection].silent_tick_count > GRACE_TICK_COUNT;
        self.effects.extend(self.slots.decide_grants(is_silent));
    }
}
