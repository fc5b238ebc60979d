//! Parquet files to bounded batches.
//!
//! A coordinator reduces each file's metadata to a [`Footer`], and describes the row groups that a query needs as
//! splits. A worker's [`Scanner`] turns those into batches, page by page. Both skip rows with a [`prune::Pruner`].

mod cast;
mod conjunct;
mod duration;
mod metadata;
mod monotonic;
pub mod prune;
mod range_index;
mod read;
mod schema;
mod summary;
mod table_storage;
mod temporal;
mod thrift;
pub mod types;
mod varint;
mod writer;

pub use conjunct::Conjunct;
pub use range_index::RangeIndex;
pub use read::{
    CACHE_INDEX_BYTES_PER_BLOCK, InputCache, PageHeader, ReadAhead, RuntimeFilters, ScanOutcome, Scanner,
    SplitProgress,
};
pub use schema::{Group, GroupKind, measure_schema_depth};
pub use summary::{
    ChunkSummary, FileColumn, Footer, RowGroupSummary, StatedValues, VARIABLE_SCALE_PREFIX, summarize_file,
};
pub use table_storage::TableStorage;
pub use writer::WriterKind;
