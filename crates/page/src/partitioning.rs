//! The rows of a batch, grouped by partition.

use std::ops::Range;

use crate::vectorize;

/// The share of the pool below which a hash partition's pages and writes would be too small.
const MIN_PARTITION_BYTES: usize = 3 << 20;
pub const MIN_PARTITION_COUNT: usize = 16;
const MAX_PARTITION_COUNT: usize = 256;

/// Returns the most hash partitions that an operator creates at one level, which is a power of two.
pub fn get_max_partition_count(pool_bytes: usize) -> usize {
    (pool_bytes / MIN_PARTITION_BYTES).next_power_of_two().clamp(MIN_PARTITION_COUNT, MAX_PARTITION_COUNT)
}

pub struct Partitioning {
    rows: Vec<u32>,
    /// The start of each partition in `rows`, followed by the end of the last one.
    offsets: Vec<u32>,
}

impl Partitioning {
    /// Groups the rows by `partitions[row]`, keeping their order within each partition.
    /// A row whose partition is `partition_count` is omitted.
    pub fn new(partitions: &[u32], partition_count: usize) -> Self {
        // Interleaving independent stripes of the input hides the latency of updating the same counter.
        const STRIPE_COUNT: usize = 4;
        let (row_count, stripe_length) = (partitions.len(), partitions.len() / STRIPE_COUNT);
        let max_partition = vectorize!(partitions.iter().fold(0, |max, &partition| max.max(partition)));
        assert!(
            max_partition as usize <= partition_count,
            "partition {max_partition} exceeds {partition_count}"
        );
        let mut cursors = vec![[0u32; STRIPE_COUNT]; partition_count + 1];
        /// Calls `visit` with each row and the cursor of its partition and stripe.
        #[inline(always)]
        fn visit_rows(
            partitions: &[u32],
            stripe_length: usize,
            cursors: &mut [[u32; STRIPE_COUNT]],
            mut visit: impl FnMut(usize, &mut u32),
        ) {
            // SAFETY: the loops below stay within `partitions`, whose maximum was checked against the cursors.
            let mut visit_row = |row: usize, stripe: usize| unsafe {
                visit(row, &mut cursors.get_unchecked_mut(*partitions.get_unchecked(row) as usize)[stripe])
            };
            for index in 0..stripe_length {
                (0..STRIPE_COUNT).for_each(|stripe| visit_row(stripe * stripe_length + index, stripe));
            }
            (STRIPE_COUNT * stripe_length..partitions.len()).for_each(|row| visit_row(row, STRIPE_COUNT - 1));
        }
        visit_rows(partitions, stripe_length, &mut cursors, |_, cursor| *cursor += 1);

        let mut total = 0;
        cursors.iter_mut().flatten().for_each(|cursor| total += std::mem::replace(cursor, total));
        let offsets = cursors.iter().map(|cursors| cursors[0]).collect();

        let mut rows = vec![0; row_count];
        let output = &mut rows[..];
        visit_rows(partitions, stripe_length, &mut cursors, |row, cursor| {
            let position = std::mem::replace(cursor, *cursor + 1);
            // SAFETY: each cursor advances as often as it was counted, so it stays below the total.
            unsafe { *output.get_unchecked_mut(position as usize) = row as u32 };
        });
        Self { rows, offsets }
    }

    /// Groups the rows by a function of their hashes.
    pub fn from_hashes(hashes: &[u64], partition_count: usize, get_partition: impl Fn(u64) -> u32) -> Self {
        let mut partitions = Vec::with_capacity(hashes.len());
        vectorize!(partitions.extend(hashes.iter().map(|&hash| get_partition(hash))));
        Self::new(&partitions, partition_count)
    }

    /// Puts all rows in one partition.
    pub fn create_single(row_count: usize) -> Self {
        Self { rows: (0..row_count as u32).collect(), offsets: vec![0, row_count as u32] }
    }

    /// Makes one partition of each of `ranges`, which must be contiguous and include all partitions that have rows.
    pub fn merge_partitions(self, ranges: impl Iterator<Item = Range<usize>>) -> Self {
        let mut offsets = vec![0];
        for range in ranges {
            assert_eq!(offsets.last(), Some(&self.offsets[range.start]), "rows precede partitions {range:?}");
            offsets.push(self.offsets[range.end]);
        }
        assert_eq!(offsets.last(), self.offsets.last(), "rows follow the last range of partitions");
        Self { offsets, ..self }
    }

    pub fn get_partition_count(&self) -> usize {
        self.offsets.len() - 1
    }

    /// Returns the rows of all partitions, in partition order.
    pub fn get_all_rows(&self) -> &[u32] {
        &self.rows[..self.offsets[self.get_partition_count()] as usize]
    }

    /// Returns the position of a partition's rows in [`Self::get_all_rows`].
    pub fn get_range(&self, partition: usize) -> Range<usize> {
        self.offsets[partition] as usize..self.offsets[partition + 1] as usize
    }
}
