//! Uploads a staged part to a bucket.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use crc_fast::{CrcAlgorithm, Digest};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use plimsoll_protocol::{Error, ErrorKind, Result};
use plimsoll_storage::Location;
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::part_file::Destination;
use crate::upload_probe::{IncompleteUpload, probe_uploads};

/// The smallest chunk that S3 accepts in a multipart upload.
const CHUNK_BYTES: u64 = 5 << 20;
/// An upload does not start if it has waited this long without an answer to another. That one was then cancelled, and
/// its timeout would otherwise start again.
const MAX_UNANSWERED_WAIT: Duration = Duration::from_secs(15);

/// A part of the HTTP client's error for a timeout. `object_store` has no variant for it.
const TIMEOUT_MESSAGE: &str = "no answer within";

/// Admits one upload at a time, because a worker's memory budget allows for one upload buffer.
#[derive(Default)]
pub(crate) struct UploadQueue(Mutex<QueueState>);

#[derive(Default)]
struct QueueState {
    /// The store's latest failure and its time. The uploads that were waiting then fail with it, since each would
    /// otherwise wait for its own timeout in turn.
    failure: Option<(Instant, Error)>,
    /// When the store last accepted a chunk.
    answer_time: Option<Instant>,
}

pub(crate) struct StagedPart<'a> {
    pub destination: &'a Destination,
    pub key: &'a str,
    pub file: &'a File,
    /// This and `checksum` describe what was written to `file`.
    pub byte_count: u64,
    pub checksum: u64,
}

impl StagedPart<'_> {
    pub async fn upload_file(self) -> Result<()> {
        let (store, start_time) = (&self.destination.store, Instant::now());
        let mut state = store.upload_queue.0.lock().await;
        self.destination.check_cancellation()?;
        if let Some((_, error)) = state.failure.as_ref().filter(|(time, _)| *time > start_time) {
            return Err(error.clone());
        }
        if state.answer_time.map_or(start_time, |time| time.max(start_time)).elapsed() > MAX_UNANSWERED_WAIT {
            let cause = format!("no answer to an earlier upload within {MAX_UNANSWERED_WAIT:?}");
            return Err(store.build_error(self.key, cause));
        }
        let location = Location { store: store.objects.clone(), path: Path::from(self.key) };
        let outcome = tokio::select! {
            biased;
            outcome = self.send_chunks(&location, &mut state.answer_time) => outcome,
            source = probe_uploads(&store.storage, &location) => Err(store.build_error(self.key, source)),
        };
        match &outcome {
            Ok(()) => state.answer_time = Some(Instant::now()),
            Err(error) if error.kind == ErrorKind::Io => {
                state.failure = Some((Instant::now(), error.clone()));
                // The worker's other queries would otherwise reach their uploads, and time out, one after another.
                if error.message.contains(TIMEOUT_MESSAGE) {
                    store.storage.start_access().record_timeout();
                }
            }
            Err(_) => {}
        }
        outcome
    }

    async fn send_chunks(&self, location: &Location, answer_time: &mut Option<Instant>) -> Result<()> {
        let convert_error = |source| self.destination.store.build_error(self.key, source);
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        if self.byte_count <= CHUNK_BYTES {
            let content = self.read_chunk(&mut digest)?;
            return location.store.put(&location.path, content).await.map(drop).map_err(convert_error);
        }
        let mut upload = IncompleteUpload::start(location).await.map_err(convert_error)?;
        while digest.get_amount() < self.byte_count {
            self.destination.check_cancellation()?;
            upload.get_upload().put_part(self.read_chunk(&mut digest)?).await.map_err(convert_error)?;
            *answer_time = Some(Instant::now());
        }
        upload.complete().await.map_err(convert_error)
    }

    /// Returns the chunk after the bytes in `digest`, and adds it. The last is returned only if the file is intact.
    fn read_chunk(&self, digest: &mut Digest) -> Result<PutPayload> {
        let convert_error = |source| self.destination.convert_file_error(self.key, source);
        let offset = digest.get_amount();
        let mut chunk = vec![0; CHUNK_BYTES.min(self.byte_count - offset) as usize];
        self.file.read_exact_at(&mut chunk, offset).map_err(convert_error)?;
        digest.update(&chunk);
        if digest.get_amount() == self.byte_count && digest.finalize() != self.checksum {
            return Err(convert_error(io::Error::other("checksum mismatch")));
        }
        Ok(chunk.into())
    }
}
