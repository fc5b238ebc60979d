//! A model of one execution on one worker. It panics on any command that breaks the stage protocol.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use plimsoll_link::decode_message;
use plimsoll_protocol::cache::piece::BucketSet;
use plimsoll_protocol::control::{ConnectionId, ExecutionStart};
use plimsoll_protocol::execution::{
    ExecutionId, ExecutionMetrics, QueryId, StageCommand, StageEvent, WorkerId,
};
use plimsoll_protocol::plan::{Distribution, Node, NodeKind, Output, QueryPlan, ScanId, StageId};
use plimsoll_protocol::result::ResultPart;
use plimsoll_protocol::sharing::MemberSet;
use plimsoll_protocol::steps::Step as PlanStep;
use rand::Rng;
use rand::rngs::StdRng;

use crate::plans::Rows;
use crate::steps::{Outputs, build_claim, build_report, read_buckets};

/// The data plane of the whole cluster.
#[derive(Default)]
pub struct Exchanges {
    /// By execution, producer and destination partition.
    rows: BTreeMap<(ExecutionId, StageId, u32), Rows>,
    reached: BTreeSet<(ExecutionId, StageId, u32)>,
    /// By worker index, the rows that it has read from the partition cache.
    pub read_row_counts: BTreeMap<usize, u64>,
    /// By execution, the outputs of each worker that was lost with it.
    pub lost_outputs: BTreeMap<ExecutionId, Outputs>,
}

#[derive(Clone, Copy)]
enum Step {
    RequestSplit(ScanId),
    AwaitSplit(ScanId),
    ClaimRange(ScanId),
    AwaitRange(ScanId),
    /// For the spool of an earlier step.
    AwaitSpool(StageId),
    AwaitAdmission,
    Open(StageId),
    AwaitInput(StageId),
    Close(StageId),
    ReadSpool(StageId),
    Subscribe(StageId),
    AwaitSubscribers,
    /// The rows that the next steps read are discarded until as many `EndLimit`s have followed.
    BeginLimit,
    EndLimit,
    Sample,
    AwaitBoundaries,
}

#[derive(Default)]
struct Partition {
    steps: VecDeque<Step>,
    rows: Rows,
    limit_depth: u32,
    read_buckets: BucketSet,
}

pub struct Execution {
    pub connection: ConnectionId,
    pub start: ExecutionStart,
    pub minimum_bytes: u64,
    pub metrics: ExecutionMetrics,
    pub is_suspended: bool,
    plan: QueryPlan,
    stage_members: Vec<MemberSet>,
    pub partition: u32,
    pub merge_partition: Option<u32>,
    worker_index: usize,
    inherited: Outputs,
    ranges: VecDeque<Option<BucketSet>>,
    running: BTreeMap<StageId, Partition>,
    started: BTreeSet<StageId>,
    closed: BTreeSet<StageId>,
    bounded: BTreeSet<StageId>,
    /// The stages that have subscribed, or have been dropped.
    settled: BTreeSet<StageId>,
    splits: BTreeMap<ScanId, VecDeque<Option<Rows>>>,
    completed_inputs: BTreeMap<StageId, u64>,
    spools: BTreeMap<StageId, Rows>,
}

impl Execution {
    pub fn new(
        connection: ConnectionId,
        start: ExecutionStart,
        minimum_bytes: u64,
        (worker_id, worker_index): (WorkerId, usize),
        inherited: Option<Outputs>,
    ) -> Self {
        let plan: QueryPlan = decode_message(&start.plan).unwrap();
        let partition = start.peers.iter().position(|peer| peer.worker_id == worker_id).unwrap() as u32;
        let inherited = inherited
            .or_else(|| plan.has_tasks().then(|| Outputs::new(&start.routing, partition)))
            .unwrap_or_default();
        let inputs =
            inherited.spools.iter().filter(|(stage, _)| plan.get_step(**stage) == Some(PlanStep::Input));
        Self {
            spools: inputs.map(|(stage, rows)| (*stage, *rows)).collect(),
            inherited,
            merge_partition: None,
            worker_index,
            ranges: VecDeque::new(),
            stage_members: plan.list_stage_members(),
            plan,
            partition,
            connection,
            start,
            minimum_bytes,
            metrics: ExecutionMetrics::default(),
            is_suspended: false,
            running: BTreeMap::new(),
            started: BTreeSet::new(),
            closed: BTreeSet::new(),
            bounded: BTreeSet::new(),
            settled: BTreeSet::new(),
            splits: BTreeMap::new(),
            completed_inputs: BTreeMap::new(),
        }
    }

    pub fn retain_outputs(&self) -> Outputs {
        let mut spools = self.spools.clone();
        spools.retain(|&stage, _| {
            self.plan.get_step(stage).is_some_and(|step| step != PlanStep::Merge)
                && self.plan.stages[stage].output == Output::Spool
        });
        Outputs { spools, readable_buckets: self.inherited.readable_buckets.clone() }
    }

    pub fn has_tasks(&self) -> bool {
        self.plan.has_tasks()
    }

    /// Returns a merge stage that is running.
    pub fn find_merge_stage(&self) -> Option<StageId> {
        self.plan.iterate_step_stages(PlanStep::Merge).find(|stage| self.running.contains_key(stage))
    }

    fn get_partition(&self, stage: StageId) -> u32 {
        match self.plan.get_step(stage) {
            Some(PlanStep::Merge) => self.merge_partition.expect("a merge starts before it is placed"),
            _ => self.partition,
        }
    }

    pub fn has_attempt(&self, attempt_id: plimsoll_protocol::execution::AttemptId) -> bool {
        self.start.results.iter().flatten().any(|(other_id, _)| *other_id == attempt_id)
    }

    pub fn list_members(&self) -> Vec<QueryId> {
        self.start.results.iter().flatten().map(|(attempt_id, _)| attempt_id.query_id).collect()
    }

    /// Returns the members of each stage that is running or holds a spool.
    pub fn list_stage_owners(&self) -> impl Iterator<Item = Vec<QueryId>> {
        self.running.keys().chain(self.spools.keys()).map(|&stage| {
            let results = self.start.results.iter().enumerate();
            let owned = results.filter(|(index, _)| self.stage_members[stage] >> index & 1 == 1);
            Vec::from_iter(owned.filter_map(|(_, result)| Some(result.as_ref()?.0.query_id)))
        })
    }

    fn get_destination_count(&self, stage: StageId) -> u32 {
        match self.plan.stages[stage].output {
            Output::Exchange { consumer, .. } => self.plan.stages[consumer].width,
            _ => 0,
        }
    }

    /// Checks that every exchange between `stage` and its root has been reached.
    fn check_consumers(&self, stage: StageId, exchanges: &Exchanges) {
        let is_reached = |index| exchanges.reached.contains(&(self.start.execution_id, stage, index));
        assert!((0..self.get_destination_count(stage)).all(is_reached), "stage {stage} precedes a consumer");
        if let Output::Exchange { consumer, .. } = self.plan.stages[stage].output {
            self.check_consumers(consumer, exchanges);
        }
    }

    pub fn handle_command(&mut self, command: StageCommand, exchanges: &Exchanges, random: &mut StdRng) {
        match command {
            StageCommand::Start(id) => {
                let stage = &self.plan.stages[id];
                assert!(
                    self.get_partition(id) < stage.width
                        && self.started.insert(id)
                        && !self.spools.contains_key(&id),
                    "invalid start of stage {id}"
                );
                let mut steps =
                    VecDeque::from_iter((stage.output == Output::FanOut).then_some(Step::AwaitSubscribers));
                let sources = stage.root.list_source_stages().into_iter();
                let earlier = sources.filter(|&source| self.plan.get_step(source) < self.plan.get_step(id));
                steps.extend(earlier.map(Step::AwaitSpool));
                steps
                    .extend((self.plan.get_step(id) == Some(PlanStep::Task)).then_some(Step::AwaitAdmission));
                add_steps(&stage.root, false, &mut steps, random);
                // A stage that first waits for an exchange is checked when the producer of that exchange starts.
                if !matches!(steps.make_contiguous(), [Step::Open(_), Step::AwaitInput(_), ..]) {
                    self.check_consumers(id, exchanges);
                }
                if matches!(stage.output, Output::Exchange { distribution: Distribution::Range(_), .. }) {
                    steps.extend([Step::Sample, Step::AwaitBoundaries]);
                }
                self.running.insert(id, Partition { steps, ..Partition::default() });
            }
            StageCommand::AssignSplit { scan, split } => {
                self.splits.entry(scan).or_default().push_back(split.as_ref().map(Rows::from_split));
            }
            StageCommand::CompleteInput { producer, row_count } => {
                assert_eq!(
                    self.completed_inputs.insert(producer, row_count),
                    None,
                    "an input completed twice"
                );
            }
            StageCommand::CloseOutput(stage) => _ = self.closed.insert(stage),
            StageCommand::SetBoundaries { stage, boundaries } => {
                assert_eq!(boundaries.len() as u32 + 1, self.get_destination_count(stage));
                assert!(boundaries.is_sorted() && self.bounded.insert(stage));
            }
            StageCommand::DropStages(stages) => {
                self.running.retain(|stage, _| !stages.contains(stage));
                self.spools.retain(|stage, _| !stages.contains(stage));
                self.started.extend(&stages);
                self.settled.extend(stages);
            }
            StageCommand::SetHotKeys { .. }
            | StageCommand::SetConditionScratch(_)
            | StageCommand::SetPriority(_)
            | StageCommand::RestrictScan { .. } => {}
            StageCommand::AssignRange(assignment) => self.ranges.push_back(assignment.buckets),
            StageCommand::PlaceMerge(order) => {
                let position = order.iter().position(|partition| *partition == self.partition).unwrap();
                assert_eq!(self.merge_partition.replace(position as u32), None, "a merge is placed twice");
            }
            StageCommand::SetSuspended(value) => self.is_suspended = value,
            StageCommand::FinishReading => self.metrics.has_read_input = true,
        }
    }

    /// Tries to advance each running stage by one step.
    pub fn advance(&mut self, exchanges: &mut Exchanges, random: &mut StdRng) -> Vec<StageEvent> {
        let mut events = Vec::new();
        for (id, mut partition) in std::mem::take(&mut self.running) {
            match partition.steps.pop_front().filter(|_| !self.closed.contains(&id)) {
                Some(step) => {
                    events.extend(self.run_step(id, step, &mut partition, exchanges, random));
                    self.running.insert(id, partition);
                }
                None => events.push(self.finish_stage(id, partition.rows, exchanges, random)),
            }
        }
        events
    }

    fn run_step(
        &mut self,
        stage: StageId,
        step: Step,
        partition: &mut Partition,
        exchanges: &mut Exchanges,
        random: &mut StdRng,
    ) -> Option<StageEvent> {
        let own_partition = self.get_partition(stage);
        let get_key = |producer| (self.start.execution_id, producer, own_partition);
        let (mut rows, mut event) = (Rows::default(), None);
        match step {
            Step::RequestSplit(_) | Step::AwaitSplit(_) if self.is_suspended && !self.plan.has_tasks() => {
                partition.steps.push_front(step)
            }
            Step::ClaimRange(_) | Step::AwaitAdmission if self.is_suspended => {
                partition.steps.push_front(step)
            }
            Step::AwaitSpool(spool) if !self.spools.contains_key(&spool) => partition.steps.push_front(step),
            Step::AwaitSpool(_) | Step::AwaitAdmission => {}
            Step::ClaimRange(scan) => {
                let is_first = partition.read_buckets.is_empty();
                event = Some(build_claim(scan, is_first.then(|| self.inherited.readable_buckets.clone())));
            }
            Step::AwaitRange(scan) => match self.ranges.pop_front() {
                Some(Some(buckets)) => {
                    assert!(
                        self.inherited.readable_buckets.contains_set(&buckets),
                        "a range is not readable"
                    );
                    rows = read_buckets(&buckets);
                    *exchanges.read_row_counts.entry(self.worker_index).or_default() += rows.count;
                    partition.read_buckets = partition.read_buckets.compute_union(&buckets);
                    [step, Step::ClaimRange(scan)]
                        .into_iter()
                        .for_each(|step| partition.steps.push_front(step));
                }
                Some(None) => event = Some(build_report(scan, partition.read_buckets.clone())),
                None => partition.steps.push_front(step),
            },
            Step::RequestSplit(scan) => event = Some(StageEvent::SplitRequested { scan, lane_count: 1 }),
            Step::AwaitSplit(scan) => match self.splits.entry(scan).or_default().pop_front() {
                Some(Some(split_rows)) => {
                    (rows, event) = (split_rows, Some(StageEvent::SplitRequested { scan, lane_count: 1 }));
                    partition.steps.push_front(step);
                }
                Some(None) => {}
                None => partition.steps.push_front(step),
            },
            Step::Open(producer) => {
                exchanges.reached.insert(get_key(producer));
                event = Some(StageEvent::InputOpened { producer });
            }
            Step::AwaitInput(producer) => match self.completed_inputs.get(&producer) {
                Some(row_count) => {
                    rows = exchanges.rows.get(&get_key(producer)).copied().unwrap_or_default();
                    assert_eq!(rows.count, *row_count, "rows received and rows sent differ");
                }
                None => partition.steps.push_front(step),
            },
            Step::Close(producer) => {
                exchanges.reached.insert(get_key(producer));
                event = Some(StageEvent::InputClosed { producer });
            }
            Step::ReadSpool(spool) => {
                rows = *self.spools.get(&spool).expect("a spool is read before it is full")
            }
            Step::Subscribe(source) => {
                self.settled.insert(stage);
                match self.spools.get(&source) {
                    Some(shared_rows) => rows = *shared_rows,
                    None => partition.steps.push_front(step),
                }
            }
            Step::AwaitSubscribers => {
                let stages = &self.plan.stages;
                let mut others =
                    StageId::iterate_ids().zip(stages).filter(|(id, _)| !self.settled.contains(id));
                if others.any(|(_, other)| other.root.list_subscriptions(stages).contains(&stage)) {
                    partition.steps.push_front(step);
                }
            }
            Step::BeginLimit => partition.limit_depth += 1,
            Step::EndLimit => partition.limit_depth -= 1,
            Step::Sample => {
                let keys = (0..partition.rows.count.min(4)).map(|_| vec![random.random()].into()).collect();
                event = Some(StageEvent::Sampled { stage, row_count: partition.rows.count, keys });
            }
            Step::AwaitBoundaries if self.bounded.contains(&stage) => {}
            Step::AwaitBoundaries => partition.steps.push_front(step),
        }
        if partition.limit_depth == 0 {
            partition.rows = partition.rows.add(rows);
        }
        event
    }

    fn finish_stage(
        &mut self,
        id: StageId,
        rows: Rows,
        exchanges: &mut Exchanges,
        random: &mut StdRng,
    ) -> StageEvent {
        let (execution_id, partition) = (self.start.execution_id, self.get_partition(id));
        for (stage, producer) in self.plan.stages.iter().zip(StageId::iterate_ids()) {
            if matches!(stage.output, Output::Exchange { consumer, .. } if consumer == id) {
                exchanges.reached.insert((execution_id, producer, partition));
            }
        }
        let mut sent_row_counts = vec![0; self.get_destination_count(id) as usize];
        let mut parts = Vec::new();
        match self.plan.stages[id].output {
            Output::Exchange { .. } => {
                let destination = random.random_range(0..sent_row_counts.len());
                sent_row_counts[destination] = rows.count;
                let received = exchanges.rows.entry((execution_id, id, destination as u32)).or_default();
                *received = received.add(rows);
            }
            Output::Spool | Output::FanOut | Output::Cache(_) => {
                self.spools.insert(id, rows.add(self.inherited.spools.get(&id).copied().unwrap_or_default()));
                let mut tasks = self.plan.iterate_step_stages(PlanStep::Task);
                self.metrics.has_read_input |=
                    self.plan.has_tasks() && tasks.all(|stage| self.spools.contains_key(&stage));
            }
            Output::Result => parts.push(ResultPart {
                partition,
                sequence: 0,
                row_count: rows.count,
                byte_count: 0,
                checksum: rows.sum,
                inline_content: None,
            }),
        }
        StageEvent::Finished {
            stage: id,
            sent_row_counts,
            traffic: Default::default(),
            nodes: Vec::new(),
            parts,
        }
    }
}

/// Below a `Limit`, each partition decides for itself whether to read an input, to stop early, or to skip it.
fn add_steps(node: &Node, is_limited: bool, steps: &mut VecDeque<Step>, random: &mut StdRng) {
    let step_count = if is_limited { random.random_range(0..=2) } else { 2 };
    match node.kind {
        NodeKind::Scan(scan) => {
            steps.extend(&[Step::RequestSplit(scan), Step::AwaitSplit(scan)][..step_count])
        }
        NodeKind::Receive(producer) => {
            steps.extend(&[Step::Open(producer), Step::AwaitInput(producer)][..step_count]);
            steps.extend(is_limited.then_some(Step::Close(producer)));
        }
        NodeKind::ReadCache(read) => steps.extend([Step::ClaimRange(read.scan), Step::AwaitRange(read.scan)]),
        NodeKind::ReadSpool(spool) => steps.push_back(Step::ReadSpool(spool)),
        NodeKind::Subscribe(ref subscription) => steps.push_back(Step::Subscribe(subscription.stage)),
        NodeKind::Limit { ref input, .. } => {
            steps.push_back(Step::BeginLimit);
            add_steps(input, true, steps, random);
            steps.push_back(Step::EndLimit);
        }
        _ => node.get_inputs().into_iter().for_each(|input| add_steps(input, is_limited, steps, random)),
    }
}
