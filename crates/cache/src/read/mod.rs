//! Reads ranges of buckets from the holdings of several segments.

mod cover;
mod cursor;
mod range;
mod snapshot_filter;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::SystemTime;

use arrow::datatypes::DataType;
use parking_lot::Mutex;
use plimsoll_memory::{Reservation, Revocable};
use plimsoll_operators::Context;
use plimsoll_operators::pipeline::SOURCE_SCRATCH_BYTES;
use plimsoll_page::format::MAX_PAGE_BYTES;
use plimsoll_page::{MAX_BATCH_BYTES, Mapping, OVERSIZE_ROW_COPIES, ValueRange};
use plimsoll_protocol::Result;
use plimsoll_protocol::cache::piece::{BucketSet, HoldingId};
use plimsoll_protocol::cache::plan::CacheCoverage;

use self::cover::{Cover, Projection, choose_covers};
pub use self::range::RangeReader;
use self::snapshot_filter::SnapshotFilter;
use crate::catalog::StoredHolding;
use crate::format::{MAX_STRIPE_BYTES, SYSTEM_COLUMN_COUNT, Section, Stripe, decode_index};
use crate::{PartitionCache, cache_error};

/// The part of a source's scratch for its cursors. The rest is for decoding and filtering one batch.
const CURSOR_SCRATCH_BYTES: usize = SOURCE_SCRATCH_BYTES - 2 * MAX_BATCH_BYTES;
/// The cursors may take this fraction of the pool beyond that.
const EXTRA_SCRATCH_DIVISOR: usize = 8;

pub struct ReadSpec {
    pub coverage: Arc<CacheCoverage>,
    /// The columns to emit, as indexes into [`CacheCoverage::columns`].
    pub columns: Vec<usize>,
    /// By emitted column.
    pub types: Vec<DataType>,
    /// All buckets that this worker owns.
    pub buckets: BucketSet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadCounters {
    /// The rows of the ranges read so far, including deleted ones and those of excluded files and pruned segments.
    pub stored_row_count: u64,
    pub read_bytes: u64,
}

struct SegmentCover {
    /// An index into [`CacheCoverage::segments`].
    segment: usize,
    cover: Cover,
    /// If so, it has one projection without columns, by which its rows are counted.
    is_pruned: bool,
}

struct Index {
    stripes: Vec<Stripe>,
    /// It is empty if the index is in scratch.
    reservation: Reservation,
}

/// Its holdings are not evicted while it lives, except for spilling.
pub struct CacheReader {
    cache: Arc<PartitionCache>,
    context: Arc<Context>,
    spec: ReadSpec,
    covers: Vec<SegmentCover>,
    /// By index in [`CacheCoverage::segments`].
    filters: Vec<SnapshotFilter>,
    max_row_bytes: usize,
    /// Those that are reserved.
    indexes: Mutex<BTreeMap<HoldingId, Arc<Index>>>,
    index_bytes: AtomicUsize,
    stored_row_count: AtomicU64,
    read_bytes: AtomicU64,
}

impl CacheReader {
    /// Fails unless the cache holds every piece of `spec`. It does no I/O.
    ///
    /// `may_match` gets the bounds of some rows by emitted column, for the types that are ordered as signed integers. If it
    /// returns false, those rows are only counted.
    pub fn new(
        cache: &Arc<PartitionCache>,
        context: &Arc<Context>,
        spec: ReadSpec,
        may_match: &dyn Fn(&[Option<ValueRange>]) -> bool,
    ) -> Result<Arc<Self>> {
        let columns = Vec::from_iter(spec.columns.iter().map(|&index| spec.coverage.columns[index]));
        let (mut covers, now) = (Vec::with_capacity(spec.coverage.segments.len()), SystemTime::now());
        let mut column_lists = Vec::new();
        for (segment, read) in spec.coverage.segments.iter().enumerate() {
            let holdings = cache.access_catalog(|catalog| catalog.list_holdings(read.segment));
            let segment_covers = choose_covers(&holdings, &columns, &spec.buckets).ok_or_else(|| {
                cache_error!(Changed, "a worker lacks pieces of segment {:?}", read.segment.0)
            })?;
            for mut cover in segment_covers {
                let holdings = cover.projections.iter().map(|projection| &projection.holding);
                cache.access_catalog(|catalog| holdings.for_each(|holding| catalog.record_use(holding, now)));
                let is_pruned = !may_match(&list_bounds(&cover, &spec.types));
                if is_pruned {
                    cover.projections.truncate(1);
                    cover.projections[0].columns = Arc::default();
                }
                // The plan's minimum reservation does not grow with the product of segments and columns.
                for Projection { columns, .. } in &mut cover.projections {
                    match column_lists.iter().find(|other| *other == columns) {
                        Some(other) => columns.clone_from(other),
                        None => column_lists.push(columns.clone()),
                    }
                }
                covers.push(SegmentCover { segment, cover, is_pruned });
            }
        }
        let max_row_bytes = covers.iter().map(|cover| bound_row_bytes(&cover.cover)).max().unwrap_or(0);
        let max_scratch_bytes = context.memory.get_pool_capacity_bytes() / EXTRA_SCRATCH_DIVISOR;
        if max_row_bytes > MAX_BATCH_BYTES.max(max_scratch_bytes / OVERSIZE_ROW_COPIES) {
            return Err(cache_error!(
                QuotaExceeded,
                "combining the pieces takes over {max_scratch_bytes} bytes"
            ));
        }
        let (indexes, index_bytes, stored_row_count, read_bytes) = Default::default();
        Ok(context.register_holder(Self {
            cache: cache.clone(),
            context: context.clone(),
            filters: spec.coverage.segments.iter().map(SnapshotFilter::new).collect(),
            spec,
            covers,
            max_row_bytes,
            indexes,
            index_bytes,
            stored_row_count,
            read_bytes,
        }))
    }

    /// Returns a source of the rows in `section` of those `buckets` that are in [`ReadSpec::buckets`]. It does no I/O.
    pub fn open_range(self: &Arc<Self>, buckets: &BucketSet, section: Section) -> Arc<RangeReader> {
        self.context.register_holder(RangeReader::new(self.clone(), buckets.clone(), section))
    }

    /// Returns what each of its ranges does as a [`plimsoll_operators::pipeline::Source`].
    pub fn get_max_row_bytes(&self) -> usize {
        self.max_row_bytes
    }

    pub fn get_counters(&self) -> ReadCounters {
        ReadCounters {
            stored_row_count: self.stored_row_count.load(Relaxed),
            read_bytes: self.read_bytes.load(Relaxed),
        }
    }

    fn load_index(&self, holding: &StoredHolding) -> Result<Arc<Index>> {
        if let Some(index) = self.indexes.lock().get(&holding.id) {
            return Ok(index.clone());
        }
        let (file, range, bytes) = (&holding.file, &holding.header.index, holding.header.index_bytes);
        self.read_bytes.fetch_add(range.end - range.start, Relaxed);
        let stripes =
            file.read_range(range).and_then(|buffer| decode_index(file.get_record(&buffer, range)?));
        let stripes = stripes.inspect_err(|error| self.cache.record_read_error(holding, error))?;
        let mut reservation = self.context.reservation.create_sibling();
        let is_reserved = reservation.try_grow(bytes);
        let (index, mut indexes) = (Arc::new(Index { stripes, reservation }), self.indexes.lock());
        if is_reserved && indexes.insert(holding.id, index.clone()).is_none() {
            self.index_bytes.fetch_add(bytes, Relaxed);
        }
        Ok(index)
    }
}

impl Revocable for CacheReader {
    fn get_revocable_bytes(&self) -> usize {
        self.index_bytes.load(Relaxed)
    }

    fn revoke(&self, _: usize) {
        let mut indexes = self.indexes.lock();
        indexes.clear();
        self.index_bytes.store(0, Relaxed);
    }
}

fn list_bounds(cover: &Cover, types: &[DataType]) -> Vec<Option<ValueRange>> {
    let mut bounds = vec![None; types.len()];
    for Projection { holding, columns } in &cover.projections {
        for &(column, index) in columns.iter() {
            if Mapping::is_linear_type(&types[index]) {
                bounds[index] = Some(holding.header.summaries[column].get_range());
            }
        }
    }
    bounds
}

/// Returns a bound on the size of a row. It is raised until the scratch for copies of such a row also holds the cursors.
fn bound_row_bytes(cover: &Cover) -> usize {
    let (mut row_bytes, mut scratch_bytes) = (0, 0);
    for Projection { holding, columns } in &cover.projections {
        let header = &holding.header;
        let system_columns = header.columns.len()..header.columns.len() + SYSTEM_COLUMN_COUNT;
        let columns = columns.iter().map(|&(column, _)| column).chain(system_columns);
        let column_bytes: usize = columns.map(|column| header.summaries[column].scratch_bytes).sum();
        row_bytes += header.max_row_bytes;
        scratch_bytes += header.index_bytes + column_bytes.min(MAX_STRIPE_BYTES + MAX_BATCH_BYTES);
    }
    let extra_bytes = scratch_bytes.checked_sub(CURSOR_SCRATCH_BYTES);
    row_bytes + extra_bytes.map_or(0, |bytes| MAX_PAGE_BYTES + bytes / OVERSIZE_ROW_COPIES)
}
