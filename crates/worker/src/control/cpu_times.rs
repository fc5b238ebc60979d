//! Divides the process's CPU time among queries, network threads and I/O threads.

use std::time::Duration;

use parking_lot::Mutex;
use plimsoll_protocol::metrics::CpuTimes;

static NETWORK_CLOCKS: Mutex<Vec<libc::clockid_t>> = Mutex::new(Vec::new());

/// Counts the calling thread as a network thread. Further calls do nothing.
pub fn register_network_thread() {
    thread_local! {
        static REGISTRATION: () = {
            let mut clock = 0;
            // SAFETY: the calling thread is alive, and `clock` is valid for the write.
            if unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) } == 0 {
                NETWORK_CLOCKS.lock().push(clock);
            }
        };
    }
    REGISTRATION.with(|()| ());
}

pub fn measure_cpu_times(query_time: Duration) -> CpuTimes {
    let network_time: Duration = NETWORK_CLOCKS.lock().iter().copied().map(read_clock).sum();
    CpuTimes {
        process_ms: read_clock(libc::CLOCK_PROCESS_CPUTIME_ID).as_millis() as u64,
        query_ms: query_time.as_millis() as u64,
        network_ms: network_time.as_millis() as u64,
    }
}

/// Returns zero for the clock of a thread that has exited.
fn read_clock(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the write, and the kernel validates `clock`.
    unsafe { libc::clock_gettime(clock, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
