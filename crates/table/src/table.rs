//! A table of any kind, as one statement sees it.
//!
//! Opening a table gives its columns. Once the statement's predicates are known, [`Table::freeze`] takes a snapshot
//! of the partitions that they select. Every estimate and every attempt then uses that snapshot.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, OnceLock};

use arrow::array::ArrayRef;
use arrow::datatypes::SchemaRef;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::scan::{RowGroup, ScanColumn, ScanSpec, Split};
use plimsoll_protocol::{Error, Result, bail};
use plimsoll_storage::name_file;
use tokio::sync::OnceCell;

use crate::column::{NameUsage, TableDefinition};
use crate::estimate::{self, ScanEstimate};
use crate::file::load_footers;
use crate::lake::{AntiJoin, Revision, open_any_format};
use crate::logged_statistics::prune_files;
use crate::nested::FieldColumn;
use crate::partition::Partition;
use crate::row_sample;
use crate::selector::Selector;
use crate::snapshot::TableSnapshot;
use crate::source::{SnapshotRequest, TableSource};
use crate::splits::{group_into_splits, list_row_group_ranges};
use crate::{Declaration, MetadataStorage, WidenedColumn};

pub struct Table {
    pub(crate) source: Arc<dyn TableSource>,
    schema: SchemaRef,
    field_columns: OnceLock<Vec<FieldColumn>>,
    variable_scales: BTreeMap<String, String>,
    frozen: OnceCell<FrozenFiles>,
    pub(crate) name_usage: Mutex<NameUsage>,
    /// See [`prune_files`].
    unreadable_urls: Mutex<HashSet<Arc<str>>>,
}

/// A snapshot, and what it may lack.
struct FrozenFiles {
    snapshot: TableSnapshot,
    skipped_partitions: Vec<Partition>,
    row_limit: Option<u64>,
}

impl std::fmt::Debug for Table {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Table").field("url", &self.get_definition().url).finish_non_exhaustive()
    }
}

impl Table {
    /// Opens a directory, a single file, a Delta table or an Iceberg table, with the columns that it has.
    pub async fn open(storage: &MetadataStorage, url: &str) -> Result<Arc<Self>> {
        Self::open_revision(storage, url, &Declaration::default(), Revision::Latest).await
    }

    pub async fn open_revision(
        storage: &MetadataStorage,
        url: &str,
        declaration: &Declaration,
        revision: Revision,
    ) -> Result<Arc<Self>> {
        Ok(Self::from_source(open_any_format(storage, url, declaration, revision).boxed().await?, None))
    }

    /// See [`TableSource::find_equality_deletes`]. A table that has some cannot be frozen.
    pub async fn find_equality_deletes(&self) -> Result<Option<AntiJoin>> {
        self.source.find_equality_deletes().await
    }

    /// With a `snapshot`, the table is already frozen.
    pub fn from_source(source: Arc<dyn TableSource>, snapshot: Option<TableSnapshot>) -> Arc<Self> {
        let definition = source.get_definition();
        let variable_scales = definition
            .columns
            .iter()
            .filter_map(|column| Some((column.name.clone(), column.variable_scale.clone()?)));
        Arc::new(Self {
            schema: definition.build_schema().into(),
            field_columns: OnceLock::new(),
            variable_scales: variable_scales.collect(),
            frozen: OnceCell::new_with(snapshot.map(|snapshot| FrozenFiles {
                snapshot,
                skipped_partitions: Vec::new(),
                row_limit: None,
            })),
            name_usage: Mutex::default(),
            unreadable_urls: Mutex::default(),
            source,
        })
    }

    /// Returns the table for another attempt of the statement, without a snapshot. The statement's names and types
    /// are already resolved, so this fails if the columns have changed.
    pub async fn reopen_table(&self) -> Result<Arc<Self>> {
        let table = Self::from_source(self.source.reopen_source().await?, None);
        if (&table.schema, &table.variable_scales) != (&self.schema, &self.variable_scales) {
            bail!(SourceChanged, "the columns of {} changed during the query", self.get_definition().url);
        }
        *table.name_usage.lock() = self.name_usage.lock().clone();
        Ok(table)
    }

    pub fn get_definition(&self) -> &Arc<TableDefinition> {
        self.source.get_definition()
    }

    /// Returns the names and types of the definition's columns.
    pub fn get_schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Counts the columns of the schema, and the fields of its structs.
    pub fn count_scan_columns(&self) -> usize {
        self.schema.fields().len() + self.list_field_columns().len()
    }

    /// `index` is that of a column in the schema, or a result of [`Self::find_field_column`].
    pub fn get_scan_column(&self, index: usize) -> ScanColumn {
        let columns = &self.get_definition().columns;
        let column =
            columns.get(index).unwrap_or_else(|| &self.list_field_columns()[index - columns.len()].column);
        ScanColumn { name: column.name.clone(), data_type: column.data_type.clone() }
    }

    /// Returns the index of a column that reads only one field of the struct at `parent_index`.
    pub fn find_field_column(&self, parent_index: usize, field_index: usize) -> Option<usize> {
        let fields = self.list_field_columns();
        let index = fields
            .binary_search_by_key(&(parent_index, field_index), |field| {
                (field.parent_index, field.field_index)
            })
            .ok()?;
        fields[index].is_readable.then_some(self.schema.fields().len() + index)
    }

    fn list_field_columns(&self) -> &[FieldColumn] {
        self.field_columns.get_or_init(|| self.get_definition().list_field_columns())
    }

    /// Returns the variable scales of the columns that `COPY` computed, by name.
    pub fn get_variable_scales(&self) -> &BTreeMap<String, String> {
        &self.variable_scales
    }

    /// Returns the approximate rows of all partitions.
    pub fn get_estimated_row_count(&self) -> f64 {
        self.source.get_estimated_row_count()
    }

    /// See [`TableSource::may_be_export`].
    pub fn may_be_export(&self) -> bool {
        self.source.may_be_export()
    }

    /// See [`TableSource::find_wider_columns`].
    pub async fn find_wider_columns(&self, error: &Error) -> Vec<WidenedColumn> {
        self.source.find_wider_columns(error).await
    }

    /// Makes the statement fail if a column outside the schema could have changed how its names were resolved.
    pub fn add_name_usage(&self, usage: &NameUsage) {
        let definition = self.get_definition();
        if definition.may_lack_columns {
            let mut total = self.name_usage.lock();
            let is_unknown = |name: &&String| !definition.has_sql_name(name);
            total.names.extend(usage.names.iter().filter(is_unknown).cloned());
            total.outer_names.extend(usage.outer_names.iter().filter(is_unknown).cloned());
            total.has_natural_join |= usage.has_natural_join;
            total.has_partial_wildcard |= usage.has_partial_wildcard;
            total.expanded_structs.extend(usage.expanded_structs.iter().cloned());
        }
    }

    /// A column of any file can be a key of a natural join, or hide a column of an outer query, also if the scans
    /// then skip that file. So this checks those in every footer.
    pub async fn check_name_usage(&self) -> Result<()> {
        let usage = self.name_usage.lock().clone();
        if !usage.has_natural_join && usage.outer_names.is_empty() {
            return Ok(());
        }
        self.source.check_all_columns(&usage).await
    }

    /// Fixes the files of `scans`, which are all the statement's scans of the table, unless an earlier call has.
    /// The methods below accept these scans, also with stricter filters.
    /// `row_limit` is set if they have no filter, and the statement uses only that many of their rows.
    pub async fn freeze(&self, scans: &[ScanSpec], row_limit: Option<u64>) -> Result<&TableSnapshot> {
        let selectors: Vec<_> =
            scans.iter().map(|spec| self.create_selector(spec, None)).collect::<Result<_>>()?;
        let is_selected =
            |partition: &Partition| selectors.iter().any(|selector| selector.select_partition(partition));
        if let Some(frozen) = self.frozen.get()
            && (frozen.row_limit.unwrap_or(u64::MAX) < row_limit.unwrap_or(u64::MAX)
                || frozen.skipped_partitions.iter().any(is_selected))
        {
            bail!(Internal, "the snapshot of {} was taken for other scans", self.get_definition().url);
        }
        let take_snapshot = || async {
            let skipped_partitions = Mutex::new(Vec::new());
            let filter = &|partition: &Partition| {
                let is_needed = is_selected(partition);
                skipped_partitions.lock().extend((!is_needed).then(|| partition.clone()));
                is_needed
            };
            let snapshot = self.source.take_snapshot(&SnapshotRequest { scans, filter, row_limit }).await?;
            Result::<_>::Ok(FrozenFiles {
                snapshot,
                skipped_partitions: skipped_partitions.into_inner(),
                row_limit,
            })
        };
        Ok(&self.frozen.get_or_try_init(take_snapshot).await?.snapshot)
    }

    /// Fails if `spec` uses an unreadable column.
    pub async fn estimate(&self, spec: &ScanSpec) -> Result<ScanEstimate> {
        let (selector, snapshot) = self.prepare_scan(spec, None).await?;
        estimate::estimate_scan(self.source.get_storage(), &snapshot, &selector, spec.columns.len()).await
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
            row_sample::sample_column(
                self.source.get_storage(),
                &spec.columns[index],
                index,
                row_groups,
                row_count,
            )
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
        let (selector, snapshot) = self.prepare_scan(&spec, runtime_predicate).await?;
        let usage = self.name_usage.lock().clone();
        let reads_all_columns = selector.reads_all_columns() || usage.has_partial_wildcard;
        let expanded_structs = selector.list_expanded_structs(&usage);
        let ranges =
            load_footers(self.source.get_storage(), snapshot.iterate_files()).map_ok(|(file, footer)| {
                stream::iter(
                    list_row_group_ranges(&footer)
                        .map(move |range| Result::<_>::Ok((file.clone(), footer.clone(), range))),
                )
            });
        let row_groups = ranges.try_flatten().map(move |loaded| {
            let (file, footer, indexes) = loaded?;
            let selected = selector.select_row_groups_within(&file, &footer, indexes)?;
            if snapshot.definition.may_lack_columns {
                let needs_all_columns = reads_all_columns && !selected.is_empty();
                snapshot.definition.check_no_other_column(&file, &footer, &usage.names, needs_all_columns)?;
                for &index in expanded_structs.iter().filter(|_| !selected.is_empty()) {
                    selector
                        .check_no_other_field(index, &footer)
                        .map_err(|error| name_file(&file.url, error))?;
                }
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

    /// Returns the selector of `spec`, and the files that their partitions and logged statistics do not exclude.
    pub(crate) async fn prepare_scan(
        &self,
        spec: &ScanSpec,
        runtime_predicate: Option<Expr>,
    ) -> Result<(Selector, TableSnapshot)> {
        let (selector, snapshot) = self.select_partitions(spec, runtime_predicate).await?;
        let snapshot =
            prune_files(self.source.get_storage(), &selector, snapshot, &self.unreadable_urls).await;
        Ok((selector, snapshot))
    }

    /// Like [`Self::prepare_scan`], but keeps whole groups of files, which scans with other filters then have in common.
    pub(crate) async fn select_partitions(
        &self,
        spec: &ScanSpec,
        runtime_predicate: Option<Expr>,
    ) -> Result<(Selector, TableSnapshot)> {
        let selector = self.create_selector(spec, runtime_predicate)?;
        let snapshot = match self.frozen.get() {
            Some(frozen) => &frozen.snapshot,
            None => self.freeze(std::slice::from_ref(spec), None).await?,
        };
        let selected = snapshot.select_partitions(&|partition| selector.select_partition(partition));
        Ok((selector, selected))
    }

    fn create_selector(&self, spec: &ScanSpec, runtime_predicate: Option<Expr>) -> Result<Selector> {
        Selector::new(spec, runtime_predicate, self.get_definition().clone())
    }
}
