//! A set of Parquet files with one schema, as a coordinator sees it for one query.
//!
//! Opening a table and estimating a scan cost a bounded number of requests, however many files there are: both
//! look at a sample. Only [`Table::list_splits`] visits every file that the filter allows, as its stream is read.

mod directory;
mod footer;
mod prune;
mod schema;
mod selector;
mod splits;
mod statistics;
mod summary;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use plimsoll_protocol::scan::{ScanSpec, Split};
use plimsoll_protocol::{Result, bail};

pub use self::directory::list_tables;
use self::directory::{Directory, DirectoryFilter, File};
pub(crate) use self::footer::FooterCache;
pub(crate) use self::prune::{Domain, Pruner, ValueSet};
use self::selector::{SelectedRowGroup, Selector};
use self::splits::{SplitSizer, group_into_splits};
pub use self::statistics::ColumnStatistics;
use self::statistics::{SampledChunk, combine_chunks};
use self::summary::Footer;
use crate::TableStorage;

/// The most directories of one level, and the most files, in a sample.
const SAMPLED_DIRECTORY_COUNT: usize = 32;
const SAMPLED_FILE_COUNT: usize = 256;
const CONCURRENT_FOOTER_READS: usize = 128;

/// What a scan reads after partitions and row groups are pruned.
#[derive(Clone, Debug)]
pub struct ScanEstimate {
    /// The rows before the filter is applied to them.
    pub row_count: u64,
    pub compressed_bytes: u64,
    pub split_count: u64,
    /// The statistics of those rows, by index in [`ScanSpec::columns`].
    pub columns: Vec<ColumnStatistics>,
}

pub struct Table {
    storage: TableStorage,
    root: Arc<Directory>,
    schema: SchemaRef,
    /// The columns whose types were declared, and not inferred.
    declared_names: Arc<[String]>,
    /// Whether the columns were inferred without reading every footer.
    may_lack_columns: bool,
    sample: Vec<SampledFile>,
}

struct SampledFile {
    file: File,
    footer: Arc<Footer>,
    /// The number of files that this one stands for.
    weight: f64,
}

impl std::fmt::Debug for Table {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Table").field("url", &self.root.url).finish_non_exhaustive()
    }
}

impl Table {
    /// Opens a directory or a single file, and infers its columns.
    pub async fn open(storage: &TableStorage, url: &str) -> Result<Arc<Self>> {
        Self::open_with_columns(storage, url, &[]).await
    }

    /// Like [`Self::open`], but with declared `columns`. If all are partition columns, the rest are inferred.
    pub async fn open_with_columns(
        storage: &TableStorage,
        url: &str,
        columns: &[Field],
    ) -> Result<Arc<Self>> {
        Self::open_directory(storage, Directory::open_root(storage, url).await?, columns).await
    }

    /// Like [`Self::open`], but fails unless the directory has exactly the files of `file_sizes`.
    pub async fn open_with_files(
        storage: &TableStorage,
        url: &str,
        table_name: &str,
        file_sizes: &BTreeMap<String, u64>,
    ) -> Result<Arc<Self>> {
        let root = Directory::create_root(storage, url)?;
        let differences = root.list_differences(file_sizes).await?;
        if let Some(first) = differences.first() {
            bail!(
                DataCorrupted,
                "table \"{table_name}\" is corrupted: {first} in {url} (entries that differ from the catalog: {}); restore the directory from a backup",
                differences.len()
            );
        }
        Self::open_directory(storage, Arc::new(root), &[]).await
    }

    async fn open_directory(
        storage: &TableStorage,
        root: Arc<Directory>,
        columns: &[Field],
    ) -> Result<Arc<Self>> {
        let select_all: DirectoryFilter = Arc::new(|_| Ok(true));
        let sample = sample_footers(storage, &root, &select_all).await?;
        if columns.is_empty() && sample.is_empty() {
            bail!(UndefinedTable, "there is no Parquet file at {}", root.url);
        }
        let (fields, is_inferred) = schema::choose_fields(&root, &sample, columns)?;
        let may_lack_columns = is_inferred && root.count_known_files() != Some(sample.len());
        let declared_names = columns.iter().map(|column| column.name().clone()).collect();
        let schema = Arc::new(Schema::new(fields));
        Ok(Arc::new(Self {
            storage: storage.clone(),
            root,
            schema,
            declared_names,
            may_lack_columns,
            sample,
        }))
    }

    /// Returns the columns in engine types. An unreadable column appears as text, and scanning it is refused.
    pub fn get_schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Fails if `spec` uses an unreadable column.
    pub async fn estimate(&self, spec: &ScanSpec) -> Result<ScanEstimate> {
        let (selector, filter) = self.create_selector(spec)?;
        if spec.filter.is_none() || self.root.count_known_files() == Some(self.sample.len()) {
            return estimate_sample(&selector, spec.columns.len(), &self.sample);
        }
        estimate_sample(
            &selector,
            spec.columns.len(),
            &sample_footers(&self.storage, &self.root, &filter).await?,
        )
    }

    /// Lists the splits that may hold matching rows, in file order.
    pub fn list_splits(self: &Arc<Self>, spec: &ScanSpec) -> BoxStream<'static, Result<Split>> {
        let (selector, filter) = match self.create_selector(spec) {
            Ok((_, filter)) if filter(&self.root) == Ok(false) => return stream::empty().boxed(),
            Ok(created) => created,
            Err(error) => return stream::iter([Err(error)]).boxed(),
        };
        let storage = self.storage.clone();
        // A query that reads every known column may have asked for `*`.
        let all_columns = (self.may_lack_columns && spec.columns.len() == self.schema.fields().len())
            .then(|| spec.columns.clone());
        let footers =
            self.root.clone().walk_files(filter).map_ok(move |file| file.load_footer(storage.clone()));
        let row_groups = footers.try_buffered(CONCURRENT_FOOTER_READS).map(move |loaded| {
            let (file, footer) = loaded?;
            let selected = selector.select_row_groups(&file, &footer)?;
            if let Some(columns) = all_columns.as_ref().filter(|_| !selected.is_empty()) {
                schema::check_no_other_column(&file, &footer, columns)?;
            }
            let row_groups: Vec<_> = selected
                .into_iter()
                .flat_map(|row_group| selector.describe_row_group(&file, &row_group))
                .map(Ok)
                .collect();
            Result::<_>::Ok(stream::iter(row_groups))
        });
        group_into_splits(row_groups.try_flatten().boxed())
    }

    fn create_selector(&self, spec: &ScanSpec) -> Result<(Arc<Selector>, DirectoryFilter)> {
        let selector = Arc::new(Selector::new(spec, self.declared_names.clone())?);
        Ok((selector.clone(), Arc::new(move |directory| selector.select_directory(directory))))
    }
}

async fn sample_footers(
    storage: &TableStorage,
    root: &Arc<Directory>,
    filter: &DirectoryFilter,
) -> Result<Vec<SampledFile>> {
    let files = root.sample_files(filter, SAMPLED_DIRECTORY_COUNT, SAMPLED_FILE_COUNT).await?;
    let load_footer = |(file, weight): (File, f64)| {
        let loading = file.load_footer(storage.clone());
        async move { loading.await.map(|(file, footer)| SampledFile { file, footer, weight }) }
    };
    stream::iter(files).map(load_footer).buffered(CONCURRENT_FOOTER_READS).try_collect().await
}

fn estimate_sample(selector: &Selector, column_count: usize, sample: &[SampledFile]) -> Result<ScanEstimate> {
    let mut row_groups: Vec<(&File, SelectedRowGroup, f64)> = Vec::new();
    for SampledFile { file, footer, weight } in sample {
        row_groups.extend(
            selector.select_row_groups(file, footer)?.into_iter().map(|row_group| (file, row_group, *weight)),
        );
    }
    let (mut row_count, mut compressed_bytes, mut split_count) = (0.0, 0.0, 0.0);
    let mut sizer = SplitSizer::default();
    for (file, row_group, weight) in &row_groups {
        row_count += weight * row_group.row_count as f64;
        for part in selector.describe_row_group(file, row_group) {
            split_count += weight * f64::from(sizer.add_row_group(&part));
            if part.rows.start == 0 {
                let chunk_bytes =
                    part.list_chunks().map(|chunk| chunk.byte_range.end - chunk.byte_range.start);
                compressed_bytes += weight * chunk_bytes.sum::<u64>() as f64;
            }
        }
    }
    let combine_column = |index: usize| {
        let chunks = row_groups.iter().map(|(_, row_group, weight)| SampledChunk {
            column: &row_group.columns[index],
            row_count: row_group.row_count as f64,
            weight: *weight,
        });
        combine_chunks(&chunks.collect::<Vec<_>>())
    };
    Ok(ScanEstimate {
        row_count: row_count.round() as u64,
        compressed_bytes: compressed_bytes as u64,
        split_count: split_count.round() as u64 + u64::from(sizer.has_partial_split()),
        columns: (0..column_count).map(combine_column).collect(),
    })
}
