//! Spilling join, aggregation, sort and window operators. [`pipeline`] states the contract that they share.

pub mod aggregate;
pub mod buckets;
mod context;
mod deferred_rows;
pub mod evaluation;
pub mod hot_keys;
pub mod join;
mod key_runs;
pub mod masks;
mod partitioner;
mod payload;
pub mod pipeline;
pub mod runtime_filter;
pub mod sort;
pub mod spool;
pub mod streaming;
pub mod unnest;
pub mod window;

pub use context::{Context, Counters};
pub use partitioner::PartitionedPages;
