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

pub use read::{CACHE_INDEX_BYTES_PER_BLOCK, InputCache, ScanOutcome, Scanner, SplitProgress};
pub use storage::{
    Location, Storage, convert_storage_error, is_local, limit_file_request, normalize_url, split_bucket,
};
pub use table::{ColumnStatistics, ScanEstimate, Table, list_tables};
