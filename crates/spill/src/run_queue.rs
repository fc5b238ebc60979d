//! The time for which a thread was ready to run but had no CPU. On a busy machine it is most of a disk access.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

thread_local! {
    static STATISTICS: Option<File> = File::open("/proc/thread-self/schedstat").ok();
}

/// Returns the calling thread's total, or `None` if the kernel does not report it.
pub(crate) fn read_run_queue_delay() -> Option<Duration> {
    let mut buffer = [0; 64];
    let length = STATISTICS.try_with(|file| file.as_ref()?.read_at(&mut buffer, 0).ok()).ok()??;
    let nanoseconds = str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(Duration::from_nanos(nanoseconds))
}
