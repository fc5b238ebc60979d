//! Tables whose log lists their columns and files: Delta Lake and Iceberg.
//!
//! ```text
//! location        recognizes a format, and reads each table's log (log_cache)
//! delta, iceberg  each reads a TableVersion, and its files on demand (files)
//! source          fixes one version for a statement (equality_deletes)
//! write           what the writers in delta and iceberg share
//! ```
//!
//! Every statement asks the storage or the catalog for the latest version. It then reads only the commits or manifests
//! that the cache lacks.

mod delta;
mod equality_deletes;
mod files;
mod iceberg;
mod location;
mod log_cache;
mod missing_files;
mod nested_columns;
mod source;
pub(crate) mod write;

use std::sync::Arc;

use async_trait::async_trait;
use plimsoll_protocol::{Result, error};

pub use self::delta::DeltaTable;
pub use self::equality_deletes::{AntiJoin, SEQUENCE_COLUMN};
use self::files::VersionFiles;
pub use self::iceberg::{IcebergTable, RestCatalog};
pub(crate) use self::location::open_any_format;
pub(crate) use self::log_cache::LogCache;
pub(crate) use self::missing_files::MissingFiles;
use crate::{MetadataStorage, TableColumn};

/// Which version of a table a statement reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Revision {
    #[default]
    Latest,
    /// A Delta version, or an Iceberg snapshot id.
    Version(i64),
    /// The version that was the latest at this many milliseconds since 1970.
    Time(i64),
}

#[async_trait]
trait TableVersion: Send + Sync {
    /// Returns the table's directory.
    fn get_url(&self) -> &str;

    fn get_columns(&self) -> &[TableColumn];

    /// For [`Revision::Latest`], the files may be those of a later version that has the same columns.
    async fn load_files(&self, storage: &MetadataStorage) -> Result<Arc<VersionFiles>>;
}

async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|source| error!(Internal, "{source}"))?
}
