//! The rows of a batch, grouped by partition.

use std::ops::Range;

use crate::vectorize;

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
        let stripe_length = partitions.len() / STRIPE_COUNT;
        let (striped, tail) = partitions.split_at(stripe_length * STRIPE_COUNT);
        let stripes: [&[u32]; STRIPE_COUNT] =
            std::array::from_fn(|index| &striped[index * stripe_length..][..stripe_length]);

        let mut cursors = vec![[0u32; STRIPE_COUNT]; partition_count + 1];
        for index in 0..stripe_length {
            for (stripe, partitions) in stripes.iter().enumerate() {
                cursors[partitions[index] as usize][stripe] += 1;
            }
        }
        tail.iter().for_each(|&partition| cursors[partition as usize][STRIPE_COUNT - 1] += 1);

        let mut total = 0;
        cursors.iter_mut().flatten().for_each(|cursor| total += std::mem::replace(cursor, total));
        let offsets = cursors.iter().map(|cursors| cursors[0]).collect();

        let mut rows = vec![0; partitions.len()];
        let mut place = |partition: u32, stripe: usize, row: usize| {
            let cursor = &mut cursors[partition as usize][stripe];
            rows[*cursor as usize] = row as u32;
            *cursor += 1;
        };
        for index in 0..stripe_length {
            for (stripe, partitions) in stripes.iter().enumerate() {
                place(partitions[index], stripe, stripe * stripe_length + index);
            }
        }
        tail.iter()
            .zip(striped.len()..)
            .for_each(|(&partition, row)| place(partition, STRIPE_COUNT - 1, row));
        Self { rows, offsets }
    }

    /// Groups the rows by a function of their hashes.
    pub fn from_hashes(hashes: &[u64], partition_count: usize, get_partition: impl Fn(u64) -> u32) -> Self {
        let mut partitions = vec![0; hashes.len()];
        vectorize! {
            partitions.iter_mut().zip(hashes).for_each(|(partition, &hash)| *partition = get_partition(hash));
        }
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
