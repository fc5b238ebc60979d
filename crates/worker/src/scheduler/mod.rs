//! Runs compute tasks by priority, within the worker's CPU and scratch limits.
//!
//! A *task* is a closure on a thread of its own. It starts when it gets both a CPU and its scratch, so a
//! queued task holds nothing. It keeps the scratch until it returns. It gives up the CPU when it blocks on
//! storage ([`release_cpu`]), and between batches if a better task waits ([`Task::yield_cpu`]). After blocking
//! it carries on without a CPU until its next yield, so it never waits for one while it holds a lock.
//!
//! Scans and drains alternate every few milliseconds. Waking another thread for that would leave a core idle
//! each time, so a yielding scan runs the drain on its own thread.
//!
//! Scratch comes from a static budget that operators cannot borrow, or else from free pool memory. A task
//! that needs more than the static budget can ever give queues for the pool, which revokes to make room.

mod cpu_time;
mod queue;
mod shares;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use plimsoll_memory::audit::Owner;
use plimsoll_memory::{MemoryPool, QueryMemory, ScratchRequest};
use plimsoll_protocol::execution::{Priority, QueryClass};
use plimsoll_protocol::plan::StageId;
use plimsoll_protocol::{Result, bail, error};
use tokio::sync::oneshot;

pub use self::cpu_time::{CpuCounters, read_thread_cpu_time};
use self::queue::{DRAIN_SCRATCH_BYTES, Queue, Scratch, Waiter};

/// The time that a task runs before it considers yielding, which amortizes the switch and the cold caches.
const TIME_SLICE: Duration = Duration::from_millis(1);
/// A draining task loses its boost after this long, so that an exploding join cannot abuse it.
const MAX_BOOST_TIME: Duration = Duration::from_millis(20);
/// How long the oldest request for pool scratch may wait. It ends a cycle of waits across workers.
const POOL_SCRATCH_TIMEOUT: Duration = Duration::from_secs(30);

/// How long a short query's task waits for scratch before other queries spill for it.
const SHORT_SCRATCH_TIMEOUT: Duration = Duration::from_millis(200);

thread_local! {
    static CURRENT_TASK: RefCell<Option<Rc<Task>>> = const { RefCell::new(None) };
}

/// Lets another task use the calling task's CPU. Call it just before blocking on storage.
pub fn release_cpu() {
    if let Some(task) = CURRENT_TASK.with_borrow(Clone::clone) {
        task.release_cpu();
    }
}

/// The tasks of one execution, which share its memory account, priority and cancellation.
pub struct TaskGroup {
    pub memory: QueryMemory,
    priority: Mutex<Priority>,
    is_cancelled: AtomicBool,
    cpu_nanoseconds: AtomicU64,
    start_time: Instant,
}

impl TaskGroup {
    pub fn new(memory: QueryMemory, priority: Priority) -> Arc<Self> {
        Arc::new(Self {
            memory,
            priority: Mutex::new(priority),
            is_cancelled: false.into(),
            cpu_nanoseconds: 0.into(),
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

    fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(Relaxed)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TaskKind {
    /// Reads a split, for a query that was of this class when it was submitted.
    Scan(QueryClass),
    /// Consumes an exchange, which lets the tasks of other workers release their scratch.
    Drain,
    /// Emits an operator's state.
    Produce,
}

pub struct TaskSpec {
    pub task_group: Arc<TaskGroup>,
    pub kind: TaskKind,
    /// Later stages run first.
    pub stage: StageId,
    pub scratch_bytes: usize,
}

/// A task's work. It returns the notification of its submitter, which runs once the scratch is released.
type Job = Box<dyn FnOnce(&Task) -> Box<dyn FnOnce()> + Send>;
type Launch = (Job, Task, Scratch);

enum Action {
    Start(Job),
    Resume(mpsc::Sender<()>),
}

struct State {
    queue: Queue<Action>,
    /// The most recently used thread is last.
    idle_threads: Vec<mpsc::Sender<Launch>>,
    cpu_counters: CpuCounters,
}

pub struct TaskScheduler {
    state: Mutex<State>,
    pool: Arc<MemoryPool>,
    max_static_scratch_bytes: usize,
    next_sequence: AtomicU64,
}

impl TaskScheduler {
    pub fn new(thread_count: usize, scratch_bytes: usize, pool: Arc<MemoryPool>) -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::new(State {
                queue: Queue::new(thread_count, scratch_bytes),
                idle_threads: Vec::new(),
                cpu_counters: CpuCounters::default(),
            }),
            pool,
            max_static_scratch_bytes: scratch_bytes.saturating_sub(DRAIN_SCRATCH_BYTES),
            next_sequence: 0.into(),
        })
    }

    /// Runs `work` as a task. Dropping the future does not stop the task: cancelling its group does.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        mut spec: TaskSpec,
        work: impl FnOnce(&Task) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (owner, scratch_bytes) = (spec.task_group.memory.get_owner(), spec.scratch_bytes);
        let work = move |task: &Task| owner.run_task(scratch_bytes, || work(task));
        let mut pool_scratch = None;
        if spec.scratch_bytes > self.max_static_scratch_bytes {
            pool_scratch = Some(claim_pool_scratch(&spec.task_group.memory, spec.scratch_bytes).await?);
            spec.scratch_bytes = 0;
        }
        let task_group = spec.task_group.clone();
        let may_revoke = spec.scratch_bytes > 0 && task_group.get_priority().class == QueryClass::Short;
        let (sender, receiver) = oneshot::channel();
        let job: Job = Box::new(move |task| {
            let outcome =
                catch_unwind(AssertUnwindSafe(|| task.check_cancellation().and_then(|()| work(task))));
            drop(pool_scratch);
            let result = outcome.unwrap_or_else(|panic| {
                let message =
                    panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
                Err(error!(Internal, "task failed: {}", message.unwrap_or("unknown panic")))
            });
            Box::new(move || drop(sender.send(result)))
        });
        let (is_boosted, sequence) = (spec.kind == TaskKind::Drain, self.next_sequence.fetch_add(1, Relaxed));
        {
            let mut state = self.state.lock();
            state.queue.push(Waiter {
                spec: Arc::new(spec),
                sequence,
                is_started: false,
                is_boosted,
                action: Action::Start(job),
            });
            self.dispatch_tasks(state);
        }
        tokio::select! {
            result = receiver => result.expect("every task reports its result"),
            never = self.revoke_while_queued(&task_group, sequence, scratch_bytes), if may_revoke => match never {},
        }
    }

    /// Frees pool memory for a task that stays queued, because other tasks may hold the static scratch for seconds.
    async fn revoke_while_queued(
        self: &Arc<Self>,
        task_group: &TaskGroup,
        sequence: u64,
        bytes: usize,
    ) -> Infallible {
        loop {
            tokio::time::sleep(SHORT_SCRATCH_TIMEOUT).await;
            if self.state.lock().queue.lacks_scratch(sequence) {
                drop(claim_pool_scratch(&task_group.memory, bytes).await);
                self.dispatch_tasks(self.state.lock());
            }
        }
    }

    pub fn get_cpu_counters(&self) -> CpuCounters {
        self.state.lock().cpu_counters
    }

    /// Makes the group's tasks fail at their next yield, and runs them ahead of all others until they do.
    pub fn cancel(self: &Arc<Self>, task_group: &TaskGroup) {
        task_group.is_cancelled.store(true, Relaxed);
        self.dispatch_tasks(self.state.lock());
    }

    fn dispatch_tasks(self: &Arc<Self>, mut state: MutexGuard<State>) {
        while let Some((waiter, scratch)) = state.queue.pop(Instant::now()) {
            self.launch_task(&mut state, waiter, scratch);
        }
    }

    fn launch_task(self: &Arc<Self>, state: &mut State, waiter: Waiter<Action>, scratch: Option<Scratch>) {
        match waiter.action {
            Action::Resume(signal) => signal.send(()).expect("a suspended task waits for its signal"),
            Action::Start(job) => {
                let launch = (
                    job,
                    Task::new(self, waiter.spec, waiter.sequence, false),
                    scratch.expect("a new task gets scratch"),
                );
                state
                    .idle_threads
                    .pop()
                    .unwrap_or_else(|| Owner::WORKER.run(spawn_thread))
                    .send(launch)
                    .expect("compute threads never exit");
            }
        }
    }
}

async fn claim_pool_scratch(memory: &QueryMemory, bytes: usize) -> Result<ScratchRequest> {
    let request = memory.request_scratch(bytes)?;
    loop {
        let was_oldest = request.is_oldest();
        if tokio::time::timeout(POOL_SCRATCH_TIMEOUT, request.wait_until_granted()).await.is_ok() {
            return Ok(request);
        }
        if was_oldest {
            bail!(
                OutOfMemory,
                "a row or Parquet page needs {bytes} bytes to process, which were not free within {POOL_SCRATCH_TIMEOUT:?}"
            );
        }
    }
}

/// Runs a task on this thread. Then calls `continue_with` with the state in which the task has just ended.
fn run_task<T>(
    (job, task, scratch): Launch,
    continue_with: impl FnOnce(&Arc<TaskScheduler>, MutexGuard<State>) -> T,
) -> T {
    let task = Rc::new(task);
    let outer_task = CURRENT_TASK.replace(Some(task.clone()));
    task.slice_start_cpu_time.set(read_thread_cpu_time());
    let notify = job(&task);
    CURRENT_TASK.set(outer_task);
    let mut state = task.scheduler.state.lock();
    task.end_slice(&mut state);
    state.queue.finish_task(&task.spec, scratch);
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
    /// `None` while the task has no CPU.
    slice_start: Cell<Option<Instant>>,
    /// The thread's CPU time when it began to run the current slice.
    slice_start_cpu_time: Cell<Duration>,
    completed_time: Cell<Duration>,
}

impl Task {
    fn new(scheduler: &Arc<TaskScheduler>, spec: Arc<TaskSpec>, sequence: u64, is_nested: bool) -> Self {
        let slice_start = Cell::new(Some(Instant::now()));
        Self {
            scheduler: scheduler.clone(),
            spec,
            sequence,
            is_nested,
            slice_start,
            slice_start_cpu_time: Cell::default(),
            completed_time: Cell::default(),
        }
    }

    /// Returns how long the task has held a CPU.
    pub fn get_cpu_time(&self) -> Duration {
        self.completed_time.get() + self.slice_start.get().map_or(Duration::ZERO, |start| start.elapsed())
    }

    /// Whether another task cannot run until this or some other live task ends.
    pub fn is_blocking_others(&self) -> bool {
        self.is_nested || self.scheduler.state.lock().queue.is_starved() || self.scheduler.pool.has_waiters()
    }

    pub fn check_cancellation(&self) -> Result<()> {
        if self.spec.task_group.is_cancelled() {
            bail!(Cancelled, "the query attempt was cancelled");
        }
        Ok(())
    }

    /// Returns holding a CPU, after any better task has had its turn.
    pub fn yield_cpu(&self) -> Result<()> {
        if self.slice_start.get().is_none_or(|start| start.elapsed() >= TIME_SLICE) {
            let (signal, resumed) = mpsc::channel();
            let mut nested = self.requeue(self.scheduler.state.lock(), &signal);
            while let Some(launch) = nested {
                nested = run_task(launch, |_, state| self.requeue(state, &signal));
            }
            resumed.recv().expect("the scheduler resumes every suspended task");
            self.slice_start.set(Some(Instant::now()));
            self.slice_start_cpu_time.set(read_thread_cpu_time());
        }
        self.check_cancellation()
    }

    /// Queues for a CPU. If that goes to a task that may run nested, leaves the queue and returns that task.
    fn requeue(&self, mut state: MutexGuard<State>, signal: &mpsc::Sender<()>) -> Option<Launch> {
        self.end_slice(&mut state);
        let is_boosted = self.spec.kind == TaskKind::Drain && self.get_cpu_time() < MAX_BOOST_TIME;
        let action = Action::Resume(signal.clone());
        state.queue.push(Waiter {
            spec: self.spec.clone(),
            sequence: self.sequence,
            is_started: true,
            is_boosted,
            action,
        });
        let nested = match state.queue.pop(Instant::now())? {
            (Waiter { action: Action::Start(job), spec, sequence, .. }, Some(scratch))
                if self.can_nest(&spec) =>
            {
                state.queue.remove(self.sequence);
                Some((job, Task::new(&self.scheduler, spec, sequence, true), scratch))
            }
            (waiter, scratch) => {
                self.scheduler.launch_task(&mut state, waiter, scratch);
                None
            }
        };
        self.scheduler.dispatch_tasks(state);
        nested
    }

    /// Whether this task may wait for all of another. No drain depends on a scan, so the wait ends.
    fn can_nest(&self, other: &TaskSpec) -> bool {
        matches!((self.spec.kind, other.kind), (TaskKind::Scan(_), TaskKind::Drain))
            && other.task_group.get_priority() <= self.spec.task_group.get_priority()
    }

    pub fn release_cpu(&self) {
        if self.slice_start.get().is_some() {
            let mut state = self.scheduler.state.lock();
            self.end_slice(&mut state);
            self.scheduler.dispatch_tasks(state);
        }
    }

    fn end_slice(&self, state: &mut State) {
        if let Some(elapsed) = self.slice_start.take().map(|start| start.elapsed()) {
            self.completed_time.set(self.completed_time.get() + elapsed);
            let cpu_time = read_thread_cpu_time() - self.slice_start_cpu_time.get();
            self.spec.task_group.cpu_nanoseconds.fetch_add(cpu_time.as_nanos() as u64, Relaxed);
            state.cpu_counters.held_time += elapsed;
            state.cpu_counters.cpu_time += cpu_time;
            state.queue.release_cpu(self.spec.task_group.get_priority().class, elapsed);
        }
    }
}
