//! An HTTP client with which a multipart upload to S3 never replaces an object.
//!
//! `object_store` completes an upload conditionally only as part of a server-side copy, which is one request
//! that takes longer as the file grows (journal/export-commit.md).

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use plimsoll_protocol::error;
use plimsoll_storage::{SILENCE_TIMEOUT, TimedClient, send_request};

const CONFLICT: u16 = 409;
/// S3 can take minutes to assemble the parts, and sends whitespace meanwhile.
const COMPLETION_SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(crate) struct ConditionalUploadConnector;

#[derive(Debug)]
struct ConditionalUploadService {
    client: TimedClient,
    /// A client serves one upload.
    has_sent_completion: AtomicBool,
}

impl HttpConnector for ConditionalUploadConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(ConditionalUploadService {
            client: TimedClient::new(options)?,
            has_sent_completion: false.into(),
        }))
    }
}

#[async_trait]
impl HttpService for ConditionalUploadService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let has_upload_id = request.uri().query().is_some_and(|query| query.contains("uploadId="));
        if !has_upload_id || request.method() != "POST" {
            return send_request(&self.client, request, SILENCE_TIMEOUT).await;
        }
        request.headers_mut().insert("if-none-match", "*".parse().expect("it is a valid header value"));
        let is_retry = self.has_sent_completion.swap(true, Relaxed);
        let response = send_request(&self.client, request, COMPLETION_SILENCE_TIMEOUT).await?;
        if is_retry && response.status() == CONFLICT {
            // So only a conflict that has certainly written nothing reaches the caller.
            let cause = error!(Io, "an earlier completion of the upload may be in progress");
            return Err(HttpError::new(HttpErrorKind::Request, cause));
        }
        Ok(response)
    }
}
