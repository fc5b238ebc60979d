//! Membership, admission, stage scheduling, retry and publication.

mod cluster;
mod execution;
mod registry;
pub mod scheduler;
pub mod session;

pub use cluster::{Cluster, ClusterConfig};
pub use execution::QueryOutcome;
pub use registry::{QueryHandle, QueryInfo, QueryState};
pub use scheduler::{QueryStatistics, QueueLimits, WorkerInfo, WorkerState};
