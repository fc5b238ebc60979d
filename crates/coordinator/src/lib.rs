//! Membership, admission, stage scheduling, retry and publication.

mod bucket_sync;
mod cache;
mod cluster;
mod essential_task;
mod execution;
mod part_check;
mod registry;
pub mod scheduler;

pub use cache::{CacheablePlan, FillPlanner, FillSpec, FillTotals, SegmentInfo};
pub use cluster::{Cluster, ClusterConfig};
pub use essential_task::spawn_essential_task;
pub use execution::{ExecutablePlan, MergeablePlan, MergedPlan, QueryOutcome};
pub use registry::{MAX_ENDED_COUNT, QueryHandle, QueryInfo, QueryState};
pub use scheduler::{
    QueryStatistics, QueueLimits, SharingMode, Submission, WorkerInfo, WorkerState, limit_plan_width,
};
