//! One version of a table with a log, as a statement reads it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use plimsoll_scan::types::get_engine_type;
use tokio::sync::OnceCell;

use super::equality_deletes::{AntiJoin, DeleteKey};
use super::files::VersionFiles;
use super::location::TableLocation;
use super::{Revision, TableVersion};
use crate::column::is_same_name;
use crate::directory::Declaration;
use crate::{
    File, MetadataStorage, SnapshotRequest, Table, TableColumn, TableDefinition, TableSnapshot, TableSource,
};

/// The pauses before a log is read again, since one that is being written or cleaned up can look damaged.
const RETRY_DELAYS_MS: [u64; 5] = [0, 10, 50, 250, 1000];

/// What all the sources of one [`AntiJoin`] share, so that they read one version.
struct OpenedVersion {
    storage: MetadataStorage,
    location: TableLocation,
    revision: Revision,
    version: Arc<dyn TableVersion>,
    files: OnceCell<Arc<VersionFiles>>,
    /// The version for the statement's next attempt.
    successor: OnceCell<Arc<OpenedVersion>>,
}

#[derive(Clone)]
enum Contents {
    /// The data files. The statement applies the equality deletes that have these keys.
    Rows(Vec<DeleteKey>),
    EqualityDeletes(DeleteKey),
}

#[derive(Clone)]
pub struct LakeSource {
    opened: Arc<OpenedVersion>,
    definition: Arc<TableDefinition>,
    contents: Contents,
}

/// Calls `read` with whether it is a retry.
async fn retry_reading<T, Reading: Future<Output = Result<T>>>(read: impl Fn(bool) -> Reading) -> Result<T> {
    let mut outcome = read(false).await;
    for delay in RETRY_DELAYS_MS {
        if !outcome
            .as_ref()
            .is_err_and(|error| matches!(error.kind, ErrorKind::SourceChanged | ErrorKind::DataCorrupted))
        {
            break;
        }
        tokio::time::sleep(Duration::from_millis(delay)).await;
        outcome = read(true).await;
    }
    outcome.map_err(|error| match error.kind {
        ErrorKind::SourceChanged => error!(DataCorrupted, "{}", error.message),
        _ => error,
    })
}

impl OpenedVersion {
    async fn open(
        storage: &MetadataStorage,
        location: TableLocation,
        revision: Revision,
    ) -> Result<Arc<Self>> {
        let version = retry_reading(|_| location.read_version(storage, revision)).await?;
        let (files, successor) = Default::default();
        Ok(Arc::new(Self { storage: storage.clone(), location, revision, version, files, successor }))
    }

    fn build_column_error(&self) -> plimsoll_protocol::Error {
        error!(SourceChanged, "the columns of {} changed during the query", self.location.get_name())
    }

    async fn load_files(&self) -> Result<&Arc<VersionFiles>> {
        let Self { storage, location, revision, .. } = self;
        let read_files = |is_retry| async move {
            let mut version = self.version.clone();
            if is_retry {
                storage.caches.logs.evict_logs(&(location.get_name(), *revision));
                version = location.read_version(storage, *revision).await?;
                if version.get_columns() != self.version.get_columns() {
                    return Ok(None);
                }
            }
            version.load_files(storage).await.map(Some)
        };
        let load_files = || async {
            let (logs, wait_start) = (&storage.caches.logs, Instant::now());
            // A client can name any number of earlier versions, and each has its own list.
            let pool = storage.file_list_pool.as_ref().filter(|_| *revision != Revision::Latest);
            let _permit = match pool {
                Some(_) => Some(logs.acquire_earlier_load(&location.get_name()).await),
                None => None,
            };
            storage.caches.failures.check_failure(self.version.get_url(), wait_start)?;
            let files = retry_reading(read_files).await?.ok_or_else(|| self.build_column_error())?;
            if let Some(pool) = pool {
                let reserve = || async { logs.reserve_earlier_list(pool, files.estimated_memory_bytes) };
                files.reservation.get_or_try_init(reserve).await?;
            }
            let key = (location.get_name(), *revision);
            logs.record_size(key, |size| size.file_list_bytes = files.estimated_memory_bytes);
            files.check_locations(storage).await?;
            Ok(files)
        };
        self.files.get_or_try_init(load_files).await
    }

    async fn open_successor(&self) -> Result<Arc<Self>> {
        let mut missing_files = self.storage.caches.missing_files.list_errors();
        let successor = Self::open(&self.storage, self.location.clone(), self.revision).await?;
        if successor.version.get_columns() != self.version.get_columns() {
            return Err(self.build_column_error());
        }
        let files = successor.load_files().await?;
        let find_error = |file: File| Some((missing_files.remove(&file.get_id())?, file));
        for (error, file) in Vec::from_iter(files.iterate_files().filter_map(find_error)) {
            // The file may have been restored since an earlier query missed it.
            if file.load_metadata(self.storage.clone()).await.is_ok() {
                continue;
            }
            // A cleanup removes the files of earlier versions before their commits.
            return Err(match self.revision {
                Revision::Latest => error,
                _ => error!(UndefinedObject, "the requested version has expired: {}", error.message),
            });
        }
        // If no commit explains the failure, a file was copied or restored, and its cached version is stale.
        if self.files.get().is_some_and(|earlier| !earlier.has_removed_file(files)) {
            files.iterate_files().for_each(|file| self.storage.caches.footers.remove_footer(&file));
        }
        Ok(successor)
    }
}

impl LakeSource {
    pub async fn open(
        storage: &MetadataStorage,
        location: TableLocation,
        declaration: &Declaration,
        revision: Revision,
    ) -> Result<Arc<dyn TableSource>> {
        let opened = OpenedVersion::open(storage, location, revision).await?;
        let columns = apply_declaration(&*opened.version, declaration)?;
        Ok(Self::create_source(&opened, columns, Contents::Rows(Vec::new())))
    }

    fn create_source(
        opened: &Arc<OpenedVersion>,
        columns: Vec<TableColumn>,
        contents: Contents,
    ) -> Arc<Self> {
        let definition = TableDefinition::new(opened.version.get_url(), columns).into();
        Arc::new(Self { opened: opened.clone(), definition, contents })
    }
}

/// A declaration selects columns of the log by name, and may give them other types.
fn apply_declaration(version: &dyn TableVersion, declaration: &Declaration) -> Result<Vec<TableColumn>> {
    let (mut all_columns, mut declared_columns) = (version.get_columns().to_vec(), Vec::new());
    for field in &declaration.columns {
        let (name, data_type) = (field.name(), get_engine_type(field.data_type())?);
        let matches = all_columns.iter_mut().filter(|column| is_same_name(&column.name, name));
        let Some(column) = matches.min_by_key(|column| column.name != *name) else {
            bail!(
                UndefinedColumn,
                "column \"{name}\" is declared, but {} does not have it",
                version.get_url()
            )
        };
        if !column.parts.is_empty() && column.data_type != data_type {
            bail!(
                TypeMismatch,
                "nested column \"{name}\" is declared with another type than it has in {}",
                version.get_url()
            );
        }
        *column = TableColumn {
            parts: std::mem::take(&mut column.parts),
            type_source: column.type_source,
            logged_type: Some(column.data_type.clone()).filter(|logged_type| *logged_type != data_type),
            partition_role: column.partition_role,
            statistics_index: column.statistics_index.filter(|_| column.data_type == data_type),
            ..TableColumn::new(column.id.clone(), name, data_type)
        };
        declared_columns.push(column.clone());
    }
    let has_column_list = declaration.has_column_list.unwrap_or(!declared_columns.is_empty());
    Ok(if has_column_list { declared_columns } else { all_columns })
}

#[async_trait]
impl TableSource for LakeSource {
    fn get_storage(&self) -> &MetadataStorage {
        &self.opened.storage
    }

    fn get_definition(&self) -> &Arc<TableDefinition> {
        &self.definition
    }

    fn get_estimated_row_count(&self) -> f64 {
        let files = self.opened.files.get().filter(|_| matches!(self.contents, Contents::Rows(_)));
        files.map_or(0.0, |files| files.estimated_row_count)
    }

    async fn find_equality_deletes(&self) -> Result<Option<AntiJoin>> {
        let deletes = &self.opened.load_files().await?.equality_deletes;
        if deletes.is_empty() {
            return Ok(None);
        }
        let build_table = |columns, contents| {
            Table::from_source(Self::create_source(&self.opened, columns, contents), None)
        };
        let mut columns = self.definition.columns.clone();
        let tables = deletes.iter().map(|(key, files)| {
            build_table(files.add_compared_columns(key, &mut columns), Contents::EqualityDeletes(key.clone()))
        });
        let tables = tables.collect();
        Ok(Some(AntiJoin {
            rows: build_table(columns, Contents::Rows(deletes.keys().cloned().collect())),
            deletes: tables,
        }))
    }

    async fn take_snapshot(&self, _request: &SnapshotRequest<'_>) -> Result<TableSnapshot> {
        let VersionFiles { groups, equality_deletes, .. } = &**self.opened.load_files().await?;
        let groups = match &self.contents {
            Contents::Rows(keys) if equality_deletes.keys().all(|key| keys.contains(key)) => &groups[..],
            Contents::Rows(_) => {
                bail!(SourceChanged, "{} gained equality deletes during the query", self.definition.url)
            }
            Contents::EqualityDeletes(key) => {
                equality_deletes.get(key).map_or(&[][..], |files| &files.groups)
            }
        };
        Ok(TableSnapshot::new(self.definition.clone(), groups.iter().cloned()))
    }

    async fn reopen_source(&self) -> Result<Arc<dyn TableSource>> {
        let opened = self.opened.successor.get_or_try_init(|| self.opened.open_successor()).await?.clone();
        Ok(Arc::new(Self { opened, ..self.clone() }))
    }
}
