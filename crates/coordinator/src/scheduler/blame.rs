//! Decides whether the loss of a worker counts against the queries that it interrupts.
//!
//! Only the worker's own report blames a query: it names the execution in whose task the process aborts. A loss without
//! that evidence is a fault like any other, of which a query survives [many](super::retry::MAX_FAULT_COUNT).

use std::time::Duration;

use plimsoll_protocol::control::ConnectionId;
use plimsoll_protocol::execution::ExecutionId;

use super::Scheduler;
use super::membership::Member;
use super::retry::Symptom;

/// Returns what the loss of `member` means for `execution_id`, if that worker has reported an abort in `suspect_id`.
pub fn classify_loss(member: &Member, execution_id: ExecutionId, suspect_id: Option<ExecutionId>) -> Symptom {
    match suspect_id {
        Some(suspect_id) if suspect_id == execution_id => Symptom::Abort,
        Some(_) => Symptom::ForeignAbort,
        None if member.registration.status.is_draining => Symptom::Drain,
        None => Symptom::Unreachable,
    }
}

impl Scheduler {
    pub(super) fn handle_abort(
        &mut self,
        connection: ConnectionId,
        suspect_id: Option<ExecutionId>,
        now: Duration,
    ) {
        let reason = if suspect_id.is_some() { "it aborted in a task of a query" } else { "it aborted" };
        self.disconnect_worker(connection, reason, suspect_id, now);
    }
}
