//! Bounds the file descriptors that concurrent accesses hold, so that an access waits instead of failing with `EMFILE`.

use std::sync::LazyLock;

use rustix::process::{Resource, getrlimit};
use tokio::sync::{Semaphore, SemaphorePermit};

/// An access holds up to three descriptors, so each kind takes under a tenth of the hard limit on open files.
const FILES_PER_PERMIT: u64 = 32;

/// The permits of one kind of access. A hung mount can exhaust only those of its kind.
pub struct DescriptorPermits(LazyLock<Semaphore>);

impl DescriptorPermits {
    #[expect(clippy::new_without_default, reason = "only statics have this type")]
    pub const fn new() -> Self {
        Self(LazyLock::new(|| {
            let file_count = getrlimit(Resource::Nofile).maximum.unwrap_or(u32::MAX.into());
            Semaphore::new(file_count.div_ceil(FILES_PER_PERMIT) as usize)
        }))
    }

    pub async fn acquire_permit(&self) -> SemaphorePermit<'_> {
        self.0.acquire().await.expect("the semaphore is never closed")
    }
}
