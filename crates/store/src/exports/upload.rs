//! A file of any size that appears whole or not at all, and never replaces another.

use std::borrow::Cow;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use object_store::path::Path;
use object_store::{
    Attribute, AttributeValue, Attributes, GetOptions, MultipartUpload, ObjectStore, ObjectStoreExt,
};
use plimsoll_protocol::execution::{AttemptId, QueryId};
use plimsoll_protocol::result::ResultTarget;
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_storage::block_checksums::{compute_checksums, encode_checksums, get_checksum_path};
use plimsoll_storage::{
    Location, Storage, check_mount, convert_storage_error, is_local, limit_file_request, limit_running_time,
    normalize_url, run_file_access, split_bucket,
};
use tokio::task::{JoinHandle, JoinSet};

use crate::exports::conditional_upload::ConditionalUploadConnector;
use crate::results::part_file::get_attempt_prefix;
use crate::{DataFile, Store};

pub(crate) const STAGING_NAME_PREFIX: &str = ".plimsoll-";
const CHUNK_BYTES: usize = 8 << 20;
const MAX_PENDING_CHUNK_COUNT: usize = 2;
/// A directory's file is synchronized at once, which may take this long, and a second for each [`SYNC_BYTES_PER_SECOND`].
const SYNC_TIMEOUT: Duration = Duration::from_secs(30);
const SYNC_BYTES_PER_SECOND: u64 = 50 << 20;
/// How often a completion without a reply looks for its object, since the reply may be lost.
const COMPLETION_POLL_INTERVAL: Duration = Duration::from_secs(3);
const TEMPORARY_FILE_NAME: &str = "rows.parquet";
const TOKEN_ATTRIBUTE: Attribute = Attribute::Metadata(Cow::Borrowed("plimsoll-upload"));

/// It ends with [`Self::finish`]. Dropping it before that discards the file.
pub struct FileUpload {
    url: String,
    /// `None` if the file is outside the store.
    store: Option<Store>,
    location: Location,
    commit: Commit,
    /// `None` once it is complete.
    upload: Option<Box<dyn MultipartUpload>>,
    /// Synchronizes a directory's file and renames it to its staging path. That cannot be cancelled.
    completion: Option<JoinHandle<object_store::Result<()>>>,
    chunk: Vec<u8>,
    pending_chunks: JoinSet<object_store::Result<()>>,
    byte_count: u64,
    /// Of the blocks of the chunks that were sent. Only a temporary table's file has them.
    checksums: Option<Vec<u32>>,
    is_flushed: bool,
}

/// How the complete file gets its name.
enum Commit {
    /// In a directory it is linked from this hidden path, which table listings skip.
    Link(Path),
    /// In a bucket the upload completes only if the key is absent. This token in the object's metadata tells
    /// whose object it is if the response is lost.
    Complete(AttributeValue),
}

fn build_exists_error(url: &str) -> Error {
    error!(DuplicateFile, "{url} already exists, and COPY never overwrites")
}

/// Returns the error of a request, or of its timeout.
async fn run_request<T>(url: &str, request: impl Future<Output = object_store::Result<T>>) -> Result<T> {
    limit_file_request(url, request).await?.map_err(convert_storage_error)
}

/// Fails if `location` exists. A bucket also accepts an object under the name of a directory, or below that of another
/// object, and one of the two would then be hidden.
async fn check_location(url: &str, Location { store: objects, path }: &Location) -> Result<()> {
    match limit_file_request(url, objects.head(path)).await? {
        Ok(_) => return Err(build_exists_error(url)),
        Err(object_store::Error::NotFound { .. }) if is_local(url) => return Ok(()),
        Err(object_store::Error::NotFound { .. }) => {}
        Err(source) => return Err(convert_storage_error(source)),
    }
    let has_objects_below = async |path: &Path| {
        objects
            .list(Some(path))
            .next()
            .await
            .transpose()
            .map(|object| object.is_some())
            .map_err(convert_storage_error)
    };
    if has_objects_below(path).await? {
        return Err(build_exists_error(url));
    }
    let ancestors = std::iter::successors(path.parent(), Path::parent).filter(|parent| !parent.is_root());
    let ancestors = join_all(ancestors.map(async |ancestor| objects.head(&ancestor).await)).await;
    // The credentials may not reach every ancestor.
    for object in ancestors.into_iter().flatten() {
        // An empty object may mark a directory, but some servers then list nothing below it.
        if object.size > 0 || has_objects_below(&object.location).await == Ok(false) {
            bail!(DuplicateFile, "cannot write {url}, because {} is a file", object.location);
        }
    }
    Ok(())
}

impl FileUpload {
    pub async fn check_absent(storage: &Storage, url: &str) -> Result<()> {
        check_location(url, &storage.resolve_url(url)?).await
    }

    /// `url` may be outside `store`.
    pub async fn start(store: &Store, url: &str) -> Result<Self> {
        let storage = &store.storage;
        let location = storage.resolve_url(url)?;
        let token = format!("{:032x}", rand::random::<u128>());
        let is_in_store = std::path::Path::new(url).starts_with(&*store.url);
        let (upload, commit) = match split_bucket(&normalize_url(url)?) {
            Some((bucket, _)) => {
                let builder =
                    storage.configure_bucket(bucket)?.with_http_connector(ConditionalUploadConnector);
                let client = builder.build().map_err(convert_storage_error)?;
                let attributes = Attributes::from_iter([(TOKEN_ATTRIBUTE, token.clone())]);
                let upload =
                    run_request(url, client.put_multipart_opts(&location.path, attributes.into())).await?;
                (upload, Commit::Complete(token.into()))
            }
            None => {
                let staging_path =
                    location.path.parent().unwrap_or_default().join(format!("{STAGING_NAME_PREFIX}{token}"));
                let (objects, path) = (location.store.clone(), staging_path.clone());
                // This request creates the file on the thread that polls it. The name differs from the directory's
                // URL, since a frozen file system still serves reads.
                let access_name = format!("a new file in /{}", path.parent().unwrap_or_default());
                // It also creates missing directories, even under the mount point of a detached file system.
                // If that is detached later, the staging file is not found.
                let create_file = move || {
                    let check_attached = || check_mount(format!("/{path}").as_ref());
                    check_attached()?;
                    let creation = futures::executor::block_on(objects.put_multipart(&path));
                    check_attached().and(creation.map_err(convert_storage_error))
                };
                let creation =
                    async { limit_file_request(url, run_file_access(&access_name, create_file)).await?? };
                let upload = if is_in_store { store.run_attached(creation).await? } else { creation.await? };
                (upload, Commit::Link(staging_path))
            }
        };
        Ok(Self {
            url: url.into(),
            store: is_in_store.then(|| store.clone()),
            location,
            commit,
            upload: Some(upload),
            completion: None,
            chunk: Vec::new(),
            pending_chunks: JoinSet::new(),
            byte_count: 0,
            checksums: None,
            is_flushed: false,
        })
    }

    /// Returns `None` for a bucket.
    pub fn get_staging_url(&self) -> Option<String> {
        if let Commit::Link(path) = &self.commit { Some(format!("file:///{path}")) } else { None }
    }

    pub async fn write(&mut self, bytes: Vec<u8>) -> Result<()> {
        let mut remainder = &bytes[..];
        while !remainder.is_empty() {
            let (head, tail) = remainder.split_at(remainder.len().min(CHUNK_BYTES - self.chunk.len()));
            self.chunk.extend_from_slice(head);
            remainder = tail;
            if self.chunk.len() == CHUNK_BYTES {
                self.send_chunk();
                self.wait_for_chunks(MAX_PENDING_CHUNK_COUNT).await?;
            }
        }
        Ok(())
    }

    /// Does all that [`Self::finish`] does before the file may appear, so this part can be cancelled.
    pub async fn flush(&mut self) -> Result<()> {
        if self.is_flushed {
            return Ok(());
        }
        if !self.chunk.is_empty() {
            self.send_chunk();
        }
        self.wait_for_chunks(0).await?;
        if let Some(mut upload) = self.upload.take_if(|_| matches!(self.commit, Commit::Link(_))) {
            self.completion = Some(tokio::spawn(async move { upload.complete().await.map(drop) }));
        }
        if let Some(completion) = &mut self.completion {
            let timeout = SYNC_TIMEOUT + Duration::from_secs(self.byte_count / SYNC_BYTES_PER_SECOND);
            let outcome = limit_running_time(timeout, completion).await;
            let outcome =
                outcome.ok_or_else(|| error!(Io, "no answer from {} within {timeout:?}", self.url))?;
            self.completion = None;
            outcome.unwrap_or_else(|source| Err(source.into())).map_err(convert_storage_error)?;
        }
        check_location(&self.url, &self.location).await?;
        self.is_flushed = true;
        Ok(())
    }

    /// Makes the file appear if `outcome`, that of writing it, is a success. Otherwise discards it.
    pub async fn finish<T>(mut self, outcome: Result<T>) -> Result<T> {
        let value = outcome?;
        self.flush().await?;
        let (url, Location { store: objects, path }) = (&self.url, &self.location);
        let build_unknown_error =
            |cause: Error| error!(CommitOutcomeUnknown, "{url} is either complete or absent: {cause}");
        match &self.commit {
            Commit::Complete(token) => {
                let upload = self.upload.as_mut().expect("a bucket's upload is not complete yet");
                let is_own_object = async || {
                    let object = objects.get_opts(path, GetOptions::new().with_head(true)).await;
                    object.map(|object| object.attributes.get(&TOKEN_ATTRIBUTE) == Some(token))
                };
                let appearance = async {
                    loop {
                        tokio::time::sleep(COMPLETION_POLL_INTERVAL).await;
                        if is_own_object().await.unwrap_or(false) {
                            break;
                        }
                    }
                };
                let outcome = tokio::select! {
                    outcome = upload.complete() => outcome.map(drop),
                    () = appearance => Ok(()),
                };
                if let Err(source) = outcome {
                    match is_own_object().await {
                        Ok(true) => {}
                        Ok(false) => return Err(build_exists_error(url)),
                        Err(_) if matches!(source, object_store::Error::AlreadyExists { .. }) => {
                            return Err(error!(
                                SourceChanged,
                                "{url} was not written, because of a concurrent operation on that key; run the statement again"
                            ));
                        }
                        Err(_) => return Err(build_unknown_error(convert_storage_error(source))),
                    }
                }
                self.upload = None;
            }
            Commit::Link(staging_path) => {
                let linking = limit_file_request(url, objects.copy_if_not_exists(staging_path, path));
                let outcome = linking.await.map_err(build_unknown_error)?;
                // If this fails, it is repeated on drop.
                _ = run_request(url, objects.delete(staging_path)).await;
                outcome.map_err(|source| match source {
                    object_store::Error::AlreadyExists { .. } => build_exists_error(url),
                    _ => build_unknown_error(convert_storage_error(source)),
                })?;
            }
        }
        // A temporary table's file confirms nothing.
        if let Some(store) = self.store.as_ref().filter(|_| self.checksums.is_none()) {
            store.verify_cached_version().await.map_err(build_unknown_error)?;
        }
        Ok(value)
    }

    fn send_chunk(&mut self) {
        let chunk = std::mem::take(&mut self.chunk);
        self.byte_count += chunk.len() as u64;
        if let Some(checksums) = &mut self.checksums {
            checksums.extend(compute_checksums(&chunk));
        }
        let upload = self.upload.as_mut().expect("a complete upload gets no more bytes");
        self.pending_chunks.spawn(upload.put_part(chunk.into()));
    }

    async fn wait_for_chunks(&mut self, max_count: usize) -> Result<()> {
        while self.pending_chunks.len() > max_count {
            let next = self.pending_chunks.join_next();
            run_request(&self.url, async { next.await.expect("a chunk is pending")? }).await?;
        }
        Ok(())
    }
}

/// The store may hang, so nobody waits for this.
impl Drop for FileUpload {
    fn drop(&mut self) {
        let (url, objects, upload) = (self.url.clone(), self.location.store.clone(), self.upload.take());
        let staging_path = if let Commit::Link(path) = &self.commit { Some(path.clone()) } else { None };
        let completion = self.completion.take();
        tokio::spawn(async move {
            if let Some(completion) = completion {
                _ = completion.await;
            }
            let deletion = match staging_path {
                // A directory's upload deletes its incomplete file when it is dropped.
                Some(path) => objects.delete(&path).await,
                None if let Some(mut upload) = upload => upload.abort().await,
                None => Ok(()),
            };
            if let Err(source) = deletion
                && !matches!(source, object_store::Error::NotFound { .. })
            {
                tracing::warn!("cannot discard the upload of {url}: {source}");
            }
        });
    }
}

/// An input of a query, which is collected when the query has ended: a directory with one file and its checksums.
pub struct TemporaryTable<'a> {
    pub upload: FileUpload,
    store: &'a Store,
    prefix: String,
}

impl TemporaryTable<'_> {
    pub async fn finish(self) -> Result<DataFile> {
        let Self { mut upload, store, prefix } = self;
        upload.flush().await?;
        let content = encode_checksums(&upload.checksums.take().unwrap_or_default());
        let (key, byte_count) = (format!("{prefix}/{TEMPORARY_FILE_NAME}"), upload.byte_count);
        upload.finish(Ok(())).await?;
        store.put_new(&get_checksum_path(&key), content.into()).await?;
        Ok(DataFile { key, byte_count, has_checksums: true, ..DataFile::default() })
    }
}

impl Store {
    pub async fn start_temporary_table(&self, query_id: QueryId) -> Result<TemporaryTable<'_>> {
        // No real attempt has this number, so no manifest keeps its directory.
        let prefix = get_attempt_prefix(ResultTarget::Client, AttemptId { query_id, attempt: u32::MAX });
        let prefix = format!("{prefix}/{:016x}", rand::random::<u64>());
        let mut upload =
            FileUpload::start(self, &format!("{}/{prefix}/{TEMPORARY_FILE_NAME}", self.url)).await?;
        upload.checksums = Some(Vec::new());
        Ok(TemporaryTable { upload, store: self, prefix })
    }
}
