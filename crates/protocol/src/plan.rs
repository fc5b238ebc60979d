//! The physical plan: a tree of stages, each a tree of nodes.
//!
//! A query runs on an ordered list of workers. A stage of width `w` runs on the first `w` of them, and
//! the worker at index `i` computes *partition* `i` of the stage.
//!
//! Execution is demand-driven. The coordinator runs each [`Output::Spool`] stage to completion in index
//! order, and then starts the last stage. An [`Output::Exchange`] stage starts once every partition of its
//! consumer has reached the matching [`NodeKind::Receive`], so its rows can always be drained.
//!
//! A plan may serve [several queries](crate::sharing), each with a result stage of its own, and may have
//! [steps](crate::steps).

use arrow_schema::DataType;
use serde::{Deserialize, Serialize};

use crate::cache::plan::{BucketAssignment, CacheFill, CacheRead, CachedInput};
use crate::define_id;
use crate::expr::{ColumnReference, Expr, Scalar};
use crate::routing::Hop;
use crate::runtime_filter::{FilterId, FilterStep, KeyEstimate};
use crate::scan::ScanSpec;
use crate::sharing::{JoinSharing, Subscription};
use crate::steps::Step;
use crate::window::{RankFilterSpec, WindowSpec};

define_id! {
    /// An index into [`QueryPlan::stages`]. It also identifies the exchange or spool that the stage fills.
    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    StageId
}

define_id! {
    /// An index into [`QueryPlan::scans`].
    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    ScanId
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryPlan {
    /// Producers come before their consumers. The last stage has [`Output::Result`] or [`Output::Cache`].
    pub stages: Vec<Stage>,
    /// By stage, or empty if the plan streams.
    pub steps: Vec<Step>,
    pub scans: Vec<ScanSpec>,
    pub cached_inputs: Vec<CachedInput>,
    /// The reservation on each worker with which the query can finish.
    pub minimum_reservation_bytes: u64,
    /// What each worker reserves in addition for the decoded plan, its compiled expressions and its empty operators.
    pub fixed_memory_bytes: u64,
    /// By stage, the part of that which a worker releases if the stage is dropped.
    pub stage_memory_bytes: Vec<u64>,
    /// The peak memory on one worker if nothing spills, or that of its task if it has steps. It affects only scheduling.
    pub estimated_memory_bytes: u64,
    /// The CPU time summed over all workers. It affects only scheduling.
    pub estimated_cpu_ms: u64,
}

impl QueryPlan {
    pub fn list_cache_reads(&self) -> Vec<CacheRead> {
        self.stages.iter().flat_map(|stage| stage.root.list_cache_reads()).collect()
    }

    /// Whether the plan must run on exactly the nodes of the bucket map for which it was planned.
    pub fn uses_partition_cache(&self) -> bool {
        !self.cached_inputs.is_empty()
            || self.stages.iter().any(|stage| matches!(stage.output, Output::Cache(_)))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stage {
    pub root: Node,
    pub output: Output,
    pub width: u32,
}

impl Stage {
    /// Whether the stage ends with a [`crate::execution::StageCommand::SetHotKeys`].
    pub fn reports_hot_keys(&self) -> bool {
        matches!(self.output, Output::Exchange { distribution: Distribution::HashExceptHotKeys(_), .. })
            || matches!(self.root.kind, NodeKind::ReadHotBuildRows(_))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Output {
    /// Rows go to the one [`NodeKind::Receive`] of this stage, which is in stage `consumer`.
    Exchange { consumer: StageId, distribution: Distribution, hop: Hop },
    /// Rows stay on the worker that produced them, for any number of [`NodeKind::ReadSpool`] nodes.
    Spool,
    /// Rows go, on the worker that produced them, to every [`NodeKind::Subscribe`] of this stage.
    FanOut,
    /// Rows are saved in the store. The result is the partitions' output in partition order.
    Result,
    /// Rows are stored in the partition cache of the worker that produced them.
    Cache(Box<CacheFill>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Distribution {
    /// By the hash of these columns. Equal values of equal types, NULLs included, meet in one partition.
    /// Two exchanges with equal key types and consumer widths are co-partitioned.
    Hash(Vec<usize>),
    /// Like `Hash`, but once a sender has sent many rows of one key hash, it keeps the further ones in a spool
    /// of this stage. A [`NodeKind::ReadSpool`] may read them after the exchange has been received in full.
    HashExceptHotKeys(Vec<usize>),
    /// To the owner of the bucket whose [section](BucketAssignment) is in this column.
    Bucket(usize),
    Broadcast,
    /// By sampled key ranges, so that partition order is sort order.
    Range(Vec<SortKey>),
    /// Each row goes to any one partition. With a consumer of width 1, this gathers.
    Any,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub kind: NodeKind,
    /// The types of the output columns. Every column is nullable, and there may be none.
    pub types: Vec<DataType>,
    /// The output rows summed over all partitions. It affects only speed.
    pub estimated_row_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum NodeKind {
    /// Reads the splits that the coordinator assigns. Each scan has exactly one node.
    Scan(ScanId),
    /// Emits these rows in partition 0, and nothing in the others.
    Values(Vec<Vec<Scalar>>),
    Receive(StageId),
    /// Reads this worker's partition of a spool stage of the same width.
    ReadSpool(StageId),
    /// Takes rows from this worker's partition of a fan-out stage of the same width, while that produces them.
    Subscribe(Subscription),
    /// Reads the build rows that this worker's partition of the join with this [`JoinSpec::hot_key_stage`] has saved.
    /// It is the root of a stage that broadcasts them. A `ReadSpool` of the hot rows must follow their `Receive`.
    ReadHotBuildRows(StageId),
    /// Reads the buckets that this worker claims, or those of the enclosing [`Self::ForEachBucket`]. Its stage runs on all workers.
    ReadCache(CacheRead),
    /// Runs `input` once for each range of buckets that this worker claims, and emits the rows of all runs.
    /// Every leaf of `input` reads ordinary cached rows, except that a join's build input may read a spool, whole in
    /// each run. `input` has no further loop, `Limit`, `Sort` or run-time filter step.
    ForEachBucket {
        input: Box<Node>,
        /// What the operators of `input` would hold on one worker in a single run. It affects only speed.
        estimated_state_bytes: u64,
    },
    AssignBuckets {
        input: Box<Node>,
        spec: Box<BucketAssignment>,
    },
    Filter {
        input: Box<Node>,
        predicate: Expr,
    },
    Project {
        input: Box<Node>,
        expressions: Vec<Expr>,
    },
    /// Emits each input row once for each projection, as grouping sets need.
    Expand {
        input: Box<Node>,
        /// The distinct expressions. Most occur in many projections.
        expressions: Vec<Expr>,
        /// Indexes of `expressions`.
        projections: Vec<Vec<u32>>,
    },
    /// Emits each input row once for each position in the longest of its arrays, in order.
    Unnest {
        input: Box<Node>,
        spec: UnnestSpec,
    },
    /// Applies within one partition, and keeps the input's order.
    Limit {
        input: Box<Node>,
        offset: u64,
        count: Option<u64>,
    },
    /// Concatenates inputs of equal types.
    Union(Vec<Node>),
    Join {
        build: Box<Node>,
        probe: Box<Node>,
        spec: JoinSpec,
    },
    Aggregate {
        input: Box<Node>,
        spec: AggregateSpec,
    },
    /// Sorts one partition, keeping the first `limit` rows. The order survives `Filter`, `Project`,
    /// `Limit` and [`Output::Result`], and nothing else.
    Sort {
        input: Box<Node>,
        keys: Vec<SortKey>,
        limit: Option<u64>,
    },
    Window {
        input: Box<Node>,
        spec: WindowSpec,
    },
    RuntimeFilter {
        input: Option<Box<Node>>,
        filter: FilterId,
        step: FilterStep,
    },
    RankFilter {
        input: Box<Node>,
        spec: RankFilterSpec,
    },
}

impl Node {
    pub fn get_operator_name(&self) -> &'static str {
        match &self.kind {
            NodeKind::Scan(_) => "Scan",
            NodeKind::Values(_) => "Values",
            NodeKind::Receive(_) => "Receive",
            NodeKind::ReadSpool(_) | NodeKind::ReadHotBuildRows(_) => "ReadSpool",
            NodeKind::Subscribe(_) => "Subscribe",
            NodeKind::ReadCache(_) => "ReadCache",
            NodeKind::ForEachBucket { .. } => "ForEachBucket",
            NodeKind::AssignBuckets { .. } => "AssignBuckets",
            NodeKind::Filter { .. } => "Filter",
            NodeKind::Project { .. } => "Project",
            NodeKind::Expand { .. } => "Expand",
            NodeKind::Unnest { .. } => "Unnest",
            NodeKind::Limit { .. } => "Limit",
            NodeKind::Union(_) => "Union",
            NodeKind::Join { .. } => "Join",
            NodeKind::Aggregate { spec, .. } if spec.is_partial => "PartialAggregate",
            NodeKind::Aggregate { .. } => "Aggregate",
            NodeKind::Sort { .. } => "Sort",
            NodeKind::Window { .. } => "Window",
            NodeKind::RankFilter { .. } => "RankFilter",
            NodeKind::RuntimeFilter { .. } => "RuntimeFilter",
        }
    }

    /// Whether the node emits the rows of a broadcast, which every partition has.
    pub fn is_replicated(&self, stages: &[Stage]) -> bool {
        match &self.kind {
            NodeKind::Receive(producer) => {
                matches!(
                    stages[*producer].output,
                    Output::Exchange { distribution: Distribution::Broadcast, .. }
                )
            }
            NodeKind::ReadSpool(spool) => stages[*spool].root.is_replicated(stages),
            NodeKind::RuntimeFilter { input: Some(input), .. } | NodeKind::Project { input, .. } => {
                input.is_replicated(stages)
            }
            _ => false,
        }
    }

    pub fn list_cache_reads(&self) -> Vec<CacheRead> {
        match self.kind {
            NodeKind::ReadCache(read) => vec![read],
            _ => self.get_inputs().into_iter().flat_map(Self::list_cache_reads).collect(),
        }
    }

    /// Returns the reads of each [loop](crate::cache::claims) in this subtree.
    pub fn list_loops(&self) -> Vec<Vec<CacheRead>> {
        match self.kind {
            NodeKind::ReadCache(_) | NodeKind::ForEachBucket { .. } => vec![self.list_cache_reads()],
            _ => self.get_inputs().into_iter().flat_map(Self::list_loops).collect(),
        }
    }

    pub fn iterate_nodes(&self) -> impl Iterator<Item = &Node> {
        let mut nodes = vec![self];
        std::iter::from_fn(move || nodes.pop().inspect(|node| nodes.extend(node.get_inputs())))
    }

    pub fn get_inputs(&self) -> Vec<&Node> {
        match &self.kind {
            NodeKind::Scan(_)
            | NodeKind::Values(_)
            | NodeKind::Receive(_)
            | NodeKind::ReadSpool(_)
            | NodeKind::Subscribe(_)
            | NodeKind::ReadCache(_)
            | NodeKind::ReadHotBuildRows(_) => vec![],
            NodeKind::Filter { input, .. }
            | NodeKind::ForEachBucket { input, .. }
            | NodeKind::AssignBuckets { input, .. }
            | NodeKind::Project { input, .. }
            | NodeKind::Expand { input, .. }
            | NodeKind::Unnest { input, .. }
            | NodeKind::Limit { input, .. }
            | NodeKind::Aggregate { input, .. }
            | NodeKind::Window { input, .. }
            | NodeKind::RankFilter { input, .. }
            | NodeKind::Sort { input, .. } => vec![input],
            NodeKind::Union(inputs) => inputs.iter().collect(),
            NodeKind::RuntimeFilter { input, .. } => Vec::from_iter(input.as_deref()),
            NodeKind::Join { build, probe, .. } => vec![build, probe],
        }
    }

    pub fn get_inputs_mut(&mut self) -> Vec<&mut Node> {
        match &mut self.kind {
            NodeKind::Scan(_)
            | NodeKind::Values(_)
            | NodeKind::Receive(_)
            | NodeKind::ReadSpool(_)
            | NodeKind::Subscribe(_)
            | NodeKind::ReadCache(_)
            | NodeKind::ReadHotBuildRows(_) => vec![],
            NodeKind::Filter { input, .. }
            | NodeKind::ForEachBucket { input, .. }
            | NodeKind::AssignBuckets { input, .. }
            | NodeKind::Project { input, .. }
            | NodeKind::Expand { input, .. }
            | NodeKind::Unnest { input, .. }
            | NodeKind::Limit { input, .. }
            | NodeKind::Aggregate { input, .. }
            | NodeKind::Window { input, .. }
            | NodeKind::RankFilter { input, .. }
            | NodeKind::Sort { input, .. } => vec![input],
            NodeKind::Union(inputs) => inputs.iter_mut().collect(),
            NodeKind::RuntimeFilter { input, .. } => Vec::from_iter(input.as_deref_mut()),
            NodeKind::Join { build, probe, .. } => vec![build, probe],
        }
    }
}

/// The output has `kept_columns`, an element or NULL for each of `array_columns`, and perhaps the position from 1 as an `Int64`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnnestSpec {
    pub kept_columns: Vec<usize>,
    pub array_columns: Vec<usize>,
    pub has_position: bool,
    /// Whether a row without elements is emitted once, with a NULL position.
    pub is_outer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortKey<Column = usize> {
    pub column: Column,
    pub is_descending: bool,
    pub nulls_first: bool,
}

impl<Column> SortKey<Column> {
    pub fn map_column<Target>(self, map: impl FnOnce(Column) -> Target) -> SortKey<Target> {
        SortKey { column: map(self.column), is_descending: self.is_descending, nulls_first: self.nulls_first }
    }
}

/// A join, described symmetrically so that its sides can be exchanged.
///
/// | SQL, with the left input probing | `emits_pairs` | `probe_rows` | `build_rows` |
/// |---|---|---|---|
/// | inner, cross | true | `None` | `None` |
/// | left | true | `Unmatched` | `None` |
/// | full | true | `Unmatched` | `Unmatched` |
/// | left semi, anti, mark | false | `Matched`, `Unmatched`, `Marked` | `None` |
///
/// The right-hand forms exchange the last two columns. A side whose rows are emitted must not be broadcast.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JoinSpec {
    /// With no keys, every pair of rows is a candidate.
    pub keys: Vec<JoinKey>,
    /// A further condition on a pair, over the probe columns followed by the build columns.
    pub residual: Option<Expr>,
    pub emits_pairs: bool,
    pub probe_rows: RowOutput,
    pub build_rows: RowOutput,
    pub output: Vec<JoinColumn>,
    /// For all keys together and then, if there are several, for each. Only the planner has them, and only optionally.
    #[serde(skip)]
    pub estimates: Vec<KeyEstimate>,
    /// An `Int32` column of the build input that nothing else reads: see [`ScanSpec::has_position_column`]. It affects
    /// only speed.
    pub build_position_column: Option<usize>,
    /// The stage whose [`Distribution::HashExceptHotKeys`] keeps back some of the probe rows. The join saves the build
    /// rows of those keys for [`NodeKind::ReadHotBuildRows`].
    pub hot_key_stage: Option<StageId>,
    pub sharing: Option<Box<JoinSharing>>,
}

/// An equality between two columns of the same type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinKey {
    pub probe_column: usize,
    pub build_column: usize,
    pub nulls_match: bool,
}

/// The rows of one join input that are emitted once each, with NULL in the other input's columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowOutput {
    None,
    Matched,
    Unmatched,
    /// Every row, with [`JoinColumn::Mark`] telling whether it matched.
    Marked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinColumn {
    Probe(usize),
    Build(usize),
    /// Never NULL.
    Mark,
}

/// A grouping. The output is the key columns followed by one column for each aggregate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AggregateSpec {
    pub keys: Vec<usize>,
    pub aggregates: Vec<Aggregate>,
    /// A partial aggregation may emit a group any number of times. A complete one emits each group once,
    /// and, if it has no keys, one row even for empty input.
    pub is_partial: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aggregate<Column = usize> {
    pub function: AggregateFunction,
    /// `None` only for `count(*)`.
    pub column: Option<Column>,
}

/// The primitive aggregates, from which the planner composes those of SQL. All ignore NULL input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AggregateFunction {
    Count,
    /// Adds `Int64` counts. Gives 0 for no input.
    SumCounts,
    /// Adds integers or decimals as a `Decimal128(38, scale)`.
    Sum,
    /// Adds per-value `numeric`s. The sum has their type, and the largest of their scales.
    NumericSum,
    /// Adds floats, or its own output, without rounding. The output is a serialized exact sum.
    ExactFloatSum,
    Min,
    Max,
}

impl AggregateFunction {
    /// Returns the function that combines this function's outputs.
    pub fn get_merge_function(self) -> Self {
        if self == Self::Count { Self::SumCounts } else { self }
    }
}

impl<Column> Aggregate<Column> {
    pub fn map_column<Target>(self, map: impl FnOnce(Column) -> Target) -> Aggregate<Target> {
        Aggregate { function: self.function, column: self.column.map(map) }
    }
}

impl<Column: ColumnReference> Aggregate<Column> {
    pub fn get_output_type(&self, input_types: &[DataType]) -> DataType {
        let input_type = self.column.map_or(&DataType::Null, |column| &input_types[column.to_index()]);
        match (self.function, input_type) {
            (AggregateFunction::Count | AggregateFunction::SumCounts, _) => DataType::Int64,
            (AggregateFunction::Sum, DataType::Decimal128(_, scale)) => DataType::Decimal128(38, *scale),
            (AggregateFunction::Sum, _) => DataType::Decimal128(38, 0),
            (AggregateFunction::ExactFloatSum, _) => DataType::BinaryView,
            (AggregateFunction::NumericSum | AggregateFunction::Min | AggregateFunction::Max, _) => {
                input_type.clone()
            }
        }
    }
}

impl AggregateSpec {
    pub fn get_output_types(&self, input_types: &[DataType]) -> Vec<DataType> {
        let key_types = self.keys.iter().map(|&column| input_types[column].clone());
        key_types
            .chain(self.aggregates.iter().map(|aggregate| aggregate.get_output_type(input_types)))
            .collect()
    }

    /// Returns the complete aggregation that combines this aggregation's output rows.
    pub fn build_merge_spec(&self) -> Self {
        let aggregates = self.aggregates.iter().zip(self.keys.len()..).map(|(aggregate, column)| Aggregate {
            function: aggregate.function.get_merge_function(),
            column: Some(column),
        });
        Self { keys: (0..self.keys.len()).collect(), aggregates: aggregates.collect(), is_partial: false }
    }
}
