//! Apache Iceberg. The `iceberg` crate parses the metadata, which this project's storage reads.

mod avro;
mod deletes;
mod manifest;
mod manifest_entry;
mod manifest_list;
mod metadata_files;
mod metadata_json;
mod moved_metadata;
mod rest_catalog;
mod rest_client;
mod schema;
mod snapshot_log;
mod write;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{Snapshot, SnapshotRef, TableMetadata};
use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::name_file;
use tokio::sync::Mutex;

use self::manifest::{ManifestFiles, ManifestReader};
use self::manifest_list::ManifestFile;
use self::metadata_files::MetadataFiles;
pub use self::rest_catalog::RestCatalog;
use self::schema::IcebergSchema;
use self::snapshot_log::find_snapshot_id;
pub use self::write::IcebergTable;
use super::files::{VersionFiles, convert_absolute_path, split_url};
use super::{Revision, TableVersion, run_blocking};
use crate::{File, MetadataStorage, TableColumn};

pub const METADATA_DIRECTORY: &str = "metadata";
const MAX_METADATA_FILE_BYTES: u64 = 256 << 20;
const CONCURRENT_MANIFEST_READS: usize = 16;

#[derive(Default)]
pub struct IcebergLog {
    pub metadata_files: MetadataFiles,
    loaded: Arc<Mutex<Option<LoadedFiles>>>,
}

#[derive(Clone)]
pub struct IcebergVersion {
    table: Arc<TableContext>,
    metadata: Arc<TableMetadata>,
    /// `None` if the table has never had rows.
    snapshot: Option<SnapshotRef>,
    loaded: Arc<Mutex<Option<LoadedFiles>>>,
}

/// Everything besides a manifest itself on which its [`ManifestFiles`] depend.
#[derive(PartialEq)]
struct TableContext {
    url: String,
    /// The table's location when it was written.
    recorded_location: String,
    uuid: u128,
    schema: IcebergSchema,
}

/// The snapshot that was last read.
struct LoadedFiles {
    table: Arc<TableContext>,
    manifest_list_path: String,
    /// By path.
    manifests: HashMap<String, Arc<ManifestFiles>>,
    files: Arc<VersionFiles>,
}

impl IcebergLog {
    /// The latest version has the current schema, which can be newer than its snapshot's.
    pub fn select_version(
        &self,
        url: &str,
        metadata: Arc<TableMetadata>,
        revision: Revision,
    ) -> Result<Arc<IcebergVersion>> {
        let find_snapshot = |id: Option<i64>| {
            let snapshot = id.and_then(|id| metadata.snapshot_by_id(id));
            snapshot.ok_or_else(|| {
                error!(UndefinedObject, "Iceberg table {url} does not have the requested snapshot")
            })
        };
        let snapshot = match revision {
            Revision::Latest => metadata.current_snapshot(),
            Revision::Version(id) => Some(find_snapshot(Some(id))?),
            Revision::Time(time) => Some(find_snapshot(find_snapshot_id(&metadata, time))?),
        };
        let schema = match snapshot.filter(|_| revision != Revision::Latest) {
            Some(snapshot) => snapshot.schema(&metadata).map_err(|source| convert_error(url, source))?,
            None => metadata.current_schema().clone(),
        };
        let table = Arc::new(TableContext {
            url: url.into(),
            recorded_location: metadata.location().trim_end_matches('/').into(),
            uuid: metadata.uuid().as_u128(),
            schema: IcebergSchema::new(&metadata, schema).map_err(|error| name_file(url, error))?,
        });
        Ok(Arc::new(IcebergVersion {
            table,
            snapshot: snapshot.cloned(),
            metadata,
            loaded: self.loaded.clone(),
        }))
    }
}

fn convert_error(url: &str, source: iceberg::Error) -> plimsoll_protocol::Error {
    match source.kind() {
        iceberg::ErrorKind::FeatureUnsupported => error!(Unsupported, "{url}: {source}"),
        _ => error!(DataCorrupted, "{url} is not valid Iceberg metadata: {source}"),
    }
}

impl TableContext {
    /// Paths are absolute, so those of a table that was copied or moved are redirected to its present location.
    fn resolve_path(&self, path: &str) -> Result<String> {
        let redirect_path = |path: &str, location: &str| {
            let relative_path = path.strip_prefix(location)?.strip_prefix('/')?;
            Some(convert_absolute_path(&format!("{}/{relative_path}", self.url)))
        };
        redirect_path(path, &self.recorded_location).unwrap_or_else(|| {
            let (url, location) =
                (convert_absolute_path(path)?, convert_absolute_path(&self.recorded_location));
            location.ok().and_then(|location| redirect_path(&url, &location)).unwrap_or(Ok(url))
        })
    }

    /// Fails unless the file at `path` may be read.
    async fn resolve_readable_path(&self, storage: &MetadataStorage, path: &str) -> Result<String> {
        let url = self.resolve_path(path)?;
        if split_url(&self.url, &url).0 != self.url {
            (storage.check_location)(url.clone()).await?;
        }
        Ok(url)
    }

    /// Returns the URL and the bytes of the manifest or manifest list at `path`.
    async fn read_file(&self, storage: &MetadataStorage, path: &str) -> Result<(String, Vec<u8>)> {
        let url = self.resolve_readable_path(storage, path).await?;
        read_whole_file(storage, &url).await.map(|bytes| (url, bytes))
    }
}

async fn read_whole_file(storage: &MetadataStorage, url: &str) -> Result<Vec<u8>> {
    let file = File::find_logged_file(storage, url).await.map_err(|error| name_file(url, error))?;
    if file.bytes > MAX_METADATA_FILE_BYTES {
        bail!(
            LimitExceeded,
            "{url} exceeds the limit of {MAX_METADATA_FILE_BYTES} bytes for a metadata file"
        );
    }
    file.read_start(storage, file.bytes).await
}

impl IcebergVersion {
    async fn load_snapshot(
        self,
        storage: MetadataStorage,
        snapshot: SnapshotRef,
    ) -> Result<Arc<VersionFiles>> {
        let (failures, url, wait_start) = (&storage.caches.failures, &self.table.url, Instant::now());
        let mut loaded = self.loaded.lock().await;
        let earlier = loaded.as_ref().filter(|earlier| earlier.table == self.table);
        if let Some(earlier) =
            earlier.filter(|earlier| earlier.manifest_list_path == snapshot.manifest_list())
        {
            return Ok(earlier.files.clone());
        }
        failures.check_failure(url, wait_start)?;
        let later = self.read_snapshot(&storage, &snapshot, earlier).await;
        Ok(loaded.insert(later.inspect_err(|error| failures.record_failure(url, error))?).files.clone())
    }

    /// Reads only the manifests that `earlier` lacks.
    async fn read_snapshot(
        &self,
        storage: &MetadataStorage,
        snapshot: &Snapshot,
        earlier: Option<&LoadedFiles>,
    ) -> Result<LoadedFiles> {
        let path = snapshot.manifest_list().to_owned();
        let mut entries = self.list_manifests(storage, snapshot).await?;
        entries.sort_by_key(|entry| entry.min_sequence_number);
        let load_manifest = |entry: ManifestFile| async {
            let path = entry.manifest_path.clone();
            let files = match earlier.and_then(|earlier| earlier.manifests.get(&path)) {
                Some(files) => files.clone(),
                None => Arc::new(
                    ManifestReader::new(self.table.clone(), &self.metadata, entry)?
                        .read_files(storage)
                        .await?,
                ),
            };
            Result::<_>::Ok((path, files))
        };
        let manifests: Vec<_> = stream::iter(entries)
            .map(load_manifest)
            .buffered(CONCURRENT_MANIFEST_READS)
            .try_collect()
            .await?;
        let (table, metadata) = (self.table.clone(), self.metadata.clone());
        let combine_manifests = move || {
            let files = deletes::apply_deletes(
                &table,
                &metadata,
                &Vec::from_iter(manifests.iter().map(|(_, files)| &**files)),
            )?;
            Ok(LoadedFiles {
                table,
                manifest_list_path: path,
                manifests: manifests.into_iter().collect(),
                files,
            })
        };
        run_blocking(combine_manifests).await
    }
}

#[async_trait]
impl TableVersion for IcebergVersion {
    fn get_url(&self) -> &str {
        &self.table.url
    }

    fn get_columns(&self) -> &[TableColumn] {
        &self.table.schema.columns
    }

    async fn load_files(&self, storage: &MetadataStorage) -> Result<Arc<VersionFiles>> {
        let Some(snapshot) = &self.snapshot else {
            return Ok(VersionFiles::new(&self.table.url, Vec::new(), Default::default()));
        };
        if snapshot.encryption_key_id().is_some() {
            bail!(Unsupported, "Iceberg table {} uses encryption, which is not supported", self.table.url);
        }
        // The task continues if the statement is cancelled, so that later statements use its result.
        let loading = tokio::spawn(self.clone().load_snapshot(storage.clone(), snapshot.clone()));
        loading.await.map_err(|source| error!(Internal, "{source}"))?
    }
}
