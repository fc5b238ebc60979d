//! Which task reads which buckets of one stage's [loops](plimsoll_protocol::cache::claims). It has no I/O and no clock.
//!
//! A *work unit* is one bucket of one loop. A *task* is one worker's run of the stage.
//!
//! ```text
//! pending ── claim_range ─▶ assigned ── commit_task ─▶ committed
//!    ▲                         │                          │
//!    └───────── fence_task ────┴──────────────────────────┘
//! ```
//!
//! The pending buckets form one queue for each worker: those of which it is the first replica. A task claims from its
//! worker's queue, and from the longest other queue whose buckets it can read.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use plimsoll_protocol::bucket_map::{BUCKET_COUNT, Bucket};
use plimsoll_protocol::cache::claims::{LoopReport, RangeClaim, take_aligned_prefix};
use plimsoll_protocol::cache::piece::BucketSet;
use plimsoll_protocol::define_id;

/// A task prefers its worker's queue until another is this many times as long. It thus helps a slow worker before its own
/// queue is empty, and other workers help with that queue in turn.
const BACKLOG_FACTOR: usize = 2;
/// Unless its claim asks for more, an assignment has at most this fraction of an equal share, which bounds what a slow
/// worker takes before it lags...
const EQUAL_SHARE_DIVISOR: usize = 32;
/// ...and at most this fraction of what the task would still read at its pace so far, so that all end together.
const REMAINING_SHARE_DIVISOR: usize = 4;

define_id! {
    /// Numbers the tasks of one [`AssignmentTable`].
    TaskId
}

/// Why a task's output must be discarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// The task was fenced or committed before.
    NotOpen,
    /// It has reported other buckets than were assigned to it, and is now fenced.
    WrongBuckets,
}

/// What the committed tasks have read of one loop.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Coverage {
    /// Each bucket exactly once. It has the sums of their [`LoopReport::stored_row_counts`].
    Complete(Vec<Option<u64>>),
    /// No bucket twice, but a task needed no more rows, as under a `LIMIT`.
    Truncated,
    /// A bucket is in no committed task, or in several.
    Incomplete,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum TaskState {
    Open,
    Committed,
    Fenced,
}

struct Task {
    partition: usize,
    state: TaskState,
}

/// One task's part in one loop, from its first claim until it is fenced.
struct Claimant {
    readable_buckets: BucketSet,
    /// The queues that may have some of those.
    queue_indexes: Vec<usize>,
    assigned_runs: Vec<Range<Bucket>>,
    assigned_count: usize,
    report: Option<LoopReport>,
}

struct LoopState {
    /// By partition.
    queues: Vec<BucketSet>,
    pending_count: usize,
    claimants: BTreeMap<TaskId, Claimant>,
}

/// What a committed task has read, and what its worker could read. Both are by loop.
#[derive(Clone)]
pub struct CommittedTask {
    reports: Vec<Option<LoopReport>>,
    readable_buckets: Vec<BucketSet>,
}

impl CommittedTask {
    /// Whether the workers of `tasks` can together read each bucket of each loop that they have run.
    pub fn cover_all_buckets<'a>(tasks: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let loop_count = tasks.clone().map(|task| task.reports.len()).max().unwrap_or(0);
        (0..loop_count).all(|index| {
            tasks.clone().all(|task| task.reports[index].is_none())
                || BucketSet::from_union(tasks.clone().map(|task| &task.readable_buckets[index]))
                    .count_buckets()
                    == BUCKET_COUNT
        })
    }
}

pub struct AssignmentTable {
    /// Once set, every claim is answered with `None`.
    pub is_stopped: bool,
    first_replicas: Arc<[BucketSet]>,
    loops: Vec<LoopState>,
    tasks: Vec<Task>,
}

impl AssignmentTable {
    /// `first_replicas` is by partition, and has each bucket once. It affects only which task gets a bucket.
    pub fn new(loop_count: usize, first_replicas: Arc<[BucketSet]>) -> Self {
        let create_loop = |_| LoopState {
            queues: first_replicas.to_vec(),
            pending_count: BUCKET_COUNT,
            claimants: BTreeMap::new(),
        };
        Self {
            loops: (0..loop_count).map(create_loop).collect(),
            first_replicas,
            tasks: Vec::new(),
            is_stopped: false,
        }
    }

    pub fn open_task(&mut self, partition: u32) -> TaskId {
        self.tasks.push(Task { partition: partition as usize, state: TaskState::Open });
        TaskId::from_index(self.tasks.len() - 1)
    }

    /// Returns `None` if the task is not open, or can read no pending bucket.
    pub fn claim_range(&mut self, task: TaskId, loop_index: usize, claim: &RangeClaim) -> Option<BucketSet> {
        let Task { partition, state: TaskState::Open } = self.tasks[task] else { return None };
        let LoopState { queues, pending_count, claimants } = &mut self.loops[loop_index];
        if let Some(buckets) = &claim.readable_buckets {
            claimants.entry(task).or_insert_with(|| Claimant::new(buckets, &self.first_replicas));
        }
        let claimant = claimants.get_mut(&task).filter(|_| !self.is_stopped)?;
        let candidates = claimant.queue_indexes.iter().filter_map(|&index| {
            let buckets = queues[index].compute_intersection(&claimant.readable_buckets);
            (!buckets.is_empty()).then_some((index, buckets))
        });
        let (index, buckets) = candidates.max_by_key(|(index, _)| {
            let is_own = *index == partition;
            (queues[*index].count_buckets() * if is_own { BACKLOG_FACTOR } else { 1 }, is_own)
        })?;
        let max_count = choose_bucket_count(claim, claimant.assigned_count, *pending_count, queues.len());
        let range = take_aligned_prefix(&buckets, max_count);
        queues[index] = queues[index].compute_difference(&range);
        *pending_count -= range.count_buckets();
        claimant.assigned_count += range.count_buckets();
        claimant.assigned_runs.extend_from_slice(range.get_runs());
        Some(range)
    }

    pub fn record_report(&mut self, task: TaskId, loop_index: usize, report: LoopReport) {
        if self.tasks[task].state == TaskState::Open
            && let Some(claimant) = self.loops[loop_index].claimants.get_mut(&task)
        {
            claimant.report = Some(report);
        }
    }

    /// Commits all the task's work units, or none.
    pub fn commit_task(&mut self, task: TaskId) -> Result<(), Rejection> {
        if self.tasks[task].state != TaskState::Open {
            return Err(Rejection::NotOpen);
        }
        let is_misreported = |claimant: &Claimant| {
            claimant.report.as_ref().is_some_and(|report| report.buckets != claimant.list_assigned_buckets())
        };
        if self.loops.iter().filter_map(|state| state.claimants.get(&task)).any(is_misreported) {
            self.fence_task(task);
            return Err(Rejection::WrongBuckets);
        }
        self.tasks[task].state = TaskState::Committed;
        Ok(())
    }

    /// Makes the task's work units pending again, also if it was committed. It can claim and commit nothing afterwards.
    pub fn fence_task(&mut self, task: TaskId) {
        self.tasks[task].state = TaskState::Fenced;
        for state in &mut self.loops {
            let Some(claimant) = state.claimants.remove(&task) else { continue };
            let buckets = claimant.list_assigned_buckets();
            state.pending_count += claimant.assigned_count;
            for index in claimant.queue_indexes {
                let returned = buckets.compute_intersection(&self.first_replicas[index]);
                state.queues[index] = state.queues[index].compute_union(&returned);
            }
        }
    }

    /// Returns the tasks of `partition`, or `None` unless each is committed and has reported all that it has read.
    pub fn export_tasks(&self, partition: u32) -> Option<Vec<CommittedTask>> {
        let tasks =
            TaskId::iterate_ids().zip(&self.tasks).filter(|(_, task)| task.partition == partition as usize);
        let export_task = |(id, task): (TaskId, &Task)| {
            let claimants = self.loops.iter().map(|state| state.claimants.get(&id));
            let is_reported = claimants.clone().flatten().all(|claimant| claimant.report.is_some());
            (task.state == TaskState::Committed && is_reported).then(|| CommittedTask {
                reports: claimants.clone().map(|claimant| claimant?.report.clone()).collect(),
                readable_buckets: claimants
                    .map(|claimant| {
                        claimant.map(|claimant| claimant.readable_buckets.clone()).unwrap_or_default()
                    })
                    .collect(),
            })
        };
        tasks.map(export_task).collect()
    }

    /// Adds a task of an earlier execution, whose output `partition` retains. Its buckets are no longer pending.
    pub fn import_task(&mut self, partition: u32, task: CommittedTask) {
        let id = self.open_task(partition);
        self.tasks[id].state = TaskState::Committed;
        for ((state, report), readable_buckets) in
            self.loops.iter_mut().zip(task.reports).zip(task.readable_buckets)
        {
            let Some(report) = report else { continue };
            let mut claimant = Claimant::new(&readable_buckets, &self.first_replicas);
            for &index in &claimant.queue_indexes {
                let remaining = state.queues[index].compute_difference(&report.buckets);
                state.pending_count -= state.queues[index].count_buckets() - remaining.count_buckets();
                state.queues[index] = remaining;
            }
            claimant.assigned_runs = report.buckets.get_runs().to_vec();
            claimant.assigned_count = report.buckets.count_buckets();
            state.claimants.insert(id, Claimant { report: Some(report), ..claimant });
        }
    }

    /// Whether the other workers have said that they can read each bucket of each loop that has begun.
    pub fn is_readable_without(&self, partition: u32) -> bool {
        self.loops.iter().filter(|state| !state.claimants.is_empty()).all(|state| {
            let others =
                state.claimants.iter().filter(|(task, _)| self.tasks[**task].partition != partition as usize);
            BucketSet::from_union(others.map(|(_, claimant)| &claimant.readable_buckets)).count_buckets()
                == BUCKET_COUNT
        })
    }

    pub fn get_pending_count(&self, loop_index: usize) -> usize {
        self.loops[loop_index].pending_count
    }

    pub fn get_assigned_count(&self, task: TaskId, loop_index: usize) -> usize {
        self.loops[loop_index].claimants.get(&task).map_or(0, |claimant| claimant.assigned_count)
    }

    /// Whether a bucket is pending that no task can read, although each that is not fenced has said what it can read.
    pub fn has_unreadable_bucket(&self, loop_index: usize) -> bool {
        let LoopState { queues, claimants, .. } = &self.loops[loop_index];
        claimants.len() == self.tasks.iter().filter(|task| task.state != TaskState::Fenced).count()
            && !BucketSet::from_union(claimants.values().map(|claimant| &claimant.readable_buckets))
                .contains_set(&BucketSet::from_union(queues.iter()))
    }

    /// Checks the reports of the committed tasks, and relies on no other state.
    pub fn check_coverage(&self, loop_index: usize) -> Coverage {
        let tasks = TaskId::iterate_ids().zip(&self.tasks);
        let committed = tasks.filter(|(_, task)| task.state == TaskState::Committed);
        let reports = Vec::from_iter(
            committed.map(|(task, _)| self.loops[loop_index].claimants.get(&task)?.report.as_ref()),
        );
        let sets = reports.iter().flatten().map(|report| &report.buckets);
        let bucket_count = BucketSet::from_union(sets.clone()).count_buckets();
        if bucket_count != sets.map(BucketSet::count_buckets).sum::<usize>() {
            return Coverage::Incomplete;
        }
        if bucket_count < BUCKET_COUNT {
            return if reports.contains(&None) { Coverage::Truncated } else { Coverage::Incomplete };
        }
        let mut totals = Vec::new();
        for LoopReport { stored_row_counts, .. } in reports.into_iter().flatten() {
            totals.resize(stored_row_counts.len(), Some(0));
            totals
                .iter_mut()
                .zip(stored_row_counts)
                .for_each(|(total, count)| *total = total.zip(*count).map(|(sum, count)| sum + count));
        }
        Coverage::Complete(totals)
    }
}

impl Claimant {
    fn new(readable_buckets: &BucketSet, first_replicas: &[BucketSet]) -> Self {
        let indexes =
            (0..first_replicas.len()).filter(|&index| first_replicas[index].intersects_set(readable_buckets));
        Self {
            readable_buckets: readable_buckets.clone(),
            queue_indexes: indexes.collect(),
            assigned_runs: Vec::new(),
            assigned_count: 0,
            report: None,
        }
    }

    fn list_assigned_buckets(&self) -> BucketSet {
        BucketSet::from_runs(self.assigned_runs.iter().cloned())
    }
}

/// Returns the most buckets for `claim`, whose task has `assigned_count`. Its pace is its part of all assigned buckets.
fn choose_bucket_count(
    claim: &RangeClaim,
    assigned_count: usize,
    pending_count: usize,
    partition_count: usize,
) -> usize {
    let first_count = BUCKET_COUNT.div_ceil(partition_count * EQUAL_SHARE_DIVISOR);
    let remaining_count = pending_count * (assigned_count + first_count)
        / (BUCKET_COUNT - pending_count + first_count * partition_count);
    let count = first_count.min(remaining_count / REMAINING_SHARE_DIVISOR);
    count.min((*claim.bucket_counts.end()).into()).max((*claim.bucket_counts.start()).into()).max(1)
}
