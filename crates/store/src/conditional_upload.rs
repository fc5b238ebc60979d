//! An HTTP client with which a multipart upload to S3 never replaces an object.
//!
//! `object_store` completes an upload conditionally only as part of a server-side copy, which is one request
//! that takes longer as the file grows (journal/export-commit.md).

use std::time::Duration;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use plimsoll_storage::send_request;

/// Limits the time to send one part, and the silence while a server assembles the parts.
const TRANSFER_SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
/// S3 can take minutes to assemble the parts, and sends whitespace meanwhile.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub(crate) struct ConditionalUploadConnector;

#[derive(Debug)]
struct ConditionalUploadService {
    default_client: HttpClient,
    /// Sends the parts and the completion.
    transfer_client: HttpClient,
}

impl HttpConnector for ConditionalUploadConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let transfer_options =
            options.clone().with_read_timeout(TRANSFER_SILENCE_TIMEOUT).with_timeout(TRANSFER_TIMEOUT);
        Ok(HttpClient::new(ConditionalUploadService {
            default_client: ReqwestConnector::default().connect(options)?,
            transfer_client: ReqwestConnector::default().connect(&transfer_options)?,
        }))
    }
}

#[async_trait]
impl HttpService for ConditionalUploadService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let has_upload_id = request.uri().query().is_some_and(|query| query.contains("uploadId="));
        match request.method().as_str() {
            "PUT" if has_upload_id => {}
            "POST" if has_upload_id => {
                request
                    .headers_mut()
                    .insert("if-none-match", "*".parse().expect("it is a valid header value"));
            }
            _ => return send_request(&self.default_client, request).await,
        }
        send_request(&self.transfer_client, request).await
    }
}
