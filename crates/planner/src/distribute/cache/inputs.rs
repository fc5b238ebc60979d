//! The scans for which a plan may read the cache.

use std::sync::Arc;

use plimsoll_protocol::cache::plan::{CacheCandidate, CacheCosts, CacheCoverage};
use plimsoll_table::Table;

use super::regions::RegionScan;
use crate::cost::Size;
use crate::estimate::Estimator;
use crate::relation::ColumnSet;

#[derive(Clone)]
pub struct CacheInput {
    pub table: Arc<Table>,
    pub candidate: CacheCandidate,
    pub coverage: Arc<CacheCoverage>,
}

#[derive(Default)]
pub struct CacheInputs {
    pub covered: Vec<CacheInput>,
    /// If this is set, every scan counts as covered, by no segments. It then collects the scans of each region.
    pub assumed_regions: Option<Vec<Vec<CacheInput>>>,
    /// The smallest that a worker gives one query. It is `None` for a plan that is only priced.
    pub spill_quota_bytes: Option<u64>,
}

impl CacheInput {
    fn new(site: &RegionScan, estimator: &Estimator) -> Self {
        let columns = ColumnSet::from_iter(site.scan.columns.iter().map(|(column, _)| *column));
        let row = Size { row_count: 1.0, row_bytes: estimator.get_row_bytes(columns.iter().copied()) };
        let candidate = CacheCandidate {
            scan: site.scan.build_spec(&columns),
            keys: site.keys.clone(),
            scanned_row_count: site.scan.size.row_count as u64,
            output_row_count: site.row_count as u64,
            costs: CacheCosts {
                cold_cost: site.scan.size.row_count * row.get_scan_cost(),
                read_row_cost: row.get_scan_cost(),
                scan_row_cost: row.get_scan_cost(),
                store_row_cost: row.get_cache_store_cost(),
            },
        };
        Self { table: site.scan.table.clone(), candidate, coverage: Arc::default() }
    }

    fn has_same_rows(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.table, &other.table)
            && self.candidate.scan == other.candidate.scan
            && self.candidate.keys == other.candidate.keys
    }
}

impl CacheInputs {
    pub(super) fn is_enabled(&self) -> bool {
        self.assumed_regions.is_some() || !self.covered.is_empty()
    }

    /// Returns the coverage of each of `scans`, if all have one.
    pub(super) fn find_coverages(
        &mut self,
        scans: &[RegionScan],
        estimator: &Estimator,
    ) -> Option<Vec<Arc<CacheCoverage>>> {
        let inputs = Vec::from_iter(scans.iter().map(|site| CacheInput::new(site, estimator)));
        if let Some(regions) = &mut self.assumed_regions {
            regions.push(inputs);
            return Some(vec![Arc::default(); scans.len()]);
        }
        let find_coverage =
            |input| Some(self.covered.iter().find(|covered| covered.has_same_rows(input))?.coverage.clone());
        inputs.iter().map(find_coverage).collect()
    }
}
