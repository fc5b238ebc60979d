//! The rows of a file that a table no longer has, by their position in the file.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use plimsoll_page::Batch;
use plimsoll_protocol::scan::{DeletedRows, ScanColumn, ScanSpec, Split};
use plimsoll_protocol::{Result, bail, error};
use plimsoll_scan::{ScanOutcome, Scanner, SplitProgress};
use plimsoll_storage::deletion_vector::{decode_frame, decode_vector};
use plimsoll_storage::name_file;
use roaring::{RoaringBitmap, RoaringTreemap};
use tokio::sync::Semaphore;

use crate::MetadataStorage;
use crate::column::{FieldId, TableColumn, TableDefinition};
use crate::file::{File, Origin};
use crate::selector::Selector;

/// The length before a stored vector, and the checksum after it.
pub const VECTOR_FRAME_BYTES: u64 = 8;
const MAX_VECTOR_BYTES: u64 = 64 << 20;
const CACHE_BYTES: u64 = 256 << 20;
const MAX_CONCURRENT_SCANS: usize = 8;
const MAX_SCRATCH_BYTES: usize = 256 << 20;

/// An immutable set of deleted rows. Equal values delete equal rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Deletion {
    /// A range of a file that has one [frame](plimsoll_storage::deletion_vector).
    Vector {
        url: Arc<str>,
        byte_range: Range<u64>,
    },
    InlineVector(Arc<[u8]>),
    /// The column `pos` of a Parquet file, in the rows whose `file_path` is `data_path`.
    Positions {
        url: Arc<str>,
        bytes: u64,
        data_path: Arc<str>,
    },
}

/// By data path, which is empty for a vector.
type PositionsByPath = HashMap<String, Arc<RoaringTreemap>>;
/// A URL and an offset.
type CacheKey = (Arc<str>, u64);

#[derive(Clone)]
struct PositionWeighter;

impl quick_cache::Weighter<CacheKey, Arc<PositionsByPath>> for PositionWeighter {
    fn weight(&self, (url, _): &CacheKey, positions: &Arc<PositionsByPath>) -> u64 {
        const ENTRY_BYTES: usize = 512;
        let sizes = positions.iter().map(|(path, rows)| ENTRY_BYTES + path.len() + rows.serialized_size());
        (ENTRY_BYTES + url.len() + sizes.sum::<usize>()) as u64
    }
}

/// The recently used vectors and position files, shared by all queries.
pub(crate) struct DeletionCache {
    positions: quick_cache::sync::Cache<CacheKey, Arc<PositionsByPath>, PositionWeighter>,
    scans: Arc<Semaphore>,
}

impl Default for DeletionCache {
    fn default() -> Self {
        // The small item count gives few shards, each of which holds the largest vector.
        let positions = quick_cache::sync::Cache::with_weighter(64, CACHE_BYTES, PositionWeighter);
        Self { positions, scans: Arc::new(Semaphore::new(MAX_CONCURRENT_SCANS)) }
    }
}

/// Returns the union of `deletions`, which belong to a file of `origin`.
pub(crate) async fn load_deleted_rows(
    storage: &MetadataStorage,
    deletions: &[Deletion],
    origin: Origin,
) -> Result<Arc<RoaringTreemap>> {
    let mut union = Arc::new(RoaringTreemap::new());
    for deletion in deletions {
        let rows = deletion.load_rows(storage, origin).await?;
        match union.is_empty() {
            true => union = rows,
            false => *Arc::make_mut(&mut union) |= &*rows,
        }
    }
    Ok(union)
}

impl Deletion {
    /// Returns the size of its vector, or of the whole file that has its positions.
    pub(crate) fn get_stored_bytes(&self) -> u64 {
        match self {
            Self::Vector { byte_range, .. } => byte_range.end.saturating_sub(byte_range.start),
            Self::InlineVector(bytes) => bytes.len() as u64,
            Self::Positions { bytes, .. } => *bytes,
        }
    }

    async fn load_rows(&self, storage: &MetadataStorage, origin: Origin) -> Result<Arc<RoaringTreemap>> {
        let (cache, failures) = (&storage.caches.deletions.positions, &storage.caches.failures);
        let (positions, data_path) = match self {
            Self::InlineVector(bytes) => return decode_vector(bytes).map(Arc::new),
            Self::Vector { url, byte_range } => {
                let reading = async {
                    let rows = read_vector(storage, url, origin, byte_range.clone()).await;
                    let rows = rows.map_err(|error| name_file(url, error))?;
                    Result::<_>::Ok(Arc::new([(String::new(), Arc::new(rows))].into()))
                };
                let reading = failures.share_failure(url, reading);
                (cache.get_or_insert_async(&(url.clone(), byte_range.start), reading).await?, "")
            }
            Self::Positions { url, bytes, data_path } => {
                let reading =
                    failures.share_failure(url, read_positions(storage, File::from_log(url.clone(), *bytes)));
                (cache.get_or_insert_async(&(url.clone(), 0), reading).await?, &**data_path)
            }
        };
        Ok(positions.get(data_path).cloned().unwrap_or_default())
    }
}

async fn read_vector(
    storage: &MetadataStorage,
    url: &str,
    origin: Origin,
    byte_range: Range<u64>,
) -> Result<RoaringTreemap> {
    let file = match origin {
        Origin::Managed { .. } => File::find_file(storage, url).await?,
        _ => File::find_logged_file(storage, url).await?,
    };
    if byte_range.is_empty() || byte_range.end > file.bytes {
        bail!(DataCorrupted, "the file has no deletion vector at bytes {byte_range:?}");
    }
    if byte_range.end - byte_range.start > MAX_VECTOR_BYTES {
        bail!(LimitExceeded, "a deletion vector exceeds the limit of {MAX_VECTOR_BYTES} bytes");
    }
    decode_frame(&file.read_range_with_timeout(storage, byte_range).await?)
}

async fn read_positions(storage: &MetadataStorage, file: File) -> Result<Arc<PositionsByPath>> {
    let columns = [("file_path", DataType::Utf8View), ("pos", DataType::Int64)]
        .map(|(name, data_type)| TableColumn::new(FieldId::ExactName(name.into()), name, data_type));
    let spec = ScanSpec::from_columns(
        columns.clone().map(|TableColumn { name, data_type, .. }| ScanColumn { name, data_type }).into(),
    );
    let selector = Selector::new(&spec, None, TableDefinition::new(&file.url, columns.into()).into())?;
    let footer = file.load_footer(storage).await?;
    let selected = selector.select_row_groups(&file, &footer)?;
    let row_groups = selected.iter().flat_map(|row_group| selector.describe_row_group(&file, row_group));
    let split = Split { row_groups: row_groups.collect(), ..Split::default() };
    let scanner = Scanner::new(&spec, (**storage).clone())?;
    // The thread holds the permit, so storage that hangs blocks a bounded number of threads.
    let permit = storage.caches.deletions.scans.clone().acquire_owned().await;
    let scanning = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        scan_positions(&scanner, &split)
    });
    scanning.await.map_err(|source| error!(Internal, "{source}"))?.map(Arc::new)
}

fn scan_positions(scanner: &Scanner, split: &Split) -> Result<PositionsByPath> {
    let mut positions = PositionsByPath::new();
    let mut add_batch = |batch: Batch| {
        let (paths, rows) =
            (cast(&batch.columns[0], &DataType::Utf8View)?, cast(&batch.columns[1], &DataType::Int64)?);
        let pairs = Vec::from_iter(paths.as_string_view().iter().zip(rows.as_primitive::<Int64Type>()));
        for pairs in pairs.chunk_by(|left, right| left.0 == right.0) {
            let rows = Arc::make_mut(positions.entry(pairs[0].0.unwrap_or_default().into()).or_default());
            for pair in pairs {
                let &(Some(_), Some(row @ 0..)) = pair else {
                    bail!(DataCorrupted, "{} has an invalid file_path or pos", split.row_groups[0].url)
                };
                rows.insert(row as u64);
            }
        }
        Ok(())
    };
    let (mut progress, mut scratch_bytes) = (SplitProgress::default(), scanner.estimate_scratch_bytes(split));
    while let ScanOutcome::NeedsScratch(bytes) =
        scanner.read_split(split, &mut progress, scratch_bytes, &mut add_batch)?
    {
        if bytes > MAX_SCRATCH_BYTES {
            bail!(LimitExceeded, "decoding {} needs over {MAX_SCRATCH_BYTES} bytes", split.row_groups[0].url);
        }
        scratch_bytes = bytes;
    }
    Ok(positions)
}

pub(crate) fn count_deleted_rows(deleted_rows: &RoaringTreemap, positions: Range<u64>) -> u64 {
    let count_before = |position: u64| position.checked_sub(1).map_or(0, |last| deleted_rows.rank(last));
    count_before(positions.end) - count_before(positions.start)
}

/// Returns the deleted ones among `rows` of the row group that starts at `first_row_position`. Every deleted
/// position is below 2^32.
pub(crate) fn encode_deleted_rows(
    deleted_rows: &RoaringTreemap,
    first_row_position: u64,
    rows: Range<u64>,
) -> Option<DeletedRows> {
    let (_, all_rows) = deleted_rows.bitmaps().next()?;
    let start = u32::try_from(first_row_position + rows.start).ok()?;
    let mut bitmap = RoaringBitmap::new();
    bitmap.insert_range(start..=u32::try_from(first_row_position + rows.end - 1).unwrap_or(u32::MAX));
    bitmap = all_rows & &bitmap;
    bitmap.optimize();
    let mut bytes = Vec::with_capacity(bitmap.serialized_size());
    bitmap.serialize_into(&mut bytes).expect("a vector accepts every write");
    (!bitmap.is_empty()).then(|| DeletedRows { first_row_position, bitmap: bytes.into() })
}
