//! Allocation of file space under the worker's and the query's quotas.

use std::fs::{DirBuilder, File, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use plimsoll_protocol::execution::FULL_SPILL_INDEX_SHARE;
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::{Error, Result, bail, error};

use crate::buffers::{BLOCK_BYTES, DiskBuffer, DiskBuffers};
use crate::{DiskCounters, DiskMeter, DiskShare, Reclaimable, find_memory_file_system};

pub const DISK_OUTAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A query's quota is divided into this many files, so that space returns while it runs.
const FILES_PER_QUOTA: u64 = 128;
/// Indexes move to disk while more than this fraction of [`SpillConfig::max_extent_count`] is in memory.
const INDEX_SPILL_DIVISOR: u64 = 4;
/// A query may keep this fraction of [`SpillConfig::max_extent_count`] in memory, whatever the others keep.
const INDEX_GUARANTEE_DIVISOR: u64 = 64;
/// [`SpillDirectory::write_probe`] has enough writes to outweigh one stall, unless a few of them are slow.
const MAX_PROBE_WRITE_COUNT: usize = 64;
const MAX_SLOW_WRITE_COUNT: usize = 4;
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(100);
const PROBE_WRITE_BYTES: usize = 256 << 10;

pub struct SpillConfig {
    pub path: PathBuf,
    /// The limit on all queries together.
    pub worker_quota_bytes: u64,
    pub query_quota_bytes: u64,
    /// The limit on the extents whose location is in memory, where each takes [`crate::Extent::INDEX_BYTES`] of
    /// unreserved heap. Their number follows the spilling operators, not the bytes: see [`crate::ExtentQueue`].
    pub max_extent_count: u64,
    pub buffers: Arc<DiskBuffers>,
    /// Runs before each wait for the disk, so that the scheduler can give the CPU to another task.
    pub before_io: fn(),
}

pub struct SpillDirectory {
    config: SpillConfig,
    disk_share: Option<DiskShare>,
    reclaimable: OnceLock<Arc<dyn Reclaimable>>,
    used_bytes: AtomicU64,
    extent_count: AtomicU64,
    meter: DiskMeter,
    /// Closing a large file takes long, so a background thread does it.
    closer: mpsc::Sender<(File, DiskCharge)>,
}

impl SpillDirectory {
    /// Creates the directory if necessary, and checks that it is on a disk and supports unlinked files with direct I/O.
    /// With a query quota of 0, the disk is never accessed.
    pub fn open(config: SpillConfig) -> Result<Arc<Self>> {
        Self::open_with_share(config, None)
    }

    /// Like [`Self::open`], with `disk_share` as a further limit.
    pub fn open_with_share(config: SpillConfig, disk_share: Option<DiskShare>) -> Result<Arc<Self>> {
        let (closer, unused_files) = mpsc::channel();
        let directory = Self {
            config,
            disk_share,
            reclaimable: OnceLock::new(),
            used_bytes: AtomicU64::new(0),
            extent_count: AtomicU64::new(0),
            meter: DiskMeter::default(),
            closer,
        };
        if directory.config.query_quota_bytes == 0 {
            return Ok(Arc::new(directory));
        }
        if let Some(name) = find_memory_file_system(&directory.config.path) {
            bail!(
                InvalidArgument,
                "spill directory {} is on {name}, whose files take memory beyond the cap: put --spill-dir, or a \
                 cluster's --state-dir, on a disk",
                directory.config.path.display()
            );
        }
        directory.access_disk(|| {
            directory.create_file()?;
            directory.measure_disk(0)?;
            std::thread::Builder::new()
                .name("spill-closer".into())
                .spawn(|| unused_files.into_iter().for_each(drop))
        })?;
        Ok(Arc::new(directory))
    }

    /// Only the first call has an effect.
    pub fn set_reclaimable(&self, files: Arc<dyn Reclaimable>) {
        self.reclaimable.get_or_init(|| files);
    }

    pub fn get_path(&self) -> &Path {
        &self.config.path
    }

    /// Returns the bytes on disk now.
    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    /// Whether an access has outlasted [`DISK_OUTAGE_TIMEOUT`]. That access is the probe: its return ends the outage.
    pub fn has_outage(&self) -> bool {
        self.meter.accesses.get_stall_duration() > DISK_OUTAGE_TIMEOUT
    }

    pub fn get_counters(&self) -> DiskCounters {
        self.meter.get_counters()
    }

    /// Creates the space for one query attempt.
    pub fn create_space(self: &Arc<Self>) -> SpillSpace {
        let query = QuerySpace {
            directory: self.clone(),
            used_bytes: AtomicU64::new(0),
            written_bytes: AtomicU64::new(0),
            extent_count: AtomicU64::new(0),
            index_demand: AtomicU32::new(0),
        };
        SpillSpace {
            query: Arc::new(query),
            open_file: Arc::default(),
            is_cancelled: Arc::default(),
            written_bytes: Arc::default(),
        }
    }

    /// Writes to a temporary file, so that [`Self::get_counters`] shows the speed of a disk that no query uses.
    pub fn write_probe(self: &Arc<Self>) -> Result<()> {
        let range = self.create_space().allocate_range(PROBE_WRITE_BYTES as u64)?;
        let mut slow_write_count = 0;
        for _ in 0..MAX_PROBE_WRITE_COUNT {
            let start_time = Instant::now();
            let mut buffer = range.file.acquire_buffer();
            let bytes = &mut buffer[..PROBE_WRITE_BYTES];
            bytes.fill(u8::MAX);
            range.file.transfer_bytes(bytes.len(), |file| file.write_all_at(bytes, range.offset))?;
            slow_write_count += usize::from(start_time.elapsed() > SLOW_WRITE_DURATION);
            if slow_write_count == MAX_SLOW_WRITE_COUNT {
                break;
            }
        }
        Ok(())
    }

    fn measure_disk(&self, spilled_bytes: u64) -> io::Result<()> {
        let own_bytes =
            spilled_bytes + self.reclaimable.get().map_or(0, |files| files.get_reclaimable_bytes());
        let measure = |share: &DiskShare| {
            access_spill_directory(&self.config.path, |path| share.measure_disk(path, own_bytes))
        };
        self.disk_share.iter().try_for_each(measure)
    }

    /// Repeats `access` while the disk is full and space can be reclaimed.
    fn retry_while_full<T>(&self, mut access: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        loop {
            match (access(), self.reclaimable.get()) {
                (Err(source), Some(files)) if is_disk_full(&source) => {
                    if !files.reclaim_space() {
                        // Another thread may have reclaimed the last file.
                        return access();
                    }
                }
                (result, _) => return result,
            }
        }
    }

    /// Returns the limits on one query and on the worker.
    pub fn get_quotas(&self) -> (u64, u64) {
        let SpillConfig { query_quota_bytes, worker_quota_bytes, .. } = self.config;
        self.disk_share.as_ref().map_or((query_quota_bytes, worker_quota_bytes), |share| {
            (
                query_quota_bytes.min(share.get_query_quota_bytes()),
                worker_quota_bytes.min(share.get_worker_quota_bytes()),
            )
        })
    }

    fn check_quotas(&self, query_bytes: u64, worker_bytes: u64) -> Result<()> {
        let (query_quota_bytes, worker_quota_bytes) = self.get_quotas();
        if query_bytes > query_quota_bytes {
            let error = error!(
                QuotaExceeded,
                "query exceeds its spill quota of {query_quota_bytes} bytes per worker"
            );
            return Err(error.with_failure(Resource::SpillDisk, Cause::QuotaExceeded));
        }
        if worker_bytes > worker_quota_bytes {
            bail!(DiskFull, "queries together exceed the worker's spill quota of {worker_quota_bytes} bytes");
        }
        Ok(())
    }

    fn create_file(&self) -> io::Result<File> {
        // Direct I/O keeps spilled data out of the page cache, which a cgroup charges to the worker.
        let flags = libc::O_TMPFILE | libc::O_DIRECT;
        self.retry_while_full(|| {
            access_spill_directory(&self.config.path, |path| {
                OpenOptions::new().read(true).write(true).mode(0o600).custom_flags(flags).open(path)
            })
        })
    }

    fn access_disk<T>(&self, access: impl FnOnce() -> io::Result<T>) -> Result<T> {
        (self.config.before_io)();
        self.meter.time_access(access).map_err(|source| self.convert_error(source))
    }

    fn convert_error(&self, source: io::Error) -> Error {
        let path = self.config.path.display();
        if is_disk_full(&source) {
            return error!(DiskFull, "spill directory {path} is full");
        }
        error!(SpillFailure, "I/O error in spill directory {path}: {source}")
    }
}

/// Calls `access` on the spill directory at `path`, which is created if it does not exist. It may have been removed, or
/// hidden by a mount, since the last access.
pub fn access_spill_directory<T>(path: &Path, access: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
    match access(path) {
        Err(source) if source.kind() == io::ErrorKind::NotFound => {
            if let Some(name) = find_memory_file_system(path) {
                return Err(io::Error::other(format!("it is missing, and would be created on {name}")));
            }
            DirBuilder::new().recursive(true).mode(0o700).create(path)?;
            access(path)
        }
        result => result,
    }
}

fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

struct QuerySpace {
    directory: Arc<SpillDirectory>,
    used_bytes: AtomicU64,
    written_bytes: AtomicU64,
    extent_count: AtomicU64,
    index_demand: AtomicU32,
}

/// One consumer's handle on the spill files of a query attempt. Clones share their statistics.
#[derive(Clone)]
pub struct SpillSpace {
    query: Arc<QuerySpace>,
    open_file: Arc<Mutex<Weak<SpillFile>>>,
    is_cancelled: Arc<AtomicBool>,
    written_bytes: Arc<AtomicU64>,
}

impl SpillSpace {
    /// Returns a handle on the same files that counts its own written bytes.
    pub fn create_sibling(&self) -> Self {
        Self { written_bytes: Arc::default(), ..self.clone() }
    }

    /// Like [`Self::create_sibling`], under the same quota but with separate files. A file is freed only with its
    /// last extent, so consumers with different lifetimes must not share one.
    pub fn create_separate_sibling(&self) -> Self {
        Self { open_file: Arc::default(), is_cancelled: Arc::default(), ..self.create_sibling() }
    }

    /// Fails all further writes, except those of separate siblings. A revocation that has begun would otherwise keep an ended
    /// query's memory for as long as a slow disk takes.
    pub fn cancel_writes(&self) {
        self.is_cancelled.store(true, Relaxed);
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    /// Returns the bytes that this handle and all its siblings have written.
    pub fn get_query_written_bytes(&self) -> u64 {
        self.query.written_bytes.load(Relaxed)
    }

    /// Whether a holder of many extents should move them to a [`crate::ExtentQueue`].
    pub fn should_spill_index(&self) -> bool {
        let directory = &self.query.directory;
        directory.extent_count.load(Relaxed) > directory.config.max_extent_count / INDEX_SPILL_DIVISOR
    }

    /// Returns the part of the worker's index that the query holds, out of [`FULL_SPILL_INDEX_SHARE`].
    pub fn get_index_share(&self) -> u32 {
        self.compute_index_share(self.query.extent_count.load(Relaxed))
    }

    fn compute_index_share(&self, extent_count: u64) -> u32 {
        let (full_share, max_count) =
            (u64::from(FULL_SPILL_INDEX_SHARE), self.query.directory.config.max_extent_count);
        (extent_count * full_share).div_ceil(max_count.max(1)).min(full_share) as u32
    }

    /// Returns the share of the index that a retry should wait for. It is 0 unless a write has failed only because other
    /// queries' extents filled the index.
    pub fn get_index_demand(&self) -> u32 {
        self.query.index_demand.load(Relaxed)
    }

    /// Allocates `length` bytes at the end of the open file.
    pub(crate) fn allocate_range(&self, length: u64) -> Result<FileRange> {
        let (query, directory) = (&self.query, &self.query.directory);
        let config = &directory.config;
        if self.is_cancelled.load(Relaxed) {
            bail!(Cancelled, "the query has ended, so its spill files take no further writes");
        }
        if config.query_quota_bytes == 0 {
            let error = error!(QuotaExceeded, "query needs to spill, and its spill quota is 0");
            return Err(error.with_failure(Resource::SpillDisk, Cause::QuotaExceeded));
        }
        let mut open_file = self.open_file.lock();
        let file_bytes = directory.get_quotas().0 / FILES_PER_QUOTA;
        // A file whose write has failed is reported once and then left, so that a cache can outlive the failure.
        let last_file = std::mem::take(&mut *open_file).upgrade();
        last_file.as_deref().map(SpillFile::check_writes).transpose()?;
        let file = match last_file.filter(|file| file.length.load(Relaxed) < file_bytes) {
            Some(file) => file,
            None => {
                let descriptor = Some(directory.access_disk(|| directory.create_file())?);
                Arc::new(SpillFile {
                    query: query.clone(),
                    descriptor,
                    length: AtomicU64::new(0),
                    pending_offsets: Mutex::default(),
                    written: Condvar::new(),
                    write_error: OnceLock::new(),
                })
            }
        };
        *open_file = Arc::downgrade(&file);

        let range = FileRange::new(file.clone(), file.length.fetch_add(length, Relaxed));
        let worker_bytes = directory.used_bytes.fetch_add(length, Relaxed) + length;
        let query_bytes = query.used_bytes.fetch_add(length, Relaxed) + length;
        if directory.check_quotas(query_bytes, worker_bytes).is_err() {
            directory.access_disk(|| directory.measure_disk(worker_bytes - length))?;
            directory.check_quotas(query_bytes, worker_bytes)?;
        }
        let (worker_count, query_count) =
            (directory.extent_count.load(Relaxed), query.extent_count.load(Relaxed));
        if worker_count > config.max_extent_count
            && query_count > config.max_extent_count / INDEX_GUARANTEE_DIVISOR
        {
            // The query's full need is unknown, so each retry halves what it leaves to the others.
            let demand = (self.compute_index_share(query_count) + FULL_SPILL_INDEX_SHARE).div_ceil(2);
            query
                .index_demand
                .store(if query_count <= config.max_extent_count { demand } else { 0 }, Relaxed);
            bail!(
                OutOfMemory,
                "too many operators spill at once: they exceed the worker's index of {} spill extents",
                config.max_extent_count
            );
        }
        query.written_bytes.fetch_add(length, Relaxed);
        self.written_bytes.fetch_add(length, Relaxed);
        Ok(range)
    }
}

pub(crate) struct SpillFile {
    query: Arc<QuerySpace>,
    /// `None` only while the file is being dropped.
    descriptor: Option<File>,
    length: AtomicU64,
    /// The offsets of the writes in progress.
    pending_offsets: Mutex<Vec<u64>>,
    written: Condvar,
    /// After a failed write, no extent of the file is readable.
    write_error: OnceLock<Error>,
}

impl SpillFile {
    fn check_writes(&self) -> Result<()> {
        self.write_error.get().cloned().map_or(Ok(()), Err)
    }

    fn acquire_buffer(&self) -> DiskBuffer {
        let config = &self.query.directory.config;
        config.buffers.acquire_buffer(config.before_io)
    }

    /// Runs `access`, which reads or writes `length` bytes.
    fn transfer_bytes(&self, length: usize, mut access: impl FnMut(&File) -> io::Result<()>) -> Result<()> {
        let directory = &self.query.directory;
        let descriptor = self.descriptor.as_ref().expect("a live file is open");
        directory.access_disk(|| directory.retry_while_full(|| access(descriptor)))?;
        directory.meter.record_transfer(length);
        Ok(())
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        let (bytes, directory) = (self.length.load(Relaxed), &self.query.directory);
        self.query.used_bytes.fetch_sub(bytes, Relaxed);
        let charge = DiskCharge { directory: directory.clone(), bytes };
        if let Some(file) = self.descriptor.take() {
            // If the closer has stopped, the failed message is dropped here with the same effect.
            let _ = directory.closer.send((file, charge));
        }
    }
}

/// Bytes that count against the worker's quota until their file is closed.
struct DiskCharge {
    directory: Arc<SpillDirectory>,
    bytes: u64,
}

impl Drop for DiskCharge {
    fn drop(&mut self) {
        self.directory.used_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// The location of one extent.
pub(crate) struct FileRange {
    pub(crate) file: Arc<SpillFile>,
    pub(crate) offset: u64,
}

impl FileRange {
    pub(crate) fn new(file: Arc<SpillFile>, offset: u64) -> Self {
        file.query.extent_count.fetch_add(1, Relaxed);
        file.query.directory.extent_count.fetch_add(1, Relaxed);
        Self { file, offset }
    }

    /// Lets `fill` produce the `length` bytes at `start`, and writes them in the background.
    pub(crate) fn start_write(&self, start: usize, length: usize, fill: impl FnOnce(&mut [u8])) {
        let (file, offset) = (self.file.clone(), self.offset + start as u64);
        let (mut buffer, padded_length) = (file.acquire_buffer(), length.next_multiple_of(BLOCK_BYTES));
        fill(&mut buffer[..length]);
        buffer[length..padded_length].fill(0);
        file.pending_offsets.lock().push(offset);
        buffer.transfer_in_background(move |bytes| {
            let write = |descriptor: &File| descriptor.write_all_at(&bytes[..padded_length], offset);
            if let Err(error) = file.transfer_bytes(padded_length, write) {
                file.write_error.get_or_init(|| error);
            }
            file.pending_offsets.lock().retain(|&other| other != offset);
            file.written.notify_all();
        });
    }

    /// Waits for the [`Self::start_write`] with the same `start` and `length`. Returns a buffer, and the function
    /// that reads those bytes to its beginning.
    pub(crate) fn prepare_read(
        &self,
        start: usize,
        length: usize,
    ) -> (DiskBuffer, impl Fn(&mut [u8]) -> Result<()> + use<>) {
        let (file, offset) = (self.file.clone(), self.offset + start as u64);
        if file.pending_offsets.lock().contains(&offset) {
            self.get_before_io()();
            file.written.wait_while(&mut file.pending_offsets.lock(), |offsets| offsets.contains(&offset));
        }
        let length = length.next_multiple_of(BLOCK_BYTES);
        (file.acquire_buffer(), move |buffer: &mut [u8]| {
            file.check_writes()?;
            file.transfer_bytes(length, |descriptor| descriptor.read_exact_at(&mut buffer[..length], offset))
        })
    }

    pub(crate) fn get_before_io(&self) -> fn() {
        self.file.query.directory.config.before_io
    }
}

impl Clone for FileRange {
    fn clone(&self) -> Self {
        Self::new(self.file.clone(), self.offset)
    }
}

impl Drop for FileRange {
    fn drop(&mut self) {
        self.file.query.extent_count.fetch_sub(1, Relaxed);
        self.file.query.directory.extent_count.fetch_sub(1, Relaxed);
    }
}
