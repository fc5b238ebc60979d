//! An HTTP client with which a multipart upload to S3 never replaces an object.
//!
//! `object_store` completes an upload conditionally only as part of a server-side copy, which is one request
//! that takes longer as the file grows (journal/export-commit.md).

use std::time::Duration;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService};
use plimsoll_storage::{SILENCE_TIMEOUT, TimedClient, send_request};

/// S3 can take minutes to assemble the parts, and sends whitespace meanwhile.
const COMPLETION_SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(crate) struct ConditionalUploadConnector;

#[derive(Debug)]
struct ConditionalUploadService(TimedClient);

impl HttpConnector for ConditionalUploadConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(ConditionalUploadService(TimedClient::new(options)?)))
    }
}

#[async_trait]
impl HttpService for ConditionalUploadService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let has_upload_id = request.uri().query().is_some_and(|query| query.contains("uploadId="));
        if !has_upload_id || request.method() != "POST" {
            return send_request(&self.0, request, SILENCE_TIMEOUT).await;
        }
        request.headers_mut().insert("if-none-match", "*".parse().expect("it is a valid header value"));
        send_request(&self.0, request, COMPLETION_SILENCE_TIMEOUT).await
    }
}
