//! Storage, with the metadata of tables that a coordinator's statements share.

use std::ops::Deref;
use std::sync::Arc;

use futures::future::BoxFuture;
use plimsoll_budget::Pool;
use plimsoll_protocol::Result;
use plimsoll_scan::TableStorage;

use crate::deletion::DeletionCache;
use crate::directory::SharedListings;
use crate::footer::FooterCache;
use crate::lake::{LogCache, MissingFiles};
use crate::row_sample::SampleCache;
use crate::shared_failures::SharedFailures;
use crate::snapshot::FileGroup;
use crate::weak_map::WeakMap;

type CheckUrl = dyn Fn(String) -> BoxFuture<'static, Result<()>> + Send + Sync;

#[derive(Clone)]
pub struct MetadataStorage {
    storage: Arc<TableStorage>,
    pub(crate) check_link: Arc<CheckUrl>,
    pub(crate) check_location: Arc<CheckUrl>,
    pub(crate) allows_iceberg_version_guess: bool,
    /// For the parsing of metadata that expands much more than is usual.
    pub(crate) memory_pool: Option<Pool>,
    /// For the file lists of earlier versions, whether they are cached or in use.
    pub(crate) file_list_pool: Option<Pool>,
    pub(crate) caches: Arc<Caches>,
}

#[derive(Default)]
pub(crate) struct Caches {
    pub footers: FooterCache,
    pub deletions: DeletionCache,
    /// Those of footers and deletions by their file, and those of a log's file list by its table.
    pub failures: SharedFailures,
    pub samples: SampleCache,
    pub logs: LogCache,
    /// The files from logs that were recently found to be missing, or whose deletions were.
    pub missing_files: MissingFiles,
    pub listings: SharedListings,
    /// By the hash of their content.
    pub groups: WeakMap<u64, FileGroup>,
}

impl MetadataStorage {
    pub fn new(storage: TableStorage) -> Self {
        Self {
            storage: storage.into(),
            check_link: Arc::new(|_| Box::pin(async { Ok(()) })),
            check_location: Arc::new(|_| Box::pin(async { Ok(()) })),
            allows_iceberg_version_guess: false,
            memory_pool: None,
            file_list_pool: None,
            caches: Arc::default(),
        }
    }

    pub fn with_memory_pool(self, pool: Pool) -> Self {
        Self { memory_pool: Some(pool), ..self }
    }

    pub fn with_file_list_limit(self, capacity_bytes: usize) -> Self {
        Self { file_list_pool: Some(Pool::new("the file lists of AS OF versions", capacity_bytes)), ..self }
    }

    /// If `is_allowed`, an Iceberg table without a hint is read at its highest metadata file, which may be uncommitted.
    pub fn with_iceberg_version_guess(self, is_allowed: bool) -> Self {
        Self { allows_iceberg_version_guess: is_allowed, ..self }
    }

    /// `check_link` gets the URL of each symbolic link below a table's directory, and fails if it may not be followed.
    pub fn with_link_check(
        self,
        check_link: impl Fn(String) -> BoxFuture<'static, Result<()>> + Send + Sync + 'static,
    ) -> Self {
        Self { check_link: Arc::new(check_link), ..self }
    }

    /// `check_location` gets each URL that a catalog names, or that a log names outside its table's directory, and
    /// fails if it may not be read.
    pub fn with_location_check(
        self,
        check_location: impl Fn(String) -> BoxFuture<'static, Result<()>> + Send + Sync + 'static,
    ) -> Self {
        Self { check_location: Arc::new(check_location), ..self }
    }
}

impl Deref for MetadataStorage {
    type Target = TableStorage;

    fn deref(&self) -> &TableStorage {
        &self.storage
    }
}
