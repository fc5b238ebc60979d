//! The cache's start-up, limits and eviction.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use plimsoll_memory::audit::Owner;
use plimsoll_protocol::cache::piece::{CacheStatus, EncodedManifest, SegmentId};
use plimsoll_protocol::control::ConnectionId;
use plimsoll_protocol::failure::Cause;
use plimsoll_protocol::{Error, ErrorKind, Result};
use plimsoll_spill::{
    DiskCounters, Reclaimable, SpillDirectory, find_memory_file_system, measure_free_bytes,
};

use crate::cache_error;
use crate::catalog::{Catalog, EvictionRank, StoredHolding, Subscriber};
use crate::disk::Disk;
use crate::file::{CacheFile, Directory, ReadBuffer, WriteBuffer, plan_requests};
use crate::format::{
    ALIGNMENT, CHECKSUM_BYTES, Header, MAX_STRIPE_BYTES, TRAILER_BYTES, decode_metadata, encode_metadata,
};

/// A holding that nobody has read for this long is deleted.
pub const IDLE_TIMEOUT: Duration = Duration::from_hours(24);
/// So is one whose rows were scanned this long ago, which bounds how long a deleted row stays on a worker's disk.
pub const MAX_AGE: Duration = Duration::from_hours(7 * 24);
/// The precision with which the time of a holding's last use survives a restart.
const USE_TIME_PRECISION: Duration = Duration::from_mins(10);
/// The most that the cache takes of its own and the free space together, without and with an explicit size.
const DEFAULT_DISK_PERCENT: u64 = 50;
const MAX_DISK_PERCENT: u64 = 90;

pub struct CacheConfig {
    /// A directory that no other process uses.
    pub path: PathBuf,
    pub size_bytes: Option<u64>,
    /// The size up to which the files are read through the kernel's page cache.
    pub page_cache_bytes: u64,
    /// The unreserved heap for the list of holdings.
    pub catalog_bytes: usize,
    /// While the disk hangs, each holds a buffer of about [`PartitionCache::MAX_ACCESS_BYTES`] in the unreserved heap.
    pub thread_count: usize,
    /// Runs before each wait for the disk, so that the scheduler can give the CPU to another task.
    pub before_io: fn(),
    /// Fails if the calling task is cancelled.
    pub check_cancellation: fn() -> Result<()>,
}

pub struct PartitionCache {
    pub(crate) directory: Arc<Directory>,
    catalog: Mutex<Catalog>,
    size_bytes: Option<u64>,
    catalog_bytes: usize,
    /// It follows the free space.
    capacity_bytes: AtomicU64,
}

impl PartitionCache {
    pub const MAX_ACCESS_BYTES: usize = MAX_STRIPE_BYTES;

    fn new(config: CacheConfig) -> Result<Arc<Self>> {
        let disk = Disk::start_threads(config.thread_count, config.before_io, config.check_cancellation)?;
        Ok(Arc::new(Self {
            directory: Directory::new(config.path, disk, config.page_cache_bytes),
            catalog: Mutex::default(),
            size_bytes: config.size_bytes,
            catalog_bytes: config.catalog_bytes,
            capacity_bytes: AtomicU64::new(0),
        }))
    }

    /// Returns a cache that holds nothing and refuses every fill.
    pub fn create_disabled() -> Arc<Self> {
        let config = CacheConfig {
            path: PathBuf::new(),
            size_bytes: Some(0),
            page_cache_bytes: 0,
            catalog_bytes: 0,
            thread_count: 0,
            before_io: || (),
            check_cancellation: || Ok(()),
        };
        Self::new(config).expect("it starts no thread")
    }

    /// Loads the holdings of earlier processes. If the disk fails, it goes on without the rest of them.
    pub fn open(config: CacheConfig) -> Result<Arc<Self>> {
        let (cache, path) = (Self::new(CacheConfig { path: config.path.clone(), ..config })?, config.path);
        if let Ok(Some(name)) = cache.directory.disk.run_access(move || Ok(find_memory_file_system(&path))) {
            tracing::warn!(
                "the partition cache is off: it is on {name}, whose files take memory beyond the cap"
            );
            return Ok(Self::create_disabled());
        }
        if let Err(error) = cache.load_holdings().and_then(|()| cache.run_maintenance(SystemTime::now())) {
            tracing::warn!(%error, "cannot load the partition cache");
        }
        Ok(cache)
    }

    fn load_holdings(&self) -> Result<()> {
        let directory = self.directory.clone();
        for number in self.directory.disk.run_access(move || directory.list_files())? {
            if let Err(error) = self.load_holding(CacheFile::new(&self.directory, number)) {
                tracing::debug!(%error, "deleting an incomplete file of the partition cache");
            }
        }
        Ok(())
    }

    fn load_holding(&self, file: Arc<CacheFile>) -> Result<()> {
        let measured_file = file.clone();
        let (length, modification_time) =
            self.directory.disk.run_access(move || measured_file.read_metadata())?;
        let create_error = || cache_error!(Corrupted, "a file of {length} bytes has no header");
        let trailer = length.checked_sub(TRAILER_BYTES as u64).ok_or_else(create_error)?..length;
        let mut buffer = file.read_range(&trailer)?;
        let [start, end] =
            bytemuck::pod_read_unaligned::<[u64; 2]>(buffer.get_bytes(&trailer)).map(u64::from_le);
        if start >= end || end > trailer.start || end - start > MAX_STRIPE_BYTES as u64 {
            return Err(create_error());
        }
        let range = start..end;
        if range.start < buffer.ranges[0].start {
            buffer = file.read_range(&range)?;
        }
        file.add_length(length);
        self.publish_holding(
            &file,
            file.get_record(&buffer, &range)?,
            modification_time.min(SystemTime::now()),
        )
    }

    /// Lets `spill_directory` evict holdings if it is on the same file system.
    pub fn yield_to_spilling(self: &Arc<Self>, spill_directory: &SpillDirectory) {
        let paths = [&self.directory.path, spill_directory.get_path()].map(Path::to_path_buf);
        let compare_devices = move || {
            let [cache_device, spill_device] = paths.map(|path| Some(path.metadata().ok()?.dev()));
            Ok(cache_device == spill_device)
        };
        if self.directory.disk.run_access(compare_devices) == Ok(true) {
            spill_directory.set_reclaimable(self.clone());
        }
    }

    /// The catalog outlives the query that changes it, so its memory is the worker's.
    pub(crate) fn access_catalog<T>(&self, access: impl FnOnce(&mut Catalog) -> T) -> T {
        Owner::WORKER.run(|| access(&mut self.catalog.lock()))
    }

    /// Sets how long one access may take, instead of [`plimsoll_spill::DISK_OUTAGE_TIMEOUT`]. It is for tests.
    pub fn set_timeout(&self, timeout: Duration) {
        *self.directory.disk.timeout.lock() = timeout;
    }

    pub fn get_counters(&self) -> DiskCounters {
        self.directory.meter.get_counters()
    }

    pub fn get_status(&self) -> CacheStatus {
        let capacity_bytes =
            if self.directory.disk.is_healthy() { self.capacity_bytes.load(Relaxed) } else { 0 };
        CacheStatus { used_bytes: self.directory.used_bytes.load(Relaxed), capacity_bytes }
    }

    /// Calls `subscriber` with all holdings, and later with each change. It must neither block nor use the cache.
    pub fn add_subscriber(&self, connection: ConnectionId, subscriber: Subscriber) {
        self.access_catalog(|catalog| catalog.add_subscriber(connection, subscriber));
    }

    pub fn remove_subscriber(&self, connection: ConnectionId) {
        self.access_catalog(|catalog| catalog.remove_subscriber(connection));
    }

    /// Deletes every holding of the segment, once its readers have ended.
    pub fn drop_segment(&self, segment_id: SegmentId) {
        self.access_catalog(|catalog| {
            catalog.list_holdings(segment_id).iter().for_each(|holding| catalog.remove_holding(holding))
        });
    }

    /// Does not block. `receive` is dropped without a call if the manifest cannot be read.
    pub fn start_manifest_read(
        self: &Arc<Self>,
        segment_id: SegmentId,
        receive: Box<dyn FnOnce(EncodedManifest) + Send>,
    ) {
        let cache = self.clone();
        _ = self
            .directory
            .disk
            .start_detached_access(Box::new(move || cache.read_manifest(segment_id).map_or((), receive)));
    }

    /// Runs on a thread of the disk.
    fn read_manifest(&self, segment_id: SegmentId) -> Option<EncodedManifest> {
        self.access_catalog(|catalog| catalog.list_holdings(segment_id)).iter().find_map(|holding| {
            let (file, range) = (&holding.file, &holding.header.manifest);
            let manifest = (file.fill_buffer(ReadBuffer::new(plan_requests([range.clone()]))))
                .map_err(|source| self.directory.disk.record_error(source))
                .and_then(|buffer| Ok(EncodedManifest(file.get_record(&buffer, range)?.to_vec().into())));
            manifest.inspect_err(|error| self.record_read_error(holding, error)).ok()
        })
    }

    /// Drops `holding`, unless its disk was only slow.
    pub(crate) fn record_read_error(&self, holding: &StoredHolding, error: &Error) {
        if !error.has_cause(Cause::Unresponsive) && error.kind != ErrorKind::Cancelled {
            tracing::warn!(%error, "dropping pieces that cannot be read");
            self.access_catalog(|catalog| catalog.remove_holding(holding));
        }
    }

    /// Like [`Self::run_maintenance`], but does not block.
    pub fn start_maintenance(self: &Arc<Self>) {
        let cache = self.clone();
        _ = self
            .directory
            .disk
            .start_detached_access(Box::new(move || cache.enforce_limits(SystemTime::now())));
    }

    /// Measures the free space, and deletes the holdings that exceed the capacity or have expired at `now`.
    pub fn run_maintenance(self: &Arc<Self>, now: SystemTime) -> Result<()> {
        let cache = self.clone();
        self.directory.disk.run_access(move || {
            cache.enforce_limits(now);
            Ok(())
        })
    }

    /// Runs on a thread of the disk.
    fn enforce_limits(&self, now: SystemTime) {
        self.directory.delete_unused_files();
        let available_bytes = measure_free_bytes(&self.directory.path)
            .map_or(0, |bytes| bytes + self.directory.used_bytes.load(Relaxed));
        let percent = if self.size_bytes.is_some() { MAX_DISK_PERCENT } else { DEFAULT_DISK_PERCENT };
        self.capacity_bytes
            .store((available_bytes / 100 * percent).min(self.size_bytes.unwrap_or(u64::MAX)), Relaxed);
        let unsaved_uses = self.access_catalog(|catalog| {
            catalog.remove_expired_holdings(now - IDLE_TIMEOUT, now - MAX_AGE);
            self.try_free_bytes(catalog, 0, None);
            catalog.take_unsaved_uses(USE_TIME_PRECISION)
        });
        // After a failure, a restart only deletes the holding earlier.
        unsaved_uses.into_iter().for_each(|(file, time)| _ = file.set_modification_time(time));
        self.directory.delete_unused_files();
    }

    /// Evicts holdings up to `max_rank` until `bytes` more fit in the capacity. Returns whether they do.
    fn try_free_bytes(&self, catalog: &mut Catalog, bytes: u64, max_rank: Option<EvictionRank>) -> bool {
        while self.directory.used_bytes.load(Relaxed) + bytes > self.capacity_bytes.load(Relaxed) {
            if catalog.evict_holding(false, max_rank).is_none() {
                return false;
            }
        }
        true
    }

    /// Fails unless evictions up to `max_rank` would make room for a file of `disk_bytes` with `header`.
    pub(crate) fn check_room(&self, disk_bytes: u64, header: &Header, max_rank: EvictionRank) -> Result<()> {
        let CacheStatus { used_bytes, capacity_bytes } = self.get_status();
        let fits = self.access_catalog(|catalog| {
            let (evictable_bytes, evictable_heap_bytes) = catalog.measure_evictable_bytes(max_rank);
            used_bytes + disk_bytes <= capacity_bytes + evictable_bytes
                && catalog.heap_bytes + StoredHolding::measure_heap_bytes(header)
                    <= self.catalog_bytes + evictable_heap_bytes
        });
        fits.then_some(())
            .ok_or_else(|| cache_error!(Full, "it has no room for a copy of {disk_bytes} bytes"))
    }

    /// Extends `file` by at least `length` bytes, and returns their buffer. It evicts no holding above `max_rank`.
    pub(crate) fn allocate_buffer(
        &self,
        file: &CacheFile,
        length: usize,
        max_rank: Option<EvictionRank>,
    ) -> Result<WriteBuffer> {
        let (length, capacity_bytes) =
            (length.next_multiple_of(ALIGNMENT) as u64, self.get_status().capacity_bytes);
        let offset = self.access_catalog(|catalog| {
            let fits = file.get_length() + length <= capacity_bytes
                && self.try_free_bytes(catalog, length, max_rank);
            fits.then(|| file.add_length(length))
        });
        let offset = offset
            .ok_or_else(|| cache_error!(Full, "the pieces in use exceed its {capacity_bytes} bytes"))?;
        Ok(WriteBuffer::new(file, offset..offset + length))
    }

    /// Returns the last write of `file`, and the encoded `header`, in which it sets the ranges of `manifest` and `index`.
    pub(crate) fn build_footer(
        &self,
        file: &CacheFile,
        manifest: &[u8],
        index: &[u8],
        mut header: Header,
        max_rank: Option<EvictionRank>,
    ) -> Result<(WriteBuffer, Vec<u8>)> {
        let locate_record =
            |start: u64, content: &[u8]| start..start + (content.len() + CHECKSUM_BYTES) as u64;
        header.manifest = locate_record(file.get_length(), manifest);
        header.index = locate_record(header.manifest.end, index);
        let header = encode_metadata(&header);
        let records = [manifest, index, &header];
        let length =
            records.iter().map(|content| content.len() + CHECKSUM_BYTES).sum::<usize>() + TRAILER_BYTES;
        let mut buffer = self.allocate_buffer(file, length, max_rank)?;
        let [.., range] = records.map(|content| buffer.append_record(content));
        buffer.append_trailer([range.start, range.end].map(u64::to_le_bytes).as_flattened());
        Ok((buffer, header))
    }

    /// Makes a complete `file` visible, given its encoded header.
    pub(crate) fn publish_holding(
        &self,
        file: &Arc<CacheFile>,
        mut header: &[u8],
        use_time: SystemTime,
    ) -> Result<()> {
        self.access_catalog(|catalog| {
            let header: Header = decode_metadata(&mut header)?;
            let heap_bytes = StoredHolding::measure_heap_bytes(&header);
            if heap_bytes > self.catalog_bytes {
                return Err(cache_error!(
                    QuotaExceeded,
                    "a header of {heap_bytes} bytes exceeds {}",
                    self.catalog_bytes
                ));
            }
            while catalog.heap_bytes + heap_bytes > self.catalog_bytes {
                catalog
                    .evict_holding(false, None)
                    .ok_or_else(|| cache_error!(Full, "the pieces in use fill its catalog"))?;
            }
            catalog.add_holding(file.clone(), header, use_time);
            Ok(())
        })
    }
}

impl Reclaimable for PartitionCache {
    fn get_reclaimable_bytes(&self) -> u64 {
        self.directory.used_bytes.load(Relaxed)
    }

    fn reclaim_space(&self) -> bool {
        let holding = self.access_catalog(|catalog| {
            catalog
                .evict_holding(true, None)
                .inspect(|holding| self.directory.schedule_deletion(holding.file.number))
        });
        let directory = self.directory.clone();
        let deletion = self.directory.disk.run_access(move || {
            directory.delete_unused_files();
            Ok(())
        });
        deletion.is_ok() && holding.is_some()
    }
}

impl Drop for PartitionCache {
    fn drop(&mut self) {
        self.directory.is_closed.store(true, Relaxed);
    }
}
