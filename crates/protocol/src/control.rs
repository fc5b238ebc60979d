//! The messages on the connection that each worker keeps open to each coordinator.
//!
//! The connection is the lease. Each side closes it after [`LEASE_TICK_COUNT`] of its own ticks without a
//! heartbeat, or progress of the messages that delay it. Both then drop every execution that was requested on it.
//! Counting ticks instead of reading a clock means that a process that was paused does not blame its peers for
//! the pause.
//!
//! ```text
//! coordinator                       worker
//!   Heartbeat   ◀─────────────────▶  Heartbeat  answers at once
//!   Request     ──────────────────▶  queues the request for a slot by its deadline
//!               ◀──────────────────  Granted    tentative: the slot is set aside
//!               ◀──────────────────  Recalled   only if an earlier deadline needs its memory
//!   Yield       ──────────────────▶             queues it again, unless Start was already sent
//!   Start       ──────────────────▶             once every worker has granted
//!   Command     ◀─────────────────▶  Event
//!               ◀──────────────────  Preempted  only if another execution needs what it holds
//!   Release     ──────────────────▶             in any state
//! ```

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::bucket_map::{NodeClaim, NodeId};
use crate::cache::claims::{RangeAssignment, RangeClaim};
use crate::cache::piece::{CacheCommand, CacheReport, CacheStatus};
use crate::execution::{
    AttemptId, ExecutionId, ExecutionMetrics, Peer, Priority, StageCommand, StageEvent, UserId, UserPriority,
    WorkerId,
};
use crate::failure::Resource;
use crate::metrics::CpuTimes;
use crate::partition_map::RoutingTable;
use crate::result::ResultSpec;
use crate::speed::Speeds;

pub const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// The ticks for which heartbeats and metrics may be late or atypical without a fault. No decision rests on fewer.
pub const GRACE_TICK_COUNT: u32 = 4;
pub const LEASE_TICK_COUNT: u32 = 20;
pub const LEASE_DURATION: Duration = TICK_INTERVAL.saturating_mul(LEASE_TICK_COUNT);

/// Numbers the control connections of one process. A reconnection has a new number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct ConnectionId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotRequest {
    pub execution_id: ExecutionId,
    pub priority: Priority,
    pub user_id: UserId,
    /// The plan's minimum reservation, plus the memory that the plan itself takes.
    pub minimum_bytes: u64,
    /// The scratch of one task, which must fit beside the minimums of all slots. It is 0 unless an attempt lacked it.
    pub scratch_bytes: u64,
    /// The share of the spill index that other executions must leave free. It is 0 unless they filled it in an attempt.
    pub spill_index_share: u32,
    /// The peak memory if nothing spills.
    pub estimated_memory_bytes: u64,
    /// Whether that memory is a [task's](crate::steps), which each worker admits alone after the execution has started.
    pub has_tasks: bool,
    pub precedence: Precedence,
}

/// Orders requests before their deadlines do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Precedence {
    /// A restart that preempts running executions if its minimum does not fit.
    OverdueRestart,
    /// The query had a slot before a fault. It needs room only for its minimum.
    Restart,
    Normal,
}

/// What all workers of an execution need in order to run it. Each finds its own partition in `peers`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExecutionStart {
    pub execution_id: ExecutionId,
    /// An execution of the same stages whose [retained](CoordinatorMessage::Retain) spools this one reads too.
    pub checkpoint_id: Option<ExecutionId>,
    /// The encoded [`crate::plan::QueryPlan`], which the worker decodes once it has reserved the memory.
    pub plan: Bytes,
    pub peers: Arc<[Peer]>,
    pub routing: RoutingTable,
    pub priority: Priority,
    pub user_id: UserId,
    pub user_priority: UserPriority,
    /// By member, unless it has left.
    pub results: Vec<Option<(AttemptId, ResultSpec)>>,
}

/// The coordinator's first message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub store_url: String,
}

/// The worker's first message, which answers the [`Greeting`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registration {
    pub peer: Peer,
    pub pid: u32,
    pub thread_count: u32,
    pub memory_cap_bytes: u64,
    pub pool_bytes: u64,
    /// The largest [`SlotRequest::minimum_bytes`] that the worker can grant.
    pub admission_bytes: u64,
    /// The other workers that it has memory to be connected to.
    pub max_peer_count: u64,
    pub has_input_cache: bool,
    /// Whether its last connection to this coordinator ended while the coordinator was still sending heartbeats.
    pub was_reset: bool,
    pub uptime: Duration,
    pub cluster_time: Duration,
    pub status: WorkerStatus,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub node: NodeClaim,
    pub cpu_times: CpuTimes,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    pub reserved_bytes: u64,
    pub spill_bytes: u64,
    pub query_spill_quota_bytes: u64,
    pub cache: CacheStatus,
    /// The worker exits when its executions have ended.
    pub is_draining: bool,
    /// The resources that do not answer, in ascending order.
    pub outages: Vec<Resource>,
    /// The buckets from which its scans have received bytes in the last seconds.
    pub delivering_resources: Vec<Resource>,
    /// Whether it has an execution of [`CoordinatorMessage::SetOccupying`].
    pub is_occupied: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CoordinatorMessage {
    Heartbeat {
        cluster_time: Duration,
        /// How long the coordinator's running executions would wait for a silent worker. Peers wait as long.
        silence_timeout: Duration,
    },
    /// An earlier live worker has this node id too.
    RenewNodeId(NodeId),
    Request(SlotRequest),
    Yield(ExecutionId),
    Start(ExecutionStart),
    Command(ExecutionId, StageCommand),
    /// Answers one [`WorkerMessage::ClaimRanges`], except for the executions that have ended.
    AssignRanges(Vec<(ExecutionId, RangeAssignment)>),
    /// Whether the execution keeps this worker busy while it leaves most others idle.
    SetOccupying(ExecutionId, bool),
    /// Ends the execution and frees its slot, but keeps the spools of its [input and task steps](crate::steps) until its
    /// [`Self::Release`].
    Retain(ExecutionId),
    Release(ExecutionId),
    Cache(CacheCommand),
    /// Asks for a [`WorkerMessage::PeersProbed`] after a new connection to each of `peers` has opened or failed.
    ProbePeers {
        probe_id: u64,
        peers: Vec<Peer>,
        timeout: Duration,
    },
    /// Asks for a few writes to the spill disk, which give a sample of its speed unless it is very fast.
    ProbeSpillDisk,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerMessage {
    /// Answers one of the coordinator's heartbeats.
    Heartbeat {
        cluster_time: Duration,
        status: WorkerStatus,
    },
    /// Stands in for the answer to a heartbeat that is queued behind messages which are still arriving.
    Receiving,
    /// Sent between heartbeats if a flag of the status changes.
    Status(WorkerStatus),
    Speeds(Speeds),
    Granted(ExecutionId),
    Recalled(ExecutionId),
    /// The running execution must be released.
    Preempted(ExecutionId),
    Event(ExecutionId, StageEvent),
    ClaimRanges(Vec<(ExecutionId, RangeClaim)>),
    Metrics(ExecutionId, ExecutionMetrics),
    Cache(CacheReport),
    /// The process is about to abort, in a task of this execution if there is one. The coordinator closes the connection.
    Aborting(Option<ExecutionId>),
    PeersProbed {
        probe_id: u64,
        reached_ids: Vec<WorkerId>,
    },
}

/// The workers that a query may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterShape {
    pub worker_count: u32,
    /// The fewest compute threads, and the smallest buffer pool, that a worker has.
    pub thread_count: u32,
    pub pool_bytes: u64,
    /// The most threads and the largest pool, with which the empty operators of a plan grow.
    pub max_thread_count: u32,
    pub max_pool_bytes: u64,
}

/// Returns the part of a worker's pool that minimums share, which leaves the rest for borrowing and scratch.
pub fn compute_admission_bytes(pool_bytes: u64) -> u64 {
    pool_bytes / 2
}
