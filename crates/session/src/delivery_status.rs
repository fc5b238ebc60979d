//! Makes the first delivery of a result part of its query, which can be cancelled or fail until the last row is sent.

use std::sync::Arc;

use futures::FutureExt;
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Error, Result, error};
use plimsoll_store::SpanKind;
use tokio_util::task::AbortOnDropHandle;

use crate::maintenance::ListedState;
use crate::result_reads::Cancellation;
use crate::{Interrupt, RowStream, Service};

/// Dropping it ends a finished query's timeline, and saves the query in the history.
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
        self.cluster.fail_deliveries(error).into_iter().for_each(|info| self.record_query(Some(info)));
    }
}

impl DeliveryGuard {
    pub fn end_verification(&self) {
        self.service.cluster.end_verification(self.query_id);
    }

    /// If this is the last reference, the delivery ends, and the caller may confirm that once this returns.
    async fn release_reference(self: Arc<Self>) {
        let (service, query_id) = (self.service.clone(), self.query_id);
        if Arc::into_inner(self).map(drop).is_some() {
            service.update_listed_query(query_id, ListedState::Ended).await;
        }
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
    /// The same task for a later delivery. It holds the guard of the read.
    _result_read: Option<AbortOnDropHandle<()>>,
    interrupt: Interrupt,
}

/// Passes a cancellation to `interrupt`, at once if it has already happened. The future returns the reason of either.
fn forward_cancellation(
    cancellation: Cancellation,
    interrupt: &Interrupt,
) -> impl Future<Output = Error> + use<> {
    cancellation.get().into_iter().for_each(|reason| interrupt.trigger(reason.clone()));
    let interrupt = interrupt.clone();
    async move {
        tokio::select! {
            reason = cancellation.wait() => interrupt.trigger(reason.clone()),
            _ = interrupt.wait_for_reason() => {}
        }
        interrupt.wait_for_reason().await
    }
}

impl RowStream {
    /// Moves past the next `row_limit` rows, or all that remain, and returns their count. The last ends the delivery.
    pub async fn skip_rows(&mut self, row_limit: Option<u64>) -> u64 {
        let skipped_rows = self.take_rows(row_limit);
        if let Some(guard) = self.take_delivery_guard() {
            guard.release_reference().await;
        }
        skipped_rows.end - skipped_rows.start
    }

    /// Until the guard ends, cancelling the rows' query triggers `interrupt`, and an interrupt ends the query,
    /// even if the client has stopped reading.
    pub fn begin_sending(&self, interrupt: &Interrupt) -> SendingGuard {
        let delivery = self.delivery_guard.clone().and_then(|guard| {
            let cancellation = guard.service.cluster.begin_sending(guard.query_id)?;
            let (service, query_id) = (guard.service.clone(), guard.query_id);
            let forwarding = forward_cancellation(cancellation, interrupt)
                .map(move |reason| service.record_query(service.cluster.fail_delivery(query_id, &reason)));
            Some((guard, AbortOnDropHandle::new(tokio::spawn(forwarding))))
        });
        let _result_read = self.result_read.clone().map(|read| {
            let forwarding = forward_cancellation(read.cancellation.clone(), interrupt).map(|_| drop(read));
            AbortOnDropHandle::new(tokio::spawn(forwarding))
        });
        SendingGuard { delivery, _result_read, interrupt: interrupt.clone() }
    }
}

impl SendingGuard {
    /// Records `outcome` as that of the query, and returns it unless an interrupt or a shutdown has already recorded a failure.
    ///
    /// If the query's rows have been dropped, the delivery is complete, and the caller may confirm it once this returns.
    pub async fn finish<T>(mut self, outcome: Result<T>) -> Result<T> {
        let Some((guard, _)) = self.delivery.take() else { return outcome };
        let error = outcome.as_ref().err().cloned();
        let shutdown_error = guard.service.cluster.end_sending(guard.query_id, error);
        let value = outcome.and_then(|value| shutdown_error.map_or(Ok(value), Err))?;
        guard.release_reference().await;
        Ok(value)
    }
}

impl Drop for SendingGuard {
    fn drop(&mut self) {
        if let Some((guard, _)) = self.delivery.take() {
            let reason = self.interrupt.check().err();
            let reason = reason.or_else(|| Some(error!(Cancelled, "the client abandoned the delivery")));
            guard.service.cluster.end_sending(guard.query_id, reason);
        }
    }
}
