//! Uploads a staged part to a bucket.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use crc_fast::{CrcAlgorithm, Digest};
use object_store::path::Path;
use object_store::{MultipartUpload, ObjectStoreExt, PutPayload};
use plimsoll_protocol::{Error, ErrorKind, Result};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::layout::FORMAT_KEY;
use crate::part_file::Destination;

/// The smallest chunk that S3 accepts in a multipart upload.
const CHUNK_BYTES: u64 = 5 << 20;
const PROBE_INTERVAL: Duration = Duration::from_secs(3);

/// Admits one upload at a time, because a worker's memory budget allows for one upload buffer.
///
/// It holds the store's latest failure and its time. The uploads that were waiting then fail with it, since each would
/// otherwise wait for its own timeout in turn.
#[derive(Default)]
pub(crate) struct UploadQueue(Mutex<Option<(Instant, Error)>>);

pub(crate) struct StagedPart<'a> {
    pub destination: &'a Destination,
    pub key: &'a str,
    pub file: &'a File,
    /// This and `checksum` describe what was written to `file`.
    pub byte_count: u64,
    pub checksum: u64,
}

/// Dropping it aborts the upload in the background, since the store may hang.
struct IncompleteUpload(Option<Box<dyn MultipartUpload>>);

impl Drop for IncompleteUpload {
    fn drop(&mut self) {
        if let Some(mut upload) = self.0.take() {
            tokio::spawn(async move { upload.abort().await });
        }
    }
}

impl StagedPart<'_> {
    pub async fn upload_file(self) -> Result<()> {
        let start_time = Instant::now();
        let mut failure = self.destination.store.upload_queue.0.lock().await;
        self.destination.check_cancellation()?;
        if let Some((_, error)) = failure.as_ref().filter(|(time, _)| *time > start_time) {
            return Err(error.clone());
        }
        let outcome = tokio::select! {
            biased;
            outcome = self.send_chunks() => outcome,
            error = self.probe_store() => Err(error),
        };
        if let Err(error @ Error { kind: ErrorKind::Io, .. }) = &outcome {
            *failure = Some((Instant::now(), error.clone()));
        }
        outcome
    }

    /// A chunk gets no answer until all of it has arrived, so only other requests tell a slow link from a silent
    /// store. The time since the last answer counts as a stall.
    async fn probe_store(&self) -> Error {
        let store = &self.destination.store;
        loop {
            let _access = store.storage.start_access();
            tokio::time::sleep(PROBE_INTERVAL).await;
            if let Err(error) = store.read_metadata(FORMAT_KEY).await {
                return error;
            }
        }
    }

    async fn send_chunks(&self) -> Result<()> {
        let (store, path) = (&self.destination.store, Path::from(self.key));
        let convert_error = |source| store.build_error(self.key, source);
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        if self.byte_count <= CHUNK_BYTES {
            return store
                .objects
                .put(&path, self.read_chunk(&mut digest)?)
                .await
                .map(drop)
                .map_err(convert_error);
        }
        let mut incomplete = IncompleteUpload(None);
        let upload = incomplete.0.insert(store.objects.put_multipart(&path).await.map_err(convert_error)?);
        while digest.get_amount() < self.byte_count {
            self.destination.check_cancellation()?;
            upload.put_part(self.read_chunk(&mut digest)?).await.map_err(convert_error)?;
        }
        upload.complete().await.map_err(convert_error)?;
        incomplete.0 = None;
        Ok(())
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
