//! The default quotas, which follow from the disk's free space.

use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// One query may spill this fraction of the worker's quota.
pub const QUERY_QUOTA_DIVISOR: u64 = 4;

/// Limits a worker to 90% of the most space that has been available to it, so that a disk which was full at
/// start-up limits nothing once it is freed.
pub struct DiskShare {
    /// Space that is for other files of the worker.
    excluded_bytes: u64,
    /// Whether it also limits each query.
    limits_queries: bool,
    available_bytes: AtomicU64,
}

impl DiskShare {
    pub fn new(excluded_bytes: u64, limits_queries: bool) -> Self {
        Self { excluded_bytes, limits_queries, available_bytes: AtomicU64::new(0) }
    }

    /// `spilled_bytes` are the worker's own, which count as available.
    pub(crate) fn measure_disk(&self, path: &Path, spilled_bytes: u64) -> io::Result<()> {
        let statistics = rustix::fs::statvfs(path)?;
        self.available_bytes.fetch_max(statistics.f_bavail * statistics.f_frsize + spilled_bytes, Relaxed);
        Ok(())
    }

    pub(crate) fn get_worker_quota_bytes(&self) -> u64 {
        self.available_bytes.load(Relaxed).saturating_sub(self.excluded_bytes) / 10 * 9
    }

    pub(crate) fn get_query_quota_bytes(&self) -> u64 {
        if self.limits_queries { self.get_worker_quota_bytes() / QUERY_QUOTA_DIVISOR } else { u64::MAX }
    }
}
