//! The tables for the scans of several statements, each of which has its own snapshot.

use std::collections::{BTreeMap, HashMap};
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
        let (selector, snapshot) = self.select_partitions(spec, None).await?;
        Ok(ScanFiles { table: self.clone(), selector, snapshot })
    }
}

/// Bit `i` stands for the scan that was added `i`th.
pub type ScanSet = u64;

/// Each further version adds classes of files, and each class is scanned by itself.
const MAX_VERSION_COUNT: usize = 6;

/// Scans whose filters each take exactly their own rows from the files of all.
#[derive(Clone)]
struct Version<'a> {
    scans: Vec<&'a ScanFiles>,
    union: TableSnapshot,
}

impl<'a> Version<'a> {
    fn is_compatible(&self, scan: &ScanFiles) -> bool {
        let SnapshotDifference { removed, added } = self.union.compute_difference(&scan.snapshot);
        scan.skips_groups(&removed) && self.scans.iter().all(|other| other.skips_groups(&added))
    }

    fn add_scan(&mut self, scan: &'a ScanFiles) {
        self.scans.push(scan);
        let added = self.union.compute_difference(&scan.snapshot).added;
        if !added.is_empty() {
            self.union = self.build_snapshot(self.union.get_groups().iter().chain(added).cloned().collect());
        }
    }

    fn build_snapshot(&self, mut groups: Vec<Arc<FileGroup>>) -> TableSnapshot {
        groups.sort_by(|left, right| compare_urls(&left.url, &right.url));
        TableSnapshot::new(self.union.definition.clone(), groups)
    }
}

/// Scans of one table, whose snapshots may differ.
#[derive(Clone, Default)]
pub struct CombinedScans<'a> {
    scans: Vec<&'a ScanFiles>,
    versions: Vec<Version<'a>>,
}

impl<'a> CombinedScans<'a> {
    pub fn add_scan(&mut self, scan: &'a ScanFiles) {
        self.scans.push(scan);
        match self.versions.iter_mut().find(|version| version.is_compatible(scan)) {
            Some(version) => version.add_scan(scan),
            None => self.versions.push(Version { scans: vec![scan], union: scan.snapshot.clone() }),
        }
    }

    /// Whether one pass can serve all the scans.
    pub fn is_compatible(&self) -> bool {
        self.versions.len() <= MAX_VERSION_COUNT
            && self.scans.iter().all(|scan| scan.snapshot.definition == self.scans[0].snapshot.definition)
    }

    /// Whether the filter of each scan takes exactly its own rows from [`Self::build_first_table`].
    pub fn has_one_version(&self) -> bool {
        self.versions.len() <= 1
    }

    /// Returns a table with the files of the first scan, and of those whose snapshots agree with it.
    pub fn build_first_table(&self) -> Arc<Table> {
        self.build_table(self.versions[0].union.clone())
    }

    fn build_table(&self, snapshot: TableSnapshot) -> Arc<Table> {
        let table = Table::from_source(self.scans[0].table.source.clone(), Some(snapshot));
        self.scans.iter().for_each(|scan| table.add_name_usage(&scan.table.name_usage.lock()));
        table
    }

    /// Divides the files of all scans, of which there are at most 64, by the scans that must not read them.
    pub fn list_file_classes(&self) -> Vec<FileClass> {
        let (mut groups, mut files) = (Occurrences::default(), Occurrences::default());
        for (index, scan) in self.scans.iter().enumerate() {
            scan.snapshot.get_groups().iter().for_each(|group| groups.add_owners(group, group, 1 << index));
        }
        let mut classes = BTreeMap::<ScanSet, Vec<_>>::new();
        for (group, owners) in groups.values {
            let selections = self.scans.iter().map(|scan| scan.selector.select_partition(&group.partition));
            let selecting: ScanSet =
                selections.zip(0..).map(|(is_selected, index)| ScanSet::from(is_selected) << index).sum();
            if selecting == owners {
                classes.entry(0).or_default().push(group.clone());
                continue;
            }
            for index in 0..group.files.len() {
                files.add_owners(group.get_file(index).get_id(), (group, index, selecting), owners);
            }
        }
        let files = files.values.into_iter();
        let mut files = Vec::from_iter(
            files.map(|((group, index, selecting), owners)| (group, index, selecting & !owners)),
        );
        files.sort_by_key(|(_, _, excluded)| *excluded);
        for run in files.chunk_by(|left, right| left.2 == right.2 && Arc::ptr_eq(left.0, right.0)) {
            classes.entry(run[0].2).or_default().push(run[0].0.select_files(run.iter().map(|file| file.1)));
        }
        Vec::from_iter(classes.into_iter().map(|(excluded_scans, groups)| FileClass {
            excluded_scans,
            bytes: groups.iter().flat_map(|group| &group.files).map(|file| file.bytes).sum(),
            table: self.build_table(self.versions[0].build_snapshot(groups)),
        }))
    }
}

pub struct FileClass {
    pub table: Arc<Table>,
    pub bytes: u64,
    pub excluded_scans: ScanSet,
}

/// The union of several scans' lists, in which one scan may have a key several times.
struct Occurrences<Key, Value> {
    /// Each with the scans that have it.
    values: Vec<(Value, ScanSet)>,
    indexes: HashMap<Key, Vec<usize>>,
}

impl<Key, Value> Default for Occurrences<Key, Value> {
    fn default() -> Self {
        Self { values: Vec::new(), indexes: HashMap::new() }
    }
}

impl<Key: Hash + Eq, Value> Occurrences<Key, Value> {
    fn add_owners(&mut self, key: Key, value: Value, owners: ScanSet) {
        let indexes = self.indexes.entry(key).or_default();
        match indexes.iter().find(|&&index| self.values[index].1 & owners == 0) {
            Some(&index) => self.values[index].1 |= owners,
            None => {
                indexes.push(self.values.len());
                self.values.push((value, owners));
            }
        }
    }
}
