//! Runs compute tasks by priority, within the worker's CPU and scratch limits.
//!
//! A *task* is a closure on a thread of its own. It starts when it gets both a CPU and its scratch, so a
//! queued task holds nothing. It keeps the scratch until it returns. It gives up the CPU when it blocks on
//! storage ([`release_cpu`]), and between batches or within a long expression if a better task waits
//! ([`Task::yield_cpu`], [`preempt_task`]). After blocking it carries on without a CPU until its next yield, so it
//! never waits for one while it holds a lock.
//!
//! Scans and drains alternate every few milliseconds. Waking another thread for that would leave a core idle
//! each time, so a yielding scan runs the drain on its own thread.
//!
//! Scratch comes from a static budget that operators cannot borrow, or else from free pool memory. If both lack
//! it, [`limits`] decides whether the task *claims* it: it queues for the pool, which revokes to make room.
//!
//! Every thread takes the scheduler's lock about once a millisecond, so its holder reads no CPU clock and wakes no
//! compute thread.

mod cpu_time;
mod limits;
mod queue;
mod shares;
mod users;

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use plimsoll_memory::audit::Owner;
use plimsoll_memory::{MemoryPool, QueryMemory, ScratchRequest};
use plimsoll_protocol::control::TICK_INTERVAL;
use plimsoll_protocol::execution::{Priority, QueryClass, ScratchDemand, TaskStatus};
use plimsoll_protocol::plan::StageId;
use plimsoll_protocol::preemption::run_with_check;
use plimsoll_protocol::{Result, bail, error};
use tokio::sync::oneshot;

use self::cpu_time::{BlockingTimer, TaskClock};
pub use self::cpu_time::{CpuCounters, read_thread_cpu_time};
use self::limits::{Scratch, StartRequest};
use self::queue::{Queue, Waiter};
pub use self::users::TaskOwner;

/// The time that a task runs before it considers yielding, which amortizes the switch and the cold caches.
const TIME_SLICE: Duration = Duration::from_millis(1);
/// A draining task loses its boost after this long, so that an exploding join cannot abuse it.
const MAX_BOOST_TIME: Duration = Duration::from_millis(20);
/// How long the oldest request for pool scratch may wait.
const POOL_SCRATCH_TIMEOUT: Duration = Duration::from_secs(30);
/// A task that needs other queries to end may be in a cycle: they may wait for its query on another worker, or be
/// suspended for it. A retry loses only the work so far, so the task waits for twice its query's age, and at least this.
const MIN_EXCLUSION_TIMEOUT: Duration = Duration::from_secs(5);

/// How long a short query's task waits for scratch before other queries spill for it.
const SHORT_SCRATCH_TIMEOUT: Duration = Duration::from_millis(200);
/// A short query that has used more CPU time on a worker was underestimated. Its coordinator demotes it only later.
pub const MAX_SHORT_CPU_TIME: Duration = Duration::from_millis(100);
/// The CPU time of a task group in level 0. Each further level lasts twice as long.
const FIRST_LEVEL_CPU_TIME: Duration = Duration::from_millis(250);

thread_local! {
    static CURRENT_TASK: RefCell<Option<Rc<Task>>> = const { RefCell::new(None) };
}

/// Lets another task use the calling task's CPU. Call it just before blocking on storage.
pub fn release_cpu() {
    if let Some(task) = CURRENT_TASK.with_borrow(Clone::clone) {
        task.release_cpu();
    }
}

/// Like [`Task::check_cancellation`] for the calling task.
pub fn check_task_cancellation() -> Result<()> {
    CURRENT_TASK.with_borrow(Clone::clone).map_or(Ok(()), |task| task.check_cancellation())
}

/// Like [`Task::yield_cpu`] for the calling task, from within an expression. No other task runs on its thread
/// meanwhile, since the expression may be using the thread's state.
pub fn preempt_task() -> Result<()> {
    CURRENT_TASK.with_borrow(Clone::clone).map_or(Ok(()), |task| task.offer_cpu(false))
}

/// The tasks that the same members of one execution own, which are ranked and cancelled together. They have the
/// execution's memory account and priority.
pub struct TaskGroup {
    pub memory: QueryMemory,
    owner: TaskOwner,
    priority: Mutex<Priority>,
    is_cancelled: AtomicBool,
    /// See [`TaskStatus::is_starved`].
    is_starved: AtomicBool,
    cpu_nanoseconds: AtomicU64,
    /// The CPU time of other groups' slices that have ended in [`Task::run_branch`] for this one.
    pub branch_nanoseconds: AtomicU64,
    start_time: Instant,
}

impl TaskGroup {
    pub fn new(memory: QueryMemory, owner: TaskOwner, priority: Priority) -> Arc<Self> {
        Arc::new(Self {
            memory,
            owner,
            priority: Mutex::new(priority),
            is_cancelled: false.into(),
            is_starved: false.into(),
            cpu_nanoseconds: 0.into(),
            branch_nanoseconds: 0.into(),
            start_time: Instant::now(),
        })
    }

    pub fn get_priority(&self) -> Priority {
        *self.priority.lock()
    }

    pub fn set_priority(&self, priority: Priority) {
        *self.priority.lock() = priority;
        self.memory.set_priority(priority);
    }

    pub fn get_cpu_time(&self) -> Duration {
        Duration::from_nanos(self.cpu_nanoseconds.load(Relaxed))
    }

    /// The groups of one execution have equal priorities, and the one in the lowest level of CPU time goes first.
    fn get_rank(&self) -> (Priority, u32) {
        let level = (self.get_cpu_time().as_nanos() / FIRST_LEVEL_CPU_TIME.as_nanos() + 1).ilog2();
        (self.get_priority(), level)
    }

    fn is_short(&self) -> bool {
        self.get_cpu_time() <= MAX_SHORT_CPU_TIME && self.get_priority().class == QueryClass::Short
    }

    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(Relaxed)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TaskKind {
    /// Reads a split.
    Scan,
    /// Consumes an exchange, which lets the tasks of other workers release their scratch.
    Drain,
    /// Emits an operator's state.
    Produce,
}

pub struct TaskSpec {
    pub task_group: Arc<TaskGroup>,
    pub kind: TaskKind,
    pub boost: Arc<Boost>,
    /// Later stages run first.
    pub stage: StageId,
    pub scratch_bytes: usize,
    /// Whether `scratch_bytes` includes what an earlier attempt reserved for a join's condition. That attempt could
    /// use the whole static budget beside its reservation, so this task can too.
    pub has_condition_scratch: bool,
}

/// The CPU time for which some tasks run ahead of the more urgent queries of their class, as a [`TaskKind::Drain`] does.
#[derive(Default)]
pub struct Boost {
    limit_nanoseconds: AtomicU64,
    used_nanoseconds: AtomicU64,
}

impl Boost {
    /// It also applies to the tasks that are queued. A repeated call adds nothing.
    pub fn set_limit(&self, cpu_time: Duration) {
        self.limit_nanoseconds.store(cpu_time.as_nanos() as u64, Relaxed);
    }

    fn is_active(&self) -> bool {
        self.used_nanoseconds.load(Relaxed) < self.limit_nanoseconds.load(Relaxed)
    }

    fn charge_time(&self, cpu_time: Duration) {
        if self.is_active() {
            self.used_nanoseconds.fetch_add(cpu_time.as_nanos() as u64, Relaxed);
        }
    }
}

/// A task's work. It returns the notification of its submitter, which runs once the scratch is released.
type Job = Box<dyn FnOnce(&Task) -> Box<dyn FnOnce()> + Send>;
type Launch = (Job, Task, Scratch);

enum Action {
    Start(Job),
    Resume(Arc<Resumption>),
}

/// What a task does after it has offered its CPU.
enum Turn {
    Own,
    Nested(Box<Launch>),
    Queued,
}

/// Wakes a suspended task.
#[derive(Default)]
struct Resumption {
    is_signalled: Mutex<bool>,
    condition: Condvar,
}

impl Resumption {
    fn send_signal(&self) {
        *self.is_signalled.lock() = true;
        self.condition.notify_one();
    }

    fn wait_for_signal(&self) {
        self.condition
            .wait_while(&mut self.is_signalled.lock(), |is_signalled| !std::mem::take(is_signalled));
    }
}

struct State {
    queue: Queue<Action>,
    /// The most recently used thread is last.
    idle_threads: Vec<mpsc::Sender<Launch>>,
    cpu_counters: CpuCounters,
    /// That of all tasks, with or without a CPU of the scheduler.
    total_cpu_time: Duration,
}

pub struct TaskScheduler {
    state: Mutex<State>,
    pool: Arc<MemoryPool>,
    next_sequence: AtomicU64,
}

impl TaskScheduler {
    pub fn new(thread_count: usize, scratch_bytes: usize, pool: Arc<MemoryPool>) -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::new(State {
                queue: Queue::new(thread_count, scratch_bytes),
                idle_threads: Vec::new(),
                cpu_counters: CpuCounters::default(),
                total_cpu_time: Duration::ZERO,
            }),
            pool,
            next_sequence: 0.into(),
        })
    }

    /// Runs `work` as a task. Dropping the future does not stop the task: cancelling its group does.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        spec: TaskSpec,
        work: impl FnOnce(&Task) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (owner, scratch_bytes) = (spec.task_group.memory.get_owner(), spec.scratch_bytes);
        let work = move |task: &Task| owner.run_task(scratch_bytes, || work(task));
        let (start_signal, started) = oneshot::channel::<()>();
        let (sender, receiver) = oneshot::channel();
        let job: Job = Box::new(move |task| {
            drop(start_signal);
            let outcome =
                catch_unwind(AssertUnwindSafe(|| task.check_cancellation().and_then(|()| work(task))));
            let result = outcome.unwrap_or_else(|panic| {
                let message =
                    panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
                Err(error!(Internal, "task failed: {}", message.unwrap_or("unknown panic")))
            });
            Box::new(move || drop(sender.send(result)))
        });
        let (is_boosted, sequence) = (spec.kind == TaskKind::Drain, self.next_sequence.fetch_add(1, Relaxed));
        let (spec, request) = (Arc::new(spec), StartRequest::default());
        let claim_signal = request.claim_signal.clone();
        let (start, action) = (Some(request), Action::Start(job));
        {
            let mut state = self.state.lock();
            state.queue.push(Waiter {
                spec: spec.clone(),
                branch_group: None,
                sequence,
                start,
                is_boosted,
                action,
            });
            self.dispatch_tasks(state);
        }
        let claim_until_started = async {
            claim_signal.notified().await;
            tokio::select! {
                _ = started => Ok(()),
                outcome = self.claim_for_waiter(&spec, sequence) => outcome,
            }
        };
        tokio::select! {
            result = receiver => result.expect("every task reports its result"),
            Err(error) = claim_until_started => Err(error),
        }
    }

    /// Gives a queued task its scratch from the pool. An oversize task that cannot get it leaves the queue and fails.
    async fn claim_for_waiter(self: &Arc<Self>, spec: &TaskSpec, sequence: u64) -> Result<()> {
        let is_oversize = self.state.lock().queue.limits.is_oversize(spec);
        let exclusion_timeout = if is_oversize {
            (2 * spec.task_group.start_time.elapsed()).clamp(MIN_EXCLUSION_TIMEOUT, POOL_SCRATCH_TIMEOUT)
        } else {
            tokio::time::sleep(SHORT_SCRATCH_TIMEOUT).await;
            Duration::MAX
        };
        let memory = &spec.task_group.memory;
        let claim_bytes = self.state.lock().queue.limits.compute_claim_bytes(spec);
        let claim = claim_pool_scratch(memory, claim_bytes, exclusion_timeout).await;
        let mut state = self.state.lock();
        let Some(waiter) = state.queue.remove(sequence) else { return Ok(()) };
        // The task may have started meanwhile, and now wait only for a CPU.
        if waiter.start.is_none() {
            state.queue.push(waiter);
            return Ok(());
        }
        if is_oversize && let Err(error) = claim {
            state.queue.limits.leave_reserve(sequence);
            self.dispatch_tasks(state);
            if claim_bytes <= memory.get_max_scratch_bytes() {
                let (task_bytes, is_contended) =
                    (claim_bytes as u64, memory.is_scratch_contended(claim_bytes));
                memory.record_refused_scratch(ScratchDemand {
                    task_bytes,
                    is_contended,
                    ..Default::default()
                });
            }
            return Err(error);
        }
        let denied_at = waiter.start.as_ref().and_then(|request| request.denied_at);
        let start = Some(StartRequest { claim: claim.ok(), denied_at, ..StartRequest::default() });
        state.queue.push(Waiter { start, ..waiter });
        self.dispatch_tasks(state);
        Ok(())
    }

    /// Returns the status of the execution that consists of `task_groups`, and begins its next period.
    pub fn take_task_status(&self, task_groups: &[&Arc<TaskGroup>]) -> TaskStatus {
        let queue = &self.state.lock().queue;
        let starved_count = task_groups.iter().filter(|group| group.is_starved.swap(false, Relaxed)).count();
        TaskStatus {
            has_live: task_groups.iter().any(|group| queue.limits.has_live_task(group)),
            has_queued: task_groups.iter().any(|group| queue.has_waiter(group)),
            is_starved: starved_count > 0,
        }
    }

    /// Returns the most static scratch that one task can get.
    pub fn get_max_static_bytes(&self) -> usize {
        self.state.lock().queue.limits.max_static_bytes
    }

    pub fn get_cpu_counters(&self) -> CpuCounters {
        self.state.lock().cpu_counters
    }

    pub fn get_total_cpu_time(&self) -> Duration {
        self.state.lock().total_cpu_time
    }

    /// Makes the group's tasks fail at their next yield, and runs them ahead of all others until they do. That
    /// includes the tasks of other groups that are in [`Task::run_branch`] for it, until they have left the branch.
    pub fn cancel(self: &Arc<Self>, task_group: &TaskGroup) {
        task_group.is_cancelled.store(true, Relaxed);
        let mut state = self.state.lock();
        state.queue.regroup_waiters();
        self.dispatch_tasks(state);
    }

    fn dispatch_tasks(self: &Arc<Self>, state: MutexGuard<State>) {
        self.launch_tasks(state, None);
    }

    /// Launches `popped`, and every other task that can get a CPU.
    fn launch_tasks(
        self: &Arc<Self>,
        mut state: MutexGuard<State>,
        popped: Option<(Waiter<Action>, Option<Scratch>)>,
    ) {
        let (State { queue, idle_threads, .. }, now) = (&mut *state, Instant::now());
        let launches: Vec<_> = (popped.into_iter().chain(std::iter::from_fn(|| queue.pop(now))))
            .map(|(waiter, scratch)| (waiter, scratch.map(|scratch| (scratch, idle_threads.pop()))))
            .collect();
        drop(state);
        for (Waiter { spec, sequence, action, start, .. }, resources) in launches {
            match action {
                Action::Resume(resumption) => resumption.send_signal(),
                Action::Start(job) => {
                    let (scratch, thread) = resources.expect("a new task gets scratch");
                    let thread = thread.unwrap_or_else(|| Owner::WORKER.run(spawn_thread));
                    let launch = (job, Task::new(self, spec, sequence, start, false), scratch);
                    thread.send(launch).expect("compute threads never exit");
                }
            }
        }
    }
}

/// Fails once other queries' minimums have excluded the request for `exclusion_timeout` without a gap.
async fn claim_pool_scratch(
    memory: &QueryMemory,
    bytes: usize,
    exclusion_timeout: Duration,
) -> Result<ScratchRequest> {
    let (request, mut oldest_duration, mut excluded_duration) =
        (memory.request_scratch(bytes)?, Duration::ZERO, Duration::ZERO);
    while tokio::time::timeout(TICK_INTERVAL, request.wait_until_granted()).await.is_err() {
        let advance = |duration, is_true| if is_true { duration + TICK_INTERVAL } else { Duration::ZERO };
        oldest_duration = advance(oldest_duration, request.is_oldest());
        excluded_duration = advance(excluded_duration, request.is_excluded());
        if oldest_duration >= POOL_SCRATCH_TIMEOUT || excluded_duration >= exclusion_timeout {
            let duration = oldest_duration.max(excluded_duration);
            bail!(
                OutOfMemory,
                "a row or Parquet page needs {bytes} bytes to process, which were not free within {duration:?}"
            );
        }
    }
    Ok(request)
}

/// Runs a task on this thread. Then calls `continue_with` with the state in which the task has just ended.
fn run_task<T>(
    (job, task, scratch): Launch,
    continue_with: impl FnOnce(&Arc<TaskScheduler>, MutexGuard<State>) -> T,
) -> T {
    let task = Rc::new(task);
    let outer_task = CURRENT_TASK.replace(Some(task.clone()));
    task.clock.skip_cpu_time();
    let TaskOwner { execution_id, user_id, .. } = task.spec.task_group.owner;
    let notify = crate::aborts::run_for_execution(execution_id, user_id, || {
        run_with_check(preempt_task, || job(&task))
    });
    CURRENT_TASK.set(outer_task);
    let mut state = task.end_slice();
    state.queue.limits.finish_task(&task.spec, task.sequence, scratch);
    let result = continue_with(&task.scheduler, state);
    notify();
    result
}

fn spawn_thread() -> mpsc::Sender<Launch> {
    let (sender, launches) = mpsc::channel::<Launch>();
    let own_sender = sender.clone();
    let run_tasks = move || {
        for launch in launches {
            run_task(launch, |scheduler, mut state| {
                state.idle_threads.push(own_sender.clone());
                scheduler.dispatch_tasks(state);
            });
        }
    };
    std::thread::Builder::new()
        .name("compute".into())
        .spawn(run_tasks)
        .expect("cannot start a compute thread");
    sender
}

/// A running task's handle on the scheduler.
pub struct Task {
    scheduler: Arc<TaskScheduler>,
    spec: Arc<TaskSpec>,
    sequence: u64,
    /// Whether the task runs on the thread of a scan, which cannot continue until it ends.
    is_nested: bool,
    /// The time before its start since a CPU was first free for it.
    pub scratch_wait_time: Duration,
    /// `None` while the task has no CPU.
    slice_start: Cell<Option<Instant>>,
    pub clock: TaskClock,
    /// The part of the clock's time that has been added to the task group's.
    charged_cpu_time: Cell<Duration>,
    /// The length of the slices that have ended.
    completed_time: Cell<Duration>,
    /// Runs from [`Self::release_cpu`] until the task asks for a CPU again.
    blocking_timer: Cell<Option<BlockingTimer>>,
    blocked_time: Cell<Duration>,
    resumption: Arc<Resumption>,
    /// The group whose operators the task is running, if that is not its own.
    branch_group: RefCell<Option<Arc<TaskGroup>>>,
}

impl Task {
    fn new(
        scheduler: &Arc<TaskScheduler>,
        spec: Arc<TaskSpec>,
        sequence: u64,
        request: Option<StartRequest>,
        is_nested: bool,
    ) -> Self {
        let now = Instant::now();
        Self {
            scheduler: scheduler.clone(),
            spec,
            sequence,
            is_nested,
            scratch_wait_time: now - request.and_then(|request| request.denied_at).unwrap_or(now),
            slice_start: Cell::new(Some(now)),
            clock: TaskClock::new(now),
            charged_cpu_time: Cell::default(),
            blocking_timer: Cell::default(),
            blocked_time: Cell::default(),
            completed_time: Cell::default(),
            resumption: Arc::default(),
            branch_group: RefCell::default(),
        }
    }

    /// Returns how long the task has slept after its calls of [`Self::release_cpu`].
    pub fn measure_blocked_time(&self) -> Duration {
        let current = self.blocking_timer.get().map_or(Duration::ZERO, |timer| {
            timer.measure_blocked_time(self.clock.measure_cpu_time() - self.charged_cpu_time.get())
        });
        self.blocked_time.get() + current
    }

    /// Returns how long the task has held a CPU.
    pub fn get_held_time(&self) -> Duration {
        self.completed_time.get() + self.slice_start.get().map_or(Duration::ZERO, |start| start.elapsed())
    }

    /// Whether another task cannot run until this or some other live task ends.
    pub fn is_blocking_others(&self) -> bool {
        self.is_nested || self.scheduler.state.lock().queue.is_starved() || self.scheduler.pool.has_waiters()
    }

    /// Runs `work` on the operators of `task_group`, whose cancellation then fails the yields in it.
    pub fn run_branch<T>(&self, task_group: &Arc<TaskGroup>, work: impl FnOnce() -> T) -> T {
        let outer_group = self.branch_group.replace(Some(task_group.clone()));
        let result = work();
        self.branch_group.replace(outer_group);
        result
    }

    pub fn check_cancellation(&self) -> Result<()> {
        if self.branch_group.borrow().iter().chain([&self.spec.task_group]).any(|group| group.is_cancelled())
        {
            bail!(Cancelled, "the query attempt was cancelled");
        }
        Ok(())
    }

    /// Returns holding a CPU, after any better task has had its turn.
    pub fn yield_cpu(&self) -> Result<()> {
        self.offer_cpu(self.spec.kind == TaskKind::Scan)
    }

    fn offer_cpu(&self, may_nest: bool) -> Result<()> {
        if self.slice_start.get().is_none_or(|start| start.elapsed() >= TIME_SLICE) {
            let mut turn = self.requeue(self.end_slice(), may_nest);
            while let Turn::Nested(launch) = turn {
                turn = run_task(*launch, |_, state| self.requeue(state, may_nest));
                self.clock.skip_cpu_time();
            }
            if matches!(turn, Turn::Queued) {
                self.resumption.wait_for_signal();
            }
            self.slice_start.set(Some(Instant::now()));
        }
        self.check_cancellation()
    }

    /// Queues for a CPU. If that goes to a task that may run nested, leaves the queue again.
    fn requeue(&self, mut state: MutexGuard<State>, may_nest: bool) -> Turn {
        let is_boosted = self.spec.kind == TaskKind::Drain && self.get_held_time() < MAX_BOOST_TIME;
        let (spec, action) = (self.spec.clone(), Action::Resume(self.resumption.clone()));
        let (branch_group, sequence) = (self.branch_group.borrow().clone(), self.sequence);
        state.queue.push(Waiter { spec, branch_group, sequence, start: None, is_boosted, action });
        let (turn, popped) = match state.queue.pop(Instant::now()) {
            Some((waiter, _)) if waiter.sequence == self.sequence => (Turn::Own, None),
            Some((Waiter { action: Action::Start(job), spec, sequence, start, .. }, Some(scratch)))
                if may_nest && self.can_nest(&spec) =>
            {
                state.queue.remove(self.sequence);
                (
                    Turn::Nested(
                        (job, Task::new(&self.scheduler, spec, sequence, start, true), scratch).into(),
                    ),
                    None,
                )
            }
            popped => (Turn::Queued, popped),
        };
        self.scheduler.launch_tasks(state, popped);
        turn
    }

    /// Whether this scan may wait for all of another task. No drain depends on a scan that is nesting, so the wait
    /// ends. Within a branch it may not, since it would keep that branch's operators after their cancellation.
    fn can_nest(&self, other: &TaskSpec) -> bool {
        other.kind == TaskKind::Drain
            && self.branch_group.borrow().is_none()
            && other.task_group.get_priority() <= self.spec.task_group.get_priority()
    }

    pub fn release_cpu(&self) {
        if self.slice_start.get().is_some() {
            self.scheduler.dispatch_tasks(self.end_slice());
            self.blocking_timer.set(Some(BlockingTimer::start()));
        }
    }

    /// Charges the task's CPU time, locks the scheduler, and returns the task's CPU if it holds one.
    fn end_slice(&self) -> MutexGuard<'_, State> {
        let held_time = self.slice_start.take().map(|start| start.elapsed());
        let (task_group, end_cpu_time) = (&self.spec.task_group, self.clock.measure_cpu_time());
        let cpu_time = end_cpu_time - self.charged_cpu_time.replace(end_cpu_time);
        if let Some(timer) = self.blocking_timer.take() {
            self.blocked_time.update(|time| time + timer.measure_blocked_time(cpu_time));
        }
        task_group.cpu_nanoseconds.fetch_add(cpu_time.as_nanos() as u64, Relaxed);
        self.spec.boost.charge_time(cpu_time);
        if let Some(branch_group) = self.branch_group.borrow().as_ref().filter(|_| held_time.is_some()) {
            branch_group.branch_nanoseconds.fetch_add(cpu_time.as_nanos() as u64, Relaxed);
        }
        let mut state = self.scheduler.state.lock();
        state.total_cpu_time += cpu_time;
        let Some(elapsed) = held_time else { return state };
        self.completed_time.update(|time| time + elapsed);
        state.cpu_counters.held_time += elapsed;
        state.cpu_counters.cpu_time += cpu_time;
        state.queue.release_cpu(task_group, elapsed);
        state
    }
}

#[cfg(test)]
mod tests {
    use plimsoll_protocol::execution::{ExecutionId, UserId, UserPriority};

    use super::*;

    pub const MIB: usize = 1 << 20;

    pub fn create_owner(user_index: u64, execution_index: u64) -> TaskOwner {
        TaskOwner {
            execution_id: ExecutionId(execution_index),
            user_id: UserId(user_index),
            user_priority: UserPriority::Normal,
        }
    }

    #[tokio::test]
    async fn a_late_claim_does_not_start_a_suspended_task_again() {
        let (pool, priority) =
            (MemoryPool::new(64 << 20), Priority { class: QueryClass::Short, deadline: 0 });
        let scheduler = TaskScheduler::new(1, 16 << 20, pool.clone());
        let task_group =
            TaskGroup::new(pool.open_account(1 << 20, priority).await, create_owner(0, 0), priority);
        let spec = Arc::new(TaskSpec {
            task_group,
            kind: TaskKind::Scan,
            stage: StageId(0),
            scratch_bytes: 1,
            boost: Arc::default(),
            has_condition_scratch: false,
        });
        let action = Action::Resume(Arc::default());
        let waiter = Waiter {
            spec: spec.clone(),
            branch_group: None,
            sequence: 0,
            start: None,
            is_boosted: false,
            action,
        };
        scheduler.state.lock().queue.push(waiter);
        scheduler.claim_for_waiter(&spec, 0).await.unwrap();
        scheduler.dispatch_tasks(scheduler.state.lock());
        drop(spec);
        assert_eq!(pool.get_reserved_bytes(), 0);
    }
}
