//! The messages that drive one execution on one worker.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::cache::claims::{LoopReport, RangeAssignment, RangeClaim};
use crate::expr::Expr;
pub use crate::metrics::NodeMetrics;
use crate::metrics::NodeProgress;
use crate::partition_map::RoutingTable;
use crate::plan::{QueryPlan, ScanId, StageId};
use crate::result::{ResultPart, ResultSpec};
use crate::runtime_filter::{FilterId, ValueSummary};
use crate::scan::Split;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QueryId(pub u128);

/// Names one run of a plan on the workers, with its memory account and its exchanges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ExecutionId(pub u64);

/// Names the result parts that one execution writes for one query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AttemptId {
    pub query_id: QueryId,
    pub attempt: u32,
}

/// Identifies one worker process. It is drawn at random at start-up, so a restart has a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WorkerId(pub u64);

/// A hash of a user's name. A worker divides its CPU between these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UserId(pub u64);

impl UserId {
    pub fn from_name(user_name: &str) -> Self {
        Self(BuildHasherDefault::<DefaultHasher>::new().hash_one(user_name))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub worker_id: WorkerId,
    pub exchange_address: std::net::SocketAddr,
}

/// An execution's rank for slots, CPU and memory, equal on every worker. The smallest value is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Priority {
    pub class: QueryClass,
    /// In microseconds of [cluster time](crate::clock).
    pub deadline: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum QueryClass {
    /// Takes tens of milliseconds on an idle cluster.
    Short,
    /// Takes up to about a second, and comes from a session that is mostly idle.
    Medium,
    Long,
}

impl QueryClass {
    pub const ALL: [Self; 3] = [Self::Short, Self::Medium, Self::Long];
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExecutionSpec {
    pub execution_id: ExecutionId,
    pub plan: Arc<QueryPlan>,
    /// The query's workers, by partition.
    pub peers: Arc<[Peer]>,
    pub routing: RoutingTable,
    /// This worker's index in `peers`.
    pub partition: u32,
    pub priority: Priority,
    pub user_id: UserId,
    pub user_priority: UserPriority,
    /// By member, unless it has left.
    pub results: Vec<Option<(AttemptId, ResultSpec)>>,
}

/// From the coordinator to a worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StageCommand {
    Start(StageId),
    /// Answers one [`StageEvent::SplitRequested`], possibly before it is sent. `None` means that the scan has no more splits.
    AssignSplit {
        scan: ScanId,
        split: Option<Split>,
    },
    /// One element of a [`crate::control::CoordinatorMessage::AssignRanges`].
    AssignRange(RangeAssignment),
    /// The scan may skip rows for which `predicate`, over its columns, is not true. It precedes the first split.
    RestrictScan {
        scan: ScanId,
        predicate: Expr,
    },
    /// Every partition of `producer` has finished, having sent `row_count` rows to this worker in all.
    CompleteInput {
        producer: StageId,
        row_count: u64,
    },
    /// Every consumer has closed the stage's exchange, so the stage stops early and reports `Finished`.
    CloseOutput(StageId),
    /// Answers the [`StageEvent::Sampled`] of all partitions: one sort key between each two destinations.
    SetBoundaries {
        stage: StageId,
        boundaries: Vec<Bytes>,
    },
    /// No remaining member needs these stages. They stop, release what they hold, and need not report anything.
    DropStages(Vec<StageId>),
    /// Gives [`ScratchDemand::condition_bytes`] to each task that may evaluate a join's condition. It precedes every
    /// [`Self::Start`].
    SetConditionScratch(u64),
    /// The sorted union of the [`StageEvent::HotKeysFound`] of `stage`, once all its partitions have finished.
    SetHotKeys {
        stage: StageId,
        hashes: Vec<u64>,
    },
    /// The execution's partition for each partition of the [merge stages](crate::steps). It precedes their [`Self::Start`].
    PlaceMerge(Vec<u32>),
    SetPriority(Priority),
    /// Every split, or every range of the tasks, is assigned, so the execution is not expected to need more memory.
    FinishReading,
    /// From the worker to itself: whether scans and tasks wait before they ask for more input.
    SetSuspended(bool),
}

/// From a worker to the coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StageEvent {
    /// One of the `lane_count` lanes that run the scan on this partition needs its next split.
    SplitRequested { scan: ScanId, lane_count: u32 },
    /// It travels in a [`crate::control::WorkerMessage::ClaimRanges`].
    RangeClaimed(RangeClaim),
    /// It precedes the `Finished` of the loop's stage. A loop that stops early, or is skipped, sends none.
    LoopFinished(LoopReport),
    /// This partition now drains the exchange that `producer` fills.
    InputOpened { producer: StageId },
    /// This partition needs no more rows from `producer`. It may come without an `InputOpened`.
    InputClosed { producer: StageId },
    /// Sort keys, comparable as bytes, drawn uniformly from this partition's `row_count` output rows.
    Sampled { stage: StageId, row_count: u64, keys: Vec<Bytes> },
    /// This partition's part of a [run-time filter](crate::runtime_filter).
    Summarized { filter: FilterId, summary: ValueSummary },
    /// The key hashes whose rows this partition of `stage` has kept back, or whose build rows it will broadcast.
    HotKeysFound { stage: StageId, hashes: Vec<u64> },
    /// Sent on a tick if the stage has advanced, and never after its `Finished`. `nodes` is ordered as there.
    Progressed { stage: StageId, nodes: Vec<NodeProgress> },
    /// `sent_row_counts` is by destination partition, and is empty unless the stage fills an exchange.
    Finished {
        stage: StageId,
        sent_row_counts: Vec<u64>,
        traffic: Traffic,
        nodes: Vec<NodeMetrics>,
        /// Empty unless this is the last stage.
        parts: Vec<ResultPart>,
    },
    /// [`Error::get_failure`] names the resource. With a `stage`, the stages that do not depend on it can go on.
    Failed { error: Error, stage: Option<StageId> },
}

/// The exchange frames that one partition of a stage sent to other workers, and their payload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub byte_count: u64,
    pub frame_count: u64,
}

/// One execution's figures on one worker so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecutionMetrics {
    pub cpu_microseconds: u64,
    pub memory_bytes: u64,
    /// The part of its minimum that belonged to members that have ended.
    pub released_minimum_bytes: u64,
    /// Whether [`StageCommand::FinishReading`] has arrived, or this worker has committed its task.
    pub has_read_input: bool,
    pub peak_memory_bytes: u64,
    pub spilled_bytes: u64,
    /// From the partition cache.
    pub cache_read_bytes: u64,
    /// What it holds now, out of [`FULL_SPILL_INDEX_SHARE`].
    pub spill_index_share: u32,
    /// What the execution has failed for lack of, although it may fit in the pool.
    pub refused_scratch: ScratchDemand,
    /// See [`StageCommand::SetSuspended`].
    pub is_suspended: bool,
    pub tasks: TaskStatus,
}

/// The state of one execution's compute tasks on one worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskStatus {
    /// A task holds a thread and its scratch.
    pub has_live: bool,
    /// A task waits to start, or for a CPU.
    pub has_queued: bool,
    /// Since the previous status, a task was denied a thread or scratch although the execution held none.
    pub is_starved: bool,
}

/// The share that stands for a worker's whole index of spill extents.
pub const FULL_SPILL_INDEX_SHARE: u32 = 1 << 16;

/// Scratch whose size is known only once a query has met the row or page that needs it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScratchDemand {
    /// For one task, from the pool.
    pub task_bytes: u64,
    /// For the strings that a join's condition computes from one pair of rows.
    pub condition_bytes: u64,
    /// Out of [`FULL_SPILL_INDEX_SHARE`], if other queries have filled that index.
    pub spill_index_share: u32,
    /// Whether other queries left no room for it.
    pub is_contended: bool,
    /// Whether the query's own request for scratch may have done so instead.
    pub is_contended_by_itself: bool,
}

impl ScratchDemand {
    pub fn compute_union(self, other: Self) -> Self {
        Self {
            task_bytes: self.task_bytes.max(other.task_bytes),
            condition_bytes: self.condition_bytes.max(other.condition_bytes),
            spill_index_share: self.spill_index_share.max(other.spill_index_share),
            is_contended: self.is_contended || other.is_contended,
            is_contended_by_itself: self.is_contended_by_itself || other.is_contended_by_itself,
        }
    }
}

/// The `priority` setting of a user or a session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum UserPriority {
    Low,
    #[default]
    Normal,
    High,
}

impl UserPriority {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Low => "low",
            Self::Normal => "normal",
            Self::High => "high",
        }
    }
}

impl std::str::FromStr for UserPriority {
    type Err = Error;

    fn from_str(text: &str) -> crate::Result<Self> {
        let mut priorities = [Self::Low, Self::Normal, Self::High].into_iter();
        priorities.find(|priority| priority.get_name().eq_ignore_ascii_case(text)).ok_or_else(|| {
            crate::error!(InvalidArgument, "\"priority\" must be low, normal or high, not \"{text}\"")
        })
    }
}
