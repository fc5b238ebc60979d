//! One table for the scans of several statements, each of which has its own snapshot.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use plimsoll_protocol::Result;
use plimsoll_protocol::scan::ScanSpec;

use crate::Table;
use crate::selector::Selector;
use crate::snapshot::{FileGroup, SnapshotDifference, TableSnapshot, compare_urls};

/// The files that one scan reads.
pub struct ScanFiles {
    table: Arc<Table>,
    selector: Selector,
    snapshot: TableSnapshot,
}

impl ScanFiles {
    pub fn get_snapshot(&self) -> &TableSnapshot {
        &self.snapshot
    }

    fn skips_groups(&self, groups: &[&Arc<FileGroup>]) -> bool {
        groups.iter().all(|group| !self.selector.select_partition(&group.partition))
    }
}

impl Table {
    /// Whether the two tables read equal rows from equal files.
    pub fn has_same_definition(&self, other: &Self) -> bool {
        self.get_definition() == other.get_definition()
    }

    /// Returns a value that is equal for tables with the same definition.
    pub fn hash_location(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.get_definition().url.hash(&mut hasher);
        hasher.finish()
    }

    pub async fn list_scan_files(self: &Arc<Self>, spec: &ScanSpec) -> Result<ScanFiles> {
        let (selector, snapshot) = self.prepare_scan(spec, None).await?;
        Ok(ScanFiles { table: self.clone(), selector, snapshot })
    }
}

/// Scans whose filters each take exactly their own rows from the files of all.
#[derive(Default)]
pub struct CombinedScans<'a> {
    scans: Vec<&'a ScanFiles>,
    /// The files of all `scans`, if there is one.
    union: Option<TableSnapshot>,
}

impl<'a> CombinedScans<'a> {
    pub fn is_compatible(&self, scan: &ScanFiles) -> bool {
        self.union.as_ref().is_none_or(|union| {
            union.definition == scan.snapshot.definition && {
                let SnapshotDifference { removed, added } = union.compute_difference(&scan.snapshot);
                scan.skips_groups(&removed) && self.scans.iter().all(|other| other.skips_groups(&added))
            }
        })
    }

    /// `scan` must be compatible.
    pub fn add_scan(&mut self, scan: &'a ScanFiles) {
        self.scans.push(scan);
        let union = self.union.get_or_insert_with(|| scan.snapshot.clone());
        let added = union.compute_difference(&scan.snapshot).added;
        if !added.is_empty() {
            let mut groups = Vec::from_iter(union.get_groups().iter().chain(added).cloned());
            groups.sort_by(|left, right| compare_urls(&left.url, &right.url));
            *union = TableSnapshot::new(union.definition.clone(), groups);
        }
    }

    /// Returns a table with the files of all scans, of which there must be one.
    pub fn build_table(&self) -> Arc<Table> {
        let table = Table::from_source(self.scans[0].table.source.clone(), self.union.clone());
        self.scans.iter().for_each(|scan| table.add_name_usage(&scan.table.name_usage.lock()));
        table
    }
}
