//! The choice of which task runs next. It does no I/O and starts no thread.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use plimsoll_protocol::execution::QueryClass;
use plimsoll_protocol::plan::StageId;

use super::limits::{Scratch, StartRequest, TaskLimits};
use super::shares::Shares;
use super::{TaskGroup, TaskSpec};

pub struct Waiter<T> {
    pub spec: Arc<TaskSpec>,
    /// The group in whose branch a suspended task is. Once that is cancelled, the task is ranked with it.
    pub branch_group: Option<Arc<TaskGroup>>,
    /// The order of submission, which a task keeps when it yields.
    pub sequence: u64,
    /// `None` if the task has started, and so holds its scratch.
    pub start: Option<StartRequest>,
    /// Whether it runs ahead of the more urgent queries of its class.
    pub is_boosted: bool,
    pub action: T,
}

impl<T> Waiter<T> {
    /// Orders the waiters of one [`WaiterList`].
    fn get_rank(&self) -> (Reverse<StageId>, u64) {
        (Reverse(self.spec.stage), self.sequence)
    }
}

/// The waiters that share a priority. Only the lists are ranked, since each query may have a waiter for each lane.
struct WaiterList<T> {
    task_group: Arc<TaskGroup>,
    is_boosted: bool,
    /// That of its user if that has a burst, as of the last [`Queue::pop`].
    debt: i64,
    /// Sorted by rank, and never empty.
    waiters: Vec<Waiter<T>>,
}

/// Whether the user of `task_group` has several executions of one class, among that group and those of `lists`.
fn has_burst<T>(task_group: &TaskGroup, lists: &[WaiterList<T>]) -> bool {
    let mut execution_ids = [None; QueryClass::ALL.len()];
    let groups = lists.iter().map(|list| &*list.task_group).chain([task_group]);
    groups.filter(|other| other.owner.user_id == task_group.owner.user_id).any(|other| {
        let execution_id = other.owner.execution_id;
        *execution_ids[other.get_priority().class as usize].get_or_insert(execution_id) != execution_id
    })
}

pub struct Queue<T> {
    pub limits: TaskLimits,
    free_cpu_count: usize,
    shares: Shares,
    lists: Vec<WaiterList<T>>,
    is_starved: bool,
}

impl<T> Queue<T> {
    pub fn new(thread_count: usize, scratch_bytes: usize) -> Self {
        Self {
            limits: TaskLimits::new(thread_count, scratch_bytes),
            free_cpu_count: thread_count,
            shares: Shares::new(thread_count),
            lists: Vec::new(),
            is_starved: false,
        }
    }

    pub fn push(&mut self, waiter: Waiter<T>) {
        let cancelled_group = waiter.branch_group.as_ref().filter(|group| group.is_cancelled());
        let (task_group, is_boosted) =
            (cancelled_group.unwrap_or(&waiter.spec.task_group), waiter.is_boosted);
        let mut lists = self.lists.iter_mut();
        match lists.find(|list| Arc::ptr_eq(&list.task_group, task_group) && list.is_boosted == is_boosted) {
            Some(WaiterList { waiters, .. }) => {
                waiters.insert(waiters.partition_point(|other| other.get_rank() <= waiter.get_rank()), waiter)
            }
            None => self.lists.push(WaiterList {
                task_group: task_group.clone(),
                is_boosted,
                debt: 0,
                waiters: vec![waiter],
            }),
        }
    }

    /// Must follow the cancellation of a group.
    pub fn regroup_waiters(&mut self) {
        let lists = std::mem::take(&mut self.lists);
        lists.into_iter().flat_map(|list| list.waiters).for_each(|waiter| self.push(waiter));
    }

    pub fn remove(&mut self, sequence: u64) -> Option<Waiter<T>> {
        let (list_index, index) = self.lists.iter().enumerate().find_map(|(list_index, list)| {
            Some((list_index, list.waiters.iter().position(|waiter| waiter.sequence == sequence)?))
        })?;
        Some(self.remove_at(list_index, index))
    }

    fn remove_at(&mut self, list_index: usize, index: usize) -> Waiter<T> {
        let waiter = self.lists[list_index].waiters.remove(index);
        if self.lists[list_index].waiters.is_empty() {
            self.lists.remove(list_index);
        }
        waiter
    }

    pub fn has_waiter(&self, task_group: &Arc<TaskGroup>) -> bool {
        self.lists.iter().any(|list| Arc::ptr_eq(&list.task_group, task_group))
    }

    /// Whether a CPU is idle because live tasks hold the scratch or threads that a waiting task needs.
    pub fn is_starved(&self) -> bool {
        self.is_starved
    }

    pub fn release_cpu(&mut self, task_group: &TaskGroup, elapsed: Duration) {
        let (owner, class) = (task_group.owner, task_group.get_priority().class);
        let is_burst = has_burst(task_group, &self.lists);
        self.limits.user_shares.charge_time(owner, is_burst, elapsed);
        self.free_cpu_count += 1;
        let waiting_classes = self.lists.iter().map(|list| list.task_group.get_priority().class);
        self.shares.charge_time(class, waiting_classes.max(), elapsed);
    }

    /// Gives a free CPU to the best waiter that can run, with scratch if it has not started yet.
    pub fn pop(&mut self, now: Instant) -> Option<(Waiter<T>, Option<Scratch>)> {
        self.is_starved = false;
        if self.free_cpu_count == 0 {
            return None;
        }
        for index in 0..self.lists.len() {
            let task_group = &self.lists[index].task_group;
            let debt = self.limits.user_shares.get_debt(task_group.owner.user_id);
            self.lists[index].debt = if debt > 0 && has_burst(task_group, &self.lists) { debt } else { 0 };
        }
        self.lists.sort_by_cached_key(|WaiterList { task_group, is_boosted, debt, waiters }| {
            let (priority, level) = task_group.get_rank();
            (
                !task_group.is_cancelled(),
                self.shares.is_exhausted(priority.class, now - task_group.start_time),
                *debt,
                priority.class,
                !is_boosted && !waiters.iter().any(|waiter| waiter.spec.boost.is_active()),
                !task_group.is_short(),
                priority.deadline,
                level,
                // The members of a shared pass are in the order of their estimated costs, and so are their stages.
                waiters[0].spec.stage,
                waiters[0].sequence,
            )
        });
        for (list_index, list) in self.lists.iter_mut().enumerate() {
            for (index, Waiter { spec, sequence, start, .. }) in list.waiters.iter_mut().enumerate() {
                let scratch =
                    start.as_mut().and_then(|request| self.limits.try_start(spec, *sequence, request));
                if let Some(request) = start {
                    request.denied_at = request.denied_at.or(scratch.is_none().then_some(now));
                    let is_starved = scratch.is_none()
                        && !self.limits.is_oversize(spec)
                        && !self.limits.has_equivalent_task(spec);
                    spec.task_group.is_starved.store(is_starved, Relaxed);
                }
                if start.is_none() || scratch.is_some() {
                    self.free_cpu_count -= 1;
                    return Some((self.remove_at(list_index, index), scratch));
                }
            }
        }
        self.is_starved = !self.lists.is_empty();
        None
    }
}

#[cfg(test)]
mod tests {
    use plimsoll_memory::MemoryPool;
    use plimsoll_protocol::execution::{Priority, UserPriority};

    use super::*;
    use crate::scheduler::shares::MAX_DELAY;
    use crate::scheduler::tests::{MIB, create_owner};
    use crate::scheduler::{MAX_SHORT_CPU_TIME, TaskKind, TaskOwner};

    fn submit(
        queue: &mut Queue<&'static str>,
        name: &'static str,
        class: QueryClass,
        deadline: u64,
        kind: TaskKind,
        scratch_bytes: usize,
    ) {
        let priority = Priority { class, deadline };
        let owner = match name {
            "ann" => create_owner(1, deadline),
            "bob" => create_owner(2, deadline),
            "high" => TaskOwner { user_priority: UserPriority::High, ..create_owner(3, deadline) },
            _ => create_owner(0, deadline),
        };
        let task_group = TaskGroup::new(MemoryPool::new(0).create_account(priority), owner, priority);
        let spec = Arc::new(TaskSpec {
            task_group,
            kind,
            stage: StageId(0),
            scratch_bytes,
            boost: Arc::default(),
            has_condition_scratch: false,
        });
        queue.push(Waiter {
            spec,
            branch_group: None,
            sequence: deadline,
            start: Some(StartRequest::default()),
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
        submit(&mut queue, "late scan", QueryClass::Long, 2, TaskKind::Scan, MIB);
        submit(&mut queue, "latest scan", QueryClass::Long, 3, TaskKind::Scan, MIB);
        submit(&mut queue, "early scan", QueryClass::Long, 1, TaskKind::Scan, MIB);
        submit(&mut queue, "drain", QueryClass::Long, 4, TaskKind::Drain, MIB);
        let names: Vec<_> = std::iter::from_fn(|| pop_name(&mut queue)).collect();
        assert_eq!(names, ["drain", "early scan", "late scan"]);
    }

    #[test]
    fn a_boost_applies_to_a_queued_task_until_its_time_is_used() {
        let mut queue = Queue::new(2, 64 * MIB);
        submit(&mut queue, "early", QueryClass::Long, 1, TaskKind::Produce, MIB);
        submit(&mut queue, "late", QueryClass::Long, 2, TaskKind::Produce, MIB);
        let boost = queue.lists[1].waiters[0].spec.boost.clone();
        boost.set_limit(Duration::from_millis(5));
        let (waiter, _) = queue.pop(Instant::now()).unwrap();
        assert_eq!(waiter.action, "late");
        boost.charge_time(Duration::from_millis(5));
        queue.push(Waiter { start: None, ..waiter });
        assert_eq!(pop_name(&mut queue), Some("early"));
    }

    /// Runs slices of 1 ms at the time `now`, and returns how many went to the short query.
    fn count_short_slices(queue: &mut Queue<&'static str>, now: Instant, slice_count: usize) -> usize {
        let run_slice = |_: &usize| {
            let (waiter, _) = queue.pop(now).unwrap();
            let is_short = waiter.action == "short";
            queue.release_cpu(&waiter.spec.task_group, Duration::from_millis(1));
            queue.push(Waiter { start: None, ..waiter });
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
        for (cpu_time, expected_name) in [(Duration::ZERO, "earlier"), (2 * MAX_SHORT_CPU_TIME, "later")] {
            let (mut queue, kind) = (Queue::new(1, 64 * MIB), TaskKind::Scan);
            submit(&mut queue, "earlier", QueryClass::Short, 0, kind, MIB);
            submit(&mut queue, "later", QueryClass::Short, 1, kind, MIB);
            let (waiter, _) = queue.pop(Instant::now()).unwrap();
            waiter.spec.task_group.cpu_nanoseconds.store(cpu_time.as_nanos() as u64, Relaxed);
            queue.release_cpu(&waiter.spec.task_group, cpu_time);
            queue.push(Waiter { start: None, ..waiter });
            assert_eq!(pop_name(&mut queue), Some(expected_name));
        }
    }

    /// Submits an execution for each of `executions`, in the order of their deadlines. Returns how many of 1,700 slices
    /// each gets once all credit is used.
    fn count_slices(executions: &[(&'static str, QueryClass)]) -> Vec<usize> {
        let (mut queue, now) = (Queue::new(1, 64 * MIB), Instant::now());
        for (&(name, class), deadline) in executions.iter().zip(0..) {
            submit(&mut queue, name, class, deadline, TaskKind::Produce, MIB);
        }
        let mut slice_counts = vec![0; executions.len()];
        for slice_index in -20_000..1700 {
            let (waiter, _) = queue.pop(now).unwrap();
            slice_counts[waiter.sequence as usize] += usize::from(slice_index >= 0);
            queue.release_cpu(&waiter.spec.task_group, Duration::from_millis(1));
            queue.push(Waiter { start: None, ..waiter });
        }
        slice_counts
    }

    #[test]
    fn a_burst_gets_the_share_of_one_user() {
        use QueryClass::{Long, Medium, Short};
        let cases: [(&[_], &[usize]); 8] = [
            (&[("ann", Long), ("bob", Long)], &[1700, 0]),
            (&[("ann", Long), ("ann", Long)], &[1700, 0]),
            (&[("ann", Long), ("ann", Long), ("bob", Long)], &[850, 0, 850]),
            (&[("ann", Short), ("ann", Short), ("bob", Short)], &[850, 0, 850]),
            (&[("bob", Long), ("ann", Long), ("ann", Long)], &[1700, 0, 0]),
            (
                &[("ann", Long), ("ann", Long), ("bob", Long), ("bob", Long), ("cy", Long)],
                &[567, 0, 567, 0, 567],
            ),
            (&[("high", Long), ("high", Long), ("bob", Long)], &[1600, 0, 100]),
            (&[("ann", Medium), ("ann", Medium), ("ann", Long)], &[850, 0, 850]),
        ];
        for (executions, expected_counts) in cases {
            let counts = count_slices(executions);
            let is_close = |(count, expected): (&usize, &usize)| count.abs_diff(*expected) <= 10;
            assert!(counts.iter().zip(expected_counts).all(is_close), "{executions:?}: {counts:?}");
        }
    }

    #[test]
    fn keeps_scratch_for_draining_while_scans_wait_for_credit() {
        let mut queue = Queue::new(2, 10 * MIB);
        submit(&mut queue, "first scan", QueryClass::Long, 0, TaskKind::Scan, 5 * MIB);
        submit(&mut queue, "second scan", QueryClass::Long, 1, TaskKind::Scan, 5 * MIB);
        assert_eq!([pop_name(&mut queue), pop_name(&mut queue)], [Some("first scan"), None]);
        assert!(queue.is_starved());
        submit(&mut queue, "drain", QueryClass::Long, 2, TaskKind::Drain, 4 * MIB);
        assert_eq!(pop_name(&mut queue), Some("drain"));
    }
}
