//! Binds a request to the file system that has the store when the request begins.
//!
//! A path is resolved anew by each system call, so an unmount can divert any of them to the disk under the mount point.
//! The path of a descriptor in `/proc/self/fd` cannot be diverted.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use object_store::ObjectStore;
use object_store::prefix::PrefixStore;
use plimsoll_protocol::Result;
use plimsoll_storage::DescriptorPermits;
use tokio::sync::SemaphorePermit;
use tokio::task::spawn_blocking;

use crate::Store;
use crate::objects::layout::FORMAT_KEY;

pub(crate) const MISSING_FORMAT_MESSAGE: &str =
    "the file \"format\" does not exist; is the store mounted on this coordinator?";

static PERMITS: DescriptorPermits = DescriptorPermits::new();

struct PinnedDirectory {
    _descriptor: File,
    _permit: SemaphorePermit<'static>,
    /// It is valid for as long as the descriptor is open.
    path: PathBuf,
}

impl PinnedDirectory {
    fn open_store(directory: &Path, permit: SemaphorePermit<'static>) -> io::Result<Self> {
        let build_error = || io::Error::other(MISSING_FORMAT_MESSAGE);
        let descriptor = super::skip_missing(File::open(directory))?.ok_or_else(build_error)?;
        let path = PathBuf::from(format!("/proc/self/fd/{}", descriptor.as_raw_fd()));
        match path.join(FORMAT_KEY).try_exists()? {
            true => Ok(Self { _descriptor: descriptor, _permit: permit, path }),
            false => Err(build_error()),
        }
    }
}

impl Store {
    /// Like [`Self::run_request`]. In a directory, all of `request` goes to one file system, which has `format`.
    pub(crate) async fn run_pinned_request<T: Send + 'static, Request>(
        &self,
        key: &str,
        request: impl FnOnce(Arc<dyn ObjectStore>, object_store::path::Path) -> Request + Send + 'static,
    ) -> Result<T>
    where
        Request: Future<Output = object_store::Result<T>> + Send,
    {
        self.request_clock.observe_request(self.send_pinned_request(key, request), || false).await
    }

    async fn send_pinned_request<T: Send + 'static, Request>(
        &self,
        key: &str,
        request: impl FnOnce(Arc<dyn ObjectStore>, object_store::path::Path) -> Request + Send + 'static,
    ) -> Result<T>
    where
        Request: Future<Output = object_store::Result<T>> + Send,
    {
        let Some(directory) = self.get_attached_directory().map(Path::to_owned) else {
            return self.limit_request(key, request(self.objects.clone(), key.into())).await;
        };
        let opening = async {
            let permit = PERMITS.acquire_permit().await;
            spawn_blocking(move || PinnedDirectory::open_store(&directory, permit)).await?
        };
        let pinned = self.limit_request(key, opening).await?;
        let location = self.storage.resolve_url(&pinned.path.to_string_lossy())?;
        let (objects, path) = (Arc::new(PrefixStore::new(location.store, location.path)), key.into());
        // The file accesses outlive a caller that gives up, and so must the descriptor.
        let task = tokio::spawn(async move {
            let response = request(objects, path).await;
            drop(pinned);
            response
        });
        self.limit_request(key, async { task.await? }).await
    }

    /// Calls `access`, which may block, with a pinned path of `prefix`. For a bucket, returns the default.
    pub(crate) async fn access_directory<T: Default + Send + 'static>(
        &self,
        prefix: &str,
        access: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let Some(directory) = self.directory.clone() else { return Ok(T::default()) };
        let (is_attached, name) = (self.is_attached.load(Relaxed), prefix.to_owned());
        let access_pinned = move |permit| {
            let pinned = is_attached.then(|| PinnedDirectory::open_store(&directory, permit)).transpose()?;
            access(&pinned.as_ref().map_or(&directory, |pinned| &pinned.path).join(name))
        };
        let request = self.limit_request(prefix, async {
            let permit = PERMITS.acquire_permit().await;
            spawn_blocking(move || access_pinned(permit)).await?
        });
        self.request_clock.observe_request(request, || false).await
    }
}
