//! The time for which a thread was ready to run but had no CPU. On a busy machine it is most of a disk access.

use std::fs::File;
use std::io::Read;
use std::time::Duration;

/// Returns the calling thread's wait for a CPU so far, if the kernel reports that.
pub fn read_run_queue_delay() -> Option<Duration> {
    let mut bytes = [0; 64];
    let length = File::open("/proc/thread-self/schedstat").ok()?.read(&mut bytes).ok()?;
    Some(Duration::from_nanos(str::from_utf8(&bytes[..length]).ok()?.split(' ').nth(1)?.parse().ok()?))
}

/// Runs `work`, and returns the calling thread's wait for a CPU during it.
pub(crate) fn measure_run_queue_delay<T>(work: impl FnOnce() -> T) -> (T, Option<Duration>) {
    let start_delay = read_run_queue_delay();
    let result = work();
    (result, read_run_queue_delay().zip(start_delay).map(|(end, start)| end.saturating_sub(start)))
}
