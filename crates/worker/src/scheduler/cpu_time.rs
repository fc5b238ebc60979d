//! The CPU time that the kernel gives to tasks, as opposed to the time for which they hold a CPU of the scheduler.

use std::cell::Cell;
use std::time::{Duration, Instant};

use plimsoll_spill::read_run_queue_delay;
use rustix::time::{ClockId, clock_gettime};

/// Reading a CPU clock is a system call. For this long after one, [`TaskClock::estimate_cpu_time`] adds elapsed time.
const MAX_EXTRAPOLATION: Duration = Duration::from_micros(100);

/// Totals over all tasks since the worker started.
#[derive(Clone, Copy, Default)]
pub struct CpuCounters {
    pub held_time: Duration,
    /// The CPU time within `held_time`.
    pub cpu_time: Duration,
}

pub fn read_thread_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// The CPU time of one task, which must call it on its own thread.
pub struct TaskClock {
    cpu_time: Cell<Duration>,
    /// The last reading of the thread's CPU clock, and when it was taken.
    reading: Cell<(Duration, Instant)>,
}

impl TaskClock {
    pub fn new(now: Instant) -> Self {
        Self { cpu_time: Cell::default(), reading: Cell::new((Duration::ZERO, now)) }
    }

    /// Excludes the thread's CPU time since the last reading, which other tasks have used.
    pub fn skip_cpu_time(&self) {
        self.reading.set((read_thread_cpu_time(), Instant::now()));
    }

    pub fn measure_cpu_time(&self) -> Duration {
        let thread_time = read_thread_cpu_time();
        let (previous_time, _) = self.reading.replace((thread_time, Instant::now()));
        self.cpu_time.update(|cpu_time| cpu_time + (thread_time - previous_time));
        self.cpu_time.get()
    }

    /// Exceeds [`Self::measure_cpu_time`] by at most [`MAX_EXTRAPOLATION`]. Errors do not accumulate.
    pub fn estimate_cpu_time(&self) -> Duration {
        let elapsed = self.reading.get().1.elapsed();
        if elapsed < MAX_EXTRAPOLATION { self.cpu_time.get() + elapsed } else { self.measure_cpu_time() }
    }
}

/// Measures elapsed time on one thread, less the thread's waits for a core.
#[derive(Clone, Copy)]
pub struct BlockingTimer {
    start_time: Instant,
    start_delay: Duration,
}

impl BlockingTimer {
    pub fn start() -> Self {
        Self { start_time: Instant::now(), start_delay: read_run_queue_delay().unwrap_or_default() }
    }

    /// Returns how long the thread has slept, given the `cpu_time` that it has used since the start.
    pub fn measure_blocked_time(self, cpu_time: Duration) -> Duration {
        let delay = read_run_queue_delay().unwrap_or_default().saturating_sub(self.start_delay);
        self.start_time.elapsed().saturating_sub(cpu_time + delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_clock_excludes_sleep_and_skipped_time() {
        let (clock, interval) = (TaskClock::new(Instant::now()), Duration::from_millis(20));
        let use_cpu = || {
            let end_time = read_thread_cpu_time() + interval;
            while read_thread_cpu_time() < end_time {}
        };
        use_cpu();
        clock.skip_cpu_time();
        use_cpu();
        std::thread::sleep(interval);
        assert!((interval..interval * 3 / 2).contains(&clock.estimate_cpu_time()));
    }
}
