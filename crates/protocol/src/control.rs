//! The messages on the connection that each worker keeps open to each coordinator.
//!
//! The connection is the lease. Each side closes it after [`LEASE_TICK_COUNT`] of its own ticks without a
//! message, and both then drop every attempt that was requested on it. Counting ticks instead of reading a
//! clock means that a process that was paused does not blame its peers for the pause.
//!
//! ```text
//! coordinator                       worker
//!   Request     ──────────────────▶  queues the request by ticket
//!               ◀──────────────────  Granted    tentative: the capacity is set aside
//!               ◀──────────────────  Recalled   only if an older ticket needs that capacity
//!   Yield       ──────────────────▶             queues it again, unless Start was already sent
//!   Start       ──────────────────▶             once every worker has granted
//!   Command     ◀─────────────────▶  Event
//!   Release     ──────────────────▶             in any state
//! ```

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::execution::{
    AttemptId, AttemptMetrics, Peer, Priority, QueryClass, QueryId, StageCommand, StageEvent,
};
use crate::result::ResultSpec;

/// Each side sends one heartbeat a tick.
pub const TICK_INTERVAL: Duration = Duration::from_secs(1);
pub const LEASE_TICK_COUNT: u32 = 10;

/// Numbers the control connections of one process. A reconnection has a new number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct ConnectionId(pub u64);

/// A query's rank for admission, equal on every worker. The smallest ticket is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket {
    /// The time since the Unix epoch at which the query left its coordinator's queue.
    pub issued_at: Duration,
    pub query_id: QueryId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdmissionRequest {
    pub attempt_id: AttemptId,
    pub ticket: Ticket,
    pub class: QueryClass,
    /// The plan's minimum reservation, plus the memory that the plan itself takes.
    pub minimum_bytes: u64,
}

/// What all workers of an attempt need in order to run it. Each finds its own partition in `peers`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttemptStart {
    pub attempt_id: AttemptId,
    /// The encoded [`crate::plan::QueryPlan`], which the worker decodes once it has reserved the memory.
    pub plan: Bytes,
    pub estimated_memory_bytes: u64,
    pub peers: Arc<[Peer]>,
    pub priority: Priority,
    pub result: ResultSpec,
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
    /// The largest [`AdmissionRequest::minimum_bytes`] that the worker can grant.
    pub admission_bytes: u64,
    pub has_input_cache: bool,
    pub status: WorkerStatus,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    pub reserved_bytes: u64,
    pub spill_bytes: u64,
    /// The worker exits when its attempts have ended.
    pub is_draining: bool,
    pub is_disk_stalled: bool,
    pub spill_disk: DiskCounters,
}

/// Totals since the worker started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskCounters {
    /// The time in which at least one access was in progress.
    pub busy_duration: Duration,
    /// The sum over all accesses of the time in which the thread waited for a CPU, and not for the disk.
    pub run_queue_delay: Duration,
    /// The reads and writes that have completed, and their bytes.
    pub access_count: u64,
    pub byte_count: u64,
    /// The accesses that took longer than `LONG_ACCESS_DURATION`.
    pub long_access_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CoordinatorMessage {
    Heartbeat,
    Request(AdmissionRequest),
    Yield(AttemptId),
    Start(AttemptStart),
    Command(AttemptId, StageCommand),
    Release(AttemptId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerMessage {
    Heartbeat(WorkerStatus),
    Granted(AttemptId),
    Recalled(AttemptId),
    Event(AttemptId, StageEvent),
    Metrics(AttemptId, AttemptMetrics),
}

/// The workers that a query may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterShape {
    pub worker_count: u32,
    /// The compute threads of one worker.
    pub thread_count: u32,
    /// The buffer pool of one worker.
    pub pool_bytes: u64,
}
