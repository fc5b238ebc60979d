//! A coordinator's writes outside the store. Every URL here is normalized.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::{ObjectStoreExt, PutMode, PutOptions};
use plimsoll_protocol::failure::Cause;
use plimsoll_protocol::{Error, Result, bail, error};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::{
    Location, Storage, WriteAttempts, check_mount, commit_content, convert_storage_error, find_cause,
    get_path, is_local, is_missing_object, limit_file_request, run_file_access, sleep_while_running,
};

async fn run_request<T>(url: &str, request: impl Future<Output = object_store::Result<T>>) -> Result<T> {
    let outcome = limit_file_request(url, request).await?.map_err(convert_storage_error);
    outcome.map_err(|error| error.with_context(format_args!("cannot write {url}")))
}

/// The name of the access differs from `url`, since a frozen file system still serves reads.
async fn run_write<T: Send + 'static>(url: &str, write: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    limit_file_request(url, run_file_access(&format!("a write to {url}"), write)).await?
}

fn convert_file_error(url: &str, source: io::Error) -> Error {
    error!(Io, "cannot write {url}: {source}")
}

impl Storage {
    /// A write would create directories under the mount point of a detached file system.
    async fn resolve_attached_url(&self, url: &str) -> Result<Location> {
        if is_local(url) {
            let path = get_path(url).to_owned();
            run_write(url, move || check_mount(&path)).await??;
        }
        self.resolve_url(url)
    }

    /// Creates or replaces the file durably. It appears whole.
    pub async fn write_file(&self, url: &str, content: Bytes) -> Result<()> {
        let Location { store, path } = self.resolve_attached_url(url).await?;
        run_request(url, store.put(&path, content.into())).await.map(drop)
    }

    /// Creates the file unless it exists, and returns whether it then has `content`, which must be unique.
    ///
    /// It fails with `CommitOutcomeUnknown` unless the storage has denied every request.
    pub async fn commit_file(&self, url: &str, content: Bytes) -> Result<bool> {
        let Location { store, path } = self.resolve_attached_url(url).await?;
        let (attempts, denial) = (std::sync::Arc::<WriteAttempts>::default(), tokio::sync::SetOnce::new());
        let has_attempted = AtomicBool::new(false);
        let create = || async {
            let mut options = PutOptions::from(PutMode::Create);
            options.extensions.insert(attempts.clone());
            let is_first = !has_attempted.swap(true, Relaxed);
            let creation = async {
                match store.put_opts(&path, content.clone().into(), options).await {
                    Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                    Err(source)
                        if attempts.are_all_denied()
                            || is_first && is_local(url) && find_cause(&source) == Cause::Denied =>
                    {
                        _ = denial.set(error!(PermissionDenied, "cannot write {url}: {source}"));
                        Err(source)
                    }
                    response => response.map(|_| true),
                }
            };
            run_request(url, creation).await
        };
        let read = || run_request(url, async { store.get(&path).await?.bytes().await.map(Some) });
        tokio::select! {
            biased;
            error = denial.wait() => Err(error.clone()),
            outcome = commit_content(&content, create, read, sleep_while_running) => match outcome {
                Ok(existing) => Ok(existing == content),
                Err(cause) => bail!(CommitOutcomeUnknown, "the outcome of writing {url} is unknown: {cause}"),
            },
        }
    }

    pub async fn delete_file(&self, url: &str) -> Result<()> {
        let Location { store, path } = self.resolve_url(url)?;
        let deletion = async {
            store.delete(&path).await.or_else(|source| is_missing_object(&source).then_some(()).ok_or(source))
        };
        run_request(url, deletion).await
    }

    /// Returns the size of each file at any depth below the directory `url`, by its relative path.
    pub async fn list_file_sizes(&self, url: &str) -> Result<HashMap<String, u64>> {
        let Location { store, path } = self.resolve_url(url)?;
        let (mut objects, mut sizes) = (store.list(Some(&path)), HashMap::new());
        while let Some(object) = run_request(url, objects.try_next()).await? {
            sizes.insert(object.location.as_ref()[path.as_ref().len() + 1..].into(), object.size);
        }
        Ok(sizes)
    }

    pub async fn delete_directory(&self, url: &str) -> Result<()> {
        if is_local(url) {
            let path = get_path(url).to_owned();
            return match run_write(url, move || fs::remove_dir_all(path)).await? {
                Err(source) if source.kind() != io::ErrorKind::NotFound => {
                    Err(convert_file_error(url, source))
                }
                _ => Ok(()),
            };
        }
        let Location { store, path } = self.resolve_url(url)?;
        let paths = store.list(Some(&path)).map_ok(|object| object.location).boxed();
        run_request(url, store.delete_stream(paths).try_for_each(|_| async { Ok(()) })).await
    }

    /// Gives a directory of a file system another name there, atomically and durably. Returns false if that exists.
    pub async fn rename_directory(&self, source_url: &str, url: &str) -> Result<bool> {
        let (source_path, path) = (get_path(source_url).to_owned(), get_path(url).to_owned());
        let rename = move || {
            let outcome = match renameat_with(CWD, &source_path, CWD, &path, RenameFlags::NOREPLACE) {
                // NFS lacks the flag. Without it, only an empty directory is replaced.
                Err(rustix::io::Errno::INVAL) => fs::rename(&source_path, &path),
                outcome => outcome.map_err(io::Error::from),
            };
            outcome.map(|()| path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all()))
        };
        let build_unknown_error =
            |cause| error!(CommitOutcomeUnknown, "{url} is either complete or absent: {cause}");
        match run_write(url, rename).await.map_err(build_unknown_error)? {
            Ok(sync) => {
                sync.map(|()| true).map_err(|source| build_unknown_error(convert_file_error(url, source)))
            }
            Err(source)
                if matches!(
                    source.kind(),
                    io::ErrorKind::AlreadyExists | io::ErrorKind::DirectoryNotEmpty
                ) =>
            {
                Ok(false)
            }
            Err(source) => Err(convert_file_error(url, source)),
        }
    }
}
