//! Decides which delete files of a snapshot apply to each of its data files.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use iceberg::spec::TableMetadata;
use plimsoll_protocol::{Result, error};

use super::TableContext;
use super::manifest::{DataGroup, DeleteFile, DeleteKind, ManifestFiles, PartitionKey};
use crate::file::Origin;
use crate::lake::equality_deletes::{DeleteFiles, PARTITION_COLUMN, SEQUENCE_COLUMN};
use crate::lake::files::{VersionFiles, split_url};
use crate::partition::Partition;
use crate::{Deletion, FileGroup, FileRecord, TableColumn};

#[derive(Default)]
struct PositionDeletes<'a> {
    by_data_path: HashMap<&'a str, Vec<&'a DeleteFile>>,
    /// Those that may name several data files.
    by_partition: HashMap<&'a PartitionKey, Vec<&'a DeleteFile>>,
}

pub(super) fn apply_deletes(
    table: &TableContext,
    metadata: &TableMetadata,
    manifests: &[&ManifestFiles],
) -> Result<Arc<VersionFiles>> {
    let (mut positions, mut equality_deletes) = (PositionDeletes::default(), BTreeMap::new());
    // The partitions that have equality deletes count from 1.
    let mut partition_numbers = HashMap::new();
    for file in manifests.iter().flat_map(|manifest| &manifest.delete_files) {
        match &file.kind {
            DeleteKind::Vector { data_path, .. } => {
                positions.by_data_path.entry(data_path).or_default().push(file)
            }
            DeleteKind::Positions(Some(paths)) if paths.start() == paths.end() => {
                positions.by_data_path.entry(paths.start()).or_default().push(file)
            }
            DeleteKind::Positions(_) => {
                positions.by_partition.entry(&file.partition_key).or_default().push(file)
            }
            DeleteKind::Equality(key) => {
                let files = match equality_deletes.entry(key.clone()) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => {
                        let columns = key.field_ids.iter().map(|&id| find_column(table, metadata, id));
                        entry.insert(DeleteFiles {
                            columns: columns.collect::<Result<_>>()?,
                            groups: Vec::new(),
                        })
                    }
                };
                let next_number = partition_numbers.len() + 1;
                let number = *partition_numbers.entry(&file.partition_key).or_insert(next_number);
                let (url, partition) =
                    (split_url(&table.url, &file.url).0, extend_partition(&[], file.sequence_number, number));
                files.groups.push(
                    FileGroup::new(url, partition, Origin::Logged, vec![file.entry.clone()], Vec::new())
                        .into(),
                );
            }
        }
    }
    let mut groups = Vec::new();
    for data in manifests.iter().flat_map(|manifest| &manifest.data_groups) {
        let group = positions.attach_deletions(data);
        if equality_deletes.is_empty() {
            groups.push(group);
            continue;
        }
        let (number, mut end) = (partition_numbers.get(&data.partition_key).copied().unwrap_or(0), 0);
        groups.extend(data.references.chunk_by(|left, right| left.1 == right.1).map(|references| {
            let range = end..end + references.len();
            end = range.end;
            let partition = extend_partition(&group.partition, references[0].1, number);
            let (files, records) = (group.files[range.clone()].into(), group.records[range].into());
            Arc::new(FileGroup::new(&group.url, partition, Origin::Logged, files, records))
        }));
    }
    Ok(VersionFiles::new(&table.url, groups, equality_deletes))
}

/// Returns the column with `field_id`, also if it has been dropped.
fn find_column(table: &TableContext, metadata: &TableMetadata, field_id: i32) -> Result<TableColumn> {
    let find_dropped_field = || {
        let fields = metadata
            .schemas_iter()
            .filter_map(|schema| Some((schema.schema_id(), schema.as_struct().field_by_id(field_id)?)));
        fields.max_by_key(|(schema_id, _)| *schema_id).map(|(_, field)| &**field)
    };
    let field = table.schema.iterate_fields().find(|field| field.id == field_id).or_else(find_dropped_field);
    field.map(|field| table.schema.convert_field(field, None)).ok_or_else(|| {
        error!(
            Unsupported,
            "Iceberg table {} has equality deletes on the nested field {field_id}, which are not supported",
            table.url
        )
    })
}

fn extend_partition(
    partition: &[(String, Option<String>)],
    sequence_number: i64,
    partition_number: usize,
) -> Partition {
    let values =
        [(SEQUENCE_COLUMN, sequence_number.to_string()), (PARTITION_COLUMN, partition_number.to_string())];
    partition.iter().cloned().chain(values.map(|(key, value)| (key.into(), Some(value)))).collect()
}

impl PositionDeletes<'_> {
    fn attach_deletions(&self, DataGroup { group, partition_key, references }: &DataGroup) -> Arc<FileGroup> {
        let shared_files = self.by_partition.get(partition_key).map_or(&[][..], Vec::as_slice);
        if shared_files.is_empty()
            && !references.iter().any(|(path, _)| self.by_data_path.contains_key(&**path))
        {
            return group.clone();
        }
        let records = group.records.iter().zip(references).map(|(record, (path, sequence_number))| {
            let files = self.by_data_path.get(&**path).into_iter().flatten().chain(shared_files);
            let files = files.copied().filter(|file| file.sequence_number >= *sequence_number);
            FileRecord { deletions: list_deletions(path, files.collect()), ..record.clone() }
        });
        FileGroup::new(
            &group.url,
            group.partition.clone(),
            Origin::Logged,
            group.files.to_vec(),
            records.collect(),
        )
        .into()
    }
}

/// A vector replaces the file's position deletes.
fn list_deletions(data_path: &Arc<str>, mut files: Vec<&DeleteFile>) -> Arc<[Deletion]> {
    let has_vector = files.iter().any(|file| matches!(file.kind, DeleteKind::Vector { .. }));
    files.retain(|file| match &file.kind {
        DeleteKind::Positions(paths) => {
            !has_vector
                && paths
                    .as_ref()
                    .is_none_or(|paths| (paths.start().as_str()..=paths.end()).contains(&&**data_path))
        }
        _ => true,
    });
    // Rewriting the manifests must not change a file's id.
    files.sort_by_key(|file| &file.url);
    let convert_file = |file: &DeleteFile| match &file.kind {
        DeleteKind::Vector { deletion, .. } => deletion.clone(),
        _ => Deletion::Positions {
            url: file.url.clone(),
            bytes: file.entry.bytes,
            data_path: data_path.clone(),
        },
    };
    files.into_iter().map(convert_file).collect()
}
