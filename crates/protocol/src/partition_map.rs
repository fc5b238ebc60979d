//! The division of hash buckets among the partitions of a stage.

/// A worker's share of hashed rows, from 1 to [`FULL_WEIGHT`].
pub type Weight = u8;
pub const FULL_WEIGHT: Weight = 16;
const WEIGHTED_BUCKET_COUNT: usize = 1 << 14;

/// Gives each partition a contiguous range of buckets, in proportion to its weight. It depends only on the
/// weights, so two exchanges of one execution with equal consumer widths are co-partitioned.
#[derive(Clone, Debug)]
pub struct PartitionMap {
    partition_count: usize,
    /// By bucket. With equal weights it is empty, and each partition is one bucket.
    partitions: Vec<u16>,
}

impl PartitionMap {
    pub fn new(weights: &[Weight]) -> Self {
        let mut partitions = Vec::new();
        if weights.iter().any(|weight| *weight != weights[0]) {
            let total_weight: usize = weights.iter().copied().map(usize::from).sum();
            let mut cumulative_weight = 0;
            for (&weight, partition) in weights.iter().zip(0..) {
                cumulative_weight += usize::from(weight);
                partitions.resize(WEIGHTED_BUCKET_COUNT * cumulative_weight / total_weight, partition);
            }
        }
        Self { partition_count: weights.len(), partitions }
    }

    pub fn get_partition_count(&self) -> usize {
        self.partition_count
    }

    pub fn get_bucket_count(&self) -> u32 {
        (if self.partitions.is_empty() { self.partition_count } else { self.partitions.len() }) as u32
    }

    /// Replaces each bucket by its partition.
    pub fn map_buckets(&self, buckets: &mut [u32]) {
        if !self.partitions.is_empty() {
            buckets.iter_mut().for_each(|bucket| *bucket = self.partitions[*bucket as usize].into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_buckets(weights: &[Weight]) -> Vec<usize> {
        let map = PartitionMap::new(weights);
        let mut buckets = Vec::from_iter(0..map.get_bucket_count());
        map.map_buckets(&mut buckets);
        assert!(buckets.is_sorted());
        buckets.chunk_by(u32::eq).map(<[_]>::len).collect()
    }

    #[test]
    fn divides_buckets_by_weight() {
        assert_eq!(count_buckets(&[16, 16, 16]), [1, 1, 1]);
        assert_eq!(count_buckets(&[16, 12, 4]), [8192, 6144, 2048]);
    }
}
