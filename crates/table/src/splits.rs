//! Sizes splits: large row groups are divided, and small ones are grouped.

use std::ops::Range;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use plimsoll_protocol::Result;
use plimsoll_protocol::scan::{RowGroup, Split};
use plimsoll_scan::Footer;
use plimsoll_storage::is_local;
use roaring::RoaringTreemap;

use crate::deletion::encode_deleted_rows;

/// Early splits are smaller, so that a small table still spreads over workers.
const MIN_SPLIT_ROWS: u64 = 50_000;
const MAX_SPLIT_ROWS: u64 = 750_000;
/// Each part of a row group decodes the dictionaries again, so parts are large.
const PART_ROWS: u64 = 2_000_000;
const MAX_SPLIT_ROW_GROUPS: usize = 16;
/// It bounds the size of a split's message.
const MAX_SPLIT_CHUNKS: usize = 512;
/// So do these, for the deleted rows of one part and of the parts before it. The first holds any 2^19 consecutive rows.
const MAX_PART_BITMAP_BYTES: usize = 73 << 10;
const MAX_SPLIT_BITMAP_BYTES: usize = 24 << 10;
/// The column chunks of a file that a scan describes ahead of its splits.
const MAX_DESCRIBED_CHUNKS: usize = 2048;
/// How many rows that need no column cost as much as one that does.
const COUNTED_ROWS_PER_DECODED_ROW: u64 = 16;

/// Divides a file's row groups into ranges that are described at once, so that a paused scan holds few. There is at least one.
pub(crate) fn list_row_group_ranges(footer: &Footer) -> impl Iterator<Item = Range<usize>> + use<> {
    let chunk_count = footer.row_groups.first().map_or(0, |row_group| row_group.chunks.len());
    let (total_count, length) = (footer.row_groups.len(), MAX_DESCRIBED_CHUNKS.div_ceil(chunk_count.max(1)));
    (0..total_count.max(1)).step_by(length).map(move |start| start..total_count.min(start + length))
}

/// Divides a row group only if skipping to a part is cheap: the file is local, and parts start in different pages.
pub fn divide_row_group(row_group: RowGroup) -> Vec<RowGroup> {
    let row_count = row_group.rows.end;
    let page_count = row_group.list_chunks().map(|chunk| chunk.sizes.page_count).min().unwrap_or(0);
    let part_count = (row_count / PART_ROWS).min(page_count.into());
    if part_count < 2 || !is_local(&row_group.url) {
        return vec![row_group];
    }
    let get_start = |part: u64| (row_count.div_ceil(part_count) * part).min(row_count);
    (0..part_count)
        .map(|part| RowGroup { rows: get_start(part)..get_start(part + 1), ..row_group.clone() })
        .collect()
}

/// Gives each of a row group's `parts` its own deleted rows, and halves a part that has too many.
pub fn attach_deleted_rows(
    mut parts: Vec<RowGroup>,
    deleted_rows: &RoaringTreemap,
    first_row_position: u64,
) -> Vec<RowGroup> {
    let mut finished_parts = Vec::new();
    parts.reverse();
    while let Some(part) = parts.pop() {
        match encode_deleted_rows(deleted_rows, first_row_position, part.rows.clone()) {
            Some(deleted) if deleted.bitmap.len() > MAX_PART_BITMAP_BYTES => {
                let middle = part.rows.start.midpoint(part.rows.end);
                parts.extend(
                    [middle..part.rows.end, part.rows.start..middle]
                        .map(|rows| RowGroup { rows, ..part.clone() }),
                );
            }
            deleted_rows => finished_parts.push(RowGroup { deleted_rows, ..part }),
        }
    }
    finished_parts
}

pub fn group_into_splits(
    row_groups: BoxStream<'static, Result<RowGroup>>,
) -> BoxStream<'static, Result<Split>> {
    let splits = stream::try_unfold(
        (row_groups.fuse(), SplitSizer::default()),
        |(mut row_groups, mut sizer)| async move {
            let mut split = Split::default();
            while let Some(row_group) = row_groups.try_next().await? {
                let is_full = sizer.add_row_group(&row_group);
                split.row_groups.push(row_group);
                if is_full {
                    break;
                }
            }
            Ok((!split.row_groups.is_empty()).then_some((split, (row_groups, sizer))))
        },
    );
    splits.boxed()
}

/// Decides where splits end.
#[derive(Default)]
pub struct SplitSizer {
    total_row_count: u64,
    row_count: u64,
    row_group_count: usize,
    bitmap_bytes: usize,
}

impl SplitSizer {
    /// Returns whether the row group completes a split.
    pub fn add_row_group(&mut self, row_group: &RowGroup) -> bool {
        let target_count = (self.total_row_count / 64).clamp(MIN_SPLIT_ROWS, MAX_SPLIT_ROWS);
        let discount = if row_group.columns.is_empty() { COUNTED_ROWS_PER_DECODED_ROW } else { 1 };
        let row_count = row_group.rows.end - row_group.rows.start;
        self.total_row_count = self.total_row_count.saturating_add(row_count);
        self.row_count += row_count / discount;
        self.row_group_count += 1;
        self.bitmap_bytes += row_group.deleted_rows.as_ref().map_or(0, |deleted| deleted.bitmap.len());
        let is_full = self.row_count >= target_count
            || self.bitmap_bytes >= MAX_SPLIT_BITMAP_BYTES
            || self.row_group_count >= MAX_SPLIT_ROW_GROUPS
            || self.row_group_count * row_group.columns.len() >= MAX_SPLIT_CHUNKS;
        if is_full {
            (self.row_count, self.row_group_count, self.bitmap_bytes) = (0, 0, 0);
        }
        is_full
    }

    pub fn has_partial_split(&self) -> bool {
        self.row_group_count > 0
    }
}
