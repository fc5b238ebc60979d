//! The fixed buffers through which all bytes pass to and from the disk, and the threads that transfer them.
//!
//! They are one allocation, made at start-up, so that the heap backs them with huge pages. A transfer is then one
//! physically contiguous segment instead of hundreds: see `journal/spill-io.md`.
//!
//! A buffer is held only for a copy and a disk access, so a wait for one is a wait for the disk.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, mpsc};

use bytes::BytesMut;
use parking_lot::{Condvar, Mutex};
use plimsoll_memory::DISK_BUFFER_BYTES;
use plimsoll_protocol::{Result, error};

/// The alignment of addresses, offsets and lengths that direct I/O requires.
pub(crate) const BLOCK_BYTES: usize = 4096;
/// The most bytes of one disk access. The remainder of a buffer's allowance pays for the alignment.
pub(crate) const MAX_TRANSFER_BYTES: usize = DISK_BUFFER_BYTES - BLOCK_BYTES;

type Job = Box<dyn FnOnce() + Send>;

pub struct DiskBuffers {
    free: Mutex<Vec<BytesMut>>,
    released: Condvar,
    /// Held while waiting for a buffer, so that a thread with a long extent does not starve the others.
    queue: Mutex<()>,
    jobs: mpsc::Sender<Job>,
}

impl DiskBuffers {
    /// Allocates `count` buffers of [`DISK_BUFFER_BYTES`], and starts a thread for each.
    pub fn new(count: usize) -> Result<Arc<Self>> {
        let mut memory = BytesMut::zeroed(count * DISK_BUFFER_BYTES);
        drop(memory.split_to((memory.as_ptr().addr().wrapping_neg() % BLOCK_BYTES).min(memory.len())));
        let (jobs, receiver) = mpsc::channel::<Job>();
        let receiver = Arc::new(Mutex::new(receiver));
        for _ in 0..count {
            let receiver = receiver.clone();
            std::thread::Builder::new()
                .name("spill-disk".into())
                .spawn(move || std::iter::from_fn(|| receiver.lock().recv().ok()).for_each(|job| job()))
                .map_err(|source| error!(Io, "cannot start a spill disk thread: {source}"))?;
        }
        let free = (0..count).map(|_| memory.split_to(MAX_TRANSFER_BYTES)).collect();
        Ok(Arc::new(Self { free: Mutex::new(free), released: Condvar::new(), queue: Mutex::new(()), jobs }))
    }

    /// Calls `before_wait` if no buffer is free. The caller must not already hold one.
    pub(crate) fn acquire_buffer(self: &Arc<Self>, before_wait: fn()) -> DiskBuffer {
        let bytes = self.queue.try_lock().and_then(|_turn| self.free.lock().pop()).unwrap_or_else(|| {
            before_wait();
            let (turn, mut free) = (self.queue.lock(), self.free.lock());
            self.released.wait_while(&mut free, |free| free.is_empty());
            parking_lot::MutexGuard::unlock_fair(turn);
            free.pop().expect("a buffer is free")
        });
        DiskBuffer { owner: self.clone(), bytes }
    }
}

/// [`MAX_TRANSFER_BYTES`] aligned bytes of arbitrary content.
pub(crate) struct DiskBuffer {
    owner: Arc<DiskBuffers>,
    bytes: BytesMut,
}

impl DiskBuffer {
    /// Runs `transfer` on a background thread, and then releases the buffer.
    pub fn transfer_in_background(mut self, transfer: impl FnOnce(&mut [u8]) + Send + 'static) {
        let owner = self.owner.clone();
        owner
            .jobs
            .send(Box::new(move || transfer(&mut self)))
            .expect("the disk threads outlive their buffers");
    }
}

impl Deref for DiskBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl DerefMut for DiskBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}

impl Drop for DiskBuffer {
    fn drop(&mut self) {
        self.owner.free.lock().push(std::mem::take(&mut self.bytes));
        self.owner.released.notify_one();
    }
}
