//! Answers one execution's claims for ranges of buckets, and proves by row counts that it has read each stored row of its
//! cached inputs exactly once.

use std::collections::BTreeMap;
use std::sync::Arc;

use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::cache::claims::{LoopReport, RangeAssignment, RangeClaim};
use plimsoll_protocol::cache::piece::{BucketSet, SegmentId};
use plimsoll_protocol::cache::plan::{CacheRead, CachedInputId, CachedRows};
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::partition_map::RoutingTable;
use plimsoll_protocol::plan::{QueryPlan, ScanId, StageId};
use plimsoll_protocol::steps::Step;
use plimsoll_protocol::{Error, error};

use super::assignment::{AssignmentTable, CommittedTask, Coverage, TaskId};

/// Why the execution must not complete.
pub struct Defect {
    pub error: Error,
    pub corrupted_segments: Vec<SegmentId>,
}

struct StageClaims {
    table: AssignmentTable,
    /// The reads of each loop.
    loops: Vec<Vec<CacheRead>>,
    /// By partition.
    tasks: Vec<TaskId>,
}

/// The stored rows of one cached input that its ordinary and its hot read have passed.
#[derive(Clone, Default)]
struct InputCount {
    unfinished_read_count: usize,
    row_count: u64,
}

/// The stored rows that each finished read of an input step has passed.
pub type InputRowCounts = Vec<(CachedInputId, u64)>;

/// What the workers of an execution retain from an earlier one.
pub struct InheritedClaims {
    /// By partition.
    pub tasks: Vec<Vec<(StageId, CommittedTask)>>,
    pub input_row_counts: InputRowCounts,
}

pub struct RangeClaims {
    pub input_row_counts: InputRowCounts,
    plan: Arc<QueryPlan>,
    stages: BTreeMap<StageId, StageClaims>,
    /// The stage and index of each loop.
    loops: BTreeMap<ScanId, (StageId, usize)>,
    /// By cached input.
    counts: Vec<InputCount>,
    defect: Option<Defect>,
}

impl RangeClaims {
    pub fn new(plan: Arc<QueryPlan>, routing: &RoutingTable) -> Self {
        let (mut stages, mut loop_indexes) = (BTreeMap::new(), BTreeMap::new());
        let (mut counts, mut first_replicas) = (vec![InputCount::default(); plan.cached_inputs.len()], None);
        for (stage_id, stage) in StageId::iterate_ids().zip(&plan.stages) {
            let loops = stage.root.list_loops();
            if loops.is_empty() {
                continue;
            }
            loop_indexes
                .extend(loops.iter().enumerate().map(|(index, reads)| (reads[0].scan, (stage_id, index))));
            loops.iter().flatten().for_each(|read| counts[read.input].unfinished_read_count += 1);
            let first_replicas =
                first_replicas.get_or_insert_with(|| Arc::<[BucketSet]>::from(routing.list_bucket_sets()));
            let mut table = AssignmentTable::new(loops.len(), first_replicas.clone());
            let tasks = (0..stage.width).map(|partition| table.open_task(partition)).collect();
            stages.insert(stage_id, StageClaims { table, loops, tasks });
        }
        Self { plan, stages, loops: loop_indexes, counts, input_row_counts: Vec::new(), defect: None }
    }

    pub fn inherit_claims(&mut self, inherited: InheritedClaims) {
        for (tasks, partition) in inherited.tasks.into_iter().zip(0..) {
            for (stage, task) in tasks {
                self.stages
                    .get_mut(&stage)
                    .expect("the plan has the same stages")
                    .table
                    .import_task(partition, task);
            }
        }
        inherited.input_row_counts.iter().for_each(|&(input, count)| self.add_read_rows(input, count));
        self.input_row_counts = inherited.input_row_counts;
    }

    /// Returns the tasks of `partition` in `stages`, unless one is not committed.
    pub fn export_tasks(
        &self,
        stages: impl Iterator<Item = StageId>,
        partition: u32,
    ) -> Option<Vec<(StageId, CommittedTask)>> {
        let mut tasks = Vec::new();
        for (stage, claims) in stages.filter_map(|stage| Some((stage, self.stages.get(&stage)?))) {
            tasks.extend(claims.table.export_tasks(partition)?.into_iter().map(|task| (stage, task)));
        }
        Some(tasks)
    }

    pub fn stop_assignments(&mut self) {
        self.stages.values_mut().for_each(|claims| claims.table.is_stopped = true);
    }

    pub fn is_readable_without(&self, partition: u32) -> bool {
        self.stages.values().all(|claims| claims.table.is_readable_without(partition))
    }

    /// Returns the table of the loop `scan`, the task of `partition` in it, and the loop's index.
    fn find_task(&mut self, scan: ScanId, partition: u32) -> Option<(&mut AssignmentTable, TaskId, usize)> {
        let (stage, loop_index) = self.loops.get(&scan)?;
        let StageClaims { table, tasks, .. } = self.stages.get_mut(stage)?;
        Some((table, *tasks.get(partition as usize)?, *loop_index))
    }

    pub fn handle_claim(&mut self, partition: u32, claim: &RangeClaim) -> RangeAssignment {
        let mut buckets = None;
        if let Some((table, task, loop_index)) = self.find_task(claim.scan, partition) {
            buckets = table.claim_range(task, loop_index, claim);
            if claim.readable_buckets.is_some() && table.has_unreadable_bucket(loop_index) {
                self.record_missing_buckets();
            }
        }
        RangeAssignment { scan: claim.scan, buckets }
    }

    pub fn record_report(&mut self, partition: u32, report: LoopReport) {
        if let Some((table, task, loop_index)) = self.find_task(report.scan, partition) {
            table.record_report(task, loop_index, report);
        }
    }

    /// Commits the task of a partition that has finished `stage`.
    pub fn commit_task(&mut self, stage: StageId, partition: u32) {
        if let Some(StageClaims { table, tasks, .. }) = self.stages.get_mut(&stage)
            && let Err(rejection) = table.commit_task(tasks[partition as usize])
        {
            let error = error!(
                Internal,
                "the task of partition {partition} in stage {stage} was rejected: {rejection:?}"
            );
            self.defect.get_or_insert(Defect { error, corrupted_segments: Vec::new() });
        }
    }

    /// Checks the buckets and row counts of a stage whose tasks have all ended.
    pub fn finish_stage(&mut self, stage: StageId) {
        let Some(StageClaims { table, loops, .. }) = self.stages.get(&stage) else { return };
        let coverages = Vec::from_iter((0..loops.len()).map(|index| table.check_coverage(index)));
        for (reads, coverage) in loops.clone().into_iter().zip(coverages) {
            match coverage {
                Coverage::Complete(row_counts) => {
                    let counts =
                        reads.iter().zip(row_counts).filter_map(|(read, count)| Some((read.input, count?)));
                    for (input, count) in counts {
                        self.add_read_rows(input, count);
                        let is_input = self.plan.get_step(stage) == Some(Step::Input);
                        self.input_row_counts.extend(is_input.then_some((input, count)));
                    }
                }
                Coverage::Truncated => {}
                Coverage::Incomplete => self.record_missing_buckets(),
            }
        }
    }

    /// Returns each loop over ordinary rows, with its stage and its index there.
    fn iterate_ordinary_loops(&self) -> impl Iterator<Item = (StageId, &StageClaims, usize)> {
        let loops = self.loops.values().map(|&(stage, index)| (stage, &self.stages[&stage], index));
        loops.filter(|(_, claims, index)| claims.loops[*index][0].rows == CachedRows::Ordinary)
    }

    /// Returns the largest fraction of a loop's ordinary rows that is pending, in the stages that are `is_live`.
    pub fn compute_pending_fraction(&self, is_live: impl Fn(StageId) -> bool) -> f64 {
        let loops = self.iterate_ordinary_loops().filter(|(stage, ..)| is_live(*stage));
        let pending_count = loops.map(|(_, claims, index)| claims.table.get_pending_count(index)).max();
        pending_count.unwrap_or(0) as f64 / BUCKET_COUNT as f64
    }

    /// Returns the buckets of ordinary rows that `partition` has claimed, which measures its speed in this execution.
    pub fn count_claimed_buckets(&self, partition: u32) -> usize {
        let count_buckets = |(_, claims, index): (_, &StageClaims, _)| {
            claims.table.get_assigned_count(claims.tasks[partition as usize], index)
        };
        self.iterate_ordinary_loops().map(count_buckets).sum()
    }

    pub fn take_defect(&mut self) -> Option<Defect> {
        self.defect.take()
    }

    fn add_read_rows(&mut self, input: CachedInputId, row_count: u64) {
        let (count, segments) = (&mut self.counts[input], &self.plan.cached_inputs[input].coverage.segments);
        count.unfinished_read_count -= 1;
        count.row_count += row_count;
        if count.unfinished_read_count == 0
            && count.row_count != segments.iter().map(|read| read.row_count).sum::<u64>()
        {
            let error = error!(DataCorrupted, "the partition cache has a wrong number of rows");
            self.defect = Some(Defect {
                error: error.with_failure(Resource::Cache, Cause::Corrupted),
                corrupted_segments: segments.iter().map(|read| read.segment).collect(),
            });
        }
    }

    fn record_missing_buckets(&mut self) {
        let error = error!(Io, "partition cache: no worker has all pieces of some bucket");
        let error = error.with_failure(Resource::Cache, Cause::Changed);
        self.defect.get_or_insert(Defect { error, corrupted_segments: Vec::new() });
    }
}
