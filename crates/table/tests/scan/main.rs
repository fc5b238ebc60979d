//! Scans files that the parquet crate wrote, and compares the result with the rows that it was given.

mod corruption;
mod decoding;
mod deletions;
mod filtering;
mod fixture;
mod memory;
mod rows;
mod tables;
