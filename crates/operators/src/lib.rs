//! Spilling join, aggregation, sort and window operators. [`pipeline`] states the contract that they share.

mod context;
pub mod pipeline;
pub mod sort;

pub use context::{Context, Counters};
