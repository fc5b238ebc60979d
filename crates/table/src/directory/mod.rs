//! A table that is one Parquet file, or a tree of directories with such files.
//!
//! Opening it infers its columns from a sample, in a bounded number of requests. A snapshot lists only the partitions
//! that the statement selects.

mod batch_listing;
mod change_times;
mod commit_markers;
mod consistency;
mod contents;
mod data_directory;
mod empty_files;
mod formats;
mod inference;
mod links;
mod names;
mod partition_keys;
mod sample;
mod shared_listings;
mod stream_log;
mod tree;
mod widening;

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;

use arrow::datatypes::Field;
use async_trait::async_trait;
use plimsoll_protocol::scan::ScanSpec;
use plimsoll_protocol::{Error, ErrorKind, Result, bail};
use plimsoll_scan::WriterKind;
use plimsoll_storage::normalize_url;

pub use self::data_directory::DataDirectory;
pub use self::formats::may_affect_table;
pub(crate) use self::formats::{ICEBERG_MARKER, check_committed_file};
pub(crate) use self::inference::infer_file_columns;
pub(crate) use self::names::is_parquet_name;
use self::sample::{Omissions, SampleLimits, SampledFile, visit_sample};
pub(crate) use self::shared_listings::SharedListings;
pub(crate) use self::stream_log::describe_damaged_files;
use self::tree::Directory;
pub use self::widening::{WidenedColumn, apply_widening};
use crate::MetadataStorage;
use crate::column::{
    NameUsage, TableDefinition, TypeSource, build_sample_error, is_same_name, list_sql_names,
};
use crate::file::File;
use crate::snapshot::TableSnapshot;
use crate::source::{SnapshotRequest, TableSource};

/// How often a table is opened, if every sampled file is replaced before its footer is read.
const MAX_OPEN_COUNT: usize = 8;

/// What `CREATE EXTERNAL TABLE` and the session say about a table's columns.
#[derive(Clone)]
pub struct Declaration {
    pub columns: Vec<Field>,
    /// Whether no other column is inferred. By default that holds unless all `columns` are partition columns.
    pub has_column_list: Option<bool>,
    /// The zone of a `timestamptz` partition value that has no offset.
    pub time_zone: String,
    /// Those of all the statement's tables, in the order in which they apply.
    pub widened_columns: Vec<WidenedColumn>,
}

impl Default for Declaration {
    fn default() -> Self {
        Self {
            columns: Vec::new(),
            has_column_list: None,
            time_zone: "UTC".into(),
            widened_columns: Vec::new(),
        }
    }
}

struct DirectorySource {
    storage: MetadataStorage,
    url: String,
    declaration: Declaration,
    /// The tree that the sample was taken from.
    root: Arc<Directory>,
    definition: Arc<TableDefinition>,
    /// The declared columns that no sampled file has.
    unseen_names: Vec<String>,
    estimated_row_count: f64,
    may_be_export: bool,
}

pub(crate) async fn open_directory(
    storage: &MetadataStorage,
    url: &str,
    declaration: &Declaration,
) -> Result<Arc<dyn TableSource>> {
    let mut open_count = 1;
    loop {
        match DirectorySource::open(storage, url, declaration).await {
            Err(error) if error.kind == ErrorKind::SourceChanged && open_count < MAX_OPEN_COUNT => {
                open_count += 1
            }
            outcome => return Ok(Arc::new(outcome?)),
        }
    }
}

async fn take_sample(
    storage: &MetadataStorage,
    root: &Arc<Directory>,
) -> Result<(Vec<SampledFile>, Omissions)> {
    let (mut sample, mut omissions) = (Vec::new(), Omissions::default());
    // The sampled directories may all be empty.
    for limits in [SampleLimits::DEFAULT, SampleLimits::ALL_DIRECTORIES] {
        let add_file = |file, footer| {
            sample.push((file, footer));
            Ok(Continue(()))
        };
        omissions = visit_sample(storage, root, limits, add_file).await?;
        if !sample.is_empty() || !omissions.exceeds_limits {
            break;
        }
    }
    Ok((sample, omissions))
}

fn has_column((file, footer): &SampledFile, name: &str) -> bool {
    file.list_column_names(footer).any(|stored_name| is_same_name(stored_name, name))
}

impl DirectorySource {
    async fn open(storage: &MetadataStorage, url: &str, declaration: &Declaration) -> Result<Self> {
        let root = Directory::open_root(storage, url).await?;
        let (sample, omissions) = take_sample(storage, &root).await?;
        let is_partial = omissions.exceeds_limits || omissions.first_error.is_some();
        match omissions.first_error {
            Some(error) if sample.is_empty() => return Err(error),
            _ if sample.is_empty() && declaration.columns.is_empty() => {
                bail!(UndefinedTable, "there is no Parquet file at {}", root.url)
            }
            _ => {}
        }
        let keys = partition_keys::infer_partition_columns(storage, &root, &sample).await?;
        let sampled_row_count: f64 = sample.iter().map(|(_, footer)| footer.get_row_count() as f64).sum();
        let mut definition =
            inference::build_definition(&normalize_url(url)?, &sample, is_partial, keys, declaration)?;
        for column in definition.columns.iter_mut().filter(|column| column.type_source == TypeSource::Files) {
            let mut stored = sample.iter().map(|(_, footer)| column.find_stored_column(footer));
            column.has_null_sample = is_partial
                && stored
                    .all(|stored| stored.is_ok_and(|stored| stored.is_none_or(|stored| stored.is_all_null)));
            column.has_arbitrary_type = column.has_null_sample;
        }
        apply_widening(&mut definition, &declaration.widened_columns);
        let mut unseen_names = Vec::from_iter(declaration.columns.iter().map(|column| column.name().clone()));
        unseen_names.retain(|name| !sample.iter().any(|file| has_column(file, name)));
        Ok(Self {
            storage: storage.clone(),
            url: url.into(),
            declaration: declaration.clone(),
            root,
            definition: definition.into(),
            unseen_names,
            estimated_row_count: sampled_row_count * omissions.file_weight,
            may_be_export: sample.iter().all(|(_, footer)| footer.writer_kind == WriterKind::ParquetRs),
        })
    }

    /// Fails if `scans` use a declared column that no file has, unless there is no file.
    async fn check_declared_columns(&self, root: &Arc<Directory>, scans: &[ScanSpec]) -> Result<()> {
        let (mut missing_names, mut has_file) = (self.unseen_names.clone(), false);
        missing_names
            .retain(|name| scans.iter().flat_map(|spec| &spec.columns).any(|column| column.name == *name));
        if missing_names.is_empty() {
            return Ok(());
        }
        let search_file = |file, footer| {
            let sampled_file = (file, footer);
            has_file = true;
            missing_names.retain(|name| !has_column(&sampled_file, name));
            Ok(if missing_names.is_empty() { Break(()) } else { Continue(()) })
        };
        visit_sample(&self.storage, root, SampleLimits::ALL_FILES, search_file).await?;
        match missing_names.first() {
            Some(name) if has_file => bail!(
                UndefinedColumn,
                "column \"{name}\" is declared, but no file or partition directory in {} has it",
                root.url
            ),
            _ => Ok(()),
        }
    }
}

#[async_trait]
impl TableSource for DirectorySource {
    fn get_storage(&self) -> &MetadataStorage {
        &self.storage
    }

    fn get_definition(&self) -> &Arc<TableDefinition> {
        &self.definition
    }

    fn get_estimated_row_count(&self) -> f64 {
        self.estimated_row_count
    }

    fn may_be_export(&self) -> bool {
        self.may_be_export
    }

    async fn find_wider_columns(&self, error: &Error) -> Vec<WidenedColumn> {
        self.widen_columns(error).await.unwrap_or_default()
    }

    async fn check_all_columns(&self, usage: &NameUsage) -> Result<()> {
        let is_outer_name =
            |name: &&str| list_sql_names(name).iter().any(|name| usage.outer_names.contains(name));
        let check_file = |file: File, footer: Arc<_>| {
            if let Some(name) = file.list_column_names(&footer).find(is_outer_name) {
                return Err(build_sample_error(&file, name));
            }
            self.definition
                .check_no_other_column(&file, &footer, &Default::default(), usage.has_natural_join)
                .map(Continue)
        };
        visit_sample(&self.storage, &self.root, SampleLimits::ALL_FILES, check_file).await.map(drop)
    }

    async fn check_scanned_columns(&self, scans: &[ScanSpec]) -> Result<()> {
        self.check_declared_columns(&self.root, scans).await
    }

    async fn take_snapshot(&self, request: &SnapshotRequest<'_>) -> Result<TableSnapshot> {
        let is_selected = |directory: &Directory| (request.filter)(&directory.partition);
        let directories =
            consistency::list_directories(&self.storage, &self.root, &is_selected, request.row_limit).await?;
        self.check_declared_columns(directories.first().unwrap_or(&self.root), request.scans).await?;
        partition_keys::check_distinct_values(&self.definition.columns, &directories)?;
        Ok(TableSnapshot::new(
            self.definition.clone(),
            links::list_distinct_files(&self.storage, &directories),
        ))
    }

    async fn reopen_source(&self) -> Result<Arc<dyn TableSource>> {
        open_directory(&self.storage, &self.url, &self.declaration).await
    }
}
