//! The order of a holding's rows, and the boundaries of its blocks.

use std::ops::Range;

use arrow::array::AsArray;
use arrow::datatypes::{Int32Type, Int64Type};
use plimsoll_page::{Batch, hash_rows, remix, vectorize};
use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::cache::piece::{MAX_FILE_ROW_COUNT, MAX_SEGMENT_FILE_COUNT};

use crate::format::{SECTION_NUMBER_COUNT, SYSTEM_COLUMN_COUNT, SystemColumn};

const HASH_BITS: u32 = 40;
const POSITION_BITS: u32 = MAX_FILE_ROW_COUNT.ilog2();
const SOURCE_BITS: u32 = MAX_SEGMENT_FILE_COUNT.ilog2() + POSITION_BITS;
const ROW_BITS: u32 = u128::BITS - SECTION_NUMBER_COUNT.ilog2() - HASH_BITS - SOURCE_BITS;
/// The most memory that [`sort_rows`] takes for each row.
pub const SORT_BYTES_PER_ROW: usize = 2 * size_of::<SortKey>() + 2 * size_of::<u32>();

/// From the top: the section number, the bits of the remixed hash that follow the bucket's, the file index, the position,
/// and [`ROW_BITS`] zeros. No two rows of a segment have the same one.
pub type SortKey = u128;

pub fn get_system_column(batch: &Batch, column: SystemColumn) -> &arrow::array::ArrayRef {
    &batch.columns[batch.columns.len() - SYSTEM_COLUMN_COUNT + column as usize]
}

pub fn get_section_numbers(batch: &Batch) -> &[i32] {
    get_system_column(batch, SystemColumn::SectionNumber).as_primitive::<Int32Type>().values()
}

/// `batch` has the stored columns, of which `key_columns` are hashed.
pub fn compute_sort_keys(batch: &Batch, key_columns: &[usize]) -> Vec<SortKey> {
    let hashes = hash_rows(key_columns.iter().map(|&column| &batch.columns[column]), batch.row_count);
    let files = get_system_column(batch, SystemColumn::FileIndex).as_primitive::<Int32Type>().values();
    let positions = get_system_column(batch, SystemColumn::Position).as_primitive::<Int64Type>().values();
    let rows = get_section_numbers(batch).iter().zip(&hashes).zip(files.iter().zip(positions.iter()));
    Vec::from_iter(rows.map(|((&section, &hash), (&file, &position))| {
        let high = (section as u64) << HASH_BITS | remix(hash) << BUCKET_COUNT.ilog2() >> (64 - HASH_BITS);
        let low = (file as u64) << POSITION_BITS | position as u64;
        (u128::from(high) << SOURCE_BITS | u128::from(low)) << ROW_BITS
    }))
}

/// Returns the indexes of the rows in ascending order of their `keys`, which are not empty.
pub fn sort_rows(keys: Vec<SortKey>) -> Vec<u32> {
    assert!(keys.len() <= 1 << ROW_BITS, "{} rows are too many to sort at once", keys.len());
    // Hashes are uniform, so one counting sort leaves little more than the rows of one key in each bin.
    let get_prefix = |key: &SortKey| (key >> 64) as u64;
    let (min, max) = vectorize!(
        keys.iter().map(get_prefix).fold((u64::MAX, 0), |(min, max), key| (key.min(min), key.max(max)))
    );
    let shift = (u64::BITS - (max - min).leading_zeros()).saturating_sub(keys.len().ilog2() + 1);
    let get_bin = move |key: &SortKey| ((get_prefix(key) - min) >> shift) as usize;
    let mut cursors = vec![0u32; ((max - min) >> shift) as usize + 1];
    keys.iter().for_each(|key| cursors[get_bin(key)] += 1);
    cursors.iter_mut().fold(0, |total, cursor| total + std::mem::replace(cursor, total));
    let mut sorted_keys = vec![0; keys.len()];
    for (row, key) in keys.into_iter().enumerate() {
        let cursor = &mut cursors[get_bin(&key)];
        sorted_keys[*cursor as usize] = key | row as SortKey;
        *cursor += 1;
    }
    cursors.into_iter().fold(0, |start, end| {
        if end > start + 1 {
            sorted_keys[start as usize..end as usize].sort_unstable();
        }
        end
    });
    sorted_keys.iter().map(|&key| key as u32 & ((1 << ROW_BITS) - 1)).collect()
}

/// Appends parts of `items` to `parts`, each of which `fits` or has only one section number. They are divided at multiples
/// of the highest possible power of two. `get_section` ascends.
pub fn split_at_aligned_sections(
    items: Range<usize>,
    get_section: &dyn Fn(usize) -> u16,
    fits: &dyn Fn(&Range<usize>) -> bool,
    parts: &mut Vec<Range<usize>>,
) {
    let (first_section, last_section) = (get_section(items.start), get_section(items.end - 1));
    if first_section == last_section || fits(&items) {
        return parts.push(items);
    }
    let bit = (first_section ^ last_section).ilog2();
    let Range { start: mut low, end: mut high } = items;
    while high - low > 1 {
        let middle = low.midpoint(high);
        *(if get_section(middle) >> bit == last_section >> bit { &mut high } else { &mut low }) = middle;
    }
    split_at_aligned_sections(items.start..high, get_section, fits, parts);
    split_at_aligned_sections(high..items.end, get_section, fits, parts);
}
