//! Answers one coordinator's requests for the manifests of cached segments.

use std::sync::Arc;

use bytes::Bytes;
use plimsoll_cache::PartitionCache;
use plimsoll_link::encode_message;
use plimsoll_protocol::cache::piece::{CacheReport, SegmentId};
use plimsoll_protocol::control::WorkerMessage;
use tokio::sync::{mpsc, oneshot};

/// It closes its channel when the connection has written or discarded it.
struct TrackedFrame {
    bytes: Bytes,
    _sender: oneshot::Sender<()>,
}

impl AsRef<[u8]> for TrackedFrame {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Keeps one manifest in memory at a time, since a restarted coordinator may ask one worker for all of them.
pub async fn send_manifests(
    cache: Arc<PartitionCache>,
    mut requests: mpsc::UnboundedReceiver<SegmentId>,
    frames: mpsc::UnboundedSender<Bytes>,
) {
    while let Some(segment_id) = requests.recv().await.filter(|_| !frames.is_closed()) {
        let (sender, manifest) = oneshot::channel();
        cache.start_manifest_read(segment_id, Box::new(move |manifest| _ = sender.send(manifest)));
        let bytes =
            encode_message(&WorkerMessage::Cache(CacheReport::Manifest(segment_id, manifest.await.ok())));
        let (_sender, completion) = oneshot::channel();
        _ = frames.send(Bytes::from_owner(TrackedFrame { bytes, _sender }));
        _ = completion.await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use plimsoll_protocol::cache::piece::Digest;

    use super::*;

    #[test]
    fn a_manifest_is_read_only_after_the_previous_one_was_written() {
        let ((request_sender, requests), (frame_sender, mut frames)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        (0..3).for_each(|index| request_sender.send(SegmentId(Digest::from_value(&index))).unwrap());
        let mut task = send_manifests(PartitionCache::create_disabled(), requests, frame_sender).boxed();
        for expected_count in [1, 1, 1, 0] {
            assert!((&mut task).now_or_never().is_none());
            assert_eq!(frames.len(), expected_count);
            drop(frames.try_recv());
        }
    }
}
