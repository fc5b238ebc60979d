//! An immutable hash table of packed rows, grouped by bucket.
//!
//! Rows with equal bucket and fingerprint form a *run*. A bucket holds one run for each of its occupied slots, in
//! slot order, and then its *collisions*: the runs whose slot was taken. The directory has one word for each bucket:
//! a bitmap of the occupied slots, and the number of runs in all earlier buckets. The bitmap rejects most misses,
//! and its population count gives the exact run of over 90% of the keys. A lookup thus takes two cache misses, both
//! prefetched, and the directory costs 1.3 to 2.7 bytes a row.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::Int8Array;
use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, get_decoded_width};
use plimsoll_protocol::Result;

use super::layout::RowLayout;
use super::plan::{Side, get_match_flags};
use super::row::{ROW_PADDING_BYTES, Row};
use super::sharing::MemberTrees;

pub struct Table {
    /// One word for each bucket, and a last one that holds the total run count.
    pub(super) directory: Vec<Bucket>,
    /// The first row of each run, followed by the row count. It is empty if every run is one row.
    pub(super) run_starts: Vec<u32>,
    pub(super) rows: Vec<u8>,
    pub(super) strings: Vec<Vec<u8>>,
    /// Two bits for each row of a tracked side: see [`Flag`].
    pub(super) flags: Vec<AtomicU8>,
    pub(super) partition_prefix: u64,
    /// It is empty unless the join is shared.
    pub(super) member_trees: MemberTrees,
}

#[derive(Clone, Copy)]
pub enum Flag {
    RowMatched = 1,
    /// Set on the first row of a run once all its rows have matched.
    RunMatched = 2,
}

/// A directory entry: from the top, 30 bits of first run, 2 of collision count, and the bitmap of 32 slots.
#[derive(Clone, Copy, Default)]
pub struct Bucket(u64);

impl Bucket {
    /// Returns whether the slot was already occupied.
    #[inline(always)]
    pub fn occupy_slot(&mut self, slot: u32) -> bool {
        let was_occupied = self.has_slot(slot);
        self.0 |= 1 << slot;
        was_occupied
    }

    /// Returns the end of the bucket's runs.
    #[inline(always)]
    pub fn assign_runs(&mut self, first_run: u32, collision_count: u32) -> u32 {
        self.0 = u64::from(self.0 as u32) | u64::from(first_run << 2 | collision_count.min(3)) << 32;
        self.get_first_collision() + collision_count
    }

    #[inline(always)]
    pub fn get_first_run(self) -> u32 {
        (self.0 >> 34) as u32
    }

    /// Returns the number of collisions, or 3 if there are more.
    #[inline(always)]
    pub fn get_collision_count(self) -> u32 {
        (self.0 >> 32) as u32 & 3
    }

    #[inline(always)]
    pub fn get_first_collision(self) -> u32 {
        self.get_first_run() + (self.0 as u32).count_ones()
    }

    #[inline(always)]
    pub fn has_slot(self, slot: u32) -> bool {
        self.0 as u32 >> slot & 1 != 0
    }

    /// Returns the run of an occupied `slot`.
    #[inline(always)]
    pub fn get_slot_run(self, slot: u32) -> u32 {
        self.get_first_run() + (self.0 as u32 & ((1 << slot) - 1)).count_ones()
    }
}

impl Table {
    /// Returns a table in which every lookup misses.
    pub fn create_empty(layout: &RowLayout) -> Self {
        Self {
            directory: vec![Bucket::default(); (1 << layout.split.bucket_bits) + 1],
            run_starts: Vec::new(),
            rows: vec![0; ROW_PADDING_BYTES],
            strings: Vec::new(),
            flags: Vec::new(),
            partition_prefix: 0,
            member_trees: MemberTrees::default(),
        }
    }

    pub fn get_allocated_bytes(&self) -> usize {
        let sizes = [
            8 * self.directory.capacity(),
            4 * self.run_starts.capacity(),
            self.rows.capacity(),
            self.flags.capacity(),
            size_of::<Vec<u8>>() * self.strings.capacity(),
        ];
        sizes
            .into_iter()
            .chain(self.strings.iter().map(Vec::capacity))
            .map(get_allocation_bytes)
            .sum::<usize>()
            + self.member_trees.get_allocated_bytes()
    }

    pub fn get_position(&self, layout: &RowLayout, row: Row) -> u32 {
        ((row.get_address().addr() - self.rows.as_ptr().addr()) / layout.stride) as u32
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
        self.scan_buckets(layout, side, 0..self.directory.len() - 1, [false, true].map(select), &mut visit)
    }

    /// Calls `visit` with the stored rows in the bucket of `hash`.
    pub fn scan_bucket(
        &self,
        layout: &RowLayout,
        side: &Side,
        hash: u64,
        mut visit: impl FnMut(Batch) -> Result<()>,
    ) -> Result<()> {
        let bucket = layout.split.get_bucket(hash);
        self.scan_buckets(layout, side, bucket..bucket + 1, [true; 2], &mut visit)
    }

    /// `selections` is by match flag.
    fn scan_buckets(
        &self,
        layout: &RowLayout,
        side: &Side,
        buckets: Range<usize>,
        selections: [bool; 2],
        visit: &mut dyn FnMut(Batch) -> Result<()>,
    ) -> Result<()> {
        let fixed_row_bytes: usize = side.types.iter().map(get_decoded_width).sum();
        let is_selected =
            |row| !side.is_tracked() || selections[usize::from(self.has_flag(layout, row, Flag::RowMatched))];
        let mut entries = self.iterate_rows(layout, buckets).filter(|(_, row)| is_selected(*row)).peekable();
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
            true => {
                let get_hash = |(&bucket, &row)| {
                    self.partition_prefix
                        | (bucket as u64) << layout.split.fingerprint_bits
                        | layout.fingerprint.read(row)
                };
                let other_keys =
                    side.keys[..side.keys.len() - 1].iter().map(|&key| layout.gather_column(key, rows));
                let hashes: Vec<_> = buckets.iter().zip(rows).map(get_hash).collect();
                layout.recover_key(column, &hashes, &Vec::from_iter(other_keys))
            }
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
    fn iterate_rows<'a>(
        &'a self,
        layout: &'a RowLayout,
        buckets: Range<usize>,
    ) -> impl Iterator<Item = (usize, Row<'a>)> {
        buckets.flat_map(move |bucket| {
            let words = &self.directory[bucket..];
            let positions =
                self.get_run_start(words[0].get_first_run())..self.get_run_start(words[1].get_first_run());
            // SAFETY: the runs of a bucket end at or before the row count, and `layout` is this table's.
            positions.map(move |position| (bucket, unsafe { self.get_row(position, layout.stride) }))
        })
    }

    #[inline(always)]
    pub(super) fn list_collisions(&self, bucket: usize) -> Range<u32> {
        self.directory[bucket].get_first_collision()..self.directory[bucket + 1].get_first_run()
    }

    #[inline(always)]
    pub(super) fn get_run_start(&self, run: u32) -> usize {
        self.run_starts.get(run as usize).map_or(run as usize, |&start| start as usize)
    }

    /// # Safety
    ///
    /// `position` must be at most the row count. At that value the row is the padding, which must not be gathered.
    /// Unless `position` is 0, `stride` must be that of this table's layout.
    #[inline(always)]
    pub(super) unsafe fn get_row(&self, position: usize, stride: usize) -> Row<'_> {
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

/// Returns the row `offset` rows after `first_row`.
///
/// # Safety
///
/// Unless `offset` is 0, `first_row` must start a run of more than `offset` rows in a table with `layout`.
#[inline(always)]
pub unsafe fn get_run_row<'a>(layout: &RowLayout, first_row: Row<'a>, offset: u32) -> Row<'a> {
    // SAFETY: the rows of a run are consecutive in one table.
    unsafe { Row::new(first_row.get_address().wrapping_add(offset as usize * layout.stride)) }
}
