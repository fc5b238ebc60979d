//! Makes a lane wait for the work that other lanes do on the cache, since its probe rows would miss meanwhile.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use plimsoll_protocol::Result;

use crate::pipeline::Output;

/// A lane keeps its CPU for this long, which is about the cost of passing the CPU on.
const CPU_RELEASE_DELAY: Duration = Duration::from_micros(100);
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Calls `try_wait` with a timeout until it returns a value. The caller must hold no lock and no [`WorkGuard`].
pub fn wait_for_other_lanes<T>(
    output: &mut dyn Output,
    try_wait: impl Fn(Duration) -> Option<T>,
) -> Result<T> {
    if let Some(value) = try_wait(CPU_RELEASE_DELAY) {
        return Ok(value);
    }
    loop {
        output.release_cpu();
        if let Some(value) = try_wait(CANCELLATION_POLL_INTERVAL) {
            return Ok(value);
        }
        output.yield_cpu()?;
    }
}

#[derive(Default)]
pub struct WorkBarrier {
    guard_count: Mutex<usize>,
    is_idle: Condvar,
}

/// Its holder may wait only for the disk and a CPU: of [`Output`] it calls only [`Output::yield_cpu_without_nesting`].
pub struct WorkGuard<'a>(&'a WorkBarrier);

impl WorkBarrier {
    /// Never waits, so several lanes can share the work.
    pub fn begin_work(&self) -> WorkGuard<'_> {
        *self.guard_count.lock() += 1;
        WorkGuard(self)
    }

    /// Waits until no lane holds a guard.
    pub fn wait_until_idle(&self, output: &mut dyn Output) -> Result<()> {
        wait_for_other_lanes(output, |timeout| {
            let mut guard_count = self.guard_count.lock();
            // A notification counts even if new work has begun since, so that no lane starves.
            (*guard_count == 0 || !self.is_idle.wait_for(&mut guard_count, timeout).timed_out()).then_some(())
        })
    }
}

impl Drop for WorkGuard<'_> {
    fn drop(&mut self) {
        let mut guard_count = self.0.guard_count.lock();
        *guard_count -= 1;
        if *guard_count == 0 {
            self.0.is_idle.notify_all();
        }
    }
}
