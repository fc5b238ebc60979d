//! The rows of a batch, grouped by partition.

use std::ops::Range;

use crate::vectorize;

/// The share of the pool below which a hash partition's pages and writes would be too small.
const MIN_PARTITION_BYTES: usize = 3 << 20;
pub const MIN_PARTITION_COUNT: usize = 16;
const MAX_PARTITION_COUNT: usize = 256;
/// Up to this many partitions, a vector pass for each is faster than a counting sort.
#[cfg(target_arch = "x86_64")]
const MAX_FILTERED_PARTITION_COUNT: usize = 48;

/// Returns the most hash partitions that an operator creates at one level, which is a power of two.
pub fn get_max_partition_count(pool_bytes: usize) -> usize {
    (pool_bytes / MIN_PARTITION_BYTES).next_power_of_two().clamp(MIN_PARTITION_COUNT, MAX_PARTITION_COUNT)
}

pub struct Partitioning {
    rows: Vec<u32>,
    /// The start of each partition in `rows`, followed by the end of the last one.
    offsets: Vec<u32>,
    /// Omitted rows included. Every index in `rows` is smaller.
    input_row_count: usize,
}

impl Partitioning {
    /// Groups the rows by `partitions[row]`, keeping their order within each partition.
    /// A row whose partition is `partition_count` is omitted.
    pub fn new(partitions: &[u32], partition_count: usize) -> Self {
        let max_partition = vectorize!(partitions.iter().fold(0, |max, &partition| max.max(partition)));
        assert!(
            max_partition as usize <= partition_count,
            "partition {max_partition} exceeds {partition_count}"
        );
        #[cfg(target_arch = "x86_64")]
        if partition_count <= MAX_FILTERED_PARTITION_COUNT && is_x86_feature_detected!("avx512vbmi2") {
            // SAFETY: every processor with VBMI2 has the other features too.
            return unsafe { Self::filter_rows(partitions, partition_count) };
        }
        // Interleaving independent stripes of the input hides the latency of updating the same counter.
        const STRIPE_COUNT: usize = 4;
        let (row_count, stripe_length) = (partitions.len(), partitions.len() / STRIPE_COUNT);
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
        Self { rows, offsets, input_row_count: partitions.len() }
    }

    /// Selects the rows of one partition after another, 64 rows at a time.
    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,popcnt")]
    fn filter_rows(partitions: &[u32], partition_count: usize) -> Self {
        use std::arch::x86_64::*;

        let mut bytes = vec![u8::MAX; partitions.len().next_multiple_of(64)];
        bytes.iter_mut().zip(partitions).for_each(|(byte, &partition)| *byte = partition as u8);
        // SAFETY: a vector has 64 bytes.
        let load = |bytes: &[u8; 64]| unsafe { _mm512_loadu_si512(bytes.as_ptr().cast()) };
        let lanes = load(&std::array::from_fn(|lane| lane as u8));
        let mut rows = Vec::<u32>::with_capacity(partitions.len() + 16);
        let (mut offsets, mut end) = (vec![0; partition_count + 1], 0);
        for (partition, offset) in offsets[1..].iter_mut().enumerate() {
            let (partition, mut first_row) = (_mm512_set1_epi8(partition as i8), _mm512_setzero_si512());
            for group in bytes.as_chunks::<64>().0 {
                let mask = _mm512_cmpeq_epi8_mask(load(group), partition);
                let (mut selected, mut position) = (_mm512_mask_compress_epi8(lanes, mask, lanes), end);
                end += mask.count_ones() as usize;
                loop {
                    let values =
                        _mm512_add_epi32(_mm512_cvtepu8_epi32(_mm512_castsi512_si128(selected)), first_row);
                    // SAFETY: no row is selected twice, so `position` is at most the row count, and 16 more fit.
                    unsafe { _mm512_storeu_si512(rows.as_mut_ptr().add(position).cast(), values) };
                    position += 16;
                    if position >= end {
                        break;
                    }
                    selected = _mm512_alignr_epi32::<4>(selected, selected);
                }
                first_row = _mm512_add_epi32(first_row, _mm512_set1_epi32(64));
            }
            *offset = end as u32;
        }
        // SAFETY: the stores covered every position below `end`.
        unsafe { rows.set_len(end) };
        Self { rows, offsets, input_row_count: partitions.len() }
    }

    /// Groups the rows by a function of their hashes.
    pub fn from_hashes(hashes: &[u64], partition_count: usize, get_partition: impl Fn(u64) -> u32) -> Self {
        let mut partitions = Vec::with_capacity(hashes.len());
        vectorize!(partitions.extend(hashes.iter().map(|&hash| get_partition(hash))));
        Self::new(&partitions, partition_count)
    }

    /// Puts all rows in one partition.
    pub fn create_single(row_count: usize) -> Self {
        Self {
            rows: (0..row_count as u32).collect(),
            offsets: vec![0, row_count as u32],
            input_row_count: row_count,
        }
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

    pub(crate) fn get_input_row_count(&self) -> usize {
        self.input_row_count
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
