//! A file of any size that appears whole or not at all, and never replaces another.

use std::sync::Arc;

use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, WriteMultipart};
use plimsoll_protocol::execution::{AttemptId, QueryId};
use plimsoll_protocol::result::ResultTarget;
use plimsoll_protocol::{Error, Result, error};
use plimsoll_scan::{Location, Storage, convert_storage_error};

use crate::Store;
use crate::part_file::get_attempt_prefix;

const CHUNK_BYTES: usize = 8 << 20;
const MAX_PENDING_CHUNK_COUNT: usize = 2;

/// It ends with [`Self::finish`].
pub struct FileUpload {
    url: String,
    objects: Arc<dyn ObjectStore>,
    path: Path,
    /// A hidden name beside `path`, which table listings skip.
    staging_path: Path,
    writer: WriteMultipart,
}

fn build_exists_error(url: &str) -> Error {
    error!(DuplicateFile, "{url} already exists, and COPY never overwrites")
}

impl FileUpload {
    pub async fn check_absent(storage: &Storage, url: &str) -> Result<()> {
        let Location { store: objects, path } = storage.resolve_url(url)?;
        match objects.head(&path).await {
            Ok(_) => Err(build_exists_error(url)),
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(source) => Err(convert_storage_error(source)),
        }
    }

    pub async fn start(storage: &Storage, url: &str) -> Result<Self> {
        let Location { store: objects, path } = storage.resolve_url(url)?;
        let staging_path =
            path.parent().unwrap_or_default().join(format!(".plimsoll-{:032x}", rand::random::<u128>()));
        let upload = objects.put_multipart(&staging_path).await.map_err(convert_storage_error)?;
        let writer = WriteMultipart::new_with_chunk_size(upload, CHUNK_BYTES);
        Ok(Self { url: url.into(), objects, path, staging_path, writer })
    }

    pub async fn write(&mut self, bytes: Vec<u8>) -> Result<()> {
        self.writer.wait_for_capacity(MAX_PENDING_CHUNK_COUNT).await.map_err(convert_storage_error)?;
        self.writer.put(bytes.into());
        Ok(())
    }

    /// Makes the file appear if `outcome`, that of writing it, is a success. Otherwise discards it.
    pub async fn finish<T>(self, outcome: Result<T>) -> Result<T> {
        if outcome.is_ok() {
            self.commit().await?;
        } else if let Err(source) = self.writer.abort().await {
            tracing::warn!("cannot abort the upload of {}: {source}", self.url);
        }
        outcome
    }

    async fn commit(self) -> Result<()> {
        self.writer.finish().await.map_err(convert_storage_error)?;
        let outcome = self.objects.copy_if_not_exists(&self.staging_path, &self.path).await;
        if let Err(source) = self.objects.delete(&self.staging_path).await {
            tracing::warn!("cannot delete the staged copy of {}: {source}", self.url);
        }
        outcome.map_err(|source| match source {
            object_store::Error::AlreadyExists { .. } => build_exists_error(&self.url),
            _ => error!(CommitOutcomeUnknown, "{} is either complete or absent: {source}", self.url),
        })
    }
}

impl Store {
    /// Returns a new URL for an input of a query, which is collected when the query has ended.
    pub fn create_temporary_url(&self, query_id: QueryId) -> String {
        // No real attempt has this number, so no manifest keeps its directory.
        let prefix = get_attempt_prefix(ResultTarget::Client, AttemptId { query_id, attempt: u32::MAX });
        format!("{}/{prefix}/{:016x}.parquet", self.url, rand::random::<u64>())
    }
}
