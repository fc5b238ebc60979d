//! Answers one execution's claims for ranges of buckets, and proves by row counts that it has read each stored row of its
//! cached inputs exactly once.

use std::collections::BTreeMap;
use std::sync::Arc;

use plimsoll_protocol::cache::claims::{LoopReport, RangeAssignment, RangeClaim};
use plimsoll_protocol::cache::piece::{BucketSet, SegmentId};
use plimsoll_protocol::cache::plan::{CacheRead, CachedInputId};
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::partition_map::RoutingTable;
use plimsoll_protocol::plan::{QueryPlan, ScanId, StageId};
use plimsoll_protocol::{Error, error};

use super::assignment::{AssignmentTable, Coverage, TaskId};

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

pub struct RangeClaims {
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
        Self { plan, stages, loops: loop_indexes, counts, defect: None }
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
        let Some(StageClaims { table, loops, .. }) = self.stages.remove(&stage) else { return };
        for (loop_index, reads) in loops.into_iter().enumerate() {
            match table.check_coverage(loop_index) {
                Coverage::Complete(row_counts) => {
                    let counts =
                        reads.iter().zip(row_counts).filter_map(|(read, count)| Some((read.input, count?)));
                    counts.for_each(|(input, count)| self.add_read_rows(input, count))
                }
                Coverage::Truncated => {}
                Coverage::Incomplete => self.record_missing_buckets(),
            }
        }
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
