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
use tokio::time::{Instant, timeout_at};

use crate::part_file::Destination;
use crate::upload_probe::{IncompleteUpload, probe_uploads};

/// The smallest chunk that S3 accepts in a multipart upload.
const CHUNK_BYTES: u64 = 5 << 20;
/// If an upload has waited this long without an answer to another, that one was cancelled, and the store may hang.
const MAX_UNANSWERED_WAIT: Duration = Duration::from_secs(15);
/// The upload then fails unless its first chunk is answered within this time, which includes that wait. The request's
/// own timeout of up to 42 s would otherwise follow the wait.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(45);

/// A part of the HTTP client's error for a timeout. `object_store` has no variant for it.
const TIMEOUT_MESSAGE: &str = "no answer within";
/// The start of a worker's error for an upload that has timed out.
const UPLOAD_TIMEOUT_PREFIX: &str = "an upload timed out: ";

/// Returns whether `error` reports that the store did not answer a worker's upload.
pub fn is_upload_timeout(error: &Error) -> bool {
    error.kind == ErrorKind::Io && error.message.starts_with(UPLOAD_TIMEOUT_PREFIX)
}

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
        let silence_start_time = state.answer_time.map_or(start_time, |time| time.max(start_time));
        let deadline = (silence_start_time.elapsed() > MAX_UNANSWERED_WAIT)
            .then(|| silence_start_time + FIRST_ANSWER_TIMEOUT);
        let location = Location { store: store.objects.clone(), path: Path::from(self.key) };
        let mut outcome = tokio::select! {
            biased;
            outcome = self.send_chunks(&location, deadline, &mut state.answer_time) => outcome,
            source = probe_uploads(&store.storage, &location) => Err(store.build_error(self.key, source)),
        };
        match &mut outcome {
            Ok(()) => state.answer_time = Some(Instant::now()),
            Err(error) if error.kind == ErrorKind::Io => {
                if error.message.contains(TIMEOUT_MESSAGE) {
                    error.message.insert_str(0, UPLOAD_TIMEOUT_PREFIX);
                }
                state.failure = Some((Instant::now(), error.clone()));
            }
            Err(_) => {}
        }
        outcome
    }

    /// `deadline` applies until the first chunk is answered.
    async fn send_chunks(
        &self,
        location: &Location,
        mut deadline: Option<Instant>,
        answer_time: &mut Option<Instant>,
    ) -> Result<()> {
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        if self.byte_count <= CHUNK_BYTES {
            let content = self.read_chunk(&mut digest)?;
            return self.run_request(deadline, location.store.put(&location.path, content)).await.map(drop);
        }
        let mut upload = self.run_request(deadline, IncompleteUpload::start(location)).await?;
        while digest.get_amount() < self.byte_count {
            self.destination.check_cancellation()?;
            let request = upload.get_upload().put_part(self.read_chunk(&mut digest)?);
            self.run_request(deadline.take(), request).await?;
            *answer_time = Some(Instant::now());
        }
        self.run_request(None, upload.complete()).await
    }

    async fn run_request<T>(
        &self,
        deadline: Option<Instant>,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        let store = &self.destination.store;
        let response = match deadline {
            Some(deadline) => timeout_at(deadline, request).await.map_err(|_| {
                let cause = format!("no answer to this or an earlier upload within {FIRST_ANSWER_TIMEOUT:?}");
                store.build_error(self.key, cause)
            })?,
            None => request.await,
        };
        response.map_err(|source| store.build_error(self.key, source))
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
