//! Recognizes a table's format, and reads a version from its log.

use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_storage::normalize_url;

use super::iceberg::RestCatalog;
use super::source::LakeSource;
use super::{Revision, TableVersion, delta};
use crate::directory::{Declaration, ICEBERG_MARKER, open_directory};
use crate::{MetadataStorage, TableSource};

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
    Catalog { catalog: Arc<RestCatalog>, schema_name: String, name: String },
}

impl TableLocation {
    pub fn get_name(&self) -> String {
        match self {
            Self::Directory { url, .. } => url.clone(),
            Self::Catalog { schema_name, name, .. } => format!("{schema_name}.{name}"),
        }
    }

    pub(super) async fn read_version(
        &self,
        storage: &MetadataStorage,
        revision: Revision,
    ) -> Result<Arc<dyn TableVersion>> {
        let cache = &storage.caches.logs;
        let logs = cache.get_or_create_logs(&(self.get_name(), revision));
        Ok(match self {
            Self::Directory { url, format: Format::Delta } => {
                logs.delta.read_version(storage, url, revision).await?
            }
            Self::Directory { url, format: Format::Iceberg } => {
                // The current metadata has every snapshot, so all revisions share it.
                let key = (self.get_name(), Revision::Latest);
                let latest_logs = cache.get_or_create_logs(&key);
                let (metadata, bytes) = latest_logs.iceberg.metadata_files.read_current(storage, url).await?;
                cache.record_size(key, |size| size.metadata_bytes = bytes);
                logs.iceberg.select_version(url, metadata, revision)?
            }
            Self::Catalog { catalog, schema_name, name } => {
                let metadata = catalog.load_metadata(schema_name, name).await?;
                let url = super::files::convert_absolute_path(metadata.location().trim_end_matches('/'))?;
                (storage.check_location)(url.clone()).await?;
                logs.iceberg.select_version(&url, metadata, revision)?
            }
        })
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
    if let Some(mut format) = formats.get(url) {
        if format == Format::Iceberg && preview_delta_log(storage, url).await? == Some(true) {
            format = Format::Delta;
            formats.insert(url.clone(), format);
        }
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

/// Returns `None` if there is no directory of a Delta log, and otherwise whether that has a file.
async fn preview_delta_log(storage: &MetadataStorage, url: &str) -> Result<Option<bool>> {
    let preview = storage.preview_directory(&format!("{url}/{}", delta::LOG_DIRECTORY)).await?;
    Ok(preview.map(|preview| !preview.names.is_empty() || !preview.is_complete))
}

/// Delta comes first, since its writers can derive Iceberg metadata, which may lag.
async fn find_format(storage: &MetadataStorage, url: &str) -> Result<Option<Format>> {
    let has_delta_file = preview_delta_log(storage, url).await?;
    if has_delta_file != Some(true) && ICEBERG_MARKER.is_in_table(storage, url).await? {
        return Ok(Some(Format::Iceberg));
    }
    Ok(has_delta_file.map(|_| Format::Delta))
}
