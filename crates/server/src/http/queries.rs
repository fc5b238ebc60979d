//! The JSON API for queries. A user sees and cancels only those that `Service` allows.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use plimsoll_coordinator::{QueryInfo, QueryState, QueryStatistics};
use plimsoll_protocol::Error;
use plimsoll_session::Identity;
use serde::Serialize;

use super::HttpServer;

const LISTED_ENDED_COUNT: usize = 100;
const LISTED_SQL_BYTES: usize = 300;

type ApiResult<T> = Result<Json<T>, (StatusCode, String)>;

#[derive(Serialize)]
pub struct QueryEntry {
    query_id: String,
    user_name: String,
    sql: String,
    state: QueryState,
    submitted_at_ms: u64,
    elapsed_ms: u64,
    #[serde(flatten)]
    statistics: QueryStatistics,
    error: Option<String>,
    plan: Option<String>,
}

impl From<QueryInfo> for QueryEntry {
    fn from(query: QueryInfo) -> Self {
        Self {
            query_id: query.query_id.to_string(),
            user_name: query.user_name,
            sql: query.sql.to_string(),
            state: query.state,
            submitted_at_ms: query.submitted_at.as_millis() as u64,
            elapsed_ms: query.elapsed_ms,
            statistics: query.statistics,
            error: query.error.map(|error| error.message),
            plan: query.plan_text.as_deref().map(String::from),
        }
    }
}

/// Entries have no plan, and only the start of their SQL.
#[derive(Serialize)]
pub struct QueryList {
    /// Oldest first.
    live: Vec<QueryEntry>,
    /// Newest first.
    ended: Vec<QueryEntry>,
}

pub async fn list_queries(
    State(server): State<Arc<HttpServer>>,
    Extension(identity): Extension<Identity>,
) -> Json<QueryList> {
    let summarize = |query: QueryInfo| {
        let sql = query.sql[..query.sql.floor_char_boundary(LISTED_SQL_BYTES)].into();
        QueryInfo { sql, plan_text: None, ..query }.into()
    };
    let queries = server.service.list_queries(&identity).into_iter();
    let (ended, live): (Vec<_>, Vec<_>) = queries.partition(|query| query.state.has_ended());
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
