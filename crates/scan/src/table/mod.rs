//! A set of Parquet files with one schema, as a coordinator sees it for one statement.
//!
//! Opening a table infers its columns from a sample, in a bounded number of requests. Once the statement's
//! predicates are known, [`Table::freeze`] lists the partitions that they select. Every estimate and every attempt
//! then uses that snapshot.

mod batch_listing;
mod combination;
mod commit_markers;
mod data_directory;
mod directory;
mod estimate;
mod file;
mod footer;
mod formats;
mod monotonic;
mod prune;
mod row_sample;
mod sample;
mod schema;
mod selector;
mod snapshot;
mod splits;
mod statistics;
mod stream_log;
mod summary;

use std::collections::BTreeMap;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{Field, Schema, SchemaRef};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::scan::{RowGroup, ScanSpec, Split};
use plimsoll_protocol::{Result, bail};
use tokio::sync::OnceCell;

pub use self::combination::{CombinedScans, ScanFiles};
pub use self::data_directory::DataDirectory;
use self::directory::Directory;
pub use self::directory::ManagedFiles;
pub(crate) use self::directory::SharedEntries;
pub use self::estimate::ScanEstimate;
use self::file::load_footers;
pub use self::file::{File, FileList};
pub(crate) use self::footer::FooterCache;
pub(crate) use self::prune::{Domain, Pruner, ValueSet};
pub(crate) use self::row_sample::SampleCache;
use self::sample::{SampleLimits, visit_sample};
use self::schema::ColumnRules;
pub use self::schema::NameUsage;
use self::selector::Selector;
use self::snapshot::Snapshot;
use self::splits::group_into_splits;
pub use self::statistics::ColumnStatistics;
pub use self::summary::VARIABLE_SCALE_PREFIX;
use crate::TableStorage;

pub struct Table {
    storage: TableStorage,
    /// The tree that the sample was taken from.
    root: Arc<Directory>,
    snapshot: OnceCell<Snapshot>,
    schema: SchemaRef,
    variable_scales: BTreeMap<String, String>,
    rules: Arc<ColumnRules>,
    /// The declared columns that no sampled file has.
    unseen_names: Vec<String>,
    /// Whether the columns were inferred without reading every footer.
    may_lack_columns: bool,
    estimated_row_count: f64,
    name_usage: Mutex<NameUsage>,
}

impl std::fmt::Debug for Table {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Table").field("url", &self.root.url).finish_non_exhaustive()
    }
}

impl Table {
    /// Opens a directory or a single file, and infers its columns.
    pub async fn open(storage: &TableStorage, url: &str) -> Result<Arc<Self>> {
        Self::open_with_columns(storage, url, &[], None, "UTC").await
    }

    /// Like [`Self::open`], but with declared `columns`. Other columns are inferred unless `has_column_list`,
    /// which by default holds unless all are partition columns. `time_zone` is that of partition values.
    pub async fn open_with_columns(
        storage: &TableStorage,
        url: &str,
        columns: &[Field],
        has_column_list: Option<bool>,
        time_zone: &str,
    ) -> Result<Arc<Self>> {
        Self::open_directory(
            storage,
            Directory::open_root(storage, url).await?,
            columns,
            has_column_list,
            time_zone,
        )
        .await
        .map(Arc::new)
    }

    /// Like [`Self::open`], for a managed table. It fails unless the directory has exactly `files`.
    pub async fn open_with_files(
        storage: &TableStorage,
        url: &str,
        table_name: &str,
        files: ManagedFiles<'_>,
    ) -> Result<Arc<Self>> {
        let (root, differences) = Directory::open_managed(storage, url, files).await?;
        if let Some(first) = differences.first() {
            bail!(
                DataCorrupted,
                "table \"{table_name}\" is corrupted: {first} in {url} (entries that differ from the catalog: {}); restore the directory from a backup",
                differences.len()
            );
        }
        Self::open_directory(storage, root, &[], None, "UTC").await.map(Arc::new)
    }

    async fn open_directory(
        storage: &TableStorage,
        root: Arc<Directory>,
        columns: &[Field],
        has_column_list: Option<bool>,
        time_zone: &str,
    ) -> Result<Self> {
        let (mut sample, mut omissions) = (Vec::new(), sample::Omissions::default());
        // The sampled directories may all be empty.
        for limits in [SampleLimits::DEFAULT, SampleLimits::ALL_DIRECTORIES] {
            let add_file = |file, footer| {
                sample.push((file, footer));
                Ok(Continue(()))
            };
            omissions = visit_sample(storage, &root, limits, add_file).await?;
            if !sample.is_empty() || !omissions.exceeds_limits {
                break;
            }
        }
        let is_partial = omissions.exceeds_limits || omissions.first_error.is_some();
        match omissions.first_error {
            Some(error) if sample.is_empty() => return Err(error),
            _ if sample.is_empty() && columns.is_empty() => {
                bail!(UndefinedTable, "there is no Parquet file at {}", root.url)
            }
            _ => {}
        }
        let (fields, is_inferred) = schema::choose_fields(&root, &sample, columns, has_column_list)?;
        let mut unseen_names: Vec<_> = columns.iter().map(|column| column.name().clone()).collect();
        unseen_names
            .retain(|name| !sample.iter().any(|(file, footer)| schema::has_column(file, footer, name)));
        let row_groups = sample.iter().flat_map(|(_, footer)| &footer.row_groups);
        Ok(Self {
            estimated_row_count: row_groups
                .map(|row_group| row_group.row_count as f64 * omissions.file_weight)
                .sum(),
            storage: storage.clone(),
            root,
            snapshot: OnceCell::new(),
            rules: Arc::new(ColumnRules::new(&sample, &fields, columns, time_zone)),
            schema: Arc::new(Schema::new(fields)),
            variable_scales: schema::infer_variable_scales(&sample, columns),
            unseen_names,
            may_lack_columns: is_inferred && is_partial,
            name_usage: Mutex::default(),
        })
    }

    /// Returns the columns in engine types. An unreadable column appears as text, and scanning it is refused.
    pub fn get_schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Returns the variable scales of the columns that `COPY` computed, by name.
    pub fn get_variable_scales(&self) -> &BTreeMap<String, String> {
        &self.variable_scales
    }

    /// Returns the approximate rows of all partitions.
    pub fn get_estimated_row_count(&self) -> f64 {
        self.estimated_row_count
    }

    /// Makes the statement fail if a column outside the schema could have changed how its names were resolved.
    pub fn add_name_usage(&self, usage: &NameUsage) {
        if self.may_lack_columns {
            let mut total = self.name_usage.lock();
            total.names.extend(usage.names.iter().cloned());
            total
                .outer_names
                .extend(usage.outer_names.iter().filter(|name| self.schema.index_of(name).is_err()).cloned());
            total.has_natural_join |= usage.has_natural_join;
        }
    }

    /// A column of any file can be a key of a natural join, or hide a column of an outer query, also if the scans
    /// then skip that file. So this checks those in every footer.
    pub async fn check_name_usage(&self) -> Result<()> {
        let NameUsage { outer_names, has_natural_join, .. } = self.name_usage.lock().clone();
        if !has_natural_join && outer_names.is_empty() {
            return Ok(());
        }
        let is_needed = |name: &str| has_natural_join || outer_names.contains(name);
        let check_file = |file, footer: Arc<_>| {
            schema::check_no_other_column(&file, &footer, &self.schema, is_needed).map(Continue)
        };
        visit_sample(&self.storage, &self.root, SampleLimits::ALL_FILES, check_file).await.map(drop)
    }

    /// Fixes the files of `scans`, which are all the statement's scans of the table, unless an earlier call has.
    /// The methods below accept these scans, also with stricter filters.
    /// `row_limit` is set if they have no filter, and the statement uses only that many of their rows.
    pub async fn freeze(&self, scans: &[ScanSpec], row_limit: Option<u64>) -> Result<()> {
        self.load_snapshot(scans, row_limit).await.map(drop)
    }

    async fn load_snapshot(&self, scans: &[ScanSpec], row_limit: Option<u64>) -> Result<&Snapshot> {
        let create_snapshot = || async {
            let selectors: Vec<_> =
                scans.iter().map(|spec| self.create_selector(spec, None)).collect::<Result<_>>()?;
            let is_selected = |directory: &Directory| {
                selectors.iter().try_fold(false, |is_selected, selector| {
                    Ok(is_selected || selector.select_directory(directory)?)
                })
            };
            let snapshot = Snapshot::create(&self.storage, &self.root, &is_selected, row_limit).await?;
            self.check_declared_columns(&snapshot.root, scans).await?;
            Ok(snapshot)
        };
        self.snapshot.get_or_try_init(create_snapshot).await
    }

    /// Fails if `scans` use a declared column that no file has, unless there is no file.
    async fn check_declared_columns(&self, root: &Arc<Directory>, scans: &[ScanSpec]) -> Result<()> {
        let (mut missing_names, mut has_file) = (self.unseen_names.clone(), false);
        missing_names
            .retain(|name| scans.iter().flat_map(|spec| &spec.columns).any(|column| column.name == *name));
        if missing_names.is_empty() {
            return Ok(());
        }
        let search_file = |file, footer: Arc<_>| {
            has_file = true;
            missing_names.retain(|name| !schema::has_column(&file, &footer, name));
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

    /// Returns the snapshot's files in the partitions that `spec` selects.
    pub async fn list_files(&self, spec: &ScanSpec) -> Result<FileList> {
        Ok(self.prepare_scan(spec, None).await?.1)
    }

    /// Fails if `spec` uses an unreadable column.
    pub async fn estimate(&self, spec: &ScanSpec) -> Result<ScanEstimate> {
        let (selector, files) = self.prepare_scan(spec, None).await?;
        estimate::estimate_scan(&self.storage, &files, &selector, spec.columns.len()).await
    }

    /// Returns the values of the columns at `indexes` in the same sampled rows, before the filter applies. A column
    /// has `None` if it has no representative sample. `estimate` is that of `spec`, which emits all its columns.
    pub async fn sample_columns(
        &self,
        spec: &ScanSpec,
        estimate: &ScanEstimate,
        indexes: &[usize],
    ) -> Vec<Option<ArrayRef>> {
        let (row_groups, row_count) = (&estimate.sampled_row_groups, estimate.row_count);
        let sample_column = |&index: &usize| {
            row_sample::sample_column(&self.storage, &spec.columns[index], index, row_groups, row_count)
        };
        futures::future::join_all(indexes.iter().map(sample_column)).await
    }

    /// Lists the splits that may hold matching rows, in file order.
    pub fn list_splits(self: &Arc<Self>, spec: &ScanSpec) -> BoxStream<'static, Result<Split>> {
        self.list_splits_within(spec, None)
    }

    /// Like [`Self::list_splits`], without the row groups in which `runtime_predicate` cannot be true.
    pub fn list_splits_within(
        self: &Arc<Self>,
        spec: &ScanSpec,
        runtime_predicate: Option<Expr>,
    ) -> BoxStream<'static, Result<Split>> {
        let row_groups = self.clone().list_row_groups(spec.clone(), runtime_predicate);
        group_into_splits(stream::once(row_groups).try_flatten().boxed())
    }

    async fn list_row_groups(
        self: Arc<Self>,
        spec: ScanSpec,
        runtime_predicate: Option<Expr>,
    ) -> Result<BoxStream<'static, Result<RowGroup>>> {
        let (selector, files) = self.prepare_scan(&spec, runtime_predicate).await?;
        // A query that reads every known column may have asked for `*`.
        let reads_all_columns = spec.columns.len() == self.schema.fields().len();
        let row_groups = load_footers(&self.storage, files.iterate_files()).map(move |loaded| {
            let (file, footer) = loaded?;
            let selected = selector.select_row_groups(&file, &footer)?;
            if self.may_lack_columns {
                schema::check_no_other_column(&file, &footer, &self.schema, |name| {
                    reads_all_columns && !selected.is_empty() || self.name_usage.lock().names.contains(name)
                })?;
            }
            let row_groups: Vec<_> = selected
                .into_iter()
                .flat_map(|row_group| selector.describe_row_group(&file, &row_group))
                .map(Ok)
                .collect();
            Result::<_>::Ok(stream::iter(row_groups))
        });
        Ok(row_groups.try_flatten().boxed())
    }

    async fn prepare_scan(
        &self,
        spec: &ScanSpec,
        runtime_predicate: Option<Expr>,
    ) -> Result<(Selector, FileList)> {
        let selector = self.create_selector(spec, runtime_predicate)?;
        let snapshot = self.load_snapshot(std::slice::from_ref(spec), None).await?;
        let files =
            snapshot.select_files(&self.storage, &|directory| selector.select_directory(directory)).await?;
        Ok((selector, files))
    }

    fn create_selector(&self, spec: &ScanSpec, runtime_predicate: Option<Expr>) -> Result<Selector> {
        Selector::new(spec, runtime_predicate, self.rules.clone())
    }
}
