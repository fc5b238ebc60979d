//! The tables of the schema `system`: snapshots of this coordinator's state.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, Float64Array, Int64Array, RecordBatch, StringViewArray, TimestampMicrosecondArray,
};
use datafusion::catalog::{MemTable, TableProvider};
use plimsoll_planner::convert_error;
use plimsoll_protocol::Result;

use super::Session;
use crate::{QueryInfo, WorkerInfo};

pub fn build_table(session: &Session, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
    let columns = match name {
        "workers" => list_worker_columns(&session.service.cluster.list_workers()),
        "queries" => list_query_columns(&session.service.list_queries(&session.identity)),
        "users" => list_user_columns(session),
        _ => return Ok(None),
    };
    build_memory_table(columns).map(Some)
}

pub type Columns = Vec<(&'static str, ArrayRef)>;

pub fn build_memory_table(columns: Columns) -> Result<Arc<dyn TableProvider>> {
    let columns = columns.into_iter().map(|(name, array)| (name, array, true));
    let batch = RecordBatch::try_from_iter_with_nullable(columns)?;
    Ok(Arc::new(MemTable::try_new(batch.schema(), vec![vec![batch]]).map_err(convert_error)?))
}

fn build_text<T, Text: Into<Option<String>>>(rows: &[T], get_value: impl Fn(&T) -> Text) -> ArrayRef {
    Arc::new(rows.iter().map(|row| get_value(row).into()).collect::<StringViewArray>())
}

fn build_integers<T>(rows: &[T], get_value: impl Fn(&T) -> u64) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| get_value(row) as i64)))
}

fn list_worker_columns(workers: &[WorkerInfo]) -> Columns {
    vec![
        ("worker_id", build_text(workers, |worker| format!("{:016x}", worker.worker_id.0))),
        ("address", build_text(workers, |worker| worker.address.to_string())),
        ("pid", build_integers(workers, |worker| worker.pid.into())),
        ("state", build_text(workers, |worker| worker.state.get_name().to_owned())),
        ("memory_cap_bytes", build_integers(workers, |worker| worker.memory_cap_bytes)),
        ("peak_rss_bytes", build_integers(workers, |worker| worker.peak_rss_bytes)),
        ("reserved_bytes", build_integers(workers, |worker| worker.reserved_bytes)),
        ("spill_bytes", build_integers(workers, |worker| worker.spill_bytes)),
        ("rss_bytes", build_integers(workers, |worker| worker.rss_bytes)),
        ("thread_count", build_integers(workers, |worker| worker.thread_count.into())),
    ]
}

fn list_query_columns(queries: &[QueryInfo]) -> Columns {
    let submission_times = queries.iter().map(|query| query.submitted_at.as_micros() as i64);
    vec![
        ("query_id", build_text(queries, |query| query.query_id.to_string())),
        ("user_name", build_text(queries, |query| query.user_name.clone())),
        ("sql", build_text(queries, |query| query.sql.to_string())),
        ("state", build_text(queries, |query| query.state.get_name().to_owned())),
        ("attempt_count", build_integers(queries, |query| query.statistics.attempt_count.into())),
        ("queued_ms", build_integers(queries, |query| query.statistics.queued_ms)),
        ("elapsed_ms", build_integers(queries, |query| query.elapsed_ms)),
        ("peak_memory_bytes", build_integers(queries, |query| query.statistics.peak_memory_bytes)),
        ("spilled_bytes", build_integers(queries, |query| query.statistics.spilled_bytes)),
        ("error", build_text(queries, |query| query.error.as_ref().map(|error| error.message.clone()))),
        (
            "sqlstate",
            build_text(queries, |query| query.error.as_ref().map(|error| error.kind.get_sqlstate().into())),
        ),
        (
            "submitted_at",
            Arc::new(TimestampMicrosecondArray::from_iter_values(submission_times).with_timezone("UTC")),
        ),
        ("cpu_ms", build_integers(queries, |query| query.statistics.cpu_ms)),
        (
            "progress",
            Arc::new(Float64Array::from_iter_values(queries.iter().map(|query| query.statistics.progress))),
        ),
        ("wait_reason", build_text(queries, |query| query.statistics.wait_reason.clone())),
        ("retry_reason", build_text(queries, |query| query.statistics.retry_reason.clone())),
    ]
}

fn list_user_columns(session: &Session) -> Columns {
    let catalog = session.service.store.get_cached_catalog();
    let users: Vec<_> = catalog.users.iter().filter(|(name, _)| session.identity.may_access(name)).collect();
    vec![
        ("user_name", build_text(&users, |(name, _)| name.to_string())),
        ("role", build_text(&users, |(_, user)| user.role.get_name().to_owned())),
    ]
}
