//! The reads of saved results other than their first deliveries. They are not listed as queries, but `CANCEL QUERY`
//! of a result's id stops them.

use std::sync::Arc;

use plimsoll_protocol::Error;
use plimsoll_protocol::execution::QueryId;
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
        self.service.cluster.end_result_read(self.read_id);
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
        let (read_id, cancellation) =
            self.cluster.begin_result_read(&identity.user_name, identity.created_at, query_id);
        ResultReadGuard { service: self.clone(), read_id, cancellation }
    }
}
