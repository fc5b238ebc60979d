//! A managed table's entry in the catalog, to and from what the planner reads.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, Schema};
use plimsoll_planner::ParquetTable;
use plimsoll_protocol::expr::{get_static_scale, is_numeric_type};
use plimsoll_protocol::{Result, bail};
use plimsoll_store::{Column, ColumnType, DataFiles};
use plimsoll_table::{ManagedFiles, MetadataStorage, Table};

pub fn find_column_type(data_type: &DataType) -> Result<ColumnType> {
    Ok(match *data_type {
        DataType::Boolean => ColumnType::Boolean,
        DataType::Int16 => ColumnType::Smallint,
        DataType::Int32 => ColumnType::Integer,
        DataType::Int64 => ColumnType::Bigint,
        DataType::Float32 => ColumnType::Real,
        DataType::Float64 => ColumnType::DoublePrecision,
        DataType::Decimal128(precision, scale) => ColumnType::Decimal { precision, scale },
        DataType::Utf8View => ColumnType::Text,
        DataType::BinaryView => ColumnType::Bytea,
        DataType::Date32 => ColumnType::Date,
        DataType::Time64(_) => ColumnType::Time,
        DataType::Timestamp(_, None) => ColumnType::Timestamp,
        DataType::Timestamp(_, Some(_)) => ColumnType::Timestamptz,
        _ if is_numeric_type(data_type) => ColumnType::Numeric { scale: get_static_scale(data_type) },
        _ => bail!(Unsupported, "a table cannot store values of type {data_type}"),
    })
}

/// Returns the columns of a new table that has `names`, and the types of `schema`.
pub fn build_columns(names: &[String], schema: &Schema) -> Result<Vec<Column>> {
    let columns = names.iter().zip(schema.fields()).zip(1..);
    columns
        .map(|((name, field), id)| Ok(Column::new(id, name, find_column_type(field.data_type())?)))
        .collect()
}

pub async fn open_managed_files(
    storage: &MetadataStorage,
    store_url: &str,
    table_name: &str,
    files: &DataFiles,
) -> Result<ParquetTable> {
    let (mut directory, mut sizes) = ("", BTreeMap::new());
    for file in files.iter() {
        let name;
        (directory, name) = file.key.rsplit_once('/').unwrap_or_default();
        sizes.insert(name.to_owned(), file.byte_count);
    }
    let files =
        ManagedFiles { sizes: Some(&sizes), has_checksums: files.iter().all(|file| file.has_checksums) };
    Table::open_with_files(storage, &format!("{store_url}/{directory}"), table_name, files)
        .await
        .map(ParquetTable::new)
}
