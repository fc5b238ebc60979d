//! The JSON API for queries. A user sees and cancels only those that `Service` allows.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use plimsoll_coordinator::{QueryInfo, QueryState, QueryStatistics};
use plimsoll_protocol::Error;
use plimsoll_session::Identity;
use plimsoll_store::{SpanKind, Timeline};
use serde::{Deserialize, Serialize};

use super::HttpServer;

const LISTED_ENDED_COUNT: usize = 100;
const QUERY_ID_LENGTH: usize = 32;
const LISTED_SQL_BYTES: usize = 300;

type ApiResult<T> = Result<Json<T>, (StatusCode, String)>;

#[derive(Serialize)]
pub struct QueryEntry {
    query_id: String,
    user_name: String,
    sql: Arc<str>,
    state: QueryState,
    submitted_at_ms: u64,
    elapsed_ms: u64,
    /// Unlike `elapsed_ms`, it includes the delivery. It is unknown if the query's coordinator was lost while it ran,
    /// and the other figures are then lower bounds.
    total_ms: Option<u64>,
    is_delivering: bool,
    #[serde(flatten)]
    statistics: QueryStatistics,
    sqlstate: Option<&'static str>,
    error: Option<String>,
    plan: Option<Arc<str>>,
    timeline: Option<Arc<Timeline>>,
}

impl From<QueryInfo> for QueryEntry {
    fn from(QueryInfo { state, record, .. }: QueryInfo) -> Self {
        let last_span = record.timeline.spans.last();
        Self {
            total_ms: (!record.has_partial_figures)
                .then(|| last_span.map_or(0, |span| span.end_us / 1000).max(record.elapsed_ms)),
            is_delivering: !state.has_ended()
                && last_span.is_some_and(|span| span.kind == SpanKind::Delivery),
            query_id: record.query_id,
            user_name: record.user_name,
            sql: record.sql,
            state,
            submitted_at_ms: record.submitted_at / 1000,
            elapsed_ms: record.elapsed_ms,
            statistics: record.statistics,
            sqlstate: record.error.as_ref().map(|error| error.kind.get_sqlstate()),
            error: record.error.map(|error| error.message),
            plan: record.plan_text,
            timeline: Some(record.timeline),
        }
    }
}

/// Entries have no plan or timeline, and only the start of their SQL.
#[derive(Serialize)]
pub struct QueryList {
    /// Oldest first.
    live: Vec<QueryEntry>,
    /// The last to end is first.
    ended: Vec<QueryEntry>,
    /// The ended queries that match the search, on all pages.
    ended_count: usize,
}

/// Selects among the ended queries.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct HistorySelection {
    /// Words that must each occur in the id, user, state and its marks, SQL, SQLSTATE or error, in any letter case.
    search: String,
    offset: usize,
}

impl HistorySelection {
    fn matches_query(&self, query: &QueryEntry) -> bool {
        let error = query.error.as_deref().unwrap_or_default();
        let texts = [
            &*query.query_id,
            &query.user_name,
            query.state.get_name(),
            if query.statistics.retry_reason.is_some() { "retried" } else { "" },
            if query.statistics.shared_with_count > 0 { "shared" } else { "" },
            query.sqlstate.unwrap_or_default(),
            error,
            &query.sql,
        ];
        let mut words = self.search.split_whitespace().map(str::to_lowercase);
        words.all(|word| texts.iter().any(|text| text.to_lowercase().contains(&word)))
    }
}

pub async fn list_queries(
    State(server): State<Arc<HttpServer>>,
    Extension(identity): Extension<Identity>,
    Query(selection): Query<HistorySelection>,
) -> Json<QueryList> {
    let summarize = |entry: QueryEntry| {
        let sql = entry.sql[..entry.sql.floor_char_boundary(LISTED_SQL_BYTES)].into();
        QueryEntry { sql, plan: None, timeline: None, ..entry }
    };
    let queries = server.service.list_queries(&identity).into_iter().map(QueryEntry::from);
    let (mut ended, live): (Vec<_>, Vec<_>) = queries.partition(|query| query.state.has_ended());
    ended.retain(|query| selection.matches_query(query));
    ended.sort_by_key(|query| query.submitted_at_ms + query.total_ms.unwrap_or(query.elapsed_ms));
    Json(QueryList {
        live: live.into_iter().map(summarize).collect(),
        ended_count: ended.len(),
        ended: ended
            .into_iter()
            .rev()
            .skip(selection.offset)
            .take(LISTED_ENDED_COUNT)
            .map(summarize)
            .collect(),
    })
}

/// Also accepts the start of a recent query's id, if no other has it.
pub async fn describe_query(
    State(server): State<Arc<HttpServer>>,
    Extension(identity): Extension<Identity>,
    Path(mut query_id): Path<String>,
) -> ApiResult<QueryEntry> {
    query_id.make_ascii_lowercase();
    if query_id.len() < QUERY_ID_LENGTH {
        let mut queries = server.service.list_queries(&identity);
        queries.retain(|query| query.record.query_id.starts_with(&query_id));
        match &queries[..] {
            [] => {}
            [query] => query_id.clone_from(&query.record.query_id),
            _ => {
                return Err((
                    StatusCode::CONFLICT,
                    format!("{} query ids start with {query_id}.", queries.len()),
                ));
            }
        }
    }
    convert_result(
        query_id.parse().and_then(|id| server.service.find_query(&identity, id)).map(QueryEntry::from),
    )
}

pub async fn cancel_query(
    State(server): State<Arc<HttpServer>>,
    Extension(identity): Extension<Identity>,
    Path(query_id): Path<String>,
) -> ApiResult<()> {
    convert_result(query_id.parse().and_then(|id| server.service.cancel_query(&identity, id)))
}

/// Every error here means that the id names no such query of this user.
fn convert_result<T>(result: Result<T, Error>) -> ApiResult<T> {
    result.map(Json).map_err(|error| (StatusCode::NOT_FOUND, error.message))
}
