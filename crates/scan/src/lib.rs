//! Parquet tables, splits and bounded batches.
//!
//! A coordinator opens a [`Table`], which lists files, reads footers and prunes row groups. A worker's
//! [`Scanner`] turns the resulting splits into batches, page by page.

mod conjunct;
mod duration;
mod metadata;
mod read;
mod table;
mod table_storage;
mod temporal;
mod thrift;
mod types;
mod varint;
mod writer;

pub use read::{
    CACHE_INDEX_BYTES_PER_BLOCK, InputCache, ReadAhead, RuntimeFilters, ScanOutcome, Scanner, SplitProgress,
};
pub use table::{
    ColumnStatistics, CombinedScans, DataDirectory, File, FileList, ManagedFiles, NameUsage, ScanEstimate,
    ScanFiles, Table, VARIABLE_SCALE_PREFIX,
};
pub use table_storage::TableStorage;
