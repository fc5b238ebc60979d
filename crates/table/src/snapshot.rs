//! One immutable state of a table.
//!
//! A snapshot is a list of shared *groups* of files. A change to a table replaces only the groups that it touches, so
//! holding, filtering and comparing snapshots costs one step for each group, however many files those have.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use plimsoll_storage::FileEntry;

use crate::MetadataStorage;
use crate::column::TableDefinition;
use crate::file::{File, Origin};
use crate::partition::{Partition, PartitionFilter};
use crate::record::{FileRecord, FileStatistics};

/// Files of one partition, in scan order. They are in the directory `url` or, if a log lists them, below it.
#[derive(Debug, PartialEq, Eq)]
pub struct FileGroup {
    /// A hash of the other fields.
    content_hash: u64,
    pub url: String,
    pub partition: Partition,
    origin: Origin,
    pub files: Box<[FileEntry]>,
    /// By index in `files`. It is empty if the table records nothing about its files.
    pub records: Box<[FileRecord]>,
}

impl Hash for FileGroup {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.content_hash.hash(hasher);
    }
}

impl FileGroup {
    pub(crate) fn new(
        url: &str,
        partition: Partition,
        origin: Origin,
        files: Vec<FileEntry>,
        records: Vec<FileRecord>,
    ) -> Self {
        let content_hash =
            BuildHasherDefault::<DefaultHasher>::new().hash_one((url, &partition, origin, &files, &records));
        Self {
            content_hash,
            url: url.into(),
            partition,
            origin,
            files: files.into(),
            records: records.into(),
        }
    }

    pub(crate) fn create_shared(
        storage: &MetadataStorage,
        url: &str,
        partition: Partition,
        origin: Origin,
        files: Vec<FileEntry>,
    ) -> Arc<Self> {
        Self::new(url, partition, origin, files, Vec::new()).share_group(storage)
    }

    /// Returns the group that other snapshots hold, if they have an equal one.
    pub(crate) fn share_group(self, storage: &MetadataStorage) -> Arc<Self> {
        let content_hash = self.content_hash;
        let shared = storage.caches.groups.get_value(&content_hash).filter(|shared| **shared == self);
        shared.unwrap_or_else(|| storage.caches.groups.share_value(content_hash, self, |_| false))
    }

    pub fn get_file(&self, index: usize) -> File {
        let deletions = self.records.get(index).map(|record| record.deletions.clone()).unwrap_or_default();
        File {
            origin: self.origin,
            deletions,
            ..File::new(&self.url, &self.files[index], self.partition.clone())
        }
    }

    fn prune_files(self: &Arc<Self>, may_match: &mut dyn FnMut(&FileStatistics) -> bool) -> Arc<Self> {
        let kept = Vec::from_iter(
            (0..self.records.len()).filter(|&index| may_match(&self.records[index].statistics)),
        );
        if kept.len() == self.records.len() { self.clone() } else { self.select_files(kept.into_iter()) }
    }

    pub(crate) fn select_files(&self, indexes: impl Iterator<Item = usize> + Clone) -> Arc<Self> {
        let files = indexes.clone().map(|index| self.files[index].clone()).collect();
        let records = indexes.filter_map(|index| self.records.get(index).cloned()).collect();
        Arc::new(Self::new(&self.url, self.partition.clone(), self.origin, files, records))
    }
}

/// A file's statistics and row groups are in its footer, which is cached by its version.
#[derive(Clone)]
pub struct TableSnapshot {
    pub definition: Arc<TableDefinition>,
    /// In scan order. None is empty.
    groups: Arc<[Arc<FileGroup>]>,
}

/// The groups that only one of two snapshots has. A group that gained or lost a file is in both lists.
pub struct SnapshotDifference<'a> {
    pub removed: Vec<&'a Arc<FileGroup>>,
    pub added: Vec<&'a Arc<FileGroup>>,
}

impl TableSnapshot {
    pub fn new(definition: Arc<TableDefinition>, groups: impl IntoIterator<Item = Arc<FileGroup>>) -> Self {
        Self { definition, groups: groups.into_iter().filter(|group| !group.files.is_empty()).collect() }
    }

    pub fn get_groups(&self) -> &[Arc<FileGroup>] {
        &self.groups
    }

    pub fn get_file_count(&self) -> usize {
        count_files(&self.groups)
    }

    pub fn iterate_files(&self) -> impl Iterator<Item = File> + Send + use<> {
        select_files(self.groups.clone(), 0..self.get_file_count())
    }

    pub fn select_partitions(&self, filter: PartitionFilter) -> Self {
        Self::new(
            self.definition.clone(),
            self.groups.iter().filter(|group| filter(&group.partition)).cloned(),
        )
    }

    /// Returns the snapshot without the files whose recorded statistics fail `may_match`.
    pub(crate) fn prune_files(&self, may_match: &mut dyn FnMut(&FileStatistics) -> bool) -> Self {
        Self::new(self.definition.clone(), self.groups.iter().map(|group| group.prune_files(may_match)))
    }

    /// Returns every file if there are at most `file_limit`, and otherwise a sample, each with its logged statistics.
    pub(crate) fn sample_statistics(&self, file_limit: usize) -> Vec<(File, FileStatistics)> {
        let indexes = spread_indexes(self.get_file_count(), file_limit);
        let get_file = |(group, index): (Arc<FileGroup>, usize)| {
            Some((group.get_file(index), group.records.get(index)?.statistics.clone()))
        };
        locate_files(self.groups.clone(), indexes).filter_map(get_file).collect()
    }

    pub fn compute_difference<'a>(&'a self, later: &'a Self) -> SnapshotDifference<'a> {
        let subtract_groups = |left: &'a Self, right: &Self| {
            let right_groups = HashSet::<_>::from_iter(&*right.groups);
            left.groups.iter().filter(|group| !right_groups.contains(group)).collect()
        };
        SnapshotDifference { removed: subtract_groups(self, later), added: subtract_groups(later, self) }
    }

    /// Returns every file if there are at most `file_limit`, and otherwise an evenly spaced sample, each with the
    /// number of files that it stands for. Half of a file's probability is in proportion to its size, so that a few
    /// large files among small ones are not missed. The first and the last file bound a sorted column.
    pub(crate) fn sample_files(&self, file_limit: usize) -> (Vec<File>, Vec<f64>) {
        let file_count = self.get_file_count();
        if file_count <= file_limit {
            return self.iterate_files().map(|file| (file, 1.0)).unzip();
        }
        let sizes = self.groups.iter().flat_map(|group| group.files.iter().map(|file| file.bytes as f64));
        let (total_bytes, sample_size) =
            (sizes.clone().sum::<f64>(), get_sample_size(file_count, file_limit));
        let (mut indexes, mut weights, mut position) = (Vec::new(), Vec::new(), 0.5);
        for (index, bytes) in sizes.enumerate() {
            let share = (bytes / total_bytes + 1.0 / file_count as f64) / 2.0;
            let is_outermost = index == 0 || index == file_count - 1;
            let probability = if is_outermost { 1.0 } else { (share * sample_size as f64).min(1.0) };
            position += probability;
            if position >= 1.0 {
                position -= 1.0;
                indexes.push(index);
                weights.push(1.0 / probability);
            }
        }
        (select_files(self.groups.clone(), indexes.into_iter()).collect(), weights)
    }
}

pub(crate) fn count_files(groups: &[Arc<FileGroup>]) -> usize {
    groups.iter().map(|group| group.files.len()).sum()
}

/// `indexes` count the files of all `groups`, and ascend.
pub(crate) fn select_files(
    groups: Arc<[Arc<FileGroup>]>,
    indexes: impl Iterator<Item = usize> + Send,
) -> impl Iterator<Item = File> + Send {
    locate_files(groups, indexes).map(|(group, index)| group.get_file(index))
}

/// Like [`select_files`], but returns each file's group and its index there.
fn locate_files(
    groups: Arc<[Arc<FileGroup>]>,
    indexes: impl Iterator<Item = usize> + Send,
) -> impl Iterator<Item = (Arc<FileGroup>, usize)> + Send {
    let (mut group_index, mut start) = (0, 0);
    indexes.map(move |index| {
        while index >= start + groups[group_index].files.len() {
            start += groups[group_index].files.len();
            group_index += 1;
        }
        (groups[group_index].clone(), index - start)
    })
}

/// A sample of more than `limit` items is incomplete at any size, so it has only a quarter of `limit`.
pub(crate) fn get_sample_size(count: usize, limit: usize) -> usize {
    if count <= limit { count } else { limit / 4 }
}

/// Returns a sample of the indexes below `count`, evenly spaced from the first to the last.
pub(crate) fn spread_indexes(count: usize, limit: usize) -> impl Iterator<Item = usize> {
    let chosen_count = get_sample_size(count, limit);
    (0..chosen_count).map(move |index| index * (count - 1) / (chosen_count - 1).max(1))
}

/// Compares the URLs of two directories in scan order, which is depth-first.
pub(crate) fn compare_urls(left: &str, right: &str) -> std::cmp::Ordering {
    let common_length = left.bytes().zip(right.bytes()).take_while(|(left, right)| left == right).count();
    let get_rank = |url: &str| url.as_bytes().get(common_length).map(|&byte| (byte != b'/', byte));
    get_rank(left).cmp(&get_rank(right))
}
