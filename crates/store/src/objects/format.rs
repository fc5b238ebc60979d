//! The object `format`, whose presence makes a location a store.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join_all;
use object_store::{ObjectMeta, ObjectStoreExt, RetryError};
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_storage::{check_mount, enable_mount_recording, enable_upload_retry, replace_recorded_mounts};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::Store;
use crate::catalog::log::Head;
use crate::collection::reserve::is_store_full;
use crate::objects::document::{Document, FORMAT_VERSION, HEADER_PREFIX, skip_unreadable};
use crate::objects::layout::{FORMAT_KEY, is_store_key, list_reserved_names};
use crate::objects::permissions::create_private_directories;
use crate::objects::request_creation;

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Format {
    /// The last version of the catalog's log that has format 1, if the store was migrated.
    pub migrated_from: Option<Head>,
}

impl Document for Format {
    const KIND: &'static str = "store";
    const VERSION: u32 = FORMAT_VERSION;
    const MIN_VERSION: u32 = 1;
}

/// Returns whether `error` shows wrong credentials or permissions, or a location that cannot be a store.
fn is_refusal(error: &(dyn std::error::Error + 'static)) -> bool {
    use std::io::ErrorKind::{AlreadyExists, NotADirectory, PermissionDenied, ReadOnlyFilesystem};
    std::iter::successors(Some(error), |cause| cause.source()).any(|cause| {
        let status = cause.downcast_ref().and_then(RetryError::status).map(|status| status.as_u16());
        let kind = cause.downcast_ref().map(std::io::Error::kind);
        matches!(status, Some(401 | 403 | 404 | 405 | 501))
            || matches!(kind, Some(AlreadyExists | NotADirectory | PermissionDenied | ReadOnlyFilesystem))
    })
}

impl Store {
    /// Creates the store unless it exists, and returns whether it did.
    pub async fn create_if_absent(&self) -> Result<bool> {
        if let Some(content) = self.read_format().await? {
            return Format::decode(&content, FORMAT_KEY).map(|_| false);
        }
        // A store that has lost `format` has a catalog, and another process may just have created one.
        let foreign_key = self.find_foreign_key().await;
        if self.read_format().await?.is_some() {
            return Ok(false);
        }
        if let Some(key) = foreign_key?
            && !self.has_catalog().await?
        {
            bail!(
                InvalidArgument,
                "cannot create a store at {}, because {key} exists there and the store needs that name; choose an empty location",
                self.url
            );
        }
        self.prepare_directory().await?;
        let is_created = self.create_format(self.encode_missing_format().await?).await?;
        self.sync_directory(FORMAT_KEY).await.map(|()| is_created)
    }

    /// Checks that the store exists, is mounted, has a known format and honours conditional create.
    ///
    /// It creates a store only in a bucket. An empty directory may be a mount point, and the mount would hide every commit.
    pub async fn attach_and_verify(&self) -> Result<()> {
        if self.directory.is_none() {
            self.check_not_emptied().await?;
            self.create_if_absent().await?;
        }
        let url = &self.url;
        let content = self.read_format().await?.ok_or_else(|| {
            error!(
                InvalidArgument,
                "there is no store at {url}; mount it, or create a new one with `plimsoll init --store {}`",
                url.trim_start_matches("file://")
            )
        })?;
        Format::decode(&content, FORMAT_KEY)?;
        // The mount of a superseded store must not be recorded.
        self.read_store_record().await?;
        enable_mount_recording();
        enable_upload_retry();
        // A backup may have been restored to the local disk, in place of a file system that was lost.
        if let Some(directory) = &self.directory
            && self.is_certain_backup().await?
        {
            replace_recorded_mounts(directory).map_err(|cause| self.build_refusal(cause))?;
        }
        self.prepare_directory().await?;
        self.sync_directory(FORMAT_KEY).await?;
        self.is_attached.store(true, Relaxed);
        match self.create_format(content).await {
            Ok(false) => Ok(()),
            // Only a running coordinator can free space.
            Err(error) if is_store_full(&error) => {
                tracing::warn!("the store is full: {error}");
                Ok(())
            }
            Err(error) => Err(error),
            Ok(true) => {
                bail!(
                    Unsupported,
                    "store {url} overwrote an object despite If-None-Match; a store needs conditional create"
                )
            }
        }
    }

    /// Fails if the bucket has nothing of the store whose commits this coordinator has recorded.
    async fn check_not_emptied(&self) -> Result<()> {
        if self.read_format().await?.is_none()
            && self.has_store_record().await?
            && !self.has_catalog().await?
        {
            bail!(
                InvalidArgument,
                "there is no store at {0}, where this coordinator has seen commits; give its server the right disk, or create a \
                 new one with `plimsoll init --store {0}`",
                self.url
            );
        }
        Ok(())
    }

    /// Returns the key of an object that is at or under a name of the store, and that no store has written.
    /// It examines one object for each name.
    async fn find_foreign_key(&self) -> Result<Option<String>> {
        let find_key = |name: &'static str| {
            self.run_startup_request(name, async move {
                let object = match self.objects.head(&name.into()).await {
                    Err(object_store::Error::NotFound { .. }) => {
                        self.objects.list(Some(&name.into())).try_next().await?
                    }
                    response => Some(response?),
                };
                let Some(ObjectMeta { location, size, .. }) = object else { return Ok(None) };
                let prefix_range = 0..HEADER_PREFIX.len() as u64;
                let is_own = is_store_key(location.as_ref())
                    && size >= prefix_range.end
                    && self.objects.get_range(&location, prefix_range).await? == HEADER_PREFIX;
                Ok::<_, object_store::Error>((!is_own).then(|| location.to_string()))
            })
        };
        let keys = join_all(list_reserved_names().map(find_key)).await;
        keys.into_iter().find_map(Result::transpose).transpose()
    }

    async fn has_catalog(&self) -> Result<bool> {
        let Some(&version) = self.list_versions_after(0).await?.first() else { return Ok(false) };
        Ok(skip_unreadable(self.read_transaction(version).await)?.is_some())
    }

    async fn read_format(&self) -> Result<Option<Bytes>> {
        self.run_startup_request(FORMAT_KEY, async {
            match self.objects.get(&FORMAT_KEY.into()).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                response => response?.bytes().await.map(Some),
            }
        })
        .await
    }

    /// Returns false if it exists.
    async fn create_format(&self, content: Bytes) -> Result<bool> {
        self.run_startup_request(
            FORMAT_KEY,
            request_creation(self.objects.clone(), FORMAT_KEY.into(), content, Default::default()),
        )
        .await
    }

    /// Like [`Self::run_request`], but a refusal is an invalid option and not an outage, so that a start does not wait for it.
    async fn run_startup_request<T, E: std::error::Error + 'static>(
        &self,
        key: &str,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T> {
        self.run_request(key, async {
            match request.await {
                Err(source) if is_refusal(&source) => {
                    Ok(Err(error!(InvalidArgument, "{}", self.build_error(key, source))))
                }
                response => response.map(Ok),
            }
        })
        .await?
    }

    fn build_refusal(&self, cause: impl std::fmt::Display) -> Error {
        error!(InvalidArgument, "cannot use store {}: {cause}", self.url)
    }

    async fn prepare_directory(&self) -> Result<()> {
        let Some(directory) = &self.directory else { return Ok(()) };
        check_mount(directory).map_err(|cause| self.build_refusal(cause))?;
        let directory = directory.clone();
        let creation = async { spawn_blocking(move || create_private_directories(&directory)).await? };
        self.run_startup_request("the subdirectories", creation).await
    }
}
