//! Chooses the segments from which a scan takes each of its files exactly once. It is a pure function.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use plimsoll_protocol::cache::piece::{Digest, MAX_SEGMENT_FILE_COUNT, SegmentId, SegmentManifest};
use plimsoll_protocol::cache::plan::SegmentRead;

/// This many small segments whose sizes are within this factor are merged into one.
const COMPACTION_FACTOR: u64 = 8;

/// The index of each file in a scan or a segment.
pub type FileIndexes = HashMap<Digest, u32>;

pub struct Segment {
    pub id: SegmentId,
    pub manifest: SegmentManifest,
    pub row_count: u64,
    file_indexes: FileIndexes,
}

impl Segment {
    pub fn new(manifest: SegmentManifest) -> Self {
        Self {
            id: manifest.encode_manifest().compute_segment_id(),
            row_count: manifest.files.iter().map(|file| file.row_count).sum(),
            file_indexes: manifest.files.iter().map(|file| file.digest).zip(0..).collect(),
            manifest,
        }
    }

    pub fn find_file_index(&self, digest: &Digest) -> Option<u32> {
        self.file_indexes.get(digest).copied()
    }

    /// Returns the read of all its files.
    pub fn build_read(&self) -> SegmentRead {
        let hot_keys = self.manifest.hot_keys.clone();
        SegmentRead {
            segment: self.id,
            row_count: self.row_count,
            excluded_files: Vec::new(),
            deleted_rows: Vec::new(),
            hot_keys,
        }
    }
}

/// Files that both a segment and a scan have.
pub struct Overlap {
    pub segment: Arc<Segment>,
    /// The index of each in the segment and in the scan, in the segment's order.
    files: Vec<(u32, u32)>,
}

impl Overlap {
    /// It takes one step for each file of the segment or of the scan, whichever has fewer.
    pub fn find_common_files(segment: Arc<Segment>, scan_files: &FileIndexes) -> Option<Self> {
        let smaller = std::cmp::min_by_key(&segment.file_indexes, scan_files, |files| files.len());
        let find_indexes = |digest| Some((*segment.file_indexes.get(digest)?, *scan_files.get(digest)?));
        let mut files = Vec::from_iter(smaller.keys().filter_map(find_indexes));
        files.sort_unstable();
        (!files.is_empty()).then_some(Self { segment, files })
    }

    pub fn count_rows(&self) -> u64 {
        self.files.iter().map(|&(index, _)| self.segment.manifest.files[index as usize].row_count).sum()
    }

    pub fn iterate_scan_indexes(&self) -> impl Iterator<Item = usize> {
        self.files.iter().map(|&(_, index)| index as usize)
    }

    /// Whether the scan has all the segment's files in the same order, so that it can fill the segment.
    pub fn is_whole_segment(&self) -> bool {
        self.files.len() == self.segment.manifest.files.len() && self.iterate_scan_indexes().is_sorted()
    }

    pub fn build_read(&self) -> SegmentRead {
        let manifest = &self.segment.manifest;
        let mut included = self.files.iter().map(|&(index, _)| index as usize).peekable();
        let mut excluded_files = Vec::new();
        for index in (0..manifest.files.len()).filter(|index| included.next_if_eq(index).is_none()) {
            excluded_files.resize(index / 64 + 1, 0);
            excluded_files[index / 64] |= 1 << (index % 64);
        }
        SegmentRead { excluded_files, ..self.segment.build_read() }
    }
}

/// A segment that a scan could use.
pub struct Offer<State> {
    pub overlap: Overlap,
    /// The cost of the fills that it would still need, in units of one row of a new segment.
    pub fill_cost: f64,
    /// Whether the workers hold all that the scan needs of it now.
    pub is_complete: bool,
    pub state: State,
}

pub struct Selection<State> {
    /// In scan order. No file is in two of them.
    pub chosen: Vec<Offer<State>>,
    pub rejected: Vec<Offer<State>>,
    /// The scan's other files, in ascending order.
    pub uncovered_indexes: Vec<usize>,
}

/// Prefers complete segments, then those that are cheap to complete, and then large ones. All coordinators use this
/// order, so none deletes a segment that another prefers.
pub fn select_segments<State>(file_count: usize, mut offers: Vec<Offer<State>>) -> Selection<State> {
    offers.sort_by_cached_key(|Offer { overlap, fill_cost, is_complete, .. }| {
        let row_count = overlap.count_rows();
        let row_cost = (fill_cost / row_count.max(1) as f64) as f32;
        (!is_complete, row_cost.to_bits(), Reverse(row_count), overlap.segment.row_count, overlap.segment.id)
    });
    let (mut is_covered, mut chosen, mut rejected) = (vec![false; file_count], Vec::new(), Vec::new());
    for offer in offers {
        let files = offer.overlap.files.iter().copied().filter(|&(_, index)| !is_covered[index as usize]);
        let overlap = Overlap { segment: offer.overlap.segment.clone(), files: files.collect() };
        if overlap.files.is_empty() || offer.fill_cost > overlap.count_rows() as f64 {
            rejected.push(offer);
        } else {
            overlap.iterate_scan_indexes().for_each(|index| is_covered[index] = true);
            chosen.push(Offer { overlap, ..offer });
        }
    }
    chosen.sort_by_key(|offer| offer.overlap.files[0].1);
    Selection {
        chosen,
        rejected,
        uncovered_indexes: (0..file_count).filter(|&index| !is_covered[index]).collect(),
    }
}

/// Divides consecutive files with `row_counts` into segments of about equal size, and of about `target_row_count` at most.
pub fn divide_files(row_counts: &[u64], target_row_count: u64) -> Vec<Range<usize>> {
    let total_count: u64 = row_counts.iter().sum();
    let segment_row_count = total_count.div_ceil(total_count.div_ceil(target_row_count).max(1)).max(1);
    let (mut ranges, mut row_count) = (Vec::<Range<usize>>::new(), 0);
    for (index, &file_row_count) in row_counts.iter().enumerate() {
        let has_room = row_count < segment_row_count || file_row_count == 0;
        match ranges.last_mut().filter(|range| has_room && range.len() < MAX_SEGMENT_FILE_COUNT) {
            Some(range) => range.end += 1,
            None => {
                ranges.push(index..index + 1);
                row_count = 0;
            }
        }
        row_count += file_row_count;
    }
    ranges
}

/// Returns the scan's indexes of the files that should be filled again as one segment, in ascending order. A row is
/// shuffled again only if its segment then grows [`COMPACTION_FACTOR`] times, or has lost half of its rows. Only a scan that
/// `reads_whole_table` shows such a loss.
pub fn choose_compaction<'a>(
    overlaps: impl Iterator<Item = &'a Overlap>,
    target_row_count: u64,
    reads_whole_table: bool,
) -> Vec<usize> {
    let (mut tiers, mut sparse) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for overlap in overlaps {
        let row_count = overlap.count_rows().max(1);
        if reads_whole_table && 2 * row_count < overlap.segment.row_count {
            sparse.push(overlap);
        } else if row_count < target_row_count / 4 && overlap.files.len() < MAX_SEGMENT_FILE_COUNT / 4 {
            tiers.entry(row_count.ilog(COMPACTION_FACTOR)).or_default().push(overlap);
        }
    }
    let full_tiers = tiers.into_values().filter(|tier| tier.len() as u64 >= COMPACTION_FACTOR);
    let mut indexes =
        Vec::from_iter(full_tiers.flatten().chain(sparse).flat_map(Overlap::iterate_scan_indexes));
    indexes.sort_unstable();
    indexes
}
