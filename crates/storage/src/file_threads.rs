//! A worker's threads for accesses to mounts that may hang.
//!
//! Such an access cannot be interrupted. So it runs on a thread of its own and owns its buffer, and its caller can give
//! up and release everything else. The accesses in progress are limited for each mount and in total, which bounds their
//! memory and leaves threads for the other mounts.
//!
//! A mount has an *outage* while one of its accesses has outlasted [`OUTAGE_TIMEOUT`]. That access is the probe: the
//! outage ends when it returns, or when the mount is replaced.

use std::fs::{File, Metadata};
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::{Result, bail, error};
use rustix::fs::fstatfs;
use rustix::io::{ReadWriteFlags, preadv2};

use crate::health::TRIAL_TIMEOUT;
use crate::mount_table::{Mount, find_mount};
use crate::{MAX_LINK_COUNT, spawn_file_access};

const OUTAGE_TIMEOUT: Duration = Duration::from_secs(15);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The total number of threads is this multiple of the limit for one mount.
const TOTAL_THREAD_FACTOR: usize = 4;
const MAX_BUFFER_BYTES: usize = 1 << 20;

const TMPFS_MAGIC: u32 = 0x0102_1994;
/// tmpfs, ext4, XFS, Btrfs, ZFS and OverlayFS, which examine and close an open file without I/O.
const LOCAL_MAGICS: [u32; 6] = [TMPFS_MAGIC, 0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, 0x794c_7630];

/// Is called periodically with the time that an access has waited. An error abandons the access.
pub type CheckWait<'a> = &'a dyn Fn(Duration) -> Result<()>;

type Job = Box<dyn FnOnce() + Send>;
/// Returns the file, if it opens one.
pub type PathAccess = dyn Fn(&Path) -> Result<Option<(File, Metadata)>> + Send + Sync;

pub struct FileThreads {
    mount_thread_count: usize,
    buffer_bytes: usize,
    /// What a failure names instead of the mount's location.
    resource: Option<Resource>,
    state: Mutex<State>,
    released: Condvar,
}

#[derive(Default)]
struct State {
    /// The mount and the start time of each access in progress.
    accesses: Vec<(Arc<Mount>, Instant)>,
    /// Each waits for a thread of its mount, since closing a file can hang too.
    unused_files: Vec<(Arc<Mount>, Arc<File>)>,
}

impl State {
    fn iterate_hung_mounts(&self) -> impl Iterator<Item = &Arc<Mount>> {
        let hung = self.accesses.iter().filter(|(_, start_time)| start_time.elapsed() > OUTAGE_TIMEOUT);
        hung.map(|(mount, _)| mount)
    }
}

impl FileThreads {
    /// The buffers of all accesses take at most `memory_bytes`.
    pub fn new(mount_thread_count: usize, memory_bytes: usize, resource: Option<Resource>) -> Arc<Self> {
        let buffer_bytes = (memory_bytes / (TOTAL_THREAD_FACTOR * mount_thread_count)).min(MAX_BUFFER_BYTES);
        let (state, released) = Default::default();
        Arc::new(Self { mount_thread_count, buffer_bytes, resource, state, released })
    }

    pub fn list_outages(&self) -> Vec<Resource> {
        let hung_mounts = Vec::from_iter(self.state.lock().iterate_hung_mounts().cloned());
        let attached = hung_mounts.iter().filter(|mount| find_mount(&mount.path) == **mount);
        attached.map(|mount| self.get_resource(mount)).collect()
    }

    fn get_resource(&self, mount: &Mount) -> Resource {
        self.resource.unwrap_or_else(|| mount.get_location())
    }

    /// Calls `access` with `path`, on a thread of the mount to which the path's symbolic links lead.
    pub fn access_path(
        self: &Arc<Self>,
        path: &Path,
        access: Arc<PathAccess>,
        check: CheckWait,
    ) -> Result<Option<MountedFile>> {
        enum Step {
            Done(Option<Box<MountedFile>>),
            Redirected(PathBuf),
        }
        let mut resolved_path = path.to_owned();
        for _ in 0..MAX_LINK_COUNT {
            let mount = find_mount(&resolved_path);
            let (threads, file_mount, path, access) =
                (self.clone(), mount.clone(), path.to_owned(), access.clone());
            let run_step = move || {
                if let Some(target) = file_mount.find_exit(resolved_path) {
                    return Ok(Step::Redirected(target));
                }
                Ok(Step::Done(access(&path)?.map(|(file, metadata)| {
                    let magic = fstatfs(&file).map_or(0, |status| status.f_type as u32);
                    MountedFile { threads, mount: file_mount, file: Some(file.into()), magic, metadata }
                        .into()
                })))
            };
            match self.run_access(&mount, check, || run_step).flatten()? {
                Step::Done(file) => return Ok(file.map(|file| *file)),
                Step::Redirected(target) => resolved_path = target,
            }
        }
        bail!(InvalidData, "symbolic links form a loop")
    }

    /// Calls `build_access` once `mount` has a free thread, and runs its result there.
    fn run_access<T: Send + 'static, Access: FnOnce() -> T + Send + 'static>(
        self: &Arc<Self>,
        mount: &Arc<Mount>,
        check: CheckWait,
        build_access: impl FnOnce() -> Access,
    ) -> Result<T> {
        // Intervals are counted, so that a pause of this process is not taken for a wait.
        let mut wait_duration = Duration::ZERO;
        let start_time = self.acquire_thread(mount, check, &mut wait_duration)?;
        let (access, (sender, receiver)) = (build_access(), mpsc::sync_channel(1));
        self.spawn_job(mount, start_time, Box::new(move || _ = sender.send(access())));
        loop {
            match receiver.recv_timeout(CHECK_INTERVAL) {
                Ok(output) => return Ok(output),
                Err(mpsc::RecvTimeoutError::Timeout) => self.check_wait(mount, check, &mut wait_duration)?,
                Err(mpsc::RecvTimeoutError::Disconnected) => bail!(Internal, "a file access has panicked"),
            }
        }
    }

    fn acquire_thread(
        &self,
        mount: &Arc<Mount>,
        check: CheckWait,
        wait_duration: &mut Duration,
    ) -> Result<Instant> {
        loop {
            let (mut state, deadline) = (self.state.lock(), Instant::now() + CHECK_INTERVAL);
            while Instant::now() < deadline {
                if let Some(start_time) = self.try_acquire_thread(&mut state, mount) {
                    return Ok(start_time);
                }
                self.released.wait_until(&mut state, deadline);
            }
            drop(state);
            self.check_wait(mount, check, wait_duration)?;
        }
    }

    /// A mount gets at most half as many threads as stay free, so that many can hang before none is left.
    fn try_acquire_thread(&self, state: &mut State, mount: &Arc<Mount>) -> Option<Instant> {
        let free_count = TOTAL_THREAD_FACTOR * self.mount_thread_count - state.accesses.len();
        let used_count = state.accesses.iter().filter(|(other, _)| other == mount).count();
        (used_count < self.mount_thread_count.min(free_count.div_ceil(2)))
            .then(Instant::now)
            .inspect(|&start_time| state.accesses.push((mount.clone(), start_time)))
    }

    fn spawn_job(self: &Arc<Self>, mount: &Arc<Mount>, start_time: Instant, job: Job) {
        let (threads, access) = (self.clone(), (mount.clone(), start_time));
        spawn_file_access(Box::new(move || {
            job();
            let mut state = threads.state.lock();
            let index = state.accesses.iter().position(|other| *other == access);
            state.accesses.swap_remove(index.expect("the access is in progress"));
            threads.close_unused_file(&mut state, &access.0);
            threads.released.notify_all();
        }));
    }

    /// Starts to close one of the unused files of `mount`, if that has a free thread.
    fn close_unused_file(self: &Arc<Self>, state: &mut State, mount: &Arc<Mount>) {
        if let Some(index) = state.unused_files.iter().position(|(other, _)| other == mount)
            && let Some(start_time) = self.try_acquire_thread(state, mount)
        {
            let file = state.unused_files.swap_remove(index);
            self.spawn_job(mount, start_time, Box::new(|| drop(file)));
        }
    }

    fn check_wait(&self, mount: &Arc<Mount>, check: CheckWait, wait_duration: &mut Duration) -> Result<()> {
        *wait_duration += CHECK_INTERVAL;
        check(*wait_duration)?;
        let state = self.state.lock();
        let is_exhausted =
            state.iterate_hung_mounts().count() == TOTAL_THREAD_FACTOR * self.mount_thread_count;
        match state.iterate_hung_mounts().find(|hung| *hung == mount || is_exhausted) {
            Some(hung) if *wait_duration >= TRIAL_TIMEOUT => {
                Err(error!(Io, "the file system at {} does not respond", hung.path.display())
                    .with_failure_after(self.get_resource(mount), Cause::Unresponsive, *wait_duration))
            }
            _ => Ok(()),
        }
    }
}

/// An open file, none of whose operations blocks the calling thread uninterruptibly.
pub struct MountedFile {
    threads: Arc<FileThreads>,
    mount: Arc<Mount>,
    /// `None` only while it is being dropped.
    file: Option<Arc<File>>,
    /// The type of its file system.
    magic: u32,
    /// As of its opening.
    pub metadata: Metadata,
}

impl MountedFile {
    fn get_file(&self) -> &Arc<File> {
        self.file.as_ref().expect("the file is open")
    }

    /// Returns the most bytes that one access may own.
    pub fn get_buffer_bytes(&self) -> usize {
        self.threads.buffer_bytes
    }

    /// Calls `build_access` once a thread is free, and runs its result there. That may own up to
    /// [`Self::get_buffer_bytes`].
    pub fn run_access<T: Send + 'static, Access: FnOnce(&File) -> io::Result<T> + Send + 'static>(
        &self,
        check: CheckWait,
        build_access: impl FnOnce() -> Access,
    ) -> Result<io::Result<T>> {
        self.threads.run_access(&self.mount, check, || {
            let (file, access) = (self.get_file().clone(), build_access());
            move || access(&file)
        })
    }

    pub fn read_metadata(&self, check: CheckWait) -> Result<io::Result<Metadata>> {
        match LOCAL_MAGICS.contains(&self.magic) {
            true => Ok(self.get_file().metadata()),
            false => self.run_access(check, || File::metadata),
        }
    }

    /// Fills `output`. The bytes that are in the page cache are copied on the calling thread, and `before_io` is called
    /// before it waits for any others.
    pub fn read_exact_at(
        &self,
        mut output: &mut [u8],
        mut offset: u64,
        before_io: impl Fn(),
        check: CheckWait,
    ) -> Result<io::Result<()>> {
        let file = self.get_file();
        // It refuses `RWF_NOWAIT`, although its files are in memory.
        if self.magic == TMPFS_MAGIC {
            return Ok(file.read_exact_at(output, offset));
        }
        while !output.is_empty() {
            let mut length =
                preadv2(file, &mut [IoSliceMut::new(output)], offset, ReadWriteFlags::NOWAIT).unwrap_or(0);
            if length == 0 {
                length = output.len().min(self.threads.buffer_bytes);
                let read_bytes = move |file: &File| {
                    let mut bytes = vec![0; length];
                    file.read_exact_at(&mut bytes, offset).map(|()| bytes)
                };
                before_io();
                match self.run_access(check, || read_bytes)? {
                    Ok(bytes) => output[..length].copy_from_slice(&bytes),
                    Err(source) => return Ok(Err(source)),
                }
            }
            (output, offset) = (&mut output[length..], offset + length as u64);
        }
        Ok(Ok(()))
    }
}

impl Drop for MountedFile {
    fn drop(&mut self) {
        let Some(file) = self.file.take().filter(|_| !LOCAL_MAGICS.contains(&self.magic)) else { return };
        let mut state = self.threads.state.lock();
        state.unused_files.push((self.mount.clone(), file));
        self.threads.close_unused_file(&mut state, &self.mount);
    }
}
