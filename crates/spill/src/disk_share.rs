//! The default quotas, which follow from the disk's free space.

use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// One query may spill this fraction of the worker's quota.
pub const QUERY_QUOTA_DIVISOR: u64 = 4;

/// Other files on the spill disk, whose space yields to spilling.
pub trait Reclaimable: Send + Sync {
    fn get_reclaimable_bytes(&self) -> u64;

    /// Deletes some of the files, and waits for all deletions so far. Returns false if none was left.
    fn reclaim_space(&self) -> bool;
}

pub fn measure_free_bytes(path: &Path) -> io::Result<u64> {
    let statistics = rustix::fs::statvfs(path)?;
    Ok(statistics.f_bavail * statistics.f_frsize)
}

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

    /// `own_bytes` are spilled or reclaimable, and so count as available.
    pub(crate) fn measure_disk(&self, path: &Path, own_bytes: u64) -> io::Result<()> {
        self.available_bytes.fetch_max(measure_free_bytes(path)? + own_bytes, Relaxed);
        Ok(())
    }

    pub(crate) fn get_worker_quota_bytes(&self) -> u64 {
        self.available_bytes.load(Relaxed).saturating_sub(self.excluded_bytes) / 10 * 9
    }

    pub(crate) fn get_query_quota_bytes(&self) -> u64 {
        if self.limits_queries { self.get_worker_quota_bytes() / QUERY_QUOTA_DIVISOR } else { u64::MAX }
    }
}
