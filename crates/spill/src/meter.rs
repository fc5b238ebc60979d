//! Measures the accesses to one directory, from which a worker derives its disk's speed.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use plimsoll_storage::access::AccessTracker;

use crate::run_queue::measure_run_queue_delay;

/// Totals since the worker started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskCounters {
    /// The time in which at least one access was in progress.
    pub busy_duration: Duration,
    /// The sum over all accesses of the time in which the thread waited for a CPU, and not for the disk.
    pub run_queue_delay: Duration,
    /// The reads and writes that have completed, and their bytes.
    pub access_count: u64,
    pub byte_count: u64,
}

#[derive(Default)]
pub struct DiskMeter {
    pub(crate) accesses: AccessTracker,
    run_queue_microseconds: AtomicU64,
    transfer_count: AtomicU64,
    transferred_bytes: AtomicU64,
}

impl DiskMeter {
    pub fn time_access<T>(&self, access: impl FnOnce() -> T) -> T {
        let _access = self.accesses.start_access();
        let (result, delay) = measure_run_queue_delay(access);
        self.run_queue_microseconds.fetch_add(delay.unwrap_or_default().as_micros() as u64, Relaxed);
        result
    }

    /// Records a completed read or write.
    pub fn record_transfer(&self, byte_count: usize) {
        self.transfer_count.fetch_add(1, Relaxed);
        self.transferred_bytes.fetch_add(byte_count as u64, Relaxed);
    }

    pub fn get_counters(&self) -> DiskCounters {
        DiskCounters {
            busy_duration: self.accesses.get_busy_duration(),
            run_queue_delay: Duration::from_micros(self.run_queue_microseconds.load(Relaxed)),
            access_count: self.transfer_count.load(Relaxed),
            byte_count: self.transferred_bytes.load(Relaxed),
        }
    }
}
