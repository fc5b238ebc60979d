//! Recognizes a table's format, and keeps what has been read of its log.

use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_storage::normalize_url;

use super::delta::{self, DeltaLog};
use super::iceberg::{self, IcebergLog, RestCatalog};
use super::source::LakeSource;
use super::{Revision, TableVersion};
use crate::directory::{Declaration, is_iceberg_metadata, open_directory};
use crate::{MetadataStorage, TableSource};

/// The files of all cached logs. One takes 0.5 to 1.3 KB.
const CACHED_FILE_COUNT: u64 = 3 << 20;
/// The weight of a table's schema and snapshots, in files.
const TABLE_WEIGHT: u64 = 4096;
/// A log is looked for once opening a directory has failed or taken this long, so other tables pay no request for it.
const LOG_SEARCH_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Delta,
    Iceberg,
}

#[derive(Clone)]
pub enum TableLocation {
    Directory { url: String, format: Format },
    Catalog { catalog: Arc<RestCatalog>, table: ::iceberg::TableIdent },
}

/// Only the log of the table's format is used.
#[derive(Default)]
struct Logs {
    delta: DeltaLog,
    iceberg: IcebergLog,
}

type LogKey = (String, Revision);

#[derive(Clone)]
struct LogWeighter;

impl quick_cache::Weighter<LogKey, (Arc<Logs>, usize)> for LogWeighter {
    fn weight(&self, _: &LogKey, (_, file_count): &(Arc<Logs>, usize)) -> u64 {
        // A larger table is cached too.
        (TABLE_WEIGHT + *file_count as u64).min(CACHED_FILE_COUNT * 3 / 4)
    }
}

pub(crate) struct LogCache {
    /// Each with the number of its files.
    logs: quick_cache::sync::Cache<LogKey, (Arc<Logs>, usize), LogWeighter>,
    /// The format that each URL last had.
    formats: quick_cache::sync::Cache<String, Format>,
}

impl Default for LogCache {
    fn default() -> Self {
        // The item count gives one shard, which holds the largest log.
        let logs = quick_cache::sync::Cache::with_weighter(32, CACHED_FILE_COUNT, LogWeighter);
        Self { logs, formats: quick_cache::sync::Cache::new(16_384) }
    }
}

impl TableLocation {
    pub fn get_name(&self) -> String {
        match self {
            Self::Directory { url, .. } => url.clone(),
            Self::Catalog { table, .. } => table.to_string(),
        }
    }

    pub(super) async fn read_version(
        &self,
        storage: &MetadataStorage,
        revision: Revision,
    ) -> Result<Arc<dyn TableVersion>> {
        let create_logs = || Result::<_>::Ok(Default::default());
        let (logs, _) =
            storage.caches.logs.logs.get_or_insert_with(&(self.get_name(), revision), create_logs)?;
        Ok(match self {
            Self::Directory { url, format: Format::Delta } => {
                logs.delta.read_version(storage, url, revision).await?
            }
            Self::Directory { url, format: Format::Iceberg } => {
                let metadata = logs.iceberg.metadata_files.read_current(storage, url).await?;
                logs.iceberg.select_version(url, metadata, revision)?
            }
            Self::Catalog { catalog, table } => {
                let metadata = catalog.load_metadata(table).await?;
                let url = super::files::convert_absolute_path(metadata.location().trim_end_matches('/'))?;
                (storage.check_location)(url.clone()).await?;
                logs.iceberg.select_version(&url, metadata, revision)?
            }
        })
    }

    pub fn record_file_count(&self, storage: &MetadataStorage, revision: Revision, file_count: usize) {
        let (cache, key) = (&storage.caches.logs.logs, (self.get_name(), revision));
        if let Some((logs, _)) = cache.peek(&key).filter(|(_, known_count)| *known_count != file_count) {
            cache.insert(key, (logs, file_count));
        }
    }

    pub fn evict_log(&self, storage: &MetadataStorage, revision: Revision) {
        storage.caches.logs.logs.remove(&(self.get_name(), revision));
    }
}

/// Opens the Delta table, the Iceberg table, the directory or the file at `url`.
pub(crate) async fn open_any_format(
    storage: &MetadataStorage,
    url: &str,
    declaration: &Declaration,
    revision: Revision,
) -> Result<Arc<dyn TableSource>> {
    let (url, formats) = (&normalize_url(url)?, &storage.caches.logs.formats);
    let open_log = |format| {
        LakeSource::open(
            storage,
            TableLocation::Directory { url: url.clone(), format },
            declaration,
            revision,
        )
    };
    if let Some(format) = formats.get(url) {
        match open_log(format).await {
            Err(error) if error.kind == ErrorKind::UndefinedTable => _ = formats.remove(url),
            outcome => return outcome,
        }
    }
    let delayed_search = async {
        tokio::time::sleep(LOG_SEARCH_DELAY).await;
        find_format(storage, url).await
    };
    let format = tokio::select! {
        Ok(Some(format)) = delayed_search => format,
        outcome = open_directory(storage, url, declaration) => match outcome {
            Ok(_) if revision != Revision::Latest => {
                bail!(Unsupported, "{url} has no earlier versions, since it is neither a Delta nor an Iceberg table")
            }
            Err(error) if error.kind == ErrorKind::Unsupported => find_format(storage, url).await?.ok_or(error)?,
            outcome => return outcome,
        },
    };
    formats.insert(url.clone(), format);
    open_log(format).await
}

/// Delta comes first, since its writers can derive Iceberg metadata, which may lag.
async fn find_format(storage: &MetadataStorage, url: &str) -> Result<Option<Format>> {
    if storage.preview_directory(&format!("{url}/{}", delta::LOG_DIRECTORY)).await?.is_some() {
        return Ok(Some(Format::Delta));
    }
    let preview = storage.preview_directory(&format!("{url}/{}", iceberg::METADATA_DIRECTORY)).await?;
    Ok(preview
        .unwrap_or_default()
        .names
        .iter()
        .any(|name| is_iceberg_metadata(name))
        .then_some(Format::Iceberg))
}
