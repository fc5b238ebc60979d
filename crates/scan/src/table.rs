//! A set of Parquet files with one schema.
#![allow(unused_variables)]

use std::sync::Arc;

use arrow::datatypes::{Field, SchemaRef};
use futures::stream::BoxStream;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::scan::{ScanSpec, Split};

use crate::Storage;

/// Estimates, from all footers of a small table or a sample of a large one.
#[derive(Clone, Debug)]
pub struct TableStatistics {
    pub row_count: u64,
    /// Whether every footer was read, so that `row_count` is exact.
    pub is_complete: bool,
    /// By field of [`Table::get_schema`].
    pub columns: Vec<ColumnStatistics>,
}

#[derive(Clone, Debug)]
pub struct ColumnStatistics {
    /// The approximate minimum and maximum.
    pub bounds: Option<(Scalar, Scalar)>,
    pub null_count: u64,
    pub distinct_count: u64,
    /// The mean length of a string, or 0 for other types.
    pub mean_length: f64,
}

/// What a scan reads after partitions and row groups are pruned.
#[derive(Clone, Debug)]
pub struct ScanEstimate {
    /// The rows before the filter is applied to them.
    pub row_count: u64,
    pub compressed_bytes: u64,
    pub split_count: u64,
    /// The statistics of those rows, by index in [`ScanSpec::columns`].
    pub columns: Vec<ColumnStatistics>,
}

/// Returns the name and URL of each subdirectory and top-level Parquet file of `url`.
pub async fn list_tables(storage: &Storage, url: &str) -> Result<Vec<(String, String)>> {
    todo!()
}

#[derive(Debug)]
pub struct Table {}

impl Table {
    pub async fn open(storage: &Storage, url: &str) -> Result<Arc<Self>> {
        todo!()
    }

    /// Like [`Self::open`], but `columns` declares the table's columns, including its partition columns.
    pub async fn open_with_columns(storage: &Storage, url: &str, columns: &[Field]) -> Result<Arc<Self>> {
        todo!()
    }

    /// Returns the columns in engine types. An unreadable column has type `Null`, and scanning it is refused.
    pub fn get_schema(&self) -> &SchemaRef {
        todo!()
    }

    pub fn get_statistics(&self) -> &TableStatistics {
        todo!()
    }

    /// Fails if `spec` uses an unreadable column.
    pub async fn estimate(&self, spec: &ScanSpec) -> Result<ScanEstimate> {
        todo!()
    }

    /// Lists the splits that may hold matching rows, in file order.
    pub fn list_splits(self: &Arc<Self>, spec: &ScanSpec) -> BoxStream<'static, Result<Split>> {
        todo!()
    }
}
