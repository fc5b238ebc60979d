//! Task scheduling, stage execution and leases.

mod aborts;
pub mod control;
pub mod execution;
mod scheduler;

pub use control::{WorkerConfig, run_worker};
pub use scheduler::release_cpu;
