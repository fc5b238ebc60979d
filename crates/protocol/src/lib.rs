//! Physical plans, control messages and errors: the vocabulary that coordinators and workers share.
//!
//! This crate does no I/O.

pub mod bucket_map;
pub mod cache;
pub mod clock;
pub mod control;
pub mod data_files;
pub mod early_rows;
pub mod error;
pub mod exchange;
pub mod execution;
pub mod expr;
pub mod failure;
mod id;
pub mod metrics;
pub mod partition_map;
pub mod plan;
pub mod preemption;
pub mod result;
pub mod routing;
pub mod runtime_filter;
pub mod scan;
pub mod sharing;
pub mod speed;
pub mod steps;
mod validation;
pub mod window;

pub use error::{Error, ErrorKind, Result};
