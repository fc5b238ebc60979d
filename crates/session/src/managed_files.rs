//! Opens managed tables. The snapshots of one table share the groups of the files that no commit has changed.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::FieldRef;
use datafusion::catalog::TableProvider;
use futures::FutureExt;
use parking_lot::Mutex;
use plimsoll_planner::{ParquetTable, UNLIMITED_LENGTH, build_casting_view};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::is_json_type;
use plimsoll_store::{Catalog, Column, ColumnType, DataFile, DataFiles, RelationId};
use plimsoll_table::{Deletion, FieldId, FileGroup, ManagedTable, Table, TableColumn};

use crate::Service;
use crate::managed_table::{build_varchar_array_type, get_data_type};

/// The files with which each table was last opened.
#[derive(Default)]
pub struct FileGroupCache(Mutex<HashMap<RelationId, Arc<GroupedFiles>>>);

#[derive(Default)]
struct GroupedFiles {
    files: DataFiles,
    /// Consecutive runs of `files`.
    groups: Vec<Arc<FileGroup>>,
}

/// Which files of a table are opened.
#[derive(Clone, Copy)]
pub enum FileScope {
    WholeTable(RelationId),
    /// They do not replace the table's cached groups or share its cached rows.
    Subset(RelationId),
}

/// Returns the directory and the name.
fn split_key(file: &DataFile) -> (&str, &str) {
    file.key.rsplit_once('/').unwrap_or_default()
}

impl Service {
    /// `relation_id` is `None` if the files are not in the catalog. Without `columns`, the files decide.
    pub(crate) async fn open_managed_files(
        &self,
        relation_id: Option<RelationId>,
        name: &str,
        columns: &[Column],
        variable_scales: &BTreeMap<String, String>,
        files: DataFiles,
    ) -> Result<Arc<dyn TableProvider>> {
        self.open_files(relation_id.map(FileScope::WholeTable), name, columns, variable_scales, files, false)
            .await
    }

    /// Like [`Self::open_managed_files`], with two more columns: the hash of each row's file, and its position there.
    pub(crate) async fn open_with_row_ids(
        &self,
        scope: FileScope,
        name: &str,
        columns: &[Column],
        files: DataFiles,
    ) -> Result<Arc<dyn TableProvider>> {
        self.open_files(Some(scope), name, columns, &BTreeMap::new(), files, true).await
    }

    /// Returns the rows that `file` stores, including the deleted ones.
    pub(crate) async fn count_stored_rows(&self, file: &Arc<DataFile>) -> Result<u64> {
        let groups = self.build_groups(std::slice::from_ref(file), &GroupedFiles::default())?;
        groups[0].count_stored_rows(&self.storage, 0).await
    }

    async fn open_files(
        &self,
        scope: Option<FileScope>,
        name: &str,
        columns: &[Column],
        variable_scales: &BTreeMap<String, String>,
        files: DataFiles,
        has_row_ids: bool,
    ) -> Result<Arc<dyn TableProvider>> {
        let cached_id = if let Some(FileScope::WholeTable(id)) = scope { Some(id) } else { None };
        let groups = match cached_id {
            Some(relation_id) => self.load_groups(relation_id, &files)?,
            None => self.build_groups(&files, &GroupedFiles::default())?,
        };
        let store = self.store.clone();
        let has_removed_file = move || {
            let (store, files) = (store.clone(), files.clone());
            let search = async move {
                let Some(FileScope::WholeTable(relation_id) | FileScope::Subset(relation_id)) = scope else {
                    return Ok(false);
                };
                let committed_files = store.read_catalog().await?.get_files(relation_id);
                let committed_keys =
                    HashSet::<_>::from_iter(committed_files.iter().flat_map(|file| file.list_keys()));
                Ok(files.iter().flat_map(|file| file.list_keys()).any(|key| !committed_keys.contains(key)))
            };
            search.boxed()
        };
        let is_stored_as_text = |column: &Column| {
            column.sql_type == ColumnType::Interval || is_json_type(&get_data_type(column.sql_type.clone()))
        };
        let convert_column = |column: &Column| {
            TableColumn::new(
                FieldId::ExactName(column.stored_name.clone()),
                &column.name,
                get_data_type(if is_stored_as_text(column) {
                    ColumnType::Text
                } else {
                    column.sql_type.clone()
                }),
            )
        };
        let mut table = ManagedTable {
            name: name.into(),
            url: self.build_managed_url(cached_id.unwrap_or_else(RelationId::generate)),
            columns: columns.iter().map(convert_column).collect(),
            groups,
            has_removed_file: Arc::new(has_removed_file),
        };
        let row_id_columns = Vec::from_iter(
            TableColumn::build_row_id_columns(&table.columns).into_iter().filter(|_| has_row_ids),
        );
        table.columns.extend_from_slice(&row_id_columns);
        let rename_scale = |(stored_name, scale): (&String, &String)| {
            let column = columns.iter().find(|column| column.stored_name == *stored_name);
            let name = column.map(|column| &column.name).or(columns.is_empty().then_some(stored_name))?;
            Some((name.clone(), scale.clone()))
        };
        let get_modifier = |column: &Column| {
            column.max_length.or((column.sql_type == build_varchar_array_type()).then_some(UNLIMITED_LENGTH))
        };
        let table = ParquetTable::new(Table::open_managed(&self.storage, table).await?)
            .with_type_modifiers(columns.iter().map(get_modifier).collect())
            .with_inferred_scales((0..columns.len()).filter(|&index| columns[index].has_inferred_scale));
        let is_json =
            |column: &&Column| column.sql_type == ColumnType::Described(plimsoll_expr::SqlType::Json);
        let table = table
            .with_json_columns(columns.iter().filter(is_json).map(|column| column.name.clone()).collect())
            .with_variable_scales(&variable_scales.iter().filter_map(rename_scale).collect());
        let table = Arc::new(table);
        if !columns.iter().any(is_stored_as_text) {
            return Ok(table);
        }
        let schema = table.schema();
        let get_logical_type = |(column, field): (&Column, &FieldRef)| match get_modifier(column) {
            Some(_) => field.data_type().clone(),
            None => get_data_type(column.sql_type.clone()),
        };
        let row_id_types = row_id_columns.into_iter().map(|column| column.data_type);
        build_casting_view(
            name,
            table,
            &Vec::from_iter(columns.iter().zip(schema.fields()).map(get_logical_type).chain(row_id_types)),
        )
    }

    fn list_deletions(&self, file: &DataFile) -> Arc<[Deletion]> {
        let deletions = file.deletions.iter().map(|vector| Deletion::Vector {
            url: format!("{}/{}", self.store.get_url(), vector.key).into(),
            byte_range: vector.byte_range.clone(),
        });
        deletions.collect()
    }

    pub(crate) fn build_managed_url(&self, relation_id: RelationId) -> String {
        format!("{}#{relation_id:?}", self.store.get_url())
    }

    /// Deletes the cached rows of the managed tables that `catalog` lacks. One that is in use may be uncommitted.
    pub(crate) fn uncache_dropped_tables(&self, catalog: &Catalog) {
        let prefix = format!("{}#", self.store.get_url());
        let mut urls = self.cluster.list_idle_cached_tables();
        urls.retain(|url| url.starts_with(&prefix));
        if !urls.is_empty() {
            catalog
                .list_relations()
                .for_each(|(_, relation)| _ = urls.remove(&self.build_managed_url(relation.id)));
            urls.iter().for_each(|url| self.cluster.drop_cached_table(url));
        }
    }

    fn load_groups(&self, relation_id: RelationId, files: &DataFiles) -> Result<Vec<Arc<FileGroup>>> {
        let previous = self.file_groups.0.lock().get(&relation_id).cloned().unwrap_or_default();
        if Arc::ptr_eq(&previous.files, files) {
            return Ok(previous.groups.clone());
        }
        let (groups, mut tables) = (self.build_groups(files, &previous)?, self.file_groups.0.lock());
        // Only this cache still holds the files of a table that was dropped.
        tables.retain(|_, grouped| Arc::strong_count(&grouped.files) > 1);
        tables.insert(relation_id, Arc::new(GroupedFiles { files: files.clone(), groups: groups.clone() }));
        Ok(groups)
    }

    fn build_groups(
        &self,
        mut files: &[Arc<DataFile>],
        previous: &GroupedFiles,
    ) -> Result<Vec<Arc<FileGroup>>> {
        let (mut previous_runs, mut previous_files) = (HashMap::new(), &previous.files[..]);
        for group in &previous.groups {
            let run = previous_files.split_off(..group.files.len()).expect("the groups cover the files");
            previous_runs.insert(Arc::as_ptr(&run[0]), (run, group));
        }
        let mut groups = Vec::new();
        while let Some(first) = files.first() {
            let group = match previous_runs.get(&Arc::as_ptr(first)) {
                Some(&(run, group)) if files.starts_with(run) => group.clone(),
                _ => {
                    let (directory, _) = split_key(first);
                    let run = files.iter().take_while(|file| {
                        (split_key(file).0, file.has_checksums) == (directory, first.has_checksums)
                    });
                    let entries =
                        run.map(|file| (split_key(file).1, file.byte_count, self.list_deletions(file)));
                    let url = format!("{}/{directory}", self.store.get_url());
                    FileGroup::from_managed_files(&self.storage, &url, entries, first.has_checksums)?
                }
            };
            files = &files[group.files.len()..];
            groups.push(group);
        }
        Ok(groups)
    }
}
