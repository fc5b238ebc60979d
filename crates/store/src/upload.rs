//! A file of any size that appears whole or not at all, and never replaces another.

use std::borrow::Cow;
use std::sync::Arc;

use object_store::path::Path;
use object_store::{
    Attribute, AttributeValue, Attributes, GetOptions, ObjectStore, ObjectStoreExt, WriteMultipart,
};
use plimsoll_protocol::execution::{AttemptId, QueryId};
use plimsoll_protocol::result::ResultTarget;
use plimsoll_protocol::{Error, Result, error};
use plimsoll_storage::{Location, Storage, convert_storage_error, normalize_url, split_bucket};

use crate::Store;
use crate::conditional_upload::ConditionalUploadConnector;
use crate::part_file::get_attempt_prefix;

const CHUNK_BYTES: usize = 8 << 20;
const MAX_PENDING_CHUNK_COUNT: usize = 2;
const TOKEN_ATTRIBUTE: Attribute = Attribute::Metadata(Cow::Borrowed("plimsoll-upload"));

/// It ends with [`Self::finish`].
pub struct FileUpload {
    url: String,
    objects: Arc<dyn ObjectStore>,
    path: Path,
    commit: Commit,
    writer: WriteMultipart,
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
        let token = format!("{:032x}", rand::random::<u128>());
        let (upload, commit) = match split_bucket(&normalize_url(url)?) {
            Some((bucket, _)) => {
                let builder =
                    storage.configure_bucket(bucket)?.with_http_connector(ConditionalUploadConnector);
                let client = builder.build().map_err(convert_storage_error)?;
                let attributes = Attributes::from_iter([(TOKEN_ATTRIBUTE, token.clone())]);
                (client.put_multipart_opts(&path, attributes.into()).await, Commit::Complete(token.into()))
            }
            None => {
                let staging_path = path.parent().unwrap_or_default().join(format!(".plimsoll-{token}"));
                (objects.put_multipart(&staging_path).await, Commit::Link(staging_path))
            }
        };
        let writer = WriteMultipart::new_with_chunk_size(upload.map_err(convert_storage_error)?, CHUNK_BYTES);
        Ok(Self { url: url.into(), objects, path, commit, writer })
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
        let Self { url, objects, path, commit, writer } = self;
        let build_unknown_error =
            |source| error!(CommitOutcomeUnknown, "{url} is either complete or absent: {source}");
        match (commit, writer.finish().await) {
            (Commit::Complete(_), Ok(_)) => Ok(()),
            (Commit::Complete(token), Err(source)) => {
                match objects.get_opts(&path, GetOptions::new().with_head(true)).await {
                    Ok(object) if object.attributes.get(&TOKEN_ATTRIBUTE) == Some(&token) => Ok(()),
                    Ok(_) => Err(build_exists_error(&url)),
                    Err(_) => Err(build_unknown_error(source)),
                }
            }
            (Commit::Link(_), Err(source)) => Err(convert_storage_error(source)),
            (Commit::Link(staging_path), Ok(_)) => {
                let outcome = objects.copy_if_not_exists(&staging_path, &path).await;
                if let Err(source) = objects.delete(&staging_path).await {
                    tracing::warn!("cannot delete the staged copy of {url}: {source}");
                }
                outcome.map_err(|source| match source {
                    object_store::Error::AlreadyExists { .. } => build_exists_error(&url),
                    _ => build_unknown_error(source),
                })
            }
        }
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
