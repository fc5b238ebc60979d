//! An immutable hash table of packed rows in hash order, and its lookup.
//!
//! Rows with equal bucket and fingerprint form a *run*. The directory has one word for each bucket: a bitmap
//! of the occupied slots, and the number of runs in all earlier buckets. The bitmap rejects most misses, and
//! its population count usually gives the exact run. A lookup thus takes two cache misses, both prefetched,
//! and the directory costs 1.3 to 2.7 bytes a row.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use arrow::array::Int8Array;
use arrow::buffer::NullBuffer;
use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, get_decoded_width, prefetch, unmix, vectorize};
use plimsoll_protocol::Result;

use super::layout::{MAX_COPIED_ROW_BYTES, ROW_PADDING_BYTES, Row, RowLayout};
use super::plan::{Side, get_match_flags};

/// Lookups proceed in blocks whose prefetched lines fit in the first-level cache.
const BLOCK_ROWS: usize = 128;
/// The matched rows of larger tables would leave the cache before their columns are gathered.
const MAX_CACHED_TABLE_BYTES: usize = 8 << 20;

pub struct Table {
    /// One word for each bucket, and a last one that holds the total run count.
    pub(super) directory: Vec<u64>,
    /// The first row of each run, followed by the row count. It is empty if every run is one row.
    pub(super) run_starts: Vec<u32>,
    pub(super) rows: Vec<u8>,
    pub(super) strings: Vec<Vec<u8>>,
    /// Two bits for each row of a tracked side: see [`Flag`].
    pub(super) flags: Vec<AtomicU8>,
    pub(super) partition_prefix: u64,
}

#[derive(Clone, Copy)]
pub enum Flag {
    RowMatched = 1,
    /// Set on the first row of a run once all its rows have matched.
    RunMatched = 2,
}

/// The runs that the hashes of a batch select.
pub struct Matches<'table> {
    pub probe_rows: Vec<u32>,
    pub first_rows: Vec<Row<'table>>,
    /// `None` if every run is one row.
    pub run_lengths: Option<Vec<u32>>,
}

impl Table {
    pub fn get_allocated_bytes(&self) -> usize {
        let sizes = [
            8 * self.directory.capacity(),
            4 * self.run_starts.capacity(),
            self.rows.capacity(),
            self.flags.capacity(),
        ];
        sizes.into_iter().chain(self.strings.iter().map(Vec::capacity)).map(get_allocation_bytes).sum()
    }

    #[inline]
    pub fn has_flag(&self, layout: &RowLayout, row: Row, flag: Flag) -> bool {
        let (byte, mask) = self.locate_flag(layout, row, flag);
        byte.load(Relaxed) & mask != 0
    }

    #[inline]
    pub fn set_flag(&self, layout: &RowLayout, row: Row, flag: Flag) {
        let (byte, mask) = self.locate_flag(layout, row, flag);
        if byte.load(Relaxed) & mask == 0 {
            byte.fetch_or(mask, Relaxed);
        }
    }

    /// Calls `visit` with the stored rows for which `select` returns true, given their match flags.
    pub fn scan(
        &self,
        layout: &RowLayout,
        side: &Side,
        select: impl Fn(bool) -> bool,
        mut visit: impl FnMut(Batch) -> Result<()>,
    ) -> Result<()> {
        let fixed_row_bytes: usize = side.types.iter().map(get_decoded_width).sum();
        let is_selected = |row| !side.is_tracked() || select(self.has_flag(layout, row, Flag::RowMatched));
        let mut entries = self.iterate_rows(layout).filter(|(_, row)| is_selected(*row)).peekable();
        while entries.peek().is_some() {
            let (mut buckets, mut rows, mut bytes) = (Vec::new(), Vec::new(), 0);
            while let Some((bucket, row)) = entries.next_if(|(_, row)| {
                bytes += fixed_row_bytes + layout.get_string_bytes(*row);
                rows.is_empty() || (rows.len() < MAX_BATCH_ROWS && bytes <= MAX_BATCH_BYTES)
            }) {
                buckets.push(bucket);
                rows.push(row);
            }
            visit(self.gather_batch(layout, side, &buckets, &rows))?;
        }
        Ok(())
    }

    fn gather_batch(&self, layout: &RowLayout, side: &Side, buckets: &[usize], rows: &[Row]) -> Batch {
        let gather_column = |column| match layout.is_column_in_hash(column) {
            false => layout.gather_column(column, rows),
            true => layout.build_key_column(
                column,
                buckets.iter().zip(rows).map(|(&bucket, &row)| {
                    unmix(
                        self.partition_prefix
                            | (bucket as u64) << layout.split.fingerprint_bits
                            | layout.fingerprint.read(row),
                    )
                }),
            ),
        };
        let mut columns: Vec<_> = (0..side.types.len()).map(gather_column).collect();
        if let Some(column) = columns.last_mut().filter(|_| side.is_tracked()) {
            let flags = get_match_flags(column).iter().zip(rows);
            *column = Arc::new(Int8Array::from_iter_values(
                flags.map(|(flag, &row)| flag | i8::from(self.has_flag(layout, row, Flag::RowMatched))),
            ));
        }
        Batch::new(columns, rows.len())
    }

    /// Returns each row with its bucket.
    fn iterate_rows<'a>(&'a self, layout: &'a RowLayout) -> impl Iterator<Item = (usize, Row<'a>)> {
        self.directory.windows(2).enumerate().flat_map(move |(bucket, words)| {
            let positions = self.get_run_start(words[0] >> 32)..self.get_run_start(words[1] >> 32);
            positions.map(move |position| (bucket, self.get_row(position, layout.stride)))
        })
    }

    #[inline(always)]
    fn get_run_start(&self, run: u64) -> usize {
        self.run_starts.get(run as usize).map_or(run as usize, |&start| start as usize)
    }

    /// `position` is at most the row count. At that value the row is the padding, which is never gathered.
    #[inline(always)]
    fn get_row(&self, position: usize, stride: usize) -> Row<'_> {
        // SAFETY: `TableBuilder` wrote a row at each position below the row count, and padded the buffer.
        unsafe { Row::new(self.rows.as_ptr().wrapping_add(position * stride)) }
    }

    #[inline(always)]
    fn locate_flag(&self, layout: &RowLayout, row: Row, flag: Flag) -> (&AtomicU8, u8) {
        // Dividing by a power of two no larger than the stride keeps the indexes of rows distinct.
        let index = (row.get_address().addr() - self.rows.as_ptr().addr()) >> layout.stride.ilog2();
        (&self.flags[index / 4], (flag as u8) << (index % 4 * 2))
    }
}

/// The tables that one probe consults, all of one layout.
pub struct TableSet<'a> {
    pub layout: &'a RowLayout,
    /// A power-of-two count of tables, selected by the last partition bits of a hash.
    pub tables: &'a [&'a Table],
}

impl<'a> TableSet<'a> {
    #[inline(always)]
    pub fn get_table(&self, hash: u64) -> &'a Table {
        self.tables[(hash >> (64 - self.layout.split.partition_bits)) as usize & (self.tables.len() - 1)]
    }

    /// Looks up the rows that are valid in `validity`.
    ///
    /// If `copies` is given, single rows may be copied there while they are in cache. A copy has no flags.
    pub fn find_matches(
        &self,
        hashes: &[u64],
        validity: Option<&NullBuffer>,
        copies: Option<&'a mut Vec<u8>>,
    ) -> Matches<'a> {
        let has_runs = self.tables.iter().any(|table| !table.run_starts.is_empty());
        let stride = self.layout.stride;
        let is_large =
            self.tables.iter().map(|table| table.rows.len()).sum::<usize>() > MAX_CACHED_TABLE_BYTES;
        let mut copies = copies.filter(|_| is_large && !has_runs && stride <= MAX_COPIED_ROW_BYTES);
        if let Some(copies) = &mut copies {
            copies.resize(hashes.len() * stride + ROW_PADDING_BYTES, 0);
        }
        let mut matches = Matches {
            probe_rows: Vec::with_capacity(hashes.len()),
            first_rows: Vec::with_capacity(hashes.len()),
            run_lengths: has_runs.then(|| Vec::with_capacity(hashes.len())),
        };
        for (block, hashes) in hashes.chunks(BLOCK_ROWS).enumerate() {
            let mut valid_words = [u64::MAX; BLOCK_ROWS / 64];
            if let Some(validity) = validity {
                let chunks = arrow::util::bit_chunk_iterator::BitChunks::new(
                    validity.validity(),
                    validity.offset() + block * BLOCK_ROWS,
                    hashes.len(),
                );
                valid_words.iter_mut().zip(chunks.iter_padded()).for_each(|(word, bits)| *word = bits);
            }
            let first_probe_row = (block * BLOCK_ROWS) as u32;
            let start = matches.first_rows.len();
            match has_runs {
                true => self.find_block::<true>(hashes, &valid_words, first_probe_row, &mut matches),
                false => self.find_block::<false>(hashes, &valid_words, first_probe_row, &mut matches),
            }
            if let Some(copies) = &mut copies {
                self.layout.copy_rows(&matches.first_rows[start..], &mut copies[start * stride..]);
            }
        }
        if let Some(copies) = copies {
            for (row, position) in matches.first_rows.iter_mut().zip(0..) {
                // SAFETY: `copies` holds a copy of each row and is padded. It is borrowed for as long as the tables.
                *row = unsafe { Row::new(copies.as_ptr().add(position * stride)) };
            }
        }
        matches
    }

    fn find_block<const HAS_RUNS: bool>(
        &self,
        hashes: &[u64],
        valid_words: &[u64; BLOCK_ROWS / 64],
        first_probe_row: u32,
        matches: &mut Matches<'a>,
    ) {
        vectorize! {
            let set = Self { layout: self.layout, tables: self.tables };
            let (split, stride, fingerprint) = (set.layout.split, set.layout.stride, set.layout.fingerprint);
            let get_first_row = |table: &'a Table, run: u64| table.get_row(if HAS_RUNS { table.get_run_start(run) } else { run as usize }, stride);
            let get_word = |table: &'a Table, hash: u64| &table.directory[split.get_bucket(hash << split.partition_bits)];
            hashes.iter().for_each(|&hash| prefetch(get_word(set.get_table(hash), hash)));

            // The first run at or after the row's slot. Collisions in earlier slots make it a lower bound.
            let (mut indexes, mut runs) = ([0u8; BLOCK_ROWS], [0u32; BLOCK_ROWS]);
            let mut rows = [set.tables[0].get_row(0, stride); BLOCK_ROWS];
            let mut count = 0;
            for (index, &hash) in hashes.iter().enumerate() {
                let table = set.get_table(hash);
                let (word, slot) = (*get_word(table, hash), split.get_slot(hash << split.partition_bits));
                let run = (word >> 32) + u64::from((word as u32 & ((1 << slot) - 1)).count_ones());
                let row = get_first_row(table, run);
                prefetch(row.get_address());
                prefetch(row.get_address().wrapping_add(stride + 7));
                let position = count % BLOCK_ROWS;
                (indexes[position], runs[position], rows[position]) = (index as u8, run as u32, row);
                count += (word >> slot & valid_words[index / 64 % valid_words.len()] >> (index % 64) & 1) as usize;
            }

            let (mut retries, mut retry_count) = ([0u8; BLOCK_ROWS], 0);
            let get_fingerprint = |index: u8| split.get_fingerprint(hashes[index as usize] << split.partition_bits);
            for candidate in 0..count.min(BLOCK_ROWS) {
                retries[retry_count % BLOCK_ROWS] = candidate as u8;
                retry_count += usize::from(fingerprint.read(rows[candidate]) != get_fingerprint(indexes[candidate]));
            }

            let (mut is_match, mut miss_count) = ([true; BLOCK_ROWS], 0);
            for candidate in retries[..retry_count].iter().map(|&candidate| candidate as usize) {
                let (hash, expected) = (hashes[indexes[candidate] as usize], get_fingerprint(indexes[candidate]));
                let table = set.get_table(hash);
                let end = table.directory[split.get_bucket(hash << split.partition_bits) + 1] >> 32;
                let found = (u64::from(runs[candidate]) + 1..end).map(|run| (run, get_first_row(table, run)))
                    .find(|&(_, row)| fingerprint.read(row) >= expected)
                    .filter(|&(_, row)| fingerprint.read(row) == expected);
                match found {
                    Some((run, row)) => (runs[candidate], rows[candidate]) = (run as u32, row),
                    None => (is_match[candidate], miss_count) = (false, miss_count + 1),
                }
            }
            if miss_count > 0 {
                let mut kept = 0;
                for candidate in 0..count.min(BLOCK_ROWS) {
                    let position = kept % BLOCK_ROWS;
                    (indexes[position], runs[position], rows[position]) = (indexes[candidate], runs[candidate], rows[candidate]);
                    kept += usize::from(is_match[candidate]);
                }
                count = kept;
            }

            matches.probe_rows.extend(indexes[..count].iter().map(|&index| first_probe_row + u32::from(index)));
            matches.first_rows.extend_from_slice(&rows[..count]);
            if let Some(run_lengths) = &mut matches.run_lengths {
                run_lengths.extend(indexes[..count].iter().zip(&runs).map(|(&index, &run)| {
                    let table = set.get_table(hashes[index as usize]);
                    (table.get_run_start(u64::from(run) + 1) - table.get_run_start(run.into())) as u32
                }));
            }
        }
    }
}

/// Returns the row `offset` rows after `first_row`, which must be in the same run.
#[inline(always)]
pub fn get_run_row<'a>(layout: &RowLayout, first_row: Row<'a>, offset: u32) -> Row<'a> {
    // SAFETY: the rows of a run are consecutive in one table.
    unsafe { Row::new(first_row.get_address().wrapping_add(offset as usize * layout.stride)) }
}
