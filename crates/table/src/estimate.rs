//! Estimates what a scan reads, from the footers of the files in its snapshot.

use futures::{StreamExt, stream};
use plimsoll_page::mix;
use plimsoll_protocol::Result;
use plimsoll_protocol::scan::RowGroup;

use crate::MetadataStorage;
use crate::file::{File, load_footers};
use crate::row_sample::SAMPLED_ROW_GROUP_COUNT;
use crate::selector::{SelectedRowGroup, Selector};
use crate::snapshot::TableSnapshot;
use crate::splits::SplitSizer;
use crate::statistics::{ColumnStatistics, SampledChunk, combine_chunks};

/// A sample grows until `MIN_MATCHING_FILE_COUNT` of its files have a row group that the filter selects. The scan
/// needs every footer in any case, and finds these in the cache.
const FILE_LIMITS: [usize; 4] = [256, 2048, 16_384, 131_072];
const MIN_MATCHING_FILE_COUNT: usize = 16;

/// What a scan reads after partitions and row groups are pruned.
#[derive(Clone, Debug)]
pub struct ScanEstimate {
    /// The rows before the filter is applied to them.
    pub row_count: u64,
    pub compressed_bytes: u64,
    pub split_count: u64,
    /// The statistics of those rows, by index in [`ScanSpec::columns`].
    pub columns: Vec<ColumnStatistics>,
    pub(crate) sampled_row_groups: Vec<RowGroup>,
}

pub async fn estimate_scan(
    storage: &MetadataStorage,
    snapshot: &TableSnapshot,
    selector: &Selector,
    column_count: usize,
) -> Result<ScanEstimate> {
    let mut matching_files = Vec::new();
    for file_limit in FILE_LIMITS {
        let (sample, weights) = snapshot.sample_files(file_limit);
        let mut footers = load_footers(storage, sample.into_iter()).zip(stream::iter(weights));
        matching_files.clear();
        while let Some((loaded, weight)) = footers.next().await {
            let (file, footer) = loaded?;
            if !selector.select_row_groups(&file, &footer)?.is_empty() {
                matching_files.push((file, footer, weight));
            }
        }
        if matching_files.len() >= MIN_MATCHING_FILE_COUNT || snapshot.get_file_count() <= file_limit {
            break;
        }
    }
    let mut row_groups = Vec::new();
    for (file, footer, weight) in &matching_files {
        let selected = selector.select_row_groups(file, footer)?;
        row_groups.extend(selected.into_iter().map(|row_group| (file, row_group, *weight)));
    }
    Ok(combine_row_groups(selector, column_count, &row_groups))
}

/// Each of `row_groups` has the number of row groups that it stands for.
fn combine_row_groups(
    selector: &Selector,
    column_count: usize,
    row_groups: &[(&File, SelectedRowGroup, f64)],
) -> ScanEstimate {
    let (mut row_count, mut compressed_bytes, mut split_count) = (0.0, 0.0, 0.0);
    let mut sizer = SplitSizer::default();
    for (file, row_group, weight) in row_groups {
        row_count += weight * row_group.live_row_count as f64;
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
    ScanEstimate {
        row_count: row_count.round() as u64,
        compressed_bytes: compressed_bytes as u64,
        split_count: split_count.round() as u64 + u64::from(sizer.has_partial_split()),
        columns: (0..column_count).map(combine_column).collect(),
        sampled_row_groups: choose_sampled_row_groups(selector, row_groups),
    }
}

/// Takes the row groups with the smallest hashes, so that other filters and new files mostly leave the same ones.
fn choose_sampled_row_groups(
    selector: &Selector,
    row_groups: &[(&File, SelectedRowGroup, f64)],
) -> Vec<RowGroup> {
    // Dividing the hash by the size makes a row group's probability proportional to its rows.
    let rank = |(file, row_group, _): &&(&File, SelectedRowGroup, f64)| {
        mix(mix(file.bytes) ^ row_group.index as u64) / row_group.row_count
    };
    let mut candidates = Vec::from_iter(row_groups);
    candidates.sort_by_cached_key(rank);
    let chosen = candidates.into_iter().take(SAMPLED_ROW_GROUP_COUNT);
    chosen.map(|(file, row_group, _)| selector.describe_row_group(file, row_group).swap_remove(0)).collect()
}
