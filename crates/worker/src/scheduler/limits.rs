//! The limits on live tasks and their scratch, which decide whether a queued task may start.
//!
//! A live task may keep its thread and its scratch for hours, even while it gets no CPU. So that this does not stop
//! more urgent queries, a *reserve* is kept from ordinary tasks: some threads, and half of the scratch that fits beside
//! the minimums. A query that is short, or more urgent than one with a live task, may start one drain and one other task
//! in the reserve. The queries of a user with more [debt](super::users) count as less urgent, and the last threads of the
//! reserve are for users who have none.

use std::sync::Arc;

use plimsoll_memory::{Reservation, ScratchRequest, Usage};
use plimsoll_protocol::execution::QueryClass;
use tokio::sync::Notify;

use super::users::UserShares;
use super::{TaskGroup, TaskKind, TaskSpec};

/// The static scratch that scans leave for the tasks that drain their output.
const DRAIN_SCRATCH_BYTES: usize = 4 << 20;
/// The threads of the reserve: one for each so many bytes of the pool up to a maximum, more for short queries, and
/// as many more for new users.
const POOL_BYTES_PER_RESERVE_TASK: usize = 8 << 20;
const MAX_RESERVE_TASK_COUNT: usize = 128;
const EXTRA_RESERVE_TASK_COUNT: usize = 4;
/// An oversize task that would borrow more than this fraction of the pool claims all its scratch instead. While such
/// tasks queue for the pool nothing can be borrowed, so the others need the static scratch.
const OVERSIZE_BORROWING_DIVISOR: usize = 16;

/// A task's request for a thread and scratch.
#[derive(Default)]
pub struct StartRequest {
    /// It is notified if the task lacks scratch and may make operators spill for it: it is in the reserve, or the
    /// static budget can never give enough.
    pub claim_signal: Arc<Notify>,
    /// The answer to that signal: a granted request for [`TaskLimits::compute_claim_bytes`].
    pub claim: Option<ScratchRequest>,
    /// When the task was first refused although a CPU was free.
    pub denied_at: Option<std::time::Instant>,
}

/// Where a live task's scratch comes from.
#[derive(Default)]
pub struct Scratch {
    static_bytes: usize,
    reservation: Option<Reservation>,
    _claim: Option<ScratchRequest>,
}

/// The live tasks of one group.
struct LiveGroup {
    task_group: Arc<TaskGroup>,
    scan_count: usize,
    drain_count: usize,
    produce_count: usize,
}

struct ReserveTask {
    task_group: Arc<TaskGroup>,
    is_drain: bool,
    sequence: u64,
}

pub struct TaskLimits {
    thread_count: usize,
    pub user_shares: UserShares,
    pub max_static_bytes: usize,
    free_static_bytes: usize,
    /// The scratch that live tasks have taken from free pool memory.
    borrowed_bytes: usize,
    live_task_count: usize,
    live_groups: Vec<LiveGroup>,
    reserve_tasks: Vec<ReserveTask>,
    /// The sequence of each task that adds static scratch, its *supplement*, to its claim, and the bytes. They hold the
    /// largest together, so that all queue in the pool, which can then see that they wait for each other's queries.
    supplement_holders: Vec<(u64, usize)>,
    /// The one holder that has started.
    supplement_user: Option<u64>,
}

impl TaskLimits {
    pub fn new(thread_count: usize, scratch_bytes: usize) -> Self {
        Self {
            thread_count,
            user_shares: UserShares::new(thread_count),
            max_static_bytes: scratch_bytes.saturating_sub(DRAIN_SCRATCH_BYTES),
            free_static_bytes: scratch_bytes,
            borrowed_bytes: 0,
            live_task_count: 0,
            live_groups: Vec::new(),
            reserve_tasks: Vec::new(),
            supplement_holders: Vec::new(),
            supplement_user: None,
        }
    }

    /// Whether the task needs more scratch than the static budget can ever give.
    pub fn is_oversize(&self, spec: &TaskSpec) -> bool {
        spec.scratch_bytes > self.max_static_bytes
    }

    /// Returns all of the task's scratch, less a supplement if the pool can never grant all.
    pub fn compute_claim_bytes(&self, spec: &TaskSpec) -> usize {
        let missing_bytes = spec.scratch_bytes.saturating_sub(spec.task_group.memory.get_max_scratch_bytes());
        let supplement_bytes = match missing_bytes {
            0 => 0,
            _ if spec.has_condition_scratch && missing_bytes > self.max_static_bytes / 2 => {
                self.max_static_bytes
            }
            _ => self.max_static_bytes / 2,
        };
        spec.scratch_bytes.saturating_sub(supplement_bytes)
    }

    fn holds_supplement(&self, sequence: u64) -> bool {
        self.supplement_holders.iter().any(|(holder, _)| *holder == sequence)
    }

    /// Returns the static scratch that `supplement_holders` have taken.
    fn get_supplement_bytes(&self) -> usize {
        self.supplement_holders.iter().map(|(_, bytes)| *bytes).max().unwrap_or(0)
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
        if request.claim.is_some()
            && !spec.task_group.is_cancelled()
            && self.holds_supplement(sequence)
            && *self.supplement_user.get_or_insert(sequence) != sequence
        {
            return None;
        }
        let scratch = if request.claim.is_some() || spec.task_group.is_cancelled() {
            Scratch { _claim: request.claim.take(), ..Scratch::default() }
        } else if let Some(scratch) = self.try_take_scratch(spec, sequence) {
            scratch
        } else {
            if (self.is_oversize(spec) || self.try_enter_reserve(spec, sequence))
                && self.try_take_supplement(spec, sequence)
            {
                request.claim_signal.notify_one();
            }
            return None;
        };
        self.live_task_count += 1;
        *self.get_live_count(spec) += 1;
        Some(scratch)
    }

    pub fn finish_task(&mut self, spec: &TaskSpec, sequence: u64, scratch: Scratch) {
        self.live_task_count -= 1;
        *self.get_live_count(spec) -= 1;
        self.live_groups.retain(|live| live.scan_count + live.drain_count + live.produce_count > 0);
        self.free_static_bytes += scratch.static_bytes;
        self.borrowed_bytes -= scratch.reservation.map_or(0, |reservation| reservation.get_bytes());
        self.leave_reserve(sequence);
    }

    pub fn has_live_task(&self, task_group: &Arc<TaskGroup>) -> bool {
        self.live_groups.iter().any(|live| Arc::ptr_eq(&live.task_group, task_group))
    }

    /// Whether the group of `spec` has a live drain if `spec` is one, and otherwise any other live task.
    pub fn has_equivalent_task(&self, spec: &TaskSpec) -> bool {
        self.live_groups.iter().any(|live| {
            let count = if spec.kind == TaskKind::Drain {
                live.drain_count
            } else {
                live.scan_count + live.produce_count
            };
            Arc::ptr_eq(&live.task_group, &spec.task_group) && count > 0
        })
    }

    /// Returns the number of live tasks with the group and kind of `spec`.
    fn get_live_count(&mut self, spec: &TaskSpec) -> &mut usize {
        let found = self.live_groups.iter().position(|live| Arc::ptr_eq(&live.task_group, &spec.task_group));
        let index = found.unwrap_or_else(|| {
            let task_group = spec.task_group.clone();
            self.live_groups.push(LiveGroup { task_group, scan_count: 0, drain_count: 0, produce_count: 0 });
            self.live_groups.len() - 1
        });
        let live = &mut self.live_groups[index];
        match spec.kind {
            TaskKind::Scan => &mut live.scan_count,
            TaskKind::Drain => &mut live.drain_count,
            TaskKind::Produce => &mut live.produce_count,
        }
    }

    /// Takes the static scratch that the task's claim leaves out, if any. That precedes the claim, since a task that
    /// held most of the pool while it waited would stop all others.
    fn try_take_supplement(&mut self, spec: &TaskSpec, sequence: u64) -> bool {
        let claim_bytes = self.compute_claim_bytes(spec);
        // A claim that can never be granted fails at once.
        if claim_bytes == spec.scratch_bytes
            || claim_bytes > spec.task_group.memory.get_max_scratch_bytes()
            || self.holds_supplement(sequence)
        {
            return true;
        }
        let supplement_bytes = spec.scratch_bytes - claim_bytes;
        if let missing_bytes @ 1.. = supplement_bytes.saturating_sub(self.get_supplement_bytes()) {
            if missing_bytes + DRAIN_SCRATCH_BYTES > self.free_static_bytes {
                return false;
            }
            self.free_static_bytes -= missing_bytes;
        }
        self.supplement_holders.push((sequence, supplement_bytes));
        true
    }

    /// Also ends the task's hold on the supplement.
    pub fn leave_reserve(&mut self, sequence: u64) {
        self.supplement_user.take_if(|user| *user == sequence);
        self.free_static_bytes += self.get_supplement_bytes();
        self.supplement_holders.retain(|(holder, _)| *holder != sequence);
        self.free_static_bytes -= self.get_supplement_bytes();
        self.reserve_tasks.retain(|task| task.sequence != sequence);
    }

    /// Returns whether the task is in the reserve now.
    fn try_enter_reserve(&mut self, spec: &TaskSpec, sequence: u64) -> bool {
        let (task_group, is_drain) = (&spec.task_group, spec.kind == TaskKind::Drain);
        let is_equivalent =
            |other: &ReserveTask| Arc::ptr_eq(&other.task_group, task_group) && other.is_drain == is_drain;
        if let Some(holder) = self.reserve_tasks.iter().find(|other| is_equivalent(other)) {
            return holder.sequence == sequence;
        }
        let max_count = (task_group.memory.get_pool_capacity_bytes() / POOL_BYTES_PER_RESERVE_TASK)
            .min(MAX_RESERVE_TASK_COUNT);
        let is_new_user = !(self.reserve_tasks.iter()).any(|other| {
            other.task_group.owner.user_id == task_group.owner.user_id && other.is_drain == is_drain
        });
        let (is_short, rank) = (task_group.is_short(), task_group.get_rank());
        let extra_count = EXTRA_RESERVE_TASK_COUNT * (usize::from(is_short) + usize::from(is_new_user));
        let is_less_urgent = |live: &LiveGroup| {
            rank < live.task_group.get_rank() || self.has_more_debt(&live.task_group, task_group)
        };
        let is_admitted = !self.has_equivalent_task(spec)
            && self.reserve_tasks.len() < max_count + extra_count
            && (is_short || self.live_groups.iter().any(is_less_urgent));
        self.reserve_tasks.extend(is_admitted.then(|| ReserveTask {
            task_group: task_group.clone(),
            is_drain,
            sequence,
        }));
        is_admitted
    }

    fn has_more_debt(&self, task_group: &TaskGroup, other: &TaskGroup) -> bool {
        self.user_shares.get_debt(task_group.owner.user_id) > self.user_shares.get_debt(other.owner.user_id)
    }

    /// A cancelled task frees its operators only by starting. It ends in its first slice, so the CPUs limit its threads.
    fn has_free_thread(&self, spec: &TaskSpec) -> bool {
        spec.task_group.is_cancelled()
            || self.live_task_count < 4 * self.thread_count + 4
                && (spec.kind != TaskKind::Scan || self.may_start_scan(&spec.task_group))
    }

    /// A suspended scan holds its decoders, so only one set of long scans may wait behind the running set. The scans
    /// of less urgent queries count only towards the total, which leaves threads for drains.
    fn may_start_scan(&self, task_group: &TaskGroup) -> bool {
        let (priority, level) = task_group.get_rank();
        let (mut total_count, mut preceding_count) = (0, 0);
        for live in self.live_groups.iter().filter(|live| live.scan_count > 0) {
            let (other, other_level) = live.task_group.get_rank();
            total_count += live.scan_count;
            if other.class == priority.class
                && (other, other_level) <= (priority, level)
                && !self.has_more_debt(&live.task_group, task_group)
            {
                preceding_count += live.scan_count;
            }
        }
        let set_count = if priority.class == QueryClass::Long { 2 } else { 1 };
        preceding_count < set_count * self.thread_count && total_count < 4 * self.thread_count
    }

    /// Takes static scratch, and from free pool memory what that lacks.
    fn try_take_scratch(&mut self, spec: &TaskSpec, sequence: u64) -> Option<Scratch> {
        let kept_bytes = match spec.kind {
            TaskKind::Drain => 0,
            TaskKind::Produce if spec.scratch_bytes <= self.free_static_bytes => 0,
            TaskKind::Produce | TaskKind::Scan => DRAIN_SCRATCH_BYTES,
        };
        let static_bytes = spec.scratch_bytes.min(self.free_static_bytes.saturating_sub(kept_bytes));
        let (memory, pool_bytes) = (&spec.task_group.memory, spec.scratch_bytes - static_bytes);
        let mut reservation = None;
        if pool_bytes > 0 {
            let (capacity_bytes, is_oversize) = (memory.get_pool_capacity_bytes(), self.is_oversize(spec));
            if is_oversize && pool_bytes > capacity_bytes / OVERSIZE_BORROWING_DIVISOR {
                return None;
            }
            let may_borrow = self.borrowed_bytes + pool_bytes <= memory.get_shared_scratch_bytes() / 2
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
    use crate::scheduler::tests::{MIB, create_owner};

    fn create_scan(pool: &Arc<MemoryPool>, class: QueryClass, scratch_bytes: usize) -> TaskSpec {
        let priority = Priority { class, deadline: 0 };
        let task_group = TaskGroup::new(pool.create_account(priority), create_owner(0, 0), priority);
        TaskSpec {
            task_group,
            kind: TaskKind::Scan,
            stage: StageId(0),
            scratch_bytes,
            boost: Arc::default(),
            has_condition_scratch: false,
        }
    }

    #[test]
    fn takes_from_the_pool_only_what_the_static_scratch_lacks() {
        let (mut limits, pool) = (TaskLimits::new(3, 10 * MIB), MemoryPool::new(64 * MIB));
        let scan = TaskKind::Scan;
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
            let started_counts = [(); 14].map(|()| {
                let (spec, live_count) = (create_scan(&pool, QueryClass::Short, scratch_bytes), live.len());
                let start_task = |sequence| limits.try_start(&spec, sequence, &mut StartRequest::default());
                live.extend(sequences.by_ref().take(5).filter_map(start_task));
                live.len() - live_count
            });
            assert_eq!(started_counts[..], [&[2][..], &[1; 12], &[0]].concat());
        }
    }

    #[test]
    fn one_users_tasks_do_not_fill_the_reserve() {
        let (mut limits, pool) = (TaskLimits::new(1, 64 * MIB), MemoryPool::new(64 * MIB));
        let mut start_scan = |user_index, sequence| {
            let priority = Priority { class: QueryClass::Short, deadline: sequence };
            let task_group =
                TaskGroup::new(pool.create_account(priority), create_owner(user_index, sequence), priority);
            let spec = TaskSpec { task_group, ..create_scan(&pool, QueryClass::Short, MIB) };
            limits.try_start(&spec, sequence, &mut StartRequest::default()).is_some()
        };
        assert_eq!((0..30).filter(|&sequence| start_scan(0, sequence)).count(), 13);
        assert_eq!([start_scan(1, 30), start_scan(1, 31)], [true, false]);
    }

    #[test]
    fn a_large_minimum_and_borrowed_scratch_leave_room_for_a_short_query() {
        let (mut limits, pool) = (TaskLimits::new(16, 12 * MIB), MemoryPool::new(32 * MIB));
        let spec = create_scan(&pool, QueryClass::Long, 2 * MIB);
        let _other = pool.open_account(16 * MIB, spec.task_group.get_priority()).now_or_never().unwrap();
        let start_task = |sequence| limits.try_start(&spec, sequence, &mut StartRequest::default());
        let _live = Vec::from_iter((0..16).filter_map(start_task));
        let short = create_scan(&pool, QueryClass::Short, 4 * MIB);
        assert!(limits.try_start(&short, 16, &mut StartRequest::default()).is_some());
    }

    #[test]
    fn the_scans_of_less_urgent_queries_never_stop_a_scan_or_a_drain() {
        let (mut limits, pool) = (TaskLimits::new(2, 256 * MIB), MemoryPool::new(256 * MIB));
        let mut sequences = 0..;
        let started_counts = [6, 5, 4, 3, 2, 7].map(|deadline| {
            let scan = create_scan(&pool, QueryClass::Medium, MIB);
            scan.task_group.set_priority(Priority { class: QueryClass::Long, deadline });
            let drain = TaskSpec {
                kind: TaskKind::Drain,
                task_group: scan.task_group.clone(),
                boost: Arc::default(),
                ..scan
            };
            [scan, drain].map(|spec| {
                let start_task = |sequence| limits.try_start(&spec, sequence, &mut StartRequest::default());
                sequences.by_ref().take(2).filter_map(start_task).count()
            })
        });
        assert_eq!(started_counts, [[2, 2], [2, 2], [2, 2], [1, 1], [1, 1], [0, 0]]);
    }

    #[test]
    fn a_cancelled_task_starts_at_the_limit_on_live_tasks() {
        let (mut limits, pool) = (TaskLimits::new(2, 12 * MIB), MemoryPool::new(64 * MIB));
        limits.live_task_count = 12;
        for kind in [TaskKind::Scan, TaskKind::Drain, TaskKind::Produce] {
            let spec = TaskSpec { kind, ..create_scan(&pool, QueryClass::Long, MIB) };
            assert!(limits.try_start(&spec, 0, &mut StartRequest::default()).is_none());
            spec.task_group.is_cancelled.store(true, std::sync::atomic::Ordering::Relaxed);
            let scratch = limits.try_start(&spec, 0, &mut StartRequest::default()).unwrap();
            limits.finish_task(&spec, 0, scratch);
        }
    }

    #[test]
    fn tasks_that_need_the_supplement_claim_together_and_start_in_turn() {
        let (mut limits, pool) = (TaskLimits::new(4, 68 * MIB), MemoryPool::new(64 * MIB));
        let mut tasks = [0, 1].map(|sequence| {
            let (spec, mut request) =
                (create_scan(&pool, QueryClass::Long, 80 * MIB), StartRequest::default());
            assert!(limits.try_start(&spec, sequence, &mut request).is_none());
            assert!(request.claim_signal.notified().now_or_never().is_some());
            request.claim = spec.task_group.memory.request_scratch(limits.compute_claim_bytes(&spec)).ok();
            (spec, request)
        });
        let [(first, first_request), (second, second_request)] = &mut tasks;
        let scratch = limits.try_start(second, 1, second_request).unwrap();
        assert!(limits.try_start(first, 0, first_request).is_none());
        limits.finish_task(second, 1, scratch);
        let scratch = limits.try_start(first, 0, first_request).unwrap();
        assert_eq!(limits.free_static_bytes, 36 * MIB);
        limits.finish_task(first, 0, scratch);
        assert_eq!(limits.free_static_bytes, 68 * MIB);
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
