//! The coordinator's decisions: membership, admission, stage driving and retry. It does no I/O.
//!
//! The caller passes in messages and the time, and calls [`Scheduler::handle_tick`] once a tick. After each event it calls
//! [`Scheduler::take_effects`], and carries those out in order. Times are durations since the Unix epoch, and never decrease.
//!
//! ```text
//! query:      Planning ─▶ Queued ─▶ Assigned ─▶ end
//!                 ▲                     │
//!                 └─ Blocked ◀── retry ─┘
//! execution:                  requesting ─▶ running ─▶ released
//! ```
//!
//! An event only updates the parts below, each of which owns its state. [`recovery`] turns faults into interruptions, and
//! [`reconciliation`] then moves on whatever can move.
//!
//! | Part | Owns | Decides |
//! |---|---|---|
//! | [`Membership`] | What workers have reported | |
//! | [`WorkerHealth`] | Faults by resource | Which workers are reliable |
//! | [`Placer`] | The usable workers | Where an execution runs |
//! | [`Admission`] | The fair queue | When a query asks for slots |
//! | [`Merger`] | | Which queries run together |
//! | [`fills`] | | When the partition cache is filled, and who waits for that |
//! | [`checkpoints`] | | Which outputs of an interrupted execution are kept |
//! | [`retry`] | Each query's history | Whether, when and where it runs again |
//! | [`Workload`] | Queries and executions | |
//!
//! Only the messages of an execution that has members count, and only from the connections on which it was requested.

mod admission;
mod affinity;
mod assignment;
mod blame;
mod buckets;
mod cache_reads;
mod checkpoints;
mod connectivity;
mod execution;
mod faults;
mod fills;
mod health;
mod heartbeat;
mod membership;
mod merging;
mod placement;
mod plan;
mod priority;
mod progress;
mod query;
mod queue;
mod reconciliation;
mod recovery;
mod retry;
mod roots;
mod scan_bounds;
mod speed;
mod split_memory;
mod splits;
mod stages;
mod straggler;
mod timeline;
mod workload;

use std::sync::Arc;
use std::time::Duration;

use admission::Admission;
pub use buckets::{CachingWorker, Ownership};
pub use execution::UnitId;
pub use fills::CacheAccess;
use health::WorkerHealth;
use membership::Membership;
pub use membership::{WorkerInfo, WorkerState};
use merging::Merger;
pub use merging::{GroupId, MergeChoice, MergeRequest, SharingMode};
use placement::{Placer, Requirements};
pub use plan::{CacheUsage, Plan, limit_plan_width};
use plimsoll_protocol::cache::claims::RangeClaim;
use plimsoll_protocol::cache::piece::SegmentId;
use plimsoll_protocol::clock::ClusterClock;
use plimsoll_protocol::control::{ClusterShape, ConnectionId, CoordinatorMessage, WorkerMessage};
use plimsoll_protocol::execution::{AttemptId, ExecutionId, ExecutionMetrics, QueryId, StageEvent};
use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::plan::{ScanId, StageId};
use plimsoll_protocol::result::ResultTarget;
use plimsoll_protocol::scan::Split;
use plimsoll_protocol::{Error, ErrorKind, Result, error};
pub use plimsoll_store::QueryStatistics;
use plimsoll_store::StageSpan;
pub use query::{Completion, Submission};
use query::{Phase, Query};
pub use queue::QueueLimits;
pub use split_memory::{SPLIT_BATCH_BYTES, measure_split};
pub use splits::{SPLIT_BATCH_LENGTH, SPLIT_TIMER_INTERVAL};
use stages::StageDriver;
pub use timeline::TimelineEvent;
use workload::Workload;

/// [`Scheduler::abort_waiting_queries`] spares a younger query, since the outage may have ended before it was submitted.
const MIN_ABORTED_AGE: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub enum Effect {
    Send(Vec<ConnectionId>, CoordinatorMessage),
    Close(ConnectionId),
    Direct(UnitId, Directive),
    Record(QueryId, TimelineEvent),
    /// Deletes them from the partition cache.
    DropSegments(Vec<SegmentId>),
}

/// Work that the scheduler needs done for one query or group.
#[derive(Debug)]
pub enum Directive {
    /// Plan the query, and call [`Scheduler::submit_plan`] or [`Scheduler::fail_planning`]. The tables must be the same as
    /// in its previous plan, unless `snapshot_index` has risen.
    Plan { shape: ClusterShape, snapshot_index: u32 },
    /// The answer to the last [`Directive::Plan`] is no longer needed.
    CancelPlanning,
    /// Choose the queries that run together next, and call [`Scheduler::submit_merge`].
    Merge(MergeRequest),
    /// List the scan's next splits, and call [`Scheduler::add_splits`]. Each execution lists from the start.
    ListSplits(ExecutionId, ScanId, Option<Expr>),
    /// Call [`Scheduler::handle_split_timer`] after [`SPLIT_TIMER_INTERVAL`].
    StartSplitTimer(ExecutionId, ScanId),
    /// The scheduler has released and forgotten the query.
    End(Result<Completion>, QueryStatistics),
    /// The group has no members left.
    Dissolve,
}

pub struct Scheduler {
    membership: Membership,
    pub(crate) buckets: buckets::BucketTracker,
    health: WorkerHealth,
    connectivity: connectivity::ConnectivityCheck,
    placer: Placer,
    admission: Admission,
    merger: Merger,
    workload: Workload,
    split_reassignments: affinity::SplitReassignments,
    split_memory: split_memory::SplitMemory,
    clock: ClusterClock,
    /// Whether the candidates, requirements or precedence of a waiting query may have changed since the last reconciliation.
    is_placement_stale: bool,
    /// When a query that a fault had interrupted last completed.
    last_recovery_time: Duration,
    /// An idle coordinator sends heartbeats only at every second tick.
    has_skipped_heartbeat: bool,
}

impl Scheduler {
    pub fn new(limits: QueueLimits) -> Self {
        Self {
            membership: Membership::default(),
            buckets: Default::default(),
            health: WorkerHealth::default(),
            connectivity: Default::default(),
            placer: Placer::default(),
            admission: Admission::new(limits),
            merger: Merger::default(),
            workload: Workload::default(),
            split_reassignments: Default::default(),
            split_memory: Default::default(),
            clock: ClusterClock::default(),
            is_placement_stale: false,
            last_recovery_time: Duration::ZERO,
            has_skipped_heartbeat: false,
        }
    }

    /// Limits the unassigned splits of all scans to about `max_bytes`.
    pub fn with_split_memory(self, max_bytes: usize) -> Self {
        Self { split_memory: split_memory::SplitMemory::new(max_bytes), ..self }
    }

    pub fn take_effects(&mut self, now: Duration) -> Vec<Effect> {
        if self.workload.has_changed || self.is_placement_stale {
            self.reconcile_workload(now);
        }
        std::mem::take(&mut self.workload.effects)
    }

    pub fn list_workers(&self) -> Vec<WorkerInfo> {
        let mut workers =
            self.membership.list_workers(&self.health.list_reliable(&self.membership, None, |_| true));
        let bucket_counts = self.buckets.map.count_buckets();
        for worker in workers.iter_mut().filter(|worker| worker.state != WorkerState::Lost) {
            worker.bucket_count = bucket_counts.get(&worker.node_id).map_or(0, |&count| count as u64);
        }
        workers
    }

    /// Returns the shape that a new query would be planned for. If no worker is usable, it returns `None` while a query that
    /// has waited for `wait_duration` would go on waiting.
    pub fn get_shape(&self, wait_duration: Duration) -> Result<Option<ClusterShape>> {
        match self.placer.get_usable().shape {
            None if self.has_worker_wait_expired(&Requirements::default(), wait_duration) => {
                Err(recovery::build_no_worker_error())
            }
            shape => Ok(shape),
        }
    }

    pub fn get_statistics(&self, query_id: QueryId, now: Duration) -> Option<QueryStatistics> {
        let query = self.workload.queries.get(&query_id)?;
        let phase = if let Phase::Queued(_) = query.phase {
            Phase::Queued(self.admission.get_wait(query))
        } else {
            query.phase
        };
        let mut statistics = QueryStatistics {
            wait_reason: self.workload.describe_phase(phase),
            ..query.build_statistics(now)
        };
        if let Some((run, member_index)) = self.workload.find_run(query) {
            run.add_share(&mut statistics);
            statistics.progress = run.driver.get_progress(member_index);
        }
        Some(statistics)
    }

    /// Returns why a running query uses no CPU, if other queries are the cause.
    pub fn describe_execution_wait(&self, query_id: QueryId, now: Duration) -> Option<String> {
        let (run, _) = self.workload.find_run(self.workload.queries.get(&query_id)?)?;
        run.describe_wait(now).map(String::from)
    }

    /// Returns the started stages of a running query, with times since the start of its execution.
    pub fn list_stages(&self, query_id: QueryId) -> Option<Vec<StageSpan>> {
        let (run, member_index) = self.workload.find_run(self.workload.queries.get(&query_id)?)?;
        Some(run.list_stages(member_index))
    }

    /// Returns where the last `stage` of a running query saves its parts.
    pub fn find_result_attempt(
        &self,
        execution_id: ExecutionId,
        stage: StageId,
    ) -> Option<(ResultTarget, AttemptId)> {
        let execution = self.workload.executions.get(&execution_id)?;
        let query_id =
            *execution.unit.select_members(execution.run.as_ref()?.driver.get_members(stage)).first()?;
        let query = &self.workload.queries[&query_id];
        Some((query.submission.result.target, AttemptId { query_id, attempt: query.start_count }))
    }

    pub fn submit_query(&mut self, query_id: QueryId, submission: Submission, now: Duration) {
        self.workload.add_query(query_id, Query::new(submission, now));
    }

    pub fn has_query(&self, query_id: QueryId) -> bool {
        self.workload.queries.contains_key(&query_id)
    }

    /// Ends a query with `error`, unless it has already ended.
    pub fn abort_query(&mut self, query_id: QueryId, error: Error, now: Duration) {
        self.end_query(query_id, Err(error), now);
    }

    /// Ends each query that is not running with `error`, and if `includes_blocked`, each that runs without computing.
    pub fn abort_waiting_queries(&mut self, error: &Error, includes_blocked: bool, now: Duration) {
        for query_id in self.workload.find_queries(|query| {
            now >= query.submitted_at + MIN_ABORTED_AGE
                && self
                    .workload
                    .find_run(query)
                    .is_none_or(|(run, _)| includes_blocked && !run.is_computing(now))
        }) {
            self.end_query(query_id, Err(error.clone()), now);
        }
    }

    /// Answers [`Directive::Plan`].
    ///
    /// Returns false if the plan is no longer awaited. The query then keeps its previous one.
    pub fn submit_plan(&mut self, query_id: QueryId, plan: Plan, now: Duration) -> bool {
        let shape = plan.shape;
        let query = self.workload.queries.get_mut(&query_id);
        let Some(query) = query.filter(|query| query.phase == Phase::Planning(shape)) else { return false };
        let plan = query.plan.insert(Arc::new(plan)).clone();

        self.merger.record_arrival();
        let phase = match query.priority_state {
            Some(_) => Ok(Phase::Unplaced),
            None => self
                .admission
                .enqueue_query(query_id, query, &plan, shape.worker_count * shape.thread_count)
                .map(|wait| {
                    // A fault has interrupted the query's wait for fills. Its user's limit ends its deadline.
                    if query.restart.is_some() && self.admission.admit_for_merge(query_id, query, now) {
                        query.reset_origin(self.clock.convert_time(query.submitted_at));
                        return Phase::Unplaced;
                    }
                    query.restart = None;
                    Phase::Queued(wait)
                }),
        };
        match phase {
            Ok(phase) => self.workload.set_phase(query_id, phase),
            Err(error) => self.end_query(query_id, Err(error), now),
        }
        true
    }

    /// Answers [`Directive::Merge`]. Returns whether a group was created, which then gets directives like a query.
    pub fn submit_merge(&mut self, request: &MergeRequest, choice: MergeChoice, now: Duration) -> bool {
        self.workload.has_changed = true;
        if let Some(unit) = self.merger.apply_choice(
            &mut self.workload,
            &mut self.admission,
            &self.clock,
            request,
            choice,
            now,
        ) {
            self.place_unit(unit, now);
        }
        self.workload.find_unit(UnitId::Group(request.group_id)).is_some()
    }

    /// Answers [`Directive::ListSplits`]. An empty batch ends the list.
    pub fn add_splits(
        &mut self,
        execution_id: ExecutionId,
        scan: ScanId,
        splits: Result<Vec<Split>>,
        now: Duration,
    ) {
        match splits {
            Ok(splits) => self.drive_stages(execution_id, now, |driver| driver.add_splits(scan, splits)),
            Err(error) => {
                let run =
                    self.workload.executions.get(&execution_id).and_then(|execution| execution.run.as_ref());
                self.handle_failure(
                    execution_id,
                    None,
                    run.map(|run| run.driver.get_scan_stage(scan)),
                    error,
                    now,
                );
            }
        }
    }

    /// Answers [`Directive::StartSplitTimer`].
    pub fn handle_split_timer(&mut self, execution_id: ExecutionId, scan: ScanId, now: Duration) {
        self.drive_stages(execution_id, now, |driver| driver.handle_split_timer(scan));
    }

    pub fn handle_message(&mut self, connection: ConnectionId, message: WorkerMessage, now: Duration) {
        let Some(member) = self.membership.find_member(connection) else { return };
        match message {
            WorkerMessage::Heartbeat { cluster_time, status } => {
                self.clock.observe_time(cluster_time, now);
                self.is_placement_stale |= member.record_status(status) || member.heartbeats.is_silent();
                self.health.delays.record_answer(member.heartbeats.record_answer());
            }
            WorkerMessage::Receiving => {
                self.is_placement_stale |= member.heartbeats.is_silent();
                member.heartbeats.record_progress();
            }
            WorkerMessage::Status(status) => self.is_placement_stale |= member.record_status(status),
            WorkerMessage::Speeds(speeds) => {
                let is_filling = self.workload.queries.values().any(|query| query.cache.is_fill);
                if let Some(outlier) = self.health.record_speeds(member, speeds, is_filling, now) {
                    self.handle_outlier(connection, outlier, now);
                }
            }
            WorkerMessage::Granted(id) => self.set_granted(id, connection, true),
            WorkerMessage::Recalled(id) => {
                self.workload.surrender_slots(id);
                self.set_granted(id, connection, false);
            }
            WorkerMessage::Preempted(id) => self.handle_preemption(id, now),
            WorkerMessage::Event(id, event) => self.handle_event(id, connection, event, now),
            WorkerMessage::ClaimRanges(claims) => self.handle_claims(connection, claims, now),
            WorkerMessage::Metrics(id, metrics) => self.handle_metrics(id, connection, metrics, now),
            WorkerMessage::PeersProbed { probe_id, reached_ids } => {
                self.connectivity.record_answer(connection, probe_id, reached_ids)
            }
            WorkerMessage::Aborting(suspect_id) => self.handle_abort(connection, suspect_id, now),
            WorkerMessage::Cache(_) => {}
        }
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.is_placement_stale = true;
        self.detect_faults(now);
        self.send_heartbeats(now);
        for duplicate in
            self.buckets.advance_tick(self.membership.list_processes(&self.membership.list_connections()))
        {
            let message = CoordinatorMessage::RenewNodeId(duplicate.claim.node_id);
            self.workload.effects.push(Effect::Send(vec![duplicate.connection], message));
        }
        self.admission.advance_tick(&self.workload);
        for execution_id in Vec::from_iter(self.workload.executions.keys().copied()) {
            self.drive_stages(execution_id, now, StageDriver::handle_tick);
        }
        for execution in self.workload.executions.values_mut() {
            execution.unit.merging.expire_request(now);
            execution.detect_stragglers(&self.placer.get_usable().connections, &mut self.workload.effects);
        }
        self.advance_recoveries(now);
        self.expire_fill_waits(now);
    }

    fn send_heartbeats(&mut self, now: Duration) {
        self.has_skipped_heartbeat = self.workload.queries.is_empty() && !self.has_skipped_heartbeat;
        if self.has_skipped_heartbeat {
            return;
        }
        let runs = self.workload.executions.values().filter_map(|execution| execution.run.as_ref());
        let work_duration =
            runs.map(|run| run.compute_work_at_risk(Duration::ZERO, now)).max().unwrap_or_default();
        let heartbeat = CoordinatorMessage::Heartbeat {
            cluster_time: self.clock.convert_time(now),
            silence_timeout: self.health.delays.compute_silence_timeout(work_duration),
        };
        self.workload.effects.push(Effect::Send(self.membership.begin_heartbeat(), heartbeat));
    }

    /// Handles a grant, or a recall. A recall that crosses the execution's start is ignored.
    fn set_granted(&mut self, execution_id: ExecutionId, from: ConnectionId, value: bool) {
        let found = self.workload.find_partition(execution_id, from);
        let Some((execution, partition)) = found.filter(|(execution, _)| execution.run.is_none()) else {
            return;
        };
        execution.set_granted(partition, value);
        self.workload.has_changed |= execution.is_ready();
        if !value {
            self.workload.effects.push(Effect::Send(vec![from], CoordinatorMessage::Yield(execution_id)));
        }
    }

    fn handle_event(
        &mut self,
        execution_id: ExecutionId,
        from: ConnectionId,
        event: StageEvent,
        now: Duration,
    ) {
        let Some((execution, partition)) = self.workload.find_partition(execution_id, from) else { return };
        let has_failed = execution.run.as_ref().is_some_and(|run| run.storage_failure.is_some());
        match event {
            StageEvent::Finished { .. } if has_failed => {}
            StageEvent::Failed { error, stage } => {
                self.handle_failure(execution_id, Some(from), stage, error, now)
            }
            event => self.drive_stages(execution_id, now, |driver| driver.handle_event(partition, event)),
        }
    }

    fn handle_claims(&mut self, from: ConnectionId, claims: Vec<(ExecutionId, RangeClaim)>, now: Duration) {
        let mut assignments = Vec::new();
        for (execution_id, claim) in claims {
            let Some((_, partition)) = self.workload.find_partition(execution_id, from) else { continue };
            self.drive_stages(execution_id, now, |driver| {
                assignments.push((execution_id, driver.handle_claim(partition, &claim)))
            });
        }
        self.workload.effects.push(Effect::Send(vec![from], CoordinatorMessage::AssignRanges(assignments)));
    }

    fn handle_metrics(
        &mut self,
        execution_id: ExecutionId,
        from: ConnectionId,
        metrics: ExecutionMetrics,
        now: Duration,
    ) {
        let Some((execution, partition)) = self.workload.find_partition(execution_id, from) else { return };
        let Some(run) = &mut execution.run else { return };
        run.record_metrics(partition, metrics, now);
        if execution.unit.priority_state.demote_on_overrun(run.cpu_time - run.eviction_cpu_time).is_some() {
            let update = execution.build_priority_update();
            self.workload.effects.push(update);
        }
    }

    /// Applies `update` to the execution's stages, unless it is not running.
    fn drive_stages(
        &mut self,
        execution_id: ExecutionId,
        now: Duration,
        update: impl FnOnce(&mut StageDriver),
    ) {
        let Some(execution) = self.workload.executions.get_mut(&execution_id) else { return };
        let Some(driver) = execution.run.as_mut().map(|run| &mut run.driver) else { return };
        driver.set_time(now);
        let had_work_ahead = driver.has_work_ahead();
        update(driver);
        self.workload.has_changed |= had_work_ahead && !driver.has_work_ahead();
        // Its tasks leave ranges unread, so its results must not be published.
        if execution.is_fencing() {
            self.workload.has_changed = true;
            return execution.apply_stage_actions(&mut self.workload.effects);
        }
        let driver = &mut execution.run.as_mut().expect("the execution is running").driver;
        if let Some(cache_reads::Defect { error, corrupted_segments }) = driver.claims.take_defect() {
            self.workload.effects.push(Effect::DropSegments(corrupted_segments));
            return self.handle_failure(execution_id, None, None, error, now);
        }
        let mut completions = Vec::from_iter(std::iter::from_fn(|| {
            let (member_index, parts) = driver.take_complete_member()?;
            let query_id =
                execution.unit.members[member_index].expect("a member that has left does not complete");
            Some(Completion {
                attempt_id: AttemptId { query_id, attempt: self.workload.queries[&query_id].start_count },
                parts,
                plan: execution.unit.plan.decoded.clone(),
                member_index,
                node_metrics: driver.list_node_metrics(),
            })
        }));
        if completions.is_empty() {
            return execution.apply_stage_actions(&mut self.workload.effects);
        }
        // A pass may store the same rows in more bytes, so a member must run alone before its publication refuses them.
        let oversized = Vec::from_iter(completions.extract_if(.., |completion| {
            let result = &self.workload.queries[&completion.attempt_id.query_id].submission.result;
            execution.unit.is_shared()
                && completion.parts.iter().map(|part| part.byte_count).sum::<u64>() > result.quota_bytes
        }));
        for completion in completions {
            self.end_query(completion.attempt_id.query_id, Ok(completion), now);
        }
        for Completion { plan, member_index, .. } in oversized {
            let error = error!(QuotaExceeded, "the result exceeds the quota in a shared pass");
            self.handle_failure(
                execution_id,
                None,
                Some(plan.list_result_stages()[member_index]),
                error,
                now,
            );
        }
    }

    /// Does nothing if the query has ended.
    fn end_query(&mut self, query_id: QueryId, outcome: Result<Completion>, now: Duration) {
        let Some(query) = self.workload.queries.get(&query_id) else { return };
        if outcome.as_ref().is_ok_and(|completion| completion.plan.stages.iter().any(|stage| stage.width > 1))
        {
            self.health.record_link_success();
        }
        if query.get_history().has_fault() {
            if outcome.is_ok() && !query.cache.is_fill {
                self.last_recovery_time = now;
            }
            let history = query.get_history();
            let run = self.workload.find_run(query);
            let has_outlasted =
                run.is_some_and(|(run, _)| history.outlasts_storage_errors(run.get_duration(now)));
            let is_confirmed = (outcome.is_ok() || has_outlasted) && !history.is_storage_at_fault();
            self.is_placement_stale |= self.health.faults.resolve_reports(query_id, is_confirmed);
        }
        self.admission.remove_query(query_id, query);
        let is_fill = query.cache.is_fill;
        let has_failed = outcome.as_ref().is_err_and(|error| error.kind != ErrorKind::Cancelled);
        let statistics = self.workload.end_query(query_id, outcome, now);
        if is_fill {
            self.release_waiters(query_id, &statistics, has_failed);
        }
    }
}
