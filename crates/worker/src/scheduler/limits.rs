//! The limits on live tasks and their scratch, which decide whether a queued task may start.
//!
//! A live task may keep its thread and its scratch for seconds. So that this does not delay short queries, a *reserve*
//! is kept from ordinary tasks: [`RESERVE_TASK_COUNT`] threads, and half of the pool. A short query that has no
//! live task may start one in the reserve.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use plimsoll_memory::{Reservation, ScratchRequest, Usage};
use plimsoll_protocol::execution::QueryClass;
use tokio::sync::Notify;

use super::{TaskGroup, TaskKind, TaskSpec};

/// The static scratch that scans leave for the tasks that drain their output.
const DRAIN_SCRATCH_BYTES: usize = 4 << 20;
const RESERVE_TASK_COUNT: usize = 4;
/// An oversize task that would borrow more than this fraction of the pool claims all its scratch instead. While such
/// tasks queue for the pool nothing can be borrowed, so the others need the static scratch.
const OVERSIZE_BORROWING_DIVISOR: usize = 16;

/// A task's request for a thread and scratch.
#[derive(Default)]
pub struct StartRequest {
    /// It is notified if the task lacks scratch and may make operators spill for it: it is in the reserve, or the
    /// static budget can never give enough.
    pub claim_signal: Arc<Notify>,
    /// The answer to that signal: a granted request for all of the task's scratch.
    pub claim: Option<ScratchRequest>,
}

/// Where a live task's scratch comes from.
#[derive(Default)]
pub struct Scratch {
    static_bytes: usize,
    reservation: Option<Reservation>,
    _claim: Option<ScratchRequest>,
}

pub struct TaskLimits {
    thread_count: usize,
    max_static_bytes: usize,
    free_static_bytes: usize,
    /// The scratch that live tasks have taken from free pool memory.
    borrowed_bytes: usize,
    live_task_count: usize,
    /// By [`QueryClass`].
    live_scan_counts: [usize; QueryClass::ALL.len()],
    /// The group and sequence of each task in the reserve.
    reserve_tasks: Vec<(Arc<TaskGroup>, u64)>,
}

impl TaskLimits {
    pub fn new(thread_count: usize, scratch_bytes: usize) -> Self {
        Self {
            thread_count,
            max_static_bytes: scratch_bytes.saturating_sub(DRAIN_SCRATCH_BYTES),
            free_static_bytes: scratch_bytes,
            borrowed_bytes: 0,
            live_task_count: 0,
            live_scan_counts: Default::default(),
            reserve_tasks: Vec::new(),
        }
    }

    /// Whether the task needs more scratch than the static budget can ever give.
    pub fn is_oversize(&self, spec: &TaskSpec) -> bool {
        spec.scratch_bytes > self.max_static_bytes
    }

    pub fn try_start(
        &mut self,
        spec: &TaskSpec,
        sequence: u64,
        request: &mut StartRequest,
    ) -> Option<Scratch> {
        if !self.has_free_thread(spec) && !self.try_enter_reserve(spec, sequence) {
            return None;
        }
        let scratch = if request.claim.is_some() || spec.task_group.is_cancelled() {
            Scratch { _claim: request.claim.take(), ..Scratch::default() }
        } else if let Some(scratch) = self.try_take_scratch(spec, sequence) {
            scratch
        } else {
            if self.is_oversize(spec) || self.try_enter_reserve(spec, sequence) {
                request.claim_signal.notify_one();
            }
            return None;
        };
        self.live_task_count += 1;
        spec.task_group.live_task_count.fetch_add(1, Relaxed);
        if let TaskKind::Scan(class) = spec.kind {
            self.live_scan_counts[class as usize] += 1;
        }
        Some(scratch)
    }

    pub fn finish_task(&mut self, spec: &TaskSpec, sequence: u64, scratch: Scratch) {
        self.live_task_count -= 1;
        spec.task_group.live_task_count.fetch_sub(1, Relaxed);
        if let TaskKind::Scan(class) = spec.kind {
            self.live_scan_counts[class as usize] -= 1;
        }
        self.free_static_bytes += scratch.static_bytes;
        self.borrowed_bytes -= scratch.reservation.map_or(0, |reservation| reservation.get_bytes());
        self.leave_reserve(sequence);
    }

    pub fn leave_reserve(&mut self, sequence: u64) {
        self.reserve_tasks.retain(|(_, other)| *other != sequence);
    }

    /// Returns whether the task is in the reserve now.
    fn try_enter_reserve(&mut self, TaskSpec { task_group, .. }: &TaskSpec, sequence: u64) -> bool {
        if let Some((_, holder)) = self.reserve_tasks.iter().find(|(other, _)| Arc::ptr_eq(other, task_group))
        {
            return *holder == sequence;
        }
        let is_admitted = self.reserve_tasks.len() < RESERVE_TASK_COUNT
            && task_group.live_task_count.load(Relaxed) == 0
            && task_group.is_short();
        self.reserve_tasks.extend(is_admitted.then(|| (task_group.clone(), sequence)));
        is_admitted
    }

    fn has_free_thread(&self, spec: &TaskSpec) -> bool {
        let is_within_scan_limit = match spec.kind {
            // A suspended scan holds its decoders, so only one set of long scans may wait behind the running set.
            TaskKind::Scan(class) if !spec.task_group.is_cancelled() => {
                let set_count = if class == QueryClass::Long { 2 } else { 1 };
                self.live_scan_counts[class as usize] < set_count * self.thread_count
            }
            _ => true,
        };
        is_within_scan_limit && self.live_task_count < 4 * self.thread_count + 4
    }

    /// Takes static scratch, and from free pool memory what that lacks.
    fn try_take_scratch(&mut self, spec: &TaskSpec, sequence: u64) -> Option<Scratch> {
        let kept_bytes = match spec.kind {
            TaskKind::Drain => 0,
            TaskKind::Produce if spec.scratch_bytes <= self.free_static_bytes => 0,
            TaskKind::Produce | TaskKind::Scan(_) => DRAIN_SCRATCH_BYTES,
        };
        let static_bytes = spec.scratch_bytes.min(self.free_static_bytes.saturating_sub(kept_bytes));
        let (memory, pool_bytes) = (&spec.task_group.memory, spec.scratch_bytes - static_bytes);
        let mut reservation = None;
        if pool_bytes > 0 {
            let (capacity_bytes, is_oversize) = (memory.get_pool_capacity_bytes(), self.is_oversize(spec));
            if is_oversize && pool_bytes > capacity_bytes / OVERSIZE_BORROWING_DIVISOR {
                return None;
            }
            let may_borrow = self.borrowed_bytes + pool_bytes <= capacity_bytes / 2
                || !is_oversize && self.try_enter_reserve(spec, sequence);
            (may_borrow
                && reservation.insert(memory.create_reservation(Usage::Scratch)).try_grow(pool_bytes))
            .then_some(())?;
        }
        self.free_static_bytes -= static_bytes;
        self.borrowed_bytes += pool_bytes;
        Some(Scratch { static_bytes, reservation, _claim: None })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use plimsoll_memory::MemoryPool;
    use plimsoll_protocol::execution::Priority;
    use plimsoll_protocol::plan::StageId;

    use super::*;

    const MIB: usize = 1 << 20;

    fn create_scan(pool: &Arc<MemoryPool>, class: QueryClass, scratch_bytes: usize) -> TaskSpec {
        let priority = Priority { class, deadline: 0 };
        let task_group = TaskGroup::new(pool.create_account(priority), priority);
        TaskSpec { task_group, kind: TaskKind::Scan(class), stage: StageId(0), scratch_bytes }
    }

    #[test]
    fn takes_from_the_pool_only_what_the_static_scratch_lacks() {
        let (mut limits, pool) = (TaskLimits::new(3, 10 * MIB), MemoryPool::new(64 * MIB));
        let scan = TaskKind::Scan(QueryClass::Long);
        let started = [(scan, 0), (scan, 4), (TaskKind::Drain, 5)].map(|(kind, expected_mib)| {
            let spec = TaskSpec { kind, ..create_scan(&pool, QueryClass::Long, 5 * MIB) };
            let scratch = limits.try_start(&spec, 0, &mut StartRequest::default()).unwrap();
            assert_eq!(pool.get_reserved_bytes(), expected_mib * MIB);
            (spec, scratch)
        });
        started.into_iter().for_each(|(spec, scratch)| limits.finish_task(&spec, 0, scratch));
        assert_eq!((limits.free_static_bytes, pool.get_reserved_bytes()), (10 * MIB, 0));
    }

    #[test]
    fn the_reserve_starts_only_the_first_task_of_a_short_query() {
        // The first two scans reach the limit on threads in one case, and on borrowed scratch in the other.
        for (thread_count, scratch_bytes) in [(2, MIB), (16, 4 * MIB)] {
            let (mut limits, pool) = (TaskLimits::new(thread_count, 12 * MIB), MemoryPool::new(64 * MIB));
            limits.borrowed_bytes = 32 * MIB;
            let (mut sequences, mut live) = (0.., Vec::new());
            let started_counts = [(); 6].map(|()| {
                let (spec, live_count) = (create_scan(&pool, QueryClass::Short, scratch_bytes), live.len());
                let start_task = |sequence| limits.try_start(&spec, sequence, &mut StartRequest::default());
                live.extend(sequences.by_ref().take(5).filter_map(start_task));
                live.len() - live_count
            });
            assert_eq!(started_counts, [2, 1, 1, 1, 1, 0]);
        }
    }

    #[test]
    fn only_short_queries_and_oversize_tasks_claim_from_a_full_pool() {
        let (mut limits, pool) = (TaskLimits::new(4, 10 * MIB), MemoryPool::new(128 * MIB));
        let spec = create_scan(&pool, QueryClass::Long, 12 * MIB);
        let mut state = spec.task_group.memory.create_reservation(Usage::State);
        while state.try_grow(MIB) {}
        let _scratch =
            limits.try_start(&spec, 0, &mut StartRequest::default()).expect("the headroom suffices");
        for (class, mib, is_expected) in
            [(QueryClass::Long, 5, false), (QueryClass::Long, 12, true), (QueryClass::Short, 5, true)]
        {
            let mut request = StartRequest::default();
            assert!(limits.try_start(&create_scan(&pool, class, mib * MIB), 1, &mut request).is_none());
            assert_eq!(request.claim_signal.notified().now_or_never().is_some(), is_expected);
        }
    }
}
