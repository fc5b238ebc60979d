//! Uploads a staged part to a bucket.

use std::fmt::Display;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use crc_fast::{CrcAlgorithm, Digest};
use futures::FutureExt;
use futures::future::BoxFuture;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutOptions, PutPayload};
use plimsoll_memory::audit::Owner;
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::{Error, Result, error};
use plimsoll_storage::access::AccessTracker;
use plimsoll_storage::{Health, Location, RepeatableWrite, TRIAL_TIMEOUT, find_cause};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{Instant, sleep};

use crate::Store;
use crate::results::part_file::{CANCELLATION_TIMEOUT, Destination};
use crate::results::upload_probe::{IncompleteUpload, probe_uploads};

/// The smallest chunk that S3 accepts in a multipart upload.
pub(crate) const CHUNK_BYTES: u64 = 5 << 20;
/// After a longer wait, an upload's own timeout of up to 42 s would end over a minute after the store began to hang.
const MAX_SHORT_WAIT: Duration = Duration::from_secs(15);
/// After this many trials have timed out, the other uploads that would be trials fail without one.
const MAX_FAILED_TRIAL_COUNT: u32 = 8;
/// An upload that a timeout has delayed fails once a later upload, which is no trial, has had no answer for this long.
const MAX_TRIAL_WAIT: Duration = Duration::from_secs(5);

/// Admits one upload at a time, because a worker's memory budget allows for one upload buffer.
#[derive(Default)]
pub(crate) struct UploadQueue {
    turn: Arc<Mutex<()>>,
    last_timeout: parking_lot::Mutex<Option<UploadTimeout>>,
    pub health: Arc<Health>,
    waits: AccessTracker,
    /// The first chunk of the upload that has the turn.
    first_chunks: AccessTracker,
}

impl UploadQueue {
    /// The worker's upload buffer is the caller's while the result exists.
    pub async fn lock_buffer(&self) -> Box<dyn Send> {
        Box::new(self.turn.clone().lock_owned().await)
    }
}

/// An upload that has failed without an answer. The uploads that were waiting then are trials, as during an outage, since
/// each would otherwise wait for its own timeout in turn.
struct UploadTimeout {
    /// The trials report it as the start of their outage too.
    start_time: Instant,
    end_time: Instant,
    failed_trial_count: u32,
}

pub(crate) struct StagedPart<'a> {
    pub destination: &'a Destination,
    pub key: &'a str,
    pub file: &'a File,
    /// This and `checksum` describe what was written to `file`.
    pub byte_count: u64,
    pub checksum: u64,
}

/// An upload that has its turn.
struct Upload {
    destination: Destination,
    location: Location,
    multipart: Option<IncompleteUpload>,
    probes: BoxFuture<'static, object_store::Error>,
    _turn: OwnedMutexGuard<()>,
    /// Whether the next chunk has only [`TRIAL_TIMEOUT`].
    is_trial: bool,
}

fn build_timeout_error(store: &Store, key: &str, detail: &dyn Display, outage_start_time: Instant) -> Error {
    store
        .build_error(key, format_args!("the store does not respond to an upload: {detail}"))
        .with_failure_after(Resource::Store, Cause::Unresponsive, outage_start_time.elapsed())
}

impl UploadTimeout {
    /// Whether it has delayed an upload that joined the queue at `start_time`. The tasks in the queue hold scratch, so the
    /// writer of a running query may reach the queue only after they have failed.
    fn has_delayed(&self, destination: &Destination, start_time: Instant) -> bool {
        destination.created_at < self.end_time && start_time < self.end_time + MAX_SHORT_WAIT
    }

    fn fail_trial(&mut self, store: &Store, key: &str) -> Error {
        self.failed_trial_count += 1;
        build_timeout_error(store, key, &"the previous one has timed out too", self.start_time)
    }
}

impl Upload {
    /// If the query is cancelled, this goes on while another upload has waited for over [`MAX_SHORT_WAIT`]. Only the
    /// answer or the timeout tells that one whether the link is slow or the store hangs.
    async fn send_chunk(mut self, chunk: PutPayload, is_last: bool) -> Result<Self> {
        let Self { destination, location, multipart, probes, is_trial, .. } = &mut self;
        let (store, key, start_time) = (&destination.store, location.path.as_ref(), Instant::now());
        let UploadQueue { last_timeout, first_chunks, .. } = &*store.upload_queue;
        let first_chunk = multipart.is_none().then(|| first_chunks.start_access());
        let request = async {
            let upload = match multipart {
                Some(upload) => upload,
                None if is_last => {
                    let mut options = PutOptions::default();
                    options.extensions.insert(RepeatableWrite);
                    return location.store.put_opts(&location.path, chunk, options).await.map(drop);
                }
                None => multipart.insert(IncompleteUpload::start(location).await?),
            };
            upload.get_upload().put_part(chunk).await?;
            match multipart.take_if(|_| is_last && !destination.cancellation.is_cancelled()) {
                // After a lost reply, the client's retry finds no upload. Only this attempt writes the key.
                Some(upload) => match upload.complete().await {
                    Err(source) if find_cause(&source) != Cause::Unresponsive => {
                        location.store.head(&location.path).await.map(drop).map_err(|_| source)
                    }
                    outcome => outcome,
                },
                None => Ok(()),
            }
        };
        let abandonment = async {
            destination.cancellation.cancelled().await;
            sleep(CANCELLATION_TIMEOUT).await;
            while destination.store.upload_queue.waits.get_stall_duration() > MAX_SHORT_WAIT {
                sleep(CANCELLATION_TIMEOUT).await;
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = request => outcome,
            () = abandonment => Ok(()),
            source = probes => Err(source),
            () = sleep(TRIAL_TIMEOUT), if std::mem::take(is_trial) => {
                return Err(last_timeout.lock().as_mut().expect("a trial follows a timeout").fail_trial(store, key));
            }
        };
        drop(first_chunk);
        match outcome {
            Ok(()) => {}
            Err(source) if find_cause(&source) == Cause::Unresponsive => {
                *last_timeout.lock() =
                    Some(UploadTimeout { start_time, end_time: Instant::now(), failed_trial_count: 0 });
                store.start_upload_outage();
                return Err(build_timeout_error(store, key, &source, start_time));
            }
            Err(source) => return Err(store.convert_error(key, &source)),
        }
        if let Err(error) = destination.check_cancellation() {
            // The query's other parts may have been deleted already. If this fails, a collector deletes the object.
            let (store, key) = (destination.store.clone(), location.path.to_string());
            tokio::spawn(async move { _ = store.delete_object(&key).await }.boxed());
            return Err(error);
        }
        Ok(self)
    }
}

impl StagedPart<'_> {
    pub async fn upload_file(self) -> Result<()> {
        let (store, start_time) = (&self.destination.store, Instant::now());
        let turn = self.wait_for_turn(start_time).await?;
        self.destination.check_cancellation()?;
        let has_outage = store.upload_queue.health.has_outage();
        let is_trial = match (store.upload_queue.last_timeout.lock().as_mut())
            .filter(|timeout| has_outage || timeout.has_delayed(self.destination, start_time))
        {
            Some(timeout) if timeout.failed_trial_count >= MAX_FAILED_TRIAL_COUNT => {
                return Err(timeout.fail_trial(store, self.key));
            }
            timeout => timeout.is_some(),
        };
        let location = Location { store: store.objects.clone(), path: Path::from(self.key) };
        let probes = probe_uploads(location.clone()).boxed();
        let mut upload = Upload {
            destination: self.destination.clone(),
            location,
            multipart: None,
            probes,
            _turn: turn,
            is_trial,
        };
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        while digest.get_amount() < self.byte_count {
            let chunk = Owner::WORKER.run(|| self.read_chunk(&mut digest))?;
            let sending = tokio::spawn(upload.send_chunk(chunk, digest.get_amount() == self.byte_count));
            upload = sending
                .await
                .map_err(|source| error!(Internal, "cannot upload {}: {source}", self.key))??;
        }
        Ok(())
    }

    /// A retry of the query that timed out can overtake an upload that was still waiting for scratch. That one must
    /// not wait for a second timeout.
    async fn wait_for_turn(&self, start_time: Instant) -> Result<OwnedMutexGuard<()>> {
        let store = &self.destination.store;
        let UploadQueue { turn, last_timeout, waits, first_chunks, .. } = &*store.upload_queue;
        let _wait = waits.start_access();
        let repeated_stall = async {
            loop {
                sleep(TRIAL_TIMEOUT).await;
                if let Some(timeout) = &mut *last_timeout.lock()
                    && timeout.has_delayed(self.destination, start_time)
                    && first_chunks.get_stall_duration() > MAX_TRIAL_WAIT
                {
                    return timeout.fail_trial(store, self.key);
                }
            }
        };
        tokio::select! {
            biased;
            turn = turn.clone().lock_owned() => Ok(turn),
            error = repeated_stall => Err(error),
        }
    }

    /// Returns the chunk after the bytes in `digest`, and adds it. The last is returned only if the file is intact.
    fn read_chunk(&self, digest: &mut Digest) -> Result<PutPayload> {
        let convert_error = |source| self.destination.convert_file_error(self.key, source);
        let offset = digest.get_amount();
        let mut chunk = vec![0; CHUNK_BYTES.min(self.byte_count - offset) as usize];
        self.destination
            .store
            .storage
            .access_staged_file(|| self.file.read_exact_at(&mut chunk, offset))
            .map_err(convert_error)?;
        digest.update(&chunk);
        if digest.get_amount() == self.byte_count && digest.finalize() != self.checksum {
            return Err(convert_error(io::Error::other("checksum mismatch")));
        }
        Ok(chunk.into())
    }
}
