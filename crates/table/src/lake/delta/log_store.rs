//! A table's directory in this project's storage, as the object store that the kernel's engine expects.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;
use std::time::SystemTime;

use async_trait::async_trait;
use delta_kernel::object_store::path::Path;
use delta_kernel::object_store::{
    self as store, CopyOptions, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult,
};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};
use plimsoll_storage::{FileEntry, is_local, name_file};
use serde::Deserialize;

use super::LOG_DIRECTORY;
use super::commit_counts::{check_action_count, check_hadoop_checksums};
use super::nesting::check_json_depth;
use super::page_sizes::PageSizes;
use super::protocol::remove_empty_features;
use crate::{File, MetadataStorage};

const HINT_NAME: &str = "_last_checkpoint";
/// A commit is read whole.
const MAX_JSON_BYTES: u64 = 1 << 30;
/// Hadoop has 4 bytes for each 512.
const MAX_CHECKSUM_BYTES: u64 = MAX_JSON_BYTES / 64;

/// The state of `_last_checkpoint`.
#[derive(Default)]
pub struct Hint {
    /// `None` until it is read.
    pub content: Option<HintContent>,
    pub is_hidden: bool,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct HintContent {
    pub version: Option<u64>,
    pub v2_checkpoint: Option<HintedFile>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct HintedFile {
    pub path: String,
    pub size_in_bytes: u64,
}

#[derive(Clone)]
pub struct LogStore {
    storage: MetadataStorage,
    pub url: String,
    /// By path in the table. They are read in the listed version.
    pub listed_files: Arc<Mutex<HashMap<String, FileEntry>>>,
    /// The storage's own error, whose kind the kernel's errors do not keep.
    pub failure: Arc<Mutex<Option<Error>>>,
    /// For each Parquet file whose footer was checked.
    pub page_sizes: Arc<Mutex<HashMap<Path, PageSizes>>>,
    pub hint: Arc<Mutex<Hint>>,
}

/// Returns the commits and checkpoints whose names are not less than `first_name`.
pub async fn list_log(
    storage: &MetadataStorage,
    table_url: &str,
    first_name: &str,
) -> Result<Vec<(FileEntry, SystemTime)>> {
    // A colon follows the digits.
    storage.list_file_range(&format!("{table_url}/{LOG_DIRECTORY}"), first_name.into()..":".into()).await
}

fn describe_object(location: Path, size: u64, time: SystemTime) -> ObjectMeta {
    ObjectMeta { location, last_modified: time.into(), size, e_tag: None, version: None }
}

fn refuse_operation<T>() -> store::Result<T> {
    Err(store::Error::NotSupported { source: "a Delta log does not need this operation".into() })
}

impl LogStore {
    pub fn new(storage: &MetadataStorage, url: &str) -> Self {
        Self {
            storage: storage.clone(),
            url: url.into(),
            listed_files: Arc::default(),
            failure: Arc::default(),
            page_sizes: Arc::default(),
            hint: Arc::default(),
        }
    }

    pub fn record_error(&self, path: &Path, error: Error) -> store::Error {
        if error.kind == ErrorKind::SourceChanged {
            return store::Error::NotFound { path: path.to_string(), source: error.into() };
        }
        *self.failure.lock() = Some(error.clone());
        store::Error::Generic { store: "log", source: error.into() }
    }

    /// Returns no bytes if Hadoop's local file system has not written the file at `url`.
    async fn read_hadoop_checksums(&self, url: &str) -> Result<Vec<u8>> {
        let (directory_url, name) = url.rsplit_once('/').unwrap_or_default();
        let reading = async {
            let url = format!("{directory_url}/.{name}.crc");
            let Some(FileEntry { bytes, version, .. }) = self.storage.describe_file(&url).await? else {
                return Ok(Vec::new());
            };
            let file = File { version, ..File::from_log(url.into(), bytes) };
            file.read_start(&self.storage, MAX_CHECKSUM_BYTES).await
        };
        match reading.await {
            Err(error) if error.kind != ErrorKind::Io => Ok(Vec::new()),
            outcome => outcome,
        }
    }

    async fn read_object(&self, url: &str, path: &Path, options: GetOptions) -> Result<GetResult> {
        let is_hint = path.filename() == Some(HINT_NAME);
        if is_hint && self.hint.lock().is_hidden {
            bail!(SourceChanged, "it is ignored");
        }
        let listed = self.listed_files.lock().get(path.as_ref()).cloned();
        let file = match listed {
            Some(FileEntry { bytes, version, .. }) => {
                if is_local(url) {
                    (self.storage.check_link)(url.into()).await?;
                }
                File { version, ..File::from_log(url.into(), bytes) }
            }
            None => File::find_logged_file(&self.storage, url).await?,
        };
        // The kernel reads only JSON files whole.
        let is_json = options.range.is_none();
        let range = match options.range {
            _ if options.head => 0..0,
            Some(range) => range.as_range(file.bytes).map_err(|source| error!(DataCorrupted, "{source}"))?,
            None => 0..file.bytes,
        };
        if is_json && range.end > MAX_JSON_BYTES {
            bail!(LimitExceeded, "the file exceeds the limit of {MAX_JSON_BYTES} bytes for a commit");
        }
        let mut bytes = file.read_range_with_timeout(&self.storage, range.clone()).await?;
        if is_json {
            check_json_depth(&bytes)?;
            check_action_count(&bytes)?;
            if is_local(url) && url.ends_with(".json") && !bytes.is_empty() {
                check_hadoop_checksums(&bytes, &self.read_hadoop_checksums(url).await?)?;
            }
            remove_empty_features(&mut bytes);
        } else if let Some(page_sizes) = self.page_sizes.lock().get_mut(path) {
            page_sizes.check_range(&range, &bytes)?;
        }
        if is_hint {
            self.hint.lock().content = Some(serde_json::from_slice(&bytes).unwrap_or_default());
        }
        Ok(GetResult {
            payload: GetResultPayload::Stream(stream::iter([Ok(bytes.into())]).boxed()),
            meta: describe_object(path.clone(), file.bytes, SystemTime::UNIX_EPOCH),
            range,
            attributes: Default::default(),
        })
    }
}

impl fmt::Debug for LogStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.url)
    }
}

impl fmt::Display for LogStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.url)
    }
}

#[async_trait]
impl ObjectStore for LogStore {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> store::Result<GetResult> {
        let url = format!("{}/{path}", self.url);
        self.read_object(&url, path, options)
            .await
            .map_err(|error| self.record_error(path, name_file(&url, error)))
    }

    /// The kernel lists only the log.
    fn list_with_offset(
        &self,
        _: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, store::Result<ObjectMeta>> {
        let (store, offset) = (self.clone(), offset.clone());
        let listing = async move {
            let first_name = offset.as_ref().split_once('/').unwrap_or_default().1;
            let files = list_log(&store.storage, &store.url, first_name).await;
            let files = files.map_err(|error| store.record_error(&offset, error))?;
            store::Result::<_>::Ok(stream::iter(files).map(move |(file, time)| {
                let path = format!("{LOG_DIRECTORY}/{}", file.name);
                let object = describe_object(path.as_str().into(), file.bytes, time);
                store.listed_files.lock().insert(path, file);
                Ok(object)
            }))
        };
        stream::once(listing).try_flatten().boxed()
    }

    fn list(&self, _: Option<&Path>) -> BoxStream<'static, store::Result<ObjectMeta>> {
        stream::iter([refuse_operation()]).boxed()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> store::Result<ListResult> {
        refuse_operation()
    }

    /// The kernel writes only checkpoints and their hint, which it may overwrite.
    async fn put_opts(&self, path: &Path, payload: PutPayload, _: PutOptions) -> store::Result<PutResult> {
        let outcome = self.storage.write_file(&format!("{}/{path}", self.url), payload.into()).await;
        outcome
            .map(|()| PutResult { e_tag: None, version: None })
            .map_err(|error| self.record_error(path, error))
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> store::Result<Box<dyn MultipartUpload>> {
        refuse_operation()
    }

    fn delete_stream(
        &self,
        _: BoxStream<'static, store::Result<Path>>,
    ) -> BoxStream<'static, store::Result<Path>> {
        stream::iter([refuse_operation()]).boxed()
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> store::Result<()> {
        refuse_operation()
    }
}
