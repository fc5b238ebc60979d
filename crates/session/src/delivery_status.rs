//! Makes the first delivery of a result part of its query, which can be cancelled or fail until the last row is sent.

use std::sync::Arc;

use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Error, Result, error};
use plimsoll_store::SpanKind;
use tokio_util::task::AbortOnDropHandle;

use crate::{Interrupt, RowStream, Service};

/// Dropping it ends a finished query's timeline, and saves the query in the history again.
pub(crate) struct DeliveryGuard {
    service: Arc<Service>,
    query_id: QueryId,
}

impl Service {
    /// Returns `None` unless this is the first delivery of a query that finished on this coordinator.
    pub(crate) fn begin_delivery(
        self: &Arc<Self>,
        query_id: QueryId,
        kind: SpanKind,
    ) -> Option<Arc<DeliveryGuard>> {
        let is_first = self.cluster.begin_delivery(query_id, kind);
        is_first.then(|| Arc::new(DeliveryGuard { service: self.clone(), query_id }))
    }

    /// Records `error` as the outcome of each query whose rows are being sent, for a process that is about to exit.
    pub fn fail_deliveries(&self, error: &Error) {
        for info in self.cluster.list_queries().into_iter().filter(|info| info.is_sending) {
            self.cluster.end_sending(info.query_id, Some(error.clone()));
            self.record_query(self.cluster.end_delivery(info.query_id));
        }
    }
}

impl DeliveryGuard {
    pub fn end_verification(&self) {
        self.service.cluster.end_verification(self.query_id);
    }
}

impl Drop for DeliveryGuard {
    fn drop(&mut self) {
        self.service.record_query(self.service.cluster.end_delivery(self.query_id));
    }
}

/// Exists while one statement or request sends rows. Dropping it before [`Self::finish`] cancels their query.
pub struct SendingGuard {
    /// With the task that forwards cancellations.
    delivery: Option<(Arc<DeliveryGuard>, AbortOnDropHandle<()>)>,
    interrupt: Interrupt,
}

impl RowStream {
    /// Until the guard ends, cancelling the rows' query triggers `interrupt`, and the reverse.
    pub fn begin_sending(&self, interrupt: &Interrupt) -> SendingGuard {
        let delivery = self.delivery_guard.clone().and_then(|guard| {
            let cancellation = guard.service.cluster.begin_sending(guard.query_id)?;
            cancellation.get().into_iter().for_each(|reason| interrupt.trigger(reason.clone()));
            let interrupt = interrupt.clone();
            let forwarding = tokio::spawn(async move {
                tokio::select! {
                    reason = cancellation.wait() => interrupt.trigger(reason.clone()),
                    reason = interrupt.wait_for_reason() => drop(cancellation.set(reason)),
                }
            });
            Some((guard, AbortOnDropHandle::new(forwarding)))
        });
        SendingGuard { delivery, interrupt: interrupt.clone() }
    }
}

impl SendingGuard {
    /// Records `outcome` as that of the query, and returns it.
    pub fn finish<T>(mut self, outcome: Result<T>) -> Result<T> {
        self.record_outcome(|| outcome.as_ref().err().cloned());
        outcome
    }

    fn record_outcome(&mut self, get_error: impl FnOnce() -> Option<Error>) {
        if let Some((guard, _)) = self.delivery.take() {
            guard.service.cluster.end_sending(guard.query_id, get_error());
        }
    }
}

impl Drop for SendingGuard {
    fn drop(&mut self) {
        let reason = self.interrupt.check().err();
        self.record_outcome(|| {
            reason.or_else(|| Some(error!(Cancelled, "the client abandoned the delivery")))
        });
    }
}
