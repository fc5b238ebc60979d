//! Finds an execution that keeps a few workers busy and leaves the rest idle, as a join on one hot key does.
//!
//! Those workers become *occupied*, and new executions of all coordinators leave them out. Meanwhile the execution
//! ranks last, so that it delays neither those nor the ones that already share its workers.

use plimsoll_protocol::control::{ConnectionId, GRACE_TICK_COUNT};
use plimsoll_protocol::execution::ExecutionMetrics;

/// A partition is busy if it uses this much CPU time in a window of [`GRACE_TICK_COUNT`] ticks, and
/// idle with `1 / IDLE_DIVISOR` of the busiest's.
const BUSY_CPU_MICROSECONDS: u64 = 400_000;
const IDLE_DIVISOR: u64 = 8;
/// If more than this fraction of the workers are busy, rounded, the execution only has an uneven end.
const MAX_OCCUPIED_DIVISOR: usize = 4;
/// The same holds for this count, since among hundreds of machines dozens finish seconds after the median.
const MAX_OCCUPIED_COUNT: usize = 4;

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
        (self.tick_count.is_multiple_of(GRACE_TICK_COUNT))
            .then(|| totals.map(|(total, previous)| total - std::mem::replace(previous, total)).collect())
    }

    /// At the end of a window, returns the workers that the execution has begun or ceased to occupy.
    pub fn detect_change(
        &mut self,
        metrics: &[ExecutionMetrics],
        workers: &[ConnectionId],
        usable: &[ConnectionId],
    ) -> Option<Vec<ConnectionId>> {
        let cpu_microseconds = self.advance_tick(metrics)?;
        let most = cpu_microseconds.iter().copied().max().unwrap_or(0);
        let partitions = workers.iter().zip(cpu_microseconds);
        let active = partitions.filter(|(_, used)| *used > most.max(BUSY_CPU_MICROSECONDS) / IDLE_DIVISOR);
        let active = Vec::from_iter(active.map(|(connection, _)| *connection));
        if self.is_occupying() {
            // If new executions use an occupied worker after all, they would starve this one.
            let has_ceased = active.is_empty()
                || active.iter().any(|worker| !self.occupied.contains(worker))
                || self.occupied.iter().any(|worker| usable.binary_search(worker).is_ok());
            return has_ceased.then(|| std::mem::take(&mut self.occupied));
        }
        let max_count = ((usable.len() + 2) / MAX_OCCUPIED_DIVISOR).min(MAX_OCCUPIED_COUNT);
        (most >= BUSY_CPU_MICROSECONDS && active.len() <= max_count).then(|| {
            self.occupied = active.clone();
            active
        })
    }
}
