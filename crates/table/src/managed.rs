//! A table whose files Plimsoll wrote, and which the catalog records.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use futures::TryStreamExt;
use plimsoll_protocol::{Result, bail};
use plimsoll_storage::block_checksums::get_checksum_path;
use plimsoll_storage::{Entries, FileEntry, normalize_url};

use crate::column::{FieldId, TableColumn, TableDefinition};
use crate::directory::{describe_damaged_files, infer_file_columns, is_data_file, remove_hidden_entries};
use crate::file::{Origin, load_footers};
use crate::partition::Partition;
use crate::snapshot::{FileGroup, TableSnapshot};
use crate::source::{SnapshotRequest, TableSource};
use crate::{MetadataStorage, Table};

const SAMPLED_FILE_LIMIT: usize = 256;

/// What the catalog records of a managed table's files. Earlier releases recorded less.
#[derive(Clone, Copy)]
pub struct ManagedFiles<'a> {
    /// The bytes of each file, by name.
    pub sizes: Option<&'a BTreeMap<String, u64>>,
    pub has_checksums: bool,
}

#[derive(Clone)]
struct ManagedSource {
    storage: MetadataStorage,
    snapshot: TableSnapshot,
    estimated_row_count: f64,
}

impl Table {
    /// Opens a managed table. It fails unless the directory has exactly `files`.
    pub async fn open_with_files(
        storage: &MetadataStorage,
        url: &str,
        table_name: &str,
        files: ManagedFiles<'_>,
    ) -> Result<Arc<Self>> {
        let url = normalize_url(url)?;
        let mut entries = storage.list_directory(&url).await?.unwrap_or_default();
        let differences = list_differences(&mut entries, files);
        if let Some(first) = differences.first() {
            bail!(
                DataCorrupted,
                "table \"{table_name}\" is corrupted: {first} in {url} (entries that differ from the catalog: {}); restore the directory from a backup",
                differences.len()
            );
        }
        if entries.files.is_empty() {
            bail!(UndefinedTable, "there is no Parquet file at {url}");
        }
        let origin = Origin::Managed { has_checksums: files.has_checksums };
        let group = FileGroup::create_shared(storage, &url, Partition::default(), origin, entries.files);
        let definition =
            TableDefinition { url, columns: Vec::new(), time_zone: "UTC".into(), may_lack_columns: false };
        let mut snapshot = TableSnapshot::new(definition.into(), [group]);
        let (sampled_files, weights) = snapshot.sample_files(SAMPLED_FILE_LIMIT);
        let sample: Vec<_> = load_footers(storage, sampled_files.into_iter()).try_collect().await?;
        let convert_column = |column: TableColumn| {
            TableColumn::new(FieldId::ExactName(column.name.clone()), &column.name, column.data_type)
        };
        Arc::make_mut(&mut snapshot.definition).columns =
            infer_file_columns(&sample).into_iter().map(convert_column).collect();
        let row_counts =
            sample.iter().zip(weights).map(|((_, footer), weight)| footer.get_row_count() as f64 * weight);
        Ok(Self::from_source(
            Arc::new(ManagedSource {
                storage: storage.clone(),
                snapshot,
                estimated_row_count: row_counts.sum(),
            }),
            None,
        ))
    }
}

/// Reduces `entries` to the data files, and describes each entry that differs from `expected`.
fn list_differences(entries: &mut Entries, expected: ManagedFiles) -> Vec<String> {
    let has_file =
        |files: &[FileEntry], name: &str| files.binary_search_by(|file| (*file.name).cmp(name)).is_ok();
    let checksum_files = Vec::from_iter(entries.files.extract_if(.., |file| !is_data_file(file)));
    remove_hidden_entries(entries);
    let mut differences = Vec::new();
    if let Some(file_sizes) = expected.sizes {
        let added_files =
            entries.files.iter().map(|file| &*file.name).filter(|&name| !file_sizes.contains_key(name));
        let added = added_files.chain(entries.directories.iter().map(String::as_str));
        differences.extend(describe_damaged_files(&entries.files, file_sizes));
        differences.extend(added.map(|name| format!("{name} is unexpected")));
    }
    // The checksums are the only record of the files of a table from the first release.
    for file in checksum_files.iter().filter(|_| expected.sizes.is_none()) {
        if let Some(name) = file.name.strip_prefix('_').and_then(|name| name.strip_suffix(".crc"))
            && !has_file(&entries.files, name)
        {
            differences.push(format!("file {name} is missing or empty"));
        }
    }
    for name in
        entries.files.iter().filter(|_| expected.has_checksums).map(|file| get_checksum_path(&file.name))
    {
        if !has_file(&checksum_files, &name) {
            differences.push(format!("file {name} is missing"));
        }
    }
    differences
}

#[async_trait]
impl TableSource for ManagedSource {
    fn get_storage(&self) -> &MetadataStorage {
        &self.storage
    }

    fn get_definition(&self) -> &Arc<TableDefinition> {
        &self.snapshot.definition
    }

    fn get_estimated_row_count(&self) -> f64 {
        self.estimated_row_count
    }

    async fn take_snapshot(&self, _request: &SnapshotRequest<'_>) -> Result<TableSnapshot> {
        Ok(self.snapshot.clone())
    }

    async fn reopen_source(&self) -> Result<Arc<dyn TableSource>> {
        Ok(Arc::new(self.clone()))
    }
}
