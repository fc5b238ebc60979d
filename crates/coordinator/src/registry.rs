//! The statements that this coordinator is running, and those that ended last.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Error, ErrorKind, error};
use plimsoll_store::{QueryRecord, QueryStatistics, ResultRead, SpanKind, Timeline};
use serde::Serialize;
use tokio::sync::SetOnce;

use crate::Cluster;
use crate::cluster::State;
use crate::scheduler::TimelineEvent;

pub const MAX_ENDED_COUNT: usize = 1000;
/// Longer statements are listed truncated.
const MAX_SQL_BYTES: usize = 64 << 10;
/// An error can quote a token or a value of any length.
const MAX_ERROR_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum QueryState {
    Queued,
    Running,
    Finished,
    Failed,
    Cancelled,
}

impl QueryState {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Queued => "queued",
            Self::Running => "running",
            Self::Finished => "finished",
            Self::Failed => "failed",
            Self::Cancelled => "cancelled",
        }
    }

    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Queued | Self::Running)
    }
}

/// The first delivery of a query's result is part of its timeline, although the query has ended by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DeliveryState {
    Pending,
    InProgress,
    /// It has ended, there is no result, or the timeline is on another process's clock.
    Closed,
}

#[derive(Clone, Debug)]
pub struct QueryInfo {
    pub query_id: QueryId,
    pub state: QueryState,
    pub record: QueryRecord,
    /// Whether the query ended in another process.
    pub is_restored: bool,
    delivery_state: DeliveryState,
    /// Whether rows of the first delivery are being sent now. The query is then listed as running.
    is_sending: bool,
    /// Stops the query, and then its first delivery.
    cancellation: Arc<SetOnce<Error>>,
}

impl QueryInfo {
    fn new(query_id: QueryId, record: QueryRecord) -> Self {
        Self {
            query_id,
            state: QueryState::Running,
            record,
            is_restored: false,
            delivery_state: DeliveryState::Closed,
            is_sending: false,
            cancellation: Arc::default(),
        }
    }

    fn set_outcome(&mut self, error: Option<Error>) {
        self.state = match &error {
            None => QueryState::Finished,
            Some(error) if error.kind == ErrorKind::Cancelled => QueryState::Cancelled,
            Some(_) => QueryState::Failed,
        };
        self.record.error = error.map(|mut error| {
            error.message = error.message[..error.message.floor_char_boundary(MAX_ERROR_BYTES)].into();
            error
        });
        self.record.statistics.wait_reason = None;
        if self.state == QueryState::Finished {
            self.record.statistics.progress = 1.0;
        }
    }

    fn get_elapsed_us(&self, now: Duration) -> u64 {
        now.as_micros() as u64 - self.record.submitted_at
    }

    /// `update` also gets `now` as a time of the timeline.
    fn update_timeline(&mut self, now: Duration, update: impl FnOnce(&mut Timeline, u64)) {
        let now_us = self.get_elapsed_us(now);
        update(Arc::make_mut(&mut self.record.timeline), now_us);
    }

    fn begin_span(&mut self, kind: SpanKind, reason: Option<String>, now: Duration) {
        self.update_timeline(now, |timeline, now_us| timeline.begin_span(kind, reason, now_us));
    }
}

type EndObserver = Box<dyn Fn(&QueryInfo) + Send>;

#[derive(Default)]
pub(crate) struct Registry {
    end_observers: Vec<EndObserver>,
    live: HashMap<QueryId, QueryInfo>,
    ended: VecDeque<QueryInfo>,
    /// The queries that left `ended` during their delivery. They are listed only while rows are being sent.
    evicted: VecDeque<QueryInfo>,
    /// By their own ids, each with its cancellation.
    result_reads: BTreeMap<QueryId, (ResultRead, Arc<SetOnce<Error>>)>,
}

/// Returns the oldest entry of `queries` if it had to make room.
fn push_bounded(queries: &mut VecDeque<QueryInfo>, info: QueryInfo) -> Option<QueryInfo> {
    queries.push_back(info);
    if queries.len() > MAX_ENDED_COUNT { queries.pop_front() } else { None }
}

impl Registry {
    fn add_ended(&mut self, info: QueryInfo) {
        let is_delivering = |info: &QueryInfo| info.delivery_state == DeliveryState::InProgress;
        if let Some(oldest) = push_bounded(&mut self.ended, info).filter(is_delivering) {
            push_bounded(&mut self.evicted, oldest);
        }
    }

    fn list_ended(&self) -> impl DoubleEndedIterator<Item = &QueryInfo> {
        self.evicted.iter().filter(|info| info.is_sending).chain(&self.ended)
    }

    fn find_delivery(&mut self, query_id: QueryId, state: DeliveryState) -> Option<&mut QueryInfo> {
        let found = self.evicted.iter_mut().chain(&mut self.ended).rfind(|info| info.query_id == query_id);
        found.filter(|info| info.delivery_state == state)
    }

    /// Returns the query's final entry, which becomes the newest of those that have ended.
    fn close_delivery(&mut self, query_id: QueryId, now: Duration) -> Option<QueryInfo> {
        let mut info = [&mut self.ended, &mut self.evicted].into_iter().find_map(|queries| {
            let is_match = |info: &QueryInfo| {
                info.query_id == query_id && info.delivery_state == DeliveryState::InProgress
            };
            queries.remove(queries.iter().rposition(is_match)?)
        })?;
        info.delivery_state = DeliveryState::Closed;
        info.update_timeline(now, Timeline::end_span);
        self.add_ended(info.clone());
        Some(info)
    }

    /// Does nothing unless rows of the query are being sent.
    fn fail_delivery(&mut self, query_id: QueryId, error: &Error, now: Duration) -> Option<QueryInfo> {
        let info = self.find_delivery(query_id, DeliveryState::InProgress).filter(|info| info.is_sending)?;
        info.is_sending = false;
        info.set_outcome(Some(error.clone()));
        self.close_delivery(query_id, now)
    }

    pub fn set_statistics(&mut self, query_id: QueryId, statistics: QueryStatistics) {
        self.live.entry(query_id).and_modify(|info| info.record.statistics = statistics);
    }

    pub fn set_plan_text(&mut self, query_id: QueryId, text: Arc<str>) {
        self.live.entry(query_id).and_modify(|info| info.record.plan_text = Some(text));
    }

    pub fn record_event(&mut self, query_id: QueryId, event: TimelineEvent, now: Duration) {
        self.live.entry(query_id).and_modify(|info| match event {
            TimelineEvent::SpanBegan { kind, reason } => info.begin_span(kind, reason, now),
            TimelineEvent::AttemptEnded(stages) => {
                Arc::make_mut(&mut info.record.timeline).set_stages(stages)
            }
        });
    }
}

impl State {
    /// Brings an entry up to `now`.
    fn refresh_info(&self, mut info: QueryInfo, now: Duration) -> QueryInfo {
        if !info.state.has_ended() || info.delivery_state == DeliveryState::InProgress {
            info.update_timeline(now, Timeline::extend_span);
        }
        if info.state.has_ended() {
            match info.cancellation.get() {
                Some(reason) if info.is_sending => info.set_outcome(Some(reason.clone())),
                None if info.is_sending => info.state = QueryState::Running,
                _ => {}
            }
            return info;
        }
        info.record.elapsed_ms = info.get_elapsed_us(now) / 1000;
        if let Some(mut statistics) = self.scheduler.get_statistics(info.query_id, now) {
            if statistics.wait_reason.is_some() {
                info.state = QueryState::Queued;
            } else {
                statistics.wait_reason = self.scheduler.describe_execution_wait(info.query_id, now);
            }
            info.record.statistics = statistics;
        } else if info
            .record
            .timeline
            .spans
            .last()
            .is_some_and(|span| span.kind == SpanKind::Queueing && span.reason.is_none())
            && info.record.statistics.wait_reason.is_none()
        {
            // Its session waits before it submits the query.
            info.state = QueryState::Queued;
            info.record.statistics.wait_reason = Some("a role has reached its max_running_queries".into());
        }
        if let Some(stages) = self.scheduler.list_stages(info.query_id) {
            Arc::make_mut(&mut info.record.timeline).set_stages(stages);
        }
        info
    }

    fn cancel_query(&mut self, query_id: QueryId, error: Error, now: Duration) -> bool {
        // The first reason stands.
        if let Some((_, cancellation)) = self.registry.result_reads.get(&query_id) {
            _ = cancellation.set(error);
            return true;
        }
        let Some(info) = self.registry.live.get(&query_id) else {
            let delivery = self.registry.find_delivery(query_id, DeliveryState::InProgress);
            return delivery.map(|info| _ = info.cancellation.set(error)).is_some();
        };
        _ = info.cancellation.set(error.clone());
        self.scheduler.abort_query(query_id, error, now);
        true
    }
}

impl Cluster {
    /// Gives a statement its id, and lists it until the handle is finished or dropped.
    pub fn register_query(&self, user_name: &str, user_created_at: u64, sql: &str) -> QueryHandle {
        let query_id = QueryId(rand::random());
        let cancellation = Arc::new(SetOnce::new());
        let mut record = QueryRecord {
            query_id: query_id.to_string(),
            user_name: user_name.into(),
            user_created_at: Some(user_created_at),
            sql: sql[..sql.floor_char_boundary(MAX_SQL_BYTES)].into(),
            ..QueryRecord::default()
        };
        self.shared.update_state(|state, now| {
            record.submitted_at = now.as_micros() as u64;
            let mut info =
                QueryInfo { cancellation: cancellation.clone(), ..QueryInfo::new(query_id, record) };
            info.begin_span(SpanKind::Planning, None, now);
            state.registry.live.insert(query_id, info);
        });
        QueryHandle { cluster: self.clone(), query_id, user_created_at, cancellation }
    }

    /// Calls `observe` for each statement that ends. It runs under the cluster's lock, so it must not block.
    pub fn add_end_observer(&self, observe: impl Fn(&QueryInfo) + Send + 'static) {
        self.shared.update_state(|state, _| state.registry.end_observers.push(Box::new(observe)));
    }

    /// Lists a query that ended in another process.
    pub fn restore_query(&self, record: QueryRecord) {
        let Ok(query_id) = record.query_id.parse() else { return };
        let mut info = QueryInfo { is_restored: true, ..QueryInfo::new(query_id, record) };
        info.set_outcome(info.record.error.clone());
        self.shared.update_state(|state, _| state.registry.add_ended(info));
    }

    /// Reverts [`Self::restore_query`], for a query that has not ended after all.
    pub fn remove_restored_query(&self, query_id: QueryId) {
        self.shared.update_state(|state, _| state.registry.ended.retain(|info| info.query_id != query_id));
    }

    /// Returns the live queries and the last that ended, oldest first.
    pub fn list_queries(&self) -> Vec<QueryInfo> {
        let mut queries: Vec<_> = self.shared.update_state(|state, now| {
            let queries = state.registry.live.values().chain(state.registry.list_ended());
            queries.map(|info| state.refresh_info(info.clone(), now)).collect()
        });
        queries.sort_by_key(|info| info.record.submitted_at);
        queries
    }

    pub fn find_query(&self, query_id: QueryId) -> Option<QueryInfo> {
        self.shared.update_state(|state, now| {
            let live = state.registry.live.get(&query_id);
            let info =
                live.or_else(|| state.registry.list_ended().rfind(|info| info.query_id == query_id))?;
            Some(state.refresh_info(info.clone(), now))
        })
    }

    /// Begins the next span of a query's timeline, unless the query has ended.
    pub fn begin_span(&self, query_id: QueryId, kind: SpanKind) {
        let event = TimelineEvent::SpanBegan { kind, reason: None };
        self.shared.update_state(|state, now| state.registry.record_event(query_id, event, now));
    }

    /// Resumes a timeline with a span of `kind`, until [`Self::end_delivery`]. Returns false, and does nothing,
    /// unless the query finished on this coordinator and its result has not been delivered.
    pub fn begin_delivery(&self, query_id: QueryId, kind: SpanKind) -> bool {
        self.shared.update_state(|state, now| {
            let Some(info) = state.registry.find_delivery(query_id, DeliveryState::Pending) else {
                return false;
            };
            info.delivery_state = DeliveryState::InProgress;
            info.begin_span(kind, None, now);
            true
        })
    }

    /// Continues a delivery that began with [`SpanKind::Verification`].
    pub fn end_verification(&self, query_id: QueryId) {
        self.shared.update_state(|state, now| {
            if let Some(info) = state.registry.find_delivery(query_id, DeliveryState::InProgress) {
                info.begin_span(SpanKind::Delivery, None, now);
            }
        });
    }

    /// Lists a query whose delivery is in progress as running, until [`Self::end_sending`]. Returns what
    /// [`Self::cancel_query`] sets for it.
    pub fn begin_sending(&self, query_id: QueryId) -> Option<Arc<SetOnce<Error>>> {
        self.shared.update_state(|state, _| {
            let info = state.registry.find_delivery(query_id, DeliveryState::InProgress)?;
            info.is_sending = true;
            Some(info.cancellation.clone())
        })
    }

    /// An `error` becomes the query's outcome. Returns the error of [`Self::fail_delivery`] if that came first.
    pub fn end_sending(&self, query_id: QueryId, error: Option<Error>) -> Option<Error> {
        if let Some(error) = &error {
            tracing::info!(%query_id, sqlstate = error.kind.get_sqlstate(), "delivery failed");
        }
        self.shared.update_state(|state, _| {
            if let Some(info) = state.registry.find_delivery(query_id, DeliveryState::InProgress) {
                info.is_sending = false;
                info.set_outcome(error);
            }
            state.registry.find_delivery(query_id, DeliveryState::Closed)?.record.error.clone()
        })
    }

    /// Ends each delivery that is sending rows with `error`, and returns their final entries.
    pub fn fail_deliveries(&self, error: &Error) -> Vec<QueryInfo> {
        self.shared.update_state(|state, now| {
            let sending = state.registry.list_ended().filter(|info| info.is_sending);
            let query_ids = Vec::from_iter(sending.map(|info| info.query_id));
            query_ids
                .into_iter()
                .filter_map(|query_id| state.registry.fail_delivery(query_id, error, now))
                .collect()
        })
    }

    /// Like [`Self::fail_deliveries`], for one query.
    pub fn fail_delivery(&self, query_id: QueryId, error: &Error) -> Option<QueryInfo> {
        self.shared.update_state(|state, now| state.registry.fail_delivery(query_id, error, now))
    }

    /// Returns the records of the queries that are live or whose first delivery is in progress, oldest first.
    pub fn list_incomplete_records(&self) -> Vec<QueryRecord> {
        let mut records: Vec<_> = self.shared.update_state(|state, now| {
            let Registry { live, evicted, ended, .. } = &state.registry;
            let deliveries =
                evicted.iter().chain(ended).filter(|info| info.delivery_state == DeliveryState::InProgress);
            let build_record = |info: &QueryInfo| QueryRecord {
                has_partial_figures: !info.state.has_ended(),
                ..state.refresh_info(info.clone(), now).record
            };
            live.values().chain(deliveries).map(build_record).collect()
        });
        records.sort_by_key(|record| record.submitted_at);
        records
    }

    /// Returns the query's final entry.
    pub fn end_delivery(&self, query_id: QueryId) -> Option<QueryInfo> {
        self.shared.update_state(|state, now| state.registry.close_delivery(query_id, now))
    }

    /// Lists a read of a saved result until [`Self::end_result_read`]. Returns its id, and what cancels it.
    pub fn begin_result_read(
        &self,
        user_name: &str,
        user_created_at: u64,
        query_id: QueryId,
    ) -> (QueryId, Arc<SetOnce<Error>>) {
        let (read_id, cancellation) = (QueryId(rand::random()), Arc::new(SetOnce::new()));
        let read = ResultRead {
            read_id: read_id.to_string(),
            query_id: query_id.to_string(),
            user_name: user_name.into(),
            user_created_at,
        };
        self.shared.update_state(|state, _| {
            state.registry.result_reads.insert(read_id, (read, cancellation.clone()))
        });
        (read_id, cancellation)
    }

    pub fn end_result_read(&self, read_id: QueryId) {
        self.shared.update_state(|state, _| state.registry.result_reads.remove(&read_id));
    }

    pub fn list_result_reads(&self) -> Vec<ResultRead> {
        self.shared.update_state(|state, _| {
            state.registry.result_reads.values().map(|(read, _)| read.clone()).collect()
        })
    }

    /// Also takes the id of a read. Returns false if the query is neither live nor being delivered on this coordinator.
    pub fn cancel_query(&self, query_id: QueryId) -> bool {
        let error = error!(Cancelled, "canceling statement due to user request");
        self.shared.update_state(|state, now| state.cancel_query(query_id, error, now))
    }
}

/// One statement's entry in the list of queries. Dropping it before [`Self::finish`] cancels the statement.
pub struct QueryHandle {
    cluster: Cluster,
    query_id: QueryId,
    pub(crate) user_created_at: u64,
    pub(crate) cancellation: Arc<SetOnce<Error>>,
}

impl QueryHandle {
    pub fn get_id(&self) -> QueryId {
        self.query_id
    }

    pub fn begin_span(&self, kind: SpanKind) {
        self.cluster.begin_span(self.query_id, kind);
    }

    /// See [`QueryRecord::has_restricted_statistics`].
    pub fn restrict_statistics(&self) {
        self.cluster.shared.update_state(|state, _| {
            state
                .registry
                .live
                .entry(self.query_id)
                .and_modify(|info| info.record.has_restricted_statistics = true);
        });
    }

    /// Makes [`Cluster::run_query`] fail with `error`, unless the result is already being published.
    pub fn cancel(&self, error: Error) {
        self.cluster.shared.update_state(|state, now| state.cancel_query(self.query_id, error, now));
    }

    pub async fn wait_until_cancelled(&self) -> Error {
        self.cancellation.wait().await.clone()
    }

    /// Records the statement's outcome and returns its entry. Later calls return `None`.
    pub fn finish(&self, outcome: Result<(), &Error>) -> Option<QueryInfo> {
        let info = self.cluster.shared.update_state(|state, now| {
            let info = state.registry.live.remove(&self.query_id)?;
            let mut info = state.refresh_info(info, now);
            info.set_outcome(outcome.err().cloned());
            info.update_timeline(now, Timeline::end_span);
            let is_exported =
                info.record.timeline.spans.last().is_some_and(|span| span.kind == SpanKind::Delivery);
            if outcome.is_ok() && !is_exported {
                info.delivery_state = DeliveryState::Pending;
            }
            state.registry.add_ended(info.clone());
            state.registry.end_observers.iter().for_each(|observe| observe(&info));
            Some(info)
        })?;
        tracing::info!(
            query_id = %info.query_id,
            user_name = info.record.user_name,
            state = info.state.get_name(),
            elapsed_ms = info.record.elapsed_ms,
            queued_ms = info.record.statistics.queued_ms,
            attempt_count = info.record.statistics.attempt_count,
            spilled_bytes = info.record.statistics.spilled_bytes,
            sqlstate = info.record.error.as_ref().map(|error| error.kind.get_sqlstate()),
            "query ended"
        );
        Some(info)
    }
}

impl Drop for QueryHandle {
    fn drop(&mut self) {
        let abandoned = error!(Cancelled, "the client disconnected or abandoned the statement");
        self.finish(Err(self.cancellation.get().unwrap_or(&abandoned)));
    }
}
