//! Random plans, and the answer that each must give.
//!
//! A row's value is derived from its scan and index. A `Limit` node discards all its input. A `Project` node computes as
//! many keys as its literal says, and a `Sort` with a limit stands for a volatile function: it draws random keys.

use std::time::Duration;

use arrow::datatypes::DataType;
use plimsoll_coordinator::RecoveryMode;
use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::expr::{Expr, Scalar};
use plimsoll_protocol::failure::Resource;
use plimsoll_protocol::plan::{
    Distribution, JoinKey, JoinSpec, Node, NodeKind, Output, QueryPlan, RowOutput, ScanId, Stage, StageId,
};
use plimsoll_protocol::routing::Hop;
use plimsoll_protocol::scan::{RowGroup, ScanSpec, Split};
use plimsoll_protocol::sharing::Subscription;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rows::{Row, Rows, compute_keys, join_rows, read_split};

const MAX_DEPTH: u32 = 4;
/// In a statement with recovery. The splits of the others have one row.
const ROWS_PER_SPLIT: u64 = 8;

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
    /// Unless it is `Off`, the plan has joins and hash exchanges, and each row that is scanned or received takes time.
    pub recovery: RecoveryMode,
    /// Unless it is 0, the plan is a chain of three joins, whose first probe input has this many splits.
    pub chain_split_count: u64,
}

/// Returns the plan whose members are `statements`, and the splits of each of its scans.
pub fn build_plan(statements: &[Statement], worker_count: u32) -> (QueryPlan, Vec<Vec<Split>>) {
    let find_maximum = |get: fn(&Statement) -> u64| statements.iter().map(get).max().unwrap();
    let plan = QueryPlan {
        stages: Vec::new(),
        scans: Vec::new(),
        cached_inputs: Vec::new(),
        minimum_reservation_bytes: find_maximum(|statement| statement.minimum_bytes)
            + statements.len() as u64
            - 1,
        fixed_memory_bytes: 0,
        estimated_memory_bytes: find_maximum(|statement| statement.estimated_memory_bytes),
        estimated_cpu_ms: find_maximum(|statement| statement.estimated_cpu_ms),
    };
    let max_width = worker_count.min(find_maximum(|statement| statement.width.into()) as u32);
    let mut builder = PlanBuilder {
        plan,
        splits: Vec::new(),
        seed: 0,
        scan_count: 0,
        random: StdRng::seed_from_u64(0),
        max_width,
        has_joins: false,
    };
    let mut table = statements[0].table.map(|table| builder.add_scan(table.into(), 0));
    if let Some(scan) = table.take_if(|_| statements.len() > 1) {
        let stage = builder.push_stage(create_node(scan), Output::FanOut, max_width);
        table = Some(NodeKind::Subscribe(Subscription {
            stage,
            columns: vec![0],
            required: vec![],
            excluded: vec![],
        }));
    }
    for statement in statements {
        (builder.seed, builder.scan_count, builder.random) =
            (statement.seed, 0, StdRng::seed_from_u64(statement.seed));
        builder.has_joins = statement.recovery != RecoveryMode::Off;
        let mut root = match statement.chain_split_count {
            0 => builder.build_node(max_width, 0),
            split_count => builder.build_join_chain(split_count),
        };
        if let Some(table) = table.clone() {
            root = create_node(NodeKind::Union(vec![root, create_node(table)]));
            let spool = create_node(NodeKind::ReadSpool(builder.push_stage(root, Output::Spool, max_width)));
            root = create_node(NodeKind::Union(vec![spool, builder.build_node(max_width, 2)]));
        }
        builder.push_stage(root, Output::Result, max_width);
    }
    builder.plan.validate().unwrap();
    (builder.plan, builder.splits)
}

fn create_node(kind: NodeKind) -> Node {
    Node { kind, types: vec![DataType::Int64], estimated_row_count: 1 }
}

impl Statement {
    pub fn compute_expected_rows(&self) -> Rows {
        let (plan, splits) = build_plan(&[*self], 1);
        Rows::summarize_rows(&evaluate_node(&plan, &splits, &plan.stages.last().unwrap().root))
    }
}

fn evaluate_node(plan: &QueryPlan, splits: &[Vec<Split>], node: &Node) -> Vec<Row> {
    let mut inputs =
        Vec::from_iter(node.get_inputs().into_iter().map(|input| evaluate_node(plan, splits, input)));
    match (&node.kind, &mut inputs[..]) {
        (NodeKind::Scan(scan), _) => return splits[*scan].iter().flat_map(read_split).collect(),
        (NodeKind::Receive(stage) | NodeKind::ReadSpool(stage), _) => {
            return evaluate_node(plan, splits, &plan.stages[*stage].root);
        }
        (NodeKind::Limit { .. }, [rows]) => rows.clear(),
        (NodeKind::Project { expressions, .. }, [rows]) => compute_keys(rows, get_key_count(expressions)),
        (NodeKind::Join { spec, .. }, [build, probe]) => {
            join_rows(&std::mem::take(build), probe, !spec.keys.is_empty())
        }
        _ => {}
    }
    inputs.concat()
}

pub fn get_key_count(expressions: &[Expr]) -> u64 {
    let [Expr::Literal(Scalar::Integer(count), _)] = expressions else { panic!("expected one integer") };
    *count as u64
}

fn create_join(build: Node, probe: Node, has_keys: bool) -> NodeKind {
    let spec = JoinSpec {
        keys: Vec::from_iter(has_keys.then_some(JoinKey {
            probe_column: 0,
            build_column: 0,
            nulls_match: false,
        })),
        residual: None,
        emits_pairs: true,
        probe_rows: RowOutput::Unmatched,
        build_rows: RowOutput::None,
        output: Vec::new(),
        estimates: Vec::new(),
        build_position_column: None,
        hot_key_stage: None,
        sharing: None,
    };
    NodeKind::Join { build: build.into(), probe: probe.into(), spec }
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
    has_joins: bool,
}

impl PlanBuilder {
    fn add_stage(&mut self, output: Output, width: u32, depth: u32) -> StageId {
        let root = self.build_node(width, depth);
        self.push_stage(root, output, width)
    }

    fn add_scan(&mut self, seed: u64, first_row: u64) -> NodeKind {
        self.add_splits(first_row, StdRng::seed_from_u64(seed).random_range(0..12))
    }

    fn add_splits(&mut self, first_row: u64, split_count: u64) -> NodeKind {
        let row_count = if self.has_joins { ROWS_PER_SPLIT } else { 1 };
        let build_split = |index: u64| {
            let index = index.wrapping_mul(row_count);
            let (url, version, columns, conjuncts) = Default::default();
            Split {
                position: 0,
                row_groups: vec![RowGroup {
                    url,
                    version,
                    rows: index..index + row_count,
                    columns,
                    conjuncts,
                    checksums: None,
                    deleted_rows: None,
                }],
            }
        };
        self.splits.push((first_row..first_row + split_count).map(build_split).collect());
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

    fn add_exchange(&mut self, root: Node, distribution: Distribution) -> Node {
        let output = Output::Exchange { consumer: StageId(0), distribution, hop: Hop::Direct };
        create_node(NodeKind::Receive(self.push_stage(root, output, self.max_width)))
    }

    fn partition_rows(&mut self, input: Node, key_count: u64) -> Node {
        let expressions = vec![Expr::Literal(Scalar::Integer(key_count.into()), DataType::Int64)];
        let keys = create_node(NodeKind::Project { input: input.into(), expressions });
        self.add_exchange(keys, Distribution::Hash(vec![0]))
    }

    fn build_join_chain(&mut self, split_count: u64) -> Node {
        (1..=3).fold(create_node(self.add_splits(0, split_count)), |probe, index| {
            let build = create_node(self.add_splits(index << 32, split_count / 8));
            let [build, probe] = [build, probe].map(|input| self.partition_rows(input, BUCKET_COUNT as u64));
            create_node(create_join(build, probe, true))
        })
    }

    /// Returns a node that receives a broadcast or a hash exchange.
    fn build_receiver(&mut self, width: u32, depth: u32) -> Node {
        let input = self.build_node(self.max_width, depth + 1);
        match self.random.random_range(0..4) {
            0 => {
                let build = self.add_exchange(input, Distribution::Broadcast);
                create_node(create_join(build, self.build_node(width, depth + 1), false))
            }
            1 => {
                let root = create_node(NodeKind::Sort {
                    input: input.into(),
                    keys: Vec::new(),
                    limit: Some(u64::MAX),
                });
                self.add_exchange(root, Distribution::Hash(vec![0]))
            }
            _ => {
                let inputs = [input, self.build_node(self.max_width, depth + 1)];
                let [build, probe] = inputs.map(|input| self.partition_rows(input, 32));
                create_node(create_join(build, probe, true))
            }
        }
    }

    fn build_node(&mut self, width: u32, depth: u32) -> Node {
        if self.has_joins && depth < MAX_DEPTH && self.random.random_bool(0.7) {
            return self.build_receiver(width, depth);
        }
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
