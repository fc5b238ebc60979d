//! The time for which a thread was ready to run but had no CPU. On a busy machine it is most of a disk access.

use std::time::Duration;

/// Returns the calling thread's total, or `None` if the kernel does not report it.
pub(crate) fn read_run_queue_delay() -> Option<Duration> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    Some(Duration::from_nanos(statistics.split(' ').nth(1)?.parse().ok()?))
}
