//! A table whose columns and files the catalog records, so that its snapshot needs no listing.
//!
//! The catalog has each file's size, but not the version that the storage gives it, which a restore changes. That
//! version is cached with the footer. If it turns out to be stale, the table is reopened, which examines its files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_storage::{FileEntry, normalize_url};

use crate::column::{FieldId, TableColumn, TableDefinition};
use crate::directory::{describe_damaged_files, infer_file_columns};
use crate::file::{Origin, load_footers};
use crate::partition::Partition;
use crate::snapshot::{FileGroup, TableSnapshot};
use crate::source::{SnapshotRequest, TableSource};
use crate::{Deletion, FileRecord, MetadataStorage, Table};

const SAMPLED_FILE_LIMIT: usize = 256;
const CONCURRENT_LISTINGS: usize = 64;

#[derive(Clone)]
pub struct ManagedTable {
    pub name: String,
    /// It identifies the table, and is not accessed.
    pub url: String,
    /// If there are none, they are inferred from the files.
    pub columns: Vec<TableColumn>,
    /// Each is from [`FileGroup::from_managed_files`].
    pub groups: Vec<Arc<FileGroup>>,
    /// Tells whether a later commit has removed one of the files, which may then have been deleted.
    pub has_removed_file: Arc<dyn Fn() -> BoxFuture<'static, Result<bool>> + Send + Sync>,
}

struct ManagedSource {
    storage: MetadataStorage,
    table: ManagedTable,
    snapshot: TableSnapshot,
    estimated_row_count: OnceLock<f64>,
}

impl FileGroup {
    /// `files` are the name, the size and the deletions of each file in the directory `url`.
    pub fn from_managed_files<'a>(
        storage: &MetadataStorage,
        url: &str,
        files: impl Iterator<Item = (&'a str, u64, Arc<[Deletion]>)>,
        has_checksums: bool,
    ) -> Result<Arc<Self>> {
        let describe_file = |(name, bytes, deletions): (&str, _, _)| {
            let entry = FileEntry { name: name.into(), bytes, version: Arc::default() };
            (entry, FileRecord { deletions, ..FileRecord::default() })
        };
        let (files, mut records): (_, Vec<_>) = files.map(describe_file).unzip();
        if records.iter().all(|record| record.deletions.is_empty()) {
            records.clear();
        }
        let origin = Origin::Managed { has_checksums };
        Ok(Self::new(&normalize_url(url)?, Partition::default(), origin, files, records).share_group(storage))
    }

    /// Returns the rows that the file at `index` stores, including the deleted ones.
    pub async fn count_stored_rows(&self, storage: &MetadataStorage, index: usize) -> Result<u64> {
        Ok(self.get_file(index).load_footer(storage).await?.get_row_count())
    }
}

impl Table {
    pub async fn open_managed(storage: &MetadataStorage, table: ManagedTable) -> Result<Arc<Self>> {
        let mut source = ManagedSource::new(storage, table);
        if source.table.columns.is_empty() {
            let columns = source.infer_columns().await?;
            source = ManagedSource::new(storage, ManagedTable { columns, ..source.table });
        }
        Ok(Self::from_source(Arc::new(source), None))
    }
}

impl ManagedSource {
    fn new(storage: &MetadataStorage, table: ManagedTable) -> Self {
        let definition = TableDefinition::new(&table.url, table.columns.clone());
        let snapshot = TableSnapshot::new(definition.into(), table.groups.iter().cloned());
        Self { storage: storage.clone(), table, snapshot, estimated_row_count: OnceLock::new() }
    }

    async fn infer_columns(&self) -> Result<Vec<TableColumn>> {
        self.check_files().await?;
        let (files, _) = self.snapshot.sample_files(SAMPLED_FILE_LIMIT);
        let sample: Vec<_> = load_footers(&self.storage, files.into_iter()).try_collect().await?;
        if sample.is_empty() {
            bail!(
                DataCorrupted,
                "table \"{}\" has neither columns nor files; restore it from a backup",
                self.table.name
            );
        }
        let convert_column = |TableColumn { name, data_type, .. }| {
            TableColumn::new(FieldId::ExactName(name.clone()), &name, data_type)
        };
        Ok(infer_file_columns(&sample).into_iter().map(convert_column).collect())
    }

    fn list_vector_urls(&self) -> BTreeSet<Arc<str>> {
        let records = self.table.groups.iter().flat_map(|group| &group.records);
        let urls = records.flat_map(|record| &*record.deletions).filter_map(|deletion| match deletion {
            Deletion::Vector { url, .. } => Some(url.clone()),
            _ => None,
        });
        urls.collect()
    }

    /// Fails if a file is missing or has another size.
    async fn check_files(&self) -> Result<()> {
        let describe_damage = |group: Arc<FileGroup>| async move {
            let mut entries = self.storage.list_directory(&group.url).await?.unwrap_or_default();
            entries.files.retain(|file| file.bytes > 0);
            let sizes =
                BTreeMap::from_iter(group.files.iter().map(|file| (file.name.to_string(), file.bytes)));
            let damage = describe_damaged_files(&entries.files, &sizes).next();
            Result::<_>::Ok(damage.map(|damage| format!("{damage} in {}", group.url)))
        };
        let describe_loss = |url: Arc<str>| async move {
            Ok(self.storage.describe_file(&url).await?.is_none().then(|| format!("{url} is missing")))
        };
        let mut outcomes = (stream::iter(self.table.groups.clone())
            .map(describe_damage)
            .buffered(CONCURRENT_LISTINGS))
        .chain(stream::iter(self.list_vector_urls()).map(describe_loss).buffered(CONCURRENT_LISTINGS));
        while let Some(outcome) = outcomes.try_next().await? {
            let (Some(damage), name) = (outcome, &self.table.name) else { continue };
            if (self.table.has_removed_file)().await? {
                bail!(
                    SourceChanged,
                    "table \"{name}\" was changed or dropped during the query, and {damage}"
                );
            }
            bail!(
                DataCorrupted,
                "table \"{name}\" is corrupted: {damage}; restore the directory from a backup"
            );
        }
        Ok(())
    }
}

#[async_trait]
impl TableSource for ManagedSource {
    fn get_storage(&self) -> &MetadataStorage {
        &self.storage
    }

    fn get_definition(&self) -> &Arc<TableDefinition> {
        &self.snapshot.definition
    }

    fn get_estimated_row_count(&self) -> f64 {
        self.estimated_row_count.get().copied().unwrap_or_default()
    }

    async fn take_snapshot(&self, request: &SnapshotRequest<'_>) -> Result<TableSnapshot> {
        // Such a scan is answered from cached footers, and would not notice a lost file.
        if request.scans.iter().any(|scan| scan.columns.is_empty()) {
            self.check_files().await?;
        }
        let (files, weights) = self.snapshot.sample_files(SAMPLED_FILE_LIMIT);
        let (mut footers, mut row_count) =
            (load_footers(&self.storage, files.into_iter()).zip(stream::iter(weights)), 0.0);
        while let Some((outcome, weight)) = footers.next().await {
            match outcome {
                // The scan fails too, and reopens the table.
                Err(error) if error.kind == ErrorKind::SourceChanged => {}
                outcome => row_count += outcome?.1.get_row_count() as f64 * weight,
            }
        }
        self.estimated_row_count.get_or_init(|| row_count);
        Ok(self.snapshot.clone())
    }

    async fn reopen_source(&self) -> Result<Arc<dyn TableSource>> {
        self.snapshot.iterate_files().for_each(|file| self.storage.caches.footers.remove_footer(&file));
        self.check_files().await?;
        Ok(Arc::new(Self::new(&self.storage, self.table.clone())))
    }
}
