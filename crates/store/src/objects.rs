//! Access to the store's objects. Every request has a deadline.

use std::io::ErrorKind::{DirectoryNotEmpty, NotFound};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use plimsoll_protocol::result::ResultTarget;
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_storage::{Location, Storage, normalize_url};
use tokio::sync::Semaphore;

use crate::document::{Document, FORMAT_VERSION};
use crate::part_file::get_parts_root;
use crate::{Catalog, commit_content};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// The bytes of verified parts that one process keeps between verification and delivery.
const PART_CACHE_BYTES: usize = 256 << 20;
const MAX_PART_READ_COUNT: usize = 16;

#[derive(Clone)]
pub struct Store {
    pub(crate) storage: Storage,
    pub(crate) objects: Arc<dyn ObjectStore>,
    pub(crate) url: Arc<str>,
    /// The store's directory, unless it is a bucket.
    pub(crate) directory: Option<PathBuf>,
    /// One permit, because a worker's memory budget allows for one upload buffer.
    pub(crate) upload_permit: Arc<Semaphore>,
    pub(crate) part_cache_bytes: Arc<Semaphore>,
    pub(crate) part_read_permits: Arc<Semaphore>,
    pub(crate) catalog: Arc<Mutex<Arc<Catalog>>>,
    /// Set while the store lacks a catalog version that it once had.
    pub(crate) catalog_error: Arc<Mutex<Option<Error>>>,
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Marker {}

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
            upload_permit: Arc::new(Semaphore::new(1)),
            part_cache_bytes: Arc::new(Semaphore::new(PART_CACHE_BYTES)),
            part_read_permits: Arc::new(Semaphore::new(MAX_PART_READ_COUNT)),
            catalog: Arc::default(),
            catalog_error: Arc::default(),
        })
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }

    pub fn get_storage(&self) -> &Storage {
        &self.storage
    }

    /// Initializes an empty store, and checks its format version and that it honours conditional create.
    pub async fn probe(&self) -> Result<()> {
        let key = "format";
        if let Some(directory) = &self.directory {
            // It holds every user's results, and the password hashes.
            for target in [ResultTarget::Client, ResultTarget::Table] {
                let path = directory.join(get_parts_root(target));
                let creation = tokio::fs::DirBuilder::new().recursive(true).mode(0o700).create(path).await;
                creation.map_err(|source| self.build_error(key, source))?;
            }
        }
        self.put_new(key, Marker {}.encode()?).await?;
        self.sync_directory(key).await?;
        self.read_document::<Marker>(key).await?;
        match self.put_new(key, Marker {}.encode()?).await? {
            false => Ok(()),
            true => bail!(
                Unsupported,
                "store {} overwrote an object despite If-None-Match; format {FORMAT_VERSION} needs conditional create",
                self.url
            ),
        }
    }

    /// Returns whether the store accepts a write now.
    pub(crate) async fn is_writable(&self) -> bool {
        self.overwrite_document("probe", &Marker {}).await.is_ok()
    }

    pub(crate) async fn overwrite_document(&self, key: &str, document: &impl Document) -> Result<()> {
        self.run_request(key, self.objects.put(&Path::from(key), document.encode()?.into())).await.map(drop)
    }

    pub(crate) async fn read_object(&self, key: &str) -> Result<Option<Bytes>> {
        self.run_request(key, async {
            match self.objects.get(&Path::from(key)).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                response => response?.bytes().await.map(Some),
            }
        })
        .await
    }

    pub(crate) async fn read_document<D: Document>(&self, key: &str) -> Result<Option<D>> {
        self.read_object(key).await?.map(|content| D::decode(&content, key)).transpose()
    }

    /// Creates `key` durably unless it exists. Returns the existing document if it differs from `document`.
    pub(crate) async fn create_document<D: Document>(&self, key: &str, document: &D) -> Result<Option<D>> {
        let content = document.encode()?;
        let read_durably = || async {
            let existing = self.read_object(key).await?;
            self.sync_directory(key).await.map(|()| existing)
        };
        match commit_content(
            &content,
            || self.put_new(key, content.clone()),
            read_durably,
            tokio::time::sleep,
        )
        .await
        {
            Ok(existing) if existing == content => Ok(None),
            Ok(existing) => D::decode(&existing, key).map(Some),
            Err(cause) => bail!(CommitOutcomeUnknown, "the outcome of writing {key} is unknown: {cause}"),
        }
    }

    /// Lists the objects under `prefix`, at any depth.
    pub(crate) async fn list_objects(&self, prefix: &str) -> Result<Vec<ObjectMeta>> {
        self.run_request(prefix, self.objects.list(Some(&Path::from(prefix))).try_collect()).await
    }

    pub(crate) async fn measure_directory(&self, prefix: &str) -> Result<u64> {
        let objects = self.objects.list(Some(&Path::from(prefix)));
        self.run_request(prefix, objects.try_fold(0, async |sum, object| Ok(sum + object.size))).await
    }

    pub(crate) async fn list_directories(&self, prefix: &str) -> Result<Vec<Path>> {
        let listing =
            self.run_request(prefix, self.objects.list_with_delimiter(Some(&Path::from(prefix)))).await?;
        Ok(listing.common_prefixes)
    }

    pub(crate) async fn delete_object(&self, key: &str) -> Result<()> {
        self.run_request(key, async {
            match self.objects.delete(&Path::from(key)).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                response => response,
            }
        })
        .await
    }

    pub(crate) async fn delete_directory(&self, prefix: &str) -> Result<()> {
        let Some(directory) = &self.directory else {
            let paths = self.list_objects(prefix).await?.into_iter().map(|object| Ok(object.location));
            let deletions = self.objects.delete_stream(futures::stream::iter(paths).boxed());
            return self.run_request(prefix, deletions.try_collect::<Vec<_>>()).await.map(drop);
        };
        let removal = async {
            match tokio::fs::remove_dir_all(directory.join(prefix)).await {
                // Another collector may be deleting it, or a worker may still be adding to it.
                Err(source) if matches!(source.kind(), NotFound | DirectoryNotEmpty) => Ok(()),
                response => response,
            }
        };
        self.run_request(prefix, removal).await
    }

    pub(crate) async fn run_request<T, E: std::fmt::Display>(
        &self,
        key: &str,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T> {
        let _access = self.storage.start_access();
        match tokio::time::timeout(REQUEST_TIMEOUT, request).await {
            Ok(response) => response.map_err(|source| self.build_error(key, source)),
            Err(_) => Err(self.build_error(key, format_args!("no answer within {REQUEST_TIMEOUT:?}"))),
        }
    }

    pub(crate) fn build_error(&self, key: &str, cause: impl std::fmt::Display) -> Error {
        error!(Io, "cannot access {key} in store {}: {cause}", self.url)
    }

    /// Returns whether the object was created.
    async fn put_new(&self, key: &str, content: Bytes) -> Result<bool> {
        self.run_request(key, async {
            match self.objects.put_opts(&Path::from(key), content.into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                response => response.map(|_| true),
            }
        })
        .await
    }

    /// Makes the name `key` durable. In a directory, an object is visible before its writer has done so.
    pub(crate) async fn sync_directory(&self, key: &str) -> Result<()> {
        let Some(mut path) = self.directory.as_ref().map(|directory| directory.join(key)) else {
            return Ok(());
        };
        path.pop();
        self.run_request(key, async { tokio::fs::File::open(path).await?.sync_all().await }).await
    }
}
