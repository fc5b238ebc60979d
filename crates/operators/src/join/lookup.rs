//! Finds the runs that a batch of hashes selects.
//!
//! A lookup is a chain of cache misses: the bucket, the run's start if the table has duplicates, and the row.
//! Each link is a stage that prefetches for the next one, and runs one block of rows ahead of it. A stage is a
//! loop without branches, which vectorizes. Prefetches have loops of their own, because one that misses the TLB
//! holds up the instructions after it.

use std::hint::select_unpredictable;

use arrow::buffer::{BooleanBuffer, NullBuffer};
use plimsoll_page::{prefetch, vectorize};

use super::layout::{Field, HashSplit, MAX_COPIED_ROW_BYTES, ROW_PADDING_BYTES, Row, RowLayout, RowWords};
use super::table::{Bucket, Table};

const BLOCK_ROWS: usize = 32;
/// The most blocks between the first stage and the last.
const MAX_STAGE_COUNT: usize = 4;
/// The matched rows of larger tables would leave the cache before their columns are gathered.
const MAX_CACHED_TABLE_BYTES: usize = 8 << 20;
/// No fingerprint has all 64 bits.
const NO_FINGERPRINT: u64 = u64::MAX;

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

/// The state of the lookups of consecutive probe rows.
#[derive(Clone, Copy)]
struct Block<'table> {
    hashes: [u64; BLOCK_ROWS],
    buckets: [&'table Bucket; BLOCK_ROWS],
    /// [`NO_FINGERPRINT`] for a probe row whose slot is empty.
    fingerprints: [u64; BLOCK_ROWS],
    /// The estimated run. It is 0, like the collision count, if the slot is empty.
    runs: [u32; BLOCK_ROWS],
    collision_counts: [u32; BLOCK_ROWS],
    /// The first rows of the estimated run and of the next, or of the same run if the bucket has no collision.
    rows: [[Row<'table>; BLOCK_ROWS]; 2],
}

/// What the stages read for each row, in a form that needs few loads.
#[derive(Clone, Copy)]
struct Stages<'a, 'b> {
    set: TableSet<'a>,
    split: HashSplit,
    stride: usize,
    fingerprint: Field,
    /// The directory and the first row of each table.
    starts: &'b [(*const Bucket, Row<'a>)],
}

impl<'a> TableSet<'a> {
    #[inline(always)]
    pub fn get_table(&self, hash: u64) -> &'a Table {
        self.tables[(hash >> (64 - self.layout.split.partition_bits)) as usize & (self.tables.len() - 1)]
    }

    /// Returns whether a key has several rows in some table.
    pub fn has_runs(&self) -> bool {
        self.tables.iter().any(|table| !table.run_starts.is_empty())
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
        let (has_runs, stride) = (self.has_runs(), self.layout.stride);
        let mut matches = Matches {
            probe_rows: Vec::with_capacity(hashes.len()),
            first_rows: Vec::with_capacity(hashes.len()),
            run_lengths: has_runs.then(|| Vec::with_capacity(hashes.len())),
        };
        if has_runs {
            self.run_stages::<true>(
                hashes,
                validity,
                #[inline(always)]
                |block, bits, start| self.append_matches(block, bits, start, &mut matches),
            );
            return matches;
        }
        let is_large =
            self.tables.iter().map(|table| table.rows.len()).sum::<usize>() > MAX_CACHED_TABLE_BYTES;
        let mut copies = copies.filter(|_| is_large && stride <= MAX_COPIED_ROW_BYTES);
        if let Some(copies) = &mut copies {
            copies.resize(hashes.len() * stride + ROW_PADDING_BYTES, 0);
        }
        self.run_stages::<false>(
            hashes,
            validity,
            #[inline(always)]
            |block, bits, start| {
                let first_match = matches.first_rows.len();
                self.append_matches(block, bits, start, &mut matches);
                if let Some(copies) = &mut copies {
                    self.layout
                        .copy_rows(&matches.first_rows[first_match..], &mut copies[first_match * stride..]);
                }
            },
        );
        let Some(copies) = copies else { return matches };
        vectorize! {
            let (start, stride) = (copies.as_ptr(), stride);
            for (position, row) in matches.first_rows.iter_mut().enumerate() {
                // SAFETY: `copies` holds a copy of each row and is padded. It is borrowed for as long as the tables.
                *row = unsafe { Row::new(start.add(position * stride)) };
            }
        }
        matches
    }

    /// Like [`Self::find_matches`], for tables without runs. Returns which probe rows match, and their matches.
    pub fn find_unique_matches(
        &self,
        hashes: &[u64],
        validity: Option<&NullBuffer>,
    ) -> (BooleanBuffer, RowWords<'a>) {
        let mut mask = Vec::<u32>::with_capacity(hashes.len().div_ceil(BLOCK_ROWS));
        let mut words = RowWords::with_capacity(self.layout, hashes.len());
        self.run_stages::<false>(
            hashes,
            validity,
            #[inline(always)]
            |block, bits, _| {
                mask.push(bits.to_le());
                match bits {
                    u32::MAX => words.append_rows(block.rows[0].iter().copied()),
                    _ => words.append_rows(list_indexes(bits).map(|index| block.rows[0][index])),
                }
            },
        );
        (BooleanBuffer::new(mask.into(), 0, hashes.len()), words)
    }

    /// Calls `accept` with each block, a bit for each of its probe rows that matches, and its first probe row.
    #[inline(always)]
    fn run_stages<const HAS_RUNS: bool>(
        &self,
        hashes: &[u64],
        validity: Option<&NullBuffer>,
        mut accept: impl FnMut(&Block<'a>, u32, u32),
    ) {
        assert!(
            self.tables.len().is_power_of_two(),
            "{} tables cannot be selected by bits",
            self.tables.len()
        );
        let RowLayout { split, stride, fingerprint, .. } = *self.layout;
        // SAFETY: position 0 is a table's first row or its padding.
        let starts: Vec<_> = self
            .tables
            .iter()
            .map(|table| (table.directory.as_ptr(), unsafe { table.get_row(0, 0) }))
            .collect();
        let stages = Stages { set: *self, split, stride, fingerprint, starts: &starts };
        let valid_words: Vec<_> =
            validity.map_or(Vec::new(), |nulls| nulls.inner().bit_chunks().iter_padded().collect());
        let empty_block = Block {
            hashes: [0; BLOCK_ROWS],
            buckets: [&self.tables[0].directory[0]; BLOCK_ROWS],
            fingerprints: [NO_FINGERPRINT; BLOCK_ROWS],
            runs: [0; BLOCK_ROWS],
            collision_counts: [0; BLOCK_ROWS],
            rows: [[starts[0].1; BLOCK_ROWS]; 2],
        };
        vectorize! {
            let (stages, mut blocks) = (stages, [empty_block; MAX_STAGE_COUNT]);
            let (block_count, last_stage) = (hashes.len().div_ceil(BLOCK_ROWS), 2 + usize::from(HAS_RUNS));
            for step in 0..block_count + last_stage {
                let get_index = |stage: usize| step.checked_sub(stage).filter(|&index| index < block_count);
                if let Some(index) = get_index(0) {
                    stages.locate_buckets(&mut blocks[index % MAX_STAGE_COUNT], &hashes[index * BLOCK_ROWS..]);
                }
                if let Some(index) = get_index(1) {
                    stages.locate_runs::<HAS_RUNS>(&mut blocks[index % MAX_STAGE_COUNT]);
                }
                if let Some(index) = get_index(last_stage - 1) {
                    stages.locate_rows::<HAS_RUNS>(&mut blocks[index % MAX_STAGE_COUNT]);
                }
                let Some(index) = get_index(last_stage) else { continue };
                let (block, start) = (&mut blocks[index % MAX_STAGE_COUNT], index * BLOCK_ROWS);
                let valid_bits = valid_words.get(start / 64).map_or(u32::MAX, |word| (word >> (start % 64)) as u32);
                let bits = stages.compare_rows(block) & valid_bits & u32::MAX >> (start + BLOCK_ROWS).saturating_sub(hashes.len());
                accept(block, bits, start as u32);
            }
        }
    }

    #[inline(always)]
    fn append_matches(&self, block: &Block<'a>, bits: u32, first_probe_row: u32, matches: &mut Matches<'a>) {
        if bits == u32::MAX {
            matches.probe_rows.extend(first_probe_row..first_probe_row + BLOCK_ROWS as u32);
            matches.first_rows.extend_from_slice(&block.rows[0]);
        } else {
            matches.probe_rows.extend(list_indexes(bits).map(|index| first_probe_row + index as u32));
            matches.first_rows.extend(list_indexes(bits).map(|index| block.rows[0][index]));
        }
        if let Some(run_lengths) = &mut matches.run_lengths {
            run_lengths.extend(list_indexes(bits).map(|index| {
                let (table, run) = (self.get_table(block.hashes[index]), block.runs[index]);
                (table.get_run_start(run + 1) - table.get_run_start(run)) as u32
            }));
        }
    }
}

/// Returns the indexes of the set bits, with a length that `extend` trusts.
#[inline(always)]
fn list_indexes(mut bits: u32) -> impl Iterator<Item = usize> + Clone {
    (0..bits.count_ones()).map(move |_| {
        let index = bits.trailing_zeros() as usize % BLOCK_ROWS;
        bits &= bits - 1;
        index
    })
}

impl<'a> Stages<'a, '_> {
    #[inline(always)]
    fn get_starts(self, hash: u64) -> (*const Bucket, Row<'a>) {
        let index = (hash >> (64 - self.split.partition_bits)) as usize & (self.starts.len() - 1);
        // SAFETY: `run_stages` checked that the length is a power of two.
        unsafe { *self.starts.get_unchecked(index) }
    }

    /// Starts the block with the leading `hashes`. If there are too few, it keeps older ones.
    #[inline(always)]
    fn locate_buckets(self, block: &mut Block<'a>, hashes: &[u64]) {
        match hashes.first_chunk() {
            Some(hashes) => block.hashes = *hashes,
            None => block.hashes[..hashes.len()].copy_from_slice(hashes),
        }
        for (bucket, &hash) in block.buckets.iter_mut().zip(&block.hashes) {
            let index = self.split.get_bucket(hash << self.split.partition_bits);
            // SAFETY: every table of the layout has a bucket for each value of the bucket bits.
            *bucket = unsafe { &*self.get_starts(hash).0.add(index) };
        }
        block.buckets.iter().for_each(|&bucket| prefetch(bucket));
    }

    #[inline(always)]
    fn locate_runs<const HAS_RUNS: bool>(self, block: &mut Block<'a>) {
        let mut buckets = [Bucket::default(); BLOCK_ROWS];
        buckets.iter_mut().zip(&block.buckets).for_each(|(copy, &bucket)| *copy = *bucket);
        for (index, bucket) in buckets.into_iter().enumerate() {
            let sort_key = block.hashes[index] << self.split.partition_bits;
            let slot = self.split.get_slot(sort_key);
            let is_found = bucket.has_slot(slot);
            block.fingerprints[index] =
                if is_found { self.split.get_fingerprint(sort_key) } else { NO_FINGERPRINT };
            block.runs[index] = if is_found { bucket.estimate_run(slot) } else { 0 };
            block.collision_counts[index] = if is_found { bucket.get_collision_count() } else { 0 };
        }
        if HAS_RUNS {
            let get_start = |index: usize| {
                self.set
                    .get_table(block.hashes[index])
                    .run_starts
                    .as_ptr()
                    .wrapping_add(block.runs[index] as usize)
            };
            std::array::from_fn::<_, BLOCK_ROWS, _>(get_start).into_iter().for_each(prefetch);
        }
    }

    #[inline(always)]
    fn locate_rows<const HAS_RUNS: bool>(self, block: &mut Block<'a>) {
        for index in 0..BLOCK_ROWS {
            let (hash, run) = (block.hashes[index], block.runs[index]);
            let get_row = |run: u32| {
                let position =
                    if HAS_RUNS { self.set.get_table(hash).get_run_start(run) } else { run as usize };
                // SAFETY: the run is in the table, or the table is empty and this is its padding.
                unsafe {
                    Row::new(self.get_starts(hash).1.get_address().wrapping_add(position * self.stride))
                }
            };
            block.rows[0][index] = get_row(run);
            block.rows[1][index] = get_row(run + block.collision_counts[index].min(1));
        }
        // Narrow rows are fetched as far as `search_bucket` usually reads, since a miss there overlaps nothing.
        let last_byte = self.stride.max(ROW_PADDING_BYTES) - 1;
        let search_stride = if self.stride <= ROW_PADDING_BYTES { self.stride } else { 0 };
        let mut ends = [std::ptr::null(); BLOCK_ROWS];
        for ((end, row), count) in ends.iter_mut().zip(&block.rows[1]).zip(&block.collision_counts) {
            *end =
                row.get_address().wrapping_add(count.saturating_sub(1) as usize * search_stride + last_byte);
        }
        for (row, end) in block.rows[0].iter().zip(ends) {
            prefetch(row.get_address());
            prefetch(end);
        }
    }

    /// Returns a bit for each probe row that matches, and leaves its run in `runs` and the first of `rows`.
    #[inline(always)]
    fn compare_rows(self, block: &mut Block<'a>) -> u32 {
        let [mut first, mut second] = [[0; BLOCK_ROWS]; 2];
        for index in 0..BLOCK_ROWS {
            first[index] = self.fingerprint.read(block.rows[0][index]);
            second[index] = self.fingerprint.read(block.rows[1][index]);
        }
        let (mut first_bits, mut match_bits, mut search_bits) = (0u32, 0u32, 0u32);
        for index in 0..BLOCK_ROWS {
            let (expected, bit) = (block.fingerprints[index], 1 << index);
            first_bits |= if first[index] == expected { bit } else { 0 };
            match_bits |= if second[index] == expected { bit } else { 0 };
            search_bits |=
                if (second[index] < expected) & (block.collision_counts[index] > 1) { bit } else { 0 };
        }
        match_bits |= first_bits;
        let [rows, next_rows] = &mut block.rows;
        for index in 0..BLOCK_ROWS {
            let (row, next_row, is_first) =
                (rows[index], next_rows[index], first[index] == block.fingerprints[index]);
            rows[index] = select_unpredictable(is_first, row, next_row);
            block.runs[index] += u32::from(!is_first);
        }
        while search_bits != 0 {
            let index = search_bits.trailing_zeros() as usize;
            match_bits |= u32::from(self.search_bucket(block, index)) << index;
            search_bits &= search_bits - 1;
        }
        match_bits
    }

    /// Tries the runs after the first two. Returns whether one matches.
    #[inline(always)]
    fn search_bucket(self, block: &mut Block<'a>, index: usize) -> bool {
        let (hash, expected) = (block.hashes[index], block.fingerprints[index]);
        let table = self.set.get_table(hash);
        let end = match block.collision_counts[index] {
            2 => block.runs[index] + 2,
            _ => {
                table.directory[self.split.get_bucket(hash << self.split.partition_bits) + 1].get_first_run()
            }
        };
        (block.runs[index] + 1..end).any(|run| {
            // SAFETY: `run` is below `end`, so it is a run of this bucket, and `stride` is the layout's.
            let row = unsafe { table.get_row(table.get_run_start(run), self.stride) };
            (block.runs[index], block.rows[0][index]) = (run, row);
            self.fingerprint.read(row) == expected
        })
    }
}
