//! Parquet tables, splits and bounded batches.
//!
//! A coordinator opens a [`Table`], which lists files, reads footers and prunes row groups. A worker's
//! [`Scanner`] turns the resulting splits into batches, page by page.

mod conjunct;
mod read;
mod storage;
mod table;
mod thrift;
mod types;
mod varint;

pub use read::{ScanOutcome, Scanner, SplitProgress};
pub use storage::{Location, Storage, convert_storage_error, limit_file_request, normalize_url};
pub use table::{ColumnStatistics, ScanEstimate, Table, list_tables};
