//! The statements that this coordinator is running, and those that ended last.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Error, ErrorKind, error};
use serde::Serialize;
use tokio::sync::SetOnce;

use crate::Cluster;
use crate::cluster::State;
use crate::scheduler::QueryStatistics;

pub const MAX_ENDED_COUNT: usize = 1000;
/// Longer statements are listed truncated.
const MAX_SQL_BYTES: usize = 64 << 10;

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

#[derive(Clone, Debug)]
pub struct QueryInfo {
    pub query_id: QueryId,
    pub user_name: String,
    pub sql: Arc<str>,
    pub state: QueryState,
    /// The time since the Unix epoch.
    pub submitted_at: Duration,
    pub elapsed_ms: u64,
    pub statistics: QueryStatistics,
    pub error: Option<Error>,
    /// The plan as text, with metrics once the query has completed.
    pub plan_text: Option<Arc<str>>,
}

type EndObserver = Box<dyn Fn(&QueryInfo) + Send>;

#[derive(Default)]
pub(crate) struct Registry {
    end_observers: Vec<EndObserver>,
    live: HashMap<QueryId, (QueryInfo, Arc<SetOnce<Error>>)>,
    ended: VecDeque<QueryInfo>,
}

impl Registry {
    fn add_ended(&mut self, info: QueryInfo) {
        if self.ended.len() == MAX_ENDED_COUNT {
            self.ended.pop_front();
        }
        self.ended.push_back(info);
    }

    pub fn set_statistics(&mut self, query_id: QueryId, statistics: QueryStatistics) {
        self.live.entry(query_id).and_modify(|(info, _)| info.statistics = statistics);
    }

    pub fn set_plan_text(&mut self, query_id: QueryId, text: Arc<str>) {
        self.live.entry(query_id).and_modify(|(info, _)| info.plan_text = Some(text));
    }
}

impl State {
    fn build_live_info(&self, info: &QueryInfo, now: Duration) -> QueryInfo {
        let mut info = info.clone();
        info.elapsed_ms = (now - info.submitted_at).as_millis() as u64;
        if let Some(statistics) = self.scheduler.get_statistics(info.query_id, now) {
            if statistics.wait_reason.is_some() {
                info.state = QueryState::Queued;
            }
            info.statistics = statistics;
        }
        info
    }

    fn cancel_query(&mut self, query_id: QueryId, error: Error, now: Duration) -> bool {
        let Some((_, cancellation)) = self.registry.live.get(&query_id) else { return false };
        // The first reason stands.
        _ = cancellation.set(error.clone());
        self.scheduler.abort_query(query_id, error, now);
        true
    }
}

impl Cluster {
    /// Gives a statement its id, and lists it until the handle is finished or dropped.
    pub fn register_query(&self, user_name: &str, sql: &str) -> QueryHandle {
        let query_id = QueryId(rand::random());
        let cancellation = Arc::new(SetOnce::new());
        self.shared.update_state(|state, now| {
            let info = QueryInfo {
                query_id,
                user_name: user_name.into(),
                sql: sql[..sql.floor_char_boundary(MAX_SQL_BYTES)].into(),
                state: QueryState::Running,
                submitted_at: now,
                elapsed_ms: 0,
                statistics: QueryStatistics::default(),
                error: None,
                plan_text: None,
            };
            state.registry.live.insert(query_id, (info, cancellation.clone()));
        });
        QueryHandle { cluster: self.clone(), query_id, cancellation }
    }

    /// Calls `observe` for each statement that ends. It runs under the cluster's lock, so it must not block.
    pub fn add_end_observer(&self, observe: impl Fn(&QueryInfo) + Send + 'static) {
        self.shared.update_state(|state, _| state.registry.end_observers.push(Box::new(observe)));
    }

    /// Lists a query that ended in another process.
    pub fn restore_query(&self, info: QueryInfo) {
        self.shared.update_state(|state, _| state.registry.add_ended(info));
    }

    /// Returns the live queries and the last that ended, oldest first.
    pub fn list_queries(&self) -> Vec<QueryInfo> {
        let mut queries: Vec<_> = self.shared.update_state(|state, now| {
            let live = state.registry.live.values().map(|(info, _)| state.build_live_info(info, now));
            live.chain(state.registry.ended.iter().cloned()).collect()
        });
        queries.sort_by_key(|info| info.submitted_at);
        queries
    }

    pub fn find_query(&self, query_id: QueryId) -> Option<QueryInfo> {
        self.shared.update_state(|state, now| match state.registry.live.get(&query_id) {
            Some((info, _)) => Some(state.build_live_info(info, now)),
            None => state.registry.ended.iter().rfind(|info| info.query_id == query_id).cloned(),
        })
    }

    /// Returns false if the query is not live on this coordinator.
    pub fn cancel_query(&self, query_id: QueryId) -> bool {
        let error = error!(Cancelled, "canceling statement due to user request");
        self.shared.update_state(|state, now| state.cancel_query(query_id, error, now))
    }
}

/// One statement's entry in the list of queries. Dropping it before [`Self::finish`] cancels the statement.
pub struct QueryHandle {
    cluster: Cluster,
    query_id: QueryId,
    pub(crate) cancellation: Arc<SetOnce<Error>>,
}

impl QueryHandle {
    pub fn get_id(&self) -> QueryId {
        self.query_id
    }

    /// Makes [`Cluster::run_query`] fail with `error`, unless the result is already being published.
    pub fn cancel(&self, error: Error) {
        self.cluster.shared.update_state(|state, now| state.cancel_query(self.query_id, error, now));
    }

    pub async fn wait_until_cancelled(&self) -> Error {
        self.cancellation.wait().await.clone()
    }

    /// Records the statement's outcome and returns its final entry. Later calls return `None`.
    pub fn finish(&self, outcome: Result<(), &Error>) -> Option<QueryInfo> {
        let info = self.cluster.shared.update_state(|state, now| {
            let (info, _) = state.registry.live.remove(&self.query_id)?;
            let mut info = state.build_live_info(&info, now);
            info.error = outcome.err().cloned();
            info.statistics.wait_reason = None;
            info.state = match outcome {
                Ok(()) => QueryState::Finished,
                Err(error) if error.kind == ErrorKind::Cancelled => QueryState::Cancelled,
                Err(_) => QueryState::Failed,
            };
            state.registry.add_ended(info.clone());
            state.registry.end_observers.iter().for_each(|observe| observe(&info));
            Some(info)
        })?;
        tracing::info!(
            query_id = %info.query_id,
            user_name = info.user_name,
            state = info.state.get_name(),
            elapsed_ms = info.elapsed_ms,
            queued_ms = info.statistics.queued_ms,
            attempt_count = info.statistics.attempt_count,
            spilled_bytes = info.statistics.spilled_bytes,
            sqlstate = info.error.as_ref().map(|error| error.kind.get_sqlstate()),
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
