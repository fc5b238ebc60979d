//! Limits how many threads plan costly statements at once. The others are parked.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, Thread};

use parking_lot::Mutex;

/// Half of the CPUs remain for connections, heartbeats and cheap statements.
static MAX_RUNNING_COUNT: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from).div_ceil(2));
/// By level and then by arrival. The first [`MAX_RUNNING_COUNT`] run.
static THREADS: Mutex<BTreeMap<(u32, u64), Thread>> = Mutex::new(BTreeMap::new());
static ARRIVAL_COUNT: AtomicU64 = AtomicU64::new(0);

/// The current thread's entry in the queue. The thread is unparked when the entry becomes runnable.
pub struct QueueEntry {
    /// A lower level preempts a higher one.
    pub level: u32,
    arrival_index: u64,
}

impl QueueEntry {
    pub fn new(level: u32) -> Self {
        let arrival_index = ARRIVAL_COUNT.fetch_add(1, Ordering::Relaxed);
        THREADS.lock().insert((level, arrival_index), thread::current());
        Self { level, arrival_index }
    }

    pub fn is_runnable(&self) -> bool {
        THREADS.lock().range(..(self.level, self.arrival_index)).nth(*MAX_RUNNING_COUNT - 1).is_none()
    }
}

impl Drop for QueueEntry {
    fn drop(&mut self) {
        let mut threads = THREADS.lock();
        threads.remove(&(self.level, self.arrival_index));
        threads.values().take(*MAX_RUNNING_COUNT).for_each(Thread::unpark);
    }
}
