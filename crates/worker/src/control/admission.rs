//! The worker's decision on which attempts may run. It does no I/O.
//!
//! Requests are served in ticket order, so freed capacity goes to the oldest. A grant is tentative until its
//! attempt starts, and is recalled if an older request needs its capacity. Every worker orders tickets alike,
//! so the oldest request in the cluster is eventually granted everywhere, whichever coordinator sent it.
//!
//! Invariant: the granted and running attempts fit in the shared capacity, apart from the short queries that
//! fit in their reserve. A short query that fits in the reserve also passes older requests that must wait.

use std::collections::BTreeMap;

use plimsoll_protocol::control::{AdmissionRequest, ConnectionId, WorkerMessage};
use plimsoll_protocol::execution::{AttemptId, QueryClass};

/// Minimums share this fraction of the pool, which leaves the rest for borrowing and scratch.
const SHARED_DIVISOR: u64 = 2;
/// Short queries have this fraction of the pool in addition.
const SHORT_RESERVE_DIVISOR: u64 = 16;
/// An attempt counts as at least this fraction of the shared capacity, which bounds the number of attempts.
const MAX_SHARED_ATTEMPT_COUNT: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum GrantState {
    Waiting,
    Granted,
    Recalled,
    Running,
}

struct Entry {
    connection: ConnectionId,
    request: AdmissionRequest,
    state: GrantState,
}

/// The capacity that a set of attempts leaves free.
#[derive(Clone, Copy)]
struct Capacity {
    shared_bytes: u64,
    short_reserve_bytes: u64,
    min_charge_bytes: u64,
}

impl Capacity {
    /// Subtracts `request` if it fits, from the reserve first.
    fn try_take(&mut self, request: &AdmissionRequest) -> bool {
        let bytes = request.minimum_bytes.max(self.min_charge_bytes);
        let reserve_bytes =
            if request.class == QueryClass::Short { bytes.min(self.short_reserve_bytes) } else { 0 };
        let Some(shared_bytes) = self.shared_bytes.checked_sub(bytes - reserve_bytes) else { return false };
        self.shared_bytes = shared_bytes;
        self.short_reserve_bytes -= reserve_bytes;
        true
    }
}

pub struct Admission {
    capacity: Capacity,
    /// An attempt is requested on one connection only, because losing a connection ends its attempts.
    entries: BTreeMap<AttemptId, Entry>,
}

impl Admission {
    pub fn new(pool_bytes: u64) -> Self {
        let shared_bytes = pool_bytes / SHARED_DIVISOR;
        let capacity = Capacity {
            shared_bytes,
            short_reserve_bytes: pool_bytes / SHORT_RESERVE_DIVISOR,
            min_charge_bytes: shared_bytes / MAX_SHARED_ATTEMPT_COUNT,
        };
        Self { capacity, entries: BTreeMap::new() }
    }

    /// Returns the largest minimum that can be granted.
    pub fn get_limit_bytes(&self) -> u64 {
        self.capacity.shared_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn list_attempts(&self, connection: ConnectionId) -> Vec<AttemptId> {
        let entries = self.entries.iter().filter(|(_, entry)| entry.connection == connection);
        entries.map(|(attempt_id, _)| *attempt_id).collect()
    }

    pub fn add_request(&mut self, connection: ConnectionId, request: AdmissionRequest) {
        self.entries.insert(request.attempt_id, Entry { connection, request, state: GrantState::Waiting });
    }

    pub fn yield_grant(&mut self, attempt_id: AttemptId) {
        self.entries.entry(attempt_id).and_modify(|entry| entry.state = GrantState::Waiting);
    }

    /// Makes a grant final and returns its minimum, or returns `None` if the attempt has no tentative grant.
    pub fn start_attempt(&mut self, attempt_id: AttemptId) -> Option<u64> {
        let entry = self.entries.get_mut(&attempt_id)?;
        matches!(entry.state, GrantState::Granted | GrantState::Recalled).then(|| {
            entry.state = GrantState::Running;
            entry.request.minimum_bytes
        })
    }

    pub fn remove_attempt(&mut self, attempt_id: AttemptId) {
        self.entries.remove(&attempt_id);
    }

    /// Grants and recalls as the present entries require, and returns the messages that say so.
    pub fn decide(&mut self) -> Vec<(ConnectionId, WorkerMessage)> {
        // `free` is what is really free. `planned` is what would be free if every recall had been answered.
        let (mut free, mut planned) = (self.capacity, self.capacity);
        let mut pending = Vec::new();
        for entry in self.entries.values_mut() {
            if entry.state != GrantState::Waiting {
                assert!(free.try_take(&entry.request), "granted attempts exceed the admission capacity");
            }
            match entry.state {
                GrantState::Running => _ = planned.try_take(&entry.request),
                _ => pending.push(entry),
            }
        }
        pending.sort_by_key(|entry| entry.request.ticket);

        let mut messages = Vec::new();
        for entry in pending {
            let attempt_id = entry.request.attempt_id;
            if !planned.try_take(&entry.request) {
                // No younger request may take the shared capacity that this one is waiting for.
                planned.shared_bytes = 0;
                if entry.state == GrantState::Granted {
                    entry.state = GrantState::Recalled;
                    messages.push((entry.connection, WorkerMessage::Recalled(attempt_id)));
                }
            } else if entry.state == GrantState::Waiting && free.try_take(&entry.request) {
                entry.state = GrantState::Granted;
                messages.push((entry.connection, WorkerMessage::Granted(attempt_id)));
            }
        }
        messages
    }
}
