//! The JSON API for queries. A user sees and cancels only those that `Service` allows.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use plimsoll_coordinator::{QueryInfo, QueryState, QueryStatistics};
use plimsoll_protocol::Error;
use plimsoll_session::Identity;
use plimsoll_store::Timeline;
use serde::Serialize;

use super::HttpServer;

const LISTED_ENDED_COUNT: usize = 100;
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
    #[serde(flatten)]
    statistics: QueryStatistics,
    error: Option<String>,
    plan: Option<Arc<str>>,
    timeline: Option<Arc<Timeline>>,
}

impl From<QueryInfo> for QueryEntry {
    fn from(QueryInfo { state, record, .. }: QueryInfo) -> Self {
        Self {
            query_id: record.query_id,
            user_name: record.user_name,
            sql: record.sql,
            state,
            submitted_at_ms: record.submitted_at / 1000,
            elapsed_ms: record.elapsed_ms,
            statistics: record.statistics,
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
}

pub async fn list_queries(
    State(server): State<Arc<HttpServer>>,
    Extension(identity): Extension<Identity>,
) -> Json<QueryList> {
    let summarize = |query: QueryInfo| {
        let entry = QueryEntry::from(query);
        let sql = entry.sql[..entry.sql.floor_char_boundary(LISTED_SQL_BYTES)].into();
        QueryEntry { sql, plan: None, timeline: None, ..entry }
    };
    let queries = server.service.list_queries(&identity).into_iter();
    let (mut ended, live): (Vec<_>, Vec<_>) = queries.partition(|query| query.state.has_ended());
    ended.sort_by_key(|query| query.record.submitted_at + query.record.elapsed_ms * 1000);
    Json(QueryList {
        live: live.into_iter().map(summarize).collect(),
        ended: ended.into_iter().rev().take(LISTED_ENDED_COUNT).map(summarize).collect(),
    })
}

pub async fn describe_query(
    State(server): State<Arc<HttpServer>>,
    Extension(identity): Extension<Identity>,
    Path(query_id): Path<String>,
) -> ApiResult<QueryEntry> {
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
