//! Finds out why the store lacks a query's parts, before its result is published: a worker saves them in another store of the
//! same name, or a collector has ended the query.

use std::sync::Arc;

use plimsoll_protocol::ErrorKind;
use plimsoll_protocol::control::{ConnectionId, GRACE_TICK_COUNT, TICK_INTERVAL, WorkerMessage};
use plimsoll_protocol::execution::{AttemptId, ExecutionId, StageEvent};
use plimsoll_protocol::plan::StageId;
use plimsoll_protocol::result::ResultPart;
use tokio::time::timeout;

use crate::cluster::Shared;

/// Passes a worker's `message` to the scheduler. One that reports stored parts becomes a storage error of that worker
/// if the last of them does not exist.
pub(crate) fn deliver_message(shared: Arc<Shared>, connection: ConnectionId, message: WorkerMessage) {
    let deliver = move |shared: &Arc<Shared>, message| {
        spawn_collection_check(shared, &message);
        shared.update_state(|state, now| match message {
            WorkerMessage::Cache(report) => state.cache.handle_report(connection, report, now),
            message => state.scheduler.handle_message(connection, message, now),
        });
    };
    let Some((execution_id, stage, part)) = find_stored_part(&message) else {
        return deliver(&shared, message);
    };
    tokio::spawn(async move {
        let check = async {
            let (target, attempt_id) =
                shared.update_state(|state, _| state.scheduler.find_result_attempt(execution_id, stage))?;
            shared.store.find_missing_part_error(target, attempt_id, &part).await
        };
        // The publication and the verification deal with a store that takes longer.
        let failure = timeout(GRACE_TICK_COUNT * TICK_INTERVAL, check).await.ok().flatten().map(|error| {
            WorkerMessage::Event(execution_id, StageEvent::Failed { error, stage: Some(stage) })
        });
        deliver(&shared, failure.unwrap_or(message));
    });
}

/// If `message` reports a storage error, ends its query once the store shows that a collector deletes all its parts. The
/// query's retry does not wait for the answer, since the store may hang.
fn spawn_collection_check(shared: &Arc<Shared>, message: &WorkerMessage) {
    if let WorkerMessage::Event(execution_id, StageEvent::Failed { error, stage: Some(stage), .. }) = message
        && error.kind == ErrorKind::Io
        && let Some((target, AttemptId { query_id, .. })) =
            shared.update_state(|state, _| state.scheduler.find_result_attempt(*execution_id, *stage))
    {
        let shared = shared.clone();
        tokio::spawn(async move {
            if let Some(error) = shared.store.find_collection_error(target, query_id).await {
                shared.update_state(|state, now| state.scheduler.abort_query(query_id, error, now));
            }
        });
    }
}

fn find_stored_part(message: &WorkerMessage) -> Option<(ExecutionId, StageId, ResultPart)> {
    let WorkerMessage::Event(execution_id, StageEvent::Finished { stage, parts, .. }) = message else {
        return None;
    };
    let part = parts.iter().rfind(|part| part.inline_content.is_none())?;
    Some((*execution_id, *stage, part.clone()))
}
