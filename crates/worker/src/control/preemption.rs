//! Chooses the running executions that must stop for another. Their queries are queued again.
//!
//! - An overdue restart preempts the executions whose minimums do not fit beside its own, the latest first. A
//!   preempted query is no longer a restart, so it preempts no other.
//! - A starved execution or small request preempts *underestimated* executions: those that have overrun the priority
//!   with which they were admitted. A preempted query is admitted again with a lower one.

use plimsoll_protocol::control::{GRACE_TICK_COUNT, Precedence};
use plimsoll_protocol::execution::{ExecutionId, FULL_SPILL_INDEX_SHARE, Priority, QueryClass};

use super::slots::{Slot, Slots, include_scratch};
use crate::scheduler::MAX_SHORT_CPU_TIME;

impl Slot {
    /// Anticipates the demotion of a short query, which needs more CPU time than it may get among many like it.
    fn get_effective_priority(&self) -> Priority {
        let has_overrun = u128::from(self.metrics.cpu_microseconds) > MAX_SHORT_CPU_TIME.as_micros();
        let min_class = if has_overrun { QueryClass::Medium } else { QueryClass::Short };
        Priority { class: self.priority.class.max(min_class), ..self.priority }
    }

    fn is_underestimated(&self) -> bool {
        self.get_effective_priority() > self.request.priority
    }
}

impl Slots {
    fn iterate_preemptible(&self) -> impl Iterator<Item = &Slot> {
        self.list_slots().filter(|slot| slot.is_running() && !slot.is_preempted)
    }

    /// Returns the executions that do not fit beside the overdue restarts.
    pub(super) fn list_displaced(&self) -> Vec<ExecutionId> {
        let mut overdue = Vec::from_iter(
            self.list_slots().filter(|slot| slot.get_precedence() == Precedence::OverdueRestart),
        );
        if overdue.is_empty() {
            return Vec::new();
        }
        overdue.sort_by_key(|slot| slot.get_rank());
        let mut capacity = self.capacity;
        let fitting = overdue
            .iter()
            .take_while(|slot| capacity.try_take(&include_scratch(&slot.request, self.pool_bytes)));
        let needed_share = fitting.map(|slot| slot.request.spill_index_share).max().unwrap_or(0);
        let mut index_share = needed_share;
        let mut running = Vec::from_iter(self.iterate_preemptible());
        running.sort_by_key(|slot| (slot.request.precedence == Precedence::Normal, slot.start_index));
        running.retain(|slot| {
            index_share += slot.get_spill_index_share();
            let fills_index =
                needed_share.min(slot.get_spill_index_share()) > 0 && index_share > FULL_SPILL_INDEX_SHARE;
            fills_index || !capacity.try_take(&slot.request)
        });
        running.into_iter().map(|slot| slot.request.execution_id).collect()
    }

    /// Returns the underestimated executions that hold what a starved slot needs: the capacity for small requests, or
    /// a thread with its scratch.
    pub(super) fn list_starving_others(&self) -> Vec<ExecutionId> {
        let starved = self.list_slots().filter(|slot| slot.starved_tick_count >= GRACE_TICK_COUNT);
        let mut candidates =
            Vec::from_iter(self.iterate_preemptible().filter(|slot| slot.is_underestimated()));
        candidates.sort_by_key(|slot| slot.metrics.cpu_microseconds);
        let mut victims = Vec::new();
        if starved.clone().any(|slot| !slot.is_running()) {
            victims.extend(candidates.extract_if(.., |slot| {
                self.capacity.is_small(&slot.request) && slot.priority.class != QueryClass::Short
            }));
        }
        for slot in starved.filter(|slot| slot.is_running() && !slot.is_underestimated()) {
            let is_holder = |other: &mut &Slot| {
                other.metrics.tasks.has_live && other.get_effective_priority() > slot.priority
            };
            victims.extend(candidates.extract_if(.., is_holder).next());
        }
        victims.into_iter().map(|slot| slot.request.execution_id).collect()
    }
}
