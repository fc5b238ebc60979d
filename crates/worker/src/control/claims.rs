//! Sends the claims of all executions of one coordinator in batches.

use bytes::Bytes;
use plimsoll_link::encode_message;
use plimsoll_protocol::cache::claims::RangeClaim;
use plimsoll_protocol::control::WorkerMessage;
use plimsoll_protocol::execution::ExecutionId;
use tokio::sync::mpsc;

const MAX_BATCH_LENGTH: usize = 256;

pub type ClaimSender = mpsc::UnboundedSender<(ExecutionId, RangeClaim)>;

/// Each message has all claims that are queued, so none waits for a later one.
pub async fn send_claims(
    mut claims: mpsc::UnboundedReceiver<(ExecutionId, RangeClaim)>,
    frames: mpsc::UnboundedSender<Bytes>,
) {
    let mut batch = Vec::new();
    while claims.recv_many(&mut batch, MAX_BATCH_LENGTH).await > 0 {
        _ = frames.send(encode_message(&WorkerMessage::ClaimRanges(std::mem::take(&mut batch))));
    }
}
