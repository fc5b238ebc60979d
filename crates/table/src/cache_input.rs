//! A scan as the partition cache sees it: the identities of its files and columns, and the splits of its fills.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::datatypes::DataType;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use plimsoll_page::Batch;
use plimsoll_protocol::cache::piece::{ColumnId, Digest};
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::scan::{ColumnSource, RowGroup, ScanColumn, ScanSpec, Split};
use plimsoll_protocol::{Result, error};
use plimsoll_storage::{SILENCE_TIMEOUT, limit_running_time};
use roaring::RoaringTreemap;

use crate::file::{Origin, load_footers};
use crate::row_sample::sample_row_group;
use crate::selector::Selector;
use crate::snapshot::{TableSnapshot, select_files};
use crate::splits::{group_into_splits, list_row_group_ranges};
use crate::{Deletion, File, ScanEstimate, Table, TableColumn, estimate};

const SAMPLED_ROW_GROUP_COUNT: usize = 16;
/// Each takes about 5 bytes of a plan, and 40 of a worker's memory.
const MAX_FILTERED_ROW_COUNT: u64 = 1 << 16;

/// The files that one scan reads. A *file index* counts them in scan order, and lists of those ascend.
#[derive(Clone)]
pub struct CacheInput {
    table: Arc<Table>,
    snapshot: TableSnapshot,
    /// By file index, the deleted rows that a segment still stores, and a read filters out. So a deletion does not change
    /// a file's identity. The deleted rows of any other file are part of its identity, and a fill omits them.
    filtered_rows: Arc<BTreeMap<usize, Arc<RoaringTreemap>>>,
}

/// Collects the bytes that [`Hash`] writes, which differ for unequal values.
#[derive(Default)]
struct HashedBytes(Vec<u8>);

impl Hasher for HashedBytes {
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        unreachable!("Hash::hash only writes")
    }
}

impl Table {
    /// Lists no split, for a scan that reads the cache instead. It has the errors that depend on the statement, and not
    /// only on the files: those of a column that inference has missed, and of a filter on partitions that files contradict.
    pub fn check_cached_scan(self: &Arc<Self>, spec: &ScanSpec) -> BoxStream<'static, Result<Split>> {
        match self.get_definition().may_lack_columns || spec.filter.is_some() {
            true => self.list_splits(spec).try_filter(|_| std::future::ready(false)).boxed(),
            false => stream::empty().boxed(),
        }
    }
}

impl CacheInput {
    pub async fn open_scan(table: Arc<Table>, spec: &ScanSpec) -> Result<Self> {
        let (_, snapshot) = table.prepare_scan(spec, None).await?;
        let mut input = Self { snapshot, table, filtered_rows: Arc::default() };
        input.filtered_rows = input.load_filtered_rows().await?.into();
        Ok(input)
    }

    /// Takes the smallest deletions, up to [`MAX_FILTERED_ROW_COUNT`] rows in all.
    async fn load_filtered_rows(&self) -> Result<BTreeMap<usize, Arc<RoaringTreemap>>> {
        let mut records = self.snapshot.get_groups().iter().flat_map(|group| &group.records);
        if records.all(|record| record.deletions.is_empty()) {
            return Ok(BTreeMap::new());
        }
        let (mut candidates, mut version_counts) = (Vec::new(), HashMap::<_, usize>::new());
        for (index, file) in self.snapshot.iterate_files().enumerate() {
            *version_counts.entry(file.url.clone()).or_default() += 1;
            if !file.deletions.is_empty() {
                candidates.push((index, file));
            }
        }
        // Several versions of one file in a shared pass must have different identities.
        candidates.retain(|(_, file)| version_counts[&file.url] == 1);
        candidates
            .sort_by_key(|(_, file)| file.deletions.iter().map(Deletion::get_stored_bytes).sum::<u64>());
        let (indexes, files): (Vec<_>, Vec<_>) = candidates.into_iter().unzip();
        let mut footers = load_footers(self.table.source.get_storage(), files.into_iter());
        let (mut filtered_rows, mut row_count) = (BTreeMap::new(), 0);
        for index in indexes {
            let Some((File { deleted_rows: Some(rows), .. }, _)) = footers.try_next().await? else { break };
            if row_count + rows.len() <= MAX_FILTERED_ROW_COUNT {
                row_count += rows.len();
                filtered_rows.insert(index, rows);
            } else if rows.serialized_size() as u64 > MAX_FILTERED_ROW_COUNT - row_count {
                // Only a vector of long runs can precede vectors of fewer rows.
                break;
            }
        }
        Ok(filtered_rows)
    }

    /// Returns the index of each file that has deleted rows in its segment, and their positions.
    pub fn iterate_filtered_rows(&self) -> impl Iterator<Item = (usize, impl Iterator<Item = u64>)> {
        self.filtered_rows.iter().map(|(&index, rows)| (index, rows.iter()))
    }

    /// Whether one of the files can have deleted rows in any snapshot. It follows from their digests.
    pub fn may_have_deletions(&self, file_indexes: &[usize]) -> bool {
        self.iterate_files(file_indexes).any(|file| file.origin != Origin::External)
    }

    /// Returns the file at `index` as a fill reads it.
    fn get_stored_file(&self, index: usize, file: File) -> File {
        if self.filtered_rows.contains_key(&index) {
            File { deletions: Arc::default(), ..file }
        } else {
            file
        }
    }

    pub fn get_table_url(&self) -> &str {
        &self.snapshot.definition.url
    }

    /// By file index.
    pub fn compute_file_digests(&self) -> Vec<Digest> {
        let mut bytes = HashedBytes::default();
        let compute_digest = |(index, file)| {
            let file = self.get_stored_file(index, file);
            bytes.0.clear();
            (file.get_id(), file.bytes).hash(&mut bytes);
            Digest::from_content(&bytes.0)
        };
        self.snapshot.iterate_files().enumerate().map(compute_digest).collect()
    }

    pub fn compute_column_id(&self, column: &ScanColumn) -> ColumnId {
        let definition = &self.snapshot.definition;
        // A struct's field is named by its path, and identified by its column's parts.
        let declared = definition.columns.iter().filter(|other| {
            column.name.strip_prefix(&other.name).is_some_and(|path| path.is_empty() || path.starts_with('.'))
        });
        // The debug format has every property of the column, also those that are added later.
        let properties = Vec::from_iter(
            declared.map(|declared| TableColumn { other_names: BTreeSet::new(), ..declared.clone() }),
        );
        let time_zone = column.data_type.is_temporal().then_some(&definition.time_zone);
        ColumnId(Digest::from_value(&(column, format!("{properties:?}"), time_zone)))
    }

    /// Returns all columns of the table.
    pub fn iterate_columns(&self) -> impl Iterator<Item = ScanColumn> {
        let columns = self.snapshot.definition.columns.iter();
        columns.map(|column| ScanColumn { name: column.name.clone(), data_type: column.data_type.clone() })
    }

    /// Estimates an unfiltered scan of `columns` in all files.
    pub async fn estimate_columns(&self, columns: &[ScanColumn]) -> Result<ScanEstimate> {
        let storage = self.table.source.get_storage();
        estimate::estimate_scan(storage, &self.snapshot, &self.create_selector(columns)?, columns.len()).await
    }

    /// Returns the share of `file_indexes` in the bytes of all files.
    pub fn compute_byte_fraction(&self, file_indexes: &[usize]) -> f64 {
        let groups = self.snapshot.get_groups().iter();
        let sizes = Vec::from_iter(groups.flat_map(|group| group.files.iter().map(|file| file.bytes)));
        file_indexes.iter().map(|&index| sizes[index]).sum::<u64>() as f64
            / sizes.iter().sum::<u64>().max(1) as f64
    }

    /// Returns the exact number of rows that a fill stores for each file.
    pub async fn count_rows(&self, file_indexes: &[usize]) -> Result<Vec<u64>> {
        let footers = load_footers(self.table.source.get_storage(), self.iterate_files(file_indexes));
        footers.map_ok(|(file, footer)| file.count_live_rows(&footer)).try_collect().await
    }

    /// Returns rows of `columns` from some evenly spaced row groups of the files, which have `row_counts`. Each batch has
    /// the number of rows that it stands for. A segment keeps its hot keys, so this waits for slow storage.
    pub async fn sample_rows(
        &self,
        file_indexes: &[usize],
        row_counts: &[u64],
        columns: &[ScanColumn],
    ) -> Result<Vec<(Batch, u64)>> {
        let stride = row_counts.iter().sum::<u64>().div_ceil(SAMPLED_ROW_GROUP_COUNT as u64).max(1);
        let mut row_groups = self.list_row_groups(file_indexes, 0, columns)?;
        let (mut chosen, mut position) = (Vec::new(), stride / 2);
        while let Some(row_group) = row_groups.try_next().await? {
            position += row_group.rows.end - row_group.rows.start;
            if let weight @ 1.. = position - position % stride {
                position -= weight;
                chosen.push((row_group, weight));
            }
        }
        // If each row group is sorted by itself, their strata together span all values.
        let count = chosen.len() as u64;
        let samples = chosen.into_iter().zip(0..count).map(|((row_group, weight), index)| async move {
            let (start, length) = (row_group.rows.start, row_group.rows.end - row_group.rows.start);
            let stratum = start + length * index / count..start + (length * (index + 1)).div_ceil(count);
            let sample =
                sample_row_group(self.table.source.get_storage(), columns, &row_group, stratum).await;
            sample.map(|batch| batch.zip(Some(weight)))
        });
        let (mut samples, mut batches) = (FuturesUnordered::from_iter(samples), Vec::new());
        let build_timeout_error = || error!(Io, "no sample of the keys was read in {SILENCE_TIMEOUT:?}");
        while let Some(sample) =
            limit_running_time(SILENCE_TIMEOUT, samples.next()).await.ok_or_else(build_timeout_error)?
        {
            batches.extend(sample?);
        }
        Ok(batches)
    }

    /// Returns the scan of a fill: `columns`, and then each row's index in the fill's files and its position in that file.
    pub fn build_fill_scan(table_name: &str, columns: &[ScanColumn]) -> ScanSpec {
        let origin = [("file index", DataType::Int32), ("position", DataType::Int64)]
            .map(|(name, data_type)| ScanColumn { name: name.into(), data_type });
        ScanSpec { table_name: table_name.into(), ..ScanSpec::from_columns([columns, &origin].concat()) }
    }

    /// Lists the splits of [`Self::build_fill_scan`], which numbers the files from `first_index`.
    pub fn list_fill_splits(
        &self,
        file_indexes: &[usize],
        first_index: usize,
        columns: &[ScanColumn],
    ) -> BoxStream<'static, Result<Split>> {
        group_into_splits(
            stream::iter([self.list_row_groups(file_indexes, first_index, columns)]).try_flatten().boxed(),
        )
    }

    fn list_row_groups(
        &self,
        file_indexes: &[usize],
        first_index: usize,
        columns: &[ScanColumn],
    ) -> Result<BoxStream<'static, Result<RowGroup>>> {
        let selector = self.create_selector(columns)?;
        let footers = load_footers(self.table.source.get_storage(), self.iterate_files(file_indexes));
        let ranges = footers.enumerate().map(|(index, loaded)| {
            let (file, footer) = loaded?;
            let ranges = list_row_group_ranges(&footer);
            Result::<_>::Ok(stream::iter(
                ranges.map(move |range| Result::<_>::Ok((index, file.clone(), footer.clone(), range))),
            ))
        });
        let row_groups = ranges.try_flatten().map(move |loaded| {
            let (index, file, footer, indexes) = loaded?;
            let mut parts = Vec::new();
            for row_group in selector.select_row_groups_within(&file, &footer, indexes)? {
                let start = footer.row_groups[row_group.index].first_row_position as i64;
                for mut part in selector.describe_row_group(&file, &row_group) {
                    part.columns.push(ColumnSource::Constant(Scalar::Integer((first_index + index) as i128)));
                    part.columns.push(ColumnSource::Sequence { start, step: 1 });
                    parts.push(Ok(part));
                }
            }
            Result::<_>::Ok(stream::iter(parts))
        });
        Ok(row_groups.try_flatten().boxed())
    }

    fn iterate_files(&self, file_indexes: &[usize]) -> impl Iterator<Item = File> + Send + use<> {
        let (input, indexes) = (self.clone(), Vec::from(file_indexes).into_iter());
        let files = select_files(self.snapshot.get_groups().into(), indexes.clone());
        indexes.zip(files).map(move |(index, file)| input.get_stored_file(index, file))
    }

    fn create_selector(&self, columns: &[ScanColumn]) -> Result<Selector> {
        Selector::new(&ScanSpec::from_columns(columns.into()), None, self.snapshot.definition.clone())
    }
}
