//! Tells a slow link to a bucket from a hung one, while an upload waits for its answer.
//!
//! A request gets no answer until all of it has arrived, and a proxy that buffers it hides its progress. So small parts
//! are sent meanwhile, to a multipart upload that is never completed and therefore creates no object.

use std::convert::Infallible;
use std::time::Duration;

use object_store::{MultipartUpload, ObjectStoreExt};
use plimsoll_storage::{Location, Storage};
use tokio::time::sleep;

const PROBE_INTERVAL: Duration = Duration::from_secs(3);
const PROBE_BYTES: usize = 32 << 10;

/// Dropping it aborts the upload in the background, since the store may hang.
pub(crate) struct IncompleteUpload(Option<Box<dyn MultipartUpload>>);

impl IncompleteUpload {
    pub async fn start(location: &Location) -> object_store::Result<Self> {
        let Location { store: objects, path } = location.clone();
        // The task aborts the upload if the caller is dropped before the answer.
        tokio::spawn(async move { Ok(Self(Some(objects.put_multipart(&path).await?))) }).await?
    }

    pub fn get_upload(&mut self) -> &mut dyn MultipartUpload {
        self.0.as_deref_mut().expect("the upload is not complete")
    }

    pub async fn complete(mut self) -> object_store::Result<()> {
        self.get_upload().complete().await.map(|_| self.0 = None)
    }
}

impl Drop for IncompleteUpload {
    fn drop(&mut self) {
        if let Some(mut upload) = self.0.take() {
            tokio::spawn(async move { upload.abort().await });
        }
    }
}

/// Sends probes to `location` until a request fails. The time since the last answer counts as a stall.
pub(crate) async fn probe_uploads(storage: Storage, location: Location) -> object_store::Error {
    let Err(error) = send_probes(&storage, &location).await;
    error
}

async fn send_probes(storage: &Storage, location: &Location) -> object_store::Result<Infallible> {
    let mut _access = storage.start_access();
    sleep(PROBE_INTERVAL).await;
    let mut upload = IncompleteUpload::start(location).await?;
    _access = storage.start_access();
    loop {
        upload.get_upload().put_part(vec![0; PROBE_BYTES].into()).await?;
        _access = storage.start_access();
        sleep(PROBE_INTERVAL).await;
    }
}
