//! Finds an execution that keeps a few workers busy and leaves the rest idle, as a join on one hot key does.
//!
//! Those workers become *occupied*, and new executions of all coordinators leave them out. Meanwhile the execution
//! ranks last, so that it delays neither those nor the ones that already share its workers.

use plimsoll_protocol::control::{ConnectionId, CoordinatorMessage};
use plimsoll_protocol::execution::{ExecutionMetrics, Priority, QueryClass, StageCommand};

use super::query::{Phase, Query};
use super::{Effect, Scheduler};

const WINDOW_TICK_COUNT: u32 = 4;
/// A partition is busy if it uses this much CPU time in a window, and idle with `1 / IDLE_DIVISOR` of the busiest's.
const BUSY_CPU_MICROSECONDS: u64 = 400_000;
const IDLE_DIVISOR: u64 = 8;
/// If more than this fraction of the workers are busy, rounded, the execution only has an uneven end.
const MAX_OCCUPIED_DIVISOR: usize = 4;

#[derive(Default)]
pub struct StragglerMonitor {
    tick_count: u32,
    /// By partition, at the start of the window.
    cpu_microseconds: Vec<u64>,
    occupied: Vec<ConnectionId>,
}

impl StragglerMonitor {
    pub fn is_occupying(&self) -> bool {
        !self.occupied.is_empty()
    }

    /// At the end of each window, returns the CPU microseconds of each partition in it.
    fn advance_tick(&mut self, metrics: &[ExecutionMetrics]) -> Option<Vec<u64>> {
        self.tick_count += 1;
        self.cpu_microseconds.resize(metrics.len(), 0);
        let totals = metrics.iter().map(|metrics| metrics.cpu_microseconds).zip(&mut self.cpu_microseconds);
        (self.tick_count.is_multiple_of(WINDOW_TICK_COUNT))
            .then(|| totals.map(|(total, previous)| total - std::mem::replace(previous, total)).collect())
    }
}

impl Query {
    /// Returns the effect that gives the workers the running execution's present priority.
    pub(super) fn build_priority_update(&self) -> Option<Effect> {
        let (Phase::Running(execution), Some(placement)) = (&self.phase, &self.placement) else {
            return None;
        };
        let priority = match execution.stragglers.occupied.is_empty() {
            // A suspect must compute to be cleared, and other suspects wait for that.
            true if placement.is_suspect => Priority { deadline: 0, ..self.get_priority()? },
            true => self.get_priority()?,
            false => Priority { class: QueryClass::Long, deadline: u64::MAX },
        };
        let message =
            CoordinatorMessage::Command(placement.execution_id, StageCommand::SetPriority(priority));
        Some(Effect::Send(placement.connections.clone(), message))
    }
}

impl Scheduler {
    pub(super) fn detect_stragglers(&mut self) {
        let usable = std::cell::LazyCell::new(|| self.membership.list_usable());
        for query in self.queries.values_mut() {
            let (Phase::Running(execution), Some(placement)) = (&mut query.phase, &query.placement) else {
                continue;
            };
            let Some(cpu_microseconds) = execution.stragglers.advance_tick(&execution.metrics) else {
                continue;
            };
            let most = cpu_microseconds.iter().copied().max().unwrap_or(0);
            let partitions = placement.connections.iter().zip(cpu_microseconds);
            let active =
                partitions.filter(|(_, used)| *used > most.max(BUSY_CPU_MICROSECONDS) / IDLE_DIVISOR);
            let active = Vec::from_iter(active.map(|(connection, _)| *connection));

            let occupied = &mut execution.stragglers.occupied;
            let is_occupying = match occupied.is_empty() {
                true => {
                    most >= BUSY_CPU_MICROSECONDS && active.len() <= (usable.len() + 2) / MAX_OCCUPIED_DIVISOR
                }
                // If new executions use an occupied worker after all, they would starve this one.
                false => {
                    !active.is_empty()
                        && active.iter().all(|worker| occupied.contains(worker))
                        && occupied.iter().all(|worker| usable.binary_search(worker).is_err())
                }
            };
            if is_occupying == occupied.is_empty() {
                let changed = if is_occupying { active.clone() } else { occupied.clone() };
                *occupied = if is_occupying { active } else { Vec::new() };
                let message = CoordinatorMessage::SetOccupying(placement.execution_id, is_occupying);
                self.effects.push(Effect::Send(changed, message));
                self.effects.extend(query.build_priority_update());
            }
        }
    }
}
