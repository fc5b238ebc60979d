//! The cache's directory and files. They use direct I/O, because a cgroup charges the page cache to the worker. Only while
//! the first replicas fit in its memory are they read through the page cache, whose clean pages the kernel can always evict.
//!
//! A file is open only during an access, so the cache needs few descriptors, and a deletion frees its space at once.
//! The functions that return [`io::Result`] block, and run on the [`Disk`]'s threads.

use std::fs::{File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::SystemTime;

use parking_lot::Mutex;
use plimsoll_protocol::Result;
use plimsoll_spill::DiskMeter;

use crate::disk::Disk;
use crate::format::{ALIGNMENT, FORMAT_VERSION, compute_checksum, verify_record};

const NAME_PREFIX: &str = "pieces-";

pub struct Directory {
    pub path: PathBuf,
    pub disk: Disk,
    /// It measures only the reads and writes of pieces.
    pub meter: DiskMeter,
    page_cache_bytes: u64,
    /// The size of all files that a writer, a reader or the catalog refers to.
    pub used_bytes: AtomicU64,
    /// The part of that in published second replicas, which are seldom read.
    pub second_replica_bytes: AtomicU64,
    /// Once it is set, no file is deleted.
    pub is_closed: AtomicBool,
    /// The numbers of the files that wait for their deletion.
    unused_numbers: Mutex<Vec<u64>>,
    /// Held during deletions.
    deleter: Mutex<()>,
}

impl Directory {
    pub fn new(path: PathBuf, disk: Disk, page_cache_bytes: u64) -> Arc<Self> {
        let (meter, used_bytes, second_replica_bytes, is_closed, unused_numbers, deleter) =
            Default::default();
        Arc::new(Self {
            path,
            disk,
            meter,
            page_cache_bytes,
            used_bytes,
            second_replica_bytes,
            is_closed,
            unused_numbers,
            deleter,
        })
    }

    fn get_file_path(&self, number: u64) -> PathBuf {
        self.path.join(format!("{NAME_PREFIX}v{FORMAT_VERSION}-{number:016x}"))
    }

    /// Returns the numbers of the files, and deletes those of other formats.
    pub fn list_files(&self) -> io::Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for entry in std::fs::read_dir(&self.path)? {
            let (path, name) = entry.map(|entry| (entry.path(), entry.file_name()))?;
            let Some(suffix) = name.to_str().and_then(|name| name.strip_prefix(NAME_PREFIX)) else {
                continue;
            };
            let number = suffix.split_once('-').and_then(|(_, digits)| u64::from_str_radix(digits, 16).ok());
            match number.filter(|&number| self.get_file_path(number) == path) {
                Some(number) => numbers.push(number),
                None => _ = std::fs::remove_file(path),
            }
        }
        Ok(numbers)
    }

    pub fn schedule_deletion(self: &Arc<Self>, number: u64) {
        self.unused_numbers.lock().push(number);
        let directory = self.clone();
        // After an outage, the next maintenance deletes it.
        _ = self.disk.start_detached_access(Box::new(move || directory.delete_unused_files()));
    }

    /// When it returns, the space of all scheduled deletions is free. A file that cannot be deleted is found again at
    /// the next start.
    pub fn delete_unused_files(&self) {
        let _deleter = self.deleter.lock();
        let numbers = std::mem::take(&mut *self.unused_numbers.lock());
        numbers.into_iter().for_each(|number| _ = std::fs::remove_file(self.get_file_path(number)));
    }
}

/// Dropping it deletes the file. A file that has no valid header is incomplete, and is deleted at the next start.
pub struct CacheFile {
    pub directory: Arc<Directory>,
    pub number: u64,
    length: AtomicU64,
}

impl CacheFile {
    pub fn new(directory: &Arc<Directory>, number: u64) -> Arc<Self> {
        Arc::new(Self { directory: directory.clone(), number, length: AtomicU64::new(0) })
    }

    pub fn get_length(&self) -> u64 {
        self.length.load(Relaxed)
    }

    /// Returns the offset of the new bytes.
    pub fn add_length(&self, length: u64) -> u64 {
        self.directory.used_bytes.fetch_add(length, Relaxed);
        self.length.fetch_add(length, Relaxed)
    }

    fn open_file(&self, options: &mut OpenOptions, is_direct: bool) -> io::Result<File> {
        let flags = if is_direct { libc::O_DIRECT } else { 0 };
        options.mode(0o600).custom_flags(flags).open(self.directory.get_file_path(self.number))
    }

    /// Returns the length on disk, and the modification time.
    pub fn read_metadata(&self) -> io::Result<(u64, SystemTime)> {
        let metadata = std::fs::metadata(self.directory.get_file_path(self.number))?;
        Ok((metadata.len(), metadata.modified()?))
    }

    pub fn set_modification_time(&self, time: SystemTime) -> io::Result<()> {
        self.open_file(File::options().write(true), true)?.set_modified(time)
    }

    pub fn write_buffer(&self, mut buffer: WriteBuffer) -> io::Result<()> {
        buffer.append_trailer(&[]);
        let file = self.open_file(File::options().write(true).create(true), true)?;
        let (meter, content) = (&self.directory.meter, buffer.bytes.get_content());
        meter.time_access(|| file.write_all_at(content, buffer.offset))?;
        meter.record_transfer(content.len());
        Ok(())
    }

    pub fn fill_buffer(&self, mut buffer: ReadBuffer) -> io::Result<ReadBuffer> {
        let Directory { used_bytes, second_replica_bytes, page_cache_bytes, .. } = &*self.directory;
        let is_direct = used_bytes.load(Relaxed)
            > page_cache_bytes + second_replica_bytes.load(Relaxed).min(*page_cache_bytes);
        let (file, bytes) =
            (self.open_file(File::options().read(true), is_direct)?, &mut buffer.bytes.allocation);
        let meter = &self.directory.meter;
        meter.time_access(|| {
            for range in &buffer.ranges {
                let length = (range.end - range.start) as usize;
                let (content, _) =
                    rustix::io::pread(&file, &mut bytes.spare_capacity_mut()[..length], range.start)?;
                if content.len() < length {
                    return Err(io::Error::from(io::ErrorKind::UnexpectedEof));
                }
                // SAFETY: the read has initialized `length` bytes of the spare capacity.
                unsafe { bytes.set_len(bytes.len() + length) };
                meter.record_transfer(length);
            }
            Ok(())
        })?;
        Ok(buffer)
    }

    /// Returns the content of the record at `range`, which `buffer` has read.
    pub fn get_record<'a>(&self, buffer: &'a ReadBuffer, range: &Range<u64>) -> Result<&'a [u8]> {
        verify_record(buffer.get_bytes(range), self.number, range.start)
    }

    /// Waits for a read of `range`.
    pub fn read_range(self: &Arc<Self>, range: &Range<u64>) -> Result<ReadBuffer> {
        let (file, buffer) = (self.clone(), ReadBuffer::new(plan_requests([range.clone()])));
        self.directory.disk.run_access(move || file.fill_buffer(buffer))
    }
}

impl Drop for CacheFile {
    fn drop(&mut self) {
        self.directory.used_bytes.fetch_sub(self.get_length(), Relaxed);
        if !self.directory.is_closed.load(Relaxed) {
            self.directory.schedule_deletion(self.number);
        }
    }
}

/// Bytes that start at an aligned address. They must not outgrow their capacity.
struct AlignedBytes {
    allocation: Vec<u8>,
    start: usize,
}

impl AlignedBytes {
    fn with_capacity(capacity: usize) -> Self {
        let mut allocation = Vec::<u8>::with_capacity(capacity + ALIGNMENT);
        allocation.resize(allocation.as_ptr().addr().wrapping_neg() % ALIGNMENT, 0);
        Self { start: allocation.len(), allocation }
    }

    fn get_content(&self) -> &[u8] {
        &self.allocation[self.start..]
    }
}

/// Returns the memory of a buffer for `length` aligned bytes, and of its access.
pub fn compute_buffer_cost(length: usize) -> usize {
    length + 2 * ALIGNMENT
}

/// Consecutive records of one file.
pub struct WriteBuffer {
    file_number: u64,
    offset: u64,
    bytes: AlignedBytes,
}

impl WriteBuffer {
    /// `range` is aligned.
    pub fn new(file: &CacheFile, range: Range<u64>) -> Self {
        let bytes = AlignedBytes::with_capacity((range.end - range.start) as usize);
        Self { file_number: file.number, offset: range.start, bytes }
    }

    /// Returns the offset in the file of the next record.
    pub fn get_end(&self) -> u64 {
        self.offset + self.bytes.get_content().len() as u64
    }

    pub fn append_record(&mut self, content: &[u8]) -> Range<u64> {
        let start = self.get_end();
        self.bytes.allocation.extend_from_slice(content);
        self.bytes.allocation.extend_from_slice(&compute_checksum(content, self.file_number, start));
        start..self.get_end()
    }

    /// Returns the new bytes, into which the caller copies the records of another file.
    pub fn append_zeros(&mut self, length: usize) -> &mut [u8] {
        let start = self.bytes.allocation.len();
        self.bytes.allocation.resize(start + length, 0);
        &mut self.bytes.allocation[start..]
    }

    /// Makes the copied record at `range` of the buffer valid in this file.
    pub fn replace_checksum(&mut self, range: Range<usize>) {
        let offset = self.offset + range.start as u64;
        let record = &mut self.bytes.allocation[self.bytes.start..][range];
        let (content, checksum) = record.split_last_chunk_mut().expect("a record has a checksum");
        *checksum = compute_checksum(content, self.file_number, offset);
    }

    /// Appends zeros and then `trailer`, up to an aligned length.
    pub fn append_trailer(&mut self, trailer: &[u8]) {
        let length = (self.bytes.get_content().len() + trailer.len()).next_multiple_of(ALIGNMENT);
        self.bytes.allocation.resize(self.bytes.start + length - trailer.len(), 0);
        self.bytes.allocation.extend_from_slice(trailer);
    }
}

/// Returns aligned ranges that cover the ascending `ranges`.
pub fn plan_requests(ranges: impl IntoIterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    /// Reading this much costs less than another request.
    const MAX_GAP_BYTES: u64 = 16 << 10;
    let alignment = ALIGNMENT as u64;
    let mut requests = Vec::<Range<u64>>::new();
    for range in ranges {
        let range = range.start / alignment * alignment..range.end.next_multiple_of(alignment);
        match requests.last_mut().filter(|last| range.start <= last.end + MAX_GAP_BYTES) {
            Some(last) => last.end = range.end,
            None => requests.push(range),
        }
    }
    requests
}

pub fn count_bytes(ranges: &[Range<u64>]) -> usize {
    ranges.iter().map(|range| (range.end - range.start) as usize).sum()
}

/// The bytes of several ranges of one file.
pub struct ReadBuffer {
    /// From [`plan_requests`].
    pub ranges: Vec<Range<u64>>,
    bytes: AlignedBytes,
}

impl ReadBuffer {
    pub fn new(ranges: Vec<Range<u64>>) -> Self {
        Self { bytes: AlignedBytes::with_capacity(count_bytes(&ranges)), ranges }
    }

    pub fn get_bytes(&self, range: &Range<u64>) -> &[u8] {
        let index = self.ranges.partition_point(|request| request.end < range.end);
        let start = count_bytes(&self.ranges[..index]) + (range.start - self.ranges[index].start) as usize;
        &self.bytes.get_content()[start..][..(range.end - range.start) as usize]
    }
}
