//! How workers save the output of a query's last stage.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::data_files::DataFileSpec;
use crate::execution::QueryId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultSpec {
    pub target: ResultTarget,
    /// If a plan for a table has further columns, it changes existing rows: see [`RowOperation`].
    pub column_names: Vec<String>,
    /// The limit on the bytes of all parts together.
    pub quota_bytes: u64,
    pub constraints: Vec<ColumnConstraint>,
    /// If it is set, the rows go to these files, and `constraints` apply to them.
    pub data_files: Option<Arc<DataFileSpec>>,
}

/// What a query that changes a table does with one row.
///
/// Its plan has the table's columns, unless it only deletes. [`CHANGE_COLUMN_COUNT`] columns follow: the hash of an existing
/// row's file and its position there, as `bigint`s, and the operation, as an `integer`. Any others are those of `RETURNING`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowOperation {
    Delete,
    /// Adds the row, and deletes the existing one unless its position is NULL.
    Write,
    /// Like `Write`, and records the row's new position. A query does this for all of its rows or for none.
    Move,
}

pub const CHANGE_COLUMN_COUNT: usize = 3;

/// What each value of one column of a table must satisfy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnConstraint {
    pub column_index: usize,
    pub column_name: String,
    pub is_not_null: bool,
    /// The `n` of `varchar(n)`.
    pub max_length: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResultTarget {
    /// Arrow IPC streams, kept until the retention period ends.
    Client,
    /// Parquet files, kept for as long as the catalog refers to them.
    Table,
    /// Arrow IPC streams that are all inline, and never reach the store. Only the quota bounds them.
    Memory,
}

/// One self-contained file of a result. A result is its parts ordered by `(partition, sequence)`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultPart {
    pub partition: u32,
    pub sequence: u32,
    pub row_count: u64,
    pub byte_count: u64,
    /// The CRC-64/NVME of the content.
    pub checksum: u64,
    /// The content of a part so small that it is stored in the manifest.
    pub inline_content: Option<Bytes>,
}

/// Formats the id as 32 hexadecimal digits, as in SQL and in the store's keys.
impl std::fmt::Display for QueryId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

impl std::str::FromStr for QueryId {
    type Err = crate::Error;

    fn from_str(text: &str) -> crate::Result<Self> {
        let parsed = u128::from_str_radix(text, 16).map(Self);
        parsed.map_err(|_| crate::error!(InvalidArgument, "\"{text}\" is not a query id"))
    }
}
