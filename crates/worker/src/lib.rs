//! Task scheduling, stage execution and leases.

pub mod execution;
mod scheduler;

pub use scheduler::release_cpu;
