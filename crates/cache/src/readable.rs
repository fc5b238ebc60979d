//! Which buckets of a scan this worker can read.

use plimsoll_protocol::cache::piece::BucketSet;
use plimsoll_protocol::cache::plan::CacheCoverage;

use crate::PartitionCache;

impl PartitionCache {
    /// Returns the buckets of which the cache has all columns in all segments of `coverage`, or none while its disk has
    /// failed. It does no I/O.
    pub fn list_readable_buckets(&self, coverage: &CacheCoverage) -> BucketSet {
        if self.get_status().capacity_bytes == 0 {
            return BucketSet::default();
        }
        let mut buckets = BucketSet::create_full();
        for read in &coverage.segments {
            let holdings = self.access_catalog(|catalog| catalog.list_holdings(read.segment));
            for column in &coverage.columns {
                let headers = holdings.iter().map(|holding| &holding.header);
                let sets =
                    headers.filter(|header| header.columns.contains(column)).map(|header| &header.buckets);
                buckets = buckets.compute_intersection(&BucketSet::from_union(sets));
            }
        }
        buckets
    }
}
