//! Finds the runs that a batch of hashes selects.
//!
//! A lookup is a chain of cache misses: the bucket, the run's start if the table has duplicates, and the row.
//! Each link is a stage that prefetches for the next one and runs some rows ahead of it, so that misses are
//! outstanding throughout. No branch of the common cases depends on the data.

use std::hint::select_unpredictable;

use arrow::buffer::NullBuffer;
use plimsoll_page::{prefetch, vectorize};

use super::layout::{MAX_COPIED_ROW_BYTES, ROW_PADDING_BYTES, Row, RowLayout};
use super::table::{Bucket, Table};

/// The rows that each stage takes in turn, and by which it leads the next stage.
const BLOCK_ROWS: usize = 32;
const RING_LENGTH: usize = 4 * BLOCK_ROWS;
/// The matched rows of larger tables would leave the cache before their columns are gathered.
const MAX_CACHED_TABLE_BYTES: usize = 8 << 20;

/// The tables that one probe consults, all of one layout.
#[derive(Clone, Copy)]
pub struct TableSet<'a> {
    pub layout: &'a RowLayout,
    /// A power-of-two count of tables, selected by the last partition bits of a hash.
    pub tables: &'a [&'a Table],
}

/// The runs that the hashes of a batch select.
pub struct Matches<'table> {
    pub probe_rows: Vec<u32>,
    pub first_rows: Vec<Row<'table>>,
    /// `None` if every run is one row.
    pub run_lengths: Option<Vec<u32>>,
}

/// A probe row whose slot is occupied.
#[derive(Clone, Copy)]
struct Candidate<'table> {
    hash: u64,
    /// The first rows of the estimated run and of the run after it, or of the same run if there is no collision.
    rows: [Row<'table>; 2],
    probe_row: u32,
    /// The estimated run times 4, plus the bucket's collision count.
    position: u32,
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
        if self.tables.iter().any(|table| !table.run_starts.is_empty()) {
            return self.run_stages::<true>(hashes, validity, None);
        }
        let stride = self.layout.stride;
        let is_large =
            self.tables.iter().map(|table| table.rows.len()).sum::<usize>() > MAX_CACHED_TABLE_BYTES;
        let copies = copies.filter(|_| is_large && stride <= MAX_COPIED_ROW_BYTES).map(|copies| {
            copies.resize(hashes.len() * stride + ROW_PADDING_BYTES, 0);
            &mut copies[..]
        });
        self.run_stages::<false>(hashes, validity, copies)
    }

    fn run_stages<const HAS_RUNS: bool>(
        &self,
        hashes: &[u64],
        validity: Option<&NullBuffer>,
        copies: Option<&'a mut [u8]>,
    ) -> Matches<'a> {
        let valid_words: Vec<_> = validity
            .iter()
            .flat_map(|nulls| nulls.inner().bit_chunks().iter_padded().collect::<Vec<_>>())
            .collect();
        let placeholder = self.tables[0].get_row(0, 0);
        let (mut probe_rows, mut first_rows) = (vec![0; hashes.len()], vec![placeholder; hashes.len()]);
        let mut run_lengths = vec![0; if HAS_RUNS { hashes.len() } else { 0 }];
        let match_count = vectorize! {
            let (set, hashes, mut copies) = (*self, hashes, copies);
            let (probe_rows, first_rows, run_lengths) = (&mut probe_rows[..], &mut first_rows[..], &mut run_lengths[..]);
            let (split, stride, fingerprint) = (set.layout.split, set.layout.stride, set.layout.fingerprint);
            let (table_shift, table_mask) = (64 - split.partition_bits, set.tables.len() - 1);
            let get_table = |hash: u64| set.tables[(hash >> table_shift) as usize & table_mask];
            let get_bucket = |hash: u64| &get_table(hash).directory[split.get_bucket(hash << split.partition_bits)];
            let locate_rows = |candidate: &mut Candidate<'a>| {
                let (table, run) = (get_table(candidate.hash), candidate.position / 4);
                candidate.rows = [run, run + u32::from(candidate.position % 4 > 0)]
                    .map(|run| table.get_row(if HAS_RUNS { table.get_run_start(run) } else { run as usize }, stride));
            };
            let last_byte = stride.max(ROW_PADDING_BYTES) - 1;

            let mut ring = [Candidate { hash: 0, rows: [placeholder; 2], probe_row: 0, position: 0 }; RING_LENGTH];
            let (mut found_count, mut located_count, mut tested_count, mut match_count) = (0, 0, 0, 0);
            let mut buckets = [&set.tables[0].directory[0]; 2 * BLOCK_ROWS];
            let prefetch_buckets = std::convert::identity(#[inline(always)] |buckets: &mut [&'a Bucket; 2 * BLOCK_ROWS], start: usize| {
                let buckets = &mut buckets[start % (2 * BLOCK_ROWS)..][..BLOCK_ROWS];
                buckets.iter_mut().zip(&hashes[start.min(hashes.len())..]).for_each(|(bucket, &hash)| *bucket = get_bucket(hash));
                buckets.iter().for_each(|&bucket| prefetch(bucket));
            });
            prefetch_buckets(&mut buckets, 0);
            for start in (0..hashes.len()).step_by(BLOCK_ROWS) {
                let end = hashes.len().min(start + BLOCK_ROWS);
                let valid_word = valid_words.get(start / 64).copied().unwrap_or(u64::MAX);
                let first_found = found_count;
                prefetch_buckets(&mut buckets, start + BLOCK_ROWS);
                for (probe_row, &hash) in (start..).zip(&hashes[start..end]) {
                    let (bucket, slot) = (*buckets[probe_row % (2 * BLOCK_ROWS)], split.get_slot(hash << split.partition_bits));
                    let candidate = &mut ring[found_count % RING_LENGTH];
                    (candidate.hash, candidate.probe_row) = (hash, probe_row as u32);
                    candidate.position = bucket.estimate_run(slot) * 4 + bucket.get_collision_count();
                    found_count += usize::from(bucket.has_slot(slot) & (valid_word >> (probe_row % 64) & 1 != 0));
                }

                let (lead, first_located) = (if end < hashes.len() { BLOCK_ROWS } else { 0 }, located_count);
                if HAS_RUNS {
                    for candidate in (first_found..found_count).map(|index| &ring[index % RING_LENGTH]) {
                        prefetch(get_table(candidate.hash).run_starts.as_ptr().wrapping_add(candidate.position as usize / 4));
                    }
                }
                located_count = located_count.max(found_count.saturating_sub(if HAS_RUNS { lead } else { 0 }));
                (first_located..located_count).for_each(|index| locate_rows(&mut ring[index % RING_LENGTH]));
                for [row, next_row] in (first_located..located_count).map(|index| ring[index % RING_LENGTH].rows) {
                    prefetch(row.get_address());
                    prefetch(next_row.get_address().wrapping_add(last_byte));
                }

                let first_match = match_count;
                while tested_count + lead < located_count {
                    let Candidate { hash, rows, probe_row, position } = ring[tested_count % RING_LENGTH];
                    let expected = split.get_fingerprint(hash << split.partition_bits);
                    let is_later = (fingerprint.read(rows[0]) < expected) & (position % 4 > 0);
                    let (mut run, mut row) = (position / 4 + u32::from(is_later), select_unpredictable(is_later, rows[1], rows[0]));
                    if (fingerprint.read(row) < expected) & (position % 4 > 1) {
                        (run, row) = set.search_bucket(hash, run + 1);
                    }
                    (probe_rows[match_count], first_rows[match_count]) = (probe_row, row);
                    if HAS_RUNS {
                        let table = get_table(hash);
                        run_lengths[match_count] = (table.get_run_start(run + 1) - table.get_run_start(run)) as u32;
                    }
                    match_count += usize::from(fingerprint.read(row) == expected);
                    tested_count += 1;
                }
                if let Some(copies) = &mut copies {
                    set.layout.copy_rows(&first_rows[first_match..match_count], &mut copies[first_match * stride..]);
                }
            }
            if let Some(copies) = copies {
                for (row, position) in first_rows[..match_count].iter_mut().zip(0..) {
                    // SAFETY: `copies` holds a copy of each row and is padded. It is borrowed for as long as the tables.
                    *row = unsafe { Row::new(copies.as_ptr().add(position * stride)) };
                }
            }
            match_count
        };
        probe_rows.truncate(match_count);
        first_rows.truncate(match_count);
        run_lengths.truncate(match_count);
        Matches { probe_rows, first_rows, run_lengths: HAS_RUNS.then_some(run_lengths) }
    }

    /// Returns the first run from `run` on whose fingerprint is not below that of `hash`, or else the bucket's last
    /// run, with its first row. `run` must be in the bucket.
    #[cold]
    fn search_bucket(self, hash: u64, mut run: u32) -> (u32, Row<'a>) {
        let (table, layout) = (self.get_table(hash), self.layout);
        let sort_key = hash << layout.split.partition_bits;
        let next_bucket: Bucket = table.directory[layout.split.get_bucket(sort_key) + 1];
        loop {
            let row = table.get_row(table.get_run_start(run), layout.stride);
            if layout.fingerprint.read(row) >= layout.split.get_fingerprint(sort_key)
                || run + 1 == next_bucket.get_first_run()
            {
                return (run, row);
            }
            run += 1;
        }
    }
}
