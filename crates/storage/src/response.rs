//! The retries that `object_store` lacks: of a write whose reply is lost, of a small body that is cut short, of throttling
//! that lasts, and of the errors that AWS's clients recognize by their code.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};
use tokio::time::Instant;

use crate::errors::{SERVICE_UNAVAILABLE, parse_error_code};
use crate::http_client::MIN_DRAIN_BYTES_PER_SECOND;
use crate::throttle::Throttle;
use crate::{RepeatableWrite, TimedClient, limit_running_time};

const BAD_REQUEST: u16 = 400;
const FORBIDDEN: u16 = 403;
const TOO_MANY_REQUESTS: u16 = 429;
/// S3 also passes on the codes of KMS, and the credentials come from STS.
const THROTTLING_CODES: [&str; 10] = [
    "SlowDown",
    "Throttling",
    "ThrottlingException",
    "ThrottledException",
    "RequestThrottled",
    "RequestThrottledException",
    "TooManyRequestsException",
    "RequestLimitExceeded",
    "BandwidthLimitExceeded",
    "LimitExceededException",
];
const TRANSIENT_CODES: [&str; 4] =
    ["RequestTimeout", "RequestTimeoutException", "PriorRequestNotComplete", "IDPCommunicationError"];

/// With the longest timeout of an upload, this stays within the 50 s for which statements wait for a store.
const UPLOAD_RETRY_TIMEOUT: Duration = Duration::from_secs(8);

static IS_UPLOAD_RETRY_ENABLED: AtomicBool = AtomicBool::new(false);

/// Makes this process retry a large upload once after its timeout. A worker needs no such retry, since its query has one.
pub fn enable_upload_retry() {
    IS_UPLOAD_RETRY_ENABLED.store(true, SeqCst);
}

/// The timeout of such an upload ends after `object_store` has stopped retrying.
fn needs_upload_retry(request: &HttpRequest) -> bool {
    IS_UPLOAD_RETRY_ENABLED.load(SeqCst)
        && request.body().content_length() >= MIN_DRAIN_BYTES_PER_SECOND
        && (request.extensions().get::<RepeatableWrite>().is_some()
            || request.uri().query().is_some_and(|query| query.contains("partNumber=")))
}

/// The extension of a write whose caller needs to know whether any attempt, the client's retries included, may take effect.
#[derive(Default)]
pub struct WriteAttempts {
    sent_count: AtomicU32,
    denied_count: AtomicU32,
}

impl WriteAttempts {
    pub fn are_all_denied(&self) -> bool {
        let denied_count = self.denied_count.load(SeqCst);
        denied_count > 0 && denied_count == self.sent_count.load(SeqCst)
    }
}

/// Sends `request`, and again for as long as the bucket throttles it but serves others.
pub async fn send_request(
    client: &TimedClient,
    request: HttpRequest,
    silence_timeout: Duration,
) -> Result<HttpResponse, HttpError> {
    loop {
        let throttle = Throttle::find_for_request(&request);
        if let Some(throttle) = &throttle {
            throttle.wait_for_turn(&request).await;
        }
        let send_time = Instant::now();
        let send_copy = || fetch_response(client, request.clone(), silence_timeout).boxed();
        let mut outcome = match throttle {
            None => client.hedger.send_copies(&request, &send_copy).await,
            Some(_) => send_copy().await,
        };
        if outcome.as_ref().is_err_and(|source| source.kind() == HttpErrorKind::Timeout)
            && needs_upload_retry(&request)
            && let Some(Ok(reply)) = limit_running_time(UPLOAD_RETRY_TIMEOUT, send_copy()).await
        {
            outcome = Ok(reply);
        }
        let (mut response, error_body) = outcome.map_err(|source| match source.kind() {
            // `object_store` would not repeat a conditional create or a deletion. The caller of a create reads an existing key back.
            HttpErrorKind::Timeout | HttpErrorKind::Interrupted if !request.method().is_safe() => {
                HttpError::new(HttpErrorKind::Request, source)
            }
            _ => source,
        })?;
        let code = str::from_utf8(&error_body).ok().and_then(parse_error_code).unwrap_or_default();
        let code = code.trim_start_matches("KMS.");
        // The response to a `HEAD` has no body, and so no code.
        let is_refusal = THROTTLING_CODES.contains(&code)
            || response.status() == TOO_MANY_REQUESTS
            || response.status() == SERVICE_UNAVAILABLE && request.method() == "HEAD";
        if !is_refusal {
            throttle.inspect(|throttle| throttle.record_response(&request));
        } else if Throttle::record_refusal(&request, send_time) {
            continue;
        }
        if response.status().is_client_error() && (is_refusal || TRANSIENT_CODES.contains(&code)) {
            // `object_store` retries by the status alone.
            *response.status_mut() = SERVICE_UNAVAILABLE.try_into().expect("it is a valid status");
        }
        return Ok(response);
    }
}

/// Reads the body if it is that of an error or of a `POST`, and also returns that of an error. Other bodies stay streams.
async fn fetch_response(
    client: &TimedClient,
    request: HttpRequest,
    silence_timeout: Duration,
) -> Result<(HttpResponse, Bytes), HttpError> {
    let is_post = request.method() == "POST";
    let attempts = request.extensions().get::<Arc<WriteAttempts>>().cloned().unwrap_or_default();
    attempts.sent_count.fetch_add(1, SeqCst);
    let response = client.execute_request(request, silence_timeout).await?;
    let is_success = response.status().is_success();
    if is_success && !is_post {
        return Ok((response, Bytes::new()));
    }
    let (mut parts, body) = response.into_parts();
    let body = match body.bytes().await {
        // This is the kind that is retried for every method, and that a lost response has.
        Err(source) if is_success => return Err(HttpError::new(HttpErrorKind::Request, source)),
        // The status decides how an error is handled.
        body => body.unwrap_or_default(),
    };
    if parts.status == FORBIDDEN {
        match str::from_utf8(&body).ok().and_then(parse_error_code) {
            // Ceph gives a full bucket the status of a denial. MinIO gives it this one.
            Some("QuotaExceeded") => parts.status = BAD_REQUEST.try_into().expect("it is a valid status"),
            _ => _ = attempts.denied_count.fetch_add(1, SeqCst),
        }
    }
    let error_body = if is_success { Bytes::new() } else { body.clone() };
    Ok((HttpResponse::from_parts(parts, body.into()), error_body))
}
