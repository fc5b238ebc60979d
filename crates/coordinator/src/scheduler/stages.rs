//! Drives the stages of one execution, from the events of its partitions.
//!
//! - [`RootQueue`] starts the stages that fill no exchange.
//! - An exchange stage starts when every partition of its consumer has opened or closed the exchange, and at
//!   least one still has it open. If all close it first, it never starts, and so neither do its producers.
//! - A stage that begins by receiving emits nothing until its own producer starts. If its consumer begins by receiving
//!   from it, it starts *early*, with that consumer, and its producer waits for both exchanges instead.
//! - When all partitions of an exchange stage have finished, each consumer that is still open learns how many
//!   rows it must have received.
//! - A scan is listed once the summaries that can prune it have arrived, or once a partition asks for a split.
//! - A [merge](plimsoll_protocol::steps) is placed and starts once a task has committed, or no range is pending.
//! - A member is complete when its result stage, and each of its other stages that started, has finished.
//! - A stage is dropped when its last member is complete or has left.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use plimsoll_protocol::cache::claims::{RangeAssignment, RangeClaim};
use plimsoll_protocol::execution::{NodeMetrics, StageCommand, StageEvent, WorkerId};
use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::partition_map::{RoutingTable, Weight, invert_order};
use plimsoll_protocol::plan::{Node, NodeKind, Output, QueryPlan, ScanId, StageId};
use plimsoll_protocol::result::ResultPart;
use plimsoll_protocol::scan::Split;
use plimsoll_protocol::sharing::MemberSet;
use plimsoll_protocol::steps::Step;

use super::affinity::SplitReassignments;
use super::assignment::CommittedTask;
use super::cache_reads::{InheritedClaims, RangeClaims};
use super::progress::ProgressEstimator;
use super::roots::RootQueue;
use super::scan_bounds::ScanBounds;
use super::split_memory::SplitMemory;
use super::splits::SplitQueue;
use super::timeline::StageRecorder;

/// The time in which the next pass is planned, is granted its slots and computes its inputs.
const PASS_STARTUP_DURATION: Duration = Duration::from_millis(500);

pub enum StageAction {
    /// To these partitions of the execution.
    Send(Vec<u32>, StageCommand),
    /// The first one of a scan may have a predicate for pruning.
    ListSplits(ScanId, Option<Expr>),
    StartSplitTimer(ScanId),
}

/// The state of an exchange at one consumer partition.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum InputState {
    Unreached,
    Open,
    Closed,
}

#[derive(Default)]
struct StageState {
    members: MemberSet,
    is_started: bool,
    /// If the stage started early, its first producer.
    deferred_producer: Option<StageId>,
    unfinished_count: u32,
    /// By partition, for a task stage.
    is_committed: Vec<bool>,
    /// By consumer partition, as is `sent_row_counts`.
    inputs: Vec<InputState>,
    sent_row_counts: Vec<u64>,
    reached_count: usize,
    closed_count: usize,
    /// Each sampled sort key, with the number of rows that it stands for.
    samples: Vec<(Bytes, f64)>,
    sampled_count: u32,
    hot_hashes: BTreeSet<u64>,
    producers: Vec<StageId>,
    scans: Vec<ScanId>,
    /// Those of `scans` that read the partition cache. They have no splits, but listing them can fail.
    cached_scans: Vec<ScanId>,
    metrics: Vec<NodeMetrics>,
    parts: Vec<ResultPart>,
}

impl StageState {
    fn add_node(&mut self, node: &Node) {
        match node.kind {
            NodeKind::Scan(scan) => self.scans.push(scan),
            NodeKind::ReadCache(read) => {
                self.scans.push(read.scan);
                self.cached_scans.push(read.scan);
            }
            NodeKind::Receive(producer) => self.producers.push(producer),
            _ => node.get_inputs().into_iter().for_each(|input| self.add_node(input)),
        }
    }
}

/// How the merge stages number the execution's partitions: those that have claimed the most buckets first.
struct MergePlacement {
    /// The execution's partition for each of theirs.
    order: Vec<u32>,
    /// The inverse of that.
    positions: Vec<u32>,
}

pub struct StageDriver {
    plan: Arc<QueryPlan>,
    stages: Vec<StageState>,
    scans: Vec<SplitQueue>,
    bounds: ScanBounds,
    progress: ProgressEstimator,
    /// By scan.
    scan_stages: Vec<StageId>,
    /// By partition.
    weights: Vec<Weight>,
    caching_workers: Vec<WorkerId>,
    reassignments: SplitReassignments,
    split_memory: SplitMemory,
    merge_placement: Option<MergePlacement>,
    is_reading: bool,
    first_claim_time: Option<Duration>,
    /// Whether the tasks will have claimed all ranges before another pass could begin.
    is_near_end: bool,
    roots: RootQueue,
    /// The members that are neither complete nor gone.
    live_members: MemberSet,
    /// Those of their result stages that have finished.
    finished_results: Vec<StageId>,
    actions: Vec<StageAction>,
    now: Duration,
    pub recorder: StageRecorder,
    pub claims: RangeClaims,
}

impl StageDriver {
    /// `caching_workers` is by partition, or empty if the workers have no input caches.
    pub fn start(
        plan: Arc<QueryPlan>,
        routing: &RoutingTable,
        caching_workers: &[WorkerId],
        reassignments: &SplitReassignments,
        split_memory: &SplitMemory,
        recorder: StageRecorder,
        inherited: Option<InheritedClaims>,
    ) -> Self {
        let mut stages = Vec::new();
        let mut scan_stages = vec![StageId(0); plan.scans.len()];
        for ((stage_id, stage), members) in
            StageId::iterate_ids().zip(&plan.stages).zip(plan.list_stage_members())
        {
            let consumer_width = match stage.output {
                Output::Exchange { consumer, .. } => plan.stages[consumer].width as usize,
                Output::Spool | Output::FanOut | Output::Result | Output::Cache(_) => 0,
            };
            let mut state = StageState {
                members,
                unfinished_count: stage.width,
                is_committed: vec![
                    false;
                    if plan.get_step(stage_id) == Some(Step::Task) {
                        stage.width as usize
                    } else {
                        0
                    }
                ],
                inputs: vec![InputState::Unreached; consumer_width],
                sent_row_counts: vec![0; consumer_width],
                ..StageState::default()
            };
            state.add_node(&stage.root);
            state.scans.iter().for_each(|&scan| scan_stages[scan] = stage_id);
            stages.push(state);
        }
        let scans = scan_stages
            .iter()
            .map(|&stage| plan.stages[stage].width as usize)
            .map(|width| {
                SplitQueue::new(width, caching_workers, reassignments.clone()).with_memory(split_memory)
            })
            .collect();
        let mut driver = Self {
            bounds: ScanBounds::new(&plan),
            progress: ProgressEstimator::new(&plan),
            roots: RootQueue::new(&plan),
            live_members: stages.iter().fold(0, |members, stage| members | stage.members),
            claims: RangeClaims::new(plan.clone(), routing),
            plan,
            stages,
            scans,
            scan_stages,
            weights: routing.weights.clone(),
            caching_workers: caching_workers.to_vec(),
            reassignments: reassignments.clone(),
            split_memory: split_memory.clone(),
            merge_placement: None,
            is_reading: true,
            first_claim_time: None,
            is_near_end: false,
            finished_results: Vec::new(),
            actions: Vec::new(),
            now: recorder.get_start_time(),
            recorder,
        };
        if let Some(inherited) = inherited {
            driver.claims.inherit_claims(inherited);
            for stage in driver.plan.clone().iterate_step_stages(Step::Input) {
                driver.stages[stage].unfinished_count = 0;
                driver.roots.remove_stage(stage);
            }
        }
        driver.start_roots();
        // Each scan's first splits are listed while the stages before it run.
        ScanId::iterate_ids().take(driver.scans.len()).for_each(|scan| driver.assign_splits(scan));
        driver
    }

    /// Must precede each event.
    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn handle_tick(&mut self) {
        self.progress
            .update_fractions(&self.plan, &Vec::from_iter(self.scans.iter().map(SplitQueue::get_progress)));
        self.roots.advance_tick();
        self.start_roots();
    }

    pub fn take_actions(&mut self) -> Vec<StageAction> {
        std::mem::take(&mut self.actions)
    }

    /// Whether some split is still unassigned, or no partition has finished some stage that reads the partition cache.
    /// With tasks, whether a range is pending.
    pub fn is_reading(&self) -> bool {
        self.is_reading
    }

    /// Whether a compatible query that started now would have to wait for this execution's input to be read.
    pub fn has_work_ahead(&self) -> bool {
        self.is_reading && !self.is_near_end && self.merge_placement.is_none()
    }

    fn iterate_live_stages(&self, step: Step) -> impl Iterator<Item = StageId> + Clone {
        self.plan.iterate_step_stages(step).filter(|&stage| !self.is_dropped(stage))
    }

    /// Whether it has tasks, each of which has its inputs and could run on any worker.
    pub fn is_resumable(&self) -> bool {
        let stages = &self.plan.stages;
        let tasks = self.iterate_live_stages(Step::Task);
        let mut sources = tasks.clone().flat_map(|stage| stages[stage].root.list_source_stages());
        let is_sent = |stage: StageId| {
            stages[stage].output == Output::Spool || self.stages[stage].unfinished_count == 0
        };
        tasks.count() > 0
            && sources.all(|source| {
                stages[source].output == Output::FanOut || stages[source].root.is_replicated(stages)
            })
            && self.iterate_live_stages(Step::Input).all(is_sent)
    }

    /// Makes each task commit what it has claimed.
    pub fn stop_tasks(&mut self) {
        self.claims.stop_assignments();
        if std::mem::take(&mut self.is_reading) {
            self.send_to_all(StageCommand::FinishReading);
        }
    }

    pub fn has_committed(&self, partition: u32) -> bool {
        self.iterate_live_stages(Step::Task).all(|stage| self.stages[stage].is_committed[partition as usize])
    }

    /// Returns `None` unless another execution can use the outputs of `partition`.
    pub fn export_tasks(&self, partition: u32) -> Option<Vec<(StageId, CommittedTask)>> {
        self.claims
            .export_tasks(self.iterate_live_stages(Step::Task), partition)
            .filter(|_| self.has_committed(partition))
    }

    pub fn get_scan_stage(&self, scan: ScanId) -> StageId {
        self.scan_stages[scan]
    }

    /// Returns all members that own `stage`, also those that are no longer live.
    pub fn get_members(&self, stage: StageId) -> MemberSet {
        self.stages[stage].members
    }

    pub fn is_dropped(&self, stage: StageId) -> bool {
        self.get_members(stage) & self.live_members == 0
    }

    /// Returns a member that has become complete, with its result's parts.
    pub fn take_complete_member(&mut self) -> Option<(usize, Vec<ResultPart>)> {
        let running = self.stages.iter().filter(|stage| {
            let is_listing = stage.cached_scans.iter().any(|&scan| !self.scans[scan].is_exhausted());
            stage.is_started && (stage.unfinished_count > 0 || is_listing)
        });
        let is_complete = |&result: &StageId| {
            !self.is_dropped(result)
                && running.clone().all(|stage| stage.members & self.get_members(result) == 0)
        };
        let index = self.finished_results.iter().position(is_complete)?;
        let state = &mut self.stages[self.finished_results.remove(index)];
        Some((state.members.ilog2() as usize, std::mem::take(&mut state.parts)))
    }

    /// Returns each stage's metrics over all its partitions.
    pub fn list_node_metrics(&self) -> Vec<Vec<NodeMetrics>> {
        self.stages.iter().map(|stage| stage.metrics.clone()).collect()
    }

    /// Drops the stages that only `members` still need.
    pub fn remove_members(&mut self, members: MemberSet) {
        let mut stages = Vec::from_iter(
            StageId::iterate_ids().take(self.stages.len()).filter(|&stage| !self.is_dropped(stage)),
        );
        self.live_members &= !members;
        stages.retain(|&stage| self.is_dropped(stage));
        if !stages.is_empty() {
            stages.iter().for_each(|&stage| self.roots.remove_stage(stage));
            self.send_to_all(StageCommand::DropStages(stages));
            self.detect_end_of_reading();
            self.start_roots();
        }
    }

    /// Estimates the fraction of a member's work that is done.
    pub fn get_progress(&self, member_index: usize) -> f64 {
        self.progress.get_fraction(member_index)
    }

    pub fn handle_claim(&mut self, partition: u32, claim: &RangeClaim) -> RangeAssignment {
        let assignment = self.claims.handle_claim(partition, claim);
        if self.plan.has_tasks() {
            let pending_fraction = self.compute_pending_fraction();
            if pending_fraction < 1.0 {
                let duration = self.now - *self.first_claim_time.get_or_insert(self.now);
                // The first claims precede any work, so only the pace of the first half predicts the rest.
                self.is_near_end |= pending_fraction <= 0.5
                    && duration.mul_f64(pending_fraction / (1.0 - pending_fraction)) < PASS_STARTUP_DURATION;
            }
            self.detect_end_of_reading();
        }
        assignment
    }

    /// Handles any event but [`StageEvent::Failed`], which ends the execution instead.
    pub fn handle_event(&mut self, partition: u32, event: StageEvent) {
        match event {
            StageEvent::SplitRequested { scan, lane_count } => {
                let partition = self.get_stage_partition(self.scan_stages[scan], partition);
                self.scans[scan].add_request(partition, lane_count as usize, self.now);
                self.bounds.abandon_missing_summaries(scan);
                self.assign_splits(scan);
            }
            StageEvent::RangeClaimed(_) => unreachable!("claims arrive in batches"),
            StageEvent::LoopFinished(report) => self.claims.record_report(partition, report),
            StageEvent::InputOpened { producer } => {
                self.advance_input(producer, self.get_stage_partition(producer, partition), InputState::Open);
            }
            StageEvent::InputClosed { producer } => {
                self.advance_input(
                    producer,
                    self.get_stage_partition(producer, partition),
                    InputState::Closed,
                );
            }
            StageEvent::Summarized { filter, summary } => self.bounds.add_summary(filter, summary),
            StageEvent::Sampled { stage, row_count, keys } => self.add_sample(stage, row_count, keys),
            StageEvent::Finished { stage, .. } if self.is_dropped(stage) => {}
            StageEvent::Progressed { stage, nodes } => self.progress.record_progress(stage, partition, nodes),
            StageEvent::HotKeysFound { stage, hashes } => self.stages[stage].hot_hashes.extend(hashes),
            StageEvent::Finished { stage, sent_row_counts, traffic, nodes, parts } => {
                let moved_range_count = nodes.iter().map(|node| node.moved_range_count).sum();
                self.recorder.record_finish(stage, partition, traffic, moved_range_count, self.now);
                self.progress.record_finish(stage, partition, &nodes);
                self.stages[stage].parts.extend(parts);
                self.finish_partition(
                    stage,
                    self.get_stage_partition(stage, partition),
                    &sent_row_counts,
                    &nodes,
                );
                if self.plan.get_step(stage) == Some(Step::Task) {
                    self.stages[stage].is_committed[partition as usize] = true;
                    if self.is_reading {
                        self.place_merge();
                    }
                }
                self.detect_end_of_reading();
            }
            StageEvent::Failed { .. } => unreachable!("the scheduler handles failures"),
        }
    }

    pub fn add_splits(&mut self, scan: ScanId, splits: Vec<Split>) {
        self.scans[scan].add_splits(splits, self.now);
        self.assign_splits(scan);
    }

    pub fn handle_split_timer(&mut self, scan: ScanId) {
        self.scans[scan].handle_timer();
        self.assign_splits(scan);
    }

    fn assign_splits(&mut self, scan: ScanId) {
        let stage = self.scan_stages[scan];
        let is_merge = self.plan.get_step(stage) == Some(Step::Merge);
        let is_inherited = !self.stages[stage].is_started && self.stages[stage].unfinished_count == 0;
        if self.is_dropped(stage) || is_inherited || is_merge && self.merge_placement.is_none() {
            return;
        }
        let (queue, placement) = (&mut self.scans[scan], self.merge_placement.as_ref().filter(|_| is_merge));
        queue.answer_requests(self.now, |partition, split| {
            if split.is_some() {
                self.recorder.record_split(self.scan_stages[scan], self.now);
            }
            let command = StageCommand::AssignSplit { scan, split };
            self.actions.push(build_send_action(placement, partition..partition + 1, command));
        });
        if queue.begin_timer() {
            self.actions.push(StageAction::StartSplitTimer(scan));
        }
        if !self.bounds.is_summary_missing(scan) && queue.begin_listing() {
            let predicates = self.bounds.take_predicates(scan);
            if let Some(predicate) = predicates.for_workers {
                self.send_to_stage(self.scan_stages[scan], StageCommand::RestrictScan { scan, predicate });
            }
            self.actions.push(StageAction::ListSplits(scan, predicates.for_listing));
        }
        self.detect_end_of_reading();
    }

    fn detect_end_of_reading(&mut self) {
        let mut scans = self.scans.iter().zip(&self.scan_stages);
        let has_read_cache = |stage: StageId| {
            self.stages[stage].cached_scans.is_empty()
                || self.stages[stage].unfinished_count < self.plan.stages[stage].width
        };
        let has_read_input = match self.plan.has_tasks() {
            true => self.compute_pending_fraction() == 0.0,
            false => scans.all(|(queue, &stage)| {
                queue.is_exhausted() && has_read_cache(stage) || self.is_dropped(stage)
            }),
        };
        if has_read_input && std::mem::take(&mut self.is_reading) {
            self.send_to_all(StageCommand::FinishReading);
            self.place_merge();
        }
    }

    /// Returns the fraction of the ranges that tasks have yet to claim.
    fn compute_pending_fraction(&self) -> f64 {
        self.claims.compute_pending_fraction(|stage| {
            !self.is_dropped(stage) && self.stages[stage].unfinished_count > 0
        })
    }

    /// Starts the merge stages, unless there are none or they have started.
    fn place_merge(&mut self) {
        if !self.plan.has_tasks() || self.merge_placement.is_some() {
            return;
        }
        let mut order = Vec::from_iter(0..self.weights.len() as u32);
        order.sort_by_cached_key(|&partition| Reverse(self.claims.count_claimed_buckets(partition)));
        let caching_workers = Vec::from_iter(
            order.iter().filter_map(|&partition| self.caching_workers.get(partition as usize).copied()),
        );
        self.send_to_all(StageCommand::PlaceMerge(order.clone()));
        self.merge_placement = Some(MergePlacement { positions: invert_order(&order), order });
        let plan = self.plan.clone();
        let scans = Vec::from_iter(
            plan.iterate_step_stages(Step::Merge).flat_map(|stage| self.stages[stage].scans.clone()),
        );
        for &scan in &scans {
            let width = plan.stages[self.scan_stages[scan]].width as usize;
            self.scans[scan] = SplitQueue::new(width, &caching_workers, self.reassignments.clone())
                .with_memory(&self.split_memory);
        }
        self.roots.release_merge();
        self.start_roots();
        scans.into_iter().for_each(|scan| self.assign_splits(scan));
    }

    fn find_placement(&self, stage: StageId) -> Option<&MergePlacement> {
        self.merge_placement.as_ref().filter(|_| self.plan.get_step(stage) == Some(Step::Merge))
    }

    /// Returns the number in `stage` of the execution's `partition`.
    fn get_stage_partition(&self, stage: StageId, partition: u32) -> u32 {
        self.find_placement(stage).map_or(partition, |placement| placement.positions[partition as usize])
    }

    fn send_to_all(&mut self, command: StageCommand) {
        self.actions.push(build_send_action(None, 0..self.weights.len() as u32, command));
    }

    fn send_to_stage(&mut self, stage: StageId, command: StageCommand) {
        self.actions.push(build_send_action(
            self.find_placement(stage),
            0..self.plan.stages[stage].width,
            command,
        ));
    }

    fn start_roots(&mut self) {
        while let Some(stage) = self.roots.take_next() {
            self.start_stage(stage);
        }
    }

    fn start_stage(&mut self, stage: StageId) {
        self.stages[stage].is_started = true;
        let partitions =
            list_execution_partitions(self.find_placement(stage), 0..self.plan.stages[stage].width);
        self.recorder.record_start(stage, partitions, self.now);
        self.send_to_stage(stage, StageCommand::Start(stage));
        for scan in self.stages[stage].scans.clone() {
            self.assign_splits(scan);
        }
        if let Some(producer) = find_first_producer(&self.plan.stages[stage].root)
            && let first_producer @ Some(_) = find_first_producer(&self.plan.stages[producer].root)
        {
            self.stages[producer].deferred_producer = first_producer;
            self.start_stage(producer);
        }
    }

    /// Starts `stage`, or the producer that it has deferred, if every exchange after it in its chain is drained.
    fn start_if_drained(&mut self, mut stage: StageId) {
        while let Some(producer) = self.stages[stage].deferred_producer {
            stage = producer;
        }
        let get_early_consumer = |&stage: &StageId| match self.plan.stages[stage].output {
            Output::Exchange { consumer, .. } if self.stages[consumer].deferred_producer == Some(stage) => {
                Some(consumer)
            }
            _ => None,
        };
        let is_drained = |state: &StageState| {
            state.reached_count == state.inputs.len() && state.closed_count < state.inputs.len()
        };
        if !self.stages[stage].is_started
            && std::iter::successors(Some(stage), get_early_consumer)
                .all(|stage| is_drained(&self.stages[stage]))
        {
            self.start_stage(stage);
        }
    }

    fn advance_input(&mut self, producer: StageId, partition: u32, new_state: InputState) {
        let is_dropped = self.is_dropped(producer);
        let state = &mut self.stages[producer];
        let input = &mut state.inputs[partition as usize];
        if new_state <= *input || is_dropped {
            return;
        }
        state.reached_count += usize::from(*input == InputState::Unreached);
        state.closed_count += usize::from(new_state == InputState::Closed);
        *input = new_state;
        if state.closed_count == state.inputs.len() {
            if state.is_started && state.unfinished_count > 0 {
                self.send_to_stage(producer, StageCommand::CloseOutput(producer));
            }
        } else {
            self.start_if_drained(producer);
        }
    }

    fn add_sample(&mut self, stage: StageId, row_count: u64, keys: Vec<Bytes>) {
        let state = &mut self.stages[stage];
        let weight = row_count as f64 / keys.len() as f64;
        state.samples.extend(keys.into_iter().map(|key| (key, weight)));
        state.sampled_count += 1;
        if state.sampled_count == self.plan.stages[stage].width {
            let (samples, destination_count) =
                (std::mem::take(&mut state.samples), state.inputs.len() as u32);
            let destinations = list_execution_partitions(self.find_placement(stage), 0..destination_count);
            let weights =
                Vec::from_iter(destinations.into_iter().map(|partition| self.weights[partition as usize]));
            let boundaries = compute_boundaries(samples, &weights);
            self.send_to_stage(stage, StageCommand::SetBoundaries { stage, boundaries });
        }
    }

    fn finish_partition(
        &mut self,
        stage: StageId,
        partition: u32,
        row_counts: &[u64],
        nodes: &[NodeMetrics],
    ) {
        for producer in self.stages[stage].producers.clone() {
            self.advance_input(producer, partition, InputState::Closed);
        }
        let state = &mut self.stages[stage];
        state.metrics.resize(nodes.len().max(state.metrics.len()), NodeMetrics::default());
        state.metrics.iter_mut().zip(nodes).for_each(|(total, node)| total.merge(node));
        state.sent_row_counts.iter_mut().zip(row_counts).for_each(|(total, count)| *total += count);
        state.unfinished_count -= 1;
        self.claims.commit_task(stage, partition);
        if state.unfinished_count > 0 {
            return;
        }
        self.claims.finish_stage(stage);
        if self.plan.stages[stage].reports_hot_keys() {
            let command = StageCommand::SetHotKeys {
                stage,
                hashes: Vec::from_iter(std::mem::take(&mut state.hot_hashes)),
            };
            self.send_to_stage(stage, command);
        }
        let state = &self.stages[stage];
        for ((destination, input), &row_count) in (0..).zip(&state.inputs).zip(&state.sent_row_counts) {
            if *input == InputState::Open {
                let command = StageCommand::CompleteInput { producer: stage, row_count };
                self.actions.push(build_send_action(
                    self.find_placement(stage),
                    destination..destination + 1,
                    command,
                ));
            }
        }
        if matches!(self.plan.stages[stage].output, Output::Result | Output::Cache(_)) {
            self.finished_results.push(stage);
        }
        self.roots.remove_stage(stage);
        self.start_roots();
    }
}

/// `partitions` are those of a stage with `placement`.
fn list_execution_partitions(placement: Option<&MergePlacement>, partitions: Range<u32>) -> Vec<u32> {
    partitions
        .map(|partition| placement.map_or(partition, |placement| placement.order[partition as usize]))
        .collect()
}

fn build_send_action(
    placement: Option<&MergePlacement>,
    partitions: Range<u32>,
    command: StageCommand,
) -> StageAction {
    StageAction::Send(list_execution_partitions(placement, partitions), command)
}

/// Returns the stage whose exchange `node` drains before it does anything else. A limit may skip its input.
fn find_first_producer(node: &Node) -> Option<StageId> {
    match node.kind {
        NodeKind::Receive(producer) => Some(producer),
        NodeKind::Limit { .. } => None,
        _ => find_first_producer(node.get_inputs().first()?),
    }
}

/// Returns the keys that divide the sampled rows into one range for each of `weights`, in proportion to it.
fn compute_boundaries(mut samples: Vec<(Bytes, f64)>, weights: &[Weight]) -> Vec<Bytes> {
    samples.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    let (range_count, total_weight) = (weights.len(), weights.iter().copied().map(f64::from).sum::<f64>());
    let rows_per_weight = samples.iter().map(|(_, row_count)| row_count).sum::<f64>() / total_weight;
    let (mut boundaries, mut range_row_count) = (Vec::new(), 0.0);
    for (key, row_count) in &samples {
        range_row_count += row_count;
        while let Some(&weight) = weights.get(boundaries.len())
            && range_row_count > rows_per_weight * f64::from(weight)
        {
            range_row_count -= rows_per_weight * f64::from(weight);
            boundaries.push(key.clone());
        }
    }
    boundaries.resize(range_count - 1, samples.pop().map(|(key, _)| key).unwrap_or_default());
    boundaries
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn boundaries_divide_the_rows_and_not_the_samples() {
        let samples = (0..100).rev().map(|key| (Bytes::from(vec![key]), if key < 50 { 3.0 } else { 1.0 }));
        assert_eq!(compute_boundaries(samples.clone().collect(), &[16; 4]), [&[16][..], &[33], &[50]]);
        assert_eq!(compute_boundaries(samples.collect(), &[12, 4]), [&[50][..]]);
        assert_eq!(compute_boundaries(vec![("a".into(), 5.0)], &[1; 3]), ["a", "a"]);
        assert_eq!(compute_boundaries(Vec::new(), &[1; 3]), ["", ""]);
    }
}
