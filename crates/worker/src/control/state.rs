//! The worker's side of the control protocol: leases, admission and the lifetime of attempts. It does no I/O.
//!
//! Invariant: every attempt belongs to a connection whose lease holds, so a lost coordinator leaves nothing.

use std::collections::BTreeMap;

use plimsoll_protocol::control::{
    AttemptStart, ConnectionId, CoordinatorMessage, LEASE_TICK_COUNT, WorkerMessage, WorkerStatus,
};
use plimsoll_protocol::error;
use plimsoll_protocol::execution::{AttemptId, StageCommand, StageEvent};

use super::admission::Admission;

#[derive(Debug)]
pub enum Effect {
    Send(ConnectionId, WorkerMessage),
    Close(ConnectionId),
    Start {
        connection: ConnectionId,
        start: AttemptStart,
        minimum_bytes: u64,
    },
    Command(AttemptId, StageCommand),
    /// Drop the attempt, if it has started.
    Drop(AttemptId),
}

pub struct ControlState {
    admission: Admission,
    /// The ticks since each connection's last message.
    silent_tick_counts: BTreeMap<ConnectionId, u32>,
    effects: Vec<Effect>,
}

impl ControlState {
    pub fn new(pool_bytes: u64) -> Self {
        Self {
            admission: Admission::new(pool_bytes),
            silent_tick_counts: BTreeMap::new(),
            effects: Vec::new(),
        }
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }

    pub fn get_admission_bytes(&self) -> u64 {
        self.admission.get_limit_bytes()
    }

    /// Returns whether no attempt is requested or running.
    pub fn is_idle(&self) -> bool {
        self.admission.is_empty()
    }

    pub fn add_connection(&mut self, connection: ConnectionId) {
        self.silent_tick_counts.insert(connection, 0);
    }

    /// Closes the connection, and drops its attempts.
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if self.silent_tick_counts.remove(&connection).is_some() {
            self.effects.push(Effect::Close(connection));
            self.admission.list_attempts(connection).into_iter().for_each(|id| self.drop_attempt(id));
            self.decide_admission();
        }
    }

    pub fn handle_message(&mut self, connection: ConnectionId, message: CoordinatorMessage) {
        let Some(silent_tick_count) = self.silent_tick_counts.get_mut(&connection) else { return };
        *silent_tick_count = 0;
        match message {
            CoordinatorMessage::Heartbeat => return,
            CoordinatorMessage::Command(id, command) => {
                return self.effects.push(Effect::Command(id, command));
            }
            CoordinatorMessage::Request(request) => self.admission.add_request(connection, request),
            CoordinatorMessage::Yield(attempt_id) => self.admission.yield_grant(attempt_id),
            CoordinatorMessage::Release(attempt_id) => self.drop_attempt(attempt_id),
            CoordinatorMessage::Start(start) => match self.admission.start_attempt(start.attempt_id) {
                Some(minimum_bytes) => self.effects.push(Effect::Start { connection, start, minimum_bytes }),
                None => self.remove_connection(connection),
            },
        }
        self.decide_admission();
    }

    pub fn handle_tick(&mut self, status: WorkerStatus) {
        for (connection, silent_tick_count) in self.silent_tick_counts.clone() {
            self.silent_tick_counts.insert(connection, silent_tick_count + 1);
            if silent_tick_count == LEASE_TICK_COUNT {
                self.remove_connection(connection);
            }
        }
        self.report_status(status);
    }

    /// Sends a heartbeat. If a disk is stalled, every attempt is reported as failed: any of them may
    /// be waiting for the disk, or for memory that a stalled write holds.
    pub fn report_status(&mut self, status: WorkerStatus) {
        for &connection in self.silent_tick_counts.keys() {
            self.effects.push(Effect::Send(connection, WorkerMessage::Heartbeat(status)));
            if status.is_disk_stalled {
                for attempt_id in self.admission.list_attempts(connection) {
                    let error = error!(
                        SpillFailure,
                        "a worker's spill disk, store or table storage does not respond"
                    );
                    let event = StageEvent::Failed { error, peer: None };
                    self.effects.push(Effect::Send(connection, WorkerMessage::Event(attempt_id, event)));
                }
            }
        }
    }

    fn drop_attempt(&mut self, attempt_id: AttemptId) {
        self.admission.remove_attempt(attempt_id);
        self.effects.push(Effect::Drop(attempt_id));
    }

    fn decide_admission(&mut self) {
        let messages = self.admission.decide().into_iter();
        self.effects.extend(messages.map(|(connection, message)| Effect::Send(connection, message)));
    }
}
