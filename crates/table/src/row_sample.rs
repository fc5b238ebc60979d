//! Samples of a scan's rows, from which the planner estimates selectivities and distinct counts.
//!
//! A sample comes from the first rows of a few row groups. The row positions depend only on the row group's size,
//! so each column chunk is read and cached by itself, and any set of them forms rows.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::{concat, take};
use arrow::datatypes::DataType;
use futures::future::try_join_all;
use plimsoll_expr::get_scalar;
use plimsoll_page::{Batch, mix};
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::scan::{RowGroup, ScanColumn, ScanSpec, Split};
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use tokio::sync::Semaphore;

use crate::MetadataStorage;
use plimsoll_scan::prune::compare_scalars;
use plimsoll_scan::{ScanOutcome, Scanner, SplitProgress, TableStorage};

pub const SAMPLED_ROW_GROUP_COUNT: usize = 4;
const MAX_DECODED_ROWS: u64 = 128 << 10;
const MAX_KEPT_ROWS: u64 = 4 << 10;
const MAX_CHUNK_SAMPLE_BYTES: usize = 768 << 10;
const CACHE_BYTES: u64 = 32 << 20;
const MAX_CONCURRENT_READS: usize = 8;
const SCRATCH_BYTES: usize = 12 << 20;
/// After this time a statement is planned without the missing columns, whose reads continue for later statements.
const SAMPLING_TIMEOUT: Duration = Duration::from_secs(2);

struct ChunkSample {
    /// In a random order, so that each prefix is a sample too.
    values: ArrayRef,
    /// The minimum and maximum of each quarter of the rows, in file order.
    quarter_bounds: Vec<(Scalar, Scalar)>,
}

impl ChunkSample {
    /// Whether the quarters ascend or descend, as they also do if all values are equal or NULL.
    fn is_sorted(&self) -> bool {
        let is_before = |(_, max): &&(Scalar, Scalar), (min, _): &&(Scalar, Scalar)| {
            compare_scalars(max, min).is_some_and(|ordering| ordering.is_le())
        };
        let bounds = self.quarter_bounds.iter();
        bounds.clone().is_sorted_by(is_before) || bounds.rev().is_sorted_by(is_before)
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct ChunkKey {
    url: Arc<str>,
    version: Arc<str>,
    column_name: String,
    data_type: DataType,
    /// `None` for a constant column.
    offset: Option<u64>,
    rows: Range<u64>,
}

#[derive(Clone)]
struct SampleWeighter;

impl quick_cache::Weighter<ChunkKey, Option<Arc<ChunkSample>>> for SampleWeighter {
    fn weight(&self, key: &ChunkKey, sample: &Option<Arc<ChunkSample>>) -> u64 {
        const ENTRY_BYTES: usize = 1 << 10;
        let value_bytes = sample.as_ref().map_or(0, |sample| sample.values.get_array_memory_size());
        (ENTRY_BYTES + key.url.len() + value_bytes) as u64
    }
}

/// The samples of recently used column chunks, shared by all queries. A chunk that cannot be sampled has `None`.
pub struct SampleCache {
    samples: quick_cache::sync::Cache<ChunkKey, Option<Arc<ChunkSample>>, SampleWeighter>,
    reads: Arc<Semaphore>,
}

impl Default for SampleCache {
    fn default() -> Self {
        // The small item count gives few shards, each of which holds the largest sample.
        let samples = quick_cache::sync::Cache::with_weighter(128, CACHE_BYTES, SampleWeighter);
        Self { samples, reads: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)) }
    }
}

/// Returns the sampled values of column `index` of `row_groups`. Returns `None` if they cannot be read, or if the
/// column's values depend on the position in the table, whose `row_count` rows were not all decoded.
pub async fn sample_column(
    storage: &MetadataStorage,
    column: &ScanColumn,
    index: usize,
    row_groups: &[RowGroup],
    row_count: u64,
) -> Option<ArrayRef> {
    let decoded_counts = row_groups.iter().map(|row_group| row_group.rows.end.min(MAX_DECODED_ROWS));
    let loads = row_groups.iter().zip(decoded_counts.clone()).map(|(row_group, decoded_count)| {
        let columns = vec![row_group.columns[index].clone()];
        let row_group = RowGroup {
            rows: 0..decoded_count,
            columns,
            conjuncts: vec![],
            deleted_rows: None,
            ..row_group.clone()
        };
        load_chunk_sample(storage.clone(), column.clone(), row_group)
    });
    let samples = tokio::time::timeout(SAMPLING_TIMEOUT, try_join_all(loads)).await.ok()?.ok()?;
    let samples: Vec<_> = samples.into_iter().collect::<Option<_>>()?;
    let bounds = samples.iter().flat_map(|sample| &sample.quarter_bounds);
    let is_clustered = bounds.clone().any(|(min, _)| {
        bounds.clone().any(|(_, max)| compare_scalars(min, max).is_some_and(|ordering| ordering.is_gt()))
    });
    if is_clustered && decoded_counts.clone().sum::<u64>() < row_count {
        return None;
    }
    let max_count = decoded_counts.clone().max()?.max(MAX_KEPT_ROWS);
    let slices = Vec::from_iter(samples.iter().zip(decoded_counts).map(|(sample, decoded_count)| {
        sample.values.slice(0, (decoded_count * MAX_KEPT_ROWS / max_count) as usize)
    }));
    concat(&Vec::from_iter(slices.iter().map(AsRef::as_ref))).ok()
}

/// Returns a sample of `row_group`, whose first columns are `columns`, if it can be decoded. Its first rows stand for
/// all, unless they look sorted. The sample is then of `stratum`, a non-empty range of its rows.
pub async fn sample_row_group(
    storage: &MetadataStorage,
    columns: &[ScanColumn],
    row_group: &RowGroup,
    stratum: Range<u64>,
) -> Result<Option<Batch>> {
    let load_samples = |rows: Range<u64>| async move {
        let loads = columns.iter().zip(&row_group.columns).map(|(column, source)| {
            let chunk = RowGroup {
                rows: rows.clone(),
                columns: vec![source.clone()],
                deleted_rows: None,
                ..row_group.clone()
            };
            load_chunk_sample(storage.clone(), column.clone(), chunk)
        });
        try_join_all(loads).await.map(Option::<Vec<_>>::from_iter)
    };
    let first_rows = row_group.rows.start..row_group.rows.end.min(row_group.rows.start + 4 * MAX_KEPT_ROWS);
    let Some(mut samples) = load_samples(first_rows.clone()).await? else { return Ok(None) };
    if first_rows != row_group.rows && samples.iter().any(|sample| sample.is_sorted()) {
        samples = load_samples(stratum).await?.unwrap_or(samples);
    }
    let columns = Vec::from_iter(samples.iter().map(|sample| sample.values.clone()));
    Ok(samples.first().map(|sample| Batch { row_count: sample.values.len(), columns }))
}

/// Fails only if the storage does.
async fn load_chunk_sample(
    storage: MetadataStorage,
    column: ScanColumn,
    row_group: RowGroup,
) -> Result<Option<Arc<ChunkSample>>> {
    let cache = &storage.caches.samples;
    let key = ChunkKey {
        url: row_group.url.clone(),
        version: row_group.version.clone(),
        column_name: column.name.clone(),
        data_type: column.data_type.clone(),
        offset: row_group.list_chunks().next().map(|chunk| chunk.byte_range.start),
        rows: row_group.rows.clone(),
    };
    if let Some(sample) = cache.samples.get(&key) {
        return Ok(sample);
    }
    // The thread holds the permit, so storage that hangs blocks a bounded number of threads.
    let permit = cache.reads.clone().acquire_owned().await;
    let reading = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        storage.caches.samples.samples.get_or_insert_with(&key, || {
            match read_chunk_sample(&storage, column, row_group) {
                Err(error) if matches!(error.kind, ErrorKind::Io | ErrorKind::PermissionDenied) => Err(error),
                outcome => Ok(outcome.ok().map(Arc::new)),
            }
        })
    });
    reading.await.map_err(|source| error!(Internal, "cannot sample a row group: {source}"))?
}

/// `row_group` has only `column`.
fn read_chunk_sample(storage: &TableStorage, column: ScanColumn, row_group: RowGroup) -> Result<ChunkSample> {
    let decoded_count = row_group.rows.end - row_group.rows.start;
    let kept_count = decoded_count.min(MAX_KEPT_ROWS);
    // One random row of each stratum, since a fixed stride can coincide with a period of the values.
    let get_stratum_start = |index: u64| index * decoded_count / kept_count;
    let choose_row = |index: u64| {
        get_stratum_start(index) + mix(index) % (get_stratum_start(index + 1) - get_stratum_start(index))
    };
    let mut rows = (0..kept_count).map(choose_row).peekable();
    let (mut batches, mut end_row, mut kept_bytes) = (Vec::new(), 0, 0);
    let mut keep_rows = |batch: Batch| {
        let start_row = end_row;
        end_row += batch.row_count as u64;
        let indexes = std::iter::from_fn(|| rows.next_if(|&row| row < end_row));
        let batch = batch.take_rows(&Vec::from_iter(indexes.map(|row| (row - start_row) as u32)))?;
        kept_bytes += batch.get_decoded_bytes();
        if kept_bytes > MAX_CHUNK_SAMPLE_BYTES {
            bail!(LimitExceeded, "the sample exceeds {MAX_CHUNK_SAMPLE_BYTES} bytes");
        }
        batches.push(batch.compact());
        Ok(())
    };
    let spec = ScanSpec::from_columns(vec![column]);
    let (scanner, split) =
        (Scanner::new(&spec, storage.clone())?, Split { position: 0, row_groups: vec![row_group] });
    let outcome = scanner.read_split(&split, &mut SplitProgress::default(), SCRATCH_BYTES, &mut keep_rows)?;
    if outcome != ScanOutcome::Finished {
        return Err(error!(LimitExceeded, "decoding needs more than {SCRATCH_BYTES} bytes"));
    }
    let values = Batch::concatenate(&batches)?.compact().columns.swap_remove(0);
    let mut order = Vec::from_iter(0..values.len() as u32);
    let quarters = order.chunks(order.len().div_ceil(4));
    let quarter_bounds = quarters.filter_map(|rows| find_bounds(&values, rows)).collect();
    order.sort_unstable_by_key(|&row| mix(row.into()));
    Ok(ChunkSample { values: take(&values, &UInt32Array::from(order), None)?, quarter_bounds })
}

/// Returns `None` for so few values that their range could miss another by chance.
fn find_bounds(values: &dyn Array, rows: &[u32]) -> Option<(Scalar, Scalar)> {
    const MIN_VALUE_COUNT: usize = 16;
    const VISITED_ROW_COUNT: usize = 64;
    let rows = rows.iter().step_by(rows.len().div_ceil(VISITED_ROW_COUNT));
    let mut scalars = Vec::from_iter(rows.map(|&row| get_scalar(values, row as usize)));
    scalars.retain(|value| compare_scalars(value, value).is_some());
    scalars.sort_by(|left, right| compare_scalars(left, right).expect("the values have one ordered type"));
    let (min, max) = (scalars.first()?, scalars.last()?);
    (scalars.len() >= MIN_VALUE_COUNT || values.len() < 4 * MIN_VALUE_COUNT)
        .then(|| (min.clone(), max.clone()))
}
