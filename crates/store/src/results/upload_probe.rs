//! Tells a slow link to a bucket from a hung one, while an upload waits for its answer.
//!
//! A request gets no answer until all of it has arrived, and a proxy that buffers it hides its progress. So small parts
//! are sent meanwhile, to a multipart upload that is never completed and therefore creates no object.

use std::convert::Infallible;
use std::time::Duration;

use object_store::{MultipartUpload, ObjectStoreExt};
use plimsoll_storage::Location;
use tokio::time::sleep;

use crate::Store;
use crate::objects::Marker;
use crate::objects::document::Document;
use crate::objects::layout::CANCELLATION_PREFIX;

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

/// Sends probes to `location` until a request fails.
pub(crate) async fn probe_uploads(location: Location) -> object_store::Error {
    let Err(error) = send_probes(&location).await;
    error
}

async fn send_probes(location: &Location) -> object_store::Result<Infallible> {
    sleep(PROBE_INTERVAL).await;
    let mut upload = IncompleteUpload::start(location).await?;
    loop {
        upload.get_upload().put_part(vec![0; PROBE_BYTES].into()).await?;
        sleep(PROBE_INTERVAL).await;
    }
}

impl Store {
    /// Starts an outage, which lasts until the store answers a small write.
    ///
    /// It must not write `probe`, whose absence marks a restored backup. So it writes the cancellation of the query id 0,
    /// which stops nothing and expires.
    pub(crate) fn start_upload_outage(&self) {
        let store = self.clone();
        self.upload_queue.health.start_outage(Box::new(move || {
            let store = store.clone();
            Box::pin(async move {
                let key = format!("{CANCELLATION_PREFIX}/{:032x}", 0);
                let outcome = store.objects.put(&key.as_str().into(), Marker {}.encode()?.into()).await;
                outcome.map(drop).map_err(|source| store.convert_error(&key, &source))
            })
        }));
    }
}
