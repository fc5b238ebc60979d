//! Iceberg's equality deletes. They can exceed any memory, so a statement applies them as anti-joins of tables.

use std::sync::Arc;

use arrow::datatypes::DataType;

use crate::{FieldId, FileGroup, Table, TableColumn};

/// These two columns are partition values of the files of a version that has equality deletes.
pub const SEQUENCE_COLUMN: &str = "$sequence_number";
pub const PARTITION_COLUMN: &str = "$partition_number";

/// The columns that some delete files compare.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct DeleteKey {
    pub field_ids: Vec<i32>,
    /// Whether a file applies only to its own partition.
    pub is_partitioned: bool,
}

pub struct DeleteFiles {
    /// One for each of [`DeleteKey::field_ids`]. The table may have dropped them.
    pub columns: Vec<TableColumn>,
    pub groups: Vec<Arc<FileGroup>>,
}

/// A table's rows are those of `rows` that match no row of any of `deletes`. Two rows match if the delete has the
/// greater [`SEQUENCE_COLUMN`], and none of its other columns is distinct from the column of that name in `rows`.
pub struct AntiJoin {
    /// It has the table's columns, and then those that only the comparison needs.
    pub rows: Arc<Table>,
    pub deletes: Vec<Arc<Table>>,
}

impl DeleteFiles {
    /// Returns the columns of a table of [`AntiJoin::deletes`]. `table_columns` gains those that it lacks.
    pub fn add_compared_columns(
        &self,
        key: &DeleteKey,
        table_columns: &mut Vec<TableColumn>,
    ) -> Vec<TableColumn> {
        let names = [SEQUENCE_COLUMN].into_iter().chain(key.is_partitioned.then_some(PARTITION_COLUMN));
        let constants =
            names.map(|name| TableColumn::new(FieldId::ExactName(name.into()), name, DataType::Int64));
        let stored = self.columns.iter().zip(&key.field_ids).map(|(column, id)| TableColumn {
            name: format!("$field_{id}"),
            other_names: Default::default(),
            ..column.clone()
        });
        let add_column = |column: TableColumn| {
            let is_same =
                |other: &&TableColumn| (&other.id, &other.data_type) == (&column.id, &column.data_type);
            table_columns.iter().find(is_same).cloned().unwrap_or_else(|| {
                table_columns.push(column.clone());
                column
            })
        };
        stored.chain(constants).map(add_column).collect()
    }
}
