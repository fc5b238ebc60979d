//! The order of a holding's rows, and the boundaries of its blocks.

use std::hint::select_unpredictable;
use std::ops::Range;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{Int32Type, Int64Type};
use plimsoll_page::{Batch, hash_rows, remix, vectorize};
use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::cache::piece::MAX_FILE_ROW_COUNT;

use crate::coding::get_bit_width;
use crate::format::{SECTION_NUMBER_COUNT, SYSTEM_COLUMN_COUNT, SystemColumn};

const SECTION_BITS: u32 = SECTION_NUMBER_COUNT.ilog2();
const POSITION_BITS: u32 = MAX_FILE_ROW_COUNT.ilog2();
/// The most memory that the keys and their sort take for each row.
pub const SORT_BYTES_PER_ROW: usize = 2 * size_of::<u64>() + 4 * size_of::<u32>();

/// A row is compared with this many on each side.
const WINDOW: usize = 16;
/// The parts of a *hint*, from the top: the rank of the row's bin, the next bits of its hash, and the top ones of its source.
const RANK_BITS: u32 = WINDOW.ilog2() + 2;
const HINT_HASH_BITS: u32 = 8;
const HINT_SOURCE_BITS: u32 = u32::BITS - RANK_BITS - HINT_HASH_BITS;
/// A bin's cursor has its rank too, then this flag unless the bin exceeds the window, and then an index.
const SMALL_BIN_FLAG: u32 = 1 << (u32::BITS - RANK_BITS - 1);
const INDEX_MASK: u32 = SMALL_BIN_FLAG - 1;
const RANK_MASK: u32 = !(SMALL_BIN_FLAG | INDEX_MASK);

pub fn get_system_column(batch: &Batch, column: SystemColumn) -> &ArrayRef {
    &batch.columns[batch.columns.len() - SYSTEM_COLUMN_COUNT + column as usize]
}

pub fn get_section_numbers(batch: &Batch) -> &[i32] {
    get_system_column(batch, SystemColumn::SectionNumber).as_primitive::<Int32Type>().values()
}

/// By row. No two rows of a segment have the same key.
pub struct SortKeys {
    /// The section number, and the bits of the remixed hash that follow the bucket's.
    hashes: Vec<u64>,
    /// The file index and the position.
    sources: Vec<u64>,
}

impl SortKeys {
    /// `batches` end with the system columns.
    pub fn new(batches: &[Batch], key_columns: &[usize]) -> Self {
        let row_count = batches.iter().map(|batch| batch.row_count).sum();
        let (mut hashes, mut sources) = (Vec::with_capacity(row_count), Vec::with_capacity(row_count));
        for batch in batches {
            let key_hashes =
                hash_rows(key_columns.iter().map(|&column| &batch.columns[column]), batch.row_count);
            let rows = key_hashes.iter().zip(get_section_numbers(batch));
            vectorize!(hashes.extend(rows.map(|(&hash, &section)| {
                (section as u64) << (64 - SECTION_BITS) | remix(hash) << BUCKET_COUNT.ilog2() >> SECTION_BITS
            })));
            let files =
                get_system_column(batch, SystemColumn::FileIndex).as_primitive::<Int32Type>().values();
            let positions =
                get_system_column(batch, SystemColumn::Position).as_primitive::<Int64Type>().values();
            let rows = files.iter().zip(positions.iter());
            vectorize!(
                sources
                    .extend(rows.map(|(&file, &position)| (file as u64) << POSITION_BITS | position as u64))
            );
        }
        Self { hashes, sources }
    }

    pub fn iterate_keys(&self) -> impl Iterator<Item = u128> {
        (0..self.hashes.len() as u32).map(|row| self.get_key(row))
    }

    #[inline(always)]
    fn get_key(&self, row: u32) -> u128 {
        u128::from(self.hashes[row as usize]) << 64 | u128::from(self.sources[row as usize])
    }

    /// Returns the indexes of the rows, of which there is at least one, in ascending order of their keys.
    ///
    /// Hashes are uniform, so a counting sort leaves little more than the rows of one key in each *bin*. Comparing those
    /// would mispredict a branch for each row. So they are ordered by 32-bit hints without branches, and only the bins that
    /// are then still out of order are sorted.
    pub fn sort_rows(&self) -> Vec<u32> {
        let (rows, hints, cursors) = self.distribute_rows();
        let (mut rows, mut start) = (order_by_hints(&{ rows }, &{ hints }), 0);
        while let Some(offset) = self.find_inversion(&rows[start..]) {
            let get_end = |cursor: &u32| (cursor & INDEX_MASK) as usize;
            let bin = cursors.partition_point(|cursor| get_end(cursor) <= start + offset);
            start = get_end(&cursors[bin]);
            rows[cursors[..bin].last().map_or(0, get_end)..start]
                .sort_unstable_by_key(|&row| self.get_key(row));
        }
        rows
    }

    fn find_inversion(&self, rows: &[u32]) -> Option<usize> {
        let mut previous = 0;
        rows.iter().map(|&row| self.get_key(row)).position(|key| std::mem::replace(&mut previous, key) > key)
    }

    /// Returns the rows in the order of their bins, their hints between those of two further bins, and the cursor at the
    /// end of each bin.
    fn distribute_rows(&self) -> (Vec<u32>, Vec<u32>, Vec<u32>) {
        let row_count = self.hashes.len();
        assert!(row_count <= INDEX_MASK as usize, "{row_count} rows are too many to sort at once");
        let (min_hash, max_hash) = compute_bounds(&self.hashes, u64::MAX);
        let shift = get_bit_width(max_hash - min_hash).saturating_sub(row_count.ilog2().max(1));
        let get_bin = move |hash: u64| ((hash - min_hash) >> shift) as usize;
        let mut cursors = vec![0u32; get_bin(max_hash) + 1];
        self.hashes.iter().for_each(|&hash| cursors[get_bin(hash)] += 1);
        let end = cursors.iter_mut().fold(0u32, |next, cursor| {
            let count = *cursor;
            *cursor = next | if count as usize <= WINDOW + 1 { SMALL_BIN_FLAG } else { 0 };
            next.wrapping_add(count + (u32::from(count > 0) << (u32::BITS - RANK_BITS)))
        });
        let (mut rows, mut hints) = (vec![0; row_count], vec![end & RANK_MASK; row_count + 2 * WINDOW]);
        hints[..WINDOW].fill(RANK_MASK);
        for (row, (&hash, hint)) in self.hashes.iter().zip(self.compute_hints(min_hash, shift)).enumerate() {
            let cursor = &mut cursors[get_bin(hash)];
            let index = (*cursor & INDEX_MASK) as usize;
            // Equal hints keep a large bin in its order.
            hints[WINDOW + index] =
                *cursor & RANK_MASK | select_unpredictable(*cursor & SMALL_BIN_FLAG != 0, hint, 0);
            rows[index] = row as u32;
            *cursor += 1;
        }
        (rows, hints, cursors)
    }

    /// Returns each row's hint without the rank. A bin has the hashes that differ in `shift` bits of their offset.
    fn compute_hints(&self, min_hash: u64, shift: u32) -> Vec<u32> {
        let position_mask = MAX_FILE_ROW_COUNT - 1;
        let position_bits = get_bit_width(compute_bounds(&self.sources, position_mask).1);
        let compact_source =
            move |source: u64| source >> POSITION_BITS << position_bits | source & position_mask;
        let [min_source, max_source] =
            <[_; 2]>::from(compute_bounds(&self.sources, u64::MAX)).map(compact_source);
        let source_shift = get_bit_width(max_source - min_source).saturating_sub(HINT_SOURCE_BITS);
        let compute_hint = move |(&hash, &source): (&u64, &u64)| {
            let hash_bits =
                ((hash - min_hash) >> shift.saturating_sub(HINT_HASH_BITS)) % (1 << HINT_HASH_BITS);
            (hash_bits << HINT_SOURCE_BITS | (compact_source(source) - min_source) >> source_shift) as u32
        };
        let mut hints = Vec::new();
        vectorize!(hints.extend(self.hashes.iter().zip(&self.sources).map(compute_hint)));
        hints
    }
}

/// Returns the least and the greatest of the bits of `mask` in `words`.
fn compute_bounds(words: &[u64], mask: u64) -> (u64, u64) {
    vectorize!(
        words
            .iter()
            .map(move |word| word & mask)
            .fold((u64::MAX, 0), |(min, max), word| (word.min(min), word.max(max)))
    )
}

/// Sorts `rows` stably by the wrapping differences of their `hints`, of which none that are out of order are more than
/// [`WINDOW`] apart. `hints` has that many more at each end.
fn order_by_hints(rows: &[u32], hints: &[u32]) -> Vec<u32> {
    const CHUNK_ROW_COUNT: usize = 1024;
    let mut sorted_rows = vec![0; rows.len()];
    vectorize! {
        for (start, rows) in (0usize..).step_by(CHUNK_ROW_COUNT).zip(rows.chunks(CHUNK_ROW_COUNT)) {
            let get_hints = |offset: usize| hints[start + offset..][..rows.len()].iter();
            let mut moves = [0i32; CHUNK_ROW_COUNT];
            for distance in 1..=WINDOW {
                let others = get_hints(WINDOW - distance).zip(get_hints(WINDOW + distance));
                for ((offset, &hint), (&earlier, &later)) in moves.iter_mut().zip(get_hints(WINDOW)).zip(others) {
                    // Each shift gives -1 for a pair that is out of order.
                    *offset += (hint.wrapping_sub(earlier) as i32 >> 31) - (later.wrapping_sub(hint) as i32 >> 31);
                }
            }
            for ((index, &row), &offset) in (start..).zip(rows).zip(&moves) {
                sorted_rows[index.wrapping_add_signed(offset as isize)] = row;
            }
        }
    }
    sorted_rows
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
