//! Lets an execution with [tasks](plimsoll_protocol::steps) lose only a faulty worker's share.
//!
//! ```text
//! running ── fault ─▶ fencing ── the other tasks have committed ─▶ checkpoint ── slots ─▶ a new execution of the same plan
//! ```
//!
//! While it is *fencing*, an execution ignores its faulty workers, assigns no ranges and completes no member. The other
//! workers then retain their input spools and committed outputs. The new execution runs on those workers, reads the ranges
//! that none of them has read, and repeats the merge. If they cannot read all those ranges, the queries restart whole.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::control::{ConnectionId, CoordinatorMessage, LEASE_DURATION};
use plimsoll_protocol::execution::{ExecutionId, WorkerId};
use plimsoll_protocol::failure::Resource;
use plimsoll_protocol::plan::StageId;
use plimsoll_protocol::sharing::MemberSet;

use super::Scheduler;
use super::assignment::CommittedTask;
use super::cache_reads::{InheritedClaims, InputRowCounts};
use super::execution::{Execution, Unit};
use super::placement::Candidates;
use super::plan::Plan;
use super::query::Query;
use super::retry::{Interruption, Symptom};

/// A task that has not committed by then is fenced too.
const COMMIT_TIMEOUT: Duration = LEASE_DURATION;
/// The most workers that share the repetition of one worker's task.
const MAX_REPEATING_WORKER_COUNT: usize = 8;

/// What the workers of an ended execution retain.
pub struct Checkpoint {
    pub execution_id: ExecutionId,
    plan: Arc<Plan>,
    tasks: BTreeMap<ConnectionId, Vec<(StageId, CommittedTask)>>,
    input_row_counts: InputRowCounts,
}

impl Checkpoint {
    /// Returns those of `candidates` that have retained their outputs, and the plan for them. Returns `None` unless they
    /// have read, or can read, every bucket.
    pub fn place_on(&self, candidates: &Candidates) -> Option<(Vec<ConnectionId>, Arc<Plan>)> {
        let workers = self.tasks.iter().filter(|(connection, _)| candidates.contains_all(&[**connection]));
        let connections = Vec::from_iter(workers.clone().map(|(connection, _)| *connection));
        let tasks = workers.flat_map(|(_, tasks)| tasks);
        let is_covered = |stage: StageId| {
            CommittedTask::cover_all_buckets(
                tasks.clone().filter(|(other, _)| *other == stage).map(|(_, task)| task),
            )
        };
        let stages = BTreeSet::from_iter(tasks.clone().map(|(stage, _)| *stage));
        (!stages.is_empty() && stages.into_iter().all(is_covered))
            .then(|| Arc::new(self.plan.limit_width(connections.len() as u32)))
            .map(|plan| (connections, plan))
    }

    /// `connections` is by partition of the new execution.
    pub fn build_claims(&self, connections: &[ConnectionId]) -> InheritedClaims {
        InheritedClaims {
            tasks: connections.iter().map(|connection| self.tasks[connection].clone()).collect(),
            input_row_counts: self.input_row_counts.clone(),
        }
    }
}

/// Returns the worker whose outputs `interruption` has made unusable.
fn find_faulty_worker(interruption: &Interruption) -> Option<WorkerId> {
    match interruption.symptom {
        Symptom::Storage { resource: Resource::SpillDisk, reporter_id, .. } => reporter_id,
        _ => interruption.unreachable_worker_id,
    }
}

impl Execution {
    pub fn is_fencing(&self) -> bool {
        self.run.as_ref().is_some_and(|run| run.fencing_start_time.is_some())
    }

    /// Whether other workers could repeat the task of `connection` in less than `duration`.
    pub fn may_repeat_task(&self, connection: ConnectionId, duration: Duration, now: Duration) -> bool {
        let (Some(run), Some(&partition)) = (&self.run, self.partitions.get(&connection)) else {
            return false;
        };
        let worker_count = (self.connections.len() - 1).clamp(1, MAX_REPEATING_WORKER_COUNT);
        run.driver.is_resumable()
            && duration >= run.compute_work_at_risk(duration, now) / worker_count as u32
            && run.driver.claims.is_readable_without(partition)
    }
}

impl Scheduler {
    /// Makes the execution fence its faulty worker, if it can keep its other outputs after `interruption` of `selection`.
    pub(super) fn begin_fencing(
        &mut self,
        execution_id: ExecutionId,
        selection: MemberSet,
        interruption: &Interruption,
    ) {
        let faulty = find_faulty_worker(interruption).and_then(|id| self.membership.find_connection(id));
        let execution = self.workload.get_execution_mut(execution_id);
        let Some(run) = execution.run.as_mut().filter(|run| run.driver.is_resumable()) else { return };
        if !interruption.symptom.keeps_outputs() || !execution.unit.select_members(!selection).is_empty() {
            return;
        }
        execution.partitions.retain(|connection, _| Some(*connection) != faulty);
        if run.fencing_start_time.is_none() {
            (run.fencing_start_time, run.link_failure, run.storage_failure) =
                (Some(interruption.noticed_at), None, None);
            run.driver.stop_tasks();
        }
        self.drive_stages(execution_id, interruption.noticed_at, |_| {});
        self.is_placement_stale = true;
    }

    /// Replaces each fencing execution whose usable workers have committed their tasks.
    pub(super) fn resume_executions(&mut self, now: Duration) {
        for execution_id in self.workload.find_executions(Execution::is_fencing) {
            let Some(unit) = self.build_resumed_unit(&self.workload.executions[&execution_id], now) else {
                continue;
            };
            let execution = self.workload.get_execution_mut(execution_id);
            execution.is_retained = true;
            let retention = execution.build_broadcast(CoordinatorMessage::Retain(execution_id));
            self.workload.effects.push(retention);
            self.place_unit(unit, now);
        }
    }

    /// Returns `None` while the execution waits for a commit, or for its queries' delay before a retry.
    fn build_resumed_unit(&self, execution: &Execution, now: Duration) -> Option<Unit> {
        let (run, unit) = (execution.run.as_ref()?, &execution.unit);
        let members = Vec::from_iter(self.workload.iterate_members(unit));
        let usable_count = self.placer.get_usable().connections.len();
        if members
            .iter()
            .flat_map(|query| &query.restart)
            .any(|restart| restart.is_delayed(usable_count, now))
        {
            return None;
        }
        let candidates =
            Vec::from_iter(members.iter().map(|query| self.list_candidates(query.get_requirements())));
        let may_share = |query: &&Query| !unit.is_shared() || query.get_requirements().max_member_count > 1;
        let usable = execution.partitions.iter().filter(|(connection, _)| {
            members.iter().all(may_share) && candidates.iter().all(|list| list.contains_all(&[**connection]))
        });
        if usable.clone().any(|(_, &partition)| !run.driver.has_committed(partition))
            && now < run.fencing_start_time? + COMMIT_TIMEOUT
        {
            return None;
        }
        let tasks = usable
            .filter_map(|(&connection, &partition)| Some((connection, run.driver.export_tasks(partition)?)));
        let checkpoint = Checkpoint {
            execution_id: execution.id,
            plan: unit.plan.clone(),
            tasks: tasks.collect(),
            input_row_counts: run.driver.claims.input_row_counts.clone(),
        };
        let mut unit = Unit { checkpoint: Some(Arc::new(checkpoint)), ..unit.clone() };
        unit.merging.is_excluded = true;
        Some(unit)
    }
}
