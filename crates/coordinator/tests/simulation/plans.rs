//! Random plans, and the answer that each must give.
//!
//! A split stands for one row, whose value is derived from its scan and index. A result is the count and the
//! wrapping sum of its rows, so a lost or doubled split changes it. A `Limit` node discards all its input.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use plimsoll_protocol::plan::{Distribution, Node, NodeKind, Output, QueryPlan, ScanId, Stage, StageId};
use plimsoll_protocol::routing::Hop;
use plimsoll_protocol::scan::{RowGroup, ScanSpec, Split};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const MAX_DEPTH: u32 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Rows {
    pub count: u64,
    pub sum: u64,
}

impl Rows {
    pub fn from_split(scan: ScanId, split: &Split) -> Self {
        let mut hasher = DefaultHasher::new();
        (scan, split.row_groups[0].rows.start).hash(&mut hasher);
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
    /// The width of the last stage, if the cluster has that many workers.
    pub width: u32,
}

impl Statement {
    pub fn list_splits(&self, scan: ScanId) -> Vec<Split> {
        let split_count = StdRng::seed_from_u64(self.seed ^ u64::from(scan.0)).random_range(0..12);
        let build_split = |index| {
            let (url, version, columns, conjuncts) = Default::default();
            Split { row_groups: vec![RowGroup { url, version, rows: index..index + 1, columns, conjuncts }] }
        };
        (0..split_count).map(build_split).collect()
    }

    pub fn build_plan(&self, worker_count: u32) -> QueryPlan {
        let plan = QueryPlan {
            stages: Vec::new(),
            scans: Vec::new(),
            minimum_reservation_bytes: self.minimum_bytes,
            fixed_memory_bytes: 0,
            estimated_memory_bytes: self.estimated_memory_bytes,
            estimated_cpu_ms: self.estimated_cpu_ms,
        };
        let max_width = self.width.min(worker_count);
        let mut builder = PlanBuilder { plan, random: StdRng::seed_from_u64(self.seed), max_width };
        builder.add_stage(Output::Result, max_width, 0);
        builder.plan
    }

    pub fn compute_expected_rows(&self) -> Rows {
        let plan = self.build_plan(1);
        self.evaluate_node(&plan, &plan.stages.last().unwrap().root)
    }

    fn evaluate_node(&self, plan: &QueryPlan, node: &Node) -> Rows {
        let rows: Vec<_> = match &node.kind {
            NodeKind::Scan(scan) => {
                self.list_splits(*scan).iter().map(|split| Rows::from_split(*scan, split)).collect()
            }
            NodeKind::Receive(stage) | NodeKind::ReadSpool(stage) => {
                vec![self.evaluate_node(plan, &plan.stages[*stage].root)]
            }
            NodeKind::Union(inputs) => inputs.iter().map(|input| self.evaluate_node(plan, input)).collect(),
            _ => Vec::new(),
        };
        rows.into_iter().fold(Rows::default(), Rows::add)
    }
}

struct PlanBuilder {
    plan: QueryPlan,
    random: StdRng,
    max_width: u32,
}

impl PlanBuilder {
    fn add_stage(&mut self, output: Output, width: u32, depth: u32) -> StageId {
        let root = self.build_node(width, depth);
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
                let scan =
                    ScanSpec { table_name: String::new(), columns: vec![], filter: None, output: vec![] };
                self.plan.scans.push(scan);
                NodeKind::Scan(ScanId::from_index(self.plan.scans.len() - 1))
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
        Node { kind, types: Vec::new(), estimated_row_count: 1 }
    }
}
