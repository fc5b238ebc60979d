//! Random plans, and the answer that each must give.
//!
//! A split stands for one row, whose value is derived from its scan and index. A result is the count and the
//! wrapping sum of its rows, so a lost or doubled split changes it. A `Limit` node discards all its input.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::time::Duration;

use plimsoll_protocol::cache::piece::{Digest, SegmentId};
use plimsoll_protocol::cache::plan::{
    CacheCoverage, CacheRead, CachedInput, CachedInputId, CachedRows, SegmentRead,
};
use plimsoll_protocol::failure::Resource;
use plimsoll_protocol::plan::{Distribution, Node, NodeKind, Output, QueryPlan, ScanId, Stage, StageId};
use plimsoll_protocol::routing::Hop;
use plimsoll_protocol::scan::{RowGroup, ScanSpec, Split};
use plimsoll_protocol::sharing::Subscription;
use plimsoll_protocol::steps::assign_steps;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::steps::{CACHED_TABLE, RANGE_COUNT};

const MAX_DEPTH: u32 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Rows {
    pub count: u64,
    pub sum: u64,
}

impl Rows {
    pub fn from_split(split: &Split) -> Self {
        Self::from_index(split.row_groups[0].rows.start)
    }

    pub fn from_index(index: u64) -> Self {
        let mut hasher = DefaultHasher::new();
        index.hash(&mut hasher);
        Self { count: 1, sum: hasher.finish() }
    }

    pub fn add(self, other: Self) -> Self {
        Self { count: self.count + other.count, sum: self.sum.wrapping_add(other.sum) }
    }
}

/// What stays the same when a query is planned again.
#[derive(Clone, Copy, Debug)]
pub struct Statement {
    pub seed: u64,
    pub minimum_bytes: u64,
    pub estimated_cpu_ms: u64,
    pub estimated_memory_bytes: u64,
    /// How long partition 0 computes before it does anything else.
    pub straggling_duration: Duration,
    /// How long every partition computes before it reads a split.
    pub computing_duration: Duration,
    /// The width of the last stage, if the cluster has that many workers.
    pub width: u32,
    /// Statements with an equal table also read its splits, and can share that scan.
    pub table: Option<u8>,
    /// Every partition accesses it before it does anything else.
    pub resource: Option<Resource>,
}

/// Returns the plan whose members are `statements`, and the splits of each of its scans. It has steps if it `reads_cache`.
pub fn build_plan(
    statements: &[Statement],
    worker_count: u32,
    reads_cache: bool,
) -> (QueryPlan, Vec<Vec<Split>>) {
    let find_maximum = |get: fn(&Statement) -> u64| statements.iter().map(get).max().unwrap();
    let plan = QueryPlan {
        stages: Vec::new(),
        steps: Vec::new(),
        scans: Vec::new(),
        cached_inputs: Vec::new(),
        minimum_reservation_bytes: find_maximum(|statement| statement.minimum_bytes)
            + statements.len() as u64
            - 1,
        fixed_memory_bytes: 0,
        stage_memory_bytes: Vec::new(),
        estimated_memory_bytes: find_maximum(|statement| statement.estimated_memory_bytes),
        estimated_cpu_ms: find_maximum(|statement| statement.estimated_cpu_ms),
    };
    let statement_width = find_maximum(|statement| statement.width.into()) as u32;
    let max_width = if reads_cache { worker_count } else { worker_count.min(statement_width) };
    let mut builder = PlanBuilder {
        plan,
        splits: Vec::new(),
        seed: 0,
        scan_count: 0,
        random: StdRng::seed_from_u64(0),
        max_width,
    };
    let mut table = statements[0].table.map(|table| match table {
        CACHED_TABLE if reads_cache => builder.add_cache_read(),
        // It has the same scans, since a listing for the other plan may still be in progress.
        CACHED_TABLE => {
            let input = Box::new(create_node(builder.add_splits(0..2)));
            let nodes = [
                NodeKind::Limit { input, offset: 0, count: None },
                builder.add_splits(0..RANGE_COUNT as u64),
            ];
            NodeKind::Union(nodes.map(create_node).into())
        }
        _ => builder.add_scan(table.into(), 0),
    });
    if let Some(scan) = table.take_if(|_| statements.len() > 1) {
        let stage = builder.push_stage(create_node(scan), Output::FanOut, max_width);
        table = Some(NodeKind::Subscribe(Subscription {
            stage,
            columns: vec![],
            required: vec![],
            excluded: vec![],
        }));
    }
    for statement in statements {
        (builder.seed, builder.scan_count, builder.random) =
            (statement.seed, 0, StdRng::seed_from_u64(statement.seed));
        let mut root = builder.build_node(max_width, 0);
        if let Some(mut table) = table.clone() {
            if reads_cache {
                table = builder.add_task_output(table);
            }
            root = create_node(NodeKind::Union(vec![root, create_node(table)]));
            let spool = create_node(NodeKind::ReadSpool(builder.push_stage(root, Output::Spool, max_width)));
            root = create_node(NodeKind::Union(vec![spool, builder.build_node(max_width, 2)]));
        }
        builder.push_stage(root, Output::Result, max_width);
    }
    if reads_cache {
        builder.plan.steps = assign_steps(&builder.plan.stages);
    }
    builder.plan.validate().unwrap();
    (builder.plan, builder.splits)
}

fn create_node(kind: NodeKind) -> Node {
    Node { kind, types: Vec::new(), estimated_row_count: 1 }
}

impl Statement {
    pub fn compute_expected_rows(&self) -> Rows {
        let (plan, splits) = build_plan(&[*self], 1, false);
        evaluate_node(&plan, &splits, &plan.stages.last().unwrap().root)
    }
}

fn evaluate_node(plan: &QueryPlan, splits: &[Vec<Split>], node: &Node) -> Rows {
    let rows: Vec<_> = match &node.kind {
        NodeKind::Scan(scan) => splits[*scan].iter().map(Rows::from_split).collect(),
        NodeKind::Receive(stage) | NodeKind::ReadSpool(stage) => {
            vec![evaluate_node(plan, splits, &plan.stages[*stage].root)]
        }
        NodeKind::Union(inputs) => inputs.iter().map(|input| evaluate_node(plan, splits, input)).collect(),
        _ => Vec::new(),
    };
    rows.into_iter().fold(Rows::default(), Rows::add)
}

struct PlanBuilder {
    plan: QueryPlan,
    /// By scan.
    splits: Vec<Vec<Split>>,
    /// Of the statement that is being added, as is `scan_count`.
    seed: u64,
    scan_count: u64,
    random: StdRng,
    max_width: u32,
}

impl PlanBuilder {
    fn add_stage(&mut self, output: Output, width: u32, depth: u32) -> StageId {
        let root = self.build_node(width, depth);
        self.push_stage(root, output, width)
    }

    fn add_scan(&mut self, seed: u64, first_row: u64) -> NodeKind {
        let split_count = StdRng::seed_from_u64(seed).random_range(0..12);
        self.add_splits(first_row..first_row + split_count)
    }

    /// Returns the root of a task, which also reads and discards a broadcast input.
    fn add_cache_read(&mut self) -> NodeKind {
        let output = Output::Exchange {
            consumer: StageId(0),
            distribution: Distribution::Broadcast,
            hop: Hop::Direct,
        };
        let scan = create_node(self.add_splits(0..2));
        let receive = create_node(NodeKind::Receive(self.push_stage(scan, output, 1)));
        let input = create_node(NodeKind::ReadSpool(self.push_stage(receive, Output::Spool, self.max_width)));
        let NodeKind::Scan(scan) = self.add_splits(0..0) else { unreachable!() };
        let segment = SegmentRead {
            segment: SegmentId(Digest([0; 16])),
            row_count: RANGE_COUNT as u64,
            excluded_files: Vec::new(),
            deleted_rows: Vec::new(),
            hot_keys: Vec::new(),
        };
        self.plan.cached_inputs.push(CachedInput {
            keys: Vec::new(),
            coverage: CacheCoverage { columns: Vec::new(), segments: vec![segment] }.into(),
            hot_hashes: Vec::new(),
            has_fixed_owners: false,
        });
        let read =
            NodeKind::ReadCache(CacheRead { input: CachedInputId(0), scan, rows: CachedRows::Ordinary });
        NodeKind::Union(
            [NodeKind::Limit { input: input.into(), offset: 0, count: None }, read].map(create_node).into(),
        )
    }

    /// Spools the rows of a task, and returns the node that receives them.
    fn add_task_output(&mut self, task: NodeKind) -> NodeKind {
        let spool = self.push_stage(create_node(task), Output::Spool, self.max_width);
        let output =
            Output::Exchange { consumer: StageId(0), distribution: Distribution::Any, hop: Hop::Direct };
        NodeKind::Receive(self.push_stage(create_node(NodeKind::ReadSpool(spool)), output, self.max_width))
    }

    fn add_splits(&mut self, rows: Range<u64>) -> NodeKind {
        let build_split = |index| {
            let (url, version, columns, conjuncts) = Default::default();
            Split {
                position: 0,
                row_groups: vec![RowGroup {
                    url,
                    version,
                    rows: index..index + 1,
                    columns,
                    conjuncts,
                    checksums: None,
                    deleted_rows: None,
                }],
            }
        };
        self.splits.push(rows.map(build_split).collect());
        self.plan.scans.push(ScanSpec {
            table_name: String::new(),
            has_position_column: false,
            ignores_duplicates: false,
            columns: vec![],
            filter: None,
            output: vec![],
        });
        NodeKind::Scan(ScanId::from_index(self.plan.scans.len() - 1))
    }

    fn push_stage(&mut self, root: Node, output: Output, width: u32) -> StageId {
        let id = StageId::from_index(self.plan.stages.len());
        self.set_consumer(&root, id);
        self.plan.stages.push(Stage { root, output, width });
        id
    }

    fn set_consumer(&mut self, node: &Node, id: StageId) {
        if let NodeKind::Receive(producer) = node.kind
            && let Output::Exchange { consumer, .. } = &mut self.plan.stages[producer].output
        {
            *consumer = id;
        }
        node.get_inputs().into_iter().for_each(|input| self.set_consumer(input, id));
    }

    fn build_node(&mut self, width: u32, depth: u32) -> Node {
        let kind = match if depth == MAX_DEPTH { 0 } else { self.random.random_range(0..10) } {
            0 => {
                self.scan_count += 1;
                self.add_scan(
                    self.seed ^ (self.scan_count - 1),
                    (self.seed >> 16 << 14) + (self.scan_count << 4),
                )
            }
            1 => NodeKind::ReadSpool(self.add_stage(Output::Spool, width, depth + 1)),
            2 => {
                NodeKind::Limit { input: Box::new(self.build_node(width, depth + 1)), offset: 0, count: None }
            }
            3..=5 => NodeKind::Union((0..2).map(|_| self.build_node(width, depth + 1)).collect()),
            choice => {
                let distribution = if choice == 6 { Distribution::Range(vec![]) } else { Distribution::Any };
                let width = 1 + self.random.random::<u32>() % self.max_width;
                NodeKind::Receive(self.add_stage(
                    Output::Exchange { consumer: StageId(0), distribution, hop: Hop::Direct },
                    width,
                    depth + 1,
                ))
            }
        };
        create_node(kind)
    }
}
