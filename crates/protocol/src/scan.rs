//! What a scan reads, and the unit in which a coordinator assigns it.

use arrow_schema::DataType;
use serde::{Deserialize, Serialize};

use crate::expr::{Expr, Scalar};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScanSpec {
    pub table_name: String,
    /// The table's columns that `filter` or `output` use.
    pub columns: Vec<ScanColumn>,
    /// A predicate over `columns`. The scan emits exactly the rows for which it is true.
    pub filter: Option<Expr>,
    /// Indexes into `columns`.
    pub output: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScanColumn {
    pub name: String,
    pub data_type: DataType,
    /// For a hive partition column, its index in [`Split::partition_values`].
    pub partition_index: Option<usize>,
}

/// The row groups of one file version that start within a byte range.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Split {
    pub url: String,
    pub version: String,
    pub file_bytes: u64,
    pub byte_range: std::ops::Range<u64>,
    pub partition_values: Vec<Scalar>,
}
