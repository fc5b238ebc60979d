//! Runs the parsing and planning of a statement off the I/O threads, within limits on memory and CPU time.
//!
//! A task calls [`check_budget`] often. That call waits for memory or a CPU, and stops the task by unwinding,
//! so it also works in DataFusion's callbacks and in functions that cannot fail.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use plimsoll_protocol::preemption::run_with_check;
use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;

use crate::allocator::get_net_bytes;
use crate::cpu_queue::QueueEntry;
use crate::pool::RESERVATION_TIMEOUT;
use crate::{Pool, Reservation};

/// Address space for recursion over the largest plan that the limits admit. Only touched pages take memory.
pub const PLANNING_STACK_BYTES: usize = 256 << 20;
const MAX_CPU_TIME: Duration = Duration::from_secs(120);
/// A statement that has used less never waits for a CPU. Each further factor of four is a level of the queue.
const UNQUEUED_CPU_TIME: Duration = Duration::from_millis(20);
const CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// How often a parked task looks for a cancellation and for free memory.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A statement holds memory while it waits for more, so this timeout is what resolves a deadlock.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(10);
/// The peak heap of planning, for each byte of typical large SQL text.
const ESTIMATED_BYTES_PER_SQL_BYTE: usize = 300;
const MAX_INLINE_SQL_BYTES: usize = 4 << 10;

/// Only its blocking threads are used. They keep their stacks between plans, which spares page faults and TLB
/// shootdowns (journal/short-queries.md). A parked task keeps its thread, so their number must not be a limit.
static PLANNING_THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.thread_name("planning").thread_stack_size(PLANNING_STACK_BYTES).max_blocking_threads(1 << 20);
    builder.build().expect("a runtime without drivers opens no resource")
});

thread_local! {
    static CURRENT_TASK: RefCell<Option<Task>> = const { RefCell::new(None) };
}

/// What all tasks of one statement have used. Its memory stays reserved until the last clone is dropped.
#[derive(Clone)]
pub struct PlanningBudget(Arc<Mutex<Usage>>);

struct Usage {
    reservation: Reservation,
    heap_bytes: usize,
    cpu_time: Duration,
    memory_wait_time: Duration,
    /// Whether a task has given up waiting for memory.
    has_timed_out: bool,
    /// The most `heap_bytes` since the latest plan was begun.
    peak_heap_bytes: usize,
    last_plan: Option<PlanUsage>,
}

/// glibc keeps freed pages that lie below a live block, and a statement on another arena cannot reuse them.
#[cfg(target_env = "gnu")]
impl Drop for Usage {
    fn drop(&mut self) {
        const MIN_TRIMMED_BYTES: usize = 32 << 20;
        if self.peak_heap_bytes >= MIN_TRIMMED_BYTES {
            // SAFETY: the call has no precondition, and releases only free pages.
            PLANNING_THREADS.spawn_blocking(|| unsafe { libc::malloc_trim(0) });
        }
    }
}

#[derive(Clone, Copy)]
struct PlanUsage {
    /// What the plan added to the statement's heap in the end, and at most while it was made.
    heap_bytes: usize,
    peak_heap_bytes: usize,
    /// The statement's CPU time before the plan.
    start_cpu_time: Duration,
}

impl PlanningBudget {
    pub fn new(pool: &Pool) -> Self {
        let (heap_bytes, cpu_time, memory_wait_time, peak_heap_bytes, last_plan) = Default::default();
        let reservation = pool.create_reservation();
        Self(Arc::new(Mutex::new(Usage {
            reservation,
            heap_bytes,
            cpu_time,
            memory_wait_time,
            has_timed_out: false,
            peak_heap_bytes,
            last_plan,
        })))
    }

    /// Returns the bytes that the tasks have allocated and not freed.
    pub fn get_heap_bytes(&self) -> usize {
        self.0.lock().heap_bytes
    }

    /// Whether a task has timed out waiting for memory, before the statement had a plan.
    pub fn has_starved(&self) -> bool {
        let usage = self.0.lock();
        usage.has_timed_out && usage.last_plan.is_none()
    }

    /// Returns to the pool what was reserved for later tasks.
    pub fn release_unused_bytes(&self) {
        let usage = &mut *self.0.lock();
        usage.reservation.shrink_to(usage.heap_bytes);
    }

    /// Runs `work` on a planning thread. Dropping the future stops it at its next [`check_budget`].
    pub async fn run_task<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let ((caller, _receiver), budget) = (oneshot::channel(), self.clone());
        let task = PLANNING_THREADS.spawn_blocking(move || budget.run_on_this_thread(Some(caller), work));
        task.await.map_err(|source| error!(Internal, "planning failed: {source}"))?
    }

    /// Like [`Self::run_task`], for a task whose result replaces that of the last such task: the statement's plan.
    ///
    /// A statement is planned again whenever its workers change, so each plan gets the limits of the first. It first
    /// waits for the memory that the last one needed, so that statements do not each hold a part of what they need.
    pub async fn run_plan_task<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let last_plan = self.0.lock().last_plan;
        if let Some(last_plan) = last_plan {
            self.prepare_replanning(last_plan).await?;
        }
        let (start_bytes, start_cpu_time) = {
            let usage = &mut *self.0.lock();
            usage.peak_heap_bytes = usage.heap_bytes;
            (usage.heap_bytes, usage.cpu_time)
        };
        let plan = self.run_task(work).await?;
        let usage = &mut *self.0.lock();
        usage.last_plan = Some(PlanUsage {
            heap_bytes: usage.heap_bytes.saturating_sub(start_bytes),
            peak_heap_bytes: usage.peak_heap_bytes - start_bytes,
            start_cpu_time,
        });
        usage.heap_bytes = usage.heap_bytes.saturating_sub(last_plan.map_or(0, |plan| plan.heap_bytes));
        usage.reservation.shrink_to(usage.heap_bytes);
        Ok(plan)
    }

    /// It joins no queue of the pool, where a new statement could be waiting for this one to end.
    async fn prepare_replanning(&self, last_plan: PlanUsage) -> Result<()> {
        let deadline = Instant::now() + RESERVATION_TIMEOUT;
        loop {
            let outcome = {
                let usage = &mut *self.0.lock();
                (usage.cpu_time, usage.memory_wait_time) = (last_plan.start_cpu_time, Duration::ZERO);
                usage.reservation.allow_headroom();
                let max_bytes = usage.reservation.pool.get_max_bytes();
                usage.reservation.resize((usage.heap_bytes + last_plan.peak_heap_bytes).min(max_bytes))
            };
            if outcome.is_ok() || Instant::now() >= deadline {
                return outcome;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Like [`Self::run_task`], for a task that parses `sql_bytes` of text.
    ///
    /// It first waits for the memory that planning the text is expected to need, so large statements queue
    /// while they hold nothing. Short text is parsed sooner than a thread would wake, so `work` gets one
    /// [`CHECK_INTERVAL`] on the caller's thread, and starts again on a planning thread if that is not enough.
    pub async fn run_parsing_task<T: Send + 'static>(
        &self,
        sql_bytes: usize,
        work: impl Fn() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if sql_bytes > MAX_INLINE_SQL_BYTES {
            self.reserve_ahead(sql_bytes * ESTIMATED_BYTES_PER_SQL_BYTE).await?;
        } else {
            match self.run_on_this_thread(None, &work) {
                Err(error) if matches!(error.kind, ErrorKind::Cancelled | ErrorKind::OutOfMemory) => {}
                outcome => return outcome,
            }
        }
        self.run_task(work).await
    }

    /// Waits for `byte_count` bytes that later tasks are expected to need.
    pub async fn reserve_ahead(&self, byte_count: usize) -> Result<()> {
        let pool = self.0.lock().reservation.pool.clone();
        let byte_count = byte_count.min(pool.get_max_bytes() * 2 / 3);
        // A statement that waited here with much memory could block the ones that it waits for.
        if self.0.lock().reservation.byte_count < byte_count / 16 {
            let mut added = pool.reserve(byte_count).await?;
            self.0.lock().reservation.byte_count += std::mem::take(&mut added.byte_count);
        }
        Ok(())
    }

    fn run_on_this_thread<T>(
        &self,
        caller: Option<oneshot::Sender<()>>,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        CURRENT_TASK.set(Some(Task {
            budget: self.clone(),
            caller,
            queue_entry: None,
            checked_at: Instant::now(),
            thread_net_bytes: get_net_bytes(),
            thread_cpu_time: read_thread_cpu_time(),
        }));
        let check = || {
            check_budget();
            Ok(())
        };
        let outcome = catch_unwind(AssertUnwindSafe(|| run_with_check(check, work)));
        let mut task = CURRENT_TASK.take().expect("tasks do not nest");
        task.record_usage();
        match outcome.map_err(|payload| payload.downcast::<Error>()) {
            Ok(result) => result.and_then(|value| task.wait_for_memory().map(|()| value)),
            Err(Ok(error)) => Err(*error),
            Err(Err(panic)) => resume_unwind(panic),
        }
    }
}

/// Waits until the current task may continue, or unwinds if it is cancelled or has passed a limit.
/// Outside a task it has no effect. The caller must hold no lock.
pub fn check_budget() {
    let outcome = CURRENT_TASK.with_borrow_mut(|task| match task {
        Some(task) if task.checked_at.elapsed() >= CHECK_INTERVAL && !thread::panicking() => {
            task.enforce_limits()
        }
        _ => Ok(()),
    });
    if let Err(error) = outcome {
        resume_unwind(Box::new(error));
    }
}

/// Blocks a task on `operation`. Another task gets its CPU, and caches that it fills are not the statement's memory.
pub fn wait_for_io<T>(runtime: &Handle, operation: impl Future<Output = Result<T>>) -> Result<T> {
    let Some(mut task) = CURRENT_TASK.take() else { return runtime.block_on(operation) };
    task.record_usage();
    task.queue_entry = None;
    let caller = task.caller.as_mut().expect("a parsing task does no I/O");
    let outcome = runtime.block_on(async {
        tokio::select! {
            outcome = operation => outcome,
            () = caller.closed() => Err(build_cancellation_error()),
        }
    });
    task.thread_net_bytes = get_net_bytes();
    CURRENT_TASK.set(Some(task));
    outcome
}

fn build_cancellation_error() -> Error {
    error!(Cancelled, "planning was cancelled")
}

struct Task {
    budget: PlanningBudget,
    /// Closed by a cancellation. `None` on the caller's own thread, which must not block.
    caller: Option<oneshot::Sender<()>>,
    queue_entry: Option<QueueEntry>,
    checked_at: Instant,
    /// The thread's counters when they were last recorded.
    thread_net_bytes: isize,
    thread_cpu_time: Duration,
}

impl Task {
    /// Returns the statement's CPU time.
    fn record_usage(&mut self) -> Duration {
        let (net_bytes, cpu_time, mut usage) =
            (get_net_bytes(), read_thread_cpu_time(), self.budget.0.lock());
        usage.heap_bytes = usage.heap_bytes.saturating_add_signed(net_bytes - self.thread_net_bytes);
        usage.peak_heap_bytes = usage.peak_heap_bytes.max(usage.heap_bytes);
        usage.cpu_time += cpu_time - self.thread_cpu_time;
        (self.thread_net_bytes, self.thread_cpu_time) = (net_bytes, cpu_time);
        usage.cpu_time
    }

    fn enforce_limits(&mut self) -> Result<()> {
        self.check_cancellation()?;
        let cpu_time = self.record_usage();
        if cpu_time > MAX_CPU_TIME {
            bail!(StatementTooComplex, "planning exceeds the limit of {MAX_CPU_TIME:?} of CPU time");
        }
        self.wait_for_memory()?;
        let level = (cpu_time.as_micros() / UNQUEUED_CPU_TIME.as_micros()).checked_ilog(4);
        if level != self.queue_entry.as_ref().map(|entry| entry.level) {
            self.queue_entry = level.map(QueueEntry::new);
        }
        while self.queue_entry.as_ref().is_some_and(|entry| !entry.is_runnable()) {
            thread::park_timeout(POLL_INTERVAL);
            self.check_cancellation()?;
        }
        self.checked_at = Instant::now();
        Ok(())
    }

    fn check_cancellation(&self) -> Result<()> {
        self.caller
            .as_ref()
            .filter(|caller| !caller.is_closed())
            .map(drop)
            .ok_or_else(build_cancellation_error)
    }

    fn wait_for_memory(&mut self) -> Result<()> {
        loop {
            let mut usage = self.budget.0.lock();
            let byte_count = usage.heap_bytes.max(usage.reservation.byte_count);
            let outcome = usage.reservation.resize(byte_count);
            let may_wait = self.caller.is_some() && usage.memory_wait_time < MEMORY_TIMEOUT;
            if outcome.is_ok() || !may_wait || byte_count > usage.reservation.pool.get_max_bytes() {
                usage.has_timed_out |= outcome.is_err() && usage.memory_wait_time >= MEMORY_TIMEOUT;
                return outcome;
            }
            usage.memory_wait_time += POLL_INTERVAL;
            drop(usage);
            self.queue_entry = None;
            thread::sleep(POLL_INTERVAL);
            self.check_cancellation()?;
        }
    }
}

fn read_thread_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid `timespec`, which the call only writes.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
