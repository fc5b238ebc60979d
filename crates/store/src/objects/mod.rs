//! Access to the store's objects. Every request has a deadline in a directory, and times out on silence in a bucket.

pub(crate) mod boundary;
pub(crate) mod clock;
pub(crate) mod document;
pub(crate) mod format;
pub(crate) mod layout;
pub(crate) mod outage;
pub(crate) mod permissions;
mod pinning;

use std::future::ready;
use std::io::ErrorKind::{DirectoryNotEmpty, NotFound};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutOptions};
use parking_lot::Mutex;
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_storage::{
    Fetcher, Location, SILENCE_TIMEOUT, Storage, WriteAttempts, is_missing_object, limit_file_request,
    limit_running_time, normalize_url, prioritize_requests, sleep_while_running,
};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SetOnce};
use tokio::time::Instant;

use crate::catalog::store_record::StoreRecord;
use crate::collection::claims::Claim;
use crate::collection::reserve::{ReserveUser, is_store_full};
use crate::objects::document::Document;
use crate::objects::layout::{FORMAT_KEY, PROBE_KEY, is_store_key};
use crate::objects::outage::{OutageClock, StoreAccess};
use crate::objects::pinning::MISSING_FORMAT_MESSAGE;
use crate::results::part_upload::UploadQueue;
use crate::{Catalog, commit_content};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// A commit outlasts a denial of this length, as while credentials are renewed.
const DENIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a collector repeats a commit that a full store refuses.
const FULL_STORE_TIMEOUT: Duration = Duration::from_secs(2);
/// The retries of a commit that a bucket keeps refusing would otherwise starve all other requests.
const PRIORITY_DURATION: Duration = Duration::from_secs(8);
/// A read whose response has failed starts again only within this time, which outlasts one stall of its body.
const REREAD_TIMEOUT: Duration = SILENCE_TIMEOUT.saturating_add(Duration::from_secs(3));
const REREAD_INTERVAL: Duration = Duration::from_millis(100);
/// How many small objects one operation requests at once.
pub(crate) const READ_CONCURRENCY: usize = 128;
/// The most keys that S3 deletes in one request.
const DELETION_BATCH_LENGTH: usize = 1000;

#[derive(Clone)]
pub struct Store {
    pub(crate) storage: Storage,
    pub(crate) objects: Arc<dyn ObjectStore>,
    pub(crate) url: Arc<str>,
    /// The store's directory, unless it is a bucket.
    pub(crate) directory: Option<PathBuf>,
    /// Set once this process has found `format`.
    is_attached: Arc<AtomicBool>,
    /// Whether this clone is a collector's, which cannot wait for space, since it must go on to free it.
    pub(crate) is_collector: bool,
    pub(crate) upload_queue: Arc<UploadQueue>,
    request_clock: Arc<OutageClock>,
    write_clock: Arc<OutageClock>,
    pub(crate) fetcher: Arc<Fetcher>,
    pub(crate) part_read_permits: Arc<Semaphore>,
    pub(crate) catalog: Arc<Mutex<Arc<Catalog>>>,
    /// Held by the one transaction of this process that competes for the next version.
    pub(crate) commit_lock: Arc<tokio::sync::Mutex<()>>,
    /// Set while the store lacks a catalog version that it once had.
    pub(crate) catalog_error: Arc<Mutex<Option<Error>>>,
    /// The newest version that this process has read from, or written to, the checkpoint.
    pub(crate) checkpoint_version: Arc<AtomicU64>,
    /// A coordinator's record of this store, and its path.
    pub(crate) store_record: Arc<Mutex<Option<(PathBuf, StoreRecord)>>>,
    /// The nonce of the catalog's first version, once it has been read.
    pub(crate) first_nonce: Arc<std::sync::OnceLock<u64>>,
    pub(crate) claims: Arc<Mutex<Vec<Weak<dyn Claim>>>>,
    /// A time of the store's clock, and when this process read it.
    pub(crate) clock_reading: Arc<Mutex<Option<(SystemTime, Instant)>>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Marker {}

impl Document for Marker {
    const KIND: &'static str = "store";
}

impl Store {
    /// Opens the store at `location`, a directory or an S3 URL, without reading or writing it.
    pub async fn open(storage: &Storage, location: &str) -> Result<Self> {
        let url = normalize_url(location)?;
        let Location { store: objects, path: prefix } = storage.resolve_url(&url)?;
        Ok(Self {
            storage: storage.clone(),
            directory: url.strip_prefix("file://").map(PathBuf::from),
            objects: Arc::new(PrefixStore::new(objects, prefix)),
            url: url.into(),
            is_attached: Arc::default(),
            is_collector: false,
            upload_queue: Arc::default(),
            request_clock: Arc::default(),
            write_clock: Arc::default(),
            fetcher: Fetcher::new(Resource::Store),
            part_read_permits: Arc::new(Semaphore::new(crate::results::reader::READ_PERMIT_COUNT)),
            catalog: Arc::default(),
            commit_lock: Arc::default(),
            catalog_error: Arc::default(),
            checkpoint_version: Arc::default(),
            store_record: Arc::default(),
            first_nonce: Arc::default(),
            claims: Arc::default(),
            clock_reading: Arc::default(),
        })
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Returns `None` for a bucket.
    pub fn get_directory(&self) -> Option<&std::path::Path> {
        self.directory.as_deref()
    }

    /// Whether this process's writes of parts get no answer.
    pub fn has_outage(&self) -> bool {
        self.upload_queue.health.has_outage() || !self.storage.write_threads.list_outages().is_empty()
    }

    pub fn get_storage(&self) -> &Storage {
        &self.storage
    }

    /// Returns whether the store accepts a write now.
    pub(crate) async fn is_writable(&self) -> bool {
        self.overwrite_document(PROBE_KEY, &Marker {}).await.is_ok()
    }

    pub(crate) async fn overwrite_document(
        &self,
        key: &str,
        document: &(impl Document + Serialize),
    ) -> Result<()> {
        self.overwrite_object(key, document.encode()?).await
    }

    pub(crate) async fn overwrite_object(&self, key: &str, content: Bytes) -> Result<()> {
        self.observe_write(self.run_pinned_request(key, |objects, path| async move {
            objects.put(&path, content.into()).await.map(drop)
        }))
        .await
    }

    pub(crate) async fn read_object(&self, key: &str) -> Result<Option<Bytes>> {
        let (deadline, is_directory) = (Instant::now() + REREAD_TIMEOUT, self.directory.is_some());
        self.run_pinned_request(key, move |objects, path| async move {
            loop {
                let content = match objects.get(&path).await {
                    Err(source) if is_missing_object(&source) => return Ok(None),
                    response => response?.bytes().await,
                };
                // The client resumes a response that was cut, unless the object has been overwritten meanwhile.
                if content.is_ok() || is_directory || Instant::now() >= deadline {
                    return content.map(Some);
                }
                tokio::time::sleep(REREAD_INTERVAL).await;
            }
        })
        .await
    }

    /// In a bucket, `None` may also mean that the bucket is missing. [`Self::check_bucket_attached`] tells.
    pub(crate) async fn read_metadata(&self, key: &str) -> Result<Option<ObjectMeta>> {
        self.run_pinned_request(key, |objects, path| async move {
            match objects.head(&path).await {
                Err(source) if is_missing_object(&source) => Ok(None),
                response => response.map(Some),
            }
        })
        .await
    }

    pub(crate) async fn read_document<D: Document>(&self, key: &str) -> Result<Option<D>> {
        self.read_object(key).await?.map(|content| D::decode(&content, key)).transpose()
    }

    /// Creates `key` durably unless it exists. Returns the existing document if it differs from `document`.
    pub(crate) async fn create_document<D: Document + Serialize>(
        &self,
        key: &str,
        document: &D,
    ) -> Result<Option<D>> {
        self.create_confirmed_document(key, document, ReserveUser::Probe, || ready(Ok(()))).await
    }

    /// Like [`Self::create_document`], but a response counts only if `confirm_store` then succeeds, and a full store deletes
    /// the part of the reserve that `reserve_user` may use.
    pub(crate) async fn create_confirmed_document<
        D: Document + Serialize,
        Confirmation: Future<Output = Result<()>>,
    >(
        &self,
        key: &str,
        document: &D,
        reserve_user: ReserveUser,
        confirm_store: impl Fn() -> Confirmation,
    ) -> Result<Option<D>> {
        let content = document.encode()?;
        let read_durably = || async {
            confirm_store().await?;
            let existing = self.read_object(key).await?;
            confirm_store().await?;
            self.sync_directory(key).await.map(|()| existing)
        };
        let (attempts, full_error) = (Arc::<WriteAttempts>::default(), SetOnce::new());
        let create = || async {
            let write = || self.create_object(key, content.clone(), attempts.clone());
            let creation = self.write_with_reserve(reserve_user, write);
            let outcome = self.await_reply_or_effect(creation, || self.has_object(key)).await;
            let is_created = outcome.inspect_err(|error| {
                if is_store_full(error) {
                    _ = full_error.set(error.clone());
                }
            })?;
            confirm_store().await.map(|()| is_created == Some(true))
        };
        let lasting_full_error = async {
            let error = full_error.wait().await.clone();
            sleep_while_running(FULL_STORE_TIMEOUT).await;
            error
        };
        let denial = async {
            sleep_while_running(DENIAL_TIMEOUT).await;
            while !attempts.are_all_denied() {
                tokio::time::sleep(REREAD_INTERVAL).await;
            }
        };
        let commit = prioritize_briefly(commit_content(&content, create, read_durably, sleep_while_running));
        let commit = self.limit_stall(true, Box::pin(commit));
        let outcome = tokio::select! {
            outcome = self.limit_outage(StoreAccess::ReadWrite, commit) => outcome,
            error = lasting_full_error, if self.is_collector => return Err(error),
            () = denial => bail!(PermissionDenied, "store {} denies the write of {key} with status 403", self.url),
        };
        match outcome {
            Ok(existing) if existing == content => Ok(None),
            Ok(existing) => D::decode(&existing, key).map(Some),
            Err(cause) => bail!(CommitOutcomeUnknown, "the outcome of writing {key} is unknown: {cause}"),
        }
    }

    /// Lists the store's objects under `prefix`, at any depth. Other programs' files are omitted, so that none is deleted.
    pub(crate) async fn list_objects(&self, prefix: &str) -> Result<Vec<ObjectMeta>> {
        self.stream_objects(prefix, None).try_collect().await
    }

    /// Lists the objects under `prefix` whose keys are after `offset`. Each page has its own deadline, and is requested
    /// only when it is needed. Only a bucket lists in key order.
    pub(crate) fn stream_objects<'a>(
        &'a self,
        prefix: &'a str,
        offset: Option<&Path>,
    ) -> BoxStream<'a, Result<ObjectMeta>> {
        let objects = match offset {
            Some(offset) => self.objects.list_with_offset(Some(&Path::from(prefix)), offset),
            None => self.objects.list(Some(&Path::from(prefix))),
        };
        stream::try_unfold((objects, true), move |(mut objects, is_first)| async move {
            if is_first {
                self.check_attached().await?;
            }
            match self.limit_request(prefix, objects.try_next()).await? {
                Some(object) => Ok(Some((object, (objects, false)))),
                None => self.check_attached().await.map(|()| None),
            }
        })
        .try_filter(|object| ready(is_store_key(object.location.as_ref())))
        .boxed()
    }

    /// Returns the sorted names directly under `prefix` in a directory store, without reading their metadata.
    pub(crate) async fn list_names(&self, prefix: &str) -> Result<Vec<String>> {
        self.access_directory(prefix, |directory| {
            let mut names = Vec::new();
            for entry in skip_missing(directory.read_dir())?.into_iter().flatten() {
                names.extend(entry?.file_name().into_string());
            }
            names.sort_unstable();
            Ok(names)
        })
        .await
    }

    pub(crate) async fn measure_directory(&self, prefix: &str) -> Result<u64> {
        let objects = self.objects.list(Some(&Path::from(prefix)));
        self.run_request(prefix, objects.try_fold(0, async |sum, object| Ok(sum + object.size))).await
    }

    pub(crate) async fn list_directories(&self, prefix: &str) -> Result<Vec<Path>> {
        let path = Path::from(prefix);
        let listing = self
            .run_attached(limit_file_request(&self.url, self.objects.list_with_delimiter(Some(&path))))
            .await?;
        Ok(listing.map_err(|source| self.build_error(prefix, source))?.common_prefixes)
    }

    /// Deletes `objects`, which are under `prefix`, in batches as they arrive.
    pub(crate) async fn delete_objects(
        &self,
        prefix: &str,
        objects: BoxStream<'_, Result<ObjectMeta>>,
    ) -> Result<()> {
        // A directory deletes one file at a time, so each gets its own deadline.
        let batch_length = if self.directory.is_some() { 1 } else { DELETION_BATCH_LENGTH };
        let mut batches = objects.map_ok(|object| Ok(object.location)).try_chunks(batch_length);
        while let Some(paths) = batches.try_next().await.map_err(|error| error.1)? {
            let deletions =
                self.objects.delete_stream(stream::iter(paths).boxed()).map(|deletion| match deletion {
                    Err(source) if is_missing_object(&source) => Ok(()),
                    response => response.map(drop),
                });
            self.run_request(prefix, deletions.try_collect::<()>()).await?;
        }
        Ok(())
    }

    pub(crate) async fn delete_object(&self, key: &str) -> Result<()> {
        self.run_pinned_request(key, |objects, path| async move {
            match objects.delete(&path).await {
                Err(source) if is_missing_object(&source) => Ok(()),
                response => response,
            }
        })
        .await
    }

    pub(crate) async fn delete_directory(&self, prefix: &str) -> Result<()> {
        match self.directory {
            Some(_) => self.access_directory(prefix, remove_directory).await,
            None => self.delete_objects(prefix, self.stream_objects(prefix, None)).await,
        }
    }

    fn get_attached_directory(&self) -> Option<&std::path::Path> {
        self.get_directory().filter(|_| self.is_attached.load(Relaxed))
    }

    /// Fails if the directory of an initialized store lacks `format`, as when its file system is unmounted.
    pub(crate) async fn check_attached(&self) -> Result<()> {
        let Some(directory) = self.get_attached_directory() else { return Ok(()) };
        match self.limit_request(FORMAT_KEY, tokio::fs::try_exists(directory.join(FORMAT_KEY))).await? {
            true => Ok(()),
            false => Err(self.build_error(FORMAT_KEY, MISSING_FORMAT_MESSAGE)),
        }
    }

    /// Fails if the bucket of an initialized store lacks `format`, as when its server has started without its disk. This
    /// costs a request, so it follows only the requests that decide which catalog version is the newest.
    pub(crate) async fn check_bucket_attached(&self) -> Result<()> {
        if self.directory.is_none()
            && self.is_attached.load(Relaxed)
            && self.read_metadata(FORMAT_KEY).await?.is_none()
        {
            return Err(self.build_error(FORMAT_KEY, "the object or its bucket does not exist"));
        }
        Ok(())
    }

    /// Fails unless the store is attached before and after `access`. Under a bare mount point, a write would succeed on
    /// the local disk, and every object would appear to be absent.
    pub(crate) async fn run_attached<T>(&self, access: impl Future<Output = Result<T>>) -> Result<T> {
        self.check_attached().await?;
        let value = access.await?;
        self.check_attached().await.map(|()| value)
    }

    pub(crate) async fn run_request<T, E: std::error::Error + 'static>(
        &self,
        key: &str,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T> {
        self.request_clock
            .observe_request(self.run_attached(self.limit_request(key, request)), || false)
            .await
    }

    async fn limit_request<T, E: std::error::Error + 'static>(
        &self,
        key: &str,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T> {
        let timeout = if self.directory.is_some() { REQUEST_TIMEOUT } else { Duration::MAX };
        match limit_running_time(timeout, request).await {
            Some(response) => response.map_err(|source| self.convert_error(key, &source)),
            None => Err(self
                .build_error(key, format_args!("no answer within {REQUEST_TIMEOUT:?}"))
                .with_failure_after(Resource::Store, Cause::Unresponsive, REQUEST_TIMEOUT)),
        }
    }

    pub(crate) fn build_error(&self, key: &str, cause: impl std::fmt::Display) -> Error {
        error!(Io, "cannot access {key} in store {}: {cause}", self.url)
            .with_failure(Resource::Store, Cause::Failed)
    }

    /// Like [`Self::build_error`], with the [`Cause`] of `source`.
    pub(crate) fn convert_error(&self, key: &str, source: &(dyn std::error::Error + 'static)) -> Error {
        self.build_error(key, source).with_failure(Resource::Store, plimsoll_storage::find_cause(source))
    }

    /// Returns whether the object was created.
    pub(crate) async fn put_new(&self, key: &str, content: Bytes) -> Result<bool> {
        self.create_object(key, content, Arc::default()).await
    }

    async fn create_object(&self, key: &str, content: Bytes, attempts: Arc<WriteAttempts>) -> Result<bool> {
        self.observe_write(
            self.run_pinned_request(key, |objects, path| request_creation(objects, path, content, attempts)),
        )
        .await
    }

    /// Makes the name `key` durable. In a directory, an object is visible before its writer has done so.
    pub(crate) async fn sync_directory(&self, key: &str) -> Result<()> {
        let prefix = key.rsplit_once('/').map_or("", |(prefix, _)| prefix);
        self.access_directory(prefix, |directory| std::fs::File::open(directory)?.sync_all()).await
    }
}

/// Gives the requests of `commit` priority for [`PRIORITY_DURATION`].
async fn prioritize_briefly<T>(commit: impl Future<Output = T>) -> T {
    let mut commit = Box::pin(commit);
    match tokio::time::timeout(PRIORITY_DURATION, prioritize_requests(&mut commit)).await {
        Ok(outcome) => outcome,
        Err(_) => commit.await,
    }
}

/// Returns whether the object was created.
async fn request_creation(
    objects: Arc<dyn ObjectStore>,
    path: Path,
    content: Bytes,
    attempts: Arc<WriteAttempts>,
) -> object_store::Result<bool> {
    let mut options = PutOptions::from(PutMode::Create);
    options.extensions.insert(attempts);
    match objects.put_opts(&path, content.into(), options).await {
        Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
        response => response.map(|_| true),
    }
}

pub(crate) fn remove_directory(path: &std::path::Path) -> std::io::Result<()> {
    match std::fs::remove_dir_all(path) {
        // Another collector may be deleting it, or a worker may still be adding to it.
        Err(source) if matches!(source.kind(), NotFound | DirectoryNotEmpty) => Ok(()),
        outcome => outcome,
    }
}

/// A directory appears with its first object, and a file's writer or another collector may remove it.
pub(crate) fn skip_missing<T>(outcome: std::io::Result<T>) -> std::io::Result<Option<T>> {
    match outcome {
        Err(source) if source.kind() == NotFound => Ok(None),
        other => other.map(Some),
    }
}
