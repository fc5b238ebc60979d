//! What a worker measures for each plan node, and for its process.

use serde::{Deserialize, Serialize};

/// Why a lane of a running pipeline does not compute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitCause {
    /// Other tasks have the worker's compute threads, or other threads have the cores or a lock.
    Cpu,
    /// Receivers have not yet taken the stage's output.
    Credit,
    /// No frame, split or other message for the lane has arrived.
    Input,
    /// A table, the spill disk or the store has not yet answered.
    Storage,
    /// Other tasks hold the scratch, or the scans are suspended for another query's memory.
    Memory,
}

impl WaitCause {
    /// By discriminant.
    pub const NAMES: [&str; 5] = ["CPU", "credit", "input", "storage", "memory"];
}

/// One node's figures in one partition. A stage reports its nodes in pre-order, and then its output.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeMetrics {
    pub output_row_count: u64,
    pub cpu_microseconds: u64,
    /// By [`WaitCause`], summed over the lanes of the pipelines that start at the node.
    pub wait_microseconds: [u64; WaitCause::NAMES.len()],
    /// See [`NodeProgress::completed_input_count`].
    pub completed_input_count: u64,
    pub peak_memory_bytes: u64,
    pub spilled_bytes: u64,
    /// The deepest level of repartitioning or merging. The first partitioning is level 0.
    pub recursion_depth: u64,
    pub stripe_count: u64,
    pub role_reversal_count: u64,
    /// The probe rows that a join found in its cache of spilled build rows.
    pub cache_hit_count: u64,
    /// The candidate row pairs that a join enumerated.
    pub pair_count: u64,
    /// The rows of its own sections that a reader of the partition cache has passed, before any was excluded or pruned.
    pub stored_row_count: u64,
    /// The ranges of buckets that a loop has read, and those of which its worker is not the first replica.
    pub range_count: u64,
    pub moved_range_count: u64,
    /// The figures of the busiest partition, which only [`Self::merge`] sets.
    #[serde(skip)]
    pub max_output_row_count: u64,
    #[serde(skip)]
    pub max_cpu_microseconds: u64,
}

impl NodeMetrics {
    pub fn get_progress(&self, is_finished: bool) -> NodeProgress {
        let Self { output_row_count, cpu_microseconds, completed_input_count, .. } = *self;
        NodeProgress {
            output_row_count,
            cpu_microseconds,
            completed_input_count,
            finished_count: is_finished.into(),
        }
    }

    /// Adds another partition's figures. The peak memory and the depth are those of the worst partition.
    pub fn merge(&mut self, other: &Self) {
        *self = Self {
            output_row_count: self.output_row_count + other.output_row_count,
            cpu_microseconds: self.cpu_microseconds + other.cpu_microseconds,
            wait_microseconds: std::array::from_fn(|cause| {
                self.wait_microseconds[cause] + other.wait_microseconds[cause]
            }),
            completed_input_count: self.completed_input_count + other.completed_input_count,
            peak_memory_bytes: self.peak_memory_bytes.max(other.peak_memory_bytes),
            spilled_bytes: self.spilled_bytes + other.spilled_bytes,
            recursion_depth: self.recursion_depth.max(other.recursion_depth),
            stripe_count: self.stripe_count + other.stripe_count,
            role_reversal_count: self.role_reversal_count + other.role_reversal_count,
            cache_hit_count: self.cache_hit_count + other.cache_hit_count,
            pair_count: self.pair_count + other.pair_count,
            stored_row_count: self.stored_row_count + other.stored_row_count,
            range_count: self.range_count + other.range_count,
            moved_range_count: self.moved_range_count + other.moved_range_count,
            max_output_row_count: self.max_output_row_count.max(other.output_row_count),
            max_cpu_microseconds: self.max_cpu_microseconds.max(other.cpu_microseconds),
        };
    }
}

/// How far one node of a running stage is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeProgress {
    pub output_row_count: u64,
    pub cpu_microseconds: u64,
    /// The splits that a scan has read, the probe rows that a join has matched with all their candidates, or the input
    /// rows of the groups that an aggregation has emitted.
    pub completed_input_count: u64,
    /// The partitions in which the node has emitted its last row.
    pub finished_count: u64,
}

/// The CPU time of a worker process since its start. The rest of `process_ms` is that of its I/O threads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuTimes {
    pub process_ms: u64,
    /// That of all compute tasks, which is the sum of the queries' CPU times.
    pub query_ms: u64,
    /// That of the threads that serve sockets and submit tasks.
    pub network_ms: u64,
}

impl CpuTimes {
    pub fn get_io_ms(&self) -> u64 {
        self.process_ms.saturating_sub(self.query_ms + self.network_ms)
    }
}
