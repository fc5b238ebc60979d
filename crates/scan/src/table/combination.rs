//! One table for the scans of several statements, each of which has its own snapshot.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use plimsoll_protocol::Result;
use plimsoll_protocol::scan::ScanSpec;

use super::Table;
use super::directory::Directory;
use super::selector::Selector;
use super::snapshot::Snapshot;

/// The files that one scan reads.
pub struct ScanFiles {
    table: Arc<Table>,
    selector: Selector,
    /// By URL.
    directories: BTreeMap<String, Arc<Directory>>,
}

impl Table {
    /// Whether the two tables read equal rows from equal files.
    pub fn has_same_definition(&self, other: &Self) -> bool {
        self.root.url == other.root.url && self.schema == other.schema && self.rules == other.rules
    }

    /// Returns a value that is equal for tables with the same definition.
    pub fn hash_location(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.root.url.hash(&mut hasher);
        hasher.finish()
    }

    pub async fn list_scan_files(self: &Arc<Self>, spec: &ScanSpec) -> Result<ScanFiles> {
        let (selector, files) = self.prepare_scan(spec, None).await?;
        let directories =
            files.get_directories().iter().map(|directory| (directory.url.clone(), directory.clone()));
        Ok(ScanFiles { table: self.clone(), selector, directories: directories.collect() })
    }
}

/// Scans whose filters each take exactly their own rows from the files of all.
#[derive(Default)]
pub struct CombinedScans<'a> {
    scans: Vec<&'a ScanFiles>,
    directories: BTreeMap<&'a String, &'a Arc<Directory>>,
}

impl<'a> CombinedScans<'a> {
    pub fn is_compatible(&self, scan: &ScanFiles) -> bool {
        let skips_directory =
            |scan: &ScanFiles, directory| scan.selector.select_directory(directory) == Ok(false);
        self.scans.first().is_none_or(|first| first.table.has_same_definition(&scan.table))
            && self.directories.iter().all(|(&url, directory)| {
                scan.directories.contains_key(url) || skips_directory(scan, directory)
            })
            && scan.directories.iter().all(|(url, directory)| match self.directories.get(url) {
                Some(known) => known.get_files() == directory.get_files(),
                None => self.scans.iter().all(|other| skips_directory(other, directory)),
            })
    }

    /// `scan` must be compatible.
    pub fn add_scan(&mut self, scan: &'a ScanFiles) {
        self.scans.push(scan);
        self.directories.extend(&scan.directories);
    }

    /// Returns a table with the files of all scans, of which there must be one.
    pub fn build_table(&self) -> Arc<Table> {
        let mut directories = Vec::from_iter(self.directories.values().copied().cloned());
        directories.sort_by(|left, right| left.compare_url(&right.url));
        let first = &self.scans[0].table;
        let table = Table {
            variable_scales: Default::default(),
            storage: first.storage.clone(),
            root: first.root.clone(),
            snapshot: Snapshot::from_directories(first.root.clone(), directories).into(),
            schema: first.schema.clone(),
            rules: first.rules.clone(),
            unseen_names: Vec::new(),
            estimated_row_count: first.estimated_row_count,
            may_lack_columns: self.scans.iter().any(|scan| scan.table.may_lack_columns),
            name_usage: Default::default(),
        };
        self.scans.iter().for_each(|scan| table.add_name_usage(&scan.table.name_usage.lock()));
        Arc::new(table)
    }
}
