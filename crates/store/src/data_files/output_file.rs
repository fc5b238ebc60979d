//! The bytes of a data file on their way to a directory or a bucket.
//!
//! For a bucket, each chunk is collected in an unlinked file, so that an open file holds no memory. It is then uploaded in
//! the background from a reserved buffer, or from the worker's one upload buffer if the reservation is refused.

use std::error::Error as StdError;
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crc_fast::{CrcAlgorithm, Digest};
use futures::FutureExt;
use futures::future::BoxFuture;
use object_store::{ObjectStoreExt, PutOptions};
use plimsoll_memory::audit::Owner;
use plimsoll_memory::{QueryMemory, Reservation, Usage};
use plimsoll_protocol::{Error, Result, error};
use plimsoll_storage::{
    Location, MountedFile, RepeatableWrite, find_cause, get_path, identify_location, is_local,
    spawn_file_access,
};
use tokio::sync::{RwLock, Semaphore};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::Store;
use crate::results::part_file::{build_cancellation_error, convert_staging_error};
use crate::results::part_upload::CHUNK_BYTES;
use crate::results::upload_probe::IncompleteUpload;

/// A file has the larger buffer if its reservation is granted. Each write to a directory waits for another thread.
const MIN_BUFFER_BYTES: usize = 32 << 10;
const MAX_BUFFER_BYTES: usize = 512 << 10;
const MAX_CONCURRENT_UPLOAD_COUNT: usize = 8;
/// A mount has at least four threads, which its reads need too.
const MAX_CONCURRENT_SYNC_COUNT: usize = 2;

/// What the files of one writer share.
pub struct FileSystem {
    pub store: Store,
    pub memory: QueryMemory,
    pub cancellation: CancellationToken,
    /// The first error of the writer or of an upload. A file is then incomplete, so every later call fails too.
    pub failure: OnceLock<Error>,
    staging_directory: PathBuf,
    upload_permits: Arc<Semaphore>,
    sync_permits: Arc<Semaphore>,
    uploads: TaskTracker,
}

fn convert_error(url: &str, source: &(dyn StdError + 'static)) -> Error {
    error!(Io, "cannot write {url}: {source}").with_failure(identify_location(url), find_cause(source))
}

impl FileSystem {
    pub fn new(store: &Store, memory: &QueryMemory, staging_directory: &Path) -> Arc<Self> {
        Arc::new(Self {
            store: store.clone(),
            memory: memory.clone(),
            cancellation: CancellationToken::new(),
            failure: OnceLock::new(),
            staging_directory: staging_directory.into(),
            upload_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_UPLOAD_COUNT)),
            sync_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_SYNC_COUNT)),
            uploads: TaskTracker::new(),
        })
    }

    pub fn check_failure(&self) -> Result<()> {
        match self.failure.get() {
            Some(error) => Err(error.clone()),
            None if self.cancellation.is_cancelled() => Err(build_cancellation_error()),
            None => Ok(()),
        }
    }

    /// Makes the finished files durable.
    pub fn wait_for_uploads(&self) -> Result<()> {
        self.uploads.close();
        self.store.storage.block_on(self.uploads.wait());
        self.check_failure()
    }

    fn wait_for<T>(&self, future: BoxFuture<'_, T>) -> Result<T> {
        let waiting = self.cancellation.run_until_cancelled(future);
        self.store.storage.block_on(waiting).ok_or_else(build_cancellation_error)
    }

    /// Makes `file`, and the entries of its first `directory_count` ancestors, durable in the background.
    fn start_sync(
        self: &Arc<Self>,
        file: Arc<MountedFile>,
        url: Arc<str>,
        directory_count: usize,
    ) -> Result<()> {
        let permit = self.wait_for(self.sync_permits.clone().acquire_owned().boxed())?;
        let (file_system, token, path) = (self.clone(), self.uploads.token(), get_path(&url).to_owned());
        let sync_all = move |file: &File| {
            file.sync_all()?;
            path.ancestors()
                .skip(1)
                .take(directory_count)
                .try_for_each(|parent| File::open(parent)?.sync_all())
        };
        spawn_file_access(Box::new(move || {
            let outcome = file.run_access(&|_| file_system.check_failure(), || sync_all);
            if let Err(error) =
                outcome.and_then(|outcome| outcome.map_err(|source| convert_error(&url, &source)))
            {
                _ = file_system.failure.set(error);
            }
            drop((permit, token));
        }));
        Ok(())
    }

    fn spawn_upload(self: &Arc<Self>, upload: BoxFuture<'static, Result<()>>) {
        let file_system = self.clone();
        let task = async move {
            if let Some(Err(error)) = file_system.cancellation.run_until_cancelled(upload).await {
                _ = file_system.failure.set(error);
            }
        };
        self.store.storage.get_runtime().spawn(self.uploads.track_future(task).boxed());
    }
}

pub struct OutputFile {
    file_system: Arc<FileSystem>,
    url: Arc<str>,
    buffer: Vec<u8>,
    _buffer_reservation: Reservation,
    pub byte_count: u64,
    target: Target,
}

enum Target {
    /// The file, and how many of its ancestors have a new entry.
    Directory(Arc<MountedFile>, usize),
    Bucket(Box<BucketUpload>),
}

struct BucketUpload {
    location: Location,
    staging_file: File,
    /// Of the chunk in `staging_file`.
    digest: Digest,
    multipart: Option<IncompleteUpload>,
    /// Each chunk's upload holds a read lock, until it has recorded its outcome.
    chunk_lock: Arc<RwLock<()>>,
}

/// `changed_count` is set to the number of directories that get a new entry.
fn create_file(path: &Path, changed_count: &OnceLock<usize>) -> io::Result<(File, Metadata)> {
    changed_count.get_or_init(|| path.ancestors().take_while(|ancestor| !ancestor.exists()).count());
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let file = File::create_new(path)?;
    file.metadata().map(|metadata| (file, metadata))
}

impl OutputFile {
    pub fn create(file_system: &Arc<FileSystem>, url: Arc<str>) -> Result<Self> {
        let (storage, directory) = (&file_system.store.storage, &file_system.staging_directory);
        let target = if is_local(&url) {
            let (owned_url, changed_count) = (url.clone(), Arc::new(OnceLock::new()));
            let shared_count = changed_count.clone();
            let access = move |path: &Path| {
                create_file(path, &shared_count)
                    .map(Some)
                    .map_err(|source| convert_error(&owned_url, &source))
            };
            storage.notify_before_io();
            // A hung mount of `write_threads` would count as an outage of the store.
            let file = storage
                .read_threads
                .access_path(get_path(&url), Arc::new(access), &|_| file_system.check_failure())?;
            Target::Directory(file.expect("the access opens a file").into(), *changed_count.wait())
        } else {
            let creation = storage.access_staged_file(|| {
                plimsoll_spill::access_spill_directory(directory, |path| tempfile::tempfile_in(path))
            });
            Target::Bucket(Box::new(BucketUpload {
                location: Owner::WORKER.run(|| storage.resolve_url(&url))?,
                staging_file: creation.map_err(|source| convert_staging_error(directory, &url, source))?,
                digest: Digest::new(CrcAlgorithm::Crc64Nvme),
                multipart: None,
                chunk_lock: Arc::default(),
            }))
        };
        let mut _buffer_reservation = file_system.memory.create_reservation(Usage::State);
        let is_granted = _buffer_reservation.try_grow(MAX_BUFFER_BYTES);
        let buffer = Vec::with_capacity(if is_granted { MAX_BUFFER_BYTES } else { MIN_BUFFER_BYTES });
        Ok(Self { file_system: file_system.clone(), url, buffer, _buffer_reservation, byte_count: 0, target })
    }

    /// The file is durable only after [`FileSystem::wait_for_uploads`].
    pub fn finish(mut self) -> Result<()> {
        self.write_buffer()?;
        match &mut self.target {
            Target::Directory(file, changed_count) => {
                self.file_system.start_sync(file.clone(), self.url.clone(), *changed_count)
            }
            Target::Bucket(upload) => upload.send_chunk(&self.file_system, &self.url, true),
        }
    }

    fn write_buffer(&mut self) -> Result<()> {
        let Self { file_system, url, buffer, target, .. } = self;
        let (storage, check_wait) = (&file_system.store.storage, &|_: Duration| file_system.check_failure());
        file_system.check_failure()?;
        match target {
            Target::Directory(file, _) => {
                storage.notify_before_io();
                for bytes in buffer.chunks(file.get_buffer_bytes()) {
                    let outcome = file.run_access(check_wait, || {
                        let bytes = Owner::WORKER.run(|| bytes.to_vec());
                        move |mut file: &File| file.write_all(&bytes)
                    })?;
                    outcome.map_err(|source| convert_error(url, &source))?;
                }
            }
            Target::Bucket(upload) => {
                if upload.digest.get_amount() >= CHUNK_BYTES {
                    upload.send_chunk(file_system, url, false)?;
                }
                storage
                    .access_staged_file(|| {
                        upload.staging_file.write_all_at(buffer, upload.digest.get_amount())
                    })
                    .map_err(|source| convert_staging_error(&file_system.staging_directory, url, source))?;
                upload.digest.update(buffer);
            }
        }
        buffer.clear();
        Ok(())
    }
}

impl BucketUpload {
    /// Returns the staged chunk, and what pays for its memory.
    fn read_chunk(&mut self, file_system: &FileSystem, url: &str) -> Result<(Vec<u8>, Box<dyn Send>)> {
        let (store, chunk_bytes) = (&file_system.store, self.digest.get_amount() as usize);
        let mut reservation = file_system.memory.create_reservation(Usage::State);
        let (mut chunk, memory): (_, Box<dyn Send>) = match reservation.try_grow(chunk_bytes) {
            true => (vec![0; chunk_bytes], Box::new(reservation)),
            false => {
                let guard = file_system.wait_for(store.upload_queue.lock_buffer().boxed())?;
                (Owner::WORKER.run(|| vec![0; chunk_bytes]), guard)
            }
        };
        let mut outcome = store.storage.access_staged_file(|| self.staging_file.read_exact_at(&mut chunk, 0));
        if outcome.is_ok() && crc_fast::crc64_nvme(&chunk) != self.digest.finalize() {
            outcome = Err(io::Error::other("checksum mismatch"));
        }
        outcome.map_err(|source| convert_staging_error(&file_system.staging_directory, url, source))?;
        self.digest.reset();
        Ok((chunk, memory))
    }

    fn send_chunk(&mut self, file_system: &Arc<FileSystem>, url: &Arc<str>, is_last: bool) -> Result<()> {
        if self.multipart.is_none() && !is_last {
            let start = file_system.wait_for(IncompleteUpload::start(&self.location).boxed())?;
            self.multipart = Some(start.map_err(|source| convert_error(url, &source))?);
        }
        let permit = file_system.wait_for(file_system.upload_permits.clone().acquire_owned().boxed())?;
        let ((chunk, memory), Location { store, path }) =
            (self.read_chunk(file_system, url)?, self.location.clone());
        let request = match &mut self.multipart {
            Some(multipart) => multipart.get_upload().put_part(chunk.into()),
            None => Box::pin(async move {
                let mut options = PutOptions::default();
                options.extensions.insert(RepeatableWrite);
                store.put_opts(&path, chunk.into(), options).await.map(drop)
            }),
        };
        let chunk_guard =
            self.chunk_lock.clone().try_read_owned().expect("only the last chunk takes the write lock");
        let (multipart, chunk_lock) = (self.multipart.take_if(|_| is_last), self.chunk_lock.clone());
        let (shared, url, location) = (file_system.clone(), url.clone(), self.location.clone());
        file_system.spawn_upload(Box::pin(async move {
            if let Err(source) = request.await {
                _ = shared.failure.set(convert_error(&url, &source));
            }
            drop((memory, chunk_guard));
            let (Some(multipart), _permit) = (multipart, permit) else { return Ok(()) };
            drop(chunk_lock.write().await);
            shared.check_failure()?;
            // After a lost reply, the client's retry finds no upload. Only this attempt writes the key.
            match multipart.complete().await {
                Err(source) if location.store.head(&location.path).await.is_err() => {
                    Err(convert_error(&url, &source))
                }
                _ => Ok(()),
            }
        }));
        Ok(())
    }
}

impl Drop for OutputFile {
    /// Aborting an upload needs the runtime.
    fn drop(&mut self) {
        if let Target::Bucket(upload) = &mut self.target {
            let _context = self.file_system.store.storage.get_runtime().enter();
            upload.multipart = None;
        }
    }
}

/// An error wraps an [`Error`], which tells which resource has failed.
impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() == self.buffer.capacity() {
            self.write_buffer().map_err(io::Error::other)?;
        }
        let length = bytes.len().min(self.buffer.capacity() - self.buffer.len());
        self.buffer.extend_from_slice(&bytes[..length]);
        self.byte_count += length as u64;
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
