//! A worker's writes to a directory store.
//!
//! A write to a frozen or hung file system cannot be interrupted. So each runs on a thread of its own, with a copy of its
//! bytes, and a query that is cancelled meanwhile releases everything.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use futures::FutureExt;
use plimsoll_memory::audit::Owner;
use plimsoll_protocol::Result;
use plimsoll_storage::spawn_file_access;
use tokio::sync::{Semaphore, oneshot};

use crate::Store;
use crate::objects::layout::FORMAT_KEY;

/// The copies take the place of a bucket's upload buffer in a worker's memory budget.
pub(crate) const MAX_WRITE_BYTES: usize = 256 << 10;
const MAX_WRITE_COUNT: usize = 16;

static WRITE_PERMITS: Semaphore = Semaphore::const_new(MAX_WRITE_COUNT);

/// Takes the path of a key, and returns the file if it stays open.
type WriteOperation = Box<dyn FnOnce(&Path) -> io::Result<Option<File>> + Send>;

impl Store {
    /// Calls `build_operation` once a thread is free. The operation counts as a stall until it ends, even if the caller
    /// has gone.
    pub(crate) async fn run_write(
        &self,
        key: &str,
        build_operation: impl FnOnce() -> WriteOperation,
    ) -> Result<Option<File>> {
        let permit = WRITE_PERMITS.acquire().await.expect("the semaphore is never closed");
        let path = self.directory.as_ref().expect("the store is a directory").join(key);
        let (storage, operation) = (self.storage.clone(), Owner::WORKER.run(build_operation));
        let (sender, receiver) = oneshot::channel();
        spawn_file_access(Box::new(move || {
            let _guards = (permit, storage.start_access());
            _ = sender.send(operation(&path));
        }));
        let outcome = receiver.await.unwrap_or_else(|source| Err(io::Error::other(source)));
        outcome.map_err(|source| self.convert_error(key, &source))
    }
}

/// The file of one part, which is created by the first write.
pub(crate) struct DirectoryFile {
    store: Store,
    key: String,
    file: Option<File>,
}

impl DirectoryFile {
    pub fn new(store: Store, key: String) -> Self {
        Self { store, key, file: None }
    }

    /// Appends `pieces`, of [`MAX_WRITE_BYTES`] in all. With `is_last`, also makes the file durable and closes it.
    /// No call may follow one that has failed or was abandoned.
    pub async fn append_bytes(&mut self, pieces: [&[u8]; 2], is_last: bool) -> Result<()> {
        let build_operation = || -> WriteOperation {
            let (file, bytes) = (self.file.take(), pieces.concat());
            Box::new(move |path| {
                let mut file = file.map_or_else(|| create_part(path), Ok)?;
                file.write_all(&bytes)?;
                if !is_last {
                    return Ok(Some(file));
                }
                file.sync_all()?;
                path.ancestors().skip(1).take(2).try_for_each(|parent| File::open(parent)?.sync_all())?;
                Ok(None)
            })
        };
        self.file = self.store.run_write(&self.key, build_operation).await?;
        Ok(())
    }
}

/// Closing a file can block too, as on NFS.
impl Drop for DirectoryFile {
    fn drop(&mut self) {
        let Some(file) = self.file.take() else { return };
        let (store, key) = (self.store.clone(), std::mem::take(&mut self.key));
        let close_file: WriteOperation = Box::new(move |_| {
            drop(file);
            Ok(None)
        });
        let closing = async move { _ = store.run_write(&key, || close_file).await };
        self.store.storage.get_runtime().spawn(closing.boxed());
    }
}

/// `path` is `STORE/PREFIX/ATTEMPT/NAME`.
fn create_part(path: &Path) -> io::Result<File> {
    let store_directory = path.ancestors().nth(3).expect("a part's key has three segments");
    // Otherwise the part would go to the local disk under the mount point, where no reader finds it.
    if !store_directory.join(FORMAT_KEY).try_exists()? {
        let message = format!("the directory has no file \"{FORMAT_KEY}\"; is it mounted on this worker?");
        return Err(io::Error::other(message));
    }
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    File::create_new(path)
}
