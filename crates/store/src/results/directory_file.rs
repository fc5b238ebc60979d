//! A worker's writes to a directory store. Each runs on one of [`plimsoll_storage::FileThreads`], with a copy of its bytes.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Buf;
use plimsoll_memory::audit::Owner;
use plimsoll_protocol::Result;
use plimsoll_storage::{CheckWait, MountedFile, spawn_file_access};
use tokio::sync::{Semaphore, oneshot};

use crate::Store;
use crate::objects::layout::FORMAT_KEY;

/// Limits the threads that wait for a removal.
static REMOVAL_PERMITS: Semaphore = Semaphore::const_new(2);

impl Store {
    fn get_path(&self, key: &str) -> PathBuf {
        self.directory.as_ref().expect("the store is a directory").join(key)
    }

    /// A frozen store would exhaust a worker's other threads for blocking calls, which queries need in order to end.
    pub(crate) async fn remove_path(&self, key: &str, remove: fn(&Path) -> io::Result<()>) -> Result<()> {
        let permit = REMOVAL_PERMITS.acquire().await.expect("the semaphore is never closed");
        let (store, owned_key) = (self.clone(), key.to_owned());
        let access = Arc::new(move |path: &Path| match remove(path) {
            // Another process may be deleting it, or adding to it.
            Err(source)
                if !matches!(source.kind(), io::ErrorKind::NotFound | io::ErrorKind::DirectoryNotEmpty) =>
            {
                Err(store.convert_error(&owned_key, &source))
            }
            _ => Ok(None),
        });
        let (threads, path) = (self.storage.write_threads.clone(), self.get_path(key));
        let (sender, receiver) = oneshot::channel();
        spawn_file_access(Box::new(move || {
            _ = sender.send(threads.access_path(&path, access, &|_| Ok(())).map(drop));
            drop(permit);
        }));
        receiver.await.map_err(|source| self.build_error(key, source))?
    }
}

/// The file of one part.
pub(crate) struct DirectoryFile {
    store: Store,
    key: String,
    file: MountedFile,
}

impl DirectoryFile {
    pub fn create(store: &Store, key: &str, check: CheckWait) -> Result<Self> {
        let (owned_store, owned_key) = (store.clone(), key.to_owned());
        let access = Arc::new(move |path: &Path| {
            create_part(path).map(Some).map_err(|source| owned_store.convert_error(&owned_key, &source))
        });
        let file = store.storage.write_threads.access_path(&store.get_path(key), access, check)?;
        Ok(Self { store: store.clone(), key: key.into(), file: file.expect("the access opens a file") })
    }

    /// No call may follow one that has failed.
    pub fn append_bytes(&self, mut bytes: impl Buf, check: CheckWait) -> Result<()> {
        while bytes.has_remaining() {
            let length = bytes.remaining().min(self.file.get_buffer_bytes());
            let outcome = self.file.run_access(check, || {
                let chunk = Owner::WORKER.run(|| bytes.copy_to_bytes(length));
                move |mut file: &File| file.write_all(&chunk)
            })?;
            outcome.map_err(|source| self.store.convert_error(&self.key, &source))?;
        }
        Ok(())
    }

    /// Makes the file and its name durable.
    pub fn sync_file(&self, check: CheckWait) -> Result<()> {
        let path = self.store.get_path(&self.key);
        let sync_all = move |file: &File| {
            file.sync_all()?;
            path.ancestors().skip(1).take(2).try_for_each(|parent| File::open(parent)?.sync_all())
        };
        self.file
            .run_access(check, || sync_all)?
            .map_err(|source| self.store.convert_error(&self.key, &source))
    }
}

/// `path` is `STORE/PREFIX/ATTEMPT/NAME`.
fn create_part(path: &Path) -> io::Result<(File, Metadata)> {
    let store_directory = path.ancestors().nth(3).expect("a part's key has three segments");
    // Otherwise the part would go to the local disk under the mount point, where no reader finds it.
    if !store_directory.join(FORMAT_KEY).try_exists()? {
        let message = format!("the directory has no file \"{FORMAT_KEY}\"; is it mounted on this worker?");
        return Err(io::Error::other(message));
    }
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let file = File::create_new(path)?;
    file.metadata().map(|metadata| (file, metadata))
}
