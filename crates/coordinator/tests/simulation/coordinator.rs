//! A simulated coordinator process around the real [`Scheduler`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use plimsoll_coordinator::scheduler::{
    CacheUsage, Completion, Directive, Effect, MergeChoice, Plan, Scheduler, UnitId,
};
use plimsoll_coordinator::{QueryStatistics, QueueLimits, SharingMode, Submission};
use plimsoll_protocol::control::{ClusterShape, CoordinatorMessage, TICK_INTERVAL};
use plimsoll_protocol::execution::{AttemptId, ExecutionId, Priority, QueryId, UserPriority};
use plimsoll_protocol::plan::{QueryPlan, ScanId};
use plimsoll_protocol::result::{ResultSpec, ResultTarget};
use plimsoll_protocol::scan::Split;
use plimsoll_protocol::{Result, error};
use rand::Rng;

use crate::environment::{Environment, Fault, Upstream};
use crate::fills::CacheModel;
use crate::plans::{Rows, Statement, build_plan};
use crate::steps::CACHED_TABLE;
use crate::store::{Outcome, Store};

/// What a client has observed of one query.
#[derive(Debug)]
pub struct QueryRecord {
    pub statement: Statement,
    pub submitted_at: Duration,
    /// The time and the workers of each execution that started.
    pub starts: Vec<(Duration, Vec<usize>)>,
    /// The priority with which each execution started.
    pub priorities: Vec<Priority>,
    pub attempt_ids: BTreeSet<AttemptId>,
    /// Whether one of its passes started without a member that it was planned for.
    pub has_incomplete_pass: bool,
    /// Whether one of its executions inherited the outputs of another.
    pub has_resumed: bool,
    /// When the scheduler ended the query, or its coordinator crashed.
    pub ended_at: Option<Duration>,
    pub statistics: QueryStatistics,
    /// The last fault that hit the query, its attempts at that time, and that time.
    pub interruption: Option<(Fault, u32, Duration)>,
    /// `Ok` once the result has been reported as saved.
    pub response: Option<Result<()>>,
    /// Each answer of the store about who holds the query's key.
    pub outcomes: Vec<Outcome>,
}

impl QueryRecord {
    pub fn new(statement: Statement, now: Duration) -> Self {
        Self {
            statement,
            submitted_at: now,
            starts: Vec::new(),
            priorities: Vec::new(),
            attempt_ids: Default::default(),
            has_incomplete_pass: false,
            has_resumed: false,
            ended_at: None,
            statistics: Default::default(),
            interruption: None,
            response: None,
            outcomes: Vec::new(),
        }
    }
}

pub type Records = BTreeMap<QueryId, QueryRecord>;

pub struct Coordinator {
    pub index: usize,
    /// When the process started or last resumed.
    pub active_since: Duration,
    pub scheduler: Scheduler,
    store: Store,
    /// The queries without a response.
    pub live: BTreeSet<QueryId>,
    directives: VecDeque<(UnitId, Directive)>,
    /// By query or group, and then by scan.
    splits: BTreeMap<UnitId, Vec<Vec<Split>>>,
    listings: BTreeMap<(ExecutionId, ScanId), VecDeque<Split>>,
    /// The manifest or tombstone that each query is proposing.
    commits: BTreeMap<QueryId, LocalBoxFuture<'static, Result<Outcome>>>,
    cache: CacheModel,
    next_tick_time: Duration,
    /// While it is set, only the plans of `undelayed_query_ids` are ready.
    pub is_planning_delayed: bool,
    pub undelayed_query_ids: BTreeSet<QueryId>,
    /// While it is set, no merge is answered.
    pub is_merging_delayed: bool,
}

impl Coordinator {
    pub fn start(index: usize, limits: QueueLimits, store: Store) -> Self {
        Self {
            index,
            active_since: Duration::ZERO,
            scheduler: Scheduler::new(limits),
            store,
            live: BTreeSet::new(),
            directives: VecDeque::new(),
            splits: BTreeMap::new(),
            listings: BTreeMap::new(),
            commits: BTreeMap::new(),
            cache: CacheModel::default(),
            next_tick_time: Duration::ZERO,
            is_planning_delayed: false,
            undelayed_query_ids: BTreeSet::new(),
            is_merging_delayed: false,
        }
    }

    /// The clock of each coordinator is an hour ahead of the previous one's.
    pub fn read_clock(&self, now: Duration) -> Duration {
        now + Duration::from_secs(3600) * self.index as u32
    }

    pub fn crash(self, environment: &mut Environment, records: &mut Records) {
        for id in std::mem::take(&mut environment.accepted[self.index]) {
            environment.get_connection(id).downstream.push_back(None);
        }
        for query_id in &self.live {
            let record = records.get_mut(query_id).unwrap();
            record.ended_at.get_or_insert(environment.now);
            record.response = Some(Err(error!(ConnectionFailure, "the coordinator crashed")));
        }
    }

    pub fn submit_query(&mut self, query_id: QueryId, user_name: &str, now: Duration) {
        self.live.insert(query_id);
        let result = ResultSpec {
            target: ResultTarget::Client,
            column_names: Vec::new(),
            quota_bytes: 0,
            constraints: Vec::new(),
            data_files: None,
        };
        // Each user has one session, and the name says what priority an administrator has set.
        let session_id = user_name.bytes().fold(0, |id, byte| id << 8 | u64::from(byte));
        let user_priority = if user_name == "high" { UserPriority::High } else { UserPriority::Normal };
        let submission = Submission {
            user_name: user_name.into(),
            session_id,
            user_priority,
            result,
            sharing: SharingMode::On,
        };
        self.scheduler.submit_query(query_id, submission, self.read_clock(now));
    }

    /// Acts as a client that disconnects, which also abandons a publication in progress.
    pub fn abandon_query(&mut self, query_id: QueryId, now: Duration, records: &mut Records) {
        let error = error!(Cancelled, "abandoned");
        self.scheduler.abort_query(query_id, error.clone(), self.read_clock(now));
        self.respond(query_id, Err(error), records);
    }

    pub fn advance(&mut self, environment: &mut Environment, records: &mut Records) {
        let now = self.read_clock(environment.now);
        self.apply_effects(environment, records);
        if now >= self.next_tick_time {
            self.next_tick_time = now + TICK_INTERVAL;
            self.scheduler.handle_tick(now);
            if self.live.is_empty() {
                self.cache.cancel_fills(&mut self.scheduler, now);
            }
            self.apply_effects(environment, records);
        }
        for id in environment.accepted[self.index].clone() {
            while let Some(received) = environment.receive_upstream(id) {
                match received {
                    Upstream::Register(registration) => self.scheduler.add_worker(id, registration, now),
                    Upstream::Message(message) => self.scheduler.handle_message(id, message, now),
                    Upstream::Close => self.scheduler.remove_worker(id, "closed", now),
                }
                self.apply_effects(environment, records);
            }
        }
        for (unit_id, directive) in std::mem::take(&mut self.directives) {
            let is_delayed = self.is_planning_delayed
                && matches!((unit_id, &directive), (UnitId::Query(id), Directive::Plan { .. }) if !self.undelayed_query_ids.contains(&id))
                || self.is_merging_delayed && matches!(directive, Directive::Merge(_));
            match environment.random.random_bool(0.5) && !is_delayed {
                true => self.follow_directive(unit_id, directive, environment, records),
                false => self.directives.push_back((unit_id, directive)),
            }
            self.apply_effects(environment, records);
        }
        for (query_id, mut commit) in std::mem::take(&mut self.commits) {
            let Some(outcome) = commit.as_mut().now_or_never() else {
                self.commits.insert(query_id, commit);
                continue;
            };
            records.get_mut(&query_id).unwrap().outcomes.extend(outcome.clone());
            let manifest = outcome.and_then(|outcome| outcome.ok_or_else(|| error!(Cancelled, "tombstone")));
            self.respond(query_id, manifest.map(drop), records);
        }
    }

    fn apply_effects(&mut self, environment: &mut Environment, records: &mut Records) {
        for effect in self.scheduler.take_effects(self.read_clock(environment.now)) {
            match effect {
                Effect::Send(ids, message) => {
                    if let CoordinatorMessage::Start(start) = &message {
                        let workers =
                            Vec::from_iter(ids.iter().map(|id| environment.get_connection(*id).worker));
                        for (attempt_id, _) in start.results.iter().flatten() {
                            let record = records.get_mut(&attempt_id.query_id).unwrap();
                            assert!(
                                record.attempt_ids.insert(*attempt_id),
                                "two executions write the same parts"
                            );
                            record.starts.push((environment.now, workers.clone()));
                            record.has_resumed |= start.checkpoint_id.is_some();
                            record.priorities.push(start.priority);
                            record.has_incomplete_pass |= start.results.iter().any(Option::is_none);
                        }
                    }
                    ids.into_iter().for_each(|id| environment.send_downstream(id, &message));
                }
                Effect::Close(id) => {
                    environment.get_connection(id).downstream.push_back(None);
                    environment.accepted[self.index].retain(|accepted| *accepted != id);
                }
                Effect::Direct(UnitId::Query(query_id), Directive::End(outcome, statistics)) => {
                    let record = records.get_mut(&query_id).unwrap();
                    assert_eq!(record.ended_at.replace(environment.now), None, "a query ended twice");
                    record.statistics = statistics;
                    match outcome {
                        Ok(completion) => self.publish_result(query_id, completion),
                        Err(error) => self.respond(query_id, Err(error), records),
                    }
                }
                Effect::Direct(_, Directive::Dissolve) | Effect::Record(..) | Effect::DropSegments(_) => {}
                Effect::Direct(unit_id, directive) => self.directives.push_back((unit_id, directive)),
            }
        }
    }

    fn follow_directive(
        &mut self,
        unit_id: UnitId,
        directive: Directive,
        environment: &mut Environment,
        records: &mut Records,
    ) {
        let now = self.read_clock(environment.now);
        match directive {
            Directive::Plan { shape, .. } => {
                let UnitId::Query(query_id) = unit_id else { panic!("a group is planned again") };
                if self.cache.await_missing_segments(
                    &mut self.scheduler,
                    (query_id, shape),
                    environment,
                    records,
                    now,
                ) {
                    return;
                }
                let statement = records[&query_id].statement;
                let previous_splits = self.splits.get(&unit_id).cloned();
                let (plan, cache) = self.plan_queries(unit_id, &[query_id], shape, records);
                let sharing_keys = statement.table.map(u64::from).into_iter().collect();
                if !self.scheduler.submit_plan(
                    query_id,
                    Plan { cache, ..Plan::new(plan, shape, sharing_keys) },
                    now,
                ) {
                    self.splits.extend(previous_splits.map(|splits| (unit_id, splits)));
                }
            }
            // The plan is still submitted, as it is if it crosses this directive.
            Directive::CancelPlanning => {}
            Directive::Merge(request) => {
                let due_index = environment.random.random_range(0..request.options.due_count);
                let is_chosen = |&index: &usize| index == due_index || environment.random.random_bool(0.8);
                let mut unit_indexes = Vec::from_iter((0..request.units.len()).filter(is_chosen));
                // Like the planner, some leaders make the same choice each time that they are asked.
                if records[&request.units[0].1[0]].statement.seed.is_multiple_of(8) {
                    unit_indexes = vec![request.options.due_count - 1];
                }
                let members = unit_indexes.iter().flat_map(|&index| &request.units[index].1);
                let (unit_id, query_ids) =
                    (UnitId::Group(request.group_id), Vec::from_iter(members.copied()));
                let (plan, cache) = (unit_indexes.len() > 1)
                    .then(|| self.plan_queries(unit_id, &query_ids, request.shape, records))
                    .unzip();
                self.scheduler.submit_merge(
                    &request,
                    MergeChoice { unit_indexes, plan, cache: cache.unwrap_or_default() },
                    now,
                );
            }
            Directive::ListSplits(execution_id, scan, _) => {
                let splits = self
                    .listings
                    .entry((execution_id, scan))
                    .or_insert_with(|| self.splits[&unit_id][scan].clone().into());
                let batch =
                    splits.drain(..environment.random.random_range(1..10).min(splits.len())).collect();
                self.scheduler.add_splits(execution_id, scan, Ok(batch), now);
            }
            Directive::StartSplitTimer(execution_id, scan) => {
                self.scheduler.handle_split_timer(execution_id, scan, now)
            }
            Directive::End(..) | Directive::Dissolve => unreachable!("an end is handled at once"),
        }
    }

    fn plan_queries(
        &mut self,
        unit_id: UnitId,
        query_ids: &[QueryId],
        shape: ClusterShape,
        records: &Records,
    ) -> (Arc<QueryPlan>, CacheUsage) {
        let statements = Vec::from_iter(query_ids.iter().map(|query_id| records[query_id].statement));
        let is_cached = statements[0].table == Some(CACHED_TABLE);
        let access = is_cached.then(|| self.scheduler.find_cache_access(query_ids)).flatten();
        let access = access.filter(|access| access.shape == shape);
        let (plan, splits) = build_plan(&statements, shape.worker_count, access.is_some());
        self.splits.insert(unit_id, splits);
        (
            Arc::new(plan),
            CacheUsage { ownership: access.map(|access| access.ownership), ..Default::default() },
        )
    }

    fn publish_result(&mut self, query_id: QueryId, completion: Completion) {
        let rows = completion.parts.iter().map(|part| Rows { count: part.row_count, sum: part.checksum });
        if self.live.contains(&query_id) {
            self.propose_outcome(query_id, Some(rows.fold(Rows::default(), Rows::add)));
        }
    }

    fn propose_outcome(&mut self, query_id: QueryId, outcome: Outcome) {
        self.commits.insert(query_id, self.store.clone().commit_outcome(query_id, outcome).boxed_local());
    }

    fn respond(&mut self, query_id: QueryId, response: Result<()>, records: &mut Records) {
        if self.live.remove(&query_id) {
            if response.is_err() {
                self.propose_outcome(query_id, None);
            }
            records.get_mut(&query_id).unwrap().response = Some(response);
        }
    }
}
