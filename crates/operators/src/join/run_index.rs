//! Assigns rows to the runs of a [table](super::table), without sorting them.
//!
//! The slot bitmaps alone give the run of the first row in each slot. Only the collisions, under a tenth of the rows,
//! are sorted. Random accesses go to the directory and to one array of row indexes, which fit the cache together.

use plimsoll_page::vectorize;

use super::layout::HashSplit;
use super::table::Bucket;

pub struct RunIndex {
    pub directory: Vec<Bucket>,
    /// The position of each run in `row_order`, followed by the row count. It is empty if every run is one row.
    pub run_starts: Vec<u32>,
    /// The indexes of the rows, in the order of their runs.
    pub row_order: Vec<u32>,
}

impl RunIndex {
    /// An upper bound on the memory of [`Self::build`] for each row, not counting `directory` and `run_starts`.
    pub const ROW_BYTES: usize = 12;

    /// Indexes rows by their `keys`, which are [truncated hashes](HashSplit::truncate_hash).
    /// Unless `keeps_duplicates`, a run has one row.
    pub fn build(keys: &[u64], split: HashSplit, keeps_duplicates: bool) -> Self {
        let mut directory = vec![Bucket::default(); (1 << split.bucket_bits) + 1];
        let mut collisions = occupy_slots(&mut directory, keys, split);
        let mut row_order = list_slot_rows(&mut directory, keys, split);
        let get_key = |row: u32| keys[row as usize];
        remove_slot_duplicates(&mut collisions, &directory, &row_order, keys, split);
        let collision_counts = sort_collisions(&mut collisions, keys, split);

        // Each bucket's collisions are inserted after its slots' rows, from the last bucket to the first.
        let mut end = row_order.len();
        row_order.resize(end + collisions.len(), 0);
        vectorize! {
            for (index, &row) in collisions.iter().enumerate().rev() {
                let start = directory[split.get_bucket(get_key(row))].get_first_collision() as usize;
                row_order.copy_within(start..end, start + index + 1);
                (row_order[start + index], end) = (row, start);
            }
            directory.iter_mut().zip(collision_counts).fold(0, |run, (bucket, count)| bucket.assign_runs(run, count));
        }
        drop(collisions);
        let mut index = Self { directory, run_starts: Vec::new(), row_order };
        if keeps_duplicates && index.row_order.len() < keys.len() {
            index.add_duplicates(keys, split);
        }
        index
    }

    /// Returns the indexes of the rows whose run has other rows too.
    pub fn list_duplicate_rows(&self) -> impl Iterator<Item = &u32> {
        let runs =
            self.run_starts.windows(2).map(|bounds| &self.row_order[bounds[0] as usize..bounds[1] as usize]);
        runs.filter(|rows| rows.len() > 1).flatten()
    }

    /// Replaces the one row of each run with all its rows.
    fn add_duplicates(&mut self, keys: &[u64], split: HashSplit) {
        let (directory, run_rows) = (&self.directory[..], &self.row_order[..]);
        let mut runs = vec![0u32; keys.len()];
        let mut cursors = vec![0u32; run_rows.len() + 1];
        vectorize! {
            for (row_run, &key) in runs.iter_mut().zip(keys) {
                let mut run = get_slot_run(directory, split, key);
                if keys[run_rows[run] as usize] != key {
                    let bucket = split.get_bucket(key);
                    run = directory[bucket].get_first_collision() as usize;
                    let collisions = &run_rows[run..directory[bucket + 1].get_first_run() as usize];
                    run += collisions.partition_point(|&row| keys[row as usize] < key);
                }
                *row_run = run as u32;
                cursors[run] += 1;
            }
        }
        convert_counts_to_ends(&mut cursors);
        self.row_order.resize(keys.len(), 0);
        for (row, run) in runs.into_iter().enumerate().rev() {
            cursors[run as usize] -= 1;
            self.row_order[cursors[run as usize] as usize] = row as u32;
        }
        self.run_starts = cursors;
    }
}

#[inline(always)]
fn get_slot_run(directory: &[Bucket], split: HashSplit, key: u64) -> usize {
    directory[split.get_bucket(key)].get_slot_run(split.get_slot(key)) as usize
}

fn convert_counts_to_ends(counts: &mut [u32]) {
    let mut total = 0;
    for count in counts {
        total += *count;
        *count = total;
    }
}

/// Returns the rows that are not the first in their slot.
fn occupy_slots(directory: &mut [Bucket], keys: &[u64], split: HashSplit) -> Vec<u32> {
    let mut rows = vec![0; keys.len()];
    let count = vectorize! {
        let (rows, directory, split, mut count) = (&mut rows[..], directory, split, 0);
        for (&key, row) in keys.iter().zip(0..) {
            rows[count] = row;
            count += usize::from(directory[split.get_bucket(key)].occupy_slot(split.get_slot(key)));
        }
        count
    };
    rows.truncate(count);
    rows
}

/// Numbers the runs as if there were no collisions, and returns the first row of each.
fn list_slot_rows(directory: &mut [Bucket], keys: &[u64], split: HashSplit) -> Vec<u32> {
    let mut rows = Vec::with_capacity(keys.len());
    vectorize! {
        rows.resize(directory.iter_mut().fold(0, |run, bucket| bucket.assign_runs(run, 0)) as usize, 0);
        let (rows, directory, split) = (&mut rows[..], &*directory, split);
        for (row, &key) in keys.iter().enumerate().rev() {
            rows[get_slot_run(directory, split, key)] = row as u32;
        }
    }
    rows
}

/// Removes the `rows` that have the key of their slot's first row, which is in `slot_rows`.
fn remove_slot_duplicates(
    rows: &mut Vec<u32>,
    directory: &[Bucket],
    slot_rows: &[u32],
    keys: &[u64],
    split: HashSplit,
) {
    let count = vectorize! {
        let (rows, directory, slot_rows, keys, split, mut count) = (&mut rows[..], directory, slot_rows, keys, split, 0);
        for index in 0..rows.len() {
            let key = keys[rows[index] as usize];
            rows[count] = rows[index];
            count += usize::from(keys[slot_rows[get_slot_run(directory, split, key)] as usize] != key);
        }
        count
    };
    rows.truncate(count);
}

/// Sorts `rows` by key and keeps one for each key. Returns their number in each bucket.
fn sort_collisions(rows: &mut Vec<u32>, keys: &[u64], split: HashSplit) -> Vec<u32> {
    let get_bucket = |row: u32| split.get_bucket(keys[row as usize]);
    let count_rows = |rows: &[u32]| {
        let mut counts = vec![0u32; (1 << split.bucket_bits) + 1];
        rows.iter().for_each(|&row| counts[get_bucket(row)] += 1);
        counts
    };
    let mut cursors = count_rows(rows);
    convert_counts_to_ends(&mut cursors);
    for row in rows.clone() {
        cursors[get_bucket(row)] -= 1;
        rows[cursors[get_bucket(row)] as usize] = row;
    }
    for bounds in cursors.windows(2).filter(|bounds| bounds[1] - bounds[0] > 1) {
        rows[bounds[0] as usize..bounds[1] as usize].sort_unstable_by_key(|&row| keys[row as usize]);
    }
    drop(cursors);
    rows.dedup_by_key(|row| keys[*row as usize]);
    count_rows(rows)
}
