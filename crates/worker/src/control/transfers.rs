//! Runs the transfers of cached pieces that coordinators order, and answers those of other workers.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use plimsoll_cache::{TransferNetwork, TransferStream};
use plimsoll_link::encode_message;
use plimsoll_protocol::Result;
use plimsoll_protocol::cache::piece::{CacheReport, SegmentId};
use plimsoll_protocol::cache::transfer::{Transfer, TransferOutcome};
use plimsoll_protocol::control::WorkerMessage;
use plimsoll_protocol::execution::Peer;
use plimsoll_protocol::failure::Cause;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::worker::Worker;

/// The transfers for which a worker is the source at once.
pub const SENDER_COUNT: usize = 4;

/// The transfers of one command.
struct Order {
    transfers: Vec<Transfer>,
    cancellation: CancellationToken,
    /// To the coordinator that sent it.
    frames: tokio::sync::mpsc::UnboundedSender<Bytes>,
}

/// It has at most one order of each connection. The first is running.
#[derive(Default)]
pub struct TransferQueue {
    orders: Mutex<VecDeque<Arc<Order>>>,
    added: Notify,
}

impl TransferQueue {
    pub fn add_order(&self, transfers: Vec<Transfer>, frames: tokio::sync::mpsc::UnboundedSender<Bytes>) {
        self.orders.lock().push_back(Arc::new(Order {
            transfers,
            cancellation: CancellationToken::new(),
            frames,
        }));
        self.added.notify_one();
    }

    /// Cancels the orders that would bring back pieces of `segment_ids`.
    pub fn cancel_orders(&self, segment_ids: &[SegmentId]) {
        for order in &*self.orders.lock() {
            if order.transfers.iter().any(|transfer| segment_ids.contains(&transfer.segment_id)) {
                order.cancellation.cancel();
            }
        }
    }
}

/// Runs one transfer at a time, so that one which several coordinators order copies its pieces only once.
pub async fn run_orders(worker: Arc<Worker>) {
    let queue = &worker.transfers;
    loop {
        let Some(order) = queue.orders.lock().front().cloned() else {
            queue.added.notified().await;
            continue;
        };
        let mut outcome = TransferOutcome::default();
        for transfer in order.transfers.iter().take_while(|_| !order.frames.is_closed()) {
            let reception = worker.partition_cache.receive_pieces(transfer.clone(), &*worker, &worker.pool);
            match order.cancellation.run_until_cancelled(reception).await {
                Some(Ok(file_bytes)) => outcome.byte_count += file_bytes,
                Some(Err(error)) => {
                    tracing::debug!(%error, "cannot copy cached pieces from another worker");
                    outcome.has_failed = true;
                    // The next transfers probably have the same sources, but may be smaller.
                    if !error.has_cause(Cause::Full) && !error.has_cause(Cause::QuotaExceeded) {
                        break;
                    }
                    outcome.is_full = true;
                }
                None => break,
            }
        }
        let report = CacheReport::TransfersEnded(outcome);
        _ = order.frames.send(encode_message(&WorkerMessage::Cache(report)));
        queue.orders.lock().pop_front();
    }
}

pub async fn answer_requests(worker: Arc<Worker>) {
    loop {
        let stream = Box::new(worker.transport.accept_transfer().await);
        if let Err(error) = worker.partition_cache.send_pieces(stream, &worker.pool).await {
            tracing::debug!(%error, "cannot copy cached pieces to another worker");
        }
    }
}

impl TransferNetwork for Worker {
    fn connect_to_peer<'a>(&'a self, peer: &'a Peer) -> BoxFuture<'a, Result<Box<dyn TransferStream>>> {
        async { Ok(Box::new(self.transport.dial_transfer(peer).await?) as Box<dyn TransferStream>) }.boxed()
    }
}
