//! One candidate scan of a plan: which segments it would read, and what they still lack.

use std::collections::BTreeSet;
use std::sync::Arc;

use plimsoll_protocol::bucket_map::{BUCKET_COUNT, HASH_VERSION};
use plimsoll_protocol::cache::piece::{ColumnId, Digest, Layout};
use plimsoll_protocol::cache::plan::{CacheCandidate, CacheCosts, CacheCoverage, RowAddress, SegmentRead};
use plimsoll_protocol::execution::QueryId;
use plimsoll_table::CacheInput;

use super::PartitionCache;
use super::coverage::{FileIndexes, Offer, Overlap, Selection, select_segments};
use super::directory::HeldBuckets;
use super::policy::Demand;
use crate::cluster::Shared;
use crate::scheduler::Ownership;

pub struct Scan {
    pub candidate: CacheCandidate,
    pub input: CacheInput,
    pub layout: Layout,
    /// By index in the candidate's columns.
    pub columns: Vec<ColumnId>,
    pub files: Vec<Digest>,
    file_indexes: FileIndexes,
    pub demand: Demand,
    /// Whether the scan is estimated to skip at most a tenth of its table.
    pub reads_whole_table: bool,
}

/// How far one segment is from serving one scan.
pub struct Readiness {
    pub held: Arc<HeldBuckets>,
    /// The share of the buckets that lack one of the scan's columns.
    pub missing_fraction: f64,
    /// The pending fills that add some of those columns, and the columns that none adds.
    pub fill_ids: Vec<QueryId>,
    pub unrequested_columns: BTreeSet<ColumnId>,
}

impl Scan {
    /// Returns `None` if the scan has one file twice.
    pub fn new(candidate: CacheCandidate, input: CacheInput, table_row_count: f64) -> Option<Self> {
        let columns =
            Vec::from_iter(candidate.scan.columns.iter().map(|column| input.compute_column_id(column)));
        let keys =
            candidate.keys.iter().map(|key| ColumnId(Digest::from_value(&(columns[key.column], &key.value))));
        let layout = Layout {
            hash_version: HASH_VERSION,
            table_url: input.get_table_url().into(),
            keys: keys.collect(),
        };
        let files = input.compute_file_digests();
        let file_indexes = FileIndexes::from_iter(files.iter().copied().zip(0..));
        let demand = (file_indexes.len() == files.len()).then(|| Demand::new(&layout, &columns, &files))?;
        let reads_whole_table = candidate.scanned_row_count as f64 >= 0.9 * table_row_count;
        Some(Self { candidate, input, layout, columns, files, file_indexes, demand, reads_whole_table })
    }

    pub fn select_segments(&self, shared: &Shared, ownership: &Arc<Ownership>) -> Selection<Readiness> {
        let segments = shared.update_state(|state, _| state.cache.directory.list_segments(&self.layout));
        let overlaps = Vec::from_iter(
            segments
                .into_iter()
                .filter_map(|segment| Overlap::find_common_files(segment, &self.file_indexes)),
        );
        let offers = shared.update_state(|state, _| {
            overlaps
                .into_iter()
                .map(|overlap| self.build_offer(&mut state.cache, overlap, ownership))
                .collect()
        });
        select_segments(self.files.len(), offers)
    }

    fn build_offer(
        &self,
        cache: &mut PartitionCache,
        overlap: Overlap,
        ownership: &Arc<Ownership>,
    ) -> Offer<Readiness> {
        let held = cache.directory.get_held_buckets(overlap.segment.id, ownership);
        let mut columns = BTreeSet::from_iter(
            self.columns.iter().copied().filter(|column| !held.is_column_complete(column)),
        );
        let (is_complete, missing_fraction) = (
            columns.is_empty(),
            held.find_missing_buckets(&columns).count_buckets() as f64 / BUCKET_COUNT as f64,
        );
        let fills = cache.fills.iter().filter(|(_, fill)| fill.find_source(overlap.segment.id).is_some());
        let useful = fills.clone().filter(|(_, fill)| {
            columns.extract_if(.., |column| fill.columns.contains_key(column)).count() > 0
        });
        let fill_ids = useful.map(|(fill_id, _)| *fill_id).collect();
        let refill_cost = overlap.segment.row_count as f64 * self.compute_row_cost(missing_fraction)
            / self.compute_row_cost(1.0);
        let fill_cost = if columns.is_empty() || fills.count() > 0 {
            refill_cost * columns.len() as f64 / self.columns.len() as f64
        } else if overlap.is_whole_segment() {
            refill_cost.min(overlap.segment.row_count as f64)
        } else {
            f64::INFINITY
        };
        Offer {
            overlap,
            fill_cost,
            is_complete,
            state: Readiness { held, missing_fraction, fill_ids, unrequested_columns: columns },
        }
    }

    /// Returns the cost of one row in a fill of `bucket_fraction` of the buckets.
    pub fn compute_row_cost(&self, bucket_fraction: f64) -> f64 {
        let CacheCosts { scan_row_cost, store_row_cost, .. } = self.candidate.costs;
        scan_row_cost + store_row_cost * bucket_fraction
    }

    fn build_read(&self, overlap: &Overlap) -> SegmentRead {
        let mut read = overlap.build_read();
        for (index, positions) in self.input.iterate_filtered_rows() {
            if let Some(file_index) = overlap.segment.find_file_index(&self.files[index]) {
                read.deleted_rows.extend(positions.map(|position| RowAddress::new(file_index, position)));
            }
        }
        read.deleted_rows.sort_unstable();
        read
    }

    /// Returns `None` unless the workers hold every row.
    pub fn build_coverage(&self, selection: &Selection<Readiness>) -> Option<CacheCoverage> {
        (selection.uncovered_indexes.is_empty() && selection.chosen.iter().all(|offer| offer.is_complete))
            .then(|| {
                let segments = selection.chosen.iter().map(|offer| self.build_read(&offer.overlap));
                CacheCoverage { columns: self.columns.clone(), segments: segments.collect() }
            })
    }
}

/// Returns the CPU nanoseconds that one run of `candidate` saves if the cache has just its rows.
pub fn compute_saving(candidate: &CacheCandidate) -> f64 {
    (candidate.costs.cold_cost - candidate.costs.read_row_cost * candidate.scanned_row_count as f64).max(0.0)
}
