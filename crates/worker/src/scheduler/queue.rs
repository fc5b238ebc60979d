//! The choice of which task runs next. It does no I/O and starts no thread.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use plimsoll_memory::{Reservation, Usage};
use plimsoll_protocol::execution::QueryClass;

use super::shares::Shares;
use super::{SHORT_SCRATCH_TIMEOUT, TaskKind, TaskSpec};

/// The static scratch that scans leave for the tasks that drain their output.
pub const DRAIN_SCRATCH_BYTES: usize = 4 << 20;

/// A short query that has used this much CPU time on a worker was underestimated. Its coordinator demotes it only
/// after the next heartbeat, and its scans keep their class until their splits end.
const OVERRUN_CPU_TIME: Duration = Duration::from_millis(100);

/// More would let scans take all the live tasks, and leave none to drains.
const MAX_UNCOUNTED_SCAN_COUNT: usize = 3;

/// Where a live task's scratch comes from.
pub struct Scratch {
    static_bytes: usize,
    reservation: Option<Reservation>,
}

pub struct Waiter<T> {
    pub spec: Arc<TaskSpec>,
    /// The order of submission, which a task keeps when it yields.
    pub sequence: u64,
    /// Whether the task already holds its scratch.
    pub is_started: bool,
    /// Whether it runs ahead of the more urgent queries of its class.
    pub is_boosted: bool,
    pub action: T,
}

pub struct Queue<T> {
    thread_count: usize,
    free_cpu_count: usize,
    free_scratch_bytes: usize,
    /// The scratch that live tasks have taken from the pool.
    borrowed_scratch_bytes: usize,
    live_task_count: usize,
    /// By [`QueryClass`].
    live_scan_counts: [usize; QueryClass::ALL.len()],
    shares: Shares,
    waiters: Vec<Waiter<T>>,
    is_starved: bool,
}

impl<T> Queue<T> {
    pub fn new(thread_count: usize, scratch_bytes: usize) -> Self {
        Self {
            thread_count,
            free_cpu_count: thread_count,
            free_scratch_bytes: scratch_bytes,
            borrowed_scratch_bytes: 0,
            live_task_count: 0,
            live_scan_counts: Default::default(),
            shares: Shares::new(thread_count),
            waiters: Vec::new(),
            is_starved: false,
        }
    }

    pub fn push(&mut self, waiter: Waiter<T>) {
        self.waiters.push(waiter);
    }

    pub fn remove(&mut self, sequence: u64) {
        self.waiters.retain(|waiter| waiter.sequence != sequence);
    }

    /// Whether the task has not started, and needs more scratch than the static budget has free.
    pub fn lacks_scratch(&self, sequence: u64) -> bool {
        self.waiters.iter().any(|waiter| {
            waiter.sequence == sequence
                && !waiter.is_started
                && waiter.spec.scratch_bytes + DRAIN_SCRATCH_BYTES > self.free_scratch_bytes
        })
    }

    /// Whether a CPU is idle because live tasks hold the scratch or threads that a waiting task needs.
    pub fn is_starved(&self) -> bool {
        self.is_starved
    }

    pub fn release_cpu(&mut self, class: QueryClass, elapsed: Duration) {
        self.free_cpu_count += 1;
        let waiting_classes = self.waiters.iter().map(|waiter| waiter.spec.task_group.get_priority().class);
        self.shares.charge_time(class, waiting_classes.max(), elapsed);
    }

    pub fn finish_task(&mut self, spec: &TaskSpec, scratch: Scratch) {
        self.live_task_count -= 1;
        if let TaskKind::Scan(class) = spec.kind {
            self.live_scan_counts[class as usize] -= 1;
        }
        self.free_scratch_bytes += scratch.static_bytes;
        self.borrowed_scratch_bytes -= scratch.reservation.map_or(0, |reservation| reservation.get_bytes());
    }

    /// Gives a free CPU to the best waiter that can run, with scratch if it has not started yet.
    pub fn pop(&mut self, now: Instant) -> Option<(Waiter<T>, Option<Scratch>)> {
        self.is_starved = false;
        if self.free_cpu_count == 0 {
            return None;
        }
        self.waiters.sort_by_cached_key(|waiter| {
            let (task_group, priority) = (&waiter.spec.task_group, waiter.spec.task_group.get_priority());
            (
                !task_group.is_cancelled(),
                self.shares.rank_class(priority.class, now - task_group.start_time),
                !waiter.is_boosted,
                priority.class == QueryClass::Short && task_group.get_cpu_time() > OVERRUN_CPU_TIME,
                priority.deadline,
                Reverse(waiter.spec.stage),
                waiter.sequence,
            )
        });
        for index in 0..self.waiters.len() {
            let scratch = match self.waiters[index].is_started {
                true => None,
                false => match self.try_start(&self.waiters[index].spec.clone()) {
                    None => continue,
                    scratch => scratch,
                },
            };
            self.free_cpu_count -= 1;
            return Some((self.waiters.remove(index), scratch));
        }
        self.is_starved = !self.waiters.is_empty();
        None
    }

    fn try_start(&mut self, spec: &TaskSpec) -> Option<Scratch> {
        let scan_class = if let TaskKind::Scan(class) = spec.kind { Some(class) } else { None };
        // A suspended scan holds its decoders, so only one set of long scans may wait behind the running set.
        let is_at_scan_limit = scan_class.is_some_and(|class| {
            self.live_scan_counts[class as usize]
                >= self.thread_count * if class == QueryClass::Long { 2 } else { 1 }
        });
        let is_cancelled = spec.task_group.is_cancelled();
        if self.live_task_count >= 4 * self.thread_count + 4
            || (is_at_scan_limit && !is_cancelled && !self.may_pass_overrun_scans(spec))
        {
            return None;
        }
        let bytes = if is_cancelled { 0 } else { spec.scratch_bytes };
        let kept_bytes = if scan_class.is_some() && bytes > 0 { DRAIN_SCRATCH_BYTES } else { 0 };
        let scratch = if bytes + kept_bytes <= self.free_scratch_bytes {
            Scratch { static_bytes: bytes, reservation: None }
        } else {
            // The pool gives only what the static scratch lacks.
            let kept_bytes = if spec.kind == TaskKind::Drain { 0 } else { DRAIN_SCRATCH_BYTES };
            let static_bytes = self.free_scratch_bytes.saturating_sub(kept_bytes);
            let mut reservation = spec.task_group.memory.create_reservation(Usage::Scratch);
            // Scratch cannot be revoked, so half of the pool stays available to short queries.
            let memory = &spec.task_group.memory;
            let may_borrow = self.borrowed_scratch_bytes + bytes - static_bytes
                <= memory.get_pool_capacity_bytes() / 2
                || spec.task_group.get_priority().class == QueryClass::Short
                    && memory.get_used_bytes() < bytes;
            let is_granted = may_borrow && reservation.try_grow(bytes - static_bytes);
            is_granted.then_some(Scratch { static_bytes, reservation: Some(reservation) })?
        };
        self.free_scratch_bytes -= scratch.static_bytes;
        self.borrowed_scratch_bytes += bytes - scratch.static_bytes;
        self.live_task_count += 1;
        if let Some(class) = scan_class {
            self.live_scan_counts[class as usize] += 1;
        }
        Some(scratch)
    }

    /// Whether a short scan is within its limit if the suspended scans of underestimated queries do not count.
    fn may_pass_overrun_scans(&self, spec: &TaskSpec) -> bool {
        let is_short_scan = |spec: &TaskSpec| spec.kind == TaskKind::Scan(QueryClass::Short);
        let has_overrun = |spec: &TaskSpec| spec.task_group.get_cpu_time() > OVERRUN_CPU_TIME;
        let overrun_scans = self
            .waiters
            .iter()
            .filter(|waiter| waiter.is_started && is_short_scan(&waiter.spec) && has_overrun(&waiter.spec));
        // Scans that are blocked on storage are not among the waiters, so age also counts.
        let uncounted_count = match spec.task_group.start_time.elapsed() >= SHORT_SCRATCH_TIMEOUT {
            true => MAX_UNCOUNTED_SCAN_COUNT,
            false => overrun_scans.take(MAX_UNCOUNTED_SCAN_COUNT).count(),
        };
        is_short_scan(spec)
            && !has_overrun(spec)
            && self.live_scan_counts[QueryClass::Short as usize] < self.thread_count + uncounted_count
    }
}

#[cfg(test)]
mod tests {
    use plimsoll_memory::MemoryPool;
    use plimsoll_protocol::execution::Priority;
    use plimsoll_protocol::plan::StageId;

    use super::*;
    use crate::scheduler::TaskGroup;
    use crate::scheduler::shares::MAX_DELAY;

    const MIB: usize = 1 << 20;
    const LONG_SCAN: TaskKind = TaskKind::Scan(QueryClass::Long);

    fn submit(
        queue: &mut Queue<&'static str>,
        name: &'static str,
        class: QueryClass,
        deadline: u64,
        kind: TaskKind,
        scratch_bytes: usize,
    ) {
        let priority = Priority { class, deadline };
        let task_group = TaskGroup::new(MemoryPool::new(0).create_account(priority), priority);
        let spec = Arc::new(TaskSpec { task_group, kind, stage: StageId(0), scratch_bytes });
        queue.push(Waiter {
            spec,
            sequence: 0,
            is_started: false,
            is_boosted: kind == TaskKind::Drain,
            action: name,
        });
    }

    fn pop_name(queue: &mut Queue<&'static str>) -> Option<&'static str> {
        queue.pop(Instant::now()).map(|(waiter, _)| waiter.action)
    }

    #[test]
    fn runs_drains_first_and_then_by_deadline() {
        let mut queue = Queue::new(3, 64 * MIB);
        submit(&mut queue, "late scan", QueryClass::Long, 2, LONG_SCAN, MIB);
        submit(&mut queue, "latest scan", QueryClass::Long, 3, LONG_SCAN, MIB);
        submit(&mut queue, "early scan", QueryClass::Long, 1, LONG_SCAN, MIB);
        submit(&mut queue, "drain", QueryClass::Long, 4, TaskKind::Drain, MIB);
        let names: Vec<_> = std::iter::from_fn(|| pop_name(&mut queue)).collect();
        assert_eq!(names, ["drain", "early scan", "late scan"]);
    }

    /// Runs slices of 1 ms at the time `now`, and returns how many went to the short query.
    fn count_short_slices(queue: &mut Queue<&'static str>, now: Instant, slice_count: usize) -> usize {
        let run_slice = |_: &usize| {
            let (waiter, _) = queue.pop(now).unwrap();
            let is_short = waiter.action == "short";
            queue.release_cpu(waiter.spec.task_group.get_priority().class, Duration::from_millis(1));
            queue.push(Waiter { is_started: true, ..waiter });
            is_short
        };
        (0..slice_count).filter(run_slice).count()
    }

    #[test]
    fn gives_short_queries_saved_time_then_a_small_share_and_a_quarter_once_overdue() {
        let (mut queue, start_time) = (Queue::new(1, 64 * MIB), Instant::now());
        submit(&mut queue, "short", QueryClass::Short, 0, TaskKind::Produce, MIB);
        assert_eq!(count_short_slices(&mut queue, start_time, 100), 100);
        submit(&mut queue, "long", QueryClass::Long, 0, TaskKind::Produce, MIB);
        assert_eq!(count_short_slices(&mut queue, start_time, 30), 30);
        assert_eq!(count_short_slices(&mut queue, start_time, 3200), 100);
        let overdue_time = Instant::now() + MAX_DELAY;
        count_short_slices(&mut queue, overdue_time, 100);
        assert_eq!(count_short_slices(&mut queue, overdue_time, 1200), 300);
    }

    #[test]
    fn gives_medium_queries_saved_time_and_then_half() {
        let (mut queue, now) = (Queue::new(1, 64 * MIB), Instant::now());
        submit(&mut queue, "short", QueryClass::Medium, 1, TaskKind::Produce, MIB);
        submit(&mut queue, "long", QueryClass::Long, 0, TaskKind::Produce, MIB);
        assert_eq!(count_short_slices(&mut queue, now, 3000), 3000);
        assert_eq!(count_short_slices(&mut queue, now, 1000), 500);
    }

    #[test]
    fn starts_a_short_scan_before_the_suspended_scan_of_an_underestimated_query() {
        for (cpu_time, expected_name) in [(Duration::ZERO, "earlier"), (2 * OVERRUN_CPU_TIME, "later")] {
            let (mut queue, kind) = (Queue::new(1, 64 * MIB), TaskKind::Scan(QueryClass::Short));
            submit(&mut queue, "earlier", QueryClass::Short, 0, kind, MIB);
            submit(&mut queue, "later", QueryClass::Short, 1, kind, MIB);
            let (waiter, _) = queue.pop(Instant::now()).unwrap();
            waiter
                .spec
                .task_group
                .cpu_nanoseconds
                .store(cpu_time.as_nanos() as u64, std::sync::atomic::Ordering::Relaxed);
            queue.release_cpu(QueryClass::Short, cpu_time);
            queue.push(Waiter { is_started: true, ..waiter });
            assert_eq!(pop_name(&mut queue), Some(expected_name));
        }
    }

    #[test]
    fn takes_from_the_pool_only_what_the_static_scratch_lacks() {
        let (mut queue, pool) = (Queue::<()>::new(3, 10 * MIB), MemoryPool::new(64 * MIB));
        let priority = Priority { class: QueryClass::Long, deadline: 0 };
        let task_group = TaskGroup::new(pool.create_account(priority), priority);
        let started = [(LONG_SCAN, 0), (LONG_SCAN, 4), (TaskKind::Drain, 5)].map(|(kind, expected_mib)| {
            let spec =
                TaskSpec { task_group: task_group.clone(), kind, stage: StageId(0), scratch_bytes: 5 * MIB };
            let scratch = queue.try_start(&spec).unwrap();
            assert_eq!(pool.get_reserved_bytes(), expected_mib * MIB);
            (spec, scratch)
        });
        started.into_iter().for_each(|(spec, scratch)| queue.finish_task(&spec, scratch));
        assert_eq!((queue.free_scratch_bytes, pool.get_reserved_bytes()), (10 * MIB, 0));
    }

    #[test]
    fn keeps_scratch_for_draining_while_scans_wait_for_credit() {
        let mut queue = Queue::new(2, 10 * MIB);
        submit(&mut queue, "first scan", QueryClass::Long, 0, LONG_SCAN, 5 * MIB);
        submit(&mut queue, "second scan", QueryClass::Long, 1, LONG_SCAN, 5 * MIB);
        assert_eq!([pop_name(&mut queue), pop_name(&mut queue)], [Some("first scan"), None]);
        assert!(queue.is_starved());
        submit(&mut queue, "drain", QueryClass::Long, 2, TaskKind::Drain, 4 * MIB);
        assert_eq!(pop_name(&mut queue), Some("drain"));
    }
}
