//! The CPU time that the kernel gives to tasks, as opposed to the time for which they hold a CPU of the scheduler.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Totals over all tasks since the worker started.
#[derive(Clone, Copy, Default)]
pub struct CpuCounters {
    pub held_time: Duration,
    pub cpu_time: Duration,
}

pub fn read_thread_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
