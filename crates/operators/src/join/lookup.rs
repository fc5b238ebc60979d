//! Finds the runs that a batch of hashes selects.
//!
//! A lookup is a chain of cache misses: the bucket, the run's start if the table has duplicates, and the row.
//! Each link is a stage that prefetches for the next one, and runs one block of rows ahead of it. A stage is a
//! loop without branches, which vectorizes. Prefetches have loops of their own, because one that misses the TLB
//! holds up the instructions after it. The few rows that must search a bucket's collisions do so in a last stage.

use std::hint::select_unpredictable;

use arrow::buffer::{BooleanBuffer, NullBuffer};
use plimsoll_page::{collect_bits, list_set_bits, prefetch, vectorize};

use super::layout::{HashSplit, MAX_COPIED_ROW_BYTES, RowLayout};
use super::row::{Field, ROW_PADDING_BYTES, Row, RowWords};
use super::table::{Bucket, Table};
use crate::hot_keys::select_hashes;

pub const BLOCK_ROWS: usize = 64;
/// The most blocks between the first stage and the last.
const MAX_STAGE_COUNT: usize = 5;
/// The matched rows of larger tables would leave the cache before their columns are gathered.
const MAX_CACHED_TABLE_BYTES: usize = 8 << 20;
const MAX_CACHED_DIRECTORY_BYTES: usize = 1 << 20;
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
    bucket_addresses: [&'table Bucket; BLOCK_ROWS],
    buckets: [Bucket; BLOCK_ROWS],
    /// [`NO_FINGERPRINT`] for a probe row whose slot is empty.
    fingerprints: [u64; BLOCK_ROWS],
    /// The candidate run. It is 0 if the slot is empty.
    runs: [u32; BLOCK_ROWS],
    /// The first row of the candidate run.
    rows: [Row<'table>; BLOCK_ROWS],
    /// A bit for each probe row whose slot is occupied, if the tables have runs.
    found_bits: u64,
    /// A bit for each probe row whose candidate matches.
    match_bits: u64,
    /// A bit for each probe row that may still match a collision.
    search_bits: u64,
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
        self.tables[hash.rotate_left(self.layout.split.partition_bits) as usize & (self.tables.len() - 1)]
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
        let Some((rows, hashes)) = self.select_candidates(hashes, validity) else {
            return self.look_up_runs(hashes, validity, copies);
        };
        let mut matches = self.look_up_runs(&hashes, None, copies);
        matches.probe_rows.iter_mut().for_each(|row| *row = rows[*row as usize]);
        matches
    }

    /// If there is one table, whose directory is in cache and rejects most of the first `hashes`, returns the valid rows
    /// that it does not reject, and their hashes.
    fn select_candidates(
        &self,
        hashes: &[u64],
        validity: Option<&NullBuffer>,
    ) -> Option<(Vec<u32>, Vec<u64>)> {
        let ([Table { directory, .. }], split) = (self.tables, self.layout.split) else { return None };
        let directory = &directory[..];
        let has_slot = move |hash: u64| {
            // SAFETY: every table of the layout has a bucket for each value of the bucket bits.
            unsafe { directory.get_unchecked(split.get_bucket(hash)) }.has_slot(split.get_slot(hash))
        };
        let sample = hashes
            .first_chunk::<BLOCK_ROWS>()
            .filter(|_| size_of_val(directory) <= MAX_CACHED_DIRECTORY_BYTES)?;
        if sample.iter().filter(|&&hash| has_slot(hash)).count() > BLOCK_ROWS / 2 {
            return None;
        }
        let mask = select_hashes(hashes, has_slot);
        let mask = validity.map_or(mask.clone(), |validity| &mask & validity.inner());
        let rows = list_set_bits(&mask);
        let hashes = rows.iter().map(|&row| hashes[row as usize]).collect();
        Some((rows, hashes))
    }

    fn look_up_runs(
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
        let Some((rows, candidates)) = self.select_candidates(hashes, validity) else {
            return self.look_up_rows(hashes, validity);
        };
        let (matches, words) = self.look_up_rows(&candidates, None);
        let mut flags = vec![0; hashes.len()];
        matches.set_indices().for_each(|index| flags[rows[index] as usize] = 1);
        (collect_bits(flags), words)
    }

    fn look_up_rows(&self, hashes: &[u64], validity: Option<&NullBuffer>) -> (BooleanBuffer, RowWords<'a>) {
        let mut mask = Vec::<u64>::with_capacity(hashes.len().div_ceil(BLOCK_ROWS));
        let mut words = RowWords::with_capacity(&self.layout.word_offsets, hashes.len());
        self.run_stages::<false>(
            hashes,
            validity,
            #[inline(always)]
            |block, bits, _| {
                mask.push(bits.to_le());
                words.append_block(&block.rows, bits);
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
        mut accept: impl FnMut(&Block<'a>, u64, u32),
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
        let valid_words = list_valid_words(validity, hashes.len());
        let empty_block = Block {
            hashes: [0; BLOCK_ROWS],
            bucket_addresses: [&self.tables[0].directory[0]; BLOCK_ROWS],
            buckets: [Bucket::default(); BLOCK_ROWS],
            fingerprints: [NO_FINGERPRINT; BLOCK_ROWS],
            runs: [0; BLOCK_ROWS],
            rows: [starts[0].1; BLOCK_ROWS],
            found_bits: 0,
            match_bits: 0,
            search_bits: 0,
        };
        vectorize! {
            let (stages, mut blocks) = (stages, [empty_block; MAX_STAGE_COUNT]);
            let (block_count, last_stage) = (valid_words.len(), 3 + usize::from(HAS_RUNS));
            for step in 0..block_count + last_stage {
                let get_index = |stage: usize| step.checked_sub(stage).filter(|&index| index < block_count);
                if let Some(index) = get_index(0) {
                    stages.locate_buckets(&mut blocks[index % MAX_STAGE_COUNT], &hashes[index * BLOCK_ROWS..]);
                }
                if let Some(index) = get_index(1) {
                    stages.locate_runs::<HAS_RUNS>(&mut blocks[index % MAX_STAGE_COUNT]);
                }
                if let Some(index) = get_index(last_stage - 2) {
                    stages.locate_rows::<HAS_RUNS>(&mut blocks[index % MAX_STAGE_COUNT]);
                }
                if let Some(index) = get_index(last_stage - 1) {
                    stages.compare_rows::<HAS_RUNS>(&mut blocks[index % MAX_STAGE_COUNT]);
                }
                let Some(index) = get_index(last_stage) else { continue };
                let block = &mut blocks[index % MAX_STAGE_COUNT];
                stages.search_collisions::<HAS_RUNS>(block);
                accept(block, block.match_bits & valid_words[index], (index * BLOCK_ROWS) as u32);
            }
        }
    }

    #[inline(always)]
    fn append_matches(&self, block: &Block<'a>, bits: u64, first_probe_row: u32, matches: &mut Matches<'a>) {
        if bits == u64::MAX {
            matches.probe_rows.extend(first_probe_row..first_probe_row + BLOCK_ROWS as u32);
            matches.first_rows.extend_from_slice(&block.rows);
        } else {
            matches.probe_rows.extend(list_indexes(bits).map(|index| first_probe_row + index as u32));
            matches.first_rows.extend(list_indexes(bits).map(|index| block.rows[index]));
        }
        if let Some(run_lengths) = &mut matches.run_lengths {
            run_lengths.extend(list_indexes(bits).map(|index| {
                let (table, run) = (self.get_table(block.hashes[index]), block.runs[index]);
                (table.get_run_start(run + 1) - table.get_run_start(run)) as u32
            }));
        }
    }
}

/// Returns a word for each block of `row_count` rows, with a bit for each row that is valid in `validity`.
pub fn list_valid_words(validity: Option<&NullBuffer>, row_count: usize) -> Vec<u64> {
    let bits = validity.map_or_else(|| BooleanBuffer::new_set(row_count), |nulls| nulls.inner().clone());
    bits.bit_chunks().iter_padded().take(row_count.div_ceil(BLOCK_ROWS)).collect()
}

/// Returns the indexes of the set bits, with a length that `extend` trusts.
#[inline(always)]
pub fn list_indexes(mut bits: u64) -> impl Iterator<Item = usize> + Clone {
    (0..bits.count_ones()).map(move |_| {
        let index = bits.trailing_zeros() as usize % BLOCK_ROWS;
        bits &= bits - 1;
        index
    })
}

impl<'a> Stages<'a, '_> {
    #[inline(always)]
    fn get_starts(self, hash: u64) -> (*const Bucket, Row<'a>) {
        let index = hash.rotate_left(self.split.partition_bits) as usize & (self.starts.len() - 1);
        // SAFETY: `run_stages` checked that the length is a power of two.
        unsafe { *self.starts.get_unchecked(index) }
    }

    /// Calls `visit` with the index and the [`Self::starts`] of each hash. For one table, that loop vectorizes.
    #[inline(always)]
    fn visit_starts(
        self,
        hashes: &[u64; BLOCK_ROWS],
        mut visit: impl FnMut(usize, (*const Bucket, Row<'a>)),
    ) {
        if let [starts] = *self.starts {
            for index in 0..BLOCK_ROWS {
                visit(index, starts);
            }
        } else {
            for (index, &hash) in hashes.iter().enumerate() {
                visit(index, self.get_starts(hash));
            }
        }
    }

    /// Starts the block with the leading `hashes`. If there are too few, it keeps older ones.
    #[inline(always)]
    fn locate_buckets(self, block: &mut Block<'a>, hashes: &[u64]) {
        match hashes.first_chunk() {
            Some(hashes) => block.hashes = *hashes,
            None => block.hashes[..hashes.len()].copy_from_slice(hashes),
        }
        self.visit_starts(
            &block.hashes,
            #[inline(always)]
            |index, (directory, _)| {
                // SAFETY: every table of the layout has a bucket for each value of the bucket bits.
                block.bucket_addresses[index] =
                    unsafe { &*directory.add(self.split.get_bucket(block.hashes[index])) };
            },
        );
        block.bucket_addresses.iter().for_each(|&bucket| prefetch(bucket));
    }

    #[inline(always)]
    fn locate_runs<const HAS_RUNS: bool>(self, block: &mut Block<'a>) {
        block.buckets.iter_mut().zip(&block.bucket_addresses).for_each(|(copy, &bucket)| *copy = *bucket);
        let mut found_bits = 0u64;
        for (index, &bucket) in block.buckets.iter().enumerate() {
            let hash = block.hashes[index];
            let slot = self.split.get_slot(hash);
            let is_found = bucket.has_slot(slot);
            block.fingerprints[index] =
                if is_found { self.split.get_fingerprint(hash) } else { NO_FINGERPRINT };
            block.runs[index] = if is_found { bucket.get_slot_run(slot) } else { 0 };
            found_bits |= if is_found { 1 << index } else { 0 };
        }
        if HAS_RUNS {
            block.found_bits = found_bits;
            for index in list_indexes(found_bits) {
                let run_starts = &self.set.get_table(block.hashes[index]).run_starts;
                prefetch(run_starts.as_ptr().wrapping_add(block.runs[index] as usize));
            }
        }
    }

    /// Returns the first row of `run` in the table of `hash`.
    ///
    /// # Safety
    /// `run` must be in that table, or be 0.
    #[inline(always)]
    unsafe fn get_row<const HAS_RUNS: bool>(self, hash: u64, run: u32) -> Row<'a> {
        let position = if HAS_RUNS { self.set.get_table(hash).get_run_start(run) } else { run as usize };
        // SAFETY: the run is in the table, or the table is empty and this is its padding.
        unsafe { Row::new(self.get_starts(hash).1.get_address().wrapping_add(position * self.stride)) }
    }

    #[inline(always)]
    fn locate_rows<const HAS_RUNS: bool>(self, block: &mut Block<'a>) {
        // SAFETY: `locate_runs` chose the run of an occupied slot, or 0.
        let get_row =
            |index: usize| unsafe { self.get_row::<HAS_RUNS>(block.hashes[index], block.runs[index]) };
        if HAS_RUNS {
            // This loop does not vectorize, so it skips empty slots. Their older rows match no `NO_FINGERPRINT`.
            for index in list_indexes(block.found_bits) {
                block.rows[index] = get_row(index);
                block.rows[index].prefetch_bytes(self.stride);
            }
            return;
        }
        self.visit_starts(
            &block.hashes,
            #[inline(always)]
            |index, (_, first_row)| {
                let offset = block.runs[index] as usize * self.stride;
                // SAFETY: as above, and every run is one row.
                block.rows[index] = unsafe { Row::new(first_row.get_address().wrapping_add(offset)) };
            },
        );
        block.rows.iter().for_each(|row| row.prefetch_bytes(self.stride));
    }

    /// Compares each probe row with the run of its slot, and prefetches the collisions of those that differ.
    #[inline(always)]
    fn compare_rows<const HAS_RUNS: bool>(self, block: &mut Block<'a>) {
        let mut fingerprints = [0; BLOCK_ROWS];
        fingerprints
            .iter_mut()
            .zip(&block.rows)
            .for_each(|(value, &row)| *value = self.fingerprint.read(row));
        let (mut match_bits, mut collision_bits) = (0u64, 0u64);
        for (index, fingerprint) in fingerprints.into_iter().enumerate() {
            let (expected, bit) = (block.fingerprints[index], 1 << index);
            let has_collisions =
                (expected != NO_FINGERPRINT) & (block.buckets[index].get_collision_count() > 0);
            match_bits |= if fingerprint == expected { bit } else { 0 };
            collision_bits |= if has_collisions { bit } else { 0 };
        }
        (block.match_bits, block.search_bits) = (match_bits, collision_bits & !match_bits);
        for index in list_indexes(block.search_bits) {
            let bucket = block.buckets[index];
            // SAFETY: the bucket has a collision.
            let row = unsafe { self.get_row::<HAS_RUNS>(block.hashes[index], bucket.get_first_collision()) };
            row.prefetch_bytes(bucket.get_collision_count() as usize * self.stride);
        }
    }

    #[inline(always)]
    fn search_collisions<const HAS_RUNS: bool>(self, block: &mut Block<'a>) {
        for index in list_indexes(block.search_bits) {
            let (hash, bucket) = (block.hashes[index], block.buckets[index]);
            // SAFETY: each run below is a collision of the bucket.
            let get_row = |run| unsafe { self.get_row::<HAS_RUNS>(hash, run) };
            let is_match = |run| self.fingerprint.read(get_row(run)) == block.fingerprints[index];
            // The first two collisions are tried without a branch.
            let (first, count) = (bucket.get_first_collision(), bucket.get_collision_count());
            let mut run = select_unpredictable(is_match(first) | (count == 1), first, first + 1);
            if !is_match(run) & (count > 2) {
                let bucket = self.split.get_bucket(hash);
                run = self
                    .set
                    .get_table(hash)
                    .list_collisions(bucket)
                    .rfind(|&run| is_match(run))
                    .unwrap_or(run);
            }
            block.match_bits |= u64::from(is_match(run)) << index;
            (block.runs[index], block.rows[index]) = (run, get_row(run));
        }
    }
}
