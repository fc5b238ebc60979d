//! Compares whole operator results with naive references, over seeded random tables, in each memory mode.

mod aggregate;
mod coding;
mod extent_index;
mod harness;
mod join;
mod ordering;
mod partial_aggregate;
mod runtime_filter;
mod sort;
mod tables;
mod window;
mod window_reference;
