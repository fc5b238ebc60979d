//! The reads of saved results other than their first deliveries. They are not listed as queries, but `CANCEL QUERY`
//! of a result's id stops them.

use std::sync::Arc;

use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Error, error};
use plimsoll_store::ResultRead;
use tokio::sync::SetOnce;

use crate::{Identity, Service};

pub(crate) type Cancellation = Arc<SetOnce<Error>>;

/// Dropping it ends the read.
pub(crate) struct ResultReadGuard {
    service: Arc<Service>,
    read_id: QueryId,
    pub cancellation: Cancellation,
}

impl Drop for ResultReadGuard {
    fn drop(&mut self) {
        self.service.result_reads.lock().remove(&self.read_id);
    }
}

impl Identity {
    /// Returns the ids of those `reads` that read the result of `query_id`, and that this user may cancel.
    pub(crate) fn select_result_reads(&self, reads: Vec<ResultRead>, query_id: QueryId) -> Vec<QueryId> {
        let is_selected = |read: &ResultRead| {
            read.query_id == query_id.to_string()
                && self.may_access_record(&read.user_name, Some(read.user_created_at), 0)
        };
        reads.into_iter().filter(is_selected).filter_map(|read| read.read_id.parse().ok()).collect()
    }
}

impl Service {
    pub(crate) fn begin_result_read(
        self: &Arc<Self>,
        identity: &Identity,
        query_id: QueryId,
    ) -> ResultReadGuard {
        let (read_id, cancellation) = (QueryId(rand::random()), Cancellation::default());
        let read = ResultRead {
            read_id: read_id.to_string(),
            query_id: query_id.to_string(),
            user_name: identity.user_name.clone(),
            user_created_at: identity.created_at,
        };
        self.result_reads.lock().insert(read_id, (read, cancellation.clone()));
        ResultReadGuard { service: self.clone(), read_id, cancellation }
    }

    pub(crate) fn list_result_reads(&self) -> Vec<ResultRead> {
        self.result_reads.lock().values().map(|(read, _)| read.clone()).collect()
    }

    /// Does nothing unless the read is in progress on this coordinator.
    pub(crate) fn cancel_result_read(&self, read_id: QueryId) {
        if let Some((_, cancellation)) = self.result_reads.lock().get(&read_id) {
            _ = cancellation.set(error!(Cancelled, "canceling statement due to user request"));
        }
    }
}
