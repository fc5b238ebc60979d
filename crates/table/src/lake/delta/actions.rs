//! Converts the `add` actions that the kernel selects to files, or to `remove` actions.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Array, AsArray, StructArray};
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use delta_kernel::actions::deletion_vector::DeletionVectorDescriptor;
use delta_kernel::engine::arrow_data::ArrowEngineData;
use delta_kernel::{FilteredEngineData, KernelError, KernelResult, Snapshot};
use percent_encoding::percent_decode_str;
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_storage::FileEntry;
use serde_json::{Map, Value, json};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use super::engine::TABLE_ROOT;
use super::file_index::{AddedFile, FileKey, GroupKey};
use super::schema::DeltaSchema;
use super::statistics::parse_statistics;
use crate::lake::files::{convert_absolute_path, split_url};
use crate::partition::Partition;
use crate::{Deletion, VECTOR_FRAME_BYTES};

pub struct ActionReader<'a> {
    table_url: &'a str,
    snapshot: &'a Snapshot,
    schema: &'a DeltaSchema,
    group_keys: HashSet<Arc<GroupKey>>,
    pub files: Vec<AddedFile>,
}

pub fn compute_file_key(path: &str, vector_id: Option<&str>) -> FileKey {
    xxh3_128([path, vector_id.unwrap_or_default()].join("\0").as_bytes())
}

/// One value of a struct in a batch of actions.
#[derive(Clone, Copy)]
struct Row<'a>(&'a StructArray, usize);

impl<'a> Row<'a> {
    fn get_field(self, name: &str) -> Option<&'a dyn Array> {
        self.0.column_by_name(name).map(AsRef::as_ref).filter(|array| array.is_valid(self.1))
    }

    fn get_struct(self, name: &str) -> Option<Self> {
        Some(Self(self.get_field(name)?.as_struct(), self.1))
    }

    fn get_text(self, name: &str) -> Option<&'a str> {
        get_text(self.get_field(name)?, self.1)
    }

    fn get_integer(self, name: &str) -> Option<i64> {
        let array = self.get_field(name)?;
        let narrow = array.as_primitive_opt::<Int32Type>().map(|array| array.value(self.1).into());
        Some(narrow.unwrap_or_else(|| array.as_primitive::<Int64Type>().value(self.1)))
    }

    fn iterate_map(self, name: &str) -> impl Iterator<Item = (&'a str, Option<&'a str>)> {
        self.get_field(name).map(AsArray::as_map).into_iter().flat_map(move |map| {
            let indexes = map.offsets()[self.1] as usize..map.offsets()[self.1 + 1] as usize;
            indexes.filter_map(|index| Some((get_text(map.keys(), index)?, get_text(map.values(), index))))
        })
    }

    fn get_map_value(self, name: &str, key: &str) -> Option<&'a str> {
        self.iterate_map(name).find(|(other, _)| crate::column::is_same_name(other, key))?.1
    }

    fn get_vector(self) -> Option<Self> {
        self.get_struct("deletionVector").filter(|vector| vector.get_text("storageType").is_some())
    }
}

fn select_rows(actions: FilteredEngineData) -> KernelResult<StructArray> {
    let selected = ArrowEngineData::try_from_engine_data(actions.apply_selection_vector()?)?;
    Ok(selected.record_batch().clone().into())
}

/// Adds a line to `output` for each of `files`, which are rows of a scan's metadata.
pub fn format_remove_actions(
    files: FilteredEngineData,
    time_ms: i64,
    output: &mut String,
) -> KernelResult<()> {
    let rows = select_rows(files)?;
    for file in (0..rows.len()).map(|index| Row(&rows, index)) {
        let values = file.get_struct("fileConstantValues").unwrap_or(file).iterate_map("partitionValues");
        let mut action = json!({
            "path": file.get_text("path"),
            "deletionTimestamp": time_ms,
            "dataChange": true,
            "extendedFileMetadata": true,
            "partitionValues": Value::from_iter(values),
            "size": file.get_integer("size"),
        });
        if let Some(vector) = file.get_vector() {
            let texts =
                ["storageType", "pathOrInlineDv"].map(|name| (name.into(), vector.get_text(name).into()));
            let numbers = ["offset", "sizeInBytes", "cardinality"]
                .map(|name| Some((name.into(), vector.get_integer(name)?.into())));
            action["deletionVector"] =
                Map::from_iter(texts.into_iter().chain(numbers.into_iter().flatten())).into();
        }
        *output += &format!("{}\n", json!({"remove": action}));
    }
    Ok(())
}

/// A checkpoint's writer chooses the layout of its strings.
fn get_text(array: &dyn Array, index: usize) -> Option<&str> {
    array.is_valid(index).then(|| match (array.as_string_view_opt(), array.as_string_opt::<i64>()) {
        (Some(views), _) => views.value(index),
        (_, Some(strings)) => strings.value(index),
        _ => array.as_string::<i32>().value(index),
    })
}

impl<'a> ActionReader<'a> {
    pub fn new(table_url: &'a str, snapshot: &'a Snapshot, schema: &'a DeltaSchema) -> Self {
        Self { table_url, snapshot, schema, group_keys: HashSet::new(), files: Vec::new() }
    }

    fn build_error(&self, cause: impl std::fmt::Display) -> Error {
        error!(DataCorrupted, "the log of Delta table {} has an invalid add action: {cause}", self.table_url)
    }

    /// `actions` are rows of commits, or of a scan's metadata.
    pub fn add_files(&mut self, actions: FilteredEngineData) -> Result<()> {
        let rows = select_rows(actions).map_err(|source| self.build_error(source))?;
        (0..rows.len())
            .map(|index| Row(&rows, index))
            .try_for_each(|row| self.add_file(row.get_struct("add").unwrap_or(row)))
    }

    fn add_file(&mut self, action: Row) -> Result<()> {
        let (Some(path), Some(bytes @ 0..)) = (action.get_text("path"), action.get_integer("size")) else {
            return Err(self.build_error("it lacks a path or a size"));
        };
        let (mut record, mut vector_id) = (parse_statistics(action.get_text("stats"), self.schema), None);
        if let Some(vector) = action.get_vector() {
            let (id, deletion) = self.convert_vector(vector)?;
            (record.deletions, vector_id) = ([deletion].into(), Some(id));
        }
        let url = self.resolve_path(path)?;
        let (group_url, name) = split_url(self.table_url, &url);
        let group_key = (
            group_url.into(),
            self.read_partition(action.get_struct("fileConstantValues").unwrap_or(action)),
        );
        let group_key = self.group_keys.get(&group_key).cloned().unwrap_or_else(|| {
            let group_key = Arc::new(group_key);
            self.group_keys.insert(group_key.clone());
            group_key
        });
        let modification_time = action.get_integer("modificationTime").unwrap_or_default();
        // A table that replaces this one may reuse the file's name.
        let table_id = self.snapshot.table_configuration().metadata().id();
        let version = format!("{:x}", xxh3_64_with_seed(table_id.as_bytes(), modification_time as u64));
        let entry = FileEntry { name: name.into(), bytes: bytes as u64, version: version.into() };
        let key = compute_file_key(path, vector_id.as_deref());
        self.files.push(AddedFile { key, group_key, modification_time, entry, record });
        Ok(())
    }

    /// An absent or empty value is NULL.
    fn read_partition(&self, action: Row) -> Partition {
        let read_value = |&index: &usize| {
            let value = action.get_map_value("partitionValues", &self.schema.physical_names[index]);
            let column = &self.schema.columns[index];
            let escape_text = |text: &str| match column.data_type {
                DataType::BinaryView => text.replace('\\', "\\\\"),
                _ => text.into(),
            };
            (column.id.format_partition_key(), value.filter(|text| !text.is_empty()).map(escape_text))
        };
        self.schema.partition_indexes.iter().map(read_value).collect()
    }

    /// Also returns the vector's id in the log.
    fn convert_vector(&self, vector: Row) -> Result<(String, Deletion)> {
        let convert_error = |source: KernelError| self.build_error(source);
        let descriptor = DeletionVectorDescriptor::try_new(
            vector.get_text("storageType").unwrap_or_default().parse().map_err(convert_error)?,
            vector.get_text("pathOrInlineDv").unwrap_or_default(),
            vector.get_integer("offset").map(|offset| offset as i32),
            vector.get_integer("sizeInBytes").unwrap_or(-1) as i32,
            vector.get_integer("cardinality").unwrap_or(-1),
        );
        let descriptor = descriptor.map_err(convert_error)?;
        let deletion = match descriptor.absolute_path(self.snapshot.table_root()).map_err(convert_error)? {
            Some(url) => {
                // A file starts with one byte, its format's version.
                let start = descriptor.offset.unwrap_or(1) as u64;
                Deletion::Vector {
                    url: self.resolve_path(url.as_str().trim_start_matches(TABLE_ROOT))?.into(),
                    byte_range: start..start + descriptor.size_in_bytes as u64 + VECTOR_FRAME_BYTES,
                }
            }
            None => Deletion::InlineVector(
                z85::decode(&descriptor.path_or_inline_dv).map_err(|source| self.build_error(source))?.into(),
            ),
        };
        Ok((descriptor.unique_id_for(self.snapshot).map_err(convert_error)?, deletion))
    }

    /// `path` is a percent-encoded URI, which may be relative to the table.
    fn resolve_path(&self, path: &str) -> Result<String> {
        let Ok(decoded) = percent_decode_str(path).decode_utf8() else {
            bail!(InvalidEncoding, "the path \"{path}\" in Delta table {} is not valid UTF-8", self.table_url)
        };
        if decoded.contains('\0') {
            return Err(self.build_error("its path has a zero byte"));
        }
        let has_scheme = path.split_once(":/").is_some_and(|(scheme, _)| !scheme.contains(['/', '=']));
        if has_scheme || path.starts_with('/') {
            return convert_absolute_path(&decoded);
        }
        convert_absolute_path(&format!("{}/{decoded}", self.table_url))
    }
}
