//! Finds the types with which a statement can read the unsampled file that has failed it.

use arrow::datatypes::DataType;
use plimsoll_protocol::{Error, ErrorKind};
use plimsoll_scan::types::{get_engine_type, merge_types};

use super::DirectorySource;
use crate::column::{TableColumn, TableDefinition, TypeSource};
use crate::file::File;
use crate::nested::has_nested_duration;

/// A change of an inferred type, for one statement.
#[derive(Clone)]
pub struct WidenedColumn {
    table_url: String,
    name: String,
    inferred_type: DataType,
    wider_type: DataType,
}

pub fn apply_widening(definition: &mut TableDefinition, widened_columns: &[WidenedColumn]) {
    for widened in widened_columns.iter().filter(|widened| widened.table_url == definition.url) {
        let is_match = |column: &&mut TableColumn| {
            (&column.name, &column.data_type, column.type_source)
                == (&widened.name, &widened.inferred_type, TypeSource::Files)
        };
        if let Some(column) = definition.columns.iter_mut().find(is_match) {
            (column.data_type, column.variable_scale) = (widened.wider_type.clone(), None);
            column.has_arbitrary_type = false;
        }
    }
}

impl DirectorySource {
    /// Returns the file that `error` names, and the rest of its message. An error of a worker has no other detail.
    async fn find_failed_file<'a>(&self, error: &'a Error) -> Option<(File, &'a str)> {
        let table_url = &self.definition.url;
        let rest = error.message.strip_prefix(&format!("cannot read {table_url}/"))?;
        let (path, detail) =
            rest.split_at(rest.find(": column \"").into_iter().chain(rest.find(": in column \"")).min()?);
        let url = format!("{table_url}/{path}");
        let entry = self.storage.describe_file(&url).await.ok()??;
        Some((File::new(url.rsplit_once('/')?.0, &entry, Default::default()), detail))
    }

    /// See [`crate::TableSource::find_wider_columns`].
    pub(super) async fn widen_columns(&self, error: &Error) -> Option<Vec<WidenedColumn>> {
        if !matches!(error.kind, ErrorKind::TypeMismatch | ErrorKind::InvalidData) {
            return None;
        }
        let (file, detail) = self.find_failed_file(error).await?;
        let footer = file.load_footer(&self.storage).await.ok()?;
        let widen_column = |column: &TableColumn| {
            let stored = column.find_stored_column(&footer).ok()??;
            // A column whose values may all convert keeps its type until one does not.
            let has_failed = ['"', '.'].iter().any(|end| detail.contains(&format!("\"{}{end}", column.name)))
                || column.locate_chunk(stored).is_err();
            let has_duration =
                !column.parts.is_empty() || stored.duration_unit.is_some() || has_nested_duration(stored);
            if !has_failed
                || has_duration
                || !(column.has_wider_leaf(stored) || column.needs_stored_type(stored))
            {
                return None;
            }
            let stored_type = get_engine_type(&stored.storage.as_ref().ok()?.1.stored_type).ok()?;
            let wider_type = if column.has_arbitrary_type {
                stored_type
            } else {
                merge_types(&column.data_type, &stored_type)?
            };
            (wider_type != column.data_type).then(|| WidenedColumn {
                table_url: self.definition.url.clone(),
                name: column.name.clone(),
                inferred_type: column.data_type.clone(),
                wider_type,
            })
        };
        Some(self.definition.columns.iter().filter_map(widen_column).collect())
    }
}
