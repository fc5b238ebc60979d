//! A model of one execution on one worker. It panics on any command that breaks the stage protocol.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use plimsoll_link::decode_message;
use plimsoll_protocol::bucket_map::{BUCKET_COUNT, Bucket};
use plimsoll_protocol::control::{ConnectionId, ExecutionStart};
use plimsoll_protocol::execution::{
    ExecutionId, ExecutionMetrics, QueryId, StageCommand, StageEvent, WorkerId,
};
use plimsoll_protocol::plan::{Distribution, Node, NodeKind, Output, QueryPlan, ScanId, StageId};
use plimsoll_protocol::result::ResultPart;
use plimsoll_protocol::retention::{OutputId, StepId};
use plimsoll_protocol::sharing::MemberSet;
use rand::Rng;
use rand::rngs::StdRng;

use crate::environment::PlantedBug;
use crate::plans::get_key_count;
use crate::rows::{Row, Rows, compute_keys, join_rows, read_split};
use crate::world::STEP_DURATION;

/// The outputs that one worker keeps, each with whether it has keys. An output is `None` until it is written.
pub type RetainedOutputs = BTreeMap<(QueryId, OutputId), Option<(Vec<Row>, bool)>>;

/// The data plane of the whole cluster.
#[derive(Default)]
pub struct Exchanges {
    /// By execution, producer and destination partition.
    rows: BTreeMap<(ExecutionId, StageId, u32), Vec<Row>>,
    reached: BTreeSet<(ExecutionId, StageId, u32)>,
}

#[derive(Clone, Copy)]
enum Step {
    RequestSplit(ScanId),
    AwaitSplit(ScanId),
    Open(StageId),
    AwaitInput(StageId),
    Close(StageId),
    ReadSpool(StageId),
    Subscribe(StageId),
    AwaitSubscribers,
    /// The rows that the next steps read are discarded until as many `EndLimit`s have followed.
    BeginLimit,
    EndLimit,
    ReadRetained(StepId),
    /// The rows of an operator's input follow. Each of the next three steps ends its inputs.
    BeginInput,
    ComputeKeys(u64),
    DrawKeys,
    Join {
        has_keys: bool,
    },
    Sample,
    AwaitBoundaries,
}

#[derive(Default)]
struct Partition {
    steps: VecDeque<Step>,
    rows: Vec<Row>,
    input_offsets: Vec<usize>,
    /// The rows that it has yet to spend time on.
    pending_row_count: usize,
    limit_depth: u32,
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
    running: BTreeMap<StageId, Partition>,
    started: BTreeSet<StageId>,
    closed: BTreeSet<StageId>,
    bounded: BTreeSet<StageId>,
    /// The stages that have subscribed, or have been dropped.
    settled: BTreeSet<StageId>,
    splits: BTreeMap<ScanId, VecDeque<Option<Vec<Row>>>>,
    completed_inputs: BTreeMap<StageId, u64>,
    spools: BTreeMap<StageId, Vec<Row>>,
    /// Whether each row that is scanned or received takes one step.
    pub has_row_cost: bool,
}

impl Execution {
    pub fn new(
        connection: ConnectionId,
        start: ExecutionStart,
        minimum_bytes: u64,
        worker_id: WorkerId,
    ) -> Self {
        let plan: QueryPlan = decode_message(&start.plan).unwrap();
        Self {
            stage_members: plan.list_stage_members(),
            plan,
            partition: start.peers.iter().position(|peer| peer.worker_id == worker_id).unwrap() as u32,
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
            spools: BTreeMap::new(),
            has_row_cost: false,
        }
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
                    self.started.insert(id) && self.partition < stage.width,
                    "invalid start of stage {id}"
                );
                let mut steps =
                    VecDeque::from_iter((stage.output == Output::FanOut).then_some(Step::AwaitSubscribers));
                add_steps(&stage.root, false, &mut steps, random);
                // A stage that first waits for an exchange is checked when the producer of that exchange starts.
                let actions = Vec::from_iter(steps.iter().filter(|step| !matches!(step, Step::BeginInput)));
                if !matches!(actions[..], [Step::Open(_), Step::AwaitInput(_), ..]) {
                    self.check_consumers(id, exchanges);
                }
                if matches!(stage.output, Output::Exchange { distribution: Distribution::Range(_), .. }) {
                    steps.extend([Step::Sample, Step::AwaitBoundaries]);
                }
                self.running.insert(id, Partition { steps, ..Partition::default() });
            }
            StageCommand::AssignSplit { scan, split } => {
                self.splits.entry(scan).or_default().push_back(split.as_ref().map(read_split));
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
            StageCommand::SetSuspended(value) => self.is_suspended = value,
            StageCommand::FinishReading => self.metrics.has_read_input = true,
        }
    }

    /// Tries to advance each running stage by one step.
    pub fn advance(
        &mut self,
        exchanges: &mut Exchanges,
        outputs: &mut RetainedOutputs,
        bug: Option<PlantedBug>,
        random: &mut StdRng,
    ) -> Vec<StageEvent> {
        let mut events = Vec::new();
        for (id, mut partition) in std::mem::take(&mut self.running) {
            if partition.pending_row_count > 0 {
                partition.pending_row_count -= 1;
                self.metrics.cpu_microseconds += 2 * STEP_DURATION.as_micros() as u64;
                self.running.insert(id, partition);
                continue;
            }
            match partition.steps.pop_front().filter(|_| !self.closed.contains(&id)) {
                Some(Step::ReadRetained(step)) => {
                    partition.rows.extend(self.read_outputs(step, outputs, bug));
                    self.running.insert(id, partition);
                }
                Some(step) => {
                    events.extend(self.run_step(id, step, &mut partition, exchanges, random));
                    self.running.insert(id, partition);
                }
                None => events.push(self.finish_stage(id, partition.rows, exchanges, outputs, random)),
            }
        }
        events
    }

    fn read_outputs(&self, step: StepId, outputs: &RetainedOutputs, bug: Option<PlantedBug>) -> Vec<Row> {
        let wave = self.start.wave.as_ref().unwrap();
        // Only the buckets of a lost worker are not contiguous.
        let lost_run =
            wave.buckets.get_runs().get(1).filter(|_| bug == Some(PlantedBug::LoseRecomputedBuckets));
        let is_read = |bucket| {
            wave.buckets.contains_bucket(bucket) && lost_run.is_none_or(|run| !run.contains(&bucket))
        };
        let own = outputs.iter().filter(|((query_id, id), _)| (*query_id, id.step) == (wave.query_id, step));
        let rows = own.flat_map(|(_, output)| {
            let (rows, has_keys) = output.as_ref().expect("an output is read before it is written");
            rows.iter().filter(move |row| !has_keys || is_read(row.bucket))
        });
        rows.copied().collect()
    }

    fn run_step(
        &mut self,
        stage: StageId,
        step: Step,
        partition: &mut Partition,
        exchanges: &mut Exchanges,
        random: &mut StdRng,
    ) -> Option<StageEvent> {
        let get_key = |producer| (self.start.execution_id, producer, self.partition);
        let (mut rows, mut event) = (Vec::new(), None);
        match step {
            Step::RequestSplit(_) | Step::AwaitSplit(_) if self.is_suspended => {
                partition.steps.push_front(step)
            }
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
                    rows = exchanges.rows.get(&get_key(producer)).cloned().unwrap_or_default();
                    assert_eq!(rows.len() as u64, *row_count, "rows received and rows sent differ");
                }
                None => partition.steps.push_front(step),
            },
            Step::Close(producer) => {
                exchanges.reached.insert(get_key(producer));
                event = Some(StageEvent::InputClosed { producer });
            }
            Step::ReadSpool(spool) => {
                rows = self.spools.get(&spool).expect("a spool is read before it is full").clone()
            }
            Step::Subscribe(source) => {
                self.settled.insert(stage);
                match self.spools.get(&source) {
                    Some(shared_rows) => rows = shared_rows.clone(),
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
            Step::ReadRetained(_) => unreachable!("the caller has the outputs"),
            Step::BeginInput => partition.input_offsets.push(partition.rows.len()),
            Step::ComputeKeys(key_count) => {
                compute_keys(&mut partition.rows[partition.input_offsets.pop().unwrap()..], key_count)
            }
            Step::DrawKeys => {
                let input = &mut partition.rows[partition.input_offsets.pop().unwrap()..];
                input.iter_mut().for_each(|row| row.bucket = random.random_range(0..BUCKET_COUNT as Bucket));
            }
            Step::Join { has_keys } => {
                let [mut probe, build] =
                    [(); 2].map(|()| partition.rows.split_off(partition.input_offsets.pop().unwrap()));
                join_rows(&build, &mut probe, has_keys);
                partition.rows.extend(probe);
            }
            Step::Sample => {
                let keys = (0..partition.rows.len().min(4)).map(|_| vec![random.random()].into()).collect();
                event = Some(StageEvent::Sampled { stage, row_count: partition.rows.len() as u64, keys });
            }
            Step::AwaitBoundaries if self.bounded.contains(&stage) => {}
            Step::AwaitBoundaries => partition.steps.push_front(step),
        }
        partition.pending_row_count = rows.len() * usize::from(self.has_row_cost);
        if partition.limit_depth == 0 {
            partition.rows.extend(rows);
        }
        event
    }

    fn finish_stage(
        &mut self,
        id: StageId,
        rows: Vec<Row>,
        exchanges: &mut Exchanges,
        outputs: &mut RetainedOutputs,
        random: &mut StdRng,
    ) -> StageEvent {
        let (execution_id, partition) = (self.start.execution_id, self.partition);
        for (stage, producer) in self.plan.stages.iter().zip(StageId::iterate_ids()) {
            if matches!(stage.output, Output::Exchange { consumer, .. } if consumer == id) {
                exchanges.reached.insert((execution_id, producer, partition));
            }
        }
        let mut sent_row_counts = vec![0; self.get_destination_count(id) as usize];
        let mut parts = Vec::new();
        match self.plan.stages[id].output {
            Output::Exchange { ref distribution, hop, .. } => {
                let (routing, width) = (&self.start.routing, sent_row_counts.len());
                let any_receiver = random.random_range(0..width);
                let (map, routes) =
                    (routing.create_partition_map(width), routing.list_routes(distribution, hop, 0, width));
                for row in rows {
                    let mut destination =
                        [u32::from(row.bucket) * map.get_bucket_count() / BUCKET_COUNT as u32];
                    map.map_buckets(&mut destination);
                    let receivers = match distribution {
                        Distribution::Broadcast => Vec::from_iter(0..width),
                        Distribution::Hash(_) => vec![routes[destination[0] as usize].receiver],
                        _ => vec![any_receiver],
                    };
                    for receiver in receivers {
                        sent_row_counts[receiver] += 1;
                        exchanges.rows.entry((execution_id, id, receiver as u32)).or_default().push(row);
                    }
                }
            }
            Output::Retain(ref keys) => {
                let wave = self.start.wave.as_ref().unwrap();
                sent_row_counts.push(rows.len() as u64);
                outputs
                    .entry((wave.query_id, wave.output_id))
                    .and_modify(|output| *output = Some((rows, keys.is_some())));
            }
            Output::Spool | Output::FanOut | Output::Cache(_) => _ = self.spools.insert(id, rows),
            Output::Result => parts.push(ResultPart {
                partition: partition + self.start.wave.as_ref().map_or(0, |wave| wave.first_result_partition),
                sequence: 0,
                row_count: rows.len() as u64,
                byte_count: 0,
                checksum: Rows::summarize_rows(&rows).sum,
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
        NodeKind::ReadSpool(spool) => steps.push_back(Step::ReadSpool(spool)),
        NodeKind::Subscribe(ref subscription) => steps.push_back(Step::Subscribe(subscription.stage)),
        NodeKind::ReadRetained(step) => steps.push_back(Step::ReadRetained(step)),
        NodeKind::Project { .. } | NodeKind::Sort { .. } | NodeKind::Join { .. } => {
            for input in node.get_inputs() {
                steps.push_back(Step::BeginInput);
                add_steps(input, is_limited, steps, random);
            }
            steps.push_back(match &node.kind {
                NodeKind::Join { spec, .. } => Step::Join { has_keys: !spec.keys.is_empty() },
                NodeKind::Project { expressions, .. } => Step::ComputeKeys(get_key_count(expressions)),
                _ => Step::DrawKeys,
            });
        }
        NodeKind::Limit { ref input, .. } => {
            steps.push_back(Step::BeginLimit);
            add_steps(input, true, steps, random);
            steps.push_back(Step::EndLimit);
        }
        _ => node.get_inputs().into_iter().for_each(|input| add_steps(input, is_limited, steps, random)),
    }
}
