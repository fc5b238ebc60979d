//! The live files of a Delta table, in groups of which a commit replaces only those that it touches.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use plimsoll_storage::FileEntry;

use crate::file::Origin;
use crate::partition::Partition;
use crate::{FileGroup, FileRecord};

/// It bounds the cost of adding or removing one file.
const MAX_GROUP_FILES: usize = 1024;

/// A hash of a file's path and deletion vector, by which the log identifies it.
pub type FileKey = u128;
/// The URL and the partition of a group.
pub type GroupKey = (String, Partition);

pub struct AddedFile {
    pub key: FileKey,
    pub group_key: Arc<GroupKey>,
    pub modification_time: i64,
    pub entry: FileEntry,
    pub record: FileRecord,
}

#[derive(Default)]
pub struct FileIndex {
    /// Each with the keys of its files. The ids ascend in scan order.
    groups: BTreeMap<u64, (Arc<FileGroup>, Vec<FileKey>)>,
    group_ids: HashMap<FileKey, u64>,
    /// The id of the last group of each partition.
    last_group_ids: HashMap<Arc<GroupKey>, u64>,
    created_group_count: u64,
}

#[derive(Default)]
struct GroupChange {
    removed_keys: HashSet<FileKey>,
    added_files: Vec<AddedFile>,
}

impl FileIndex {
    pub fn list_groups(&self) -> Vec<Arc<FileGroup>> {
        self.groups.values().map(|(group, _)| group.clone()).collect()
    }

    /// An added file replaces one with the same key.
    pub fn apply_changes(&mut self, removed_keys: Vec<FileKey>, mut added_files: Vec<AddedFile>) {
        let mut changes = BTreeMap::<u64, GroupChange>::new();
        for key in removed_keys.into_iter().chain(added_files.iter().map(|file| file.key)) {
            if let Some(group_id) = self.group_ids.remove(&key) {
                changes.entry(group_id).or_default().removed_keys.insert(key);
            }
        }
        added_files.sort_unstable_by(|left, right| {
            (left.modification_time, &left.entry.name).cmp(&(right.modification_time, &right.entry.name))
        });
        for file in added_files {
            let has_capacity = |id: &u64| {
                let added_count = changes.get(id).map_or(0, |change| change.added_files.len());
                self.groups.get(id).map_or(0, |(_, keys)| keys.len()) + added_count < MAX_GROUP_FILES
            };
            let group_id =
                self.last_group_ids.get(&file.group_key).copied().filter(has_capacity).unwrap_or_else(|| {
                    self.created_group_count += 1;
                    self.last_group_ids.insert(file.group_key.clone(), self.created_group_count);
                    self.created_group_count
                });
            self.group_ids.insert(file.key, group_id);
            changes.entry(group_id).or_default().added_files.push(file);
        }
        changes.into_iter().for_each(|(group_id, change)| self.replace_group(group_id, change));
    }

    fn replace_group(&mut self, group_id: u64, GroupChange { removed_keys, added_files }: GroupChange) {
        let mut members = (Vec::new(), Vec::new(), Vec::new());
        let group_key = match self.groups.remove(&group_id) {
            Some((group, keys)) => {
                let kept = keys.into_iter().enumerate().filter(|(_, key)| !removed_keys.contains(key));
                members.extend(
                    kept.map(|(index, key)| (key, group.files[index].clone(), group.records[index].clone())),
                );
                (group.url.clone(), group.partition.clone())
            }
            None => GroupKey::clone(&added_files[0].group_key),
        };
        members.extend(added_files.into_iter().map(|file| (file.key, file.entry, file.record)));
        let (keys, files, records) = members;
        if !keys.is_empty() {
            let group = FileGroup::new(&group_key.0, group_key.1, Origin::Logged, files, records);
            self.groups.insert(group_id, (group.into(), keys));
        } else if self.last_group_ids.get(&group_key) == Some(&group_id) {
            self.last_group_ids.remove(&group_key);
        }
    }
}
